//! Real transports on loopback, all turned by the test's own thread.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use base::{Identity, NetworkId, NodeId, OperatorId, codec};
use mesh::{LinkId, Urgency, Wait};
use transport::{Clock, Impairment, Rate};
use transport::{Event, Handling, Options, Transport};

const PATIENCE: Duration = Duration::from_secs(30);
static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);

struct End {
    net: Transport,
    up: Vec<(LinkId, NodeId)>,
    down: Vec<LinkId>,
    failed_dials: usize,
    answered_knocks: usize,
    calls_back: Vec<u64>,
    overdue: bool,
    /// The number of each frame received.
    frames: Vec<u32>,
    /// Whether it reads what arrives.
    reading: bool,
}

fn identity(key: u8) -> Identity {
    Identity::from_seed([key; 32])
}

fn filler(number: u32, length: usize) -> Vec<u8> {
    (0..length).map(|at| (at as u32 ^ number) as u8).collect()
}

impl End {
    fn new(key: u8, adjust: impl FnOnce(&mut Options)) -> Self {
        let mut options = Options {
            identity: Arc::new(identity(key)),
            network: NetworkId([0; 32]),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            reachable: true,
            clock: *CLOCK,
            uplink: None,
            impairment: None,
        };
        adjust(&mut options);
        let poll = mio::Poll::new().unwrap();
        let net = Transport::bind(options, poll.registry(), mio::Token(0)).unwrap();
        Self {
            net,
            up: vec![],
            down: vec![],
            failed_dials: 0,
            answered_knocks: 0,
            calls_back: vec![],
            overdue: false,
            frames: vec![],
            reading: true,
        }
    }

    fn plain(key: u8) -> Self {
        Self::new(key, |_| {})
    }

    fn dial(&mut self, address: SocketAddr, peer: Option<NodeId>) {
        self.net.dial(CLOCK.instant(), address, peer);
    }

    fn send(&mut self, link: LinkId, handling: impl Into<Handling>, number: u32, length: usize) {
        let frame = (number, bytes::Bytes::from(filler(number, length)));
        self.net.send(CLOCK.instant(), link, handling.into(), |batch| {
            codec::encode_into(&frame, batch)
        });
    }

    fn turn(&mut self) {
        let now = CLOCK.instant();
        self.net.set_readable();
        self.net.receive(now);
        while self.reading
            && let Some(event) = self.net.poll(now)
        {
            match event {
                Event::Up { link, peer, .. } => self.up.push((link, peer)),
                Event::Down { link } => self.down.push(link),
                Event::Overdue { overdue, .. } => self.overdue = overdue,
                Event::Slow { .. }
                | Event::Lagging { .. }
                | Event::Backlog { .. }
                | Event::Leaving { .. }
                | Event::Express(_)
                | Event::DialGap(_) => {}
                Event::DialFailed { .. } => self.failed_dials += 1,
                Event::OtherVersion { .. } => {}
                Event::KnockAnswered { .. } => self.answered_knocks += 1,
                Event::CalledBack { token } => self.calls_back.push(token),
                Event::Batch { link, bytes, .. } => {
                    assert!(!self.down.contains(&link));
                    let mut bytes = &bytes[..];
                    while !bytes.is_empty() {
                        let ((number, body), rest): ((u32, &[u8]), _) =
                            codec::decode_prefix(bytes).unwrap();
                        assert_eq!(body, filler(number, body.len()));
                        self.frames.push(number);
                        bytes = rest;
                    }
                }
            }
        }
        self.net.flush(now);
    }
}

#[track_caller]
fn until(a: &mut End, b: &mut End, mut done: impl FnMut(&mut End, &mut End) -> bool) {
    let start = Instant::now();
    while !done(a, b) {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        a.turn();
        b.turn();
        std::thread::sleep(Duration::from_micros(300));
    }
}

fn pass(a: &mut End, b: &mut End, seconds: f64) {
    let start = Instant::now();
    until(a, b, |_, _| start.elapsed().as_secs_f64() > seconds);
}

/// Links `a` to `b`, redialing as a core would, and returns the link's id at `a`.
fn link(a: &mut End, b: &mut End) -> LinkId {
    let (ours, theirs) = (a.up.len(), b.up.len());
    while a.up.len() == ours {
        let failed = a.failed_dials;
        a.dial(b.net.address(), None);
        until(a, b, |a, b| a.failed_dials > failed || (a.up.len() > ours && b.up.len() > theirs));
    }
    a.up[ours].0
}

#[test]
fn a_knock_is_tiny_and_only_the_node_that_it_seeks_answers_it() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let received = |end: &End| end.net.traffic().wire_bytes_received;
    a.net.knock(CLOCK.instant(), b.net.address(), identity(3).id(), false);
    until(&mut a, &mut b, |_, b| received(b) > 0);
    let size = received(&b);
    a.net.knock(CLOCK.instant(), b.net.address(), identity(2).id(), false);
    until(&mut a, &mut b, |a, _| a.answered_knocks > 0);
    assert_eq!((size, received(&a), a.answered_knocks), (14, 6, 1));
    assert!(a.up.is_empty() && b.up.is_empty());
}

#[test]
fn a_call_back_is_tiny_comes_from_another_port_and_counts_only_if_awaited() {
    let (mut a, mut b, now) = (End::plain(1), End::plain(2), CLOCK.read());
    let mut call = |address, token| a.net.perform(now, mesh::Output::CallBack { address, token });
    let plain = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    plain.set_read_timeout(Some(PATIENCE)).unwrap();
    call(plain.local_addr().unwrap(), 1);
    b.net.perform(now, mesh::Output::AwaitCalls(vec![7, 8]));
    [6, 7, 7, 8].into_iter().for_each(|token| _ = call(b.net.address(), token));
    until(&mut a, &mut b, |_, b| b.calls_back.contains(&8));
    assert_eq!(b.calls_back, [7, 8]);
    let (size, from) = plain.recv_from(&mut [0; 99]).unwrap();
    assert!(size == 14 && from != a.net.address(), "{size} B from {from}");
}

#[test]
fn every_frame_arrives_once_through_loss_and_reordering() {
    let bad = |seed| {
        let table = format!("rtt = '10ms'\njitter = '6ms'\nloss_percent = 5.0\nseed = {seed}");
        End::new(seed, |options| options.impairment = Some(toml::from_str(&table).unwrap()))
    };
    let (mut a, mut b) = (bad(1), bad(2));
    let link = link(&mut a, &mut b);
    assert_eq!((a.up[0].1, b.up[0].1), (identity(2).id(), identity(1).id()));
    let (mut rng, mut sent) = (fastrand::Rng::with_seed(3), 0);
    until(&mut a, &mut b, |a, b| {
        for _ in 0..rng.u32(..8).min(3000 - sent) {
            let urgency = [Urgency::Urgent, Urgency::Normal, Urgency::Bulk][rng.usize(..3)];
            let length = if sent % 500 == 499 { mesh::MAX_FRAME } else { rng.usize(..2000) };
            let wait = [Wait::No, Wait::ForCompany][sent as usize % 2];
            a.send(link, Handling { wait, ..urgency.into() }, sent, length);
            sent += 1;
        }
        b.frames.len() >= 3000
    });
    pass(&mut a, &mut b, 0.6);
    b.frames.sort_unstable();
    assert_eq!(b.frames, Vec::from_iter(0..3000));
    assert!(a.net.traffic().repeated_bytes > 0);
}

#[test]
fn frames_that_wait_leave_by_themselves_and_before_a_close() {
    let far = Impairment { rtt: Duration::from_millis(40), ..Impairment::default() };
    let [mut a, mut b] = [1, 2].map(|key| End::new(key, |it| it.impairment = Some(far.clone())));
    let link = link(&mut a, &mut b);
    let patient = Handling { wait: Wait::ForCompany, ..Urgency::Normal.into() };
    a.send(link, patient, 0, 10);
    until(&mut a, &mut b, |_, b| b.frames == [0]);
    a.send(link, patient, 1, 10);
    a.net.close(CLOCK.instant(), link);
    until(&mut a, &mut b, |_, b| !b.down.is_empty());
    assert_eq!(b.frames, [0, 1]);
}

/// Two ends 40 ms apart whose link has fallen quiet, and the file that blocks the first one.
fn far_pair() -> (End, End, LinkId, tempfile::TempPath) {
    let blocked = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let far = Impairment { rtt: Duration::from_millis(40), ..Impairment::default() };
    let cuttable = Impairment { blocked: Some(blocked.to_path_buf()), ..far.clone() };
    let mut a = End::new(1, |it| it.impairment = Some(cuttable));
    let mut b = End::new(2, |it| it.impairment = Some(far));
    let link = link(&mut a, &mut b);
    pass(&mut a, &mut b, 1.0);
    (a, b, link, blocked)
}

#[test]
fn a_quiet_link_sends_nothing_unless_its_node_cannot_be_dialed() {
    let (mut a, mut b, _link, _blocked) = far_pair();
    let sent = |end: &End| end.net.traffic().packets_sent();
    let mut hidden = End::new(3, |options| options.reachable = false);
    link(&mut hidden, &mut b);
    pass(&mut hidden, &mut b, 0.5);
    let before = (sent(&a), sent(&hidden), a.net.traffic().wire_bytes_received);
    until(&mut a, &mut b, |_, _| {
        hidden.turn();
        sent(&hidden) > before.1
    });
    assert_eq!((sent(&a), a.net.traffic().wire_bytes_received), (before.0, before.2));
}

#[test]
fn a_patient_frame_that_is_lost_is_sent_again_though_nothing_follows_it() {
    let (mut a, mut b, link, blocked) = far_pair();
    std::fs::write(&blocked, format!("to {}\n", b.net.address())).unwrap();
    pass(&mut a, &mut b, 0.3);
    a.send(link, Handling { wait: Wait::ForCompany, ..Urgency::Normal.into() }, 0, 500);
    pass(&mut a, &mut b, 0.2);
    assert!(b.frames.is_empty());
    std::fs::write(&blocked, "").unwrap();
    until(&mut a, &mut b, |_, b| b.frames == [0]);
}

#[test]
fn a_node_of_another_version_is_told_so_and_one_of_ours_understands_that() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let old = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    old.set_nonblocking(true).unwrap();
    let (mut call, mut buffer) = (vec![0xc0, 0, 0, 0, 1, 1, 7, 2, 8, 9], [0; 2000]);
    call.resize(1200, 0);
    old.send_to(&call, a.net.address()).unwrap();
    until(&mut a, &mut b, |_, _| old.recv(&mut buffer).is_ok());
    assert_eq!(buffer[..14], [0xc0, 0, 0, 0, 0, 2, 8, 9, 1, 7, b'L', b'P', 0, 4]);

    a.dial(old.local_addr().unwrap(), None);
    until(&mut a, &mut b, |_, _| old.recv(&mut buffer).is_ok());
    let answer = [&[0xc0, 0, 0, 0, 0, 0], &buffer[5..10], &[0, 0, 0, 1]].concat();
    old.send_to(&answer, a.net.address()).unwrap();
    until(&mut a, &mut b, |a, _| a.failed_dials == 1);
    assert!(a.net.traffic().packets_sent() < 5, "it waited for all its attempts");
}

#[test]
fn two_processes_with_one_key_can_link() {
    link(&mut End::plain(1), &mut End::plain(1));
}

#[test]
fn a_quiet_link_acknowledges_in_the_same_turn() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let link = link(&mut a, &mut b);
    pass(&mut a, &mut b, 1.0);
    a.send(link, Urgency::Normal, 0, 10);
    a.turn();
    let heard = a.net.traffic().wire_bytes_received;
    while b.frames.is_empty() {
        b.turn();
    }
    // The other end gets no later turn in which a timer could run out.
    let mut bystander = End::plain(3);
    until(&mut a, &mut bystander, |a, _| a.net.traffic().wire_bytes_received > heard);
}

#[test]
fn a_dial_fails_for_another_key_another_network_oneself_or_nobody() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let mut foreign = End::new(3, |options| options.network = NetworkId([1; 32]));
    let silent = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    a.dial(b.net.address(), Some(identity(9).id()));
    a.dial(foreign.net.address(), None);
    a.dial(a.net.address(), None);
    a.dial(silent.local_addr().unwrap(), None);
    until(&mut a, &mut b, |a, _| {
        foreign.turn();
        a.failed_dials == 4
    });
    assert!(a.up.is_empty() && foreign.up.is_empty());
}

#[test]
fn a_dial_outlasts_the_loss_of_its_first_packet_and_still_gets_large_packets() {
    let mut a = End::plain(1);
    let deaf = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = deaf.local_addr().unwrap();
    a.dial(address, None);
    a.turn();
    deaf.recv(&mut [0; 1 << 16]).unwrap();
    drop(deaf);
    let mut b = End::new(2, |options| options.listen = address);
    until(&mut a, &mut b, |a, _| a.up.len() + a.failed_dials > 0);
    assert_eq!(a.up.len(), 1);
    a.send(a.up[0].0, Urgency::Normal, 0, 20_000);
    until(&mut a, &mut b, |_, b| b.frames == [0]);
    assert_eq!(a.net.traffic().counters()["publish_packets_sent"], 1);
}

#[test]
fn frames_sent_before_a_close_arrive() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let link = link(&mut a, &mut b);
    b.reading = false;
    (0..20).for_each(|number| a.send(link, Urgency::Normal, number, 5000));
    a.net.close(CLOCK.instant(), link);
    pass(&mut a, &mut b, 1.0);
    b.reading = true;
    until(&mut a, &mut b, |_, b| !b.down.is_empty());
    assert_eq!((b.frames.len(), a.down.len()), (20, 0));
}

#[test]
fn a_peer_that_cannot_hear_us_is_dropped_though_we_hear_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("blocked");
    let impairment = Impairment { blocked: Some(path.clone()), ..Impairment::default() };
    let (mut a, mut b) = (End::new(1, |it| it.impairment = Some(impairment)), End::plain(2));
    let link = link(&mut a, &mut b);
    std::fs::write(path, format!("to {}\n", b.net.address())).unwrap();
    until(&mut a, &mut b, |a, b| {
        a.send(link, Urgency::Urgent, 0, 10);
        b.send(b.up[0].0, Urgency::Urgent, 0, 10);
        !a.down.is_empty() && !b.down.is_empty()
    });
    assert!(!a.frames.is_empty());
}

#[test]
fn a_pause_of_our_own_closes_nothing() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let link = link(&mut a, &mut b);
    a.send(link, Urgency::Urgent, 0, 10);
    for _ in 0..2 {
        a.turn();
        std::thread::sleep(Duration::from_millis(2500));
    }
    pass(&mut a, &mut b, 1.0);
    assert_eq!((b.frames.len(), a.down.len(), b.down.len()), (1, 0, 0));
}

#[test]
fn a_restarted_peer_resets_its_old_link() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let (link, address) = (link(&mut a, &mut b), b.net.address());
    pass(&mut a, &mut b, 0.1);
    drop(b);
    let mut b = End::new(2, |options| options.listen = address);
    a.send(link, Urgency::Urgent, 0, 10);
    // Too few turns for the link to time out, however slow they are.
    for _ in 0..3 {
        a.turn();
        b.turn();
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(a.down, [link]);
}

#[test]
fn a_peer_that_does_not_read_keeps_its_link_until_the_backlog_is_full() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let link = link(&mut a, &mut b);
    b.reading = false;
    (0..50).for_each(|number| a.send(link, Urgency::Urgent, number, 100_000));
    pass(&mut a, &mut b, 3.5);
    b.reading = true;
    until(&mut a, &mut b, |_, b| b.frames.len() == 50);
    b.reading = false;
    until(&mut a, &mut b, |a, _| {
        a.send(link, Urgency::Normal, 0, 300_000);
        a.down == [link]
    });
}

#[test]
fn a_handshake_on_loopback_takes_under_a_second_of_the_least_uplink() {
    for dials in [true, false] {
        let mut capped = End::new(1, |options| options.uplink = Some(Rate(10_000)));
        let mut other = End::plain(2);
        _ = if dials { link(&mut capped, &mut other) } else { link(&mut other, &mut capped) };
        let sent = capped.net.traffic().wire_bytes_sent;
        assert!(sent < 10_000, "{sent} B");
    }
}

#[test]
fn a_short_uplink_goes_to_the_best_rank_and_the_most_urgent() {
    let mut a = End::new(1, |options| options.uplink = Some(Rate(4_000_000)));
    let mut b = End::plain(2);
    let (worst, best) = (link(&mut a, &mut b), link(&mut a, &mut b));
    a.net.rank(worst, 3);
    a.net.rank(best, 0);
    let start = Instant::now();
    (0..16).for_each(|_| a.send(worst, Urgency::Urgent, 2, 60_000));
    (0..16).for_each(|_| a.send(best, Urgency::Bulk, 1, 60_000));
    (0..16).for_each(|_| a.send(best, Urgency::Urgent, 0, 60_000));
    until(&mut a, &mut b, |_, b| b.frames.len() == 48);
    assert!(start.elapsed() > Duration::from_millis(600), "the cap was passed");
    let middle = |kind| (0..48).filter(|&at| b.frames[at] == kind).nth(8);
    assert!(middle(0) < middle(1) && middle(1) < middle(2), "{:?}", b.frames);
}

#[test]
fn ordinary_frames_are_read_before_hot_and_bulk_ones_that_came_earlier() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let link = link(&mut a, &mut b);
    b.reading = false;
    let batches = [Urgency::Hot, Urgency::Bulk].repeat(5).into_iter().chain([Urgency::Normal]);
    for urgency in batches {
        let before = b.net.traffic().wire_bytes_received;
        a.send(link, urgency, u32::from(urgency == Urgency::Normal), 20_000);
        until(&mut a, &mut b, |_, b| b.net.traffic().wire_bytes_received > before + 20_000);
    }
    b.reading = true;
    until(&mut a, &mut b, |_, b| b.frames.len() == 11);
    assert!(b.frames[..3].contains(&1), "{:?}", b.frames);
}

#[test]
fn a_checkpoint_is_read_before_all_work_whatever_its_links_rank() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let (worst, best) = (link(&mut a, &mut b), link(&mut a, &mut b));
    b.net.rank(b.up[0].0, 3);
    b.net.rank(b.up[1].0, 0);
    b.reading = false;
    let work = [(worst, Urgency::Urgent), (best, Urgency::Urgent)].repeat(5);
    for (link, urgency) in work.into_iter().chain([(worst, Urgency::First)]) {
        let before = b.net.traffic().wire_bytes_received;
        a.send(link, urgency, u32::from(urgency == Urgency::First), 20_000);
        until(&mut a, &mut b, |_, b| b.net.traffic().wire_bytes_received > before + 20_000);
    }
    let Some(Event::Batch { link, .. }) = b.net.poll(CLOCK.instant()) else { panic!("no batch") };
    assert_eq!(link, b.up[0].0);
    assert!(b.net.admits(Urgency::First) && !b.net.admits(Urgency::Urgent));
    b.reading = true;
    until(&mut a, &mut b, |_, b| b.frames == [0; 10]);
}

#[test]
fn a_node_that_is_far_behind_still_completes_its_own_dial() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    a.dial(b.net.address(), None);
    until(&mut a, &mut b, |a, _| {
        std::thread::sleep(Duration::from_millis(450));
        a.up.len() + a.failed_dials > 0
    });
    assert_eq!(a.up.len(), 1);
}

#[test]
fn two_nodes_that_are_far_behind_meet_if_each_dials_the_other() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    a.dial(b.net.address(), None);
    b.dial(a.net.address(), None);
    while a.up.len() + b.up.len() == 0 {
        assert!(a.failed_dials + b.failed_dials < 2);
        for end in [&mut a, &mut b] {
            end.turn();
            std::thread::sleep(Duration::from_millis(420));
        }
    }
}

#[test]
fn a_node_that_is_far_behind_answers_only_a_pressing_call() {
    for is_pressing in [false, true] {
        let (mut a, mut b) = (End::plain(1), End::plain(2));
        let dial = mesh::Output::Dial { address: b.net.address(), peer: None, is_pressing };
        a.net.perform(CLOCK.read(), dial);
        while a.up.len() + a.failed_dials == 0 {
            a.turn();
            std::thread::sleep(Duration::from_millis(420));
            b.turn();
        }
        assert_eq!(a.up.len(), usize::from(is_pressing));
    }
}

#[test]
fn a_crowd_of_callers_is_validated_and_each_gets_one_answer() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    (0..600).for_each(|_| a.dial(b.net.address(), None));
    until(&mut a, &mut b, |a, _| a.up.len() + a.failed_dials == 600);
    assert!(a.up.len() >= 64 && a.failed_dials > 0, "{} came up", a.up.len());
    link(&mut End::plain(3), &mut b);
}

#[test]
fn a_frozen_peer_is_overdue_until_it_wakes_and_one_that_only_reads_nothing_is_not() {
    let (a, b, other) = (&mut End::plain(1), &mut End::plain(2), &mut End::plain(3));
    let id = link(a, b);
    a.send(id, Urgency::Urgent, 0, 100);
    until(a, other, |a, _| a.overdue);
    assert!(a.down.is_empty());
    until(a, b, |a, _| !a.overdue);

    b.reading = false;
    (1..100).for_each(|number| a.send(id, Urgency::Urgent, number, 60_000));
    pass(a, b, 0.3);
    until(a, b, |a, _| !a.overdue);
    (0..100).for_each(|_| pass(a, other, 0.001));
    assert!(!a.overdue);
}

/// Stands between one caller and `host`, and holds the caller's packets back for `delay`. It loses
/// those that are longer than `widest`, from the caller and from the host.
struct SlowLine {
    socket: std::net::UdpSocket,
    host: SocketAddr,
    caller: SocketAddr,
    delay: Duration,
    /// What each of the caller's bytes takes, and when the line has passed the last on.
    byte_time: Duration,
    free: Instant,
    widest: [usize; 2],
    held: std::collections::VecDeque<(Instant, Vec<u8>)>,
}

impl SlowLine {
    /// Has `caller` dial `host` through it.
    fn between(caller: &mut End, host: &End) -> Self {
        let socket = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        socket.set_nonblocking(true).unwrap();
        caller.dial(socket.local_addr().unwrap(), None);
        let (host, caller, widest) = (host.net.address(), caller.net.address(), [usize::MAX; 2]);
        let (delay, byte_time, free) = (Duration::ZERO, Duration::ZERO, Instant::now());
        Self { socket, host, caller, delay, byte_time, free, widest, held: <_>::default() }
    }

    fn turn(&mut self) {
        let mut packet = [0; 1 << 16];
        while let Ok((length, from)) = self.socket.recv_from(&mut packet) {
            match from == self.host {
                from_host if length > self.widest[usize::from(from_host)] => {}
                true => _ = self.socket.send_to(&packet[..length], self.caller),
                false => {
                    self.free = self.free.max(Instant::now()) + self.byte_time * length as u32;
                    self.held.push_back((self.free, packet[..length].to_vec()));
                }
            }
        }
        while let Some((_, packet)) =
            self.held.pop_front_if(|it| it.0 + self.delay <= Instant::now())
        {
            _ = self.socket.send_to(&packet, self.host);
        }
    }
}

/// The queue is outside the node.
#[test]
fn a_slow_line_that_is_not_declared_goes_to_the_best_rank() {
    let (mut a, mut b) = (End::plain(1), End::plain(2));
    let mut line = SlowLine::between(&mut a, &b);
    a.dial(line.socket.local_addr().unwrap(), None);
    until(&mut a, &mut b, |a, b| {
        line.turn();
        a.up.len() == 2 && b.up.len() == 2
    });
    line.byte_time = Duration::from_micros(1);
    for (link, rank) in [(a.up[0].0, 3), (a.up[1].0, 0)] {
        a.net.rank(link, rank);
        (0..40).for_each(|_| a.send(link, Urgency::Normal, rank.into(), 20_000));
    }
    until(&mut a, &mut b, |_, b| {
        line.turn();
        b.frames.len() >= 40
    });
    let worst = b.frames[..40].iter().filter(|&&rank| rank == 3).count();
    assert!(worst <= 2, "the worst rank has had {worst} of 40 frames");
}

#[test]
fn one_strangers_slow_line_does_not_make_the_node_late() {
    assert_timely_beside(None, Duration::from_millis(900));
}

#[test]
fn one_members_slow_line_does_not_make_the_node_late() {
    assert_timely_beside(Some(OperatorId([3; 32])), Duration::from_millis(900));
}

#[test]
fn a_strangers_quick_line_does_not_make_the_node_late() {
    assert_timely_beside(None, Duration::ZERO);
}

/// The node has a quick neighbour, and a peer of this `family` whose line gains a `delay`.
fn assert_timely_beside(family: Option<OperatorId>, delay: Duration) {
    let (mut node, mut neighbour, mut stranger) = (End::plain(1), End::plain(2), End::plain(3));
    let near = link(&mut neighbour, &mut node);
    node.net.rank(node.up[0].0, 0);
    node.net.identify(node.up[0].0, OperatorId([2; 32]));
    let mut line = SlowLine::between(&mut stranger, &node);

    let (start, mut latest) = (Instant::now(), Duration::ZERO);
    for number in 0..2500 {
        if start.elapsed().as_secs() >= 1 {
            line.delay = delay;
        }
        if let Some((&(far, _), family)) = node.up.get(1).zip(family) {
            node.net.identify(far, family);
        }
        // Both send as often, and the node answers each frame.
        neighbour.send(near, Urgency::Normal, number, 10);
        if let Some(&(far, _)) = stranger.up.first() {
            stranger.send(far, Urgency::Normal, number, 10);
        }
        node.up.clone().into_iter().for_each(|it| node.send(it.0, Urgency::Normal, number, 10));
        for _ in 0..4 {
            [&mut node, &mut neighbour, &mut stranger].into_iter().for_each(End::turn);
            line.turn();
            std::thread::sleep(Duration::from_micros(400));
        }
        latest = latest.max(node.net.lateness(CLOCK.instant()));
    }
    // From 150 ms the core refuses its users' work, and tells its neighbours to do so too.
    assert!(
        latest < Duration::from_millis(150),
        "the node takes all its links to be {latest:?} late"
    );
}

#[test]
fn a_link_over_loopback_uses_only_packets_that_have_got_through() {
    for widest in [[1472; 2], [1472, usize::MAX], [usize::MAX, 1472], [1280; 2]] {
        let (mut a, mut b) = (End::plain(1), End::plain(2));
        let mut line = SlowLine { widest, ..SlowLine::between(&mut a, &b) };
        until(&mut a, &mut b, |a, b| {
            line.turn();
            !a.up.is_empty() && !b.up.is_empty()
        });
        a.send(a.up[0].0, Urgency::Normal, 1, 50_000);
        b.send(b.up[0].0, Urgency::Normal, 2, 50_000);
        until(&mut a, &mut b, |a, b| {
            line.turn();
            assert!(a.down.is_empty() && b.down.is_empty(), "{widest:?}");
            a.frames == [2] && b.frames == [1]
        });
    }
}

#[test]
fn a_call_that_is_repeated_is_answered_only_a_few_times() {
    let (mut caller, mut host) = (End::plain(1), End::plain(2));
    let mut line = SlowLine { delay: PATIENCE, ..SlowLine::between(&mut caller, &host) };
    until(&mut caller, &mut host, |_, _| {
        line.turn();
        !line.held.is_empty()
    });
    let received = |host: &End| host.net.traffic().wire_bytes_received;
    let start = Instant::now();
    for _ in 0..100 {
        let before = received(&host);
        line.socket.send_to(&line.held[0].1, line.host).unwrap();
        until(&mut caller, &mut host, |_, host| received(host) > before);
    }
    // A call is forgotten after four seconds.
    assert!(host.net.traffic().packets_sent() <= 10 * (1 + start.elapsed().as_secs() / 4));
}
