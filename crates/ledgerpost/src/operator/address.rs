//! Nodes' addresses as people write them: `HOST:PORT`.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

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

/// Prefers an address that other machines can reach, and then IPv4, which more of them can.
pub fn resolve(text: &str) -> Result<SocketAddr> {
    let unknown = || format!("cannot look up {text}");
    let found = parse(text).with_context(unknown)?.to_socket_addrs().with_context(unknown)?;
    found.min_by_key(|it| (it.ip().is_loopback(), it.is_ipv6())).with_context(unknown)
}

/// Makes sure that the node that `peer` belongs to could dial `own`, which is what `text` gave.
pub fn check_own(text: &str, own: SocketAddr, peer: SocketAddr) -> Result<()> {
    let host = text.rsplit_once(':').map_or(text, |(host, _)| host).to_ascii_lowercase();
    let is_meant =
        text.parse::<SocketAddr>().is_ok() || host.rsplit('.').next() == Some("localhost");
    let ip = own.ip();
    ensure!(
        !ip.to_canonical().is_loopback() || (is_meant && peer.ip().is_loopback()),
        "{text} is {ip} here, which no other machine can reach; give --address its public IP address"
    );
    let is_private = |ip| match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_link_local() || ip.is_loopback(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local() || ip.is_loopback(),
    };
    if is_private(ip) && !is_private(peer.ip()) {
        eprintln!("warning: {ip} is a private address, and {peer} is not; can others reach it?");
    }
    Ok(())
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
    fn loopback_is_advertised_only_on_purpose_and_to_loopback() {
        let [home, away] = ["127.0.1.1:7", "203.0.113.7:7"].map(|it| it.parse().unwrap());
        for (text, own, peer, is_fine) in [
            ("chat.example:7", home, away, false),
            ("chat.example:7", home, home, false),
            ("127.0.1.1:7", home, away, false),
            ("127.0.1.1:7", home, home, true),
            ("localhost:7", home, home, true),
            ("chat.example:7", away, home, true),
        ] {
            assert_eq!(check_own(text, own, peer).is_ok(), is_fine, "{text} {own} {peer}");
        }
    }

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
