//! Many small files, each saved as a record.

use tiwa_client::vault::{PutMode, VaultError};

use crate::{
    cluster::run_scenario,
    command_costs::MeteredDevice,
    directory_copies::write_file,
    owner::{read_text, save_text},
    tokens::{add_tokens, set_issuers},
};

#[test]
fn new_names_share_their_catalog_writes_and_are_listed_without_reading_them() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, vault), directory) = (cluster.create_owner(), cluster.root.path());
        // Names of this length fill 3 pages.
        let names = Vec::from_iter((0..70).map(|index| format!("{index:0100}")));
        names.iter().for_each(|name| write_file(directory, name, name.as_bytes()));
        save_text(&cluster.add_device(&owner), &names[3], "earlier").await;
        set_issuers(cluster, 1).await;
        // One for each new name and each new page.
        add_tokens(cluster, &vault, 71).await;
        let paths = Vec::from_iter(names.iter().map(|name| (name.clone(), directory.join(name))));
        let (mut results, options) = (Vec::new(), PutMode::Create.into());
        let mut add_result = |index, result| results.push((index, result));
        Box::pin(vault.put_paths(&paths, &options, &|_| {}, &mut add_result)).await.unwrap();
        assert_eq!(results.len(), names.len());
        results.retain(|(_, result)| result.is_err());
        assert!(matches!(results[..], [(3, Err(VaultError::AlreadyExists))]), "{results:?}");
        let other = MeteredDevice::new(cluster, cluster.add_device(&owner));
        let list_names = async { assert_eq!(other.vault.list_names().await.unwrap(), names) };
        assert!(other.measure_cost("ls", list_names).await.byte_count < 400_000);
        assert_eq!(read_text(&other.vault, &names[69]).await, names[69]);
        assert_eq!(read_text(&other.vault, &names[3]).await, "earlier");
    });
}
