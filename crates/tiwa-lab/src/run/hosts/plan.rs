//! The plan file, and what every host derives from it.

use std::{
    io::{self, Write},
    net::SocketAddr,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rand::{SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tiwa::cluster::generate_network;
use tiwa_client::{Secret, vault::write_private_file};
use tiwa_peer::read_text_file;
use tiwa_protocol::{
    directory::{LinkRate, LocalNetwork, PeerClass, PeerId, SignedGenesis},
    token::IssuerKeys,
};

use super::{
    host_list::{Host, check_designated_count, count_peers, locate_peers, parse_hosts},
    issuers::iter_issuers,
};
use crate::{
    emulator::AccessLimits,
    parallel::map_indexes,
    run::{
        check_output_paths,
        classes::{Machine, assign_machines, count_designated_peers},
        command::WORKLOAD_PEER_COUNT,
        find_storm_skip_reason, print_not_applied, select_link_rate,
        tokens::ISSUER_COUNT,
    },
    schedule::RankShare,
    workload::{FaultKind, Workload},
};

/// The arguments of `tiwa-lab hosts plan`.
#[derive(Debug, clap::Args)]
pub struct PlanOptions {
    /// The workload file, sized for 64 peers.
    #[arg(value_name = "WORKLOAD.json")]
    workload: PathBuf,
    /// One line for each host: `NAME PEER_COUNT [no-users] [no-guards] [designated | volunteers]
    /// [cores=COUNT]`.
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
    /// Makes the step that carries this many cells a second the highest link rate.
    #[arg(long, value_name = "COUNT", conflicts_with = "fixed_link_rate")]
    max_cells_per_s: Option<u32>,
    /// Each host's peers listen on consecutive TCP and UDP ports from this one.
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=50_000))]
    first_port: u16,
    /// Time from the start of the peers until the timed part.
    #[arg(long, value_name = "SECONDS", default_value_t = 90)]
    setup_s: u16,
    /// The longest wait for handoffs between the timed part and the final reads.
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    recovery_s: u16,
    /// Gives the preloaded records that no operation touches 4 KiB, and reads back only this many of
    /// them. The members' stores are checked for the others.
    #[arg(long, value_name = "COUNT")]
    sample_untouched: Option<usize>,
    /// Names no issuer, so new records need no storage token.
    #[arg(long)]
    no_tokens: bool,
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
    pub max_link_rate: Option<LinkRate>,
    pub first_port: u16,
    pub setup_s: u16,
    pub recovery_s: u16,
    pub untouched_sample: Option<usize>,
    /// Empty if new records need no token.
    pub issuer_keys: Vec<IssuerKeys>,
}

pub fn write_plan(options: &PlanOptions) -> Result<()> {
    check_output_paths(vec![&options.workload, &options.hosts], [&options.output])?;
    let hosts = parse_hosts(&read_text_file(&options.hosts)?)
        .with_context(|| format!("cannot use --hosts {:?}", options.hosts))?;
    let peer_count = count_peers(&hosts)?;
    let scale = options.scale.unwrap_or(peer_count as f64 / WORKLOAD_PEER_COUNT);
    let mut workload = Workload::load(&options.workload)?.apply_scale(scale)?;
    let designated_count = count_designated_peers(&workload, peer_count);
    check_designated_count(&hosts, designated_count)?;
    print_not_applied(&list_not_applied(&workload));
    print_not_applied(&assign_machines(&workload, peer_count, designated_count).1);
    if let Some(reason) = find_storm_skip_reason(&workload) {
        print_not_applied(&[format!("release_storm: {reason}")]);
        workload.release_storm = None;
    }
    let step = select_link_rate(&workload, peer_count);
    let link_rate = LinkRate {
        tick_ms: options.tick_ms.unwrap_or(step.tick_ms),
        cells_per_frame: options.cells_per_frame.unwrap_or(step.cells_per_frame),
    };
    let max_link_rate = (options.max_cells_per_s.map(LinkRate::select_step))
        .or(options.fixed_link_rate.then_some(link_rate));
    ensure!(
        max_link_rate.is_none_or(|rate| rate.cells_per_s() >= link_rate.cells_per_s()),
        "--max-cells-per-s must be at least the initial rate, {}",
        link_rate.cells_per_s()
    );
    let issuer_count = if options.no_tokens { 0 } else { ISSUER_COUNT };
    let plan = Plan {
        seed: Secret::generate(&mut rand::rng()),
        hosts,
        workload,
        shard_count: options.shards,
        link_rate,
        max_link_rate,
        first_port: options.first_port,
        setup_s: options.setup_s,
        recovery_s: options.recovery_s,
        untouched_sample: options.sample_untouched,
        issuer_keys: map_indexes(issuer_count, |_| IssuerKeys::generate(&mut rand::rng())),
    };
    plan.get_host_workload(0)?;
    print_roles(&plan, &plan.generate_network().genesis)?;
    write_private_file(&options.output, &serde_json::to_vec_pretty(&plan)?)
        .with_context(|| format!("cannot write {:?}", options.output))
}

/// Prints how many founding peers of each special role every host has.
fn print_roles(plan: &Plan, genesis: &SignedGenesis) -> Result<()> {
    let (directory, mut rows) = (genesis.verify()?, vec![[0; 5]; plan.hosts.len()]);
    let issuers: Vec<_> = iter_issuers(plan, &genesis.genesis).map(|((id, _), _)| id).collect();
    for (peer_id, (host_index, _)) in (0..).map(PeerId).zip(plan.locate_peers()) {
        let role = directory.get_peer_class(peer_id);
        let is_designated = (peer_id.0 as usize) < plan.count_designated_peers();
        let flags = [
            is_designated,
            directory.get_authorities().contains(peer_id),
            role == Some(PeerClass::Guard),
            role == Some(PeerClass::Relay),
            issuers.contains(&(peer_id.0 as usize)),
        ];
        rows[host_index].iter_mut().zip(flags).for_each(|(count, flag)| *count += u32::from(flag));
    }
    let mut output = io::stdout();
    writeln!(output, "host  designated  authorities  guards  relays  issuers")?;
    for (index, [designated, authorities, guards, relays, issuers]) in rows.into_iter().enumerate()
    {
        writeln!(
            output,
            "{index:4}{designated:12}{authorities:13}{guards:8}{relays:8}{issuers:9}"
        )?;
    }
    Ok(())
}

fn list_not_applied(workload: &Workload) -> Vec<String> {
    let mut fields = vec!["network".to_owned()];
    let faults = workload.faults.iter().enumerate();
    let faults = faults.filter(|(_, fault)| fault.kind != FaultKind::StallDirectory);
    fields.extend(faults.map(|(index, _)| format!("faults[{index}]")));
    let classes = workload.peer_classes.iter().enumerate();
    let classes = classes.filter(|&(_, &class)| AccessLimits::from(class) != Default::default());
    fields.extend(classes.map(|(index, _)| format!("the links of peer_classes[{index}]")));
    vec![format!("{}: impose them on the hosts themselves", fields.join(", "))]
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

    pub fn create_rng(&self, domain: &str, index: &impl Serialize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(*self.seed.derive_secret(domain, index).expose_bytes())
    }

    pub fn count_designated_peers(&self) -> usize {
        let peer_count = self.hosts.iter().map(|host| host.peer_count).sum();
        count_designated_peers(&self.workload, peer_count)
    }

    /// See [`locate_peers`].
    pub fn locate_peers(&self) -> Vec<(usize, usize)> {
        locate_peers(&self.hosts, self.count_designated_peers())
    }

    /// Returns the machines of one host's founding peers, by their index on that host.
    pub fn list_machines(&self, host_index: usize) -> Vec<Machine> {
        let locations = self.locate_peers();
        let (machines, _) =
            assign_machines(&self.workload, locations.len(), self.count_designated_peers());
        let machines = machines.into_iter().zip(locations);
        machines
            .filter_map(|(machine, (index, _))| (index == host_index).then_some(machine))
            .collect()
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
        let mut rng = self.create_rng("tiwa-lab/network", &0usize);
        generate_network(&addresses, self.link_rate, self.shard_count, &mut rng)
            .with_designated_count(self.count_designated_peers())
    }

    /// Returns the records of a host with users, in the one ranking of all records.
    pub fn get_rank_share(&self, host_index: usize) -> RankShare {
        let count_hosts = |hosts: &[Host]| hosts.iter().filter(|host| host.has_users).count();
        RankShare { index: count_hosts(&self.hosts[..host_index]), count: count_hosts(&self.hosts) }
    }

    /// Returns the mean share of the workload that a host with users runs.
    pub fn get_host_workload(&self, host_index: usize) -> Result<Workload> {
        let seed = self.workload.seed ^ ((host_index as u64) << 32);
        let scale = 1.0 / self.get_rank_share(host_index).count as f64;
        let workload = Workload { seed, ..self.workload.clone() }.apply_scale(scale)?;
        workload.check_process_limits().map(|()| workload)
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

    /// Returns the timed part, in times since the start of the peers.
    pub fn get_timed_part(&self) -> Range<Duration> {
        self.convert_offset(0.0)..self.convert_offset(self.workload.duration_s)
    }

    /// Converts an offset in the timed part to a time since the start of the peers.
    pub fn convert_offset(&self, offset_s: f64) -> Duration {
        Duration::from_secs_f64((f64::from(self.setup_s) + offset_s).max(0.0))
    }
}
