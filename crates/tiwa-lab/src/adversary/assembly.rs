//! Joins the recordings of a real run into a trace.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use tiwa_crypto::keys::RecordId;
use tiwa_protocol::{overlay::MIN_REQUEST_BYTES, placement::compute_shard};

use super::{
    owners::OwnerCommands,
    trace::{Access, Circuit, ClientCircuit, Epoch, Links, Network, Operation, Trace},
};
use crate::{
    emulator::{TappedConnection, Transmission},
    history::{Action, HistoryEntry, ReleaseEvent},
    report::Report,
    schedule::OperationKind,
};

/// The replies that an operation did not wait for arrive within about this time.
const LATE_REPLY_US: i64 = 300_000;
/// A circuit with fewer hops was ended by a relay.
const MIN_HOP_COUNT: usize = 4;

/// What the emulator, the peers and a client recorded during a run.
pub struct Recording {
    /// The start of the timed part, as a Unix time.
    pub origin_us: i64,
    /// The same on the history's clock.
    pub history_origin_us: i64,
    pub peer_count: usize,
    pub network: Network,
    pub epochs: Vec<Epoch>,
    pub connections: Vec<TappedConnection>,
    pub circuits: Vec<(Option<RecordId>, Circuit)>,
    pub client_circuits: Vec<(RecordId, ClientCircuit)>,
    pub owner_commands: Vec<OwnerCommands>,
}

impl Recording {
    pub fn into_trace(mut self, report: &Report, history: &[HistoryEntry]) -> Trace {
        self.circuits.sort_by_key(|(_, circuit)| circuit.hops[0].opened_us);
        let duration_us = (report.workload.duration_s * 1e6) as i64;
        let user_connections: HashMap<_, _> =
            self.connections.iter().filter_map(|tapped| Some((tapped.user?, tapped))).collect();
        let find_guard = |user| {
            let guard = user_connections.get(&user)?.peers[1]?;
            self.network.guards.iter().position(|&peer| peer == guard)
        };
        let mut trace = Trace {
            workload_name: report.workload.name.clone(),
            duration_us,
            read_latency_ms: [report.read.p50_ms, report.read.p99_ms],
            // A user without a labelled flow has no operation in the trace.
            user_guards: (0..report.workload.users)
                .map(|user| find_guard(user).unwrap_or_default())
                .collect(),
            listing_offsets_us: self.list_offsets(|commands| &commands.listing_us),
            long_listing_offsets_us: self.list_offsets(|commands| &commands.long_listing_us),
            check_in_offsets_us: self.list_offsets(|commands| &commands.check_in_us),
            network: self.network,
            epochs: self.epochs,
            links: Links::Recorded(Vec::new()),
            operations: Vec::new(),
            cover_circuits: Vec::new(),
            accesses: vec![Vec::new(); self.peer_count],
        };
        let (shard_count, mut records) = (trace.get_committees(0).len() as u32, HashMap::new());
        let mut invocations = BTreeMap::new();
        for entry in history {
            let [invoked_us, end_us] =
                [entry.start_us, entry.end_us].map(|time| time as i64 - self.history_origin_us);
            let user = entry.client_id as usize;
            // A user that has left its first guard, or uses TCP, has no labelled flow, and is omitted.
            if let Some(kind) = get_kind(&entry.action)
                && (0..duration_us).contains(&invoked_us)
                && let Some(connection) = user_connections.get(&user)
                && let Some((start_us, client_bytes)) =
                    measure_burst(connection, invoked_us..end_us)
            {
                let record_count = records.len();
                let record = *records.entry(entry.record_id).or_insert(record_count);
                let shard = compute_shard(shard_count, &entry.record_id).0 as usize;
                invocations.insert((entry.record_id, invoked_us), trace.operations.len());
                let (circuits, client_circuits) = (Vec::new(), Vec::new());
                trace.operations.push(Operation {
                    user,
                    record,
                    shard,
                    kind,
                    start_us,
                    client_bytes,
                    circuits,
                    client_circuits,
                });
            }
        }
        for (record_id, circuit) in self.client_circuits {
            let latest = invocations.range(..=(record_id, circuit.sent_us)).next_back();
            if let Some((_, &index)) = latest.filter(|(key, _)| key.0 == record_id) {
                trace.operations[index].client_circuits.push(circuit);
            }
        }
        trace.operations.sort_by_key(|operation| operation.start_us);
        trace.links = Links::Recorded(self.connections);
        assign_circuits(&mut trace, &records, self.circuits);
        add_accesses(&mut trace);
        trace
    }

    /// Lists the times between the first requests for two records of one owner at one member.
    fn list_offsets(&self, get_period: fn(&OwnerCommands) -> &Range<i64>) -> Vec<i64> {
        let mut offsets = Vec::new();
        for commands in &self.owner_commands {
            let mut first_times = BTreeMap::<_, BTreeMap<_, _>>::new();
            for (record_id, circuit) in &self.circuits {
                let member = circuit.get_member();
                if get_period(commands).contains(&(member.opened_us + self.origin_us))
                    && record_id.is_some_and(|record_id| commands.record_ids.contains(&record_id))
                {
                    let times = first_times.entry(member.peer).or_default();
                    times.entry(record_id).or_insert(member.opened_us);
                }
            }
            for times in first_times.values() {
                for (index, time_us) in times.values().enumerate() {
                    offsets.extend(times.values().take(index).map(|other_us| time_us - other_us));
                }
            }
        }
        offsets
    }
}

fn get_kind(action: &Action) -> Option<OperationKind> {
    match action {
        Action::Read { .. } => Some(OperationKind::Read),
        Action::Write { content_hash: Some(_), .. } => Some(OperationKind::Write),
        Action::Write { content_hash: None, .. } => Some(OperationKind::Delete),
        Action::Release { event: ReleaseEvent::CheckIn { .. }, .. } => Some(OperationKind::CheckIn),
        Action::Release { .. } => None,
    }
}

/// Returns when the first circuit within `period` reached the guard, and the bytes of both sides.
fn measure_burst(connection: &TappedConnection, period: Range<i64>) -> Option<(i64, u64)> {
    let [sent, received] = connection.transmissions.each_ref().map(|transmissions| {
        let [first, end] = [period.start, period.end + LATE_REPLY_US]
            .map(|time_us| transmissions.partition_point(|sent| i64::from(sent.sent_us) < time_us));
        &transmissions[first..end]
    });
    let get_bytes = |transmission: &Transmission| u64::from(transmission.byte_count);
    // A lost datagram arrives after later ones.
    let circuits = sent.iter().filter(|sent| get_bytes(sent) >= MIN_REQUEST_BYTES as u64);
    let start_us = circuits.map(Transmission::get_arrival_us).min()?;
    Some((start_us, sent.iter().chain(received).map(get_bytes).sum()))
}

/// Gives each circuit to the last operation on its record that started before it.
fn assign_circuits(
    trace: &mut Trace,
    records: &HashMap<RecordId, usize>,
    circuits: Vec<(Option<RecordId>, Circuit)>,
) {
    let mut record_operations = vec![Vec::new(); records.len()];
    for (index, operation) in trace.operations.iter().enumerate() {
        record_operations[operation.record].push((operation.start_us, index));
    }
    for (record_id, circuit) in circuits {
        let opened_us = circuit.hops[0].opened_us;
        if !(0..trace.duration_us).contains(&opened_us) {
            continue;
        }
        let Some(record_id) = record_id else {
            trace.cover_circuits.extend((circuit.hops.len() >= MIN_HOP_COUNT).then_some(circuit));
            continue;
        };
        let operations =
            records.get(&record_id).map_or(&[][..], |&index| &record_operations[index]);
        if let Some(&(_, index)) = operations.iter().rfind(|(start_us, _)| *start_us <= opened_us) {
            trace.operations[index].circuits.push(circuit);
        }
    }
}

/// Adds what the members see of `trace.operations`, and sorts all accesses.
pub fn add_accesses(trace: &mut Trace) {
    for Operation { shard, kind, circuits, .. } in &trace.operations {
        let mut accesses = BTreeMap::new();
        for circuit in circuits {
            let (member, shard, kind) = (circuit.get_member(), *shard as u32, *kind);
            let first = Access { time_us: member.opened_us, shard, cell_count: 0, kind };
            let access = accesses.entry(member.peer).or_insert(first);
            access.time_us = access.time_us.min(member.opened_us);
            let cell_count = circuit.request_cell_count + circuit.reply_cell_count;
            access.cell_count = access.cell_count.saturating_add(cell_count as u16);
        }
        accesses.into_iter().for_each(|(peer, access)| trace.accesses[peer].push(access));
    }
    trace.accesses.iter_mut().for_each(|accesses| accesses.sort_by_key(|access| access.time_us));
}
