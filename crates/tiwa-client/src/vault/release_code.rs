//! The 12 words from which every key of a locked release derives.

use tiwa_crypto::{
    hash::{Digest, hash_value},
    signature::SigningKey,
};
use zeroize::Zeroizing;

use super::phrase::{PhraseError, format_words, parse_words};
use crate::{RecordKeys, Secret};

/// Number of words in a release code.
pub const RELEASE_CODE_WORD_COUNT: usize = 12;

/// The only means to cancel a locked release or to move its final deadline. No device stores it.
#[derive(Clone)]
pub struct ReleaseCode(Zeroizing<[u8; 16]>);

/// A text is not a release code. The error holds no word of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{}", match .0 {
    PhraseError::WordCount(count) =>
        format!("the release code has {count} words, but must have {RELEASE_CODE_WORD_COUNT}"),
    PhraseError::UnknownWord(position) =>
        format!("word {position} of the release code is not a BIP-39 English word; check its spelling"),
    PhraseError::Checksum =>
        "the release code fails its checksum; check each word and the order of the words".to_owned(),
})]
pub struct ReleaseCodeError(pub PhraseError);

impl ReleaseCode {
    pub(super) fn generate() -> Self {
        Self(Zeroizing::new(rand::random()))
    }

    /// Accepts the same spellings as [`super::parse_recovery_phrase`].
    pub fn parse(text: &str) -> Result<Self, ReleaseCodeError> {
        let entropy = parse_words(text, RELEASE_CODE_WORD_COUNT).map_err(ReleaseCodeError)?;
        Ok(Self(Zeroizing::new(*entropy.first_chunk().expect("the array has 33 bytes"))))
    }

    /// Returns its lowercase words, separated by spaces.
    pub fn format_words(&self) -> Zeroizing<String> {
        format_words(&*self.0)
    }

    /// Derives the keys of the record that holds the released copy.
    pub fn derive_keys(&self, network_id: &Digest) -> RecordKeys {
        RecordKeys::derive(&self.derive_secret("record"), network_id, 0)
    }

    pub(super) fn derive_chunk_seed(&self) -> Secret {
        self.derive_secret("chunks")
    }

    pub(super) fn derive_check_in_seed(&self) -> Secret {
        self.derive_secret("check-in")
    }

    pub(super) fn derive_check_in_key(&self) -> SigningKey {
        SigningKey::from_secret(&self.derive_check_in_seed())
    }

    fn derive_secret(&self, purpose: &str) -> Secret {
        Secret::from_bytes(hash_value("tiwa/1/release-code", &(*self.0, purpose)).0)
    }
}

impl PartialEq for ReleaseCode {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_survives_typing_and_its_keys_are_stable() {
        let code = ReleaseCode(Zeroizing::new([0; 16]));
        assert_eq!(*code.format_words(), "abandon ".repeat(11) + "about");
        assert!(ReleaseCode::parse(&("ABAN,\r\n".repeat(11) + "12. abou")).unwrap() == code);
        let record_id = code.derive_keys(&Digest::default()).record_id();
        assert_eq!(record_id.expose_bytes()[..4], [157, 203, 158, 178]);
    }

    #[test]
    fn errors_name_the_release_code() {
        for (last_word, expected) in
            [("", "has 11 words"), ("abuot", "word 12 of the release code"), ("zoo", "checksum")]
        {
            let error = ReleaseCode::parse(&("abandon ".repeat(11) + last_word)).err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
