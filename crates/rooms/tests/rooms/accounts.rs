//! Accounts: their names, their export, ignoring and retries.

use rooms::record::{Content, Role};
use rooms::*;

use crate::world::*;

#[test]
fn an_exported_account_is_the_same_person_in_the_same_rooms_after_its_node_has_gone() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let rooms = [Kind::Public, Kind::Private].map(|kind| world.room(kind, &all));
    for room in rooms {
        world.say(ada, room, "old node");
        world.act(ada, room, remove(mal));
    }
    world.nodes[ada.node].is_cut_off = true;
    let ada = world.import(ada);
    for room in rooms {
        world.say(ada, room, "new node");
        world.all_see(&[ada, bob], room, &["old node", "new node"]);
        assert!(world.shown(bob.node, room).iter().all(|it| it.post.author == ada.id));
        assert_eq!(world.role(ada, room), Some(Role::Owner));
    }
}

#[test]
fn an_old_disk_or_export_gains_what_the_account_did_since_even_after_several_retentions() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let left = world.room(Kind::Public, &all);
    let (disk, export) =
        (world.nodes[bob.node].disk.clone(), world.account(bob).export(world.network()));
    let joined = world.room(Kind::Private, &all);
    world.act(bob, left, Action::Leave);
    world.nodes[bob.node].driver.rename(bob.id, "Robert".into(), rooms::Position::ZERO).unwrap();
    world.nodes[bob.node].driver.ignore(bob.id, mal.id, true).unwrap();
    world.nodes[bob.node].driver.set_level(bob.id, joined, rooms::Level::None).unwrap();
    world.restart(bob.node);
    world.run(3 * RETENTION);

    let node = world.add_node(true);
    let account = Account::import(&export, world.network()).unwrap();
    let imported = Who { node, id: world.nodes[node].driver.add_account(account).unwrap() };
    world.nodes[bob.node].disk = disk;
    world.restart(bob.node);
    world.say(ada, joined, "hello");
    world.all_see(&[bob, imported], joined, &["hello"]);
    for account in [world.account(bob), world.account(imported)] {
        assert!(account.rooms.keys().eq([&joined]) && account.ignored.contains(&mal.id));
        assert_eq!(account.name, "Robert");
        assert_eq!(account.level(joined), rooms::Level::None);
    }
    world.run(60 * SECOND);
    assert_eq!(world.names(ada, left), ["Ada", "Mal"]);
}

#[test]
fn a_read_mark_outlasts_a_crash_at_once_and_a_lost_timeline_after_a_minute() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Public, &[ada]);
    let mark = world.account(ada).mark(room) + 10;
    let driver = &mut world.nodes[ada.node].driver;
    let at = |position| rooms::Mark { position, ..Default::default() };
    assert!(
        driver.mark_read(ada.id, room, at(mark)) && !driver.mark_read(ada.id, room, at(mark - 1))
    );
    world.restart(ada.node);
    assert_eq!(world.account(ada).mark(room), mark);

    world.run(SECOND);
    world.nodes[ada.node].driver.mark_read(ada.id, room, at(mark + 1));
    world.run(61 * SECOND);
    let Node { disk, lasting, .. } = &mut world.nodes[ada.node];
    disk.retain(|key, _| lasting.contains(key));
    world.restart(ada.node);
    assert_eq!(world.account(ada).mark(room), mark + 1);
}

#[test]
fn an_export_that_is_cut_short_or_from_another_network_is_refused() {
    let (world, [ada]) = World::of(["Ada"]);
    let (text, mut other) = (world.account(ada).export(world.network()), world.network().clone());
    other.charter.name.push('2');
    assert!(Account::import(&text[..text.len() - 4], world.network()).is_err());
    assert!(Account::import(&text, &other).is_err_and(|it| it.contains("another network")));
}

#[test]
fn an_export_with_a_time_or_a_mark_past_the_last_position_is_refused() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Public, &[ada]);
    let is_taken = |at, position| {
        let mut account = world.account(ada).clone();
        account.rooms.get_mut(&room).unwrap().at = base::Stamp(at);
        account.marks.insert(room, rooms::Mark { position, ..Default::default() });
        Account::import(&account.export(world.network()), world.network()).is_ok()
    };
    assert_eq!(
        [
            is_taken(1, rooms::Position(1)),
            is_taken(1 << 63, rooms::Position(1)),
            is_taken(1, rooms::Position(1 << 63))
        ],
        [true, false, false]
    );
}

#[test]
fn a_new_name_reaches_every_room_and_a_bad_one_is_refused() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    let driver = &mut world.nodes[bob.node].driver;
    for name in ["", " ", "two\nlines", &"ب".repeat(MAX_NAME + 1)] {
        assert_eq!(driver.rename(bob.id, name.into(), rooms::Position::ZERO), Err(Error::Name));
    }
    driver.rename(bob.id, "بوب".into(), rooms::Position::ZERO).unwrap();
    world.run(2 * SECOND);
    assert_eq!(world.names(ada, room), ["Ada", "بوب"]);
}

#[test]
fn requests_from_an_ignored_person_or_a_revoked_node_are_not_shown() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    world.enter(bob, Request::Direct(ada.id));
    world.enter(cy, Request::Direct(ada.id));
    world.run(SECOND);
    world.nodes[ada.node].driver.ignore(ada.id, bob.id, true).unwrap();
    world.restart(ada.node);
    assert_eq!(world.invitations(ada).len(), 1);
    world.revoke(cy.node);
    assert_eq!(world.invitations(ada), []);
}

#[test]
fn a_retry_with_the_same_key_is_one_message_across_a_restart_and_a_move() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    let once = Action::send(Content::Text("once".into()), Some("1".into()));
    let first = world.act(bob, room, once.clone());
    world.act(ada, room, remove(mal));
    world.restart(bob.node);
    assert_eq!(world.act(bob, room, once), first);
    world.all_see(&[ada, bob], room, &["once"]);
}

#[test]
fn a_node_that_restarts_while_cut_off_knows_its_rooms_and_refuses_at_once() {
    let (mut world, all @ [_, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    world.nodes[bob.node].is_cut_off = true;
    world.restart(bob.node);
    assert_eq!(world.names(bob, room), ["Ada", "Bob"]);
    assert_eq!(world.try_to(bob, room, send("hello")), Err(Error::Network("unavailable")));
}

#[test]
fn a_node_that_has_lost_a_room_and_is_cut_off_tells_nobody_that_they_were_removed() {
    let (mut world, all @ [_, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &all);
    let Node { disk, lasting, is_cut_off, .. } = &mut world.nodes[bob.node];
    disk.retain(|key, _| lasting.contains(key));
    *is_cut_off = true;
    world.restart(bob.node);
    world.run(SECOND);
    assert_eq!(world.standing(bob, room), Some(Standing::Unknown));
    assert_eq!(world.nodes[bob.node].driver.room(bob.id, room).err(), Some(Error::Unread));
}

#[test]
fn a_start_goes_by_the_blocks_and_revocations_of_its_day() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Public, &all);
    world.say(bob, room, "blocked");
    world.say(mal, room, "revoked");
    let blocked = rooms::Blocked { accounts: [bob.id].into(), ..Default::default() };
    world.nodes[ada.node].driver.set_blocked(blocked);
    world.all_see(&[ada], room, &["revoked"]);
    // The node stops before it has drawn anything from the revocation.
    world.revoke(mal.node);
    let Node { driver, disk, .. } = &mut world.nodes[ada.node];
    *driver = rooms::Driver::open(
        driver.network().clone(),
        Default::default(),
        [1; 32],
        disk.clone(),
        [].into(),
    )
    .0;
    driver.set_blocked(Default::default());
    world.restart(ada.node);
    world.all_see(&[ada], room, &["blocked"]);
}
