//! All shares and pieces of a version, and the requests that deliver them to a member.

use rand::CryptoRng;
use tiwa_crypto::{
    erasure::Codeword,
    keys::RecordKeys,
    record::{Plaintext, SizeError},
    vss::{Commitments, MemberIndex, Polynomial},
};

use super::{
    Body, Header, Part, Proposal, Request, Version,
    operation::RequestTemplate,
    reader::derive_inner_secret,
    request_tracker::{RequestTracker, Task, TaskKind, TaskStatus},
};
use crate::{placement::ConfigurationId, release::ReleaseDraft};

/// Consecutive failed requests after which a member seems to be down.
const PROBE_AFTER_FAILURE_COUNT: u32 = 32;

/// A version as its writer deals it, or as a reader rebuilds it.
pub struct EncodedVersion {
    /// The unsigned header and commitments.
    pub proposal: Proposal,
    /// `None` for a deletion.
    pub(super) content: Option<(Polynomial, Codeword)>,
}

impl EncodedVersion {
    /// Encrypts, shares and encodes `plaintext` under a fresh secret. `None` is a deletion.
    pub fn deal(
        keys: &RecordKeys,
        plaintext: Option<&Plaintext>,
        version: Version,
        replaces: Option<Version>,
        configuration: ConfigurationId,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SizeError> {
        let content = plaintext.map(|plaintext| (plaintext, None));
        Self::deal_with_release(keys, content, version, replaces, configuration, rng)
    }

    /// Like [`Self::deal`], with an optional release of the plaintext.
    pub fn deal_with_release(
        keys: &RecordKeys,
        content: Option<(&Plaintext, Option<&ReleaseDraft>)>,
        version: Version,
        replaces: Option<Version>,
        configuration: ConfigurationId,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SizeError> {
        let header = Header {
            owner_key: keys.owner_key.verifying_key(),
            read_key: keys.read_key.verifying_key(),
            version,
            replaces,
            body: Body::Deleted,
        };
        let mut proposal =
            Proposal { header, configuration, coefficient_commitments: Default::default() };
        let Some((plaintext, release)) = content else {
            return Ok(Self { proposal, content: None });
        };
        let polynomial = Polynomial::generate(rng);
        let (secret, policy) = (polynomial.to_secret(), release.map(|release| &release.policy));
        let ciphertext = plaintext.encrypt(&secret, &derive_inner_secret(keys, version, policy))?;
        let attachment = release.map(|release| release.seal_attachment(keys, &secret));
        let codeword = Codeword::with_attachment(
            plaintext.get_size_class()?,
            &ciphertext,
            &attachment.unwrap_or_default(),
        );
        let Commitments([secret_commitment, coefficient_commitments @ ..]) =
            polynomial.compute_commitments();
        let pieces = codeword.commitment();
        proposal.header.body = match policy.copied().map(Box::new) {
            Some(policy) => Body::ContentWithRelease { pieces, secret_commitment, policy },
            None => Body::Content { pieces, secret_commitment },
        };
        proposal.coefficient_commitments = coefficient_commitments;
        Ok(Self { proposal, content: Some((polynomial, codeword)) })
    }

    /// Shares the same secret on a fresh polynomial, for `configuration`.
    pub(super) fn redeal(&mut self, configuration: ConfigurationId, rng: &mut impl CryptoRng) {
        self.proposal.configuration = configuration;
        if let Some((polynomial, _)) = &mut self.content {
            self.proposal.coefficient_commitments = polynomial.redraw_coefficients(rng);
        }
    }

    /// Returns a member's share and piece, or `None` if the version has no such stripe.
    pub fn get_part(&self, stripe_index: u8, member_index: MemberIndex) -> Option<Part> {
        let (polynomial, codeword) =
            self.content.as_ref().filter(|_| stripe_index < self.proposal.stripe_count())?;
        Some(Part {
            share: polynomial.compute_share(member_index),
            stripe_index,
            piece: codeword.get_piece(stripe_index, member_index),
        })
    }

    /// Sends `member_index` each of its parts that it has not acknowledged. A deletion has one
    /// request with no part. A member that seems to be down is sent one part at a time.
    pub(super) fn send_parts(
        &self,
        tracker: &mut RequestTracker,
        member_index: MemberIndex,
        kind: TaskKind,
        build_request: impl Fn(Option<Part>) -> Request,
    ) {
        let (_, failure_count) = tracker.get_suspicion_rank(member_index);
        for stripe_index in 0..self.proposal.stripe_count().max(1) {
            let task = Task {
                member_index,
                kind,
                version: Some(self.proposal.version()),
                stripe_index: Some(stripe_index),
            };
            tracker.send_if_ready(task, || {
                RequestTemplate::Complete(Box::new(build_request(
                    self.get_part(stripe_index, member_index),
                )))
            });
            if failure_count >= PROBE_AFTER_FAILURE_COUNT
                && tracker.get_status(&task) != TaskStatus::Completed
            {
                break;
            }
        }
    }
}
