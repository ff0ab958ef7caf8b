//! Rooms outlive their first records.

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
    world.room(Kind::Private, &all);
    let before = world.traffic();
    world.run(4 * RETENTION);
    let (publishes, bytes) =
        ((world.traffic().0 - before.0) / 4, (world.traffic().1 - before.1) / 4);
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
