//! Fills the store in the argument's directory with the 51,240 shares of a peer at the target, or, if it
//! exists, measures its opening. `docs/storage.md` has the command for a cold, slow disk.

use std::{error::Error, path::PathBuf, time::Instant};

use tiwa_crypto::{keys::RecordId, vss::MemberIndex};
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{PieceKey, PieceStore, RecordKey, RecordStore, Version},
};
use tiwa_storage::DiskStore;

const SHARD_COUNT: u32 = 168;
const RECORDS_PER_SHARD: u32 = 305;
/// Gives 2.2 pieces a record.
const STRIPE_COUNTS: [u8; 5] = [1, 1, 1, 2, 6];

fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(std::env::args_os().nth(1).ok_or("DIRECTORY is missing")?);
    let (exists, started_at) = (directory.exists(), Instant::now());
    let (mut store, _) = DiskStore::open_or_recover(&directory)?;
    if exists {
        println!("opened {} records in {:.2?}", store.list_records()?.len(), started_at.elapsed());
        return Ok(());
    }
    // One record of each shard at a time scatters the pages of both indexes, as long use does.
    for round in 0..RECORDS_PER_SHARD {
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let record_id = RecordId::from_bytes(rand::random());
            let configuration = ConfigurationId { shard, number: 1 };
            store.put_record(&RecordKey { configuration, record_id }, &[1; 600]);
            let version = Version { counter: 1 << 32, random: rand::random() };
            for stripe_index in 0..STRIPE_COUNTS[round as usize % STRIPE_COUNTS.len()] {
                let member_index = MemberIndex::ALL[0];
                store.put_piece(
                    &PieceKey { record_id, version, member_index, stripe_index },
                    &[1; 1500],
                );
            }
        }
        store.sync()?;
    }
    Ok(())
}
