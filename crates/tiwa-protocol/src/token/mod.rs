//! Blind storage tokens, without which members refuse a new record.
//!
//! A group signs an [`Invitation`]. Its holder's [`Wallet`] withdraws anonymous vouchers from the
//! issuer in advance, and exchanges one for the [`StorageToken`] of each new record.

mod invitation;
mod issuer;
mod ledger;
mod message;
mod wallet;

pub use invitation::{Invitation, MalformedInvitation};
pub use issuer::{Grant, IssuerFault, IssuerKeys};
pub use ledger::{CounterKey, IssuerLedger};
pub use message::{
    IssuedBatch, IssuerRefusal, IssuerReply, IssuerRequest, MAX_BATCH_SIZE, Payment, StorageToken,
};
pub use wallet::{PendingRequest, TokenBalance, UnblindedBatch, Voucher, Wallet, Withdrawal};
