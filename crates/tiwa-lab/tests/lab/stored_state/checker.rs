//! Searches stopped peers' files, file times and decrypted rows for what P3 forbids.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use tiwa_client::Secret;
use tiwa_crypto::vss::{MemberIndex, Polynomial, Share, VerifiedShare};
use tiwa_peer::PeerConfig;
use tiwa_protocol::register::{Proposal, RecordKey, RecordStore};
use tiwa_storage::DiskStore;
use walkdir::WalkDir;

/// The log messages that no request causes. Any other line would date a request.
const INDEPENDENT_LOG_MESSAGES: [&str; 4] =
    ["membership changed", "cannot open link", "link closed", "activation not submitted"];
/// Two records have a common value if they share this many bytes, of which 12 differ.
const COMMON_VALUE_BYTES: usize = 16;

/// The kind of each leak, and where it is.
pub type Leaks = BTreeSet<(&'static str, String)>;

#[derive(Default)]
pub struct Secrets {
    /// Each with the kind of leak that it would be.
    pub values: Vec<(&'static str, Vec<u8>)>,
    /// The latest version of each named record.
    pub proposals: Vec<Proposal>,
    /// The Unix times between which all requests were sent.
    pub request_times: Range<Duration>,
}

/// Everything that whoever seizes a peer has.
pub struct PeerState {
    files: Vec<StoredFile>,
    /// Decrypted with the peer's own keys.
    pub rows: BTreeMap<RecordKey, Vec<u8>>,
}

struct StoredFile {
    path: PathBuf,
    /// Without its blocks of zeros.
    content: Vec<u8>,
    /// Of birth, access, modification and status change.
    times: Vec<Duration>,
}

impl PeerState {
    pub fn load(config_path: &Path) -> Self {
        let entries = WalkDir::new(config_path.parent().unwrap()).into_iter().map(Result::unwrap);
        // The peer never writes its configuration, whose comments name 127.0.0.1.
        let files = entries.filter(|entry| entry.path() != config_path).map(|entry| {
            let metadata = entry.metadata().unwrap();
            let times = [metadata.created(), metadata.accessed(), metadata.modified()].into_iter();
            let times = times.flatten().map(|time| time.duration_since(UNIX_EPOCH).unwrap());
            let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
            let content = if metadata.is_file() { fs::read(entry.path()).unwrap() } else { vec![] };
            let blocks: Vec<_> = content.chunks(512).filter(|&block| block != [0; 512]).collect();
            let (content, times) = (blocks.concat(), times.chain([change_time]).collect());
            StoredFile { path: entry.into_path(), content, times }
        });
        let files = files.collect();
        let store_path = PeerConfig::load(config_path).unwrap().get_store_path();
        let mut store = DiskStore::open(&store_path).unwrap();
        let keys = store.list_records().unwrap().into_iter();
        Self {
            files,
            rows: keys.map(|key| (key, store.get_record(&key).unwrap().unwrap())).collect(),
        }
    }

    pub fn has_record(&self, proposal: &Proposal) -> bool {
        self.get_row(proposal).is_some()
    }

    fn get_row(&self, proposal: &Proposal) -> Option<&Vec<u8>> {
        let (configuration, record_id) = (proposal.configuration, proposal.record_id());
        self.rows.get(&RecordKey { configuration, record_id })
    }

    /// Tries every scalar in the record's row as every member's share.
    fn find_shares(&self, proposal: &Proposal) -> BTreeMap<MemberIndex, VerifiedShare> {
        let (mut shares, commitments) = (BTreeMap::new(), proposal.get_commitments().unwrap().1);
        let windows = self.get_row(proposal).into_iter().flat_map(|row| row.windows(32));
        for bytes in windows.filter(|bytes| bytes[31] <= 0x10).collect::<BTreeSet<_>>() {
            let share = Share(Secret::from_bytes(bytes.try_into().unwrap()));
            let verify_share = |index| Some((index, commitments.verify_share(index, &share).ok()?));
            shares.extend(MemberIndex::ALL.into_iter().find_map(verify_share));
        }
        shares
    }
}

/// Returns `s` if the state of `peers` determines it.
pub fn rebuild_secret(peers: &[&PeerState], proposal: &Proposal) -> Option<Secret> {
    let shares: BTreeMap<_, _> = peers.iter().flat_map(|peer| peer.find_shares(proposal)).collect();
    let polynomial = Polynomial::interpolate(shares.values()).ok()?;
    assert_eq!(polynomial.compute_commitments(), proposal.get_commitments()?.1);
    Some(polynomial.to_secret())
}

pub fn find_leaks(peers: &[PeerState], secrets: &Secrets) -> Leaks {
    let (mut leaks, mut values) = (Leaks::new(), secrets.values.clone());
    for proposal in &secrets.proposals {
        let secret = rebuild_secret(&peers.iter().collect::<Vec<_>>(), proposal).unwrap();
        values.push(("whole secret", secret.expose_bytes().into()));
        // With at most one share a peer, no 4 peers have 5.
        let index = peers.iter().position(|peer| peer.find_shares(proposal).len() > 1);
        leaks.extend(index.map(|index| ("several shares", format!("peer {index}"))));
    }
    values
        .extend(values.clone().into_iter().map(|(kind, value)| (kind, hex::encode(value).into())));
    for (index, peer) in peers.iter().enumerate() {
        let files = peer.files.iter().map(|file| (&file.content, format!("{:?}", file.path)));
        let rows = peer.rows.values().map(|row| (row, format!("a row of peer {index}")));
        for (content, location) in files.chain(rows) {
            let found = values.iter().filter(|(_, value)| contains_bytes(content, value));
            leaks.extend(found.map(|&(kind, _)| (kind, location.clone())));
        }
        peer.files.iter().for_each(|file| check_file(file, secrets, &mut leaks));
    }
    check_record_rows(peers, secrets, &mut leaks);
    leaks
}

fn contains_bytes(content: &[u8], value: &[u8]) -> bool {
    content.windows(value.len()).any(|window| window[0] == value[0] && window == value)
}

fn check_file(file: &StoredFile, secrets: &Secrets, leaks: &mut Leaks) {
    if file.times.iter().any(|time| secrets.request_times.contains(time)) {
        leaks.insert(("file time", format!("{:?}", file.path)));
    }
    if file.path.ends_with("peer.log") {
        for line in String::from_utf8_lossy(&file.content).lines() {
            if !INDEPENDENT_LOG_MESSAGES.iter().any(|message| line.contains(message)) {
                leaks.insert(("log line", line.to_owned()));
            }
        }
    }
}

/// Looks for values that two records share, catalog entries included, and for request times.
fn check_record_rows(peers: &[PeerState], secrets: &Secrets, leaks: &mut Leaks) {
    let (mut first_holders, mut dated_records) = (HashMap::new(), BTreeSet::new());
    let rows = peers.iter().flat_map(|peer| &peer.rows);
    // The other rows belong to a whole configuration.
    for (key, row) in rows.filter(|(key, _)| !key.record_id.expose_bytes().starts_with(&[0; 16])) {
        for window in row.windows(COMMON_VALUE_BYTES) {
            if *first_holders.entry(window).or_insert(key.record_id) != key.record_id
                && BTreeSet::from_iter(window).len() >= 12
            {
                leaks.insert(("common value", hex::encode(window)));
            }
        }
        let mut times = (0..row.len()).flat_map(|offset| decode_times(&row[offset..]));
        if times.any(|time| secrets.request_times.contains(&time)) {
            dated_records.insert(key.record_id);
        }
    }
    // By chance, random bytes or the random extension of a check-in give such a time in one record.
    if dated_records.len() > 1 {
        leaks.insert(("timestamp", format!("{} records", dated_records.len())));
    }
}

/// Reads the start of `bytes` as a Unix time in every common encoding and unit.
fn decode_times(bytes: &[u8]) -> impl Iterator<Item = Duration> {
    let numbers = [
        postcard::take_from_bytes(bytes).ok().map(|(number, _)| number),
        bytes.first_chunk().copied().map(u64::from_le_bytes),
        bytes.first_chunk().copied().map(u64::from_be_bytes),
        bytes.first_chunk().copied().map(u32::from_le_bytes).map(u64::from),
        bytes.first_chunk().copied().map(u32::from_be_bytes).map(u64::from),
    ];
    let units: [fn(u64) -> Duration; 4] =
        [Duration::from_secs, Duration::from_millis, Duration::from_micros, Duration::from_nanos];
    numbers.into_iter().flatten().flat_map(move |number| units.map(|to_time| to_time(number)))
}
