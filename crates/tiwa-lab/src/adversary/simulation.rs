//! A seeded model of a network that is too large to run.
//!
//! The directory, the links, the entry relays, the committees, the paths and the reply slots come
//! from the product's code. Frames, queues and the sizes of messages are modelled.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{onion::OnionSecretKey, size_class::SizeClass, vss::SHARE_COUNT};
use tiwa_protocol::{
    directory::{
        Directory, Entry, LinkRate, PeerId, PeerKeys, Statement, StatementKind,
        generate_local_network,
    },
    overlay::{
        CELL_BYTES, CircuitShape, MAX_CELLS_PER_MESSAGE, PIECE_OVERHEAD_BYTES, Path, PathSelector,
        ReplyClass, ReplySchedule, Topology,
    },
    register::count_requested_pieces,
};

use super::{
    assembly::add_accesses,
    frames::{FrameModel, Frames, PaddedLinks, compute_last_cell_delay_us},
    tally::MAX_OPERATION_COUNT,
    trace::{Access, Circuit, Epoch, Hop, Links, Network, Operation, Trace},
};
use crate::parallel::map_indexes;
use crate::{
    run::{assign_machines, count_designated_peers, select_link_rate},
    schedule::{Arrival, OperationKind, Schedule},
    workload::Workload,
};

const MAX_DURATION_S: f64 = 1e6;
/// The share of cells that are not dummies at peak load, on core links and on leaf links.
const CORE_UTILIZATION: f64 = 0.45;
const LEAF_UTILIZATION: f64 = 0.3;
/// Of the operations on a record of one stripe. The others have the slots of a write's pieces, and of a
/// read that does not know the size.
const EARLY_REPLY_SHARE: f64 = 0.75;
/// Only a sample of the cover circuits is simulated, for the analyses to learn from.
const COVER_CIRCUITS_PER_PEER: usize = 100;
/// The members of an unobserved operation get its first requests within this time.
const ACCESS_SPREAD_US: i64 = 60_000;

struct Simulator<'a> {
    trace: &'a Trace,
    model: FrameModel,
    topology: Topology,
    links: PaddedLinks,
}

/// Simulates the scaled `workload`, in which `record_count` observed records are each read 100 times.
/// The run is extended until those reads are at most half of all operations.
pub fn simulate_trace(
    mut workload: Workload,
    peer_count: usize,
    record_count: usize,
    has_unequal_delays: bool,
) -> Result<Trace> {
    let observed_count = record_count * MAX_OPERATION_COUNT;
    let mut schedule = Schedule::from_workload(&workload);
    while schedule.arrivals.len() < 2 * observed_count {
        workload.duration_s *= 2.0;
        ensure!(workload.duration_s <= MAX_DURATION_S, "rate_per_s is too low for --records");
        schedule = Schedule::from_workload(&workload);
    }
    let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
    let link_rate = select_link_rate(&workload, peer_count);
    let directory = generate_directory(peer_count, link_rate, &mut rng)?;
    let network = Network::from_directory(&directory);
    let (machines, _) =
        assign_machines(&workload, peer_count, count_designated_peers(&workload, peer_count));
    let classes = machines.iter().map(|machine| machine.class_index);
    let topology = Topology::new(&directory);
    let model = FrameModel {
        link_rates: topology.shape().compute_rates(link_rate),
        conditions: workload.network,
        machines: classes
            .map(|index| index.map(|index| workload.peer_classes[index]).unwrap_or_default())
            .collect(),
        has_unequal_delays,
        seed: rng.random(),
    };
    let mut trace = Trace {
        workload_name: workload.name,
        duration_us: (workload.duration_s * 1e6) as i64,
        read_latency_ms: [None; 2],
        user_guards: (0..workload.users)
            .map(|_| rng.random_range(..network.guards.len()))
            .collect(),
        network,
        epochs: vec![Epoch::from_directory(&directory, &directory, 0)],
        links: Links::Modelled(model.clone()),
        operations: Vec::new(),
        cover_circuits: Vec::new(),
        accesses: vec![Vec::new(); peer_count],
        listing_offsets_us: Vec::new(),
        long_listing_offsets_us: Vec::new(),
        check_in_offsets_us: Vec::new(),
    };
    let mut draw_record =
        |_| (rng.random_range(..workload.users), rng.random_range(..directory.shard_count()));
    let observed: Vec<_> = (0..record_count).map(&mut draw_record).collect();
    let others: Vec<_> = (0..schedule.record_owners.len()).map(draw_record).collect();
    let stride = schedule.arrivals.len() / observed_count;
    for (index, arrival) in schedule.arrivals.iter().enumerate() {
        if index % stride > 0 || index / stride >= observed_count {
            add_unobserved_operation(&mut trace, arrival, others[arrival.record_index].1, &mut rng);
        }
    }
    let links = PaddedLinks::from_model(&model, &trace.network);
    let simulator = Simulator { trace: &trace, model, topology, links };
    let fork_rng = |index: usize| {
        let mut rng = rng.clone();
        rng.set_stream(1 + index as u64);
        rng
    };
    let mut operations = map_indexes(observed_count, |index| {
        let (record, mut rng) = (index % record_count, fork_rng(index));
        let (user, shard) = (observed[record].0, observed[record].1 as usize);
        let start_us = schedule.arrivals[index * stride].offset.as_micros() as i64;
        let (kind, circuits, client_circuits) = (OperationKind::Read, Vec::new(), Vec::new());
        let mut read = Operation {
            user,
            record,
            shard,
            kind,
            start_us,
            client_bytes: 0,
            circuits,
            client_circuits,
        };
        simulator.add_circuits(&mut read, get_size_class(&schedule.arrivals[record]), &mut rng);
        read
    });
    let cover_circuits = map_indexes(COVER_CIRCUITS_PER_PEER * peer_count, |index| {
        simulator.simulate_cover_circuit(&mut fork_rng(observed_count + index))
    });
    let mut cover_circuits: Vec<_> = cover_circuits.into_iter().flatten().collect();
    simulator.schedule_replies(&mut cover_circuits, &mut operations, &mut rng);
    (trace.operations, trace.cover_circuits) = (operations, cover_circuits);
    add_accesses(&mut trace);
    Ok(trace)
}

/// Returns a directory in which every peer has announced itself.
fn generate_directory(
    peer_count: usize,
    link_rate: LinkRate,
    rng: &mut ChaCha8Rng,
) -> Result<Directory> {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    let network = generate_local_network(&vec![address; peer_count], link_rate, rng);
    let genesis = network.genesis.verify()?;
    let onion_key = OnionSecretKey::from_secret(&network.peer_seeds[0]).public_key();
    let announcements = network.peer_seeds.iter().map(PeerKeys::from_seed).map(|keys| {
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        Entry::Statement(Statement::sign(&genesis, kind, &keys.identity_key))
    });
    Ok(genesis.apply_entries(&announcements.collect::<Vec<_>>(), 1)?)
}

fn get_size_class(arrival: &Arrival) -> SizeClass {
    SizeClass::from_content_bytes(arrival.content_bytes).expect("a workload's sizes fit a record")
}

fn count_piece_cells(size_class: SizeClass) -> usize {
    ReplyClass::for_message(size_class.piece_bytes() + PIECE_OVERHEAD_BYTES).count_cells()
}

fn add_unobserved_operation(
    trace: &mut Trace,
    arrival: &Arrival,
    shard: u32,
    rng: &mut ChaCha8Rng,
) {
    let (size_class, kind) = (get_size_class(arrival), arrival.kind);
    let circuit_count = count_requested_pieces(size_class.stripe_count()).div_ceil(SHARE_COUNT);
    let cell_count = (circuit_count * (1 + count_piece_cells(size_class))) as u16;
    for member in trace.get_committees(0)[shard as usize] {
        let time_us = arrival.offset.as_micros() as i64 + rng.random_range(0..ACCESS_SPREAD_US);
        trace.accesses[usize::from(member)].push(Access { time_us, shard, cell_count, kind });
    }
}

impl Simulator<'_> {
    fn select_paths(
        &self,
        guard: usize,
        members: &[PeerId],
        rng: &mut ChaCha8Rng,
    ) -> Vec<(usize, Path)> {
        let entry_relays = self.trace.network.entry_relays[guard].iter();
        let entry_relays: Vec<_> = entry_relays.map(|&peer| PeerId(peer as u32)).collect();
        PathSelector::new(&self.topology).select_paths(&entry_relays, members, rng)
    }

    fn simulate_cover_circuit(&self, rng: &mut ChaCha8Rng) -> Option<Circuit> {
        let guard_count = self.trace.network.guards.len();
        let member = PeerId(rng.random_range(guard_count..self.trace.count_peers()) as u32);
        let (_, path) = self.select_paths(rng.random_range(..guard_count), &[member], rng).pop()?;
        let cell_count = (MAX_CELLS_PER_MESSAGE as f64).powf(rng.random()).round() as usize;
        self.simulate_circuit(&path, rng.random_range(0..self.trace.duration_us), cell_count, rng)
    }

    fn add_circuits(&self, read: &mut Operation, size_class: SizeClass, rng: &mut ChaCha8Rng) {
        let mut committee = self.trace.get_committees(0)[read.shard].map(|id| PeerId(id.into()));
        committee.shuffle(rng);
        let piece_count = count_requested_pieces(size_class.stripe_count());
        let members: Vec<_> =
            committee.into_iter().cycle().take(piece_count.max(SHARE_COUNT)).collect();
        for (index, path) in self.select_paths(self.trace.user_guards[read.user], &members, rng) {
            let cell_count = if index < piece_count { count_piece_cells(size_class) } else { 1 };
            let circuit = self.simulate_circuit(&path, read.start_us, cell_count, rng);
            read.circuits.push(circuit.expect("a path has only open links"));
            read.client_bytes += ((1 + cell_count) * CELL_BYTES) as u64;
        }
        read.circuits.sort_by_key(|circuit| circuit.hops[0].opened_us);
    }

    fn simulate_circuit(
        &self,
        path: &[PeerId],
        start_us: i64,
        reply_cell_count: usize,
        rng: &mut ChaCha8Rng,
    ) -> Option<Circuit> {
        let conditions = self.model.conditions;
        let round_trip_ms = conditions.round_trip_ms + conditions.jitter_ms * rng.random::<f64>();
        let (entry, mut time_us) = (path[0].0 as usize, start_us + (500.0 * round_trip_ms) as i64);
        let mut hops = vec![Hop { peer: entry, opened_us: time_us, answered_us: 0 }];
        let mut links = Vec::new();
        for pair in path.windows(2) {
            let peer = pair[1].0 as usize;
            let mut peer_links = self.links.by_peer[pair[0].0 as usize].iter();
            let link = peer_links.find(|link| link.neighbor == peer)?;
            let [forward, backward] = self.describe_queues(peer);
            time_us = send_message(&link.outbound, forward, time_us, 1, rng)?;
            hops.push(Hop { peer, opened_us: time_us, answered_us: time_us });
            links.push((link, backward));
        }
        let &(_, (member_rate, _)) = links.last()?;
        time_us += compute_last_cell_delay_us(member_rate, reply_cell_count);
        for (hop, (link, backward)) in hops.iter_mut().zip(links).rev() {
            time_us = send_message(&link.inbound, backward, time_us, reply_cell_count, rng)?;
            hop.answered_us = time_us;
        }
        Some(Circuit {
            hops,
            returned_us: time_us,
            early_us: None,
            request_cell_count: 1,
            reply_cell_count,
        })
    }

    /// Each entry relay has its own schedule, which has seen all of its cover circuits before.
    fn schedule_replies(
        &self,
        cover_circuits: &mut [Circuit],
        operations: &mut [Operation],
        rng: &mut ChaCha8Rng,
    ) {
        let mut schedules = vec![ReplySchedule::default(); self.trace.count_peers()];
        let mut schedule_reply = |circuit: &mut Circuit, has_early_reply| {
            let Hop { peer, opened_us, answered_us } = circuit.hops[0];
            let find_tick = |time_us| {
                self.links.find_next_tick(peer, time_us).expect("a modelled peer never stops")
            };
            let round_trip = Duration::from_micros((find_tick(answered_us) - opened_us) as u64);
            let &mut Circuit { request_cell_count, reply_cell_count, .. } = circuit;
            let shape = CircuitShape { request_cell_count, reply_cell_count, has_early_reply };
            let (schedule, link_rate) = (&mut schedules[peer], self.trace.epochs[0].link_rate);
            let to_time_us = |delay: Duration| find_tick(opened_us + delay.as_micros() as i64);
            let early_delay = schedule.get_early_delay(shape, link_rate);
            circuit.early_us = early_delay.filter(|_| has_early_reply).map(to_time_us);
            circuit.returned_us = to_time_us(schedule.schedule_reply(round_trip, shape, link_rate));
        };
        for _ in 0..2 {
            for (index, circuit) in cover_circuits.iter_mut().enumerate() {
                schedule_reply(circuit, index % 2 == 0);
            }
        }
        for operation in operations {
            let has_early_replies =
                operation.circuits.len() == SHARE_COUNT && rng.random_bool(EARLY_REPLY_SHARE);
            operation.circuits.iter_mut().for_each(|it| schedule_reply(it, has_early_replies));
        }
    }

    /// Returns the rate and the utilization of a link to `peer`, and those of the way back.
    fn describe_queues(&self, peer: usize) -> [(LinkRate, f64); 2] {
        let [from_leaf, towards_leaf, core] = self.model.link_rates;
        match self.trace.network.is_relay(peer) {
            true => [(core, CORE_UTILIZATION); 2],
            false => [(towards_leaf, LEAF_UTILIZATION), (from_leaf, LEAF_UTILIZATION)],
        }
    }
}

/// A message waits as in an M/M/1 queue that holds only the messages that are not longer.
fn send_message(
    frames: &Frames,
    (rate, utilization): (LinkRate, f64),
    time_us: i64,
    cell_count: usize,
    rng: &mut ChaCha8Rng,
) -> Option<i64> {
    let load = utilization * (cell_count as f64 + 1.0) / (MAX_CELLS_PER_MESSAGE as f64 + 1.0);
    let mean_wait = cell_count as f64 / (2.0 * (1.0 - load));
    let wait = (mean_wait * (load / (1.0 - rng.random::<f64>())).ln()).max(0.0);
    frames.find_delivery_time(time_us + (1e6 * wait / f64::from(rate.cells_per_s())) as i64)
}
