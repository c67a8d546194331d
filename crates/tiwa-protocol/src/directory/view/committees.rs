//! Describes each committee by how it differs from the one that rendezvous hashing computes.
//!
//! The *ranked* peers are those that hold a seat. Unlike the candidates of placement, they include
//! every member, and they do not change when peers fall silent or return. A shard's [`SkipMask`] names
//! the ranked peers that the computation must skip. If no mask can, its *exception* lists the members.

use std::collections::BTreeSet;

use tiwa_crypto::{hash::Digest, vss::SHARE_COUNT};

use super::{omitted_tables::OMITTED_TABLES, shard_array::ShardArray, skip_mask::SkipMask};
use crate::{
    directory::{
        Directory, PeerId, PeerStatus,
        extension::{ExtensionRow, TableId},
        state::ShardRow,
    },
    placement::{Candidate, ShardId, compute_score, derive_committee_key},
};

/// A table of lost configurations is pruned once under one in this many of its rows is active.
const ROWS_PER_ACTIVE_ROW: usize = 16;

impl Directory {
    /// Computes the configuration number and the members of `shard` in a compact directory.
    pub(in crate::directory) fn compute_members(
        &self,
        shard: ShardId,
    ) -> Option<(u64, [PeerId; SHARE_COUNT])> {
        let select_members = |mask: SkipMask, candidates| {
            mask.select_members(shard, candidates, |peer_id| self.is_peer_departing(peer_id))
        };
        if self.epoch() == 0 {
            let members = select_members(SkipMask::default(), self.get_candidates());
            return Some((0, members.filter(|_| shard.0 < self.shard_count())?));
        }
        let summary = self.get_summaries().get(shard)?;
        let members = (self.get_exception(shard).try_into().ok())
            .or_else(|| select_members(self.get_skip_mask(shard), self.get_ranked_peers()))?;
        Some((summary.number, summary.arrange_members(members)))
    }

    /// Updates the seatless peers, the masks and the exceptions of an epoch that follows `previous`.
    pub(in crate::directory) fn describe_committees(&mut self, previous: &Self) {
        if !self.has_rules_v5() {
            return;
        }
        let mut shards = BTreeSet::from_iter(self.iter_activated_shards(previous));
        if shards.is_empty() && self.get_peers_hash() == previous.get_peers_hash() {
            return;
        }
        self.update_seatless_peers();
        let ranked_peers = self.get_ranked_peers().to_vec();
        if previous.has_rules_v5() {
            shards.extend(self.list_reranked_shards(previous, &ranked_peers));
        } else if self.shards.iter().all(|(_, row)| row.number == 0) {
            // The genesis has computed these committees, and doing so again would take half a second.
            shards.clear();
        }
        shards.into_iter().for_each(|shard| self.describe_committee(shard, &ranked_peers));
        self.prune_lost_configurations(TableId::RolledBackShards, Self::is_rolled_back);
        self.prune_lost_configurations(TableId::RestoredShards, Self::is_restored);
    }

    pub(super) fn get_exception(&self, shard: ShardId) -> &[PeerId] {
        match self.extensions.get_row(TableId::CommitteeExceptions, shard.0) {
            Some(ExtensionRow::CommitteeException(peer_ids)) => peer_ids,
            _ => &[],
        }
    }

    pub(super) fn get_skip_mask(&self, shard: ShardId) -> SkipMask {
        match self.is_compact() {
            true => SkipMask(u16::from_le_bytes(self.get_summaries().skip_masks.get(shard.0))),
            false => self
                .extensions
                .get_row(TableId::SkipMasks, shard.0)
                .map(read_mask)
                .unwrap_or_default(),
        }
    }

    /// Returns the masks as a compact directory holds them.
    pub(super) fn collect_skip_masks(&self) -> ShardArray<2> {
        let mut masks = self.get_summaries().skip_masks.clone();
        let rows = self.extensions.iter_rows(TableId::SkipMasks).filter(|_| !self.is_compact());
        masks.set_elements(rows.map(|(key, row)| (key, read_mask(row).0.to_le_bytes())));
        masks
    }

    /// Turns the hashes of the extension tables into those of a client's tables and arrays.
    pub(in crate::directory) fn add_summary_hashes(&self, hashes: &mut Vec<(TableId, Digest)>) {
        let is_omitted =
            |table_id| table_id == TableId::SkipMasks || OMITTED_TABLES.contains(&table_id);
        hashes.retain(|&(table_id, _)| self.is_compact() || !is_omitted(table_id));
        hashes.push((TableId::ShardSummaries, self.get_summaries().compute_hash()));
        hashes.push((TableId::SkipMasks, self.collect_skip_masks().compute_hash()));
    }

    /// Moves the masks into the summaries, before the directory becomes compact.
    pub(in crate::directory) fn move_masks_to_summaries(&mut self) {
        let masks = self.collect_skip_masks();
        masks.iter().for_each(|(key, _)| self.extensions.remove_row(TableId::SkipMasks, key, 0));
        self.summaries.get_mut().expect("collecting has built the summaries").skip_masks = masks;
    }

    /// Whether placement replaces the peer in all its seats.
    fn is_peer_departing(&self, peer_id: PeerId) -> bool {
        self.get_peer(peer_id)
            .is_none_or(|it| it.status != PeerStatus::Active || it.drain.is_some())
    }

    /// Lists the ranked peers in ID order.
    pub(in crate::directory) fn list_ranked_peers(&self) -> Vec<Candidate> {
        let mut seatless = self.extensions.iter_rows(TableId::SeatlessPeers).peekable();
        self.iter_peers()
            .filter(|(peer_id, _)| seatless.next_if(|&(key, _)| key == peer_id.0).is_none())
            .map(|(peer_id, peer)| Candidate::new(peer_id, peer))
            .collect()
    }

    /// In the first epoch of these rules, every shard counts as activated.
    fn iter_activated_shards(&self, previous: &Self) -> impl Iterator<Item = ShardId> {
        let first_epoch = if previous.has_rules_v5() { self.epoch() } else { 0 };
        self.shards.iter_modified(first_epoch).map(|(key, _)| ShardId(key))
    }

    fn update_seatless_peers(&mut self) {
        let rows = self.extensions.iter_rows(TableId::SeatlessPeers);
        let recorded = BTreeSet::from_iter(rows.map(|(key, _)| key));
        let seatless = self.iter_peers().filter(|&(peer_id, _)| self.get_seat_count(peer_id) == 0);
        let seatless = BTreeSet::from_iter(seatless.map(|(peer_id, _)| peer_id.0));
        for &key in recorded.difference(&seatless) {
            self.extensions.remove_row(TableId::SeatlessPeers, key, self.header.number);
        }
        for &key in seatless.difference(&recorded) {
            self.insert_extension_row(TableId::SeatlessPeers, key, ExtensionRow::SeatlessPeer);
        }
        self.reset_ranked_peers();
    }

    /// Lists the shards whose mask can depend on a peer that has changed since `previous`: one that has
    /// gained its first seat, has lost its last one, or has begun or ceased to depart.
    fn list_reranked_shards(&self, previous: &Self, ranked_peers: &[Candidate]) -> Vec<ShardId> {
        let (mut new_seeds, mut former_seeds, mut changed_seeds) =
            (Vec::new(), Vec::new(), Vec::new());
        for &Candidate { peer_id, seed, .. } in ranked_peers {
            if previous.get_seat_count(peer_id) == 0 {
                new_seeds.push(seed);
            } else if previous.is_peer_departing(peer_id) != self.is_peer_departing(peer_id) {
                changed_seeds.push(seed);
            }
        }
        let former_peers = previous.get_ranked_peers().iter();
        former_seeds.extend(
            former_peers.filter(|it| self.get_seat_count(it.peer_id) == 0).map(|it| it.seed),
        );
        let mut shards = Vec::new();
        let mut add_shards = |keys: &mut dyn Iterator<Item = u32>, seeds: &[u64]| {
            shards.extend(keys.take_while(|_| !seeds.is_empty()).map(ShardId).filter(|&shard| {
                let key = derive_committee_key(shard);
                let max_score = compute_max_score(key, self.get_shard_row(shard), ranked_peers);
                seeds.iter().any(|&seed| compute_score(key, seed) <= max_score)
            }))
        };
        let iter_masks = || self.extensions.iter_rows(TableId::SkipMasks);
        let described = iter_masks().chain(self.extensions.iter_rows(TableId::CommitteeExceptions));
        let dependent = iter_masks().filter(|(_, row)| read_mask(row).skips_departing());
        add_shards(&mut self.shards.iter().map(|(key, _)| key), &new_seeds);
        add_shards(&mut described.map(|(key, _)| key), &former_seeds);
        add_shards(&mut dependent.map(|(key, _)| key), &changed_seeds);
        shards
    }

    fn get_shard_row(&self, shard: ShardId) -> &ShardRow {
        self.shards.get(shard.0).expect("the caller lists existing shards")
    }

    /// Gives `shard` a mask or an exception, or neither if the ranking alone gives its members.
    fn describe_committee(&mut self, shard: ShardId, ranked_peers: &[Candidate]) {
        let row = self.get_shard_row(shard);
        let (key, members) = (derive_committee_key(shard), row.seats.map(|(peer_id, _)| peer_id));
        let max_score = compute_max_score(key, row, ranked_peers);
        let contenders = ranked_peers.iter().filter(|it| compute_score(key, it.seed) <= max_score);
        let mut contenders: Vec<_> = contenders.copied().collect();
        contenders.sort_by_key(|peer| compute_score(key, peer.seed));
        let is_departing = |peer_id| self.is_peer_departing(peer_id);
        // The check covers peers with equal scores.
        let mask = SkipMask::find(&members, &contenders, is_departing).filter(|mask| {
            let selected = mask.select_members(shard, &contenders, is_departing);
            selected.is_some_and(|selected| members.iter().all(|id| selected.contains(id)))
        });
        let (exception, mask) =
            (if mask.is_some() { &[][..] } else { &members }, mask.unwrap_or_default());
        if mask == SkipMask::default() {
            self.extensions.remove_row(TableId::SkipMasks, shard.0, self.header.number);
        } else if mask != self.get_skip_mask(shard) {
            self.insert_extension_row(TableId::SkipMasks, shard.0, ExtensionRow::SkipMask(mask.0));
        }
        if exception.is_empty() {
            self.extensions.remove_row(TableId::CommitteeExceptions, shard.0, self.header.number);
        } else if exception != self.get_exception(shard) {
            let row = ExtensionRow::CommitteeException(exception.to_vec());
            self.insert_extension_row(TableId::CommitteeExceptions, shard.0, row);
        }
    }

    /// A rollback gives every shard a row in `table_id`, which has no effect after the shard's next
    /// activation. Removing the rows one by one would exceed the table's log of deletions.
    fn prune_lost_configurations(
        &mut self,
        table_id: TableId,
        is_active: fn(&Self, ShardId) -> bool,
    ) {
        let keys = self.extensions.iter_rows(table_id).map(|(key, _)| key);
        let (active, obsolete): (Vec<_>, Vec<_>) =
            keys.partition(|&key| is_active(self, ShardId(key)));
        if active.len() * ROWS_PER_ACTIVE_ROW < active.len() + obsolete.len() {
            for key in obsolete {
                self.extensions.remove_row(table_id, key, self.header.number);
            }
        }
    }
}

pub(super) fn read_mask(row: &ExtensionRow) -> SkipMask {
    match *row {
        ExtensionRow::SkipMask(bits) => SkipMask(bits),
        _ => SkipMask::default(),
    }
}

/// Returns the score of the lowest-ranked member in `row`.
fn compute_max_score(key: u64, row: &ShardRow, ranked_peers: &[Candidate]) -> u64 {
    let scores = row.seats.iter().map(|&(peer_id, _)| {
        let index = ranked_peers.binary_search_by_key(&peer_id, |peer| peer.peer_id);
        compute_score(key, ranked_peers[index.expect("every member is ranked")].seed)
    });
    scores.max().unwrap_or(0)
}
