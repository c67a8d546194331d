//! The 12 words that postpone an owner's releases, and do nothing else.

use serde::{Deserialize, Serialize};
use tiwa_crypto::hash::{Digest, hash_value};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::phrase::{PhraseError, format_words, parse_words};
use crate::{RecordKeys, Secret};

/// Number of words in a check-in key.
pub const CHECK_IN_KEY_WORD_COUNT: usize = 12;
/// The words encode 2 more bytes, which extend BIP-39's checksum of 4 bits, and tell a check-in key
/// from a release code.
const SECRET_BYTES: usize = 14;

/// A check-in key, as a person types it.
#[derive(Clone, PartialEq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct CheckInWords([u8; SECRET_BYTES]);

/// A text is not a check-in key. The error holds no word of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{}", match .0 {
    PhraseError::WordCount(count) =>
        format!("the check-in key has {count} words, but must have {CHECK_IN_KEY_WORD_COUNT}"),
    PhraseError::UnknownWord(position) =>
        format!("word {position} of the check-in key is not a BIP-39 English word; check its spelling"),
    PhraseError::Checksum =>
        "the check-in key fails its checksum; check each word and their order, and that it is no release code".to_owned(),
})]
pub struct CheckInKeyError(pub PhraseError);

/// What the release index holds of an owner's check-in keys.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyState {
    pub key: Option<CheckInWords>,
    /// Every release gets the offset of this count.
    pub revocation_count: u16,
    /// The latest revoked key, until its revocation is complete.
    pub revoked_key: Option<CheckInWords>,
}

impl KeyState {
    /// Keeps the later state. A key follows the revocation that has its count.
    pub fn merge(&mut self, other: &Self) {
        let get_rank = |state: &Self| (state.revocation_count, state.key.is_some());
        if get_rank(other) > get_rank(self) {
            other.clone_into(self);
        }
    }
}

impl CheckInWords {
    pub(super) fn generate() -> Self {
        Self(rand::random())
    }

    /// Accepts the same spellings as [`super::parse_recovery_phrase`].
    pub fn parse(text: &str) -> Result<Self, CheckInKeyError> {
        let entropy = parse_words(text, CHECK_IN_KEY_WORD_COUNT).map_err(CheckInKeyError)?;
        let key = Self(*entropy.first_chunk().expect("the array has 33 bytes"));
        let is_valid = entropy.starts_with(&key.encode_with_checksum());
        is_valid.then_some(key).ok_or(CheckInKeyError(PhraseError::Checksum))
    }

    /// Returns its lowercase words, separated by spaces.
    pub fn format_words(&self) -> Zeroizing<String> {
        format_words(&self.encode_with_checksum())
    }

    /// Derives the seed for a [`super::Vault::create_ephemeral`] of someone who has only this key. It
    /// selects the same guards each time.
    pub fn derive_guest_seed(&self) -> Secret {
        self.derive_secret("guest")
    }

    /// Derives the keys of the record that lists what the key postpones.
    pub fn derive_list_keys(&self, network_id: &Digest) -> RecordKeys {
        RecordKeys::derive(&self.derive_secret("list"), network_id, 0)
    }

    fn encode_with_checksum(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new([&self.0, &self.derive_secret("checksum").expose_bytes()[..2]].concat())
    }

    fn derive_secret(&self, purpose: &str) -> Secret {
        Secret::from_bytes(hash_value("tiwa/2/check-in-key", &(self.0, purpose)).0)
    }
}

#[cfg(test)]
mod tests {
    use bip39::Language;

    use super::*;

    #[test]
    fn key_survives_typing() {
        let key = CheckInWords([7; SECRET_BYTES]);
        let words = key.format_words();
        let numbered =
            words.split(' ').zip(1..).map(|(word, number)| format!("{number}. {word:.4}"));
        for text in
            [words.to_uppercase(), words.replace(' ', "-"), Vec::from_iter(numbered).join("\r\n")]
        {
            assert!(CheckInWords::parse(&text).unwrap() == key, "{text}");
        }
    }

    #[test]
    fn every_other_first_word_and_a_release_code_fail_the_checksum() {
        let words = CheckInWords([7; SECRET_BYTES]).format_words();
        let (first_word, other_words) = words.split_once(' ').unwrap();
        let typos = Language::English.word_list().iter().filter(|&&word| word != first_word);
        let texts = typos.map(|word| format!("{word} {other_words}"));
        for text in texts.chain(["abandon ".repeat(11) + "about"]) {
            assert_eq!(CheckInWords::parse(&text).err().unwrap().0, PhraseError::Checksum);
        }
    }
}
