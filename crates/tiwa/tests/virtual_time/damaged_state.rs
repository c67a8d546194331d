//! A damaged cache file stops no check-in.

use std::{fs, sync::Arc, time::Duration};

use tiwa_client::{Secret, Vault};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, StoredDevice},
    owner::{check_in, save_text, set_release},
};

#[test]
fn check_in_needs_no_readable_index_and_replaces_a_damaged_checkpoint() {
    run_scenario(12, 1, async |cluster| {
        let StoredDevice { vault, state_path } =
            StoredDevice::create(cluster, &Secret::from_bytes([1; 32]));
        save_text(&vault, "notes", "content").await;
        set_release(&vault, "notes", Duration::from_secs(3600)).await;
        vault.close().await.unwrap();
        for file_name in ["checkpoint", "index"] {
            fs::write(state_path.join(file_name), [0; 4096]).unwrap();
        }
        let vault = Vault::open(&state_path, PASSPHRASE).unwrap();
        assert!(vault.network().is_checkpoint_unreadable());
        let vault = vault.with_dialer(Arc::new(cluster.create_user_dialer()));
        assert_eq!(check_in(&vault).await, ["notes"]);
        let network = Vault::open(&state_path, PASSPHRASE).unwrap().network();
        assert!(network.directory().epoch() > 0 && !network.is_checkpoint_unreadable());
    });
}
