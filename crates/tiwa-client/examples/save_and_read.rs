//! Saves a record as a new owner, reads it back and removes it.
//!
//! ```text
//! tiwa cluster up --dir cluster --detach
//! cargo run --example save_and_read -- cluster/network.toml
//! ```

use std::{error::Error, path::Path};

use tiwa_client::{
    Secret, Vault,
    vault::{PutMode, SignedGenesis, VaultError},
};

async fn save_and_read(vault: Vault) -> Result<(), VaultError> {
    let saved = vault.put("notes.txt", b"Meet at noon.".to_vec(), PutMode::Create).await?;
    println!("saved version {}", saved.version.counter);

    for record in vault.list().await? {
        let (_, content) = vault.get(&record.name).await?;
        println!("{:?}: {}", record.name, content.escape_ascii());
    }

    vault.remove("notes.txt").await?;
    vault.delete_unused_chunks(&|_| {}).await?;
    vault.close().await
}

/// Uses the network that the file at `network_path` describes. If that requires storage tokens, an
/// application first calls `Vault::add_invitation` and `Vault::refill_tokens`.
#[tokio::main]
pub async fn run_example(network_path: &Path) -> Result<(), Box<dyn Error>> {
    let genesis = SignedGenesis::from_toml(&std::fs::read_to_string(network_path)?)?;

    // An application keeps the directory, shows `format_recovery_phrase(&seed)` to the owner once,
    // and calls `Vault::open` on later runs.
    let state_directory = tempfile::tempdir()?;
    let seed = Secret::generate(&mut rand::rng());
    let vault = Vault::create(state_directory.path(), "example passphrase", &genesis, seed)?;
    Ok(tokio::spawn(save_and_read(vault)).await??)
}

fn main() -> Result<(), Box<dyn Error>> {
    let network_path = std::env::args_os().nth(1).ok_or("usage: save_and_read NETWORK_FILE")?;
    run_example(network_path.as_ref())
}
