//! Reading history from a quorum of keepers, in as many rounds as one page takes.

mod rounds;

use std::time::Duration;

use base::{COPIES, Instant, Key, MAX_RECORD, Message, NodeId, Refusal, Topic};
use store::Direction;

use crate::api::{Call, DEADLINE, MAX_PAGE, MAX_WIDE_PAGE, Reply, Start};
use crate::client::cache::MAX_CACHED;
use crate::client::errand::{Errand, Purpose, Whom};
use crate::client::late::Late;
use crate::client::merge::Merged;
use crate::client::quorum::read_quorum;
use crate::client::wide::{Answer, Cut};
use crate::core::Core;
use crate::transfer::forward::blames_keeper;
use crate::wire::cursor::{self, Cursor, Marks, Place};
use crate::wire::frame::{Finding, Found, MAX_ANSWER, Print, Question, Read, ShortId, Work};

/// A first round reserves room for messages of this size. Later ones take the most allowed.
const USUAL_RECORD: usize = 768;
/// And for no more than this many, since neighbours count what is reserved against our limits.
const USUAL_PAGE: usize = 50;
const LEAST_BUDGET: usize = 8 << 10;
/// How long a read that may be partial waits for a quorum.
const PARTIAL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a page waits for a keeper that it could do without.
const BRIEF_PATIENCE: Duration = Duration::from_secs(1);
const MAX_ROUNDS: u32 = 64;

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
        stream: Option<Call>,
    },
}

impl Reader {
    /// The subscription that the page is for.
    pub fn stream(self) -> Option<Call> {
        match self {
            Self::User { .. } => None,
            Self::Sweep { call, .. } => Some(call),
            Self::Stretch { stream, .. } => stream,
        }
    }
}

pub struct Paging {
    reader: Reader,
    topic: Topic,
    direction: Direction,
    limit: usize,
    /// More than a page was asked for.
    wide: bool,
    deadline: Instant,
    /// What the reader has had.
    from: Cursor,
    /// The next round reads beyond `at.through`. The marks are those of the lap's first round.
    at: Place,
    /// This page began the lap, which has kept its keepers. So the lap's end is history's end.
    current: bool,
    /// The lap's keepers have failed a round.
    failed: bool,
    /// Keepers whose answers would have cut off the others', so that a round was read again.
    spoilers: Vec<NodeId>,
    /// For a stream: the keepers that feed it.
    feeding: Marks,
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
    rounds: u32,
    complete: bool,
    expired: bool,
    waiting: Option<Box<Waiting>>,
    /// The last round found mostly what the reader has had, so the next lists this many keys alone.
    listing: Option<usize>,
    /// Something has been passed over, so even an empty page is progress.
    skipped: bool,
    /// Going by the last round that found several messages.
    spacing: Option<Duration>,
}

/// What one round found.
struct Round {
    merged: Merged,
    /// How far it reaches, though some messages are taken out.
    through: Key,
    /// How many it had at first.
    found: usize,
}

/// A round that waits while the keepers are asked for something more.
enum Waiting {
    /// Whether the reader has had its late messages.
    Located(Round, Late),
    /// Records that were listed, but not sent.
    Missing(Round),
}

enum Step {
    Scan,
    Locate(Vec<Key>, Vec<NodeId>),
    Fetch(Vec<Key>, Vec<NodeId>),
    Finish { more: bool },
}

impl Core {
    /// Starts reading a page. A stream's is read from the keepers in `feeding`.
    pub(crate) fn read(
        &mut self,
        reader: Reader,
        topic: Topic,
        start: Start,
        limit: usize,
        feeding: Marks,
    ) {
        let paging = self.paging(reader, topic, start, limit, feeding);
        match self.admit_local(paging.topic.id()) {
            Ok(()) => self.take_step(paging, Step::Scan),
            Err(reason) => self.answer(reader, Err(reason)),
        }
    }

    /// Reads one round of a lap, from the keepers that `at` has marks for.
    pub(crate) fn read_stretch(
        &mut self,
        reader: Reader,
        topic: Topic,
        (from, at): (Cursor, Place),
        cut: Cut,
    ) {
        let mut paging =
            self.paging(reader, topic, Start::After(from), cut.limit, at.marks.clone());
        (paging.at, paging.current) = (at, true);
        (paging.budget, paging.listing) = (cut.budget, cut.listing);
        self.take_step(paging, Step::Scan);
    }

    fn paging(
        &mut self,
        reader: Reader,
        topic: Topic,
        start: Start,
        limit: usize,
        feeding: Marks,
    ) -> Box<Paging> {
        let (limit, wide) = (limit.clamp(1, MAX_PAGE), limit >= MAX_WIDE_PAGE);
        let latest = matches!(start, Start::Latest);
        let cached =
            if latest { self.cache.read(self.now.instant, topic.id()) } else { Vec::new() };
        let nothing = || Cursor::new(topic.id(), Key::MIN, Marks::default());
        let (direction, mut from, through) = match start {
            Start::Latest => (Direction::Older, nothing(), Key::MAX),
            Start::Before(cursor) => (Direction::Older, nothing(), cursor::next(cursor.through)),
            Start::After(cursor) => (Direction::Newer, cursor, Key::MIN),
        };
        let at = from.lap.take().map_or(Place { through, marks: Marks::default() }, |lap| *lap);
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
            from,
            at,
            current: false,
            failed: false,
            spoilers: Vec::new(),
            feeding,
            newest: None,
            messages: Vec::new(),
            cursors: Vec::new(),
            bytes: 0,
            budget: (LEAST_BUDGET + expected * USUAL_RECORD).min(MAX_ANSWER),
            thrifty: !partial,
            cached,
            latest,
            rounds: 0,
            complete: true,
            expired: false,
            waiting: None,
            listing: None,
            skipped: false,
            spacing: None,
        })
    }

    fn take_step(&mut self, mut paging: Box<Paging>, step: Step) {
        paging.rounds += 1;
        let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
        let quorum_of = |marks: &Marks| {
            let named: Vec<_> =
                group.iter().copied().filter(|id| marks.get(id).is_some()).collect();
            (named.len() >= read_quorum(group.len())).then_some(Whom::Exactly(named))
        };
        let (question, whom) = match step {
            Step::Finish { more: true } if let Some(cut) = paging.cut().filter(|_| paging.wide) => {
                let (reader, topic, current) =
                    (paging.reader, paging.topic.clone(), paging.current);
                return self.widen(reader, topic, paging.into_page(true), cut, current);
            }
            Step::Finish { more } => {
                let (topic, keep) = (paging.topic.id(), if paging.latest { MAX_CACHED } else { 0 });
                paging.messages.iter().take(keep).for_each(|it| self.cache.offer(topic, it));
                let (reader, cut) = (paging.reader, paging.cut());
                return self.answer(reader, Ok((paging.into_page(more), cut)));
            }
            _ if paging.rounds > MAX_ROUNDS => return self.give_up(*paging, Refusal::Overloaded),
            Step::Fetch(keys, keepers) => (Question::Fetch(keys), Whom::Exactly(keepers)),
            Step::Locate(keys, keepers) => (Question::Locate(keys), Whom::Exactly(keepers)),
            // A message that is not yet acknowledged may be on one feeding keeper alone, and later
            // gain only copies that feed nothing. So a sweep reads exactly those keepers.
            Step::Scan if !matches!(paging.reader, Reader::User { .. }) => {
                match quorum_of(&paging.feeding) {
                    Some(_) if !paging.spoilers.is_empty() => {
                        (paging.scan(), Whom::Prefer(Box::new(paging.feeding.clone())))
                    }
                    Some(feeding) => (paging.scan(), feeding),
                    None => return self.give_up(*paging, Refusal::StaleView),
                }
            }
            Step::Scan if paging.direction == Direction::Older => (paging.scan(), Whom::Any),
            Step::Scan => {
                let marks = if paging.is_in_lap() {
                    paging.at.marks.clone()
                } else {
                    self.to_keep(group, &paging.from.marks)
                };
                let kept = quorum_of(&marks).filter(|_| paging.keeps_keepers());
                (paging.scan(), kept.unwrap_or_else(|| Whom::Prefer(Box::new(marks))))
            }
        };
        let deadline = match (&whom, paging.reader) {
            _ if matches!(question, Question::Locate(_)) => self.now.instant + BRIEF_PATIENCE,
            // Under strain the keepers are only slow, and giving up would waste what they did.
            (Whom::Exactly(_), _) if self.is_strained() && !paging.keeps_keepers() => Instant::MAX,
            (Whom::Exactly(_), Reader::User { .. }) if paging.is_new() => {
                self.now.instant + BRIEF_PATIENCE
            }
            (Whom::Exactly(_), _) | (_, Reader::User { partial: true, .. }) => {
                self.now.instant + PARTIAL_PATIENCE
            }
            _ => Instant::MAX,
        };
        // The errand names the keeper that sends the records once it has chosen whom to ask.
        let thrifty = paging.thrifty && matches!(question, Question::Scan { bare: false, .. });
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

    /// Those of a cursor's keepers that a new lap should read again. Without the last spare, most
    /// laps read two homes, and either can tell what the reader has had.
    fn to_keep(&self, group: &[NodeId], marks: &Marks) -> Marks {
        let wanted = group.iter().take(group.len().saturating_sub(1).max(COPIES));
        let marked =
            wanted.filter(|id| !self.doubts(id)).filter_map(|id| Some((id, marks.get(id)?)));
        marked.take(read_quorum(group.len())).collect()
    }

    pub(crate) fn on_findings(
        &mut self,
        mut paging: Box<Paging>,
        findings: Vec<(NodeId, Finding)>,
        result: Result<(), Refusal>,
    ) {
        let bounds = paging.bounds();
        let merged = bounds.merge(findings.iter().filter(|_| paging.waiting.is_none()));
        match bounds.spoiler(&findings, &merged, |it| paging.is_credible(it)) {
            None => {}
            // Its next message may not have fitted.
            Some(_) if paging.budget < MAX_RECORD && paging.is_brief() => {}
            Some(_) if paging.budget < MAX_RECORD => {
                paging.budget = MAX_ANSWER;
                return self.take_step(paging, Step::Scan);
            }
            Some(keeper) => {
                self.pace.doubt(self.now.instant, keeper);
                let barren = !merged.entries.iter().any(|it| paging.is_credible(it));
                // A stream must read the keepers that feed it, unless one has shown itself false.
                let free = barren || matches!(paging.reader, Reader::User { .. });
                if free && !paging.spoilers.contains(&keeper) {
                    paging.spoilers.push(keeper);
                    paging.failed = true;
                    return self.take_step(paging, Step::Scan);
                } else if barren && merged.entries.iter().all(|it| it.1.is_err()) {
                    return self.give_up(*paging, Refusal::Invalid);
                }
            }
        }
        let group = &self.gossip.directory().group(paging.topic.id().prefix()).keepers;
        let given = paging.reader.stream().and_then(|call| self.followers.given(call));
        let sound = |id: &NodeId| findings.iter().any(|it| it.0 == *id) || !self.doubts(id);
        let keepers = || group.iter().copied().partition(sound);
        let has_page =
            findings.iter().any(|(_, finding)| matches!(finding.found, Found::Page { .. }));
        let step = match (paging.waiting.take().map(|it| *it), result) {
            (Some(Waiting::Located(round, late)), _) => paging.take_located(round, late, &findings),
            (Some(Waiting::Missing(round)), _) => paging.take_missing(round, &findings),
            // The group has grown since the keepers were chosen.
            (None, Ok(())) if findings.len() < read_quorum(group.len()) => Step::Scan,
            (None, Ok(())) => paging.take_scanned(keepers(), &findings, merged, given),
            (None, Err(reason))
                if paging.keeps_keepers()
                    && blames_keeper(reason)
                    && self.now.instant < paging.deadline =>
            {
                paging.failed = true;
                Step::Scan
            }
            (None, Err(_))
                if has_page && matches!(paging.reader, Reader::User { partial: true, .. }) =>
            {
                paging.complete = false;
                paging.take_scanned(keepers(), &findings, merged, given)
            }
            (None, Err(reason)) => return self.give_up(*paging, reason),
        };
        self.take_step(paging, step);
    }

    /// What earlier rounds found is still a correct page, though a short one.
    fn give_up(&mut self, paging: Paging, reason: Refusal) {
        let (reader, fruitless) = (paging.reader, paging.messages.is_empty() && !paging.skipped);
        self.answer(
            reader,
            if fruitless { Err(reason) } else { Ok((paging.into_page(true), None)) },
        );
    }

    pub(crate) fn answer(&mut self, reader: Reader, page: Answer) {
        match reader {
            Reader::Sweep { call, sweep, large } => self.on_swept(call, sweep, large, page),
            Reader::Stretch { wide, place, .. } => self.on_stretch(wide, place, page),
            Reader::User { call, .. } => {
                *if page.is_ok() {
                    &mut self.counters.pages_answered
                } else {
                    &mut self.counters.pages_refused
                } += 1;
                self.reply(call, Reply::Page(page.map(|(page, _)| page).map(Box::new)));
            }
        }
    }
}
