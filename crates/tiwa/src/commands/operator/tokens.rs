//! Issuers: `tiwa peer export-issuer` and `set-issuers`.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use tiwa_peer::PeerConfig;
use tiwa_protocol::directory::{Directory, IssuerInfo, Role};

use super::documents::write_document;
use crate::commands::output::{Report, print_progress};

pub fn export_issuer(config_path: &Path, output_path: &Path) -> Result<Report> {
    let issuer = PeerConfig::load(config_path)?.export_issuer()?;
    write_document(output_path, &issuer)?;
    print_progress(&format!("Send {output_path:?} to the coordinator, for `set-issuers`."));
    let issuer_id = issuer.compute_id();
    Ok(Report {
        text: format!("Issuer ID: {issuer_id:?}\n"),
        json: json!({ "issuer_id": issuer_id }),
    })
}

/// Checks that `issuers` would work, and describes the effect of naming them.
pub fn review_issuers(issuers: &[IssuerInfo], directory: &Directory) -> Result<String> {
    let describe_issuer = |issuer: &IssuerInfo| {
        let issuer_id = issuer.compute_id();
        let Some((peer_id, peer)) = directory.find_peer(&issuer.identity_key) else {
            return Ok(format!("a peer outside the network (issuer ID {issuer_id:?})"));
        };
        ensure!(
            peer.role == Role::Storage,
            "peer {peer_id} is a guard, which no circuit reaches; name a storage peer as issuer"
        );
        let group_name = &directory.groups()[usize::from(peer.group.0)].name;
        Ok(format!("peer {peer_id} of {group_name:?} (issuer ID {issuer_id:?})"))
    };
    let descriptions = issuers.iter().map(describe_issuer).collect::<Result<Vec<_>>>()?;
    ensure!(
        issuers.iter().any(|issuer| directory.find_issuer_peer(issuer).is_some()),
        "none of these issuers is a running peer of this network; start one first"
    );
    let dropped_count = directory.issuers().iter().filter(|old| !issuers.contains(old)).count();
    Ok(format!(
        "Take storage tokens from {}. Current issuers whose vouchers become void: {dropped_count}",
        descriptions.join(", or else from ")
    ))
}
