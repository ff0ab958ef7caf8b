//! Changes that were overruled stay so.

use rooms::record::{Act, Role, Sanction};
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

/// Ada's promotion of Bob beats Mo's ban, and Bob speaks before and after.
fn beat_a_ban(kind: Kind) -> (World, [Who; 3], RoomId) {
    let (mut world, all @ [ada, mo, bob]) = World::of(["Ada", "Mo", "Bob"]);
    let room = world.room(kind, &all);
    world.act(ada, room, appoint(mo, Role::Moderator));
    world.say(bob, room, "before");
    let purge = Action::Remove { who: bob.id, ban: true, purge: true, undo: false };
    world.at_once(room, [(ada, appoint(bob, Role::Moderator)), (mo, purge)]);
    world.run(FRESH);
    world.say(bob, room, "after");
    (world, all, room)
}

#[test]
fn a_ban_that_a_promotion_beat_stays_void_when_the_role_ends() {
    for kind in [Kind::Public, Kind::Private] {
        for way in ["demotion", "stepping down", "leave", "removal", "by way of owner"] {
            let (mut world, all @ [ada, mo, bob], room) = beat_a_ban(kind);
            if way == "by way of owner" {
                world.act(ada, room, appoint(bob, Role::Owner));
                world.act(ada, room, appoint(bob, Role::Moderator));
            }
            match way {
                "stepping down" => world.act(bob, room, appoint(bob, Role::Member)),
                "leave" => world.act(bob, room, Action::Leave),
                "removal" => world.act(ada, room, remove(bob)),
                _ => world.act(ada, room, appoint(bob, Role::Member)),
            };
            if matches!(way, "leave" | "removal") {
                world.admit(ada, room, bob);
            }
            world.run(FRESH);
            world.say(bob, room, "at last");
            let newcomer = world.import(mo);
            world.all_see(&[ada, mo, bob, newcomer], room, &["before", "after", "at last"]);
            assert_eq!(all.map(|it| world.names(it, room)), [["Ada", "Bob", "Mo"]; 3], "{way}");
            world.act(mo, room, ban(bob));
            assert_eq!(world.names(mo, room), ["Ada", "Mo"]);
        }
    }
}

#[test]
fn one_who_has_stepped_down_cannot_beat_a_later_ban_by_stepping_down_again() {
    let (mut world, all @ [ada, mo, mal]) = World::of(["Ada", "Mo", "Mal"]);
    let room = world.room(Kind::Public, &all);
    world.at_once(room, [mo, mal].map(|it| (ada, appoint(it, Role::Moderator))));
    world.act(mal, room, appoint(mal, Role::Member));
    world.say(mal, room, "spam");
    world.act(mo, room, Action::Remove { who: mal.id, ban: true, purge: true, undo: false });
    let mut modified = Modified::of(&world, mal, room);
    let mut named = modified.removals();
    named.insert(modified.publish(&mut world, Act::Unban(named.clone())));
    let mut again = modified.removal(mal.id, Sanction::Demote(Role::Member));
    again.changes.push(modified.publish(&mut world, Act::List(named)));
    modified.publish(&mut world, Act::Remove(again));
    world.all_see(&[ada, mo], room, &[]);
    assert_eq!(world.standing(mal, room), Some(Standing::Banned));
}

#[test]
fn an_invitation_admits_one_whose_leave_was_undone_or_crossed_a_removal() {
    for is_crossed in [false, true] {
        let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(Kind::Private, &all);
        if is_crossed {
            world.at_once(room, [(bob, Action::Leave), (ada, remove(bob))]);
        } else {
            world.act(bob, room, Action::Leave);
            world.act(ada, room, undo(bob));
        }
        world.admit(ada, room, bob);
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    }
}

#[test]
fn a_promotion_gives_its_role_to_one_whose_leave_was_undone() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let link = world.link(ada, room);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.act(bob, room, Action::Leave);
    world.act(ada, room, undo(bob));
    world.enter(bob, Request::Join(link));
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.run(SECOND);
    assert_eq!(world.role(bob, room), Some(Role::Moderator));
}

#[test]
fn an_undo_leaves_what_another_has_asked_for_too() {
    let (mut world, [ada, mal, bob, cy, di]) = World::of(["Ada", "Mal", "Bob", "Cy", "Di"]);
    let room = world.room(Kind::Private, &[ada, mal, bob]);
    world.act(ada, room, appoint(mal, Role::Owner));
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.act(ada, room, ban(di));
    for action in [appoint(bob, Role::Member), Action::Invite(cy.id), Action::Unban(di.id)] {
        [mal, ada].into_iter().for_each(|who| _ = world.act(who, room, action.clone()));
    }
    world.act(ada, room, undo(mal));
    assert_eq!(world.accept(cy), Ok(Done::Joined(room)));
    assert_eq!(world.role(bob, room), Some(Role::Member));
    assert!(!world.nodes[ada.node].driver.room(ada.id, room).unwrap().is_banned(di.id));
}

#[test]
fn a_failed_ban_that_is_stored_late_undoes_nothing_that_followed_its_retry() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(kind, &all);
        world.run(SECOND);
        world.nodes[ada.node].mishap = Some(Mishap { after: 0, witnesses: vec![cy.node] });
        assert!(world.try_to(ada, room, ban(bob)).is_err());
        world.nodes[cy.node].is_cut_off = true;
        world.act(ada, room, ban(bob));
        world.act(ada, room, Action::Unban(bob.id));
        world.admit(ada, room, bob);
        world.say(bob, room, "back");
        world.nodes[cy.node].is_cut_off = false;
        world.run(60 * SECOND);
        world.all_see(&all, room, &["back"]);
        assert_eq!(world.names(cy, room), ["Ada", "Bob", "Cy"]);
    }
}

#[test]
fn one_who_has_left_a_private_room_after_his_removal_stays_out_when_that_is_undone() {
    for wait in [SECOND, 3 * RETENTION] {
        let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
        let room = world.room(Kind::Private, &all);
        world.act(ada, room, appoint(mal, Role::Moderator));
        world.say(bob, room, "his");
        world.act(mal, room, Action::Remove { who: bob.id, ban: true, purge: true, undo: false });
        let mut former = Modified::of(&world, bob, room);
        world.act(bob, room, Action::Leave);
        world.run(wait);
        world.lose_rooms(ada.node);
        world.act(ada, room, undo(mal));
        assert_eq!(world.members(ada, room).len(), 1);
        assert!(wait > RETENTION || world.texts(ada, room) == ["his"]);
        let secret = world.say(ada, room, "secret");
        assert!(!former.can_read(&world).contains(&secret));
        assert_eq!(world.invitations(bob), []);
        world.admit(ada, room, bob);
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    }
}

#[test]
fn an_undo_brings_back_one_who_had_left_after_an_earlier_removal_and_returned() {
    for kind in [Kind::Private, Kind::Public] {
        let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
        let room = world.room(kind, &all);
        world.at_once(room, [mal, bob].map(|it| (ada, appoint(it, Role::Moderator))));
        world.act(ada, room, remove(bob));
        world.act(bob, room, Action::Leave);
        world.admit(ada, room, bob);
        world.act(mal, room, remove(bob));
        world.act(ada, room, undo(mal));
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    }
}

#[test]
fn one_whose_leave_crosses_the_undoing_of_his_removal_stays_out() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(mal, room, remove(bob));
    world.at_once(room, [(bob, Action::Leave), (ada, undo(mal))]);
    world.run(60 * SECOND);
    assert_eq!(world.members(ada, room).len(), 1, "he is invited again");
}

#[test]
fn one_whose_leave_crosses_an_undo_keeps_his_messages_loses_the_key_and_can_be_invited() {
    let (mut world, all @ [ada, bob, mal, mo]) = World::of(["Ada", "Bob", "Mal", "Mo"]);
    let room = world.room(Kind::Private, &all);
    world.at_once(room, [mal, mo].map(|it| (ada, appoint(it, Role::Moderator))));
    world.say(bob, room, "his");
    world.act(mal, room, Action::Remove { who: bob.id, ban: true, purge: true, undo: false });
    let mut former = Modified::of(&world, bob, room);
    world.at_once(room, [(bob, Action::Leave), (ada, undo(mal))]);
    world.all_see(&[ada, mo], room, &["his"]);
    let secret = world.say(mo, room, "secret");
    assert!(!former.can_read(&world).contains(&secret));
    world.act(ada, room, Action::Invite(bob.id));
    world.run(60 * SECOND);
    world.accept(bob).unwrap();
    assert_eq!(world.names(ada, room), ["Ada", "Bob", "Mo"]);
}

#[test]
fn a_leave_holds_though_the_node_of_an_undo_that_crossed_it_restarts_at_once() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(mal, room, remove(bob));
    world.at_once(room, [(bob, Action::Leave), (ada, undo(mal))]);
    world.restart(ada.node);
    world.run(60 * SECOND);
    assert_eq!(world.members(ada, room).len(), 1, "he is invited again");
}

#[test]
fn any_moderators_node_keeps_out_one_whom_a_plain_removal_has_brought_back() {
    let (mut world, all @ [ada, bob, mal, mo, max]) = World::of(["Ada", "Bob", "Mal", "Mo", "Max"]);
    let room = world.room(Kind::Private, &all);
    world.at_once(room, [mal, mo, max].map(|it| (ada, appoint(it, Role::Moderator))));
    world.say(bob, room, "his");
    let mut former = Modified::of(&world, bob, room);
    world.nodes[ada.node].stall = 5 * SECOND;
    world.start(ada, Request::In(room, remove(mal)));
    world.run(SECOND);
    world.nodes[ada.node].is_cut_off = true;
    world.act(mal, room, remove(bob));
    world.act(bob, room, Action::Leave);
    world.run(15 * SECOND);
    assert_eq!(world.members(mo, room).len(), 3);
    world.all_see(&[mo, max], room, &["his"]);
    let secret = world.say(mo, room, "secret");
    assert!(!former.can_read(&world).contains(&secret));
    assert_eq!(former.removals().len(), 2, "one moderator spares the other");
}

/// Restarts his node with his account as release 0.3.0 would have saved it.
fn upgrade(world: &mut World, who: Who) {
    world.restart(who.node);
    for row in world.nodes[who.node].disk.values_mut() {
        if let Ok((account, _)) = base::codec::decode_prefix::<Account>(row)
            && account.id() == who.id
        {
            *row = base::codec::encode(&account);
        }
    }
    world.restart(who.node);
}

#[test]
fn one_whom_a_role_brought_back_before_an_upgrade_stays_in_and_no_later_role_does_that() {
    for loses_rooms in [false, true] {
        let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
        let room = world.room(Kind::Private, &all);
        for action in [bob, cy].into_iter().flat_map(|it| [remove(it), Action::Invite(it.id)]) {
            world.act(ada, room, action);
        }
        world.act(ada, room, appoint(bob, Role::Owner));
        world.run(SECOND);
        for who in [bob, cy] {
            world.nodes[who.node].is_cut_off = true;
            upgrade(&mut world, who);
            if loses_rooms {
                world.lose_rooms(who.node);
            }
            world.nodes[who.node].is_cut_off = false;
        }
        world.run(20 * SECOND);
        world.restart(cy.node);
        world.act(ada, room, appoint(cy, Role::Owner));
        world.say(bob, room, "still here");
        world.all_see(&[ada, bob], room, &["still here"]);
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
        assert_eq!(world.standing(cy, room), Some(Standing::Removed));
    }
}

#[test]
fn a_role_does_not_join_one_who_was_removed_and_is_only_invited_again() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    for action in [remove(bob), Action::Invite(bob.id), appoint(bob, Role::Owner)] {
        world.act(ada, room, action);
    }
    world.run(60 * SECOND);
    assert_eq!(world.standing(bob, room), Some(Standing::Removed));
    assert_eq!(world.try_to(ada, room, Action::Leave), Err(Error::LastOwner));
    world.accept(bob).unwrap();
    assert_eq!(world.role(bob, room), Some(Role::Owner));
}

#[test]
fn one_who_is_banned_from_a_private_room_learns_when_that_is_lifted() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, ban(bob));
    world.act(ada, room, Action::Unban(bob.id));
    world.run(SECOND);
    assert_eq!(world.standing(bob, room), Some(Standing::Removed));
}

#[test]
fn undoing_a_moderator_does_not_change_which_links_were_closed_last() {
    for his in ["first closing", "last closing", "last links"] {
        let (mut world, [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
        let room = world.room(Kind::Private, &[ada, bob]);
        world.act(ada, room, appoint(bob, Role::Moderator));
        let [first, last] = if his == "first closing" { [bob, ada] } else { [ada, bob] };
        let old = world.link(ada, room);
        world.enter(cy, Request::Join(old));
        world.act(first, room, Action::CloseLinks { undo: false });
        let maker = if his == "last links" { bob } else { ada };
        let [leaked, _] = [(); 2].map(|()| world.link(maker, room));
        world.enter(mal, Request::Join(leaked));
        world.act(last, room, Action::CloseLinks { undo: false });
        world.act(ada, room, undo(bob));
        let refusal = world.try_to(ada, room, Action::CloseLinks { undo: true }).err();
        assert_eq!(refusal, (maker == bob).then_some(Error::LinksUnordered), "{his}");
        assert_eq!(world.names(ada, room), ["Ada", "Cy"], "{his}");
    }
}

#[test]
fn an_undone_purge_gives_back_the_messages_of_one_who_has_gone_since() {
    for leaves in [true, false] {
        let (mut world, all @ [ada, cy, mal]) = World::of(["Ada", "Cy", "Mal"]);
        let room = world.room(Kind::Private, &all);
        world.act(ada, room, appoint(mal, Role::Moderator));
        world.say(cy, room, "hers");
        world.act(mal, room, Action::Purge(cy.id));
        let (by, action) = if leaves { (cy, Action::Leave) } else { (ada, remove(cy)) };
        world.act(by, room, action);
        world.all_see(&[ada], room, &[]);
        world.act(ada, room, undo(mal));
        world.all_see(&[ada], room, &["hers"]);
    }
}

#[test]
fn an_undo_of_what_a_former_equal_did_is_refused() {
    let (mut world, all @ [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
    let room = world.room(Kind::Public, &all);
    [cy, mal].into_iter().for_each(|who| _ = world.act(ada, room, appoint(who, Role::Moderator)));
    world.act(mal, room, ban(bob));
    world.act(mal, room, Action::Leave);
    assert_eq!(world.try_to(cy, room, undo(mal)), Err(Error::Role));
    world.act(cy, room, ban(mal));
    world.act(ada, room, undo(mal));
    world.run(FRESH);
    assert_eq!(world.role(bob, room), Some(Role::Member));
}

#[test]
fn an_undo_takes_back_the_settings_that_a_later_change_only_repeated() {
    let (mut world, all @ [ada, mal]) = World::of(["Ada", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, appoint(mal, Role::Owner));
    let spam = || Some("spam".to_owned());
    world.act(mal, room, Action::Describe { name: spam(), description: spam(), open: Some(true) });
    let name = "the yard".to_owned();
    world.act(
        ada,
        room,
        Action::Describe { name: Some(name.clone()), description: None, open: None },
    );
    world.act(ada, room, undo(mal));
    let about = world.nodes[ada.node].driver.room(ada.id, room).unwrap().about();
    assert_eq!(about, Some(&record::About { name, ..Default::default() }));
}

#[test]
fn an_owner_on_a_revoked_node_cannot_open_the_room_to_it() {
    let (mut world, all @ [_, mal]) = World::of(["Ada", "Mal"]);
    let room = world.room(Kind::Public, &[mal, all[0]]);
    world.revoke(mal.node);
    let open = Action::Describe { name: None, description: None, open: Some(true) };
    assert_eq!(world.try_to(mal, room, open), Err(Error::Uninvited));
}

#[test]
fn a_node_whose_stream_is_late_acknowledges_no_message_that_an_earlier_purge_voids() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.nodes[bob.node].lag = 60 * SECOND;
    world.act(ada, room, Action::Purge(bob.id));
    world.run(FRESH);
    assert_eq!(world.try_to(bob, room, send("void")), Err(Error::Void));
    world.say(bob, room, "later");
    world.all_see(&[ada], room, &["later"]);
}
