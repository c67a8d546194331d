//! Writes and reads trees in a map of chunks.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::{Rng, RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::{
    encoding::encode,
    hash::{Digest, hash_value},
    keys::RecordId,
    size_class::MAX_CONTENT_BYTES,
};

use super::{
    keys::TreeKeys,
    manifest::{Attributes, Blob, EntryKind, Manifest, compare_with_subtree},
    node::{Item, MAX_HEIGHT, TreeRoot},
    reader::TreeReader,
    writer::{MAX_INLINE_FILE_BYTES, MAX_INLINE_NODE_BYTES, TreeWriter},
};
use crate::{
    Secret,
    vault::{
        VaultError,
        root::{CHUNK_BYTES, Root},
    },
};

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct Store {
    chunks: HashMap<RecordId, Vec<u8>>,
    manifest: Manifest,
    /// The length of the chunks and the root of the latest save.
    written_bytes: usize,
}

fn generate_bytes(rng: &mut ChaCha8Rng, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn derive_keys(salt_byte: u8) -> TreeKeys {
    TreeKeys::derive(&Secret::from_bytes([1; 32]), Digest([salt_byte; 32]))
}

impl Store {
    /// Saves `files`, and deletes the chunks that they do not need.
    fn save_files(&mut self, files: &Files, rng: &mut ChaCha8Rng) -> TreeRoot {
        let (owner_secret, upload_secret) = (Secret::from_bytes([2; 32]), Secret::generate(rng));
        let mut writer = TreeWriter::new(
            derive_keys(0),
            owner_secret,
            upload_secret,
            &self.manifest,
            &BTreeSet::new(),
        );
        for (path, content) in files {
            writer.start_entry(
                path.clone(),
                EntryKind::File(content.len() as u64),
                &Attributes::default(),
            );
            content
                .chunks(rng.random_range(1000..600_000))
                .for_each(|bytes| writer.add_bytes(bytes));
        }
        let tree = writer.finish_tree(true, 0).unwrap();
        self.written_bytes = encode(&tree.root).len();
        for chunk in writer.take_new_chunks() {
            self.written_bytes += chunk.content.len();
            assert!(self.chunks.insert(chunk.record_id, chunk.content.to_vec()).is_none());
        }
        let needed = tree.manifest.list_chunks(None);
        self.chunks.retain(|record_id, _| needed.contains_key(record_id));
        self.manifest = self.read_manifest(&tree.root, None).unwrap();
        assert!(self.manifest.list_chunks(None).keys().eq(needed.keys()));
        tree.root
    }

    fn get_stored(&self, manifest: &Manifest, blob: &Blob) -> Vec<u8> {
        let get_pack = |index: u32| &self.chunks[&manifest.packs[index as usize].get_id()];
        blob.pack_index.map_or(&manifest.inline_bytes, get_pack)[blob.get_range()].to_vec()
    }

    fn read_manifest(
        &self,
        root: &TreeRoot,
        subtree: Option<&str>,
    ) -> Result<Manifest, VaultError> {
        let mut reader = TreeReader::new(root, subtree)?;
        while let Some(blobs) = reader.start_level()? {
            for blob in blobs {
                reader.add_sealed_node(&blob, self.get_stored(&reader.manifest, &blob))?;
            }
        }
        reader.finish_manifest()
    }

    fn read_files(&self, root: &TreeRoot, subtree: Option<&str>) -> Files {
        let manifest = &self.read_manifest(root, subtree).unwrap();
        let read_blob = |blob: &Blob| blob.open_content(self.get_stored(manifest, blob)).unwrap();
        let read_file = |blobs: &[Blob]| Vec::from_iter(blobs.iter().map(read_blob)).concat();
        manifest.entries.iter().map(|entry| (entry.path.clone(), read_file(&entry.blobs))).collect()
    }

    fn count_stored_bytes(&self) -> usize {
        self.chunks.values().map(Vec::len).sum()
    }
}

/// Returns 4,000 small files, with paths whose order differs by bytes and by components, and a large one.
fn generate_files(rng: &mut ChaCha8Rng) -> Files {
    let mut files = Files::from([("d/video".to_owned(), generate_bytes(rng, 12_000_000))]);
    for index in 0..4000 {
        let directory = ["a", "a.b", "a-b/c", "a/b", "d"][index % 5];
        files.insert(format!("{directory}/{index:040}"), generate_bytes(rng, index % 700));
    }
    files
}

#[test]
fn every_version_and_subtree_reads_back_and_an_edit_costs_little() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(1), Store::default());
    let mut files = generate_files(rng);
    assert!(store.save_files(&files, rng).height >= 2);
    for step in 0..24 {
        let path = if step % 3 == 0 {
            "d/video".to_owned()
        } else {
            files.keys().choose(rng).unwrap().clone()
        };
        let mut content = files.remove(&path).unwrap();
        match step % 4 {
            1 if path != "d/video" => drop(files.insert(format!("a/renamed-{step}"), content)),
            2 if path != "d/video" => {}
            _ => {
                content.insert(rng.random_range(0..=content.len()), 7);
                files.insert(path.clone(), content);
            }
        }
        let root = store.save_files(&files, rng);
        assert!(store.written_bytes < 200_000, "step {step} wrote {} bytes", store.written_bytes);
        for subtree in [None, Some("a"), Some("a-b"), Some(&path), Some("absent")] {
            let mut expected = files.clone();
            expected
                .retain(|path, _| subtree.is_none_or(|it| compare_with_subtree(path, it).is_eq()));
            assert!(store.read_files(&root, subtree) == expected, "step {step}, {subtree:?}");
        }
        assert!(
            store
                .read_manifest(&root, files.keys().next().map(String::as_str))
                .unwrap()
                .nodes
                .len()
                <= 3
        );
    }
}

#[test]
fn packs_that_are_mostly_unused_are_replaced_by_the_next_save() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(2), Store::default());
    let mut files =
        Files::from_iter((0..400).map(|it| (format!("{it:03}"), generate_bytes(rng, 10_000))));
    store.save_files(&files, rng);
    files.retain(|path, _| path.ends_with('0'));
    store.save_files(&files, rng);
    assert!(store.count_stored_bytes() > 3_000_000);
    let root = store.save_files(&files, rng);
    assert!(store.count_stored_bytes() < 2 * 410_000 && store.read_files(&root, None) == files);
    store.save_files(&files, rng);
    assert!(store.written_bytes < 10_000);
}

#[test]
fn two_records_share_no_boundary_or_key_and_repeated_data_is_stored_once() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(3), Store::default());
    let content = generate_bytes(rng, 300_000);
    let [first, second] = [0, 1].map(derive_keys);
    assert_ne!(first.find_boundary(&content), second.find_boundary(&content));
    assert_ne!(
        first.derive_blob_key(b"a").expose_bytes(),
        second.derive_blob_key(b"a").expose_bytes()
    );
    let files = Files::from([
        ("a".into(), content.clone()),
        ("b".into(), content),
        ("c".into(), vec![0; 20 << 20]),
    ]);
    let root = store.save_files(&files, rng);
    assert!(store.count_stored_bytes() < 400_000 && store.read_files(&root, None) == files);
}

#[test]
fn tree_that_exceeds_what_its_root_declares_is_rejected() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(4), Store::default());
    let files =
        Files::from_iter((0..300).map(|it| (format!("{it:03}"), generate_bytes(rng, 1000))));
    let root = store.save_files(&files, rng);
    let changes: [fn(&mut TreeRoot); 8] = [
        |root| root.size_bytes -= 1,
        |root| root.entry_count -= 1,
        |root| root.pack_bytes -= 1,
        |root| root.height += 1,
        |root| root.is_directory = false,
        |root| root.node.items.push(root.node.items[0].clone()),
        |root| root.node.items[0].as_blob_mut().unwrap().offset = u32::MAX,
        |root| root.node.items[0] = Item::Data(root.node.items[0].as_blob_mut().unwrap().clone()),
    ];
    for (change_index, change_root) in changes.into_iter().enumerate() {
        let mut invalid = root.clone();
        change_root(&mut invalid);
        let result = store.read_manifest(&invalid, None);
        assert!(matches!(result, Err(VaultError::UnexpectedRecord)), "change {change_index}");
    }
}

#[test]
fn largest_root_fits_in_a_record() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(5), Store::default());
    let files = generate_files(rng);
    let mut root = store.save_files(&files, rng);
    let inline_bytes = MAX_INLINE_FILE_BYTES + usize::from(MAX_HEIGHT) * MAX_INLINE_NODE_BYTES;
    root.inline_bytes = vec![0; inline_bytes].into();
    // `CHUNK_BYTES` is far above the length of any top node.
    assert!(Root::Tree(root).to_content(false).len() + CHUNK_BYTES < MAX_CONTENT_BYTES);
}

/// The root holds the record ID and the digest of each pack, so its hash covers the whole format.
#[test]
fn stored_format_matches_snapshot() {
    let (rng, mut store) = (&mut ChaCha8Rng::seed_from_u64(6), Store::default());
    let files = generate_files(rng);
    let content = Root::Tree(store.save_files(&files, rng)).to_content(false);
    assert_eq!(
        format!("{:?}", hash_value("snapshot", &content)),
        "d97454abd7fdb16cb58c36f1528091dea64a8cc6e45f2c628a34ee99c79bc838"
    );
}
