//! Every peer's side of failure detection: it watches its neighbours and answers seal demands.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{DirectoryAction, Message, context::Context, detector::MAX_FINDINGS_PER_REPORT};
use crate::{
    directory::{Finding, PeerId, PeerInfo},
    placement::ConfigurationId,
    time::MonotonicTime,
};

/// A quiet neighbour is probed, so an unpadded link needs no keep-alive of its own.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Probes are counted, not timed, so that a pause of this peer accuses no neighbour.
const MAX_UNANSWERED_PROBES: u32 = 4;
/// The driver cannot answer a demand before its peer is announced, or while its queue is full.
const SEAL_DEMAND_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MISSING_SEAL_LIFETIME: Duration = Duration::from_secs(2);
/// A verdict takes fewer reports than this. Later contacts get 4 times as many.
const REPORTS_TO_FIRST_CONTACTS: u32 = 12;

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
    /// The time of the observation, and at most one finding for each seat in the shard table.
    pub missing_seals: (MonotonicTime, BTreeSet<Finding>),
    /// At most one for each seat of this peer.
    seal_demands: BTreeMap<ConfigurationId, SealDemand>,
    /// The number of reports since the last tick without a finding.
    report_count: u32,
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

    pub fn handle_tick(&mut self, context: &mut Context) {
        let Some(own_id) = context.get_own_peer_id() else { return };
        let directory = context.directory.clone();
        let mut findings = Vec::new();
        for (&peer_id, neighbour) in &mut self.neighbours {
            if !directory.get_peer(peer_id).is_some_and(PeerInfo::is_reachable) {
                neighbour.probe_count = 0;
            } else if context.now >= neighbour.last_received_at + PROBE_TIMEOUT {
                context.send_to_peers([peer_id], Message::Probe);
                if neighbour.probe_count < MAX_UNANSWERED_PROBES {
                    neighbour.probe_count += 1;
                } else {
                    findings.push(Finding::Silent(peer_id));
                }
            }
        }
        let has_effect =
            |finding: &Finding| context.next_epoch.evaluate_finding(*finding).is_some();
        self.seal_demands.retain(|&configuration, _| directory.is_member(own_id, configuration));
        let is_core_link = |&id: &PeerId| directory.list_core_neighbors(id).contains(&own_id);
        let slow_relays = self.slow_peers.iter().copied().filter(is_core_link);
        findings.extend(slow_relays.map(Finding::Slow).filter(has_effect));
        let (observed_at, missing_seals) = &self.missing_seals;
        if context.now < *observed_at + MISSING_SEAL_LIFETIME {
            findings.extend(missing_seals.iter().copied().filter(has_effect));
        }
        findings.truncate(MAX_FINDINGS_PER_REPORT);
        self.send_report(context, findings);
    }

    /// Only silence is relayed, because an authority can confirm no other finding by itself.
    fn send_report(&mut self, context: &mut Context, findings: Vec<Finding>) {
        if findings.is_empty() {
            self.report_count = 0;
        } else if findings.iter().all(|finding| matches!(finding, Finding::Silent(_))) {
            let period_count = self.report_count / REPORTS_TO_FIRST_CONTACTS;
            let attempt_index = period_count.div_ceil(4);
            self.report_count = self.report_count.saturating_add(1);
            context.send_to_contacts(attempt_index, Message::Report(findings));
        } else {
            context.send_to_authorities(Message::Report(findings));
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
