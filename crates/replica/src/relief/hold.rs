//! Refusing reads while claimants hold messages that the group lacks.
//!
//! One member must not be able to stop a topic, so a claimant gets only about as long as its messages
//! take to copy. Three that hold the same message are believed for however long they need, if they are
//! of three families, or have [served the span together](crate::forebears).

use std::time::Duration;

use base::{Bucket, COPIES, Instant, Map, NodeId, OperatorId, Rate, Set};

use crate::api::Action;
use crate::context::Context;
use crate::memory::Memory;
use crate::note::MAX_FETCH_BYTES;

/// How long in a day the stores of one family can have reads refused, beyond what they pay for.
const FREE_HOLD: Duration = Duration::from_secs(30);
const DAY: Duration = Duration::from_secs(86_400);

/// A family, or a store that may count by itself.
pub(super) type Party = (OperatorId, Option<NodeId>);

#[derive(Debug, Default)]
pub(super) struct Hold {
    /// The family that we refuse reads for, and up to when that is counted.
    current: Option<(OperatorId, Instant)>,
    held: Map<OperatorId, Bucket>,
    /// The claimants that have been among three that are believed, with one message.
    attested: Set<NodeId>,
    /// Until then no family's time is counted.
    believed_until: Instant,
}

impl Hold {
    pub fn is_on(&self) -> bool {
        self.current.is_some()
    }

    /// We are about to ask these claimants, or to ask them again, for messages that they all hold.
    pub fn on_lacking(&mut self, cx: &Context, memory: &Memory, holders: &[NodeId]) {
        if independent_holders(cx, memory, holders.iter()) >= COPIES {
            self.attested.extend(holders);
        }
        self.on_owing(cx, memory, holders.iter());
    }

    /// These claimants have more to bring. One of three may have been lost since they showed it.
    pub fn on_owing<'a>(
        &mut self,
        cx: &Context,
        memory: &Memory,
        claimants: impl Iterator<Item = &'a NodeId>,
    ) {
        if independent_holders(cx, memory, claimants.filter(|id| self.attested.contains(*id)))
            >= COPIES - 1
        {
            self.believed_until = cx.now.instant + FREE_HOLD;
        }
    }

    pub fn advance(&mut self, cx: &mut Context, memory: &mut Memory) {
        let (now, before) = (cx.now.instant, self.current.take());
        let paid_until = cx.hold_paid_until.max(self.believed_until);
        // Nothing is paid for until the first fetch is answered.
        let free = (FREE_HOLD + cx.time_to_bring(MAX_FETCH_BYTES)).as_secs_f64();
        let rate = Rate::new(free / DAY.as_secs_f64(), free);
        if let Some((family, since)) = before {
            let unpaid = now - since.max(paid_until.min(now));
            self.held.entry(family).or_default().spend(now, rate, unpaid.as_secs_f64());
        }
        self.held.retain(|_, bucket| !bucket.is_full(now, rate));
        // A hold that has ended begins again only with a second to spend.
        let least = if before.is_some() { 0.0 } else { 1.0 };
        let has_time = |it: &_| self.held.get(it).is_none_or(|it| it.left(now, rate) > least);
        let may_hold = |it: &_| now < paid_until || has_time(it);
        let family = |id: &_| cx.directory.ever_listed(id).map(|it| it.family).filter(may_hold);
        // Three keepers have merged from one that has handed over, so every read meets them.
        memory.ahead.retain(|id| family(id).is_some() && !cx.directory.has_handed_over(id));
        self.current = memory.ahead.first().and_then(family).map(|family| (family, now));
        self.attested.retain(|id| memory.ahead.contains(id));
        if self.current.is_some() != before.is_some() {
            cx.port.actions.push_back(Action::Changed);
        }
    }
}

/// What `id` adds to the [`independent_holders`] of a message, at most.
pub(super) fn party(cx: &Context, memory: &Memory, id: &NodeId) -> Option<Party> {
    let has_served = memory.forebears.together([id].into_iter()) > 0;
    family(cx, id).map(|(family, own)| (family, own.or(has_served.then_some(*id))))
}

/// `None` for a store that is revoked, or was never listed. Each of a founder's own stores counts by
/// itself, since a founder can make any number of families anyway.
fn family(cx: &Context, id: &NodeId) -> Option<Party> {
    let store = cx.directory.ever_listed(id).filter(|_| !cx.directory.is_revoked_store(id))?;
    Some((store.family, (store.family == store.founder).then_some(*id)))
}

/// The most of `stores` that are of different families, or of one earlier group.
pub(crate) fn independent_holders<'a>(
    cx: &Context,
    memory: &Memory,
    stores: impl Iterator<Item = &'a NodeId>,
) -> usize {
    let families: Map<_, _> = stores.filter_map(|id| Some((*id, family(cx, id)?))).collect();
    families.values().collect::<Set<_>>().len().max(memory.forebears.together(families.keys()))
}
