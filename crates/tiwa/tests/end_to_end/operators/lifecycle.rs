//! One network from its founding, through upgrades and changes under load, to the loss of its quorum.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread::JoinHandle,
};

use serde_json::{Value, json};
use tiwa_client::{
    Client, Invitation, NetworkView, Plaintext, Precondition, ReadHint, ReadValue, RecordKeys,
    Secret,
};
use tiwa_peer::read_network_file;
use tiwa_protocol::directory::{PROTOCOL_VERSION, SignedGenesis};

use super::{
    founding::{PartnerGroup, Partners},
    machine::{Machine, wait_until},
    volunteer,
};
use crate::command_line::support::{CommandAssertions, EXECUTABLE, generate_content};

/// An owner who saves and reads records without a pause. Any refusal or wrong answer fails the test.
pub struct Load {
    /// The thread stops when it holds the last reference.
    saved_count: Arc<AtomicU64>,
    thread: JoinHandle<()>,
}

impl Load {
    fn start(network: SignedGenesis, invitation: Invitation) -> Self {
        let saved_count = Arc::new(AtomicU64::new(0));
        let counter = saved_count.clone();
        Self {
            saved_count,
            thread: std::thread::spawn(move || run_load(network, invitation, counter)),
        }
    }

    /// Waits for a write and a read that both started after this call.
    pub fn wait_for_operations(&self) {
        let expected_count = self.saved_count.load(Ordering::Relaxed) + 2;
        wait_until(|| {
            assert!(!self.thread.is_finished(), "an operation failed");
            self.saved_count.load(Ordering::Relaxed) >= expected_count
        });
    }

    fn verify_all_records(self) {
        drop(self.saved_count);
        self.thread.join().unwrap();
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_load(network: SignedGenesis, invitation: Invitation, saved_count: Arc<AtomicU64>) {
    let (seed, network_id) = (Secret::from_bytes([1; 32]), network.genesis.compute_network_id());
    let client = Client::new(Arc::new(NetworkView::from_genesis(&network).unwrap()), &seed);
    client.add_invitation(&invitation).unwrap();
    // No refill is possible while the first issuer is being upgraded.
    client.refill_tokens(100).await.unwrap();
    let create_record = |index: u64| {
        let content = generate_content(1000 + index as usize);
        (
            RecordKeys::derive(&seed, &network_id, index),
            Plaintext { name: index.to_string(), content },
        )
    };
    let verify_record = |index| {
        let (client, (keys, expected)) = (client.clone(), create_record(index));
        async move {
            let value = client.read(&keys, ReadHint::None).await.unwrap().value;
            assert_eq!(value, ReadValue::Found(expected));
        }
    };
    while Arc::strong_count(&saved_count) > 1 {
        let index = saved_count.load(Ordering::Relaxed);
        let (keys, plaintext) = create_record(index);
        client.refill_tokens(1).await.unwrap();
        client.write(&keys, Some(plaintext), Precondition::NotNewerThan(None)).await.unwrap();
        verify_record(index / 2).await;
        saved_count.fetch_add(1, Ordering::Relaxed);
    }
    let indexes: Vec<_> = (0..saved_count.load(Ordering::Relaxed)).collect();
    for batch in indexes.chunks(16) {
        tokio::task::JoinSet::from_iter(batch.iter().copied().map(verify_record)).join_all().await;
    }
    println!("saved and read back {} records", indexes.len());
}

fn find_group<'a>(status: &'a Value, administrator: &Machine) -> &'a Value {
    let mut groups = status["groups"].as_array().unwrap().iter();
    groups.find(|group| group["name"] == administrator.name).unwrap()
}

/// Returns the absolute path of another build, from which the peers are upgraded to this one.
fn get_previous_executable() -> Option<String> {
    std::env::var("TIWA_TEST_PREVIOUS_EXECUTABLE").ok()
}

impl Partners {
    pub fn get_status(&self) -> Value {
        self.coordinator.follow_guide("tiwa network status").expect_json(0)
    }

    /// Proposes `change` and collects the required signatures.
    /// A submission with one too few must fail.
    pub fn sign_change(&self, change: &str) {
        let coordinator = &self.coordinator;
        let proposal =
            coordinator.follow_guide("tiwa network propose").env("CHANGE", change).expect_json(0);
        let required_count = proposal["required_signature_count"].as_u64().unwrap() as usize;
        fs::remove_dir_all(coordinator.get_path("signatures")).unwrap();
        for (index, group) in self.groups[..required_count].iter().enumerate() {
            if index + 1 == required_count {
                let mut submission = coordinator.follow_guide("tiwa network submit");
                submission.expect_error(1, &format!("{required_count} are required"));
            }
            coordinator.send_file("proposal.toml", &group.administrator, "proposal.toml");
            group.administrator.follow_guide("tiwa group sign proposal.toml").expect_json(0);
            group.administrator.submit_file("signature.toml", coordinator, "signatures");
        }
    }

    pub fn decide_change(&self, change: &str) {
        self.sign_change(change);
        let build_submission = || self.coordinator.follow_guide("tiwa network submit");
        build_submission().expect_json(0);
        // A repeat after a lost answer succeeds.
        build_submission().expect_json(0);
    }

    fn upgrade_groups_in_turn(&mut self, load: &Load) {
        // Each group takes about 7 s, so only half of them restart on the same build.
        let group_count = if get_previous_executable().is_some() { self.groups.len() } else { 3 };
        for PartnerGroup { administrator, peers } in &mut self.groups[..group_count] {
            let stopped_at = std::time::Instant::now();
            peers.iter_mut().for_each(Machine::stop_peer);
            load.wait_for_operations();
            peers.iter_mut().for_each(Machine::start_peer);
            for peer in peers {
                peer.follow_guide("tiwa peer status --wait").expect_json(0);
            }
            let status = administrator.follow_guide("tiwa network status --group").expect_json(0);
            assert_eq!(
                find_group(&status, administrator)["lowest_protocol_version"],
                PROTOCOL_VERSION
            );
            println!("{} was upgraded in {:.1?}", administrator.name, stopped_at.elapsed());
        }
        let mut proposal = self.coordinator.build_command("tiwa network propose set-min-version");
        proposal.arg((PROTOCOL_VERSION + 1).to_string()).expect_error(1, "upgrade before");
        self.decide_change(&format!("set-min-version {PROTOCOL_VERSION}"));
    }

    fn assert_group_outage_degrades_shards(&mut self) {
        let administrator = self.groups.pop().map(|group| group.administrator).unwrap();
        let status = self.get_status();
        assert_eq!(
            (&status["state"], &status["unavailable_shard_count"]),
            (&json!("degraded"), &json!(0))
        );
        let shards = status["degraded_shards"].as_array().unwrap().iter();
        let missing_count: u64 =
            shards.map(|shard| 9 - shard["live_member_count"].as_u64().unwrap()).sum();
        assert!(missing_count > 0, "{status}");
        assert_eq!(find_group(&status, &administrator)["unserved_seat_count"], missing_count);
    }

    /// Creates the key of a group named `Seventh`, and sends its profile to the coordinator.
    fn create_new_group(&self) -> Machine {
        let administrator = Machine::new("Seventh");
        administrator.follow_guide("tiwa group init").expect_exit(0);
        administrator.build_command("tiwa group export --quota 1 -o profile.toml").expect_exit(0);
        administrator.send_file("profile.toml", &self.coordinator, "new.toml");
        self.coordinator.send_file("network.toml", &administrator, "network.toml");
        administrator
    }
}

#[test]
fn guides_work_from_founding_to_departure_under_load() {
    let mut partners = Partners::export_profiles();
    partners.distribute_draft();
    partners.complete_founding();
    partners.coordinator.follow_guide("tiwa network status").expect_error(4, "no peer");
    for peer in partners.groups.iter_mut().flat_map(|group| &mut group.peers) {
        peer.start_peer_executable(get_previous_executable().as_deref().unwrap_or(EXECUTABLE));
    }
    let status = partners.coordinator.follow_guide("tiwa network status --wait").expect_json(0);
    assert_eq!((&status["state"], &status["authority_quorum"]), (&json!("healthy"), &json!(9)));
    assert_eq!((&status["requires_tokens"], &status["issuers"]), (&json!(true), &json!([])));
    // The upgrade stops the issuer, and later its standby.
    partners.name_issuers(&[0, 1]);
    let (device, phrase) = partners.invite_user();
    let network = read_network_file(&partners.coordinator.get_path("network.toml")).unwrap();
    let load =
        Load::start(network, Invitation::from_code(&partners.create_invitation(10_000)).unwrap());
    // The load first refills its tokens, which needs the first issuer.
    load.wait_for_operations();
    partners.upgrade_groups_in_turn(&load);

    let first_administrator = partners.create_new_group();
    partners.decide_change("add-group new.toml");
    let administrator = partners.create_new_group();
    partners.decide_change("replace-key seventh new.toml");
    first_administrator.follow_guide("tiwa group peers").expect_error(1, "no group with this key");
    partners.decide_change("set-quota SEVENTH 5");
    partners.decide_change("set-link-rate 9.6");
    partners.decide_change("set-max-link-rate 15");
    let administrators = [&administrator, &partners.groups[0].administrator];
    volunteer::join_and_leave(&partners.coordinator, administrators, &load);
    partners.decide_change("expel-group Seventh");
    administrator.follow_guide("tiwa group peers").expect_error(1, "no group with this key");
    load.verify_all_records();
    partners.replace_issuer_and_recover(&device, &phrase);
    partners.recover_from_loss_of_5_authorities(&device);

    partners.assert_group_outage_degrades_shards();
    // Any 3 groups have at least 6 of the 13 authorities, and 3 seats of every shard.
    partners.groups.truncate(3);
    let status = partners.get_status();
    assert_eq!(status["state"], "stalled");
    assert_eq!(status["unreachable_authorities"].as_array().unwrap().len(), 6);
    assert_eq!(status["unavailable_shard_count"], status["shard_count"]);
}
