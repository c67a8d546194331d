//! The machines that a group runs itself. Only those can become authorities.

use serde::{Deserialize, Serialize};
use tiwa_crypto::signature::{Signature, SigningKey, VerifyingKey};

use super::{
    Directory, EntryError, GroupId, PeerId,
    extension::{ExtensionRow, TableId},
    signature_cache::SignatureCache,
    validation::{Change, require},
};

const DESIGNATION_DOMAIN: &str = "tiwa/2/designation";
/// Every client stores the records, so one group may add only this many.
const MAX_RECORDS_PER_GROUP: usize = 4096;

/// A group's latest decision on one identity key. It overrides the key's credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DesignationRecord {
    group: GroupId,
    identity_key: VerifyingKey,
    /// The number of the group's earlier decisions on `identity_key`.
    sequence: u64,
    is_designated: bool,
}

/// Designates one of a group's peers, or withdraws its designation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Designation {
    record: DesignationRecord,
    /// Over the network ID and `record`.
    signature: Signature,
}

impl Designation {
    /// Signs the next decision of `group` on `identity_key`.
    pub fn sign(
        directory: &Directory,
        group: GroupId,
        identity_key: VerifyingKey,
        is_designated: bool,
        group_key: &SigningKey,
    ) -> Self {
        let sequence = directory.count_designations(group, identity_key);
        let record = DesignationRecord { group, identity_key, sequence, is_designated };
        let signature = group_key.sign_value(DESIGNATION_DOMAIN, &(directory.network_id, record));
        Self { record, signature }
    }

    /// The signing group.
    pub fn group(&self) -> GroupId {
        self.record.group
    }
}

impl Directory {
    /// Whether the group of the listed or former peer `peer_id` runs it itself.
    pub fn is_designated(&self, peer_id: PeerId) -> bool {
        self.extensions.get_row(TableId::DesignatedPeers, peer_id.0).is_some()
    }

    /// Returns the value of the latest [`Designation`] of `identity_key` by `group`.
    pub fn find_designation(&self, group: GroupId, identity_key: VerifyingKey) -> Option<bool> {
        self.find_designation_record(group, identity_key).map(|(_, record)| record.is_designated)
    }

    pub(super) fn set_designated(&mut self, peer_id: PeerId, is_designated: bool) {
        let (table_id, epoch) = (TableId::DesignatedPeers, self.epoch());
        if !is_designated {
            self.extensions.remove_row(table_id, peer_id.0, epoch);
        } else if !self.is_designated(peer_id) {
            self.insert_extension_row(table_id, peer_id.0, ExtensionRow::DesignatedPeer);
        }
    }

    pub(super) fn validate_designation(
        &self,
        &Designation { record, signature }: &Designation,
        cache: &mut SignatureCache,
    ) -> Result<Change, EntryError> {
        let (group_key, value) = (&self.get_group(record.group)?.key, (self.network_id, record));
        cache.verify_value(group_key, DESIGNATION_DOMAIN, &value, &signature)?;
        let sequence = self.count_designations(record.group, record.identity_key);
        require(record.sequence >= sequence, EntryError::Obsolete)?;
        require(record.sequence == sequence, EntryError::Premature)?;
        let records = self.iter_designation_records().filter(|(_, row)| row.group == record.group);
        require(
            sequence > 0 || records.count() < MAX_RECORDS_PER_GROUP,
            EntryError::InvalidChange("a group can change the designation of at most 4096 keys"),
        )?;
        Ok(Change::Designation(record))
    }

    pub(super) fn insert_designation(&mut self, record: DesignationRecord) {
        let key = match self.find_designation_record(record.group, record.identity_key) {
            Some((key, _)) => key,
            None => self.iter_designation_records().count() as u32,
        };
        self.insert_extension_row(TableId::Designations, key, ExtensionRow::Designation(record));
        if let Some((peer_id, peer)) = self.find_known_peer(&record.identity_key)
            && peer.group == record.group
        {
            self.set_designated(peer_id, record.is_designated);
        }
    }

    fn count_designations(&self, group: GroupId, identity_key: VerifyingKey) -> u64 {
        self.find_designation_record(group, identity_key).map_or(0, |(_, row)| row.sequence + 1)
    }

    fn find_designation_record(
        &self,
        group: GroupId,
        identity_key: VerifyingKey,
    ) -> Option<(u32, &DesignationRecord)> {
        self.iter_designation_records()
            .find(|(_, record)| (record.group, record.identity_key) == (group, identity_key))
    }

    fn iter_designation_records(&self) -> impl Iterator<Item = (u32, &DesignationRecord)> {
        self.extensions.iter_rows(TableId::Designations).filter_map(|(key, row)| match row {
            ExtensionRow::Designation(record) => Some((key, record)),
            _ => None,
        })
    }
}
