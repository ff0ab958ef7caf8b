//! What a handshake has made: the keys and the route, which outlast silence.
//!
//! A session carries one link at a time, and each is a *generation*. To the core each is a new link.

use std::net::IpAddr;
use std::time::Duration;

use base::{Instant, NodeId, codec};

use super::greeter::Greeted;
use super::noise::{self, Keys};
use super::packet::{self, Body, Need, Renewal, Route, Token};

pub struct Session {
    pub peer: NodeId,
    pub route: Route,
    /// Where the peer's packets come to.
    pub local_ip: Option<IpAddr>,
    /// That of its link or, while it has none, of the next.
    pub generation: u32,
    /// The largest UDP payload.
    pub size: usize,
    pub trip: Duration,
    keys: Keys,
    /// The stamps of our last packet, and of the peer's newest.
    sent: Instant,
    heard: Instant,
    peers_reset: Token,
}

impl Session {
    /// Also returns the last message of the handshake, if the peer has yet to get that.
    pub fn new(
        Greeted { keys, peer, finish }: Greeted,
        (route, local_ip): (Route, Option<IpAddr>),
        size: usize,
    ) -> (Self, Option<Vec<u8>>) {
        let session = Self {
            peer: peer.id,
            route,
            local_ip,
            generation: 0,
            size,
            trip: peer.trip,
            keys,
            sent: Instant(0),
            heard: Instant(0),
            peers_reset: peer.reset,
        };
        (session, finish)
    }

    pub fn is_reset_by(&self, token: &Token) -> bool {
        noise::is_same(token, &self.peers_reset)
    }

    /// Every later packet must have a later stamp, in whichever generation.
    pub fn last_stamp(&self) -> Instant {
        self.sent
    }

    /// Seals what follows the `head` of the packet that is laid in `buffer` from `start` on.
    pub fn seal(&mut self, stamp: Instant, buffer: &mut Vec<u8>, (start, head): (usize, usize)) {
        assert!(stamp > self.sent, "a stamp is a nonce");
        self.sent = stamp;
        let (head, body) = buffer[start..].split_at_mut(head);
        let tag = self.keys.sending.seal(stamp, head, body);
        buffer.extend(tag);
    }

    pub fn open<'a>(
        &mut self,
        stamp: Instant,
        (head, sealed): (&mut [u8], &'a mut [u8]),
    ) -> Option<&'a [u8]> {
        let opened = self.keys.receiving.open(stamp, head, sealed)?;
        self.heard = self.heard.max(stamp);
        Some(opened)
    }

    /// A knock or a reset that also offers the next generation.
    pub fn offer(&mut self, now: Instant, body: Body, need: Need, backlog: Duration) -> Vec<u8> {
        let stamp = now.max(self.sent + Duration::from_micros(1));
        let mut packet = packet::short(self.route, body);
        let renewal = Renewal {
            generation: self.generation,
            need,
            backlog: backlog.into(),
            stamp: stamp.into(),
        };
        codec::encode_into(&renewal, &mut packet);
        let head = packet.len();
        self.seal(stamp, &mut packet, (0, head));
        packet
    }

    /// Whether the peer has sealed this packet. If so, whether it is its newest, and so no replay.
    pub fn verify(&mut self, stamp: Instant, packet: &[u8], head: usize) -> Option<bool> {
        let is_newest = stamp > self.heard;
        self.open(stamp, packet.to_vec().split_at_mut(head)).map(|_| is_newest)
    }
}
