//! Bounds the memory of all messages that a guard's clients have not yet read.

use std::{cmp::Reverse, collections::HashMap};

use tiwa_protocol::link::{LinkId, SourceId};
use tiwa_transport::LinkSender;

const MAX_UNSENT_BYTES: usize = 256 << 20;
/// The queues are measured after this many new bytes, and can exceed the limit by as many.
const CHECK_INTERVAL_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct ReplyBudget {
    sources: HashMap<LinkId, SourceId>,
    unchecked_bytes: usize,
}

impl ReplyBudget {
    pub fn add_client_link(&mut self, link_id: LinkId, source_id: SourceId) {
        self.sources.insert(link_id, source_id);
    }

    pub fn remove_link(&mut self, link_id: LinkId) {
        self.sources.remove(&link_id);
    }

    /// Queues `message`, unless its link is closed. While the clients' total exceeds the limit, it
    /// closes the link with the most unsent bytes, of the source with the most.
    pub fn send_message(
        &mut self,
        senders: &mut HashMap<LinkId, LinkSender>,
        link_id: LinkId,
        message: Vec<u8>,
    ) {
        let Some(sender) = senders.get(&link_id) else { return };
        if self.sources.contains_key(&link_id) {
            self.unchecked_bytes += message.len();
        }
        sender.send_message(message);
        if self.unchecked_bytes >= CHECK_INTERVAL_BYTES {
            self.unchecked_bytes = 0;
            self.close_excess_links(senders);
        }
    }

    fn close_excess_links(&self, senders: &mut HashMap<LinkId, LinkSender>) {
        let links = (self.sources.iter())
            .filter_map(|(&id, &source)| Some((senders.get(&id)?.get_unsent_bytes(), id, source)));
        for link_id in select_excess_links(links.collect(), MAX_UNSENT_BYTES) {
            senders.remove(&link_id).into_iter().for_each(LinkSender::abort_link);
        }
    }
}

/// Each of `links` is its bytes, its key and its source. Returns the keys of those to close, so that
/// the others hold at most `max_bytes`: each time the largest link of the source with the most.
pub fn select_excess_links<Key: Ord>(
    mut links: Vec<(usize, Key, SourceId)>,
    max_bytes: usize,
) -> Vec<Key> {
    links.sort_unstable();
    // A link's rank is what its source holds once the source's larger links are closed.
    let mut source_bytes = HashMap::<SourceId, usize>::new();
    let mut ranked_links = Vec::from_iter(links.into_iter().map(|(bytes, key, source)| {
        let rank = source_bytes.entry(source).or_default();
        *rank += bytes;
        (Reverse(*rank), bytes, key)
    }));
    ranked_links.sort_unstable();
    let mut total_bytes: usize = source_bytes.values().sum();
    Vec::from_iter(ranked_links.into_iter().map_while(|(_, bytes, key)| {
        let is_excess = total_bytes > max_bytes;
        total_bytes -= bytes;
        is_excess.then_some(key)
    }))
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Duration};

    use tiwa_crypto::{hash::Digest, secret::Secret, signature::SigningKey};
    use tiwa_protocol::link::LinkPurpose;
    use tiwa_transport::{Acceptor, Connector, LinkOptions};
    use tokio::net::TcpListener;

    use super::*;

    const OPTIONS: LinkOptions = LinkOptions {
        max_message_bytes: 1,
        max_queued_bytes: 16 << 20,
        silence_timeout: Duration::from_secs(900),
        heartbeat_interval: None,
    };

    #[tokio::test]
    async fn clients_that_never_read_hold_bounded_memory_and_displace_no_other_source() {
        let key = SigningKey::from_secret(&Secret::from_bytes([1; 32]));
        let acceptor = Acceptor::new(Digest([1; 32]), &key);
        let connector = Connector::for_client(Digest([1; 32]));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let (mut budget, mut senders) = (ReplyBudget::default(), HashMap::new());
        let (mut clients, mut writers) = (Vec::new(), HashMap::new());
        for index in 0..40 {
            let (client, server) = tokio::join!(
                connector.connect(address, Some(key.verifying_key()), LinkPurpose::Client),
                async { acceptor.accept(listener.accept().await.unwrap().0).await }
            );
            let (_, sender, writer) = server.unwrap().into_link(OPTIONS);
            clients.push(client.unwrap());
            writers.insert(LinkId(index), writer);
            senders.insert(LinkId(index), sender);
            budget.add_client_link(LinkId(index), SourceId(index.min(1)));
            // The only link of source 0 has the longest queue.
            let message_bytes = if index == 0 { 15 << 20 } else { 10 << 20 };
            budget.send_message(&mut senders, LinkId(index), vec![0; message_bytes]);
        }
        let total_bytes: usize = senders.values().map(LinkSender::get_unsent_bytes).sum();
        assert_eq!(total_bytes, 255 << 20);
        assert!(senders.contains_key(&LinkId(0)));
        for (_, writer) in writers.extract_if(|link_id, _| !senders.contains_key(link_id)) {
            writer.run().await;
        }
    }
}
