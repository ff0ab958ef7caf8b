//! Roles, deletions, bans and revocations.

use std::time::Duration;

use rooms::record::{Act, Role};
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn a_deletion_holds_everywhere_within_5_s_and_only_moderators_delete_others() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(kind, &all);
        let [first, second, third] = ["doxxing", "typo", "fine"].map(|it| world.say(bob, room, it));
        assert_eq!(world.try_to(cy, room, Action::Delete(third)), Err(Error::Role));
        Modified::of(&world, cy, room).publish(&mut world, Act::Delete([third].into()));
        world.at_once(room, [(ada, Action::Delete(first)), (bob, Action::Delete(second))]);
        world.all_see(&all, room, &["fine"]);
    }
}

#[test]
fn a_purge_takes_all_of_a_persons_messages_and_backdated_ones_but_lets_them_speak() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.say(bob, room, "spam");
    world.act(ada, room, Action::Purge(bob.id));
    Modified::of(&world, bob, room).post(&mut world, "older spam", [].into(), 60 * SECOND);
    world.all_see(&all, room, &[]);
    world.say(bob, room, "sorry");
    world.all_see(&all, room, &["sorry"]);
}

#[test]
fn a_banned_owner_gains_nothing_by_backdating_and_what_the_ban_names_stands() {
    for kind in [Kind::Public, Kind::Private, Kind::Announcements] {
        let (mut world, [ada, mal, cy]) = World::of(["Ada", "Mal", "Cy"]);
        let room = world.room(kind, &[ada, mal]);
        world.act(ada, room, appoint(mal, Role::Owner));
        world.admit(mal, room, cy);
        let hers = world.say(ada, room, "hers");
        // The ban must name a message that no stream has brought yet.
        world.nodes[ada.node].lag = 60 * SECOND;
        world.say(mal, room, "his");
        world.act(ada, room, ban(mal));
        world.nodes[ada.node].lag = Duration::ZERO;
        let mut modified = Modified::of(&world, mal, room);
        (0..9).for_each(|choice| modified.fight_back(&mut world, choice, [hers].into()));
        world.all_see(&[ada, cy], room, &["hers", "his"]);
        assert_eq!(world.members(cy, room).len(), 2);
        assert_eq!(world.standing(mal, room), Some(Standing::Banned));
    }
}

#[test]
fn a_removal_beats_what_its_target_did_meanwhile() {
    let (mut world, [ada, bob, cy, di]) = World::of(["Ada", "Bob", "Cy", "Di"]);
    let room = world.room(Kind::Private, &[ada, bob, cy]);
    world.act(ada, room, appoint(bob, Role::Moderator));
    let message = world.say(cy, room, "stays");
    let [second, third] = [world.import(bob), world.import(bob)];
    world.run(5 * SECOND);
    let meanwhile =
        [(bob, ban(cy)), (second, Action::Invite(di.id)), (third, Action::Delete(message))];
    let [a, b, c] = meanwhile;
    world.at_once(room, [a, b, c, (ada, remove(bob))]);
    world.all_see(&[ada, cy], room, &["stays"]);
    assert_eq!(world.accept(di), Err(Error::Closed));
    assert_eq!(world.names(cy, room), ["Ada", "Cy"]);
}

#[test]
fn nobody_removes_an_equal_or_a_senior() {
    let (mut world, all @ [ada, bob, cy, di, ed]) = World::of(["Ada", "Bob", "Cy", "Di", "Ed"]);
    let room = world.room(Kind::Public, &all);
    let roles = [Role::Owner, Role::Owner, Role::Owner, Role::Moderator, Role::Moderator];
    for (who, role) in all.into_iter().zip(roles) {
        world.act(ada, room, appoint(who, role));
        world.say(who, room, "here");
    }
    for (by, who) in [(bob, ada), (bob, cy), (di, bob), (di, ed)] {
        for action in [ban(who), Action::Purge(who.id), appoint(who, Role::Member)] {
            assert_eq!(world.try_to(by, room, action), Err(Error::Role));
        }
        Modified::of(&world, by, room).ban(&mut world, who.id);
    }
    world.all_see(&all, room, &["here"; 5]);
    assert_eq!(all.map(|who| world.role(who, room)), roles.map(Some));
}

#[test]
fn a_founder_hands_a_room_over_and_leaves() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    world.say(ada, room, "farewell");
    assert_eq!(world.try_to(ada, room, appoint(ada, Role::Member)), Err(Error::LastOwner));
    world.act(ada, room, appoint(bob, Role::Owner));
    world.act(ada, room, appoint(ada, Role::Member));
    assert_eq!(world.role(ada, room), Some(Role::Member));
    let mut former = Modified::of(&world, ada, room);
    world.act(ada, room, Action::Leave);
    former.ban(&mut world, bob.id);
    world.act(
        bob,
        room,
        Action::Describe { name: Some("ours".into()), description: None, open: None },
    );
    let later = world.say(bob, room, "later");
    world.all_see(&[bob, cy], room, &["farewell", "later"]);
    assert_eq!(
        world.nodes[cy.node].driver.room(cy.id, room).unwrap().about().unwrap().name,
        "ours"
    );
    assert!(!former.can_read(&world).contains(&later));
}

#[test]
fn a_demoted_announcer_keeps_old_announcements_and_makes_no_new_one() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Announcements, &all);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.run(SECOND);
    world.say(bob, room, "news");
    world.act(ada, room, appoint(bob, Role::Member));
    let mut modified = Modified::of(&world, bob, room);
    (5..7).for_each(|choice| modified.fight_back(&mut world, choice, [].into()));
    world.all_see(&all, room, &["news"]);
}

#[test]
fn a_room_hears_an_uninvited_node_only_while_it_is_open() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let node = world.add_node(false);
    let (stranger, room) = (world.add_account(node, "Stranger"), world.room(Kind::Public, &[ada]));
    let link = world.link(ada, room);
    assert_eq!(world.ask(stranger, Request::Join(link)), Err(Error::Uninvited));
    assert_eq!(world.ask(stranger, Request::Direct(ada.id)), Err(Error::Uninvited));
    Modified::new(&world, stranger, link.address).post(&mut world, "advert", [].into(), SECOND);
    world.all_see(&[ada], room, &[]);

    let open = |open| Action::Describe { name: None, description: None, open: Some(open) };
    world.act(ada, room, open(true));
    world.enter(stranger, Request::Join(link));
    world.say(stranger, room, "hello");
    world.all_see(&[ada], room, &["advert", "hello"]);
    world.act(ada, room, open(false));
    world.all_see(&[ada], room, &[]);
    assert_eq!(world.names(ada, room), ["Ada"]);
}

#[test]
fn a_revocation_hides_a_nodes_messages_and_undoes_none_of_its_removals() {
    let (mut world, all @ [ada, bob, cy, di]) = World::of(["Ada", "Bob", "Cy", "Di"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.say(bob, room, "revoked");
    let abuse = world.say(cy, room, "abuse");
    world.act(bob, room, Action::Delete(abuse));
    world.act(bob, room, ban(cy));
    world.revoke(bob.node);
    // Nor can an invited node publish them again.
    let topic = world.account(ada).rooms[&room].address.messages(world.network(), None);
    world.inject(di.node, &topic, world.topics[&topic.id()][0].message.payload.clone(), SECOND);
    let newcomer = world.import(di);
    world.all_see(&[ada, di, newcomer], room, &[]);
    assert_eq!(world.names(newcomer, room), ["Ada", "Di"]);
    assert_eq!(world.try_to(bob, room, send("more")), Err(Error::Uninvited));
}

#[test]
fn an_operators_block_holds_on_that_node_alone_and_a_ban_from_there_does_not_spread_it() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Public, &all);
    world.say(bob, room, "one");
    let messages = [world.say(cy, room, "two")].into();
    world.nodes[ada.node].driver.set_blocked(Blocked {
        accounts: [bob.id].into(),
        messages,
        nodes: [].into(),
    });
    world.act(ada, room, ban(bob));
    world.all_see(&[ada], room, &[]);
    world.all_see(&[cy], room, &["one", "two"]);
}

#[test]
fn a_retry_after_purges_is_the_same_message_though_the_node_has_restarted_or_lost_the_room() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(kind, &all);
        let first = ["spam", "more"].map(|text| {
            let sent = world.act(bob, room, keyed(text));
            world.act(ada, room, Action::Purge(bob.id));
            world.run(SECOND);
            sent
        });
        for loses_room in [false, true, false] {
            assert_eq!(["spam", "more"].map(|text| world.act(bob, room, keyed(text))), first);
            if loses_room { world.lose_rooms(bob.node) } else { world.restart(bob.node) }
        }
        world.act(bob, room, keyed("sorry"));
        world.all_see(&all, room, &["sorry"]);
    }
}

#[test]
fn a_deletion_outlives_a_retry_whether_or_not_its_sender_knows_of_it() {
    for (kind, is_late) in [(Kind::Public, false), (Kind::Private, false), (Kind::Public, true)] {
        let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(kind, &[ada, bob]);
        let Done::Sent(id) = world.act(bob, room, keyed("abuse")) else { panic!("not sent") };
        world.restart(bob.node);
        world.run(SECOND);
        world.nodes[bob.node].lag = RETENTION * u32::from(is_late);
        world.act(ada, room, Action::Delete(id));
        world.run(RETENTION / 4);
        world.act(bob, room, keyed("abuse"));
        world.run(RETENTION * 9 / 10);
        world.admit(ada, room, cy);
        world.all_see(&[cy], room, &[]);
    }
}

#[test]
fn a_revoked_node_changes_nothing_but_lets_its_users_take_their_messages_and_leave() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(bob, Role::Owner));
    let [own, others] = [bob, cy].map(|who| world.say(who, room, "hello"));
    world.revoke(bob.node);
    let rename = Action::Describe { name: Some("spam".into()), description: None, open: None };
    let promote = appoint(cy, Role::Moderator);
    for action in [rename, promote, ban(cy), Action::Purge(cy.id), Action::Delete(others)] {
        assert_eq!(world.try_to(bob, room, action), Err(Error::Uninvited));
    }
    [Action::Delete(own), Action::Leave].into_iter().for_each(|it| _ = world.act(bob, room, it));
}

/// Changes have no time, and any member's node renews them. So readers cannot tell it from an earlier ban.
#[test]
#[should_panic(expected = "the ban counts")]
fn a_moderator_on_a_revoked_and_modified_node_bans_nobody() {
    let (mut world, all @ [ada, mal, cy]) = World::of(["Ada", "Mal", "Cy"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.revoke(mal.node);
    Modified::of(&world, mal, room).ban(&mut world, cy.id);
    world.run(SECOND);
    assert_ne!(world.standing(cy, room), Some(Standing::Banned), "the ban counts");
}

#[test]
fn a_retry_is_the_same_message_though_a_purge_before_it_was_undone() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(mal, room, Action::Purge(bob.id));
    let first = world.act(bob, room, keyed("once"));
    world.act(ada, room, undo(mal));
    world.restart(bob.node);
    assert_eq!(world.act(bob, room, keyed("once")), first);
}

#[test]
fn a_newcomer_is_shown_a_message_that_was_repeated_long_after_a_removal_let_it_stay() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Public, &[ada, bob]);
    world.act(bob, room, keyed("stays"));
    world.act(ada, room, remove(bob));
    world.admit(ada, room, bob);
    world.restart(bob.node);
    world.run(RETENTION / 4);
    world.act(bob, room, keyed("stays"));
    world.run(RETENTION * 9 / 10);
    world.admit(ada, room, cy);
    world.all_see(&[cy], room, &["stays"]);
}

#[test]
fn the_repeat_of_an_acknowledged_message_does_not_outlive_its_edit() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &[ada]);
    let Done::Sent(message) = world.act(ada, room, keyed("secret")) else { panic!("not sent") };
    let content = record::Content::Edit { message, version: 1, text: "edited".into() };
    world.act(ada, room, Action::send(content, None));
    world.run(RETENTION / 4);
    assert_eq!(world.act(ada, room, keyed("secret")), Done::Sent(message));
    world.run(RETENTION * 9 / 10);
    world.admit(ada, room, bob);
    world.run(5 * SECOND);
    assert!(world.shown(bob.node, room).is_empty(), "the first text is back");
}

#[test]
fn a_retry_is_the_same_message_though_its_author_was_renamed() {
    let (mut world, all @ [ada, _]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    let first = world.act(ada, room, keyed("once"));
    for name in ["Lovelace", "Byron", "Ada"] {
        world.nodes[ada.node].driver.rename(ada.id, name.into(), rooms::Position::ZERO).unwrap();
        assert_eq!(world.act(ada, room, keyed("once")), first);
        world.restart(ada.node);
        assert_eq!(world.act(ada, room, keyed("once")), first);
    }
    world.all_see(&all, room, &["once"]);
}

/// Tries that are not known to be stored are remembered only in memory.
#[test]
fn a_renamed_retry_is_the_same_message_as_a_late_first_try_from_before_a_restart() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.run(60 * SECOND);
    world.nodes[ada.node].stall = 20 * SECOND;
    world.start(ada, Request::In(room, keyed("once")));
    world.run(SECOND);
    world.nodes[ada.node].driver.rename(ada.id, "Lovelace".into(), rooms::Position::ZERO).unwrap();
    world.restart(ada.node);
    world.act(ada, room, keyed("once"));
    world.run(30 * SECOND);
    assert_ne!(world.texts(bob, room), ["once", "once"], "it is there twice");
    world.all_see(&all, room, &["once"]);
}

#[test]
fn a_renamed_retry_is_the_same_message_as_a_first_try_that_is_stored_after_it() {
    let (mut world, all @ [ada, _]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.run(60 * SECOND);
    world.nodes[ada.node].stall = 20 * SECOND;
    let first = world.start(ada, Request::In(room, keyed("once")));
    world.run(SECOND);
    world.nodes[ada.node].driver.rename(ada.id, "Lovelace".into(), rooms::Position::ZERO).unwrap();
    assert_eq!(world.try_to(ada, room, keyed("once")), world.finish(first));
    world.all_see(&all, room, &["once"]);
}

#[test]
fn a_node_that_a_room_does_not_hear_cannot_carry_a_reaction_in_anothers_name() {
    for is_revoked in [false, true] {
        let (mut world, [ada]) = World::of(["Ada"]);
        let node = world.add_node(is_revoked);
        let (eve, room) = (world.add_account(node, "Eve"), world.room(Kind::Public, &[ada]));
        let (link, message) = (world.link(ada, room), world.say(ada, room, "hers"));
        if is_revoked {
            world.enter(eve, Request::Join(link));
            world.revoke(node);
        }
        world.run(5 * SECOND);
        let content =
            record::Content::Reaction { message, version: 1, emoji: "👍".into(), is_on: true };
        let post = record::Post {
            salt: [0; 8],
            name: "advert".into(),
            after: [].into(),
            content,
            label: Default::default(),
        };
        let hers = world.shown(ada.node, room)[0].clone();
        let post = record::Signed::sign(&world.account(eve).key, &(room, hers.origin), post);
        let payload = Message::carrying([&Message { post, ..hers }].into_iter()).remove(0);
        world.inject(node, &link.address.messages(world.network(), None), payload, SECOND);
        world.run(5 * SECOND);
        assert_eq!(world.shown(ada.node, room).len(), 1, "her reaction is shown");
    }
}
