//! Best-effort messages to any peer, on connections that open on demand and close when idle.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::{
    directory, handoff,
    link::{DirectChannel, LinkPurpose},
};
use tiwa_transport::{Connection, LinkOptions, LinkSender, TransportError};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc},
    time::sleep,
};

use crate::daemon::PeerContext;

/// A connection closes after this long without a message.
const IDLE_TIMEOUT: Duration = Duration::from_secs(135);
/// The timeout while there are more routes than [`MAX_IDLE_ROUTES`]. In a large network nearly every
/// audit goes to another peer, and the heartbeats of all those connections would add up.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Above the 3 channels to each peer of a network of 64.
const MAX_IDLE_ROUTES: usize = 200;
/// With more listed peers, few handoffs or audits could use an open connection again, so it does not
/// stay for [`IDLE_TIMEOUT`]. Its heartbeats would cost more packets than a handshake.
const MAX_PEERS_FOR_IDLE_ROUTES: usize = 600;
/// Above the number of peers. A fuller set is emptied.
const MAX_STALLED_KEYS: usize = 1 << 14;
/// After a failed attempt, messages wait this long for the next one.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Most messages of one channel that wait for their thread. Links then stop reading.
const MAX_INBOX_MESSAGES: usize = 16;
const DIRECTORY_LINK: LinkOptions = LinkOptions {
    max_message_bytes: directory::MAX_MESSAGE_BYTES,
    max_queued_bytes: 4 << 20,
    silence_timeout: Duration::from_secs(12),
    heartbeat_interval: Some(Duration::from_secs(4)),
};
const UNLISTED_LINK: LinkOptions =
    LinkOptions { max_message_bytes: directory::MAX_UNLISTED_MESSAGE_BYTES, ..DIRECTORY_LINK };
const HANDOFF_LINK: LinkOptions = LinkOptions {
    max_message_bytes: handoff::MAX_PEER_MESSAGE_BYTES,
    max_queued_bytes: 2 * handoff::MAX_PEER_MESSAGE_BYTES,
    ..DIRECTORY_LINK
};
/// For a handoff link that closes after [`SHORT_IDLE_TIMEOUT`]. Its heartbeats would otherwise be half
/// of its packets. The interval is under the other timeout, since the two ends may have different epochs.
const SHORT_LIVED_LINK: LinkOptions = LinkOptions {
    silence_timeout: Duration::from_secs(24),
    heartbeat_interval: Some(Duration::from_secs(10)),
    ..HANDOFF_LINK
};
/// A former peer only asks when to erase its shares.
const FORMER_PEER_LINK: LinkOptions = LinkOptions { max_message_bytes: 4096, ..DIRECTORY_LINK };
/// Limits the load that a former peer can put on the storage thread.
const FORMER_PEER_MESSAGE_INTERVAL: Duration = Duration::from_millis(1);

/// The sender's authenticated key, and its message.
pub type DirectMessage = (VerifyingKey, Vec<u8>);
type RouteKey = (VerifyingKey, DirectChannel);

/// The received messages of each channel.
pub struct Inboxes {
    pub directory: mpsc::Receiver<DirectMessage>,
    /// The authorities' directory messages, so that consensus waits behind no other peer's link.
    pub authority: mpsc::Receiver<DirectMessage>,
    pub handoff: mpsc::Receiver<DirectMessage>,
    pub repair: mpsc::Receiver<DirectMessage>,
}

pub struct DirectLinks {
    context: Arc<PeerContext>,
    /// Runs on a thread of its own, so that a burst of handshakes delays no overlay frame.
    pub runtime: Handle,
    routes: Mutex<HashMap<RouteKey, Route>>,
    /// The peers with which a connection has failed, perhaps because its segments were too long.
    stalled_keys: Mutex<HashSet<VerifyingKey>>,
    /// Indexed by channel.
    inboxes: [mpsc::Sender<DirectMessage>; 3],
    authority_inbox: mpsc::Sender<DirectMessage>,
}

#[derive(Default)]
struct Route {
    /// The connection that the lower key opened, then the other. Both sides send on the first that
    /// exists, so the second of two simultaneous ones becomes idle.
    connections: [Option<Arc<OpenConnection>>; 2],
    /// Messages that wait for the current attempt to connect, if there is one.
    pending: Option<Vec<Vec<u8>>>,
    pending_bytes: usize,
}

struct OpenConnection {
    sender: LinkSender,
    was_used: AtomicBool,
    replaced: Notify,
}

impl DirectLinks {
    pub fn new(context: Arc<PeerContext>, runtime: Handle) -> (Arc<Self>, Inboxes) {
        let [directory, handoff, repair, authority] =
            [(); 4].map(|()| mpsc::channel(MAX_INBOX_MESSAGES));
        let inboxes = [directory.0, handoff.0, repair.0];
        let links = Self {
            context,
            runtime,
            routes: Mutex::default(),
            stalled_keys: Mutex::default(),
            inboxes,
            authority_inbox: authority.0,
        };
        (
            Arc::new(links),
            Inboxes {
                directory: directory.1,
                authority: authority.1,
                handoff: handoff.1,
                repair: repair.1,
            },
        )
    }

    /// Queues `message` for the holder of `remote_key`, from any thread.
    pub fn send_message(
        self: &Arc<Self>,
        remote_key: VerifyingKey,
        channel: DirectChannel,
        message: Vec<u8>,
    ) {
        if self.context.status.watchdog.is_withdrawn() {
            return;
        }
        let mut routes = self.lock_routes();
        let route = routes.entry((remote_key, channel)).or_default();
        if let Some(connection) = route.connections.iter().flatten().next() {
            connection.was_used.store(true, Ordering::Relaxed);
            return connection.sender.send_message(message);
        }
        let pending = route.pending.get_or_insert_with(|| {
            self.runtime.spawn(self.clone().open_connection((remote_key, channel)));
            Vec::new()
        });
        if route.pending_bytes + message.len() <= get_link_options(channel).max_queued_bytes / 2 {
            route.pending_bytes += message.len();
            pending.push(message);
        }
    }

    /// Serves an accepted connection. Only the directory channel is open to unknown peers.
    pub async fn serve_connection(&self, connection: Connection, channel: DirectChannel) {
        let Some(remote_key) = connection.remote_key else { return };
        let directory = self.context.view.borrow().directory.clone();
        let options = match channel {
            _ if directory.find_peer(&remote_key).is_some() => get_link_options(channel),
            DirectChannel::Directory => UNLISTED_LINK,
            DirectChannel::Handoff if directory.find_known_peer(&remote_key).is_some() => {
                FORMER_PEER_LINK
            }
            _ => return,
        };
        drop(directory);
        self.run_connection(connection, (remote_key, channel), options, false).await;
    }

    async fn open_connection(self: Arc<Self>, key @ (remote_key, channel): RouteKey) {
        loop {
            let listed_address = self
                .context
                .view
                .borrow()
                .directory
                .find_peer(&remote_key)
                .map(|(_, peer)| peer.address);
            let bootstrap_peer = self
                .context
                .network
                .bootstrap_peers
                .iter()
                .find(|peer| peer.identity_key == remote_key);
            // Either of this peer's directory and `network.toml` may have the later address.
            let bootstrap_address = bootstrap_peer.map(|peer| peer.address);
            let other_address =
                bootstrap_address.filter(|&address| Some(address) != listed_address);
            for address in listed_address.into_iter().chain(other_address) {
                let mut connector = self.context.connector.clone();
                if self.lock_stalled_keys().contains(&remote_key) {
                    connector = connector.with_safe_segments();
                }
                let result = connector
                    .connect(address, Some(remote_key), LinkPurpose::Direct(channel))
                    .await;
                if let Ok(connection) =
                    result.inspect_err(|error| self.record_error(remote_key, error, false))
                {
                    return self
                        .run_connection(connection, key, get_link_options(channel), true)
                        .await;
                }
            }
            self.update_route(key, |route| {
                (route.pending, route.pending_bytes) = (Some(Vec::new()), 0)
            });
            sleep(RECONNECT_DELAY).await;
            if self.update_route(key, |route| {
                route.pending.take_if(|pending| pending.is_empty()).is_some()
            }) {
                return;
            }
        }
    }

    async fn run_connection(
        &self,
        connection: Connection,
        key @ (remote_key, channel): RouteKey,
        options: LinkOptions,
        is_outgoing: bool,
    ) {
        let is_former_peer = options.max_message_bytes == FORMER_PEER_LINK.max_message_bytes;
        let is_short_lived = channel != DirectChannel::Directory && {
            let view = self.context.view.borrow();
            view.directory.iter_peers().nth(MAX_PEERS_FOR_IDLE_ROUTES).is_some()
        };
        let options = if is_short_lived && !is_former_peer { SHORT_LIVED_LINK } else { options };
        let (mut link, sender, writer) = connection.into_link(options);
        let open = Arc::new(OpenConnection {
            sender,
            was_used: AtomicBool::new(true),
            replaced: Notify::new(),
        });
        let slot =
            usize::from(is_outgoing == (remote_key < self.context.identity_key.verifying_key()));
        self.update_route(key, |route| {
            for message in route.pending.iter_mut().flat_map(std::mem::take) {
                open.sender.send_message(message);
            }
            route.pending_bytes = 0;
            route.pending.take_if(|_| is_outgoing);
            if let Some(earlier) = route.connections[slot].replace(open.clone()) {
                earlier.replaced.notify_one();
            }
        });
        let record_error = |error: &TransportError| {
            self.record_error(remote_key, error, open.was_used.load(Ordering::Relaxed))
        };
        let forward_messages = async {
            while let Ok(message) = link.receive_message().await.inspect_err(record_error)
                && self.select_inbox(key).send((remote_key, message)).await.is_ok()
            {
                open.was_used.store(true, Ordering::Relaxed);
                if is_former_peer {
                    sleep(FORMER_PEER_MESSAGE_INTERVAL).await;
                }
            }
        };
        let wait_until_idle = async {
            let mut idle_duration = Duration::ZERO;
            while idle_duration.is_zero()
                || (!is_short_lived
                    && idle_duration < IDLE_TIMEOUT
                    && self.lock_routes().len() <= MAX_IDLE_ROUTES)
            {
                open.was_used.store(false, Ordering::Relaxed);
                sleep(SHORT_IDLE_TIMEOUT).await;
                idle_duration = match open.was_used.load(Ordering::Relaxed) {
                    true => Duration::ZERO,
                    false => idle_duration + SHORT_IDLE_TIMEOUT,
                };
            }
        };
        tokio::select! {
            _ = writer.run() => {}
            () = forward_messages => {}
            () = wait_until_idle => {}
            () = open.replaced.notified() => {}
        }
        self.update_route(key, |route| {
            route.connections[slot].take_if(|current| Arc::ptr_eq(current, &open))
        });
    }

    /// If only this side's segments stall, the other side times out and closes a link that `is_in_use`.
    fn record_error(&self, remote_key: VerifyingKey, error: &TransportError, is_in_use: bool) {
        if is_in_use || matches!(error, TransportError::Timeout(_)) {
            let mut keys = self.lock_stalled_keys();
            if keys.len() >= MAX_STALLED_KEYS {
                keys.clear();
            }
            keys.insert(remote_key);
        }
    }

    fn lock_stalled_keys(&self) -> MutexGuard<'_, HashSet<VerifyingKey>> {
        self.stalled_keys.lock().expect("no holder of the lock panics")
    }

    fn select_inbox(&self, (remote_key, channel): RouteKey) -> &mpsc::Sender<DirectMessage> {
        let view = self.context.view.borrow();
        let mut authority_keys = view.directory.get_authorities().members.values();
        match channel == DirectChannel::Directory && authority_keys.any(|&key| key == remote_key) {
            true => &self.authority_inbox,
            false => &self.inboxes[channel as usize],
        }
    }

    /// Applies `update`, and forgets the route if it is then unused.
    fn update_route<T>(&self, key: RouteKey, update: impl FnOnce(&mut Route) -> T) -> T {
        let mut routes = self.lock_routes();
        let route = routes.entry(key).or_default();
        let output = update(route);
        if route.pending.is_none() && route.connections.iter().all(Option::is_none) {
            routes.remove(&key);
        }
        output
    }

    fn lock_routes(&self) -> MutexGuard<'_, HashMap<RouteKey, Route>> {
        self.routes.lock().expect("no holder of the lock panics")
    }
}

fn get_link_options(channel: DirectChannel) -> LinkOptions {
    if channel == DirectChannel::Directory { DIRECTORY_LINK } else { HANDOFF_LINK }
}
