//! Exhaustive model checks of repair without the directory, which `docs/escrow.md` describes.
//!
//! `journal/repair-without-the-directory.md` has the counterexamples.

mod answers;
mod answers_tests;
mod durability;
mod secrecy;
