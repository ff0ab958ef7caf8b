//! Reading history from a quorum of keepers, in as many rounds as one page takes.

use std::time::Duration;

use base::{Instant, Key, Message, NodeId, Refusal, Topic};
use store::Direction;

use crate::api::{Call, DEADLINE, MAX_PAGE, Page, Reply, Start};
use crate::core::Core;
use crate::cursor::{self, Cursor, Marks};
use crate::errand::{Errand, Purpose, Whom};
use crate::frame::{Finding, Found, MAX_ANSWER, Question, Read, ShortId, Work};
use crate::late::{Late, correct_for_skew};
use crate::merge::{Merged, merge};
use crate::quorum::read_quorum;

/// A page stops growing at this many record bytes.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A first round reserves room for messages of this size. Later ones take the most allowed.
const USUAL_RECORD: usize = 768;
const LEAST_BUDGET: usize = 8 << 10;
/// How long a read that may be partial waits for a quorum.
const PARTIAL_PATIENCE: Duration = Duration::from_secs(2);
const MAX_ROUNDS: u32 = 64;

/// Who waits for a page.
#[derive(Clone, Copy)]
pub enum Reader {
    User {
        call: Call,
        partial: bool,
    },
    /// A subscription that is closing a gap, which is usually empty.
    Sweep {
        call: Call,
        sweep: u64,
    },
}

pub struct Paging {
    reader: Reader,
    topic: Topic,
    direction: Direction,
    limit: usize,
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
    waiting: Option<(Late, Vec<Key>, Merged)>,
}

enum Step {
    Scan,
    Fetch(Vec<Key>, Vec<NodeId>),
    Finish { more: bool },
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
        let limit = limit.clamp(1, MAX_PAGE);
        let back = |through| Cursor { topic: topic.id(), through, marks: Marks::default() };
        let (direction, at) = match start {
            Start::Latest => (Direction::Older, back(Key::MAX)),
            Start::Before(cursor) => (Direction::Older, back(cursor::next(cursor.through))),
            Start::After(cursor) => (Direction::Newer, cursor),
        };
        let (expected, partial) = match reader {
            Reader::User { partial, .. } => (limit, partial),
            Reader::Sweep { .. } => (0, false),
        };
        let paging = Paging {
            reader,
            topic,
            direction,
            limit,
            deadline: self.now.instant + DEADLINE,
            at,
            prefer,
            newest: None,
            messages: Vec::new(),
            cursors: Vec::new(),
            bytes: 0,
            budget: (LEAST_BUDGET + expected * USUAL_RECORD).min(MAX_ANSWER),
            digests: !partial,
            rounds: 0,
            complete: true,
            waiting: None,
        };
        match self.ledger.admit_local(self.now.instant) {
            Ok(()) => self.take_step(Box::new(paging), Step::Scan),
            Err(reason) => self.tell(reader, Err(reason)),
        }
    }

    fn take_step(&mut self, mut paging: Box<Paging>, step: Step) {
        paging.rounds += 1;
        let (question, max_bytes, whom) = match step {
            Step::Finish { more } => return self.answer(paging.reader, Ok(paging.into_page(more))),
            _ if paging.rounds > MAX_ROUNDS => return self.give_up(*paging, Refusal::Overloaded),
            Step::Fetch(keys, keepers) => {
                (Question::Fetch(keys), MAX_ANSWER, Whom::Exactly(keepers))
            }
            // A message that is not yet acknowledged may be on one feeding keeper alone, and later
            // gain only copies that feed nothing. So a sweep reads exactly those keepers.
            Step::Scan if matches!(paging.reader, Reader::Sweep { .. }) => {
                let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
                let feeding: Vec<_> =
                    group.iter().copied().filter(|id| paging.prefer.get(id).is_some()).collect();
                if feeding.len() < read_quorum(group.len()) {
                    return self.give_up(*paging, Refusal::StaleView);
                }
                (paging.scan(), paging.budget, Whom::Exactly(feeding))
            }
            Step::Scan if paging.prefer == Marks::default() => {
                (paging.scan(), paging.budget, Whom::Any)
            }
            Step::Scan => {
                (paging.scan(), paging.budget, Whom::Prefer(Box::new(paging.prefer.clone())))
            }
        };
        let deadline = match (&whom, paging.reader) {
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
            max_bytes: max_bytes as u32,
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
        let has_page = findings.iter().any(|(_, finding)| matches!(finding.found, Found::Page(_)));
        let step = match (paging.waiting.take(), result) {
            (Some((late, keys, merged)), Ok(())) => {
                paging.take_fetched(late, &keys, merged, &findings)
            }
            (None, Ok(())) => paging.take_scanned(&findings),
            // One of the keepers that listed late messages has failed: start over with others.
            (Some(_), Err(_)) if self.now.instant < paging.deadline => Step::Scan,
            (None, Err(_))
                if has_page && matches!(paging.reader, Reader::User { partial: true, .. }) =>
            {
                paging.complete = false;
                paging.take_scanned(&findings)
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

    fn answer(&mut self, reader: Reader, page: Result<Page, Refusal>) {
        self.ledger.finish_local();
        self.tell(reader, page);
    }

    fn tell(&mut self, reader: Reader, page: Result<Page, Refusal>) {
        match reader {
            Reader::Sweep { call, sweep } => self.on_swept(call, sweep, page),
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
    fn room(&self) -> usize {
        self.limit - self.messages.len()
    }

    fn scan(&self) -> Question {
        let late = (self.direction == Direction::Newer).then(|| self.at.marks.clone());
        Question::Scan {
            from: self.at.through,
            direction: self.direction,
            limit: self.room() as u16,
            late,
        }
    }

    fn take_scanned(&mut self, findings: &[(NodeId, Finding)]) -> Step {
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
        if correct_for_skew(&mut self.at.marks, findings) {
            return Step::Scan;
        }
        let late = Late::new(&self.at, findings);
        let keys = late.unsettled();
        if keys.is_empty() {
            return self.after_late(&late, merged);
        }
        if !self.messages.is_empty() {
            // Late messages would break this page's order, so they open the next one.
            return Step::Finish { more: true };
        }
        let step = Step::Fetch(keys.clone(), late.keepers());
        self.waiting = Some((late, keys, merged));
        step
    }

    fn take_fetched(
        &mut self,
        mut late: Late,
        keys: &[Key],
        merged: Merged,
        findings: &[(NodeId, Finding)],
    ) -> Step {
        for record in late.sift(&self.at.marks, keys, findings, self.room()) {
            late.settle(record.key());
            self.at.marks = late.marks();
            self.add(&record);
        }
        self.after_late(&late, merged)
    }

    /// Goes on to the scan's own records, if nothing late is left.
    fn after_late(&mut self, late: &Late, merged: Merged) -> Step {
        self.at.marks = late.marks();
        match (late.is_done(), self.messages.is_empty()) {
            (true, _) => self.take_records(merged),
            (false, true) if self.rounds < MAX_ROUNDS / 8 => Step::Scan,
            (false, _) => Step::Finish { more: true },
        }
    }

    fn take_records(&mut self, Merged { records, more }: Merged) -> Step {
        for record in &records {
            if self.room() == 0 {
                return Step::Finish { more: true };
            }
            self.at.through = record.key();
            self.add(record);
        }
        self.budget = MAX_ANSWER;
        let full = self.room() == 0 || self.bytes >= MAX_PAGE_BYTES || self.rounds == MAX_ROUNDS;
        if more && !full { Step::Scan } else { Step::Finish { more } }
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
