//! Releases that only their code cancels.

use std::time::Duration;

use tiwa_client::{
    Plaintext, Precondition, ReadHint, ReadValue, Vault,
    vault::{Deadline, LockedPlan, PutMode, ReleaseCode, ReleaseState, VaultError},
};
use tiwa_protocol::{
    directory::Role,
    release::{CheckInKey, Delegation},
};

use crate::{
    cluster::{run_scenario, sleep_s},
    load::create_client,
    owner::{check_in, count_received_releases, save_text},
};

const INTERVAL_S: u64 = 60;

/// Locks `name` with a final deadline `final_delay_s` after the first.
pub async fn lock_release(
    owner: &Vault,
    name: &str,
    recipient: &Vault,
    final_delay_s: u64,
) -> LockedPlan {
    let (recipients, deadline) =
        ([recipient.get_address()], Deadline::After(Duration::from_secs(INTERVAL_S)));
    let plan = owner.plan_release(name, &recipients, deadline, false).await.unwrap();
    let final_deadline_ms = plan.deadline_ms + 1000 * final_delay_s;
    let plan = plan.lock(final_deadline_ms).unwrap();
    owner.set_locked_release(&plan, &|_| {}).await.unwrap();
    owner.build_release_index(|| {}).await.unwrap();
    plan
}

async fn collect_content(recipient: &Vault) -> Vec<u8> {
    let [envelope] = &recipient.scan_inbox(&[]).await.unwrap().envelopes[..] else {
        panic!("expected one release");
    };
    let content = recipient.open_release(envelope).await.unwrap();
    recipient.read_content(&content).await.unwrap()
}

#[test]
fn seized_device_and_phrase_only_postpone_a_locked_release_until_its_final_deadline() {
    run_scenario(12, 4, async |cluster| {
        let ((owner, device), (_, recipient)) = (cluster.create_owner(), cluster.create_owner());
        let evidence = Vec::from_iter((0..3 << 20).map(|_| rand::random::<u8>()));
        device.put("evidence", evidence.clone(), PutMode::Overwrite).await.unwrap();
        let plan = lock_release(&device, "evidence", &recipient, 90).await;

        // A modified client, with every key that the device holds.
        let (client, [(keys, check_in_key)]) =
            (create_client(cluster, 0), <[_; 1]>::try_from(device.list_lock_keys()).unwrap());
        let run_commands = async {
            assert!(!device.cancel_release("evidence").await.unwrap());
            save_text(&device, "evidence", "I am safe").await;
            device.remove("evidence").await.unwrap();
            device.delete_unused_chunks(&|_| {}).await.unwrap();
            let recovered = cluster.add_device(&owner);
            let [release] = &recovered.list_releases().await.unwrap().releases[..] else {
                panic!()
            };
            assert!(release.terms.is_none());
            assert_eq!(release.lock.unwrap().final_deadline_ms, plan.final_deadline_ms);
        };
        let send_forgeries = async {
            let header = client.read(&keys, ReadHint::HeaderOnly).await.unwrap();
            assert!(header.release.unwrap().note.is_none());
            assert!(
                !client
                    .read(&keys, ReadHint::None)
                    .await
                    .is_ok_and(|it| matches!(it.value, ReadValue::Found(_)))
            );
            let forgery = Plaintext { name: "evidence".to_owned(), content: b"I am safe".to_vec() };
            let owner_key = check_in_key.sign_check_in(0).owner_key;
            let forged = Delegation::sign(&keys.read_key, keys.read_key.verifying_key(), u64::MAX);
            let forged = CheckInKey::for_delegate(keys.read_key.clone(), owner_key, forged);
            let precondition = Precondition::NotNewerThan(header.version);
            let (overwrite, deletion, forged_check_in) = tokio::join!(
                client.write(&keys, Some(forgery), precondition),
                client.write(&keys, None, precondition),
                client.check_in_at(forged, 0, 0)
            );
            assert!(forged_check_in.is_err());
            // A forged owner key names another record, which members save if they hold its shard too.
            for saved in [overwrite, deletion].into_iter().flatten() {
                assert_ne!(saved.proof.commit.proposal.record_id(), keys.record_id());
            }
            let later_header = client.read(&keys, ReadHint::HeaderOnly).await.unwrap();
            assert_eq!(later_header.version, header.version);
        };
        let postpone = async {
            let mut postponed_ms = 0;
            while let Ok(completed) = client.check_in_at(check_in_key.clone(), 0, 0).await {
                postponed_ms = completed.saved.check_in.time_ms + plan.terms.interval_ms();
                let time_ms = client.get_network_time_ms().await.unwrap();
                assert!(time_ms < plan.final_deadline_ms + 10_000, "the release has not fired");
                sleep_s(3).await;
            }
            postponed_ms
        };
        let ((), (), postponed_ms) = tokio::join!(run_commands, send_forgeries, postpone);
        assert_eq!(postponed_ms, plan.final_deadline_ms);
        assert!(client.get_network_time_ms().await.unwrap() >= plan.final_deadline_ms);
        sleep_s(10).await;
        assert!(collect_content(&recipient).await == evidence);
        for is_new in [true, false] {
            let report = device.check_in().await.unwrap();
            assert_eq!(*report.releases[0].state.as_ref().unwrap(), ReleaseState::Fired { is_new });
        }
        let late = device.cancel_locked_release("evidence", &plan.code, &|_| {}).await;
        assert!(matches!(late, Err(VaultError::Fired)));
    });
}

#[test]
fn code_moves_the_final_deadline_and_cancels_from_another_identity() {
    run_scenario(12, 4, async |cluster| {
        let ((owner, device), (_, recipient)) = (cluster.create_owner(), cluster.create_owner());
        save_text(&device, "notes", "text").await;
        let plan = lock_release(&device, "notes", &recipient, 0).await;
        let other_code = ReleaseCode::parse(&("abandon ".repeat(11) + "about")).unwrap();
        let unknown = device.cancel_locked_release("notes", &other_code, &|_| {}).await;
        assert!(matches!(unknown, Err(VaultError::UnknownReleaseCode)));
        let misnamed = device.cancel_locked_release("other", &plan.code, &|_| {}).await;
        assert!(matches!(misnamed, Err(VaultError::ReleaseCodeOfOtherName)));
        let earlier =
            device.extend_locked_release("notes", &plan.code, plan.final_deadline_ms - 1).await;
        assert!(matches!(earlier, Err(VaultError::FinalDeadlineTooEarly)));

        let second_device = cluster.add_device(&owner);
        let final_deadline_ms = plan.final_deadline_ms + 3_600_000;
        second_device.extend_locked_release("notes", &plan.code, final_deadline_ms).await.unwrap();
        for vault in [&device, &cluster.create_blank_device(&owner.seed), &device] {
            sleep_s(INTERVAL_S / 2).await;
            assert_eq!(check_in(vault).await, ["notes"]);
        }
        assert!(recipient.cancel_locked_release("notes", &plan.code, &|_| {}).await.unwrap());
        for expected in [&["notes"][..], &[]] {
            let report = device.check_in().await.unwrap();
            assert!(report.releases.is_empty());
            assert_eq!(report.cancelled_locks, expected);
        }
        sleep_s(2 * INTERVAL_S).await;
        assert_eq!(count_received_releases(&recipient).await, 0);
    });
}

#[test]
fn check_in_on_a_locked_release_survives_the_replacement_of_every_peer() {
    run_scenario(12, 1, async |cluster| {
        let (_, device) = cluster.create_owner();
        save_text(&device, "notes", "text").await;
        let plan = device
            .plan_release(
                "notes",
                &[device.get_address()],
                Deadline::After(Duration::from_secs(3600)),
                true,
            )
            .await
            .unwrap();
        let final_deadline_ms = plan.deadline_ms + 86_400_000;
        device.set_locked_release(&plan.lock(final_deadline_ms).unwrap(), &|_| {}).await.unwrap();
        sleep_s(60).await;
        let get_deadline_ms = |state: &Result<ReleaseState, VaultError>| match state {
            Ok(ReleaseState::Pending { deadline_ms, .. }) => *deadline_ms,
            state => panic!("{state:?}"),
        };
        let postponed_ms = get_deadline_ms(&device.check_in().await.unwrap().releases[0].state);
        let stable_index = cluster.list_peers_with_role(Role::Guard)[0];
        cluster.list_stable_address(stable_index).await;
        cluster.replace_all_peers(stable_index).await;
        assert_eq!(
            get_deadline_ms(&device.list_releases().await.unwrap().releases[0].state),
            postponed_ms
        );
    });
}
