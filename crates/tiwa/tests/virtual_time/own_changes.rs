//! A device that changes a release while its own check-in is running.

use std::time::Duration;

use crate::{
    cluster::run_scenario,
    owner::{save_text, set_release},
};

#[test]
fn own_change_after_the_visit_of_a_check_in_is_not_external() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        let report = vault.check_in().await.unwrap();
        set_release(&vault, "notes", Duration::from_secs(7200)).await;
        assert!(vault.list_external_changes(&report).unwrap().is_empty());
    });
}
