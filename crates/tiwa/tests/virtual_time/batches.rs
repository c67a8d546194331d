//! Many small files, each saved as a record.

use std::time::Duration;

use tiwa_client::vault::{PutMode, VaultError};

use crate::{
    cluster::{run_scenario, sleep_s},
    command_costs::MeteredDevice,
    directory_copies::write_file,
    owner::{read_text, save_text, set_release},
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

#[test]
fn batch_saves_names_that_another_device_has_removed() {
    run_scenario(12, 1, async |cluster| {
        let ((owner, laptop), directory) = (cluster.create_owner(), cluster.root.path());
        let names = Vec::from_iter((0..8).map(|index| index.to_string()));
        names.iter().for_each(|name| write_file(directory, name, name.as_bytes()));
        save_text(&laptop, "0", "fired").await;
        set_release(&laptop, "0", Duration::from_secs(10)).await;
        sleep_s(30).await;
        for name in ["0", "1"] {
            save_text(&laptop, name, "removed").await;
            laptop.remove(name).await.unwrap();
        }
        let paths = Vec::from_iter(names.iter().map(|name| (name.clone(), directory.join(name))));
        let (desktop, options) = (cluster.add_device(&owner), PutMode::Create.into());
        let mut check_result = |_, result: Result<_, _>| drop(result.unwrap());
        Box::pin(desktop.put_paths(&paths, &options, &|_| {}, &mut check_result)).await.unwrap();
        assert_eq!(laptop.list_names().await.unwrap(), names);
        for name in ["0", "1"] {
            assert_eq!(read_text(&laptop, name).await, name);
        }
    });
}
