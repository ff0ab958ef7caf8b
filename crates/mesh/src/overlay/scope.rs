//! From where an address can be reached.

use std::net::{IpAddr, SocketAddr};

/// Whether `ip` means something only on one machine, or within one home or provider.
pub fn is_private(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            let is_carriers = matches!(ip.octets(), [100, 64..128, ..]);
            ip.is_private() || ip.is_link_local() || ip.is_loopback() || is_carriers
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local() || ip.is_loopback(),
    }
}

/// Of IPv4 and IPv6.
pub fn is_same_family(one: SocketAddr, other: SocketAddr) -> bool {
    one.ip().to_canonical().is_ipv4() == other.ip().to_canonical().is_ipv4()
}

/// Whether a peer whose packets come `from` there could be at `address`. One from outside must not
/// have us send into our own network.
pub fn may_name(from: SocketAddr, address: SocketAddr) -> bool {
    let (from, ip) = (from.ip().to_canonical(), address.ip().to_canonical());
    !(ip.is_unspecified() || ip.is_multicast() || address.port() == 0)
        && (!is_private(ip) || is_private(from))
        && (!ip.is_loopback() || from.is_loopback())
}
