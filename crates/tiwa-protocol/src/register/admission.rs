//! The evidence on which a member accepts a write to a record that it does not hold.
//!
//! A new record needs a storage token. For an existing one, the attestations of 5 members replace
//! it, so no token is stored and no issuer key has to stay valid.
//!
//! A member stages a few small records *unpaid*, so that their writers can fetch the tokens meanwhile.
//! It commits none of them without an admission, and the next handoff drops them.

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

/// Most unpaid records of one seat. Further writers present their tokens first.
const MAX_UNPAID_RECORDS: usize = 32;
const EXISTENCE_DOMAIN: &str = "tiwa/1/record-exists";

/// Permits a member to create state for a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admission {
    /// The record is paid for.
    Token(Box<StorageToken>),
    /// At least 5 members of this configuration, and so an honest one, hold the record.
    Attestations(ConfigurationId, BTreeMap<MemberIndex, Signature>),
    /// The commit will have the token. It admits only the `Store` of a version with one stripe.
    Deferred,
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

    /// Whether the request is a commit without a piece or a check-in, with or without an admission, or
    /// the exchange of one token.
    pub(crate) fn allows_early_reply(&self) -> bool {
        match self {
            Self::Issue(request) => request.blinded_messages.len() == 1,
            Self::Admitted(request, _) => matches!(
                **request,
                WriteRequest::Commit(StoreRequest { part: None, .. }) | WriteRequest::CheckIn(..)
            ),
            _ => {
                matches!(self, Self::Commit(StoreRequest { part: None, .. }) | Self::CheckIn { .. })
            }
        }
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
        ReplyBody::Attestation(self.is_paid(record).then(sign_attestation))
    }

    fn is_paid(&self, record: &OpenRecord) -> bool {
        let seat = self.seats.get(&record.key.configuration.shard);
        record.is_held() && seat.is_none_or(|it| !it.unpaid_records.contains(&record.key.record_id))
    }

    /// Returns whether `request` is admitted only as unpaid.
    pub(super) fn verify_admission(
        &mut self,
        record: &OpenRecord,
        request: &Request,
        admission: Option<Admission>,
    ) -> Result<bool, Refusal> {
        let is_required = request.is_write() && !self.is_paid(record);
        let directory = self.directory.as_deref().filter(|it| is_required && it.requires_tokens());
        let RecordKey { configuration: served_id, record_id } = record.key;
        let (Some(directory), Some(seat)) = (directory, self.seats.get_mut(&served_id.shard))
        else {
            return Ok(false);
        };
        let is_admitted = match admission {
            None => false,
            Some(Admission::Token(token)) => token.is_valid(directory, &record_id),
            Some(Admission::Attestations(attested_id, signatures)) => {
                let configuration = directory.get_configuration(served_id.shard);
                if attested_id != served_id || configuration.id != served_id {
                    return Err(Refusal::NotServing);
                }
                // The commit of an unpaid version may have reached only one member before a crash.
                let is_write_back = record.is_held() && matches!(request, Request::Commit(_));
                signatures.len() >= if is_write_back { 1 } else { THRESHOLD }
                    && signatures.iter().all(|(&member_index, signature)| {
                        is_valid_attestation(&configuration, member_index, &record_id, signature)
                    })
            }
            Some(Admission::Deferred) => {
                let is_small = matches!(request, Request::Store(store) if store.authorization.proposal.stripe_count() == 1);
                let has_room = record.is_held() || seat.unpaid_records.len() < MAX_UNPAID_RECORDS;
                return (is_small && has_room).then_some(true).ok_or(Refusal::TokenRequired);
            }
        };
        if !is_admitted {
            return Err(Refusal::TokenRequired);
        }
        seat.unpaid_records.remove(&record_id);
        Ok(false)
    }
}
