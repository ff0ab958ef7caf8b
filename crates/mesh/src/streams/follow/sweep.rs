//! Sweeps: reading a subscriber's gap from history, while its live messages wait.

use base::{Key, Message};

use super::{Follower, Followers, State};
use crate::api::{Call, Event, MAX_PAGE, MAX_WIDE_PAGE, Notice, Page, Reply, Start};
use crate::client::{Answer, Cut, Reader};
use crate::core::Core;
use crate::wire::cursor::Marks;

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

#[derive(Default)]
pub struct Sweep {
    /// Tells this sweep's pages from those of one that it replaced.
    number: u64,
    large: bool,
    /// Its marks are late enough, as what follows them is held. So it has only to read on up to them.
    cut: Option<Cut>,
    held: Vec<(Message, Option<Marks>)>,
    pub held_weight: usize,
    /// Messages went out of turn before it had a cut, so it will read some of them again.
    overlaps: bool,
}

fn weight(large: bool) -> usize {
    if large { LARGE_SWEEP } else { 1 }
}

impl Core {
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
            match sweep.cut.filter(|_| cursor.front().1.same_keepers(&feeding)) {
                Some(cut) => self.widen(reader, topic, Page::empty(cursor), cut),
                None => {
                    let limit = if sweep.large { MAX_WIDE_PAGE } else { MAX_PAGE };
                    self.read(reader, topic, Start::After(cursor), limit, feeding)
                }
            }
        }
        true
    }

    pub(crate) fn on_swept(&mut self, call: Call, number: u64, large: bool, page: Answer) {
        self.followers.sweeping -= weight(large);
        let Some(State::Sweeping(sweep)) = self.followers.all.get(&call).map(|it| &it.state) else {
            return;
        };
        // A page asked for before the sweep began is still good, but does not show that it is over.
        let current = sweep.number == number;
        // A lap that was under way may have marks from before the sweep.
        let in_lap = self.followers.all[&call].cursor.as_ref().is_some_and(|it| it.lap.is_some());
        let late_enough = current && (sweep.cut.is_some() || !in_lap);
        let cut = page.as_ref().ok().filter(|_| late_enough).and_then(|page| page.1);
        if let Some(Follower { state: State::Sweeping(sweep), given, .. }) =
            self.followers.all.get_mut(&call).map(Box::as_mut)
        {
            sweep.cut = if page.is_ok() { cut } else { sweep.cut };
            // Those must be remembered until then, however many follow.
            if cut.is_some() && std::mem::take(&mut sweep.overlaps) {
                given.split(Key::first_at(self.now.wall).max(given.split_at().unwrap_or(Key::MIN)));
            }
        }
        let Ok((Page { messages, cursors, newer, more, expired, .. }, _)) = page else {
            return self.followers.failed.push(call);
        };
        if expired {
            self.reply(call, Reply::Notice(Notice::Expired));
        }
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
            self.followers.all.get_mut(&call).into_iter().for_each(|it| it.given.join());
        }
    }

    /// Keeps a live message until the sweep is over, so that the user gets them in order.
    pub(super) fn hold(&mut self, call: Call, message: Message, marks: Option<Marks>) {
        let Followers { all, held, .. } = &mut self.followers;
        let Some(Follower { state: State::Sweeping(sweep), given, .. }) =
            all.get_mut(&call).map(Box::as_mut)
        else {
            return;
        };
        let added = size_of::<(Message, Option<Marks>)>() + message.payload.len();
        let key = message.key;
        sweep.held.push((message, marks));
        sweep.held_weight += added;
        *held += added;
        if sweep.held_weight > MAX_HELD || *held > MAX_ALL_HELD {
            *held -= std::mem::take(&mut sweep.held_weight);
            sweep.held = Vec::new();
            self.begin_sweep(call);
        } else if sweep.held_weight > MAX_HELD / 2 && given.split_at().is_none() {
            sweep.overlaps = sweep.cut.is_none();
            // The topic may be faster than any reading. Later messages go out of turn, and the gap
            // grows no more.
            given.split(key.min(Key::first_at(self.now.wall)));
        }
    }
}
