//! Directories on disk that tests edit, save and compare.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use tiwa_client::{
    Client, ReadHint, ReadValue, RecordKeys, Secret, Vault,
    vault::{
        PutMode, RecordInfo, VaultError,
        index::derive_record_index,
        root::Root,
        tree::{manifest::Manifest, reader::TreeReader},
    },
};
use tiwa_crypto::keys::RecordId;

pub const NAME: &str = "case";

/// The content of each file, by its relative path.
pub type Files = BTreeMap<String, Vec<u8>>;

pub fn write_file(directory: &Path, path: &str, content: &[u8]) {
    let path = directory.join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
}

pub fn read_files(directory: &Path) -> Files {
    let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    let read_file = |path: PathBuf| {
        (
            path.strip_prefix(directory).unwrap().to_str().unwrap().to_owned(),
            fs::read(&path).unwrap(),
        )
    };
    entries.filter(|it| it.file_type().is_file()).map(|it| read_file(it.into_path())).collect()
}

/// Saves `directory` as [`NAME`], and deletes the unused chunks, as `tiwa put --overwrite` does.
pub async fn save_copy(vault: &Vault, directory: &Path) -> Result<RecordInfo, VaultError> {
    let record = Box::pin(vault.put_path(NAME, directory, PutMode::Overwrite, &|_| {})).await?;
    Box::pin(vault.delete_unused_chunks(&|_| {})).await.map(|()| record)
}

pub async fn download_copy(vault: &Vault, name: &str, path: &Path) {
    let (_, content) = vault.open_path(name).await.unwrap();
    Box::pin(vault.save_content(&content, path, &|_| {})).await.unwrap();
}

pub async fn download_files(vault: &Vault) -> Files {
    let parent = tempfile::tempdir().unwrap();
    download_copy(vault, NAME, &parent.path().join("copy")).await;
    read_files(&parent.path().join("copy"))
}

/// Reads an owner's records and chunks without a vault.
pub struct Inspector {
    pub client: Client,
    pub seed: Secret,
}

impl Inspector {
    pub fn new(vault: &Vault, seed: &Secret) -> Self {
        Self { client: Client::new(vault.network(), seed), seed: seed.clone() }
    }

    pub fn derive_keys(&self, name: &str) -> RecordKeys {
        let network_id = self.client.network().directory().network_id();
        RecordKeys::derive(&self.seed, &network_id, derive_record_index(&self.seed, name))
    }

    pub async fn read_content(&self, keys: &RecordKeys) -> Option<Vec<u8>> {
        match Box::pin(self.client.read(keys, ReadHint::None)).await.unwrap().value {
            ReadValue::Found(plaintext) => Some(plaintext.content),
            _ => None,
        }
    }

    /// Returns the manifest of the tree in `content`.
    pub async fn read_tree(&self, content: &[u8]) -> Manifest {
        let Some(Root::Tree(root)) = Root::from_content(content).unwrap() else {
            panic!("the content is no tree");
        };
        let mut reader = TreeReader::new(&root, None).unwrap();
        while let Some(blobs) = reader.start_level().unwrap() {
            for blob in blobs {
                let pack = match blob.pack_index {
                    None => root.inline_bytes.to_vec(),
                    Some(index) => {
                        let keys = reader.manifest.packs[index as usize].copies[0].derive_keys();
                        self.read_content(&keys).await.unwrap()
                    }
                };
                reader.add_sealed_node(&blob, pack[blob.get_range()].to_vec()).unwrap();
            }
        }
        reader.finish_manifest().unwrap()
    }

    pub async fn read_owner_secret(&self, name: &str) -> Option<Secret> {
        match Root::from_content(&self.read_content(&self.derive_keys(name)).await?).unwrap()? {
            Root::Tree(root) => root.owner_secret,
            Root::Stream(root) => root.upload_secret,
        }
    }

    pub async fn read_manifest(&self, name: &str) -> Manifest {
        match self.read_content(&self.derive_keys(name)).await {
            Some(content) => self.read_tree(&content).await,
            None => Manifest::default(),
        }
    }

    /// Returns the IDs of those of `chunks` that exist.
    pub async fn find_existing(&self, chunks: &[RecordKeys]) -> BTreeSet<RecordId> {
        let reads = chunks.iter().map(async |keys| {
            let read = Box::pin(self.client.read(keys, ReadHint::HeaderOnly)).await.unwrap();
            (read.value != ReadValue::NotFound).then(|| keys.record_id())
        });
        futures_util::future::join_all(reads).await.into_iter().flatten().collect()
    }
}

pub fn list_chunk_ids(manifest: &Manifest) -> BTreeSet<RecordId> {
    manifest.list_chunk_keys().iter().map(RecordKeys::record_id).collect()
}
