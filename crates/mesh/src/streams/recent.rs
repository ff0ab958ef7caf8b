//! A topic's recent messages, for telling new ones from repeats in bounded memory.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Key, Stamp};

const MAX_KEPT: usize = 1 << 16;
/// Covers how far back a keeper without a mark is read, and how late a copy of a message arrives.
const HORIZON: Duration = Duration::from_secs(25);

pub struct Recent<T> {
    /// In key order, with the first arrival that we heard of.
    entries: VecDeque<(Key, Stamp, T)>,
    /// Anything up to this key may have been seen and forgotten.
    pub floor: Key,
    /// So may anything that arrived by this time.
    pub horizon: Stamp,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), floor: Key::MIN, horizon: Stamp(0) }
    }
}

impl<T> Recent<T> {
    pub fn get_mut(&mut self, key: Key) -> Option<&mut T> {
        let at = self.find(key).ok()?;
        Some(&mut self.entries[at].2)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The arrival and the value of `key`, which are the given ones if the key was absent.
    pub fn entry(&mut self, key: Key, arrived: Stamp, new: T) -> (&mut Stamp, &mut T) {
        let at = self.find(key).unwrap_or_else(|at| {
            self.entries.reserve_exact(base::growth(self.entries.len(), self.entries.capacity()));
            self.entries.insert(at, (key, arrived, new));
            at
        });
        let (_, arrived, value) = &mut self.entries[at];
        (arrived, value)
    }

    pub fn arrived_after(&self, mark: Stamp) -> impl Iterator<Item = Key> {
        self.entries.iter().filter(move |entry| entry.1 > mark).map(|entry| entry.0)
    }

    /// Forgets what the `slowest` mark has left far behind: however long a stream stalls, a keeper
    /// can list nothing older again.
    pub fn forget(&mut self, wall: Stamp, slowest: Stamp) {
        // A message from a fast clock stays, or the floor would pass those yet to come.
        while let Some(&(first, arrived, _)) = self.entries.front()
            && (self.entries.len() >= MAX_KEPT
                || (slowest - arrived > HORIZON && first.sent_at < wall))
        {
            (self.floor, self.horizon) = (self.floor.max(first), self.horizon.max(arrived));
            self.entries.pop_front();
        }
        if self.entries.capacity() > 4 * (self.entries.len() + 1) {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    fn find(&self, key: Key) -> Result<usize, usize> {
        match self.entries.back() {
            Some(last) if last.0 >= key => self.entries.binary_search_by_key(&key, |entry| entry.0),
            _ => Err(self.entries.len()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_kept_until_the_slowest_mark_has_left_it_behind() {
        let second = |n: u64| Stamp(n * 1_000_000);
        let (mut recent, key) = (Recent::default(), Key::first_at(second(1)));
        recent.entry(key, second(2), ());
        recent.forget(second(50), second(27));
        assert!(recent.get_mut(key).is_some());
        recent.forget(second(50), second(28));
        assert!(recent.get_mut(key).is_none());
        assert_eq!((recent.floor, recent.horizon), (key, second(2)));
    }
}
