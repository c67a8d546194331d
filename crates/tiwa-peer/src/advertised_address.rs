//! The setting that selects a peer's public address.

use std::{
    fmt, io,
    net::{Ipv4Addr, SocketAddr},
    str::FromStr,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::{net::lookup_host, time::timeout};

use crate::check_advertised_address;

const DETECTED_HOST: &str = "auto";
const MAX_HOST_NAME_BYTES: usize = 253;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

/// `IP:PORT`, `HOST:PORT` or `auto:PORT`. The directory lists only IP addresses, so that no client
/// asks a name server for its guard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum AdvertisedAddress {
    /// The peer never announces another address.
    Fixed(SocketAddr),
    /// The peer resolves this name repeatedly, and announces the result with this port.
    Host(String, u16),
    /// The peer announces the IP address from which its connections come, with this port.
    Detected(u16),
}

impl AdvertisedAddress {
    /// Returns the public port.
    pub fn get_port(&self) -> u16 {
        match *self {
            Self::Fixed(address) => address.port(),
            Self::Host(_, port) | Self::Detected(port) => port,
        }
    }

    /// Returns the fixed address, or else one with an unspecified IP address.
    pub(crate) fn get_initial_address(&self) -> SocketAddr {
        match *self {
            Self::Fixed(address) => address,
            _ => (Ipv4Addr::UNSPECIFIED, self.get_port()).into(),
        }
    }

    /// Returns the sorted addresses of `host` that have the selected IP version. There is at least one.
    pub async fn resolve_host(host: &str, port: u16, is_ipv4: bool) -> io::Result<Vec<SocketAddr>> {
        let mut addresses: Vec<_> = (timeout(LOOKUP_TIMEOUT, lookup_host((host, port))).await??)
            .filter(|&it| it.is_ipv4() == is_ipv4 && check_advertised_address(it).is_ok())
            .collect();
        addresses.sort();
        match addresses.is_empty() {
            true => Err(io::Error::other(format!(
                "it has no IPv{} address",
                if is_ipv4 { 4 } else { 6 }
            ))),
            false => Ok(addresses),
        }
    }
}

impl FromStr for AdvertisedAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let parse_name = || {
            let (host, port) = text.rsplit_once(':')?;
            let (host, port) = (host.to_ascii_lowercase(), port.parse().ok().filter(|&it| it > 0)?);
            // A resolver would accept a mistyped IP address such as 192.0.2.
            let is_valid = host.len() <= MAX_HOST_NAME_BYTES
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
                && host.bytes().any(|byte| byte.is_ascii_alphabetic());
            is_valid.then(|| match host == DETECTED_HOST {
                true => Self::Detected(port),
                false => Self::Host(host, port),
            })
        };
        text.parse().ok().map(Self::Fixed).or_else(parse_name).ok_or(
            "expected an IP address, a host name or \"auto\", and a port, such as \
             203.0.113.7:8443, [2001:db8::7]:8443, peer.example.org:8443 or auto:8443",
        )
    }
}

impl fmt::Display for AdvertisedAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(address) => address.fmt(formatter),
            Self::Host(host, port) => write!(formatter, "{host}:{port}"),
            Self::Detected(port) => write!(formatter, "{DETECTED_HOST}:{port}"),
        }
    }
}

impl From<SocketAddr> for AdvertisedAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Fixed(address)
    }
}

impl TryFrom<String> for AdvertisedAddress {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<AdvertisedAddress> for String {
    fn from(address: AdvertisedAddress) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_parses_to_its_own_text() {
        for text in ["192.0.2.1:1", "[2001:db8::7]:8443", "peer-1.example.org:8443", "auto:8443"] {
            assert_eq!(text.parse::<AdvertisedAddress>().unwrap().to_string(), text);
        }
        assert_eq!(" AUTO:1\r".parse(), Ok(AdvertisedAddress::Detected(1)));
        for text in ["auto", "auto:0", "192.0.2:1", "2001:db8::7:1", "a b:1", "https://a.org:1"] {
            assert!(text.parse::<AdvertisedAddress>().is_err(), "{text}");
        }
    }
}
