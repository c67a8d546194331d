//! A shard's response to an abandonment or a rollback in the directory.

use std::{sync::Arc, time::Duration};

use super::{
    Manifest,
    context::{Context, StepResult},
    dealer::DealerState,
    earlier_manifest::EarlierManifestSearch,
    salvage::SalvageSearch,
    shard::Shard,
};
use crate::time::MonotonicTime;

/// Every remaining member is asked for an abandoned configuration's manifest within this time.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The holders of another configuration send its manifest 4 times within this time.
const SALVAGE_TIMEOUT: Duration = Duration::from_secs(4);

/// What a member reports about the records that its configuration cannot serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossReport {
    /// The records whose highest known version has under 5 shares, or a fragment that it cannot repair.
    pub unreadable_record_count: usize,
    /// Whether the member lacks a fragment of which under 5 holders have supplied pieces.
    pub lacks_fragments: bool,
    /// Whether some records stay unconfirmed until earlier members return or are abandoned.
    pub awaits_members: bool,
}

#[derive(Default)]
pub(super) struct LossState {
    /// When the directory first showed the active configuration as abandoned or rolled back.
    noticed_at: Option<MonotonicTime>,
    /// When it first showed the configuration as abandoned, which can follow a rollback.
    abandoned_at: Option<MonotonicTime>,
    /// Whether the directory has shown a restore during the active configuration.
    is_restored: bool,
    /// Whether the shard's base is a substitute for a manifest that no member supplied.
    pub has_substitute_base: bool,
    pub earlier_manifest_search: EarlierManifestSearch,
    pub salvage_search: SalvageSearch,
    pub report: LossReport,
}

impl Shard {
    /// Ends a configuration that is restored, abandoned or rolled back.
    pub fn handle_loss(&mut self, context: &mut Context) -> StepResult {
        if context.directory.is_restored(self.active.id.shard) && !self.loss.is_restored {
            // The directory refuses earlier proposals.
            (self.loss.is_restored, self.coordinator) = (true, None);
            self.is_handoff_requested = true;
        }
        if context.directory.is_abandoned(self.active.id) && self.loss.abandoned_at.is_none() {
            (self.loss.abandoned_at, self.coordinator) = (Some(context.now), None);
            // The contributions for the same offers now include a salvaged configuration.
            self.dealer = DealerState::default();
        }
        let is_rolled_back = context.directory.is_rolled_back(self.active.id.shard);
        if self.loss.noticed_at.is_some()
            || !(is_rolled_back || context.directory.is_abandoned(self.active.id))
        {
            return Ok(());
        }
        self.loss.noticed_at = Some(context.now);
        (self.coordinator, self.is_handoff_requested) = (None, true);
        if is_rolled_back && self.active.find_member_index(context.peer_id).is_some() {
            context.shared.member.stop_serving(self.active.id.shard);
            let loaded = self.load_base(context);
            return self.seal_configuration(context).and(loaded);
        }
        Ok(())
    }

    /// Whether the active configuration is abandoned, and holders of another may not yet be known.
    pub fn is_awaiting_salvage(&self, context: &Context) -> bool {
        context.directory.is_abandoned(self.active.id)
            && self.loss.abandoned_at.is_none_or(|time| context.now < time + SALVAGE_TIMEOUT)
    }

    /// Continues without the manifest of an abandoned configuration. Returns whether it does.
    pub fn substitute_missing_base(&mut self, context: &mut Context) -> bool {
        if !context.directory.is_abandoned(self.active.id)
            || (self.base.is_some() && !self.loss.has_substitute_base)
        {
            return false;
        }
        self.request_earlier_manifests(context);
        if self.loss.noticed_at.is_none_or(|time| context.now < time + MANIFEST_TIMEOUT) {
            return false;
        }
        if let Some(earlier) = self.loss.earlier_manifest_search.result.take() {
            self.base = Some(Arc::new(earlier.into_substitute(self.active.clone())));
            (self.loss.has_substitute_base, self.coordinator, self.signer.offer) =
                (true, None, None);
        } else if self.base.is_none() {
            self.base = Some(Arc::new(Manifest::new(self.active.clone())));
            self.loss.has_substitute_base = true;
        }
        self.loss.has_substitute_base
    }
}
