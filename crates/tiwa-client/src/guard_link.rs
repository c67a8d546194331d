//! A connection on which a peer has been asked for the directory.

use std::time::Duration;

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{directory::MAX_SYNC_RESPONSE_BYTES, overlay::AccessMessage};
use tiwa_transport::{Connection, LinkOptions};
use tokio::{sync::mpsc, task::JoinSet};

use crate::gated_sender::GatedSender;

const MAX_QUEUED_MESSAGES: usize = 64;
/// Applies, in addition to the link's delay, until the first directory update has arrived.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// An idle connection closes before the guard's own timeout closes it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(840);
/// A peer that delays its handshake cannot extend the later timeouts by more.
const MAX_LINK_DELAY: Duration = Duration::from_secs(10);

/// Dropping it closes the connection.
pub struct GuardLink {
    pub sender: GatedSender,
    pub messages: mpsc::Receiver<Vec<u8>>,
    /// The time that connecting took, which exceeds a round trip.
    pub delay: Duration,
    _task: JoinSet<()>,
}

impl GuardLink {
    pub fn start(connection: Connection, connect_duration: Duration) -> Self {
        let delay = connect_duration.min(MAX_LINK_DELAY);
        let (mut link, sender, writer) = connection.into_link(LinkOptions {
            max_message_bytes: MAX_SYNC_RESPONSE_BYTES,
            max_queued_bytes: 16 << 20,
            silence_timeout: SILENCE_TIMEOUT + delay,
            heartbeat_interval: None,
        });
        let (message_sender, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let (sender, mut task) = (GatedSender::new(sender), JoinSet::new());
        let gate = sender.clone();
        task.spawn(async move {
            let forward_messages = async {
                while let Ok(message) = link.receive_message().await {
                    gate.record_received_message(&message);
                    if message_sender.send(message).await.is_err() {
                        break;
                    }
                    link.set_silence_timeout(IDLE_TIMEOUT);
                }
            };
            tokio::select! {
                _ = writer.run() => {}
                () = forward_messages => {}
                never = gate.release_messages() => never,
            }
        });
        Self { sender, messages, delay, _task: task }
    }

    /// Asks the guard to push updates for 2 minutes.
    pub fn renew_subscription(&self) {
        self.sender.send_message(encode(&AccessMessage::RenewSubscription));
    }

    /// Returns the next encoded part of an update, on a link that has no circuit.
    pub async fn receive_view_part(&mut self) -> Option<Vec<u8>> {
        loop {
            if let AccessMessage::ViewPart(part) = decode(&self.messages.recv().await?).ok()? {
                return Some(part);
            }
        }
    }
}
