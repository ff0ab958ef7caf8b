//! Gives each user's pages their turn at the core.
//!
//! A page's size is unknown until it has been read, and may be megabytes. So a page starts only with
//! memory reserved for it, a user has only a few under way, and the rest wait here at no cost to others.
//! A client that leaves frees nothing until the core has answered, or is past its deadline.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use base::MAX_RECORD;
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Call, Command, Page};

use super::focus::Place;
use super::limits::Lease;
use super::mailbox::{MESSAGE_OVERHEAD, size, weight};
use super::usage::Kind;
use super::{DEADLINE, User, clock, too_late};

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

#[derive(Default)]
pub struct Reads {
    running: HashMap<Call, Turn>,
    /// By user, while they have a page under way.
    queues: HashMap<u32, Queue>,
}

/// All that a page holds while the core reads it. Dropping it frees that.
struct Turn {
    user: Arc<User>,
    deadline: Instant,
    memory: Lease,
    place: Arc<()>,
    topic: Place,
}

#[derive(Default)]
struct Queue {
    /// Each of the user's turns has a clone.
    places: Arc<()>,
    waiting: VecDeque<(Instant, Call, (Place, Command))>,
}

impl Queue {
    fn running(&self) -> usize {
        Arc::strong_count(&self.places) - 1
    }
}

/// What has had its turn.
#[derive(Default)]
pub struct Turns {
    pub started: Vec<(Call, Command)>,
    pub refused: Vec<(Call, Refusal)>,
}

impl Reads {
    /// `read` is a [`Command::History`] or a [`Command::More`], with its topic's place.
    pub fn ask(&mut self, user: &Arc<User>, call: Call, read: (Place, Command), turns: &mut Turns) {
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
        let Turn { user, mut memory, place, topic, .. } = self.running.remove(&call)?;
        drop(place);
        let messages = page.map_or(&[][..], |page| &page.messages);
        let size: usize = messages.iter().map(size).sum();
        let bytes = page.map_or(0, |_| MESSAGE_OVERHEAD + size);
        user.usage.add(Kind::Read, bytes);
        user.usage.add_at(clock::wall_clock(), Kind::Read, topic, bytes as i64);
        // A page is encoded a few messages at a time.
        let longest = messages.iter().max_by_key(|it| it.payload.len());
        memory.settle(2 * size + longest.map_or(0, weight));
        user.recent_page.store(size.max(user.recent_page.load(Relaxed) / 4 * 3), Relaxed);
        self.advance(&user, turns);
        Some(memory)
    }

    /// Ends the turns that the core has left unanswered. Returns when to call again.
    pub fn expire(&mut self, now: Instant, turns: &mut Turns) -> Instant {
        let overdue = self.running.extract_if(|_, turn| turn.deadline <= now);
        for (call, user) in overdue.map(|(call, turn)| (call, turn.user)).collect::<Vec<_>>() {
            turns.refused.push((call, too_late()));
            self.advance(&user, turns);
        }
        self.running.values().map(|turn| turn.deadline).min().unwrap_or(now + DEADLINE)
    }

    fn advance(&mut self, user: &Arc<User>, turns: &mut Turns) {
        let Some(queue) = self.queues.get_mut(&user.number) else { return };
        let most = match user.is_admin {
            true => usize::MAX,
            false => (WINDOW / user.recent_page.load(Relaxed).max(1)).clamp(1, MAX_RUNNING),
        };
        while queue.running() < most
            && let Some((asked, call, (topic, mut command))) = queue.waiting.pop_front()
        {
            let allowed = user.check().and_then(|()| user.usage.check(Kind::Read));
            let here = |()| user.usage.check_at(clock::wall_clock(), Kind::Read, topic);
            if let Err(refusal) = allowed.and_then(here).and_then(|()| user.usage.check_request()) {
                turns.refused.push((call, refusal));
                continue;
            }
            let (Command::History { limit, max_bytes, .. } | Command::More { limit, max_bytes }) =
                &mut command
            else {
                unreachable!()
            };
            let each = if user.in_flight.is_ample() { MAX_RECORD } else { SHORT_PAGE_RECORD };
            *max_bytes = (*limit * each).clamp(SHORT_PAGE_BYTES, MAX_PAGE_BYTES).min(*max_bytes);
            match user.in_flight.take(*max_bytes).filter(|_| asked.elapsed() < mesh::DEADLINE) {
                Some(memory) => {
                    let (deadline, place) = (Instant::now() + DEADLINE, queue.places.clone());
                    self.running
                        .insert(call, Turn { user: user.clone(), deadline, memory, place, topic });
                    user.usage.add_request(MESSAGE_OVERHEAD);
                    turns.started.push((call, command));
                }
                None => turns.refused.push((call, too_many())),
            }
        }
        if queue.running() == 0 {
            self.queues.remove(&user.number);
        }
    }
}

fn too_many() -> Refusal {
    Refusal::new(
        Code::Overloaded,
        "this user has too many pages unanswered or unread; retry shortly",
    )
}
