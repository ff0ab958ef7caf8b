//! Packets that travel in another link's frames. The core chooses each [`Tunnel`].

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use base::{Instant, codec};
use bytes::Bytes;
use mesh::{Frame, LinkId, Tunnel};

use super::{Datagram, Handling, Transport, Wire};

/// A link with this much to send drops such packets, as a router would, and their sender slows down.
const MAX_QUEUE: usize = 256 << 10;

/// A wire that keeps back what is for tunnels.
pub struct Tunnelled {
    wire: Box<dyn Wire>,
    kept: Vec<(Tunnel, Bytes)>,
}

impl Tunnelled {
    pub fn new(wire: Box<dyn Wire>) -> Self {
        Self { wire, kept: Vec::new() }
    }
}

impl Wire for Tunnelled {
    fn send(&mut self, now: Instant, way: (SocketAddr, Option<IpAddr>), all: &[u8], size: usize) {
        let Some(tunnel) = Tunnel::at(way.0) else { return self.wire.send(now, way, all, size) };
        self.kept.extend(all.chunks(size).map(|it| (tunnel, Bytes::copy_from_slice(it))));
    }

    fn address(&self) -> SocketAddr {
        self.wire.address()
    }

    fn receive(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration {
        self.wire.receive(now, into)
    }

    fn send_aside(&mut self, now: Instant, to: SocketAddr, packet: &[u8]) {
        self.wire.send_aside(now, to, packet)
    }

    fn segments(&self) -> usize {
        self.wire.segments()
    }

    fn next_due(&self) -> Option<Instant> {
        self.wire.next_due()
    }

    fn send_due(&mut self, now: Instant) {
        self.wire.send_due(now)
    }

    fn set_readable(&mut self) {
        self.wire.set_readable()
    }

    fn machine_load(&mut self, now: Instant) -> f32 {
        self.wire.machine_load(now)
    }

    fn is_local(&self, peer: SocketAddr) -> bool {
        self.wire.is_local(peer)
    }
}

impl Transport {
    pub(super) fn wrap_packets(&mut self, now: Instant) {
        for (tunnel, packet) in std::mem::take(&mut self.socket.kept) {
            self.send_wrapped(now, tunnel.carrier, &tunnel.wrap(packet));
        }
    }

    pub(super) fn send_wrapped(&mut self, now: Instant, id: LinkId, frame: &Frame) {
        if self.links.get(id).is_some_and(|link| link.channel.bytes().0 < MAX_QUEUE) {
            self.send(now, id, Handling::of(frame, None), |batch| codec::encode_into(frame, batch));
        }
    }
}
