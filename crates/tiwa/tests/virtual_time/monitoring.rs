//! The metrics of virtual networks, and the alerts that `promtool` derives from them.

use std::{
    collections::{BTreeMap, BTreeSet},
    process::Command,
    time::Duration,
};

use serde_json::json;
use tiwa::commands::operator::monitor::NetworkMonitor;
use tiwa_protocol::directory::Role;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{save_text, set_release},
};

const RULES_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus/tiwa-alerts.yml");
/// The longest `for` of a rule is an hour.
const HELD_MINUTES: usize = 62;

/// The value of each series at one scrape.
type Sample = BTreeMap<String, f64>;

fn parse_sample(text: &str) -> Sample {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    let pairs = lines.map(|line| line.rsplit_once(' ').unwrap());
    pairs.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
}

fn run_promtool(arguments: &[&str], input: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, input).unwrap();
    let output = (Command::new("promtool").args(arguments).stdin(file.reopen().unwrap()).output())
        .expect("promtool runs; scripts/install-test-tools installs it");
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stdout}{stderr}");
}

/// Asserts which alerts fire at any time, with one of `samples` a minute.
fn assert_alerts(samples: &[Sample], expected: &[&str]) {
    let names: BTreeSet<_> = samples.iter().flat_map(Sample::keys).collect();
    let series = names.into_iter().map(|name| {
        let values = samples.iter().map(|it| it.get(name).map_or("_".to_owned(), f64::to_string));
        json!({ "series": name, "values": Vec::from_iter(values).join(" ") })
    });
    let alerts = (expected.iter())
        .map(|name| json!({ "labels": format!("{{alertname={name:?}}}"), "value": 1 }));
    let query = json!({
        "expr": r#"group by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1d]))"#,
        "eval_time": format!("{}m", samples.len() - 1),
        "exp_samples": Vec::from_iter(alerts),
    });
    let test = json!({ "interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [query] });
    let file = json!({ "rule_files": [RULES_PATH], "tests": [test] });
    run_promtool(&["test", "rules", "/dev/stdin"], &file.to_string());
}

/// Asserts the alerts if `sample` lasts for an hour.
fn assert_lasting_alerts(sample: &Sample, expected: &[&str]) {
    assert_alerts(&vec![sample.clone(); HELD_MINUTES], expected);
}

/// Completes the set-up that the partner groups' guide describes.
async fn start_monitor(cluster: &Cluster) -> NetworkMonitor {
    cluster.list_stable_address(cluster.list_peers_with_role(Role::Guard)[0]).await;
    NetworkMonitor::new(cluster.create_operator(), cluster.genesis.clone()).unwrap()
}

async fn poll_sample(monitor: &mut NetworkMonitor) -> Sample {
    parse_sample(&monitor.poll_metrics().await)
}

#[test]
fn no_alert_fires_during_churn_and_a_save_changes_no_metric() {
    run_scenario(18, 2, async |cluster| {
        let mut monitor = start_monitor(cluster).await;
        let text = monitor.poll_metrics().await;
        run_promtool(&["check", "metrics"], &text);
        let (healthy, (_, vault)) = (parse_sample(&text), cluster.create_owner());
        assert_eq!(healthy["tiwa_network_record_fill_ratio"], 0.0);
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        assert_eq!(poll_sample(&mut monitor).await, healthy);

        // Two departures an hour are 11% of these peers. Each poll counts as a minute.
        let (mut samples, mut worst) = (Vec::new(), healthy.clone());
        for is_authority in [true, false] {
            let index =
                cluster.find_peers(|it| it.is_authority == is_authority && it.seat_count > 0)[0];
            cluster.kill_peers(&[index]).await;
            worst = poll_sample(&mut monitor).await;
            samples.push(worst.clone());
            cluster.add_peer(cluster.peers[index].group, None);
            while samples.last().unwrap()["tiwa_network_unreachable_peers"] > 0.0 {
                samples.push(poll_sample(&mut monitor).await);
            }
            cluster.wait_until_settled().await;
            samples.resize(samples.len().next_multiple_of(30), poll_sample(&mut monitor).await);
        }
        assert_alerts(&[samples.as_slice(); 3].concat(), &[]);
        // At that rate, a large network always has a peer that has just stopped.
        assert!(worst["tiwa_network_degraded_shards"] > 0.0);
        worst.insert("tiwa_network_repair_backlog_age_seconds".to_owned(), 120.0);
        assert_lasting_alerts(&worst, &[]);
        assert_each_rule_fires_alone(&healthy);
    });
}

/// The values of a working peer, which the other tests do not scrape.
const PEER_METRICS: &str = "up{job=\"tiwa-peer\"} 1\ntiwa_listed 1\ntiwa_connected 1\ntiwa_forked 0\n\
    tiwa_address_wrong 0\ntiwa_clock_wrong 0\ntiwa_monthly_traffic_bytes 50\ntiwa_max_monthly_traffic_bytes 100";

fn assert_each_rule_fires_alone(healthy: &Sample) {
    let healthy = Sample::from_iter(parse_sample(PEER_METRICS).into_iter().chain(healthy.clone()));
    let quota_series = healthy.keys().find(|name| name.contains("quota_ratio")).unwrap();
    let faults: &[(&str, &[&str])] = &[
        ("tiwa_network_reachable 0", &["TiwaNetworkUnreachable"]),
        ("tiwa_network_stalled 1", &["TiwaDirectoryStalled"]),
        ("tiwa_network_voting_authorities 12", &["TiwaAuthorityNotReplaced"]),
        ("tiwa_network_voting_authorities 10", &["TiwaAuthorityNotReplaced", "TiwaQuorumAtRisk"]),
        ("tiwa_network_live_guards 0", &["TiwaNoGuard"]),
        ("tiwa_network_issuer_down 1", &["TiwaIssuerDown"]),
        ("tiwa_network_unavailable_shards 1", &["TiwaShardsUnavailable"]),
        ("tiwa_network_unconfirmed_shards 1", &["TiwaShardsUnconfirmed"]),
        ("tiwa_network_unrepairable_shards 1", &["TiwaFragmentsMissing"]),
        ("tiwa_network_late_release_shards 1", &["TiwaReleasesLate"]),
        ("tiwa_network_repair_backlog_age_seconds 600", &["TiwaRepairBacklog"]),
        ("tiwa_network_rollbacks 1", &["TiwaRollback"]),
        ("tiwa_network_record_fill_ratio 0.7", &["TiwaShardsFilling"]),
        ("tiwa_network_full_peers 4", &["TiwaDisksFilling"]),
        ("tiwa_network_disk_fill_ratio 0.7", &["TiwaDisksFilling"]),
        ("tiwa_network_load_ratio 1\ntiwa_network_link_rate_lowest 1", &[]),
        ("tiwa_network_load_ratio 0.8\ntiwa_network_link_rate_lowest 0", &["TiwaNearCapacity"]),
        ("tiwa_network_spare_authorities 2", &["TiwaFewDesignatedMachines"]),
        ("tiwa_network_missing_relay_machines 1", &["TiwaFewDesignatedMachines"]),
        (&format!("{quota_series} 0.9"), &["TiwaQuotaNearlyUsed"]),
        ("tiwa_network_stable_addresses 0", &["TiwaNoStableAddress"]),
        ("tiwa_network_changes_since_checkpoint 1000", &["TiwaCheckpointDue"]),
        ("tiwa_forked 1", &["TiwaPeerForked"]),
        ("up{job=\"tiwa-peer\"} 0", &["TiwaPeerDown"]),
        ("tiwa_listed 0", &["TiwaPeerDisconnected"]),
        ("tiwa_connected 0", &["TiwaPeerDisconnected"]),
        ("tiwa_address_wrong 1", &["TiwaPeerAddressWrong"]),
        ("tiwa_clock_wrong 1", &["TiwaPeerClockWrong"]),
        ("tiwa_monthly_traffic_bytes 90", &["TiwaPeerTrafficCapNear"]),
    ];
    for (changes, expected) in faults {
        let mut faulty = healthy.clone();
        faulty.extend(parse_sample(changes));
        // These peers have no cap on their disks.
        let is_exported = faulty.len() == healthy.len() || changes.contains("disk_fill_ratio");
        assert!(is_exported, "{changes} is no exported series");
        assert_alerts(&[vec![healthy.clone()], vec![faulty; HELD_MINUTES]].concat(), expected);
    }
    assert_lasting_alerts(&parse_sample(PEER_METRICS), &["TiwaMonitorDown"]);
    let tested_alerts = faults.iter().flat_map(|(_, names)| *names).chain(&["TiwaMonitorDown"]);
    let rules = std::fs::read_to_string(RULES_PATH).unwrap();
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    assert_eq!(BTreeSet::from_iter(alerts), BTreeSet::from_iter(tested_alerts.copied()));
}

#[test]
fn shard_that_cannot_be_repaired_raises_the_backlog_and_makes_its_release_late() {
    run_scenario(12, 1, async |cluster| {
        let (mut monitor, (_, vault)) = (start_monitor(cluster).await, cluster.create_owner());
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(30)).await;
        drop(vault);
        let members = cluster.find_peers(|status| status.seat_count > 0);
        cluster.kill_peers(&members[..3]).await;
        sleep_s(280).await;
        assert_eq!(poll_sample(&mut monitor).await["tiwa_network_late_release_shards"], 0.0);
        sleep_s(110).await;
        let sample = poll_sample(&mut monitor).await;
        let age_s = sample["tiwa_network_repair_backlog_age_seconds"];
        assert!((300.0..420.0).contains(&age_s), "{age_s}");
        let expected = [
            "TiwaAuthorityNotReplaced",
            "TiwaFewDesignatedMachines",
            "TiwaQuorumAtRisk",
            "TiwaReleasesLate",
            "TiwaShardsUnavailable",
        ];
        assert_lasting_alerts(&sample, &expected);

        cluster.kill_peers(&members[3..5]).await;
        assert_eq!(poll_sample(&mut monitor).await["tiwa_network_stalled"], 1.0);
        cluster.kill_peers(&cluster.list_running_peers()).await;
        assert_lasting_alerts(&poll_sample(&mut monitor).await, &["TiwaNetworkUnreachable"]);
    });
}
