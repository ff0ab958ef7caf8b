//! When a room forgets. The times in its topics propose that, but all clocks may have been wrong, so it
//! first asks each of its topics for the oldest message that the network still holds.

use std::collections::BTreeMap;
use std::iter;

use base::{Instant, Stamp, Topic};

use super::Cx;
use super::api::{Output, Page, Source, Ticket};
use super::space::Space;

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

/// A part of the log that has expired unread.
struct Gap {
    /// When this node heard of it, by its own clock.
    noticed: Stamp,
    /// How far the log has borne that time out.
    confirmed: Stamp,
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

    pub fn on_gap(&mut self, noticed: Stamp) {
        self.gap = Some(Gap { noticed, confirmed: Stamp(0) });
    }

    fn ask<E>(&mut self, cx: &mut Cx<E>, source: Source, topic: Topic, after: Option<String>) {
        let ticket = cx.ticket(source);
        self.reads.insert(ticket, topic.clone());
        cx.push(Output::Read { ticket, topic, after, first_only: true });
    }
}

impl<E: Clone> Space<E> {
    /// Starts a check, if there may be something to forget.
    pub fn check_expiry(&mut self, cx: &mut Cx<E>) {
        let Self { room, expiry, log, topics, .. } = self;
        let retention = room.retention(&cx.network);
        let before = room.latest - retention;
        if !expiry.reads.is_empty()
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
            cx.push(Output::Expire(room.id, expiry.before));
            room.expire(&cx.network, expiry.before);
        }
    }

    /// A gap may have had deletions, so the messages that it could concern go. Only clocks say which those
    /// are, so the room is then read again, which brings back all that the network still holds.
    pub fn expire_before_gap(&mut self, cx: &mut Cx<E>) {
        let Some(Gap { noticed, confirmed }) = self.expiry.gap else { return };
        let retention = self.room.retention(&cx.network);
        let now = noticed.min(self.room.latest + retention / 10);
        if now > confirmed {
            cx.push(Output::Expire(self.room.id, now - retention));
            self.topics.values_mut().for_each(|it| it.feed.reset(cx));
        }
        self.expiry.gap = (now < noticed).then_some(Gap { noticed, confirmed: now });
    }
}
