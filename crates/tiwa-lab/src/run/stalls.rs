//! Suspends processes for a share of the time, as a busy machine would.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::mpsc::{self, RecvTimeoutError},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

const SLICE_MS: Range<f64> = 10.0..100.0;

/// The share of the time for which each process is suspended, by process ID.
pub type StallTargets = BTreeMap<u32, f64>;

/// Dropping it resumes every process.
pub struct Staller {
    targets: StallTargets,
    /// Dropping the sender ends the thread.
    worker: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Staller {
    pub fn new() -> Self {
        Self { targets: StallTargets::new(), worker: None }
    }

    /// Replaces the targets. On return no other process is suspended, or gets a later signal.
    pub fn set_targets(&mut self, targets: StallTargets) {
        if targets == self.targets {
            return;
        }
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            thread.join().expect("the thread does not panic");
        }
        self.targets = targets.clone();
        if !targets.is_empty() {
            let (sender, receiver) = mpsc::channel();
            let thread = std::thread::spawn(move || stall_processes(&targets, &receiver));
            self.worker = Some((sender, thread));
        }
    }
}

impl Drop for Staller {
    fn drop(&mut self) {
        self.set_targets(StallTargets::new());
    }
}

/// Draws how long a process with the stall share `share` next stays suspended, or running.
fn draw_period(share: f64, is_suspended: bool) -> Duration {
    let factor = if is_suspended { 1.0 } else { (1.0 - share) / share };
    Duration::from_secs_f64((factor * rand::random_range(SLICE_MS) / 1000.0).min(86_400.0))
}

fn stall_processes(targets: &StallTargets, stop: &mpsc::Receiver<()>) {
    // A process that has exited needs no signal.
    let send_signal = |pid: u32, signal| _ = kill(Pid::from_raw(pid as i32), signal);
    let mut changes: BTreeMap<_, _> = (targets.iter())
        .map(|(&pid, &share)| ((Instant::now() + draw_period(share, false), pid), true))
        .collect();
    while let Some(((time, pid), is_suspended)) = changes.pop_first()
        && stop.recv_timeout(time.saturating_duration_since(Instant::now()))
            == Err(RecvTimeoutError::Timeout)
    {
        send_signal(pid, if is_suspended { Signal::SIGSTOP } else { Signal::SIGCONT });
        let next_time = Instant::now() + draw_period(targets[&pid], is_suspended);
        changes.insert((next_time, pid), !is_suspended);
    }
    targets.keys().for_each(|&pid| send_signal(pid, Signal::SIGCONT));
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};

    use super::*;

    #[test]
    fn target_is_suspended_repeatedly_and_runs_afterwards() {
        let mut child = Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        let (pid, mut staller) = (Pid::from_raw(child.id() as i32), Staller::new());
        staller.set_targets([(child.id(), 0.5)].into());
        for _ in 0..2 {
            let status = waitpid(pid, Some(WaitPidFlag::WUNTRACED));
            assert_eq!(status, Ok(WaitStatus::Stopped(pid, Signal::SIGSTOP)));
        }
        drop(staller);
        assert!(child.wait().unwrap().success());
    }
}
