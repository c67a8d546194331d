//! The files of `tiwa-lab`. No case starts a peer, opens a socket or resolves a host name.

use std::{fs, net::IpAddr, path::Path};

use clap::{FromArgMatches, Subcommand};
use serde_json::{Value, json};
use tiwa_crypto::{encoding::encode, hash::hash_value};
use tiwa_lab::{
    adversary::{Trace, read_circuit_logs, simulate_trace},
    checker::check_history,
    history::{Action, HistoryEntry, ReleaseEvent, read_history, write_history},
    run::HostsCommand,
    schedule::Schedule,
    workload::Workload,
};
use tiwa_protocol::release::Policy;

use crate::{case::Case, files::build_file_cases, fixture::*};

const WORKLOAD: &str = r#"{"name":"a","seed":1,"duration_s":9,"users":2,"preload_records":3,
"rate_per_s":{"read":2,"write":1,"check_in":1,"delete":0.2},
"overwrite_fraction":0.7,"key_zipf_exponent":0.8,
"size_buckets":[{"min_bytes":1,"max_bytes":9,"weight":1}],
"rate_phases":[{"start_s":2,"multiplier":2}],
"network":{"round_trip_ms":80,"jitter_ms":20,"loss_percent":0.5},"churn_percent_per_hour":10,
"release_storm":{"count":2,"first_deadline_s":5,"window_s":2,"recipients":2,
"cancelled_fraction":0.5,"cancel_margin_s":1},
"faults":[{"at_s":1,"kind":"kill","peer_fraction":0.1,"duration_s":1}]}"#;
/// Larger valid workloads only take longer to schedule.
const MAX_SCHEDULED_COUNT: f64 = 20_000.0;

pub fn build_cases() -> Vec<Case> {
    let cases = [Case::from_text("workload", WORKLOAD, schedule_workload), build_history_case()];
    cases.into_iter().chain(build_host_cases()).chain(build_trace_cases()).collect()
}

fn schedule_workload(text: &str) -> Option<Schedule> {
    let workload = Workload::from_json(text).ok()?.apply_scale(1.0).ok()?;
    let rates = workload.rate_per_s;
    let rate_per_s = rates.read + rates.write + rates.check_in + rates.delete;
    let phases = workload.list_phases();
    let duration_s: f64 =
        phases.map(|(phase, end_s)| (end_s - phase.start_s) * phase.multiplier).sum();
    let release_count = workload.release_storm.map_or(0, |storm| storm.count);
    let count = rate_per_s * duration_s + (workload.preload_records + release_count) as f64;
    (count <= MAX_SCHEDULED_COUNT).then(|| Schedule::from_workload(&workload))
}

fn build_history_case() -> Case {
    let fixture = include_bytes!("../../tiwa-lab/tests/lab/history_v1.jsonl");
    let (mut entries, envelope_hash) = (read_history(&fixture[..]).unwrap(), Default::default());
    let collection_key = FIXTURE.get_key(GUARD_ID).verifying_key();
    let policy = Policy {
        first_deadline_ms: 5,
        interval_ms: 5,
        check_in_offset_ms: 0,
        collection_key,
        envelope_hash,
    };
    for event in [
        ReleaseEvent::Set { policy: policy.into(), recipient_ids: vec![1] },
        ReleaseEvent::CheckIn { proof: None },
        ReleaseEvent::Received { envelope_hash, recipient_id: 1 },
        ReleaseEvent::PollingEnded { quorum_since_ms: 0 },
    ] {
        let action = Action::Release { time_ms: 7, event };
        entries.push(HistoryEntry { action, ..entries[1] });
    }
    let mut history = Vec::new();
    write_history(&mut history, &entries).unwrap();
    Case::new("history", history, |bytes| {
        let violations = check_history(&read_history(bytes).ok()?).violations;
        Some(Vec::from_iter(violations.iter().map(ToString::to_string)))
    })
}

/// Runs `tiwa-lab hosts`, where `@NAME` is a file in `directory`. Returns the content of `@output`,
/// since a merge also fails after a report that lists violations.
fn run_hosts_command(directory: &Path, arguments: &str) -> Option<Vec<u8>> {
    let arguments = arguments.split(' ').map(|argument| {
        argument.strip_prefix('@').map_or(argument.into(), |file_name| directory.join(file_name))
    });
    let parser =
        HostsCommand::augment_subcommands(clap::Command::new("hosts").no_binary_name(true));
    let matches = parser.try_get_matches_from(arguments).unwrap();
    let _ = HostsCommand::from_arg_matches(&matches).unwrap().execute_command();
    fs::read(directory.join("output")).ok()
}

fn write_plan(directory: &Path) -> Option<Vec<u8>> {
    let hosts = fs::read_to_string(directory.join("hosts")).ok()?;
    let mut names = hosts.lines().filter_map(|line| line.split_whitespace().next());
    // Any other name would be sent to the resolver.
    names.all(|name| name.starts_with('#') || name.parse::<IpAddr>().is_ok()).then_some(())?;
    run_hosts_command(
        directory,
        "plan @workload --hosts @hosts --output @output --shards 1 --no-tokens",
    )
}

fn merge_results(directory: &Path) -> Option<Vec<u8>> {
    run_hosts_command(directory, "merge @plan --results @. --report @output")
}

fn build_host_cases() -> Vec<Case> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("workload"), WORKLOAD).unwrap();
    fs::write(path.join("hosts"), "# two\n127.0.0.1 8 # first\n::1 4 no-users\n").unwrap();
    let mut cases = build_file_cases(path, &["hosts"], write_plan);
    let mut plan: Value = serde_json::from_slice(&write_plan(path).unwrap()).unwrap();
    plan["seed"] = json!(create_secret());
    fs::write(path.join("plan"), plan.to_string()).unwrap();
    // Every field of an empty result is encoded as zero bytes.
    let header = encode(&hash_value("tiwa-lab/plan", &create_secret()));
    for file_name in ["host.peers", "host.users"] {
        fs::remove_file(path.join("output")).unwrap();
        let is_accepted = |zero_count| {
            fs::write(path.join(file_name), [&header[..], &vec![0; zero_count]].concat()).unwrap();
            merge_results(path).is_some()
        };
        assert!((0..256).any(is_accepted), "no empty {file_name} is accepted");
    }
    fs::remove_file(path.join("output")).unwrap();
    cases.extend(build_file_cases(path, &["plan", "host.peers", "host.users"], merge_results));
    cases
}

fn build_trace_cases() -> Vec<Case> {
    let directory = tempfile::tempdir().unwrap();
    let mut trace = simulate_trace(Workload::from_json(WORKLOAD).unwrap(), 16, 2, false).unwrap();
    trace.operations.truncate(1);
    trace.cover_circuits.truncate(1);
    trace.accesses.iter_mut().for_each(|accesses| accesses.truncate(1));
    trace.save(&directory.path().join("trace")).unwrap();
    // Two hops at peer 0, as `(time, circuit_id, variant_index, fields)`.
    let (entry_id, member_id) = ([0u8; 4], [1u8, 0, 0, 0]);
    let events = (
        (1i64, entry_id, 0u8, (true, 1u8, Some((0u8, member_id)))),
        (2i64, member_id, 0u8, (false, 1u8, None::<()>)),
        (3i64, member_id, 2u8, 1u8),
        (4i64, entry_id, 2u8, 1u8),
        (5i64, entry_id, 3u8, ()),
    );
    fs::write(directory.path().join("peer.circuits"), encode(&events)).unwrap();
    let mut cases = build_file_cases(directory.path(), &["trace"], |path| {
        Trace::load(&path.join("trace")).ok()
    });
    cases.extend(build_file_cases(directory.path(), &["peer.circuits"], |path| {
        read_circuit_logs(&[path.join("peer/peer.toml")], 1).ok()?.pop()
    }));
    cases
}
