//! Connects to the peers of a list, each only after the earlier ones have had time to answer.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
    vec,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tiwa_crypto::signature::VerifyingKey;
use tiwa_protocol::link::LinkPurpose;
use tiwa_transport::{Connector, TransportError};
use tokio::time::{Instant, timeout};

use crate::{
    ConnectionFailure, FailureCause, NetworkView, guard_link::GuardLink, network_view::ProxySource,
};

/// The next candidate is contacted when the one before it has not answered for this long.
const STANDBY_DELAY: Duration = Duration::from_secs(2);
/// After this many candidates the delay shrinks, since few of the others will answer either.
const CANDIDATES_PER_DELAY_STEP: usize = 4;
/// No further candidate is contacted after this long.
const SEARCH_DURATION: Duration = Duration::from_secs(40);
const MAX_RUNNING_ATTEMPTS: usize = 128;

/// A peer to contact, with its key if that must be proved.
pub type Candidate = (SocketAddr, Option<VerifyingKey>);
type Attempt = BoxFuture<'static, (Candidate, Result<GuardLink, TransportError>)>;

pub struct PeerSearch {
    connector: Connector,
    proxy: Arc<dyn ProxySource>,
    purpose: LinkPurpose,
    /// Whether further attempts race QUIC against TCP. Only client links may.
    pub tries_quic: bool,
    candidates: vec::IntoIter<Candidate>,
    attempts: FuturesUnordered<Attempt>,
    deadline: Instant,
    max_running_count: usize,
    accepted_count: usize,
    /// The addresses that were contacted and did not refuse, in order.
    pub contacted_addresses: Vec<SocketAddr>,
    /// Those of them that timed out.
    pub silent_addresses: Vec<SocketAddr>,
    has_refusal: bool,
    /// Each candidate that has failed, with the cause and the reason.
    failures: Vec<(SocketAddr, FailureCause, String)>,
}

impl PeerSearch {
    pub fn new(network: &NetworkView, candidates: Vec<Candidate>, purpose: LinkPurpose) -> Self {
        Self {
            connector: network.create_connector(),
            proxy: network.proxy.clone(),
            purpose,
            tries_quic: false,
            candidates: candidates.into_iter(),
            attempts: FuturesUnordered::new(),
            deadline: Instant::now() + SEARCH_DURATION,
            max_running_count: MAX_RUNNING_ATTEMPTS,
            accepted_count: 0,
            contacted_addresses: Vec::new(),
            silent_addresses: Vec::new(),
            has_refusal: false,
            failures: Vec::new(),
        }
    }

    /// Runs at most `max_running_count` attempts at once, and starts none after `duration`.
    pub fn limit_attempts(&mut self, max_running_count: usize, duration: Duration) {
        (self.max_running_count, self.deadline) = (max_running_count, Instant::now() + duration);
    }

    /// Whether an address has accepted a connection.
    pub fn has_acceptance(&self) -> bool {
        self.accepted_count > 0
    }

    /// Whether an address has accepted or refused a connection, which shows that the link works.
    pub fn has_response(&self) -> bool {
        self.has_acceptance() || self.has_refusal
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
            let cause = match &error {
                TransportError::Proxy(_) => FailureCause::Proxy,
                TransportError::Io(error) if is_missing_route(error) => FailureCause::NoRoute,
                _ if address.ip().is_loopback() => FailureCause::LocalGuards,
                _ => FailureCause::Other,
            };
            match error {
                TransportError::ConnectTimeout(_) => self.silent_addresses.push(address),
                TransportError::Timeout(_) => {
                    self.silent_addresses.push(address);
                    self.accepted_count += 1;
                }
                TransportError::Io(ref error)
                    if is_missing_route(error)
                        || matches!(
                            error.kind(),
                            ErrorKind::ConnectionRefused | ErrorKind::HostUnreachable
                        ) =>
                {
                    self.has_refusal |= error.kind() == ErrorKind::ConnectionRefused;
                    self.contacted_addresses.retain(|&contacted| contacted != address)
                }
                TransportError::Proxy(_) => {}
                _ => self.accepted_count += 1,
            }
            self.failures.push((address, cause, error.to_string()));
        }
    }

    /// Records that the peer at `address` accepted the connection, and then failed.
    pub fn record_failure(&mut self, address: SocketAddr, reason: String) {
        // The path may pass QUIC's handshake and drop what follows.
        self.tries_quic = false;
        self.failures.push((address, FailureCause::Other, reason));
    }

    /// Summarizes the failures of all candidates.
    pub fn describe_failure(&self) -> ConnectionFailure {
        let Some(&(_, first_cause, _)) = self.failures.first() else {
            return "the directory lists none".into();
        };
        let is_common = self.failures.iter().all(|&(_, cause, _)| cause == first_cause);
        let cause = if is_common { first_cause } else { FailureCause::Other };
        let reasons =
            self.failures.iter().map(|(address, _, reason)| format!("{address}: {reason}"));
        let mut message = Vec::from_iter(reasons).join("; ");
        if cause == FailureCause::NoRoute {
            let ip_versions = match self.failures.iter().filter(|it| it.0.is_ipv4()).count() {
                0 => "IPv6",
                count if count == self.failures.len() => "IPv4",
                _ => "IPv4 or IPv6",
            };
            message = format!("this device has no {ip_versions} route to the guards ({message})");
        } else if cause == FailureCause::Proxy {
            message = format!("the proxy is down or cannot connect ({message})");
        }
        ConnectionFailure { cause, message }
    }

    fn start_attempt(&mut self) {
        if self.attempts.len() < self.max_running_count
            && Instant::now() < self.deadline
            && let Some(candidate @ (address, identity_key)) = self.candidates.next()
        {
            let connector = self.connector.clone().with_proxy(self.proxy.get_proxy());
            let (purpose, tries_quic) = (self.purpose, self.tries_quic);
            let attempt = async move {
                let started_at = Instant::now();
                let result = match tries_quic {
                    true => connector.connect_with_quic(address, identity_key).await,
                    false => connector.connect(address, identity_key, purpose).await,
                };
                (candidate, result.map(|opened| GuardLink::start(opened, started_at.elapsed())))
            };
            self.contacted_addresses.push(address);
            self.attempts.push(attempt.boxed());
        }
    }
}

/// Whether the device lacks a route, an address or the kernel's support for the target's IP version.
fn is_missing_route(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NetworkUnreachable | ErrorKind::AddrNotAvailable)
        || error.raw_os_error() == Some(nix::libc::EAFNOSUPPORT)
}
