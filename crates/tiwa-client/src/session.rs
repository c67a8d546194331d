//! The task that keeps a client's guard connection and carries its circuits.

use std::{sync::Arc, time::Duration};

use tiwa_crypto::encoding::{decode, encode};
use tiwa_protocol::{
    directory::PeerId,
    overlay::{AccessMessage, Originator, UpdatePacer, select_entry_relays},
    register::{OutgoingRequest, RequestEvent, RequestId},
};
use tiwa_transport::Clock;
use tokio::sync::{mpsc, oneshot};

use crate::{
    ClientError, NetworkView,
    cover::{SessionRequest, draw_cover_interval, generate_cover_read},
    guard_link::{GuardFinder, GuardLink},
};

/// A guard that ends a connection sooner has failed. Otherwise it could bypass the [`UpdatePacer`]
/// with the first updates of many connections.
const MIN_CONNECTION_DURATION: Duration = Duration::from_secs(60);

/// A guard must acknowledge the first request on an idle link within this time, or within twice the
/// time that connecting took.
const MIN_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Delivers an operation's events. It holds at most two for each request of the operation.
pub type EventSender = mpsc::UnboundedSender<(RequestId, RequestEvent)>;

/// `None` for a cover request.
type Token = Option<(EventSender, RequestId)>;

pub enum Command {
    /// Reports once a guard connection is open, or none can be opened.
    Connect(oneshot::Sender<Result<(), ClientError>>),
    Send(EventSender, Vec<OutgoingRequest>),
}

pub struct Session {
    pub finder: GuardFinder,
    pub commands: mpsc::UnboundedReceiver<Command>,
    pub clock: Clock,
}

impl Session {
    /// Connects when a command needs it. Ends when the client and its operations are dropped.
    pub async fn run(mut self) {
        let mut failed_guard = None;
        while let Some(command) = self.commands.recv().await {
            let started_at = self.clock.now();
            match self.finder.connect_to_guard(failed_guard).await {
                Ok((guard_id, link)) => {
                    let mut originator =
                        Originator::new(list_entry_relays(&self.finder.get_network(), guard_id));
                    self.handle_command(&mut originator, &link, command);
                    let acknowledgement_timeout = MIN_ACKNOWLEDGEMENT_TIMEOUT
                        .max(2 * self.clock.now().duration_since(started_at));
                    let stable_at = self.clock.now() + MIN_CONNECTION_DURATION;
                    self.serve_connection(&mut originator, guard_id, link, acknowledgement_timeout)
                        .await;
                    let events = originator.close();
                    let has_failed = !events.is_empty() || self.clock.now() < stable_at;
                    failed_guard = has_failed.then_some(guard_id);
                    deliver_events(events);
                }
                Err(error) => {
                    // The commands that arrived during the attempt share its result.
                    let waiting = std::iter::from_fn(|| self.commands.try_recv().ok());
                    std::iter::once(command)
                        .chain(waiting)
                        .for_each(|command| fail_command(command, &error));
                }
            }
        }
    }

    /// Returns when the guard fails or misbehaves, or the client is dropped.
    async fn serve_connection(
        &mut self,
        originator: &mut Originator<Token, SessionRequest>,
        guard_id: PeerId,
        mut link: GuardLink,
        acknowledgement_timeout: Duration,
    ) -> Option<()> {
        let log_time_ms = self.finder.get_network().directory().log_time_ms();
        let mut acknowledgement_deadline = None;
        let mut cover_at = self.clock.now() + draw_cover_interval();
        let mut pacer = UpdatePacer::new(log_time_ms, self.clock.now());
        loop {
            while let Some(message) =
                { originator.poll_message(self.clock.now(), &mut rand::rng()) }
            {
                link.sender.send_message(encode(&message));
                // Lets the link send this circuit while the next one is built.
                tokio::task::yield_now().await;
            }
            deliver_events(originator.poll_events(self.clock.now()));
            let guard_deadline =
                acknowledgement_deadline.into_iter().chain(originator.get_guard_deadline()).min();
            // On a busy link, a request may wait behind a slow upload.
            let get_request_deadline = move |now| match guard_deadline {
                None => Some(now + acknowledgement_timeout),
                Some(_) => acknowledgement_deadline,
            };
            tokio::select! {
                biased;
                message = link.messages.recv() => {
                    acknowledgement_deadline = None;
                    self.handle_message(originator, &mut pacer, guard_id, &message?)?;
                }
                command = self.commands.recv() => {
                    acknowledgement_deadline = get_request_deadline(self.clock.now());
                    self.handle_command(originator, &link, command?);
                }
                () = self.clock.sleep_until(Some(cover_at)) => {
                    acknowledgement_deadline = get_request_deadline(self.clock.now());
                    cover_at = self.clock.now() + draw_cover_interval();
                    let requests = generate_cover_read(&self.finder.get_network());
                    // An operation subscribes once to connect, and once with its requests.
                    link.request_update(&self.finder.get_network());
                    self.queue_requests(originator, &link, requests.map(|request| (None, request)));
                }
                () = self.clock.sleep_until(originator.poll_timeout()) => {}
                () = self.clock.sleep_until(guard_deadline) => return None,
            }
        }
    }

    fn handle_message(
        &self,
        originator: &mut Originator<Token, SessionRequest>,
        pacer: &mut UpdatePacer,
        guard_id: PeerId,
        message: &[u8],
    ) -> Option<()> {
        match decode(message).ok()? {
            AccessMessage::Event { circuit_id, event } => {
                originator.handle_event(circuit_id, event, self.clock.now(), &mut rand::rng())
            }
            AccessMessage::DirectoryUpdate(response) => {
                let previous = self.finder.get_network();
                let Some(network) = previous.apply_update(&response).ok()?.map(Arc::new) else {
                    return Some(());
                };
                if !pacer.admit_update(network.directory().log_time_ms(), self.clock.now()) {
                    return None;
                }
                self.finder.network.send_replace(network.clone());
                if network.directory().get_peers_hash() != previous.directory().get_peers_hash() {
                    originator.handle_membership(
                        network.directory(),
                        list_entry_relays(&network, guard_id),
                    );
                }
            }
            AccessMessage::Acknowledgement => {}
            AccessMessage::Request { .. } | AccessMessage::Subscribe(_) => return None,
        }
        Some(())
    }

    fn handle_command(
        &self,
        originator: &mut Originator<Token, SessionRequest>,
        link: &GuardLink,
        command: Command,
    ) {
        match command {
            Command::Connect(result) => {
                link.request_update(&self.finder.get_network());
                let _ = result.send(Ok(()));
            }
            Command::Send(events, requests) => {
                originator
                    .retain_queued(|token| token.iter().all(|(events, _)| !events.is_closed()));
                let requests = requests.into_iter().map(|request| {
                    (Some((events.clone(), request.request_id)), SessionRequest::Operation(request))
                });
                self.queue_requests(originator, link, requests);
            }
        }
    }

    fn queue_requests(
        &self,
        originator: &mut Originator<Token, SessionRequest>,
        link: &GuardLink,
        requests: impl Iterator<Item = (Token, SessionRequest)>,
    ) {
        let network = self.finder.get_network();
        // Every batch asks, so the request says nothing about which shard has changed.
        link.request_update(&network);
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

fn list_entry_relays(network: &NetworkView, guard_id: PeerId) -> Vec<PeerId> {
    let guard = network.directory().get_peer(guard_id);
    guard.map(|guard| select_entry_relays(network.directory(), guard)).unwrap_or_default()
}

fn fail_command(command: Command, error: &ClientError) {
    match command {
        Command::Connect(result) => drop(result.send(Err(error.clone()))),
        Command::Send(events, requests) => {
            deliver_events(
                requests.iter().map(|request| {
                    (Some((events.clone(), request.request_id)), RequestEvent::Failed)
                }),
            );
        }
    }
}

/// Events for operations that have ended are dropped.
fn deliver_events(events: impl IntoIterator<Item = (Token, RequestEvent)>) {
    for (token, event) in events {
        if let Some((sender, request_id)) = token {
            let _ = sender.send((request_id, event));
        }
    }
}
