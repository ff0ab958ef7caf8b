//! The UDP socket, with segmentation offload both ways.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use bytes::BytesMut;
use mio::net::UdpSocket;
use quinn_proto::{EcnCodepoint, Transmit};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::SockRef;

use super::impairment::Impairer;
use crate::config::Impairment;

/// The most that one system call sends, or receives into one slot.
const MAX_SEND: usize = 65_000;
const SLOT: usize = 1 << 16;
const SLOTS: usize = 8;
/// System calls that one turn spends on reading, so that a flood cannot hold up the rest.
const READS_PER_TURN: usize = 32;
/// Asked of the kernel, which may grant less.
pub const KERNEL_BUFFER: usize = 4 << 20;
/// `EIO` and `EINVAL`, with which a device refuses to segment.
const NO_SEGMENTATION: [i32; 2] = [5, 22];

pub struct Datagram {
    pub from: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub ecn: Option<EcnCodepoint>,
    pub bytes: BytesMut,
}

pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    /// The most packets in one send. `state` keeps such a count too, but lowers it for good after
    /// any send to an impossible address, which any peer can bring about.
    segments: usize,
    address: SocketAddr,
    slots: Box<[u8]>,
    impairer: Option<Impairer>,
    /// Whether the kernel may hold packets that we have not read.
    pub readable: bool,
}

impl Socket {
    pub fn bind(address: SocketAddr, impairment: Option<Impairment>) -> io::Result<Self> {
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
            impairer: impairment.map(|config| Impairer::new(config, Instant::now())),
            readable: true,
        })
    }

    pub fn register(&mut self, registry: &mio::Registry, token: mio::Token) -> io::Result<()> {
        if self.is_polled() {
            return Ok(());
        }
        registry.register(&mut self.udp, token, mio::Interest::READABLE)
    }

    fn is_polled(&self) -> bool {
        self.impairer.as_ref().is_some_and(|impairer| impairer.look_every().is_some())
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn may_fragment(&self) -> bool {
        self.state.may_fragment()
    }

    pub fn max_segments(&self, mtu: usize) -> usize {
        self.segments.min(MAX_SEND / mtu)
    }

    /// Takes the packets that have come, and returns the longest that one of them had waited.
    pub fn receive(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration {
        self.readable |= self.is_polled();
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
        wait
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
        let mut longest = Duration::ZERO;
        for (meta, slot) in metas[..count].iter().zip(&slots) {
            let from = SocketAddr::new(meta.addr.ip().to_canonical(), meta.addr.port());
            let ecn = meta.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
            let mut rest = BytesMut::from(&slot[..meta.len]);
            let packets = std::iter::from_fn(|| {
                let length = (!rest.is_empty()).then(|| meta.stride.clamp(1, rest.len()))?;
                Some(Datagram { from, local_ip: meta.dst_ip, ecn, bytes: rest.split_to(length) })
            });
            let arrived = meta.timestamp.map(|since_epoch| SystemTime::UNIX_EPOCH + since_epoch);
            let waited = arrived.and_then(|arrived| arrived.elapsed().ok()).unwrap_or_default();
            if let Some(impairer) = self.impairer.as_mut().and_then(|it| it.if_needed(now)) {
                impairer.receive(Instant::now() - waited, packets);
            } else {
                into.extend(packets);
                longest = longest.max(waited);
            }
        }
        longest
    }

    pub fn send(&mut self, now: Instant, transmit: &Transmit, buffer: &[u8]) {
        let contents = &buffer[..transmit.size];
        if let Some(impairer) = self.impairer.as_mut().and_then(|it| it.if_needed(now)) {
            let segment = transmit.segment_size.unwrap_or(transmit.size);
            return impairer.send(now, transmit.destination, contents, segment);
        }
        self.send_now(quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: transmit.ecn.and_then(|ecn| quinn_udp::EcnCodepoint::from_bits(ecn as u8)),
            contents,
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        });
    }

    /// Sends packets twice. A lone one takes one system call where the kernel can.
    pub fn send_twice(&mut self, now: Instant, packet: Transmit, buffer: &mut Vec<u8>) {
        if packet.segment_size.is_some() || self.max_segments(packet.size) < 2 {
            return (0..2).for_each(|_| self.send(now, &packet, buffer));
        }
        buffer.extend_from_within(..packet.size);
        let both = Transmit { size: 2 * packet.size, segment_size: Some(packet.size), ..packet };
        self.send(now, &both, buffer);
    }

    /// When the impairment next has work for [`Socket::receive`] or [`Socket::send_due`].
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        self.impairer.as_ref()?.next_due(now)
    }

    pub fn send_due(&mut self, now: Instant) {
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

    /// A packet that the kernel refuses is lost like any other, and QUIC sends it again.
    fn send_now(&mut self, mut transmit: quinn_udp::Transmit) {
        if let (SocketAddr::V6(_), IpAddr::V4(ip)) = (self.address, transmit.destination.ip()) {
            transmit.destination.set_ip(ip.to_ipv6_mapped().into());
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_impossible_address_does_not_end_segmentation() {
        let destination = SocketAddr::from(([127, 0, 0, 1], 0));
        let mut socket = Socket::bind(destination, None).unwrap();
        let before = socket.max_segments(1200);
        let packet = Transmit { destination, ecn: None, size: 1, segment_size: None, src_ip: None };
        socket.send(Instant::now(), &packet, &[0]);
        assert_eq!((socket.state.max_gso_segments(), socket.max_segments(1200)), (1, before));
    }
}
