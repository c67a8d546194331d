//! Tests of `DiskStore` through its public interface and its files.

mod capacity;
#[cfg(target_os = "linux")]
mod concurrency;
mod corruption;
mod damaged_page;
#[cfg(target_os = "linux")]
mod disk_faults;
mod format;
mod lifecycle;
mod old_copies;
mod operations;
mod recovery;
mod sample;
