//! Catch-up and repair copy all that they should, and end.

use mesh::{Command, Reply};
use sim::{Settings, World};

use crate::{SECOND, keepers, topic};

#[test]
fn a_message_that_is_held_in_one_chapter_is_copied_in_another() {
    let mut world = World::running(Settings { relays: 1, ..Settings::default() });
    let (relay, home) = (world.relays()[0], keepers(&world)[0]);
    let record = world.seal(relay, world.now(), &topic(0), b"twice");
    let publish_in = |world: &mut World, terms: &[u8]| {
        let mut chapter = topic(0).id().chapter(terms);
        chapter.0[..8].copy_from_slice(&topic(0).id().0[..8]);
        let call = world.command(relay, Command::Publish(record.in_chapter(chapter)));
        assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    };
    publish_in(&mut world, b"1");
    world.power_cut(home);
    publish_in(&mut world, b"2");
    world.run_for(5 * SECOND);
    world.start(home);
    world.run_for(60 * SECOND);
    assert_eq!(world.disk(home).messages().iter().filter(|id| **id == record.id()).count(), 2);
}
