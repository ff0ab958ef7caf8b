//! One link: its channel, sealed under the keys of its session.

use std::time::Duration;

use base::{Fading, Instant, codec};
use mesh::{Lane, LinkId};

use super::channel::{Broken, Channel, Flow, Packet};
use super::cipher::TAG;
use super::lateness::Lateness;
use super::packet::{Body, Head, Route, SEALED_HEAD};
use super::session::Session;
use super::traffic::{Kind, Traffic, Usage};
use super::turns::NEWCOMER;
use super::wire::{Outlet, Train};
use crate::load::Meter;

/// How long the frames of a closed link get to arrive.
const LINGER: Duration = Duration::from_secs(1);
/// The core hears of no smaller change.
const SLOWNESS_STEP: Duration = Duration::from_millis(4);
/// What the last message of the handshake takes in a head, besides itself.
const FINISH_LENGTH: usize = 2;
/// No silence is shorter. A peer that renews sooner needs a handshake, and so meets the limits on those.
const SHORTEST_GENERATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Up,
    /// The core has closed the link, and its last frames are leaving.
    Lingering {
        since: Instant,
    },
    /// The peer has closed the link, and its last frames are being read.
    Ending,
}

/// Which of the transport's queues hold a link.
#[derive(Default)]
pub struct Queued {
    pub dirty: bool,
    pub reading: [bool; Flow::ALL.len()],
    /// For its other frames, and for its hot ones.
    pub writing: [bool; 2],
    /// Its entry among the timers.
    pub timer: Option<Instant>,
    /// Its part in the bytes that all links hold.
    pub bytes: usize,
}

pub struct Link {
    pub id: LinkId,
    pub session: Session,
    since: Instant,
    pub channel: Channel,
    pub phase: Phase,
    pub rank: u8,
    pub queued: Queued,
    /// For the ordinary flow and the hot one.
    meters: [Meter; 2],
    pub usage: Usage,
    /// As the core was last told.
    pub overdue: bool,
    slowness: Fading,
    backlog: Fading,
    /// The last message of the handshake, until the peer shows that it has that.
    finish: Option<Vec<u8>>,
}

impl Link {
    pub fn new(
        now: Instant,
        id: LinkId,
        session: Session,
        finish: Option<Vec<u8>>,
        keep_alive: Option<Duration>,
    ) -> Self {
        let longer_head = match &finish {
            Some(finish) => finish.len() + FINISH_LENGTH,
            None if session.generation > 0 => codec::encoded_len(&session.generation),
            None => 0,
        };
        let room = session.size - SEALED_HEAD - longer_head - TAG;
        let since = now.max(session.last_stamp());
        Self {
            id,
            channel: Channel::new(since, session.trip, room, keep_alive),
            session,
            since,
            phase: Phase::Up,
            rank: NEWCOMER,
            queued: Queued::default(),
            meters: Default::default(),
            usage: Usage::default(),
            overdue: false,
            slowness: Fading::default(),
            backlog: Fading::default(),
            finish,
        }
    }

    /// Whether the path is known to carry packets of the session's size. It may have narrowed while
    /// it was silent, or have fallen silent for that. So a later generation pads its packets until then.
    fn is_proven(&self) -> bool {
        self.session.generation == 0 || self.channel.echoed() > self.since
    }

    /// Whether the session is worth keeping after this generation.
    pub fn may_rest(&self, now: Instant) -> bool {
        self.phase == Phase::Up
            && self.channel.voice.is_some()
            && self.is_proven()
            && now - self.since >= SHORTEST_GENERATION
            && self.session.generation < u32::MAX
    }

    pub fn into_session(self) -> Session {
        let (generation, trip) = (self.session.generation + 1, self.channel.shortest_trip());
        let mut session = self.session;
        (session.generation, session.trip) = (generation, trip);
        session
    }

    /// Takes a sealed packet. One that does not open is ignored.
    pub fn on_sealed(
        &mut self,
        now: Instant,
        stamp: Instant,
        parts: (&mut [u8], &mut [u8]),
        node: &mut Lateness,
    ) -> Result<(), Broken> {
        if self.channel.is_copy(stamp) || self.phase == Phase::Ending {
            return Ok(());
        }
        let Some(opened) = self.session.open(stamp, parts) else { return Ok(()) };
        let (contents, _padding) =
            codec::decode_prefix(opened).map_err(|_| "a packet is garbled")?;
        if let Some(finish) = self.finish.take() {
            self.channel.widen(finish.len() + FINISH_LENGTH);
        }
        self.channel.on_packet(now, stamp, contents, node)
    }

    /// News of each lane's standing queue. A batch of one flow is being `read`, and was unread since then.
    pub fn delays(
        &mut self,
        now: Instant,
        read: (Flow, Instant),
        socket_wait: Duration,
    ) -> [Option<(Lane, Duration)>; 2] {
        [(Lane::Ordinary, Flow::Ordinary), (Lane::Hot, Flow::Hot)].map(|(lane, flow)| {
            let since = if flow == read.0 { Some(read.1) } else { self.channel.unread_since(flow) };
            let unread = now - since.unwrap_or(now) + socket_wait;
            let wait = unread.max(self.channel.wait(now, flow));
            Some((lane, self.meters[flow as usize].observe(now, wait)?))
        })
    }

    /// Its slowness, if that is far from what the core believes.
    pub fn news_of_slowness(&mut self, now: Instant, node: &Lateness) -> Option<Duration> {
        Self::news(now, &mut self.slowness, self.channel.slowness(now, node))
    }

    /// The same of its waits for a CPU.
    pub fn news_of_backlog(&mut self, now: Instant, node: &Lateness) -> Option<Duration> {
        Self::news(now, &mut self.backlog, self.channel.cpu_waits(now, node))
    }

    fn news(now: Instant, believed: &mut Fading, delay: Duration) -> Option<Duration> {
        let told = believed.at(now);
        (delay.abs_diff(told) > told / 4 + SLOWNESS_STEP).then(|| {
            *believed = Fading::new(now, delay);
            delay
        })
    }

    pub fn timer(&self) -> Option<Instant> {
        match self.phase {
            Phase::Up => self.channel.timer(),
            Phase::Lingering { since } => {
                self.channel.timer().into_iter().chain([since + LINGER]).min()
            }
            Phase::Ending => None,
        }
    }

    /// Whether a link that is closing has nothing left to do.
    pub fn is_over(&self, now: Instant) -> bool {
        match self.phase {
            Phase::Up => false,
            Phase::Lingering { since } => self.channel.is_flushed() || now >= since + LINGER,
            Phase::Ending => !self.channel.has_unread(),
        }
    }

    /// Sends every packet that the channel has ready, and returns the bytes.
    pub fn transmit(
        &mut self,
        now: Instant,
        may_copy: bool,
        node: &mut Lateness,
        (outlet, traffic): (Outlet, &mut Traffic),
    ) -> usize {
        // The handshake ends with our first packet, so there must be one.
        if self.finish.is_some() && self.channel.is_flushed() {
            self.channel.ping();
        }
        let (may_copy, mut total) = (may_copy && self.rank <= NEWCOMER, 0);
        let mut train = Train::new(outlet, now, self.session.route.address, self.session.local_ip);
        while self.phase != Phase::Ending
            && let Some(packet) = self.channel.poll(now, node, may_copy)
        {
            let bytes = train.push(|buffer| self.seal(&packet, buffer));
            traffic.count(packet.kind, bytes);
            if packet.twice {
                train.repeat();
                traffic.count(Kind::Copy, bytes);
            }
            total += bytes << u8::from(packet.twice);
        }
        train.send();
        self.usage.wire_bytes += total as u64;
        total
    }

    fn seal(&mut self, Packet { stamp, contents, .. }: &Packet, buffer: &mut Vec<u8>) {
        let Session { route: Route { dialed, number, .. }, generation, size, .. } = self.session;
        let body = match &self.finish {
            Some(finish) => Body::Finish((*stamp).into(), finish),
            None if generation > 0 => Body::Renewed((*stamp).into(), generation),
            None => Body::Sealed((*stamp).into()),
        };
        let start = buffer.len();
        codec::encode_into(&Head { from_dialer: dialed, number, body }, buffer);
        let head = buffer.len() - start;
        codec::encode_into(contents, buffer);
        let full = start + size - TAG;
        debug_assert!(buffer.len() <= full, "the channel keeps to its room");
        // Packets of one size leave in one system call.
        if full - buffer.len() < size / 16 || !self.is_proven() {
            buffer.resize(full, 0);
        }
        self.session.seal(*stamp, buffer, (start, head));
    }
}
