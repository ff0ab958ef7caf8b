//! Promise 3 while the traffic runs: whatever checkpoint one end of a link holds at a heal, the other
//! soon holds too.

use std::time::Duration;

use base::Map;
use checker::plan::Plan;
use checker::workload::FaultKind;
use checker::{AGREE_WITHIN, Violation, Violations};

use crate::{Node, World};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// By holder and peer: the sum of a checkpoint's totals, which only grows.
type Heights = Map<(Node, Node), u64>;

pub(super) struct Agreement {
    heals: Vec<Heal>,
    /// The longest that an end was behind, once there has been a heal.
    pub longest: Option<Duration>,
}

struct Heal {
    at: Duration,
    /// Those that no other fault strikes meanwhile.
    nodes: Vec<Node>,
    next_look: Duration,
    /// What each end that is behind has yet to reach. `None` until the heal.
    lacking: Option<Heights>,
}

impl Agreement {
    pub fn new(plan: &Plan) -> Self {
        let cuts = plan.outages.iter().filter(|it| it.kind == FaultKind::Partition);
        let heals = cuts.map(|cut| {
            let at = cut.during.end;
            let others = plan.outages.iter().filter(|it| !std::ptr::eq(*it, cut));
            let others =
                others.filter(|it| it.during.start < at + AGREE_WITHIN && at < it.during.end);
            let is_spared = |node: &u32| others.clone().all(|it| !it.nodes.contains(node));
            let nodes = (0..plan.workload.network.nodes).filter(is_spared).map(Node).collect();
            Heal { at, nodes, next_look: at, lacking: None }
        });
        Self { heals: heals.collect(), longest: None }
    }

    /// Call at each step of the traffic.
    pub fn look(&mut self, world: &mut World, now: Duration, violations: &mut Violations) {
        for heal in self.heals.iter_mut().filter(|it| it.next_look <= now) {
            self.longest = self.longest.max(Some(now - heal.at));
            let mut lacking = match heal.lacking.take() {
                Some(mut lacking) => {
                    let mut holders = Vec::from_iter(lacking.keys().map(|it| it.0));
                    holders.sort();
                    holders.dedup();
                    leave_out_reached(&mut lacking, &heights(world, &holders, &heal.nodes));
                    lacking
                }
                None => {
                    let held = heights(world, &heal.nodes, &heal.nodes);
                    let mut lacking = held.iter().map(|(&(a, b), &it)| ((b, a), it)).collect();
                    leave_out_reached(&mut lacking, &held);
                    lacking
                }
            };
            if now >= heal.at + AGREE_WITHIN {
                for ((holder, peer), _) in lacking.drain(..) {
                    let describe = || format!("{holder} is behind {peer} 10 s after a heal");
                    violations.add(Violation::Disagreement, describe);
                }
            }
            heal.next_look =
                if lacking.is_empty() { Duration::MAX } else { heal.next_look + LOOK_EVERY };
            heal.lacking = Some(lacking);
        }
    }
}

fn leave_out_reached(lacking: &mut Heights, held: &Heights) {
    lacking.retain(|end, height| held.get(end).is_none_or(|it| it < height));
}

fn heights(world: &mut World, holders: &[Node], among: &[Node]) -> Heights {
    let mut heights = Heights::default();
    world.visit_ledgers(holders, &world.by_id(among), |holder, peer, report| {
        let totals =
            report.checkpoint.iter().flat_map(|it| it.owed.values().chain(it.forgiven.values()));
        if let height @ 1.. = totals.sum() {
            heights.insert((holder, peer), height);
        }
    });
    heights
}
