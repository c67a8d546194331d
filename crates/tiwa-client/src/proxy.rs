//! The text form of a SOCKS5 proxy's address.

use std::net::SocketAddr;

/// A text is not a proxy address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a SOCKS5 proxy as IP:PORT, such as 127.0.0.1:9050, or `none`; \
     a host name is refused because it would need a DNS lookup"
)]
pub struct ProxyError;

/// Parses `[socks5://|socks5h://](IP|localhost):PORT` without a DNS lookup. `none` gives `None`.
pub fn parse_proxy(text: &str) -> Result<Option<SocketAddr>, ProxyError> {
    let text = text.trim().to_ascii_lowercase();
    if text == "none" {
        return Ok(None);
    }
    let address = text.trim_start_matches("socks5://").trim_start_matches("socks5h://");
    let address = address.trim_end_matches('/').replace("localhost:", "127.0.0.1:");
    address.parse().map(Some).map_err(|_| ProxyError)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_literal_socks5_addresses_are_accepted() {
        for text in ["127.0.0.1:9050", " SOCKS5H://LocalHost:9050/\r\n"] {
            assert_eq!(parse_proxy(text), Ok(Some(([127, 0, 0, 1], 9050).into())));
        }
        assert_eq!(parse_proxy("None"), Ok(None));
        for text in ["", "127.0.0.1", "proxy.invalid:9050", "http://127.0.0.1:9050"] {
            assert_eq!(parse_proxy(text), Err(ProxyError));
        }
    }
}
