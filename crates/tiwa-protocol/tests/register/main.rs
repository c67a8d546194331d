//! Tests of the register's state machines on chosen schedules.

mod admission;
mod committee;
mod contention;
mod dealer;
mod encoding;
mod member;
mod memory_limit;
mod message_lengths;
mod operations;
mod read_server;
mod release;
mod substitution;
mod tokens;
