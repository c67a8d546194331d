//! A year of authority changes, with and without checkpoints.

use tiwa_crypto::{
    encoding::{decode, encode},
    secret::Secret,
    signature::SigningKey,
};
use tiwa_protocol::directory::{
    CertifiedGroups, Designation, Directory, Entry, EntryError, Group, GroupId, ParameterChange,
    PeerId, RollbackProof, Scope, SyncError,
};

use crate::{
    client_sync::sync_client,
    fixture::{Fixture, advance_epoch},
};

/// With 10% of the designated machines replaced each hour.
const CHANGES_PER_MONTH: usize = 926;
const PEER_COUNT: u32 = 40;

/// A log whose epochs are certified without consensus.
struct CertifiedLog {
    fixture: Fixture,
    directory: Directory,
    change_count: u32,
}

impl CertifiedLog {
    /// Only the authorities, peers 0 to 12, stay designated.
    fn new() -> Self {
        let mut fixture = Fixture::with_shard_count(PEER_COUNT as usize, 1, 1);
        let mut log = Self { directory: fixture.announce_founders(), fixture, change_count: 0 };
        let entries: Vec<_> = (13..PEER_COUNT).map(|id| log.sign_designation(id, false)).collect();
        log.add_epoch(&entries);
        log
    }

    fn add_epoch(&mut self, entries: &[Entry]) {
        self.directory = advance_epoch(&self.directory, entries);
        self.directory.certify_epoch(|peer_id| self.fixture.get_key(peer_id));
    }

    fn sign_designation(&self, index: u32, is_designated: bool) -> Entry {
        let peer = self.directory.get_peer(PeerId(index % PEER_COUNT)).unwrap();
        let key = &self.fixture.group_keys[usize::from(peer.group.0)];
        Entry::Designation(Designation::sign(
            &self.directory,
            peer.group,
            peer.identity_key,
            is_designated,
            key,
        ))
    }

    /// Replaces the oldest authority `count` times.
    fn change_authorities(&mut self, count: usize) {
        for _ in 0..count {
            let oldest = self.change_count;
            self.add_epoch(&[
                self.sign_designation(oldest, false),
                self.sign_designation(oldest + 13, true),
            ]);
            self.change_count += 1;
        }
        self.add_epoch(&[]);
        assert_eq!(self.directory.get_authorities().generation, u64::from(self.change_count));
    }

    fn decide_change(&mut self, change: ParameterChange) {
        self.add_epoch(&[self.fixture.sign_decision(&self.directory, change, 6)]);
    }

    fn create_checkpoint(&self) -> ParameterChange {
        ParameterChange::Checkpoint(CertifiedGroups::new(&self.directory).unwrap().into())
    }

    fn replace_group_keys(&mut self) {
        for index in 0..self.fixture.group_keys.len() {
            let key = SigningKey::from_secret(&Secret::generate(&mut self.fixture.rng));
            let group =
                Group { key: key.verifying_key(), ..self.directory.groups()[index].clone() };
            self.decide_change(ParameterChange::SetGroup(GroupId(index as u16), group));
            self.fixture.group_keys[index] = key;
        }
    }
}

#[test]
fn client_follows_a_year_of_authority_changes_without_a_checkpoint() {
    let mut log = CertifiedLog::new();
    log.change_authorities(12 * CHANGES_PER_MONTH);
    let response = log.directory.serve_sync_request(log.fixture.genesis.create_sync_request());
    println!("{} bytes from genesis", encode(&response).len());
    sync_client(&log.directory, &log.fixture.genesis);
}

#[test]
fn checkpoints_bound_the_log_and_every_old_client_and_peer_still_syncs() {
    let mut log = CertifiedLog::new();
    let (mut old_epochs, mut sizes) = (vec![log.fixture.genesis.clone()], Vec::new());
    for period in 0..12 {
        for change_count in [1, 16, 13] {
            log.change_authorities(change_count);
            old_epochs.push(log.directory.clone());
        }
        if period == 5 {
            log.replace_group_keys();
        }
        log.decide_change(log.create_checkpoint());
        sizes.push(log.directory.to_bytes().len());
    }
    // One period's proofs take over 30,000 bytes.
    assert!(sizes[4] < sizes[1] + 3_000 && sizes[11] < sizes[6] + 3_000, "{sizes:?}");
    assert!(sizes[5] > sizes[4] + 30_000, "the proofs up to the new groups' checkpoint must stay");

    for old in &old_epochs {
        let response = log.directory.serve_tables(old.create_sync_request(), Scope::Peer);
        let peer =
            old.apply_tables(&decode(&encode(&response)).unwrap(), Scope::Peer).unwrap().unwrap();
        assert!(peer.to_bytes().len() < sizes[11] + 3_000);
        sync_client(&peer, &log.fixture.genesis);
        sync_client(&log.directory, old);
    }
}

#[test]
fn checkpoint_needs_a_recent_epoch_and_the_signatures_of_known_groups() {
    let mut log = CertifiedLog::new();
    log.change_authorities(1);
    let outdated = log.create_checkpoint();
    log.change_authorities(13);
    let result = log.directory.validate_parameter_change(&outdated);
    assert!(matches!(result, Err(EntryError::InvalidChange(_))));

    log.decide_change(log.create_checkpoint());
    log.change_authorities(20);
    let Entry::GroupDecision(decision) =
        log.fixture.sign_decision(&log.directory, log.create_checkpoint(), 6)
    else {
        unreachable!()
    };
    let signature = decision.signatures[&GroupId(0)].0;
    log.add_epoch(&[Entry::GroupDecision(decision)]);
    let genesis = &log.fixture.genesis;
    let mut bytes = encode(&log.directory.serve_sync_request(genesis.create_sync_request()));
    let offset = bytes.windows(signature.len()).position(|window| window == signature).unwrap();
    bytes[offset] ^= 1;
    let result = genesis.apply_sync_response(&decode(&bytes).unwrap());
    assert_eq!(result.err(), Some(SyncError::UntrustedAuthorities(34)));
}

#[test]
fn checkpoint_of_a_lost_epoch_proves_the_rollback() {
    let mut log = CertifiedLog::new();
    log.decide_change(log.create_checkpoint());
    let snapshot = log.directory.clone();
    let restored = snapshot.apply_entries(&[], snapshot.time_ms() + 3_600_000).unwrap();
    let earlier_view = sync_client(&snapshot, &log.fixture.genesis);
    log.change_authorities(10);
    let checkpoint = log.create_checkpoint();
    log.decide_change(checkpoint.clone());

    for holder in [log.directory.clone(), sync_client(&log.directory, &earlier_view)] {
        let proof = restored.find_rollback_proof(&holder).expect("the holder has a proof");
        let entry = Entry::from(decode::<RollbackProof>(&encode(&proof)).unwrap());
        assert!(log.directory.validate_entry(&entry).is_err(), "that log has lost nothing");
        let proven = advance_epoch(&restored, std::slice::from_ref(&entry));
        assert!(proven.iter_outages().any(|outage| outage.is_rollback));
        assert_eq!(proven.validate_entry(&entry), Err(EntryError::Obsolete));
    }
    let kept_anchor = ParameterChange::Checkpoint(CertifiedGroups::new(&snapshot).unwrap().into());
    for (change, signer_count) in [(checkpoint, 5), (kept_anchor, 6)] {
        let entry = log.fixture.sign_decision(&snapshot, change, signer_count);
        let Entry::GroupDecision(decision) = entry else { unreachable!() };
        assert!(restored.validate_entry(&Entry::LostCheckpoint(decision.into())).is_err());
    }
}

#[test]
fn online_device_proves_a_rollback_to_any_of_30_authority_changes() {
    let mut log = CertifiedLog::new();
    let (mut view, mut snapshots) = (log.fixture.genesis.clone(), Vec::new());
    for _ in 0..30 {
        snapshots.push(log.directory.clone());
        log.change_authorities(1);
        view = sync_client(&log.directory, &view);
    }
    for snapshot in snapshots {
        let restored = snapshot.apply_entries(&[], snapshot.time_ms() + 3_600_000).unwrap();
        assert!(restored.find_rollback_proof(&view).is_some(), "epoch {}", snapshot.epoch());
    }
}
