//! Where a reader stands in each part of a topic, when it only names the last message that it saw.
//!
//! That message lies in one part, whose keepers know what came after it. A stream's parts do not keep
//! step, so in the others the reader is owed whatever its stream may have been behind by.

use base::{Map, Stamp, TopicId};

use super::book::{Book, Chapter};
use super::place::Place;
use crate::api::Start;
use crate::wire::cursor::Cursor;

/// A stream says that it is held up only once one step has taken long. A part can lag by three: the
/// chapter's pointer, the subscription there, and its first page.
const STEPS: u32 = 3;

/// Looks for the named message in every part that could hold it.
pub struct Search {
    named: Cursor,
    /// The parts that have been read, and when it arrived in them.
    arrivals: Map<TopicId, Option<Stamp>>,
}

impl Search {
    pub fn of(start: &Start) -> Option<Self> {
        let Start::After(named) = start else { return None };
        let is_new = named.lacks_anchor() && named.bookmark.is_none();
        is_new.then(|| Self { named: named.clone(), arrivals: Map::default() })
    }

    pub fn note(&mut self, part: TopicId, arrived: Option<Stamp>) {
        self.arrivals.insert(part, arrived);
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
            self.arrivals.iter().filter_map(|it| Some((*it.0, (*it.1)?))).collect();
        let lag = self.named.lag() * if self.named.is_in_step { 1 } else { STEPS };
        let (since, through) = (*holders.values().min()? - lag, self.named.through);
        let at = |part| match holders.keys().eq([&part]) {
            true => Cursor { topic: part, ..self.named.clone() },
            false => Cursor::since_arrival(part, through, since),
        };
        let mut place = Place::of(at(book.topic));
        let is_owed = |it: &&Chapter| it.terms.closes > since || holders.contains_key(&it.id);
        book.chapters().filter(is_owed).for_each(|chapter| place.set(at(chapter.id)));
        Some(place)
    }
}
