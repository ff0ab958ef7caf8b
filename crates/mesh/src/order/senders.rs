//! The origin's side: each of a user's messages in a topic names the last one that has not failed.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use base::{Instant, Key, Map, Now, Predecessor, Record, Set, Stamp, Standing, TopicId, codec};

use crate::api::Call;

/// A sender's last message is named for so long. After that every stream has had it, or is interrupted.
pub(super) const NAMED: Duration = Duration::from_secs(60);
/// One that is interrupted in one chapter goes on in others. So in such a topic, its age is told for so long.
const DATED: Duration = Duration::from_secs(24 * 3600);
/// A root of release 0.4.0 has had a straggler within this time, and remembers it for twice as long.
const STRAGGLING: Duration = Duration::from_secs(10);

/// The most senders that a node remembers over a stop.
const MAX_SAVED: usize = 4096;

/// A topic, and when and where its sender's last went. Then that message, one in another part that is yet
/// to be named, and a straggler.
type Saved = (TopicId, Stamp, TopicId, Key, Option<Key>, Option<Key>);

/// A topic and a user.
type Name = (TopicId, u64);

#[derive(Default)]
pub struct Senders {
    all: Map<Name, Sender>,
    under_way: Map<Call, Try>,
    /// Publishes that have yet to begin, and may have been tried before.
    retries: Set<Call>,
    /// Those under way whose first predecessors have failed.
    orphans: Set<Call>,
    /// The number of the last try.
    tries: u64,
    /// When this run began, if an earlier one may have sent something.
    restarted: Option<Instant>,
    /// For readers of release 0.4.0: the last that anybody sent in each topic before a stop, with when.
    /// Users' numbers do not outlast a process.
    former: Map<TopicId, (Instant, Acknowledged)>,
}

struct Try {
    sender: Name,
    number: u64,
    predecessor: Option<Predecessor>,
    /// The message that names it, unless that has failed.
    successor: Option<NonZeroU64>,
    /// Where it went last: the topic, or a chapter.
    part: TopicId,
}

#[derive(Default)]
struct Sender {
    /// The tries under way, by number.
    open: BTreeMap<u64, (Key, Call)>,
    /// The last of those that were acknowledged.
    last: Option<Acknowledged>,
    /// When the latest acknowledgement came, and the greatest key of any.
    acknowledged: Option<(Instant, Key)>,
    /// The last try has the number `tangled`.
    is_tangled: bool,
    /// The key of the last try, and when it began.
    tried: Option<(Key, Instant)>,
    /// The last retry that came after other tries. Readers may get the copy of its first, which names
    /// none of those. So no try up to this number stands for all before it.
    tangled: u64,
    /// While a try up to this number is under way, no stamp tells which are. A later one was stamped
    /// earlier, or it is a retry, which may look stored where no stream finds it.
    untold: u64,
    has_chapters: bool,
    /// The latest, until a message that carries it is acknowledged.
    amendment: Option<NonZeroU64>,
}

struct Acknowledged {
    number: u64,
    key: Key,
    part: TopicId,
    /// A spare took it in place of a home.
    is_straggler: bool,
}

impl Senders {
    pub fn new(restarted: Option<Instant>) -> Self {
        Self { restarted, ..Self::default() }
    }

    /// What the next start is to [resume](Self::resume) from, if anything.
    pub fn save(&self, now: Now) -> Option<Vec<u8>> {
        let lasts = self.all.iter().filter_map(|(&(topic, _), it)| {
            let last = it.last.as_ref().filter(|last| last.number > it.tangled)?;
            (it.has_chapters || last.is_straggler).then_some((topic, it.acknowledged?.0, last))
        });
        let recent = lasts.filter(|it| now.instant - it.1 < NAMED);
        let saved = recent.map(|(topic, at, last)| -> Saved {
            let straggler = last.is_straggler.then_some(last.key);
            (topic, now.wall - (now.instant - at), last.part, last.key, None, straggler)
        });
        let mut saved: Vec<_> = saved.collect();
        saved.sort_by_key(|it| it.1);
        saved.drain(..saved.len().saturating_sub(MAX_SAVED));
        (!saved.is_empty()).then(|| codec::encode(&saved))
    }

    pub fn resume(&mut self, now: Now, saved: &[u8]) {
        let saved = codec::decode::<Vec<Saved>>(saved).unwrap_or_default();
        for (topic, at, part, key, _, straggler) in saved {
            let age = now.wall - at;
            let is_straggler = straggler == Some(key) && age <= STRAGGLING;
            let hides_straggler = |it: &(_, Acknowledged)| it.1.part == part && it.1.is_straggler;
            if (is_straggler || !self.former.get(&topic).is_some_and(hides_straggler))
                && at <= now.wall
                && age < NAMED
            {
                let last = Acknowledged { number: 0, key, part, is_straggler };
                self.former.insert(topic, (now.instant, last));
            }
        }
    }

    pub fn note_retry(&mut self, call: Call) {
        self.retries.insert(call);
    }

    /// Takes a user's publish, before it is [placed](Self::envelop).
    pub fn begin(&mut self, now: Instant, call: Call, record: &Record, has_chapters: bool) {
        let is_retry = self.retries.swap_remove(&call);
        self.on_refused(call);
        self.tries += 1;
        let (name, key, number) = ((record.topic(), call.user()), record.key(), self.tries);
        let sender = self.all.entry(name).or_default();
        sender.has_chapters |= has_chapters;
        let mut predecessor = sender.predecessor(now, (key, is_retry), self.restarted);
        let tried = sender.tried.replace((key, now)).map(|it| it.0);
        sender.is_tangled = is_retry && (tried != Some(key) || sender.is_tangled);
        if sender.is_tangled {
            sender.tangled = number;
            // It follows only earlier messages, and stands for none.
            if !sender.open.is_empty() && sender.open.values().all(|it| it.0.sent_at > key.sent_at)
            {
                predecessor = Some(Predecessor::new(None, Standing::Answered(Duration::ZERO)));
            }
        }
        if is_retry {
            sender.untold = number;
        } else if tried.is_some_and(|it| it.sent_at > key.sent_at) {
            sender.untold = number - 1;
        }
        sender.open.insert(number, (key, call));
        let this = Try { sender: name, number, predecessor, successor: None, part: name.0 };
        self.link(&this, Some(Predecessor::name(key.id)));
        self.under_way.insert(call, this);
    }

    /// Gives the try that `this` names a `successor`, if it is under way.
    fn link(&mut self, this: &Try, successor: Option<NonZeroU64>) {
        if let Some((_, (key, call))) = self.all[&this.sender].open.range(..this.number).next_back()
            && this.predecessor.is_some_and(|it| it.id == Some(Predecessor::name(key.id)))
        {
            self.under_way[call].successor = successor;
        }
    }

    /// `record` as it is to be sent to its part of the topic.
    pub fn envelop(&mut self, now: Instant, call: Call, record: Record) -> Record {
        let Some(this) = self.under_way.get_mut(&call) else { return record };
        this.part = record.topic();
        let Some(predecessor) = this.predecessor else { return record };
        // Release 0.4.0 heeds only a message's own key, and needs it in these two cases.
        let sender = &self.all[&this.sender];
        let last = match sender.acknowledged.zip(sender.last.as_ref()) {
            Some(((at, _), last)) => {
                Some((at, last)).filter(|_| predecessor.id == Some(Predecessor::name(last.key.id)))
            }
            None => self
                .former
                .get(&this.sender.0)
                .map(|it| (it.0, &it.1))
                .filter(|it| it.1.key < record.key()),
        };
        let is_answered = matches!(predecessor.standing, Standing::Answered(_));
        let named = match last.filter(|_| is_answered) {
            Some((_, last)) if last.part != this.part => record.after(last.key),
            Some((at, last)) if last.is_straggler && now - at <= STRAGGLING => {
                record.after_straggler(last.key)
            }
            _ => record.after(predecessor.into()),
        };
        named.unwrap_or(record)
    }

    pub fn on_acknowledged(
        &mut self,
        now: Instant,
        call: Call,
        lacks_a_home: impl Fn(TopicId) -> bool,
    ) {
        let Some((Try { number, part, predecessor, .. }, sender, key)) = self.end(call) else {
            return;
        };
        sender.amendment.take_if(|it| predecessor.is_some_and(|told| told.amendment == Some(*it)));
        sender.acknowledged = Some((now, sender.acknowledged.map_or(key, |it| it.1.max(key))));
        if sender.last.as_ref().is_none_or(|it| it.number < number) {
            let is_straggler = lacks_a_home(part);
            sender.last = Some(Acknowledged { number, key, part, is_straggler });
        }
    }

    pub fn on_refused(&mut self, call: Call) {
        self.retries.swap_remove(&call);
        let Some((failed, sender, key)) = self.end(call) else { return };
        let followed = failed.predecessor.map_or(Some(0), |it| it.id.map(NonZeroU64::get));
        if let Some((successor, followed)) = failed.successor.zip(followed) {
            sender.amendment = NonZeroU64::new(successor.get() ^ followed);
        }
        let next = sender.open.range(failed.number..).next().map(|it| it.1.1);
        self.link(&failed, failed.successor);
        let Some(next) = next else { return };
        let named = self.under_way[&next].predecessor.as_mut();
        let Some(named) = named.filter(|it| it.id == Some(Predecessor::name(key.id))) else {
            return;
        };
        match failed.predecessor {
            Some(Predecessor { id, standing: Standing::Open(_), .. }) => named.id = id,
            Some(answered) => *named = answered,
            None => *named = Predecessor::new(None, Standing::Answered(Duration::MAX)),
        }
        self.orphans.insert(next);
    }

    /// `record` with what its predecessor followed, if that has failed since it was [enveloped](Self::envelop).
    /// Under overload both wait in one line, and readers need not wait for one that has never left it.
    pub fn renamed(&self, call: Call, record: &Record) -> Option<Record> {
        self.orphans.get(&call).and(record.named())?;
        record.after(self.under_way[&call].predecessor?.into())
    }

    fn end(&mut self, call: Call) -> Option<(Try, &mut Sender, Key)> {
        let ended = self.under_way.swap_remove(&call)?;
        self.orphans.swap_remove(&call);
        let sender = &mut self.all[&ended.sender];
        let (key, _) = sender.open.remove(&ended.number).expect("it was under way");
        if sender.open.is_empty() {
            // An emptied tree keeps its root, which is larger than all the rest.
            sender.open = BTreeMap::new();
        }
        Some((ended, sender, key))
    }

    pub fn tick(&mut self, now: Instant) {
        self.all.retain(|_, it| {
            let times = it.acknowledged.map(|it| it.0).max(it.tried.map(|it| it.1));
            !it.open.is_empty() || times.is_some_and(|at| now - at < it.memory())
        });
        self.former.retain(|_, it| now - it.0 < NAMED);
        self.former.shrink_to(2 * self.former.len());
        self.all.shrink_to(2 * self.all.len());
        self.orphans.shrink_to(2 * self.orphans.len());
        self.retries.shrink_to(2 * self.retries.len());
        self.under_way.shrink_to(2 * self.under_way.len() + 8);
    }
}

impl Sender {
    fn memory(&self) -> Duration {
        if self.has_chapters { DATED } else { NAMED }
    }

    /// What the message with this `key` is to follow.
    fn predecessor(
        &self,
        now: Instant,
        (key, is_retry): (Key, bool),
        restarted: Option<Instant>,
    ) -> Option<Predecessor> {
        let since = self.acknowledged.map(|it| it.0).or(restarted);
        let ago = since.map(|at| now - at).filter(|ago| *ago < self.memory());
        let acknowledged = self.acknowledged.filter(|it| now - it.0 < NAMED);
        let standing = match self.open.first_key_value() {
            Some((number, _)) if *number <= self.untold => Standing::UNTOLD,
            Some((_, (first, _))) => Standing::Open(key.sent_at - first.sent_at),
            None => Standing::Answered(ago?),
        };
        let open = self.open.last_key_value().map(|(number, it)| (*number, it.0));
        let last = open.max(acknowledged.and(self.last.as_ref()).map(|it| (it.number, it.key)));
        let stands_for_all = |&(number, last): &(u64, Key)| match is_retry {
            true => last < key && acknowledged.is_none_or(|it| it.1 <= last),
            false => last != key && number > self.tangled,
        };
        let mut named = Predecessor::new(last.filter(stands_for_all).map(|it| it.1.id), standing);
        named.amendment = self.amendment;
        Some(named.after_waiting(self.tried.map_or(Duration::ZERO, |it| now - it.1)))
    }
}

#[cfg(test)]
mod tests {
    use base::{NodeId, Stamp};

    use super::*;

    const HOME: TopicId = TopicId([1; 16]);
    const SECOND: Duration = Duration::from_secs(1);

    /// Each message has a number, and is stamped at that second.
    #[derive(Default)]
    struct Rig {
        senders: Senders,
        now: Instant,
    }

    fn record(number: u64) -> Record {
        Record::decoy(HOME, NodeId([2; 32]), Stamp((1 << 50) + number * 1_000_000), 0, &[0; 20])
    }

    fn call(number: u64) -> Call {
        Call { session: 1 << Call::USER_SHIFT, number }
    }

    fn after(number: Option<u64>, standing: Standing) -> Option<Predecessor> {
        Some(Predecessor::new(number.map(|it| record(it).id()), standing))
    }

    impl Rig {
        fn send(&mut self, number: u64, is_retry: bool) -> Option<Predecessor> {
            if is_retry {
                self.senders.note_retry(call(number));
            }
            self.senders.begin(self.now, call(number), &record(number), false);
            self.senders.envelop(self.now, call(number), record(number)).predecessor()
        }

        fn acknowledge(&mut self, number: u64) {
            self.senders.on_acknowledged(self.now, call(number), |_| false);
        }

        fn wait(&mut self, time: Duration) {
            self.now = self.now + time;
            self.senders.tick(self.now);
        }
    }

    #[test]
    fn a_message_names_its_users_last_that_has_not_failed_for_a_minute() {
        let mut rig = Rig::default();
        assert_eq!(rig.send(1, false), None);
        assert_eq!(rig.send(2, false), after(Some(1), Standing::Open(SECOND)));
        rig.acknowledge(2);
        assert_eq!(rig.send(3, false), after(Some(2), Standing::Open(2 * SECOND)));
        rig.acknowledge(1);
        rig.senders.on_refused(call(3));
        rig.wait(5 * SECOND);
        assert_eq!(rig.send(4, false), after(Some(2), Standing::Answered(5 * SECOND)));

        let other = Call { session: 2 << Call::USER_SHIFT, number: 5 };
        rig.senders.begin(rig.now, other, &record(5), false);
        assert_eq!(rig.senders.envelop(rig.now, other, record(5)), record(5));
        rig.senders.on_refused(other);
        rig.acknowledge(4);
        rig.wait(NAMED);
        assert!(rig.senders.all.is_empty() && rig.send(6, false).is_none());
    }

    #[test]
    fn one_that_has_yet_to_leave_names_what_its_failed_predecessors_followed() {
        let mut rig = Rig::default();
        rig.send(1, false);
        rig.acknowledge(1);
        (2..=4).for_each(|it| _ = rig.send(it, false));
        let waiting = record(4).after(record(3).key()).unwrap();
        let named = [3, 2].map(|failed| {
            rig.senders.on_refused(call(failed));
            rig.senders.renamed(call(4), &waiting).unwrap().predecessor()
        });
        let (open, answered) = (Standing::Open(2 * SECOND), Standing::Answered(Duration::ZERO));
        assert_eq!(named, [after(Some(2), open), after(Some(1), answered)]);
    }

    #[test]
    fn later_messages_tell_what_the_successor_of_failed_ones_follows_until_one_is_acknowledged() {
        for failing in [[2, 3], [3, 2]] {
            let mut rig = Rig::default();
            (1..=4).for_each(|it| _ = rig.send(it, false));
            rig.acknowledge(4);
            failing.into_iter().for_each(|it| rig.senders.on_refused(call(it)));
            let name = |number| Predecessor::name(record(number).id()).get();
            let amendment = NonZeroU64::new(name(4) ^ name(1));
            assert_eq!([5, 6].map(|it| rig.send(it, false).unwrap().amendment), [amendment; 2]);
            rig.acknowledge(6);
            assert_eq!(rig.send(7, false).unwrap().amendment, None);
        }
    }

    #[test]
    fn for_a_minute_after_a_restart_a_first_message_follows_an_unknown_one() {
        for (uptime, is_named) in [(3 * SECOND, true), (NAMED, false)] {
            let mut rig = Rig { senders: Senders::new(Some(Instant(0))), now: Instant(0) + uptime };
            let unknown = after(None, Standing::Answered(uptime));
            assert_eq!(rig.send(1, false), unknown.filter(|_| is_named));
        }
    }

    #[test]
    fn any_users_message_names_the_last_from_before_a_stop_unless_that_is_old() {
        let at = |second: u64| Now { instant: Instant(0), wall: Stamp(second * 1_000_000) };
        let (mut senders, first) = (Senders::default(), record(1).key());
        senders.begin(Instant(0), call(1), &record(1), true);
        senders.on_acknowledged(Instant(0), call(1), |_| true);
        let saved = senders.save(at(100)).unwrap();
        let moved = record(2).in_chapter(HOME.chapter(b""));
        let named = [99, 101, 111, 161].map(|second| {
            let (mut senders, other) = (Senders::new(Some(Instant(0))), Call::NOBODY);
            senders.resume(at(second), &saved);
            senders.begin(Instant(0), other, &record(2), true);
            let sent = [record(2), moved.clone()].map(|it| senders.envelop(Instant(0), other, it));
            sent.map(Some) == [record(2).after_straggler(first), moved.after(first)]
        });
        assert_eq!(named, [false, true, false, false]);
    }

    #[test]
    fn in_a_topic_with_chapters_the_last_ones_age_is_told_for_a_day() {
        for (pause, is_told) in [(10 * NAMED, true), (DATED, false)] {
            let mut rig = Rig::default();
            rig.senders.begin(rig.now, call(1), &record(1), true);
            rig.acknowledge(1);
            rig.wait(pause);
            assert_eq!(
                rig.send(2, false),
                after(None, Standing::Answered(pause)).filter(|_| is_told)
            );
        }
    }

    #[test]
    fn a_retry_names_no_later_message_and_stands_for_none_that_came_between() {
        let (mut rig, answered) = (Rig::default(), Standing::Answered(Duration::ZERO));
        let mut publish = |number, is_retry, is_acknowledged| {
            let named = rig.send(number, is_retry);
            match is_acknowledged {
                true => rig.acknowledge(number),
                false => rig.senders.on_refused(call(number)),
            }
            named
        };
        publish(1, false, true);
        publish(2, false, false);
        assert_eq!(publish(2, true, true), after(Some(1), answered));
        assert_eq!(publish(3, false, false), after(Some(2), answered));
        assert_eq!(publish(4, false, true), after(Some(2), answered));
        assert_eq!(publish(3, true, false), after(None, answered));
        assert_eq!(publish(3, true, true), after(None, answered));
        assert_eq!(publish(5, false, false), after(None, answered));
        assert_eq!(publish(6, false, true), after(None, answered));
        assert_eq!(publish(7, false, true), after(Some(6), answered));
    }

    #[test]
    fn no_stamp_tells_of_a_retry_that_is_under_way() {
        let mut rig = Rig::default();
        rig.send(1, false);
        rig.senders.on_refused(call(1));
        rig.send(1, true);
        assert_eq!(rig.send(2, false), after(Some(1), Standing::UNTOLD));
        rig.acknowledge(1);
        assert_eq!(rig.send(3, false), after(Some(2), Standing::Open(SECOND)));
    }

    #[test]
    fn a_retry_waits_for_no_later_message_that_is_under_way() {
        let mut rig = Rig::default();
        rig.send(2, false);
        assert_eq!(rig.send(1, true), after(None, Standing::Answered(Duration::ZERO)));
    }

    #[test]
    fn a_straggler_and_the_last_in_another_part_are_named_as_the_last_release_does() {
        let (Rig { mut senders, now }, first) = (Rig::default(), record(1).key());
        senders.begin(now, call(1), &record(1), false);
        senders.on_acknowledged(now, call(1), |_| true);
        senders.begin(now, call(2), &record(2), false);
        let moved = record(2).in_chapter(HOME.chapter(b""));
        let named = [record(2), moved.clone()].map(|it| Some(senders.envelop(now, call(2), it)));
        assert_eq!(named, [record(2).after_straggler(first), moved.after(first)]);
    }
}
