//! A keeper's answer to a read, from its log.

use std::time::Duration;

use base::{COPIES, Identity, Key, Map, NodeId, Record, Refusal, Span, Stamp, TopicId, codec};
use replica::Access;
use store::{Answer, Direction, Entry, Expired, Query, Scan, Stored, is_echo};

use super::Duty;
use crate::transfer::is_within_limits;
use crate::wire::arrival::published_since;
use crate::wire::chapter::{Load, Pace};
use crate::wire::cursor::Reach;
use crate::wire::frame::{
    ExpiryDetail, Finding, Found, MAX_ANSWER, Print, Question, Read, Reading, ShortId,
};
use crate::wire::proof::SHORT_BODY;
use crate::wire::reading::Known;

/// A message that reached a home this lately may not have reached the one that sends the page, as
/// when that was asked a lost packet earlier. See journal/a-page-in-one-round.md.
const FRESH: Duration = Duration::from_millis(80);
/// What a spare has taken, some home has missed. It gets its copy within about this time.
const FRESH_ON_A_SPARE: Duration = Duration::from_secs(3);

/// Where a keeper's log stands when a read comes.
#[derive(Clone, Copy)]
pub struct Position {
    /// Every arrival up to this one is on disk.
    pub mark: Stamp,
    pub clock: Stamp,
    pub horizon: Stamp,
    /// It has been caught up for this long.
    pub ready_for: Duration,
    pub reach: Reach,
    pub owed: Stamp,
    pub five_since: Option<Stamp>,
    pub disowns_marks: bool,
    /// For a topic's contents.
    pub pace: Option<Pace>,
    /// Marks up to this one may have been given from another disk, by a twin.
    pub foreign: Stamp,
    pub excused: u8,
    pub given_up: u8,
    pub has_chapters: bool,
    /// Otherwise it may have left to others a message that it once acknowledged.
    pub holds_all: bool,
    /// If it was asked for.
    pub load: Option<Load>,
}

/// A read whose query is with the disk.
pub struct Answering {
    pub duty: Duty,
    /// The origin asked us itself.
    first_hand: bool,
    fetch: bool,
    /// The records that the reader has.
    have: Vec<Print>,
    finding: Finding,
    /// Messages up to this key are late.
    passed: Option<Key>,
    /// Earlier arrivals are left out, lest the reader take them for ones that it has read.
    hidden: Stamp,
    /// The topic's place, while the log has yet to be asked what has expired there.
    unnoted: Option<Span>,
    /// See [`Position::foreign`].
    foreign: Stamp,
    /// While the log lists the page's keys, and some of their records are yet to be asked for.
    supplement: Option<Supplement>,
    /// Those records are what the log is asked for.
    is_supplementing: bool,
    /// Lists the page's keys beyond the records that fit, should those be too few.
    further: Option<Box<Scan>>,
    /// Those records, while the log lists the keys.
    fitting: Vec<Record>,
    locating: Option<Locating>,
}

/// What the log is asked about the messages that a reader wants dated.
#[derive(Clone, Copy)]
enum Locating {
    Latest(TopicId),
    Unechoed,
}

/// The records that go with a list of keys, unless the reader has them. They spare it a second round.
struct Supplement {
    topic: TopicId,
    /// Those that arrived from this time on,
    since: Stamp,
    /// while the answer is no longer than this.
    max_body: usize,
}

impl Supplement {
    fn of(me: NodeId, duty: &Duty, read: &Read, clock: Stamp) -> Option<Self> {
        let Question::Scan { direction: Direction::Older, bare: false, limit, .. } = read.question
        else {
            return None;
        };
        let (since, max_body) = if read.only? == ShortId::from(&me) {
            // Otherwise it is quicker to read them all at once.
            let fitting = (read.max_bytes as usize).min(MAX_ANSWER);
            let max_body = read.listed_bytes().map_or(usize::MAX, |_| fitting);
            (2 * read.have.len() > limit.into()).then_some((Stamp(0), max_body))?
        } else {
            let is_home = usize::from(duty.leg.slot) < COPIES;
            (clock - if is_home { FRESH } else { FRESH_ON_A_SPARE }, SHORT_BODY)
        };
        Some(Self { topic: read.topic, since, max_body })
    }
}

/// The arrival that the reader has seen some keeper reach.
pub fn reached(me: NodeId, read: &Read) -> Stamp {
    match &read.question {
        Question::Scan { as_of: Some(marks), .. } => marks.until(me),
        Question::Scan { late: Some(late), .. } => late.marks.newest(),
        _ => Stamp(0),
    }
}

fn query_for(me: NodeId, read: &Read, until: Stamp, foreign: Stamp) -> Result<Query, Refusal> {
    let (topic, max_bytes) = (read.topic, (read.max_bytes as usize).min(MAX_ANSWER));
    match &read.question {
        Question::Fetch(keys) => {
            let entries = keys.iter().map(|&key| Entry { topic, key }).collect();
            Ok(Query::Fetch { entries, max_bytes })
        }
        Question::Locate(keys) => Ok(Query::Locate { topic, keys: keys.clone() }),
        Question::Load => Ok(Query::Locate { topic, keys: Vec::new() }),
        &Question::Scan { from, direction, limit, bare, ref late, .. } => {
            let had = late.as_ref().map(|it| {
                let mut marks = it.marks.clone();
                if marks.get(me).is_some_and(|mark| mark < foreign) {
                    marks.forget(me);
                }
                marks.had(me, it.through)
            });
            let (limit, max_bytes) = (limit.into(), if bare { usize::MAX } else { max_bytes });
            let scan = Scan { topic, from, direction, until, had, limit, max_bytes };
            let sends = !bare && read.only.is_none_or(|only| only == ShortId::from(&me));
            Ok(if sends { Query::Page(scan) } else { Query::Keys(scan) })
        }
        _ => Err(Refusal::Invalid),
    }
}

fn listing(read: &Read, scan: Scan) -> Scan {
    Scan { max_bytes: scan.max_bytes.max(read.listed_bytes().unwrap_or(0)), ..scan }
}

impl Answering {
    pub fn begin(
        me: NodeId,
        duty: Duty,
        read: &Read,
        first_hand: bool,
        at: Position,
    ) -> Result<(Self, Query), Refusal> {
        if !is_within_limits(read) {
            return Err(Refusal::Invalid);
        }
        let (until, passed, onward) = match &read.question {
            Question::Scan { late, as_of, direction, .. } => (
                as_of.as_ref().map_or(at.mark, |marks| marks.until(me).min(at.mark)),
                late.as_ref().map(|late| late.through),
                *direction == Direction::Newer,
            ),
            Question::Unknown(_) => return Err(Refusal::Invalid),
            Question::Locate(_) => (at.mark, Some(Key::MAX), false),
            Question::Fetch(_) | Question::Load => (at.mark, None, false),
        };
        let fetch = matches!(read.question, Question::Fetch(_));
        let is_back = matches!(read.question, Question::Scan { .. }) && !onward;
        let finding = Finding {
            position: until,
            ready_for: u8::try_from(at.ready_for.as_millis() / 100).unwrap_or(u8::MAX),
            incomplete: duty.access == Access::Incomplete || (fetch && !at.holds_all),
            excused: at.excused,
            given_up: at.given_up,
            has_chapters: at.has_chapters,
            renewed: fetch || until < at.mark.min(at.clock - at.ready_for),
            lap_age: u8::try_from((at.clock - until).as_secs()).unwrap_or(u8::MAX),
            reach: (onward || fetch || read.topic.is_chapter()).then_some(at.reach),
            expired: None,
            owed: fetch.then_some(at.owed),
            five_since: at.five_since.filter(|_| onward),
            disowns_marks: at.disowns_marks,
            pace: at.pace,
            earliest: if is_back { until } else { Stamp(0) },
            late: Vec::new(),
            found: at
                .load
                .map_or(Found::Page { records: Vec::new(), keys: Vec::new() }, Found::Load),
            more: false,
            known: None,
            horizon: Some(at.horizon).filter(|it| *it < until),
            detail: None,
            unechoed: Vec::new(),
            marks_retries: true,
        };
        let supplement = Supplement::of(me, &duty, read, at.clock);
        let query = match query_for(me, read, until, at.foreign)? {
            Query::Page(scan) if supplement.is_some() => Query::Keys(listing(read, scan)),
            Query::Keys(scan) => Query::Keys(listing(read, scan)),
            query => query,
        };
        let further = match &query {
            Query::Page(scan) if read.listed_bytes().is_some() => {
                Some(listing(read, scan.clone()).into())
            }
            _ => None,
        };
        let locating =
            matches!(read.question, Question::Locate(_)).then_some(Locating::Latest(read.topic));
        let hidden = if locating.is_some() { at.foreign } else { Stamp(0) };
        let have = read.have.clone();
        let place = Span { first: read.topic.prefix(), last: read.topic.prefix() };
        let unnoted =
            matches!(read.question, Question::Scan { with_note: true, .. }).then_some(place);
        Ok((
            Self {
                duty,
                first_hand,
                fetch,
                have,
                finding,
                passed,
                hidden,
                unnoted,
                foreign: at.foreign,
                supplement,
                is_supplementing: false,
                further,
                fitting: Vec::new(),
                locating,
            },
            query,
        ))
    }

    /// Returns the next query, if it needs one. The note comes last, to cover all that the page lacks.
    pub fn take(&mut self, answer: Answer) -> Option<Query> {
        if let (Some(scan), Answer::Records { records, more: true }) =
            (self.further.take(), &answer)
            && records.len() < scan.limit
        {
            let lacking =
                records.iter().filter(|it| !self.have.contains(&Print::of(it.record.key())));
            self.fitting = lacking.map(|it| it.record.clone()).collect();
            return Some(Query::Keys(*scan));
        }
        let supplement = self.supplement.take().map(|it| (self.lacking(&it, &answer), it));
        if !matches!(self.finding.found, Found::Load(_)) {
            self.add(answer);
        }
        if let Some((entries, it)) = supplement.filter(|it| !it.0.is_empty()) {
            self.is_supplementing = true;
            let max_bytes = it.max_body.saturating_sub(codec::encoded_len(&self.finding));
            return Some(Query::Fetch { entries, max_bytes });
        }
        if let Some(Locating::Latest(topic)) = self.locating {
            self.locating = Some(Locating::Unechoed);
            let echoed = self.finding.late.iter().filter(|it| is_echo(it.1));
            let keys: Vec<_> = echoed.map(|it| it.0).collect();
            return (!keys.is_empty()).then_some(Query::Unechoed { topic, keys });
        }
        self.unnoted.take().map(Query::Expired)
    }

    /// Takes what covers `all` that has expired, and the part of it that is not from the log.
    pub fn inherit(&mut self, all: Expired, inherited: Expired) {
        let inherited = (all.arrived >= self.foreign).then_some(inherited);
        self.finding.detail = Some(ExpiryDetail::new(all, inherited).into());
    }

    fn lacking(
        &self,
        &Supplement { topic, since, .. }: &Supplement,
        answer: &Answer,
    ) -> Vec<Entry> {
        let Answer::Arrivals { arrivals, .. } = answer else { return Vec::new() };
        let is_lacking =
            |it: &&(Key, Stamp)| it.1 >= since && !self.have.contains(&Print::of(it.0));
        arrivals.iter().filter(is_lacking).map(|&(key, _)| Entry { topic, key }).collect()
    }

    pub fn finish(&self, me: &Identity) -> Reading {
        let signer = (!self.first_hand).then_some(me);
        Reading::new(codec::encode(&self.finding), self.duty.leg.lock, &self.duty.key, signer)
    }

    fn add(&mut self, answer: Answer) {
        let (mut records, mut keys, mut late) = (Vec::new(), Vec::new(), Vec::new());
        let mut list = |key, arrived, sent: bool| {
            self.finding.earliest = self.finding.earliest.min(published_since(arrived));
            match Some(key) <= self.passed {
                true => late.push((key, arrived)),
                false => keys.extend((!sent).then_some(key)),
            }
        };
        self.finding.more = match answer {
            Answer::Records { records, more } if self.fetch => {
                let fetched = records.into_iter().map(|it| (it.record, it.arrived)).collect();
                (self.finding.found, self.finding.more) = (Found::Fetched(fetched), more);
                return;
            }
            Answer::Records { records: found, .. } if self.is_supplementing => {
                if let Found::Page { records, keys } = &mut self.finding.found {
                    records.extend(found.into_iter().map(|it| it.record));
                    keys.retain(|key| records.iter().all(|it| it.key() != *key));
                }
                return;
            }
            Answer::Records { records: found, more } => {
                for Stored { record, arrived, .. } in found {
                    let sent = !self.have.contains(&Print::of(record.key()));
                    list(record.key(), arrived, sent);
                    records.extend(sent.then_some(record));
                }
                more
            }
            Answer::Arrivals { mut arrivals, .. }
                if matches!(self.locating, Some(Locating::Unechoed)) =>
            {
                arrivals.retain(|it| it.1 >= self.hidden);
                return self.finding.unechoed = arrivals;
            }
            Answer::Arrivals { arrivals, more } => {
                let fitting = std::mem::take(&mut self.fitting).into_iter();
                let mut fitting: Map<_, _> = fitting.map(|it| (it.key(), it)).collect();
                for (key, arrived) in arrivals.into_iter().filter(|it| it.1 >= self.hidden) {
                    let record = fitting.swap_remove(&key);
                    list(key, arrived, record.is_some());
                    records.extend(record);
                }
                more
            }
            Answer::Expired(outline) => return self.finding.expired = Some(outline.total()),
            Answer::Buckets(_) | Answer::Entries { .. } | Answer::Appended { .. } => {
                unreachable!("only the replica asks for these")
            }
        };
        self.finding.known = Known::take(&mut keys, &self.have);
        (self.finding.found, self.finding.late) = (Found::Page { records, keys }, late);
    }
}
