//! Links, invitations, direct messages and leaving.

use rooms::record::Role;
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn a_link_admits_people_to_each_kind_of_room_while_its_maker_is_away() {
    for kind in [Kind::Public, Kind::Private, Kind::Announcements] {
        let (mut world, [ada, bob]) = World::of(["Ada", "ボブ"]);
        let room = world.room(kind, &[ada]);
        world.say(ada, room, "before");
        let link = world.link(ada, room);
        world.nodes[ada.node].is_cut_off = true;
        assert_eq!(world.enter(bob, Request::Join(link)), room);
        world.all_see(&[bob], room, &["before"]);
        assert_eq!(world.names(bob, room), ["Ada", "ボブ"]);
        let refusal = (kind == Kind::Announcements).then_some(Error::Role);
        assert_eq!(world.try_to(bob, room, send("hello")).err(), refusal);
    }
}

#[test]
fn a_link_with_a_slip_in_it_is_refused() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Public, &[ada]);
    let mut link = world.link(ada, room).to_string();
    assert!(link[..link.len() - 4].parse::<Link>().is_err());
    link.replace_range(60..61, if &link[60..61] == "A" { "B" } else { "A" });
    assert!(link.parse::<Link>().is_err());
}

#[test]
fn an_invitation_waits_for_one_who_is_away_and_stays_declined() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    world.nodes[bob.node].is_cut_off = true;
    world.act(ada, room, Action::Invite(bob.id));
    world.run(RETENTION / 2);
    world.nodes[bob.node].is_cut_off = false;
    world.run(10 * SECOND);
    let [invitation] = world.invitations(bob)[..] else { panic!("it has not come") };
    assert_eq!(world.standing(bob, room), None);
    world.nodes[bob.node].driver.decline(bob.id, invitation).unwrap();
    let moved = world.import(bob);
    world.run(5 * SECOND);
    assert_eq!([world.invitations(bob), world.invitations(moved)], [[], []]);
}

#[test]
fn a_strangers_direct_messages_are_not_fetched_until_the_request_is_accepted() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.enter(ada, Request::Direct(bob.id));
    world.say(ada, room, "hello");
    world.all_see(&[bob], room, &[]);
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
    world.say(bob, room, "hi");
    world.all_see(&[ada, bob], room, &["hello", "hi"]);

    let address = world.account(ada).rooms[&room].address;
    assert_eq!(world.ask(cy, Request::Join(Link { address, key: None })), Err(Error::Closed));
    for action in [Action::Invite(cy.id), Action::MakeLink, remove(bob)] {
        assert_eq!(world.try_to(ada, room, action), Err(Error::Role));
    }
}

#[test]
fn a_declined_request_returns_only_when_its_sender_asks_again() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    for name in ["Ada", "Ada L."] {
        let room = world.enter(ada, Request::Direct(bob.id));
        world.run(SECOND);
        let [request] = world.invitations(bob)[..] else { panic!("it has not come") };
        world.nodes[bob.node].driver.decline(bob.id, request).unwrap();
        world.nodes[ada.node].driver.rename(ada.id, name.into(), rooms::Position::ZERO).unwrap();
        world.restart(ada.node);
        world.say(ada, room, "hello?");
        let elsewhere = world.import(ada);
        world.run(5 * SECOND);
        world.say(elsewhere, room, "hello??");
        let moved = world.import(bob);
        world.run(5 * SECOND);
        assert_eq!([world.invitations(bob), world.invitations(moved)], [[], []]);
    }
}

#[test]
fn a_join_or_a_decline_ends_the_invitation_of_one_who_is_ignored() {
    for joins in [true, false] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(Kind::Public, &[ada]);
        world.act(ada, room, Action::Invite(bob.id));
        world.run(SECOND);
        let [invitation] = world.invitations(bob)[..] else { panic!("it has not come") };
        world.nodes[bob.node].driver.ignore(bob.id, ada.id, true).unwrap();
        if joins {
            let link = world.link(ada, room);
            world.enter(bob, Request::Join(link));
            world.act(bob, room, Action::Leave);
        } else {
            world.nodes[bob.node].driver.decline(bob.id, invitation).unwrap();
        }
        world.nodes[bob.node].driver.ignore(bob.id, ada.id, false).unwrap();
        assert_eq!(world.invitations(bob), []);
    }
}

#[test]
fn two_requests_for_direct_messages_that_cross_lead_to_one_room() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let calls = [(ada, bob), (bob, ada)].map(|(who, to)| world.start(who, Request::Direct(to.id)));
    assert_eq!(world.finish(calls[0]).unwrap(), world.finish(calls[1]).unwrap());
    world.run(SECOND);
    assert_eq!(world.invitations(bob), []);
}

#[test]
fn a_removed_member_of_a_public_room_may_come_back_and_a_banned_one_only_when_unbanned() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &[ada, bob]);
    let link = world.link(ada, room);
    world.act(ada, room, remove(bob));
    world.run(SECOND);
    assert_eq!(world.standing(bob, room), Some(Standing::Removed));
    assert_eq!(world.try_to(bob, room, send("out")), Err(Error::NotMember));
    assert_eq!(world.names(ada, room), ["Ada"]);
    world.enter(bob, Request::Join(link));
    world.say(bob, room, "back");

    world.act(ada, room, ban(bob));
    assert_eq!(world.ask(bob, Request::Join(link)), Err(Error::Banned));
    assert_eq!(world.try_to(ada, room, Action::Invite(bob.id)), Err(Error::Banned));
    world.act(ada, room, Action::Unban(bob.id));
    world.enter(bob, Request::Join(link));
    world.say(bob, room, "again");
    world.all_see(&[ada, bob], room, &["back", "again"]);
}

#[test]
fn one_who_leaves_keeps_their_messages_there_and_nothing_on_their_node() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(kind, &[ada, bob]);
        world.say(bob, room, "bye");
        assert_eq!(world.try_to(ada, room, Action::Leave), Err(Error::LastOwner));
        world.act(bob, room, Action::Leave);
        world.all_see(&[ada], room, &["bye"]);
        assert_eq!(world.members(ada, room).len(), 1);
        // The account, the cursor of its inbox, and the operator's blocks.
        assert_eq!((world.nodes[bob.node].disk.len(), world.nodes[bob.node].kept.len()), (3, 0));
    }
}

#[test]
fn a_closed_link_admits_nobody_and_its_holder_cannot_void_those_it_admitted() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &[ada]);
    let link = world.link(ada, room);
    world.enter(bob, Request::Join(link));
    let mut holder = Modified::new(&world, cy, link.address);
    holder.learn_link(&link);
    holder.keys.swap(0, 1);
    holder.study(&world);
    holder.ban(&mut world, AccountId::of(&holder.keys[0]));
    holder.ban(&mut world, bob.id);

    world.act(ada, room, Action::CloseLinks { undo: false });
    assert_eq!(world.ask(cy, Request::Join(link)), Err(Error::Closed));
    holder.fight_back(&mut world, 2, [].into());
    world.run(SECOND);
    let secret = world.say(ada, room, "secret");
    assert!(!holder.can_read(&world).contains(&secret));
    assert_eq!((world.role(bob, room), world.members(ada, room).len()), (Some(Role::Member), 2));
}

#[test]
fn closing_a_leaked_link_with_undo_puts_out_all_whom_it_admitted() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &[ada, bob]);
    let link = world.link(ada, room);
    world.enter(cy, Request::Join(link));
    world.say(cy, room, "spam");
    world.act(ada, room, Action::CloseLinks { undo: true });
    world.all_see(&[ada, bob], room, &[]);
    assert_eq!(world.names(bob, room), ["Ada", "Bob"]);
}

#[test]
fn a_join_that_races_removals_is_acknowledged_if_and_only_if_it_holds() {
    let mut answers = Vec::new();
    for (join_at, second_at) in (0..24).flat_map(|it| [(it, 8), (it, 12), (it, 16), (it, 40)]) {
        let (mut world, [ada, bob, cy, mal, ned]) = World::of(["Ada", "Bob", "Cy", "Mal", "Ned"]);
        let room = world.room(Kind::Private, &[ada, cy, mal, ned]);
        world.act(ada, room, appoint(cy, Role::Moderator));
        let link = world.link(ada, room);
        let mut join = 0;
        for step in 0..=40 {
            if step == join_at {
                join = world.start(bob, Request::Join(link));
            }
            for (_, by, whom) in
                [(8, ada, mal), (second_at, cy, ned)].iter().filter(|it| it.0 == step)
            {
                world.start(*by, Request::In(room, remove(*whom)));
            }
            world.run(SECOND / 20);
        }
        let answer = world.finish(join).map(drop);
        world.run(5 * SECOND);
        let holds = world.members(ada, room).iter().any(|it| it.account == bob.id);
        assert_eq!(answer, if holds { Ok(()) } else { Err(Error::Closed) }, "at {join_at}");
        assert_eq!([world.role(mal, room), world.role(ned, room)], [None; 2]);
        if holds {
            world.say(bob, room, "hello");
            world.all_see(&[ada, bob, cy], room, &["hello"]);
        }
        answers.push(holds);
    }
    assert!(answers.contains(&true) && answers.contains(&false));
}

#[test]
fn an_acknowledged_join_holds_beside_removals_that_are_slow_or_fail() {
    let mut acknowledged = 0;
    for seed in 0..200 {
        let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
        let room = world.room(Kind::Private, &[ada, mal]);
        let link = world.link(ada, room);
        (world.rng, world.is_stormy) = (fastrand::Rng::with_seed(seed), true);
        let join = world.start(bob, Request::Join(link));
        world.run(SECOND * (seed % 8) as u32 / 2);
        let removal = world.start(ada, Request::In(room, ban(mal)));
        let answer = world.finish(join).or_else(|_| world.ask(bob, Request::Join(link)));
        _ = world.finish(removal).or_else(|_| world.try_to(ada, room, ban(mal)));
        world.is_stormy = false;
        world.run(30 * SECOND);
        if answer.is_ok() {
            assert!(world.names(ada, room).contains(&"Bob".into()), "void with seed {seed}");
            acknowledged += 1;
        }
    }
    assert!(acknowledged > 50, "{acknowledged}");
}

#[test]
fn one_who_raced_a_removal_that_crashed_gets_in_by_a_new_link_an_invitation_or_its_retry() {
    for way in ["link", "invitation", "retry"] {
        let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
        let room = world.room(Kind::Private, &[ada, mal]);
        let link = world.link(ada, room);
        world.start(ada, Request::In(room, remove(mal)));
        let join = world.start(bob, Request::Join(link));
        world.run(SECOND / 2);
        world.restart(ada.node);
        assert_eq!(world.finish(join), Err(Error::Closing));
        if way == "retry" {
            world.act(ada, room, remove(mal));
            world.enter(bob, Request::Join(link));
        } else if way == "link" {
            let link = world.link(ada, room);
            world.enter(bob, Request::Join(link));
        } else {
            world.admit(ada, room, bob);
        }
        world.act(ada, room, remove(mal));
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    }
}

fn await_notice(world: &mut World, watcher: &mut Modified) {
    while !watcher.records.iter().any(|it| matches!(it.body.act, record::Act::Closing { .. })) {
        world.run(SECOND / 20);
        watcher.study(world);
    }
}

#[test]
fn a_moderator_who_sees_the_links_closing_gains_nothing_before_his_removal() {
    let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &[ada, bob, mal]);
    world.act(ada, room, appoint(mal, Role::Moderator));
    let link = world.link(ada, room);
    let [mut moderator, mut holder] = [(); 2].map(|()| Modified::of(&world, mal, room));
    holder.learn_link(&link);
    holder.keys.swap(0, 1);
    let removal = world.start(ada, Request::In(room, remove(mal)));
    await_notice(&mut world, &mut holder);
    for _ in 0..2 {
        moderator.ban(&mut world, bob.id);
        moderator.fight_back(&mut world, 1, [].into());
        holder.fight_back(&mut world, 2, [].into());
        world.finish(removal).unwrap();
    }
    world.run(FRESH);
    let secret = world.say(bob, room, "secret");
    assert!([moderator, holder].iter_mut().all(|it| !it.can_read(&world).contains(&secret)));
    assert_eq!(world.members(ada, room).len(), 2);
    assert_eq!(world.ask(mal, Request::Join(link)), Err(Error::Closed));
}

/// He could have admitted it at any earlier time, and nothing tells it from a joiner who raced the notice.
#[test]
#[should_panic(expected = "his other account is a member")]
fn one_who_sees_a_link_closing_cannot_admit_another_account_before_his_removal() {
    let (mut world, [ada, mal, other]) = World::of(["Ada", "Mal", "Other"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    let link = world.link(ada, room);
    let mut holder = Modified::new(&world, other, link.address);
    holder.learn_link(&link);
    holder.keys.swap(0, 1);
    let removal = world.start(ada, Request::In(room, remove(mal)));
    await_notice(&mut world, &mut holder);
    holder.fight_back(&mut world, 2, [].into());
    world.finish(removal).unwrap();
    assert_eq!(world.members(ada, room).len(), 1, "his other account is a member");
}

#[test]
fn the_retry_of_a_crashed_removal_admits_one_who_raced_it_though_another_has_closed_the_link() {
    let (mut world, [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
    let room = world.room(Kind::Private, &[ada, cy, mal]);
    world.act(ada, room, appoint(cy, Role::Moderator));
    let link = world.link(ada, room);
    world.start(ada, Request::In(room, remove(mal)));
    let join = world.start(bob, Request::Join(link));
    world.run(SECOND / 2);
    world.restart(ada.node);
    assert_eq!(world.finish(join), Err(Error::Closing));
    world.act(cy, room, Action::CloseLinks { undo: false });
    world.act(ada, room, remove(mal));
    world.enter(bob, Request::Join(link));
    world.run(FRESH);
    assert_eq!(world.names(ada, room), ["Ada", "Bob", "Cy"]);
}

/// Starts the joins of `count` new accounts on one new node.
fn start_crowd(world: &mut World, link: Link, count: usize) -> (Vec<Who>, Vec<u64>) {
    let node = world.add_node(true);
    let crowd: Vec<_> = (0..count).map(|_| world.add_account(node, "Guest")).collect();
    let joins = crowd.iter().map(|who| world.start(*who, Request::Join(link))).collect();
    (crowd, joins)
}

#[test]
fn sixty_joins_through_one_node_take_at_most_twice_as_long_as_one() {
    for kind in [Kind::Private, Kind::Public] {
        let (mut world, [ada]) = World::of(["Ada"]);
        let room = world.room(kind, &[ada]);
        let link = world.link(ada, room);
        let [one, sixty] = [1, 60].map(|count| {
            let (start, (_, joins)) = (world.now, start_crowd(&mut world, link, count));
            joins.into_iter().for_each(|join| _ = world.finish(join).unwrap());
            world.now - start
        });
        assert!(sixty <= 2 * one, "{sixty:?} against {one:?}");
        assert_eq!(world.names(ada, room).len(), 62);
    }
}

#[test]
fn each_join_of_a_crowd_that_races_a_removal_holds_if_it_is_acknowledged() {
    let mut answers = Vec::new();
    for seed in 0..60 {
        let (mut world, [ada, mal]) = World::of(["Ada", "Mal"]);
        let room = world.room(Kind::Private, &[ada, mal]);
        let link = world.link(ada, room);
        (world.rng, world.is_stormy) = (fastrand::Rng::with_seed(seed), true);
        let (crowd, joins) = start_crowd(&mut world, link, 8);
        world.run(SECOND * (seed % 8) as u32 / 2);
        _ = world.try_to(ada, room, ban(mal)).or_else(|_| world.try_to(ada, room, ban(mal)));
        let joined: Vec<_> = joins.into_iter().map(|join| world.finish(join).is_ok()).collect();
        world.is_stormy = false;
        world.run(30 * SECOND);
        for (who, _) in crowd.iter().zip(&joined).filter(|it| *it.1) {
            let id = world.say(*who, room, "hello");
            world.run(2 * SECOND);
            assert!(world.shown(ada.node, room).iter().any(|it| it.post.id == id), "seed {seed}");
        }
        answers.extend(joined);
    }
    assert!(answers.contains(&true) && answers.contains(&false));
}

#[test]
fn a_crowd_through_one_node_takes_no_room_past_its_limit() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Private, &[ada]);
    let link = world.link(ada, room);
    let mut host = Modified::of(&world, ada, room);
    for guest in 6..MAX_MEMBERS {
        let to = AccountId::of(&membership::mint::identity(1, "guest", guest));
        host.publish(&mut world, record::Act::Grant { to, role: Role::Member, after: [].into() });
    }
    world.run(SECOND);
    world.say(ada, room, "five more");
    let (_, joins) = start_crowd(&mut world, link, 9);
    let refusals: Vec<_> = joins.into_iter().filter_map(|it| world.finish(it).err()).collect();
    assert_eq!(refusals, vec![Error::Full; 4]);
    assert_eq!(world.members(ada, room).len(), MAX_MEMBERS);
}

#[test]
fn joins_that_keep_coming_do_not_put_off_a_removal_through_the_same_node() {
    let (mut world, [ada, mal]) = World::of(["Ada", "Mal"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    let (link, mut removal) = (world.link(ada, room), 0);
    for step in 0..40 {
        let guest = world.add_account(ada.node, "Guest");
        world.start(guest, Request::Join(link));
        if step == 10 {
            removal = world.start(ada, Request::In(room, remove(mal)));
        }
        world.run(SECOND / 10);
    }
    assert!(matches!(world.answers.get(&removal), Some((Ok(_), _))));
}

#[test]
fn an_undo_opens_no_link_and_brings_back_whom_its_target_had_put_out() {
    for was_undone in [false, true] {
        let (mut world, [ada, mal, cy]) = World::of(["Ada", "Mal", "Cy"]);
        let room = world.room(Kind::Private, &[ada, mal]);
        let link = world.link(ada, room);
        world.enter(cy, Request::Join(link));
        world.say(cy, room, "hello");
        world.act(ada, room, appoint(mal, Role::Moderator));
        world.act(mal, room, Action::CloseLinks { undo: was_undone });
        world.act(ada, room, undo(mal));
        let secret = world.say(ada, room, "secret");
        assert_eq!(world.ask(mal, Request::Join(link)), Err(Error::Closed));
        let mut modified = Modified::of(&world, mal, room);
        modified.learn_link(&link);
        assert!(!modified.can_read(&world).contains(&secret));
        world.all_see(&[ada, cy], room, &["hello", "secret"]);
    }
}

#[test]
fn an_undo_of_closed_links_puts_out_whom_the_last_admitted_however_often_it_is_asked() {
    let (mut world, [ada, bob, mal, ned, oz]) = World::of(["Ada", "Bob", "Mal", "Ned", "Oz"]);
    let room = world.room(Kind::Private, &[ada]);
    let old = world.link(ada, room);
    world.enter(bob, Request::Join(old));
    world.act(ada, room, Action::CloseLinks { undo: false });
    for raider in [mal, ned, oz] {
        let leaked = world.link(ada, room);
        world.enter(raider, Request::Join(leaked));
    }
    world.act(ada, room, ban(mal));
    for _ in 0..3 {
        world.act(ada, room, Action::CloseLinks { undo: true });
        assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
    }
}

#[test]
fn an_undo_of_links_that_an_earlier_release_has_closed_in_no_known_order_is_refused() {
    let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &[ada]);
    let mut earlier = Modified::of(&world, ada, room);
    for guest in [bob, mal] {
        let link = world.link(ada, room);
        world.enter(guest, Request::Join(link));
        earlier.study(&world);
        let key = AccountId::of(&base::Identity::from_seed(link.key.unwrap().0));
        let admitted = earlier.records.iter().filter(|it| it.author == key).map(|it| it.id);
        let changes = vec![earlier.publish(&mut world, record::Act::List(admitted.collect()))];
        let removal = record::Removal { changes, ..earlier.removal(key, record::Sanction::Remove) };
        earlier.publish(&mut world, record::Act::Remove(removal));
    }
    let undo = Action::CloseLinks { undo: true };
    assert_eq!(world.try_to(ada, room, undo), Err(Error::LinksUnordered));
    assert_eq!(world.names(ada, room), ["Ada", "Bob", "Mal"]);
}

#[test]
fn closing_the_link_of_a_room_that_is_not_private_is_refused() {
    for (kind, undo) in [(Kind::Public, true), (Kind::Announcements, false)] {
        let (mut world, [ada]) = World::of(["Ada"]);
        let room = world.room(kind, &[ada]);
        assert_eq!(world.try_to(ada, room, Action::CloseLinks { undo }), Err(Error::PublicLink));
    }
}

#[test]
fn only_a_direct_room_is_a_talk_with_somebody() {
    let (_, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    for kind in [Kind::Public, Kind::Private, Kind::Announcements, Kind::Direct] {
        let forged = base::codec::encode(&(kind, mal.id, Some(bob.id), [0u8; 32]));
        let address: Address = base::codec::decode(&forged).unwrap();
        assert_eq!(address.other(ada.id), None);
        assert_eq!(address.other(bob.id), (kind == Kind::Direct).then_some(mal.id));
    }
}

#[test]
fn a_direct_message_to_one_who_has_left_brings_them_one_new_request() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.enter(ada, Request::Direct(bob.id));
    world.accept(bob).unwrap();
    for absence in [SECOND, SECOND, 3 * RETENTION] {
        world.act(bob, room, Action::Leave);
        world.run(absence);
        let (before, _) = world.traffic();
        let sent = ["are you there?", "hello?"].map(|text| world.say(ada, room, text));
        assert_eq!(world.traffic().0, before + 3);
        assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
        world.run(SECOND);
        assert!(sent.iter().all(|id| world.nodes[bob.node].kept[&(room, *id)].1));
    }
}

#[test]
fn a_message_that_is_sent_just_before_a_leave_stays_and_one_just_after_is_refused() {
    for gap in 0..12 {
        let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(Kind::Private, &all);
        let calls = [send("bye"), Action::Leave, send("too late")].map(|action| {
            world.run(SECOND / 20 * gap);
            world.start(bob, Request::In(room, action))
        });
        let refusals = calls.map(|call| world.finish(call).err());
        assert_eq!(refusals, [None, None, Some(Error::NotMember)]);
        world.all_see(&[ada], room, &["bye"]);
    }
}
