//! A verdict on many silent peers at once.
//!
//! Each authority signs one list of the peers that have left its probes unanswered, and a peer is silent
//! once a quorum of lists names it. A fifth of 4,000 peers then takes 20 kB instead of 520 kB.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::{InvalidSignature, Signature, SigningKey};

use super::{
    Directory, EntryError, PeerId, PeerStatus,
    signature_cache::SignatureCache,
    validation::{Change, MAX_ATTESTATION_AGE_MS, require},
};

const SILENCE_LIST_DOMAIN: &str = "tiwa/5/silence-list";
/// The rows of this many peers fit in one message of the flood.
pub(super) const MAX_LISTED_PEERS: usize = 512;

/// The peers whose silence one authority has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilenceList {
    /// The log time of the signer's latest epoch.
    log_time_ms: u64,
    /// At most 512.
    pub peer_ids: BTreeSet<PeerId>,
    signature: Signature,
}

impl SilenceList {
    /// Confirms the silence of `peer_ids` at the epoch of `directory`.
    pub fn sign(
        directory: &Directory,
        peer_ids: BTreeSet<PeerId>,
        identity_key: &SigningKey,
    ) -> Self {
        let log_time_ms = directory.log_time_ms();
        let value = (directory.network_id(), log_time_ms, &peer_ids);
        let signature = identity_key.sign_value(SILENCE_LIST_DOMAIN, &value);
        Self { log_time_ms, peer_ids, signature }
    }
}

/// In these methods `self` is the epoch under construction.
impl Directory {
    /// Checks that `authority` has recently signed `list`.
    pub(super) fn validate_silence_list(
        &self,
        authority: PeerId,
        SilenceList { log_time_ms, peer_ids, signature }: &SilenceList,
        cache: &mut SignatureCache,
    ) -> Result<(), EntryError> {
        let is_recent = *log_time_ms >= self.log_time_ms().saturating_sub(MAX_ATTESTATION_AGE_MS);
        require(is_recent && self.has_rules_v5(), EntryError::Obsolete)?;
        let error = EntryError::InvalidChange("a list of silent peers has at most 512");
        require(peer_ids.len() <= MAX_LISTED_PEERS, error)?;
        let key = self.get_authorities().members.get(&authority).ok_or(InvalidSignature)?;
        let value = (self.network_id, log_time_ms, peer_ids);
        Ok(cache.verify_value(key, SILENCE_LIST_DOMAIN, &value, signature)?)
    }

    /// A list does not count against a peer whose status has changed since, so none can be replayed.
    pub(super) fn validate_silences(
        &self,
        lists: &BTreeMap<PeerId, SilenceList>,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let mut list_times_ms = BTreeMap::<PeerId, Vec<u64>>::new();
        for (&authority, list) in lists {
            self.validate_silence_list(authority, list, cache)?;
            for &peer_id in &list.peer_ids {
                list_times_ms.entry(peer_id).or_default().push(list.log_time_ms);
            }
        }
        let peers = list_times_ms.into_iter().filter_map(|(peer_id, times_ms)| {
            let mut peer =
                self.get_peer(peer_id).filter(|it| it.status == PeerStatus::Active)?.clone();
            let list_count = times_ms.iter().filter(|&&it| it >= peer.status_changed_ms).count();
            peer.set_status(PeerStatus::Silent, self.log_time_ms());
            (list_count >= self.get_authorities().get_quorum()).then_some((peer_id, peer))
        });
        let peers = Vec::from_iter(peers);
        require(!peers.is_empty(), EntryError::Obsolete)?;
        Ok(Change::Peers(peers))
    }
}
