//! Rooms outlive their first records.

use base::Stamp;
use rooms::record::Role;
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn roles_bans_links_and_names_outlive_five_retentions() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, [ada, bob, mal, di]) = World::of(["Ada", "Bob", "Mal", "Di"]);
        let room = world.room(kind, &[ada, bob, mal]);
        world.act(ada, room, appoint(bob, Role::Moderator));
        world.say(mal, room, "expires");
        world.act(bob, room, ban(mal));
        let link = world.link(bob, room);
        world.nodes[ada.node].is_cut_off = true;
        world.run(5 * RETENTION);

        world.enter(di, Request::Join(link));
        let [ada, mal] = [ada, mal].map(|who| world.import(who));
        world.run(60 * SECOND);
        assert_eq!(world.ask(mal, Request::Join(link)), Err(Error::Banned));
        world.say(ada, room, "still here");
        world.all_see(&[ada, bob, di], room, &["still here"]);
        assert_eq!(world.names(di, room), ["Ada", "Bob", "Di"]);
        assert_eq!(world.members(di, room), world.members(bob, room));
    }
}

#[test]
fn members_who_were_away_for_three_retentions_learn_of_moves_and_of_their_removal() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    [bob, mal].iter().for_each(|it| world.nodes[it.node].is_cut_off = true);
    world.act(ada, room, remove(mal));
    world.run(3 * RETENTION);
    world.say(ada, room, "meanwhile");
    [bob, mal].iter().for_each(|it| world.nodes[it.node].is_cut_off = false);
    world.say(bob, room, "back");
    world.all_see(&[ada, bob], room, &["meanwhile", "back"]);
    assert_eq!(world.standing(mal, room), Some(Standing::Removed));
    assert_eq!(Modified::of(&world, mal, room).can_read(&world), [].into());
}

#[test]
fn a_room_whose_log_has_expired_comes_back_with_any_members_node() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    let link = world.link(ada, room);
    world.nodes[ada.node].is_cut_off = true;
    world.run(3 * RETENTION);
    assert_eq!(world.ask(bob, Request::Join(link)), Err(Error::NoRoom));
    world.restart(ada.node);
    world.nodes[ada.node].is_cut_off = false;
    world.run(60 * SECOND);
    world.enter(bob, Request::Join(link));
    assert_eq!(world.names(bob, room), ["Ada", "Bob"]);
}

#[test]
fn a_clock_that_jumps_a_year_ahead_forgets_nothing() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    let [gone, _] = ["gone", "stays"].map(|text| world.say(bob, room, text));
    world.act(ada, room, Action::Delete(gone));
    let Node { clock, .. } = world.nodes[ada.node];
    // The network takes no publish from such a node.
    for (clock, is_cut_off) in [(clock + 365 * 24 * RETENTION, true), (clock, false)] {
        (world.nodes[ada.node].clock, world.nodes[ada.node].is_cut_off) = (clock, is_cut_off);
        world.run(120 * SECOND);
    }
    world.all_see(&all, room, &["stays"]);
    assert_eq!(world.names(ada, room), ["Ada", "Bob"]);
}

#[test]
fn an_idle_room_of_ten_nodes_takes_few_publishes_a_retention() {
    let (mut world, all) = World::of(["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"]);
    let room = world.room(Kind::Private, &all);
    let log = world.account(all[0]).rooms[&room].address.log(world.network()).id();
    let backups = all.map(|it| world.account(it).backup(world.network()).id());
    let backed_up = backups.map(|it| world.topics.get(&it).map_or(0, Vec::len));
    let before = (world.topics[&log].len(), world.traffic().0);
    world.run(4 * RETENTION);
    let renewals = &world.topics[&log][before.0..];
    let others = world.traffic().0 - before.1 - renewals.len();
    assert!(others <= 4 * 2 * all.len(), "each account's backup takes two a retention");
    let backups = backups.iter().zip(backed_up).flat_map(|(it, old)| &world.topics[it][old..]);
    assert_eq!(backups.clone().count(), others, "something else is published");
    let bytes = backups.map(|it| it.message.payload.len()).sum::<usize>() / 4;
    assert!(bytes <= 500 * all.len(), "backups take {bytes} bytes");
    let (publishes, bytes) =
        (renewals.len() / 4, renewals.iter().map(|it| it.message.payload.len()).sum::<usize>() / 4);
    println!("{publishes} publishes and {bytes} bytes");
    assert!(publishes <= 40 && bytes <= 25_000);
}

#[test]
fn a_node_that_has_missed_an_expired_deletion_drops_its_message_though_a_fast_clock_dated_it() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let Node { clock, .. } = world.nodes[bob.node];
    world.nodes[bob.node].clock = clock + 300 * SECOND;
    let message = world.say(bob, room, "gone");
    (world.nodes[bob.node].clock, world.nodes[bob.node].is_cut_off) = (clock, true);
    world.act(ada, room, Action::Delete(message));
    world.run(RETENTION + SECOND);
    world.nodes[bob.node].is_cut_off = false;
    world.run(90 * SECOND);
    world.all_see(&all, room, &[]);
}

fn set_clocks(world: &mut World, clock: Stamp) {
    world.nodes.iter_mut().for_each(|it| it.clock = clock);
    world.run(60 * SECOND);
}

fn outlive_wrong_clocks(kind: Kind, wrong: impl Fn(Stamp) -> Stamp) {
    let (mut world, [ada, bob, mal, di]) = World::of(["Ada", "Bob", "Mal", "Di"]);
    let room = world.room(kind, &[ada, bob, mal]);
    let [gone, _] = ["gone", "before"].map(|text| world.say(bob, room, text));
    world.act(ada, room, Action::Delete(gone));
    world.act(ada, room, remove(mal));
    let right = world.nodes[ada.node].clock;
    set_clocks(&mut world, wrong(right));
    world.say(ada, room, "meanwhile");
    set_clocks(&mut world, right);
    world.say(ada, room, "after");
    world.restart(bob.node);
    world.admit(ada, room, di);
    world.run(RETENTION * 9 / 10);
    for who in [ada, bob, di] {
        let mut texts = world.texts(who, room);
        texts.sort();
        assert_eq!(texts, ["after", "before", "meanwhile"]);
        assert_eq!(world.names(who, room), ["Ada", "Bob", "Di"]);
    }
    world.run(5 * RETENTION);
    world.all_see(&[ada, bob, di], room, &[]);
}

#[test]
fn a_room_forgets_nothing_early_when_all_clocks_are_ahead_for_a_minute() {
    for kind in [Kind::Public, Kind::Private] {
        for error in [RETENTION * 4 / 3, 3 * RETENTION] {
            outlive_wrong_clocks(kind, |right| right + error);
        }
    }
}

#[test]
fn a_room_forgets_nothing_early_when_all_clocks_are_behind_for_a_minute() {
    for kind in [Kind::Public, Kind::Private] {
        for error in [RETENTION * 4 / 3, 3 * RETENTION] {
            outlive_wrong_clocks(kind, |right| right - error);
        }
    }
}

#[test]
fn an_invitation_outlives_one_that_came_while_all_clocks_were_ahead() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let right = world.nodes[ada.node].clock;
    for next in [right + 3 * world.network().retention, right] {
        let room = world.room(Kind::Private, &[ada]);
        world.act(ada, room, Action::Invite(bob.id));
        set_clocks(&mut world, next);
    }
    assert_eq!(world.invitations(bob).len(), 2);
}

/// Bob's node misses a deletion, which expires, and a message that is sent while all clocks are behind.
fn be_away_while_clocks_are_behind(restarts: bool) -> (World, [Who; 2], RoomId) {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let message = world.say(bob, room, "gone");
    world.nodes[bob.node].is_cut_off = true;
    world.act(ada, room, Action::Delete(message));
    world.run(RETENTION / 2);
    let right = world.nodes[ada.node].clock;
    set_clocks(&mut world, right - RETENTION);
    world.say(ada, room, "held");
    set_clocks(&mut world, right);
    world.run(RETENTION / 2);
    if restarts {
        world.restart(bob.node);
    }
    world.nodes[bob.node].is_cut_off = false;
    (world, all, room)
}

#[test]
fn a_node_that_has_missed_an_expired_deletion_drops_its_message_though_an_earlier_one_is_held() {
    for restarts in [false, true] {
        let (mut world, [ada, bob], room) = be_away_while_clocks_are_behind(restarts);
        world.all_see(&[ada], room, &["held"]);
        assert!(!world.texts(bob, room).contains(&"gone"));
    }
}

#[test]
fn a_node_that_was_away_for_a_retention_gets_what_was_sent_while_all_clocks_were_behind() {
    let (mut world, all, room) = be_away_while_clocks_are_behind(false);
    world.all_see(&all, room, &["held"]);
}

#[test]
fn a_message_that_was_sent_while_all_clocks_were_ahead_does_not_outlive_its_later_deletion() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let (room, right) = (world.room(Kind::Public, &[ada]), world.nodes[ada.node].clock);
    set_clocks(&mut world, right + RETENTION * 4 / 3);
    let message = world.say(ada, room, "gone");
    set_clocks(&mut world, right);
    world.act(ada, room, Action::Delete(message));
    world.run(RETENTION + SECOND);
    world.admit(ada, room, bob);
    world.run(5 * SECOND);
    assert!(world.texts(bob, room).is_empty(), "it is back");
}

#[test]
fn an_idle_room_with_nothing_to_forget_reads_nothing() {
    let (mut world, all @ [_, bob]) = World::of(["Ada", "Bob"]);
    world.room(Kind::Private, &all);
    world.run(SECOND);
    let reads = world.nodes[bob.node].reads;
    world.run(RETENTION / 4);
    assert_eq!(world.nodes[bob.node].reads, reads);
}

#[test]
fn a_node_that_restarts_often_does_not_pass_old_keys_on_for_ever() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    // The usual case: a node that starts expects the retention that its keepers will tell of.
    let network = Network { retention: RETENTION, ..world.network().clone() };
    world.nodes[ada.node].driver.set_network(network);
    let reads_at_start = [(); 24].map(|()| {
        world.admit(ada, room, bob);
        world.act(ada, room, remove(bob));
        world.run(RETENTION / 2);
        let before = world.nodes[ada.node].reads;
        world.restart(ada.node);
        world.run(60 * SECOND);
        world.nodes[ada.node].reads - before
    });
    let [earlier, later] = [8..16, 16..24].map(|it| reads_at_start[it].iter().sum::<usize>());
    assert!(later <= earlier * 5 / 4, "{reads_at_start:?}");
}

#[test]
fn a_newcomer_is_not_shown_a_message_that_a_fast_clock_dated_after_its_deletion() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let (room, right) = (world.room(Kind::Public, &[ada, cy]), world.nodes[cy.node].clock);
    world.nodes[cy.node].clock = right + 180 * SECOND;
    let message = world.say(cy, room, "gone");
    world.act(ada, room, Action::Delete(message));
    world.run(RETENTION + SECOND);
    world.admit(ada, room, bob);
    for _ in 0..100 {
        world.all_see(&[bob], room, &[]);
    }
}

#[test]
fn a_private_room_admits_people_though_its_records_were_renewed_while_all_clocks_were_ahead() {
    let (mut world, [ada, bob, eve]) = World::of(["Ada", "Bob", "Eve"]);
    let (room, right) = (world.room(Kind::Private, &[ada, eve]), world.nodes[ada.node].clock);
    set_clocks(&mut world, right + 40 * RETENTION);
    world.run(60 * SECOND);
    set_clocks(&mut world, right);
    world.act(ada, room, remove(eve));
    world.run(RETENTION * 3 / 2);
    world.admit(ada, room, bob);
    world.say(ada, room, "welcome");
    world.all_see(&[bob], room, &["welcome"]);
}

#[test]
fn a_room_with_a_quiet_log_forgets_its_messages_as_they_expire() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Public, &[ada]);
    for _ in 0..60 {
        world.say(ada, room, "talk");
        world.run(RETENTION / 20);
        assert!(world.texts(ada, room).len() <= 21);
    }
}

#[test]
fn a_deletion_and_a_leave_last_as_long_as_what_fast_clocks_have_dated_though_all_restart() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, [ada, bob, eve]) = World::of(["Ada", "Bob", "Eve"]);
        let (room, right) = (world.room(kind, &[ada, eve]), world.nodes[ada.node].clock);
        set_clocks(&mut world, right + 5 * RETENTION);
        let message = world.say(eve, room, "gone");
        set_clocks(&mut world, right);
        [Action::Delete(message), Action::Leave]
            .into_iter()
            .for_each(|it| _ = world.act(eve, room, it));
        world.admit(ada, room, bob);
        for _ in 0..26 {
            world.run(RETENTION / 4);
            world.restart(ada.node);
            world.lose_rooms(bob.node);
            world.all_see(&[ada, bob], room, &[]);
            assert_eq!(world.names(bob, room), ["Ada", "Bob"]);
        }
    }
}

#[test]
fn any_member_carries_a_leavers_reaction_with_what_shows_it_and_nobody_carries_a_message() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Private, &[ada, bob]);
    let message = world.say(bob, room, "his");
    let content =
        record::Content::Reaction { message, version: 1, emoji: "👍".into(), is_on: true };
    let reaction = world.act(bob, room, Action::send(content, None));
    world.act(bob, room, Action::Leave);
    world.run(RETENTION * 9 / 10);
    let posts = Vec::from_iter(world.shown(ada.node, room).into_iter().rev().cloned());
    for wait in [RETENTION * 9 / 10; 2] {
        world.ask(ada, Request::Carry(room, posts.clone())).unwrap();
        world.run(wait);
    }
    world.admit(ada, room, cy);
    world.run(5 * SECOND);
    let shown = world.shown(cy.node, room).into_iter().map(|it| Done::Sent(it.post.id));
    assert_eq!(Vec::from_iter(shown), [reaction]);
}

#[test]
fn a_carried_reaction_is_shown_though_its_carrier_has_left_too() {
    let (mut world, [ada, bob, cy, dee]) = World::of(["Ada", "Bob", "Cy", "Dee"]);
    let room = world.room(Kind::Public, &[ada, bob, cy]);
    let message = world.say(ada, room, "hers");
    let content =
        record::Content::Reaction { message, version: 1, emoji: "👍".into(), is_on: true };
    let reaction = world.act(bob, room, Action::send(content, None));
    world.act(bob, room, Action::Leave);
    world.run(RETENTION * 9 / 10);
    let posts = Vec::from_iter(world.shown(cy.node, room).into_iter().skip(1).cloned());
    world.ask(cy, Request::Carry(room, posts)).unwrap();
    world.act(cy, room, Action::Leave);
    world.run(RETENTION * 19 / 20);
    world.admit(ada, room, dee);
    world.run(5 * SECOND);
    let shown = world.shown(dee.node, room).into_iter().map(|it| Done::Sent(it.post.id));
    assert_eq!(Vec::from_iter(shown), [reaction]);
}
