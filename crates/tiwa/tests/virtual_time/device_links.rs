//! A device whose link is slow or down, or whose proxy changes.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use tiwa_client::{
    Secret,
    vault::{Progress, PutMode, VaultError, root::CHUNK_BYTES},
};
use tiwa_protocol::directory::BootstrapPeer;
use tiwa_transport::{ByteStream, Dialer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split},
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    interruption::{poll_until, save_directory},
    network::VirtualDialer,
    owner::{save_text, set_release},
};

/// 384 kbit/s.
const DOWNLINK_BYTES_PER_SECOND: u32 = 48_000;
const BUFFER_BYTES: usize = 4096;
const LARGE_NAMES: [&str; 3] = ["first", "second", "third"];
const LARGE_BYTES: usize = 2_000_000;

/// Its streams share one slow downlink.
#[derive(Debug)]
struct ThrottledDialer {
    dialer: VirtualDialer,
    /// Each open stream has a reference.
    downlink: Arc<Mutex<()>>,
    bytes_per_second: u32,
}

impl ThrottledDialer {
    fn create(cluster: &Cluster) -> Arc<Self> {
        Self::with_rate(cluster, DOWNLINK_BYTES_PER_SECOND)
    }

    fn with_rate(cluster: &Cluster, bytes_per_second: u32) -> Arc<Self> {
        let (dialer, downlink) = (cluster.create_user_dialer(), Arc::default());
        Arc::new(Self { dialer, downlink, bytes_per_second })
    }

    fn count_open_streams(&self) -> usize {
        Arc::strong_count(&self.downlink) - 1
    }
}

impl Dialer for ThrottledDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = async move {
            let (mut from_peer, mut to_peer) = split(self.dialer.open_stream(address).await?);
            let ((stream, inner), downlink) = (duplex(BUFFER_BYTES), self.downlink.clone());
            let (mut from_device, mut to_device) = split(inner);
            let bytes_per_second = self.bytes_per_second;
            let copy_downlink = async move {
                let mut buffer = [0; BUFFER_BYTES];
                while let length @ 1.. = from_peer.read(&mut buffer).await? {
                    let duration = Duration::from_secs(length as u64) / bytes_per_second;
                    let transmission = downlink.lock().await;
                    sleep(duration).await;
                    drop(transmission);
                    to_device.write_all(&buffer[..length]).await?;
                }
                io::Result::Ok(())
            };
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_downlink => {}
                    _ = copy(&mut from_device, &mut to_peer) => {}
                }
            });
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        };
        open.boxed()
    }
}

/// Takes 4 s to open a stream, like a proxy that builds a circuit, and counts the streams.
#[derive(Debug)]
struct DelayedDialer(VirtualDialer, AtomicU64);

impl Dialer for DelayedDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = sleep_s(4).then(move |()| self.0.open_stream(address));
        open.inspect(|_| _ = self.1.fetch_add(1, Ordering::Relaxed)).boxed()
    }
}

/// Refuses every connection, and keeps its address.
#[derive(Debug, Default)]
struct RefusingDialer(Mutex<Vec<SocketAddr>>);

impl Dialer for RefusingDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let refuse = async move {
            self.0.lock().await.push(address);
            Err(io::ErrorKind::ConnectionRefused.into())
        };
        refuse.boxed()
    }
}

#[test]
fn idle_direct_connection_closes_once_a_proxy_is_stored() {
    run_scenario(12, 1, async |cluster| {
        let dialer = ThrottledDialer::create(cluster);
        let vault = cluster.create_owner().1.with_dialer(dialer.clone());
        vault.list().await.unwrap();
        assert!(dialer.count_open_streams() > 0);
        // Nothing connects to it.
        vault.clone().with_proxy(Some(([127, 0, 0, 1], 1).into())).store_proxy().unwrap();
        sleep_s(2).await;
        assert_eq!(dialer.count_open_streams(), 0);
    });
}

#[test]
fn large_records_are_listed_and_collected_over_a_slow_link_and_block_no_cancellation() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        for name in LARGE_NAMES {
            vault.put(name, vec![7; LARGE_BYTES], PutMode::Create).await.unwrap();
            set_release(&vault, name, Duration::from_secs(20)).await;
        }
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        sleep_s(40).await;
        let envelopes = vault.scan_inbox(&[]).await.unwrap().envelopes;
        assert_eq!(envelopes.len(), LARGE_NAMES.len());

        let vault = vault.with_dialer(ThrottledDialer::create(cluster));
        let device = cluster.add_device(&owner).with_dialer(ThrottledDialer::create(cluster));
        let (records, contents, cancellation) = tokio::join!(
            Box::pin(device.recover_records()),
            join_all(envelopes.iter().map(|envelope| vault.open_release(envelope))),
            sleep_s(15).then(|()| Box::pin(vault.cancel_release("notes")))
        );
        assert!(cancellation.unwrap());
        assert_eq!(records.unwrap().len(), LARGE_NAMES.len() + 1);
        for content in contents {
            assert_eq!(content.unwrap().size_bytes, LARGE_BYTES as u64);
        }
    });
}

#[test]
fn release_of_a_large_record_is_changed_and_cancelled_over_a_slow_link() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        vault.put("story", vec![7; 2 << 20], PutMode::Create).await.unwrap();
        set_release(&vault, "story", Duration::from_secs(3600)).await;
        let vault = vault.with_dialer(ThrottledDialer::create(cluster));
        set_release(&vault, "story", Duration::from_secs(7200)).await;
        assert!(vault.cancel_release("story").await.unwrap());
    });
}

#[test]
fn terms_of_large_records_are_listed_over_a_slow_link() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        for name in LARGE_NAMES {
            vault.put(name, vec![7; LARGE_BYTES / 2], PutMode::Create).await.unwrap();
            set_release(&vault, name, Duration::from_secs(3600)).await;
        }
        let device = cluster.add_device(&owner).with_dialer(ThrottledDialer::create(cluster));
        let report = device.list_releases().await.unwrap();
        assert_eq!(report.list_terms().len(), LARGE_NAMES.len());
    });
}

#[test]
fn slow_connection_attempts_do_not_cause_a_connection_for_each_download() {
    const RECORD_COUNT: u64 = 6;
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        for number in 0..RECORD_COUNT {
            vault.put(&number.to_string(), vec![7; 80_000], PutMode::Create).await.unwrap();
        }
        let dialer = Arc::new(DelayedDialer(cluster.create_user_dialer(), AtomicU64::new(0)));
        let device = cluster.add_device(&owner).with_dialer(dialer.clone());
        assert_eq!(device.recover_records().await.unwrap().len() as u64, RECORD_COUNT);
        let stream_count = dialer.1.load(Ordering::Relaxed);
        assert!(stream_count <= RECORD_COUNT, "stream_count is {stream_count}");
    });
}

#[test]
fn listing_completes_a_failed_recovery() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        let device = cluster.add_device(&owner);
        assert!(timeout(Duration::from_millis(10), device.recover_records()).await.is_err());
        save_text(&vault, "draft", "first").await;
        device.get("draft").await.unwrap();
        save_text(&vault, "draft", "second").await;
        assert!(matches!(device.remove("draft").await, Err(VaultError::UnseenVersion)));
        assert_eq!(device.list_names().await.unwrap(), ["draft", "notes"]);
        device.remove("notes").await.unwrap();
        assert!(matches!(device.remove("draft").await, Err(VaultError::UnseenVersion)));

        // Content that is listed after the recovery stays protected.
        save_text(&vault, "later", "content").await;
        device.list().await.unwrap();
        assert!(device.remove("later").await.is_err());
    });
}

#[test]
fn deletion_of_chunks_does_not_wait_for_the_end_of_an_outage() {
    run_scenario(12, 1, async |cluster| {
        let address = SocketAddr::from(([198, 19, 2, 1], 1));
        let (_, vault) = cluster.create_stored_device(Secret::from_bytes([1; 32]));
        let vault = vault.with_dialer(Arc::new(cluster.network.create_dialer(address.ip())));
        save_directory(&vault, &crate::interruption::generate_bytes(1, 2 * CHUNK_BYTES), &|_| {})
            .await
            .unwrap();
        vault.remove("story").await.unwrap();
        let completed_bytes = AtomicU64::new(0);
        let on_progress =
            |it: Progress| completed_bytes.store(it.completed_bytes, Ordering::Relaxed);
        let has_deleted_chunk = || completed_bytes.load(Ordering::Relaxed) > 0;
        let deletion =
            poll_until(vault.delete_unused_chunks(&on_progress), has_deleted_chunk).await;
        cluster.network.isolate_host(address);
        // The timeout is below the 10 minutes of an upload's retries.
        let result = timeout(Duration::from_secs(180), deletion).await;
        assert!(matches!(result, Ok(Err(_))), "{result:?}");
        let _listener = cluster.network.bind_listener(address);
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
    });
}

#[test]
fn open_vault_uses_updated_bootstrap_peers() {
    run_scenario(12, 1, async |cluster| {
        let dialer = Arc::new(RefusingDialer::default());
        let vault = cluster.create_owner().1.with_dialer(dialer.clone());
        vault.list().await.unwrap_err();
        let (mut network, address) = (cluster.genesis.clone(), ([198, 18, 9, 1], 7400).into());
        network.bootstrap_peers = vec![BootstrapPeer { address, ..cluster.peers[0].listing }];
        vault.update_bootstrap_peers(&network).unwrap();
        vault.list().await.unwrap_err();
        assert!(dialer.0.lock().await.contains(&address));
    });
}

#[test]
fn check_ins_that_queue_on_a_slow_link_keep_their_guard() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        // The 576 replies of 724 bytes take 14 s.
        let dialer = ThrottledDialer::with_rate(cluster, 29_400);
        let network = Arc::new(vault.network().with_dialer(dialer.clone()));
        let network_id = network.directory().network_id();
        let client = &tiwa_client::Client::new(network, &owner.seed);
        let check_ins = (0..64).map(|index| async move {
            let keys =
                tiwa_client::RecordKeys::derive(&Secret::from_bytes([index; 32]), &network_id, 0);
            let started_at = tokio::time::Instant::now();
            client.check_in(&keys, 0).await.map(|_| started_at.elapsed())
        });
        let durations = join_all(check_ins).await.into_iter().flatten();
        assert!(durations.max() > Some(Duration::from_secs(12)), "no saved check-in has queued");
        assert_eq!(dialer.dialer.reached_addresses.lock().unwrap().len(), 1);
    });
}
