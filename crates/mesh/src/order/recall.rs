//! Finds the messages that a cursor has passed, for a reader that brings one with something [`Ahead`].

use std::collections::VecDeque;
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
    /// Whether it has asked for the page that follows the further place, and that page.
    reads_onward: bool,
    onward: Option<Box<Page>>,
}

impl Recall {
    /// Takes what lies ahead out of `cursor`, since the parts below know nothing of that.
    pub fn take(cursor: &mut Cursor, topic: &Topic, partial: bool) -> Option<Box<Self>> {
        let ahead = cursor.ahead.take().filter(|it| it.can_be_found())?;
        let (behind, topic) = (cursor.clone(), topic.clone());
        let (began, first, stored, found, is_unsure, reads_onward, onward) = Default::default();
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
            reads_onward,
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

    /// Those that were found, and before which nothing of their senders was unread when it began.
    pub fn foremost(&self) -> Set<MessageId> {
        self.unpreceded().filter(|_| !self.is_unsure).map(|it| it.key.id).collect()
    }

    /// Those that were found, and before which it has read no other of their senders.
    fn unpreceded(&self) -> impl Iterator<Item = &Message> {
        let found: Set<_> = self.found.iter().flatten().map(|it| it.key.id).collect();
        let mut others = Map::default();
        for other in self.stored.iter().filter(|it| !found.contains(&it.key.id)) {
            let first = others.entry(Sender::of(other)).or_insert(other.key.sent_at);
            *first = other.key.sent_at.min(*first);
        }
        self.found.iter().flatten().filter(move |it| {
            others.get(&Sender::of(it)).is_none_or(|first| it.key.sent_at < *first)
        })
    }

    /// As [`Self::on_page`], for a user who has asked for a page with these limits.
    ///
    /// What the found were held for may have come since. That lies beyond the further place, and must go first.
    pub fn on_page_for_user(
        &mut self,
        now: Instant,
        page: Result<Box<Page>, Refusal>,
        (limit, max_bytes): (usize, usize),
    ) -> Result<Option<Command>, Refusal> {
        if self.reads_onward {
            self.onward = Some(page?);
            return Ok(None);
        } else if let Some(next) = self.on_page(now, page)? {
            return Ok(Some(next));
        }
        let is_preceded = self.unpreceded().count() < self.found.iter().flatten().count();
        self.reads_onward = is_preceded && now - self.began < PATIENCE;
        self.found.take_if(|_| is_preceded && !self.reads_onward);
        let (topic, start) = (self.topic.clone(), Start::After(self.ahead.place.clone()));
        let read = Command::History { topic, start, limit, max_bytes, partial: self.partial };
        Ok(self.reads_onward.then_some(read))
    }

    /// Puts the `found` among the messages of the `page` that follows the further place.
    fn merge(&self, mut found: Vec<Message>, page: &mut Page, limits: (usize, usize)) {
        found.sort_by_key(|it| it.key);
        let mut passed = Passed::of(&found);
        let mut found = VecDeque::from(found);
        // Each with whether it was passed, and with the place after it if it moves that.
        let mut steps = Vec::new();
        for (message, place) in page.messages.drain(..).zip(page.cursors.drain(..)) {
            while let Some(earlier) = found.pop_front_if(|it| it.key < message.key) {
                steps.push((earlier, true, None));
            }
            let is_passed = found.pop_front_if(|it| it.key == message.key).is_some();
            steps.push((message, is_passed, Some(place)));
        }
        if !page.more {
            steps.extend(found.drain(..).map(|it| (it, true, None)));
        }
        let unsent = steps.split_off(fitting(steps.iter().map(|it| &it.0), limits));
        let Ahead { mut place, mut span, .. } = (*self.ahead).clone();
        for (message, is_passed, next) in steps {
            if is_passed {
                passed.remove(&message);
            }
            if let Some(next) = next {
                (place, span) = (next, span + 1);
            }
            page.cursors.push(self.behind.with_ahead(&place, passed.clone(), span));
            page.messages.push(message);
        }
        let rest = Passed::of(unsent.iter().filter(|it| it.1).map(|it| &it.0).chain(&found));
        let place = if unsent.is_empty() { &page.newer } else { &place };
        page.newer = self.behind.with_ahead(place, rest, span);
        page.more |= !unsent.is_empty();
        let before = |it: &Message| Cursor::at(self.behind.topic, cursor::previous(it.key));
        page.older = page.messages.first().map(before).or(page.older.take());
    }

    /// The page for a user with these limits, once there is no more to read.
    pub fn into_page(mut self, limits: (usize, usize)) -> Box<Page> {
        if let Some(mut page) = self.onward.take() {
            let found = self.found.take().expect("it has read on for those");
            self.merge(found, &mut page, limits);
            return page;
        }
        let mut page = self.first.expect("it has read one");
        let Some(mut found) = self.found else {
            let count = fitting(&page.messages, limits);
            if count < page.messages.len() {
                page.messages.truncate(count);
                page.cursors.truncate(count);
                (page.newer, page.more) = (page.cursors[count - 1].clone(), true);
            }
            return page;
        };
        let cursor = |passed| self.behind.with_ahead(&self.ahead.place, passed, self.ahead.span);
        let mut passed = Passed::of(&found);
        page.newer = cursor(Passed::of(&found.split_off(fitting(&found, limits))));
        found.sort_by_key(|it| it.key);
        let after = |message| {
            passed.remove(message);
            cursor(passed.clone())
        };
        page.cursors = found.iter().map(after).collect();
        page.older = Some(Cursor::at(self.behind.topic, cursor::previous(found[0].key)));
        (page.messages, page.more) = (found, true);
        page
    }
}

/// How many of these a page with those limits has.
fn fitting<'a>(
    messages: impl IntoIterator<Item = &'a Message>,
    (limit, max_bytes): (usize, usize),
) -> usize {
    let mut bytes = 0;
    let fits = |it: &&Message| {
        let before = bytes;
        bytes += size_of::<Message>() + it.payload.len();
        before < max_bytes.max(1)
    };
    messages.into_iter().take(limit.max(1)).take_while(fits).count()
}
