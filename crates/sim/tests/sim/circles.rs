//! While links change, a read can be relayed back to the node that made it.

use std::sync::Arc;

use base::{Map, NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Path, ShortId, Work};
use mesh::{Core, Frame, Input, LinkId, Output};
use sim::World;

use crate::{SECOND, account, lossy, topic};

/// Hands each read that a node sends back to it, as if another neighbour had relayed it.
#[derive(Default)]
struct Circle {
    peers: Map<LinkId, NodeId>,
}

impl Filter for Circle {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::LinkUp { link, peer, .. } = input {
            self.peers.insert(link, peer);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Request(request) } = &output
            && matches!(request.work, Work::Read(_))
            && let Some(keeper) = self.peers.swap_remove(link)
            && let Some((&other, _)) = self.peers.first()
        {
            let mut request = request.clone();
            (request.path, request.targets[0].keeper) =
                (Path::new(1, 2), Some(ShortId::from(&keeper)));
            pass.inward(Input::Frame { link: other, frame: Frame::Request(request) });
        }
        pass.outward(output);
    }
}

#[test]
fn a_read_that_goes_in_a_circle_marks_no_keeper_a_forger() {
    let mut world = World::new(lossy(1, 5, 1));
    let reader = world.relays()[0];
    world.set_build(
        reader,
        Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Circle::default())),
    );
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    // Only an answer of over 1 KiB needs a signature.
    world.publish(reader, &topic(0), &[0; 2000]).unwrap();
    assert_eq!(world.history(reader, &topic(0)).unwrap().len(), 1);
    world.run_for(SECOND);
    for store in world.stores() {
        assert!(account(&mut world, reader, store).trusted);
    }
}
