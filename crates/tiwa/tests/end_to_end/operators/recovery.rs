//! The groups restart a stalled directory with the commands of their guide.

use std::time::Instant;

use super::{
    founding::Partners,
    machine::{Machine, wait_until},
    tokens::Device,
};
use crate::command_line::support::CommandAssertions;

/// Group and peer indexes: the 3 guards but one, and 3 of the 10 storage peers.
fn select_lost_peers(partners: &Partners) -> Vec<(usize, usize)> {
    let (mut guards, mut storage_peers) = (Vec::new(), Vec::new());
    for (group_index, group) in partners.groups.iter().enumerate() {
        for (peer_index, peer) in group.peers.iter().enumerate() {
            let is_guard = peer.build_command("tiwa peer status").expect_json(0)["role"] == "guard";
            if is_guard { &mut guards } else { &mut storage_peers }.push((group_index, peer_index));
        }
    }
    [&guards[..2], &storage_peers[..3]].concat()
}

impl Partners {
    pub fn recover_from_loss_of_5_authorities(&mut self, device: &Device) {
        let lost_peers = select_lost_peers(self);
        let build_stop = |peer: &Machine| peer.follow_guide("tiwa peer stop-voting");
        build_stop(&self.groups[0].peers[0]).expect_error(1, "needs no recovery");
        lost_peers.iter().for_each(|&(group, peer)| self.groups[group].peers[peer].stop_peer());
        let stopped_at = Instant::now();
        assert_eq!(self.get_status()["state"], "stalled");

        for (group_index, group) in self.groups.iter().enumerate() {
            let peers = group.peers.iter().enumerate();
            for (_, peer) in peers.filter(|&(index, _)| !lost_peers.contains(&(group_index, index)))
            {
                let get_status = || peer.build_command("tiwa peer status").expect_json(0);
                wait_until(|| get_status()["is_directory_stalled"] == true);
                build_stop(peer).expect_json(0);
                peer.submit_file("report.toml", &self.coordinator, "reports");
            }
        }
        let proposal = self.coordinator.follow_guide("tiwa network recover").expect_json(0);
        assert_eq!(proposal["tolerated_fault_count"], 3);
        for expected_state in ["voting", "recovered"] {
            for administrator in self.groups[..5].iter().map(|group| &group.administrator) {
                self.coordinator.send_file("recovery.toml", administrator, "recovery.toml");
                administrator.follow_guide("tiwa group sign recovery.toml").expect_json(0);
                administrator.submit_file(
                    "signature.toml",
                    &self.coordinator,
                    "recovery-signatures",
                );
            }
            let result =
                self.coordinator.follow_guide("tiwa network submit recovery.toml").expect_json(0);
            assert_eq!(result["state"], expected_state);
        }
        println!("the directory was restored in {:.1?}", stopped_at.elapsed());
        // The handoffs start once the log has removed the lost peers.
        wait_until(|| {
            device.build_command("get third").output().unwrap().stdout == b"test passphrase"
        });

        self.sign_change("abandon-shards 0 1 2 3");
        lost_peers.iter().for_each(|&(group, peer)| self.groups[group].peers[peer].start_peer());
        let (group_index, peer_index) = lost_peers[0];
        let group = &self.groups[group_index];
        let mut command = group.administrator.follow_guide("tiwa group set-addresses");
        command.env("ADDRESSES", &group.peers[peer_index].name).expect_json(0);
        wait_until(|| self.get_status()["authority_count"] == 13);
        // The returning peers' handoffs have ended the configurations that the groups signed.
        let build_submission = || self.coordinator.follow_guide("tiwa network submit");
        self.coordinator.follow_guide("tiwa network status --wait").expect_json(0);
        build_submission().expect_error(1, "no longer wait for missing members");
        self.sign_change("abandon-shards 0");
        build_submission().expect_error(1, "no longer wait for missing members");
        build_submission().arg("--force").expect_json(0);
        build_submission().expect_json(0);
        self.decide_change("checkpoint");
        let status = self.coordinator.follow_guide("tiwa network status --wait").expect_json(0);
        let fields = ["stable_address_count", "abandoned_shard_count", "changes_since_checkpoint"];
        assert_eq!(fields.map(|field| &status[field]), [1, 1, 0]);
        let records = device.build_command("ls").expect_json(0)["records"].take();
        assert!(records.as_array().unwrap().iter().map(|it| it["loss"].is_null()).eq([true; 2]));
    }
}
