//! Records what an observer of every link sees: the time and length of each write.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::Instant};

/// The bytes of one write. Times count from the start of the recording.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transmission {
    /// When the sender wrote them.
    pub sent_us: u32,
    /// The time until the last byte arrived.
    pub delay_us: u32,
    /// Their number.
    pub byte_count: u32,
}

/// The recording of one TCP connection or UDP flow.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TappedConnection {
    /// The peer index of the connecting side, or `None` for a client, and that of the other side.
    pub peers: [Option<usize>; 2],
    /// The client's user index, if it is known.
    pub user: Option<usize>,
    /// What each side sent, in order.
    pub transmissions: [Vec<Transmission>; 2],
}

/// The recordings of all connections that were opened after [`super::Emulator::install_tap`].
#[derive(Default)]
pub struct Tap {
    period: OnceLock<Range<Instant>>,
    connections: Mutex<Vec<Arc<Mutex<TappedConnection>>>>,
    /// The user of the next client's flow. That flow drops the sender.
    next_label: Mutex<Option<(usize, oneshot::Sender<()>)>>,
}

/// Records one direction of a connection.
pub(super) struct Recorder {
    tap: Arc<Tap>,
    connection: Arc<Mutex<TappedConnection>>,
    sender_side: usize,
    /// The time, length and undelivered length of each queued write.
    queued_writes: VecDeque<(Instant, usize, usize)>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Tap {
    /// Records the writes within `period`, of at most 71 minutes. Only the first call counts.
    pub fn set_period(&self, period: Range<Instant>) {
        let _ = self.period.set(period);
    }

    /// Completes once a client has started a UDP flow, which it attributes to `user`.
    pub fn label_next_client(&self, user: usize) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        *lock(&self.next_label) = Some((user, sender));
        async move { _ = receiver.await }
    }

    /// Removes and returns the recordings.
    pub fn take_connections(&self) -> Vec<TappedConnection> {
        lock(&self.connections)
            .drain(..)
            .map(|tapped| std::mem::take(&mut *lock(&tapped)))
            .collect()
    }

    pub(super) fn add_connection(
        self: &Arc<Self>,
        peers: [Option<usize>; 2],
        is_udp: bool,
    ) -> [Recorder; 2] {
        let label = lock(&self.next_label).take_if(|_| is_udp && peers[0].is_none());
        let user = label.map(|(user, _)| user);
        let connection =
            Arc::new(Mutex::new(TappedConnection { peers, user, ..Default::default() }));
        lock(&self.connections).push(connection.clone());
        [0, 1].map(|sender_side| Recorder {
            tap: self.clone(),
            connection: connection.clone(),
            sender_side,
            queued_writes: VecDeque::new(),
        })
    }
}

impl Recorder {
    pub fn record_write(&mut self, byte_count: usize) {
        self.queued_writes.push_back((Instant::now(), byte_count, byte_count));
    }

    /// Records a write whose delay is already known.
    pub fn record_datagrams(&self, byte_count: usize, delay: Duration) {
        self.add_transmission(Instant::now(), delay, byte_count);
    }

    /// `byte_count` never spans two writes, because a delay queue does not merge them.
    pub fn record_delivery(&mut self, byte_count: usize) {
        let completed = self.queued_writes.pop_front_if(|(.., undelivered_count)| {
            *undelivered_count -= byte_count;
            *undelivered_count == 0
        });
        if let Some((sent_at, byte_count, _)) = completed {
            self.add_transmission(sent_at, sent_at.elapsed(), byte_count);
        }
    }

    fn add_transmission(&self, sent_at: Instant, delay: Duration, byte_count: usize) {
        if let Some(period) = self.tap.period.get().filter(|period| period.contains(&sent_at)) {
            lock(&self.connection).transmissions[self.sender_side].push(Transmission {
                sent_us: (sent_at - period.start).as_micros() as u32,
                delay_us: delay.as_micros() as u32,
                byte_count: byte_count as u32,
            });
        }
    }
}

impl Transmission {
    /// Returns when the last byte arrived.
    pub fn get_arrival_us(&self) -> i64 {
        i64::from(self.sent_us) + i64::from(self.delay_us)
    }
}
