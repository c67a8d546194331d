//! The event loop that runs the relay and the guard. The assigned links decide which one has work.

use std::time::Duration;

use tiwa_protocol::{
    directory::Directory,
    link::LinkId,
    overlay::{CircuitHandle, FailureReason, Guard, Relay},
    probe,
    register::IncomingRequest,
    time::MonotonicTime,
};
use tokio::sync::mpsc;

use crate::{
    daemon::PeerContext,
    directory_driver::DirectoryCommand,
    issuer_driver::IssuerQueue,
    link_outage::{LinkOutageDetector, LinkState},
    overlay_links::{LinkEvent, OverlayLinks, Remote},
    ticker::batch_input,
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(400);

pub async fn run_overlay(
    context: &PeerContext,
    mut links: OverlayLinks,
    requests: mpsc::Sender<(CircuitHandle, IncomingRequest)>,
    issuer_queue: IssuerQueue,
    mut replies: mpsc::Receiver<(CircuitHandle, Vec<u8>)>,
) -> ! {
    let (clock, mut view) = (context.clock, context.view.clone());
    let mut link_rate = view.borrow().directory.link_rate();
    let mut guard = Guard::new(view.borrow().directory.clone());
    let mut relay = Relay::new(link_rate);
    relay.set_observer(context.circuit_observer);
    let mut maintenance_at = clock.now();
    let (mut outage_detector, mut stated_outage) = (LinkOutageDetector::default(), None);
    let mut outage_check_at = clock.now();
    let mut tick_at = clock.now();
    loop {
        tokio::select! {
            biased;
            () = clock.sleep_until(Some(tick_at)) => {
                probe::record_duration(probe::TICK_LAG, clock.now().duration_since(tick_at));
                let get_repeat_count = |link_id| links.get_repeat_count(link_id);
                for output in relay.handle_tick(clock.now(), get_repeat_count, &mut rand::rng()) {
                    links.send_relay_output(output);
                }
                tick_at = relay.get_next_tick_time();
                if !guard.has_entry_link() {
                    batch_input(tick_at.duration_since(clock.now()));
                }
                guard.handle_tick(clock.now(), &mut rand::rng());
                guard.send_cover_circuits(clock.now(), &mut rand::rng());
                // Lets the writers send the frames before more input is processed.
                tokio::task::yield_now().await;
            }
            Ok(()) = view.changed() => {
                let view = view.borrow_and_update().clone();
                if view.directory.link_rate() != link_rate {
                    link_rate = view.directory.link_rate();
                    relay.set_link_rate(link_rate);
                }
                for (link_id, link) in links.iter_peer_links() {
                    if let Some(padding) = link.assignment.describe_padding(&view.directory) {
                        relay.set_padded_link(link_id, padding);
                    }
                }
                relay.set_onion_keys(&view.onion_keys);
                guard.handle_directory(view.directory);
                maintenance_at = clock.now();
            }
            Some((handle, message)) = replies.recv() => relay.send_reply(handle, &message),
            (link_id, event) = links.receive_event() => {
                handle_link_event(&mut relay, &mut guard, link_id, event, &view.borrow().directory, clock.now());
            }
        }
        for (link_id, message) in guard.poll_messages() {
            links.send_message(link_id, message);
        }
        if let Some(proof) = guard.poll_rollback_proof() {
            let command = DirectoryCommand::SubmitEntry(Box::new(proof.into()));
            // The client sends the proof to its next guard if this one drops it.
            let _ = context.directory_commands.try_send(command);
        }
        for (handle, request) in relay.poll_requests() {
            let is_queued = (issuer_queue.offer_request(handle, &request.message))
                .unwrap_or_else(|| requests.try_send((handle, request)).is_ok());
            if !is_queued {
                relay.fail_circuit(handle, FailureReason::Overloaded);
            }
        }
        // Each epoch advances `maintenance_at`, which would shorten the detector's periods.
        if clock.now() >= outage_check_at {
            outage_check_at = clock.now() + MAINTENANCE_INTERVAL;
            let view = view.borrow();
            let state = match context.status.watchdog.is_withdrawn() {
                true => LinkState::Unassigned,
                false => LinkState::from_view(&view, links.iter_peer_links().next().is_some()),
            };
            if let Some(has_outage) = outage_detector.check_links(state, view.directory.epoch())
                && stated_outage != Some(has_outage)
                && (context.directory_commands)
                    .try_send(DirectoryCommand::SetLinkOutage(has_outage))
                    .is_ok()
            {
                stated_outage = Some(has_outage);
                if has_outage {
                    tracing::warn!("no overlay link opens; asking other peers to take the seats");
                }
            }
        }
        if clock.now() >= maintenance_at {
            maintenance_at = clock.now() + MAINTENANCE_INTERVAL;
            if !guard.has_entry_link() {
                // Sends the clients to their standbys.
                links.close_client_links();
            }
            let is_connected = links.reconcile_links(&view.borrow(), clock.now());
            context.status.update_status(|status| status.is_connected = is_connected);
            let received_times = links
                .iter_peer_links()
                .map(|(_, link)| (link.assignment.remote_id, link.last_received_at))
                .collect();
            // The next report replaces one that a full queue drops.
            let _ = context
                .directory_commands
                .try_send(DirectoryCommand::ReportLinks(received_times, relay.poll_link_report()));
            if let Some(key) = relay.find_depleted_onion_key() {
                let _ = context.directory_commands.try_send(DirectoryCommand::ExpireOnionKey(key));
            }
        }
    }
}

/// Each state machine ignores the links that it was not given.
fn handle_link_event(
    relay: &mut Relay,
    guard: &mut Guard,
    link_id: LinkId,
    event: LinkEvent,
    directory: &Directory,
    now: MonotonicTime,
) {
    match event {
        LinkEvent::Opened(Remote::Client(source_id)) => guard.add_client_link(link_id, source_id),
        LinkEvent::Opened(Remote::Peer(link)) => match link.describe_padding(directory) {
            Some(padding) => relay.set_padded_link(link_id, padding),
            None if link.purpose.is_padded() => {}
            None if link.is_outgoing => guard.add_entry_link(link_id, link.remote_id),
            None => relay.add_guard_link(link_id),
        },
        LinkEvent::Message(message) if relay.has_link(link_id) => {
            relay.handle_message(link_id, &message, now, &mut rand::rng())
        }
        LinkEvent::Message(message) => {
            guard.handle_message(link_id, &message, now, &mut rand::rng())
        }
        LinkEvent::Closed => {
            relay.remove_link(link_id);
            guard.remove_link(link_id);
        }
    }
}
