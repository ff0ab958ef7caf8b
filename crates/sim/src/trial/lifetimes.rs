//! Whether each store means to keep each message for its whole time.
//!
//! A copy that is dated two weeks early would go missing two weeks from now, long after the trial.
//! So this compares the date on each copy with its store's count of time, whenever that moves.

use std::time::Duration;

use base::{Instant, Map, MessageId, Stamp};
use store::Expiry;

use crate::Node;

/// Counts are passed between stores with the delay of a link, and are a tick old.
pub(super) const TOLERANCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Lifetimes {
    retention: Duration,
    /// When each message was first handed to a disk that has synced it, perhaps after hanging.
    born: Map<MessageId, Instant>,
    /// When each was first handed to a disk with each date. A later copy with that date shows that the
    /// write survived, though a power cut kept its store from hearing so.
    handed: Map<(MessageId, Stamp), Instant>,
    dates: Map<Node, Map<MessageId, Stamp>>,
    /// The first time that each message was set to expire early.
    pub shortened: Map<MessageId, (Instant, String)>,
}

impl Lifetimes {
    pub fn new(retention: Duration) -> Self {
        Self { retention, ..Self::default() }
    }

    pub fn on_handed(&mut self, at: Instant, id: MessageId, date: Stamp) {
        self.handed.entry((id, date)).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }

    pub fn on_synced(&mut self, store: Node, id: MessageId, date: Stamp) {
        let handed = self.handed[&(id, date)];
        self.born.entry(id).and_modify(|born| *born = handed.min(*born)).or_insert(handed);
        self.dates.entry(store).or_default().entry(id).or_insert(date);
    }

    pub fn on_new_disk(&mut self, store: Node) {
        self.dates.swap_remove(&store);
    }

    pub fn on_expiry(&mut self, at: Instant, store: Node, expiry: Expiry) {
        let dates = self.dates.get(&store).filter(|_| expiry.now > Stamp(0));
        for (id, &date) in dates.into_iter().flatten() {
            let (owed, left) = (self.born[id] + self.retention - at, date - expiry.horizon());
            if left + TOLERANCE < owed {
                let detail = || format!("{store} gives {id:?} {left:?} more, and owes it {owed:?}");
                self.shortened.entry(*id).or_insert_with(|| (at, detail()));
            }
        }
    }
}
