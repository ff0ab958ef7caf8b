//! The receiving half of a link. What is not read yet stays with QUIC, whose flow control then
//! slows the peer.

use std::collections::VecDeque;
use std::time::Instant;

use base::Map;
use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::{LINK_WINDOW, MAX_BATCH};

#[derive(Default)]
pub struct Inbox {
    /// Streams that have something to read, and since when.
    readable: VecDeque<(StreamId, Instant)>,
    /// The start of each batch that is not whole yet.
    partial: Map<StreamId, Vec<u8>>,
    partial_bytes: usize,
    /// The end of a batch whose start has been handled.
    rest: Option<(Bytes, Instant)>,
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

    pub fn has_unread(&self) -> bool {
        self.rest.is_some() || !self.readable.is_empty()
    }

    pub fn put_back(&mut self, rest: Bytes, since: Instant) {
        self.rest = Some((rest, since));
    }

    /// The next whole batch, and when it arrived. An error names the rule that the peer broke.
    pub fn pop(&mut self, quic: &mut Connection) -> Result<Option<(Bytes, Instant)>, &'static str> {
        if self.rest.is_some() {
            return Ok(self.rest.take());
        }
        while let Some((stream, since)) = self.readable.pop_front() {
            if let Some(batch) = self.read(quic, stream)? {
                return Ok(Some((batch, since)));
            }
        }
        Ok(None)
    }

    fn read(&mut self, quic: &mut Connection, id: StreamId) -> Result<Option<Bytes>, &'static str> {
        let mut stream = quic.recv_stream(id);
        // A stream can be reported again after it was read to its end.
        let Ok(mut chunks) = stream.read(true) else { return Ok(None) };
        let mut batch = self.partial.swap_remove(&id).unwrap_or_default();
        self.partial_bytes -= batch.len();
        let whole = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) if batch.len() + chunk.bytes.len() > MAX_BATCH => {
                    return Err("a batch is too long");
                }
                Ok(Some(chunk)) => batch.extend_from_slice(&chunk.bytes),
                Ok(None) => break true,
                Err(ReadError::Blocked) => break false,
                Err(ReadError::Reset(_)) => return Err("a batch was withdrawn"),
            }
        };
        if whole {
            return Ok(Some(batch.into()));
        }
        self.partial_bytes += batch.len();
        self.partial.insert(id, batch);
        // An honest peer keeps no more than this unacknowledged.
        if self.partial_bytes > LINK_WINDOW {
            return Err("too many batches are unfinished");
        }
        Ok(None)
    }

    pub fn bytes(&self) -> usize {
        self.partial_bytes
    }
}
