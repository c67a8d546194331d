//! The untimed steps before the load: preloading, starting the peers and connecting the users.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{
    batch::{BatchItem, run_batch},
    preload::{Preloader, preload_stores},
    storm::{Storm, sleep_until_unix_time},
    testbed::Testbed,
    user_releases::get_unix_time_ms,
    users::Users,
};

/// A storm's record may take this many times as long to preload as the records before it.
const PRELOAD_TIME_FACTOR: f64 = 1.5;
/// Includes naming the issuers.
const BASE_START_TIME: Duration = Duration::from_secs(8);
const START_TIME_PER_PEER: Duration = Duration::from_millis(400);
const CONNECT_TIME_PER_USER: Duration = Duration::from_millis(5);

/// Writes the records of `sizes` and all releases. A deadline is part of a signed header, so a storm
/// fixes the Unix time at which the timed part starts, which this returns.
pub async fn preload_records(
    testbed: Option<&Testbed>,
    users: &Arc<Users>,
    sizes: Vec<usize>,
    storm: &Storm,
    storm_setup_s: Option<u16>,
) -> Result<Option<u64>> {
    let preloader = testbed.map(|testbed| Preloader::open(&testbed.cluster, users.clone(), &[]));
    let preloader = preloader.transpose()?.map(Arc::new);
    let records: Vec<_> = sizes.into_iter().enumerate().chain(storm.plan_releases(None)).collect();
    let (record_count, start) = (records.len(), Instant::now());
    eprintln!("preloading {record_count} records");
    write_records(preloader.as_ref(), users, records).await?;
    let release_count @ 1.. = storm.iter_storm_releases().count() else { return Ok(None) };

    let peer_count = testbed.map_or(0, |testbed| testbed.cluster.peer_count());
    let estimate =
        start.elapsed().mul_f64(PRELOAD_TIME_FACTOR * release_count as f64 / record_count as f64)
            + BASE_START_TIME
            + START_TIME_PER_PEER * peer_count as u32
            + CONNECT_TIME_PER_USER * users.count_users() as u32;
    let setup_s = storm_setup_s.map_or(estimate.as_secs(), u64::from);
    let start_ms = get_unix_time_ms() + 1000 * setup_s;
    eprintln!("preloading {release_count} releases; the timed part starts in {setup_s} s");
    write_records(preloader.as_ref(), users, storm.plan_releases(Some(start_ms))).await?;
    Ok(Some(start_ms))
}

/// `records` holds record indexes and content sizes.
pub async fn write_records(
    preloader: Option<&Arc<Preloader>>,
    users: &Arc<Users>,
    records: Vec<(usize, usize)>,
) -> Result<()> {
    if let Some(preloader) = preloader {
        let writes = preload_stores(preloader, preloader.list_records(users, &records)).await?;
        writes.into_iter().for_each(|write| users.add_preloaded_write(write));
        return Ok(());
    }
    let write_record = |users: Arc<Users>, item: BatchItem| async move {
        users.write_record(item.index, Some(item.content_bytes)).await
    };
    run_batch(users, records.into_iter(), write_record, Err).await.context(
        "a preloaded write failed in every attempt; check that the peers run and have spare CPU",
    )?;
    users.wait_for_receipts().await;
    Ok(())
}

/// Returns the seconds until all peers were ready.
pub fn start_peers(testbed: &mut Testbed) -> Result<f64> {
    eprintln!("starting {} peers", testbed.cluster.peer_count());
    let start = Instant::now();
    testbed.emulator.suspend_delay(true);
    testbed.cluster.start()?;
    Ok(start.elapsed().as_secs_f64())
}

pub async fn connect_users(users: &Arc<Users>, user_indexes: Range<usize>) -> Result<()> {
    let connect_user =
        |users: Arc<Users>, item: BatchItem| async move { users.connect_user(item.index).await };
    run_batch(users, user_indexes.map(|index| (index, 0)), connect_user, Err)
        .await
        .context("a user cannot connect")
}

/// Connects all users evenly over `duration`, because a burst of handshakes on every host would
/// delay its relays.
pub async fn connect_users_gradually(users: &Arc<Users>, duration: Duration) -> Result<()> {
    let user_count = users.count_users();
    let connections = (0..user_count).map(|index| async move {
        sleep(duration.mul_f64(index as f64 / user_count as f64)).await;
        connect_users(users, index..index + 1).await
    });
    try_join_all(connections).await.map(drop)
}

pub async fn wait_for_planned_start(start_ms: Option<u64>) {
    let Some(start_ms) = start_ms else { return };
    if let lag_s @ 1.. = get_unix_time_ms().saturating_sub(start_ms) / 1000 {
        eprintln!(
            "warning: the set-up took {lag_s} s longer than planned, so the storm comes that much \
             earlier in the timed part; raise --storm-setup-s"
        );
    }
    sleep_until_unix_time(start_ms).await;
}
