//! Tests of `DiskStore` through its public interface and its files.

mod capacity;
mod corruption;
mod damaged_page;
mod format;
mod lifecycle;
mod operations;
mod sample;
