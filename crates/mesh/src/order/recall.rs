//! Finds the messages that a cursor has passed, for a reader that brings one with something [`Ahead`].

use std::time::Duration;

use base::{Instant, Map, Message, MessageId, Refusal, Set, Topic};

use super::name::Sender;
use crate::api::{Command, MAX_PAGE, MAX_PAGE_BYTES, MAX_WIDE_PAGE, Page, Start};
use crate::wire::cursor::{self, Ahead, Cursor, Passed};

/// No page is begun later, since its reader is owed an answer in time.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Recall {
    pub behind: Cursor,
    pub ahead: Box<Ahead>,
    topic: Topic,
    partial: bool,
    pub began: Instant,
    /// The first page from `behind`, and the messages of all.
    first: Option<Box<Page>>,
    stored: Vec<Message>,
    /// Without them, the reader goes on from `behind`, and gets repeats.
    pub found: Option<Vec<Message>>,
    /// Some page may have left messages out.
    is_unsure: bool,
    /// For a user's page: the one that follows the second place, once that has been asked for.
    onward: Option<Option<Box<Page>>>,
}

impl Recall {
    /// Takes what lies ahead out of `cursor`, since the parts below know nothing of that.
    pub fn take(cursor: &mut Cursor, topic: &Topic, partial: bool) -> Option<Box<Self>> {
        let ahead = cursor.ahead.take().filter(|it| it.can_be_found())?;
        let (behind, topic) = (cursor.clone(), topic.clone());
        let (began, first, stored, found, is_unsure, onward) = Default::default();
        Some(Box::new(Self {
            behind,
            ahead,
            topic,
            partial,
            began,
            first,
            stored,
            found,
            is_unsure,
            onward,
        }))
    }

    pub fn begin(&mut self, now: Instant) -> Command {
        self.began = now;
        self.read(self.behind.clone().afresh(), 2 * self.ahead.span as usize + 64)
    }

    /// How many more messages are worth reading. Some have come late, and some are repeats.
    fn room(&self) -> usize {
        (2 * self.ahead.span as usize + MAX_PAGE).saturating_sub(self.stored.len())
    }

    fn read(&self, after: Cursor, limit: usize) -> Command {
        let (topic, start, partial) = (self.topic.clone(), Start::After(after), self.partial);
        let limit = limit.min(MAX_WIDE_PAGE);
        Command::History { topic, start, limit, max_bytes: usize::MAX, partial }
    }

    /// Returns the next page to read, if any.
    pub fn on_page(
        &mut self,
        now: Instant,
        page: Result<Box<Page>, Refusal>,
    ) -> Result<Option<Command>, Refusal> {
        let page = match page {
            Err(_) if self.first.is_some() => return Ok(None),
            page => page?,
        };
        self.is_unsure |= !page.complete || page.newer.has_broken_lap();
        self.stored.extend_from_slice(&page.messages);
        self.found = self.ahead.passed.find(&self.stored).filter(|_| !page.expired);
        let bytes: usize = self.stored.iter().map(|it| it.payload.len()).sum();
        let may_go_on = self.room() > 0 && bytes < MAX_PAGE_BYTES && now - self.began < PATIENCE;
        let goes_on = self.found.is_none() && page.more && !page.expired && may_go_on;
        let next = goes_on.then(|| self.read(page.newer.clone(), self.room()));
        self.first.get_or_insert(page);
        Ok(next)
    }

    /// The same for a user's page, which holds nothing back. So it must know which of their senders' earlier
    /// messages are unread. With no time for that, it gives repeats.
    pub fn on_users_page(
        &mut self,
        now: Instant,
        page: Result<Box<Page>, Refusal>,
    ) -> Result<Option<Command>, Refusal> {
        if let Some(onward) = &mut self.onward {
            *onward = Some(page?);
            return Ok(None);
        }
        let next = self.on_page(now, page)?;
        if self.found.as_ref().is_none_or(|it| it.len() == self.foremost().len()) {
            return Ok(next);
        } else if now - self.began >= PATIENCE {
            self.found = None;
            return Ok(None);
        }
        self.onward = Some(None);
        Ok(Some(self.read(self.ahead.place.clone(), MAX_PAGE)))
    }

    /// Those that were found, and before which nothing of their senders was unread when it began.
    pub fn foremost(&self) -> Set<MessageId> {
        let found: Set<_> = self.found.iter().flatten().map(|it| it.key.id).collect();
        let mut others = Map::default();
        for other in self.stored.iter().filter(|it| !found.contains(&it.key.id)) {
            let first = others.entry(Sender::of(other)).or_insert(other.key.sent_at);
            *first = other.key.sent_at.min(*first);
        }
        let is_foremost = |it: &&Message| {
            !self.is_unsure
                && others.get(&Sender::of(it)).is_none_or(|first| it.key.sent_at < *first)
        };
        self.found.iter().flatten().filter(is_foremost).map(|it| it.key.id).collect()
    }

    /// The page for a user with these limits, once there is no more to read.
    pub fn into_page(self, (limit, max_bytes): (usize, usize)) -> Box<Page> {
        let mut page = self.first.expect("it has read one");
        let fitting = |messages: &[Message]| {
            let mut bytes = 0;
            let fits = |it: &&Message| {
                let before = bytes;
                bytes += size_of::<Message>() + it.payload.len();
                before < max_bytes.max(1)
            };
            messages.iter().take(limit.max(1)).take_while(fits).count()
        };
        let Some(found) = self.found else {
            let count = fitting(&page.messages);
            if count < page.messages.len() {
                page.messages.truncate(count);
                page.cursors.truncate(count);
                (page.newer, page.more) = (page.cursors[count - 1].clone(), true);
            }
            return page;
        };
        let Ahead { mut place, mut span, .. } = *self.ahead;
        let unread = match self.onward.flatten() {
            Some(onward) => *onward,
            None => Page { more: false, ..Page::empty(place.clone()) },
        };
        (page.complete, page.expired) = (page.complete && unread.complete, unread.expired);
        let is_within = |it: &&Message| {
            !unread.more || unread.messages.last().is_some_and(|last| it.key <= last.key)
        };
        let mut due: Vec<_> = found.iter().filter(is_within).cloned().collect();
        due.sort_by_key(|it| it.key);
        let ids: Set<_> = found.iter().map(|it| it.key.id).collect();
        let (mut due, mut all) = (due.into_iter().peekable(), Vec::new());
        for (message, cursor) in unread.messages.into_iter().zip(unread.cursors) {
            while let Some(passed) = due.next_if(|it| it.key <= message.key) {
                all.push((passed, None));
            }
            // A failed publish that few keepers have may be late for the second place too.
            if !ids.contains(&message.key.id) {
                all.push((message, Some(cursor)));
            }
        }
        all.extend(due.map(|it| (it, None)));
        let (mut messages, places): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        let (count, mut passed) = (fitting(&messages), Passed::of(&found));
        let end = (count == messages.len()).then_some(unread.newer);
        messages.truncate(count);
        page.cursors.clear();
        for (message, next) in messages.iter().zip(places) {
            match next {
                Some(next) => (place, span) = (next, span + 1),
                None => passed.remove(message),
            }
            page.cursors.push(self.behind.with_ahead(&place, passed.clone(), span));
        }
        let given: Set<_> = messages.iter().map(|it| it.key).collect();
        let rest = Passed::of(found.iter().filter(|it| !given.contains(&it.key)));
        page.newer = self.behind.with_ahead(&end.unwrap_or(place), rest, span);
        if let Some(first) = messages.first() {
            page.older = Some(Cursor::at(self.behind.topic, cursor::previous(first.key)));
        }
        (page.messages, page.more) = (messages, true);
        page
    }
}
