//! Compares the check-ins of two devices with a model of what each has seen.

use std::{collections::BTreeMap, time::Duration};

use futures_util::FutureExt;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiwa_client::{
    Identity, Secret, Vault,
    vault::{Deadline, Hazard, PutMode, ReleaseChange, ReleasePlan, ReleaseState, VaultError},
};

use self::Command::*;
use crate::{
    cluster::{Cluster, run_scenario},
    owner::{save_text, set_release},
};

const NAME: &str = "story";

/// A parameter is the number of recipients.
#[derive(Clone, Copy, Debug)]
enum Command {
    Set(u8),
    /// The other device overwrites the record between the plan and its write.
    ConflictingSet(u8),
    /// The call is dropped before it sends a request.
    InterruptedSet(u8),
    Put,
    Get,
    Cancel,
    Remove,
    /// Two handoffs, which reclaim a deletion marker.
    Reclaim,
    CheckIn,
    List,
}

#[derive(Clone, Copy, PartialEq)]
struct Terms {
    /// Identifies the first deadline.
    creation_step_index: usize,
    recipient_count: u8,
}

#[derive(Default)]
struct Model {
    has_record: bool,
    terms: Option<Terms>,
    /// By device index. `None` if only a check-in has reported the release.
    seen_terms: BTreeMap<usize, Option<Terms>>,
}

impl Model {
    fn mark_seen(&mut self, device_index: usize) {
        self.seen_terms.extend(self.terms.map(|terms| (device_index, Some(terms))));
    }

    async fn read_record(&self, vault: &Vault) {
        match vault.get(NAME).await {
            Err(VaultError::NotFound) => assert!(!self.has_record),
            result => assert!(result.map(|_| self.has_record).unwrap()),
        }
    }

    async fn write_record(&mut self, vault: &Vault, device_index: usize) {
        self.read_record(vault).await;
        save_text(vault, NAME, "content").await;
        self.has_record = true;
        self.mark_seen(device_index);
    }

    async fn plan_change(&self, vault: &Vault, recipient_count: u8) -> ReleasePlan {
        self.read_record(vault).await;
        let recipients = (0..recipient_count)
            .map(|index| Identity::derive(&Secret::from_bytes([index; 32])).to_recipient());
        let change = ReleaseChange {
            recipients: Some(recipients.collect()),
            deadline: self.terms.is_none().then_some(Deadline::After(Duration::from_secs(86_400))),
            is_anonymous: None,
        };
        vault.plan_release_change(NAME, change, &|_| {}).await.unwrap()
    }

    async fn verify_report(&mut self, vault: &Vault, device_index: usize, is_check_in: bool) {
        let report = if is_check_in { vault.check_in().await } else { vault.list_releases().await };
        let report = report.unwrap();
        assert!(report.is_complete(), "{report:?}");
        let states = report.releases.iter().map(|release| &release.state);
        let are_pending = states.map(|state| matches!(state, Ok(ReleaseState::Pending { .. })));
        assert!(are_pending.eq(self.terms.map(|_| true)), "{report:?}");

        let changes = vault.list_external_changes(&report).unwrap();
        vault.mark_cancellations_seen(&changes);
        let outdated = (self.seen_terms.get(&device_index))
            .filter(|&&seen| self.terms.is_none() || (seen.is_some() && seen != self.terms));
        assert_eq!(
            Vec::from_iter(changes.iter().map(|change| change.is_cancelled)),
            Vec::from_iter(outdated.map(|_| self.terms.is_none()))
        );
        if self.terms.is_none() {
            self.seen_terms.remove(&device_index);
        } else if is_check_in {
            self.seen_terms.entry(device_index).or_default();
        } else {
            vault.mark_releases_seen(&report);
            self.mark_seen(device_index);
        }
    }
}

async fn run_commands(cluster: &mut Cluster, commands: &[(usize, Command)]) {
    let (owner, laptop) = cluster.create_owner();
    let devices = [laptop, cluster.add_device(&owner)].map(|it| it.with_consent_handler(|_| true));
    let mut model = Model::default();
    for (step_index, &(device_index, command)) in commands.iter().enumerate() {
        println!("step {step_index}: device {device_index}: {command:?}");
        let vault = &devices[device_index];
        if !model.has_record && !matches!(command, Put | Get | Reclaim | CheckIn | List) {
            model.write_record(vault, device_index).await;
        }
        match command {
            Set(recipient_count) => {
                vault.set_release(model.plan_change(vault, recipient_count).await).await.unwrap();
                let creation_step_index =
                    model.terms.map_or(step_index, |terms| terms.creation_step_index);
                model.terms = Some(Terms { creation_step_index, recipient_count });
                model.mark_seen(device_index);
            }
            ConflictingSet(recipient_count) => {
                let plan = model.plan_change(vault, recipient_count).await;
                model.write_record(&devices[1 - device_index], 1 - device_index).await;
                assert!(matches!(vault.set_release(plan).await, Err(VaultError::OutdatedPlan)));
            }
            InterruptedSet(recipient_count) => {
                let plan = model.plan_change(vault, recipient_count).await;
                vault.close().await.unwrap();
                assert!(vault.set_release(plan).now_or_never().is_none());
            }
            Put => model.write_record(vault, device_index).await,
            Get => model.read_record(vault).await,
            Cancel => {
                assert_eq!(vault.cancel_release(NAME).await.unwrap(), model.terms.take().is_some());
                model.seen_terms.remove(&device_index);
            }
            Remove => {
                model.read_record(vault).await;
                vault.remove(NAME).await.unwrap();
                (model.has_record, model.terms) = (false, None);
                model.seen_terms.remove(&device_index);
            }
            Reclaim => {
                cluster.restart_after(Duration::ZERO).await;
                cluster.restart_after(Duration::ZERO).await;
            }
            CheckIn => model.verify_report(vault, device_index, true).await,
            List => model.verify_report(vault, device_index, false).await,
        }
    }
}

fn verify_sequences(sequences: &[&[(usize, Command)]]) {
    run_scenario(12, 1, async |cluster| run_commands(cluster, &sequences.concat()).await);
}

#[test]
fn terms_that_another_device_restores_are_reported() {
    verify_sequences(&[
        &[(0, Set(2)), (0, Set(1)), (1, Set(2)), (0, Get), (0, CheckIn), (0, List)],
        &[(1, Set(1)), (0, List), (0, ConflictingSet(2)), (1, Set(2)), (0, CheckIn)],
    ]);
}

#[test]
fn cancellation_is_reported_after_a_failed_change() {
    verify_sequences(&[
        &[(0, Set(1)), (0, ConflictingSet(2)), (1, Cancel), (0, CheckIn)],
        &[(0, ConflictingSet(1)), (0, CheckIn)],
        &[(1, Set(1)), (0, CheckIn), (1, Cancel), (0, CheckIn)],
        &[(0, Set(1)), (0, InterruptedSet(3)), (1, Cancel), (0, Get), (0, CheckIn), (0, CheckIn)],
    ]);
}

#[test]
fn removal_is_reported_after_its_marker_is_reclaimed() {
    verify_sequences(&[
        &[(0, Set(1)), (1, Remove), (0, Reclaim), (0, Get)],
        &[(0, CheckIn), (0, CheckIn)],
    ]);
}

#[test]
fn setting_a_release_does_not_count_as_reading_its_content() {
    run_scenario(12, 1, async |cluster| {
        let (owner, vault) = cluster.create_owner();
        save_text(&vault, NAME, "content").await;
        let replacement = cluster.add_device(&owner);
        replacement.recover_records().await.unwrap();
        let consenting = replacement.with_consent_handler(|_| true);
        set_release(&consenting, NAME, Duration::from_secs(3600)).await;
        match replacement.put(NAME, b"backup".to_vec(), PutMode::Overwrite).await {
            Err(VaultError::ConsentRequired(hazards)) => {
                assert_eq!(hazards, [Hazard::UnreadContent])
            }
            result => panic!("expected a request for consent: {result:?}"),
        }
    });
}

#[test]
fn reports_match_the_model_after_seeded_commands() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    // No `Set` has the terms of the interrupted one, which its device would accept as its own.
    let changes = [Set(1), Set(2), ConflictingSet(2), InterruptedSet(3), Put, Get, Cancel, Remove];
    let mut commands = Vec::new();
    for round_index in 0..10 {
        let round = [
            Some(Set(rng.random_range(1..=2))),
            changes.choose(rng).copied(),
            changes.choose(rng).copied(),
            (round_index % 5 == 4).then_some(Reclaim),
            [CheckIn, List].choose(rng).copied(),
        ];
        commands.extend(round.into_iter().flatten().map(|it| (rng.random_range(0..2), it)));
    }
    verify_sequences(&[&commands, &[(0, CheckIn), (1, CheckIn)]]);
}
