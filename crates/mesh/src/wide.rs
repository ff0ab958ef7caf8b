//! Reading far ahead in one round trip, so that a reader can catch up with a busy topic.
//!
//! A full page shows how dense the topic is. The stretches after it are then asked for all at once,
//! from the same keepers and as of the same marks, and joined for as long as they overlap.

use std::time::Duration;

use base::{Key, Message, Refusal, Topic};

use crate::api::{MAX_PAGE, MAX_WIDE_PAGE, Page};
use crate::core::Core;
use crate::cursor::Place;
use crate::frame::MAX_ANSWER;
use crate::history::Reader;

const MAX_STRETCHES: usize = MAX_WIDE_PAGE / MAX_PAGE - 1;
/// What a record takes beside its payload, at most.
const RECORD_OVERHEAD: usize = 112;
/// What all the stretches of one page may reserve.
const MAX_BYTES: usize = 3 << 20;
/// The share of a stretch that is expected to be new. The rest allows for uneven traffic.
const STRIDE: f64 = 0.8;

pub struct Wide {
    reader: Reader,
    page: Page,
    /// Where each stretch starts, and what it found.
    stretches: Vec<(Key, Result<Page, Refusal>)>,
    unanswered: usize,
    /// Nothing that the reader waits for lies beyond the lap's end.
    current: bool,
}

/// How a topic is to be cut into stretches.
#[derive(Clone, Copy)]
pub struct Cut {
    stride: Duration,
    limit: usize,
    budget: usize,
}

impl Cut {
    /// Judging by the end of a page that was read forwards.
    pub fn after(page: &Page) -> Option<Self> {
        let sample = &page.messages[page.messages.len().saturating_sub(MAX_PAGE)..];
        let span = sample.last()?.key.sent_at - sample.first()?.key.sent_at;
        let size = |message: &Message| RECORD_OVERHEAD + message.payload.len();
        let usual = sample.iter().map(size).sum::<usize>() / sample.len();
        let limit = (MAX_ANSWER / usual).min(MAX_PAGE);
        let stride = span.mul_f64(STRIDE * limit as f64 / sample.len() as f64);
        Some(Self { stride, limit, budget: (limit * usual * 5 / 4).min(MAX_ANSWER) })
    }
}

impl Core {
    /// Extends a page, which may be empty, along its lap.
    pub(crate) fn widen(
        &mut self,
        reader: Reader,
        topic: Topic,
        page: Page,
        cut: Cut,
        current: bool,
    ) {
        let (had, Cut { stride, limit, budget }) = (page.newer.clone(), cut);
        let (at, marks) = had.front();
        let starts = (1..).map(|n| Key::first_at(at.sent_at + stride.saturating_mul(n)));
        let starts = starts.take_while(|key| at < *key && key.sent_at < self.now.wall);
        let most = if self.is_strained() { 1 } else { MAX_STRETCHES.min(MAX_BYTES / budget) };
        let starts: Vec<_> = std::iter::once(at).chain(starts).take(most).collect();
        let stretches = starts.iter().map(|&from| (from, Err(Refusal::Unreachable))).collect();
        let unanswered = starts.len();
        let wide = self.wides.push(Wide { reader, page, stretches, unanswered, current });
        for (place, through) in starts.into_iter().enumerate() {
            let from = (had.clone(), Place { through, marks: marks.clone() });
            let stretch = Reader::Stretch { wide, place, stream: reader.stream() };
            self.read_stretch(stretch, topic.clone(), from, limit, budget);
        }
    }

    pub(crate) fn on_stretch(&mut self, number: u64, place: usize, page: Result<Page, Refusal>) {
        let wide = self.wides.get_mut(number).expect("it waits for every stretch");
        (wide.stretches[place].1, wide.unanswered) = (page, wide.unanswered - 1);
        if wide.unanswered > 0 {
            return;
        }
        let Wide { reader, mut page, stretches, current, .. } =
            self.wides.remove(number).expect("as above");
        for (from, stretch) in stretches {
            let reached = page.newer.front().0;
            let stretch = match stretch {
                Err(reason) if page.messages.is_empty() => return self.answer(reader, Err(reason)),
                Ok(stretch) if page.more && from <= reached => stretch,
                _ => break,
            };
            let found = stretch.messages.into_iter().zip(stretch.cursors);
            for (message, cursor) in found.filter(|(message, _)| message.key > reached) {
                page.messages.push(message);
                page.cursors.push(cursor);
            }
            page.more = stretch.more;
            if stretch.newer.front().0 > reached {
                page.newer = stretch.newer;
            }
        }
        page.more |= !current;
        self.answer(reader, Ok(page));
    }
}
