//! The encrypted files in a vault's directory.
//!
//! `identity` changes only with the passphrase or the seed. It, `index` and `checkpoint`
//! are replaced atomically, so readers take no lock. `index.lock` is never held across a network
//! wait.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Read},
    net::SocketAddr,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, atomic::AtomicBool},
};

use argon2::{Algorithm, Argon2, Block, Params};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::ByteBuf;
use tiwa_crypto::{
    aead::AeadKey,
    encoding::{decode, encode},
};
use tiwa_fs::{create_private_directory, sync_ancestors, sync_path, write_private_file};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use super::{
    VaultError,
    index_file::IndexBase,
    index_lock::IndexLock,
    settings::{SETTINGS_FILE_NAME, Settings},
    state_swap::{complete_swap, has_unfinished_swap, replace_identity_file},
    wipe::is_state_file,
};
use crate::Secret;

pub const IDENTITY_FILE_NAME: &str = "identity";
pub const INDEX_FILE_NAME: &str = "index";
pub const INDEX_LOCK_FILE_NAME: &str = "index.lock";
/// RFC 9106's second recommended option: 64 MiB, 3 passes, 4 lanes.
const ARGON2_MEMORY_KIB: u32 = 64 << 10;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;
/// Applies to new states only.
pub const MIN_PASSPHRASE_CHARACTERS: usize = 8;
/// The index is padded to a power of two of at least this size, which hides the record count.
pub const MIN_INDEX_BYTES: usize = 64 << 10;

/// The identity file. The variant fixes the Argon2id parameters.
#[derive(Serialize, Deserialize)]
enum EncodedIdentity {
    V1 { salt: [u8; 16], ciphertext: Vec<u8> },
}

/// The index or checkpoint file. The plaintext is a 64-bit length, the encoded value and zero
/// padding. The associated data is the file name.
#[derive(Serialize, Deserialize)]
pub(super) enum EncodedCache {
    V1 {
        ciphertext: ByteBuf,
    },
    /// The index, after its [`super::index::Index::summarize_releases`], which is readable without the rest.
    V2 {
        summary: ByteBuf,
        ciphertext: ByteBuf,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub seed: Secret,
    /// The signed genesis as `network.toml`, which has its own format version.
    pub network_toml: String,
}

/// An unlocked state directory.
pub struct StateDirectory {
    pub path: PathBuf,
    index_key: AeadKey,
    /// Tells this state from a later one in `path`. `None` while there is no identity file.
    identity_salt: Option<[u8; 16]>,
    /// Whether the latest wait for the index lock timed out. The next call then does not wait.
    has_lock_timed_out: AtomicBool,
    /// The latest base of the index that this process has decoded.
    pub(super) index_base: Mutex<Arc<IndexBase>>,
    /// If present, it holds the files by name, and `path` is not used.
    memory: Option<Mutex<BTreeMap<String, Vec<u8>>>>,
    /// If present, that state's tokens are used instead.
    pub(super) wallet_owner: Option<Arc<Self>>,
}

fn seal_identity(
    identity: &Identity,
    passphrase: &str,
    salt: [u8; 16],
) -> Result<EncodedIdentity, VaultError> {
    let key = derive_passphrase_key(passphrase, &salt)?;
    if passphrase.trim().nfkc().count() < MIN_PASSPHRASE_CHARACTERS {
        return Err(VaultError::ShortPassphrase);
    }
    let ciphertext = key.seal_message(&[], &Zeroizing::new(encode(identity)), &mut rand::rng());
    Ok(EncodedIdentity::V1 { salt, ciphertext })
}

/// Takes the index lock of the state in `path`, without its key.
pub(super) fn lock_directory(path: &Path) -> Result<IndexLock, VaultError> {
    StateDirectory::new(path, &Secret::from_bytes([0; 32])).lock_index()
}

fn derive_passphrase_key(passphrase: &str, salt: &[u8; 16]) -> Result<AeadKey, VaultError> {
    let passphrase = passphrase.trim();
    if passphrase.is_empty() {
        return Err(VaultError::EmptyPassphrase);
    }
    let passphrase = Zeroizing::new(passphrase.nfkc().collect::<String>());
    let parameters = Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, None)
        .expect("the constants are within Argon2's limits");
    let mut memory = Zeroizing::new(vec![Block::default(); parameters.block_count()]);
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, argon2::Version::V0x13, parameters)
        .hash_password_into_with_memory(passphrase.as_bytes(), salt, &mut *key, &mut *memory)
        .expect("the passphrase is under 4 GiB");
    Ok(AeadKey::new(&Secret::from_bytes(*key)))
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, VaultError> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(VaultError::for_path(path)),
    }
}

/// Whether `path` is a regular file with an [`EncodedIdentity`].
pub(super) fn is_identity_file(path: &Path) -> io::Result<bool> {
    const MAX_IDENTITY_BYTES: u64 = 64 << 20;
    let metadata = path.metadata()?;
    Ok(metadata.is_file()
        && metadata.len() <= MAX_IDENTITY_BYTES
        && decode::<EncodedIdentity>(&fs::read(path)?).is_ok())
}

fn prepare_state_directory(path: &Path) -> io::Result<()> {
    create_private_directory(path)?;
    const STICKY_BIT: u32 = 0o1000;
    if fs::metadata(path)?.permissions().mode() & STICKY_BIT != 0 {
        return Err(io::Error::other("the directory is shared between users; use a subdirectory"));
    }
    fs::set_permissions(path, Permissions::from_mode(0o700))?;
    // The user may have created the directory just now.
    sync_ancestors(&path.canonicalize()?)
}

impl StateDirectory {
    pub fn exists(path: &Path) -> bool {
        path.join(IDENTITY_FILE_NAME).symlink_metadata().is_ok()
    }

    pub fn create(
        path: &Path,
        passphrase: &str,
        identity: &Identity,
        proxy: Option<SocketAddr>,
    ) -> Result<Self, VaultError> {
        let salt = rand::random();
        let sealed = seal_identity(identity, passphrase, salt)?;
        prepare_state_directory(path).map_err(VaultError::for_path(path))?;
        let state = Self::new(path, &identity.seed);
        let _lock = state.lock_index()?;
        if Self::exists(path) || path.join(INDEX_FILE_NAME).exists() {
            return Err(VaultError::AlreadyInitialized(path.to_owned()));
        }
        state.store_cache(SETTINGS_FILE_NAME, &Settings::new(proxy))?;
        state.restore_phrase_marker();
        state.write_file(IDENTITY_FILE_NAME, &sealed)?;
        Ok(Self { identity_salt: Some(salt), ..state })
    }

    pub fn open(path: &Path, passphrase: &str) -> Result<(Self, Identity), VaultError> {
        if has_unfinished_swap(path) && Self::exists(path) {
            let _lock = lock_directory(path)?;
            complete_swap(path).map_err(VaultError::for_path(path))?;
        }
        let identity_path = path.join(IDENTITY_FILE_NAME);
        let bytes = read_optional_file(&identity_path)?
            .ok_or_else(|| VaultError::NotInitialized(path.to_owned()))?;
        let to_unreadable = |_| VaultError::UnreadableIdentity(identity_path.clone());
        let EncodedIdentity::V1 { salt, ciphertext } = decode(&bytes).map_err(to_unreadable)?;
        let plaintext = derive_passphrase_key(passphrase, &salt)?
            .open_message(&[], &ciphertext)
            .map_err(|_| VaultError::WrongPassphrase(identity_path.clone()))?;
        let identity: Identity = decode(&Zeroizing::new(plaintext)).map_err(to_unreadable)?;
        Ok((Self { identity_salt: Some(salt), ..Self::new(path, &identity.seed) }, identity))
    }

    /// Encrypts `identity` again. The salt stays, so that open vaults do not count as wiped.
    pub(super) fn store_identity(
        &self,
        identity: &Identity,
        passphrase: &str,
    ) -> Result<(), VaultError> {
        let sealed = seal_identity(identity, passphrase, self.identity_salt.unwrap_or_default())?;
        let _lock = self.lock_index()?;
        replace_identity_file(&self.path, &encode(&sealed))
            .map_err(VaultError::for_path(&self.path))
    }

    /// Returns this state of `seed`, after its files have moved to `path`.
    pub(super) fn relocate(&self, path: &Path, seed: &Secret) -> Self {
        Self { identity_salt: self.identity_salt, ..Self::new(path, seed) }
    }

    /// Encrypts a file for `target`, which has another seed, unless it is absent or damaged.
    pub(super) fn copy_cache(&self, target: &Self, file_name: &str) -> Result<(), VaultError> {
        let (bytes, label) =
            (read_optional_file(&self.path.join(file_name))?, file_name.as_bytes());
        if let Some(Ok(EncodedCache::V1 { ciphertext })) = bytes.map(|bytes| decode(&bytes))
            && let Ok(plaintext) =
                self.index_key.open_message(label, &ciphertext).map(Zeroizing::new)
        {
            let ciphertext =
                target.index_key.seal_message(label, &plaintext, &mut rand::rng()).into();
            target.write_file(file_name, &EncodedCache::V1 { ciphertext })?;
        }
        Ok(())
    }

    /// Creates a state that never uses the disk. It has no lock files, so it cannot create names.
    pub fn in_memory(seed: &Secret) -> Self {
        Self { memory: Some(Mutex::default()), ..Self::new(Path::new(""), seed) }
    }

    pub fn is_in_memory(&self) -> bool {
        self.memory.is_some()
    }

    /// Copies a cache file of `source`, which has the same seed, if it is readable.
    pub fn copy_into_memory(&self, source: &Self, file_name: &str) {
        let bytes = source.memory.is_none().then(|| fs::read(source.path.join(file_name)));
        if let (Some(mut files), Some(Ok(bytes))) = (self.lock_memory(), bytes) {
            files.insert(file_name.to_owned(), bytes);
        }
    }

    pub(super) fn new(path: &Path, seed: &Secret) -> Self {
        let index_key = AeadKey::new(&seed.derive_secret("tiwa/1/index-key", &()));
        Self {
            path: path.to_owned(),
            index_key,
            identity_salt: None,
            has_lock_timed_out: false.into(),
            index_base: Mutex::default(),
            memory: None,
            wallet_owner: None,
        }
    }

    /// Fails if a wipe has started since this state was opened.
    pub fn check_identity(&self) -> Result<(), VaultError> {
        let Some(salt) = self.identity_salt else { return Ok(()) };
        // The variant of `EncodedIdentity`, and its salt.
        let mut prefix = [0; 17];
        let file = File::open(self.path.join(IDENTITY_FILE_NAME));
        let is_wiped = match file.and_then(|mut file| file.read_exact(&mut prefix)) {
            Ok(()) => !prefix.ends_with(&salt),
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        if is_wiped { Err(VaultError::NotInitialized(self.path.clone())) } else { Ok(()) }
    }

    /// Calls `create` with the path of `file_name`, unless the state is wiped. A wipe erases the
    /// identity before it lists the files, so either it or the second check removes the new file.
    fn create_file<T>(
        &self,
        file_name: &str,
        create: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<T, VaultError> {
        self.check_identity()?;
        let path = self.path.join(file_name);
        let result = create(&path);
        self.check_identity().inspect_err(|_| drop(fs::remove_file(&path)))?;
        result.map_err(VaultError::for_path(&path))
    }

    pub fn load_cache<T: Default + DeserializeOwned>(
        &self,
        file_name: &str,
    ) -> Result<T, VaultError> {
        Ok(self.load_optional_cache(file_name)?.unwrap_or_default())
    }

    pub fn load_optional_cache<T: DeserializeOwned>(
        &self,
        file_name: &str,
    ) -> Result<Option<T>, VaultError> {
        let path = self.path.join(file_name);
        let bytes = match self.lock_memory() {
            Some(files) => files.get(file_name).cloned(),
            None => read_optional_file(&path)?,
        };
        let Some(bytes) = bytes else { return Ok(None) };
        self.decrypt_cache(file_name, &bytes).map(Some).ok_or(VaultError::UnreadableIndex(path))
    }

    /// Replaces the value of a file. The caller excludes other writers.
    pub fn store_cache(&self, file_name: &str, value: &impl Serialize) -> Result<(), VaultError> {
        self.write_file(file_name, &self.encrypt_cache(file_name, value))
    }

    /// Removes a file durably, if it exists. The caller holds a lock file.
    pub fn remove_file(&self, file_name: &str) -> Result<(), VaultError> {
        if let Some(mut files) = self.lock_memory() {
            files.remove(file_name);
            return Ok(());
        }
        let path = self.path.join(file_name);
        match fs::remove_file(&path).and_then(|()| sync_path(&self.path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(VaultError::for_path(&path)),
        }
    }

    /// Applies `update` to the latest value of a file, and returns the result. An update that
    /// changes nothing takes no lock and writes nothing.
    pub fn update_cache<T: Clone + Default + PartialEq + Serialize + DeserializeOwned>(
        &self,
        file_name: &str,
        update: impl Fn(&mut T),
    ) -> Result<T, VaultError> {
        let previous: T = self.load_cache(file_name)?;
        let mut value = previous.clone();
        update(&mut value);
        if value != previous {
            let _lock = self.memory.is_none().then(|| self.lock_index()).transpose()?;
            value = self.load_cache(file_name)?;
            update(&mut value);
            self.store_cache(file_name, &value)?;
        }
        Ok(value)
    }

    /// Like [`Self::update_cache`], but starts from the default value if the file is damaged.
    pub fn update_or_replace_cache<
        T: Clone + Default + PartialEq + Serialize + DeserializeOwned,
    >(
        &self,
        file_name: &str,
        update: impl Fn(&mut T),
    ) -> Result<T, VaultError> {
        let is_damaged = |result: &_| matches!(result, Err(VaultError::UnreadableIndex(_)));
        let result = self.update_cache(file_name, &update);
        if !is_damaged(&result) {
            return result;
        }
        let lock = self.memory.is_none().then(|| self.lock_index()).transpose()?;
        // Another process may have replaced the file meanwhile.
        if is_damaged(&self.load_cache(file_name)) {
            self.remove_file(file_name)?;
        }
        drop(lock);
        self.update_cache(file_name, update)
    }

    /// Creates or replaces the unencrypted file `file_name`.
    pub fn write_plain_file(&self, file_name: &str, content: &[u8]) -> Result<(), VaultError> {
        debug_assert!(is_state_file(file_name), "a wipe would not remove {file_name}");
        if let Some(mut files) = self.lock_memory() {
            files.insert(file_name.to_owned(), content.to_vec());
            return Ok(());
        }
        self.create_file(file_name, |path| write_private_file(path, content))
    }

    /// Opens an empty file for advisory locking, without locking it.
    pub fn open_lock_file(&self, file_name: &str) -> Result<File, VaultError> {
        let path = self.path.join(file_name);
        debug_assert!(is_state_file(file_name), "a wipe would not remove {file_name}");
        if self.memory.is_some() {
            return Err(VaultError::Io { path, source: ErrorKind::ReadOnlyFilesystem.into() });
        }
        self.create_file(file_name, |path| {
            File::options().create(true).append(true).mode(0o600).open(path)
        })
    }

    pub(super) fn lock_index(&self) -> Result<IndexLock, VaultError> {
        let file = self.open_lock_file(INDEX_LOCK_FILE_NAME)?;
        IndexLock::acquire(file, &self.path, &self.has_lock_timed_out)
            .map_err(VaultError::for_path(&self.path))
    }

    pub(super) fn lock_memory(&self) -> Option<MutexGuard<'_, BTreeMap<String, Vec<u8>>>> {
        Some(self.memory.as_ref()?.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn write_file(&self, file_name: &str, value: &impl Serialize) -> Result<(), VaultError> {
        self.write_plain_file(file_name, &encode(value))
    }

    fn encrypt_cache(&self, file_name: &str, value: &impl Serialize) -> EncodedCache {
        EncodedCache::V1 { ciphertext: self.encrypt_value(file_name, value) }
    }

    pub(super) fn encrypt_value(&self, label: &str, value: &impl Serialize) -> ByteBuf {
        let encoded = Zeroizing::new(encode(value));
        let length = (encoded.len() as u64).to_le_bytes();
        let used_bytes = length.len() + encoded.len();
        let padding = vec![0; used_bytes.next_power_of_two().max(MIN_INDEX_BYTES) - used_bytes];
        let plaintext = Zeroizing::new([&length[..], &encoded, &padding].concat());
        self.index_key.seal_message(label.as_bytes(), &plaintext, &mut rand::rng()).into()
    }

    pub(super) fn decrypt_cache<T: DeserializeOwned>(
        &self,
        file_name: &str,
        bytes: &[u8],
    ) -> Option<T> {
        let (EncodedCache::V1 { ciphertext } | EncodedCache::V2 { ciphertext, .. }) =
            decode(bytes).ok()?;
        self.decrypt_value(file_name, &ciphertext)
    }

    pub(super) fn decrypt_value<T: DeserializeOwned>(
        &self,
        label: &str,
        ciphertext: &[u8],
    ) -> Option<T> {
        let plaintext =
            Zeroizing::new(self.index_key.open_message(label.as_bytes(), ciphertext).ok()?);
        let (length, padded) = plaintext.split_first_chunk()?;
        decode(padded.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::index::{CachedValue, Intent, derive_record_index, hash_content},
        *,
    };

    fn create_state(path: &Path, seed_byte: u8) -> Result<StateDirectory, VaultError> {
        let seed = Secret::from_bytes([seed_byte; 32]);
        StateDirectory::create(
            path,
            "corner caf\u{e9}",
            &Identity { seed, network_toml: String::new() },
            None,
        )
    }

    /// The fixture is the result of `init --recover` with the zero seed, `put` of `removed` and of
    /// `notes.txt`, and `rm removed`.
    #[test]
    fn version_1_fixture_opens() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/vault/fixtures/v1");
        let (state, identity) = StateDirectory::open(&path, "fixture").unwrap();
        assert_eq!(identity.seed.expose_bytes(), &[0; 32]);
        assert!(identity.network_toml.starts_with("format_version = 1"));
        let index = state.load_index().unwrap();
        assert!(index.records[&0].value == CachedValue::Deleted);
        let entry = CachedValue::CatalogEntry { name: "notes.txt".to_owned(), base_version: None };
        assert!(index.records[&1].value == entry);
        let record = &index.records[&derive_record_index(&identity.seed, "notes.txt")];
        assert_eq!(record.as_content().unwrap().digest, hash_content(b"notes"));
        let proof = record.proof.as_ref().unwrap();
        assert_eq!(proof.save_proof.verify(&proof.configuration), Ok(()));
        let genesis = super::super::SignedGenesis::from_toml(&identity.network_toml).unwrap();
        assert!(state.load_network(genesis).unwrap().directory().epoch() > 0);
    }

    #[test]
    fn releases_load_without_the_other_records() {
        let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/vault/fixtures/v1");
        let (fixture, identity) = StateDirectory::open(&fixture_path, "fixture").unwrap();
        let (mut index, record_index) =
            (fixture.load_releases([]).unwrap(), derive_record_index(&identity.seed, "notes.txt"));
        index.add_intent(Intent::for_release(record_index));
        let directory = tempfile::tempdir().unwrap();
        let state = create_state(directory.path(), 1).unwrap();
        state.update_index(|stored| index.clone_into(stored)).unwrap();
        assert!(state.load_releases([record_index, 1]).unwrap() == index);

        let file = File::options().write(true).open(state.path.join(INDEX_FILE_NAME)).unwrap();
        file.set_len(MIN_INDEX_BYTES as u64 + 100).unwrap();
        assert!(state.load_releases([record_index]).unwrap().records.keys().eq([&record_index]));
        assert!(matches!(state.load_releases([1]), Err(VaultError::UnreadableIndex(_))));
    }

    #[test]
    fn identity_is_never_replaced_and_opens_only_with_an_equivalent_passphrase() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        create_state(path, 1).unwrap();
        assert!(matches!(create_state(path, 2), Err(VaultError::AlreadyInitialized(_))));
        let (_, identity) = StateDirectory::open(path, "corner cafe\u{301}").unwrap();
        assert_eq!(identity.seed.expose_bytes(), &[1; 32]);
        assert!(matches!(
            StateDirectory::open(path, "corner cafe"),
            Err(VaultError::WrongPassphrase(_))
        ));
    }

    #[test]
    fn update_waits_for_a_running_writer_whose_sync_is_slow() {
        let directory = tempfile::tempdir().unwrap();
        let state = &create_state(directory.path(), 1).unwrap();
        let lock = state.lock_index().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                std::thread::sleep(std::time::Duration::from_secs(7));
                drop(lock);
            });
            state.update_index(|index| index.add_intent(Intent::for_release(1))).unwrap();
        });
    }

    #[test]
    fn concurrent_index_updates_are_all_kept() {
        let directory = tempfile::tempdir().unwrap();
        let state = &create_state(directory.path(), 1).unwrap();
        std::thread::scope(|scope| {
            for record_index in 0..16 {
                let intent = Intent { record_index, content_digest: None };
                scope.spawn(move || state.update_index(|index| index.add_intent(intent)).unwrap());
            }
        });
        assert_eq!(state.load_index().unwrap().intents.len(), 16);
    }
}
