//! Links between nodes: sealed datagrams on one UDP socket, driven by the caller's event loop.
//!
//! One turn of that loop is [`Transport::receive`], then [`Transport::poll`] as often as there is
//! time for, with any sends, then [`Transport::flush`]. No step of a turn visits every link.

mod admission;
mod api;
mod channel;
mod cipher;
pub mod clock;
mod config;
mod cores;
mod generations;
#[cfg(test)]
mod golden;
mod greeter;
mod handling;
mod impairment;
mod lateness;
mod link;
mod links;
mod load;
mod noise;
mod overflow;
mod pace;
mod packet;
mod random;
mod rate;
mod rest;
mod session;
mod socket;
mod traffic;
mod tunnels;
mod turns;
#[cfg(test)]
mod twisted;
mod voices;
mod wire;
mod x25519;

use std::collections::{HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use base::{Instant, NodeId, Now, OperatorId, codec};
use bytes::Bytes;
use mesh::meeting::Note;
use mesh::{Lane, LinkId, Output, Urgency};

pub use self::api::{Event, Options};
pub use self::channel::MAX_BATCH;
use self::channel::{Broken, Flow, SILENT};
pub use self::clock::Clock;
pub use self::config::Impairment;
use self::generations::Resting;
use self::greeter::{Action, Greeted, Greeter};
use self::handling::UsualAge;
pub use self::handling::{Answer, Handling};
use self::lateness::Lateness;
use self::link::{Link, Phase};
use self::links::Links;
pub use self::load::Meter;
use self::pace::Pace;
use self::packet::{Body, ETHERNET_SIZE, Head, Need, Packet, Renewal, Route};
pub use self::random::random;
pub use self::rate::Rate;
use self::rest::Rest;
use self::session::Session;
pub use self::socket::KERNEL_BUFFER;
use self::socket::Socket;
use self::traffic::Kind;
pub use self::traffic::Traffic;
use self::tunnels::Tunnelled;
use self::turns::{NEWCOMER, Readers, Writers};
use self::voices::Voice;
use self::wire::Train;
pub use self::wire::{Datagram, Wire};

/// A link that has more than this waiting for its peer is closed.
const MAX_LINK_BACKLOG: usize = 32 << 20;
/// While all links together hold more than this, the family that holds the most loses links.
const MAX_BACKLOG: usize = 256 << 20;
/// The most links and dials together at which another dial is begun.
const MAX_LINKS: usize = 1 << 15;
/// From behind NAT. Nobody can dial such a node, so it must also find a dead link by itself.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// A node that is this far behind answers no callers. Their handshakes would finish too late, while
/// starving the links that it has. It answers a pressing call, and those that it is dialing, or two
/// such nodes would never meet.
const TOO_BEHIND_TO_GREET: Duration = Duration::from_millis(400);
/// Twice the partners that a core misses at once.
const MAX_KNOCKED: usize = 8192;
const PRUNE_EVERY: Duration = Duration::from_secs(1);

pub struct Transport {
    id: NodeId,
    socket: Tunnelled,
    buffer: Vec<u8>,
    greeter: Greeter,
    pace: Pace,
    /// The addresses that have not answered their last knock.
    knocked: HashSet<SocketAddr>,
    /// The tokens of the calls back that the core waits for.
    awaited: HashSet<u64>,
    links: Links,
    resting: Resting,
    readers: Readers,
    writers: Writers,
    lateness: Lateness,
    pub rest: Rest,
    traffic: Traffic,
    usual_age: UsualAge,
    events: VecDeque<Event>,
    keep_alive: Option<Duration>,
    is_capped: bool,
    /// How long the last packets that were read had waited in the socket.
    socket_wait: Duration,
    pruned: Instant,
    datagrams: Vec<Datagram>,
}

impl Transport {
    /// Opens the socket. When `registry` reports `token`, call [`Transport::set_readable`].
    pub fn bind(options: Options, registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        let mut socket = Socket::bind(options.listen, options.impairment.clone(), options.clock)?;
        socket.register(registry, token)?;
        let mut transport = Self::over(Box::new(socket), options);
        transport.lateness.has_cores = std::thread::available_parallelism()?.get() > 1;
        if transport.lateness.has_cores {
            transport.writers.lift_quantum();
        }
        Ok(transport)
    }

    pub fn over(socket: Box<dyn Wire>, options: Options) -> Self {
        let Options { identity, network, reachable, uplink, .. } = options;
        Self {
            id: identity.id(),
            socket: Tunnelled::new(socket),
            buffer: Vec::new(),
            greeter: Greeter::new(identity, network),
            pace: Pace::new(),
            knocked: HashSet::new(),
            awaited: HashSet::new(),
            links: Links::default(),
            resting: Resting::default(),
            readers: Readers::new(),
            writers: Writers::new(uplink.map(|rate| rate.0)),
            lateness: Lateness::default(),
            rest: Rest::default(),
            traffic: Traffic::default(),
            usual_age: UsualAge::default(),
            events: [Event::DialGap(pace::FIRST_GAP)].into(),
            keep_alive: (!reachable).then_some(KEEP_ALIVE),
            is_capped: uplink.is_some(),
            socket_wait: Duration::ZERO,
            pruned: Instant(0),
            datagrams: Vec::new(),
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.socket.address()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub fn set_readable(&mut self) {
        self.socket.set_readable();
    }

    /// When the next turn is due, if no packet comes first.
    pub fn next_turn(&mut self, now: Instant) -> Instant {
        // A fare need only come before the next frame.
        let has_news = self.events.iter().any(|it| !matches!(it, Event::Leaving { .. }));
        let pending = !self.readers.is_empty() || has_news || self.links.has_dirty();
        if pending {
            return now;
        }
        let links = self.links.first_timer().map(|(at, _)| at);
        let timers = [links, self.greeter.timer(), self.writers.timer(now), self.socket.next_due()];
        timers.into_iter().flatten().fold(Instant::MAX, Ord::min).max(now)
    }

    /// How much longer than they could be the round trips of most members are, or zero if that is little.
    pub fn lateness(&self, now: Instant) -> Duration {
        self.lateness.crowding(now)
    }

    pub fn usual_trip(&self) -> Duration {
        self.lateness.usual_trip()
    }

    /// Whether links of a good rank have batches left to read.
    pub fn is_behind(&self) -> bool {
        self.readers.has_neighbours()
    }

    /// Answered by one [`Event::Up`] or [`Event::DialFailed`] within three seconds.
    pub fn dial(&mut self, now: Instant, address: SocketAddr, peer: Option<NodeId>) {
        self.call(now, address, peer, false);
    }

    fn call(&mut self, now: Instant, address: SocketAddr, peer: Option<NodeId>, is_pressing: bool) {
        let to = socket::canonical(address);
        self.pace.on_dial(now);
        self.review_pace(now);
        let is_local = self.widest(to) > ETHERNET_SIZE;
        let has_keys = peer.is_some_and(|peer| self.resting.at(to, &peer).is_some());
        match self.links.len() + self.greeter.dials() < MAX_LINKS {
            true => self.greeter.dial(now, to, peer, is_local, is_pressing, has_keys),
            false => self.events.push_back(Event::DialFailed { address }),
        }
    }

    /// If `peer` is there and has time, and no packet is lost, this is answered by [`Event::Up`] where
    /// both ends have kept their session, and else by [`Event::KnockAnswered`].
    pub fn knock(&mut self, now: Instant, address: SocketAddr, peer: NodeId, can_wait: bool) {
        self.knock_for(now, address, peer, if can_wait { Need::CanWait } else { Need::Usual });
    }

    fn knock_for(&mut self, now: Instant, address: SocketAddr, peer: NodeId, need: Need) {
        let address = socket::canonical(address);
        if self.knocked.len() >= MAX_KNOCKED {
            self.knocked.clear();
        }
        self.knocked.insert(address);
        self.review_pace(now);
        self.send_knock(now, address, peer, need);
    }

    fn send_knock(&mut self, now: Instant, address: SocketAddr, peer: NodeId, need: Need) {
        let backlog = self.lateness.backlog(now);
        let body = Body::Knock(peer.prefix().to_be_bytes());
        let (knock, local_ip) = match self.resting.at(address, &peer) {
            Some(session) => (session.offer(now, body, need, backlog), session.local_ip),
            None => (packet::short(Route { address, number: [0; 4], dialed: true }, body), None),
        };
        self.send_plain(now, address, local_ip, &knock);
    }

    fn review_pace(&mut self, now: Instant) {
        let gap = self.pace.update(self.lateness.backlog(now), self.links.len());
        self.events.extend(gap.map(Event::DialGap));
    }

    fn call_back(&mut self, now: Instant, address: SocketAddr, token: u64) {
        let route = Route { address: socket::canonical(address), number: [0; 4], dialed: true };
        let packet = packet::short(route, Body::CallBack(token.to_le_bytes()));
        self.traffic.count(Kind::Handshake, packet.len());
        self.socket.send_aside(now, route.address, &packet);
    }

    /// Whether the link's frames are still wanted.
    pub fn is_open(&mut self, id: LinkId) -> bool {
        self.links.get(id).is_some_and(|link| matches!(link.phase, Phase::Up | Phase::Ending))
    }

    pub fn rank(&mut self, id: LinkId, rank: u8) {
        let Some(link) = self.links.get(id) else { return };
        link.rank = rank;
        if rank < NEWCOMER {
            self.greeter.remember(link.session.route.address);
        }
    }

    /// Says that the peer is a member, so that its round trips count towards this node's lateness.
    pub fn identify(&mut self, id: LinkId, family: OperatorId) {
        let Some(link) = self.links.get(id) else { return };
        link.channel.voice = Some(Voice::new(id, family));
    }

    /// Closes a link once its frames have arrived, or have had a moment to. No event follows.
    pub fn close(&mut self, now: Instant, id: LinkId) {
        self.events.retain(|event| !matches!(event, Event::Down { link } if *link == id));
        let Some(link) = self.links.touch(id) else { return };
        let ended = link.phase == Phase::Ending;
        link.phase = Phase::Lingering { since: now };
        if ended || link.channel.is_flushed() {
            return self.abort(now, id, "closed");
        }
        link.channel.ping();
        self.writers.offer(now, link);
    }

    /// Closes a link at once, tells its peer, and reports it as down.
    pub fn abort(&mut self, now: Instant, id: LinkId, reason: Broken) {
        let Some(link) = self.remove(id) else { return };
        let Session { route, local_ip, .. } = link.session;
        tracing::debug!(address = %route.address, reason, "closing a link");
        if link.phase != Phase::Ending {
            // Nothing else tells a quiet peer.
            (0..=u8::from(link.channel.is_lossy())).for_each(|_| self.reset(now, route, local_ip));
        }
    }

    /// Reports the link as down, unless the core has closed it.
    fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(id)?;
        self.lateness.on_link_down(id);
        self.lateness.silent_links -= usize::from(link.overdue);
        if matches!(link.phase, Phase::Up | Phase::Ending) {
            self.events.push_back(Event::Down { link: id });
        }
        Some(link)
    }

    /// Tells every peer that this node is going.
    pub fn shut_down(&mut self, now: Instant) {
        self.writers.lift_quantum();
        self.flush(now);
        self.links.ids().into_iter().for_each(|id| self.abort(now, id, "shutting down"));
        self.socket.send_due(Instant::MAX);
    }

    /// Takes in packets, then runs the timers that those packets have not made needless.
    pub fn receive(&mut self, now: Instant) {
        let mut datagrams = std::mem::take(&mut self.datagrams);
        let rested = self.rest.turn(now, self.lateness.usual_trip());
        self.socket_wait = self.socket.receive(now, &mut datagrams).saturating_sub(rested);
        self.lateness.on_wait(now, self.socket_wait);
        self.lateness.machine_load = self.socket.machine_load(now);
        datagrams.drain(..).for_each(|datagram| self.on_datagram(now, datagram));
        self.datagrams = datagrams;
        while let Some(link) = self.links.pop_expired(now) {
            let (id, result) = (link.id, link.channel.on_timer(now, &mut self.lateness));
            if link.channel.take_lag(now) && link.phase == Phase::Up {
                self.events.push_back(Event::Lagging { link: id });
            }
            self.follow_up(now, id, result);
        }
        self.greeter.on_timer(now);
        self.serve_greeter(now);
        if now - self.pruned > PRUNE_EVERY {
            self.pruned = now;
            self.readers.prune();
            self.writers.prune();
        }
    }

    fn on_datagram(&mut self, now: Instant, Datagram { from, local_ip, mut bytes }: Datagram) {
        let size = bytes.len();
        self.traffic.wire_bytes_received += size as u64;
        let route = |number, dialed| Route { address: from, number, dialed };
        let (route, body, head_length) = match Packet::parse(&bytes) {
            Some(Packet::Short(Head { from_dialer, number, body: Body::Knock(sought) }, _)) => {
                let need = Renewal::of(&bytes).map_or(Need::Usual, |it| it.0.need);
                if sought == self.id.prefix().to_be_bytes()
                    && !self.on_offer(now, route(number, !from_dialer), &bytes)
                    && self.pace.invites(now, self.lateness.backlog(now), need)
                {
                    let here = packet::short(route(number, false), Body::Here);
                    self.send_plain(now, from, local_ip, &here);
                }
                return;
            }
            Some(Packet::Short(Head { number, body: Body::Here, .. }, _)) => {
                // Anybody can send these, but few know a session's number.
                let mut ways = [true, false].into_iter();
                if ways.any(|dialed| self.resting.take(route(number, dialed)).is_some()) {
                    self.greeter.on_keys_lost(now, from);
                }
                if self.knocked.remove(&from) {
                    self.events.push_back(Event::KnockAnswered { address: from });
                }
                return;
            }
            Some(Packet::Short(Head { body: Body::CallBack(token), .. }, _)) => {
                let token = self.awaited.take(&u64::from_le_bytes(token));
                return self.events.extend(token.map(|token| Event::CalledBack { token }));
            }
            Some(Packet::Short(Head { from_dialer, number, body }, length)) => {
                (route(number, !from_dialer), body, length)
            }
            Some(Packet::Call(number, call)) => {
                let route = route(number, false);
                let size = size.min(self.widest(from));
                let behind = self.socket_wait > TOO_BEHIND_TO_GREET
                    && call.attempt & packet::PRESSING == 0
                    && !self.greeter.is_dialing(from);
                if !behind
                    && self.links.on(route).is_none()
                    && let Some(reply) =
                        self.greeter.on_call(now, route, &call, size, self.links.len())
                {
                    self.send_plain(now, from, local_ip, &reply);
                }
                return;
            }
            Some(Packet::ForeignCall { version, ids }) => {
                self.greeter.on_foreign_call(now, from, version);
                return self.send_plain(now, from, local_ip, &packet::other_version(ids));
            }
            Some(Packet::ForeignAnswer(number, version)) => {
                return self.greeter.on_foreign_answer(now, route(number, true), version);
            }
            None => return,
        };
        if let Body::Reset(token) = body {
            return self.on_reset(now, route, &token, &bytes);
        }
        let is_known = self.links.on(route).is_some() || self.resting.on(route).is_some();
        if !is_known && let Some(greeted) = self.greeter.on_packet(now, route, &body, size) {
            self.open(now, route, local_ip, greeted);
        }
        let Some((stamp, generation)) = body.seal() else { return };
        let id = self.link_for(now, (route, generation), (stamp, &bytes, head_length));
        if let Some(link) = id.and_then(|id| self.links.touch(id)) {
            let parts = bytes.split_at_mut(head_length);
            let (id, result) = (link.id, link.on_sealed(now, stamp, parts, &mut self.lateness));
            self.follow_up(now, id, result);
        } else if self.resting.on(route).is_some() {
            self.offer_renewal(now, route);
        } else if size > 28 && self.links.on(route).is_none() && !self.greeter.is_greeting(route) {
            // A reset is shorter than any sealed packet, so a forged sender gains nothing by it.
            self.reset(now, route, local_ip);
        }
    }

    fn on_reset(&mut self, now: Instant, route: Route, token: &packet::Token, packet: &[u8]) {
        if self.on_offer(now, route, packet) {
            return;
        }
        if self.resting.on(route).is_some_and(|it| it.is_reset_by(token)) {
            self.resting.take(route);
            return self.greeter.on_keys_lost(now, route.address);
        }
        let link = self.links.on(route).and_then(|id| self.links.touch(id));
        let Some(link) = link.filter(|it| it.session.is_reset_by(token)) else { return };
        match (link.phase, link.id) {
            (Phase::Lingering { .. }, id) => _ = self.remove(id),
            _ => link.phase = Phase::Ending,
        }
    }

    /// The largest packet that is worth trying on the way to `peer`. One of the loopback's size
    /// could take seconds of a capped uplink.
    fn widest(&self, peer: SocketAddr) -> usize {
        let is_wide = self.socket.is_local(peer) && !self.is_capped;
        if is_wide { packet::LOOPBACK_SIZE } else { ETHERNET_SIZE }
    }

    fn open(&mut self, now: Instant, route: Route, local_ip: Option<IpAddr>, greeted: Greeted) {
        self.review_pace(now);
        let size = packet::size_within(greeted.peer.carried.min(self.widest(route.address)));
        let (session, finish) = Session::new(greeted, (route, local_ip), size);
        let (peer, Route { address, dialed, .. }) = (session.peer, route);
        self.resting.remove(&peer);
        let link = self.links.insert(|id| Link::new(now, id, session, finish, self.keep_alive));
        tracing::debug!(%address, %peer, dialed, "a link is up");
        self.events.push_back(Event::Up {
            link: link.id,
            peer,
            address,
            dialed,
            is_renewed: false,
        });
    }

    /// Acts on what a packet or a timer has done to a link.
    fn follow_up(&mut self, now: Instant, id: LinkId, result: Result<(), Broken>) {
        match result {
            Ok(()) => {}
            Err(SILENT) => return self.on_silence(now, id),
            Err(reason) => return self.abort(now, id, reason),
        }
        let Some(link) = self.links.get(id) else { return };
        self.readers.offer(link);
        self.writers.offer(now, link);
        if link.phase != Phase::Up {
            return;
        }
        let news = link.news_of_slowness(now, &self.lateness);
        self.events.extend(news.map(|delay| Event::Slow { link: id, delay }));
        let news = link.news_of_backlog(now, &self.lateness);
        self.events.extend(news.map(|delay| Event::Backlog { link: id, delay }));
        let overdue = link.channel.is_overdue();
        if std::mem::replace(&mut link.overdue, overdue) != overdue {
            match overdue {
                true => self.lateness.silent_links += 1,
                false => self.lateness.silent_links -= 1,
            }
            self.events.push_back(Event::Overdue { link: id, overdue });
        }
    }

    fn serve_greeter(&mut self, now: Instant) {
        while let Some(action) = self.greeter.poll() {
            match action {
                Action::Send(to, packet) => self.send_plain(now, to, None, &packet),
                Action::Knock(to, peer, need) => self.send_knock(now, to, peer, need),
                Action::OtherVersion(address, protocol) => {
                    self.events.push_back(Event::OtherVersion { address, protocol })
                }
                Action::DialFailed(address) => self.events.push_back(Event::DialFailed { address }),
            }
        }
    }

    fn reset(&mut self, now: Instant, route: Route, local_ip: Option<IpAddr>) {
        let reset = packet::short(route, Body::Reset(self.greeter.reset_token(route)));
        self.send_plain(now, route.address, local_ip, &reset);
    }

    fn send_plain(
        &mut self,
        now: Instant,
        to: SocketAddr,
        local_ip: Option<IpAddr>,
        packet: &[u8],
    ) {
        self.traffic.count(Kind::Handshake, packet.len());
        self.writers.on_sent(now, packet.len());
        let mut train = Train::new((&mut self.socket, &mut self.buffer), now, to, local_ip);
        train.push(|buffer| buffer.extend(packet));
        train.send();
    }

    /// The next event. Batches come by the rank of their link, and by their flow.
    pub fn poll(&mut self, now: Instant) -> Option<Event> {
        while self.events.is_empty() {
            let (id, flow) = self.readers.pop()?;
            let Some(link) = self.links.touch(id) else { continue };
            link.queued.reading[flow as usize] = false;
            let batch = link.channel.read(now, flow);
            self.readers.offer(link);
            if let (Some((bytes, since)), Phase::Up | Phase::Ending) = (batch, link.phase) {
                return Some(Event::Batch { link: id, bytes, since });
            }
        }
        self.events.pop_front()
    }

    /// Whether the last batch may hold a frame of this urgency, or has jumped the queue with it.
    pub fn admits(&self, urgency: Urgency) -> bool {
        self.readers.flow() != Flow::First || urgency == Urgency::First
    }

    /// Says how long the last batch `took`, and gives back the frames that there was no time for.
    /// They come first in their flow's next turn.
    pub fn end_batch(&mut self, id: LinkId, took: Duration, rest: Bytes, since: Instant) {
        let Some(link) = self.links.get(id) else { return };
        self.readers.charge(link, took);
        if !rest.is_empty() {
            link.channel.put_back(self.readers.flow(), rest, since);
            self.readers.offer(link);
        }
    }

    /// News of the standing queues on a link, whose latest batch was unread `since` then: the wait
    /// to be read, or that of its answers to be sent.
    pub fn delays(
        &mut self,
        now: Instant,
        id: LinkId,
        since: Instant,
    ) -> [Option<(Lane, Duration)>; 2] {
        let reading = (self.readers.flow(), since);
        static SHED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("K_SHED").is_ok());
        let wait = self.socket_wait + self.lateness.overflow.backlog(now) * u32::from(*SHED);
        self.links.get(id).map_or([None; 2], |link| link.delays(now, reading, wait))
    }

    /// Queues the frame that `encode` appends to its argument. The frame arrives, or the link ends.
    /// Only an [upload](Handling::is_upload) may expire instead.
    pub fn send(
        &mut self,
        now: Instant,
        id: LinkId,
        handling: Handling,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(link) = self.links.touch(id).filter(|link| link.phase == Phase::Up) else {
            return;
        };
        let length = link.channel.push(now, handling, self.writers.batch(), encode);
        self.traffic.count_frame(now, &mut link.usage, handling.purpose, length);
        if link.channel.bytes().0 > MAX_LINK_BACKLOG {
            tracing::warn!(address = %link.session.route.address, "a peer is too far behind");
            return self.abort(now, id, "too far behind");
        }
        self.writers.offer(now, link);
    }

    /// Carries out what the core asks, if that is for the transport. Returns any other output.
    pub fn perform(&mut self, Now { instant: now, wall }: Now, output: Output) -> Option<Output> {
        match output {
            Output::Dial { address, peer, is_pressing } => {
                self.call(now, address, peer, is_pressing)
            }
            Output::Knock { address, peer, is_pressing: true, .. } => {
                self.knock_for(now, address, peer, Need::Pressing)
            }
            Output::Knock { address, peer, can_wait, .. } => {
                self.knock(now, address, peer, can_wait)
            }
            Output::CallBack { address, token } => self.call_back(now, address, token),
            Output::AwaitCalls(tokens) => self.awaited = tokens.into_iter().collect(),
            Output::Close { link } => self.close(now, link),
            Output::Unwrapped { from, packet } => {
                self.on_datagram(now, Datagram { from, local_ip: None, bytes: packet.into() })
            }
            Output::Send { link, frame } if frame.wraps_packet() => {
                self.send_wrapped(now, link, &frame)
            }
            Output::Send { link, frame } => {
                let encode = |batch: &mut _| codec::encode_into(&frame, batch);
                let age = frame.live_messages().next().map(|record| wall - record.sent_at());
                let usual = age.and_then(|age| self.usual_age.reached(now, age));
                let is_upload = matches!(&frame, mesh::Frame::Request(it)
                    if !it.work.is_read() && it.work.origin() == self.id && it.credential.is_none());
                self.send(now, link, Handling { is_upload, ..Handling::of(&frame, usual) }, encode);
                if matches!(&frame, mesh::Frame::Overlay(it) if matches!(**it, Note::Ping)) {
                    // What fills the window may be sent again only after many seconds.
                    let held = self.links.get(link).filter(|it| !it.channel.can_cut(now));
                    held.into_iter().for_each(|it| it.channel.ping());
                }
            }
            Output::Fare { link, urgency, fare } => {
                self.links.touch(link).into_iter().for_each(|it| it.channel.add_fare(urgency, fare))
            }
            Output::Rank { link, rank } => self.rank(link, rank),
            Output::Member { link, family } => self.identify(link, family),
            other => return Some(other),
        }
        None
    }

    /// Sends all that the uplink and each link's window allow, unless it waits for company.
    pub fn flush(&mut self, now: Instant) {
        self.serve_greeter(now);
        self.writers.cut(now, &mut self.links);
        while let Some(link) = self.links.pop_dirty() {
            let (id, may_copy) = (link.id, self.writers.has_room_to_copy(now));
            let sent = link.transmit(
                now,
                may_copy,
                &mut self.lateness,
                ((&mut self.socket, &mut self.buffer), &mut self.traffic),
            );
            self.writers.on_sent(now, sent);
            self.events
                .extend(link.channel.take_fare().map(|fare| Event::Leaving { link: id, fare }));
            if link.is_over(now) { self.abort(now, id, "closed") } else { self.links.settle(id) }
        }
        self.wrap_packets(now);
        while let Some(id) = self.links.largest_above(MAX_BACKLOG) {
            self.abort(now, id, "the node is out of buffer space");
        }
        self.socket.send_due(now);
    }
}
