//! Passes the machine's clocks to the directory node, and reports a wrong wall clock.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use tiwa_protocol::{directory::DirectoryNode, time::MonotonicTime};
use tiwa_transport::Clock;

use crate::{
    daemon::PeerContext,
    files::{read_text_file, replace_file},
};

const MIN_TIME_FILE_NAME: &str = "min-time";
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Unlike the monotonic clock, the uptime includes suspensions.
const UPTIME_PATH: &str = "/proc/uptime";
const MAX_UPTIME_READ_DURATION: Duration = Duration::from_millis(100);
const MIN_SUSPENSION: Duration = Duration::from_secs(2);

pub struct SystemClocks {
    min_time_path: PathBuf,
    next_save_at: MonotonicTime,
    /// The uptime at the previous update, and when it was read.
    uptime: Option<(Duration, MonotonicTime)>,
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
        Self { min_time_path: path, next_save_at: MonotonicTime::default(), uptime: None }
    }

    /// Must precede each timeout of `node`.
    pub fn update_node(&mut self, node: &mut DirectoryNode, context: &PeerContext) {
        publish_clock_offset(node, context);
        self.save_min_time(node, context.clock.now());
        if let Some(duration) = self.measure_suspension(sample_uptime(context.clock)) {
            tracing::warn!(duration_s = duration.as_secs(), "the machine was suspended");
            node.handle_suspension(duration, context.clock.now());
        }
        node.set_wall_time(get_wall_time_ms(), context.clock.now());
    }

    fn measure_suspension(
        &mut self,
        uptime: Option<(Duration, MonotonicTime)>,
    ) -> Option<Duration> {
        let (previous_uptime, read_at) = std::mem::replace(&mut self.uptime, uptime)?;
        let (uptime, now) = uptime?;
        let duration = uptime.checked_sub(previous_uptime + now.duration_since(read_at))?;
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

pub fn get_wall_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Returns the time since the machine started, which all its processes share.
pub fn read_uptime() -> Option<Duration> {
    let uptime_s = fs::read_to_string(UPTIME_PATH).ok()?.split(' ').next()?.parse().ok()?;
    Duration::try_from_secs_f64(uptime_s).ok()
}

/// Returns `None` also if the thread was preempted, since the two clocks are then not comparable.
fn sample_uptime(clock: Clock) -> Option<(Duration, MonotonicTime)> {
    let started_at = clock.now();
    let uptime = read_uptime()?;
    (clock.now() <= started_at + MAX_UPTIME_READ_DURATION).then_some((uptime, started_at))
}

fn publish_clock_offset(node: &DirectoryNode, context: &PeerContext) {
    let (was_wrong, warning) = context.status_file.update_status(|status| {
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
    fn suspension_is_the_uptime_that_the_monotonic_clock_omits() {
        let next_save_at = MonotonicTime::default();
        let mut clocks = SystemClocks { min_time_path: PathBuf::new(), next_save_at, uptime: None };
        for (uptime_s, monotonic_s, expected_s) in
            [(500, 0, None), (560, 60, None), (4161, 61, Some(3600)), (4162, 62, None)]
        {
            let now = MonotonicTime(Duration::from_secs(monotonic_s));
            let duration = clocks.measure_suspension(Some((Duration::from_secs(uptime_s), now)));
            assert_eq!(duration, expected_s.map(Duration::from_secs));
        }
    }
}
