//! Reading history from a quorum of keepers, in as many rounds as one page takes.

use std::time::Duration;

use base::{Instant, Key, Message, NodeId, Refusal, Topic};
use store::Direction;

use crate::api::{Call, DEADLINE, MAX_PAGE, MAX_WIDE_PAGE, Page, Reply, Start};
use crate::core::Core;
use crate::cursor::{self, Cursor, Marks};
use crate::errand::{Errand, Purpose, Whom};
use crate::frame::{Finding, Found, MAX_ANSWER, Question, Read, ShortId, Work};
use crate::late::Late;
use crate::merge::{Merged, merge};
use crate::quorum::read_quorum;
use crate::wide::Cut;

/// A page stops growing at this many record bytes.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A first round reserves room for messages of this size. Later ones take the most allowed.
const USUAL_RECORD: usize = 768;
/// And for no more than this many, since neighbours count what is reserved against our limits.
const USUAL_PAGE: usize = 50;
const LEAST_BUDGET: usize = 8 << 10;
/// How long a read that may be partial waits for a quorum.
const PARTIAL_PATIENCE: Duration = Duration::from_secs(2);
const LOCATE_PATIENCE: Duration = Duration::from_secs(1);
const MAX_ROUNDS: u32 = 64;
/// With more late candidates than this, it pays to weed them out before fetching records.
const FEW_LATE: usize = 16;

/// Who waits for a page.
#[derive(Clone, Copy)]
pub enum Reader {
    User {
        call: Call,
        partial: bool,
    },
    /// A subscription that is closing a gap. Most are empty, so only a `large` one reads much.
    Sweep {
        call: Call,
        sweep: u64,
        large: bool,
    },
    /// One part of a wide page.
    Stretch {
        wide: u64,
        place: usize,
    },
}

pub struct Paging {
    reader: Reader,
    topic: Topic,
    direction: Direction,
    limit: usize,
    /// More than a page was asked for.
    wide: bool,
    deadline: Instant,
    /// The next round reads beyond `at.through`. Reading backwards, the marks are the first round's.
    at: Cursor,
    prefer: Marks,
    /// Reading backwards: where the page ends.
    newest: Option<Key>,
    /// Nearest first.
    messages: Vec<Message>,
    cursors: Vec<Cursor>,
    bytes: usize,
    budget: usize,
    digests: bool,
    rounds: u32,
    complete: bool,
    /// The scan that waits while the keepers are asked about its late messages.
    waiting: Option<Box<Waiting>>,
    /// More is late than one round lists, so the next asks for no page.
    backlog: bool,
    /// Nothing is late as of `at.marks`, which are the last scan's.
    scanned: bool,
}

struct Waiting {
    late: Late,
    merged: Merged,
    keys: Vec<Key>,
    /// Their records were asked for, and not only their arrivals.
    fetching: bool,
}

enum Step {
    Scan,
    /// Questions about late messages, for the keepers that listed them.
    Locate(Vec<Key>, Vec<NodeId>),
    Fetch(Vec<Key>, Vec<NodeId>),
    Finish {
        more: bool,
    },
}

impl Core {
    /// Starts reading a page, from the keepers in `prefer` if they answer.
    pub(crate) fn read(
        &mut self,
        reader: Reader,
        topic: Topic,
        start: Start,
        limit: usize,
        prefer: Marks,
    ) {
        let paging = self.paging(reader, topic, start, limit, prefer);
        match self.admit_local(paging.topic.id()) {
            Ok(()) => self.take_step(paging, Step::Scan),
            Err(reason) => self.answer(reader, Err(reason)),
        }
    }

    /// Reads one round from the keepers that `from` has marks for, and only as far as those.
    pub(crate) fn read_stretch(
        &mut self,
        reader: Reader,
        topic: Topic,
        from: Cursor,
        limit: usize,
        budget: usize,
    ) {
        let marks = from.marks.clone();
        let mut paging = self.paging(reader, topic, Start::After(from), limit, marks);
        paging.budget = budget;
        self.take_step(paging, Step::Scan);
    }

    fn paging(
        &self,
        reader: Reader,
        topic: Topic,
        start: Start,
        limit: usize,
        prefer: Marks,
    ) -> Box<Paging> {
        let (limit, wide) = (limit.clamp(1, MAX_PAGE), limit >= MAX_WIDE_PAGE);
        let back = |through| Cursor { topic: topic.id(), through, marks: Marks::default() };
        let (direction, at) = match start {
            Start::Latest => (Direction::Older, back(Key::MAX)),
            Start::Before(cursor) => (Direction::Older, back(cursor::next(cursor.through))),
            Start::After(cursor) => (Direction::Newer, cursor),
        };
        let (expected, partial) = match reader {
            Reader::User { partial, .. } if !wide => (limit.min(USUAL_PAGE), partial),
            Reader::Sweep { large: false, .. } => (0, false),
            _ => (limit, false),
        };
        Box::new(Paging {
            reader,
            topic,
            direction,
            limit,
            wide,
            deadline: self.now.instant + DEADLINE,
            at,
            prefer,
            newest: None,
            messages: Vec::new(),
            cursors: Vec::new(),
            bytes: 0,
            budget: (LEAST_BUDGET + expected * USUAL_RECORD).min(MAX_ANSWER),
            // A keeper that sends a digest lists few late messages.
            digests: !partial && !wide,
            rounds: 0,
            complete: true,
            waiting: None,
            backlog: false,
            scanned: false,
        })
    }

    fn take_step(&mut self, mut paging: Box<Paging>, step: Step) {
        paging.rounds += 1;
        let (question, whom) = match step {
            Step::Finish { more: true } if paging.may_widen() => {
                let (reader, topic) = (paging.reader, paging.topic.clone());
                let page = paging.into_page(true);
                return match Cut::after(&page) {
                    Some(cut) => self.widen(reader, topic, page, cut),
                    None => self.answer(reader, Ok(page)),
                };
            }
            Step::Finish { more } => return self.answer(paging.reader, Ok(paging.into_page(more))),
            _ if paging.rounds > MAX_ROUNDS => return self.give_up(*paging, Refusal::Overloaded),
            Step::Fetch(keys, keepers) => (Question::Fetch(keys), Whom::Exactly(keepers)),
            // A keeper that the cursor has read knows what the reader has had, even if it is not
            // in this quorum. Without it, the reader only gets repeats.
            Step::Locate(keys, listing) => {
                let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
                let useful = |id: &NodeId| {
                    listing.contains(id) || (paging.at.marks.get(id).is_some() && !self.doubts(id))
                };
                (
                    Question::Locate(keys),
                    Whom::Exactly(group.iter().copied().filter(useful).collect()),
                )
            }
            // A message that is not yet acknowledged may be on one feeding keeper alone, and later
            // gain only copies that feed nothing. So a sweep reads exactly those keepers.
            Step::Scan if !matches!(paging.reader, Reader::User { .. }) => {
                let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
                let feeding: Vec<_> =
                    group.iter().copied().filter(|id| paging.prefer.get(id).is_some()).collect();
                if feeding.len() < read_quorum(group.len()) {
                    return self.give_up(*paging, Refusal::StaleView);
                }
                (paging.scan(), Whom::Exactly(feeding))
            }
            Step::Scan if paging.prefer == Marks::default() => (paging.scan(), Whom::Any),
            Step::Scan => (paging.scan(), Whom::Prefer(Box::new(paging.prefer.clone()))),
        };
        let deadline = match (&whom, paging.reader) {
            _ if matches!(question, Question::Locate(_)) => self.now.instant + LOCATE_PATIENCE,
            // Under strain the keepers are only slow, and giving up would waste what they did.
            (Whom::Exactly(_), _) if self.is_strained() => Instant::MAX,
            (Whom::Exactly(_), _) | (_, Reader::User { partial: true, .. }) => {
                self.now.instant + PARTIAL_PATIENCE
            }
            _ => Instant::MAX,
        };
        // The errand names the keeper that sends the records once it has chosen whom to ask.
        let digests = paging.digests && matches!(question, Question::Scan { .. });
        let only = digests.then(|| ShortId::from(&self.id));
        let read = Read {
            origin: self.id,
            topic: paging.topic.id(),
            question,
            max_bytes: paging.budget as u32,
            only,
        };
        let deadline = deadline.min(paging.deadline);
        self.start(Errand::new(
            Purpose::History(paging),
            Work::Read(Box::new(read)),
            whom,
            deadline,
        ));
    }

    pub(crate) fn on_findings(
        &mut self,
        mut paging: Box<Paging>,
        findings: Vec<(NodeId, Finding)>,
        result: Result<(), Refusal>,
    ) {
        let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
        let has_page = findings.iter().any(|(_, finding)| matches!(finding.found, Found::Page(_)));
        let step = match (paging.waiting.take(), result) {
            (Some(waiting), _) if !waiting.fetching => paging.take_located(*waiting, &findings),
            (Some(waiting), Ok(())) => paging.take_fetched(*waiting, &findings),
            (None, Ok(())) => paging.take_scanned(group, &findings),
            // One of the keepers that listed late messages has failed: start over with others.
            (Some(_), Err(_)) if self.now.instant < paging.deadline => Step::Scan,
            (None, Err(_))
                if has_page && matches!(paging.reader, Reader::User { partial: true, .. }) =>
            {
                paging.complete = false;
                paging.take_scanned(group, &findings)
            }
            (_, Err(reason)) => return self.give_up(*paging, reason),
        };
        self.take_step(paging, step);
    }

    /// What earlier rounds found is still a correct page, though a short one.
    fn give_up(&mut self, paging: Paging, reason: Refusal) {
        let reader = paging.reader;
        self.answer(
            reader,
            if paging.messages.is_empty() { Err(reason) } else { Ok(paging.into_page(true)) },
        );
    }

    pub(crate) fn answer(&mut self, reader: Reader, page: Result<Page, Refusal>) {
        match reader {
            Reader::Sweep { call, sweep, large } => self.on_swept(call, sweep, large, page),
            Reader::Stretch { wide, place } => self.on_stretch(wide, place, page),
            Reader::User { call, .. } => {
                *if page.is_ok() {
                    &mut self.counters.pages_answered
                } else {
                    &mut self.counters.pages_refused
                } += 1;
                self.reply(call, Reply::Page(page));
            }
        }
    }
}

impl Paging {
    /// Whether no work has gone into it yet.
    pub fn is_new(&self) -> bool {
        self.rounds == 1
    }

    pub fn call(&self) -> Option<Call> {
        if let Reader::User { call, .. } = self.reader { Some(call) } else { None }
    }

    fn is_stretch(&self) -> bool {
        matches!(self.reader, Reader::Stretch { .. })
    }

    fn may_widen(&self) -> bool {
        self.wide && self.direction == Direction::Newer && self.scanned
    }

    fn room(&self) -> usize {
        self.limit - self.messages.len()
    }

    fn scan(&self) -> Question {
        let marks = (self.direction == Direction::Newer).then(|| self.at.marks.clone());
        let (as_of, late) = if self.is_stretch() { (marks, None) } else { (None, marks) };
        Question::Scan {
            from: self.at.through,
            direction: self.direction,
            limit: if self.backlog { 0 } else { self.room() as u16 },
            late,
            as_of,
        }
    }

    fn take_scanned(&mut self, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Step {
        let Some(merged) =
            merge(findings, self.topic.id(), self.at.through, self.direction, self.room())
        else {
            self.digests = false;
            return Step::Scan;
        };
        if self.direction == Direction::Older {
            if self.newest.is_none() {
                self.at.marks =
                    findings.iter().map(|(keeper, finding)| (*keeper, finding.position)).collect();
                self.newest = merged.records.first().map(|record| record.key());
            }
            return self.take_records(merged);
        }
        if self.is_stretch() {
            return self.take_records(merged);
        }
        self.scanned = false;
        let merged = Merged { more: merged.more || self.backlog, ..merged };
        let late = Late::new(&self.at, group, findings);
        let mut keys = late.unsettled();
        if !keys.is_empty() && !self.messages.is_empty() {
            // Late messages would break this page's order, so they open the next one.
            return Step::Finish { more: true };
        }
        if keys.is_empty() || (keys.len() <= FEW_LATE && self.at.marks.are_among(&late.keepers())) {
            return self.fetch_late(late, merged, keys);
        }
        keys.truncate(Read::most_keys(self.budget));
        let step = Step::Locate(keys.clone(), late.keepers());
        self.waiting = Some(Box::new(Waiting { late, merged, keys, fetching: false }));
        step
    }

    fn take_located(&mut self, waiting: Waiting, findings: &[(NodeId, Finding)]) -> Step {
        let Waiting { mut late, merged, mut keys, .. } = waiting;
        late.locate(findings);
        keys.retain(|key| !late.is_settled(key));
        self.fetch_late(late, merged, keys)
    }

    fn fetch_late(&mut self, late: Late, merged: Merged, mut keys: Vec<Key>) -> Step {
        if keys.is_empty() {
            return self.after_late(&late, merged);
        }
        keys.truncate(self.room().max(FEW_LATE));
        let step = Step::Fetch(keys.clone(), late.keepers());
        self.waiting = Some(Box::new(Waiting { late, merged, keys, fetching: true }));
        step
    }

    fn take_fetched(&mut self, waiting: Waiting, findings: &[(NodeId, Finding)]) -> Step {
        let Waiting { mut late, merged, keys, .. } = waiting;
        for record in late.sift(&keys, findings, self.room()) {
            late.settle(record.key());
            self.at.marks = late.marks();
            self.add(&record);
        }
        self.after_late(&late, merged)
    }

    /// Goes on to the scan's own records, if nothing late is left.
    fn after_late(&mut self, late: &Late, merged: Merged) -> Step {
        (self.at.marks, self.backlog) = (late.marks(), !late.is_done());
        self.digests &= !self.backlog;
        match (self.backlog, self.messages.is_empty()) {
            (false, _) => self.take_records(merged),
            (true, true) if self.rounds < MAX_ROUNDS / 4 => self.scan_more(),
            (true, _) => Step::Finish { more: true },
        }
    }

    fn take_records(&mut self, Merged { records, more }: Merged) -> Step {
        self.scanned = true;
        for record in &records {
            if self.room() == 0 {
                return Step::Finish { more: true };
            }
            self.at.through = record.key();
            self.add(record);
        }
        let full = self.room() == 0 || self.bytes >= MAX_PAGE_BYTES || self.rounds == MAX_ROUNDS;
        if more && !full { self.scan_more() } else { Step::Finish { more } }
    }

    fn scan_more(&mut self) -> Step {
        if matches!(self.reader, Reader::Sweep { large: false, .. } | Reader::Stretch { .. }) {
            return Step::Finish { more: true };
        }
        self.budget = MAX_ANSWER;
        Step::Scan
    }

    /// Adds a record to the page, unless it was sealed by somebody who lacks the topic's name.
    fn add(&mut self, record: &base::Record) {
        self.bytes += record.bytes().len();
        if let Some(message) = self.topic.open(record) {
            self.messages.push(message);
            self.cursors.extend((self.direction == Direction::Newer).then(|| self.at.clone()));
        }
    }

    fn into_page(self, more: bool) -> Page {
        let Self { mut messages, cursors, at, complete, .. } = self;
        let boundary = |through| Cursor { through, ..at.clone() };
        let (older, newer) = match self.direction {
            Direction::Older => {
                messages.reverse();
                let older = more.then(|| boundary(cursor::previous(at.through)));
                (older, boundary(self.newest.unwrap_or(Key::MIN)))
            }
            Direction::Newer => {
                let before =
                    messages.first().map_or(at.through, |first| cursor::previous(first.key));
                ((before != Key::MIN).then(|| boundary(before)), at)
            }
        };
        Page { messages, cursors, older, newer, more, complete }
    }
}
