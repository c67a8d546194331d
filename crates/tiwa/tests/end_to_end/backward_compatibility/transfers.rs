//! The current binary completes the uploads and the download that `0c7fafb` left unfinished.

use std::{
    fs::{self, DirEntry, File},
    path::PathBuf,
    time::UNIX_EPOCH,
};

use futures_util::future::join_all;
use tiwa_client::{
    Client, ReadHint, ReadValue, RecordKeys, Secret, Vault,
    vault::{index::derive_record_index, state::StateDirectory},
};

use super::{assert_content, assert_includes, fixture::Fixture};
use crate::command_line::support::CommandAssertions;

const UPLOADED_NAMES: [&str; 2] = ["created", "overwritten"];

fn list_state_files(fixture: &Fixture, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(fixture.get_path("reporter/home")).unwrap().map(Result::unwrap);
    let has_prefix = |entry: &DirEntry| entry.file_name().to_string_lossy().starts_with(prefix);
    entries.filter(has_prefix).map(|entry| entry.path()).collect()
}

/// Returns the chunks that the interrupted uploads have saved.
fn list_uploaded_chunks(fixture: &Fixture) -> Vec<RecordKeys> {
    let home = fixture.get_path("reporter/home");
    let (state, identity) = StateDirectory::open(&home, &fixture.read_passphrase()).unwrap();
    let list_chunks = |name| {
        let ledger = state.load_ledger(derive_record_index(&identity.seed, name)).unwrap();
        assert!(!ledger.list_saved_chunks().is_empty(), "{name:?} has no saved chunk");
        ledger.list_saved_chunks()
    };
    UPLOADED_NAMES.into_iter().flat_map(list_chunks).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn count_existing_chunks(fixture: &Fixture, chunks: &[RecordKeys]) -> usize {
    let vault =
        Vault::open(&fixture.get_path("reporter/home"), &fixture.read_passphrase()).unwrap();
    let client = Client::new(vault.network(), &Secret::from_bytes([1; 32]));
    let reads = join_all(chunks.iter().map(|keys| client.read(keys, ReadHint::HeaderOnly))).await;
    reads.into_iter().filter(|read| read.as_ref().unwrap().value != ReadValue::NotFound).count()
}

#[test]
fn upgrade_completes_unfinished_transfers_and_deletes_their_earlier_chunks() {
    let mut fixture = Fixture::extract_archive("0c7fafb-transfers.tar.xz");
    let chunks = list_uploaded_chunks(&fixture);
    let [partial_path] = &list_state_files(&fixture, "download-")[..] else {
        panic!("no download")
    };
    // Its name depends on the absolute destination, which was another. It therefore only expires.
    File::open(partial_path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    fixture.start_peers();
    let saved_records = &fixture.manifest.owners["reporter"].records;
    assert_includes(&fixture.run_command("reporter", "ls")["records"], saved_records);
    fixture.build_command("reporter", "get created").expect_exit(3);
    for name in ["downloaded", "overwritten"] {
        fixture.run_command("reporter", &format!("get {name} -o {name}"));
        assert_content(&fixture, &fixture.get_path("reporter").join(name), "reporter", name);
    }
    assert_eq!(list_state_files(&fixture, "download-").len(), 0);
    assert_eq!(count_existing_chunks(&fixture, &chunks), chunks.len());

    for name in UPLOADED_NAMES {
        fixture.run_command("reporter", &format!("put ../content/unsaved/{name} --overwrite"));
    }
    assert_eq!(list_state_files(&fixture, "chunks-").len(), 0);
    assert_eq!(count_existing_chunks(&fixture, &chunks), 0);
    fixture.recover_device("blank", "reporter");
    for name in UPLOADED_NAMES {
        fixture.run_command("blank", &format!("get {name} -o {name}"));
        assert_content(&fixture, &fixture.get_path("blank").join(name), "unsaved", name);
    }
}
