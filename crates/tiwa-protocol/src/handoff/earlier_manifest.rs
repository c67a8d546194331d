//! Finds the configuration that the members' stores hold, if they were restored to before the
//! handoff that started an abandoned one.

use std::{collections::BTreeMap, time::Duration};

use tiwa_crypto::{
    encoding::decode,
    hash::Digest,
    keys::RecordId,
    vss::{Share, THRESHOLD},
};
use zeroize::Zeroizing;

use super::{
    Manifest, Message,
    context::{Context, RetryTimer, StepError, StepResult, ignore_unless},
    durable::{RECORD_READ_COST_BYTES, Row},
    shard::Shard,
};
use crate::{directory::PeerId, placement::ConfigurationId, register::RecordStore};

const RETRY_STEP: Duration = Duration::from_secs(1);

/// The directory has only the active manifest's hash, so 5 members must supply an earlier one.
#[derive(Default)]
pub(super) struct EarlierManifestSearch {
    hashes_by_member: BTreeMap<PeerId, Digest>,
    /// Present from the fifth equal reply until it is taken.
    pub result: Option<Box<Manifest>>,
    timer: RetryTimer,
}

/// Returns the manifest that this peer has installed for `configuration`.
pub(super) fn load_installed_manifest(
    store: &mut dyn RecordStore,
    configuration: ConfigurationId,
) -> Option<Manifest> {
    let (keys, _) = store.list_configuration(configuration);
    keys.iter().filter(|key| key.is_metadata()).find_map(|key| {
        let manifest: Manifest = decode(&Zeroizing::new(store.get_record(key).ok()??)).ok()?;
        let shares: Option<BTreeMap<RecordId, Share>> =
            Row::Shares(manifest.compute_hash()).load(store, configuration).ok()??;
        shares.is_none().then_some(manifest)
    })
}

impl Shard {
    pub fn request_earlier_manifests(&mut self, context: &mut Context) {
        let search = &mut self.loss.earlier_manifest_search;
        if search.timer.start_attempt(RETRY_STEP, context.now) {
            for member in self.active.seats.map(|seat| seat.peer_id) {
                if !search.hashes_by_member.contains_key(&member) {
                    let (id, selection) = (self.active.id, &self.signer.selection);
                    context.send_for_target(member, id, selection, Message::GetEarlierManifest);
                }
            }
        }
    }

    pub fn send_earlier_manifest(&self, context: &mut Context, requester: PeerId) -> StepResult {
        ignore_unless(context.directory.is_abandoned(self.active.id))?;
        context.verify_request_rate(requester)?;
        let manifest = (self.held.range(..self.active.id.number).rev())
            .find_map(|&it| load_installed_manifest(context.store, self.get_configuration_id(it)))
            .ok_or(StepError::Ignored)?;
        context.charge_requester(requester, (manifest.records.len() + 1) * RECORD_READ_COST_BYTES);
        let message = Message::EarlierManifest(Box::new(manifest));
        context.send_message(requester, self.active.id, message);
        Ok(())
    }

    pub fn handle_earlier_manifest(&mut self, member: PeerId, manifest: Box<Manifest>) {
        let search = &mut self.loss.earlier_manifest_search;
        if search.timer.attempt_count > 0 && !search.hashes_by_member.contains_key(&member) {
            let hash = manifest.compute_hash();
            search.hashes_by_member.insert(member, hash);
            if search.hashes_by_member.values().filter(|&&it| it == hash).count() == THRESHOLD {
                search.result = Some(manifest);
            }
        }
    }
}
