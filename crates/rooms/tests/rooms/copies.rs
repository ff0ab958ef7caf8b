//! An account on several nodes, its backup and its inbox.

use rooms::record::About;
use rooms::*;

use crate::world::*;

fn import(world: &mut World, export: &str) -> Who {
    let (account, node) = (Account::import(export, world.network()).unwrap(), world.add_node(true));
    let who = Who { node, id: world.nodes[node].driver.add_account(account).unwrap() };
    world.run(5 * SECOND);
    who
}

#[test]
fn a_room_and_a_backup_are_renewed_by_a_retention_that_was_shortened_while_their_node_ran() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let export = world.account(ada).export(world.network());
    world.told_retention = world.network().retention;
    world.restart(ada.node);
    let room = world.room(Kind::Public, &[ada]);
    let link = world.link(ada, room);
    world.run(RETENTION / 2);
    world.restart(ada.node);
    world.run(5 * SECOND);

    world.told_retention = RETENTION;
    let network = Network { retention: RETENTION, ..world.network().clone() };
    world.nodes[ada.node].driver.set_network(network);
    world.run(RETENTION * 3 / 4);
    assert_eq!(world.ask(bob, Request::Join(link)), Ok(Done::Joined(room)));
    let moved = import(&mut world, &export);
    assert!(world.account(moved).rooms.contains_key(&room));
}

#[test]
fn the_backup_of_an_account_whose_node_never_restarts_outlives_the_retention() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let export = world.account(ada).export(world.network());
    let room = world.room(Kind::Private, &[ada]);
    world.run(3 * RETENTION);
    let moved = import(&mut world, &export);
    assert!(world.account(moved).rooms.contains_key(&room));
}

#[test]
fn the_old_node_follows_what_an_account_does_on_its_new_one() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let left = world.room(Kind::Public, &[ada, bob]);
    let moved = world.import(bob);
    let made = world.room(Kind::Private, &[moved]);
    world.act(moved, left, Action::Leave);
    world.nodes[moved.node].driver.rename(bob.id, "Robert".into(), rooms::Position::ZERO).unwrap();
    world.nodes[moved.node].driver.ignore(bob.id, ada.id, true).unwrap();
    world.run(5 * SECOND);
    let Account { name, rooms, ignored, .. } = world.account(bob);
    assert!(name == "Robert" && rooms.keys().eq([&made]) && ignored.contains(&ada.id));
}

#[test]
fn the_old_node_does_not_undo_a_leave_though_it_is_late_or_cut_off() {
    for (lag, is_cut_off) in [(SECOND, false), (3 * RETENTION, false), (3 * RETENTION, true)] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let room = world.room(Kind::Public, &[ada, bob]);
        let moved = world.import(bob);
        (world.nodes[bob.node].lag, world.nodes[bob.node].is_cut_off) = (lag, is_cut_off);
        world.run(RETENTION * 3 / 10);
        world.act(moved, room, Action::Leave);
        for step in 0..60 {
            world.nodes[bob.node].is_cut_off &= step < 40;
            world.run(RETENTION / 20);
            assert_eq!(world.names(ada, room), ["Ada"], "{lag:?} {is_cut_off} {step}");
        }
    }
}

#[test]
fn an_export_outranks_the_older_entries_of_its_backup() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    for (name, is_latest) in [("Former", false), ("Present", true)] {
        let Node { driver, is_cut_off, .. } = &mut world.nodes[ada.node];
        *is_cut_off = is_latest;
        driver.rename(ada.id, name.into(), rooms::Position::ZERO).unwrap();
        driver.ignore(ada.id, bob.id, !is_latest).unwrap();
        world.run(5 * SECOND);
    }
    let moved = world.import(ada);
    world.run(5 * SECOND);
    let Account { name, ignored, .. } = world.account(moved);
    assert_eq!((&**name, ignored.len()), ("Present", 0));
}

#[test]
fn rooms_that_are_made_side_by_side_keep_to_the_limit_and_any_account_can_move() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let elsewhere = world.import(ada);
    let create = Request::Create(Kind::Public, About { name: "Room".into(), ..About::default() });
    let calls = Vec::from_iter((0..MAX_ROOMS + 5).map(|_| world.start(ada, create.clone())));
    world.enter(elsewhere, create);
    assert_eq!(calls.into_iter().filter(|it| world.finish(*it).is_ok()).count(), MAX_ROOMS);
    world.run(SECOND / 2);
    let export = world.account(ada).export(world.network());
    assert_eq!(Account::import(&export, world.network()).unwrap().rooms.len(), MAX_ROOMS + 1);
}

#[test]
fn one_persons_requests_push_out_only_their_own() {
    for is_ignored in [false, true] {
        let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
        let eve = world.add_account(ada.node, "Eve");
        world.nodes[bob.node].driver.ignore(bob.id, eve.id, is_ignored).unwrap();
        let room = world.enter(ada, Request::Direct(bob.id));
        (0..210).for_each(|_| _ = world.enter(eve, Request::Direct(bob.id)));
        world.nodes[bob.node].driver.ignore(bob.id, eve.id, false).unwrap();
        assert_eq!(world.accept(bob), Ok(Done::Joined(room)));
    }
}

#[test]
fn an_acceptance_can_be_repeated_after_a_crash_but_not_after_a_removal() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &[ada]);
    world.act(ada, room, Action::Invite(bob.id));
    world.run(SECOND);
    let (accept, disk) =
        (Request::Accept(world.invitations(bob)[0]), world.nodes[bob.node].disk.clone());
    world.enter(bob, accept.clone());
    assert_eq!(world.ask(bob, accept.clone()), Ok(Done::Joined(room)));
    world.nodes[bob.node].disk = disk;
    world.restart(bob.node);
    world.run(SECOND);
    assert_eq!(world.ask(bob, accept.clone()), Ok(Done::Joined(room)));
    world.act(ada, room, remove(bob));
    world.run(SECOND);
    assert_eq!(world.ask(bob, accept), Err(Error::NoInvitation));
}

#[test]
fn an_undated_export_adds_what_its_account_knows_nothing_of_and_revives_nothing() {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let mut undated = world.account(ada).clone();
    undated.ignored.extend([bob.id, cy.id]);
    assert!(undated.is_undated());
    let driver = &mut world.nodes[ada.node].driver;
    driver.ignore(ada.id, cy.id, false).unwrap();
    driver.merge_account(undated).unwrap();
    assert!(world.account(ada).ignored.iter().eq([&bob.id]));
}
