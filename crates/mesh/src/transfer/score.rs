//! How each neighbour has answered, which steers the choice of the next hop.

use std::time::Duration;

use base::{Instant, NodeId};

use crate::core::Core;
use crate::link::Link;
use crate::machine::LinkId;
use crate::transfer::stall::Stall;

/// A link that owes us an answer and has sent nothing for this long may be frozen.
const SILENCE: Duration = Duration::from_millis(400);
/// A new neighbour takes little from us until we have signed and served, which takes about this long.
const INTRODUCTION: Duration = Duration::from_millis(500);
/// Links that broke together are all back within this time of the first.
const RELINKING: Duration = Duration::from_secs(5);
/// The weight of the newest outcome in a link's failure rate.
const LEARNING: f32 = 0.2;
/// What is left of the failure rate after each tick: it halves in about 20 s.
const FADING: f32 = 0.983;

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

/// How a neighbour has answered lately. It steers routing and never affects standing.
#[derive(Default)]
pub struct Score {
    failure_rate: f32,
    pub served: bool,
    /// When we first asked for something since we last heard from it.
    pub waiting_since: Option<Instant>,
    pub stall: Option<Stall>,
}

impl Score {
    pub fn succeeded(&mut self) {
        self.failure_rate *= 1.0 - LEARNING;
        self.served = true;
    }

    pub fn failed(&mut self) {
        self.failure_rate += (1.0 - self.failure_rate) * LEARNING;
    }

    pub fn always_fails(&self) -> bool {
        self.failure_rate > 0.8
    }

    pub fn fade(&mut self) {
        self.failure_rate *= FADING;
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some_and(|stall| stall.sure)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.waiting_since.is_some_and(|since| now - since > SILENCE)
    }
}

impl Core {
    /// The best neighbour through which `position` is within `relays` relays, with the number of
    /// relays on that path. Links in `avoid` are not taken.
    pub(crate) fn next_hop(
        &mut self,
        position: u64,
        relays: u8,
        avoid: &[LinkId],
    ) -> Option<(LinkId, u8)> {
        let mut rng = self.rng.fork();
        self.links.next_hop(position, relays, |id, link| {
            let usable = !link.is_full() && !avoid.contains(&id);
            usable.then(|| self.penalty(link) + NOISE * rng.f32())
        })
    }

    /// One of `keepers` that can pass work on to its fellows.
    pub(crate) fn fellow_hop(&self, keepers: &[NodeId], avoid: &[LinkId]) -> Option<(LinkId, u8)> {
        let linked = keepers.iter().filter_map(|keeper| self.links.ready_to(keeper));
        let usable = linked.filter(|(id, _)| !avoid.contains(id));
        usable.min_by(|a, b| self.penalty(a.1).total_cmp(&self.penalty(b.1))).map(|(id, _)| (id, 1))
    }

    /// Whether a neighbour has just come, gone or stalled, so that a missing link may soon be there.
    pub(crate) fn is_relinking(&self) -> bool {
        let recent = |at: Instant| self.now.instant - at < RELINKING;
        self.overlay.former.values().any(|&(_, lost)| recent(lost))
            || self.links.greeting.values().any(|it| self.links.keepers().contains(&it.peer))
            || self
                .links
                .all()
                .any(|it| it.is_neighbour() && (recent(it.since) || it.score.is_stalled()))
    }

    fn penalty(&self, link: &Link) -> f32 {
        let flag = |set: bool, hops: f32| if set { hops } else { 0.0 };
        let spent = 1.0 - self.ledger.headroom(link.account);
        ALWAYS_FAILS * link.score.failure_rate
            + NO_CREDIT * spent * spent
            + flag(link.score.is_silent(self.now.instant), SILENT)
            + flag(link.score.is_stalled(), STALLED)
            + flag(self.now.instant - link.since < INTRODUCTION, JUST_MET)
            + flag(!link.score.served, NEVER_SERVED)
            + flag(!link.member && !self.ledger.proven(link.account), UNPROVEN_STRANGER)
            + flag(!self.ledger.trusted(link.account), UNTRUSTED)
    }
}
