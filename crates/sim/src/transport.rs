//! One host's links, behaving as the real ones do as far as the core can tell.
//!
//! Frames arrive exactly once and in any order, later if a packet is lost. What cannot be
//! acknowledged waits, and after [`SILENCE`] the link goes down at that end alone.
//!
//! An idle link is silent, so only use finds it dead. A host behind NAT sends keep-alives, but on
//! healthy links those would change nothing. Whatever breaks a link tells it when its next is due.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, codec};
use mesh::frame::ExpressProof;
use mesh::{Frame, Input, LinkId};

use crate::Node;
use crate::agenda::{Event, Turn};
use crate::network::{PACKET, State};

/// A link whose data goes unacknowledged for this long is down: if nothing comes on it, and anyway.
const SILENCE: Duration = Duration::from_secs(2);
const LONGEST_SILENCE: Duration = Duration::from_secs(8);
/// An acknowledgement is overdue this long after a round trip.
const ACK_SLACK: Duration = Duration::from_millis(35);
/// The packets of a publish or its proof up to this size are sent twice.
const SMALL_FRAME: usize = 16 << 10;
const KEEP_ALIVE: Duration = Duration::from_secs(5);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a blocked packet is tried again.
const RETRY: Duration = Duration::from_millis(250);
/// A node answers 500 handshakes a second, and at first a second's worth at once.
const HANDSHAKE_GAP: Duration = Duration::from_millis(2);
const HANDSHAKE_BURST: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) enum Packet {
    Hello {
        boot: u32,
    },
    Welcome {
        boot: u32,
    },
    /// Ends the handshake, or keeps the link alive.
    Ping,
    Frame(Box<Frame>),
    Closed,
    /// These four are of no link.
    Knock(NodeId),
    Here,
    CallBack(u64),
    Express(Box<ExpressProof>),
    /// Not a real packet: the receiver's next keep-alive is due now.
    KeepAliveDue,
}

#[derive(Debug)]
pub(crate) enum Timer {
    Redial,
    DialTimeout,
    Retry,
    KeepAlive,
    /// An acknowledgement is due, or a late one comes.
    Ack,
    /// A packet was lost again and again for all of [`SILENCE`].
    Silence,
}

/// What a host has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub frames: u64,
    /// Encoded frames, without packet headers, resends or duplicates.
    pub bytes: u64,
    pub checkpoint_frames: u64,
    pub checkpoint_bytes: u64,
    pub dials: u64,
    /// Handshakes that others began with it, answered or not.
    pub calls: u64,
    /// The most links that its core has kept at once, after hearing the peer's hello.
    pub most_links: usize,
}

struct Dial {
    address: SocketAddr,
    expected: Option<NodeId>,
}

/// This host's end of a link.
struct End {
    peer: Node,
    peer_boot: u32,
    /// False until the core has been told of the link.
    up: bool,
    /// The peer's hello has come.
    greeted: bool,
    /// When the last of what was sent arrives.
    drained: Instant,
    stall: Option<Box<Stall>>,
    late: Option<Box<Late>>,
}

/// An acknowledgement that will not come in time, unless that of a later frame does.
struct Late {
    due: Instant,
    comes: Instant,
    /// The core has been told.
    overdue: bool,
}

struct Stall {
    since: Instant,
    /// Then, or when something last came from the peer.
    heard: Instant,
    unsent: Vec<Packet>,
}

#[derive(Default)]
pub(crate) struct Transport {
    dials: Map<LinkId, Dial>,
    ends: Map<LinkId, End>,
    /// Closed links, until their last frames have arrived. A reset would overtake those.
    lingering: Vec<(LinkId, Instant)>,
    /// When the handshakes answered so far have been earned.
    handshakes_until: Instant,
    /// Whether frames are really encoded and decoded, or only measured.
    pub encodes: bool,
    pub traffic: Traffic,
}

impl Transport {
    pub fn links(&self) -> impl Iterator<Item = (LinkId, Node)> {
        self.ends.iter().filter(|(_, end)| end.up).map(|(&link, end)| (link, end.peer))
    }

    /// The core has taken the hello on `link`, and closed whatever it had no room for.
    pub fn count_links(&mut self, link: LinkId) {
        self.ends.get_mut(&link).into_iter().for_each(|end| end.greeted = true);
        let links = self.ends.values().filter(|end| end.greeted).count();
        self.traffic.most_links = self.traffic.most_links.max(links);
    }

    pub fn dial(&mut self, turn: &mut Turn, address: SocketAddr, expected: Option<NodeId>) {
        self.traffic.dials += 1;
        let link = LinkId(u64::from(turn.node.0) << 32 | self.traffic.dials);
        self.dials.insert(link, Dial { address, expected });
        turn.schedule(turn.now + DIAL_TIMEOUT, Event::Timer { link, timer: Timer::DialTimeout });
        self.call(turn, link);
    }

    pub fn send(&mut self, turn: &mut Turn, link: LinkId, mut frame: Frame) {
        if self.encodes {
            frame = codec::decode(&codec::encode(&frame)).expect("a frame decodes as encoded");
        }
        self.transmit(turn, link, Packet::Frame(Box::new(frame)));
    }

    pub fn close(&mut self, turn: &mut Turn, link: LinkId) {
        let Some(end) = self.ends.swap_remove(&link) else { return };
        if turn.network.open(turn.node, end.peer) {
            let at = end.drained.max(turn.now) + turn.network.trip(turn.rng);
            turn.post(end.peer, at, link, Packet::Closed);
            self.lingering.retain(|&(_, until)| until > turn.now);
            self.lingering.push((link, at));
        } else {
            prompt(turn, link, end.peer);
        }
    }

    /// The process has stopped answering. A peer behind NAT finds out by its next keep-alive.
    pub fn fall_silent(&self, turn: &mut Turn) {
        self.ends.iter().for_each(|(&link, end)| prompt(turn, link, end.peer));
    }

    /// The process is gone, and its links with it.
    pub fn forget(&mut self) {
        (self.dials, self.ends) = Default::default();
    }

    /// Schedules the next keep-alive of each link that a partition crosses.
    pub fn feel_partition(&self, turn: &mut Turn) {
        let keeps_alive = !turn.network.station(turn.node).listens;
        for (&link, end) in self.ends.iter().filter(|_| keeps_alive) {
            if !(turn.network.open(turn.node, end.peer) && turn.network.open(end.peer, turn.node)) {
                let at = turn.now + KEEP_ALIVE.mul_f32(turn.rng.f32());
                turn.schedule(at, Event::Timer { link, timer: Timer::KeepAlive });
            }
        }
    }

    pub fn on_packet(
        &mut self,
        turn: &mut Turn,
        from: Node,
        link: LinkId,
        packet: Packet,
        inputs: &mut Vec<Input>,
    ) {
        let up = |dialed| {
            let peer = turn.network.station(from).id;
            Input::LinkUp { link, peer, address: from.address(), dialed }
        };
        match packet {
            Packet::Hello { boot } => {
                self.traffic.calls += 1;
                if self.handshakes_until > turn.now + HANDSHAKE_BURST {
                    reset(turn, link, from);
                } else if turn.network.station(from).boot == boot {
                    self.handshakes_until = self.handshakes_until.max(turn.now) + HANDSHAKE_GAP;
                    self.add(link, End::new(from, boot, false));
                    let boot = turn.network.station(turn.node).boot;
                    self.transmit(turn, link, Packet::Welcome { boot });
                }
            }
            Packet::Welcome { boot } => match self.dials.swap_remove(&link) {
                Some(dial) if dial.accepts(turn, from, boot) => {
                    inputs.push(up(true));
                    self.add(link, End::new(from, boot, true));
                    self.transmit(turn, link, Packet::Ping);
                }
                dial => {
                    inputs.extend(dial.map(|Dial { address, .. }| Input::DialFailed { address }));
                    reset(turn, link, from);
                }
            },
            Packet::Ping | Packet::Frame(_) => {
                let Some(end) = self.ends.get_mut(&link) else {
                    if !self.lingering.iter().any(|&(id, until)| id == link && until > turn.now) {
                        reset(turn, link, from);
                    }
                    return;
                };
                if !end.up {
                    // The station's id may be a later process's.
                    if turn.network.station(from).boot != end.peer_boot {
                        return self.close(turn, link);
                    }
                    end.up = true;
                    inputs.push(up(false));
                }
                inputs.extend(end.on_heard(turn, link));
                if let Packet::Frame(frame) = packet {
                    inputs.push(Input::Frame { link, frame: *frame });
                }
            }
            Packet::Closed => {
                let refused = self.dials.swap_remove(&link);
                inputs.extend(refused.map(|Dial { address, .. }| Input::DialFailed { address }));
                let was_up = self.ends.swap_remove(&link).is_some_and(|end| end.up);
                inputs.extend(was_up.then_some(Input::LinkDown { link }));
            }
            Packet::Knock(sought) if sought == turn.network.station(turn.node).id => {
                send_once(turn, from, Packet::Here)
            }
            Packet::Knock(_) => {}
            Packet::Here => inputs.push(Input::KnockAnswered { address: from.address() }),
            Packet::CallBack(token) => inputs.push(Input::CalledBack { token }),
            Packet::Express(proof) => inputs.push(Input::Express(*proof)),
            Packet::KeepAliveDue => self.transmit(turn, link, Packet::Ping),
        }
    }

    pub fn on_timer(&mut self, turn: &mut Turn, link: LinkId, timer: Timer) -> Option<Input> {
        match timer {
            Timer::Redial => self.call(turn, link),
            Timer::DialTimeout => {
                let dial = self.dials.swap_remove(&link);
                if self.dials.is_empty() {
                    self.dials.shrink_to_fit();
                }
                let Dial { address, .. } = dial?;
                return Some(Input::DialFailed { address });
            }
            Timer::KeepAlive => self.transmit(turn, link, Packet::Ping),
            Timer::Ack => {
                let overdue = self.ends.get_mut(&link)?.check_ack(turn, link)?;
                return Some(Input::Overdue { link, overdue });
            }
            Timer::Silence => return self.give_up(turn, link),
            Timer::Retry => {
                let end = self.ends.get_mut(&link)?;
                let Stall { since, heard, .. } = **end.stall.as_ref()?;
                if end.acknowledges(turn) {
                    end.expect_ack(turn, link, Duration::ZERO);
                    for packet in end.stall.take()?.unsent {
                        self.transmit(turn, link, packet);
                    }
                } else if turn.now - heard >= SILENCE || turn.now - since >= LONGEST_SILENCE {
                    return self.give_up(turn, link);
                } else {
                    end.draw_reset(turn, link);
                    turn.schedule(turn.now + RETRY, Event::Timer { link, timer: Timer::Retry });
                }
            }
        }
        None
    }

    fn add(&mut self, link: LinkId, end: End) {
        self.ends.reserve_exact(base::growth(self.ends.len(), self.ends.capacity()));
        self.ends.insert(link, end);
    }

    fn give_up(&mut self, turn: &mut Turn, link: LinkId) -> Option<Input> {
        let was_up = self.ends.get(&link)?.up;
        self.close(turn, link);
        was_up.then_some(Input::LinkDown { link })
    }

    fn call(&mut self, turn: &mut Turn, link: LinkId) {
        let Some(dial) = self.dials.get(&link) else { return };
        let (network, me) = (turn.network, turn.node);
        let peer = network.listener(dial.address).filter(|&peer| {
            peer != me && network.open(me, peer) && network.station(peer).state == State::Running
        });
        match peer {
            Some(peer) if turn.rng.f64() >= network.loss(me, peer) => {
                let at = turn.now + network.trip(turn.rng);
                turn.post(peer, at, link, Packet::Hello { boot: network.station(me).boot });
            }
            _ => turn.schedule(turn.now + RETRY, Event::Timer { link, timer: Timer::Redial }),
        }
    }

    fn transmit(&mut self, turn: &mut Turn, link: LinkId, packet: Packet) {
        let Some(end) = self.ends.get_mut(&link) else { return };
        let network = turn.network;
        let (answers, is_frame) = (end.acknowledges(turn), matches!(packet, Packet::Frame(_)));
        if !answers {
            if is_frame {
                end.expect_ack(turn, link, 2 * LONGEST_SILENCE);
            }
            let stall = end.stall.get_or_insert_with(|| {
                turn.schedule(turn.now + RETRY, Event::Timer { link, timer: Timer::Retry });
                Box::new(Stall { since: turn.now, heard: turn.now, unsent: Vec::new() })
            });
            // Packets still reach a paused peer's socket, and cross a partition that is one-way.
            let peer = network.station(end.peer);
            if !network.open(turn.node, end.peer) || peer.boot != end.peer_boot {
                stall.unsent.push(packet);
                return end.draw_reset(turn, link);
            }
        }
        let loss = network.loss(turn.node, end.peer);
        let (mut packets, mut duplicated) = (1, false);
        if let Packet::Frame(frame) = &packet {
            let bytes = codec::encoded_len(frame);
            self.traffic.count(frame, bytes);
            packets = bytes.div_ceil(PACKET);
            duplicated = bytes <= SMALL_FRAME && frame.purpose() == mesh::frame::Purpose::Publish;
        }
        if duplicated {
            // A packet is lost only with its copy, and is then sent again alone.
            packets = (0..packets).filter(|_| turn.rng.f64() < loss).count();
        }
        let waited = network.resends(loss, packets, SILENCE, turn.rng);
        if answers && is_frame {
            let ack_waited = network.resends(loss, 1, SILENCE, turn.rng);
            end.expect_ack(turn, link, waited + ack_waited);
        }
        if waited == SILENCE {
            return turn.schedule(turn.now + SILENCE, Event::Timer { link, timer: Timer::Silence });
        }
        let at = turn.now + waited + network.trip(turn.rng);
        end.drained = end.drained.max(at);
        turn.post(end.peer, at, link, packet);
    }
}

impl Dial {
    fn accepts(&self, turn: &Turn, peer: Node, boot: u32) -> bool {
        let station = turn.network.station(peer);
        station.boot == boot && self.expected.is_none_or(|id| id == station.id)
    }
}

impl End {
    fn new(peer: Node, peer_boot: u32, up: bool) -> Self {
        Self { peer, peer_boot, up, greeted: false, drained: Instant(0), stall: None, late: None }
    }

    /// A frame leaves, and its acknowledgement will take a round trip and `delay`.
    fn expect_ack(&mut self, turn: &mut Turn, link: LinkId, delay: Duration) {
        let on_time = turn.now + turn.network.wires.rtt + turn.network.wires.jitter / 2;
        let (due, comes) = (on_time + ACK_SLACK, on_time + delay);
        let at = match &mut self.late {
            None if comes > due => {
                self.late = Some(Box::new(Late { due, comes, overdue: false }));
                due
            }
            Some(late) if comes < late.comes => {
                late.comes = comes;
                comes
            }
            _ => return,
        };
        turn.schedule(at, Event::Timer { link, timer: Timer::Ack });
    }

    /// A peer from which something comes is not silent, until the next try brings nothing.
    fn on_heard(&mut self, turn: &mut Turn, link: LinkId) -> Option<Input> {
        self.stall.iter_mut().for_each(|stall| stall.heard = turn.now);
        let late = self.late.as_mut().filter(|late| late.overdue)?;
        (late.overdue, late.due) = (false, turn.now + RETRY);
        turn.schedule(late.due, Event::Timer { link, timer: Timer::Ack });
        Some(Input::Overdue { link, overdue: false })
    }

    /// Whether an acknowledgement is overdue, if that has changed.
    fn check_ack(&mut self, turn: &mut Turn, link: LinkId) -> Option<bool> {
        if let Some(late) = self.late.take_if(|late| late.comes <= turn.now) {
            return late.overdue.then_some(false);
        }
        let late = self.late.as_mut().filter(|late| late.due <= turn.now && !late.overdue)?;
        late.overdue = true;
        turn.schedule(late.comes, Event::Timer { link, timer: Timer::Ack });
        Some(true)
    }

    /// A packet goes to the peer's address. If a later process is there, it answers with a reset.
    fn draw_reset(&self, turn: &mut Turn, link: LinkId) {
        let peer = turn.network.station(self.peer);
        if peer.state == State::Running
            && peer.boot != self.peer_boot
            && turn.network.open(turn.node, self.peer)
            && turn.rng.f64() >= turn.network.loss(turn.node, self.peer)
        {
            let at = turn.now + turn.network.trip(turn.rng);
            turn.post(self.peer, at, link, Packet::Ping);
        }
    }

    /// Whether what is sent now would be acknowledged.
    fn acknowledges(&self, turn: &Turn) -> bool {
        let peer = turn.network.station(self.peer);
        peer.state == State::Running
            && peer.boot == self.peer_boot
            && turn.network.open(turn.node, self.peer)
            && turn.network.open(self.peer, turn.node)
    }
}

impl Traffic {
    fn count(&mut self, frame: &Frame, bytes: usize) {
        self.frames += 1;
        self.bytes += bytes as u64;
        if frame.purpose() == mesh::frame::Purpose::Checkpoint {
            self.checkpoint_frames += 1;
            self.checkpoint_bytes += bytes as u64;
        }
    }
}

pub(crate) fn knock(turn: &mut Turn, address: SocketAddr, sought: NodeId) {
    if let Some(peer) = turn.network.listener(address) {
        send_once(turn, peer, Packet::Knock(sought));
    }
}

pub(crate) fn call_back(turn: &mut Turn, address: SocketAddr, token: u64) {
    if let Some(peer) = turn.network.listener(address) {
        send_once(turn, peer, Packet::CallBack(token));
    }
}

pub(crate) fn express(turn: &mut Turn, address: SocketAddr, proof: ExpressProof) {
    if let Some(peer) = turn.network.listener(address) {
        send_once(turn, peer, Packet::Express(proof.into()));
    }
}

fn send_once(turn: &mut Turn, peer: Node, packet: Packet) {
    let (network, me) = (turn.network, turn.node);
    let is_there = network.open(me, peer) && network.station(peer).state == State::Running;
    if is_there && turn.rng.f64() >= network.loss(me, peer) {
        let at = turn.now + network.trip(turn.rng);
        turn.post(peer, at, LinkId(0), packet);
    }
}

/// Tells `peer` that this host does not know `link`.
fn reset(turn: &mut Turn, link: LinkId, peer: Node) {
    if turn.network.open(turn.node, peer) {
        let at = turn.now + turn.network.trip(turn.rng);
        turn.post(peer, at, link, Packet::Closed);
    } else {
        prompt(turn, link, peer);
    }
}

/// Has `peer` send its next keep-alive, if it sends any, at a random point of its period.
fn prompt(turn: &mut Turn, link: LinkId, peer: Node) {
    if turn.network.station(peer).listens {
        return;
    }
    let at = turn.now + turn.network.least_delay() + KEEP_ALIVE.mul_f32(turn.rng.f32());
    turn.post(peer, at, link, Packet::KeepAliveDue);
}
