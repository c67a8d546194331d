//! Two devices that overwrite one chunked record.

use tiwa_client::{
    Vault,
    vault::{
        PutMode, VaultError, index::derive_record_index, root::STRUCTURED_PREFIX,
        state::StateDirectory,
    },
};

use crate::{
    cluster::run_scenario,
    interruption::{PASSPHRASE, generate_bytes, poll_until},
    removed_names::create_devices,
};

async fn save_chunked(vault: &Vault, content: &[u8]) -> Result<(), VaultError> {
    let content = [STRUCTURED_PREFIX, content, &generate_bytes(1, 40_000)].concat();
    Box::pin(vault.put("story", content, PutMode::Overwrite)).await.map(drop)
}

#[test]
fn overwrite_conflicts_if_the_version_changes_before_its_root_is_read() {
    run_scenario(12, 1, async |cluster| {
        let [laptop, desktop] = create_devices(cluster);
        save_chunked(&desktop.vault, b"first").await.unwrap();
        laptop.vault.get("story").await.unwrap();
        // This saves the same content again. The laptop's next read caches that version,
        // which shows that the read has ended.
        desktop.vault.cancel_release("story").await.unwrap();
        let (state, identity) = StateDirectory::open(&laptop.state_path, PASSPHRASE).unwrap();
        let record_index = derive_record_index(&identity.seed, "story");
        let get_version = || state.load_index().unwrap().records[&record_index].version;
        let first_version = get_version();
        let upload = save_chunked(&laptop.vault, b"second");
        let upload = poll_until(upload, || get_version() != first_version).await;
        save_chunked(&desktop.vault, b"third").await.unwrap();
        let result = upload.await;
        assert!(matches!(result, Err(VaultError::UnseenVersion)), "{result:?}");
    });
}
