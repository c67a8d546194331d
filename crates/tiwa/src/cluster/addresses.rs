//! The addresses of a cluster's peers.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::RangeInclusive,
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped peer. On some
/// systems that range starts at 16,384.
const PORT_RANGE: RangeInclusive<u16> = 10_000..=16_383;

/// Where a peer listens, and where others reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerAddress {
    /// The address that the peer binds.
    pub listen: SocketAddr,
    /// The address in the directory.
    pub advertised: SocketAddr,
}

/// Finds `peer_count` free ports on 127.0.0.1.
pub fn allocate_loopback_addresses(peer_count: usize) -> Result<Vec<PeerAddress>> {
    let addresses: Vec<_> = iter_free_addresses().take(peer_count).collect();
    let free_count = addresses.len();
    ensure!(free_count == peer_count, "only {free_count} of {peer_count} ports are free");
    Ok(addresses)
}

pub(super) fn iter_free_addresses() -> impl Iterator<Item = PeerAddress> {
    let ports =
        PORT_RANGE.cycle().skip(rand::random_range(0..PORT_RANGE.len())).take(PORT_RANGE.len());
    ports
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|&address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
        .map(|address| PeerAddress { listen: address, advertised: address })
}
