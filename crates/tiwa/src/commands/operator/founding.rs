//! Drafts, signs and completes the genesis epoch of a new network.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tiwa_peer::{check_advertised_address, read_network_file, write_network_file};
use tiwa_protocol::directory::{
    AUTHORITY_COUNT, Genesis, GroupId, GroupProfile, LinkRate, SHARDS_PER_PEER,
};

use super::{
    describe_link_rate,
    documents::{GroupSignature, read_document, read_signatures, write_document},
    format_table,
    group_state::GroupState,
    network::list_bootstrap_peers,
    normalize_group_name, parse_link_rate,
};
use crate::commands::{
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};

/// With more, one group's outage would stop the directory of the smallest network.
const MAX_AUTHORITIES_PER_GROUP: usize = 3;

#[derive(clap::Args)]
pub struct DraftArguments {
    /// Each group's file from `tiwa group export`
    #[arg(value_name = "PROFILE", required = true)]
    profile_paths: Vec<PathBuf>,
    /// The number of peers that the network will grow to. It fixes the shard count permanently
    #[arg(long = "planned-peers", value_name = "COUNT")]
    planned_peer_count: u16,
    /// The lowest link rate as 4 times the Mbit/s that a leaf sends, rounded up to a step [default: the lowest step]
    #[arg(long, value_name = "RATE", value_parser = parse_link_rate)]
    link_rate: Option<LinkRate>,
    /// The draft to write
    #[arg(long = "output", short, value_name = "FILE")]
    output_path: PathBuf,
}

#[derive(clap::Args)]
pub struct FoundArguments {
    /// The file from `tiwa network draft`
    #[arg(value_name = "DRAFT")]
    draft_path: PathBuf,
    /// Every group's file from `tiwa group sign`
    #[arg(value_name = "SIGNATURE", required = true)]
    signature_paths: Vec<PathBuf>,
    /// The network file to write
    #[arg(long = "output", short, value_name = "FILE", default_value = "network.toml")]
    output_path: PathBuf,
}

/// Checks for the mistakes that collecting files by hand can cause.
pub fn check_profiles(profiles: &[GroupProfile]) -> Result<()> {
    let (mut names, mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for GroupProfile { group, peers } in profiles {
        let (name, quota, peer_count) = (&group.name, group.quota, peers.len());
        ensure!(
            names.insert(normalize_group_name(name)) && keys.insert(group.key),
            "the name or the key of group {name:?} occurs twice; pass one profile for each group"
        );
        ensure!(
            peer_count.max(1) <= quota as usize,
            "group {name:?} has {peer_count} peers, but a quota of {quota}; raise its --quota"
        );
        for peer in peers {
            check_advertised_address(peer.address).map_err(anyhow::Error::msg)?;
            super::check_ip_version(peer.address, addresses.first().copied().into_iter())?;
            ensure!(
                keys.insert(peer.identity_key) && addresses.insert(peer.address),
                "the key or the address of the peer at {} in group {name:?} occurs twice; pass one \
                 join request for each peer",
                peer.address
            );
        }
    }
    Ok(())
}

fn check_genesis(genesis: &Genesis) -> Result<()> {
    genesis.check_requirements()?;
    // Authorities are taken from the groups in turn, and the peers are in group order.
    let groups = genesis.peers.chunk_by(|first, second| first.group == second.group);
    let eligible_count: usize =
        groups.map(|peers| peers.len().min(MAX_AUTHORITIES_PER_GROUP)).sum();
    ensure!(
        eligible_count >= genesis.peers.len().min(AUTHORITY_COUNT),
        "one group would have over {MAX_AUTHORITIES_PER_GROUP} authorities; the smallest groups \
         need more founding peers"
    );
    Ok(())
}

pub fn draft_genesis(arguments: DraftArguments) -> Result<Report> {
    let DraftArguments { profile_paths, planned_peer_count, link_rate, output_path } = arguments;
    let profiles: Vec<_> =
        profile_paths.iter().map(|path| read_document(path)).collect::<Result<_>>()?;
    check_profiles(&profiles)?;
    let shard_count = u32::from(planned_peer_count) * SHARDS_PER_PEER;
    let genesis = Genesis::assemble(profiles, shard_count, link_rate.unwrap_or_default());
    let (group_count, peer_count) = (genesis.groups.len(), genesis.peers.len());
    check_genesis(&genesis).with_context(|| {
        format!(
            "cannot draft a network of {group_count} groups and {peer_count} peers, of which at \
             least 3 become guards"
        )
    })?;
    if usize::from(planned_peer_count) < peer_count {
        print_progress(&format!(
            "warning: --planned-peers is below the {peer_count} founding peers, which limits the \
             network's capacity permanently"
        ));
    }
    write_document(&output_path, &genesis)?;
    print_progress(&format!("Send {output_path:?} to every group, for `tiwa group sign`."));
    describe_genesis(&genesis)
}

pub fn sign_draft(
    group: &GroupState,
    genesis: &Genesis,
    session: &Session,
) -> Result<GroupSignature> {
    check_genesis(genesis)?;
    let profiles = genesis.extract_profiles().context(
        "the draft was modified after `tiwa network draft` wrote it; ask for the original file",
    )?;
    check_profiles(&profiles)?;
    ensure!(
        profiles.contains(&group.load_profile()?),
        "the draft does not have the key, quota and peers of this group's last profile; send the \
         coordinator the file from `tiwa group export`, and ask for a new draft"
    );
    print_progress(&describe_genesis(genesis)?.text);
    if !session.is_confirmed {
        ask_confirmation("Has every listed group confirmed this network ID to you directly?")?;
    }
    Ok(GroupSignature {
        subject_id: genesis.compute_network_id(),
        group_key: group.key.verifying_key(),
        signature: genesis.sign_as_group(&group.key),
    })
}

pub fn found_network(arguments: FoundArguments) -> Result<Report> {
    let FoundArguments { draft_path, signature_paths, output_path } = arguments;
    let genesis: Genesis = read_document(&draft_path)?;
    let received = read_signatures(&signature_paths, genesis.compute_network_id())?;
    let (mut signatures, mut missing_names) = (Vec::new(), Vec::new());
    for group in &genesis.groups {
        match received.iter().find(|signature| signature.group_key == group.key) {
            Some(received) => signatures.push(received.signature),
            None => missing_names.push(&group.name),
        }
    }
    ensure!(missing_names.is_empty(), "every group must sign, but {missing_names:?} did not");
    let mut network = genesis.attach_signatures(signatures);
    network.bootstrap_peers = list_bootstrap_peers(&network.verify()?);
    ensure!(
        !output_path.exists()
            || read_network_file(&output_path).is_ok_and(|file| file.genesis == network.genesis),
        "{output_path:?} exists and does not describe this network; choose another output path"
    );
    write_network_file(&output_path, &network)?;
    print_progress(&format!("Send {output_path:?} to every group, volunteer and user."));
    describe_genesis(&network.genesis)
}

fn describe_genesis(genesis: &Genesis) -> Result<Report> {
    let rows = (0..).map(GroupId).zip(&genesis.groups).map(|(group_id, group)| {
        let peer_count = genesis.peers.iter().filter(|peer| peer.group == group_id).count();
        let group_key = hex::encode(group.key.0);
        [group.name.clone(), peer_count.to_string(), group.quota.to_string(), group_key]
    });
    let network_id = genesis.compute_network_id();
    let text = format!(
        "{}Shards: {}\nLowest link rate: {}\nNetwork ID: {network_id:?}\n",
        format_table(["GROUP", "PEERS", "QUOTA", "PUBLIC KEY"], rows),
        genesis.shard_count,
        describe_link_rate(&genesis.derive_epoch()?, genesis.link_rate),
    );
    let json = json!({
        "network_id": network_id,
        "groups": genesis.groups,
        "peer_count": genesis.peers.len(),
        "shard_count": genesis.shard_count,
    });
    Ok(Report { text, json })
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::signature::VerifyingKey;
    use tiwa_protocol::directory::{BootstrapPeer, Group};

    use super::*;

    #[test]
    fn no_founding_group_can_stop_the_directory_alone() {
        let check_sizes = |peer_counts: [u8; 6]| {
            let profiles = (0u8..).zip(peer_counts).map(|(index, peer_count)| GroupProfile {
                group: Group { name: index.to_string(), key: VerifyingKey([index; 32]), quota: 9 },
                peers: Vec::from_iter((0..peer_count).map(|peer_index| BootstrapPeer {
                    identity_key: VerifyingKey([10 * index + peer_index; 32]),
                    address: "192.0.2.1:7400".parse().unwrap(),
                })),
            });
            check_genesis(&Genesis::assemble(profiles.collect(), 16, LinkRate::default()))
        };
        assert!(check_sizes([2, 2, 2, 2, 2, 9]).is_ok());
        assert!(check_sizes([1, 1, 1, 2, 2, 9]).unwrap_err().to_string().contains("authorities"));
    }
}
