//! `tiwa init`.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use serde_json::json;
use tiwa_client::{
    Secret, Vault,
    vault::{SignedGenesis, VaultError, format_recovery_phrase},
};

use super::{
    input::{read_invitation, read_new_passphrase, read_recovery_phrase},
    output::{Report, print_progress},
    session::{Session, get_state_directory},
    tokens::{check_invitation, redeem_first_invitation},
};

#[derive(clap::Args)]
pub struct InitArguments {
    /// The network's network.toml
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// An invitation from your group, which new records need; "-" asks for it
    #[arg(long, value_name = "CODE", conflicts_with = "update")]
    invite: Option<String>,
    /// Read an existing owner's 24-word recovery phrase from standard input
    #[arg(long)]
    recover: bool,
    /// Replace only this device's bootstrap peers, with those in FILE, and with --proxy its proxy
    #[arg(long, conflicts_with = "recover")]
    update: bool,
}

pub async fn create_state(arguments: InitArguments, session: &mut Session) -> Result<Report> {
    let directory = get_state_directory()?;
    if Vault::exists(&directory) && !arguments.update {
        return Err(VaultError::AlreadyInitialized(directory).into());
    }
    let code = arguments.invite.map(read_invitation).transpose()?;
    let (invitation, is_json) = (code.as_ref().map(|code| code.as_str()), session.is_json);
    invitation.map(check_invitation).transpose()?;
    let genesis = read_network(&arguments.network)?;
    let network_id = genesis.verify().map_err(add_network_hint)?.network_id();
    let mut report =
        Report::from_json(json!({ "home": directory.to_string_lossy(), "network_id": network_id }));
    if arguments.update {
        let vault = session.open_vault()?;
        vault.update_bootstrap_peers(&genesis)?;
        vault.store_proxy()?;
        report_proxy(vault, &mut report);
        let peer_count = genesis.bootstrap_peers.len();
        print_progress(&format!("Bootstrap peers stored: {peer_count}."));
        report.json["bootstrap_peer_count"] = json!(peer_count);
        return Ok(report);
    }
    let seed = if arguments.recover {
        read_recovery_phrase()?
    } else {
        Secret::generate(&mut rand::rng())
    };
    let phrase = format_recovery_phrase(&seed);
    let vault = session.set_vault(Vault::create_with_proxy(
        &directory,
        &read_new_passphrase()?,
        &genesis,
        seed.clone(),
        session.proxy.flatten(),
    )?);
    report_proxy(vault, &mut report);
    print_progress(&format!("Initialized {directory:?}."));
    report.json["recovery_phrase"] = json!(*phrase);
    if arguments.recover {
        vault.confirm_phrase(&seed)?;
        report.json["record_count"] = json!(recover_records(vault).await);
    } else {
        print_progress(
            "Write down this recovery phrase and keep it away from this device. You will type it \
             before your first release.\nAnyone who has it can read, change and remove all your records.",
        );
        // This precedes the withdrawal, which the user may interrupt.
        if !is_json {
            Report { text: format!("{}\n", *phrase), ..Report::default() }.print_as(false)?;
        }
    }
    report.json["tokens"] = json!(redeem_first_invitation(vault, invitation).await);
    Ok(report)
}

/// Reads the file of `--network`.
pub fn read_network(path: &Path) -> Result<SignedGenesis> {
    tiwa_peer::read_network_file(path).map_err(add_network_hint)
}

fn report_proxy(vault: &Vault, report: &mut Report) {
    let proxy = vault.network().proxy();
    report.json["proxy"] = json!(proxy);
    if let Some(proxy) = proxy {
        print_progress(&format!("This device connects only through the SOCKS5 proxy {proxy}."));
    }
}

fn add_network_hint(error: impl std::error::Error) -> anyhow::Error {
    anyhow!("{error}; --network must name an unmodified copy of the network's network.toml")
}

/// Returns the record count. A failed scan is only a warning, because the state is complete and
/// `init` cannot be repeated.
async fn recover_records(vault: &Vault) -> Option<usize> {
    print_progress("Scanning the network for records...");
    let result = vault.recover_names().await.map(|names| names.len());
    print_progress(&match &result {
        Ok(0) => "warning: this phrase has no records on this network".to_owned(),
        Ok(record_count) => format!("Records recovered: {record_count}."),
        Err(error) => format!("warning: the scan failed ({error}); run `tiwa ls` to repeat it"),
    });
    result.ok()
}
