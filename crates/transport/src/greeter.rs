//! Handshakes under way: our dials, and the calls that we have answered.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use base::{Bucket, Identity, Instant, Map, NetworkId, NodeId, Rate};

use super::admission::{Admission, Verdict};
use super::noise::{self, Handshake, Introduction, Keys, Noise};
use super::packet::{
    self, Body, Call, ETHERNET_SIZE, LOOPBACK_SIZE, Need, Route, SAFE_SIZE, Token,
};
use crate::random;

/// How long each attempt of a dial waits, so that it ends within three seconds.
const ATTEMPTS: [Duration; 4] = [
    Duration::from_millis(300),
    Duration::from_millis(500),
    Duration::from_millis(800),
    Duration::from_millis(1000),
];
/// The first attempts of a dial only knock, if a session rests there.
const KNOCKING_ATTEMPTS: usize = 2;
/// How long an answered call may take to finish.
const CALL_LIFE: Duration = Duration::from_secs(4);
/// More calls of the loopback's size at once could fill a socket's buffer.
const LARGE_CALLS: usize = 32;
/// More than a dial sends.
const ANSWERS_A_CALL: u8 = 10;
/// A cookie is good for between one and two of these.
const COOKIE_EPOCH_US: u64 = 60_000_000;
const WARNINGS: Rate = Rate::new(0.1, 10.0);

/// A finished handshake.
pub struct Greeted {
    pub keys: Keys,
    pub peer: Introduction,
    /// From a dialer: the last message, which the host has yet to get.
    pub finish: Option<Vec<u8>>,
}

pub enum Action {
    Send(SocketAddr, Vec<u8>),
    Knock(SocketAddr, NodeId, Need),
    DialFailed(SocketAddr),
    OtherVersion(SocketAddr, u16),
}

pub struct Greeter {
    noise: Noise,
    network: [u8; 8],
    cookie_key: [u8; 32],
    admission: Admission,
    dials: Map<Route, Dial>,
    /// With the message that answered each, and how often it may still be sent.
    calls: HashMap<Route, (Handshake, Vec<u8>, u8)>,
    /// When each of those ends, in order.
    ends: VecDeque<(Instant, Route)>,
    warnings: Bucket,
    actions: VecDeque<Action>,
}

struct Dial {
    handshake: Handshake,
    message: Vec<u8>,
    expected: Option<NodeId>,
    cookie: Option<Token>,
    /// It tries the loopback's size too.
    local: bool,
    is_pressing: bool,
    /// A session rests there, so a knock may spare the handshake.
    has_keys: bool,
    /// When each attempt was made.
    attempts: Vec<Instant>,
}

impl Dial {
    fn deadline(&self) -> Instant {
        let last = self.attempts.len() - 1;
        self.attempts[last] + ATTEMPTS[last]
    }
}

impl Greeter {
    pub fn new(identity: Arc<Identity>, network: NetworkId) -> Self {
        Self {
            noise: Noise::new(identity, network),
            network: *network.0.first_chunk().expect("an id is longer"),
            cookie_key: random(),
            admission: Admission::default(),
            dials: Map::default(),
            calls: HashMap::new(),
            ends: VecDeque::new(),
            warnings: Bucket::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn reset_token(&self, route: Route) -> Token {
        self.noise.reset_token(route)
    }

    /// Gives the address a neighbour's claim to a handshake.
    pub fn remember(&mut self, neighbour: SocketAddr) {
        self.admission.remember(neighbour);
    }

    /// Whether the route's handshake is under way, so that its packets may only be early.
    pub fn is_greeting(&self, route: Route) -> bool {
        self.dials.contains_key(&route) || self.calls.contains_key(&route)
    }

    pub fn is_dialing(&self, address: SocketAddr) -> bool {
        self.dials.keys().any(|route| route.address == address)
    }

    pub fn dials(&self) -> usize {
        self.dials.len()
    }

    pub fn dial(
        &mut self,
        now: Instant,
        address: SocketAddr,
        expected: Option<NodeId>,
        local: bool,
        is_pressing: bool,
        has_keys: bool,
    ) {
        let route = Route { address, number: random(), dialed: true };
        let local = local && self.dials.len() < LARGE_CALLS;
        let mut handshake = self.noise.begin(true);
        let message = handshake.write(None).expect("the first message uses no key of the peer");
        self.dials.insert(
            route,
            Dial {
                handshake,
                message,
                expected,
                cookie: None,
                local,
                is_pressing,
                has_keys,
                attempts: vec![now],
            },
        );
        self.call(route);
    }

    /// All attempts but the last try large packets, since the first may have found nobody there,
    /// and every second one tries the safe size. The largest goes first, and the first answer decides.
    fn call(&mut self, route: Route) {
        let dial @ Dial { message, cookie, local, is_pressing, attempts, .. } = &self.dials[&route];
        if let Some(peer) = dial.expected.filter(|_| dial.has_keys) {
            let need = if *is_pressing { Need::Pressing } else { Need::Usual };
            self.actions.push_back(Action::Knock(route.address, peer, need));
            if attempts.len() <= KNOCKING_ATTEMPTS {
                return;
            }
        }
        let attempt = attempts.len() as u8 - 1;
        let marked = if *is_pressing { attempt | packet::PRESSING } else { attempt };
        let call = Call { network: self.network, attempt: marked, cookie: *cookie, noise: message };
        let (large, safe) = (attempts.len() < ATTEMPTS.len(), attempt % 2 == 1);
        let sizes = [(LOOPBACK_SIZE, large && *local), (ETHERNET_SIZE, large), (SAFE_SIZE, safe)];
        let sizes = sizes.into_iter().filter_map(|(size, is_tried)| is_tried.then_some(size));
        let calls = sizes.map(|size| packet::call(route.number, &call, size));
        self.actions.extend(calls.map(|packet| Action::Send(route.address, packet)));
    }

    /// Has the dials to `address` call at once, since our keys are of no use there.
    pub fn on_keys_lost(&mut self, now: Instant, address: SocketAddr) {
        let dials = self.dials.iter().filter(|(route, it)| route.address == address && it.has_keys);
        for route in Vec::from_iter(dials.map(|(&route, _)| route)) {
            let dial = &mut self.dials[&route];
            dial.has_keys = false;
            if dial.attempts.len() <= KNOCKING_ATTEMPTS {
                *dial.attempts.last_mut().expect("a dial begins with one") = now;
                self.call(route);
            }
        }
    }

    /// Ends a dial to `peer` at `address` without a word. Returns whether there was one.
    pub fn hang_up(&mut self, address: SocketAddr, peer: NodeId) -> bool {
        let before = self.dials.len();
        self.dials.retain(|route, dial| route.address != address || dial.expected != Some(peer));
        self.dials.len() < before
    }

    pub fn timer(&self) -> Option<Instant> {
        self.dials.values().map(Dial::deadline).min()
    }

    pub fn on_timer(&mut self, now: Instant) {
        while let Some((_, route)) = self.ends.pop_front_if(|(end, _)| *end <= now) {
            self.calls.remove(&route);
        }
        let due = self.dials.iter().filter(|(_, dial)| dial.deadline() <= now);
        for route in Vec::from_iter(due.map(|(&route, _)| route)) {
            let attempts = &mut self.dials[&route].attempts;
            if attempts.len() == ATTEMPTS.len() {
                self.fail(route);
            } else {
                attempts.push(now);
                self.call(route);
            }
        }
    }

    fn fail(&mut self, route: Route) -> bool {
        let dialing = self.dials.swap_remove(&route).is_some();
        self.actions.extend(dialing.then_some(Action::DialFailed(route.address)));
        dialing
    }

    /// Returns the reply to a call that took `size` bytes, at a node that has so many `links`.
    pub fn on_call(
        &mut self,
        now: Instant,
        route: Route,
        call: &Call,
        size: usize,
        links: usize,
    ) -> Option<Vec<u8>> {
        let own =
            |(it, dial): (&Route, &Dial)| it.number == route.number && dial.message == call.noise;
        if call.network != self.network {
            return Some(packet::short(route, Body::OtherNetwork));
        } else if self.dials.iter().any(own) {
            return Some(packet::short(route, Body::Busy));
        }
        if !self.calls.contains_key(&route) {
            let epoch = now.0 / COOKIE_EPOCH_US;
            let cookie = |epoch: u64| noise::token(&self.cookie_key, &(route, epoch));
            let is_good = |it| {
                [epoch, epoch.wrapping_sub(1)].iter().any(|&at| noise::is_same(&it, &cookie(at)))
            };
            let validated = call.cookie.is_some_and(is_good);
            match self.admission.judge(now, route.address, validated, self.calls.len(), links) {
                Verdict::Refuse => return Some(packet::short(route, Body::Busy)),
                Verdict::Validate => return Some(packet::short(route, Body::Retry(cookie(epoch)))),
                Verdict::Accept => {}
            }
            let mut handshake = self.noise.begin(false);
            handshake.read_call(call.noise).then_some(())?;
            let message = handshake.write(Some(self.noise.introduce(route, Duration::ZERO, 0)))?;
            self.calls.insert(route, (handshake, message, ANSWERS_A_CALL));
            self.ends.push_back((now + CALL_LIFE, route));
        }
        let (_, noise, left) = self.calls.get_mut(&route)?;
        *left = left.checked_sub(1)?;
        let mut answer = packet::short(route, Body::Answer { attempt: call.attempt, noise });
        if size >= ETHERNET_SIZE {
            answer.resize(packet::size_within(size), 0);
        }
        Some(answer)
    }

    /// Takes a packet of `size` bytes that names no link.
    pub fn on_packet(
        &mut self,
        now: Instant,
        route: Route,
        body: &Body,
        size: usize,
    ) -> Option<Greeted> {
        match *body {
            Body::Answer { attempt, noise } => {
                return self.on_answer(now, route, attempt, noise, size);
            }
            Body::Finish(_, noise) => {
                let peer = self.calls.get_mut(&route)?.0.read(noise)?;
                return Some(Greeted {
                    keys: self.calls.remove(&route)?.0.finish(),
                    peer,
                    finish: None,
                });
            }
            Body::Retry(cookie) => {
                let dial = self.dials.get_mut(&route).filter(|dial| dial.cookie.is_none())?;
                (dial.cookie, *dial.attempts.last_mut()?) = (Some(cookie), now);
                self.call(route);
            }
            Body::Busy => _ = self.fail(route),
            Body::OtherNetwork if self.fail(route) => {
                self.warn(now, route.address, "has another charter")
            }
            _ => {}
        }
        None
    }

    fn on_answer(
        &mut self,
        now: Instant,
        route: Route,
        attempt: u8,
        noise: &[u8],
        size: usize,
    ) -> Option<Greeted> {
        let dial = self.dials.get_mut(&route)?;
        let trip = now - *dial.attempts.get(usize::from(attempt & !packet::PRESSING))?;
        let peer = Introduction { trip, carried: size, ..dial.handshake.read(noise)? };
        let is_expected = dial.expected.is_none_or(|key| key == peer.id);
        let own = is_expected.then(|| self.noise.introduce(route, trip, peer.carried));
        let Some(finish) = own.and_then(|own| dial.handshake.write(Some(own))) else {
            self.fail(route);
            return None;
        };
        let handshake = self.dials.swap_remove(&route)?.handshake;
        self.admission.remember(route.address);
        Some(Greeted { keys: handshake.finish(), peer, finish: Some(finish) })
    }

    pub fn on_foreign_call(&mut self, now: Instant, address: SocketAddr, version: u32) {
        let problem = mesh::mismatch(version as u16);
        self.warn(now, address, &format!("speaks {problem}"));
    }

    pub fn on_foreign_answer(&mut self, now: Instant, route: Route, version: u32) {
        if self.fail(route) {
            self.on_foreign_call(now, route.address, version);
            self.actions.push_back(Action::OtherVersion(route.address, version as u16));
        }
    }

    fn warn(&mut self, now: Instant, address: SocketAddr, problem: &str) {
        if self.warnings.take(now, WARNINGS, 1.0) {
            tracing::warn!(%address, "that node {problem}");
        }
    }
}
