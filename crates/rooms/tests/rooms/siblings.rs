//! One account on several nodes, between which its clients move.

use std::collections::BTreeSet;
use std::time::Duration;

use rooms::record::Content;
use rooms::*;

use crate::world::*;

const KINDS: [Kind; 2] = [Kind::Public, Kind::Private];

fn tried(text: &str, failovers: u8) -> Action {
    let key = Some(SendKey { failovers, ..text.into() });
    Action::send(Content::Text(text.into()), key)
}

/// Ada has three siblings, and Bob a node of his own.
fn garden(seed: u64, kind: Kind) -> (World, RoomId, [Who; 3], Who) {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let (adas, rng) = (world.siblings(ada), fastrand::Rng::with_seed(seed));
    let room = world.room(kind, &[bob, ada]);
    world.run(60 * SECOND);
    world.rng = rng;
    (world, room, adas, bob)
}

#[test]
fn a_retry_through_a_sibling_is_answered_with_the_first_try_and_stores_that_again() {
    for kind in KINDS {
        let (mut world, room, [a, b, c], bob) = garden(1, kind);
        // Its only copy is lost, after one sibling has seen it.
        world.nodes[a.node].mishap = Some(Mishap { after: 0, witnesses: vec![b.node] });
        world.try_to(a, room, tried("once", 0)).unwrap_err();
        let first = world.shown(b.node, room)[0].post.id;
        assert_eq!(world.act(b, room, tried("once", 1)), Done::Sent(first));
        world.all_see(&[a, b, c, bob], room, &["once"]);
        for (who, failovers) in [(c, 2), (a, 3), (c, 0)] {
            assert_eq!(world.act(who, room, tried("once", failovers)), Done::Sent(first));
        }
        world.act(bob, room, Action::Delete(first));
        world.act(c, room, tried("once", 4));
        world.all_see(&[a, b, c, bob], room, &[]);
    }
}

#[test]
fn a_first_try_that_comes_after_its_retry_is_never_shown() {
    for kind in KINDS {
        let (mut world, room, [a, b, c], bob) = garden(1, kind);
        world.nodes[a.node].stall = 5 * SECOND;
        world.start(a, Request::In(room, tried("once", 0)));
        world.run(2 * SECOND);
        let Done::Sent(retry) = world.act(b, room, tried("once", 1)) else { panic!("not sent") };
        for _ in 0..200 {
            world.run(SECOND / 20);
            assert!(world.shown(bob.node, room).iter().all(|it| it.post.id == retry));
        }
        assert_eq!(world.act(c, room, tried("once", 0)), Done::Sent(retry));
        world.all_see(&[a, b, c, bob], room, &["once"]);
    }
}

#[test]
fn one_message_through_three_siblings_at_once_stays_once() {
    for (kind, failovers) in KINDS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut world, room, adas, bob) = garden(1, kind);
        world.at_once(room, adas.map(|it| (it, tried("once", failovers))));
        world.all_see(&[&adas[..], &[bob]].concat(), room, &["once"]);
    }
}

/// Two tabs send one message. Its author, or the room's owner, deletes either try, at once or much later.
#[test]
fn a_deletion_of_either_of_two_tries_holds_for_both() {
    let mut crossed = 0;
    for seed in seeds("0..96") {
        let (mut world, room, adas @ [a, b, c], bob) = garden(seed, KINDS[seed as usize % 2]);
        // So neither sibling sees the other's try before it has posted its own.
        world.nodes[b.node].stall = SECOND / 10 * world.rng.u32(..40);
        let calls = [a, b].map(|it| world.start(it, Request::In(room, tried("once", 0))));
        let Ok(Done::Sent(first)) = world.finish(calls[0]) else { panic!("seed {seed}: not sent") };
        let (deleter, mut id) = ([a, bob][seed as usize / 2 % 2], first);
        if seed / 4 % 3 > 0 {
            let Ok(Done::Sent(second)) = world.finish(calls[1]) else { panic!("not sent") };
            crossed += usize::from(first != second);
            id = [first, second][world.rng.usize(..2)];
            world.run([SECOND / 2, 660 * SECOND][seed as usize / 4 % 3 - 1]);
        }
        world.act(deleter, room, Action::Delete(id));
        world.run(30 * SECOND);
        for who in [&adas[..], &[bob]].concat() {
            assert!(world.texts(who, room).is_empty(), "seed {seed}");
        }
        // Another message with that key is not deleted.
        let key = Some("once".into());
        world.act(c, room, Action::send(Content::Text("other".into()), key));
        world.run(30 * SECOND);
        assert_eq!(world.texts(bob, room), ["other"], "seed {seed}");
    }
    assert!(crossed > 0, "no tries crossed");
}

#[test]
fn an_owners_replaced_try_takes_no_message_with_it() {
    for kind in KINDS {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let (adas, room) = (world.siblings::<3>(ada), world.room(kind, &[ada, bob]));
        world.run(60 * SECOND);
        world.at_once(room, adas.map(|it| (it, tried("once", 0))));
        world.run(60 * SECOND);
        world.all_see(&[&adas[..], &[bob]].concat(), room, &["once"]);
    }
}

/// No node can tell whether the retry is the purged message, unless it has seen that. Its client was told that it is sent.
#[test]
fn a_retry_stands_if_its_first_try_was_purged_and_lost_before_any_sibling_saw_it() {
    for kind in KINDS {
        let (mut world, room, [a, b, c], bob) = garden(1, kind);
        world.nodes[a.node].mishap = Some(Mishap { after: 0, witnesses: vec![bob.node] });
        world.try_to(a, room, tried("once", 0)).unwrap_err();
        assert_eq!(world.texts(bob, room), ["once"]);
        world.act(bob, room, Action::Purge(a.id));
        world.all_see(&[bob], room, &[]);
        world.act(b, room, tried("once", 1));
        world.all_see(&[a, b, c, bob], room, &["once"]);
    }
}

#[test]
fn a_purged_message_stays_void_through_a_sibling_whose_streams_are_late() {
    for (kind, failovers) in KINDS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut world, room, [a, b, c], bob) = garden(1, kind);
        world.nodes[b.node].lag = 30 * SECOND;
        let first = world.act(a, room, tried("once", 0));
        world.act(bob, room, Action::Purge(a.id));
        // Any change reads the log, and no messages.
        _ = world.try_to(b, room, Action::MakeLink);
        assert_eq!(world.act(b, room, tried("once", failovers)), first);
        world.run(60 * SECOND);
        world.all_see(&[a, b, c, bob], room, &[]);
    }
}

#[test]
fn a_revoked_siblings_try_does_not_hide_its_retry() {
    let (mut world, room, [a, b, c], bob) = garden(1, Kind::Public);
    world.act(a, room, tried("once", 0));
    world.revoke(a.node);
    world.all_see(&[b, c, bob], room, &[]);
    world.act(b, room, tried("once", 1));
    world.all_see(&[b, c, bob], room, &["once"]);
}

/// A client gives each sibling a moment and moves on, while those stall, restart and are cut off.
#[test]
fn whatever_fails_each_acknowledged_message_stays_once() {
    let mut moved = 0;
    for seed in seeds("0..60") {
        let (mut world, room, adas, bob) = garden(seed, KINDS[seed as usize % 2]);
        world.is_stormy = true;
        let (mut acknowledged, mut at) = (BTreeSet::new(), 0);
        for text in (0..12).map(|it| it.to_string()) {
            for failovers in 0..=MAX_FAILOVERS {
                let node = adas[at].node;
                world.nodes[node].stall = SECOND * [0, 0, 1, 3, 9][world.rng.usize(..5)];
                world.nodes[node].lag = SECOND * [0, 0, 4][world.rng.usize(..3)];
                let (call, patience) = (
                    world.start(adas[at], Request::In(room, tried(&text, failovers))),
                    world.rng.u32(1..80),
                );
                world.run(SECOND / 10 * patience);
                if let Some((Ok(_), _)) = world.answers.get(&call) {
                    moved += usize::from(failovers > 0);
                    acknowledged.insert(text);
                    break;
                }
                if world.rng.u8(..4) == 0 {
                    world.restart(node);
                }
                at = (at + world.rng.usize(1..3)) % 3;
            }
        }
        world.is_stormy = false;
        world.run(90 * SECOND);
        let ids =
            |who: Who| BTreeSet::from_iter(world.shown(who.node, room).iter().map(|it| it.post.id));
        assert!(adas.iter().all(|it| ids(*it) == ids(bob)), "seed {seed}: nodes differ");
        let texts = world.texts(bob, room);
        for text in &acknowledged {
            let count = texts.iter().filter(|it| *it == text).count();
            assert_eq!(count, 1, "seed {seed}: {text} is in {texts:?}");
        }
    }
    assert!(moved > 0, "no message was acknowledged after a failover");
}

fn presences(world: &World, node: usize, room: RoomId, of: Who) -> usize {
    let reader = world.nodes[node].driver.joined(room).next().unwrap();
    world.nodes[node].driver.room(reader, room).unwrap().presence_count(of.id)
}

#[test]
fn siblings_share_one_presence_which_outlasts_its_node() {
    for kind in KINDS {
        let (mut world, room, [a, b, c], bob) = garden(1, kind);
        world.run(2 * RETENTION);
        assert_eq!(presences(&world, bob.node, room, a), 1);
        world.nodes[a.node].is_cut_off = true;
        world.nodes[b.node].driver.rename(b.id, "Adele".into(), Position::ZERO).unwrap();
        world.run(5 * SECOND);
        assert_eq!(world.names(bob, room), ["Adele", "Bob"]);
        world.nodes[b.node].is_cut_off = true;
        world.run(3 * RETENTION);
        assert_eq!(presences(&world, bob.node, room, a), 1);

        // Whenever somebody comes, they hear a sibling that has no presence.
        world.nodes[a.node].is_cut_off = false;
        for _ in 0..6 {
            world.run(RETENTION / 2);
            let (said, node) = (world.say(a, room, "still here"), world.add_node(true));
            let cat = world.add_account(node, "Cat");
            world.admit(bob, room, cat);
            world.run(5 * SECOND);
            assert_eq!(world.shown(node, room).last().map(|it| it.post.id), Some(said));
            assert_eq!(world.names(cat, room)[0], "Adele");
        }
        assert_eq!(presences(&world, c.node, room, a), 1);
    }
}

/// Whether a send is acknowledged and lost so long after a leave, through a sibling whose streams are late.
fn loses_a_send_after_a_leave(kind: Kind, pause: Duration) -> bool {
    let (mut world, room, [a, b, c], bob) = garden(1, kind);
    world.say(b, room, "before");
    world.nodes[b.node].lag = 30 * SECOND;
    world.act(a, room, Action::Leave);
    world.run(pause);
    let is_sent = world.try_to(b, room, send("after")).is_ok();
    world.run(120 * SECOND);
    assert_eq!(world.names(bob, room), ["Bob"]);
    assert!([a, b, c].iter().all(|it| world.account(*it).rooms.is_empty()));
    is_sent && !world.texts(bob, room).contains(&"after")
}

#[test]
fn no_send_is_acknowledged_and_lost_five_seconds_after_a_leave_through_a_sibling() {
    assert_eq!(KINDS.map(|kind| loses_a_send_after_a_leave(kind, FRESH)), [false; 2]);
}

#[test]
fn no_send_is_acknowledged_and_lost_just_after_a_leave_through_a_sibling() {
    assert!(!loses_a_send_after_a_leave(Kind::Public, Duration::ZERO));
    assert!(!loses_a_send_after_a_leave(Kind::Private, Duration::ZERO), "it is lost");
}

#[test]
fn no_siblings_upkeep_undoes_a_leave() {
    for seed in seeds("0..40") {
        let (mut world, room, [a, b, c], bob) = garden(seed, KINDS[seed as usize % 2]);
        world.nodes[c.node].lag = SECOND * world.rng.u32(..40);
        world.nodes[c.node].queue = SECOND * world.rng.u32(..3);
        if seed % 4 < 2 {
            // The others take its presence over at about this time.
            world.nodes[a.node].is_cut_off = true;
            let wait = RETENTION.mul_f64(0.6) - SECOND * world.rng.u32(40..70);
            world.run(wait);
        }
        let leave = world.start(b, Request::In(room, Action::Leave));
        let wait = SECOND / 10 * world.rng.u32(..8);
        world.run(wait);
        if world.rng.bool() {
            world.nodes[c.node].driver.rename(c.id, "Adele".into(), Position::ZERO).unwrap();
        }
        world.finish(leave).unwrap();
        world.nodes[a.node].is_cut_off = false;
        world.run(120 * SECOND);
        assert_eq!(world.names(bob, room), ["Bob"], "seed {seed}");
        assert!([a, b, c].iter().all(|it| world.account(*it).rooms.is_empty()), "seed {seed}");
    }
}
