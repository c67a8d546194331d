//! Serves a guard's cached feeds to recipients. The storage thread owns the cache.

use std::time::Duration;

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    handoff::ShardHost,
    release::feed::{FeedReply, FeedRequest, MAX_FEED_MESSAGE_BYTES, MAX_REQUESTED_ENVELOPES},
    time::MonotonicTime,
};
use tiwa_transport::{Connection, LinkOptions};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

/// The listener enforces this.
pub const MAX_CONNECTIONS: usize = 512;
/// After this long, a request gets what the cache has.
const CACHE_FILL_TIMEOUT: Duration = Duration::from_secs(5);
const CACHE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A longer scan continues on another connection.
const MAX_CONNECTION_DURATION: Duration = Duration::from_secs(900);
/// The reply rate of one connection: 200 Mbit/s.
const MAX_BYTES_PER_MS: usize = 25_000;
const FEED_LINK: LinkOptions = LinkOptions {
    max_message_bytes: 64 * MAX_REQUESTED_ENVELOPES,
    max_queued_bytes: MAX_FEED_MESSAGE_BYTES,
    silence_timeout: Duration::from_secs(180),
    heartbeat_interval: None,
};

/// A request on its way to the storage thread.
pub struct FeedQuery {
    request: FeedRequest,
    may_wait: bool,
    reply: oneshot::Sender<Option<FeedReply>>,
}

pub struct FeedServer {
    queries: mpsc::Sender<FeedQuery>,
}

impl FeedQuery {
    pub fn answer_from(self, host: &mut ShardHost, now: MonotonicTime) {
        // This fails only if the connection has closed.
        let _ = self.reply.send(host.handle_feed_request(&self.request, self.may_wait, now));
    }
}

impl FeedServer {
    pub fn new() -> (Self, mpsc::Receiver<FeedQuery>) {
        let (queries, receiver) = mpsc::channel(MAX_CONNECTIONS);
        (Self { queries }, receiver)
    }

    /// Answers one request at a time until the recipient closes the connection.
    pub async fn serve_connection(&self, connection: Connection) {
        let (mut link, sender, writer) = connection.into_link(FEED_LINK);
        let answer_requests = async {
            while let Ok(Ok(request)) = link.receive_message().await.as_deref().map(decode)
                && let Some(reply) = self.fetch_reply(request).await
            {
                let reply = encode(&reply);
                let delay = Duration::from_millis((1 + reply.len() / MAX_BYTES_PER_MS) as u64);
                sender.send_message(reply);
                sleep(delay).await;
            }
        };
        tokio::select! {
            _ = writer.run() => {}
            _ = timeout(MAX_CONNECTION_DURATION, answer_requests) => {}
        }
    }

    async fn fetch_reply(&self, request: FeedRequest) -> Option<FeedReply> {
        let deadline = Instant::now() + CACHE_FILL_TIMEOUT;
        loop {
            let ((reply, result), may_wait) = (oneshot::channel(), Instant::now() < deadline);
            self.queries
                .send(FeedQuery { request: request.clone(), may_wait, reply })
                .await
                .ok()?;
            match result.await.ok()? {
                None if may_wait => sleep(CACHE_POLL_INTERVAL).await,
                reply => return reply,
            }
        }
    }
}
