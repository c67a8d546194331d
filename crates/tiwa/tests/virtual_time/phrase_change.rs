//! Moving to a new recovery phrase, and watching without the seed.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    sync::Arc,
    time::Duration,
};

use tiwa_client::{
    Secret, Vault,
    vault::{Deadline, PutMode, ReleaseState, SeedChangeReport, VaultError, parse_recovery_phrase},
};
use tokio::time::timeout;

use crate::{
    check_in_keys::{list_deadlines, save_release, use_key},
    cluster::{Cluster, run_scenario, sleep_s},
    interruption::{PASSPHRASE, StoredDevice, generate_bytes},
    owner::{check_in, count_received_releases, read_text, save_text, set_release},
    tokens::{add_tokens, set_issuers},
};

const DAY: Duration = Duration::from_secs(86_400);

fn open_device(cluster: &Cluster, state_path: &Path) -> Vault {
    Vault::open(state_path, PASSPHRASE).unwrap().with_dialer(Arc::new(cluster.create_user_dialer()))
}

async fn replace_phrase(mut vault: Vault) -> Result<SeedChangeReport, VaultError> {
    if !vault.has_previous_seed() {
        let next = vault.prepare_seed_change(PASSPHRASE)?;
        vault = Box::pin(vault.switch_seed(&next, &|_| {})).await?;
    }
    Box::pin(vault.finish_seed_change(&|_| {})).await
}

fn read_seed(vault: &Vault) -> Secret {
    parse_recovery_phrase(&vault.get_unconfirmed_phrase().unwrap().unwrap()).unwrap()
}

#[test]
fn interrupted_move_keeps_everything_and_leaves_the_old_phrase_nothing() {
    run_scenario(12, 2, async |cluster| {
        set_issuers(cluster, 1).await;
        let old_seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, state_path } = StoredDevice::create(cluster, &old_seed);
        add_tokens(cluster, &vault, 56).await;
        let (source, photo) = (cluster.root.path().join("case"), generate_bytes(1, 300_000));
        fs::create_dir(&source).unwrap();
        fs::write(source.join("photo"), &photo).unwrap();
        fs::set_permissions(source.join("photo"), fs::Permissions::from_mode(0o700)).unwrap();
        symlink("photo", source.join("link")).unwrap();
        vault.put_path("case", &source, PutMode::Create, &|_| {}).await.unwrap();
        set_release(&vault, "case", DAY).await;
        save_release(&vault, "will", 2 * DAY).await;
        save_text(&vault, "locked", "locked text").await;
        let recipients = [vault.get_address()];
        let plan =
            vault.plan_release("locked", &recipients, Deadline::After(DAY), true).await.unwrap();
        let final_deadline_ms = plan.deadline_ms + 86_400_000;
        let lock = plan.lock(final_deadline_ms).unwrap();
        vault.set_locked_release(&lock, &|_| {}).await.unwrap();
        let key = vault.issue_check_in_key().await.unwrap();
        vault.update_application_data(|value: &mut u8| *value = 7).unwrap();
        let (_, old_case) = vault.open_record("case").await.unwrap();
        let mut earlier = vault.list_releases().await.unwrap();

        let mut interruption_counts = [0, 0];
        for delay_s in (8..).step_by(3) {
            let call = replace_phrase(open_device(cluster, &state_path));
            if let Ok(result) = timeout(Duration::from_secs(delay_s), call).await {
                assert_eq!(result.unwrap().record_count, 3);
                break;
            }
            let vault = open_device(cluster, &state_path);
            interruption_counts[usize::from(vault.has_previous_seed())] += 1;
            assert_eq!(read_text(&vault, "will").await, "confidential text");
            let mut names = Vec::from_iter(
                vault.list_releases().await.unwrap().releases.into_iter().map(|it| it.name),
            );
            names.dedup();
            assert_eq!(names, ["case", "locked", "will"]);
        }
        assert!(interruption_counts.iter().all(|&count| count > 0), "{interruption_counts:?}");

        let moved = open_device(cluster, &state_path);
        assert!(vault.is_wiped() && !moved.has_previous_seed() && !moved.has_next_seed());
        assert!(fs::read_dir(&state_path).unwrap().all(|entry| entry.unwrap().path().is_file()));
        assert_eq!(moved.load_application_data::<u8>().unwrap(), 7);
        save_text(&moved, "later", "it takes a token").await;
        let recovered = cluster.create_stored_device(read_seed(&moved)).1;
        assert_eq!(recovered.list_names().await.unwrap(), ["case", "later", "locked", "will"]);
        let later = recovered.list_releases().await.unwrap();
        assert_eq!(list_deadlines(&later), list_deadlines(&earlier));
        for (old, new) in earlier.releases.drain(..).zip(later.releases) {
            let get_terms =
                |terms: Option<(tiwa_client::Policy, _)>| terms.map(|it| (it.0.interval_ms, it.1));
            assert_eq!((get_terms(old.terms), old.lock), (get_terms(new.terms), new.lock));
        }
        let (copy, (_, content)) =
            (source.with_extension("copy"), recovered.open_record("case").await.unwrap());
        recovered.save_content(&content, &copy, &|_| {}).await.unwrap();
        let [old, new] = [&source, &copy].map(|it| it.join("photo").metadata().unwrap());
        assert_eq!(
            (old.modified().unwrap(), old.permissions()),
            (new.modified().unwrap(), new.permissions())
        );
        assert!(copy.join("link").is_symlink() && fs::read(copy.join("link")).unwrap() == photo);

        let thief = cluster.create_stored_device(old_seed).1;
        assert!(thief.list().await.unwrap().is_empty() && check_in(&thief).await.is_empty());
        for name in ["case", "locked", "will"] {
            assert!(matches!(thief.get(name).await, Err(VaultError::NotFound)));
        }
        let old_chunks =
            thief.save_content(&old_case, &source.with_extension("old"), &|_| {}).await;
        assert!(old_chunks.is_err());
        assert!(matches!(use_key(cluster, &key).await, Err(VaultError::RevokedCheckInKey)));
        assert!(moved.cancel_locked_release("locked", &lock.code, &|_| {}).await.unwrap());
    });
}

#[test]
fn changes_with_the_old_phrase_are_neither_lost_nor_adopted_unseen() {
    run_scenario(12, 1, async |cluster| {
        let old_seed = Secret::from_bytes([1; 32]);
        let StoredDevice { vault, .. } = StoredDevice::create(cluster, &old_seed);
        save_release(&vault, "fired", Duration::from_secs(15)).await;
        save_release(&vault, "will", DAY).await;
        for name in ["cancelled early", "notes"] {
            save_release(&vault, name, DAY).await;
        }
        let thief = cluster.create_stored_device(old_seed).1.with_consent_handler(|_| true);
        read_text(&thief, "will").await;
        set_release(&thief, "will", 300 * DAY).await;
        thief.cancel_release("cancelled early").await.unwrap();
        assert!(matches!(replace_phrase(vault.clone()).await, Err(VaultError::ConsentRequired(_))));
        vault.mark_releases_seen(&vault.list_releases().await.unwrap());
        set_release(&vault, "will", Duration::from_secs(60)).await;

        let next = vault.prepare_seed_change(PASSPHRASE).unwrap();
        let moved = vault.switch_seed(&next, &|_| {}).await.unwrap();
        let cancellation = moved.cancel_release("will").await;
        assert!(matches!(cancellation, Err(VaultError::UnfinishedSeedChange)));
        assert!(matches!(moved.remove("will").await, Err(VaultError::UnfinishedSeedChange)));
        assert_eq!(check_in(&moved).await, ["notes", "will"]);
        assert_eq!(moved.list_reminders().unwrap().len(), 2);
        thief.cancel_release("notes").await.unwrap();
        save_text(&moved, "cancelled early", "owner's edit").await;
        read_text(&thief, "cancelled early").await;
        save_text(&thief, "cancelled early", "other edit").await;
        check_in(&moved).await;

        let report = moved.finish_seed_change(&|_| {}).await.unwrap();
        assert_eq!(report.fired_names, ["fired"]);
        assert_eq!(report.cancelled_names, ["cancelled early", "notes"]);
        assert_eq!(read_text(&moved, "cancelled early").await, "owner's edit");
        assert_eq!(read_text(&moved, &report.conflict_names[0]).await, "other edit");
        assert_eq!(read_text(&moved, "fired").await, "confidential text");
        // Both releases go to the old address, and the moved one fires once, with the new fingerprint.
        sleep_s(70).await;
        let envelopes = moved.scan_inbox(&[]).await.unwrap().envelopes;
        let senders = Vec::from_iter(envelopes.iter().map(|it| it.grant.verify_sender().unwrap()));
        assert!(senders.len() == 2 && senders.contains(&moved.get_fingerprint()));
        let state = moved.check_in().await.unwrap().releases.remove(0).state;
        assert_eq!(state.unwrap(), ReleaseState::Fired { is_new: true });
    });
}

#[test]
fn watcher_counts_only_new_arrivals_and_expires_with_the_settings() {
    run_scenario(12, 1, async |cluster| {
        let ((_, sender), (_, vault)) = (cluster.create_owner(), cluster.create_owner());
        let send_rehearsal = async || {
            sender.rehearse_release(&[vault.get_address()], true).await.unwrap();
            sleep_s(20).await;
        };
        send_rehearsal().await;
        assert_eq!(count_received_releases(&vault).await, 1);
        save_release(&vault, "will", 4 * DAY).await;
        let mut watcher = vault.create_watcher(&[]).unwrap();
        let [reminder] = watcher.reminders[..] else { panic!("expected one deadline") };
        assert_eq!(reminder.deadline_ms - reminder.warning_ms, 86_400_000);
        watcher.scan_feeds().await.unwrap();
        assert_eq!(watcher.get_arrival_count(), 0);
        send_rehearsal().await;
        watcher.scan_feeds().await.unwrap();
        assert_eq!((watcher.get_arrival_count(), count_received_releases(&vault).await), (1, 2));

        let is_expired = watcher.create_expiry_check();
        assert!(!is_expired());
        vault.with_proxy(Some(([198, 19, 0, 1], 9050).into())).store_proxy().unwrap();
        assert!(is_expired());
    });
}
