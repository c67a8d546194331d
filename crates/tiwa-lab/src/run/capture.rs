//! Records the links, the circuits and the directory's changes during a run.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tiwa_client::{Client, Secret};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{setup::connect_users, testbed::Testbed, users::Users};
use crate::{
    adversary::{
        ClientLog, Epoch, Network, Recording, create_circuit_log, get_unix_time_us,
        read_circuit_logs, run_owner_commands,
    },
    emulator::Tap,
    workload::Workload,
};

/// A trace is held in memory, and its times are 32-bit microseconds.
const MAX_DURATION_S: f64 = 3600.0;
/// Links are recorded this much longer than the timed part, for its last replies.
const TAIL_DURATION: Duration = Duration::from_secs(5);
const FIRST_DATAGRAM_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTION_INTERVAL: Duration = Duration::from_millis(5);
const DIRECTORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Capture {
    tap: Arc<Tap>,
    client_log: ClientLog,
    duration: Duration,
    /// Counts the peers that will join too.
    peer_count: usize,
    /// The start of the timed part as a Unix time, and on the history's clock.
    origins_us: [i64; 2],
    directory_task: JoinSet<(Network, Vec<Epoch>)>,
}

impl Capture {
    /// Must precede the start of the peers.
    pub fn install(testbed: &Testbed, workload: &Workload) -> Result<Self> {
        ensure!(
            workload.duration_s <= MAX_DURATION_S,
            "a traced run lasts at most {MAX_DURATION_S} s; lower --duration-s"
        );
        let initial_count = testbed.cluster.peer_count();
        let peer_count = initial_count + workload.count_departures(initial_count);
        for index in 0..peer_count {
            create_circuit_log(&testbed.cluster.get_config_path(index))?;
        }
        Ok(Self {
            tap: testbed.emulator.install_tap(),
            client_log: ClientLog::default(),
            duration: Duration::from_secs_f64(workload.duration_s),
            peer_count,
            origins_us: [0; 2],
            directory_task: JoinSet::new(),
        })
    }

    /// Starts one user's connection at a time, which tells the tap whose flow each one is.
    pub async fn connect_users(&self, users: &Arc<Users>) -> Result<()> {
        let mut connections = JoinSet::new();
        for index in 0..users.count_users() {
            let (label, users) = (self.tap.label_next_client(index), users.clone());
            connections.spawn(async move { connect_users(&users, index..index + 1).await });
            // A client that reuses the port of a closed flow starts no new one.
            let _ = timeout(FIRST_DATAGRAM_TIMEOUT, label).await;
            sleep(CONNECTION_INTERVAL).await;
        }
        connections.join_all().await.into_iter().collect::<Result<()>>()?;
        (0..users.count_users())
            .for_each(|it| self.client_log.observe_client(users.get_client(it)));
        Ok(())
    }

    pub fn start_recording(&mut self, users: &Users) {
        let (start, unix_time_us) = (Instant::now(), get_unix_time_us());
        self.origins_us = [unix_time_us, (start - users.origin).as_micros() as i64];
        self.tap.set_period(start..start + self.duration + TAIL_DURATION);
        let client =
            Client::new(users.get_client(0).network(), &Secret::generate(&mut rand::rng()));
        self.directory_task.spawn(follow_directory(client, start, self.duration));
    }

    /// Follows the timed part. The owners' commands run now, so that they do not add to its load.
    pub async fn finish(mut self, testbed: &Testbed) -> Result<Recording> {
        eprintln!("recording listings and check-ins");
        let owner_commands = (run_owner_commands(testbed.cluster.genesis()).await)
            .context("an owner's command failed")?;
        let (network, epochs) =
            self.directory_task.join_next().await.expect("the recording was started")?;
        let config_paths: Vec<_> =
            (0..self.peer_count).map(|index| testbed.cluster.get_config_path(index)).collect();
        let [origin_us, history_origin_us] = self.origins_us;
        Ok(Recording {
            origin_us,
            history_origin_us,
            peer_count: self.peer_count,
            network,
            epochs,
            connections: self.tap.take_connections(),
            circuits: read_circuit_logs(&config_paths, origin_us)?,
            client_circuits: self.client_log.take_circuits(origin_us),
            owner_commands,
        })
    }
}

async fn follow_directory(
    client: Client,
    start: Instant,
    duration: Duration,
) -> (Network, Vec<Epoch>) {
    let mut previous = client.network();
    let network = Network::from_directory(previous.directory());
    let mut epochs = vec![Epoch::from_directory(previous.directory(), previous.directory(), 0)];
    while start.elapsed() < duration {
        // Each call requests an update. The next one repeats a failed attempt.
        let _ = client.connect().await;
        sleep(DIRECTORY_POLL_INTERVAL).await;
        let (latest, time_us) = (client.network(), start.elapsed().as_micros() as i64);
        if latest.directory().get_public_hash() != previous.directory().get_public_hash() {
            epochs.push(Epoch::from_directory(latest.directory(), previous.directory(), time_us));
        }
        previous = latest;
    }
    (network, epochs)
}
