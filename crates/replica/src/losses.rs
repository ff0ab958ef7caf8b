//! Losses that no fellow can make good.
//!
//! A message has three copies, so it may be gone once three keepers of its span have lost data. A store whose
//! catch-up meets three such *losers*, of which one knows of damage, is *bereft* in that span: it takes writes,
//! and refuses reads. Whoever catches up from it inherits the list.
//!
//! That ends once fewer than three are left. A loser drops out when its files are back or its operator gives
//! them up, and the others have [merged from it again](Recheck).
//!
//! Only one that remembers a loss can say that it is over. A log from a backup, or a store that has handed the
//! span over, shows none because it has forgotten.

mod recheck;

use base::{NodeId, Span, Stamp};

pub(crate) use self::recheck::Recheck;
use crate::context::Context;
use crate::generation::Generation;
use crate::losers::{Cause, Losers, Unread};
use crate::memory::{Disk, Memory, has_served};
use crate::note::{Integrity, Standing};

/// With more unreadable topics than these in a span, a store counts as a loser in all.
const MAX_TOPICS: usize = 64;

impl Losers {
    /// Those that we tell of. While we catch up, our own damage is among them.
    pub fn known(cx: &Context, memory: &Memory) -> Self {
        let mut all = memory.losers.clone();
        let is_damaged = cx.is_unmended && memory.disk == Disk::Damaged;
        all.0.extend(is_damaged.then_some((cx.me, Cause::Damage)));
        all
    }

    /// Those that are left after a merge from `sources`. Empty unless that leaves us bereft.
    pub fn after_merge(
        cx: &Context,
        memory: &Memory,
        has_lost_data: bool,
        sources: &[(NodeId, &Standing)],
        unread: &[Unread],
    ) -> Self {
        let mut all = Self::known(cx, memory);
        let told = || sources.iter().filter_map(|(id, it)| Some((id, it.losers.as_ref()?)));
        // Emptying a disk counts as giving it up, so somebody must know of damage.
        if all.is_empty() && unread.is_empty() && told().all(|it| it.1.is_empty()) {
            return all;
        }
        if has_lost_data && !all.has(&cx.me) {
            all.0.insert((cx.me, Cause::Disk));
        }
        let span = memory.epoch.span;
        let is_new = !has_served(span, memory.settled, &memory.history);
        let veterans = || sources.iter().filter(|it| has_served(span, it.1.settled, &it.1.history));
        for (teller, named) in told() {
            let is_loser = named.has(teller);
            // One liar must not be able to make three losers up, unless nobody else can know.
            let is_alone = is_new && veterans().all(|it| it.0 == *teller);
            // We forget a span that we hand over, and with it what we have lost there.
            let is_seconded = || told().any(|it| it.0 != teller && it.1.has(&cx.me));
            if is_new && named.has_lost(&cx.me) && (is_alone || is_seconded()) {
                all.on_uncounted_loss(cx.me);
            }
            for &(id, cause) in named.0.iter().filter(|it| it.0 != cx.me) {
                if is_alone || told().any(|it| it.0 != teller && it.1.0.contains(&(id, cause))) {
                    all.0.insert((id, cause));
                } else if told().any(|it| it.0 != teller && it.1.has(&id))
                    || (is_loser
                        && memory.members().any(|it| *it == id)
                        && sources.iter().all(|it| it.0 != id))
                {
                    all.0.insert((id, Cause::Disk));
                }
            }
        }
        for &(id, standing) in sources {
            // An empty disk that was never in use has lost nothing. With our own gone, we cannot tell.
            let was_used = has_lost_data
                || standing.settled > Generation::default()
                || cx.fellows.seen.get(&id).is_some_and(|it| it.earlier > Some(Stamp(0)))
                || told().any(|it| it.1.has(&id));
            if standing.integrity == Integrity::Lossy && was_used {
                all.remove(&id);
                all.0.insert((id, standing.losers.as_ref().map_or(Cause::Untold, |_| Cause::Disk)));
            } else if all.is_restored(span, &id, standing) {
                all.remove(&id);
            }
        }
        let is_narrow = unread.len() <= MAX_TOPICS;
        let cause = |position| if is_narrow { Cause::Unreadable(position) } else { Cause::Damage };
        all.0.extend(unread.iter().map(|&(id, position)| (id, cause(position))));
        all.forget_if_few();
        all
    }

    /// A store that is new to `span` calls itself whole before it has heard what it once lost there.
    fn is_restored(&self, span: Span, id: &NodeId, standing: &Standing) -> bool {
        standing.integrity == Integrity::Whole
            && standing.losers.is_some()
            && has_served(span, standing.settled, &standing.history)
            && self.believes(id)
    }
}
