//! Measures a store of one-piece records: `measure_store RECORD_COUNT PIECE_BYTES`.

use std::{env, error::Error, fs, time::Instant};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{PieceKey, PieceStore, RecordKey, RecordStore, Version},
};
use tiwa_storage::DiskStore;

const RECORD_BYTES: usize = 500;
const SEAT_COUNT: u32 = 169;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).map(|argument| argument.parse::<usize>()).collect();
    let [Ok(record_count @ 1..), Ok(piece_bytes)] = arguments[..] else {
        return Err("usage: measure_store RECORD_COUNT PIECE_BYTES".into());
    };
    let directory = tempfile::tempdir()?;
    let mut store = DiskStore::open(directory.path())?;
    let piece = vec![1; piece_bytes];
    let mut durations = Vec::new();
    for _ in 0..record_count {
        let record_id = RecordId::from_bytes(rand::random());
        let configuration =
            ConfigurationId { shard: ShardId(rand::random_range(0..SEAT_COUNT)), number: 0 };
        let version = Version { counter: 1, random: rand::random() };
        let start = Instant::now();
        store.put_piece(
            &PieceKey {
                record_id,
                version,
                member_index: tiwa_crypto::vss::MemberIndex::ALL[0],
                stripe_index: 0,
            },
            &piece,
        );
        store.put_record(&RecordKey { configuration, record_id }, &[1; RECORD_BYTES]);
        store.sync()?;
        durations.push(start.elapsed());
    }
    drop(store);
    durations.sort();
    let start = Instant::now();
    assert_eq!(DiskStore::open(directory.path())?.list_records()?.len(), record_count);
    let open_duration = start.elapsed();
    let file_bytes = fs::metadata(directory.path().join("store.sqlite"))?.len();
    println!(
        "batch p50 {:.2?}, p99 {:.2?}; open and list {open_duration:.1?}; file bytes per value byte {:.2}",
        durations[record_count / 2],
        durations[record_count * 99 / 100],
        file_bytes as f64 / (record_count * (RECORD_BYTES + piece_bytes)) as f64,
    );
    Ok(())
}
