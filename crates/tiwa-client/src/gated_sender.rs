//! Sends a client's messages to its guard, and holds them while its [`SendGate`] is closed.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tiwa_crypto::encoding::decode;
use tiwa_protocol::{
    overlay::{AccessMessage, SendGate},
    time::MonotonicTime,
};
use tiwa_transport::{Clock, LinkSender};
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

use crate::{Client, session::Command};

/// Above the time for which a gate is closed. A session that is connecting answers no command.
const GATE_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Clone)]
pub struct GatedSender(Arc<SharedState>);

struct SharedState {
    sender: LinkSender,
    clock: Clock,
    queue: Mutex<GateQueue>,
    /// Wakes [`GatedSender::release_messages`].
    change: Notify,
}

#[derive(Default)]
struct GateQueue {
    gate: SendGate,
    /// The session limits its open circuits, which bounds these.
    messages: Vec<Vec<u8>>,
    /// Each is dropped when the gate opens.
    waiters: Vec<oneshot::Sender<()>>,
}

impl Client {
    /// Completes once the client may close its connection.
    pub(crate) async fn wait_for_gate(&self) {
        let (waiter, opening) = oneshot::channel();
        let _ = self.commands.send(Command::WaitForGate(waiter));
        let _ = timeout(GATE_TIMEOUT, opening).await;
    }
}

impl GatedSender {
    pub fn new(sender: LinkSender) -> Self {
        let (clock, queue, change) = (Clock::start(), Mutex::default(), Notify::new());
        Self(Arc::new(SharedState { sender, clock, queue, change }))
    }

    pub fn send_message(&self, message: Vec<u8>) {
        self.update_queue(|queue| queue.messages.push(message));
    }

    /// Drops `waiter` once the gate is open.
    pub fn add_waiter(&self, waiter: oneshot::Sender<()>) {
        self.update_queue(|queue| queue.waiters.push(waiter));
    }

    /// Must see each of the guard's messages before the session does.
    pub fn record_received_message(&self, message: &[u8]) {
        if self.lock_queue().gate.has_circuits()
            && let Ok(AccessMessage::Event { circuit_id, event }) = decode(message)
        {
            let now = self.0.clock.now();
            self.update_queue(|queue| queue.gate.record_event(circuit_id, &event, now));
        }
    }

    /// Sends the held messages whenever the gate opens.
    pub async fn release_messages(&self) -> ! {
        loop {
            let opening_time = self.flush_queue(&mut self.lock_queue());
            tokio::select! {
                () = self.0.change.notified() => {}
                () = self.0.clock.sleep_until(opening_time) => {}
            }
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, GateQueue> {
        self.0.queue.lock().expect("no holder of the lock panics")
    }

    fn update_queue(&self, update: impl FnOnce(&mut GateQueue)) {
        let mut queue = self.lock_queue();
        update(&mut queue);
        if self.flush_queue(&mut queue).is_some() {
            self.0.change.notify_one();
        }
    }

    /// Returns the gate's opening time if anything still waits for it.
    fn flush_queue(&self, queue: &mut GateQueue) -> Option<MonotonicTime> {
        let GateQueue { gate, messages, waiters } = queue;
        if self.0.clock.now() < gate.get_opening_time() {
            return (messages.len() + waiters.len() > 0).then(|| gate.get_opening_time());
        }
        waiters.clear();
        for message in messages.drain(..) {
            match decode(&message) {
                Ok(AccessMessage::Request { early_reply_bytes: 0, .. }) => {
                    gate.record_other_request()
                }
                Ok(AccessMessage::Request { circuit_id, .. }) => {
                    gate.record_request(circuit_id, &mut rand::rng())
                }
                _ => {}
            }
            self.0.sender.send_message(message);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::{io, net::SocketAddr};

    use futures_util::future::BoxFuture;
    use tiwa_crypto::{encoding::encode, hash::Digest, secret::Secret, signature::SigningKey};
    use tiwa_protocol::{
        directory::PeerId,
        overlay::{AccessEvent, CircuitId, Onion},
    };
    use tiwa_transport::{Acceptor, ByteStream, Connector, Dialer};
    use tokio::{
        io::{DuplexStream, duplex},
        time::{Instant, sleep},
    };

    use super::*;
    use crate::guard_link::GuardLink;

    #[derive(Debug)]
    struct SingleStream(Mutex<Option<DuplexStream>>);

    impl Dialer for SingleStream {
        fn open_stream(&self, _: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
            Box::pin(async { Ok(Box::new(self.0.lock().unwrap().take().unwrap()) as _) })
        }
    }

    /// Returns the client's end and the guard's.
    async fn open_link() -> [GuardLink; 2] {
        let ((client, guard), network_id) = (duplex(1 << 16), Digest([1; 32]));
        let dialer = Arc::new(SingleStream(Some(client).into()));
        let connector = Connector::for_client(network_id).with_dialer(Some(dialer));
        let acceptor =
            Acceptor::new(network_id, &SigningKey::from_secret(&Secret::from_bytes([1; 32])));
        let (client, guard) = tokio::join!(
            connector.connect_with_quic(([192, 0, 2, 1], 1).into(), None),
            acceptor.accept_stream(Box::new(guard))
        );
        [client, guard].map(|connection| GuardLink::start(connection.unwrap(), Duration::ZERO))
    }

    #[tokio::test(start_paused = true)]
    async fn next_message_and_closing_wait_for_the_last_final_reply() {
        let [mut client, mut guard] = open_link().await;
        for circuit_id in (0..9).map(|index| CircuitId([index; 4])) {
            let (entry_relay, onion) = (PeerId(0), Onion(Vec::new()));
            let request =
                AccessMessage::Request { circuit_id, entry_relay, onion, early_reply_bytes: 1 };
            client.sender.send_message(encode(&request));
            guard.messages.recv().await.unwrap();
        }
        let send_reply = |index| {
            let event = AccessEvent::Reply(Onion(Vec::new()));
            let message = AccessMessage::Event { circuit_id: CircuitId([index; 4]), event };
            guard.sender.send_message(encode(&message));
        };
        for index in 0..7 {
            send_reply(index);
            client.messages.recv().await.unwrap();
        }
        let (quorum_at, (waiter, opening)) = (Instant::now(), oneshot::channel());
        client.renew_subscription();
        client.sender.add_waiter(waiter);
        sleep(Duration::from_millis(20)).await;
        (7..9).for_each(send_reply);
        assert!(guard.messages.is_empty());
        assert_eq!(guard.messages.recv().await, Some(encode(&AccessMessage::RenewSubscription)));
        assert_eq!(quorum_at.elapsed(), Duration::from_millis(30));
        opening.await.unwrap_err();
        assert_eq!(quorum_at.elapsed(), Duration::from_millis(30));
    }
}
