//! The statements of suspended members, and this peer's decisions as their witness.
//!
//! A witness either cancels or finalizes a statement, and syncs that decision before it shows it.
//! A member resumes once all witnesses but one have cancelled. Those include 5 of any 6 that finalize,
//! so with 4 liars no statement both lets its member resume and counts as its seal.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    hash::Digest,
    signature::{Signature, VerifyingKey},
    vss::{MemberIndex, SHARE_COUNT, THRESHOLD},
};

use crate::{
    directory::{Directory, PeerId, PeerStatus},
    handoff::{
        Contribution, Seal, SealRole, SignedSeal,
        context::{Context, StepError, StepResult, get_peer_status, ignore_unless},
        contribution::CommitTable,
        durable::Row,
    },
    placement::{Configuration, ConfigurationId},
};

/// Most statements of one member in one configuration. It bounds what a liar makes witnesses store.
pub(super) const MAX_STATEMENT_COUNT: u32 = 256;
/// Witnesses finalize once 7 are left, so this tolerates one that signs nothing.
pub const FINALIZATION_QUORUM: usize = 6;
const FINALIZATION_DOMAIN: &str = "tiwa/1/finalization";

/// The peers that decide whether a statement counts as its member's seal.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses {
    /// The number of the member's earlier statements in this configuration.
    pub sequence: u32,
    /// Has 7 to 9 entries.
    pub keys: BTreeMap<PeerId, VerifyingKey>,
}

/// What one peer stores for one member.
#[derive(Clone, Default, Serialize, Deserialize)]
struct MemberRecord {
    /// The latest one, with every known finalization.
    statement: Option<Contribution>,
    /// For each sequence number that this witness has decided, whether it has finalized it.
    decisions: BTreeMap<u32, bool>,
}

#[derive(Default)]
pub(super) struct Statements(BTreeMap<MemberIndex, MemberRecord>);

impl Witnesses {
    /// Whether `signers` are 6 witnesses, or 5 and the directory has removed every other.
    fn is_quorum(&self, directory: &Directory, signers: &BTreeMap<PeerId, Signature>) -> bool {
        let is_accounted_for = |&witness: &PeerId| {
            signers.contains_key(&witness)
                || get_peer_status(directory, witness) == PeerStatus::Removed
        };
        signers.len() >= FINALIZATION_QUORUM
            || (signers.len() >= THRESHOLD && self.keys.keys().all(is_accounted_for))
    }

    fn verify_signature(
        &self,
        signed_value: &(Digest, Digest),
        (witness, signature): (&PeerId, &Signature),
    ) -> StepResult {
        let key = self.keys.get(witness).ok_or(StepError::Ignored)?;
        Ok(key.verify_value(FINALIZATION_DOMAIN, signed_value, signature)?)
    }

    /// Checks that `signed` is a statement without a dealing, and that its finalizations are valid.
    fn verify_statement(&self, signed: &SignedSeal, network_id: Digest) -> StepResult {
        let seal = &signed.seal;
        ignore_unless(self.sequence < MAX_STATEMENT_COUNT && self.keys.len() <= SHARE_COUNT)?;
        ignore_unless(seal.target_hash.is_none() && !seal.has_dealing())?;
        ignore_unless(seal.sharing_hashes.is_empty())?;
        let value = (network_id, Seal::hash_item(seal));
        signed.finalizations.iter().try_for_each(|it| self.verify_signature(&value, it))
    }

    /// Checks that the statement `signed` counts as a seal.
    pub(in crate::handoff) fn verify_finalized(
        &self,
        signed: &SignedSeal,
        directory: &Directory,
    ) -> StepResult {
        ignore_unless(self.is_quorum(directory, &signed.finalizations))?;
        self.verify_statement(signed, directory.network_id())
    }
}

fn get_witnesses(statement: &Contribution) -> Option<&Witnesses> {
    match &statement.signed.seal.role {
        SealRole::SuspendedMember(witnesses) => Some(witnesses),
        _ => None,
    }
}

impl MemberRecord {
    fn get_statement(&self) -> Option<(&Contribution, &Witnesses)> {
        self.statement.as_ref().and_then(|it| Some((it, get_witnesses(it)?)))
    }
}

impl Statements {
    /// An unreadable row counts as a rolled-back disk.
    pub fn load(context: &mut Context, active: ConfigurationId) -> Self {
        let load_record = |index| {
            Some((index, Row::Statement(index).load(context.store, active).ok().flatten()?))
        };
        Self(MemberIndex::ALL.into_iter().filter_map(load_record).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_statement(&self, member_index: MemberIndex) -> Option<&Contribution> {
        self.0.get(&member_index)?.statement.as_ref()
    }

    /// Iterates over the statements that count as seals.
    pub fn iter_finalized(&self, directory: &Directory) -> impl Iterator<Item = &Contribution> {
        self.0.values().filter_map(move |record| {
            let (statement, witnesses) = record.get_statement()?;
            witnesses.is_quorum(directory, &statement.signed.finalizations).then_some(statement)
        })
    }

    /// Iterates over the statements that `own_id` has yet to decide as a witness.
    pub fn iter_undecided(
        &self,
        own_id: PeerId,
    ) -> impl Iterator<Item = (MemberIndex, &Witnesses)> {
        self.0.iter().filter_map(move |(&index, record)| {
            let (_, witnesses) = record.get_statement()?;
            (witnesses.keys.contains_key(&own_id)
                && !record.decisions.contains_key(&witnesses.sequence))
            .then_some((index, witnesses))
        })
    }

    pub fn list_witnesses(&self) -> BTreeSet<PeerId> {
        let statements = self.0.values().filter_map(MemberRecord::get_statement);
        statements.flat_map(|(_, witnesses)| witnesses.keys.keys().copied()).collect()
    }

    /// Returns [`super::Report::statements`].
    pub fn build_summary(&self) -> BTreeMap<MemberIndex, (u32, BTreeMap<PeerId, Signature>)> {
        let summaries = self.0.iter().filter_map(|(&index, record)| {
            let (statement, witnesses) = record.get_statement()?;
            Some((index, (witnesses.sequence, statement.signed.finalizations.clone())))
        });
        summaries.collect()
    }

    /// Whether this peer has neither the statement with `sequence` nor a later one.
    pub fn lacks_statement(&self, member_index: MemberIndex, sequence: u32) -> bool {
        let held = self.0.get(&member_index).and_then(MemberRecord::get_statement);
        held.is_none_or(|(_, witnesses)| witnesses.sequence < sequence)
    }

    /// Verifies and stores `statement`, if it is its member's latest.
    pub fn insert_statement(
        &mut self,
        context: &mut Context,
        active: &Configuration,
        statement: Contribution,
    ) -> StepResult {
        let (signed, network_id) = (&statement.signed, context.directory.network_id());
        let (index, witnesses) = (signed.seal.dealer, get_witnesses(&statement));
        let witnesses = witnesses.filter(|it| self.lacks_statement(index, it.sequence));
        witnesses.ok_or(StepError::Ignored)?.verify_statement(signed, network_id)?;
        signed.verify_member(active, network_id)?;
        ignore_unless(statement.ciphertexts.is_empty())?;
        statement.clone().verify_contents(&mut CommitTable::default(), context.directory)?;
        self.update_record(context, active.id, index, |record| record.statement = Some(statement))
    }

    /// Stores the new ones of `finalizations`, if they are valid for the statement with `sequence`.
    pub fn insert_finalizations(
        &mut self,
        context: &mut Context,
        active: ConfigurationId,
        (member_index, sequence): (MemberIndex, u32),
        mut finalizations: BTreeMap<PeerId, Signature>,
    ) -> StepResult {
        let held = self.0.get(&member_index).and_then(MemberRecord::get_statement);
        let (Contribution { signed, .. }, witnesses) = held.ok_or(StepError::Ignored)?;
        finalizations.retain(|witness, _| !signed.finalizations.contains_key(witness));
        ignore_unless(witnesses.sequence == sequence && !finalizations.is_empty())?;
        let value = (context.directory.network_id(), Seal::hash_item(&signed.seal));
        finalizations.iter().try_for_each(|it| witnesses.verify_signature(&value, it))?;
        self.update_record(context, active, member_index, |record| {
            record
                .statement
                .iter_mut()
                .for_each(|it| it.signed.finalizations.extend(&finalizations))
        })
    }

    /// Signs the statement of `member_index`, which must be one of [`Self::iter_undecided`].
    pub fn finalize_statement(
        &mut self,
        context: &mut Context,
        active: ConfigurationId,
        member_index: MemberIndex,
    ) -> StepResult {
        let held = self.0.get(&member_index).and_then(MemberRecord::get_statement);
        let (Contribution { signed, .. }, witnesses) = held.ok_or(StepError::Ignored)?;
        let value = (context.directory.network_id(), Seal::hash_item(&signed.seal));
        let (own_id, key) = (context.peer_id, &context.shared.identity_key);
        // A false key in the statement would make the signature spoil the valid ones.
        let signature = (witnesses.keys.get(&own_id) == Some(&key.verifying_key()))
            .then(|| (own_id, key.sign_value(FINALIZATION_DOMAIN, &value)));
        let sequence = witnesses.sequence;
        self.update_record(context, active, member_index, |record| {
            record.decisions.insert(sequence, true);
            record.statement.iter_mut().for_each(|it| it.signed.finalizations.extend(signature));
        })
    }

    /// Fails if this witness has finalized the statement. It need not have seen it.
    pub fn cancel_statement(
        &mut self,
        context: &mut Context,
        active: ConfigurationId,
        (member_index, sequence): (MemberIndex, u32),
    ) -> StepResult {
        ignore_unless(sequence < MAX_STATEMENT_COUNT)?;
        match self.0.get(&member_index).and_then(|record| record.decisions.get(&sequence)) {
            Some(&is_finalized) => ignore_unless(!is_finalized),
            None => self.update_record(context, active, member_index, |record| {
                record.decisions.insert(sequence, false);
            }),
        }
    }

    /// Applies `update` only once its result is durable.
    fn update_record(
        &mut self,
        context: &mut Context,
        active: ConfigurationId,
        member_index: MemberIndex,
        update: impl FnOnce(&mut MemberRecord),
    ) -> StepResult {
        let mut record = self.0.get(&member_index).cloned().unwrap_or_default();
        update(&mut record);
        Row::Statement(member_index).save(context.store, active, &record);
        context.store.sync()?;
        self.0.insert(member_index, record);
        Ok(())
    }
}
