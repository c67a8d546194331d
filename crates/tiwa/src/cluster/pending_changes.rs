//! Decides whether a cluster has settled, and names what it waits for.

use tiwa_protocol::{
    directory::Directory,
    placement::{ShardId, compute_target_configuration},
};

use super::ClusterPeer;

/// Whether no change is pending: `peers` are ready at `directory` and are exactly its peers, and
/// every shard has its target committee with 9 complete members.
pub fn is_cluster_settled(peers: &[ClusterPeer], directory: &Directory) -> bool {
    iter_pending_changes(peers, directory).next().is_none()
}

/// Whether every listed peer is reachable and stays, and every shard has its target committee.
pub fn is_directory_settled(directory: &Directory) -> bool {
    iter_directory_changes(directory).next().is_none()
}

/// Describes each reason why [`is_cluster_settled`] is false.
pub fn iter_pending_changes(
    peers: &[ClusterPeer],
    directory: &Directory,
) -> impl Iterator<Item = String> {
    let (listed_count, peer_count) = (directory.iter_peers().count(), peers.len());
    let count_change = (listed_count != peer_count)
        .then(|| format!("the directory lists {listed_count} peers, but {peer_count} run"));
    let peer_changes = peers.iter().filter_map(|peer| {
        Some(format!("the peer with index {} {}", peer.index, find_peer_change(peer, directory)?))
    });
    count_change.into_iter().chain(peer_changes).chain(iter_directory_changes(directory))
}

fn find_peer_change(peer: &ClusterPeer, directory: &Directory) -> Option<String> {
    let Some((peer_id, status)) = peer.peer_id.zip(peer.status.as_ref()) else {
        return Some("is down or not listed".into());
    };
    let complete_count = status.shards.iter().filter(|shard| shard.has_all_shares).count();
    let seat_count = directory.get_seat_count(peer_id) as usize;
    if status.directory_hash != directory.get_public_hash() {
        Some(format!("is at epoch {}, not {}", status.epoch, directory.epoch()))
    } else if complete_count != seat_count {
        Some(format!("has all shares for {complete_count} of {seat_count} seats"))
    } else {
        let (is_connected, is_serving) = (status.is_connected, status.is_serving);
        (!status.is_ready())
            .then(|| format!("is not ready: is_connected {is_connected}, is_serving {is_serving}"))
    }
}

fn iter_directory_changes(directory: &Directory) -> impl Iterator<Item = String> {
    let peer_changes = directory.iter_peers().filter_map(|(peer_id, peer)| {
        let conditions = [
            (!peer.is_reachable(), "is unreachable"),
            (!peer.has_placement_seed(), "has no placement seed"),
            (peer.drain.is_some(), "hands off its seats"),
        ];
        let (_, reason) = conditions.into_iter().find(|&(is_true, _)| is_true)?;
        Some(format!("peer {peer_id} {reason}"))
    });
    let due_shards = (0..directory.shard_count()).map(ShardId).filter(|&shard| {
        compute_target_configuration(directory, shard, &[]).seats
            != directory.get_configuration(shard).seats
    });
    peer_changes.chain(due_shards.map(|shard| format!("shard {} needs a handoff", shard.0)))
}
