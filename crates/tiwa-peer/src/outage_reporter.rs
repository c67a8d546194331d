//! Tells the directory when this peer's link outage starts and ends.

use std::time::Duration;

use tiwa_protocol::time::MonotonicTime;

use crate::{
    daemon::PeerContext,
    directory_driver::DirectoryCommand,
    link_outage::{LinkOutageDetector, LinkState},
};

/// The detector counts its periods in these.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct LinkOutageReporter {
    detector: LinkOutageDetector,
    stated_outage: Option<bool>,
    check_at: MonotonicTime,
}

impl LinkOutageReporter {
    pub fn check_links(&mut self, context: &PeerContext, has_open_link: bool, now: MonotonicTime) {
        if now < self.check_at {
            return;
        }
        self.check_at = now + CHECK_INTERVAL;
        let view = context.view.borrow();
        let state = match context.status.watchdog.is_withdrawn() {
            true => LinkState::Unassigned,
            false => LinkState::from_view(&view, has_open_link),
        };
        if let Some(has_outage) = self.detector.check_links(state, view.directory.epoch())
            && self.stated_outage != Some(has_outage)
            && (context.directory_commands)
                .try_send(DirectoryCommand::SetLinkOutage(has_outage))
                .is_ok()
        {
            self.stated_outage = Some(has_outage);
            if has_outage {
                tracing::warn!("no overlay link opens; asking other peers to take the seats");
            }
        }
    }
}
