//! Keeps a shard's records while the directory is stalled, so that no handoff can be activated.
//!
//! *Replicas* recover the shares and fragments of silent members. A member without a quorum
//! suspends, and leaves a *statement* with *witnesses*, which can later count as its seal. The first
//! handoff after the stall merges both. `docs/escrow.md` describes the protocol.

mod announcements;
mod dispatch;
mod helper;
mod liveness;
mod message;
mod recovery;
mod replica;
mod stall;
mod statements;
mod succession;
mod suspension;
mod timers;

use std::{collections::BTreeSet, time::Duration};

use announcements::Announcements;
pub(super) use announcements::MAX_REPLICA_COUNT;
use liveness::Liveness;
pub(super) use liveness::PeerMonitor;
pub use message::{EscrowMessage, Listing, Report, SignedMaskKey, SummandRequest};
use replica::Replica;
use stall::Stall;
pub use stall::compute_poll_interval;
use statements::Statements;
pub use statements::{FINALIZATION_QUORUM, Witnesses};
pub use succession::{count_escrow_candidates, find_escrow_index};
use suspension::Suspension;
use tiwa_crypto::vss::{MemberIndex, SHARE_COUNT};

use super::{
    Contribution, Message,
    context::{Context, RetryTimer},
    durable::Row,
    repair::Repair,
};
use crate::{
    directory::{Directory, PeerId},
    placement::{Configuration, ConfigurationId},
    time::MonotonicTime,
};

/// No escrow starts before this long without an epoch. Overload and a change of the proposer end
/// sooner, and 5 members rarely depart within it.
pub const ESCROW_DELAY: Duration = Duration::from_secs(60);
const REPORT_RETRY_STEP: Duration = Duration::from_secs(1);

/// A peer's part in the escrow of a shard's active configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EscrowStatus {
    /// A member that serves nothing until its witnesses cancel its statement.
    Suspended,
    /// A replica of this index that lacks a share or a fragment.
    Copying(MemberIndex),
    /// A replica of this index that lacks nothing that it knows of, or whose stall has ended.
    Holding(MemberIndex),
}

#[derive(Default)]
enum Phase {
    #[default]
    Inactive,
    Stalled(Box<Stall>),
    /// The directory advances, and this peer has something for the handoff to these peers.
    Merging([PeerId; SHARE_COUNT]),
}

/// One peer's state for the active configuration of one shard.
#[derive(Default)]
pub(super) struct Escrow {
    phase: Phase,
    suspension: Suspension,
    statements: Statements,
    /// The index whose rows this peer stores as a replica.
    replica_index: Option<MemberIndex>,
    /// Whether replicas may hold shares, which only a handoff erases.
    has_replicas: bool,
    latest_report: Report,
    report_timer: RetryTimer,
    announcements: Announcements,
    /// Whether one of those is for an earlier configuration.
    has_late_announcement: bool,
    /// Whether this peer has accepted a proposal with a statement.
    pub has_merged_statement: bool,
}

impl Context<'_> {
    pub fn is_escrow_due(&self) -> bool {
        self.shared.is_escrow_enabled && self.get_time_since_epoch() >= ESCROW_DELAY
    }

    pub fn send_escrow(&mut self, to: PeerId, active: ConfigurationId, message: EscrowMessage) {
        self.send_message(to, active, Message::Escrow(message));
    }

    fn get_liveness(&self, peer_id: PeerId) -> Liveness {
        match peer_id == self.peer_id {
            true => Liveness::Responsive,
            false => self.shared.monitor.get_liveness(peer_id),
        }
    }
}

impl Escrow {
    /// Reads what an earlier process has stored for `active`, whose number is in `held`.
    pub fn load(context: &mut Context, active: &Configuration, held: &BTreeSet<u64>) -> Self {
        // The seated process has every row of its own in memory.
        if !held.contains(&active.id.number) || context.find_seat(active).is_some() {
            return Self::default();
        }
        Self {
            statements: Statements::load(context, active.id),
            replica_index: Row::Replica.load(context.store, active.id).ok().flatten(),
            ..Self::default()
        }
    }

    /// Keeps the late announcements of `previous`, so that each replica causes only one handoff.
    pub fn inherit_announcements(&mut self, previous: Self) {
        if previous.has_late_announcement {
            (self.announcements, self.has_late_announcement) = (previous.announcements, true);
        }
    }

    /// Must follow the installation of a manifest that awaits no earlier configuration.
    pub fn clear_late_announcements(&mut self) {
        if std::mem::take(&mut self.has_late_announcement) {
            self.announcements = Announcements::default();
        }
    }

    pub fn get_status(&self) -> Option<EscrowStatus> {
        match self.get_replica() {
            _ if !self.suspension.is_serving() => Some(EscrowStatus::Suspended),
            Some(it) if !it.is_complete() => Some(EscrowStatus::Copying(it.member_index)),
            _ => self.replica_index.map(EscrowStatus::Holding),
        }
    }

    /// Whether the shard is stalled, and `peer_id` is one of its members or candidates.
    pub fn is_candidate(&self, peer_id: PeerId) -> bool {
        self.get_stall().is_some_and(|stall| stall.contains_peer(peer_id))
    }

    /// Whether `peer_id` may get the shares, fragments and statements of a stalled shard.
    pub fn is_holder(&self, peer_id: PeerId) -> bool {
        self.get_stall().is_some_and(|stall| stall.holders.find_index(peer_id).is_some())
    }

    pub fn is_replica(&self) -> bool {
        self.replica_index.is_some()
    }

    pub fn has_rows(&self) -> bool {
        self.is_replica() || !self.statements.is_empty()
    }

    pub fn occupies_copy_slot(&self, now: MonotonicTime) -> bool {
        self.get_replica().is_some_and(|replica| replica.occupies_slot(now))
    }

    pub fn get_repair(&self) -> Option<&Repair> {
        self.get_replica().map(|replica| &replica.repair)
    }

    pub fn get_repair_mut(&mut self) -> Option<&mut Repair> {
        self.get_replica_mut().map(|replica| &mut replica.repair)
    }

    /// Lists the replicas that the next handoff asks to deal.
    pub fn list_replicas(&self, context: &Context) -> BTreeSet<PeerId> {
        self.announcements.iter_replicas().filter(|&id| context.is_active(id)).collect()
    }

    /// Iterates over the statements that count as seals.
    pub fn iter_seals(&self, directory: &Directory) -> impl Iterator<Item = &Contribution> {
        self.statements.iter_finalized(directory)
    }

    fn get_stall(&self) -> Option<&Stall> {
        match &self.phase {
            Phase::Stalled(stall) => Some(stall),
            _ => None,
        }
    }

    fn get_replica(&self) -> Option<&Replica> {
        self.get_stall()?.replica.as_ref()
    }

    fn get_replica_mut(&mut self) -> Option<&mut Replica> {
        match &mut self.phase {
            Phase::Stalled(stall) => stall.replica.as_mut(),
            _ => None,
        }
    }

    /// Makes the report of `unresponsive` the latest. Returns whether a broadcast of it is due.
    fn update_report(&mut self, unresponsive: BTreeSet<PeerId>, now: MonotonicTime) -> bool {
        let report = Report { unresponsive, statements: self.statements.build_summary() };
        if report != self.latest_report {
            (self.latest_report, self.report_timer) = (report, RetryTimer::default());
        }
        self.report_timer.start_attempt(REPORT_RETRY_STEP, now)
    }

    fn send_report(&self, context: &mut Context, to: PeerId, active: ConfigurationId) {
        if to != context.peer_id {
            context.send_escrow(to, active, EscrowMessage::Report(self.latest_report.clone()));
        }
    }
}
