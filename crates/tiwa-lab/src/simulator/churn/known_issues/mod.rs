//! Expected failures. Only the assertion of a broken promise has a `known issue` message.

mod faulty_members;
mod handoffs;
mod loss_rate;
