//! Two transports in made-up time, on a path that can be cut, narrowed or moved.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Identity, Instant, NetworkId, OperatorId};
use mesh::frame::Purpose;
use mesh::{LinkId, Urgency};

use crate::packet::{Body, Head, Packet};
use crate::{Clock, Datagram, Event, Handling, Options, Transport, Wire};

const STEP: Duration = Duration::from_millis(20);

/// The packets that one end has sent, and those that have come to it.
#[derive(Clone, Default)]
struct Tray {
    sent: Arc<Mutex<Vec<Vec<u8>>>>,
    come: Arc<Mutex<Vec<Datagram>>>,
}

impl Wire for Tray {
    fn address(&self) -> SocketAddr {
        address(0)
    }

    fn receive(&mut self, _: Instant, into: &mut Vec<Datagram>) -> Duration {
        into.append(&mut self.come.lock().unwrap());
        Duration::ZERO
    }

    fn send(&mut self, _: Instant, _: (SocketAddr, Option<IpAddr>), packet: &[u8], _: usize) {
        self.sent.lock().unwrap().push(packet.into());
    }

    fn machine_load(&mut self, _: Instant) -> f32 {
        0.0
    }

    fn segments(&self) -> usize {
        1
    }

    fn next_due(&self) -> Option<Instant> {
        None
    }
}

fn address(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 1).into()
}

fn identity(end: usize) -> Identity {
    Identity::from_seed([end as u8 + 1; 32])
}

/// As a core would, it greets each link, and keeps the one whose greeting came last.
struct End {
    net: Transport,
    tray: Tray,
    seen_at: SocketAddr,
    link: Option<LinkId>,
    ups: usize,
    answered_knocks: usize,
    failed_dials: usize,
    /// The first byte of each batch but the greetings.
    frames: Vec<u8>,
}

impl End {
    fn new(end: usize) -> Self {
        let (tray, seen_at) = (Tray::default(), address(end as u8));
        let options = Options {
            identity: Arc::new(identity(end)),
            network: NetworkId([0; 32]),
            listen: seen_at,
            reachable: true,
            uplink: None,
            impairment: None,
            clock: Clock::start(),
        };
        let net = Transport::over(Box::new(tray.clone()), options);
        let (link, ups, answered_knocks, failed_dials, frames) = Default::default();
        Self { net, tray, seen_at, link, ups, answered_knocks, failed_dials, frames }
    }

    fn turn(&mut self, now: Instant, are_members: bool) {
        self.net.receive(now);
        while let Some(event) = self.net.poll(now) {
            match event {
                Event::Up { link, .. } => {
                    self.ups += 1;
                    let hello = Handling { purpose: Purpose::Overlay, ..Urgency::First.into() };
                    self.net.send(now, link, hello, |it| it.push(0));
                }
                Event::Batch { link, bytes, .. } if bytes[0] == 0 => {
                    self.link.replace(link).into_iter().for_each(|old| self.net.close(now, old));
                    if are_members {
                        self.net.identify(link, OperatorId([1; 32]));
                    }
                }
                Event::Batch { bytes, .. } => self.frames.push(bytes[0]),
                Event::Down { link } => _ = self.link.take_if(|it| *it == link),
                Event::KnockAnswered { .. } => self.answered_knocks += 1,
                Event::DialFailed { .. } => self.failed_dials += 1,
                _ => {}
            }
        }
        self.net.flush(now);
    }
}

struct Pair {
    ends: [End; 2],
    now: Instant,
    /// For the packets of each end.
    is_cut: [bool; 2],
    widest: usize,
    are_members: bool,
    /// The second end reads only what 0.4.0 would, and writes no more.
    is_mixed: bool,
    /// What has got through.
    passed: Vec<Vec<u8>>,
}

impl Pair {
    fn linked(adjust: impl FnOnce(&mut Self)) -> Self {
        let mut pair = Self {
            ends: [0, 1].map(End::new),
            now: Instant(1),
            is_cut: [false; 2],
            widest: usize::MAX,
            are_members: true,
            is_mixed: false,
            passed: Vec::new(),
        };
        adjust(&mut pair);
        pair.dial(0);
        pair.pass(2000);
        assert!(pair.is_linked());
        pair
    }

    /// The `ends` have sent frame 1 into a cut, which has now healed.
    fn after_a_cut(ends: &[usize], adjust: impl FnOnce(&mut Self)) -> Self {
        let mut pair = Self::linked(adjust);
        pair.cut(ends);
        pair
    }

    fn cut(&mut self, ends: &[usize]) {
        self.is_cut = [true; 2];
        ends.iter().for_each(|&end| self.send(end, 1, 10));
        self.pass(4000);
        assert!(ends.iter().all(|&end| self.ends[end].link.is_none()));
        self.is_cut = [false; 2];
        self.passed.clear();
    }

    fn dial(&mut self, end: usize) {
        let (to, peer) = (address(1 - end as u8), identity(1 - end).id());
        self.ends[end].net.dial(self.now, to, Some(peer));
    }

    fn knock(&mut self, end: usize) {
        self.ends[end].net.knock(self.now, address(1 - end as u8), identity(1 - end).id(), false);
    }

    fn send(&mut self, end: usize, byte: u8, length: usize) {
        let End { net, link: Some(link), .. } = &mut self.ends[end] else { return };
        net.send(self.now, *link, Urgency::Normal.into(), |it| it.extend(vec![byte; length]));
    }

    fn deliver(&mut self, from: usize, packet: &[u8]) {
        let datagram =
            Datagram { from: self.ends[from].seen_at, local_ip: None, bytes: packet.into() };
        self.ends[1 - from].tray.come.lock().unwrap().push(datagram);
    }

    fn pass(&mut self, millis: u64) {
        let until = self.now + Duration::from_millis(millis);
        while self.now < until {
            for from in [0, 1] {
                let sent = std::mem::take(&mut *self.ends[from].tray.sent.lock().unwrap());
                for mut packet in sent {
                    match Packet::parse(&packet) {
                        _ if !self.is_mixed => {}
                        Some(Packet::Short(Head { body, .. }, head)) => match body {
                            Body::Knock(_) | Body::Reset(_) => packet.truncate(head),
                            body => assert!(!matches!(body, Body::Renewed(..))),
                        },
                        _ => {}
                    }
                    if !self.is_cut[from] && packet.len() <= self.widest {
                        self.deliver(from, &packet);
                        self.passed.push(packet);
                    }
                }
            }
            self.now = self.now + STEP;
            self.ends.iter_mut().for_each(|end| end.turn(self.now, self.are_members));
        }
    }

    fn is_linked(&self) -> bool {
        self.ends.iter().all(|end| end.link.is_some())
    }

    fn has_shaken_hands(&self) -> bool {
        self.passed.iter().any(|it| matches!(Packet::parse(it), Some(Packet::Call(..))))
    }

    /// Requires that long frames get through both ways, and that no earlier one ever has.
    #[track_caller]
    fn assert_works(&mut self) {
        [0, 1].into_iter().for_each(|end| self.send(end, 2, 5000));
        self.pass(1000);
        assert_eq!(self.ends.each_mut().map(|end| std::mem::take(&mut end.frames)), [[2], [2]]);
    }

    /// What follows a knock that finds no keys.
    #[track_caller]
    fn assert_heals_by_a_handshake(&mut self) {
        self.knock(0);
        self.pass(40);
        assert_eq!(self.ends[0].answered_knocks, 1);
        self.dial(0);
        self.pass(100);
        assert!(self.is_linked() && self.has_shaken_hands());
        self.assert_works();
    }
}

#[test]
fn one_knock_heals_a_link_in_one_round_trip_without_its_queues_however_often_it_is_cut() {
    let mut pair = Pair::linked(|_| {});
    for ends in [&[0][..], &[0, 1]].repeat(70) {
        pair.cut(ends);
        pair.knock(0);
        pair.pass(40);
        assert!(pair.ends[0].link.is_some());
        pair.pass(1000);
        assert!(pair.passed.len() <= 4, "{} packets", pair.passed.len());
        pair.assert_works();
    }
}

#[test]
fn an_end_that_has_not_noticed_the_cut_heals_the_link_by_using_it() {
    let mut pair = Pair::after_a_cut(&[0], |_| {});
    pair.send(1, 1, 10);
    pair.pass(120);
    assert!(pair.is_linked() && !pair.has_shaken_hands());
    pair.assert_works();
}

#[test]
fn ends_that_knock_or_dial_at_once_get_one_link_and_no_failure() {
    for (first, second) in
        [(Pair::knock as fn(&mut Pair, usize), Pair::dial), (Pair::dial, Pair::dial)]
    {
        let mut pair = Pair::after_a_cut(&[0, 1], |_| {});
        first(&mut pair, 0);
        second(&mut pair, 1);
        pair.pass(4000);
        assert_eq!(pair.ends.each_ref().map(|end| (end.ups, end.failed_dials)), [(2, 0); 2]);
        assert!(!pair.has_shaken_hands());
        pair.assert_works();
    }
}

#[test]
fn a_peer_that_has_restarted_is_dialed() {
    let mut pair = Pair::after_a_cut(&[0], |_| {});
    pair.ends[1] = End::new(1);
    pair.assert_heals_by_a_handshake();
}

#[test]
fn a_dial_to_a_peer_that_has_restarted_takes_one_more_round_trip() {
    let mut pair = Pair::after_a_cut(&[0], |_| {});
    pair.ends[1] = End::new(1);
    pair.dial(0);
    pair.pass(160);
    assert!(pair.is_linked());
}

#[test]
fn an_end_that_nat_has_moved_dials_at_its_first_knock() {
    for ends in [&[0][..], &[0, 1]] {
        let mut pair = Pair::after_a_cut(ends, |_| {});
        pair.ends[0].seen_at = address(9);
        pair.assert_heals_by_a_handshake();
    }
}

#[test]
fn a_peer_that_knows_no_generations_is_knocked_and_dialed() {
    Pair::after_a_cut(&[0], |pair| pair.is_mixed = true).assert_heals_by_a_handshake();
    let mut pair = Pair::after_a_cut(&[0], |pair| pair.is_mixed = true);
    pair.send(1, 1, 10);
    pair.pass(80);
    assert!(pair.ends[1].link.is_none(), "its old link was not reset");
}

#[test]
fn a_strangers_keys_are_not_kept() {
    Pair::after_a_cut(&[0], |pair| pair.are_members = false).assert_heals_by_a_handshake();
}

#[test]
fn a_path_that_has_narrowed_gets_a_handshake_and_smaller_packets() {
    let mut pair = Pair::linked(|_| {});
    pair.widest = 1300;
    pair.send(0, 1, 1400);
    pair.pass(15_000);
    pair.dial(0);
    pair.pass(3000);
    assert!(pair.is_linked());
    pair.assert_works();
}

#[test]
fn packets_that_are_replayed_or_altered_begin_and_end_nothing() {
    let mut pair = Pair::after_a_cut(&[0, 1], |_| {});
    pair.knock(0);
    pair.pass(2000);
    let recorded = std::mem::take(&mut pair.passed);
    for is_resting in [false, true] {
        if is_resting {
            pair.cut(&[0, 1]);
        }
        // What a resting end answers would tell the other that it is back.
        pair.is_cut = [true; 2];
        for packet in &recorded {
            for at in 0..40.min(packet.len()) {
                let mut altered = packet.clone();
                altered[at] ^= 2;
                [0, 1].into_iter().for_each(|from| pair.deliver(from, &altered));
            }
            [0, 1].into_iter().for_each(|from| pair.deliver(from, packet));
        }
        pair.pass(1000);
        assert_eq!(pair.ends.each_ref().map(|end| end.ups), [2; 2]);
        assert_eq!(pair.is_linked(), !is_resting);
        pair.is_cut = [false; 2];
    }
}

#[test]
fn after_any_cuts_knocks_and_dials_one_dial_brings_a_link_that_works() {
    let mut renewed = 0;
    for seed in 0..300 {
        let (mut pair, mut rng) = (Pair::linked(|_| {}), fastrand::Rng::with_seed(seed));
        for _ in 0..40 {
            let end = rng.usize(..2);
            match rng.u8(..5) {
                0 => pair.is_cut = [rng.bool(), rng.bool()],
                1 | 2 => pair.send(end, 1, 1 << rng.u8(..13)),
                _ if pair.ends[end].link.is_some() => {}
                3 => pair.knock(end),
                _ => pair.dial(end),
            }
            pair.pass(1 << rng.u8(..13));
        }
        pair.is_cut = [false; 2];
        [0, 1].into_iter().for_each(|end| pair.send(end, 1, 10));
        pair.pass(12_000);
        if let Some(end) = pair.ends.iter().position(|end| end.link.is_none()) {
            pair.dial(end);
            pair.pass(3000);
        }
        let is_renewed = |it: &Vec<u8>| {
            matches!(
                Packet::parse(it),
                Some(Packet::Short(Head { body: Body::Renewed(..), .. }, _))
            )
        };
        renewed += usize::from(pair.passed.iter().any(is_renewed));
        pair.ends.iter_mut().for_each(|end| end.frames.clear());
        assert!(pair.is_linked(), "seed {seed}");
        pair.assert_works();
    }
    assert!(renewed > 100, "{renewed}");
}
