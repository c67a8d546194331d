//! A preloaded library that derives the output of `getrandom` from `TIWA_TEST_SEED`.
//!
//! That call seeds `rand::rng`, the order of hash maps and the order of `tokio::select!`.
//! `scripts/build-preload-libraries` compiles this file. It is not part of any product.

use std::{
    cell::Cell,
    ffi::{c_uint, c_void},
    hash::{DefaultHasher, Hash, Hasher},
    sync::atomic::{AtomicU64, Ordering},
};

static THREAD_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Each thread has its own position, so that no other thread's draws affect it.
    static POSITION: Cell<u64> = Cell::new(THREAD_COUNT.fetch_add(1, Ordering::Relaxed) << 32);
}

/// Fills `buffer` with the thread's next `length` bytes.
///
/// # Safety
///
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, _flags: c_uint) -> isize {
    let seed = std::env::var_os("TIWA_TEST_SEED");
    for index in 0..length {
        let mut hasher = DefaultHasher::new();
        (&seed, POSITION.replace(POSITION.get() + 1)).hash(&mut hasher);
        // SAFETY: `index` is below `length`.
        unsafe { buffer.cast::<u8>().add(index).write(hasher.finish() as u8) };
    }
    length as isize
}
