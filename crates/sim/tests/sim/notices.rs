//! A stream never just goes quiet.

use base::Refusal;
use mesh::Notice;
use sim::{Blocks, Settings, World};

use crate::{SECOND, lossy, topic};

#[test]
fn a_listener_at_its_hard_limit_is_told_within_500_messages() {
    for cells in [None, Some(4)] {
        let ledger = ledger::Config { gift: 0, ..ledger::Config::default() };
        let mut world = World::running(Settings { cells, ledger, ..lossy(1, 8, 2) });
        let (stores, listener) = (world.stores(), world.relays()[0]);
        let stream = world.subscribe(listener, &topic(0), None).unwrap();
        let (mut unheard, mut turns) = (0, stores.iter().cycle());
        while !world.notices(stream).contains(&Notice::Interrupted(Refusal::OverQuota)) {
            unheard +=
                usize::from(world.publish(*turns.next().unwrap(), &topic(0), &[0; 30_000]).is_ok());
            unheard = if world.events(stream).is_empty() { unheard } else { 0 };
            assert!(unheard < 500 && world.now().0 < 3_600_000_000, "{cells:?} cells: {unheard}");
        }
    }
}

#[test]
fn a_stream_says_when_its_node_is_cut_off_and_when_it_is_live_again() {
    let mut world = World::running(lossy(2, 5, 2));
    let [reader, writer] = world.relays().try_into().unwrap();
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let cut = world.partition(&[reader], Blocks::Both);
    let (missed, _) = world.publish(writer, &topic(0), b"meanwhile").unwrap();
    world.run_for(20 * SECOND);
    let notices = world.notices(stream);
    assert!(!notices.contains(&Notice::Live));
    assert_eq!(notices.last(), Some(&Notice::Interrupted(Refusal::Isolated)));
    world.heal(cut);
    world.run_for(15 * SECOND);
    assert_eq!(world.notices(stream), [Notice::Live]);
    assert_eq!(world.events(stream).pop().map(|event| event.message.key.id), Some(missed));
}
