//! What each adversary gets from its neighbours, and what honest users notice of it.

use std::sync::Arc;

use base::Refusal;
use checker::workload::AdversaryKind;
use ledger::{PeerReport, Standing};
use mesh::Core;
use sim::{Node, Role, Settings, World};

use crate::{SECOND, lossy, offer, outcomes, topic};

/// A network with relayed paths, and one adversary that has found its neighbours.
fn with(kind: AdversaryKind) -> (World, Node) {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
    let cheat = world.add(if kind == AdversaryKind::Sybil { Role::Stranger } else { Role::Relay });
    world.set_build(cheat, sim::adversary(kind));
    world.start(cheat);
    world.run_for(5 * SECOND);
    (world, cheat)
}

/// Runs the cheat flat out beside honest users, whose every publish must be acknowledged.
/// Returns how the cheat's own publishes ended.
fn exploit(world: &mut World, cheat: Node, seconds: u32) -> Vec<Result<(), Refusal>> {
    let honest: Vec<Node> = world.nodes().filter(|&node| node != cheat).collect();
    let senders = [vec![cheat; 20], honest].concat();
    offer(world, &senders, 10, seconds * SECOND);
    world.run_for(10 * SECOND);
    let (own, others): (Vec<_>, Vec<_>) =
        world.replies().into_iter().partition(|heard| heard.node == cheat);
    let outcome = |heard: sim::Heard| match heard.reply {
        mesh::Reply::Published(result) => result.map(drop),
        other => panic!("{other:?}"),
    };
    assert_eq!(others.into_iter().map(outcome).filter(Result::is_err).count(), 0);
    assert_eq!(own.len(), 200 * seconds as usize, "a request was dropped silently");
    own.into_iter().map(outcome).collect()
}

/// What the honest nodes say of `cheat`. None of them may have held anything against another.
fn opinions(world: &mut World, cheat: Node) -> Vec<PeerReport> {
    let (id, honest) = (world.id(cheat), world.nodes().filter(|&n| n != cheat).collect::<Vec<_>>());
    let reports = world.ledgers(&honest).into_iter().flatten();
    let (opinions, others): (Vec<_>, Vec<_>) = reports.partition(|report| report.id == id);
    for report in others {
        assert!(report.trusted && report.throttled_total + report.refused_total == 0, "{report:?}");
    }
    opinions
}

fn served(outcomes: &[Result<(), Refusal>]) -> usize {
    outcomes.iter().filter(|outcome| outcome.is_ok()).count()
}

#[test]
fn a_freeloader_is_cut_off_aloud_and_a_restart_clears_nothing() {
    let (mut world, cheat) = with(AdversaryKind::Freeloader);
    let first = exploit(&mut world, cheat, 60);
    assert!(first.contains(&Err(Refusal::Throttled)) && first.contains(&Err(Refusal::OverQuota)));
    assert!(opinions(&mut world, cheat).iter().any(|it| it.standing == Standing::CutOff));

    world.kill(cheat);
    world.start(cheat);
    let after_restart = served(&exploit(&mut world, cheat, 10));
    assert!(after_restart < 100, "{after_restart} of 2000");
}

#[test]
fn a_freeloader_that_begins_to_serve_recovers_unaided() {
    let (mut world, cheat) = with(AdversaryKind::Freeloader);
    exploit(&mut world, cheat, 60);
    world.kill(cheat);
    world.set_build(cheat, sim::honest());
    world.start(cheat);
    offer(&mut world, &[cheat], 10, 60 * SECOND);
    world.run_for(10 * SECOND);
    let reformed = outcomes(&mut world, cheat);
    assert_eq!(served(&reformed[reformed.len() - 100..]), 100);
}

#[test]
fn a_liar_gains_no_credit() {
    let (mut world, cheat) = with(AdversaryKind::Liar);
    exploit(&mut world, cheat, 30);
    let opinions = opinions(&mut world, cheat);
    assert!(opinions.iter().all(|report| report.live.owed.total() == 0), "{opinions:#?}");
    assert!(opinions.iter().any(|report| !report.trusted));
}

#[test]
fn liars_in_a_subscription_tree_hide_no_message() {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 16, 4) });
    let users = world.relays();
    for _ in 0..16 {
        let liar = world.add(Role::Relay);
        world.set_build(liar, sim::adversary(AdversaryKind::Liar));
        world.start(liar);
    }
    world.run_for(5 * SECOND);
    let mut calls = Vec::new();
    for number in 0..50 {
        calls
            .extend(world.stores().iter().map(|&node| world.subscribe(node, &topic(number), None)));
    }
    offer(&mut world, &users, 50, 5 * SECOND);
    world.run_for(10 * SECOND);
    for call in calls {
        assert_eq!(world.events(call.unwrap()).len(), 5 * users.len());
    }
}

#[test]
fn a_non_signer_gets_one_window_however_it_reconnects() {
    let (mut world, cheat) = with(AdversaryKind::NonSigner);
    let dials = world.traffic(cheat).dials;
    let outcomes = exploit(&mut world, cheat, 60);
    assert!(world.traffic(cheat).dials > dials + 10, "it never hung up");
    assert!(served(&outcomes[outcomes.len() - 2000..]) < 100);
    for report in opinions(&mut world, cheat) {
        assert_eq!(report.checkpoint, None);
        assert!(report.unsigned <= ledger::Config::default().opening_limit, "{report:?}");
    }
}

#[test]
fn a_minimal_server_costs_honest_users_nothing() {
    let (mut world, cheat) = with(AdversaryKind::MinimalServer);
    exploit(&mut world, cheat, 30);
    assert!(opinions(&mut world, cheat).iter().any(|report| report.live.owed.total() > 0));
}

#[test]
fn a_sybil_gets_only_the_newcomer_pools() {
    let (mut world, cheat) = with(AdversaryKind::Sybil);
    let outcomes = exploit(&mut world, cheat, 30);
    assert!(served(&outcomes) > 0, "a stranger gets a start");
    assert!(served(&outcomes[outcomes.len() - 2000..]) < 20);
    assert!(opinions(&mut world, cheat).iter().all(|report| !report.member));
}

#[test]
fn a_store_that_discards_is_caught_and_its_copies_are_made_again() {
    let (mut world, cheat) = (World::new(lossy(1, 5, 2)), Node(0));
    world.set_build(
        cheat,
        Arc::new(|setup, now| checker::adversary::discarder(Core::new(setup, now))),
    );
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    let relay = world.relays()[0];
    let early: Vec<_> =
        (0..50).map(|n| world.publish(relay, &topic(n), b"early").unwrap().0).collect();
    let honest: Vec<Node> = world.nodes().filter(|&node| node != cheat).collect();
    offer(&mut world, &honest, 5, 180 * SECOND);

    assert!(opinions(&mut world, cheat).iter().any(|report| !report.trusted));
    assert_eq!(world.disk(cheat).messages(), []);
    let disks: Vec<_> = world.stores().into_iter().map(|s| world.disk(s).messages()).collect();
    for id in early {
        assert!(disks.iter().filter(|held| held.contains(&id)).count() >= 3, "{id:?}");
    }
}

#[test]
fn non_signers_gain_little_by_touring_the_network() {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 12, 24) });
    let honest: Vec<Node> = world.nodes().collect();
    let cheats: Vec<Node> = (0..6).map(|_| world.add(Role::Relay)).collect();
    for &cheat in &cheats {
        world.set_build(cheat, sim::adversary(AdversaryKind::NonSigner));
        world.start(cheat);
    }
    offer(&mut world, &cheats, 100, 60 * SECOND);
    let mut taken = Vec::new();
    world.visit_ledgers(&honest, &world.by_id(&cheats), |_, _, it| taken.push(it.unsigned));
    // Twelve seconds of one cheat's traffic would be about 16,000 units.
    assert!(taken.len() > 60 && taken.iter().all(|&units| units < 10_000), "{taken:?}");
}

#[test]
fn a_freeloader_that_was_held_at_first_ends_up_told_of_its_debt() {
    let mut world = World::running(Settings { encode: false, ..lossy(1, 40, 0) });
    let cheat = world.add(Role::Relay);
    world.set_build(cheat, sim::adversary(AdversaryKind::Freeloader));
    world.start(cheat);
    world.run_for(5 * SECOND);
    offer(&mut world, &[cheat], 200, 40 * SECOND);
    world.run_for(10 * SECOND);
    let outcomes = outcomes(&mut world, cheat);
    let misnamed = outcomes.iter().filter(|end| end.is_err_and(|it| !it.is_for_debt())).count();
    assert!(misnamed <= 500, "{misnamed}");
    assert!(!outcomes[7_000..].contains(&Err(Refusal::Overloaded)));
}

#[test]
fn a_slow_freeloader_cannot_live_on_its_many_links_in_a_large_network() {
    let mut world = World::running(Settings { encode: false, ..lossy(1, 96, 0) });
    let cheat = world.add(Role::Relay);
    world.set_build(cheat, sim::adversary(AdversaryKind::Freeloader));
    world.start(cheat);
    world.run_for(5 * SECOND);
    offer(&mut world, &[cheat], 10, 40 * SECOND);
    world.run_for(10 * SECOND);
    let outcomes = outcomes(&mut world, cheat);
    assert!(world.neighbours(cheat).len() > 25 && outcomes.len() == 400);
    assert!(served(&outcomes[300..]) < 10, "{} in all", served(&outcomes));
}

#[test]
fn honest_nodes_of_a_large_network_store_no_decoys() {
    let mut world = World::running(Settings { cells: Some(4), encode: false, ..lossy(1, 40, 20) });
    let (nodes, senders) = (world.nodes().collect::<Vec<_>>(), world.relays()[..4].to_vec());
    let probes = |world: &mut World| -> u64 {
        world.statuses(&nodes).iter().map(|it| it.counters.probes).sum()
    };
    world.run_for(60 * SECOND);
    let trials_of_entries = probes(&mut world);
    offer(&mut world, &senders, 5, 20 * SECOND);
    world.run_for(20 * SECOND);
    let sent = 4 * 5 * 20;
    let held: base::Set<_> =
        world.stores().iter().flat_map(|&it| world.disk(it).messages()).collect();
    let probes = probes(&mut world) - trials_of_entries;
    assert!(
        held.len() == sent && (1..sent as u64 / 4).contains(&probes),
        "{}, {probes}",
        held.len()
    );
    let reports = world.ledgers(&nodes).into_iter().flatten();
    assert_eq!(reports.map(|it| it.deferred_total).sum::<u64>(), 0);
}
