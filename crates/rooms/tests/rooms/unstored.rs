//! Records that a node has read, and that no store holds.

use rooms::record::Role;
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

/// The request fails at a publish that only `witness` gets to read, after so many that succeed.
#[track_caller]
fn fail(world: &mut World, who: Who, request: Request, after: usize, witness: Who) {
    world.run(SECOND);
    world.nodes[who.node].mishap = Some(Mishap { after, witnesses: vec![witness.node] });
    assert_eq!(world.ask(who, request), Err(Error::Network("unavailable")));
}

/// The node is cut off as soon as the retry is acknowledged.
#[track_caller]
fn fail_and_retry(world: &mut World, who: Who, request: Request, after: usize) {
    fail(world, who, request.clone(), after, who);
    world.ask(who, request).unwrap();
    world.nodes[who.node].is_cut_off = true;
    world.run(SECOND);
}

#[test]
fn a_message_reaches_all_though_its_key_was_only_read() {
    for is_own_key in [true, false] {
        let (mut world, all @ [ada, bob, cy, di]) = World::of(["Ada", "Bob", "Cy", "Di"]);
        let room = world.room(Kind::Private, &all);
        world.act(di, room, Action::Leave);
        let mover = if is_own_key { ada } else { cy };
        fail(&mut world, mover, Request::In(room, send("failed")), 0, ada);
        world.say(ada, room, "acknowledged");
        world.nodes[ada.node].is_cut_off = true;
        world.all_see(&[bob, cy], room, &["acknowledged"]);
    }
}

#[test]
fn a_message_whose_key_cannot_be_stored_is_not_acknowledged() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.act(cy, room, Action::Leave);
    fail(&mut world, bob, Request::In(room, send("failed")), 0, ada);
    world.nodes[ada.node].mishap = Some(Mishap { after: 1, witnesses: Vec::new() });
    assert_eq!(world.try_to(ada, room, send("in doubt")), Err(Error::Unconfirmed));
}

#[test]
fn a_node_that_alone_has_read_a_move_misses_nothing_of_the_old_topic() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    fail(&mut world, ada, Request::In(room, remove(cy)), 0, ada);
    for _ in 0..90 * 20 {
        world.nodes[ada.node].mishap = Some(Mishap { after: 0, witnesses: Vec::new() });
        world.run(SECOND / 20);
    }
    world.say(bob, room, "news");
    world.all_see(&[ada], room, &["news"]);
}

#[test]
fn the_retry_of_a_demotion_holds() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.say(bob, room, "stays");
    fail_and_retry(&mut world, ada, Request::In(room, appoint(bob, Role::Member)), 0);
    assert_eq!(world.role(bob, room), Some(Role::Member));
}

#[test]
fn the_retry_of_an_unban_holds() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let link = world.link(ada, room);
    world.act(ada, room, ban(bob));
    fail_and_retry(&mut world, ada, Request::In(room, Action::Unban(bob.id)), 0);
    world.enter(bob, Request::Join(link));
}

#[test]
fn the_retry_of_an_invitation_holds() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    fail_and_retry(&mut world, ada, Request::In(room, Action::Invite(bob.id)), 0);
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

#[test]
fn the_retry_of_a_leave_holds_and_keeps_the_messages() {
    for kind in [Kind::Private, Kind::Public] {
        let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(kind, &all);
        world.say(bob, room, "bye");
        fail_and_retry(&mut world, bob, Request::In(room, Action::Leave), 0);
        assert_eq!(world.members(ada, room).len(), 1);
        world.all_see(&[ada], room, &["bye"]);
    }
}

#[test]
fn the_retry_of_closing_links_holds() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    let link = world.link(ada, room);
    world.enter(bob, Request::Join(link));
    // The notice and its receipt come first.
    fail_and_retry(&mut world, ada, Request::In(room, Action::CloseLinks { undo: true }), 2);
    assert_eq!(world.role(bob, room), None);
}

#[test]
fn the_retry_of_a_join_holds() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let (room, cy) = (world.room(Kind::Public, &all), world.add_account(bob.node, "Cy"));
    let link = world.link(ada, room);
    fail_and_retry(&mut world, cy, Request::Join(link), 0);
    assert_eq!(world.names(ada, room), ["Ada", "Bob", "Cy"]);
}

#[test]
fn the_retry_of_purging_ones_own_messages_holds() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.say(bob, room, "regretted");
    fail_and_retry(&mut world, bob, Request::In(room, Action::Purge(bob.id)), 0);
    world.all_see(&[ada], room, &[]);
}

#[test]
fn a_removal_that_one_node_has_read_reaches_all_even_from_its_target_and_after_a_restart() {
    for witness in 0..3 {
        let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(Kind::Private, &all);
        world.say(cy, room, "stays");
        fail(&mut world, ada, Request::In(room, remove(cy)), 0, all[witness]);
        world.restart(witness);
        world.all_see(&[ada, bob], room, &["stays"]);
        assert_eq!([ada, bob].map(|it| world.names(it, room)), [["Ada", "Bob"]; 2]);
    }
}

#[test]
fn a_receipt_spares_others_a_publish_even_after_their_restart() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, remove(cy));
    world.run(SECOND);
    let (before, _) = world.traffic();
    world.restart(bob.node);
    world.say(bob, room, "hello");
    world.run(60 * SECOND);
    assert_eq!(world.traffic().0, before + 1);
}

#[test]
fn a_void_leave_that_one_node_has_read_ends_no_later_grant() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    fail(&mut world, bob, Request::In(room, Action::Leave), 0, cy);
    world.act(ada, room, remove(bob));
    world.run(40 * SECOND);
    world.admit(ada, room, bob);
    world.run(40 * SECOND);
    assert_eq!(world.names(cy, room), ["Ada", "Bob", "Cy"]);
}

#[test]
fn a_join_outranks_a_failed_leave_that_only_another_node_has_read() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let link = world.link(ada, room);
    fail(&mut world, bob, Request::In(room, Action::Leave), 0, ada);
    world.enter(bob, Request::Join(link));
    assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
}

#[test]
fn a_removed_members_node_passes_on_a_sealed_change_and_gains_no_key_by_it() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &[ada, bob]);
    fail(&mut world, ada, Request::In(room, Action::Invite(cy.id)), 0, bob);
    world.act(ada, room, remove(bob));
    world.run(40 * SECOND);
    assert!(world.members(ada, room).iter().any(|it| it.account == cy.id));
    world.say(ada, room, "secret");
    assert_eq!(Modified::of(&world, bob, room).can_read(&world), [].into());
}

#[test]
fn nodes_agree_on_a_members_failed_deletion_that_is_never_retried() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Public, &all);
    let message = world.say(bob, room, "typo");
    fail(&mut world, bob, Request::In(room, Action::Delete(message)), 0, cy);
    world.run(60 * SECOND);
    assert_eq!(world.texts(ada, room), world.texts(cy, room), "nodes differ");
}

fn after_a_failed_undo() -> (World, crate::world::Who, rooms::RoomId) {
    let (mut world, all @ [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(mal, room, remove(bob));
    world.say(ada, room, "meanwhile");
    world.nodes[ada.node].mishap = Some(Mishap { after: 0, witnesses: vec![ada.node] });
    let undoing = world.start(ada, Request::In(room, undo(mal)));
    world.act(cy, room, Action::Leave);
    assert!(world.finish(undoing).is_err());
    (world, bob, room)
}

#[test]
fn one_whom_a_failed_undo_brings_back_gets_the_keys_though_nobody_sends() {
    let (mut world, bob, room) = after_a_failed_undo();
    world.run(90 * SECOND);
    assert_eq!(world.role(bob, room), Some(Role::Member));
    world.all_see(&[bob], room, &["meanwhile"]);
}

#[test]
fn one_whom_a_failed_undo_brings_back_gets_no_page_without_the_history() {
    let (mut world, bob, room) = after_a_failed_undo();
    let is_back = (0..900).any(|_| {
        world.run(SECOND / 10);
        world.role(bob, room).is_some()
    });
    assert!(is_back);
    world.act(bob, room, Action::CatchUp);
    assert_eq!(world.texts(bob, room), ["meanwhile"]);
}

#[test]
fn an_undo_opens_no_void_link_that_one_node_has_read() {
    let (mut world, all @ [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(mal, Role::Owner));
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.run(SECOND);
    world.nodes[bob.node].mishap = Some(Mishap { after: 0, witnesses: vec![cy.node] });
    let linking = world.start(bob, Request::In(room, Action::MakeLink));
    world.act(mal, room, ban(bob));
    assert!(world.finish(linking).is_err());
    world.run(60 * SECOND);
    world.act(ada, room, undo(mal));
    world.run(60 * SECOND);
    assert_eq!(world.nodes[ada.node].driver.room(ada.id, room).unwrap().links().count(), 0);
}

#[test]
fn a_room_and_an_account_agree_though_a_failed_leave_reaches_the_backup_late() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let backup = {
        let before: Vec<_> = world.topics.iter().map(|(id, it)| (*id, it.len())).collect();
        world.nodes[bob.node].driver.ignore(bob.id, ada.id, true).unwrap();
        world.run(60 * SECOND);
        before.into_iter().find(|(id, count)| world.topics[id].len() > *count).unwrap().0
    };
    let count = world.topics[&backup].len();
    world.start(bob, Request::In(room, Action::Leave));
    while world.topics[&backup].len() == count {
        world.run(SECOND / 20);
    }
    let late = world.topics.get_mut(&backup).unwrap().pop();
    world.restart(bob.node);
    world.run(60 * SECOND);
    world.topics.get_mut(&backup).unwrap().extend(late);
    world.run(60 * SECOND);
    assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    assert_eq!(world.role(bob, room), Some(Role::Member));
}
