//! Tests of `DiskStore` through its public interface and its files.

mod corruption;
mod format;
mod lifecycle;
mod operations;
mod sample;
