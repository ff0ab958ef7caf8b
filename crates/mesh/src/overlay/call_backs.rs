//! An observer's part in a neighbour's [test](super::whereabouts) of its addresses.

use std::net::SocketAddr;

use base::{Bucket, Instant, Map, NodeId, Rate};

use super::scope::may_name;

/// For one member: enough for tests that follow each other without a pause.
const LOOKS: Rate = Rate::new(1.0, 6.0);

#[derive(Default)]
pub struct Callers(Map<NodeId, Bucket>);

impl Callers {
    /// The calls to make for `peer`, whose packets come `from` there, unless it gets no answer. An
    /// address gets one packet, which is shorter than the request for it.
    pub fn admit(
        &mut self,
        now: Instant,
        (peer, from): (NodeId, SocketAddr),
        calls: &[(SocketAddr, u64)],
    ) -> Option<Map<SocketAddr, u64>> {
        let allowed = calls.iter().copied().filter(|(address, _)| may_name(from, *address));
        self.0.entry(peer).or_default().take(now, LOOKS, 1.0).then(|| allowed.collect())
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, it| !it.is_full(now, LOOKS));
        self.0.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where a peer at `from` has us call in one second, if it asks a hundred times for `named`.
    fn calls(from: &str, named: &[&str]) -> Vec<String> {
        let (peer, mut callers) = ((NodeId([1; 32]), from.parse().unwrap()), Callers::default());
        let named: Vec<_> = named.iter().map(|it| (it.parse().unwrap(), 0)).collect();
        let made = (0..100).filter_map(|n| callers.admit(Instant(n * 10_000), peer, &named));
        made.flatten().map(|(address, _)| address.to_string()).collect()
    }

    #[test]
    fn a_peer_has_only_a_few_packets_sent_to_an_address() {
        assert_eq!(calls("192.0.2.1:1", &["192.0.2.9:9"; 6]), ["192.0.2.9:9"; 6]);
    }

    #[test]
    fn a_peer_from_outside_has_nothing_sent_into_our_own_network() {
        let inside =
            ["127.0.0.1:9", "10.0.0.1:9", "[::ffff:10.0.0.1]:9", "[fe80::1]:9", "0.0.0.0:9"];
        assert_eq!(calls("192.0.2.1:1", &inside), [""; 0]);
        assert_eq!(calls("10.0.0.2:1", &inside[..2]), ["10.0.0.1:9"; 6]);
    }
}
