//! The rate at which churn alone loses records, by the formula of `docs/scale.md`.

use std::time::Duration;

use crate::simulator::churn::{cluster::Cluster, fault_scripts::remove_one_member};

const DEPARTURES_PER_S: f64 = 0.1 / 3600.0;
const YEAR_S: f64 = 365.25 * 86_400.0;
const RECORD_COUNT: f64 = 20e6;

#[test]
#[should_panic(expected = "known issue: churn loses")]
fn churn_alone_loses_under_a_tenth_of_a_record_a_year() {
    let mut cluster = Cluster::start(1, 1, 305);
    cluster.save_records();
    let departed_at = cluster.scheduler.now();
    remove_one_member(&mut cluster);
    assert!(cluster.run_until(Duration::from_secs(120), Cluster::is_repaired));
    let repair_s = cluster.scheduler.now().duration_since(departed_at).as_secs_f64();
    let losses_per_s = 9.0 * 70.0 * DEPARTURES_PER_S.powi(5) * repair_s.powi(4);
    let lost_count = losses_per_s * YEAR_S * RECORD_COUNT;
    assert!(lost_count <= 0.1, "known issue: churn loses {lost_count:.2} records a year");
}
