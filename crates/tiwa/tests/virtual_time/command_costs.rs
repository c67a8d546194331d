//! The round trips and link bytes of a vault's calls.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_client::Vault;
use tiwa_transport::{ByteStream, Dialer};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split},
    time::Instant,
};

use crate::{
    cluster::{Cluster, run_scenario},
    network::VirtualDialer,
    owner::{read_text, save_text},
    tokens::{add_tokens, set_issuers},
};

/// Large enough that the overlay's ticks change a round trip by little.
const LINK_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct CountingDialer {
    inner: VirtualDialer,
    byte_count: Arc<AtomicUsize>,
}

impl Dialer for CountingDialer {
    fn open_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open = async move {
            let (from_guard, to_guard) = split(self.inner.open_stream(address).await?);
            let (stream, counted) = duplex(1 << 20);
            let ((from_device, to_device), byte_count) = (split(counted), self.byte_count.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_counting(from_guard, to_device, &byte_count) => {}
                    _ = copy_counting(from_device, to_guard, &byte_count) => {}
                }
            });
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        };
        open.boxed()
    }
}

async fn copy_counting(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    byte_count: &AtomicUsize,
) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = reader.read(&mut buffer).await? {
        byte_count.fetch_add(length, Relaxed);
        writer.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

/// A device on a slow link that counts its bytes in both directions.
pub struct MeteredDevice {
    pub vault: Vault,
    byte_count: Arc<AtomicUsize>,
}

/// The cost of one call on an open connection.
pub struct Cost {
    /// The call's duration, in durations of a small read.
    pub round_trip_count: u32,
    pub byte_count: usize,
}

impl MeteredDevice {
    pub fn new(cluster: &Cluster, vault: Vault) -> Self {
        let (mut inner, byte_count) = (cluster.create_user_dialer(), Arc::<AtomicUsize>::default());
        inner.delay = LINK_DELAY;
        let dialer = CountingDialer { inner, byte_count: byte_count.clone() };
        Self { vault: vault.with_dialer(Arc::new(dialer)), byte_count }
    }

    pub async fn measure_cost(&self, label: &str, call: impl Future) -> Cost {
        let mut round_trip = Duration::MAX;
        for _ in 0..4 {
            let started_at = Instant::now();
            self.vault.get("absent").await.unwrap_err();
            round_trip = round_trip.min(started_at.elapsed());
        }
        let (started_at, earlier_bytes) = (Instant::now(), self.byte_count.load(Relaxed));
        Box::pin(call).await;
        let duration = started_at.elapsed();
        self.vault.close().await.unwrap();
        let (ratio, byte_count) =
            (duration.div_duration_f64(round_trip), self.byte_count.load(Relaxed) - earlier_bytes);
        println!("{label}: {ratio:.2} round trips, {duration:.1?}, {byte_count} bytes");
        Cost { round_trip_count: ratio.round() as u32, byte_count }
    }
}

/// Returns the round trips of the first name, a `get`, an overwrite, a new name and a removed one.
async fn count_round_trips(cluster: &Cluster, token_count: u32) -> [u32; 5] {
    let device = MeteredDevice::new(cluster, cluster.create_owner().1);
    let (vault, text) = (&device.vault, &"x".repeat(4000));
    if token_count > 0 {
        add_tokens(cluster, vault, token_count).await;
    }
    let mut costs = vec![
        device.measure_cost("first name", save_text(vault, "notes", text)).await,
        device.measure_cost("get", read_text(vault, "notes")).await,
        device.measure_cost("overwrite", save_text(vault, "notes", text)).await,
        device.measure_cost("new name", save_text(vault, "draft", text)).await,
    ];
    device.measure_cost("ls", vault.list_names().map(Result::unwrap)).await;
    device.measure_cost("rm", vault.remove("draft").map(Result::unwrap)).await;
    costs.push(device.measure_cost("removed name", save_text(vault, "draft", text)).await);
    std::array::from_fn(|index| costs[index].round_trip_count)
}

#[test]
fn small_saves_take_a_fixed_count_of_round_trips() {
    run_scenario(12, 1, async |cluster| {
        let without_tokens = count_round_trips(cluster, 0).await;
        set_issuers(cluster, 1).await;
        assert_eq!([without_tokens, count_round_trips(cluster, 20).await], [[2, 1, 2, 2, 2]; 2]);
    });
}
