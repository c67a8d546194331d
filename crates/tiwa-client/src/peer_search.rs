//! Connects to the peers of a list, each only after the earlier ones have had time to answer.

use std::{io::ErrorKind, net::SocketAddr, sync::Arc, time::Duration, vec};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::link::LinkPurpose;
use tiwa_transport::{Connector, TransportError};
use tokio::time::{Instant, timeout};

use crate::{NetworkView, guard_link::GuardLink, network_view::ProxySource};

/// The next candidate is contacted when the one before it has not answered for this long.
const STANDBY_DELAY: Duration = Duration::from_secs(2);
/// After this many candidates the delay shrinks, since few of the others will answer either.
const CANDIDATES_PER_DELAY_STEP: usize = 4;
/// No further candidate is contacted after this long.
const SEARCH_DURATION: Duration = Duration::from_secs(40);

/// A peer to contact, with its key if that must be proved.
pub type Candidate = (SocketAddr, Option<VerifyingKey>);
type Attempt = BoxFuture<'static, (Candidate, Result<GuardLink, TransportError>)>;

pub struct PeerSearch {
    connector: Connector,
    proxy: Arc<dyn ProxySource>,
    purpose: LinkPurpose,
    candidates: vec::IntoIter<Candidate>,
    attempts: FuturesUnordered<Attempt>,
    deadline: Instant,
    max_running_count: usize,
    /// Bounds the running attempts plus the ended ones whose connection was accepted.
    max_connection_count: usize,
    accepted_count: usize,
    /// The addresses that were contacted and did not refuse, in order.
    pub contacted_addresses: Vec<SocketAddr>,
    /// Those of them that timed out.
    pub silent_addresses: Vec<SocketAddr>,
    /// Those that timed out before they accepted the connection.
    pub unaccepted_addresses: Vec<SocketAddr>,
    has_refusal: bool,
    /// Why each candidate failed.
    pub reasons: Vec<String>,
}

impl PeerSearch {
    pub fn new(network: &NetworkView, candidates: Vec<Candidate>, purpose: LinkPurpose) -> Self {
        Self {
            connector: network.create_connector(),
            proxy: network.proxy.clone(),
            purpose,
            candidates: candidates.into_iter(),
            attempts: FuturesUnordered::new(),
            deadline: Instant::now() + SEARCH_DURATION,
            max_running_count: usize::MAX,
            max_connection_count: 128,
            accepted_count: 0,
            contacted_addresses: Vec::new(),
            silent_addresses: Vec::new(),
            unaccepted_addresses: Vec::new(),
            has_refusal: false,
            reasons: Vec::new(),
        }
    }

    /// Lets at most `max_connection_count` peers accept a connection. It contacts one at a time and for
    /// twice as long, because every running attempt is accepted when an outage of the link ends.
    pub fn limit_connections(&mut self, max_connection_count: usize) {
        (self.max_running_count, self.max_connection_count) = (1, max_connection_count);
        self.deadline += SEARCH_DURATION;
    }

    /// Whether an address has accepted or refused a connection, which shows that the link works.
    pub fn has_response(&self) -> bool {
        self.accepted_count > 0 || self.has_refusal
    }

    /// Returns `None` once every candidate has failed or was returned.
    pub async fn connect_to_next(&mut self) -> Option<(Candidate, GuardLink)> {
        loop {
            self.start_attempt();
            let step_count = self.contacted_addresses.len() / CANDIDATES_PER_DELAY_STEP;
            let delay = STANDBY_DELAY / (1 + step_count as u32);
            let Ok(attempt) = timeout(delay, self.attempts.next()).await else { continue };
            let (address, error) = match attempt? {
                (candidate, Ok(link)) => {
                    self.accepted_count += 1;
                    return Some((candidate, link));
                }
                ((address, _), Err(error)) => (address, error),
            };
            match error {
                TransportError::ConnectTimeout(_) => {
                    self.silent_addresses.push(address);
                    self.unaccepted_addresses.push(address);
                }
                TransportError::Timeout(_) => {
                    self.silent_addresses.push(address);
                    self.accepted_count += 1;
                }
                TransportError::Io(ref error)
                    if matches!(
                        error.kind(),
                        ErrorKind::ConnectionRefused
                            | ErrorKind::HostUnreachable
                            | ErrorKind::NetworkUnreachable
                    ) =>
                {
                    self.has_refusal |= error.kind() == ErrorKind::ConnectionRefused;
                    self.contacted_addresses.retain(|&contacted| contacted != address)
                }
                TransportError::Proxy(_) => {}
                _ => self.accepted_count += 1,
            }
            self.reasons.push(format!("{address}: {error}"));
        }
    }

    fn start_attempt(&mut self) {
        if self.attempts.len() + self.accepted_count < self.max_connection_count
            && self.attempts.len() < self.max_running_count
            && Instant::now() < self.deadline
            && let Some(candidate @ (address, identity_key)) = self.candidates.next()
        {
            let connector = self.connector.clone().with_proxy(self.proxy.get_proxy());
            let purpose = self.purpose;
            let attempt = async move {
                let started_at = Instant::now();
                let result = connector.connect(address, identity_key, purpose).await;
                (candidate, result.map(|opened| GuardLink::start(opened, started_at.elapsed())))
            };
            self.contacted_addresses.push(address);
            self.attempts.push(attempt.boxed());
        }
    }
}
