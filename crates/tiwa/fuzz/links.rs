//! The byte streams of links: the hello, and messages with their length prefixes.

use futures_util::FutureExt;
use tiwa_crypto::encoding::encode;
use tiwa_protocol::link::{Hello, LinkPurpose};
use tiwa_transport::{Acceptor, Decoder};

use crate::{case::Case, fixture::*};

const MAX_MESSAGE_BYTES: usize = 16;

pub fn build_cases() -> Vec<Case> {
    let (network_id, purpose) = (FIXTURE.genesis.network_id(), LinkPurpose::Core);
    let acceptor = Acceptor::new(network_id, FIXTURE.get_key(GUARD_ID));
    let hello = encode(&Hello::new(network_id, purpose));
    let stream = [3, 0, MAX_MESSAGE_BYTES, 9].map(|length| add_length_prefix(&vec![7; length]));
    vec![
        Case::new("hello", [&[hello.len() as u8], &hello[..]].concat(), move |mut bytes| {
            acceptor.read_hello(&mut bytes).now_or_never().unwrap().ok()
        }),
        Case::new("messages", stream.concat(), move |bytes| {
            let (decoder, mut unread) = (Decoder::new(MAX_MESSAGE_BYTES, purpose), bytes);
            let mut encoded = Vec::new();
            while let Ok(message) = decoder.read_message(&mut unread, None).now_or_never().unwrap()
            {
                assert!(message.len() <= MAX_MESSAGE_BYTES);
                encoded.extend(add_length_prefix(&message));
            }
            assert!(bytes.starts_with(&encoded));
            (encoded == bytes).then_some(())
        }),
    ]
}

fn add_length_prefix(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_le_bytes(), message].concat()
}
