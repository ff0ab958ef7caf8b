//! The parts of the frames that ask for history and answer with it.

use std::time::Duration;

use base::codec::extensible::{Rest, Unknown};
use base::{Key, NodeId, Record, Signature, Stamp, TopicId, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Direction, Expired};

use crate::wire::chapter::{Load, Pace};
use crate::wire::cursor::{Frontier, Marks, Reach};
use crate::wire::frame::{MAX_ANSWER, Print, ShortId};
use crate::wire::proof::digest;

/// The most messages that a read may say it has.
pub const MAX_CACHED: usize = 64;
/// What an answer must allow for each key that it lists, since finding one is work too.
const BYTES_A_KEY: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub origin: NodeId,
    pub topic: TopicId,
    pub question: Question,
    /// The most record bytes wanted from one keeper.
    pub max_bytes: u32,
    /// If set, this keeper sends the records. The others list keys, and send only what it may well lack.
    pub only: Option<ShortId>,
    /// Messages whose keys will do.
    pub have: Vec<Print>,
    /// The fields after those of release 0.4.0. The first is [`Self::listed_bytes`].
    #[serde(default)]
    pub rest: Rest,
}

impl Read {
    /// A scan's keys are listed until their records take this much, though fewer are sent. It must
    /// allow for that many keys.
    pub fn listed_bytes(&self) -> Option<usize> {
        let Question::Scan { limit, .. } = self.question else { return None };
        let (bytes, _) = codec::decode_prefix::<u32>(self.rest.bytes()).ok()?;
        (usize::from(limit) <= Self::most_keys(self.max_bytes as usize)).then_some(bytes as usize)
    }

    pub fn list_up_to(&mut self, bytes: usize) {
        self.rest = codec::decode(&codec::encode(&(bytes as u32))).expect("a number is short");
    }

    /// The most keys that may be listed with their arrivals, in an answer of `max_bytes`.
    pub fn most_keys(max_bytes: usize) -> usize {
        max_bytes.min(MAX_ANSWER) / BYTES_A_KEY
    }

    /// The `max_bytes` that allows for listing `count` keys.
    pub fn room_for_keys(count: usize) -> usize {
        count * BYTES_A_KEY
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a read is boxed as a whole")]
#[serde(remote = "Self")]
pub enum Question {
    /// Of a later release. A relay passes it on, and a keeper refuses it.
    Unknown(Unknown),
    /// A page beyond `from`.
    Scan {
        from: Key,
        direction: Direction,
        limit: u16,
        /// No keeper sends records, so the limit may be higher.
        bare: bool,
        /// Up to this place's key, only what arrived after its marks.
        late: Option<Frontier>,
        /// Nothing that arrived after these.
        as_of: Option<Marks>,
        /// It asks for [`Finding::expired`] too.
        with_note: bool,
    },
    /// Those of these messages that the keeper holds.
    Fetch(Vec<Key>),
    /// The same, with arrivals but no records.
    Locate(Vec<Key>),
    /// What the topic weighs on the keeper.
    Load,
}

base::extensible_enum!(Question);

/// A keeper's answer to a read, as relays see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// An encoded [`Finding`].
    pub body: Bytes,
    pub seal: Seal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Seal {
    /// The origin asked the keeper itself, so the link vouches for the body.
    Link,
    /// For a short body, which costs the least price whatever it holds. The origin checks it.
    Mac([u8; 16]),
    /// For a long body, which each hop checks before it owes.
    Signed { keeper: NodeId, signature: Signature },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// The answer covers every arrival up to this one, and no later one.
    pub position: Stamp,
    /// The keeper has been caught up for at least this many tenths of a second.
    pub ready_for: u8,
    /// It has caught up since it gave its mark for this lap, and so may hold other things by then.
    /// Every fetch says so, which keeps an origin of 0.4.0 from giving a stored message a second time.
    pub renewed: bool,
    /// It gave that mark at least this many seconds ago.
    pub lap_age: u8,
    /// The keeper has no room to catch up, so a quorum needs one more, or else the whole group.
    pub incomplete: bool,
    /// The fellows that it knows to hold nothing which three others do not: a bit for each, by rank.
    pub excused: u8,
    /// Those that will never answer again, in the same form.
    pub given_up: u8,
    /// The keeper has a pointer to a chapter of the topic.
    pub has_chapters: bool,
    /// For a fetch, and for a page that is read forwards.
    pub reach: Option<Reach>,
    /// If it was asked for: what covers every message of the topic that has expired here.
    pub expired: Option<Expired>,
    /// For a fetch: a fellow may have let expire what was sent before this, whatever this keeper still has.
    pub owed: Option<Stamp>,
    /// For a page that is read forwards: since when the topic has surely had five keepers.
    pub five_since: Option<Stamp>,
    /// For a topic's contents.
    pub pace: Option<Pace>,
    /// For a page that is read backwards: none of its messages, nor any that is yet to come, was
    /// published before this, by the arrival clock.
    pub earliest: Stamp,
    /// The page's late messages with their arrivals; or those that were located.
    pub late: Vec<(Key, Stamp)>,
    pub found: Found,
    /// A limit cut `found` short.
    pub more: bool,
    /// Further keys of the page.
    #[serde(default)]
    pub known: Option<Known>,
    /// The latest horizon that three keepers are known to have, if `position` lies beyond it.
    #[serde(default)]
    pub horizon: Option<Stamp>,
    /// With `expired`, but not from release 0.3.0.
    #[serde(default)]
    pub detail: Option<Box<ExpiryDetail>>,
    /// The reader's marks are from stores that were not the topic's group at that time.
    #[serde(default)]
    pub disowns_marks: bool,
    /// For those that were located by an [echo](store::is_echo): the last arrival that is none.
    #[serde(default)]
    pub unechoed: Vec<(Key, Stamp)>,
    /// Always set. A reader of release 0.5.0 heeds [retries' marks](store::retry_of) only then.
    #[serde(default)]
    pub marks_retries: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExpiryDetail {
    /// See [`Expired::others_arrived`].
    others_arrived: Stamp,
    /// See [`Finding::inherited`]. It has that time too.
    inherited: Option<(Expired, Stamp)>,
}

impl ExpiryDetail {
    pub fn new(all: Expired, inherited: Option<Expired>) -> Self {
        let inherited = inherited.map(|it| (it, it.others_arrived()));
        Self { others_arrived: all.others_arrived(), inherited }
    }
}

/// Stands for the keys of messages that the reader has, which would be most of a busy topic's answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Known {
    /// A bit for each place in [`Read::have`].
    places: u64,
    /// Of the keys in their order. A print is short enough for an author to give two messages the same.
    digest: [u8; 16],
}

const _: () = assert!(MAX_CACHED <= u64::BITS as usize);

impl Known {
    /// Takes those out of `keys` that the reader has, if that saves anything.
    pub fn take(keys: &mut Vec<Key>, have: &[Print]) -> Option<Self> {
        let place = |key: &Key| have.iter().position(|it| *it == Print::of(*key));
        let (mut places, mut known, mut rest) = (0, Vec::new(), Vec::new());
        for key in keys.iter() {
            let list = place(key).inspect(|at| places |= 1 << at).map_or(&mut rest, |_| &mut known);
            list.push(*key);
        }
        if known.len() < 2 {
            return None;
        }
        *keys = rest;
        known.sort_unstable();
        Some(Self { places, digest: digest(known.into_iter()) })
    }

    /// The keys, from those whose prints the reader sent in their order. `None` if the keeper meant others.
    pub fn keys(self, have: impl Iterator<Item = Key>) -> Option<Vec<Key>> {
        let named = (0..u64::BITS).zip(have).filter(|(at, _)| self.places >> at & 1 == 1);
        let keys: Vec<_> = named.map(|it| it.1).collect();
        (digest(keys.iter().copied()) == self.digest).then_some(keys)
    }
}

impl Finding {
    /// `expired`, as exactly as the keeper has told it.
    pub fn note(&self) -> Option<Expired> {
        let by = self.detail.as_ref().map_or(Stamp::MAX, |it| it.others_arrived);
        Some(self.expired?.with_others_arrived(by))
    }

    /// The part of that which was dated on other disks, so that this keeper's marks say nothing of it.
    pub fn inherited(&self) -> Option<Expired> {
        self.detail.as_ref()?.inherited.map(|(it, by)| it.with_others_arrived(by))
    }

    pub fn time_ready(&self) -> Duration {
        Duration::from_millis(100 * u64::from(self.ready_for))
    }
}

#[cfg(test)]
impl Finding {
    pub fn of(found: Found) -> Self {
        let (position, earliest, late) = Default::default();
        Self {
            position,
            ready_for: 0,
            renewed: false,
            lap_age: 0,
            incomplete: false,
            excused: 0,
            given_up: 0,
            has_chapters: false,
            reach: None,
            expired: None,
            owed: None,
            five_since: None,
            disowns_marks: false,
            pace: None,
            earliest,
            late,
            found,
            more: false,
            known: None,
            horizon: None,
            detail: None,
            unechoed: Vec::new(),
            marks_retries: true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// Some messages whole, and the keys of the rest that are not late.
    Page {
        records: Vec<Record>,
        keys: Vec<Key>,
    },
    /// Records with their arrivals.
    Fetched(Vec<(Record, Stamp)>),
    Load(Load),
}

#[cfg(test)]
mod tests {
    use base::MessageId;

    use super::*;

    #[test]
    fn a_message_is_not_taken_for_a_cached_one_with_the_same_print() {
        let [first, cached] = [1, 2].map(|it| Key { sent_at: Stamp(1), id: MessageId([it; 16]) });
        let mut twin = cached;
        twin.id.0[15] = 3;
        let have = [first, cached];
        for (mut page, restored) in [
            (vec![cached, first], Some(have.to_vec())),
            (vec![twin, first], None),
            (vec![twin, cached, first], None),
        ] {
            let known = Known::take(&mut page, &have.map(Print::of)).unwrap();
            assert_eq!((known.keys(have.into_iter()), page), (restored, Vec::new()));
        }
    }
}
