//! Tells a peer its public IP address, and connects back to a volunteer who tests her reachability.
//!
//! The request names only a port. The IP address is that of the request's own TCP connection, and
//! the reply does not depend on the outcome, so the service can neither be aimed nor scan ports.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use tiwa_crypto::{
    encoding::{decode, encode},
    signature::VerifyingKey,
};
use tiwa_protocol::{directory::Directory, link::LinkPurpose};
use tiwa_transport::{Connection, Connector, LinkOptions, QuicProbe};
use tokio::{sync::Semaphore, task::JoinSet, time::timeout};

use crate::daemon::PeerContext;

const MAX_CONCURRENT_REQUESTS: usize = 8;
/// Every request holds its permit for this long, whatever the outcome.
const REQUEST_DURATION: Duration = Duration::from_secs(5);
const REQUEST_LINK: LinkOptions = LinkOptions {
    max_message_bytes: 0,
    max_queued_bytes: 64,
    silence_timeout: REQUEST_DURATION,
    heartbeat_interval: None,
};

/// Asks the peer at `address` from which IP address the connections of `connector` come.
pub(crate) async fn fetch_source_ip(
    connector: &Connector,
    address: SocketAddr,
    identity_key: VerifyingKey,
) -> Option<IpAddr> {
    let exchange = async {
        let purpose = LinkPurpose::DialBack { port: 0 };
        let connection = connector.connect(address, Some(identity_key), purpose).await.ok()?;
        let options = LinkOptions { max_message_bytes: 64, ..REQUEST_LINK };
        let (mut link, _sender, _writer) = connection.into_link(options);
        decode(&link.receive_message().await.ok()?).ok()
    };
    timeout(REQUEST_DURATION, exchange).await.ok()?
}

/// Returns the IP address from which so many authorities see the connections of `connector` that
/// one of them is honest. It does not ask the one with `own_key`.
pub async fn confirm_source_ip(
    connector: &Connector,
    directory: &Directory,
    own_key: VerifyingKey,
) -> Option<IpAddr> {
    let authorities = directory.get_authorities();
    let mut requests: JoinSet<_> = (authorities.members.iter().filter(|(_, key)| **key != own_key))
        .filter_map(|(&peer_id, &key)| {
            let (connector, address) = (connector.clone(), directory.get_peer(peer_id)?.address);
            Some(async move { fetch_source_ip(&connector, address, key).await })
        })
        .collect();
    let min_count = authorities.members.len() - authorities.get_quorum() + 1;
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    loop {
        let Ok(Some(ip)) = requests.join_next().await? else { continue };
        if *counts.entry(ip).and_modify(|count| *count += 1).or_insert(1) >= min_count {
            return Some(ip);
        }
    }
}

pub struct DialBackService {
    permits: Semaphore,
}

impl DialBackService {
    pub fn new() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_REQUESTS) }
    }

    /// Replies with the IP address of `target`. Unless its port is 0, it also connects to `target` by
    /// TCP and then by QUIC.
    pub async fn serve_request(
        &self,
        context: &PeerContext,
        connection: Connection,
        target: SocketAddr,
    ) {
        let remote_key = connection.remote_key;
        let (mut link, sender, writer) = connection.into_link(REQUEST_LINK);
        sender.send_message(encode(&target.ip()));
        if target.port() == 0 {
            return tokio::select! {
                _ = writer.run() => {}
                _ = timeout(REQUEST_DURATION, link.receive_message()) => {}
            };
        }
        let (Some(remote_key), Ok(_permit)) = (remote_key, self.permits.try_acquire()) else {
            return;
        };
        let own_address = context.status.update_status(|status| status.address);
        let connect = async {
            if is_dialable(target.ip(), own_address?.ip()) {
                let connector = &context.connector;
                let _connection = connector
                    .connect(target, Some(remote_key), LinkPurpose::Bootstrap)
                    .await
                    .ok()?;
                QuicProbe::connect(connector, target, remote_key).await.ok()
            } else {
                None
            }
        };
        let never = std::future::pending::<()>();
        let _ =
            timeout(REQUEST_DURATION, async { tokio::join!(writer.run(), connect, never) }).await;
    }
}

/// Behind a proxy or a source NAT, a stranger's connection has a local source address. Such an
/// address is dialled only if the peer itself advertises one of that kind.
fn is_dialable(source_ip: IpAddr, advertised_ip: IpAddr) -> bool {
    let classify = |ip: IpAddr| match ip {
        IpAddr::V4(ip) => [ip.is_loopback(), ip.is_private(), ip.is_link_local()],
        IpAddr::V6(ip) => [ip.is_loopback(), ip.is_unique_local(), ip.is_unicast_link_local()],
    };
    [[false; 3], classify(advertised_ip)].contains(&classify(source_ip))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_peer_dials_no_local_address() {
        for (source_ip, advertised_ip, expected) in [
            ("198.51.100.1", "203.0.113.7", true),
            ("127.0.0.1", "203.0.113.7", false),
            ("172.17.0.1", "203.0.113.7", false),
            ("fe80::1", "2001:db8::7", false),
            ("127.0.0.1", "10.0.0.2", false),
            ("10.0.0.1", "10.0.0.2", true),
        ] {
            let actual = is_dialable(source_ip.parse().unwrap(), advertised_ip.parse().unwrap());
            assert_eq!(actual, expected, "{source_ip} at {advertised_ip}");
        }
    }
}
