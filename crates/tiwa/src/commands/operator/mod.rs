//! `tiwa peer` for volunteers, and `tiwa group` and `tiwa network` for partner groups.

mod admission;
mod capacity;
mod codes;
mod founding;
pub mod group;
mod group_state;
mod health;
pub mod monitor;
pub mod network;
pub mod peer;
mod peer_service;
mod peer_setup;
mod proposal;
mod recovery;
mod status;
mod tokens;

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
pub use group_state::GroupLocation;
use tiwa_peer::{TrafficEstimate, read_network_file};
use tiwa_protocol::directory::{Directory, Group, GroupId, LinkRate, PeerClass};
use tiwa_protocol::overlay::{MIN_CORE_MULTIPLE, PACKET_BYTES};
use tokio::time::Instant;
use unicode_normalization::UnicodeNormalization;

use super::output::escape_controls;
use crate::{directory_client::DirectoryClient, documents};

#[derive(clap::Args)]
pub struct NetworkLocation {
    /// The network's network.toml
    #[arg(long = "network", value_name = "FILE", default_value = "network.toml", global = true)]
    network_path: PathBuf,
}

impl NetworkLocation {
    async fn fetch_peer_directory(&self) -> Result<Directory> {
        let network = read_network_file(&self.network_path)?;
        DirectoryClient::default().fetch_peer_directory(&network).await
    }

    async fn fetch_directory(&self) -> Result<Directory> {
        DirectoryClient::default().fetch_directory(&read_network_file(&self.network_path)?).await
    }
}

fn compute_deadline(timeout_s: u32) -> Instant {
    Instant::now() + Duration::from_secs(timeout_s.into())
}

/// Iterates over the groups that are not expelled.
fn iter_current_groups(directory: &Directory) -> impl Iterator<Item = (GroupId, &Group)> {
    (0..).map(GroupId).zip(directory.groups()).filter(|(_, group)| group.quota > 0)
}

/// Group names are equal if they differ only in letter case, spacing and Unicode normal form.
fn normalize_group_name(name: &str) -> String {
    name.nfkc()
        .filter(|character| !character.is_whitespace())
        .flat_map(char::to_lowercase)
        .collect()
}

fn find_group<'a>(directory: &'a Directory, name: &str) -> Result<(GroupId, &'a Group)> {
    iter_current_groups(directory)
        .find(|(_, group)| normalize_group_name(&group.name) == normalize_group_name(name))
        .with_context(|| format!("no group is named {name:?}; `tiwa network status` lists them"))
}

/// Every peer must reach every other, and a peer with only one IP version cannot reach the other.
fn check_ip_version(address: SocketAddr, others: impl Iterator<Item = SocketAddr>) -> Result<()> {
    let (same, different): (Vec<_>, Vec<_>) =
        others.partition(|other| other.is_ipv4() == address.is_ipv4());
    let expected_version = if address.is_ipv4() { 6 } else { 4 };
    ensure!(
        same.len() >= different.len(),
        "the network's peers use IPv{expected_version}, and not all of them can reach {address}; advertise an IPv{expected_version} address"
    );
    Ok(())
}

fn iter_peer_addresses(directory: &Directory) -> impl Iterator<Item = SocketAddr> {
    directory.iter_unremoved_peers().map(|(_, peer)| peer.address)
}

/// Returns the unit of operators' commands: what the relays of the smallest network send at least.
fn compute_megabits_per_s(link_rate: LinkRate) -> f64 {
    (MIN_CORE_MULTIPLE * PACKET_BYTES) as f64 * f64::from(link_rate.cells_per_s()) * 8e-6
}

/// Rounds a peer's rate in Mbit/s up to one of the directory's steps.
fn parse_link_rate(text: &str) -> Result<LinkRate, String> {
    let highest = LinkRate::select_step(u32::MAX);
    let max_rate = compute_megabits_per_s(highest);
    let rate: f64 = (text.trim().parse().ok().filter(|rate| (1.0..=max_rate).contains(rate)))
        .ok_or(format!("expected a number of Mbit/s from 1 to {max_rate:.1}, without a unit"))?;
    Ok(LinkRate::select_step((rate / max_rate * f64::from(highest.cells_per_s())) as u32))
}

/// Names a level in the commands' unit, with what it costs a leaf and a relay of `directory`.
fn describe_link_rate(directory: &Directory, level: LinkRate) -> String {
    let estimate = TrafficEstimate::new(directory);
    let [leaf, relay] = [PeerClass::Leaf, PeerClass::Relay].map(|class| {
        let estimate = estimate.with_class(class);
        let megabits_per_s = estimate.compute_sent_bytes_per_s(level) as f64 * 8e-6;
        let monthly_traffic = estimate.compute_monthly_traffic(level);
        format!("{megabits_per_s:.1} Mbit/s ({} a month)", monthly_traffic.display().si())
    });
    format!("{:.1}; a leaf sends {leaf}, a relay {relay}", compute_megabits_per_s(level))
}

/// Aligns the columns, and escapes control characters in the cells.
fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| escape_controls(&cell, &[])));
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_must_have_the_ip_version_of_most_others() {
        let [ipv4, ipv6] =
            ["192.0.2.1:8443", "[2001:db8::1]:8443"].map(|text| text.parse().unwrap());
        assert!(check_ip_version(ipv6, [ipv4, ipv4, ipv6].into_iter()).is_err());
        assert!(check_ip_version(ipv4, [ipv4, ipv4, ipv6].into_iter()).is_ok());
        assert!(check_ip_version(ipv6, [].into_iter()).is_ok());
    }

    #[test]
    fn printed_link_rate_parses_to_the_same_step() {
        for step in (0..1000).map(LinkRate::select_step) {
            assert_eq!(parse_link_rate(&format!("{:.1}", compute_megabits_per_s(step))), Ok(step));
        }
        assert!(["NaN", "0", "7,7", "1000"].iter().all(|text| parse_link_rate(text).is_err()));
    }
}
