//! `tiwa tokens`.

use anyhow::Result;
use tiwa_client::{Invitation, TokenBalance, Vault};

use super::{
    failure::UsageError,
    input::read_invitation,
    output::{Report, print_progress},
    session::Session,
};

#[derive(clap::Args)]
pub struct TokensArguments {
    #[command(subcommand)]
    command: Option<TokensCommand>,
}

#[derive(clap::Subcommand)]
enum TokensCommand {
    /// Add an invitation from your group, and fetch tokens from it
    Add {
        /// The invitation; "-" asks for it, or reads standard input
        #[arg(required = true)]
        code: Vec<String>,
    },
    /// Fetch further tokens from this device's invitations
    Refill {
        /// Fetch until this device has this many, up to 20000; a new MiB takes about 2.5 [default: about 1000]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=20_000))]
        count: Option<u16>,
    },
}

pub async fn run_command(arguments: TokensArguments, session: &mut Session) -> Result<Report> {
    let balance = match arguments.command {
        None => session.open_vault()?.get_token_balance()?,
        Some(TokensCommand::Add { code }) => {
            let code = read_invitation(code.concat())?;
            check_invitation(&code)?;
            redeem_invitation(session.open_vault()?, &code).await?
        }
        Some(TokensCommand::Refill { count }) => {
            refill_tokens(session.open_vault()?, count).await?
        }
    };
    Ok(Report { text: describe_balance(balance) + "\n", json: serde_json::to_value(balance)? })
}

/// The parser's own error would print the code.
pub fn check_invitation(code: &str) -> Result<(), UsageError> {
    Invitation::from_code(code).map(drop).map_err(|error| UsageError(error.to_string()))
}

/// For `tiwa init`. A failure is only a warning, because that command cannot be repeated.
pub async fn redeem_first_invitation(vault: &Vault, code: Option<&str>) -> Option<TokenBalance> {
    let Some(code) = code else {
        if vault.network().directory().requires_tokens() {
            print_progress("Saving a new record needs an invitation: run `tiwa tokens add CODE`.");
        }
        return None;
    };
    let result = redeem_invitation(vault, code).await;
    print_progress(&match &result {
        Ok(balance) => describe_balance(*balance),
        Err(error) => format!("warning: {error:#}; repeat this step with `tiwa tokens add CODE`"),
    });
    result.ok()
}

pub async fn redeem_invitation(vault: &Vault, code: &str) -> Result<TokenBalance> {
    vault.add_invitation(code)?;
    refill_tokens(vault, None).await
}

async fn refill_tokens(vault: &Vault, token_count: Option<u16>) -> Result<TokenBalance> {
    print_progress("Fetching storage tokens...");
    Ok(match token_count {
        Some(token_count) => vault.refill_tokens_to(token_count.into()).await?,
        None => vault.refill_tokens().await?,
    })
}

fn describe_balance(balance: TokenBalance) -> String {
    let TokenBalance { is_required, available_count, unclaimed_count } = balance;
    if !is_required {
        return "This network needs no storage tokens.".to_owned();
    }
    format!(
        "Storage tokens: {available_count} on this device, {unclaimed_count} more on its invitations."
    )
}
