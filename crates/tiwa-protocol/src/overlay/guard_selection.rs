//! Selects an owner's guards from the group that the seed fixes.
//!
//! Guards come and go, so an owner who drew each from the whole network would sooner or later use one
//! of every group. See `journal/guards-from-one-group.md`.

use tiwa_crypto::{
    hash::{Digest, hash_value},
    secret::Secret,
};

use crate::{
    directory::{Directory, GroupId, PeerId, PeerInfo, PeerStatus, Role},
    placement::rank_peers,
};

/// A client's guard and its standbys. Each further one is another peer that may see its address.
const GUARDS_PER_CLIENT: usize = 3;
/// The last standby is from another group, so that one group's outage does not cut users off.
const MAX_GUARDS_PER_GROUP: usize = 2;

/// Selects the guards of one owner on one network, and opens nothing.
#[derive(Clone)]
pub struct GuardKey(Secret);

/// An owner's seed, or its [`GuardKey`].
pub trait GuardSelector {
    /// Returns the key for the network of `directory`.
    fn to_guard_key(&self, directory: &Directory) -> GuardKey;
}

impl GuardSelector for Secret {
    fn to_guard_key(&self, directory: &Directory) -> GuardKey {
        GuardKey(self.derive_secret("tiwa/1/guards", &directory.network_id()))
    }
}

impl GuardSelector for GuardKey {
    fn to_guard_key(&self, _directory: &Directory) -> GuardKey {
        self.clone()
    }
}

/// Returns the guard of the owner of `seed`, and then its standbys. All of an owner's devices get the
/// same list without storing it.
pub fn select_guards(directory: &Directory, seed: &impl GuardSelector) -> Vec<PeerId> {
    let ranking = rank_guards(directory, seed);
    let groups = ranking.chunk_by(|left, right| left.1.group == right.1.group);
    let preferred = groups.clone().flat_map(|guards| guards.iter().take(MAX_GUARDS_PER_GROUP));
    let others = groups.flat_map(|guards| guards.iter().skip(MAX_GUARDS_PER_GROUP));
    preferred.chain(others).take(GUARDS_PER_CLIENT).map(|&(peer_id, _)| peer_id).collect()
}

/// Orders all guards by [`rank_guard_groups`]. In each group the active ones are first.
pub fn rank_guards<'a>(
    directory: &'a Directory,
    seed: &impl GuardSelector,
) -> Vec<(PeerId, &'a PeerInfo)> {
    let key = derive_guard_key(directory, seed);
    let mut ranking = rank_peers(directory, Role::Guard, &key);
    let groups = rank_groups(directory, &key, &ranking);
    ranking.sort_by_cached_key(|(_, guard)| {
        (groups.iter().position(|&group| group == guard.group), guard.status != PeerStatus::Active)
    });
    ranking
}

/// Orders all groups for the owner of `seed`. Those without an active guard are last.
pub fn rank_guard_groups(directory: &Directory, seed: &impl GuardSelector) -> Vec<GroupId> {
    let guards = Vec::from_iter(directory.iter_peers_with_role(Role::Guard));
    rank_groups(directory, &derive_guard_key(directory, seed), &guards)
}

fn derive_guard_key(directory: &Directory, seed: &impl GuardSelector) -> Digest {
    Digest(*seed.to_guard_key(directory).0.expose_bytes())
}

/// Weighted rendezvous hashing: a group is first for its share of the guards, so all guards have equal
/// loads. A change of that share moves only the owners at its margin, and always the same ones.
fn rank_groups(
    directory: &Directory,
    key: &Digest,
    guards: &[(PeerId, &PeerInfo)],
) -> Vec<GroupId> {
    let mut tallies = vec![(0.0, false); directory.groups().len()];
    for (_, guard) in guards {
        let (guard_count, has_active_guard) = &mut tallies[usize::from(guard.group.0)];
        *guard_count += 1.0;
        *has_active_guard |= guard.status == PeerStatus::Active;
    }
    let groups = (0..).map(GroupId).zip(tallies).map(|(group, (guard_count, has_active_guard))| {
        let draw =
            hash_value("tiwa/5/guard-group", &(key, group)).to_u64() as f64 / u64::MAX as f64;
        (!has_active_guard, -draw.ln() / guard_count, group)
    });
    let mut groups = Vec::from_iter(groups);
    groups.sort_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    groups.into_iter().map(|(.., group)| group).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::RngExt;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        directory::churn_model::ChurnModel,
        placement::{ShardId, select_committee},
    };

    type Model = ChurnModel<ChaCha8Rng>;

    fn generate_seeds(model: &mut Model, owner_count: usize) -> Vec<Secret> {
        (0..owner_count).map(|_| Secret::generate(&mut model.rng)).collect()
    }

    fn list_groups(directory: &Directory, seed: &impl GuardSelector) -> Vec<GroupId> {
        let guards = select_guards(directory, seed).into_iter();
        guards.map(|peer_id| directory.get_peer(peer_id).unwrap().group).collect()
    }

    /// Replaces 2% of the peers with others of their groups, as 12 minutes at the planned churn do.
    fn replace_peers(model: &mut Model) {
        for peer_id in model.draw_active_peers(model.directory.iter_unremoved_peers().count() / 50)
        {
            model.silence_peer(peer_id);
            model.add_successor(peer_id);
        }
        (0..2).for_each(|_| model.advance_epoch(1000));
        model.directory.skip_log_time(700_000);
        [20_000, 1000, 1000].into_iter().for_each(|duration_ms| model.advance_epoch(duration_ms));
    }

    #[test]
    fn owner_keeps_the_group_while_most_guards_are_replaced() {
        let mut model = Model::new(400, 4, 1);
        let (seeds, founding) = (generate_seeds(&mut model, 200), model.directory.clone());
        (0..60).for_each(|_| replace_peers(&mut model));
        let count_changes = |has_changed: &dyn Fn(&Secret) -> bool| {
            seeds.iter().filter(|it| has_changed(it)).count()
        };
        let directories = [&founding, &model.directory];
        let has_new_guard = |seed: &Secret| {
            let [earlier, later] = directories.map(|it| select_guards(it, seed)[0]);
            earlier != later
        };
        let has_new_group = |seed: &Secret| {
            let [earlier, later] = directories.map(|it| list_groups(it, seed)[0]);
            earlier != later
        };
        assert!(count_changes(&has_new_guard) > 120 && count_changes(&has_new_group) < 25);
    }

    #[test]
    fn guards_have_equal_loads_and_the_last_standby_is_of_the_group_that_takes_over() {
        let mut model = Model::new(200, 4, 2);
        let (seeds, mut loads) = (generate_seeds(&mut model, 5000), BTreeMap::<_, usize>::new());
        seeds
            .iter()
            .for_each(|it| *loads.entry(select_guards(&model.directory, it)[0]).or_default() += 1);
        assert!(
            loads.len() == 25 && loads.values().all(|load| (150..250).contains(load)),
            "{loads:?}"
        );

        let groups = list_groups(&model.directory, &seeds[0]);
        assert!(groups[0] == groups[1] && groups[1] != groups[2]);
        for expected_group in [groups[0], groups[2]] {
            let guard_ids = select_guards(&model.directory, &seeds[0]);
            let mut own_ids = Vec::from_iter(rank_guards(&model.directory, &seeds[0]));
            own_ids.retain(|(_, guard)| guard.group == groups[0] && guard.is_reachable());
            let own_ids = Vec::from_iter(own_ids.into_iter().map(|(peer_id, _)| peer_id));
            // First the guard and its standby fail, and then the rest of their group.
            let failed_ids = if expected_group == groups[0] { &guard_ids[..2] } else { &own_ids };
            failed_ids.iter().for_each(|&peer_id| model.silence_peer(peer_id));
            model.advance_epoch(1000);
            assert_eq!(list_groups(&model.directory, &seeds[0])[0], expected_group);
        }
    }

    #[test]
    #[ignore = "prints the figures in journal/guards-from-one-group.md, and takes minutes"]
    fn measure_linkage_in_a_month() {
        const OWNER_COUNT: u32 = 4000;
        let mut model = Model::new(1600, 4, 3);
        let seeds = generate_seeds(&mut model, OWNER_COUNT as usize);
        let draws: Vec<f64> = (0..200_000).map(|_| model.rng.random()).collect();
        let mut linked_owners = BTreeMap::<_, BTreeSet<u32>>::new();
        for _ in 0..30 {
            (0..120).for_each(|_| replace_peers(&mut model));
            let directory = &model.directory;
            for (index, seed) in (0..).zip(&seeds) {
                let members =
                    select_committee(ShardId(index), directory.get_candidates().iter().copied());
                let guards = select_guards(directory, seed);
                let any_group =
                    rank_peers(directory, Role::Guard, &derive_guard_key(directory, seed));
                let choices = [
                    ("any group", vec![any_group[0].0]),
                    ("one group", vec![guards[0]]),
                    ("one group, and every standby each day", guards),
                ];
                // A tenth of the peers are hostile, and belong to the first `group_count` of 8 groups.
                for group_count in [1, 2, 8] {
                    let is_hostile = |peer_id: PeerId| {
                        directory.get_peer(peer_id).unwrap().group.0 < group_count
                            && draws[peer_id.0 as usize] < 0.8 / f64::from(group_count)
                    };
                    for (label, guards) in &choices {
                        if guards.iter().any(|&it| is_hostile(it))
                            && members.iter().any(|it| is_hostile(it.peer_id))
                        {
                            linked_owners.entry((group_count, *label)).or_default().insert(index);
                        }
                    }
                }
            }
        }
        println!(
            "{} peers, {} admitted",
            model.directory.iter_unremoved_peers().count(),
            model.peer_keys.len()
        );
        for ((group_count, label), owners) in linked_owners {
            let percent = 100.0 * owners.len() as f64 / f64::from(OWNER_COUNT);
            println!("hostile peers in {group_count} groups, guards from {label}: {percent:.1}%");
        }
    }
}
