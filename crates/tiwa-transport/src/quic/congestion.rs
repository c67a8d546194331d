//! Congestion control for entry and client links: additive increase and multiplicative decrease, in which a loss
//! counts only if losses are frequent.
//!
//! quinn's CUBIC treats random loss as congestion. Its BBR never leaves start-up on a link that
//! sends less than the path could carry, so its window grows without limit.
//!
//! A peer's link only reports the window as a metric, which limits the unacknowledged bytes of its streams.
//! quinn itself gets an unlimited one, so that it neither paces a link by timers nor delays a frame.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory, ControllerMetrics},
};

/// Also the initial window. The link rate and the guard's window bound what a link offers.
const MAX_WINDOW_BYTES: u64 = 1 << 20;
/// quinn paces 1.25 windows a round trip. At 100 ms that is 50 Mbit/s, or 14 ms for a typical read.
const INITIAL_CLIENT_WINDOW_BYTES: u64 = 512 << 10;
/// Only loss shrinks a client link's window below this, since a busy CPU also looks like a queue. The
/// link regains it after [`RESTART_DELAY`] with spare capacity, because it may send too little to grow by
/// acknowledgements.
const RESTART_WINDOW_BYTES: u64 = 128 << 10;
const RESTART_DELAY: Duration = Duration::from_secs(3);
/// A client link whose first round trip is longer is probably thin, and starts with [`RESTART_WINDOW_BYTES`].
const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// A queue this long counts as congestion on a client's link, whose router may buffer seconds.
const MAX_CLIENT_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// quinn paces no window above `u32::MAX`.
const UNLIMITED_WINDOW_BYTES: u64 = 1 << 33;
const PACKET_BYTES: u64 = 1452;
/// In packets of the path's MTU.
const MIN_WINDOW_PACKETS: u64 = 4;
const DECREASE_PERCENT: u64 = 70;
/// A round trip that is this much above the minimum shows a queue, which slows the growth. It does not
/// make a loss count, because a busy CPU also lengthens the round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The minimum covers the last two periods of this length, so it follows a change of route.
const MINIMUM_PERIOD: Duration = Duration::from_secs(10);
/// Without a queue, the window grows by one part in this many each round trip.
const GROWTH_DIVISOR: u64 = 4;
/// Losses are frequent once they exceed one byte in this many by [`MAX_EXCESS_LOSS_PACKETS`].
const BYTES_PER_TOLERATED_LOSS: u64 = 10;
const MAX_EXCESS_LOSS_PACKETS: u64 = 10;

#[derive(Clone)]
pub struct LossTolerantController {
    is_client_link: bool,
    window_bytes: u64,
    /// The path's MTU, and at least [`PACKET_BYTES`].
    packet_bytes: u64,
    in_flight_bytes: u64,
    has_queue: bool,
    /// Of the current period and the previous one.
    min_round_trips: [Duration; 2],
    period_end: Option<Instant>,
    excess_loss_bytes: u64,
    decreased_at: Option<Instant>,
    /// The latest decrease, or the latest time after it at which the window limited the link.
    limited_at: Option<Instant>,
}

impl LossTolerantController {
    pub fn new() -> Self {
        Self {
            is_client_link: false,
            window_bytes: MAX_WINDOW_BYTES,
            packet_bytes: PACKET_BYTES,
            in_flight_bytes: 0,
            has_queue: false,
            min_round_trips: [Duration::MAX; 2],
            period_end: None,
            excess_loss_bytes: 0,
            decreased_at: None,
            limited_at: None,
        }
    }

    /// Creates a controller whose window quinn enforces and paces.
    pub fn for_client_link() -> Self {
        Self { is_client_link: true, window_bytes: INITIAL_CLIENT_WINDOW_BYTES, ..Self::new() }
    }

    fn handle_acknowledgement(&mut self, byte_count: u64, round_trip: Duration, now: Instant) {
        if self.is_client_link && self.period_end.is_none() && round_trip > MAX_FAST_ROUND_TRIP {
            self.window_bytes = self.window_bytes.min(RESTART_WINDOW_BYTES);
        }
        if self.period_end <= Some(now) {
            self.period_end = Some(now + MINIMUM_PERIOD);
            self.min_round_trips = [round_trip, self.min_round_trips[0]];
        }
        let [current, previous] = &mut self.min_round_trips;
        *current = round_trip.min(*current);
        self.has_queue = round_trip > (*current).min(*previous) + MAX_QUEUE_DELAY;
        self.excess_loss_bytes =
            self.excess_loss_bytes.saturating_sub(byte_count / BYTES_PER_TOLERATED_LOSS);
        let increase = match self.has_queue || self.has_frequent_loss() {
            true => byte_count * self.packet_bytes / self.window_bytes,
            false => byte_count / GROWTH_DIVISOR,
        };
        self.window_bytes = (self.window_bytes + increase).min(MAX_WINDOW_BYTES);
    }

    /// Shrinks the window, unless it has shrunk since the packet that was `sent_at`.
    fn decrease_window(&mut self, lost_bytes: u64, sent_at: Instant, now: Instant) {
        if self.decreased_at < Some(sent_at) {
            let used_bytes = self.window_bytes.min(self.in_flight_bytes + lost_bytes);
            let min_bytes = match lost_bytes {
                0 if self.is_client_link => RESTART_WINDOW_BYTES.min(self.window_bytes),
                _ => MIN_WINDOW_PACKETS * self.packet_bytes,
            };
            self.window_bytes = (used_bytes * DECREASE_PERCENT / 100).max(min_bytes);
            (self.decreased_at, self.limited_at) = (Some(now), Some(now));
        }
    }

    fn has_frequent_loss(&self) -> bool {
        self.excess_loss_bytes > MAX_EXCESS_LOSS_PACKETS * self.packet_bytes
    }
}

impl Controller for LossTolerantController {
    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        byte_count: u64,
        _: bool,
        rtt: &RttEstimator,
    ) {
        self.handle_acknowledgement(byte_count, rtt.get(), now);
        if !self.is_client_link {
            return;
        }
        if rtt.get() > self.min_round_trips[0].min(self.min_round_trips[1]) + MAX_CLIENT_QUEUE_DELAY
        {
            self.decrease_window(0, sent_at, now);
        }
    }

    fn on_sent(&mut self, now: Instant, _: u64, _: u64) {
        if self.is_client_link && self.limited_at.is_some_and(|time| now >= time + RESTART_DELAY) {
            self.window_bytes = self.window_bytes.max(RESTART_WINDOW_BYTES);
        }
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight_bytes: u64,
        is_app_limited: bool,
        _: Option<u64>,
    ) {
        if !is_app_limited {
            self.limited_at = self.limited_at.and(Some(now));
        }
        self.in_flight_bytes = in_flight_bytes;
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.excess_loss_bytes = (self.excess_loss_bytes + lost_bytes)
            .min(2 * MAX_EXCESS_LOSS_PACKETS * self.packet_bytes);
        // An event without loss is a router's explicit notification.
        let is_congested = self.has_frequent_loss() || is_persistent || lost_bytes == 0;
        if is_congested {
            self.decrease_window(lost_bytes, sent_at, now);
        }
    }

    fn on_mtu_update(&mut self, mtu_bytes: u16) {
        self.packet_bytes = PACKET_BYTES.max(mtu_bytes.into());
        self.window_bytes = self.window_bytes.max(MIN_WINDOW_PACKETS * self.packet_bytes);
    }

    fn window(&self) -> u64 {
        if self.is_client_link { self.window_bytes } else { UNLIMITED_WINDOW_BYTES }
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window_bytes;
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for LossTolerantController {
    fn build(self: Arc<Self>, _: Instant, mtu_bytes: u16) -> Box<dyn Controller> {
        let mut controller = self.clone_box();
        controller.on_mtu_update(mtu_bytes);
        controller
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longer_route_stops_counting_as_a_queue() {
        let (mut controller, start) = (LossTolerantController::new(), Instant::now());
        for (time_s, round_trip_ms, has_queue) in
            [(0, 10, false), (11, 200, true), (22, 200, false)]
        {
            controller.handle_acknowledgement(
                PACKET_BYTES,
                Duration::from_millis(round_trip_ms),
                start + Duration::from_secs(time_s),
            );
            assert_eq!(controller.has_queue, has_queue);
        }
    }

    #[test]
    fn loss_shrinks_the_window_only_if_it_is_frequent() {
        for (packets_per_loss, queue_delay_ms, is_congested) in
            [(50, 20, false), (20, 100, false), (4, 0, true)]
        {
            let (mut controller, start) = (LossTolerantController::new(), Instant::now());
            for index in 0..2000 {
                let now = start + Duration::from_millis(5 * index);
                let round_trip = Duration::from_millis(80 + queue_delay_ms * index.min(1));
                controller.handle_acknowledgement(PACKET_BYTES, round_trip, now);
                controller.on_end_acks(now, 25_000, true, None);
                if index % packets_per_loss == 0 {
                    controller.on_congestion_event(
                        now + Duration::from_millis(80),
                        now,
                        false,
                        PACKET_BYTES,
                    );
                }
            }
            let expected =
                if is_congested { 0..=25_000 } else { MAX_WINDOW_BYTES..=MAX_WINDOW_BYTES };
            assert!(
                expected.contains(&controller.metrics().congestion_window),
                "{}",
                controller.metrics().congestion_window
            );
        }
    }

    #[test]
    fn two_lost_jumbo_packets_are_not_frequent_loss() {
        let start = Instant::now();
        let mut controller = Arc::new(LossTolerantController::new()).build(start, 8952);
        controller.on_congestion_event(start, start, false, 2 * 8952);
        assert_eq!(controller.metrics().congestion_window, MAX_WINDOW_BYTES);
    }

    #[test]
    fn client_window_keeps_a_typical_read_through_delay_and_regains_it_after_loss() {
        let (mut controller, start) = (LossTolerantController::for_client_link(), Instant::now());
        controller.decrease_window(0, start, start);
        assert_eq!(controller.window(), RESTART_WINDOW_BYTES);
        let later = start + Duration::from_secs(1);
        controller.on_congestion_event(later, later, false, 20_000);
        controller.on_sent(later, 1, 0);
        assert_eq!(controller.window(), 14_000);
        controller.on_sent(later + RESTART_DELAY, 1, 1);
        assert_eq!(controller.window(), RESTART_WINDOW_BYTES);
    }

    #[test]
    fn thin_client_link_starts_with_a_small_window_and_keeps_a_lower_one_while_it_is_full() {
        let (mut controller, start) = (LossTolerantController::for_client_link(), Instant::now());
        controller.handle_acknowledgement(0, Duration::from_millis(600), start);
        assert_eq!(controller.window(), RESTART_WINDOW_BYTES);
        controller.on_congestion_event(start, start, false, 20_000);
        controller.on_end_acks(start + RESTART_DELAY, 14_000, false, None);
        let windows = [1, 2].map(|factor| {
            controller.on_sent(start + RESTART_DELAY * factor, 1, 0);
            controller.window()
        });
        assert_eq!(windows, [14_000, RESTART_WINDOW_BYTES]);
    }

    #[test]
    fn minimum_window_follows_the_mtu() {
        let start = Instant::now();
        let mut controller = Arc::new(LossTolerantController::new()).build(start, 8952);
        controller.on_congestion_event(start, start, true, 1);
        assert_eq!(controller.metrics().congestion_window, 4 * 8952);
        controller.on_mtu_update(1200);
        let later = start + Duration::from_secs(1);
        controller.on_congestion_event(later, later, true, 1);
        assert_eq!(controller.metrics().congestion_window, 4 * PACKET_BYTES);
        controller.on_mtu_update(8952);
        assert_eq!(controller.metrics().congestion_window, 4 * 8952);
    }
}
