//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

mod network_time;
