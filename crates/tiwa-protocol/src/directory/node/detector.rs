//! An authority's side of failure detection: it counts reports, probes, and attests.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Message,
    context::Context,
    leaf_probes::LeafProbes,
    rate_votes::RateVotes,
    silence_lists::SilenceLists,
    suspects::{RelayedSuspects, SuspectList, relay_suspects},
};
use crate::{
    directory::{Attestation, Directory, Finding, GroupId, PeerId, PeerStatus, Verdict},
    placement::{Configuration, ConfigurationId, compute_target_configuration},
    time::MonotonicTime,
};

pub(super) const MAX_FINDINGS_PER_REPORT: usize = 192;

/// More than the 2 groups that may collude.
pub(super) const MIN_REPORTING_GROUPS: usize = 3;
/// The authorities demand a seal that this many members of one committee lack.
pub const SEAL_DEMAND_REPORTER_COUNT: usize = 3;
/// A demand times out only while this many members, and so an honest one, lack the seal.
pub const SEAL_VERDICT_REPORTER_COUNT: usize = 5;
/// Probes are counted, not timed, so that a pause of this authority accuses no peer.
const SILENCE_PROBE_COUNT: u32 = 6;
/// For a peer that has recently returned from silence. It has probably stalled again, and each
/// verdict would move more of its seats.
const REPEATED_SILENCE_PROBE_COUNT: u32 = 24;
/// With a large core, an attestation is repeated after 1, 2 and 4 ticks, and then at this interval.
const TICKS_PER_REPEATED_ATTESTATION: u32 = 8;
const SEAL_DEMAND_COUNT: u32 = 20;
/// A member gets one further tick for this many simultaneous demands.
const SEAL_DEMANDS_PER_TICK: u32 = 2;
/// The verdicts of about two epochs. Verifying more at once would only delay consensus.
const MAX_ATTESTATIONS_PER_MESSAGE: usize = 384;
/// The log time that founding peers have for their first announcement.
const GENESIS_GRACE_PERIOD_MS: u64 = 20_000;
const TICKS_PER_UNWATCHED_PROBE: u64 = 8;
/// Further stalls that one sender reports are counted at the next tick, which limits its work.
const MAX_STALL_COUNTS_PER_TICK: usize = 32;

/// A finding that has enough reports.
#[derive(Default)]
struct Investigation {
    /// The log time at which the accused peer last became active.
    active_since_ms: u64,
    probe_count: u32,
    /// The ticks at which this authority could have attested.
    confirmed_tick_count: u32,
    /// The highest number of simultaneous seal demands on the accused peer.
    max_demand_count: u32,
    attestations: BTreeMap<PeerId, Attestation>,
}

/// Each peer's latest report, and when it arrived.
type Reports = BTreeMap<PeerId, (MonotonicTime, Vec<Finding>)>;

#[derive(Default)]
pub(super) struct FailureDetector {
    reports: Reports,
    pub relayed_suspects: RelayedSuspects,
    pub silence_lists: SilenceLists,
    rate_votes: RateVotes,
    leaf_probes: LeafProbes,
    investigations: BTreeMap<Finding, Investigation>,
    tick_count: u64,
    /// The stalls that each peer has newly reported since the last tick.
    stall_counts: BTreeMap<PeerId, usize>,
}

/// Counts the `reporters` in the active or the target committee of the shard of `configuration`,
/// whichever has more. Each committee can have 4 liars.
pub fn count_seal_reporters(
    directory: &Directory,
    configuration: ConfigurationId,
    reporters: &BTreeSet<PeerId>,
) -> usize {
    let count_members = |committee: Configuration| {
        committee.seats.iter().filter(|seat| reporters.contains(&seat.peer_id)).count()
    };
    count_members(directory.get_configuration(configuration.shard))
        .max(count_members(compute_target_configuration(directory, configuration.shard, &[])))
}

/// Returns up to [`MIN_REPORTING_GROUPS`] of the groups of `reporters`.
fn list_reporting_groups(directory: &Directory, reporters: &BTreeSet<PeerId>) -> BTreeSet<GroupId> {
    let peers = reporters.iter().filter_map(|&peer_id| directory.get_peer(peer_id));
    let groups: BTreeSet<_> = peers.map(|peer| peer.group).collect();
    groups.into_iter().take(MIN_REPORTING_GROUPS).collect()
}

fn has_enough_reports(
    directory: &Directory,
    finding: Finding,
    reporters: &BTreeSet<PeerId>,
) -> bool {
    match finding {
        Finding::Silent(_) => {
            list_reporting_groups(directory, reporters).len() == MIN_REPORTING_GROUPS
        }
        // No authority can confirm these findings, so they need most of the peer's linked relays.
        Finding::Slow(accused) | Finding::Stalled(accused) => {
            let neighbors = BTreeSet::from_iter(directory.list_monitoring_relays(accused));
            let reporters = &(reporters & &neighbors);
            2 * reporters.len() > neighbors.len()
                && list_reporting_groups(directory, reporters).len() == MIN_REPORTING_GROUPS
        }
        Finding::SealWithheld(accused, configuration) => {
            reporters.len() >= SEAL_DEMAND_REPORTER_COUNT
                && directory.is_member(accused, configuration)
                && count_seal_reporters(directory, configuration, reporters)
                    >= SEAL_DEMAND_REPORTER_COUNT
        }
        // These do not follow from reports.
        _ => false,
    }
}

impl FailureDetector {
    /// Attests at once to the stalls for which `findings` complete a majority, if `may_attest`.
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        findings: Vec<Finding>,
        may_attest: bool,
    ) {
        if findings.len() > MAX_FINDINGS_PER_REPORT
            || !context.directory.get_listed_peer(sender).is_reachable()
        {
            return;
        }
        let is_reported = |reports: &Reports, reporter, finding: &Finding| {
            reports.get(&reporter).is_some_and(|(received_at, findings)| {
                context.now <= *received_at + context.get_report_lifetime()
                    && findings.contains(finding)
            })
        };
        let stall_count = self.stall_counts.entry(sender).or_default();
        let accused_peers = findings.iter().filter_map(|finding| match *finding {
            Finding::Stalled(id) if !is_reported(&self.reports, sender, finding) => Some(id),
            _ => None,
        });
        let accused_peers =
            Vec::from_iter(accused_peers.take(MAX_STALL_COUNTS_PER_TICK - *stall_count));
        *stall_count += accused_peers.len();
        self.reports.insert(sender, (context.now, findings));
        let stalls = accused_peers.into_iter().filter_map(|accused| {
            let (finding, relays) =
                (Finding::Stalled(accused), context.directory.list_monitoring_relays(accused));
            let reporters =
                relays.into_iter().filter(|&id| is_reported(&self.reports, id, &finding));
            (may_attest
                && has_enough_reports(&context.directory, finding, &reporters.collect())
                && context.next_epoch.evaluate_finding(finding).is_some())
            .then_some(finding)
        });
        let stalls = stalls.collect();
        self.attest_new_findings(context, stalls);
    }

    /// Attests at once to the findings to which `vote` gives a majority.
    pub fn handle_rate_vote(&mut self, context: &mut Context, sender: PeerId, vote: Finding) {
        if self.rate_votes.insert_vote(sender, vote, context.now) {
            let findings = self.rate_votes.list_findings(context);
            self.attest_new_findings(context, findings);
        }
    }

    fn attest_new_findings(&mut self, context: &mut Context, findings: Vec<Finding>) {
        let mut attestations = Vec::new();
        for finding in findings {
            self.investigations.entry(finding).or_insert_with(|| {
                let key = &context.identity_key;
                attestations.push((finding, Attestation::sign(&context.directory, finding, key)));
                Investigation::default()
            });
        }
        if !attestations.is_empty() {
            context.send_to_authorities(Message::Attest(attestations));
        }
    }

    pub fn handle_bytes_received(&mut self, peer_id: PeerId) {
        self.investigations.remove(&Finding::Silent(peer_id));
        self.leaf_probes.record_answer(peer_id);
    }

    /// Returns the verdicts that `attestations` complete.
    pub fn handle_attestations(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        attestations: Vec<(Finding, Attestation)>,
    ) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for (finding, attestation) in attestations {
            let Some(investigation) = self.investigations.get_mut(&finding) else { continue };
            let quorum = context.directory.get_attesters(finding).get_quorum();
            let attestations = &mut investigation.attestations;
            attestations.insert(sender, attestation);
            if attestations.len() >= quorum {
                attestations.retain(|&authority, attestation| {
                    let cache = &mut context.signature_cache;
                    context
                        .next_epoch
                        .validate_attestation(finding, authority, attestation, cache)
                        .is_ok()
                });
            }
            if attestations.len() >= quorum {
                verdicts.push(Verdict { finding, attestations: std::mem::take(attestations) });
            }
        }
        verdicts
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.tick_count += 1;
        self.stall_counts.clear();
        self.update_investigations(context);
        let (mut attestations, has_large_core) =
            (Vec::new(), context.directory.has_rules_v5() && context.directory.has_large_core());
        let mut silent_peers = Vec::new();
        for (&finding, investigation) in &mut self.investigations {
            let required_probe_count = match finding {
                Finding::Silent(peer_id) => {
                    context.send_to_peers([peer_id], Message::Probe);
                    match context.directory.has_returned_recently(peer_id) {
                        true => REPEATED_SILENCE_PROBE_COUNT,
                        false => SILENCE_PROBE_COUNT,
                    }
                }
                Finding::SealWithheld(peer_id, configuration) => {
                    // A member that restarts or resumes gets the full time to answer, once.
                    let peer = context.directory.get_listed_peer(peer_id);
                    if peer.is_reachable() && peer.status_changed_ms > investigation.active_since_ms
                    {
                        let is_new = investigation.probe_count == 0;
                        investigation.active_since_ms =
                            if is_new { peer.status_changed_ms } else { u64::MAX };
                        investigation.probe_count = 0;
                    }
                    context.send_to_peers([peer_id], Message::SealDemand(configuration));
                    SEAL_DEMAND_COUNT + investigation.max_demand_count / SEAL_DEMANDS_PER_TICK
                }
                Finding::Slow(_)
                | Finding::Stalled(_)
                | Finding::Utilization(..)
                | Finding::HighDemand(_)
                | Finding::LowDemand(_)
                | Finding::MissedTicks(_) => 0,
                // `attest_restores` sends these attestations.
                Finding::Restore(_) | Finding::EarlierRestore(_) => continue,
            };
            if investigation.probe_count < required_probe_count {
                investigation.probe_count += 1;
            } else if let (Finding::Silent(peer_id), true) = (finding, has_large_core) {
                silent_peers.push(peer_id);
            } else if attestations.len() < MAX_ATTESTATIONS_PER_MESSAGE {
                investigation.confirmed_tick_count += 1;
                let tick_count = investigation.confirmed_tick_count;
                if tick_count.is_power_of_two()
                    || tick_count.is_multiple_of(TICKS_PER_REPEATED_ATTESTATION)
                    || !has_large_core
                {
                    let attestation =
                        Attestation::sign(&context.directory, finding, &context.identity_key);
                    attestations.push((finding, attestation));
                }
            }
        }
        if !attestations.is_empty() {
            context.send_to_authorities(Message::Attest(attestations));
        }
        self.silence_lists.send_list(context, silent_peers);
    }

    fn update_investigations(&mut self, context: &mut Context) {
        let directory = &context.directory.clone();
        self.reports.retain(|_, (received_at, _)| {
            context.now <= *received_at + context.get_report_lifetime()
        });
        let mut suspicions = BTreeMap::<Finding, BTreeSet<PeerId>>::new();
        for (&reporter, (_, findings)) in &self.reports {
            for &finding in findings {
                suspicions.entry(finding).or_default().insert(reporter);
            }
        }
        let suspects = suspicions.iter().filter_map(|(&finding, reporters)| match finding {
            Finding::Silent(peer_id) if directory.get_peer(peer_id)?.is_reachable() => {
                Some((peer_id, list_reporting_groups(directory, reporters)))
            }
            _ => None,
        });
        let mut suspects: SuspectList = suspects.collect();
        let mut reported: BTreeSet<_> = suspects.keys().copied().collect();
        suspicions.retain(|&finding, reporters| has_enough_reports(directory, finding, reporters));
        // Only relays watch the other peers, and in a large core they report to every authority.
        let has_large_core = directory.has_large_core();
        suspects
            .retain(|&peer_id, _| !has_large_core || directory.find_position(peer_id).is_some());
        relay_suspects(context, suspects);
        for peer_id in self.relayed_suspects.list_reported_peers(context) {
            suspicions.entry(Finding::Silent(peer_id)).or_default();
        }
        for finding in self.rate_votes.list_findings(context) {
            suspicions.entry(finding).or_default();
        }
        reported.extend(self.relayed_suspects.iter_suspects());
        let is_investigated = |id| self.investigations.contains_key(&Finding::Silent(id));
        for id in self.leaf_probes.select_leaves(directory, reported, is_investigated, context.now)
        {
            suspicions.entry(Finding::Silent(id)).or_default();
        }
        for (outage_key, _) in directory.iter_recent_outages() {
            suspicions.entry(Finding::Restore(outage_key)).or_default();
            suspicions.entry(Finding::EarlierRestore(outage_key)).or_default();
        }
        suspicions.retain(|&finding, _| context.next_epoch.evaluate_finding(finding).is_some());
        // Unannounced and slow peers may have no neighbour, so they are probed without a report.
        for (peer_id, peer) in directory.iter_peers() {
            let finding = Finding::Silent(peer_id);
            if peer.status == PeerStatus::Active
                && !peer.is_routable()
                && directory.header.log_time_ms >= GENESIS_GRACE_PERIOD_MS
                && (self.tick_count.is_multiple_of(TICKS_PER_UNWATCHED_PROBE)
                    || self.investigations.contains_key(&finding))
            {
                suspicions.entry(finding).or_default();
            }
        }
        self.investigations.retain(|finding, _| suspicions.contains_key(finding));
        let mut demand_counts = BTreeMap::<PeerId, u32>::new();
        for finding in suspicions.keys() {
            if let Finding::SealWithheld(member, _) = finding {
                *demand_counts.entry(*member).or_default() += 1;
            }
        }
        for (finding, reporters) in suspicions {
            let investigation = self.investigations.entry(finding).or_default();
            if let Finding::SealWithheld(member, configuration) = finding {
                investigation.max_demand_count =
                    investigation.max_demand_count.max(demand_counts[&member]);
                if count_seal_reporters(directory, configuration, &reporters)
                    < SEAL_VERDICT_REPORTER_COUNT
                {
                    investigation.probe_count = 0;
                }
            }
        }
    }
}
