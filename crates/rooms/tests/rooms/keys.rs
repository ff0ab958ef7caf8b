//! Moving a private room, and what a message costs.

use std::collections::BTreeMap;

use rooms::record::Role;
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn a_sender_whose_stream_is_late_sends_nothing_that_a_removed_member_can_read() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    let link = world.link(ada, room);
    world.nodes[bob.node].lag = 60 * SECOND;
    let before = world.say(bob, room, "before");
    world.act(ada, room, remove(mal));
    world.run(FRESH);
    world.say(bob, room, "after");
    let mut modified = Modified::of(&world, mal, room);
    modified.learn_link(&link);
    assert_eq!(modified.can_read(&world), [before].into());
    world.all_see(&[ada], room, &["before", "after"]);
}

#[test]
fn a_sender_whose_machine_slept_reads_the_log_first() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Private, &[ada]);
    world.say(ada, room, "before");
    world.run(SECOND);
    let Node { clock, reads, .. } = world.nodes[ada.node];
    world.nodes[ada.node].clock = clock + 60 * SECOND;
    world.say(ada, room, "after");
    assert_eq!(world.nodes[ada.node].reads, reads + 1);
}

#[test]
fn two_removals_at_once_move_the_room_a_third_time() {
    let (mut world, all @ [ada, bob, cy, mal, ned]) = World::of(["Ada", "Bob", "Cy", "Mal", "Ned"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.at_once(room, [(ada, remove(mal)), (bob, remove(ned))]);
    world.run(FRESH);
    world.say(cy, room, "after");
    for removed in [mal, ned] {
        let mut modified = Modified::of(&world, removed, room);
        assert_eq!(modified.secrets.len(), 2, "the other removal has told it a key");
        assert_eq!(modified.can_read(&world), [].into());
    }
    world.all_see(&[ada, bob], room, &["after"]);
}

#[test]
fn one_who_is_invited_during_a_move_gets_the_new_key() {
    let (mut world, [ada, bob, mal, di]) = World::of(["Ada", "Bob", "Mal", "Di"]);
    let room = world.room(Kind::Private, &[ada, bob, mal]);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.at_once(room, [(ada, remove(mal)), (bob, Action::Invite(di.id))]);
    world.accept(di).unwrap();
    world.run(FRESH);
    world.say(di, room, "new here");
    world.say(ada, room, "welcome");
    world.all_see(&[ada, bob, di], room, &["new here", "welcome"]);
    assert_eq!(Modified::of(&world, mal, room).can_read(&world), [].into());
}

#[test]
fn a_member_cannot_shut_another_out_with_a_false_copy_of_a_key() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    let mut modified = Modified::of(&world, mal, room);
    modified.split_key(&mut world, &[(ada.id, false), (bob.id, true), (mal.id, true)]);
    world.run(FRESH);
    world.say(bob, room, "for all");
    assert!(world.topics.get(&modified.topics(&world)[2].id()).is_some_and(|it| it.len() == 1));
    world.all_see(&[ada], room, &["for all"]);
}

#[test]
fn a_removed_account_is_refused_the_room_that_its_node_still_reads_for_another() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let bob = world.add_account(ada.node, "Bob");
    let room = world.room(Kind::Private, &[ada, bob]);
    world.act(ada, room, remove(bob));
    assert_eq!(world.nodes[bob.node].driver.room(bob.id, room).err(), Some(Error::NotMember));
    assert_eq!(world.try_to(bob, room, Action::CatchUp), Err(Error::NotMember));
}

#[test]
fn a_private_room_holds_1000_members_and_moves_in_two_publishes() {
    let (mut world, [ada, bob, mal, late]) = World::of(["Ada", "Bob", "Mal", "Late"]);
    let room = world.room(Kind::Private, &[ada, bob, mal]);
    world.nodes[bob.node].is_cut_off = true;
    world.nodes[mal.node].is_cut_off = true;
    for guest in 3..MAX_MEMBERS {
        world.act(
            ada,
            room,
            Action::Invite(AccountId::of(&membership::mint::identity(1, "guest", guest))),
        );
    }
    assert_eq!(world.try_to(ada, room, Action::Invite(late.id)), Err(Error::Full));
    let before = world.traffic();
    world.act(ada, room, remove(mal));
    let after = world.traffic();
    println!("{before:?} before the move, and {after:?} after");
    assert!(after.0 - before.0 == 2 && after.1 - before.1 < 100_000);

    world.nodes[bob.node].is_cut_off = false;
    world.admit(ada, room, late);
    world.say(bob, room, "after");
    world.all_see(&[ada, bob, late], room, &["after"]);
    assert_eq!(world.members(late, room).len(), MAX_MEMBERS);
    assert_eq!(Modified::of(&world, mal, room).can_read(&world), [].into());
}

#[test]
fn a_message_is_one_publish_and_only_a_quiet_room_takes_a_read() {
    for kind in [Kind::Public, Kind::Direct, Kind::Private] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = match kind {
            Kind::Direct => world.enter(ada, Request::Direct(bob.id)),
            _ => world.room(kind, &[ada, bob]),
        };
        let mut cost = |is_typed: bool| {
            world.run(60 * SECOND);
            if is_typed {
                world.act(ada, room, Action::Typing);
            }
            let ((publishes, bytes), reads) = (world.traffic(), world.nodes[ada.node].reads);
            world.say(ada, room, "hello");
            (
                world.traffic().0 - publishes,
                world.traffic().1 - bytes,
                world.nodes[ada.node].reads - reads,
            )
        };
        assert_eq!(cost(false), (1, 117, 1));
        assert_eq!(cost(true), (1, 117, 0));
    }
}

#[test]
fn a_member_cannot_shut_another_out_with_a_true_copy_that_is_sealed_under_its_own_key() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    Modified::of(&world, mal, room).hide_copy(&mut world, bob.id, ada.id);
    world.run(SECOND);
    world.say(bob, room, "for all");
    world.all_see(&[ada], room, &["for all"]);
}

#[test]
fn a_removal_keeps_a_message_sent_under_a_key_that_a_third_member_kept_from_the_moderator() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    let readers = [(ada.id, false), (bob.id, true), (mal.id, true)];
    world.nodes[ada.node].lag = 60 * SECOND;
    Modified::of(&world, mal, room).split_key(&mut world, &readers);
    world.run(SECOND);
    world.say(bob, room, "acknowledged");
    world.act(ada, room, remove(bob));
    world.all_see(&[mal], room, &["acknowledged"]);
}

#[test]
fn no_send_in_a_busy_private_room_waits_for_a_read() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Private, &[ada]);
    world.act(ada, room, Action::Typing);
    let waits = (0..100).map(|_| {
        let start = world.now;
        world.say(ada, room, "hello");
        world.now - start
    });
    assert_eq!(waits.collect::<std::collections::BTreeSet<_>>().len(), 1);
}

#[test]
fn a_newcomer_reads_what_was_sent_under_the_80_keys_of_a_moderator_who_is_out() {
    for is_undone in [false, true] {
        let (mut world, [ada, bob, mo, cy, guest]) = World::of(["Ada", "Bob", "Mo", "Cy", "Guest"]);
        let room = world.room(Kind::Private, &[ada, bob]);
        world.act(ada, room, appoint(bob, Role::Owner));
        world.admit(bob, room, mo);
        world.act(bob, room, appoint(mo, Role::Moderator));
        for _ in 0..80 {
            world.act(mo, room, remove(guest));
            world.say(ada, room, "history");
        }
        world.act(ada, room, if is_undone { undo(bob) } else { remove(mo) });
        world.admit(ada, room, cy);
        world.run(5 * SECOND);
        assert_eq!(world.texts(cy, room).len(), 80);
    }
}

#[test]
fn a_page_brings_a_message_that_was_imported_long_after_the_room_had_moved() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    let topic = Modified::of(&world, ada, room).topics(&world)[1].id();
    world.nodes[bob.node].is_cut_off = true;
    world.nodes[cy.node].is_cut_off = true;
    world.nodes[ada.node].lag = RETENTION;
    world.say(ada, room, "apart");
    let apart = world.topics.get_mut(&topic).unwrap().pop();
    world.nodes[bob.node].is_cut_off = false;
    world.act(ada, room, remove(cy));
    world.run(120 * SECOND);
    world.topics.get_mut(&topic).unwrap().extend(apart);
    world.act(bob, room, Action::CatchUp);
    assert_eq!(world.texts(bob, room), ["apart"]);
}

#[test]
fn a_message_that_a_pause_has_kept_past_a_move_is_published_again_by_its_retry() {
    let (mut world, all @ [ada, bob, eve]) = World::of(["Ada", "Bob", "Eve"]);
    let room = world.room(Kind::Private, &all);
    world.act(bob, room, Action::Refresh);
    world.nodes[bob.node].stall = 75 * SECOND;
    let first_try = world.start(bob, Request::In(room, keyed("late")));
    world.act(ada, room, remove(eve));
    if world.finish(first_try).is_err() {
        world.act(bob, room, keyed("late"));
    }
    world.all_see(&[ada], room, &["late"]);
}

#[test]
fn a_newcomer_gets_the_old_keys_from_one_who_was_once_put_out() {
    for (sanction, leaves) in [(remove as fn(_) -> _, true), (ban, false), (ban, true)] {
        let (mut world, [ada, bob, cy, dan]) = World::of(["Ada", "Bob", "Cy", "Dan"]);
        let room = world.room(Kind::Private, &[ada, bob, cy]);
        world.say(ada, room, "history");
        world.act(ada, room, sanction(bob));
        world.act(ada, room, Action::Unban(bob.id));
        world.admit(ada, room, bob);
        world.act(cy, room, Action::Leave);
        world.run(FRESH);
        world.say(bob, room, "moved");
        if leaves {
            world.act(ada, room, Action::Invite(dan.id));
            world.act(bob, room, Action::Leave);
            world.accept(dan).unwrap();
        } else {
            world.admit(ada, room, dan);
        }
        world.all_see(&[dan], room, &["history", "moved"]);
    }
}

#[test]
fn one_who_leaves_makes_no_key_though_the_last_keys_maker_has_left() {
    let (mut world, all @ [ada, bob, cy, di, ed]) = World::of(["Ada", "Bob", "Cy", "Di", "Ed"]);
    let room = world.room(Kind::Private, &all);
    world.act(ed, room, Action::Leave);
    world.run(FRESH);
    world.say(bob, room, "before");
    let keys = Modified::of(&world, ada, room).secrets.len();
    for leaver in [bob, cy, di] {
        world.act(leaver, room, Action::Leave);
        world.run(SECOND);
    }
    assert_eq!(Modified::of(&world, ada, room).secrets.len(), keys);
    world.say(ada, room, "after");
    assert_eq!(Modified::of(&world, ada, room).secrets.len(), keys + 1);
    world.all_see(&[ada], room, &["before", "after"]);
    assert_eq!(world.names(ada, room), ["Ada"]);
}

/// A private room of 100 on five nodes, and its people. The first of them owns it.
fn large_room() -> (World, RoomId, Vec<Who>) {
    let (mut world, first) = World::of(["Ada", "Bob", "Cy", "Di", "Ed"]);
    let (room, mut all) = (world.room(Kind::Private, &first[..1]), first.to_vec());
    all.extend((5..100).map(|it| world.add_account(first[it % 5].node, &format!("u{it}"))));
    let link = world.link(all[0], room);
    let joins = Vec::from_iter(all[1..].iter().map(|it| world.start(*it, Request::Join(link))));
    joins.into_iter().for_each(|it| _ = world.finish(it).unwrap());
    world.run(FRESH);
    (world, room, all)
}

#[test]
fn one_key_follows_many_leaves_and_no_send_is_refused() {
    let (mut world, room, all) = large_room();
    let (senders, leavers) = (&all[..5], &all[70..]);
    let keys = Modified::of(&world, all[0], room).secrets.len();
    let judged =
        |world: &World| world.nodes[all[0].node].driver.room(all[0].id, room).unwrap().judged;
    let before = judged(&world);
    let leaves =
        Vec::from_iter(leavers.iter().map(|it| world.start(*it, Request::In(room, Action::Leave))));
    leaves.into_iter().for_each(|it| _ = world.finish(it).unwrap());
    world.run(SECOND / 4);
    let sends =
        Vec::from_iter(senders.iter().map(|it| world.start(*it, Request::In(room, send("hi")))));
    sends.into_iter().for_each(|it| _ = world.finish(it).unwrap());
    world.all_see(senders, room, &["hi"; 5]);
    assert_eq!(Modified::of(&world, all[0], room).secrets.len(), keys + 1);
    // Each has a resignation, and a list.
    assert_eq!(judged(&world) - before, 2 * leavers.len());
    assert_eq!(world.members(all[0], room).len(), 70);
}

#[test]
fn a_sender_makes_the_key_if_the_chosen_node_does_not() {
    let (mut world, room, all) = large_room();
    // The lot falls anew after each leave. No other node hears of one.
    all[1..5].iter().for_each(|it| world.nodes[it.node].lag = 600 * SECOND);
    for leaver in all[5..].iter().filter(|it| it.node == all[0].node).take(4) {
        world.act(*leaver, room, Action::Leave);
        world.say(all[0], room, "hi");
    }
}

#[test]
fn sends_go_through_in_order_while_people_leave_faster_than_a_key_is_stored() {
    let (mut world, room, all) = large_room();
    let (ada, bob) = (all[0], all[1]);
    let (mut sends, mut texts, mut gone) = (Vec::new(), Vec::new(), Vec::new());
    for (index, leaver) in all[5..].iter().filter(|it| it.node != ada.node).enumerate() {
        if index % 4 == 0 {
            texts.push(format!("hello {index}"));
            sends.push((
                world.start(ada, Request::In(room, send(&texts[texts.len() - 1]))),
                world.now,
            ));
        }
        let leave = world.start(*leaver, Request::In(room, Action::Leave));
        gone.push((Modified::of(&world, *leaver, room), leave));
        for _ in 0..5 {
            world.nodes[ada.node].stall = SECOND / 2;
            world.run(SECOND / 20);
        }
    }
    let sent = Vec::from_iter(sends.into_iter().map(|(it, at)| (world.finish(it).unwrap(), at)));
    world.run(FRESH);
    let times =
        BTreeMap::from_iter(world.shown(bob.node, room).iter().map(|it| (text_of(it), it.sent_at)));
    assert!(Vec::from_iter(texts.iter().map(|it| times[it.as_str()])).is_sorted());
    for (mut leaver, leave) in gone.into_iter().step_by(8) {
        let (readable, left) = (leaver.can_read(&world), world.answers[&leave].1);
        let mut later = sent.iter().filter(|it| it.1 > left + SECOND / 2);
        assert!(!later.any(|it| matches!(it.0, Done::Sent(id) if readable.contains(&id))));
    }
}

/// How many publishes the pages of that node have had of the room's log, and how many that has.
fn log_reads(world: &World, who: Who, room: RoomId) -> (usize, usize) {
    let log = world.account(who).rooms[&room].address.log(world.network()).id();
    (world.nodes[who.node].read[&log], world.topics[&log].len())
}

#[test]
fn with_thousands_of_keys_a_node_keeps_few_lists_and_one_that_cannot_open_them_reads_none_again() {
    let (mut world, all @ [ada, mal]) = World::of(["Ada", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.say(ada, room, "first");
    let (mut modified, mut rng) = (Modified::of(&world, ada, room), crypto::Rng::new([1; 32]));
    let (under, used) = (modified.secrets[0].id(), world.shown(ada.node, room)[0].sent_at);
    world.act(ada, room, remove(mal));
    for _ in 0..5 {
        let keys = (0..700).map(|_| (crypto::Secret(rng.bytes()), used)).collect();
        modified.publish(&mut world, record::Act::OldKeys { under, keys });
    }
    world.run(SECOND);
    (0..24).for_each(|it| _ = world.act(ada, room, ban_strangers(it..it + 1)));
    let (read, publishes) = log_reads(&world, mal, room);
    assert!(read < publishes / 2, "{read} of {publishes}");
    let held: usize = world.nodes[ada.node].disk.values().map(Vec::len).sum();
    assert!(held < 1 << 20, "{held} bytes");

    world.restart(ada.node);
    world.admit(ada, room, mal);
    world.say(ada, room, "last");
    world.all_see(&all, room, &["first", "last"]);
}

#[test]
fn the_keys_that_many_removals_call_for_are_no_flood() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Private, &[ada]);
    world.act(ada, room, ban_strangers(0..500));
    let (mut modified, mut rng) = (Modified::of(&world, ada, room), crypto::Rng::new([1; 32]));
    for _ in 0..1200 {
        let copies = (0..50).map(|_| (rng.bytes(), vec![0; 1200].into())).collect();
        let (id, epoch) = (modified.secrets[0].id(), base::MessageId(rng.bytes()));
        modified.publish(&mut world, record::Act::Key(record::Key { id, epoch, copies }));
    }
    world.run(SECOND);
    let (before, _) = log_reads(&world, ada, room);
    world.act(ada, room, ban_strangers(500..501));
    world.say(ada, room, "hello");
    assert!(log_reads(&world, ada, room).0 - before < 10);
}

#[test]
fn no_send_is_refused_while_people_leave_through_one_node_faster_than_a_key_is_stored() {
    let (mut world, room, all) = large_room();
    let (ada, link) = (all[0], world.link(all[0], room));
    let leavers = Vec::from_iter((0..60).map(|_| world.add_account(all[1].node, "Leaver")));
    leavers.iter().for_each(|it| _ = world.enter(*it, Request::Join(link)));
    world.nodes[ada.node].distance = SECOND / 2;
    let mut sends = Vec::new();
    for leaver in leavers {
        world.start(leaver, Request::In(room, Action::Leave));
        world.run(SECOND / 4);
        sends.push(world.start(ada, Request::In(room, send("hello"))));
    }
    sends.into_iter().for_each(|it| _ = world.finish(it).unwrap());
}

#[test]
fn a_send_that_makes_a_key_is_not_passed_by_the_next_though_another_key_comes_first() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.act(cy, room, Action::Leave);
    world.act(ada, room, Action::Refresh);
    world.nodes[ada.node].stall = 3 * SECOND;
    let first = world.start(ada, Request::In(room, send("first")));
    world.say(bob, room, "Bob's");
    world.run(SECOND);
    world.say(ada, room, "second");
    world.finish(first).unwrap();
    let time =
        |text| world.shown(ada.node, room).iter().find(|it| text_of(it) == text).unwrap().sent_at;
    assert!(time("first") <= time("second"));
}
