//! Keeps the write access to the chunks of a record with a release, until that fires.
//!
//! The record's *companion* holds a random key, which its members serve only until they vote for the
//! release. Under that key, the root encrypts its owner secret and a ledger masks the chunks' secrets.
//! No device stores the key, so after the firing nothing derives the chunks' owner keys.

use std::ops::ControlFlow::{Break, Continue};

use tiwa_crypto::{aead::AeadKey, keys::RecordId};

use super::{
    VaultError,
    retry::retry_on_conflict,
    root::{ChunkSecret, Root},
    transfer::ChunkStore,
    tree::node::TreeRoot,
};
use crate::{ClientError, OperationError, Plaintext, Secret, Version};

#[derive(Clone)]
pub struct CompanionKey(Secret);

/// The result of a read of a companion.
#[derive(Clone, Default)]
pub struct Companion {
    pub key: Option<CompanionKey>,
    version: Option<Version>,
}

impl CompanionKey {
    /// Replaces the `sealed_secret` of `root` with its `owner_secret`, or drops it if it has another key.
    pub fn open_root(key: Option<&Self>, root: &mut TreeRoot) {
        let open_secret = |(key, sealed): (&Self, &[u8])| {
            let bytes = key.derive_root_key().open_message(&[], sealed).ok()?;
            Some(Secret::from_bytes(bytes.try_into().ok()?))
        };
        root.owner_secret = key.zip(root.sealed_secret.as_deref()).and_then(open_secret);
        root.sealed_secret.take_if(|_| root.owner_secret.is_none());
    }

    /// Masks the `secret` of the chunk `record_id`, or reverses that.
    pub fn mask_secret(&self, record_id: &RecordId, secret: &ChunkSecret) -> ChunkSecret {
        secret.apply_mask(&self.0.derive_secret("tiwa/2/chunk-mask", record_id))
    }

    fn derive_root_key(&self) -> AeadKey {
        AeadKey::new(&self.0.derive_secret("tiwa/2/sealed-secret", &()))
    }
}

impl ChunkStore<'_> {
    /// Fails once the release of `record_index` has fired.
    pub(super) async fn read_companion(self, record_index: u64) -> Result<Companion, VaultError> {
        let keys = self.vault.derive_keys(record_index).to_companion();
        let (content, version) = self.vault.read_surviving_content(&keys).await?;
        let bytes = content.and_then(|content| content.try_into().ok());
        Ok(Companion { key: bytes.map(|it| CompanionKey(Secret::from_bytes(it))), version })
    }

    /// Encrypts the owner secret of `root`, which is about to be saved with a release. If no companion
    /// can be created, as without a token, `root` loses its write access in that save.
    pub(super) async fn seal_root(
        self,
        record_index: u64,
        root: &mut Root,
    ) -> Result<(), VaultError> {
        let Root::Tree(TreeRoot {
            owner_secret: Some(secret),
            sealed_secret: sealed_secret @ None,
            pack_bytes: 1..,
            ..
        }) = root
        else {
            return Ok(());
        };
        let key = match Box::pin(self.create_companion(record_index)).await {
            Err(VaultError::Client(
                ClientError::Token(_)
                | ClientError::Operation { error: OperationError::NoCapacity(_), .. },
            )) => return Ok(()),
            key => key?.derive_root_key(),
        };
        let sealed = key.seal_message(&[], secret.expose_bytes(), &mut rand::rng());
        *sealed_secret = Some(sealed.into());
        Ok(())
    }

    /// Deletes the key in `companion`. The latest root of `record_index` must not need it.
    pub(super) async fn delete_companion(
        self,
        record_index: u64,
        companion: &Companion,
    ) -> Result<(), VaultError> {
        if companion.key.is_some() {
            let keys = self.vault.derive_keys(record_index).to_companion();
            Box::pin(self.vault.save_version(&keys, None, companion.version)).await?;
        }
        Ok(())
    }

    /// Returns the existing key, if there is one.
    async fn create_companion(self, record_index: u64) -> Result<CompanionKey, VaultError> {
        let keys = &self.vault.derive_keys(record_index).to_companion();
        retry_on_conflict(None, |base_version| async move {
            let key = Secret::generate(&mut rand::rng());
            let plaintext = Plaintext { name: String::new(), content: key.expose_bytes().to_vec() };
            match self.vault.save_version(keys, Some((plaintext, None)), base_version).await {
                Ok(_) => Ok(Break(CompanionKey(key))),
                Err(error) if error.may_be_contention() => {
                    let Companion { key, version } = self.read_companion(record_index).await?;
                    Ok(key.map_or(Continue(version.max(error.get_conflicting_version())), Break))
                }
                Err(error) => Err(error),
            }
        })
        .await
    }
}
