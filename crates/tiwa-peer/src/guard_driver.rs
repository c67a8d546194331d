//! The event loop of a guard.

use tiwa_protocol::{directory::LinkRate, overlay::Guard};
use tiwa_transport::Clock;

use crate::{
    links::{LinkEvent, LinkKind, Links},
    relay_driver::start_ticks,
};

pub async fn run_guard(mut links: Links, link_rate: LinkRate, clock: Clock) -> ! {
    let mut guard = Guard::default();
    let mut ticks = start_ticks(link_rate);
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => guard.handle_tick(clock.now()),
            (link_id, event) = links.receive_event() => match event {
                LinkEvent::Opened(LinkKind::Client) => guard.add_client_link(link_id),
                LinkEvent::Opened(LinkKind::Peer(entry_relay, _)) => guard.add_entry_link(link_id, entry_relay),
                LinkEvent::Message(message) => {
                    guard.handle_message(link_id, &message, clock.now(), &mut rand::rng());
                }
                LinkEvent::Closed => guard.remove_link(link_id),
            },
        }
        links.send_messages(guard.poll_messages());
    }
}
