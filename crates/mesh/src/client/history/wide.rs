//! Reading far ahead in one round trip, so that a reader can catch up with a busy topic.
//!
//! A full page shows how dense the topic is. The stretches after it are then asked for all at once,
//! from the same keepers and as of the same marks, and joined for as long as they overlap.

use std::time::Duration;

use base::{Instant, Key, MAX_RECORD, Refusal, Topic};

use super::{History, Outlook, Reader};
use crate::api::{MAX_PAGE, MAX_WIDE_PAGE, Page};
use crate::wire::cursor::Frontier;
use crate::wire::frame::{MAX_ANSWER, Read};

const MAX_STRETCHES: usize = MAX_WIDE_PAGE / MAX_PAGE - 1;
/// The share of a stretch that is expected to be new. The rest allows for uneven traffic.
const STRIDE: f64 = 0.8;

pub struct Wide {
    reader: Reader,
    page: Page,
    /// Where each stretch starts, and what it found.
    stretches: Vec<(Key, Answer)>,
    unanswered: usize,
    /// Nothing that the reader waits for lies beyond the lap's end.
    current: bool,
}

/// A page, and how to read on from it in stretches.
pub type Answer = Result<(Page, Option<Cut>), Refusal>;

/// How a topic is to be cut into stretches.
#[derive(Clone, Copy)]
pub struct Cut {
    pub(super) stride: Duration,
    /// Enough keepers have answered the page that it extends.
    pub is_sure: bool,
    pub limit: usize,
    pub budget: usize,
    /// How many stretches are read at once.
    pub(super) abreast: usize,
    /// The reader has had most of it, so each stretch first lists this many keys.
    pub listing: Option<usize>,
    /// When the page that it extends must be answered.
    pub deadline: Instant,
}

impl Cut {
    /// For a topic with a message every `spacing`, whose records take about `usual` bytes.
    pub fn new(spacing: Duration, usual: usize, mostly_had: bool) -> Self {
        // Records that do not open can make it seem that no message would fit.
        let usual = usual.clamp(1, MAX_RECORD);
        let limit = (MAX_ANSWER / usual).min(MAX_PAGE);
        let listing = mostly_had.then_some(Read::most_keys(MAX_ANSWER));
        let budget = if mostly_had { MAX_ANSWER } else { limit * usual * 5 / 4 };
        let budget = budget.clamp(MAX_RECORD, MAX_ANSWER);
        let stride = spacing.mul_f64(STRIDE * (listing.unwrap_or(limit) - 1) as f64);
        Self { stride, is_sure: true, limit, budget, abreast: 1, listing, deadline: Instant::MAX }
    }
}

impl History {
    /// Extends a page, which may be empty, along its lap.
    pub fn widen(
        &mut self,
        outlook: &Outlook,
        reader: Reader,
        topic: Topic,
        page: Page,
        cut: Cut,
        current: bool,
    ) {
        let (had, Cut { stride, budget, .. }) = (page.newer.clone(), cut);
        let (at, marks) = had.front();
        // An unsure page has held its marks back, as if its lap had broken. Each stretch does so again.
        let goes_on = !cut.is_sure && had.lap.is_none();
        let marks = if goes_on { marks.iter().collect() } else { marks.clone() };
        let starts = (1..).map(|n| Key::first_at(at.sent_at + stride.saturating_mul(n)));
        let starts = starts.take_while(|key| at < *key && key.sent_at < outlook.now.wall);
        let most = if outlook.strained {
            1
        } else {
            (self.portion.bytes() / budget).clamp(1, MAX_STRETCHES)
        };
        let starts: Vec<_> = std::iter::once(at).chain(starts).take(most).collect();
        let stretches = starts.iter().map(|&from| (from, Err(Refusal::Unreachable))).collect();
        let unanswered = starts.len();
        let cut = Cut { abreast: unanswered, ..cut };
        let wide = self.wides.push(Wide { reader, page, stretches, unanswered, current });
        for (place, through) in starts.into_iter().enumerate() {
            let from = (had.clone(), Frontier { through, marks: marks.clone() });
            let stretch =
                Reader::Stretch { wide, place, stream: reader.stream(), is_sure: cut.is_sure };
            self.read_stretch(outlook, stretch, topic.clone(), from, cut);
        }
    }

    pub(super) fn on_stretch(&mut self, number: u64, place: usize, page: Answer) {
        let wide = self.wides.get_mut(number).expect("it waits for every stretch");
        (wide.stretches[place].1, wide.unanswered) = (page, wide.unanswered - 1);
        if wide.unanswered > 0 {
            return;
        }
        let Wide { reader, mut page, stretches, current, .. } =
            self.wides.remove(number).expect("as above");
        // The denser stretches decide, since one that falls short wastes all those after it.
        let mut cuts: Vec<_> = stretches.iter().filter_map(|it| it.1.as_ref().ok()?.1).collect();
        cuts.sort_unstable_by_key(|cut| cut.stride);
        let (usual, mut last) = (cuts.get(cuts.len() / 4).copied(), None);
        for (place, (from, stretch)) in stretches.into_iter().enumerate() {
            let reached = page.newer.front().0;
            let (stretch, cut) = match stretch {
                Err(reason) if place == 0 && page.messages.is_empty() => {
                    return self.answer(reader, Err(reason));
                }
                Ok(stretch) if page.more && from <= reached => stretch,
                _ => break,
            };
            let found = stretch.messages.into_iter().zip(stretch.cursors);
            for (message, cursor) in found.filter(|(message, _)| message.key > reached) {
                page.messages.push(message);
                page.cursors.push(cursor);
            }
            page.more = stretch.more;
            page.expired |= stretch.expired;
            page.complete &= stretch.complete;
            if stretch.newer.front().0 > reached {
                (page.newer, last) = (stretch.newer, cut);
            }
        }
        page.more |= !current;
        let cut = usual.into_iter().chain(last).min_by_key(|cut| cut.stride);
        self.answer(reader, Ok((page, cut)));
    }
}
