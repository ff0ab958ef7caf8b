//! The sending half of a link: frames gather into batches, which are cut to fit packets.

use std::collections::VecDeque;
use std::time::Duration;

use base::Instant;
use bytes::Bytes;
use mesh::frame::Purpose;
use mesh::{DEADLINE, Price, Urgency};

use super::contents::{CHUNK_OVERHEAD, Chunk, Delay, Flow, Part};
use super::{BATCH_COST, WINDOW};
use crate::handling::ACK_DELAY;

/// In order, each with how often the window is halved for it, to leave room for those before.
const URGENCIES: [(Urgency, u8); 6] = [
    (Urgency::First, 0),
    (Urgency::Urgent, 0),
    (Urgency::Urgent, 0),
    (Urgency::Normal, 1),
    (Urgency::Hot, 2),
    (Urgency::Bulk, 2),
];
/// The second urgent class. It has the node's own publishes, so that no proof or probe waits behind those.
const UPLOADS: usize = 2;
/// A batch takes uploads for so long, since they expire with it.
const GATHERING: Duration = Duration::from_secs(1);

/// What the frames of a batch, or of a segment, need between them.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    pub ack_within: Delay,
    /// The peer will answer one of them.
    pub request: bool,
    /// It will ask others first.
    pub is_relayed: bool,
    /// A second copy is worth its bytes where packets get lost.
    pub copy: bool,
    /// The first of theirs in the order of the variants, so that one which only rides along is not counted.
    pub purpose: Purpose,
    /// All are this node's own publishes.
    pub is_upload: bool,
    /// One of them [goes first](Urgency::First), so no window, pace or slowness holds it up.
    pub is_first: bool,
}

impl Needs {
    /// Whether all of them wait for company.
    pub fn is_patient(self) -> bool {
        !self.request && self.ack_within > ACK_DELAY.into()
    }

    fn and(self, other: Self) -> Self {
        Self {
            ack_within: self.ack_within.min(other.ack_within),
            request: self.request || other.request,
            is_relayed: self.is_relayed || other.is_relayed,
            copy: self.copy || other.copy,
            purpose: std::cmp::min_by_key(self.purpose, other.purpose, |&it| it as u8),
            is_upload: self.is_upload && other.is_upload,
            is_first: self.is_first || other.is_first,
        }
    }
}

#[derive(Default)]
pub struct Outbox {
    /// In the order of [`URGENCIES`].
    queues: [VecDeque<Batch>; URGENCIES.len()],
    queued: usize,
    /// The length of the last batch, which the next is likely to match.
    usual: usize,
    /// The cost of the batches that have begun to leave, and of those that the peer has read.
    begun: u64,
    read: u64,
    /// Numbers the batches that are cut into parts.
    parted: u32,
    /// Of the batches that have begun to leave, until it is taken.
    fare: Price,
}

struct Batch {
    body: Body,
    needs: Needs,
    since: Instant,
    /// Until it begins to leave.
    fare: Price,
}

impl Batch {
    fn new(body: Body, needs: Needs, since: Instant) -> Self {
        Self { body, needs, since, fare: Price::default() }
    }

    fn takes(&self, now: Instant, needs: Needs, most: usize) -> bool {
        matches!(&self.body, Body::Open(it) if it.len() < most)
            && self.needs.is_upload == needs.is_upload
            && (!needs.is_upload || now - self.since < GATHERING)
    }

    fn has_expired(&self, now: Instant) -> bool {
        self.needs.is_upload && matches!(self.body, Body::Open(_)) && now - self.since > DEADLINE
    }
}

fn class_of(urgency: Urgency) -> usize {
    URGENCIES.iter().position(|each| each.0 == urgency).expect("all are listed")
}

enum Body {
    Open(Vec<u8>),
    /// What is left of it.
    Leaving(Bytes, Part),
}

impl Outbox {
    /// Queues the frame that `encode` appends, in a batch of about `most` bytes. Returns its length.
    pub fn push(
        &mut self,
        since: Instant,
        (urgency, needs): (Urgency, Needs),
        most: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let is_urgent_upload = needs.is_upload && urgency == Urgency::Urgent;
        let queue = &mut self.queues[if is_urgent_upload { UPLOADS } else { class_of(urgency) }];
        if !queue.back().is_some_and(|it| it.takes(since, needs, most)) {
            let body = Body::Open(Vec::with_capacity(self.usual.min(most) + 128));
            queue.reserve_exact(usize::from(queue.capacity() == 0));
            queue.push_back(Batch::new(body, needs, since));
        }
        let Some(Batch { body: Body::Open(batch), needs: joint, .. }) = queue.back_mut() else {
            unreachable!("an open batch was just added");
        };
        let start = batch.len();
        encode(batch);
        let length = batch.len() - start;
        if start > 0 && batch.len() > most {
            let body = Body::Open(batch.split_off(start));
            queue.push_back(Batch::new(body, needs, since));
        } else {
            *joint = joint.and(needs);
        }
        self.queued += length;
        length
    }

    /// Drops the uploads that nobody waits for any more.
    pub fn expire(&mut self, now: Instant) {
        for queue in &mut self.queues {
            // The peer has a part of the one that is leaving.
            let next =
                usize::from(queue.front().is_some_and(|it| matches!(it.body, Body::Leaving(..))));
            while queue.get(next).is_some_and(|it| it.has_expired(now))
                && let Some(Batch { body: Body::Open(bytes), .. }) = queue.remove(next)
            {
                self.queued -= bytes.len();
            }
        }
    }

    pub fn add_fare(&mut self, urgency: Urgency, fare: Price) {
        let sum =
            self.queues[class_of(urgency)].back_mut().map_or(&mut self.fare, |it| &mut it.fare);
        *sum += fare;
    }

    pub fn take_fare(&mut self) -> Option<Price> {
        Some(std::mem::take(&mut self.fare)).filter(|it| it.total() > 0)
    }

    /// The class whose first batch is next, unless the peer has no room for it.
    fn next(&self) -> Option<usize> {
        let may_leave = |class: &usize| match self.queues[*class].front().map(|it| &it.body) {
            Some(Body::Open(batch)) => {
                let unread = (self.begun - self.read) as usize;
                unread + batch.len() + BATCH_COST <= WINDOW >> URGENCIES[*class].1
            }
            body => body.is_some(),
        };
        (0..URGENCIES.len()).find(may_leave)
    }

    /// Takes the most urgent chunks that fit in `room` bytes, or only those that [pass uploads](Self::passes_uploads).
    pub fn cut(&mut self, mut room: usize, only_passing: bool) -> Option<(Vec<Chunk>, Needs)> {
        let (mut chunks, mut joint) = (Vec::with_capacity(1), None::<Needs>);
        while room > CHUNK_OVERHEAD
            && let Some(class) = self.next().filter(|&it| !only_passing || it < UPLOADS)
        {
            let (chunk, needs) = self.cut_chunk(class, room - CHUNK_OVERHEAD);
            room -= chunk.bytes.len() + CHUNK_OVERHEAD;
            self.queued -= chunk.bytes.len();
            joint = Some(joint.map_or(needs, |joint| joint.and(needs)));
            chunks.push(chunk);
        }
        Some((chunks, joint?))
    }

    fn cut_chunk(&mut self, class: usize, most: usize) -> (Chunk, Needs) {
        let (queue, flow) = (&mut self.queues[class], Flow::of(URGENCIES[class].0));
        let Batch { body, needs, since, fare } = queue.pop_front().expect("the class has a batch");
        self.fare += fare;
        let (mut rest, part) = match body {
            Body::Leaving(rest, part) => (rest, Some(part)),
            Body::Open(batch) => {
                self.usual = batch.len();
                self.begun += (batch.len() + BATCH_COST) as u64;
                let part = (batch.len() > most).then(|| {
                    self.parted = self.parted.wrapping_add(1);
                    Part { batch: self.parted, length: batch.len() as u32, offset: 0 }
                });
                (batch.into(), part)
            }
        };
        let bytes = match part.filter(|_| rest.len() > most) {
            Some(part) => {
                let (bytes, offset) = (rest.split_to(most), part.offset + most as u32);
                let body = Body::Leaving(rest, Part { offset, ..part });
                queue.push_front(Batch::new(body, needs, since));
                bytes
            }
            None => rest,
        };
        super::release_spare(queue);
        (Chunk { flow, part, bytes }, needs)
    }

    /// Takes the cost of all that the peer has read.
    pub fn on_read(&mut self, read: u64) {
        self.read = read.clamp(self.read, self.begun);
    }

    /// The longest that a batch of `flow` has waited.
    pub fn wait(&self, now: Instant, flow: Flow) -> Duration {
        let queues = self.queues.iter().zip(URGENCIES).filter(|(_, it)| Flow::of(it.0) == flow);
        now - queues.filter_map(|(queue, _)| Some(queue.front()?.since)).min().unwrap_or(now)
    }

    pub fn is_hot_next(&self) -> bool {
        self.next().is_some_and(|class| URGENCIES[class].0 == Urgency::Hot)
    }

    pub fn is_first_next(&self) -> bool {
        self.queued > 0 && self.next().is_some_and(|class| URGENCIES[class].0 == Urgency::First)
    }

    /// Whether the next batch goes before this node's own publishes.
    pub fn passes_uploads(&self) -> bool {
        self.next().is_some_and(|class| class < UPLOADS)
    }

    pub fn can_cut(&self) -> bool {
        self.queued > 0 && self.next().is_some()
    }

    pub fn bytes(&self) -> usize {
        self.queued
    }
}
