//! Watches every node's checkpoints from outside, as an operator could.

use base::{Map, NodeId};
use ledger::PeerReport;

use super::findings::{Breach, Findings};
use crate::{Node, World};

/// Every total of a checkpoint, in a fixed order.
type Totals = [u64; 4];

#[derive(Default)]
pub(super) struct Accounts {
    /// The highest totals that a node has shown for a peer since it last got another disk.
    shown: Map<(Node, Node), Totals>,
}

impl Accounts {
    /// A node on another disk may show old checkpoints, until its neighbours bring it up to date.
    pub fn forget(&mut self, node: Node) {
        self.shown.retain(|&(shower, _), _| shower != node);
    }

    /// No total of these running nodes may have fallen, and nobody may have been throttled.
    pub fn watch(&mut self, world: &mut World, nodes: &[Node], findings: &mut Findings) {
        let (everyone, now) = (everyone(world), world.now());
        let mut current = Map::default();
        world.visit_ledgers(nodes, &everyone, |node, peer, report| {
            current.insert((node, peer), totals(report));
            if report.throttled_total + report.refused_total > 0 {
                let detail = format!("{node} throttled {peer}: {}", report.reason);
                findings.breach(Breach::Punished, now, detail);
            }
        });
        for (pair @ (node, peer), old) in &self.shown {
            let new = current.get(pair).copied().unwrap_or_default();
            if nodes.contains(node) && old.iter().zip(new).any(|(&old, new)| new < old) {
                findings.breach(Breach::Rollback, now, format!("{node}, {peer}: {old:?}, {new:?}"));
            }
        }
        self.shown.extend(current);
    }

    /// What must hold of a healed network at rest.
    pub fn unsettled(world: &mut World, nodes: &[Node], verify: bool) -> Vec<(Breach, String)> {
        let mut unsettled = Vec::new();
        world.visit_ledgers(nodes, &world.by_id(nodes), |node, peer, report| {
            let forged =
                verify && report.checkpoint.as_ref().is_some_and(|it| it.verify().is_none());
            let faults = [
                (report.live.reserved > 0, Breach::Reservation),
                (!report.trusted, Breach::Punished),
                (forged, Breach::BadCheckpoint),
            ];
            for (_, breach) in faults.into_iter().filter(|&(found, _)| found) {
                unsettled.push((breach, format!("{node} on {peer}: {}", report.reason)));
            }
        });
        unsettled
    }
}

fn everyone(world: &World) -> Map<NodeId, Node> {
    world.by_id(&world.nodes().collect::<Vec<_>>())
}

fn totals(report: &PeerReport) -> Totals {
    let mut totals = Totals::default();
    let figures =
        report.checkpoint.iter().flat_map(|it| it.owed.values().chain(it.forgiven.values()));
    totals.iter_mut().zip(figures).for_each(|(total, &figure)| *total = figure);
    totals
}
