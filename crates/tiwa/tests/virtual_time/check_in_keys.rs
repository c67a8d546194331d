//! Check-ins while the owner is away: with a check-in key, and with one long postponement.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tiwa_client::{
    Plaintext, Precondition, ReadHint, ReadValue, Vault,
    vault::{CheckInOptions, CheckInWords, ReleaseReport, ReleaseState, VaultError},
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    load::create_client,
    locked_releases::lock_release,
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
};

const INTERVAL: Duration = Duration::from_secs(60);

pub async fn save_release(vault: &Vault, name: &str, interval: Duration) {
    save_text(vault, name, "confidential text").await;
    set_release(vault, name, interval).await;
}

/// Checks in on a machine that has only the key and the network file.
pub async fn use_key(cluster: &Cluster, key: &CheckInWords) -> Result<ReleaseReport, VaultError> {
    let guest = cluster.create_blank_device(&key.derive_guest_seed());
    guest.check_in_with_key(key, CheckInOptions::default(), |_| {}).await
}

/// Returns the deadlines of the releases, all of which must be pending.
pub fn list_deadlines(report: &ReleaseReport) -> Vec<u64> {
    let get_deadline_ms = |state: &_| match *state {
        Ok(ReleaseState::Pending { deadline_ms, .. }) => deadline_ms,
        ref state => panic!("{state:?}"),
    };
    report.releases.iter().map(|release| get_deadline_ms(&release.state)).collect()
}

async fn read_deadlines(vault: &Vault) -> Vec<u64> {
    list_deadlines(&vault.list_releases().await.unwrap())
}

#[test]
fn key_postpones_earlier_later_and_locked_releases_and_reads_nothing() {
    run_scenario(12, 4, async |cluster| {
        let (owner, device) = cluster.create_owner();
        for name in ["earlier-name", "later-name", "locked-name"] {
            save_text(&device, name, "confidential text").await;
        }
        set_release(&device, "earlier-name", INTERVAL).await;
        let key = device.issue_check_in_key().await.unwrap();
        let other_device = cluster.add_device(&owner);
        assert!(other_device.issue_check_in_key().await.unwrap() == key);
        read_text(&other_device, "later-name").await;
        assert_eq!(list_deadlines(&use_key(cluster, &key).await.unwrap()).len(), 1);
        set_release(&other_device, "later-name", INTERVAL).await;
        assert_eq!(list_deadlines(&use_key(cluster, &key).await.unwrap()).len(), 2);
        lock_release(&device, "locked-name", &device, 3600).await;

        for _ in 0..3 {
            let mut promised = list_deadlines(&use_key(cluster, &key).await.unwrap());
            let mut actual = read_deadlines(&device).await;
            promised.sort_unstable();
            actual.sort_unstable();
            assert!(promised.len() == 3 && promised.iter().zip(&actual).all(|(a, b)| a <= b));
            sleep_s(20).await;
        }
        assert_eq!(count_received_releases(&device).await, 0);

        // Everything that a modified client learns is in this record.
        let client = create_client(cluster, 0);
        let list_keys = key.derive_list_keys(&client.network().directory().network_id());
        let read = client.read(&list_keys, ReadHint::None).await.unwrap();
        let ReadValue::Found(Plaintext { name, content }) = read.value else { panic!() };
        let address = tiwa_crypto::encoding::encode(&device.get_address());
        let read_seed = device.list_lock_keys()[0].0.read_key.verifying_key();
        let read_key = tiwa_crypto::encoding::encode(&read_seed);
        for secret in [&b"-name"[..], b"confidential", &address, &read_key] {
            assert!(name.is_empty() && !content.windows(secret.len()).any(|it| it == secret));
        }
        // The owner's next check-in undoes what a holder does to it.
        client.write(&list_keys, None, Precondition::Overwrite(read.version)).await.unwrap();
        assert!(matches!(use_key(cluster, &key).await, Err(VaultError::UnknownCheckInKey)));
        assert_eq!(check_in(&device).await.len(), 3);
        assert_eq!(list_deadlines(&use_key(cluster, &key).await.unwrap()).len(), 3);
        device.cancel_release("earlier-name").await.unwrap();
        assert_eq!(list_deadlines(&use_key(cluster, &key).await.unwrap()).len(), 2);

        sleep_s(75).await;
        let report = use_key(cluster, &key).await.unwrap();
        assert!(
            report.releases.iter().all(|it| matches!(it.state, Ok(ReleaseState::Fired { .. })))
        );
        assert_eq!(count_received_releases(&device).await, 2);
    });
}

#[test]
fn revoked_key_postpones_nothing_even_with_its_saved_delegations() {
    run_scenario(12, 4, async |cluster| {
        let (owner, device) = cluster.create_owner();
        for name in ["kept", "set again"] {
            save_release(&device, name, INTERVAL).await;
        }
        let key = device.issue_check_in_key().await.unwrap();
        check_in(&device).await;
        let delegated_keys = device.list_delegated_keys(&key).await.unwrap();
        device.cancel_release("set again").await.unwrap();
        let earlier_ms = read_deadlines(&device).await[0];

        // The thief checks in throughout, so one check-in follows the rewrite at once.
        let thief = create_client(cluster, 0);
        let send_check_ins = stream::iter(delegated_keys.iter().cycle()).then(async |key| {
            tokio::time::sleep(Duration::from_millis(200)).await;
            key.clone()
        });
        let send_check_ins = send_check_ins
            .for_each_concurrent(None, async |key| drop(thief.check_in_at(key, 0, 0).await));
        let revocation = tokio::select! {
            result = Box::pin(device.revoke_check_in_key()) => result.unwrap(),
            () = send_check_ins => unreachable!(),
        };
        assert!(read_deadlines(&device).await[0] < earlier_ms + 60_000);
        assert!(revocation.had_key && revocation.check_in.key_error.is_none());
        assert!(list_deadlines(&revocation.check_in)[0] > earlier_ms);
        assert!(device.list_external_changes(&revocation.check_in).unwrap().is_empty());
        assert!(!device.revoke_check_in_key().await.unwrap().had_key);
        assert!(matches!(use_key(cluster, &key).await, Err(VaultError::RevokedCheckInKey)));
        set_release(&device, "set again", INTERVAL).await;
        set_release(&device, "kept", INTERVAL).await;
        check_in(&device).await;

        let next_key = device.issue_check_in_key().await.unwrap();
        assert_eq!(list_deadlines(&use_key(cluster, &next_key).await.unwrap()).len(), 2);
        sleep_s(35).await;
        assert_eq!(check_in(&cluster.create_blank_device(&owner.seed)).await.len(), 2);
        sleep_s(35).await;
        let (client, deadlines) = (create_client(cluster, 0), read_deadlines(&device).await);
        assert_eq!(count_received_releases(&device).await, 0);
        while client.get_network_time_ms().await.unwrap() < deadlines[0].max(deadlines[1]) + 15_000
        {
            for key in &delegated_keys {
                let _ = client.check_in_at(key.clone(), 0, 0).await;
            }
            sleep_s(5).await;
        }
        assert_eq!(count_received_releases(&device).await, 2);
    });
}

#[test]
fn check_in_on_any_device_completes_an_interrupted_revocation() {
    run_scenario(12, 1, async |cluster| {
        let (owner, device) = cluster.create_owner();
        save_release(&device, "notes", 60 * INTERVAL).await;
        let key = device.issue_check_in_key().await.unwrap();
        let delegated_key = device.list_delegated_keys(&key).await.unwrap().remove(0);
        let (client, reader) =
            (create_client(cluster, 0), cluster.create_blank_device(&owner.seed));
        // The key's list ends 3 round trips before the release is saved again.
        tokio::select! {
            _ = device.revoke_check_in_key() => panic!("the revocation was not interrupted"),
            () = async { while reader.list_delegated_keys(&key).await.is_ok() {} } => {}
        }
        let (policy, _) = reader.list_releases().await.unwrap().releases.remove(0).terms.unwrap();
        assert_eq!(policy.count_revocations(), 0);

        let report = cluster.add_device(&owner).check_in().await.unwrap();
        assert!(report.key_error.is_none());
        assert!(matches!(use_key(cluster, &key).await, Err(VaultError::RevokedCheckInKey)));
        sleep_s(40).await;
        client.check_in_at(delegated_key, 0, 0).await.unwrap();
        assert_eq!(read_deadlines(&device).await, list_deadlines(&report));
    });
}

#[test]
fn postponement_applies_once_and_never_beyond_a_final_deadline() {
    run_scenario(12, 4, async |cluster| {
        let (_, device) = cluster.create_owner();
        for name in ["locked", "resumed", "shortened"] {
            save_text(&device, name, "text").await;
        }
        let final_deadline_ms =
            lock_release(&device, "locked", &device, 240).await.final_deadline_ms;
        set_release(&device, "resumed", INTERVAL).await;
        set_release(&device, "shortened", INTERVAL).await;
        let client = create_client(cluster, 0);
        let time_ms = client.get_network_time_ms().await.unwrap();
        let postpone = async |until_ms| {
            let options = CheckInOptions { until_ms: Some(until_ms), ..CheckInOptions::default() };
            device.check_in_with(options, |_| {}).await
        };
        assert!(matches!(postpone(time_ms - 60_000).await, Err(VaultError::DeadlinePassed)));
        assert!(matches!(postpone(u64::MAX).await, Err(VaultError::DeadlineTooFar)));

        let until_ms = time_ms + 120_000;
        let deadlines = list_deadlines(&postpone(until_ms).await.unwrap());
        assert!(
            deadlines.iter().all(|it| (until_ms..until_ms + 5000).contains(it)),
            "{deadlines:?}"
        );
        check_in(&device).await;
        assert_eq!(read_deadlines(&device).await, deadlines);
        sleep_s(80).await;
        assert_eq!(count_received_releases(&device).await, 0);
        let resumed = list_deadlines(&device.check_in().await.unwrap());
        let time_ms = client.get_network_time_ms().await.unwrap();
        assert!(resumed.iter().all(|it| it.abs_diff(time_ms + 60_000) < 10_000), "{resumed:?}");

        // A revocation keeps the postponement, and new terms end it.
        let until_ms = time_ms + 30 * 86_400_000;
        postpone(until_ms).await.unwrap();
        set_release(&device, "shortened", 2 * INTERVAL).await;
        device.issue_check_in_key().await.unwrap();
        let deadlines = list_deadlines(&device.revoke_check_in_key().await.unwrap().check_in);
        assert_eq!(deadlines[0], final_deadline_ms);
        assert!((until_ms..until_ms + 700_000).contains(&deadlines[1]));
        assert!(deadlines[2] < time_ms + 200_000);
        sleep_s((final_deadline_ms - time_ms) / 1000 + 15).await;
        assert_eq!(count_received_releases(&device).await, 2);
    });
}
