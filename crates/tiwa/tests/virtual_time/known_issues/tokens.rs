//! Operations that need more storage tokens than documented, or get none.

use tiwa_client::vault::{Progress, PutMode};
use tiwa_protocol::directory::Role;
use tokio::sync::Notify;

use super::support::{
    add_tokens, assert_tokens_exhausted, create_source_directory, reclaim_deletion_markers,
    set_issuers,
};
use crate::{cluster::run_scenario, owner::save_text};

#[test]
#[should_panic(expected = "known issue: the removal returned Err(Client(Token(Exhausted")]
fn removal_of_an_interrupted_upload_needs_no_token() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let ((_, vault), path) = (cluster.create_owner(), create_source_directory(cluster));
        add_tokens(cluster, &vault, 1).await;
        assert_tokens_exhausted(vault.put_path("story", &path, PutMode::Create, &|_| {}).await);
        let result = vault.remove("story").await;
        assert!(result.is_ok(), "known issue: the removal returned {result:?}");
    });
}

#[test]
#[should_panic(expected = "known issue: the repeated upload spent 3 tokens")]
fn upload_under_a_removed_name_resumes_after_two_handoffs() {
    run_scenario(12, 1, async |cluster| {
        let ((_, vault), path) = (cluster.create_owner(), create_source_directory(cluster));
        save_text(&vault, "story", "content").await;
        vault.remove("story").await.unwrap();
        set_issuers(cluster, 1).await;
        add_tokens(cluster, &vault, 8).await;
        let chunk_saved = Notify::new();
        let on_progress = |progress: Progress| {
            if progress.completed_bytes > 0 {
                chunk_saved.notify_one();
            }
        };
        tokio::select! {
            result = vault.put_path("story", &path, PutMode::Create, &on_progress) => {
                panic!("the upload ended before its interruption: {result:?}")
            }
            () = chunk_saved.notified() => {}
        }
        assert_eq!(vault.get_token_balance().unwrap().available_count, 7);
        reclaim_deletion_markers(cluster).await;

        vault.put_path("story", &path, PutMode::Create, &|_| {}).await.unwrap();
        vault.close().await.unwrap();
        // The root and the reuse marker take one token each.
        let spent_count = 7 - vault.get_token_balance().unwrap().available_count;
        assert!(spent_count <= 2, "known issue: the repeated upload spent {spent_count} tokens");
    });
}

#[test]
#[should_panic(expected = "known issue: the new record returned Err(Client(Token(")]
fn standby_takes_over_from_an_issuer_without_its_key() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 2).await;
        let (_, vault) = cluster.create_owner();
        add_tokens(cluster, &vault, 4).await;
        save_text(&vault, "first", "content").await;
        let issuer = cluster.list_peers_with_role(Role::Storage)[0];
        cluster.kill_peers(&[issuer]).await;
        std::fs::remove_file(cluster.get_config(issuer).get_issuer_key_path()).unwrap();
        cluster.start_peers(&[issuer]);
        cluster.wait_until_settled().await;
        let result = vault.put("second", vec![1], PutMode::Create).await;
        assert!(result.is_ok(), "known issue: the new record returned {result:?}");
    });
}
