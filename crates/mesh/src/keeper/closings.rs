//! A chapter takes publishes only while its keeper knows it to be open, since readers leave it for good.
//!
//! An origin sends the chapter's terms along, which its id vouches for.

use base::{Now, Record, Refusal, Stamp, TopicId};
use hashlink::LruCache;

use super::Keeper;
use crate::wire::bundle::Bundle;
use crate::wire::chapter::{MARGIN, is_prompt};

const MAX_KNOWN: usize = 4096;

/// When the chapters close that it has lately been asked to write in.
pub struct Closings(LruCache<TopicId, Stamp>);

impl Default for Closings {
    fn default() -> Self {
        Self(LruCache::new(MAX_KNOWN))
    }
}

impl Keeper {
    /// When a chapter closes, if a publish has shown that.
    pub fn closes(&self, chapter: TopicId) -> Option<Stamp> {
        self.closings.0.peek(&chapter).copied()
    }

    /// Takes a `record` of `bundle` that is for a chapter. One that may be closed is full, which sends any origin home.
    pub(super) fn admit_to_chapter(
        &mut self,
        now: Now,
        (bundle, record): (&Bundle, &Record),
    ) -> Result<(), Refusal> {
        let chapter = record.topic();
        let topic = || record.out_of_chapter().map(|it| it.topic());
        let closes = self.closings.0.get(&chapter).copied().or_else(|| {
            let sent = bundle.terms().filter(|it| topic().is_some_and(|id| it.id(id) == chapter));
            let closes = sent?.closes;
            self.closings.0.insert(chapter, closes);
            Some(closes)
        });
        match closes {
            Some(closes) if self.writes.clock(now.instant) + MARGIN > closes => Err(Refusal::Full),
            None if !is_prompt(record, now.wall) => Err(Refusal::Full),
            _ => Ok(()),
        }
    }
}
