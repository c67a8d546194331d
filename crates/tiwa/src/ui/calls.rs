//! The page's calls on an unlocked vault, apart from transfers.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tiwa_client::{
    Vault,
    vault::{Deadline, ReleaseChange, SignedGenesis, parse_recovery_phrase},
};

use super::{
    check_in::{dismiss_outcome, run_check_in},
    consent::{ReleaseWarning, attach_consent, request_missing_consent},
    desktop::open_with_default_application,
    inbox::mark_read,
    releases::{describe_cached_releases, dismiss_change, publish_report, remove_change},
    transfers::{ContentSource, read_text},
    unlocked::UnlockedVault,
};
use crate::commands::{
    contacts::{Contact, resolve_recipients},
    deadline::{parse_duration, parse_time},
    failure::UsageError,
    profile::{Profile, SecretText},
    records::describe_record,
    release::{cancel_release, list_addresses},
    tokens::redeem_invitation,
};

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum VaultCall {
    GetUnconfirmedPhrase,
    ConfirmPhrase { phrase: SecretText },
    ListRecords { listing: Listing },
    HasNewNames,
    ReadText { source: ContentSource },
    RemoveRecord(RecordRequest),
    CancelTransfer { transfer_id: String },
    OpenOutputDirectory,
    ListReleases,
    ListCachedReleases,
    ListIndexedNames,
    RefreshRecord { name: String },
    ReviewRelease { name: String },
    CheckIn,
    DismissCheckIn,
    DismissChange { name: String },
    AcknowledgeFiring { name: String },
    PlanRelease(PlanRequest),
    SetRelease { plan_id: u32 },
    CancelRelease(RecordRequest),
    RehearseRelease { recipients: Vec<String>, anonymous: bool },
    MarkRead { id: String },
    SaveContact(ContactRequest),
    RemoveContact { name: String },
    AddIdentities { text: SecretText },
    RemoveIdentity { address: String },
    AddInvitation { code: SecretText },
    RefillTokens,
    UpdateNetwork { text: String },
    RepairCatalog { acknowledge_loss: bool },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Listing {
    Cached,
    CachedAndNew,
    Confirmed,
    Surviving,
}

#[derive(Deserialize)]
pub struct RecordRequest {
    name: String,
    #[serde(default)]
    is_release_shown: bool,
    #[serde(default)]
    accepted_warnings: Vec<String>,
}

/// An absent term stays as it is.
#[derive(Deserialize)]
pub struct PlanRequest {
    name: String,
    recipients: Option<Vec<String>>,
    deadline: Option<DeadlineText>,
    anonymous: Option<bool>,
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

#[derive(Deserialize)]
pub struct ContactRequest {
    replaced_name: Option<String>,
    name: String,
    address: Option<String>,
    fingerprint: Option<String>,
}

pub async fn run_call(unlocked: &UnlockedVault, call: VaultCall) -> Result<Value> {
    request_missing_consent(&unlocked.vault, dispatch_call(unlocked, call).await)
}

async fn dispatch_call(unlocked: &UnlockedVault, call: VaultCall) -> Result<Value> {
    let vault = &unlocked.vault;
    match call {
        VaultCall::GetUnconfirmedPhrase => {
            return Ok(json!(vault.get_unconfirmed_phrase()?.as_deref()));
        }
        VaultCall::ConfirmPhrase { phrase } => {
            vault.confirm_phrase(&parse_recovery_phrase(&phrase.0)?)?
        }
        VaultCall::ListRecords { listing } => return list_records(vault, listing).await,
        VaultCall::HasNewNames => return Ok(json!(vault.has_new_names().await?)),
        VaultCall::ReadText { source } => return read_text(vault, &source).await,
        VaultCall::RemoveRecord(RecordRequest { name, is_release_shown, accepted_warnings }) => {
            let warning = ReleaseWarning {
                text: "this record has a release, which would be cancelled too",
                is_shown: is_release_shown,
                accepted_warnings: &accepted_warnings,
            };
            if let Some(response) = warning.request_consent(vault, &name)? {
                return Ok(response);
            }
            attach_consent(vault, accepted_warnings).remove(&name).await?;
            dismiss_change(unlocked, &name);
            unlocked.cleanup_request.notify_one();
        }
        VaultCall::CancelTransfer { transfer_id } => {
            if let Some(transfer) = unlocked.lock_operations().transfers.get(&transfer_id) {
                transfer.abort();
            }
        }
        VaultCall::OpenOutputDirectory => {
            open_with_default_application(&unlocked.output_directory)?
        }
        VaultCall::ListReleases => {
            return Ok(publish_report(unlocked, vault.list_releases().await?, false));
        }
        VaultCall::ListCachedReleases => return describe_cached_releases(vault),
        VaultCall::ListIndexedNames => {
            let names = vault.list_indexed_names().await;
            return Ok(json!(names.context("cannot find the releases of your other devices")?));
        }
        VaultCall::RefreshRecord { name } => {
            return Ok(publish_report(unlocked, vault.refresh_record(&name).await?, false));
        }
        VaultCall::ReviewRelease { name } => {
            let report = vault.refresh_record(&name).await?;
            vault.mark_releases_seen(&report);
            remove_change(unlocked, &name);
            return Ok(publish_report(unlocked, report, false));
        }
        VaultCall::CheckIn => return run_check_in(unlocked).await,
        VaultCall::DismissCheckIn => dismiss_outcome(unlocked),
        VaultCall::DismissChange { name } => dismiss_change(unlocked, &name),
        VaultCall::AcknowledgeFiring { name } => vault.acknowledge_firing(&name)?,
        VaultCall::PlanRelease(request) => return plan_release(unlocked, request).await,
        VaultCall::SetRelease { plan_id } => set_release(unlocked, plan_id).await?,
        VaultCall::CancelRelease(RecordRequest { name, accepted_warnings, .. }) => {
            cancel_release(&attach_consent(vault, accepted_warnings), &name).await?;
            dismiss_change(unlocked, &name);
        }
        VaultCall::RehearseRelease { recipients, anonymous } => {
            vault.rehearse_release(&resolve_recipients(vault, &recipients)?, anonymous).await?;
        }
        VaultCall::MarkRead { id } => mark_read(vault, &id)?,
        VaultCall::SaveContact(request) => save_contact(vault, request)?,
        VaultCall::RemoveContact { name } => {
            Profile::update(vault, |profile| profile.contacts.remove_contact(&name))?;
        }
        VaultCall::AddIdentities { text } => {
            Profile::update(vault, |profile| profile.add_identities(&text.0))?;
        }
        VaultCall::RemoveIdentity { address } => Profile::update(vault, |profile| {
            profile.identities.remove(&address.parse()?);
            Ok(())
        })?,
        VaultCall::AddInvitation { code } => {
            redeem_invitation(vault, &code.0).await?;
            unlocked.publish_invitation_failure(None);
        }
        VaultCall::RefillTokens => {
            vault.refill_tokens().await?;
            unlocked.publish_invitation_failure(None);
        }
        VaultCall::UpdateNetwork { text } => {
            vault.update_bootstrap_peers(&SignedGenesis::from_toml(&text)?)?
        }
        VaultCall::RepairCatalog { acknowledge_loss } => {
            vault.repair_catalog().await?;
            if acknowledge_loss {
                vault.acknowledge_lost_entries().await?;
            }
        }
    }
    Ok(Value::Null)
}

async fn list_records(vault: &Vault, listing: Listing) -> Result<Value> {
    Ok(match listing {
        Listing::Cached => vault.list_cached()?.iter().map(describe_record).collect(),
        Listing::CachedAndNew => {
            vault.list_cached_and_new().await?.iter().map(describe_record).collect()
        }
        Listing::Confirmed => vault.list().await?.iter().map(describe_record).collect(),
        Listing::Surviving => (vault.list_surviving().await?.iter())
            .map(|(record, is_unconfirmed)| {
                let mut json = describe_record(record);
                json["unconfirmed"] = json!(is_unconfirmed);
                json
            })
            .collect(),
    })
}

async fn plan_release(unlocked: &UnlockedVault, request: PlanRequest) -> Result<Value> {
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
    let json = json!({
        "plan_id": plan_id,
        "record": describe_record(&plan.record),
        "recipients": list_addresses(&plan.note().recipients),
        "replaced_recipients": list_addresses(&plan.replaced_recipients),
        "anonymous": plan.note().is_anonymous,
        "deadline_unix_ms": plan.deadline_ms,
        "interval_ms": plan.interval_ms(),
    });
    unlocked.lock_operations().release_plan = Some((plan_id, plan));
    Ok(json)
}

/// Sets exactly the plan that the user has reviewed.
async fn set_release(unlocked: &UnlockedVault, plan_id: u32) -> Result<()> {
    let stored = unlocked.lock_operations().release_plan.take_if(|(id, _)| *id == plan_id);
    let (_, plan) = stored.context("this review is out of date; go back and review again")?;
    match unlocked.vault.set_release(plan).await {
        Err(error) if error.is_retryable() => Err(error)
            .context("the release may or may not be set; go back and set it again, or cancel it"),
        result => {
            result?;
            unlocked.index_request.notify_one();
            Ok(())
        }
    }
}

fn save_contact(vault: &Vault, request: ContactRequest) -> Result<()> {
    let ContactRequest { replaced_name, name, address, fingerprint } = request;
    let contact = Contact::parse(&name, address.as_deref(), fingerprint.as_deref())?;
    Profile::update(vault, |profile| {
        replaced_name.iter().try_for_each(|name| profile.contacts.remove_contact(name))?;
        profile.contacts.add_contact(&contact)
    })
}
