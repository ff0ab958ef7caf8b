//! What the overlay does about addresses: its own tests and moves, and its part in those of others.

use std::net::{IpAddr, SocketAddr};

use base::{Instant, NodeId};
use membership::Directory;

use super::dialer::Dial;
use super::scope::may_name;
use super::{Action, Context, Hearsay, Overlay, Whereabouts};
use crate::link::{Link, Links};
use crate::machine::{Addresses, LinkId, Output};
use crate::wire::meeting::{Contact, Note};

#[derive(Clone, Copy)]
pub struct Told {
    pub own: Option<SocketAddr>,
    pub address: Option<SocketAddr>,
    pub seen: Option<IpAddr>,
}

impl Overlay {
    pub fn whereabouts(&self) -> &Whereabouts {
        &self.whereabouts
    }

    pub fn hearsay(&self) -> &Hearsay {
        &self.hearsay
    }

    pub fn on_addresses(&mut self, cx: &mut Context, addresses: Addresses) {
        let (now, Addresses { own, local, bootstrap }) = (cx.now.instant, addresses);
        self.whereabouts.set_given(now, own, local);
        self.joining.set_bootstrap(now, bootstrap);
        self.review_address(cx);
        self.dial_soon(now);
    }

    pub fn test_address(&mut self, now: Instant) {
        self.whereabouts.test_by(now);
    }

    pub fn on_called_back(&mut self, token: u64) {
        self.whereabouts.on_called_back(token);
    }

    /// Call at each tick. Only a store that `serves` is spoken for.
    pub fn hearsay_tick(
        &mut self,
        now: Instant,
        around: (&Links, &Directory),
        serves: impl Fn(LinkId) -> bool,
    ) {
        for (link, note) in self.hearsay.tick(now, around, serves) {
            self.send(link, note);
        }
    }

    pub(super) fn on_look(&mut self, cx: &Context, id: LinkId, calls: &[(SocketAddr, u64)]) {
        let Link { peer, reached_at, member, .. } = cx.links[id];
        if member && let Some(calls) = self.callers.admit(cx.now.instant, (peer, reached_at), calls)
        {
            let calls =
                calls.into_iter().map(|(address, token)| Output::CallBack { address, token });
            self.actions.extend(calls.map(Action::Output));
            self.send(id, Note::Seen(reached_at));
        }
    }

    pub(super) fn on_where(&mut self, cx: &Context, id: LinkId, store: NodeId) {
        if cx.links[id].member
            && let Some(listed) = cx.gossip.directory().live_store(&store)
            && let Some((_, link)) = cx.links.direct_to(&store)
            && link.reached_at.ip() != listed.address.ip()
            && may_name(cx.links[id].reached_at, link.reached_at)
        {
            self.send(id, Note::Sighted(store, link.reached_at.ip()));
        }
    }

    /// One observer's word is worth one dial, which only the holder of the store's key can answer.
    pub(super) fn on_sighted(&mut self, cx: &Context, id: LinkId, store: NodeId, ip: IpAddr) {
        if self.whereabouts.take_question(id, store)
            && cx.links.direct_to(&store).is_none()
            && !self.greetings.has(&store)
            && let Some(listed) = cx.gossip.directory().live_store(&store)
            && let address = SocketAddr::new(ip, listed.address.port())
            && may_name(cx.links[id].reached_at, address)
        {
            self.dial(
                cx,
                vec![Dial { pressing: true, ..Dial::to(Contact { id: store, address }) }],
            );
        }
    }

    pub(super) fn address_tick(&mut self, cx: &Context) {
        let (around, mut out) = ((&*cx.links, &self.plan, cx.gossip.directory()), Vec::new());
        if self.is_member(cx) && self.whereabouts.tick(cx.now.instant, around, &mut out) {
            self.review_address(cx);
        }
        self.actions.extend(out.into_iter().map(Action::Output));
    }

    /// A move leaves every link dead, and most of them silent. Word of it finds those, which are then
    /// dialed again as any lost neighbour is.
    pub(super) fn review_address(&mut self, cx: &Context) {
        self.whereabouts.review(cx.gossip.directory());
        let now = &self.whereabouts;
        let (own, address, seen) = (now.own(), now.address(), now.seen());
        let before = std::mem::replace(&mut self.told, Told { own, address, seen });
        if let Some(address) = own.filter(|_| own != before.own) {
            tracing::info!(%address, "giving out this address");
            self.actions.push_back(Action::Moved(address));
        }
        if address != before.address || before.seen.is_some_and(|it| Some(it) != seen) {
            let links: Vec<_> = self.greetings.ids().chain(cx.links.ids()).collect();
            links.into_iter().for_each(|link| self.send(link, Note::Moved(address)));
        }
    }
}
