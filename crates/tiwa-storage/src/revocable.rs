//! A connection that another thread uses, and that the store closes before its own.
//!
//! SQLite checkpoints and deletes the WAL only when the last connection closes, and no file may be
//! in use once the directory is unlocked.

use std::sync::{Arc, Mutex};

use tiwa_protocol::register::StoreError;

/// Gives access to a value until its [`RevocationGuard`] is dropped.
pub struct Revocable<T>(Arc<Mutex<Option<T>>>);

/// Revokes the value when it is dropped.
pub struct RevocationGuard<T>(Revocable<T>);

impl<T> Revocable<T> {
    pub fn use_value<R>(
        &self,
        operation: impl FnOnce(&mut T) -> Result<R, StoreError>,
    ) -> Result<R, StoreError> {
        let mut value = self.0.lock().expect("no holder of the lock panics");
        let create_error = || StoreError::Unavailable("the store is closed".to_owned());
        operation(value.as_mut().ok_or_else(create_error)?)
    }
}

impl<T> RevocationGuard<T> {
    pub fn new(value: T) -> Self {
        Self(Revocable(Arc::new(Mutex::new(Some(value)))))
    }

    pub fn create_handle(&self) -> Revocable<T> {
        Revocable(self.0.0.clone())
    }

    /// Waits for the current user of the value, and drops it.
    pub fn revoke_value(&self) {
        if let Ok(mut value) = self.0.0.lock() {
            value.take();
        }
    }
}

impl<T> Drop for RevocationGuard<T> {
    fn drop(&mut self) {
        self.revoke_value();
    }
}
