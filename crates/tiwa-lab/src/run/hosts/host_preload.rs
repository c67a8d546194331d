//! Selects and preloads the records that have a member or their owner on one host.

use std::sync::Arc;

use anyhow::Result;
use rand::seq::index;
use rand_chacha::ChaCha8Rng;
use tiwa::cluster::LocalCluster;
use tiwa_client::{RecordKeys, Secret};
use tiwa_crypto::hash::Digest;

use super::{audit::ShardDigests, plan::Plan};
use crate::{
    parallel::map_indexes,
    run::{
        preload::{
            Checking, PreloadRecord, PreloadedWrite, Preloader, RecordSource, preload_stores,
        },
        users::derive_user_seed,
    },
    schedule::Schedule,
};

/// The content size of a record that the schedule never touches, with `--sample-untouched`.
const UNTOUCHED_CONTENT_BYTES: usize = 4096;

/// One host's operations, and which of its preloaded records it reads back.
pub struct HostSchedule {
    pub schedule: Schedule,
    /// By record index. All later records are read back.
    pub is_read_back: Vec<bool>,
}

/// Every host derives the same keys and shares.
struct PlannedRecords {
    plan: Plan,
    /// By host index.
    host_seeds: Vec<Secret>,
    network_id: Digest,
}

impl HostSchedule {
    /// `host_index` must have users.
    pub fn generate(plan: &Plan, host_index: usize) -> Result<Self> {
        let share = plan.get_rank_share(host_index);
        let mut schedule = Schedule::for_share(&plan.get_host_workload(host_index)?, share);
        let mut is_read_back = vec![plan.untouched_sample.is_none(); schedule.preload_sizes.len()];
        if let Some(sample_count) = plan.untouched_sample {
            for arrival in &schedule.arrivals {
                is_read_back.get_mut(arrival.record_index).into_iter().for_each(|it| *it = true);
            }
            let untouched: Vec<_> =
                (0..is_read_back.len()).filter(|&it| !is_read_back[it]).collect();
            untouched.iter().for_each(|&it| schedule.preload_sizes[it] = UNTOUCHED_CONTENT_BYTES);
            let rng = &mut plan.create_rng("tiwa-lab/sample", &host_index);
            let count = sample_count.div_ceil(share.count).min(untouched.len());
            for position in index::sample(rng, untouched.len(), count) {
                is_read_back[untouched[position]] = true;
            }
        }
        Ok(Self { schedule, is_read_back })
    }
}

/// Returns the writes of the records that the users of `host_index` read back, and the digests of
/// the records that nobody reads, for the shards in which it has a seat.
pub async fn preload_host(
    plan: &Plan,
    host_index: usize,
    cluster: &LocalCluster,
    peer_seeds: &[Secret],
) -> Result<(Vec<PreloadedWrite>, ShardDigests)> {
    let source = Arc::new(PlannedRecords {
        plan: plan.clone(),
        host_seeds: (0..plan.hosts.len()).map(|index| plan.derive_host_seed(index)).collect(),
        network_id: cluster.genesis().genesis.compute_network_id(),
    });
    let preloader = Arc::new(Preloader::open(cluster, source.clone(), peer_seeds)?);
    let (mut records, mut digests) = (Vec::new(), ShardDigests::default());
    for owner_host in (0..plan.hosts.len()).filter(|&index| plan.hosts[index].has_users) {
        let HostSchedule { schedule, is_read_back } = HostSchedule::generate(plan, owner_host)?;
        let select_record = |record_index: usize| {
            let user_index = schedule.record_owners[record_index];
            let seed = derive_user_seed(&source.host_seeds[owner_host], user_index);
            let id = RecordKeys::derive_record_id(&seed, &source.network_id, record_index as u64);
            let checking = match (is_read_back[record_index], owner_host == host_index) {
                (true, true) => Checking::LocalRead,
                (true, false) => Checking::RemoteRead,
                (false, _) => Checking::Digest,
            };
            let ((shard, has_seat), content_bytes) =
                (preloader.locate_record(&id), schedule.preload_sizes[record_index]);
            let record = PreloadRecord {
                shard,
                host_index: owner_host,
                user_index,
                record_index,
                content_bytes,
                checking,
            };
            (has_seat || checking == Checking::LocalRead).then_some((record, id))
        };
        for (record, id) in map_indexes(is_read_back.len(), select_record).into_iter().flatten() {
            if record.checking == Checking::Digest {
                digests.entry(record.shard).or_default().add_record(&id);
            }
            records.push(record);
        }
    }
    eprintln!("preloading {} of {} records", records.len(), plan.workload.preload_records);
    Ok((preload_stores(&preloader, records).await?, digests))
}

impl RecordSource for PlannedRecords {
    fn derive_keys(&self, record: &PreloadRecord) -> RecordKeys {
        let seed = derive_user_seed(&self.host_seeds[record.host_index], record.user_index);
        RecordKeys::derive(&seed, &self.network_id, record.record_index as u64)
    }

    fn create_rng(&self, record: &PreloadRecord) -> ChaCha8Rng {
        self.plan.create_rng("tiwa-lab/record", &(record.host_index, record.record_index))
    }
}
