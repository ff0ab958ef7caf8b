//! Reads one topic from its start, follows it, and knows when it was last read whole.

use std::time::Duration;

use base::{Instant, Now, Topic};

use super::api::{Extent, Output, Page, Source, Ticket};
use super::{Cx, Slot};
use crate::AccountId;

const FIRST_PAUSE: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 3;
/// A topic whose keepers have yet to shorten their retention as others have is read at most this often.
const RECHECK: Duration = Duration::from_secs(10);
pub(super) const LONGEST_UNREAD: Duration = Duration::from_secs(3600);
/// It follows the saved cursor of a [finished](Feed::is_finished) topic, and so is lost with any of its messages.
const FINISHED: char = '\n';

/// How recent a whole read must be.
#[derive(Clone, Copy, Debug)]
pub(super) enum Need {
    /// Any since the node started, after which the stream has brought the rest.
    Any,
    /// One that began within this time.
    Within(Duration),
    /// One that began after the request came.
    New,
}

/// When the first page of a read was asked for.
#[derive(Clone, Copy)]
pub(super) struct Start {
    number: u64,
    at: Now,
    caller: Option<AccountId>,
}

impl Start {
    /// The monotonic clock may have stood still while the machine slept.
    pub fn is_within(&self, now: Now, age: Duration) -> bool {
        (now.instant - self.at.instant).max(now.wall - self.at.wall) < age
    }
}

/// Where the topic ended, when that was [asked](Feed::has_all_so_far).
enum End {
    Asked(Ticket),
    At(String),
    Reached,
}

pub(super) struct Feed<E> {
    pub source: Source,
    pub topic: Topic,
    pub cursor: Option<String>,
    /// Its room has left it, and the cursor is past all that was sent there. Only an import can add to it.
    is_finished: bool,
    read: Option<(Ticket, Start)>,
    stream: Option<Ticket>,
    /// It must be read to its end before it is followed again.
    is_behind: bool,
    /// A read that began before this number does not end that.
    behind_since: u64,
    end: Option<End>,
    /// Of the last read that reached the end.
    whole: Option<Start>,
    /// The last failure, numbered among tickets and requests.
    failure: Option<(u64, E)>,
    /// The same for a read that its payer could not afford, which fails nobody else's request.
    unpaid: Option<(u64, E, Option<AccountId>)>,
    /// Why its catching up, or the start of its stream, keeps failing.
    pub hold_up: Option<E>,
    failures: u32,
    retry_at: Instant,
}

impl<E: Clone> Feed<E> {
    pub fn new(source: Source, topic: Topic) -> Self {
        let (cursor, read, stream, whole, failure, hold_up, failures, retry_at) =
            Default::default();
        Self {
            source,
            topic,
            unpaid: None,
            is_behind: false,
            behind_since: 0,
            is_finished: false,
            end: None,
            cursor,
            read,
            stream,
            whole,
            failure,
            hold_up,
            failures,
            retry_at,
        }
    }

    pub fn has_been_read(&self) -> bool {
        self.whole.is_some()
    }

    /// Of the last read that reached the end.
    pub fn last_read(&self) -> Option<Start> {
        self.whole
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn set_finished(&mut self, cx: &mut Cx<E>, is_finished: bool) {
        if std::mem::replace(&mut self.is_finished, is_finished) != is_finished {
            self.save(cx);
        }
    }

    /// Whether it must be read to its end, for the first time or again.
    pub fn is_behind(&self) -> bool {
        self.whole.is_none() || self.is_behind
    }

    /// Whether it has been read, and its stream brings the rest.
    pub fn is_live(&self) -> bool {
        self.stream.is_some() && !self.is_behind() && self.hold_up.is_none()
    }

    /// Whether it only waits for the network: for its stream, or for a page of its first read.
    pub fn is_at_rest(&self) -> bool {
        self.is_live() || (self.is_catching_up() && self.read.is_some())
    }

    /// Its stream may be late.
    pub fn catch_up(&mut self, cx: &mut Cx<E>) {
        (self.is_behind, self.behind_since) = (true, cx.number());
    }

    /// Whether it has all that was acknowledged before this was first asked. So that ends even if the topic
    /// fills faster than it is read.
    pub fn has_all_so_far(&mut self, cx: &mut Cx<E>) -> bool {
        if self.is_behind() && self.end.is_none() && cx.now.instant >= self.retry_at {
            let (ticket, topic) = (cx.ticket(self.source), self.topic.clone());
            self.end = Some(End::Asked(ticket));
            cx.push(Output::Read { ticket, topic, after: None, extent: Extent::Last, until: None });
        }
        !self.is_behind() || matches!(self.end, Some(End::Reached))
    }

    pub fn awaits_end(&self, ticket: Ticket) -> bool {
        matches!(self.end, Some(End::Asked(it)) if it == ticket)
    }

    pub fn on_end(&mut self, cx: &Cx<E>, page: Result<Page, E>) {
        self.end = page.ok().map(|it| End::At(it.newer));
        if self.end.is_none() {
            self.pause(cx);
        }
    }

    /// Whether its first read has yet to end or to fail.
    pub fn is_catching_up(&self) -> bool {
        self.whole.is_none() && self.failure.is_none() && self.unpaid.is_none()
    }

    /// Whether `ticket` is of its stream, or of a read that goes on from a cursor.
    pub fn resumes_with(&self, ticket: Ticket) -> bool {
        self.cursor.is_some() && [self.stream, self.read.map(|it| it.0)].contains(&Some(ticket))
    }

    /// Why its last read failed, if it did.
    pub fn last_failure(&self) -> Option<&E> {
        let (failed, error) = self.failure.as_ref()?;
        self.whole.is_none_or(|start| start.number < *failed).then_some(error)
    }

    fn meets(&self, cx: &Cx<E>, number: u64, need: Need) -> bool {
        self.whole.is_some_and(|start| match need {
            Need::Any => true,
            Need::Within(age) => start.is_within(cx.now, age),
            Need::New => start.number > number,
        })
    }

    /// Whether a whole read began within `age`. If not, it starts one, unless one has just failed.
    pub fn freshen(&mut self, cx: &mut Cx<E>, age: Duration) -> bool {
        let is_fresh = self.was_read_within(cx, age);
        if !is_fresh && cx.now.instant >= self.retry_at {
            self.begin(cx, None);
        }
        is_fresh
    }

    /// Only a page tells the topic's `retention`, and its keepers may shorten that. So it is read now and then,
    /// and soon once the network's is shorter.
    pub fn watch_retention(&mut self, cx: &mut Cx<E>, retention: Duration) {
        let by_network = (cx.network.retention / 3).clamp(RECHECK, LONGEST_UNREAD);
        self.freshen(cx, (retention / 3).clamp(FIRST_PAUSE, by_network));
    }

    /// Reads on, without sparing any request its own read.
    pub fn look(&mut self, cx: &mut Cx<E>) {
        if let (Some(start), None) = (self.whole, self.read) {
            self.ask(cx, Start { caller: None, ..start });
        }
    }

    pub fn was_read_within(&self, cx: &Cx<E>, age: Duration) -> bool {
        self.meets(cx, 0, Need::Within(age))
    }

    /// Whether `need` is met for the request with this `number`. If not, it starts a read. A read that
    /// has failed since the request came fails the request.
    pub fn require(
        &mut self,
        cx: &mut Cx<E>,
        caller: Option<AccountId>,
        number: u64,
        need: Need,
    ) -> Result<bool, E> {
        let is_met = self.meets(cx, number, need);
        match (&self.failure, &self.unpaid) {
            _ if is_met => {}
            (Some((failed, error)), _) if *failed > number => return Err(error.clone()),
            (_, Some((failed, error, payer))) if *failed > number && *payer == caller => {
                return Err(error.clone());
            }
            _ => self.begin(cx, caller),
        }
        Ok(is_met)
    }

    /// Reads the topic if it has not been read, and then follows it if it `is_live`.
    pub fn drive(&mut self, cx: &mut Cx<E>, is_live: bool) {
        if cx.now.instant < self.retry_at {
            return;
        }
        match &self.cursor {
            _ if self.is_behind() => self.begin(cx, None),
            Some(after) if is_live && self.stream.is_none() => {
                let ticket = *self.stream.insert(cx.ticket(self.source));
                cx.push(Output::Follow { ticket, topic: self.topic.clone(), after: after.clone() });
            }
            _ if !is_live => self.hold_up = None,
            _ => {}
        }
    }

    /// Ends the stream. If it is driven again, it first reads what that had not brought.
    pub fn stop(&mut self, cx: &mut Cx<E>) {
        self.unfollow(cx);
        (self.read, self.whole, self.end) = (None, None, None);
    }

    pub fn unfollow(&mut self, cx: &mut Cx<E>) {
        cx.outputs.extend(self.stream.take().map(Output::Unfollow));
    }

    pub fn on_unpaid(&mut self, cx: &mut Cx<E>, ticket: Ticket, error: E) {
        if self.read.take_if(|it| it.0 == ticket).is_none() {
            return;
        }
        if ticket.caller.is_none() {
            self.pause(cx);
        }
        self.unpaid = Some((cx.number(), error, ticket.caller));
    }

    /// Goes back to the start of history.
    pub fn reset(&mut self, cx: &mut Cx<E>) {
        self.rewind(cx, None);
    }

    pub fn rewind(&mut self, cx: &mut Cx<E>, cursor: Option<String>) {
        self.stop(cx);
        (self.cursor, self.is_finished) = (cursor, false);
        self.save(cx);
    }

    /// Returns the messages. The cursor must be [saved](Self::save) after them.
    pub fn on_page(
        &mut self,
        cx: &mut Cx<E>,
        ticket: Ticket,
        page: Result<Page, E>,
    ) -> Vec<base::Message> {
        let Some((_, start)) = self.read.take_if(|it| it.0 == ticket) else { return Vec::new() };
        match page {
            Ok(Page { messages, newer, more, has_reached, .. }) => {
                self.cursor = Some(newer);
                if has_reached {
                    self.end = Some(End::Reached);
                }
                if self.is_behind() && !more {
                    self.hold_up = None;
                }
                match more {
                    true => self.ask(cx, start),
                    false => {
                        self.whole = Some(start);
                        self.is_behind &= start.number < self.behind_since;
                    }
                }
                messages
            }
            Err(error) => {
                if self.is_behind() {
                    self.hold_up = Some(error.clone());
                }
                self.failure = Some((cx.number(), error));
                self.pause(cx);
                Vec::new()
            }
        }
    }

    /// Returns whether it is of this feed's stream.
    pub fn on_event(&mut self, ticket: Ticket, cursor: String) -> bool {
        let is_own = self.stream == Some(ticket);
        self.hold_up.take_if(|_| is_own);
        if is_own && self.read.is_none() {
            (self.cursor, self.failures) = (Some(cursor), 0);
        }
        is_own
    }

    pub fn on_stream_end(&mut self, cx: &mut Cx<E>, ticket: Ticket, refusal: Option<E>) {
        if self.stream.take_if(|it| *it == ticket).is_some() {
            self.hold_up = refusal;
            self.pause(cx);
        }
    }

    pub fn on_overrun(&mut self, ticket: Ticket) {
        self.is_behind |= self.stream.take_if(|it| *it == ticket).is_some();
    }

    pub fn save(&self, cx: &mut Cx<E>) {
        let mut row = self.cursor.clone();
        row.iter_mut().for_each(|it| it.extend(self.is_finished.then_some(FINISHED)));
        cx.save(Slot::Cursor(self.source), row.map(String::into_bytes));
    }

    pub fn load(&mut self, row: &str) {
        let finished = row.strip_suffix(FINISHED);
        (self.cursor, self.is_finished) =
            (Some(finished.unwrap_or(row).into()), finished.is_some());
    }

    fn begin(&mut self, cx: &mut Cx<E>, caller: Option<AccountId>) {
        if self.read.is_none() {
            let start = Start { number: cx.number(), at: cx.now, caller };
            self.ask(cx, start);
        }
    }

    fn ask(&mut self, cx: &mut Cx<E>, start: Start) {
        let ticket = Ticket { caller: start.caller, ..cx.ticket(self.source) };
        self.read = Some((ticket, start));
        cx.push(Output::Read {
            ticket,
            topic: self.topic.clone(),
            after: self.cursor.clone(),
            extent: Extent::All,
            until: if let Some(End::At(end)) = &self.end { Some(end.clone()) } else { None },
        });
    }

    fn pause(&mut self, cx: &Cx<E>) {
        self.retry_at = cx.now.instant + FIRST_PAUSE * (1 << self.failures);
        self.failures = MAX_DOUBLINGS.min(self.failures + 1);
    }
}
