//! Messages that turn up in a chapter after readers have taken it for closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base::{Stamp, TopicId, codec};
use mesh::{Command, Frame, Reply, Start};
use sim::{Blocks, Node, Role, Settings, World};

use super::liars::{hold_up, keepers, tap};
use super::readers::{point, point_closing, read_on};
use super::small_chapters;
use crate::{SECOND, ids, topic};

fn keepers_of(world: &World, id: TopicId) -> Vec<Node> {
    let group = world.setup(Node(0)).directory.group(id.prefix());
    group.keepers.iter().map(|id| world.node(*id).unwrap()).collect()
}

/// A keeper of the home says that a chapter has closed, and steps the home's clock past its end.
/// A message from the chapter's range is published late, while the chapter's keepers are apart from
/// the other stores. Returns whether a cursor from just before leads to it.
fn is_found(writer_hears_of_the_step: bool) -> bool {
    let mut world = World::new(small_chapters(40));
    let (home, relays) = (keepers(&world), world.relays());
    let (liar, writer, reader) = (home[1], relays[0], relays[1]);
    let step = Arc::new(AtomicU64::new(0));
    let said = step.clone();
    tap(&mut world, liar, move |_, frame| {
        if let (Frame::Replica(note), time @ 1..) = (frame, said.load(Relaxed))
            && note.is_beat()
        {
            let mut beat = serde_json::to_value(&note).unwrap();
            beat["Beat"]["clock"]["time"] = time.into();
            *note = serde_json::from_value(beat).unwrap();
        }
        true
    });
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let slow = hold_up(&mut world, writer, SECOND);

    let (began, from) = (world.now(), world.wall(liar, world.now()));
    let terms = (0..).map(|salt| (from, from + 10 * SECOND, from + 3600 * SECOND, salt));
    let placed =
        terms.map(|it| (it, keepers_of(&world, topic(0).id().chapter(&codec::encode(&it)))));
    let (terms, far) = { placed }.find(|it| it.1.iter().all(|node| !home.contains(node))).unwrap();
    point(&mut world, liar, terms);
    for _ in 0..12 {
        world.publish(writer, &topic(0), b"on time").unwrap();
        world.run_for(SECOND);
    }
    assert!(!world.disk(far[0]).messages().is_empty());

    let near: Vec<_> = world.stores().into_iter().filter(|it| !far.contains(it)).collect();
    let mut cuts = vec![world.sever(&far, &near)];
    step.store((from + 7200 * SECOND).0, Relaxed);
    world.run_for(10 * SECOND);
    point_closing(&mut world, liar, (Stamp(0), Stamp(1), Stamp(1), 0), Stamp::MAX);
    (0..8).for_each(|_| _ = world.publish(home[0], &topic(0), b"at the home").unwrap());
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;

    let late = world.seal(writer, began + 5 * SECOND, &topic(0), b"late");
    let id = late.id();
    match writer_hears_of_the_step {
        true => slow.lock().unwrap().push(id),
        false => cuts.push(world.sever(&[writer], &[near, relays[1..].to_vec()].concat())),
    }
    let call = world.command(writer, Command::Publish(late));
    assert!(matches!(world.wait(call), Reply::Published(Ok(_))));
    assert!(far.iter().any(|&keeper| world.disk(keeper).messages().contains(&id)));
    cuts.into_iter().for_each(|cut| world.heal(cut));
    world.run_for(30 * SECOND);
    read_on(&mut world, reader, &mut cursor).0.contains(&id)
}

#[test]
fn a_writer_that_hears_that_the_home_is_past_a_chapters_end_goes_home() {
    assert!(is_found(true), "the cursor has passed an acknowledged message");
}

#[test]
fn a_false_word_that_a_chapter_has_closed_hides_nothing_after_a_step_of_the_clock() {
    assert!(is_found(false), "the cursor has passed an acknowledged message");
}

/// A relay's publish fails, and leaves one copy in a chapter. Its holder is down while stores join.
/// Says whether history, a stream and a cursor then have it.
fn is_given_from_a_former_keeper(rank: usize) -> [bool; 3] {
    let mut world = World::running(Settings { stores: 6, ..small_chapters(45) });
    let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
    let stream = world.subscribe(reader, &topic(0), None).unwrap();
    let author = keepers(&world)[0];
    let now = world.wall(author, world.now());
    let terms = (now, now + 20 * SECOND, now + 25 * SECOND, 0);
    point(&mut world, author, terms);
    let lone = keepers_of(&world, topic(0).id().chapter(&codec::encode(&terms)))[rank];
    for _ in 0..5 {
        world.publish(writer, &topic(0), b"hello").unwrap();
        world.run_for(SECOND);
    }
    let cut = world.partition(&[writer, lone], Blocks::Both);
    let (call, id) = world.send(writer, &topic(0), b"failed");
    assert!(matches!(world.wait(call), Reply::Published(Err(_))));
    world.stop(lone);
    world.heal(cut);
    for _ in 0..8 {
        let store = world.add(Role::Store);
        world.start(store);
        world.run_for(10 * SECOND);
    }
    world.run_for(30 * SECOND);
    let mut cursor = world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    world.start(lone);
    world.run_for(90 * SECOND);
    let streamed = world.events(stream).iter().map(|it| it.message.key.id).collect();
    let history = ids(&world.history(reader, &topic(0)).unwrap());
    [history, streamed, read_on(&mut world, reader, &mut cursor).0].map(|it| it.contains(&id))
}

#[test]
fn a_failed_publish_that_a_former_keeper_hands_over_reaches_streams_and_cursors() {
    assert_eq!([0, 1, 2, 3, 4].map(is_given_from_a_former_keeper), [[true; 3]; 5]);
}
