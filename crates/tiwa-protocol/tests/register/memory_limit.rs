//! Messages that are within their length limit, but far larger once decoded.

use serde::{Serialize, de::DeserializeOwned};
use tiwa_crypto::{
    encoding::{decode, encode},
    memory_limit::MAX_ELEMENT_BYTES,
};
use tiwa_protocol::{
    handoff::{Envelope, Message},
    placement::{ConfigurationId, ShardId},
    release::{
        ReleaseMessage,
        feed::{FeedId, FeedPage, FeedReply},
    },
};

/// `message` ends with an empty list, which is then filled with copies of `element`.
fn check_list_limit<M: Serialize + DeserializeOwned, E: Serialize>(message: M, element: E) {
    let (mut prefix, max_count) = (encode(&message), MAX_ELEMENT_BYTES / size_of::<E>());
    assert_eq!(prefix.pop(), Some(0));
    println!("{} encoded bytes occupy {}", encode(&element).len(), size_of::<E>());
    for (count, expected) in [(max_count, true), (max_count + 1, false)] {
        let bytes = [prefix.clone(), encode(&count), encode(&element).repeat(count)].concat();
        assert_eq!(decode::<M>(&bytes).is_ok(), expected, "{count} elements");
    }
}

#[test]
fn decoding_stops_at_the_memory_limit() {
    let active = ConfigurationId { shard: ShardId(0), number: 0 };
    let envelope = Envelope::V1 {
        active,
        selection: Default::default(),
        message: Message::Release(Vec::new()),
    };
    check_list_limit(
        envelope,
        (active, ReleaseMessage::GetIndex(FeedId { period: 0, lane: 0 }, 0)),
    );
    check_list_limit(FeedReply::Pages(Vec::new()), FeedPage::default());
}
