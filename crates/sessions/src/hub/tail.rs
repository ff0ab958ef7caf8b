//! What a shared stream has lately given, for those who resume from there.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesh::Cursor;
use users::Pool;

use crate::mailbox::{BITE, Delivery};

/// A message is kept for so long, while the tail has room.
pub const LIFE: Duration = Duration::from_secs(30);
const MAX_WEIGHT: usize = 4 << 20;

pub struct Tail {
    /// The first has no message, and the last is where the stream is.
    steps: VecDeque<Step>,
    weight: usize,
    /// The memory of all tails.
    pool: Arc<Pool>,
    /// Its cursors do not tell all that the stream has passed, so nobody can resume from them.
    is_spoiled: bool,
}

struct Step {
    cause: Cause,
    cursor: Cursor,
    came: Instant,
    weight: usize,
}

/// How a stream came by a cursor.
pub enum Cause {
    /// A user brought it, and may have made it up.
    Brought,
    /// The core gave it with no message, for clients to keep.
    Announced,
    /// A page ended there, or a message that is no longer kept.
    Passed,
    Message(Arc<Delivery>),
}

/// The next of what a reader lacks.
pub struct Replay {
    /// The reader's place, as the stream has it.
    pub from: Cursor,
    pub deliveries: Vec<Arc<Delivery>>,
    pub to: Cursor,
    /// The tail has nothing further.
    pub is_last: bool,
}

impl Tail {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { steps: VecDeque::with_capacity(1), weight: 0, pool, is_spoiled: false }
    }

    pub fn push(&mut self, now: Instant, cause: Cause, cursor: Cursor) {
        if matches!(cause, Cause::Passed) && self.steps.iter().any(|it| it.cursor == cursor) {
            return;
        }
        // A reader from before such a step would be taken to have had it.
        self.is_spoiled |= cursor.hides_progress();
        let mut step = Step { cause, cursor, came: now, weight: 0 };
        if let Cause::Message(delivery) = &step.cause {
            step.weight = delivery.weight + 2 * size_of::<Step>();
            self.is_spoiled = self.is_spoiled
                || self.steps.back().is_some_and(|it| !step.cursor.accounts_for_step(&it.cursor));
        }
        if matches!(step.cause, Cause::Brought) {
            let place = step.cursor.clone().common();
            self.steps.pop_back_if(|it| it.weight == 0 && it.cursor == place);
        }
        self.steps.reserve_exact(base::growth(self.steps.len(), self.steps.capacity()));
        self.weight += step.weight;
        self.pool.add(step.weight);
        self.steps.push_back(step);
    }

    pub fn spoil(&mut self) {
        self.is_spoiled = true;
    }

    pub fn is_spoiled(&self) -> bool {
        self.is_spoiled
    }

    pub fn is_full(&self) -> bool {
        self.weight > MAX_WEIGHT || self.pool.is_overdrawn()
    }

    pub fn has_messages(&self) -> bool {
        self.weight > 0
    }

    pub fn has_messages_after(&self, at: usize) -> bool {
        self.steps.range(at + 1..).any(|it| it.delivery().is_some())
    }

    /// Drops what is too old, or too much.
    pub fn trim(&mut self, now: Instant) {
        while let Some(next) = self.steps.get(1) {
            // An empty backlog leaves its readers with the cursor that they brought.
            let is_unknown = self.steps.len() == 2 && matches!(next.cause, Cause::Passed);
            if !(self.is_spoiled || !is_unknown && (self.is_full() || now - next.came > LIFE)) {
                break;
            }
            self.steps.pop_front();
            if self.steps[0].delivery().is_some() {
                self.steps[0].cause = Cause::Passed;
            }
            let freed = std::mem::take(&mut self.steps[0].weight);
            self.weight -= freed;
            self.pool.remove(freed);
        }
        if self.steps.capacity() >= 4 * self.steps.len() {
            self.steps.shrink_to_fit();
        }
    }

    /// Where the stream is.
    pub fn end(&self) -> Option<&Cursor> {
        self.steps.back().map(|it| &it.cursor)
    }

    /// The last step that the reader of the [common](Cursor::common) cursor `after` has taken.
    pub fn find(&self, after: &Cursor) -> Option<usize> {
        let key = after.last_key();
        let is_same = |it: &Step| it.cursor.clone().common() == *after;
        let is_covered = |it: &Step| {
            after.covers(&it.cursor)
                && (!matches!(it.cause, Cause::Brought) || it.cursor.is_plain())
        };
        let is_taken = |it: &Step| it.cursor.last_key() == key && (is_covered(it) || is_same(it));
        let at = self.steps.iter().rposition(is_taken).filter(|_| !self.is_spoiled)?;
        // Only the keepers know whether a reader who is further on has had a late message.
        let mut later = self.steps.range(at + 1..).filter_map(Step::delivery);
        let is_there = is_same(&self.steps[at]) || self.steps[at].cursor.covers(after);
        (is_there || later.all(|it| it.message.key > key)).then_some(at)
    }

    /// About a bite of what follows the step `at`.
    pub fn replay(&self, at: usize) -> Replay {
        let quiet = (at..).zip(self.steps.range(at..)).skip(1);
        let quiet = quiet.take_while(|it| it.1.delivery().is_none());
        let announced = quiet.filter(|it| !matches!(it.1.cause, Cause::Passed));
        let first = announced.last().map_or(at, |it| it.0);
        let (mut last, mut weight) = (first, 0);
        while weight < BITE && last + 1 < self.steps.len() {
            last += 1;
            weight += self.steps[last].weight;
        }
        let steps = self.steps.range(first + 1..last + 1);
        Replay {
            from: self.steps[first].cursor.clone(),
            deliveries: steps.filter_map(Step::delivery).cloned().collect(),
            to: self.steps[last].cursor.clone(),
            is_last: last + 1 == self.steps.len(),
        }
    }
}

impl Step {
    fn delivery(&self) -> Option<&Arc<Delivery>> {
        if let Cause::Message(delivery) = &self.cause { Some(delivery) } else { None }
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.pool.remove(self.weight);
    }
}
