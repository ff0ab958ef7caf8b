//! The subscriptions of this node's own users: live messages, with any gap filled from history.

mod clocks;
mod sweep;

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Key, Map, Message, Refusal, Stamp, Topic};

use self::clocks::Clocks;
use self::sweep::Sweep;
use crate::api::{Call, DEADLINE, Event, Notice, Reply};
use crate::core::Core;
use crate::streams::channel::Channel;
use crate::streams::given::{Given, Novelty};
use crate::transfer::blames_keeper;
use crate::wire::cursor::{Cursor, Marks};
use crate::wire::frame::{Delivery, MAX_RELAYS, Print, Since};

/// A page that a subscription continues from is no older than this.
const PAGE_AGE: Duration = Duration::from_secs(20);
/// The arrivals of one message at its keepers, by their clocks, are seldom further apart.
const SPREAD: Duration = Duration::from_secs(2);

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

    pub fn given(&self, call: Call) -> Option<&Given> {
        Some(&self.all.get(&call)?.given)
    }
}

struct Follower {
    topic: Topic,
    /// Everything behind it has been given to the user. `None` until the first start.
    cursor: Option<Cursor>,
    /// Why the channel last failed.
    reason: Refusal,
    /// The user has been told of that, and not yet that it is over.
    interrupted: bool,
    state: State,
    given: Given,
    /// Up to here, messages may have been given elsewhere.
    resumed_at: Key,
    /// But not those that arrived after this.
    resumed_mark: Stamp,
    /// Where it went live.
    began_at: Key,
    clocks: Clocks,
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

/// What a channel knows of a message that it passes on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    /// It is recent, or a keeper has just sent it.
    Current,
    /// It is older than the channel remembers, so a relay may be replaying it.
    Old { billed: bool },
}

impl Follower {
    /// Whether a live message can be given or dropped. If not, only the keepers can tell.
    fn may_take(&self, now: Instant, message: &Message, arrived: Stamp, age: Age) -> bool {
        let of_the_present = || self.clocks.have_shown(now, message.key.sent_at);
        let arrived_since = || {
            arrived - self.resumed_mark > SPREAD || arrived > self.resumed_mark && of_the_present()
        };
        (message.key > self.resumed_at || arrived_since())
            && match (self.given.judge(message), age) {
                (Novelty::Unsure, _) => false,
                (_, Age::Current) => true,
                (Novelty::New, Age::Old { .. }) => message.key > self.began_at || of_the_present(),
                // One that a relay charges for may stand in a real message's place.
                (Novelty::Repeat, Age::Old { billed }) => !billed,
            }
    }

    fn is_answered(&self) -> bool {
        !matches!(self.state, State::Waiting { .. })
    }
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
            interrupted: false,
            state: State::Waiting { gap: after.is_some() },
            began_at: Key::MAX,
            resumed_mark: after.as_ref().map_or(Stamp(0), |cursor| cursor.marks.newest()),
            clocks: Clocks::new(self.now),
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
            follower.began_at = cursor.through;
            self.reply(call, Reply::Subscribed(Ok(Box::new(cursor))));
        }
        if std::mem::take(&mut self.followers.all[&call].interrupted) {
            self.reply(call, Reply::Notice(Notice::Live));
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
            let news = std::mem::replace(&mut follower.reason, reason) != reason;
            let refused = !follower.is_answered() && !blames_keeper(reason);
            if follower.is_answered()
                && (!std::mem::replace(&mut follower.interrupted, true) || news)
            {
                self.reply(call, Reply::Notice(Notice::Interrupted(reason)));
            } else if refused {
                self.followers.all.swap_remove(&call);
                self.reply(call, Reply::Subscribed(Err(reason)));
            }
            !refused
        });
    }

    /// Gives a live record to the channel's followers, if any, and returns whether it opens.
    pub(crate) fn offer_to_followers(
        &mut self,
        channel: &Channel,
        delivery: &Delivery,
        age: Age,
    ) -> Option<bool> {
        let Delivery { record, arrived, marks, .. } = delivery;
        let opener = self.followers.all.get(channel.followers.first()?)?;
        let Some(message) = opener.topic.open(record) else { return Some(false) };
        self.cache_message(record.topic(), &message);
        // During an outage the marks stand still, and so must the cursor. If its key went ahead, the
        // whole gap would be late, and slow to read.
        let marks = Some(marks).filter(|marks| *arrived <= marks.newest());
        for &call in &channel.followers {
            let Some(follower) = self.followers.all.get_mut(&call) else { continue };
            let new = follower.may_take(self.now.instant, &message, *arrived, age);
            let ahead = follower.given.split_at().is_some_and(|through| message.key > through);
            match &mut follower.state {
                State::Live if new => self.give_live(call, message.clone(), marks),
                State::Sweeping(_) if new && ahead => self.give_live(call, message.clone(), None),
                State::Sweeping(_) if new => self.hold(call, message.clone(), marks.cloned()),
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
            Novelty::New => {
                if event.message.key <= follower.began_at {
                    follower.clocks.learn(self.now.instant, event.message.key.sent_at);
                }
                self.reply(call, Reply::Event(Box::new(event)))
            }
            Novelty::Repeat => {}
            Novelty::Unsure => self.end_follower(call, Refusal::TooLate),
        }
    }

    fn end_follower(&mut self, call: Call, reason: Refusal) {
        self.unsubscribe(call);
        self.reply(call, Reply::Subscribed(Err(reason)));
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
