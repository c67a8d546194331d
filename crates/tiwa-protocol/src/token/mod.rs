//! Blind storage tokens, without which members refuse a new record.
//!
//! A group signs an [`Invitation`]. Its holder's [`Wallet`] withdraws anonymous vouchers from the
//! issuer in advance, and exchanges one for the [`StorageToken`] of each new record.

mod invitation;
mod issuer;
mod ledger;
mod message;
mod series;
mod wallet;

pub use invitation::{Invitation, MalformedInvitation};
pub use issuer::{Grant, IssuerFault, IssuerKeys, MAX_ROWS_PER_GENERATION};
pub use ledger::{CounterKey, IssuerLedger};
pub use message::{
    IssuedBatch, IssuerRefusal, IssuerReply, IssuerRequest, MAX_BATCH_SIZE, Payment, StorageToken,
};
pub use series::list_void_scopes;
pub use wallet::{PendingRequest, TokenBalance, UnblindedBatch, Voucher, Wallet, Withdrawal};
