//! The event loop that runs the guard. It is idle while the peer has another role.

use std::time::Duration;

use tiwa_protocol::overlay::Guard;

use crate::{
    daemon::PeerContext,
    directory_driver::DirectoryCommand,
    guard_links::{GuardLinks, LinkEvent, Remote},
};

const IDLE_TICK: Duration = Duration::from_millis(400);

pub async fn run_overlay(context: &PeerContext, mut links: GuardLinks) -> ! {
    let (clock, mut view) = (context.clock, context.view.clone());
    let mut guard = Guard::new(view.borrow().directory.clone());
    let mut tick_at = clock.now();
    loop {
        tokio::select! {
            biased;
            () = clock.sleep_until(Some(tick_at)) => {
                guard.handle_tick(clock.now(), &mut rand::rng());
                guard.send_cover_circuits(&context.identity_key, clock.now(), &mut rand::rng());
                if let Some(link_rate) = guard.poll_demanded_link_rate(clock.now()) {
                    // The next value replaces one that a full queue drops.
                    let _ = context.directory_commands.try_send(DirectoryCommand::SetDemand(link_rate));
                }
                let tick = Duration::from_millis(view.borrow().directory.link_rate().tick_ms.into());
                tick_at = clock.now() + if guard.has_entry_link() { tick } else { IDLE_TICK };
                if !guard.has_entry_link() {
                    // Sends the clients to their standbys.
                    links.close_client_links();
                }
            }
            Ok(()) = view.changed() => {
                guard.handle_directory(view.borrow_and_update().directory.clone());
            }
            (link_id, event) = links.receive_event() => match event {
                LinkEvent::Opened(Remote::Client(source)) => guard.add_client_link(link_id, source),
                LinkEvent::Opened(Remote::EntryRelay(relay)) => guard.add_entry_link(link_id, relay),
                LinkEvent::Message(message) => {
                    guard.handle_message(link_id, &message, clock.now(), &mut rand::rng())
                }
                LinkEvent::Closed => guard.remove_link(link_id),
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
    }
}
