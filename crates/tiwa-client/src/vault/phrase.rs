//! The 24-word BIP-39 encoding of an owner's seed.

use bip39::{Language, Mnemonic};
use zeroize::Zeroizing;

use crate::Secret;

/// Number of words in a recovery phrase.
pub const RECOVERY_WORD_COUNT: usize = 24;
const MIN_PREFIX_BYTES: usize = 4;

/// A text is not a recovery phrase. No variant holds a word of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// The text has this many words.
    #[error("the recovery phrase has {0} words, but must have {RECOVERY_WORD_COUNT}")]
    WordCount(usize),
    /// The word at this position, counted from 1, is not in the word list.
    #[error("word {0} of the recovery phrase is not a BIP-39 English word; check its spelling")]
    UnknownWord(usize),
    /// The words do not match their checksum.
    #[error("the recovery phrase fails its checksum; check each word and the order of the words")]
    Checksum,
}

/// Encodes `seed` as 24 lowercase words, separated by spaces.
pub fn format_recovery_phrase(seed: &Secret) -> Zeroizing<String> {
    format_words(seed.expose_bytes())
}

pub(super) fn format_words(entropy: &[u8]) -> Zeroizing<String> {
    let mnemonic = Mnemonic::from_entropy(entropy).expect("BIP-39 accepts 16 or 32 bytes");
    Zeroizing::new(mnemonic.words().collect::<Vec<_>>().join(" "))
}

/// Splits `text` into words. Whitespace, punctuation and list numbers are all separators.
pub fn split_recovery_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty())
}

/// Returns the word that starts with `prefix`. BIP-39 words are unique in their first 4 letters.
fn expand_word(prefix: &str) -> &str {
    let mut words = Language::English.words_by_prefix_iter(prefix);
    match (words.next(), words.next()) {
        (Some(word), None) if prefix.len() >= MIN_PREFIX_BYTES => word,
        _ => prefix,
    }
}

/// Decodes a recovery phrase in any letter case, with any separators between the words. A word may
/// be abbreviated to 4 or more letters.
pub fn parse_recovery_phrase(text: &str) -> Result<Secret, PhraseError> {
    let entropy = parse_words(text, RECOVERY_WORD_COUNT)?;
    Ok(Secret::from_bytes(*entropy.first_chunk().expect("the array has 33 bytes")))
}

/// Returns an array that starts with the entropy of `word_count` words.
pub(super) fn parse_words(
    text: &str,
    word_count: usize,
) -> Result<Zeroizing<[u8; 33]>, PhraseError> {
    let text = Zeroizing::new(text.to_ascii_lowercase());
    let words: Vec<_> = split_recovery_words(&text).map(expand_word).collect();
    if words.len() != word_count {
        return Err(PhraseError::WordCount(words.len()));
    }
    let phrase = Zeroizing::new(words.join(" "));
    let mnemonic =
        Mnemonic::parse_in(Language::English, phrase.as_str()).map_err(|error| match error {
            bip39::Error::UnknownWord(word_index) => PhraseError::UnknownWord(word_index + 1),
            _ => PhraseError::Checksum,
        })?;
    Ok(Zeroizing::new(mnemonic.to_entropy_array().0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zero_seed_matches_the_bip39_test_vector() {
        let phrase = format_recovery_phrase(&Secret::from_bytes([0; 32]));
        assert_eq!(*phrase, "abandon ".repeat(23) + "art");
    }

    #[test]
    fn parsing_ignores_case_and_separators() {
        let phrase = format_recovery_phrase(&Secret::from_bytes([7; 32]));
        let numbered: Vec<_> =
            phrase.split(' ').zip(1..).map(|(word, number)| format!("{number}. {word}")).collect();
        for text in [
            phrase.to_uppercase(),
            format!("\u{feff} {}\r\n", phrase.replace(' ', ",\u{a0}\t")),
            numbered.join("\r\n"),
        ] {
            assert_eq!(parse_recovery_phrase(&text).unwrap().expose_bytes(), &[7; 32]);
        }
    }

    #[test]
    fn errors_name_the_cause() {
        for (last_word, expected) in [
            ("", PhraseError::WordCount(23)),
            ("arrt", PhraseError::UnknownWord(24)),
            ("abandon", PhraseError::Checksum),
        ] {
            let text = "abandon ".repeat(23) + last_word;
            assert_eq!(parse_recovery_phrase(&text).unwrap_err(), expected);
        }
    }
}
