//! Two devices edit, save and update one directory at random, with interruptions, backups of their
//! state, a release and removals. After every step the record must be one whole, expected version.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    time::Duration,
};

use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    RecordKeys, Secret, Vault,
    vault::{VaultError, index::derive_record_index, state::StateDirectory},
};
use tiwa_crypto::keys::RecordId;
use tokio::time::timeout;

use crate::{
    cluster::{Cluster, run_scenario, sleep_s},
    directory_copies::*,
    interruption::{PASSPHRASE, StoredDevice, generate_bytes},
    owner::set_release,
};

const STEP_COUNT: usize = 8;

struct Device {
    vault: Vault,
    state: StateDirectory,
    directory: PathBuf,
    /// The files when the copy was last saved or downloaded.
    baseline: Files,
}

struct Model {
    rng: ChaCha8Rng,
    devices: [Device; 2],
    /// A third device, which only reads.
    reader: Vault,
    inspector: Inspector,
    /// The files of the latest version.
    saved: Files,
    /// Every chunk that a root or a ledger has listed.
    chunks: BTreeMap<RecordId, RecordKeys>,
}

/// Returns `saved` with the changes from `baseline` to `local`, or `None` after a conflict.
fn merge_files(baseline: &Files, local: &Files, saved: &Files) -> Option<Files> {
    let mut merged = Files::new();
    for path in BTreeSet::from_iter(local.keys().chain(saved.keys())) {
        let [earlier, local, saved] = [baseline, local, saved].map(|files| files.get(path));
        let content = match (local == earlier, saved == earlier || saved == local) {
            (_, true) => local,
            (true, false) => saved,
            (false, false) => return None,
        };
        merged.extend(content.map(|content| (path.clone(), content.clone())));
    }
    Some(merged)
}

impl Model {
    async fn new(cluster: &Cluster, seed: u64) -> Self {
        let owner_seed = Secret::from_bytes([seed as u8; 32]);
        let [first, second, reader] = [(); 3].map(|()| StoredDevice::create(cluster, &owner_seed));
        let devices = [first, second].map(|StoredDevice { vault, state_path }| Device {
            vault: vault.with_consent_handler(|_| true),
            state: StateDirectory::open(&state_path, PASSPHRASE).unwrap().0,
            directory: state_path.with_extension("case"),
            baseline: Files::new(),
        });
        let inspector = Inspector::new(&reader.vault, &owner_seed);
        let (rng, saved, chunks) = (ChaCha8Rng::seed_from_u64(seed), Files::new(), BTreeMap::new());
        let mut model = Self { rng, devices, reader: reader.vault, inspector, saved, chunks };
        // The long paths make the manifest take packs.
        for index in 0..60 {
            let path = format!("notes/{0}/{index}{0}", "n".repeat(200));
            write_file(&model.devices[0].directory, &path, &generate_bytes(index, 1000));
        }
        model.edit_files(0);
        model.save_files(0, None).await;
        model.replace_copy(1).await;
        model
    }

    fn edit_files(&mut self, device_index: usize) {
        let (rng, directory) = (&mut self.rng, &self.devices[device_index].directory);
        for _ in 0..rng.random_range(1..4) {
            let new_path = format!("{}/{}", rng.random_range(0..2), rng.random_range(0..6));
            let is_note = rng.random_bool(0.3);
            let files = read_files(directory).into_iter();
            let existing =
                files.filter(|(path, _)| path.starts_with("notes") == is_note).choose(rng);
            match (rng.random_range(0..5), existing) {
                (0, Some((path, _))) => fs::remove_file(directory.join(path)).unwrap(),
                (1, Some((path, content))) => {
                    fs::remove_file(directory.join(path)).unwrap();
                    write_file(directory, &new_path, &content);
                }
                (2, Some((path, mut content))) => {
                    content.insert(rng.random_range(0..=content.len()), 7);
                    write_file(directory, &path, &content);
                }
                // Few seeds, so that content returns after its chunks were deleted.
                _ => {
                    let byte_count = [0, 3000, 20_000, 60_000, 150_000][rng.random_range(0..5)];
                    write_file(
                        directory,
                        &new_path,
                        &generate_bytes(rng.random_range(100..103), byte_count),
                    );
                }
            }
        }
    }

    /// Saves the copy, which is first interrupted after `interruption`.
    async fn save_files(&mut self, device_index: usize, interruption: Option<Duration>) {
        let Device { vault, directory, baseline, .. } = &self.devices[device_index];
        let (vault, directory, local) = (vault.clone(), directory.clone(), read_files(directory));
        let expected = merge_files(baseline, &local, &self.saved);
        if let Some(duration) = interruption {
            let _ = timeout(duration, save_copy(&vault, &directory)).await;
            self.record_chunks().await;
            let files = download_files(&self.reader).await;
            assert!(
                files == self.saved || Some(&files) == expected.as_ref(),
                "a mixed version is saved"
            );
        }
        match (save_copy(&vault, &directory).await, expected) {
            (Ok(_), Some(expected)) => {
                (self.saved, self.devices[device_index].baseline) = (expected, local)
            }
            (Err(VaultError::ConflictingPaths(_)), None) => self.replace_copy(device_index).await,
            (result, expected) => {
                panic!("{result:?}, with a conflict expected: {}", expected.is_none())
            }
        }
    }

    async fn update_files(&mut self, device_index: usize) {
        let Device { vault, directory, baseline, .. } = &self.devices[device_index];
        let local = read_files(directory);
        let (_, content) = vault.open_record(NAME).await.unwrap();
        let result =
            Box::pin(vault.update_copy(&content, directory, Default::default(), &|_| {})).await;
        let expected = merge_files(baseline, &local, &self.saved);
        assert_eq!(result.is_ok(), expected.is_some(), "{result:?}");
        assert!(read_files(directory) == expected.unwrap_or(local));
        if result.is_ok() {
            self.devices[device_index].baseline = self.saved.clone();
        }
    }

    async fn replace_copy(&mut self, device_index: usize) {
        let device = &mut self.devices[device_index];
        let _ = fs::remove_dir_all(&device.directory);
        download_copy(&device.vault, NAME, &device.directory).await;
        device.baseline = self.saved.clone();
    }

    /// Interrupts a save of a new file, and lets the other device save first. The first device then
    /// gets back the ledger of that save, as from a backup.
    async fn overtake_save(&mut self, device_index: usize, interruption: Duration) {
        let Device { vault, directory, state, baseline } = &self.devices[device_index];
        write_file(
            directory,
            &format!("new-{}", self.rng.random::<u32>()),
            &generate_bytes(self.rng.random(), 70_000),
        );
        let (local, baseline) = (read_files(directory), baseline.clone());
        let _ = timeout(interruption, save_copy(vault, directory)).await;
        let record_index = derive_record_index(&self.inspector.seed, NAME);
        let ledger_path = state.path.join(format!("chunks-{record_index:016x}"));
        let backup = fs::read(&ledger_path).ok();
        self.record_chunks().await;
        // A staged version has surfaced or expired by then.
        sleep_s(20).await;
        let files = download_files(&self.reader).await;
        assert!(
            files == self.saved
                || Some(&files) == merge_files(&baseline, &local, &self.saved).as_ref()
        );
        self.saved = files;
        self.edit_files(1 - device_index);
        self.save_files(1 - device_index, None).await;
        self.record_chunks().await;
        self.replace_copy(device_index).await;
        self.save_files(device_index, None).await;
        backup.into_iter().for_each(|backup| fs::write(&ledger_path, backup).unwrap());
        self.save_files(device_index, None).await;
    }

    /// Returns the chunks of the latest version.
    async fn record_chunks(&mut self) -> BTreeSet<RecordId> {
        let manifest = self.inspector.read_manifest(NAME).await;
        let record_index = derive_record_index(&self.inspector.seed, NAME);
        let ledgers = self.devices.iter().map(|it| it.state.load_ledger(record_index).unwrap());
        let listed =
            ledgers.flat_map(|it| it.chunks.into_values()).map(|(secret, _)| secret.derive_keys());
        self.chunks.extend(listed.chain(manifest.list_chunk_keys()).map(|it| (it.record_id(), it)));
        list_chunk_ids(&manifest)
    }

    /// Asserts that exactly the chunks of the latest version exist.
    async fn assert_no_unused_chunk(&mut self) {
        let needed_ids = self.record_chunks().await;
        let chunks = Vec::from_iter(self.chunks.values().cloned());
        assert!(chunks.len() > needed_ids.len(), "no chunk was ever replaced");
        assert!(self.inspector.find_existing(&chunks).await == needed_ids);
    }
}

async fn run_model(cluster: &mut Cluster, seed: u64) {
    let mut model = Box::pin(Model::new(cluster, seed)).await;
    let has_release = seed.is_multiple_of(2);
    if has_release {
        set_release(&model.devices[0].vault, NAME, Duration::from_secs(86_400)).await;
    }
    for step_index in 0..STEP_COUNT {
        let (device_index, action) = (model.rng.random_range(0..2), model.rng.random_range(0..6));
        let interruption = Duration::from_millis(model.rng.random_range(0..2500));
        println!("seed {seed}, step {step_index}: device {device_index}, action {action}");
        model.edit_files(device_index);
        match action {
            0 => Box::pin(model.update_files(device_index)).await,
            1 => Box::pin(model.overtake_save(device_index, interruption)).await,
            _ => {
                Box::pin(model.save_files(device_index, (action > 3).then_some(interruption))).await
            }
        }
        model.record_chunks().await;
        assert!(download_files(&model.reader).await == model.saved);
    }
    // A device deletes the chunks of a failed save after its next one.
    for device_index in 0..2 {
        model.replace_copy(device_index).await;
        Box::pin(model.save_files(device_index, None)).await;
    }
    let Device { vault, directory, .. } = &model.devices[1];
    let (vault, directory) = (vault.clone(), directory.clone());
    if has_release {
        for seed in [1000, 1001] {
            write_file(&directory, "photo", &generate_bytes(seed, 40_000));
            Box::pin(model.save_files(1, None)).await;
            model.record_chunks().await;
        }
    }
    model.assert_no_unused_chunk().await;
    if has_release {
        set_release(&vault, NAME, Duration::from_secs(10)).await;
        sleep_s(30).await;
        fs::remove_dir_all(directory.join("notes")).unwrap();
        assert!(matches!(vault.remove(NAME).await, Err(VaultError::Fired)));
        save_copy(&vault, &directory).await.unwrap();
        vault.remove(NAME).await.unwrap();
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
        let (envelope, inbox) =
            (&vault.scan_inbox(&[]).await.unwrap().envelopes[0], tempfile::tempdir().unwrap());
        let (_, copy) = vault.export_release(envelope, inbox.path(), None, &|_| {}).await.unwrap();
        assert!(read_files(&copy.path) == model.saved);
        assert!(model.inspector.read_owner_secret(NAME).await.is_none());
        // No device can delete a chunk of the fired version.
        let record_index = derive_record_index(&model.inspector.seed, NAME);
        let needed_ids = model.record_chunks().await;
        for device in &model.devices {
            let ledger = device.state.load_ledger(record_index).unwrap();
            assert!(ledger.chunks.keys().all(|record_id| !needed_ids.contains(record_id)));
        }
    } else {
        vault.remove(NAME).await.unwrap();
        vault.delete_unused_chunks(&|_| {}).await.unwrap();
        model.assert_no_unused_chunk().await;
    }
}

#[test]
fn directory_matches_its_model_until_it_is_removed() {
    run_scenario(12, 1, async |cluster| Box::pin(run_model(cluster, 1)).await);
}

#[test]
fn directory_matches_its_model_until_its_release_fires() {
    run_scenario(12, 1, async |cluster| Box::pin(run_model(cluster, 2)).await);
}

#[test]
#[ignore = "takes minutes; it runs 20 further seeds"]
fn directory_matches_its_model_with_further_seeds() {
    for seed in 3..23 {
        run_scenario(12, 1, async |cluster| Box::pin(run_model(cluster, seed)).await);
    }
}
