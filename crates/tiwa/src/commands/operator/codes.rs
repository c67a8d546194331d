//! A group's delegates, join codes and invitations.

use std::{collections::BTreeSet, net::SocketAddr};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::{
    directory::{CodeId, CodeRevocation, DelegateList, Directory, Entry, GroupId, JoinCode},
    token::Invitation,
};
use zeroize::Zeroizing;

use super::{group_state::GroupState, network::list_bootstrap_peers};
use crate::commands::{
    failure::UsageError,
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::DirectoryClient;

/// A code that has only stable addresses would fail while those few machines are down.
const MAX_STABLE_ADDRESSES_PER_CODE: usize = 4;

#[derive(clap::Args)]
pub struct BatchSize {
    /// The number of codes to print, one a line
    #[arg(long = "count", value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    code_count: u32,
}

impl BatchSize {
    fn report_codes(&self, mut create_code: impl FnMut() -> (CodeId, Zeroizing<String>)) -> Report {
        let codes = Vec::from_iter((0..self.code_count).map(|_| create_code()));
        let rows = codes.iter().map(|(id, code)| json!({ "id": id.to_string(), "code": **code }));
        Report {
            text: codes.iter().flat_map(|(_, code)| [code, "\n"]).collect(),
            json: json!({ "code": *codes[0].1, "codes": Vec::from_iter(rows) }),
        }
    }
}

pub fn create_invitations(
    group: &GroupState,
    directory: &Directory,
    quota: u32,
    batch: &BatchSize,
) -> Result<Report> {
    let (group_id, network_id) = (group.find_signed_group_id(directory)?, directory.network_id());
    if directory.find_active_issuer().is_none() {
        print_progress("warning: a code works only once the network has a reachable issuer");
    }
    print_progress("Give each code to one user, privately, for `tiwa init --invite`.");
    let mut report = batch.report_codes(|| {
        let invitation = Invitation::sign(network_id, group_id, quota, rand::random(), &group.key);
        (invitation.get_code_id(), invitation.to_code())
    });
    report.json["quota"] = quota.into();
    Ok(report)
}

pub fn create_join_codes(
    group: &GroupState,
    directory: &Directory,
    batch: &BatchSize,
) -> Result<Report> {
    let (group_id, network_id) = (group.find_signed_group_id(directory)?, directory.network_id());
    let peer_count = directory.iter_unremoved_peers().filter(|it| it.1.group == group_id).count();
    let free_count =
        (directory.groups()[usize::from(group_id.0)].quota as usize).saturating_sub(peer_count);
    if free_count < batch.code_count as usize {
        print_progress(&format!("warning: the group's quota allows only {free_count} more peers"));
    }
    print_progress("Give each code to one volunteer, privately, for `tiwa peer setup`.");
    let addresses = list_contact_addresses(directory, group_id);
    Ok(batch.report_codes(|| {
        let addresses = addresses.iter().copied();
        let code =
            JoinCode::generate(network_id, group_id, addresses, &group.key, &mut rand::rng());
        (code.compute_id(), code.to_text())
    }))
}

/// Lists the addresses that are most likely to last first.
fn list_contact_addresses(directory: &Directory, group_id: GroupId) -> Vec<SocketAddr> {
    let mut seen = BTreeSet::new();
    let stable = (directory.get_stable_addresses(group_id).iter().copied())
        .chain(directory.iter_stable_addresses());
    let guards = list_bootstrap_peers(directory).into_iter().map(|guard| guard.address);
    let authorities = (directory.get_authorities().members.keys())
        .filter_map(|&peer_id| Some(directory.get_peer(peer_id)?.address));
    let addresses = stable.take(MAX_STABLE_ADDRESSES_PER_CODE).chain(guards).chain(authorities);
    addresses.filter(|&address| seen.insert(address)).collect()
}

/// `text` is a join code, an invitation, or the ID of either.
pub async fn revoke_code(
    group: &GroupState,
    mut directory: Directory,
    text: &str,
    session: &Session,
) -> Result<Report> {
    let group_id = group.find_signed_group_id(&directory)?;
    let parse_id = || {
        let digits = Some(text.trim()).filter(|digits| digits.len() == 16)?;
        Some((group_id, CodeId(u64::from_str_radix(digits, 16).ok()?)))
    };
    let (code_group_id, code_id) = (JoinCode::from_text(text).ok())
        .map(|code| (code.group, code.compute_id()))
        .or_else(|| Invitation::from_code(text).ok().map(|it| (it.group(), it.get_code_id())))
        .or_else(parse_id)
        .ok_or_else(|| {
            UsageError("expected a whole join code or invitation, or its ID of 16 digits".into())
        })?;
    ensure!(code_group_id == group_id, "the code is of another group, and only that can revoke it");
    if !directory.is_code_revoked(group_id, code_id) {
        if !session.is_confirmed {
            ask_confirmation(&format!("Revoke the code {code_id} permanently?"))?;
        }
        let revocation =
            CodeRevocation::sign(directory.network_id(), group_id, code_id, &group.key);
        let entry = Entry::CodeRevocation(revocation);
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
        if !directory.is_code_revoked(group_id, code_id) {
            directory.validate_entry(&entry).context("the revocation was not included")?;
        }
    }
    let holder = directory.iter_unremoved_peers().find(|&(peer_id, peer)| {
        peer.group == group_id && directory.get_join_code_id(peer_id) == Some(code_id)
    });
    print_progress(&match holder {
        None => "Revoked.".to_owned(),
        Some((peer_id, _)) => format!(
            "Revoked. Peer {peer_id} has already joined with this code; `tiwa group revoke` removes it."
        ),
    });
    let identity_key = holder.map(|(_, peer)| peer.identity_key);
    Ok(Report::from_json(json!({ "id": code_id.to_string(), "identity_key": identity_key })))
}

pub fn report_delegates(group: &GroupState, directory: &Directory) -> Result<Report> {
    let keys = directory.get_delegates(group.find_signed_group_id(directory)?);
    let text = keys.iter().map(|key| hex::encode(key.0) + "\n").collect();
    Ok(Report { text, json: json!({ "delegates": keys }) })
}

pub async fn set_delegate(
    group: &GroupState,
    mut directory: Directory,
    key: VerifyingKey,
    is_delegate: bool,
    session: &Session,
) -> Result<Report> {
    let group_id = group.find_group_id(&directory)?;
    let mut keys = BTreeSet::from_iter(directory.get_delegates(group_id).iter().copied());
    let is_changed = if is_delegate { keys.insert(key) } else { keys.remove(&key) };
    // A mistyped key would leave a stolen one valid.
    ensure!(
        is_changed || is_delegate,
        "the group has no delegate with this key; `tiwa group delegates` lists them"
    );
    if is_changed {
        if !session.is_confirmed {
            ask_confirmation(match is_delegate {
                true => "Has the delegate confirmed this key?",
                false => "Make this key's invitations and unused join codes invalid?",
            })?;
        }
        let entry = Entry::Delegates(DelegateList::sign(&directory, group_id, keys, &group.key));
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
        ensure!(
            directory.get_delegates(group_id).contains(&key) == is_delegate,
            "another change of the delegates was included first; run this command again"
        );
    }
    print_progress(if is_delegate { "Added. The delegates are:" } else { "Removed." });
    report_delegates(group, &directory)
}
