//! Measures real clients, each with its own view, against a log of 4,000 peers and 65,536 shards.
//!
//! Usage: `measure_clients CLIENT_COUNT PHASE...`, where each phase is
//! `DURATION_S,READS_PER_S,EPOCH_MS,DEPARTURES_PER_HOUR,CPU_PERCENT`. All clients share one thread,
//! which gets `CPU_PERCENT` of a core, and take turns to read. See `docs/client-view.md`.

mod network;

use std::{
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use network::{COUNTERS, Churn};
use nix::time::ClockId;
use tiwa_client::{Client, NetworkView, ReadHint, RecordKeys, Secret};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

const THROTTLE_INTERVAL: Duration = Duration::from_millis(5);

/// The latency of each read that has ended since the previous phase, or `None` for a failure.
type Latencies = Arc<Mutex<Vec<Option<Duration>>>>;

fn spawn_thread(
    name: &str,
    run: impl AsyncFnOnce() + Send + 'static,
) -> std::thread::JoinHandle<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || runtime.block_on(run()))
        .unwrap()
}

fn read_thread_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

fn read_resident_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<f64>().unwrap() / 1024.0
}

/// Returns the CPU time of the clients and of the guards in ms, and the guards' other counters.
fn read_totals() -> [f64; 5] {
    let network::Counters { cpu_time_us, message_bytes, datagram_count, connection_count } =
        &COUNTERS;
    let [guard_us, bytes, datagrams, connections] =
        [cpu_time_us, message_bytes, datagram_count, connection_count]
            .map(|it| it.load(Relaxed) as f64);
    [read_thread_time().as_secs_f64() * 1e3, guard_us / 1e3, bytes, datagrams, connections]
}

/// Blocks the thread in proportion to its CPU time, as a slower machine would.
async fn throttle_thread(cpu_percent: watch::Receiver<f64>) {
    loop {
        let (started_at, start_time) = (Instant::now(), read_thread_time());
        sleep(THROTTLE_INTERVAL).await;
        let duration = (read_thread_time() - start_time).mul_f64(100.0 / *cpu_percent.borrow());
        std::thread::sleep(duration.saturating_sub(started_at.elapsed()));
    }
}

fn print_phase(phase: &str, elapsed: Duration, earlier_totals: [f64; 5], latencies: &Latencies) {
    let totals = read_totals();
    let [client_ms, guard_ms, bytes, datagrams, connections] = std::array::from_fn(|index| {
        (totals[index] - earlier_totals[index]) / elapsed.as_secs_f64()
    });
    let ended = std::mem::take(&mut *latencies.lock().unwrap());
    let mut answered = Vec::from_iter(ended.iter().flatten().map(Duration::as_millis));
    answered.sort_unstable();
    let [p50, p99] = [50, 99].map(|it| answered.get(answered.len() * it / 100).unwrap_or(&0));
    println!(
        "{phase}: a second: clients {client_ms:.0} ms, guards {guard_ms:.0} ms, {:.0} kB, \
         {datagrams:.0} datagrams, {connections:.1} connections; {} answered in {p50} / {p99} ms, \
         {} failed; {:.0} MiB",
        bytes / 1e3,
        answered.len(),
        ended.len() - answered.len(),
        read_resident_mib(),
    );
}

async fn run_clients(client_count: usize, phases: Vec<String>) {
    let (churn_sender, churn) = watch::channel(Churn {
        epoch_interval: Duration::from_millis(435),
        departures_per_hour: 0.1,
    });
    let (genesis, epochs) = network::start_network(churn);
    let view = NetworkView::from_checkpoint(&genesis, epochs.borrow().clone()).fork();
    sleep(Duration::from_secs(2)).await;
    println!("without clients: {:.0} MiB", read_resident_mib());
    let clients = stream::iter(0..client_count).map(async |_| {
        let seed = Secret::generate(&mut rand::rng());
        let keys = RecordKeys::derive(&seed, &view.directory().network_id(), 0);
        let client = Client::new(view.fork().into(), &seed);
        client.connect().await.unwrap();
        (client, keys)
    });
    let clients: Vec<_> = clients.buffered(8).collect().await;
    let (mut turns, latencies) = (clients.iter().cloned().cycle(), Latencies::default());
    let (cpu_sender, cpu_percent) = watch::channel(100.0);
    tokio::spawn(throttle_thread(cpu_percent));
    let mut started_at = Instant::now();
    for phase in phases {
        let fields = Vec::from_iter(phase.split(',').map(|field| field.parse::<f64>().unwrap()));
        let [duration_s, reads_per_s, epoch_ms, departures_per_hour, cpu_percent] = fields[..]
        else {
            panic!("the phase {phase:?} must have 5 fields");
        };
        let epoch_interval = Duration::from_millis(epoch_ms as u64);
        churn_sender.send_replace(Churn { epoch_interval, departures_per_hour });
        cpu_sender.send_replace(cpu_percent);
        let (totals, measured_from) = (read_totals(), Instant::now());
        for index in 0..(duration_s * reads_per_s) as usize {
            let arrival_time = started_at + Duration::from_secs_f64(index as f64 / reads_per_s);
            if arrival_time > Instant::now() {
                sleep_until(arrival_time).await;
            }
            let ((client, keys), latencies) = (turns.next().unwrap(), latencies.clone());
            tokio::spawn(async move {
                let result = client.read(&keys, ReadHint::None).await;
                latencies.lock().unwrap().push(result.ok().map(|_| arrival_time.elapsed()));
            });
        }
        started_at += Duration::from_secs_f64(duration_s);
        sleep_until(started_at).await;
        print_phase(&phase, measured_from.elapsed(), totals, &latencies);
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let client_count =
        arguments.next().and_then(|it| it.parse().ok()).expect("CLIENT_COUNT is a number");
    let phases = arguments.collect();
    spawn_thread("clients", async move || run_clients(client_count, phases).await).join().unwrap();
}
