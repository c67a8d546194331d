//! The task that keeps a client's guard connection and carries its circuits.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use tiwa_crypto::{
    encoding::{decode, encode},
    hash::Digest,
    keys::RecordId,
};
use tiwa_protocol::{
    directory::PeerId,
    overlay::{AccessEvent, AccessMessage, CircuitId, Originator, select_entry_relays},
    register::{OutgoingRequest, RequestEvent, RequestId},
    time::MonotonicTime,
};
use tiwa_transport::Clock;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Client, ClientError, NetworkView,
    cover::{SessionRequest, draw_cover_interval, generate_cover_read},
    guard_finder::GuardFinder,
    guard_link::GuardLink,
    guard_liveness::{GuardLiveness, LivenessAction},
    standby_search::{SearchResult, StandbySearch, wait_for_standby},
    view_tracker::{UpdateTimeout, ViewTracker},
};

/// A guard that ends a connection sooner has failed. Otherwise it could bypass the update pacer
/// with the first updates of many connections.
const MIN_CONNECTION_DURATION: Duration = Duration::from_secs(60);

/// A silent guard's connection closes this long after an operation has needed a standby. The search
/// asks storage peers only later, so it is not cancelled while it does.
const MAX_SUSPICION_DURATION: Duration = Duration::from_secs(10);

/// A connection closes at most this long after its proxy has changed, even if it is idle.
const PROXY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A link that takes longer to connect is probably too thin to download small replies twice.
const MAX_EARLY_REPLY_LINK_DELAY: Duration = Duration::from_millis(500);

/// The link sends this many messages while the next ones are built. In a process that lacks CPU time,
/// each yield waits for all other tasks.
const MESSAGES_PER_YIELD: usize = 16;

/// Delivers an operation's events. It holds at most two for each request of the operation.
pub type EventSender = mpsc::UnboundedSender<(RequestId, RequestEvent)>;

/// `None` for a cover request.
type Token = Option<(EventSender, RequestId, Option<RecordId>)>;
type ConnectSender = oneshot::Sender<Result<(), ClientError>>;
type LinkObserver = Box<dyn Fn(RecordId, &AccessMessage) + Send>;

pub enum Command {
    /// Reports once a guard connection is open and the directory is current, or none can be opened.
    Connect(ConnectSender),
    Send(EventSender, Vec<OutgoingRequest>),
    Observe(LinkObserver),
    /// Drops the sender once the end of the connection would not show when an operation ended.
    WaitForGate(oneshot::Sender<()>),
    /// Moves to a standby guard, unless the connection is newer than this.
    ReplaceGuard {
        connected_before: MonotonicTime,
    },
}

pub struct Session {
    finder: Arc<GuardFinder>,
    commands: mpsc::UnboundedReceiver<Command>,
    clock: Clock,
    /// Since the last connection that did not fail, the latest last.
    failed_guards: Vec<PeerId>,
    search: Option<StandbySearch>,
    observer: Option<LinkObserver>,
}

/// Why a connection ends.
enum ConnectionEnd {
    /// The guard has closed it or misbehaved, or the client is dropped.
    Closed,
    /// The guard is silent, or forwards nothing, or has an old directory.
    GuardFailed,
    /// The search for a standby has ended first, with this result and proxy.
    SearchEnded(SearchResult, Option<SocketAddr>),
    ProxyChanged,
}

/// The state of one guard connection.
struct Connection {
    guard_id: PeerId,
    link: GuardLink,
    /// The proxy from before the connection was opened.
    proxy: Option<SocketAddr>,
    originator: Originator<Token, SessionRequest>,
    /// A start of `None` is a cover read.
    view: ViewTracker<Option<ConnectSender>>,
    /// Of the directory that `originator` has last been given.
    peers_hash: Digest,
    /// The operations that have sent requests, and may still run.
    operations: Vec<EventSender>,
    /// Until the guard ends them, which is after `originator` does if their early replies suffice.
    observed_circuits: BTreeMap<CircuitId, RecordId>,
    opened_at: MonotonicTime,
    liveness: GuardLiveness,
    /// When the connection closes unless a message arrives.
    suspicion_deadline: Option<MonotonicTime>,
    /// Whether a [`Command::ReplaceGuard`] has ended the connection.
    is_guard_replaced: bool,
}

impl Client {
    /// Shows `observer` each later message about a record's circuit.
    pub fn observe_link(&self, observer: impl Fn(RecordId, &AccessMessage) + Send + 'static) {
        let _ = self.commands.send(Command::Observe(Box::new(observer)));
    }
}

impl Connection {
    fn is_needed(&self) -> bool {
        self.view.has_starts() || self.originator.get_guard_deadline().is_some()
    }

    fn renew_subscription(&mut self, now: MonotonicTime) {
        self.liveness.record_request(self.originator.get_guard_deadline().is_some(), now);
        self.link.renew_subscription();
    }

    fn notify_observer(&mut self, observer: Option<&LinkObserver>, message: &AccessMessage) {
        let Some(observer) = observer else { return };
        let record_id = match message {
            AccessMessage::Request { circuit_id, .. } => {
                let token = self.originator.get_token(*circuit_id).and_then(Option::as_ref);
                let record_id = token.and_then(|&(_, _, record_id)| record_id);
                self.observed_circuits.extend(record_id.map(|id| (*circuit_id, id)));
                record_id
            }
            AccessMessage::Event {
                circuit_id,
                event: AccessEvent::Overdue | AccessEvent::EarlyReply(_),
            } => self.observed_circuits.get(circuit_id).copied(),
            AccessMessage::Event { circuit_id, .. } => self.observed_circuits.remove(circuit_id),
            _ => None,
        };
        record_id.into_iter().for_each(|record_id| observer(record_id, message));
    }
}

impl Session {
    pub fn new(
        finder: GuardFinder,
        commands: mpsc::UnboundedReceiver<Command>,
        clock: Clock,
    ) -> Self {
        let (finder, failed_guards) = (Arc::new(finder), Vec::new());
        Self { finder, commands, clock, failed_guards, search: None, observer: None }
    }

    /// Connects when a command needs it. Ends when the client and its operations are dropped.
    pub async fn run(mut self) {
        // The operations that were waiting for an update when their connection ended.
        let mut interrupted_starts = Vec::<ConnectSender>::new();
        let mut standby = None;
        loop {
            let mut command = None;
            while standby.is_none() && command.is_none() && interrupted_starts.is_empty() {
                tokio::select! {
                    biased;
                    received = self.commands.recv() => match received {
                        None => return,
                        Some(Command::WaitForGate(_)) => {}
                        received => command = received,
                    },
                    result = wait_for_standby(&mut self.search) => standby = result,
                }
            }
            let (result, proxy) = match standby.take() {
                Some(standby) => standby,
                None => self.connect_to_guard().await,
            };
            for sender in interrupted_starts.drain(..) {
                let _ = sender.send(result.as_ref().map(drop).map_err(ClientError::clone));
            }
            match result {
                Ok((guard_id, link)) => {
                    let mut connection = self.create_connection(guard_id, link, proxy);
                    command.into_iter().for_each(|it| self.handle_command(&mut connection, it));
                    let end = self.serve_connection(&mut connection).await;
                    let end = end.unwrap_or(ConnectionEnd::Closed);
                    interrupted_starts.extend(self.close_connection(connection, &end));
                    if let ConnectionEnd::SearchEnded(result, proxy) = end {
                        standby = Some((result, proxy));
                    }
                }
                Err(error) => {
                    // The commands that arrived during the attempt share its result.
                    let waiting = std::iter::from_fn(|| self.commands.try_recv().ok());
                    command
                        .into_iter()
                        .chain(waiting)
                        .for_each(|command| fail_command(command, &error));
                }
            }
        }
    }

    /// Continues a search that is under way. Also returns the proxy from before the search.
    async fn connect_to_guard(&mut self) -> (SearchResult, Option<SocketAddr>) {
        let proxy = self.finder.get_network().proxy();
        let result = match self.search.take().filter(|search| search.proxy == proxy) {
            Some(search) => search.complete().await,
            None => self.finder.connect_to_guard(&self.failed_guards).await,
        };
        (result, proxy)
    }

    fn create_connection(
        &self,
        guard_id: PeerId,
        link: GuardLink,
        proxy: Option<SocketAddr>,
    ) -> Connection {
        let (network, now) = (self.finder.get_network(), self.clock.now());
        Connection {
            guard_id,
            view: ViewTracker::new(&network, guard_id, link.delay, self.clock),
            peers_hash: network.directory().get_peers_hash(),
            originator: Originator::new(list_entry_relays(&network, guard_id))
                .with_early_replies(link.delay <= MAX_EARLY_REPLY_LINK_DELAY),
            liveness: GuardLiveness::new(link.delay, now),
            suspicion_deadline: None,
            link,
            proxy,
            operations: Vec::new(),
            observed_circuits: BTreeMap::new(),
            opened_at: now,
            is_guard_replaced: false,
        }
    }

    /// Fails the open circuits, and returns the operations that have not started.
    fn close_connection(
        &mut self,
        connection: Connection,
        end: &ConnectionEnd,
    ) -> Vec<ConnectSender> {
        let Connection { guard_id, link, originator, view, liveness, opened_at, .. } = connection;
        let (now, is_blocking) = (self.clock.now(), originator.get_guard_deadline().is_some());
        let events = originator.close();
        let is_recent = now < opened_at + MIN_CONNECTION_DURATION;
        let has_failed = match end {
            ConnectionEnd::Closed => {
                is_blocking || !events.is_empty() || is_recent || liveness.is_active(now)
            }
            ConnectionEnd::GuardFailed | ConnectionEnd::SearchEnded(..) => true,
            ConnectionEnd::ProxyChanged => false,
        };
        // Only the first failure in a row is followed at once, so closing connections causes no loop.
        let is_first_failure = self.failed_guards.is_empty() || !is_recent;
        if has_failed {
            self.failed_guards = self.list_failed_guards(guard_id);
        } else {
            (self.failed_guards, self.search) = (Vec::new(), None);
        }
        if let Some(search) = &mut self.search {
            search.slow_round_trip = None;
        } else if matches!(end, ConnectionEnd::Closed)
            && is_first_failure
            && liveness.is_active(now)
        {
            let failed_guards = self.failed_guards.clone();
            self.search = Some(StandbySearch::start(&self.finder, failed_guards, link.delay));
        }
        deliver_events(events);
        view.close().flatten().collect()
    }

    /// Returns the failed guards, followed by `guard_id`.
    fn list_failed_guards(&self, guard_id: PeerId) -> Vec<PeerId> {
        let others = self.failed_guards.iter().copied().filter(|&id| id != guard_id);
        others.chain([guard_id]).collect()
    }

    /// Returns `None` for [`ConnectionEnd::Closed`]. It starts no operation or cover read after the
    /// proxy has changed.
    async fn serve_connection(&mut self, connection: &mut Connection) -> Option<ConnectionEnd> {
        let mut cover_at = self.clock.now() + draw_cover_interval();
        let mut proxy_poll_at = self.clock.now();
        loop {
            if connection.view.has_starts() || self.clock.now() >= proxy_poll_at {
                if connection.proxy != self.finder.get_network().proxy() {
                    return Some(ConnectionEnd::ProxyChanged);
                }
                proxy_poll_at = self.clock.now() + PROXY_POLL_INTERVAL;
            }
            self.update_view(connection)?;
            self.start_operations(connection);
            self.send_circuits(connection).await;
            deliver_events(connection.originator.poll_events(self.clock.now()));
            let close_at = self.update_deadlines(connection);
            let Connection { originator, link, view, liveness, .. } = connection;
            tokio::select! {
                biased;
                message = link.messages.recv() => {
                    self.handle_message(connection, &message?)?;
                    // A backlog of pushed updates is then verified once.
                    for _ in 0..connection.link.messages.len() {
                        let message = connection.link.messages.try_recv().ok()?;
                        self.handle_message(connection, &message)?;
                    }
                }
                command = self.commands.recv() => {
                    self.handle_command(connection, command?);
                    if connection.is_guard_replaced {
                        return Some(ConnectionEnd::GuardFailed);
                    }
                }
                result = wait_for_standby(&mut self.search) => {
                    if let Some((result, proxy)) = result {
                        return Some(ConnectionEnd::SearchEnded(result, proxy));
                    }
                }
                () = self.clock.sleep_until(Some(cover_at)) => {
                    cover_at = self.clock.now() + draw_cover_interval();
                    self.queue_start(connection, None);
                }
                timeout = view.wait_for_timeout(&self.finder) => {
                    // On a busy link, the guard's update may be queued behind replies.
                    if timeout == UpdateTimeout::GuardIsBehind
                        && originator.get_guard_deadline().is_none()
                    {
                        return Some(ConnectionEnd::GuardFailed);
                    }
                }
                () = self.clock.sleep_until(originator.poll_timeout()) => {}
                () = self.clock.sleep_until(liveness.get_deadline(close_at)) => {
                    match liveness.handle_timeout(close_at, self.clock.now()) {
                        LivenessAction::Wait => {}
                        LivenessAction::SendProbe => {
                            link.sender.send_message(encode(&AccessMessage::Probe));
                        }
                        LivenessAction::ConnectToStandby => self.start_search(connection, None),
                        LivenessAction::CloseConnection => return Some(ConnectionEnd::GuardFailed),
                    }
                }
                () = self.clock.sleep_until(Some(proxy_poll_at)) => {}
            }
        }
    }

    async fn send_circuits(&mut self, connection: &mut Connection) {
        for message_count in 1usize.. {
            let message = connection.originator.poll_message(self.clock.now(), &mut rand::rng());
            let Some(message) = message else { return };
            connection.notify_observer(self.observer.as_ref(), &message);
            connection.link.sender.send_message(encode(&message));
            if message_count.is_multiple_of(MESSAGES_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns when the connection closes, unless the guard sends what it owes.
    fn update_deadlines(&mut self, connection: &mut Connection) -> Option<MonotonicTime> {
        let now = self.clock.now();
        connection.liveness.set_waiting(connection.originator.is_waiting(), now);
        if let Some(search) = self.search.as_mut().filter(|it| it.slow_round_trip.is_none())
            && connection.is_needed()
        {
            search.mark_as_needed();
            connection.suspicion_deadline.get_or_insert(now + MAX_SUSPICION_DURATION);
        }
        let report_deadline = connection.originator.get_guard_deadline();
        let report_deadline = report_deadline.map(|time| time + connection.link.delay);
        report_deadline.into_iter().chain(connection.suspicion_deadline).min()
    }

    /// Ends a suspicion that the guard is down, and starts a comparison if it is slow.
    fn record_guard_message(&mut self, connection: &mut Connection, message: &AccessMessage) {
        connection.suspicion_deadline = None;
        self.search.take_if(|search| search.slow_round_trip.is_none());
        if let Some(round_trip) = connection.liveness.record_message(message, self.clock.now()) {
            self.start_search(connection, Some(round_trip));
        }
    }

    fn start_search(&mut self, connection: &Connection, slow_round_trip: Option<Duration>) {
        let failed_guards = self.list_failed_guards(connection.guard_id);
        let start = || StandbySearch::start(&self.finder, failed_guards, connection.link.delay);
        self.search.get_or_insert_with(start).slow_round_trip = slow_round_trip;
    }

    fn queue_start(&self, connection: &mut Connection, sender: Option<ConnectSender>) {
        connection.renew_subscription(self.clock.now());
        connection.view.queue_start(sender);
    }

    /// Returns `None` if the client must leave the guard.
    fn update_view(&self, connection: &mut Connection) -> Option<()> {
        let is_running = || connection.operations.iter().any(|events| !events.is_closed());
        connection.view.verify_updates(&self.finder, is_running)?;
        let network = self.finder.get_network();
        let peers_hash = network.directory().get_peers_hash();
        if std::mem::replace(&mut connection.peers_hash, peers_hash) != peers_hash {
            let entry_relays = list_entry_relays(&network, connection.guard_id);
            connection.originator.handle_membership(network.directory(), entry_relays);
        }
        Some(())
    }

    fn start_operations(&self, connection: &mut Connection) {
        for sender in connection.view.take_ready_starts(&self.finder.get_network()) {
            if let Some(sender) = sender {
                let _ = sender.send(Ok(()));
            } else {
                let requests = generate_cover_read(&self.finder.get_network());
                self.queue_requests(connection, requests.map(|request| (None, request)));
            }
        }
    }

    fn handle_message(&mut self, connection: &mut Connection, message: &[u8]) -> Option<()> {
        connection.view.record_message(message.len());
        let message = decode(message).ok()?;
        connection.notify_observer(self.observer.as_ref(), &message);
        self.record_guard_message(connection, &message);
        let originator = &mut connection.originator;
        match message {
            AccessMessage::Event { circuit_id, event } => {
                originator.handle_event(circuit_id, event, self.clock.now(), &mut rand::rng());
            }
            AccessMessage::DirectoryOutdated => connection.view.handle_outdated_notice(),
            AccessMessage::ViewPart(part) => connection.view.handle_part(part),
            AccessMessage::Acknowledgement => connection.view.handle_acknowledgement(),
            _ => return None,
        }
        Some(())
    }

    fn handle_command(&mut self, connection: &mut Connection, command: Command) {
        match command {
            Command::Connect(sender) => self.queue_start(connection, Some(sender)),
            Command::Send(events, requests) => {
                connection.operations.retain(|it| !it.is_closed() && !it.same_channel(&events));
                connection.operations.push(events.clone());
                (connection.originator)
                    .retain_queued(|token| token.iter().all(|(events, ..)| !events.is_closed()));
                let is_observed = self.observer.is_some();
                let requests = requests.into_iter().map(|request| {
                    let record_id = is_observed.then(|| request.get_record_id()).flatten();
                    let token = Some((events.clone(), request.request_id, record_id));
                    (token, SessionRequest::Operation(request))
                });
                self.queue_requests(connection, requests);
            }
            Command::WaitForGate(waiter) => connection.link.sender.add_waiter(waiter),
            Command::Observe(observer) => self.observer = Some(observer),
            Command::ReplaceGuard { connected_before } => {
                connection.is_guard_replaced |= connection.opened_at <= connected_before
            }
        }
    }

    fn queue_requests(
        &self,
        connection: &mut Connection,
        requests: impl Iterator<Item = (Token, SessionRequest)>,
    ) {
        let network = self.finder.get_network();
        let (now, mut rng) = (self.clock.now(), rand::rng());
        connection.renew_subscription(now);
        connection.originator.queue_requests(
            requests.collect(),
            network.directory(),
            &network.topology,
            now,
            &mut rng,
        );
    }
}

fn list_entry_relays(network: &NetworkView, guard_id: PeerId) -> Vec<PeerId> {
    let guard = network.directory().get_peer(guard_id);
    guard.map(|guard| select_entry_relays(network.directory(), guard)).unwrap_or_default()
}

fn fail_command(command: Command, error: &ClientError) {
    match command {
        Command::Connect(result) => drop(result.send(Err(error.clone()))),
        Command::Send(events, requests) => {
            deliver_events(requests.iter().map(|request| {
                (Some((events.clone(), request.request_id, None)), RequestEvent::Failed)
            }));
        }
        Command::Observe(_) | Command::WaitForGate(_) | Command::ReplaceGuard { .. } => {}
    }
}

/// Events for operations that have ended are dropped.
fn deliver_events(events: impl IntoIterator<Item = (Token, RequestEvent)>) {
    for (token, event) in events {
        if let Some((sender, request_id, _)) = token {
            let _ = sender.send((request_id, event));
        }
    }
}
