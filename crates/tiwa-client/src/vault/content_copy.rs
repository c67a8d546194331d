//! Copies a saved version into chunks that another seed owns.

use tiwa_crypto::hash::Digest;

use super::{
    Content, ProgressCallback, Vault, VaultError,
    download::Body,
    pack_reader::{BlobStream, PackRetries},
    pack_upload::PackUpload,
    root::Root,
    tree::{
        keys::TreeKeys,
        manifest::{Attributes, EntryKind, Manifest},
        reader::TreeRead,
        writer::TreeWriter,
    },
};
use crate::Secret;

fn derive_owner_secret(owner_seed: &Secret) -> Secret {
    owner_seed.derive_secret("tiwa/2/copy-owner-secret", &())
}

impl Vault {
    /// Saves every chunk of `content` again, in bounded memory, and returns the content for a record
    /// that holds the copy. Only `owner_seed` derives the owner keys of the new chunks, and this device
    /// stores none. The copy has what a recipient gets. A repeated call writes the same chunks.
    pub async fn copy_content(
        &self,
        content: &Content,
        owner_seed: &Secret,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Vec<u8>, VaultError> {
        if let Body::Inline(bytes) = &content.body {
            return Ok(bytes.clone());
        }
        let manifest = self.read_content_manifest(content).await?;
        self.check_token_balance(manifest.list_file_packs().len() as u64 / 2)?;
        let upload_secret = owner_seed.derive_secret("tiwa/2/copy", &());
        let salt = Digest(*upload_secret.derive_secret("tiwa/2/salt", &()).expose_bytes());
        let (keys, no_base) = (TreeKeys::derive(owner_seed, salt), Manifest::default());
        let owner_secret = derive_owner_secret(owner_seed);
        let mut writer = TreeWriter::new(keys, owner_secret, upload_secret, &no_base, &[].into());
        let mut upload = PackUpload::new(self, None, Some(content.size_bytes), on_progress);
        let mut blobs = BlobStream::new(self, &manifest, &|_| {});
        for entry in manifest.entries.iter().filter(|entry| entry.kind != EntryKind::SymbolicLink) {
            writer.start_entry(entry.path.clone(), entry.kind, &Attributes::default());
            for _ in &entry.blobs {
                writer.add_bytes(&blobs.read_blob().await?.expect("the stream has every blob"));
                upload.send_chunks(&mut writer).await?;
            }
        }
        let tree = writer.finish_tree(content.is_directory, 0)?;
        upload.finish_chunks(&mut writer).await?;
        Ok(Root::Tree(tree.root).to_content(true))
    }

    /// Deletes the chunks of `content`, which [`Self::copy_content`] has returned for `owner_seed`.
    /// No record may hold it any more. After an error, a repeat deletes those that it can still find.
    pub async fn delete_copy(
        &self,
        content: &[u8],
        owner_seed: &Secret,
        on_progress: ProgressCallback<'_>,
    ) -> Result<(), VaultError> {
        let Some(Root::Tree(root)) = Root::from_content(content)? else { return Ok(()) };
        let (TreeRead::Complete(Manifest { packs, .. })
        | TreeRead::Damaged(Manifest { packs, .. }, _)) =
            self.as_chunk_store().read_tree(&root, None, None, PackRetries::Never).await?;
        let owner_secret = derive_owner_secret(owner_seed);
        // The nodes go last, because a repeat needs them.
        for is_node_pack in [false, true] {
            let packs = packs.iter().filter(|pack| (pack.copies.len() > 1) == is_node_pack);
            let chunks = packs.flat_map(|pack| pack.iter_secrets(&owner_secret)).collect();
            self.as_chunk_store().delete_chunks(chunks, on_progress, |_| Ok(())).await?;
        }
        Ok(())
    }
}
