//! The figures of a report that say how a network scales.

use std::collections::BTreeMap;

use base::{MessageId, Set, Topic};
use lab::checker::PATIENCE;
use lab::plan::Plan;
use membership::Directory;

use super::STEP;
use crate::{Role, World};

type Figures = BTreeMap<String, f64>;

/// The neighbours of honest relays and stores, and their links of any kind.
pub fn links(world: &mut World, plan: &Plan) -> Figures {
    let mut figures = Figures::new();
    for (role, mut nodes) in [("relay", world.relays()), ("store", world.stores())] {
        nodes.retain(|&node| plan.is_honest(node.0) && world.is_running(node));
        let (neighbours, links): (Vec<_>, Vec<_>) =
            world.statuses(&nodes).iter().map(|it| (it.neighbours, it.links)).unzip();
        let (most, mean) = most_and_mean(&neighbours);
        figures.insert(format!("most_neighbours_on_a_{role}"), most);
        figures.insert(format!("mean_neighbours_on_a_{role}"), mean);
        figures.insert(format!("most_links_on_a_{role}"), most_and_mean(&links).0);
    }
    figures
}

/// The fullest store against the mean, counting every message and then all but the `hot` ones.
pub fn balance(held: &[Vec<MessageId>], hot: &Set<MessageId>) -> Figures {
    let ratio = |left_out: &Set<MessageId>| {
        let count = |ids: &Vec<MessageId>| ids.iter().filter(|id| !left_out.contains(*id)).count();
        let (most, mean) = most_and_mean(&held.iter().map(count).collect::<Vec<_>>());
        if mean > 0.0 { most / mean } else { 0.0 }
    };
    Figures::from([
        ("fullest_store_over_mean".into(), ratio(&Set::default())),
        ("fullest_of_ordinary_topics".into(), ratio(hot)),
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
