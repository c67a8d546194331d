//! The small local files of peers, groups, clusters and vaults, and partial downloads.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use tiwa::{
    cluster::{LOCAL_LINK_RATE, LocalCluster, PeerAddress, generate_network},
    commands::{
        contacts::Contact,
        operator::GroupLocation,
        profile::{Profile, ReceivedRelease, ReleaseSummary},
    },
};
use tiwa_client::{
    OpenedEnvelope,
    vault::{
        inbox::{InboxFile, Mailbox},
        partial_file::PartialFile,
        root::ChunkSecret,
        state::{IDENTITY_FILE_NAME, Identity, StateDirectory},
        tree::manifest::{Blob, Manifest, Pack},
    },
};
use tiwa_crypto::{encoding::encode, envelope::Grant, hash::Digest, keys::RecordId};
use tiwa_peer::{PeerStatus, ShardReport, TrafficLedger, read_status};
use tiwa_protocol::placement::ShardId;

use crate::{case::Case, files::build_file_cases, fixture::*, text::IDENTITY_FILE};

/// Is encoded as exactly these bytes, so that a mutated plaintext has a valid authentication tag.
struct RawBytes<'a>(&'a [u8]);

impl serde::Serialize for RawBytes<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

pub fn build_cases() -> Vec<Case> {
    let groups = [build_peer_cases(), build_operator_cases(), build_vault_cases()];
    groups.into_iter().flatten().chain([build_partial_file_case()]).collect()
}

fn build_peer_cases() -> Vec<Case> {
    let directory = tempfile::tempdir().unwrap();
    let shard = ShardReport {
        awaits_members: true,
        lacks_fragments: true,
        unreadable_record_count: 1,
        shard: ShardId(0),
        configuration_number: 1,
        has_all_shares: true,
        unerased_count: 0,
        seal_to_activation_ms: Some(1),
    };
    let status = serde_json::to_string(&PeerStatus { shards: vec![shard], ..Default::default() });
    fs::write(directory.path().join("peer.status"), status.unwrap()).unwrap();
    let traffic = format!(r#"{{"1":5,"99":{},"100":7}}"#, u64::MAX - 8);
    fs::write(directory.path().join("peer.traffic"), traffic).unwrap();
    let mut cases = build_file_cases(directory.path(), &["peer.status"], |path| {
        let lock_file = File::create(path.join("peer.status.lock")).unwrap();
        lock_file.lock().unwrap();
        Some(read_status(&path.join("peer.toml")).ok()??.is_ready())
    });
    cases.extend(build_file_cases(directory.path(), &["peer.traffic"], |path| {
        let mut ledger = TrafficLedger::load(&path.join("peer.toml")).ok()?;
        let previous_bytes = ledger.sum_recent_bytes(100);
        ledger.charge_traffic(1, 100).unwrap();
        assert!(ledger.sum_recent_bytes(100) >= previous_bytes);
        Some(())
    }));
    cases
}

/// No peer is started.
fn build_operator_cases() -> Vec<Case> {
    let (directory, address) = (tempfile::tempdir().unwrap(), create_address());
    let network = generate_network(&[address; 12], LOCAL_LINK_RATE, Some(1), &mut create_rng(0));
    let peers = [0, 11].map(|index| (index, PeerAddress { listen: address, advertised: address }));
    LocalCluster::create_subset(directory.path(), Path::new(""), network, &peers).unwrap();
    fs::write(directory.path().join("group.key"), encode(&(0u8, "name", create_secret()))).unwrap();
    let mut cases = build_file_cases(directory.path(), &["roster"], |path| {
        LocalCluster::open(path, Path::new("")).ok()?.list_peers().ok()
    });
    cases.extend(build_file_cases(directory.path(), &["group.key"], |path| {
        GroupLocation { group_directory: path.to_owned() }.open_group().ok()
    }));
    cases
}

fn build_vault_cases() -> Vec<Case> {
    let grant = Grant {
        record_id: RecordId::from_bytes([1; 32]),
        inner_secret: create_secret(),
        collection_seed: create_secret(),
        sender: None,
    };
    let envelope = OpenedEnvelope { hash: Digest::default(), grant };
    let address = tiwa_client::Identity::derive(&create_secret()).to_recipient();
    let mailbox = Mailbox { cursor: Default::default(), envelopes: vec![envelope.clone()] };
    let mut profile = Profile::default();
    profile
        .received_releases
        .push(ReceivedRelease { envelope, summary: ReleaseSummary::default() });
    profile.add_identities(IDENTITY_FILE).unwrap();
    let contact = Contact::parse("name", Some(&address.to_string()), None).unwrap();
    profile.contacts.add_contact(&contact).unwrap();
    let stored_directory = (1u64, Digest::default(), FIXTURE.announce_peers().to_bytes());
    let checkpoint = (Some(&FIXTURE.network_file.bootstrap_peers), Some(stored_directory));
    let identity = Identity { seed: create_secret(), network_toml: "network".to_owned() };
    let mut cases = vec![
        Case::from_value("identity-plaintext", &identity, Some),
        Case::from_value("inbox", &InboxFile::from([(vec![address], mailbox)]), Some),
        Case::from_value("check-in", &BTreeMap::from([(u64::MAX, START_TIME_MS)]), Some),
        Case::from_value("application", &profile, move |mut profile| {
            let _ = profile.contacts.add_contact(&contact);
            Some((profile.list_identities(), profile.contacts.to_json()))
        }),
        build_cache_case("settings", encode(&(Some(create_address()), true)), |state| {
            state.load_settings().is_ok()
        }),
        build_cache_case("checkpoint", encode(&checkpoint), |state| {
            let result = state.load_network(FIXTURE.network_file.clone());
            result.is_ok_and(|network| !network.is_checkpoint_unreadable())
        }),
    ];
    let directory = tempfile::tempdir().unwrap();
    StateDirectory::create(directory.path(), "passphrase", &identity, None).unwrap();
    // The empty passphrase ends the call after the decoder, and before Argon2id.
    cases.extend(build_file_cases(directory.path(), &[IDENTITY_FILE_NAME], |path| {
        let result = StateDirectory::open(path, "");
        matches!(result, Err(tiwa_client::vault::VaultError::EmptyPassphrase)).then_some(())
    }));
    cases
}

fn build_cache_case(
    file_name: &'static str,
    plaintext: Vec<u8>,
    load_file: fn(&StateDirectory) -> bool,
) -> Case {
    Case::new(file_name, plaintext, move |bytes| {
        let state = StateDirectory::in_memory(&create_secret());
        state.store_cache(file_name, &RawBytes(bytes)).unwrap();
        load_file(&state).then_some(())
    })
}

/// The input is a list of `(offset, xor_mask)` and a change of
/// the file's length. A chunk that counts as stored must have its original content.
fn build_partial_file_case() -> Case {
    const CONTENT: &[u8] = b"content";
    let (digest, byte_count) = (Digest::default(), CONTENT.len() as u32);
    let copies = vec![ChunkSecret::derive(&create_secret(), 0, digest).to_reference(digest)];
    let packs = vec![Pack { nonce: [0; 16], byte_count, copies }];
    let manifest = std::sync::Arc::new(Manifest { packs, ..Manifest::default() });
    let blob = Blob { pack_index: Some(0), offset: 0, byte_count, key: None };
    let no_damage = (vec![(0u32, 0u8), (14, 0), (1 << 19, 0)], 0i32);
    Case::from_value("partial-file", &no_damage, move |(edits, added_bytes)| {
        let file = tempfile::tempfile().unwrap();
        let scan_file = || {
            let files = [(); 2].map(|()| file.try_clone().unwrap());
            PartialFile::scan_slots(
                PathBuf::new(),
                files,
                create_secret(),
                manifest.clone(),
                [0].into(),
            )
        };
        scan_file().write_pack(0, CONTENT).unwrap();
        let file_bytes = file.metadata().unwrap().len();
        for (offset, xor_mask) in edits {
            let (offset, mut byte) = (u64::from(offset) % file_bytes, [0]);
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ xor_mask], offset).unwrap();
        }
        file.set_len(file_bytes.saturating_add_signed(added_bytes.into())).unwrap();
        let damaged = scan_file();
        assert_eq!(damaged.has_blob(&blob), damaged.read_blob(&blob).is_ok());
        damaged.read_blob(&blob).ok().map(|output| assert_eq!(output, CONTENT))
    })
}
