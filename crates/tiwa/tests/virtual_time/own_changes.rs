//! Which changes of a release a device reports as those of another device.

use std::time::Duration;

use tiwa_client::vault::VaultError;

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

#[test]
fn change_of_a_listed_release_is_external_although_the_listing_gives_no_consent() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "notes", "content").await;
        set_release(&laptop, "notes", Duration::from_secs(3600)).await;
        let desktop = cluster.add_device(&owner);
        let list_cancellation_flags = async || {
            let report = desktop.list_releases().await.unwrap();
            let changes = desktop.list_external_changes(&report).unwrap();
            desktop.mark_releases_listed(&report);
            desktop.mark_cancellations_seen(&changes);
            Vec::from_iter(changes.iter().map(|change| change.is_cancelled))
        };
        assert!(list_cancellation_flags().await.is_empty());
        let result = desktop.cancel_release("notes").await;
        assert!(matches!(result, Err(VaultError::ConsentRequired(_))), "{result:?}");

        set_release(&laptop, "notes", Duration::from_secs(7200)).await;
        for _ in 0..2 {
            assert_eq!(list_cancellation_flags().await, [false]);
        }
        laptop.cancel_release("notes").await.unwrap();
        assert_eq!(list_cancellation_flags().await, [true]);
        set_release(&laptop, "notes", Duration::from_secs(9000)).await;
        for _ in 0..2 {
            assert!(list_cancellation_flags().await.is_empty());
        }
    });
}
