//! `tiwa network monitor`: the network's status as Prometheus metrics.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use axum::{Router, routing::get};
use tiwa_peer::{MetricsText, read_network_file};
use tiwa_protocol::directory::{Directory, SignedGenesis};
use tokio::{net::TcpListener, sync::watch, time::sleep};

use super::{
    NetworkLocation,
    health::{GroupHealth, NetworkHealth, NetworkState, measure_health},
};
use crate::commands::{
    cluster::listen_for_termination,
    output::{Report, print_progress},
};
use crate::directory_client::DirectoryClient;

#[derive(clap::Args)]
pub struct MonitorArguments {
    /// Serve /metrics at this address, without authentication
    #[arg(long = "listen", value_name = "IP:PORT", default_value = "127.0.0.1:9465")]
    listen_address: SocketAddr,
    /// The pause between two polls, each of which connects to every peer
    #[arg(long = "interval", value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval_s: u64,
    #[command(flatten)]
    network: NetworkLocation,
}

/// Follows one network's directory between polls.
pub struct NetworkMonitor {
    client: DirectoryClient,
    network: SignedGenesis,
    genesis: Directory,
    directory: Option<Directory>,
    is_advancing: bool,
}

impl NetworkMonitor {
    /// Verifies `network`, and opens no connection.
    pub fn new(client: DirectoryClient, network: SignedGenesis) -> Result<Self> {
        Ok(Self {
            client,
            genesis: network.verify()?,
            network,
            directory: None,
            is_advancing: false,
        })
    }

    /// Asks every peer, and returns the result in the Prometheus text format.
    pub async fn poll_metrics(&mut self) -> String {
        let health = self.poll_health().await.filter(|health| health.answering_peer_count > 0);
        self.is_advancing = health.as_ref().is_some_and(|it| it.state != NetworkState::Stalled);
        let mut text = MetricsText::default();
        let help = "1 if a peer has answered the last poll. Otherwise no other metric exists.";
        text.add_gauge("network_reachable", help, health.is_some());
        if let Some(health) = health {
            add_health_metrics(&mut text, &health);
            add_capacity_metrics(&mut text, &health);
        }
        text.0
    }

    async fn poll_health(&mut self) -> Option<NetworkHealth> {
        // The known authorities may all have been replaced while this machine was offline.
        if !self.is_advancing
            && let Ok(fetched) = self.client.fetch_directory(&self.network).await
            && self.directory.as_ref().is_none_or(|known| fetched.is_later_than(known))
        {
            self.directory = Some(fetched);
        }
        // An epoch since the last poll does not show that the authorities still make them.
        let latest = self.client.poll_branches(self.directory.as_ref()?, Some(&self.genesis)).await;
        Some(measure_health(&self.client, self.directory.insert(latest), &self.genesis).await)
    }
}

fn add_health_metrics(text: &mut MetricsText, health: &NetworkHealth) {
    let sum_groups =
        |get_count: fn(&GroupHealth) -> usize| health.groups.iter().map(get_count).sum();
    let is_stalled = health.state == NetworkState::Stalled;
    let lacks_issuer = health.requires_tokens && health.issuers.first().is_none_or(Option::is_none);
    let voting_count = health.authority_count - health.unreachable_authorities.len();
    for (name, help, count) in [
        ("stalled", "1 if the authorities have made no epoch for 8 s.", is_stalled.into()),
        ("peers", "The listed peers.", sum_groups(|group| group.peer_count)),
        (
            "unreachable_peers",
            "Those that do not answer.",
            sum_groups(|it| it.unreachable_peer_count),
        ),
        ("authorities", "The peers that may vote on epochs.", health.authority_count),
        ("voting_authorities", "Those that answer and vote.", voting_count),
        ("authority_quorum", "The votes that an epoch needs.", health.authority_quorum),
        (
            "spare_authorities",
            "Designated machines that can become one.",
            health.spare_authority_count,
        ),
        (
            "missing_relay_machines",
            "Designated machines that the relays lack.",
            health.missing_relay_machine_count,
        ),
        ("live_guards", "The guards that answer.", health.live_guard_count),
        (
            "issuer_down",
            "1 if tokens are required and the first issuer cannot sign.",
            lacks_issuer.into(),
        ),
        ("shards", "The number of shards.", health.shard_count as usize),
        ("degraded_shards", "Shards with under 9 live members.", health.degraded_shards.len()),
        (
            "unavailable_shards",
            "Shards with under 7, which refuse requests.",
            health.unavailable_shard_count,
        ),
        (
            "unconfirmed_shards",
            "Shards that wait for earlier members.",
            health.unconfirmed_shards.len(),
        ),
        (
            "unrepairable_shards",
            "Shards with a record of under 5 fragments.",
            health.unrepairable_shards.len(),
        ),
        ("rollbacks", "The rollbacks that the directory has recorded.", health.rollbacks.len()),
        ("stable_addresses", "The addresses for returning devices.", health.stable_address_count),
        (
            "changes_since_checkpoint",
            "Changes of the authorities.",
            health.changes_since_checkpoint as usize,
        ),
    ] {
        text.add_gauge(&format!("network_{name}"), help, count as f64);
    }
}

fn add_capacity_metrics(text: &mut MetricsText, health: &NetworkHealth) {
    let capacity = &health.capacity;
    let to_ratio = |percent: Option<u8>| percent.map(|percent| f64::from(percent) / 100.0);
    for (name, help, value) in [
        (
            "max_records",
            "The records that the shards can hold.",
            Some(capacity.max_record_count as f64),
        ),
        (
            "record_fill_ratio",
            "The share of that in use, hourly and in steps of 0.05.",
            to_ratio(capacity.record_percent),
        ),
        (
            "disk_fill_ratio",
            "The median member's use of max_disk, in the same way.",
            to_ratio(capacity.disk_percent),
        ),
        ("full_peers", "The peers that refuse new records.", Some(capacity.full_peer_count as f64)),
        (
            "load_ratio",
            "The link rate over the highest sustainable one.",
            Some(f64::from(capacity.load_percent) / 100.0),
        ),
        (
            "link_rate_lowest",
            "1 if the load may be anything below that ratio.",
            Some(capacity.is_link_rate_lowest.into()),
        ),
        (
            "repair_backlog_age_seconds",
            "The age of the oldest repair.",
            Some(capacity.repair_backlog_age_s as f64),
        ),
        (
            "late_release_shards",
            "Shards with a release that is over 5 minutes late.",
            Some(capacity.late_release_shard_count as f64),
        ),
    ] {
        value.into_iter().for_each(|value| text.add_gauge(&format!("network_{name}"), help, value));
    }
    let groups = health.groups.iter().filter(|group| group.quota > 0);
    let ratios = groups.map(|it| (it.name.as_str(), it.peer_count as f64 / f64::from(it.quota)));
    text.add_labelled_gauge(
        "network_quota_ratio",
        "A group's peers over its quota.",
        "group",
        ratios,
    );
}

/// A scrape gets the last poll's result, so scrapers cause no load on the network.
pub(super) async fn serve_metrics(arguments: MonitorArguments) -> Result<Report> {
    let MonitorArguments { listen_address, interval_s, network } = arguments;
    let network = read_network_file(&network.network_path)?;
    let mut monitor = NetworkMonitor::new(DirectoryClient::default(), network)?;
    let termination = listen_for_termination()?;
    let listener = (TcpListener::bind(listen_address).await)
        .with_context(|| format!("cannot listen on {listen_address}; pass another --listen"))?;
    print_progress(&format!("Serving http://{}/metrics until Ctrl-C.", listener.local_addr()?));
    let (sender, metrics) = watch::channel(String::new());
    let router = Router::new().route("/metrics", get(async move || metrics.borrow().clone()));
    let repeat_polls = async {
        loop {
            sender.send_replace(monitor.poll_metrics().await);
            sleep(Duration::from_secs(interval_s)).await;
        }
    };
    tokio::select! {
        result = axum::serve(listener, router).into_future() => result?,
        () = repeat_polls => {}
        () = termination => {}
    }
    Ok(Report::default())
}
