//! Prints the figures in `journal/directory-at-4000-peers.md`.

use std::time::Duration;

use super::{Simulation, scenarios::Conditions};

const PEER_COUNT: usize = 4000;
const CHURN: Conditions =
    Conditions { has_churn: true, max_queue_delay_ms: 0, has_starved_machines: false };

pub(super) fn compute_percentile_s(durations: &mut [Duration], percent: usize) -> f64 {
    durations.sort_unstable();
    let index = (durations.len() * percent / 100).min(durations.len().saturating_sub(1));
    durations.get(index).map_or(f64::NAN, Duration::as_secs_f64)
}

fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(PEER_COUNT, 1);
    simulation.run_period(12, Conditions::default());
    println!(
        "| Period | Epochs/s | Handoffs | Submitted / unfinished at the end | Inclusion p50 / p99 (s) \
         | Follower lag p50 / p99 (s) | Detection p50 / max (s) | Running peers silent / removed \
         | Relays replaced | Authority: connections / CPU (%) | Packets/s | Mbit/s | Handshakes/s |"
    );
    simulation
}

fn print_period(
    simulation: &mut Simulation,
    label: &str,
    duration_s: usize,
    conditions: Conditions,
) {
    let mut summary = simulation.run_period(duration_s, conditions);
    let (statistics, inclusion_delays) = (&mut summary.statistics, &mut summary.inclusion_delays);
    let format_percentiles = |durations: &mut [Duration], percents: [usize; 2]| {
        let [first, second] = percents.map(|percent| compute_percentile_s(durations, percent));
        format!("{first:.2} / {second:.2}")
    };
    let (handoffs, duration_s) = (&simulation.handoffs, duration_s as f64);
    println!(
        "| {label} | {:.2} | {} | {} / {} | {} | {} | {} | {} / {} | {} | {} / {:.1} | {:.0} | {:.1} | {:.0} |",
        statistics.epoch_count as f64 / duration_s,
        summary.handoff_count,
        handoffs.count_submitted(),
        handoffs.count_unfinished(),
        format_percentiles(inclusion_delays, [50, 99]),
        format_percentiles(&mut statistics.follower_lags, [50, 99]),
        format_percentiles(&mut statistics.detection_delays, [50, 100]),
        statistics.false_silence_count,
        statistics.false_removal_count,
        statistics.relay_change_count,
        statistics.max_authority_connection_count,
        100.0 * summary.authority_cpu_time.as_secs_f64() / duration_s,
        summary.packet_count as f64 / duration_s,
        summary.byte_count as f64 * 8e-6 / duration_s,
        summary.handshake_count as f64 / duration_s,
    );
}

#[test]
#[ignore = "prints measurements"]
fn measure_churn() {
    let simulation = &mut start_simulation();
    print_period(simulation, "Idle", 20, Conditions::default());
    print_period(simulation, "Churn", 40, CHURN);
    simulation.kill_machine();
    print_period(simulation, "A machine lost", 40, CHURN);
}

#[test]
#[ignore = "prints measurements"]
fn measure_saturation() {
    let simulation = &mut start_simulation();
    let saturation = Conditions { max_queue_delay_ms: 1000, has_starved_machines: true, ..CHURN };
    print_period(simulation, "Queues of up to 1 s", 40, saturation);
    simulation.kill_machine();
    print_period(simulation, "A machine lost", 40, saturation);
    let overload = Conditions { max_queue_delay_ms: 2500, ..saturation };
    print_period(simulation, "Queues of up to 2.5 s", 60, overload);
    print_period(simulation, "No queues", 40, CHURN);
}

#[test]
#[ignore = "prints measurements"]
fn measure_partition() {
    let simulation = &mut start_simulation();
    let conditions = Conditions { max_queue_delay_ms: 200, ..CHURN };
    simulation.set_partition(true);
    for label in ["Cut off, 0 to 15 s", "15 to 30 s"] {
        print_period(simulation, label, 15, conditions);
    }
    print_period(simulation, "30 to 60 s", 30, conditions);
    simulation.set_partition(false);
    print_period(simulation, "Healed, 0 to 15 s", 15, conditions);
    let silent_peers =
        simulation.directory.iter_unremoved_peers().filter(|it| !it.1.is_reachable());
    println!("{} peers are silent", silent_peers.count());
    print_period(simulation, "15 to 60 s", 45, conditions);
}
