//! Cursors: a boundary in history's order, and how far each keeper's arrivals had been read.
//!
//! A message lies behind a cursor if its key is at most `through` and it arrived at some keeper by
//! that keeper's mark. One with such a key that arrives afterwards is *late*, and still to be read.

use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Key, MessageId, NodeId, Stamp, TopicId, codec};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use replica::Life;
use serde::{Deserialize, Serialize};

use crate::arrival::ARRIVAL_SPREAD;

/// A cursor's text leaves out lives and the floor, unless it is part of the way through late messages.
const PLAIN: u8 = 1;
const PARTWAY: u8 = 2;
const CHECK_LEN: usize = 6;

/// How far before a cursor's marks a keeper without one is read, with room for a step in the clock.
pub(crate) const LOOK_BACK: Duration = ARRIVAL_SPREAD.saturating_add(Duration::from_secs(5));

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) topic: TopicId,
    pub(crate) through: Key,
    pub(crate) marks: Marks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cursor is malformed or from another topic; pass one back exactly as it was given")]
pub struct CursorError;

impl Cursor {
    /// A place in history's order, for a reader that has no cursor. Nothing before it counts as late.
    pub fn at(topic: TopicId, through: Key) -> Self {
        Self { topic, through, marks: [(NodeId([0; 32]), Stamp::MAX)].into_iter().collect() }
    }

    /// The cursor as URL-safe text. Any node of the network accepts it.
    pub fn encode(&self) -> String {
        let plain: Plain = self.marks.each.iter().map(|mark| (mark.name, mark.at)).collect();
        let mut bytes = match self.marks.floor {
            None => codec::encode(&(PLAIN, self.through, plain)),
            Some(_) => codec::encode(&(PARTWAY, self.through, &self.marks)),
        };
        bytes.extend(check(self.topic, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str, topic: TopicId) -> Result<Self, CursorError> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| CursorError)?;
        let (body, sum) = bytes.split_last_chunk().ok_or(CursorError)?;
        let parts = match body {
            _ if *sum != check(topic, body) => None,
            [PLAIN, rest @ ..] => (codec::decode::<(Key, Plain)>(rest).ok())
                .map(|(through, marks)| (through, marks.into_iter().collect())),
            [PARTWAY, rest @ ..] => codec::decode(rest).ok(),
            _ => None,
        };
        parts.map(|(through, marks)| Self { topic, through, marks }).ok_or(CursorError)
    }
}

type Plain = ArrayVec<(Name, Stamp), GROUP>;

fn check(topic: TopicId, body: &[u8]) -> [u8; CHECK_LEN] {
    let hash = blake3::Hasher::new().update(&topic.0).update(body).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The start of a keeper's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name([u8; 4]);

impl From<&NodeId> for Name {
    fn from(keeper: &NodeId) -> Self {
        Self(*keeper.0.first_chunk().expect("an id has 32 bytes"))
    }
}

impl From<NodeId> for Name {
    fn from(keeper: NodeId) -> Self {
        Self::from(&keeper)
    }
}

/// For some keepers, the arrival up to which each has been read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    each: ArrayVec<Mark, GROUP>,
    /// While some are part of the way through late messages: what they covered before.
    floor: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    name: Name,
    at: Stamp,
    /// Unread copies lie just beyond it, and a disk that is refilled may date them differently.
    /// So it holds only in this life of the keeper.
    only_in: Option<Life>,
}

impl Marks {
    pub(crate) fn is_empty(&self) -> bool {
        self.each.is_empty()
    }

    fn find(&self, keeper: Name) -> Option<&Mark> {
        self.each.iter().find(|mark| mark.name == keeper)
    }

    pub(crate) fn get(&self, keeper: impl Into<Name>) -> Option<Stamp> {
        self.find(keeper.into()).map(|mark| mark.at)
    }

    /// Any three marks cover what was acknowledged before the oldest of them.
    fn covered(&self) -> Stamp {
        let mut marks: ArrayVec<_, GROUP> = self.each.iter().map(|it| Reverse(it.at)).collect();
        marks.sort_unstable();
        let covered = marks.iter().take(COPIES).next_back().map_or(Stamp(0), |mark| mark.0);
        self.floor.map_or(covered, |floor| Stamp(floor.get()))
    }

    /// Where to start reading `keeper`, whichever life it is in.
    pub(crate) fn since(&self, keeper: impl Into<Name>) -> Stamp {
        self.since_in(keeper, None)
    }

    /// Its own mark, but never much earlier than what the marks cover.
    pub(crate) fn since_in(&self, keeper: impl Into<Name>, life: Option<Life>) -> Stamp {
        let own = self.find(keeper.into()).filter(|it| it.only_in.is_none() || it.only_in == life);
        own.map_or(Stamp(0), |mark| mark.at).max(self.covered() - LOOK_BACK)
    }

    /// Where to start reading all the keepers that `other` names.
    pub(crate) fn least_since(&self, other: &Self) -> Stamp {
        other.each.iter().map(|mark| self.since(mark.name)).min().unwrap_or_default()
    }

    pub(crate) fn same_keepers(&self, other: &Self) -> bool {
        self.each.len() == other.each.len()
            && self.each.iter().all(|mark| other.find(mark.name).is_some())
    }

    pub(crate) fn are_among(&self, keepers: &[NodeId]) -> bool {
        self.each.iter().all(|mark| keepers.iter().any(|keeper| Name::from(keeper) == mark.name))
    }

    /// Raises each mark to the same keeper's in `other`.
    pub(crate) fn raise(&mut self, other: &Self) {
        for mark in &mut self.each {
            mark.at = mark.at.max(other.get(mark.name).unwrap_or_default());
        }
    }

    pub(crate) fn oldest(&self) -> Stamp {
        self.each.iter().map(|mark| mark.at).min().unwrap_or_default()
    }

    pub(crate) fn newest(&self) -> Stamp {
        self.each.iter().map(|mark| mark.at).max().unwrap_or_default()
    }

    /// Keeps the place of a reader that is part of the way through late messages. It makes room at
    /// the cost of a keeper that has left `group`, so as not to lose the present ones' places.
    pub(crate) fn set_partway(&mut self, group: &[NodeId], keeper: &NodeId, life: Life, at: Stamp) {
        self.floor = NonZeroU64::new(self.covered().0.max(1));
        let former = |mark: &Mark| group.iter().all(|id| Name::from(id) != mark.name);
        if self.each.is_full()
            && self.get(keeper).is_none()
            && let Some(at) = self.each.iter().position(former)
        {
            self.each.remove(at);
        }
        self.put(Mark { name: keeper.into(), at, only_in: Some(life) });
    }

    pub(crate) fn set(&mut self, keeper: impl Into<Name>, at: Stamp) {
        self.put(Mark { name: keeper.into(), at, only_in: None });
    }

    fn put(&mut self, mark: Mark) {
        if let Some(old) = self.each.iter_mut().find(|old| old.name == mark.name) {
            *old = mark;
            return;
        }
        if self.each.is_full() {
            let oldest = self.oldest();
            self.each.retain(|old| old.at != oldest);
        }
        self.each.push(mark);
    }
}

impl<K: Into<Name>> FromIterator<(K, Stamp)> for Marks {
    fn from_iter<I: IntoIterator<Item = (K, Stamp)>>(marks: I) -> Self {
        let mut all = Self::default();
        marks.into_iter().for_each(|(keeper, mark)| all.set(keeper, mark));
        all
    }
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
        let marks = [(NodeId([2; 32]), Stamp(7))].into_iter().collect();
        let cursor = Cursor { topic, through: Key::first_at(Stamp(5)), marks };
        let text = cursor.encode();
        assert_eq!(Cursor::decode(&text, topic), Ok(cursor));
        assert_eq!(Cursor::decode(&text, TopicId([3; 16])), Err(CursorError));
        for at in 0..text.len() {
            assert_eq!(Cursor::decode(&text[..at], topic), Err(CursorError));
            assert_eq!(Cursor::decode(&text[at + 1..], topic), Err(CursorError));
        }
    }

    #[test]
    fn marks_of_a_former_group_do_not_crowd_out_those_of_the_present_one() {
        let keeper = |number: usize| NodeId([number as u8; 32]);
        let mut marks: Marks = (0..COPIES).map(|old| (keeper(old), Stamp(100))).collect();
        let group: Vec<_> = (COPIES..COPIES + GROUP).map(keeper).collect();
        group.iter().for_each(|id| marks.set_partway(&group, id, Life::MIN, Stamp(50)));
        assert!(group.iter().all(|id| marks.since_in(id, Some(Life::MIN)) == Stamp(50)));
        let cursor = Cursor { topic: TopicId([1; 16]), through: Key::MIN, marks };
        assert_eq!(Cursor::decode(&cursor.encode(), cursor.topic), Ok(cursor));
    }

    #[test]
    fn neighbouring_keys_carry_and_stop_at_the_ends() {
        let key = Key::first_at(Stamp(5));
        assert!(previous(key) < key && next(previous(key)) == key);
        assert_eq!((previous(Key::MIN), next(Key::MAX)), (Key::MIN, Key::MAX));
    }
}
