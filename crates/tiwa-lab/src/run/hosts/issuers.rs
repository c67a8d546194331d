//! The issuers of a plan, and the vouchers that each host signs for itself before the timed part.
//!
//! Withdrawing the vouchers of a large run from its one signing issuer would take minutes. Their
//! exchange for tokens is timed, and uses the network.

use anyhow::{Context, Result, anyhow};
use tiwa::cluster::LocalCluster;
use tiwa_client::{Invitation, Secret, Wallet, vault::write_private_file};
use tiwa_crypto::signature::SigningKey;
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    directory::{Directory, Genesis, GenesisPeer, GroupId, IssuerInfo, Role},
    token::IssuerKeys,
};
use tiwa_storage::DiskLedger;

use super::plan::Plan;

/// The number of new records that a host's invitation pays for.
const COMMAND_LINE_QUOTA: u32 = 1000;

/// Iterates over the issuers, which are the first storage peers, each with its peer ID.
pub fn iter_issuers<'a>(
    plan: &'a Plan,
    genesis: &'a Genesis,
) -> impl Iterator<Item = ((usize, &'a GenesisPeer), &'a IssuerKeys)> {
    let peers = genesis.peers.iter().enumerate();
    peers.filter(|(_, peer)| peer.role == Role::Storage).zip(&plan.issuer_keys)
}

pub fn list_issuers(plan: &Plan, genesis: &Genesis) -> Vec<IssuerInfo> {
    iter_issuers(plan, genesis).map(|((_, peer), keys)| keys.to_info(peer.identity_key)).collect()
}

/// Writes the key file of each issuer in `cluster`, which has the peers of `host_index`, and an
/// invitation for `tiwa init` beside its network file.
pub fn install_issuer_keys(plan: &Plan, host_index: usize, cluster: &LocalCluster) -> Result<()> {
    let locations = plan.locate_peers();
    for ((position, _), keys) in iter_issuers(plan, &cluster.genesis().genesis) {
        if let (issuer_host, index) = locations[position]
            && issuer_host == host_index
        {
            PeerConfig::load(&cluster.get_config_path(index))?.import_issuer(keys.clone())?;
        }
    }
    let code = cluster.create_invitation(COMMAND_LINE_QUOTA).to_code();
    let path = cluster.network_path().with_file_name("invitation");
    write_private_file(&path, code.as_bytes()).with_context(|| format!("cannot write {path:?}"))
}

/// Returns a wallet with `voucher_count` vouchers of the active issuer of `directory`, from an
/// invitation of the first group.
pub fn withdraw_vouchers(
    issuer_keys: &[IssuerKeys],
    group_seed: &Secret,
    directory: &Directory,
    voucher_count: u32,
) -> Result<Wallet> {
    let (_, issuer) = directory.find_active_issuer().context("no issuer is reachable")?;
    let keys = issuer_keys.iter().find(|keys| keys.to_info(issuer.identity_key) == *issuer);
    let keys = keys.context("the active issuer is not in the plan")?;
    let (network_id, group_key) = (directory.network_id(), SigningKey::from_secret(group_seed));
    let invitation =
        Invitation::sign(network_id, GroupId(0), voucher_count, rand::random(), &group_key);
    let (mut wallet, ledger_directory) = (Wallet::default(), tempfile::tempdir()?);
    let mut ledger = DiskLedger::open(ledger_directory.path())?;
    wallet.add_invitation(&invitation, &Secret::generate(&mut rand::rng()));
    while let Some(withdrawal) = wallet.plan_withdrawal(directory) {
        let pending = withdrawal.build_request(issuer).context("the issuer's key is malformed")?;
        let grant = keys.charge_requests(&mut ledger, directory, vec![pending.request.clone()])?;
        let reply = grant.into_iter().next().expect("each request has a result");
        let batch = (reply.and_then(|grant| grant.sign_messages()))
            .map_err(|refusal| anyhow!("the issuer refused a withdrawal: {refusal:?}"))?;
        let batch = pending.unblind_batch(&batch).context("a voucher's signature is invalid")?;
        wallet.complete_withdrawal(&withdrawal, &batch);
    }
    Ok(wallet)
}
