//! What each invitation and voucher has paid for.

use std::collections::BTreeMap;

use tiwa_crypto::{
    blind_rsa::BlindedValue,
    hash::{Digest, hash_value},
};

use crate::register::StoreError;

/// Most repeats of one request that are signed again. It bounds the CPU time that a payment buys.
const MAX_REPEAT_COUNT: u32 = 64;

/// Names one counter of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CounterKey {
    /// Names the signer and the generation of the counted vouchers. See [`super::list_void_scopes`].
    pub scope: Digest,
    /// Of an invitation, a voucher or a request.
    pub hash: Digest,
}

/// An issuer's durable counters. They hold no time, no order and no record ID.
pub trait IssuerLedger {
    /// Returns 0 for a counter that was never set.
    fn get_counter(&mut self, key: &CounterKey) -> Result<u32, StoreError>;

    /// Sets all of `counters` durably, or none.
    fn set_counters(&mut self, counters: &BTreeMap<CounterKey, u32>) -> Result<(), StoreError>;

    /// Deletes at most `max_count` counters of `scope`, and returns their number.
    fn delete_counters(&mut self, scope: Digest, max_count: usize) -> Result<usize, StoreError>;
}

/// A ledger for tests and simulators.
impl IssuerLedger for BTreeMap<CounterKey, u32> {
    fn get_counter(&mut self, key: &CounterKey) -> Result<u32, StoreError> {
        Ok(self.get(key).copied().unwrap_or(0))
    }

    fn set_counters(&mut self, counters: &BTreeMap<CounterKey, u32>) -> Result<(), StoreError> {
        self.extend(counters);
        Ok(())
    }

    fn delete_counters(&mut self, scope: Digest, max_count: usize) -> Result<usize, StoreError> {
        Ok(self.extract_if(.., |key, _| key.scope == scope).take(max_count).count())
    }
}

/// Charges that see each other, and become durable together.
pub(super) struct LedgerTransaction<'a, L> {
    ledger: &'a mut L,
    changes: BTreeMap<CounterKey, u32>,
}

impl<'a, L: IssuerLedger> LedgerTransaction<'a, L> {
    pub fn new(ledger: &'a mut L) -> Self {
        Self { ledger, changes: BTreeMap::new() }
    }

    /// Returns the number of `messages` to sign, and what then remains of `quota`.
    pub fn charge_account(
        &mut self,
        account: CounterKey,
        quota: u32,
        messages: &[BlindedValue],
    ) -> Result<(u32, u32), StoreError> {
        let grant_hash = hash_value("tiwa/1/issuer-grant", &(account.hash, messages));
        let grant = CounterKey { hash: grant_hash, ..account };
        let remaining_count = quota.saturating_sub(self.get_counter(&account)?);
        if let granted_count @ 1.. = self.get_counter(&grant)? {
            let repeats =
                CounterKey { hash: hash_value("tiwa/1/issuer-repeat", &grant_hash), ..account };
            let repeat_count = self.get_counter(&repeats)?;
            if repeat_count >= MAX_REPEAT_COUNT {
                return Ok((0, remaining_count));
            }
            self.changes.insert(repeats, repeat_count + 1);
            return Ok((granted_count, remaining_count));
        }
        let granted_count = remaining_count.min(messages.len() as u32);
        let remaining_count = remaining_count - granted_count;
        if granted_count > 0 {
            self.changes.extend([(account, quota - remaining_count), (grant, granted_count)]);
        }
        Ok((granted_count, remaining_count))
    }

    /// Adds the rows that this transaction writes to the counter `key`.
    pub fn count_rows(&mut self, key: CounterKey) -> Result<(), StoreError> {
        if !self.changes.is_empty() {
            let row_count = self.get_counter(&key)?.saturating_add(self.changes.len() as u32);
            self.changes.insert(key, row_count);
        }
        Ok(())
    }

    pub fn commit(self) -> Result<(), StoreError> {
        if self.changes.is_empty() { Ok(()) } else { self.ledger.set_counters(&self.changes) }
    }

    fn get_counter(&mut self, key: &CounterKey) -> Result<u32, StoreError> {
        match self.changes.get(key) {
            Some(&value) => Ok(value),
            None => self.ledger.get_counter(key),
        }
    }
}
