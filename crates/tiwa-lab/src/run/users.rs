//! The users' devices: runs single operations, and records everything that they return.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use rand::Rng;
use tiwa_client::{
    Client, ClientError, CompletedRead, MemberFault, MemoryWalletStore, NetworkView,
    OperationObserver, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys, SaveProof, Secret,
    Version,
};
use tiwa_crypto::{keys::RecordId, size_class::SizeClass};
use tiwa_protocol::{
    directory::PeerId, overlay::select_guards, placement::Configuration, register::FaultKind,
};
use tokio::{task::JoinSet, time::Instant};

use super::{preload::PreloadedWrite, user_releases::Release};
use crate::{
    history::{Action, HistoryEntry, ReadResult, WriteResult, hash_content},
    live_shares::SavedVersion,
};

tokio::task_local! {
    /// Receives the steps of the operations that the current task runs as a record's owner.
    pub static OBSERVER: OperationObserver;
}

/// Every user and record of a run.
pub struct Users {
    network: Arc<NetworkView>,
    users: Vec<User>,
    pub records: Vec<Record>,
    /// Shared by all users.
    pub wallet_store: Arc<MemoryWalletStore>,
    /// The zero of all recorded times.
    pub origin: Instant,
    log: Mutex<OperationLog>,
}

/// What the clients observed.
#[derive(Default)]
pub struct OperationLog {
    pub history: Vec<HistoryEntry>,
    pub member_fault_counts: BTreeMap<(PeerId, FaultKind), usize>,
    pub saved_versions: Vec<SavedVersion>,
    /// The writes that have not ended, as they count if their client is stopped. By a random key.
    open_writes: BTreeMap<u64, HistoryEntry>,
    /// Each task waits for the last receipts of one saved write.
    receipt_tasks: JoinSet<SavedVersion>,
}

struct User {
    seed: Secret,
    client: Client,
}

#[derive(Default)]
pub struct Record {
    pub user_index: usize,
    pub release: OnceLock<Box<Mutex<Release>>>,
    cache: Mutex<CachedVersion>,
}

/// The newest version that the owner's device has saved or read.
#[derive(Clone, Copy, Default)]
struct CachedVersion {
    version: Option<Version>,
    content_bytes: Option<usize>,
}

impl Record {
    fn lock_cache(&self) -> MutexGuard<'_, CachedVersion> {
        self.cache.lock().expect("no holder of the lock panics")
    }

    fn update_cache(&self, version: Option<Version>, content_bytes: Option<usize>) {
        let mut cache = self.lock_cache();
        if version > cache.version {
            *cache = CachedVersion { version, content_bytes };
        }
    }
}

impl Users {
    /// Runs on one network must differ in `seed`, or they would share records.
    pub fn new(
        network: Arc<NetworkView>,
        seed: &Secret,
        user_count: usize,
        record_owners: &[usize],
        origin: Instant,
    ) -> Self {
        // The issuer cannot tell whose wallet a voucher is from, and one takes fewer withdrawals.
        let wallet_store = Arc::new(MemoryWalletStore::default());
        // Forking a compact view is quicker.
        let network = Arc::new(network.fork());
        let users = (0..user_count)
            .map(|user_index| derive_user_seed(seed, user_index))
            .map(|seed| User {
                client: Client::new(network.fork().into(), &seed)
                    .with_wallet_store(wallet_store.clone()),
                seed,
            })
            .collect();
        let records =
            record_owners.iter().map(|&user_index| Record { user_index, ..Record::default() });
        Self {
            network,
            users,
            records: records.collect(),
            wallet_store,
            origin,
            log: Mutex::default(),
        }
    }

    pub fn count_users(&self) -> usize {
        self.users.len()
    }

    /// `user_index` wraps around.
    pub fn get_client(&self, user_index: usize) -> &Client {
        &self.users[user_index % self.users.len()].client
    }

    pub async fn connect_user(&self, user_index: usize) -> Result<(), ClientError> {
        self.users[user_index].client.connect().await
    }

    /// Returns the first guard of the record's owner.
    pub fn find_guard(&self, record_index: usize) -> Option<PeerId> {
        let User { seed, client } = &self.users[self.records[record_index].user_index];
        select_guards(client.network().directory(), seed).first().copied()
    }

    /// Returns the content size that the record's owner last saw, or 0.
    pub fn get_cached_size(&self, record_index: usize) -> usize {
        self.records[record_index].lock_cache().content_bytes.unwrap_or(0)
    }

    /// Reads a record as its owner. Returns the content size, or `None` if it is not found.
    pub async fn read_record(
        &self,
        record_index: usize,
        is_final: bool,
    ) -> Result<Option<usize>, ClientError> {
        let (record, client, keys) = self.open_record(record_index);
        let size_class = record.lock_cache().content_bytes.and_then(SizeClass::from_content_bytes);
        let start_time = self.origin.elapsed();
        let result =
            client.read(&keys, size_class.map_or(ReadHint::None, ReadHint::SizeClass)).await;
        let period = [start_time, self.origin.elapsed()];
        let configuration_number = client.network().get_configuration(&keys.record_id()).id.number;
        let (outcome, content_bytes) = match &result {
            Ok(CompletedRead {
                version: Some(version),
                value: ReadValue::Found(plaintext),
                ..
            }) => {
                let content_hash = hash_content(&plaintext.content);
                (
                    ReadResult::Found { version: *version, content_hash },
                    Some(plaintext.content.len()),
                )
            }
            // Any other reply has no content, and the checker decides whether that is right.
            Ok(read) => {
                (ReadResult::NotFound { version: read.version, configuration_number }, None)
            }
            Err(_) => (ReadResult::Refused, None),
        };
        let faults = result.as_ref().map_or_else(get_error_faults, |read| &read.faults);
        self.log_operation(record, &keys, period, Action::Read { is_final, outcome }, faults);
        record.update_cache(result?.version, content_bytes);
        Ok(content_bytes)
    }

    /// Writes `content_bytes` of random content as the record's owner, or deletes it for `None`.
    pub async fn write_record(
        &self,
        record_index: usize,
        content_bytes: Option<usize>,
    ) -> Result<(), ClientError> {
        let (record, client, keys) = self.open_record(record_index);
        let plaintext =
            content_bytes.map(|bytes| generate_plaintext(record_index, bytes, &mut rand::rng()));
        let content_hash = plaintext.as_ref().map(|plaintext| hash_content(&plaintext.content));
        let precondition = Precondition::Overwrite(record.lock_cache().version);
        let content = plaintext.map(|plaintext| (plaintext, self.create_draft(record_index)));
        let configuration_number = client.network().get_configuration(&keys.record_id()).id.number;
        let start_time = self.origin.elapsed();
        let (action, write_key) =
            (Action::Write { content_hash, outcome: WriteResult::Crashed }, rand::random());
        let entry =
            build_entry(record.user_index as u64, keys.record_id(), [start_time; 2], action);
        self.lock_log().open_writes.insert(write_key, entry);
        let result = client.write_with_release(&keys, content, precondition).await;
        self.log_written_release(record_index, start_time);
        let end_time = self.origin.elapsed();
        let outcome = match &result {
            Ok(saved) => WriteResult::from_proof(
                saved.proof.clone(),
                saved.configuration.clone(),
                configuration_number,
            ),
            Err(ClientError::Operation { error, .. }) => {
                WriteResult::from_error(error, configuration_number)
            }
            Err(
                ClientError::TooLarge(_)
                | ClientError::Busy { .. }
                | ClientError::Token(_)
                | ClientError::GuardUnreachable(_),
            ) => WriteResult::Refused,
        };
        let faults = result.as_ref().map_or_else(get_error_faults, |saved| &saved.faults);
        let action = Action::Write { content_hash, outcome };
        self.log_operation(record, &keys, [start_time, end_time], action, faults);
        self.lock_log().open_writes.remove(&write_key);
        let saved = result?;
        record.update_cache(Some(saved.version()), content_bytes);
        let mut log = self.lock_log();
        while let Some(result) = log.receipt_tasks.try_join_next() {
            log.saved_versions.push(result.expect("waiting for receipts does not panic"));
        }
        log.receipt_tasks.spawn(async move {
            let configuration = saved.configuration.clone();
            let proof = saved.wait_for_all_receipts().await;
            let holders = content_bytes.map(|_| list_signers(&proof, &configuration));
            SavedVersion {
                record_index,
                configuration: configuration.id,
                save_time: end_time,
                holders,
            }
        });
        Ok(())
    }

    /// Records a write that bypassed the clients, and that started after the origin.
    pub fn add_preloaded_write(&self, write: PreloadedWrite) {
        let PreloadedWrite { record_index, content_bytes, content_hash, proof, configuration } =
            write;
        let ((record, _, keys), save_time) =
            (self.open_record(record_index), self.origin.elapsed());
        record.update_cache(Some(proof.commit.proposal.version()), Some(content_bytes));
        let holders = Some(list_signers(&proof, &configuration));
        let version =
            SavedVersion { record_index, configuration: configuration.id, save_time, holders };
        self.lock_log().saved_versions.push(version);
        let configuration_number = configuration.id.number;
        let outcome = WriteResult::from_proof(proof, configuration, configuration_number);
        let action = Action::Write { content_hash: Some(content_hash), outcome };
        self.log_operation(record, &keys, [Duration::ZERO, save_time], action, &[]);
        self.log_written_release(record_index, Duration::ZERO);
    }

    pub fn derive_keys(&self, record_index: usize) -> RecordKeys {
        let seed = &self.users[self.records[record_index].user_index].seed;
        RecordKeys::derive(seed, &self.network.directory().network_id(), record_index as u64)
    }

    /// Waits until every saved write has reached its remaining members or timed out.
    pub async fn wait_for_receipts(&self) {
        let tasks = std::mem::take(&mut self.lock_log().receipt_tasks);
        let versions = tasks.join_all().await;
        self.lock_log().saved_versions.extend(versions);
    }

    /// A write that has not ended counts as crashed, since a read may have returned its content.
    pub fn take_log(&self) -> OperationLog {
        let mut log = std::mem::take(&mut *self.lock_log());
        let end_us = self.origin.elapsed().as_micros() as u64;
        let open_writes = std::mem::take(&mut log.open_writes).into_values();
        log.history.extend(open_writes.map(|entry| HistoryEntry { end_us, ..entry }));
        log
    }

    pub fn lock_log(&self) -> MutexGuard<'_, OperationLog> {
        self.log.lock().expect("no holder of the lock panics")
    }

    pub fn open_record(&self, record_index: usize) -> (&Record, Client, RecordKeys) {
        let record = &self.records[record_index];
        let client = &self.users[record.user_index].client;
        let observed = OBSERVER.try_with(|observer| client.observe_operations(observer.clone()));
        (record, observed.unwrap_or_else(|_| client.clone()), self.derive_keys(record_index))
    }

    pub fn log_operation(
        &self,
        record: &Record,
        keys: &RecordKeys,
        period: [Duration; 2],
        action: Action,
        faults: &[MemberFault],
    ) {
        let entry = build_entry(record.user_index as u64, keys.record_id(), period, action);
        let mut log = self.lock_log();
        log.history.push(entry);
        for fault in faults {
            *log.member_fault_counts.entry((fault.peer_id, fault.kind)).or_default() += 1;
        }
    }
}

pub fn build_entry(
    client_id: u64,
    record_id: RecordId,
    [start_time, end_time]: [Duration; 2],
    action: Action,
) -> HistoryEntry {
    let (start_us, end_us) =
        (start_time.as_micros() as u64, end_time.as_nanos().div_ceil(1000) as u64);
    HistoryEntry { client_id, record_id, start_us, end_us, action }
}

pub fn derive_user_seed(seed: &Secret, user_index: usize) -> Secret {
    seed.derive_secret("tiwa-lab/user", &user_index)
}

pub fn generate_plaintext(
    record_index: usize,
    content_bytes: usize,
    rng: &mut impl Rng,
) -> Plaintext {
    let mut content = vec![0; content_bytes];
    rng.fill_bytes(&mut content);
    Plaintext { name: format!("record-{record_index}"), content }
}

fn list_signers(proof: &SaveProof, configuration: &Configuration) -> Vec<PeerId> {
    proof
        .receipts
        .iter()
        .map(|receipt| configuration.get_seat(receipt.member_index).peer_id)
        .collect()
}

pub fn get_error_faults(error: &ClientError) -> &[MemberFault] {
    match error {
        ClientError::Operation { faults, .. } => faults,
        _ => &[],
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use futures_util::FutureExt;
    use tiwa::cluster::generate_network;
    use tiwa_protocol::directory::LinkRate;

    use super::*;

    #[tokio::test]
    async fn write_that_has_not_ended_counts_as_crashed() {
        let addresses: Vec<_> =
            (1..=13).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
        let network =
            generate_network(&addresses, LinkRate::select_step(0), None, &mut rand::rng());
        let view = Arc::new(NetworkView::from_genesis(&network.genesis).unwrap());
        let users = Users::new(view, &Secret::from_bytes([0; 32]), 1, &[0], Instant::now());
        // The runtime never polls the client's session, so no connection is opened.
        assert!(users.write_record(0, Some(100)).now_or_never().is_none());
        let history = users.take_log().history;
        let [HistoryEntry { action: Action::Write { content_hash, outcome }, .. }] = &history[..]
        else {
            panic!("expected one write, but found {history:?}");
        };
        assert!(content_hash.is_some() && matches!(outcome, WriteResult::Crashed));
    }
}
