//! The path of all of a vault's conditional writes, which repeats one whose outcome is unknown.

use std::{future::ready, ops::ControlFlow};

use futures_util::{FutureExt, TryFutureExt};

use super::{Vault, VaultError};
use crate::{
    ClientError, CompletedRead, OperationError, Plaintext, Precondition, ReadHint, ReadValue,
    RecordKeys, ReleaseDraft, SavedWrite, Version, client::WriteOptions,
};

/// Most writes that one call starts while concurrent writers cause conflicts.
const MAX_WRITE_ATTEMPTS: usize = 16;

/// Calls `attempt` until it fails or breaks with an output. After a conflict, it continues with the
/// `state` of the next call. Fails with [`VaultError::Contention`] after [`MAX_WRITE_ATTEMPTS`].
pub async fn retry_on_conflict<State, Output, Attempt>(
    mut state: State,
    mut attempt: impl FnMut(State) -> Attempt,
) -> Result<Output, VaultError>
where
    Attempt: Future<Output = Result<ControlFlow<Output, State>, VaultError>>,
{
    for _ in 0..MAX_WRITE_ATTEMPTS {
        match attempt(state).await? {
            ControlFlow::Break(output) => return Ok(output),
            ControlFlow::Continue(next_state) => state = next_state,
        }
    }
    Err(VaultError::Contention)
}

/// The versions of one call's attempts that may have taken effect.
#[derive(Default)]
pub struct UnknownOutcomes(Vec<Version>);

impl UnknownOutcomes {
    /// Adds the version in `error`, if that is an unknown outcome.
    pub fn record_error(&mut self, error: &VaultError) {
        if let Some(&OperationError::OutcomeUnknown(version)) = error.as_operation_error() {
            self.0.push(version);
        }
    }

    /// Returns the call's error. `last_error` alone could falsely claim that nothing was changed.
    pub fn select_error(&self, last_error: VaultError) -> VaultError {
        match self.0.last() {
            Some(&version) if !matches!(last_error, VaultError::Fired) => {
                let error = OperationError::OutcomeUnknown(version);
                ClientError::Operation { error, faults: Vec::new() }.into()
            }
            _ => last_error,
        }
    }
}

impl Vault {
    /// Saves `content`, or a deletion, unless the record is newer than `base_version`.
    pub(super) async fn save_version(
        &self,
        keys: &RecordKeys,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        base_version: Option<Version>,
    ) -> Result<SavedWrite, VaultError> {
        let options = WriteOptions::default();
        self.save_with_options(keys, content, base_version, options, ready(())).await
    }

    /// Like [`Self::save_version`], but signs no commit before `commit_barrier` has completed. A
    /// `base_version` that starts a generation requires the record to be absent since then.
    pub(super) async fn save_with_options(
        &self,
        keys: &RecordKeys,
        content: Option<(Plaintext, Option<ReleaseDraft>)>,
        base_version: Option<Version>,
        options: WriteOptions,
        commit_barrier: impl Future<Output = ()>,
    ) -> Result<SavedWrite, VaultError> {
        let _activity = self.client.active_records.open_record(keys.record_id());
        let commit_barrier = commit_barrier.shared();
        // All attempts share it, or a late one could revive a record that was deleted and reclaimed.
        let generation = match base_version {
            Some(version) => version.generation(),
            None => self.client.connect().await.map(|()| self.get_generation(keys))?,
        };
        let base_version = base_version.filter(|&it| it != Version::start_generation(generation));
        let write_version = |base_version| {
            let precondition = match base_version {
                None => Precondition::AbsentSince(generation),
                version => Precondition::NotNewerThan(version),
            };
            self.client
                .run_write(keys, content.clone(), precondition, options, commit_barrier.clone())
                .map(|result| self.collect_faults(result, |saved| &saved.faults))
                .err_into()
        };
        let read_header = || {
            let read = self.client.read(keys, ReadHint::HeaderOnly);
            read.map(|result| self.collect_faults(result, |read| &read.faults)).err_into()
        };
        retry_unknown_outcomes(base_version, content.is_none(), write_version, read_header).await
    }
}

/// Calls `write_version` with the version to replace, until an outcome is definite.
///
/// It writes again even if an earlier attempt is visible, because only receipts prove that no
/// concurrent write will replace that one. It never replaces another writer's content: the change
/// would discard it, and could be visible both before and after it.
async fn retry_unknown_outcomes<T, Write, Read>(
    mut base_version: Option<Version>,
    is_deletion: bool,
    mut write_version: impl FnMut(Option<Version>) -> Write,
    mut read_header: impl FnMut() -> Read,
) -> Result<T, VaultError>
where
    Write: Future<Output = Result<T, VaultError>>,
    Read: Future<Output = Result<CompletedRead, VaultError>>,
{
    let mut unknown = UnknownOutcomes::default();
    for _ in 0..MAX_WRITE_ATTEMPTS {
        let error = match write_version(base_version).await {
            Ok(saved) => return Ok(saved),
            Err(error) => error,
        };
        unknown.record_error(&error);
        // After an unknown outcome, a conflict may be with this call's own commit.
        if unknown.0.is_empty() || !error.may_be_contention() {
            return Err(unknown.select_error(error));
        }
        let Ok(latest) = read_header().await else { break };
        let is_own = latest.version.is_some_and(|version| unknown.0.contains(&version));
        let is_deleted = latest.value == ReadValue::NotFound && latest.version > base_version;
        if !(is_own || latest.version == base_version || (is_deletion && is_deleted)) {
            break;
        }
        base_version = latest.version;
    }
    Err(unknown.select_error(VaultError::Contention))
}

#[cfg(test)]
mod tests {
    use super::{OperationError::*, *};

    const BASE: Version = Version { counter: 1, random: 0 };
    const OWN: Version = Version { counter: 2, random: 0 };
    const OTHER: Version = Version { counter: 3, random: 0 };
    const DELETION: Version = Version { counter: 4, random: 0 };

    /// Writes fail with `errors` and then succeed. Returns the result and each write's base version.
    fn run_retries(
        is_deletion: bool,
        errors: &[OperationError],
        read_versions: &[Version],
    ) -> (Result<(), VaultError>, Vec<Version>) {
        let (mut read_versions, mut base_versions) = (read_versions.iter().copied(), Vec::new());
        let write_version = |base_version| {
            let error = errors.get(base_versions.len()).cloned();
            base_versions.extend(base_version);
            let error = error.map(|error| ClientError::Operation { error, faults: Vec::new() });
            ready(error.map_or(Ok(()), |error| Err(error.into())))
        };
        let read_header = || {
            ready(read_versions.next().ok_or(VaultError::Unconfirmed).map(|version| {
                let value =
                    if version == DELETION { ReadValue::NotFound } else { ReadValue::Unchanged };
                CompletedRead {
                    version: Some(version),
                    value,
                    release: None,
                    is_permanent_marker: false,
                    faults: Vec::new(),
                }
            }))
        };
        let retries = retry_unknown_outcomes(Some(BASE), is_deletion, write_version, read_header);
        (retries.now_or_never().unwrap(), base_versions)
    }

    #[test]
    fn unknown_outcome_is_repeated_over_the_base_or_the_same_change() {
        for (is_deletion, latest) in [(false, BASE), (false, OWN), (true, DELETION)] {
            let (result, bases) = run_retries(is_deletion, &[OutcomeUnknown(OWN)], &[latest]);
            assert!(result.is_ok() && bases == [BASE, latest]);
        }
        let (result, bases) =
            run_retries(false, &[OutcomeUnknown(OWN), Conflict(OWN)], &[BASE, OWN]);
        assert!(result.is_ok() && bases == [BASE, BASE, OWN]);
    }

    #[test]
    fn outcome_stays_unknown_after_another_writer_or_a_later_error() {
        let unknown = OutcomeUnknown(OWN);
        for (is_deletion, later_error, read_versions) in [
            (false, None, &[OTHER][..]),
            (true, None, &[OTHER]),
            (false, None, &[DELETION]),
            (false, None, &[]),
            (false, Some(Refused), &[BASE]),
            (false, Some(Conflict(OTHER)), &[BASE, OTHER]),
        ] {
            let errors = Vec::from_iter([unknown.clone()].into_iter().chain(later_error));
            let (result, bases) = run_retries(is_deletion, &errors, read_versions);
            assert_eq!(result.unwrap_err().as_operation_error(), Some(&unknown));
            assert_eq!(bases, vec![BASE; errors.len()]);
        }
    }

    #[test]
    fn first_conflict_and_any_firing_are_definite() {
        let (result, _) = run_retries(false, &[Conflict(OTHER)], &[BASE]);
        assert_eq!(result.unwrap_err().get_conflicting_version(), Some(OTHER));
        let (result, _) = run_retries(false, &[OutcomeUnknown(OWN), Fired(BASE)], &[BASE]);
        assert!(matches!(result, Err(VaultError::Fired)));
    }
}
