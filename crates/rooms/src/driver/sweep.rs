//! Which rooms or accounts a tick looks at. A large node has too many to look at all twice a second.

use std::collections::BTreeSet;
use std::mem;

use base::Map;

/// Of those that are at rest, so many in turn. That also paces their upkeep.
const A_TICK: usize = 512;

pub(super) struct Sweep<K> {
    /// They may not be at rest.
    watched: BTreeSet<K>,
    next: usize,
}

impl<K: Copy + Ord> Sweep<K> {
    pub fn new() -> Self {
        Self { watched: BTreeSet::new(), next: 0 }
    }

    /// The next tick looks at it.
    pub fn watch(&mut self, key: K) {
        self.watched.insert(key);
    }

    pub fn watch_all<V>(&mut self, all: &Map<K, V>) {
        self.watched.extend(all.keys());
    }

    /// Those for this tick. Some may no longer be among `all`.
    pub fn take<V>(&mut self, all: &Map<K, V>) -> BTreeSet<K> {
        let start = self.next.min(all.len());
        let turn = all.as_slice()[start..].keys().chain(all.as_slice()[..start].keys());
        self.watched.extend(turn.take(A_TICK));
        self.next = (start + A_TICK).checked_rem(all.len()).unwrap_or(0);
        mem::take(&mut self.watched)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_takes_the_watched_and_a_bounded_turn_of_the_rest() {
        for count in [0, 1, A_TICK, 3 * A_TICK + 1] {
            let (all, mut sweep) = (Map::from_iter((0..count).map(|it| (it, ()))), Sweep::new());
            let mut seen = BTreeSet::new();
            for _ in 0..count.div_ceil(A_TICK) {
                sweep.watch(count - 1);
                let taken = sweep.take(&all);
                assert!(taken.contains(&(count - 1)) && taken.len() <= A_TICK + 1);
                seen.extend(taken);
            }
            assert!(seen.into_iter().eq(0..count));
            assert_eq!(sweep.take(&all).len(), count.min(A_TICK));
        }
    }
}
