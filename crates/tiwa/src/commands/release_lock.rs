//! `tiwa release set --lock`, `release cancel --code` and `release extend`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{LockedPlan, ReleaseCode, VaultError},
};

use super::{
    deadline::{format_time, format_utc, parse_time},
    failure::UsageError,
    input::{ask_question, read_release_code},
    output::{Report, print_progress},
    progress::create_progress_display,
    release::{cancel_ordinary_release, describe_release},
    session::Session,
};

pub const LOCK_CHOICE: &str = "\
Not locked: whoever gets this device and its passphrase, or your recovery phrase, can cancel the
  release, send it to someone else, or postpone it for ever.
Locked: they can only postpone it until a final deadline. It releases the content as it is now.
  Only a release code stops it, so if you lose that code, it WILL fire.";
/// The times that the code may be mistyped while it is confirmed.
const MAX_CONFIRMATION_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct ExtendArguments {
    /// The record's name
    name: String,
    /// The new final deadline, such as "2031-03-14 18:00" (local time)
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    final_deadline: u64,
    /// Read the release code from standard input
    #[arg(long, required = true)]
    code: bool,
}

pub fn ask_final_deadline() -> Result<u64> {
    let question =
        "The final deadline, such as 2031-03-14 18:00. No check-in postpones it further:";
    let answer = ask_question(question)?.unwrap_or_default();
    Ok(parse_time(&answer.to_uppercase()).map_err(UsageError)?)
}

/// Shows the code before anything is written, so that no interruption leaves a release without one.
pub fn confirm_release_code(plan: &LockedPlan, is_confirmed: bool) -> Result<()> {
    print_progress(&format!(
        "Final deadline: {}\n\
         Release code:   {}\n\
         Write the code on paper, or give it to someone whom you trust. Keep it away from this device \
         and from your recovery phrase. It is not stored, and nothing else stops this release.",
        format_time(plan.final_deadline_ms),
        *plan.code.format_words(),
    ));
    if is_confirmed || !stdin().is_terminal() {
        return Ok(());
    }
    for _ in 0..MAX_CONFIRMATION_COUNT {
        match read_release_code().and_then(|copy| verify_copy(plan, &copy)) {
            Ok(()) => return Ok(()),
            Err(error) => print_progress(&format!("{error:#}")),
        }
    }
    anyhow::bail!("the release code is not confirmed; nothing was changed")
}

pub fn verify_copy(plan: &LockedPlan, copy: &ReleaseCode) -> Result<()> {
    ensure!(*copy == plan.code, "these words are not the release code; check your copy");
    Ok(())
}

/// Sets the release, and then cancels the ordinary release that it replaces.
pub async fn set_locked_release(vault: &Vault, plan: &LockedPlan) -> Result<()> {
    let name = &plan.terms.record.name;
    let result = vault.set_locked_release(plan, &create_progress_display("Copying")).await;
    let is_unknown = result.as_ref().is_err_and(VaultError::is_retryable);
    result.with_context(|| match is_unknown {
        true => format!(
            "the locked release of {name:?} may be set; keep its code, and cancel it with that \
             before you try again"
        ),
        false => format!("cannot set the locked release of {name:?}"),
    })?;
    if plan.terms.record.has_release {
        let result = cancel_ordinary_release(vault, name).await;
        result.context("the locked release is set, but the earlier one remains")?;
    }
    Ok(())
}

pub fn describe_lock(plan: &LockedPlan, json: &mut Value) {
    json["locked"] = json!(true);
    json["release_code"] = json!(*plan.code.format_words());
    add_final_deadline(json, plan.final_deadline_ms);
}

pub fn add_final_deadline(json: &mut Value, final_deadline_ms: u64) {
    json["final_deadline"] = json!(format_utc(final_deadline_ms));
    json["final_deadline_unix_ms"] = json!(final_deadline_ms);
}

/// Returns whether the release was still set.
pub async fn cancel_locked_release(vault: &Vault, name: &str, code: &ReleaseCode) -> Result<bool> {
    let on_progress = create_progress_display("Deleting the copy");
    vault.cancel_locked_release(name, code, &on_progress).await.map_err(|error| {
        let outcome = if error.is_retryable() { "may NOT be" } else { "is NOT" };
        anyhow::Error::from(error).context(format!("the release of {name:?} {outcome} cancelled"))
    })
}

pub async fn extend_release(arguments: ExtendArguments, session: &mut Session) -> Result<Report> {
    let ExtendArguments { name, final_deadline, .. } = arguments;
    let vault = session.open_vault()?;
    let result = vault.extend_locked_release(&name, &read_release_code()?, final_deadline).await;
    let release = result.with_context(|| format!("cannot move the final deadline of {name:?}"))?;
    let (text, json) = describe_release(&release, true);
    Ok(Report { text, json })
}
