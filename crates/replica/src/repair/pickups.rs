//! Fetching single messages that fellows name: strays, those that cannot settle, and those that audits
//! have found short of copies. That waits for no comparison, which may be long.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, NodeId, Stamp};
use store::Entry;

use crate::context::Context;
use crate::memory::Epoch;
use crate::merge::{Memo, Merge};
use crate::note::MAX_ENTRIES;

/// Waiting for one fellow at once.
const MAX_EACH: usize = 8 * MAX_ENTRIES;

/// A failure that passes sooner costs no copy.
const RESCUE_PAUSE: Duration = Duration::from_secs(5);

/// By holder, so that a slow one holds up no other.
#[derive(Debug, Default)]
pub(crate) struct Pickups {
    queues: BTreeMap<NodeId, Queue>,
    /// Fetches what our own disk cannot read, and when the next may begin.
    rescue: Option<Box<Merge>>,
    next_rescue: Instant,
}

#[derive(Debug, Default)]
struct Queue {
    waiting: BTreeMap<Entry, Stamp>,
    merge: Option<Merge>,
}

impl Pickups {
    /// The copy is dated no earlier than `arrived`. Returns whether there was room for it.
    pub fn add(&mut self, holder: NodeId, entry: Entry, arrived: Stamp) -> bool {
        let waiting = &mut self.queues.entry(holder).or_default().waiting;
        let fits = waiting.len() < MAX_EACH;
        waiting.extend(fits.then_some((entry, arrived)));
        fits
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn merges(&mut self) -> impl Iterator<Item = &mut Merge> {
        self.queues.values_mut().flat_map(|it| &mut it.merge).chain(self.rescue.as_deref_mut())
    }

    /// Begins `merge` now and then, for as long as some record cannot be read.
    pub fn rescue(&mut self, cx: &Context, merge: impl FnOnce() -> Merge) {
        if !cx.has_unreadable || self.rescue.is_some() {
            self.next_rescue = cx.now.instant + RESCUE_PAUSE;
        } else if cx.now.instant >= self.next_rescue {
            self.rescue = Some(Box::new(merge()));
        }
    }

    pub fn advance(&mut self, cx: &mut Context, epoch: Epoch) {
        self.rescue.iter_mut().for_each(|it| it.advance(cx, &Memo::default()));
        self.rescue.take_if(|it| it.is_over());
        self.queues.retain(|holder, Queue { waiting, merge }| {
            loop {
                merge.iter_mut().for_each(|it| it.advance(cx, &Memo::default()));
                if merge.as_ref().is_some_and(|it| !it.is_over()) {
                    return true;
                } else if waiting.is_empty() || !cx.fellows.linked.contains(holder) {
                    return false;
                }
                *merge = Some(Merge::of_entries(cx, epoch, *holder, std::mem::take(waiting)));
            }
        });
    }
}
