//! One sender's tries in one topic, and what each follows.
//!
//! A reader that has given a message takes all that it followed for given. But it may have had any try's
//! copy, so only a first try *stands for* all that came before it.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use base::{Instant, Key, Predecessor, Record, Standing};

use crate::order::{NAMED, SILENCE};

/// A stream that is interrupted in one chapter goes on in others. So in such a topic, the last
/// message's age is told for so long.
const DATED: Duration = Duration::from_secs(24 * 3600);
/// A sender is busy from so many tries on, until it pauses for so long.
const BUSY: (u8, Duration) = (8, Duration::from_secs(1));
/// One that is dropped costs readers a proof.
const MAX_AMENDMENTS: usize = 16;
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
    /// With its [round](Try::round), if that is known.
    Tried(Option<Number>),
}

#[derive(Clone, Copy)]
struct Try {
    key: Key,
    came: Instant,
    stands_for_all: bool,
    /// It follows all earlier keys, and there was no later one. So a later key's retry may name it, if
    /// the two have one round.
    is_latest: bool,
    /// Its line's [round](Line::round) when its message was first tried. That try followed no later ones.
    round: Option<Number>,
    /// The name of the one that it has named, or zero if it followed nothing.
    followed: Option<u64>,
    /// The name of the one that has named it.
    successor: Option<u64>,
    /// The one that it has named has failed since.
    is_orphan: bool,
    /// The amendment in its envelope.
    told: Option<NonZeroU64>,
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
    /// The next flight is to leave at the next wake.
    is_ready: bool,
    /// How many have come since the last pause.
    burst: u8,
    /// The last that came.
    tried: Option<Try>,
    greatest: Option<Key>,
    /// The last first try whose key was not the greatest.
    disordered: Number,
    /// The last that was out of turn: that one, or a retry that stands for none.
    round: Number,
    acknowledged: Option<Acknowledged>,
    /// While a try up to this number is open, no stamp tells which are. A later one was stamped
    /// earlier, or it is a retry, which may look stored where no stream finds it.
    untold: Number,
    /// Each try tells the next of them, until one that has told it is acknowledged.
    amendments: VecDeque<Amendment>,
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

/// An [amendment](Predecessor::amendment), by the two names that it is made of.
#[derive(Clone, Copy)]
struct Amendment {
    successor: u64,
    followed: u64,
}

impl Amendment {
    fn as_told(self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.successor ^ self.followed)
    }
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
        let round = if let Past::Tried(first) = past { first } else { Some(self.round) };
        if !stands_for_all {
            self.round = number;
        }
        if matches!(past, Past::Tried(_)) || !stands_for_all {
            self.untold = number;
        } else if self.tried.is_some_and(|it| it.key.sent_at > key.sent_at) {
            self.untold = number - 1;
        }
        if stands_for_all && Some(key) < self.greatest {
            (self.disordered, self.round) = (number, number);
        }
        self.greatest = self.greatest.max(Some(key));
        let this = Try {
            key,
            came: now,
            stands_for_all,
            is_latest,
            round,
            followed: None,
            successor: None,
            is_orphan: false,
            told: None,
        };
        self.open.insert(number, this);
        let has_paused = self.tried.is_none_or(|it| now - it.came > BUSY.1);
        self.burst = if has_paused { 1 } else { self.burst.saturating_add(1) };
        self.tried = Some(this);
    }

    pub fn may_have_had(&self, key: Key) -> bool {
        Some(key) <= self.greatest
    }

    pub fn came(&self, number: Number) -> Instant {
        self.open[&number].came
    }

    /// Its next message will most likely come soon.
    fn is_busy(&self) -> bool {
        self.burst >= BUSY.0
    }

    /// Returns true once for each flight, when that may leave, as it may at once if it `is_hurried`.
    pub fn becomes_ready(&mut self, is_hurried: bool) -> bool {
        let may_leave = self.unanswered == 0 || self.is_busy() || is_hurried;
        may_leave && !self.waiting.is_empty() && !std::mem::replace(&mut self.is_ready, true)
    }

    pub fn take_flight(&mut self) -> Vec<(Number, Record)> {
        (self.flight, self.unanswered, self.is_ready) =
            (self.waiting[0].0, self.waiting.len(), false);
        std::mem::take(&mut self.waiting)
    }

    /// What the envelope of a try that leaves is to say.
    pub fn depart(&mut self, times: Times, number: Number) -> Option<Predecessor> {
        let predecessor = self.predecessor(times, number);
        if let Some(this) = self.open.get_mut(&number).filter(|it| it.stands_for_all) {
            this.followed = predecessor.map_or(Some(0), |it| it.id.map(NonZeroU64::get));
            let (followed, name) = (this.followed, name(this.key));
            self.link(number, followed, Some(name));
        }
        let mut predecessor = predecessor?;
        if let Some(next) = self.amendments.pop_front() {
            self.amendments.push_back(next);
            predecessor.amendment = next.as_told();
            self.open.entry(number).and_modify(|it| it.told = next.as_told());
        }
        Some(predecessor)
    }

    /// What the envelope of a try is to say now, if the one that it named has failed.
    pub fn renamed(&self, times: Times, number: Number) -> Option<Predecessor> {
        let nothing = Predecessor::new(None, Standing::Answered(Duration::MAX));
        let this = Some(&self.open[&number]).filter(|it| it.is_orphan)?;
        let mut predecessor = self.predecessor(times, number).unwrap_or(nothing);
        predecessor.amendment = this.told;
        Some(predecessor)
    }

    /// Gives the try before `number` a `successor`, if it is open and the one that was `followed`.
    fn link(&mut self, number: Number, followed: Option<u64>, successor: Option<u64>) {
        let before = self.open.range_mut(..number).next_back();
        if let Some((_, it)) = before.filter(|it| Some(name(it.1.key)) == followed) {
            it.successor = successor;
        }
    }

    /// What a try follows as it leaves: all that came before it and has not failed. One that stands for none
    /// passes later keys, which may have named it, unless its first try may have followed them.
    fn predecessor(&self, (now, restarted): Times, number: Number) -> Option<Predecessor> {
        let this = self.open[&number];
        let before = if this.stands_for_all { number } else { self.disordered };
        let follows =
            |(at, it): &(Number, Try)| it.key < this.key || *at < before && it.key != this.key;
        let earlier = self.open.range(..number).map(|(number, it)| (*number, *it));
        let first = earlier.clone().next();
        let open = earlier.rev().enumerate().find(|it| follows(&it.1) || it.0 == MOST_PASSED);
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
        let is_behind = |it: &Try| {
            it.is_latest && !this.stands_for_all && it.round.is_some() && it.round == this.round
        };
        let is_enough = |last @ (at, it): &(Number, Try)| {
            *at < number && follows(last) && (it.stands_for_all || is_behind(it))
        };
        let named = Predecessor::new(last.filter(is_enough).map(|it| it.1.key.id), standing);
        Some(named.after_waiting(open.map_or(Duration::ZERO, |it| now - it.1.came)))
    }

    /// Returns its [round](Try::round).
    pub fn end(&mut self, number: Number, acknowledged: Option<Instant>) -> Option<Number> {
        let this = self.open.remove(&number).expect("it was open");
        if self.open.is_empty() {
            // An emptied tree keeps its root, which is larger than all the rest.
            self.open = BTreeMap::new();
        }
        let Some(at) = acknowledged else {
            self.amend(number, this);
            return this.round;
        };
        self.amendments.retain(|it| it.as_told() != this.told);
        let before = self.acknowledged;
        let last = before.map(|it| it.last).filter(|it| it.0 > number).unwrap_or((number, this));
        let greatest = before.map_or(this.key, |it| it.greatest.max(this.key));
        self.acknowledged = Some(Acknowledged { last, greatest, at });
        this.round
    }

    /// Has the successor of one that has `failed` follow what that one followed.
    fn amend(&mut self, number: Number, failed: Try) {
        let own = name(failed.key);
        self.amendments.retain(|it| it.successor != own && Some(it.successor) != failed.successor);
        if let Some((successor, followed)) = failed.successor.zip(failed.followed) {
            self.amendments.truncate(MAX_AMENDMENTS - 1);
            self.amendments.push_back(Amendment { successor, followed });
        }
        self.link(number, failed.followed, failed.successor);
        if let Some((_, next)) =
            self.open.range_mut(number..).next().filter(|it| it.1.followed == Some(own))
        {
            (next.followed, next.is_orphan) = (failed.followed, true);
        }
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

fn name(key: Key) -> u64 {
    Predecessor::name(key.id).get()
}
