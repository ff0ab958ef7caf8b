//! A shared stream passes a retry on, for those who have joined it since the first try.

use mesh::{Call, Command, Input, Reply};
use sim::{Blocks, SHARED, World};

use crate::{SECOND, lossy, topic};

/// The `since` of each repeat, where so many `others` come between the tries.
fn repeats(others: usize, pause_s: u32, is_cut_off: bool) -> Vec<u32> {
    let mut world = World::running(lossy(1, 5, 2));
    let (writer, reader) = (world.relays()[0], world.relays()[1]);
    let call = Call { session: SHARED, number: 1 };
    let command = Command::Subscribe { topic: topic(0), after: None };
    world.inject(reader, world.now(), Input::Command { call, command });
    assert!(matches!(world.wait(call), Reply::Subscribed(Ok(_))));
    let record = world.seal(writer, world.now(), &topic(0), b"twice");
    world.command(writer, Command::Publish(record.clone()));
    world.run_for(SECOND);
    (0..others).for_each(|_| _ = world.publish(writer, &topic(0), b"other").unwrap());
    world.run_for(pause_s * SECOND);
    let cut = is_cut_off.then(|| world.partition(&[reader], Blocks::Both));
    world.command(writer, Command::Publish(record.clone()));
    world.run_for(5 * SECOND);
    cut.into_iter().for_each(|cut| world.heal(cut));
    world.run_for(30 * SECOND);
    let since = |reply| match reply {
        Reply::Again { event, since } if event.message.key == record.key() => Some(since),
        Reply::Again { .. } => panic!("another message has come again"),
        _ => None,
    };
    world.replies().into_iter().filter_map(|it| since(it.reply)).collect()
}

#[test]
fn a_shared_stream_passes_a_retry_on_once_whether_it_hears_or_reads_it() {
    for (others, pause_s) in [(0, 8), (3, 8), (0, 100), (30, 300)] {
        for is_cut_off in [false, true] {
            let case = format!("{others} others, {pause_s} s, cut off: {is_cut_off}");
            assert_eq!(repeats(others, pause_s, is_cut_off), [others as u32], "{case}");
        }
    }
}
