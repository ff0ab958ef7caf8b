//! Refusing work that meets a standing queue: on the link that it came by, or the one it would take.

mod allowance;
mod gate;
mod origin;
mod portion;
mod sessions;

use std::time::Duration;

use base::{NodeId, Refusal, TopicId};
use ledger::Lane;

pub use self::origin::Origin;
use crate::api::Call;
use crate::core::Core;
use crate::machine::LinkId;
use crate::transfer::backoff::Kind;
use crate::transfer::forward::Owner;

impl Core {
    pub(crate) fn on_delay(&mut self, link: Option<LinkId>, lane: Lane, delay: Duration) {
        match link.map(|id| self.links.open.get_mut(&id)) {
            Some(Some(link)) if lane == Lane::Hot => link.hot_delay = delay,
            Some(Some(link)) => link.delay = delay,
            Some(None) => {}
            None => self.users_delay = delay,
        }
    }

    /// Whether to take a user's request. Each user has a rate, so a hot topic needs no haste here.
    pub(crate) fn admit_local(&mut self, topic: TopicId) -> Result<(), Refusal> {
        self.heat.note(topic);
        self.ledger.bears(self.now.instant, None, Lane::Ordinary, self.users_delay)
    }

    /// Whether `owner`'s work may be passed on over `link`.
    pub(crate) fn may_join(
        &mut self,
        owner: Owner,
        link: LinkId,
        lane: Lane,
    ) -> Result<(), Refusal> {
        let delay = self.links.open.get(&link).map_or(Duration::ZERO, |link| link.delay_in(lane));
        let asker = self.links.open.get(&owner.link()).map(|link| link.account);
        self.ledger.bears(self.now.instant, asker, Lane::Ordinary, delay)
    }

    /// The lane of this node's own work, which a user's `call` may be waiting for.
    pub(crate) fn lane_of(&self, topic: TopicId, call: Option<Call>) -> Lane {
        let busy = |call: Call| self.origin.sessions.is_busy(self.now.instant, call.session);
        if call.is_some_and(busy) { Lane::Hot } else { self.heat.lane(topic) }
    }

    /// Why not to ask `keeper`, if it is a neighbour that has all that it will take from us.
    pub(crate) fn backs_off(&self, keeper: &NodeId, kind: Kind) -> Option<Refusal> {
        self.links.to(keeper)?.1.backoff.forbids(kind)
    }
}
