//! The roots and listings that a sender chooses, catalog entries, and a vault's files.

use std::path::{Component, Path};

use tiwa_client::vault::{
    DirectoryEntry,
    catalog::{decode_catalog_entry, encode_catalog_entry},
    chunk_ledger::ChunkLedger,
    index::{CachedRecord, CachedValue, ContentSummary, Index},
    listing::{NameSource, decode_listing, resolve_paths},
    root::{ChunkSecret, Root},
    state::{INDEX_FILE_NAME, StateDirectory},
    stream_root::StreamRoot,
    tree::{
        keys::TreeKeys,
        manifest::{Attributes, EntryKind, Manifest},
        node::TreeRoot,
        reader::TreeReader,
        writer::TreeWriter,
    },
};
use tiwa_client::{FeedCursor, Plaintext, Version};
use tiwa_crypto::{encoding::encode, hash::Digest};

use crate::{case::Case, files::build_file_cases, fixture::*};

pub fn build_cases() -> Vec<Case> {
    let (digest, version) = (Digest::default(), Version { counter: 1, random: 2 });
    let chunk_secret = ChunkSecret::derive(&create_secret(), 0, digest);
    let chunks = vec![chunk_secret.to_reference(digest)];
    let root = StreamRoot {
        size_bytes: 3,
        listing_bytes: Some(4),
        chunks,
        upload_secret: Some(create_secret()),
    };
    let mut ledger = ChunkLedger::default();
    ledger.start_chunk(root.chunks[0].record_id, &chunk_secret);
    let entries =
        [("a", None), ("a/b.txt", Some(1)), ("A/../\u{e9}", Some(2)), ("/a//\u{df}", None)]
            .map(|(path, size_bytes)| DirectoryEntry { path: path.into(), size_bytes });
    let catalog_entry = CachedValue::CatalogEntry { name: "a".into(), base_version: Some(version) };
    let catalog_content = encode_catalog_entry(&catalog_entry).unwrap().content;
    let summary = ContentSummary { name: "a".into(), size_bytes: 3, digest, is_seen: true };
    let mut index = Index::default();
    for (record_index, value) in [(0, catalog_entry), (u64::MAX, CachedValue::Content(summary))] {
        index.merge_record(record_index, &CachedRecord { version, value, proof: None });
    }
    let mut cursor = FeedCursor::default();
    cursor.open_feeds_until(0);
    let mut cases = vec![
        Case::new("root", Root::Stream(root).to_content(false), |bytes| {
            let root = Root::from_content(bytes).ok()??;
            Some((root.get_download_bytes(), root.get_digest()))
        }),
        Case::from_value("tree-root", &build_tree_root(1), |root| check_tree(&root)),
        Case::from_value("tree-root-with-nodes", &build_tree_root(24), |root| check_tree(&root)),
        Case::from_value("listing", &entries.to_vec(), |entries| {
            check_listing(&entries, NameSource::Owner)
                .and(check_listing(&entries, NameSource::Sender))
        }),
        Case::new("listing-bytes", encode(&entries[..]), |bytes| {
            resolve_paths(&decode_listing(bytes, 3).ok()?, NameSource::Sender)
        }),
        Case::new("catalog-entry", catalog_content, |bytes| {
            decode_catalog_entry(&Plaintext { name: "a".into(), content: bytes.to_vec() }).ok()
        }),
        Case::from_value("index", &index, |index| {
            Some((index.list_names(), index.find_catalog_end()))
        }),
        Case::from_value("chunk-ledger", &ledger, |ledger| Some(ledger.list_unused_chunks())),
        Case::from_value("feed-cursor", &cursor, |cursor| {
            Some(cursor.create_request(&cursor.select_feeds(&mut Default::default())?))
        }),
    ];

    let directory = tempfile::tempdir().unwrap();
    let identity =
        tiwa_client::vault::state::Identity { seed: create_secret(), network_toml: String::new() };
    let state = StateDirectory::create(directory.path(), "passphrase", &identity, None).unwrap();
    state.store_cache(INDEX_FILE_NAME, &index).unwrap();
    let state = std::cell::RefCell::new(state);
    cases.extend(build_file_cases(directory.path(), &[INDEX_FILE_NAME], move |path| {
        state.borrow_mut().path = path.to_owned();
        state.borrow().load_index().ok()
    }));
    cases
}

/// Builds the root of a directory with `file_count` files, which holds all of its blobs.
fn build_tree_root(file_count: u8) -> TreeRoot {
    let (keys, base) = (TreeKeys::derive(&create_secret(), Digest::default()), Manifest::default());
    let mut writer = TreeWriter::new(keys, create_secret(), create_secret(), &base, &[].into());
    for index in 0..file_count {
        writer.start_entry(format!("a/{index:0200}"), EntryKind::File(1), &Attributes::default());
        writer.add_bytes(&[index]);
    }
    writer.finish_tree(true, 0).unwrap().root
}

/// Every blob of an accepted manifest must lie within its pack.
fn check_tree(root: &TreeRoot) -> Option<()> {
    for subtree in [Some("a"), None] {
        let mut reader = TreeReader::new(Some(root).filter(|it| it.is_valid())?, subtree).ok()?;
        while let Some(blobs) = reader.start_level().ok()? {
            for blob in blobs.iter().filter(|blob| blob.pack_index.is_none()) {
                reader.add_sealed_node(blob, root.inline_bytes[blob.get_range()].to_vec()).ok()?;
            }
        }
        let manifest = reader.finish_manifest().ok()?;
        for blob in manifest.iter_file_blobs() {
            let get_length = |index: u32| manifest.packs[index as usize].byte_count as usize;
            assert!(
                blob.get_range().end <= blob.pack_index.map_or(root.inline_bytes.len(), get_length)
            );
        }
    }
    Some(())
}

/// Extraction requires distinct relative paths, each after its parent directory.
fn check_listing(entries: &[DirectoryEntry], source: NameSource) -> Option<()> {
    let resolved = resolve_paths(entries, source)?;
    let mut sizes = std::collections::BTreeMap::from([(Path::new(""), None)]);
    for entry in &resolved.entries {
        let path = Path::new(&entry.path);
        let is_relative = path
            .components()
            .all(|part| matches!(part, Component::Normal(name) if name.len() <= 255));
        assert!(is_relative && !entry.path.contains('\0'), "{path:?} is unsafe");
        assert_eq!(sizes.get(path.parent().unwrap()), Some(&None), "{path:?} has no parent");
        assert_eq!(sizes.insert(path, entry.size_bytes), None, "{path:?} is repeated");
    }
    Some(())
}
