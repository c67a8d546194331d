//! Measurement points for the peers of a test cluster.
//!
//! A probe does nothing unless the process has installed a [`ProbeSink`]. Only `tiwa-lab` does: no
//! option, file or environment variable of the `tiwa` program reaches [`install_sink`].

use std::{sync::OnceLock, time::Duration};

/// The wait of a cell of a short message in a link's queue.
pub const SHORT_QUEUE_WAIT: &str = "short_queue_wait_us";
/// The wait of any other cell in a link's queue.
pub const LONG_QUEUE_WAIT: &str = "long_queue_wait_us";
/// The part of a sent frame that is not padding.
pub const FRAME_USED: &str = "frame_used";
/// The size of a sent frame, in the unit of [`FRAME_USED`].
pub const FRAME_CAPACITY: &str = "frame_capacity";
/// How late a tick of the constant-rate links ran.
pub const TICK_LAG: &str = "tick_lag_us";
/// A durable commit of the record store. The sink may block here, to emulate a slow disk.
pub const STORE_SYNC: &str = "store_sync_us";

static SINK: OnceLock<&'static dyn ProbeSink> = OnceLock::new();

/// Receives every measurement, on the thread that made it.
pub trait ProbeSink: Sync {
    /// Returns the time since any fixed origin.
    fn get_time(&self) -> Duration;

    /// Records one `value` of the probe `name`. A name that ends in `_us` has microseconds.
    fn record_value(&self, name: &'static str, value: u64);
}

/// Measures the time from its start, if there is a sink.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProbeTimer(Duration);

impl ProbeTimer {
    /// Reads the sink's clock.
    pub fn start() -> Self {
        Self(SINK.get().map_or(Duration::ZERO, |sink| sink.get_time()))
    }

    /// Records the time since the start for the probe `name`.
    pub fn record_elapsed(self, name: &'static str) {
        if let Some(sink) = SINK.get() {
            record_duration(name, sink.get_time().saturating_sub(self.0));
        }
    }
}

/// Sends all later measurements of this process to `sink`, unless it already has one.
pub fn install_sink(sink: &'static dyn ProbeSink) {
    SINK.get_or_init(|| sink);
}

/// Records one `value` of the probe `name`.
pub fn record_value(name: &'static str, value: u64) {
    if let Some(sink) = SINK.get() {
        sink.record_value(name, value);
    }
}

/// Records one `duration` of the probe `name`, which ends in `_us`.
pub fn record_duration(name: &'static str, duration: Duration) {
    record_value(name, duration.as_micros() as u64);
}

/// Records a sent frame, of which `used` out of `capacity` cells or bytes are not padding.
pub fn record_frame(used: usize, capacity: usize) {
    record_value(FRAME_USED, used as u64);
    record_value(FRAME_CAPACITY, capacity as u64);
}
