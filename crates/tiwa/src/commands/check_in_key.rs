//! `tiwa release key` and `tiwa check-in --key`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tiwa_client::{
    Vault,
    vault::{
        CheckInOptions, CheckInProgress, CheckInWords, ReleaseReport, ReleaseState, Revocation,
        VaultError,
    },
};

use super::{
    check_in::{FAILURE, describe_unsaved_releases},
    init::read_network,
    input::read_check_in_key,
    output::{Report, print_progress},
    release::{describe_releases, report_releases},
    session::{Session, get_state_directory},
};

const REVOCATION_FAILURE: &str = "the check-in key may NOT be revoked; repeat this";

pub async fn print_key(session: &mut Session) -> Result<Report> {
    let result = Box::pin(session.open_vault()?.issue_check_in_key()).await;
    let words = result.context("cannot issue the check-in key")?.format_words();
    print_progress(
        "With these words, `tiwa check-in --key --network FILE` postpones all your releases, later \
         ones too.\nThey read no name, content or recipient. Whoever has them can keep your releases \
         from firing, until `tiwa release key --revoke`.",
    );
    Ok(Report { text: format!("{}\n", *words), json: json!({ "check_in_key": *words }) })
}

pub async fn revoke_key(session: &mut Session) -> Result<Report> {
    let vault = session.open_vault()?.clone();
    let (summary, Revocation { had_key, check_in }) =
        verify_revocation(Box::pin(vault.revoke_check_in_key()).await)?;
    print_progress(&summary);
    // A firing is reported, but the revocation has succeeded.
    let mut report = report_releases(check_in, vault, true, session).report;
    report.json["revoked"] = json!(had_key);
    Ok(report)
}

/// Fails unless the revocation is complete. Returns it after a description.
pub fn verify_revocation(result: Result<Revocation, VaultError>) -> Result<(String, Revocation)> {
    let mut revocation = result.context(REVOCATION_FAILURE)?;
    let ReleaseReport { releases, discovery_error, key_error, has_lost_entries, .. } =
        &mut revocation.check_in;
    let unread_index = releases.iter().position(|release| release.state.is_err());
    let error = (key_error.take().or(discovery_error.take()))
        .or(unread_index.and_then(|index| releases.swap_remove(index).state.err()))
        .or(has_lost_entries.then_some(VaultError::IncompleteReleaseIndex));
    error.map_or(Ok(()), Err).context(REVOCATION_FAILURE)?;
    let has_lock = (releases.iter())
        .any(|it| it.lock.is_some() && matches!(it.state, Ok(ReleaseState::Pending { .. })));
    let summary = match (revocation.had_key, has_lock) {
        (false, _) => "You have no check-in key.",
        (true, false) => "The check-in key is revoked.",
        (true, true) => {
            "The check-in key is revoked. With a modified Tiwa, someone who has used it can still \
             postpone a locked release until its final deadline; to end that, lock it again and \
             cancel the old one."
        }
    };
    Ok((summary.to_owned(), revocation))
}

pub async fn check_in_with_key(
    network_path: Option<PathBuf>,
    options: CheckInOptions,
    on_progress: impl Fn(CheckInProgress) + Sync,
    session: &mut Session,
) -> Result<Report> {
    let key = read_check_in_key().context(FAILURE)?;
    let vault = open_guest_vault(network_path, &key, session).context(FAILURE)?;
    let report = vault.check_in_with_key(&key, options, on_progress).await.context(FAILURE)?;
    if report.releases.is_empty() {
        print_progress("The key's owner has no release.");
    }
    let text = describe_unsaved_releases(&report);
    let mut outcome = describe_releases(report, true);
    outcome.report.text = text;
    outcome.into_result(session)
}

/// A state on this device supplies the proxy and the network, unless the arguments give them.
fn open_guest_vault<'a>(
    network_path: Option<PathBuf>,
    key: &CheckInWords,
    session: &'a mut Session,
) -> Result<&'a Vault> {
    let has_state = get_state_directory().is_ok_and(|directory| Vault::exists(&directory));
    let own_vault = (has_state && (network_path.is_none() || session.proxy.is_none()))
        .then(|| session.open_vault().cloned())
        .transpose()
        .context("this device's proxy is unknown; to skip it, pass --network and --proxy")?;
    let vault = match (own_vault, network_path) {
        (Some(vault), None) => vault.into_ephemeral(),
        (own_vault, network_path) => {
            let genesis = read_network(&network_path.unwrap_or("network.toml".into()))?;
            let proxy = own_vault.and_then(|vault| vault.network().proxy());
            Vault::create_ephemeral(&genesis, key.derive_guest_seed())?.with_proxy(proxy)
        }
    };
    Ok(session.set_vault(vault))
}
