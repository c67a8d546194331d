//! Measures the handoffs that replace two unreachable members of a full shard, one after the other.
//!
//! All peers run in this process, on stores on disk, without delay or loss. It reads `/proc`.

use std::{collections::VecDeque, error::Error, fs, net::SocketAddr, sync::Arc, time::Duration};

use tiwa_crypto::{
    encoding::encode,
    keys::{RecordId, RecordKeys},
    onion::{CircuitBinding, OnionPublicKey},
    record::Plaintext,
    secret::Secret,
    signature::SigningKey,
    vss::MemberIndex,
};
use tiwa_protocol::{
    directory::{
        Directory, Entry, LinkRate, PeerId, PeerKeys, Statement, StatementKind,
        generate_local_network,
    },
    handoff::{DEFAULT_REPAIR_BYTES_PER_S, HostAction, ShardHost},
    placement::{ShardId, compute_shard, compute_target_configuration},
    register::{
        EncodedVersion, IncomingRequest, PieceKey, PieceStore, RecordStore, Request, StoreRequest,
        Version,
    },
    time::MonotonicTime,
};
use tiwa_storage::DiskStore;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const SHARD: ShardId = ShardId(0);
const RECORD_COUNT: usize = 305;
const CONTENT_BYTES: usize = 6144;
/// Record IDs divide into this many shards. The newcomer already holds the pieces of all others.
const PLANNED_SHARD_COUNT: u32 = 64;
const VERSION: Version = Version { counter: 1, random: u64::MAX };

struct Network {
    directory: Arc<Directory>,
    peers: Vec<(SigningKey, ShardHost, DiskStore)>,
    unreachable: Vec<PeerId>,
    now: MonotonicTime,
    sent_bytes: usize,
}

fn main() -> Result {
    let data_directory = tempfile::tempdir()?;
    let addresses: Vec<_> = (1..=16).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
    let local = generate_local_network(&addresses, LinkRate::default(), &mut rand::rng());
    let group_keys: Vec<_> = local.group_seeds.iter().map(SigningKey::from_secret).collect();
    let mut genesis = local.genesis.genesis;
    genesis.shard_count = 1;
    let directory = genesis.sign(&group_keys).verify()?;
    let (mut peers, mut entries) = (Vec::new(), Vec::new());
    for (seed, address) in local.peer_seeds.iter().zip(addresses) {
        let (key, onion_key) = (PeerKeys::from_seed(seed).identity_key, OnionPublicKey([9; 32]));
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        entries.push(Entry::Statement(Statement::sign(&directory, kind, &key)));
        let store = DiskStore::open(&data_directory.path().join(address.port().to_string()))?;
        peers.push((key.clone(), ShardHost::new(key, DEFAULT_REPAIR_BYTES_PER_S), store));
    }
    let (directory, now) = (Arc::new(directory), MonotonicTime::default());
    let mut network = Network { directory, peers, unreachable: Vec::new(), now, sent_bytes: 0 };
    network.run_until_complete(entries, 0)?;
    network.save_records()?;
    for (number, name) in [(1, "every record is new"), (2, "no record has changed")] {
        let departure = network.disconnect_member(MemberIndex::ALL[number as usize])?;
        let (start_cpu_ns, start_written_bytes) = read_usage()?;
        network.run_until_complete(vec![departure], number)?;
        let (cpu_ns, written_bytes) = read_usage()?;
        println!(
            "{name}: {} ms of CPU time, {} kB sent, {} kB written before checkpoints",
            (cpu_ns - start_cpu_ns) / 1_000_000,
            std::mem::take(&mut network.sent_bytes) / 1000,
            (written_bytes - start_written_bytes) / 1000,
        );
    }
    Ok(())
}

/// Returns this process's CPU time in nanoseconds, and the bytes of its `write` calls.
fn read_usage() -> Result<(u64, u64)> {
    let read_field = |path, index| -> Result<u64> {
        Ok(fs::read_to_string(path)?.split_whitespace().nth(index).unwrap_or_default().parse()?)
    };
    Ok((read_field("/proc/self/schedstat", 0)?, read_field("/proc/self/io", 3)?))
}

impl Network {
    fn save_records(&mut self) -> Result {
        let (configuration, rng) = (self.directory.get_configuration(SHARD), &mut rand::rng());
        let (seed, binding) = (Secret::generate(rng), CircuitBinding(Secret::generate(rng)));
        let plaintext = Plaintext { name: String::new(), content: vec![1; CONTENT_BYTES] };
        let mut batches = MemberIndex::ALL.map(|index| (index, Vec::new()));
        let all_keys =
            (0..).map(|index| RecordKeys::derive(&seed, &self.directory.network_id(), index));
        let is_in_shard =
            |keys: &RecordKeys| compute_shard(PLANNED_SHARD_COUNT, &keys.record_id()) == SHARD;
        for keys in all_keys.filter(is_in_shard).take(RECORD_COUNT) {
            let encoded = EncodedVersion::deal(
                &keys,
                Some(&plaintext),
                VERSION,
                None,
                configuration.id,
                rng,
            )?;
            let commit = encoded.proposal.clone().sign_commit(&keys.owner_key);
            for (index, requests) in &mut batches {
                let (authorization, part) = (commit.clone(), encoded.get_part(0, *index));
                let message = encode(&Request::Commit(StoreRequest { authorization, part }));
                requests.push(IncomingRequest { message, binding: binding.clone() });
            }
        }
        for (seat, (_, requests)) in configuration.seats.iter().zip(batches) {
            let (_, host, store) = &mut self.peers[seat.peer_id.0 as usize];
            host.handle_requests(store, &requests, self.now);
        }
        Ok(())
    }

    /// Fills the store of the member's successor, and returns the member's departure.
    fn disconnect_member(&mut self, member_index: MemberIndex) -> Result<Entry> {
        let member = self.directory.get_configuration(SHARD).get_seat(member_index).peer_id;
        let target = compute_target_configuration(&self.directory, SHARD, &[member]);
        let (.., store) = &mut self.peers[target.get_seat(member_index).peer_id.0 as usize];
        for _ in 0..PLANNED_SHARD_COUNT {
            for _ in 0..RECORD_COUNT {
                let record_id = RecordId::from_bytes(rand::random());
                let key = PieceKey { record_id, version: VERSION, member_index, stripe_index: 0 };
                if compute_shard(PLANNED_SHARD_COUNT, &record_id) != SHARD {
                    store.put_piece(&key, &[1; 1450]);
                }
            }
        }
        store.sync()?;
        self.unreachable.push(member);
        let (key, ..) = &self.peers[member.0 as usize];
        Ok(Entry::Statement(Statement::sign(&self.directory, StatementKind::Leave, key)))
    }

    /// Runs until 9 members are complete in configuration `number`, and have erased earlier ones.
    fn run_until_complete(&mut self, mut entries: Vec<Entry>, number: u64) -> Result {
        let rng = &mut rand::rng();
        while self.now.0 < Duration::from_secs(60) {
            self.now = self.now + Duration::from_millis(100);
            let time_ms = self.now.0.as_millis() as u64;
            self.directory =
                Arc::new(self.directory.apply_entries(&std::mem::take(&mut entries), time_ms)?);
            let mut events: VecDeque<_> =
                (0..self.peers.len() as u32).map(|index| (PeerId(index), None)).collect();
            while let Some((peer_id, event)) = events.pop_front() {
                let (_, host, store) = &mut self.peers[peer_id.0 as usize];
                match event {
                    _ if self.unreachable.contains(&peer_id) => {}
                    Some::<(_, Vec<u8>)>((from, message)) => {
                        host.handle_peer_message(store, from, &message, self.now, rng)
                    }
                    None => {
                        host.handle_directory(
                            store,
                            self.directory.clone(),
                            Some(1),
                            self.now,
                            rng,
                        );
                        host.handle_timeout(store, self.now, rng);
                    }
                }
                while let Some(action) = host.poll_action() {
                    match action {
                        HostAction::Send { to, message, .. } => {
                            self.sent_bytes += message.len();
                            events.push_back((to, Some((peer_id, message))));
                        }
                        HostAction::SubmitActivation(activation) => {
                            entries = vec![Entry::Activation(*activation)]
                        }
                    }
                }
            }
            let complete =
                self.peers.iter().flat_map(|(_, host, _)| host.get_status()).filter(|status| {
                    (status.configuration.number, status.has_all_shares, status.unerased_count)
                        == (number, true, 0)
                });
            if complete.count() == MemberIndex::ALL.len() {
                return Ok(());
            }
        }
        Err(format!("configuration {number} is incomplete after 60 s of virtual time").into())
    }
}
