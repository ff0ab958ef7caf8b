//! A table for things that are numbered as they start and mostly finish in that order.

use std::collections::VecDeque;

/// The widest spread of numbers between the oldest unfinished entry and the newest.
const MAX_WIDTH: usize = 1 << 20;

pub struct Window<T> {
    first: u64,
    len: usize,
    entries: VecDeque<Option<T>>,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self { first: 0, len: 0, entries: VecDeque::new() }
    }
}

impl<T> Window<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The spread of numbers from the oldest entry to the newest.
    pub fn width(&self) -> usize {
        self.entries.len()
    }

    /// Whether the owner should refuse new entries.
    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_WIDTH
    }

    /// Adds an entry and returns its number, which is never used again.
    pub fn push(&mut self, entry: T) -> u64 {
        self.len += 1;
        self.entries.push_back(Some(entry));
        self.first + self.entries.len() as u64 - 1
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        self.slot(number)?.as_mut()
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let entry = self.slot(number)?.take();
        self.len -= usize::from(entry.is_some());
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first += 1;
        }
        entry
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().flatten()
    }

    pub fn oldest(&self) -> Option<(u64, &T)> {
        Some((self.first, self.entries.front()?.as_ref()?))
    }

    /// Removes the oldest entry if `due` says so.
    pub fn pop_if(&mut self, due: impl FnOnce(&T) -> bool) -> Option<T> {
        let (number, _) = self.oldest().filter(|(_, entry)| due(entry))?;
        self.remove(number)
    }

    /// Gives back the memory that a past burst took.
    pub fn shrink(&mut self) {
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    fn slot(&mut self, number: u64) -> Option<&mut Option<T>> {
        self.entries.get_mut(usize::try_from(number.checked_sub(self.first)?).ok()?)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn behaves_like_an_ordered_map() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut window, mut model, mut next) = (Window::default(), BTreeMap::new(), 0);
        for value in 0..5000 {
            if rng.u8(..3) == 0 {
                assert_eq!(window.push(value), next);
                model.insert(next, value);
                next += 1;
            } else {
                let number = (next + 1).saturating_sub(rng.u64(..12));
                assert_eq!(window.remove(number), model.remove(&number));
            }
            assert_eq!(window.len(), model.len());
            assert_eq!(window.oldest(), model.first_key_value().map(|(&n, value)| (n, value)));
        }
    }
}
