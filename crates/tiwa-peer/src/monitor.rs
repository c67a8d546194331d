//! Enforces the traffic caps, publishes the peer's standing in the directory and serves metrics.

use std::{cell::Cell, path::Path, sync::Arc, time::Duration};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tiwa_protocol::directory::{DrainReason, EntryError, Membership, PeerClass};
use tokio::time::{Instant, sleep};

use crate::{
    PeerConfig, PeerError, ResourceUsage,
    address_monitor::AddressMonitor,
    daemon::PeerContext,
    directory_driver::DirectoryCommand,
    gauge_sampler::compute_coarse_percent,
    metrics::{format_metrics, serve_requests},
    peer_view::PeerView,
    traffic_estimate::{add_packet_overhead, compute_payload_rate, compute_unlisted_rate},
    traffic_ledger::{CHARGE_UNIT_BYTES, TrafficLedger, get_current_day},
};

/// One charge unit lasts this long at 8 Gbit/s.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// 20 s, after which a neighbour that has stopped is no longer listed as reachable.
const LINK_WARNING_CHECK_COUNT: u64 = 80;
/// Why a peer that [`crate::PeerStatus::lacks_link`] is not ready.
pub const MISSING_LINK_REASON: &str =
    "a link to another peer is closed; if that lasts, check that the peer's port is open for UDP";
/// Usage depends on clients, so a scraper must not be able to date its changes.
pub(crate) const USAGE_SAMPLE_INTERVAL: Duration = Duration::from_secs(3600);

/// Why a peer leaves without its volunteer's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DepartureCause {
    /// The peer's group revoked its credential.
    #[error("{}", EntryError::Revoked)]
    Revoked,
    /// The other groups expelled the peer's group.
    #[error("the peer's group was expelled; joining another group needs a new identity key")]
    GroupExpelled,
    /// The cap is below this many bytes, which the lowest link rate needs.
    #[error("the network's lowest link rate needs a max_monthly_traffic of at least {} GB", .0.div_ceil(bytesize::GB))]
    TrafficCapTooLow(u64),
    /// Only the reserve for handoffs is left of the cap.
    #[error("max_monthly_traffic is used up; raise it, or start the peer again on a later day")]
    TrafficCapReached,
    /// The cap is below this many Mbit/s, which the highest link rate needs.
    #[error("the network's highest link rate needs a max_bandwidth_mbit_s of at least {0}")]
    BandwidthCapTooLow(u32),
}

pub(crate) struct Monitor {
    context: Arc<PeerContext>,
    ledger: Option<TrafficLedger>,
}

impl Monitor {
    /// Fails if the traffic cap is used up, so it must precede the peer's announcement.
    pub fn new(context: Arc<PeerContext>, config_path: &Path) -> Result<Self, PeerError> {
        let config = &context.config;
        let ledger =
            config.max_monthly_traffic.map(|_| TrafficLedger::load(config_path)).transpose()?;
        let usage = ResourceUsage::new(config, ledger.as_ref(), None);
        if let Some(cap) = config.max_bandwidth_mbit_s {
            tiwa_transport::limit_process_bandwidth(compute_payload_rate(cap.get()));
        }
        if let Some(cap) = config.max_monthly_traffic {
            evaluate_cap(cap, usage, &context.view.borrow())?;
            tiwa_transport::Throttle::limit_unlisted_traffic(compute_unlisted_rate(cap));
        }
        Ok(Self { context, ledger })
    }

    /// Runs until the peer must stop without a handoff.
    pub async fn run(mut self) -> Result<(), PeerError> {
        let context = self.context.clone();
        let sample = Cell::new(self.measure_usage());
        let create_body = || {
            let status = context.status.get_status();
            let view = context.view.borrow();
            let class = view.get_class().unwrap_or(PeerClass::Leaf);
            let estimate = view.estimate_traffic().with_class(class);
            let cover_rate = estimate.compute_sent_bytes_per_s(view.directory.link_rate());
            format_metrics(&context.config, &status, (class, cover_rate), sample.get())
        };
        let serve_metrics = async {
            match context.config.metrics_address {
                Some(address) => serve_requests(address, create_body).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            result = self.run_checks(&sample) => result,
            never = serve_metrics => never,
            never = AddressMonitor::new(&context).run() => never,
        }
    }

    async fn run_checks(&mut self, sample: &Cell<ResourceUsage>) -> Result<(), PeerError> {
        let (context, mut sampled_at) = (self.context.clone(), Instant::now());
        let (mut is_leaving, mut disconnected_check_count) = (false, 0);
        loop {
            if sampled_at.elapsed() >= USAGE_SAMPLE_INTERVAL {
                sample.set(self.measure_usage());
                sampled_at = Instant::now();
            }
            let view = context.view.borrow().clone();
            publish_membership(&context);
            let is_disconnected = context.status.update_status(|status| status.lacks_link());
            disconnected_check_count =
                if is_disconnected { disconnected_check_count + 1 } else { 0 };
            if disconnected_check_count == LINK_WARNING_CHECK_COUNT
                && !context.status.watchdog.is_withdrawn()
            {
                tracing::warn!("{MISSING_LINK_REASON}");
            }
            let traffic_cause = self.check_traffic(&view, sample.get().disk_bytes)?;
            if let Some(cause) = traffic_cause.or(check_bandwidth(&context.config, &view))
                && !is_leaving
            {
                tracing::warn!(%cause, "leaving the network");
                context.status.update_status(|status| status.departure_cause = Some(cause));
                is_leaving = context.directory_commands.try_send(DirectoryCommand::Leave).is_ok();
            }
            let is_refusing = is_cap_too_low_for_relay(&context.config, &view);
            if view
                .get_peer_id()
                .is_some_and(|id| view.directory.refuses_to_relay(id) != is_refusing)
            {
                // The next check repeats a command that a full queue drops.
                let command = DirectoryCommand::SetRelayRefusal(is_refusing);
                let _ = context.directory_commands.try_send(command);
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    fn get_network_time_ms(&self) -> Option<u64> {
        self.context.status.update_status(|status| status.epoch_time_ms)
    }

    fn measure_usage(&self) -> ResourceUsage {
        let config = &self.context.config;
        let usage = ResourceUsage::new(config, self.ledger.as_ref(), self.get_network_time_ms());
        let percent =
            config.max_disk.and_then(|cap| compute_coarse_percent(usage.disk_bytes, cap.0));
        self.context.status.update_status(|status| status.gauges.disk_percent = percent);
        usage
    }

    fn check_traffic(
        &mut self,
        view: &PeerView,
        disk_bytes: u64,
    ) -> Result<Option<DepartureCause>, PeerError> {
        let network_time_ms = self.get_network_time_ms();
        let (Some(cap), Some(ledger)) = (self.context.config.max_monthly_traffic, &mut self.ledger)
        else {
            return Ok(None);
        };
        let process_bytes = add_packet_overhead(tiwa_transport::get_transferred_bytes());
        // A full disk must not stop the peer.
        if let Err(error) = ledger.charge_traffic(process_bytes, get_current_day(network_time_ms)) {
            tracing::warn!(%error, "the traffic count is kept only in memory");
        }
        let used_bytes = ledger.sum_monthly_bytes(network_time_ms);
        let usage = ResourceUsage { disk_bytes, monthly_traffic_bytes: Some(used_bytes) };
        evaluate_cap(cap, usage, view)
    }
}

/// Returns a cause to leave in order, or an error if even the reserve for that is used up.
fn evaluate_cap(
    cap: ByteSize,
    usage: ResourceUsage,
    view: &PeerView,
) -> Result<Option<DepartureCause>, PeerError> {
    let min_cap = view.estimate_traffic().compute_min_traffic_cap();
    if usage.monthly_traffic_bytes > Some(cap.as_u64().saturating_sub(CHARGE_UNIT_BYTES)) {
        Err(PeerError::Departed(DepartureCause::TrafficCapReached))
    } else if view.get_peer_id().is_none() {
        // The directory may be out of date, and no departure can start before the announcement.
        Ok(None)
    } else if cap < min_cap {
        Ok(Some(DepartureCause::TrafficCapTooLow(min_cap.as_u64())))
    } else {
        Ok(is_cap_reached(cap, usage, view).then_some(DepartureCause::TrafficCapReached))
    }
}

fn check_bandwidth(config: &PeerConfig, view: &PeerView) -> Option<DepartureCause> {
    // Until the peer is listed, its directory may be out of date.
    view.get_peer_id()?;
    let min_cap = view.estimate_traffic().compute_min_bandwidth_cap();
    (config.max_bandwidth_mbit_s?.get() < min_cap)
        .then_some(DepartureCause::BandwidthCapTooLow(min_cap))
}

fn is_cap_reached(cap: ByteSize, usage: ResourceUsage, view: &PeerView) -> bool {
    let remaining_bytes = cap.as_u64().saturating_sub(usage.monthly_traffic_bytes.unwrap_or(0));
    remaining_bytes < view.estimate_traffic().compute_departure_reserve(usage.disk_bytes)
}

fn is_cap_too_low_for_relay(config: &PeerConfig, view: &PeerView) -> bool {
    let relay = view.estimate_traffic().with_class(PeerClass::Relay);
    config.max_bandwidth_mbit_s.is_some_and(|cap| cap.get() < relay.compute_min_bandwidth_cap())
        || config.max_monthly_traffic.is_some_and(|cap| cap < relay.compute_min_traffic_cap())
}

/// Copies the peer's standing into its status, and returns why it leaves, unless it was asked to.
pub(crate) fn publish_membership(context: &PeerContext) -> Option<DepartureCause> {
    let PeerView { directory, membership, .. } = context.view.borrow().clone();
    let listing = directory.find_known_peer(&context.identity_key.verifying_key());
    let is_draining = listing.is_some_and(|(_, peer)| peer.drain == Some(DrainReason::Departure));
    let is_leaving = is_draining || membership == Membership::Departed;
    let cause = listing.filter(|_| is_leaving).and_then(|(_, peer)| {
        if directory.is_revoked(peer.group, peer.identity_key) {
            return Some(DepartureCause::Revoked);
        }
        let group = directory.groups().get(usize::from(peer.group.0))?;
        (group.quota == 0).then_some(DepartureCause::GroupExpelled)
    });
    context.status.update_status(|status| {
        status.seat_count = listing.map_or(0, |(peer_id, _)| directory.get_seat_count(peer_id));
        status.is_leaving = is_leaving;
        status.refusal = match membership {
            Membership::Refused(error) => Some(error.to_string()),
            _ => None,
        };
        status.departure_cause = cause.or(status.departure_cause);
        status.departure_cause
    })
}

#[cfg(test)]
mod tests {
    use tiwa_protocol::directory::{LinkRate, PeerId, generate_local_network};

    use super::*;

    #[test]
    fn peer_leaves_in_order_before_the_cap_and_stops_at_it() {
        let link_rate = LinkRate::default();
        let addresses = ["192.0.2.1:7400".parse().unwrap(); 12];
        let network = generate_local_network(&addresses, link_rate, &mut rand::rng());
        let identity_key = network.genesis.genesis.peers[5].identity_key;
        let directory = Arc::new(network.genesis.verify().unwrap());
        let mut view = PeerView::from_genesis(directory, identity_key);
        view.membership = Membership::Announced { peer_id: PeerId(5), incarnation: 1 };
        let ByteSize(cap) = view.estimate_traffic().compute_min_traffic_cap();
        let evaluate = |cap, used_bytes, disk_bytes| {
            let usage = ResourceUsage { disk_bytes, monthly_traffic_bytes: Some(used_bytes) };
            evaluate_cap(ByteSize(cap), usage, &view).map_err(drop)
        };
        let ByteSize(month_bytes) = view.estimate_traffic().compute_monthly_traffic(link_rate);
        let reached = Ok(Some(DepartureCause::TrafficCapReached));
        assert_eq!(evaluate(cap, month_bytes, 0), Ok(None));
        assert_eq!(evaluate(cap - 1, 0, 0), Ok(Some(DepartureCause::TrafficCapTooLow(cap))));
        assert_eq!(evaluate(cap, month_bytes, cap - month_bytes), reached);
        assert_eq!(evaluate(cap, cap - CHARGE_UNIT_BYTES, 0), reached);
        assert_eq!(evaluate(cap, cap - 1, 0), Err(()));
    }
}
