//! Gives each user's pages their turn at the core.
//!
//! A page's size is unknown until it has been read, and may be megabytes. So a page starts only with
//! memory reserved for it, a user has only a few under way, and the rest wait here at no cost to others.
//! A client that leaves frees nothing until the core has answered, or is past its deadline.
//!
//! The backlogs of resumed streams come in crowds. They have memory of their own, and are never
//! refused for want of it: users take turns, for as long as that needs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use base::MAX_RECORD;
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Call, Command, Page};
use users::{Kind, Lease, RingPosition, Share, User};

use super::mailbox::{MESSAGE_OVERHEAD, size, weight};
use super::{DEADLINE, clock, too_late};

/// A user has as many pages under way as would fill this, going by their last ones.
const WINDOW: usize = 512 << 10;
const MAX_RUNNING: usize = 32;
const MAX_WAITING: usize = 1024;
/// While a page of theirs has waited this long, a user's next ones are refused at once.
const MAX_WAIT: Duration = Duration::from_secs(2);
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A user who already holds much memory gets pages of this size, or of so much a message.
const SHORT_PAGE_BYTES: usize = 128 << 10;
const SHORT_PAGE_RECORD: usize = 1 << 10;
/// A page takes so many times its messages' size.
const COPIES: usize = 2;
/// Backlogs that the node reads at once. More would only wait in the network, in front of publishes.
const MAX_BACKLOGS: usize = 64;
/// Only a user who keeps leaving can have this many waiting.
const MAX_WAITING_BACKLOGS: usize = 1 << 16;
/// How often backlogs that wait for memory look for it.
const POLL: Duration = Duration::from_millis(50);

pub struct Read {
    pub topic: RingPosition,
    /// A [`Command::History`] or a [`Command::More`].
    pub command: Command,
    /// The [`Command::Resume`] before a backlog's first page. It waits with that, or those of a crowd
    /// would all stand in the core's queue, in front of publishes.
    pub opening: Option<Box<Command>>,
}

type Waiting = (Instant, Call, Read);

#[derive(Default)]
pub struct Reads {
    running: HashMap<Call, Turn>,
    /// By user, while they have a page under way.
    queues: HashMap<u32, Queue>,
    /// The same for backlogs, or while one of theirs waits.
    backlogs: HashMap<u32, Queue>,
    /// The users whose backlogs wait, by their next turns.
    rota: VecDeque<Arc<User>>,
    running_backlogs: usize,
}

/// All that a page holds while the core reads it. Dropping it frees that.
struct Turn {
    user: Arc<User>,
    deadline: Instant,
    memory: Lease,
    place: Arc<()>,
    topic: RingPosition,
    is_backlog: bool,
}

#[derive(Default)]
struct Queue {
    /// Each of the user's turns has a clone.
    places: Arc<()>,
    waiting: VecDeque<Waiting>,
}

impl Queue {
    fn running(&self) -> usize {
        Arc::strong_count(&self.places) - 1
    }

    /// Starts a read that has its `memory`, or refuses it.
    fn start(
        &self,
        user: &Arc<User>,
        call: Call,
        Read { topic, command, opening }: Read,
        memory: Result<Lease, Refusal>,
        turns: &mut Turns,
    ) -> Option<(Call, Turn)> {
        let memory = memory.map_err(|refusal| turns.refused.push((call, refusal))).ok()?;
        let (deadline, place) = (Instant::now() + DEADLINE, self.places.clone());
        let is_backlog = matches!(command, Command::More { .. });
        user.usage.add_request(MESSAGE_OVERHEAD);
        turns.started.extend(opening.map(|it| (call, *it)));
        turns.started.push((call, command));
        Some((call, Turn { user: user.clone(), deadline, memory, place, topic, is_backlog }))
    }
}

/// What has had its turn.
#[derive(Default)]
pub struct Turns {
    pub started: Vec<(Call, Command)>,
    pub refused: Vec<(Call, Refusal)>,
}

impl Reads {
    pub fn ask(&mut self, user: &Arc<User>, call: Call, read: Read, turns: &mut Turns) {
        if matches!(read.command, Command::More { .. }) {
            let waiting = &mut self.backlogs.entry(user.number).or_default().waiting;
            if waiting.len() >= MAX_WAITING_BACKLOGS {
                return turns.refused.push((call, too_many()));
            }
            self.rota.extend(waiting.is_empty().then(|| user.clone()));
            waiting.push_back((Instant::now(), call, read));
            return self.advance_backlogs(turns);
        }
        let queue = self.queues.entry(user.number).or_default();
        let is_slow = queue.waiting.front().is_some_and(|(asked, ..)| asked.elapsed() > MAX_WAIT);
        if is_slow || queue.waiting.len() >= MAX_WAITING {
            return turns.refused.push((call, too_many()));
        }
        queue.waiting.push_back((Instant::now(), call, read));
        self.advance(user, turns);
    }

    /// Takes the core's answer to `call`. Returns the memory for it, unless it is too late.
    pub fn finish(&mut self, call: Call, page: Option<&Page>, turns: &mut Turns) -> Option<Lease> {
        let Turn { user, mut memory, place, topic, is_backlog, .. } = self.running.remove(&call)?;
        drop(place);
        let messages = page.map_or(&[][..], |page| &page.messages);
        let size: usize = messages.iter().map(size).sum();
        let bytes = page.map_or(0, |_| MESSAGE_OVERHEAD + size);
        user.usage.add(Kind::Read, bytes);
        user.usage.add_at(clock::wall_clock(), Kind::Read, topic, bytes as i64);
        // A page is encoded a few messages at a time.
        let longest = messages.iter().max_by_key(|it| it.payload.len());
        memory.settle(COPIES * size + longest.map_or(0, weight));
        user.recent_page.store(size.max(user.recent_page.load(Relaxed) / 4 * 3), Relaxed);
        self.follow(&user, is_backlog, turns);
        Some(memory)
    }

    /// Ends the turns that the core has left unanswered. Returns when to call again.
    pub fn expire(&mut self, now: Instant, turns: &mut Turns) -> Instant {
        let overdue = self.running.extract_if(|_, turn| turn.deadline <= now);
        let overdue: Vec<_> = overdue.map(|(call, it)| (call, it.user, it.is_backlog)).collect();
        for (call, user, is_backlog) in overdue {
            turns.refused.push((call, too_late()));
            self.follow(&user, is_backlog, turns);
        }
        self.advance_backlogs(turns);
        let next = now + if self.has_waiting_backlogs() { POLL } else { DEADLINE };
        self.running.values().map(|turn| turn.deadline).fold(next, Instant::min)
    }

    pub fn has_waiting_backlogs(&self) -> bool {
        !self.rota.is_empty()
    }

    /// Starts what has waited for a turn that is now over.
    fn follow(&mut self, user: &Arc<User>, was_backlog: bool, turns: &mut Turns) {
        if !was_backlog {
            return self.advance(user, turns);
        }
        self.running_backlogs -= 1;
        self.forget_if_idle(user);
        self.advance_backlogs(turns);
    }

    fn advance(&mut self, user: &Arc<User>, turns: &mut Turns) {
        let Some(queue) = self.queues.get_mut(&user.number) else { return };
        while queue.running() < window(user)
            && let Some((asked, call, mut read)) = queue.waiting.pop_front()
        {
            let (is_late, memory) =
                (asked.elapsed() >= mesh::DEADLINE, reserve(&mut read.command, &user.in_flight));
            // Most pages need far less than was reserved for them.
            if memory.is_none() && !is_late && queue.running() > 0 {
                return queue.waiting.push_front((asked, call, read));
            }
            let memory = check(user, read.topic)
                .and_then(|()| memory.filter(|_| !is_late).ok_or_else(too_many));
            self.running.extend(queue.start(user, call, read, memory, turns));
        }
        if queue.running() == 0 {
            self.queues.remove(&user.number);
        }
    }

    fn advance_backlogs(&mut self, turns: &mut Turns) {
        let mut passed = 0;
        while self.running_backlogs < MAX_BACKLOGS
            && passed < self.rota.len().min(MAX_BACKLOGS)
            && let Some(user) = self.rota.pop_front()
        {
            let queue = self.backlogs.get_mut(&user.number).expect("one of theirs waits");
            let has_place = queue.running() < window(&user);
            let (.., Read { command, .. }) = queue.waiting.front_mut().expect("as above");
            match has_place.then(|| reserve(command, &user.backlogs)).flatten() {
                Some(memory) => {
                    let (_, call, read) = queue.waiting.pop_front().expect("as above");
                    let memory = check(&user, read.topic).map(|()| memory);
                    let turn = queue.start(&user, call, read, memory, turns);
                    self.running_backlogs += usize::from(turn.is_some());
                    self.running.extend(turn);
                    passed = 0;
                }
                None => passed += 1,
            }
            match queue.waiting.is_empty() {
                true => self.forget_if_idle(&user),
                false => self.rota.push_back(user),
            }
        }
    }

    fn forget_if_idle(&mut self, user: &User) {
        let is_idle = |it: &Queue| it.running() == 0 && it.waiting.is_empty();
        if self.backlogs.get(&user.number).is_some_and(is_idle) {
            self.backlogs.remove(&user.number);
        }
    }
}

/// How many pages a user may have under way, and how many backlogs.
fn window(user: &User) -> usize {
    match user.is_admin {
        true => usize::MAX,
        false => (WINDOW / user.recent_page.load(Relaxed).max(1)).clamp(1, MAX_RUNNING),
    }
}

/// Whether a user may read `topic` now.
fn check(user: &User, topic: RingPosition) -> Result<(), Refusal> {
    user.check()?;
    user.usage.check(Kind::Read)?;
    user.usage.check_at(clock::wall_clock(), Kind::Read, topic)?;
    user.usage.check_request()
}

/// Takes memory for a read, and limits the read to that. It is short unless memory is ample.
fn reserve(read: &mut Command, share: &Arc<Share>) -> Option<Lease> {
    let (Command::History { limit, max_bytes, .. } | Command::More { limit, max_bytes }) = read
    else {
        unreachable!()
    };
    let is_ample = share.is_ample() && share.has_ample_pool();
    let each = if is_ample { MAX_RECORD } else { SHORT_PAGE_RECORD };
    let bytes = (*limit * each).clamp(SHORT_PAGE_BYTES, MAX_PAGE_BYTES).min(*max_bytes);
    share.take(COPIES * bytes).inspect(|_| *max_bytes = bytes)
}

fn too_many() -> Refusal {
    Refusal::new(
        Code::Overloaded,
        "this user has too many pages unanswered or unread; retry shortly",
    )
}
