//! Connections whose peer has not said hello yet.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId, codec};

use super::room::{Room, site};
use crate::machine::LinkId;
use crate::wire::frame::Frame;

const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_GREETINGS: usize = 1024;
/// A peer may restart, or dial as we dial it.
const MAX_OF_A_PEER: usize = 4;
/// An honest hello has come by then.
const PROMPT: Duration = Duration::from_secs(1);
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
    /// Whoever keeps the most connections waiting loses its oldest, and so crowds out only itself.
    pub fn room_for(&self, new: &Greeting) -> Room {
        let of_peer = || self.0.iter().filter(|(_, it)| it.peer == new.peer);
        if of_peer().count() >= MAX_OF_A_PEER {
            let oldest = of_peer().min_by_key(|(_, it)| it.since);
            return oldest.map_or(Room::None, |(&id, _)| Room::InPlaceOf(id));
        }
        if self.0.len() < MAX_GREETINGS {
            return Room::Free;
        }
        let (callers, mut counts) = (self.0.iter().filter(|it| !it.1.dialed), Map::default());
        callers.clone().for_each(|(_, it)| *counts.entry(site(it.reached_at)).or_insert(0) += 1);
        let count = |it: &Greeting| counts.get(&site(it.reached_at)).copied().unwrap_or(0);
        let worst = callers.max_by_key(|(_, it)| (count(it), new.since - it.since));
        let gives_way =
            |it: &Greeting| new.dialed || count(it) > count(new) || new.since - it.since >= PROMPT;
        worst.filter(|it| gives_way(it.1)).map_or(Room::None, |(&id, _)| Room::InPlaceOf(id))
    }

    pub fn insert(&mut self, id: LinkId, greeting: Greeting) {
        self.0.insert(id, greeting);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_silent_keys_gives_way_to_another_machine_at_once_and_to_its_own_in_time() {
        let caller = |ms: u64, key: u32, host: u8| {
            let mut id = [0; 32];
            id[..4].copy_from_slice(&key.to_be_bytes());
            Greeting::new(
                Instant(ms * 1000),
                NodeId(id),
                ([127, 0, 0, host], 1).into(),
                false,
                false,
            )
        };
        let mut greetings = Greetings::default();
        greetings.insert(LinkId(0), caller(0, 0, 1));
        (1..MAX_GREETINGS as u32)
            .for_each(|n| greetings.insert(LinkId(n as _), caller(1 + u64::from(n > 1), n, 2)));
        assert!(matches!(greetings.room_for(&caller(9, 5000, 3)), Room::InPlaceOf(LinkId(1))));
        assert!(matches!(greetings.room_for(&caller(9, 5000, 2)), Room::None));
        assert!(matches!(greetings.room_for(&caller(1001, 5000, 2)), Room::InPlaceOf(LinkId(1))));
    }
}
