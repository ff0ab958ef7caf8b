//! Allowances in whole networks: unmodified nodes that take far more than their operators give.

use std::sync::Arc;

use base::{Map, NodeId, Now, Refusal, Size};
use checker::adversary::{Filter, Pass, filter};
use ledger::{Limited, Standing};
use membership::Allowance;
use membership::mint::{self, Mint};
use mesh::{Command, Core, Frame, Input, LinkId, Output, Reply, Start};
use sim::{Node, Settings, World};

use crate::{SECOND, ids, lossy, offer, topic};

const DISK: u64 = 20_000_000;
const TRAFFIC: u64 = 2_000_000_000;
const PAYLOAD: &[u8] = &[7; 8_000];
/// The operators from this number on were invited by one host, which runs no store.
const FIRST_GUEST: usize = 64;

/// Each of `stores` has its own operator. `relays` gives the operator of each relay.
fn network(stores: usize, cells: Option<u32>, relays: &[usize]) -> World {
    network_with(Settings { cells, ..lossy(1, stores, relays.len()) }, relays)
}

fn network_with(settings: Settings, relays: &[usize]) -> World {
    started(unstarted(settings, relays))
}

fn unstarted(mut settings: Settings, relays: &[usize]) -> World {
    let stores = settings.stores;
    (settings.log.max_bytes, settings.ledger.monthly_traffic) = (DISK, Size(TRAFFIC));
    let (mut world, mut mint) = (World::new(settings), Mint::new("takers", 1, 5));
    let mut operators: Vec<_> = (0..FIRST_GUEST).map(|_| mint.operator()).collect();
    let mut host = mint.operator_with(Allowance { operators: 8, nodes: 64 });
    operators.extend((0..4).map(|number| {
        let (key, one) = (mint::identity(1, "guest", number), Allowance { operators: 1, nodes: 1 });
        host.invite(key, one, Vec::new()).unwrap()
    }));
    for (node, owner) in world.nodes().zip((0..stores).chain(relays.iter().copied())) {
        world.setup_mut(node).credential = operators[owner].admit(&world.id(node)).ok();
    }
    let listed = world.stores().into_iter().map(|node| world.setup(node));
    let listed =
        listed.map(|it| (&*it.identity, it.credential.clone().unwrap(), it.address.unwrap()));
    let (directory, charter) = (mint::provision(mint.charter(), listed), mint.charter().clone());
    for node in world.nodes() {
        let setup = world.setup_mut(node);
        (setup.charter, setup.directory) = (Arc::new(charter.clone()), directory.clone());
    }
    world
}

fn started(mut world: World) -> World {
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    world.run_for(5 * SECOND);
    world
}

/// Has each of `nodes` `ask` 50 times a second, over many topics. Returns how that ended.
fn flood(
    world: &mut World,
    nodes: &[Node],
    seconds: usize,
    ask: impl Fn(&mut World, Node, usize),
) -> Vec<Result<(), Refusal>> {
    for number in 0..50 * seconds {
        nodes.iter().for_each(|&node| ask(world, node, number % 200));
        world.run_for(SECOND / 50);
    }
    world.run_for(9 * SECOND);
    let ends = world.replies().into_iter().map(|heard| match heard.reply {
        Reply::Published(result) => result.map(drop),
        Reply::Page(result) => result.map(drop),
        other => panic!("{other:?}"),
    });
    ends.collect()
}

fn runs(ends: &[Result<(), Refusal>]) -> Vec<(Result<(), Refusal>, usize)> {
    ends.chunk_by(|a, b| a == b).map(|run| (run[0], run.len())).rev().take(30).collect()
}

fn publish(world: &mut World, node: Node, number: usize) {
    world.send(node, &topic(number), PAYLOAD);
}

fn read(world: &mut World, node: Node, number: usize) {
    let (topic, start) = (topic(number % 20), Start::Latest);
    let command =
        Command::History { topic, start, limit: 500, max_bytes: usize::MAX, partial: false };
    world.command(node, command);
}

fn fullest(world: &mut World) -> u64 {
    let statuses = world.statuses(&world.stores());
    statuses.into_iter().map(|it| it.store.unwrap().log.bytes).max().unwrap()
}

/// Everybody but `takers` can publish to and read every topic, and nobody has throttled them.
fn assert_others_go_on(world: &mut World, takers: &[Node]) {
    let others: Vec<_> = world.nodes().filter(|node| !takers.contains(node)).collect();
    for (number, &node) in (0..200).zip(others.iter().cycle()) {
        world.publish(node, &topic(number), b"hello").unwrap();
        world.history(node, &topic(number + 20)).unwrap();
    }
    let ids: Vec<_> = others.iter().map(|&node| world.id(node)).collect();
    for report in world.ledgers(&others).into_iter().flatten().filter(|it| ids.contains(&it.id)) {
        assert!(report.trusted && report.throttled_total + report.refused_total == 0, "{report:?}");
    }
    assert!(world.statuses(&others).iter().all(|it| it.standing.state == Limited::Ok));
}

#[test]
fn a_taker_gets_under_five_percent_of_any_disk_whatever_its_nodes_and_restarts() {
    for (stores, cells) in [(3, None), (5, None), (12, Some(4))] {
        let mut world = network(stores, cells, &[60, 60, 60, 50, 51, 52, 53, 54, 55]);
        let takers = world.relays()[..3].to_vec();
        let mut ends = flood(&mut world, &takers, 20, publish);
        let throttled = ends.iter().position(|end| *end == Err(Refusal::NearAllowance));
        assert!(
            throttled.is_some_and(|at| ends[..at].iter().all(Result::is_ok)),
            "{stores}: {:?}",
            runs(&ends)
        );
        for node in world.nodes() {
            world.kill(node);
            world.start(node);
            world.run_for(6 * SECOND);
        }
        ends = flood(&mut world, &takers, 20, publish);
        assert!(ends.ends_with(&[Err(Refusal::OverAllowance); 500]), "{stores}: {:?}", runs(&ends));
        let used = fullest(&mut world);
        assert!((DISK / 50..DISK / 20).contains(&used), "{stores}: {used}");

        let standing = world.status(takers[0]).standing;
        assert!(standing.state == Limited::CutOff && standing.remedy.contains("Run a store"));
        let (id, stores) = (world.id(takers[0]), world.stores());
        let mut reports = world.ledgers(&stores).into_iter().flatten();
        assert!(reports.any(|it| it.id == id && it.standing == Standing::CutOff));
        assert!(world.peers(takers[0]).iter().any(|it| it.refuses_us == Some(Limited::CutOff)));
        assert_others_go_on(&mut world, &takers);
    }
}

#[test]
fn a_taker_gets_under_five_percent_of_any_nodes_traffic() {
    for (stores, cells) in [(3, None), (12, Some(4))] {
        let mut world = network(stores, cells, &[60, 50, 51, 52, 53, 54, 55]);
        let taker = world.relays()[0];
        for number in 0..1_500 {
            world.publish(Node(number as u32 % 3), &topic(number % 20), &[7; 1_000]).unwrap();
        }
        let before: Vec<_> = world.nodes().map(|node| world.traffic(node).bytes).collect();
        let assert_takes_little = |world: &World| {
            for (node, old) in world.nodes().zip(&before) {
                // Others give it 1% for history and 1% for relaying. Its own node sends the requests.
                let percent = if node == taker { 5 } else { 2 };
                let sent = world.traffic(node).bytes - old;
                assert!(sent < TRAFFIC / 5 * percent / 100, "{stores}: {node:?} sent {sent}");
            }
        };
        let mut ends = flood(&mut world, &[taker], 120, read);
        assert!(
            ends.contains(&Ok(())) && ends.contains(&Err(Refusal::NearAllowance)),
            "{stores}: {:?}",
            runs(&ends)
        );
        // An allowance is in bytes, so the cheaper a page, the longer it lasts.
        while ends[ends.len() - 500..].contains(&Ok(())) {
            assert_takes_little(&world);
            ends.extend(flood(&mut world, &[taker], 10, read));
        }
        ends.extend(flood(&mut world, &[taker], 120, read));
        assert!(
            ends.ends_with(&[Err(Refusal::OverAllowance); 500 + 6_000]),
            "{stores}: {:?}",
            runs(&ends)
        );
        assert_takes_little(&world);
        world.publish(taker, &topic(0), b"it may still write").unwrap();
        assert_others_go_on(&mut world, &[taker]);
    }
}

#[test]
fn one_of_three_stores_may_carry_all_the_users_through_any_of_its_relays() {
    let mut world = network(3, None, &[0, 0]);
    let senders = [&world.relays()[..], &[Node(0)]].concat();
    assert!(flood(&mut world, &senders, 7, publish).iter().all(Result::is_ok));
    assert!(fullest(&mut world) > DISK * 2 / 5);
    assert_others_go_on(&mut world, &[]);
}

#[test]
fn a_giver_is_known_behind_the_relays_of_members_that_give_nothing() {
    let mut world = network(8, Some(4), &[0, 50, 51, 52, 53, 54, 55, 56, 57]);
    let giver = world.relays()[0];
    // Long enough for every credential to be forgotten, and sent again.
    for _ in 0..3 {
        assert!(flood(&mut world, &[giver], 10, publish).iter().all(Result::is_ok));
        world.run_for(400 * SECOND);
    }
    assert!(fullest(&mut world) > DISK / 5);
    assert_others_go_on(&mut world, &[]);
}

#[test]
fn a_taker_that_starts_a_store_recovers_unaided() {
    let mut world = network(3, None, &[60, 60]);
    let [taker, second] = world.relays()[..] else { panic!() };
    assert_eq!(flood(&mut world, &[taker], 15, publish).last(), Some(&Err(Refusal::OverAllowance)));
    world.kill(second);
    world.setup_mut(second).store = world.setup(Node(0)).store.clone();
    world.start(second);
    world.run_for(30 * SECOND);
    assert!(flood(&mut world, &[taker], 5, publish).iter().all(Result::is_ok));
    assert!(world.peers(Node(0)).iter().all(|it| Limited::from(it.standing) == Limited::Ok));
    assert_eq!(world.status(taker).standing.state, Limited::Ok);
}

#[test]
fn all_takers_together_get_under_a_quarter_of_any_disk() {
    let mut world = network(12, None, &Vec::from_iter(30..60));
    let takers = world.relays();
    let ends = flood(&mut world, &takers, 20, publish);
    assert!(ends.ends_with(&[Err(Refusal::OverAllowance); 500]), "{:?}", runs(&ends));
    let used = fullest(&mut world);
    assert!((DISK / 10..DISK / 4).contains(&used), "{used}");
    assert_others_go_on(&mut world, &takers);
}

#[test]
fn a_taker_hears_of_its_allowance_though_a_keeper_is_dead() {
    let mut world = network(7, None, &[60]);
    let taker = world.relays()[0];
    world.kill(Node(0));
    world.run_for(20 * SECOND);
    let ends = flood(&mut world, &[taker], 40, publish);
    let refusals: Vec<_> = ends.iter().filter_map(|end| end.err()).collect();
    assert!(
        refusals.len() > 1000 && refusals.iter().all(|it| it.is_for_allowance()),
        "{:?}",
        runs(&ends)
    );
}

#[test]
fn a_small_operators_busy_channel_takes_four_times_its_allowance_at_one_store() {
    let settings = Settings { retention: 1800 * SECOND, encode: false, ..lossy(1, 48, 1) };
    let mut world = network_with(settings, &[60]);
    let (member, allowed) = (world.relays()[0], DISK / 48);
    let sent: Vec<_> = (0..4 * allowed / 2_000)
        .map(|count| {
            world.run_for(SECOND / 2);
            let published = world.publish(member, &topic(0), &PAYLOAD[..2_000]);
            published.unwrap_or_else(|why| panic!("{why:?} after {count}")).0
        })
        .collect();
    assert_eq!(ids(&world.history(Node(0), &topic(0)).unwrap()), sent);
    assert!(fullest(&mut world) < DISK / 20);
}

#[test]
fn a_reader_is_throttled_before_it_is_cut_off_however_slowly_it_reads() {
    for (stores, pause) in [(3, 1), (5, 1), (5, 10)] {
        let mut world = network(stores, None, &[60]);
        let reader = world.relays()[0];
        world.publish(Node(0), &topic(0), PAYLOAD).unwrap();
        let mut next_refusal = || {
            (0..10_000).find_map(|number| {
                world.run_for(pause * SECOND);
                // Each is new to the reader.
                world.publish(Node(number % 3), &topic(0), &[7; 2_000]).unwrap();
                world.page(reader, &topic(0), Start::Latest, 500).err()
            })
        };
        assert_eq!(next_refusal(), Some(Refusal::NearAllowance), "{stores}, {pause}");
        assert!((0..50).any(|_| next_refusal() == Some(Refusal::OverAllowance)));
    }
}

/// Its first heavy user gets half of what it expects.
#[test]
fn a_guest_learns_what_its_hosts_other_guests_have_left_also_after_a_restart() {
    for (stores, cells) in [(3, None), (5, None), (12, Some(4))] {
        let mut world = network(stores, cells, &[FIRST_GUEST, FIRST_GUEST + 1, 50]);
        let [first, second, member] = world.relays()[..] else { panic!() };
        let expected = |world: &mut World, node| world.status(node).allowance.unwrap().store_bytes;
        let before = expected(&mut world, member);
        let small =
            |world: &mut World, node, number| _ = world.send(node, &topic(number), &[7; 500]);
        let ends = flood(&mut world, &[first], 40, small);
        assert_eq!(ends.last(), Some(&Err(Refusal::OverAllowance)));
        let told = expected(&mut world, second);
        world.kill(second);
        world.start(second);
        world.run_for(10 * SECOND);
        let ends = flood(&mut world, &[second], 20, small);
        // All but the first name a predecessor, in 41 bytes.
        let taken = 641 * ends.iter().filter(|end| end.is_ok()).count() as u64;
        for expected in [told, expected(&mut world, second)] {
            assert!(
                (taken / 3..taken * 3 / 2).contains(&expected),
                "{stores}: {expected}, {taken}"
            );
        }
        assert_eq!(expected(&mut world, member), before);
    }
}

/// Hands each message to one keeper, by its topic, and leaves the other copies to repair.
struct Sparing {
    stores: Vec<NodeId>,
    peers: Map<LinkId, NodeId>,
}

impl Filter for Sparing {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::LinkUp { link, peer, .. } = input {
            self.peers.insert(link, peer);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Request(request) } = &output {
            let chosen = self.stores[usize::from(request.work.topic().0[15]) % self.stores.len()];
            if self.peers[link] != chosen || request.path.paid() > 0 {
                return;
            }
        }
        pass.outward(output);
    }
}

#[test]
fn a_taker_that_leaves_its_copies_to_repair_gets_under_five_percent_of_any_disk() {
    let mut world = network(3, None, &[60]);
    let (taker, stores) = (world.relays()[0], world.stores());
    let stores: Vec<_> = stores.into_iter().map(|store| world.id(store)).collect();
    let build = move |setup, now| {
        let sparing = Sparing { stores: stores.clone(), peers: Map::default() };
        filter(Box::new(Core::new(setup, now)), sparing)
    };
    world.kill(taker);
    world.set_build(taker, Arc::new(build));
    world.start(taker);
    for number in 0..400 {
        world.run_for(SECOND);
        publish(&mut world, taker, number);
    }
    world.run_for(1800 * SECOND);
    let used = fullest(&mut world);
    assert!(used < DISK / 20, "repair has copied more than its allowance: {used}");
}

/// The small home refuses its messages, and then copies them from the spares that took them.
#[test]
fn a_taker_gets_under_five_percent_of_a_small_disk_among_large_ones() {
    let mut world = unstarted(lossy(1, 8, 1), &[60]);
    (1..8).for_each(|large| world.log_mut(Node(large)).max_bytes = 10 * DISK);
    let mut world = started(world);
    let taker = world.relays()[0];
    let ends = flood(&mut world, &[taker], 100, publish);
    assert!(ends.ends_with(&[Err(Refusal::OverAllowance); 500]), "{:?}", runs(&ends));
    world.run_for(1800 * SECOND);
    let used = world.status(Node(0)).store.unwrap().log.bytes;
    assert!(used < DISK / 20, "repair has copied more than its allowance: {used}");
}

/// Repair refuses nothing, and only three keepers are left.
#[test]
#[should_panic(expected = "repair has copied more than its allowance")]
fn a_taker_gets_under_five_percent_of_a_small_disk_that_stands_in_for_a_large_one() {
    let mut world = unstarted(lossy(1, 5, 1), &[60]);
    (1..5).for_each(|large| world.log_mut(Node(large)).max_bytes = 10 * DISK);
    let mut world = started(world);
    let taker = world.relays()[0];
    flood(&mut world, &[taker], 20, publish);
    [1, 2].into_iter().for_each(|large| world.kill(Node(large)));
    world.run_for(120 * SECOND);
    let used = world.status(Node(0)).store.unwrap().log.bytes;
    assert!(used < DISK / 20, "repair has copied more than its allowance: {used}");
}

#[test]
fn a_taker_whose_store_has_failed_its_audits_gets_under_five_percent_of_any_disk() {
    let (mut world, cheat) = (unstarted(lossy(1, 5, 1), &[0]), Node(0));
    world.set_build(
        cheat,
        Arc::new(|setup, now| checker::adversary::discarder(Core::new(setup, now))),
    );
    let mut world = started(world);
    let (taker, honest) = (world.relays()[0], world.stores()[1..].to_vec());
    offer(&mut world, &honest, 2, 180 * SECOND);
    let (id, reports) = (world.id(cheat), world.ledgers(&honest));
    assert!(reports.iter().flatten().any(|it| it.id == id && !it.trusted));
    let before = fullest(&mut world);
    flood(&mut world, &[taker], 15, publish);
    let used = fullest(&mut world) - before;
    assert!(used < DISK / 20, "a store that keeps nothing has earned a share: {used}");
}

#[test]
fn each_refusal_for_an_allowance_is_counted_by_cause_and_explained_by_the_account() {
    let mut world = network(3, None, &[10]);
    let taker = world.relays()[0];
    let refused = flood(&mut world, &[taker], 20, publish).iter().filter(|it| it.is_err()).count();
    let own = serde_json::json!(world.status(taker).counters);
    let of = |cause| own[format!("publishes_refused_as_{cause}")].as_u64().unwrap_or(0);
    assert!(of("over_allowance") > 0 && own["publishes_refused"] == refused, "{own}");
    assert_eq!(of("near_allowance") + of("over_allowance"), refused as u64);

    let (account, counters) =
        (crate::account(&mut world, Node(0), taker), world.status(Node(0)).counters);
    let sent =
        [Refusal::NearAllowance, Refusal::OverAllowance].map(|it| counters.refusals.sent.of(it));
    assert_eq!(sent, [account.throttled_total, account.refused_total]);
    let cause = account.last_refusal.unwrap();
    assert!(cause.contains("its operator has used") && cause.contains("bytes of disk"), "{cause}");
}

/// Among so many stores, an operator with none may read 1 MB from each, and receive 12 MB live.
#[test]
fn a_relay_that_catches_up_after_a_cut_is_not_throttled_for_what_it_could_have_had_live() {
    let mut settings = lossy(1, 300, 1);
    settings.ledger.monthly_traffic = Size(6_000_000_000);
    let mut world = World::running(settings);
    let (relay, author, stores) = (world.relays()[0], Node(0), world.stores());
    world.command(relay, Command::Subscribe { topic: topic(0), after: None });
    world.run_for(5 * SECOND);
    let cut = world.partition(&[relay], sim::Blocks::Both);
    for _ in 0..600 {
        world.send(author, &topic(0), PAYLOAD);
        world.run_for(SECOND / 40);
    }
    world.heal(cut);
    world.run_for(30 * SECOND);
    let refusals = |it: &mesh::Status| {
        [Refusal::NearAllowance, Refusal::OverAllowance]
            .map(|cause| it.counters.refusals.sent.of(cause))
    };
    assert_eq!(world.statuses(&stores).iter().flat_map(refusals).sum::<u64>(), 0, "refusals");
    let events = world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Event(_)));
    assert_eq!(events.count(), 600);
}
