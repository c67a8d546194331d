//! A reporter's use of directories, a slow proxy, rehearsals and a wiped device.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{BufRead, BufReader, Lines},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Child, ChildStderr, Stdio},
    thread,
};

use serde_json::json;
use tiwa_client::{Vault, vault::VaultError};

use super::{
    lost_chunks::recover_directory_with_lost_chunks,
    releases::{get_address, list_states, wait_for_inbox},
    socks_proxy::SocksProxy,
    support::{CommandAssertions, Device, TestNetwork, generate_content},
};

#[expect(dead_code, reason = "`main` only reads the argument")]
#[path = "../../../../tiwa-client/examples/save_and_read.rs"]
mod example;

/// 384 kbit/s.
const SLOW_BYTES_PER_SECOND: u32 = 48_000;
/// Starts like a root, so it is chunked although it is small.
const ROOT_LIKE_CONTENT: &[u8] = b"\0tiwa/structured-content\0\x01";

/// A command that is killed when it is dropped.
struct RunningCommand {
    child: Child,
    error_lines: Lines<BufReader<ChildStderr>>,
}

impl RunningCommand {
    fn spawn(device: &Device, arguments: &str) -> Self {
        let mut child = device.build_command(arguments).stderr(Stdio::piped()).spawn().unwrap();
        Self { error_lines: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    #[track_caller]
    fn wait_for_line(&mut self, expected_text: &str) {
        let mut lines =
            self.error_lines.by_ref().map(Result::unwrap).inspect(|line| println!("{line}"));
        assert!(lines.any(|line| line.contains(expected_text)), "no line has {expected_text:?}");
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns every path below `directory`, with the content of each file.
pub fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = walkdir::WalkDir::new(directory).min_depth(1).into_iter();
    let read_entry =
        |path: PathBuf| (path.strip_prefix(directory).unwrap().into(), fs::read(&path).ok());
    entries.map(|entry| read_entry(entry.unwrap().into_path())).collect()
}

fn find_partial_file(device: &Device) -> Option<PathBuf> {
    let mut entries = fs::read_dir(device.get_path("home")).unwrap().map(Result::unwrap);
    Some(entries.find(|entry| entry.file_name().to_string_lossy().starts_with("download-"))?.path())
}

/// Lists the entries outside the original `story` that hold one of its names or a part of its photo.
fn find_plaintext(laptop: &Device) -> Vec<PathBuf> {
    let photo = fs::read(laptop.get_path("story/photo.jpg")).unwrap();
    let samples = photo.chunks(256 << 10).map(|part| hex::encode(&part[..16]));
    let patterns: Vec<_> = samples.chain(["story", "photo.jpg"].map(hex::encode)).collect();
    let mut files = read_tree(&laptop.get_path(""));
    files.retain(|path, content| {
        let text =
            hex::encode(path.to_str().unwrap()) + &hex::encode(content.take().unwrap_or_default());
        !path.starts_with("story") && patterns.iter().any(|pattern| text.contains(pattern))
    });
    files.into_keys().collect()
}

fn upload_with_interruptions(laptop: &Device, proxy: &SocksProxy) {
    fs::create_dir_all(laptop.get_path("story/notes/empty")).unwrap();
    fs::write(laptop.get_path("story/photo.jpg"), generate_content(3 << 20)).unwrap();
    fs::write(laptop.get_path("story/.hidden"), "hidden").unwrap();
    fs::write(laptop.get_path("story/-draft (2)"), "draft").unwrap();
    for byte_count in 0..40 {
        let path = laptop.get_path(&format!("story/notes/{byte_count}.txt"));
        fs::write(path, generate_content(byte_count)).unwrap();
    }
    RunningCommand::spawn(laptop, "put story").wait_for_line("Uploading: 2.");
    assert_eq!(find_plaintext(laptop).first(), None);

    proxy.lock_state().bytes_per_second = Some(SLOW_BYTES_PER_SECOND);
    proxy.drop_connections();
    proxy.lock_state().byte_counts = [0; 2];
    let mut upload = RunningCommand::spawn(laptop, "put story");
    upload.wait_for_line("Uploading: 1.");
    assert!(proxy.lock_state().byte_counts[0] < 512 << 10, "a saved chunk was sent again");
    laptop.build_command("put story").expect_error(4, "another transfer");
    assert_eq!(list_states(&laptop.build_command("check-in").expect_json(0)), [("notes", "saved")]);
    upload.wait_for_line("paused for a check-in");
    proxy.lock_state().bytes_per_second = None;
    proxy.drop_connections();
    upload.wait_for_line("Saved");
    assert!(upload.child.wait().unwrap().success());
}

fn download_with_interruptions(laptop: &Device, proxy: &SocksProxy) {
    proxy.lock_state().bytes_per_second = Some(1 << 20);
    RunningCommand::spawn(laptop, "get story -o copy").wait_for_line("Downloading: 1.");
    assert_eq!(find_plaintext(laptop).first(), None);
    // This damages one of at least two stored chunks.
    let partial_file = fs::File::options().write(true).open(find_partial_file(laptop).unwrap());
    partial_file.unwrap().write_all_at(&[0; 100], 1000).unwrap();

    proxy.lock_state().bytes_per_second = None;
    let progress = laptop.build_command("get story -o copy/").expect_exit(0).stderr;
    assert!(progress.starts_with(b"Downloading: ") && !progress.starts_with(b"Downloading: 0 B"));
    assert!(read_tree(&laptop.get_path("copy")) == read_tree(&laptop.get_path("story")));
    assert_eq!(find_partial_file(laptop), None);
    fs::rename(laptop.get_path("copy/photo.jpg"), laptop.get_path("leak")).unwrap();
    assert_eq!(find_plaintext(laptop), [Path::new("leak")]);
    laptop.build_command("get story -o copy").expect_error(1, "it exists");
    laptop.build_command("get story").expect_error(2, "pass -o");
}

fn store_and_release_directory(network: &TestNetwork) {
    let (proxy, laptop) = (SocksProxy::start(), network.create_blank_device());
    let mut init = laptop.build_command("init --network network.toml");
    let result = init.env("TIWA_PROXY", proxy.address.to_string()).expect_json(0);
    let (lawyer, _) = network.create_owner();
    let terms = format!("--to {} --after", get_address(&lawyer));
    laptop.build_put("notes", "").expect_exit(0);
    let mut first_release = laptop.build_command(&format!("release set notes {terms} 30d"));
    first_release.set_input(result["recovery_phrase"].as_str().unwrap()).expect_exit(0);
    upload_with_interruptions(&laptop, &proxy);
    laptop.build_put("story --overwrite", "text").expect_error(1, "replaces the saved directory");
    laptop
        .build_command("put story --name notes --overwrite")
        .expect_error(1, "replaces the saved file");
    laptop.build_command(&format!("release set story {terms} 5s")).expect_exit(0);
    download_with_interruptions(&laptop, &proxy);

    proxy.lock_state().is_refusing = true;
    for arguments in [
        "ls",
        "get notes",
        "put story --name other",
        "check-in --retry-for 1s",
        "check-in --ephemeral --retry-for 1s",
        "inbox",
    ] {
        let result = laptop.build_command(arguments).expect_json(4);
        assert!(result["error"]["message"].as_str().unwrap().contains("SOCKS5"), "{result}");
    }
    *proxy.lock_state() = Default::default();
    laptop.build_command("inbox").expect_exit(0);
    assert!(proxy.lock_state().connection_count >= 2, "the feed link bypassed the proxy");
    let credentials = std::mem::take(&mut proxy.lock_state().credentials);
    assert_eq!(BTreeSet::from_iter(&credentials).len(), credentials.len().max(2));
    proxy.lock_state().rejects_credentials = true;
    laptop.build_command("get notes").expect_exit(0);

    let release = wait_for_inbox(&lawyer, "inbox");
    let (original_path, path) = ("story/-draft (2)", "story/_draft (2)");
    assert_eq!(release["renamed"], json!([{ "original_path": original_path, "path": path }]));
    let directory = lawyer.get_path(release["directory"].as_str().unwrap());
    let rename_list = fs::read_to_string(directory.join("(RENAMED FILES).txt")).unwrap();
    assert_eq!(rename_list, format!("{original_path:?} is saved as {path:?}\n"));
    fs::rename(laptop.get_path(original_path), laptop.get_path(path)).unwrap();
    let collected = read_tree(&lawyer.get_path(release["path"].as_str().unwrap()));
    assert!(collected == read_tree(&laptop.get_path("story")));
    assert_eq!(fs::read_dir(lawyer.get_path("inbox")).unwrap().count(), 1);
}

fn rehearse_and_wipe(network: &TestNetwork) {
    let ((laptop, phrase), (lawyer, other_phrase)) =
        (network.create_owner(), network.create_owner());
    laptop.build_put("sources", "confidential").expect_exit(0);
    let set = format!("release set sources --to {} --after 2h", get_address(&lawyer));
    laptop.build_command(&set).expect_error(1, "needs the recovery phrase");
    laptop.build_command(&set).set_input(other_phrase).expect_error(1, "tiwa phrase show");
    assert_eq!(laptop.build_command("phrase show").expect_json(0)["recovery_phrase"], phrase);
    laptop.build_command(&set).set_input(phrase.to_uppercase()).expect_exit(0);
    laptop.build_command("phrase show").expect_error(1, "no longer shown");
    let rehearsal = laptop.build_command("release rehearse sources").expect_json(0);
    let deadline_ms =
        &laptop.build_command("check-in").expect_json(0)["releases"][0]["deadline_unix_ms"];
    let warnings = &laptop.build_command("ls --cached").expect_json(0)["approaching_deadlines"];
    assert_eq!(*warnings, json!([{ "name": "sources", "deadline_unix_ms": deadline_ms }]));

    let check_in_ephemerally = || {
        let files = read_tree(&laptop.get_path(""));
        let mut command = laptop.build_command("check-in --ephemeral");
        let result =
            command.envs([("HOME", "."), ("TMPDIR", ".")]).set_input(&phrase).expect_json(0);
        assert_eq!(list_states(&result), [("sources", "saved")]);
        assert!(read_tree(&laptop.get_path("")) == files, "the check-in changed a file");
    };
    check_in_ephemerally();
    laptop.build_command("wipe").expect_error(2, "--yes");
    assert!(laptop.build_command("wipe --yes").expect_exit(0).stderr.starts_with(b"Wiped"));
    assert!(!laptop.get_path("home").exists());
    check_in_ephemerally();

    let collected = wait_for_inbox(&lawyer, "inbox");
    assert_eq!((&collected["id"], &collected["rehearsal"]), (&rehearsal["id"], &json!(true)));
    let text = fs::read_to_string(lawyer.get_path(collected["path"].as_str().unwrap())).unwrap();
    assert!(text.starts_with("THIS IS A REHEARSAL") && !collected.to_string().contains("sources"));
    let listed = network.recover_device(&phrase).build_command("release list").expect_json(0);
    assert_eq!(list_states(&listed), [("sources", "pending")]);
}

#[tokio::main(flavor = "current_thread")]
async fn overwrite_and_remove_chunks(network: &TestNetwork) {
    let (laptop, phrase) = network.create_owner();
    let open_vault = || Vault::open(&laptop.get_path("home"), "test passphrase").unwrap();
    // Each is too large for its root, and so takes a chunk.
    let [first_content, second_content] = [40_000, 40_001]
        .map(|byte_count| [ROOT_LIKE_CONTENT, &generate_content(byte_count)].concat());
    laptop.build_put("data", &first_content).expect_exit(0);
    let (_, first_version) = open_vault().open_record("data").await.unwrap();
    let desktop = network.recover_device(&phrase);
    desktop.build_put("data --overwrite --yes", &second_content).expect_exit(0);
    assert!(matches!(
        open_vault().read_content(&first_version).await,
        Err(VaultError::MissingChunk)
    ));
    let (_, second_version) = open_vault().open_record("data").await.unwrap();
    laptop.build_put("data --overwrite", ROOT_LIKE_CONTENT).expect_error(1, "conflict");
    assert_eq!(laptop.get_content("data"), second_content);

    let set = format!("release set data --yes --after 1h --to {}", get_address(&laptop));
    desktop.build_command(&set).expect_exit(0);
    desktop.build_command("rm data").expect_error(0, "and its pending release");
    assert!(matches!(
        open_vault().read_content(&second_version).await,
        Err(VaultError::MissingChunk)
    ));

    fs::write(laptop.get_path("video"), generate_content((2 << 20) + 1)).unwrap();
    RunningCommand::spawn(&laptop, "put video").wait_for_line("Uploading: 1.");
    laptop.build_command("rm video").expect_error(0, "Deleting unused chunks");
    let state_files = read_tree(&laptop.get_path("home"));
    assert!(!state_files.keys().any(|path| path.to_string_lossy().starts_with("chunks-")));
}

fn resume_upload_from_restored_state(network: &TestNetwork) {
    let ((laptop, _), content) = (network.create_owner(), generate_content((2 << 20) + 2));
    fs::write(laptop.get_path("video"), &content).unwrap();
    RunningCommand::spawn(&laptop, "put video").wait_for_line("Uploading: 1.");
    let mut state_files = read_tree(&laptop.get_path("home")).into_iter();
    let (ledger_name, backup) =
        state_files.find(|(path, _)| path.to_string_lossy().starts_with("chunks-")).unwrap();
    let ledger_path = laptop.get_path("home").join(ledger_name);
    fs::File::open(&ledger_path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    laptop.build_put("other", "").expect_error(0, "Deleting unused chunks");

    fs::write(ledger_path, backup.unwrap()).unwrap();
    laptop.build_command("put video").expect_exit(0);
    assert!(laptop.get_content("video") == content);
}

#[tokio::main(flavor = "current_thread")]
async fn store_proxy_while_a_vault_is_connected(network: &TestNetwork) {
    let (proxy, (laptop, _)) = (SocksProxy::start(), network.create_owner());
    let vault = Vault::open(&laptop.get_path("home"), "test passphrase").unwrap();
    let direct_vault = vault.clone().with_proxy(None);
    let is_reachable =
        async |vault: &Vault| matches!(vault.get("absent").await, Err(VaultError::NotFound));
    assert!(is_reachable(&vault).await);
    proxy.lock_state().is_refusing = true;
    vault.clone().with_proxy(Some(proxy.address)).store_proxy().unwrap();
    assert!(!is_reachable(&vault).await, "the vault bypassed the stored proxy");
    assert!(is_reachable(&direct_vault).await);
    proxy.lock_state().is_refusing = false;
    assert!(is_reachable(&vault).await);
}

fn run_library_example(network: &TestNetwork) {
    example::run_example(&network.cluster.network_path()).unwrap();
}

#[test]
fn reporter_stores_releases_and_recovers_through_interruptions() {
    let network = &TestNetwork::start();
    thread::scope(|scope| {
        for scenario in [
            store_and_release_directory,
            rehearse_and_wipe,
            overwrite_and_remove_chunks,
            recover_directory_with_lost_chunks,
            resume_upload_from_restored_state,
            store_proxy_while_a_vault_is_connected,
            run_library_example,
        ] {
            scope.spawn(move || scenario(network));
        }
    });
}
