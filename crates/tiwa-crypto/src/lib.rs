//! Keys, verifiable secret sharing, record encoding and onion layers.
//!
//! Every function takes its randomness as an argument, so a seeded generator replays a run.

pub mod aead;
pub mod blind_rsa;
pub mod encoding;
pub mod envelope;
pub mod erasure;
pub mod hash;
mod kem;
pub mod keys;
pub mod memory_limit;
pub mod onion;
pub mod record;
pub mod reshare;
pub mod secret;
pub mod share_recovery;
pub mod signature;
pub mod size_class;
pub mod vss;
