//! Wrong things under good signatures, which get past the checks that stop a vandal.

use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;

use base::{Identity, Map, NodeId, Set, TopicId};
use fastrand::Rng;
use membership::{Directory, View};
use mesh::frame::{Finding, Item, Report, Upstream};
use mesh::{Frame, Input};

use crate::mangle::mangle;
use crate::twists::{extreme, number, pick};
use crate::*;

/// Lies in one kind of frame and in streams, so that it keeps its links and its listeners.
struct Forger {
    identity: Arc<Identity>,
    rng: Rng,
    views: Map<TopicId, View>,
    kinds: Set<Discriminant<Frame>>,
    favourite: usize,
}

impl Forger {
    fn new(setup: &mesh::Setup) -> Self {
        let (mut rng, (views, kinds)) = (Rng::with_seed(setup.seed), Default::default());
        Self { identity: setup.identity.clone(), favourite: rng.usize(1..20), rng, views, kinds }
    }

    fn change<T: serde::Serialize + serde::de::DeserializeOwned>(&mut self, old: T) -> T {
        let in_tree = self.rng.bool().then(|| mangle(&mut self.rng, &old, &old)).flatten();
        in_tree.unwrap_or_else(|| twists::value(&mut self.rng, old))
    }

    fn sign(&mut self, item: &mut Item) {
        let (topic, rng) = (item.topic(), &mut self.rng);
        let reports = match item {
            Item::Batch(batch) => &mut batch.reports,
            Item::Started(start) => {
                for Report { keeper, arrivals, .. } in &start.reports {
                    let passed = arrivals.iter().map(|it| (it.1, rng.bool().then_some(*keeper)));
                    start.passed.extend(passed);
                }
                &mut start.reports
            }
        };
        for it in reports.iter_mut().filter(|it| it.keeper == self.identity.id().into()) {
            let about =
                (topic, self.views.get(&topic).copied().unwrap_or_default(), it.has_chapters);
            *it = Report::sign(&self.identity, about, (it.from, it.to), it.arrivals.clone());
        }
    }
}

impl Filter for Forger {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::Frame { frame: Frame::Subscribe { topic, from, .. }, .. } = &input
            && let Upstream::Witness { view, .. } | Upstream::Root { view } = from
        {
            self.views.insert(*topic, *view);
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let Output::Send { link, mut frame } = output else { return pass.outward(output) };
        let is_favourite = self.kinds.insert_full(discriminant(&frame)).0 == self.favourite;
        match &mut frame {
            _ if self.rng.u8(..4) > 0 => {}
            Frame::Item { item, .. } => {
                *item = self.change(item.clone());
                self.sign(item);
            }
            Frame::Done { reading: Some(it), .. }
                if let Ok(finding) = codec::decode::<Finding>(&it.body) =>
            {
                it.body = codec::encode(&self.change(finding)).into();
            }
            _ if is_favourite => frame = self.change(frame),
            _ => {}
        }
        if codec::encoded_len(&frame) <= MAX_FRAME {
            pass.outward(Output::Send { link, frame });
        }
    }
}

fn settings(rng: &mut Rng, seed: u64) -> Settings {
    Settings {
        seed,
        stores: pick(rng, &[3, 5, 7, 11]),
        cells: pick(rng, &[None, Some(4)]),
        largest_chapter: pick(rng, &[1000, u64::MAX]),
        retention: pick(rng, &[mesh::RETENTION, 20 * SECOND]),
        replica: replica::Config { vote_out_after: 12 * SECOND, ..<_>::default() },
        ..Settings::default()
    }
}

#[test]
fn no_signed_report_and_no_finding_makes_a_node_panic() {
    run_seeds(4, |seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut world = World::running(settings(rng, seed));
        for node in (0..rng.u32(1..=3)).map(Node).chain([world.relays()[0]]) {
            world.set_build(node, filtered(Forger::new));
            world.kill(node);
            world.start(node);
        }
        for _ in 0..4 {
            bustle(&mut world, rng, 8 * SECOND);
            let node = pick(rng, &world.stores());
            world.kill(node);
            if rng.bool() {
                world.swap_disk(node, sim::Disk::default());
            }
            world.start(node);
        }
    });
}

/// A record of the directory by `author`, laid out as `membership` does.
fn forged_record(rng: &mut Rng, world: &World, author: Node) -> membership::Record {
    let nodes = Vec::from_iter(world.nodes());
    let credential = |node| world.setup(node).credential.clone().unwrap();
    let sign = |node, purpose: u8, body: Vec<u8>| {
        let mesh::Setup { identity, charter, .. } = world.setup(node);
        let signed = [b"ledgerpost 1 membership", &charter.network().0[..], &[purpose], &body];
        [&body[..], &identity.sign(&signed.concat()).0].concat()
    };
    let small = |rng: &mut Rng| if rng.bool() { rng.u32(..4) } else { extreme(rng, 1) as u32 };
    let address = |rng: &mut Rng| -> SocketAddr {
        let odd = pick(rng, &["0.0.0.0:0", "[::]:1", "[100::1:0:0:0:1]:0", "255.255.255.255:1"]);
        if rng.bool() { odd.parse().unwrap() } else { pick(rng, &nodes).address() }
    };
    let position = |rng: &mut Rng| {
        let taken = world.setup(author).directory.position_of(&world.id(pick(rng, &nodes)));
        if rng.bool() { taken } else { extreme(rng, taken) }
    };
    let who = (world.id(author), credential(author));
    let listing = (&who, address(rng), rng.u8(..), small(rng), rng.u8(..4) > 0);
    let listing = sign(author, 2, codec::encode(&listing));
    let (sequence, many) = (small(rng), 0..pick(rng, &[0, 1, 3, 31]));
    let anyone = |rng: &mut Rng| world.id(pick(rng, &nodes));
    let votes: Vec<_> = many.clone().map(|_| (anyone(rng), small(rng))).collect();
    let (variant, purpose, body) = match rng.u8(..9) {
        0 => return codec::decode(&[&[0][..], &listing].concat()).unwrap(),
        1 => (1, 3, codec::encode(&(who, sequence, votes))),
        2 => (7, 9, codec::encode(&(rng.u8(..8), who, sequence, votes))),
        3 | 4 => {
            let places: Vec<_> = many.map(|_| position(rng)).collect();
            (3, 5, codec::encode(&(who, sequence, extreme(rng, 0), places)))
        }
        5 => {
            let seat = |rng: &mut Rng| credential(pick(rng, &nodes)).pedigree().seat();
            let charges = many.map(|_| (seat(rng), position(rng), rng.bool().then(|| small(rng))));
            (4, 6, codec::encode(&(who, sequence, Vec::from_iter(charges))))
        }
        6 => (8, 10, [codec::encode(&(who, rng.u8(..32), sequence)), listing].concat()),
        7 => {
            let stores: Vec<NodeId> = (0..6).map(|_| anyone(rng)).collect();
            let groups = many.map(|_| {
                let keepers = Vec::from_iter((0..rng.u8(..=5)).map(|_| rng.u8(..6)));
                (position(rng), position(rng), keepers, number(rng, 1))
            });
            (9, 11, codec::encode(&(who, sequence, stores, Vec::from_iter(groups))))
        }
        _ => {
            let addresses = Vec::from_iter((0..rng.u8(..6)).map(|_| address(rng)));
            let value = codec::encode(&(number(rng, 1), addresses));
            (10, 12, codec::encode(&(who, rng.u8(..3), sequence, value)))
        }
    };
    codec::decode(&[vec![variant], sign(author, purpose, body)].concat()).unwrap()
}

#[test]
fn no_record_that_members_can_sign_makes_a_node_panic() {
    run_seeds(4, |seed| {
        let rng = &mut Rng::with_seed(seed);
        let mut world = World::running(settings(rng, seed));
        let (nodes, herald) = (Vec::from_iter(world.nodes()), world.relays()[0]);
        let count = rng.usize(1..=5);
        let authors = rng.choose_multiple(nodes.clone(), count);
        for _ in 0..5 {
            bustle(&mut world, rng, 5 * SECOND);
            let forged = (0..4).map(|_| {
                let author = pick(rng, &authors);
                forged_record(rng, &world, author)
            });
            let forged = Directory::verified(&world.setup(herald).charter, forged).unwrap();
            world.setup_mut(herald).directory = world.setup(herald).directory.and(&forged);
            for node in [herald, pick(rng, &nodes)] {
                world.kill(node);
                world.start(node);
            }
        }
        bustle(&mut world, rng, 15 * SECOND);
        nodes.iter().for_each(|node| _ = world.command(*node, Command::Operators));
        world.run_for(SECOND);
    });
}
