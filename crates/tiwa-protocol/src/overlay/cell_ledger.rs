//! A leaky bucket of cells that leaves room for the clients that have used least of it.
//!
//! The ledger attributes its debt to addresses and connections. A client sees the total debt plus
//! half of its address's and half of its own, so a flood reaches the limit while others are below it.

use std::{collections::BTreeMap, time::Duration};

use super::fair_queue::ClientKey;
use crate::{
    link::{LinkId, SourceId},
    time::MonotonicTime,
};

/// All debts are in cells.
#[derive(Default)]
pub(super) struct CellLedger {
    total_debt: f64,
    source_debts: BTreeMap<SourceId, f64>,
    client_debts: BTreeMap<LinkId, f64>,
    /// As of `drained_at`.
    common_debt: f64,
    drained_at: MonotonicTime,
}

impl CellLedger {
    /// Draining visits every debt, so it runs at most this often.
    const DRAIN_INTERVAL: Duration = Duration::from_millis(50);

    /// Repays `cells_per_s` since the last call. Each debt falls by the same factor.
    pub fn drain_cells(&mut self, cells_per_s: f64, now: MonotonicTime) {
        let elapsed = now.duration_since(self.drained_at);
        if elapsed < Self::DRAIN_INTERVAL {
            return;
        }
        self.drained_at = now;
        let remaining_debt = (self.total_debt - cells_per_s * elapsed.as_secs_f64()).max(0.0);
        let factor = remaining_debt / self.total_debt.max(1.0);
        self.total_debt = remaining_debt;
        let scale_debt = |debt: &mut f64| {
            *debt *= factor;
            *debt >= 1.0
        };
        self.source_debts.retain(|_, debt| scale_debt(debt));
        self.client_debts.retain(|_, debt| scale_debt(debt));
        self.common_debt = remaining_debt - self.client_debts.values().copied().fold(0.0, f64::max);
    }

    /// Returns the debt of all connections but the one that has the most.
    pub fn get_common_debt(&self) -> f64 {
        self.common_debt
    }

    pub fn get_client_debt(&self, link_id: LinkId) -> f64 {
        self.client_debts.get(&link_id).copied().unwrap_or(0.0)
    }

    /// Returns the debt that a client sees when it asks for `cell_count` more.
    ///
    /// The size counts only as far as the client already has a debt. New clients' large and small
    /// batches are then refused equally often, and a flood's last batch takes no room from others.
    pub fn compute_pressure(&self, (source_id, link_id): ClientKey, cell_count: usize) -> f64 {
        let source_debt = self.source_debts.get(&source_id).copied().unwrap_or(0.0);
        let client_debt = self.get_client_debt(link_id);
        let repeated_cells = client_debt.min(cell_count as f64);
        self.total_debt + (source_debt + client_debt) / 2.0 + 2.0 * repeated_cells
    }

    /// A negative `cell_count` is a refund.
    pub fn charge_cells(&mut self, (source_id, link_id): ClientKey, cell_count: f64) {
        let source_debt = self.source_debts.entry(source_id).or_default();
        let client_debt = self.client_debts.entry(link_id).or_default();
        for debt in [&mut self.total_debt, source_debt, client_debt] {
            *debt = (*debt + cell_count).max(0.0);
        }
    }
}
