//! Merges the events of a guard's links: its clients' connections, and the link loop's entry links.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tiwa_protocol::{
    directory::PeerId,
    link::{LinkId, LinkPurpose, SourceId},
    overlay::MAX_ACCESS_MESSAGE_BYTES,
};
use tiwa_transport::{Connection, LinkOptions, LinkSender, TransportError};
use tokio::{runtime::Handle, sync::mpsc};

use crate::{daemon::PeerContext, reply_budget::ReplyBudget};

const MAX_QUEUED_CLIENT_EVENTS: usize = 256;
/// In each direction between the guard and the link loop. A further message is dropped, and its
/// circuit expires.
const MAX_QUEUED_ENTRY_MESSAGES: usize = 8192;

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
    EntryRelay(PeerId),
}

pub enum LinkEvent {
    Opened(Remote),
    Message(Vec<u8>),
    Closed,
}

/// All open links of a guard.
pub struct GuardLinks {
    client_events: mpsc::Receiver<(LinkId, ClientEvent)>,
    senders: HashMap<LinkId, LinkSender>,
    reply_budget: ReplyBudget,
    entry_events: mpsc::Receiver<(LinkId, LinkEvent)>,
    entry_messages: mpsc::Sender<(LinkId, Vec<u8>)>,
    entry_link_ids: HashSet<LinkId>,
}

enum ClientEvent {
    Opened(SourceId, LinkSender),
    Message(Vec<u8>),
    Closed,
}

/// Runs clients' links, and reports their events to [`GuardLinks`].
pub struct ClientServer {
    context: Arc<PeerContext>,
    next_link_id: AtomicU64,
    events: mpsc::Sender<(LinkId, ClientEvent)>,
}

/// The link loop's side of the entry links. It never waits for the guard.
pub struct EntryLinkQueues {
    events: mpsc::Sender<(LinkId, LinkEvent)>,
    /// The openings and closings that did not fit in `events`.
    delayed_events: VecDeque<(LinkId, LinkEvent)>,
    messages: mpsc::Receiver<(LinkId, Vec<u8>)>,
}

impl GuardLinks {
    pub fn new(context: Arc<PeerContext>) -> (Self, ClientServer, EntryLinkQueues) {
        let (client_event_sender, client_events) = mpsc::channel(MAX_QUEUED_CLIENT_EVENTS);
        let (events, entry_events) = mpsc::channel(MAX_QUEUED_ENTRY_MESSAGES);
        let (entry_messages, messages) = mpsc::channel(MAX_QUEUED_ENTRY_MESSAGES);
        let links = Self {
            client_events,
            senders: HashMap::new(),
            reply_budget: ReplyBudget::default(),
            entry_events,
            entry_messages,
            entry_link_ids: HashSet::new(),
        };
        let server = ClientServer { context, next_link_id: 0.into(), events: client_event_sender };
        (links, server, EntryLinkQueues { events, delayed_events: VecDeque::new(), messages })
    }

    pub fn close_client_links(&mut self) {
        self.senders.clear();
    }

    /// Returns the next event of any link. Cancelling the future loses no event.
    pub async fn receive_event(&mut self) -> (LinkId, LinkEvent) {
        tokio::select! {
            // Replies complete admitted work, so they go before new requests.
            biased;
            Some((link_id, event)) = self.entry_events.recv() => {
                match event {
                    LinkEvent::Opened(_) => _ = self.entry_link_ids.insert(link_id),
                    LinkEvent::Closed => _ = self.entry_link_ids.remove(&link_id),
                    LinkEvent::Message(_) => {}
                }
                (link_id, event)
            }
            Some((link_id, event)) = self.client_events.recv() => {
                (link_id, self.handle_client_event(link_id, event))
            }
            else => std::future::pending().await,
        }
    }

    /// Queues `message`, unless its link is closed.
    pub fn send_message(&mut self, link_id: LinkId, message: Vec<u8>) {
        if self.entry_link_ids.contains(&link_id) {
            let _ = self.entry_messages.try_send((link_id, message));
        } else {
            self.reply_budget.send_message(&mut self.senders, link_id, message);
        }
    }

    fn handle_client_event(&mut self, link_id: LinkId, event: ClientEvent) -> LinkEvent {
        match event {
            ClientEvent::Message(message) => LinkEvent::Message(message),
            ClientEvent::Opened(source_id, sender) => {
                self.senders.insert(link_id, sender);
                self.reply_budget.add_client_link(link_id, source_id);
                LinkEvent::Opened(Remote::Client(source_id))
            }
            ClientEvent::Closed => {
                self.senders.remove(&link_id);
                self.reply_budget.remove_link(link_id);
                LinkEvent::Closed
            }
        }
    }
}

impl EntryLinkQueues {
    pub fn is_closed(&self) -> bool {
        self.events.is_closed()
    }

    pub fn push_event(&mut self, link_id: LinkId, event: LinkEvent) {
        if self.delayed_events.is_empty() || !matches!(event, LinkEvent::Message(_)) {
            self.delayed_events.push_back((link_id, event));
        }
        self.flush_events();
    }

    pub fn flush_events(&mut self) {
        while !self.delayed_events.is_empty()
            && let Ok(permit) = self.events.try_reserve()
        {
            permit.send(self.delayed_events.pop_front().expect("the queue is not empty"));
        }
    }

    /// Takes the messages that the guard has queued so far.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (LinkId, Vec<u8>)> {
        (0..self.messages.len()).map_while(|_| self.messages.try_recv().ok())
    }
}

impl ClientServer {
    /// Serves an accepted connection. Only a guard that holds no share accepts clients.
    pub async fn serve_connection(&self, connection: Connection, source_id: SourceId) {
        let is_peer = (connection.remote_key)
            .is_some_and(|key| self.context.view.borrow().directory.find_peer(&key).is_some());
        if is_peer
            || connection.purpose != LinkPurpose::Client
            || !self.context.accepts_clients.load(Ordering::Relaxed)
        {
            return;
        }
        let (mut link, sender, writer) = connection.into_link(CLIENT_LINK);
        let link_id = LinkId(self.next_link_id.fetch_add(1, Ordering::Relaxed));
        let _close_reporter =
            CloseReporter { link_id, events: self.events.clone(), runtime: Handle::current() };
        let send_event = async |event| {
            self.events.send((link_id, event)).await.map_err(|_| TransportError::Closed)
        };
        let forward_messages = async {
            send_event(ClientEvent::Opened(source_id, sender)).await?;
            loop {
                send_event(ClientEvent::Message(link.receive_message().await?)).await?;
            }
        };
        let _: Result<Infallible, _> = tokio::select! {
            biased;
            error = writer.run() => Err(error),
            result = forward_messages => result,
        };
    }
}

/// Reports a link as closed, also if an eviction cancels its task.
struct CloseReporter {
    link_id: LinkId,
    events: mpsc::Sender<(LinkId, ClientEvent)>,
    runtime: Handle,
}

impl Drop for CloseReporter {
    fn drop(&mut self) {
        let (link_id, events) = (self.link_id, self.events.clone());
        self.runtime
            .spawn(async move { events.send((link_id, ClientEvent::Closed)).await.is_ok() });
    }
}
