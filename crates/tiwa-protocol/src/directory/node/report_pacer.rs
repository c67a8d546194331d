//! Decides when a peer sends its findings.
//!
//! In a large network, reports at every tick would overload the authorities just when they are needed.
//! See `journal/report-storm.md`.

use std::time::Duration;

use super::context::Context;
use crate::{directory::Finding, time::MonotonicTime};

/// The time for which a report counts where peers repeat it at every tick.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// In a large network, an unchanged report is repeated at this interval, and counts that much longer.
const REPEAT_INTERVAL: Duration = Duration::from_secs(4);
/// During a burst of handoffs the missing seals change at every tick.
const SEAL_CHANGE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ReportPacer {
    sent_findings: Vec<Finding>,
    sent_at: MonotonicTime,
    attempt_index: u32,
}

/// Who gets a report.
pub(super) enum Audience {
    Contacts,
    Authorities,
}

impl Context {
    pub fn get_report_lifetime(&self) -> Duration {
        REPORT_LIFETIME + if self.is_relaying_required() { REPEAT_INTERVAL } else { Duration::ZERO }
    }
}

impl ReportPacer {
    /// Returns who needs `findings` now. An empty report withdraws the previous one. Only silence is
    /// relayed, because an authority can confirm no other finding by itself.
    pub fn select_audience(
        &mut self,
        context: &Context,
        findings: &[Finding],
        attempt_index: u32,
    ) -> Option<Audience> {
        let list_urgent = |findings: &[Finding]| {
            Vec::from_iter(
                findings.iter().copied().filter(|it| !matches!(it, Finding::SealWithheld(..))),
            )
        };
        let age = context.now.duration_since(self.sent_at);
        let is_due = match findings == self.sent_findings && attempt_index == self.attempt_index {
            _ if !context.is_relaying_required() => !findings.is_empty(),
            true => !findings.is_empty() && age >= REPEAT_INTERVAL,
            false => {
                age >= SEAL_CHANGE_INTERVAL
                    || list_urgent(findings) != list_urgent(&self.sent_findings)
            }
        };
        if !is_due {
            return None;
        }
        let previous = std::mem::replace(&mut self.sent_findings, findings.to_vec());
        (self.sent_at, self.attempt_index) = (context.now, attempt_index);
        let is_silence =
            findings.iter().chain(&previous).all(|it| matches!(it, Finding::Silent(_)));
        // A relay is connected to every authority, and each of those then counts the groups itself.
        let is_connected = context.directory.has_large_core() && context.is_relay();
        Some(if is_silence && !is_connected { Audience::Contacts } else { Audience::Authorities })
    }
}
