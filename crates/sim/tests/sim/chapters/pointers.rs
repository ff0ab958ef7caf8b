//! What is left of a topic when one of its keepers writes false pointers.

use base::{Draft, MessageId, Refusal, Stamp, Topic, codec};
use mesh::{Command, Cursor, Start};
use sim::{Node, Settings, World};

use super::backlogs::chapters;
use super::liars::keepers;
use super::readers::{lacking, newcomer, point, read_on};
use super::{Busy, small_chapters};
use crate::{SECOND, ids, topic};

#[test]
fn one_keepers_pointers_leave_a_topic_readable() {
    let mut busy = Busy::new(small_chapters(26));
    let (liar, reader) = (keepers(&busy.world)[1], busy.world.relays()[0]);
    busy.publish(10, 20, 300);
    // None is open, and they are far fewer than 16,384.
    (0..250).for_each(|salt| point(&mut busy.world, liar, (Stamp(0), Stamp::MAX, Stamp(1), salt)));
    busy.run_for(SECOND);
    let history = busy.world.history(reader, &topic(0));
    assert_eq!(history.map(|it| lacking(&busy, &ids(&it))), Ok(0));
}

#[test]
fn a_topic_is_readable_again_once_a_liars_pointers_have_expired() {
    let mut busy = Busy::new(Settings { retention: 120 * SECOND, ..small_chapters(27) });
    let (liar, reader) = (keepers(&busy.world)[1], busy.world.relays()[0]);
    let now = busy.world.wall(liar, busy.world.now());
    (0..130).for_each(|salt| point(&mut busy.world, liar, (now, now + SECOND, Stamp::MAX, salt)));
    for _ in 0..60 {
        _ = busy.world.page(reader, &topic(0), Start::Latest, 1);
        busy.run_for(20 * SECOND);
    }
    let other = newcomer(&mut busy);
    assert!(chapters(&mut busy.world, other).is_empty());
    let page = |node| busy.world.page(node, &topic(0), Start::Latest, 1).map(drop);
    assert_eq!([other, reader].map(page), [Ok::<_, Refusal>(()); 2]);
}

fn publish(world: &mut World, node: Node, count: usize) -> Vec<MessageId> {
    (0..count).map(|_| world.publish(node, &topic(0), b"chat").unwrap().0).collect()
}

#[test]
fn a_topic_can_be_read_two_hours_after_the_keeper_that_flooded_it_with_pointers_has_gone() {
    let mut world = World::running(Settings { stores: 7, relays: 2, ..Settings::default() });
    let group = world.setup(Node(0)).directory.group(topic(0).id().prefix());
    let (liar, reader) = (world.node(group.keepers[4]).unwrap(), world.relays()[0]);
    let sent = publish(&mut world, reader, 5);
    for from in 0..140 {
        let payload = &codec::encode(&([Stamp(from), Stamp::MAX], Stamp::MAX, 1_u32, Stamp(0)));
        let (origin, sent_at) = (world.id(liar), world.wall(liar, world.now()));
        let draft = Draft { origin, sent_at, salt: 0, sender: "", payload };
        let pointer = Topic::contents(topic(0).id()).seal_unsigned(draft).unwrap();
        let call = world.command(liar, Command::Publish(pointer));
        world.wait(call);
    }
    world.kill(liar);
    world.run_for(2 * 3600 * SECOND);
    let history: Result<_, Refusal> = world.history(reader, &topic(0));
    assert_eq!(history.map(|it| ids(&it)), Ok(sent));
}

/// Writes pointers that a planner could have written, and reads the topic once 10 s have passed.
fn lacks_beside(pointers: u32, open_for: u32) -> Result<usize, Refusal> {
    let mut busy = Busy::new(small_chapters(31));
    let (liar, reader) = (keepers(&busy.world)[1], busy.world.relays()[0]);
    let began = busy.world.wall(liar, busy.world.now());
    busy.publish(10, 20, 300);
    for salt in 0..pointers {
        let end = busy.world.wall(liar, busy.world.now()) + open_for * SECOND;
        point(&mut busy.world, liar, (began, end, end, salt));
    }
    busy.run_for(10 * SECOND);
    busy.world.history(reader, &topic(0)).map(|it| lacking(&busy, &ids(&it)))
}

#[test]
fn chapters_that_have_closed_with_no_message_leave_a_topic_readable() {
    assert_eq!(lacks_beside(400, 1), Ok(0));
}

#[test]
fn empty_chapters_hold_up_no_page_that_begins_in_their_midst() {
    let mut busy = Busy::new(small_chapters(31));
    let liar = keepers(&busy.world)[1];
    let began = busy.world.wall(liar, busy.world.now());
    busy.publish(10, 20, 300);
    for salt in 0..400 {
        let end = busy.world.wall(liar, busy.world.now()) + SECOND;
        point(&mut busy.world, liar, (began, end, end, salt));
    }
    busy.run_for(10 * SECOND);
    busy.acknowledged.sort_unstable();
    let middle = Cursor::at(topic(0).id(), busy.acknowledged[99]);
    let reader = newcomer(&mut busy);
    let page = busy.world.page(reader, &topic(0), Start::Before(middle.clone()), 1);
    assert_eq!(page.map(|it| ids(&it.messages)), Ok(vec![busy.expected()[99]]));
    let reader = newcomer(&mut busy);
    let read = read_on(&mut busy.world, reader, &mut middle.clone()).0;
    assert_eq!(read, busy.expected()[100..]);
}

/// Pointers are not signed, so a reader cannot tell one keeper's many from the others' few.
#[test]
#[should_panic(expected = "Overloaded")]
fn one_keepers_open_chapters_leave_a_topic_readable() {
    assert_eq!(lacks_beside(130, 3600), Ok(0));
}

/// No fellow is asked to take them, so none can refuse.
#[test]
#[should_panic(expected = "Overloaded")]
fn open_chapters_that_a_keeper_writes_on_its_own_disk_leave_a_topic_readable() {
    let mut world = World::running(Settings { stores: 7, relays: 2, ..Settings::default() });
    let (liar, reader) = (keepers(&world)[1], world.relays()[0]);
    let sent = publish(&mut world, reader, 5);
    let (origin, now) = (world.id(liar), world.wall(liar, world.now()));
    world.power_cut(liar);
    let log = store::Store::open(world.disk(liar).log.clone(), <_>::default(), now).unwrap();
    for salt in 0..130 {
        let end = now + 3600 * SECOND;
        let payload = &codec::encode(&((now, end, end, salt), Stamp(0)));
        let draft = Draft { origin, sent_at: now, salt, sender: "", payload };
        let record = Topic::contents(topic(0).id()).seal_unsigned(draft).unwrap();
        log.append(&[store::Append { record, arrived: now, stored_at: now, copy: true }]).unwrap();
    }
    drop(log);
    world.start(liar);
    world.run_for(30 * SECOND);
    assert_eq!(world.history(reader, &topic(0)).map(|it| ids(&it)), Ok(sent));
}
