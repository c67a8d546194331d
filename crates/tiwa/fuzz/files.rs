//! A peer's databases, key files and configuration.

use std::{fs, path::Path, rc::Rc};

use rand::{SeedableRng, rngs::StdRng};
use tiwa_crypto::{hash::Digest, keys::RecordId, vss::MemberIndex};
use tiwa_peer::PeerConfig;
use tiwa_protocol::{
    placement::ShardId,
    register::{PieceKey, PieceStore, RecordKey, RecordStore, Version},
    token::{CounterKey, IssuerLedger},
};
use tiwa_storage::{DirectoryLog, DiskLedger, DiskStore};

use crate::{case::Case, fixture::*};

const VALUE: &[u8] = b"value";

pub fn build_cases() -> Vec<Case> {
    let [store, log, ledger, peer] = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let mut cases = build_store_cases(store.path());
    let append_record =
        |path: &Path| DirectoryLog::open(path).ok()?.0.write_records(&[(0, VALUE.into())]).ok();
    append_record(log.path());
    cases.extend(build_file_cases(log.path(), &["log.sqlite"], append_record));
    let update_counter = |path: &Path| {
        let mut ledger = DiskLedger::open(path).ok()?;
        let key = CounterKey { scope: Digest::default(), hash: Digest::default() };
        ledger.get_counter(&key).ok()?;
        ledger.set_counters(&[(key, 1)].into()).ok()
    };
    update_counter(ledger.path());
    cases.extend(build_file_cases(ledger.path(), &["ledger-v1.sqlite"], update_counter));
    let config = PeerConfig {
        max_disk: Some(bytesize::ByteSize::gb(50)),
        ..PeerConfig::new(create_address())
    };
    config.create(&peer.path().join("peer.toml"), &create_secret()).unwrap();
    cases.extend(build_file_cases(peer.path(), &["peer.toml"], |path| {
        PeerConfig::load(&path.join("peer.toml")).ok()
    }));
    cases.extend(build_file_cases(peer.path(), &["peer.seed"], move |path| {
        config.clone().resolve_paths(&path.join("peer.toml")).read_identity_key().ok()
    }));
    cases
}

/// Returns a case for each of `file_names`, which calls `read_directory` on a temporary copy of
/// `source` with that file replaced.
pub fn build_file_cases<T>(
    source: &Path,
    file_names: &[&'static str],
    read_directory: impl Fn(&Path) -> Option<T> + 'static,
) -> Vec<Case> {
    let entries = fs::read_dir(source).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.path().is_file());
    let files: Vec<_> =
        entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect();
    let run = Rc::new(move |replaced_name: &str, replacement: &[u8]| {
        let parent = tempfile::tempdir().unwrap();
        let copy = parent.path().join("copy");
        fs::create_dir(&copy).unwrap();
        for (name, bytes) in &files {
            fs::write(copy.join(name), if name == replaced_name { replacement } else { bytes })
                .unwrap();
        }
        read_directory(&copy).map(drop)
    });
    let build_case = |&name: &&'static str| {
        let run = run.clone();
        Case::new(name, fs::read(source.join(name)).unwrap(), move |bytes| run(name, bytes))
    };
    file_names.iter().map(build_case).collect()
}

/// A store that opens returns each saved value or an error, and never its absence.
fn build_store_cases(directory: &Path) -> Vec<Case> {
    let (record_id, version) = (RecordId::from_bytes([1; 32]), Version { counter: 1, random: 2 });
    let record_key =
        RecordKey { configuration: FIXTURE.genesis.get_configuration(ShardId(0)).id, record_id };
    let piece_key =
        PieceKey { record_id, version, member_index: MemberIndex::ALL[0], stripe_index: 0 };
    let write_values = move |store: &mut DiskStore| {
        store.put_record(&record_key, VALUE);
        store.put_piece(&piece_key, VALUE);
        store.sync().ok()
    };
    let check_store = move |path: &Path| {
        if let Ok(mut store) = DiskStore::open(path) {
            for value in
                [store.get_record(&record_key), store.get_piece(&piece_key)].into_iter().flatten()
            {
                assert_eq!(value.as_deref(), Some(VALUE));
            }
        }
        let (mut store, _) = DiskStore::open_or_recover(path).ok()?;
        write_values(&mut store)?;
        store.erase_configuration(record_key.configuration).ok()
    };
    drop(DiskStore::open(directory).unwrap());
    let mut store = DiskStore::open_with_rng(directory, StdRng::seed_from_u64(0)).unwrap();
    write_values(&mut store);
    let mut cases = build_file_cases(directory, &["store.sqlite-wal"], check_store);
    drop(store);
    cases.extend(build_file_cases(
        directory,
        &["store.sqlite", "configuration-keys", "last-commit"],
        check_store,
    ));
    cases
}
