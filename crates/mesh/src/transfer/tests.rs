//! One relay alone, between an origin and five keepers.

use base::{Identity, Record, Refusal, Stamp};
use ledger::Admission;
use membership::View;
use membership::mint::Mint;

use super::ask::DEAD;
use super::*;
use crate::wire::frame::{Attempt, Grant, Path, Question, Read, Request, Target, Work};
use crate::wire::frame::{Express, ReturnAddress};
use crate::wire::grid::Cell;
use crate::wire::proof::Proof;

const ORIGIN: LinkId = LinkId(9);
const TRIP: Duration = Duration::from_millis(40);

/// Keeper `n` is on link `n + 1`.
struct Relay {
    transfer: Transfer,
    now: Instant,
    links: Links,
    ledger: Ledger,
    directory: Directory,
    counters: Counters,
    /// The relay's latest request to each keeper.
    asked: [u64; 5],
    /// Its latest request to any.
    path: Option<Path>,
}

/// What the relay has sent.
#[derive(Debug, PartialEq)]
enum Sent {
    Ask(u8),
    Done(u8),
    Refused(u8, Refusal),
}
use Sent::*;

fn node(number: u8) -> NodeId {
    NodeId([number + 1; 32])
}

fn proof(keeper: u8) -> Proof {
    [keeper; 16].into()
}

fn publish(origin: NodeId, path: Path, topic: u8) -> Request {
    let target = |it| Target { keeper: Some((&node(it)).into()), lock: proof(it).lock() };
    Request {
        id: 0,
        attempt: Attempt { view: View(0), nonce: [0; 8] },
        path,
        need: 3,
        credential: None,
        express: <_>::default(),
        targets: (0..5).map(target).collect(),
        work: Work::Store(
            Record::decoy(TopicId([topic; 16]), origin, Stamp(1), 0, &[0; 99]).into(),
        ),
    }
}

impl Relay {
    /// It has timed its links.
    fn new() -> Self {
        let (identity, now) = (Arc::new(Identity::from_seed([1; 32])), Instant(0));
        let charter = Arc::new(Mint::new("test", 1, 1).charter().clone());
        let member = Admission::Member { operator: identity.operator_id() };
        let mut ledger =
            Ledger::new(<_>::default(), identity.clone(), charter.network(), Vec::new(), now);
        let transfer = Transfer::new(identity.id(), true, charter, fastrand::Rng::with_seed(1));
        let mut links = Links::in_cell(Cell::default());
        for number in (0..5).chain([8]) {
            let account = ledger.open(now, node(number), member, None).unwrap();
            links.add_neighbour(
                LinkId(u64::from(number) + 1),
                node(number),
                account,
                Cell::default(),
            );
        }
        let (directory, counters, asked, path) = Default::default();
        let mut relay = Self { transfer, now, links, ledger, directory, counters, asked, path };
        relay.wait(Duration::from_secs(10));
        relay.request();
        relay.wait(TRIP);
        (0..3).for_each(|keeper| _ = relay.prove(keeper));
        relay
    }

    fn run(&mut self, call: impl FnOnce(&mut Transfer, &mut Net)) -> Vec<Sent> {
        let Self { transfer, now, links, directory, ledger, counters, asked, path } = self;
        let mut net = Net { now: *now, links, directory, ledger, counters };
        call(transfer, &mut net);
        transfer.check(&net);
        let sent = |action| match action {
            Action::Send { link, frame: Frame::Request(request) } => {
                (asked[link.0 as usize - 1], *path) = (request.id, Some(request.path));
                Ask(link.0 as u8 - 1)
            }
            Action::Send { link: ORIGIN | LinkId(10), frame: Frame::Done { slot, .. } } => {
                Done(slot)
            }
            Action::Send { frame: Frame::Refused { slots, reason, .. }, .. } => {
                Refused(slots, reason)
            }
            _ => unreachable!(),
        };
        std::iter::from_fn(|| transfer.poll()).map(sent).collect()
    }

    fn request(&mut self) -> Vec<Sent> {
        self.request_in(0)
    }

    fn request_in(&mut self, topic: u8) -> Vec<Sent> {
        self.request_by(ORIGIN, Path::new(1, 2), topic)
    }

    fn request_by(&mut self, link: LinkId, path: Path, topic: u8) -> Vec<Sent> {
        let request = publish(self.links[link].peer, path, topic);
        self.run(|transfer, net| transfer.handle_request(net, link, request))
    }

    fn prove(&mut self, keeper: u8) -> Vec<Sent> {
        let (link, ask) = (LinkId(u64::from(keeper) + 1), (self.asked[usize::from(keeper)], 0));
        let news = (0, <_>::default(), Grant::OPEN);
        self.run(|transfer, net| transfer.handle_done(net, link, ask, news, proof(keeper), None))
    }

    fn refuse(&mut self, keeper: u8, reason: Refusal) -> Vec<Sent> {
        let (link, ask) = (LinkId(u64::from(keeper) + 1), (self.asked[usize::from(keeper)], 0b1));
        self.run(|transfer, net| transfer.handle_refused(net, link, ask, reason))
    }

    fn wait(&mut self, span: Duration) -> Vec<Sent> {
        self.now = self.now + span;
        self.run(Transfer::wake)
    }

    /// What the origin has reserved and has been charged.
    fn account(&self) -> (u64, u64) {
        let report = self.ledger.reports().into_iter().find(|it| it.id == node(8)).unwrap();
        (report.live.reserved, report.unsigned)
    }
}

/// Three small copies and one relay.
const PRICE: u64 = 13;

#[test]
fn the_homes_are_asked_and_the_origin_is_answered_once() {
    let mut relay = Relay::new();
    assert_eq!(relay.request(), [Ask(0), Ask(1), Ask(2)]);
    assert_eq!(relay.account(), (PRICE, PRICE));
    assert_eq!([1, 0].map(|keeper| relay.prove(keeper)), [[], []]);
    assert_eq!(relay.prove(2), [Done(1), Done(0), Done(2)]);
    assert_eq!((relay.account(), relay.transfer.next_wake()), ((0, 2 * PRICE), Instant::MAX));
}

#[test]
fn a_late_keeper_gives_way_to_a_spare_at_the_relays_own_cost() {
    let mut relay = Relay::new();
    relay.request();
    assert_eq!([relay.wait(TRIP), relay.prove(0), relay.prove(2)], [[], [], []]);
    assert_eq!(relay.wait(TRIP), [Ask(3)]);
    assert_eq!(relay.prove(3), [Done(0), Done(2), Done(3)]);
    assert_eq!((relay.prove(1), relay.account()), (vec![], (0, 2 * PRICE)));
}

#[test]
fn a_keeper_that_lags_gives_way_at_once_and_so_does_its_spare() {
    let mut relay = Relay::new();
    relay.request();
    let lags = [2, 2, 4, 5].map(|link| relay.run(|it, net| it.handle_lagging(net, LinkId(link))));
    assert_eq!(lags, [vec![Ask(3)], vec![], vec![Ask(4)], vec![]]);
    assert_eq!([0, 2].map(|keeper| relay.prove(keeper)), [[], []]);
    assert_eq!(relay.prove(1), [Done(0), Done(2), Done(1)]);
}

#[test]
fn a_keeper_is_asked_last_until_it_answers_again() {
    let mut relay = Relay::new();
    relay.request();
    assert_eq!(relay.run(|transfer, net| transfer.handle_overdue(net, LinkId(1), true)), [Ask(3)]);
    let late = relay.asked[0];
    assert_eq!(relay.request(), [Ask(1), Ask(2), Ask(3)]);
    relay.run(|transfer, net| transfer.handle_overdue(net, LinkId(1), false));
    relay.asked[0] = late;
    relay.prove(0);
    assert_eq!(relay.request(), [Ask(0), Ask(1), Ask(2)]);
}

#[test]
fn a_write_passes_over_only_one_keeper_that_was_merely_late() {
    let mut relay = Relay::new();
    relay.request();
    relay.prove(2);
    assert_eq!(relay.wait(2 * TRIP), [Ask(3), Ask(4)]);
    assert_eq!(relay.request(), [Ask(1), Ask(2), Ask(3)]);
    relay.run(|transfer, net| transfer.handle_overdue(net, LinkId(2), true));
    assert_eq!(relay.request(), [Ask(1), Ask(2), Ask(3)]);
    // Once its stall has lasted, it is the one.
    relay.now = relay.now + DEAD;
    assert_eq!(relay.request(), [Ask(0), Ask(2), Ask(3)]);
}

#[test]
fn each_refusal_keeps_its_cause_but_a_relays_debt_is_not_the_origins() {
    let mut relay = Relay::new();
    relay.request();
    assert_eq!(relay.refuse(0, Refusal::Full), [Ask(3)]);
    assert_eq!(relay.refuse(1, Refusal::OverQuota), [Ask(4)]);
    assert_eq!([relay.refuse(2, Refusal::Full), relay.prove(3)], [[], []]);
    let answer =
        [Done(3), Done(4), Refused(0b101, Refusal::Full), Refused(0b10, Refusal::RelayBusy)];
    assert_eq!((relay.prove(4), relay.account().0), (answer.into(), 0));
}

#[test]
fn no_copy_is_asked_for_while_credit_is_too_short_for_a_quorum() {
    let mut relay = Relay::new();
    while let [Ask(_), ..] = relay.request()[..] {
        (0..5).for_each(|keeper| _ = relay.refuse(keeper, Refusal::DiskFailing));
    }
    assert!(matches!(relay.request()[..], [Refused(_, Refusal::DiskFailing), ..]));
}

#[test]
fn whatever_happens_every_reservation_is_earned_or_released() {
    let (mut relay, mut rng) = (Relay::new(), fastrand::Rng::with_seed(1));
    for _ in 0..3000 {
        match rng.u8(..8) {
            0 => relay.request(),
            1 => relay.refuse(rng.u8(..5), Refusal::CatchingUp),
            2 => relay.wait(TRIP * rng.u32(..3)),
            3 => relay.run(|transfer, net| transfer.tick(net, Stamp(0))),
            _ => relay.prove(rng.u8(..5)),
        };
        assert_eq!(relay.account().0, relay.transfer.peers[&ORIGIN].reserved);
    }
    relay.wait(Duration::from_secs(16));
    relay.run(|transfer, net| transfer.tick(net, Stamp(0)));
    assert!(
        relay.account().0 == 0 && relay.transfer.jobs.is_empty() && relay.transfer.asks.is_empty()
    );
}

#[test]
fn spares_that_a_relay_did_not_need_are_not_taken_for_refused() {
    let Relay { mut transfer, now, links, directory, mut ledger, mut counters, .. } = Relay::new();
    let net = &mut Net {
        now,
        links: &links,
        directory: &directory,
        ledger: &mut ledger,
        counters: &mut counters,
    };
    // This node is a keeper itself, and reaches the last three only through keeper 0.
    let keepers = [transfer.id, node(0), node(20), node(21), node(22)];
    let leg =
        |(slot, id): (u8, NodeId)| Leg { slot, keeper: (&id).into(), lock: proof(slot).lock() };
    let order = Order {
        attempt: Attempt { view: View(0), nonce: [0; 8] },
        work: Work::Store(Record::decoy(TopicId([0; 16]), node(8), Stamp(1), 0, &[0; 150]).into()),
        legs: (0..).zip(keepers).map(leg).collect(),
        need: 3,
        ways: Ways {
            yields: false,
            lane: Lane::Ordinary,
            relays: 2,
            avoid: <_>::default(),
            detour: true,
            through: None,
        },
    };
    transfer.order(net, Ticket { errand: 1, view: View(0), attempt: 1 }, order);
    let (Some(Action::Serve(own)), Some(Action::Send { link, frame: Frame::Request(ask) })) =
        (transfer.poll(), transfer.poll())
    else {
        panic!("it serves one leg and passes the rest on");
    };
    transfer
        .handle_served(net, Served { owner: own.owner, slot: 0, result: Err(Refusal::CatchingUp) });
    for place in 0..ask.need {
        let news = (0, <_>::default(), Grant::OPEN);
        transfer.handle_done(net, link, (ask.id, place), news, proof(place + 1), None);
    }
    let reasons = std::iter::from_fn(|| transfer.poll()).filter_map(|action| match action {
        Action::Outcome(_, Outcome::Failed(failed)) => Some(failed.reason),
        _ => None,
    });
    assert_eq!(reasons.filter(|it| it.is_for_load()).count(), 0);
    assert!(transfer.jobs.is_empty());
}

impl Relay {
    fn owe(&mut self, link: LinkId) {
        let account = self.links[link].account;
        self.ledger.owe(self.now, account, ledger::Price::store(1 << 20));
        assert_eq!(self.ledger.standing(account), ledger::Standing::InCredit);
    }
}

#[test]
fn a_newcomers_flood_does_not_use_up_the_way_to_the_keepers_for_a_creditor() {
    let mut relay = Relay::new();
    assert!(relay.flood(ORIGIN, Path::new(1, 2)));
    relay.owe(ORIGIN);
    assert_eq!(relay.request(), [Ask(0), Ask(1), Ask(2)]);
}

impl Relay {
    /// Has `link` ask in many topics while all keepers refuse. Returns whether the way to them is used up.
    fn flood(&mut self, link: LinkId, path: Path) -> bool {
        (1..100).any(|topic| {
            let asked = self.request_by(link, path, topic).iter().any(|it| matches!(it, Ask(_)));
            (0..5).for_each(|keeper| _ = self.refuse(keeper, Refusal::Overloaded));
            !asked
        })
    }
}

/// The first relay is our creditor, and only we have a queue.
#[test]
fn a_newcomers_flood_does_not_use_up_a_creditors_way_to_the_keepers_at_a_second_relay() {
    let mut first = Relay::new();
    first.request();
    let yields = first.path.unwrap().yields();
    let mut second = Relay::new();
    second.owe(ORIGIN);
    assert!(second.flood(ORIGIN, Path::new(1, 2).yielding(yields)));
    assert_eq!(second.request(), [Ask(0), Ask(1), Ask(2)]);
}

#[test]
fn a_contributors_flood_of_many_topics_leaves_the_way_open_for_another() {
    let (mut relay, other) = (Relay::new(), LinkId(10));
    let member = Admission::Member { operator: base::OperatorId([7; 32]) };
    let account = relay.ledger.open(relay.now, node(9), member, None).unwrap();
    relay.links.add_neighbour(other, node(9), account, Cell::default());
    for link in [ORIGIN, other] {
        let account = relay.links[link].account;
        relay.ledger.observe(relay.now, account, ledger::Evidence::Served);
        assert_eq!(relay.ledger.standing(account), ledger::Standing::Contributor);
    }
    // The flood has begun before the keepers feel it.
    for topic in 100..120 {
        relay.request_by(other, Path::new(1, 2), topic);
        (0..3).for_each(|keeper| _ = relay.prove(keeper));
    }
    assert!(relay.flood(other, Path::new(1, 2)));
    assert_eq!(relay.request(), [Ask(0), Ask(1), Ask(2)]);
}

/// The keepers are in another cell, and the node on link 1 is the way there.
#[test]
fn a_newcomers_flood_does_not_use_up_the_way_to_the_next_relay_for_a_creditor() {
    let mut relay = Relay::new();
    let (here, there) = (Cell::new(0, 48, Some(2)), Cell::new(u64::MAX, 48, Some(2)));
    let old = std::mem::replace(&mut relay.links, Links::in_cell(here));
    relay.transfer.peers.retain(|link, _| [LinkId(1), ORIGIN].contains(link));
    for (link, peer, cell) in [(LinkId(1), node(7), there), (ORIGIN, node(8), here)] {
        relay.links.add_neighbour(link, peer, old[link].account, cell);
    }
    let mut is_passed_on = |topic| {
        let asked = relay.request_in(topic).contains(&Ask(0));
        let ask = (relay.asked[0], u8::MAX);
        relay.run(|transfer, net| transfer.handle_refused(net, LinkId(1), ask, Refusal::RelayBusy));
        asked
    };
    assert!(is_passed_on(128) && (129..228).any(|topic| !is_passed_on(topic)));
    relay.owe(ORIGIN);
    assert_eq!(relay.request_in(255), [Ask(0)], "the creditor is refused");
}

#[test]
fn a_creditors_read_passes_those_that_wait_for_the_disk() {
    let (mut relay, creditor) = (Relay::new(), LinkId(1));
    relay.owe(creditor);
    relay.run(|transfer, net| {
        for (id, link) in (0..500).map(|id| (id, ORIGIN)).chain([(0, creditor)]) {
            let (origin, topic, question) =
                (net.links[link].peer, TopicId([0; 16]), Question::Load);
            let read = Read {
                origin,
                topic,
                question,
                max_bytes: 0,
                only: None,
                have: Vec::new(),
                rest: <_>::default(),
            };
            let request = Request {
                id,
                attempt: Attempt { view: View(0), nonce: [0; 8] },
                path: Path::new(0, 0),
                need: 1,
                credential: None,
                express: <_>::default(),
                targets: [Target { keeper: None, lock: proof(0).lock() }].into_iter().collect(),
                work: Work::Read(Box::new(read)),
            };
            transfer.handle_request(net, link, request);
        }
        let mut order = Vec::new();
        while let Some(action) = transfer.poll() {
            if let Action::Serve(Service { owner, leg, .. }) = action {
                order.push(owner.link);
                let result = Err(Refusal::CatchingUp);
                transfer.handle_served(net, Served { owner, slot: leg.slot, result });
            }
        }
        assert_eq!(order.len(), 501);
        assert!(order[..40].contains(&creditor));
    });
}

#[test]
fn two_swamped_homes_are_both_passed_over_unless_all_round_trips_are_as_late() {
    for (lateness, asked) in [(0, [Ask(2), Ask(3), Ask(4)]), (1, [Ask(0), Ask(2), Ask(3)])] {
        let (mut relay, second) = (Relay::new(), Duration::from_secs(1));
        relay.transfer.handle_lateness(lateness * second);
        for link in [LinkId(1), LinkId(2)] {
            relay.run(|transfer, net| transfer.handle_slow(net, link, second));
        }
        assert_eq!(relay.request(), asked);
    }
}

#[test]
fn a_relay_with_a_queue_on_every_link_still_serves_each_member_now_and_then() {
    let (mut relay, queue) = (Relay::new(), Duration::from_secs(3));
    for link in (1..=5).map(LinkId).chain([ORIGIN]) {
        relay.run(|transfer, net| transfer.handle_delay(net, link, Lane::Ordinary, queue));
        relay.run(|transfer, net| transfer.handle_delay(net, link, Lane::Hot, queue));
    }
    assert_eq!(relay.request(), [Ask(0)]);
    assert_eq!(relay.prove(0)[0], Done(0));
    assert_eq!(relay.request(), [Refused(0b11111, Refusal::RelayBusy)]);
}

#[test]
fn proofs_go_straight_only_to_where_a_members_word_may_send_them() {
    let at = |text: &str| text.parse::<SocketAddr>().unwrap();
    let (own, other, inner) = (at("203.0.113.1:7"), at("203.0.113.2:7"), at("10.0.0.1:7"));
    let account = Relay::new().links[ORIGIN].account;
    let sent_to = |member, address, origin, express| {
        let now = base::Now { instant: Instant(0), wall: Stamp(1) };
        let link = Link { member, address, ..Link::new(now, node(8), account, own) };
        let request = Request { express, ..publish(node(origin), Path::new(1, 2), 0) };
        express::return_address(&link, &request).map(|it| it.address)
    };
    assert_eq!(sent_to(true, Some(own), 8, Express::Wanted), Some(own));
    for (member, address, origin) in
        [(false, Some(own), 8), (true, None, 8), (true, Some(other), 8), (true, Some(own), 7)]
    {
        assert_eq!(sent_to(member, address, origin, Express::Wanted), None);
    }
    let to = |address| Express::To(Box::new(ReturnAddress { address, id: 1 }));
    assert_eq!(sent_to(true, None, 7, to(other)), Some(other));
    assert_eq!([own, other].map(|it| sent_to(true, Some(own), 8, to(it))), [Some(own), None]);
    assert_eq!([sent_to(false, None, 7, to(other)), sent_to(true, None, 7, to(inner))], [None; 2]);
}
