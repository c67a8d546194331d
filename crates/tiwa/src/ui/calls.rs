//! The page's calls on an unlocked vault, apart from transfers.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tiwa_client::vault::RecordInfo;
use tiwa_client::{
    Vault,
    vault::{ReleaseCode, SignedGenesis, parse_recovery_phrase},
};
use tokio::task::spawn_blocking;

use super::{
    check_in::{dismiss_outcome, run_check_in, run_key_check_in},
    consent::{ReleaseWarning, attach_consent, request_missing_consent},
    desktop::open_with_default_application,
    inbox::mark_read,
    phrase_change::{
        self, confirm_next_phrase, finish_phrase_change, prepare_phrase, switch_phrase,
    },
    release_plans::{PlanRequest, plan_release, set_release},
    releases::{describe_cached_releases, dismiss_change, publish_report, remove_change},
    transfers::{ContentSource, list_files, match_exclusions, read_text},
    unlocked::UnlockedVault,
};
use crate::commands::{
    check_in_key::verify_revocation,
    contacts::{Contact, resolve_recipients},
    deadline::parse_time,
    failure::UsageError,
    profile::{Profile, SecretText},
    records::describe_record,
    release::cancel_ordinary_release,
    release_lock::cancel_locked_release,
    reminders::{disable_reminders, enable_reminders},
    tokens::redeem_invitation,
};

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
pub enum VaultCall {
    GetUnconfirmedPhrase,
    ConfirmPhrase { phrase: SecretText },
    ChangePassphrase { passphrase: SecretText, new_passphrase: SecretText },
    PreparePhrase { passphrase: SecretText },
    ConfirmNextPhrase { phrase: SecretText },
    SwitchPhrase { accepted_warnings: Vec<String> },
    FinishPhraseChange { accepted_warnings: Vec<String> },
    DismissPhraseChange,
    SetReminders { is_enabled: bool },
    ListRecords { listing: Listing },
    HasNewNames,
    ReadText { source: ContentSource },
    ListFiles { name: String },
    MatchExclusions { patterns: Vec<String>, paths: Vec<String> },
    RenameRecord { name: String, new_name: String, accepted_warnings: Vec<String> },
    RemoveRecord(RecordRequest),
    CancelTransfer { transfer_id: String },
    OpenOutputDirectory,
    ListReleases,
    ListCachedReleases,
    ListIndexedNames,
    RefreshRecord { name: String },
    ReviewRelease { name: String },
    CheckIn { until: Option<String> },
    IssueCheckInKey,
    RevokeCheckInKey,
    CheckInWithKey { key: SecretText },
    DismissCheckIn,
    DismissChange { name: String },
    AcknowledgeFiring { name: String },
    PlanRelease(PlanRequest),
    SetRelease { plan_id: u32, release_code: Option<SecretText> },
    CancelLockedRelease { name: String, code: SecretText },
    ExtendLockedRelease { name: String, code: SecretText, final_deadline: String },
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
        VaultCall::ChangePassphrase { passphrase, new_passphrase } => {
            let directory = vault.get_directory().to_owned();
            spawn_blocking(move || {
                Vault::change_passphrase(&directory, &passphrase.0, &new_passphrase.0)
            })
            .await??
        }
        VaultCall::PreparePhrase { passphrase } => {
            return prepare_phrase(unlocked, passphrase).await;
        }
        VaultCall::ConfirmNextPhrase { phrase } => confirm_next_phrase(unlocked, &phrase)?,
        VaultCall::SwitchPhrase { accepted_warnings } => {
            switch_phrase(unlocked, &attach_consent(vault, accepted_warnings)).await?
        }
        VaultCall::FinishPhraseChange { accepted_warnings } => {
            finish_phrase_change(unlocked, &attach_consent(vault, accepted_warnings)).await?
        }
        VaultCall::DismissPhraseChange => {
            unlocked.publish_field(phrase_change::STATUS_FIELD, Value::Null)
        }
        VaultCall::SetReminders { is_enabled: true } => enable_reminders(vault)?,
        VaultCall::SetReminders { is_enabled: false } => disable_reminders(vault.get_directory())?,
        VaultCall::ListRecords { listing } => return list_records(vault, listing).await,
        VaultCall::HasNewNames => return Ok(json!(vault.has_new_names().await?)),
        VaultCall::ReadText { source } => return read_text(vault, &source).await,
        VaultCall::ListFiles { name } => return list_files(vault, &name).await,
        VaultCall::MatchExclusions { patterns, paths } => {
            return match_exclusions(patterns, &paths);
        }
        VaultCall::RenameRecord { name, new_name, accepted_warnings } => {
            Box::pin(attach_consent(vault, accepted_warnings).rename(&name, &new_name)).await?;
            dismiss_change(unlocked, &name);
            unlocked.cleanup_request.notify_one();
        }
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
        VaultCall::CheckIn { until } => return run_check_in(unlocked, until.as_deref()).await,
        VaultCall::IssueCheckInKey => {
            return Ok(json!(*Box::pin(vault.issue_check_in_key()).await?.format_words()));
        }
        VaultCall::RevokeCheckInKey => {
            let revocation = Box::pin(vault.revoke_check_in_key()).await;
            return Ok(json!(verify_revocation(revocation)?.0));
        }
        VaultCall::CheckInWithKey { key } => return run_key_check_in(vault, &key.0).await,
        VaultCall::DismissCheckIn => dismiss_outcome(unlocked),
        VaultCall::DismissChange { name } => dismiss_change(unlocked, &name),
        VaultCall::AcknowledgeFiring { name } => vault.acknowledge_firing(&name)?,
        VaultCall::PlanRelease(request) => return plan_release(unlocked, request).await,
        VaultCall::SetRelease { plan_id, release_code } => {
            set_release(unlocked, plan_id, release_code).await?
        }
        VaultCall::CancelLockedRelease { name, code } => {
            cancel_locked_release(vault, &name, &ReleaseCode::parse(&code.0)?).await?;
        }
        VaultCall::ExtendLockedRelease { name, code, final_deadline } => {
            let time_ms = parse_time(&final_deadline).map_err(UsageError)?;
            vault.extend_locked_release(&name, &ReleaseCode::parse(&code.0)?, time_ms).await?;
        }
        VaultCall::CancelRelease(RecordRequest { name, accepted_warnings, .. }) => {
            cancel_ordinary_release(&attach_consent(vault, accepted_warnings), &name).await?;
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
        Listing::Cached => add_unread_names(vault, &vault.list_cached()?)?,
        Listing::CachedAndNew => add_unread_names(vault, &vault.list_cached_and_new().await?)?,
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

/// Describes `records` and the names that this device has not read, in the order of their names.
fn add_unread_names(vault: &Vault, records: &[RecordInfo]) -> Result<Value> {
    let unread = vault.list_unread_names()?.into_iter();
    let unread = unread.map(|name| (name.clone(), json!({ "name": name, "is_unread": true })));
    let rows = unread.chain(records.iter().map(|it| (it.name.clone(), describe_record(it))));
    Ok(std::collections::BTreeMap::from_iter(rows).into_values().collect())
}

fn save_contact(vault: &Vault, request: ContactRequest) -> Result<()> {
    let ContactRequest { replaced_name, name, address, fingerprint } = request;
    let contact = Contact::parse(&name, address.as_deref(), fingerprint.as_deref())?;
    Profile::update(vault, |profile| {
        replaced_name.iter().try_for_each(|name| profile.contacts.remove_contact(name))?;
        profile.contacts.add_contact(&contact)
    })
}
