//! The bells that have not been answered, and when each listener's are repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Instant, Map, NodeId, TopicId};
use hashlink::LinkedHashMap;

use crate::wire::bell::{Bell, EVERY_TOPIC, MAX_BELLS, Watcher};
use crate::wire::frame::ShortId;

/// The gap between repeats doubles from the first to the usual. After a long silence it is a part of that.
const FIRST_GAP: Duration = Duration::from_secs(1);
const USUAL_GAP: Duration = Duration::from_secs(8);
const PART: u32 = 16;
const LONGEST_GAP: Duration = Duration::from_secs(600);
/// A listener that is silent for so long gets no more repeats.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// How many may be owed.
#[derive(Clone, Copy)]
pub struct Limits {
    pub bells: usize,
    /// At most half of that.
    pub listeners: usize,
}

pub struct Owed {
    limits: Limits,
    /// The one that has been silent for the longest time is first.
    calls: LinkedHashMap<NodeId, Call>,
    count: usize,
    repeats: BTreeSet<(Instant, NodeId)>,
    /// What is to leave now, and whether it is a repeat.
    due: Map<NodeId, (Vec<TopicId>, bool)>,
    /// Bells that are no longer owed, though they were not answered.
    pub dropped: Vec<(NodeId, TopicId)>,
}

/// All that one listener is owed.
struct Call {
    /// In the order in which they were last sent.
    debts: LinkedHashMap<TopicId, Debt>,
    entries: [ShortId; 2],
    /// Its last sign of life or new bell, and the repeats since.
    since: Instant,
    tries: u32,
    next: Instant,
}

pub struct Debt {
    pub bell: Bell,
    /// An answer with a lower number is to an earlier bell.
    first: u64,
    sent: Instant,
    /// The nonce of the listener's last request that has asked for bells since then.
    pub rearmed: Option<[u8; 8]>,
}

/// Bells that leave together.
pub struct Peal {
    pub listener: NodeId,
    pub bells: Vec<Bell>,
    pub entries: [ShortId; 2],
    pub tries: u32,
}

impl Owed {
    pub fn new(limits: Limits) -> Self {
        let (calls, count, repeats, due, dropped) = Default::default();
        Self { limits, calls, count, repeats, due, dropped }
    }

    pub fn has(&self, listener: &NodeId) -> bool {
        self.calls.contains_key(listener)
    }

    pub fn debt(&mut self, listener: &NodeId, topic: TopicId) -> Option<&mut Debt> {
        self.calls.get_mut(listener)?.debts.get_mut(&topic)
    }

    pub fn entries(&self, listener: &NodeId) -> [ShortId; 2] {
        self.calls.get(listener).map_or([Watcher::NO_ENTRY; 2], |it| it.entries)
    }

    /// Sends `bell` now. If one for its topic is owed already, it only takes the place of that.
    pub fn add(&mut self, now: Instant, listener: NodeId, entries: [ShortId; 2], bell: Bell) {
        if let Some(debt) = self.debt(&listener, bell.topic) {
            // Either may name the later arrival.
            debt.bell = Bell { arrivals: <_>::default(), ..bell };
            return;
        }
        let (topic, first) = (bell.topic, bell.number);
        if !self.has(&listener) {
            let (debts, next) = (LinkedHashMap::new(), Instant::MAX);
            self.calls.insert(listener, Call { debts, entries, since: now, tries: 0, next });
        }
        self.calls[&listener].debts.insert(topic, Debt { bell, first, sent: now, rearmed: None });
        self.count += 1;
        self.due.entry(listener).or_default().0.push(topic);
        self.start_over(now, &listener, FIRST_GAP);
        if self.calls.len() > self.limits.listeners {
            self.calls.front().map(|it| *it.0).inspect(|it| self.give_up(it));
        }
        if self.count > self.limits.bells {
            self.merge_longest(now, first);
        }
    }

    /// Takes out the bell that an answer with this `number` is to.
    pub fn settle(&mut self, listener: &NodeId, topic: TopicId, number: u64) -> Option<Debt> {
        let call = self.calls.get_mut(listener)?;
        call.debts.get(&topic).filter(|it| (it.first..=it.bell.number).contains(&number))?;
        let debt = call.debts.remove(&topic);
        self.count -= 1;
        if call.debts.is_empty() {
            self.give_up(listener);
        }
        debt
    }

    /// A listener has `answered` so many. That pays for twice as many of those which it may never have had.
    pub fn on_answered(&mut self, now: Instant, listener: &NodeId, answered: usize) {
        if self.has(listener) && answered > 0 {
            self.start_over(now, listener, FIRST_GAP);
            self.repeat(now, listener, 2 * answered, USUAL_GAP);
        }
    }

    /// The listener has linked to us, or asked us for something.
    pub fn on_sign_of_life(&mut self, now: Instant, listener: &NodeId) {
        if self.calls.get(listener).is_some_and(|it| it.tries > 0) {
            // A new link needs a moment to be welcomed.
            self.start_over(now, listener, FIRST_GAP / 4);
        }
    }

    pub fn next_wake(&self) -> Instant {
        self.repeats.first().map_or(Instant::MAX, |it| it.0)
    }

    pub fn wake(&mut self, now: Instant) {
        while let Some(&(_, listener)) = self.repeats.first().filter(|it| it.0 <= now) {
            let call = &mut self.calls[&listener];
            let silence = now - call.since;
            if silence > PATIENCE {
                self.give_up(&listener);
                continue;
            }
            call.tries += 1;
            let gap = (FIRST_GAP * 2_u32.pow(call.tries.min(8))).min(USUAL_GAP);
            self.schedule(&listener, now + gap.max(silence / PART).min(LONGEST_GAP));
            self.repeat(now, &listener, MAX_BELLS, FIRST_GAP / 2);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.due.is_empty()
    }

    /// `renew` may bring each bell up to date.
    pub fn take_peal(&mut self, mut renew: impl FnMut(&NodeId, &mut Bell)) -> Option<Peal> {
        loop {
            let (&listener, (topics, is_repeat)) = self.due.last_mut()?;
            let (some, is_repeat) =
                (topics.split_off(topics.len().saturating_sub(MAX_BELLS)), *is_repeat);
            if topics.is_empty() {
                self.due.pop();
            }
            let Some(call) = self.calls.get_mut(&listener) else { continue };
            let mut renewed = |topic| {
                let bell = &mut call.debts.get_mut(&topic)?.bell;
                renew(&listener, bell);
                Some(bell.clone())
            };
            let bells: Vec<_> = some.into_iter().filter_map(&mut renewed).collect();
            if !bells.is_empty() {
                let tries = if is_repeat { call.tries } else { 0 };
                return Some(Peal { listener, bells, entries: call.entries, tries });
            }
        }
    }

    pub fn check(&self) {
        debug_assert_eq!(self.count, self.calls.values().map(|it| it.debts.len()).sum::<usize>());
        debug_assert_eq!(self.repeats.len(), self.calls.len());
    }

    /// Sends up to `most` of the bells that left at least `age` ago, the oldest first.
    fn repeat(&mut self, now: Instant, listener: &NodeId, most: usize, age: Duration) {
        let debts = &mut self.calls[listener].debts;
        for _ in 0..most {
            let Some((&topic, _)) = debts.front().filter(|it| now - it.1.sent >= age) else {
                return;
            };
            debts.to_back(&topic).expect("it was just seen").sent = now;
            let (topics, is_repeat) = self.due.entry(*listener).or_default();
            topics.push(topic);
            *is_repeat = true;
        }
    }

    /// The next repeat comes within `gap`, and those after it as if the bell were new.
    fn start_over(&mut self, now: Instant, listener: &NodeId, gap: Duration) {
        let call = self.calls.to_back(listener).expect("it is owed a bell");
        (call.since, call.tries) = (now, 0);
        let next = call.next.min(now + gap);
        self.schedule(listener, next);
    }

    fn schedule(&mut self, listener: &NodeId, at: Instant) {
        let last = std::mem::replace(&mut self.calls[listener].next, at);
        self.repeats.remove(&(last, *listener));
        self.repeats.insert((at, *listener));
    }

    fn give_up(&mut self, listener: &NodeId) {
        let call = self.calls.remove(listener).expect("it is owed a bell");
        self.repeats.remove(&(call.next, *listener));
        self.count -= call.debts.len();
        self.dropped.extend(call.debts.keys().map(|topic| (*listener, *topic)));
    }

    /// Makes room at the cost of whoever takes the most: one bell stands for all of its own.
    fn merge_longest(&mut self, now: Instant, number: u64) {
        let longest = self.calls.iter().max_by_key(|it| it.1.debts.len());
        let (listener, entries) = longest.map(|it| (*it.0, it.1.entries)).expect("some are owed");
        self.give_up(&listener);
        self.add(
            now,
            listener,
            entries,
            Bell { topic: EVERY_TOPIC, number, arrivals: <_>::default() },
        );
    }
}
