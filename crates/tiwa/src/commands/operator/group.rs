//! `tiwa group`: the commands that use a partner group's private key.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use serde_json::json;
use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::directory::{Genesis, Group, GroupProfile, RecoveryProposal};

use super::{
    NetworkLocation, admission,
    codes::{self, BatchSize},
    documents::{Document, Encoded, Proposal, read_document, read_format, write_document},
    founding,
    group_state::{GroupLocation, GroupState},
    proposal, recovery,
};
use crate::commands::{
    input::read_invitation,
    output::{Report, print_progress},
    session::Session,
};

#[derive(clap::Args)]
pub struct GroupArguments {
    #[command(flatten)]
    location: GroupLocation,
    #[command(subcommand)]
    command: GroupCommand,
}

#[derive(clap::Subcommand)]
enum GroupCommand {
    /// Generate the private key of a group, or of one of its delegates
    Init {
        /// The group's public name
        #[arg(value_parser = parse_group_name)]
        name: String,
    },
    /// Write the group's public profile, for founding or entering a network
    Export {
        /// The join requests of the group's founding peers; guards are taken from the first ones
        #[arg(value_name = "REQUEST")]
        request_paths: Vec<PathBuf>,
        /// The most peers that the group may have at once
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
        quota: u32,
        /// The profile to write
        #[arg(long = "output", short, value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Review and sign a draft genesis, a proposal or a recovery
    Sign {
        /// The file from `tiwa network draft`, `propose` or `recover`
        #[arg(value_name = "FILE")]
        subject_path: PathBuf,
        /// The signature to write
        #[arg(long = "output", short, value_name = "FILE")]
        output_path: PathBuf,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Issue the credential with which a peer joins
    Admit {
        /// The group runs this machine itself, so it may become an authority
        #[arg(long = "designate")]
        is_designated: bool,
        /// The file from `tiwa peer init`
        #[arg(value_name = "REQUEST")]
        request_path: PathBuf,
        /// The credential to write
        #[arg(long = "output", short, value_name = "FILE")]
        output_path: PathBuf,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Print invitation codes, with each of which one user creates records
    Invite {
        /// The most records that its holder may create; a file takes 2, and a large one 1 more for each 512 KiB
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
        quota: u32,
        #[command(flatten)]
        batch: BatchSize,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Print join codes, with each of which one volunteer sets up a peer
    JoinCodes {
        #[command(flatten)]
        batch: BatchSize,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Revoke one invitation or join code permanently
    RevokeCode {
        /// The code or its ID; "-" reads it from standard input
        code: String,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Let another key sign and revoke the group's join codes and invitations, and nothing else
    AddDelegate(DelegateSelection),
    /// Make a delegate's key, its invitations and its unused join codes invalid
    RemoveDelegate(DelegateSelection),
    /// List the keys of the group's delegates
    Delegates(NetworkLocation),
    /// List the group's peers and unused credentials
    Peers(NetworkLocation),
    /// Declare that the group runs a peer itself, so that it may become an authority
    Designate(PeerSelection),
    /// Make a designated or founding peer an ordinary volunteer
    Undesignate(PeerSelection),
    /// List the addresses that the group keeps for years; its designated peers at them become guards
    SetAddresses {
        /// Up to 3 addresses, which replace the earlier ones
        #[arg(value_name = "IP:PORT", value_parser = |text: &str| text.trim().parse::<SocketAddr>())]
        addresses: Vec<SocketAddr>,
        #[command(flatten)]
        network: NetworkLocation,
    },
    /// Revoke a credential permanently; the peer is removed after its handoffs
    Revoke(PeerSelection),
}

#[derive(clap::Args)]
struct PeerSelection {
    /// The peer's identity key, as `tiwa group peers` shows it
    #[arg(value_parser = parse_identity_key)]
    identity_key: VerifyingKey,
    #[command(flatten)]
    network: NetworkLocation,
}

#[derive(clap::Args)]
struct DelegateSelection {
    /// The public key that `tiwa group init` printed for the delegate
    #[arg(value_parser = parse_identity_key)]
    key: VerifyingKey,
    #[command(flatten)]
    network: NetworkLocation,
}

fn parse_group_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim();
    let is_valid = (1..=128).contains(&name.len()) && !name.contains(char::is_control);
    is_valid.then(|| name.to_owned()).ok_or("expected 1 to 128 bytes, without control characters")
}

fn parse_identity_key(text: &str) -> Result<VerifyingKey, &'static str> {
    let digits: String = text.split_whitespace().collect();
    hex::FromHex::from_hex(digits).map(VerifyingKey).map_err(|_| "expected 64 hexadecimal digits")
}

pub async fn run_command(arguments: GroupArguments, session: &Session) -> Result<Report> {
    let GroupArguments { location, command } = arguments;
    match command {
        GroupCommand::Init { name } => {
            let group = location.create_group(name)?;
            let (group_key, key_path) =
                (hex::encode(group.key.verifying_key().0), location.get_key_path());
            print_progress(&format!("Back up {key_path:?}, and never send it to anyone."));
            let text = format!("Public key: {group_key}\n");
            Ok(Report { text, json: json!({ "name": group.name, "group_key": group_key }) })
        }
        GroupCommand::Export { request_paths, quota, output_path } => {
            export_profile(&location.open_group()?, &request_paths, quota, &output_path)
        }
        GroupCommand::Sign { subject_path, output_path, network } => {
            let group = location.open_group()?;
            let signature = match read_format(&subject_path)?.as_deref() {
                Some(Genesis::FORMAT) => {
                    founding::sign_draft(&group, &read_document(&subject_path)?, session)?
                }
                Some(Proposal::FORMAT) => {
                    let proposal = read_document(&subject_path)?;
                    let directory = network.fetch_directory().await?;
                    proposal::sign_proposal(&group, &proposal, &directory, session)?
                }
                Some(Encoded::<RecoveryProposal>::FORMAT) => {
                    recovery::sign_recovery(&group, &subject_path, &network, session).await?
                }
                _ => bail!(
                    "{subject_path:?} is not a file from `{}`, `{}` or `tiwa network recover`",
                    Genesis::SOURCE,
                    Proposal::SOURCE
                ),
            };
            write_document(&output_path, &signature)?;
            print_progress(&format!("Signed. Send {output_path:?} to the coordinator."));
            Ok(Report::from_json(serde_json::to_value(signature)?))
        }
        GroupCommand::Admit { is_designated, request_path, output_path, network } => {
            let (group, request) = (location.open_group()?, read_document(&request_path)?);
            let directory = network.fetch_peer_directory().await?;
            admission::admit_peer(
                &group,
                &directory,
                &request,
                is_designated,
                &output_path,
                session,
            )
        }
        GroupCommand::Invite { quota, batch, network } => {
            let (group, directory) = (location.open_group()?, network.fetch_directory().await?);
            codes::create_invitations(&group, &directory, quota, &batch)
        }
        GroupCommand::JoinCodes { batch, network } => {
            let (group, directory) = (location.open_group()?, network.fetch_directory().await?);
            codes::create_join_codes(&group, &directory, &batch)
        }
        GroupCommand::RevokeCode { code, network } => {
            let (group, code) = (location.open_group()?, read_invitation(code)?);
            codes::revoke_code(&group, network.fetch_directory().await?, &code, session).await
        }
        GroupCommand::AddDelegate(delegate) => {
            set_delegate(&location, delegate, true, session).await
        }
        GroupCommand::RemoveDelegate(delegate) => {
            set_delegate(&location, delegate, false, session).await
        }
        GroupCommand::Delegates(network) => {
            codes::report_delegates(&location.open_group()?, &network.fetch_directory().await?)
        }
        GroupCommand::Peers(network) => {
            let group = location.open_group()?;
            admission::report_peers(&group, &network.fetch_peer_directory().await?)
        }
        GroupCommand::Designate(peer) => set_designation(&location, peer, true, session).await,
        GroupCommand::Undesignate(peer) => set_designation(&location, peer, false, session).await,
        GroupCommand::SetAddresses { addresses, network } => {
            let (group, directory) = (location.open_group()?, network.fetch_directory().await?);
            admission::set_stable_addresses(&group, directory, addresses.into_iter().collect())
                .await
        }
        GroupCommand::Revoke(PeerSelection { identity_key, network }) => {
            let (group, directory) =
                (location.open_group()?, network.fetch_peer_directory().await?);
            admission::revoke_peer(&group, directory, identity_key, session).await
        }
    }
}

async fn set_designation(
    location: &GroupLocation,
    PeerSelection { identity_key, network }: PeerSelection,
    is_designated: bool,
    session: &Session,
) -> Result<Report> {
    let (group, directory) = (location.open_group()?, network.fetch_peer_directory().await?);
    admission::set_designation(&group, directory, identity_key, is_designated, session).await
}

async fn set_delegate(
    location: &GroupLocation,
    DelegateSelection { key, network }: DelegateSelection,
    is_delegate: bool,
    session: &Session,
) -> Result<Report> {
    let (group, directory) = (location.open_group()?, network.fetch_directory().await?);
    codes::set_delegate(&group, directory, key, is_delegate, session).await
}

fn export_profile(
    group: &GroupState,
    request_paths: &[PathBuf],
    quota: u32,
    output_path: &Path,
) -> Result<Report> {
    let profile = GroupProfile {
        group: Group { name: group.name.clone(), key: group.key.verifying_key(), quota },
        peers: request_paths.iter().map(|path| read_document(path)).collect::<Result<_>>()?,
    };
    founding::check_profiles(std::slice::from_ref(&profile))?;
    write_document(output_path, &profile)?;
    group.save_profile(&profile)?;
    print_progress(&format!("Send {output_path:?} to the coordinator."));
    Ok(Report::from_json(serde_json::to_value(profile)?))
}
