//! Where a publish goes: to the open chapter if this node knows of one, and else to the topic's home.

use std::time::Duration;

use base::{Instant, Map, Party, Record, Refusal, Set, Stamp, TopicId};
use membership::Directory;

use super::book::{Book, Chapter};
use super::calls::{Action, Calls};
use super::strays::{Closing, Note, Strays, Target};
use crate::api::{Call, Published, Reply};
use crate::client::Unplaced;
use crate::wire::chapter::MARGIN;

/// A chapter that has failed a publish gets no other for this long.
const SHUNNED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Writes {
    /// Those that have gone to a chapter.
    placed: Map<Call, Placed>,
    /// Those that their home has turned away, and that wait for their topic's book.
    waiting: Map<TopicId, Vec<Unplaced>>,
    /// For those with a wild time: their deadlines, and the chapters that have refused them.
    searched: Map<Call, (Instant, Set<TopicId>)>,
    pub strays: Strays,
}

struct Placed {
    record: Record,
    target: Target,
    closes: Stamp,
    deadline: Instant,
}

impl Writes {
    /// The record as it is to be kept, if some chapter will take it.
    pub fn place(
        &mut self,
        now: Instant,
        (book, directory): (&Book, &Directory),
        (call, record): (Call, &Record),
        deadline: Instant,
    ) -> Option<Record> {
        let chosen = book.choose(now, record.sent_at())?;
        Some(self.place_in((chosen, directory), (call, record), deadline))
    }

    fn place_in(
        &mut self,
        (chosen, directory): (&Chapter, &Directory),
        (call, record): (Call, &Record),
        deadline: Instant,
    ) -> Record {
        let (chapter, closes) = (chosen.id, chosen.terms.closes);
        let keepers = directory.group(chapter.prefix()).keepers.clone();
        let target = Target { chapter, closes: Closing::At(closes), keepers };
        self.placed.insert(call, Placed { record: record.clone(), target, closes, deadline });
        let placed = record.in_chapter(chapter);
        record.named().and_then(|it| placed.after(it)).unwrap_or(placed)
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
        if result.is_ok() {
            self.strays.forget(call);
        }
        let Some(Placed { record, target, closes, deadline }) = self.placed.swap_remove(&call)
        else {
            return Some(result);
        };
        let chapter = target.chapter;
        let book = books.get(&record.topic());
        let has_lapsed = book.is_some_and(|book| book.may_have_lapsed(now, chapter, closes));
        let is_late = result.as_ref().is_ok_and(|it| it.arrived + MARGIN > closes || has_lapsed);
        if is_late || result.is_err() {
            let is_for_load = result.as_ref().is_err_and(|it| it.is_for_load());
            let note = if is_for_load { Note::Deferred } else { Note::Due };
            self.strays.add((call, &record), target, deadline, note);
        }
        let (reason, until) = match result {
            Ok(_) if is_late => (Refusal::StaleView, Instant::MAX),
            Err(it) if it.party() == Party::Keeper && !it.is_for_load() => (it, now + SHUNNED),
            // An earlier try may have gone elsewhere.
            Err(Refusal::WrongTime) => {
                self.searched.entry(call).or_insert((deadline, Set::default())).1.insert(chapter);
                (Refusal::Unreachable, now)
            }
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

    pub fn on_updated(
        &mut self,
        now: Instant,
        (book, directory): (&Book, &Directory),
        calls: &mut Calls,
        is_fresh: bool,
    ) {
        for waiting in self.waiting.swap_remove(&book.topic).unwrap_or_default() {
            let Unplaced { call, record, mut reason, deadline } = waiting;
            let placed = if reason == Refusal::WrongTime {
                // The home's keepers can speak only for themselves.
                let lacks = |id| self.searched.get(&call).is_some_and(|it| it.1.contains(&id));
                let may_hold = |it: &&Chapter| it.terms.covers(record.sent_at()) && !lacks(it.id);
                reason = if is_fresh { reason } else { Refusal::Unreachable };
                let chapter = book.chapters().find(may_hold).filter(|_| is_fresh);
                chapter.map(|it| self.place_in((it, directory), (call, &record), deadline))
            } else {
                self.place(now, (book, directory), (call, &record), deadline)
            };
            if let Some(record) = placed {
                calls.push(Action::Republish { call, record, deadline });
            } else {
                calls.reply(call, Reply::Published(Err(reason)));
            }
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
        self.searched.retain(|_, (deadline, _)| now < *deadline);
        self.placed.shrink_to(2 * self.placed.len() + 8);
    }
}
