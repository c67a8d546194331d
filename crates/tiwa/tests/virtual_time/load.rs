//! Open-loop reads from many users, each with its own address.

use std::{
    fmt,
    net::IpAddr,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    Client, NetworkView, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys, Secret,
};
use tiwa_crypto::size_class::SizeClass;
use tiwa_protocol::{
    overlay::{AccessMessage, draw_interval},
    register::count_requested_pieces,
};
use tokio::time::{Instant, sleep_until};

use crate::cluster::Cluster;

/// Record sizes in KiB. Their reads have about the reference workload's mean number of cells.
pub const MIXED_SIZES: &[usize] = &[4, 4, 4, 6, 8, 8, 12, 16, 16, 24, 48, 64, 128, 192, 768];

const USER_COUNT: usize = 240;

#[derive(Clone)]
pub struct Load {
    clients: Vec<Client>,
    /// With the length of the content.
    records: Vec<(RecordKeys, usize)>,
    circuit_count: Arc<AtomicUsize>,
}

/// One read of a [`Load`].
pub struct Outcome {
    /// Since the start of the run.
    pub started_at: Duration,
    pub latency: Duration,
    /// `None` if the read was refused.
    pub content_bytes: Option<usize>,
    planned_circuit_count: usize,
}

pub struct LoadResult {
    pub outcomes: Vec<Outcome>,
    /// All circuits, over those that the answered reads need without a hedge or a retry.
    pub circuit_ratio: f64,
}

/// The reads that started in one period.
pub struct Summary {
    pub read_count: usize,
    pub refused_count: usize,
    /// Of the answered reads.
    pub median: Duration,
    pub p99: Duration,
    pub median_refusal_delay: Duration,
    pub max_refusal_delay: Duration,
    pub bytes_per_s: usize,
}

pub fn create_client(cluster: &Cluster, user_index: usize) -> Client {
    let [high, low] = (user_index as u16).to_be_bytes();
    let dialer = Arc::new(cluster.network.create_dialer([198, 20, high, low].into()));
    let network = NetworkView::from_genesis(&cluster.genesis).unwrap().with_dialer(dialer);
    let seed = Secret::from_bytes([1; 32]).derive_secret("user", &user_index);
    Client::new(Arc::new(network), &seed)
}

/// Counts the connections that the clients of [`create_client`] have opened.
pub fn count_user_connections(cluster: &Cluster) -> usize {
    let is_user = |host| matches!(host, IpAddr::V4(host) if host.octets()[..2] == [198, 20]);
    cluster.network.count_opened_streams(is_user)
}

pub fn iter_record_keys(cluster: &Cluster) -> impl Iterator<Item = RecordKeys> + use<> {
    let network_id = cluster.genesis.genesis.compute_network_id();
    (0..).map(move |index| RecordKeys::derive(&Secret::from_bytes([2; 32]), &network_id, index))
}

async fn save_records(
    client: &Client,
    sizes_kib: &[usize],
    keys: &mut impl Iterator<Item = RecordKeys>,
) -> Vec<(RecordKeys, usize)> {
    let mut records = Vec::new();
    for (size_kib, keys) in sizes_kib.iter().zip(keys) {
        let plaintext = Plaintext { name: String::new(), content: vec![7; size_kib << 10] };
        let write = client.write(&keys, Some(plaintext), Precondition::NotNewerThan(None));
        write.await.unwrap().wait_for_all_receipts().await;
        records.push((keys, size_kib << 10));
    }
    records
}

impl Load {
    /// Saves a record of each size, and connects the users.
    pub async fn create(cluster: &Cluster, sizes_kib: &[usize]) -> Self {
        Self::create_with_records(cluster, sizes_kib, &mut iter_record_keys(cluster)).await
    }

    /// Takes the records' keys from `keys`.
    pub async fn create_with_records(
        cluster: &Cluster,
        sizes_kib: &[usize],
        keys: &mut impl Iterator<Item = RecordKeys>,
    ) -> Self {
        let clients = Vec::from_iter((0..USER_COUNT).map(|index| create_client(cluster, index)));
        let records = save_records(&clients[0], sizes_kib, keys).await;
        let circuit_count = Arc::new(AtomicUsize::new(0));
        for (client, result) in
            clients.iter().zip(join_all(clients.iter().map(Client::connect)).await)
        {
            result.unwrap();
            let circuit_count = circuit_count.clone();
            client.observe_link(move |_, message| {
                let is_request = matches!(message, AccessMessage::Request { .. });
                circuit_count.fetch_add(is_request.into(), Ordering::Relaxed);
            });
        }
        Self { clients, records, circuit_count }
    }

    /// Saves other records for the same users.
    pub async fn replace_records(
        self,
        sizes_kib: &[usize],
        keys: &mut impl Iterator<Item = RecordKeys>,
    ) -> Self {
        Self { records: save_records(&self.clients[0], sizes_kib, keys).await, ..self }
    }

    /// Runs each phase, which is a duration in seconds and a rate of reads a second.
    pub fn run_phases(&self, phases: &[(u64, f64)]) -> impl Future<Output = LoadResult> + use<> {
        let (mut rng, origin) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
        let (mut phase_end, mut tasks) = (Duration::ZERO, Vec::new());
        for &(duration_s, reads_per_s) in phases {
            let mut started_at = phase_end;
            phase_end += Duration::from_secs(duration_s);
            loop {
                started_at += draw_interval(Duration::from_secs_f64(1.0 / reads_per_s), &mut rng);
                if started_at >= phase_end {
                    break;
                }
                let client = self.clients[tasks.len() % USER_COUNT].clone();
                let record = self.records[rng.random_range(0..self.records.len())].clone();
                tasks.push(tokio::spawn(run_read(client, record, origin, started_at)));
            }
        }
        let circuit_count = self.circuit_count.clone();
        circuit_count.store(0, Ordering::Relaxed);
        async move {
            let outcomes = Vec::from_iter(join_all(tasks).await.into_iter().map(Result::unwrap));
            let answered = outcomes.iter().filter(|outcome| outcome.content_bytes.is_some());
            let planned_count: usize = answered.map(|outcome| outcome.planned_circuit_count).sum();
            let circuit_ratio = circuit_count.load(Ordering::Relaxed) as f64 / planned_count as f64;
            println!("circuits for each planned one: {circuit_ratio:.3}");
            LoadResult { outcomes, circuit_ratio }
        }
    }
}

async fn run_read(
    client: Client,
    (keys, content_bytes): (RecordKeys, usize),
    origin: Instant,
    started_at: Duration,
) -> Outcome {
    sleep_until(origin + started_at).await;
    let size_class = SizeClass::from_content_bytes(content_bytes).unwrap();
    let read = client.read(&keys, ReadHint::SizeClass(size_class)).await.ok();
    let content_bytes = read.map(|read| match read.value {
        ReadValue::Found(plaintext) if plaintext.content == vec![7; content_bytes] => content_bytes,
        _ => panic!("a read of {content_bytes} bytes returned other content"),
    });
    let planned_circuit_count = count_requested_pieces(size_class.stripe_count()).max(9);
    let latency = origin.elapsed() - started_at;
    Outcome { started_at, latency, content_bytes, planned_circuit_count }
}

impl LoadResult {
    /// Summarizes and prints the reads that started in `period_s`.
    pub fn summarize(&self, period_s: Range<u64>) -> Summary {
        let outcomes =
            self.outcomes.iter().filter(|it| period_s.contains(&it.started_at.as_secs()));
        let (answered, refused): (Vec<_>, Vec<_>) =
            outcomes.partition(|outcome| outcome.content_bytes.is_some());
        let mut latencies = Vec::from_iter(answered.iter().map(|outcome| outcome.latency));
        latencies.sort_unstable();
        let [median, p99] = [50, 99].map(|percentile| {
            latencies.get(latencies.len() * percentile / 100).copied().unwrap_or(Duration::MAX)
        });
        let byte_count: usize = answered.iter().filter_map(|outcome| outcome.content_bytes).sum();
        let mut refusal_delays = Vec::from_iter(refused.iter().map(|outcome| outcome.latency));
        refusal_delays.sort_unstable();
        let summary = Summary {
            read_count: answered.len() + refused.len(),
            refused_count: refused.len(),
            median,
            p99,
            median_refusal_delay: refusal_delays
                .get(refused.len() / 2)
                .copied()
                .unwrap_or_default(),
            max_refusal_delay: refusal_delays.last().copied().unwrap_or_default(),
            bytes_per_s: byte_count / (period_s.end - period_s.start) as usize,
        };
        println!("{period_s:?} s: {summary}");
        summary
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            read_count,
            refused_count,
            median,
            p99,
            median_refusal_delay,
            max_refusal_delay,
            bytes_per_s,
        } = self;
        write!(
            formatter,
            "{read_count} reads, p50 {median:.2?}, p99 {p99:.2?}, {} KiB/s; \
             {refused_count} refused within {max_refusal_delay:.2?}, half within {median_refusal_delay:.2?}",
            bytes_per_s >> 10
        )
    }
}
