//! Connections whose peer has not said hello yet.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, codec};

use crate::machine::LinkId;
use crate::wire::frame::Frame;

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_GREETINGS: usize = 1024;
/// A peer waits for our hello before it sends much, and for our welcome before it asks for work.
const MAX_EARLY_BYTES: usize = 128 << 10;

pub struct Greeting {
    pub peer: NodeId,
    pub reached_at: SocketAddr,
    pub dialed: bool,
    pub since: Instant,
    /// We asked for a shortcut.
    pub shortcut: bool,
    /// Frames that overtook the hello. They wait encoded, as decoding can make them far larger.
    early: Vec<u8>,
}

impl Greeting {
    pub fn new(
        now: Instant,
        peer: NodeId,
        reached_at: SocketAddr,
        dialed: bool,
        shortcut: bool,
    ) -> Self {
        Self { peer, reached_at, dialed, since: now, shortcut, early: Vec::new() }
    }

    /// Keeps `frame` until the hello has come, if there is room.
    pub fn keep(&mut self, frame: &Frame) -> bool {
        let fits = self.early.len() + codec::encoded_len(frame) <= MAX_EARLY_BYTES;
        if fits {
            codec::encode_into(frame, &mut self.early);
        }
        fits
    }

    pub fn kept(&self) -> impl Iterator<Item = Frame> {
        let mut rest = &self.early[..];
        std::iter::from_fn(move || {
            let frame;
            (frame, rest) = codec::decode_prefix(rest).ok()?;
            Some(frame)
        })
    }
}

#[derive(Default)]
pub struct Greetings(Map<LinkId, Greeting>);

impl Greetings {
    /// Returns whether there was room.
    pub fn insert(&mut self, id: LinkId, greeting: Greeting) -> bool {
        self.0.len() < MAX_GREETINGS && self.0.insert(id, greeting).is_none()
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Greeting> {
        self.0.get_mut(&id)
    }

    pub fn remove(&mut self, id: LinkId) -> Option<Greeting> {
        self.0.swap_remove(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = LinkId> {
        self.0.keys().copied()
    }

    pub fn has(&self, peer: &NodeId) -> bool {
        self.0.values().any(|it| it.peer == *peer)
    }

    pub fn late(&mut self, now: Instant) -> Vec<LinkId> {
        self.0.shrink_to_fit();
        self.0.iter().filter(|(_, it)| now - it.since > HELLO_TIMEOUT).map(|(&id, _)| id).collect()
    }
}
