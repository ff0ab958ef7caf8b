//! What one subscriber has had, checked against the keepers' reports.
//!
//! A keeper's mark moves only along that keeper's own reports, and only past messages that the
//! user has had. So whatever a relay does, a cursor never skips a message.

use std::time::Duration;

use base::{Instant, Key, Map, Message, Refusal, Stamp, TopicId};

use crate::api::Event;
use crate::streams::given::{Given, Novelty};
use crate::streams::recent::Recent;
use crate::wire::cursor::{Cursor, Marks, Name};
use crate::wire::frame::{Print, Report, Start};

/// A busy topic's witnesses have reported within this time.
const MOMENT: Duration = Duration::from_secs(6);

/// A batch whose records have been opened.
#[derive(Clone)]
pub struct Opened {
    pub reports: Vec<Report>,
    /// `None` was sealed by somebody who lacks the topic's name, or has been given out of turn.
    pub messages: Map<Print, Option<Message>>,
}

/// Why a report cannot be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// It starts after our mark, so something may be missing.
    Possible,
    /// It lists a message that we lack.
    Certain,
}

pub struct Tally {
    /// Everything behind it has been given.
    cursor: Cursor,
    had: Recent,
    /// A keeper without a mark, and how far back and on its reports have joined up.
    joining: Option<(Name, Stamp, Stamp)>,
    given: Given,
    /// A message that may have been given and forgotten is given. Otherwise it ends the stream.
    may_repeat: bool,
    events: Vec<Event>,
    is_too_late: bool,
}

impl Tally {
    pub fn resume(cursor: Cursor, may_repeat: bool) -> Self {
        let (had, given, events) = Default::default();
        Self { cursor, had, joining: None, given, may_repeat, events, is_too_late: false }
    }

    /// For one who wants only what comes after `start`.
    pub fn begin(topic: TopicId, start: &Start, may_repeat: bool) -> Self {
        let marks: Marks = start.reports.iter().map(|report| (report.keeper, report.to)).collect();
        let (newest, cursor) = (marks.newest(), Cursor::new(topic, start.through, marks));
        let mut tally = Self::resume(Cursor { at_end: true, ..cursor }, may_repeat);
        // A relay can name only messages that were published already.
        start.passed.iter().for_each(|&print| _ = tally.had.add(print, newest));
        tally
    }

    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    pub fn given(&self) -> &Given {
        &self.given
    }

    pub fn given_mut(&mut self) -> &mut Given {
        &mut self.given
    }

    /// The events for the user, and whether the stream must end after them.
    pub fn take_events(&mut self) -> (Vec<Event>, Result<(), Refusal>) {
        let outcome = if self.is_too_late { Err(Refusal::TooLate) } else { Ok(()) };
        (std::mem::take(&mut self.events), outcome)
    }

    /// Whether a delivery of `message` is of use, or would have been but for a sweep.
    pub fn values(&self, message: &Message) -> bool {
        self.given.judge(message) == Novelty::New || self.had.has(Print::of(message.key))
    }

    /// Whether the user has had a message, or came after it. `None` if that may be forgotten.
    pub fn has(&self, key: Key) -> Option<bool> {
        let has = self.given.has(key) || self.had.has(Print::of(key));
        (has || self.given.is_above_floors(key)).then_some(has)
    }

    /// Whether `reports` list a message that lies ahead of the cursor, and has not been had.
    pub fn lacks_any(&self, reports: &[Report]) -> bool {
        let unread = |report: &Report| {
            report.after(self.cursor.marks.since(report.keeper)).any(|it| !self.had.has(it.1))
        };
        reports.iter().any(unread)
    }

    pub fn is_unsure(&self, message: &Message) -> bool {
        self.given.judge(message) == Novelty::Unsure
    }

    /// Returns to a cursor that it had earlier.
    pub fn go_back(&mut self, cursor: Cursor) {
        self.cursor = cursor;
    }

    /// Checks the reports that a stream starts with.
    pub fn rejoin(&mut self, now: Instant, reports: &[Report], keep: usize) -> Result<(), Gap> {
        let nothing = Map::default();
        // A keeper without a mark may join up once the others have moved on.
        reports.iter().for_each(|report| _ = self.follow(now, report, &nothing, false));
        let rest: Vec<_> = reports.iter().map(|it| self.follow(now, it, &nothing, false)).collect();
        self.cursor.marks.trim(keep);
        // A keeper that has restarted cannot say what came before, but a quorum of others may.
        let theirs: Marks = reports.iter().map(|report| (report.keeper, report.to)).collect();
        let joined = |report: &&Report| self.cursor.marks.since(report.keeper) >= report.to;
        let ours: Marks = reports.iter().filter(joined).map(|it| (it.keeper, it.to)).collect();
        match () {
            _ if rest.contains(&Err(Gap::Certain)) => Err(Gap::Certain),
            _ if rest.iter().all(Result::is_ok) => Ok(()),
            _ if ours.len() >= keep && theirs.covered() - ours.covered() < MOMENT => Ok(()),
            _ => Err(Gap::Possible),
        }
    }

    /// Gives a batch's messages up to the first gap. `regardless` gives them all, since history has
    /// just been read. `keep` is how many keepers' marks a stream needs.
    pub fn take(
        &mut self,
        now: Instant,
        batch: &Opened,
        regardless: bool,
        keep: usize,
    ) -> Result<(), Gap> {
        for report in &batch.reports {
            let is_news = report.arrivals.iter().any(|it| batch.messages.contains_key(&it.1));
            let is_new_witness = !is_news && self.cursor.marks.get(report.keeper).is_none();
            match self.follow(now, report, &batch.messages, regardless && !is_new_witness) {
                Err(Gap::Possible) if is_new_witness => self.join(report),
                Err(gap) if !regardless => return Err(gap),
                _ => {}
            }
        }
        self.cursor.marks.trim(keep);
        self.had.forget(self.cursor.marks.covered());
        Ok(())
    }

    /// A new witness gets a mark once the others have covered what came before its first report.
    /// If they do not, [`Watch`](super::watch::Watch) notices.
    fn join(&mut self, report: &Report) {
        let goes_on = |it: &(Name, Stamp, Stamp)| it.0 == report.keeper && report.from <= it.2;
        let from = self.joining.filter(goes_on).map_or(report.from, |(_, from, _)| from);
        let since = self.cursor.marks.since(report.keeper);
        self.joining = (from > since).then_some((report.keeper, from, report.to));
        if from <= since {
            self.cursor.marks.advance(report.keeper, since, report.to);
        }
    }

    fn follow(
        &mut self,
        now: Instant,
        report: &Report,
        messages: &Map<Print, Option<Message>>,
        regardless: bool,
    ) -> Result<(), Gap> {
        let since = self.cursor.marks.since(report.keeper);
        let lacks = |print| !self.had.has(print) && !messages.contains_key(&print);
        let gap = match report.after(since).any(|(_, print)| lacks(print)) {
            true => Some(Gap::Certain),
            false => (report.from > since).then_some(Gap::Possible),
        };
        if let Some(gap) = gap.filter(|_| !regardless) {
            return Err(gap);
        }
        for (arrived, print) in report.after(since) {
            if gap.is_none() {
                self.cursor.marks.advance(report.keeper, since, arrived);
            }
            if let Some(message) = messages.get(&print) {
                self.had.add(print, arrived);
                message.iter().for_each(|message| self.give_live(now, message));
            }
        }
        if gap.is_none() && report.to > since {
            self.cursor.marks.advance(report.keeper, since, report.to);
        }
        Ok(())
    }

    fn give_live(&mut self, now: Instant, message: &Message) {
        self.cursor.through = self.cursor.through.max(message.key);
        self.give(now, message);
    }

    /// Gives a message without moving the cursor.
    pub fn give_out_of_turn(&mut self, now: Instant, message: &Message, arrived: Stamp) {
        self.had.add(Print::of(message.key), arrived);
        self.give(now, message);
    }

    fn give(&mut self, now: Instant, message: &Message) {
        if self.admit(now, message) {
            self.events.push(Event { message: message.clone(), cursor: self.cursor.clone() });
        }
    }

    /// Gives a page of history, each message with its cursor. Reports may yet list those that were
    /// sent after `lately`.
    pub fn take_page(
        &mut self,
        now: Instant,
        page: impl Iterator<Item = (Message, Cursor)>,
        (newer, lately): (Cursor, Key),
    ) {
        let read: Stamp = newer.front().1.newest();
        for (message, cursor) in page {
            if message.key > lately {
                self.had.add(Print::of(message.key), read);
            }
            if self.admit(now, &message) {
                self.events.push(Event { message, cursor });
            }
        }
        self.cursor = newer;
    }

    fn admit(&mut self, now: Instant, message: &Message) -> bool {
        let novelty = self.given.admit(now, message);
        self.is_too_late |= novelty == Novelty::Unsure && !self.may_repeat;
        novelty != Novelty::Repeat && !self.is_too_late
    }
}
