//! What carries a transport's packets: the UDP socket, or a model in the simulator.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use base::Instant;
use bytes::BytesMut;

/// The most that one system call sends.
const MAX_SEND: usize = 65_000;

pub struct Datagram {
    pub from: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub bytes: BytesMut,
}

pub trait Wire: Send {
    fn address(&self) -> SocketAddr;

    /// Takes the packets that have come, and returns the longest that one of them had waited.
    fn receive(&mut self, now: Instant, into: &mut Vec<Datagram>) -> Duration;

    /// Sends packets of `size` bytes each, end to end, to an address and from one of ours.
    fn send(
        &mut self,
        now: Instant,
        way: (SocketAddr, Option<IpAddr>),
        contents: &[u8],
        size: usize,
    );

    /// Sends one packet from another port, if this wire has any.
    fn send_aside(&mut self, now: Instant, to: SocketAddr, packet: &[u8]) {
        self.send(now, (to, None), packet, packet.len());
    }

    /// The most packets in one send.
    fn segments(&self) -> usize;

    /// When there is next work for [`Wire::receive`] or [`Wire::send_due`].
    fn next_due(&self) -> Option<Instant>;

    /// Sends what was held back until `now`.
    fn send_due(&mut self, _now: Instant) {}

    /// Takes the kernel's word that packets have come.
    fn set_readable(&mut self) {}

    /// How busy the machine's CPU has lately been, from zero to one.
    fn machine_load(&mut self, now: Instant) -> f32;

    /// Whether packets to `peer` stay on this machine, and stand for no real network.
    fn is_local(&self, _peer: SocketAddr) -> bool {
        false
    }
}

/// A wire, and room to lay its packets end to end.
pub type Outlet<'a> = (&'a mut dyn Wire, &'a mut Vec<u8>);

/// Packets that share a system call while they are of one size. The last of them may be shorter.
pub struct Train<'a> {
    wire: &'a mut dyn Wire,
    buffer: &'a mut Vec<u8>,
    now: Instant,
    to: SocketAddr,
    from: Option<IpAddr>,
    /// The length of the first packet in the buffer, and of the last.
    size: usize,
    last: usize,
}

impl<'a> Train<'a> {
    /// Begins to send packets to one address, `from` one of ours.
    pub fn new(
        (wire, buffer): Outlet<'a>,
        now: Instant,
        to: SocketAddr,
        from: Option<IpAddr>,
    ) -> Self {
        buffer.clear();
        Self { wire, buffer, now, to, from, size: 0, last: 0 }
    }

    /// Adds the packet that `write` appends, and returns its length.
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let before = self.buffer.len();
        write(self.buffer);
        let length = self.buffer.len() - before;
        let fits = length <= self.size
            && before + length <= MAX_SEND
            && before < self.size * self.wire.segments();
        if !fits || self.last < self.size {
            self.send_first(before);
            self.size = length;
        }
        self.last = length;
        length
    }

    /// Adds the last packet once more.
    pub fn repeat(&mut self) {
        let start = self.buffer.len() - self.last;
        self.push(|buffer| buffer.extend_from_within(start..));
    }

    pub fn send(mut self) {
        self.send_first(self.buffer.len());
    }

    fn send_first(&mut self, bytes: usize) {
        if bytes > 0 {
            self.wire.send(self.now, (self.to, self.from), &self.buffer[..bytes], self.size);
            self.buffer.drain(..bytes);
        }
    }
}
