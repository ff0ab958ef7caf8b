//! Stands between each core and its shell, to see what a user cannot: when a message reached the
//! disk, and what was on disk when a signature left. It can also stop a node at an exact moment.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use base::{Instant, Map, MessageId, NodeId, Now, Stamp};
use checker::Violation;
use checker::adversary::{Filter, Pass, filter};
use ledger::{Action, Admission, Ledger, Note, Offer, Tally};
use mesh::{Command, Core, Frame, Input, LinkId, Output, Reply, Setup};

use super::findings::{Findings, seconds};
use super::lifetimes::Lifetimes;
use super::{Options, Sabotage};
use crate::{Lie, Node, World};

/// A moment at which a node stops dead, until the trial crashes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trap {
    BeforeSignatureLeaves,
    AfterProofLeaves,
}

#[derive(Default)]
struct Testimony {
    /// When each store first synced each message.
    synced: Map<(NodeId, MessageId), Instant>,
    in_chapters: base::Set<MessageId>,
    unsaved_signatures: Vec<(Instant, String)>,
    lifetimes: Lifetimes,
    armed: Map<Node, Trap>,
    sprung: Map<Node, Trap>,
}

#[derive(Clone)]
pub(super) struct Monitors {
    testimony: Arc<Mutex<Testimony>>,
    sabotage: Option<Sabotage>,
    pub liar: Option<(Node, Lie)>,
    trace: bool,
}

impl Monitors {
    pub fn new(options: &Options, liar: Option<(Node, Lie)>, retention: Duration) -> Self {
        let testimony = Testimony { lifetimes: Lifetimes::new(retention), ..Testimony::default() };
        let &Options { sabotage, trace, .. } = options;
        Self { testimony: Arc::new(Mutex::new(testimony)), sabotage, liar, trace }
    }

    /// Starts the node with a monitor of its own.
    pub fn start(&self, world: &mut World, node: Node) {
        world.disk(node).log.ignore_syncs(self.sabotage == Some(Sabotage::NoSync));
        let (all, started) = (self.clone(), world.now());
        let build = move |mut setup: Setup, now| {
            let core = Box::new(Core::new(setup.clone(), now));
            let machine = match (all.sabotage, all.liar) {
                (Some(sabotage), _) => sabotage.apply(core, &setup),
                (None, Some((liar, lie))) if liar == node => lie.apply(core, &setup),
                _ => core,
            };
            let durable = std::mem::take(&mut setup.saved).into_iter().collect();
            let (peers, appends, saves) = Default::default();
            let all = all.clone();
            filter(machine, Monitor { all, node, started, setup, peers, appends, saves, durable })
        };
        world.set_build(node, Arc::new(build));
        world.start(node);
    }

    pub fn synced(&self, store: NodeId, id: MessageId) -> Option<Instant> {
        self.testimony().synced.get(&(store, id)).copied()
    }

    pub fn is_in_chapter(&self, id: MessageId) -> bool {
        self.testimony().in_chapters.contains(&id)
    }

    pub fn testify(&self, findings: &mut Findings) {
        for (at, detail) in self.testimony().unsaved_signatures.drain(..) {
            findings.breach(Violation::UnsavedSignature, at, detail);
        }
    }

    /// When and how a store set out to let this message expire early, if one did.
    pub fn shortening(&self, id: MessageId) -> Option<(Instant, String)> {
        self.testimony().lifetimes.shortened.get(&id).cloned()
    }

    pub fn on_new_disk(&self, node: Node) {
        self.testimony().lifetimes.on_new_disk(node);
    }

    pub fn arm(&self, node: Node, trap: Trap) {
        self.testimony().armed.insert(node, trap);
    }

    pub fn disarm(&self) {
        self.testimony().armed.clear();
    }

    pub fn sprung(&self) -> Map<Node, Trap> {
        self.testimony().sprung.clone()
    }

    pub fn on_stop(&self, node: Node) {
        let mut testimony = self.testimony();
        testimony.armed.swap_remove(&node);
        testimony.sprung.swap_remove(&node);
    }

    fn testimony(&self) -> MutexGuard<'_, Testimony> {
        self.testimony.lock().expect("a trial ends at its first panic")
    }
}

struct Monitor {
    all: Monitors,
    node: Node,
    /// The world's time when the node's monotonic clock read zero.
    started: Instant,
    setup: Setup,
    peers: Map<LinkId, NodeId>,
    appends: VecDeque<(MessageId, Stamp)>,
    saves: VecDeque<(Vec<u8>, Option<Vec<u8>>)>,
    durable: Map<Vec<u8>, Vec<u8>>,
}

impl Filter for Monitor {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        if self.all.trace && !matches!(input, Input::Wake) {
            let link = if let Input::Frame { link, .. } = input { Some(link) } else { None };
            self.trace(now, "<-", link, &input);
        }
        match &input {
            Input::Command { command: Command::Peers | Command::Status, .. } => {}
            _ if self.is_stopped() => return,
            &Input::LinkUp { link, peer, .. } => drop(self.peers.insert(link, peer)),
            Input::Appended { count, result } => {
                let (at, mut testimony) = (self.world_time(now), self.all.testimony());
                for (id, date) in self.appends.drain(..count).filter(|_| result.is_ok()) {
                    testimony.lifetimes.on_synced(self.node, id, date);
                    testimony.synced.entry((self.setup.identity.id(), id)).or_insert(at);
                }
            }
            Input::Saved { count } => {
                for (key, value) in self.saves.drain(..count) {
                    match value {
                        Some(value) => self.durable.insert(key, value),
                        None => self.durable.swap_remove(&key),
                    };
                }
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, now: Now, output: Output, pass: &mut Pass) {
        if self.all.trace {
            let link = if let Output::Send { link, .. } = output { Some(link) } else { None };
            self.trace(now, "->", link, &output);
        }
        match &output {
            Output::Reply { reply: Reply::Peers(_) | Reply::Status(_), .. } => {}
            _ if self.is_stopped() => return,
            Output::Append(store::Append { record, stored_at, .. }) => {
                self.appends.push_back((record.id(), *stored_at));
                let mut testimony = self.all.testimony();
                testimony.lifetimes.on_handed(self.world_time(now), record.id(), *stored_at);
                testimony.in_chapters.extend(record.topic().is_chapter().then_some(record.id()));
            }
            Output::Expire(expiry) => {
                self.all.testimony().lifetimes.on_expiry(self.world_time(now), self.node, *expiry)
            }
            Output::Save { key, value } => self.saves.push_back((key.clone(), value.clone())),
            Output::Send { frame: Frame::Done { reading: None, .. }, .. } => {
                self.spring(Trap::AfterProofLeaves);
            }
            Output::Send { link, frame: Frame::Ledger(note) }
                if matches!(**note, Note::Propose { .. } | Note::Accept { .. }) =>
            {
                if self.spring(Trap::BeforeSignatureLeaves) {
                    return;
                }
                let peer = self.peers[link];
                if !self.would_remember(peer, **note) {
                    let detail = format!("{} to {peer:?}", self.node);
                    self.all.testimony().unsaved_signatures.push((self.world_time(now), detail));
                }
            }
            _ => {}
        }
        pass.outward(output);
    }
}

impl Monitor {
    fn world_time(&self, now: Now) -> Instant {
        Instant(self.started.0 + now.instant.0)
    }

    fn trace(&self, now: Now, arrow: &str, link: Option<LinkId>, event: &dyn Debug) {
        let (at, id) = (seconds(self.world_time(now)), self.setup.identity.id());
        let peer = link.and_then(|link| self.peers.get(&link)).map(|peer| format!("{peer:?} "));
        let line =
            format!("{at} {} {id:?} {arrow} {}{event:?}", self.node, peer.unwrap_or_default());
        eprintln!("{line}");
    }

    fn is_stopped(&self) -> bool {
        self.all.testimony().sprung.contains_key(&self.node)
    }

    fn spring(&self, trap: Trap) -> bool {
        let mut testimony = self.all.testimony();
        let sprung = testimony.armed.get(&self.node) == Some(&trap);
        if sprung {
            testimony.sprung.insert(self.node, trap);
        }
        sprung
    }

    /// Whether the node would stand by this signature if the power failed now. A ledger is
    /// started on what the disk holds, and asked.
    fn would_remember(&self, peer: NodeId, note: Note) -> bool {
        let record = self.durable.get(&[b"l", &peer.0[..]].concat());
        let saved = record.map(|value| (peer, value.clone())).into_iter().collect();
        let Setup { ledger: config, identity, charter, .. } = &self.setup;
        let ledger =
            Ledger::new(config.clone(), identity.clone(), charter.network(), saved, Instant(0));
        match note {
            Note::Accept { signature } => {
                ledger.last_checkpoint(&peer).is_some_and(|it| it.signatures[1] == signature)
            }
            Note::Propose { totals: [signed, theirs], .. } => next_proposal(ledger, peer, theirs)
                .is_some_and(|kept| {
                    figures(kept).iter().zip(figures(signed)).all(|(a, b)| *a >= b)
                }),
            Note::Ask | Note::Tally(_) | Note::Leftover { .. } => true,
        }
    }
}

/// What `ledger` would propose as its own totals, to a peer that offers `theirs`.
fn next_proposal(mut ledger: Ledger, peer: NodeId, theirs: Tally) -> Option<Tally> {
    let account = ledger.open(Instant(0), peer, Admission::Stranger, None).ok()?;
    let offer = Offer { totals: [Tally::default(), theirs], ..Offer::default() };
    ledger.on_note(Instant(0), account, Note::Tally(offer)).ok()?;
    loop {
        match ledger.poll()? {
            Action::Save { .. } => ledger.saved(1),
            Action::Send { note: Note::Propose { totals, .. }, .. } => return Some(totals[0]),
            _ => {}
        }
    }
}

fn figures(Tally { owed, forgiven }: Tally) -> [u64; 4] {
    [owed.relay, owed.send, owed.store, forgiven]
}
