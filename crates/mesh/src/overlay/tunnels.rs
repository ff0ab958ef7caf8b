//! Links between fellows that cannot dial each other. A third fellow *carries* their packets.
//!
//! A tunnel is only one more address to the transport, so the link through it is sealed and paced
//! end to end like any other, and no other part knows of it. The carrier keeps no state for it.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use base::{Bucket, Instant, NodeId, Rate, Set};
use bytes::Bytes;

use super::dialer::Dial;
use super::further::Further;
use super::{Action, Context, Overlay};
use crate::link::{Link, Links};
use crate::machine::{LinkId, Output};
use crate::wire::frame::{Frame, ShortId};
use crate::wire::meeting::{Contact, Note};

/// A dial has failed by then.
const ROUND: Duration = Duration::from_secs(5);
/// The bytes that a store carries for all its fellows, unbilled as their repair is.
const CARRIED: Rate = Rate::new(2e6, 1e6);
/// Tunnels' addresses are in `100::/16`, which no network routes.
const PREFIX: u16 = 0x100;

/// The way to `peer` by our link to a `carrier`.
#[derive(Clone, Copy)]
pub struct Tunnel {
    pub carrier: LinkId,
    peer: ShortId,
}

impl Tunnel {
    pub fn at(address: SocketAddr) -> Option<Self> {
        let IpAddr::V6(ip) = address.ip() else { return None };
        let (high, low) = ((ip.to_bits() >> 64) as u64, ip.to_bits() as u64);
        let (carrier, peer) = (LinkId(high & u64::MAX >> 16), ShortId(low.to_be_bytes()));
        (ip.segments()[0] == PREFIX).then_some(Self { carrier, peer })
    }

    fn address(self) -> SocketAddr {
        let high = u64::from(PREFIX) << 48 | self.carrier.0;
        let bits = u128::from(high) << 64 | u128::from(u64::from_be_bytes(self.peer.0));
        (Ipv6Addr::from_bits(bits), 0).into()
    }

    /// What to send the carrier.
    pub fn wrap(self, packet: Bytes) -> Frame {
        Frame::Overlay(Box::new(Note::Carry(self.peer, packet)))
    }
}

impl Links {
    /// Only such a link shows where its peer is.
    pub(super) fn direct_to(&self, peer: &NodeId) -> Option<(LinkId, &Link)> {
        self.to(peer).filter(|(_, link)| Tunnel::at(link.reached_at).is_none())
    }
}

#[derive(Default)]
pub struct Tunnels {
    next_round: Instant,
    rounds: usize,
    /// The fellows that had no direct link at the last round, and where it knocked.
    apart: Set<NodeId>,
    knocks: Vec<Contact>,
    carried: Bucket,
}

impl Overlay {
    /// Seeks a tunnel to each fellow that is missing, and a direct link in place of each tunnel.
    pub(super) fn tunnels_tick(&mut self, cx: &mut Context) {
        if cx.now.instant < self.tunnels.next_round {
            return;
        }
        self.tunnels.next_round = cx.now.instant + ROUND;
        self.tunnels.rounds += 1;
        let is_over = |link: &Link| {
            Tunnel::at(link.reached_at).is_some_and(|it| !self.is_near(cx, it.carrier))
        };
        let over: Vec<_> = cx.links.iter().filter(|it| is_over(it.1)).map(|it| it.0).collect();
        over.into_iter().for_each(|id| self.close(cx, id, "its carrier has gone"));

        let is_apart = |id: &NodeId| cx.links.direct_to(id).is_none();
        let apart: Set<_> = self.wanted.iter().copied().filter(is_apart).collect();
        let ways =
            |&id| self.ways_to(cx, id).into_iter().map(move |address| Contact { id, address });
        self.tunnels.knocks = apart.intersection(&self.tunnels.apart).flat_map(ways).collect();
        self.tunnels.apart = apart;
        self.actions.extend(self.tunnels.knocks.iter().map(|it| it.knock()).map(Action::Output));
    }

    /// Its own addresses, if it has a tunnel. Otherwise one carrier's tunnel, and they take turns.
    fn ways_to(&self, cx: &Context, id: NodeId) -> Vec<SocketAddr> {
        let directory = cx.gossip.directory();
        if let Some(store) = cx.links.to(&id).and(directory.ever_listed(&id)) {
            let main = Dial::to(Contact { id, address: store.address });
            return [vec![main.address], Further::of(&main, directory, &self.whereabouts)].concat();
        }
        let keepers = directory.groups_of(&id).flat_map(|group| &group.keepers);
        // One that has left its groups may still have to hand over.
        let all = self.wanted.iter().filter(|_| directory.groups_of(&id).next().is_none());
        let links = keepers.chain(all).filter_map(|it| Some(cx.links.to(it)?.0));
        let carriers: Set<_> = links.filter(|it| self.is_near(cx, *it)).collect();
        let carrier = carriers.get_index(self.tunnels.rounds % carriers.len().max(1));
        Vec::from_iter(carrier.map(|&carrier| Tunnel { carrier, peer: (&id).into() }.address()))
    }

    /// The link that this brings replaces any other to its peer.
    pub(super) fn tunnels_on_knock_answered(&mut self, address: SocketAddr) {
        let knock = self.tunnels.knocks.iter().find(|it| it.address == address);
        if let Some(&Contact { id, address }) = knock {
            self.tunnels.knocks.retain(|it| it.id != id);
            let how =
                if Tunnel::at(address).is_some() { "through another" } else { "directly again" };
            tracing::info!(store = %id, "linking to a fellow {how}");
            let dial = Output::Dial { address, peer: Some(id), is_pressing: false };
            self.actions.push_back(Action::Output(dial));
        }
    }

    pub(super) fn on_carry(&mut self, cx: &Context, from: LinkId, to: ShortId, packet: Bytes) {
        if let Some((to, _)) = cx.links.to(to)
            && self.is_near(cx, from)
            && self.is_near(cx, to)
            && self.tunnels.carried.take(cx.now.instant, CARRIED, packet.len() as f64)
        {
            self.send(to, Note::Carried((&cx.links[from].peer).into(), packet));
        }
    }

    pub(super) fn on_carried(
        &mut self,
        cx: &Context,
        carrier: LinkId,
        peer: ShortId,
        packet: Bytes,
    ) {
        if self.is_near(cx, carrier) && self.wanted.iter().any(|it| ShortId::from(it) == peer) {
            let from = Tunnel { carrier, peer }.address();
            self.actions.push_back(Action::Output(Output::Unwrapped { from, packet }));
        }
    }

    /// Whether this is a direct link to a fellow.
    fn is_near(&self, cx: &Context, id: LinkId) -> bool {
        cx.links
            .get(id)
            .is_some_and(|it| Tunnel::at(it.reached_at).is_none() && self.wanted.contains(&it.peer))
    }
}
