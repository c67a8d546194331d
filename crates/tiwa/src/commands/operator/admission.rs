//! `tiwa group admit`, `peers`, `designate`, `undesignate` and `revoke`.

use std::{net::SocketAddr, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::directory::{
    Credential, Designation, Directory, DrainReason, Entry, GroupId, PeerId, PeerStatus,
    Revocation, Role, StableAddresses,
};

use super::{
    documents::{IssuedCredential, JoinRequest, write_document},
    format_table,
    group_state::GroupState,
};
use crate::commands::{
    input::ask_confirmation,
    output::{Report, print_progress},
    session::Session,
};
use crate::directory_client::DirectoryClient;

/// A listed or former peer of the group, or one that the group has admitted.
#[derive(Serialize)]
struct GroupPeer {
    identity_key: VerifyingKey,
    address: SocketAddr,
    state: &'static str,
    peer_id: Option<PeerId>,
    role: Option<Role>,
    /// `None` for an unlisted peer whose credential decides.
    is_designated: Option<bool>,
    seat_count: u32,
    /// The ID of the join code that admitted it.
    code_id: Option<String>,
}

impl GroupPeer {
    fn new(directory: &Directory, group_id: GroupId, request: JoinRequest) -> Self {
        let JoinRequest { identity_key, address } = request;
        let listing = directory.find_peer(&identity_key).filter(|(_, peer)| peer.group == group_id);
        let state = match listing.map(|(_, peer)| (peer.status, peer.drain)) {
            Some((PeerStatus::Active, Some(DrainReason::Departure))) => "leaving",
            Some((PeerStatus::Active, _)) => "active",
            Some((PeerStatus::Silent, _)) => "silent",
            _ if directory.is_revoked(group_id, identity_key) => "revoked",
            _ => "absent",
        };
        let (peer_id, role) = listing.map(|(peer_id, peer)| (peer_id, peer.role)).unzip();
        let seat_count = peer_id.map_or(0, |peer_id| directory.get_seat_count(peer_id));
        let is_designated = (peer_id.map(|peer_id| directory.is_designated(peer_id)))
            .or_else(|| directory.find_designation(group_id, identity_key));
        let code_id = (directory.find_known_peer(&identity_key))
            .and_then(|(peer_id, _)| Some(directory.get_join_code_id(peer_id)?.to_string()));
        Self { identity_key, address, state, peer_id, role, is_designated, seat_count, code_id }
    }
}

fn list_peers(group: &GroupState, directory: &Directory) -> Result<Vec<GroupPeer>> {
    let group_id = group.find_group_id(directory)?;
    let mut peers: Vec<_> = (directory.iter_known_peers().filter(|peer| peer.group == group_id))
        .map(|peer| JoinRequest { identity_key: peer.identity_key, address: peer.address })
        .collect();
    let mut unlisted = group.list_admissions()?;
    unlisted.retain(|request| directory.find_known_peer(&request.identity_key).is_none());
    unlisted.sort_by_key(|request| request.address);
    peers.extend(unlisted);
    Ok(peers.into_iter().map(|request| GroupPeer::new(directory, group_id, request)).collect())
}

/// Returns the name of the group of a listed or former peer, unless that is `group_id`. The directory
/// keeps such a peer in its group, whatever credential it has.
pub fn find_other_group(
    directory: &Directory,
    group_id: GroupId,
    identity_key: VerifyingKey,
) -> Option<&str> {
    let (_, peer) = directory.find_known_peer(&identity_key)?;
    (peer.group != group_id).then(|| directory.groups()[usize::from(peer.group.0)].name.as_str())
}

/// The directory would accept an entry for a mistyped key, and the intended peer would not change.
fn find_group_peer(
    group: &GroupState,
    directory: &Directory,
    identity_key: VerifyingKey,
) -> Result<GroupPeer> {
    let group_id = group.find_group_id(directory)?;
    if let Some(name) = find_other_group(directory, group_id, identity_key) {
        bail!("this peer belongs to the group {name:?}, and only that group can change it");
    }
    (list_peers(group, directory)?.into_iter())
        .find(|peer| peer.identity_key == identity_key)
        .context("the group has admitted no peer with this key; `tiwa group peers` lists them")
}

pub fn report_peers(group: &GroupState, directory: &Directory) -> Result<Report> {
    let peers = list_peers(group, directory)?;
    let rows = peers.iter().map(|peer| {
        [
            peer.peer_id.map_or("-".to_owned(), |peer_id| peer_id.to_string()),
            peer.state.to_owned(),
            peer.role.map_or("-".to_owned(), |role| format!("{role:?}").to_lowercase()),
            peer.is_designated.map_or("-", |value| if value { "yes" } else { "no" }).to_owned(),
            peer.seat_count.to_string(),
            peer.address.to_string(),
            peer.code_id.clone().unwrap_or("-".to_owned()),
            hex::encode(peer.identity_key.0),
        ]
    });
    let text = format_table(
        ["ID", "STATE", "ROLE", "DESIGNATED", "SEATS", "ADDRESS", "JOIN CODE", "IDENTITY KEY"],
        rows,
    );
    Ok(Report { text, json: json!({ "peers": peers }) })
}

pub fn admit_peer(
    group: &GroupState,
    directory: &Directory,
    request: &JoinRequest,
    is_designated: bool,
    output_path: &Path,
    session: &Session,
) -> Result<Report> {
    let (group_id, network_id) = (group.find_group_id(directory)?, directory.network_id());
    let &JoinRequest { identity_key, address } = request;
    ensure!(
        !directory.is_revoked(group_id, identity_key)
            && find_other_group(directory, group_id, identity_key).is_none(),
        "this identity key is revoked or belongs to another group; the volunteer must run \
         `tiwa peer init` in a new directory"
    );
    ensure!(
        !is_designated || directory.find_designation(group_id, identity_key) != Some(false),
        "the group has undesignated this key, which overrides a credential; run \
         `tiwa group designate` first"
    );
    super::check_ip_version(address, super::iter_peer_addresses(directory))?;
    let other_count = (directory.iter_unremoved_peers())
        .filter(|(_, peer)| peer.group == group_id && peer.identity_key != identity_key)
        .count();
    let quota = directory.groups()[usize::from(group_id.0)].quota;
    ensure!(
        other_count < quota as usize,
        "the group has reached its quota of {quota} peers; revoke one, or raise the quota with \
         `tiwa network propose set-quota`"
    );
    print_progress(&format!("Identity key: {}", hex::encode(identity_key.0)));
    if !session.is_confirmed {
        ask_confirmation(&match is_designated {
            true => format!("Does the group itself run the machine at {address}, with this key?"),
            false => format!("Has the volunteer at {address} confirmed this key?"),
        })?;
    }
    let sign_credential =
        if is_designated { Credential::sign_designated } else { Credential::sign };
    let credential = sign_credential(network_id, group_id, &identity_key, &group.key);
    let issued = IssuedCredential { network_id, identity_key, credential };
    group.record_admission(request)?;
    write_document(output_path, &issued)?;
    print_progress(&format!("Send {output_path:?} to the volunteer, for `tiwa peer join`."));
    Ok(Report::from_json(serde_json::to_value(issued)?))
}

pub async fn set_designation(
    group: &GroupState,
    mut directory: Directory,
    identity_key: VerifyingKey,
    is_designated: bool,
    session: &Session,
) -> Result<Report> {
    let group_id = group.find_group_id(&directory)?;
    let GroupPeer { address, .. } = find_group_peer(group, &directory, identity_key)?;
    let is_included = |directory: &Directory| {
        directory.find_designation(group_id, identity_key) == Some(is_designated)
    };
    if !is_included(&directory) {
        if is_designated && !session.is_confirmed {
            ask_confirmation(&format!("Does the group itself run the machine at {address}?"))?;
        }
        let designation =
            Designation::sign(&directory, group_id, identity_key, is_designated, &group.key);
        let entry = Entry::Designation(designation);
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
        if !is_included(&directory) {
            directory.validate_entry(&entry).context("the designation was not changed")?;
        }
    }
    let peer = GroupPeer::new(&directory, group_id, JoinRequest { identity_key, address });
    let is_authority = peer.peer_id.is_some_and(|id| directory.get_authorities().contains(id));
    print_progress(match (is_designated, is_authority) {
        (true, _) => "Designated.",
        (false, false) => "Undesignated.",
        (false, true) => "Undesignated. It stays an authority until a designated machine is spare.",
    });
    Ok(Report::from_json(serde_json::to_value(peer)?))
}

pub async fn set_stable_addresses(
    group: &GroupState,
    mut directory: Directory,
    addresses: std::collections::BTreeSet<std::net::SocketAddr>,
) -> Result<Report> {
    for &address in &addresses {
        tiwa_peer::check_advertised_address(address).map_err(anyhow::Error::msg)?;
    }
    let group_id = group.find_group_id(&directory)?;
    let is_listed =
        |directory: &Directory| addresses.iter().eq(directory.get_stable_addresses(group_id));
    if !is_listed(&directory) {
        let list = StableAddresses::sign(&directory, group_id, addresses.clone(), &group.key);
        directory = DirectoryClient::default()
            .submit_entry(directory, &Entry::StableAddresses(list))
            .await?;
        ensure!(is_listed(&directory), "another list was included first; run this command again");
    }
    print_progress(&format!("The group has {} stable addresses.", addresses.len()));
    Ok(Report::from_json(json!({ "stable_addresses": addresses })))
}

pub async fn revoke_peer(
    group: &GroupState,
    mut directory: Directory,
    identity_key: VerifyingKey,
    session: &Session,
) -> Result<Report> {
    let group_id = group.find_group_id(&directory)?;
    let GroupPeer { address, .. } = find_group_peer(group, &directory, identity_key)?;
    if !directory.is_revoked(group_id, identity_key) {
        if !session.is_confirmed {
            ask_confirmation(&format!("Revoke the peer at {address} permanently?"))?;
        }
        let revocation =
            Revocation::sign(directory.network_id(), group_id, identity_key, &group.key);
        let entry = Entry::Revocation(revocation);
        directory = DirectoryClient::default().submit_entry(directory, &entry).await?;
        if !directory.is_revoked(group_id, identity_key) {
            directory.validate_entry(&entry).context("the revocation was not included")?;
        }
    }
    let peer = GroupPeer::new(&directory, group_id, JoinRequest { identity_key, address });
    print_progress(&match peer.seat_count {
        0 => "Revoked.".to_owned(),
        count => format!("Revoked. The peer is removed once its {count} seats are handed off."),
    });
    Ok(Report::from_json(serde_json::to_value(peer)?))
}
