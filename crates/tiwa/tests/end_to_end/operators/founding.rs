//! Founds a network by exchanging files.

use std::fs;

use tiwa::cluster::allocate_loopback_addresses;

use super::machine::Machine;
use crate::command_line::support::CommandAssertions;

const GROUP_COUNT: usize = 6;
/// 3 guards, and one storage peer more than a committee.
const FOUNDING_PEER_COUNT: usize = 13;

pub struct PartnerGroup {
    /// Holds the group's key.
    pub administrator: Machine,
    pub peers: Vec<Machine>,
}

pub struct Partners {
    pub coordinator: Machine,
    pub groups: Vec<PartnerGroup>,
}

impl Partners {
    /// Follows the guide until the coordinator has every profile.
    pub fn export_profiles() -> Self {
        Self::export_profiles_of(FOUNDING_PEER_COUNT)
    }

    pub fn export_profiles_of(peer_count: usize) -> Self {
        let coordinator = Machine::new("coordinator");
        let addresses = allocate_loopback_addresses(peer_count).unwrap();
        let create_group = |index| {
            let administrator = Machine::new(format!("Gr\u{1ecd}up {index}"));
            let addresses = addresses.iter().skip(index).step_by(GROUP_COUNT);
            let peers: Vec<_> = addresses.map(|address| Machine::new(address.listen)).collect();
            for peer in &peers {
                let mut command = peer.follow_guide("tiwa peer init --founding");
                command.args(["--listen", &peer.name]).expect_json(0);
                peer.submit_file("join-request.toml", &administrator, "requests");
            }
            administrator.follow_guide("tiwa group init").expect_json(0);
            administrator.follow_guide("tiwa group export").expect_json(0);
            administrator.submit_file("profile.toml", &coordinator, "profiles");
            PartnerGroup { administrator, peers }
        };
        Self { groups: (0..GROUP_COUNT).map(create_group).collect(), coordinator }
    }

    pub fn distribute_draft(&self) {
        // Every restart hands off most shards, so the test plans for few.
        self.coordinator.follow_guide("tiwa network draft").env("PEER_COUNT", "1").expect_json(0);
        for group in &self.groups {
            self.coordinator.send_file("draft.toml", &group.administrator, "draft.toml");
        }
    }

    pub fn complete_founding(&self) {
        for PartnerGroup { administrator, .. } in &self.groups {
            administrator.follow_guide("tiwa group sign draft.toml").expect_json(0);
            administrator.submit_file("signature.toml", &self.coordinator, "signatures");
        }
        self.coordinator.follow_guide("tiwa network found").expect_json(0);
        for group in &self.groups {
            self.coordinator.send_file("network.toml", &group.administrator, "network.toml");
            for peer in &group.peers {
                self.coordinator.send_file("network.toml", peer, "network.toml");
                peer.follow_guide("tiwa peer join --network").expect_json(0);
            }
        }
    }
}

#[test]
fn group_signs_no_draft_that_the_coordinator_has_altered() {
    let partners = Partners::export_profiles();
    let (coordinator, group) = (&partners.coordinator, &partners.groups[0]);
    let build_signing = || group.administrator.follow_guide("tiwa group sign draft.toml");
    partners.distribute_draft();
    group.administrator.edit_file("draft.toml", "\"guard\"", "\"storage\"");
    build_signing().expect_error(1, "the draft was modified");

    let profile_name = format!("profiles/{}.toml", group.administrator.name);
    coordinator.edit_file(&profile_name, &group.peers[0].name, "127.0.0.2:7400");
    partners.distribute_draft();
    build_signing().expect_error(1, "this group's last profile");
    assert!(!group.administrator.get_path("signature.toml").exists());
}

#[test]
fn wrong_missing_and_repeated_files_are_named_and_no_key_is_replaced() {
    let partners = Partners::export_profiles();
    partners.distribute_draft();
    partners.complete_founding();
    let (coordinator, PartnerGroup { administrator, peers }) =
        (&partners.coordinator, &partners.groups[0]);
    let name = &administrator.name;
    let build_founding = || coordinator.follow_guide("tiwa network found");
    let build_draft = || coordinator.follow_guide("tiwa network draft");
    fs::remove_file(coordinator.get_path(&format!("signatures/{name}.toml"))).unwrap();
    build_founding().expect_error(1, &format!("[{name:?}] did not"));
    build_draft().env("PEER_COUNT", "20").expect_exit(0);
    build_founding().expect_error(1, "sign the current file");
    administrator.send_file("profile.toml", coordinator, "profiles/copy.toml");
    build_draft().env("PEER_COUNT", "20").expect_error(1, "occurs twice");
    peers[0].send_file("join-request.toml", coordinator, "profiles/copy.toml");
    build_draft().env("PEER_COUNT", "20").expect_error(1, "`tiwa group export` writes");

    let read_keys = || {
        [administrator.get_path("group/group.key"), peers[0].get_path("peer.seed")]
            .map(|path| fs::read(path).unwrap())
    };
    let keys = read_keys();
    administrator.follow_guide("tiwa group init").expect_error(1, "already holds");
    let mut signing = administrator.build_command("tiwa group sign draft.toml -o group/group.key");
    signing.expect_error(1, "choose another output path");
    peers[0].follow_guide("tiwa peer init --founding").expect_error(1, "an existing peer");
    assert_eq!(read_keys(), keys);
    assert_eq!(peers[0].build_command("tiwa peer status").expect_json(0)["state"], "down");
    peers[0].build_command("tiwa peer status --wait 0").expect_error(4, "State: down");
}
