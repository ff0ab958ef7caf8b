//! Faults that other accounting systems have shipped, and the bounds on what a gift can buy.

use std::collections::BTreeMap;
use std::sync::Arc;

use base::{NodeId, Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use checker::workload::AdversaryKind;
use ledger::{Config, Note, PeerReport, Standing};
use mesh::frame::{Place, Welcome};
use mesh::{Core, Frame, Input, Output};
use sim::{Node, Role, Settings, World};

use crate::{SECOND, account, lossy, offer, outcomes, topic};

/// Three stores that forgive `gift` units a second, and a relay that takes from them all.
fn one_way(gift: u64) -> (World, Node, Node) {
    let ledger = Config { gift, ..Config::default() };
    let world = World::running(Settings { ledger, ..lossy(1, 3, 1) });
    let (store, taker) = (world.stores()[0], world.relays()[0]);
    (world, store, taker)
}

fn grid() -> Settings {
    Settings { cells: Some(4), ..lossy(1, 16, 8) }
}

fn refusals(report: &PeerReport) -> u64 {
    report.throttled_total + report.refused_total
}

#[test]
fn checkpoints_keep_advancing_under_a_flat_out_load() {
    let (mut world, store, taker) = one_way(Config::default().gift);
    let (id, mut signed) = (world.id(taker), 0);
    for _ in 0..4 {
        offer(&mut world, &[taker; 50], 100, 3 * SECOND);
        let report = account(&mut world, store, taker);
        let latest = report.checkpoint.as_ref().unwrap().owed[&id];
        assert!(latest > signed && refusals(&report) == 0, "{report:?}");
        signed = latest;
    }
}

#[test]
fn a_refusal_leaves_both_ledgers_equal_and_costs_nothing() {
    let (mut world, store, _) = one_way(Config::default().gift);
    let cheat = world.add(Role::Relay);
    world.set_build(cheat, sim::adversary(AdversaryKind::Freeloader));
    world.start(cheat);
    let mut round = || {
        offer(&mut world, &[cheat], 100, 40 * SECOND);
        world.run_for(70 * SECOND);
        let (ours, theirs) = (account(&mut world, store, cheat), account(&mut world, cheat, store));
        assert_eq!((ours.balance, &ours.checkpoint), (-theirs.balance, &theirs.checkpoint));
        assert_eq!((ours.unsigned, ours.live.reserved), (0, 0));
        assert_eq!(ours.balance, theirs.live.owed.total() as i64);
        ours
    };
    let (first, second) = (round(), round());
    assert!(second.refused_total >= first.refused_total + 4_000, "{second:?}");
    assert_eq!(first.live.exposure, second.live.exposure);
}

#[test]
fn a_neighbour_whose_limit_is_below_one_message_is_routed_around() {
    let mut world = World::new(grid());
    let (misers, senders): (Vec<_>, Vec<_>) = world.nodes().partition(|node| node.0 % 16 == 0);
    for &miser in &misers {
        let ledger = &mut world.setup_mut(miser).ledger;
        (ledger.opening_limit, ledger.base_limit) = (32, 32);
    }
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    for number in 0..2_000 {
        world.send(senders[number % senders.len()], &topic(number), &[0; 8 << 10]);
        world.run_for(SECOND / 100);
    }
    world.run_for(10 * SECOND);
    let acknowledged = |heard: &sim::Heard| matches!(heard.reply, mesh::Reply::Published(Ok(_)));
    assert_eq!(world.replies().into_iter().filter(acknowledged).count(), 2_000);
    let refused: u64 = world.ledgers(&misers).iter().flatten().map(refusals).sum();
    println!("they were asked {refused} times");
    // The store among them is a home for about a fifth of the messages.
    assert!((1..1_000).contains(&refused), "{refused}");
}

#[test]
fn a_relay_whose_upstream_crashes_five_times_loses_at_most_the_window() {
    let mut world = World::running(grid());
    let upstream = world.relays()[0];
    for _ in 0..5 {
        offer(&mut world, &[upstream; 10], 100, 37 * SECOND / 10);
        world.power_cut(upstream);
        world.start(upstream);
        world.settle(60 * SECOND).unwrap();
    }
    world.run_for(70 * SECOND);
    let mut worst = 0;
    for neighbour in world.neighbours(upstream) {
        let report = account(&mut world, neighbour, upstream);
        assert!(report.trusted && refusals(&report) == 0, "{report:?}");
        worst = worst.max(report.unsigned);
    }
    println!("the worst loss was {worst} units");
    assert!((1..=Config::default().opening_limit).contains(&worst), "{worst}");
}

#[test]
fn a_paused_node_or_a_wrong_clock_is_not_blocked() {
    for (debtor, ahead_ms) in
        [(true, 300_000), (true, -300_000), (false, 300_000), (false, -300_000)]
    {
        let (mut world, store, taker) = one_way(Config::default().gift);
        let node = if debtor { taker } else { store };
        offer(&mut world, &[taker; 10], 100, 3 * SECOND);
        world.pause(node);
        world.run_for(60 * SECOND);
        world.set_clock(node, ahead_ms);
        world.resume(node);
        world.run_for(10 * SECOND);
        world.replies();
        offer(&mut world, &[taker; 10], 100, 3 * SECOND);
        world.run_for(10 * SECOND);
        assert_eq!(outcomes(&mut world, taker), [Ok(()); 3_000]);
        let report = account(&mut world, store, taker);
        assert!(report.trusted && refusals(&report) == 0, "{report:?}");
    }
}

#[test]
fn a_pause_or_a_wrong_clock_earns_no_extra_allowance() {
    const GIFT: u64 = 100;
    for debtor in [true, false] {
        let (mut world, store, taker) = one_way(GIFT);
        let node = if debtor { taker } else { store };
        offer(&mut world, &[taker; 10], 100, 5 * SECOND);
        let before = account(&mut world, store, taker).live.forgiven;
        world.pause(node);
        world.run_for(60 * SECOND);
        world.set_clock(node, 300_000);
        world.resume(node);
        offer(&mut world, &[taker; 10], 100, 10 * SECOND);
        let forgiven = account(&mut world, store, taker).live.forgiven - before;
        // Beside the 10 s: 2 s of savings, and the 7 s that a silent link may last.
        assert!((1..=19 * GIFT).contains(&forgiven), "{forgiven}");
    }
}

#[test]
fn without_a_gift_an_honest_taker_is_throttled_and_then_cut_off() {
    let (mut world, store, taker) = one_way(0);
    offer(&mut world, &[taker; 10], 100, 30 * SECOND);
    world.run_for(10 * SECOND);
    let ends = outcomes(&mut world, taker);
    assert_eq!(ends.iter().find(|end| end.is_err()), Some(&Err(Refusal::Throttled)));
    assert_eq!((ends.len(), ends.last()), (30_000, Some(&Err(Refusal::OverQuota))));
    let report = account(&mut world, store, taker);
    assert_eq!((report.standing, report.live.forgiven), (Standing::CutOff, 0));
}

/// Keeps a link to one peer only.
struct Only(NodeId);

impl Filter for Only {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, peer, .. } if peer != self.0 => {
                pass.outward(Output::Close { link })
            }
            other => pass.inward(other),
        }
    }
}

/// One peer publishes through the victim, flat out, so that the victim comes to owe the keepers
/// behind it. Here every one of those is its accomplice.
#[test]
fn collusion_turns_no_more_than_the_gift_into_credit() {
    const GIFT: u64 = 2_000;
    let mut world = World::new(lossy(1, 5, 1));
    let (victim, taker) = (Node(0), world.relays()[0]);
    let only = world.id(victim);
    world.setup_mut(victim).ledger.gift = GIFT;
    world.set_build(
        taker,
        Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), Only(only))),
    );
    world.nodes().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    let mut credit_after = |seconds| {
        offer(&mut world, &[taker; 10], 100, seconds * SECOND);
        let reports = world.peers(victim);
        reports.iter().map(|report| report.live.owed.store).sum::<u64>()
    };
    let (opening, later) = (credit_after(30), credit_after(60));
    let rate = (later - opening) / 60;
    println!("a gift of {GIFT} units/s became {rate} units/s of credit");
    assert!((GIFT / 4..=GIFT).contains(&rate), "{rate}");
}

/// Parts from a neighbour for want of room, in place of its first countersignature.
struct Parts(bool);

impl Filter for Parts {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        match &output {
            &Output::Send { link, frame: Frame::Ledger(ref note) }
                if matches!(**note, Note::Accept { .. }) && std::mem::take(&mut self.0) =>
            {
                let (cell, contacts) = Default::default();
                let place = Place { revision: u32::MAX, cell, welcome: Welcome::NoRoom, contacts };
                pass.inward(Input::Frame { link, frame: Frame::Place(Box::new(place)) });
            }
            _ => pass.outward(output),
        }
    }
}

#[test]
fn neighbours_that_part_in_the_middle_of_signing_meet_again_to_agree() {
    let ledger = Config { checkpoint_interval: SECOND, ..Config::default() };
    let mut world = World::new(Settings { cells: Some(16), ledger, ..lossy(1, 32, 100) });
    let (nodes, relays): (Vec<_>, _) = (world.nodes().collect(), world.relays());
    for &relay in &relays {
        let build = |setup, now| filter(Box::new(Core::new(setup, now)), Parts(true));
        world.set_build(relay, Arc::new(build));
    }
    nodes.iter().for_each(|&node| world.start(node));
    world.settle(60 * SECOND).unwrap();
    offer(&mut world, &relays, 2, 2 * SECOND);
    world.run_for(10 * SECOND);
    let mut shown = BTreeMap::new();
    world.visit_ledgers(&nodes, &world.by_id(&nodes), |node, peer, report| {
        shown.extend(report.checkpoint.as_ref().map(|it| ((node, peer), it.signed_bytes.clone())));
    });
    assert!(shown.len() > 100);
    for (&(node, peer), checkpoint) in &shown {
        assert_eq!(shown.get(&(peer, node)), Some(checkpoint), "{node} and {peer}");
    }
}

#[test]
fn links_that_start_work_together_do_not_sign_together() {
    let ledger = ledger::Config { checkpoint_interval: 60 * SECOND, ..Default::default() };
    let mut world = World::running(Settings { ledger, ..grid() });
    let nodes: Vec<_> = world.nodes().collect();
    offer(&mut world, &nodes, 3, SECOND);
    let signed = [24, 20, 18].map(|seconds| {
        world.run_for(seconds * SECOND);
        world.ledgers(&nodes).iter().flatten().filter(|it| it.checkpoint.is_some()).count()
    });
    let [soon, half_way, all] = signed;
    assert!(((all - soon) / 4..(all - soon) * 3 / 4).contains(&(half_way - soon)), "{signed:?}");
}
