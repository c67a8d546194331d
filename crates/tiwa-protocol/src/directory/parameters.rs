//! The network-wide values in the directory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::VerifyingKey;

use super::{IssuerInfo, LinkRate, PeerId};

/// The protocol version of this build.
pub const PROTOCOL_VERSION: u32 = 2;

pub(super) const MIN_GROUP_COUNT: usize = 6;
pub(super) const MAX_GROUP_COUNT: usize = 256;
const MAX_GROUP_NAME_BYTES: usize = 128;

/// A partner group's number in order of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

/// A partner group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// A name for people to read.
    pub name: String,
    /// Signs the genesis epoch, credentials and group decisions.
    pub key: VerifyingKey,
    /// A peer is admitted only while the group has fewer unremoved peers. 0 expels the group.
    pub quota: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Parameters {
    pub shard_count: u32,
    pub groups: Vec<Group>,
    /// The number of group decisions so far.
    pub decision_count: u64,
    pub min_protocol_version: u32,
    pub link_rate: LinkRate,
    /// The rate that the groups set. Low demand never takes the rate below it.
    pub min_link_rate: LinkRate,
    /// High demand never takes the rate above this. It is at least `min_link_rate`.
    pub max_link_rate: LinkRate,
    /// The log time of the last change of `link_rate`.
    pub link_rate_changed_ms: u64,
    pub requires_tokens: bool,
    pub issuers: Vec<IssuerInfo>,
}

impl GroupId {
    /// Returns the ID under which the group votes on a recovery epoch.
    pub(super) fn to_voter_id(self) -> PeerId {
        PeerId(self.0.into())
    }
}

impl Parameters {
    /// Lists the keys of the groups that are not expelled, by [`GroupId::to_voter_id`].
    pub fn list_group_keys(&self) -> BTreeMap<PeerId, VerifyingKey> {
        let groups = (0..=u16::MAX).map(GroupId).zip(&self.groups);
        let current_groups = groups.filter(|(_, group)| group.quota > 0);
        current_groups.map(|(group_id, group)| (group_id.to_voter_id(), group.key)).collect()
    }
}

/// Returns the first requirement that `groups` or `link_rate` breaks.
pub(super) fn find_invalid_parameter(
    groups: &[Group],
    link_rate: LinkRate,
) -> Option<&'static str> {
    if !(5..=500).contains(&link_rate.tick_ms) {
        Some("tick_ms must be from 5 to 500")
    } else if !(1..=LinkRate::MAX_CELLS_PER_FRAME).contains(&link_rate.cells_per_frame) {
        Some("cells_per_frame must be from 1 to 48")
    } else if groups.len() > MAX_GROUP_COUNT {
        Some("at most 256 groups are allowed")
    } else if groups.iter().filter(|group| group.quota > 0).count() < MIN_GROUP_COUNT {
        Some("at least 6 groups must have a positive quota")
    } else if groups.iter().any(|group| group.name.len() > MAX_GROUP_NAME_BYTES) {
        Some("a group name must have at most 128 bytes")
    } else {
        None
    }
}
