//! The roots and listings that a sender chooses, catalog entries, and a vault's files.

use std::path::{Component, Path};

use tiwa_client::vault::{
    DirectoryEntry,
    catalog::{decode_catalog_entry, encode_catalog_entry},
    chunk_ledger::ChunkLedger,
    index::{CachedRecord, CachedValue, ContentSummary, Index},
    listing::{NameSource, decode_listing, encode_listing, sum_file_sizes},
    root::{ChunkSecret, Root},
    state::{INDEX_FILE_NAME, StateDirectory},
};
use tiwa_client::{FeedCursor, Plaintext, Version};
use tiwa_crypto::{encoding::encode, hash::Digest};

use crate::{case::Case, files::build_file_cases, fixture::*};

pub fn build_cases() -> Vec<Case> {
    let (digest, version) = (Digest::default(), Version { counter: 1, random: 2 });
    let chunk_secret = ChunkSecret::derive(&create_secret(), 0, digest);
    let chunks = vec![chunk_secret.to_reference(digest)];
    let root = Root {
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
        Case::new("root", root.to_content(false), |bytes| {
            let root = Root::from_content(bytes).ok()??;
            Some((root.get_stream_bytes(), root.compute_digest()))
        }),
        Case::from_value("listing", &entries.to_vec(), |entries| {
            check_listing(&entries, NameSource::Owner)
                .and(check_listing(&entries, NameSource::Sender))
        }),
        Case::new("listing-bytes", encode_listing(&entries).unwrap(), |bytes| {
            decode_listing(bytes, 3, NameSource::Sender).ok()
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

/// Extraction requires distinct relative paths, each after its parent directory.
fn check_listing(entries: &[DirectoryEntry], source: NameSource) -> Option<()> {
    let resolved = decode_listing(&encode(entries), sum_file_sizes(entries), source).ok()?;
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
