//! The rules that decide whether an entry is valid, and what it changes.

use tiwa_crypto::{
    hash::Digest,
    signature::{InvalidSignature, VerifyingKey},
};

use super::{
    Activation, ActivationRecord, Attestation, Directory, DrainReason, Entry, Finding, GenesisPeer,
    Group, GroupDecision, GroupId, LogOutage, MAX_ABANDONED_CONFIGURATIONS, ParameterChange,
    PeerId, PeerInfo, PeerStatus, Role, Statement, StatementKind, Verdict,
    admission::Admission,
    delegation::RevokedCode,
    designation::DesignationRecord,
    entry::{ACTIVATION_DOMAIN, ATTESTATION_DOMAIN, DECISION_DOMAIN, STATEMENT_DOMAIN},
    extension::ExtensionRow,
    parameters::{Parameters, find_invalid_parameter},
    signature_cache::SignatureCache,
    state::ShardRow,
};
use crate::placement::{ConfigurationId, QUORUM, ShardId, find_activated_target};

/// Most epochs between the one that an entry names and the one that includes it.
pub const MAX_ENTRY_AGE_EPOCHS: u64 = 4096;

pub(super) const MAX_ATTESTATION_AGE_MS: u64 = 10_000;
/// Keeps a reachable peer that withheld a seal from returning before its shards are repaired.
const SUSPENSION_MS: u64 = 300_000;

/// Why an entry cannot be included in the next epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    /// A signature is invalid, or its signer may not sign this entry.
    #[error("the entry has an invalid signature")]
    InvalidSignature(#[from] InvalidSignature),
    /// The entry has too few signatures.
    #[error("the entry has {actual} signatures, but {required} are required")]
    TooFewSignatures {
        /// The number of signatures in the entry.
        actual: usize,
        /// The minimum.
        required: usize,
    },
    /// The entry, or a competing one, is already included, or the entry has expired.
    #[error("the entry is already included, superseded or expired")]
    Obsolete,
    /// The entry depends on an epoch that this directory has not reached.
    #[error("the entry depends on a later epoch; update the directory first")]
    Premature,
    /// The peer is not listed and has no valid credential.
    #[error("the peer is not in the directory; ask a partner group for a credential for its key")]
    UnknownPeer,
    /// The peer's group has revoked its credential.
    #[error("the peer's group has revoked its credential; joining again needs a new identity key")]
    Revoked,
    /// No group with a positive quota has this ID.
    #[error("group {} does not exist or was expelled", .0.0)]
    UnknownGroup(GroupId),
    /// This group has as many peers as its quota allows.
    #[error("group {} has reached its quota; remove a peer or raise the quota", .0.0)]
    QuotaExceeded(GroupId),
    /// This group has admitted too many new identities recently.
    #[error("group {} has reached its limit of {joins_per_hour} new peers an hour; a running peer joins as soon as the limit allows", .group.0)]
    JoinRateExceeded {
        /// The admitting group.
        group: GroupId,
        /// Its sustained rate.
        joins_per_hour: u32,
    },
    /// The peer was recently removed for withholding a seal.
    #[error("the peer was removed for withholding a seal; it can return 5 minutes after that")]
    Suspended,
    /// Too many submitted entries are waiting for an epoch.
    #[error("the queue of submitted entries is full; submit again after the next epoch")]
    QueueFull,
    /// The network requires this protocol version.
    #[error("the network requires protocol version {0}; upgrade the peer")]
    UnsupportedVersion(u32),
    /// The shard does not exist, or the seats are not its target committee.
    #[error("the seats are not the target committee of the shard")]
    WrongPlacement,
    /// The change would break this requirement.
    #[error("the change is not allowed: {0}")]
    InvalidChange(&'static str),
    /// The group has revoked the join code, or no longer lists the key that signed it.
    #[error("the group has revoked this join code, or the key that signed it; ask for a new code")]
    InvalidJoinCode,
    /// A listed or former peer has joined with the same code.
    #[error("another peer has joined with this join code; ask the group for a new code")]
    UsedJoinCode,
}

/// The effect of a valid entry.
pub(super) enum Change {
    Peer(PeerId, PeerInfo),
    Peers(Vec<(PeerId, PeerInfo)>),
    IssuerFailed(PeerId, PeerInfo, bool),
    IssuerPromotion(PeerId, PeerInfo),
    VoucherGeneration(PeerId, PeerInfo),
    Rules(PeerId, PeerInfo, u32),
    Shard(ShardId, ShardRow, ActivationRecord),
    Parameters(Parameters),
    LinkRateCeiling(Parameters),
    Revocation(GroupId, VerifyingKey),
    Admission(Admission),
    Designation(DesignationRecord),
    StableAddresses(GroupId, ExtensionRow),
    Rollback(u32, LogOutage),
    Restore(u32, LogOutage),
    StoreFull(PeerId, PeerInfo, bool),
    ShedSeats(PeerId, PeerInfo),
    RelayRefusal(PeerId, PeerInfo, bool),
    LinkOutage(PeerId, PeerInfo, bool),
    Delegates(GroupId, ExtensionRow),
    CodeRevocation(RevokedCode),
}

pub(super) fn require(condition: bool, error: EntryError) -> Result<(), EntryError> {
    if condition { Ok(()) } else { Err(error) }
}

fn require_signatures(actual: usize, required: usize) -> Result<(), EntryError> {
    require(actual >= required, EntryError::TooFewSignatures { actual, required })
}

/// In these methods `self` is the epoch under construction, from `Directory::begin_epoch`.
impl Directory {
    pub(super) fn compute_change(
        &self,
        entry: &Entry,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        match entry {
            Entry::Statement(statement) => self.validate_statement(statement, cache),
            Entry::Activation(activation) => self.validate_activation(activation, cache),
            Entry::Verdict(verdict) => self.validate_verdict(verdict, cache),
            Entry::Silences(lists) => self.validate_silences(lists, cache),
            Entry::GroupDecision(decision) => self.validate_decision(decision, cache),
            Entry::Revocation(revocation) => self.validate_revocation(revocation, cache),
            Entry::Designation(designation) => self.validate_designation(designation, cache),
            Entry::StableAddresses(addresses) => self.validate_stable_addresses(addresses, cache),
            Entry::Delegates(list) => self.validate_delegate_list(list, cache),
            Entry::CodeRevocation(revocation) => self.validate_code_revocation(revocation, cache),
            Entry::Rollback(proof) => self.validate_rollback(proof),
            Entry::LostCheckpoint(decision) => self.validate_lost_checkpoint(decision),
        }
    }

    /// Looks up a listed or former peer. A client knows no former peers.
    pub fn find_known_peer(&self, key: &VerifyingKey) -> Option<(PeerId, &PeerInfo)> {
        self.find_peer(key).or_else(|| {
            let (id, peer) =
                self.former_peers.iter().find(|(_, peer)| peer.identity_key == *key)?;
            Some((PeerId(id), peer))
        })
    }

    /// Iterates over the listed peers, and then the former ones.
    pub fn iter_known_peers(&self) -> impl Iterator<Item = &PeerInfo> {
        self.peers.iter().chain(self.former_peers.iter()).map(|(_, peer)| peer)
    }

    /// Looks up a listed or former peer by ID.
    pub fn get_known_peer(&self, peer_id: PeerId) -> Option<&PeerInfo> {
        self.get_peer(peer_id).or_else(|| self.former_peers.get(peer_id.0))
    }

    /// Whether `configuration` is active and any incarnation of `peer_id` has a seat in it.
    pub(super) fn is_member(&self, peer_id: PeerId, configuration: ConfigurationId) -> bool {
        self.shards.get(configuration.shard.0).is_some_and(|row| {
            row.number == configuration.number && row.seats.iter().any(|&(id, _)| id == peer_id)
        })
    }

    fn require_recent_epoch(&self, epoch: u64) -> Result<(), EntryError> {
        require(epoch < self.epoch(), EntryError::Premature)?;
        require(self.epoch() - epoch <= MAX_ENTRY_AGE_EPOCHS, EntryError::Obsolete)
    }

    pub(crate) fn get_group(&self, group_id: GroupId) -> Result<&Group, EntryError> {
        let group = self.groups().get(usize::from(group_id.0));
        group.filter(|group| group.quota > 0).ok_or(EntryError::UnknownGroup(group_id))
    }

    fn validate_statement(
        &self,
        statement: &Statement,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let &Statement { identity_key, epoch, protocol_version, kind, signature } = statement;
        let min_version = self.min_protocol_version();
        require(protocol_version >= min_version, EntryError::UnsupportedVersion(min_version))?;
        self.require_recent_epoch(epoch)?;
        let value = (self.network_id, epoch, protocol_version, kind);
        cache.verify_value(&identity_key, STATEMENT_DOMAIN, &value, &signature)?;

        let (peer_id, mut peer) = match self.find_known_peer(&identity_key) {
            Some((peer_id, peer)) => (peer_id, peer.clone()),
            None => (PeerId(self.header.next_peer_id), self.create_peer(statement, cache)?),
        };
        require(epoch >= peer.statement_epoch, EntryError::Obsolete)?;
        peer.statement_epoch = self.epoch();
        peer.protocol_version = protocol_version;
        let log_time_ms = self.header.log_time_ms;
        match kind {
            StatementKind::AnnounceV1(..) if self.get_rules_v2_epoch().is_some() => {
                return Err(EntryError::Obsolete);
            }
            StatementKind::AnnounceV2(..) if self.has_rules_v5() => {
                return Err(EntryError::Obsolete);
            }
            StatementKind::Announce { onion_key, address, .. }
            | StatementKind::AnnounceWithTicket(onion_key, address, _)
            | StatementKind::AnnounceV2(onion_key, address, _)
            | StatementKind::AnnounceV1(onion_key, address, _) => {
                if peer.status == PeerStatus::Removed {
                    // A revoked or expelled peer may return only to hand off the shares that it holds.
                    let is_revoked = self.is_revoked(peer.group, identity_key);
                    let is_draining = (is_revoked || self.get_group(peer.group).is_err())
                        && self.get_seat_count(peer_id) > 0;
                    require(!is_revoked || is_draining, EntryError::Revoked)?;
                    require(log_time_ms >= peer.suspended_until_ms, EntryError::Suspended)?;
                    if !is_draining {
                        let peers = self.iter_unremoved_peers();
                        let peer_count =
                            peers.filter(|(_, other)| other.group == peer.group).count();
                        let quota = self.get_group(peer.group)?.quota as usize;
                        require(peer_count < quota, EntryError::QuotaExceeded(peer.group))?;
                    }
                    peer.admitted_ms = log_time_ms;
                    peer.drain = is_draining.then_some(DrainReason::Departure);
                }
                peer.incarnation = peer.incarnation.checked_add(1).ok_or(EntryError::Obsolete)?;
                peer.onion_key = Some(onion_key);
                peer.address = address;
                peer.set_status(PeerStatus::Active, log_time_ms);
            }
            _ if peer.status == PeerStatus::Removed || peer.incarnation == 0 => {
                return Err(EntryError::Obsolete);
            }
            StatementKind::RotateOnionKey(onion_key) => peer.onion_key = Some(onion_key),
            StatementKind::SetAddress(address) => peer.address = address,
            StatementKind::Resume => {
                require(peer.status == PeerStatus::Silent, EntryError::Obsolete)?;
                peer.set_status(PeerStatus::Active, log_time_ms);
            }
            StatementKind::Leave => peer.drain = Some(DrainReason::Departure),
            StatementKind::SetIssuerFailed(is_failed) => {
                require(!is_failed || self.is_issuer(&identity_key), EntryError::Obsolete)?;
                return Ok(Change::IssuerFailed(peer_id, peer, is_failed));
            }
            StatementKind::SetLinkOutage(has_outage) => {
                require(self.may_set_link_outage(peer_id, has_outage), EntryError::Obsolete)?;
                return Ok(Change::LinkOutage(peer_id, peer, has_outage));
            }
            StatementKind::SetRelayRefusal(is_refusing) => {
                require(self.may_set_relay_refusal(peer_id, is_refusing), EntryError::Obsolete)?;
                return Ok(Change::RelayRefusal(peer_id, peer, is_refusing));
            }
            StatementKind::SetStoreFull(is_full) => {
                require(self.may_set_store_full(peer_id, is_full), EntryError::Obsolete)?;
                return Ok(Change::StoreFull(peer_id, peer, is_full));
            }
            StatementKind::ShedSeats => {
                require(self.may_shed_seats(peer_id), EntryError::Obsolete)?;
                return Ok(Change::ShedSeats(peer_id, peer));
            }
            StatementKind::StartRulesV3 => return self.validate_rules(peer_id, peer, 3),
            StatementKind::StartRulesV4 => return self.validate_rules(peer_id, peer, 4),
            StatementKind::EndVoucherGeneration(number) => {
                require(self.may_end_generation(&identity_key, number), EntryError::Obsolete)?;
                return Ok(Change::VoucherGeneration(peer_id, peer));
            }
            StatementKind::PromoteIssuer => {
                require(self.is_active_standby(peer_id), EntryError::Obsolete)?;
                return Ok(Change::IssuerPromotion(peer_id, peer));
            }
        }
        match kind {
            StatementKind::Announce { credential, .. }
            | StatementKind::AnnounceV2(_, _, credential) => {
                self.validate_admission(peer_id, peer, credential, cache).map(Change::Admission)
            }
            StatementKind::AnnounceWithTicket(.., ticket) => {
                self.validate_ticket_admission(peer_id, peer, &ticket).map(Change::Admission)
            }
            _ => Ok(Change::Peer(peer_id, peer)),
        }
    }

    fn validate_rules(
        &self,
        peer_id: PeerId,
        peer: PeerInfo,
        version: u32,
    ) -> Result<Change, EntryError> {
        require(!self.has_rules(version), EntryError::Obsolete)?;
        Ok(Change::Rules(peer_id, peer, version))
    }

    /// Checks a joiner's credential, and returns its row as that of a removed peer.
    fn create_peer(
        &self,
        statement: &Statement,
        cache: &mut SignatureCache,
    ) -> Result<PeerInfo, EntryError> {
        let identity_key = statement.identity_key;
        let (address, group, placement_seed) = match statement.kind {
            StatementKind::Announce { address, credential, .. }
            | StatementKind::AnnounceV2(_, address, credential) => (
                address,
                self.find_admitting_group(credential, identity_key, cache)?,
                Digest::default(),
            ),
            StatementKind::AnnounceWithTicket(_, address, ticket) => {
                (address, self.verify_ticket(&ticket, identity_key, cache)?, Digest::default())
            }
            StatementKind::AnnounceV1(_, address, Some(credential)) => {
                let group =
                    self.find_admitting_group(Some(credential.into()), identity_key, cache)?;
                (address, group, self.derive_placement_seed(identity_key))
            }
            _ => return Err(EntryError::UnknownPeer),
        };
        let peer =
            GenesisPeer { identity_key, group, role: Role::Storage, address, placement_seed };
        Ok(PeerInfo { status: PeerStatus::Removed, ..PeerInfo::from(&peer) })
    }

    fn validate_activation(
        &self,
        Activation { proposal, signatures }: &Activation,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let ConfigurationId { shard, number } = proposal.configuration;
        let active_number = self.shards.get(shard.0).ok_or(EntryError::WrongPlacement)?.number;
        require(number > active_number, EntryError::Obsolete)?;
        self.require_recent_epoch(proposal.epoch)?;
        // An earlier manifest does not mark the rolled-back records.
        let min_epoch = self.get_rollback_epoch(shard).max(self.get_restore_epoch(shard));
        require(Some(proposal.epoch) >= min_epoch, EntryError::Obsolete)?;
        require(number == active_number + 1, EntryError::WrongPlacement)?;
        let (target, admitted) =
            find_activated_target(self, proposal).ok_or(EntryError::WrongPlacement)?;
        require_signatures(signatures.len(), QUORUM)?;
        // A newcomer signs only once it has its fragments.
        let is_signed = admitted.iter().all(|index| signatures.contains_key(index));
        require(is_signed, EntryError::InvalidChange("a newcomer has not signed its join"))?;
        for (&member_index, signature) in signatures {
            let key = &target.get_seat(member_index).identity_key;
            cache.verify_value(key, ACTIVATION_DOMAIN, &(self.network_id, proposal), signature)?;
        }
        let record = ActivationRecord {
            manifest_hash: proposal.manifest_hash,
            skipped: proposal.skipped.clone(),
            time_ms: self.time_ms(),
        };
        Ok(Change::Shard(shard, ShardRow { number, seats: proposal.seats }, record))
    }

    fn validate_verdict(
        &self,
        Verdict { finding, attestations }: &Verdict,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let change = self.evaluate_finding(*finding).ok_or(EntryError::Obsolete)?;
        require_signatures(attestations.len(), self.get_attesters(*finding).get_quorum())?;
        for (&authority, attestation) in attestations {
            self.validate_attestation(*finding, authority, attestation, cache)?;
        }
        Ok(change)
    }

    /// Checks that `attestation` is recent, and not older than the state that `finding` changes.
    pub(super) fn validate_attestation(
        &self,
        finding: Finding,
        authority: PeerId,
        &Attestation { log_time_ms, signature }: &Attestation,
        cache: &mut SignatureCache,
    ) -> Result<(), EntryError> {
        let changed_ms = match finding {
            Finding::Silent(id)
            | Finding::Slow(id)
            | Finding::Stalled(id)
            | Finding::SealWithheld(id, _) => {
                self.get_peer(id).ok_or(EntryError::Obsolete)?.status_changed_ms
            }
            Finding::Utilization(..) | Finding::LowDemand(_) | Finding::MissedTicks(_) => {
                self.get_parameters().link_rate_changed_ms
            }
            // One epoch may raise the rate through several of these.
            Finding::HighDemand(_) => 0,
            Finding::Restore(_) | Finding::EarlierRestore(_) => 0,
        };
        let expired_ms = self.header.log_time_ms.saturating_sub(MAX_ATTESTATION_AGE_MS);
        require(log_time_ms >= changed_ms.max(expired_ms), EntryError::Obsolete)?;
        let key = self.get_attesters(finding).members.get(&authority).ok_or(InvalidSignature)?;
        let value = (self.network_id, finding, log_time_ms);
        Ok(cache.verify_value(key, ATTESTATION_DOMAIN, &value, &signature)?)
    }

    /// Returns the effect that a verdict on `finding` would have, if it has one.
    pub(super) fn evaluate_finding(&self, finding: Finding) -> Option<Change> {
        let log_time_ms = self.header.log_time_ms;
        let change_status = |peer_id, status| {
            let mut peer = self.get_peer(peer_id).filter(|peer| peer.status < status)?.clone();
            if (peer.status, status) == (PeerStatus::Active, PeerStatus::Removed) {
                peer.suspended_until_ms = log_time_ms + SUSPENSION_MS;
            }
            peer.set_status(status, log_time_ms);
            Some(Change::Peer(peer_id, peer))
        };
        match finding {
            Finding::Silent(peer_id) => change_status(peer_id, PeerStatus::Silent),
            Finding::SealWithheld(peer_id, configuration) => {
                change_status(peer_id, PeerStatus::Removed)
                    .filter(|_| self.is_member(peer_id, configuration) && self.may_demand_seals())
            }
            Finding::Restore(outage_key) | Finding::EarlierRestore(outage_key) => {
                self.evaluate_restore(outage_key)
            }
            Finding::Slow(peer_id) => self.evaluate_slow_peer(peer_id),
            Finding::Stalled(peer_id) => self.evaluate_stalled_peer(peer_id),
            Finding::Utilization(..)
            | Finding::HighDemand(_)
            | Finding::LowDemand(_)
            | Finding::MissedTicks(_) => self.evaluate_rate_finding(finding),
        }
    }

    fn validate_decision(
        &self,
        GroupDecision { sequence, change, signatures }: &GroupDecision,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let parameters = self.get_parameters();
        require(*sequence >= parameters.decision_count, EntryError::Obsolete)?;
        require(*sequence == parameters.decision_count, EntryError::Premature)?;
        require_signatures(signatures.len(), self.get_group_quorum())?;
        for (&group, signature) in signatures {
            let value = (self.network_id, sequence, change);
            cache.verify_value(&self.get_group(group)?.key, DECISION_DOMAIN, &value, signature)?;
        }
        self.compute_parameters(change).map(Change::Parameters)
    }

    /// Checks whether a decision with enough signatures could make `change`.
    pub fn validate_parameter_change(&self, change: &ParameterChange) -> Result<(), EntryError> {
        self.compute_parameters(change).map(drop)
    }

    fn compute_parameters(&self, change: &ParameterChange) -> Result<Parameters, EntryError> {
        let mut parameters = self.get_parameters().clone();
        parameters.decision_count += 1;
        // Comparing rates divides by `tick_ms`.
        if let ParameterChange::SetLinkRate(rate) | ParameterChange::SetMaxLinkRate(rate) = *change
            && let Some(requirement) = find_invalid_parameter(&parameters.groups, rate)
        {
            return Err(EntryError::InvalidChange(requirement));
        }
        match change.clone() {
            ParameterChange::SetGroup(group_id, group) => {
                let index = usize::from(group_id.0);
                require(index <= parameters.groups.len(), EntryError::UnknownGroup(group_id))?;
                match parameters.groups.get_mut(index) {
                    Some(existing) => *existing = group,
                    None => parameters.groups.push(group),
                }
            }
            ParameterChange::SetLinkRate(link_rate) => {
                parameters.link_rate = link_rate;
                parameters.min_link_rate = link_rate;
                parameters.max_link_rate = link_rate.raise_to(parameters.max_link_rate);
                parameters.link_rate_changed_ms = self.header.log_time_ms;
            }
            ParameterChange::SetMinProtocolVersion(version) => {
                parameters.min_protocol_version = version;
            }
            ParameterChange::SetIssuers(issuers) => {
                if let Some(requirement) = self.find_invalid_issuer(&issuers) {
                    return Err(EntryError::InvalidChange(requirement));
                }
                (parameters.requires_tokens, parameters.issuers) = (true, issuers);
            }
            ParameterChange::Checkpoint(anchor) => self.validate_checkpoint(&anchor)?,
            ParameterChange::AbandonShards(configurations) => require(
                configurations.len() <= MAX_ABANDONED_CONFIGURATIONS,
                EntryError::InvalidChange("one decision can abandon at most 8192 shards"),
            )?,
            ParameterChange::SetMaxLinkRate(max_rate) => {
                require(
                    max_rate.cells_per_s() >= parameters.min_link_rate.cells_per_s(),
                    EntryError::InvalidChange("the highest link rate is below the lowest"),
                )?;
                parameters.max_link_rate = max_rate;
                parameters.link_rate = parameters.link_rate.limit_to(max_rate);
                parameters.link_rate_changed_ms = self.header.log_time_ms;
            }
        }
        match find_invalid_parameter(&parameters.groups, parameters.link_rate) {
            Some(requirement) => Err(EntryError::InvalidChange(requirement)),
            None => Ok(parameters),
        }
    }
}
