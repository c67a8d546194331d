//! Serves the directory to a client that has no working guard, and to operators.

use std::{sync::OnceLock, time::Duration};

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::{MAX_SYNC_RESPONSE_BYTES, MAX_VIEW_REQUEST_COUNT, SNAPSHOT_BYTES_PER_S, Scope},
    overlay::{AccessMessage, PeerHealth},
};
use tiwa_transport::{Connection, LinkOptions};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

use crate::daemon::PeerContext;

const BOOTSTRAP_LINK: LinkOptions = LinkOptions {
    max_message_bytes: 512,
    max_queued_bytes: MAX_SYNC_RESPONSE_BYTES,
    silence_timeout: Duration::from_secs(120),
    heartbeat_interval: None,
};

/// Encodes the snapshots of all bootstrap links in turn, at [`SNAPSHOT_BYTES_PER_S`].
#[derive(Default)]
pub struct BootstrapServer {
    next_snapshot_at: Mutex<Option<Instant>>,
    genesis_reply: OnceLock<Vec<u8>>,
}

impl BootstrapServer {
    /// Answers the requests, and waits for the other side to close the connection.
    pub async fn serve_connection(&self, context: &PeerContext, connection: Connection) {
        let (mut link, sender, writer) = connection.into_link(BOOTSTRAP_LINK);
        let answer_requests = async {
            for _ in 0..MAX_VIEW_REQUEST_COUNT {
                let request = decode(&link.receive_message().await.ok()?).ok()?;
                let messages = self.create_reply(context, request).await?;
                messages.into_iter().for_each(|message| sender.send_message(message));
            }
            link.receive_message().await.ok()
        };
        tokio::select! {
            _ = writer.run() => {}
            _ = timeout(BOOTSTRAP_LINK.silence_timeout, answer_requests) => {}
        }
    }

    async fn create_reply(
        &self,
        context: &PeerContext,
        request: AccessMessage,
    ) -> Option<Vec<Vec<u8>>> {
        let (base, scope) = match &request {
            AccessMessage::Subscribe(request) => (request.base.request, Scope::Client),
            &AccessMessage::FetchPublicTables(base) => (base, Scope::Client),
            &AccessMessage::FetchPeerTables(base) => (base, Scope::Peer),
            AccessMessage::GetHealth => {
                return Some(vec![encode(&AccessMessage::Health(describe_health(context)))]);
            }
            AccessMessage::FetchGenesis => {
                let encode_reply = || encode(&AccessMessage::Genesis(context.network.to_toml()));
                let reply = self.genesis_reply.get_or_init(encode_reply);
                return Some(self.pace_snapshot(|| vec![reply.clone()]).await);
            }
            _ => return None,
        };
        let get_directory = || context.view.borrow().directory.clone();
        let encode_update = || match &request {
            AccessMessage::Subscribe(request) => {
                AccessMessage::encode_view_parts(&get_directory().serve_view(request))
            }
            _ => {
                let response = encode(&get_directory().serve_tables(base, scope));
                vec![encode(&AccessMessage::DirectoryUpdate(response))]
            }
        };
        if !get_directory().needs_snapshot(base) {
            return Some(encode_update());
        }
        Some(self.pace_snapshot(encode_update).await)
    }

    async fn pace_snapshot(&self, encode_snapshot: impl FnOnce() -> Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let mut next_snapshot_at = self.next_snapshot_at.lock().await;
        if let Some(time) = next_snapshot_at.filter(|&time| time > Instant::now()) {
            sleep_until(time).await;
        }
        let messages = encode_snapshot();
        let duration_s =
            messages.iter().map(Vec::len).sum::<usize>() as f64 / SNAPSHOT_BYTES_PER_S as f64;
        *next_snapshot_at = Some(Instant::now() + Duration::from_secs_f64(duration_s));
        messages
    }
}

fn describe_health(context: &PeerContext) -> PeerHealth {
    let (status, view) = (context.status.get_status(), context.view.borrow().clone());
    let incarnation = (view.get_incarnation().map(|(_, number)| number))
        .or_else(|| Some(view.find_unannounced_guard()?.1.incarnation));
    PeerHealth {
        incarnation,
        is_connected: status.is_connected,
        is_stalled: context.status.watchdog.is_stalled(),
        issuer_fault: status.issuer_fault,
        has_stopped_voting: status.has_stopped_voting,
        unconfirmed_shards: status.list_unconfirmed_shards(),
        unrepairable_shards: status.list_unrepairable_shards(),
        gauges: status.gauges,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_snapshots_share_one_rate() {
        let (server, started_at) = (BootstrapServer::default(), Instant::now());
        let encode_snapshot = || vec![vec![0; SNAPSHOT_BYTES_PER_S as usize / 4]];
        let serve = || server.pace_snapshot(encode_snapshot);
        tokio::join!(serve(), serve(), serve());
        assert_eq!(started_at.elapsed(), Duration::from_millis(500));
    }
}
