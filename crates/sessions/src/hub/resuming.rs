//! Finds a shared stream for a subscriber who brings a cursor, or starts one from there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Topic;
use client::{Code, Refusal};
use mesh::{Call, Command, Cursor, Page};
use users::{Lease, User};

use super::tail::{Cause, Replay};
use super::{Feed, Hub, Source, State, enrol};
use crate::mailbox::{Delivery, Mailbox};
use crate::reads::Read;
use crate::subscriptions::{BACKLOG_PAGE, NARROW_PAGES};

/// Of so many cursors that fit none of a topic's feeds, one starts another. That is most likely one
/// that many share, and a few users never get a feed each.
const MISSES_A_FEED: usize = 16;
const MAX_FEEDS: usize = 16;
/// A lone reader is given what has been read by then.
const SLOW: Duration = Duration::from_secs(2);

/// A resumed subscription that listens to no feed yet.
pub struct Seeker {
    /// Its user has had all that lies behind this.
    pub cursor: Cursor,
    /// It has a live stream of its own, so it wants no backlog.
    pub is_level: bool,
    /// Whether a feed may be started for it.
    pub may_start: bool,
    /// It has waited for one feed to read. If that was in vain, another would only make it later.
    pub has_waited: bool,
    /// The feed that is kept for it.
    pub waits_at: Option<u64>,
}

pub enum Found {
    /// It must read for itself.
    Nothing,
    /// The same, though it has waited for a whole read already.
    InVain,
    /// Its backlog is being read, and its mailbox will be told when to ask again.
    Soon {
        /// A first page has been read.
        has_begun: bool,
    },
    Tail {
        replay: Box<Replay>,
        /// The feed that it now listens to, if the replay brings it level with that.
        joined: Option<u64>,
        /// How many share the cost of these messages. `None` for the user who has paid for reading them.
        sharers: Option<usize>,
        /// The pages that the feed has read.
        pages: u32,
    },
}

/// What a feed that began at a cursor has, until all who waited for it have had their turn.
pub struct Backlog {
    /// The subscription that started it, in whose user's name it reads.
    starter: (Call, Arc<User>),
    after: Cursor,
    pages: u32,
    began: Instant,
    /// That of its last page. It reads on only while the tails' own memory has room for the earlier
    /// ones, so it holds none of its user's while it waits for more.
    memory: Option<Lease>,
}

impl Hub {
    /// Serves the subscription `call` from a feed, as far as one can. `topic` is as in [`Self::join`].
    pub fn resume(
        &self,
        topic: &mut Topic,
        seeker: &mut Seeker,
        (call, user, mailbox): (Call, &Arc<User>, &Arc<Mailbox>),
    ) -> Found {
        let (now, after) = (Instant::now(), seeker.cursor.clone().common());
        let state = &mut *self.state.lock();
        let place = state.find(topic, seeker, &after).or_else(|| {
            let may_start =
                std::mem::take(&mut seeker.may_start) && state.wants_feed(topic, &after);
            may_start.then(|| (self.start(state, now, topic, after, (call, user.clone())), 0))
        });
        let waited_at = seeker.waits_at;
        let found = match place {
            Some((number, at)) => {
                let feed = state.feeds.get_mut(&number).expect("it was just found");
                *topic = feed.topic.clone();
                feed.serve((number, at), seeker, call, mailbox)
            }
            None => {
                // Its own stream will soon be where that one is.
                let is_near = |it| {
                    seeker.is_level && state.feeds.get(&it).is_some_and(|it| it.can_be_joined())
                };
                let left = seeker.waits_at.take_if(|it| !is_near(*it));
                match left.and_then(|it| state.feeds.get(&it)) {
                    Some(feed) if feed.tail.is_spoiled() => Found::InVain,
                    _ => Found::Nothing,
                }
            }
        };
        if let Some(number) = waited_at.filter(|_| waited_at != seeker.waits_at) {
            self.release(state, number, call, |feed| &mut feed.waiting);
        }
        found
    }

    fn start(
        &self,
        state: &mut State,
        now: Instant,
        topic: &Topic,
        after: Cursor,
        starter: (Call, Arc<User>),
    ) -> u64 {
        let (number, feed) = state.add(topic, Source::Reading, &self.tails);
        feed.tail.push(now, Cause::Brought, after.clone());
        feed.backlog = Some(Box::new(Backlog {
            starter,
            after: after.clone(),
            pages: 0,
            began: now,
            memory: None,
        }));
        let resume = Command::Resume { topic: topic.clone(), after };
        self.read_on(number, feed, Some(resume.into()));
        number
    }

    fn read_on(&self, number: u64, feed: &mut Feed, opening: Option<Box<Command>>) {
        let backlog = feed.backlog.as_mut().expect("it is reading");
        backlog.pages += 1;
        let command = Command::More { limit: BACKLOG_PAGE, max_bytes: usize::MAX };
        let read = Read { topic: feed.topic.id().into(), command, opening };
        self.switch.read(&backlog.starter.1, self.line.call(number), read);
    }

    pub(super) fn on_page(&self, number: u64, feed: &mut Feed, page: Page, memory: Lease) {
        let now = Instant::now();
        let Some(backlog) = &mut feed.backlog else { return };
        // Each reader must hear for itself that its cursor has expired, or that it is held up.
        let is_sound = page.complete && feed.interruption.is_none() && !feed.tail.is_spoiled();
        if is_sound {
            for (message, cursor) in page.messages.into_iter().zip(page.cursors) {
                let delivery = Delivery::new(&feed.topic, message, &cursor);
                feed.tail.push(now, Cause::Message(delivery), cursor);
            }
            // One that has read nothing gives back the cursor that was brought.
            let is_read = !page.more || feed.tail.has_messages();
            feed.tail.push(now, if is_read { Cause::Passed } else { Cause::Brought }, page.newer);
        } else {
            feed.tail.spoil();
        }
        // A lone reader is better off with wide pages of its own.
        let is_slow = now - backlog.began > SLOW;
        let is_worth_it = backlog.pages < NARROW_PAGES && !is_slow || feed.waiting.len() > 1;
        if is_sound && page.more && is_worth_it && !feed.tail.is_full() {
            // They are owed an answer, and further pages could outlast its time.
            if backlog.pages == 1 {
                feed.call_waiting();
            }
            return self.read_on(number, feed, None);
        }
        backlog.memory = is_sound.then_some(memory);
        match is_sound && !page.more {
            true => feed.source = Source::Resumed,
            false => self.stop(number, feed),
        }
        feed.call_waiting();
    }

    /// The gateway has refused a feed's read. Unless the core is stuck, that is its starter's matter alone.
    pub(super) fn on_refusal(&self, state: &mut State, number: u64, refusal: &Refusal) {
        let Some(feed) = state.feeds.get_mut(&number) else { return };
        self.stop(number, feed);
        if refusal.code == Code::Unavailable {
            return state.remove(number).end(refusal);
        }
        feed.call_waiting();
    }

    fn stop(&self, number: u64, feed: &mut Feed) {
        feed.source = Source::Stopped;
        self.switch.submit([(self.line.call(number), Command::Unsubscribe)]);
    }
}

impl State {
    /// The oldest feed that is of use to `seeker`, and its place in that one's tail.
    fn find(&self, topic: &Topic, seeker: &Seeker, after: &Cursor) -> Option<(u64, usize)> {
        self.topics.get(&topic.id())?.feeds.iter().find_map(|number| {
            let feed = &self.feeds[number];
            let at = feed.tail.find(after)?;
            let has_waited_elsewhere = seeker.has_waited && seeker.waits_at != Some(*number);
            let is_of_use = match feed.source {
                Source::Reading if has_waited_elsewhere && !seeker.is_level => false,
                Source::Stopped => !seeker.is_level && feed.tail.has_messages_after(at),
                _ => feed.can_be_joined() && feed.interruption.is_none(),
            };
            is_of_use.then_some((*number, at))
        })
    }

    /// Counts a cursor that fits no feed of `topic`. Returns whether to start one from there.
    fn wants_feed(&mut self, topic: &Topic, after: &Cursor) -> bool {
        let Some(known) = self.topics.get_mut(&topic.id()) else { return true };
        // The rest of a crowd may come just after its read has failed, and would fare no better.
        if known.feeds.iter().any(|it| self.feeds[it].has_read_in_vain(after)) {
            return false;
        }
        known.misses += 1;
        let has_one = known.feeds.iter().any(|it| self.feeds[it].can_be_joined());
        known.feeds.len() < MAX_FEEDS && (!has_one || known.misses.is_multiple_of(MISSES_A_FEED))
    }
}

impl Feed {
    /// Whether a subscriber with a cursor can listen to it, now or later.
    fn can_be_joined(&self) -> bool {
        self.source != Source::Stopped && !self.tail.is_spoiled()
    }

    fn has_read_in_vain(&self, after: &Cursor) -> bool {
        self.tail.is_spoiled() && self.backlog.as_ref().is_some_and(|it| it.after == *after)
    }

    fn serve(
        &mut self,
        (number, at): (u64, usize),
        seeker: &mut Seeker,
        call: Call,
        mailbox: &Arc<Mailbox>,
    ) -> Found {
        let is_live = self.source != Source::Stopped;
        let replay = (self.source != Source::Reading).then(|| self.tail.replay(at));
        let joins = is_live && replay.as_ref().is_some_and(|it| it.is_last);
        let among = if joins { &mut self.listeners } else { &mut self.waiting };
        enrol(among, call, mailbox, self.count);
        seeker.waits_at = (!joins).then_some(number);
        let Some(replay) = replay else {
            (seeker.has_waited, seeker.may_start) = (true, false);
            return Found::Soon { has_begun: self.backlog.as_ref().is_some_and(|it| it.pages > 1) };
        };
        let has_paid = self.backlog.as_ref().is_some_and(|it| it.starter.0 == call);
        Found::Tail {
            replay: replay.into(),
            joined: joins.then_some(number),
            sharers: (!has_paid).then(|| self.listeners.len().max(self.waiting.len())),
            pages: self.backlog.as_ref().map_or(0, |it| it.pages),
        }
    }

    fn call_waiting(&self) {
        self.waiting.iter().for_each(|(it, (mailbox, _))| mailbox.call_back(it.number, Ok(())));
    }
}
