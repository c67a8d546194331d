//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

mod privacy;
mod removals;
