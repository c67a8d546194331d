//! Decides when the owner has left, and watches the inbox and the deadlines without the seed.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use jiff::Timestamp;
use serde_json::{Value, json};
use tiwa_client::{Vault, vault::Watcher};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::unlocked::describe_failure;
use crate::commands::{inbox::WATCH_INTERVAL_MS, profile::Profile};

/// `Watch` in `page/types.js`.
pub const STATUS_FIELD: &str = "watch";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A time on both clocks, since one stops during a suspension and the other can be set back.
#[derive(Clone, Copy)]
pub struct ActivityTime(Instant, SystemTime);

impl ActivityTime {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub fn elapsed(self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}

pub fn create_watcher(vault: &Vault) -> Result<Watcher> {
    Ok(vault.create_watcher(&Profile::load(vault)?.list_identities())?)
}

/// Publishes what `watcher` finds, until the state is wiped or its proxy changes.
pub async fn run_watcher(mut watcher: Watcher, status: watch::Sender<Value>) {
    let publish_field = |name: &str, value: Value| {
        status.send_if_modified(|status| {
            std::mem::replace(&mut status[STATUS_FIELD][name], value.clone()) != value
        });
    };
    let (is_expired, reminders) = (watcher.create_expiry_check(), watcher.reminders.clone());
    let watch_deadlines = async {
        while !is_expired() {
            let time_ms = Timestamp::now().as_millisecond().try_into().unwrap_or(0);
            let warned = reminders.iter().filter(|reminder| reminder.warning_ms <= time_ms);
            publish_field("approaching_deadlines_ms", warned.map(|it| it.deadline_ms).collect());
            sleep(POLL_INTERVAL).await;
        }
    };
    let watch_inbox = async {
        loop {
            let failure = watcher.scan_feeds().await.err().map(|it| describe_failure(&it.into()));
            publish_field("failure", json!(failure));
            publish_field("arrival_count", json!(watcher.get_arrival_count()));
            sleep(Duration::from_millis(rand::random_range(WATCH_INTERVAL_MS))).await;
        }
    };
    tokio::select! {
        biased;
        () = watch_deadlines => {}
        () = watch_inbox => {}
    }
    status.send_modify(|status| status[STATUS_FIELD] = Value::Null);
}
