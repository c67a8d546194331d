//! The chunks of a record with a release are deleted once they are unused, and never after it has fired.

use std::{path::PathBuf, time::Duration};

use tiwa_client::{
    ReadHint, RecordKeys, Secret, Vault,
    vault::{PutMode, index::derive_record_index, state::StateDirectory},
};

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    directory_copies::*,
    interruption::{PASSPHRASE, StoredDevice, force_handoffs, generate_bytes, poll_until},
    owner::{count_received_releases, set_release},
    tokens::{add_tokens, set_issuers},
};

const HOUR: Duration = Duration::from_secs(3600);

struct ReleasedDirectory {
    device: StoredDevice,
    inspector: Inspector,
    path: PathBuf,
}

impl ReleasedDirectory {
    /// Saves a directory with one chunk, and returns that chunk too.
    async fn create(cluster: &Cluster, interval: Duration) -> (Self, Vec<RecordKeys>) {
        let seed = Secret::generate(&mut rand::rng());
        let device = StoredDevice::create(cluster, &seed);
        let inspector = Inspector::new(&device.vault, &seed);
        let directory = Self { path: device.state_path.with_extension("case"), device, inspector };
        let chunks = directory.save_photo(&directory.device.vault, NAME, 1).await;
        set_release(&directory.device.vault, NAME, interval).await;
        (directory, chunks)
    }

    async fn save_photo(&self, vault: &Vault, name: &str, seed: u64) -> Vec<RecordKeys> {
        write_file(&self.path, "photo", &generate_bytes(seed, 40_000));
        Box::pin(vault.put_path(name, &self.path, PutMode::Overwrite, &|_| {})).await.unwrap();
        delete_unused_chunks(vault).await;
        let chunks = self.inspector.read_manifest(name).await.list_chunk_keys();
        assert_eq!(self.count_existing(&chunks).await, 1);
        chunks
    }

    async fn count_existing(&self, chunks: &[RecordKeys]) -> usize {
        self.inspector.find_existing(chunks).await.len()
    }

    fn derive_companion_keys(&self, name: &str) -> [RecordKeys; 1] {
        [self.inspector.derive_keys(name).to_companion()]
    }
}

async fn delete_unused_chunks(vault: &Vault) {
    Box::pin(vault.delete_unused_chunks(&|_| {})).await.unwrap();
}

#[test]
fn overwrite_of_a_release_deletes_its_unused_chunks() {
    run_scenario(12, 4, async |cluster| {
        let (directory, first) = ReleasedDirectory::create(cluster, HOUR).await;
        let second = directory.save_photo(&directory.device.vault, NAME, 2).await;
        assert_eq!(directory.count_existing(&first).await, 0);

        force_handoffs(cluster, 1).await;
        let other = StoredDevice::create(cluster, &directory.inspector.seed).vault;
        let other = other.with_consent_handler(|_| true);
        download_files(&other).await;
        let third = directory.save_photo(&other, NAME, 3).await;
        assert_eq!(directory.count_existing(&second).await, 0);
        assert!(directory.inspector.read_owner_secret(NAME).await.is_none());

        other.cancel_release(NAME).await.unwrap();
        directory.save_photo(&other, NAME, 4).await;
        assert_eq!(directory.count_existing(&third).await, 0);
    });
}

#[test]
fn removal_or_replacement_by_a_small_file_deletes_the_chunks_and_the_companion() {
    run_scenario(12, 1, async |cluster| {
        for is_removal in [true, false] {
            let (directory, chunks) = ReleasedDirectory::create(cluster, HOUR).await;
            let vault = directory.device.vault.clone().with_consent_handler(|_| true);
            let companion = directory.derive_companion_keys(NAME);
            assert_eq!(directory.count_existing(&companion).await, 1);
            match is_removal {
                true => vault.remove(NAME).await.unwrap(),
                false => drop(vault.put(NAME, "text".into(), PutMode::Overwrite).await.unwrap()),
            }
            delete_unused_chunks(&vault).await;
            assert_eq!(directory.count_existing(&[&chunks[..], &companion].concat()).await, 0);
        }
    });
}

#[test]
fn renamed_release_deletes_its_unused_chunks() {
    run_scenario(12, 1, async |cluster| {
        let (directory, chunks) = ReleasedDirectory::create(cluster, HOUR).await;
        let vault = &directory.device.vault;
        assert!(Box::pin(vault.rename(NAME, "story")).await.unwrap().has_release);
        delete_unused_chunks(vault).await;
        assert_eq!(directory.count_existing(&chunks).await, 1);
        assert_eq!(directory.count_existing(&directory.derive_companion_keys(NAME)).await, 0);
        assert!(directory.inspector.read_owner_secret("story").await.is_none());
        directory.save_photo(vault, "story", 2).await;
        assert_eq!(directory.count_existing(&chunks).await, 0);
    });
}

#[test]
fn seized_device_and_phrase_derive_no_owner_key_of_a_fired_chunk() {
    run_scenario(12, 1, async |cluster| {
        let (directory, chunks) = ReleasedDirectory::create(cluster, Duration::from_secs(60)).await;
        let ReleasedDirectory { device, inspector, .. } = &directory;
        let (state, _) = StateDirectory::open(&device.state_path, PASSPHRASE).unwrap();
        let load_ledger = || state.load_ledger(derive_record_index(&inspector.seed, NAME)).unwrap();
        // The removal ends after it has listed the chunk as replaced.
        drop(poll_until(device.vault.remove(NAME), || !load_ledger().chunks.is_empty()).await);
        let [companion] = &directory.derive_companion_keys(NAME);
        assert!(inspector.read_content(companion).await.is_some());
        sleep_s(90).await;
        assert_eq!(count_received_releases(&device.vault).await, 1);

        let (secret, _) = &load_ledger().chunks[&chunks[0].record_id()];
        assert!(secret.derive_keys().record_id() != chunks[0].record_id());
        for handoff_count in [0, 2] {
            force_handoffs(cluster, handoff_count).await;
            let read = Box::pin(inspector.client.read(companion, ReadHint::None)).await;
            assert!(read.is_err(), "the companion is readable after {handoff_count} handoffs");
        }
        // The name continues in another record, which drops the chunk.
        write_file(&directory.path, "photo", &generate_bytes(2, 40_000));
        save_copy(&device.vault, &directory.path).await.unwrap();
        device.vault.remove(NAME).await.unwrap();
        delete_unused_chunks(&device.vault).await;
        assert_eq!(directory.count_existing(&chunks).await, 1);
    });
}

#[test]
fn release_is_set_without_a_token_for_the_companion() {
    run_scenario(12, 1, async |cluster| {
        let (_, vault) = cluster.create_owner();
        let path = &cluster.root.path().join(NAME);
        write_file(path, "photo", &generate_bytes(1, 40_000));
        save_copy(&vault, path).await.unwrap();
        vault.build_release_index(|| {}).await.unwrap();
        set_issuers(cluster, 1).await;
        add_tokens(cluster, &vault, 1).await;
        vault.put("notes", Vec::new(), PutMode::Create).await.unwrap();
        set_release(&vault, NAME, HOUR).await;
        write_file(path, "note", b"text");
        assert!(save_copy(&vault, path).await.unwrap().has_release);
    });
}
