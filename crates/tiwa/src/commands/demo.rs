//! `tiwa demo`.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tiwa_client::{
    CollectedRelease, Secret, Vault,
    vault::{Deadline, PutMode},
};

use super::{
    cluster::{DEFAULT_PEER_COUNT, create_cluster, listen_for_termination},
    output::{Report, print_progress},
    session::Session,
};

const RECORD_NAME: &str = "interview-notes";
const RECORD_BYTES: usize = 32 << 10;
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(120);
const INBOX_POLL_INTERVAL: Duration = Duration::from_millis(500);
const KILLED_MEMBER_COUNT: usize = 2;

/// Runs the demo. Destructors stop the peers and then delete the directory, however it ends.
pub async fn run_demo(session: &mut Session) -> Result<Report> {
    // The cluster is on loopback, which a proxy such as Tor does not reach.
    session.proxy = None;
    session.shows_deadlines = true;
    let termination = listen_for_termination()?;
    let directory = tempfile::TempDir::with_prefix("tiwa-demo-")
        .context("cannot create a temporary directory; set TMPDIR to a writable directory")?;
    // The session closes the vault in this directory, so it must outlive this function.
    let directory = session.temporary_directory.insert(directory).path().to_owned();
    tokio::select! {
        () = termination => bail!("interrupted; the temporary cluster was removed"),
        result = run_steps(&directory, session) => result,
    }
}

async fn run_steps(directory: &Path, session: &mut Session) -> Result<Report> {
    let start_time = Instant::now();
    let print_step = |message: String| {
        print_progress(&format!("[{:5.2} s] {message}", start_time.elapsed().as_secs_f64()));
    };

    let mut cluster = create_cluster(&directory.join("cluster"), DEFAULT_PEER_COUNT)?;
    cluster.start()?;
    print_step(format!("Started {DEFAULT_PEER_COUNT} peer processes in {directory:?}."));

    let passphrase = hex::encode(rand::random::<[u8; 16]>());
    let seed = Secret::generate(&mut rand::rng());
    let vault = Vault::create(&directory.join("home"), &passphrase, cluster.genesis(), seed)?;
    let vault = session.set_vault(vault);
    let saved_content: Vec<u8> = rand::random_iter().take(RECORD_BYTES).collect();
    let record = vault.put(RECORD_NAME, saved_content.clone(), PutMode::Create).await?;
    let signers = record.list_receipt_signers();
    print_step(format!(
        "Saved {RECORD_BYTES} random bytes through onion circuits, with {} signed receipts.",
        signers.len()
    ));

    let seed = Secret::generate(&mut rand::rng());
    let recipient =
        Vault::create(&directory.join("recipient"), &passphrase, cluster.genesis(), seed)?;

    let killed_peers = &signers[..KILLED_MEMBER_COUNT];
    for peer_id in killed_peers {
        cluster.kill_peer(peer_id.0 as usize)?;
        print_step(format!("Killed peer {peer_id}, one of the record's 9 members."));
    }

    let (_, read_content) = vault.get(RECORD_NAME).await?;
    ensure!(read_content == saved_content, "the content that was read differs from the saved one");
    print_step("Read the record from the remaining members.".to_owned());

    let deadline = Deadline::After(RELEASE_INTERVAL);
    let plan = vault.plan_release(RECORD_NAME, &[recipient.get_address()], deadline, false).await?;
    vault.set_release(plan).await?;
    print_step(format!(
        "Set a release to another user's public key, due in {} s. The owner does not check in.",
        RELEASE_INTERVAL.as_secs()
    ));
    let collected =
        tokio::time::timeout(COLLECTION_TIMEOUT, collect_first_release(&recipient)).await;
    let collected = collected.context("the release did not reach its recipient")??;
    ensure!(
        collected.plaintext.content == saved_content,
        "the released content differs from the saved one"
    );
    ensure!(collected.sender == Some(vault.get_fingerprint()), "the sender is not verified");
    print_step(
        "The members fired the release. The recipient collected it and verified its sender."
            .to_owned(),
    );
    Ok(Report {
        text: format!(
            "The record was identical after {KILLED_MEMBER_COUNT} of its 9 members were killed,\n\
             and its recipient collected it after the deadline.\n"
        ),
        json: json!({
            "peer_count": DEFAULT_PEER_COUNT,
            "size_bytes": read_content.len(),
            "receipt_count": signers.len(),
            "killed_peers": killed_peers,
            "released_bytes": collected.plaintext.content.len(),
        }),
    })
}

async fn collect_first_release(recipient: &Vault) -> Result<CollectedRelease> {
    loop {
        if let Some(envelope) = recipient.scan_inbox(&[]).await?.envelopes.first() {
            return Ok(recipient.collect(envelope).await?);
        }
        tokio::time::sleep(INBOX_POLL_INTERVAL).await;
    }
}
