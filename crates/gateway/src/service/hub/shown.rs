//! The latest time that this node has shown on each topic, while that is ahead of its own clock.
//!
//! History is in the order of stamps, so a reply must be stamped after its question.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use base::{Stamp, TopicId, codec};
use foldhash::HashMap;
use parking_lot::Mutex;

/// A time is followed only up to this far ahead of this node's own clock, so no chain of replies adds to it.
const MAX_FOLLOWED: Duration = Duration::from_secs(10);

pub struct Shown {
    file: PathBuf,
    topics: Mutex<HashMap<TopicId, Stamp>>,
    /// Of all of them. While clocks agree it lies in the past, and nothing takes the lock.
    latest: AtomicU64,
}

impl Shown {
    /// Takes up the times that were [saved](Self::save) in `file`, and have yet to pass.
    pub fn open(now: Stamp, file: PathBuf) -> Self {
        let bytes = std::fs::read(&file).unwrap_or_default();
        let saved: Vec<(TopicId, Stamp)> = codec::decode(&bytes).unwrap_or_default();
        let shown = Self { file, topics: Mutex::default(), latest: AtomicU64::new(0) };
        saved.into_iter().for_each(|(topic, latest)| shown.note(now, topic, latest));
        shown
    }

    /// For a node that stops: it may be back before its clock has passed what it has stamped.
    pub fn save(&self, now: Stamp) {
        let ahead: Vec<_> =
            self.topics.lock().iter().map(|it| (*it.0, *it.1)).filter(|it| it.1 >= now).collect();
        if ahead.is_empty() {
            _ = std::fs::remove_file(&self.file);
        } else if let Err(error) = durable::write_private(&self.file, &codec::encode(&ahead)) {
            tracing::warn!(%error, "cannot save the times of topics that are ahead of the clock");
        }
    }

    pub fn note(&self, now: Stamp, topic: TopicId, sent_at: Stamp) {
        if sent_at < now || sent_at - now > MAX_FOLLOWED {
            return;
        }
        let mut topics = self.topics.lock();
        if topics.len() == topics.capacity() {
            topics.retain(|_, latest| *latest >= now && *latest - now <= 2 * MAX_FOLLOWED);
            let left = topics.len();
            topics.reserve(left);
        }
        let latest = topics.entry(topic).or_default();
        *latest = sent_at.max(*latest);
        self.latest.fetch_max(sent_at.0, Relaxed);
    }

    /// The topic's time: `now`, or that of a later message.
    pub fn time(&self, now: Stamp, topic: TopicId) -> Stamp {
        self.with_later(now, topic, |latest| *latest)
    }

    /// The time for a new message: `own`, or just after all that the topic has had.
    pub fn stamp(&self, own: Stamp, topic: TopicId) -> Stamp {
        self.with_later(own, topic, |latest| {
            latest.0 += 1;
            *latest
        })
    }

    fn with_later(&self, now: Stamp, topic: TopicId, with: fn(&mut Stamp) -> Stamp) -> Stamp {
        if self.latest.load(Relaxed) < now.0 {
            return now;
        }
        // One that is far ahead was noted before the clock was set back.
        let is_later = |it: &&mut Stamp| **it >= now && **it - now <= 2 * MAX_FOLLOWED;
        self.topics.lock().get_mut(&topic).filter(is_later).map_or(now, with)
    }
}
