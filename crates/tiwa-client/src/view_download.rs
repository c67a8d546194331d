//! Brings a client's directory up to date on a new link, before that carries a circuit.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tiwa_crypto::encoding::encode;
use tiwa_protocol::{
    directory::{PeerId, ViewDownload, ViewRequest},
    link::LinkPurpose,
    overlay::GuardKey,
    overlay::{AccessMessage, select_guards},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    NetworkView, guard_finder::GuardFinder, guard_link::GuardLink, peer_search::PeerSearch,
};

/// Covers the whole first update, because heartbeats or single bytes reset the silence timeout.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(120);
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer download is not kept for resuming. It has then been resumed so often that most of its
/// rows are obsolete, or its sender is faulty.
const MAX_RESUMABLE_BYTES: usize = 4 << 20;

impl GuardFinder {
    /// Fetches, verifies and publishes the first update of `link`. It resumes an interrupted one.
    pub async fn sync_directory(&self, link: &mut GuardLink) -> Result<(), String> {
        let sync = async {
            let network = self.get_network();
            let earlier_parts = network.lock_download().clone();
            if earlier_parts.byte_count() > 0 {
                // Another peer may have sent false parts, so their failure says nothing about this one.
                if self.fetch_update(link, &network, Some(earlier_parts)).await?.is_ok() {
                    return Ok(());
                }
            }
            let has_rejected_update = self.has_rejected_update.load(Ordering::Relaxed);
            let parts = (!has_rejected_update).then(ViewDownload::default);
            let result = self.fetch_update(link, &network, parts).await?;
            self.has_rejected_update.store(result.is_err(), Ordering::Relaxed);
            result
        };
        (timeout(SUBSCRIPTION_TIMEOUT, sync).await)
            .unwrap_or_else(|_| Err("it did not send the directory in time".to_owned()))
    }

    /// No operation starts before the log has recorded a rollback that this client can prove, since
    /// members would confirm old versions until then.
    pub async fn report_rollback(&self, link: &mut GuardLink) -> Result<(), String> {
        let Some(proof) = self.get_network().rollback_proof.clone() else { return Ok(()) };
        link.sender.send_message(encode(&AccessMessage::Rollback(proof)));
        link.renew_subscription();
        let wait_for_record = async {
            while self.get_network().rollback_proof.is_some() {
                let mut download = ViewDownload::default();
                let received_at = receive_update(link, &mut download, |_| {}).await?;
                self.apply_updates(&download, received_at)?;
            }
            Ok(())
        };
        timeout(ROLLBACK_TIMEOUT, wait_for_record).await.unwrap_or_else(|_| {
            Err("the network was rolled back to an earlier state, and has not yet recorded that".into())
        })
    }

    /// Verifies the complete updates in `download`, and publishes any later epoch.
    pub fn apply_updates(
        &self,
        download: &ViewDownload,
        received_at: Instant,
    ) -> Result<(), String> {
        if let Some(network) = self.get_network().apply_updates(download, received_at)? {
            self.network.send_replace(Arc::new(network));
        }
        Ok(())
    }

    /// Continues `parts`, or without them asks for everything since genesis. The outer error is of the
    /// link, and the inner one of the complete update.
    async fn fetch_update(
        &self,
        link: &mut GuardLink,
        network: &NetworkView,
        parts: Option<ViewDownload>,
    ) -> Result<Result<(), String>, String> {
        let request = parts.as_ref().map_or_else(ViewRequest::default, |parts| {
            parts.create_request(network.directory().compute_view_base())
        });
        link.sender.send_message(encode(&AccessMessage::Subscribe(request)));
        let is_resumable = parts.is_some();
        let keep_parts = |download: &ViewDownload| {
            let is_kept = is_resumable
                && !download.is_complete()
                && download.byte_count() <= MAX_RESUMABLE_BYTES;
            *network.lock_download() =
                if is_kept { download.clone() } else { ViewDownload::default() };
        };
        let mut download = parts.unwrap_or_default();
        let received_at = receive_update(link, &mut download, keep_parts).await?;
        Ok(self.apply_updates(&download, received_at))
    }
}

/// Returns `network`, updated by the first of the owner's guards but `guard_id` that answers.
pub async fn fetch_standby_view(
    network: Arc<NetworkView>,
    guard_key: GuardKey,
    guard_id: PeerId,
) -> Option<Arc<NetworkView>> {
    let standby_ids = select_guards(network.directory(), &guard_key).into_iter();
    let standbys =
        standby_ids.filter(|&id| id != guard_id).filter_map(|id| network.directory().get_peer(id));
    let candidates = (standbys.filter(|guard| guard.is_reachable()))
        .map(|guard| (guard.address, Some(guard.identity_key)));
    let mut search = PeerSearch::new(&network, candidates.collect(), LinkPurpose::Bootstrap);
    let finder = GuardFinder {
        network: watch::Sender::new(network),
        guard_key,
        has_rejected_update: false.into(),
    };
    loop {
        let (_, mut link) = search.connect_to_next().await?;
        if finder.sync_directory(&mut link).await.is_ok() {
            return Some(finder.get_network());
        }
    }
}

/// Appends the parts of one update to `download`, and calls `observe` after each. Returns the time at
/// which the first arrived.
async fn receive_update(
    link: &mut GuardLink,
    download: &mut ViewDownload,
    observe: impl Fn(&ViewDownload),
) -> Result<Instant, String> {
    let mut first_received_at = None;
    loop {
        let part = link.receive_view_part().await.ok_or("it sent no directory")?;
        let received_at = *first_received_at.get_or_insert_with(Instant::now);
        let is_complete = download.add_part(&part).map_err(|error| error.to_string())?;
        observe(download);
        if is_complete {
            return Ok(received_at);
        }
    }
}
