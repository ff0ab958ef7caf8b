//! What one stream has given, in bounded memory that never takes a repeat for a new message.
//!
//! A message can arrive again at any later time, so no memory of fixed length is enough. What is
//! old goes to an [`Archive`], which may drop it, and leaves a floor behind. Nothing under a floor
//! counts as new, unless the archive is sure. Each origin has its own, since an origin's stamps rise
//! however wrong its clock is.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Message};

use super::archive::Archive;
use crate::api::{Event, Reply};
use crate::wire::frame::Print;

/// A generation ends at this size, or at `FEW` messages once it has lasted `LIFE`.
const MANY: usize = 1 << 18;
const FEW: usize = 16;
const LIFE: Duration = Duration::from_secs(120);
/// It is archived once `MANY` have followed it, or after this time, in which a user may still retry.
const MEMORY: Duration = Duration::from_secs(11 * 60);
/// Origins with a floor of their own. The lowest floors make way, and become everybody's.
const MAX_FLOORS: usize = 4096;

/// The start of an origin's id. Two that share it only share a floor.
type Origin = u32;
/// Where a message last came among all that the stream has given.
pub(super) type Number = Cell<u32>;
pub(super) type Numbered = (Print, Number);
type Entry = (Key, Origin, Number);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    New,
    Repeat,
    /// It may have been given and forgotten. The stream can neither give it nor leave it out.
    Unsure,
}

#[derive(Default)]
pub struct Given {
    /// In key order.
    newer: Vec<Entry>,
    /// The number of the last message. It wraps.
    count: u32,
    began: Instant,
    past: Option<Box<Past>>,
    /// While a stream gives old and new messages side by side: the memory of those up to this key.
    behind: Option<Box<(Key, Given)>>,
}

#[derive(Default)]
struct Past {
    /// The generations before `newer`, oldest first.
    older: VecDeque<Generation>,
    /// The highest archived key of each origin, in order of origin.
    floors: Vec<(Origin, Key)>,
    floor: Option<Key>,
    archive: Archive,
    /// The prints that the archive may hold.
    room: usize,
}

/// One that has ended, in under half the room.
struct Generation {
    /// In order.
    prints: Vec<Numbered>,
    /// The highest key of each origin, and of all.
    tops: Vec<(Origin, Key)>,
    top: Key,
    ended: Instant,
}

impl Given {
    pub fn judge(&self, message: &Message) -> Novelty {
        if let Some((through, behind)) = self.behind.as_deref() {
            let novelty = behind.judge(message);
            if message.key <= *through || novelty != Novelty::New {
                return novelty;
            }
        }
        match &self.past {
            _ if find(&self.newer, message.key).is_ok() => Novelty::Repeat,
            Some(past) => past.judge(message),
            None => Novelty::New,
        }
    }

    /// Whether `key` is remembered as given.
    pub(crate) fn has(&self, key: Key) -> bool {
        self.number(key).is_some()
    }

    fn number(&self, key: Key) -> Option<&Number> {
        (find(&self.newer, key).ok().map(|at| &self.newer[at].2))
            .or_else(|| self.past.as_ref()?.number(key))
            .or_else(|| self.behind.as_ref()?.1.number(key))
    }

    /// How to pass on a message that was [admitted](Self::admit) as of this `novelty`.
    pub(crate) fn reply(&mut self, novelty: Novelty, event: Event) -> Option<Reply> {
        Some(match novelty {
            Novelty::Repeat => {
                Reply::Again { since: self.repeat(event.message.key)?, event: event.into() }
            }
            Novelty::New | Novelty::Unsure => Reply::Event(event.into()),
        })
    }

    /// Gives a repeat the next number. Returns how many messages have come since its last.
    fn repeat(&mut self, key: Key) -> Option<u32> {
        let next = self.count.wrapping_add(1);
        let since = self.count.wrapping_sub(self.number(key)?.replace(next));
        self.count = next;
        Some(since)
    }

    /// Judges `message`, and remembers it if it is new.
    pub fn admit(&mut self, now: Instant, message: &Message) -> Novelty {
        let novelty = self.admit_as(now, message, self.count.wrapping_add(1));
        self.count = self.count.wrapping_add((novelty != Novelty::Repeat).into());
        novelty
    }

    fn admit_as(&mut self, now: Instant, message: &Message, number: u32) -> Novelty {
        if let Some((_, behind)) = self.behind.as_deref_mut().filter(|it| message.key <= it.0) {
            return behind.admit_as(now, message, number);
        }
        let novelty = self.judge(message);
        if novelty != Novelty::New {
            return novelty;
        }
        if self.newer.len() >= if now - self.began < LIFE { MANY } else { FEW } {
            let past = self.past.get_or_insert_default();
            past.close(now, std::mem::take(&mut self.newer));
            past.age(now);
        }
        if self.newer.is_empty() {
            self.began = now;
        }
        self.newer.reserve_exact(base::growth(self.newer.len(), self.newer.capacity()));
        let (Ok(at) | Err(at)) = find(&self.newer, message.key);
        self.newer.insert(at, (message.key, origin_of(message), number.into()));
        novelty
    }

    /// Archives what has had its time, though no message comes, and keeps `room` prints there from
    /// now on. Returns whether it has a past to use them for.
    pub(super) fn tidy(&mut self, now: Instant, room: usize) -> bool {
        if self.newer.len() >= FEW && now - self.began >= LIFE {
            self.past.get_or_insert_default().close(now, std::mem::take(&mut self.newer));
        }
        let room = if self.behind.is_some() { room / 2 } else { room };
        if let Some(past) = &mut self.past {
            past.room = room;
            past.age(now);
        }
        self.behind.as_mut().is_some_and(|it| it.1.tidy(now, room)) || self.past.is_some()
    }

    /// Remembers the messages up to `through` apart, so that forgetting later ones casts no doubt
    /// on them.
    pub(crate) fn split(&mut self, through: Key) {
        let behind = std::mem::take(self);
        (self.count, self.behind) = (behind.count, Some(Box::new((through, behind))));
    }

    pub(crate) fn split_at(&self) -> Option<Key> {
        self.behind.as_ref().map(|behind| behind.0)
    }

    pub(crate) fn join(&mut self) {
        let Some((_, mut behind)) = self.behind.take().map(|it| *it) else { return };
        behind.join();
        let mut theirs = behind.past.take().unwrap_or_default();
        theirs.close(behind.began, behind.newer);
        let Past { older, floors, floor, archive, room } = *theirs;
        let ours = self.past.get_or_insert_default();
        (ours.floor, ours.room) = (ours.floor.max(floor), ours.room.max(room));
        ours.raise(floors.into_iter());
        ours.archive.absorb(archive);
        older.into_iter().for_each(|generation| ours.retire(generation));
    }
}

impl Past {
    fn number(&self, key: Key) -> Option<&Number> {
        let mut older = self.older.iter().filter(|it| key <= it.top);
        older.find_map(|it| number_of(&it.prints, key)).or_else(|| self.archive.number(key))
    }

    fn judge(&self, message: &Message) -> Novelty {
        if self.number(message.key).is_some() {
            return Novelty::Repeat;
        }
        let own = self.floors.binary_search_by_key(&origin_of(message), |floor| floor.0);
        match Some(message.key).cmp(&own.ok().map(|at| self.floors[at].1).max(self.floor)) {
            Ordering::Greater => Novelty::New,
            Ordering::Equal => Novelty::Repeat,
            Ordering::Less if self.archive.may_have_dropped(message.key) => Novelty::Unsure,
            Ordering::Less => Novelty::New,
        }
    }

    /// Keeps a generation that ends.
    fn close(&mut self, now: Instant, generation: Vec<Entry>) {
        let mut prints: Vec<_> =
            generation.iter().map(|it| (Print::of(it.0), it.2.clone())).collect();
        prints.sort_unstable_by_key(|it| it.0.bits());
        let top = generation.last().map_or(Key::MIN, |it| it.0);
        let mut tops: Vec<_> =
            generation.into_iter().map(|(key, origin, _)| (origin, key)).collect();
        keep_highest(&mut tops);
        self.older.reserve_exact(1);
        self.older.push_back(Generation { prints, tops, top, ended: now });
    }

    /// Archives the generations that have had their time.
    fn age(&mut self, now: Instant) {
        loop {
            let later: usize = self.older.iter().skip(1).map(|it| it.prints.len()).sum();
            let is_over = |it: &mut Generation| later >= MANY || now - it.ended >= MEMORY;
            let Some(old) = self.older.pop_front_if(is_over) else { break };
            self.retire(old);
        }
        self.archive.trim(self.room);
    }

    fn retire(&mut self, Generation { prints, tops, top, .. }: Generation) {
        self.raise(tops.into_iter());
        self.archive.add(prints, top);
    }

    fn raise(&mut self, forgotten: impl Iterator<Item = (Origin, Key)>) {
        let floors = &mut self.floors;
        floors.extend(forgotten);
        keep_highest(floors);
        if let Some(last) = floors.len().checked_sub(MAX_FLOORS + 1) {
            let mut keys: Vec<_> = floors.iter().map(|floor| floor.1).collect();
            self.floor = self.floor.max(Some(*keys.select_nth_unstable(last).1));
            floors.retain(|floor| Some(floor.1) > self.floor);
        }
        floors.shrink_to_fit();
    }
}

/// Leaves one key for each origin, in order of origin.
fn keep_highest(keys: &mut Vec<(Origin, Key)>) {
    keys.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
    keys.dedup_by_key(|it| it.0);
    keys.shrink_to_fit();
}

fn origin_of(message: &Message) -> Origin {
    (message.origin.prefix() >> 32) as Origin
}

/// `prints` are in order.
pub(super) fn number_of(prints: &[Numbered], key: Key) -> Option<&Number> {
    let at = prints.binary_search_by_key(&Print::of(key).bits(), |it| it.0.bits()).ok()?;
    Some(&prints[at].1)
}

fn find(generation: &[Entry], key: Key) -> Result<usize, usize> {
    match generation.last() {
        Some(last) if last.0 >= key => generation.binary_search_by_key(&key, |entry| entry.0),
        _ => Err(generation.len()),
    }
}

#[cfg(test)]
pub(super) mod tests {
    use base::{MessageId, NodeId, Stamp};

    use super::*;

    const SECOND: u64 = 1_000_000;

    impl Given {
        /// The messages outside its archive, and in it.
        pub fn sizes(&self) -> (usize, usize) {
            let older = self.past.iter().flat_map(|it| &it.older).map(|it| it.prints.len());
            let archived = self.past.as_ref().map_or(0, |it| it.archive.len());
            (self.newer.len() + older.sum::<usize>(), archived)
        }
    }

    pub fn message(origin: u32, sent_at: u64) -> Message {
        let mut id = [0; 32];
        id[..4].copy_from_slice(&origin.to_be_bytes());
        let mut key = Key { sent_at: Stamp(sent_at), id: MessageId([0; 16]) };
        key.id.0[..8].copy_from_slice(&sent_at.to_be_bytes());
        Message {
            key,
            origin: NodeId(id),
            sender: String::new(),
            payload: Default::default(),
            verified: true,
            predecessor: None,
        }
    }

    #[test]
    fn nothing_given_is_ever_new_again_and_memory_is_bounded() {
        for (origins, gap) in [(3, 1), (3, SECOND), (50_000, 1), (50_000, SECOND)] {
            let mut given = Given::default();
            let all = || (1..=3 * MANY as u64).map(|n| message((n % origins) as u32, n * gap));
            for message in all() {
                assert_eq!(given.admit(Instant(message.key.sent_at.0), &message), Novelty::New);
            }
            assert!(all().all(|message| given.judge(&message) != Novelty::New));
            let past = given.past.unwrap();
            let older: usize = past.older.iter().map(|it| it.prints.len()).sum();
            assert!(given.newer.len() + older <= 2 * MANY);
            assert!(past.floors.len() <= MAX_FLOORS);
        }
    }

    #[test]
    fn an_archive_tells_a_late_message_from_a_repeat_as_far_back_as_it_has_room() {
        let mut given = Given::default();
        for second in 1..=20_000 {
            given.admit(Instant(second * SECOND), &message(1, second * SECOND));
            if second == 15_000 {
                given.split(Key::first_at(Stamp(second * SECOND + 1)));
            } else if second == 15_100 {
                given.join();
            }
            given.tidy(Instant(second * SECOND), if second < 16_000 { 20_000 } else { 10_000 });
        }
        assert!(given.sizes().1 <= 10_000);
        let judge = |second, late| given.judge(&message(1, second * SECOND + late));
        assert!(
            (11_000..20_000)
                .all(|it| [0, 1].map(|late| judge(it, late)) == [Novelty::Repeat, Novelty::New])
        );
        assert!((1..9000).all(|it| [0, 1].map(|late| judge(it, late)) == [Novelty::Unsure; 2]));
    }

    #[test]
    fn a_repeat_is_told_how_many_have_followed_it_wherever_it_is_remembered() {
        let (mut given, key) = (Given::default(), |second| message(1, second * SECOND).key);
        for second in 1..=2000 {
            given.admit(Instant(second * SECOND), &message(1, second * SECOND));
            given.tidy(Instant(second * SECOND), 5000);
            if second == 1900 {
                given.split(key(1950));
            }
        }
        let repeats = [2000, 1, 1500, 1920, 1, 2001].map(|second| given.repeat(key(second)));
        assert_eq!(repeats, [Some(0), Some(2000), Some(502), Some(83), Some(2), None]);
    }

    /// No memory of a bounded size can tell.
    #[test]
    #[should_panic(expected = "the stream must end")]
    fn a_message_that_is_later_than_the_archive_reaches_ends_no_stream() {
        let mut given = Given::default();
        for second in 1..=2000 {
            given.admit(Instant(second * SECOND), &message(1, second * SECOND));
            given.tidy(Instant(second * SECOND), 100);
        }
        assert_eq!(given.judge(&message(1, 1)), Novelty::New, "the stream must end");
    }

    #[test]
    fn old_messages_can_be_given_beside_new_ones_and_neither_twice() {
        let (mut given, far) = (Given::default(), 1 << 40);
        let both = || (1..=1000).flat_map(|n| [message(1, far + n), message(1, n)]);
        given.split(Key::first_at(Stamp(far)));
        for (turn, message) in (0..).zip(both()) {
            assert_eq!(given.admit(Instant(turn * SECOND), &message), Novelty::New);
        }
        assert!(both().all(|message| given.judge(&message) != Novelty::New));
        given.join();
        assert!(both().all(|message| given.judge(&message) != Novelty::New));
        assert_eq!(given.judge(&message(1, 2 * far)), Novelty::New);
    }

    #[test]
    fn what_lies_between_two_splits_is_remembered_however_much_follows() {
        let mut given = Given::default();
        for (part, first) in [1000, 2000].into_iter().enumerate() {
            given.split(Key::first_at(Stamp(first)));
            for n in 1..1000 {
                given.admit(Instant(part as u64 * n * SECOND), &message(1, first + n));
            }
        }
        assert_eq!(given.admit(Instant(0), &message(1, 1001)), Novelty::Repeat);
        assert_eq!(given.admit(Instant(0), &message(1, 1)), Novelty::New);
        given.join();
        assert!([1, 1001, 2001].iter().all(|&at| given.judge(&message(1, at)) != Novelty::New));
    }

    #[test]
    fn a_clock_that_is_an_hour_slow_casts_no_doubt() {
        let mut given = Given::default();
        for second in 3600..9000 {
            let (now, slow) = (second * SECOND, (second - 3600) * SECOND + 1);
            assert_eq!(given.admit(Instant(now), &message(1, now)), Novelty::New);
            assert_eq!(given.admit(Instant(now), &message(2, slow)), Novelty::New);
        }
    }
}
