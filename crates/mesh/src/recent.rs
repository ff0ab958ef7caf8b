//! A topic's recent messages, for telling new ones from repeats in bounded memory.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Key, Stamp};

use crate::cursor::Marks;

const MAX_KEPT: usize = 1 << 16;
/// Covers how far back a keeper without a mark is read, and how late a copy of a message arrives.
const HORIZON: Duration = Duration::from_secs(25);

pub struct Recent<T> {
    /// In key order, with the newest mark at the time of adding.
    entries: VecDeque<(Key, Stamp, T)>,
    /// Anything up to here may have been seen and forgotten.
    pub floor: Key,
}

impl<T> Recent<T> {
    pub fn new(floor: Key) -> Self {
        Self { entries: VecDeque::new(), floor }
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut T> {
        let at = self.find(key).ok()?;
        Some(&mut self.entries[at].2)
    }

    /// Returns whether `key` was absent. Older keys are forgotten once every one of `marks` is
    /// `HORIZON` past them: however long a stream stalls, a keeper can list nothing older again.
    pub fn insert(&mut self, wall: Stamp, marks: &Marks, key: Key, value: T) -> bool {
        if self.find(key).is_ok() {
            return false;
        }
        // A message from a fast clock stays, or the floor would pass those yet to come.
        while let Some(&(first, added, _)) = self.entries.front()
            && (self.entries.len() >= MAX_KEPT
                || (marks.oldest() - added > HORIZON && first.sent_at < wall))
        {
            self.floor = self.floor.max(first);
            self.entries.pop_front();
        }
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1); // Most topics are nearly silent.
        }
        let (Ok(at) | Err(at)) = self.find(key);
        self.entries.insert(at, (key, marks.newest(), value));
        true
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
    use base::NodeId;

    use super::*;

    #[test]
    fn a_key_is_kept_until_the_slowest_mark_has_left_it_behind() {
        let second = |n: u64| Stamp(n * 1_000_000);
        let mut recent = Recent::new(Key::MIN);
        let mut insert = |sent, slow, fast| {
            let marks = [(NodeId([1; 32]), second(slow)), (NodeId([2; 32]), second(fast))];
            recent.insert(
                second(fast),
                &marks.into_iter().collect(),
                Key::first_at(second(sent)),
                (),
            )
        };
        assert!(insert(1, 1, 2) && insert(50, 27, 50) && !insert(1, 27, 50));
        assert!(insert(51, 28, 51));
        assert_eq!(recent.floor, Key::first_at(second(1)));
    }
}
