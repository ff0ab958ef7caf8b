//! Promise 5 through the whole core. The simulator has no queues, so a filter reports one.

use std::sync::Arc;
use std::time::Duration;

use base::Now;
use lab::adversary::{Filter, Pass, filter};
use mesh::{Core, Input};
use sim::{Node, Settings, World};

use crate::{SECOND, lossy, offer};

/// Says that every link has a standing queue of this length.
struct Queue(Duration);

impl Filter for Queue {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, .. } = input {
            pass.inward(Input::Delay { link: Some(link), delay: self.0 });
        }
        pass.inward(input);
    }
}

#[test]
fn an_overloaded_node_is_routed_around_and_never_convicted() {
    // A store and a relay, with a queue that only creditors bear and with one that nobody does.
    for (node, millis) in [(0, 300), (0, 1000), (8, 300), (8, 1000)] {
        let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
        let (nodes, overloaded) = (world.nodes().collect::<Vec<_>>(), Node(node));
        let delay = Duration::from_millis(millis);
        world.kill(overloaded);
        world.set_build(
            overloaded,
            Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), Queue(delay))),
        );
        world.start(overloaded);
        world.run_for(10 * SECOND);
        offer(&mut world, &nodes, 20, 40 * SECOND);
        world.run_for(10 * SECOND);

        let replies = world.replies();
        assert_eq!(replies.len(), nodes.len() * 20 * 40, "a publish was dropped silently");
        let (own, others): (Vec<_>, Vec<_>) = replies.iter().partition(|it| it.node == overloaded);
        let refused = |heard: &&sim::Heard| matches!(heard.reply, mesh::Reply::Published(Err(_)));
        assert!(own.iter().any(refused), "n{node} was not overloaded");
        assert_eq!(others.into_iter().filter(refused).count(), 0, "n{node}, {millis} ms");
        for report in world.ledgers(&nodes).into_iter().flatten() {
            let limited = report.throttled_total + report.refused_total;
            assert!(report.trusted && limited == 0, "n{node}, {millis} ms: {report:?}");
        }
    }
}
