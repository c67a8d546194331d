//! The link between one emulated host and the network, which all its connections share.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;

use crate::workload::{MachineClass, NetworkConditions};

/// A full link drops the datagrams that would wait longer than this.
const MAX_DATAGRAM_BACKLOG: Duration = Duration::from_millis(200);
/// A stream waits while the backlog exceeds this, as its congestion control would make it.
const MAX_STREAM_BACKLOG: Duration = Duration::from_millis(50);

/// What a host's link adds to the conditions of the network.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct AccessLimits {
    /// Added to every round trip.
    pub extra_round_trip_ms: f64,
    /// Additional loss in each direction.
    pub loss_percent: f64,
    /// The rate of each direction.
    pub mbit_per_s: Option<f64>,
}

#[derive(Default)]
pub(super) struct AccessLink(Mutex<LinkState>);

#[derive(Clone, Copy, Default)]
struct LinkState {
    limits: AccessLimits,
    /// When the upload and the download direction have sent their backlog.
    idle_times: [Option<Instant>; 2],
}

/// The sender's and the receiver's link.
pub(super) struct Route<'a>(pub [&'a AccessLink; 2]);

impl From<MachineClass> for AccessLimits {
    fn from(
        MachineClass { extra_round_trip_ms, loss_percent, mbit_per_s, .. }: MachineClass,
    ) -> Self {
        Self { extra_round_trip_ms, loss_percent, mbit_per_s }
    }
}

impl AccessLink {
    pub fn set_limits(&self, limits: AccessLimits) {
        self.update_state(|state| *state = LinkState { limits, ..LinkState::default() });
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut LinkState) -> T) -> T {
        update(&mut self.0.lock().expect("no holder of the lock panics"))
    }
}

impl Route<'_> {
    /// Returns `network` with the delay and loss of both links.
    pub fn add_conditions(&self, mut network: NetworkConditions) -> NetworkConditions {
        for limits in self.0.map(|link| link.update_state(|state| state.limits)) {
            network.round_trip_ms += limits.extra_round_trip_ms;
            network.loss_percent += limits.loss_percent * (1.0 - network.loss_percent / 100.0);
        }
        network
    }

    /// Queues `byte_count` bytes on both links, and returns when they have crossed them.
    pub fn queue_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let queue_on_link = |(direction, link): (usize, &AccessLink)| {
            link.update_state(|state| {
                let duration_s = 8e-6 * byte_count as f64 / state.limits.mbit_per_s?;
                let idle_time = state.idle_times[direction].get_or_insert(now);
                *idle_time = now.max(*idle_time) + Duration::from_secs_f64(duration_s);
                Some(*idle_time)
            })
        };
        self.0.into_iter().enumerate().filter_map(queue_on_link).fold(now, Instant::max)
    }

    /// Like [`Self::queue_bytes`], but returns `None` if a full link drops the bytes.
    pub fn queue_datagrams(&self, byte_count: usize, now: Instant) -> Option<Instant> {
        let has_capacity =
            self.get_idle_time().is_none_or(|time| time <= now + MAX_DATAGRAM_BACKLOG);
        has_capacity.then(|| self.queue_bytes(byte_count, now))
    }

    /// Returns when a stream may send again, if that is after `now`.
    pub fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        self.get_idle_time()?.checked_sub(MAX_STREAM_BACKLOG).filter(|&time| time > now)
    }

    fn get_idle_time(&self) -> Option<Instant> {
        let links = self.0.into_iter().enumerate();
        links.filter_map(|(direction, link)| link.update_state(|it| it.idle_times[direction])).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_each_direction_of_a_link() {
        let [slow, first, second] = [(); 3].map(|()| AccessLink::default());
        slow.set_limits(AccessLimits {
            extra_round_trip_ms: 100.0,
            loss_percent: 50.0,
            mbit_per_s: Some(8.0),
        });
        let now = Instant::now();
        let send_datagrams = |sender, receiver| {
            Some((Route([sender, receiver]).queue_datagrams(125_000, now)? - now).as_millis())
        };
        assert_eq!(send_datagrams(&slow, &first), Some(125));
        assert_eq!(send_datagrams(&slow, &second), Some(250));
        assert_eq!(send_datagrams(&slow, &first), None);
        assert_eq!(send_datagrams(&first, &slow), Some(125));
        assert_eq!(send_datagrams(&first, &second), Some(0));
        let route = Route([&slow, &first]);
        assert_eq!(route.get_resume_time(now), Some(now + Duration::from_millis(200)));

        let network =
            NetworkConditions { round_trip_ms: 80.0, jitter_ms: 20.0, loss_percent: 10.0 };
        let expected = NetworkConditions { round_trip_ms: 180.0, loss_percent: 55.0, ..network };
        assert_eq!(route.add_conditions(network), expected);
    }
}
