//! A loopback listener that closes the connections of other local users before reading from them.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
};

use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};

const IPV4_TABLE_PATH: &str = "/proc/net/tcp";
/// Lists the dual-stack sockets, with IPv4-mapped addresses.
const IPV6_TABLE_PATH: &str = "/proc/net/tcp6";
/// In other states a closed socket is listed with user ID 0.
const ESTABLISHED_STATE: &str = "01";
/// A read of a table can skip a row while other sockets close.
const TABLE_READ_ATTEMPTS: usize = 3;

pub struct SameUserListener {
    listener: TcpListener,
    address: SocketAddr,
    user_id: u32,
}

impl SameUserListener {
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        fs::File::open(IPV4_TABLE_PATH).map_err(|error| {
            io::Error::other(format!("identifying local users needs {IPV4_TABLE_PATH}: {error}"))
        })?;
        let listener = TcpListener::bind(address).await?;
        let user_id = nix::sys::stat::fstat(&listener)?.st_uid;
        Ok(Self { address: listener.local_addr()?, listener, user_id })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Listener for SameUserListener {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        loop {
            let ((stream, client), server) =
                (Listener::accept(&mut self.listener).await, self.address);
            let lookup = tokio::task::spawn_blocking(move || find_client_user_id(client, server));
            if lookup.await.ok().flatten() == Some(self.user_id) {
                return (stream, client);
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

fn find_client_user_id(client: SocketAddr, server: SocketAddr) -> Option<u32> {
    let mut paths = [IPV4_TABLE_PATH, IPV6_TABLE_PATH].repeat(TABLE_READ_ATTEMPTS).into_iter();
    paths.find_map(|path| find_socket_user_id(&fs::read_to_string(path).ok()?, client, server))
}

/// Returns the owner of the established socket from `local` to `remote` in a kernel socket table.
pub fn find_socket_user_id(table: &str, local: SocketAddr, remote: SocketAddr) -> Option<u32> {
    table.lines().find_map(|row| match row.split_whitespace().collect::<Vec<_>>()[..] {
        [_, row_local, row_remote, ESTABLISHED_STATE, _, _, _, user_id, ..]
            if parse_address(row_local)? == local && parse_address(row_remote)? == remote =>
        {
            user_id.parse().ok()
        }
        _ => None,
    })
}

/// Parses hexadecimal `ADDRESS:PORT`, where the address is 32-bit words in host byte order.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let mut octets = hex::decode(words).ok()?;
    for word in octets.as_chunks_mut().0 {
        *word = u32::from_be_bytes(*word).to_ne_bytes();
    }
    let address = (<[u8; 4]>::try_from(&octets[..]).map(IpAddr::from))
        .or_else(|_| <[u8; 16]>::try_from(&octets[..]).map(IpAddr::from));
    Some(SocketAddr::new(address.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use super::*;

    #[test]
    fn lookup_returns_the_owner_of_the_established_client_socket_only() {
        let table = "\
            sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid timeout inode
            0: 0100007F:0050 0100007F:0001 01 0:0 00:0 0 1000 0 11
            1: 0200007F:0001 0100007F:0050 01 0:0 00:0 0 1003 0 12
            2: 0100007F:0001 0100007F:0050 01 0:0 00:0 0 1001 0 13
            3: 0100007F:0002 0100007F:0050 05 0:0 00:0 0 0 0 0
            4: 0000000000000000FFFF00000100007F:0003 0000000000000000FFFF00000100007F:0050 01 0:0 00:0 0 1002 0 14";
        let to_address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let user_ids =
            [1, 2, 3, 4].map(|port| find_socket_user_id(table, to_address(port), to_address(80)));
        assert_eq!(user_ids, [Some(1001), None, Some(1002), None]);
    }
}
