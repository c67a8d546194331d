//! The groups restart a directory that has lost 5 of its 13 authorities.

use tiwa_protocol::directory::{Directory, GroupVotes, RecoveryProposal, Role};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    owner::{read_text, save_text},
};

/// Returns the recovery epoch, and the epoch from which it applies.
async fn recover_directory(cluster: &mut Cluster) -> (Directory, u64) {
    let survivors = cluster.find_peers(|status| status.is_authority);
    for &index in &survivors {
        cluster.get_config(index).stop_voting(0).unwrap();
    }
    sleep_s(2).await;
    let reports = survivors.iter().map(|&index| cluster.get_config(index).read_authority_report());
    let reports = reports.collect::<Option<_>>().unwrap();
    cluster.kill_peers(&survivors[..1]).await;
    cluster.start_peers(&survivors[..1]);

    let (operator, genesis) = (cluster.create_operator(), cluster.genesis.verify().unwrap());
    let latest =
        operator.fetch_peer_tables(&genesis, &cluster.fetch_directory().await).await.unwrap();
    let proposal = RecoveryProposal::new(&latest, reports).unwrap();
    let mut recovery = proposal.verify(&genesis, &latest).unwrap();
    assert_eq!(recovery.plan.tolerated_fault_count, 3);
    let [_, recovered] = [(); 2].map(|()| {
        let cast_vote = |key| GroupVotes::default().cast_vote(&recovery, key).unwrap();
        let votes: Vec<_> =
            cluster.group_keys.iter().map(|key| (key.verifying_key(), cast_vote(key))).collect();
        recovery.add_votes(&votes).unwrap()
    });
    operator.submit_recovery(recovered.clone().unwrap(), recovery.anchor_epoch).await.unwrap();
    (recovered.unwrap(), recovery.anchor_epoch)
}

#[test]
fn recovery_repairs_every_shard_and_old_authorities_join_the_new_log() {
    run_scenario(18, 8, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        let names = Vec::from_iter((0..8).map(|index| format!("record-{index}")));
        for name in &names {
            save_text(&vault, name, name).await;
        }
        let find_authorities =
            |role| cluster.find_peers(|it| it.is_authority && it.role == Some(role));
        let lost =
            [&find_authorities(Role::Guard)[..1], &find_authorities(Role::Storage)[..4]].concat();
        cluster.kill_peers(&lost).await;
        let is_alerted = || cluster.find_peers(|status| !status.is_directory_stalled).is_empty();
        assert!(!is_alerted());
        cluster.wait_until("every peer reports the stall", is_alerted).await;

        let (recovered, anchor_epoch) = recover_directory(cluster).await;
        cluster.wait_until_settled().await;
        assert!(cluster.find_peers(|status| status.is_directory_stalled).is_empty());
        for device in [&vault, &cluster.create_blank_device(&owner.seed)] {
            for name in &names {
                assert_eq!(&read_text(device, name).await, name);
            }
        }
        cluster.start_peers(&lost);
        cluster.wait_until_settled().await;
        assert_eq!(cluster.find_peers(|status| status.recovery_count == 1).len(), 18);
        save_text(&vault, "later", "content").await;

        let operator = cluster.create_operator();
        operator.submit_recovery(recovered.clone(), anchor_epoch).await.unwrap();
        let mut stopped = cluster.list_running_peers();
        let survivor = cluster.find_peers(|it| it.is_authority).into_iter().find(|&index| {
            recovered.get_authorities().contains(cluster.get_status(index).peer_id.unwrap())
        });
        stopped.retain(|&index| Some(index) != survivor);
        cluster.kill_peers(&stopped).await;
        sleep_s(2).await;
        let result = operator.submit_recovery(recovered, anchor_epoch).await;
        assert!(result.is_err(), "an earlier recovery does not end a new stall");
    });
}

#[test]
fn former_reporters_vote_after_their_data_is_restored_from_before_the_recovery() {
    run_scenario(13, 1, async |cluster| {
        let peers = cluster.list_running_peers();
        cluster.take_snapshot();
        cluster.kill_peers(&peers[..5]).await;
        sleep_s(5).await;
        recover_directory(cluster).await;
        sleep_s(2).await;

        cluster.kill_peers(&peers[5..]).await;
        peers.iter().for_each(|&index| cluster.restore_snapshot(index));
        cluster.start_peers(&peers);
        cluster.wait_until_settled().await;
        let voters = cluster.find_peers(|it| it.recovery_count == 0 && !it.has_stopped_voting);
        assert_eq!(voters, peers);
    });
}

#[test]
fn authority_that_cannot_write_its_report_keeps_running() {
    /// `PATH_MAX` then allows the stop's file, but not the longer name of a temporary file.
    const DIRECTORY_PATH_BYTES: usize = 4075;
    run_scenario(12, 1, async |cluster| {
        let seed_path = cluster.get_config(0).seed_file;
        cluster.kill_peers(&[0]).await;
        let mut directory = seed_path.with_file_name("keys");
        while directory.as_os_str().len() + 250 < DIRECTORY_PATH_BYTES {
            directory.push("a".repeat(200));
        }
        directory.push("b".repeat(DIRECTORY_PATH_BYTES - directory.as_os_str().len() - 1));
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::rename(&seed_path, directory.join("peer.seed")).unwrap();
        let config_path = seed_path.with_file_name("peer.toml");
        let text = std::fs::read_to_string(&config_path).unwrap();
        let setting = format!("{:?}", directory.join("peer.seed"));
        std::fs::write(config_path, text.replace("\"peer.seed\"", &setting)).unwrap();
        std::fs::write(directory.join("voting-stopped"), "1").unwrap();

        cluster.start_peers(&[0]);
        sleep_s(3).await;
        let has_stopped_voting = cluster.get_status(0).has_stopped_voting;
        // This fails if the peer has exited.
        cluster.kill_peers(&[0]).await;
        assert!(has_stopped_voting && cluster.get_config(0).read_authority_report().is_none());
    });
}
