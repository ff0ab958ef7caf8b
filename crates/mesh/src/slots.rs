//! A table for things that are numbered as they start and mostly finish in that order.

use hashlink::LinkedHashMap;

const MAX_LEN: usize = 1 << 20;

pub struct Slots<T> {
    next: u64,
    entries: LinkedHashMap<u64, T>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { next: 0, entries: LinkedHashMap::new() }
    }
}

impl<T> Slots<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether the owner should refuse new entries.
    pub fn is_full(&self) -> bool {
        self.len() >= MAX_LEN
    }

    /// Adds an entry and returns its number, which is never used again.
    pub fn push(&mut self, entry: T) -> u64 {
        self.entries.insert(self.next, entry);
        self.next += 1;
        self.next - 1
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        self.entries.get_mut(&number)
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        self.entries.remove(&number)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.values()
    }

    /// Removes the oldest entry if `due` says so.
    pub fn pop_if(&mut self, due: impl FnOnce(&T) -> bool) -> Option<T> {
        self.entries.front().filter(|(_, entry)| due(entry))?;
        Some(self.entries.pop_front()?.1)
    }

    /// Gives back the memory that a past burst took.
    pub fn shrink(&mut self) {
        if self.entries.capacity() > 4 * self.len() {
            self.entries.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn slots_behave_like_an_ordered_map() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut slots, mut model, mut next) = (Slots::default(), BTreeMap::new(), 0);
        for value in 0..5000 {
            match rng.u8(..8) {
                0..4 => {
                    assert_eq!(slots.push(value), next);
                    model.insert(next, value);
                    next += 1;
                }
                4 => assert_eq!(slots.pop_if(|_| true), model.pop_first().map(|it| it.1)),
                5 => slots.shrink(),
                _ => {
                    let number = (next + 1).saturating_sub(rng.u64(..12));
                    assert_eq!(slots.remove(number), model.remove(&number));
                }
            }
            assert!(slots.iter().eq(model.values()));
        }
    }
}
