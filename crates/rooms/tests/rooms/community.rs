//! Channels and rules, and the races between them and posts.

use std::time::Duration;

use rooms::community::{Deed, Entry, Fold, Setting, Value};
use rooms::crypto::Secret;
use rooms::record::{About, Act, Content, Role};
use rooms::*;

use crate::modified::Modified;
use crate::twisted::twists::{self, pick};
use crate::world::*;

/// The first has made it, and the others have joined by its link.
fn found(world: &mut World, people: &[Who]) -> (RoomId, Link) {
    let about = About { name: "the garden".into(), ..About::default() };
    let founding = Founding { founder: Secret([9; 32]), about, channels: Vec::new() };
    let room = world.enter(people[0], Request::Found(founding));
    let link = world.link(people[0], room);
    people[1..].iter().for_each(|who| _ = world.enter(*who, Request::Join(link)));
    world.run(SECOND);
    (room, link)
}

fn rules(rules: Rules) -> Action {
    Action::Community(Order::SetRules(rules))
}

fn entry(entry: Entry) -> Action {
    rules(Rules { entry: Some(entry), ..Rules::default() })
}

fn approve(who: Who) -> Action {
    Action::Community(Order::Approve(vec![who.id]))
}

fn add_channel(name: &str) -> Action {
    Action::Community(Order::AddChannel { name: name.into(), announcements: false })
}

fn send_in(channel: ChannelId, text: &str) -> Action {
    let label = Label { channel, ..Label::default() };
    Action::Send { content: Content::Text(text.into()), label, key: None }
}

fn room_of(world: &World, who: Who, room: RoomId) -> &Room {
    world.nodes[who.node].driver.room(who.id, room).unwrap()
}

/// What becomes of each message that their node shows.
fn folds(world: &World, who: Who, room: RoomId) -> Vec<Option<Fold>> {
    let fold = |it: &Message| room_of(world, who, room).fold(it, text_of(it), None);
    world.shown(who.node, room).into_iter().map(fold).collect()
}

#[track_caller]
fn all_fold(world: &mut World, people: &[Who], room: RoomId, expected: &[Option<Fold>]) {
    world.run(5 * SECOND);
    people.iter().for_each(|who| assert_eq!(folds(world, *who, room), expected));
}

#[test]
fn the_founders_key_is_saved_nowhere_and_outranks_the_owner_who_made_the_room() {
    let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
    let (room, link) = found(&mut world, &[ada, bob]);
    assert_eq!(world.role(ada, room), Some(Role::Owner));
    let published = world.topics.values().flatten().map(|it| &it.message.payload[..]);
    let saved = world.nodes.iter().flat_map(|it| it.disk.values()).map(|it| &it[..]);
    assert!(!saved.chain(published).any(|it| it.windows(32).any(|it| it == [9; 32])));

    world.act(ada, room, ban(bob));
    let (node, key) = (world.add_node(true), base::Identity::from_seed([9; 32]));
    let id = world.nodes[node].driver.add_account(Account::new(key, "founder".into())).unwrap();
    world.enter(Who { node, id }, Request::Join(link));
    world.act(Who { node, id }, room, undo(ada));
    world.run(5 * SECOND);
    assert_eq!(world.standing(ada, room), Some(Standing::Removed));
    assert_eq!(world.role(bob, room), Some(Role::Member));
    // Nobody could join a room whose name had been undone.
    let carl = world.add_account(node, "carl");
    world.enter(carl, Request::Join(link));
}

#[test]
fn a_post_that_comes_before_its_channel_or_its_approval_is_folded_until_that_comes() {
    let (mut world, people @ [ada, bob]) = World::of(["ada", "bob"]);
    let (room, link) = found(&mut world, &[ada]);
    world.act(ada, room, entry(Entry::Approval));
    world.enter(bob, Request::Join(link));
    assert_eq!(world.try_to(bob, room, send("early")), Err(Error::Unapproved));
    Modified::of(&world, bob, room).post(&mut world, "early", [].into(), Duration::ZERO);
    all_fold(&mut world, &people, room, &[Some(Fold::Unapproved)]);
    world.act(ada, room, approve(bob));
    all_fold(&mut world, &people, room, &[None]);

    world.act(ada, room, appoint(bob, Role::Moderator));
    let Done::Channel(seeds) = world.act(bob, room, add_channel("seeds")) else { panic!() };
    world.run(SECOND);
    world.act(ada, room, send_in(seeds, "beans"));
    world.act(ada, room, undo(bob));
    all_fold(&mut world, &[ada], room, &[None, Some(Fold::NoChannel)]);
    assert_eq!(world.try_to(ada, room, send_in(seeds, "peas")), Err(Error::NoChannel));
    assert_eq!(world.act(ada, room, add_channel("seeds")), Done::Channel(seeds));
    all_fold(&mut world, &[ada], room, &[None, None]);
}

#[test]
fn a_join_that_races_the_closing_is_refused_or_is_judged_alike_everywhere() {
    let mut outcomes = std::collections::BTreeSet::new();
    for lead in -8..12i32 {
        let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
        let (room, link) = found(&mut world, &[ada]);
        let mut both = [(ada, Request::In(room, entry(Entry::Closed))), (bob, Request::Join(link))];
        both.rotate_left(usize::from(lead > 0));
        let calls = both.map(|(who, request)| {
            let call = world.start(who, request);
            world.run(SECOND / 10 * lead.unsigned_abs());
            call
        });
        let refused = calls.into_iter().filter_map(|it| world.finish(it).err()).next();
        world.run(5 * SECOND);
        let awaits = room_of(&world, ada, room).awaits_approval(bob.id);
        let expected = match (&refused, awaits) {
            (Some(error), _) => {
                assert_eq!(*error, Error::Closed);
                Some(Error::NotMember)
            }
            (None, awaits) => awaits.then_some(Error::Unapproved),
        };
        assert_eq!(world.try_to(bob, room, send("hello")).err(), expected, "{lead}");
        outcomes.insert((refused.is_some(), awaits));
    }
    assert_eq!(outcomes.len(), 3, "{outcomes:?}");
}

#[test]
fn a_closed_room_takes_whom_a_moderator_invites_and_not_one_who_was_removed() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob]);
    world.say(bob, room, "stays");
    world.act(ada, room, entry(Entry::Closed));
    world.act(ada, room, remove(bob));
    for who in [bob, cy] {
        assert_eq!(world.ask(who, Request::Join(link)), Err(Error::Closed));
    }
    world.admit(ada, room, cy);
    world.say(cy, room, "hello");
    all_fold(&mut world, &[ada, cy], room, &[None, None]);
}

#[test]
fn approval_covers_every_stay_of_those_who_were_there() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob, cy]);
    for who in [bob, bob, bob, cy] {
        world.act(ada, room, remove(who));
        world.run(5 * SECOND);
        world.enter(who, Request::Join(link));
        let text = world.shown(ada.node, room).len().to_string();
        world.say(who, room, &text);
    }
    // The presence of her stay then expires before her last message.
    world.run(RETENTION / 4);
    world.say(cy, room, "bye");
    world.act(cy, room, Action::Leave);
    world.act(ada, room, remove(bob));
    world.act(ada, room, entry(Entry::Closed));
    all_fold(&mut world, &[ada], room, &[None; 5]);
    assert_eq!(world.ask(bob, Request::Join(link)), Err(Error::Closed));
    world.enter(cy, Request::Join(link));
}

#[test]
fn one_who_is_given_a_role_stays_approved_until_a_removal() {
    for is_promoted_first in [false, true] {
        let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
        let (room, link) = found(&mut world, &[ada, bob]);
        let stop = Rules { entry: Some(Entry::Approval), recent: 600 * SECOND, ..Rules::default() };
        let mut both = [rules(stop), appoint(bob, Role::Moderator)];
        both.rotate_left(usize::from(is_promoted_first));
        both.into_iter().for_each(|it| _ = world.act(ada, room, it));
        world.act(ada, room, appoint(bob, Role::Member));
        world.run(5 * SECOND);
        world.say(bob, room, "one");
        world.act(bob, room, Action::Leave);
        world.enter(bob, Request::Join(link));
        world.say(bob, room, "two");
        world.act(ada, room, remove(bob));
        all_fold(&mut world, &[ada], room, &[None; 2]);
        world.enter(bob, Request::Join(link));
        assert_eq!(world.try_to(bob, room, send("three")), Err(Error::Unapproved));
    }
}

#[test]
fn a_moderators_invitation_holds_under_a_later_rule_and_a_members_does_not() {
    for is_community in [true, false] {
        let (mut world, [ada, bob, cy, dan]) = World::of(["ada", "bob", "cy", "dan"]);
        let room = match is_community {
            true => found(&mut world, &[ada, bob]).0,
            false => world.room(Kind::Public, &[ada, bob]),
        };
        world.act(ada, room, Action::Invite(cy.id));
        world.act(bob, room, Action::Invite(dan.id));
        world.act(ada, room, entry(Entry::Closed));
        world.run(5 * SECOND);
        assert_eq!(world.accept(dan), Err(Error::Closed));
        world.accept(cy).unwrap();
        world.say(cy, room, "hello");
    }
}

#[test]
fn a_member_whose_presence_has_expired_is_approved_unless_he_was_waiting() {
    for is_waiting in [false, true] {
        let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
        let (room, link) = found(&mut world, &[ada]);
        is_waiting.then(|| world.act(ada, room, entry(Entry::Approval)));
        world.enter(bob, Request::Join(link));
        world.nodes[bob.node].is_cut_off = true;
        world.run(3 * RETENTION);
        assert_eq!(world.names(ada, room), ["ada"]);
        world.act(ada, room, entry(Entry::Approval));
        world.nodes[bob.node].is_cut_off = false;
        world.restart(bob.node);
        world.run(60 * SECOND);
        let refusal = world.try_to(bob, room, send("I am back")).err();
        assert_eq!(refusal, is_waiting.then_some(Error::Unapproved));
    }
}

#[test]
fn a_wave_of_folded_messages_costs_few_reads_and_holds_up_little() {
    let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
    let (room, link) = found(&mut world, &[ada]);
    world.act(ada, room, entry(Entry::Approval));
    world.enter(bob, Request::Join(link));
    world.run(10 * SECOND);
    let (mut spammer, reads, mut held) = (Modified::of(&world, bob, room), world.nodes[0].reads, 0);
    for number in 0..200 {
        spammer.post(&mut world, &number.to_string(), [].into(), Duration::ZERO);
        world.run(SECOND / 10);
        held += usize::from(world.nodes[ada.node].driver.is_catching_up(room));
    }
    let reads = world.nodes[0].reads - reads;
    assert!((1..=5).contains(&reads) && held <= 25, "{reads} reads, and {held} tenths of a second");
}

#[test]
fn recent_is_refused_if_it_spares_somebody_unless_it_stops_a_wave() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob]);
    let stop =
        || rules(Rules { entry: Some(Entry::Approval), recent: 600 * SECOND, ..Rules::default() });
    // The second is a retry.
    for _ in 0..2 {
        world.act(ada, room, stop());
    }
    world.act(ada, room, approve(bob));
    assert_eq!(world.try_to(ada, room, stop()), Err(Error::Approved(1)));
    world.act(ada, room, entry(Entry::Open));
    assert_eq!(world.try_to(ada, room, stop()), Err(Error::Approved(1)));
    world.enter(cy, Request::Join(link));
    world.run(5 * SECOND);
    world.act(ada, room, stop());
    assert_eq!(
        [bob, cy].map(|it| room_of(&world, ada, room).awaits_approval(it.id)),
        [false, true]
    );
    assert_eq!(world.try_to(ada, room, stop()), Err(Error::Approved(1)));
}

#[test]
fn an_undo_takes_back_its_targets_approvals_and_nobody_elses() {
    let (mut world, [ada, moderator, old, new]) = World::of(["ada", "moderator", "old", "new"]);
    let (room, link) = found(&mut world, &[ada, moderator, old]);
    world.act(ada, room, appoint(moderator, Role::Moderator));
    for (who, wanted) in [(moderator, Entry::Approval), (ada, Entry::Open), (ada, Entry::Approval)]
    {
        world.act(who, room, entry(wanted));
    }
    world.enter(new, Request::Join(link));
    world.act(moderator, room, approve(new));
    world.run(SECOND);
    world.say(old, room, "one");
    world.say(new, room, "two");
    all_fold(&mut world, &[ada, new], room, &[None, None]);
    world.act(ada, room, undo(moderator));
    all_fold(&mut world, &[ada, new], room, &[None, Some(Fold::Unapproved)]);
    assert_eq!(world.try_to(new, room, send("three")), Err(Error::Unapproved));
}

#[test]
fn each_timeout_folds_what_was_sent_in_it_and_nothing_after_its_early_end() {
    let (mut world, people @ [ada, bob]) = World::of(["ada", "bob"]);
    let (room, _) = found(&mut world, &people);
    for seconds in [600, 0, 600, 0] {
        world.act(ada, room, Action::Community(Order::TimeOut(bob.id, seconds * SECOND)));
        world.run(5 * SECOND);
        let text = world.shown(ada.node, room).len().to_string();
        Modified::of(&world, bob, room).post(&mut world, &text, [].into(), Duration::ZERO);
        world.run(5 * SECOND);
    }
    all_fold(&mut world, &people, room, &[Some(Fold::Timeout), None, Some(Fold::Timeout), None]);
    let version = room_of(&world, ada, room).rules_version();
    world.run(3 * RETENTION);
    world.lose_rooms(bob.node);
    world.run(10 * SECOND);
    assert_eq!(people.map(|it| room_of(&world, it, room).rules_version()), [version; 2]);
}

#[test]
fn a_retry_within_a_day_is_folded_like_its_first_try() {
    let (mut world, people @ [ada, bob]) = World::of(["ada", "bob"]);
    let (room, _) = found(&mut world, &people);
    world.act(ada, room, Action::Community(Order::TimeOut(bob.id, 60 * SECOND)));
    world.run(5 * SECOND);
    Modified::of(&world, bob, room).post(&mut world, "x", [].into(), Duration::ZERO);
    world.run(5 * SECOND);
    let first = world.shown(ada.node, room)[0];
    let fold = |hours: u32| {
        let retry = Message { published: first.sent_at + hours * 3600 * SECOND, ..first.clone() };
        room_of(&world, ada, room).fold(&retry, "x", None)
    };
    assert_eq!([0, 23, 25].map(fold), [Some(Fold::Timeout), Some(Fold::Timeout), None]);
}

#[test]
fn changes_that_cross_all_hold_unless_they_are_of_one_rule_and_all_nodes_agree() {
    let (mut world, people @ [ada, bob, _]) = World::of(["ada", "bob", "cy"]);
    let (room, _) = found(&mut world, &people);
    world.act(ada, room, appoint(bob, Role::Moderator));
    let slow = |seconds| Rules { slow_mode: Some(seconds * SECOND), ..Rules::default() };
    let both = Rules { max_mentions: Some(3), ..slow(20) };
    world.at_once(room, [(ada, rules(slow(10))), (bob, rules(both))]);
    world.at_once(room, [(ada, add_channel("seeds")), (bob, add_channel("seeds"))]);
    world.run(3 * RETENTION);
    people.iter().for_each(|who| world.lose_rooms(who.node));
    world.run(10 * SECOND);
    let community = room_of(&world, ada, room).community().unwrap();
    assert!(community.channels().map(|it| it.name).eq(["general", "seeds"]));
    assert!(community.slow_mode().is_some() && community.max_mentions().unwrap().0 == 3);
    assert!(people.iter().all(|it| room_of(&world, *it, room).community() == Some(community)));
}

#[test]
fn a_members_settings_count_for_nothing_and_nobodys_change_who_is_in_or_what_is_shown() {
    let (mut world, people @ [ada, bob]) = World::of(["ada", "bob"]);
    let (room, _) = found(&mut world, &people);
    world.say(bob, room, "hello");
    let members = world.members(ada, room);
    let forever = |value| {
        let setting = Setting { version: u64::MAX, since: base::Stamp(0), value };
        Act::Community(Some(Deed::Set(setting)))
    };
    let closed = || forever(Value::Closed(ChannelId::GENERAL, true));
    Modified::of(&world, bob, room).publish(&mut world, closed());
    all_fold(&mut world, &people, room, &[None]);
    let timeout = forever(Value::Timeout(bob.id, base::Stamp::MAX));
    for act in [closed(), timeout, Act::Community(None), Act::Community(Some(Deed::Unknown))] {
        Modified::of(&world, ada, room).publish(&mut world, act);
    }
    all_fold(&mut world, &people, room, &[Some(Fold::Timeout)]);
    assert_eq!(world.members(bob, room), members);
}

#[test]
fn after_a_storm_of_orders_and_forgeries_all_nodes_have_the_same_rules_and_folds() {
    for seed in seeds("0..20") {
        let mut world = World::new(seed);
        let people = ["ada", "bob", "cy", "dan", "eve"].map(|name| {
            let node = world.add_node(true);
            world.add_account(node, name)
        });
        let (rng, ada) = (&mut fastrand::Rng::with_seed(seed), people[0]);
        let (room, link) = found(&mut world, &people[..3]);
        world.act(ada, room, appoint(people[1], Role::Moderator));
        let (mut forger, mut calls) = (Modified::of(&world, people[1], room), Vec::new());
        world.is_stormy = true;
        for _ in 0..80 {
            let ([who, other], host) =
                ([0; 2].map(|_| pick(rng, &people)), pick(rng, &people[..2]));
            let channels = room_of(&world, ada, room).community().unwrap().channels();
            let id = pick(rng, &Vec::from_iter(channels.map(|it| it.id)));
            let [announcements, closed] = [0; 2].map(|_| rng.bool().then(|| rng.bool()));
            let order = |order| Request::In(room, Action::Community(order));
            let (who, request) = match rng.u8(..14) {
                0 => (host, Request::In(room, add_channel(pick(rng, &["a", "b", "c"])))),
                1 => (host, order(Order::SetChannel { id, name: None, announcements, closed })),
                2 => (
                    host,
                    Request::In(
                        room,
                        entry(pick(rng, &[Entry::Open, Entry::Approval, Entry::Closed])),
                    ),
                ),
                3 => (host, Request::In(room, approve(other))),
                4 => (host, order(Order::TimeOut(other.id, SECOND * rng.u32(..20)))),
                5 if other != ada => {
                    (ada, Request::In(room, pick(rng, &[remove as fn(_) -> _, undo])(other)))
                }
                6 if other != ada => (
                    ada,
                    Request::In(room, appoint(other, pick(rng, &[Role::Member, Role::Moderator]))),
                ),
                7 | 8 => (who, Request::Join(link)),
                9 => {
                    forger.study(&world);
                    let is_deed = |it: &Act| matches!(it, Act::Community(_));
                    let deeds = Vec::from_iter(
                        forger.records.iter().map(|it| it.body.act.clone()).filter(is_deed),
                    );
                    let deed = deeds[rng.usize(..deeds.len())].clone();
                    if let act @ Act::Community(_) = twists::value(rng, deed) {
                        forger.publish(&mut world, act);
                    }
                    continue;
                }
                _ => (who, Request::In(room, send_in(id, "hello"))),
            };
            calls.push(world.start(who, request));
            world.run(SECOND / 10 * rng.u32(..10));
        }
        calls.into_iter().for_each(|it| _ = world.finish(it));
        world.is_stormy = false;
        world.run(60 * SECOND);
        let late = world.import(ada);
        world.run(20 * SECOND);
        for who in people.into_iter().chain([late]).filter(|it| world.role(*it, room).is_some()) {
            let [own, hers] = [who, ada]
                .map(|it| (room_of(&world, it, room).rules_version(), folds(&world, it, room)));
            assert_eq!(own, hers, "seed {seed}");
        }
        assert!(world.role(late, room).is_some());
    }
}

#[test]
fn slow_mode_lets_one_of_many_sends_at_once_pass_and_its_retry() {
    let (mut world, people @ [ada, bob]) = World::of(["ada", "bob"]);
    let (room, _) = found(&mut world, &people);
    world.act(ada, room, rules(Rules { slow_mode: Some(30 * SECOND), ..Rules::default() }));
    world.run(SECOND);
    let calls = ["one", "two", "one"].map(|it| world.start(bob, Request::In(room, keyed(it))));
    let [first, second, retry] = calls.map(|it| world.finish(it));
    assert!(first.is_ok() && first == retry && matches!(second, Err(Error::SlowMode(_))));
    world.run(30 * SECOND);
    world.say(bob, room, "two");
    world.all_see(&people, room, &["one", "two"]);
}

#[test]
fn one_call_bans_and_purges_many_or_nobody() {
    for kind in [Kind::Public, Kind::Private] {
        let (mut world, people @ [ada, bob, cy, dan]) = World::of(["ada", "bob", "cy", "dan"]);
        let room = world.room(kind, &people);
        world.act(ada, room, appoint(bob, Role::Moderator));
        _ = [(cy, "spam"), (dan, "more"), (bob, "stop")]
            .map(|(who, text)| world.say(who, room, text));
        assert_eq!(world.try_to(bob, room, Action::Ban(vec![cy.id, ada.id])), Err(Error::Role));
        world.all_see(&people, room, &["spam", "more", "stop"]);
        world.act(bob, room, Action::Ban(vec![cy.id, dan.id]));
        world.say(ada, room, "after");
        world.all_see(&[ada, bob], room, &["stop", "after"]);
        assert_eq!([cy, dan].map(|it| world.standing(it, room)), [Some(Standing::Banned); 2]);
    }
}

#[test]
fn fifty_thousand_members_are_all_approved_at_once_and_five_hundred_are_banned() {
    let (mut world, [ada]) = World::of(["ada"]);
    let (room, link) = found(&mut world, &[ada]);
    let (node, log) = (world.network().node, link.address.log(world.network()));
    let mut ids = Vec::new();
    let join = |number: usize| {
        let key = membership::mint::identity(1, "member", number);
        let name = format!("{number:064}");
        let presence = record::Presence { node, version: 1, name, is_in: true, after: [].into() };
        ids.push(AccountId::of(&key));
        record::Signed::sign(
            &key,
            &room,
            record::Change { under: None, act: Act::Presence(presence) },
        )
        .item()
    };
    for payload in packet::pack(&Vec::from_iter((0..50_000).map(join))) {
        world.inject(ada.node, &log, payload, Duration::ZERO);
    }
    world.run(SECOND);
    world.act(ada, room, entry(Entry::Approval));
    world.act(ada, room, Action::Ban(ids.split_off(49_500)));
    let room = room_of(&world, ada, room);
    assert!(ids.iter().all(|it| !room.awaits_approval(*it)));
    // With Ada, and the founder.
    assert_eq!(room.members().count(), ids.len() + 2);
}

#[test]
fn a_removal_ends_the_approval_of_one_who_had_stepped_down_from_the_removers_rank() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob, cy]);
    [bob, cy].into_iter().for_each(|it| _ = world.act(ada, room, appoint(it, Role::Moderator)));
    world.act(ada, room, entry(Entry::Closed));
    world.act(cy, room, Action::Leave);
    world.enter(cy, Request::Join(link));
    world.act(bob, room, remove(cy));
    world.run(5 * SECOND);
    assert_eq!(world.ask(cy, Request::Join(link)), Err(Error::Closed));
}

#[test]
fn an_approval_outlasts_the_undo_of_one_of_its_holders_earlier_removals() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob, cy]);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.act(ada, room, entry(Entry::Approval));
    [bob, ada].into_iter().for_each(|it| _ = world.act(it, room, remove(cy)));
    world.act(ada, room, approve(cy));
    world.enter(cy, Request::Join(link));
    world.act(ada, room, undo(bob));
    world.run(5 * SECOND);
    world.say(cy, room, "hello");
}

#[test]
fn an_undo_gives_no_role_back_to_one_who_has_returned_as_a_member_and_left() {
    let (mut world, [ada, bob, cy]) = World::of(["ada", "bob", "cy"]);
    let (room, link) = found(&mut world, &[ada, bob, cy]);
    world.act(ada, room, appoint(bob, Role::Owner));
    world.act(ada, room, appoint(cy, Role::Moderator));
    world.act(bob, room, remove(cy));
    world.enter(cy, Request::Join(link));
    world.act(cy, room, Action::Leave);
    world.act(ada, room, undo(bob));
    assert_eq!(room_of(&world, ada, room).member(cy.id), None);
}

#[test]
fn an_undo_with_a_purge_deletes_the_messages_of_one_who_has_left() {
    let (mut world, [ada, bob]) = World::of(["ada", "bob"]);
    let (room, _) = found(&mut world, &[ada, bob]);
    world.act(ada, room, appoint(bob, Role::Moderator));
    world.say(bob, room, "spam");
    world.act(ada, room, remove(bob));
    world.act(bob, room, Action::Leave);
    world.act(ada, room, Action::Remove { who: bob.id, ban: false, purge: true, undo: true });
    world.all_see(&[ada], room, &[]);
}
