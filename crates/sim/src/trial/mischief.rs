//! The random faults of a trial, and their undoing.
//!
//! They stay within what the promises assume: at most two stores ever lose data, so one copy of
//! each acknowledged message always survives, and enough stores remain to hold three.

use std::ops::Range;
use std::time::Duration;

use base::{COPIES, Instant};
use clap::ValueEnum;
use mesh::Command;

use super::findings::Case;
use super::witness::Trap;
use super::{Options, Trial, VOTE_OUT_SOON};
use crate::{Blocks, Cut, Disk, Node, Role, World};

/// With more stores than this, two that join need not share a group.
const MOST_STORES: usize = 2 * base::GROUP - 1;
const MOST_SKEW_MS: i64 = 300_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Kill,
    PowerCut,
    Blackout,
    Pause,
    Partition,
    OneWayPartition,
    LossBurst,
    Clock,
    EmptyDisk,
    TwoEmptyDisks,
    OldDisk,
    Damage,
    FullDisk,
    Join,
    TwoJoin,
    JoinBehindPartition,
    Leave,
    Destroy,
    CrashBeforeSending,
    DiskLostAfterProof,
}

#[derive(Debug)]
enum Undo {
    Start(Node),
    Resume(Node),
    Heal(Cut),
    EndLoss(Node),
    FreeDisk(Node),
    /// Not an undoing: the second half of [`Fault::OldDisk`].
    Restore(Node, Box<Disk>),
}

#[derive(Default)]
pub(super) struct Mischief {
    faults: Vec<Fault>,
    pending: Vec<(Instant, Undo)>,
    /// The stores that may lose data.
    unlucky: Vec<Node>,
    /// Stores that were told to leave, or destroyed.
    pub departed: Vec<Node>,
    destroyed: Option<Node>,
    /// When each node last got another disk.
    pub disk_swaps: Vec<(Node, Instant)>,
}

impl Mischief {
    pub fn new(options: &Options, rng: &mut fastrand::Rng) -> Self {
        let mut faults = options.faults.clone();
        if faults.is_empty() {
            // Few kinds at a time reach deeper than all kinds at once, which mostly mask each other.
            let kinds = rng.usize(2..=7);
            faults = rng.choose_multiple(Fault::value_variants().iter().copied(), kinds);
        }
        Self { faults, ..Self::default() }
    }

    /// Sets the clock of a node that is about to start: if clocks are at fault, to any time.
    pub fn wind_clock(&self, world: &mut World, node: Node, rng: &mut fastrand::Rng) {
        if self.faults.contains(&Fault::Clock) {
            world.set_clock(node, skew_ms(rng));
        }
    }

    pub fn partitioned(&self) -> bool {
        self.pending.iter().any(|(_, undo)| matches!(undo, Undo::Heal(_)))
    }
}

impl Trial {
    /// Draws a fault. Does nothing if it has no fit victim now.
    pub(super) fn strike(&mut self) -> Option<()> {
        let fault = *self.rng.choice(&self.mischief.faults)?;
        let running = self.running();
        let node = *self.rng.choice(&running)?;
        let store = self.rng.choice(self.running_stores());
        match fault {
            Fault::Kill | Fault::PowerCut => self.crash(node, fault == Fault::PowerCut),
            Fault::Blackout => {
                self.findings.cases.insert(Case::Blackout);
                running.into_iter().for_each(|node| self.crash(node, true));
            }
            Fault::Pause => {
                self.tell(format!("pause {node}"));
                self.world.pause(node);
                self.later(Undo::Resume(node));
            }
            Fault::Partition => self.partition(Blocks::Both),
            Fault::OneWayPartition => {
                self.findings.cases.insert(Case::OneWayPartition);
                let blocks = if self.rng.bool() { Blocks::Incoming } else { Blocks::Outgoing };
                self.partition(blocks);
            }
            Fault::LossBurst => {
                let percent = self.rng.u8(10..70);
                self.tell(format!("{node} loses {percent}% of its packets"));
                self.world.set_loss(node, f64::from(percent) / 100.0);
                self.later(Undo::EndLoss(node));
            }
            Fault::Clock => {
                let ahead_ms = skew_ms(&mut self.rng);
                self.tell(format!("{node}'s clock is {ahead_ms} ms ahead"));
                self.world.set_clock(node, ahead_ms);
            }
            Fault::EmptyDisk => {
                let node = self.may_lose_data(node)?;
                self.replace_disk(node, Disk::default());
            }
            Fault::TwoEmptyDisks => {
                let first = self.may_lose_data(store?)?;
                self.replace_disk(first, Disk::default());
                let second =
                    self.running_stores().into_iter().find_map(|s| self.may_lose_data(s))?;
                self.replace_disk(second, Disk::default());
                self.findings.cases.insert(Case::TwoDisksLost);
            }
            Fault::OldDisk => {
                let node = self.may_lose_data(node)?;
                self.tell(format!("copy {node}'s disk"));
                self.later(Undo::Restore(node, Box::new(self.world.disk(node).snapshot())));
            }
            Fault::Damage => {
                let store = self.may_lose_data(store?)?;
                self.tell(format!("damage {store}'s disk"));
                for _ in 0..self.rng.u8(1..6) {
                    if self.world.disk(store).log.corrupt(self.rng.u64(..)) {
                        self.findings.cases.insert(Case::DamagedDisk);
                    }
                }
            }
            Fault::FullDisk => {
                let store = store?;
                self.tell(format!("{store}'s disk is full"));
                let log = &self.world.disk(store).log;
                log.set_capacity(Some(log.used() + self.rng.u64(..2000)));
                self.findings.cases.insert(Case::FullDisk);
                self.later(Undo::FreeDisk(store));
            }
            Fault::Join => self.join(1)?,
            Fault::TwoJoin => {
                self.join(2)?;
                self.findings.cases.insert(Case::TwoJoin);
            }
            Fault::JoinBehindPartition => {
                self.partition(Blocks::Both);
                self.join(1)?;
            }
            Fault::Leave => {
                let store = store.filter(|_| self.staying().len() > COPIES + 1)?;
                self.world.status(store).store.filter(|listed| listed.replica.spans > 0)?;
                self.tell(format!("{store} leaves"));
                self.world.command(store, Command::Leave);
                self.mischief.departed.push(store);
            }
            Fault::Destroy => {
                let voted_out = self.world.settings.replica.vote_out_after == VOTE_OUT_SOON;
                let bearable = voted_out && self.staying().len() > base::GROUP;
                let store = store.filter(|_| bearable && self.mischief.destroyed.is_none())?;
                self.may_lose_data(store)?;
                self.tell(format!("destroy {store}"));
                self.stop(store, false);
                self.mischief.departed.push(store);
                self.mischief.destroyed = Some(store);
                self.findings.cases.insert(Case::Destroyed);
            }
            Fault::CrashBeforeSending => self.witnesses.arm(node, Trap::BeforeSignatureLeaves),
            Fault::DiskLostAfterProof => {
                let store = self.may_lose_data(store?)?;
                self.witnesses.arm(store, Trap::AfterProofLeaves);
            }
        }
        Some(())
    }

    /// Crashes the nodes that have walked into their traps, and undoes the faults that are over.
    pub(super) fn tend_faults(&mut self, until: Instant) {
        for (node, trap) in self.witnesses.sprung() {
            if !self.world.is_running(node) {
                continue;
            }
            self.tell(format!("{node} is caught: {trap:?}"));
            match trap {
                Trap::BeforeSignatureLeaves => {
                    self.findings.cases.insert(Case::CrashBeforeSending);
                    self.crash(node, true);
                }
                Trap::AfterProofLeaves => self.replace_disk(node, Disk::default()),
            }
        }
        while let Some(due) = self.mischief.pending.iter().position(|&(at, _)| at <= until) {
            let (_, undo) = self.mischief.pending.remove(due);
            self.undo(undo);
        }
    }

    /// Does as the operator must, if stores still wait for a destroyed one: lists it as dead, with
    /// the leavers that were switched off. Returns whether any was waiting.
    pub(super) fn give_up_destroyed(&mut self) -> bool {
        let Some(destroyed) = self.mischief.destroyed.take() else { return false };
        let name = format!("{:?}", self.world.id(destroyed));
        let (running, gone): (Vec<_>, Vec<_>) =
            self.world.stores().into_iter().partition(|&store| self.world.is_running(store));
        let statuses = self.world.statuses(&running);
        if !statuses.iter().filter_map(|it| it.not_ready.as_ref()).any(|it| it.contains(&name)) {
            return false;
        }
        self.tell(format!("{gone:?} are listed as dead"));
        self.findings.cases.insert(Case::GivenUp);
        let dead: Vec<_> = gone.iter().map(|&store| self.world.id(store)).collect();
        for (store, _) in running.into_iter().zip(statuses).filter(|it| it.1.not_ready.is_some()) {
            self.stop(store, false);
            let setup = self.world.setup_mut(store).store.as_mut().expect("it is a store");
            setup.replica.dead.clone_from(&dead);
            self.start(store);
        }
        true
    }

    /// The stores that have not departed.
    pub(super) fn staying(&self) -> Vec<Node> {
        let mut stores = self.world.stores();
        stores.retain(|store| !self.mischief.departed.contains(store));
        stores
    }

    fn running_stores(&self) -> Vec<Node> {
        self.staying().into_iter().filter(|&store| self.world.is_running(store)).collect()
    }

    fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Start(node) => self.start(node),
            Undo::Resume(node) => {
                self.tell(format!("resume {node}"));
                self.world.resume(node);
            }
            Undo::Heal(cut) => {
                self.tell(format!("heal {cut:?}"));
                self.world.heal(cut);
            }
            Undo::EndLoss(node) => self.world.set_loss(node, 0.0),
            Undo::FreeDisk(node) => self.world.disk(node).log.set_capacity(None),
            Undo::Restore(node, disk) => {
                if self.world.is_running(node) && !self.mischief.departed.contains(&node) {
                    self.findings.cases.insert(Case::OldDisk);
                    disk.log.set_capacity(None);
                    self.replace_disk(node, *disk);
                }
            }
        }
    }

    fn crash(&mut self, node: Node, power_cut: bool) {
        self.tell(format!("{} {node}", if power_cut { "cut the power of" } else { "kill" }));
        self.stop(node, power_cut);
        self.later(Undo::Start(node));
    }

    fn replace_disk(&mut self, node: Node, disk: Disk) {
        self.tell(format!("kill {node} and give it a disk with {} bytes", disk.log.used()));
        self.stop(node, false);
        self.world.swap_disk(node, disk);
        self.accounts.ledgers.wiped(self.world.id(node));
        self.mischief.disk_swaps.push((node, self.world.now()));
        self.later(Undo::Start(node));
    }

    fn partition(&mut self, blocks: Blocks) {
        let mut nodes: Vec<Node> = self.world.nodes().collect();
        self.rng.shuffle(&mut nodes);
        nodes.truncate(self.rng.usize(1..=nodes.len() / 2));
        let cut = self.world.partition(&nodes, blocks);
        let names: Vec<String> = nodes.iter().map(Node::to_string).collect();
        self.tell(format!("{cut:?} blocks {blocks:?} for {}", names.join(" ")));
        self.later(Undo::Heal(cut));
    }

    fn join(&mut self, count: usize) -> Option<()> {
        let room = self.world.stores().len() + count <= MOST_STORES;
        room.then(|| {
            for _ in 0..count {
                let node = self.world.add(Role::Store);
                self.tell(format!("{node} joins as a store"));
                self.start(node);
            }
        })
    }

    /// `None` for a store that must keep its data.
    fn may_lose_data(&mut self, node: Node) -> Option<Node> {
        let unlucky = &mut self.mischief.unlucky;
        if self.world.setup(node).store.is_some() && !unlucky.contains(&node) {
            (unlucky.len() < COPIES - 1).then(|| unlucky.push(node))?;
        }
        (!self.mischief.departed.contains(&node)).then_some(node)
    }

    /// Outages are shorter than a link's timeout, or than the start of repair, or longer than both.
    fn later(&mut self, undo: Undo) {
        const SPANS_MS: [Range<u64>; 4] = [10..2000, 2000..8000, 2000..8000, 8000..25_000];
        let span = SPANS_MS[self.rng.usize(..SPANS_MS.len())].clone();
        let at = self.world.now() + Duration::from_millis(self.rng.u64(span));
        self.mischief.pending.push((at, undo));
    }
}

fn skew_ms(rng: &mut fastrand::Rng) -> i64 {
    let most = if rng.bool() { MOST_SKEW_MS } else { 3000 };
    rng.i64(-most..=most)
}
