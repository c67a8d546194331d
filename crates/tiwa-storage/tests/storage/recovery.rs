//! Recovery keeps every row whose own bytes are intact, and every file of the operator.

use std::{fs, path::Path};

use tiwa_protocol::register::{PieceStore, RecordStore};
use tiwa_storage::DiskStore;

use crate::sample::*;

/// Enough for two levels in every B-tree.
pub const RECORD_COUNT: u8 = 120;
const PAGE_BYTES: usize = 4096;
/// The smallest row of a sample store has 250 bytes.
pub const MAX_ROWS_PER_PAGE: usize = PAGE_BYTES / 250;

/// Recovers a sample store, and panics on a row that is neither correct nor absent.
pub fn count_lost_rows(directory: &Path) -> usize {
    let (mut store, _) = DiskStore::open_or_recover(directory).unwrap();
    let mut lost_count = 0;
    for index in 0..RECORD_COUNT {
        for (actual, expected) in [
            (store.get_record(&create_record_key(index)).unwrap(), create_record_value(index)),
            (store.get_piece(&create_piece_key(index)).unwrap(), create_piece_value(index)),
        ] {
            lost_count += usize::from(actual.is_none());
            assert!(actual.is_none_or(|value| value == expected), "wrong value at index {index}");
        }
    }
    lost_count
}

pub fn modify_file(path: &Path, modify_content: impl FnOnce(&mut Vec<u8>)) {
    let mut content = fs::read(path).unwrap();
    modify_content(&mut content);
    fs::write(path, content).unwrap();
}

#[test]
fn zeroed_page_loses_only_its_own_rows() {
    let (source, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    fs::write(source.path().join("needs-recovery"), []).unwrap();
    let content = fs::read(source.path().join("store.sqlite")).unwrap();
    for (page_index, page) in content.chunks(PAGE_BYTES).enumerate() {
        let directory = copy_directory(source.path());
        modify_file(&directory.path().join("store.sqlite"), |content| {
            content[page_index * PAGE_BYTES..][..PAGE_BYTES].fill(0)
        });
        // Types 2, 5 and 10 are interior pages and index pages.
        let has_rows = page_index > 0 && ![2, 5, 10].contains(&page[0]);
        let max_lost_count = if has_rows { MAX_ROWS_PER_PAGE } else { 0 };
        let lost_count = count_lost_rows(directory.path());
        assert!(lost_count <= max_lost_count, "page_index {page_index}, lost_count {lost_count}");
    }
}

#[test]
fn damaged_format_version_loses_no_row() {
    let (directory, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    modify_file(&directory.path().join("store.sqlite"), |content| content[63] ^= 2);
    assert_eq!(count_lost_rows(directory.path()), 0);
}

#[test]
fn truncated_database_loses_only_the_truncated_rows() {
    let (directory, store) = create_sample_store(RECORD_COUNT);
    drop(store);
    modify_file(&directory.path().join("store.sqlite"), |content| {
        content.truncate(content.len() - PAGE_BYTES)
    });
    assert!(count_lost_rows(directory.path()) <= MAX_ROWS_PER_PAGE);
}

#[test]
fn damaged_start_of_the_wal_loses_no_later_commit() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    // The header's salt, and the first frame's page.
    for offset in [16, 200] {
        let directory = copy_directory(source.path());
        modify_file(&directory.path().join("store.sqlite-wal"), |content| content[offset] ^= 1);
        assert_eq!(count_lost_rows(directory.path()), 0, "offset {offset}");
    }
}

#[test]
fn zeroed_first_blocks_of_the_wal_lose_no_row() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    let directory = copy_directory(source.path());
    modify_file(&directory.path().join("store.sqlite-wal"), |content| {
        content[..2 * PAGE_BYTES].fill(0)
    });
    assert_eq!(count_lost_rows(directory.path()), 0);
}

/// Every row has an older version in the WAL, which `count_lost_rows` rejects. Two frames list the
/// latest one, so one lost frame must not hide it.
#[test]
fn zeroed_wal_frame_reverts_no_row() {
    const FRAME_BYTES: usize = 24 + PAGE_BYTES;
    let (source, _store) = create_sample_store(RECORD_COUNT);
    let length = fs::read(source.path().join("store.sqlite-wal")).unwrap().len();
    for offset in (32..length).step_by(FRAME_BYTES) {
        println!("offset {offset}");
        let directory = copy_directory(source.path());
        modify_file(&directory.path().join("store.sqlite-wal"), |content| {
            content[offset..][..FRAME_BYTES].fill(0)
        });
        assert!(count_lost_rows(directory.path()) <= MAX_ROWS_PER_PAGE);
    }
}

#[test]
#[should_panic(expected = "wrong value at index")]
fn known_issue_zeroed_wal_block_reverts_no_row() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    let length = fs::read(source.path().join("store.sqlite-wal")).unwrap().len();
    for offset in (0..length).step_by(PAGE_BYTES) {
        let directory = copy_directory(source.path());
        modify_file(&directory.path().join("store.sqlite-wal"), |content| {
            content[offset..length.min(offset + PAGE_BYTES)].fill(0)
        });
        assert!(count_lost_rows(directory.path()) <= 2 * MAX_ROWS_PER_PAGE);
    }
}

/// A block overlaps two frames, which can be the only two that list a row's latest version.
#[test]
fn store_with_a_zeroed_wal_block_never_opens_with_a_reverted_row() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    let length = fs::read(source.path().join("store.sqlite-wal")).unwrap().len();
    for offset in (0..length).step_by(PAGE_BYTES) {
        let directory = copy_directory(source.path());
        modify_file(&directory.path().join("store.sqlite-wal"), |content| {
            content[offset..length.min(offset + PAGE_BYTES)].fill(0)
        });
        if let Ok(mut store) = DiskStore::open(directory.path()) {
            count_damaged_reads(&mut store, RECORD_COUNT);
        }
    }
}

/// `last-commit` is not synced, so a power cut can leave an old one.
#[test]
fn damaged_wal_is_detected_despite_an_old_summary_file() {
    let (source, mut store) = create_sample_store(RECORD_COUNT);
    let old_summary = fs::read(source.path().join("last-commit")).unwrap();
    let old_length = fs::read(source.path().join("store.sqlite-wal")).unwrap().len();
    for value in [b"first", b"later"] {
        store.put_record(&create_record_key(0), value);
        store.delete_piece(&create_piece_key(1));
        store.sync().unwrap();
    }
    let directory = copy_directory(source.path());
    fs::write(directory.path().join("last-commit"), old_summary).unwrap();
    // The checksum of the next commit's first frame.
    modify_file(&directory.path().join("store.sqlite-wal"), |content| {
        content[old_length + 16] ^= 1
    });
    let (mut store, _) = DiskStore::open_or_recover(directory.path()).unwrap();
    assert_eq!(store.get_record(&create_record_key(0)), Ok(Some(b"later".to_vec())));
    assert_eq!(store.get_piece(&create_piece_key(1)), Ok(None));
}

/// Erasing a configuration frees pages without zeroing them.
#[test]
fn stale_row_in_a_free_page_is_not_recovered() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(directory.path()).unwrap();
    for index in 0..=u8::MAX {
        store.put_record(&create_record_key(index), &[0; 500]);
    }
    for index in [0, 1] {
        store.erase_configuration(create_record_key(index).configuration).unwrap();
    }
    let indexes = (2..=u8::MAX).step_by(3);
    for index in indexes.clone() {
        store.put_record(&create_record_key(index), b"latest");
    }
    store.sync().unwrap();
    drop(store);
    fs::write(directory.path().join("needs-recovery"), []).unwrap();
    // The database header locates the free pages, and the root of `records` the live ones.
    for page_indexes in [0..1, 1..2, 0..2] {
        let copy = copy_directory(directory.path());
        modify_file(&copy.path().join("store.sqlite"), |content| {
            content[page_indexes.start * PAGE_BYTES..page_indexes.end * PAGE_BYTES].fill(0)
        });
        let (mut store, _) = DiskStore::open_or_recover(copy.path()).unwrap();
        assert_eq!(store.list_records().unwrap().len(), indexes.len());
        for index in indexes.clone() {
            assert_eq!(store.get_record(&create_record_key(index)), Ok(Some(b"latest".to_vec())));
        }
    }
}

#[test]
fn recovery_resumes_after_each_rename() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    for suffixes in [&["-wal"][..], &["-wal", ""]] {
        let directory = copy_directory(source.path());
        for suffix in suffixes {
            let get_path = |stem| directory.path().join(format!("{stem}.sqlite{suffix}"));
            fs::rename(get_path("store"), get_path("recovery-source")).unwrap();
        }
        assert!(DiskStore::open(directory.path()).is_err());
        assert_eq!(count_lost_rows(directory.path()), 0);
    }
}

#[test]
fn interrupted_replacement_of_a_released_build_is_completed() {
    let (source, _store) = create_sample_store(RECORD_COUNT);
    let parent = tempfile::tempdir().unwrap();
    for name in ["store.damaged", "store.recovered"] {
        fs::rename(copy_directory(source.path()).path(), parent.path().join(name)).unwrap();
    }
    assert_eq!(count_lost_rows(&parent.path().join("store")), 0);
}

#[test]
fn operator_files_survive_recovery_and_erasure() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("store");
    drop(DiskStore::open(&directory).unwrap());
    let paths = ["store/notes", "store.damaged/configuration-keys", "store.recovered/notes"]
        .map(|name| parent.path().join(name));
    for path in &paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "content").unwrap();
    }
    fs::write(directory.join("needs-recovery"), []).unwrap();
    assert!(DiskStore::open_or_recover(&directory).unwrap().1.is_some());
    DiskStore::erase_store(&directory).unwrap();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), ["content"; 3]);
}
