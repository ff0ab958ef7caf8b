//! When a room forgets. The times in its topics propose that, but all clocks may have been wrong, so it
//! first asks each of its topics for the oldest message that the network still holds.

use std::collections::BTreeMap;
use std::iter;

use base::{Instant, Stamp, Topic};

use super::Cx;
use super::api::{Extent, Output, Page, Source, Ticket};
use super::space::Space;
use crate::Message;
use crate::record::Ids;

/// A room asks at most so often in a retention: hourly in 30 days.
const CHECKS: u32 = 720;

#[derive(Default)]
pub(super) struct Expiry {
    /// The reads of the check that is under way.
    reads: BTreeMap<Ticket, Topic>,
    /// Nothing that it has found so far is from before this time.
    before: Stamp,
    /// The node keeps nothing that could be forgotten from before this time. `None` if it has nothing.
    earliest: Option<Stamp>,
    next_check: Instant,
    gap: Option<Gap>,
}

/// A part of the log has expired unread. It may have had deletions, so the room is read again, and its old
/// messages go unless the network still holds them.
struct Gap {
    before: Stamp,
    /// Those from before that time that have come again.
    held: Ids,
}

impl Expiry {
    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reads.contains_key(&ticket)
    }

    /// The node has, or the network holds, something of this time.
    pub fn note(&mut self, sent_at: Stamp) {
        self.earliest = Some(self.earliest.map_or(sent_at, |it| it.min(sent_at)));
        self.before = self.before.min(sent_at);
    }

    /// The network holds this.
    pub fn spare(&mut self, message: &Message) {
        if let Some(gap) = self.gap.as_mut().filter(|it| message.sent_at < it.before) {
            gap.held.insert(message.post.id);
        }
    }

    pub fn has_gap(&self) -> bool {
        self.gap.is_some()
    }

    fn ask<E>(&mut self, cx: &mut Cx<E>, source: Source, topic: Topic, after: Option<String>) {
        let ticket = cx.ticket(source);
        self.reads.insert(ticket, topic.clone());
        cx.push(Output::Read { ticket, topic, after, extent: Extent::First, until: None });
    }
}

impl<E: Clone> Space<E> {
    /// Starts a check, if there may be something to forget.
    pub fn check_expiry(&mut self, cx: &mut Cx<E>) {
        let Self { room, expiry, log, topics, .. } = self;
        let retention = room.retention(&cx.network);
        let before = room.latest - retention;
        if !expiry.reads.is_empty()
            || expiry.has_gap()
            || cx.now.instant < expiry.next_check
            || expiry.earliest.is_none_or(|it| before < it + retention / CHECKS)
        {
            return;
        }
        expiry.before = before;
        for feed in iter::once(&*log).chain(topics.values().map(|it| &it.feed)) {
            expiry.ask(cx, feed.source, feed.topic.clone(), None);
        }
    }

    /// A read that fails ends its check, and the next upkeep starts another.
    pub fn on_oldest(&mut self, cx: &mut Cx<E>, ticket: Ticket, page: Result<Page, E>) {
        let Self { room, expiry, .. } = self;
        let (Some(topic), Ok(page)) = (expiry.reads.remove(&ticket), page) else {
            return expiry.reads.clear();
        };
        page.messages.iter().for_each(|it| expiry.note(it.key.sent_at));
        if page.messages.is_empty() && page.more {
            expiry.ask(cx, ticket.source, topic, Some(page.newer));
        }
        if expiry.reads.is_empty() {
            expiry.next_check = cx.now.instant + room.retention(&cx.network) / CHECKS;
            expiry.earliest = expiry.earliest.max(Some(expiry.before));
            cx.push(Output::Expire { room: room.id, before: expiry.before, except: Ids::new() });
            room.expire(&cx.network, expiry.before);
        }
    }

    pub fn on_gap(&mut self, cx: &mut Cx<E>) {
        let before = cx.now.wall - self.room.retention(&cx.network);
        self.expiry.gap = Some(Gap { before, held: Ids::new() });
        self.expiry.reads.clear();
        self.entrance.iter_mut().for_each(|it| it.news = None);
        self.topics.values_mut().for_each(|it| it.feed.reset(cx));
    }

    pub fn expire_before_gap(&mut self, cx: &mut Cx<E>) {
        let is_read = |_: &mut Gap| self.topics.values().all(|it| it.feed.has_been_read());
        if let Some(Gap { before, held }) = self.expiry.gap.take_if(is_read) {
            cx.push(Output::Expire { room: self.room.id, before, except: held });
        }
    }
}
