//! Proofs that come [straight from a keeper](mesh::frame::Express), in packets of no link.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use base::{GROUP, Instant};
use mesh::LinkId;
use mesh::frame::{Express, ExpressProof, Request};
use mesh::proof::Lock;

use super::packet::{self, Body, Route};
use super::{Kind, Transport};

/// After so many publishes for which none has come, only one in as many asks for them.
const PATIENCE: u32 = 16;
const MOST_AWAITED: usize = 4096;

/// Of this node's own publishes.
#[derive(Default)]
pub struct Awaited {
    /// The locks of the latest requests that have asked, by their rising ids. No stranger can open one.
    locks: BTreeMap<u64, Box<[Lock]>>,
    /// How many more may come. A flood of repeats gets no further to the core.
    proofs: usize,
    /// Publishes since the last came. A firewall may drop them all, and the others then go uncopied in vain.
    unheeded: u32,
}

impl Awaited {
    /// Whether the request with this `id` is to ask for them.
    fn asks(&mut self, id: u64, locks: impl IntoIterator<Item = Lock>) -> bool {
        let asks = self.unheeded < PATIENCE || self.unheeded.is_multiple_of(PATIENCE);
        self.unheeded = self.unheeded.wrapping_add(1);
        self.proofs = (self.proofs + GROUP * usize::from(asks)).min(MOST_AWAITED);
        if asks {
            if self.locks.len() == MOST_AWAITED {
                self.locks.pop_first();
            }
            self.locks.insert(id, locks.into_iter().collect());
        }
        asks
    }

    /// A proof for request `id` has come, which opens `lock`. A false one counts for nothing.
    pub fn takes(&mut self, id: u64, lock: Lock) -> bool {
        let is_true = self.locks.get(&id).is_some_and(|it| it.contains(&lock));
        let left = self.proofs.checked_sub(1).filter(|_| is_true);
        left.map(|left| (self.proofs, self.unheeded) = (left, 0)).is_some()
    }
}

impl Transport {
    /// Withdraws the core's wish where it gains nothing, or this node has no packets to spare.
    pub(super) fn review_express(&mut self, now: Instant, link: LinkId, request: &mut Request) {
        if request.express == Express::Wanted
            && !(self.links.get(link).is_some_and(|it| it.channel.is_far())
                && self.lateness.grant_packet(now, false)
                && self.express.asks(request.id, request.targets.iter().map(|it| it.lock)))
        {
            request.express = Express::No;
        }
    }

    pub(super) fn send_express(&mut self, now: Instant, to: SocketAddr, proof: ExpressProof) {
        if self.writers.has_room_to_copy(now) && self.lateness.grant_packet(now, false) {
            let address = super::socket::canonical(to);
            let route = Route { address, number: [0; 4], dialed: true };
            self.send_alone(
                now,
                (address, None),
                Kind::Copy,
                &packet::short(route, Body::Proof(proof)),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCK: Lock = Lock([1; 16]);

    #[test]
    fn a_node_that_none_reach_seldom_asks_until_one_does() {
        let mut awaited = Awaited::default();
        assert_eq!((0..160).filter(|&id| awaited.asks(id, [LOCK])).count(), 16 + 9);
        assert!(awaited.takes(0, LOCK));
        assert!((160..176).all(|id| awaited.asks(id, [LOCK])));
    }

    #[test]
    fn no_more_are_taken_than_keepers_could_have_sent() {
        let mut awaited = Awaited::default();
        assert!(!awaited.takes(0, LOCK) && awaited.asks(0, [LOCK]));
        assert_eq!((0..100).filter(|_| awaited.takes(0, LOCK)).count(), GROUP);
    }

    #[test]
    fn false_ones_displace_no_true_one_and_hide_no_firewall() {
        let mut awaited = Awaited::default();
        assert!((0..17).all(|id| awaited.asks(id, [LOCK])));
        assert!(!(0..1000).any(|id| awaited.takes(id, Lock([2; 16]))) && !awaited.takes(17, LOCK));
        assert!(!awaited.asks(17, [LOCK]));
        assert!(awaited.takes(16, LOCK));
    }
}
