//! Which copies in the log are settled: all up to a watermark, with exceptions.
//!
//! That is saved only along with something else. What came after the saved watermark counts as
//! unsettled until it has been read from the log again, and so does what the table has no room for.

use std::ops::RangeInclusive;
use std::time::Duration;

use base::{Map, Span, Stamp};
use store::{Came, Entry, Query};

use super::inquiry::Inquiry;
use crate::arrivals::Watermark;
use crate::note::MAX_ENTRIES;

/// About 15 MB.
const MAX_OPEN: usize = 32 * MAX_ENTRIES;
/// About 50 KB of each save. Any more hold the watermark back.
const MAX_EXCEPTIONS: usize = 1024;
/// A younger copy is about to settle, and not worth an exception.
const YOUNG: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Marks {
    pub open: Map<Entry, Inquiry>,
    /// The latest arrival that we have been told of. The log may show a later one first.
    last: Stamp,
    /// Arrivals that may be unsettled though they are not open.
    unread: Option<RangeInclusive<Stamp>>,
    /// More such, which have been read from the log up to some entry.
    reading: Option<(RangeInclusive<Stamp>, Option<Entry>)>,
}

impl Marks {
    /// The caller must open the exceptions.
    pub fn new(saved: &Watermark, last: Stamp) -> Self {
        let unread = (saved.until < last).then(|| Stamp(saved.until.0 + 1)..=last);
        Self { open: Map::default(), last, unread, reading: None }
    }

    /// Only a settled copy is ever dated back.
    pub fn is_settled(&self, entry: &Entry, arrived: Stamp) -> bool {
        let is_ahead = |(range, after): &(RangeInclusive<Stamp>, Option<Entry>)| {
            range.contains(&arrived) && Some(*entry) > *after
        };
        Came::of(arrived) == Came::Backdated
            || !(arrived > self.last
                || self.open.contains_key(entry)
                || self.unread.as_ref().is_some_and(|it| it.contains(&arrived))
                || self.reading.as_ref().is_some_and(is_ahead))
    }

    pub fn insert(&mut self, entry: Entry, inquiry: Inquiry) {
        self.last = self.last.max(inquiry.arrived);
        if self.open.len() < MAX_OPEN || self.open.contains_key(&entry) {
            self.open.insert(entry, inquiry);
        } else {
            self.set_aside(inquiry.arrived);
        }
    }

    /// Whether copies that will not settle soon should leave the room to new ones.
    pub fn is_crowded(&self) -> bool {
        self.open.len() > MAX_OPEN / 4 * 3
    }

    /// Leaves an unsettled copy to be read from the log, once there is room.
    pub fn set_aside(&mut self, arrived: Stamp) {
        let (first, last) = self.unread.take().map_or((arrived, arrived), |it| it.into_inner());
        self.unread = Some(first.min(arrived)..=last.max(arrived));
    }

    /// What to read next. Give the answer to [`Marks::on_read`] before asking again.
    pub fn next_read(&mut self) -> Option<Query> {
        if self.open.len() > MAX_OPEN / 2 {
            return None;
        }
        self.reading = self.reading.take().or_else(|| Some((self.unread.take()?, None)));
        let (range, after) = self.reading.as_ref()?;
        let (span, since, after, limit) = (Span::ALL, *range.start(), *after, MAX_ENTRIES);
        Some(Query::Arrived { span, since, after, limit })
    }

    /// Returns those that the caller must open.
    pub fn on_read(&mut self, mut entries: Vec<(Entry, Stamp)>, more: bool) -> Vec<(Entry, Stamp)> {
        let Some((range, _)) = self.reading.take() else { return Vec::new() };
        self.reading = entries.last().filter(|_| more).map(|it| (range.clone(), Some(it.0)));
        entries.retain(|(entry, at)| range.contains(at) && !self.open.contains_key(entry));
        entries
    }

    pub fn watermark(&self) -> Watermark {
        let mut exceptions: Vec<_> = self.open.iter().map(|(at, it)| (*at, it.arrived)).collect();
        exceptions.sort_unstable_by_key(|it| it.1);
        let old = exceptions.partition_point(|it| self.last - it.1 > YOUNG).min(MAX_EXCEPTIONS);
        let unread = self.unread.iter().chain(self.reading.iter().map(|it| &it.0));
        let first = unread.map(|it| *it.start()).chain(exceptions.get(old).map(|it| it.1)).min();
        let until = first.map_or(self.last, |first| first - Duration::from_micros(1));
        exceptions.retain(|it| it.1 <= until);
        Watermark { until, exceptions }
    }
}

#[cfg(test)]
mod tests {
    use base::{Instant, Key, TopicId};
    use membership::View;

    use super::*;

    fn copy(number: u64) -> (Entry, Stamp) {
        let arrived = Stamp(number * 1_000_000);
        (Entry { topic: TopicId([1; 16]), key: Key::first_at(arrived) }, arrived)
    }

    fn open(marks: &mut Marks, (entry, arrived): (Entry, Stamp)) {
        marks.insert(entry, Inquiry::new(Instant(0), arrived, View(0)));
    }

    fn unsettled(marks: &Marks, count: u64) -> Vec<u64> {
        (1..=count).filter(|it| !marks.is_settled(&copy(*it).0, copy(*it).1)).collect()
    }

    /// Of so many copies, one a second, those that are `left` never settle.
    fn after_a_restart(count: u64, left: impl Fn(u64) -> bool) -> Marks {
        let mut marks = Marks::new(&Watermark::default(), Stamp(0));
        for number in 1..=count {
            open(&mut marks, copy(number));
            if !left(number) {
                marks.open.swap_remove(&copy(number).0);
            }
        }
        let saved = marks.watermark();
        assert!(saved.exceptions.len() <= MAX_EXCEPTIONS && marks.open.len() <= MAX_OPEN);
        let mut marks = Marks::new(&saved, copy(count).1);
        saved.exceptions.into_iter().for_each(|it| open(&mut marks, it));
        marks
    }

    #[test]
    fn an_old_unsettled_copy_does_not_hold_the_watermark_back() {
        let marks = after_a_restart(100, |number| [3, 98].contains(&number));
        assert_eq!(unsettled(&marks, 100), [3, 98, 99, 100]);
    }

    #[test]
    fn no_copy_passes_for_settled_for_lack_of_room() {
        let count = 2 * MAX_OPEN as u64;
        assert_eq!(unsettled(&after_a_restart(count, |_| true), count).len() as u64, count);
    }

    #[test]
    fn all_from_before_the_upgrade_is_settled_and_nothing_later() {
        assert_eq!(unsettled(&Marks::new(&Watermark::ALL, copy(9).1), 10), [10]);
    }
}
