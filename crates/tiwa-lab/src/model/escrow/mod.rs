//! Exhaustive model checks of repair without the directory, which is designed but not built.
//!
//! The members of a shard reshare it to 9 *holders*, who serve nobody. That is an *escrow*. A later
//! handoff merges it. `journal/repair-without-the-directory.md` has the rules and counterexamples.

mod answers;
mod answers_tests;
mod durability;
mod secrecy;
