//! The commented text of a new `peer.toml`.

use bytesize::ByteSize;
use serde::Serialize;

use crate::PeerConfig;

pub(crate) fn format_setting(key: &str, value: impl Serialize) -> String {
    let value = toml::Value::try_from(value).expect("every setting has a TOML representation");
    format!("{key} = {value}\n")
}

/// Writes an unset value as a comment with `example`.
fn format_optional(key: &str, value: Option<impl Serialize>, example: impl Serialize) -> String {
    match value {
        Some(value) => format_setting(key, value),
        None => format!("# {}", format_setting(key, example)),
    }
}

/// Unlike the library's formats, this one does not round.
fn format_exact_size(ByteSize(byte_count): ByteSize) -> String {
    let units =
        [("TB", bytesize::TB), ("GB", bytesize::GB), ("GiB", bytesize::GIB), ("MB", bytesize::MB)];
    let unit = units.into_iter().find(|&(_, unit_bytes)| byte_count.is_multiple_of(unit_bytes));
    let (symbol, unit_bytes) = unit.unwrap_or(("B", 1));
    format!("{} {symbol}", byte_count / unit_bytes)
}

pub(crate) fn format_config(config: &PeerConfig) -> String {
    let [max_disk, max_monthly_traffic] =
        [config.max_disk, config.max_monthly_traffic].map(|cap| cap.map(format_exact_size));
    let settings = [
        (
            "The local address on which the peer accepts TCP and UDP.",
            format_setting("listen_address", config.listen_address),
        ),
        (
            "The public address to which other peers connect, if it is not listen_address:\n\
             # IP:PORT, HOST:PORT, or auto:PORT for the IP address that the authorities see.",
            format_optional(
                "advertised_address",
                config.advertised_address.as_ref(),
                "203.0.113.7:8443",
            ),
        ),
        (
            "The most disk space for data_dir. The peer refuses new records well before that.",
            format_optional("max_disk", max_disk, "50 GB"),
        ),
        (
            "The most traffic in any 31 days, sent plus received, with cover and repair.\n\
             # Shortly before it is used up, the peer hands off its seats and stops.",
            format_optional("max_monthly_traffic", max_monthly_traffic, "20 TB"),
        ),
        (
            "The most Mbit/s in each direction, with cover and repair, as a number.\n\
             # If the network's highest link rate needs more, the peer hands off its seats and stops.",
            format_optional("max_bandwidth_mbit_s", config.max_bandwidth_mbit_s, 250),
        ),
        (
            "The highest rate at which the peer fetches data for repair.",
            format_setting("repair_bytes_per_s", config.repair_bytes_per_s),
        ),
        (
            "Serves Prometheus metrics at /metrics, without authentication.",
            format_optional("metrics_address", config.metrics_address, "127.0.0.1:9464"),
        ),
        (
            "\"warn\", \"info\" or \"debug\". No level records a client, a record or a request.",
            format_setting("log_level", config.log_level),
        ),
        (
            "The network's genesis and bootstrap addresses.",
            format_setting("network_file", config.network_file.to_string_lossy()),
        ),
        (
            "The peer's private key. Never send it to anyone.",
            format_setting("seed_file", config.seed_file.to_string_lossy()),
        ),
        (
            "Shares and fragments. Exclude it from backups, which would keep erased shares.",
            format_setting("data_dir", config.data_dir.to_string_lossy()),
        ),
        (
            "`tiwa peer setup` or `join` adds the group's permission here. A founder needs none.",
            (config.credential.map(|value| format_setting("credential", value)))
                .or(config.join_ticket.map(|value| format_setting("join_ticket", value)))
                .unwrap_or_default(),
        ),
    ];
    let header = "# A Tiwa peer. Changes apply at its next start.\n\
                  # Relative paths start at this file's directory.\n";
    header.to_owned() + &settings.map(|(comment, line)| format!("\n# {comment}\n{line}")).concat()
}
