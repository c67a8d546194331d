//! Sends a client's messages to its guard, and holds them while its [`SendGate`] is closed.

use std::sync::{Arc, Mutex, MutexGuard};

use tiwa_crypto::encoding::decode;
use tiwa_protocol::{
    overlay::{AccessMessage, SendGate},
    time::MonotonicTime,
};
use tiwa_transport::{Clock, LinkSender};
use tokio::sync::Notify;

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
}

impl GatedSender {
    pub fn new(sender: LinkSender) -> Self {
        let (clock, queue, change) = (Clock::start(), Mutex::default(), Notify::new());
        Self(Arc::new(SharedState { sender, clock, queue, change }))
    }

    pub fn send_message(&self, message: Vec<u8>) {
        self.update_queue(|queue| queue.messages.push(message));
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
        let GateQueue { gate, messages } = queue;
        if self.0.clock.now() < gate.get_opening_time() {
            return (!messages.is_empty()).then(|| gate.get_opening_time());
        }
        for message in messages.drain(..) {
            if let Ok(AccessMessage::Request { circuit_id, early_reply_bytes: 1.., .. }) =
                decode(&message)
            {
                gate.record_request(circuit_id, &mut rand::rng());
            }
            self.0.sender.send_message(message);
        }
        None
    }
}
