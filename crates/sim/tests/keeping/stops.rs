//! Stores that are all stopped cleanly, and started together.

use sim::{Node, Settings, World};

use crate::{SECOND, serves, topic};

#[test]
fn stores_that_are_all_stopped_and_started_serve_within_a_second() {
    for (stores, dead) in [(3, 0), (4, 0), (5, 0), (5, 1), (12, 0), (12, 1)] {
        let mut world = World::running(Settings { stores, relays: 0, ..Settings::default() });
        let (sent, _) = world.publish(Node(0), &topic(0), b"before").unwrap();
        let all = world.stores();
        all.iter().for_each(|&store| world.stop(store));
        world.run_for(10 * SECOND);
        let (back, since) = (&all[dead..], world.now());
        back.iter().for_each(|&store| world.start(store));
        world.publish(back[0], &topic(0), b"after").unwrap();
        assert!(world.now() - since < SECOND, "{stores}, {dead}: {:?}", world.now() - since);
        assert!(serves(&mut world, back[0]));
        assert_eq!(world.history(back[0], &topic(0)).unwrap()[0].key.id, sent);
    }
}
