//! Serves the directory to a client that has no working guard, and to operators.

use std::time::Duration;

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::{MAX_SYNC_RESPONSE_BYTES, Scope},
    overlay::{AccessMessage, PeerHealth},
};
use tiwa_transport::{Connection, LinkOptions};

use crate::daemon::PeerContext;

const BOOTSTRAP_LINK: LinkOptions = LinkOptions {
    max_message_bytes: 512,
    max_queued_bytes: MAX_SYNC_RESPONSE_BYTES,
    silence_timeout: Duration::from_secs(120),
    heartbeat_interval: None,
};

/// A client asks again if the parts of its interrupted update prove to be false.
const MAX_REQUEST_COUNT: usize = 2;

/// Answers the requests, and waits for the other side to close the connection.
pub async fn serve_bootstrap(context: &PeerContext, connection: Connection) {
    let (mut link, sender, writer) = connection.into_link(BOOTSTRAP_LINK);
    let answer_request = async {
        for _ in 0..MAX_REQUEST_COUNT {
            let messages = match decode(&link.receive_message().await.ok()?).ok()? {
                AccessMessage::Subscribe(request) => {
                    let directory = context.view.borrow().directory.clone();
                    AccessMessage::encode_view_parts(&directory.serve_view(&request))
                }
                request => vec![encode(&create_reply(context, request)?)],
            };
            messages.into_iter().for_each(|message| sender.send_message(message));
        }
        link.receive_message().await.ok()
    };
    tokio::select! {
        _ = writer.run() => {}
        _ = tokio::time::timeout(BOOTSTRAP_LINK.silence_timeout, answer_request) => {}
    }
}

fn create_reply(context: &PeerContext, request: AccessMessage) -> Option<AccessMessage> {
    let serve_tables = |request, scope| {
        let directory = context.view.borrow().directory.clone();
        AccessMessage::DirectoryUpdate(encode(&directory.serve_tables(request, scope)))
    };
    Some(match request {
        AccessMessage::FetchPublicTables(request) => serve_tables(request, Scope::Client),
        AccessMessage::FetchPeerTables(request) => serve_tables(request, Scope::Peer),
        AccessMessage::GetHealth => {
            let (status, view) = (context.status.get_status(), context.view.borrow().clone());
            let incarnation = (view.get_incarnation().map(|(_, number)| number))
                .or_else(|| Some(view.find_unannounced_guard()?.1.incarnation));
            AccessMessage::Health(PeerHealth {
                incarnation,
                is_connected: status.is_connected,
                is_stalled: context.status.watchdog.is_stalled(),
                issuer_fault: status.issuer_fault,
                has_stopped_voting: status.has_stopped_voting,
                unconfirmed_shards: status.list_unconfirmed_shards(),
                unrepairable_shards: status.list_unrepairable_shards(),
            })
        }
        _ => return None,
    })
}
