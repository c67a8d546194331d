//! Recovers a replica's missing shares from the holders that have listed them.
//!
//! A masked summand cannot be verified alone. A share that fails is therefore requested from another
//! set of 5 helpers, until every set has been tried.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::CryptoRng;
use tiwa_crypto::{
    hash::Digest,
    reshare::verify_shares,
    share_recovery::add_summands,
    vss::{Commitments, MemberIndex, SHARE_COUNT, Share, THRESHOLD},
};

use super::{Listing, SummandRequest};
use crate::{directory::PeerId, register::CarriedVersion, time::MonotonicTime};

/// A helper that takes longer is left out until the next listing.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// Coprime with 6, 21 and 56, the numbers of sets among 6 to 8 helpers. Adjacent sets differ in
/// only one helper, so a step of 1 would keep a liar for up to 35 rounds.
const SET_INDEX_STEP: usize = 11;

type HelperSet = [MemberIndex; THRESHOLD];

pub(super) struct MissingShare {
    pub version: CarriedVersion,
    pub commitments: Commitments,
}

pub(super) struct Recovery {
    listings: BTreeMap<MemberIndex, Listing>,
    /// By the hash of the sharing, each with the number of sets that have failed.
    missing: BTreeMap<Digest, (MissingShare, usize)>,
    round: u32,
    timeout_at: MonotonicTime,
    /// The helpers of each sharing in this round.
    helper_sets: BTreeMap<Digest, HelperSet>,
    awaited: BTreeSet<MemberIndex>,
    summands: BTreeMap<MemberIndex, BTreeMap<Digest, Share>>,
}

/// Returns the set with `attempt_index` among the helpers in `helper_mask`, unless all were tried.
fn select_helpers(helper_mask: u16, attempt_index: usize) -> Option<HelperSet> {
    let sets = (0..1 << SHARE_COUNT)
        .filter(|set: &u16| set & !helper_mask == 0 && set.count_ones() as usize == THRESHOLD);
    let set_count = Some(sets.clone().count()).filter(|&count| attempt_index < count)?;
    let set = sets.clone().nth(attempt_index * SET_INDEX_STEP % set_count)?;
    let indexes = MemberIndex::ALL.into_iter().filter(|index| set >> index.to_usize() & 1 == 1);
    Vec::from_iter(indexes).try_into().ok()
}

impl Recovery {
    /// Its rounds follow `last_round`.
    pub fn new(
        listings: BTreeMap<MemberIndex, Listing>,
        missing: BTreeMap<Digest, MissingShare>,
        last_round: u32,
    ) -> Self {
        Self {
            listings,
            missing: missing.into_iter().map(|(hash, share)| (hash, (share, 0))).collect(),
            round: last_round,
            timeout_at: MonotonicTime::default(),
            helper_sets: BTreeMap::new(),
            awaited: BTreeSet::new(),
            summands: BTreeMap::new(),
        }
    }

    pub fn get_round(&self) -> u32 {
        self.round
    }

    /// Returns the requests of the next round. There are none once no missing share has another set.
    pub fn start_round(&mut self, now: MonotonicTime) -> Vec<(PeerId, SummandRequest)> {
        (self.round, self.timeout_at) = (self.round.wrapping_add(1), now + ROUND_TIMEOUT);
        let mut selections = BTreeMap::new();
        let helper_sets = self.missing.iter().filter_map(|(&hash, &(_, failure_count))| {
            let helpers = self.listings.iter().filter(|(_, it)| it.sharing_hashes.contains(&hash));
            let helper_mask = helpers.fold(0, |mask, (index, _)| mask | 1 << index.to_usize());
            let selection = selections.entry((helper_mask, failure_count));
            Some((
                hash,
                (*selection.or_insert_with(|| select_helpers(helper_mask, failure_count)))?,
            ))
        });
        self.helper_sets = helper_sets.collect();
        self.awaited = self.helper_sets.values().flatten().copied().collect();
        let mask_keys = BTreeMap::from_iter(self.listings.iter().map(|(&i, it)| (i, it.mask_key)));
        let build_request = |index: &MemberIndex| {
            let mut sharing_hashes = BTreeMap::<_, Vec<_>>::new();
            for (&hash, &set) in self.helper_sets.iter().filter(|(_, set)| set.contains(index)) {
                sharing_hashes.entry(set).or_default().push(hash);
            }
            let request =
                SummandRequest { round: self.round, mask_keys: mask_keys.clone(), sharing_hashes };
            (mask_keys[index].holder, request)
        };
        self.awaited.iter().map(build_request).collect()
    }

    pub fn handle_summands(&mut self, from: PeerId, round: u32, summands: BTreeMap<Digest, Share>) {
        let helper = self.listings.iter().find(|(_, listing)| listing.mask_key.holder == from);
        if let Some((&index, _)) = helper
            && round == self.round
            && summands.len() <= self.helper_sets.len()
            && self.awaited.remove(&index)
        {
            self.summands.insert(index, summands);
        }
    }

    /// Returns the round's verified shares once every helper has answered or timed out.
    pub fn finish_round(
        &mut self,
        member_index: MemberIndex,
        now: MonotonicTime,
        mut rng: &mut dyn CryptoRng,
    ) -> Option<Vec<(CarriedVersion, Share)>> {
        if !self.awaited.is_empty() && now < self.timeout_at {
            return None;
        }
        let (summands, mut sums) = (std::mem::take(&mut self.summands), Vec::new());
        for (hash, set) in &self.helper_sets {
            let (missing, failure_count) = self.missing.get_mut(hash).expect("it was requested");
            // The sets are numbered anew without the helpers that timed out.
            *failure_count = if self.awaited.is_empty() { *failure_count + 1 } else { 0 };
            let parts: Option<Vec<_>> = set.iter().map(|it| summands.get(it)?.get(hash)).collect();
            sums.extend(parts.map(|parts| (*hash, missing.commitments, add_summands(parts))));
        }
        self.listings.retain(|index, _| !self.awaited.contains(index));
        let batch = sums.iter().map(|(_, commitments, share)| (*commitments, share));
        if verify_shares(member_index, batch, &mut rng).is_err() {
            sums.retain(|(_, it, share)| it.verify_share(member_index, share).is_ok());
        }
        let take_version = |(hash, _, share)| Some((self.missing.remove(&hash)?.0.version, share));
        Some(sums.into_iter().filter_map(take_version).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_try_every_set_of_the_helpers_once() {
        for (helper_mask, expected_count) in [
            (0b1111, 0),
            (0b1_0101_0101, 1),
            (0b111_1110, 6),
            (0b111_1111, 21),
            (0b1_1111_1110, 56),
        ] {
            let sets = Vec::from_iter((0..).map_while(|index| select_helpers(helper_mask, index)));
            assert!(sets.iter().flatten().all(|it| helper_mask >> it.to_usize() & 1 == 1));
            assert_eq!([sets.len(), BTreeSet::from_iter(sets).len()], [expected_count; 2]);
        }
    }
}
