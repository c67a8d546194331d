//! Runs the commands that use several records of one owner: `ls` and `check-in`.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tempfile::TempDir;
use tiwa_client::{
    Secret, Vault,
    vault::{Deadline, PutMode, SignedGenesis, VaultError},
};
use tiwa_crypto::keys::RecordId;

use super::get_unix_time_us;

const PEERS_PER_OWNER: usize = 4;
const RECORD_NAMES: [&str; 3] = ["first", "second", "third"];
const RELEASE_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

/// One owner's commands. Times are Unix times.
pub struct OwnerCommands {
    pub record_ids: Vec<RecordId>,
    pub listing_us: Range<i64>,
    pub long_listing_us: Range<i64>,
    pub check_in_us: Range<i64>,
}

/// Creates owners that each save records with releases, list them and check in.
pub async fn run_owner_commands(genesis: &SignedGenesis) -> Result<Vec<OwnerCommands>> {
    let directory = TempDir::with_prefix("tiwa-lab-owners-")?;
    let create_vault = |index: usize| {
        let path = directory.path().join(index.to_string());
        Vault::create(&path, "test passphrase", genesis, Secret::generate(&mut rand::rng()))
    };
    let owner_count = genesis.genesis.peers.len() / PEERS_PER_OWNER;
    let vaults = (0..owner_count).map(create_vault).collect::<Result<Vec<_>, _>>()?;
    try_join_all(vaults.iter().map(run_commands)).await
}

async fn run_commands(vault: &Vault) -> Result<OwnerCommands> {
    let mut record_ids = Vec::new();
    for name in RECORD_NAMES {
        vault.put(name, name.into(), PutMode::Create).await?;
        let deadline = Deadline::After(RELEASE_INTERVAL);
        let plan = vault.plan_release(name, &[vault.get_address()], deadline, true).await?;
        let proof = vault.set_release(plan).await?.proof.context("a saved write has no proof")?;
        record_ids.push(proof.save_proof.commit.proposal.record_id());
    }
    vault.close().await?;
    Ok(OwnerCommands {
        record_ids,
        listing_us: measure_period(vault.list_names()).await?,
        long_listing_us: measure_period(vault.list()).await?,
        check_in_us: measure_period(vault.check_in()).await?,
    })
}

/// Runs `command`, and waits for its last circuits, so that they do not count for the next one.
async fn measure_period<T>(
    command: impl Future<Output = Result<T, VaultError>>,
) -> Result<Range<i64>> {
    let start_us = get_unix_time_us();
    command.await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(start_us..get_unix_time_us())
}
