//! Many publishes at once: bundles, and the bounds on what is unanswered.

use base::Refusal;
use mesh::Command;
use sim::{Node, World};

use crate::{SECOND, ids, lossy, outcomes, topic};

#[test]
fn publishes_of_one_moment_share_their_requests() {
    let mut world = World::running(lossy(1, 3, 1));
    let origin = world.relays()[0];
    let before = world.traffic(origin);
    let mut sent: Vec<_> = (0..320).map(|_| world.send(origin, &topic(0), b"hello").1).collect();
    world.run_for(SECOND);
    assert_eq!(outcomes(&mut world, origin), [Ok(()); 320]);
    let after = world.traffic(origin);
    let checkpoints = after.checkpoint_frames - before.checkpoint_frames;
    let others = after.frames - before.frames - checkpoints;
    assert!(others < 92 && checkpoints <= 20, "{others} frames, and {checkpoints} of checkpoints");
    let mut stored = ids(&world.history(Node(0), &topic(0)).unwrap());
    sent.sort();
    stored.sort();
    assert_eq!(stored, sent);
}

#[test]
fn a_node_that_gets_little_acknowledged_sends_small_bundles() {
    let mut world = World::running(lossy(1, 3, 1));
    let origin = world.relays()[0];
    let before = world.traffic(origin).frames;
    crate::offer(&mut world, &[origin; 4], 50, SECOND);
    assert!(world.traffic(origin).frames - before >= 3 * 200);
}

#[test]
fn a_bad_record_does_not_fail_the_rest_of_its_bundle() {
    let mut world = World::running(lossy(2, 5, 1));
    let origin = world.relays()[0];
    let early = world.seal(origin, world.now() + 3600 * SECOND, &topic(0), b"from the future");
    world.send(origin, &topic(0), b"before");
    world.command(origin, Command::Publish(early));
    world.send(origin, &topic(0), b"after");
    world.run_for(3 * SECOND);
    let mut results = outcomes(&mut world, origin);
    results.sort_by_key(Result::is_err);
    assert_eq!(results, [Ok(()), Ok(()), Err(Refusal::WrongTime)]);
    assert_eq!(world.history(origin, &topic(0)).unwrap().len(), 2);
}

#[test]
fn a_burst_that_would_overfill_a_link_waits_at_its_origin() {
    let mut world = World::running(lossy(3, 3, 1));
    let (origin, payload) = (world.relays()[0], vec![0; 64 << 10]);
    let before = world.traffic(origin).bytes;
    for _ in 0..200 {
        world.send(origin, &topic(0), &payload);
    }
    world.run_for(SECOND / 100);
    assert!(world.traffic(origin).bytes - before < 3 * (9 << 20));
    world.run_for(10 * SECOND);
    assert_eq!(outcomes(&mut world, origin), [Ok(()); 200]);
}
