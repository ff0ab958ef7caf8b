//! Finds the messages whose keys were lost with the data folder, or a restore has taken back.
//!
//! A key gives its message the salt, so only the time is lost. For as long as such a key may be retried, a
//! topic takes no unknown key until its history has been read back over that time, or for [`MAX_BYTES`].

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use base::{Key, Message, Now, Stamp, Topic, TopicId};
use client::{Code, Refusal};
use foldhash::HashMap;
use mesh::{Command, MAX_PAGE, Reply, Start};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use super::clock::{self, MAX_AHEAD, RETRY_WINDOW};
use super::key_table::{Digest, digest};
use super::{Service, refused};

/// Of a user's messages with one payload, only the last so many are found. Each costs a signature.
const MAX_ALIKE: usize = 64;
/// The topics that are read at once, and in all. Further ones are not searched, so no user can stop others' keys.
const MAX_SEARCHES: (usize, usize) = (64, 1 << 16);
/// The most bytes that are read of one topic, and of all. They count in the operator's allowance, and in no quota.
const MAX_BYTES: (usize, usize) = (1 << 20, 4 << 20);
/// A topic's first page, which it has read whatever the others have cost.
const LEAST_BYTES: usize = 16 << 10;
/// About what a message weighs beside its payload.
const ENVELOPE: usize = 200;
/// It lies among the keys until a run has outlasted the lost ones.
const MARK: &str = "lost";

/// This node's messages by their senders and payloads, newest first.
type Sent = HashMap<(String, Digest), Vec<Key>>;
type Search = watch::Receiver<Option<Result<Arc<Sent>, Refusal>>>;

pub struct LostKeys {
    /// When this run began, if it lacks keys.
    began: Option<Now>,
    searches: Mutex<HashMap<TopicId, Search>>,
    turns: Semaphore,
    /// What all searches have read past their first pages, the failed ones too.
    bytes: AtomicUsize,
}

impl LostKeys {
    pub fn new(began: Option<Now>) -> Self {
        let turns = Semaphore::new(MAX_SEARCHES.0);
        Self { began, searches: Mutex::default(), turns, bytes: AtomicUsize::new(0) }
    }

    /// For the log in `folder`, of which this start may have found that it `is_lost`.
    pub fn open(now: Now, folder: &Path, is_lost: bool) -> Self {
        let mark = folder.join(MARK);
        if is_lost && let Err(error) = durable::write_private(&mark, &[]) {
            tracing::warn!(%error, "after a restart, lost idempotency keys will not be searched for");
        }
        Self::new((is_lost || mark.exists()).then_some(now))
    }

    /// Call once this run has lasted for the time of retries.
    pub fn outlast(folder: &Path) {
        _ = fs::remove_file(folder.join(MARK));
    }
}

impl Service {
    /// That of `topic`, while it needs one. One that has failed begins again.
    fn search(self: &Arc<Self>, topic: &Topic) -> Option<Search> {
        let began = self.keys.lost.began?;
        let mut searches = self.keys.lost.searches.lock();
        if is_over(began) {
            *searches = HashMap::default();
            return None;
        }
        if searches.len() >= MAX_SEARCHES.1 && !searches.contains_key(&topic.id()) {
            return None;
        }
        let is_sound = |it: &&Search| !matches!(*it.borrow(), Some(Err(_)));
        searches.get(&topic.id()).filter(is_sound).cloned().or_else(|| {
            let ((outcome, search), service) = (watch::channel(None), self.clone());
            searches.insert(topic.id(), search.clone());
            let topic = topic.clone();
            tokio::spawn(async move { outcome.send(Some(service.read_sent(topic, began).await)) });
            Some(search)
        })
    }

    pub(super) async fn await_search(self: &Arc<Self>, topic: &Topic) {
        if let Some(mut search) = self.search(topic) {
            _ = search.wait_for(Option::is_some).await;
        }
    }

    /// The messages of `sender` with this `payload` whose keys may have been lost.
    pub(super) fn sent_before_loss(
        self: &Arc<Self>,
        topic: &Topic,
        sender: &str,
        payload: &[u8],
    ) -> Result<Vec<Key>, Refusal> {
        let last =
            self.keys.lost.searches.lock().get(&topic.id()).and_then(|it| it.borrow().clone());
        let Some(search) = self.search(topic) else { return Ok(Vec::new()) };
        // One that has just failed gives its cause.
        let sent = search.borrow().clone().or(last).ok_or_else(searching)??;
        let alike = sent.get(&(sender.into(), digest(payload))).into_iter().flatten();
        // The key of an older message has lapsed, and now names a new one.
        let oldest = clock::wall_clock() - RETRY_WINDOW;
        Ok(alike.filter(|it| it.sent_at >= oldest).copied().collect())
    }

    async fn read_sent(&self, topic: Topic, began: Now) -> Result<Arc<Sent>, Refusal> {
        let (mut sent, oldest): (Sent, Stamp) = (Sent::default(), began.wall - RETRY_WINDOW);
        let _turn = self.keys.lost.turns.acquire().await;
        let (mut next, mut bytes, all) = (Some(Start::Latest), 0, &self.keys.lost.bytes);
        while let Some(start) = next.filter(|_| !is_over(began) && bytes < MAX_BYTES.0) {
            // Most topics end within the first page, so pages begin small and double.
            let (topic, limit, max_bytes) = (topic.clone(), MAX_PAGE, bytes.max(LEAST_BYTES));
            let read = Command::History { topic, start, limit, max_bytes, partial: true };
            let Reply::Page(page) = self.call(read).await? else { return Err(searching()) };
            let page = page.map_err(refused)?;
            let read: usize = page.messages.iter().map(|it| ENVELOPE + it.payload.len()).sum();
            let counted = if bytes == 0 { 0 } else { read };
            let is_spent = all.fetch_add(counted, Relaxed) + counted >= MAX_BYTES.1;
            bytes += read;
            // Any majority has a copy of what was acknowledged, and a publish needs no more keepers than that.
            if !page.has_majority() {
                return Err(searching());
            }
            let is_earlier = |it: &&Message| it.key.sent_at <= began.wall + MAX_AHEAD;
            for own in
                page.messages.iter().rev().filter(is_earlier).filter(|it| it.origin == self.id)
            {
                let alike = sent.entry((own.sender.clone(), digest(&own.payload))).or_default();
                alike.extend((alike.len() < MAX_ALIKE).then_some(own.key));
            }
            let has_reached = page.messages.first().is_some_and(|it| it.key.sent_at < oldest);
            next = page.older.filter(|_| !has_reached && !is_spent).map(Start::Before);
        }
        Ok(sent.into())
    }
}

fn is_over(began: Now) -> bool {
    clock::now().instant - began.instant > RETRY_WINDOW
}

fn searching() -> Refusal {
    let message = "this node has lost its idempotency keys, and is searching the topic for this one; retry shortly";
    Refusal::new(Code::Unavailable, message)
}
