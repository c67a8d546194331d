//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

mod devices;
mod guards;
pub mod overload;
mod privacy;
mod removals;
mod rollbacks;
