//! Detects a guard that carries circuits, but whose directory is too old to name a committee.

use std::time::Duration;

use tiwa_protocol::time::MonotonicTime;

/// The directory has an epoch every 3 s, and an operation stalls after 20 s.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(8);

/// One operation's wait for the epoch that ends a handoff.
#[derive(Default)]
pub(crate) struct StaleGuardDetector {
    /// The time of the first reply that showed a handoff, and the client's epoch at that time.
    waiting_since: Option<(MonotonicTime, u64)>,
}

impl StaleGuardDetector {
    pub fn record_handoff_reply(&mut self, epoch: u64, now: MonotonicTime) {
        self.waiting_since.get_or_insert((now, epoch));
    }

    /// Returns the start of the wait, once, if `epoch` has not changed for [`EPOCH_TIMEOUT`].
    pub fn take_expired_wait(&mut self, epoch: u64, now: MonotonicTime) -> Option<MonotonicTime> {
        self.waiting_since.take_if(|(_, first_epoch)| *first_epoch != epoch);
        let expired = self.waiting_since.take_if(|(start, _)| *start + EPOCH_TIMEOUT <= now);
        expired.map(|(start, _)| start)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, sync::Arc};

    use rand::SeedableRng;
    use tiwa_crypto::{encoding::encode, keys::RecordKeys, secret::Secret};
    use tiwa_protocol::{
        directory::{LinkRate, generate_local_network},
        placement::ConfigurationId,
        register::{ReadHint, Refusal, Reply, ReplyBody, RequestEvent},
    };
    use tokio::sync::mpsc;

    use crate::{Client, NetworkView, session::Command};

    /// Reads through a session that brings no epoch, while every member sends the same reply.
    async fn is_guard_replaced(build_reply: fn(ConfigurationId) -> Reply) -> bool {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let addresses = [SocketAddr::from(([127, 0, 0, 1], 1)); 12];
        let genesis = generate_local_network(&addresses, LinkRate::default(), rng).genesis;
        let network = Arc::new(NetworkView::from_genesis(&genesis).unwrap());
        let seed = Secret::generate(rng);
        let keys = RecordKeys::derive(&seed, &network.directory().network_id(), 0);
        let reply = encode(&build_reply(network.get_configuration(&keys.record_id()).id));
        let mut client = Client::new(network, &seed);
        let (sender, mut commands) = mpsc::unbounded_channel();
        let _session_sender = std::mem::replace(&mut client.commands, sender);
        let wait_for_replacement = async {
            loop {
                match commands.recv().await.unwrap() {
                    Command::Connect(sender) => sender.send(Ok(())).unwrap(),
                    Command::Send(events, requests) => requests.iter().for_each(|request| {
                        let _ =
                            events.send((request.request_id, RequestEvent::Reply(reply.clone())));
                    }),
                    Command::ReplaceGuard { .. } => return,
                    Command::Observe(_) | Command::WaitForGate(_) => {}
                }
            }
        };
        tokio::select! {
            () = wait_for_replacement => true,
            _ = client.read(&keys, ReadHint::None) => false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn read_leaves_a_guard_that_brings_no_epoch_after_a_handoff() {
        let build_later_reply = |id: ConfigurationId| Reply::Served {
            configuration: ConfigurationId { number: id.number + 1, ..id },
            body: Box::new(ReplyBody::State { commit: None, part: None }),
        };
        assert!(is_guard_replaced(build_later_reply).await);
        assert!(is_guard_replaced(|_| Reply::Refused(Refusal::NotServing)).await);
        assert!(!is_guard_replaced(|_| Reply::Refused(Refusal::RateLimited)).await);
    }
}
