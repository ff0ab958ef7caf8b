//! An inbox lists the invitations that admit, and loses none.

use rooms::crypto::{self, Rng};
use rooms::record::{Act, Body, Change, Role, Signed, Withdrawal};
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn a_withdrawn_invitation_is_not_listed_until_that_is_undone() {
    let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(ada, room, Action::Invite(bob.id));
    world.act(mal, room, remove(bob));
    world.run(SECOND);
    assert_eq!(world.invitations(bob), []);
    world.act(ada, room, undo(mal));
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

/// How many of so many invitations stay listed after their author's changes have been undone.
fn listed_after_an_undo(invited: usize) -> usize {
    let (mut world, [ada, mal]) = World::of(["Ada", "Mal"]);
    let (room, node) = (world.room(Kind::Private, &[ada, mal]), world.add_node(true));
    world.act(ada, room, appoint(mal, Role::Moderator));
    let guests = Vec::from_iter((0..invited).map(|_| world.add_account(node, "Eve")));
    guests.iter().for_each(|it| _ = world.act(mal, room, Action::Invite(it.id)));
    world.act(ada, room, undo(mal));
    world.run(60 * SECOND);
    guests.iter().map(|it| world.invitations(*it).len()).sum()
}

#[test]
fn an_undo_withdraws_any_number_of_invitations() {
    assert_eq!(listed_after_an_undo(32), 0);
    assert_eq!(listed_after_an_undo(40), 0, "void invitations stay listed");
    assert_eq!(listed_after_an_undo(150), 0);
}

#[test]
fn an_undo_renews_any_number_of_invitations_once() {
    let (mut world, [ada, _, mal], room) = moderated();
    let node = world.add_node(true);
    let guests = Vec::from_iter((0..70).map(|_| world.add_account(node, "Eve")));
    for (by, action) in [(ada, (|it: Who| Action::Invite(it.id)) as fn(_) -> _), (mal, remove)] {
        guests.iter().for_each(|it| _ = world.act(by, room, action(*it)));
    }
    world.act(ada, room, undo(mal));
    world.run(120 * SECOND);
    for guest in guests {
        assert_eq!((world.invitations(guest).len(), letters(&world, guest)), (1, 3));
    }
}

fn letters(world: &World, to: Who) -> usize {
    world.topics[&to.id.inbox(world.network()).id()].len()
}

#[test]
fn another_moderator_writes_the_letter_that_a_removal_did_not_and_only_once() {
    let (mut world, [ada, bob, mal], room) = moderated();
    world.act(ada, room, Action::Invite(bob.id));
    world.run(SECOND);
    // The removal and its receipt come first.
    world.nodes[ada.node].mishap = Some(Mishap { after: 2, witnesses: Vec::new() });
    assert!(world.try_to(ada, room, remove(bob)).is_err());
    world.nodes[ada.node].is_cut_off = true;
    assert_eq!(world.invitations(bob).len(), 1);
    world.run(70 * SECOND);
    assert_eq!(world.invitations(bob), []);
    for _ in 0..3 {
        world.run(RETENTION);
        world.lose_rooms(mal.node);
    }
    world.run(70 * SECOND);
    assert_eq!(letters(&world, bob), 2);
}

#[test]
fn an_invitation_that_crosses_the_removal_of_its_author_is_withdrawn() {
    let (mut world, [ada, bob, mal], room) = moderated();
    world.at_once(room, [(mal, Action::Invite(bob.id)), (ada, remove(mal))]);
    assert_eq!(world.accept(bob), Err(Error::Closed));
    world.run(70 * SECOND);
    assert_eq!(world.invitations(bob), []);
}

#[test]
fn an_invitation_is_withdrawn_again_once_the_undoing_of_its_end_is_undone() {
    let (mut world, [ada, bob, mal], room) = moderated();
    let node = world.add_node(true);
    let oz = world.add_account(node, "Oz");
    world.admit(ada, room, oz);
    world.act(ada, room, appoint(oz, Role::Owner));
    let steps =
        [(ada, Action::Invite(bob.id)), (mal, remove(bob)), (oz, undo(mal)), (ada, undo(oz))];
    let listed = steps.map(|(by, action)| {
        world.act(by, room, action);
        world.run(SECOND);
        world.invitations(bob).len()
    });
    assert_eq!(listed, [1, 0, 1, 0]);
}

#[test]
fn a_members_void_invitation_never_comes_up() {
    for (leaves, wait) in [(true, SECOND), (false, SECOND), (true, 3 * RETENTION)] {
        let (mut world, [ada, bob, mal], room) = moderated();
        world.admit(ada, room, bob);
        world.act(mal, room, Action::Invite(bob.id));
        world.act(ada, room, undo(mal));
        world.run(wait);
        match leaves {
            true => world.act(bob, room, Action::Leave),
            false => world.act(ada, room, remove(bob)),
        };
        world.run(SECOND);
        assert_eq!(world.invitations(bob), []);
    }
}

#[test]
fn a_former_moderators_void_grants_cost_a_bounded_number_of_letters() {
    let (mut world, [ada, _, mal], room) = moderated();
    world.act(ada, room, remove(mal));
    let (modified, mut rng) = (Modified::of(&world, mal, room), Rng::new([1; 32]));
    let mut stranger = || AccountId::of(&base::Identity::from_seed(rng.bytes()));
    let strangers = Vec::from_iter((0..2100).map(|_| stranger()));
    let grants = Vec::from_iter(strangers.iter().map(|&to| {
        let act = Act::Grant { to, role: Role::Member, after: [].into() };
        Signed::sign(&modified.keys[0], &room, Change { under: modified.grant(), act }).item()
    }));
    modified.publish_items(&mut world, &grants);
    world.run(900 * SECOND);
    let has_letter = |it: &&AccountId| world.topics.contains_key(&it.inbox(world.network()).id());
    assert_eq!(strangers.iter().filter(has_letter).count(), 2 * MAX_MEMBERS);
}

#[test]
fn a_former_members_invitation_is_withdrawn_and_renewed_too() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    for action in [appoint(mal, Role::Moderator), remove(bob), Action::Invite(bob.id)] {
        world.act(ada, room, action);
    }
    world.act(mal, room, remove(bob));
    world.run(SECOND);
    assert_eq!(world.nodes[bob.node].driver.account(bob.id).unwrap().unanswered().count(), 0);
    world.act(ada, room, undo(mal));
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

#[test]
fn one_who_has_declined_is_asked_again_by_a_member_and_not_by_an_undo() {
    let (mut world, [ada, bob, cy, mal]) = World::of(["Ada", "Bob", "Cy", "Mal"]);
    let room = world.room(Kind::Private, &[ada, cy, mal]);
    world.act(ada, room, appoint(mal, Role::Moderator));
    world.act(ada, room, Action::Invite(bob.id));
    world.run(SECOND);
    let driver = &mut world.nodes[bob.node].driver;
    let id = driver.invitations(bob.id).next().unwrap().0.id;
    driver.decline(bob.id, id).unwrap();
    world.act(mal, room, remove(bob));
    world.act(ada, room, undo(mal));
    world.run(SECOND);
    assert_eq!(world.invitations(bob), []);
    world.act(cy, room, Action::Invite(bob.id));
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

/// Ada's private room, in which Mal moderates.
fn moderated() -> (World, [Who; 3], RoomId) {
    let (mut world, all @ [ada, _, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    world.act(ada, room, appoint(mal, Role::Moderator));
    (world, all, room)
}

#[test]
fn an_undo_goes_by_the_answer_to_the_last_invitation() {
    for answers in [[true, false], [false, true], [false, false]] {
        let (mut world, [ada, bob, mal], room) = moderated();
        for declines in answers {
            world.act(ada, room, Action::Invite(bob.id));
            world.run(SECOND);
            match world.invitations(bob)[0] {
                id if declines => world.nodes[bob.node].driver.decline(bob.id, id).unwrap(),
                _ => _ = world.act(mal, room, remove(bob)),
            }
        }
        world.act(mal, room, remove(bob));
        world.act(ada, room, undo(mal));
        world.run(SECOND);
        assert_eq!(world.invitations(bob).is_empty(), answers[1], "{answers:?}");
    }
}

#[test]
fn the_retry_of_an_undo_renews_the_invitations_that_its_first_try_did_not() {
    let (mut world, [ada, bob, mal], room) = moderated();
    world.act(ada, room, Action::Invite(bob.id));
    world.act(mal, room, remove(bob));
    let call = world.start(ada, Request::In(room, undo(mal)));
    while world.standing(mal, room) != Some(Standing::Removed) {
        world.run(SECOND / 20);
    }
    world.restart(ada.node);
    world.run(SECOND);
    assert!(!world.answers.contains_key(&call) && world.invitations(bob).is_empty());
    world.act(ada, room, undo(mal));
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

#[test]
fn a_withdrawal_that_is_read_after_its_undoing_spares_the_renewal() {
    let (mut world, [ada, bob, mal], room) = moderated();
    world.nodes[bob.node].lag = 60 * SECOND;
    world.act(ada, room, Action::Invite(bob.id));
    world.act(mal, room, remove(bob));
    world.act(ada, room, undo(mal));
    let inbox = bob.id.inbox(world.network()).id();
    world.topics.get_mut(&inbox).unwrap().swap(1, 2);
    world.run(61 * SECOND);
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

#[test]
fn a_leave_brings_up_no_invitation_that_came_while_one_was_in_the_room() {
    for is_removed in [false, true] {
        let (mut world, [ada, bob, mal], room) = moderated();
        world.admit(ada, room, bob);
        world.act(mal, room, Action::Invite(bob.id));
        if is_removed {
            world.act(ada, room, remove(bob));
        }
        world.run(SECOND);
        world.act(bob, room, Action::Leave);
        world.run(SECOND);
        assert_eq!(world.invitations(bob), []);
    }
}

#[test]
fn a_ban_brings_up_no_invitation_that_came_while_one_was_in_the_room() {
    let (mut world, all @ [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &all);
    [ada, cy].into_iter().for_each(|who| _ = world.act(who, room, Action::Invite(bob.id)));
    world.act(ada, room, ban(bob));
    world.run(SECOND);
    assert_eq!(world.invitations(bob), []);
}

#[test]
fn a_plain_member_withdraws_no_invitation() {
    let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    world.act(ada, room, Action::Invite(bob.id));
    let Modified { keys, address, records, .. } = Modified::of(&world, mal, room);
    let grants = records.into_iter().filter(|it| matches!(it.body.act, Act::Grant { .. }));
    let (grants, chain) = grants.map(|it| (it.id, it.bytes)).unzip();
    let context = (bob.id, world.nodes[mal.node].driver.network().node);
    let signed =
        Signed::sign(&keys[0], &context, Withdrawal { address, grants, chain, removal: None });
    let payload =
        crypto::seal_to(bob.id, Withdrawal::PURPOSE, &signed.bytes, &mut Rng::new([1; 32]));
    world.inject(mal.node, &bob.id.inbox(world.network()), payload.unwrap(), SECOND);
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}

#[test]
fn many_accounts_of_one_node_cost_none_of_its_other_invitations() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let crowd = Vec::from_iter((0..250).map(|_| world.add_account(ada.node, "Eve")));
    let mut senders = Vec::from_iter([ada].iter().chain(&crowd).map(|who| {
        world.enter(*who, Request::Direct(bob.id));
        who.id
    }));
    world.run(SECOND);
    let first = |world: &World| {
        world.nodes[bob.node].driver.invitations(bob.id).next().map(|(it, _)| (it.id, it.author))
    };
    assert_eq!((world.invitations(bob).len(), first(&world).unwrap().1), (200, ada.id));
    let mut declined = Vec::new();
    while let Some((id, from)) = first(&world) {
        declined.push(from);
        world.nodes[bob.node].driver.decline(bob.id, id).unwrap();
        if declined.len() % 50 == 0 {
            world.run(3 * SECOND);
        }
    }
    [&mut senders, &mut declined].into_iter().for_each(|it| it.sort());
    assert_eq!(declined, senders, "each is listed once");
    world.import(bob);
}

#[test]
fn a_request_that_crossed_ones_own_is_not_listed_after_a_leave_but_a_later_one_is() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    world.nodes[bob.node].lag = 3 * SECOND;
    let calls = [(ada, bob), (bob, ada)].map(|(it, to)| world.start(it, Request::Direct(to.id)));
    let [Ok(Done::Joined(room)), Ok(_)] = calls.map(|it| world.finish(it)) else { panic!() };
    world.run(10 * SECOND);
    assert_eq!(world.account(bob).unanswered().count(), 1, "set-up: they have not crossed");
    world.act(bob, room, Action::Leave);
    world.run(10 * SECOND);
    assert_eq!(world.invitations(bob), []);
    world.say(ada, room, "are you there?");
    world.run(10 * SECOND);
    assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
}
