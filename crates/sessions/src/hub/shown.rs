//! The latest time that this node has shown on each topic, while that is ahead of its own clock.
//!
//! History is in the order of stamps, so a reply must be stamped after its question, and a sender's
//! next message after the one that it has a receipt for. See journal/a-reply-before-its-question.md.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use base::{Stamp, TopicId, codec};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::clock::{MAX_AHEAD, MAX_FOLLOWED, RETRY_WINDOW};

/// A time that is less far ahead passes about as soon as it could be saved.
const WORTH_SAVING: Duration = Duration::from_millis(10);
/// A message is shown after this time though its own has not been saved, as if the disk hangs.
const LONGEST_HOLD: Duration = Duration::from_millis(500);

pub struct Shown {
    /// Locked while it is written.
    file: Mutex<PathBuf>,
    topics: Mutex<HashMap<TopicId, Times>>,
    /// Of all of them. While clocks agree it lies in the past, and nothing takes the lock.
    latest: AtomicU64,
    /// Counts the times that were to be saved. Changed under the lock of `topics`.
    changes: AtomicU64,
    /// So many of them are on disk, and with so many that has been tried.
    saved: watch::Sender<u64>,
    tried: watch::Sender<u64>,
    unsaved: Notify,
}

pub type Hold = std::pin::Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

#[derive(Default)]
struct Times {
    latest: Stamp,
    /// Of the latest message for which a save was asked before it was shown.
    shown: Stamp,
    /// Of the latest message that was acknowledged before the clock had passed its time.
    receipt: Stamp,
    /// The latest that an earlier run has saved.
    loaded: Stamp,
}

impl Shown {
    /// Takes up the times that were [saved](Self::save) in `file`.
    pub fn open(now: Stamp, file: PathBuf) -> std::io::Result<Self> {
        let bytes = durable::read_if_there(&file)?.unwrap_or_default();
        let saved: Vec<(TopicId, Stamp)> = codec::decode(&bytes).unwrap_or_default();
        let (topics, latest, changes, on_disk, tried, unsaved) = Default::default();
        let shown =
            Self { file: file.into(), topics, latest, changes, saved: on_disk, tried, unsaved };
        for (topic, time) in saved.into_iter().filter(|it| it.1 - now <= MAX_AHEAD) {
            shown.raise(now, topic, time, |times| (times.receipt, times.loaded) = (time, time));
        }
        Ok(shown)
    }

    /// The node may be back from a stop or a crash before its clock has passed what it has stamped.
    pub fn save(&self, now: Stamp) {
        let file = self.file.lock();
        let topics = self.topics.lock();
        let changes = self.changes.load(Relaxed);
        let ahead: Vec<_> =
            topics.iter().map(|it| (*it.0, it.1.latest)).filter(|it| it.1 >= now).collect();
        drop(topics);
        if ahead.is_empty() {
            _ = std::fs::remove_file(&*file);
        } else if let Err(error) = durable::write_private(&file, &codec::encode(&ahead)) {
            self.tried.send_replace(changes);
            return tracing::warn!(%error, "cannot save the times of topics that are ahead of the clock");
        }
        self.saved.send_replace(changes);
        self.tried.send_replace(changes);
    }

    /// Ends when a receipt waits for a [save](Self::save).
    pub async fn needs_saving(&self) {
        self.unsaved.notified().await;
    }

    /// Notes the time of a message that is to be [shown](Self::hold).
    pub fn note(&self, now: Stamp, topic: TopicId, sent_at: Stamp) {
        if sent_at >= now && sent_at - now <= MAX_FOLLOWED {
            self.raise(now, topic, sent_at, |times| {
                if sent_at - now > WORTH_SAVING && sent_at > times.shown {
                    times.shown = sent_at;
                    self.changes.fetch_add(1, Relaxed);
                    self.unsaved.notify_one();
                }
            });
        }
    }

    /// What messages with these noted `times` must wait for, so that no crash puts a reply before them.
    pub fn hold(&self, now: Stamp, mut times: impl Iterator<Item = Stamp>) -> Option<Hold> {
        let is_ahead = |time: Stamp| time - now > WORTH_SAVING;
        if !is_ahead(Stamp(self.latest.load(Relaxed))) || !times.any(is_ahead) {
            return None;
        }
        let (mut tried, number) = (self.tried.subscribe(), self.changes.load(Relaxed));
        Some(Box::pin(async move {
            _ = tokio::time::timeout(LONGEST_HOLD, tried.wait_for(|count| *count >= number)).await;
        }))
    }

    /// Notes the time of a message that is to be acknowledged. If it is ahead, the receipt must wait
    /// for the result, which ends once no crash can make the node stamp before that time.
    pub fn note_receipt(
        &self,
        now: Stamp,
        topic: TopicId,
        sent_at: Stamp,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let lead = sent_at - now;
        if lead.is_zero() || lead > MAX_AHEAD {
            return None;
        }
        let number = self.raise(now, topic, sent_at, |times| {
            times.receipt = sent_at.max(times.receipt);
            self.changes.fetch_add(1, Relaxed) + 1
        });
        if lead > WORTH_SAVING {
            self.unsaved.notify_one();
        }
        let (mut saved, passed) = (self.saved.subscribe(), tokio::time::Instant::now() + lead);
        Some(async move {
            _ = tokio::time::timeout_at(passed, saved.wait_for(|count| *count >= number)).await;
        })
    }

    /// Whether a message that was acknowledged ahead of the clock stands at `sent_at` or after it.
    pub fn has_receipt_from(&self, now: Stamp, topic: TopicId, sent_at: Stamp) -> bool {
        let is_later = |it: &Times| it.receipt >= sent_at && it.receipt - now <= MAX_AHEAD;
        self.latest.load(Relaxed) >= sent_at.0
            && self.topics.lock().get(&topic).is_some_and(is_later)
    }

    /// Whether an earlier run may have taken this stamp while it lay ahead of the clock.
    pub fn is_from_earlier_run(&self, topic: TopicId, sent_at: Stamp) -> bool {
        self.latest.load(Relaxed) >= sent_at.0
            && self.topics.lock().get(&topic).is_some_and(|it| it.loaded >= sent_at)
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

    fn raise<T>(
        &self,
        now: Stamp,
        topic: TopicId,
        time: Stamp,
        then: impl FnOnce(&mut Times) -> T,
    ) -> T {
        let mut topics = self.topics.lock();
        if topics.len() == topics.capacity() {
            // A stamp that was made before a receipt's time had passed may still be on its way.
            let matters = |it: &Times| it.latest >= now || now - it.receipt <= RETRY_WINDOW;
            topics.retain(|_, it| matters(it) && !is_from_before_a_step(now, it.latest));
            let left = topics.len();
            topics.reserve(left);
        }
        let times = topics.entry(topic).or_default();
        if is_from_before_a_step(now, times.latest) {
            *times = Times::default();
        }
        times.latest = time.max(times.latest);
        self.latest.fetch_max(time.0, Relaxed);
        then(times)
    }

    fn with_later(&self, now: Stamp, topic: TopicId, with: fn(&mut Stamp) -> Stamp) -> Stamp {
        if self.latest.load(Relaxed) < now.0 {
            return now;
        }
        let is_later = |it: &&mut Stamp| **it >= now && !is_from_before_a_step(now, **it);
        self.topics
            .lock()
            .get_mut(&topic)
            .map(|it| &mut it.latest)
            .filter(is_later)
            .map_or(now, with)
    }
}

/// A time that is far ahead was noted before the clock was set back.
fn is_from_before_a_step(now: Stamp, time: Stamp) -> bool {
    time - now > 2 * MAX_FOLLOWED
}
