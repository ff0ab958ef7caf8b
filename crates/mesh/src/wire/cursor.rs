//! Cursors: a boundary in history's order, and how far each keeper's arrivals had been read.
//!
//! A message lies behind a [`Frontier`] if its key is at most `through` and it arrived at some keeper
//! by that keeper's mark. One with such a key that arrives afterwards is *late*, and still to be read.
//!
//! One keeper's word that the reader has had a message is not enough. It takes two, or the cursor's
//! own [`Digest`].
//!
//! Reading forwards goes in *laps*. A lap takes new marks, and goes through history from its start,
//! leaving out what lies behind the cursor. Once it passes the cursor's key, it takes its place.
//!
//! A read of too few keepers moves a cursor on, but [counts for nothing](Cursor::doubted).

mod ahead;
mod marks;

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Key, MessageId, NodeId, Stamp, TopicId, codec};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use store::Expired;

use super::chapter::{Bookmark, JOINT};
use super::digest::Digest;
use super::reading::Finding;
pub(crate) use ahead::{Ahead, Passed};
pub(crate) use marks::Panel;
pub use marks::{Marks, Name};

/// A cursor that has not been read forwards has no floor, lap or runs, and its text leaves those out.
const PLAIN: u8 = 1;
const FULL: u8 = 2;
/// The rest are added to either of those. A key to go back to comes first, after any digest.
const WITH_REWIND: u8 = 8;
const AT_END: u8 = 16;
/// A digest comes before the rest.
const WITH_DIGEST: u8 = 64;
/// A time comes after those two.
const WITH_UNREAD_SINCE: u8 = 128;
const CHECK_LEN: usize = 6;
const SECOND: u64 = 1_000_000;

/// How far before a cursor's marks a keeper without one is read.
pub(crate) const LOOK_BACK: Duration = Duration::from_secs(13);

/// A stream that has waited so long for one page says that it is held up.
pub const HELD_UP: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) topic: TopicId,
    pub(crate) through: Key,
    pub(crate) marks: Marks,
    /// A lap that has yet to reach `through`. Without it, the reader only gets repeats.
    pub(crate) lap: Option<Box<Frontier>>,
    /// Nothing lay beyond `through` when the marks were taken, so all that is unread came later.
    pub(crate) at_end: bool,
    /// The messages behind it that only one of its keepers had by its mark.
    pub(crate) lone: Digest,
    /// Release 0.1.0 gave it with a message from one keeper, and had no digest to say so. This is in no text.
    pub(crate) has_lone_key: bool,
    pub(crate) rewind: Option<Box<Rewind>>,
    /// No message that it has yet to give arrived before this. It only says what cannot have expired.
    pub(crate) unread_since: Stamp,
    /// When it was last read from a network of three or four stores, until one of five has [vetted](Self::vet) it.
    pub(crate) among_few: Option<Stamp>,
    /// For a topic with chapters. The other fields, but for `unread_since`, are then about its home alone.
    pub(crate) bookmark: Option<Box<Bookmark>>,
    /// Only from and for the part that keeps senders' order.
    pub(crate) ahead: Option<Box<Ahead>>,
}

/// What lies beyond `key` was read from too few keepers. Enough of them start again from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rewind {
    pub key: Key,
    /// They found nothing before it, so enough of them start from the very first message. The key
    /// then only says what can have expired.
    pub is_to_start: bool,
}

/// How far a keeper's history reaches back: by its messages' own times, and by their arrivals.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reach {
    /// Zero while the network is too young for anything to have expired.
    pub sent: Stamp,
    pub arrived: Stamp,
    /// How long ago that was. The arrival clock may have stepped since.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    pub(crate) through: Key,
    pub(crate) marks: Marks,
}

impl Frontier {
    /// Where a lap is that has yet to take its marks.
    pub(crate) fn start() -> Self {
        Self { through: Key::MIN, marks: Marks::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cursor is malformed or from another topic; pass one back exactly as it was given")]
pub struct CursorError;

impl Cursor {
    /// A place in history's order, for a reader that has no cursor. Nothing before it counts as late.
    pub fn at(topic: TopicId, through: Key) -> Self {
        Self::new(topic, through, Marks::at(Stamp::MAX))
    }

    pub(crate) fn new(topic: TopicId, through: Key, marks: Marks) -> Self {
        let (lap, at_end, lone, rewind, unread_since) = Default::default();
        Self {
            topic,
            through,
            marks,
            lap,
            at_end,
            lone,
            has_lone_key: false,
            rewind,
            unread_since,
            among_few: None,
            bookmark: None,
            ahead: None,
        }
    }

    /// Whether a message that this cursor has yet to give would be old enough to have expired.
    pub(crate) fn is_beyond(&self, reach: Reach) -> bool {
        let covered = Some(self.marks.covered()).filter(|it| *it > Stamp(1));
        let read_to = covered.unwrap_or(self.marks.newest());
        let may_lack_late = read_to > Stamp(0) && read_to < reach.arrived;
        let may_lack_next =
            !self.at_end && self.through > Key::MIN && self.through.sent_at < reach.sent;
        reach.sent > Stamp(0)
            && self.unread_since < reach.arrived
            && (may_lack_late || may_lack_next)
    }

    /// Whether it would give none of the messages that a keeper has noted as `expired`.
    pub(crate) fn has_passed(&self, expired: Expired) -> bool {
        let key = match self.rewind.as_deref() {
            Some(Rewind { is_to_start: true, .. }) => Key::MIN,
            Some(rewind) => rewind.key,
            None if self.at_end => Key::MAX,
            None => self.through,
        };
        Expired::through(self.marks.covered() - LOOK_BACK, key).covers(expired)
    }

    /// When its reader last lacked nothing, by the arrival clock. Zero if that is not known.
    pub(crate) fn caught_up(&self) -> Stamp {
        let covered = Some(self.marks.covered()).filter(|it| self.at_end && *it < Stamp::MAX);
        self.unread_since.max(covered.unwrap_or_default())
    }

    /// Where the lap that gave this cursor had got to.
    pub(crate) fn front(&self) -> (Key, &Marks) {
        self.lap.as_ref().map_or((self.through, &self.marks), |lap| (lap.through, &lap.marks))
    }

    /// The cursor once a lap with `marks` has got as far as `through`.
    pub(crate) fn lapped(&self, through: Key, marks: &Marks) -> Self {
        if through >= self.through {
            let (unread_since, among_few) = (self.caught_up(), self.among_few);
            return Self {
                unread_since,
                among_few,
                ..Self::new(self.topic, through, marks.clone())
            };
        }
        let lap =
            (through > Key::MIN).then(|| Box::new(Frontier { through, marks: marks.clone() }));
        Self {
            lap,
            marks: self.marks.clone(),
            rewind: self.rewind.clone(),
            bookmark: None,
            ahead: None,
            ..*self
        }
    }

    /// The same place, reached from `before` by a read that may have lacked messages. It covers no
    /// more than `before`, so the keepers that were not read will list whatever has come since. That
    /// is all that was unread if `before` was at the end. Otherwise it notes where to go back to.
    pub(crate) fn doubted(mut self, before: &Self, horizon: Stamp) -> Self {
        let lap = self.lap.iter_mut().map(|lap| &mut lap.marks);
        lap.chain([&mut self.marks]).for_each(|marks| match before.marks.covered() {
            Stamp::MAX if (1..COPIES).contains(&marks.len()) => marks.doubt_if_few(horizon),
            covered => marks.hold_at(covered),
        });
        let has_passed = !before.at_end && self.through > before.through;
        let back = Rewind { key: before.through, is_to_start: false };
        let rewind = before.rewind.clone().or_else(|| has_passed.then(|| back.into()));
        Self { at_end: before.at_end, rewind, ..self }
    }

    /// The cursor of a page that has found nothing up to `key`, from keepers whose arrival clock showed
    /// `clock`. At the very start of history, it could not tell what has expired since.
    pub(crate) fn past_nothing(self, key: Key, clock: Stamp, is_complete: bool) -> Self {
        let rewind = (!is_complete).then(|| Box::new(Rewind { key, is_to_start: true }));
        if key.sent_at < clock { Self { through: key, rewind, ..self } } else { self }
    }

    /// Takes a whole read of a group of so many `keepers`.
    ///
    /// Restored stores may take themselves for the whole network, and give marks that cover what the rest
    /// have acknowledged meanwhile. Once one of those says so, the reader starts again.
    pub(crate) fn vet(&mut self, keepers: usize, findings: &[(NodeId, Finding)]) {
        let findings = findings.iter().map(|it| &it.1);
        if keepers < GROUP {
            self.among_few = self.among_few.max(findings.map(|it| it.position).min());
        } else if let Some(then) = self.among_few.take()
            && findings.flat_map(|it| it.five_since).any(|since| then - since > LOOK_BACK)
        {
            self.start_again();
        }
    }

    /// Takes any read. The reader starts again if two keepers say that its marks are from stores which served apart.
    pub(crate) fn heed_disowning(&mut self, findings: &[(NodeId, Finding)]) {
        let is_of_a_group = self.marks.len() >= COPIES || self.among_few.is_some();
        if is_of_a_group && findings.iter().filter(|it| it.1.disowns_marks).count() >= 2 {
            self.start_again();
        }
    }

    fn start_again(&mut self) {
        self.rewind = Some(Box::new(Rewind { key: Key::MIN, is_to_start: false }));
    }

    /// The cursor as URL-safe text. Any node of the network accepts it.
    pub fn encode(&self) -> String {
        let mut text =
            self.bookmark.as_ref().map_or_else(|| self.encode_place(), |it| it.encode(self));
        text.extend(self.ahead.as_ref().filter(|it| it.can_be_found()).map(|it| it.encode()));
        text
    }

    pub(crate) fn encode_place(&self) -> String {
        let all = self.marks.each.iter().chain(self.lap.iter().flat_map(|lap| &lap.marks.each));
        let runs: Runs = all.map(|mark| mark.run).collect();
        let mut bytes = match (self.marks.floor, &self.lap, runs.iter().max()) {
            (None, None, Some(0)) => codec::encode(&(PLAIN, self.through, &self.marks.each)),
            _ => codec::encode(&(FULL, self.through, &self.marks, &self.lap, runs)),
        };
        bytes[0] += if self.at_end { AT_END } else { 0 };
        if self.unread_since > Stamp(0) {
            bytes[0] += WITH_UNREAD_SINCE;
            bytes.splice(1..1, self.unread_since.0.to_le_bytes());
        }
        if let Some(&Rewind { key, is_to_start }) = self.rewind.as_deref() {
            bytes[0] += WITH_REWIND;
            let key = key.sent_at.0.to_le_bytes().into_iter().chain(key.id.0);
            bytes.splice(1..1, key.chain([is_to_start.into()]));
        }
        if !self.lone.is_empty() {
            bytes[0] += WITH_DIGEST;
            bytes.splice(1..1, self.lone.to_bytes());
        }
        bytes.extend(self.among_few.iter().flat_map(|it| it.0.to_le_bytes()));
        bytes.extend(check(self.topic, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str, topic: TopicId) -> Result<Self, CursorError> {
        if let Some((behind, ahead)) = text.split_once(ahead::JOINT) {
            let ahead = Some(Ahead::decode(ahead, topic)?.into());
            return Ok(Self { ahead, ..Self::decode(behind, topic)? });
        } else if text.contains(JOINT) {
            return Bookmark::decode(text, topic);
        }
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| CursorError)?;
        let (body, sum) = bytes.split_last_chunk().ok_or(CursorError)?;
        let (form, rest) = body.split_first().ok_or(CursorError)?;
        let (lone, rest) = match form & WITH_DIGEST {
            0 => (Digest::default(), rest),
            _ => {
                rest.split_first_chunk().map(|it| (Digest::from(*it.0), it.1)).ok_or(CursorError)?
            }
        };
        let (rewind, rest) = match form & WITH_REWIND {
            0 => (None, rest),
            _ => {
                let (sent_at, rest) = rest.split_first_chunk().ok_or(CursorError)?;
                let (id, rest) = rest.split_first_chunk().ok_or(CursorError)?;
                let key = Key { sent_at: Stamp(u64::from_le_bytes(*sent_at)), id: MessageId(*id) };
                let (to_start, rest) = rest.split_first().ok_or(CursorError)?;
                (Some(Box::new(Rewind { key, is_to_start: *to_start != 0 })), rest)
            }
        };
        let (unread_since, rest) = match form & WITH_UNREAD_SINCE {
            0 => (Stamp(0), rest),
            _ => {
                let (time, rest) = rest.split_first_chunk().ok_or(CursorError)?;
                (Stamp(u64::from_le_bytes(*time)), rest)
            }
        };
        let parts = match form & (PLAIN | FULL) {
            _ if *sum != check(topic, body) => None,
            PLAIN => codec::decode_prefix(rest).ok().map(|((through, each), rest)| {
                let mut marks = Marks { each, floor: None };
                // Earlier releases did not.
                marks.doubt_if_lone();
                ((through, marks, None, Runs::new()), rest)
            }),
            FULL => codec::decode_prefix(rest).ok(),
            _ => None,
        };
        let ((through, marks, lap, runs), rest) = parts.ok_or(CursorError)?;
        let among_few = (!rest.is_empty()).then(|| rest.try_into().map(u64::from_le_bytes));
        let among_few = among_few.transpose().map_err(|_| CursorError)?.map(Stamp);
        let at_end = form & AT_END != 0;
        let mut cursor = Self {
            lap,
            at_end,
            lone,
            has_lone_key: *form == PLAIN && among_few.is_none() && marks.is_lone(),
            rewind,
            unread_since,
            among_few,
            ..Self::new(topic, through, marks)
        };
        let lap = cursor.lap.iter_mut().flat_map(|lap| &mut lap.marks.each);
        cursor.marks.each.iter_mut().chain(lap).zip(runs).for_each(|(mark, run)| mark.run = run);
        cursor.lap.iter_mut().for_each(|lap| lap.marks.renew());
        cursor.marks.renew();
        Ok(cursor)
    }
}

type Runs = ArrayVec<u8, { 2 * GROUP }>;

pub(crate) fn check(topic: TopicId, body: &[u8]) -> [u8; CHECK_LEN] {
    let hash = blake3::Hasher::new().update(&topic.0).update(body).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The key just before `key`.
pub(crate) fn previous(key: Key) -> Key {
    let (id, borrow) = u128::from_be_bytes(key.id.0).overflowing_sub(1);
    let sent_at = key.sent_at.0.checked_sub(borrow.into());
    sent_at.map_or(key, |at| Key { sent_at: Stamp(at), id: MessageId(id.to_be_bytes()) })
}

/// The key just after `key`.
pub(crate) fn next(key: Key) -> Key {
    let (id, carry) = u128::from_be_bytes(key.id.0).overflowing_add(1);
    let sent_at = key.sent_at.0.checked_add(carry.into());
    sent_at.map_or(key, |at| Key { sent_at: Stamp(at), id: MessageId(id.to_be_bytes()) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips_for_its_own_topic_only_and_unchanged() {
        let topic = TopicId([1; 16]);
        let marks = [2, 3].map(|it| (NodeId([it; 32]), Stamp(7))).into_iter().collect();
        let mut cursor = Cursor::new(topic, Key::first_at(Stamp(5)), marks);
        cursor.lone = Digest::from([9; 8]);
        cursor.unread_since = Stamp(6);
        cursor.rewind = Some(Box::new(Rewind { key: previous(cursor.through), is_to_start: true }));
        let text = cursor.encode();
        assert_eq!(Cursor::decode(&text, topic), Ok(cursor));
        assert_eq!(Cursor::decode(&text, TopicId([3; 16])), Err(CursorError));
        for at in 0..text.len() {
            assert_eq!(Cursor::decode(&text[..at], topic), Err(CursorError));
            assert_eq!(Cursor::decode(&text[at + 1..], topic), Err(CursorError));
        }
    }

    #[test]
    fn an_earlier_releases_cursor_from_one_keeper_covers_nothing() {
        let (topic, marks) = (TopicId([1; 16]), [(NodeId([2; 32]), Stamp(1 << 40))]);
        let text = Cursor::new(topic, Key::MAX, marks.into_iter().collect()).encode();
        assert_eq!(Cursor::decode(&text, topic).unwrap().marks.since(NodeId([3; 32])), Stamp(0));
    }

    #[test]
    fn only_the_first_releases_cursor_from_one_keeper_claims_its_key_without_a_digest() {
        let claims = |keepers: u8, at_end| {
            let marks = (1..=keepers).map(|it| (NodeId([it; 32]), Stamp(1 << 40))).collect();
            let cursor = Cursor { at_end, ..Cursor::new(TopicId([1; 16]), Key::MAX, marks) };
            Cursor::decode(&cursor.encode(), cursor.topic).unwrap().has_lone_key
        };
        assert_eq!([claims(1, false), claims(1, true), claims(2, false)], [true, false, false]);
    }

    #[test]
    fn a_cursor_from_a_clock_that_was_used_up_takes_new_arrivals_for_late() {
        let (topic, keeper) = (TopicId([1; 16]), NodeId([2; 32]));
        let marks = [(keeper, Stamp::MAX)].into_iter().collect();
        let cursor = Cursor::decode(&Cursor::new(topic, Key::MAX, marks).encode(), topic).unwrap();
        assert!(!cursor.marks.had(keeper, Key::MAX).covers(store::RENEWED));
        let unmarked = Cursor::at(topic, Key::MAX);
        assert_eq!(Cursor::decode(&unmarked.encode(), topic), Ok(unmarked));
    }

    #[test]
    fn a_lap_that_changes_keepers_claims_nothing_of_those_it_read_in_part() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|number| NodeId([number; 32]));
        let (start, later) = (Stamp(1 << 40), Stamp(1 << 41));
        let marks: Marks = [(a, start), (b, later), (c, later)].into_iter().collect();
        let before: Marks = [(a, Stamp(1 << 39))].into_iter().collect();
        let read = |marks: &Marks, keepers: [NodeId; 3]| -> Marks {
            keepers.map(|it| (it, marks.until(it))).into_iter().collect()
        };
        assert!(marks.are_met_by(&marks) && !marks.are_met_by(&read(&marks, [a, b, d])));
        let changed = marks.broken(&read(&marks, [a, b, d]), &before);
        assert!(changed.are_met_by(&read(&changed, [a, b, d])));
        let back = changed.broken(&read(&changed, [a, b, c]), &before);
        assert_eq!(
            [a, b, c, d].map(|it| back.since(it)),
            [start, later, before.since(c), before.since(d)]
        );
        assert_eq!(back.had(b, Key::MAX).backdated_by, before.covered());

        let cursor = Cursor::new(TopicId([1; 16]), Key::MAX, marks);
        let cursor = cursor.lapped(Key::first_at(start), &back);
        assert_eq!(Cursor::decode(&cursor.encode(), cursor.topic), Ok(cursor));
    }

    #[test]
    fn marks_vouch_for_a_keeper_only_as_far_back_as_it_was_read_without_a_gap() {
        let [a, b] = [1, 2].map(|number| NodeId([number; 32]));
        let at = |tenths: u64| Stamp((1 << 40) + tenths * SECOND / 10);
        let mut marks: Marks = [(a, at(0))].into_iter().collect();
        for lap in 1..=300 {
            let keepers = [a, b].into_iter().take(if (50..250).contains(&lap) { 1 } else { 2 });
            marks = keepers.map(|it| (it, at(3 * lap))).collect::<Marks>().following(&marks);
        }
        let text = Cursor::new(TopicId([1; 16]), Key::MIN, marks).encode();
        let marks = Cursor::decode(&text, TopicId([1; 16])).unwrap().marks;
        let read = |keeper| [0, 15, 616, 630, 900, 901].map(|it| marks.have_read(keeper, at(it)));
        assert_eq!(read(&a), [false, true, true, true, true, false]);
        assert_eq!(read(&b), [false, false, false, true, true, false]);
    }

    #[test]
    fn neighbouring_keys_carry_and_stop_at_the_ends() {
        let key = Key::first_at(Stamp(5));
        assert!(previous(key) < key && next(previous(key)) == key);
        assert_eq!((previous(Key::MIN), next(Key::MAX)), (Key::MIN, Key::MAX));
    }
}
