//! What a guard sees of the reads, or the saves, that meet a handoff.
//!
//! A small network gives the distribution of a read's circuits for each *phase* of its shard. Trials
//! then draw the phases of 1,000 reads at a given churn, and rank all shards by likelihood.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    Client, NetworkView, Plaintext, Precondition, ReadHint, RecordKeys, Secret, Version,
};
use tiwa_crypto::{encoding::encode, size_class::SizeClass};
use tiwa_protocol::{
    directory::{PeerClass, PeerId, PeerInfo},
    overlay::{AccessEvent, AccessMessage},
    placement::Configuration,
};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, run_scenario, sleep_s};

const CONTENT_BYTES: usize = 8 << 10;
/// With the 1 s between pushes, it brings a view close to the age at which the client leaves.
const UPDATE_DELAY: Duration = Duration::from_millis(3500);
const MEAN_READ_INTERVAL_MS: u64 = 3000;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The ends of the phases around an activation, in seconds from it. The first starts 2 s before it.
const OFFSET_ENDS_S: [f64; 4] = [0.0, 5.0, 10.0, 20.0];
/// Each of a shard's 9 members departs, and a newcomer displaces one, at 50% an hour.
const EVENTS_PER_S: f64 = 9.0 * 0.5 / 3600.0;
/// Entry relays' slots differ by less, and the next slot is later by more.
const SPREAD_UNIT_MS: u128 = 300;
const TRIAL_COUNT: usize = 400;
const READS_PER_TRIAL: usize = 1000;
/// That of 64 peers.
const SHARD_COUNT: usize = 1024;

/// The public state of a read's shard when the read starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Stable,
    /// A member stops while the read's requests reach it.
    StoppingMember,
    /// A member has stopped, which the directory shows only later.
    UnlistedMember,
    ListedMember,
    /// Each has an index into [`OFFSET_ENDS_S`].
    Departure(usize),
    Join(usize),
}

/// The circuits of one read, as its guard sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Observation {
    request_count: usize,
    reply_count: usize,
    long_reply_count: usize,
    overdue_count: usize,
    /// From the first reply to the last, in multiples of [`SPREAD_UNIT_MS`].
    spread: u128,
}

struct Reader {
    client: Client,
    keys: RecordKeys,
    has_delay: bool,
    version: Cell<Option<Version>>,
    /// Each read's start, and its circuits so far.
    reads: Arc<Mutex<Vec<(Instant, Observation)>>>,
}

/// A record's committee at one time, by a view without a delay.
struct Sample {
    time: Instant,
    configuration: Configuration,
    has_listed_member: bool,
}

#[derive(Default)]
struct Results {
    observations: BTreeMap<Phase, Vec<Observation>>,
    /// The departures and the joins, summed over the records that they have affected.
    event_counts: [usize; 2],
}

impl Reader {
    async fn create(cluster: &Cluster, index: u8, has_delay: bool) -> Self {
        let dialer = Arc::new(cluster.network.create_dialer([198, 20, 0, index].into()));
        let mut network = NetworkView::from_genesis(&cluster.genesis).unwrap().with_dialer(dialer);
        network.update_delay = if has_delay { UPDATE_DELAY } else { Duration::ZERO };
        let seed = Secret::from_bytes([index; 32]);
        let keys = RecordKeys::derive(&seed, &network.directory().network_id(), 0);
        let client = Client::new(Arc::new(network), &seed);
        let reader =
            Self { client, keys, has_delay, reads: Arc::default(), version: Cell::default() };
        reader.write_record().await;
        reader
    }

    async fn write_record(&self) {
        let plaintext = Plaintext { name: String::new(), content: vec![7; CONTENT_BYTES] };
        let precondition = Precondition::Overwrite(self.version.get());
        let saved = self.client.write(&self.keys, Some(plaintext), precondition).await.unwrap();
        self.version.set(Some(saved.version()));
        saved.wait_for_all_receipts().await;
    }

    /// A client that leaves its guard needs a new observer, so each read installs one.
    async fn run_operations(&self, is_write: bool) {
        let hint = ReadHint::SizeClass(SizeClass::from_content_bytes(CONTENT_BYTES).unwrap());
        let circuits = Arc::new(Mutex::new(BTreeMap::new()));
        loop {
            let next_at = Instant::now()
                + Duration::from_millis(MEAN_READ_INTERVAL_MS - 500 + rand::random_range(0..1000));
            self.client.connect().await.unwrap();
            self.reads.lock().unwrap().push((Instant::now(), Observation::default()));
            let (reads, circuits) = (self.reads.clone(), circuits.clone());
            let first_reply = Arc::new(OnceLock::new());
            self.client.observe_link(move |_, message| {
                let (mut reads, mut circuits) = (reads.lock().unwrap(), circuits.lock().unwrap());
                match message {
                    AccessMessage::Request { circuit_id, .. } => {
                        circuits.insert(circuit_id.0, (reads.len() - 1, first_reply.clone()));
                        reads.last_mut().unwrap().1.request_count += 1;
                    }
                    AccessMessage::Event { circuit_id, event: AccessEvent::Reply(reply) } => {
                        let (index, first_reply) = &circuits[&circuit_id.0];
                        let observation = &mut reads[*index].1;
                        observation.spread =
                            first_reply.get_or_init(Instant::now).elapsed().as_millis()
                                / SPREAD_UNIT_MS;
                        observation.reply_count += 1;
                        observation.long_reply_count += usize::from(encode(reply).len() > 1500);
                    }
                    AccessMessage::Event { circuit_id, event: AccessEvent::Overdue } => {
                        reads[circuits[&circuit_id.0].0].1.overdue_count += 1
                    }
                    _ => {}
                }
            });
            match is_write {
                true => self.write_record().await,
                false => drop(self.client.read(&self.keys, hint).await.unwrap()),
            }
            tokio::time::sleep_until(next_at).await;
        }
    }
}

impl Results {
    fn add_reader(&mut self, reader: &Reader, samples: &[Sample], stops: &[(Instant, PeerId)]) {
        let has_stopped_member = |sample: &Sample, time| {
            let is_member = |peer_id| sample.configuration.find_member_index(peer_id).is_some();
            stops.iter().any(|&(stopped_at, peer_id)| stopped_at < time && is_member(peer_id))
        };
        let changes =
            samples.windows(2).filter(|it| it[0].configuration.id != it[1].configuration.id);
        let activations = Vec::from_iter(
            changes.map(|pair| (pair[1].time, has_stopped_member(&pair[0], pair[1].time))),
        );
        activations.iter().for_each(|it| self.event_counts[usize::from(!it.1)] += 1);
        let reads = reader.reads.lock().unwrap();
        // The last read was interrupted.
        for &(started_at, observation) in &reads[..reads.len() - 1] {
            let sample = &samples[samples.partition_point(|it| it.time <= started_at).max(1) - 1];
            let activation_phase = activations.iter().rev().find_map(|&(time, is_departure)| {
                let lead = Duration::from_secs(2);
                let offset_s =
                    (started_at + lead).checked_duration_since(time)?.as_secs_f64() - 2.0;
                let index = OFFSET_ENDS_S.iter().position(|&end_s| offset_s < end_s)?;
                Some(if is_departure { Phase::Departure(index) } else { Phase::Join(index) })
            });
            // A request reaches its member about this long after the start.
            let is_stopped = has_stopped_member(sample, started_at + Duration::from_millis(400));
            let phase = match activation_phase {
                _ if is_stopped && !has_stopped_member(sample, started_at) => Phase::StoppingMember,
                _ if is_stopped && !sample.has_listed_member => Phase::UnlistedMember,
                None if is_stopped => Phase::ListedMember,
                phase => phase.unwrap_or(Phase::Stable),
            };
            self.observations.entry(phase).or_default().push(observation);
        }
    }

    /// Returns the share of all reads that start in `phase`, at [`EVENTS_PER_S`].
    fn compute_probability(&self, phase: Phase) -> f64 {
        let event_count = self.event_counts[usize::from(matches!(phase, Phase::Join(_)))];
        let total_s = (self.observations[&phase].len() as u64 * MEAN_READ_INTERVAL_MS) as f64 / 1e3;
        EVENTS_PER_S * total_s / event_count as f64
    }

    /// Returns the percentage of trials that rank the true shard first, by the phases that `is_used`.
    /// Any other phase counts as stable.
    fn score_phases(&self, is_used: impl Fn(Phase) -> bool) -> f64 {
        let phases = self.observations.keys().filter(|&&it| it != Phase::Stable && is_used(it));
        let phases = Vec::from_iter(phases.map(|&it| (it, self.compute_probability(it))));
        // The guard learns from the even reads, and the trials draw odd ones.
        let compute_share = |phase, observation, prior_share: f64| {
            let list = self.observations[&phase].iter().step_by(2);
            let match_count = list.clone().filter(|&&it| it == observation).count();
            (match_count as f64 + prior_share) / (list.count() + 1) as f64
        };
        let mut ratios = BTreeMap::<_, Vec<f64>>::new();
        for &observation in self.observations.values().flatten() {
            let stable = compute_share(Phase::Stable, observation, 0.1);
            let compute_ratio =
                |&(phase, _): &_| (compute_share(phase, observation, stable) / stable).ln();
            ratios.entry(observation).or_insert_with(|| phases.iter().map(compute_ratio).collect());
        }
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let draw_phase = |rng: &mut ChaCha8Rng| {
            let mut remainder: f64 = rng.random();
            phases.iter().position(|(_, probability)| {
                remainder -= probability;
                remainder < 0.0
            })
        };
        let mut run_trial = || {
            let mut scores = vec![0.0; SHARD_COUNT];
            for _ in 0..READS_PER_TRIAL {
                let true_index = draw_phase(rng);
                let phase = true_index.map_or(Phase::Stable, |index| phases[index].0);
                let list = &self.observations[&phase];
                let ratios = &ratios[&list[2 * rng.random_range(0..list.len() / 2) + 1]];
                for (shard, score) in scores.iter_mut().enumerate() {
                    let index = if shard == 0 { true_index } else { draw_phase(rng) };
                    *score += index.map_or(0.0, |index| ratios[index]);
                }
            }
            let tie_count = scores.iter().filter(|&&score| score == scores[0]).count();
            f64::from(u8::from(scores.iter().all(|&it| it <= scores[0]))) / tie_count as f64
        };
        100.0 * (0..TRIAL_COUNT).map(|_| run_trial()).sum::<f64>() / TRIAL_COUNT as f64
    }

    fn print_tallies(&self) {
        for (phase, observations) in &self.observations {
            let mut tally = BTreeMap::<_, usize>::new();
            for it in observations {
                *tally
                    .entry((
                        it.request_count,
                        it.reply_count,
                        it.long_reply_count,
                        it.overdue_count,
                        it.spread,
                    ))
                    .or_default() += 1;
            }
            println!("{phase:?}: (requests, replies, long replies, overdue, spread) {tally:?}");
        }
    }
}

/// Reads or overwrites `reader_count` records while `change_peers` runs, which returns the stopped peers. The
/// results are of the readers without and with a delay.
async fn observe_reads(
    cluster: &mut Cluster,
    (reader_count, is_write): (u8, bool),
    change_peers: impl AsyncFnOnce(&mut Cluster) -> Vec<(Instant, PeerId)>,
) -> [Results; 2] {
    let readers = (0..reader_count).map(|index| Reader::create(cluster, index, index % 2 == 1));
    let readers = join_all(readers).await;
    let mut samples = Vec::from_iter(readers.iter().map(|_| Vec::new()));
    let sample_committees = async {
        loop {
            readers[0].client.connect().await.unwrap();
            let network = readers[0].client.network();
            for (reader, samples) in readers.iter().zip(&mut samples) {
                let configuration = network.get_configuration(&reader.keys.record_id());
                let mut peers =
                    configuration.seats.iter().map(|it| network.directory().get_peer(it.peer_id));
                let has_listed_member = !peers.all(|peer| peer.is_some_and(PeerInfo::is_reachable));
                samples.push(Sample { time: Instant::now(), configuration, has_listed_member });
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    };
    let stops = tokio::select! {
        _ = join_all(readers.iter().map(|reader| reader.run_operations(is_write))) => unreachable!(),
        () = sample_committees => unreachable!(),
        stops = change_peers(cluster) => stops,
    };
    let mut results: [Results; 2] = Default::default();
    for (reader, samples) in readers.iter().zip(&samples) {
        results[usize::from(reader.has_delay)].add_reader(reader, samples, &stops);
    }
    results
}

#[test]
fn no_read_restarts_at_a_join_although_its_guard_delays_updates() {
    run_scenario(14, 4, async |cluster| {
        let results = observe_reads(cluster, (12, false), async |cluster| {
            sleep_s(10).await;
            cluster.add_peer(cluster.peers[0].group, None);
            sleep_s(25).await;
            Vec::new()
        });
        for results in results.await {
            results.print_tallies();
            assert!(results.observations.contains_key(&Phase::Join(1)));
            assert!(results.observations.values().flatten().all(|it| it.request_count < 16));
        }
    });
}

#[test]
fn reads_show_no_stopped_member_although_their_guard_delays_updates() {
    run_scenario(22, 1, async |cluster| {
        let results = observe_reads(cluster, (16, false), async |cluster| {
            sleep_s(15).await;
            let directory = cluster.fetch_directory().await;
            let is_leaf = |id| directory.get_peer_class(id) == Some(PeerClass::Leaf);
            let index =
                cluster.find_peers(|it| it.seat_count > 0 && it.peer_id.is_some_and(is_leaf))[0];
            let stop = (Instant::now(), cluster.get_status(index).peer_id.unwrap());
            cluster.kill_peers(&[index]).await;
            sleep_s(15).await;
            vec![stop]
        });
        for results in results.await {
            results.print_tallies();
            let iter_phase = |phase| results.observations.get(&phase).into_iter().flatten();
            let reads = iter_phase(Phase::UnlistedMember).chain(iter_phase(Phase::ListedMember));
            let unusual = reads
                .filter(|it| (it.request_count, it.reply_count, it.long_reply_count) != (9, 9, 7));
            // Any read can need a hedge.
            assert!(iter_phase(Phase::UnlistedMember).count() > 2 && unusual.count() <= 2);
        }
    });
}

#[test]
#[ignore = "prints measurements, and takes minutes"]
fn measure_handoff_score_of_reads() {
    print_scores(false);
}

#[test]
#[ignore = "prints measurements, and takes minutes"]
fn measure_handoff_score_of_saves() {
    print_scores(true);
}

fn print_scores(is_write: bool) {
    run_scenario(32, 16, async |cluster| {
        let results = observe_reads(cluster, (40, is_write), async |cluster| {
            let mut stops = Vec::new();
            for _ in 0..12 {
                sleep_s(35).await;
                let directory = cluster.fetch_directory().await;
                let is_leaf = |id| directory.get_peer_class(id) == Some(PeerClass::Leaf);
                let leaves =
                    cluster.find_peers(|it| !it.is_authority && it.peer_id.is_some_and(is_leaf));
                let &index = leaves.choose(&mut rand::rng()).unwrap();
                stops.push((Instant::now(), cluster.get_status(index).peer_id.unwrap()));
                cluster.kill_peers(&[index]).await;
                sleep_s(35).await;
                cluster.add_peer(cluster.peers[index].group, None);
            }
            sleep_s(40).await;
            stops
        });
        for (results, label) in results.await.iter().zip(["no delay", "delayed updates"]) {
            println!("{label}: {:?} departures and joins", results.event_counts);
            results.print_tallies();
            let is_listed = |phase| phase > Phase::UnlistedMember;
            println!("top-1 by all but unlisted members: {:.1}%", results.score_phases(is_listed));
            let is_activation = |phase| matches!(phase, Phase::Join(_) | Phase::Departure(_));
            println!("top-1 by activations: {:.1}%", results.score_phases(is_activation));
            println!("top-1 by all phases: {:.1}%", results.score_phases(|_| true));
        }
    });
}
