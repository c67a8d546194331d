//! Removals that other devices miss.

use std::{sync::Arc, time::Duration};

use tiwa_client::vault::{
    index::{CachedValue, derive_record_index},
    state::StateDirectory,
};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, poll_until},
    owner::{save_text, set_release},
    removed_names::create_devices,
};

#[test]
#[should_panic(expected = "known issue: the removed name is listed")]
fn interrupted_removal_of_a_release_over_a_slow_link_leaves_no_listed_name() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_text(&laptop.vault, "notes", "").await;
        desktop.vault.list().await.unwrap();
        set_release(&laptop.vault, "notes", Duration::from_secs(3600)).await;
        let mut dialer = cluster.create_user_dialer();
        dialer.delay = Duration::from_secs(2);
        let vault = laptop.vault.with_dialer(Arc::new(dialer));
        let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&identity.seed, "notes");
        let is_deleted =
            || state.load_index().unwrap().records[&record_index].value == CachedValue::Deleted;
        drop(poll_until(vault.remove("notes"), is_deleted).await);
        let names = desktop.vault.list_names().await.unwrap();
        assert!(names.is_empty(), "known issue: the removed name is listed");
    });
}
