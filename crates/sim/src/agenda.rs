//! What will happen to each host, in an order that does not depend on threads.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base::Instant;
use mesh::{Input, LinkId};

use crate::Node;
use crate::network::Network;
use crate::transport::{Packet, Timer};

/// An idle agenda keeps room for this many events; a burst's memory is given back.
const IDLE_CAPACITY: usize = 64;

#[derive(Debug)]
pub(crate) enum Event {
    Packet {
        link: LinkId,
        packet: Packet,
    },
    Timer {
        link: LinkId,
        timer: Timer,
    },
    /// From the script: a user's command, as a rule.
    Input(Box<Input>),
    /// The log has finished what it was doing.
    Appends,
    Query,
    /// The saves under way are synced.
    Saves,
    Upkeep,
    /// The CPU has time for the next input.
    Cpu,
}

/// Events sort by time, then by who made them, then by the maker's own count. No two are equal,
/// so the order in which threads post them does not matter.
#[derive(Debug)]
pub(crate) struct Entry {
    pub at: Instant,
    pub from: Node,
    pub serial: u64,
    pub event: Event,
}

impl Entry {
    fn key(&self) -> (Instant, Node, u64) {
        (self.at, self.from, self.serial)
    }
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(&other.key())
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Entry {}

/// One host's future events.
#[derive(Debug, Default)]
pub(crate) struct Agenda(BinaryHeap<Reverse<Entry>>);

impl Agenda {
    pub fn push(&mut self, entry: Entry) {
        self.0.push(Reverse(entry));
    }

    pub fn next(&self) -> Instant {
        self.0.peek().map_or(Instant::MAX, |first| first.0.at)
    }

    pub fn pop(&mut self) -> Option<Entry> {
        if self.0.capacity() > IDLE_CAPACITY.max(4 * self.0.len()) {
            self.0.shrink_to(2 * self.0.len());
        }
        self.0.pop().map(|first| first.0)
    }
}

/// Where other hosts leave packets for one host. They are always due in a later window.
#[derive(Debug)]
pub(crate) struct Mailbox {
    entries: Mutex<Vec<Entry>>,
    /// When the host next has anything to do. It is read only between windows.
    due: AtomicU64,
}

impl Mailbox {
    pub fn new() -> Self {
        Self { entries: Mutex::default(), due: AtomicU64::new(u64::MAX) }
    }

    pub fn due(&self) -> Instant {
        Instant(self.due.load(Relaxed))
    }

    pub fn remind(&self, at: Instant) {
        self.due.fetch_min(at.0, Relaxed);
    }

    pub fn post(&self, entry: Entry) {
        let mut entries = self.entries.lock().expect("no host panicked");
        self.remind(entry.at);
        entries.push(entry);
    }

    /// Moves everything to `agenda`. The host must then call [`Mailbox::remind`].
    pub fn empty_into(&self, agenda: &mut Agenda) {
        let mut entries = self.entries.lock().expect("no host panicked");
        self.due.store(u64::MAX, Relaxed);
        std::mem::take(&mut *entries).into_iter().for_each(|entry| agenda.push(entry));
    }
}

/// A host's view of the world while it runs: the time, its dice, and a way to cause events.
pub(crate) struct Turn<'a> {
    pub node: Node,
    pub now: Instant,
    pub rng: &'a mut fastrand::Rng,
    pub serial: &'a mut u64,
    pub agenda: &'a mut Agenda,
    pub network: &'a Network,
    pub mailboxes: &'a [Mailbox],
}

impl Turn<'_> {
    /// Schedules an event for this host.
    pub fn schedule(&mut self, at: Instant, event: Event) {
        let entry = self.entry(at, event);
        self.agenda.push(entry);
    }

    pub fn post(&mut self, to: Node, at: Instant, link: LinkId, packet: Packet) {
        debug_assert!(at >= self.now + self.network.least_delay());
        let entry = self.entry(at, Event::Packet { link, packet });
        self.mailboxes[to.index()].post(entry);
    }

    fn entry(&mut self, at: Instant, event: Event) -> Entry {
        *self.serial += 1;
        Entry { at, from: self.node, serial: *self.serial, event }
    }
}
