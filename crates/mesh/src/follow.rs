//! The subscriptions of this node's own users: live messages, with any gap filled from history.

use std::collections::VecDeque;

use base::{Instant, Key, Map, Message, Record, Refusal, Topic};

use crate::api::{Call, DEADLINE, Event, MAX_PAGE, Page, Reply, Start};
use crate::channel::Channel;
use crate::core::Core;
use crate::cursor::{Cursor, Marks};
use crate::forward::blames_keeper;
use crate::frame::MAX_RELAYS;
use crate::given::{Given, Novelty};
use crate::history::Reader;

/// Reads that fill gaps at one time. A lost relay can open thousands of gaps at once.
const MAX_SWEEPS: usize = 64;
/// One that has proved large counts as this many, which keeps what they reserve within our credit.
const LARGE_SWEEP: usize = 32;
/// Live messages held back during a sweep. Beyond that, the sweep starts again.
const MAX_HELD: usize = 4096;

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
    answered: bool,
    /// Why the channel last failed.
    reason: Refusal,
    state: State,
    given: Given,
    /// Up to here, messages may have been given elsewhere, so only the keepers can say what is new.
    resumed_at: Key,
}

enum State {
    /// The channel is not live.
    Waiting,
    Sweeping(Box<Sweep>),
    Live,
}

struct Sweep {
    /// Tells this sweep's pages from those of one that it replaced.
    number: u64,
    large: bool,
    /// The keepers that feed the channel, which hold whatever it has seen.
    prefer: Marks,
    held: Vec<(Message, Marks)>,
}

fn weight(large: bool) -> usize {
    if large { LARGE_SWEEP } else { 1 }
}

impl Core {
    pub(crate) fn subscribe(&mut self, call: Call, topic: Topic, after: Option<Cursor>) {
        self.unsubscribe(call);
        let id = topic.id();
        let follower = Follower {
            topic,
            resumed_at: after.as_ref().map_or(Key::MIN, |cursor| cursor.through),
            cursor: after,
            answered: false,
            reason: Refusal::Unreachable,
            state: State::Waiting,
            given: Given::default(),
        };
        self.followers.all.insert(call, Box::new(follower));
        self.followers.starting.push_back((self.now.instant + DEADLINE, call));
        let joined = self.join_channel(id, MAX_RELAYS, |core, channel| {
            channel.followers.push(call);
            if channel.live {
                core.resume_follower(call, &channel.cursor);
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
            self.with_channel(follower.topic.id(), |_, channel| {
                channel.followers.retain(|&it| it != call)
            });
        }
    }

    /// The follower's channel is live from `start`.
    pub(crate) fn resume_follower(&mut self, call: Call, start: &Cursor) {
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        let gap = follower.cursor.is_some();
        let cursor = follower.cursor.get_or_insert_with(|| start.clone()).clone();
        follower.state = State::Live;
        if !std::mem::replace(&mut follower.answered, true) {
            self.reply(call, Reply::Subscribed(Ok(cursor)));
        }
        if gap {
            self.begin_sweep(call, &start.marks);
        }
    }

    pub(crate) fn interrupt_followers(&mut self, channel: &mut Channel, reason: Refusal) {
        channel.followers.retain(|&call| {
            let Some(follower) = self.followers.all.get_mut(&call) else { return false };
            (follower.state, follower.reason) = (State::Waiting, reason);
            let refused = !follower.answered && !blames_keeper(reason);
            if refused {
                self.followers.all.swap_remove(&call);
                self.reply(call, Reply::Subscribed(Err(reason)));
            }
            !refused
        });
    }

    /// Gives a live record to the channel's followers, and returns whether they could open it.
    /// A `stale` one is a replay or comes from a slow clock, and only the keepers can tell which.
    pub(crate) fn offer_to_followers(
        &mut self,
        channel: &Channel,
        record: &Record,
        stale: bool,
    ) -> bool {
        let opener = channel.followers.first().and_then(|call| self.followers.all.get(call));
        let Some(message) = opener.and_then(|follower| follower.topic.open(record)) else {
            return false;
        };
        let marks = &channel.cursor.marks;
        for &call in &channel.followers {
            let Some(follower) = self.followers.all.get_mut(&call) else { continue };
            let new = !stale
                && message.key > follower.resumed_at
                && follower.given.judge(&message) != Novelty::Unsure;
            match &mut follower.state {
                State::Live if new => self.give_live(call, message.clone(), marks),
                State::Sweeping(sweep) if new && sweep.held.len() < MAX_HELD => {
                    sweep.held.push((message.clone(), marks.clone()));
                }
                _ => self.begin_sweep(call, marks),
            }
        }
        true
    }

    fn give_live(&mut self, call: Call, message: Message, marks: &Marks) {
        let Some(cursor) = self.followers.all.get(&call).and_then(|it| it.cursor.as_ref()) else {
            return;
        };
        // A sweep may have read the same keepers further than the stream has got.
        let mut marks = marks.clone();
        marks.raise(&cursor.marks);
        let cursor =
            Cursor { topic: cursor.topic, through: cursor.through.max(message.key), marks };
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

    pub(crate) fn begin_sweep(&mut self, call: Call, prefer: &Marks) {
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        // One read at a time: a sweep that is under way queues this one when its page comes.
        if !matches!(follower.state, State::Sweeping(_)) {
            self.followers.queue.push_back(call);
        }
        let held = match &mut follower.state {
            State::Sweeping(sweep) if sweep.held.len() < MAX_HELD => {
                std::mem::take(&mut sweep.held)
            }
            _ => Vec::new(),
        };
        self.followers.sweeps_begun += 1;
        follower.state = State::Sweeping(Box::new(Sweep {
            number: self.followers.sweeps_begun,
            large: false,
            prefer: prefer.clone(),
            held,
        }));
    }

    /// Starts the next waiting sweep, if there is room. Returns whether the queue moved.
    pub(crate) fn start_sweep(&mut self) -> bool {
        let Some(call) =
            self.followers.queue.pop_front_if(|_| self.followers.sweeping < MAX_SWEEPS)
        else {
            return false;
        };
        if let Some(follower) = self.followers.all.get(&call)
            && let (State::Sweeping(sweep), Some(cursor)) = (&follower.state, &follower.cursor)
        {
            let (reader, start) = (
                Reader::Sweep { call, sweep: sweep.number, large: sweep.large },
                Start::After(cursor.clone()),
            );
            self.followers.sweeping += weight(sweep.large);
            self.read(reader, follower.topic.clone(), start, MAX_PAGE, sweep.prefer.clone());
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
        let Ok(Page { messages, cursors, newer, more, .. }) = page else {
            return self.followers.failed.push(call);
        };
        messages
            .into_iter()
            .zip(cursors)
            .for_each(|(message, cursor)| self.give(call, Event { message, cursor }));
        let Some(follower) = self.followers.all.get_mut(&call) else { return };
        follower.cursor = Some(newer);
        if let State::Sweeping(sweep) = &mut follower.state {
            sweep.large = more;
        }
        if more || !current {
            return self.followers.queue.push_back(call);
        }
        if let State::Sweeping(sweep) = std::mem::replace(&mut follower.state, State::Live) {
            sweep
                .held
                .into_iter()
                .for_each(|(message, marks)| self.give_live(call, message, &marks));
        }
    }

    pub(crate) fn tend_followers(&mut self) {
        self.followers.queue.extend(self.followers.failed.drain(..));
        while let Some((_, call)) =
            self.followers.starting.pop_front_if(|(at, _)| *at <= self.now.instant)
        {
            if let Some(reason) =
                self.followers.all.get(&call).filter(|it| !it.answered).map(|it| it.reason)
            {
                self.end_follower(call, reason);
            }
        }
        if self.followers.starting.is_empty() {
            self.followers.starting.shrink_to_fit();
        }
    }
}
