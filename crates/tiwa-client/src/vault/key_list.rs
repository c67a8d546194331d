//! The record that a check-in key opens: a delegation for each release of the release index.
//!
//! It has no name, no recipient and no read key. Each save of the index saves it too, before any new
//! release, so the key covers that. See `journal/check-in-key.md`.

use std::ops::ControlFlow::{Break, Continue};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    keys::RecordId,
    signature::{SigningKey, VerifyingKey},
};
use tiwa_protocol::release::{CheckInKey, Delegation};

use super::{
    CheckInWords, Vault, VaultError,
    check_in_key::KeyState,
    index::derive_record_index,
    release_index::{IndexCopy, ReleaseIndex},
    retry::retry_on_conflict,
};
use crate::{
    CompletedRead, OperationError, Plaintext, ReadHint, ReadValue, RecordKeys, Secret, Version,
};

#[derive(Serialize, Deserialize)]
enum KeyList {
    Revoked,
    /// In the order of the record IDs, which says nothing about the names.
    V1(Vec<ListedRelease>),
}

#[derive(Serialize, Deserialize)]
pub struct ListedRelease {
    pub owner_key: VerifyingKey,
    pub delegation: Delegation,
    pub check_in_seed: Secret,
    /// At most the release's interval.
    pub interval_ms: u64,
    /// The first deadline, if the release is locked.
    pub locked_deadline_ms: Option<u64>,
}

impl ListedRelease {
    pub fn build_check_in_key(&self) -> CheckInKey {
        let signing_key = SigningKey::from_secret(&self.check_in_seed);
        CheckInKey::for_delegate(signing_key, self.owner_key, self.delegation)
    }
}

fn get_content(read: &CompletedRead) -> Option<&[u8]> {
    let ReadValue::Found(plaintext) = &read.value else { return None };
    Some(&plaintext.content)
}

impl Vault {
    /// Returns the owner's check-in key, and creates it unless one exists. The key postpones every
    /// release, later ones included, with [`Self::check_in_with_key`]. A new key takes a storage token.
    pub async fn issue_check_in_key(&self) -> Result<CheckInWords, VaultError> {
        self.build_release_index(|| {}).await?;
        let policies = self.state.load_releases([])?.records.into_values();
        // The count must not fall, even if both copies of the index were lost.
        let counts = policies.filter_map(|it| Some(it.as_release()?.policy.count_revocations()));
        let (min_count, new_key) = (counts.max().unwrap_or(0), CheckInWords::generate());
        let add_key = |index: &mut ReleaseIndex| {
            let KeyState { key, revocation_count, .. } = &mut index.key_state;
            key.get_or_insert_with(|| new_key.clone());
            *revocation_count = min_count.max(*revocation_count);
            index.is_complete.then_some(true).ok_or(VaultError::IncompleteReleaseIndex)
        };
        let key_state = self.update_release_index(add_key).await?.key_state;
        self.back_up_key_state(&key_state).await?;
        Ok(key_state.key.expect("the update adds a key"))
    }

    /// Lists the keys with which a modified client that has `key` could check in.
    #[doc(hidden)]
    pub async fn list_delegated_keys(
        &self,
        key: &CheckInWords,
    ) -> Result<Vec<CheckInKey>, VaultError> {
        Ok(self.read_key_list(key).await?.iter().map(ListedRelease::build_check_in_key).collect())
    }

    pub(super) async fn back_up_key_state(&self, key_state: &KeyState) -> Result<(), VaultError> {
        let update = |backup: &mut ReleaseIndex| {
            let previous = backup.key_state.clone();
            backup.key_state.merge(key_state);
            Ok(backup.key_state != previous)
        };
        self.update_index_copy(IndexCopy::LockBackup, update).await.map(drop)
    }

    pub(super) async fn read_key_list(
        &self,
        key: &CheckInWords,
    ) -> Result<Vec<ListedRelease>, VaultError> {
        let read = self.read_list_record(key, ReadHint::None).await?;
        match decode(get_content(&read).ok_or(VaultError::UnknownCheckInKey)?) {
            Ok(KeyList::V1(releases)) => Ok(releases),
            Ok(KeyList::Revoked) => Err(VaultError::RevokedCheckInKey),
            Err(_) => Err(VaultError::UnexpectedRecord),
        }
    }

    /// Saves the list of the latest index, or the revocation if that has another key. It reads the
    /// list's version first, so that a slower device cannot save the list of an older index.
    pub(super) async fn save_key_list(&self, key: &CheckInWords) -> Result<(), VaultError> {
        retry_on_conflict(None, |conflicting_version: Option<Version>| async move {
            let version = match self.read_list_record(key, ReadHint::HeaderOnly).await {
                Ok(read) => read.version,
                Err(error) => match error.as_operation_error() {
                    Some(&OperationError::Unconfirmed(version, _)) => {
                        version.max(conflicting_version)
                    }
                    _ => return Err(error),
                },
            };
            let content = self.build_key_list(key, &self.read_release_index().await?.index);
            let content = Some((Plaintext { name: String::new(), content }, None));
            match self.save_version(&self.derive_list_keys(key), content, version).await {
                Err(error) if error.may_be_contention() => {
                    Ok(Continue(error.get_conflicting_version()))
                }
                // Whoever has the key can give its list a release, and let that fire.
                Err(VaultError::Fired) => Err(VaultError::FrozenKeyList),
                result => result.map(|_| Break(())),
            }
        })
        .await
    }

    /// Marks the list of the revoked `key` as such, if that is possible.
    pub(super) async fn end_key_list(&self, key: &CheckInWords) -> Result<(), VaultError> {
        match self.save_key_list(key).await {
            Err(VaultError::FrozenKeyList) => Ok(()),
            result => result,
        }
    }

    /// Saves the list unless it matches `index`.
    pub(super) async fn repair_key_list(&self, index: &ReleaseIndex) -> Result<(), VaultError> {
        let Some(key) = &index.key_state.key else { return Ok(()) };
        let read = self.read_list_record(key, ReadHint::None).await;
        if read.is_ok_and(|read| get_content(&read) == Some(&self.build_key_list(key, index))) {
            return Ok(());
        }
        self.save_key_list(key).await
    }

    fn build_key_list(&self, key: &CheckInWords, index: &ReleaseIndex) -> Vec<u8> {
        if index.key_state.key.as_ref() != Some(key) {
            return encode(&KeyList::Revoked);
        }
        let ordinary = index.entries.iter().map(|(name, entry)| {
            let record_index = derive_record_index(&self.seed, name);
            let count = index.successors.get(&record_index).map_or(0, |successor| successor.count);
            let owner_key = self.derive_successor_keys(record_index, count).owner_key;
            let check_in_seed =
                self.seed.derive_secret("tiwa/2/delegate", &(key, record_index, count));
            let delegate = SigningKey::from_secret(&check_in_seed).verifying_key();
            ListedRelease {
                owner_key: owner_key.verifying_key(),
                delegation: Delegation::sign_revocable(
                    &owner_key,
                    delegate,
                    index.key_state.revocation_count,
                ),
                check_in_seed,
                interval_ms: entry.interval_ms,
                locked_deadline_ms: None,
            }
        });
        let locked = index.locks.values().map(|lock| lock.to_listed_release());
        let mut releases = Vec::from_iter(ordinary.chain(locked));
        releases.sort_by_cached_key(|release| RecordId::from_owner_key(&release.owner_key));
        encode(&KeyList::V1(releases))
    }

    async fn read_list_record(
        &self,
        key: &CheckInWords,
        hint: ReadHint,
    ) -> Result<CompletedRead, VaultError> {
        let result = Box::pin(self.client.read(&self.derive_list_keys(key), hint)).await;
        Ok(self.collect_faults(result, |read| &read.faults)?)
    }

    fn derive_list_keys(&self, key: &CheckInWords) -> RecordKeys {
        key.derive_list_keys(&self.network().directory().network_id())
    }
}
