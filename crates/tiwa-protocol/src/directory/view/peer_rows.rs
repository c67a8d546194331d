//! A lossless encoding of a client's rows of the peers, column by column.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{hash::Digest, onion::OnionPublicKey, signature::VerifyingKey};

use super::column::{Column, KeyList};
use crate::directory::{
    DrainReason, GroupId, PeerInfo, PeerStatus, Role, admission::SHORT_SEED_BYTES, table::Table,
};

/// The fields that most rows have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Template {
    role: Role,
    status: PeerStatus,
    drain: Option<DrainReason>,
    protocol_version: u32,
    slow_until_ms: Option<u64>,
    suspended_until_ms: u64,
    is_removal_deferred: bool,
    has_onion_key: bool,
    is_ipv6: bool,
    identity: IdentityFormat,
}

/// How a row holds the identity key and the placement seed, which never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum IdentityFormat {
    /// The receiver has both.
    Omitted,
    /// The seed is zero after [`SHORT_SEED_BYTES`].
    ShortSeed,
    LongSeed,
}

/// At least one row of the peer table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PeerRows {
    peer_ids: KeyList,
    templates: Vec<Template>,
    template_indexes: Column,
    groups: Column,
    ports: Column,
    incarnations: Column,
    /// The wrapping difference from the previous row, because IDs are in order of admission.
    admission_steps_ms: Column,
    /// For each row: the IP address, and any onion key, identity key and seed.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Template {
    fn new(peer: &PeerInfo, known_until_ms: u64) -> Self {
        let identity = if peer.admitted_ms < known_until_ms {
            IdentityFormat::Omitted
        } else if peer.placement_seed.0[SHORT_SEED_BYTES..].iter().all(|&byte| byte == 0) {
            IdentityFormat::ShortSeed
        } else {
            IdentityFormat::LongSeed
        };
        Self {
            role: peer.role,
            status: peer.status,
            drain: peer.drain,
            protocol_version: peer.protocol_version,
            slow_until_ms: peer.slow_until_ms,
            suspended_until_ms: peer.suspended_until_ms,
            is_removal_deferred: peer.is_removal_deferred,
            has_onion_key: peer.onion_key.is_some(),
            is_ipv6: peer.address.is_ipv6(),
            identity,
        }
    }
}

impl IdentityFormat {
    fn count_seed_bytes(self) -> Option<usize> {
        match self {
            Self::Omitted => None,
            Self::ShortSeed => Some(SHORT_SEED_BYTES),
            Self::LongSeed => Some(size_of::<Digest>()),
        }
    }
}

/// Removes `byte_count` bytes from the start of `bytes`, and pads them with zeros.
fn take_bytes<const N: usize>(bytes: &mut &[u8], byte_count: usize) -> Option<[u8; N]> {
    let mut padded = [0; N];
    padded[..byte_count].copy_from_slice(bytes.split_off(..byte_count)?);
    Some(padded)
}

impl PeerRows {
    /// Omits the identities of the peers that were admitted before the log time `known_until_ms`.
    pub fn pack(rows: &[(u32, PeerInfo)], known_until_ms: u64) -> Self {
        let (mut templates, mut template_indexes, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        for (_, peer) in rows {
            match peer.address.ip() {
                IpAddr::V4(address) => bytes.extend(address.octets()),
                IpAddr::V6(address) => bytes.extend(address.octets()),
            }
            bytes.extend(peer.onion_key.iter().flat_map(|key| key.0));
            let template = Template::new(peer, known_until_ms);
            if let Some(byte_count) = template.identity.count_seed_bytes() {
                bytes.extend(peer.identity_key.0);
                bytes.extend(&peer.placement_seed.0[..byte_count]);
            }
            let index = templates.iter().position(|other| *other == template);
            template_indexes.push(index.unwrap_or(templates.len()) as u64);
            templates.extend(index.is_none().then_some(template));
        }
        let pack_field = |get_field: fn(&PeerInfo) -> u64| {
            Column::pack(rows.iter().map(|(_, peer)| get_field(peer)))
        };
        let admission_steps_ms = rows.iter().scan(0, |previous_ms, (_, peer)| {
            Some(peer.admitted_ms.wrapping_sub(std::mem::replace(previous_ms, peer.admitted_ms)))
        });
        Self {
            peer_ids: KeyList::pack(rows.iter().map(|&(key, _)| key)),
            templates,
            template_indexes: Column::pack(template_indexes.into_iter()),
            groups: pack_field(|peer| peer.group.0.into()),
            ports: pack_field(|peer| peer.address.port().into()),
            incarnations: pack_field(|peer| peer.incarnation.into()),
            admission_steps_ms: Column::pack(admission_steps_ms),
            bytes,
        }
    }

    pub fn count_rows(&self) -> usize {
        self.peer_ids.count_keys()
    }

    /// Takes omitted identities from `known_peers`. Returns `None` if the rows are malformed.
    pub fn unpack(&self, known_peers: &Table<PeerInfo>) -> Option<Vec<(u32, PeerInfo)>> {
        let peer_ids = self.peer_ids.unpack()?;
        let unpack_field = |column: &Column| column.unpack(peer_ids.len());
        let (template_indexes, groups) =
            (unpack_field(&self.template_indexes)?, unpack_field(&self.groups)?);
        let (ports, incarnations) = (unpack_field(&self.ports)?, unpack_field(&self.incarnations)?);
        let admission_steps_ms = unpack_field(&self.admission_steps_ms)?;
        let (bytes, mut admitted_ms) = (&mut &self.bytes[..], 0u64);
        let rows = peer_ids.into_iter().enumerate().map(|(index, key)| {
            let template = self.templates.get(usize::try_from(template_indexes[index]).ok()?)?;
            let ip_address = match template.is_ipv6 {
                true => IpAddr::from(take_bytes::<16>(bytes, 16)?),
                false => IpAddr::from(take_bytes::<4>(bytes, 4)?),
            };
            let onion_key = match template.has_onion_key {
                true => Some(OnionPublicKey(take_bytes(bytes, 32)?)),
                false => None,
            };
            let (identity_key, placement_seed) = match template.identity.count_seed_bytes() {
                Some(byte_count) => {
                    (VerifyingKey(take_bytes(bytes, 32)?), Digest(take_bytes(bytes, byte_count)?))
                }
                None => {
                    known_peers.get(key).map(|peer| (peer.identity_key, peer.placement_seed))?
                }
            };
            admitted_ms = admitted_ms.wrapping_add(admission_steps_ms[index]);
            let peer = PeerInfo {
                identity_key,
                onion_key,
                group: GroupId(groups[index].try_into().ok()?),
                role: template.role,
                address: SocketAddr::new(ip_address, ports[index].try_into().ok()?),
                placement_seed,
                incarnation: incarnations[index].try_into().ok()?,
                protocol_version: template.protocol_version,
                status: template.status,
                drain: template.drain,
                slow_until_ms: template.slow_until_ms,
                suspended_until_ms: template.suspended_until_ms,
                admitted_ms,
                status_changed_ms: admitted_ms,
                is_removal_deferred: template.is_removal_deferred,
                statement_epoch: 0,
            };
            Some((key, peer))
        });
        rows.collect()
    }
}
