//! Tells an operation that waits behind others on a slow link from one that nobody answers.

use std::time::Duration;

use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

/// A link is idle once no member has served a request for this long.
const IDLE_THRESHOLD: Duration = Duration::from_secs(5);

/// The time of the latest served request, or else of the first operation. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct LinkActivity(watch::Sender<Option<Instant>>);

impl LinkActivity {
    pub fn record_operation_start(&self) {
        self.0.send_modify(|time| _ = time.get_or_insert_with(Instant::now));
    }

    pub fn record_served_request(&self) {
        self.0.send_replace(Some(Instant::now()));
    }

    pub fn is_idle(&self) -> bool {
        self.0.borrow().is_some_and(|time| time.elapsed() >= IDLE_THRESHOLD)
    }

    /// A link that is still connecting for its first operation is not idle.
    pub async fn wait_until_idle(&self) {
        let mut receiver = self.0.subscribe();
        loop {
            let active_at = *receiver.borrow_and_update();
            match active_at.map(|time| time + IDLE_THRESHOLD) {
                Some(idle_at) if idle_at <= Instant::now() => return,
                Some(idle_at) => sleep_until(idle_at).await,
                None => _ = receiver.changed().await,
            }
        }
    }
}
