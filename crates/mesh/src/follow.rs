//! The subscriptions of this node's own users: live messages, with any gap filled from history.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Map, Message, Refusal, Topic};

use crate::api::{Call, DEADLINE, Event, MAX_PAGE, MAX_WIDE_PAGE, Page, Reply, Start};
use crate::channel::Channel;
use crate::core::Core;
use crate::cursor::{Cursor, Marks};
use crate::forward::blames_keeper;
use crate::frame::{Delivery, MAX_RELAYS, Print, Since};
use crate::given::{Given, Novelty};
use crate::history::Reader;
use crate::wide::Cut;

/// Reads that fill gaps at one time. A lost relay can open thousands of gaps at once.
const MAX_SWEEPS: usize = 64;
/// One that has proved large counts as this many, which keeps what they reserve within our credit.
const LARGE_SWEEP: usize = 32;
/// Under strain they would add to the queues that make them slow.
const STRAINED_SWEEPS: usize = 4;
/// The weight of the live messages held back during sweeps: by one, and by all together. Beyond
/// either, a sweep drops them and starts again.
const MAX_HELD: usize = 16 << 20;
const MAX_ALL_HELD: usize = 64 << 20;
/// A page that a subscription continues from is no older than this.
const PAGE_AGE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Followers {
    all: Map<Call, Box<Follower>>,
    /// Those that wait for their turn to sweep.
    queue: VecDeque<Call>,
    /// Those whose sweep failed, which wait for the next tick.
    failed: Vec<Call>,
    /// Those not yet answered, in the order of their deadlines.
    starting: VecDeque<(Instant, Call)>,
    sweeping: usize,
    sweeps_begun: u64,
    held: usize,
}

impl Followers {
    pub fn len(&self) -> usize {
        self.all.len()
    }
}

struct Follower {
    topic: Topic,
    /// Everything behind it has been given to the user. `None` until the first start.
    cursor: Option<Cursor>,
    /// Why the channel last failed.
    reason: Refusal,
    state: State,
    given: Given,
    /// Up to here, messages may have been given elsewhere, so only the keepers can say what is new.
    resumed_at: Key,
    /// It has left something to a sweep since the channel last changed keepers. If a relay was just
    /// changing them, that may be on the new ones alone.
    has_swept: bool,
}

enum State {
    /// The channel has not been live since it joined, so it has had no answer.
    Waiting {
        gap: bool,
    },
    Sweeping(Box<Sweep>),
    Live,
}

#[derive(Default)]
struct Sweep {
    /// Tells this sweep's pages from those of one that it replaced.
    number: u64,
    large: bool,
    /// Its marks are late enough, as what follows them is held. So it has only to read on up to them.
    cut: Option<Cut>,
    held: Vec<(Message, Option<Marks>)>,
    held_weight: usize,
}

impl Follower {
    fn is_answered(&self) -> bool {
        !matches!(self.state, State::Waiting { .. })
    }
}

fn weight(large: bool) -> usize {
    if large { LARGE_SWEEP } else { 1 }
}

impl Core {
    /// `exhausted`: everything that had arrived by the marks of `after` lies behind it.
    pub(crate) fn subscribe(
        &mut self,
        call: Call,
        topic: Topic,
        after: Option<Cursor>,
        exhausted: bool,
    ) {
        self.unsubscribe(call);
        let since = after.as_ref().filter(|_| exhausted).map(|cursor| Since {
            marks: cursor.marks.clone(),
            have: vec![Print::of(cursor.through)],
            outage: PAGE_AGE,
        });
        let id = topic.id();
        let follower = Follower {
            topic,
            resumed_at: after.as_ref().map_or(Key::MIN, |cursor| cursor.through),
            reason: Refusal::Unreachable,
            state: State::Waiting { gap: after.is_some() },
            given: Given::default(),
            has_swept: false,
            cursor: after,
        };
        self.followers.all.insert(call, Box::new(follower));
        self.followers.starting.push_back((self.now.instant + DEADLINE, call));
        let joined = self.join_channel(id, MAX_RELAYS, |core, channel| {
            let seamless = since.is_some_and(|since| channel.takes_up(core.now.instant, since));
            if seamless && let Some(follower) = core.followers.all.get_mut(&call) {
                follower.state = State::Waiting { gap: false };
            }
            channel.followers.push(call);
            if channel.is_live() {
                core.resume_follower(call, &channel.cursor, false, false);
            }
            Ok(())
        });
        if let Err(reason) = joined {
            self.followers.all.swap_remove(&call);
            self.reply(call, Reply::Subscribed(Err(reason)));
        }
    }

    pub(crate) fn unsubscribe(&mut self, call: Call) {
        if let Some(follower) = self.followers.all.swap_remove(&call) {
            if let State::Sweeping(sweep) = &follower.state {
                self.followers.held -= sweep.held_weight;
            }
            self.with_channel(follower.topic.id(), |_, channel| {
                channel.followers.retain(|&it| it != call)
            });
        }
    }

    /// The follower's channel is live from `start`, perhaps after a `gap`, or `moved` to other keepers.
    pub(crate) fn resume_follower(
        &mut self,
        call: Call,
        start: &Cursor,
        mut gap: bool,
        moved: bool,
    ) {
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        if let State::Waiting { gap: own } = follower.state {
            (follower.state, gap) = (State::Live, follower.cursor.is_some() && (gap || own));
            let cursor = follower.cursor.get_or_insert_with(|| start.clone()).clone();
            self.reply(call, Reply::Subscribed(Ok(cursor)));
        }
        if gap || (moved && self.followers.all[&call].has_swept) {
            self.begin_sweep(call);
            self.followers.all[&call].has_swept = !moved;
        }
    }

    /// The channel has failed. Followers that have had no answer wait only for the keepers.
    pub(crate) fn refuse_new_followers(&mut self, channel: &mut Channel, reason: Refusal) {
        channel.followers.retain(|&call| {
            let Some(follower) = self.followers.all.get_mut(&call) else { return false };
            follower.reason = reason;
            let refused = !follower.is_answered() && !blames_keeper(reason);
            if refused {
                self.followers.all.swap_remove(&call);
                self.reply(call, Reply::Subscribed(Err(reason)));
            }
            !refused
        });
    }

    /// Gives a live record to the channel's followers, if any, and returns whether it opens.
    /// A `stale` one is a replay or comes from a slow clock, and only the keepers can tell which.
    pub(crate) fn offer_to_followers(
        &mut self,
        channel: &Channel,
        delivery: &Delivery,
        stale: bool,
    ) -> Option<bool> {
        let Delivery { record, arrived, marks, .. } = delivery;
        let opener = self.followers.all.get(channel.followers.first()?)?;
        let Some(message) = opener.topic.open(record) else { return Some(false) };
        self.cache.offer(record.topic(), &message);
        // During an outage the marks stand still, and so must the cursor. If its key went ahead, the
        // whole gap would be late, and slow to read.
        let marks = Some(marks).filter(|marks| *arrived <= marks.newest());
        for &call in &channel.followers {
            let Some(follower) = self.followers.all.get_mut(&call) else { continue };
            let new = !stale
                && message.key > follower.resumed_at
                && follower.given.judge(&message) != Novelty::Unsure;
            match &mut follower.state {
                State::Live if new => self.give_live(call, message.clone(), marks),
                State::Sweeping(sweep) if new => {
                    let added = size_of::<(Message, Marks)>() + record.bytes().len();
                    sweep.held.push((message.clone(), marks.cloned()));
                    sweep.held_weight += added;
                    self.followers.held += added;
                    if sweep.held_weight > MAX_HELD || self.followers.held > MAX_ALL_HELD {
                        self.followers.held -= std::mem::take(&mut sweep.held_weight);
                        sweep.held = Vec::new();
                        self.begin_sweep(call);
                    }
                }
                State::Waiting { gap } => *gap = true,
                _ => self.begin_sweep(call),
            }
        }
        Some(true)
    }

    fn give_live(&mut self, call: Call, message: Message, marks: Option<&Marks>) {
        let Some(cursor) = self.followers.all.get(&call).and_then(|it| it.cursor.as_ref()) else {
            return;
        };
        let mut cursor = cursor.clone();
        if let Some(marks) = marks {
            // A sweep may have read the same keepers further than the stream has got.
            let swept = std::mem::replace(&mut cursor.marks, marks.clone());
            cursor.marks.raise(&swept);
            cursor.through = cursor.through.max(message.key);
        }
        self.give(call, Event { message, cursor });
    }

    fn give(&mut self, call: Call, event: Event) {
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        follower.cursor = Some(event.cursor.clone());
        match follower.given.admit(self.now.instant, &event.message) {
            Novelty::New => self.reply(call, Reply::Event(Box::new(event))),
            Novelty::Repeat => {}
            Novelty::Unsure => self.end_follower(call, Refusal::TooLate),
        }
    }

    fn end_follower(&mut self, call: Call, reason: Refusal) {
        self.unsubscribe(call);
        self.reply(call, Reply::Subscribed(Err(reason)));
    }

    pub(crate) fn begin_sweep(&mut self, call: Call) {
        let Some(follower) = self.followers.all.get_mut(&call).filter(|it| it.is_answered()) else {
            return;
        };
        follower.has_swept = true;
        self.followers.sweeps_begun += 1;
        let number = self.followers.sweeps_begun;
        if let State::Sweeping(sweep) = &mut follower.state {
            // One read at a time: the one that is under way queues the next when its page comes.
            (sweep.number, sweep.cut) = (number, None);
        } else {
            follower.state = State::Sweeping(Box::new(Sweep { number, ..Sweep::default() }));
            self.followers.queue.push_back(call);
        }
    }

    /// Starts the next waiting sweep, if there is room. Returns whether the queue moved.
    pub(crate) fn start_sweep(&mut self) -> bool {
        if self.followers.queue.is_empty() {
            return false;
        }
        let room = if self.is_strained() { STRAINED_SWEEPS } else { MAX_SWEEPS };
        let Some(call) = self.followers.queue.pop_front_if(|_| self.followers.sweeping < room)
        else {
            return false;
        };
        if let Some(follower) = self.followers.all.get(&call)
            && let (State::Sweeping(sweep), Some(cursor)) = (&follower.state, &follower.cursor)
        {
            // The keepers that feed the channel hold whatever it has seen.
            let channel = self.channels.get(&cursor.topic).filter(|channel| channel.is_live());
            let Some(feeding) = channel.map(|channel| channel.cursor.marks.clone()) else {
                self.followers.failed.push(call);
                return true;
            };
            let reader = Reader::Sweep { call, sweep: sweep.number, large: sweep.large };
            let (topic, cursor) = (follower.topic.clone(), cursor.clone());
            self.followers.sweeping += weight(sweep.large);
            match sweep.cut.filter(|_| cursor.marks.same_keepers(&feeding)) {
                Some(cut) => self.widen(reader, topic, Page::empty(cursor), cut),
                None => {
                    let limit = if sweep.large { MAX_WIDE_PAGE } else { MAX_PAGE };
                    self.read(reader, topic, Start::After(cursor), limit, feeding)
                }
            }
        }
        true
    }

    pub(crate) fn on_swept(
        &mut self,
        call: Call,
        number: u64,
        large: bool,
        page: Result<Page, Refusal>,
    ) {
        self.followers.sweeping -= weight(large);
        let Some(State::Sweeping(sweep)) = self.followers.all.get(&call).map(|it| &it.state) else {
            return;
        };
        // A page asked for before the sweep began is still good, but does not show that it is over.
        let current = sweep.number == number;
        let from = self.followers.all[&call].cursor.as_ref().map(|cursor| cursor.through);
        // The key moves on only once nothing is late, and the marks are then the keepers' latest.
        let onward = |page: &&Page| current && Some(page.newer.through) > from;
        let cut = page.as_ref().ok().filter(onward).and_then(Cut::after);
        if let Some(State::Sweeping(sweep)) =
            self.followers.all.get_mut(&call).map(|it| &mut it.state)
        {
            sweep.cut = cut;
        }
        let Ok(Page { messages, cursors, newer, more, .. }) = page else {
            return self.followers.failed.push(call);
        };
        messages
            .into_iter()
            .zip(cursors)
            .for_each(|(message, cursor)| self.give(call, Event { message, cursor }));
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        let swept = follower.cursor.insert(newer).marks.clone();
        if let State::Sweeping(sweep) = &mut follower.state {
            sweep.large = more;
        }
        if more || !current {
            return self.followers.queue.push_back(call);
        }
        if let State::Sweeping(sweep) = std::mem::replace(&mut follower.state, State::Live) {
            self.followers.held -= sweep.held_weight;
            for (message, marks) in sweep.held {
                // Other keepers' marks may cover what was left to the sweep, and only they hold.
                let marks = marks.filter(|marks| marks.same_keepers(&swept));
                self.give_live(call, message, marks.as_ref());
            }
        }
    }

    pub(crate) fn tend_followers(&mut self) {
        self.followers.queue.extend(self.followers.failed.drain(..));
        while let Some((_, call)) =
            self.followers.starting.pop_front_if(|(at, _)| *at <= self.now.instant)
        {
            if let Some(reason) =
                self.followers.all.get(&call).filter(|it| !it.is_answered()).map(|it| it.reason)
            {
                self.end_follower(call, reason);
            }
        }
        if self.followers.starting.is_empty() {
            self.followers.starting.shrink_to_fit();
        }
    }
}
