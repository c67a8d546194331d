//! A device's invitations and storage tokens, in its encrypted state.

use tiwa_protocol::token::MAX_BATCH_SIZE;

use super::{Vault, VaultError, state::StateDirectory};
use crate::{ClientError, Invitation, TokenBalance, TokenError, Wallet, WalletStore};

pub const WALLET_FILE_NAME: &str = "wallet";
/// Enough for about 400 MB. The rest stays on the invitation, for other devices or after a loss.
const REFILL_TARGET_COUNT: usize = 18 * MAX_BATCH_SIZE;

impl WalletStore for StateDirectory {
    fn update_wallet(&self, update: &dyn Fn(&mut Wallet)) -> Result<Wallet, TokenError> {
        self.wallet_owner.as_deref().unwrap_or(self).update_cache(WALLET_FILE_NAME, update).map_err(
            |error| {
                TokenError::WalletUnavailable(match &error {
                    VaultError::Io { source, .. } => format!("{error}: {source}"),
                    _ => format!("{error}; move that file away, and add your invitation again"),
                })
            },
        )
    }
}

impl From<TokenError> for VaultError {
    fn from(error: TokenError) -> Self {
        Self::Client(ClientError::Token(error))
    }
}

impl Vault {
    /// Stores the invitation `code` for [`Self::refill_tokens`], without using the network.
    pub fn add_invitation(&self, code: &str) -> Result<(), VaultError> {
        Ok(self.client.add_invitation(&Invitation::from_code(code).map_err(TokenError::from)?)?)
    }

    /// Moves tokens from this device's invitations to the device, until it has about 1,000.
    ///
    /// Call it when the user asks, not before a save: the issuer sees the invitation and the time.
    pub async fn refill_tokens(&self) -> Result<TokenBalance, VaultError> {
        self.refill_tokens_to(REFILL_TARGET_COUNT).await
    }

    /// Like [`Self::refill_tokens`], until the device has `token_count`.
    pub async fn refill_tokens_to(&self, token_count: usize) -> Result<TokenBalance, VaultError> {
        self.client.connect().await?;
        Ok(self.client.refill_tokens(token_count).await?)
    }

    /// Fails if an upload of `required_count` new records would spend every token and still fail.
    pub(super) fn check_token_balance(&self, required_count: u64) -> Result<(), VaultError> {
        let balance = self.get_token_balance()?;
        let total_count = balance.available_count as u64 + balance.unclaimed_count;
        if balance.is_required && total_count < required_count {
            return Err(TokenError::Insufficient { required_count, total_count }.into());
        }
        Ok(())
    }

    /// Returns how many new records this device can create, without using the network.
    pub fn get_token_balance(&self) -> Result<TokenBalance, VaultError> {
        Ok(self.client.get_token_balance()?)
    }
}
