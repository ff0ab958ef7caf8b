//! Checks of the addresses that a node is set up with.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use mesh::is_private;
use node::Address;

/// The first of what it stands for.
pub fn resolve(address: &Address) -> Result<SocketAddr> {
    Ok(address.look_up().with_context(|| format!("cannot look up {address}"))?[0])
}

/// Makes sure that the node that `peer` belongs to could dial `own`, which is what `text` gave.
pub fn check_own(text: &Address, own: SocketAddr, peer: SocketAddr) -> Result<()> {
    let ip = own.ip();
    ensure!(
        !ip.to_canonical().is_loopback() || (text.may_be_loopback() && peer.ip().is_loopback()),
        "{text} is {ip} here, which no other machine can reach; give --address its public IP address"
    );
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

/// Where this machine reaches a socket that is bound to `listen`.
pub fn on_this_machine(listen: SocketAddr) -> SocketAddr {
    match listen {
        _ if !listen.ip().is_unspecified() => listen,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, listen.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, listen.port()).into(),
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
            assert_eq!(
                check_own(&text.parse().unwrap(), own, peer).is_ok(),
                is_fine,
                "{text} {own} {peer}"
            );
        }
    }
}
