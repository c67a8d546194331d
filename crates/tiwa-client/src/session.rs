//! The task that keeps a client's guard connection and carries its circuits.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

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
    view_tracker::{UpdateTimeout, ViewTracker},
};

/// A guard that ends a connection sooner has failed. Otherwise it could bypass the update pacer
/// with the first updates of many connections.
const MIN_CONNECTION_DURATION: Duration = Duration::from_secs(60);

/// A guard must acknowledge the first request on an idle link within this time, or within 3 times the
/// time that connecting took.
const MIN_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// A guard sends a heartbeat every 250 ms while the client waits for a circuit. It may be silent for
/// this long, or for [`SILENCE_TIMEOUT_FACTOR`] times the time that connecting took.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A full reply has about this many times the bytes of a handshake, so it arrives in time on any link.
const SILENCE_TIMEOUT_FACTOR: u32 = 6;
/// Applies in addition to the link's delay.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// A connection closes at most this long after its proxy has changed, even if it is idle.
const PROXY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A link that takes longer to connect is probably too thin to download small replies twice.
const MAX_EARLY_REPLY_LINK_DELAY: Duration = Duration::from_millis(500);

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
    /// Moves to a standby guard, unless the connection is newer than this.
    ReplaceGuard {
        connected_before: MonotonicTime,
    },
}

pub struct Session {
    pub finder: GuardFinder,
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub clock: Clock,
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
    observer: Option<LinkObserver>,
    /// Until the guard ends them, which is after `originator` does if their early replies suffice.
    observed_circuits: BTreeMap<CircuitId, RecordId>,
    opened_at: MonotonicTime,
    silence_timeout: Duration,
    /// Whether a [`Command::ReplaceGuard`] has ended the connection.
    is_guard_replaced: bool,
}

impl Client {
    /// Shows `observer` each message of the current guard connection about a record's circuit.
    pub fn observe_link(&self, observer: impl Fn(RecordId, &AccessMessage) + Send + 'static) {
        let _ = self.commands.send(Command::Observe(Box::new(observer)));
    }
}

impl Connection {
    fn notify_observer(&mut self, message: &AccessMessage) {
        let Some(observer) = &self.observer else { return };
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
    /// Connects when a command needs it. Ends when the client and its operations are dropped.
    pub async fn run(mut self) {
        // Since the last connection that did not fail, the latest last.
        let mut failed_guards = Vec::new();
        // The operations that were waiting for an update when their connection ended.
        let mut interrupted_starts = Vec::<ConnectSender>::new();
        loop {
            let command = if interrupted_starts.is_empty() {
                let Some(command) = self.commands.recv().await else { return };
                Some(command)
            } else {
                None
            };
            let proxy = self.finder.get_network().proxy();
            let result = self.finder.connect_to_guard(&failed_guards).await;
            for sender in interrupted_starts.drain(..) {
                let _ = sender.send(result.as_ref().map(drop).map_err(ClientError::clone));
            }
            match result {
                Ok((guard_id, link)) => {
                    let network = self.finder.get_network();
                    let entry_relays = list_entry_relays(&network, guard_id);
                    let mut connection = Connection {
                        silence_timeout: compute_silence_timeout(link.delay, &failed_guards),
                        guard_id,
                        view: ViewTracker::new(&network, guard_id, link.delay, self.clock),
                        peers_hash: network.directory().get_peers_hash(),
                        originator: Originator::new(entry_relays)
                            .with_early_replies(link.delay <= MAX_EARLY_REPLY_LINK_DELAY),
                        link,
                        proxy,
                        operations: Vec::new(),
                        observer: None,
                        observed_circuits: BTreeMap::new(),
                        opened_at: self.clock.now(),
                        is_guard_replaced: false,
                    };
                    drop(network);
                    command.into_iter().for_each(|it| self.handle_command(&mut connection, it));
                    let stable_at = self.clock.now() + MIN_CONNECTION_DURATION;
                    let has_new_proxy = self.serve_connection(&mut connection).await.is_some();
                    interrupted_starts.extend(connection.view.close().flatten());
                    let is_blocking = connection.is_guard_replaced
                        || connection.originator.get_guard_deadline().is_some();
                    let events = connection.originator.close();
                    let has_failed =
                        is_blocking || !events.is_empty() || self.clock.now() < stable_at;
                    if has_failed && !has_new_proxy {
                        failed_guards.retain(|&id| id != guard_id);
                        failed_guards.push(guard_id);
                    } else {
                        failed_guards.clear();
                    }
                    deliver_events(events);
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

    /// Returns `None` when the guard fails or misbehaves, or the client is dropped. Returns `Some`
    /// once the proxy has changed, and starts no operation or cover read after that.
    async fn serve_connection(&mut self, connection: &mut Connection) -> Option<()> {
        let link_delay = connection.link.delay;
        let acknowledgement_timeout = MIN_ACKNOWLEDGEMENT_TIMEOUT.max(3 * link_delay);
        let mut acknowledgement_deadline = None;
        let mut cover_at = self.clock.now() + draw_cover_interval();
        let mut proxy_poll_at = self.clock.now();
        let mut silence_deadline = None;
        loop {
            if connection.view.has_starts() || self.clock.now() >= proxy_poll_at {
                if connection.proxy != self.finder.get_network().proxy() {
                    return Some(());
                }
                proxy_poll_at = self.clock.now() + PROXY_POLL_INTERVAL;
            }
            self.update_view(connection)?;
            self.start_operations(connection);
            while let Some(message) =
                { connection.originator.poll_message(self.clock.now(), &mut rand::rng()) }
            {
                connection.notify_observer(&message);
                connection.link.sender.send_message(encode(&message));
                // Lets the link send this circuit while the next one is built.
                tokio::task::yield_now().await;
            }
            let Connection { originator, link, view, silence_timeout, .. } = connection;
            deliver_events(originator.poll_events(self.clock.now()));
            let report_deadline = originator.get_guard_deadline().map(|time| time + link_delay);
            silence_deadline = (originator.is_waiting())
                .then(|| silence_deadline.unwrap_or(self.clock.now() + *silence_timeout));
            let guard_deadline = [acknowledgement_deadline, report_deadline, silence_deadline]
                .into_iter()
                .flatten()
                .min();
            // On a busy link, a request may wait behind a slow upload.
            let get_request_deadline = move |now| match guard_deadline {
                None => Some(now + acknowledgement_timeout),
                Some(_) => acknowledgement_deadline,
            };
            tokio::select! {
                biased;
                message = link.messages.recv() => {
                    (acknowledgement_deadline, silence_deadline) = (None, None);
                    self.handle_message(connection, &message?)?;
                }
                command = self.commands.recv() => {
                    if !matches!(command, Some(Command::Observe(_) | Command::ReplaceGuard { .. })) {
                        acknowledgement_deadline = get_request_deadline(self.clock.now());
                    }
                    self.handle_command(connection, command?);
                    if connection.is_guard_replaced {
                        return None;
                    }
                }
                () = self.clock.sleep_until(Some(cover_at)) => {
                    acknowledgement_deadline = get_request_deadline(self.clock.now());
                    cover_at = self.clock.now() + draw_cover_interval();
                    self.queue_start(connection, None);
                }
                timeout = view.wait_for_timeout(&self.finder) => {
                    // On a busy link, the guard's update may be queued behind replies.
                    if timeout == UpdateTimeout::GuardIsBehind && guard_deadline.is_none() {
                        connection.is_guard_replaced = true;
                        return None;
                    }
                }
                () = self.clock.sleep_until(originator.poll_timeout()) => {}
                () = self.clock.sleep_until(guard_deadline) => return None,
                () = self.clock.sleep_until(Some(proxy_poll_at)) => {}
            }
        }
    }

    fn queue_start(&self, connection: &mut Connection, sender: Option<ConnectSender>) {
        connection.link.renew_subscription();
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

    fn handle_message(&self, connection: &mut Connection, message: &[u8]) -> Option<()> {
        connection.view.record_message(message.len());
        let message = decode(message).ok()?;
        connection.notify_observer(&message);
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

    fn handle_command(&self, connection: &mut Connection, command: Command) {
        match command {
            Command::Connect(sender) => self.queue_start(connection, Some(sender)),
            Command::Send(events, requests) => {
                connection.operations.retain(|it| !it.is_closed() && !it.same_channel(&events));
                connection.operations.push(events.clone());
                (connection.originator)
                    .retain_queued(|token| token.iter().all(|(events, ..)| !events.is_closed()));
                let is_observed = connection.observer.is_some();
                let requests = requests.into_iter().map(|request| {
                    let record_id = is_observed.then(|| request.get_record_id()).flatten();
                    let token = Some((events.clone(), request.request_id, record_id));
                    (token, SessionRequest::Operation(request))
                });
                self.queue_requests(connection, requests);
            }
            Command::Observe(observer) => connection.observer = Some(observer),
            Command::ReplaceGuard { connected_before } => {
                connection.is_guard_replaced |= connection.opened_at <= connected_before
            }
        }
    }

    fn queue_requests(
        &self,
        Connection { originator, link, .. }: &mut Connection,
        requests: impl Iterator<Item = (Token, SessionRequest)>,
    ) {
        let network = self.finder.get_network();
        link.renew_subscription();
        let (now, mut rng) = (self.clock.now(), rand::rng());
        originator.queue_requests(
            requests.collect(),
            network.directory(),
            &network.topology,
            now,
            &mut rng,
        );
    }
}

/// After a guard has failed, the client's own link may be the cause, so it allows the next one more.
fn compute_silence_timeout(link_delay: Duration, failed_guards: &[PeerId]) -> Duration {
    let max_timeout = MAX_SILENCE_TIMEOUT + link_delay;
    match failed_guards {
        [] => (SILENCE_TIMEOUT_FACTOR * link_delay).clamp(MIN_SILENCE_TIMEOUT, max_timeout),
        _ => max_timeout,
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
        Command::Observe(_) | Command::ReplaceGuard { .. } => {}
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
