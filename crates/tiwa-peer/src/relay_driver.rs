//! The network event loop of a storage peer.

use std::time::Duration;

use tiwa_protocol::{
    directory::LinkRate,
    link::LinkPurpose,
    overlay::{FailureReason, Relay},
};
use tiwa_transport::Clock;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::{
    PeerError,
    links::{LinkEvent, LinkKind, Links},
    storage_thread::StorageThread,
};

pub async fn run_relay(
    mut relay: Relay,
    mut links: Links,
    mut storage: StorageThread,
    link_rate: LinkRate,
    clock: Clock,
) -> Result<(), PeerError> {
    let mut ticks = start_ticks(link_rate);
    let mut rng = rand::rng();
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                links.send_messages(relay.handle_tick(clock.now(), &mut rng));
                // Lets the writers send the frames before more input is processed.
                tokio::task::yield_now().await;
            }
            replies = storage.receive_replies() => {
                for (handle, message) in replies? {
                    relay.send_reply(handle, &message);
                }
            }
            (link_id, event) = links.receive_event() => match event {
                LinkEvent::Opened(LinkKind::Peer(neighbor, LinkPurpose::Ring { .. })) => {
                    relay.add_ring_link(link_id, neighbor);
                }
                LinkEvent::Opened(_) => relay.add_guard_link(link_id),
                LinkEvent::Message(message) => {
                    relay.handle_message(link_id, &message, clock.now(), &mut rng);
                }
                LinkEvent::Closed => relay.remove_link(link_id),
            },
        }
        for (handle, request) in relay.poll_requests() {
            if !storage.try_submit_request(handle, request) {
                relay.fail_circuit(handle, FailureReason::Overloaded);
            }
        }
    }
}

/// Starts a timer with a random phase, which a late tick does not shift.
pub fn start_ticks(link_rate: LinkRate) -> Interval {
    let period = Duration::from_millis(link_rate.tick_ms.into());
    let mut ticks =
        tokio::time::interval_at(Instant::now() + period.mul_f64(rand::random()), period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}
