//! The encryption key of each configuration, in fixed slots outside the database.
//!
//! SQLite copies rows between pages and into its log. A slot never moves, so overwriting it
//! makes every copy of the configuration's shares undecryptable.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use rand::CryptoRng;
use tiwa_crypto::{aead::AeadKey, secret::Secret};
use tiwa_protocol::{
    placement::{ConfigurationId, ShardId},
    register::{RecordKey, StoreError},
};
use zeroize::Zeroizing;

use crate::{directory::KEY_FILE_NAME, record_index::encode_record_key};

const SLOT_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 20;
/// Consecutive slots that hold each key, so that one flipped byte does not lose a whole shard.
const COPY_COUNT: usize = 2;
const GROUP_BYTES: usize = SLOT_BYTES * COPY_COUNT;

/// The first key of a configuration encrypts. It has more only during a key replacement.
// Boxed, so that moves inside the collections leave no copy of a secret in freed memory.
type Secrets = BTreeMap<ConfigurationId, Vec<Box<Secret>>>;

/// The synced keys of a [`KeyFile`], for any thread. Nobody holds its lock during I/O.
#[derive(Clone)]
pub struct KeyRing(Arc<RwLock<Secrets>>);

impl KeyRing {
    pub fn list_configurations(&self) -> Vec<ConfigurationId> {
        self.read_secrets().keys().copied().collect()
    }

    pub fn encrypt_record(
        &self,
        key: &RecordKey,
        value: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, StoreError> {
        let keys = self.list_keys(key.configuration);
        let first_key = keys.first().ok_or_else(create_lost_key_error)?;
        Ok(first_key.seal_message(&encode_record_key(key), value, rng))
    }

    pub fn decrypt_record(
        &self,
        key: &RecordKey,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        let (keys, encoded_key) = (self.list_keys(key.configuration), encode_record_key(key));
        let plaintext = keys.iter().find_map(|key| key.open_message(&encoded_key, ciphertext).ok());
        plaintext.ok_or_else(create_lost_key_error)
    }

    fn list_keys(&self, configuration: ConfigurationId) -> Vec<AeadKey> {
        let secrets = self.read_secrets();
        secrets.get(&configuration).into_iter().flatten().map(|it| AeadKey::new(it)).collect()
    }

    fn read_secrets(&self) -> RwLockReadGuard<'_, Secrets> {
        self.0.read().expect("no holder of the lock panics")
    }

    fn write_secrets(&self) -> RwLockWriteGuard<'_, Secrets> {
        self.0.write().expect("no holder of the lock panics")
    }
}

fn create_lost_key_error() -> StoreError {
    StoreError::Damaged(format!("{KEY_FILE_NAME} has lost the key that encrypts a record"))
}

pub struct KeyFile {
    file: File,
    pub keys: KeyRing,
    /// The offsets of zeroed groups of slots, which new keys take in ascending order.
    free_offsets: BTreeSet<u64>,
    append_offset: u64,
}

impl KeyFile {
    /// Reads the intact slots of `file`.
    pub fn load(mut file: File) -> io::Result<Self> {
        let mut content = Zeroizing::new(Vec::new());
        file.read_to_end(&mut content)?;
        // A failed sync of an earlier process leaves cached pages that only a new write makes
        // durable. A store must still open on a full copy-on-write file system.
        let _ = file.write_all_at(&content, 0).and_then(|()| file.sync_data());
        let mut secrets = Secrets::new();
        for (configuration, secret) in content.chunks(SLOT_BYTES).filter_map(decode_slot) {
            let known = secrets.entry(configuration).or_default();
            if known.iter().all(|other| other.expose_bytes() != secret.expose_bytes()) {
                known.push(Box::new(secret));
            }
        }
        let groups = (0..).step_by(GROUP_BYTES).zip(content.chunks(GROUP_BYTES));
        let free_offsets = groups
            .filter(|(_, group)| **group == [0; GROUP_BYTES])
            .map(|(offset, _)| offset)
            .collect();
        Ok(Self {
            file,
            keys: KeyRing(Arc::new(RwLock::new(secrets))),
            free_offsets,
            append_offset: content.len().next_multiple_of(GROUP_BYTES) as u64,
        })
    }

    /// Overwrites the keys of each of `configurations` after the first `retained_count`, and every group
    /// that has no intact slot.
    pub fn erase_keys(
        &mut self,
        configurations: &BTreeSet<ConfigurationId>,
        retained_count: usize,
    ) -> io::Result<()> {
        let is_erased = |(owner, secret): (ConfigurationId, Secret)| {
            let secrets = self.keys.read_secrets();
            let mut retained = secrets.get(&owner).into_iter().flatten().take(retained_count);
            configurations.contains(&owner)
                && retained.all(|other| other.expose_bytes() != secret.expose_bytes())
        };
        let mut content = Zeroizing::new(vec![0; self.file.metadata()?.len() as usize]);
        self.file.read_exact_at(&mut content, 0)?;
        let mut erased_offsets = Vec::new();
        for (offset, group) in (0..).step_by(GROUP_BYTES).zip(content.chunks(GROUP_BYTES)) {
            let mut slots = group.chunks(SLOT_BYTES).filter_map(decode_slot);
            // After a failed sync, a group can read as zeros while the disk still holds its key.
            if slots.all(is_erased) {
                self.file.write_all_at(&[0; GROUP_BYTES], offset)?;
                erased_offsets.push(offset);
            }
        }
        self.file.sync_data()?;
        self.free_offsets
            .extend(erased_offsets.into_iter().filter(|&offset| offset < self.append_offset));
        let mut secrets = self.keys.write_secrets();
        for configuration in configurations {
            match secrets.get_mut(configuration) {
                Some(secrets) if retained_count > 0 => secrets.truncate(retained_count),
                _ => drop(secrets.remove(configuration)),
            }
        }
        Ok(())
    }

    /// Generates and syncs a key for each of `configurations` that has none.
    pub fn create_missing_keys(
        &mut self,
        mut configurations: BTreeSet<ConfigurationId>,
        rng: &mut impl CryptoRng,
    ) -> io::Result<()> {
        configurations
            .retain(|configuration| !self.keys.read_secrets().contains_key(configuration));
        self.add_keys(configurations, rng)
    }

    /// Generates and syncs a new first key for each of `configurations`.
    pub fn add_keys(
        &mut self,
        configurations: BTreeSet<ConfigurationId>,
        rng: &mut impl CryptoRng,
    ) -> io::Result<()> {
        let new_secrets: Vec<_> = configurations
            .into_iter()
            .map(|configuration| (configuration, Box::new(Secret::generate(rng))))
            .collect();
        if new_secrets.is_empty() {
            return Ok(());
        }
        let (mut free_offsets, mut append_offset) = (self.free_offsets.clone(), self.append_offset);
        for (configuration, secret) in &new_secrets {
            let slots = Zeroizing::new(encode_slot(*configuration, secret).repeat(COPY_COUNT));
            let offset = free_offsets.pop_first().unwrap_or(append_offset);
            self.file.write_all_at(&slots, offset)?;
            append_offset = append_offset.max(offset + GROUP_BYTES as u64);
        }
        self.file.sync_data()?;
        (self.free_offsets, self.append_offset) = (free_offsets, append_offset);
        for (configuration, secret) in new_secrets {
            self.keys.write_secrets().entry(configuration).or_default().insert(0, secret);
        }
        Ok(())
    }
}

fn encode_slot(configuration: ConfigurationId, secret: &Secret) -> Zeroizing<Vec<u8>> {
    let checksum = secret.derive_secret("tiwa/1/store-key-slot", &configuration);
    let fields: [&[u8]; 4] = [
        &configuration.shard.0.to_le_bytes(),
        &configuration.number.to_le_bytes(),
        secret.expose_bytes(),
        &checksum.expose_bytes()[..CHECKSUM_BYTES],
    ];
    Zeroizing::new(fields.concat())
}

fn decode_slot(slot: &[u8]) -> Option<(ConfigurationId, Secret)> {
    let (shard, remainder) = slot.split_first_chunk()?;
    let (number, remainder) = remainder.split_first_chunk()?;
    let secret = Secret::from_bytes(*remainder.first_chunk()?);
    let configuration = ConfigurationId {
        shard: ShardId(u32::from_le_bytes(*shard)),
        number: u64::from_le_bytes(*number),
    };
    (*encode_slot(configuration, &secret) == slot).then_some((configuration, secret))
}
