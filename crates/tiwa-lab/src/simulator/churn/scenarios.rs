//! The scenarios, and the steps and checks that they have in common.

use std::time::Duration;

use tiwa_protocol::{
    directory::{Directory, PeerId},
    handoff::ShardHost,
    register::RecordStore,
};

use super::{
    accusation_scripts,
    adversary::Misbehavior,
    byzantine_scripts,
    cluster::{Cluster, Peer},
    fault_scripts, fragment_scripts, late_signer_scripts, obstruction_scripts,
    release::{
        clean_stop_scripts, scripts as release_scripts, splicing,
        stall_scripts as release_stall_scripts,
    },
    resource_scripts,
    stall_scripts::{self, STALL_PEER_COUNT},
};
use crate::{
    history::{Action, ReadResult, ReleaseEvent, WriteResult},
    simulator::client::OperationKind,
};

pub(super) const RECORD_COUNT: usize = 4;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);

/// A sequence of faults. Each begins with saved records, and ends by reading them back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ChurnScenario {
    /// Departures, joins, restarts, wipes, rollbacks, partitions and failing syncs, under load.
    RandomChurn,
    /// Every original peer is replaced, one by one.
    FullReplacement,
    /// Writes span a handoff, and then others do so and their clients crash.
    SpanningWrites,
    /// A partition hides 4 of a write's 7 holders, and later heals.
    HiddenHolders,
    /// The whole network restarts, and 10% of the peers never return.
    NetworkRestart,
    /// The whole network restarts, 2 or 4 disks roll back, and 3 members return late or never.
    LateSeals,
    /// All peers crash during an activation, and 3 signers return after the next one.
    LateSigners,
    /// A signer misses an activation, and returns after the next one as the fifth dealer.
    LateDealer,
    /// All peers stop cleanly before a deadline, and 4 members never return.
    CleanStop,
    /// All peers stop cleanly, 4 disks roll back, and 3 members return late.
    RestoredCleanStop,
    /// One member misses writes, and another loses pieces.
    SilentDamage,
    /// Five members are removed, and the only ones that return cannot join again.
    RefusedReturns,
    /// The holder of a fifth fragment departs, and cannot send it until it has joined again.
    StalledHolder,
    /// Pairs of members lose pieces that their record states list, between handoffs.
    LostPieces,
    /// Two healthy members miss writes, and 35 s later 3 holders lose their disks.
    MissedWrites,
    /// A fifth of the peers are cut off for a minute.
    MassPartition,
    /// A day passes without a handoff.
    Refresh,
    /// A member announces its departure.
    Departure,
    /// Two members answer probes but never seal.
    WithheldSeals,
    /// Dealers withhold or corrupt the parts of 2 members, and coordinators their proposals.
    WithheldParts,
    /// Several coordinators collect signatures for different manifests.
    CompetingCoordinators,
    /// A coordinator skips honest members to seat its accomplices.
    Accomplices,
    /// Removed liars return and hide commits, in a handoff with 5 seals.
    ReturningLiars,
    /// Four members give readers false commitments.
    ForgedCommitments,
    /// Coordinators skip responsive members after they have the seals.
    LateSkips,
    /// A member answers probes and ignores handoffs.
    ProbesOnly,
    /// Four members fill their seals with records of their own.
    ForgedRecords,
    /// A member of a sealed shard makes no offer.
    StalledCopy,
    /// A member requests inventories without limit.
    RequestFlood,
    /// Abandoned writes fill every record's staging area, so each dealing has its maximum size.
    StagingFull,
    /// Two members flip a bit in each message.
    MutatedMessages,
    /// A member stays in the directory but takes no part in handoffs.
    UnresponsiveMember,
    /// One member of a shard with 305 records departs.
    FullShard,
    /// One of a write's 5 honest holders departs, and 2 coordinators omit the seals of 2 others.
    OmittedSeals,
    /// Members depart. A coordinator omits one new member, and then 2 coordinators omit 2.
    WithheldShares,
    /// A client commits 1,100 different records to each member.
    DisjointRecords,
    /// A silent member misses writes, and a faulty one keeps sending it an old inventory.
    ReplayedInventory,
    /// Two members seal only on demand. Later a departing member's demanded seal is lost once.
    DemandedSeals,
    /// Four dealers corrupt parts, at times as a write's only other holders, and later stop.
    FaultyDealers,
    /// Coordinators omit the proposals, complaints or offers of 2 members.
    WithheldProposals,
    /// One member never signs.
    WithheldSignatures,
    /// Three members never sign.
    BlockedActivation,
    /// A member requests a handoff every second.
    RepeatedRequests,
    /// Three members return after a restart of the network, and fill their late seals.
    ForgedLateSeals,
    /// Two members are removed and cannot rejoin. One of them restarts.
    SuspendedMembers,
    /// A wiped peer repairs 2 shards under a low cap. One has a silent member.
    SlowRepair,
    /// A member departs, and the stores of the target committee are full.
    FullStores,
    /// Four members deal to one coordinator each, ignore demands, and report no missing seal.
    ColludingDealers,
    /// Four members report an honest one while another is overloaded. Later all are overloaded.
    OverloadedMembers,
    /// Three members hide their confirmations and signatures from 2 others, and accuse them.
    IsolatedSigners,
    /// A coordinator omits 2 members, and forges its own dealing's commitments.
    ForgedDealing,
    /// Four members are cut off for a minute.
    QuorumOutage,
    /// Check-ins, overwrites, deletes, new recipients and a handoff race the deadlines of releases.
    ReleaseRaces,
    /// The same races, while 4 members sign every receipt and vote, and hide check-ins in seals.
    ReleaseLiars,
    /// The same with delegated check-ins, which then also race their final deadline.
    LockedReleases,
    /// With the same liars, postponements and check-in keys race deadlines before and after a revocation.
    RevokedKeys,
    /// Four liars try to fire releases with the 2 members that missed a saved check-in or write.
    HiddenUpdates,
    /// Four liars keep certificates, and show them after a handoff and saved updates.
    WithheldCertificates,
    /// The disks of 2 to 4 members roll back after they have signed receipts, voted or fired.
    RolledBackVoters,
    /// After a restart of the network and 4 rollbacks, only late seals show that releases fired.
    LateCertificates,
    /// The same, and the owners check in before those seals arrive.
    UnconfirmedCheckIns,
    /// Late seals show certificates, while a second restart and rollback hide a saved cancellation.
    DeferredCertificates,
    /// Releases fall due while 4 members are cut off, and others while all are overloaded.
    DelayedRounds,
    /// Six members' clocks run up to 30% fast or slow, and the owners' clocks are 2 hours wrong.
    SkewedClocks,
    /// An owner with up to 4 members splices observed fields, writes partially and equivocates.
    SplicedFields,
    /// An owner commits large records on 5 members, of which one deals them and sends no fragment.
    WithheldFragments,
    /// As `random-churn`, and half of the reads start in the previous configuration.
    OldViews,
    /// All 9 members and a replica depart while the directory is stalled.
    StalledDirectory,
    /// Five members depart during a stall, 2 lie to their replicas, and a replica deals wrongly.
    LyingHelpers,
    /// Members suspend during a stall, resume, fire a release, suspend again and depart.
    ResumedQuorum,
    /// Releases fall due during a stall that no member outlasts.
    EscrowedReleases,
    /// Members, links and the directory fail and return at random, with releases and 2 liars.
    RandomReturns,
    /// Three liars finalize statements that they have cancelled, and the honest witnesses are removed.
    CancelledStatements,
}

impl ChurnScenario {
    pub(super) fn run_script(self, seed: u64) -> Cluster {
        let (shard_count, record_count) = match self {
            Self::RandomChurn | Self::FullReplacement | Self::NetworkRestart => (2, RECORD_COUNT),
            Self::SlowRepair => (2, 40),
            Self::SplicedFields => (1 + u32::from(seed.is_multiple_of(3)), RECORD_COUNT),
            Self::FullShard => (1, 305),
            Self::StagingFull => (1, 170),
            _ => (1, RECORD_COUNT),
        };
        let mut cluster = match self {
            Self::StalledDirectory
            | Self::LyingHelpers
            | Self::ResumedQuorum
            | Self::EscrowedReleases
            | Self::RandomReturns
            | Self::CancelledStatements => {
                Cluster::start_with_peers(seed, shard_count, record_count, STALL_PEER_COUNT)
            }
            _ => Cluster::start(seed, shard_count, record_count),
        };
        cluster.save_records();
        let script = match self {
            Self::RandomChurn => fault_scripts::apply_random_churn,
            Self::OldViews => |cluster: &mut Cluster| {
                cluster.clients.has_old_views = true;
                fault_scripts::apply_random_churn(cluster)
            },
            Self::FullReplacement => fault_scripts::replace_every_peer,
            Self::SpanningWrites => fault_scripts::write_across_handoffs,
            Self::HiddenHolders => fault_scripts::hide_holders,
            Self::NetworkRestart => fault_scripts::restart_network,
            Self::LateSeals => fault_scripts::delay_seals,
            Self::LateSigners => late_signer_scripts::restart_during_activation,
            Self::LateDealer => late_signer_scripts::delay_fifth_dealer,
            Self::CleanStop => clean_stop_scripts::restart_five_members,
            Self::RestoredCleanStop => clean_stop_scripts::restore_after_clean_stop,
            Self::SilentDamage => fault_scripts::damage_members,
            Self::RefusedReturns => fragment_scripts::refuse_returning_members,
            Self::StalledHolder => fragment_scripts::stall_last_holder,
            Self::LostPieces => fragment_scripts::lose_listed_pieces,
            Self::MissedWrites => fragment_scripts::miss_writes,
            Self::MassPartition => fault_scripts::partition_many_peers,
            Self::Refresh => fault_scripts::skip_one_day,
            Self::Departure => fault_scripts::leave_network,
            Self::FullShard => fault_scripts::remove_one_member,
            Self::DisjointRecords => fault_scripts::commit_disjoint_records,
            Self::OmittedSeals => byzantine_scripts::omit_seals_at_departure,
            Self::WithheldShares => obstruction_scripts::withhold_shares_at_departure,
            Self::ReplayedInventory => byzantine_scripts::replay_inventory,
            Self::WithheldSeals => accusation_scripts::withhold_seals,
            Self::WithheldParts => obstruction_scripts::withhold_parts,
            Self::CompetingCoordinators => byzantine_scripts::race_coordinators,
            Self::Accomplices => byzantine_scripts::name_accomplices,
            Self::ReturningLiars => byzantine_scripts::force_five_seals,
            Self::ForgedCommitments => byzantine_scripts::forge_commitments,
            Self::LateSkips => byzantine_scripts::skip_after_seals,
            Self::ProbesOnly => byzantine_scripts::answer_only_probes,
            Self::StalledCopy => byzantine_scripts::stall_sealed_shard,
            Self::RequestFlood => byzantine_scripts::flood_with_requests,
            Self::StagingFull => fault_scripts::fill_staging_area,
            Self::ForgedRecords => byzantine_scripts::forge_records,
            Self::MutatedMessages => byzantine_scripts::mutate_messages,
            Self::UnresponsiveMember => byzantine_scripts::ignore_handoffs,
            Self::DemandedSeals => accusation_scripts::seal_only_on_demand,
            Self::FaultyDealers => obstruction_scripts::corrupt_four_dealings,
            Self::WithheldProposals => obstruction_scripts::withhold_proposals_repeatedly,
            Self::WithheldSignatures => obstruction_scripts::withhold_signatures,
            Self::BlockedActivation => obstruction_scripts::block_activation,
            Self::RepeatedRequests => obstruction_scripts::request_handoffs_repeatedly,
            Self::ForgedLateSeals => byzantine_scripts::forge_late_seals,
            Self::SuspendedMembers => fault_scripts::suspend_members,
            Self::SlowRepair => resource_scripts::limit_repair_rate,
            Self::FullStores => resource_scripts::fill_stores,
            Self::ColludingDealers => accusation_scripts::withhold_four_seals,
            Self::OverloadedMembers => accusation_scripts::accuse_during_overload,
            Self::IsolatedSigners => accusation_scripts::isolate_signers,
            Self::ForgedDealing => obstruction_scripts::forge_forwarded_dealing,
            Self::QuorumOutage => fault_scripts::partition_four_members,
            Self::ReleaseRaces => release_scripts::race_deadlines,
            Self::ReleaseLiars => release_scripts::race_deadlines_with_liars,
            Self::LockedReleases => release_scripts::race_final_deadlines,
            Self::RevokedKeys => release_scripts::race_revocations,
            Self::HiddenUpdates => release_scripts::split_committee,
            Self::WithheldCertificates => release_scripts::withhold_certificates,
            Self::RolledBackVoters => release_scripts::roll_back_voters,
            Self::LateCertificates => release_scripts::delay_certificates,
            Self::UnconfirmedCheckIns => release_scripts::check_in_before_late_seals,
            Self::DeferredCertificates => release_scripts::defer_certificates,
            Self::DelayedRounds => release_scripts::delay_rounds,
            Self::SkewedClocks => release_scripts::skew_clocks,
            Self::StalledDirectory => stall_scripts::replace_every_member,
            Self::LyingHelpers => stall_scripts::lie_to_replicas,
            Self::ResumedQuorum => release_stall_scripts::resume_without_directory,
            Self::EscrowedReleases => release_stall_scripts::outlast_every_member,
            Self::RandomReturns => release_stall_scripts::return_at_random,
            Self::CancelledStatements => release_stall_scripts::finalize_cancelled_statements,
            Self::SplicedFields => splicing::splice_fields,
            Self::WithheldFragments => splicing::withhold_fragments,
        };
        script(&mut cluster);
        cluster.finish_releases();
        cluster.finish_operations();
        cluster.wait_for_repair();
        cluster.run_operations(OperationKind::FinalRead);
        if self != Self::LateSeals {
            cluster.wait_for_erasure();
        }
        cluster.check_secrecy();
        cluster
    }
}

impl Cluster {
    pub fn set_misbehavior(&mut self, peer_ids: &[PeerId], misbehavior: Option<Misbehavior>) {
        peer_ids.iter().for_each(|&peer_id| self.get_peer(peer_id).misbehavior = misbehavior);
    }

    pub fn set_partitioned(&mut self, peer_ids: &[PeerId], is_partitioned: bool) {
        peer_ids.iter().for_each(|&peer_id| self.get_peer(peer_id).is_partitioned = is_partitioned);
    }

    pub fn save_records(&mut self) {
        let first_index = self.report.history.len();
        self.run_operations(OperationKind::Overwrite);
        self.check_expectation(
            self.count_failed_operations(first_index) == 0,
            "every write is saved",
        );
    }

    /// Reads every record, and returns the number of refusals.
    pub fn read_records(&mut self) -> usize {
        let first_index = self.report.history.len();
        self.run_operations(OperationKind::Read);
        self.count_failed_operations(first_index)
    }

    pub fn count_failed_operations(&self, first_index: usize) -> usize {
        let failed =
            self.report.history[first_index..].iter().filter(|entry| match &entry.action {
                Action::Write { outcome, .. } => !matches!(outcome, WriteResult::Saved { .. }),
                Action::Read { outcome, .. } => *outcome == ReadResult::Refused,
                Action::Release { event, .. } => *event == ReleaseEvent::CheckIn { proof: None },
            });
        failed.count()
    }

    pub fn wait_for_handoff(&mut self) {
        let handoff_count = self.metrics.handoff_count;
        let is_activated =
            self.run_until(REPAIR_TIMEOUT, |cluster| cluster.metrics.handoff_count > handoff_count);
        self.check_expectation(is_activated, "a handoff completes");
    }

    pub fn wait_for_repair(&mut self) {
        let is_repaired = self.run_until(REPAIR_TIMEOUT, Self::is_repaired);
        self.check_expectation(is_repaired, "every shard has 9 complete members again");
    }

    fn iter_reachable_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.is_reachable())
    }

    /// Whether every reachable host reports that it holds no earlier configuration.
    pub fn is_erased(&self) -> bool {
        let hosts = self.iter_reachable_peers().flat_map(|peer| &peer.host);
        hosts.flat_map(ShardHost::get_status).all(|status| {
            status.unerased_count == 0
                && status.configuration
                    == self.directory.get_configuration(status.configuration.shard).id
        })
    }

    pub fn wait_for_erasure(&mut self) {
        self.run_until(REPAIR_TIMEOUT, Self::is_erased);
        self.check_erasure(&self.directory.clone());
    }

    /// Checks the stores for configurations before the active ones of `directory`.
    pub fn check_erasure(&mut self, directory: &Directory) {
        let is_erased = self.iter_reachable_peers().all(|peer| {
            let mut store = peer.store.clone();
            store.list_configurations().into_iter().all(|held| {
                held >= directory.get_configuration(held.shard).id
                    || self.is_reduced_to_faulty_records(&mut store, held)
            })
        });
        self.check_expectation(is_erased, "every earlier configuration is erased");
    }
}
