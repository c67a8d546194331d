//! Selects the sharing of one record that a handoff reshares, and the one that its manifest keeps.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tiwa_crypto::{hash::Digest, vss::THRESHOLD};

use super::{
    Seal,
    contribution::{SealId, SharingId},
    manifest::{SealedConfiguration, Sharing},
};

/// Maps each source number and sharing hash to its positions in unaccused dealings of distinct indexes.
type HolderIndex = BTreeMap<(u64, Digest), Dealings>;

#[derive(Default)]
pub(super) struct Dealings {
    positions: Vec<(usize, usize)>,
    member_count: usize,
}

#[derive(Clone, Copy)]
pub(super) struct DealtSharing<'a> {
    pub sharing: &'a Sharing,
    /// `None` for a deletion, which needs no dealer.
    pub sharing_id: Option<SharingId>,
    /// For each dealer, the index of its seal and the index of the version in its dealing.
    pub positions: &'a [(usize, usize)],
    /// Omits replicas. Any peer can claim to be one, and only the 5 reshared dealings are verified.
    member_count: usize,
}

#[derive(Default)]
pub(super) struct Selection<'a> {
    /// The first candidate that is a deletion or has 5 dealers.
    pub surviving: Option<DealtSharing<'a>>,
    /// A sharing of the newest version: the fallback if that version survives, and else pending.
    pub earlier: Option<&'a Sharing>,
    /// Whether `earlier` is pending, and absent dealers could complete it.
    pub is_awaited: bool,
}

impl<'a> DealtSharing<'a> {
    fn new(sharing: &'a Sharing, holders: &'a HolderIndex) -> Self {
        let Sharing { source, version } = sharing;
        let sharing_id = (version.to_proposal().get_commitments())
            .map(|(_, commitments)| SharingId::new(&version.commit.proposal.header, commitments));
        let dealings = sharing_id.and_then(|id| holders.get(&(*source, id.compute_hash())));
        let positions = dealings.map_or(&[][..], |it| &it.positions);
        Self {
            sharing,
            sharing_id,
            positions,
            member_count: dealings.map_or(0, |it| it.member_count),
        }
    }

    fn is_recoverable(&self) -> bool {
        self.sharing_id.is_none() || self.positions.len() >= THRESHOLD
    }
}

/// Selects among one record's `candidates`, which are ordered newest first. `fallback_sources` are
/// those of `sources` that the previous manifest does not await.
///
/// A fallback stays the same while as many members deal it as the newer sharing, since 2 members
/// can miss several handoffs. Only those of the oldest source do, which bounds the sources.
pub(super) fn select_sharings<'a>(
    candidates: &'a [Sharing],
    holders: &'a HolderIndex,
    sources: &BTreeMap<u64, SealedConfiguration>,
    fallback_sources: &BTreeSet<u64>,
) -> Selection<'a> {
    let mut dealt = candidates.iter().map(|sharing| DealtSharing::new(sharing, holders));
    let surviving = dealt.clone().find(DealtSharing::is_recoverable);
    let Some(newest) = dealt.next() else { return Selection::default() };
    let is_newest = |other: &DealtSharing| other.sharing.has_proposal_of(&newest.sharing.version);
    let older = dealt.next().filter(is_newest);
    let get_source = |dealt: &DealtSharing| sources.get(&dealt.sharing.source);
    if let Some(reshared) = surviving.filter(is_newest) {
        let retained = older.filter(|older| {
            Some(&older.sharing.source) == fallback_sources.first()
                && older.member_count >= reshared.member_count
        });
        let fallback = Some(retained.unwrap_or(reshared)).filter(|fallback| {
            fallback.sharing_id.is_some()
                && get_source(fallback).is_some_and(|source| !source.is_closed())
        });
        return Selection { surviving, earlier: fallback.map(|it| it.sharing), is_awaited: false };
    }
    let can_be_completed = |dealt: &DealtSharing| {
        let absent_count = get_source(dealt).map_or(0, SealedConfiguration::count_absent_dealers);
        dealt.positions.len() + absent_count >= THRESHOLD
    };
    let (pending, is_awaited) = match older {
        Some(older) if older.member_count > newest.member_count && can_be_completed(&older) => {
            (older, true)
        }
        // The members of a source that was not awaited may have erased it.
        _ => (
            newest,
            can_be_completed(&newest) && !fallback_sources.contains(&newest.sharing.source),
        ),
    };
    Selection { surviving, earlier: Some(pending.sharing), is_awaited }
}

/// Adds the first recoverable one of `salvaged` to one record's `candidates`, if none of those is
/// recoverable. Unless `is_closed`, the shard's own seals show the record's latest version, and no
/// other may outrank it.
pub(super) fn add_salvaged_sharing(
    candidates: &mut Vec<Sharing>,
    salvaged: Vec<Sharing>,
    holders: &HolderIndex,
    is_closed: bool,
) {
    let is_recoverable = |sharing: &Sharing| DealtSharing::new(sharing, holders).is_recoverable();
    if candidates.iter().any(is_recoverable) {
        return;
    }
    let max_rank = candidates.first().map(Sharing::get_rank);
    let is_admissible = |sharing: &Sharing| is_closed || Some(sharing.get_rank()) <= max_rank;
    candidates.extend(salvaged.into_iter().filter(is_admissible).find(is_recoverable));
    candidates.sort_by_key(|sharing| Reverse(sharing.get_rank()));
}

pub(super) fn index_holders(seals: &[&Seal], accused: &BTreeSet<SealId>) -> HolderIndex {
    let mut holders = HolderIndex::new();
    for (seal_index, seal) in seals.iter().enumerate() {
        if accused.contains(&seal.get_id()) {
            continue;
        }
        for (item_index, &hash) in seal.sharing_hashes.iter().enumerate() {
            let Dealings { positions, member_count } =
                holders.entry((seal.source.number, hash)).or_default();
            if positions.iter().all(|&(other_index, _)| seals[other_index].dealer != seal.dealer) {
                positions.push((seal_index, item_index));
                *member_count += usize::from(seal.get_replica().is_none());
            }
        }
    }
    holders
}
