//! Devices whose state a test can inspect and copy, and calls that stop at a chosen step.

use std::{future::poll_fn, path::PathBuf, pin::Pin, process::Command, sync::Arc, task::Poll};

use futures_util::stream;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    Secret, Vault,
    vault::{DirectoryEntry, ProgressCallback, PutMode, RecordInfo, VaultError},
};
use tiwa_protocol::directory::Role;

use crate::cluster::{Cluster, sleep_s};

pub const PASSPHRASE: &str = "virtual passphrase";

pub struct StoredDevice {
    pub vault: Vault,
    pub state_path: PathBuf,
}

impl StoredDevice {
    pub fn create(cluster: &Cluster, seed: &Secret) -> Self {
        let state_path = cluster.root.path().join(format!("device-{}", rand::random::<u64>()));
        let vault = Vault::create(&state_path, PASSPHRASE, &cluster.genesis, seed.clone()).unwrap();
        Self { vault: vault.with_dialer(Arc::new(cluster.create_user_dialer())), state_path }
    }

    pub fn copy_state(&self, cluster: &Cluster) -> Self {
        let state_path = self.state_path.with_extension("copy");
        let status = Command::new("cp").arg("-a").args([&self.state_path, &state_path]).status();
        assert!(status.unwrap().success());
        let vault = Vault::open(&state_path, PASSPHRASE).unwrap();
        Self { vault: vault.with_dialer(Arc::new(cluster.create_user_dialer())), state_path }
    }
}

/// Returns bytes in which no blob repeats.
pub fn generate_bytes(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Saves the directory `story`, whose entry `file` has `content`. Its other file makes it take a chunk,
/// which a download reads on a connection of its own.
pub async fn save_directory(
    vault: &Vault,
    content: &[u8],
    on_progress: ProgressCallback<'_>,
) -> Result<RecordInfo, VaultError> {
    let files = [("file", content.to_vec()), ("photo", generate_bytes(u64::MAX, 140_000))];
    let entries = (files.each_ref()).map(|(path, bytes)| DirectoryEntry {
        path: path.to_string(),
        size_bytes: Some(bytes.len() as u64),
    });
    let content = stream::iter(files.map(|(_, bytes)| Ok(bytes)));
    Box::pin(vault.put_stream("story", Some(&entries), content, PutMode::Create, on_progress)).await
}

/// Polls `call` until `condition` holds, and returns it unfinished.
pub async fn poll_until<Call: Future>(call: Call, condition: impl Fn() -> bool) -> Pin<Box<Call>> {
    let mut call = Box::pin(call);
    let polls = poll_fn(|context| {
        assert!(call.as_mut().poll(context).is_pending(), "the call ended before the condition");
        if condition() { Poll::Ready(()) } else { Poll::Pending }
    });
    polls.await;
    call
}

/// Restarts one member of a cluster with one shard `handoff_count` times.
pub async fn force_handoffs(cluster: &mut Cluster, handoff_count: usize) {
    for _ in 0..handoff_count {
        let member = &cluster.list_peers_with_role(Role::Storage)[..1];
        cluster.kill_peers(member).await;
        cluster.start_peers(member);
        cluster.wait_until_settled().await;
        sleep_s(1).await;
    }
}
