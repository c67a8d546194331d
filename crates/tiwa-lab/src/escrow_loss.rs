//! A Monte Carlo model of the records that one stall of the directory loses at the target.
//!
//! It follows the rules of `docs/escrow.md` for one shard. Peers depart independently and for good.
//! A hostile peer never departs, answers probes, and supplies no share, statement or signature. A
//! shard is *lost* with under 5 honest holders, and *unconfirmed* with under 5 seals and finalized
//! statements. It omits returning peers, partitions and groups.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiwa_crypto::vss::{SHARE_COUNT, THRESHOLD};
use tiwa_protocol::{
    handoff::{ESCROW_DELAY, FINALIZATION_QUORUM, compute_poll_interval, count_escrow_candidates},
    placement::QUORUM,
};

use crate::parallel::map_indexes;

const RECORD_COUNT: f64 = 20e6;
const DEPARTURE_RATE_PER_S: f64 = 0.10 / 3600.0;
/// The seats of a peer at the target, and a third as many shards for which it is a candidate.
const TRACKED_SHARD_COUNT: usize = 220;
/// From the end of the stall until a shard's handoff. The directory defers the removals of a mass
/// silence by 110 s, and then repairs 150 shards a second, those with the fewest members first.
const BACKLOG_DURATION: Duration = Duration::from_secs(300);
const TRIALS_PER_BATCH: u64 = 10_000;
/// From the poll that a departed peer ignores until every holder finds it silent. A simulator test
/// checks this bound and the next on a shard of 305 records.
pub const SILENCE_DURATION: Duration = Duration::from_secs(19);
/// From then until a replica has every share and fragment.
pub const COPY_DURATION: Duration = Duration::from_secs(10);

/// The inputs of one estimate.
#[derive(Clone, Copy, Debug)]
pub struct StallModel {
    /// How long the directory is stalled.
    pub duration: Duration,
    /// The share of all peers that are hostile.
    pub hostile_fraction: f64,
    /// Whether peers repair during the stall.
    pub has_escrow: bool,
}

/// The expected records of 20 million, each with its standard error.
#[derive(Clone, Copy, Debug)]
pub struct LossEstimate {
    /// Under 5 shares are left.
    pub lost: (f64, f64),
    /// The shares are left, but nobody can show that no later version was saved.
    pub unconfirmed: (f64, f64),
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Kept,
    Unconfirmed,
    Lost,
}

/// A member or a candidate. All times are seconds since the start of the stall.
#[derive(Clone, Copy)]
struct Peer {
    is_hostile: bool,
    departure_s: f64,
    /// From its departure, or from when it is first polled, until the holders find it silent.
    detection_delay_s: f64,
    /// When it became the holder of its index.
    selection_s: f64,
    /// When it had every share and fragment.
    completion_s: f64,
    silence_s: f64,
}

impl Peer {
    fn is_honest_and_live(&self, time_s: f64) -> bool {
        !self.is_hostile && time_s < self.departure_s
    }

    fn is_holding(&self, time_s: f64) -> bool {
        self.completion_s <= time_s && self.is_honest_and_live(time_s)
    }
}

/// The peers of each index, from the member on.
type Succession = [Vec<Peer>; SHARE_COUNT];

fn find_nth_time(times_s: impl Iterator<Item = f64>, count: usize) -> f64 {
    let mut times_s = Vec::from_iter(times_s);
    times_s.sort_by(f64::total_cmp);
    times_s.get(count - 1).copied().unwrap_or(f64::INFINITY)
}

fn count_holding_indexes(succession: &Succession, time_s: f64) -> usize {
    succession.iter().filter(|peers| peers.iter().any(|peer| peer.is_holding(time_s))).count()
}

impl StallModel {
    /// Runs `batch_count` times 10,000 seeded trials.
    pub fn estimate_loss(self, batch_count: usize) -> LossEstimate {
        let counts = map_indexes(batch_count, |seed| {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed as u64);
            let mut counts = [0u64; 3];
            (0..TRIALS_PER_BATCH).for_each(|_| counts[self.simulate_shard(rng) as usize] += 1);
            counts
        });
        let records_per_trial = RECORD_COUNT / (batch_count as u64 * TRIALS_PER_BATCH) as f64;
        let estimate = |outcome: Outcome| {
            let count = counts.iter().map(|counts| counts[outcome as usize]).sum::<u64>() as f64;
            (count * records_per_trial, count.max(1.0).sqrt() * records_per_trial)
        };
        LossEstimate { lost: estimate(Outcome::Lost), unconfirmed: estimate(Outcome::Unconfirmed) }
    }

    /// The backlog counts only against the escrow, so that the baseline has a closed form.
    fn get_handoff_time_s(self) -> f64 {
        (self.duration + BACKLOG_DURATION * self.has_escrow.into()).as_secs_f64()
    }

    fn sample_peer(self, rng: &mut ChaCha8Rng) -> Peer {
        let mut sample_exponential = || -(1.0 - rng.random::<f64>()).ln();
        let departure_s = sample_exponential() / DEPARTURE_RATE_PER_S;
        // The holders' turns are independent, so this is wider than the true distribution.
        let poll_delay_s =
            sample_exponential() * compute_poll_interval(TRACKED_SHARD_COUNT).as_secs_f64();
        let is_hostile = self.hostile_fraction > 0.0 && rng.random_bool(self.hostile_fraction);
        Peer {
            is_hostile,
            departure_s: if is_hostile { f64::INFINITY } else { departure_s },
            detection_delay_s: poll_delay_s + SILENCE_DURATION.as_secs_f64(),
            selection_s: 0.0,
            completion_s: 0.0,
            silence_s: f64::INFINITY,
        }
    }

    fn simulate_shard(self, rng: &mut ChaCha8Rng) -> Outcome {
        let end_s = self.get_handoff_time_s();
        let mut members = [(); SHARE_COUNT].map(|()| self.sample_peer(rng));
        let live_count = members.iter().filter(|member| member.is_holding(end_s)).count();
        if live_count >= THRESHOLD {
            return Outcome::Kept;
        } else if !self.has_escrow {
            return Outcome::Lost;
        }
        for member in &mut members {
            member.silence_s =
                member.departure_s.max(ESCROW_DELAY.as_secs_f64()) + member.detection_delay_s;
        }
        let succession = self.select_replicas(members, rng);
        if count_holding_indexes(&succession, end_s) < THRESHOLD {
            return Outcome::Lost;
        }
        match live_count + self.count_finalized_statements(&succession) >= THRESHOLD {
            true => Outcome::Kept,
            false => Outcome::Unconfirmed,
        }
    }

    fn select_replicas(self, members: [Peer; SHARE_COUNT], rng: &mut ChaCha8Rng) -> Succession {
        let start_s = find_nth_time(members.iter().map(|member| member.silence_s), 2);
        let mut succession = members.map(|member| vec![member]);
        let end_s = self.duration.as_secs_f64();
        for peers in &mut succession {
            loop {
                let mut selection_s = peers[peers.len() - 1].silence_s.max(start_s);
                while selection_s < end_s
                    && count_escrow_candidates(Duration::from_secs_f64(selection_s)) < peers.len()
                {
                    selection_s += 60.0;
                }
                if selection_s >= end_s {
                    break;
                }
                let peer = self.sample_peer(rng);
                // A candidate that has already departed counts as found only a full timeout later.
                let silence_s = match peer.departure_s < selection_s {
                    true => selection_s + SILENCE_DURATION.as_secs_f64(),
                    false => peer.departure_s + peer.detection_delay_s,
                };
                let completion_s = selection_s + COPY_DURATION.as_secs_f64();
                peers.push(Peer { selection_s, completion_s, silence_s, ..peer });
            }
        }
        // Once under 5 indexes are held, no further copy completes.
        let departures = succession.iter().flatten().map(|peer| peer.departure_s);
        let losses = departures
            .filter(|&it| it < end_s && count_holding_indexes(&succession, it) < THRESHOLD);
        let loss_s = find_nth_time(losses, 1);
        for peer in succession.iter_mut().flatten().filter(|peer| peer.completion_s > loss_s) {
            peer.completion_s = f64::INFINITY;
        }
        succession
    }

    /// Counts the members that have departed, and whose statements count as their seals.
    fn count_finalized_statements(self, succession: &Succession) -> usize {
        let (members, end_s) =
            (succession.iter().map(|peers| peers[0]), self.duration.as_secs_f64());
        let silences = members.clone().map(|member| member.silence_s);
        let suspension_s = find_nth_time(silences, SHARE_COUNT - QUORUM + 1);
        // The witness of an index is its first peer that is not known to be silent.
        let witnesses = succession.iter().filter_map(|peers| {
            let is_skipped = |it: &&Peer| {
                it.silence_s <= suspension_s
                    || (it.selection_s > 0.0 && it.departure_s < it.selection_s)
            };
            peers.iter().find(|peer| !is_skipped(peer))
        });
        let witnesses = Vec::from_iter(witnesses);
        if witnesses.len() < QUORUM || suspension_s >= end_s {
            return 0;
        }
        let silences = witnesses.iter().map(|witness| witness.silence_s);
        let finalization_s = find_nth_time(silences, (witnesses.len() - QUORUM).max(1)).min(end_s);
        let signer_count =
            witnesses.iter().filter(|it| it.is_honest_and_live(finalization_s)).count();
        let are_others_removed = witnesses.iter().all(|witness| !witness.is_hostile);
        if signer_count < if are_others_removed { THRESHOLD } else { FINALIZATION_QUORUM } {
            return 0;
        }
        members
            .filter(|it| {
                it.is_honest_and_live(suspension_s) && it.departure_s <= self.get_handoff_time_s()
            })
            .count()
    }
}

/// Prints the losses of stalls of several lengths, from `batch_count` times 10,000 trials each.
pub fn print_stall_losses(batch_count: usize) {
    println!("stall_minutes hostile_percent lost_without_escrow lost unconfirmed");
    for (minutes, hostile_fraction) in [(30, 0.0), (120, 0.0), (360, 0.0), (120, 0.01)] {
        let duration = Duration::from_secs(60 * minutes);
        let [without, with] = [false, true].map(|has_escrow| {
            StallModel { duration, hostile_fraction, has_escrow }.estimate_loss(batch_count)
        });
        let cells = [without.lost, with.lost, with.unconfirmed]
            .map(|(record_count, error)| format!("{record_count:.0}±{error:.0}"));
        println!("{minutes} {} {}", 100.0 * hostile_fraction, cells.join(" "));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWO_HOURS: StallModel =
        StallModel { duration: Duration::from_secs(7200), hostile_fraction: 0.0, has_escrow: true };

    #[test]
    fn loss_without_the_escrow_equals_its_closed_form() {
        let probability = 1.0 - (-DEPARTURE_RATE_PER_S * 7200.0).exp();
        let terms = (5..).zip([126.0, 84.0, 36.0, 9.0, 1.0]).map(|(count, combinations)| {
            combinations * probability.powi(count) * (1.0 - probability).powi(9 - count)
        });
        let (lost, error) = StallModel { has_escrow: false, ..TWO_HOURS }.estimate_loss(20).lost;
        assert!((lost - RECORD_COUNT * terms.sum::<f64>()).abs() < 3.0 * error, "lost is {lost}");
    }

    #[test]
    fn escrow_cuts_the_loss_of_2_hours_over_100_times_unconfirmed_records_included() {
        let (baseline, _) = StallModel { has_escrow: false, ..TWO_HOURS }.estimate_loss(20).lost;
        let LossEstimate { lost, unconfirmed } = TWO_HOURS.estimate_loss(100);
        let upper_bound = lost.0 + unconfirmed.0 + 3.0 * (lost.1 + unconfirmed.1);
        assert!(100.0 * upper_bound < baseline, "{lost:?} + {unconfirmed:?} of {baseline}");
    }
}
