//! Two channels over a modelled path, in simulated time.

use std::collections::BTreeMap;

use mesh::{Urgency, Wait};

use super::*;
use crate::Answer;

const MS: Duration = Duration::from_millis(1);
const ROOM: usize = 1200;

struct End {
    channel: Channel,
    node: Lateness,
    /// The number of each frame read, and when.
    frames: Vec<(u32, Instant)>,
    reading: bool,
    lags: Vec<Instant>,
    broken: Option<Broken>,
}

struct Pair {
    now: Instant,
    ends: [End; 2],
    /// By arrival and number: the receiver, the stamp and the encoded contents.
    path: BTreeMap<(Instant, usize), (usize, Instant, Vec<u8>)>,
    packets: usize,
    /// Whether the packet of this number, counted from one, is lost.
    loses: Box<dyn FnMut(usize) -> bool>,
    one_way: Duration,
    jitter_us: u64,
    /// Bytes a second and bytes of queue, for what the first end sends.
    line: Option<(base::Bucket, base::Rate)>,
    rng: fastrand::Rng,
    /// The second end answers every frame.
    answering: bool,
}

fn voice() -> Voice {
    Voice::new(mesh::LinkId(1), base::OperatorId([1; 32]))
}

fn request() -> Handling {
    Handling { answer: Answer::AtOnce, purpose: Purpose::History, ..Urgency::Urgent.into() }
}

fn plain(wait: Wait) -> Handling {
    Handling { wait, purpose: Purpose::Delivery, ..Urgency::Normal.into() }
}

impl Pair {
    fn new(loses: impl FnMut(usize) -> bool + 'static) -> Self {
        let now = Instant(10_000_000);
        let end = |_| End {
            channel: Channel { voice: Some(voice()), ..Channel::new(now, 40 * MS, ROOM, None) },
            node: Lateness::default(),
            frames: Vec::new(),
            reading: true,
            lags: Vec::new(),
            broken: None,
        };
        let (path, rng, loses) = (BTreeMap::new(), fastrand::Rng::with_seed(1), Box::new(loses));
        Self {
            now,
            ends: [0, 1].map(end),
            path,
            packets: 0,
            loses,
            one_way: 20 * MS,
            jitter_us: 0,
            line: None,
            rng,
            answering: false,
        }
    }

    fn send(&mut self, from: usize, handling: Handling, number: u32, length: usize) {
        let frame = (number, Bytes::from(vec![number as u8; length]));
        let encode = |batch: &mut _| codec::encode_into(&frame, batch);
        self.ends[from].channel.push(self.now, handling, 64 << 10, encode);
    }

    fn read(&mut self, at: usize) {
        while self.ends[at].reading
            && let Some((batch, _)) =
                Flow::ALL.iter().find_map(|&flow| self.ends[at].channel.read(self.now, flow))
        {
            let mut rest = &batch[..];
            while !rest.is_empty() {
                let (number, body): (u32, &[u8]);
                ((number, body), rest) = codec::decode_prefix(rest).unwrap();
                assert!(body.iter().all(|&byte| byte == number as u8));
                self.ends[at].frames.push((number, self.now));
                if self.answering && at == 1 {
                    self.send(1, plain(Wait::No), number, body.len());
                }
            }
        }
    }

    fn turn(&mut self, at: usize) {
        let (now, end) = (self.now, &mut self.ends[at]);
        if end.channel.timer().is_some_and(|timer| timer <= now) {
            end.broken = end.channel.on_timer(now, &mut end.node).err();
            end.lags.extend(end.channel.take_lag(now).then_some(now));
        }
        self.read(at);
        let End { channel, node, broken, .. } = &mut self.ends[at];
        channel.cut(now, usize::MAX, false);
        while let Some(Packet { stamp, contents, twice, .. }) = channel.poll(now, node, true) {
            let bytes = codec::encode(&contents);
            assert!(bytes.len() <= ROOM);
            for _ in 0..=u8::from(twice) {
                self.packets += 1;
                let mut queued = Duration::ZERO;
                if let Some((line, rate)) = self.line.as_mut().filter(|_| at == 0) {
                    if !line.take(now, *rate, bytes.len() as f64) {
                        continue;
                    }
                    queued = line.wait(now, *rate, rate.burst);
                }
                let arrival = now
                    + queued
                    + self.one_way
                    + Duration::from_micros(self.rng.u64(..=self.jitter_us));
                if !(self.loses)(self.packets) {
                    self.path.insert((arrival, self.packets), (1 - at, stamp, bytes.clone()));
                }
            }
        }
        assert!(
            broken.is_some() || channel.timer().is_none_or(|at| at > now),
            "a timer did nothing"
        );
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            [0, 1].into_iter().for_each(|at| self.turn(at));
            if self.now == end || self.ends.iter().any(|it| it.broken.is_some()) {
                return;
            }
            let timers = self.ends.iter().filter_map(|it| it.channel.timer());
            self.now = timers.chain(self.path.keys().next().map(|it| it.0)).fold(end, Ord::min);
            while let Some(packet) = self.path.first_entry().filter(|it| it.key().0 <= self.now) {
                let (to, stamp, bytes) = packet.remove();
                let End { channel, node, .. } = &mut self.ends[to];
                channel.on_packet(self.now, stamp, codec::decode(&bytes).unwrap(), node).unwrap();
            }
        }
    }

    /// How long the answer to a request of `length` bytes takes, and the packets in a minute.
    fn ask(mut self, length: usize) -> (u128, usize) {
        let start = self.now;
        self.answering = true;
        self.send(0, request(), 1, length);
        self.run(60_000 * MS);
        assert_eq!(self.ends.each_ref().map(|it| (it.frames.len(), it.broken)), [(1, None); 2]);
        assert!(self.ends.iter().all(|it| it.channel.timer().is_none()));
        ((self.ends[0].frames[0].1 - start).as_millis(), self.packets)
    }
}

#[test]
fn a_request_and_its_answer_take_two_packets_and_leave_silence() {
    assert_eq!(Pair::new(|_| false).ask(300), (40, 2));
}

/// Sends so many kilobytes a second for half a minute, of which the other end reads the first result. The second
/// is how many packets that takes.
fn carry(pair: &mut Pair, rate: u32) -> (u32, usize) {
    for number in 0..30 * rate {
        pair.send(0, plain(Wait::No), number, 1000);
        pair.run(1000 * MS / rate);
    }
    (pair.ends[1].frames.len() as u32, pair.packets)
}

#[test]
fn jitter_is_taken_neither_for_a_queue_nor_for_loss() {
    for (jitter_ms, rate) in [(25, 400), (50, 400), (150, 40), (150, 200), (500, 40)] {
        let mut pair = Pair { jitter_us: 1000 * jitter_ms, ..Pair::new(|_| false) };
        let (read, packets) = carry(&mut pair, rate);
        let is_sound = read >= 29 * rate && packets < 60 * rate as usize;
        assert!(is_sound, "{read} read in {packets} packets, at {jitter_ms} ms and {rate} kB/s");
        let crowding = pair.ends[0].node.crowding(pair.now);
        assert!(crowding < 50 * MS, "{jitter_ms} ms look like a full line, by {crowding:?}");
    }
}

/// The line takes 100 kB a second, and would queue for 10 s.
#[test]
fn a_queue_is_seen_through_jitter() {
    let line = base::Rate::new(100_000.0, 1_000_000.0);
    let mut pair =
        Pair { jitter_us: 150_000, line: Some((<_>::default(), line)), ..Pair::new(|_| false) };
    let (read, _) = carry(&mut pair, 150);
    let queued = pair.line.unwrap().0.wait(pair.now, line, line.burst);
    assert!(read > 2000 && queued < 1000 * MS, "{read} read, and a queue of {queued:?}");
}

#[test]
fn a_long_path_is_not_taken_for_a_queue() {
    let mut pair = Pair { one_way: 400 * MS, answering: true, ..Pair::new(|_| false) };
    for end in &mut pair.ends {
        end.channel =
            Channel { voice: Some(voice()), ..Channel::new(pair.now, 800 * MS, ROOM, None) };
    }
    for number in 0..100 {
        pair.send(0, request(), number, 300);
        pair.run(50 * MS);
    }
    assert!(pair.ends[0].frames.len() > 80);
    assert_eq!(pair.ends.each_ref().map(|it| it.node.crowding(pair.now)), [Duration::ZERO; 2]);
}

#[test]
fn any_one_lost_packet_of_an_exchange_costs_less_than_two_round_trips() {
    for (length, packets) in [(300, 2), (3000, 6), (20_000, 36)] {
        for lost in 1..=packets {
            let (ms, _) = Pair::new(move |number| number == lost).ask(length);
            assert!(ms < 120, "{ms} ms for {length} bytes without packet {lost}");
        }
    }
}

#[test]
fn an_answer_comes_whichever_of_the_first_packets_are_lost() {
    for (lost, length) in (0..512_u32).flat_map(|lost| [(lost, 300), (lost, 2000)]) {
        if lost.count_ones() <= 5 {
            Pair::new(move |number| number <= 9 && lost >> (number - 1) & 1 == 1).ask(length);
        }
    }
}

#[test]
fn a_second_copy_hides_a_loss_until_the_link_has_proved_clean() {
    let mut pair = Pair::new(|number| number == 1);
    pair.send(0, Urgency::Urgent.into(), 0, 100);
    pair.run(21 * MS);
    assert_eq!(pair.ends[1].frames.len(), 1);
    for number in 0..CLEAN_SEGMENTS {
        pair.send(0, plain(Wait::No), number.into(), 100);
        pair.run(100 * MS);
    }
    let before = pair.packets;
    pair.send(0, Urgency::Urgent.into(), 0, 100);
    pair.run(MS);
    assert_eq!(pair.packets, before + 1);
}

#[test]
fn a_read_is_asked_twice_only_by_a_node_with_cpu_to_spare() {
    for (has_cores, load, wait_ms, packets) in
        [(true, 0.1, 0, 2), (true, 0.1, 3, 1), (true, 0.5, 0, 1), (false, 0.1, 0, 1)]
    {
        let mut pair = Pair::new(|_| false);
        (pair.ends[0].node.has_cores, pair.ends[0].node.machine_load) = (has_cores, load);
        (0..50).for_each(|_| pair.ends[0].node.on_wait(pair.now, wait_ms * MS));
        pair.send(0, request(), 0, 100);
        pair.run(MS);
        assert_eq!(pair.packets, packets);
    }
}

#[test]
fn only_a_relay_that_is_slower_than_a_sound_one_lags() {
    let publish = Handling { answer: Answer::Relayed, ..Urgency::Urgent.into() };
    for (gap, lags_after) in [(1000, 54), (100, 78)] {
        let mut pair = Pair { jitter_us: 2500, ..Pair::new(|_| false) };
        for number in 0..20 {
            pair.send(0, publish, number, 300);
            pair.run(gap * MS);
        }
        assert_eq!(pair.ends[0].lags, []);
        pair.ends[0].channel.trip.set_backlog(pair.now, 500 * MS);
        let sent = pair.now;
        pair.one_way = 60 * MS;
        pair.send(0, publish, 20, 300);
        pair.run(1000 * MS);
        let [lag] = pair.ends[0].lags[..] else { panic!("{:?}", pair.ends[0].lags) };
        assert!((lag - sent).abs_diff(lags_after * MS) < 2 * MS, "{:?}", lag - sent);
    }
}

#[test]
fn a_keeper_lags_by_its_own_round_trip_and_not_for_a_slow_disk() {
    let publish = Handling { purpose: Purpose::Publish, ..request() };
    let mut pair = Pair { jitter_us: 2500, ..Pair::new(|_| false) };
    for number in 0..20 {
        pair.send(0, publish, number, 300);
        pair.run(1000 * MS);
    }
    let sent = pair.now;
    pair.one_way = 60 * MS;
    pair.send(0, publish, 20, 300);
    pair.run(1000 * MS);
    let [lag] = pair.ends[0].lags[..] else { panic!("{:?}", pair.ends[0].lags) };
    assert!((lag - sent).abs_diff(78 * MS) < 2 * MS, "{:?}", lag - sent);
}

#[test]
fn a_stream_shares_packets_and_acknowledgements() {
    let mut pair = Pair::new(|_| false);
    for number in 0..250 {
        pair.send(0, plain(Wait::ForCompany), number, 100);
        pair.run(40 * MS);
    }
    pair.run(1000 * MS);
    assert_eq!(pair.ends[1].frames.len(), 250);
    assert!(pair.packets <= 100, "{} packets", pair.packets);
}

#[test]
fn a_steady_stream_is_hardly_acknowledged() {
    let mut pair = Pair::new(|_| false);
    for number in 0..100 {
        pair.send(0, plain(Wait::ForCompany), number, 100);
        pair.run(250 * MS);
    }
    pair.run(1000 * MS);
    assert!(pair.ends[0].channel.is_flushed() && pair.packets <= 115, "{} packets", pair.packets);
}

/// Sends deliveries of `length` bytes at these times. Returns the longest that one took.
fn slowest_delivery(mut pair: Pair, length: usize, times: &[u32]) -> Duration {
    let start = pair.now;
    (pair.answering, pair.ends[1].frames) = (false, Vec::new());
    for &at in times {
        pair.run(start + at * MS - pair.now);
        pair.send(0, plain(Wait::ForCompany), at, length);
    }
    pair.run(10_000 * MS);
    assert!(pair.ends[1].frames.len() == times.len() && pair.ends[0].channel.is_flushed());
    pair.ends[1].frames.iter().map(|&(at, came)| came - (start + at * MS)).max().unwrap()
}

#[test]
fn any_one_lost_packet_delays_a_delivery_by_under_half_a_second() {
    for lost in 1..=10 {
        let pair = Pair::new(move |number| number == lost);
        let slowest = slowest_delivery(pair, 100, &[0, 300, 600, 1500, 2500, 6000]);
        assert!(slowest < 450 * MS, "{slowest:?} without packet {lost}");
    }
}

#[test]
fn the_packets_of_one_delivery_show_each_others_loss_even_on_a_busy_link() {
    for lost in 1..=6 {
        let loses = Box::new(move |number| number == lost);
        let pair = Pair { loses, ..Pair::with_backlog(30 * MS) };
        let slowest = slowest_delivery(pair, 3000, &[500, 1000]);
        assert!(slowest < 120 * MS, "{slowest:?} without packet {lost}");
    }
}

#[test]
fn a_dead_peer_is_given_up_though_a_steady_stream_asks_for_no_acknowledgement() {
    let mut pair = Pair::new(|number| number > 2);
    for number in 0..30 {
        pair.send(0, plain(Wait::ForCompany), number, 100);
        pair.run(200 * MS);
        if pair.ends[0].broken.is_some() {
            return;
        }
    }
    panic!("the link has lasted six seconds");
}

#[test]
fn a_dead_peer_is_overdue_at_once_and_given_up_in_seconds() {
    let mut pair = Pair::new(|_| true);
    let start = pair.now;
    pair.send(0, Handling { purpose: Purpose::Publish, ..request() }, 0, 100);
    pair.run(80 * MS);
    assert!(pair.ends[0].channel.is_overdue());
    pair.run(60_000 * MS);
    assert_eq!(pair.ends[0].broken, Some("the peer fell silent"));
    assert!((2000..2700).contains(&(pair.now - start).as_millis()) && pair.packets < 14);
}

#[test]
fn a_dead_peer_is_tried_less_often_among_others_unless_the_line_loses_much() {
    let tries = [(2, 0), (1, 0), (2, 100)].map(|(silent_links, losses)| {
        let mut pair = Pair::new(|_| true);
        pair.ends[0].node.silent_links = silent_links;
        (0..losses).for_each(|_| pair.ends[0].node.on_loss(voice()));
        pair.send(0, request(), 0, 100);
        pair.run(3000 * MS);
        assert_eq!(pair.ends[0].broken, Some(SILENT));
        pair.packets
    });
    assert_eq!(tries, [6, 10, 10]);
}

#[test]
fn a_peer_that_reads_nothing_is_sent_no_more_than_the_window_and_is_not_overdue() {
    let mut pair = Pair::new(|_| false);
    pair.ends[1].reading = false;
    (0..100).for_each(|number| pair.send(0, Urgency::Urgent.into(), number, 100_000));
    pair.run(10_000 * MS);
    assert!(!pair.ends[0].channel.is_overdue() && pair.ends[1].channel.bytes().1 <= WINDOW);
    pair.ends[1].reading = true;
    pair.run(10_000 * MS);
    assert_eq!(pair.ends[1].frames.len(), 100);
}

#[test]
fn on_a_full_line_uploads_yield_to_a_proof_and_expire() {
    let line = Some((base::Bucket::default(), base::Rate::new(40_000.0, 4000.0)));
    let mut pair = Pair { line, ..Pair::new(|_| false) };
    let (start, upload) = (pair.now, Handling { is_upload: true, ..request() });
    (1..100).for_each(|number| pair.send(0, upload, number, 20_000));
    // A new link's first window alone is over 3 s of this line.
    pair.run(5000 * MS);
    pair.send(0, Urgency::Urgent.into(), 0, 100);
    pair.run(7000 * MS);
    pair.send(0, upload, 100, 100);
    pair.run(100_000 * MS);
    let frames = &pair.ends[1].frames;
    let arrival = |number| frames.iter().find(|it| it.0 == number).unwrap().1 - start;
    assert!(arrival(0) < 6000 * MS && arrival(100) < 14_000 * MS, "{frames:?}");
    assert!(pair.ends[0].channel.is_flushed());
}

#[test]
fn every_frame_arrives_once_and_then_the_link_falls_silent() {
    for seed in 0..60 {
        let (mut rng, percent) = (fastrand::Rng::with_seed(seed), seed % 10);
        let mut fate = rng.fork();
        let mut pair = Pair::new(move |_| fate.u64(..100) < percent);
        (pair.jitter_us, pair.rng) = (rng.u64(..15_000), rng.fork());
        let mut sent = [Vec::new(), Vec::new()];
        for number in 0..400 {
            let (from, longest) = (rng.usize(..2), [100, 100, 3000, 3000, 40_000][rng.usize(..5)]);
            let urgency =
                [Urgency::Urgent, Urgency::Normal, Urgency::Hot, Urgency::Bulk][rng.usize(..4)];
            let kinds =
                [request(), plain(Wait::No), plain(Wait::ForCompany), Urgency::First.into()];
            let handling = Handling { urgency, ..kinds[rng.usize(..4)] };
            pair.send(
                from,
                handling,
                number,
                if number == 99 { 400_000 } else { rng.usize(..longest) },
            );
            sent[1 - from].push(number);
            pair.run([0, 0, 3, 30, 900][rng.usize(..5)] * MS);
        }
        pair.run(60_000 * MS);
        for (end, sent) in pair.ends.iter_mut().zip(sent) {
            end.frames.sort_unstable();
            assert_eq!((end.broken, end.channel.timer()), (None, None), "seed {seed}");
            assert!(end.frames.iter().map(|it| it.0).eq(sent), "seed {seed}");
        }
    }
}

#[test]
fn no_packet_of_a_hostile_peer_panics_or_passes_the_window() {
    let mut rng = fastrand::Rng::with_seed(5);
    let mut source = Pair::new(|_| false);
    source.answering = true;
    (0..40).for_each(|number| source.send(0, request(), number, 97 * number as usize));
    source.run(21 * MS);
    let samples: Vec<_> = source.path.values().map(|it| it.2.clone()).collect();
    for _ in 0..300 {
        let mut pair = Pair::new(|_| true);
        (0..40).for_each(|number| pair.send(0, request(), number, 97 * number as usize));
        pair.run(21 * MS);
        let End { channel, node, .. } = &mut pair.ends[0];
        for step in 1..100 {
            let mut bytes = rng.choice(&samples).unwrap().clone();
            let at = rng.usize(..bytes.len().min(30));
            match rng.bool() {
                true => bytes[at] = rng.u8(..),
                false => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
            }
            let Ok((contents, _)) = codec::decode_prefix(&bytes) else { continue };
            if channel.on_packet(pair.now, Instant(step), contents, node).is_err() {
                break;
            }
            assert!(channel.bytes().1 <= WINDOW);
            while channel.poll(pair.now, node, true).is_some() {}
        }
    }
}

#[test]
fn bulk_fills_a_slow_line_and_leaves_room_for_requests() {
    for queue in [10_000.0, 25_000.0, 1_250_000.0] {
        let mut pair = Pair::new(|_| false);
        pair.line = Some((base::Bucket::default(), base::Rate::new(2_500_000.0, queue)));
        let start = pair.now;
        let bulk = Handling { urgency: Urgency::Bulk, ..plain(Wait::No) };
        (0..500).for_each(|_| pair.send(0, bulk, u32::MAX, 60_000));
        for number in 0..2000 {
            pair.send(0, request(), number, 500);
            pair.run(5 * MS);
        }
        let (bulk, requests): (Vec<(u32, Instant)>, Vec<_>) =
            pair.ends[1].frames.iter().partition(|it| it.0 == u32::MAX);
        let slow = requests.iter().filter(|(number, at)| *at - start > (5 * number + 100) * MS);
        let (percent, slow) = (bulk.len() * 60_000 / 250_000, slow.count());
        assert!(percent >= 70 && slow < 60, "{percent}% and {slow} slow with a queue of {queue}");
    }
}

#[test]
fn a_wait_for_the_cpu_is_no_full_path() {
    for (lag, shrinks) in [(Duration::ZERO, true), (60 * MS, false)] {
        let mut pair = Pair::new(|_| false);
        let initial = pair.ends[0].channel.congestion.size();
        pair.one_way = 60 * MS;
        for number in 0..4 {
            pair.ends[0].node.on_wait(pair.now, lag);
            pair.send(0, plain(Wait::No), number, 100);
            pair.run(300 * MS);
        }
        assert_eq!(pair.ends[0].channel.congestion.size() < initial, shrinks);
    }
}

#[test]
fn where_everything_is_late_an_exchange_still_takes_two_packets() {
    let mut pair = Pair::new(|_| false);
    (pair.one_way, pair.answering) = (250 * MS, true);
    let mut ask = |count| {
        let before = pair.packets;
        for number in 0..count {
            pair.send(0, request(), number, 100);
            pair.run(700 * MS);
        }
        pair.packets - before
    };
    ask(10);
    assert_eq!(ask(10), 20);
}

#[test]
fn a_busy_node_learns_to_let_slow_proofs_carry_their_acknowledgements() {
    let mut pair = Pair::new(|_| false);
    (0..100).for_each(|_| pair.ends[0].node.on_wait(pair.now, 3 * MS));
    let publish = Handling { purpose: Purpose::Publish, ..request() };
    let mut exchanges_of_four_packets = |count| {
        let exchange = |&number: &u32| {
            pair.send(0, publish, number, 100);
            pair.run(200 * MS);
            let is_acknowledged = pair.ends[0].channel.is_flushed();
            pair.send(1, plain(Wait::No), number, 100);
            pair.run(100 * MS);
            is_acknowledged
        };
        (0..count).filter(exchange).count()
    };
    assert_eq!(exchanges_of_four_packets(5), 5);
    let late = exchanges_of_four_packets(100);
    assert!(late < 40, "{late} of 100");
}

#[test]
fn a_node_whose_packets_are_all_late_copies_nothing_and_calls_nobody_overdue() {
    let mut pair = Pair::new(|_| true);
    (0..3).for_each(|_| {
        pair.ends[0].node.on_trip(pair.now, voice(), 300 * MS, 40 * MS, <_>::default())
    });
    pair.send(0, Urgency::Urgent.into(), 0, 100);
    pair.run(MS);
    assert_eq!(pair.packets, 1);
    pair.run(1500 * MS);
    assert!(pair.packets > 2 && !pair.ends[0].channel.is_overdue());
}

#[test]
fn a_dead_relay_shows_within_two_round_trips_unless_the_machine_is_full() {
    for (wait, load, overdue) in [(0, 0.0, true), (3, 0.5, true), (3, 0.95, false)] {
        let (mut pair, wait) = (Pair::new(|_| true), wait * MS);
        pair.ends[0].node.machine_load = load;
        (0..50).for_each(|_| pair.ends[0].node.on_wait(pair.now, wait));
        pair.send(0, Handling { answer: Answer::Relayed, ..Urgency::Urgent.into() }, 0, 100);
        pair.run(80 * MS);
        assert_eq!(pair.ends[0].channel.is_overdue(), overdue);
    }
}

#[test]
fn on_a_full_line_a_short_packet_shows_the_loss_of_a_publish() {
    let relayed = Handling { answer: Answer::Relayed, purpose: Purpose::Publish, ..request() };
    let mut pair = Pair::new(|number| number == 1);
    (0..100).for_each(|_| pair.ends[0].node.on_loss(voice()));
    pair.send(0, relayed, 0, 1000);
    pair.run(MS);
    assert!(pair.packets == 2 && pair.path.values().all(|it| it.2.len() < 40));
    pair.run(80 * MS);
    assert_eq!(pair.ends[1].frames.len(), 1);
}

/// It holds no frame that could show it to be out of turn, so a flood of them would pass every rank.
#[test]
fn an_empty_batch_ends_the_link() {
    for part in [None, Some(contents::Part { batch: 1, length: 0, offset: 0 })] {
        let chunk = contents::Chunk { flow: Flow::First, part, bytes: Bytes::new() };
        assert_eq!(Inbox::default().accept(Instant(1), chunk), Err("a batch is empty"));
    }
}

impl Pair {
    /// The second end has told the first that its packets wait this long for the CPU.
    fn with_backlog(backlog: Duration) -> Self {
        let mut pair = Self { answering: true, ..Self::new(|_| false) };
        (0..100).for_each(|_| pair.ends[1].node.on_wait(pair.now, backlog));
        pair.send(0, request(), 0, 100);
        pair.run(100 * MS);
        Self { packets: 0, ..pair }
    }
}

#[test]
fn a_quiet_link_to_a_busy_peer_sends_nothing_twice_and_is_never_overdue() {
    let mut pair = Pair { one_way: 100 * MS, ..Pair::with_backlog(300 * MS) };
    pair.run(3000 * MS);
    pair.send(0, Handling { purpose: Purpose::Publish, ..request() }, 1, 100);
    for _ in 0..100 {
        pair.run(10 * MS);
        assert!(!pair.ends[0].channel.is_overdue());
    }
    assert_eq!((pair.ends[0].frames.len(), pair.packets), (2, 2));
}

#[test]
fn a_busy_peer_that_dies_is_given_up_later_and_is_sent_few_packets() {
    let mut pair = Pair { loses: Box::new(|_| true), ..Pair::with_backlog(300 * MS) };
    pair.send(0, request(), 1, 100);
    pair.run(8000 * MS);
    assert!(pair.ends[0].broken.is_none() && pair.ends[0].channel.is_overdue());
    pair.run(10_000 * MS);
    assert!(pair.ends[0].broken.is_some() && pair.packets <= 8, "{} packets", pair.packets);
}

#[test]
fn a_link_to_a_backlogged_peer_pauses_once_it_has_lost_a_segment_twice() {
    let waits = [1, 2].map(|losses| {
        let mut pair = Pair::with_backlog(300 * MS);
        pair.loses = Box::new(move |packet| packet <= losses);
        pair.send(0, request(), 1, 100);
        while pair.ends[1].frames.len() < 2 {
            pair.run(MS);
        }
        let sent = pair.now;
        pair.send(0, request(), 2, 100);
        pair.run(3000 * MS);
        pair.ends[1].frames[2].1 - sent
    });
    assert!(waits[0] == 20 * MS && (300 * MS..1000 * MS).contains(&waits[1]), "{waits:?}");
}

#[test]
fn a_peer_from_which_anything_comes_keeps_its_link_through_seconds_without_an_acknowledgement() {
    let mut pair = Pair::new(|_| true);
    pair.send(0, request(), 0, 100);
    for _ in 0..60 {
        pair.run(100 * MS);
        let End { channel, node, broken, .. } = &mut pair.ends[0];
        channel.on_packet(pair.now, pair.now, Contents::default(), node).unwrap();
        assert!(broken.is_none() && !channel.is_overdue());
    }
}

#[test]
fn a_resend_that_waited_in_the_socket_while_its_answer_left_brings_no_second_answer() {
    for (wait, answers_again) in [(Duration::ZERO, true), (100 * MS, false)] {
        let mut pair = Pair { answering: true, ..Pair::new(|number| number == 2) };
        pair.send(0, request(), 0, 100);
        pair.run(30 * MS);
        pair.ends[1].node.on_wait(pair.now, wait);
        pair.run(70 * MS);
        assert_eq!(pair.packets, 3 + usize::from(answers_again));
    }
}

#[test]
fn lone_deliveries_to_a_busy_peer_share_their_acknowledgements() {
    let packets = [MS, 50 * MS].map(|backlog| {
        let mut pair = Pair { answering: false, ..Pair::with_backlog(backlog) };
        for number in 0..4 {
            pair.send(0, plain(Wait::ForCompany), number, 100);
            pair.run(600 * MS);
        }
        assert!(pair.ends[0].channel.is_flushed());
        pair.packets
    });
    assert_eq!(packets, [8, 5]);
}

#[test]
fn a_node_that_waits_for_its_own_cpu_keeps_a_silent_link_for_eight_seconds() {
    for (wait, is_kept) in [(MS, false), (250 * MS, true)] {
        let mut pair = Pair::new(|_| true);
        (0..8).for_each(|_| pair.ends[0].node.on_wait(pair.now, wait));
        pair.send(0, request(), 0, 100);
        pair.run(8000 * MS);
        assert_eq!(pair.ends[0].broken.is_none(), is_kept);
    }
}

#[test]
fn a_fare_is_due_once_its_frame_begins_to_leave() {
    let (mut outbox, fare) = (Outbox::default(), |send| mesh::Price { send, ..<_>::default() });
    let needs = Needs {
        is_relayed: false,
        is_first: false,
        is_upload: false,
        ack_within: <_>::default(),
        request: false,
        copy: false,
        purpose: Purpose::History,
    };
    for (urgency, units) in [(Urgency::Hot, 1), (Urgency::Normal, 2), (Urgency::Normal, 4)] {
        outbox.push(Instant(0), (urgency, needs), 1000, |batch| batch.extend([0; 900]));
        outbox.add_fare(urgency, fare(units));
    }
    assert_eq!(outbox.take_fare(), None);
    let due: Vec<_> =
        std::iter::from_fn(|| outbox.cut(300, false).map(|_| outbox.take_fare())).collect();
    let due: Vec<_> = (0..).zip(due).filter_map(|(packet, it)| Some((packet, it?))).collect();
    assert_eq!(due, [(0, fare(2)), (3, fare(4)), (6, fare(1))]);
}

#[test]
fn what_goes_first_comes_a_second_after_a_heal_however_slow_and_full_its_link_was() {
    for (backlog, ahead, cut_ms) in [(3000, 0, 500), (3000, 0, 14_000), (700, 300_000, 9000)] {
        let mut pair = Pair { loses: Box::new(|_| true), ..Pair::with_backlog(backlog * MS) };
        pair.send(0, plain(Wait::No), 1, ahead);
        pair.run(MS);
        pair.send(0, Handling { urgency: Urgency::First, ..plain(Wait::No) }, 2, 70);
        pair.run(cut_ms * MS);
        pair.loses = Box::new(|_| false);
        pair.run(1050 * MS);
        assert!(pair.ends[1].frames.iter().any(|it| it.0 == 2), "{backlog} ms, {ahead} B");
    }
}

#[test]
fn a_dead_link_ends_though_what_goes_first_is_tried_every_second() {
    let mut pair = Pair { loses: Box::new(|_| true), ..Pair::with_backlog(10_000 * MS) };
    pair.send(0, Handling { urgency: Urgency::First, ..plain(Wait::No) }, 2, 70);
    pair.run(34_000 * MS);
    assert!(pair.ends[0].broken.is_some() && pair.packets <= 34, "{}", pair.packets);
}

#[test]
fn a_proof_passes_a_lost_flight_of_uploads_on_a_line_with_a_short_queue() {
    let mut pair = Pair::new(|_| false);
    pair.line = Some((base::Bucket::default(), base::Rate::new(8000.0, 2000.0)));
    let proof = Handling::from(Urgency::Urgent);
    (0..4).for_each(|_| pair.send(0, Handling { is_upload: true, ..proof }, 0, 60_000));
    pair.run(300 * MS);
    for number in 1..=4 {
        pair.send(0, proof, number, 60);
        pair.run(1000 * MS);
        assert_eq!(pair.ends[1].frames.last().map(|it| it.0), Some(number));
    }
}
