//! Where a reader stands in each part of a topic, when it only names the last message that it saw.
//!
//! That message lies in one part, whose keepers know what came after it. A stream's parts do not keep
//! step, so in the others the reader is owed whatever its stream may have been behind by.

use std::collections::VecDeque;

use base::{Map, Stamp, TopicId};

use super::book::{Book, Chapter};
use super::place::Place;
use crate::api::Start;
use crate::wire::chapter::Anchor;
use crate::wire::cursor::Cursor;

/// A stream says that it is held up only once one step has taken long. A part can lag by three: the
/// chapter's pointer, the subscription there, and its first page.
const STEPS: u32 = 3;

/// Past so many hold-ups of one topic, the oldest is forgotten.
const MAX_HOLD_UPS: usize = 64;

/// When this node's streams have gone on without some part. No keeper can know that.
#[derive(Default)]
pub struct HoldUps(VecDeque<HoldUp>);

struct HoldUp {
    part: TopicId,
    /// A stream had all that arrived there by then. For the contents, it knew of no chapter that closes later.
    since: Stamp,
    until: Stamp,
}

impl HoldUps {
    pub fn note(&mut self, part: TopicId, since: Stamp, now: Stamp) {
        match self.0.iter_mut().find(|it| it.part == part && since <= it.until.max(it.since)) {
            Some(it) => (it.since, it.until) = (it.since.min(since), it.until.max(now)),
            None => self.0.push_back(HoldUp { part, since, until: now }),
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_HOLD_UPS));
    }

    /// From when a stream may have lacked what `part` took, if it has given a message at `time` or later.
    fn owed(&self, book: &Book, part: TopicId, time: Stamp) -> Option<Stamp> {
        let chapter = book.get(part);
        let owed = |it: &HoldUp| match it.part.is_contents() {
            true => chapter.filter(|new| new.terms.closes > it.since).map(Chapter::opens),
            false => (it.part == part).then_some(it.since),
        };
        // No time at all would say that the part has yet to be asked.
        self.0
            .iter()
            .filter(|it| time <= it.until)
            .filter_map(owed)
            .min()
            .map(|it| it.max(Stamp(1)))
    }
}

/// Looks for the named message in every part that could hold it.
pub struct Search {
    named: Cursor,
    /// The parts that have been read, and when it arrived in them.
    arrivals: Map<TopicId, Anchor>,
}

impl Search {
    pub fn of(start: &Start) -> Option<Self> {
        let Start::After(named) = start else { return None };
        let is_new = named.lacks_anchor() && named.bookmark.is_none();
        is_new.then(|| Self { named: named.clone(), arrivals: Map::default() })
    }

    pub fn note(&mut self, part: TopicId, anchor: Anchor) {
        self.arrivals.insert(part, anchor);
    }

    /// Whether no part can say when it came.
    pub fn is_unsure(&self) -> bool {
        let all = || self.arrivals.values();
        all().any(|it| it.is_unsure) && all().all(|it| it.is_unsure || it.arrived.is_none())
    }

    pub fn awaits(&self, chapter: &Chapter) -> bool {
        chapter.terms.covers(self.named.through.sent_at) && !self.arrivals.contains_key(&chapter.id)
    }

    pub fn is_over(&self, book: &Book) -> bool {
        self.arrivals.contains_key(&book.topic) && !book.chapters().any(|it| self.awaits(it))
    }

    /// `None` if no part has the message. If two have, the reader may have had it from either.
    pub fn place(self, book: &Book) -> Option<Place> {
        let holders: Map<_, _> =
            self.arrivals.iter().filter_map(|it| Some((*it.0, it.1.arrived?))).collect();
        let is_in_step = self.named.is_in_step;
        let lag = self.named.lag() * if is_in_step { 1 } else { STEPS };
        let (since, through) = (*holders.values().min()? - lag, self.named.through);
        let held_up = |part| book.hold_ups.owed(book, part, since).filter(|_| !is_in_step);
        let since = |part| held_up(part).map_or(since, |it| it.min(since));
        let at = |part| match holders.keys().eq([&part]) {
            true => Cursor { topic: part, ..self.named.clone() },
            false => Cursor::since_arrival(part, through, since(part)),
        };
        let mut place = Place::of(at(book.topic));
        let is_owed =
            |it: &&Chapter| it.terms.closes > since(it.id) || holders.contains_key(&it.id);
        book.chapters().filter(is_owed).for_each(|chapter| place.set(at(chapter.id)));
        Some(place)
    }
}
