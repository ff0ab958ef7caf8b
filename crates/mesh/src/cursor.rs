//! Cursors: a boundary in history's order, and how far each keeper's arrivals had been read.
//!
//! A message lies behind a cursor if its key is at most `through` and it arrived at some keeper by
//! that keeper's mark. One with such a key that arrives afterwards is *late*, and still to be read.

use std::cmp::Reverse;
use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Key, MessageId, NodeId, Stamp, TopicId, codec};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::arrival::ARRIVAL_SPREAD;

const FORMAT: u8 = 1;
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
        let mut bytes = codec::encode(&(FORMAT, self.through, &self.marks));
        bytes.extend(check(self.topic, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn decode(text: &str, topic: TopicId) -> Result<Self, CursorError> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| CursorError)?;
        let (body, sum) = bytes.split_last_chunk().ok_or(CursorError)?;
        match codec::decode(body) {
            Ok((FORMAT, through, marks)) if *sum == check(topic, body) => {
                Ok(Self { topic, through, marks })
            }
            _ => Err(CursorError),
        }
    }
}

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
pub struct Marks(ArrayVec<(Name, Stamp), GROUP>);

impl Marks {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get(&self, keeper: impl Into<Name>) -> Option<Stamp> {
        let keeper = keeper.into();
        self.0.iter().find(|(name, _)| *name == keeper).map(|&(_, mark)| mark)
    }

    /// Where to start reading `keeper`. Any three marks cover what was acknowledged before the
    /// oldest of them, so no keeper need be read from much earlier than that.
    pub(crate) fn since(&self, keeper: impl Into<Name>) -> Stamp {
        let mut marks: ArrayVec<_, GROUP> = self.0.iter().map(|&(_, mark)| Reverse(mark)).collect();
        marks.sort_unstable();
        let covered = marks.iter().take(COPIES).next_back().map_or(Stamp(0), |mark| mark.0);
        self.get(keeper).unwrap_or_default().max(covered - LOOK_BACK)
    }

    /// Where to start reading all the keepers that `other` names.
    pub(crate) fn least_since(&self, other: &Self) -> Stamp {
        other.0.iter().map(|&(name, _)| self.since(name)).min().unwrap_or_default()
    }

    pub(crate) fn same_keepers(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.0.iter().all(|it| other.get(it.0).is_some())
    }

    pub(crate) fn are_among(&self, keepers: &[NodeId]) -> bool {
        self.0.iter().all(|(name, _)| keepers.iter().any(|keeper| Name::from(keeper) == *name))
    }

    /// Raises each mark to the same keeper's in `other`.
    pub(crate) fn raise(&mut self, other: &Self) {
        for (name, mark) in &mut self.0 {
            *mark =
                other.0.iter().filter(|it| it.0 == *name).fold(*mark, |mark, it| mark.max(it.1));
        }
    }

    pub(crate) fn oldest(&self) -> Stamp {
        self.0.iter().map(|&(_, mark)| mark).min().unwrap_or_default()
    }

    pub(crate) fn newest(&self) -> Stamp {
        self.0.iter().map(|&(_, mark)| mark).max().unwrap_or_default()
    }

    /// Makes room at the cost of a keeper that has left `group`. Otherwise a reader that works
    /// through late messages would keep losing its place at the present ones.
    pub(crate) fn set_within(&mut self, group: &[NodeId], keeper: &NodeId, mark: Stamp) {
        let former = |(name, _): &(_, Stamp)| group.iter().all(|id| Name::from(id) != *name);
        if self.0.is_full()
            && self.get(keeper).is_none()
            && let Some(at) = self.0.iter().position(former)
        {
            self.0.remove(at);
        }
        self.set(keeper, mark);
    }

    pub(crate) fn set(&mut self, keeper: impl Into<Name>, mark: Stamp) {
        let name = keeper.into();
        if let Some(entry) = self.0.iter_mut().find(|entry| entry.0 == name) {
            entry.1 = mark;
            return;
        }
        if self.0.is_full() {
            let oldest = self.oldest();
            self.0.retain(|entry| entry.1 != oldest);
        }
        self.0.push((name, mark));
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
        group.iter().for_each(|id| marks.set_within(&group, id, Stamp(50)));
        assert!(group.iter().all(|id| marks.since(id) == Stamp(50)));
    }

    #[test]
    fn neighbouring_keys_carry_and_stop_at_the_ends() {
        let key = Key::first_at(Stamp(5));
        assert!(previous(key) < key && next(previous(key)) == key);
        assert_eq!((previous(Key::MIN), next(Key::MAX)), (Key::MIN, Key::MAX));
    }
}
