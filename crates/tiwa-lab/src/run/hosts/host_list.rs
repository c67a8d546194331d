//! The hosts file, and the placement of the founding peers on its hosts.

use std::net::{IpAddr, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tiwa::cluster::PEER_COUNT_RANGE;

use crate::run::classes::count_guards;

const LINE_FORMAT: &str =
    "NAME PEER_COUNT [no-users] [no-guards] [designated | volunteers] [cores=COUNT]";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub address: IpAddr,
    pub peer_count: usize,
    pub has_users: bool,
    /// A host without guards is the first to get each further relay.
    pub has_guards: bool,
    pub kind: HostKind,
    /// Confines all the host's peers to this many cores.
    pub core_count: Option<usize>,
}

/// Which peers a host runs, in the order in which hosts get the designated ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HostKind {
    Designated,
    Mixed,
    Volunteers,
}

pub fn parse_hosts(text: &str) -> Result<Vec<Host>> {
    let mut hosts = Vec::<Host>::new();
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let fields: Vec<_> =
            line.split_whitespace().take_while(|field| !field.starts_with('#')).collect();
        if fields.is_empty() {
            continue;
        }
        let host = parse_host(&fields).with_context(|| format!("line {line_number}"))?;
        ensure!(
            hosts.iter().all(|other| other.address != host.address),
            "line {line_number}: an earlier host also has the address {}",
            host.address
        );
        hosts.push(host);
    }
    Ok(hosts)
}

fn parse_host(fields: &[&str]) -> Result<Host> {
    let [name, count, flags @ ..] = fields else { bail!("expected {LINE_FORMAT}") };
    let parse_count = |text: &str, field_name: &str| {
        let count = text.parse().ok().filter(|&count| count > 0);
        count.with_context(|| format!("{field_name} must be a positive integer"))
    };
    let (mut has_users, mut kind, mut core_count) = (true, HostKind::Mixed, None);
    let mut has_guards = true;
    for flag in flags.iter().map(|flag| flag.to_ascii_lowercase()) {
        match (flag.as_str(), flag.strip_prefix("cores=")) {
            ("no-users", _) => has_users = false,
            ("no-guards", _) => has_guards = false,
            ("designated", _) if kind == HostKind::Mixed => kind = HostKind::Designated,
            ("volunteers", _) if kind == HostKind::Mixed => kind = HostKind::Volunteers,
            (_, Some(count)) => core_count = Some(parse_count(count, "the COUNT of cores=")?),
            _ => bail!("expected {LINE_FORMAT}, but found {flag:?}"),
        }
    }
    let peer_count = parse_count(count, "PEER_COUNT")?;
    let address = ((*name, 0).to_socket_addrs().ok().and_then(|mut addresses| addresses.next()))
        .with_context(|| format!("cannot resolve {name:?}"))?
        .ip();
    Ok(Host { address, peer_count, has_users, has_guards, kind, core_count })
}

/// Fails unless `hosts` can run a workload.
pub fn count_peers(hosts: &[Host]) -> Result<usize> {
    let peer_count = hosts.iter().map(|host| host.peer_count).fold(0, usize::saturating_add);
    let (min, max) = PEER_COUNT_RANGE.into_inner();
    ensure!(
        PEER_COUNT_RANGE.contains(&peer_count),
        "the hosts have {peer_count} peers, but must have {min} to {max}"
    );
    ensure!(hosts.iter().any(|host| host.has_users), "at least one host must have users");
    Ok(peer_count)
}

/// Fails unless `hosts` can run `designated_count` designated peers, the guards among them.
pub fn check_designated_count(hosts: &[Host], designated_count: usize) -> Result<()> {
    let guard_count = count_guards(hosts.iter().map(|host| host.peer_count).sum());
    let eligible_hosts = hosts.iter().filter(|host| host.kind != HostKind::Volunteers);
    let guard_hosts = eligible_hosts.clone().filter(|host| host.has_guards);
    let guard_capacity: usize = guard_hosts.map(|host| host.peer_count).sum();
    ensure!(
        guard_capacity >= guard_count,
        "the network needs {guard_count} guards, but the hosts that are marked neither as \
         volunteers nor as no-guards have {guard_capacity} peers"
    );
    let eligible_count: usize = eligible_hosts.map(|host| host.peer_count).sum();
    ensure!(
        eligible_count >= designated_count,
        "the network needs {designated_count} designated peers, but the hosts that are not marked \
         as volunteers have {eligible_count} peers"
    );
    Ok(())
}

/// Returns each founding peer's host index and its index on that host, by peer ID. The first
/// `designated_count` are designated, and start with the guards. Hosts of one kind take turns, which
/// spreads every role.
pub fn locate_peers(hosts: &[Host], designated_count: usize) -> Vec<(usize, usize)> {
    let mut locations: Vec<_> = (hosts.iter().enumerate())
        .flat_map(|(host_index, host)| (0..host.peer_count).map(move |index| (host_index, index)))
        .collect();
    let guard_count = count_guards(locations.len());
    locations.sort_by_key(|&(host_index, index)| {
        (!hosts[host_index].has_guards, hosts[host_index].kind, index)
    });
    let mut guard_counts = vec![0; hosts.len()];
    locations[..guard_count].iter().for_each(|&(host_index, _)| guard_counts[host_index] += 1);
    locations[guard_count..].sort_by_key(|&(host_index, index)| {
        let host_guard_count = guard_counts[host_index];
        (hosts[host_index].kind, index - host_guard_count, host_guard_count, host_index)
    });
    locations[designated_count..].sort_by_key(|&(host_index, index)| (index, host_index));
    locations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_hosts_file_equals_the_clean_one() {
        let hosts =
            parse_hosts("\u{feff}# two\r\n 192.0.2.1\t8 # first\r\n\r\n192.0.2.2 4 No-Users\r\n");
        assert_eq!(hosts.unwrap(), parse_hosts("192.0.2.1 8\n192.0.2.2 4 no-users").unwrap());
    }

    #[test]
    fn invalid_hosts_file_names_the_cause() {
        for (text, expected) in [
            ("192.0.2.1", "line 1: expected NAME"),
            ("192.0.2.1 8\n192.0.2.2 0", "line 2: PEER_COUNT"),
            ("192.0.2.1 8\n192.0.2.1 8", "also has the address"),
            ("192.0.2.1 8", "have 8 peers"),
            ("192.0.2.1 16 no-users", "must have users"),
            ("192.0.2.1 16 cores=0", "COUNT of cores="),
            ("192.0.2.1 16 designated volunteers", "but found \"volunteers\""),
            ("192.0.2.1 2\n192.0.2.2 14 no-guards", "needs 3 guards"),
            ("192.0.2.1 12\n192.0.2.2 4 volunteers", "needs 13 designated peers"),
        ] {
            let check_hosts =
                |hosts: Vec<_>| count_peers(&hosts).and(check_designated_count(&hosts, 13));
            let error = parse_hosts(text).and_then(check_hosts).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    #[test]
    fn designated_hosts_fill_first_and_volunteers_get_no_designated_peer() {
        let text = "192.0.2.1 2 volunteers cores=2\n192.0.2.2 2\n192.0.2.3 2 designated";
        let hosts = parse_hosts(text).unwrap();
        assert_eq!(hosts[0].core_count, Some(2));
        assert_eq!(locate_peers(&hosts, 3), [(2, 0), (2, 1), (1, 0), (0, 0), (0, 1), (1, 1)]);
    }

    #[test]
    fn host_without_guards_gets_each_further_relay_first() {
        let hosts = parse_hosts("192.0.2.1 8\n192.0.2.2 8\n192.0.2.3 8 no-guards").unwrap();
        let locations = locate_peers(&hosts, 7);
        let indexes: Vec<_> = locations[..7].iter().map(|&(host_index, _)| host_index).collect();
        assert_eq!(indexes, [0, 1, 0, 2, 1, 0, 2]);
    }
}
