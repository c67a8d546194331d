//! Shows a transfer on standard error: as a bar on a terminal, and otherwise as lines.

use std::{
    io::{IsTerminal, stderr},
    sync::{Mutex, OnceLock, PoisonError},
};

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use tiwa_client::vault::{Progress, TransferState};

use super::output::print_progress;

/// Lines are at least this many bytes, and 1% of the total, apart.
const MIN_LINE_STEP_BYTES: u64 = 1 << 20;

/// Returns a progress callback. Dropping it erases the bar.
pub fn create_progress_display(label: &'static str) -> impl Fn(Progress) + Sync {
    let (bar, last_line) = (OnceLock::new(), Mutex::new(None));
    move |Progress { completed_bytes, total_bytes, state }| {
        let message = match state {
            TransferState::Running => "",
            TransferState::PausedForCheckIn => ", paused for a check-in",
            TransferState::Retrying => ", waiting for the network",
        };
        if stderr().is_terminal() {
            let bar = bar.get_or_init(|| create_bar(label, total_bytes.is_some()));
            bar.set_length(total_bytes.unwrap_or(completed_bytes));
            bar.set_position(completed_bytes);
            return bar.set_message(message);
        }
        let step_bytes = MIN_LINE_STEP_BYTES.max(total_bytes.unwrap_or(0) / 100);
        let line = (completed_bytes / step_bytes, state);
        if last_line.lock().unwrap_or_else(PoisonError::into_inner).replace(line) != Some(line) {
            let total =
                total_bytes.map_or(String::new(), |bytes| format!(" of {}", HumanBytes(bytes)));
            print_progress(&format!("{label}: {}{total}{message}", HumanBytes(completed_bytes)));
        }
    }
}

fn create_bar(label: &'static str, has_total: bool) -> ProgressBar {
    let template = if has_total {
        "{prefix}: {bytes} of {total_bytes}, {eta} left{msg} {wide_bar}"
    } else {
        "{prefix}: {bytes}{msg}"
    };
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    ProgressBar::no_length().with_style(style).with_prefix(label)
}
