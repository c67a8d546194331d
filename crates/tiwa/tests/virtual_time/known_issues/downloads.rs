//! Destinations that a download handles wrongly.

use std::{fs, os::unix::fs::MetadataExt};

use tiwa_client::vault::PutMode;

use super::support::create_source_directory;
use crate::cluster::run_scenario;

/// A shell whose working directory is replaced sees no file, and a mount point cannot be replaced.
#[test]
#[should_panic(expected = "known issue: the download replaced the directory")]
fn download_into_an_empty_directory_keeps_that_directory() {
    run_scenario(12, 1, async |cluster| {
        let ((_, vault), path) = (cluster.create_owner(), create_source_directory(cluster));
        vault.put_path("archive", &path, PutMode::Create, &|_| {}).await.unwrap();
        let destination = cluster.root.path().join("restored");
        fs::create_dir(&destination).unwrap();
        let open_directory = fs::File::open(&destination).unwrap();
        let (_, content) = vault.open_record("archive").await.unwrap();
        vault.save_content(&content, &destination, &|_| {}).await.unwrap();
        assert!(destination.join("memo.txt").is_file());
        let [old_inode, new_inode] =
            [open_directory.metadata(), destination.metadata()].map(|it| it.unwrap().ino());
        assert_eq!(old_inode, new_inode, "known issue: the download replaced the directory");
    });
}
