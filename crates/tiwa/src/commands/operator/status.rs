//! `tiwa network status`.

use anyhow::{Result, ensure};
use tiwa_client::DataLoss;
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_peer::read_network_file;
use tiwa_protocol::{directory::MIN_SPARE_AUTHORITY_COUNT, placement::ShardId};
use tokio::time::{Instant, sleep};

use super::{
    NetworkLocation, compute_deadline, find_group, format_table,
    health::{DegradedShard, NetworkHealth, NetworkState, POLL_INTERVAL, measure_health},
};
use crate::commands::{data_loss::describe_data_loss, output::Report};
use crate::directory_client::{DirectoryClient, NetworkUnavailable};

/// Each change of the authorities adds about 1.2 KB to every peer's log until a checkpoint.
const CHECKPOINT_INTERVAL: u64 = 1000;
const MAX_PRINTED_SHARDS: usize = 10;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Wait until the network is healthy, and exit with code 4 after SECONDS
    #[arg(long = "wait", value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600")]
    timeout_s: Option<u32>,
    /// Wait only for a new epoch, and for the peers and seats of this group
    #[arg(long, value_name = "NAME", requires = "timeout_s")]
    group: Option<String>,
    #[command(flatten)]
    network: NetworkLocation,
}

impl NetworkHealth {
    fn describe_issuers(&self) -> String {
        let mut reachable = self.issuers.iter().flatten();
        match reachable.next() {
            Some(peer_id) => format!("peer {peer_id}; reachable standbys: {}", reachable.count()),
            None if self.requires_tokens => {
                "none can sign, so new records are refused; decide `set-issuers`".to_owned()
            }
            None => "none; anyone may create records".to_owned(),
        }
    }

    fn format_warnings(&self) -> String {
        let disconnected: Vec<_> = self.disconnected_peers.iter().map(|id| id.0).collect();
        let stalled: Vec<_> = self.stalled_peers.iter().map(|id| id.0).collect();
        let warnings = [
            (self.state == NetworkState::Stalled, "no epoch is made and nothing is repaired; if the missing authorities will not return, run `tiwa network recover`".to_owned()),
            (self.live_guard_count == 0, "no guard is live, so no user can connect".to_owned()),
            (self.issuers.first() == Some(&None), "refills and new users wait for the first issuer; unless a standby replaces it within a minute, repair it or decide `set-issuers`".to_owned()),
            (self.issuers.iter().skip(1).any(Option::is_none), "a standby issuer cannot sign; unless it is listed only for its keys, repair it or decide `set-issuers`".to_owned()),
            (!self.rollbacks.is_empty(), "a rollback undoes the decisions and revocations of its period; repeat them in order, and revoke any peer that a replaced key has admitted since".to_owned()),
            (!stalled.is_empty(), format!("peers {stalled:?} wait for their disks; if that lasts, other peers take their seats")),
            (!disconnected.is_empty(), format!("peers {disconnected:?} lack a link; if that lasts, a firewall blocks UDP at one end")),
            (!self.unconfirmed_shards.is_empty(), format!("{} shards have unconfirmed records; if their missing members will not return, decide `abandon-shards`", self.unconfirmed_shards.len())),
            (!self.unrepairable_shards.is_empty(), format!("{} shards have records with under {THRESHOLD} fragments; start the peers that have stopped or left, which keep theirs", self.unrepairable_shards.len())),
            (self.abandoned_shard_count > 0, format!("{} shards were abandoned, and may have lost records", self.abandoned_shard_count)),
            (self.stable_address_count == 0, "no group lists a stable address for returning devices; run `tiwa group set-addresses`".to_owned()),
            (self.changes_since_checkpoint >= CHECKPOINT_INTERVAL, format!("the authorities have changed {} times since the last checkpoint; decide `checkpoint`", self.changes_since_checkpoint)),
        ];
        let rollbacks = (self.rollbacks.iter())
            .map(|&(start_ms, end_ms)| describe_data_loss(DataLoss::Rollback { start_ms, end_ms }));
        let warnings = warnings.into_iter().filter_map(|(applies, text)| applies.then_some(text));
        let issuer_warnings = (self.failed_issuers.iter())
            .map(|(peer_id, fault)| format!("peer {peer_id} issues no storage token: {fault}"));
        warnings
            .chain(self.capacity.iter_warnings().map(str::to_owned))
            .chain(issuer_warnings)
            .chain(rollbacks)
            .map(|text| format!("Warning: {text}.\n"))
            .collect()
    }

    fn format_text(&self) -> String {
        let mut text = format!(
            "State: {}\nNetwork ID: {:?}\nEpoch: {}\nLink rate: {}\nHighest link rate: {}\n\
             Minimum protocol version: {}\nToken issuer: {}\n\
             Authorities: {} of {} vote, and the quorum is {}\n\
             Spare designated machines: {}\nRelays: {} (standbys: {}, demoted as slow: {})\n\
             Shards: {} of {} are degraded, and {} refuse requests\n",
            format!("{:?}", self.state).to_lowercase(),
            self.network_id,
            self.epoch,
            self.link_rate_descriptions[0],
            self.link_rate_descriptions[1],
            self.min_protocol_version,
            self.describe_issuers(),
            self.authority_count - self.unreachable_authorities.len(),
            self.authority_count,
            self.authority_quorum,
            self.spare_authority_count,
            self.relays.len(),
            self.standby_relays.len(),
            self.slow_peers.len(),
            self.degraded_shards.len(),
            self.shard_count,
            self.unavailable_shard_count,
        );
        for degraded in self.degraded_shards.iter().take(MAX_PRINTED_SHARDS) {
            let DegradedShard { shard: ShardId(shard), live_member_count } = degraded;
            text +=
                &format!("  shard {shard}: {live_member_count} of {SHARE_COUNT} live members\n");
        }
        text += &self.capacity.format_text();
        text += &self.format_warnings();
        if self.needs_designated_machines {
            text += &format!(
                "Warning: fewer than {MIN_SPARE_AUTHORITY_COUNT} designated machines are spare, and {} authorities are \
                 not designated.\nOnly designated machines replace authorities. Groups with fewer than 4 \
                 should add some, with\n`tiwa group admit --designate` or `tiwa group designate`.\n",
                self.undesignated_authorities.len()
            );
        }
        if self.missing_relay_machine_count > 0 {
            text += &format!(
                "Warning: the relays need {} more designated machines. Until groups add them, volunteers \
                 relay, or too few relays do.\n",
                self.missing_relay_machine_count
            );
        }
        let rows = self.groups.iter().map(|group| {
            [
                group.name.clone(),
                format!("{} of {}", group.peer_count, group.quota),
                group.designated_peer_count.to_string(),
                group.unreachable_peer_count.to_string(),
                group.authority_count.to_string(),
                group.unserved_seat_count.to_string(),
                group.lowest_protocol_version.map_or("-".to_owned(), |version| version.to_string()),
            ]
        });
        let header = [
            "GROUP",
            "PEERS",
            "DESIGNATED",
            "UNREACHABLE",
            "AUTHORITIES",
            "UNSERVED SEATS",
            "PROTOCOL",
        ];
        text + "\n" + &format_table(header, rows)
    }
}

pub async fn report_status(arguments: StatusArguments) -> Result<Report> {
    let StatusArguments { timeout_s, group, network } = arguments;
    let deadline = compute_deadline(timeout_s.unwrap_or(0));
    let mut directory = loop {
        match network.fetch_directory().await {
            Err(error) if error.is::<NetworkUnavailable>() && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => break result?,
        }
    };
    let group = group.map(|name| find_group(&directory, &name)).transpose()?;
    let group_id = group.map(|(group_id, _)| group_id);
    let genesis = read_network_file(&network.network_path)?.verify()?;
    loop {
        let health = measure_health(&DirectoryClient::default(), &mut directory, &genesis).await;
        let text = health.format_text();
        if timeout_s.is_none() || health.has_recovered(group_id)? {
            return Ok(Report { text, json: serde_json::to_value(health)? });
        }
        ensure!(
            Instant::now() < deadline,
            NetworkUnavailable(format!("the timeout of --wait has expired\n{text}"))
        );
    }
}
