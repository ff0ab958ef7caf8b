//! Proofs that come [straight from a keeper](mesh::frame::Express), in packets of no link.

use std::net::SocketAddr;

use base::{GROUP, Instant};
use mesh::LinkId;
use mesh::frame::{Express, ExpressProof, Request};

use super::packet::{self, Body, Route};
use super::{Kind, Transport};

/// After so many publishes for which none has come, only one in as many asks for them.
const PATIENCE: u32 = 16;
const MOST_AWAITED: usize = 4096;

/// Of this node's own publishes.
#[derive(Default)]
pub struct Awaited {
    /// How many more may come. A flood of false ones gets no further to the core.
    proofs: usize,
    /// Publishes since the last came. A firewall may drop them all, and the others then go uncopied in vain.
    unheeded: u32,
}

impl Awaited {
    /// Whether the next publish is to ask for them.
    fn asks(&mut self) -> bool {
        let asks = self.unheeded < PATIENCE || self.unheeded.is_multiple_of(PATIENCE);
        self.unheeded = self.unheeded.wrapping_add(1);
        self.proofs = (self.proofs + GROUP * usize::from(asks)).min(MOST_AWAITED);
        asks
    }

    pub fn takes(&mut self) -> bool {
        let left = self.proofs.checked_sub(1);
        left.map(|left| (self.proofs, self.unheeded) = (left, 0)).is_some()
    }
}

impl Transport {
    /// Withdraws the core's wish where it gains nothing, or this node has no packets to spare.
    pub(super) fn review_express(&mut self, now: Instant, link: LinkId, request: &mut Request) {
        if request.express == Express::Wanted
            && !(self.links.get(link).is_some_and(|it| it.channel.is_far())
                && self.lateness.grant_packet(now, false)
                && self.express.asks())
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

    #[test]
    fn a_node_that_none_reach_seldom_asks_until_one_does() {
        let mut awaited = Awaited::default();
        assert_eq!((0..160).filter(|_| awaited.asks()).count(), 16 + 9);
        assert!(awaited.takes());
        assert!((0..16).all(|_| awaited.asks()));
    }

    #[test]
    fn no_more_are_taken_than_keepers_could_have_sent() {
        let mut awaited = Awaited::default();
        assert!(!awaited.takes() && awaited.asks());
        assert_eq!((0..100).filter(|_| awaited.takes()).count(), GROUP);
    }
}
