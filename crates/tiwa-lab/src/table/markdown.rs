//! The tables of `tiwa-lab table`.

use std::collections::BTreeSet;

use tiwa_protocol::directory::PeerClass;

use super::Run;
use crate::{
    report::format_value,
    run::{DelayCause, MachineReport, MachineSpread, Phase},
    time_breakdown::{
        Distribution, MachineShares, OperationBreakdown, StepMeans, TimeBreakdown, compute_median,
        get_role_name,
    },
    workload::Workload,
};

/// Client, guard, entry relay, middle relay, exit relay, member.
const LINK_COUNT: f64 = 5.0;
/// Those between the entry relay and the member.
const PADDED_LINK_COUNT: f64 = 3.0;
const CLIENT_BYTES_PER_MS: f64 = 50_000.0 / 8.0;
/// A save sends 9 pieces for every 5 of its content.
const SAVE_EXPANSION: f64 = 9.0 / 5.0;
/// The number of machines with the latest ticks that get a row.
const LATE_MACHINE_COUNT: usize = 3;

/// A column of the machines' table, with its decimal places.
type MachineColumn = (&'static str, usize, fn(&MachineReport) -> Option<f64>);

const MACHINE_COLUMNS: [MachineColumn; 16] = [
    ("Cores for peers", 0, |it| Some(it.core_count? as f64)),
    ("Relays", 0, |it| Some(it.peer_counts.get(&PeerClass::Relay).copied().unwrap_or(0.0))),
    ("Own reads", 0, |it| Some(it.read.count as f64)),
    ("Their p99 (ms)", 0, |it| it.read.p99_ms),
    ("Computing (%)", 0, |it| Some(it.shares?.computing_percent)),
    ("Kernel (%)", 0, |it| Some(it.shares?.kernel_percent)),
    ("Stolen (%)", 0, |it| Some(it.shares?.stolen_percent)),
    ("Idle (%)", 0, |it| Some(it.shares?.idle_percent)),
    ("The lab (%)", 0, |it| Some(it.shares?.lab_percent)),
    ("Sent Mbit/s", 0, |it| Some(it.shares?.sent_mbit_per_s)),
    ("Packets/s", 0, |it| Some(it.shares?.sent_packets_per_s)),
    ("Dropped/s", 0, |it| Some(it.shares?.dropped_packets_per_s)),
    ("Link threads waiting (%)", 0, |it| it.link_waiting_percent),
    ("Tick lag p99 (ms)", 0, |it| it.tick_lag_p99_ms),
    ("Long queue (ms)", 0, |it| it.long_queue_wait_ms),
    ("Store sync (ms)", 1, |it| it.store_sync_ms),
];

const CAUSE_LABELS: [(DelayCause, &str); 8] = [
    (DelayCause::Start, "Waited for a connection or the directory"),
    (DelayCause::Handoff, "Met a handoff"),
    (DelayCause::Overload, "A guard or a relay had no capacity"),
    (DelayCause::FailedCircuit, "A circuit failed"),
    (DelayCause::LargeRecord, "A record over 256 KiB"),
    (DelayCause::OverdueCircuit, "A circuit was overdue"),
    (DelayCause::SecondBatch, "Needed a second round trip"),
    (DelayCause::Other, "None of these"),
];

/// A Markdown table with a column for each run.
struct RunTable<'a> {
    runs: &'a [Run],
    text: String,
}

/// `runs` is not empty. The limits are those of the first run's workload.
pub(super) fn format_tables(runs: &[Run]) -> String {
    let mut text = format_breakdown(runs);
    for run in runs.iter().filter(|run| !run.machines.is_empty()) {
        text += &format!("\n{}\n{}", format_phases(run), format_machines(run));
    }
    text
}

fn format_row(cells: impl IntoIterator<Item = String>) -> String {
    format!("| {} |\n", Vec::from_iter(cells).join(" | "))
}

fn format_header(cells: impl IntoIterator<Item = String>) -> String {
    let cells = Vec::from_iter(cells);
    let rule = "|---".repeat(cells.len());
    format!("{}{rule}|\n", format_row(cells))
}

fn join_values<const N: usize>(values: [Option<f64>; N], precision: usize) -> String {
    values.map(|value| format_value(value, precision)).join(" / ")
}

fn format_latencies<const N: usize>(
    operations: &OperationBreakdown,
    values: [Option<f64>; N],
) -> String {
    let missing_text = if operations.refused_percent.is_some() { "refused" } else { "-" };
    values.map(|value| value.map_or(missing_text.to_owned(), |it| format!("{it:.0}"))).join(" / ")
}

/// Returns the least round trip of one link, and the time to transfer the largest record, in ms.
fn compute_limits_ms(workload: &Workload) -> [f64; 2] {
    let buckets = workload.size_buckets.iter().filter(|bucket| bucket.weight > 0.0);
    let max_bytes = buckets.map(|bucket| bucket.max_bytes).max().unwrap_or(0);
    let round_trip_ms = workload.network.round_trip_ms + workload.network.jitter_ms;
    [round_trip_ms, max_bytes as f64 / CLIENT_BYTES_PER_MS]
}

impl RunTable<'_> {
    fn add_row(&mut self, label: &str, limit: &str, format_cell: impl Fn(&Run) -> String) {
        let cells = [label, limit].map(str::to_owned).into_iter();
        self.text += &format_row(cells.chain(self.runs.iter().map(format_cell)));
    }

    fn add_heading(&mut self, label: &str) {
        self.add_row(&format!("*{label}*"), "", |_| String::new());
    }

    fn add_steps(
        &mut self,
        get_operations: fn(&TimeBreakdown) -> &OperationBreakdown,
        [first_reply_limit, remaining_limit]: [&str; 2],
    ) {
        let mut add_step = |label, limit, precision, get_value: fn(StepMeans) -> Option<f64>| {
            self.add_row(label, limit, |run| {
                let &OperationBreakdown { typical, slowest, .. } =
                    get_operations(&run.profile.time_breakdown);
                [typical, slowest]
                    .map(|it| format_value(it.and_then(get_value), precision))
                    .join("; ")
            });
        };
        add_step("Waiting for the directory", "0", 0, |it| Some(it.directory_wait_ms));
        add_step("Until the first request", "0", 0, |it| Some(it.preparation_ms));
        add_step("Until the first member's reply", first_reply_limit, 0, |it| {
            Some(it.first_reply_ms)
        });
        add_step("From then until the seventh", "0", 0, |it| Some(it.seventh_reply_ms));
        add_step("From then until the end", remaining_limit, 0, |it| Some(it.remaining_ms));
        add_step("Circuits sent, for each one planned", "1", 2, |it| {
            it.circuits_per_planned_circuit
        });
        add_step("Record size (KiB)", "", 0, |it| Some(it.content_kib));
    }

    fn add_probe(
        &mut self,
        label: &str,
        limit: &str,
        get_probe: fn(&TimeBreakdown) -> Option<Distribution>,
    ) {
        self.add_row(label, limit, |run| {
            let probe = get_probe(&run.profile.time_breakdown);
            join_values(
                [probe.map(|it| it.mean), probe.map(|it| it.p50), probe.map(|it| it.p99)],
                0,
            )
        });
    }

    fn add_read_causes(&mut self, circuit_ms: f64) {
        self.add_heading("The slowest 1% of reads, by the first cause that applies (%)");
        for (cause, label) in CAUSE_LABELS {
            self.add_row(label, "", |run| {
                let causes = &run.profile.time_breakdown.slow_read_causes;
                format_value(causes.get(&cause).copied().or(causes.values().next().map(|_| 0.0)), 0)
            });
        }
        self.add_heading("Reads by size: p50 / p99; p50 with the guard on the client's machine");
        for (index, size) in self.runs[0].profile.time_breakdown.reads_by_size.iter().enumerate() {
            let limit_ms = circuit_ms + (size.max_kib << 10) as f64 / CLIENT_BYTES_PER_MS;
            let label = format!("Up to {} KiB", size.max_kib);
            self.add_row(&label, &format!("{limit_ms:.0}"), |run| {
                let breakdown = &run.profile.time_breakdown;
                let Some(size) = breakdown.reads_by_size.get(index) else { return "-".to_owned() };
                let latencies = join_values([size.read.p50_ms, size.read.p99_ms], 0);
                format!("{latencies}; {}", format_value(size.local_guard_read.p50_ms, 0))
            });
        }
    }

    fn add_role(&mut self, role: PeerClass) {
        let label = format!("A {}: CPU (%) / sent Mbit/s / frames used (%)", get_role_name(role));
        self.add_row(&label, "", |Run { profile, .. }| {
            let usage = profile.roles.get(&role);
            let used_percent = profile.time_breakdown.used_cell_percent.get(&role).copied();
            let (cpu, sent) =
                (usage.and_then(|it| it.cpu_percent), usage.and_then(|it| it.sent_mbit_per_s));
            join_values([cpu, sent, used_percent], 1)
        });
        self.add_row("Its link thread: running / waiting for a core (%)", "", |run| {
            let thread = run.profile.time_breakdown.link_thread.get(&role);
            join_values(
                [thread.map(|it| it.running_percent), thread.map(|it| it.waiting_percent)],
                1,
            )
        });
    }
}

fn format_breakdown(runs: &[Run]) -> String {
    let [round_trip_ms, transfer_ms] = compute_limits_ms(&runs[0].workload);
    let (circuit_ms, upload_ms) = (LINK_COUNT * round_trip_ms, SAVE_EXPANSION * transfer_ms);
    let labels = runs.iter().map(|run| run.label.clone());
    let header = format_header([String::new(), "Limit".to_owned()].into_iter().chain(labels));
    let mut table = RunTable { runs, text: header };
    table.add_row("Peers / reads / saves a second", "", |run| {
        let TimeBreakdown { read, save, .. } = &run.profile.time_breakdown;
        join_values([run.peers as f64, read.per_s, save.per_s].map(Some), 0)
    });
    let limit = format!("{circuit_ms:.0} / / {:.0}", circuit_ms + transfer_ms);
    table.add_row("**Read p50 / p90 / p99**", &limit, |run| {
        let read = &run.profile.time_breakdown.read;
        format_latencies(read, [read.p50_ms, read.p90_ms, read.p99_ms])
    });
    let limit = format!("{:.0} / {:.0}", 2.0 * circuit_ms, 2.0 * circuit_ms + upload_ms);
    table.add_row("Save p50 / p99", &limit, |run| {
        let save = &run.profile.time_breakdown.save;
        format_latencies(save, [save.p50_ms, save.p99_ms])
    });
    table.add_row("Reads / saves refused (%)", "0", |run| {
        let TimeBreakdown { read, save, .. } = &run.profile.time_breakdown;
        join_values([read.refused_percent, save.refused_percent], 2)
    });
    let circuit_limit = format!("{circuit_ms:.0}");
    table.add_heading("Answered reads: a typical one; the slowest 1%");
    table.add_steps(|it| &it.read, [&circuit_limit, &format!("0; {transfer_ms:.0}")]);
    table.add_read_causes(circuit_ms);
    table.add_heading("Answered saves: a typical one; the slowest 1%");
    let limit = format!("{circuit_ms:.0}; {:.0}", circuit_ms + upload_ms);
    table.add_steps(|it| &it.save, [&circuit_limit, &limit]);
    table.add_heading("Inside a circuit: mean / p50 / p99");
    let limit = format!("{:.0}", PADDED_LINK_COUNT * round_trip_ms);
    table.add_probe("Entry relay to member and back, short messages", &limit, |it| {
        it.short_round_trip_ms
    });
    let limit = format!("{:.0}", 2.0 * round_trip_ms);
    table.add_probe("The same from the middle relay", &limit, |it| it.middle_round_trip_ms);
    let limit = format!("{round_trip_ms:.0}");
    table.add_probe("The same from the exit relay", &limit, |it| it.exit_round_trip_ms);
    table.add_probe("Waiting for the reply slot", "0", |it| it.reply_slot_wait_ms);
    table.add_probe("One link's queue, long messages", "", |it| it.long_queue_wait_ms);
    table.add_probe("A member's read", "", |it| it.member_read_ms);
    table.add_heading("Machines and peers");
    table.add_row("The median machine: computing / kernel / disk / idle / stolen (%)", "", |run| {
        let list_shares = |it: MachineShares| {
            [
                it.computing_percent,
                it.kernel_percent,
                it.disk_percent,
                it.idle_percent,
                it.stolen_percent,
            ]
        };
        let shares = run.profile.time_breakdown.median_machine.map(list_shares);
        shares.map_or("-".to_owned(), |shares| join_values(shares.map(Some), 0))
    });
    [PeerClass::Leaf, PeerClass::Relay, PeerClass::Guard]
        .into_iter()
        .for_each(|it| table.add_role(it));
    format!(
        "{}\nTimes are in ms. The limit is {LINK_COUNT} links a round trip at {round_trip_ms} ms each, \
         two round trips a save, and for the slowest 1% the largest record at 50 Mbit/s.\n",
        table.text
    )
}

fn format_phases(run: &Run) -> String {
    let describe_phase = |phase| match phase {
        Phase::Preload => "Preloading",
        Phase::PeerStart => "Starting the peers",
        Phase::Vouchers => "Signing the vouchers",
        Phase::UserConnection => "Connecting the users",
        Phase::ReleaseWrites => "Writing the releases",
        Phase::LastOperations => "Ending the last operations",
        Phase::FinalReads => "Reading the records back",
    };
    let phases = run.phases.iter().map(|(&phase, &spread)| (describe_phase(phase), spread));
    let read_p99 = run.machine_read_p99.map(|spread| ("A machine's own read p99", spread));
    let title = format!("Phase of {} (s)", run.label);
    let columns = [&title, "Half of the machines", "90%", "The last", "The last host"];
    let mut text = format_header(columns.map(str::to_owned));
    for (label, MachineSpread { half_s, ninety_percent_s, last_s, last_host }) in
        phases.chain(read_p99)
    {
        let times = [half_s, ninety_percent_s, last_s]
            .map(|time_s| time_s.map_or("never".to_owned(), |time_s| format!("{time_s:.1}")));
        text +=
            &format_row([label.to_owned()].into_iter().chain(times).chain([last_host.to_string()]));
    }
    text
}

/// Compares the median with the machines whose ticks or reads were latest, to show why they were.
fn format_machines(run: &Run) -> String {
    let mut machines: Vec<_> = run.machines.iter().collect();
    let get_lag_ms = |machine: &MachineReport| machine.tick_lag_p99_ms.unwrap_or(f64::INFINITY);
    machines.sort_by(|first, second| get_lag_ms(second).total_cmp(&get_lag_ms(first)));
    let late_hosts = machines.iter().take(LATE_MACHINE_COUNT).map(|machine| machine.host);
    let hosts: BTreeSet<_> =
        late_hosts.chain(run.machine_read_p99.map(|it| it.last_host)).collect();

    let names = MACHINE_COLUMNS.map(|(name, ..)| name.to_owned());
    let mut text = format_header(
        [format!("Latest ticks and reads of {}", run.label)].into_iter().chain(names),
    );
    let medians = MACHINE_COLUMNS.map(|(_, precision, get_value)| {
        let values: Vec<_> = run.machines.iter().filter_map(get_value).collect();
        let is_common = 2 * values.len() > run.machines.len();
        format_value(compute_median(values.into_iter()).filter(|_| is_common), precision)
    });
    text += &format_row(["The median machine".to_owned()].into_iter().chain(medians));
    for machine in machines.into_iter().filter(|machine| hosts.contains(&machine.host)) {
        let cells = MACHINE_COLUMNS
            .map(|(_, precision, get_value)| format_value(get_value(machine), precision));
        text += &format_row([format!("Host {}", machine.host)].into_iter().chain(cells));
    }
    text
}
