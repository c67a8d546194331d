//! The proposed content of an epoch: entries and signed clock readings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::{Signature, SigningKey};

use super::message::PayloadBudget;
use crate::{
    directory::{
        Ballot, Certificate, Directory, Entry, PeerId, VoteKind, signature_cache::SignatureCache,
    },
    time::MAX_CLOCK_OFFSET_MS,
};

const CLOCK_DOMAIN: &str = "tiwa/1/clock-reading";
/// Only a reading in this domain can set the time back. A stored block may have earlier readings in
/// [`CLOCK_DOMAIN`], and must still derive the epoch that the stored votes name.
const CORRECTION_DOMAIN: &str = "tiwa/1/clock-correction";

/// An authority's network time, read after it learned the previous epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    time_ms: u64,
    signature: Signature,
}

impl ClockReading {
    /// Signs the Unix time `time_ms` for the epoch after `directory`.
    pub fn sign(directory: &Directory, time_ms: u64, identity_key: &SigningKey) -> Self {
        let value = (directory.network_id(), directory.epoch(), time_ms);
        let domain = if is_behind(time_ms, directory) { CORRECTION_DOMAIN } else { CLOCK_DOMAIN };
        Self { time_ms, signature: identity_key.sign_value(domain, &value) }
    }

    pub(super) fn is_signed_by(
        &self,
        authority: PeerId,
        directory: &Directory,
        cache: &mut SignatureCache,
    ) -> bool {
        self.is_correction_by(authority, directory, cache)
            || self.has_signature(CLOCK_DOMAIN, authority, directory, cache)
    }

    fn is_correction_by(
        &self,
        authority: PeerId,
        directory: &Directory,
        cache: &mut SignatureCache,
    ) -> bool {
        is_behind(self.time_ms, directory)
            && self.has_signature(CORRECTION_DOMAIN, authority, directory, cache)
    }

    fn has_signature(
        &self,
        domain: &'static str,
        authority: PeerId,
        directory: &Directory,
        cache: &mut SignatureCache,
    ) -> bool {
        let value = (directory.network_id(), directory.epoch(), self.time_ms);
        let key = directory.get_authorities().members.get(&authority);
        key.is_some_and(|key| cache.verify_value(key, domain, &value, &self.signature).is_ok())
    }
}

fn is_behind(time_ms: u64, directory: &Directory) -> bool {
    time_ms < directory.time_ms().saturating_sub(MAX_CLOCK_OFFSET_MS)
}

/// The input from which authorities derive the next epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    /// From at least a quorum of authorities, so the median lies between two honest clocks.
    pub clock_readings: BTreeMap<PeerId, ClockReading>,
    /// Each is valid after those before it.
    pub entries: Vec<Entry>,
}

impl Block {
    pub(super) fn compute_median_time_ms(&self) -> u64 {
        let mut times: Vec<_> = self.clock_readings.values().map(|clock| clock.time_ms).collect();
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or(0)
    }

    /// Returns the epoch after `directory`, or `None` if the block is invalid.
    pub(super) fn derive_epoch(
        &self,
        directory: &Directory,
        cache: &mut SignatureCache,
    ) -> Option<Directory> {
        let mut budget = PayloadBudget::for_block(directory);
        let is_valid = self.clock_readings.len() >= directory.get_authorities().get_quorum()
            && self.entries.iter().all(|entry| budget.add_entry(entry))
            && self
                .clock_readings
                .iter()
                .all(|(&id, clock)| clock.is_signed_by(id, directory, cache));
        if !is_valid {
            return None;
        }
        let time_ms = self.compute_median_time_ms();
        let mut epoch = directory.derive_epoch(&self.entries, time_ms, cache).ok()?;
        let corrections = (self.clock_readings.iter())
            .filter(|&(&id, clock)| clock.is_correction_by(id, directory, cache));
        if corrections.count() > self.clock_readings.len() / 2 {
            epoch.correct_time(time_ms);
        }
        Some(epoch)
    }

    /// Like [`Self::derive_epoch`], if `prevotes` are a quorum for this block.
    pub(in crate::directory) fn derive_locked_epoch(
        &self,
        prevotes: &Certificate,
        directory: &Directory,
        cache: &mut SignatureCache,
    ) -> Option<Directory> {
        let epoch = is_prevote_quorum(prevotes, directory)
            .then(|| self.derive_epoch(directory, cache))??;
        (prevotes.ballot.epoch_hash == Some(epoch.compute_epoch_hash())).then_some(epoch)
    }
}

/// Whether `prevotes` are a quorum for one block of the epoch after `directory`.
pub(super) fn is_prevote_quorum(prevotes: &Certificate, directory: &Directory) -> bool {
    let Ballot { epoch, kind, epoch_hash, .. } = prevotes.ballot;
    (epoch, kind) == (directory.epoch() + 1, VoteKind::Prevote)
        && epoch_hash.is_some()
        && prevotes.verify(directory.network_id(), directory.get_authorities()).is_ok()
}
