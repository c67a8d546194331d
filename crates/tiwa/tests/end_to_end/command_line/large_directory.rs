//! A 500 MB directory of 2,000 files on a 50 Mbit/s link with a round trip of 80 ms.

use std::{
    fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use nix::sys::resource::{UsageWho, getrusage};

use super::{
    socks_proxy::SocksProxy,
    support::{CommandAssertions, Device, TestNetwork, generate_content},
};

const LINK_BYTES_PER_SECOND: u32 = 50_000_000 / 8;

/// Each of the 1,500 notes, 400 documents and 100 photos is named after its length.
fn iter_file_sizes() -> impl Iterator<Item = usize> {
    let notes = (0..1500).map(|index| 1000 + 11 * index);
    notes.chain((0..400).map(|index| 50_000 + 1001 * index)).chain(3_861_000..3_861_100)
}

pub fn start_reference_proxy() -> SocksProxy {
    let proxy = SocksProxy::start();
    proxy.lock_state().bytes_per_second = Some(LINK_BYTES_PER_SECOND);
    proxy.lock_state().latency = Duration::from_millis(40);
    proxy
}

/// Runs `arguments`, and returns the bytes of both directions of the link. A transfer of the whole
/// directory must print 100 lines of progress.
pub fn measure_command(device: &Device, proxy: &SocksProxy, label: &str, arguments: &str) -> usize {
    proxy.lock_state().byte_counts = [0; 2];
    let (mut command, started_at) = (device.build_command(arguments), Instant::now());
    let output = command.env("TIWA_PROXY", proxy.address.to_string()).expect_exit(0);
    let (elapsed, [sent_bytes, received_bytes]) =
        (started_at.elapsed(), proxy.lock_state().byte_counts);
    // This is the maximum over the children that have ended, which excludes the peers.
    let peak_mib = getrusage(UsageWho::RUSAGE_CHILDREN).unwrap().max_rss() >> 10;
    println!("{label}: {elapsed:.1?}, {sent_bytes} + {received_bytes} bytes, {peak_mib} MiB");
    assert!(peak_mib < 200);
    let progress_count = String::from_utf8(output.stderr).unwrap().matches("loading: ").count();
    assert!(
        sent_bytes + received_bytes < 500_000_000 || progress_count >= 100,
        "{progress_count} lines"
    );
    sent_bytes + received_bytes
}

/// Saves `story` with the executable `TIWA_TEST_RESTIC`, if that is set, and prints the added bytes.
fn measure_restic(device: &Device, label: &str) {
    let Some(executable) = std::env::var_os("TIWA_TEST_RESTIC") else { return };
    let repository = device.get_path("restic");
    let count_bytes = || {
        let entries = walkdir::WalkDir::new(&repository).into_iter().flatten();
        entries
            .filter(|it| it.file_type().is_file())
            .map(|it| it.metadata().unwrap().len())
            .sum::<u64>()
    };
    let earlier_bytes = count_bytes();
    let commands = [&["init"][..], &["backup", "story"]];
    for arguments in &commands[usize::from(earlier_bytes > 0)..] {
        let mut command = Command::new(&executable);
        command.args(*arguments).args([
            "--quiet",
            "--no-cache",
            "--insecure-no-password",
            "--repo",
        ]);
        assert!(
            command.arg(&repository).current_dir(device.get_path("")).status().unwrap().success()
        );
    }
    println!("{label}, restic: {} bytes", count_bytes() - earlier_bytes);
}

fn insert_line(path: &Path) {
    let mut content = fs::read(path).unwrap();
    content.splice(content.len() / 2..content.len() / 2, *b"one more line of the story\n");
    fs::write(path, content).unwrap();
}

#[test]
#[ignore = "takes 8 minutes; with --nocapture it prints the time and the bytes of each command"]
fn directory_of_500_mb_takes_under_200_mib_and_an_edit_under_1_percent_of_its_upload() {
    let (network, proxy) = (TestNetwork::start(), start_reference_proxy());
    let (laptop, phrase) = network.create_owner();
    let story = &laptop.get_path("story");
    fs::create_dir(story).unwrap();
    for byte_count in iter_file_sizes() {
        fs::write(story.join(byte_count.to_string()), generate_content(byte_count)).unwrap();
    }
    let first_bytes = measure_command(&laptop, &proxy, "first save", "put story");
    let desktop = network.recover_device(&phrase);
    measure_command(&desktop, &proxy, "ls", "ls");
    assert!(measure_command(&desktop, &proxy, "one note", "get story/6500") < 5_000_000);
    measure_command(&desktop, &proxy, "list of files", "ls story");
    measure_command(&desktop, &proxy, "whole download", "get story -o story");
    let rename_file =
        |name: &str| fs::rename(story.join(name), story.join(format!("old-{name}"))).unwrap();
    let edits: [(&str, &dyn Fn()); 6] = [
        ("no change", &|| {}),
        ("line in a note", &|| insert_line(&story.join("6500"))),
        ("second line in it", &|| insert_line(&story.join("6500"))),
        ("renamed photo", &|| rename_file("3861050")),
        ("line in a photo", &|| insert_line(&story.join("3861020"))),
        ("removed document", &|| fs::remove_file(story.join("50000")).unwrap()),
    ];
    for (label, edit_story) in edits {
        edit_story();
        assert!(
            measure_command(&laptop, &proxy, label, "put story --overwrite") < first_bytes / 100
        );
    }
    measure_command(&desktop, &proxy, "update", "get story -o story");
    let slow_proxy = SocksProxy::start();
    slow_proxy.lock_state().bytes_per_second = Some(384_000 / 8);
    slow_proxy.lock_state().latency = Duration::from_millis(300);
    insert_line(&story.join("6511"));
    measure_command(&laptop, &slow_proxy, "line in a note, 384 kbit/s", "put story --overwrite");
    measure_command(&desktop, &slow_proxy, "one note, 384 kbit/s", "get story/9800");
    measure_command(&desktop, &slow_proxy, "update, 384 kbit/s", "get story -o story");
    measure_command(&laptop, &proxy, "mv", "mv story archive");
    for entry in fs::read_dir(story).unwrap().map(Result::unwrap) {
        let copy = fs::read(desktop.get_path("story").join(entry.file_name())).unwrap();
        assert!(copy == fs::read(entry.path()).unwrap(), "{entry:?} differs");
    }
    assert_eq!(fs::read_dir(desktop.get_path("story")).unwrap().count(), 1999);

    if std::env::var_os("TIWA_TEST_RESTIC").is_none() {
        return;
    }
    // restic comes last, because its memory would count as that of a command.
    for entry in fs::read_dir(story).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    for byte_count in iter_file_sizes() {
        fs::write(story.join(byte_count.to_string()), generate_content(byte_count)).unwrap();
    }
    measure_restic(&laptop, "first save");
    for (label, edit_story) in edits {
        edit_story();
        measure_restic(&laptop, label);
    }
}
