//! One store that merges from some others, over lines with a delay and a rate, in simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant, NodeId, Now, Record, Span, Stamp, TopicId, codec};
use membership::Directory;
use store::{Answer, Append, Entry, MemoryDisk, Query, Store};

use crate::api::{Action, Config, Intact, Occasion, Setup};
use crate::memory::Epoch;
use crate::merge::{Memo, Merge, Source};
use crate::note::{Body, Note};
use crate::replica::Replica;

pub const START: Stamp = Stamp(1_800_000_000_000_000);
const ONE_WAY: Duration = Duration::from_millis(20);
const SYNC: Duration = Duration::from_millis(5);
const TICK: Duration = Duration::from_millis(500);

/// Store 0 merges, and the others are its sources.
pub struct Rig {
    pub stores: Vec<Host>,
    pub memo: Memo,
    pub now: Instant,
    /// Each copy that was made, with the latest arrival that was listed for it.
    pub copies: BTreeMap<Entry, (Occasion, Stamp)>,
    events: BTreeMap<(Instant, u64), Event>,
    serial: u64,
}

pub struct Host {
    pub log: Store,
    pub replica: Replica,
    pub vouches: bool,
    /// Bytes a second that it can send.
    pub rate: f64,
    /// The bytes that it has sent in the last merge.
    pub sent: usize,
    free_at: Instant,
}

enum Event {
    Tick,
    Note { from: usize, to: usize, note: Box<Note> },
    Copied,
}

/// The message with this number, of those that were sent `apart`.
pub fn message(number: u64, apart: Duration, payload: usize) -> Append {
    let topic = TopicId((u128::from(number % 97) << 120).to_be_bytes());
    let sent_at = Stamp(START.0 + number * apart.as_micros() as u64);
    let record = Record::decoy(topic, NodeId([2; 32]), sent_at, number as u32, &vec![0; payload]);
    let transit = number.wrapping_mul(0x9e37_79b9) % 100_000;
    Append {
        record,
        arrived: Stamp((sent_at.0 + transit).next_multiple_of(8)),
        stored_at: sent_at,
        copy: false,
    }
}

pub fn entry(append: &Append) -> Entry {
    Entry { topic: append.record.topic(), key: append.record.key() }
}

pub fn replica(at: usize, seed: u64) -> Replica {
    let identity = Arc::new(Identity::from_seed([at as u8; 32]));
    let (config, condition, intact) = (Config::default(), Default::default(), Intact::Unknown);
    let setup = Setup { config, identity, condition, saved: None, intact, seed };
    let now = Now { instant: Instant(0), wall: START };
    let mut replica = Replica::new(setup, &Directory::default(), now);
    replica.server.set_disk(1 << 40);
    replica.cx.saves.finished = u64::MAX;
    replica
}

impl Rig {
    /// Each store `holds` some of `messages`, by their places.
    pub fn new(sources: usize, messages: &[Append], holds: impl Fn(usize, usize) -> bool) -> Self {
        let host = |at| {
            let config = store::Config { segment_bytes: 1 << 20, ..<_>::default() };
            let log = Store::open(MemoryDisk::new(), config, START).unwrap();
            let held = messages.iter().enumerate().filter(|it| holds(at, it.0));
            let held: Vec<_> = held.map(|it| it.1.clone()).collect();
            held.chunks(1000).for_each(|batch| log.append(batch).unwrap());
            log.upkeep_indexes();
            let replica = replica(at, 0);
            Host { log, replica, vouches: true, rate: 1e8, sent: 0, free_at: Instant(0) }
        };
        Self {
            stores: (0..=sources).map(host).collect(),
            memo: Memo::default(),
            now: Instant(0),
            copies: BTreeMap::new(),
            events: BTreeMap::new(),
            serial: 0,
        }
    }

    pub fn append(&self, stores: &[usize], message: &Append) {
        let batch = std::slice::from_ref(message);
        stores.iter().for_each(|at| self.stores[*at].log.append(batch).unwrap());
    }

    /// What store 0 holds.
    pub fn held(&self) -> BTreeSet<Entry> {
        let (span, sent) = (Span::ALL, Stamp(0)..Stamp::MAX);
        match self.stores[0].log.query(&Query::List { span, sent, after: None, limit: 1 << 30 }) {
            Ok(Answer::Entries { entries, .. }) => entries.into_iter().map(|it| it.0).collect(),
            other => panic!("{other:?}"),
        }
    }

    /// The bytes that all have sent in the last merge.
    pub fn sent(&self) -> usize {
        self.stores.iter().map(|it| it.sent).sum()
    }

    /// Runs a merge to its end, in which every source must have been heard. Returns how long it took.
    pub fn merge(&mut self, kind: impl FnOnce(Merge) -> Merge) -> Duration {
        self.events.clear();
        self.stores.iter_mut().for_each(|it| it.sent = 0);
        self.schedule(self.now, Event::Tick);
        let source = |it: &Host| Source { id: it.replica.cx.me, vouches: it.vouches, losses: None };
        let sources = self.stores[1..].iter().map(source);
        let cx = &self.stores[0].replica.cx;
        let mut epoch = Epoch::of(cx.directory.group(0), &cx.directory);
        epoch.span = Span::ALL;
        let mut merge = kind(Merge::new(cx, epoch, sources));
        let began = self.now;
        while !merge.is_over() {
            let ((now, _), event) = self.events.pop_first().unwrap();
            assert!(now - began < Duration::from_secs(3600), "the merge does not end");
            self.now = now;
            self.stores.iter_mut().for_each(|it| it.replica.cx.now.instant = now);
            self.handle(&mut merge, event);
            (0..self.stores.len()).for_each(|at| while self.act(&mut merge, at) {});
        }
        let merged = merge.finish(&self.stores[0].replica.cx, &mut self.memo).unwrap();
        assert_eq!(merged.len(), self.stores.len() - 1);
        self.now - began
    }

    fn schedule(&mut self, at: Instant, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    fn handle(&mut self, merge: &mut Merge, event: Event) {
        match event {
            Event::Tick => self.schedule(self.now + TICK, Event::Tick),
            Event::Note { from, to, note } => {
                let peer = self.stores[from].replica.cx.me;
                let Replica { cx, server, .. } = &mut self.stores[to].replica;
                match note.0 {
                    Body::Ask { id, question, .. } => {
                        server.enqueue(cx, (peer, id), Span::ALL, question)
                    }
                    Body::Reply { id, losses, reply } => {
                        cx.port.lines.on_reply(self.now, &peer, id, &reply);
                        merge.on_reply(cx, &peer, id, losses, reply)
                    }
                    other => panic!("{other:?}"),
                }
            }
            Event::Copied => {
                let finished = self.stores[0].replica.cx.port.copied(usize::MAX, &Ok(()));
                finished.into_iter().for_each(|(id, _)| merge.on_local(id, Ok(None)));
            }
        }
    }

    /// Returns whether the store had anything to do.
    fn act(&mut self, merge: &mut Merge, from: usize) -> bool {
        let Replica { cx, server, .. } = &mut self.stores[from].replica;
        if from == 0 {
            merge.advance(cx, &self.memo)
        } else {
            server.advance(cx)
        }
        let (actions, mut copies) = (std::mem::take(&mut cx.port.actions), Vec::new());
        let is_busy = !actions.is_empty();
        for action in actions {
            match action {
                Action::Send { peer, note } => self.send(from, peer, note),
                Action::Query { ticket, query } => {
                    let Host { log, replica: Replica { cx, server, .. }, .. } =
                        &mut self.stores[from];
                    match from {
                        0 => merge.on_local(ticket, log.query(&query).map(Some)),
                        _ => server.answered(cx, START, ticket, log.query(&query), |_, _| true),
                    }
                }
                Action::Copy { record, stored_at, latest, occasion, .. } => {
                    let copy = Append { record, arrived: latest, stored_at, copy: true };
                    self.copies.insert(entry(&copy), (occasion, latest));
                    copies.push(copy);
                }
                _ => {}
            }
        }
        if !copies.is_empty() {
            self.stores[0].log.append(&copies).unwrap();
            self.schedule(self.now + SYNC, Event::Copied);
        }
        is_busy
    }

    /// Notes leave a store one after another.
    fn send(&mut self, from: usize, peer: NodeId, note: Note) {
        let to = self.stores.iter().position(|it| it.replica.cx.me == peer).unwrap();
        let (host, bytes) = (&mut self.stores[from], codec::encoded_len(&note));
        host.sent += bytes;
        host.free_at =
            host.free_at.max(self.now) + Duration::from_secs_f64(bytes as f64 / host.rate);
        let arrives = host.free_at + ONE_WAY;
        self.schedule(arrives, Event::Note { from, to, note: note.into() });
    }
}
