//! What one client's concurrent operations on the same record share.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    register::{Commit, Version},
    token::StorageToken,
};
use tokio::sync::watch;

use crate::{CompletedRead, TokenError, read_sharing::SharedReads};

/// The records that have an operation in progress. Nothing outlives a record's last operation.
#[derive(Clone, Default)]
pub struct ActiveRecords(Arc<Mutex<BTreeMap<RecordId, Weak<RecordActivity>>>>);

/// A write takes `commit_lock` before it releases `staging_lock`. Both are fair, so writes are saved
/// in the order of their calls, and each is staged while its predecessor collects receipts.
#[derive(Default)]
pub struct RecordActivity {
    pub staging_lock: tokio::sync::Mutex<()>,
    pub commit_lock: tokio::sync::Mutex<()>,
    /// For the next write. It is locked during the fetch.
    pub prefetched_token: tokio::sync::Mutex<Option<Result<Option<StorageToken>, TokenError>>>,
    pub reads: SharedReads,
    state: Mutex<SharedState>,
}

#[derive(Default)]
struct SharedState {
    /// The latest version that members may have staged, which may have no commit.
    last_staged_version: Option<Version>,
    last_commit: Option<Commit>,
    /// The result of a large read that started after `last_commit`.
    download: Option<watch::Receiver<Option<CompletedRead>>>,
}

/// A large read's part in fetching the content.
pub enum Download {
    /// It fetches the content, and publishes its result.
    Leader(watch::Sender<Option<CompletedRead>>),
    /// Another read is fetching the content.
    Follower(watch::Receiver<Option<CompletedRead>>),
}

impl ActiveRecords {
    pub fn open_record(&self, record_id: RecordId) -> Arc<RecordActivity> {
        let mut records = self.0.lock().expect("no holder of the lock panics");
        let activity = records.get(&record_id).and_then(Weak::upgrade).unwrap_or_default();
        records.insert(record_id, Arc::downgrade(&activity));
        if records.len().is_power_of_two() {
            records.retain(|_, activity| activity.strong_count() > 0);
        }
        activity
    }
}

impl RecordActivity {
    pub fn get_last_commit(&self) -> Option<Commit> {
        self.lock_state().last_commit.clone()
    }

    pub fn set_last_commit(&self, commit: Commit) {
        let mut state = self.lock_state();
        (state.last_commit, state.download) = (Some(commit), None);
    }

    pub fn get_last_staged_version(&self) -> Option<Version> {
        self.lock_state().last_staged_version
    }

    pub fn set_last_staged_version(&self, version: Version) {
        self.lock_state().last_staged_version = Some(version);
    }

    pub fn join_download(&self) -> Download {
        let mut state = self.lock_state();
        match &state.download {
            // This fails once the leader has ended.
            Some(result) if result.has_changed().is_ok() => Download::Follower(result.clone()),
            _ => {
                let (sender, result) = watch::channel(None);
                state.download = Some(result);
                Download::Leader(sender)
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
