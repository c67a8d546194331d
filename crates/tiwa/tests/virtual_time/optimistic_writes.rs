//! A save that is staged over an outdated cache changes nothing, and delays no later save.

use std::time::Duration;

use tiwa_client::vault::{Hazard, PutMode, VaultError, state::StateDirectory};

use crate::{
    cluster::run_scenario,
    command_costs::MeteredDevice,
    interruption::PASSPHRASE,
    owner::{check_in, read_text, save_text, set_release},
    removed_names::create_devices,
};

#[test]
fn overwrite_needs_consent_for_a_release_that_the_cache_lacks() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_text(&laptop.vault, "notes", "old").await;
        read_text(&desktop.vault, "notes").await;
        set_release(&desktop.vault, "notes", Duration::from_secs(3600)).await;
        let result = laptop.vault.put("notes", "new".into(), PutMode::Overwrite).await;
        assert!(
            matches!(&result, Err(VaultError::ConsentRequired(it)) if matches!(it[..], [Hazard::UnseenRelease(_)])),
            "{result:?}"
        );
        assert_eq!(read_text(&desktop.vault, "notes").await, "old");

        desktop.vault.cancel_release("notes").await.unwrap();
        save_text(&laptop.vault.with_consent_handler(|_| true), "notes", "new").await;
        assert_eq!(check_in(&desktop.vault).await, [""; 0], "the cached release is set again");
    });
}

#[test]
fn creation_of_a_name_that_another_device_has_saved_leaves_nothing() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop, phone] = create_devices(cluster);
        save_text(&desktop.vault, "first", "").await;
        save_text(&laptop.vault, "notes", "content").await;
        for device in [&desktop, &phone] {
            let result = device.vault.put("notes", "content".into(), PutMode::Create).await;
            assert!(matches!(result, Err(VaultError::AlreadyExists)), "{result:?}");
        }
        let device = MeteredDevice::new(cluster, laptop.vault);
        let cost = device.measure_cost("new name", save_text(&device.vault, "later", "")).await;
        assert_eq!(cost.round_trip_count, 2);
        let (state, _) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        assert_eq!(state.load_index().unwrap().iter_entries().count(), 3);
    });
}
