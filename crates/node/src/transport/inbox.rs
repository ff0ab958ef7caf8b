//! The receiving half of a link. What is not read yet stays with QUIC, whose flow control then
//! slows the peer. Whole batches wait in a line for each [`Flow`].

use std::collections::VecDeque;
use std::time::Instant;

use base::Map;
use bytes::{Buf, Bytes};
use mesh::Urgency;
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::doze::{Asked, LAZY, SHORT};
use super::strain::Shortage;
use super::{LINK_WINDOW, MAX_BATCH};

/// The most that is taken from QUIC ahead of its turn, and what a batch counts for besides its bytes.
const READ_AHEAD: usize = LINK_WINDOW / 2;
const BATCH_COST: usize = 256;

/// A part of a link's traffic that takes turns of its own. It is the first byte of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Flow {
    #[default]
    Ordinary,
    Hot,
    Bulk,
    /// Read before all others, without waiting for a turn.
    First,
}

impl Flow {
    pub const ALL: [Self; 4] = [Self::Ordinary, Self::Hot, Self::Bulk, Self::First];

    pub fn of(urgency: Urgency) -> Self {
        match urgency {
            Urgency::Hot => Self::Hot,
            Urgency::Bulk => Self::Bulk,
            Urgency::First => Self::First,
            Urgency::Urgent | Urgency::Normal => Self::Ordinary,
        }
    }

    /// How many times over its turns are charged. Hot work stays ahead of the next rank's.
    pub fn surcharge(self) -> u64 {
        match self {
            Self::Ordinary | Self::First => 1,
            Self::Hot => 4,
            Self::Bulk => 16,
        }
    }
}

#[derive(Default)]
pub struct Inbox {
    /// Streams that have something to read, and since when.
    readable: VecDeque<(StreamId, Instant)>,
    /// The start of each batch that is not whole yet.
    partial: Map<StreamId, Vec<u8>>,
    partial_bytes: usize,
    /// By flow, with when each arrived.
    whole: [VecDeque<(Bytes, Instant)>; Flow::ALL.len()],
    whole_bytes: usize,
    /// The acknowledgement that the batches read since it was last taken call for.
    pub asked: Asked,
    pub peers_shortage: Shortage,
}

impl Inbox {
    pub fn accept_streams(&mut self, now: Instant, quic: &mut Connection) {
        let opened = std::iter::from_fn(|| quic.streams().accept(Dir::Uni));
        self.readable.extend(opened.map(|stream| (stream, now)));
    }

    pub fn mark_readable(&mut self, now: Instant, stream: StreamId) {
        // QUIC reports every packet of a stream, and we may not read for a long time.
        if !self.readable.iter().rev().any(|&(listed, _)| listed == stream) {
            self.readable.push_back((stream, now));
        }
    }

    pub fn can_sort(&self) -> bool {
        !self.readable.is_empty() && self.whole_bytes < READ_AHEAD
    }

    /// Puts the batches that are whole in their lines. An error names the rule that the peer broke.
    pub fn sort(&mut self, quic: &mut Connection) -> Result<(), &'static str> {
        while self.whole_bytes < READ_AHEAD
            && let Some((stream, since)) = self.readable.pop_front()
        {
            let Some(mut batch) = self.read(quic, stream)? else { continue };
            let head = batch.try_get_u8().map_err(|_| "a batch is empty")?;
            let line = self.whole.get_mut(usize::from(head & !(LAZY | SHORT)));
            if head & SHORT != 0 {
                self.peers_shortage.declare(since);
            }
            let overtook = self.partial.keys().any(|&earlier| earlier < stream);
            self.asked = self.asked.max(if overtook { Asked::Now } else { Asked::by(head) });
            self.whole_bytes += batch.len() + BATCH_COST;
            line.ok_or("a batch has no flow")?.push_back((batch, since));
        }
        if !self.readable.is_empty() {
            self.asked = Asked::Now;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.whole_bytes == 0 && self.readable.is_empty()
    }

    /// When the next batch of `flow` arrived.
    pub fn since(&self, flow: Flow) -> Option<Instant> {
        self.whole[flow as usize].front().map(|&(_, since)| since)
    }

    pub fn pop(&mut self, flow: Flow) -> Option<(Bytes, Instant)> {
        let first = self.whole[flow as usize].pop_front()?;
        self.whole_bytes -= first.0.len() + BATCH_COST;
        Some(first)
    }

    pub fn put_back(&mut self, flow: Flow, rest: Bytes, since: Instant) {
        self.whole_bytes += rest.len() + BATCH_COST;
        self.whole[flow as usize].push_front((rest, since));
    }

    fn read(&mut self, quic: &mut Connection, id: StreamId) -> Result<Option<Bytes>, &'static str> {
        let mut stream = quic.recv_stream(id);
        // A stream can be reported again after it was read to its end.
        let Ok(mut chunks) = stream.read(true) else { return Ok(None) };
        let mut batch = self.partial.swap_remove(&id).unwrap_or_default();
        self.partial_bytes -= batch.len();
        let mut pieces = Vec::new();
        let whole = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => pieces.push(chunk.bytes),
                Ok(None) => break true,
                Err(ReadError::Blocked) => break false,
                Err(ReadError::Reset(_)) => return Err("a batch was withdrawn"),
            }
        };
        let more: usize = pieces.iter().map(Bytes::len).sum();
        if batch.len() + more > MAX_BATCH {
            return Err("a batch is too long");
        }
        batch.reserve(more);
        pieces.iter().for_each(|piece| batch.extend_from_slice(piece));
        if whole {
            return Ok(Some(batch.into()));
        }
        self.asked = self.asked.max(batch.first().map_or(Asked::Now, |&head| Asked::by(head)));
        self.partial_bytes += batch.len();
        self.partial.insert(id, batch);
        // An honest peer keeps no more than this unacknowledged.
        if self.partial_bytes > LINK_WINDOW {
            return Err("too many batches are unfinished");
        }
        Ok(None)
    }

    pub fn bytes(&self) -> usize {
        self.partial_bytes + self.whole_bytes
    }
}
