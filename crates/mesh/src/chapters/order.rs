//! Keeping a sender's order, though the parts of a topic reach a stream by different ways.
//!
//! Only a message's origin knows that its sender has changed parts. So it names the sender's last message
//! in the old part as the record's *predecessor*, and a stream gives that first. Likewise it alone knows that
//! a spare took the last in place of a home. It names that as a *straggler*, for a stream's root to wait for.

use std::time::Duration;

use base::{Instant, Key, Map, Message, Now, Record, Stamp, TopicId, codec};

use crate::api::Call;
use crate::streams::{Given, HELD_UP};

/// After so long every stream has had a message, or has said that it is held up.
const REMEMBERED: Duration = Duration::from_secs(60);
/// A root has had a straggler within this time, and remembers it for twice as long.
const STRAGGLING: Duration = Duration::from_secs(10);
/// A predecessor is not signed. So a stream that has waited for one in vain heeds none for this long.
const DISTRUST: Duration = Duration::from_secs(600);
/// The most bytes of one part's messages that wait.
const MAX_WAITING: usize = 8 << 20;
/// The most pages of its backlog that a stream reads again.
const MAX_REREADS: u8 = 4;

/// The most senders that a node remembers over a stop.
const MAX_SAVED: usize = 4096;
/// Whoever sent before this start. Users' numbers do not outlast a process.
const FORMER: u64 = u64::MAX;

/// The origin's side: where each user's latest messages went, by topic and user.
#[derive(Default)]
pub struct Senders {
    latest: Map<(TopicId, u64), Latest>,
    /// The publishes under way.
    sent: Map<Call, Sent>,
}

struct Sent {
    topic: TopicId,
    part: TopicId,
    key: Key,
    predecessor: Option<Key>,
    straggler: Option<Key>,
}

struct Latest {
    /// When it was acknowledged or resumed, and how old it was then.
    noted: (Instant, Duration),
    part: TopicId,
    key: Key,
    /// The last in another part, until one that names it has been acknowledged in this.
    unnamed: Option<Key>,
    /// The same for the last that a home may lack.
    straggler: Option<Key>,
}

/// A [`Latest`] with its topic, and its time by the wall clock.
type Saved = (TopicId, Stamp, TopicId, Key, Option<Key>, Option<Key>);

impl Senders {
    /// What the next start is to [resume](Self::resume) from, if anything.
    pub fn save(&self, now: Now) -> Option<Vec<u8>> {
        let saved = self.latest.iter().map(|(&(topic, _), it)| -> Saved {
            let acknowledged = now.wall - it.age(now.instant);
            (topic, acknowledged, it.part, it.key, it.unnamed, it.straggler)
        });
        let mut saved: Vec<_> = saved.collect();
        saved.sort_by_key(|it| it.1);
        saved.drain(..saved.len().saturating_sub(MAX_SAVED));
        (!saved.is_empty()).then(|| codec::encode(&saved))
    }

    /// Each user's first message in a topic then follows the last that any of them sent there.
    pub fn resume(&mut self, now: Now, saved: &[u8]) {
        let saved = codec::decode::<Vec<Saved>>(saved).unwrap_or_default();
        for (topic, at, part, key, unnamed, straggler) in saved {
            let age = now.wall - at;
            if at <= now.wall && age < REMEMBERED {
                let earlier = self.latest.get(&(topic, FORMER)).filter(|it| it.part == part);
                let straggler = straggler.or(earlier.and_then(|it| it.straggler));
                let latest = Latest { noted: (now.instant, age), part, key, unnamed, straggler };
                self.latest.insert((topic, FORMER), latest);
            }
        }
        self.tick(now.instant);
    }

    fn latest(&self, topic: TopicId, call: Call) -> Option<&Latest> {
        [call.user(), FORMER].iter().find_map(|&user| self.latest.get(&(topic, user)))
    }

    /// `record` as it is to be sent to its part of `topic`.
    pub fn send(&mut self, call: Call, topic: TopicId, record: Record) -> Record {
        let (part, key) = (record.topic(), record.key());
        let latest = self.latest(topic, call);
        let predecessor = latest.and_then(|it| it.before(part)).filter(|it| *it < key);
        let straggler = latest.and_then(|it| it.straggler.filter(|_| it.part == part));
        let straggler = straggler.filter(|it| *it < key && predecessor.is_none());
        self.sent.insert(call, Sent { topic, part, key, predecessor, straggler });
        let named = predecessor.and_then(|it| record.after(it));
        named.or_else(|| record.after_straggler(straggler?)).unwrap_or(record)
    }

    pub fn on_acknowledged(
        &mut self,
        now: Instant,
        call: Call,
        lacks_a_home: impl Fn(TopicId) -> bool,
        has_chapters: impl Fn(TopicId) -> bool,
    ) {
        let Some(Sent { topic, part, key, predecessor, straggler }) = self.sent.swap_remove(&call)
        else {
            return;
        };
        let latest = self.latest(topic, call);
        let unnamed = latest.and_then(|it| it.before(part)).filter(|it| Some(*it) != predecessor);
        let straggler = match lacks_a_home(part) {
            false => latest.and_then(|it| {
                it.straggler.filter(|_| it.part == part && it.straggler != straggler)
            }),
            true => Some(key),
        };
        if latest.is_some() || straggler.is_some() || has_chapters(topic) {
            let latest = Latest { noted: (now, Duration::ZERO), part, key, unnamed, straggler };
            self.latest.insert((topic, call.user()), latest);
        }
    }

    pub fn on_refused(&mut self, call: Call) {
        self.sent.swap_remove(&call);
    }

    pub fn tick(&mut self, now: Instant) {
        self.latest.retain(|_, it| {
            let age = it.age(now);
            it.straggler.take_if(|_| age > STRAGGLING);
            age < REMEMBERED
        });
        self.latest.shrink_to(2 * self.latest.len());
        self.sent.shrink_to(2 * self.sent.len() + 8);
    }
}

impl Latest {
    fn age(&self, now: Instant) -> Duration {
        now - self.noted.0 + self.noted.1
    }

    /// The predecessor of the next message in `part`.
    fn before(&self, part: TopicId) -> Option<Key> {
        if part == self.part { self.unnamed } else { Some(self.key) }
    }
}

/// A stream's side: which predecessors it waits for.
#[derive(Default)]
pub struct Order {
    /// Its user may have had those up to this key before the stream began.
    began: Option<Key>,
    distrusted_until: Instant,
    rereads: u8,
}

impl Order {
    pub fn begin(&mut self, through: Key) {
        self.began.get_or_insert(through);
    }

    /// The place of the first of `messages`, which are in order, that has overtaken its predecessor.
    pub fn first_early(&self, now: Instant, given: &Given, messages: &[Message]) -> Option<usize> {
        let is_lacking = |key| {
            now >= self.distrusted_until
                && Some(key) > self.began
                && !given.has(key)
                && messages.binary_search_by_key(&key, |it| it.key).is_err()
        };
        messages.iter().position(|it| it.predecessor.is_some_and(is_lacking))
    }

    /// So many `bytes` have waited `since` then. Returns whether they are to wait on.
    pub fn waits_on(&mut self, now: Instant, since: Instant, bytes: usize) -> bool {
        if now - since > HELD_UP || bytes > MAX_WAITING {
            self.distrusted_until = now + DISTRUST;
        }
        now >= self.distrusted_until
    }

    pub fn take_reread(&mut self) -> bool {
        self.rereads = self.rereads.saturating_add(1);
        self.rereads <= MAX_REREADS
    }
}

#[cfg(test)]
mod tests {
    use base::{NodeId, Stamp};

    use super::*;

    #[test]
    fn a_users_messages_name_its_last_in_another_part_until_one_of_them_is_acknowledged() {
        let (home, mut senders) = (TopicId([1; 16]), Senders::default());
        let record = |number| Record::decoy(home, NodeId([2; 32]), Stamp(number), 0, &[0; 20]);
        let call = |user: u64, number| Call { session: user << Call::USER_SHIFT, number };
        let named = |senders: &mut Senders, user, number| {
            let placed = record(number).in_chapter(home.chapter(b""));
            senders.send(call(user, number), home, placed).predecessor()
        };
        let acknowledge = |senders: &mut Senders, number| {
            senders.on_acknowledged(Instant(0), call(1, number), |_| false, |_| true)
        };
        senders.send(call(1, 1), home, record(1));
        assert_eq!(named(&mut senders, 1, 2), None, "it has not waited for the first");
        [1, 2].into_iter().for_each(|it| acknowledge(&mut senders, it));
        assert_eq!([3, 4].map(|it| named(&mut senders, 1, it)), [Some(record(1).key()); 2]);
        assert_eq!(named(&mut senders, 2, 5), None, "it is another user's");
        acknowledge(&mut senders, 3);
        assert_eq!(named(&mut senders, 1, 6), None);
        assert_eq!(senders.send(call(1, 7), home, record(7)).predecessor(), Some(record(3).key()));
    }

    #[test]
    fn any_users_message_names_the_last_from_before_a_stop_unless_that_is_old() {
        let (home, mut senders) = (TopicId([1; 16]), Senders::default());
        let record = |number| Record::decoy(home, NodeId([2; 32]), Stamp(number), 0, &[0; 20]);
        let call = |user: u64| Call { session: user << Call::USER_SHIFT, number: 1 };
        let at = |second: u64| Now { instant: Instant(0), wall: Stamp(second * 1_000_000) };
        senders.send(call(1), home, record(1));
        senders.on_acknowledged(Instant(0), call(1), |_| true, |_| true);
        let saved = senders.save(at(100)).unwrap();
        let named = [99, 101, 111, 161].map(|second| {
            let mut senders = Senders::default();
            senders.resume(at(second), &saved);
            let moved = record(3).in_chapter(home.chapter(b""));
            let straggler = senders.send(call(2), home, record(2)).straggler();
            (straggler, senders.send(call(3), home, moved).predecessor())
        });
        let first = Some(record(1).key());
        assert_eq!(named, [(None, None), (first, first), (None, first), (None, None)]);
    }
}
