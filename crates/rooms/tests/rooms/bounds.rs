//! Limits, and floods from those who know a topic.

use rooms::crypto::{Rng, Secret};
use rooms::packet::Item;
use rooms::*;

use crate::modified::Modified;
use crate::world::*;

#[test]
fn the_longest_message_under_the_longest_name_fits_and_a_longer_one_is_refused() {
    let (mut world, [ada]) = World::of([&"😀".repeat(MAX_NAME)]);
    let (room, text) = (world.room(Kind::Private, &[ada]), "x".repeat(MAX_TEXT + 1));
    assert_eq!(world.try_to(ada, room, send(&text)), Err(Error::TooLong));
    world.say(ada, room, &text[1..]);
    world.all_see(&[ada], room, &[&text[1..]]);
}

#[test]
fn a_ban_names_more_messages_than_fit_in_one_publish() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Public, &all);
    let mut modified = Modified::of(&world, mal, room);
    (0..5000).for_each(|_| _ = modified.post(&mut world, "old", [].into(), SECOND));
    world.run(SECOND);
    world.act(ada, room, ban(mal));
    modified.post(&mut world, "new", [].into(), 60 * SECOND);
    world.all_see(&[bob], room, &["old"; 5000]);
}

#[test]
fn a_removed_member_who_floods_the_log_keeps_no_newcomer_from_any_record() {
    let (mut world, [ada, bob, mal, di]) = World::of(["Ada", "Bob", "Mal", "Di"]);
    let room = world.room(Kind::Private, &[ada, bob, mal]);
    world.say(bob, room, "early");
    world.act(ada, room, remove(mal));
    let (modified, mut rng) = (Modified::of(&world, mal, room), Rng::new([1; 32]));
    for _ in 0..400 {
        let junk = Item::Sealed(Secret(rng.bytes()).id(), vec![0; 40_000].into());
        modified.publish_items(&mut world, &[junk]);
        world.inject(
            mal.node,
            &modified.address.log(world.network()),
            rng.bytes::<99>().to_vec().into(),
            SECOND,
        );
    }
    world.admit(ada, room, di);
    world.all_see(&[di], room, &["early"]);
    assert_eq!(world.names(di, room), ["Ada", "Bob", "Di"]);
}

#[test]
fn a_flood_of_requests_from_one_node_pushes_no_other_out_of_an_inbox() {
    let (mut world, [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    world.enter(bob, Request::Direct(ada.id));
    (0..250).for_each(|_| _ = world.enter(mal, Request::Direct(ada.id)));
    world.run(SECOND);
    assert_eq!(world.invitations(ada).len(), 2, "a repeat is not listed");
    for _ in 0..250 {
        let room = world.room(Kind::Public, &[mal]);
        world.act(mal, room, Action::Invite(ada.id));
    }
    world.run(SECOND);
    let senders: Vec<_> =
        world.nodes[ada.node].driver.invitations(ada.id).map(|it| it.1.from).collect();
    assert!(senders.len() == 200 && senders.contains(&bob.id));
}

#[test]
fn a_removed_member_cannot_make_nodes_read_a_topic_for_each_of_a_thousand_false_keys() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Private, &all);
    world.act(ada, room, remove(mal));
    let (mut modified, mut rng) = (Modified::of(&world, mal, room), Rng::new([1; 32]));
    let keys = (0..700).map(|_| (Secret(rng.bytes()), base::Stamp::MAX)).collect();
    modified.publish(&mut world, record::Act::OldKeys { under: modified.secrets[0].id(), keys });
    (0..300).for_each(|_| modified.split_key(&mut world, &[(bob.id, true)]));
    let before = world.nodes[bob.node].reads;
    world.run(120 * SECOND);
    world.say(bob, room, "hello");
    world.all_see(&[ada, bob], room, &["hello"]);
    let reads = world.nodes[bob.node].reads - before;
    assert!(reads < 150, "{reads} reads");
}

/// A change with bytes after it, which readers keep and skip.
#[derive(serde::Serialize, serde::Deserialize)]
struct Padded(record::Change, bytes::Bytes);

impl record::Body for Padded {
    const PURPOSE: &str = record::Change::PURPOSE;
    type Context = RoomId;

    fn is_within_limits(&self) -> bool {
        true
    }
}

#[test]
fn a_flood_brings_back_no_deleted_message_and_takes_none_that_a_removal_let_stay() {
    for junk in [record::Act::List, record::Act::Delete] {
        let (mut world, [ada, di]) = World::of(["Ada", "Di"]);
        let [bob, cy, mal] = ["Bob", "Cy", "Mal"].map(|name| world.add_account(ada.node, name));
        let room = world.room(Kind::Public, &[ada, bob, cy, mal]);
        let password = world.say(bob, room, "my password");
        world.act(bob, room, Action::Delete(password));
        world.say(cy, room, "stays");
        world.act(ada, room, remove(cy));
        let modified = Modified::of(&world, mal, room);
        for length in 62_000..63_200 {
            let change = record::Change { under: None, act: junk([].into()) };
            let padded = Padded(change, vec![0; length].into());
            let item = Item::Change(record::Signed::sign(&modified.keys[0], &room, padded).bytes);
            modified.publish_items(&mut world, &[item]);
        }
        world.admit(ada, room, di);
        world.all_see(&[ada, di], room, &["stays"]);
    }
}

#[test]
fn a_calls_reads_are_paid_by_its_caller_alone() {
    let (mut world, [ada, eve]) = World::of(["Ada", "Eve"]);
    let (room, bob) = (world.room(Kind::Public, &[ada]), world.add_account(eve.node, "Bob"));
    let (join, refused) = (Request::Join(world.link(ada, room)), Err(Error::Network("over quota")));
    world.run(SECOND);
    world.broke.insert(eve.id);
    assert_eq!(world.ask(eve, join.clone()), refused);
    world.broke.clear();
    world.enter(eve, join.clone());
    world.broke.insert(eve.id);
    world.start(eve, Request::In(room, Action::Refresh));
    world.enter(bob, join);
    assert_eq!(world.try_to(eve, room, Action::Refresh), refused);
}

#[test]
fn the_retry_of_a_join_goes_on_with_what_the_last_try_has_read() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Private, &[ada]);
    let link = world.link(ada, room);
    let log = link.address.log(world.network());
    (0..10_000).for_each(|_| world.inject(ada.node, &log, "junk".into(), SECOND));
    let answers = [(); 4].map(|()| world.ask(bob, Request::Join(link)));
    assert_eq!([&answers[0], &answers[3]], [&Err(Error::Stale), &Ok(Done::Joined(room))]);
}

#[test]
fn a_members_queued_requests_keep_neither_a_join_nor_a_ban_waiting() {
    let (mut world, [ada]) = World::of(["Ada"]);
    let [eve, di] = ["Eve", "Di"].map(|name| world.add_account(ada.node, name));
    let room = world.room(Kind::Private, &[ada, eve]);
    let (link, own) = (world.link(ada, room), world.say(eve, room, "spam"));
    for (who, request) in [(di, Request::Join(link)), (ada, Request::In(room, ban(eve)))] {
        (0..200).for_each(|_| _ = world.start(eve, Request::In(room, Action::Delete(own))));
        let start = world.now;
        world.ask(who, request).unwrap();
        assert!(world.now - start < 3 * SECOND, "{:?}", world.now - start);
    }
}

#[test]
fn a_plain_members_removal_or_promotion_is_refused_before_any_message_is_listed() {
    let (mut world, all @ [_, eve]) = World::of(["Ada", "Eve"]);
    let room = world.room(Kind::Public, &all);
    for action in [remove(eve), appoint(eve, record::Role::Owner)] {
        assert_eq!(world.try_to(eve, room, action), Err(Error::Role));
    }
    assert_eq!(world.nodes[eve.node].lists, 0);
}

/// The padded ones take the memory of about 170,000 plain deletions.
fn delete_one_and_many_more() -> (World, [Who; 2], RoomId) {
    let (mut world, [ada, bob, cy]) = World::of(["Ada", "Bob", "Cy"]);
    let room = world.room(Kind::Public, &[ada, bob]);
    let password = world.say(bob, room, "my password");
    world.act(bob, room, Action::Delete(password));
    let modified = Modified::of(&world, bob, room);
    for length in 62_000..63_200 {
        let change = record::Change { under: None, act: record::Act::Delete([].into()) };
        let padded = Padded(change, vec![0; length].into());
        let item = Item::Change(record::Signed::sign(&modified.keys[0], &room, padded).bytes);
        modified.publish_items(&mut world, &[item]);
    }
    world.run(5 * SECOND);
    (world, [ada, cy], room)
}

#[test]
fn a_deletion_holds_however_many_more_its_author_makes() {
    let (world, [ada, _], room) = delete_one_and_many_more();
    assert!(world.texts(ada, room).is_empty(), "the deleted message is back");
}

#[test]
fn a_deletion_holds_for_a_newcomer_however_many_more_its_author_makes() {
    let (mut world, [ada, cy], room) = delete_one_and_many_more();
    world.admit(ada, room, cy);
    world.run(5 * SECOND);
    assert!(world.texts(cy, room).is_empty(), "the deleted message is back");
}

#[test]
fn nobody_renews_a_deletion_that_is_padded_or_deletes_nothing() {
    let (mut world, all @ [ada, mal]) = World::of(["Ada", "Mal"]);
    let room = world.room(Kind::Public, &all);
    let [hers, his] = [ada, mal].map(|who| world.say(who, room, "text"));
    let mut modified = Modified::of(&world, mal, room);
    for (id, length) in [(hers, 0), (his, 1000)] {
        let change = record::Change { under: None, act: record::Act::Delete([id].into()) };
        let padded = Padded(change, vec![0; length].into());
        let item = Item::Change(record::Signed::sign(&modified.keys[0], &room, padded).bytes);
        modified.publish_items(&mut world, &[item]);
    }
    world.run(RETENTION);
    modified.study(&world);
    let copies = modified.records.iter().filter(|it| matches!(it.body.act, record::Act::Delete(_)));
    assert_eq!(copies.count(), 2);
}

#[test]
#[should_panic(expected = "his ban is void")]
fn a_moderator_who_has_stepped_down_cannot_take_a_ban_back() {
    let (mut world, all @ [ada, bob, mal]) = World::of(["Ada", "Bob", "Mal"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, appoint(bob, record::Role::Moderator));
    world.act(bob, room, ban(mal));
    world.act(bob, room, appoint(bob, record::Role::Member));
    let mut modified = Modified::of(&world, bob, room);
    let again = modified.removal(bob.id, record::Sanction::Demote(record::Role::Member));
    modified.publish(&mut world, record::Act::Remove(again));
    world.run(5 * SECOND);
    assert_eq!(world.standing(mal, room), Some(Standing::Banned), "his ban is void");
}

#[test]
fn a_room_that_has_overrun_its_node_is_read_by_pages_and_then_followed_again() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.run(5 * SECOND);
    world.nodes[bob.node].lag = 600 * SECOND;
    world.say(ada, room, "missed");
    world.overrun(bob.node);
    world.all_see(&all, room, &["missed"]);
    world.nodes[bob.node].lag = std::time::Duration::ZERO;
    world.say(ada, room, "live");
    world.all_see(&all, room, &["missed", "live"]);
}

fn with_false_keys() -> (World, [Who; 3], RoomId) {
    let (mut world, [ada, mal, di]) = World::of(["Ada", "Mal", "Di"]);
    let room = world.room(Kind::Private, &[ada, mal]);
    world.say(ada, room, "early");
    let (mut modified, mut rng) = (Modified::of(&world, mal, room), Rng::new([1; 32]));
    for _ in 0..30 {
        let keys = (0..700).map(|_| (Secret(rng.bytes()), base::Stamp::MAX)).collect();
        let under = modified.secrets[0].id();
        modified.publish(&mut world, record::Act::OldKeys { under, keys });
    }
    world.run(30 * SECOND);
    (world, [ada, mal, di], room)
}

#[test]
#[should_panic(expected = "pages are refused")]
fn a_members_false_keys_get_no_page_refused() {
    let (mut world, [ada, ..], room) = with_false_keys();
    assert!(world.try_to(ada, room, Action::CatchUp).is_ok(), "pages are refused");
}

#[test]
fn a_members_false_keys_are_not_read_and_pages_are_refused_until_he_is_purged() {
    let (mut world, [ada, mal, di], room) = with_false_keys();
    world.say(ada, room, "meanwhile");
    assert!(world.nodes[ada.node].reads < 100, "{} reads", world.nodes[ada.node].reads);
    assert_eq!(world.try_to(ada, room, Action::CatchUp), Err(Error::Flooded(mal.id)));
    world.act(ada, room, Action::Remove { who: mal.id, ban: true, purge: true, undo: false });
    world.admit(ada, room, di);
    world.act(di, room, Action::CatchUp);
    world.all_see(&[ada, di], room, &["early", "meanwhile"]);
    assert!(world.nodes.iter().all(|it| it.reads < 100));
}

/// Ada's move passes on the first batch, whose author she removes.
#[test]
#[should_panic(expected = "an honest member is named")]
fn a_refusal_for_false_keys_names_no_honest_member() {
    let (mut world, all @ [ada, mal, eve]) = World::of(["Ada", "Mal", "Eve"]);
    let (room, mut rng) = (world.room(Kind::Private, &all), Rng::new([1; 32]));
    let mut flood = |world: &mut World, who| {
        let mut modified = Modified::of(world, who, room);
        for _ in 0..3 {
            let keys = (0..700).map(|_| (Secret(rng.bytes()), base::Stamp::MAX)).collect();
            modified.publish(world, record::Act::OldKeys { under: modified.secrets[0].id(), keys });
        }
        world.run(SECOND);
    };
    flood(&mut world, mal);
    world.act(ada, room, remove(mal));
    flood(&mut world, eve);
    let answer = world.try_to(ada, room, Action::CatchUp);
    assert_ne!(answer, Err(Error::Flooded(ada.id)), "an honest member is named");
}

/// How many records Bob's node judges for ten more such changes, after a thousand.
fn cost_of_ten(act: impl Fn(&mut Rng) -> record::Act) -> usize {
    let (mut world, all @ [mal, bob]) = World::of(["Mal", "Bob"]);
    let room = world.room(Kind::Public, &all);
    let (mut modified, mut rng) = (Modified::of(&world, mal, room), Rng::new([1; 32]));
    let [before, after] = [1000, 10].map(|count| {
        (0..count).for_each(|_| _ = modified.publish(&mut world, act(&mut rng)));
        world.run(SECOND);
        world.nodes[bob.node].driver.room(bob.id, room).unwrap().judged
    });
    after - before
}

#[test]
fn a_deletion_costs_the_same_however_long_the_log() {
    let deletion =
        |rng: &mut Rng| record::Act::Delete([RecordId(base::MessageId(rng.bytes()))].into());
    assert_eq!(cost_of_ten(deletion), 10);
}

#[test]
fn a_grant_costs_the_same_however_long_the_log() {
    let cost = cost_of_ten(|rng| {
        let to = AccountId(base::NodeId(rng.bytes()));
        record::Act::Grant { to, role: record::Role::Member, after: [].into() }
    });
    assert_eq!(cost, 10);
}

#[test]
fn an_unban_costs_the_same_however_long_the_log() {
    let unban = |rng: &mut Rng| record::Act::Unban([RecordId(base::MessageId(rng.bytes()))].into());
    assert_eq!(cost_of_ten(unban), 10);
}

#[test]
fn a_ban_costs_the_same_however_long_the_log() {
    let cost = cost_of_ten(|rng| {
        let (who, sanction) = (AccountId(base::NodeId(rng.bytes())), record::Sanction::Ban);
        let (changes, messages, salt) = Default::default();
        record::Act::Remove(record::Removal { who, sanction, changes, messages, salt })
    });
    assert_eq!(cost, 10);
}

#[test]
#[should_panic(expected = "the whole log was judged again")]
fn a_moderators_removal_costs_the_same_however_long_the_log() {
    let (mut world, [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &[ada, bob]);
    world.act(ada, room, appoint(bob, record::Role::Moderator));
    world.act(ada, room, ban_strangers(0..500));
    let judged = |world: &World| world.nodes[ada.node].driver.judged(room).unwrap();
    let before = judged(&world);
    world.act(ada, room, remove(bob));
    assert!(judged(&world) - before < 100, "the whole log was judged again");
}

#[test]
fn a_description_or_a_rule_costs_the_same_however_long_the_log() {
    let (mut world, all @ [ada, bob]) = World::of(["Ada", "Bob"]);
    let room = world.room(Kind::Public, &all);
    world.act(ada, room, ban_strangers(0..500));
    let cost = |world: &mut World| {
        world.run(SECOND);
        let room = world.nodes[bob.node].driver.room(bob.id, room).unwrap();
        room.judged + room.scanned
    };
    let before = cost(&mut world);
    let (name, description, open) = (Some("the shed".into()), None, None);
    world.act(ada, room, Action::Describe { name, description, open });
    world.act(ada, room, Action::Community(Order::TimeOut(bob.id, RETENTION)));
    world.act(bob, room, Action::Refresh);
    assert!(matches!(world.try_to(bob, room, send("hi")), Err(Error::TimedOut(_))));
    assert!(cost(&mut world) - before < 10);
}

/// A public room with so many more members on its owner's node.
fn crowded_room(count: usize) -> (World, RoomId, Vec<Who>) {
    let (mut world, [ada]) = World::of(["Ada"]);
    let room = world.room(Kind::Public, &[ada]);
    let (link, mut all) = (world.link(ada, room), vec![ada]);
    all.extend((0..count).map(|it| world.add_account(ada.node, &format!("u{it}"))));
    let joins = Vec::from_iter(all[1..].iter().map(|it| world.start(*it, Request::Join(link))));
    joins.into_iter().for_each(|it| _ = world.finish(it).unwrap());
    (world, room, all)
}

#[test]
fn a_member_who_comes_to_a_node_costs_no_pass_over_a_public_rooms_log() {
    let (mut world, room, all) = crowded_room(20);
    let first = world.import(all[0]);
    world.run(FRESH);
    let scanned = |it: &World| it.nodes[first.node].driver.room(first.id, room).unwrap().scanned;
    let before = scanned(&world);
    for who in &all[1..] {
        let account =
            Account::import(&world.account(*who).export(world.network()), world.network());
        world.nodes[first.node].driver.add_account(account.unwrap()).unwrap();
        world.run(SECOND);
    }
    assert_eq!(scanned(&world), before);
}

#[test]
fn presences_that_are_all_due_at_once_are_renewed_soon_and_hold_up_no_ban() {
    let (mut world, room, all) = crowded_room(600);
    let (ada, log) = (all[0], world.account(all[0]).rooms[&room].address.log(world.network()).id());
    let count = |world: &World| world.topics[&log].len();
    world.run(FRESH);
    let before = count(&world);
    for who in &all {
        world.nodes[ada.node].driver.rename(who.id, "New".into(), Position::ZERO).unwrap();
    }
    world.run(SECOND / 2);
    let asked = world.now;
    world.act(ada, room, ban(all[1]));
    assert!(world.now - asked < 2 * SECOND, "the ban took {:?}", world.now - asked);
    world.run(10 * SECOND);
    assert_eq!(world.names(ada, room), ["New"; 600]);
    assert!(count(&world) - before < 610, "{} publishes", count(&world) - before);
}
