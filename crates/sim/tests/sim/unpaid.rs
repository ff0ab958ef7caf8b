//! Traffic that nobody pays for, which must be bounded and must close no budget.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use base::{Instant, Key, Map, NodeId, Now, Record, Refusal, Size, Stamp, Topic, TopicId};
use checker::adversary::{Filter, Pass, filter};
use membership::View;
use mesh::frame::{
    Attempt, Interest, Path, Print, Question, Read, Request, Target, Upstream, Work,
};
use mesh::proof::Lock;
use mesh::{Core, Frame, Input, LinkId, Output, Start};
use sim::{Disk, Node, Role, Settings, World};

use crate::{SECOND, topic};

fn general() -> Topic {
    Topic::new("general").unwrap()
}

fn wrap<F: Filter>(world: &mut World, node: Node, make: impl Fn() -> F + Send + Sync + 'static) {
    world.set_build(
        node,
        Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), make())),
    );
}

fn start_all(world: &mut World) {
    world.nodes().for_each(|node| world.start(node));
    world.settle(60 * SECOND).unwrap();
}

/// Tells the core what it has sent, as the real shell does.
struct Counted;

impl Filter for Counted {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &output {
            pass.inward(Input::Sent { bytes: base::codec::encode(frame).len() as u64 });
        }
        pass.outward(output);
    }
}

/// Asks each neighbour for the same records of the directory, as often as it is allowed to.
#[derive(Default)]
struct Puller {
    on: bool,
    links: Vec<LinkId>,
    want: Option<membership::Note>,
    next: Instant,
}

impl Filter for Puller {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::LinkUp { link, .. } => self.links.push(*link),
            Input::LinkDown { link } => self.links.retain(|it| it != link),
            _ => {}
        }
        pass.inward(input);
        if let Some(want) = self.want.as_ref().filter(|_| self.on && self.next <= now.instant) {
            self.next = now.instant + SECOND / 2;
            for &link in self.links.iter().cycle().take(20 * self.links.len()) {
                pass.outward(Output::Send { link, frame: Frame::Gossip(Box::new(want.clone())) });
            }
        }
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame: Frame::Gossip(note), .. } = &output
            && let membership::Note::Want { ids, .. } = &**note
        {
            self.want = Some(membership::Note::Want { pull: u32::MAX, ids: vec![ids[0]; 64] });
        }
        pass.outward(output);
    }
}

#[test]
fn strangers_cannot_spend_the_stores_traffic_on_the_directory() {
    for on in [false, true] {
        let mut settings = Settings { stores: 5, relays: 1, ..Settings::default() };
        settings.ledger.monthly_traffic = Size(1_000_000_000);
        let mut world = World::new(settings);
        for store in world.stores() {
            let build = |setup, now| filter(Box::new(Core::new(setup, now)), Counted);
            world.set_build(store, Arc::new(build));
        }
        world.nodes().for_each(|node| world.start(node));
        world.settle(60 * SECOND).unwrap();
        let member = world.relays()[0];
        world.publish(member, &topic(0), b"hello").unwrap();
        let strangers: Vec<_> = (0..8).map(|_| world.add(sim::Role::Stranger)).collect();
        for &stranger in &strangers {
            world.setup_mut(stranger).directory = <_>::default();
            let build = move |setup, now| {
                filter(Box::new(Core::new(setup, now)), Puller { on, ..Puller::default() })
            };
            world.set_build(stranger, Arc::new(build));
            world.start(stranger);
        }
        world.run_for(40 * SECOND);
        strangers.into_iter().for_each(|stranger| world.kill(stranger));
        world.run_for(60 * SECOND);
        let spent = world.status(Node(0)).budgets.traffic;
        let page = world.page(member, &topic(0), Start::Latest, 10).map(drop);
        let published = world.publish(Node(0), &topic(0), b"again").map(drop);
        println!("pulling: {on}, {spent:?}, {page:?}, {published:?}");
        assert!(page.is_ok() && published.is_ok());
        assert!(world.status(Node(0)).budgets.upkeep_bytes < 10_000_000);
    }
}

/// Sends subscriptions of its own making to one store, and hides the answers from its core.
struct Subscriber {
    store: NodeId,
    links: Map<NodeId, LinkId>,
    plan: Arc<Plan>,
}

struct Plan {
    /// How many to send at each wake.
    burst: AtomicU64,
    from: Upstream,
    topic: TopicId,
    sent: AtomicU64,
    started: AtomicU64,
    ended: AtomicBool,
}

const OWN_STREAMS: u64 = 1 << 32;

impl Filter for Subscriber {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let plan = &self.plan;
        match input {
            Input::LinkUp { link, peer, .. } => _ = self.links.insert(peer, link),
            Input::Frame { frame: Frame::Item { stream: OWN_STREAMS.., seq, .. }, .. } => {
                plan.started.fetch_add((seq == 0).into(), Relaxed);
                return;
            }
            Input::Frame { frame: Frame::Ended { stream: OWN_STREAMS.., .. }, .. } => {
                return plan.ended.store(true, Relaxed);
            }
            Input::Wake if let Some(&link) = self.links.get(&self.store) => {
                for _ in 0..plan.burst.swap(0, Relaxed) {
                    plan.sent.fetch_add(1, Relaxed);
                    let (topic, stream) = (plan.topic, OWN_STREAMS);
                    let frame = Frame::Subscribe {
                        topic,
                        stream,
                        from: plan.from,
                        relayed: false,
                        pleads: false,
                        after: None,
                    };
                    pass.outward(Output::Send { link, frame });
                }
            }
            _ => {}
        }
        pass.inward(input);
    }
}

fn subscriber(world: &mut World, node: Node, store: Node, from: Upstream) -> Arc<Plan> {
    let (burst, sent, started, ended) = Default::default();
    let plan = Arc::new(Plan { burst, from, topic: general().id(), sent, started, ended });
    let (store, shared) = (world.id(store), plan.clone());
    wrap(world, node, move || Subscriber { store, links: Map::default(), plan: shared.clone() });
    plan
}

fn group(world: &World) -> (Vec<Node>, View) {
    let group = world.setup(Node(0)).directory.group(general().id().prefix());
    (group.keepers.iter().map(|id| world.node(*id).unwrap()).collect(), group.view)
}

/// The start of a stream lists the topic's latest messages, and nobody is charged for it.
#[test]
fn a_stranger_cannot_spend_a_stores_traffic_by_subscribing_again_and_again() {
    assert!(subscribe_in_bursts(40), "it was never refused");
}

#[test]
fn a_stranger_may_subscribe_a_few_hundred_times() {
    assert!(!subscribe_in_bursts(1));
}

/// Returns whether the stranger was refused.
fn subscribe_in_bursts(bursts: usize) -> bool {
    let mut settings = Settings { stores: 5, relays: 1, ..Settings::default() };
    settings.ledger.monthly_traffic = Size(1_000_000_000);
    let mut world = World::new(settings);
    let (keepers, view) = group(&world);
    let (store, stranger) = (keepers[0], world.add(Role::Stranger));
    wrap(&mut world, store, || Counted);
    let plan = subscriber(&mut world, stranger, store, Upstream::Root { view });
    start_all(&mut world);
    for _ in 0..1000 {
        world.send(keepers[1], &general(), b"m");
        world.run_for(SECOND / 100);
    }
    let before = world.traffic(store).bytes;
    for _ in 0..bursts {
        plan.burst.store(250, Relaxed);
        world.run_for(SECOND / 2);
    }
    world.run_for(5 * SECOND);
    let (bytes, asked) = (world.traffic(store).bytes - before, plan.sent.load(Relaxed));
    let (started, spent) = (plan.started.load(Relaxed), world.status(store).budgets.traffic);
    println!("{started} of {asked} subscriptions started, for {bytes} bytes; {spent:?}");
    assert_eq!(world.publish(store, &general(), b"own").map(drop), Ok(()));
    assert!(bytes < 10_000_000);
    plan.ended.load(Relaxed)
}

/// Sends one store the frames that it is given, at its next wake.
struct Nag {
    store: NodeId,
    link: Option<LinkId>,
    frames: Arc<Mutex<Vec<Frame>>>,
}

impl Filter for Nag {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::LinkUp { link, peer, .. } if peer == self.store => self.link = Some(link),
            Input::Wake if let Some(link) = self.link => {
                let frames = std::mem::take(&mut *self.frames.lock().unwrap());
                frames.into_iter().for_each(|frame| pass.outward(Output::Send { link, frame }));
            }
            _ => {}
        }
        pass.inward(input);
    }
}

/// Counts what a node sends to these stores.
struct Onward(Vec<NodeId>, Vec<LinkId>, Arc<AtomicU64>);

impl Filter for Onward {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        if let Input::LinkUp { link, peer, .. } = input {
            self.1.extend(self.0.contains(&peer).then_some(link));
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { link, frame } = &output
            && self.1.contains(link)
        {
            self.2.fetch_add(base::codec::encoded_len(frame) as u64, Relaxed);
        }
        pass.outward(output);
    }
}

/// The bytes that a store sends its fellows in 20 s, while a stranger sends it `count` of what `ask`
/// makes twice a second. That gets the stranger's id and a new number.
fn passed_on(count: u64, ask: impl Fn(&World, NodeId, u64) -> Vec<Frame>) -> u64 {
    let mut world = World::new(Settings { stores: 5, relays: 0, ..Settings::default() });
    let (stranger, frames) = (world.add(Role::Stranger), Arc::<Mutex<_>>::default());
    let stores: Vec<_> = world.stores().into_iter().map(|it| world.id(it)).collect();
    let (bytes, store) = (Arc::<AtomicU64>::default(), stores[0]);
    let (to_send, sent) = (frames.clone(), bytes.clone());
    wrap(&mut world, stranger, move || Nag { store, link: None, frames: to_send.clone() });
    wrap(&mut world, Node(0), move || Onward(stores.clone(), Vec::new(), sent.clone()));
    start_all(&mut world);
    bytes.store(0, Relaxed);
    for round in 0..40 {
        let numbers = OWN_STREAMS + round * count..OWN_STREAMS + (round + 1) * count;
        frames.lock().unwrap().extend(numbers.flat_map(|it| ask(&world, world.id(stranger), it)));
        world.run_for(SECOND / 2);
    }
    world.publish(Node(0), &general(), b"own").unwrap();
    bytes.load(Relaxed)
}

/// A stranger's part of the budget, and 20 s of its rate.
const ONWARD: Range<u64> = 200_000..1_400_000;

fn numbered(number: u64) -> TopicId {
    topic(number as usize % 1000).id()
}

#[test]
fn little_is_passed_on_for_a_stranger_that_keeps_asking_for_tips() {
    let bytes = passed_on(1000, |_, _, number| {
        let (topic, recalls) = (numbered(number), number.is_multiple_of(2));
        let interest = Interest { number, feeder: None, is_direct: false, relayed: false, recalls };
        let enough = (!recalls).then_some(Frame::Enough { topic, number });
        [Frame::Overhear { topic, interest }].into_iter().chain(enough).collect()
    });
    assert!(ONWARD.contains(&bytes), "{bytes}");
}

#[test]
fn little_is_passed_on_for_a_stranger_that_keeps_withdrawing_its_subscriptions() {
    let bytes = passed_on(500, |_, _, stream| {
        let (topic, from, relayed) =
            (numbered(stream), Upstream::Relay(1), stream.is_multiple_of(2));
        vec![
            Frame::Subscribe { topic, stream, from, relayed, pleads: false, after: None },
            Frame::Unsubscribe { topic: numbered(stream - 500), stream },
        ]
    });
    assert!(ONWARD.contains(&bytes), "{bytes}");
}

/// A request for any one of the other keepers, with locks that none can open.
fn in_vain(world: &World, id: u64, work: Work) -> Vec<Frame> {
    let target = |it| Target { keeper: Some((&world.id(Node(it))).into()), lock: Lock([0; 16]) };
    let (attempt, path) = (Attempt { view: group(world).1, nonce: [0; 8] }, Path::new(1, 1));
    let targets = (1..5).map(target).collect();
    let (credential, express) = Default::default();
    vec![Frame::Request(Request { id, attempt, path, need: 1, targets, work, credential, express })]
}

fn reads_passed_on(question: &Question, prints: usize) -> u64 {
    passed_on(2, |world, origin, id| {
        let (topic, question) = (general().id(), question.clone());
        let (have, rest) = (vec![Print::of(Key::MAX); prints], <_>::default());
        let read = Read { origin, topic, question, max_bytes: 0, only: None, have, rest };
        in_vain(world, id, Work::Read(Box::new(read)))
    })
}

#[test]
fn a_read_past_a_keepers_limits_is_not_passed_on() {
    let keys = vec![Key::MAX; 2000];
    for (question, prints) in
        [(Question::Load, 48_000), (Question::Fetch(keys.clone()), 0), (Question::Locate(keys), 0)]
    {
        let bytes = reads_passed_on(&question, prints);
        assert!(bytes < ONWARD.start, "{bytes}");
    }
}

#[test]
fn a_strangers_requests_that_prove_nothing_count_at_their_true_size() {
    let fetches = reads_passed_on(&Question::Fetch(vec![Key::MAX; mesh::MAX_PAGE]), 0);
    let publishes = passed_on(2, |world, origin, id| {
        let record = Record::decoy(general().id(), origin, Stamp(1), 0, &[0; 20_000]);
        in_vain(world, id, Work::Store(record.into()))
    });
    assert!(ONWARD.contains(&fetches) && ONWARD.contains(&publishes), "{fetches} {publishes}");
}

#[test]
fn repair_spends_no_budget_however_often_a_store_empties_its_disk() {
    let mut settings = Settings { stores: 3, relays: 1, ..Settings::default() };
    settings.ledger.monthly_traffic = Size(50_000_000);
    let mut world = World::new(settings);
    world.stores().into_iter().for_each(|store| wrap(&mut world, store, || Counted));
    start_all(&mut world);
    for number in 0..60 {
        world.publish(Node(number % 3), &topic(0), &[7; 50_000]).unwrap();
    }
    for _ in 0..10 {
        world.kill(Node(2));
        world.swap_disk(Node(2), Disk::default());
        world.start(Node(2));
        world.run_for(20 * SECOND);
    }
    let budgets = [0, 1].map(|it| world.status(Node(it)).budgets);
    assert!(budgets.iter().any(|it| it.upkeep_bytes > it.traffic.budget), "{budgets:?}");
    for store in world.stores() {
        world.publish(store, &topic(0), b"again").unwrap();
        world.page(store, &topic(0), Start::Latest, 1).unwrap();
    }
}

#[test]
fn a_node_whose_users_have_spent_its_traffic_is_not_ready() {
    let mut world = World::new(Settings { stores: 3, relays: 1, ..Settings::default() });
    let relay = world.relays()[0];
    world.setup_mut(relay).ledger.monthly_traffic = Size(5_000_000);
    start_all(&mut world);
    let refusal = (0..20).find_map(|_| world.publish(relay, &topic(0), &[7; 60_000]).err());
    assert_eq!(refusal, Some(Refusal::OwnBudget));
    assert_eq!(world.status(relay).not_ready, Some(Refusal::OwnBudget.to_string()));
}

#[test]
fn one_family_cannot_lower_what_others_expect_of_the_network() {
    for role in [Role::Relay, Role::Store] {
        let mut world = World::running(Settings { stores: 3, relays: 0, ..Settings::default() });
        let before = world.status(Node(0)).allowance.unwrap();
        let seed = fastrand::Rng::with_seed(Settings::default().seed).u64(..);
        let mut founder = membership::mint::Mint::new("simulated", seed, 5).founder(0).clone();
        let mut invite = |name, operators, nodes| {
            let allowance = membership::Allowance { operators, nodes };
            founder.invite(membership::mint::identity(1, name, 0), allowance, Vec::new()).unwrap()
        };
        // The world's own operators have the first serials.
        invite("skipped", 1000, 10_000);
        let mut eve = invite("eve", 1, 10);
        for _ in 0..4 {
            let node = world.add(role);
            world.setup_mut(node).credential = Some(eve.admit(&world.id(node)).unwrap());
            let setup = world.setup_mut(node);
            setup.ledger.monthly_traffic = Size(1000);
            world.start(node);
            world.run_for(5 * SECOND);
        }
        let status = world.status(Node(0));
        assert_eq!(status.neighbours, 6);
        assert!(status.allowance.unwrap().read_bytes >= before.read_bytes, "{status:?}");
    }
}
