//! The prints of what a stream gave long ago, in room that all of a node's streams share.

use std::collections::VecDeque;

use base::{Instant, Key};

use super::Given;
use super::given::{Number, Numbered, number_of};

/// The prints in all the archives of one [`Archivist`], of 12 bytes each.
const ROOM: usize = 4 << 20;
/// The ticks in which it visits every stream.
const LAP: usize = 120;

#[derive(Default)]
pub struct Archive {
    /// Oldest first, each in order and with its highest key.
    chunks: VecDeque<(Vec<Numbered>, Key)>,
    len: usize,
    /// The highest key that it has dropped. It has all that it was given above that.
    lost: Option<Key>,
}

impl Archive {
    pub fn number(&self, key: Key) -> Option<&Number> {
        self.chunks.iter().filter(|it| key <= it.1).find_map(|it| number_of(&it.0, key))
    }

    pub fn may_have_dropped(&self, key: Key) -> bool {
        Some(key) <= self.lost
    }

    /// `prints` are in order. A chunk grows to an eighth of the whole, so there are few to search.
    pub fn add(&mut self, prints: Vec<Numbered>, top: Key) {
        self.len += prints.len();
        match self.chunks.back_mut().filter(|last| last.0.len() + prints.len() <= self.len / 8) {
            Some(last) => {
                last.0.reserve_exact(prints.len());
                last.0.extend(prints);
                last.0.sort_by_key(|it| it.0.bits());
                last.1 = last.1.max(top);
            }
            None => self.chunks.push_back((prints, top)),
        }
    }

    pub fn absorb(&mut self, other: Self) {
        self.lost = self.lost.max(other.lost);
        other.chunks.into_iter().for_each(|(prints, top)| self.add(prints, top));
    }

    pub fn trim(&mut self, room: usize) {
        while let Some((prints, top)) = self.chunks.pop_front_if(|_| self.len > room) {
            (self.len, self.lost) = (self.len - prints.len(), self.lost.max(Some(top)));
        }
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.len
    }
}

/// Goes round some streams, and gives each that has anything to keep an equal part of the room.
#[derive(Default)]
pub struct Archivist {
    next: usize,
    ticks: usize,
    /// How many had in its last lap, and have so far in this one.
    sharers: usize,
    counted: usize,
}

impl Archivist {
    /// The places, among so many `streams`, of those that are to be [visited](Self::visit) at this tick.
    pub fn tick(&mut self, streams: usize) -> std::ops::Range<usize> {
        if self.ticks == LAP {
            *self = Self { sharers: self.counted, ..Self::default() };
        }
        self.ticks += 1;
        let first = self.next;
        self.next = first.max(streams * self.ticks / LAP);
        first..self.next.min(streams)
    }

    pub fn visit(&mut self, now: Instant, given: &mut Given) {
        let room = ROOM / (self.sharers.max(self.counted) + 1);
        self.counted += usize::from(given.tidy(now, room));
    }
}

#[cfg(test)]
mod tests {
    use super::super::given::tests::message;
    use super::*;
    use crate::streams::Novelty;

    #[test]
    fn idle_streams_keep_only_their_archives_and_those_fit_the_room() {
        let (mut archivist, each) = (Archivist::default(), 20_000);
        let mut streams: Vec<Given> = (0..300).map(|_| Given::default()).collect();
        for (given, count) in streams.iter_mut().zip([each, each, each, 100].into_iter().cycle()) {
            (1..=count).for_each(|at| _ = given.admit(Instant(0), &message(1, at)));
        }
        for tick in 0..15 * 120 {
            for at in archivist.tick(streams.len()) {
                archivist.visit(Instant(tick * 500_000), &mut streams[at]);
            }
        }
        let (recent, archived): (Vec<_>, Vec<_>) = streams.iter().map(Given::sizes).unzip();
        assert!(recent.iter().all(|it| *it == 0) && archived.iter().sum::<usize>() <= ROOM);
        let late = [0, 3].map(|at| [0, 50].map(|sent| streams[at].judge(&message(1, sent))));
        assert_eq!(late, [[Novelty::Unsure; 2], [Novelty::New, Novelty::Repeat]]);
    }
}
