//! How fast each source answers, and how much it may be asked for at once.
//!
//! All merges share this, since they share the source's line. Its *window* is about what it has sent in
//! the last half second, so it doubles with each round trip until the line or a `repair_rate` is full.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Instant, Map, NodeId};

use super::weigh;
use crate::note::{MAX_FETCH_BYTES, Reply};

const LEAST_WINDOW: f64 = (64 << 10) as f64;
/// What has come counts towards a window for about this long, or for two of the source's quickest replies.
const RECENT: Duration = Duration::from_millis(500);
/// A reply of so many bytes tells of the line's rate, and not only of its length.
const LARGE: usize = 16 << 10;
/// Well below what a source lets wait.
const MAX_ASKED: usize = 128;
/// About what a list takes for each message.
pub(crate) const LISTED_BYTES: usize = 60;
/// What a source has shown counts for this many times as long as it took, and then it gets another try.
const MEMORY: u32 = 30;
const LEAST_MEMORY: Duration = Duration::from_secs(10);
/// By then every merge has given up on a question.
const ABANDONED: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Lines {
    lines: Map<NodeId, Line>,
    /// Of a record, in the last reply that had any.
    mean_bytes: Option<usize>,
}

#[derive(Debug, Default)]
struct Line {
    /// By their ids: when each was asked, and the bytes that it may bring.
    asked: BTreeMap<u64, (Instant, usize)>,
    pace: Option<Pace>,
}

#[derive(Clone, Copy, Debug)]
struct Pace {
    replied: Instant,
    /// The time that its replies take, and the least that a large one has.
    usual: Duration,
    least: Option<Duration>,
    recent_bytes: f64,
}

impl Pace {
    fn recent_bytes(&self, now: Instant) -> f64 {
        self.recent_bytes
            * (-(now - self.replied)
                .div_duration_f64(RECENT.max(2 * self.least.unwrap_or_default())))
            .exp()
    }

    fn holds(&self, now: Instant) -> bool {
        now - self.replied < LEAST_MEMORY.max(MEMORY * self.usual)
    }
}

/// One source's line at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// It has answered lately.
    pub is_known: bool,
    /// How long its replies take, as far as we know.
    pub delay: Duration,
    /// The same with no queue at the source. Zero if unknown.
    pub least: Duration,
    asked: usize,
    bytes: usize,
    window: f64,
}

impl Load {
    pub fn has_room(&self, bytes: usize) -> bool {
        self.asked == 0 || self.asked < MAX_ASKED && (self.bytes + bytes) as f64 <= self.window
    }

    /// The part of its window that is in use.
    pub fn share(&self) -> f64 {
        self.bytes as f64 / self.window.max(LEAST_WINDOW)
    }
}

impl Lines {
    pub fn load(&self, now: Instant, source: &NodeId) -> Load {
        let Some(Line { asked, pace }) = self.lines.get(source) else { return Load::default() };
        let open = asked.values().filter(|it| now - it.0 < ABANDONED);
        let waited = open.clone().next().map_or(Duration::ZERO, |it| now - it.0);
        let pace = pace.filter(|it| it.holds(now));
        Load {
            is_known: pace.is_some(),
            delay: pace.map_or(waited, |it| it.usual.max(waited)),
            least: pace.and_then(|it| it.least).unwrap_or_default(),
            asked: open.clone().count(),
            bytes: open.map(|it| it.1).sum(),
            window: LEAST_WINDOW + pace.map_or(0.0, |it| it.recent_bytes(now)),
        }
    }

    /// What a fetch of so many records may bring.
    pub fn fetch_bytes(&self, records: usize) -> usize {
        (records * self.mean_bytes.unwrap_or(1024)).min(MAX_FETCH_BYTES)
    }

    pub fn on_asked(&mut self, now: Instant, source: NodeId, id: u64, bytes: usize) {
        let asked = &mut self.lines.entry(source).or_default().asked;
        asked.retain(|_, it| now - it.0 < ABANDONED);
        asked.insert(id, (now, bytes));
    }

    /// Call for every reply, even if no merge waits for it any more.
    pub fn on_reply(&mut self, now: Instant, source: &NodeId, id: u64, reply: &Reply) {
        let Some(line) = self.lines.get_mut(source) else { return };
        let Some((asked, _)) = line.asked.remove(&id) else { return };
        let mut took = now - asked;
        let bytes = match reply {
            Reply::Entries { entries, .. } => entries.len() * LISTED_BYTES,
            Reply::Records { records, more, .. } if !records.is_empty() => {
                let bytes = weigh(records);
                self.mean_bytes = Some(bytes / records.len());
                // A source gains nothing by answering at once with a little.
                took *= if *more { (MAX_FETCH_BYTES / bytes).max(1) as u32 } else { 1 };
                bytes
            }
            _ => 0,
        };
        let last = line.pace.filter(|it| it.holds(now));
        line.pace = Some(Pace {
            replied: now,
            usual: last.map_or(took, |it| (it.usual + took) / 2).min(ABANDONED),
            least: last
                .and_then(|it| it.least)
                .into_iter()
                .chain((bytes >= LARGE).then_some(took))
                .min(),
            recent_bytes: last.map_or(0.0, |it| it.recent_bytes(now)) + bytes as f64,
        });
    }

    pub fn link_down(&mut self, source: &NodeId) {
        self.lines.swap_remove(source);
    }
}
