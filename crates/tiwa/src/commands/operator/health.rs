//! A network's health, from its directory and its peers' answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use serde::Serialize;
use tiwa_crypto::{
    hash::Digest,
    vss::{SHARE_COUNT, THRESHOLD},
};
use tiwa_protocol::{
    directory::{
        Directory, GroupId, IssuerInfo, LinkRate, MIN_SPARE_AUTHORITY_COUNT, PeerId, PeerStatus,
        Role,
    },
    overlay::PeerHealth,
    placement::{QUORUM, ShardId},
    token::IssuerFault,
};
use tokio::time::{Instant, sleep};

use super::{capacity::Capacity, compute_deadline, describe_link_rate};
use crate::directory_client::DirectoryClient;

/// An idle directory makes an epoch every 3 s.
const EPOCH_TIMEOUT_S: u32 = 8;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum NetworkState {
    Healthy,
    /// An authority, the first issuer or a listed standby is unreachable, no guard serves, a peer lacks a link, or a shard has
    /// under 9 live members, unconfirmed records or records with under 5 fragments.
    Degraded,
    /// The authorities make no epoch.
    Stalled,
}

#[derive(Serialize)]
pub(super) struct NetworkHealth {
    pub state: NetworkState,
    pub network_id: Digest,
    pub epoch: u64,
    pub link_rate: LinkRate,
    pub max_link_rate: LinkRate,
    #[serde(skip)]
    pub link_rate_descriptions: [String; 2],
    pub relays: Vec<PeerId>,
    pub standby_relays: Vec<PeerId>,
    /// The peers that were recently found slow or stalled, and do not relay.
    pub slow_peers: Vec<PeerId>,
    /// The further designated storage peers that the core needs for its relays and standbys.
    pub missing_relay_machine_count: usize,
    pub min_protocol_version: u32,
    pub requires_tokens: bool,
    /// In order of priority. `None` for one that is unreachable or cannot sign.
    pub issuers: Vec<Option<PeerId>>,
    pub failed_issuers: BTreeMap<PeerId, IssuerFault>,
    /// Peers that answer, but wait for their disks. They count as unreachable.
    pub stalled_peers: Vec<PeerId>,
    pub authority_count: usize,
    pub authority_quorum: usize,
    pub unreachable_authorities: Vec<PeerId>,
    /// Authorities that stay only because no designated machine can replace them.
    pub undesignated_authorities: Vec<PeerId>,
    pub spare_authority_count: usize,
    pub needs_designated_machines: bool,
    pub live_guard_count: usize,
    /// Peers that answer on TCP, but lack one of their links on UDP.
    pub disconnected_peers: Vec<PeerId>,
    pub stable_address_count: usize,
    pub changes_since_checkpoint: u64,
    /// The Unix times in milliseconds between which each rollback lost changes.
    pub rollbacks: Vec<(u64, u64)>,
    /// The shards whose missing members the groups have ever given up.
    pub abandoned_shard_count: usize,
    /// The shards that serve, but wait for earlier members.
    pub unconfirmed_shards: BTreeSet<ShardId>,
    /// The shards whose members hold under 5 fragments of a record.
    pub unrepairable_shards: BTreeSet<ShardId>,
    pub shard_count: u32,
    /// Shards with under 7 live members, which refuse requests.
    pub unavailable_shard_count: usize,
    /// The fewest live members first.
    pub degraded_shards: Vec<DegradedShard>,
    pub answering_peer_count: usize,
    #[serde(flatten)]
    pub capacity: Capacity,
    /// Indexed by group ID.
    pub groups: Vec<GroupHealth>,
}

#[derive(Serialize)]
pub(super) struct DegradedShard {
    pub shard: ShardId,
    pub live_member_count: usize,
}

#[derive(Default, Serialize)]
pub(super) struct GroupHealth {
    pub name: String,
    pub quota: u32,
    pub peer_count: usize,
    pub designated_peer_count: usize,
    /// Peers that are silent, have never started, or did not answer, and removed authorities.
    pub unreachable_peer_count: usize,
    pub authority_count: usize,
    /// Seats whose peer is unreachable, removed, without any link, or has restarted and awaits a handoff.
    pub unserved_seat_count: usize,
    pub lowest_protocol_version: Option<u32>,
}

impl NetworkHealth {
    fn new(
        directory: &Directory,
        is_advancing: bool,
        answers: &BTreeMap<PeerId, PeerHealth>,
    ) -> Self {
        let mut answers = answers.clone();
        let stalled_peers: Vec<_> =
            answers.extract_if(.., |_, it| it.is_stalled).map(|(id, _)| id).collect();
        let answers = &answers;
        let authorities = directory.get_authorities();
        let unreachable_authorities: Vec<_> = authorities
            .members
            .keys()
            .filter(|id| answers.get(id).is_none_or(|it| it.has_stopped_voting))
            .copied()
            .collect();
        let mut groups: Vec<_> = (directory.groups().iter().cloned())
            .map(|group| GroupHealth { name: group.name, quota: group.quota, ..Default::default() })
            .collect();
        let mut live_peers = BTreeSet::new();
        for (peer_id, peer) in directory.iter_unremoved_peers() {
            let group = &mut groups[usize::from(peer.group.0)];
            group.peer_count += 1;
            group.designated_peer_count += usize::from(directory.is_designated(peer_id));
            group.authority_count += usize::from(authorities.contains(peer_id));
            let lowest_version = group.lowest_protocol_version.get_or_insert(u32::MAX);
            *lowest_version = peer.protocol_version.min(*lowest_version);
            // A stalled directory does not show a restart.
            if let Some(answer) = answers.get(&peer_id).filter(|_| peer.is_reachable()) {
                // The statement of an outage outlasts it by up to a minute.
                let has_link = answer.is_connected || !directory.has_link_outage(peer_id);
                let incarnation = answer.incarnation.filter(|_| has_link);
                live_peers.extend(incarnation.map(|incarnation| (peer_id, incarnation)));
            } else {
                group.unreachable_peer_count += 1;
            }
        }
        // A removed peer stays an authority until a designated machine replaces it.
        let authority_peers = authorities.members.keys().filter_map(|&id| directory.get_peer(id));
        for peer in authority_peers.filter(|peer| peer.status == PeerStatus::Removed) {
            groups[usize::from(peer.group.0)].unreachable_peer_count += 1;
        }
        let mut degraded_shards = Vec::new();
        for shard in (0..directory.shard_count()).map(ShardId) {
            let mut live_member_count = SHARE_COUNT;
            for seat in directory.get_configuration(shard).seats {
                if !live_peers.contains(&(seat.peer_id, seat.incarnation))
                    && let Some(peer) = directory.get_peer(seat.peer_id)
                {
                    groups[usize::from(peer.group.0)].unserved_seat_count += 1;
                    live_member_count -= 1;
                }
            }
            if live_member_count < SHARE_COUNT {
                degraded_shards.push(DegradedShard { shard, live_member_count });
            }
        }
        degraded_shards.sort_by_key(|shard| shard.live_member_count);
        let failed_issuers: BTreeMap<_, _> = (directory.issuers().iter())
            .filter_map(|issuer| directory.find_issuer_peer(issuer))
            .filter_map(|id| Some((id, answers.get(&id)?.issuer_fault?)))
            .collect();
        let can_sign = |id: &PeerId| {
            answers.contains_key(id)
                && !failed_issuers.contains_key(id)
                && !directory.is_issuer_failed(*id)
        };
        let issuers: Vec<_> = (directory.issuers().iter())
            .map(|issuer| directory.find_issuer_peer(issuer).filter(can_sign))
            .collect();
        // A replaced issuer stays in the list for its keys.
        let has_departed = |issuer: &&IssuerInfo| {
            let peer = directory.find_peer(&issuer.identity_key);
            peer.is_none_or(|(_, peer)| peer.status == PeerStatus::Removed)
        };
        let departed_issuer_count = directory.issuers().iter().skip(1).filter(has_departed).count();
        let live_guard_count = (directory.iter_peers_with_role(Role::Guard))
            .filter(|&(peer_id, peer)| live_peers.contains(&(peer_id, peer.incarnation)))
            .count();
        let disconnected_peers: Vec<_> =
            answers.iter().filter(|(_, it)| !it.is_connected).map(|(&id, _)| id).collect();
        let unconfirmed_shards =
            collect_reported_shards(directory, answers, |it| &it.unconfirmed_shards);
        let unrepairable_shards =
            collect_reported_shards(directory, answers, |it| &it.unrepairable_shards);
        let state = if !is_advancing {
            NetworkState::Stalled
        } else if degraded_shards.is_empty()
            && unreachable_authorities.is_empty()
            && issuers.iter().flatten().count() + departed_issuer_count == issuers.len()
            && live_guard_count > 0
            && stalled_peers.is_empty()
            && disconnected_peers.is_empty()
            && unconfirmed_shards.is_empty()
            && unrepairable_shards.is_empty()
        {
            NetworkState::Healthy
        } else {
            NetworkState::Degraded
        };
        let spare_authority_count = directory.count_spare_authorities();
        Self {
            state,
            network_id: directory.network_id(),
            epoch: directory.epoch(),
            link_rate: directory.link_rate(),
            max_link_rate: directory.get_link_rate_range()[1],
            link_rate_descriptions: [directory.link_rate(), directory.get_link_rate_range()[1]]
                .map(|level| describe_link_rate(directory, level)),
            relays: directory.iter_relays().map(|(peer_id, _)| peer_id).collect(),
            standby_relays: directory.iter_standby_relays().collect(),
            slow_peers: (directory.iter_unremoved_peers())
                .filter_map(|(peer_id, peer)| peer.is_slow().then_some(peer_id))
                .collect(),
            missing_relay_machine_count: directory.count_missing_relay_machines(),
            requires_tokens: directory.requires_tokens(),
            issuers,
            failed_issuers,
            min_protocol_version: directory.min_protocol_version(),
            authority_count: authorities.members.len(),
            authority_quorum: authorities.get_quorum(),
            unreachable_authorities,
            undesignated_authorities: (authorities.members.keys().copied())
                .filter(|&peer_id| !directory.is_designated(peer_id))
                .collect(),
            spare_authority_count,
            needs_designated_machines: spare_authority_count < MIN_SPARE_AUTHORITY_COUNT,
            live_guard_count,
            disconnected_peers,
            stable_address_count: directory.iter_stable_addresses().count(),
            changes_since_checkpoint: directory.count_changes_since_checkpoint(),
            rollbacks: (directory.iter_outages().filter(|outage| outage.is_rollback))
                .map(|outage| (outage.start_ms, outage.end_ms))
                .collect(),
            abandoned_shard_count: directory.iter_abandoned_configurations().count(),
            unconfirmed_shards,
            unrepairable_shards,
            shard_count: directory.shard_count(),
            unavailable_shard_count: degraded_shards
                .partition_point(|shard| shard.live_member_count < QUORUM),
            degraded_shards,
            answering_peer_count: answers.len() + stalled_peers.len(),
            capacity: Capacity::new(directory, answers),
            stalled_peers,
            groups,
        }
    }

    pub fn has_recovered(&self, group_id: Option<GroupId>) -> Result<bool> {
        let Some(group) = group_id.map(|group_id| &self.groups[usize::from(group_id.0)]) else {
            return Ok(self.state == NetworkState::Healthy);
        };
        ensure!(group.quota > 0, "the group {:?} has been removed from the network", group.name);
        Ok(self.state != NetworkState::Stalled
            && group.peer_count > 0
            && group.unreachable_peer_count == 0
            && group.unserved_seat_count == 0)
    }
}

/// Returns the shards that at least 5 of their members, and so an honest one, list in `get_shards`.
pub(super) fn collect_reported_shards(
    directory: &Directory,
    answers: &BTreeMap<PeerId, PeerHealth>,
    get_shards: impl Fn(&PeerHealth) -> &[ShardId],
) -> BTreeSet<ShardId> {
    let reports: BTreeSet<_> = (answers.iter())
        .flat_map(|(&id, answer)| get_shards(answer).iter().map(move |&shard| (shard, id)))
        .collect();
    let is_reported = |&shard: &ShardId| {
        let seats = directory.get_configuration(shard).seats;
        seats.iter().filter(|seat| reports.contains(&(shard, seat.peer_id))).count() >= THRESHOLD
    };
    (0..directory.shard_count()).map(ShardId).filter(is_reported).collect()
}

async fn poll_peers(
    client: &DirectoryClient,
    directory: &Directory,
) -> BTreeMap<PeerId, PeerHealth> {
    let peer_ids = directory.iter_unremoved_peers().map(|(peer_id, _)| peer_id);
    client.poll_health(directory, peer_ids).await
}

/// Lists the shards that refuse requests for lack of members, or have unconfirmed records.
pub async fn list_blocked_shards(directory: &Directory) -> BTreeSet<ShardId> {
    let mut answers = poll_peers(&DirectoryClient::default(), directory).await;
    // A member without links still seals and deals, so an abandonment would not help its shards.
    answers.values_mut().for_each(|answer| answer.is_connected = true);
    let health = NetworkHealth::new(directory, true, &answers);
    let unavailable = &health.degraded_shards[..health.unavailable_shard_count];
    unavailable.iter().map(|degraded| degraded.shard).chain(health.unconfirmed_shards).collect()
}

/// Advances `directory` by polling the authorities until they make an epoch, or a timeout.
pub(super) async fn measure_health(
    client: &DirectoryClient,
    directory: &mut Directory,
    genesis: &Directory,
) -> NetworkHealth {
    let (first, deadline) = (directory.clone(), compute_deadline(EPOCH_TIMEOUT_S));
    loop {
        sleep(POLL_INTERVAL).await;
        *directory = client.poll_branches(directory, Some(genesis)).await;
        let is_advancing = directory.is_later_than(&first);
        if is_advancing || Instant::now() >= deadline {
            return NetworkHealth::new(
                directory,
                is_advancing,
                &poll_peers(client, directory).await,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use tiwa_crypto::{onion::OnionPublicKey, signature::SigningKey};
    use tiwa_protocol::{
        directory::{
            Entry, GroupDecision, ParameterChange, PeerKeys, Statement, StatementKind,
            generate_local_network,
        },
        token::IssuerKeys,
    };

    use super::*;

    fn create_answer(is_connected: bool) -> PeerHealth {
        PeerHealth {
            incarnation: Some(1),
            is_connected,
            is_stalled: false,
            issuer_fault: None,
            has_stopped_voting: false,
            unconfirmed_shards: Vec::new(),
            unrepairable_shards: Vec::new(),
            gauges: Default::default(),
        }
    }

    #[test]
    fn shard_with_3_members_that_have_no_link_is_unavailable() {
        let address = "192.0.2.1:7400".parse().unwrap();
        let network = generate_local_network(&[address; 12], LinkRate::default(), &mut rand::rng());
        let apply_statements = |directory: &Directory, peer_ids: &[PeerId], kind: StatementKind| {
            let sign_statement = |peer_id: &PeerId| {
                let keys = PeerKeys::from_seed(&network.peer_seeds[peer_id.0 as usize]);
                Entry::Statement(Statement::sign(directory, kind, &keys.identity_key))
            };
            let entries = Vec::from_iter(peer_ids.iter().map(sign_statement));
            directory.apply_entries(&entries, directory.time_ms() + 1).unwrap()
        };
        let peer_ids = Vec::from_iter((0..12).map(PeerId));
        let onion_key = OnionPublicKey([9; 32]);
        let announcement = StatementKind::Announce { onion_key, address, credential: None };
        let connected =
            apply_statements(&network.genesis.verify().unwrap(), &peer_ids, announcement);
        let members = connected.get_configuration(ShardId(0)).seats.map(|seat| seat.peer_id);
        let cut_off =
            apply_statements(&connected, &members[..3], StatementKind::SetLinkOutage(true));
        let count_unavailable_shards = |directory: &Directory, is_connected| {
            let answers =
                peer_ids.iter().map(|&peer_id| (peer_id, create_answer(is_connected))).collect();
            NetworkHealth::new(directory, true, &answers).unavailable_shard_count
        };
        assert_eq!(count_unavailable_shards(&connected, false), 0);
        assert_eq!(count_unavailable_shards(&cut_off, true), 0);
        assert_eq!(count_unavailable_shards(&cut_off, false), cut_off.shard_count() as usize);
    }

    #[test]
    fn group_without_peers_or_with_a_removed_authority_has_not_recovered() {
        let address = "192.0.2.1:7400".parse().unwrap();
        let network = generate_local_network(&[address; 12], LinkRate::default(), &mut rand::rng());
        let mut directory = network.genesis.verify().unwrap();
        let (guard_id, guard) = directory.iter_peers_with_role(Role::Guard).next().unwrap();
        let (group, keys) =
            (guard.group, PeerKeys::from_seed(&network.peer_seeds[guard_id.0 as usize]));
        let onion_key = OnionPublicKey([9; 32]);
        for kind in
            [StatementKind::Announce { onion_key, address, credential: None }, StatementKind::Leave]
        {
            let entry = Entry::Statement(Statement::sign(&directory, kind, &keys.identity_key));
            directory = directory.apply_entries(&[entry], directory.time_ms() + 1).unwrap();
        }
        let mut health = NetworkHealth::new(&directory, true, &BTreeMap::new());
        let row = &mut health.groups[usize::from(group.0)];
        assert_eq!(row.unreachable_peer_count, row.peer_count + 1);
        *row = GroupHealth { quota: 1, ..GroupHealth::default() };
        assert!(!health.has_recovered(Some(group)).unwrap());
    }

    #[test]
    fn departed_issuer_degrades_the_network_only_as_the_first() {
        let (address, rng) = ("192.0.2.1:7400".parse().unwrap(), &mut rand::rng());
        let network = generate_local_network(&[address; 12], LinkRate::default(), rng);
        let genesis = network.genesis.verify().unwrap();
        let keys = Vec::from_iter(network.peer_seeds.iter().map(PeerKeys::from_seed));
        let onion_key = OnionPublicKey([9; 32]);
        let kind = StatementKind::Announce { onion_key, address, credential: None };
        let sign_announcement =
            |keys: &PeerKeys| Entry::Statement(Statement::sign(&genesis, kind, &keys.identity_key));
        let entries = Vec::from_iter(keys.iter().map(sign_announcement));
        let directory = genesis.apply_entries(&entries, genesis.time_ms() + 1).unwrap();
        let group_keys = Vec::from_iter(network.group_seeds.iter().map(SigningKey::from_secret));
        let [running, departed] = [&keys[11].identity_key, &group_keys[0]]
            .map(|key| IssuerKeys::generate(rng).to_info(key.verifying_key()));
        let answers = (0..12).map(|index| (PeerId(index), create_answer(true))).collect();
        let get_state = |issuers: [&IssuerInfo; 2]| {
            let change = ParameterChange::SetIssuers(issuers.map(Clone::clone).into());
            let mut decision = GroupDecision::new(&directory, change);
            for (group, key) in (0..).map(GroupId).zip(&group_keys) {
                decision.add_signature(directory.network_id(), group, key);
            }
            let entries = [Entry::GroupDecision(decision)];
            let directory = directory.apply_entries(&entries, directory.time_ms() + 1).unwrap();
            NetworkHealth::new(&directory, true, &answers).state
        };
        assert_eq!(get_state([&departed, &running]), NetworkState::Degraded);
        assert_eq!(get_state([&running, &departed]), NetworkState::Healthy);
    }

    #[test]
    fn four_liars_move_no_fill_level_and_make_no_release_late() {
        let addresses = ["192.0.2.1:7400".parse().unwrap(); 12];
        let network = generate_local_network(&addresses, LinkRate::default(), &mut rand::rng());
        let directory = network.genesis.verify().unwrap();
        let members = directory.get_configuration(ShardId(0)).seats.map(|seat| seat.peer_id);
        let compute_capacity = |reporter_count| {
            let answers = members.iter().enumerate().map(|(index, &peer_id)| {
                let mut answer = create_answer(true);
                let is_reporter = index < reporter_count;
                answer.gauges.record_percent = Some(if is_reporter { 95 } else { 10 });
                answer.gauges.late_shards.extend(is_reporter.then_some(ShardId(0)));
                (peer_id, answer)
            });
            let capacity = Capacity::new(&directory, &answers.collect());
            (
                capacity.record_percent,
                capacity.late_release_shard_count,
                capacity.iter_warnings().count(),
            )
        };
        assert_eq!([4, 5].map(compute_capacity), [(Some(10), 0, 0), (Some(95), 1, 2)]);
    }

    #[test]
    fn wait_for_a_removed_group_fails() {
        let addresses = ["192.0.2.1:7400".parse().unwrap(); 12];
        let network = generate_local_network(&addresses, LinkRate::default(), &mut rand::rng());
        let directory = network.genesis.verify().unwrap();
        let mut health = NetworkHealth::new(&directory, true, &BTreeMap::new());
        health.groups[0] = GroupHealth { quota: 1, peer_count: 1, ..GroupHealth::default() };
        assert!(health.has_recovered(Some(GroupId(0))).unwrap());
        health.groups[0].quota = 0;
        assert!(health.has_recovered(Some(GroupId(0))).is_err());
    }
}
