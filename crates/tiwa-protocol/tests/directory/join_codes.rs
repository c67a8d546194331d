//! Delegates, join codes, revoked codes and changes of address.

use tiwa_crypto::{onion::OnionPublicKey, secret::Secret, signature::SigningKey};
use tiwa_protocol::{directory::*, token::Invitation};

use crate::fixture::{Fixture, advance_epoch, create_address};

const GROUP: GroupId = GroupId(2);

/// A log in which [`GROUP`] has one delegate.
struct Log {
    fixture: Fixture,
    directory: Directory,
    delegate_key: SigningKey,
}

impl Log {
    fn new(quota: u32) -> Self {
        let mut fixture = Fixture::with_genesis(16, 1, |mut genesis| {
            genesis.groups[usize::from(GROUP.0)].quota = quota;
            Genesis { shard_count: 1, ..genesis }
        });
        let delegate_key = SigningKey::from_secret(&Secret::generate(&mut fixture.rng));
        let mut log = Self { directory: fixture.announce_founders(), fixture, delegate_key };
        log.apply_entry(log.sign_delegates(&[&log.delegate_key], log.get_group_key()));
        log
    }

    fn get_group_key(&self) -> &SigningKey {
        &self.fixture.group_keys[usize::from(GROUP.0)]
    }

    fn generate_key(&mut self) -> SigningKey {
        SigningKey::from_secret(&Secret::generate(&mut self.fixture.rng))
    }

    fn apply_entry(&mut self, entry: Entry) {
        self.directory = advance_epoch(&self.directory, &[entry]);
    }

    fn sign_delegates(&self, keys: &[&SigningKey], signer: &SigningKey) -> Entry {
        let keys = keys.iter().map(|key| key.verifying_key()).collect();
        Entry::Delegates(DelegateList::sign(&self.directory, GROUP, keys, signer))
    }

    fn sign_code_revocation(&self, code_id: CodeId, signer: &SigningKey) -> Entry {
        let network_id = self.directory.network_id();
        Entry::CodeRevocation(CodeRevocation::sign(network_id, GROUP, code_id, signer))
    }

    fn generate_code(&mut self) -> JoinCode {
        let (network_id, rng) = (self.directory.network_id(), &mut self.fixture.rng);
        let code =
            JoinCode::generate(network_id, GROUP, [create_address()], &self.delegate_key, rng);
        JoinCode::from_text(&code.to_text().to_uppercase()).unwrap()
    }

    fn sign_invitation(&self, serial: u64, signer: &SigningKey) -> Invitation {
        Invitation::sign(self.directory.network_id(), GROUP, 10, serial, signer)
    }

    fn submit_statement(
        &mut self,
        kind: StatementKind,
        key: &SigningKey,
    ) -> Result<(), EntryError> {
        let entry = Entry::Statement(Statement::sign(&self.directory, kind, key));
        self.directory.validate_entry(&entry)?;
        let is_new = self.directory.find_known_peer(&key.verifying_key()).is_none();
        // The fixture signs activations with the key of each peer ID.
        self.fixture.peer_keys.extend(is_new.then(|| key.clone()));
        self.apply_entry(entry);
        Ok(())
    }

    fn announce_peer(&mut self, ticket: JoinTicket, key: &SigningKey) -> Result<(), EntryError> {
        let onion_key = OnionPublicKey([1; 32]);
        self.submit_statement(
            StatementKind::AnnounceWithTicket(onion_key, create_address(), ticket),
            key,
        )
    }

    /// Returns the key of the new peer.
    fn add_peer(&mut self, code: &JoinCode) -> Result<SigningKey, EntryError> {
        let key = self.generate_key();
        self.announce_peer(code.sign_ticket(&key.verifying_key()), &key).map(|()| key)
    }

    fn remove_peer(&mut self, key: &SigningKey) {
        self.submit_statement(StatementKind::Leave, key).unwrap();
        self.directory = self.fixture.apply_until_settled(&self.directory, &[]);
    }
}

#[test]
fn code_admits_one_undesignated_leaf_and_its_ticket_no_other() {
    let mut log = Log::new(100);
    let (code, key, thief_key) = (log.generate_code(), log.generate_key(), log.generate_key());
    let ticket = code.sign_ticket(&key.verifying_key());
    assert!(matches!(log.announce_peer(ticket, &thief_key), Err(EntryError::InvalidSignature(_))));
    log.announce_peer(ticket, &key).unwrap();
    let (peer_id, peer) = log.directory.find_peer(&key.verifying_key()).unwrap();
    assert_eq!((peer.group, log.directory.is_designated(peer_id)), (GROUP, false));
    assert_eq!(log.directory.get_join_code_id(peer_id), Some(code.compute_id()));
    assert_eq!(log.add_peer(&code).err(), Some(EntryError::UsedJoinCode));
    log.directory = log.fixture.apply_until_settled(&log.directory, &[]);
    let (_, peer) = log.directory.find_peer(&key.verifying_key()).unwrap();
    assert!(peer.role == Role::Storage && log.directory.iter_relays().all(|(id, _)| id != peer_id));
    log.remove_peer(&key);
    assert_eq!(log.add_peer(&code).err(), Some(EntryError::UsedJoinCode));
    log.announce_peer(ticket, &key).unwrap();
}

#[test]
fn forgotten_peer_returns_with_its_ticket_unless_it_was_revoked() {
    let mut log = Log::new(2000);
    let codes = [log.generate_code(), log.generate_code()];
    let keys = codes.each_ref().map(|code| log.add_peer(code).unwrap());
    keys.iter().for_each(|key| log.remove_peer(key));
    let (network_id, revoked_key) = (log.directory.network_id(), keys[1].verifying_key());
    let revocation = Revocation::sign(network_id, GROUP, revoked_key, log.get_group_key());
    log.apply_entry(Entry::Revocation(revocation));
    while log.directory.find_known_peer(&revoked_key).is_some() {
        let code = log.generate_code();
        let key = log.add_peer(&code).unwrap();
        log.remove_peer(&key);
    }
    assert!(log.directory.find_known_peer(&keys[0].verifying_key()).is_none());
    log.announce_peer(codes[0].sign_ticket(&keys[0].verifying_key()), &keys[0]).unwrap();
    let ticket = codes[1].sign_ticket(&revoked_key);
    assert_eq!(log.announce_peer(ticket, &keys[1]), Err(EntryError::Revoked));
    assert_eq!(log.add_peer(&codes[1]).err(), Some(EntryError::InvalidJoinCode));
}

#[test]
fn codes_stay_within_the_quota_and_the_rate_of_joins() {
    let rate_error = EntryError::JoinRateExceeded { group: GROUP, joins_per_hour: 8 };
    // The group has 2 founders.
    for (quota, expected_count, expected_error) in
        [(5, 3, EntryError::QuotaExceeded(GROUP)), (64, 16, rate_error)]
    {
        let mut log = Log::new(quota);
        let codes = Vec::from_iter((0..20).map(|_| log.generate_code()));
        let errors = Vec::from_iter(codes.iter().filter_map(|code| log.add_peer(code).err()));
        assert_eq!(errors, vec![expected_error; codes.len() - expected_count]);
    }
}

#[test]
fn delegate_signs_nothing_but_codes() {
    let mut log = Log::new(100);
    let (other_key, directory, key) = (log.generate_key(), &log.directory, &log.delegate_key);
    let (network_id, identity_key) = (directory.network_id(), other_key.verifying_key());
    let change = ParameterChange::SetMinProtocolVersion(2);
    let signer_count = directory.get_group_quorum() as u16;
    let mut decision = log.fixture.sign_decision(directory, change, signer_count);
    assert_eq!(directory.validate_entry(&decision), Ok(()));
    if let Entry::GroupDecision(decision) = &mut decision {
        decision.add_signature(network_id, GROUP, key);
    }
    let credential = Some(Credential::sign_designated(network_id, GROUP, &identity_key, key));
    let (onion_key, address) = (OnionPublicKey([1; 32]), create_address());
    let announcement = StatementKind::Announce { onion_key, address, credential };
    let join = Entry::Statement(Statement::sign(directory, announcement, &other_key));
    assert_eq!(directory.validate_entry(&join), Err(EntryError::UnknownPeer));
    for entry in [
        decision,
        Entry::Designation(Designation::sign(directory, GROUP, identity_key, true, key)),
        Entry::Revocation(Revocation::sign(network_id, GROUP, identity_key, key)),
        Entry::StableAddresses(StableAddresses::sign(directory, GROUP, [address].into(), key)),
        log.sign_delegates(&[key, &other_key], key),
    ] {
        assert!(matches!(directory.validate_entry(&entry), Err(EntryError::InvalidSignature(_))));
    }
    let foreign = Invitation::sign(network_id, GroupId(3), 10, 1, key);
    assert!(foreign.verify(directory).is_err());
}

#[test]
fn removing_a_delegate_or_replacing_the_group_key_voids_its_codes_and_keeps_its_peers() {
    for replaces_group_key in [false, true] {
        let mut log = Log::new(100);
        let earlier_list = log.sign_delegates(&[&log.delegate_key], log.get_group_key());
        log.apply_entry(earlier_list.clone());
        let (used_code, unused_code) = (log.generate_code(), log.generate_code());
        let (key, invitation) =
            (log.add_peer(&used_code).unwrap(), log.sign_invitation(1, &log.delegate_key));
        assert_eq!(invitation.verify(&log.directory), Ok(()));
        let new_group = Group {
            key: log.generate_key().verifying_key(),
            ..log.directory.groups()[usize::from(GROUP.0)].clone()
        };
        let change = ParameterChange::SetGroup(GROUP, new_group);
        log.apply_entry(match replaces_group_key {
            true => log.fixture.sign_decision(&log.directory, change, 8),
            false => log.sign_delegates(&[], log.get_group_key()),
        });
        assert!(invitation.verify(&log.directory).is_err());
        assert!(log.directory.validate_entry(&earlier_list).is_err());
        assert_eq!(log.add_peer(&unused_code).err(), Some(EntryError::InvalidJoinCode));
        log.announce_peer(used_code.sign_ticket(&key.verifying_key()), &key).unwrap();
    }
}

#[test]
fn revocation_voids_one_code() {
    let mut log = Log::new(100);
    let codes = [log.generate_code(), log.generate_code()];
    let invitations = [1, 2].map(|serial| log.sign_invitation(serial, log.get_group_key()));
    let foreign = log.sign_code_revocation(codes[0].compute_id(), &log.fixture.group_keys[3]);
    assert!(matches!(log.directory.validate_entry(&foreign), Err(EntryError::InvalidSignature(_))));
    let revocation = log.sign_code_revocation(codes[0].compute_id(), log.get_group_key());
    log.apply_entry(revocation.clone());
    assert_eq!(log.directory.validate_entry(&revocation), Err(EntryError::Obsolete));
    log.apply_entry(log.sign_code_revocation(invitations[0].get_code_id(), &log.delegate_key));
    assert_eq!(
        codes.map(|code| log.add_peer(&code).err()),
        [Some(EntryError::InvalidJoinCode), None]
    );
    assert_eq!(invitations.map(|it| it.verify(&log.directory).is_ok()), [false, true]);
}

#[test]
fn delegate_cannot_use_up_the_revocations_of_its_group() {
    let mut log = Log::new(100);
    let sign_revocation = |serial| log.sign_code_revocation(CodeId(serial), &log.delegate_key);
    let (entries, excess) = (Vec::from_iter((0..4096).map(sign_revocation)), sign_revocation(4096));
    log.directory = advance_epoch(&log.directory, &entries);
    assert!(matches!(log.directory.validate_entry(&excess), Err(EntryError::InvalidChange(_))));
    log.apply_entry(log.sign_code_revocation(CodeId(4096), log.get_group_key()));
}
