//! Listings that include a removed name, or omit a saved one.

use tiwa_client::vault::{PutMode, VaultError};

use super::support::{add_tokens, assert_tokens_exhausted, reclaim_deletion_markers, set_issuers};
use crate::{
    cluster::{run_scenario, sleep_s},
    owner::save_text,
};

#[test]
#[should_panic(expected = "known issue: the repair lists")]
fn repair_of_the_catalog_lists_no_removed_name() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "sources", "content").await;
        let desktop = cluster.add_device(&owner);
        assert_eq!(desktop.list_names().await.unwrap(), ["sources"]);
        laptop.remove("sources").await.unwrap();
        desktop.repair_catalog().await.unwrap();
        let names = desktop.list_names().await.unwrap();
        assert!(names.is_empty(), "known issue: the repair lists {names:?}");
    });
}

#[test]
#[should_panic(expected = "known issue: the completed removal left")]
fn removal_erases_the_catalog_entry_of_another_devices_failed_put() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "old", "content").await;
        let desktop = cluster.add_device(&owner);
        desktop.recover_records().await.unwrap();
        desktop.remove("old").await.unwrap();
        set_issuers(cluster, 1).await;
        // This reuses the entry of "old", which needs no token.
        assert_tokens_exhausted(desktop.put("sources", vec![1], PutMode::Create).await);
        add_tokens(cluster, &laptop, 4).await;
        save_text(&laptop, "sources", "content").await;
        let phone = cluster.create_blank_device(&owner.seed);
        assert_eq!(phone.list_names().await.unwrap(), ["sources"]);
        laptop.remove("sources").await.unwrap();
        let names = phone.list_names().await.unwrap();
        assert!(names.is_empty(), "known issue: the completed removal left {names:?}");
    });
}

#[test]
#[should_panic(expected = "known issue: the removed name reads as Rollback")]
fn removed_name_is_not_found_after_a_failed_put() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "notes", "content").await;
        let desktop = cluster.add_device(&owner);
        assert_eq!(desktop.list_names().await.unwrap(), ["notes"]);
        laptop.remove("notes").await.unwrap();
        reclaim_deletion_markers(cluster).await;
        set_issuers(cluster, 1).await;
        assert_tokens_exhausted(laptop.put("notes", vec![1], PutMode::Create).await);
        desktop.list_names().await.unwrap();
        let error = desktop.get("notes").await.unwrap_err();
        assert!(
            matches!(error, VaultError::NotFound),
            "known issue: the removed name reads as {error:?}"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: the page's listing omits the record")]
fn page_lists_another_devices_record_whose_put_was_repeated() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "old", "content").await;
        laptop.remove("old").await.unwrap();
        set_issuers(cluster, 1).await;
        let desktop = cluster.add_device(&owner);
        desktop.recover_records().await.unwrap();
        assert_tokens_exhausted(desktop.put("story", vec![1], PutMode::Create).await);
        // The write of the reuse marker runs in the background.
        sleep_s(10).await;
        add_tokens(cluster, &desktop, 4).await;
        desktop.put("story", vec![1], PutMode::Create).await.unwrap();
        desktop.close().await.unwrap();
        let records = laptop.list_cached_and_new().await.unwrap();
        assert_eq!(laptop.list_names().await.unwrap(), ["story"]);
        assert_eq!(records.len(), 1, "known issue: the page's listing omits the record");
    });
}
