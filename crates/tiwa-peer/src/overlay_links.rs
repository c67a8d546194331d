//! Keeps open the overlay links that the directory assigns, and merges the events of all links.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tiwa_protocol::{
    directory::{PeerInfo, Role},
    link::{LinkId, LinkPurpose, SourceId},
    overlay::{
        AssignedLink, FrameDecoder, FrameEncoder, MAX_ACCESS_MESSAGE_BYTES, MAX_FRAME_BYTES,
        RelayOutput,
    },
    time::MonotonicTime,
};
use tiwa_transport::{Connection, LinkOptions, LinkSender, TransportError};
use tokio::{runtime::Handle, sync::mpsc, task::JoinHandle, time::sleep};

use crate::{daemon::PeerContext, peer_view::PeerView, reply_budget::ReplyBudget};

const MAX_QUEUED_EVENTS: usize = 256;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// How long a link stays open after the directory stops assigning it.
const LINGER_DURATION: Duration = Duration::from_secs(60);

const PADDED_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_FRAME_BYTES,
    max_queued_bytes: 1 << 20,
    silence_timeout: Duration::from_secs(2),
    heartbeat_interval: None,
};
const ENTRY_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_ACCESS_MESSAGE_BYTES,
    max_queued_bytes: 8 << 20,
    heartbeat_interval: Some(Duration::from_millis(250)),
    ..PADDED_LINK
};
const CLIENT_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_ACCESS_MESSAGE_BYTES,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(900),
    heartbeat_interval: None,
};

/// The other end of a link.
#[derive(Clone, Copy)]
pub enum Remote {
    Client(SourceId),
    Peer(AssignedLink),
}

pub enum LinkEvent {
    Opened(Remote),
    Message(Vec<u8>),
    Closed,
}

/// All open overlay links of a peer.
pub struct OverlayLinks {
    spawner: LinkSpawner,
    events: mpsc::Receiver<(LinkId, TaskEvent)>,
    senders: HashMap<LinkId, LinkSender>,
    reply_budget: ReplyBudget,
    peer_links: HashMap<LinkId, PeerLink>,
    dialers: HashMap<AssignedLink, JoinHandle<()>>,
}

pub struct PeerLink {
    pub assignment: AssignedLink,
    pub last_received_at: MonotonicTime,
    last_assigned_at: MonotonicTime,
    /// Present for a padded link.
    codec: Option<(FrameEncoder, FrameDecoder)>,
}

enum TaskEvent {
    Opened(Remote, LinkSender),
    Message(Vec<u8>),
    Closed,
}

/// Runs links, and reports their events to [`OverlayLinks`].
#[derive(Clone)]
pub struct LinkSpawner {
    context: Arc<PeerContext>,
    next_link_id: Arc<AtomicU64>,
    events: mpsc::Sender<(LinkId, TaskEvent)>,
}

impl OverlayLinks {
    pub fn new(context: Arc<PeerContext>) -> (Self, LinkSpawner) {
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let spawner = LinkSpawner { context, next_link_id: Arc::default(), events: event_sender };
        let links = Self {
            spawner: spawner.clone(),
            events,
            senders: HashMap::new(),
            reply_budget: ReplyBudget::default(),
            peer_links: HashMap::new(),
            dialers: HashMap::new(),
        };
        (links, spawner)
    }

    /// Starts opening newly assigned links, and closes those that have lingered long enough.
    /// Returns whether every assigned link to a reachable peer is open.
    pub fn reconcile_links(&mut self, view: &PeerView, now: MonotonicTime) -> bool {
        if self.spawner.context.status.watchdog.is_withdrawn() {
            self.senders.clear();
            return false;
        }
        self.dialers.retain(|_, task| !task.is_finished());
        for &assignment in view.links.iter().filter(|link| link.is_outgoing) {
            self.dialers
                .entry(assignment)
                .or_insert_with(|| tokio::spawn(self.spawner.clone().maintain_link(assignment)));
        }
        let mut open_links = HashSet::new();
        for (link_id, link) in &mut self.peer_links {
            // No peer both serves clients and relays, so the links of a former role do not linger.
            let is_guard_link =
                link.assignment.is_outgoing && link.assignment.purpose == LinkPurpose::Entry;
            let is_of_former_role =
                view.get_role().is_some_and(|role| (role == Role::Guard) != is_guard_link);
            if view.links.contains(&link.assignment) {
                link.last_assigned_at = now;
                open_links.insert(link.assignment);
            } else if is_of_former_role || now >= link.last_assigned_at + LINGER_DURATION {
                self.senders.remove(link_id);
            }
        }
        view.links.iter().all(|link| {
            open_links.contains(link)
                || !view.directory.get_peer(link.remote_id).is_some_and(PeerInfo::is_reachable)
        })
    }

    pub fn close_client_links(&mut self) {
        self.senders.retain(|link_id, _| self.peer_links.contains_key(link_id));
    }

    pub fn iter_peer_links(&self) -> impl Iterator<Item = (LinkId, &PeerLink)> {
        self.peer_links.iter().map(|(&link_id, link)| (link_id, link))
    }

    /// Returns the next event of any link. Cancelling the future loses no event.
    pub async fn receive_event(&mut self) -> (LinkId, LinkEvent) {
        let (link_id, event) = self.events.recv().await.expect("the spawner holds a sender");
        let now = self.spawner.context.clock.now();
        let event = match event {
            TaskEvent::Message(mut message) => {
                if let Some(link) = self.peer_links.get_mut(&link_id) {
                    link.last_received_at = now;
                    if let Some((_, decoder)) = &mut link.codec {
                        message = decoder.receive_frame(&message).unwrap_or_default();
                    }
                }
                LinkEvent::Message(message)
            }
            TaskEvent::Opened(remote, sender) => {
                self.senders.insert(link_id, sender);
                if let Remote::Client(source_id) = remote {
                    self.reply_budget.add_client_link(link_id, source_id);
                }
                if let Remote::Peer(assignment) = remote {
                    // A peer that reconnects replaces its earlier link, so it cannot accumulate links.
                    for (earlier_id, _) in
                        self.peer_links.extract_if(|_, link| link.assignment == assignment)
                    {
                        self.senders.remove(&earlier_id);
                    }
                    self.peer_links.insert(
                        link_id,
                        PeerLink {
                            assignment,
                            last_received_at: now,
                            last_assigned_at: now,
                            codec: assignment.purpose.is_padded().then(Default::default),
                        },
                    );
                }
                LinkEvent::Opened(remote)
            }
            TaskEvent::Closed => {
                self.senders.remove(&link_id);
                self.reply_budget.remove_link(link_id);
                self.peer_links.remove(&link_id);
                LinkEvent::Closed
            }
        };
        (link_id, event)
    }

    /// Returns the dummies that a padded link needs for repeats, or `None` if it cannot send a frame.
    pub fn get_repeat_count(&self, link_id: LinkId) -> Option<usize> {
        self.senders.get(&link_id).filter(|sender| !sender.is_blocked())?;
        Some(self.peer_links.get(&link_id)?.codec.as_ref()?.0.get_short_repeat_count())
    }

    pub fn send_relay_output(&mut self, mut output: RelayOutput) {
        if let Some(PeerLink { codec: Some((encoder, _)), .. }) =
            self.peer_links.get_mut(&output.link_id)
        {
            encoder.finish_frame(&mut output.bytes, output.short_cell_count);
        }
        self.send_message(output.link_id, output.bytes);
    }

    /// Queues `message`, unless its link is closed.
    pub fn send_message(&mut self, link_id: LinkId, message: Vec<u8>) {
        self.reply_budget.send_message(&mut self.senders, link_id, message);
    }
}

impl LinkSpawner {
    /// Serves an accepted connection. Only a guard that holds no share accepts clients, and a peer
    /// accepts only the links that the directory assigns to it.
    pub async fn serve_connection(&self, connection: Connection, source_id: SourceId) {
        let (view, purpose) = (self.context.view.borrow().clone(), connection.purpose);
        let remote = connection.remote_key.and_then(|key| view.directory.find_peer(&key));
        let assignment =
            remote.map(|(remote_id, _)| AssignedLink { remote_id, purpose, is_outgoing: false });
        let is_authorized = match assignment {
            Some(assignment) => view.links.contains(&assignment),
            None => {
                purpose == LinkPurpose::Client
                    && self.context.accepts_clients.load(Ordering::Relaxed)
            }
        };
        drop(view);
        if is_authorized {
            self.run_link(connection, assignment.map_or(Remote::Client(source_id), Remote::Peer))
                .await;
        }
    }

    /// Reconnects for as long as the directory assigns the link.
    async fn maintain_link(self, assignment: AssignedLink) {
        let AssignedLink { remote_id, purpose, .. } = assignment;
        let find_remote = || {
            // This fails once the peer has stopped.
            self.context.view.has_changed().ok()?;
            let view = self.context.view.borrow();
            let is_required =
                view.links.contains(&assignment) && !self.context.status.watchdog.is_withdrawn();
            view.directory.get_peer(remote_id).filter(|_| is_required).cloned()
        };
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        while let Some(remote) = find_remote() {
            match self
                .context
                .connector
                .connect(remote.address, Some(remote.identity_key), purpose)
                .await
            {
                Ok(connection) => {
                    let error = self.run_link(connection, Remote::Peer(assignment)).await;
                    tracing::info!(%remote_id, ?purpose, %error, "link closed");
                }
                Err(error) => tracing::debug!(%remote_id, ?purpose, %error, "cannot open link"),
            }
            sleep(reconnect_delay).await;
            reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn run_link(&self, connection: Connection, remote: Remote) -> TransportError {
        let options = match connection.purpose {
            purpose if purpose.is_padded() => PADDED_LINK,
            LinkPurpose::Entry => ENTRY_LINK,
            _ => CLIENT_LINK,
        };
        let (mut link, sender, writer) = connection.into_link(options);
        let link_id = LinkId(self.next_link_id.fetch_add(1, Ordering::Relaxed));
        let _close_reporter =
            CloseReporter { link_id, events: self.events.clone(), runtime: Handle::current() };
        let send_event = async |event| {
            self.events.send((link_id, event)).await.map_err(|_| TransportError::Closed)
        };
        let forward_messages = async {
            send_event(TaskEvent::Opened(remote, sender)).await?;
            loop {
                let message = link.receive_message_or_heartbeat().await?;
                if let Remote::Peer(AssignedLink {
                    remote_id,
                    purpose: LinkPurpose::Entry,
                    is_outgoing: false,
                }) = remote
                {
                    self.context.guard_heartbeats.send_replace(remote_id);
                }
                if !message.is_empty() {
                    send_event(TaskEvent::Message(message)).await?;
                }
            }
        };
        let Err::<Infallible, _>(error) = tokio::select! {
            biased;
            error = writer.run() => Err(error),
            result = forward_messages => result,
        };
        error
    }
}

/// Reports a link as closed, also if an eviction cancels its task.
struct CloseReporter {
    link_id: LinkId,
    events: mpsc::Sender<(LinkId, TaskEvent)>,
    runtime: Handle,
}

impl Drop for CloseReporter {
    fn drop(&mut self) {
        let (link_id, events) = (self.link_id, self.events.clone());
        self.runtime.spawn(async move { events.send((link_id, TaskEvent::Closed)).await.is_ok() });
    }
}
