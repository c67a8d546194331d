//! Keeps an earlier configuration's fragments until the active members hold them.
//!
//! A fragment is ciphertext, so keeping one does not delay the erasure of any share.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{erasure::PieceCommitment, vss::MemberIndex};

use super::{
    FragmentId, MemberStatus,
    context::{Context, StepResult, ignore_unless},
    durable::RecordScan,
    message_size::MAX_CONTENT_RECORDS,
    shard::Shard,
};
use crate::{directory::PeerId, placement::ConfigurationId};

/// The most tags in [`MemberStatus::missing_fragments`]: a carried and a later version of each record.
const MAX_MISSING_FRAGMENTS: usize = 2 * MAX_CONTENT_RECORDS;

pub(super) type FragmentSet = BTreeMap<FragmentId, PieceCommitment>;

/// The latest [`MemberStatus::missing_fragments`] of each active member.
#[derive(Default)]
pub(super) struct FragmentReports(BTreeMap<MemberIndex, BTreeSet<u64>>);

impl FragmentReports {
    pub fn insert(&mut self, member_index: MemberIndex, status: &MemberStatus) -> StepResult {
        ignore_unless(status.missing_fragments.len() <= MAX_MISSING_FRAGMENTS)?;
        self.0.insert(member_index, status.missing_fragments.clone());
        Ok(())
    }

    /// Whether a member of `active` lacks the version of `id`, under `min_holder_count` have
    /// reported that they hold it, and the member with the index of `id` is not among those.
    pub fn is_needed(
        &self,
        active: ConfigurationId,
        id: FragmentId,
        min_holder_count: usize,
    ) -> bool {
        let tag = id.compute_tag(active);
        let holder_count = self.0.values().filter(|missing| !missing.contains(&tag)).count();
        holder_count < min_holder_count.min(self.0.len())
            && self.0.get(&id.member_index).is_none_or(|missing| missing.contains(&tag))
    }
}

impl RecordScan {
    pub fn list_stored_fragments(&self) -> FragmentSet {
        let versions = self.states.values().flat_map(|state| state.versions());
        let fragments = versions.filter(|held| held.has_all_pieces()).filter_map(|held| {
            Some((FragmentId::new(&held.proposal, held.member_index), held.get_commitments()?.0))
        });
        fragments.collect()
    }
}

impl Shard {
    /// Sends `member` the retained fragments of its index that its own repair has failed to get.
    pub fn send_retained_fragments(
        &self,
        context: &mut Context,
        member: PeerId,
        status: &MemberStatus,
    ) -> StepResult {
        // Members accept fragments only from listed peers.
        ignore_unless(status.is_complete && context.directory.get_peer(context.peer_id).is_some())?;
        let member_index = self.active.find_member_index(member);
        let mut fragments = Vec::from_iter(self.retirement.iter_retained_fragments());
        fragments.retain(|(id, _)| {
            Some(id.member_index) == member_index
                && status.missing_fragments.contains(&id.compute_tag(self.active.id))
        });
        if !fragments.is_empty() {
            context.verify_request_rate(member)?;
            self.send_fragments(context, member, &fragments);
        }
        Ok(())
    }
}
