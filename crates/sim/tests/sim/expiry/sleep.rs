//! A machine that sleeps stops its monotonic clock.

use mesh::Notice;
use sim::{Blocks, Settings, World};

use crate::scenarios::sleeper;
use crate::{SECOND, topic};

#[test]
fn a_stream_is_told_of_what_has_expired_while_its_machine_slept() {
    for seed in 0..4 {
        let mut world =
            World::new(Settings { seed, retention: 60 * SECOND, ..Settings::default() });
        let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
        world.set_build(reader, sleeper());
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let stream = world.subscribe(reader, &topic(0), None).unwrap();
        world.publish(writer, &topic(0), b"before").unwrap();
        world.run_for(5 * SECOND);
        world.pause(reader);
        let cut = world.partition(&[reader], Blocks::Both);
        world.run_for(30 * SECOND);
        world.publish(writer, &topic(0), b"unread").unwrap();
        world.run_for(120 * SECOND);
        world.heal(cut);
        world.resume(reader);
        world.run_for(90 * SECOND);
        assert_eq!(world.events(stream).len(), 1, "nothing has expired");
        assert!(world.notices(stream).contains(&Notice::Expired), "seed {seed}");
    }
}
