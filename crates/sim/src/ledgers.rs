//! Looking at both sides of every link, through the nodes' own reports.

use std::time::Duration;

use base::{Map, NodeId, Signature};
use checker::AGREE_WITHIN;
use ledger::PeerReport;

use crate::{Node, World};

/// Nodes asked at once. Their reports are large, and a large network has millions.
const BATCH: usize = 128;
const RECHECK: Duration = Duration::from_millis(250);

impl World {
    /// Calls `visit` with each report that one of these running nodes has on another of `among`.
    pub fn visit_ledgers(
        &mut self,
        nodes: &[Node],
        among: &Map<NodeId, Node>,
        mut visit: impl FnMut(Node, Node, &PeerReport),
    ) {
        for batch in nodes.chunks(BATCH) {
            for (&node, reports) in batch.iter().zip(self.ledgers(batch)) {
                for report in &reports {
                    among.get(&report.id).into_iter().for_each(|&peer| visit(node, peer, report));
                }
            }
        }
    }

    pub fn by_id(&self, nodes: &[Node]) -> Map<NodeId, Node> {
        nodes.iter().map(|&node| (self.id(node), node)).collect()
    }

    /// The pairs among these running nodes whose sides do not show the same checkpoint at
    /// any moment of the next ten seconds. Returns as soon as there are none.
    pub fn disagreements(&mut self, nodes: &[Node]) -> Vec<(Node, Node)> {
        let deadline = self.now() + AGREE_WITHIN;
        let mut pairs = self.differing(nodes);
        while !pairs.is_empty() && self.now() < deadline {
            self.run_for(RECHECK);
            let mut nodes: Vec<Node> = pairs.iter().flat_map(|&(a, b)| [a, b]).collect();
            nodes.sort();
            nodes.dedup();
            let still = self.differing(&nodes);
            pairs.retain(|pair| still.binary_search(pair).is_ok());
        }
        pairs
    }

    /// The pairs that differ now, in order.
    fn differing(&mut self, nodes: &[Node]) -> Vec<(Node, Node)> {
        // Ed25519 is deterministic, so equal checkpoints have equal signatures.
        let mut unmatched: Map<(Node, Node), u64> = Map::default();
        self.visit_ledgers(nodes, &self.by_id(nodes), |node, peer, report| {
            let signatures = report.checkpoint.iter().flat_map(|it| it.signatures.values());
            let pair = (node.min(peer), node.max(peer));
            let mark = unmatched.entry(pair).or_default();
            *mark ^= signatures.map(Signature::prefix).fold(0, u64::wrapping_add);
            if *mark == 0 {
                unmatched.swap_remove(&pair);
            }
        });
        unmatched.sort_unstable_keys();
        unmatched.into_keys().collect()
    }
}
