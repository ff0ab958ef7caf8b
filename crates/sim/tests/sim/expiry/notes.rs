//! Keepers' notes clear a cursor that has lost nothing, and never one that has.

use std::sync::Arc;

use base::Now;
use checker::adversary::{Filter, Pass, filter};
use mesh::{Command, Core, Cursor, Frame, Input, Reply, Start};
use sim::{Disk, Node, Role, Settings, World};
use store::{Disk as _, FileName};

use super::with_retention;
use crate::chapters::point;
use crate::readers::partial_page;
use crate::{SECOND, topic};

const RETENTION: std::time::Duration = std::time::Duration::from_secs(60);

/// Cursors around two messages.
struct Readers {
    /// From before both, and from between them by key alone.
    lacking: [Cursor; 2],
    /// From well after them.
    whole: Cursor,
}

fn latest(world: &mut World) -> Cursor {
    world.page(world.relays()[0], &topic(0), Start::Latest, 1).unwrap().newer
}

fn is_told(world: &mut World, cursor: &Cursor) -> bool {
    let after = Start::After(Cursor::decode(&cursor.encode(), topic(0).id()).unwrap());
    let page = world.page(world.relays()[0], &topic(0), after, 9).unwrap();
    assert!(page.messages.is_empty(), "not all has expired");
    page.expired
}

impl Readers {
    /// All are older than the retention by the time it returns.
    fn outlast_two_messages(world: &mut World) -> Self {
        let (relay, before) = (world.relays()[0], latest(world));
        (0..2).for_each(|_| _ = world.publish(relay, &topic(0), b"m").unwrap());
        let first = world.history(relay, &topic(0)).unwrap()[0].key;
        world.run_for(30 * SECOND);
        let whole = latest(world);
        world.run_for(2 * RETENTION);
        Self { lacking: [before, Cursor::at(topic(0).id(), first)], whole }
    }

    fn told(&self, world: &mut World) -> [bool; 3] {
        [&self.lacking[0], &self.lacking[1], &self.whole].map(|it| is_told(world, it))
    }
}

/// One store after another comes back on the disk that `disk` makes of its own.
fn replace_each_disk(world: &mut World, mut disk: impl FnMut(Disk) -> Disk) {
    for store in world.stores() {
        world.shut_down(store);
        let new = disk(world.disk(store).snapshot());
        world.swap_disk(store, new);
        world.start(store);
        world.run_for(15 * SECOND);
    }
}

fn cut_all_power(world: &mut World) {
    world.stores().into_iter().for_each(|store| world.power_cut(store));
    world.stores().into_iter().for_each(|store| world.start(store));
    world.settle(60 * SECOND).unwrap();
}

#[test]
fn only_readers_that_have_lost_a_message_hear_of_expiry_before_and_after_a_power_cut_of_all() {
    for stores in [3, 5, 9] {
        let mut world = with_retention(1, stores, RETENTION);
        let readers = Readers::outlast_two_messages(&mut world);
        assert_eq!(readers.told(&mut world), [true, true, false]);
        cut_all_power(&mut world);
        assert_eq!(readers.told(&mut world), [true, true, false]);
    }
}

#[test]
fn expiry_is_told_after_every_disk_has_been_emptied_or_restored_from_before_it() {
    for (stores, is_emptied) in [(3, true), (5, true), (3, false), (5, false)] {
        let mut world = with_retention(2, stores, RETENTION);
        let backup =
            |store| if is_emptied { Disk::default() } else { world.disk(store).snapshot() };
        let mut disks: Vec<_> = world.stores().into_iter().map(backup).collect();
        let readers = Readers::outlast_two_messages(&mut world);
        replace_each_disk(&mut world, |_| disks.remove(0));
        cut_all_power(&mut world);
        assert_eq!(readers.told(&mut world), [true, true, false], "{stores}, {is_emptied}");
    }
}

#[test]
fn expiry_is_told_after_every_keeper_has_left() {
    assert_eq!(
        Vec::from_iter((0..20).map(told_after_every_keeper_has_left)),
        [[true, true, false]; 20]
    );
}

fn told_after_every_keeper_has_left(seed: u64) -> [bool; 3] {
    let mut world = with_retention(seed, 5, RETENTION);
    let (founders, readers) = (world.stores(), Readers::outlast_two_messages(&mut world));
    for _ in &founders {
        let newcomer = world.add(Role::Store);
        world.start(newcomer);
        world.run_for(15 * SECOND);
    }
    for &store in &founders {
        world.command(store, Command::Leave);
        world.run_for(30 * SECOND);
    }
    founders.into_iter().for_each(|store| world.kill(store));
    world.run_for(15 * SECOND);
    readers.told(&mut world)
}

/// An earlier release kept neither notes nor floors, and its manifest had one envelope.
fn without_notes(mut disk: Disk) -> Disk {
    assert!(disk.saved.remove(&b"x"[..]).is_some());
    disk.saved.retain(|key, _| !key.starts_with(b"x"));
    for (name, _) in disk.log.list().unwrap() {
        let mut len = [0; 4];
        match name {
            FileName::Notes(_) => disk.log.remove(name).unwrap(),
            FileName::Manifest(_) => {
                disk.log.read(name, 5, &mut len).unwrap();
                disk.log.write(name, 9 + u64::from(u32::from_le_bytes(len)), &[0; 512]).unwrap();
            }
            _ => {}
        }
    }
    disk
}

#[test]
fn what_expired_before_stores_kept_notes_is_told_and_later_cursors_are_cleared() {
    let mut world = with_retention(4, 5, RETENTION);
    let readers = Readers::outlast_two_messages(&mut world);
    let recent = latest(&mut world);
    for store in world.stores() {
        world.shut_down(store);
        let old = without_notes(world.disk(store).snapshot());
        world.swap_disk(store, old);
    }
    world.stores().into_iter().for_each(|store| world.start(store));
    world.run_for(3 * RETENTION);
    assert_eq!(readers.told(&mut world), [true; 3]);
    assert!(!is_told(&mut world, &recent));
}

#[test]
fn expiry_is_told_once_other_topics_have_crowded_its_note_out() {
    let mut world = World::new(Settings { stores: 3, retention: RETENTION, ..Settings::default() });
    world.stores().into_iter().for_each(|store| world.log_mut(store).max_bytes = 1 << 20);
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let readers = Readers::outlast_two_messages(&mut world);
    assert_eq!(readers.told(&mut world), [true, true, false]);
    (1..200).for_each(|number| _ = world.publish(Node(0), &topic(number), b"m").unwrap());
    world.run_for(2 * RETENTION);
    assert_eq!(readers.told(&mut world), [true; 3]);
}

/// The home has never had a message, and no longer shows that the topic had chapters.
#[test]
fn a_chapter_that_has_expired_with_its_pointer_is_told_of_by_the_home() {
    let mut world = with_retention(5, 12, 2 * RETENTION);
    let (relay, before) = (world.relays()[0], latest(&mut world));
    let keeper = world.setup(relay).directory.group(topic(0).id().prefix()).keepers[0];
    let (keeper, now) = (world.node(keeper).unwrap(), world.wall(relay, world.now()));
    point(&mut world, keeper, (now, now + 20 * SECOND, now + 25 * SECOND, 0));
    world.run_for(2 * SECOND);
    assert!(latest(&mut world).encode().contains('.'));
    for _ in 0..4 {
        world.publish(relay, &topic(0), b"m").unwrap();
        world.run_for(3 * SECOND);
    }
    let amid = Cursor::at(topic(0).id(), world.history(relay, &topic(0)).unwrap()[2].key);
    world.run_for(6 * RETENTION);
    assert!(is_told(&mut world, &before) && is_told(&mut world, &amid));
    replace_each_disk(&mut world, |_| Disk::default());
    world.kill(relay);
    world.start(relay);
    world.run_for(15 * SECOND);
    assert!(!latest(&mut world).encode().contains('.'));
    assert!(is_told(&mut world, &before) && is_told(&mut world, &amid));
}

#[test]
fn a_cursor_from_just_after_the_last_message_is_cleared() {
    let mut world = with_retention(6, 5, RETENTION);
    world.publish(world.relays()[0], &topic(0), b"m").unwrap();
    world.run_for(SECOND);
    let cursor = latest(&mut world);
    world.run_for(2 * RETENTION);
    assert!(!is_told(&mut world, &cursor), "it is told in vain");
}

/// The cursor is from a second after the last of three messages, and older than the retention.
fn outlast_a_burst(world: &mut World) -> Cursor {
    (0..3).for_each(|_| _ = world.publish(world.relays()[0], &topic(0), b"m").unwrap());
    world.run_for(SECOND);
    let cursor = latest(world);
    world.run_for(2 * RETENTION);
    cursor
}

#[test]
fn a_cursor_from_just_after_a_burst_is_cleared() {
    for (seed, stores) in (0..6).zip([3, 5, 9].repeat(2)) {
        let mut world = with_retention(seed, stores, RETENTION);
        let cursor = outlast_a_burst(&mut world);
        assert!(!is_told(&mut world, &cursor), "it is told in vain among {stores}");
    }
}

/// An inherited note has other keepers' arrivals, which the cursor's marks do not cover. It is the same
/// if one of the burst reached the keepers that were read only after their marks, and was missed.
#[test]
#[should_panic(expected = "in vain")]
fn a_cursor_from_just_after_a_burst_is_cleared_after_a_refill() {
    let mut world = with_retention(1, 5, RETENTION);
    let cursor = outlast_a_burst(&mut world);
    replace_each_disk(&mut world, |_| Disk::default());
    assert!(!is_told(&mut world, &cursor), "it is told in vain");
}

/// Takes no publish.
struct Unwilling;

impl Filter for Unwilling {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(&input, Input::Frame { frame: Frame::Request(it), .. } if !it.work.is_read()) {
            pass.inward(input);
        }
    }
}

/// It leaves the same notes as the burst above: those of the one keeper that the cursor had not read.
#[test]
fn a_cursor_is_told_of_a_message_that_was_in_flight_though_two_of_its_keepers_are_refilled() {
    let mut world = World::new(Settings { stores: 5, retention: RETENTION, ..Settings::default() });
    let keepers = crate::readers::keepers(&world);
    for &spare in &keepers[3..] {
        world.set_build(spare, Arc::new(|it, now| filter(Box::new(Core::new(it, now)), Unwilling)));
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let record = world.seal(keepers[0], world.now(), &topic(0), b"in flight");
    world.run_for(SECOND);
    world.publish(keepers[0], &topic(0), b"read").unwrap();
    let cut = world.partition(&keepers[..1], sim::Blocks::Both);
    let call = world.command(keepers[0], Command::Publish(record));
    let cursor = latest(&mut world);
    world.heal(cut);
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    world.run_for(2 * RETENTION);
    for &home in &keepers[1..3] {
        world.kill(home);
        world.swap_disk(home, Disk::default());
    }
    keepers[1..3].iter().for_each(|&home| world.start(home));
    world.run_for(30 * SECOND);
    world.kill(keepers[0]);
    assert!(is_told(&mut world, &cursor));
}

/// The two may have had a message with a third keeper that denies it, so the stream waits for them.
#[test]
fn a_stream_from_an_old_cursor_is_cleared_while_two_keepers_are_down() {
    let mut world = with_retention(7, 5, RETENTION);
    let cursor = Readers::outlast_two_messages(&mut world).whole;
    (0..2).for_each(|store| world.kill(Node(store)));
    let stream = world.subscribe(world.relays()[0], &topic(0), Some(cursor)).unwrap();
    world.run_for(20 * SECOND);
    assert!(!world.notices(stream).contains(&mesh::Notice::Expired), "it is told in vain");
}

#[test]
fn a_stream_that_cannot_tell_whether_anything_has_expired_is_held_up_until_it_can() {
    let mut world = with_retention(7, 5, RETENTION);
    let cursor = Readers::outlast_two_messages(&mut world).whole;
    (0..2).for_each(|store| world.kill(Node(store)));
    let stream = world.subscribe(world.relays()[0], &topic(0), Some(cursor)).unwrap();
    world.run_for(10 * SECOND);
    assert!(matches!(world.notices(stream)[..], [.., mesh::Notice::Interrupted(_)]));
    world.publish(world.relays()[0], &topic(0), b"m").unwrap();
    (0..2).for_each(|store| world.start(Node(store)));
    world.run_for(20 * SECOND);
    assert_eq!(world.notices(stream), [mesh::Notice::Live]);
    assert_eq!(world.events(stream).len(), 1);
}

#[test]
fn a_resume_that_cannot_tell_whether_anything_has_expired_is_held_up_too() {
    let mut world = with_retention(7, 5, RETENTION);
    let (relay, after) = (world.relays()[0], Readers::outlast_two_messages(&mut world).whole);
    (0..2).for_each(|store| world.kill(Node(store)));
    world.publish(relay, &topic(0), b"m").unwrap();
    let call = world.command(relay, Command::Resume { topic: topic(0), after });
    let command = Command::More { limit: 9, max_bytes: usize::MAX };
    world.inject(relay, world.now(), Input::Command { call, command });
    assert!(matches!(world.wait(call), Reply::Subscribed(Ok(_))), "it is refused");
    world.run_for(20 * SECOND);
    assert!(matches!(world.notices(call)[..], [mesh::Notice::Interrupted(_)]));
    assert!(matches!(world.wait(call), Reply::Page(Ok(page)) if !page.more && !page.complete));
    (0..2).for_each(|store| world.start(Node(store)));
    world.run_for(20 * SECOND);
    assert_eq!(world.notices(call), [mesh::Notice::Live]);
    assert_eq!(world.events(call).len(), 1);
}

#[test]
fn a_refill_copies_the_notes_of_more_topics_than_fit_in_one_answer() {
    let mut world = with_retention(10, 3, RETENTION);
    let reader = world.relays()[0];
    let latest = |number| world.page(reader, &topic(number), Start::Latest, 1).unwrap().newer;
    let cursors: Vec<_> = (0..40).map(latest).collect();
    (20..6000).for_each(|number| _ = world.publish(Node(0), &topic(number), b"m").unwrap());
    world.run_for(2 * RETENTION);
    replace_each_disk(&mut world, |_| Disk::default());
    cut_all_power(&mut world);
    for (number, cursor) in (0..).zip(cursors) {
        let page = world.page(reader, &topic(number), Start::After(cursor), 1).unwrap();
        assert_eq!(page.expired, number >= 20, "in topic {number}");
    }
}

/// It sorts before the cursor's own message, and comes a moment after the cursor.
#[test]
fn a_cursor_from_just_after_the_last_message_is_told_of_a_late_one_that_has_expired() {
    for (seed, stores) in (0..6).zip([3, 5, 9].repeat(2)) {
        let mut world = with_retention(seed, stores, RETENTION);
        world.set_clock(Node(0), -3000);
        world.run_for(5 * SECOND);
        let last = world.publish(world.relays()[0], &topic(0), b"m").unwrap().0;
        let cursor = latest(&mut world);
        world.publish(Node(0), &topic(0), b"late").unwrap();
        assert_eq!(world.history(Node(0), &topic(0)).unwrap()[1].key.id, last);
        world.run_for(2 * RETENTION);
        assert!(is_told(&mut world, &cursor));
        replace_each_disk(&mut world, |_| Disk::default());
        assert!(is_told(&mut world, &cursor));
    }
}

#[test]
fn a_store_that_loses_its_state_file_warns_only_readers_that_have_lost_a_message() {
    let mut world = with_retention(9, 5, RETENTION);
    let readers = Readers::outlast_two_messages(&mut world);
    replace_each_disk(&mut world, |mut disk| {
        disk.saved.clear();
        disk
    });
    assert_eq!(readers.told(&mut world), [true, true, false]);
}

/// The page is incomplete, so the next whole one judges its cursor again.
#[test]
fn a_cursor_is_cleared_while_two_keepers_are_down() {
    let mut world = with_retention(7, 5, RETENTION);
    let after = Start::After(Readers::outlast_two_messages(&mut world).whole);
    (0..2).for_each(|store| world.kill(Node(store)));
    let reader = world.relays()[0];
    assert!(!partial_page(&mut world, reader, after, 9).unwrap().expired, "it is told in vain");
}

#[test]
fn a_cursor_is_cleared_after_a_refill_though_other_topics_have_expired_since() {
    let mut world = with_retention(8, 3, RETENTION);
    let readers = Readers::outlast_two_messages(&mut world);
    (1..600).for_each(|number| _ = world.publish(Node(0), &topic(number), b"m").unwrap());
    world.run_for(2 * RETENTION);
    assert!(!is_told(&mut world, &readers.whole));
    replace_each_disk(&mut world, |_| Disk::default());
    assert!(!is_told(&mut world, &readers.whole), "it is told in vain");
}

/// It starts from the keepers' last reports, which are from just after the message.
#[test]
fn a_new_streams_cursor_lasts_for_a_whole_retention() {
    let mut world = with_retention(1, 5, RETENTION);
    let relay = world.relays()[0];
    world.subscribe(relay, &topic(0), None).unwrap();
    world.publish(relay, &topic(0), b"m").unwrap();
    world.run_for(6 * SECOND);
    let call = world.command(relay, Command::Subscribe { topic: topic(0), after: None });
    let mesh::Reply::Subscribed(Ok(cursor)) = world.wait(call) else { panic!("it is refused") };
    world.run_for(RETENTION - 3 * SECOND);
    assert!(!is_told(&mut world, &cursor), "it is told too early");
}
