//! Passes the machine's clocks to the directory node, and reports a wrong wall clock.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use nix::time::ClockId;
use tiwa_protocol::{directory::DirectoryNode, time::MonotonicTime};
use tiwa_transport::Clock;

use crate::{
    daemon::PeerContext,
    files::{read_text_file, replace_file},
};

const MIN_TIME_FILE_NAME: &str = "min-time";
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_CLOCK_READ_DURATION: Duration = Duration::from_millis(100);
const MIN_SUSPENSION: Duration = Duration::from_secs(2);

pub struct SystemClocks {
    min_time_path: PathBuf,
    next_save_at: MonotonicTime,
    /// The machine's total suspension at the previous update.
    total_suspension: Option<Duration>,
}

impl SystemClocks {
    /// Restores the lower bound of the time that is stored in `data_directory` into `node`.
    pub fn load(data_directory: &Path, node: &mut DirectoryNode) -> Self {
        let path = data_directory.join(MIN_TIME_FILE_NAME);
        match read_text_file(&path).ok().and_then(|text| text.trim().parse().ok()) {
            Some(min_time_ms) => node.restore_min_time(min_time_ms),
            None if path.exists() => tracing::warn!(?path, "ignoring an unreadable file"),
            None => {}
        }
        Self { min_time_path: path, next_save_at: MonotonicTime::default(), total_suspension: None }
    }

    /// Must precede each timeout of `node`.
    pub fn update_node(&mut self, node: &mut DirectoryNode, context: &PeerContext) {
        publish_clock_offset(node, context);
        self.save_min_time(node, context.clock.now());
        if let Some(duration) = self.measure_suspension(read_total_suspension()) {
            tracing::warn!(duration_s = duration.as_secs(), "the machine was suspended");
            node.handle_suspension(duration, context.clock.now());
        }
        node.set_wall_time(get_wall_time_ms(context), context.clock.now());
    }

    fn measure_suspension(&mut self, total: Option<Duration>) -> Option<Duration> {
        let previous_total = self.total_suspension.replace(total?)?;
        let duration = total?.checked_sub(previous_total)?;
        (duration >= MIN_SUSPENSION).then_some(duration)
    }

    fn save_min_time(&mut self, node: &DirectoryNode, now: MonotonicTime) {
        if now >= self.next_save_at
            && let Some(min_time_ms) = node.get_min_time_ms()
        {
            self.next_save_at = now + SAVE_INTERVAL;
            if let Err(error) = replace_file(&self.min_time_path, &format!("{min_time_ms}\n")) {
                tracing::warn!(%error, "cannot store the lower bound of the network time");
            }
        }
    }
}

pub fn get_wall_time_ms(context: &PeerContext) -> u64 {
    match context.embedded_start_ms {
        Some(start_ms) => start_ms + context.clock.now().0.as_millis() as u64,
        None => read_system_time_ms(),
    }
}

pub fn read_system_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns the time since the machine started, which all its processes share.
pub fn read_uptime() -> Option<Duration> {
    read_clock(ClockId::CLOCK_BOOTTIME)
}

/// Starts a clock that no time daemon adjusts. Linux slews `CLOCK_MONOTONIC` with the wall clock,
/// so a wrong time server could otherwise move the network time by up to 10%.
pub fn start_unadjusted_clock() -> Clock {
    Clock::start_with_source(|| {
        read_clock(ClockId::CLOCK_MONOTONIC_RAW).expect("Linux has CLOCK_MONOTONIC_RAW")
    })
}

fn read_clock(clock_id: ClockId) -> Option<Duration> {
    clock_id.now().ok().map(Duration::from)
}

/// Returns the part of the uptime that monotonic clocks omit, or `None` if the thread was preempted.
fn read_total_suspension() -> Option<Duration> {
    let started_at = read_clock(ClockId::CLOCK_MONOTONIC)?;
    let uptime = read_uptime()?;
    (read_clock(ClockId::CLOCK_MONOTONIC)? <= started_at + MAX_CLOCK_READ_DURATION)
        .then(|| uptime.saturating_sub(started_at))
}

fn publish_clock_offset(node: &DirectoryNode, context: &PeerContext) {
    let (was_wrong, warning) = context.status.update_status(|status| {
        let was_wrong = status.is_clock_wrong();
        status.clock_offset_s = node.get_clock_offset_ms().map(|offset_ms| offset_ms / 1000);
        (was_wrong, status.describe_wrong_clock())
    });
    match warning {
        Some(warning) if !was_wrong => tracing::warn!("{warning}"),
        None if was_wrong => tracing::info!("the system clock agrees with the network time again"),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspension_is_the_increase_of_the_total_since_the_last_valid_reading() {
        let next_save_at = MonotonicTime::default();
        let mut clocks =
            SystemClocks { min_time_path: PathBuf::new(), next_save_at, total_suspension: None };
        for (total_s, expected_s) in
            [(Some(500), None), (Some(501), None), (None, None), (Some(4101), Some(3600))]
        {
            let duration = clocks.measure_suspension(total_s.map(Duration::from_secs));
            assert_eq!(duration, expected_s.map(Duration::from_secs));
        }
    }
}
