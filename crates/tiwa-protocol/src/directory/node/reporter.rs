//! Every peer's side of failure detection: it watches its neighbours and answers seal demands.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    DirectoryAction, Message,
    context::Context,
    detector::MAX_FINDINGS_PER_REPORT,
    report_pacer::{Audience, ReportPacer},
};
use crate::{
    directory::{Finding, PeerId, PeerInfo},
    placement::ConfigurationId,
    time::MonotonicTime,
};

/// A quiet neighbour is probed, so an unpadded link needs no keep-alive of its own.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// With a large core, a leaf or a guard waits this long for a relay that the core watches well enough.
/// Over a hundred of them would otherwise connect to the authorities for each failed relay.
const WATCHED_RELAY_TIMEOUT: Duration = Duration::from_secs(10);
/// The groups among a relay's linked relays that leave 3 if those of 2 fail.
const MIN_WATCHING_GROUPS: usize = 5;
/// With a large core, a seal must be missing for this long. A report opens 13 connections, and on a
/// congested network most handoffs lack a seal for a while.
const SEAL_REPORT_DELAY: Duration = Duration::from_secs(6);
/// Probes are counted, not timed, so that a pause of this peer accuses no neighbour.
const MAX_UNANSWERED_PROBES: u32 = 4;
/// The driver cannot answer a demand before its peer is announced, or while its queue is full.
const SEAL_DEMAND_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MISSING_SEAL_LIFETIME: Duration = Duration::from_secs(2);
/// A verdict takes fewer ticks than this. Later contacts get 4 times as many.
const REPORTS_TO_FIRST_CONTACTS: u32 = 12;
/// Under the idle timeout of a connection, whose handshake would delay a report by 3 round trips.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);

struct Neighbour {
    last_received_at: MonotonicTime,
    probe_count: u32,
}

#[derive(Default)]
struct SealDemand {
    authorities: BTreeSet<PeerId>,
    retry_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Reporter {
    neighbours: BTreeMap<PeerId, Neighbour>,
    pub slow_peers: Vec<PeerId>,
    stalled_peers: Vec<PeerId>,
    /// The neighbours that had left their probes unanswered at the last tick.
    silent_peers: Vec<PeerId>,
    /// When a relay next opens or refreshes its connections to the authorities.
    keep_alive_at: MonotonicTime,
    /// At most one finding for each seat in the shard table, with the time of its first observation.
    missing_seals: BTreeMap<Finding, MonotonicTime>,
    seals_observed_at: MonotonicTime,
    /// At most one for each seat of this peer.
    seal_demands: BTreeMap<ConfigurationId, SealDemand>,
    /// The number of ticks since the last one without a finding.
    report_count: u32,
    pacer: ReportPacer,
}

/// Whether this peer is no relay, and the linked relays of `peer_id` suffice to report its silence.
fn is_left_to_core(context: &Context, peer_id: PeerId) -> bool {
    let directory = &context.directory;
    directory.has_large_core() && !context.is_relay() && {
        let relays = directory.list_core_neighbors(peer_id).into_iter();
        let relays = relays.filter_map(|id| directory.get_peer(id)).filter(|it| it.is_reachable());
        BTreeSet::from_iter(relays.map(|relay| relay.group)).len() >= MIN_WATCHING_GROUPS
    }
}

impl Reporter {
    pub fn get_neighbours(&self) -> Vec<PeerId> {
        self.neighbours.keys().copied().collect()
    }

    pub fn set_neighbours(&mut self, peer_ids: BTreeSet<PeerId>, now: MonotonicTime) {
        self.neighbours.retain(|peer_id, _| peer_ids.contains(peer_id));
        for peer_id in peer_ids {
            self.neighbours
                .entry(peer_id)
                .or_insert(Neighbour { last_received_at: now, probe_count: 0 });
        }
    }

    /// Returns whether `received_at` is new evidence that a neighbour is alive.
    pub fn handle_bytes_received(&mut self, peer_id: PeerId, received_at: MonotonicTime) -> bool {
        match self.neighbours.get_mut(&peer_id) {
            Some(neighbour) if received_at > neighbour.last_received_at => {
                *neighbour = Neighbour { last_received_at: received_at, probe_count: 0 };
                true
            }
            _ => false,
        }
    }

    pub fn set_missing_seals(
        &mut self,
        findings: impl Iterator<Item = Finding>,
        observed_at: MonotonicTime,
    ) {
        let get_first_time =
            |finding| self.missing_seals.get(&finding).copied().unwrap_or(observed_at);
        self.missing_seals = findings.map(|finding| (finding, get_first_time(finding))).collect();
        self.seals_observed_at = observed_at;
    }

    /// Reports a new stall at once, since circuits are lost until the verdict.
    pub fn set_stalled_peers(&mut self, context: &mut Context, peer_ids: Vec<PeerId>) {
        let has_new_peer = peer_ids.iter().any(|id| !self.stalled_peers.contains(id));
        self.stalled_peers = peer_ids;
        if has_new_peer {
            self.send_report(context);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let Some(own_id) = context.get_own_peer_id() else { return };
        let directory = context.directory.clone();
        self.silent_peers.clear();
        for (&peer_id, neighbour) in &mut self.neighbours {
            if !directory.get_peer(peer_id).is_some_and(PeerInfo::is_reachable) {
                neighbour.probe_count = 0;
            } else if context.now >= neighbour.last_received_at + PROBE_TIMEOUT
                && (context.now >= neighbour.last_received_at + WATCHED_RELAY_TIMEOUT
                    || !is_left_to_core(context, peer_id))
            {
                context.send_to_peers([peer_id], Message::Probe);
                if neighbour.probe_count < MAX_UNANSWERED_PROBES {
                    neighbour.probe_count += 1;
                } else {
                    self.silent_peers.push(peer_id);
                }
            }
        }
        self.seal_demands.retain(|&configuration, _| directory.is_member(own_id, configuration));
        if context.now >= self.keep_alive_at && context.is_relay() {
            self.keep_alive_at = context.now + KEEP_ALIVE_INTERVAL;
            context.send_to_authorities(Message::Status);
        }
        self.send_report(context);
    }

    fn list_findings(&self, context: &Context, own_id: PeerId) -> Vec<Finding> {
        let has_effect =
            |finding: &Finding| context.next_epoch.evaluate_finding(*finding).is_some();
        let is_monitored =
            |id: &PeerId| context.directory.list_monitoring_relays(*id).contains(&own_id);
        let stalls = self.stalled_peers.iter().copied().filter(is_monitored).map(Finding::Stalled);
        let delays = self.slow_peers.iter().copied().filter(is_monitored).map(Finding::Slow);
        let has_delay = !self.missing_seals.is_empty() && context.directory.has_large_core();
        let delay = if has_delay { SEAL_REPORT_DELAY } else { Duration::ZERO };
        let seals = self.missing_seals.iter().filter(|&(_, &first_observed_at)| {
            context.now < self.seals_observed_at + MISSING_SEAL_LIFETIME
                && self.seals_observed_at >= first_observed_at + delay
        });
        let others = stalls.chain(delays).chain(seals.map(|(&it, _)| it)).filter(has_effect);
        let silences = self.silent_peers.iter().copied().map(Finding::Silent);
        silences.chain(others).take(MAX_FINDINGS_PER_REPORT).collect()
    }

    fn send_report(&mut self, context: &mut Context) {
        let Some(own_id) = context.get_own_peer_id() else { return };
        // No verdict can follow, and the authorities need their links for consensus.
        let is_pointless = context.is_relaying_required() && context.is_log_stalled();
        let findings = if is_pointless { Vec::new() } else { self.list_findings(context, own_id) };
        self.report_count =
            if findings.is_empty() { 0 } else { self.report_count.saturating_add(1) };
        let attempt_index =
            (self.report_count.saturating_sub(1) / REPORTS_TO_FIRST_CONTACTS).div_ceil(4);
        match self.pacer.select_audience(context, &findings, attempt_index) {
            Some(Audience::Contacts) => {
                context.send_to_contacts(attempt_index, Message::Report(findings))
            }
            Some(Audience::Authorities) => context.send_to_authorities(Message::Report(findings)),
            None => {}
        }
    }

    /// Sealing stops service, so a demand counts only once an honest authority has made it.
    pub fn handle_seal_demand(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        configuration: ConfigurationId,
    ) {
        let directory = context.directory.clone();
        if !directory.get_authorities().contains(sender)
            || !context.get_own_peer_id().is_some_and(|id| directory.is_member(id, configuration))
        {
            return;
        }
        let demand = self.seal_demands.entry(configuration).or_default();
        demand.authorities.insert(sender);
        if context.now >= demand.retry_at
            && demand.authorities.len() >= directory.get_authorities().get_honest_threshold()
        {
            demand.retry_at = context.now + SEAL_DEMAND_RETRY_INTERVAL;
            context.actions.push_back(DirectoryAction::SealDemanded(configuration));
        }
    }
}
