//! Proposes, signs and submits the decisions that need over two thirds of the groups.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tiwa_protocol::{
    directory::{
        CertifiedGroups, Directory, Entry, Group, GroupDecision, GroupId, GroupProfile, LinkRate,
        MAX_ABANDONED_CONFIGURATIONS, PROTOCOL_VERSION, ParameterChange, PeerInfo,
        RecoveryProposal,
    },
    placement::{ConfigurationId, ShardId},
};

use super::{
    NetworkLocation, describe_link_rate,
    documents::{
        Document, Encoded, GroupSignature, Proposal, read_document, read_format, read_signatures,
        write_document,
    },
    find_group,
    group_state::GroupState,
    health, iter_current_groups, normalize_group_name, parse_link_rate, recovery,
    tokens::review_issuers,
};
use crate::commands::{
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::DirectoryClient;

#[derive(clap::Args)]
pub struct ProposeArguments {
    /// The proposal to write
    #[arg(
        long = "output",
        short,
        value_name = "FILE",
        default_value = "proposal.toml",
        global = true
    )]
    output_path: PathBuf,
    #[command(flatten)]
    network: NetworkLocation,
    #[command(subcommand)]
    change: ChangeCommand,
}

#[derive(clap::Subcommand)]
enum ChangeCommand {
    /// Add a partner group
    AddGroup {
        /// The new group's file from `tiwa group export`
        #[arg(value_name = "PROFILE")]
        profile_path: PathBuf,
    },
    /// Change the most peers that a group may have
    SetQuota {
        /// The group's name
        group: String,
        /// The new quota
        #[arg(value_parser = clap::value_parser!(u32).range(1..))]
        quota: u32,
    },
    /// Replace a group's lost or stolen key; its peers stay, and its invitations and unused credentials expire
    ReplaceKey {
        /// The group's name
        group: String,
        /// A file from `tiwa group export` that has the new key
        #[arg(value_name = "PROFILE")]
        profile_path: PathBuf,
    },
    /// Expel a group; its peers hand off their seats and are removed
    ExpelGroup {
        /// The group's name
        group: String,
    },
    /// Set the lowest link rate
    SetLinkRate {
        /// 4 times the Mbit/s that a leaf sends, which is rounded up to a step
        #[arg(value_name = "RATE", value_parser = parse_link_rate)]
        link_rate: LinkRate,
    },
    /// Set the highest link rate, which bounds every volunteer's traffic
    SetMaxLinkRate {
        /// 4 times the Mbit/s that a leaf sends, which is rounded up to a step
        #[arg(value_name = "RATE", value_parser = parse_link_rate)]
        link_rate: LinkRate,
    },
    /// Name up to 16 issuers of storage tokens
    SetIssuers {
        /// Files from `tiwa peer export-issuer`, in order of priority
        #[arg(value_name = "ISSUER", required = true)]
        issuer_paths: Vec<PathBuf>,
    },
    /// Refuse the peers that have a lower protocol version
    SetMinVersion {
        /// The lowest accepted protocol version
        #[arg(value_name = "VERSION")]
        min_version: u32,
    },
    /// Confirm the current authorities, so that peers drop the proofs of earlier ones
    Checkpoint,
    /// Give up the missing members of shards, and every record that the others cannot rebuild
    AbandonShards {
        /// The shards; the default is all that refuse requests or have unconfirmed records
        #[arg(value_name = "SHARD")]
        shards: Vec<u32>,
    },
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// The file from `tiwa network propose` or `recover`
    #[arg(value_name = "PROPOSAL")]
    proposal_path: PathBuf,
    /// The groups' files from `tiwa group sign`
    #[arg(value_name = "SIGNATURE", required = true)]
    signature_paths: Vec<PathBuf>,
    /// Submit `abandon-shards` although a shard waits for no member
    #[arg(long = "force")]
    is_forced: bool,
    #[command(flatten)]
    network: NetworkLocation,
}

async fn build_change(command: ChangeCommand, directory: &Directory) -> Result<ParameterChange> {
    let set_quota = |name: &str, quota| {
        let (group_id, group) = find_group(directory, name)?;
        Ok(ParameterChange::SetGroup(group_id, Group { quota, ..group.clone() }))
    };
    match command {
        ChangeCommand::AddGroup { profile_path } => {
            let group_id = GroupId(directory.groups().len() as u16);
            let profile: GroupProfile = read_document(&profile_path)?;
            Ok(ParameterChange::SetGroup(group_id, profile.group))
        }
        ChangeCommand::SetQuota { group, quota } => set_quota(&group, quota),
        ChangeCommand::ExpelGroup { group } => set_quota(&group, 0),
        ChangeCommand::ReplaceKey { group, profile_path } => {
            let (group_id, group) = find_group(directory, &group)?;
            let key = read_document::<GroupProfile>(&profile_path)?.group.key;
            Ok(ParameterChange::SetGroup(group_id, Group { key, ..group.clone() }))
        }
        ChangeCommand::SetLinkRate { link_rate } => Ok(ParameterChange::SetLinkRate(link_rate)),
        ChangeCommand::SetMaxLinkRate { link_rate } => {
            Ok(ParameterChange::SetMaxLinkRate(link_rate))
        }
        ChangeCommand::SetIssuers { issuer_paths } => {
            let issuers = issuer_paths.iter().map(|path| read_document(path));
            Ok(ParameterChange::SetIssuers(issuers.collect::<Result<_>>()?))
        }
        ChangeCommand::SetMinVersion { min_version } => {
            Ok(ParameterChange::SetMinProtocolVersion(min_version))
        }
        ChangeCommand::Checkpoint => {
            let anchor = CertifiedGroups::new(directory).context("the network has no epoch yet")?;
            Ok(ParameterChange::Checkpoint(anchor.into()))
        }
        ChangeCommand::AbandonShards { shards } => {
            let shard_count = directory.shard_count();
            ensure!(shards.iter().all(|&it| it < shard_count), "SHARD must be below {shard_count}");
            let shards = match shards.is_empty() {
                true => health::list_blocked_shards(directory).await,
                false => shards.into_iter().map(ShardId).collect(),
            };
            ensure!(!shards.is_empty(), "no shard waits for missing members");
            let ids = shards.into_iter().map(|shard| directory.get_configuration(shard).id);
            Ok(ParameterChange::AbandonShards(ids.take(MAX_ABANDONED_CONFIGURATIONS).collect()))
        }
    }
}

/// Checks `change`, and describes its effect from `directory`, so that no proposer can mislabel it.
fn review_change(change: &ParameterChange, directory: &Directory) -> Result<String> {
    directory.validate_parameter_change(change)?;
    let describe_group = |Group { name, key, quota }: &Group| {
        format!("{name:?} (quota {quota}, key {})", hex::encode(key.0))
    };
    Ok(match change {
        ParameterChange::SetGroup(group_id, group) => {
            for (_, other) in iter_current_groups(directory).filter(|(id, _)| id != group_id) {
                ensure!(
                    other.key != group.key
                        && normalize_group_name(&other.name) != normalize_group_name(&group.name),
                    "group {:?} already has this name or key",
                    other.name
                );
            }
            let new = describe_group(group);
            match directory.groups().get(usize::from(group_id.0)) {
                None => format!("Add the group {new}"),
                Some(old) if group.quota == 0 => format!("Expel the group {}", describe_group(old)),
                Some(old) if (&old.name, old.key) == (&group.name, group.key) => {
                    format!(
                        "Change the quota of {:?} from {} to {}",
                        old.name, old.quota, group.quota
                    )
                }
                Some(old) => {
                    format!("Give the peers and the vote of {} to {new}", describe_group(old))
                }
            }
        }
        &ParameterChange::SetLinkRate(link_rate) => format!(
            "Set the lowest link rate to {} (a frame every {} ms). Peers with a lower cap leave",
            describe_link_rate(directory, link_rate),
            link_rate.tick_ms
        ),
        &ParameterChange::SetMaxLinkRate(link_rate) => format!(
            "Set the highest link rate to {}. Peers whose bandwidth cap is too low for it leave",
            describe_link_rate(directory, link_rate)
        ),
        ParameterChange::Checkpoint(anchor) => format!(
            "Confirm the authorities of epoch {}; the latest epoch is {}",
            anchor.epoch(),
            directory.epoch()
        ),
        ParameterChange::AbandonShards(ids) => {
            let active: Vec<_> =
                ids.iter().filter_map(|&id| directory.find_abandonment_target(id)).collect();
            let seats = active.iter().flat_map(|id| directory.get_configuration(id.shard).seats);
            let missing_peers: BTreeSet<_> = (seats.map(|seat| seat.peer_id))
                .filter(|&id| !directory.get_peer(id).is_some_and(PeerInfo::is_reachable))
                .map(|peer_id| peer_id.0)
                .collect();
            format!(
                "Return {} shards to service without their missing members (unreachable peers: \
                 {missing_peers:?}). Records with under 5 remaining shares are LOST PERMANENTLY, \
                 even if those members return",
                active.len()
            )
        }
        ParameterChange::SetIssuers(issuers) => review_issuers(issuers, directory)?,
        &ParameterChange::SetMinProtocolVersion(version) => {
            ensure!(
                version <= PROTOCOL_VERSION,
                "this build has protocol version {PROTOCOL_VERSION}; upgrade before requiring {version}"
            );
            let older_count = (directory.iter_unremoved_peers())
                .filter(|(_, peer)| peer.protocol_version < version)
                .count();
            format!("Require protocol version {version}, which {older_count} peers do not have")
        }
    })
}

pub async fn propose_change(arguments: ProposeArguments) -> Result<Report> {
    let ProposeArguments { output_path, network, change } = arguments;
    let directory = network.fetch_directory().await?;
    let GroupDecision { sequence, change, .. } =
        GroupDecision::new(&directory, build_change(change, &directory).await?);
    let description = review_change(&change, &directory)?;
    let proposal = Proposal { network_id: directory.network_id(), sequence, change };
    write_document(&output_path, &proposal)?;
    let (proposal_id, required_count) = (proposal.compute_id(), directory.get_group_quorum());
    print_progress(&format!("{required_count} groups must run `tiwa group sign {output_path:?}`."));
    let json = json!({
        "proposal_id": proposal_id,
        "description": description,
        "required_signature_count": required_count,
    });
    Ok(Report { text: format!("{description}.\nProposal ID: {proposal_id:?}\n"), json })
}

pub fn sign_proposal(
    group: &GroupState,
    proposal: &Proposal,
    directory: &Directory,
    session: &Session,
) -> Result<GroupSignature> {
    let (group_id, subject_id) = (group.find_group_id(directory)?, proposal.compute_id());
    let mut decision = proposal.create_decision(directory)?;
    let description = review_change(&proposal.change, directory)?;
    print_progress(&format!("{description}.\nProposal ID: {subject_id:?}"));
    if !session.is_confirmed {
        ask_confirmation("Sign this proposal?")?;
    }
    decision.add_signature(directory.network_id(), group_id, &group.key);
    let signature = decision.signatures[&group_id];
    Ok(GroupSignature { subject_id, group_key: group.key.verifying_key(), signature })
}

/// Fails if one of the shards of `ids` serves confirmed records. The log cannot know that, and every
/// device would report a loss.
async fn verify_shards_are_blocked(ids: &[ConfigurationId], directory: &Directory) -> Result<()> {
    let blocked_shards = health::list_blocked_shards(directory).await;
    let serving_ids = ids.iter().filter(|id| !blocked_shards.contains(&id.shard));
    let shards: BTreeSet<_> = serving_ids.map(|id| id.shard.0).collect();
    ensure!(
        shards.is_empty(),
        "shards {shards:?} no longer wait for missing members; if others do, run \
         `tiwa network propose abandon-shards` again. To abandon these anyway, add --force"
    );
    Ok(())
}

pub async fn submit_proposal(arguments: SubmitArguments) -> Result<Report> {
    if read_format(&arguments.proposal_path)?.as_deref()
        == Some(Encoded::<RecoveryProposal>::FORMAT)
    {
        let SubmitArguments { proposal_path, signature_paths, network, .. } = &arguments;
        return recovery::submit_votes(proposal_path, signature_paths, network).await;
    }
    let proposal: Proposal = read_document(&arguments.proposal_path)?;
    let signatures = read_signatures(&arguments.signature_paths, proposal.compute_id())?;
    let mut directory = arguments.network.fetch_directory().await?;
    if !proposal.is_in_effect(&directory) {
        let mut decision = proposal.create_decision(&directory)?;
        for (received, path) in signatures.iter().zip(&arguments.signature_paths) {
            let (group_id, _) = iter_current_groups(&directory)
                .find(|(_, group)| group.key == received.group_key)
                .with_context(|| format!("{path:?} is not from a group of this network"))?;
            decision.signatures.insert(group_id, received.signature);
        }
        let entry = Entry::GroupDecision(decision);
        directory.validate_entry(&entry)?;
        if let ParameterChange::AbandonShards(ids) = &proposal.change
            && !arguments.is_forced
        {
            verify_shards_are_blocked(ids, &directory).await?;
        }
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
        ensure!(
            proposal.is_in_effect(&directory),
            "a competing decision was included first; run `tiwa network propose` again"
        );
    }
    print_progress("The decision is in effect.");
    Ok(Report::from_json(
        json!({ "proposal_id": proposal.compute_id(), "epoch": directory.epoch() }),
    ))
}
