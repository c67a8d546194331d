//! Connects to another guard while the client still has, or does not yet need, a connection.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use tiwa_protocol::directory::PeerId;
use tokio::time::{Instant, sleep_until};

use crate::{ClientError, guard_finder::GuardFinder, guard_link::GuardLink};

/// In addition to twice the link's delay. A search that no operation waits for thus asks one silent
/// standby, and no storage peer.
const BACKGROUND_TIMEOUT: Duration = Duration::from_millis(1500);

pub(crate) type SearchResult = Result<(PeerId, GuardLink), ClientError>;

/// Dropping it cancels the search.
pub(crate) struct StandbySearch {
    result: BoxFuture<'static, SearchResult>,
    /// The proxy from before the search.
    pub proxy: Option<SocketAddr>,
    /// `None` once an operation waits for the result.
    expires_at: Option<Instant>,
    /// The round trip to a guard that answers, but late. A standby must connect in half of it.
    pub slow_round_trip: Option<Duration>,
}

impl StandbySearch {
    /// Tries `failed_guards` last. `link_delay` is the time that the previous connection took to open.
    pub fn start(
        finder: &Arc<GuardFinder>,
        failed_guards: Vec<PeerId>,
        link_delay: Duration,
    ) -> Self {
        let finder = finder.clone();
        Self {
            proxy: finder.get_network().proxy(),
            result: async move { finder.connect_to_guard(&failed_guards).await }.boxed(),
            expires_at: Some(Instant::now() + BACKGROUND_TIMEOUT + 2 * link_delay),
            slow_round_trip: None,
        }
    }

    /// Removes the timeout, because an operation waits for the result.
    pub fn mark_as_needed(&mut self) {
        self.expires_at = None;
    }

    /// Returns the result, however long that takes.
    pub async fn complete(self) -> SearchResult {
        self.result.await
    }
}

/// Waits for the end of `search`, and removes it. Returns its result and its proxy, unless it has
/// expired, or no operation needs its error, or its standby is no faster. It is cancel-safe.
pub(crate) async fn wait_for_standby(
    search: &mut Option<StandbySearch>,
) -> Option<(SearchResult, Option<SocketAddr>)> {
    let Some(running) = search else { return std::future::pending().await };
    let result = tokio::select! {
        biased;
        result = &mut running.result => Some(result),
        () = sleep_until(running.expires_at.unwrap_or_else(Instant::now)),
            if running.expires_at.is_some() => None,
    };
    let StandbySearch { proxy, expires_at, slow_round_trip, .. } = search.take()?;
    let is_useful = |result: &SearchResult| match result {
        Ok((_, link)) => slow_round_trip.is_none_or(|round_trip| 2 * link.delay < round_trip),
        Err(_) => expires_at.is_none(),
    };
    Some((result.filter(is_useful)?, proxy))
}
