//! Builds the entries of small histories of one record, with real signatures.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    envelope::Identity, hash::Digest, keys::RecordKeys, record::Plaintext, secret::Secret,
    signature::SigningKey, vss::MemberIndex,
};
use tiwa_lab::history::{Action, HistoryEntry, ReadResult, WriteResult, hash_content};
use tiwa_protocol::{
    directory::PeerId,
    placement::{Configuration, ConfigurationId, Seat, ShardId},
    register::{Body, EncodedVersion, Receipt, SaveProof, Version},
    release::{CheckIn, ReleaseDraft, SavedCheckIn},
};

/// The start and end times of an operation.
type Interval = std::ops::Range<u64>;

fn derive_keys() -> RecordKeys {
    RecordKeys::derive(&Secret::from_bytes([1; 32]), &Digest::default(), 0)
}

fn derive_identity_key(member_index: MemberIndex) -> SigningKey {
    SigningKey::from_secret(&Secret::from_bytes([member_index.to_usize() as u8; 32]))
}

pub fn build_entry(time: Interval, action: Action) -> HistoryEntry {
    let record_id = derive_keys().record_id();
    HistoryEntry { client_id: 0, record_id, start_us: time.start, end_us: time.end, action }
}

/// `counter` 0 is no version.
pub fn build_version(counter: u64) -> Option<Version> {
    (counter > 0).then_some(Version { counter, random: u64::MAX })
}

/// A `content` of `None` is a delete.
pub fn build_write(time: Interval, content: Option<&str>, outcome: WriteResult) -> HistoryEntry {
    let content_hash = content.map(|content| hash_content(content.as_bytes()));
    build_entry(time, Action::Write { content_hash, outcome })
}

pub fn build_saved_write(time: Interval, content: Option<&str>, counter: u64) -> HistoryEntry {
    build_replacing_write(time, content, counter, counter - 1)
}

pub fn build_replacing_write(
    time: Interval,
    content: Option<&str>,
    counter: u64,
    replaced_counter: u64,
) -> HistoryEntry {
    build_release_write(time, content, None, counter, replaced_counter)
}

fn build_configuration() -> Configuration {
    Configuration {
        id: ConfigurationId { shard: ShardId(0), number: 0 },
        seats: MemberIndex::ALL.map(|index| Seat {
            peer_id: PeerId(index.to_usize() as u32),
            incarnation: 1,
            identity_key: derive_identity_key(index).verifying_key(),
        }),
    }
}

pub fn build_envelope_hash(counter: u64) -> Digest {
    Digest([counter as u8; 32])
}

pub fn build_draft(counter: u64) -> ReleaseDraft {
    let recipients = [Identity::derive(&Secret::from_bytes([2; 32])).to_recipient()];
    let rng = &mut ChaCha8Rng::seed_from_u64(counter);
    let mut draft =
        ReleaseDraft::new(&derive_keys(), &recipients, None, 100_000, 1_000_000, rng).unwrap();
    draft.policy.envelope_hash = build_envelope_hash(counter);
    draft
}

pub fn build_saved_check_in(
    time_ms: u64,
    receipt_count: usize,
    configuration_number: u64,
) -> (SavedCheckIn, Configuration) {
    let (check_in, mut configuration) =
        (CheckIn::sign(&derive_keys().owner_key, time_ms), build_configuration());
    configuration.id.number = configuration_number;
    let receipts = MemberIndex::ALL[..receipt_count]
        .iter()
        .map(|&index| (index, check_in.sign_receipt(configuration.id, &derive_identity_key(index))))
        .collect();
    (SavedCheckIn { check_in, receipts }, configuration)
}

pub fn build_release_write(
    time: Interval,
    content: Option<&str>,
    draft: Option<&ReleaseDraft>,
    counter: u64,
    replaced_counter: u64,
) -> HistoryEntry {
    build_write_in_configuration(time, content, draft, counter, replaced_counter, counter >> 32)
}

pub fn build_saved_deletion(
    time: Interval,
    counter: u64,
    configuration_number: u64,
) -> HistoryEntry {
    build_write_in_configuration(time, None, None, counter, counter - 1, configuration_number)
}

pub fn build_write_in_configuration(
    time: Interval,
    content: Option<&str>,
    draft: Option<&ReleaseDraft>,
    counter: u64,
    replaced_counter: u64,
    configuration_number: u64,
) -> HistoryEntry {
    let mut configuration = build_configuration();
    configuration.id.number = configuration_number;
    let plaintext =
        content.map(|content| Plaintext { name: String::new(), content: content.into() });
    let encoded = EncodedVersion::deal_with_release(
        &derive_keys(),
        plaintext.as_ref().map(|plaintext| (plaintext, draft)),
        build_version(counter).unwrap(),
        build_version(replaced_counter),
        configuration.id,
        &mut ChaCha8Rng::seed_from_u64(counter),
    );
    let mut proposal = encoded.unwrap().proposal;
    if content.is_none() {
        proposal.header.body = Body::Reclaimable;
    }
    let receipts = MemberIndex::ALL[..7]
        .iter()
        .map(|&index| Receipt::sign(&proposal, index, &derive_identity_key(index)))
        .collect();
    let proof = SaveProof { commit: proposal.sign_commit(&derive_keys().owner_key), receipts };
    build_write(time, content, WriteResult::from_proof(proof, configuration, configuration_number))
}

pub fn build_read(time: Interval, content: Option<&str>, counter: u64) -> HistoryEntry {
    let outcome = build_read_result(content, counter);
    build_entry(time, Action::Read { is_final: false, outcome })
}

/// A read that finds no version in configuration `configuration_number`.
pub fn build_absent_read(time: Interval, configuration_number: u64) -> HistoryEntry {
    let outcome = ReadResult::NotFound { version: None, configuration_number };
    build_entry(time, Action::Read { is_final: false, outcome })
}

pub fn build_unknown_result(counter: u64, configuration_number: u64) -> WriteResult {
    WriteResult::Unknown { version: build_version(counter), configuration_number }
}

pub fn build_final_read(time: Interval, outcome: ReadResult) -> HistoryEntry {
    build_entry(time, Action::Read { is_final: true, outcome })
}

pub fn build_read_result(content: Option<&str>, counter: u64) -> ReadResult {
    let version = build_version(counter);
    content.map_or(ReadResult::NotFound { version, configuration_number: 0 }, |content| {
        ReadResult::Found {
            version: version.unwrap(),
            content_hash: hash_content(content.as_bytes()),
        }
    })
}

pub fn build_valid_history() -> Vec<HistoryEntry> {
    vec![
        build_saved_write(0..1, Some("a"), 1),
        build_final_read(2..3, build_read_result(Some("a"), 1)),
    ]
}

pub fn find_first_proof(history: &mut [HistoryEntry]) -> &mut SaveProof {
    let proof = history.iter_mut().find_map(|entry| match &mut entry.action {
        Action::Write { outcome: WriteResult::Saved { proof, .. }, .. } => Some(proof),
        _ => None,
    });
    proof.expect("the history has a saved write")
}

pub fn encode_history(history: &[HistoryEntry]) -> String {
    let mut bytes = Vec::new();
    tiwa_lab::history::write_history(&mut bytes, history).unwrap();
    String::from_utf8(bytes).unwrap()
}
