//! Issues the open-loop operations of the timed part.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tiwa_client::{ClientError, OperationObserver, OperationStep};
use tiwa_protocol::directory::PeerId;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    probes::{OperationSteps, StepRecorder},
    users::{OBSERVER, Users},
};
use crate::{
    schedule::{Arrival, OperationKind},
    time_breakdown::RefusalCause,
};

/// The measurement of one timed operation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sample {
    /// The scheduled arrival, in whole seconds of the timed part.
    pub offset_s: u32,
    pub kind: OperationKind,
    pub record_index: usize,
    /// The owner's first guard, at the end of the operation.
    pub guard_id: Option<PeerId>,
    /// Whether that guard ran on the owner's host. Only a merge of several hosts sets it.
    pub is_guard_local: bool,
    /// From the scheduled arrival until the operation's task ran.
    pub scheduler_lag: Duration,
    pub outcome: Outcome,
    /// The size of the content that was transferred, or else the size in the schedule.
    pub content_bytes: usize,
    pub useful_bytes: usize,
    pub steps: OperationSteps,
}

/// Durations count from the scheduled arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The operation has not ended. It counts as refused.
    Open,
    Answered(Duration),
    /// Also an unknown outcome.
    Refused(Duration, RefusalCause),
}

/// The operations that have arrived so far, in order. Clones share them.
#[derive(Clone, Default)]
pub struct SampleLog(Arc<Mutex<Vec<Sample>>>);

impl Sample {
    /// Returns `None` unless the operation was answered.
    pub fn get_latency(&self) -> Option<Duration> {
        if let Outcome::Answered(latency) = self.outcome { Some(latency) } else { None }
    }

    pub fn get_refusal(&self) -> Option<(Duration, RefusalCause)> {
        if let Outcome::Refused(delay, cause) = self.outcome { Some((delay, cause)) } else { None }
    }
}

impl SampleLog {
    pub fn lock_samples(&self) -> MutexGuard<'_, Vec<Sample>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns the index of the new sample.
    fn add_arrival(
        &self,
        Arrival { offset, kind, record_index, content_bytes, .. }: Arrival,
    ) -> usize {
        let mut samples = self.lock_samples();
        samples.push(Sample {
            offset_s: offset.as_secs() as u32,
            kind,
            record_index,
            guard_id: None,
            is_guard_local: false,
            scheduler_lag: Duration::ZERO,
            outcome: Outcome::Open,
            content_bytes,
            useful_bytes: 0,
            steps: OperationSteps::default(),
        });
        samples.len() - 1
    }

    /// A saved write still reports the circuits to its remaining members.
    fn create_observer(&self, index: usize, arrival_time: Instant) -> OperationObserver {
        let kind = self.lock_samples()[index].kind;
        let is_write = matches!(kind, OperationKind::Write | OperationKind::Delete);
        let (log, recorder) = (self.clone(), Mutex::new(StepRecorder::new(is_write)));
        Arc::new(move |step: OperationStep<'_>| {
            let mut recorder = recorder.lock().expect("no holder of the lock panics");
            recorder.record_step(
                &mut log.lock_samples()[index].steps,
                step,
                arrival_time.elapsed(),
            );
        })
    }
}

/// Starts each of `arrivals` at its offset from `start`, and returns when all have ended.
pub async fn run_arrivals(
    users: Arc<Users>,
    arrivals: Vec<Arrival>,
    start: Instant,
    log: SampleLog,
) {
    let mut tasks = JoinSet::new();
    for arrival in arrivals {
        let (users, log, arrival_time) = (users.clone(), log.clone(), start + arrival.offset);
        sleep_until(arrival_time).await;
        let index = log.add_arrival(arrival);
        let observer = log.create_observer(index, arrival_time);
        tasks.spawn(OBSERVER.scope(observer, async move {
            log.lock_samples()[index].scheduler_lag = arrival_time.elapsed();
            let result = run_operation(&users, arrival).await;
            let (delay, guard_id) =
                (arrival_time.elapsed(), users.find_guard(arrival.record_index));
            let sample = &mut log.lock_samples()[index];
            sample.guard_id = guard_id;
            sample.outcome = match &result {
                Ok(_) => Outcome::Answered(delay),
                Err(error) => Outcome::Refused(delay, classify_error(error)),
            };
            let transferred_bytes = result.ok().flatten();
            sample.content_bytes = transferred_bytes.unwrap_or(sample.content_bytes);
            sample.useful_bytes = transferred_bytes.unwrap_or(0);
        }));
        while let Some(result) = tasks.try_join_next() {
            result.expect("an operation panicked");
        }
    }
    tasks.join_all().await;
}

fn classify_error(error: &ClientError) -> RefusalCause {
    match error {
        ClientError::Busy { .. } => RefusalCause::Busy,
        ClientError::GuardUnreachable(_) => RefusalCause::GuardUnreachable,
        ClientError::Token(_) => RefusalCause::Token,
        _ => RefusalCause::Committee,
    }
}

/// Returns the size of the transferred content, if it has any.
async fn run_operation(users: &Users, arrival: Arrival) -> Result<Option<usize>, ClientError> {
    let Arrival { kind, record_index, content_bytes, .. } = arrival;
    let written_bytes = (kind == OperationKind::Write).then_some(content_bytes);
    // Boxed, so that a task has the size of its own operation only.
    match kind {
        OperationKind::Read => Box::pin(users.read_record(record_index, false)).await,
        OperationKind::CheckIn => Box::pin(users.check_in(record_index)).await.map(|()| None),
        OperationKind::Write | OperationKind::Delete => {
            let write = Box::pin(users.write_record(record_index, written_bytes));
            write.await.map(|()| written_bytes)
        }
    }
}
