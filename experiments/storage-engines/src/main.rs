//! One member's load at the target, on one engine: `storage-engines ENGINE DIRECTORY SECONDS`.
//!
//! With 0 seconds it writes 51,240 records of the reference sizes. Otherwise it runs 15 reads and 5
//! saves a second and a handoff every 12 s, on a copy of those. Run that under `slow_disk.c`.

mod engines;

use std::{
    collections::VecDeque,
    path::Path,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use engines::{Batch, Engine, Key, open_engine};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tiwa_crypto::{keys::RecordId, size_class::SizeClass, vss::MemberIndex};
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId, compute_shard},
    register::{PieceKey, RecordKey, Version},
};

const SEAT_COUNT: usize = 168;
const SHARD_RECORD_COUNT: usize = 305;
const STATE_BYTES: usize = 600;
const PROOF_BYTES: usize = 280;
const MANIFEST_BYTES: usize = 150_000;
const READS_PER_S: f64 = 15.0;
const SAVES_PER_S: f64 = 5.0;
const HANDOFF_INTERVAL: Duration = Duration::from_secs(12);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Record {
    key: RecordKey,
    version: Version,
    size_class: SizeClass,
}

fn draw_size_class(rng: &mut StdRng) -> SizeClass {
    let exponent = match rng.random::<f64>() {
        ..0.6 => rng.random_range(12.0..14.0),
        ..0.92 => rng.random_range(14.0..18.0),
        _ => rng.random_range(18.0..21.0),
    };
    SizeClass::from_content_bytes(f64::exp2(exponent) as usize).unwrap()
}

fn create_value(byte_count: usize) -> Option<Vec<u8>> {
    let mut value = vec![0; byte_count];
    rand::fill(&mut value[..]);
    Some(value)
}

impl Record {
    fn iter_piece_keys(self) -> impl Iterator<Item = Key> {
        let Self { key: RecordKey { configuration, record_id }, version, .. } = self;
        let member_index = MemberIndex::ALL[0];
        (0..self.size_class.stripe_count()).map(move |stripe_index| {
            let key = PieceKey { record_id, version, member_index, stripe_index };
            Key::Piece(configuration.shard.0, key)
        })
    }

    fn add_state(self, batch: &mut Batch) {
        batch.push((Key::Record(self.key), create_value(STATE_BYTES)));
    }

    fn add_pieces(self, batch: &mut Batch) {
        let piece_bytes = self.size_class.piece_bytes() + PROOF_BYTES;
        batch.extend(self.iter_piece_keys().map(|key| (key, create_value(piece_bytes))));
    }
}

/// Returns the records in shard order, as a peer that has copied its shards stores them.
fn create_records() -> Vec<Record> {
    let (mut rng, mut shards) = (StdRng::seed_from_u64(1), vec![Vec::new(); SEAT_COUNT]);
    while shards.iter().any(|records| records.len() < SHARD_RECORD_COUNT) {
        let record_id = RecordId::from_bytes(rng.random());
        let shard = compute_shard(256, &record_id);
        let key = RecordKey { configuration: ConfigurationId { shard, number: 0 }, record_id };
        let (version, size_class) = (Version { counter: 0, random: 0 }, draw_size_class(&mut rng));
        let records = shards.get_mut(shard.0 as usize);
        if let Some(records) = records.filter(|records| records.len() < SHARD_RECORD_COUNT) {
            records.push(Record { key, version, size_class });
        }
    }
    shards.concat()
}

fn draw_arrivals(rate_per_s: f64, duration: Duration, seed: u64) -> VecDeque<Duration> {
    let (mut rng, mut time) = (StdRng::seed_from_u64(seed), Duration::ZERO);
    let times = std::iter::repeat_with(|| {
        time += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate_per_s);
        time
    });
    times.take_while(|&time| time < duration).collect()
}

fn run_reads(
    engine: &dyn Engine,
    records: &Mutex<Vec<Record>>,
    duration: Duration,
) -> Vec<Duration> {
    let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(2));
    let run_read = |arrival: Duration| {
        thread::sleep(arrival.saturating_sub(start.elapsed()));
        let index = rng.random_range(0..SEAT_COUNT * SHARD_RECORD_COUNT);
        let record = records.lock().unwrap()[index];
        let keys = [Key::Record(record.key)].into_iter().chain(record.iter_piece_keys());
        let missing_count = keys.filter(|&key| engine.read_row(key).is_none()).count();
        assert!(missing_count <= 1, "only a concurrent handoff can remove a row");
        start.elapsed() - arrival
    };
    draw_arrivals(READS_PER_S, duration, 3).into_iter().map(run_read).collect()
}

/// Adds the writes of one step of a handoff: the seal, the proposal, the installation, the erasure.
fn add_handoff_step(records: &mut [Record], step: usize, batch: &mut Batch) {
    let shard = ShardId((step / 4) as u32);
    let get_key = |number, byte| RecordKey {
        configuration: ConfigurationId { shard, number },
        record_id: RecordId::from_bytes([byte; 32]),
    };
    match step % 4 {
        0 => batch.push((Key::Record(get_key(0, 0)), create_value(8))),
        1 => batch.push((Key::Record(get_key(1, 1)), create_value(MANIFEST_BYTES))),
        kind => {
            for record in &records[shard.0 as usize * SHARD_RECORD_COUNT..][..SHARD_RECORD_COUNT] {
                let mut key = record.key;
                key.configuration.number = u64::from(kind == 2);
                batch.push((Key::Record(key), create_value(STATE_BYTES).filter(|_| kind == 2)));
            }
        }
    }
}

/// Group commit: each batch has every staging and commit that waits. Returns the time of each save
/// on the disk, without the round trip between its two phases.
fn run_writes(
    engine: &dyn Engine,
    records: &Mutex<Vec<Record>>,
    duration: Duration,
) -> Vec<Duration> {
    const ROUND_TRIP: Duration = Duration::from_millis(500);
    let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(4));
    let (mut arrivals, mut commits) = (draw_arrivals(SAVES_PER_S, duration, 5), VecDeque::new());
    let (mut latencies, mut superseded) = (Vec::new(), VecDeque::<(Duration, Record)>::new());
    let (mut handoff_step, mut cleanup_at) = (0, CLEANUP_INTERVAL);
    while !arrivals.is_empty() || !commits.is_empty() {
        let (now, mut batch) = (start.elapsed(), Batch::new());
        let (mut staged, mut committed) = (Vec::new(), Vec::new());
        let mut table = records.lock().unwrap();
        while let Some(arrival) = arrivals.pop_front_if(|arrival| *arrival <= now) {
            let index = rng.random_range(0..table.len());
            let version = Version { counter: 1, random: rng.random() };
            let record = Record { version, size_class: draw_size_class(&mut rng), ..table[index] };
            record.add_pieces(&mut batch);
            record.add_state(&mut batch);
            staged.push((arrival, index, record));
        }
        while let Some((_, save)) = commits.pop_front_if(|(due, _)| *due <= now) {
            let (_, index, _): (Duration, usize, Record) = save;
            table[index].add_state(&mut batch);
            committed.push(save);
        }
        if now >= cleanup_at {
            cleanup_at = now + CLEANUP_INTERVAL;
            while let Some((_, record)) = superseded.pop_front_if(|(due, _)| *due <= now) {
                batch.extend(record.iter_piece_keys().map(|key| (key, None)));
            }
        }
        let step = (now >= HANDOFF_INTERVAL * handoff_step / 4).then_some(handoff_step as usize);
        step.inspect(|&step| add_handoff_step(&mut table, step, &mut batch));
        drop(table);
        if batch.is_empty() {
            thread::sleep(Duration::from_millis(1));
            continue;
        }
        engine.commit_batch(batch);
        let (end, mut table) = (start.elapsed(), records.lock().unwrap());
        handoff_step += u32::from(step.is_some());
        if let Some(step) = step.filter(|step| step % 4 == 2) {
            let shard_records = &mut table[step / 4 * SHARD_RECORD_COUNT..][..SHARD_RECORD_COUNT];
            shard_records.iter_mut().for_each(|record| record.key.configuration.number = 1);
        }
        commits.extend(staged.into_iter().map(|save| (end + ROUND_TRIP, save)));
        for (arrival, index, record) in committed {
            latencies.push(end - arrival - ROUND_TRIP);
            // A member keeps them for 30 s. The shorter time reaches the steady state sooner.
            superseded.push_back((end + Duration::from_secs(10), table[index]));
            table[index] = Record { key: table[index].key, ..record };
        }
    }
    latencies
}

/// Returns the syncs, write operations, written pages and read operations of `slow_disk.c`.
fn read_disk_counts() -> [f64; 4] {
    let path = format!("{}.{}", std::env::var("TIWA_DISK_COUNTS").unwrap(), std::process::id());
    let text = std::fs::read_to_string(path).unwrap();
    let mut counts = text.split_whitespace().map(|count| count.parse().unwrap());
    [(); 4].map(|()| counts.next().unwrap_or(0.0))
}

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99] = [50, 99].map(|rank| latencies[latencies.len() * rank / 100].as_secs_f64());
    format!("{:.1} / {:.1}", p50 * 1000.0, p99 * 1000.0)
}

fn main() {
    let [name, directory, seconds] =
        std::env::args().skip(1).collect::<Vec<_>>().try_into().unwrap();
    let (records, start) = (create_records(), Instant::now());
    let engine = open_engine(&name, Path::new(&directory));
    let (open_duration, duration) =
        (start.elapsed(), Duration::from_secs(seconds.parse().unwrap()));
    if duration.is_zero() {
        for shard_records in records.chunks(SHARD_RECORD_COUNT) {
            let mut batch = Batch::new();
            for record in shard_records {
                record.add_pieces(&mut batch);
                record.add_state(&mut batch);
            }
            engine.commit_batch(batch);
        }
        return;
    }
    let (records, initial_counts) = (Mutex::new(records), read_disk_counts());
    let (reads, saves) = thread::scope(|scope| {
        let reads = scope.spawn(|| run_reads(&*engine, &records, duration));
        let saves = run_writes(&*engine, &records, duration);
        (reads.join().unwrap(), saves)
    });
    let counts = read_disk_counts();
    let [syncs, writes, pages, cold_reads] = [0, 1, 2, 3].map(|it| counts[it] - initial_counts[it]);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let save_count = saves.len() as f64;
    println!(
        "{name:20} read ms {:16} save ms {:18} a save: {:.1} syncs, {:.1} ops, {:.0} KiB; \
         {:.1} read ops a read; open {open_duration:.1?}, {} ops; peak {peak_kib}",
        format_percentiles(reads.clone()),
        format_percentiles(saves),
        syncs / save_count,
        writes / save_count,
        4.0 * pages / save_count,
        cold_reads / reads.len() as f64,
        initial_counts[3],
    );
    std::process::exit(0);
}
