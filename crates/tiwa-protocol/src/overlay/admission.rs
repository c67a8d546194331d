//! Decides whether a guard admits a client's batch of circuits.
//!
//! The inputs are the directory and the sizes and times of circuits, which the guard sees anyway. A
//! batch has no label, so the guard cannot tell a check-in from a header read, or a restart from a
//! new operation.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use tiwa_crypto::vss::SHARE_COUNT;

use super::{
    access::{BatchSize, MAX_RETRY_AFTER},
    cell::MAX_CELLS_PER_MESSAGE,
    cell_ledger::CellLedger,
    fair_queue::ClientKey,
};
use crate::time::MonotonicTime;

/// The cells of a write of the largest record: 28 pieces and their replies for each member.
pub(super) const MAX_OPERATION_CELLS: usize = 28 * SHARE_COUNT * (MAX_CELLS_PER_MESSAGE + 1);

/// The fraction of its share of the capacity that a guard admits. Fuller links have long queues.
const MAX_UTILIZATION: f64 = 0.8;
/// The fraction of that which only control batches may use.
const RESERVED_FRACTION: f64 = 0.1;
/// The limit of a ledger's pressure, in seconds of its rate. One address then has a burst of 4 s.
const PRESSURE_LIMIT_S: f64 = 6.0;
/// A network that loses most circuits has no room for a burst. Small batches keep their limit:
/// they are most operations and few of the cells, and refusing them rarely ends the loss.
const LOSSY_PRESSURE_LIMIT_S: f64 = 2.0;
/// On a small network the limit still allows more than one of the largest operations.
const MIN_PRESSURE_LIMIT: f64 = 2.0 * MAX_OPERATION_CELLS as f64;
/// The debt falls this much faster while clients ask for less than the budget. The
/// window and the backlog rule then limit what is left of a burst.
const IDLE_DRAIN_FACTOR: f64 = 6.0;
/// That starts at most this long after an overload.
const MAX_BUSY_PERIOD: Duration = Duration::from_secs(2);
/// Raises the limit for a client that continues its work, or returns at its retry time.
const PRIORITY_FACTOR: f64 = 1.1;
/// Raises it for retries and hedges. A flood from one address then still leaves room for others.
const FOLLOW_UP_FACTOR: f64 = 1.4;
/// Both factors fade out as a connection's debt approaches this much of the limit, or a flood would
/// have priority over the other users of its address.
const HEAVY_DEBT_FRACTION: f64 = 1.0 / 16.0;
/// A client continues its work if its last circuit ended within this time.
const CONTINUATION_PERIOD: Duration = Duration::from_secs(2);
/// The longest delay of a client's retry after a relay's refusal.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(6);
/// A refused client has priority for this long after its retry time.
const RETURN_PERIOD: Duration = Duration::from_secs(2);
const MIN_RETRY_AFTER: Duration = Duration::from_secs(1);
/// One circuit to each member, with one cell each way.
const COMMIT_CELLS: usize = 2 * SHARE_COUNT;
/// The commits of a client's 64 concurrent operations.
const MAX_PREPAID_CELLS: usize = 64 * COMMIT_CELLS;

/// The ledger that paid for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Account {
    General,
    Reserve,
}

/// What one connection has earned with its admitted batches.
#[derive(Default)]
pub(super) struct ClientCredit {
    /// Paid with uploads, and spent on control batches.
    prepaid_cells: usize,
    /// Paid for replies that did not come, and spent on their retries.
    unused_cells: usize,
    /// Retries and hedges up to this size are charged, but have a higher limit and ignore a backlog.
    follow_up_cells: usize,
    continues_until: MonotonicTime,
    retry_at: Option<MonotonicTime>,
}

impl ClientCredit {
    /// Notes that the client has, or has just had, an open circuit.
    pub fn record_activity(&mut self, now: MonotonicTime) {
        self.continues_until = now + CONTINUATION_PERIOD;
    }

    /// Keeps `cell_count` paid cells for a retry. Refunding them to the ledger would admit more new
    /// work just when relays are refusing circuits.
    pub fn add_unused_cells(&mut self, cell_count: usize) {
        self.unused_cells = (self.unused_cells + cell_count).min(MAX_OPERATION_CELLS);
    }

    fn has_priority(&self, now: MonotonicTime) -> bool {
        now < self.continues_until
            || self.retry_at.is_some_and(|time| (time..time + RETURN_PERIOD).contains(&now))
    }
}

/// What the network can carry for one guard.
#[derive(Clone, Copy, Default)]
pub(super) struct GuardCapacity {
    /// The guard's share of the network's capacity at the highest sustainable link rate.
    pub share_cells_per_s: u64,
    /// What the network delivers, while it loses most circuits. It does not limit the reserve.
    pub delivered_cells_per_s: Option<u64>,
}

/// One guard's budget of cells.
#[derive(Default)]
pub(super) struct Admission {
    capacity: GuardCapacity,
    general: CellLedger,
    reserve: CellLedger,
    /// When the budget has paid for the cells that were asked for, refused ones included.
    busy_until: MonotonicTime,
}

impl Admission {
    /// Advances the ledgers to `now`. It precedes [`Self::admit_batch`].
    pub fn drain_ledgers(&mut self, capacity: GuardCapacity, has_queue: bool, now: MonotonicTime) {
        self.capacity = capacity;
        // One large batch alone does not keep the guard busy, unless requests wait.
        let tolerance = if has_queue { Duration::ZERO } else { MAX_BUSY_PERIOD / 2 };
        let factor = if now + tolerance < self.busy_until { 1.0 } else { IDLE_DRAIN_FACTOR };
        self.general.drain_cells(factor * self.get_rate(Account::General), now);
        self.reserve.drain_cells(self.get_rate(Account::Reserve), now);
    }

    /// Whether the recent load, apart from one connection's, is within the guard's share. The network
    /// then probably has room for a burst, and otherwise every guard must keep to its share.
    pub fn has_burst(&self) -> bool {
        self.general.get_common_debt() < self.get_rate(Account::General)
    }

    /// Charges `batch` and returns the account, or returns the time until a retry. `is_backlogged`
    /// says that the batch would wait behind admitted work that the network is not carrying.
    pub fn admit_batch(
        &mut self,
        (client_key, credit): (ClientKey, &mut ClientCredit),
        batch: BatchSize,
        is_backlogged: bool,
        now: MonotonicTime,
        rng: &mut impl CryptoRng,
    ) -> Result<Account, Duration> {
        let mut cell_count = batch.count_cells();
        let duration = Duration::from_secs_f64(cell_count as f64 / self.get_rate(Account::General));
        self.busy_until = (self.busy_until.max(now) + duration).min(now + MAX_BUSY_PERIOD);
        if batch.is_control() && cell_count <= credit.prepaid_cells {
            credit.prepaid_cells -= cell_count;
            return Ok(Account::General);
        }
        if now >= credit.continues_until + MAX_RETRY_DELAY {
            (credit.follow_up_cells, credit.unused_cells) = (0, 0);
        }
        if cell_count <= credit.unused_cells {
            credit.unused_cells -= cell_count;
            return Ok(Account::General);
        }
        let priority_factor = if credit.has_priority(now) { PRIORITY_FACTOR } else { 1.0 };
        let compute_excess = |account, limit_factor: f64| {
            let (ledger, limit) =
                (self.get_ledger(account), self.get_pressure_limit(account, batch));
            let heavy_debt = (HEAVY_DEBT_FRACTION * limit).max(MAX_OPERATION_CELLS as f64);
            let weight = (1.0 - ledger.get_client_debt(client_key.1) / heavy_debt).max(0.0);
            ledger.compute_pressure(client_key, cell_count)
                - limit * (1.0 + weight * (limit_factor - 1.0))
        };
        let excess = compute_excess(Account::General, priority_factor);
        let account = if excess <= 0.0 && !is_backlogged {
            credit.follow_up_cells =
                (credit.follow_up_cells + cell_count / 2).min(MAX_OPERATION_CELLS);
            if batch.is_upload() && credit.prepaid_cells < MAX_PREPAID_CELLS {
                credit.prepaid_cells += COMMIT_CELLS;
                cell_count += COMMIT_CELLS;
            }
            Account::General
        } else if cell_count <= credit.follow_up_cells
            && compute_excess(Account::General, FOLLOW_UP_FACTOR) <= 0.0
        {
            credit.follow_up_cells -= cell_count;
            Account::General
        } else if batch.is_control() && compute_excess(Account::Reserve, priority_factor) <= 0.0 {
            Account::Reserve
        } else {
            // The random part keeps the clients of one surge from returning together.
            let drain_s = excess.max(0.0) / self.get_rate(Account::General);
            let delay_s = (MIN_RETRY_AFTER.as_secs_f64() + drain_s) * rng.random_range(1.0..2.0);
            let retry_after = Duration::from_secs_f64(delay_s.min(MAX_RETRY_AFTER.as_secs_f64()));
            // The client is told a whole number of milliseconds.
            let retry_after = Duration::from_millis(retry_after.as_millis() as u64);
            credit.retry_at = Some(now + retry_after);
            return Err(retry_after);
        };
        credit.record_activity(now);
        self.charge_cells(client_key, account, cell_count as f64);
        Ok(account)
    }

    /// Charges the cells by which a circuit exceeded its declaration, or refunds a negative count.
    pub fn charge_cells(&mut self, client_key: ClientKey, account: Account, cell_count: f64) {
        match account {
            Account::General => self.general.charge_cells(client_key, cell_count),
            Account::Reserve => self.reserve.charge_cells(client_key, cell_count),
        }
    }

    fn get_ledger(&self, account: Account) -> &CellLedger {
        match account {
            Account::General => &self.general,
            Account::Reserve => &self.reserve,
        }
    }

    fn get_rate(&self, account: Account) -> f64 {
        let rate =
            MAX_UTILIZATION * account.get_fraction() * self.capacity.share_cells_per_s as f64;
        let limit = self.capacity.delivered_cells_per_s.filter(|_| account == Account::General);
        limit.map_or(rate, |limit| rate.min(limit as f64)).max(1.0)
    }

    fn get_pressure_limit(&self, account: Account, batch: BatchSize) -> f64 {
        let rate = self.get_rate(account);
        match self.capacity.delivered_cells_per_s {
            Some(_) if account == Account::General && !batch.is_small() => {
                LOSSY_PRESSURE_LIMIT_S * rate
            }
            _ => (PRESSURE_LIMIT_S * rate).max(account.get_fraction() * MIN_PRESSURE_LIMIT),
        }
    }
}

impl Account {
    fn get_fraction(self) -> f64 {
        match self {
            Self::General => 1.0 - RESERVED_FRACTION,
            Self::Reserve => RESERVED_FRACTION,
        }
    }
}
