//! The sending half of a link: frames gather into batches, and each batch takes a stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesh::Urgency;
use mesh::frame::Loss;
use quinn_proto::{Connection, Dir, StreamId, WriteError};

use super::doze::{LAZY, PATIENCE, Risk};
use super::inbox::Flow;
use super::{BATCH, LINK_WINDOW, MAX_STREAMS};

/// A batch is read only once it is whole, so a lossy link keeps them to about one packet.
const LOSSY_BATCH: usize = 1100;
/// Urgent batches up to this size go before all others, and may be sent twice.
const SMALL_BATCH: usize = 16 << 10;
/// In order, each with how often the link's window is halved for it, to leave room for those before.
const URGENCIES: [(Urgency, u8); 5] = [
    (Urgency::First, 0),
    (Urgency::Urgent, 0),
    (Urgency::Normal, 1),
    (Urgency::Hot, 2),
    (Urgency::Bulk, 2),
];

#[derive(Default)]
pub struct Outbox {
    /// Batches that QUIC has not taken yet, in the order of [`URGENCIES`], and when each began.
    queues: [VecDeque<(Vec<u8>, Instant)>; URGENCIES.len()],
    queued: usize,
    /// The length of the last batch, which the next is likely to match.
    usual: usize,
    /// A batch that the peer's flow control stopped part of the way.
    writing: Option<(StreamId, Bytes)>,
    /// The batches that QUIC has taken and the peer has not acknowledged, oldest first.
    unacked: VecDeque<Unacked>,
    unacked_bytes: usize,
    /// The newest that it has.
    acknowledged: Option<StreamId>,
    /// How many are lazy.
    lazy: usize,
    /// The worst among the frames that are queued.
    loss: Loss,
}

struct Unacked {
    stream: StreamId,
    bytes: usize,
    flow: Flow,
    /// When it began.
    since: Instant,
    lazy: bool,
    /// It was sent lazily although somebody waits for it.
    risked: bool,
}

/// A batch that was handed to QUIC.
pub struct Handed {
    pub bytes: usize,
    /// Whether it is worth sending twice.
    pub repeat: bool,
}

impl Outbox {
    /// Queues the frame that `encode` appends, in a batch of about `most` bytes. Returns its length.
    pub fn push(
        &mut self,
        now: Instant,
        urgency: Urgency,
        most: usize,
        lossy: bool,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let limit = if lossy && self.queued < BATCH { LOSSY_BATCH } else { most.max(LOSSY_BATCH) };
        let class = URGENCIES.iter().position(|each| each.0 == urgency).expect("all are listed");
        let queue = &mut self.queues[class];
        let mut begin = |capacity| {
            let mut batch = Vec::with_capacity(capacity);
            batch.push(Flow::of(urgency) as u8);
            self.queued += 1;
            batch
        };
        if queue.back().is_none_or(|(batch, _)| batch.len() >= limit) {
            queue.push_back((begin(self.usual.min(limit) + 512), now));
        }
        let (batch, _) = queue.back_mut().expect("one was just added");
        let start = batch.len();
        encode(batch);
        let length = batch.len() - start;
        if start > 1 && batch.len() > limit {
            let mut frame = begin(limit + length);
            frame.extend(batch.drain(start..));
            queue.push_back((frame, now));
        }
        self.queued += length;
        length
    }

    /// Says what losing the frame that was queued last would cost.
    pub fn stake(&mut self, loss: Loss) {
        self.loss = self.loss.max(loss);
    }

    /// What is at stake, if all that is under way is little and in no hurry.
    pub fn may_be_lazy(&self) -> Option<Loss> {
        let most = if self.loss == Loss::Harmless { SMALL_BATCH / 2 } else { LOSSY_BATCH };
        Some(self.loss)
            .filter(|&loss| loss < Loss::Costly && self.queued <= most && !self.has_unacked())
    }

    /// Hands QUIC the most urgent batch, with `marks` in its first byte, if the link has room for it.
    pub fn hand_over(
        &mut self,
        quic: &mut Connection,
        marks: u8,
    ) -> Result<Option<Handed>, WriteError> {
        if !self.resume(quic)? {
            return Ok(None);
        }
        let Some(class) = self.queues.iter().position(|queue| !queue.is_empty()) else {
            return Ok(None);
        };
        let (bytes, (urgency, halvings)) = (self.queues[class][0].0.len(), URGENCIES[class]);
        let fits = self.unacked_bytes + bytes <= LINK_WINDOW >> halvings
            && self.unacked.len() < MAX_STREAMS >> halvings;
        if !fits && !self.unacked.is_empty() {
            return Ok(None);
        }
        let Some(stream) = quic.streams().open(Dir::Uni) else { return Ok(None) };
        let (mut batch, since) = self.queues[class].pop_front().expect("the queue is not empty");
        let lazy = marks & LAZY != 0;
        batch[0] |= marks;
        self.lazy += usize::from(lazy);
        let small_and_urgent = urgency.is_repeated() && bytes <= SMALL_BATCH;
        // Ranks by class, and within the urgent class by size. Equals go in order.
        let priority = i32::from(small_and_urgent && urgency <= Urgency::Urgent) - class as i32;
        quic.send_stream(stream).set_priority(priority).map_err(|_| WriteError::ClosedStream)?;
        self.queued -= bytes;
        let loss = if self.queued == 0 { std::mem::take(&mut self.loss) } else { self.loss };
        let risked = lazy && loss != Loss::Harmless;
        self.usual = bytes;
        self.unacked.push_back(Unacked {
            stream,
            bytes,
            flow: Flow::of(urgency),
            since,
            lazy,
            risked,
        });
        self.unacked_bytes += bytes;
        self.writing = Some((stream, batch.into()));
        self.resume(quic)?;
        Ok(Some(Handed { bytes, repeat: small_and_urgent || risked }))
    }

    /// Writes on, and says whether the batch is all written.
    fn resume(&mut self, quic: &mut Connection) -> Result<bool, WriteError> {
        let Some((stream, rest)) = &mut self.writing else { return Ok(true) };
        let mut stream = quic.send_stream(*stream);
        while !rest.is_empty() {
            match stream.write_chunks(std::slice::from_mut(rest)) {
                Err(WriteError::Blocked) => return Ok(false),
                written => written?,
            };
        }
        stream.finish().map_err(|_| WriteError::ClosedStream)?;
        self.writing = None;
        Ok(true)
    }

    pub fn acknowledged(&mut self, stream: StreamId) {
        let place = self.unacked.iter().position(|batch| batch.stream == stream);
        let Some(batch) = place.and_then(|at| self.unacked.remove(at)) else { return };
        self.unacked_bytes -= batch.bytes;
        self.lazy -= usize::from(batch.lazy);
        self.acknowledged = self.acknowledged.max(Some(stream));
    }

    fn oldest_lazy(&self) -> Option<&Unacked> {
        self.has_lazy().then(|| self.unacked.iter().find(|it| it.lazy))?
    }

    pub fn waits_too_long(&self, now: Instant) -> bool {
        self.oldest_lazy().is_some_and(|batch| now - batch.since > PATIENCE)
    }

    /// Stops waiting lazily if a batch was passed over by an acknowledgement, or has waited too long.
    pub fn suspect_loss(&mut self, now: Instant, risk: &mut Risk) {
        let Some(oldest) = self.oldest_lazy() else { return };
        let lost = Some(oldest.stream) < self.acknowledged;
        if !lost && !self.waits_too_long(now) {
            return;
        }
        // A long wait is more often for a lost acknowledgement, which has no second copy.
        if lost && oldest.risked {
            risk.on_loss();
        }
        self.lazy = 0;
        let lazy = self.unacked.iter_mut().filter(|it| it.lazy);
        lazy.for_each(|it| (it.lazy, it.since) = (false, now));
    }

    /// The longest that a batch of `flow` has waited: here, or inside QUIC for longer than
    /// the `trip` that delivering it may take.
    pub fn wait(&self, now: Instant, flow: Flow, trip: Duration) -> Duration {
        let queues = self.queues.iter().zip(URGENCIES).filter(|(_, it)| Flow::of(it.0) == flow);
        let unsent = queues.filter_map(|(queue, _)| Some(queue.front()?.1));
        let unacked =
            self.unacked.iter().find(|it| it.flow == flow && !it.lazy).map(|it| it.since + trip);
        now - unsent.chain(unacked).min().unwrap_or(now)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.queued
    }

    pub fn has_unsent(&self) -> bool {
        self.queued > 0 || self.writing.is_some()
    }

    /// Whether the peer's flow control holds a batch up.
    pub fn is_blocked(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether an acknowledgement is due within a round trip.
    pub fn has_unacked(&self) -> bool {
        self.unacked.len() > self.lazy
    }

    pub fn has_lazy(&self) -> bool {
        self.lazy > 0
    }

    /// All that the link holds for its peer.
    pub fn bytes(&self) -> usize {
        self.queued + self.unacked_bytes
    }
}
