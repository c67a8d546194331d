//! The file in which a peer of a traced run logs its circuits, and the joining of all peers' files.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::{Mutex, OnceLock},
    time::UNIX_EPOCH,
};

use serde::{Deserialize, Serialize};
use tiwa_crypto::{
    encoding::{decode, encode},
    keys::RecordId,
};
use tiwa_protocol::{
    overlay::{CircuitEvent, CircuitId, CircuitObserver},
    register::Request,
};

use super::trace::{Circuit, Hop};

/// A killed peer loses at most this much, which is under a second of events.
const BUFFER_BYTES: usize = 2048;

static LOG: OnceLock<Mutex<BufWriter<File>>> = OnceLock::new();

/// A peer index, and a circuit's ID on the link on which it reaches that peer.
type HopKey = (usize, [u8; 4]);

#[derive(Serialize, Deserialize)]
enum LoggedEvent {
    Opened { is_entry: bool, cell_count: usize, next_hop: Option<HopKey> },
    Delivered(RecordId),
    Answered { cell_count: usize },
    Returned,
    ReturnedEarly,
}

/// The events of one circuit at one peer.
#[derive(Default)]
struct LoggedHop {
    opened_us: i64,
    next_hop: Option<HopKey>,
    record_id: Option<RecordId>,
    /// The time and the reply's cell count.
    answer: Option<(i64, usize)>,
    returned_us: Option<i64>,
    early_us: Option<i64>,
}

pub fn get_unix_time_us() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// The log is beside the peer's directory, which a departure deletes.
fn get_log_path(config_path: &Path) -> PathBuf {
    config_path.parent().unwrap_or(config_path).with_extension("circuits")
}

/// Makes the lab's peer with `config_path` log its circuits when it starts.
pub fn create_circuit_log(config_path: &Path) -> io::Result<()> {
    File::create(get_log_path(config_path)).map(drop)
}

/// Returns the observer for this process. It logs nothing unless the run is traced.
pub fn open_circuit_log(config_path: &Path) -> CircuitObserver {
    let Ok(file) = File::options().append(true).open(get_log_path(config_path)) else {
        return |_, _| {};
    };
    LOG.get_or_init(|| Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, file)));
    log_event
}

fn log_event(circuit_id: CircuitId, event: CircuitEvent) {
    let event = match event {
        CircuitEvent::Opened { is_entry, cell_count, next_hop } => {
            let next_hop = next_hop.map(|(peer_id, next_id)| (peer_id.0 as usize, next_id.0));
            LoggedEvent::Opened { is_entry, cell_count, next_hop }
        }
        CircuitEvent::Delivered(message) => {
            match decode::<Request>(message).map(|request| request.record_id()) {
                Ok(Some(record_id)) => LoggedEvent::Delivered(record_id),
                _ => return,
            }
        }
        CircuitEvent::Answered { cell_count } => LoggedEvent::Answered { cell_count },
        CircuitEvent::Returned => LoggedEvent::Returned,
        CircuitEvent::ReturnedEarly => LoggedEvent::ReturnedEarly,
    };
    let mut log = LOG.wait().lock().expect("only the overlay thread logs");
    log.write_all(&encode(&(get_unix_time_us(), circuit_id.0, event)))
        .expect("cannot write the circuit log");
}

/// Returns each answered circuit with its record, or `None` for cover. `config_paths` is in order of
/// peer index, and times count from the Unix time `origin_us`.
pub fn read_circuit_logs(
    config_paths: &[PathBuf],
    origin_us: i64,
) -> io::Result<Vec<(Option<RecordId>, Circuit)>> {
    let (mut hops, mut entries) = (HashMap::<HopKey, LoggedHop>::new(), Vec::new());
    for (peer, config_path) in config_paths.iter().enumerate() {
        let bytes = fs::read(get_log_path(config_path))?;
        let mut unread = &bytes[..];
        while let Ok(((unix_time_us, circuit_id, event), remainder)) =
            postcard::take_from_bytes::<(i64, _, _)>(unread)
        {
            unread = remainder;
            let (key, time_us) = ((peer, circuit_id), unix_time_us.saturating_sub(origin_us));
            let hop = hops.entry(key).or_default();
            match event {
                LoggedEvent::Opened { is_entry, cell_count, next_hop } => {
                    *hop = LoggedHop { opened_us: time_us, next_hop, ..LoggedHop::default() };
                    entries.extend(is_entry.then_some((key, cell_count)));
                }
                LoggedEvent::Delivered(record_id) => hop.record_id = Some(record_id),
                LoggedEvent::Answered { cell_count } => hop.answer = Some((time_us, cell_count)),
                LoggedEvent::Returned => hop.returned_us = Some(time_us),
                LoggedEvent::ReturnedEarly => hop.early_us = Some(time_us),
            }
        }
    }
    Ok(entries.into_iter().filter_map(|(key, count)| join_hops(&hops, key, count)).collect())
}

/// Returns `None` for an unanswered circuit, and one whose ID a later circuit reused.
fn join_hops(
    logged_hops: &HashMap<HopKey, LoggedHop>,
    mut key: HopKey,
    request_cell_count: usize,
) -> Option<(Option<RecordId>, Circuit)> {
    let (returned_us, mut hops) = (logged_hops[&key].returned_us?, Vec::new());
    let early_us = logged_hops[&key].early_us;
    // Reused IDs or a damaged log can form a cycle.
    while hops.len() < logged_hops.len() {
        let hop = logged_hops.get(&key)?;
        let (answered_us, reply_cell_count) =
            hop.answer.filter(|answer| answer.0 <= returned_us)?;
        hops.push(Hop { peer: key.0, opened_us: hop.opened_us, answered_us });
        let Some(next_key) = hop.next_hop else {
            let circuit =
                Circuit { hops, returned_us, early_us, request_cell_count, reply_cell_count };
            return Some((hop.record_id, circuit));
        };
        key = next_key;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_with_a_cycle_and_extreme_times_has_no_circuit() {
        let directory = tempfile::tempdir().unwrap();
        let config_path = directory.path().join("peer/peer.toml");
        let events = [
            LoggedEvent::Opened { is_entry: true, cell_count: 1, next_hop: Some((0, [0; 4])) },
            LoggedEvent::Answered { cell_count: 1 },
            LoggedEvent::Returned,
        ];
        let bytes = encode(&events.map(|event| (i64::MIN, [0u8; 4], event)));
        fs::write(get_log_path(&config_path), bytes).unwrap();
        assert!(read_circuit_logs(&[config_path], 1).unwrap().is_empty());
    }
}
