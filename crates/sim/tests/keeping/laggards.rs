//! One slow keeper does not keep the others from catching up.

use sim::{Node, Role, Settings, World};

use crate::{SECOND, topic};

/// A store joins, and one of the others becomes slow after so many tenths of a second. Returns how
/// many topics then take no publish.
fn refused(tenths: u32) -> usize {
    let mut world = World::running(Settings { stores: 6, ..Settings::default() });
    let writer = world.relays()[0];
    (0..20).for_each(|number| _ = world.publish(writer, &topic(number), b"m").unwrap());
    let newcomer = world.add(Role::Store);
    world.start(newcomer);
    world.run_for(tenths * SECOND / 10);
    world.set_frame_time(Node(1), SECOND / 2);
    world.run_for(SECOND);
    (0..20).filter(|&number| world.publish(writer, &topic(number), b"m").is_err()).count()
}

#[test]
fn a_keeper_that_becomes_slow_during_a_change_of_group_fails_no_publish() {
    let failed: Vec<_> = (0..40).map(|it| (it, refused(it))).filter(|it| it.1 > 0).collect();
    assert_eq!(failed, []);
}
