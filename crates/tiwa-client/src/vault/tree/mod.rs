//! The format of a directory or a large file, in which a save costs what has changed.
//!
//! Files are cut into *blobs* at content-defined boundaries. Each blob is encrypted under its own key
//! and stored in a *pack*, which is a chunk record. The list of entries and blobs, the *manifest*, is
//! a tree whose nodes are blobs too. `docs/incremental-saves.md` describes the format.

mod cache;
pub mod keys;
pub mod manifest;
pub mod merge;
pub mod node;
pub mod reader;
#[cfg(test)]
mod tests;
pub mod writer;
