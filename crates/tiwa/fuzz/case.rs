//! The unit that both fuzzers run.

use serde::{Serialize, de::DeserializeOwned};
use tiwa_crypto::encoding::{DecodeError, decode, encode};

type Runner = Box<dyn Fn(&[u8]) -> bool>;

/// One valid input, and the code that receives it or a mutation of it.
pub struct Case {
    pub name: &'static str,
    pub valid_input: Vec<u8>,
    /// Returns whether the input was accepted.
    pub run: Runner,
}

impl Case {
    /// `run` returns `None` for an input that it refuses.
    pub fn new<R>(
        name: &'static str,
        valid_input: impl Into<Vec<u8>>,
        run: impl Fn(&[u8]) -> Option<R> + 'static,
    ) -> Self {
        let run = Box::new(move |bytes: &[u8]| std::hint::black_box(run(bytes)).is_some());
        Self { name, valid_input: valid_input.into(), run }
    }

    /// For an encoded `value`.
    pub fn from_value<T: Serialize + DeserializeOwned, R>(
        name: &'static str,
        value: &T,
        run: impl Fn(T) -> Option<R> + 'static,
    ) -> Self {
        Self::new(name, encode(value), move |bytes| run(decode_prefix(bytes)?))
    }

    pub fn from_text<R>(
        name: &'static str,
        text: &str,
        run: impl Fn(&str) -> Option<R> + 'static,
    ) -> Self {
        Self::new(name, text, move |bytes| run(&String::from_utf8_lossy(bytes)))
    }
}

/// Ignores trailing bytes, so that a mutation that shortens a value still reaches its handler.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match decode(bytes) {
        Err(DecodeError::TrailingBytes(count)) => decode(&bytes[..bytes.len() - count]).ok(),
        result => result.ok(),
    }
}

/// Decodes a value, applies `update` and encodes the result.
pub fn rewrite_value<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    update: impl FnOnce(&mut T),
) -> Option<Vec<u8>> {
    let mut value = decode_prefix(bytes)?;
    update(&mut value);
    Some(encode(&value))
}

/// Removes the bytes after the encoding of a `T`.
pub fn trim_value<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Vec<u8>> {
    rewrite_value::<T>(bytes, |_| {})
}
