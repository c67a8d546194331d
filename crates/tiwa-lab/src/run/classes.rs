//! Assigns peers to the classes of a workload, and gives them their worse machines.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiwa::cluster::{ClusterPeer, LocalCluster};
use tiwa_protocol::directory::{AUTHORITY_COUNT, compute_designated_target};

use super::{
    probes::PeerSettings,
    stalls::{StallTargets, Staller},
};
use crate::{
    emulator::Emulator,
    workload::{MachineClass, Workload},
};

/// Separates the assignment from the schedule and the faults, which have the same seed.
const RNG_STREAM: u64 = 2;

/// What a peer inherits from the departed peer that it replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Machine {
    pub is_designated: bool,
    /// The index in the workload's `peer_classes`.
    pub class_index: Option<usize>,
}

/// Applies the classes of the peers of one cluster.
pub struct ClassEmulator {
    classes: Vec<MachineClass>,
    /// By peer index.
    machines: BTreeMap<usize, Machine>,
    /// See [`PeerSettings::core_count`].
    core_count: Option<usize>,
    /// The class that was last applied, by peer index.
    applied: BTreeMap<usize, MachineClass>,
    staller: Staller,
}

/// Returns how many of `peer_count` founding peers are guards. They have the lowest IDs.
pub fn count_guards(peer_count: usize) -> usize {
    (peer_count / 8).max(3)
}

/// Returns how many of `peer_count` founding peers are designated. They have the lowest IDs, and
/// include the authorities and the guards.
pub fn count_designated_peers(workload: &Workload, peer_count: usize) -> usize {
    let guard_count = count_guards(peer_count);
    let count = match workload.designated_fraction {
        Some(fraction) => (fraction * peer_count as f64).round() as usize,
        None => guard_count + compute_designated_target(peer_count.saturating_sub(guard_count)),
    };
    count.max(guard_count).max(AUTHORITY_COUNT).min(peer_count)
}

/// Returns the machine of each founding peer, by peer ID, and what could not be applied. The first
/// `designated_count` are designated.
pub fn assign_machines(
    workload: &Workload,
    peer_count: usize,
    designated_count: usize,
) -> (Vec<Machine>, Vec<String>) {
    let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
    rng.set_stream(RNG_STREAM);
    let mut machines: Vec<_> = (0..peer_count)
        .map(|index| Machine { is_designated: index < designated_count, class_index: None })
        .collect();
    let mut not_applied = Vec::new();
    // The other classes would otherwise take the volunteers that a restricted class needs.
    let mut classes: Vec<_> = workload.peer_classes.iter().enumerate().collect();
    classes.sort_by_key(|(_, class)| !class.volunteers_only);
    for (class_index, class) in classes {
        let mut eligible: Vec<_> = (machines.iter_mut())
            .filter(|it| it.class_index.is_none() && !(class.volunteers_only && it.is_designated))
            .collect();
        let target_count = (class.fraction * peer_count as f64).round() as usize;
        if eligible.len() < target_count {
            not_applied.push(format!(
                "peer_classes[{class_index}]: only {} of {target_count} peers were eligible",
                eligible.len()
            ));
        }
        eligible.shuffle(&mut rng);
        eligible.into_iter().take(target_count).for_each(|it| it.class_index = Some(class_index));
    }
    (machines, not_applied)
}

impl ClassEmulator {
    /// `machines` is in order of peer index.
    pub fn new(workload: &Workload, machines: Vec<Machine>, core_count: Option<usize>) -> Self {
        Self {
            classes: workload.peer_classes.clone(),
            machines: machines.into_iter().enumerate().collect(),
            core_count,
            applied: BTreeMap::new(),
            staller: Staller::new(),
        }
    }

    pub fn get_machine(&self, peer_index: usize) -> Machine {
        self.machines.get(&peer_index).copied().unwrap_or_default()
    }

    pub fn add_peer(&mut self, peer_index: usize, machine: Machine) {
        self.machines.insert(peer_index, machine);
    }

    /// Returns the indexes of the peers of each class, departed ones included.
    pub fn list_members(&self) -> Vec<Vec<usize>> {
        let list_class = |class_index| {
            let members =
                self.machines.iter().filter(|(_, it)| it.class_index == Some(class_index));
            members.map(|(&peer_index, _)| peer_index).collect()
        };
        (0..self.classes.len()).map(list_class).collect()
    }

    /// Gives each of `peers` its class if `is_timed`, and otherwise an ordinary machine. Only these
    /// processes are stalled, so `peers` must omit the paused ones.
    pub fn apply_classes<'a>(
        &mut self,
        cluster: &LocalCluster,
        peers: impl IntoIterator<Item = &'a ClusterPeer>,
        emulator: Option<&Emulator>,
        is_timed: bool,
    ) -> Result<()> {
        let mut targets = StallTargets::new();
        for &ClusterPeer { index, pid, .. } in peers {
            let class_index = self.get_machine(index).class_index.filter(|_| is_timed);
            let class = class_index.map(|index| self.classes[index]).unwrap_or_default();
            let pid = pid.filter(|&pid| pid > 0 && class.stall_percent > 0.0);
            targets.extend(pid.zip(Some(class.stall_percent / 100.0)));
            if self.applied.insert(index, class) != Some(class) {
                let sync_delay = Duration::from_secs_f64(class.fsync_ms / 1000.0);
                (PeerSettings { sync_delay, core_count: self.core_count })
                    .save(&cluster.get_config_path(index))
                    .with_context(|| format!("cannot write the settings of peer {index}"))?;
                emulator.inspect(|emulator| emulator.set_access_link(index, class.into()));
            }
        }
        self.staller.set_targets(targets);
        Ok(())
    }

    /// Resumes the stalled processes until the next [`Self::apply_classes`], so that no stall undoes
    /// a pause or signals a process that was killed.
    pub fn suspend_stalls(&mut self) {
        self.staller.set_targets(StallTargets::new());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_are_disjoint_and_spare_designated_machines_on_request() {
        let workload = include_str!("../../../../workloads/uneven-peers.json");
        let workload = Workload::from_json(workload).unwrap();
        let (machines, not_applied) = assign_machines(&workload, 200, 100);
        let count_members = |machines: &[Machine]| {
            [0, 1, 2]
                .map(|index| machines.iter().filter(|it| it.class_index == Some(index)).count())
        };
        assert_eq!((count_members(&machines), not_applied.len()), ([30, 20, 30], 0));
        assert!(matches!(count_members(&machines[..100]), [1..=30, 0, 0]));

        let (machines, not_applied) = assign_machines(&workload, 200, 170);
        assert_eq!(count_members(&machines), [30, 20, 10]);
        assert_eq!(not_applied, ["peer_classes[2]: only 10 of 30 peers were eligible"]);
    }
}
