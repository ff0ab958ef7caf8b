//! One link: its channel, sealed under the keys of its handshake.

use std::net::IpAddr;
use std::time::Duration;

use base::{Fading, Instant, NodeId, codec};
use mesh::{Lane, LinkId};

use super::channel::{Broken, Channel, Flow, Packet};
use super::cipher::TAG;
use super::greeter::Greeted;
use super::lateness::Lateness;
use super::noise::{self, Keys};
use super::packet::{Body, Head, Route, SEALED_HEAD, Token};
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
    pub peer: NodeId,
    pub route: Route,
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
    /// Where the peer's packets come to.
    pub local_ip: Option<IpAddr>,
    keys: Keys,
    /// The largest UDP payload.
    size: usize,
    /// The last message of the handshake, until the peer shows that it has that.
    finish: Option<Vec<u8>>,
    peers_reset: Token,
}

impl Link {
    pub fn new(
        now: Instant,
        (id, route): (LinkId, Route),
        Greeted { keys, peer, finish }: Greeted,
        size: usize,
        keep_alive: Option<Duration>,
    ) -> Self {
        let room =
            size - SEALED_HEAD - TAG - finish.as_ref().map_or(0, |it| it.len() + FINISH_LENGTH);
        Self {
            id,
            peer: peer.id,
            route,
            channel: Channel::new(now, peer.trip, room, keep_alive),
            phase: Phase::Up,
            rank: NEWCOMER,
            queued: Queued::default(),
            meters: Default::default(),
            usage: Usage::default(),
            overdue: false,
            slowness: Fading::default(),
            backlog: Fading::default(),
            local_ip: None,
            keys,
            size,
            finish,
            peers_reset: peer.reset,
        }
    }

    pub fn is_reset_by(&self, token: &Token) -> bool {
        noise::is_same(token, &self.peers_reset)
    }

    /// Takes a sealed packet. One that does not open is ignored.
    pub fn on_sealed(
        &mut self,
        now: Instant,
        stamp: Instant,
        (head, sealed): (&mut [u8], &mut [u8]),
        node: &mut Lateness,
    ) -> Result<(), Broken> {
        if self.channel.is_copy(stamp) || self.phase == Phase::Ending {
            return Ok(());
        }
        let Some(opened) = self.keys.receiving.open(stamp, head, sealed) else { return Ok(()) };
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
        let mut train = Train::new(outlet, now, self.route.address, self.local_ip);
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
        let body = match &self.finish {
            Some(finish) => Body::Finish((*stamp).into(), finish),
            None => Body::Sealed((*stamp).into()),
        };
        let (start, Route { dialed, number, .. }) = (buffer.len(), self.route);
        codec::encode_into(&Head { from_dialer: dialed, number, body }, buffer);
        let middle = buffer.len();
        codec::encode_into(contents, buffer);
        let full = start + self.size - TAG;
        debug_assert!(buffer.len() <= full, "the channel keeps to its room");
        // Packets of one size leave in one system call.
        if full - buffer.len() < self.size / 16 {
            buffer.resize(full, 0);
        }
        let (head, body) = buffer[start..].split_at_mut(middle - start);
        let tag = self.keys.sending.seal(*stamp, head, body);
        buffer.extend(tag);
    }
}
