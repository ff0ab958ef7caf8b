//! What one subscriber has had, checked against the keepers' reports.
//!
//! A keeper's mark moves only along that keeper's own reports, and only past messages that the
//! user has had. So whatever a relay does, a cursor never skips a message. And what the marks cover
//! moves only as far as enough keepers have reported to show up any one that lies.

use std::borrow::Cow;
use std::time::Duration;

use base::{COPIES, GROUP, Instant, Key, Map, Message, Refusal, Set, Stamp};
use membership::Group;
use store::{REARRIVAL, is_echo, is_new_try};

use super::suspicion::Lack;
use crate::api::{Event, Reply};
use crate::client::{Memory, Outset, read_quorum};
use crate::streams::feed::REACH;
use crate::streams::given::{Given, Novelty};
use crate::streams::recent::Recent;
use crate::wire::arrival::{ARRIVAL_SPREAD, Came, came_by};
use crate::wire::cursor::{Cursor, LOOK_BACK, Marks, Name, Panel};
use crate::wire::frame::{MAX_ARRIVALS, Position, Print, Report, Start};

/// A busy topic's witnesses have reported within this time.
const MOMENT: Duration = Duration::from_secs(6);
/// Marks that cover this much more than a message's arrival at one keeper cover those at the others.
const SETTLED: Duration = Duration::from_secs(13);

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
    pub cursor: Cursor,
    had: Recent,
    pub outset: Option<Box<Outset>>,
    /// The cursor may take marks from there, since all those keepers are still in the group.
    has_first_keepers: bool,
    panel: Panel,
    /// Keepers whose marks have been left behind, and how far back and on the reports of each have joined up.
    joining: Vec<(Name, Stamp, Stamp)>,
    pub given: Given,
    /// A message that may have been given and forgotten is given. Otherwise it ends the stream.
    may_repeat: bool,
    /// No message that is too old for `had` arrived later than this, by the page that gave it.
    paged: Stamp,
    events: Vec<Reply>,
    is_too_late: bool,
}

impl Tally {
    pub fn resume(cursor: Cursor, salt: u32, may_repeat: bool) -> Self {
        let (outset, panel, joining, given, paged, events, is_too_late) = Default::default();
        let had = Recent::salted(salt);
        Self {
            cursor,
            had,
            outset,
            has_first_keepers: false,
            panel,
            joining,
            given,
            may_repeat,
            paged,
            events,
            is_too_late,
        }
    }

    /// For one who wants only what comes after `start`.
    pub fn begin(start: &Start, salt: u32, may_repeat: bool) -> Self {
        let marks: Marks = start.reports.iter().map(|report| (report.keeper, report.to)).collect();
        let cursor = Cursor::new(start.topic, start.through, marks);
        let mut tally = Self::begin_at(Cursor { at_end: true, ..cursor }, salt, may_repeat);
        // A relay can name only messages that were published already.
        tally.had.add_passed(start);
        tally.cursor.lone = tally.had.lone;
        tally
    }

    /// The same for what comes after the end of history, where `cursor` is.
    pub fn begin_at(cursor: Cursor, salt: u32, may_repeat: bool) -> Self {
        let outset = Some(Outset::at(&cursor).into());
        Self { outset, has_first_keepers: true, ..Self::resume(cursor, salt, may_repeat) }
    }

    /// The stream lacks nothing now, at `clock` by its source's word. That counts only as far as our
    /// own `wall` clock agrees, and not for what may still be on its way.
    pub fn on_live(&mut self, clock: Stamp, wall: Stamp) {
        let since = clock.min(wall) - ARRIVAL_SPREAD;
        self.cursor.unread_since = self.cursor.unread_since.max(since);
    }

    /// When the first message of `batch` arrived, if its reports show that none is missing before it.
    pub fn next_arrival(&self, batch: &Opened) -> Option<Stamp> {
        let mut marks = self.cursor.marks.clone();
        for report in &batch.reports {
            let since = marks.since(report.keeper);
            if report.from > since || self.lacks(report, since, &batch.messages) {
                return None;
            }
            marks.set(report.keeper, report.to.max(since));
        }
        let listed = batch.reports.iter().flat_map(|report| &report.arrivals);
        listed.filter(|it| batch.messages.contains_key(&it.1)).map(|it| it.0).min()
    }

    /// `batch` without the messages that only seem new, since a further keeper has them now. If one has
    /// not been given, that leaves a gap, and a sweep [asks the keepers](Outset).
    pub fn screen<'a>(&self, batch: &'a Opened) -> Cow<'a, Opened> {
        let outset = self.outset.as_deref();
        let listed = |are_published: bool| {
            batch.reports.iter().flat_map(move |report| {
                let fits =
                    move |at| Outset::is_publish_since(outset, report.keeper, at) == are_published;
                report.arrivals.iter().filter(move |it| fits(it.0)).map(|it| it.1)
            })
        };
        let mut doubtful: Set<_> =
            listed(false).filter(|it| batch.messages.contains_key(it)).collect();
        let mut screened = Cow::Borrowed(batch);
        if !doubtful.is_empty() {
            listed(true).for_each(|print| _ = doubtful.swap_remove(&print));
        }
        let unsure = batch.reports.iter().filter(|report| !self.misses_no_try(report));
        let all = unsure.flat_map(|report| &report.arrivals);
        let echoed: Set<_> = all.filter(|it| is_echo(it.0)).map(|it| it.1).collect();
        for print in doubtful {
            let Some(Message { key, .. }) = batch.messages[&print] else { continue };
            let is_given = self.given.has(key);
            // An echo may hide a retry, which is owed to those who have joined since.
            if is_given && !echoed.contains(&print) {
                screened.to_mut().messages[&print] = None;
            } else if is_given || outset.is_some_and(|it| key <= it.through) {
                screened.to_mut().messages.shift_remove(&print);
            }
        }
        screened
    }

    /// Whether every try that its keeper has had is in `report`, or behind our mark. The first
    /// report of a keeper of release 0.5.0 is not so: it may list an echo in place of a retry before it.
    fn misses_no_try(&self, report: &Report) -> bool {
        let may_be_first =
            report.to - report.from >= REACH || report.arrivals.len() >= MAX_ARRIVALS;
        !may_be_first && self.cursor.marks.get(report.keeper) >= Some(report.from)
    }

    /// Reports come from this group from now on.
    pub fn regroup(&mut self, group: &Group) {
        self.panel = Panel::of(&group.keepers);
        let has_left = |name| group.keepers.iter().all(|keeper| Name::from(keeper) != name);
        let first = self.outset.iter().flat_map(|outset| outset.marks.iter());
        self.has_first_keepers &= !first.map(|it| it.0).any(has_left);
        self.note_if_among_few();
    }

    fn note_if_among_few(&mut self) {
        if (COPIES..GROUP).contains(&self.panel.size.into()) {
            let Cursor { among_few, marks, .. } = &mut self.cursor;
            *among_few = marks.checked(&self.panel).max(*among_few);
        }
    }

    /// Whether only a read can [show](Cursor::vet) that its marks hold in this group.
    pub fn needs_vetting(&self) -> bool {
        self.cursor.among_few.is_some() && usize::from(self.panel.size) == GROUP
    }

    /// The same, where its marks are mostly of other stores. No report may move them before that read.
    pub fn is_foreign_to(&self, group: &Group) -> bool {
        let marks = &self.cursor.marks;
        let kept = group.keepers.iter().filter(|id| marks.get(*id).is_some()).count();
        marks.len() >= COPIES && kept < COPIES
    }

    /// Whether a read of these `keepers` shows what any one of them leaves out.
    pub fn are_enough(&self, keepers: &Marks) -> bool {
        keepers.checked(&self.panel).is_some()
    }

    /// Whether reading `some` will do for `all`. A home among them may be the root, which takes what
    /// it has had since before the stream as gone by, though no other keeper had it yet.
    pub fn stand_for(&self, some: &Marks, all: &Marks) -> bool {
        self.are_enough(some) && self.panel.homes_among(some) == self.panel.homes_among(all)
    }

    /// How many keepers' marks it needs.
    fn keep(&self) -> usize {
        read_quorum(self.panel.size.into())
    }

    /// The events for the user, and whether the stream must end after them.
    pub fn take_events(&mut self) -> (Vec<Reply>, Result<(), Refusal>) {
        let outcome = if self.is_too_late { Err(Refusal::TooLate) } else { Ok(()) };
        (std::mem::take(&mut self.events), outcome)
    }

    /// Whether a delivery of `message` is of use, or would have been but for a sweep.
    pub fn values(&self, message: &Message) -> bool {
        self.given.judge(message) == Novelty::New || self.had.has(Print::of(message.key))
    }

    /// Whether it remembers that the user has had a message, or came after it.
    pub fn has(&self, key: Key) -> bool {
        self.given.has(key) || self.had.has(Print::of(key))
    }

    /// What it knows of a message that a keeper says was last `published` then.
    pub fn recall(&self, key: Key, published: Stamp) -> Memory {
        let long_ago = || self.paged.max(came_by(self.cursor.marks.covered() - REARRIVAL));
        match self.had.passed(Print::of(key)).or_else(|| self.given.has(key).then(long_ago)) {
            Some(last) if is_new_try(last, published) => Memory::Retried,
            Some(_) => Memory::Had,
            None => Memory::None,
        }
    }

    /// Whether it has had what it lacked, or the keepers' reports have left that behind.
    pub fn has_made_up(&self, lack: &Lack) -> bool {
        lack.print.is_some_and(|print| !self.had.lacks((lack.arrived, print)))
            || self.cursor.marks.covered() - lack.arrived > SETTLED
    }

    /// Whether `reports` list a message that lies ahead of the cursor, and has not been had.
    pub fn lacks_any(&self, reports: &[Report]) -> bool {
        let unread = |report: &Report| {
            report.after(self.cursor.marks.since(report.keeper)).any(|it| self.had.lacks(it))
        };
        reports.iter().any(unread)
    }

    pub fn is_unsure(&self, message: &Message) -> bool {
        self.given.judge(message) == Novelty::Unsure
    }

    /// Whether it has read a keeper past this arrival, or has had that try of the message from another.
    pub fn has_read(&self, (keeper, arrived, print): (Name, Stamp, Option<Print>)) -> bool {
        self.cursor.marks.get(keeper) >= Some(arrived)
            || print.is_some_and(|print| !self.had.is_news((arrived, print)))
    }

    /// Forgets what no keeper can list again.
    pub fn forget_covered(&mut self) {
        self.had.forget(self.cursor.marks.covered());
    }

    /// History has been read long after the last message, so no report can list one as news.
    pub fn forget_recent(&mut self) {
        self.had.clear();
    }

    pub fn position(&self) -> Box<Position> {
        self.had.position(self.cursor.marks.clone())
    }

    /// Takes what a new source starts with. Only if that leaves no gap does it give the messages: in
    /// history's order, and with a cursor that moves at the last.
    pub fn fill(&mut self, now: Instant, start: &Opened) -> Result<(), Gap> {
        let new = start.messages.keys().filter(|print| !self.had.has(**print));
        let new: Map<_, _> = new.map(|&print| (print, None)).collect();
        let before = (!new.is_empty()).then(|| (self.cursor.clone(), self.had.clone()));
        let outcome = self.rejoin(now, &start.reports, &new);
        let Some((cursor, had)) = before else { return outcome };
        if outcome.is_err() || !new.keys().all(|print| self.had.has(*print)) {
            (self.cursor, self.had) = (cursor, had);
            return self.rejoin(now, &start.reports, &Map::default());
        }
        let mut messages: Vec<_> = new.keys().flat_map(|print| &start.messages[print]).collect();
        messages.sort_unstable_by_key(|message| message.key);
        let last = messages.pop();
        for message in messages.into_iter().cloned() {
            self.admit(now, Event { message, cursor: cursor.clone() });
        }
        last.into_iter().for_each(|message| self.give_live(now, message));
        Ok(())
    }

    /// Checks the reports that a stream starts with.
    fn rejoin(
        &mut self,
        now: Instant,
        reports: &[Report],
        new: &Map<Print, Option<Message>>,
    ) -> Result<(), Gap> {
        let keep = self.keep();
        // A keeper without a mark may join up once the others have moved on.
        reports.iter().for_each(|report| _ = self.follow(now, report, new, false));
        let rest: Vec<_> = reports.iter().map(|it| self.follow(now, it, new, false)).collect();
        self.cursor.marks.trim(keep);
        // A keeper that has restarted cannot say what came before, but a quorum of others may.
        let theirs: Marks = reports.iter().map(|report| (report.keeper, report.to)).collect();
        let joined = |report: &&Report| self.cursor.marks.since(report.keeper) >= report.to;
        let ours: Marks = reports.iter().filter(joined).map(|it| (it.keeper, it.to)).collect();
        match () {
            _ if rest.contains(&Err(Gap::Certain)) => Err(Gap::Certain),
            _ if rest.iter().all(Result::is_ok) => Ok(()),
            // What it had after they reported, it may have sent already.
            _ if reports.iter().any(|it| !joined(&it) && it.from > ours.covered()) => {
                Err(Gap::Possible)
            }
            _ if ours.len() >= keep && theirs.covered() - ours.covered() < MOMENT => Ok(()),
            _ => Err(Gap::Possible),
        }
    }

    /// Gives a batch's messages up to the first gap. `regardless` gives them all, since history has
    /// just been read.
    pub fn take(&mut self, now: Instant, batch: &Opened, regardless: bool) -> Result<(), Gap> {
        for report in &batch.reports {
            match report.from > self.cursor.marks.since(report.keeper) {
                true => self.join(now, report, &batch.messages, regardless)?,
                false => self.follow(now, report, &batch.messages, regardless)?,
            }
        }
        self.cursor.marks.trim(self.keep());
        if !regardless && !self.joining.is_empty() {
            self.joining.retain(|it| self.cursor.marks.get(it.0) < Some(it.2));
            self.joining.shrink_to_fit();
        }
        self.forget_covered();
        Ok(())
    }

    /// History is about to be read, and `keepers` have reported this far. If one of them cannot be
    /// read, its next reports still follow on.
    pub fn expect(&mut self, keepers: &Marks) {
        let is_joining = |name| self.joining.iter().any(|it| it.0 == name);
        let new: Vec<_> = keepers.iter().filter(|it| !is_joining(it.0)).collect();
        self.joining.retain(|it| keepers.get(it.0).is_some());
        self.joining.extend(new.into_iter().map(|(name, to)| (name, to, to)));
    }

    /// A keeper's mark moves once the others have covered what came before its first report. If they
    /// do not, [`Watch`](super::watch::Watch) notices.
    fn join(
        &mut self,
        now: Instant,
        report: &Report,
        messages: &Map<Print, Option<Message>>,
        regardless: bool,
    ) -> Result<(), Gap> {
        let chain = self.joining.extract_if(.., |it| it.0 == report.keeper).last();
        let is_news = report.arrivals.iter().any(|it| messages.contains_key(&it.1));
        let (from, seen) = match chain.filter(|it| report.from <= it.2) {
            Some((_, from, to)) => (from, to),
            None if is_news && !regardless => return Err(Gap::Possible),
            None => (report.from, report.from),
        };
        let is_whole = !self.lacks(report, seen, messages);
        if !is_whole && !regardless {
            return Err(Gap::Certain);
        }
        for &(arrived, print) in &report.arrivals {
            self.had.confirm(print, report.keeper);
            if let Some(message) = messages.get(&print) {
                self.take_arrival(now, (arrived, print), None, message.as_ref());
            }
        }
        let since = self.cursor.marks.since(report.keeper);
        match from <= since {
            // The next report shows the gap again.
            _ if !is_whole => {}
            true => self.advance(report.keeper, since, report.to),
            false => {
                self.joining.truncate(GROUP - 1);
                self.joining.insert(0, (report.keeper, from, seen.max(report.to)));
            }
        }
        Ok(())
    }

    fn lacks(&self, report: &Report, after: Stamp, messages: &Map<Print, Option<Message>>) -> bool {
        report.after(after).any(|it| self.had.is_news(it) && !messages.contains_key(&it.1))
    }

    fn advance(&mut self, keeper: Name, since: Stamp, to: Stamp) {
        let before = self.cursor.marks.covered();
        self.cursor.marks.advance(keeper, since, to);
        self.cursor.marks.confirm(before, &self.panel);
        self.note_if_among_few();
    }

    fn follow(
        &mut self,
        now: Instant,
        report: &Report,
        messages: &Map<Print, Option<Message>>,
        regardless: bool,
    ) -> Result<(), Gap> {
        let since = self.cursor.marks.since(report.keeper);
        let gap = match self.lacks(report, since, messages) {
            true => Some(Gap::Certain),
            false => (report.from > since).then_some(Gap::Possible),
        };
        if let Some(gap) = gap.filter(|_| !regardless) {
            return Err(gap);
        }
        for (arrived, print) in report.after(since) {
            let message = messages.get(&print);
            if gap.is_none() {
                self.advance(report.keeper, since, arrived);
            }
            if gap.is_none() || message.is_some() {
                let keeper = gap.is_none().then_some(report.keeper);
                self.take_arrival(now, (arrived, print), keeper, message.and_then(Option::as_ref));
            }
        }
        if gap.is_none() && report.to > since {
            self.advance(report.keeper, since, report.to);
            self.cursor.lone = self.had.lone;
        }
        Ok(())
    }

    /// Gives the message that has come with an arrival, unless the user has had that try, as from a read
    /// which has overtaken the feed.
    fn take_arrival(
        &mut self,
        now: Instant,
        (arrived, print): (Stamp, Print),
        keeper: Option<Name>,
        message: Option<&Message>,
    ) {
        let is_news = self.had.is_news((arrived, print));
        let message = message.filter(|it| is_news || !self.given.has(it.key));
        // A copy or an echo that is left out must not make a retry before it seem given.
        let is_try = Came::of(arrived) == Came::Published && !is_echo(arrived);
        match message.is_some() || is_news && is_try {
            true => self.had.pass(print, arrived, keeper),
            false => self.had.list(print, arrived, keeper),
        }
        message.into_iter().for_each(|message| self.give_live(now, message));
    }

    fn give_live(&mut self, now: Instant, message: &Message) {
        self.cursor.through = self.cursor.through.max(message.key);
        self.cursor.lone = self.had.lone;
        self.give(now, message);
    }

    /// Gives a message without moving the cursor.
    pub fn give_out_of_turn(&mut self, now: Instant, message: &Message, arrived: Stamp) {
        self.had.pass(Print::of(message.key), came_by(arrived), None);
        self.give(now, message);
    }

    fn give(&mut self, now: Instant, message: &Message) {
        self.admit(now, Event { message: message.clone(), cursor: self.cursor.clone() });
    }

    /// Gives a page of history, each message with its cursor. Reports may yet list those that were
    /// sent after `lately`.
    pub fn take_page(
        &mut self,
        now: Instant,
        page: impl Iterator<Item = (Message, Cursor)>,
        (newer, lately): (Cursor, Key),
    ) {
        let read = came_by(newer.front().1.newest());
        for (message, cursor) in page {
            let print = Print::of(message.key);
            if message.key > lately || self.had.has(print) {
                self.had.pass(print, read, None);
            } else {
                self.paged = self.paged.max(read);
            }
            self.admit(now, Event { message, cursor });
        }
        self.had.confirm_all();
        self.cursor = newer;
        self.keep_outset();
    }

    /// A page has marks only for the keepers that it read. Any other would be read from some way back,
    /// and show what came before the stream.
    fn keep_outset(&mut self) {
        let Cursor { marks, lap: None, .. } = &mut self.cursor else { return };
        let first = self.outset.as_ref().map(|it| &it.marks).filter(|_| self.has_first_keepers);
        let first = first.filter(|first| first.newest() > marks.covered() - LOOK_BACK);
        for (keeper, mark) in first.into_iter().flat_map(Marks::iter) {
            if marks.get(keeper).is_none() && (COPIES..GROUP).contains(&marks.len()) {
                marks.set(keeper, mark);
            }
        }
    }

    fn admit(&mut self, now: Instant, event: Event) {
        let novelty = self.given.admit(now, &event.message);
        self.is_too_late |= novelty == Novelty::Unsure && !self.may_repeat;
        self.events.extend(self.given.reply(novelty, event).filter(|_| !self.is_too_late));
    }
}

#[cfg(test)]
mod tests {
    use base::{NodeId, Signature, TopicId};
    use store::retry_of;

    use super::*;

    #[test]
    fn three_keepers_cannot_stand_in_for_a_root_that_has_sent_more_since_they_reported() {
        let (keepers, at) = ([1, 2, 3, 4, 5].map(|it| NodeId([it; 32])), |s: u64| Stamp(s << 20));
        let report = |keeper: usize, from, to| Report {
            keeper: keepers[keeper].into(),
            from: at(from),
            to: at(to),
            arrivals: Vec::new(),
            has_chapters: false,
            signature: Signature([0; 64]),
        };
        for (from, outcome) in [(99, Ok(())), (102, Err(Gap::Possible))] {
            let marks = keepers[..3].iter().map(|keeper| (keeper, at(100))).collect();
            let mut tally = Tally::resume(Cursor::new(TopicId([0; 16]), Key::MIN, marks), 0, false);
            tally.panel = Panel::of(&keepers);
            let reports = [(0, 90, 101), (1, 90, 101), (2, 90, 101), (3, from, 103)];
            let reports = reports.map(|(keeper, from, to)| report(keeper, from, to));
            assert_eq!(tally.rejoin(Instant(0), &reports, &Map::default()), outcome);
        }
    }

    #[test]
    fn a_read_leaves_out_no_retry_that_has_come_since_the_stream_began() {
        let (key, clock) = (Key::first_at(Stamp(1)), Stamp(1 << 30));
        let report = Report {
            keeper: NodeId([1; 32]).into(),
            from: clock,
            to: clock,
            arrivals: Vec::new(),
            has_chapters: false,
            signature: Signature([0; 64]),
        };
        let start = Start {
            topic: TopicId([0; 16]),
            through: key,
            clock,
            depth: 0,
            feeder: None,
            reports: vec![report],
            passed: vec![(Print::of(key), None)],
            deliveries: Vec::new(),
            earlier: Vec::new(),
        };
        let tally = Tally::begin(&start, 0, false);
        let is_owed = |micros: i64, retry| {
            let near = clock.0.strict_add_signed(micros);
            let published = (near..).map(Stamp).find(|it| retry_of(*it) == retry).unwrap();
            tally.recall(key, published) == Memory::Retried
        };
        assert!(is_owed(1000, 1) && is_owed(1000, 2));
        assert!(!is_owed(1000, 0) && !is_owed(-1000, 1));
    }

    #[test]
    fn an_echo_of_a_given_message_calls_for_a_read_only_in_a_feeds_first_report() {
        let (keeper, message) = (NodeId([1; 32]), crate::streams::given::tests::message(1, 1));
        let (print, at) = (Print::of(message.key), |s: u64| Stamp(s << 20));
        let batch = |from, arrived| Opened {
            reports: vec![Report {
                keeper: keeper.into(),
                from,
                to: arrived,
                arrivals: vec![(arrived, print)],
                has_chapters: false,
                signature: Signature([0; 64]),
            }],
            messages: [(print, Some(message.clone()))].into_iter().collect(),
        };
        for (from, outcome) in [(at(101), Ok(())), (at(60), Err(Gap::Certain))] {
            let cursor =
                Cursor::new(TopicId([0; 16]), Key::MIN, [(keeper, at(100))].into_iter().collect());
            let mut tally = Tally::resume(cursor, 0, false);
            assert_eq!(tally.take(Instant(0), &batch(at(100), at(101)), false), Ok(()));
            let echo = batch(from, Stamp(at(115).0 + 0xA5));
            assert_eq!(tally.take(Instant(0), &tally.screen(&echo), false), outcome);
            assert_eq!(tally.take_events().0.len(), 1);
            assert!(tally.recall(message.key, Stamp(at(116).0 + 3)) == Memory::Retried);
        }
    }
}
