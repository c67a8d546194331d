//! An owner and a recipient download a directory of which the network has lost chunks.

use std::fs;

use serde_json::{Value, json};
use tiwa_client::{
    Client, Precondition, ReadHint, ReadValue, RecordKeys, Secret, Vault,
    vault::{parse_recovery_phrase, root::Root},
};
use tiwa_crypto::hash::Digest;

use super::{
    releases::{get_address, wait_for_inbox},
    reporter::read_tree,
    support::{CommandAssertions, Device, TestNetwork, generate_content},
};

const CHUNK_BYTES: usize = 512 << 10;

pub fn derive_record_keys(client: &Client, seed: &Secret, name: &str) -> RecordKeys {
    let name_hash = Digest(*seed.derive_secret("tiwa/1/record-name", name).expose_bytes());
    let network_id = client.network().directory().network_id();
    RecordKeys::derive(seed, &network_id, name_hash.to_u64() | 1 << 63)
}

/// Saves the directory `story`. Its root holds `a` and the manifest, and its chunk 1 holds the end of `b`
/// and `d/e`.
pub fn save_directory(device: &Device) {
    fs::create_dir_all(device.get_path("story/d")).unwrap();
    for (name, byte_count) in [("a", 1000), ("b", CHUNK_BYTES), ("c", 0), ("d/e", 30_000)] {
        fs::write(device.get_path("story").join(name), generate_content(byte_count)).unwrap();
    }
    device.build_command("put story").expect_exit(0);
}

/// Returns a client of the owner of `device`, and that owner's seed.
pub fn create_client(device: &Device, phrase: &str) -> (Client, Secret) {
    let seed = parse_recovery_phrase(phrase).unwrap();
    let view = Vault::open(&device.get_path("home"), "test passphrase").unwrap().network();
    (Client::new(view, &seed), seed)
}

/// Derives the owner keys of the chunks of `name`, whose manifest is in its root.
pub async fn derive_chunk_keys(client: &Client, seed: &Secret, name: &str) -> Vec<RecordKeys> {
    let root_keys = derive_record_keys(client, seed, name);
    let ReadValue::Found(root) = client.read(&root_keys, ReadHint::None).await.unwrap().value
    else {
        panic!("the root of {name:?} is missing");
    };
    let Some(Root::Tree(root)) = Root::from_content(&root.content).unwrap() else {
        panic!("the root of {name:?} is no tree");
    };
    let owner_secret = &root.owner_secret.unwrap();
    let secrets = root.node.packs.iter().flat_map(|pack| pack.iter_secrets(owner_secret));
    secrets.map(|(_, secret)| secret.derive_keys()).collect()
}

#[tokio::main(flavor = "current_thread")]
pub async fn recover_directory_with_lost_chunks(network: &TestNetwork) {
    let ((laptop, phrase), (lawyer, _)) = (network.create_owner(), network.create_owner());
    save_directory(&laptop);
    let (client, seed) = create_client(&laptop, &phrase);
    let keys = &derive_chunk_keys(&client, &seed, "story").await[1];
    let set = format!("release set story --yes --after 5s --to {}", get_address(&lawyer));
    let read = client.read(keys, ReadHint::None).await.unwrap();
    let ReadValue::Found(chunk) = read.value else { panic!("chunk 1 was not saved") };
    let mut version = read.version;
    let mut write_chunk = async |content| {
        let saved = client.write(keys, content, Precondition::Overwrite(version)).await.unwrap();
        version = Some(saved.version());
    };
    write_chunk(None).await;
    laptop.build_command(&set).expect_error(1, "has lost 1 of");
    write_chunk(Some(chunk.clone())).await;
    laptop.build_command(&set).expect_exit(0);
    write_chunk(None).await;

    let complete_tree = read_tree(&laptop.get_path("story"));
    let assert_incomplete = |device: &Device, result: &Value| {
        assert_eq!(result["error"]["lost_paths"], json!(["b", "d/e"]), "{result}");
        let path = device.get_path(result["error"]["path"].as_str().unwrap());
        let mut expected = complete_tree.clone();
        expected.retain(|path, _| !path.ends_with("b") && !path.ends_with("e"));
        assert!(read_tree(&path) == expected);
        let lost_list = fs::read_to_string(path.with_file_name("(LOST FILES).txt")).unwrap();
        assert_eq!(lost_list, "\"b\"\n\"d/e\"\n");
    };
    let result = laptop.build_command("get story -o copy").expect_json(4);
    assert_incomplete(&laptop, &result);
    assert_eq!(laptop.build_command("get story -o copy").expect_json(4)["error"], result["error"]);
    assert!(!laptop.get_path("copy").exists());
    // The partial file is still there, and must not keep the state directory from being removed.
    laptop.build_command("wipe --yes").expect_exit(0);
    assert!(!laptop.get_path("home").exists());

    let scan_inbox = |_| {
        let output = lawyer.build_command("inbox --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let result = (0..200).map(scan_inbox).find(|result| result["error"]["kind"] == "incomplete");
    assert_incomplete(&lawyer, &result.expect("the release did not arrive"));
    write_chunk(Some(chunk)).await;
    let release = wait_for_inbox(&lawyer, "inbox");
    assert!(read_tree(&lawyer.get_path(release["path"].as_str().unwrap())) == complete_tree);
}
