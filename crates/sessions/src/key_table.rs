//! Remembers for each idempotency key the stamp that its message was sealed with.
//!
//! 5,000 keys a second are three million in the window, so an entry is 34 bytes, and entries are
//! forgotten a whole generation at a time.

use std::time::Duration;

use arrayvec::ArrayVec;
use base::{COPIES, Instant, NodeId, Now, Set, Stamp, TopicId};
use foldhash::HashMap;

use super::clock::{RETRY_WINDOW, distance, has_stepped, reckon};

/// Exactly fills a hash table of 2^18 slots.
const GENERATION_KEYS: usize = (1 << 18) / 8 * 7;
/// A generation takes stamps up to this far either side of its first, so whichever a client chooses.
const GENERATION_REACH: Duration = Duration::from_secs(660);
/// In place of a store's index, until the message is acknowledged. The second index then counts
/// the tries that a keeper may have taken.
const UNKNOWN: u16 = u16::MAX;

/// A hash of user, topic and key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyId(pub [u8; 8]);

impl KeyId {
    pub fn new(user: &str, topic: TopicId, key: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&topic.0).update(&[user.len() as u8]).update(user.as_bytes()).update(key);
        Self(prefix(hasher.finalize()))
    }

    pub fn salt(self) -> u32 {
        u64::from_le_bytes(self.0) as u32
    }
}

/// Tells whether a retry carries the same payload. A match is acknowledged with no store asked, so it
/// must be too long for anybody to find two payloads with one.
pub type Digest = [u8; 16];

pub fn digest(bytes: &[u8]) -> Digest {
    prefix(blake3::hash(bytes))
}

fn prefix<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Known {
    pub sent_at: Stamp,
    pub digest: Digest,
    /// `None` until the message is acknowledged.
    pub copies: Option<ArrayVec<NodeId, COPIES>>,
    /// A try may have left this node.
    pub has_left: bool,
}

#[derive(Default)]
pub struct KeyTable {
    /// Oldest first.
    generations: Vec<Generation>,
    /// The stores that entries name by index.
    stores: Set<NodeId>,
}

struct Generation {
    /// Its entries age on the clock that stamped them, whatever that is set to later.
    opened: Now,
    base: Stamp,
    newest: Stamp,
    entries: HashMap<KeyId, Entry>,
}

struct Entry {
    /// Microseconds after the generation's base, as bytes so that the entry needs no padding.
    offset: [u8; 4],
    digest: Digest,
    copies: [u16; COPIES],
}

impl Entry {
    fn sent_at(&self, base: Stamp) -> Stamp {
        Stamp(base.0 + u64::from(u32::from_ne_bytes(self.offset)))
    }
}

const _: () = assert!(size_of::<(KeyId, Entry)>() == 34);

impl KeyTable {
    pub fn count(&self) -> usize {
        self.generations.iter().map(|generation| generation.entries.len()).sum()
    }

    pub fn get(&self, key: KeyId, now: Now) -> Option<Known> {
        let mut newest_first = self.generations.iter().rev();
        let (generation, entry) = newest_first.find_map(|g| Some((g, g.entries.get(&key)?)))?;
        let sent_at = entry.sent_at(generation.base);
        let age = reckon(generation.opened, now.instant) - sent_at;
        // A new stamp makes a new message, so the old must be wrong, and must be stored nowhere.
        let has_left = entry.copies[..2] != [UNKNOWN, 0];
        let is_void = !has_left && distance(sent_at, now.wall) > mesh::MAX_AHEAD;
        let store = |&index: &u16| self.stores.get_index(index.into()).copied();
        let copies = entry.copies.iter().map(store).collect();
        (age <= RETRY_WINDOW && !is_void).then_some(Known {
            sent_at,
            digest: entry.digest,
            copies,
            has_left,
        })
    }

    pub fn insert(&mut self, key: KeyId, sent_at: Stamp, digest: Digest, now: Now) {
        let has_room = |generation: &Generation| {
            generation.entries.len() < GENERATION_KEYS
                && !has_stepped(generation.opened, now)
                && (generation.base..generation.base + 2 * GENERATION_REACH).contains(&sent_at)
        };
        if !self.generations.last().is_some_and(has_room) {
            let base = sent_at - GENERATION_REACH;
            self.generations.push(Generation {
                opened: now,
                base,
                newest: base,
                entries: HashMap::default(),
            });
        }
        let generation = self.generations.last_mut().expect("there is one by now");
        let offset = ((sent_at.0 - generation.base.0) as u32).to_ne_bytes();
        generation.newest = generation.newest.max(sent_at);
        generation.entries.insert(key, Entry { offset, digest, copies: [UNKNOWN, 1, 0] });
    }

    /// If the stores cannot be named, a retry is published again, which is only slower.
    pub fn acknowledge(&mut self, key: KeyId, sent_at: Stamp, copies: &[NodeId]) {
        let Some(entry) = find(&mut self.generations, key, sent_at) else { return };
        if self.stores.len() + COPIES <= usize::from(UNKNOWN) {
            for (index, store) in entry.copies.iter_mut().zip(copies) {
                *index = self.stores.insert_full(*store).0 as u16;
            }
        }
    }

    /// Adds a try that may be sent, or takes one off. A count that has overflowed stays.
    pub fn count_try(&mut self, key: KeyId, sent_at: Stamp, change: i16) {
        let entry = find(&mut self.generations, key, sent_at);
        if let Some(entry) =
            entry.filter(|entry| entry.copies[0] == UNKNOWN && entry.copies[1] < u16::MAX)
        {
            entry.copies[1] = entry.copies[1].saturating_add_signed(change);
        }
    }

    /// Takes off every try that had this time.
    pub fn void(&mut self, key: KeyId, sent_at: Stamp) {
        for Generation { base, entries, .. } in &mut self.generations {
            let entry = entries.get_mut(&key).filter(|entry| entry.sent_at(*base) == sent_at);
            entry.filter(|it| it.copies[0] == UNKNOWN).into_iter().for_each(|it| it.copies[1] = 0);
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.generations.retain(|it| reckon(it.opened, now) - it.newest <= RETRY_WINDOW);
    }
}

/// A key may name another message by the time that a try of its last is answered.
fn find(generations: &mut [Generation], key: KeyId, sent_at: Stamp) -> Option<&mut Entry> {
    generations.iter_mut().rev().find_map(|Generation { base, entries, .. }| {
        entries.get_mut(&key).filter(|entry| entry.sent_at(*base) == sent_at)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_table_agrees_with_a_plain_map_and_forgets_in_time_however_the_clock_is_stepped() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut table = KeyTable::default();
        let mut model = HashMap::<KeyId, (Instant, Known)>::default();
        let mut now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        for round in 0..50_000 {
            let pause = Duration::from_millis(rng.u64(1..2000));
            now = Now { instant: now.instant + pause, wall: now.wall + pause };
            if round % 1000 == 0 {
                now.wall = if rng.bool() { now.wall + HOUR } else { now.wall - HOUR };
            }
            let key = KeyId(rng.u64(..1000).to_le_bytes());
            model.retain(|_, (at, _)| now.instant - *at <= RETRY_WINDOW);
            assert_eq!(table.get(key, now).as_ref(), model.get(&key).map(|(_, known)| known));
            if let Some((_, known)) = model.get_mut(&key) {
                let copies = [(); COPIES].map(|()| NodeId([rng.u8(..); 32]));
                table.acknowledge(key, known.sent_at, &copies);
                known.copies = Some(copies.into());
            } else {
                let digest = rng.u128(..).to_le_bytes();
                table.insert(key, now.wall, digest, now);
                model.insert(
                    key,
                    (
                        now.instant,
                        Known { sent_at: now.wall, digest, copies: None, has_left: true },
                    ),
                );
            }
            table.expire(now.instant);
            assert!(table.generations.len() <= 7);
        }
        table.expire(now.instant + 2 * RETRY_WINDOW);
        assert_eq!(table.count(), 0);
    }

    #[test]
    fn the_answer_to_a_keys_last_message_says_nothing_of_its_next() {
        let (mut table, key) = (KeyTable::default(), KeyId([1; 8]));
        let first = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let pause = RETRY_WINDOW + Duration::from_secs(1);
        let next = Now { instant: first.instant + pause, wall: first.wall + pause };
        table.insert(key, first.wall, [1; 16], first);
        assert_eq!(table.get(key, next), None);
        table.insert(key, next.wall, [2; 16], next);
        table.count_try(key, first.wall, -1);
        table.acknowledge(key, first.wall, &[NodeId([1; 32]); COPIES]);
        let unanswered =
            Known { sent_at: next.wall, digest: [2; 16], copies: None, has_left: true };
        assert_eq!(table.get(key, Now { wall: next.wall + HOUR, ..next }), Some(unanswered));
    }

    #[test]
    fn a_stamp_is_given_up_only_when_it_is_wrong_and_no_try_was_sent() {
        let (mut table, key) = (KeyTable::default(), KeyId([1; 8]));
        let right = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let ahead = Now { wall: right.wall + HOUR, ..right };
        table.insert(key, ahead.wall, [0; 16], ahead);
        assert!(table.get(key, right).is_some());
        table.count_try(key, ahead.wall, 1);
        table.count_try(key, ahead.wall, -1);
        assert!(table.get(key, right).is_some());
        table.count_try(key, ahead.wall, -1);
        assert!(table.get(key, ahead).is_some() && table.get(key, right).is_none());
    }
}
