//! A release that fires after a rollback is reported to its owner and to its recipient.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tiwa_client::{
    FeedCursor, Secret, Vault,
    vault::{
        ReleaseState, VaultError,
        inbox::{InboxFile, Mailbox},
        state::StateDirectory,
    },
};
use tiwa_crypto::encoding::{decode, encode};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    interruption::{PASSPHRASE, StoredDevice},
    owner::{save_text, set_release},
};

const SHORT_INTERVAL: Duration = Duration::from_secs(15);

/// Restores every peer from the snapshot, and proves the rollback with the epoch of `vault`.
async fn roll_back_network(cluster: &mut Cluster, vault: &Vault) {
    let indexes = cluster.list_running_peers();
    cluster.kill_peers(&indexes).await;
    indexes.iter().for_each(|&index| cluster.restore_snapshot(index));
    sleep_s(10).await;
    cluster.start_peers(&indexes);
    cluster.wait_until_settled().await;
    let result = vault.get("absent").await;
    assert!(matches!(result, Err(VaultError::Lost { .. })), "{result:?}");
}

/// Waits for the firing of the only release, for longer than a grace period.
async fn wait_for_firing(vault: &Vault) {
    for _ in 0..40 {
        sleep_s(10).await;
        let report = vault.list_releases().await.unwrap();
        if matches!(report.releases[0].state, Ok(ReleaseState::Fired { .. })) {
            return;
        }
    }
    panic!("the release did not fire within 400 s");
}

#[test]
fn second_firing_of_a_name_is_new_and_reaches_a_recipient_whose_feeds_were_closed() {
    run_scenario(12, 1, async |cluster| {
        let seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &seed);
        save_text(&vault, "notes", "first").await;
        cluster.take_snapshot();
        // A new connection then gets an epoch that proves the rollback.
        sleep_s(30).await;
        let vault = vault.with_dialer(Arc::new(cluster.create_user_dialer()));
        let is_firing_new = async || match vault.check_in().await.unwrap().releases[0].state {
            Ok(ReleaseState::Fired { is_new }) => is_new,
            ref state => panic!("expected a firing: {state:?}"),
        };
        set_release(&vault, "notes", SHORT_INTERVAL).await;
        wait_for_firing(&vault).await;
        assert!(is_firing_new().await);
        // The cursor of a recipient that has closed the feeds of periods 0 and 1.
        let cursor: FeedCursor = decode(&encode(&(2u32, BTreeSet::<u8>::new()))).unwrap();
        let mailbox = Mailbox { cursor, envelopes: Vec::new() };
        let (state, _) = StateDirectory::open(&state_path, PASSPHRASE).unwrap();
        let file = InboxFile::from([(vec![vault.get_address()], mailbox)]);
        state.store_cache("inbox", &file).unwrap();
        roll_back_network(cluster, &vault).await;

        let desktop = StoredDevice::create(cluster, &seed).vault.with_consent_handler(|_| true);
        let (_, content) = desktop.open_surviving_record("notes").await.unwrap();
        desktop.read_content(&content).await.unwrap();
        save_text(&desktop, "notes", "second").await;
        set_release(&desktop, "notes", SHORT_INTERVAL).await;
        wait_for_firing(&desktop).await;
        sleep_s(30).await;
        let envelope_count = vault.scan_inbox(&[]).await.unwrap().envelopes.len();
        assert_eq!(
            (is_firing_new().await, is_firing_new().await, envelope_count),
            (true, false, 1)
        );
    });
}
