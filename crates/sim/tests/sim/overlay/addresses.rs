//! Stores whose addresses are unknown, closed or changing, and nodes that cannot link to a keeper.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use base::{Map, Now};
use checker::adversary::{Filter, Pass, filter};
use membership::Directory;
use mesh::meeting::Note;
use mesh::{Addresses, Command, Core, Frame, Input, LinkId, Output, Reply, Setup};
use sim::{Node, Role, World};

use crate::{SECOND, lossy, offer, outcomes, topic};

const STORES: usize = 6;
/// The machine behind the router. It is added after the stores and one relay.
const HOME: Node = Node(STORES as u32 + 1);
const LIE: SocketAddr = outside(99);

const fn outside(number: u8) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, number)), 7701)
}

struct Router {
    home: Node,
    address: SocketAddr,
    /// An earlier one, at which packets still come in.
    former: Option<SocketAddr>,
    forwards: bool,
    /// They say that they see the home at [`LIE`], and pretend that calls to there arrive.
    liars: Vec<Node>,
    dials: Vec<SocketAddr>,
    knocks: Vec<SocketAddr>,
}

impl Router {
    fn new(home: Node, address: SocketAddr) -> Self {
        let (former, liars, dials, knocks) = Default::default();
        Self { home, address, former, forwards: true, liars, dials, knocks }
    }
}

type Shared = Arc<Mutex<Router>>;

/// What the router means for one node.
struct Line {
    node: Node,
    router: Shared,
    /// The links that pass it, with the address that it had then.
    links: Map<LinkId, SocketAddr>,
}

impl Line {
    fn is_dead(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|it| *it != self.router.lock().unwrap().address)
    }
}

impl Filter for Line {
    fn on_input(&mut self, _: Now, mut input: Input, pass: &mut Pass) {
        let Router { home, address: outer, .. } = *self.router.lock().unwrap();
        match &mut input {
            Input::Frame { link, .. } | Input::LinkDown { link } if self.is_dead(*link) => return,
            Input::LinkUp { link, address, .. }
                if self.node == home || *address == home.address() =>
            {
                self.links.insert(*link, outer);
                *address = if self.node == home { *address } else { outer };
            }
            Input::DialFailed { address } | Input::KnockAnswered { address }
                if *address == home.address() =>
            {
                *address = outer
            }
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { link, .. } = output
            && self.is_dead(link)
        {
            pass.inward(Input::LinkDown { link });
            return pass.outward(Output::Close { link });
        }
        let router = &mut *self.router.lock().unwrap();
        let (home, lies) = (router.home, router.liars.contains(&self.node));
        match &mut output {
            Output::Dial { address, .. } => router.dials.push(*address),
            Output::Knock { address, .. } => router.knocks.push(*address),
            Output::CallBack { address, .. } if lies && *address == LIE => {
                *address = home.address()
            }
            Output::Send { frame: Frame::Overlay(note), .. }
                if lies && matches!(**note, Note::Seen(_)) =>
            {
                **note = Note::Seen(LIE)
            }
            _ => {}
        }
        if let Output::Dial { address, .. }
        | Output::Knock { address, .. }
        | Output::CallBack { address, .. } = &mut output
            && router.forwards
            && (*address == router.address || Some(*address) == router.former)
        {
            *address = home.address();
        }
        pass.outward(output);
    }
}

fn start(world: &mut World, node: Node, router: &Shared, given: Option<SocketAddr>) {
    start_among(world, node, std::slice::from_ref(router), given);
}

fn start_among(world: &mut World, node: Node, routers: &[Shared], given: Option<SocketAddr>) {
    let routers = routers.to_vec();
    let build = move |setup: Setup, now| {
        let core = Core::new(Setup { address: given, ..setup }, now);
        let line = |router: &Shared| Line { node, router: router.clone(), links: Map::default() };
        let first = filter(Box::new(core), line(&routers[0]));
        routers[1..].iter().fold(first, |inner, router| filter(inner, line(router)))
    };
    world.set_build(node, Arc::new(build));
    world.start(node);
}

/// A network that a store at [`HOME`] has had 20 s to join.
fn with_home(
    seed: u64,
    given: Option<SocketAddr>,
    adjust: impl FnOnce(&mut Router),
) -> (World, Shared) {
    let mut router = Router::new(HOME, outside(1));
    adjust(&mut router);
    let (mut world, router) = (World::new(lossy(seed, STORES, 1)), Arc::new(Mutex::new(router)));
    world.nodes().for_each(|node| start(&mut world, node, &router, Some(node.address())));
    world.settle(20 * SECOND).unwrap();
    assert_eq!(world.add(Role::Store), HOME);
    start(&mut world, HOME, &router, given);
    world.run_for(20 * SECOND);
    (world, router)
}

/// A network of nothing but stores, whose homes come last and have no `address`.
fn with_homes(seed: u64, servers: u8, homes: u8) -> (World, Vec<Shared>) {
    let mut world = World::new(lossy(seed, servers.into(), 0));
    (0..homes).for_each(|_| _ = world.add(Role::Store));
    let router = |it: u8| Arc::new(Mutex::new(Router::new(Node(it.into()), outside(it))));
    let routers: Vec<_> = (servers..servers + homes).map(router).collect();
    for number in 0..servers + homes {
        let node = Node(number.into());
        start_among(&mut world, node, &routers, (number < servers).then(|| node.address()));
        world.run_for(20 * SECOND);
    }
    world.run_for(20 * SECOND);
    routers.iter().for_each(|it| assert_has_followed(&mut world, it));
    (world, routers)
}

#[track_caller]
fn assert_has_followed(world: &mut World, router: &Shared) {
    let Router { home, address, .. } = *router.lock().unwrap();
    let listed = directory(world).live_store(&world.id(home)).map(|it| it.address);
    let status = world.status(home);
    assert_eq!((listed, status.address.reachable), (Some(address), Some(true)));
    assert_eq!((status.not_ready, status.warning), (None, None));
}

fn directory(world: &mut World) -> Directory {
    let call = world.command(Node(0), Command::Membership);
    let Reply::Membership(membership) = world.wait(call) else { panic!("another reply") };
    membership.directory
}

fn listed(world: &mut World) -> Option<SocketAddr> {
    directory(world).live_store(&world.id(HOME)).map(|it| it.address)
}

fn give(world: &mut World, own: &[SocketAddr]) {
    let addresses = Addresses { own: own.to_vec(), ..<_>::default() };
    world.inject(HOME, world.now(), Input::Addresses(Box::new(addresses)));
}

/// Every other store must stay ready meanwhile, and any publish be acknowledged.
fn run_undisturbed(world: &mut World, seconds: u32, per_s: u32) {
    let (relay, groups) = (world.relays()[0], directory(world).groups().to_vec());
    for _ in 0..2 * seconds {
        match per_s {
            0 => world.run_for(SECOND / 2),
            _ => offer(world, &[relay], per_s, SECOND / 2),
        }
        assert!(outcomes(world, relay).iter().all(Result::is_ok));
        for store in (0..STORES as u32).map(Node) {
            assert_eq!(world.status(store).not_ready, None);
        }
    }
    assert_eq!(directory(world).groups(), groups);
}

fn a_newcomer_links_to_the_home(world: &mut World, router: &Shared) -> bool {
    let relay = world.add(Role::Relay);
    start(world, relay, router, Some(relay.address()));
    world.run_for(10 * SECOND);
    world.neighbours(relay).contains(&HOME)
}

#[test]
fn a_store_without_an_address_finds_it_and_follows_a_change_that_disturbs_no_group() {
    for seed in 0..6 {
        let (mut world, router) = with_home(seed, None, |_| {});
        assert_eq!(listed(&mut world), Some(outside(1)), "seed {seed}");
        for number in [2, 3, 1] {
            router.lock().unwrap().address = outside(number);
            run_undisturbed(&mut world, 25, 20 * (seed as u32 % 2));
            assert_eq!(listed(&mut world), Some(outside(number)), "seed {seed}");
            let status = world.status(HOME);
            assert_eq!((status.not_ready, status.warning), (None, None), "seed {seed}");
            assert_eq!(status.address.reachable, Some(true), "seed {seed}");
        }
        assert!(a_newcomer_links_to_the_home(&mut world, &router), "seed {seed}");
    }
}

#[test]
fn stores_that_move_together_follow_though_they_are_each_others_observers() {
    for (seed, homes) in (0..8).zip([2, 4].into_iter().cycle()) {
        let (mut world, routers) = with_homes(seed, 1, homes);
        (50..).zip(&routers).for_each(|(to, it)| it.lock().unwrap().address = outside(to));
        world.run_for(60 * SECOND);
        routers.iter().for_each(|it| assert_has_followed(&mut world, it));
    }
}

#[test]
fn a_store_that_moves_with_one_observer_up_says_so_and_follows_once_a_second_is_back() {
    let (mut world, routers) = with_homes(1, 2, 1);
    let home = Node(2);
    world.kill(Node(1));
    routers[0].lock().unwrap().address = outside(50);
    world.run_for(40 * SECOND);
    let status = world.status(home).address;
    assert_eq!((status.given_out, status.reachable), (vec![outside(2)], Some(false)));
    assert!(status.trouble.unwrap().contains("one store reaches it at 192.0.2.50:7701"));
    world.start(Node(1));
    world.run_for(45 * SECOND);
    assert_has_followed(&mut world, &routers[0]);
}

#[test]
fn a_store_that_moves_while_only_one_other_is_up_follows() {
    let (mut world, routers) = with_homes(1, 2, 1);
    world.kill(Node(1));
    routers[0].lock().unwrap().address = outside(50);
    world.run_for(120 * SECOND);
    assert_eq!(world.status(Node(2)).address.given_out, [outside(50)], "it keeps its old address");
}

/// None of them has an address at which to find another.
#[test]
#[should_panic(expected = "they have lost each other")]
fn stores_find_each_other_though_all_move_at_once() {
    let (mut world, routers) = with_homes(1, 1, 3);
    world.kill(Node(0));
    (50..).zip(&routers).for_each(|(to, it)| it.lock().unwrap().address = outside(to));
    world.run_for(600 * SECOND);
    assert!(world.publish(Node(1), &topic(0), b"m").is_ok(), "they have lost each other");
}

/// The only other store that is up lies to the home, and does not get through to its true address.
fn with_lone_liar() -> (World, Vec<Shared>) {
    let (mut world, routers) = with_homes(1, 2, 1);
    world.kill(Node(1));
    let lied_to = Router::new(Node(2), outside(2));
    *routers[0].lock().unwrap() = Router { forwards: false, liars: vec![Node(0)], ..lied_to };
    world.command(Node(2), Command::TestAddress);
    world.run_for(120 * SECOND);
    (world, routers)
}

/// It looks just like a move.
#[test]
#[should_panic(expected = "it lists a false address")]
fn a_lone_observer_cannot_give_a_store_a_false_address() {
    let given_out = with_lone_liar().0.status(Node(2)).address.given_out;
    assert_eq!(given_out, [outside(2)], "it lists a false address");
}

#[test]
fn a_store_that_its_only_observer_has_misled_goes_back_once_it_has_a_second() {
    let (mut world, routers) = with_lone_liar();
    assert_eq!(world.status(Node(2)).address.given_out, [LIE]);
    routers[0].lock().unwrap().forwards = true;
    world.start(Node(1));
    world.run_for(45 * SECOND);
    assert_eq!(world.status(Node(2)).address.given_out, [outside(2)]);
}

/// The third store would then seem to be behind the same router, and so not be needed as an observer.
#[test]
fn a_lone_observer_cannot_give_a_store_the_address_of_the_only_other() {
    let (mut world, routers) = with_homes(1, 1, 2);
    routers[1].lock().unwrap().address = SocketAddr::new(LIE.ip(), LIE.port() + 1);
    world.run_for(60 * SECOND);
    assert_has_followed(&mut world, &routers[1]);
    world.kill(Node(2));
    let lied_to = Router::new(Node(1), outside(1));
    *routers[0].lock().unwrap() = Router { forwards: false, liars: vec![Node(0)], ..lied_to };
    world.command(Node(1), Command::TestAddress);
    world.run_for(60 * SECOND);
    assert_eq!(world.status(Node(1)).address.given_out, [outside(1)], "it lists a false address");
}

#[test]
fn a_store_with_no_observer_left_does_not_say_that_it_is_reachable() {
    let (mut world, routers) = with_homes(1, 2, 1);
    [Node(0), Node(1)].into_iter().for_each(|server| world.kill(server));
    routers[0].lock().unwrap().address = outside(50);
    world.run_for(40 * SECOND);
    assert_eq!(world.status(Node(2)).address.reachable, None);
}

#[test]
fn a_store_follows_though_its_old_address_still_passed_the_first_test_after_the_change() {
    let (mut world, router) = with_home(1, None, |router| router.former = Some(outside(1)));
    router.lock().unwrap().address = outside(2);
    world.run_for(40 * SECOND);
    router.lock().unwrap().former = None;
    world.run_for(40 * SECOND);
    assert_eq!(listed(&mut world), Some(outside(2)));
}

#[test]
fn a_store_that_comes_back_from_a_power_cut_at_another_address_changes_no_group() {
    for given in [None, Some(outside)] {
        let (mut world, router) = with_home(1, given.map(|it| it(1)), |_| {});
        world.power_cut(HOME);
        router.lock().unwrap().address = outside(2);
        start(&mut world, HOME, &router, given.map(|it| it(2)));
        run_undisturbed(&mut world, 20, 0);
        assert_eq!((listed(&mut world), world.status(HOME).not_ready), (Some(outside(2)), None));
    }
}

#[test]
fn a_store_behind_a_closed_port_stays_unlisted_and_says_why_until_it_is_opened() {
    let (mut world, router) = with_home(1, None, |router| router.forwards = false);
    world.run_for(300 * SECOND);
    let reason = world.status(HOME).not_ready.unwrap();
    assert!(reason.contains("192.0.2.1:7701; forward that UDP port"), "{reason}");
    assert_eq!(listed(&mut world), None);
    router.lock().unwrap().forwards = true;
    world.run_for(45 * SECOND);
    assert_eq!((listed(&mut world), world.status(HOME).not_ready), (Some(outside(1)), None));
}

#[test]
fn a_given_address_that_has_changed_is_named_until_its_name_follows() {
    let (mut world, router) = with_home(1, Some(outside(1)), |_| {});
    router.lock().unwrap().address = outside(2);
    run_undisturbed(&mut world, 25, 0);
    let status = world.status(HOME);
    assert!(status.warning.unwrap().contains("192.0.2.1:7701; they see it at 192.0.2.2"));
    assert_eq!((status.address.reachable, listed(&mut world)), (Some(false), Some(outside(1))));

    give(&mut world, &[outside(2)]);
    for _ in 0..50 {
        world.run_for(SECOND / 10);
        assert_eq!(world.status(HOME).not_ready, None, "it takes its old address for a twin's");
    }
    run_undisturbed(&mut world, 5, 0);
    assert_eq!((world.status(HOME).warning, listed(&mut world)), (None, Some(outside(2))));
    assert!(a_newcomer_links_to_the_home(&mut world, &router));
}

#[test]
fn a_port_that_is_closed_behind_open_links_is_noticed_at_the_next_test() {
    let (mut world, router) = with_home(1, Some(outside(1)), |_| {});
    assert_eq!(world.status(HOME).address.reachable, Some(true));
    router.lock().unwrap().forwards = false;
    world.command(HOME, Command::TestAddress);
    world.run_for(5 * SECOND);
    assert!(world.status(HOME).warning.unwrap().contains("open or forward that UDP port"));
}

#[test]
fn two_lying_stores_cannot_give_a_store_a_false_address() {
    for first in 0..STORES as u32 - 1 {
        let liars = vec![Node(first), Node(first + 1)];
        let (mut world, _) = with_home(first.into(), None, |router| router.liars = liars);
        assert_eq!(listed(&mut world), Some(outside(1)), "from store {first}");
    }
}

#[test]
#[should_panic(expected = "it lists a false address")]
fn most_of_a_stores_observers_cannot_give_it_a_false_address() {
    let liars = (1..STORES as u32).map(Node).collect();
    let (mut world, _) = with_home(0, None, |router| router.liars = liars);
    assert_ne!(listed(&mut world), Some(LIE), "it lists a false address");
}

#[test]
fn a_further_address_is_only_knocked_at_until_it_answers() {
    let (mut world, router) = with_home(1, Some(outside(1)), |_| {});
    give(&mut world, &[outside(1), outside(2), outside(3)]);
    world.run_for(5 * SECOND);
    router.lock().unwrap().address = outside(3);
    assert!(a_newcomer_links_to_the_home(&mut world, &router));
    let router = router.lock().unwrap();
    assert!(router.knocks.contains(&outside(2)) && !router.dials.contains(&outside(2)));
}

#[test]
fn an_idle_node_tests_its_address_every_ten_minutes_and_dials_nobody_for_it() {
    let mut world = World::running(lossy(1, STORES, 1));
    let relay = world.relays()[0];
    world.run_for(60 * SECOND);
    let (before, tests) = (world.traffic(relay), world.status(relay).address.tests);
    world.run_for(1800 * SECOND);
    let (after, status) = (world.traffic(relay), world.status(relay).address);
    assert_eq!((status.tests - tests, status.reachable), (3, Some(true)));
    assert_eq!(after.dials, before.dials);
    assert!(after.frames - before.frames <= 3 * 4 + 2, "{}", after.frames - before.frames);
}

#[test]
fn a_relay_that_cannot_link_to_one_of_three_stores_is_ready_for_as_long_as_that_runs() {
    let mut world = World::running(lossy(1, 3, 0));
    let relay = world.add(Role::Relay);
    world.sever(&[relay], &[Node(2)]);
    world.start(relay);
    world.run_for(10 * SECOND);
    for _ in 0..30 {
        world.publish(relay, &topic(0), b"m").unwrap();
        let status = world.status(relay);
        assert_eq!((status.not_ready, status.warning), (None, None));
        world.run_for(SECOND);
    }
    world.kill(Node(2));
    world.run_for(15 * SECOND);
    assert!(world.status(relay).not_ready.unwrap().starts_with("only 2 of the 3 stores"));
}
