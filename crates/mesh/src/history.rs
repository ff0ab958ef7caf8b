//! Reading history from a quorum of keepers, in as many rounds as one page takes.

use std::time::Duration;

use base::{Instant, Key, Message, NodeId, Record, Refusal, Topic};
use store::Direction;

use crate::api::{Call, DEADLINE, MAX_PAGE, MAX_WIDE_PAGE, Page, Reply, Start};
use crate::cache::MAX_CACHED;
use crate::core::Core;
use crate::cursor::{self, Cursor, Marks};
use crate::errand::{Errand, Purpose, Whom};
use crate::frame::{Finding, Found, MAX_ANSWER, Print, Question, Read, ShortId, Work};
use crate::late::{Late, copies_in};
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
    /// Only one keeper is to send records, and none that are in `cached`.
    thrifty: bool,
    /// In key order.
    cached: Vec<Message>,
    /// It is the latest page, which the cache may keep.
    latest: bool,
    /// The last scan was thrifty, and these keepers listed keys without their records.
    thrifty_scan: bool,
    listed: Vec<(NodeId, Vec<Key>)>,
    rounds: u32,
    complete: bool,
    waiting: Option<Box<Waiting>>,
    /// More is late than one round lists, so the next asks for no page.
    backlog: bool,
    /// Nothing is late as of `at.marks`, which are the last scan's.
    scanned: bool,
}

/// A scan that waits while the keepers are asked for something more.
enum Waiting {
    /// The arrivals of its late messages.
    Located(Candidates),
    /// Their records.
    Late(Candidates),
    /// Records that were listed, but that the keeper who sent the page lacks.
    Missing(Merged),
}

struct Candidates {
    late: Late,
    merged: Merged,
    keys: Vec<Key>,
}

pub fn trial() -> u8 {
    static T: std::sync::LazyLock<u8> = std::sync::LazyLock::new(|| {
        std::env::var("TRIAL_CACHE").map_or(2, |it| it.parse().unwrap())
    });
    *T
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
        &mut self,
        reader: Reader,
        topic: Topic,
        start: Start,
        limit: usize,
        prefer: Marks,
    ) -> Box<Paging> {
        let (limit, wide) = (limit.clamp(1, MAX_PAGE), limit >= MAX_WIDE_PAGE);
        let latest = matches!(start, Start::Latest);
        let cached = if latest && trial() > 0 {
            self.cache.read(self.now.instant, topic.id())
        } else {
            Vec::new()
        };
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
            // A keeper that sends no records lists few late messages.
            thrifty: !partial && !wide,
            cached,
            latest,
            thrifty_scan: false,
            listed: Vec::new(),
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
            Step::Finish { more } => {
                let (topic, keep) = (paging.topic.id(), if paging.latest { MAX_CACHED } else { 0 });
                paging.messages.iter().take(keep).for_each(|it| self.cache.offer(topic, it));
                return self.answer(paging.reader, Ok(paging.into_page(more)));
            }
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
        let thrifty = paging.thrifty && matches!(question, Question::Scan { .. });
        let only = thrifty.then(|| ShortId::from(&self.id));
        let have = paging.cached.iter().filter(|_| thrifty).map(|it| Print::of(it.key)).collect();
        let read = Read {
            origin: self.id,
            topic: paging.topic.id(),
            question,
            max_bytes: paging.budget as u32,
            only,
            have,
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
        let has_page =
            findings.iter().any(|(_, finding)| matches!(finding.found, Found::Page { .. }));
        let step = match (paging.waiting.take().map(|it| *it), result) {
            (Some(Waiting::Located(it)), _) => paging.take_located(it, &findings),
            (Some(Waiting::Late(it)), Ok(())) => paging.take_fetched(it, &findings),
            (Some(Waiting::Missing(merged)), _) => paging.take_missing(merged, &findings),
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
            self.thrifty = false;
            return Step::Scan;
        };
        self.thrifty_scan = self.thrifty;
        self.listed = findings
            .iter()
            .filter_map(|(keeper, finding)| match &finding.found {
                Found::Page { keys, .. } if !keys.is_empty() => Some((*keeper, keys.clone())),
                _ => None,
            })
            .collect();
        if self.direction == Direction::Older {
            if self.messages.is_empty() && self.bytes == 0 {
                self.at.marks =
                    findings.iter().map(|(keeper, finding)| (*keeper, finding.position)).collect();
                self.newest = merged.entries.first().map(|entry| entry.0);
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
        self.waiting = Some(Box::new(Waiting::Located(Candidates { late, merged, keys })));
        step
    }

    fn take_located(&mut self, waiting: Candidates, findings: &[(NodeId, Finding)]) -> Step {
        let Candidates { mut late, merged, mut keys } = waiting;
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
        self.waiting = Some(Box::new(Waiting::Late(Candidates { late, merged, keys })));
        step
    }

    fn take_fetched(&mut self, waiting: Candidates, findings: &[(NodeId, Finding)]) -> Step {
        let Candidates { mut late, merged, keys } = waiting;
        for record in late.sift(&keys, findings, self.room()) {
            late.settle(record.key());
            self.at.marks = late.marks();
            self.add(record.key(), Some(&record));
        }
        self.after_late(&late, merged)
    }

    /// Goes on to the scan's own records, if nothing late is left.
    fn after_late(&mut self, late: &Late, merged: Merged) -> Step {
        (self.at.marks, self.backlog) = (late.marks(), !late.is_done());
        self.thrifty &= !self.backlog;
        match (self.backlog, self.messages.is_empty()) {
            (false, _) => self.take_records(merged),
            (true, true) if self.rounds < MAX_ROUNDS / 4 => self.scan_more(),
            (true, _) => Step::Finish { more: true },
        }
    }

    fn cached(&self, key: Key) -> Option<&Message> {
        Some(&self.cached[self.cached.binary_search_by_key(&key, |it| it.key).ok()?])
    }

    fn missing(&self, merged: &Merged) -> Vec<Key> {
        let lacking =
            |(key, record): &&(Key, Option<_>)| record.is_none() && self.cached(*key).is_none();
        merged.entries.iter().filter(lacking).map(|entry| entry.0).collect()
    }

    /// Adds a scan's messages to the page, once it has all their records.
    fn take_records(&mut self, merged: Merged) -> Step {
        let missing = self.missing(&merged);
        // Where every keeper was to send records, a bare key is a lie.
        if missing.is_empty() || !self.thrifty_scan {
            return self.take_whole(merged);
        }
        let lists = |(_, keys): &&(NodeId, Vec<Key>)| missing.iter().all(|key| keys.contains(key));
        let keepers = match self.listed.iter().find(lists) {
            Some((keeper, _)) => vec![*keeper],
            None => self.listed.iter().map(|it| it.0).collect(),
        };
        self.waiting = Some(Box::new(Waiting::Missing(merged)));
        Step::Fetch(missing, keepers)
    }

    fn take_missing(&mut self, mut merged: Merged, findings: &[(NodeId, Finding)]) -> Step {
        let fetched = findings.iter().flat_map(|(_, finding)| copies_in(finding));
        for (record, _) in fetched {
            if let Some(entry) = merged.entries.iter_mut().find(|entry| entry.0 == record.key()) {
                entry.1 = Some(record.clone());
            }
        }
        if self.missing(&merged).is_empty() {
            return self.take_whole(merged);
        }
        self.thrifty = false;
        Step::Scan
    }

    fn take_whole(&mut self, Merged { entries, more }: Merged) -> Step {
        self.scanned = true;
        for (key, record) in &entries {
            if self.room() == 0 {
                return Step::Finish { more: true };
            }
            self.at.through = *key;
            self.add(*key, record.as_ref());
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
    fn add(&mut self, key: Key, record: Option<&Record>) {
        let message = self.cached(key).cloned().or_else(|| self.topic.open(record?));
        self.bytes += record.map_or(0, |record| record.bytes().len());
        if let Some(message) = message {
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
