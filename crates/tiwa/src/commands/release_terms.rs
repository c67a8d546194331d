//! `tiwa release set`.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{Deadline, ReleaseChange, ReleasePlan, VaultError},
};

use super::{
    contacts::resolve_recipients,
    deadline::{format_duration, format_time, format_utc, parse_duration, parse_time},
    device::confirm_phrase,
    input::{ask_question, require_yes},
    output::{Report, print_progress},
    profile::Profile,
    progress::create_progress_display,
    records::explain_trailing_slash,
    release::{list_addresses, warn_of_outdated_index},
    release_lock::{
        LOCK_CHOICE, ask_final_deadline, confirm_release_code, describe_lock, set_locked_release,
    },
    session::Session,
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("terms").required(true).multiple(true))]
pub struct SetArguments {
    /// The record's name
    name: String,
    /// 1 to 8 addresses or contact names; they replace any earlier recipients
    #[arg(long = "to", value_name = "RECIPIENT", group = "terms", num_args = 1.., value_delimiter = ',')]
    recipients: Vec<String>,
    /// The time until the deadline, in s, min, h, d or w, such as 36h or "3d 12h"
    #[arg(long, value_name = "DURATION", group = "terms", value_parser = parse_duration)]
    after: Option<Duration>,
    /// The first deadline, such as "2031-03-14 18:00" (local time) or "2031-03-14 17:00 UTC"
    #[arg(long, value_name = "TIME", group = "terms", conflicts_with = "after", value_parser = parse_time)]
    at: Option<u64>,
    /// Do not sign the release, so that recipients see its sender as unverified
    #[arg(long, group = "terms")]
    anonymous: bool,
    /// Sign a release that was anonymous
    #[arg(long, group = "terms", conflicts_with = "anonymous")]
    signed: bool,
    /// Release a copy that only a new release code can cancel, even from this device
    #[arg(long, group = "terms", requires = "final_deadline")]
    lock: bool,
    /// The time beyond which no check-in postpones the locked release
    #[arg(long, value_name = "TIME", requires = "lock", value_parser = parse_time)]
    final_deadline: Option<u64>,
}

pub async fn set_release(arguments: SetArguments, session: &mut Session) -> Result<Report> {
    let SetArguments { name, recipients, after, at, anonymous, signed, mut final_deadline, .. } =
        arguments;
    let deadline = after.map(Deadline::After).or(at.map(Deadline::At));
    let is_confirmed = session.is_confirmed;
    let describe_error = || format!("cannot set the release of {name:?}");
    let vault = session.open_vault()?;
    let recipients =
        (!recipients.is_empty()).then(|| resolve_recipients(vault, &recipients)).transpose()?;
    let change = ReleaseChange {
        recipients,
        deadline,
        is_anonymous: (anonymous || signed).then_some(anonymous),
    };
    vault.validate_release_change(&name, &change).with_context(describe_error)?;
    if !is_confirmed && !vault.is_phrase_confirmed()? {
        print_progress("If you lose this device, only the recovery phrase can stop a release.");
        confirm_phrase(vault).context(
            "the first release needs the recovery phrase on standard input, or --yes; nothing was changed",
        )?;
    }
    let plan = vault
        .plan_release_change(&name, change, &create_progress_display("Checking the content"))
        .await;
    let plan = plan.map_err(explain_trailing_slash(&name)).with_context(describe_error)?;
    let anonymous = plan.note().is_anonymous;
    let sender =
        if anonymous { "unverified".to_owned() } else { vault.get_fingerprint().to_string() };
    print_progress(&describe_plan(&plan, &sender, &Profile::load(vault).unwrap_or_default()));
    if !is_confirmed && final_deadline.is_none() {
        let question = format!("{LOCK_CHOICE}\nTo lock it, type lock. Set this release? [y/N]");
        match ask_question(&question)?.as_deref() {
            None => {}
            Some("l" | "lock") => final_deadline = Some(ask_final_deadline()?),
            Some(answer) => require_yes(answer)?,
        }
    }
    let Some(final_deadline_ms) = final_deadline else {
        let json = convert_plan(&plan);
        let result = vault.set_release(plan).await;
        if result.as_ref().is_err_and(VaultError::is_retryable) {
            print_progress(
                "warning: the release may be set although this command failed; \
                 repeat it, or run `tiwa release cancel NAME` until that succeeds",
            );
        }
        result.with_context(describe_error)?;
        return Ok(finish_release(vault, json).await);
    };
    let plan = plan.lock(final_deadline_ms).with_context(describe_error)?;
    confirm_release_code(&plan, is_confirmed)?;
    set_locked_release(vault, &plan).await?;
    print_progress("Close this terminal, and delete the command from your shell's history.");
    let mut json = convert_plan(&plan.terms);
    describe_lock(&plan, &mut json);
    Ok(finish_release(vault, json).await)
}

fn convert_plan(plan: &ReleasePlan) -> Value {
    json!({
        "name": plan.record.name,
        "size_bytes": plan.record.size_bytes,
        "recipients": list_addresses(&plan.note().recipients),
        "anonymous": plan.note().is_anonymous,
        "deadline": format_utc(plan.deadline_ms),
        "deadline_unix_ms": plan.deadline_ms,
        "interval_ms": plan.interval_ms(),
    })
}

async fn finish_release(vault: &Vault, json: Value) -> Report {
    print_progress("The release is set. Run `tiwa check-in` before the deadline to postpone it.");
    let on_scan = || {
        print_progress(
            "Reading every record once, to build the release index. Interrupting this is safe.",
        );
    };
    if let Err(error) = vault.build_release_index(on_scan).await {
        warn_of_outdated_index(&error);
    }
    Report::from_json(json)
}

fn describe_plan(plan: &ReleasePlan, sender: &str, profile: &Profile) -> String {
    let (record, contacts) = (&plan.record, &profile.contacts);
    let kind = if record.is_directory { "a directory with all its files" } else { "a file" };
    let mut text = format!("Content:    {:?}, {} bytes, {kind}\n", record.name, record.size_bytes);
    let recipients = &plan.note().recipients;
    for recipient in recipients {
        text += &format!("Recipient:  {}\n", contacts.describe_recipient(recipient));
        if let Some(name) = profile.former_addresses.get(recipient) {
            text += &format!("            This is a FORMER address of {name}; --to replaces it.\n");
        }
    }
    for removed in plan.replaced_recipients.iter().filter(|old| !recipients.contains(old)) {
        text += &format!("No longer:  {}\n", contacts.describe_recipient(removed));
    }
    text + &format!(
        "Sender:     {sender}\n\
         Deadline:   {}\n\
         Interval:   {}, from each check-in to the next deadline\n\
         After a missed deadline the release cannot be undone.",
        format_time(plan.deadline_ms),
        format_duration(plan.interval_ms()),
    )
}
