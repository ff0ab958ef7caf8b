//! The receiving half of a link: chunks become batches, which wait in a line for each [`Flow`].

use std::collections::VecDeque;

use base::{Instant, Map};
use bytes::Bytes;

use super::contents::{Chunk, Flow, Part};
use super::{BATCH_COST, Broken, MAX_BATCH, WINDOW};

#[derive(Default)]
pub struct Inbox {
    /// Batches that are not whole yet, and the bytes that each still lacks.
    partial: Map<u32, (Vec<u8>, usize)>,
    /// By flow.
    whole: [VecDeque<Batch>; Flow::ALL.len()],
    /// The cost of all those, and that of the batches that have been read.
    unread: usize,
    read: u64,
}

struct Batch {
    bytes: Bytes,
    since: Instant,
    cost: usize,
}

impl Inbox {
    /// Each chunk must come only once.
    pub fn accept(
        &mut self,
        now: Instant,
        Chunk { flow, part, bytes }: Chunk,
    ) -> Result<(), Broken> {
        let bytes = match part {
            Some(part) => self.assemble(part, &bytes)?,
            None => self.reserve(bytes.len()).map(|()| Some(bytes))?,
        };
        let batch = bytes.map(|bytes| Batch { cost: bytes.len() + BATCH_COST, bytes, since: now });
        self.whole[flow as usize].extend(batch);
        Ok(())
    }

    fn assemble(&mut self, part: Part, bytes: &[u8]) -> Result<Option<Bytes>, Broken> {
        let (length, offset) = (part.length as usize, part.offset as usize);
        if !self.partial.contains_key(&part.batch) {
            self.reserve(length)?;
        }
        let (batch, lacking) =
            self.partial.entry(part.batch).or_insert_with(|| (vec![0; length], length));
        let place = batch.get_mut(offset..offset + bytes.len()).filter(|it| it.len() <= *lacking);
        place.ok_or("a part lies outside its batch")?.copy_from_slice(bytes);
        *lacking -= bytes.len();
        let whole = *lacking == 0;
        Ok(whole.then(|| self.partial.swap_remove(&part.batch).expect("it was just used").0.into()))
    }

    fn reserve(&mut self, length: usize) -> Result<(), Broken> {
        self.unread += length + BATCH_COST;
        match (length > MAX_BATCH, self.unread > WINDOW) {
            _ if length == 0 => Err("a batch is empty"),
            (true, _) => Err("a batch is too long"),
            (_, true) => Err("more was sent than the window allows"),
            _ => Ok(()),
        }
    }

    /// When the next batch of `flow` arrived.
    pub fn since(&self, flow: Flow) -> Option<Instant> {
        self.whole[flow as usize].front().map(|batch| batch.since)
    }

    pub fn pop(&mut self, flow: Flow) -> Option<(Bytes, Instant)> {
        let line = &mut self.whole[flow as usize];
        let Batch { bytes, since, cost } = line.pop_front()?;
        super::release_spare(line);
        self.unread -= cost;
        self.read += cost as u64;
        Some((bytes, since))
    }

    /// Takes back the end of the batch that was popped last.
    pub fn put_back(&mut self, flow: Flow, bytes: Bytes, since: Instant) {
        self.whole[flow as usize].push_front(Batch { bytes, since, cost: 0 });
    }

    pub fn has_whole(&self) -> bool {
        self.whole.iter().any(|line| !line.is_empty())
    }

    pub fn unread(&self) -> usize {
        self.unread
    }

    pub fn read(&self) -> u64 {
        self.read
    }
}
