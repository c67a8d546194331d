//! A coordinator's work from the seal request to the activation.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::vss::{CoefficientCommitments, MemberIndex, SHARE_COUNT, THRESHOLD};

use super::{
    Complaint, CompleteProposal, Contribution, HostAction, MAX_PEER_MESSAGE_BYTES, Manifest,
    ManifestProposal, Message, Offer, Seal, SealedPart, Selection,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    contribution::{CommitTable, SealId},
    message_size::compute_max_proposal_bytes,
    salvage::SALVAGE_NUMBER,
    target::Target,
};
use crate::{
    directory::{Activation, ActivationProposal, PeerId},
    placement::{Configuration, QUORUM},
    time::MonotonicTime,
};

const RETRY_STEP: Duration = Duration::from_secs(1);
const MAX_RETRY_STEP: Duration = Duration::from_millis(2500);
/// Each multiple of this in a proposal's size bound adds one step to its retry interval.
const BYTES_PER_RETRY_STEP: usize = 4 << 20;
/// How long to wait for further seals that may confirm a record.
const SEAL_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The same after a demanded seal, whose member is reachable and may still deal, or with replicas.
const DEALING_GRACE_PERIOD: Duration = Duration::from_secs(8);
/// How long to wait for a dealer's further contributions, which it sends together.
const REORDERING_TIMEOUT: Duration = Duration::from_millis(200);
/// How long to wait for the eighth and ninth signatures.
const SIGNATURE_GRACE_PERIOD: Duration = Duration::from_millis(1200);

pub(super) struct Attempt {
    target: Configuration,
    selection: Selection,
    /// The newcomers at these indexes must sign.
    admitted: BTreeSet<MemberIndex>,
    offers: BTreeMap<MemberIndex, Offer>,
    /// The replicas for which `offers` have keys.
    replicas: BTreeSet<PeerId>,
    pub started_at: MonotonicTime,
    seal_timer: RetryTimer,
    /// In order of arrival, without their commits.
    contributions: Vec<(PeerId, Contribution)>,
    commits: CommitTable,
    complaints: Vec<Complaint>,
    /// Whether a merge of the present contributions has left a record unconfirmed.
    is_merge_unconfirmed: bool,
    /// The end of the wait for the dealers of fallbacks. They are asked only once a merge needs them.
    fallback_timeout_at: Option<MonotonicTime>,
    /// When the latest contribution arrived.
    contributed_at: MonotonicTime,
    ballot: Option<Ballot>,
}

/// A proposed manifest and its signatures.
struct Ballot {
    activation: Activation,
    /// The manifest merges this many of the first contributions.
    seal_count: usize,
    commitments: Vec<CoefficientCommitments>,
    /// The members whose shares did not verify.
    objectors: BTreeSet<MemberIndex>,
    /// When the first 5 signatures were forwarded. They let every honest member sign.
    signable_at: Option<MonotonicTime>,
    quorum_at: Option<MonotonicTime>,
    propose_timer: RetryTimer,
    propose_step: Duration,
    submit_timer: RetryTimer,
    /// Limits the rate of complete proposals for each member.
    forwarding_timers: BTreeMap<MemberIndex, RetryTimer>,
}

impl Attempt {
    pub fn new(
        Target { selection, configuration: target, admitted }: Target,
        offers: BTreeMap<MemberIndex, Offer>,
        replicas: BTreeSet<PeerId>,
        now: MonotonicTime,
    ) -> Self {
        Self {
            target,
            selection,
            admitted,
            offers,
            replicas,
            started_at: now,
            seal_timer: RetryTimer::default(),
            contributions: Vec::new(),
            commits: CommitTable::default(),
            complaints: Vec::new(),
            is_merge_unconfirmed: false,
            fallback_timeout_at: None,
            contributed_at: now,
            ballot: None,
        }
    }

    pub fn is_proposed(&self) -> bool {
        self.ballot.is_some()
    }

    pub fn is_submitted(&self) -> bool {
        self.ballot.as_ref().is_some_and(|ballot| ballot.submit_timer.attempt_count > 0)
    }

    /// Lists the members that were sent a proposal and have not signed it.
    pub fn list_non_signers(&self) -> Vec<MemberIndex> {
        let Some(ballot) = &self.ballot else { return Vec::new() };
        self.offers
            .keys()
            .copied()
            .filter(|index| !ballot.activation.signatures.contains_key(index))
            .collect()
    }

    /// Lists the active members that got the proposal and 5 signatures, and have not signed in time.
    /// An admitted newcomer may be waiting for fragments.
    pub fn list_overdue_signers(&self, context: &Context) -> Vec<PeerId> {
        let signable_at = self.ballot.as_ref().and_then(|ballot| ballot.signable_at);
        if context.shared.is_backlogged
            || signable_at.is_none_or(|time| context.now < time + SIGNATURE_GRACE_PERIOD)
        {
            return Vec::new();
        }
        (self.list_non_signers().into_iter())
            .filter(|index| !self.admitted.contains(index))
            .map(|index| self.target.get_seat(index).peer_id)
            .filter(|&peer_id| context.is_active(peer_id))
            .collect()
    }

    /// Lists the old members whose seals a proposal waits for. `None` until they have had time to answer.
    pub fn list_overdue_dealers(
        &self,
        context: &Context,
        base: &Manifest,
    ) -> Option<BTreeSet<PeerId>> {
        let source = &base.configuration;
        let missing = MemberIndex::ALL.into_iter().filter(|&index| {
            self.ballot.is_none() && self.find_seal((source.id.number, index, None)).is_none()
        });
        let members = missing.map(|index| source.get_seat(index).peer_id);
        (context.now >= self.started_at + SEAL_GRACE_PERIOD || self.ballot.is_some())
            .then(|| members.filter(|&member| context.is_active(member)).collect())
    }

    /// Whether no proposal is possible without more dealings of a salvaged configuration.
    pub fn lacks_salvage_dealings(&self, base: &Manifest) -> bool {
        let seals = Vec::from_iter(self.contributions.iter().map(|(_, dealt)| &dealt.signed.seal));
        base.salvage.as_ref().is_some_and(|salvage| !salvage.has_enough_seals(&seals))
    }

    pub fn add_demanded_seals<'a>(
        &mut self,
        context: &Context,
        base: &Manifest,
        seals: impl Iterator<Item = &'a Contribution>,
    ) {
        for demanded in seals {
            if self.find_seal(demanded.signed.seal.get_id()).is_none() {
                // The checks that could fail were made when the seal was stored.
                let _ = self.add_contribution(context, base, demanded.clone());
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        base: &Manifest,
        from: PeerId,
        reply: Message,
    ) -> StepResult {
        if let Message::Contribution(contribution) = reply {
            if from == context.peer_id {
                self.commits.insert_verified_commits(&contribution);
            }
            return self.add_contribution(context, base, *contribution);
        }
        let network_id = context.directory.network_id();
        let (member_index, ballot) = self
            .target
            .find_member_index(from)
            .zip(self.ballot.as_mut())
            .ok_or(StepError::Ignored)?;
        match reply {
            Message::Signature(signature) => {
                let key = &self.target.get_seat(member_index).identity_key;
                ballot.activation.proposal.verify(network_id, key, &signature)?;
                ballot.activation.signatures.insert(member_index, signature);
                if ballot.activation.signatures.len() >= THRESHOLD && ballot.signable_at.is_none() {
                    ballot.signable_at = Some(context.now);
                    self.forward_signatures(context, base);
                }
            }
            Message::InvalidShares if ballot.objectors.insert(member_index) => {
                // The member needs the dealers' commitments, and time for its complaint.
                ballot.quorum_at = Some(context.now + RETRY_STEP);
                self.send_proposal(context, base, member_index);
            }
            Message::GetCompleteProposal => {
                let timer = ballot.forwarding_timers.entry(member_index).or_default();
                ignore_unless(timer.start_attempt(RETRY_STEP, context.now))?;
                let complete =
                    self.build_complete_proposal(member_index).ok_or(StepError::Ignored)?;
                let message = Message::CompleteProposal(Box::new(complete));
                context.send_for_target(from, base.configuration.id, &self.selection, message);
            }
            Message::Complaint(complaint) => {
                let seal_id = complaint.part.signed.seal.get_id();
                ignore_unless(
                    self.complaints.iter().all(|other| other.part.signed.seal.get_id() != seal_id),
                )?;
                context.shared.faulty_dealers.insert(complaint.verify(base, context.directory)?);
                self.complaints.push(*complaint);
                (self.ballot, self.is_merge_unconfirmed) = (None, false);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn advance(&mut self, context: &mut Context, base: &Manifest) {
        let now = context.now;
        if self.ballot.is_none() {
            self.ballot = self.build_ballot(context, base);
        }
        let non_signers = self.list_non_signers();
        let Some(ballot) = &mut self.ballot else { return self.request_seals(context, base) };
        if ballot.activation.signatures.len() >= QUORUM
            && non_signers.iter().all(|index| !self.admitted.contains(index))
        {
            let deadline = *ballot.quorum_at.get_or_insert(now) + SIGNATURE_GRACE_PERIOD;
            if (non_signers.is_empty() || now >= deadline)
                && ballot.submit_timer.start_attempt(RETRY_STEP, now)
            {
                // Signatures beyond the quorum would only take space in the epoch.
                let mut activation = Box::new(ballot.activation.clone());
                let mut excess_count = activation.signatures.len() - QUORUM;
                activation.signatures.retain(|index, _| {
                    let is_excess = excess_count > 0 && !self.admitted.contains(index);
                    excess_count -= usize::from(is_excess);
                    !is_excess
                });
                context.shared.actions.push_back(HostAction::SubmitActivation(activation));
            }
        }
        if ballot.propose_timer.start_attempt(ballot.propose_step, now) {
            for member_index in non_signers {
                self.send_proposal(context, base, member_index);
            }
            self.forward_signatures(context, base);
        }
    }

    /// Liars can send their signatures to the coordinator alone, and a member that also lacks their
    /// confirmations would then wait until it is accused.
    fn forward_signatures(&self, context: &mut Context, base: &Manifest) {
        let Some(ballot) = self.ballot.as_ref().filter(|ballot| ballot.signable_at.is_some())
        else {
            return;
        };
        for member_index in self.list_non_signers() {
            let message = Message::ForwardedSignatures(ballot.activation.signatures.clone());
            let peer_id = self.target.get_seat(member_index).peer_id;
            context.send_for_target(peer_id, base.configuration.id, &self.selection, message);
        }
    }

    fn add_contribution(
        &mut self,
        context: &Context,
        base: &Manifest,
        mut contribution: Contribution,
    ) -> StepResult {
        let seal = &contribution.signed.seal;
        ignore_unless(seal.counts_for(&self.target))?;
        let seal_id = seal.get_id();
        ignore_unless(seal.get_replica().is_none_or(|id| {
            self.replicas.contains(&id) && !self.has_replica_dealt(id, seal.source.number)
        }))?;
        // Until it is proposed, a demanded seal gives way to one with a dealing.
        ignore_unless(self.find_seal(seal_id).is_none_or(|earlier| {
            self.ballot.is_none() && seal.has_dealing() && !earlier.has_dealing()
        }))?;
        let dealer = contribution.signed.verify(base, context.directory)?;
        if seal.sharing_hashes.is_empty() {
            contribution.ciphertexts.clear();
        } else {
            ignore_unless(self.offers.iter().all(|(index, offer)| {
                let part = offer.keys.get(&dealer).zip(contribution.ciphertexts.get(index));
                part.is_some_and(|(&key, ciphertext)| seal.names_part(*index, key, ciphertext))
            }))?;
        }
        contribution.verify_contents(&mut self.commits, context.directory)?;
        self.contributions.retain(|(_, earlier)| earlier.signed.seal.get_id() != seal_id);
        self.contributions.push((dealer, contribution));
        self.contributed_at = context.now;
        self.is_merge_unconfirmed = false;
        Ok(())
    }

    fn find_seal(&self, seal_id: SealId) -> Option<&Seal> {
        let mut seals =
            self.contributions.iter().map(|(_, contribution)| &contribution.signed.seal);
        seals.find(|seal| seal.get_id() == seal_id)
    }

    fn iter_missing_dealers(
        &self,
        context: &Context,
        source: &Configuration,
    ) -> impl Iterator<Item = PeerId> {
        let missing = MemberIndex::ALL.into_iter().filter(|&index| {
            !self.find_seal((source.id.number, index, None)).is_some_and(Seal::has_dealing)
        });
        missing.map(|index| context.resolve_peer_id(source.get_seat(index)))
    }

    fn has_replica_dealt(&self, replica: PeerId, number: u64) -> bool {
        let mut seals = self.contributions.iter().map(|(_, dealt)| &dealt.signed.seal);
        seals.any(|seal| seal.get_replica() == Some(replica) && seal.source.number == number)
    }

    fn iter_missing_replicas(&self, base: &Manifest) -> impl Iterator<Item = PeerId> {
        self.replicas.iter().copied().filter(|&replica| {
            !base.iter_sources().any(|source| self.has_replica_dealt(replica, source.id.number))
        })
    }

    fn request_seals(&mut self, context: &mut Context, base: &Manifest) {
        if !self.seal_timer.start_attempt(RETRY_STEP, context.now) {
            return;
        }
        let configuration = base.configuration.id;
        let needs_fallbacks = self.fallback_timeout_at.is_some()
            || self.contributions.iter().any(|(_, dealt)| dealt.signed.seal.is_uninstalled);
        let sources: Vec<_> = match needs_fallbacks {
            true => base.iter_sources().collect(),
            false => base.iter_required_sources().chain(base.get_salvage_source()).collect(),
        };
        let dealers: BTreeSet<_> = sources
            .into_iter()
            .flat_map(|source| self.iter_missing_dealers(context, source))
            .chain(self.iter_missing_replicas(base))
            .collect();
        for dealer in dealers {
            context.send_for_target(
                dealer,
                configuration,
                &self.selection,
                Message::Seal(self.offers.clone()),
            );
        }
    }

    fn compute_size_bound(&self) -> usize {
        let seals = self.contributions.iter().map(|(_, contribution)| &contribution.signed.seal);
        let accused = self.complaints.iter().map(|complaint| &complaint.part.signed.seal);
        let evidence_hashes = seals.clone().flat_map(|seal| &seal.evidence_hashes);
        self.commits.1.count_bytes(evidence_hashes.collect::<BTreeSet<_>>())
            + compute_max_proposal_bytes(seals.chain(accused))
    }

    /// Drops the seals of earlier configurations, oldest first, until a proposal fits in a message.
    /// Those configurations stay unresolved, so their holders keep their shares.
    fn drop_excess_seals(&mut self, base: &Manifest) {
        for &number in base.unresolved.keys().chain([&SALVAGE_NUMBER]) {
            if self.compute_size_bound() <= MAX_PEER_MESSAGE_BYTES {
                break;
            }
            self.contributions.retain(|(_, dealt)| dealt.signed.seal.source.number != number);
            self.complaints.retain(|complaint| complaint.part.signed.seal.source.number != number);
        }
    }

    /// Whether a dealer's contribution for an earlier configuration may still be in transit. A merge
    /// without it would replace a fallback that members without the newer shares still depend on.
    fn awaits_earlier_dealing(&self, context: &Context, base: &Manifest) -> bool {
        let has_contributed = |peer_id| self.contributions.iter().any(|&(id, _)| id == peer_id);
        let mut earlier = base.iter_sources().filter(|source| source.id != base.configuration.id);
        context.now < self.contributed_at + REORDERING_TIMEOUT
            && earlier.any(|source| {
                let missing = Vec::from_iter(self.iter_missing_dealers(context, source));
                missing.len() < SHARE_COUNT && missing.into_iter().any(has_contributed)
            })
    }

    fn build_ballot(&mut self, context: &mut Context, base: &Manifest) -> Option<Ballot> {
        if self.awaits_earlier_dealing(context, base) {
            return None;
        }
        self.drop_excess_seals(base);
        let are_all_dealt = self.replicas.is_empty()
            && self.contributions.iter().all(|(_, dealt)| dealt.signed.seal.has_dealing());
        let grace_period = if are_all_dealt { SEAL_GRACE_PERIOD } else { DEALING_GRACE_PERIOD };
        // The replicas of a suspended shard may not have announced themselves yet.
        let has_statement = self.contributions.iter().any(|(_, it)| it.signed.seal.is_statement());
        let may_wait = context.now < self.started_at + grace_period
            && (has_statement
                || base
                    .iter_required_sources()
                    .flat_map(|source| self.iter_missing_dealers(context, source))
                    .chain(self.iter_missing_replicas(base))
                    .any(|dealer| context.is_active(dealer)));
        let seal_count = self.contributions.len();
        let may_await_fallbacks = self.fallback_timeout_at.is_none_or(|time| context.now < time);
        let is_awaiting_fallbacks = may_await_fallbacks && self.fallback_timeout_at.is_some();
        if (may_wait || is_awaiting_fallbacks) && self.is_merge_unconfirmed {
            return None;
        }
        self.contributions.sort_by_key(|(dealer, dealt)| {
            (
                context.shared.faulty_dealers.contains(dealer),
                dealt.signed.seal.get_replica().is_some(),
            )
        });
        let seals: Vec<_> =
            self.contributions.iter().map(|(_, contribution)| &contribution.signed.seal).collect();
        let mut plan =
            base.merge_seals(context, &self.target, &seals, &self.commits, &self.complaints)?;
        let must_await_fallbacks = may_await_fallbacks && plan.lacks_fallback_dealers;
        if must_await_fallbacks && !is_awaiting_fallbacks {
            self.fallback_timeout_at = Some(context.now + SEAL_GRACE_PERIOD);
            self.seal_timer = RetryTimer::default();
        }
        if must_await_fallbacks || (may_wait && plan.manifest.has_earlier_sources()) {
            self.is_merge_unconfirmed = true;
            return None;
        }
        let dealings: Vec<_> =
            self.contributions.iter().map(|(_, dealt)| &dealt.commitments).collect();
        let commitments = plan.combine_commitments(&dealings)?;
        plan.set_commitments(&commitments);
        let proposal = ActivationProposal::new(
            &self.target,
            self.selection.skipped.clone(),
            plan.manifest.compute_hash(),
            context.directory.epoch(),
        );
        Some(Ballot {
            activation: Activation { proposal, signatures: BTreeMap::new() },
            seal_count,
            commitments,
            objectors: BTreeSet::new(),
            signable_at: None,
            quorum_at: None,
            propose_timer: RetryTimer::default(),
            // A proposal takes about as long as the dealings did, and a sync.
            propose_step: (2 * context.now.duration_since(self.started_at))
                .clamp(RETRY_STEP, MAX_RETRY_STEP)
                * (1 + self.compute_size_bound() / BYTES_PER_RETRY_STEP) as u32,
            submit_timer: RetryTimer::default(),
            forwarding_timers: BTreeMap::new(),
        })
    }

    fn send_proposal(&self, context: &mut Context, base: &Manifest, member_index: MemberIndex) {
        let Some(ballot) = &self.ballot else { return };
        let message = Message::Propose(Box::new(self.build_proposal(ballot, member_index, false)));
        let peer_id = self.target.get_seat(member_index).peer_id;
        context.send_for_target(peer_id, base.configuration.id, &self.selection, message);
    }

    fn build_complete_proposal(&self, member_index: MemberIndex) -> Option<CompleteProposal> {
        let ballot = self.ballot.as_ref()?;
        let member_parts = self.offers.iter().map(|(&index, offer)| {
            let ciphertexts = self.contributions[..ballot.seal_count]
                .iter()
                .map(|(_, dealt)| dealt.ciphertexts.get(&index).cloned().unwrap_or_default());
            (index, (offer.clone(), ciphertexts.collect()))
        });
        Some(CompleteProposal {
            proposal: self.build_proposal(ballot, member_index, true),
            member_parts: member_parts.collect(),
        })
    }

    /// Unless `is_complete`, omits what the member at `member_index` does not need.
    fn build_proposal(
        &self,
        ballot: &Ballot,
        member_index: MemberIndex,
        is_complete: bool,
    ) -> ManifestProposal {
        let contributions =
            self.contributions[..ballot.seal_count].iter().map(|(_, contribution)| contribution);
        let mut hashes: BTreeSet<_> = contributions
            .clone()
            .flat_map(|contribution| &contribution.signed.seal.commit_hashes)
            .collect();
        let peer_id = self.target.get_seat(member_index).peer_id;
        let may_omit_commits = !is_complete && ballot.propose_timer.attempt_count == 1;
        for (dealer, contribution) in &self.contributions {
            let seal = &contribution.signed.seal;
            if *dealer == peer_id && seal.has_dealing() && may_omit_commits {
                for hash in &seal.commit_hashes {
                    hashes.remove(hash);
                }
            }
        }
        let evidence_hashes: BTreeSet<_> = (contributions.clone())
            .flat_map(|contribution| &contribution.signed.seal.evidence_hashes)
            .collect();
        let get_part = |contribution: &Contribution| SealedPart {
            signed: contribution.signed.clone(),
            ciphertext: contribution.ciphertexts.get(&member_index).cloned().unwrap_or_default(),
        };
        let dealings = contributions
            .clone()
            .filter(|_| is_complete || ballot.objectors.contains(&member_index));
        ManifestProposal {
            epoch: ballot.activation.proposal.epoch,
            parts: contributions.map(get_part).collect(),
            commits: hashes.into_iter().map(|hash| self.commits.0[hash].clone()).collect(),
            evidence: self.commits.1.list_evidence(evidence_hashes),
            complaints: self.complaints.clone(),
            commitments: ballot.commitments.clone(),
            dealt_commitments: dealings
                .map(|contribution| contribution.commitments.clone())
                .collect(),
        }
    }
}
