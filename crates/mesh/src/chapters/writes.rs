//! Where a publish goes: to the open chapter if this node knows of one, and else to the topic's home.

use std::time::Duration;

use base::{Instant, Map, Party, Record, Refusal, Stamp, TopicId};

use super::book::{Book, MARGIN};
use super::calls::{Action, Calls};
use crate::api::{Call, Published, Reply};
use crate::client::Unplaced;

/// A chapter that has failed a publish gets no other for this long.
const SHUNNED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Writes {
    /// Those that have gone to a chapter.
    placed: Map<Call, Placed>,
    /// Those that their home has turned away, and that wait for their topic's book.
    waiting: Map<TopicId, Vec<Unplaced>>,
}

struct Placed {
    record: Record,
    chapter: TopicId,
    closes: Stamp,
    deadline: Instant,
}

impl Writes {
    /// The record as it is to be kept, if some chapter will take it.
    pub fn place(
        &mut self,
        now: Instant,
        book: &Book,
        (call, record): (Call, &Record),
        deadline: Instant,
    ) -> Option<Record> {
        let chosen = book.choose(now, record.sent_at())?;
        let (chapter, closes) = (chosen.id, chosen.terms.closes);
        self.placed.insert(call, Placed { record: record.clone(), chapter, closes, deadline });
        Some(record.in_chapter(chapter))
    }

    /// Returns the user's answer, unless the publish goes home: since it came too late for its
    /// chapter, or its keepers cannot take it.
    pub fn on_published(
        &mut self,
        now: Instant,
        (books, calls): (&mut Map<TopicId, Book>, &mut Calls),
        call: Call,
        result: Result<Published, Refusal>,
    ) -> Option<Result<Published, Refusal>> {
        let Some(Placed { record, chapter, closes, deadline }) = self.placed.swap_remove(&call)
        else {
            return Some(result);
        };
        let (reason, until) = match result {
            Ok(ref it) if it.arrived + MARGIN > closes => (Refusal::StaleView, Instant::MAX),
            Err(it) if it.party() == Party::Keeper && !it.is_for_load() => (it, now + SHUNNED),
            // An earlier try may have gone elsewhere.
            Err(Refusal::NeverStored) => return Some(Err(Refusal::BadClock)),
            _ => return Some(result),
        };
        books.get_mut(&record.topic()).into_iter().for_each(|book| book.shun(chapter, until));
        if now >= deadline {
            return Some(Err(reason));
        }
        calls.push(Action::Republish { call, record, deadline });
        None
    }

    pub fn wait(&mut self, unplaced: Unplaced) {
        self.waiting.entry(unplaced.record.topic()).or_default().push(unplaced);
    }

    pub fn on_updated(&mut self, now: Instant, book: &Book, calls: &mut Calls, is_fresh: bool) {
        for waiting in self.waiting.swap_remove(&book.topic).unwrap_or_default() {
            let Unplaced { call, record, mut reason, deadline } = waiting;
            if reason == Refusal::NeverStored {
                // The home's keepers can speak only for themselves.
                if !is_fresh {
                    reason = Refusal::Unreachable;
                } else if book.chapters().any(|it| it.terms.covers(record.sent_at())) {
                    reason = Refusal::BadClock;
                }
            } else if let Some(record) = self.place(now, book, (call, &record), deadline) {
                calls.push(Action::Republish { call, record, deadline });
                continue;
            }
            calls.reply(call, Reply::Published(Err(reason)));
        }
    }

    pub fn tick(&mut self, now: Instant, calls: &mut Calls) {
        for late in
            self.waiting.values_mut().flat_map(|it| it.extract_if(.., |it| it.deadline <= now))
        {
            let reason =
                if late.reason == Refusal::Full { late.reason } else { Refusal::Unreachable };
            calls.reply(late.call, Reply::Published(Err(reason)));
        }
        self.placed.shrink_to(2 * self.placed.len() + 8);
    }
}
