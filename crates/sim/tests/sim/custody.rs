//! Promise 2 when both ends of a link lose their disks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use base::{NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use ledger::{CheckpointReport, Sealed};
use mesh::meeting::{Custody, Note};
use mesh::{Core, Frame, Input, Output};
use sim::{Disk, Node, Settings, World};

use crate::{SECOND, lossy, offer};

fn settings(seed: u64, stores: usize) -> Settings {
    let mut settings = Settings { cells: (stores > 12).then_some(4), ..lossy(seed, stores, 1) };
    settings.ledger.checkpoint_interval = SECOND;
    settings
}

fn checkpoint(world: &mut World, [node, peer]: [Node; 2]) -> Option<CheckpointReport> {
    let id = world.id(peer);
    world.peers(node).into_iter().find(|it| it.id == id)?.checkpoint
}

/// Ends soon after the relay and its greatest creditor have signed. Returns those two, and what they signed.
fn sign(world: &mut World) -> ([Node; 2], CheckpointReport) {
    let relay = world.relays()[0];
    offer(world, &[relay], 40, 5 * SECOND);
    let peers = world.peers(relay).into_iter().filter(|it| it.checkpoint.is_some());
    let creditor =
        peers.max_by_key(|it| it.checkpoint.as_ref().map(|it| it.owed[&world.id(relay)]));
    let ends = [relay, world.node(creditor.unwrap().id).unwrap()];
    let last = checkpoint(world, ends);
    while checkpoint(world, ends) == last {
        offer(world, &[relay], 50, SECOND / 50);
    }
    let signed = checkpoint(world, ends).unwrap();
    // A busy node may hold a copy back for a second, and a packet may be lost.
    world.run_for(2 * SECOND);
    (ends, signed)
}

fn custodians(world: &World, node: Node) -> Vec<Node> {
    let directory = &world.setup(Node(0)).directory;
    let keepers = &directory.group(directory.position_of(&world.id(node))).keepers;
    keepers.iter().filter_map(|&id| world.node(id)).filter(|&it| it != node).collect()
}

fn empty(world: &mut World, nodes: &[Node]) {
    for &node in nodes {
        world.kill(node);
        world.swap_disk(node, Disk::default());
    }
}

#[track_caller]
fn assert_kept(world: &mut World, [one, other]: [Node; 2], signed: &CheckpointReport) {
    world.run_for(10 * SECOND);
    for ends in [[one, other], [other, one]] {
        let shown = checkpoint(world, ends).expect("it has rolled back to none");
        let covers = |id| {
            let (now, then) = (shown.owed_by_kind[id], signed.owed_by_kind[id]);
            (now.relay >= then.relay && now.send >= then.send && now.store >= then.store)
                && shown.forgiven[id] >= signed.forgiven[id]
        };
        assert!(signed.owed.keys().all(covers), "{shown:?} has rolled back from {signed:?}");
    }
    assert_eq!(world.disagreements(&[one, other]), []);
}

#[test]
fn a_new_checkpoint_outlasts_both_its_ends_and_any_third_disk() {
    for (stores, third) in (0..5).map(|it| (5, it)).chain((0..6).map(|it| (24, it))) {
        let mut world = World::running(settings(third as u64, stores));
        let (ends, signed) = sign(&mut world);
        let mut lost = Vec::from(ends);
        let theirs = custodians(&world, ends[third % 2]);
        let third = if stores == 5 { Node(third as _) } else { theirs[third / 2] };
        lost.extend(Some(third).filter(|it| !ends.contains(it)));
        empty(&mut world, &lost);
        lost.into_iter().for_each(|node| world.start(node));
        assert_kept(&mut world, ends, &signed);
    }
}

#[test]
fn a_checkpoint_outlasts_old_disks_at_both_ends_and_a_power_cut_everywhere() {
    for seed in 0..4 {
        let mut world = World::running(settings(seed, 7));
        let nodes = Vec::from_iter(world.nodes());
        sign(&mut world);
        let backups = Vec::from_iter(nodes.iter().map(|&it| (it, world.disk(it).snapshot())));
        let (ends, signed) = sign(&mut world);
        nodes.iter().for_each(|&node| world.power_cut(node));
        for (node, backup) in backups.into_iter().filter(|it| ends.contains(&it.0)) {
            world.swap_disk(node, backup);
        }
        nodes.iter().for_each(|&node| world.start(node));
        assert_kept(&mut world, ends, &signed);
    }
}

/// They have begun again from nothing by the time that the copy comes, and then their disks hang for a while.
#[test]
fn a_checkpoint_comes_back_to_ends_that_have_met_and_signed_without_it() {
    for seed in 0..6 {
        let mut world = World::running(settings(seed, 24));
        let (ends, signed) = sign(&mut world);
        let mut away = ends.map(|it| custodians(&world, it)).concat();
        away.retain(|it| !ends.contains(it));
        empty(&mut world, &ends);
        let cut = world.sever(&ends, &away);
        ends.into_iter().for_each(|node| world.start(node));
        world.run_for(10 * SECOND);
        offer(&mut world, &ends, 2, 5 * SECOND);
        world.run_for(10 * SECOND);
        assert_ne!(checkpoint(&mut world, ends).as_ref(), Some(&signed));
        ends.into_iter().for_each(|node| world.hang_disk(node, seed % 2 == 1));
        world.heal(cut);
        world.run_for(9 * SECOND);
        ends.into_iter().for_each(|node| world.hang_disk(node, false));
        assert_kept(&mut world, ends, &signed);
    }
}

#[test]
fn custodians_that_lost_their_copies_are_given_them_again() {
    let mut world = World::running(settings(1, 7));
    let (ends, signed) = sign(&mut world);
    for store in world.stores().into_iter().filter(|it| !ends.contains(it)) {
        empty(&mut world, &[store]);
        world.start(store);
        world.run_for(15 * SECOND);
    }
    empty(&mut world, &ends);
    ends.into_iter().for_each(|node| world.start(node));
    assert_kept(&mut world, ends, &signed);
}

/// Keeps no copies, and leaves none.
struct Careless;

fn is_custody(frame: &Frame) -> bool {
    matches!(frame, Frame::Overlay(note) if matches!(**note, Note::Custody(_)))
}

impl Filter for Careless {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if !matches!(&input, Input::Frame { frame, .. } if is_custody(frame)) {
            pass.inward(input);
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if !matches!(&output, Output::Send { frame, .. } if is_custody(frame)) {
            pass.outward(output);
        }
    }
}

#[test]
fn one_end_and_two_of_its_custodians_are_enough() {
    for seed in 0..4 {
        let mut world = World::new(settings(seed, 7));
        let careful = custodians(&world, world.relays()[0]).split_off(3);
        for store in world.stores().into_iter().filter(|it| !careful.contains(it)) {
            let build = |setup, now| filter(Box::new(Core::new(setup, now)), Careless);
            world.set_build(store, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.run_for(10 * SECOND);
        let (ends, signed) = sign(&mut world);
        empty(&mut world, &ends);
        ends.into_iter().for_each(|node| world.start(node));
        assert_kept(&mut world, ends, &signed);
    }
}

/// The list of partners that each of them has is from before the relay came.
#[test]
fn an_idle_partner_is_met_though_a_whole_group_has_gone_back_to_old_disks() {
    let mut world = World::running(Settings { relays: 0, ..settings(2, 12) });
    let store = Node(0);
    let group = [vec![store], custodians(&world, store)].concat();
    let backups = Vec::from_iter(group.iter().map(|&it| (it, world.disk(it).snapshot())));
    let relay = world.add(sim::Role::Relay);
    world.start(relay);
    world.run_for(5 * SECOND);
    offer(&mut world, &[relay], 20, 5 * SECOND);
    world.run_for(1200 * SECOND);
    assert!(checkpoint(&mut world, [relay, store]).is_some());
    for (node, backup) in backups {
        world.kill(node);
        world.swap_disk(node, backup);
    }
    group.into_iter().for_each(|node| world.start(node));
    assert_eq!(world.disagreements(&Vec::from_iter(world.nodes())), []);
}

/// Both have shown it, and its copies are on their way.
#[test]
#[should_panic(expected = "has rolled back")]
fn a_checkpoint_outlasts_both_its_ends_though_no_copy_has_arrived() {
    let mut world = World::running(settings(0, 7));
    let (ends, last) = sign(&mut world);
    let others = Vec::from_iter(world.nodes().filter(|it| !ends.contains(it)));
    let last = checkpoint(&mut world, ends).unwrap_or(last);
    offer(&mut world, &[ends[0]], 50, SECOND / 5);
    let cut = world.sever(&ends, &others);
    for _ in 0..1000 {
        if checkpoint(&mut world, ends).as_ref() == Some(&last) {
            world.run_for(SECOND / 100);
        }
    }
    let signed = checkpoint(&mut world, ends).unwrap();
    assert_ne!(signed, last);
    empty(&mut world, &ends);
    world.heal(cut);
    ends.into_iter().for_each(|node| world.start(node));
    assert_kept(&mut world, ends, &signed);
}

#[test]
#[should_panic(expected = "has rolled back")]
fn a_checkpoint_outlasts_both_its_ends_though_one_is_a_stranger() {
    let mut world = World::running(settings(0, 5));
    let stranger = world.add(sim::Role::Stranger);
    world.start(stranger);
    world.run_for(10 * SECOND);
    offer(&mut world, &[stranger], 5, 5 * SECOND);
    world.run_for(120 * SECOND);
    let mut links = world.stores().into_iter().map(|it| [stranger, it]);
    let (ends, signed) = links.find_map(|it| Some((it, checkpoint(&mut world, it)?))).unwrap();
    empty(&mut world, &ends);
    ends.into_iter().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    let shown = checkpoint(&mut world, ends).map_or(0, |it| it.owed.values().sum());
    assert!(shown >= signed.owed.values().sum(), "it has rolled back");
}

#[test]
#[should_panic(expected = "they disagree")]
fn an_idle_partner_is_met_though_a_relay_has_lost_its_disk_with_all_its_custodians() {
    let mut world = World::running(settings(0, 24));
    let relay = world.relays()[0];
    offer(&mut world, &[relay], 40, 5 * SECOND);
    world.run_for(1200 * SECOND);
    let lost = [vec![relay], custodians(&world, relay)].concat();
    let mut left = Vec::from_iter(world.nodes().filter(|it| !lost.contains(it)));
    left.push(relay);
    empty(&mut world, &lost);
    lost.into_iter().for_each(|node| world.start(node));
    assert_eq!(world.disagreements(&left), [], "they disagree");
}

/// Adds made-up copies to those that its node is asked to keep. Counts them, and the node's saves.
struct Flooded(Arc<[AtomicU64; 2]>);

impl Filter for Flooded {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Overlay(note), .. } = &mut input
            && let Note::Custody(Custody::Keep(copies)) = &mut **note
        {
            copies.extend((0..10_000).map(|_| {
                let mut peer = NodeId([0; 32]);
                peer.0[..8].copy_from_slice(&self.0[0].fetch_add(1, Relaxed).to_le_bytes());
                Sealed { peer, version: 1, bytes: vec![0; 20] }
            }));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        self.0[1].fetch_add(matches!(output, Output::Save { .. }).into(), Relaxed);
        pass.outward(output);
    }
}

#[test]
fn a_flood_of_copies_does_not_pile_up_before_a_slow_disk() {
    let (mut world, counts) = (World::new(settings(0, 7)), Arc::<[AtomicU64; 2]>::default());
    let (relay, shared) = (world.relays()[0], Arc::clone(&counts));
    let custodian = custodians(&world, relay)[0];
    let build = move |setup, now| filter(Box::new(Core::new(setup, now)), Flooded(shared.clone()));
    world.set_build(custodian, Arc::new(build));
    world.nodes().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    let read = || counts.each_ref().map(|it| it.load(Relaxed));
    let before = read();
    world.hang_disk(custodian, true);
    offer(&mut world, &[relay], 40, 20 * SECOND);
    let [copies, saves] = [0, 1].map(|it| read()[it] - before[it]);
    assert!(copies > 150_000, "only {copies} came");
    assert!(saves < 1 << 17, "{saves} saves wait after {copies} copies");
    world.hang_disk(custodian, false);
    world.run_for(2 * SECOND);
    assert!(read()[1] - before[1] > saves + 7000, "the latest are not saved");
}
