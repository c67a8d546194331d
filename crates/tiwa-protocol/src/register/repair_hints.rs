//! What requests of clients show about missing shares and pieces, so that no repair waits for an audit.

use std::collections::{BTreeMap, BTreeSet};

use tiwa_crypto::{
    keys::RecordId,
    vss::{MemberIndex, SHARE_COUNT},
};

use super::{Commit, Member, RecordKey, ReplyBody, member::OpenRecord};
use crate::placement::{QUORUM, ShardId};

/// The hints of one seat since the latest tick.
#[derive(Default)]
pub(crate) struct RepairHints {
    /// The commits that each other member has not acknowledged to their writers.
    pub missed_commits: BTreeMap<MemberIndex, BTreeMap<RecordId, Commit>>,
    /// For each record, a saved commit and the members that its writer has yet to reach. `None`
    /// withdraws an earlier report.
    pub provisional_reports: BTreeMap<RecordId, Option<(Commit, Vec<MemberIndex>)>>,
    /// The records of which this member could not read a piece.
    pub damaged_records: BTreeSet<RecordId>,
    /// The records of which this member has staged or committed a version.
    pub written_records: BTreeSet<RecordId>,
    /// The number of reclaimable deletion markers that this member has committed.
    pub marker_count: usize,
}

impl RepairHints {
    pub fn add_missed_commit(&mut self, commit: &Commit, members: &[MemberIndex]) {
        for &member_index in members {
            let commits = self.missed_commits.entry(member_index).or_default();
            commits.insert(commit.proposal.record_id(), commit.clone());
        }
    }
}

impl Member {
    pub(crate) fn take_repair_hints(&mut self, shard: ShardId) -> Option<RepairHints> {
        self.seats.get_mut(&shard).map(|seat| std::mem::take(&mut seat.repair_hints))
    }

    /// The reply is the same whether or not the member holds `commit`.
    pub(super) fn handle_missed_write(
        &mut self,
        record: &OpenRecord,
        commit: Commit,
        members: BTreeSet<MemberIndex>,
        is_provisional: bool,
    ) -> ReplyBody {
        if record.state.get_highest_commit().as_ref() == Some(&commit)
            && let Some(seat) = self.seats.get_mut(&record.key.configuration.shard)
        {
            let members = Vec::from_iter(members.into_iter().take(SHARE_COUNT - QUORUM));
            let hints = &mut seat.repair_hints;
            if !is_provisional {
                hints.add_missed_commit(&commit, &members);
            }
            let report = is_provisional.then_some((commit, members));
            hints.provisional_reports.insert(record.key.record_id, report);
        }
        ReplyBody::Committed(None)
    }

    pub(super) fn record_write(&mut self, key: &RecordKey) {
        if let Some(seat) = self.seats.get_mut(&key.configuration.shard) {
            seat.repair_hints.written_records.insert(key.record_id);
        }
    }

    pub(super) fn record_marker(&mut self, key: &RecordKey) {
        if let Some(seat) = self.seats.get_mut(&key.configuration.shard) {
            seat.repair_hints.marker_count += 1;
        }
    }

    pub(super) fn record_damaged_piece(&mut self, key: &RecordKey) {
        if let Some(seat) = self.seats.get_mut(&key.configuration.shard) {
            seat.repair_hints.damaged_records.insert(key.record_id);
        }
    }
}
