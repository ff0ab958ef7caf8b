//! Silence ends a link's generation, and its [`Session`] rests until the peer is heard again.
//!
//! Every knock and reset of a resting session carries a sealed [`Renewal`]. A peer that has the keys
//! answers with the first packet of the new generation. Any other reads only the knock or the reset:
//! one of 0.4.0, one that has restarted, or one that NAT shows our packets from a new address.
//! So nothing is negotiated, and a handshake follows wherever the keys are of no use.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::SocketAddr;

use base::{Instant, Map, NodeId};
use mesh::LinkId;

use super::link::Link;
use super::packet::{Body, Need, Renewal, Route};
use super::session::Session;
use super::{Event, Transport};

/// The one that has rested longest is forgotten first.
const MAX_RESTING: usize = 4096;

/// The sessions that have no link, one for each peer.
#[derive(Default)]
pub struct Resting {
    all: Map<NodeId, Box<Session>>,
    /// Peers choose these keys, so their hash has a secret.
    routes: HashMap<Route, NodeId>,
}

impl Resting {
    fn insert(&mut self, session: Session) {
        self.remove(&session.peer);
        if self.all.len() >= MAX_RESTING {
            self.remove(&self.all[0].peer.clone());
        }
        self.routes.insert(session.route, session.peer);
        self.all.insert(session.peer, Box::new(session));
    }

    pub fn remove(&mut self, peer: &NodeId) -> Option<Box<Session>> {
        let session = self.all.shift_remove(peer)?;
        self.routes.remove(&session.route);
        if self.all.is_empty() {
            *self = Self::default();
        }
        Some(session)
    }

    pub fn on(&mut self, route: Route) -> Option<&mut Session> {
        Some(&mut self.all[self.routes.get(&route)?])
    }

    pub fn take(&mut self, route: Route) -> Option<Box<Session>> {
        self.remove(&self.routes.get(&route).copied()?)
    }

    pub fn at(&mut self, address: SocketAddr, peer: &NodeId) -> Option<&mut Session> {
        self.all.get_mut(peer).map(Box::as_mut).filter(|it| it.route.address == address)
    }
}

impl Transport {
    /// The link has fallen silent. If it was only the peer's packets that were lost, the peer is told.
    pub(super) fn on_silence(&mut self, now: Instant, id: LinkId) {
        match self.put_to_rest(now, id) {
            Some(route) => self.offer_renewal(now, route),
            None => self.abort(now, id, "the peer fell silent"),
        }
    }

    /// Ends a link and keeps its session, if that is worth keeping.
    fn put_to_rest(&mut self, now: Instant, id: LinkId) -> Option<Route> {
        self.links.get(id).filter(|link| link.may_rest(now))?;
        let session = self.remove(id)?.into_session();
        let route = session.route;
        tracing::debug!(address = %route.address, "a link rests");
        self.resting.insert(session);
        Some(route)
    }

    /// Tells the peer of a resting session that its last generation is over.
    pub(super) fn offer_renewal(&mut self, now: Instant, route: Route) {
        let backlog = self.lateness.backlog(now);
        let token = self.greeter.reset_token(route);
        let Some(session) = self.resting.on(route) else { return };
        let (packet, local_ip) =
            (session.offer(now, Body::Reset(token), Need::Usual, backlog), session.local_ip);
        self.send_plain(now, route.address, local_ip, &packet);
    }

    /// Takes a knock or a reset. Returns whether its offer has been dealt with, and the rest is void.
    pub(super) fn on_offer(&mut self, now: Instant, route: Route, packet: &[u8]) -> bool {
        let Some((Renewal { generation, need, stamp, backlog }, head)) = Renewal::of(packet) else {
            return false;
        };
        let Some(is_due) = self.make_way(now, route, generation, (stamp.into(), packet, head))
        else {
            return false;
        };
        if is_due && self.pace.invites(now, self.lateness.backlog(now), need) {
            let link = self.renew(now, route, generation).and_then(|id| self.links.get(id));
            link.into_iter().for_each(|it| it.channel.set_backlog(now, backlog.into()));
        }
        true
    }

    /// The link for a sealed packet of `generation`. The peer may have begun that without us.
    pub(super) fn link_for(
        &mut self,
        now: Instant,
        (route, generation): (Route, u32),
        sealed: (Instant, &[u8], usize),
    ) -> Option<LinkId> {
        let id = self.links.on(route);
        let current = match id {
            Some(id) => self.links.get(id)?.session.generation,
            None => self.resting.on(route)?.generation,
        };
        if id.is_some() && generation == current {
            return id;
        }
        (generation >= current && self.make_way(now, route, generation, sealed)?)
            .then(|| self.renew(now, route, generation))?
    }

    /// Takes a sealed packet that calls for `generation`, and ends any earlier one. Returns whether a
    /// new one is due, or `None` if we have no keys for that.
    fn make_way(
        &mut self,
        now: Instant,
        route: Route,
        generation: u32,
        (stamp, packet, head): (Instant, &[u8], usize),
    ) -> Option<bool> {
        let Some(link) = self.links.on(route).and_then(|id| self.links.get(id)) else {
            return self.resting.on(route)?.verify(stamp, packet, head);
        };
        link.session.verify(stamp, packet, head)?;
        if generation <= link.session.generation {
            return Some(false);
        }
        let id = link.id;
        if self.put_to_rest(now, id).is_none() {
            self.abort(now, id, "the peer has given it up");
            return None;
        }
        Some(true)
    }

    /// Begins a generation. That answers any dial to its peer, or the two ends could keep different links.
    fn renew(&mut self, now: Instant, route: Route, generation: u32) -> Option<LinkId> {
        let mut session = *self.resting.take(route)?;
        session.generation = session.generation.max(generation);
        let peer = session.peer;
        let dialed = self.greeter.hang_up(route.address, peer) || route.dialed;
        self.knocked.remove(&route.address);
        self.review_pace(now);
        let id = self.links.insert(|id| Link::new(now, id, session, None, self.keep_alive)).id;
        tracing::debug!(address = %route.address, %peer, "a link is renewed");
        let address = route.address;
        self.events.push_back(Event::Up { link: id, peer, address, dialed, is_renewed: true });
        Some(id)
    }
}
