//! A machine that sleeps stops its monotonic clock.

use std::sync::Arc;

use base::{Instant, Now};
use mesh::{Core, Input, Machine, Notice, Output};
use sim::{Blocks, Settings, World};

use crate::{SECOND, topic};

/// Takes any long pause for a sleep.
struct Sleeper {
    core: Core,
    last: Instant,
    slept: u64,
}

impl Machine for Sleeper {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let last = std::mem::replace(&mut self.last, now.instant);
        if now.instant - last > 10 * SECOND {
            self.slept += now.instant.0 - last.0;
        }
        self.core.handle(Now { instant: Instant(now.instant.0 - self.slept), ..now }, input, out);
    }

    fn next_wake(&self) -> Instant {
        Instant(self.core.next_wake().0.saturating_add(self.slept))
    }
}

#[test]
fn a_stream_is_told_of_what_has_expired_while_its_machine_slept() {
    for seed in 0..4 {
        let mut world =
            World::new(Settings { seed, retention: 60 * SECOND, ..Settings::default() });
        let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
        let build = |setup, now: Now| -> Box<dyn Machine> {
            Box::new(Sleeper { core: Core::new(setup, now), last: now.instant, slept: 0 })
        };
        world.set_build(reader, Arc::new(build));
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
