//! Nodes' addresses as people write them: `HOST:PORT`.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, ensure};

/// Checks the form of an address, and leaves its name to be looked up by whoever dials it.
pub fn parse(text: &str) -> Result<String> {
    let port = text.rsplit_once(':').filter(|(host, _)| !host.is_empty()).map(|(_, port)| port);
    let dialable = port.and_then(|port| port.parse::<u16>().ok()).is_some_and(|port| port != 0)
        && !text.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified())
        && !text.contains('/');
    ensure!(dialable, "expected a HOST:PORT that others can dial, such as 203.0.113.7:7701");
    Ok(text.to_owned())
}

/// Prefers IPv4, which more nodes can reach.
pub fn resolve(text: &str) -> Result<SocketAddr> {
    let unknown = || format!("cannot look up {text}");
    let found = parse(text).with_context(unknown)?.to_socket_addrs().with_context(unknown)?;
    found.min_by_key(SocketAddr::is_ipv6).with_context(unknown)
}

/// What to bind in order to talk to `peer`. A network on loopback stays on loopback.
pub fn local_for(peer: SocketAddr, port: u16) -> SocketAddr {
    match peer.ip() {
        ip if ip.is_loopback() => (ip, port).into(),
        ip if ip.is_ipv4() => ([0; 4], port).into(),
        _ => ([0u16; 8], port).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        for good in ["chat.example:7701", "127.0.0.1:1", "[::1]:7701"] {
            assert!(parse(good).is_ok(), "{good}");
        }
        for bad in ["", "chat.example", ":7701", "a:0", "a:65536", "0.0.0.0:1", "udp://a:1"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
