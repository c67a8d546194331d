//! The binary encoding (postcard) of every signed, stored and transmitted value.

use bech32::{Bech32m, Hrp};
use postcard::ser_flavors::Size;
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

/// The input is not exactly one encoded value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input is truncated or holds an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// This many bytes follow the value.
    #[error("{0} unexpected bytes follow the encoded value")]
    TrailingBytes(usize),
}

/// Encodes `value` into one allocation. A growing buffer would leave secrets in freed memory.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let encode_exactly = || {
        let byte_count = postcard::serialize_with_flavor(value, Size::default())?;
        let mut buffer = vec![0; byte_count];
        postcard::to_slice(value, &mut buffer)?;
        postcard::Result::Ok(buffer)
    };
    encode_exactly().expect("every encoded type has a known length")
}

/// Decodes one value that occupies all of `bytes`.
///
/// Time and memory are linear in `bytes.len()`, which the caller bounds. No message type is
/// recursive, so nesting depth is fixed by the type. Large messages also have a
/// [`crate::memory_limit`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Encodes a secret `value` of up to 600 bytes as Bech32m text that starts with `prefix`.
pub fn encode_text_code(prefix: &str, value: &impl Serialize) -> Zeroizing<String> {
    let bytes = Zeroizing::new(encode(value));
    let code = bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), &bytes);
    Zeroizing::new(code.expect("the value is within the checksum's length limit"))
}

/// Removes whitespace, and the invisible format characters that messengers and editors insert: soft
/// hyphens, zero-width characters, direction marks and byte order marks.
pub(crate) fn remove_invisible_characters(text: &str) -> Zeroizing<String> {
    let is_format_character = |character| {
        matches!(character, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
            || matches!(character, '\u{2060}'..='\u{2069}' | '\u{feff}')
    };
    let mut visible = Zeroizing::new(text.to_owned());
    visible.retain(|character| !character.is_whitespace() && !is_format_character(character));
    visible
}

/// Decodes the output of [`encode_text_code`], ignoring letter case and invisible characters.
pub fn decode_text_code<T: DeserializeOwned>(prefix: &str, text: &str) -> Option<T> {
    let mut code = remove_invisible_characters(text);
    code.make_ascii_lowercase();
    let (actual_prefix, bytes) = bech32::decode(&code).ok()?;
    decode(&Zeroizing::new(bytes)).ok().filter(|_| actual_prefix.as_str() == prefix)
}

/// Serde adapter for byte arrays: hexadecimal in text formats, raw bytes in binary formats.
pub mod hex_or_bytes {
    use serde::{Deserializer, Serializer};

    /// Serializes `bytes`.
    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(bytes, serializer)
        } else {
            serde_bytes::serialize(bytes, serializer)
        }
    }

    /// Deserializes `N` bytes.
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error>
    where
        [u8; N]: hex::FromHex<Error = hex::FromHexError>,
    {
        if deserializer.is_human_readable() {
            hex::deserialize(deserializer)
        } else {
            serde_bytes::deserialize(deserializer)
        }
    }
}

/// Serde adapter for a value that no person edits: its encoding as one hexadecimal string in text
/// formats, and the value itself in binary formats.
pub mod opaque {
    use serde::{
        Deserializer, Serialize, Serializer,
        de::{DeserializeOwned, Error},
    };

    /// Serializes `value`.
    pub fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::serialize(super::encode(value), serializer)
        } else {
            value.serialize(serializer)
        }
    }

    /// Deserializes the output of [`serialize`].
    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() {
            super::decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(Error::custom)
        } else {
            T::deserialize(deserializer)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_allocates_its_exact_length() {
        let encoded = encode(&vec![[7u8; 32]; 100]);
        assert_eq!((encoded.len(), encoded.capacity()), (3201, 3201));
    }

    #[test]
    fn decode_rejects_trailing_bytes() {
        assert_eq!(decode::<u8>(&[1, 2, 3]), Err(DecodeError::TrailingBytes(2)));
    }

    #[test]
    fn decode_rejects_length_beyond_input() {
        assert!(decode::<Vec<[u8; 32]>>(&encode(&(u64::MAX >> 1))).is_err());
    }
}
