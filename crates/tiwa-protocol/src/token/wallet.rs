//! A device's invitations and vouchers.
//!
//! Every request derives from stored state alone, so a retry after a crash is identical and free.

use std::collections::VecDeque;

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
    issuer_id: Digest,
    /// Derives the serial and the blinding factors.
    seed: Secret,
    signature: RsaSignature,
}

/// The next batch of vouchers of one invitation.
pub struct Withdrawal {
    account_index: usize,
    account: Account,
    /// Sorted by identity key, so that a promotion does not change the request.
    issuers: Vec<IssuerInfo>,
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

    /// Counts the vouchers of issuers that `directory` no longer lists as unclaimed.
    pub fn get_balance(&self, directory: &Directory) -> TokenBalance {
        let available_count = self.list_valid_indexes(directory).len();
        let unclaimed_counts = self.accounts.iter().map(|account| account.unclaimed_count);
        TokenBalance {
            is_required: directory.requires_tokens(),
            available_count,
            unclaimed_count: unclaimed_counts.map(u64::from).sum::<u64>()
                + (self.vouchers.len() - available_count) as u64,
        }
    }

    /// Credits the vouchers of issuers that `directory` no longer lists to their invitations.
    pub fn refund_void_vouchers(&mut self, directory: &Directory) {
        let issuer_ids = list_issuer_ids(directory);
        for voucher in self.vouchers.extract_if(.., |other| !issuer_ids.contains(&other.issuer_id))
        {
            self.accounts[voucher.account_index].unclaimed_count += 1;
        }
    }

    /// Returns `None` if every invitation is used up.
    pub fn plan_withdrawal(&self, directory: &Directory) -> Option<Withdrawal> {
        let account_index = self.accounts.iter().position(|account| account.unclaimed_count > 0)?;
        let mut issuers = directory.issuers().to_vec();
        issuers.sort_by_key(|issuer| issuer.identity_key);
        Some(Withdrawal { account_index, account: self.accounts[account_index].clone(), issuers })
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
        let signed_seeds = withdrawal.iter_seeds().zip(batch.signatures.iter().cloned());
        self.vouchers.extend(signed_seeds.map(|(seed, signature)| Voucher {
            account_index,
            issuer_id: batch.issuer_id,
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
        let issuer_ids = list_issuer_ids(directory);
        (self.reservations)
            .retain(|(id, voucher)| *id != record_id || issuer_ids.contains(&voucher.issuer_id));
        let is_preferred = |voucher: &Voucher| !voucher.needs_issuer(directory, silent_issuers);
        let reserved = self.find_reservation(directory, &record_id, silent_issuers);
        if reserved.is_some_and(is_preferred) {
            return;
        }
        let mut indexes = self.list_valid_indexes(directory);
        // A wallet that was restored from a backup then does not try all its spent vouchers first.
        let draw = hash_value("tiwa/1/voucher-choice", &record_id).to_u64() as usize;
        let first_position = draw.checked_rem(indexes.len()).unwrap_or(0);
        indexes.rotate_left(first_position);
        let preferred_index = indexes.iter().find(|&&index| is_preferred(&self.vouchers[index]));
        if let Some(&index) = preferred_index.or(indexes.first().filter(|_| reserved.is_none())) {
            self.reservations.push_back((record_id, self.vouchers.swap_remove(index)));
        }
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
        (reservations.map(|(_, voucher)| voucher))
            .min_by_key(|voucher| voucher.needs_issuer(directory, silent_issuers))
    }

    /// Drops the reserved `voucher`, after its issuer has rejected it.
    pub fn discard_reservation(&mut self, voucher: &Voucher) {
        self.reservations.retain(|(_, other)| other.signature != voucher.signature);
    }

    fn list_valid_indexes(&self, directory: &Directory) -> Vec<usize> {
        let issuer_ids = list_issuer_ids(directory);
        let is_valid = |&index: &usize| issuer_ids.contains(&self.vouchers[index].issuer_id);
        (0..self.vouchers.len()).filter(is_valid).collect()
    }
}

fn list_issuer_ids(directory: &Directory) -> Vec<Digest> {
    directory.issuers().iter().map(IssuerInfo::compute_id).collect()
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
        Some(Self { account, account_index: self.account_index, issuers: self.issuers.clone() })
    }

    /// Returns `None` if the key of `issuer` is malformed.
    pub fn build_request(&self, issuer: &IssuerInfo) -> Option<PendingRequest> {
        let blindings = self.iter_seeds().map(|seed| {
            issuer.voucher_key.blind_value(VOUCHER_DOMAIN, &derive_serial(&seed), &seed)
        });
        let payment = Payment::Invitation(self.account.invitation.clone());
        Some(PendingRequest::new(issuer, payment, blindings.collect::<Option<_>>()?))
    }

    /// Spreads the vouchers evenly over the issuers, so that even a few outlast one's failure.
    fn iter_seeds(&self) -> impl Iterator<Item = Secret> {
        let Account { seed, withdrawal_count, unclaimed_count, .. } = &self.account;
        let offset = hash_value("tiwa/1/voucher-offset", &(seed, withdrawal_count)).to_u64() as u32;
        let mut issuers = self.issuers.iter().cycle();
        issuers.nth((offset as usize).checked_rem(self.issuers.len()).unwrap_or(0));
        (0..*unclaimed_count).take(MAX_BATCH_SIZE).zip(issuers).map(move |(index, issuer)| {
            let mut seed = seed.derive_secret("tiwa/1/voucher-seed", &(withdrawal_count, index));
            while self.find_first_ranked_issuer(&seed) != Some(issuer) {
                seed = seed.derive_secret("tiwa/1/voucher-seed", &());
            }
            seed
        })
    }

    fn find_first_ranked_issuer(&self, voucher_seed: &Secret) -> Option<&IssuerInfo> {
        let serial = derive_serial(voucher_seed);
        self.issuers.iter().min_by_key(|issuer| issuer.compute_rank(&serial))
    }
}

impl Voucher {
    /// Returns the issuer that exchanges this voucher.
    pub fn find_issuer<'a>(&self, directory: &'a Directory) -> Option<(PeerId, &'a IssuerInfo)> {
        directory.find_exchanging_issuer(&derive_serial(&self.seed))
    }

    fn needs_issuer(&self, directory: &Directory, peer_ids: &[PeerId]) -> bool {
        self.find_issuer(directory).is_some_and(|(peer_id, _)| peer_ids.contains(&peer_id))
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
        Some(PendingRequest::new(issuer, Payment::Voucher { serial, signature }, vec![blinding]))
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
