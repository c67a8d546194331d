//! Plans a release for the page's review, and sets exactly that plan.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tiwa_client::vault::{Deadline, LockedPlan, ReleaseChange, ReleaseCode, ReleasePlan};

use super::{consent::attach_consent, unlocked::UnlockedVault};
use crate::commands::{
    contacts::resolve_recipients,
    deadline::{parse_duration, parse_time},
    failure::UsageError,
    profile::SecretText,
    records::describe_record,
    release::list_addresses,
    release_lock::{describe_lock, set_locked_release, verify_copy},
};

pub enum ReviewedPlan {
    Ordinary(ReleasePlan),
    Locked(LockedPlan),
}

/// An absent term stays as it is.
#[derive(Deserialize)]
pub struct PlanRequest {
    name: String,
    recipients: Option<Vec<String>>,
    deadline: Option<DeadlineText>,
    anonymous: Option<bool>,
    /// Locks the release. As for `--final-deadline`.
    final_deadline: Option<String>,
    #[serde(default)]
    accepted_warnings: Vec<String>,
}

/// As for `--after` and `--at`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum DeadlineText {
    After(String),
    At(String),
}

pub async fn plan_release(unlocked: &UnlockedVault, request: PlanRequest) -> Result<Value> {
    let vault = &attach_consent(&unlocked.vault, request.accepted_warnings);
    ensure!(vault.is_phrase_confirmed()?, "confirm the recovery phrase before setting a release");
    let recipients =
        request.recipients.map(|texts| resolve_recipients(vault, &texts)).transpose()?;
    let deadline = request.deadline.as_ref().map(|deadline| match deadline {
        DeadlineText::After(text) => parse_duration(text).map(Deadline::After),
        DeadlineText::At(text) => parse_time(text).map(Deadline::At),
    });
    let deadline = deadline.transpose().map_err(UsageError)?;
    let change = ReleaseChange { recipients, deadline, is_anonymous: request.anonymous };
    let plan = vault.plan_release_change(&request.name, change, &|_| {}).await?;
    let plan_id: u32 = rand::random();
    let mut json = json!({
        "plan_id": plan_id,
        "record": describe_record(&plan.record),
        "recipients": list_addresses(&plan.note().recipients),
        "replaced_recipients": list_addresses(&plan.replaced_recipients),
        "anonymous": plan.note().is_anonymous,
        "deadline_unix_ms": plan.deadline_ms,
        "interval_ms": plan.interval_ms(),
    });
    let plan = match request.final_deadline {
        None => ReviewedPlan::Ordinary(plan),
        Some(text) => {
            let plan = plan.lock(parse_time(&text).map_err(UsageError)?)?;
            describe_lock(&plan, &mut json);
            ReviewedPlan::Locked(plan)
        }
    };
    unlocked.lock_operations().release_plan = Some((plan_id, plan));
    Ok(json)
}

/// A locked plan needs the owner's `copy` of its code, and survives a mistyped one.
pub async fn set_release(
    unlocked: &UnlockedVault,
    plan_id: u32,
    copy: Option<SecretText>,
) -> Result<()> {
    let stored = {
        let stored = &mut unlocked.lock_operations().release_plan;
        if let Some((_, ReviewedPlan::Locked(plan))) = stored {
            verify_copy(plan, &ReleaseCode::parse(copy.as_ref().map_or("", |text| &text.0))?)?;
        }
        stored.take_if(|(id, _)| *id == plan_id)
    };
    match stored.context("this review is out of date; go back and review again")?.1 {
        ReviewedPlan::Locked(plan) => set_locked_release(&unlocked.vault, &plan).await?,
        ReviewedPlan::Ordinary(plan) => match unlocked.vault.set_release(plan).await {
            Err(error) if error.is_retryable() => Err(error).context(
                "the release may or may not be set; go back and set it again, or cancel it",
            )?,
            result => drop(result?),
        },
    }
    unlocked.index_request.notify_one();
    Ok(())
}
