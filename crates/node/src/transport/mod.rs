//! Links between nodes: QUIC on one UDP socket, driven by the caller's event loop.
//!
//! One turn of that loop is [`Transport::receive`], then [`Transport::poll`] as often as there is
//! time for, with any sends, then [`Transport::flush`]. No step of a turn visits every link.

mod admission;
mod budget;
mod cadence;
mod doze;
mod impairment;
mod inbox;
mod link;
mod links;
mod outbox;
mod overdue;
mod quic;
mod ranked;
mod receive;
mod rest;
mod send;
mod socket;
mod strain;
mod tls;
mod traffic;
mod window;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Identity, NetworkId, NodeId};
use bytes::Bytes;
use mesh::LinkId;
use quinn_proto::Endpoint;

use self::admission::Admission;
use self::budget::Budget;
use self::cadence::UsualAge;
use self::doze::Risk;
use self::inbox::Flow;
use self::link::Phase;
use self::links::Links;
use self::quic::Profiles;
use self::ranked::{NEWCOMER, Ranked};
use self::rest::Rest;
pub use self::send::Handling;
pub use self::socket::KERNEL_BUFFER;
use self::socket::{Datagram, Socket};
use self::strain::{Lag, Shortage, Strain};
pub use self::traffic::{Sent, Traffic};
use crate::config::{Impairment, Rate};

/// Frames are packed into batches of up to this size. A longer frame goes alone.
const BATCH: usize = 64 << 10;
/// The longest batch, and so the longest frame.
pub const MAX_BATCH: usize = 1 << 20;
/// The bytes, and the batches, that one side of a link may have unacknowledged or unread.
const LINK_WINDOW: usize = 2 << 20;
const MAX_STREAMS: usize = 256;
/// A link that has more than this waiting for its peer is closed.
const MAX_LINK_BACKLOG: usize = 32 << 20;
/// While all links together hold more than this, those that hold the most are closed.
const MAX_BACKLOG: usize = 256 << 20;
/// The longest that a packet waits to be acknowledged.
const ACK_DELAY: Duration = Duration::from_millis(25);
/// On a shorter round trip a retransmission is quick enough, and a queue is quickly measured.
const FAR: Duration = Duration::from_millis(5);
/// So many packets are acknowledged at once.
const ACK_EVERY: u32 = 10;
/// All links are looked after together, so that an idle node wakes seldom.
const TICK: Duration = Duration::from_millis(500);
/// How much unused uplink is saved up.
const UPLINK_BURST: Duration = Duration::from_millis(50);
/// A capped uplink has at least this many turns a second, if the frames allow.
const UPLINK_TURNS: u64 = 1000;

pub struct Options {
    pub identity: Arc<Identity>,
    pub network: NetworkId,
    pub listen: SocketAddr,
    pub uplink: Option<Rate>,
    pub impairment: Option<Impairment>,
}

#[derive(Debug)]
pub enum Event {
    Up {
        link: LinkId,
        peer: NodeId,
        address: SocketAddr,
        dialed: bool,
    },
    Down {
        link: LinkId,
    },
    /// See [`mesh::Input::Overdue`].
    Overdue {
        link: LinkId,
        overdue: bool,
    },
    /// See [`mesh::Input::Shortage`].
    Shortage {
        trip: Duration,
    },
    DialFailed {
        address: SocketAddr,
    },
    /// One or more whole frames, end to end.
    Batch {
        link: LinkId,
        bytes: Bytes,
        /// When it arrived.
        since: Instant,
    },
}

pub struct Transport {
    id: NodeId,
    socket: Socket,
    endpoint: Endpoint,
    profiles: Profiles,
    admission: Admission,
    links: Links,
    /// Inbound handshakes under way.
    handshakes: usize,
    /// Links that have batches to take from QUIC, to read, and to write.
    unsorted: Vec<LinkId>,
    readers: Ranked<(LinkId, Flow)>,
    /// Those whose [`Flow::First`] is to be read.
    first_readers: Vec<(LinkId, Flow)>,
    writers: Ranked<LinkId>,
    /// The flow of the last batch that was read.
    reading: Flow,
    /// Where batches are cut.
    batch: usize,
    uplink: Option<Budget>,
    /// Bytes that the uplink was charged for as batches, and that have not left as packets yet.
    prepaid: usize,
    events: VecDeque<Event>,
    next_tick: Instant,
    /// How long the last packets that were read had waited in the socket.
    socket_wait: Duration,
    lag: Lag,
    usual_age: UsualAge,
    strain: Strain,
    shortage: Shortage,
    risk: Risk,
    pub rest: Rest,
    traffic: Traffic,
    datagrams: Vec<Datagram>,
    buffer: Vec<u8>,
}

impl Transport {
    /// Opens the socket. When `registry` reports `token`, call [`Transport::set_readable`].
    pub fn bind(options: Options, registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        let Options { identity, network, listen, uplink, impairment } = options;
        let impaired = impairment.as_ref().is_some_and(Impairment::shapes_packets);
        let mut socket = Socket::bind(listen, impairment)?;
        socket.register(registry, token)?;
        let lag = Lag::default();
        let (endpoint, profiles) =
            quic::endpoint(&identity, network, impaired, socket.may_fragment(), &lag);
        let now = Instant::now();
        Ok(Self {
            id: identity.id(),
            socket,
            endpoint,
            profiles,
            admission: Admission::new(now),
            links: Links::default(),
            handshakes: 0,
            unsorted: Vec::new(),
            readers: Ranked::new(),
            first_readers: Vec::new(),
            writers: Ranked::new(),
            reading: Flow::default(),
            batch: uplink.map_or(BATCH, |rate| BATCH.min((rate.0 / UPLINK_TURNS) as usize)),
            uplink: uplink.map(|rate| Budget::new(rate.0, UPLINK_BURST, now)),
            prepaid: 0,
            events: VecDeque::new(),
            next_tick: now + TICK,
            socket_wait: Duration::ZERO,
            lag,
            usual_age: UsualAge::default(),
            rest: Rest::new(now),
            strain: Strain::default(),
            shortage: Shortage::default(),
            risk: Risk::default(),
            traffic: Traffic::default(),
            datagrams: Vec::new(),
            buffer: Vec::new(),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.socket.address()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub fn set_readable(&mut self) {
        self.socket.readable = true;
    }

    /// When the next turn is due, if no packet comes first.
    pub fn next_turn(&mut self, now: Instant) -> Instant {
        let unread =
            !(self.unsorted.is_empty() && self.first_readers.is_empty() && self.readers.is_empty());
        let pending = unread || !self.events.is_empty() || self.links.has_dirty();
        if pending || self.socket.readable {
            return now;
        }
        let uplink = self.uplink.as_ref().filter(|_| !self.writers.is_empty());
        let uplink = uplink.map(|uplink| now + uplink.wait(now));
        let timer = self.links.first_timer().map(|(at, _)| at);
        [uplink, timer, self.socket.next_due(now)]
            .into_iter()
            .flatten()
            .fold(self.next_tick, Ord::min)
    }

    /// Whether links of a good rank have batches left to read.
    pub fn is_behind(&self) -> bool {
        self.readers.has_neighbours()
    }

    fn uplink_is_short(&self, now: Instant) -> bool {
        self.uplink.as_ref().is_some_and(|uplink| uplink.used(now) > UPLINK_BURST / 2)
    }

    /// Answered by one [`Event::Up`] or [`Event::DialFailed`] within three seconds.
    pub fn dial(&mut self, now: Instant, address: SocketAddr, peer: Option<NodeId>) {
        let config = self.profiles.towards(address).client.clone();
        let room = self.endpoint.open_connections() < Links::MAX / 2
            && self
                .strain
                .may_dial(now, || self.links.iter().filter(|link| link.is_dialing()).count());
        match room.then(|| self.endpoint.connect(now, config, address, "ledgerpost")) {
            Some(Ok(connection)) => self.links.insert(now, connection, peer),
            _ => self.events.push_back(Event::DialFailed { address }),
        }
    }

    /// Whether the link's frames are still wanted.
    pub fn is_open(&mut self, id: LinkId) -> bool {
        self.links.get(id).is_some_and(|link| matches!(link.phase, Phase::Up | Phase::Ending))
    }

    pub fn rank(&mut self, id: LinkId, rank: u8) {
        let Some(link) = self.links.get(id) else { return };
        link.rank = rank;
        if rank < NEWCOMER {
            self.admission.remember(link.quic.remote_address());
        }
    }

    /// Closes a link once its frames have arrived, or have had a moment to. No event follows.
    pub fn close(&mut self, now: Instant, id: LinkId) {
        self.events.retain(|event| !matches!(event, Event::Down { link } if *link == id));
        let Some(link) = self.links.touch(id) else { return };
        match link.phase {
            Phase::Up => link.phase = Phase::Lingering { since: now },
            Phase::Ending => link.close(now, "closed"),
            _ => {}
        }
    }

    /// Closes a link at once, tells its peer why, and reports it as down.
    pub fn abort(&mut self, now: Instant, id: LinkId, reason: &'static str) {
        let Some(link) = self.links.touch(id) else { return };
        let address = link.quic.remote_address();
        tracing::debug!(%address, reason, "closing a link");
        match link.phase {
            Phase::Handshake { .. } if link.dialed() => {
                self.events.push_back(Event::DialFailed { address });
            }
            Phase::Handshake { .. } => self.handshakes -= 1,
            Phase::Up | Phase::Ending => self.events.push_back(Event::Down { link: id }),
            Phase::Lingering { .. } | Phase::Closed => {}
        }
        link.close(now, reason);
    }

    /// Tells every peer that this node is going.
    pub fn shut_down(&mut self, now: Instant) {
        for id in self.link_ids() {
            self.abort(now, id, "shutting down");
        }
        self.flush(now);
        self.socket.send_due(now + Duration::from_secs(60));
    }

    fn link_ids(&self) -> Vec<LinkId> {
        self.links.iter().map(|link| link.id).collect()
    }

    fn tick(&mut self, now: Instant) {
        self.strain.observe(now, now - self.next_tick);
        self.next_tick = now + TICK;
        self.lag.tick();
        self.readers.prune();
        self.writers.prune();
        let mut held = Vec::new();
        let up = self.links.iter().filter(|link| link.phase == Phase::Up);
        let mut trips: Vec<_> = up.map(|link| link.quic.min_rtt()).collect();
        trips.sort_unstable();
        let trip = trips.get(trips.len() / 2).copied().unwrap_or_default();
        self.rest.adapt(trip);
        if trip > FAR && self.shortage.holds(now) {
            self.events.push_back(Event::Shortage { trip });
        }
        for id in self.link_ids() {
            let Some(link) = self.links.get(id) else { continue };
            self.traffic.add(std::mem::take(&mut link.sent));
            held.push((link.inbox.bytes() + link.outbox.bytes(), id));
            match link.tick(now, &mut self.strain) {
                Ok(false) => {}
                Ok(true) => _ = self.links.touch(id),
                Err(reason) => self.abort(now, id, reason),
            }
        }
        held.sort_unstable();
        let mut total = 0;
        for (bytes, id) in held {
            total += bytes;
            if total > MAX_BACKLOG {
                self.abort(now, id, "the node is out of buffer space");
            }
        }
    }
}
