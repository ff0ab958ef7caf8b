//! Promise 2 when both ends of a link lose their disks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use base::{NodeId, Now};
use checker::adversary::{Filter, Pass, filter};
use ledger::{CheckpointReport, Sealed};
use membership::Abilities;
use mesh::meeting::{Custody, Note};
use mesh::{Core, Frame, Input, Output};
use sim::{Build, Disk, Node, Settings, World, honest};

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

/// Two stores sign what one owes, and lose their disks. While no other returns a copy, they sign more the other way.
/// `build` is that of the second from then on. Returns the two, and both checkpoints.
fn fork(seed: u64, build: Option<Build>) -> (World, [Node; 2], [CheckpointReport; 2]) {
    let mut world = World::running(Settings { relays: 0, ..settings(seed, 5) });
    let (ends, others) = ([Node(0), Node(1)], [Node(2), Node(3), Node(4)]);
    let sign = |world: &mut World, payer, rate| {
        offer(world, &[payer], rate, 3 * SECOND);
        world.run_for(70 * SECOND);
        checkpoint(world, ends).unwrap()
    };
    let first = sign(&mut world, ends[0], 20);
    for node in others {
        rebuild(
            &mut world,
            node,
            Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Careless)),
        );
    }
    empty(&mut world, &ends);
    build.into_iter().for_each(|it| world.set_build(ends[1], it));
    ends.into_iter().for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    let second = sign(&mut world, ends[1], 100);
    let (debtor, sum) = (world.id(ends[0]), |it: &CheckpointReport| it.owed.values().sum::<u64>());
    assert!(second.owed[&debtor] < first.owed[&debtor] && sum(&second) > 2 * sum(&first));
    others.into_iter().for_each(|node| rebuild(&mut world, node, honest()));
    (world, ends, [first, second])
}

fn rebuild(world: &mut World, node: Node, build: Build) {
    world.stop(node);
    world.set_build(node, build);
    world.start(node);
}

#[test]
fn a_checkpoint_that_comes_back_is_joined_with_a_greater_fork_whenever_an_end_loses_power() {
    for seed in 0..12 {
        let (mut world, ends, signed) = fork(seed, None);
        world.run_for(SECOND * seed as u32 / 8);
        world.power_cut(ends[seed as usize % 2]);
        world.start(ends[seed as usize % 2]);
        signed.iter().for_each(|it| assert_kept(&mut world, ends, it));
        let blamed =
            world.peers(ends[0]).into_iter().chain(world.peers(ends[1])).find(|it| !it.trusted);
        assert!(blamed.is_none(), "{blamed:?}");
    }
}

/// Like release 0.5.0, it neither shows nor heeds a fork, and gets no copy back that has a lower version.
struct Unaware;

impl Filter for Unaware {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        match &mut input {
            Input::Frame { frame: Frame::Hello(hello), .. } => hello.forks.clear(),
            Input::Frame { frame, .. } if is_custody(frame) => return,
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Hello(hello), .. } = &mut output {
            hello.software.abilities.0 &= !Abilities::FORKS.0;
        }
        pass.outward(output);
    }
}

#[test]
fn a_fork_waits_on_disk_until_the_other_end_has_upgraded() {
    for seed in 0..4 {
        let unaware = Arc::new(|setup, now| filter(Box::new(Core::new(setup, now)), Unaware));
        let (mut world, ends, [first, second]) = fork(seed, Some(unaware));
        world.run_for(10 * SECOND);
        offer(&mut world, &ends[1..], 20, 3 * SECOND);
        world.run_for(70 * SECOND);
        assert_kept(&mut world, ends, &second);
        assert_ne!(checkpoint(&mut world, ends), Some(second));
        // The custodians' copies have been replaced by now.
        ends.into_iter().for_each(|node| rebuild(&mut world, node, honest()));
        assert_kept(&mut world, ends, &first);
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

fn outlasts_both_ends_with_a_stranger(seed: u64, build: Build) {
    let mut world = World::running(settings(seed, 5));
    let stranger = world.add(sim::Role::Stranger);
    world.set_build(stranger, build);
    world.start(stranger);
    world.run_for(10 * SECOND);
    offer(&mut world, &[stranger], 5, 5 * SECOND);
    world.run_for(120 * SECOND);
    let mut links = world.stores().into_iter().map(|it| [stranger, it]);
    let (ends, signed) = links.find_map(|it| Some((it, checkpoint(&mut world, it)?))).unwrap();
    empty(&mut world, &ends);
    ends.into_iter().for_each(|node| world.start(node));
    assert_kept(&mut world, ends, &signed);
}

#[test]
fn a_checkpoint_outlasts_both_its_ends_though_one_is_a_stranger() {
    (0..6).for_each(|seed| outlasts_both_ends_with_a_stranger(seed, honest()));
}

#[test]
#[should_panic(expected = "has rolled back")]
fn a_checkpoint_outlasts_both_its_ends_though_one_is_a_stranger_that_serves_nothing() {
    outlasts_both_ends_with_a_stranger(
        0,
        sim::adversary(checker::workload::AdversaryKind::Freeloader),
    );
}

#[test]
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
