//! Which addresses users may have the node call.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::LazyLock;

use ipnet::IpNet;

/// IANA's special-purpose ranges, with multicast. Of IPv6, those within [`GLOBAL_UNICAST`].
static SPECIAL: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    let ranges = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12
        192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24
        203.0.113.0/24 224.0.0.0/3 2001::/23 2001:db8::/32 2002::/16 3fff::/20";
    ranges.split_whitespace().map(|it| it.parse().expect("it is a range")).collect()
});
/// The first three bits of a public IPv6 address.
const GLOBAL_UNICAST: u128 = 0b001;
/// A router turns such an address into the IPv4 one at its end.
const NAT64: [u16; 6] = [0x64, 0xff9b, 0, 0, 0, 0];
/// It looks public, but leads to the host of a virtual machine at Azure.
const AZURE_HOST: Ipv4Addr = Ipv4Addr::new(168, 63, 129, 16);

/// Rooms' text crosses no network in the clear, other than those that the operator has `allowed`.
pub fn may_dial(address: IpAddr, has_tls: bool, allowed: &[IpNet]) -> bool {
    let address = address.to_canonical();
    allowed.iter().any(|it| it.contains(&address)) || (has_tls && is_public(address))
}

fn is_public(address: IpAddr) -> bool {
    match address {
        IpAddr::V6(it) if it.segments().starts_with(&NAT64) => {
            is_public(Ipv4Addr::from_bits(it.to_bits() as u32).into())
        }
        IpAddr::V6(it) if it.to_bits() >> 125 != GLOBAL_UNICAST => false,
        _ => address != AZURE_HOST && !SPECIAL.iter().any(|it| it.contains(&address)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An IPv4 address also in both of IPv6's forms.
    fn forms(list: &str) -> impl Iterator<Item = IpAddr> {
        let forms = |it| ["", "::ffff:", "64:ff9b::"].map(|start| format!("{start}{it}"));
        list.split_whitespace()
            .flat_map(move |it| forms(it).into_iter().take(if it.contains(':') { 1 } else { 3 }))
            .map(|it| it.parse().unwrap())
    }

    #[test]
    fn no_form_of_a_non_public_address_is_dialled_by_default() {
        let all = "0.0.0.0 0.1.2.3 10.0.0.1 10.255.255.255 100.64.0.0 100.127.255.255 127.0.0.1
            127.255.0.9 168.63.129.16 169.254.0.1 169.254.255.255 172.16.0.0 172.31.255.255 192.0.0.192
            192.0.2.1 192.88.99.1 192.168.1.1 198.18.0.0 198.19.255.255 198.51.100.1 203.0.113.1
            224.0.0.1 240.0.0.1 255.255.255.255 :: ::1 ::10.0.0.1 ::ffff:0:10.0.0.1 64:ff9b:1::1 100::1
            2001::1 2001:db8::1 2002:7f00:1:: 3fff::1 5f00::1 fc00::1 fdff::1 fe80::1 fec0::1 ff02::1";
        forms(all).for_each(|it| assert!(!may_dial(it, true, &[]), "{it}"));
    }

    #[test]
    fn a_public_address_is_dialled_only_with_tls() {
        let all = "1.0.0.0 9.255.255.255 11.0.0.0 100.63.255.255 100.128.0.0 128.0.0.0 169.255.0.0
            172.15.255.255 172.32.0.0 192.169.0.0 198.20.0.0 223.255.255.255 2001:200::1 2a00::1";
        forms(all)
            .for_each(|it| assert!(may_dial(it, true, &[]) && !may_dial(it, false, &[]), "{it}"));
    }

    #[test]
    fn an_allowed_network_opens_only_its_own_addresses() {
        let allowed = ["10.1.0.0/16", "fd00::/64"].map(|it| it.parse().unwrap());
        let is_open = |it: &str| may_dial(it.parse().unwrap(), false, &allowed);
        assert!(["10.1.2.3", "::ffff:10.1.2.3", "fd00::7"].into_iter().all(is_open));
        assert!(!["10.2.0.0", "127.0.0.1", "fd00:0:0:1::7"].into_iter().any(is_open));
    }
}
