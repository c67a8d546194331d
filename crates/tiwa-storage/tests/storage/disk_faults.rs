//! Read errors, and a small file system. Each test runs itself in a child process that has them.

use std::{
    env, fs,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use tiwa_protocol::register::{PieceStore, RecordStore};
use tiwa_storage::{DirectoryLog, DiskStore};

use crate::{
    recovery::{MAX_ROWS_PER_PAGE, RECORD_COUNT, count_lost_rows, modify_file},
    sample::*,
};

const FAULT_PATH_VARIABLE: &str = "TIWA_READ_FAULT_PATH";
pub const SYNC_FAULT_VARIABLE: &str = "TIWA_SYNC_FAULT_PATH";
pub const SYNC_STARTED_VARIABLE: &str = "TIWA_SYNC_STARTED_PATH";
const MOUNT_POINT_VARIABLE: &str = "TIWA_STORE_MOUNT_POINT";
const AFTER_FIRST_PAGE: Range<usize> = 4096..1 << 30;

fn run_current_test(command: &mut Command) {
    let output =
        command.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

pub fn run_with_disk_faults(run_test: impl FnOnce()) {
    if env::var_os(FAULT_PATH_VARIABLE).is_some() {
        return run_test();
    }
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("faults.c"), include_str!("disk_faults.c")).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "faults.so", "faults.c"]).current_dir(&directory);
    assert!(compiler.status().unwrap().success());
    run_current_test(
        Command::new(env::current_exe().unwrap())
            .env("LD_PRELOAD", directory.path().join("faults.so"))
            .env(FAULT_PATH_VARIABLE, directory.path().join("fault"))
            .env(SYNC_FAULT_VARIABLE, directory.path().join("sync-fault"))
            .env(SYNC_STARTED_VARIABLE, directory.path().join("sync-started")),
    );
}

fn inject_read_errors(path: &Path, offsets: Range<usize>, skip_count: u32, failure_count: u32) {
    let (inode, Range { start, end }) = (path.metadata().unwrap().ino(), offsets);
    let text = format!("{inode} {start} {end} {skip_count} {failure_count}");
    fs::write(env::var_os(FAULT_PATH_VARIABLE).unwrap(), text).unwrap();
}

fn clear_read_errors() {
    fs::remove_file(env::var_os(FAULT_PATH_VARIABLE).unwrap()).unwrap();
}

#[test]
fn transient_read_errors_leave_an_intact_store_unchanged() {
    run_with_disk_faults(|| {
        let (directory, store) = create_sample_store(RECORD_COUNT);
        drop(store);
        let path = directory.path().join("store.sqlite");
        let expected = fs::read(&path).unwrap();
        for failure_count in [3, u32::MAX] {
            inject_read_errors(&path, AFTER_FIRST_PAGE, 0, failure_count);
            let result = DiskStore::open_or_recover(directory.path()).map(|(_, damage)| damage);
            clear_read_errors();
            assert_eq!(result.ok(), (failure_count == 3).then_some(None));
            assert!(fs::read(&path).unwrap() == expected, "failure_count {failure_count}");
        }
    });
}

#[test]
fn read_errors_that_start_during_recovery_lose_no_row() {
    run_with_disk_faults(|| {
        let (source, store) = create_sample_store(RECORD_COUNT);
        drop(store);
        fs::write(source.path().join("needs-recovery"), []).unwrap();
        for skip_count in (20..300).step_by(40) {
            let directory = copy_directory(source.path());
            let path = directory.path().join("store.sqlite");
            inject_read_errors(&path, AFTER_FIRST_PAGE, skip_count, u32::MAX);
            drop(DiskStore::open_or_recover(directory.path()));
            clear_read_errors();
            assert_eq!(count_lost_rows(directory.path()), 0, "skip_count {skip_count}");
        }
    });
}

#[test]
fn permanently_unreadable_page_does_not_prevent_recovery() {
    run_with_disk_faults(|| {
        let (directory, store) = create_sample_store(RECORD_COUNT);
        drop(store);
        let path = directory.path().join("store.sqlite");
        modify_file(&path, |content| content[63] ^= 2);
        let content = fs::read(&path).unwrap();
        let offset = content.windows(10).position(|bytes| bytes == b"piece 050;").unwrap();
        inject_read_errors(&path, offset..offset + 1, 0, u32::MAX);
        assert!((1..=MAX_ROWS_PER_PAGE).contains(&count_lost_rows(directory.path())));
    });
}

#[test]
fn transient_read_error_does_not_empty_the_directory_log() {
    run_with_disk_faults(|| {
        let directory = tempfile::tempdir().unwrap();
        DirectoryLog::open(directory.path()).unwrap().0.write_records(&[(0, vec![7])]).unwrap();
        inject_read_errors(&directory.path().join("log.sqlite"), AFTER_FIRST_PAGE, 0, 1);
        assert_eq!(DirectoryLog::open(directory.path()).unwrap().1, [[7]]);
    });
}

/// Runs the current test in a child process, in which it returns a file system of `size_mib`.
fn enter_mount_point(size_mib: u32) -> Option<PathBuf> {
    let directory = env::var_os(MOUNT_POINT_VARIABLE).map(PathBuf::from);
    if directory.is_none() {
        let mount_point = tempfile::tempdir().unwrap();
        let create_command = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--mount", "sh", "-c"]);
            command.arg(format!(r#"mount -t tmpfs -o size={size_mib}m none "$0" && exec "$@""#));
            command.arg(mount_point.path()).env(MOUNT_POINT_VARIABLE, mount_point.path());
            command
        };
        if !create_command().arg("true").status().is_ok_and(|status| status.success()) {
            println!("skipped: user namespaces are unavailable");
            return None;
        }
        run_current_test(create_command().arg(env::current_exe().unwrap()));
    }
    directory
}

/// Recovers 64 MiB of pieces on a file system of `size_mib`.
fn assert_recovery_at_mount_point(size_mib: u32) {
    let Some(directory) = enter_mount_point(size_mib) else { return };
    let create_value = |index| vec![index; 256 << 10];
    let mut store = DiskStore::open(&directory).unwrap();
    for index in 0..=u8::MAX {
        store.put_piece(&create_piece_key(index), &create_value(index));
        store.sync().unwrap();
    }
    drop(store);
    fs::write(directory.join("needs-recovery"), []).unwrap();
    let (mut store, damage) = DiskStore::open_or_recover(&directory).unwrap();
    assert!(damage.is_some());
    for index in 0..=u8::MAX {
        assert!(store.get_piece(&create_piece_key(index)) == Ok(Some(create_value(index))));
    }
}

/// On 80 MiB, the WAL takes the last block, and the store has no reserve.
#[test]
fn store_on_a_full_disk_recovers_without_space_for_a_copy() {
    assert_recovery_at_mount_point(80);
}

#[test]
fn store_at_a_mount_point_recovers_without_space_for_a_copy() {
    assert_recovery_at_mount_point(88);
}

#[test]
#[should_panic(expected = "known issue: recovery needs free space")]
fn store_recovers_on_a_disk_without_a_free_block() {
    // The child process passes only if it panics as expected.
    let directory = enter_mount_point(8).expect("known issue: recovery needs free space");
    let mut store = DiskStore::open(&directory).unwrap();
    store.put_piece(&create_piece_key(0), &vec![7; 256 << 10]);
    store.sync().unwrap();
    drop(store);
    fs::write(directory.join("needs-recovery"), []).unwrap();
    assert!(fs::write(directory.join("filler"), vec![1; 8 << 20]).is_err());
    let is_recovered = DiskStore::open_or_recover(&directory).is_ok();
    fs::remove_file(directory.join("filler")).unwrap();
    let (mut store, _) = DiskStore::open_or_recover(&directory).unwrap();
    assert!(store.get_piece(&create_piece_key(0)) == Ok(Some(vec![7; 256 << 10])));
    assert!(is_recovered, "known issue: recovery needs free space");
}
