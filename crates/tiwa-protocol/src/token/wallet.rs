//! A device's invitations and vouchers.
//!
//! Every request derives from stored state alone, so a retry after a crash is identical and free.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    blind_rsa::{Blinding, RsaSignature},
    encoding::encode,
    hash::{Digest, hash_value},
    keys::RecordId,
    secret::Secret,
};
use zeroize::Zeroizing;

use super::{
    Invitation, IssuedBatch, IssuerRequest, MAX_BATCH_SIZE, Payment,
    message::{TOKEN_DOMAIN, VOUCHER_DOMAIN},
    series::{SeriesTable, VoucherValue, compute_series_id},
};
use crate::directory::{Directory, IssuerInfo, PeerId};

/// The number of latest records whose token can be fetched again without a further voucher.
const MAX_RESERVATIONS: usize = 256;

/// The state that a client persists. It grows by one entry for each invitation that is added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Wallet {
    /// Vouchers refer to these by index, so none is removed.
    accounts: Vec<Account>,
    vouchers: Vec<Voucher>,
    /// Oldest first. A record has one for each issuer that it has tried.
    reservations: VecDeque<(RecordId, Voucher)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Account {
    invitation: Invitation,
    /// Derives the vouchers. It differs between devices that share the invitation.
    seed: Secret,
    withdrawal_count: u32,
    unclaimed_count: u32,
}

/// The right to one storage token. The issuer cannot link it to its invitation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Voucher {
    account_index: usize,
    series_id: Digest,
    /// Derives the serial and the blinding factors.
    seed: Secret,
    signature: RsaSignature,
}

/// The next batch of vouchers of one invitation.
pub struct Withdrawal {
    account_index: usize,
    account: Account,
    /// Sorted, so that a promotion does not change the request.
    exchanger_ids: Vec<Digest>,
    generation: u32,
}

/// A request to the issuer, and the secrets that unblind its reply.
pub struct PendingRequest {
    /// What to send.
    pub request: IssuerRequest,
    blindings: Vec<Blinding>,
}

/// The verified result of a [`PendingRequest`]. The default is that of an invalid payment.
#[derive(Default)]
pub struct UnblindedBatch {
    /// Empty if the payment was already used up.
    pub signatures: Vec<RsaSignature>,
    issuer_id: Digest,
    remaining_count: u32,
}

/// How many new records a device can create.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TokenBalance {
    /// Whether the network requires tokens.
    pub is_required: bool,
    /// The vouchers on this device.
    pub available_count: usize,
    /// What its invitations still held at its last withdrawal. Other devices may have taken some.
    pub unclaimed_count: u64,
}

impl PartialEq for Wallet {
    fn eq(&self, other: &Self) -> bool {
        Zeroizing::new(encode(self)) == Zeroizing::new(encode(other))
    }
}

impl Wallet {
    /// Adds `invitation`, with a fresh `seed`. Adding a used-up one again makes the wallet ask the
    /// issuer again, whose earlier answer may have been wrong.
    pub fn add_invitation(&mut self, invitation: &Invitation, seed: &Secret) {
        let invitation_id = invitation.compute_id();
        match self.accounts.iter_mut().find(|other| other.invitation.compute_id() == invitation_id)
        {
            Some(account) if account.unclaimed_count == 0 => {
                account.unclaimed_count = invitation.quota
            }
            Some(_) => {}
            None => self.accounts.push(Account {
                invitation: invitation.clone(),
                seed: seed.clone(),
                withdrawal_count: 0,
                unclaimed_count: invitation.quota,
            }),
        }
    }

    /// Counts the vouchers that a refill replaces as unclaimed.
    pub fn get_balance(&self, directory: &Directory) -> TokenBalance {
        let table = SeriesTable::new(directory);
        let counts = self.count_vouchers().into_iter();
        let available_count =
            counts.filter(|&(id, _)| !table.is_replaceable(id)).map(|it| it.1).sum();
        let unclaimed_counts = self.accounts.iter().map(|account| account.unclaimed_count);
        TokenBalance {
            is_required: directory.requires_tokens(),
            available_count,
            unclaimed_count: unclaimed_counts.map(u64::from).sum::<u64>()
                + (self.vouchers.len() - available_count) as u64,
        }
    }

    /// Credits the vouchers that have expired, or have lost an issuer, to their invitations.
    pub fn refund_void_vouchers(&mut self, directory: &Directory) {
        let (table, mut void_counts) = (SeriesTable::new(directory), self.count_vouchers());
        void_counts.retain(|&series_id, _| table.is_replaceable(series_id));
        for voucher in self.vouchers.extract_if(.., |it| void_counts.contains_key(&it.series_id)) {
            self.accounts[voucher.account_index].unclaimed_count += 1;
        }
    }

    /// Returns `None` if every invitation is used up.
    pub fn plan_withdrawal(&self, directory: &Directory) -> Option<Withdrawal> {
        let account_index = self.accounts.iter().position(|account| account.unclaimed_count > 0)?;
        let signing =
            directory.issuers().iter().filter(|it| directory.find_signing_peer(it).is_some());
        let mut exchanger_ids = Vec::from_iter(signing.map(IssuerInfo::compute_id));
        exchanger_ids.sort_unstable();
        let (account, generation) =
            (self.accounts[account_index].clone(), directory.get_voucher_generation());
        Some(Withdrawal { account_index, account, exchanger_ids, generation })
    }

    /// Stores the vouchers of `withdrawal`, unless a concurrent call has done so.
    pub fn complete_withdrawal(&mut self, withdrawal: &Withdrawal, batch: &UnblindedBatch) {
        let account_index = withdrawal.account_index;
        let Some(account) = (self.accounts.get_mut(account_index))
            .filter(|account| account.withdrawal_count == withdrawal.account.withdrawal_count)
        else {
            return;
        };
        account.withdrawal_count += 1;
        // A new issuer has its own ledger, so it may report more than this device has left. The
        // stored count may already exclude this batch, if the issuer charged it before an earlier one.
        let local_count =
            withdrawal.account.unclaimed_count.saturating_sub(batch.signatures.len() as u32);
        account.unclaimed_count =
            account.unclaimed_count.min(local_count).min(batch.remaining_count);
        let seeds = withdrawal.iter_seeds(batch.issuer_id);
        let signed_seeds = seeds.zip(batch.signatures.iter().cloned());
        self.vouchers.extend(signed_seeds.map(|((seed, series_id), signature)| Voucher {
            account_index,
            series_id,
            seed,
            signature,
        }));
    }

    /// Assigns a voucher to `record_id`, unless it has one or the wallet has none. It prefers one
    /// that none of the `silent_issuers` exchanges. The caller persists the wallet before it sends
    /// the voucher, which no other record then gets: its issuer could link the two.
    pub fn reserve_voucher(
        &mut self,
        directory: &Directory,
        record_id: RecordId,
        silent_issuers: &[PeerId],
    ) {
        let table = SeriesTable::new(directory);
        (self.reservations)
            .retain(|(id, it)| *id != record_id || table.get_series(it.series_id).is_some());
        let reserved = self.find_reservation(directory, &record_id, silent_issuers);
        if reserved.is_some_and(|it| is_exchangeable(&table, it.series_id, silent_issuers)) {
            return;
        }
        let rank_series = |(series_id, count)| {
            let is_waiting = !is_exchangeable(&table, series_id, silent_issuers);
            let is_excluded = is_waiting && (reserved.is_some() || table.is_replaceable(series_id));
            // An issuer's last voucher is kept for when the others fail.
            let rank = (is_waiting, count == 1, table.get_series(series_id)?.generation);
            (!is_excluded).then_some((series_id, rank))
        };
        let ranks = BTreeMap::from_iter(self.count_vouchers().into_iter().filter_map(rank_series));
        let Some(best_rank) = ranks.values().min() else { return };
        // A wallet that was restored from a backup then does not try all its spent vouchers first.
        let draw = hash_value("tiwa/1/voucher-choice", &record_id).to_u64() as usize;
        let is_best =
            |&index: &usize| ranks.get(&self.vouchers[index].series_id) == Some(best_rank);
        let indexes = Vec::from_iter((0..self.vouchers.len()).filter(is_best));
        let voucher = self.vouchers.swap_remove(indexes[draw % indexes.len()]);
        self.reservations.push_back((record_id, voucher));
        self.reservations.drain(..self.reservations.len().saturating_sub(MAX_RESERVATIONS));
    }

    /// Returns the latest voucher of `record_id`, if possible one that none of the `silent_issuers`
    /// exchanges.
    pub fn find_reservation(
        &self,
        directory: &Directory,
        record_id: &RecordId,
        silent_issuers: &[PeerId],
    ) -> Option<&Voucher> {
        let reservations = self.reservations.iter().rev().filter(|(id, _)| id == record_id);
        let table = SeriesTable::new(directory);
        (reservations.map(|(_, voucher)| voucher))
            .min_by_key(|voucher| !is_exchangeable(&table, voucher.series_id, silent_issuers))
    }

    /// Drops the reserved `voucher`, after its issuer has rejected it.
    pub fn discard_reservation(&mut self, voucher: &Voucher) {
        self.reservations.retain(|(_, other)| other.signature != voucher.signature);
    }

    /// Counts the unreserved vouchers of each series.
    fn count_vouchers(&self) -> BTreeMap<Digest, usize> {
        let mut counts = BTreeMap::new();
        self.vouchers.iter().for_each(|it| *counts.entry(it.series_id).or_default() += 1);
        counts
    }
}

fn is_exchangeable(table: &SeriesTable, series_id: Digest, silent_issuers: &[PeerId]) -> bool {
    table.find_exchanger(series_id).is_some_and(|(peer_id, _)| !silent_issuers.contains(&peer_id))
}

fn derive_serial(voucher_seed: &Secret) -> Secret {
    voucher_seed.derive_secret("tiwa/1/voucher-serial", &())
}

impl Withdrawal {
    /// Returns the batch that follows if this one is granted in full, so that both can be requested
    /// at once. The caller then completes both, in order and in one update of the wallet, or neither.
    pub fn plan_successor(&self) -> Option<Self> {
        let remaining_count = self.account.unclaimed_count.checked_sub(MAX_BATCH_SIZE as u32);
        let account = Account {
            withdrawal_count: self.account.withdrawal_count + 1,
            unclaimed_count: remaining_count.filter(|&count| count > 0)?,
            ..self.account.clone()
        };
        Some(Self { account, exchanger_ids: self.exchanger_ids.clone(), ..*self })
    }

    /// Returns `None` if the key of `issuer` is malformed.
    pub fn build_request(&self, issuer: &IssuerInfo) -> Option<PendingRequest> {
        let signer_id = issuer.compute_id();
        let blindings = self.iter_seeds(signer_id).map(|(seed, series_id)| {
            let serial = derive_serial(&seed);
            let value = VoucherValue::new(&serial, series_id, signer_id);
            issuer.voucher_key.blind_value(VOUCHER_DOMAIN, &value, &seed)
        });
        let payment = Payment::Invitation(self.account.invitation.clone());
        Some(PendingRequest::new(issuer, payment, blindings.collect::<Option<_>>()?))
    }

    /// Returns each voucher's seed and series. They are spread evenly over the issuers, so that even
    /// a few outlast one's failure.
    fn iter_seeds(&self, signer_id: Digest) -> impl Iterator<Item = (Secret, Digest)> {
        let Account { seed, withdrawal_count, unclaimed_count, .. } = &self.account;
        let offset = hash_value("tiwa/1/voucher-offset", &(seed, withdrawal_count)).to_u64() as u32;
        let offset = (offset as usize).checked_rem(self.exchanger_ids.len()).unwrap_or(0);
        let exchanger_ids = self.exchanger_ids.iter().cycle().skip(offset);
        (0..*unclaimed_count).take(MAX_BATCH_SIZE).zip(exchanger_ids).map(move |(index, &id)| {
            let seed = seed.derive_secret("tiwa/1/voucher-seed", &(withdrawal_count, index));
            (seed, compute_series_id(signer_id, id, self.generation))
        })
    }
}

impl Voucher {
    /// Returns the only issuer that exchanges this voucher, if it can sign now.
    pub fn find_issuer<'a>(&self, directory: &'a Directory) -> Option<(PeerId, &'a IssuerInfo)> {
        SeriesTable::new(directory).find_exchanger(self.series_id)
    }

    /// Asks for the token of `record_id`. Returns `None` if the key of `issuer` is malformed.
    pub fn build_request(
        &self,
        issuer: &IssuerInfo,
        network_id: Digest,
        record_id: &RecordId,
    ) -> Option<PendingRequest> {
        let blinding =
            issuer.token_key.blind_value(TOKEN_DOMAIN, &(network_id, record_id), &self.seed)?;
        let (serial, signature) = (derive_serial(&self.seed), Box::new(self.signature.clone()));
        let payment = Payment::Voucher { serial, series_id: self.series_id, signature };
        Some(PendingRequest::new(issuer, payment, vec![blinding]))
    }
}

impl PendingRequest {
    fn new(issuer: &IssuerInfo, payment: Payment, blindings: Vec<Blinding>) -> Self {
        let blinded_messages =
            blindings.iter().map(|blinding| blinding.blinded_message.clone()).collect();
        let request = IssuerRequest { issuer_id: issuer.compute_id(), payment, blinded_messages };
        Self { request, blindings }
    }

    /// Returns `None` if a signature is invalid. An issuer therefore cannot tag a user with a key
    /// that the directory does not list.
    pub fn unblind_batch(&self, batch: &IssuedBatch) -> Option<UnblindedBatch> {
        let signatures = (self.blindings.iter().zip(&batch.blinded_signatures))
            .map(|(blinding, signature)| blinding.unblind_signature(signature).ok());
        // Otherwise an issuer could make a client present its invitation indefinitely.
        let is_complete = batch.blinded_signatures.len() >= self.blindings.len();
        Some(UnblindedBatch {
            signatures: signatures.collect::<Option<_>>()?,
            issuer_id: self.request.issuer_id,
            remaining_count: if is_complete { batch.remaining_count } else { 0 },
        })
    }
}
