//! Describes each committee by how it differs from the one that rendezvous hashing computes.
//!
//! The *ranked* peers are those that hold a seat. Unlike the candidates of placement, they include
//! every member, and they do not change when peers fall silent or return. A shard's *exception* lists
//! either the ranked peers that the computation must skip or, if it has 9 entries, the members.

use std::collections::BTreeSet;

use tiwa_crypto::vss::SHARE_COUNT;

use crate::{
    directory::{
        Directory, PeerId,
        extension::{ExtensionRow, TableId},
        state::ShardRow,
    },
    placement::{
        Candidate, MAX_SEATS_PER_GROUP, ShardId, compute_score, derive_committee_key,
        select_committee,
    },
};

/// A table of lost configurations is pruned once under one in this many of its rows is active.
const ROWS_PER_ACTIVE_ROW: usize = 16;

impl Directory {
    /// Computes the configuration number and the members of `shard` in a compact directory.
    pub(in crate::directory) fn compute_members(
        &self,
        shard: ShardId,
    ) -> Option<(u64, [PeerId; SHARE_COUNT])> {
        let select_members = |candidates: &[Candidate], skipped: &[PeerId]| {
            let candidates = candidates.iter().filter(|peer| !skipped.contains(&peer.peer_id));
            let committee: [Candidate; SHARE_COUNT] =
                select_committee(shard, candidates.copied()).try_into().ok()?;
            Some(committee.map(|member| member.peer_id))
        };
        if self.epoch() == 0 {
            let members = select_members(self.get_candidates(), &[]);
            return Some((0, members.filter(|_| shard.0 < self.shard_count())?));
        }
        let (summary, exception) = (self.get_summaries().get(shard)?, self.get_exception(shard));
        let members = (exception.try_into().ok())
            .or_else(|| select_members(self.get_ranked_peers(), exception))?;
        Some((summary.number, summary.arrange_members(members)))
    }

    /// Updates the seatless peers and the exceptions of an epoch that follows `previous`.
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
        for shard in shards {
            let exception = self.compute_exception(shard, &ranked_peers);
            if exception.is_empty() {
                self.extensions.remove_row(
                    TableId::CommitteeExceptions,
                    shard.0,
                    self.header.number,
                );
            } else if exception != self.get_exception(shard) {
                let row = ExtensionRow::CommitteeException(exception);
                self.insert_extension_row(TableId::CommitteeExceptions, shard.0, row);
            }
        }
        self.prune_lost_configurations(TableId::RolledBackShards, Self::is_rolled_back);
        self.prune_lost_configurations(TableId::RestoredShards, Self::is_restored);
    }

    pub(super) fn get_exception(&self, shard: ShardId) -> &[PeerId] {
        let row = self.extensions.get_row(TableId::CommitteeExceptions, shard.0);
        row.map_or(&[], read_exception)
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

    /// Lists the shards whose exception names a peer that has lost its last seat since `previous`, and
    /// those in which a peer that has gained its first one ranks above a member.
    fn list_reranked_shards(&self, previous: &Self, ranked_peers: &[Candidate]) -> Vec<ShardId> {
        let mut shards = Vec::new();
        let is_unranked = |&peer_id: &PeerId| self.get_seat_count(peer_id) == 0;
        if previous.iter_peers().any(|(id, _)| is_unranked(&id) && previous.get_seat_count(id) > 0)
        {
            let exceptions = self.extensions.iter_rows(TableId::CommitteeExceptions);
            let obsolete =
                exceptions.filter(|(_, row)| read_exception(row).iter().any(is_unranked));
            shards.extend(obsolete.map(|(key, _)| ShardId(key)));
        }
        let newcomers = ranked_peers.iter().filter(|it| previous.get_seat_count(it.peer_id) == 0);
        let seeds: Vec<_> = newcomers.map(|peer| peer.seed).collect();
        if !seeds.is_empty() {
            for (shard, row) in self.shards.iter().map(|(key, row)| (ShardId(key), row)) {
                let key = derive_committee_key(shard);
                let max_score = compute_max_score(key, row, ranked_peers);
                if seeds.iter().any(|&seed| compute_score(key, seed) <= max_score) {
                    shards.push(shard);
                }
            }
        }
        shards
    }

    /// Returns an empty list if the ranking alone gives the members of `shard`.
    fn compute_exception(&self, shard: ShardId, ranked_peers: &[Candidate]) -> Vec<PeerId> {
        let row = self.shards.get(shard.0).expect("the caller lists existing shards");
        let (key, members) = (derive_committee_key(shard), row.seats.map(|(peer_id, _)| peer_id));
        let max_score = compute_max_score(key, row, ranked_peers);
        let contenders = ranked_peers.iter().filter(|it| compute_score(key, it.seed) <= max_score);
        let mut contenders: Vec<_> = contenders.copied().collect();
        contenders.sort_by_key(|peer| compute_score(key, peer.seed));
        let (mut member_groups, mut skipped) = (Vec::new(), Vec::new());
        for peer in &contenders {
            if members.contains(&peer.peer_id) {
                member_groups.push(peer.group);
            } else if member_groups.iter().filter(|&&group| group == peer.group).count()
                < MAX_SEATS_PER_GROUP
            {
                skipped.push(peer.peer_id);
            }
        }
        // The check covers committees that break the group limit, which the ranking never gives.
        let is_sufficient = skipped.len() < SHARE_COUNT && {
            let unskipped = contenders.into_iter().filter(|peer| !skipped.contains(&peer.peer_id));
            let committee = select_committee(shard, unskipped);
            members.iter().all(|&peer_id| committee.iter().any(|peer| peer.peer_id == peer_id))
        };
        if is_sufficient { skipped } else { members.to_vec() }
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

fn read_exception(row: &ExtensionRow) -> &[PeerId] {
    match row {
        ExtensionRow::CommitteeException(peer_ids) => peer_ids,
        _ => &[],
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
