//! One sender's tries in one topic, and what each follows.
//!
//! A reader that has given a message takes all that it followed for given. But it may have had any try's
//! copy, so only a first try *stands for* all that came before it.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, Key, Predecessor, Record, Standing};

use crate::order::{NAMED, SILENCE};

/// A stream that is interrupted in one chapter goes on in others. So in such a topic, the last
/// message's age is told for so long.
const DATED: Duration = Duration::from_secs(24 * 3600);
/// A retry passes at most so many later messages that are unanswered.
const MOST_PASSED: usize = 64;

/// Tries are numbered as they come.
pub type Number = u64;

/// Whether a message has had a try before.
#[derive(Clone, Copy, PartialEq)]
pub enum Past {
    None,
    /// Its stamp is from before this run, or just from a slow clock.
    Unknown,
    Tried,
}

#[derive(Clone, Copy)]
struct Try {
    key: Key,
    came: Instant,
    stands_for_all: bool,
    /// It follows all earlier keys, and there was no later one. So a later key's retry may name it.
    is_latest: bool,
}

#[derive(Default)]
pub struct Line {
    /// The tries that are unanswered.
    open: BTreeMap<Number, Try>,
    /// Those of them that are to be the next flight.
    pub waiting: Vec<(Number, Record)>,
    /// The first of the last flight, and how many of that are unanswered.
    pub flight: Number,
    pub unanswered: usize,
    /// The last that came.
    tried: Option<Try>,
    acknowledged: Option<Acknowledged>,
    /// While a try up to this number is open, no stamp tells which are. A later one was stamped
    /// earlier, or it is a retry, which may look stored where no stream finds it.
    untold: Number,
    pub has_chapters: bool,
}

#[derive(Clone, Copy)]
struct Acknowledged {
    /// The one that came last.
    last: (Number, Try),
    greatest: Key,
    /// When the latest answer came.
    at: Instant,
}

/// The present, and when this run began, if there was an earlier one.
type Times = (Instant, Option<Instant>);

impl Line {
    pub fn add(&mut self, (now, restarted): Times, (number, key): (Number, Key), past: Past) {
        // Until then, a stream may still lack what an earlier run has sent between two keys.
        let is_latest = restarted.is_none_or(|at| now - at >= SILENCE)
            && self.open.last_key_value().is_none_or(|(_, it)| it.is_latest && it.key < key)
            && self.acknowledged.is_none_or(|it| it.greatest < key);
        let stands_for_all = match self.tried {
            Some(last) if last.key == key => last.stands_for_all,
            _ => past == Past::None || past == Past::Unknown && is_latest,
        };
        if past == Past::Tried || !stands_for_all {
            self.untold = number;
        } else if self.tried.is_some_and(|it| it.key.sent_at > key.sent_at) {
            self.untold = number - 1;
        }
        let this = Try { key, came: now, stands_for_all, is_latest };
        self.open.insert(number, this);
        self.tried = Some(this);
    }

    pub fn came(&self, number: Number) -> Instant {
        self.open[&number].came
    }

    pub fn take_flight(&mut self) -> Vec<(Number, Record)> {
        if let Some((first, _)) = self.waiting.first() {
            (self.flight, self.unanswered) = (*first, self.waiting.len());
        }
        std::mem::take(&mut self.waiting)
    }

    /// What a try follows as it leaves: all that came before it and has not failed. One that stands for none
    /// follows only earlier keys, since the others may have named it.
    pub fn predecessor(&self, (now, restarted): Times, number: Number) -> Option<Predecessor> {
        let this = self.open[&number];
        let follows = |it: &Try| it.key < this.key || this.stands_for_all && it.key != this.key;
        let mut earlier = self.open.range(..number).map(|(number, it)| (*number, *it));
        let first = earlier.clone().next();
        let open = (0..)
            .zip(earlier.by_ref().rev())
            .find(|(passed, it)| follows(&it.1) || *passed == MOST_PASSED);
        let open = open.map(|it| it.1);
        let standing = match open.and(first) {
            Some((first, _)) if first <= self.untold => Standing::UNTOLD,
            Some((_, first)) => Standing::Open(this.key.sent_at - first.key.sent_at),
            None => {
                let since = self.acknowledged.map(|it| it.at).or(restarted);
                Standing::Answered(since.map(|at| now - at).filter(|ago| *ago < self.memory())?)
            }
        };
        let acknowledged = self.acknowledged.filter(|it| now - it.at < NAMED).map(|it| it.last);
        let last = open.into_iter().chain(acknowledged).max_by_key(|it| it.0);
        let is_enough = |(at, it): &(Number, Try)| {
            *at < number
                && follows(it)
                && (it.stands_for_all || it.is_latest && !this.stands_for_all)
        };
        let named = Predecessor::new(last.filter(is_enough).map(|it| it.1.key.id), standing);
        Some(named.after_waiting(open.map_or(Duration::ZERO, |it| now - it.1.came)))
    }

    pub fn end(&mut self, number: Number, acknowledged: Option<Instant>) {
        let this = self.open.remove(&number).expect("it was open");
        if self.open.is_empty() {
            // An emptied tree keeps its root, which is larger than all the rest.
            self.open = BTreeMap::new();
        }
        let Some(at) = acknowledged else { return };
        let before = self.acknowledged;
        let last = before.map(|it| it.last).filter(|it| it.0 > number).unwrap_or((number, this));
        let greatest = before.map_or(this.key, |it| it.greatest.max(this.key));
        self.acknowledged = Some(Acknowledged { last, greatest, at });
    }

    /// Whether it has anything to tell a further try.
    pub fn matters(&self, now: Instant) -> bool {
        let times = self.acknowledged.map(|it| it.at).max(self.tried.map(|it| it.came));
        !self.open.is_empty() || times.is_some_and(|at| now - at < self.memory())
    }

    fn memory(&self) -> Duration {
        if self.has_chapters { DATED } else { NAMED }
    }
}
