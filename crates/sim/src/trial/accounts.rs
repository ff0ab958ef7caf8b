//! Watches every node's checkpoints from outside, as an operator could.

use base::{Map, NodeId};
use checker::{Ledgers, Violation};

use super::findings::Findings;
use crate::{Node, World};

pub(super) struct Accounts {
    pub ledgers: Ledgers,
}

impl Accounts {
    pub fn new(world: &World) -> Self {
        Self { ledgers: Ledgers::new(world.setup(Node(0)).charter.network()) }
    }

    /// Each checkpoint of these running nodes must verify and be no older than the last that they
    /// showed, and nobody may have been throttled or blamed.
    pub fn watch(&mut self, world: &mut World, nodes: &[Node], findings: &mut Findings) {
        let everyone: Map<NodeId, Node> = world.by_id(&world.nodes().collect::<Vec<_>>());
        for (&node, reports) in nodes.iter().zip(world.ledgers(nodes)) {
            let own = world.id(node);
            for (&id, &peer) in everyone.iter().filter(|&(&id, _)| id != own) {
                // An account that has vanished has rolled back too.
                let report = reports.iter().find(|report| report.id == id);
                let connected = report.is_some_and(|report| report.connected);
                let checkpoint = report.and_then(|report| report.checkpoint.as_ref());
                self.ledgers.observe(world.id(node), id, connected, checkpoint);
                let Some(report) = report else { continue };
                findings.distrust |= !report.trusted;
                if report.blamed {
                    let detail = format!("{node} blames {peer}: {}", report.reason);
                    findings.breach(Violation::Blame, world.now(), detail);
                }
                if report.throttled_total + report.refused_total > 0 {
                    let cause = report.last_refusal.as_ref().unwrap_or(&report.reason);
                    let detail = format!("{node} throttled {peer}: {cause}");
                    findings.breach(Violation::Throttle, world.now(), detail);
                }
            }
        }
        let violations = std::mem::take(&mut self.ledgers.violations);
        for (kind, detail) in violations.kinds().into_iter().zip(violations.lines()) {
            findings.breach(kind, world.now(), detail);
        }
    }
}

/// The reservations of these running nodes, and the neighbours that they distrust. A healed network
/// at rest has neither.
pub(super) fn unsettled(world: &mut World, nodes: &[Node]) -> Vec<(Violation, String)> {
    let mut left = Vec::new();
    world.visit_ledgers(nodes, &world.by_id(nodes), |node, peer, report| {
        if report.live.reserved > 0 {
            left.push((Violation::Reservation, format!("{node} holds one for {peer}")));
        }
        if report.connected && !report.trusted {
            left.push((Violation::Distrust, format!("{node} distrusts {peer}: {}", report.reason)));
        }
    });
    left
}
