//! Choosing a relay or a keeper by how each has answered.

use std::time::Duration;

use base::{Instant, Map, NodeId, Refusal};
use ledger::Ledger;

use super::backoff::Kind;
use super::peer::Peer;
use super::{Net, Transfer};
use crate::link::{Link, Links};
use crate::machine::LinkId;
use crate::wire::frame::ShortId;

/// A new neighbour takes little from us until we have signed and served, which takes about this long.
const INTRODUCTION: Duration = Duration::from_millis(500);
/// Links that broke together are all back within this time of the first.
const RELINKING: Duration = Duration::from_secs(5);
/// How long a keeper that failed is asked last.
const DOUBT: Duration = Duration::from_secs(2);
const MAX_DOUBTED: usize = 256;

// What makes a neighbour a worse next hop, counted in hops.
const ALWAYS_FAILS: f32 = 5.0;
const SILENT: f32 = 2.5;
const STALLED: f32 = 5.0;
const NO_CREDIT: f32 = 2.5;
const JUST_MET: f32 = 1.0;
const NEVER_SERVED: f32 = 0.25;
const UNPROVEN_STRANGER: f32 = 10.0;
const UNTRUSTED: f32 = 20.0;
/// Spreads traffic over neighbours that are about as good.
const NOISE: f32 = 0.3;

/// Keepers to ask last, and until when.
#[derive(Default)]
pub struct Doubts {
    failed: Map<ShortId, Instant>,
    /// They kept work waiting, and have proven nothing since.
    overdue: Map<ShortId, Instant>,
}

impl Doubts {
    pub fn tick(&mut self, now: Instant) {
        self.failed.retain(|_, until| *until > now);
        self.overdue.retain(|_, until| *until > now);
    }
}

impl Transfer {
    /// The best neighbour through which `position` is within `relays` relays, with the number of
    /// relays on that path. Links in `avoid` are not taken.
    pub fn next_hop(
        &mut self,
        net: &Net,
        position: u64,
        relays: u8,
        avoid: &[LinkId],
    ) -> Option<(LinkId, u8)> {
        let mut rng = self.rng.fork();
        net.links.next_hop(position, relays, |id, link| {
            let usable = !self.is_full(id) && !avoid.contains(&id);
            usable.then(|| self.penalty(net.now, net.ledger, id, link) + NOISE * rng.f32())
        })
    }

    /// One of `keepers` that can pass work on to its fellows.
    pub fn fellow_hop(
        &self,
        now: Instant,
        links: &Links,
        ledger: &Ledger,
        keepers: &[NodeId],
        avoid: &[LinkId],
    ) -> Option<(LinkId, u8)> {
        let linked = keepers.iter().filter_map(|keeper| links.ready_to(keeper));
        let usable = linked.filter(|(id, _)| !avoid.contains(id));
        let costs = usable.map(|(id, link)| (id, self.penalty(now, ledger, id, link)));
        costs.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, _)| (id, 1))
    }

    /// Makes a neighbour a worse next hop.
    pub fn note_failure(&mut self, links: &Links, link: LinkId) {
        if links.get(link).is_some() {
            self.peer(link).failed();
        }
    }

    pub fn doubt(&mut self, now: Instant, keeper: &NodeId) {
        if self.doubts.failed.len() < MAX_DOUBTED {
            self.doubts.failed.insert(keeper.into(), now + DOUBT);
        }
    }

    pub fn miss(&mut self, now: Instant, keeper: &NodeId) {
        if self.doubts.overdue.len() < MAX_DOUBTED {
            self.doubts.overdue.insert(keeper.into(), now + DOUBT);
        }
    }

    pub fn hear_from(&mut self, keeper: ShortId) {
        self.doubts.overdue.swap_remove(&keeper);
    }

    /// Whether `keeper` has failed lately, seems frozen, has all it can take, or has lost our trust.
    pub fn doubts(&self, now: Instant, links: &Links, ledger: &Ledger, keeper: ShortId) -> bool {
        let unfit = |peer: &Peer| peer.is_full() || peer.is_stalled() || peer.is_silent(now);
        self.doubts.failed.contains_key(&keeper)
            || self.doubts.overdue.contains_key(&keeper)
            || links.to(keeper).is_some_and(|(id, link)| {
                self.peers.get(&id).is_some_and(unfit) || !ledger.trusted(link.account)
            })
    }

    /// Why not to ask `keeper`, if it is a neighbour that has all that it will take from us.
    pub fn backs_off(&self, links: &Links, keeper: &NodeId, kind: Kind) -> Option<Refusal> {
        self.peers.get(&links.to(keeper)?.0)?.backoff.forbids(kind)
    }

    pub fn is_full(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(Peer::is_full)
    }

    pub fn has_served(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(Peer::has_served)
    }

    pub fn always_fails(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| peer.failure_rate() > 0.8)
    }

    /// Whether a neighbour has just come, gone or stalled, so that a missing link may soon be there.
    pub(super) fn is_relinking(&self, net: &Net) -> bool {
        let recent = |at: Instant| net.now - at < RELINKING;
        self.lost_link.is_some_and(recent)
            || self.peers.values().any(Peer::is_stalled)
            || recent(net.links.changed_at())
    }

    /// How much worse a relay the neighbour is than its place suggests, in hops.
    pub fn penalty(&self, now: Instant, ledger: &Ledger, id: LinkId, link: &Link) -> f32 {
        let flag = |set: bool, hops: f32| if set { hops } else { 0.0 };
        let spent = 1.0 - ledger.headroom(link.account);
        let conduct = self.peers.get(&id).map_or(NEVER_SERVED, |peer| {
            ALWAYS_FAILS * peer.failure_rate()
                + flag(peer.is_silent(now), SILENT)
                + flag(peer.is_stalled(), STALLED)
                + flag(!peer.has_served(), NEVER_SERVED)
        });
        conduct
            + NO_CREDIT * spent * spent
            + flag(now - link.since < INTRODUCTION, JUST_MET)
            + flag(!link.member && !ledger.proven(link.account), UNPROVEN_STRANGER)
            + flag(!ledger.trusted(link.account), UNTRUSTED)
    }
}
