//! The thread that runs the relay and all QUIC links. No packet wakes it.
//!
//! At each tick it sends datagrams that it has already encrypted, so their time shows no real work.
//! It processes input and prepares them shortly before, and stops in time for the tick.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::BytesMut;
use tiwa_protocol::{
    link::{LinkId, LinkPurpose},
    overlay::{
        AssignedLink, CELL_BYTES, CircuitHandle, FailureReason, FrameCodec, FrameError,
        NeighborMonitor, PACKET_BYTES, Relay, RelayOutput, ReservedCells, count_tick_phases,
    },
    probe,
    register::IncomingRequest,
    time::MonotonicTime,
};
use tiwa_transport::{
    CloseReason, DatagramSocket, QuicAcceptor, QuicEndpoint, QuicEvent, TransportError,
};
use tokio::sync::{mpsc, watch};

use crate::{
    PeerError,
    daemon::PeerContext,
    directory_driver::DirectoryCommand,
    frame_throttle::FrameThrottle,
    guard_links::{EntryLinkQueues, LinkEvent, Remote},
    handshake_budget::HandshakeBudget,
    issuer_driver::IssuerQueue,
    outage_reporter::LinkOutageReporter,
    peer_links::{PeerLinks, find_incoming_assignment, is_guard_link},
    peer_view::PeerView,
    tick_lead::TickLead,
};

/// Every wait for a core delays all circuits of a relay. See `journal/link-delay.md`.
const NICE_INCREMENT: i32 = -5;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(400);
/// Above the time within which QUIC detects a loss.
const LOSS_SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// A relay starts a tick's work up to this much earlier, which saves a wake-up.
const MIN_SLEEP_DURATION: Duration = Duration::from_millis(1);
/// A guard sends no frames. It polls its entry links twice a tick, within these bounds.
const POLL_INTERVALS: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(25)];
/// A read waits for a poll three times. The shorter interval applies for [`CLIENT_ACTIVITY_DURATION`]
/// after a client's datagram, so that an idle guard stays idle.
const CLIENT_POLL_INTERVAL: Duration = Duration::from_millis(4);
const CLIENT_ACTIVITY_DURATION: Duration = Duration::from_secs(2);

/// The queues between the link loop and the threads that answer requests.
pub struct MemberQueues {
    pub requests: mpsc::Sender<(CircuitHandle, IncomingRequest)>,
    pub issuer_queue: IssuerQueue,
    pub replies: mpsc::Receiver<(CircuitHandle, Vec<u8>)>,
}

pub struct LinkLoop {
    context: Arc<PeerContext>,
    view: watch::Receiver<PeerView>,
    endpoint: QuicEndpoint,
    relay: Relay,
    links: PeerLinks,
    padded_links: BTreeMap<LinkId, PaddedState>,
    /// The throttles of assigned links that have closed. Each reopens at the rate that it had.
    closed_throttles: BTreeMap<AssignedLink, FrameThrottle>,
    loss_sample_at: MonotonicTime,
    neighbor_monitor: NeighborMonitor,
    handshake_budget: HandshakeBudget,
    outage_reporter: LinkOutageReporter,
    member: MemberQueues,
    guard: EntryLinkQueues,
    lead: TickLead,
    /// Whether the directory assigns this peer only links to exit relays.
    is_leaf: bool,
    maintenance_at: MonotonicTime,
    packet_buffer: BytesMut,
}

/// The state of an open padded link.
struct PaddedState {
    codec: FrameCodec,
    throttle: FrameThrottle,
    purpose: LinkPurpose,
    tick_phase: u32,
}

impl LinkLoop {
    pub fn new(
        context: Arc<PeerContext>,
        socket: Box<dyn DatagramSocket>,
        member: MemberQueues,
        guard: EntryLinkQueues,
    ) -> Self {
        let mut relay = Relay::new(context.view.borrow().directory.link_rate());
        relay.set_observer(context.circuit_observer);
        Self {
            view: context.view.clone(),
            endpoint: context.connector.create_quic_endpoint(socket),
            relay,
            links: PeerLinks::default(),
            padded_links: BTreeMap::new(),
            closed_throttles: BTreeMap::new(),
            loss_sample_at: MonotonicTime::default(),
            neighbor_monitor: NeighborMonitor::default(),
            handshake_budget: HandshakeBudget::default(),
            outage_reporter: LinkOutageReporter::default(),
            member,
            guard,
            lead: TickLead::default(),
            is_leaf: false,
            maintenance_at: MonotonicTime::default(),
            packet_buffer: BytesMut::new(),
            context,
        }
    }

    /// Starts the endpoint of clients' QUIC links, on the caller's runtime.
    pub fn start_acceptor(&mut self) -> QuicAcceptor {
        self.endpoint.start_acceptor()
    }

    /// Runs until the guard's side of the queues is dropped. Unless the peer is embedded, it blocks
    /// its thread.
    pub async fn run(mut self) -> Result<(), PeerError> {
        // On Linux this affects only the calling thread. It needs `RLIMIT_NICE` or a privilege.
        if cfg!(target_os = "linux") && self.context.embedded_start_ms.is_none() {
            let _ = rustix::process::nice(NICE_INCREMENT);
        }
        while !self.guard.is_closed() {
            if self.padded_links.is_empty() {
                self.run_poll().await;
            } else {
                self.run_tick().await;
            }
            self.maintain_links();
        }
        Ok(())
    }

    async fn run_tick(&mut self) {
        let (clock, tick_at) = (self.context.clock, self.relay.get_next_tick_time());
        let start_at = self.lead.get_start_time(tick_at);
        if self.is_leaf {
            self.sleep_until(self.lead.get_request_time(tick_at)).await;
        } else if clock.now() + MIN_SLEEP_DURATION < start_at {
            self.sleep_until(start_at).await;
        }
        let started_at = clock.now();
        let has_backlog = self.process_input(self.lead.get_input_deadline(tick_at, started_at));
        self.dispatch_requests();
        let input_duration = clock.now().duration_since(started_at);
        // It also sleeps without a request, or late wake-ups would show which ticks had one.
        if self.is_leaf {
            self.sleep_until(start_at).await;
        }
        let processed_at = clock.now();
        self.collect_messages();
        self.prepare_frames(tick_at.max(processed_at));
        self.endpoint.prepare_links(tick_at.max(processed_at));
        let preparation = clock.now().duration_since(processed_at);
        self.lead.record_tick(input_duration, preparation, has_backlog);
        self.sleep_until(tick_at).await;
        probe::record_duration(probe::TICK_LAG, clock.now().duration_since(tick_at));
        self.endpoint.send_datagrams();
    }

    /// Replaces [`Self::run_tick`] while no padded link is open.
    async fn run_poll(&mut self) {
        let tick_ms = self.view.borrow().directory.link_rate().tick_ms;
        let [min_interval, max_interval] = POLL_INTERVALS;
        let interval =
            Duration::from_millis(u64::from(tick_ms) / 2).clamp(min_interval, max_interval);
        let clock = self.context.clock;
        let has_clients = (self.endpoint.get_last_client_time())
            .is_some_and(|time| clock.now() < time + CLIENT_ACTIVITY_DURATION);
        self.sleep_until(clock.now() + if has_clients { CLIENT_POLL_INTERVAL } else { interval })
            .await;
        self.process_input(clock.now() + interval);
        self.dispatch_requests();
        self.collect_messages();
        if clock.now() >= self.relay.get_next_tick_time() {
            self.prepare_frames(clock.now());
        }
        self.endpoint.prepare_links(clock.now());
        self.endpoint.send_datagrams();
    }

    /// The runtime's timers count whole milliseconds from the start of the sleep, so they would show
    /// when the work ended.
    async fn sleep_until(&mut self, deadline: MonotonicTime) {
        let clock = self.context.clock;
        if self.context.embedded_start_ms.is_some() {
            return clock.sleep_until(Some(deadline)).await;
        }
        if clock.now() < deadline {
            std::thread::sleep(deadline.duration_since(clock.now()));
        }
    }

    /// Handles received packets until `deadline`, and returns whether some are left.
    fn process_input(&mut self, deadline: MonotonicTime) -> bool {
        let (clock, mut has_more) = (self.context.clock, true);
        let has_backlog = loop {
            let now = clock.now();
            if now >= deadline {
                break true;
            } else if let Some(event) = self.endpoint.poll_event() {
                self.handle_event(event, now);
            } else if has_more {
                let (context, budget) = (&self.context, &mut self.handshake_budget);
                has_more = self.endpoint.receive_datagrams(now, &mut |source_ip| {
                    // A completed handshake would show a neighbour that this peer is alive.
                    !context.status.watchdog.is_withdrawn()
                        && budget.admit_handshake(source_ip, is_listed(context, source_ip), now)
                });
            } else {
                break false;
            }
        };
        for (heartbeat, binding) in self.relay.poll_heartbeats() {
            if !self.context.has_heartbeat.load(Ordering::Relaxed)
                && heartbeat.is_valid(&self.view.borrow().directory, &binding)
            {
                self.context.has_heartbeat.store(true, Ordering::Relaxed);
            }
        }
        has_backlog
    }

    /// Passes complete requests to the threads that answer them.
    fn dispatch_requests(&mut self) {
        for (handle, request) in self.relay.poll_requests() {
            let is_queued = (self.member.issuer_queue.offer_request(handle, &request.message))
                .unwrap_or_else(|| self.member.requests.try_send((handle, request)).is_ok());
            if !is_queued {
                self.relay.fail_circuit(handle, FailureReason::Overloaded);
            }
        }
    }

    /// Takes the member's replies and the guard's messages.
    fn collect_messages(&mut self) {
        // The count is fixed first, so that a fast storage thread cannot prolong the loop.
        for _ in 0..self.member.replies.len() {
            if let Ok((handle, message)) = self.member.replies.try_recv() {
                self.relay.send_reply(handle, &message);
            }
        }
        for (link_id, message) in self.guard.take_messages() {
            self.endpoint.send_message(link_id, message, self.context.clock.now());
        }
    }

    fn prepare_frames(&mut self, send_time: MonotonicTime) {
        let can_send = self.endpoint.can_send_frames();
        let get_reserved_cells = |link_id| match self.padded_links.get(&link_id) {
            Some(PaddedState { codec, throttle, .. }) if can_send && throttle.can_send_frame() => {
                codec.get_reserved_cells()
            }
            _ => ReservedCells { required_count: usize::MAX, repeat_count: 0 },
        };
        let outputs = self.relay.handle_tick(send_time, get_reserved_cells, &mut rand::rng());
        for RelayOutput { link_id, bytes, short_cell_count } in outputs {
            let Some(PaddedState { codec, throttle, .. }) = self.padded_links.get_mut(&link_id)
            else {
                self.endpoint.send_message(link_id, bytes, send_time);
                continue;
            };
            // QUIC's acknowledgements also wait, or they would replace the frame's packet.
            if !throttle.poll_frame() {
                continue;
            }
            let buffer = &mut self.packet_buffer;
            if can_send {
                // QUIC has dropped the previous frame's packets, so this reuses their memory.
                buffer.reserve(bytes.len() / CELL_BYTES * PACKET_BYTES);
                codec.encode_frame(&bytes, short_cell_count, send_time, |part| {
                    buffer.extend_from_slice(part)
                });
            }
            if let Some(AssignedLink { remote_id, purpose, .. }) =
                self.links.get_assignment(link_id)
            {
                let progress = codec.get_progress();
                self.neighbor_monitor.record_frame(
                    (remote_id, purpose),
                    link_id,
                    progress,
                    send_time,
                );
            }
            let packet_count = buffer.len() / PACKET_BYTES;
            let packets = (0..packet_count).map(|_| buffer.split_to(PACKET_BYTES).freeze());
            self.endpoint.prepare_frame(link_id, packets, send_time);
            buffer.clear();
        }
        if self.neighbor_monitor.handle_tick(send_time).is_some() {
            self.maintenance_at = MonotonicTime::default();
        }
    }

    fn handle_event(&mut self, event: QuicEvent, now: MonotonicTime) {
        match event {
            QuicEvent::Packet(link_id, packet) => self.handle_packet(link_id, &packet, now),
            QuicEvent::Message(link_id, message) => match self.links.get_assignment(link_id) {
                Some(link) if is_guard_link(link) => {
                    self.guard.push_event(link_id, LinkEvent::Message(message))
                }
                _ => self.relay.handle_message(link_id, &message, now, &mut rand::rng()),
            },
            QuicEvent::Requested { link_id, remote_key, purpose } => {
                let assignment =
                    find_incoming_assignment(&self.view.borrow(), &remote_key, purpose);
                self.open_link(link_id, assignment, now);
            }
            QuicEvent::Connected(link_id) => {
                self.open_link(link_id, self.links.find_dialed_assignment(link_id), now)
            }
            QuicEvent::Closed(link_id, error) => {
                self.log_error(link_id, &error);
                self.remove_link(link_id, matches!(error, TransportError::HeavyLoss), now);
            }
        }
    }

    fn handle_packet(&mut self, link_id: LinkId, packet: &[u8], now: MonotonicTime) {
        let Some(PaddedState { codec, .. }) = self.padded_links.get_mut(&link_id) else { return };
        let handle_cell =
            |cell: &[u8]| self.relay.handle_message(link_id, cell, now, &mut rand::rng());
        if let Err(error) = codec.decode_packet(packet, now, handle_cell) {
            self.log_error(link_id, &error);
            let reason = match error {
                FrameError::Malformed => CloseReason::InvalidInput,
                FrameError::HeavyLoss => CloseReason::HeavyLoss,
            };
            self.close_link(link_id, reason, now);
        }
    }

    fn open_link(&mut self, link_id: LinkId, link: Option<AssignedLink>, now: MonotonicTime) {
        let padding = link.and_then(|link| self.view.borrow().describe_padding(link));
        let Some(link) = link.filter(|link| link.purpose.is_padded() == padding.is_some()) else {
            return self.close_link(link_id, CloseReason::Unassigned, now);
        };
        self.endpoint.accept_link(link_id);
        if let Some(earlier_id) = self.links.add_link(link_id, link, now) {
            self.close_link(earlier_id, CloseReason::Unassigned, now);
        }
        if let Some(padding) = padding {
            let throttle = self.closed_throttles.remove(&link).unwrap_or_default();
            let (purpose, tick_phase) = (link.purpose, self.select_tick_phase(link.purpose));
            let state = PaddedState { codec: FrameCodec::default(), throttle, purpose, tick_phase };
            self.padded_links.insert(link_id, state);
            self.relay.set_padded_link(link_id, padding);
            self.relay.set_tick_phase(link_id, tick_phase);
        } else if is_guard_link(link) {
            self.guard.push_event(link_id, LinkEvent::Opened(Remote::EntryRelay(link.remote_id)));
        } else {
            self.relay.add_guard_link(link_id);
        }
    }

    /// A busy relay spreads each class of links over the phases of a tick. Its work then comes in
    /// short steps, so input that arrives just before a link's tick still joins that frame.
    fn select_tick_phase(&self, purpose: LinkPurpose) -> u32 {
        let view = self.view.borrow();
        let link_count = view.links.iter().filter(|link| link.purpose.is_padded()).count();
        let count_links = |phase: &u32| {
            let states = self.padded_links.values();
            states.filter(|it| (it.purpose, it.tick_phase) == (purpose, *phase)).count()
        };
        (0..count_tick_phases(link_count)).min_by_key(count_links).unwrap_or_default()
    }

    fn close_link(&mut self, link_id: LinkId, reason: CloseReason, now: MonotonicTime) {
        self.endpoint.close_link(link_id, reason, now);
        self.remove_link(link_id, reason == CloseReason::HeavyLoss, now);
    }

    fn remove_link(&mut self, link_id: LinkId, has_heavy_loss: bool, now: MonotonicTime) {
        let assignment = self.links.remove_link(link_id, has_heavy_loss, now);
        if assignment.is_some_and(is_guard_link) {
            self.guard.push_event(link_id, LinkEvent::Closed);
        }
        let throttle = self.padded_links.remove(&link_id).map(|state| state.throttle);
        self.closed_throttles.extend(assignment.zip(throttle));
        self.relay.remove_link(link_id);
    }

    fn log_error(&self, link_id: LinkId, error: &dyn std::error::Error) {
        if let Some(AssignedLink { remote_id, purpose, .. }) = self.links.get_assignment(link_id) {
            tracing::info!(%remote_id, ?purpose, %error, "link closed");
        } else if let Some(link) = self.links.find_dialed_assignment(link_id) {
            let AssignedLink { remote_id, purpose, .. } = link;
            tracing::debug!(%remote_id, ?purpose, %error, "cannot open link");
        }
    }

    /// Follows the directory, opens and closes links, and reports on them.
    fn maintain_links(&mut self) {
        let now = self.context.clock.now();
        self.guard.flush_events();
        self.endpoint.set_accepts_clients(self.context.accepts_clients.load(Ordering::Relaxed));
        if self.view.has_changed().unwrap_or(false) {
            self.apply_view();
            self.maintenance_at = now;
        }
        if now >= self.loss_sample_at {
            self.loss_sample_at = now + LOSS_SAMPLE_INTERVAL;
            for (&link_id, state) in &mut self.padded_links {
                let round_trip = self.endpoint.get_round_trip(link_id).unwrap_or_default();
                state.throttle.record_round_trip(round_trip);
                state
                    .throttle
                    .record_sample(self.endpoint.take_packet_counts(link_id).unwrap_or_default());
            }
        }
        if now >= self.maintenance_at {
            self.maintenance_at = now + MAINTENANCE_INTERVAL;
            let is_withdrawn = self.context.status.watchdog.is_withdrawn();
            let expired_ids = self.links.reconcile_links(
                &mut self.endpoint,
                &self.view.borrow(),
                is_withdrawn,
                now,
            );
            for link_id in expired_ids {
                self.close_link(link_id, CloseReason::Unassigned, now);
            }
            let is_connected = !is_withdrawn && self.links.is_connected(&self.view.borrow());
            self.context.status.update_status(|status| status.is_connected = is_connected);
            self.context.connector.set_path_mtu(self.endpoint.compute_median_mtu());
            self.report_links();
        }
        let has_open_link = self.links.iter_open_links().next().is_some();
        self.outage_reporter.check_links(&self.context, has_open_link, now);
        self.links.dial_links(&mut self.endpoint, &self.view.borrow(), now);
    }

    fn apply_view(&mut self) {
        let view = self.view.borrow_and_update();
        self.relay.set_link_rate(view.directory.link_rate());
        self.neighbor_monitor.handle_directory(&view.directory, view.get_peer_id());
        self.relay.set_onion_keys(&view.onion_keys);
        self.is_leaf =
            view.links.iter().all(|it| it.purpose == LinkPurpose::Leaf && it.is_outgoing);
        self.closed_throttles.retain(|link, _| view.links.contains(link));
        for (link_id, link) in self.links.iter_open_links() {
            if let Some(padding) = view.describe_padding(link) {
                self.relay.set_padded_link(link_id, padding);
            }
        }
    }

    fn report_links(&mut self) {
        let received_times = self.links.iter_open_links().filter_map(|(link_id, link)| {
            Some((link.remote_id, self.endpoint.get_last_received_time(link_id)?))
        });
        let commands = &self.context.directory_commands;
        // The next report replaces one that a full queue drops.
        let report = self.relay.poll_link_report();
        let neighbors = self.neighbor_monitor.get_report().clone();
        let _ = commands.try_send(DirectoryCommand::ReportLinks(
            received_times.collect(),
            report,
            neighbors,
        ));
        if let Some(key) = self.relay.find_depleted_onion_key() {
            let _ = commands.try_send(DirectoryCommand::ExpireOnionKey(key));
        }
    }
}

fn is_listed(context: &PeerContext, source_ip: IpAddr) -> bool {
    let directory = &context.view.borrow().directory;
    directory.iter_peers().any(|(_, peer)| peer.address.ip().to_canonical() == source_ip)
}
