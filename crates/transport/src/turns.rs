//! Whose turn it is to be read, and to be sent.

use std::time::Duration;

use base::{Bucket, Instant, Ranked, Rate};
use mesh::LinkId;

use super::channel::Flow;
use super::link::{Link, Phase};
use super::links::Links;

/// Links of a better rank than this are our good neighbours.
pub const NEWCOMER: u8 = 2;
/// Frames are packed into batches of up to this size. A longer frame goes alone.
const BATCH: usize = 64 << 10;
/// The seconds of unused uplink that are saved up.
const UPLINK_BURST: f64 = 0.05;
/// A capped uplink has at least this many turns a second, if the frames allow.
const UPLINK_TURNS: f64 = 1000.0;
/// A link that has taken less than its share is read for this long before the others.
const BURST: Duration = Duration::from_millis(16);
/// A turn that took longer was interrupted, which is not its link's doing.
const LONGEST_TURN: Duration = Duration::from_millis(100);
/// What a node with one core sends between two reads, at first: about a dozen full packets. It grows
/// by a quarter while more waits, and shrinks likewise, so it limits no lasting load.
const QUANTUM: f64 = 16_000.0;
const QUANTUM_GROWTH: f64 = 1.25;

/// Lower ranks give way for this long after a good neighbour was last seen to have a backlog.
const GIVING_WAY: Duration = Duration::from_millis(250);

/// Hot and bulk work pay for a turn several times over.
fn surcharge(flow: Flow) -> u64 {
    match flow {
        Flow::Ordinary | Flow::First => 1,
        Flow::Hot => 4,
        Flow::Bulk => 16,
    }
}

pub struct Readers {
    ranked: Ranked<(LinkId, Flow)>,
    /// Those whose [`Flow::First`] is to be read.
    first: Vec<LinkId>,
    /// The flow of the turn that was taken last.
    flow: Flow,
}

impl Readers {
    pub fn new() -> Self {
        Self {
            ranked: Ranked::new(BURST.as_micros() as u64),
            first: Vec::new(),
            flow: Flow::default(),
        }
    }

    /// Queues each of the link's flows that has a batch.
    pub fn offer(&mut self, link: &mut Link) {
        for flow in Flow::ALL.into_iter().filter(|&flow| link.channel.unread_since(flow).is_some())
        {
            match (std::mem::replace(&mut link.queued.reading[flow as usize], true), flow) {
                (true, _) => {}
                (false, Flow::First) => self.first.push(link.id),
                (false, _) => self.ranked.push((link.id, flow), link.rank),
            }
        }
    }

    pub fn pop(&mut self) -> Option<(LinkId, Flow)> {
        let first = self.first.pop().map(|id| (id, Flow::First));
        first.or_else(|| self.ranked.pop()).inspect(|&(_, flow)| self.flow = flow)
    }

    pub fn flow(&self) -> Flow {
        self.flow
    }

    /// Says how long the last turn `took`.
    pub fn charge(&mut self, link: &Link, took: Duration) {
        let cost = took.min(LONGEST_TURN).as_micros() as u64 + 1;
        self.ranked.charge((link.id, self.flow), link.rank, cost * surcharge(self.flow));
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_empty() && self.ranked.is_empty()
    }

    pub fn has_neighbours(&self) -> bool {
        self.ranked.has_better_than(NEWCOMER)
    }

    pub fn prune(&mut self) {
        self.ranked.prune();
    }
}

/// The uplink's cap holds back new segments only, so that a link that is kept waiting stays alive.
pub struct Writers {
    /// Hot frames take turns of their own, so that they do not use up their link's.
    ranked: Ranked<(LinkId, bool)>,
    cap: Option<(Bucket, Rate)>,
    give_way_until: Instant,
    /// The most bytes that the next flush cuts.
    quantum: f64,
}

impl Writers {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        let rate = |bytes| Rate::new(bytes as f64, bytes as f64 * UPLINK_BURST);
        Self {
            ranked: Ranked::new(BATCH as u64),
            cap: bytes_per_second.map(|it| (Bucket::default(), rate(it))),
            give_way_until: Instant(0),
            quantum: QUANTUM,
        }
    }

    /// For a last flush, or a node with several cores, where a long train holds little up.
    pub fn lift_quantum(&mut self) {
        self.quantum = f64::INFINITY;
    }

    /// The bytes of one batch, and of one turn.
    pub fn batch(&self) -> usize {
        self.cap.map_or(BATCH, |(_, rate)| BATCH.min((rate.per_second / UPLINK_TURNS) as usize))
    }

    pub fn offer(&mut self, now: Instant, link: &mut Link) {
        // A cap keeps the queue in the node, where ranks take turns.
        if link.rank < NEWCOMER && self.cap.is_none() && link.channel.has_backlog() {
            self.give_way_until = now + GIVING_WAY;
        }
        if link.phase != Phase::Ending && link.channel.can_cut(now) {
            let hot = link.channel.is_hot_next();
            if !std::mem::replace(&mut link.queued.writing[usize::from(hot)], true) {
                self.ranked.push((link.id, hot), link.rank);
            }
        }
    }

    /// Cuts as many segments as the cap and the quantum allow, by rank.
    pub fn cut(&mut self, now: Instant, links: &mut Links) {
        let room = self.cap.map_or(f64::INFINITY, |(bucket, rate)| bucket.left(now, rate));
        let (share, mut total) = (self.batch().min((self.quantum / 4.0) as usize), 0.0);
        while total < room.min(self.quantum)
            && let Some((id, hot)) = self.ranked.pop()
        {
            let Some(link) = links.touch(id) else { continue };
            link.queued.writing[usize::from(hot)] = false;
            let most = if hot == link.channel.is_hot_next() { share } else { 0 };
            let bytes =
                link.channel.cut(now, most, link.rank >= NEWCOMER && now < self.give_way_until);
            total += bytes as f64;
            let flow = if hot { Flow::Hot } else { Flow::Ordinary };
            self.ranked.charge((id, hot), link.rank, bytes as u64 * surcharge(flow));
            self.offer(now, link);
        }
        self.quantum = match total < self.quantum {
            true => QUANTUM.max(self.quantum / QUANTUM_GROWTH),
            false => self.quantum * QUANTUM_GROWTH,
        };
    }

    pub fn on_sent(&mut self, now: Instant, bytes: usize) {
        self.cap.iter_mut().for_each(|(bucket, rate)| bucket.spend(now, *rate, bytes as f64));
    }

    pub fn has_room_to_copy(&self, now: Instant) -> bool {
        self.cap.is_none_or(|(bucket, rate)| bucket.left(now, rate) > rate.burst / 2.0)
    }

    /// When a link that is waiting may be served.
    pub fn timer(&self, now: Instant) -> Option<Instant> {
        let wait = self.cap.map_or(Duration::ZERO, |(bucket, rate)| bucket.wait(now, rate, 1.0));
        (!self.ranked.is_empty()).then_some(now + wait)
    }

    pub fn prune(&mut self) {
        self.ranked.prune();
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, SocketAddr};
    use std::sync::{Arc, mpsc};

    use base::{Identity, NetworkId};
    use mesh::Urgency;

    use super::*;
    use crate::Clock;
    use crate::{Datagram, Event, Options, Transport, Wire};

    struct Pipe(SocketAddr, mpsc::Sender<Datagram>, mpsc::Receiver<Datagram>);

    impl Wire for Pipe {
        fn machine_load(&mut self, _: Instant) -> f32 {
            0.0
        }

        fn address(&self) -> SocketAddr {
            self.0
        }

        fn receive(&mut self, _: Instant, into: &mut Vec<Datagram>) -> Duration {
            into.extend(self.2.try_iter());
            Duration::ZERO
        }

        fn send(&mut self, _: Instant, _: (SocketAddr, Option<IpAddr>), packet: &[u8], _: usize) {
            self.1.send(Datagram { from: self.0, local_ip: None, bytes: packet.into() }).unwrap();
        }

        fn segments(&self) -> usize {
            1
        }

        fn next_due(&self) -> Option<Instant> {
            None
        }
    }

    fn end(key: u8, to: mpsc::Sender<Datagram>, from: mpsc::Receiver<Datagram>) -> Transport {
        let options = Options {
            identity: Arc::new(Identity::from_seed([key; 32])),
            network: NetworkId([0; 32]),
            listen: ([192, 0, 2, key], 1).into(),
            reachable: true,
            uplink: None,
            impairment: None,
            clock: Clock::start(),
        };
        Transport::over(Box::new(Pipe(options.listen, to, from)), options)
    }

    #[test]
    fn one_core_sends_a_long_train_in_growing_parts_and_the_rest_as_it_stops() {
        let (there, back, now) = (mpsc::channel(), mpsc::channel(), Instant(1));
        let (mut near, mut far) = (end(1, there.0, back.1), end(2, back.0, there.1));
        near.dial(now, ([192, 0, 2, 2], 1).into(), None);
        near.flush(now);
        far.receive(now);
        near.receive(now);
        let up = |event| if let Event::Up { link, .. } = event { Some(link) } else { None };
        let link = std::iter::from_fn(|| near.poll(now)).find_map(up).unwrap();
        near.send(now, link, Urgency::Normal.into(), |batch| batch.extend([0; 100_000]));
        let steps = [Transport::flush, Transport::flush, Transport::flush, Transport::shut_down];
        let kilobytes = steps.map(|step| {
            let before = near.traffic().wire_bytes_sent;
            step(&mut near, now);
            (near.traffic().wire_bytes_sent - before) / 1000
        });
        // The last link's share may take a turn past its quantum.
        assert!(matches!(kilobytes, [16..25, 20..30, 25..35, 30..45]), "{kilobytes:?}");
    }
}
