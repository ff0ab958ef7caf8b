//! This node's own addresses, and whether others can reach it there.
//!
//! A *test* asks a few stores, of different operators, where they see this node and to call it back.
//! Each sends a token from a port that this node has never sent to, so it gets past a router or a
//! firewall only where a stranger's dial would. A store that is given no address takes one that passes.
//!
//! Stores that move together lose each other, and so their observers. One that is short of observers
//! asks those that it has where they see the others. If it stays alone with one, it follows that one's word,
//! and goes back if another observer reaches it at the old address.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use base::{Instant, Map, NodeId, Set, codec};
use membership::{Directory, MAX_ADDRESSES, Seat, Store};

use super::plan::Plan;
use super::scope::{is_private, is_same_family};
use crate::api::AddressStatus;
use crate::link::Links;
use crate::machine::{LinkId, Output};
use crate::wire::frame::Frame;
use crate::wire::meeting::{CallBacks, Note};

const OBSERVERS: usize = 4;
/// The operators whose word it takes, if the network has so many.
const AGREEING: usize = 2;
/// How long a store waits for those before it moves on the word of one.
const ALONE: Duration = Duration::from_secs(60);
const TRIES: u8 = 3;
const TRY_TIME: Duration = Duration::from_secs(1);
/// The least time before a test. It doubles with each that fails.
const PAUSE: Duration = Duration::from_secs(2);
/// The longest: for a store that has not passed or a node that has lately moved, and for any other.
const WARY_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Only use finds a link dead. So a store pings an observer when it has heard none for this long.
const SILENCE: Duration = Duration::from_secs(15);

struct Observer {
    link: LinkId,
    store: Store,
    /// Where it has been asked to call, and whether that call has come.
    calls: Map<SocketAddr, bool>,
    unanswered: u8,
    sees: Option<SocketAddr>,
}

#[derive(Default)]
struct Test {
    observers: Vec<Observer>,
    /// The calls that are awaited, with their observers.
    tokens: Map<u64, (usize, SocketAddr)>,
    /// The lost stores that each observer has been asked about, and has not answered for.
    questions: Set<(LinkId, NodeId)>,
    tries: u8,
}

pub struct Whereabouts {
    id: NodeId,
    stores: bool,
    /// No observer may guess another's tokens.
    secret: [u8; 32],
    given: Vec<SocketAddr>,
    /// Where the socket is, on this machine's own network.
    local: Option<SocketAddr>,
    /// What a store that is given none has found, and until then where it was last listed.
    found: Option<SocketAddr>,
    listed: Option<SocketAddr>,
    /// What a store should list.
    listing: Vec<SocketAddr>,
    seen: Option<IpAddr>,
    /// Whether each address was open, if the last test could tell.
    verdicts: Map<SocketAddr, bool>,
    /// An address that this store would have taken, but for the want of a second observer, and since when.
    unconfirmed: Option<(SocketAddr, Instant)>,
    /// The one that it has left on the word of one observer.
    former: Option<SocketAddr>,
    /// The stores that have been listed at this one's IP address.
    housemates: Set<NodeId>,
    test: Option<Box<Test>>,
    /// Of the next test, or the next step of this one.
    due: Instant,
    /// Those of the last test. A change of address ends their links.
    observers: Vec<LinkId>,
    next_ping: Instant,
    /// An old address may work for a while after a change.
    wary_until: Instant,
    failures: u32,
    tests: u64,
}

impl Whereabouts {
    pub fn new(
        now: Instant,
        id: NodeId,
        given: Option<SocketAddr>,
        stores: bool,
        secret: [u8; 32],
    ) -> Self {
        Self {
            id,
            stores,
            secret,
            given: given.into_iter().collect(),
            local: None,
            found: None,
            listed: None,
            listing: Vec::new(),
            seen: None,
            verdicts: Map::default(),
            unconfirmed: None,
            former: None,
            housemates: Set::default(),
            test: None,
            due: now + PAUSE,
            observers: Vec::new(),
            next_ping: now,
            wary_until: now,
            failures: 0,
            tests: 0,
        }
    }

    /// The main address, if it was given or has passed a test.
    pub fn own(&self) -> Option<SocketAddr> {
        self.given.first().copied().or(self.found)
    }

    /// The one that this node gives out.
    pub fn address(&self) -> Option<SocketAddr> {
        self.own().or(self.listed)
    }

    pub fn listing(&self) -> &[SocketAddr] {
        &self.listing
    }

    /// The IP address that this node's packets come from, as most of the last observers saw it.
    pub fn seen(&self) -> Option<IpAddr> {
        self.seen
    }

    /// Whether `store` is on this node's side of a router. After a change, either may be listed anew first.
    pub fn is_beside(&self, store: &Store) -> bool {
        let own = [self.seen, self.address().map(|it| it.ip())];
        !is_private(store.address.ip()) && own.contains(&Some(store.address.ip()))
    }

    pub fn set_given(&mut self, now: Instant, given: Vec<SocketAddr>, local: Option<SocketAddr>) {
        let is_same =
            given.len() == self.given.len() && given.iter().all(|it| self.given.contains(it));
        if !is_same || local != self.local {
            self.test_by(now + PAUSE);
        }
        (self.given, self.local) = (given, local);
    }

    /// A test that is under way begins again, since its calls may have been made before some change.
    pub fn test_by(&mut self, at: Instant) {
        (self.test, self.due, self.failures) = (None, self.due.min(at), 0);
    }

    /// Call whenever the directory or the addresses may have changed.
    pub fn review(&mut self, directory: &Directory) {
        if self.given.len() > 1 {
            self.given.sort_by_key(|it| !directory.suits(&self.id, *it));
        }
        if !self.stores {
            return;
        }
        let store = directory.ever_listed(&self.id);
        let before = store.map(|it| directory.addresses(it)).unwrap_or_default();
        self.listed = before.first().copied();
        if self.is_seeking() {
            let ip = self.address().map(|it| it.ip()).filter(|it| !is_private(*it));
            let beside = directory.stores().filter(|it| Some(it.address.ip()) == ip);
            self.housemates.extend(beside.map(|it| it.id));
        }
        let Some(main) = self.own() else { return self.listing = before.to_vec() };
        self.listing = if self.given.is_empty() { vec![main] } else { self.given.clone() };
        // Many routers do not turn packets back. Only a store behind the same one has a use for this.
        let is_of_use = || {
            before.iter().any(|it| is_private(it.ip()))
                || directory.stores().any(|it| it.id != self.id && it.address.ip() == main.ip())
        };
        let is_new = |it: &SocketAddr| is_private(it.ip()) && !self.listing.contains(it);
        let local = self.local.filter(|it| is_new(it) && !is_private(main.ip()) && is_of_use());
        self.listing.truncate(MAX_ADDRESSES - usize::from(local.is_some()));
        self.listing.extend(local);
    }

    pub fn on_seen(&mut self, link: LinkId, address: SocketAddr) {
        let observers = self.test.iter_mut().flat_map(|it| &mut it.observers);
        for observer in observers.filter(|it| it.link == link) {
            observer.unanswered = observer.unanswered.saturating_sub(1);
            observer.sees = Some(address).filter(|it| is_same_family(*it, observer.store.address));
        }
    }

    pub fn on_called_back(&mut self, token: u64) {
        if let Some(test) = &mut self.test
            && let Some((observer, address)) = test.tokens.swap_remove(&token)
        {
            test.observers[observer].calls.insert(address, true);
        }
    }

    /// Whether the observer on `link` was asked where `store` is. Each question takes one answer.
    pub fn take_question(&mut self, link: LinkId, store: NodeId) -> bool {
        self.test.as_mut().is_some_and(|it| it.questions.swap_remove(&(link, store)))
    }

    /// Returns whether a test has ended.
    pub fn tick(
        &mut self,
        now: Instant,
        (links, plan, directory): (&Links, &Plan, &Directory),
        out: &mut Vec<Output>,
    ) -> bool {
        if self.observers.iter().any(|it| links.get(*it).is_none()) {
            self.observers.clear();
            self.test_by(now + PAUSE);
        }
        let is_silent = |link: &LinkId| now - links[*link].last_heard >= SILENCE;
        if self.stores && self.next_ping <= now && self.observers.iter().all(is_silent) {
            self.next_ping = now + SILENCE;
            let ping = |&link| Output::Send { link, frame: Frame::Overlay(Box::new(Note::Ping)) };
            out.extend(self.observers.first().map(ping));
        }
        if now < self.due {
            return false;
        }
        let mut test = self.test.take().unwrap_or_default();
        if let Some(seen) = test.seen()
            && self.seen.replace(seen).is_some_and(|before| before != seen)
        {
            self.wary_until = now + LONGEST_PAUSE;
        }
        let keepers = plan.custodians().iter().chain(plan.keepers());
        let stores = keepers.filter_map(|id| directory.live_store(id));
        let is_linked_inside = |it: &Store| {
            !is_private(it.address.ip())
                && links.to(&it.id).is_some_and(|(_, link)| is_private(link.reached_at.ip()))
        };
        // Or one observer could do away with a second, by saying that it sees us at that one's address.
        let may_move = self.is_seeking() && self.address().is_some();
        let is_beside =
            |it: &Store| self.is_beside(it) && (!may_move || self.housemates.contains(&it.id));
        let outside: Vec<_> = stores.filter(|it| !is_beside(it) && !is_linked_inside(it)).collect();
        let needed = operators(&outside).clamp(1, AGREEING);
        let verdict = |address| test.verdict(address, needed);
        let has_passed = test.tries > 0
            && (self.address().is_some() || !self.stores && test.seen().is_some())
            && self.claimed().all(|it| verdict(it) == Some(true) || !test.has_tried(it));
        if has_passed || test.tries == TRIES {
            self.conclude(now, &test, (&outside, needed));
            return true;
        }
        test.recruit(&outside, links);
        if test.observers.is_empty() {
            self.verdicts.clear();
            self.unconfirmed = None;
        } else {
            if self.stores && test.answering().count() < needed {
                self.ask_for_lost(&mut test, &outside, links, out);
            }
            self.ask(&mut test, directory, out);
            self.observers.clear();
            (self.test, self.due) = (Some(test), now + TRY_TIME);
        }
        false
    }

    /// The addresses that stores elsewhere should be able to reach.
    fn claimed(&self) -> impl Iterator<Item = SocketAddr> {
        let main = self.address();
        let is_local = move |it: &SocketAddr| {
            is_private(it.ip()) && main.is_some_and(|main| !is_private(main.ip()))
        };
        main.into_iter().chain(self.given.iter().skip(1).copied().filter(move |it| !is_local(it)))
    }

    /// Those, and then the ones that a store could take in their place. A router may forward the port
    /// that we listen on, and yet send our own packets from another.
    fn candidates(&self, test: &Test) -> Vec<SocketAddr> {
        let seen = test.observers.iter().filter(|_| self.is_seeking()).filter_map(|it| it.sees);
        let forwarded = seen.clone().filter_map(|it| Some((it.ip(), self.local?.port()).into()));
        let all: Set<_> = self.claimed().chain(forwarded).chain(seen).collect();
        all.into_iter().take(CallBacks::new().capacity()).collect()
    }

    fn is_seeking(&self) -> bool {
        self.stores && self.given.is_empty()
    }

    fn ask(&self, test: &mut Test, directory: &Directory, out: &mut Vec<Output>) {
        let (candidates, mut frames) = (self.candidates(test), Vec::new());
        for (index, observer) in test.observers.iter_mut().enumerate() {
            let (own, mut calls) = (directory.addresses(&observer.store), CallBacks::new());
            for &address in &candidates {
                let is_able = own.iter().any(|it| is_same_family(*it, address));
                if is_able && !*observer.calls.entry(address).or_default() {
                    let named = codec::encode(&(self.tests, observer.store.id, address));
                    let hash = blake3::keyed_hash(&self.secret, &named);
                    let token = hash.as_bytes().first_chunk().expect("a hash is longer");
                    test.tokens.insert(u64::from_le_bytes(*token), (index, address));
                    calls.push((address, u64::from_le_bytes(*token)));
                }
            }
            if !calls.is_empty() || observer.sees.is_none() {
                observer.unanswered += 1;
                let frame = Frame::Overlay(Box::new(Note::Look(Box::new(calls))));
                frames.push(Output::Send { link: observer.link, frame });
            }
        }
        test.tries += 1;
        out.push(Output::AwaitCalls(test.tokens.keys().copied().collect()));
        out.extend(frames);
    }

    /// Asks where some of those `stores` are that it has no link to. They take turns, since any may be down.
    fn ask_for_lost(
        &self,
        test: &mut Test,
        stores: &[&Store],
        links: &Links,
        out: &mut Vec<Output>,
    ) {
        let Some(link) = test.answering().next() else { return };
        let lost: Set<_> =
            stores.iter().map(|it| it.id).filter(|it| links.direct_to(it).is_none()).collect();
        let first = self.tests as usize * OBSERVERS % lost.len().max(1);
        for &store in lost.iter().cycle().skip(first).take(OBSERVERS.min(lost.len())) {
            test.questions.insert((link, store));
            out.push(Output::Send { link, frame: Frame::Overlay(Box::new(Note::Where(store))) });
        }
    }

    /// Takes the address that `test` has shown, if enough of the stores `outside` agree.
    fn follow(&mut self, now: Instant, test: &Test, (outside, needed): (&[&Store], usize)) {
        let candidates = self.candidates(test);
        let open =
            |needed| candidates.iter().copied().find(|it| test.verdict(*it, needed) == Some(true));
        if let Some(address) = open(needed).or(self.former.filter(|it| test.has_reached(*it))) {
            (self.found, self.former) = (Some(address), None);
        }
        let before = self.unconfirmed;
        let dated = |new| before.filter(|it| it.0 == new).unwrap_or((new, now));
        self.unconfirmed = open(1).filter(|it| Some(*it) != self.address()).map(dated);
        if let (Some(old), Some((new, since))) = (self.address(), self.unconfirmed)
            && now - since >= ALONE
            && test.answering().count() == 1
            && !test.has_reached(old)
            && outside.iter().all(|it| it.address.ip() != new.ip())
        {
            self.former.get_or_insert(old);
            (self.found, self.unconfirmed) = (Some(new), None);
        }
    }

    fn conclude(&mut self, now: Instant, test: &Test, (outside, needed): (&[&Store], usize)) {
        let candidates = self.candidates(test);
        if self.is_seeking() {
            self.follow(now, test, (outside, needed));
        }
        let before = std::mem::take(&mut self.verdicts);
        for address in candidates {
            // A lone observer may say that an address is closed, since that only brings a warning.
            let verdict =
                test.verdict(address, needed).or(test.verdict(address, 1).filter(|it| !it));
            self.verdicts.extend(verdict.map(|it| (address, it)));
        }
        let has_passed = match self.address() {
            Some(address) => test.verdict(address, needed) == Some(true),
            None => !self.stores && test.seen().is_some(),
        };
        self.failures = if has_passed { 0 } else { self.failures + 1 };
        let longest = if self.stores { WARY_PAUSE } else { LONGEST_PAUSE };
        let pause = PAUSE.saturating_mul(2_u32.saturating_pow(self.failures) / 2).min(longest);
        let calm = if now < self.wary_until { WARY_PAUSE } else { LONGEST_PAUSE };
        self.due = now + if has_passed { calm } else { pause };
        self.observers = test.observers.iter().map(|it| it.link).collect();
        self.tests += 1;
        if let Some(trouble) = self.trouble().filter(|_| self.verdicts != before) {
            tracing::warn!("{trouble}");
        }
    }

    /// Why others cannot reach this node, if a test has shown that.
    pub fn trouble(&self) -> Option<String> {
        let is_closed = |it: &SocketAddr| self.verdicts.get(it) == Some(&false);
        if self.is_seeking() {
            if let Some((old, (new, _))) = self.address().filter(is_closed).zip(self.unconfirmed) {
                return Some(format!(
                    "others cannot reach this store at its address {old}; one store reaches it at {new}, but a move waits a minute or more for the word of a second operator's store. Start those that are down, or set `address`"
                ));
            }
            let (&tried, _) = self.verdicts.iter().find(|(it, _)| Some(it.ip()) == self.seen)?;
            return self.address().map_or(is_closed(&tried), |it| is_closed(&it)).then(|| {
                format!(
                    "others cannot reach this store at its address {tried}; forward that UDP port to it, and open it in any firewall. Behind a provider's own NAT, only a relay can run"
                )
            });
        }
        let closed = self.claimed().find(is_closed)?;
        let is_elsewhere = |ip: &IpAddr| ip.is_ipv4() == closed.is_ipv4() && *ip != closed.ip();
        let remedy = match self.seen.filter(is_elsewhere) {
            Some(ip) => format!(
                "they see it at {ip}, so change `address` or what its name stands for, or leave it out"
            ),
            None => "open or forward that UDP port, or fix `address`".into(),
        };
        Some(format!("others cannot reach this node at its address {closed}; {remedy}"))
    }

    pub fn status(&self) -> AddressStatus {
        let is_open = self.address().is_some_and(|it| self.verdicts.get(&it) == Some(&true));
        AddressStatus {
            given_out: if self.stores { self.listing.clone() } else { self.given.clone() },
            seen: self.seen,
            reachable: self.trouble().map(|_| false).or(is_open.then_some(true)),
            trouble: self.trouble(),
            tests: self.tests,
        }
    }
}

impl Test {
    fn recruit(&mut self, stores: &[&Store], links: &Links) {
        for &store in stores {
            let operator = store.operator_seat();
            if self.observers.len() < OBSERVERS
                && self.observers.iter().all(|it| it.store.operator_seat() != operator)
                && let Some((link, _)) =
                    links.direct_to(&store.id).filter(|it| it.1.welcomed.is_some())
            {
                let (store, calls) = (store.clone(), Map::default());
                self.observers.push(Observer { link, store, calls, unanswered: 0, sees: None });
            }
        }
    }

    /// The links of the observers that have answered.
    fn answering(&self) -> impl Iterator<Item = LinkId> {
        self.observers.iter().filter(|it| it.sees.is_some()).map(|it| it.link)
    }

    fn has_tried(&self, address: SocketAddr) -> bool {
        self.observers.iter().any(|it| it.calls.contains_key(&address))
    }

    fn has_reached(&self, address: SocketAddr) -> bool {
        self.observers.iter().any(|it| it.calls.get(&address) == Some(&true))
    }

    /// Whether `address` is open, if most observers and at least those `needed` agree. One that is
    /// silent may be down, and does not count.
    fn verdict(&self, address: SocketAddr, needed: usize) -> Option<bool> {
        let word = |it: &Observer| {
            it.calls.get(&address).copied().filter(|&came| came || it.unanswered == 0)
        };
        let count = |came| self.observers.iter().filter(|it| word(it) == Some(came)).count();
        [true, false].into_iter().find(|&it| count(it) >= needed && count(it) > count(!it))
    }

    fn seen(&self) -> Option<IpAddr> {
        let all = || self.observers.iter().filter_map(|it| Some(it.sees?.ip()));
        all().find(|ip| 2 * all().filter(|it| it == ip).count() > all().count())
    }
}

fn operators(stores: &[&Store]) -> usize {
    stores.iter().map(|it| it.operator_seat()).collect::<Set<Seat>>().len()
}
