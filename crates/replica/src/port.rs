//! The way out: actions, and the counts that match the shell's answers to them.

mod lines;

use std::collections::VecDeque;

use base::{Instant, NodeId, Stamp};
use store::{Query, StoreError};

pub(crate) use self::lines::{LISTED_BYTES, Lines, Load};
use crate::api::{Action, Occasion};
use crate::memory::Epoch;
use crate::note::{Aged, Body, Note, Question};

#[derive(Debug, Default)]
pub(crate) struct Port {
    pub actions: VecDeque<Action>,
    /// Questions, queries and batches of copies draw their ids from this one series.
    last_id: u64,
    batches: VecDeque<Batch>,
    pub lines: Lines,
    pub copied_messages: u64,
    pub copied_bytes: u64,
}

#[derive(Debug)]
struct Batch {
    id: u64,
    since: Instant,
    messages: usize,
    bytes: usize,
    unfinished: usize,
    result: Result<(), StoreError>,
}

impl Port {
    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn send(&mut self, peer: NodeId, body: Body) {
        self.actions.push_back(Action::Send { peer, note: Note(body) });
    }

    pub fn ask(&mut self, peer: NodeId, epoch: Epoch, question: Question) -> u64 {
        let id = self.next_id();
        self.send(peer, Body::Ask { id, epoch, question });
        id
    }

    pub fn query(&mut self, query: Query) -> u64 {
        let ticket = self.next_id();
        self.actions.push_back(Action::Query { ticket, query });
        ticket
    }

    /// `records` must not be empty.
    pub fn copy(&mut self, now: Instant, records: Vec<(Occasion, Aged, Stamp)>) -> u64 {
        let (id, messages) = (self.next_id(), records.len());
        let bytes = weigh(records.iter().map(|it| &it.1));
        let batch = Batch { id, since: now, messages, bytes, unfinished: messages, result: Ok(()) };
        self.batches.push_back(batch);
        for (occasion, Aged { record, age, stored_at, .. }, latest) in records {
            self.actions.push_back(Action::Copy { record, age, stored_at, latest, occasion });
        }
        id
    }

    /// Returns the batches that these copies complete.
    pub fn copied(
        &mut self,
        mut count: usize,
        result: &Result<(), StoreError>,
    ) -> Vec<(u64, Result<(), StoreError>)> {
        let mut finished = Vec::new();
        while count > 0
            && let Some(batch) = self.batches.front_mut()
        {
            let part = count.min(batch.unfinished);
            count -= part;
            batch.unfinished -= part;
            if result.is_err() {
                batch.result = result.clone();
            }
            if let Some(batch) = self.batches.pop_front_if(|batch| batch.unfinished == 0) {
                if batch.result.is_ok() {
                    self.copied_messages += batch.messages as u64;
                    self.copied_bytes += batch.bytes as u64;
                }
                finished.push((batch.id, batch.result));
            }
        }
        finished
    }

    pub fn unfinished_batches(&self) -> usize {
        self.batches.len()
    }

    /// When the oldest unfinished copy was asked for.
    pub fn copying_since(&self) -> Option<Instant> {
        self.batches.front().map(|batch| batch.since)
    }
}

pub(crate) fn weigh<'a>(records: impl IntoIterator<Item = &'a Aged>) -> usize {
    records.into_iter().map(|aged| aged.record.bytes().len()).sum()
}

/// Counts saves, so that work can wait for the one that it depends on.
#[derive(Debug, Default)]
pub(crate) struct Saves {
    pub due: bool,
    pub started: u64,
    pub finished: u64,
    /// The save that holds our latest pledge, of an epoch or to a life. No one may rely on the
    /// pledge before it.
    pub pledges: u64,
    /// The save that says that our disk is in doubt. Copies wait for it, or a disk that is half
    /// refilled could pass for whole after another restart.
    pub doubts: u64,
}

impl Saves {
    /// Asks for a save, and returns its number.
    pub fn request(&mut self) -> u64 {
        self.due = true;
        self.started + 1
    }

    pub fn has_finished(&self, save: u64) -> bool {
        self.finished >= save
    }
}

/// What a copy is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// A keeper refuses work until it has it.
    CatchUp,
    Background,
}

/// A cap on bytes a second. Work starts while it is open, and is charged once its size is known.
/// The background pays for catch-ups too, and they not for it, so they never wait for it.
#[derive(Debug)]
pub(crate) struct Throttle {
    rate: u64,
    /// By [`Need`]: when what has been charged will be paid for.
    paid_at: [Instant; 2],
}

impl Throttle {
    /// How far work may run ahead. It must exceed the time between ticks, which resume the work.
    const BURST_MICROS: u64 = 1_000_000;

    pub fn new(rate: u64) -> Self {
        Self { rate: rate.max(1), paid_at: [Instant(0); 2] }
    }

    pub fn is_open(&self, now: Instant, need: Need) -> bool {
        self.paid_at[need as usize].0 < now.0.saturating_add(Self::BURST_MICROS)
    }

    pub fn charge(&mut self, now: Instant, need: Need, bytes: usize) {
        for paid_at in &mut self.paid_at[need as usize..] {
            *paid_at = Instant((*paid_at).max(now).0 + bytes as u64 * 1_000_000 / self.rate);
        }
    }
}
