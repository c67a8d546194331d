//! Estimates the network's time without a request, on a device whose clock may be wrong.

use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::Vault;

const CLOCK_FILE_NAME: &str = "clock";
/// A smaller difference may be the delay of a reply, and is not stored.
const MAX_IGNORED_ERROR_MS: u64 = 5000;

/// Simultaneous Unix times of both clocks. The default has no offset.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct ClockSample {
    device_ms: u64,
    network_ms: u64,
}

impl ClockSample {
    fn convert_to_network_ms(self, device_ms: u64) -> u64 {
        match device_ms.checked_sub(self.device_ms) {
            Some(elapsed_ms) => self.network_ms.saturating_add(elapsed_ms),
            // The device's clock was set back, so the offset no longer applies.
            None => self.network_ms.max(device_ms),
        }
    }
}

pub fn read_device_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

impl Vault {
    /// Returns the later of the directory's time and the device's, corrected by its last offset.
    pub(super) fn estimate_network_time_ms(&self) -> u64 {
        let sample: ClockSample = self.state.load_cache(CLOCK_FILE_NAME).unwrap_or_default();
        sample.convert_to_network_ms(read_device_time_ms()).max(self.network().estimate_time_ms())
    }

    /// Stores the offset from a committee's `network_ms`. A disk error keeps the previous offset.
    pub(super) fn store_clock_offset(&self, network_ms: u64) {
        let device_ms = read_device_time_ms();
        let _ = self.state.update_cache(CLOCK_FILE_NAME, |sample: &mut ClockSample| {
            if sample.convert_to_network_ms(device_ms).abs_diff(network_ms) > MAX_IGNORED_ERROR_MS
                || device_ms < sample.device_ms
            {
                *sample = ClockSample { device_ms, network_ms };
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_applies_until_the_device_clock_is_set_back() {
        assert_eq!(ClockSample::default().convert_to_network_ms(500), 500);
        let fast = ClockSample { device_ms: 900, network_ms: 100 };
        assert_eq!(
            [910, 120, 0].map(|time_ms| fast.convert_to_network_ms(time_ms)),
            [110, 120, 100]
        );
        assert_eq!(ClockSample { device_ms: 100, network_ms: 900 }.convert_to_network_ms(110), 910);
    }
}
