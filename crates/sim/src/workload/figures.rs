//! The figures of a report that say how a network scales.

use std::collections::BTreeMap;

use base::{MessageId, Set, Topic};
use checker::PATIENCE;
use checker::plan::Plan;
use membership::Directory;

use super::STEP;
use crate::{Node, Role, Traffic, World};

type Figures = BTreeMap<String, f64>;

/// What the start has cost. Whoever needs an address to join through has the first node's.
pub fn start(world: &World, nodes: &[Node]) -> Figures {
    let of = |part: fn(Traffic) -> u64| {
        most_and_mean(&nodes.iter().map(|&it| part(world.traffic(it)) as usize).collect::<Vec<_>>())
    };
    let first = world.traffic(nodes[0]);
    Figures::from([
        ("ready_after_s".into(), world.now().0 as f64 / 1e6),
        ("start_dials_per_node".into(), of(|it| it.dials).1),
        ("start_frames_per_node".into(), of(|it| it.frames).1),
        ("start_mb_per_node".into(), of(|it| it.bytes).1 / 1e6),
        ("start_most_sent_mb".into(), of(|it| it.bytes).0 / 1e6),
        ("start_first_node_sent_mb".into(), first.bytes as f64 / 1e6),
        ("start_first_node_calls".into(), first.calls as f64),
    ])
}

/// The frames a second that nodes have sent since they had sent those of `before`.
pub fn load(world: &World, before: &[u64], seconds: f64) -> Figures {
    let sent = |node: &Node| Some(world.traffic(*node).frames - before.get(node.index())?);
    let mut figures = Figures::new();
    for (role, nodes) in [("relay", world.relays()), ("store", world.stores())] {
        let mut sent: Vec<_> = nodes.iter().filter_map(sent).collect();
        sent.sort_unstable();
        for (rank, share) in [("median", 0.5), ("p99", 0.99), ("busiest", 1.0)] {
            let at = (sent.len().saturating_sub(1) as f64 * share) as usize;
            let rate = sent.get(at).map(|&frames| frames as f64 / seconds);
            figures.extend(rate.map(|rate| (format!("{role}_frames_per_s_{rank}"), rate)));
        }
    }
    figures
}

/// The neighbours of honest relays and stores now, and the most links of any kind that one has had.
pub fn links(world: &mut World, plan: &Plan) -> Figures {
    let mut figures = Figures::new();
    for (role, mut nodes) in [("relay", world.relays()), ("store", world.stores())] {
        nodes.retain(|&node| plan.is_honest(node.0));
        let links: Vec<_> = nodes.iter().map(|&node| world.traffic(node).most_links).collect();
        nodes.retain(|&node| world.is_running(node));
        let neighbours: Vec<_> = world.statuses(&nodes).iter().map(|it| it.neighbours).collect();
        let (most, mean) = most_and_mean(&neighbours);
        figures.insert(format!("most_neighbours_on_a_{role}"), most);
        figures.insert(format!("mean_neighbours_on_a_{role}"), mean);
        figures.insert(format!("most_links_on_a_{role}"), most_and_mean(&links).0);
    }
    figures
}

/// The fullest store against the mean, counting all that it holds and then the `ordinary` messages.
pub fn balance(held: &[Vec<MessageId>], ordinary: &Set<MessageId>) -> Figures {
    let ratio = |counts: &dyn Fn(&&MessageId) -> bool| {
        let count = |ids: &Vec<MessageId>| ids.iter().filter(counts).count();
        let (most, mean) = most_and_mean(&held.iter().map(count).collect::<Vec<_>>());
        if mean > 0.0 { most / mean } else { 0.0 }
    };
    Figures::from([
        ("fullest_store_over_mean".into(), ratio(&|_| true)),
        ("fullest_of_ordinary_topics".into(), ratio(&|id| ordinary.contains(*id))),
    ])
}

/// Starts a relay that knows only where to join, and times its first acknowledged publish.
pub fn newcomer(world: &mut World) -> Figures {
    let (node, began) = (world.add(Role::Relay), world.now());
    world.setup_mut(node).directory = Directory::default();
    world.start(node);
    let topic = Topic::new("newcomer").expect("the name is short");
    while world.now() - began < PATIENCE {
        if world.publish(node, &topic, b"hello").is_ok() {
            let took = (world.now() - began).as_secs_f64();
            return Figures::from([("new_node_serves_after_s".into(), took)]);
        }
        world.run_for(STEP);
    }
    Figures::new()
}

fn most_and_mean(counts: &[usize]) -> (f64, f64) {
    let most = counts.iter().max().map_or(0.0, |&most| most as f64);
    (most, counts.iter().sum::<usize>() as f64 / counts.len().max(1) as f64)
}
