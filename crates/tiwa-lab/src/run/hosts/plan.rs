//! The plan file, and what every host derives from it.

use std::{
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rand::{SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tiwa::cluster::{PEER_COUNT_RANGE, generate_network};
use tiwa_client::{Secret, vault::write_private_file};
use tiwa_peer::read_text_file;
use tiwa_protocol::directory::{LinkRate, LocalNetwork};

use crate::{
    run::{
        check_output_paths, command::WORKLOAD_PEER_COUNT, find_storm_skip_reason,
        print_not_applied, select_link_rate,
    },
    workload::Workload,
};

/// The arguments of `tiwa-lab hosts plan`.
#[derive(Debug, clap::Args)]
pub struct PlanOptions {
    /// The workload file, sized for 64 peers.
    #[arg(value_name = "WORKLOAD.json")]
    workload: PathBuf,
    /// One line for each host: NAME PEER_COUNT [no-users].
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to write the plan.
    #[arg(long, value_name = "PLAN.json")]
    output: PathBuf,
    /// Multiplies rates and counts [default: peers / 64].
    #[arg(long, value_name = "X")]
    scale: Option<f64>,
    /// The number of shards [default: 16 a peer].
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// Cells in each frame at the initial and lowest link rate [default: fits the initial load].
    #[arg(long, value_name = "COUNT")]
    cells_per_frame: Option<u16>,
    /// Time between frames at that rate [default: fits the initial load].
    #[arg(long, value_name = "MS")]
    tick_ms: Option<u16>,
    /// Makes that rate the highest too.
    #[arg(long)]
    fixed_link_rate: bool,
    /// Each host's peers listen on consecutive TCP and UDP ports from this one.
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=50_000))]
    first_port: u16,
    /// Time from the start of the peers until the timed part.
    #[arg(long, value_name = "SECONDS", default_value_t = 90)]
    setup_s: u16,
    /// The longest wait for handoffs between the timed part and the final reads.
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    recovery_s: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub address: IpAddr,
    pub peer_count: usize,
    pub has_users: bool,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Determines every key and every preloaded share.
    pub seed: Secret,
    pub hosts: Vec<Host>,
    /// Scaled for the whole network.
    pub workload: Workload,
    pub shard_count: Option<u32>,
    pub link_rate: LinkRate,
    pub is_link_rate_fixed: bool,
    pub first_port: u16,
    pub setup_s: u16,
    pub recovery_s: u16,
}

pub fn write_plan(options: &PlanOptions) -> Result<()> {
    check_output_paths(vec![&options.workload, &options.hosts], [&options.output])?;
    let hosts = parse_hosts(&read_text_file(&options.hosts)?)
        .with_context(|| format!("cannot use --hosts {:?}", options.hosts))?;
    let peer_count = count_peers(&hosts)?;
    let scale = options.scale.unwrap_or(peer_count as f64 / WORKLOAD_PEER_COUNT);
    let mut workload = Workload::load(&options.workload)?.apply_scale(scale)?;
    print_not_applied(&["network, faults: impose them on the hosts themselves".to_owned()]);
    if let Some(reason) = find_storm_skip_reason(&workload) {
        print_not_applied(&[format!("release_storm: {reason}")]);
        workload.release_storm = None;
    }
    let step = select_link_rate(&workload, peer_count);
    let plan = Plan {
        seed: Secret::generate(&mut rand::rng()),
        hosts,
        workload,
        shard_count: options.shards,
        link_rate: LinkRate {
            tick_ms: options.tick_ms.unwrap_or(step.tick_ms),
            cells_per_frame: options.cells_per_frame.unwrap_or(step.cells_per_frame),
        },
        is_link_rate_fixed: options.fixed_link_rate,
        first_port: options.first_port,
        setup_s: options.setup_s,
        recovery_s: options.recovery_s,
    };
    plan.generate_network().genesis.verify()?;
    write_private_file(&options.output, &serde_json::to_vec_pretty(&plan)?)
        .with_context(|| format!("cannot write {:?}", options.output))
}

fn parse_hosts(text: &str) -> Result<Vec<Host>> {
    let mut hosts = Vec::<Host>::new();
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let fields: Vec<_> =
            line.split_whitespace().take_while(|field| !field.starts_with('#')).collect();
        let (name, count, has_users) = match fields[..] {
            [] => continue,
            [name, count] => (name, count, true),
            [name, count, flag] if flag.eq_ignore_ascii_case("no-users") => (name, count, false),
            _ => bail!("line {line_number}: expected NAME PEER_COUNT [no-users]"),
        };
        let peer_count = (count.parse().ok().filter(|&count| count > 0)).with_context(|| {
            format!("line {line_number}: PEER_COUNT must be a positive integer")
        })?;
        let address = ((name, 0).to_socket_addrs().ok().and_then(|mut addresses| addresses.next()))
            .with_context(|| format!("line {line_number}: cannot resolve {name:?}"))?
            .ip();
        ensure!(
            hosts.iter().all(|host| host.address != address),
            "line {line_number}: an earlier host also has the address {address}"
        );
        hosts.push(Host { address, peer_count, has_users });
    }
    Ok(hosts)
}

/// Fails unless `hosts` can run a workload.
fn count_peers(hosts: &[Host]) -> Result<usize> {
    let peer_count = hosts.iter().map(|host| host.peer_count).fold(0, usize::saturating_add);
    let (min, max) = PEER_COUNT_RANGE.into_inner();
    ensure!(
        PEER_COUNT_RANGE.contains(&peer_count),
        "the hosts have {peer_count} peers, but must have {min} to {max}"
    );
    ensure!(hosts.iter().any(|host| host.has_users), "at least one host must have users");
    Ok(peer_count)
}

impl Plan {
    pub fn load(path: &Path) -> Result<Self> {
        let plan: Self = serde_json::from_str(&read_text_file(path)?).map_err(|error| {
            let cause = error.to_string();
            anyhow!("{path:?} is not from `tiwa-lab hosts plan`: {}", cause.escape_debug())
        })?;
        count_peers(&plan.hosts)?;
        plan.get_host_workload(0)?;
        Ok(plan)
    }

    pub fn create_rng(&self, domain: &str, index: usize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(*self.seed.derive_secret(domain, &index).expose_bytes())
    }

    /// Returns each founding peer's host index and its index on that host, by peer ID. The hosts take
    /// turns, which spreads the authorities and the guards.
    pub fn locate_peers(&self) -> Vec<(usize, usize)> {
        let hosts = self.hosts.iter().enumerate();
        let mut locations: Vec<_> = hosts
            .flat_map(|(host_index, host)| {
                (0..host.peer_count).map(move |index| (host_index, index))
            })
            .collect();
        locations.sort_by_key(|&(_, index)| index);
        locations
    }

    pub fn get_address(&self, (host_index, index): (usize, usize)) -> SocketAddr {
        SocketAddr::new(
            self.hosts[host_index].address,
            self.first_port.saturating_add(index as u16),
        )
    }

    pub fn generate_network(&self) -> LocalNetwork {
        let locations = self.locate_peers().into_iter();
        let addresses: Vec<_> = locations.map(|location| self.get_address(location)).collect();
        let mut rng = self.create_rng("tiwa-lab/network", 0);
        generate_network(&addresses, self.link_rate, self.shard_count, &mut rng)
    }

    /// Returns the equal share of the workload that a host with users runs.
    pub fn get_host_workload(&self, host_index: usize) -> Result<Workload> {
        let host_count = self.hosts.iter().filter(|host| host.has_users).count();
        let seed = self.workload.seed ^ ((host_index as u64) << 32);
        Workload { seed, ..self.workload.clone() }.apply_scale(1.0 / host_count as f64)
    }

    pub fn derive_host_seed(&self, host_index: usize) -> Secret {
        self.seed.derive_secret("tiwa-lab/host", &host_index)
    }

    /// Returns the offset in the timed part and the peer's index, for each departure on one host.
    /// Those of the whole network are evenly spaced, and only founding peers depart.
    pub fn list_departures(&self, host_index: usize) -> Vec<(Duration, usize)> {
        let locations = self.locate_peers();
        let count = self.workload.count_departures(locations.len()).min(locations.len());
        let mut rng = ChaCha8Rng::seed_from_u64(self.workload.seed);
        let positions = index::sample(&mut rng, locations.len(), count).into_iter().enumerate();
        let departures = positions.filter_map(|(number, position)| {
            let offset_s = (number as f64 + 0.25) * self.workload.duration_s / count as f64;
            let (other_host_index, index) = locations[position];
            (other_host_index == host_index).then(|| (Duration::from_secs_f64(offset_s), index))
        });
        departures.collect()
    }

    /// Converts an offset in the timed part to a time since the start of the peers.
    pub fn convert_offset(&self, offset_s: f64) -> Duration {
        Duration::from_secs_f64((f64::from(self.setup_s) + offset_s).max(0.0))
    }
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
        ] {
            let error = parse_hosts(text).and_then(|hosts| count_peers(&hosts)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
