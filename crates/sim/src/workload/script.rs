//! A plan's faults, churn and sybils, as things to do to the world at set times.

use std::time::Duration;

use base::Map;
use checker::plan::{Outage, Plan};
use checker::workload::{AdversaryKind, FaultKind};
use mesh::{Call, Command, Input};

use super::STEP;
use super::users::Users;
use crate::{Blocks, Cut, Disk, Node, World};

/// A sybil starts this long before its turn, to find neighbours, and stays as long for answers.
const SYBIL_MARGIN: Duration = Duration::from_secs(1);

/// It has no reply, so any call will do.
const LEAVE: Input =
    Input::Command { call: Call { session: 0, number: 0 }, command: Command::Leave };

enum Cue {
    Begin(usize),
    End(usize),
    SybilComes(Node),
    SybilGoes(Node),
    Joins(Node),
    Leaves(Node),
}

pub(super) struct Script {
    outages: Vec<Outage>,
    /// The latest first.
    cues: Vec<(Duration, Cue)>,
    cuts: Map<usize, Cut>,
}

impl Script {
    /// `joiners` are the stores that the plan's churn adds.
    pub fn new(plan: &Plan, joiners: &[Node]) -> Self {
        let mut cues = Vec::new();
        for (index, outage) in plan.outages.iter().enumerate() {
            cues.push((outage.during.start, Cue::Begin(index)));
            cues.push((outage.during.end, Cue::End(index)));
        }
        // On whole steps, or thousands of sybils would cut the world's windows into slivers.
        let on_step = |at: Duration| STEP * at.div_duration_f64(STEP) as u32;
        for gang in plan.gangs.iter().filter(|gang| gang.kind == AdversaryKind::Sybil) {
            for node in gang.nodes.clone() {
                let turn = gang.turn(node);
                let comes = on_step(turn.start.saturating_sub(SYBIL_MARGIN));
                let goes = on_step(turn.end + SYBIL_MARGIN).min(plan.workload.duration());
                cues.push((comes, Cue::SybilComes(Node(node))));
                cues.push((goes, Cue::SybilGoes(Node(node))));
            }
        }
        let (duration, churn) = (plan.workload.duration(), plan.workload.churn);
        let spread = |count: u32| (0..count).map(move |turn| duration * turn / count);
        cues.extend(spread(churn.joins).zip(joiners.iter().copied().map(Cue::Joins)));
        let unharmed = |node: &u32| plan.outages.iter().all(|it| !it.nodes.contains(node));
        let leavers = (0..plan.workload.network.stores).rev().filter(unharmed).map(Node);
        cues.extend(spread(churn.leaves).zip(leavers.map(Cue::Leaves)));
        cues.sort_by_key(|&(at, _)| at);
        cues.reverse();
        Self { outages: plan.outages.clone(), cues, cuts: Map::default() }
    }

    pub fn next(&self) -> Duration {
        self.cues.last().map_or(Duration::MAX, |&(at, _)| at)
    }

    /// Does everything that is due by `now`.
    pub fn play(&mut self, world: &mut World, users: &mut Users, now: Duration) {
        while let Some((_, cue)) = self.cues.pop_if(|(at, _)| *at <= now) {
            match cue {
                Cue::Begin(index) => self.begin(world, index),
                Cue::End(index) => self.end(world, users, index),
                Cue::SybilComes(node) | Cue::Joins(node) => world.start(node),
                Cue::Leaves(node) => world.inject(node, world.now(), LEAVE),
                Cue::SybilGoes(node) => {
                    world.kill(node);
                    world.swap_disk(node, Disk::default());
                    users.checker.excuse(node.0, now..Duration::MAX);
                }
            }
        }
    }

    fn begin(&mut self, world: &mut World, index: usize) {
        let (kind, nodes) = self.outage(index);
        match kind {
            FaultKind::Partition => {
                self.cuts.insert(index, world.partition(&nodes, Blocks::Both));
            }
            FaultKind::Pause => nodes.into_iter().for_each(|node| world.pause(node)),
            FaultKind::Kill if world.fleet.is_some() => {
                nodes.into_iter().for_each(|node| world.power_cut(node));
            }
            FaultKind::Kill => nodes.into_iter().for_each(|node| world.kill(node)),
            FaultKind::Wipe | FaultKind::Destroy => nodes.into_iter().for_each(|node| {
                world.kill(node);
                world.swap_disk(node, Disk::default());
            }),
        }
    }

    fn end(&mut self, world: &mut World, users: &mut Users, index: usize) {
        let (kind, nodes) = self.outage(index);
        match kind {
            FaultKind::Partition => {
                world.heal(self.cuts.swap_remove(&index).expect("it began before it ended"));
            }
            FaultKind::Pause => nodes.into_iter().for_each(|node| world.resume(node)),
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Destroy => {
                for node in nodes {
                    world.start(node);
                    users.resubscribe(world, node);
                }
            }
        }
    }

    fn outage(&self, index: usize) -> (FaultKind, Vec<Node>) {
        let Outage { kind, nodes, .. } = &self.outages[index];
        (*kind, nodes.iter().copied().map(Node).collect())
    }
}
