//! Repeats one request to an issuer of storage tokens, until it answers or counts as silent.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tiwa_crypto::encoding::decode;
use tiwa_protocol::{
    directory::{Directory, IssuerInfo, PeerId},
    register::{OutgoingRequest, Request, RequestEvent, RequestId},
    token::{IssuerRefusal, IssuerReply, PendingRequest, UnblindedBatch},
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{Client, TokenError, session::Command};

/// Each failure adds this much delay to the retry after the next, up to [`MAX_RETRY_DELAY`].
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A single failure may be that of a relay. An overload is no failure of the issuer.
const MIN_SILENT_FAILURE_COUNT: usize = 2;
/// Trying another issuer costs a voucher, so a slow one gets this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// With an epoch of this age the client does not wait for that, if exit relays report the issuer as
/// unreachable. An idle directory has an epoch every 3 s.
const STALLED_EPOCH_AGE_MS: u64 = 4_000;
/// How long a client avoids a silent issuer.
const SILENCE_DURATION: Duration = Duration::from_secs(600);

pub(crate) enum IssuerAnswer {
    /// `None` if the payment is invalid.
    Batch(Option<UnblindedBatch>),
    /// This issuer gave no valid answer, although the directory still assigns the request to it.
    Silence(PeerId),
    /// The directory assigns the request to another issuer, or to none.
    Reassigned,
}

/// The issuers that a client and its clones have found silent, and until when each counts as such.
#[derive(Clone, Default)]
pub(crate) struct SilentIssuers(Arc<Mutex<BTreeMap<PeerId, Instant>>>);

impl SilentIssuers {
    /// Forgets the others, which may have returned, if the client has no alternative to `peer_id`: it
    /// was already silent, or all `signing_ids` now are.
    pub fn insert_peer(&self, peer_id: PeerId, mut signing_ids: impl Iterator<Item = PeerId>) {
        let mut peers = self.lock_peers();
        let was_silent = peers.insert(peer_id, Instant::now() + SILENCE_DURATION).is_some();
        if was_silent || signing_ids.all(|id| peers.contains_key(&id)) {
            peers.retain(|&id, _| id == peer_id);
        }
    }

    pub fn list_peers(&self) -> Vec<PeerId> {
        let mut peers = self.lock_peers();
        peers.retain(|_, until| *until > Instant::now());
        peers.keys().copied().collect()
    }

    fn lock_peers(&self) -> MutexGuard<'_, BTreeMap<PeerId, Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Client {
    /// Sends what `build_request` returns to the issuer that `find_issuer` names in the latest
    /// directory. The caller applies a timeout.
    pub(crate) async fn call_issuer(
        &self,
        find_issuer: impl Fn(&Directory) -> Option<(PeerId, &IssuerInfo)>,
        build_request: impl Fn(&IssuerInfo) -> Option<PendingRequest>,
    ) -> Result<IssuerAnswer, TokenError> {
        if self.network().directory().issuers().is_empty() {
            return Err(TokenError::NoIssuer);
        }
        if let Some(answer) = self.repeat_request(find_issuer, build_request).await {
            return Ok(answer);
        }
        // This asks the guard for a later directory.
        let _ = self.connect().await;
        sleep(RETRY_DELAY_STEP).await;
        Ok(IssuerAnswer::Reassigned)
    }

    /// Returns `None` once the directory assigns the request to another issuer, or to none.
    async fn repeat_request(
        &self,
        find_issuer: impl Fn(&Directory) -> Option<(PeerId, &IssuerInfo)>,
        build_request: impl Fn(&IssuerInfo) -> Option<PendingRequest>,
    ) -> Option<IssuerAnswer> {
        let (started_at, first_network) = (Instant::now(), self.network());
        let (peer_id, issuer) = find_issuer(first_network.directory())?;
        let pending = build_request(issuer)?;
        let (event_sender, mut events) = mpsc::unbounded_channel();
        let (mut latest_id, mut retry_delay) = (RequestId::default(), Duration::ZERO);
        let (mut failure_count, mut is_unreachable) = (0, false);
        loop {
            latest_id.0 += 1;
            let request = Request::Issue(Box::new(pending.request.clone()));
            let requests = vec![OutgoingRequest::new(latest_id, peer_id, request)];
            let _ = self.commands.send(Command::Send(event_sender.clone(), requests));
            while let Some((request_id, event)) = events.recv().await {
                if let RequestEvent::Reply(message) = &event
                    && let Some(answer) = verify_reply(&pending, message)
                {
                    return Some(answer);
                }
                if request_id == latest_id {
                    is_unreachable |= event == RequestEvent::Unreachable;
                    if let RequestEvent::Busy { retry_after, .. } = event {
                        sleep(retry_after).await;
                    }
                    failure_count += usize::from(matches!(
                        event,
                        RequestEvent::Reply(_)
                            | RequestEvent::Overdue
                            | RequestEvent::Failed
                            | RequestEvent::Unreachable
                    ));
                    break;
                }
            }
            let network = self.network();
            find_issuer(network.directory()).filter(|&latest| latest == (peer_id, issuer))?;
            let epoch_age_ms = network.estimate_time_ms() - network.directory().time_ms();
            let is_unlisted = is_unreachable && epoch_age_ms >= STALLED_EPOCH_AGE_MS;
            if failure_count >= MIN_SILENT_FAILURE_COUNT
                && (started_at.elapsed() >= SILENCE_TIMEOUT || is_unlisted)
            {
                return Some(IssuerAnswer::Silence(peer_id));
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay + RETRY_DELAY_STEP);
        }
    }
}

/// Returns `None` if the request must be repeated.
fn verify_reply(pending: &PendingRequest, message: &[u8]) -> Option<IssuerAnswer> {
    match decode::<IssuerReply>(message).ok()? {
        Err(IssuerRefusal::InvalidPayment) => Some(IssuerAnswer::Batch(None)),
        Err(IssuerRefusal::Unavailable | IssuerRefusal::Malformed) => None,
        Ok(batch) => Some(IssuerAnswer::Batch(Some(pending.unblind_batch(&batch)?))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_silent_issuers_are_tried_again_when_no_other_remains() {
        let issuers = SilentIssuers::default();
        let mark_silent = |id| {
            issuers.insert_peer(PeerId(id), (0..3).map(PeerId));
            Vec::from_iter(issuers.list_peers().into_iter().map(|peer_id| peer_id.0))
        };
        let expected = [vec![0], vec![0, 1], vec![2], vec![0, 2], vec![0]];
        assert_eq!([0, 1, 2, 0, 0].map(mark_silent), expected);
    }
}
