//! The task that keeps a client's guard connection and carries its circuits.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::{PeerId, PeerInfo},
    link::LinkPurpose,
    overlay::{AccessMessage, MAX_ACCESS_MESSAGE_BYTES, Originator, select_entry_relays},
    register::{OutgoingRequest, RequestEvent, RequestId},
};
use tiwa_transport::{Clock, Connection, Connector, LinkOptions};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
};

use crate::{ClientError, NetworkView};

/// A standby is contacted when the guard before it has not answered for this long.
const STANDBY_DELAY: Duration = Duration::from_secs(2);
const MAX_QUEUED_MESSAGES: usize = 64;
/// An idle connection closes before the guard's own timeout closes it.
const GUARD_LINK: LinkOptions = LinkOptions {
    max_message_bytes: MAX_ACCESS_MESSAGE_BYTES,
    max_queued_bytes: 16 << 20,
    silence_timeout: Duration::from_secs(840),
    heartbeat_interval: None,
};

/// Delivers an operation's events. It holds at most two for each request of the operation.
pub type EventSender = mpsc::UnboundedSender<(RequestId, RequestEvent)>;

type Token = (EventSender, RequestId);

pub enum Command {
    /// Reports once a guard connection is open, or none can be opened.
    Connect(oneshot::Sender<Result<(), ClientError>>),
    Send(EventSender, Vec<OutgoingRequest>),
}

pub struct Session {
    pub network: Arc<NetworkView>,
    /// In order of preference.
    pub guards: Vec<PeerId>,
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub clock: Clock,
}

impl Session {
    /// Connects when a command needs it. Ends when the client and its operations are dropped.
    pub async fn run(mut self) {
        let mut failed_guard = None;
        while let Some(command) = self.commands.recv().await {
            match (self.connect_to_guard(failed_guard).await, command) {
                (Ok((guard_id, guard, connection)), command) => {
                    let has_failed_requests =
                        self.serve_connection(&guard, connection, command).await;
                    failed_guard = has_failed_requests.then_some(guard_id);
                }
                (Err(error), Command::Connect(result)) => drop(result.send(Err(error))),
                (Err(_), Command::Send(events, requests)) => {
                    deliver_events(requests.iter().map(|request| {
                        ((events.clone(), request.request_id), RequestEvent::Failed)
                    }));
                }
            }
        }
    }

    /// Tries the guards in order, with `failed_guard` last.
    async fn connect_to_guard(
        &self,
        failed_guard: Option<PeerId>,
    ) -> Result<(PeerId, PeerInfo, Connection), ClientError> {
        let directory = self.network.directory();
        let connector = &Connector::for_client(directory.network_id());
        let mut guard_ids = self.guards.clone();
        guard_ids.sort_by_key(|&guard_id| Some(guard_id) == failed_guard);
        let mut guards = guard_ids
            .into_iter()
            .filter_map(|guard_id| Some((guard_id, directory.get_peer(guard_id)?.clone())));
        let mut attempts = FuturesUnordered::new();
        let mut reasons = Vec::new();
        loop {
            attempts.extend(guards.next().map(|(guard_id, guard)| async move {
                let result =
                    connector.connect(guard.address, guard.identity_key, LinkPurpose::Client).await;
                (guard_id, guard, result)
            }));
            match tokio::time::timeout(STANDBY_DELAY, attempts.next()).await {
                Ok(Some((guard_id, guard, Ok(connection)))) => {
                    return Ok((guard_id, guard, connection));
                }
                Ok(Some((guard_id, _, Err(error)))) => {
                    reasons.push(format!("peer {guard_id}: {error}"))
                }
                Ok(None) => return Err(ClientError::GuardUnreachable(reasons.join("; "))),
                Err(_) => {}
            }
        }
    }

    /// Serves commands until the connection ends. Returns whether that made requests fail.
    async fn serve_connection(
        &mut self,
        guard: &PeerInfo,
        connection: Connection,
        first_command: Command,
    ) -> bool {
        let (mut link, sender, writer) = connection.into_link(GUARD_LINK);
        let (message_sender, mut messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
        // Dropping the set ends the task, and so the connection.
        let mut link_task = JoinSet::new();
        link_task.spawn(async move {
            let forward_messages = async {
                while let Ok(message) = link.receive_message().await
                    && message_sender.send(message).await.is_ok()
                {}
            };
            tokio::select! {
                _ = writer.run() => {}
                () = forward_messages => {}
            }
        });
        let mut originator = Originator::new(select_entry_relays(self.network.directory(), guard));
        self.handle_command(&mut originator, first_command);
        loop {
            while let Some(message) =
                { originator.poll_message(self.clock.now(), &mut rand::rng()) }
            {
                sender.send_message(encode(&message));
                // Lets the link send this circuit while the next one is built.
                tokio::task::yield_now().await;
            }
            deliver_events(originator.poll_events(self.clock.now()));
            tokio::select! {
                biased;
                message = messages.recv() => match message.as_deref().map(decode) {
                    Some(Ok(AccessMessage::Event { circuit_id, event })) => {
                        originator.handle_event(circuit_id, event, self.clock.now(), &mut rand::rng());
                    }
                    _ => break,
                },
                command = self.commands.recv() => match command {
                    Some(command) => self.handle_command(&mut originator, command),
                    None => break,
                },
                () = self.clock.sleep_until(originator.poll_timeout()) => {}
                () = self.clock.sleep_until(originator.get_guard_deadline()) => break,
            }
        }
        let events = originator.close();
        let has_failed_requests = !events.is_empty();
        deliver_events(events);
        has_failed_requests
    }

    fn handle_command(
        &self,
        originator: &mut Originator<Token, OutgoingRequest>,
        command: Command,
    ) {
        match command {
            Command::Connect(result) => drop(result.send(Ok(()))),
            Command::Send(events, requests) => {
                originator.retain_queued(|(events, _)| !events.is_closed());
                let requests = requests
                    .into_iter()
                    .map(|request| ((events.clone(), request.request_id), request));
                let network = &self.network;
                originator.queue_requests(
                    requests.collect(),
                    network.directory(),
                    &network.topology,
                    self.clock.now(),
                    &mut rand::rng(),
                );
            }
        }
    }
}

/// Events for operations that have ended are dropped.
fn deliver_events(events: impl IntoIterator<Item = (Token, RequestEvent)>) {
    for ((sender, request_id), event) in events {
        let _ = sender.send((request_id, event));
    }
}
