//! What is said about chapters: their terms, how full their keepers are, and a reader's place in them.

use std::time::Duration;

use base::{GROUP, Key, NodeId, Record, Stamp, TopicId, codec};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use store::Expired;

use crate::wire::cursor::{self, Cursor, CursorError, Reach};
use crate::wire::frame::Finding;

/// The most chapters that a cursor names.
pub const MAX_NAMED: usize = 256;
/// No writer uses a chapter that ends longer after its pointer was written, whatever the retention.
pub const LONGEST_LEASE: Duration = Duration::from_secs(365 * 24 * 3600);
/// An arrival counts as in time only by this much, since a proof's date is rounded down.
pub const MARGIN: Duration = Duration::from_secs(2);
/// The least [`grace`].
pub const GRACE: Duration = MARGIN.saturating_add(Duration::from_secs(2));
/// Keepers' clocks keep in time with each other by steps far smaller than this.
pub const SMALL_STEP: Duration = Duration::from_secs(1);
/// Joins the parts of a cursor's text.
pub const JOINT: char = '.';

/// A lease on another place of the ring, for some of a topic's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// It takes messages that are sent from this time, and before `until`.
    pub from: Stamp,
    pub until: Stamp,
    /// Its keepers take no publish that comes later, by the arrival clock.
    pub closes: Stamp,
    /// Chooses the place.
    pub salt: u32,
}

impl Terms {
    pub fn id(&self, topic: TopicId) -> TopicId {
        topic.chapter(&codec::encode(self))
    }

    pub fn covers(&self, sent_at: Stamp) -> bool {
        (self.from..self.until).contains(&sent_at)
    }

    /// The key just before its range.
    pub fn before(&self) -> Key {
        cursor::previous(Key::first_at(self.from))
    }

    /// The last key of its range.
    pub fn last(&self) -> Key {
        cursor::previous(Key::first_at(self.until))
    }
}

/// Whether a record is so young that any chapter whose range includes it is still open, if clocks are right.
pub fn is_prompt(record: &Record, wall: Stamp) -> bool {
    wall - record.sent_at() < GRACE - MARGIN
}

/// Knows some topics' chapters.
pub trait Leases {
    /// Those of the chapter that `record` is in.
    fn terms(&self, record: &Record) -> Option<Terms>;
}

/// The payload of a message in a topic's contents.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pointer {
    pub terms: Terms,
    /// Its author has seen every chapter close that was to by this time.
    pub closed: Stamp,
}

/// How long after a `range` its chapter closes. Some of that is for slow clocks.
pub fn grace(range: Duration) -> Duration {
    GRACE + range / 16
}

/// How much longer than a message a pointer is kept.
pub fn head_start(retention: Duration) -> Duration {
    (retention / 16).max((retention / 2).min(Duration::from_secs(60)))
}

/// How long after its pointer was written a chapter may end. The rest of the head start allows for
/// a slow clock, which at the usual retention may be as slow as any that keepers accept.
pub fn longest_lease(retention: Duration) -> Duration {
    (head_start(retention) * 2 / 5).min(LONGEST_LEASE)
}

/// No writer counts on a chapter for longer than this without word from the home.
pub fn longest_span(retention: Duration) -> Duration {
    span(longest_lease(retention)) + MARGIN
}

/// A chapter that ends so long after its pointer was written is open for less than this.
pub fn span(lease: Duration) -> Duration {
    2 * (lease + GRACE)
}

/// How a keeper's arrival clock has run. A writer that is cut off from it hears of no step, and goes
/// on using a chapter for as long as that had left.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// What it would show without the steps of the last [`longest_span`].
    pub unstepped: Stamp,
    /// It has not stepped for so long.
    pub calm: Duration,
}

/// What a topic or a chapter weighs on one keeper.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub bytes: u64,
    /// The bytes at which it should go on elsewhere.
    pub limit: u64,
    /// The share of the keeper's room that is free, in thousandths.
    pub free: u16,
}

/// What the keepers said of a topic, beside its messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signs {
    /// One of them has a pointer to a chapter.
    pub(crate) has_chapters: bool,
    /// The page has stopped waiting for a majority of them.
    pub(crate) is_early: bool,
    /// It says `expired` only since too few keepers have answered to show that nothing has.
    pub(crate) is_expiry_unsure: bool,
    /// That is since one keeper's word stands against another's.
    pub(crate) is_expiry_disputed: bool,
    /// The middle ones of their arrival clocks and, for a page that is read forwards, of their reaches.
    pub(crate) clock: Stamp,
    pub(crate) reach: Option<Reach>,
    /// What has expired, if all of them but one gave their notes in the last round.
    pub(crate) expired: Option<Expired>,
    /// For a topic's contents: each one's arrival clock, and how that has run.
    pub(crate) paces: [(Stamp, Pace); GROUP],
    /// The least [`Finding::earliest`] of all rounds.
    pub(crate) earliest: Option<Stamp>,
    /// For a page of one message that is read backwards: each keeper that has it has had it for so long.
    pub(crate) age: Option<Duration>,
}

impl Signs {
    pub(crate) fn note(&mut self, findings: &[(NodeId, Finding)]) {
        fn middle<T: Ord + Copy>(all: impl Iterator<Item = T>) -> Option<T> {
            let mut all: Vec<_> = all.collect();
            all.sort_unstable();
            all.get(all.len() / 2).copied()
        }
        let findings = findings.iter().map(|it| &it.1);
        self.has_chapters |= findings.clone().any(|it| it.has_chapters);
        self.clock = middle(findings.clone().map(|it| it.position)).unwrap_or_default();
        self.earliest = findings.clone().map(|it| it.earliest).chain(self.earliest).min();
        let ages = findings.clone().map(|it| it.position - it.earliest).filter(|it| !it.is_zero());
        self.age = ages.chain(self.age).min();
        let mut paces = findings.clone().filter_map(|it| Some((it.position, it.pace?)));
        self.paces = std::array::from_fn(|_| paces.next().unwrap_or_default());
        let reaches = findings.flat_map(|it| it.reach);
        let age = middle(reaches.clone().map(|it| it.age)).unwrap_or_default();
        let (sent, arrived) = (reaches.clone().map(|it| it.sent), reaches.map(|it| it.arrived));
        self.reach =
            middle(sent).zip(middle(arrived)).map(|(sent, arrived)| Reach { sent, arrived, age });
    }
}

/// A cursor's place in a topic's chapters. The cursor itself has its place at the home.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// Nothing beyond this has been given.
    pub through: Key,
    /// A chapter that closes by this time will never have an unread message up to `through`. The
    /// others have not been begun.
    pub settled: Stamp,
    /// The exceptions to that.
    pub named: Vec<Cursor>,
    /// A chapter that closes by this time has nothing unread at all. So a node that cannot be sure of
    /// the topic's contents need not name it.
    pub past: Stamp,
    /// Nothing lay beyond `through`.
    pub at_end: bool,
    /// What lies beyond this key was read without some part, and may lack that part's messages. It
    /// only says what can have expired, since a chapter is forgotten once it has.
    pub doubted: Option<Key>,
}

impl Cursor {
    /// The same place, with no lap under way in any part. So its next page has all that has come late.
    pub fn afresh(mut self) -> Self {
        self.bookmark.iter_mut().flat_map(|it| &mut it.named).for_each(|part| part.lap = None);
        Self { lap: None, ..self }
    }

    /// The same, but a lap that has passed `key` stands for the whole. Its next page then lists nothing up to there
    /// that the lap has given, though it may list much beyond that has been read.
    pub(crate) fn afresh_up_to(mut self, key: Key) -> Self {
        let narrow = |part: &mut Self| {
            if let Some(lap) =
                part.lap.take().filter(|it| it.through >= key && part.rewind.is_none())
            {
                (part.through, part.marks) = (lap.through, lap.marks);
                (part.at_end, part.lone) = (false, part.lone.emptied());
            }
        };
        self.bookmark.iter_mut().flat_map(|it| &mut it.named).for_each(narrow);
        narrow(&mut self);
        self
    }
}

impl Bookmark {
    /// A head, the place at `home`, and each named place.
    pub fn encode(&self, home: &Cursor) -> String {
        let ids: Vec<_> = self.named.iter().map(|it| it.topic).collect();
        let mut head = codec::encode(&(self.through, self.settled, self.at_end, ids));
        head.extend(codec::encode(&self.past));
        head.extend(self.doubted.iter().flat_map(codec::encode));
        head.extend(cursor::check(home.topic.contents(), &head));
        let mut text = URL_SAFE_NO_PAD.encode(head);
        for place in [home].into_iter().chain(&self.named) {
            text.push(JOINT);
            text.push_str(&place.encode_place());
        }
        text
    }

    pub fn decode(text: &str, topic: TopicId) -> Result<Cursor, CursorError> {
        let mut parts = text.split(JOINT);
        let mut part = || parts.next().ok_or(CursorError);
        let head = URL_SAFE_NO_PAD.decode(part()?).map_err(|_| CursorError)?;
        let (head, sum) = head.split_last_chunk().ok_or(CursorError)?;
        let ((through, settled, at_end, ids), rest): ((_, _, _, Vec<TopicId>), _) =
            codec::decode_prefix(head).map_err(|_| CursorError)?;
        // Earlier releases ended it there.
        let past = if rest.is_empty() { Ok((Stamp(0), rest)) } else { codec::decode_prefix(rest) };
        let (past, rest) = past.map_err(|_| CursorError)?;
        let doubted = (!rest.is_empty()).then(|| codec::decode(rest));
        let doubted = doubted.transpose().map_err(|_| CursorError)?;
        if *sum != cursor::check(topic.contents(), head) || ids.len() > MAX_NAMED {
            return Err(CursorError);
        }
        let home = Cursor::decode(part()?, topic)?;
        let named = ids.into_iter().map(|id| Cursor::decode(part()?, id));
        let named = named.collect::<Result<_, _>>()?;
        let bookmark = Self { through, settled, past, named, at_end, doubted };
        if part().is_ok() {
            return Err(CursorError);
        }
        Ok(Cursor { bookmark: Some(Box::new(bookmark)), ..home })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{MAX_BEHIND, RETENTION};

    #[test]
    fn a_cursor_with_chapters_round_trips_for_its_own_topic_only_and_whole() {
        let (topic, through) = (TopicId([1; 16]), Key::first_at(Stamp(5)));
        let named = [b"1", b"2"].map(|it| Cursor::at(topic.chapter(it), Key::MAX)).into();
        let (settled, past, doubted) = (Stamp(7), Stamp(6), Some(Key::first_at(Stamp(4))));
        let bookmark = Bookmark { through, settled, past, named, at_end: true, doubted };
        let cursor = Cursor { bookmark: Some(Box::new(bookmark)), ..Cursor::at(topic, through) };
        let text = cursor.encode();
        assert_eq!(Cursor::decode(&text, topic), Ok(cursor));
        assert_eq!(Cursor::decode(&text, TopicId([3; 16])), Err(CursorError));
        assert_eq!(Cursor::decode(&format!("{text}."), topic), Err(CursorError));
        for at in 0..text.len() {
            assert_eq!(Cursor::decode(&text[..at], topic), Err(CursorError));
            assert_eq!(Cursor::decode(&text[at + 1..], topic), Err(CursorError));
        }
    }

    #[test]
    fn a_cursor_whose_head_ends_with_its_names_is_read() {
        let (topic, through) = (TopicId([1; 16]), Key::first_at(Stamp(5)));
        let mut head = codec::encode(&(through, Stamp(7), true, Vec::<TopicId>::new()));
        head.extend(cursor::check(topic.contents(), &head));
        let text = [URL_SAFE_NO_PAD.encode(head), Cursor::at(topic, through).encode()].join(".");
        let read = Cursor::decode(&text, topic).unwrap().bookmark.unwrap();
        assert_eq!((read.settled, read.past), (Stamp(7), Stamp(0)));
    }

    #[test]
    fn a_pointer_outlives_the_last_message_of_the_slowest_clock() {
        assert!(longest_lease(RETENTION) + MAX_BEHIND < head_start(RETENTION));
    }
}
