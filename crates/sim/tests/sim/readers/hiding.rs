//! One keeper hides messages, and the others that hold them are out of reach.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::{MessageId, Now, Set};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Request, Work};
use mesh::{Core, Frame, Input, Start};
use sim::{Disk, Lie, Node, Settings, World};
use store::Answer;

use super::{assert_none, five, keepers, publish, publish_one, read_on, start_all, unsure_history};
use crate::{SECOND, ids, topic};

/// Loses the writes that a store is sent, while it is told to.
pub struct Lossy(pub Arc<AtomicBool>);

impl Filter for Lossy {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let is_write = matches!(
            input,
            Input::Frame { frame: Frame::Request(Request { work: Work::Store(_), .. }), .. }
        );
        if !(is_write && self.0.load(Relaxed)) {
            pass.inward(input);
        }
    }
}

/// All five keepers are up, and two honest ones hold the message.
#[test]
fn a_page_has_a_message_whose_only_home_is_a_liar() {
    let has_it = |seed, lies: bool| {
        let mut world = World::new(Settings { seed, ..Settings::default() });
        let ([liar, homes @ .., _, _], losing) = (keepers(&world), Arc::<AtomicBool>::default());
        if lies {
            world.set_build(liar, Lie::Hides.build());
        }
        for home in homes {
            let losing = losing.clone();
            let build = move |it, now| filter(Box::new(Core::new(it, now)), Lossy(losing.clone()));
            world.set_build(home, Arc::new(build));
        }
        start_all(&mut world);
        world.run_for(10 * SECOND);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        losing.store(true, Relaxed);
        let id = publish_one(&mut world, writer, true);
        ids(&world.page(reader, &topic(0), Start::Latest, 50).unwrap().messages).contains(&id)
    };
    let of = |lies| (0..8).map(|seed| has_it(seed, lies)).collect::<Vec<_>>();
    assert_eq!([of(false), of(true)], [[true; 8]; 2]);
}

/// No read can find it while both honest holders are down. But a cursor need not pass it for good.
#[test]
fn a_cursor_gets_what_a_liar_hid_once_the_other_homes_are_back() {
    let has_it = |seed, lies: bool| {
        let mut world = World::new(Settings { seed, ..Settings::default() });
        let [liar, homes @ .., _, _] = keepers(&world);
        if lies {
            world.set_build(liar, Lie::Hides.build());
        }
        start_all(&mut world);
        world.run_for(10 * SECOND);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let id = publish_one(&mut world, writer, true);
        publish_one(&mut world, writer, false);
        world.run_for(20 * SECOND);
        homes.iter().for_each(|&home| world.kill(home));
        let mut read = read_on(&mut world, reader, &mut cursor, 100).0;
        homes.iter().for_each(|&home| world.start(home));
        world.run_for(60 * SECOND);
        read.extend(read_on(&mut world, reader, &mut cursor, 100).0);
        read.contains(&id)
    };
    let of = |lies| (0..8).map(|seed| has_it(seed, lies)).collect::<Vec<_>>();
    assert_eq!([of(false), of(true)], [[true; 8]; 2]);
}

/// Three of four, and two of three, meet every write in two keepers.
#[test]
fn in_a_small_group_a_liar_hides_nothing_while_another_keeper_is_down() {
    for (stores, liar, down) in
        [3, 4].into_iter().flat_map(|n| (0..n * n).map(move |it| (n, it / n, it % n)))
    {
        let mut world = World::new(Settings { stores, ..Settings::default() });
        world.set_build(Node(liar as u32), Lie::Hides.build());
        start_all(&mut world);
        let [writer, reader, _] = world.relays().try_into().unwrap();
        let id = publish_one(&mut world, writer, true);
        world.kill(Node(down as u32));
        let page = world.page(reader, &topic(0), Start::Latest, 50).unwrap();
        assert_eq!(ids(&page.messages), [id], "{liar} lies and {down} is down, of {stores}");
    }
}

#[test]
fn a_page_beside_a_liar_is_whole_or_refused_while_the_other_homes_are_down() {
    assert_none("messages that a complete page lacks", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let sent = publish(&mut world, writer, 30);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let page = world.page(reader, &topic(0), Start::Latest, 50);
        page.ok().filter(|it| it.complete).map_or(0, |it| sent.len() - it.messages.len())
    });
}

#[test]
fn a_page_beside_a_liar_is_whole_or_refused_while_the_other_homes_are_full() {
    assert_none("messages that a complete page lacks", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        keepers[1..3].iter().for_each(|&home| world.disk(home).log.set_capacity(Some(0)));
        let sent = publish(&mut world, writer, 30);
        world.run_for(120 * SECOND);
        let page = world.page(reader, &topic(0), Start::Latest, 50);
        page.ok().filter(|it| it.complete).map_or(0, |it| sent.len() - it.messages.len())
    });
}

#[test]
fn a_cursor_that_has_read_beside_a_liar_gets_the_rest_once_the_other_homes_are_back() {
    assert_none("messages that a cursor never gives", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let sent = publish(&mut world, writer, 30);
        world.run_for(20 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let mut read = read_on(&mut world, reader, &mut cursor, 10).0;
        keepers[1..3].iter().for_each(|&home| world.start(home));
        for _ in 0..10 {
            world.run_for(10 * SECOND);
            read.extend(read_on(&mut world, reader, &mut cursor, 10).0);
        }
        sent.iter().filter(|id| !read.contains(*id)).count()
    });
}

#[test]
fn a_stream_that_resumes_beside_a_liar_gets_the_rest_once_the_other_homes_are_back() {
    assert_none("messages that a stream never gives", Lie::Hides, |seed, lie| {
        let (mut world, keepers, [reader, writer]) = five(seed, lie);
        let cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        let sent = publish(&mut world, writer, 30);
        world.run_for(20 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.kill(home));
        let early = world.subscribe(reader, &topic(0), Some(cursor.clone()));
        world.run_for(5 * SECOND);
        keepers[1..3].iter().for_each(|&home| world.start(home));
        world.run_for(20 * SECOND);
        let stream = early.or_else(|_| world.subscribe(reader, &topic(0), Some(cursor))).unwrap();
        // Longer than the 20 minutes by which a dishonest source may delay a message.
        world.run_for(1500 * SECOND);
        let heard: Set<_> = world.events(stream).iter().map(|it| it.message.key.id).collect();
        sent.iter().filter(|id| !heard.contains(*id)).count()
    });
}

/// Tells its fellows that it holds nothing.
struct Bare;

impl Filter for Bare {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Answered { result: Ok(Answer::Buckets(buckets)), .. } = &mut input {
            buckets.clear();
        }
        // So it lists no arrivals either.
        if let Input::Appended { result: Ok(synced), .. } = &mut input {
            synced.added.fill(store::Added::Nothing);
        }
        pass.inward(input);
    }
}

/// The second home loses its disk while the third is down, which returns a minute later. Gives the
/// most messages that a complete page lacks at any time.
fn lacks_beside_a_lost_disk(world: &mut World) -> usize {
    let ([_, emptied, down, ..], relays) = (keepers(world), world.relays());
    let sent = publish(world, relays[0], 30);
    [emptied, down].into_iter().for_each(|home| world.kill(home));
    world.swap_disk(emptied, Disk::default());
    world.start(emptied);
    let lacks = |world: &mut World| {
        world.run_for(SECOND / 2);
        let page = world.page(relays[1], &topic(0), Start::Latest, 50);
        page.ok().map(|it| sent.len() - it.messages.len())
    };
    let meanwhile = (0..120).filter_map(|_| lacks(world)).max();
    world.start(down);
    let afterwards = (0..40).filter_map(|_| lacks(world)).max().expect("some page is served");
    afterwards.max(meanwhile.unwrap_or(0))
}

/// A store on an empty disk answers no read until it has its messages again.
#[test]
fn a_liar_beside_a_lost_disk_hides_nothing_while_the_third_home_is_down() {
    assert_none("messages that some complete page lacks", Lie::Hides, |seed, lie| {
        lacks_beside_a_lost_disk(&mut five(seed, lie).0)
    });
}

/// Five stores, of which the first home lies to readers and to its fellows.
fn beside_a_bare_liar() -> World {
    let mut world = World::new(Settings::default());
    let liar = Lie::Hides.build();
    world.set_build(keepers(&world)[0], Arc::new(move |it, now| filter(liar(it, now), Bare)));
    start_all(&mut world);
    world
}

/// A majority would be the liar and the two spares.
#[test]
fn a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_lost_disk() {
    let lacks = lacks_beside_a_lost_disk(&mut beside_a_bare_liar());
    assert_eq!(lacks, 0, "messages that some complete page lacks");
}

/// The emptied home waits for a dead one only until that is given up, and not at all if it was excused.
#[test]
fn a_store_that_has_lost_its_disk_says_whom_it_waits_for_and_publishes_go_on() {
    for is_excused in [false, true] {
        let (mut world, [_, emptied, dead, ..], [reader, writer]) = five(1, None);
        let mut sent = publish(&mut world, writer, 10);
        world.kill(dead);
        world.run_for(if is_excused { 20 * SECOND } else { SECOND });
        world.kill(emptied);
        world.swap_disk(emptied, Disk::default());
        world.start(emptied);
        world.run_for(30 * SECOND);
        sent.extend(publish(&mut world, writer, 10));
        let reason = world.status(emptied).not_ready;
        assert_eq!(reason.is_none(), is_excused, "{reason:?}");
        if let Some(reason) = reason {
            assert!(reason.contains(&format!("{:?}", world.id(dead))), "{reason}");
            assert_eq!(unsure_history(&mut world, reader), sent);
            assert!(world.give_up(emptied, dead));
            world.settle(20 * SECOND).unwrap();
        }
        assert_eq!(ids(&world.history(reader, &topic(0)).unwrap()), sent);
    }
}

/// The liar is the only other home that it can reach, and the third is alive to all but it.
#[test]
fn a_store_that_has_lost_its_disk_gets_everything_though_it_cannot_reach_one_fellow() {
    for lies in [false, true] {
        let mut world = if lies { beside_a_bare_liar() } else { five(1, None).0 };
        let ([_, emptied, far, ..], relays) = (keepers(&world), world.relays());
        let sent = publish(&mut world, relays[0], 30);
        world.sever(&[emptied], &[far]);
        world.kill(emptied);
        world.swap_disk(emptied, Disk::default());
        world.start(emptied);
        assert_eq!(world.settle(60 * SECOND), Ok(()));
        world.kill(far);
        assert_eq!(ids(&world.history(relays[1], &topic(0)).unwrap()), sent);
    }
}

/// The second home goes back to a backup of a moment ago, while the third is down.
fn with_a_restored_home(restore: fn(&mut World, Node, Disk) -> Disk) -> (World, MessageId) {
    let mut world = beside_a_bare_liar();
    let ([_, restored, down, ..], relays) = (keepers(&world), world.relays());
    publish(&mut world, relays[0], 1);
    world.run_for(10 * SECOND);
    let backup = world.disk(restored).snapshot();
    let hidden = publish_one(&mut world, relays[0], true);
    [restored, down].into_iter().for_each(|home| world.kill(home));
    restore(&mut world, restored, backup);
    world.start(restored);
    world.run_for(20 * SECOND);
    (world, hidden)
}

fn read_beside_a_restored_home(restore: fn(&mut World, Node, Disk) -> Disk) {
    let (mut world, hidden) = with_a_restored_home(restore);
    let page = world.page(world.relays()[1], &topic(0), Start::Latest, 50);
    let has_it = page.map_or(true, |page| ids(&page.messages).contains(&hidden));
    assert!(has_it, "messages that a complete page lacks");
}

#[test]
fn a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_folder_a_moment_old() {
    read_beside_a_restored_home(World::restore_folder);
}

#[test]
fn what_a_liar_hid_beside_a_rolled_back_disk_is_served_once_the_third_home_is_back() {
    let (mut world, hidden) = with_a_restored_home(World::swap_disk);
    world.start(keepers(&world)[2]);
    world.run_for(20 * SECOND);
    let page = world.page(world.relays()[1], &topic(0), Start::Latest, 50).unwrap();
    assert!(ids(&page.messages).contains(&hidden));
}

mod beyond_the_assumptions {
    use super::*;

    /// All are honest, but the four that are up would say the same if the last home were hiding a message.
    /// Serving the page here would give that run a hole.
    ///
    /// What holds: `a_store_that_has_lost_its_disk_says_whom_it_waits_for_and_publishes_go_on`.
    #[test]
    #[should_panic(expected = "it needs an operator")]
    fn a_store_that_loses_its_disk_just_after_a_fellow_died_needs_no_operator() {
        let (mut world, [_, emptied, dead, ..], [reader, writer]) = five(1, None);
        publish(&mut world, writer, 10);
        [dead, emptied].into_iter().for_each(|store| world.kill(store));
        world.swap_disk(emptied, Disk::default());
        world.start(emptied);
        world.run_for(120 * SECOND);
        world.history(reader, &topic(0)).expect("it needs an operator");
    }

    /// The liar has the last copy, and nothing else shows that there was a message.
    #[test]
    #[should_panic(expected = "a complete page lacks it")]
    fn a_liar_hides_nothing_though_both_other_homes_have_lost_their_disks() {
        let mut world = beside_a_bare_liar();
        let (keepers, relays) = (keepers(&world), world.relays());
        let hidden = publish_one(&mut world, relays[0], true);
        for &home in &keepers[1..3] {
            world.kill(home);
            world.swap_disk(home, Disk::default());
            world.start(home);
        }
        world.run_for(60 * SECOND);
        let page = world.page(relays[1], &topic(0), Start::Latest, 50).unwrap();
        assert!(ids(&page.messages).contains(&hidden), "a complete page lacks it");
    }

    /// The liar, the old disk and the absent store are all three holders. The old disk is what a power cut
    /// could have left, so refusing here would refuse after every power cut beside a dead store.
    ///
    /// What holds: `a_keeper_that_lies_to_readers_and_fellows_hides_nothing_beside_a_folder_a_moment_old`
    /// and `what_a_liar_hid_beside_a_rolled_back_disk_is_served_once_the_third_home_is_back`.
    #[test]
    #[should_panic(expected = "messages that a complete page lacks")]
    fn a_liar_hides_nothing_beside_a_disk_rolled_back_at_a_reboot_while_the_third_home_is_down() {
        read_beside_a_restored_home(World::swap_disk);
    }
}
