//! Keeps open the padded and entry links that the directory assigns to this peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::{
    directory::{PeerInfo, Role},
    link::{LinkId, LinkPurpose},
    overlay::AssignedLink,
    time::MonotonicTime,
};
use tiwa_transport::{CloseReason, QuicEndpoint};

use crate::peer_view::PeerView;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// Lets a congested path drain, and clients choose other links. The delay doubles with each such close,
/// and has up to half as much again as jitter, so that the links of one path do not return together.
const MIN_HEAVY_LOSS_DELAY: Duration = Duration::from_secs(5);
const MAX_HEAVY_LOSS_DELAY: Duration = Duration::from_secs(40);
/// A connection that has lasted this long resets both delays.
const STABLE_DURATION: Duration = Duration::from_secs(60);
/// How long a link stays open after the directory stops assigning it.
const LINGER_DURATION: Duration = Duration::from_secs(60);
/// The same if either end is slow or stalled. No new circuit uses it, and its frames add to the fault.
const SLOW_LINGER_DURATION: Duration = Duration::from_secs(4);

/// Which connection serves which assignment.
#[derive(Default)]
pub struct PeerLinks {
    /// Each with the time at which the directory last assigned it.
    open_links: BTreeMap<LinkId, (AssignedLink, MonotonicTime)>,
    dialers: BTreeMap<AssignedLink, Dialer>,
}

struct Dialer {
    /// The connection that is opening or open.
    link_id: Option<LinkId>,
    connect_at: MonotonicTime,
    reconnect_delay: Duration,
    heavy_loss_delay: Duration,
}

impl PeerLinks {
    pub fn iter_open_links(&self) -> impl Iterator<Item = (LinkId, AssignedLink)> {
        self.open_links.iter().map(|(&link_id, &(assignment, _))| (link_id, assignment))
    }

    pub fn get_assignment(&self, link_id: LinkId) -> Option<AssignedLink> {
        Some(self.open_links.get(&link_id)?.0)
    }

    /// Returns the assignment of a connection that this peer has started.
    pub fn find_dialed_assignment(&self, link_id: LinkId) -> Option<AssignedLink> {
        let mut dialers = self.dialers.iter();
        dialers.find(|(_, dialer)| dialer.link_id == Some(link_id)).map(|(&link, _)| link)
    }

    /// Records an open link, and returns the one that it replaces, so that a peer that reconnects
    /// cannot accumulate links.
    pub fn add_link(
        &mut self,
        link_id: LinkId,
        assignment: AssignedLink,
        now: MonotonicTime,
    ) -> Option<LinkId> {
        let earlier = self.iter_open_links().find(|&(_, other)| other == assignment);
        self.open_links.insert(link_id, (assignment, now));
        earlier.map(|(earlier_id, _)| earlier_id)
    }

    /// Forgets a connection and schedules its successor. Returns its assignment if it was open.
    pub fn remove_link(
        &mut self,
        link_id: LinkId,
        has_heavy_loss: bool,
        now: MonotonicTime,
    ) -> Option<AssignedLink> {
        if let Some(dialer) = self.dialers.values_mut().find(|it| it.link_id == Some(link_id)) {
            dialer.schedule_retry(has_heavy_loss, now);
        }
        self.open_links.remove(&link_id).map(|(assignment, _)| assignment)
    }

    /// Starts the connections that are due.
    pub fn dial_links(&mut self, endpoint: &mut QuicEndpoint, view: &PeerView, now: MonotonicTime) {
        for (assignment, dialer) in &mut self.dialers {
            if dialer.link_id.is_none()
                && now >= dialer.connect_at
                && let Some(remote) = view.directory.get_peer(assignment.remote_id)
            {
                match endpoint.connect(remote.address, remote.identity_key, assignment.purpose, now)
                {
                    Ok(link_id) => dialer.link_id = Some(link_id),
                    Err(_) => dialer.schedule_retry(false, now),
                }
            }
        }
    }

    /// Follows the assignments of `view`, and returns the open links that must close. A peer that
    /// `is_withdrawn` has none.
    pub fn reconcile_links(
        &mut self,
        endpoint: &mut QuicEndpoint,
        view: &PeerView,
        is_withdrawn: bool,
        now: MonotonicTime,
    ) -> Vec<LinkId> {
        let is_assigned = |link: &AssignedLink| !is_withdrawn && view.links.contains(link);
        // A lingering link keeps its dialer, in case the directory assigns it again.
        self.dialers.retain(|assignment, dialer| {
            let is_open = dialer.link_id.is_some_and(|id| self.open_links.contains_key(&id));
            let is_needed = is_open || is_assigned(assignment);
            if let Some(link_id) = dialer.link_id.filter(|_| !is_needed) {
                endpoint.close_link(link_id, CloseReason::Unassigned, now);
            }
            is_needed
        });
        for &assignment in view.links.iter().filter(|it| it.is_outgoing && !is_withdrawn) {
            self.dialers.entry(assignment).or_insert(Dialer::new(now));
        }
        let mut expired_ids = Vec::new();
        for (&link_id, (assignment, last_assigned_at)) in &mut self.open_links {
            // No peer both serves clients and relays, so the links of a former role do not linger.
            let is_of_former_role = (view.get_role())
                .is_some_and(|role| (role == Role::Guard) != is_guard_link(*assignment));
            let ends = view.get_peer_id().into_iter().chain([assignment.remote_id]);
            let has_slow_end =
                ends.flat_map(|id| view.directory.get_peer(id)).any(PeerInfo::is_slow);
            let linger_duration = if has_slow_end { SLOW_LINGER_DURATION } else { LINGER_DURATION };
            if is_assigned(assignment) {
                *last_assigned_at = now;
            } else if is_withdrawn
                || is_of_former_role
                || now >= *last_assigned_at + linger_duration
            {
                expired_ids.push(link_id);
            }
        }
        expired_ids
    }

    /// Whether every assigned link to a reachable peer is open.
    pub fn is_connected(&self, view: &PeerView) -> bool {
        let open_links: BTreeSet<_> = self.iter_open_links().map(|(_, link)| link).collect();
        view.links.iter().all(|link| {
            open_links.contains(link)
                || !view.directory.get_peer(link.remote_id).is_some_and(PeerInfo::is_reachable)
        })
    }
}

impl Dialer {
    fn new(now: MonotonicTime) -> Self {
        Self {
            link_id: None,
            connect_at: now,
            reconnect_delay: MIN_RECONNECT_DELAY,
            heavy_loss_delay: MIN_HEAVY_LOSS_DELAY,
        }
    }

    fn schedule_retry(&mut self, has_heavy_loss: bool, now: MonotonicTime) {
        if now >= self.connect_at + STABLE_DURATION {
            *self = Self::new(now);
        }
        self.link_id = None;
        if has_heavy_loss {
            self.connect_at = now + self.heavy_loss_delay.mul_f64(rand::random_range(1.0..1.5));
            self.heavy_loss_delay = (2 * self.heavy_loss_delay).min(MAX_HEAVY_LOSS_DELAY);
        } else {
            self.connect_at = now + self.reconnect_delay;
            self.reconnect_delay = (2 * self.reconnect_delay).min(MAX_RECONNECT_DELAY);
        }
    }
}

/// Whether this peer is the guard of the link.
pub fn is_guard_link(link: AssignedLink) -> bool {
    link.is_outgoing && link.purpose == LinkPurpose::Entry
}

/// Returns the assignment that allows the holder of `remote_key` to open a link for `purpose`.
pub fn find_incoming_assignment(
    view: &PeerView,
    remote_key: &VerifyingKey,
    purpose: LinkPurpose,
) -> Option<AssignedLink> {
    let (remote_id, _) = view.directory.find_peer(remote_key)?;
    Some(AssignedLink { remote_id, purpose, is_outgoing: false })
        .filter(|assignment| view.links.contains(assignment))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_after_heavy_loss_doubles_until_a_connection_lasts() {
        let mut dialer = Dialer::new(MonotonicTime::default());
        for (lifetime_s, min_delay_s) in [(20, 5), (20, 10), (20, 20), (20, 40), (20, 40), (60, 5)]
        {
            let now = dialer.connect_at + Duration::from_secs(lifetime_s);
            dialer.schedule_retry(true, now);
            let min_delay = Duration::from_secs(min_delay_s);
            assert!(
                (min_delay..=min_delay * 3 / 2).contains(&dialer.connect_at.duration_since(now))
            );
        }
    }
}
