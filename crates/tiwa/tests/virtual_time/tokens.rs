//! The storage tokens that operations spend, and the issuers that supply them.

use std::path::PathBuf;

use tiwa_client::{
    Client, ClientError, Invitation, Plaintext, Precondition, RecordKeys, TokenError, Vault,
    vault::{Progress, PutMode, RecordInfo, VaultError},
};
use tiwa_protocol::{
    directory::{GroupId, ParameterChange, Role},
    token::IssuerFault,
};
use tokio::{sync::Notify, time::Instant};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::save_text,
};

/// Runs two handoffs of the cluster's only shard.
async fn reclaim_deletion_markers(cluster: &mut Cluster) {
    for _ in 0..2 {
        let member = &cluster.list_peers_with_role(Role::Storage)[8..];
        cluster.kill_peers(member).await;
        cluster.start_peers(member);
        cluster.wait_until_settled().await;
        sleep_s(1).await;
    }
}

/// Makes the first `issuer_count` storage peers issuers. New records then need tokens.
pub async fn set_issuers(cluster: &Cluster, issuer_count: usize) {
    let indexes = cluster.list_peers_with_role(Role::Storage).into_iter().take(issuer_count);
    let issuers = indexes.map(|index| cluster.get_config(index).export_issuer().unwrap());
    cluster.decide_change(|_| ParameterChange::SetIssuers(issuers.collect())).await;
    cluster.wait_until_settled().await;
}

pub async fn add_tokens(cluster: &Cluster, vault: &Vault, token_count: u32) {
    let (network_id, key) = (cluster.genesis.genesis.compute_network_id(), &cluster.group_keys[0]);
    let invitation = Invitation::sign(network_id, GroupId(0), token_count, rand::random(), key);
    vault.add_invitation(&invitation.to_code()).unwrap();
    let mut balance = vault.refill_tokens().await.unwrap();
    if !balance.is_required {
        // A connected device learns of a decision with its guard's next push, within a second.
        sleep_s(1).await;
        balance = vault.refill_tokens().await.unwrap();
    }
    assert_eq!(balance.available_count, token_count as usize);
}

#[track_caller]
fn assert_tokens_exhausted(result: Result<RecordInfo, VaultError>) {
    assert!(
        matches!(result, Err(VaultError::Client(ClientError::Token(TokenError::Exhausted(0))))),
        "{result:?}"
    );
}

/// Returns a directory whose upload has one chunk.
fn create_source_directory(cluster: &Cluster) -> PathBuf {
    let path = cluster.root.path().join("archive");
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("memo.txt"), crate::interruption::generate_bytes(1, 40_000)).unwrap();
    path
}

#[test]
fn removal_of_an_interrupted_upload_needs_no_token() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let ((_, vault), path) = (cluster.create_owner(), create_source_directory(cluster));
        add_tokens(cluster, &vault, 1).await;
        assert_tokens_exhausted(vault.put_path("story", &path, PutMode::Create, &|_| {}).await);
        let result = vault.remove("story").await;
        assert!(result.is_ok(), "the removal returned {result:?}");
    });
}

#[test]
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
        // At most the root and a catalog page take one token each.
        let spent_count = 7 - vault.get_token_balance().unwrap().available_count;
        assert!(spent_count <= 2, "the repeated upload spent {spent_count} tokens");
    });
}

#[test]
fn new_name_takes_2_tokens_after_another_device_has_added_one() {
    run_scenario(12, 1, async |cluster| {
        let (owner, laptop) = cluster.create_owner();
        save_text(&laptop, "first", "content").await;
        set_issuers(cluster, 1).await;
        let desktop = cluster.add_device(&owner);
        add_tokens(cluster, &desktop, 2).await;
        save_text(&desktop, "second", "content").await;
        assert_eq!(laptop.list_names().await.unwrap(), ["first", "second"]);
    });
}

#[test]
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
        assert!(result.is_ok(), "the new record returned {result:?}");
        let get_fault = || cluster.get_status(issuer).issuer_fault;
        assert_eq!(get_fault(), Some(IssuerFault::UnreadableKey));
        let listing = cluster.get_config(issuer).export_issuer().unwrap();
        let has_wrong_key = || get_fault() == Some(IssuerFault::WrongKey);
        cluster.wait_until("the issuer reports its new key", has_wrong_key).await;
        cluster.decide_change(|_| ParameterChange::SetIssuers(vec![listing])).await;
        cluster.wait_until("the issuer has no fault", || get_fault().is_none()).await;
        add_tokens(cluster, &cluster.create_owner().1, 1).await;
    });
}

#[test]
fn refill_continues_after_a_refused_invitation() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let ((_, vault), network_id) =
            (cluster.create_owner(), cluster.genesis.genesis.compute_network_id());
        let add_invalid_invitation = || {
            let other_key = &cluster.group_keys[1];
            let invitation = Invitation::sign(network_id, GroupId(0), 5, rand::random(), other_key);
            vault.add_invitation(&invitation.to_code()).unwrap();
        };
        add_invalid_invitation();
        add_tokens(cluster, &vault, 2).await;
        add_invalid_invitation();
        let error = vault.refill_tokens().await.unwrap_err();
        assert!(matches!(
            error,
            VaultError::Client(ClientError::Token(TokenError::InvalidInvitation))
        ));
    });
}

#[test]
fn standby_replaces_a_dead_first_issuer_and_stays_first() {
    run_scenario(13, 1, async |cluster| {
        set_issuers(cluster, 2).await;
        let issuers = cluster.fetch_directory().await.issuers().to_vec();
        let first = &cluster.list_peers_with_role(Role::Storage)[..1];
        cluster.kill_peers(first).await;
        sleep_s(45).await;
        let (_, vault) = cluster.create_owner();
        add_tokens(cluster, &vault, 2).await;

        cluster.start_peers(first);
        cluster.wait_until_settled().await;
        assert!(cluster.fetch_directory().await.issuers().iter().eq(issuers.iter().rev()));
        save_text(&vault, "notes", "content").await;
    });
}

/// Returns an owner who has saved one name, and had `token_count` tokens before that.
async fn stop_issuer_during_stall(cluster: &mut Cluster, token_count: u32) -> Vault {
    set_issuers(cluster, 2).await;
    let (_, vault) = cluster.create_owner();
    add_tokens(cluster, &vault, token_count).await;
    let members = cluster.list_peers_with_role(Role::Storage);
    members[2..7].iter().for_each(|&index| cluster.get_config(index).stop_voting(0).unwrap());
    sleep_s(2).await;
    save_text(&vault, "first", "content").await;
    cluster.kill_peers(&members[..1]).await;
    save_text(&vault, "first", "overwritten").await;
    vault
}

#[test]
fn standby_replaces_a_dead_issuer_while_the_directory_is_stalled() {
    run_scenario(12, 1, async |cluster| {
        let vault = stop_issuer_during_stall(cluster, 8).await;
        vault.put("second", b"content".to_vec(), PutMode::Create).await.unwrap();
    });
}

#[test]
fn stopped_issuer_delays_one_save_by_under_10_s_while_the_directory_is_stalled() {
    run_scenario(12, 1, async |cluster| {
        let vault = stop_issuer_during_stall(cluster, 32).await;
        for index in 0..6 {
            let started_at = Instant::now();
            save_text(&vault, &format!("record-{index}"), "content").await;
            let elapsed = started_at.elapsed();
            assert!(elapsed.as_secs() < 10, "record {index} took {elapsed:?} of virtual time");
        }
        // Only the first save that meets the stopped issuer offers it vouchers.
        // The 7 names and their catalog page take 8 tokens.
        let lost_count = 32 - 8 - vault.get_token_balance().unwrap().available_count;
        assert!((1..=2).contains(&lost_count), "{lost_count} vouchers were lost");
    });
}

#[test]
fn refill_of_1000_tokens_fits_the_thin_links_of_an_issuer() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 2).await;
        let ((_, vault), started_at) = (cluster.create_owner(), Instant::now());
        add_tokens(cluster, &vault, 1000).await;
        println!("the refill took {:?} of virtual time", started_at.elapsed());
    });
}

#[test]
fn stopped_issuer_delays_no_save_by_10_s() {
    run_scenario(13, 1, async |cluster| {
        set_issuers(cluster, 2).await;
        let (_, vault) = cluster.create_owner();
        add_tokens(cluster, &vault, 32).await;
        save_text(&vault, "first", "content").await;
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Storage)[..1]).await;
        for index in 0..8 {
            let started_at = Instant::now();
            save_text(&vault, &format!("record-{index}"), "content").await;
            let elapsed = started_at.elapsed();
            println!("record {index} took {elapsed:?} of virtual time");
            assert!(elapsed.as_secs() < 10);
        }
    });
}

#[test]
fn overwrite_without_a_known_version_succeeds_although_the_issuer_is_down() {
    run_scenario(12, 1, async |cluster| {
        set_issuers(cluster, 1).await;
        let (owner, vault) = cluster.create_owner();
        let client = Client::new(vault.network(), &owner.seed);
        let (network_id, key) =
            (cluster.genesis.genesis.compute_network_id(), &cluster.group_keys[0]);
        client
            .add_invitation(&Invitation::sign(network_id, GroupId(0), 3, rand::random(), key))
            .unwrap();
        client.refill_tokens(3).await.unwrap();
        let write_record = async |record_index| {
            let keys = RecordKeys::derive(&owner.seed, &network_id, record_index);
            let plaintext = Plaintext { name: String::new(), content: Vec::new() };
            Box::pin(client.write(&keys, Some(plaintext), Precondition::Overwrite(None))).await
        };
        write_record(0).await.unwrap().wait_for_all_receipts().await;
        cluster.kill_peers(&cluster.list_peers_with_role(Role::Storage)[..1]).await;
        assert!(write_record(0).await.unwrap().version().sequence() >= 2);
        let result = write_record(1).await;
        assert!(
            matches!(result, Err(ClientError::Token(TokenError::IssuerUnavailable))),
            "{result:?}"
        );
    });
}
