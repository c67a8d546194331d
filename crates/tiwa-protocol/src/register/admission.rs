//! The evidence on which a member accepts a write to a record that it does not hold.
//!
//! A new record needs a storage token. For an existing one, the attestations of 5 members replace
//! it, so no token is stored and no issuer key has to stay valid.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    keys::RecordId,
    signature::Signature,
    vss::{MemberIndex, THRESHOLD},
};

use super::{
    Commit, Member, RecordKey, Refusal, ReplyBody, Request, SignedProposal, StoreRequest,
    member::OpenRecord,
};
use crate::{
    directory::Directory,
    placement::{Configuration, ConfigurationId},
    release::CheckIn,
    token::StorageToken,
};

const EXISTENCE_DOMAIN: &str = "tiwa/1/record-exists";

/// Permits a member to create state for a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admission {
    /// The record is paid for.
    Token(Box<StorageToken>),
    /// At least 5 members of this configuration, and so an honest one, hold the record.
    Attestations(ConfigurationId, BTreeMap<MemberIndex, Signature>),
}

/// The variants of [`Request`] that can create state. It keeps that type from being recursive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteRequest {
    /// [`Request::Store`].
    Store(StoreRequest<SignedProposal>),
    /// [`Request::Commit`].
    Commit(StoreRequest<Commit>),
    /// [`Request::CheckIn`], with its `extension_ms`.
    CheckIn(CheckIn, u64),
}

impl Request {
    /// Whether the request can create state for a record.
    pub(super) fn is_write(&self) -> bool {
        matches!(self, Self::Store(_) | Self::Commit(_) | Self::CheckIn { .. })
    }

    /// Attaches `admission` to a request that can create state, and returns any other unchanged.
    pub fn with_admission(self, admission: Admission) -> Self {
        let request = match self {
            Self::Store(request) => WriteRequest::Store(request),
            Self::Commit(request) => WriteRequest::Commit(request),
            Self::CheckIn { check_in, extension_ms } => {
                WriteRequest::CheckIn(check_in, extension_ms)
            }
            request => return request,
        };
        Self::Admitted(Box::new(request), admission)
    }

    /// Reverses [`Self::with_admission`].
    pub(super) fn split_admission(self) -> (Self, Option<Admission>) {
        let Self::Admitted(request, admission) = self else { return (self, None) };
        let request = match *request {
            WriteRequest::Store(request) => Self::Store(request),
            WriteRequest::Commit(request) => Self::Commit(request),
            WriteRequest::CheckIn(check_in, extension_ms) => {
                Self::CheckIn { check_in, extension_ms }
            }
        };
        (request, Some(admission))
    }
}

/// Whether the member at `member_index` signed that it holds `record_id` in `configuration`.
pub(super) fn is_valid_attestation(
    configuration: &Configuration,
    member_index: MemberIndex,
    record_id: &RecordId,
    signature: &Signature,
) -> bool {
    let key = configuration.get_seat(member_index).identity_key;
    key.verify_value(EXISTENCE_DOMAIN, &(configuration.id, record_id), signature).is_ok()
}

impl OpenRecord {
    pub(super) fn is_held(&self) -> bool {
        !self.state.versions().is_empty() || self.state.pending.is_some()
    }
}

impl Member {
    /// Applies the token rules of `directory`. Until the first call, no write needs an admission.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        self.directory = Some(directory);
    }

    pub(super) fn attest_record(&self, record: &OpenRecord) -> ReplyBody {
        let value = (record.key.configuration, record.key.record_id);
        let sign_attestation = || self.identity_key.sign_value(EXISTENCE_DOMAIN, &value);
        ReplyBody::Attestation(record.is_held().then(sign_attestation))
    }

    pub(super) fn verify_admission(
        &self,
        record: &OpenRecord,
        request: &Request,
        admission: Option<Admission>,
    ) -> Result<(), Refusal> {
        let Some(directory) = self.directory.as_deref().filter(|directory| {
            directory.requires_tokens() && request.is_write() && !record.is_held()
        }) else {
            return Ok(());
        };
        let RecordKey { configuration: served_id, record_id } = record.key;
        let is_admitted = match admission {
            None => false,
            Some(Admission::Token(token)) => token.is_valid(directory, &record_id),
            Some(Admission::Attestations(attested_id, signatures)) => {
                let configuration = directory.get_configuration(served_id.shard);
                if attested_id != served_id || configuration.id != served_id {
                    return Err(Refusal::NotServing);
                }
                signatures.len() >= THRESHOLD
                    && signatures.iter().all(|(&member_index, signature)| {
                        is_valid_attestation(&configuration, member_index, &record_id, signature)
                    })
            }
        };
        is_admitted.then_some(()).ok_or(Refusal::TokenRequired)
    }
}
