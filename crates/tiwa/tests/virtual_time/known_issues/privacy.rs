//! What one storage peer can learn about an owner.

use std::time::Duration;

use tiwa_client::vault::Deadline;

use crate::{cluster::run_scenario, owner::save_text};

#[test]
#[should_panic(expected = "known issue: both policies have the same interval")]
fn releases_with_one_requested_interval_have_different_policies() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let plan_interval_ms = async |name| {
            save_text(&vault, name, "content").await;
            let deadline = Deadline::After(Duration::from_secs(123_456));
            let plan = vault.plan_release(name, &[vault.get_address()], deadline, false).await;
            plan.unwrap().interval_ms()
        };
        assert_ne!(
            plan_interval_ms("first").await,
            plan_interval_ms("second").await,
            "known issue: both policies have the same interval"
        );
    });
}
