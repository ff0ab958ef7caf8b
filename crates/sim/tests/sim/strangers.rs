//! A flood of throwaway identities, and an honest stranger who joins in the middle of it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base::{Map, Now};
use checker::adversary::{Filter, Pass, filter};
use checker::workload::AdversaryKind;
use ledger::Standing;
use mesh::frame::Work;
use mesh::{Frame, Input, LinkId, Output, Reply};
use sim::{Build, Disk, Node, Role, Settings, World};

use crate::{SECOND, lossy, offer, outcomes, topic};

const STEP: Duration = Duration::from_millis(100);
const STEPS: usize = 400;
/// Identities that are up at once, if there are enough: more than a node has places for.
const CROWD: usize = 100;

/// Counts the copies that are stored for a node, whether or not they add up to a publish.
struct Meter {
    copies: Arc<AtomicUsize>,
    /// The records in each request.
    asked: Map<(LinkId, u64), usize>,
}

impl Filter for Meter {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { link, frame: Frame::Done { id, .. } } = input {
            self.copies.fetch_add(self.asked.get(&(link, id)).map_or(0, |&count| count), Relaxed);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame: Frame::Request(request) } = &output
            && let Work::Store(bundle) = &request.work
        {
            self.asked.insert((*link, request.id), bundle.len());
        }
        pass.outward(output);
    }
}

/// Publishes acknowledged, and the copies stored for sybils.
#[derive(Debug, Default)]
struct Served {
    copies: usize,
    members: usize,
    sybils: usize,
    stranger: usize,
}

/// For 40 s members publish 1,000 times a second, and `identities` sybils in turn try as often.
/// An honest stranger joins after 10 s, and publishes once a second.
fn flood(identities: usize) -> (World, Node, Served) {
    let mut world = World::running(Settings { cells: Some(4), ..lossy(1, 8, 4) });
    let members: Vec<Node> = world.nodes().collect();
    let stranger = world.add(Role::Stranger);
    let copies = Arc::new(AtomicUsize::new(0));
    let (meter, build) = (copies.clone(), sim::adversary(AdversaryKind::Sybil));
    let metered: Build = Arc::new(move |setup, now| {
        filter(build(setup, now), Meter { copies: meter.clone(), asked: Map::default() })
    });
    let (mut crowd, mut made, mut served) = (VecDeque::new(), 0, Served::default());
    for step in 0..STEPS {
        while made < (identities * (step + 1) / STEPS).max(identities.min(CROWD)) {
            let sybil = world.add(Role::Stranger);
            world.set_build(sybil, metered.clone());
            world.start(sybil);
            crowd.push_back(sybil);
            made += 1;
        }
        crowd.drain(..crowd.len().saturating_sub(CROWD)).for_each(|sybil| world.kill(sybil));
        for number in step * 100..(step + 1) * 100 {
            world.send(members[number % members.len()], &topic(number % 53), b"member");
            world.send(crowd[number % crowd.len()], &topic(number % 53), b"sybil");
        }
        if step == STEPS / 4 {
            world.start(stranger);
        } else if step > STEPS / 4 && step % 10 == 0 {
            world.send(stranger, &topic(step), b"stranger");
        }
        world.run_for(STEP);
    }
    world.run_for(10 * SECOND);
    for heard in world.replies() {
        let count = match heard.node {
            node if node == stranger => &mut served.stranger,
            node if members.contains(&node) => &mut served.members,
            _ => &mut served.sybils,
        };
        *count += usize::from(matches!(heard.reply, Reply::Published(Ok(_))));
    }
    served.copies = copies.load(Relaxed);
    println!("{identities} identities: {served:?}");
    assert_eq!(served.members, 100 * STEPS);
    assert!(served.sybils * 100 <= served.members, "{served:?}");
    (world, stranger, served)
}

#[test]
fn a_flood_gets_what_ten_identities_do_and_an_honest_stranger_earns_standing_in_it() {
    let (_, _, few) = flood(10);
    let (mut world, stranger, many) = flood(2_000);
    assert!(many.sybils * 10 <= few.sybils * 12, "{few:?} {many:?}");
    assert!(few.sybils > 0 && many.copies * 10 <= few.copies * 12, "{few:?} {many:?}");
    assert!(many.stranger >= 25, "{many:?}");

    let (id, members) = (world.id(stranger), (0..12).map(Node).collect::<Vec<_>>());
    let ledgers = world.ledgers(&members);
    assert!(ledgers.iter().all(|reports| reports.len() <= 11 + 32 + 256));
    let mut opinions = ledgers.iter().flatten().filter(|report| report.id == id);
    assert!(opinions.any(|it| matches!(it.standing, Standing::Contributor | Standing::InCredit)));
}

/// Starts `sybils` that serve like any node, each at its own address, and then an honest stranger.
/// While each sybil tries `per_s` publishes, returns whether the stranger's one of `bytes` is served.
fn is_served_beside(sybils: usize, per_s: u32, bytes: usize) -> bool {
    let mut world = World::running(lossy(1, 3, 0));
    let crowd: Vec<_> = (0..sybils).map(|_| world.add(Role::Stranger)).collect();
    crowd.iter().for_each(|&sybil| world.start(sybil));
    offer(&mut world, &crowd, per_s, 60 * SECOND);
    let stranger = world.add(Role::Stranger);
    world.start(stranger);
    offer(&mut world, &crowd, per_s, 20 * SECOND);
    world.send(stranger, &topic(0), &vec![7; bytes]);
    offer(&mut world, &crowd, per_s, 10 * SECOND);
    outcomes(&mut world, stranger) == [Ok(())]
}

#[test]
fn an_honest_stranger_is_served_beside_sybils_that_serve_from_as_many_machines_as_places() {
    assert!(is_served_beside(31, 1, 10));
    assert!(is_served_beside(32, 1, 10), "they hold all places");
}

/// The message is too large for the stranger's own work to cover it.
#[test]
fn an_honest_stranger_gets_a_loan_beside_busy_sybils_that_serve() {
    assert!(is_served_beside(4, 1, 20_000));
    assert!(is_served_beside(4, 100, 20_000), "they use up the pool");
}

#[test]
fn an_honest_stranger_gets_a_loan_beside_one_machine_that_serves_under_ever_new_keys() {
    let mut world = World::running(lossy(1, 3, 0));
    let sybil = world.add(Role::Stranger);
    for key in 0..60 {
        world.swap_disk(sybil, Disk::default());
        world.setup_mut(sybil).identity = Arc::new(membership::mint::identity(1, "sybil", key));
        world.start(sybil);
        world.run_for(SECOND);
        offer(&mut world, &[sybil], 100, SECOND / 2);
        world.stop(sybil);
    }
    let stranger = world.add(Role::Stranger);
    world.start(stranger);
    world.run_for(2 * SECOND);
    assert_eq!(world.publish(stranger, &topic(0), &[7; 20_000]).err(), None);
}
