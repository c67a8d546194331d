//! A name stays editable after its release has fired.

use std::time::Duration;

use tiwa_client::{
    Vault,
    vault::{PutMode, ReleaseState, VaultError},
};

use crate::{
    check_in_keys::{list_deadlines, save_release, use_key},
    cluster::{run_scenario, sleep_s},
    interruption::{force_handoffs, generate_bytes},
    owner::{read_text, save_text, set_release},
};

const NAME: &str = "story";
const INTERVAL: Duration = Duration::from_secs(30);

async fn collect_contents(recipient: &Vault) -> Vec<Vec<u8>> {
    let mut contents = Vec::new();
    for envelope in &recipient.scan_inbox(&[]).await.unwrap().envelopes {
        let content = recipient.open_release(envelope).await.unwrap();
        contents.push(recipient.read_content(&content).await.unwrap());
    }
    contents
}

async fn list_check_in_states(vault: &Vault) -> Vec<ReleaseState> {
    let report = vault.check_in().await.unwrap();
    assert!(report.is_complete() && vault.list_external_changes(&report).unwrap().is_empty());
    report.releases.into_iter().map(|release| release.state.unwrap()).collect()
}

#[test]
fn every_device_edits_a_fired_name_and_recipients_keep_the_fired_version() {
    run_scenario(12, 4, async |cluster| {
        let ((owner, laptop), fired) = (cluster.create_owner(), generate_bytes(1, 3 << 20));
        laptop.put(NAME, fired.clone(), PutMode::Create).await.unwrap();
        set_release(&laptop, NAME, INTERVAL).await;
        let desktop = cluster.add_device(&owner);
        desktop.mark_releases_seen(&desktop.list_releases().await.unwrap());
        sleep_s(45).await;
        assert!(matches!(laptop.remove(NAME).await, Err(VaultError::Fired)));

        // The first edit shares most chunks with the fired version, and the second shares none.
        let edited = [&fired[..], b"appendix"].concat();
        let info = laptop.put(NAME, edited.clone(), PutMode::Overwrite).await.unwrap();
        assert!(!info.has_release && laptop.take_continued_names() == [NAME]);
        assert!(cluster.create_blank_device(&owner.seed).get(NAME).await.unwrap().1 == edited);
        save_text(&laptop, NAME, "second edit").await;
        laptop.delete_unused_chunks(&|_| {}).await.unwrap();
        assert!(laptop.take_continued_names().is_empty());

        // No device takes the firing for a cancellation, and each reports it once.
        for device in [&laptop, &desktop, &cluster.add_device(&owner)] {
            for is_new in [true, false] {
                assert_eq!(list_check_in_states(device).await, [ReleaseState::Fired { is_new }]);
            }
        }
        let unread = desktop.put(NAME, b"unread".to_vec(), PutMode::Overwrite).await;
        assert!(matches!(unread, Err(VaultError::UnseenVersion)));
        assert_eq!(read_text(&desktop, NAME).await, "second edit");
        assert_eq!(desktop.list_names().await.unwrap(), [NAME]);

        desktop.remove(NAME).await.unwrap();
        force_handoffs(cluster, 3).await;
        let recovered = cluster.add_device(&owner);
        assert!(matches!(recovered.get(NAME).await, Err(VaultError::NotFound)));
        assert!(recovered.list_names().await.unwrap().is_empty());
        save_text(&recovered, NAME, "new record").await;
        assert_eq!(read_text(&laptop, NAME).await, "new record");
        assert!(collect_contents(&laptop).await == [fired]);
    });
}

#[test]
fn fired_name_takes_a_second_release_that_every_device_and_the_key_postpone() {
    run_scenario(12, 4, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_release(&laptop, NAME, INTERVAL).await;
        let (key, desktop) =
            (laptop.issue_check_in_key().await.unwrap(), cluster.add_device(&owner));
        sleep_s(45).await;
        read_text(&desktop, NAME).await;
        assert_eq!(list_check_in_states(&desktop).await, [ReleaseState::Fired { is_new: true }]);

        // Of two first edits, one is saved and the other conflicts.
        let results = tokio::join!(
            laptop.put(NAME, b"second".to_vec(), PutMode::Overwrite),
            desktop.put(NAME, b"other".to_vec(), PutMode::Overwrite),
        );
        let (winner, expected) = match results {
            (Ok(_), Err(_)) => (&laptop, "second"),
            (Err(_), Ok(_)) => (&desktop, "other"),
            results => panic!("{results:?}"),
        };
        assert_eq!(read_text(&cluster.add_device(&owner), NAME).await, expected);
        set_release(winner, NAME, 2 * INTERVAL).await;
        for device in [&desktop, &laptop, &cluster.create_blank_device(&owner.seed)] {
            let states = list_check_in_states(device).await;
            assert!(matches!(states[0], ReleaseState::Pending { .. }), "{states:?}");
        }
        for _ in 0..2 {
            sleep_s(30).await;
            assert_eq!(list_deadlines(&use_key(cluster, &key).await.unwrap()).len(), 1);
        }
        assert_eq!(collect_contents(&laptop).await.len(), 1);
        sleep_s(75).await;
        save_text(winner, NAME, "third").await;
        assert_eq!(read_text(&cluster.add_device(&owner), NAME).await, "third");
        assert_eq!(
            collect_contents(&laptop).await,
            [&b"confidential text"[..], expected.as_bytes()]
        );
    });
}
