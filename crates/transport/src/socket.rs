//! The UDP socket, with segmentation offload both ways.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, SystemTime};

use base::Instant;
use bytes::BytesMut;
use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::SockRef;

use super::cores::Cores;
use super::impairment::Impairer;
use super::wire::{Datagram, Wire};
use crate::Clock;
use crate::Impairment;

/// The most that one system call receives into one slot.
const SLOT: usize = 1 << 16;
const SLOTS: usize = 8;
/// System calls that one turn spends on reading, so that a flood cannot hold up the rest.
const READS_PER_TURN: usize = 32;
/// Asked of the kernel, which may grant less.
pub const KERNEL_BUFFER: usize = 4 << 20;
/// `EIO` and `EINVAL`, with which a device refuses to segment.
const NO_SEGMENTATION: [i32; 2] = [5, 22];
/// The kernel stamps a packet at most so long before the socket has it.
const STAMPING: Duration = Duration::from_secs(1);

pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    /// The most packets in one send. `state` keeps such a count too, but lowers it for good after
    /// any send to an impossible address, which any peer can bring about.
    segments: usize,
    address: SocketAddr,
    slots: Box<[u8]>,
    impairer: Option<Impairer>,
    /// Only where packets are delayed.
    watch: Option<Watch>,
    clock: Clock,
    cores: Cores,
    /// Whether the kernel may hold packets that we have not read.
    readable: bool,
    /// When it last held none.
    emptied: Instant,
}

/// The socket's place among what wakes the node.
struct Watch {
    registry: mio::Registry,
    token: mio::Token,
    is_on: bool,
}

impl Socket {
    pub fn bind(
        address: SocketAddr,
        impairment: Option<Impairment>,
        clock: Clock,
    ) -> io::Result<Self> {
        let udp = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        SockRef::from(&udp).set_recv_buffer_size(KERNEL_BUFFER)?;
        SockRef::from(&udp).set_send_buffer_size(KERNEL_BUFFER)?;
        Ok(Self {
            address: udp.local_addr()?,
            udp,
            segments: state.max_gso_segments(),
            state,
            slots: vec![0; SLOT * SLOTS].into(),
            impairer: impairment.map(Impairer::new),
            watch: None,
            emptied: clock.instant(),
            cores: Cores::new(clock.instant()),
            clock,
            readable: true,
        })
    }

    pub fn register(&mut self, registry: &mio::Registry, token: mio::Token) -> io::Result<()> {
        if self.impairer.as_ref().is_some_and(Impairer::shapes_packets) {
            self.watch = Some(Watch { registry: registry.try_clone()?, token, is_on: true });
        }
        registry.register(&mut self.udp, token, mio::Interest::READABLE)
    }

    /// Lets packets wake the node only while it holds none that will.
    fn adjust_watch(&mut self) {
        let Some((watch, impairer)) = self.watch.as_mut().zip(self.impairer.as_mut()) else {
            return;
        };
        let changed = match (watch.is_on, impairer.will_look()) {
            (true, true) => watch.registry.deregister(&mut self.udp),
            (false, false) => {
                watch.registry.register(&mut self.udp, watch.token, mio::Interest::READABLE)
            }
            _ => return,
        };
        watch.is_on ^= changed.is_ok();
    }

    /// Makes one system call.
    fn read(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration {
        let mut slots = self.slots.chunks_mut(SLOT).map(IoSliceMut::new);
        let mut slots: [_; SLOTS] = std::array::from_fn(|_| slots.next().expect("one for each"));
        let mut metas = [RecvMeta::default(); SLOTS];
        let count = match self.state.recv((&self.udp).into(), &mut slots, &mut metas) {
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            Err(error) => {
                tracing::debug!(%error, "receiving failed");
                return Duration::ZERO;
            }
        };
        // A short read has emptied the socket, and the next packet raises a new event.
        self.readable = count >= SLOTS.min(quinn_udp::BATCH_SIZE);
        // The kernel's stamps go by the wall clock, so a longer wait is a step of that.
        let possible = (self.clock.instant() - self.emptied) + STAMPING;
        self.emptied = if self.readable { self.emptied } else { now };
        let mut longest = Duration::ZERO;
        for (meta, slot) in metas[..count].iter().zip(&slots) {
            let from = canonical(meta.addr);
            let mut rest = BytesMut::from(&slot[..meta.len]);
            let packets = std::iter::from_fn(|| {
                let length = (!rest.is_empty()).then(|| meta.stride.clamp(1, rest.len()))?;
                Some(Datagram { from, local_ip: meta.dst_ip, bytes: rest.split_to(length) })
            });
            let arrived = meta.timestamp.map(|since_epoch| SystemTime::UNIX_EPOCH + since_epoch);
            let waited = arrived.and_then(|arrived| arrived.elapsed().ok());
            let waited = waited.filter(|it| *it <= possible).unwrap_or_default();
            if let Some(impairer) = self.impairer.as_mut().and_then(|it| it.if_needed(now)) {
                impairer.receive(self.clock.instant() - waited, packets);
            } else {
                into.extend(packets);
                longest = longest.max(waited);
            }
        }
        longest
    }

    fn in_own_form(&self, address: SocketAddr) -> SocketAddr {
        match (self.address, address.ip()) {
            (SocketAddr::V6(_), IpAddr::V4(ip)) => (ip.to_ipv6_mapped(), address.port()).into(),
            _ => address,
        }
    }

    /// A packet that the kernel refuses is lost like any other, and is sent again.
    fn send_now(&mut self, mut transmit: quinn_udp::Transmit) {
        transmit.destination = self.in_own_form(transmit.destination);
        if let Err(error) = self.state.try_send((&self.udp).into(), &transmit) {
            tracing::debug!(%error, to = %transmit.destination, "sending failed");
            let segmented =
                transmit.segment_size.is_some_and(|size| size < transmit.contents.len());
            if segmented && error.raw_os_error().is_some_and(|code| NO_SEGMENTATION.contains(&code))
            {
                self.segments = 1;
            }
        }
    }
}

impl Wire for Socket {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn machine_load(&mut self, now: Instant) -> f32 {
        self.cores.load(now)
    }

    fn is_local(&self, peer: SocketAddr) -> bool {
        peer.ip().is_loopback() && !self.impairer.as_ref().is_some_and(Impairer::shapes_packets)
    }

    fn receive(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration {
        self.readable |= self.watch.as_ref().is_some_and(|watch| !watch.is_on);
        let mut wait = Duration::ZERO;
        for _ in 0..READS_PER_TURN {
            if !self.readable {
                break;
            }
            wait = wait.max(self.read(now, into));
        }
        while let Some((due, packet)) = self.impairer.as_mut().and_then(|it| it.pop_arrived(now)) {
            wait = wait.max(now - due);
            into.push(packet);
        }
        self.adjust_watch();
        wait
    }

    fn next_due(&self) -> Option<Instant> {
        if self.readable { Some(Instant(0)) } else { self.impairer.as_ref()?.next_due() }
    }

    fn send_due(&mut self, now: Instant) {
        while let Some(packet) = self.impairer.as_mut().and_then(|it| it.pop_leaving(now)) {
            self.send_now(quinn_udp::Transmit {
                destination: packet.to,
                ecn: None,
                contents: &packet.bytes,
                segment_size: Some(packet.segment),
                src_ip: None,
            });
        }
    }

    fn send_aside(&mut self, _: Instant, to: SocketAddr, packet: &[u8]) {
        let socket = UdpSocket::bind((self.address.ip(), 0).into());
        if let Err(error) = socket.and_then(|it| it.send_to(packet, self.in_own_form(to))) {
            tracing::debug!(%error, %to, "sending failed");
        }
    }

    fn set_readable(&mut self) {
        self.readable = true;
    }

    fn segments(&self) -> usize {
        self.segments
    }

    fn send(
        &mut self,
        now: Instant,
        (to, from): (SocketAddr, Option<IpAddr>),
        contents: &[u8],
        size: usize,
    ) {
        match self.impairer.as_mut().and_then(|it| it.if_needed(now)) {
            Some(impairer) => impairer.send(now, to, contents, size),
            None => self.send_now(quinn_udp::Transmit {
                destination: to,
                ecn: None,
                contents,
                segment_size: Some(size),
                src_ip: from,
            }),
        }
    }
}

/// One form for each address, whichever kind of socket it came through.
pub fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Train;

    fn bind() -> Socket {
        Socket::bind(([127, 0, 0, 1], 0).into(), None, Clock::start()).unwrap()
    }

    fn send(socket: &mut Socket, to: SocketAddr, lengths: &[usize]) {
        let mut buffer = Vec::new();
        let mut train = Train::new((socket, &mut buffer), Instant(0), to, None);
        for &length in lengths {
            train.push(|buffer| buffer.resize(buffer.len() + length, 0));
        }
        train.send();
    }

    #[test]
    fn an_impossible_address_does_not_end_segmentation() {
        let mut socket = bind();
        let before = socket.segments;
        send(&mut socket, ([127, 0, 0, 1], 0).into(), &[1]);
        assert_eq!((socket.state.max_gso_segments(), socket.segments), (1, before));
    }

    #[test]
    fn a_packet_that_is_stamped_before_the_socket_was_last_empty_has_not_waited() {
        let (mut sender, [mut slow, mut stepped]) = (bind(), [bind(), bind()]);
        // The kernel takes a moment to begin stamping.
        std::thread::sleep(STAMPING);
        [&slow, &stepped].iter().for_each(|it| send(&mut sender, it.address(), &[100]));
        std::thread::sleep(2 * STAMPING);
        stepped.emptied = stepped.clock.instant();
        assert_eq!(stepped.receive(Instant(0), &mut Vec::new()), Duration::ZERO);
        assert!(slow.receive(Instant(0), &mut Vec::new()) > STAMPING);
    }

    #[test]
    fn a_delay_wakes_an_idle_node_never_and_a_busy_one_only_for_its_first_packet() {
        let far = Impairment { rtt: Duration::from_secs(600), ..Impairment::default() };
        let (mut sender, mut poll) = (bind(), mio::Poll::new().unwrap());
        let mut receiver =
            Socket::bind(([127, 0, 0, 1], 0).into(), Some(far), Clock::start()).unwrap();
        receiver.register(poll.registry(), mio::Token(0)).unwrap();
        let (mut events, mut packets) = (mio::Events::with_capacity(1), Vec::new());
        receiver.receive(Instant(0), &mut packets);
        for round in 1..=2 {
            assert_eq!(receiver.next_due(), None);
            for (wakes, patience_ms) in [(true, 30_000), (false, 50)] {
                send(&mut sender, receiver.address(), &[100]);
                poll.poll(&mut events, Some(Duration::from_millis(patience_ms))).unwrap();
                assert_eq!(!events.is_empty(), wakes);
                receiver.readable |= wakes;
                receiver.receive(Instant(0), &mut packets);
            }
            receiver.receive(Instant::MAX, &mut packets);
            assert_eq!(packets.len(), 2 * round);
        }
    }

    #[test]
    fn a_train_keeps_each_packet_apart() {
        let (mut sender, mut receiver, mut packets) = (bind(), bind(), Vec::new());
        let lengths = [100, 100, 40, 40, 900, 30_000, 30_000, 30_000, 7];
        send(&mut sender, receiver.address(), &lengths);
        for _ in 0..5000 {
            receiver.readable = true;
            receiver.receive(Instant(0), &mut packets);
            std::thread::sleep(Duration::from_millis((packets.len() < lengths.len()).into()));
        }
        assert_eq!(Vec::from_iter(packets.iter().map(|it| it.bytes.len())), lengths);
    }
}
