//! Decides when no page is open any more.

use std::time::Duration;

use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

/// The vault stays unlocked this long after the last page has closed, which allows a reload.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies instead if the page did not announce its closing. A browser drops its connections some
/// time before the device suspends. The suspension itself does not count.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct PagePresence(watch::Sender<Connections>);

/// Counts as one open page until it is dropped.
pub struct PageRegistration(watch::Sender<Connections>);

#[derive(Default)]
struct Connections {
    /// Status streams and running calls.
    count: usize,
    /// When a page last announced its closing, unless a status stream has started since.
    closed_at: Option<Instant>,
    /// When a status stream last ended.
    stream_ended_at: Option<Instant>,
}

/// A [`PageRegistration`] for a status stream.
pub struct StreamRegistration(PageRegistration);

impl Connections {
    /// Returns `None` while a page is connected.
    fn select_timeout(&self) -> Option<Duration> {
        // An older announcement was that of another tab.
        let is_announced =
            self.closed_at.is_some_and(|time| Some(time + RELOAD_TIMEOUT) > self.stream_ended_at);
        (self.count == 0).then_some(if is_announced { RELOAD_TIMEOUT } else { RECONNECT_TIMEOUT })
    }
}

impl PagePresence {
    pub fn register_call(&self) -> PageRegistration {
        self.0.send_modify(|connections| connections.count += 1);
        PageRegistration(self.0.clone())
    }

    pub fn register_stream(&self) -> StreamRegistration {
        self.0.send_modify(|connections| connections.closed_at = None);
        StreamRegistration(self.register_call())
    }

    pub fn record_closing(&self) {
        self.0.send_modify(|connections| connections.closed_at = Some(Instant::now()));
    }

    pub async fn wait_until_disconnected(&self) {
        let _ = self.0.subscribe().wait_for(|connections| connections.count == 0).await;
    }

    /// Returns once a page has connected or disconnected, and then none is connected for a timeout.
    pub async fn wait_until_absent(&self) {
        let mut receiver = self.0.subscribe();
        let mut duration = None;
        while timeout(duration.unwrap_or(Duration::MAX), receiver.changed()).await.is_ok() {
            duration = receiver.borrow_and_update().select_timeout();
        }
    }
}

impl Drop for PageRegistration {
    fn drop(&mut self) {
        self.0.send_modify(|connections| connections.count -= 1);
    }
}

impl Drop for StreamRegistration {
    fn drop(&mut self) {
        self.0.0.send_modify(|connections| connections.stream_ended_at = Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_announced_closing_selects_the_short_timeout() {
        let presence = PagePresence::default();
        let select_timeout = || presence.0.borrow().select_timeout();
        let (stream, call) = (presence.register_stream(), presence.register_call());
        presence.record_closing();
        drop(stream);
        assert_eq!(select_timeout(), None);
        drop(call);
        assert_eq!(select_timeout(), Some(RELOAD_TIMEOUT));
        let later_time = Instant::now() + RELOAD_TIMEOUT;
        presence.0.send_modify(|connections| connections.stream_ended_at = Some(later_time));
        assert_eq!(select_timeout(), Some(RECONNECT_TIMEOUT));
        drop(presence.register_stream());
        assert_eq!(select_timeout(), Some(RECONNECT_TIMEOUT));
    }
}
