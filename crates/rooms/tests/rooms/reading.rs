//! What a node reads of a room's topics, and when it counts as having caught up.

use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn a_room_is_not_followed_until_pages_have_brought_what_overran_its_node() {
    let (mut world, all @ [_, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.run(5 * SECOND);
    world.overrun(bob.node);
    assert!(!world.nodes[bob.node].driver.is_following(room));
    world.run(5 * SECOND);
    assert!(world.nodes[bob.node].driver.is_following(room));
}

#[test]
fn a_room_that_moves_keeps_its_order_though_its_old_topic_takes_over_a_minute_to_read() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    let topic = Modified::of(&world, ada, room).topics(&world).swap_remove(1);
    world.run(5 * SECOND);
    world.nodes[bob.node].lag = 600 * SECOND;
    (0..50_000).for_each(|_| world.inject(cy.node, &topic, "backlog".into(), SECOND));
    world.say(ada, room, "first");
    world.act(ada, room, remove(cy));
    world.say(ada, room, "second");
    world.start(bob, Request::In(room, Action::Typing));
    for _ in 0..300 {
        world.run(SECOND);
        let is_held = world.nodes[bob.node].driver.is_catching_up(room);
        let texts = world.texts(bob, room);
        assert!(is_held || texts != ["second"], "the later message is shown first");
    }
    assert_eq!(world.texts(bob, room), ["first", "second"]);
}

#[test]
fn one_who_was_removed_holds_no_room_up_for_good_by_filling_its_old_topic() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    let topic = Modified::of(&world, ada, room).topics(&world).swap_remove(1);
    world.run(5 * SECOND);
    world.nodes[bob.node].lag = 600 * SECOND;
    (0..5_000).for_each(|_| world.inject(cy.node, &topic, "backlog".into(), SECOND));
    world.say(ada, room, "first");
    world.act(ada, room, remove(cy));
    world.start(bob, Request::In(room, Action::Typing));
    let held = [(); 150].map(|()| {
        (0..1_000).for_each(|_| world.inject(cy.node, &topic, "flood".into(), SECOND));
        world.run(SECOND);
        world.nodes[bob.node].driver.is_catching_up(room)
    });
    assert!(held[100] && !held[149]);
    assert_eq!(world.texts(bob, room), ["first"]);
}

#[test]
fn a_send_waits_until_its_node_has_read_the_room_unless_its_author_has_just_joined() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(kind, &[ada]);
        let topic = Modified::of(&world, ada, room).topics(&world).pop().unwrap();
        (0..10_000).for_each(|_| world.inject(ada.node, &topic, "backlog".into(), SECOND));
        world.admit(ada, room, bob);
        world.say(bob, room, "first");
        assert!(!world.nodes[bob.node].driver.has_read(room));
        world.lose_rooms(bob.node);
        assert_eq!(world.try_to(bob, room, send("second")), Err(Error::Stale));
        world.run(30 * SECOND);
        world.say(bob, room, "second");
        world.all_see(&[bob], room, &["first", "second"]);
    }
}

#[test]
fn a_room_follows_a_bounded_number_of_the_topics_that_it_has_left() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.run(5 * SECOND);
    let before = world.nodes[bob.node].streams.len();
    for _ in 0..20 {
        world.act(ada, room, remove(cy));
        world.admit(ada, room, cy);
    }
    world.run(120 * SECOND);
    assert_eq!(world.nodes[bob.node].streams.len(), before + 16);
}

#[test]
fn a_room_that_moves_is_catching_up_until_its_old_topic_has_been_read() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.run(5 * SECOND);
    world.nodes[bob.node].lag = 600 * SECOND;
    world.say(ada, room, "first");
    world.act(ada, room, remove(cy));
    world.say(ada, room, "second");
    world.start(bob, Request::In(room, Action::Typing));
    for _ in 0..100 {
        world.run(SECOND / 20);
        let is_held = world.nodes[bob.node].driver.is_catching_up(room);
        assert!(is_held || world.texts(bob, room) != ["second"]);
    }
    assert_eq!(world.texts(bob, room), ["first", "second"]);
}

/// It goes into a topic that the room left `pause` seconds and so many `moves` ago, and is due `wait` seconds later.
fn assert_that_an_import_comes(moves: usize, pause: u32, wait: u32) {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    let topic = Modified::of(&world, ada, room).topics(&world)[1].id();
    [bob, cy].iter().for_each(|it| world.nodes[it.node].is_cut_off = true);
    world.nodes[ada.node].lag = RETENTION;
    world.say(ada, room, "apart");
    let apart = world.topics.get_mut(&topic).unwrap().pop();
    world.nodes[bob.node].is_cut_off = false;
    (0..moves).for_each(|_| _ = world.act(ada, room, remove(cy)));
    world.run(pause * SECOND);
    world.topics.get_mut(&topic).unwrap().extend(apart);
    world.run(wait * SECOND);
    assert_eq!(world.texts(bob, room), ["apart"], "it has not come");
}

#[test]
fn a_message_that_is_imported_into_an_old_topic_comes_unasked() {
    assert_that_an_import_comes(1, 120, 60);
    assert_that_an_import_comes(1, 2400, 900);
    assert_that_an_import_comes(17, 2400, 900);
}

#[test]
fn a_message_that_is_imported_into_an_old_topic_comes_within_a_minute() {
    [2100, 2400].into_iter().for_each(|pause| assert_that_an_import_comes(1, pause, 60));
    assert_that_an_import_comes(16, 2400, 60);
}

/// Topics that old are not followed, but looked at ever more seldom.
#[test]
#[should_panic(expected = "it has not come")]
fn a_message_that_is_imported_from_before_seventeen_moves_comes_within_a_minute() {
    [2100, 2400].into_iter().for_each(|pause| assert_that_an_import_comes(17, pause, 60));
}

#[test]
fn a_gap_in_the_log_never_drops_what_the_network_holds_and_outlasts_a_restart() {
    for restart_at in 0..8 {
        let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(Kind::Public, &all);
        let message = world.say(bob, room, "gone");
        world.nodes[bob.node].is_cut_off = true;
        world.act(ada, room, Action::Delete(message));
        world.run(RETENTION + SECOND);
        let right = world.nodes[ada.node].clock;
        world.nodes[ada.node].clock = right - 2 * RETENTION;
        world.say(ada, room, "held");
        (world.nodes[ada.node].clock, world.nodes[bob.node].is_cut_off) = (right, false);
        let mut was_shown = false;
        for step in 0..200 {
            world.run(SECOND / 20);
            let is_shown = world.texts(bob, room).contains(&"held");
            assert!(is_shown >= was_shown, "it was dropped, and will come again elsewhere");
            was_shown = is_shown;
            if step == restart_at {
                world.restart(bob.node);
            }
        }
        assert_eq!(world.texts(bob, room), ["held"]);
    }
}

#[test]
fn a_join_looks_first_at_a_room_whose_log_its_node_has_yet_to_read_for_another() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let (room, cy) = (world.room(Kind::Private, &all), world.add_account(bob.node, "Cy"));
    let link = world.link(ada, room);
    world.lose_rooms(bob.node);
    let driver = &world.nodes[bob.node].driver;
    assert_eq!(driver.shared_room(cy.id, &Request::Join(link)), Some(link.address));
}

#[test]
fn a_refresh_that_takes_longer_than_a_call_goes_on_in_its_retry_and_in_no_later_call() {
    let (mut world, [bob]) = World::of(["Bob"]);
    let room = world.room(Kind::Public, &[bob]);
    world.run(5 * SECOND);
    world.nodes[bob.node].queue = 10 * SECOND;
    let mut refresh = || world.ask(bob, Request::RefreshNews(vec![room]));
    assert_eq!(refresh(), Err(Error::Stale));
    assert!((0..3).any(|_| refresh().is_ok()), "each retry begins anew");
    assert_eq!(refresh(), Err(Error::Stale));
}

#[test]
fn a_restart_waits_for_an_old_topics_keepers_only_if_the_node_had_not_finished_it() {
    for (has_finished, loses_rooms) in [(true, false), (false, false), (true, true)] {
        let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(Kind::Private, &all);
        let old = Modified::of(&world, ada, room).topics(&world)[1].id();
        world.run(5 * SECOND);
        world.nodes[bob.node].is_cut_off = !has_finished;
        world.say(ada, room, "first");
        world.act(ada, room, remove(cy));
        world.run(120 * SECOND);
        world.unreadable.insert(old);
        if loses_rooms {
            world.lose_rooms(bob.node)
        } else {
            world.restart(bob.node)
        }
        world.nodes[bob.node].is_cut_off = false;
        world.say(ada, room, "second");
        world.run(120 * SECOND);
        let is_served = has_finished && !loses_rooms;
        assert_eq!(world.nodes[bob.node].driver.is_catching_up(room), !is_served);
        assert_eq!(world.try_to(bob, room, send("his")).is_ok(), is_served);
        assert!(world.try_to(bob, room, Action::CatchUp).is_err(), "a page could lack an import");
        world.unreadable.clear();
        world.run(30 * SECOND);
        assert_eq!(world.texts(bob, room)[..2], ["first", "second"]);
    }
}
