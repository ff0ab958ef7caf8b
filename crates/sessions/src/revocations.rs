//! Keeps the hashes of revoked tokens in the network too, where no restore of this machine reaches.
//!
//! They are messages of a topic whose name comes from the node's secret key. Each round reads on
//! from the last, takes what the disk lacks, and publishes what is new or will soon expire.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Draft, Identity, Key, MAX_PAYLOAD, Stamp, Topic};
use client::{Code, Refusal};
use mesh::{Command, Cursor, Reply, Start};
use tokio::sync::watch;

use super::{Service, clock, refused};

/// The pause after a round that failed is a tenth of the time since one succeeded, within these.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
const MOST_PAUSE: Duration = Duration::from_secs(30);
const FIRST_REST: Duration = Duration::from_secs(1);
/// Operators may shorten the retention, and a machine may sleep, so the topic is read this often.
const LONGEST_REST: Duration = Duration::from_secs(6 * 3600);
/// How long the admin's call waits for the network to have its revocation.
const PATIENCE: Duration = Duration::from_secs(2);
/// In the data folder: the digest of the last list of which the network acknowledged every hash.
const RECEIPT_FILE: &str = "revocations-published";

pub struct Revocations {
    topic: Topic,
    receipt: PathBuf,
    /// [`Users::revocations`](super::Users::revocations) as of the last round that succeeded.
    published: watch::Sender<usize>,
}

/// What this run knows of the topic. A round that fails keeps what it has read.
struct Progress {
    after: Cursor,
    retention: Duration,
    /// When each was last published.
    found: HashMap<Hash, Stamp>,
    /// The network has acknowledged so many from the start of the list. To have read one is not enough,
    /// since a publish that failed may have left a single copy.
    acknowledged: usize,
    /// When it last looked through all for those that need renewing.
    swept_at: Option<Instant>,
}

/// The name of the topic that holds a node's revocations.
pub fn revocations_topic(identity: &Identity) -> String {
    hex::encode(blake3::derive_key("ledgerpost revoked tokens", &identity.seed()[..]))
}

impl Revocations {
    pub fn new(topic: Topic, data: &Path) -> Self {
        Self { topic, receipt: data.join(RECEIPT_FILE), published: watch::Sender::new(0) }
    }
}

impl Progress {
    fn until_sweep(&self) -> Duration {
        let period = LONGEST_REST.min(self.retention / 8);
        self.swept_at.map_or(Duration::ZERO, |at| period.saturating_sub(at.elapsed()))
    }
}

impl Service {
    /// Whether a restore could revive a token, since the network may lack its revocation.
    pub(super) fn owes_revocations(&self) -> bool {
        *self.revocations.published.borrow() < *self.users.revocations().borrow()
    }

    /// Waits a little for that to end.
    pub async fn await_revocations(&self) {
        let mut published = self.revocations.published.subscribe();
        let count = *self.users.revocations().borrow();
        _ = tokio::time::timeout(PATIENCE, published.wait_for(|it| *it >= count)).await;
    }

    pub(super) async fn keep_revocations(self: Arc<Self>) {
        let (mut revocations, started) = (self.users.revocations(), Instant::now());
        let mut progress = self.first_progress();
        loop {
            let began = Instant::now();
            let rest = loop {
                revocations.mark_unchanged();
                match self.exchange_revocations(&mut progress).await {
                    Ok(rest) => break rest,
                    Err(error) => tracing::debug!(?error, "cannot exchange revocations"),
                }
                tokio::time::sleep((began.elapsed() / 10).clamp(LEAST_PAUSE, MOST_PAUSE)).await;
            };
            // Stores that restart with a shorter retention take a while to agree on it.
            let rest = rest.min(started.elapsed().max(FIRST_REST));
            let rest = if *revocations.borrow() == 0 { Duration::MAX } else { rest };
            _ = tokio::time::timeout(rest, revocations.changed()).await;
        }
    }

    fn first_progress(&self) -> Progress {
        let (listed, digest) = self.users.revoked_after(0);
        let has_receipt = fs::read(&self.revocations.receipt).is_ok_and(|it| it == digest);
        Progress {
            after: Cursor::at(self.revocations.topic.id(), Key::MIN),
            retention: mesh::RETENTION,
            found: HashMap::new(),
            acknowledged: if has_receipt { listed.len() } else { 0 },
            swept_at: None,
        }
    }

    /// One round. Returns how long the next may wait.
    async fn exchange_revocations(
        self: &Arc<Self>,
        progress: &mut Progress,
    ) -> Result<Duration, Refusal> {
        let (began, sweeps) = (Instant::now(), progress.until_sweep().is_zero());
        // Any that is listed after this begins another round.
        let (service, skipped) = (self.clone(), if sweeps { 0 } else { progress.acknowledged });
        let list = tokio::task::spawn_blocking(move || service.users.revoked_after(skipped));
        let (listed, digest) = list.await.map_err(|_| super::too_late())?;
        let read = self.read_revocations(progress).await;
        // Publishing has an allowance of its own.
        if read.as_ref().err().is_none_or(|it| it.code == Code::OverQuota) {
            if self.publish_due(progress, skipped, &listed).await? {
                // Without it, the next start only publishes all again.
                let receipt = self.revocations.receipt.clone();
                _ = tokio::task::spawn_blocking(move || fs::write(receipt, digest)).await;
            }
            progress.swept_at = if sweeps { Some(began) } else { progress.swept_at };
            self.revocations.published.send_replace(progress.acknowledged);
        }
        read.map(|()| progress.until_sweep().max(LEAST_PAUSE))
    }

    /// Reads to the topic's end, which ends any doubt.
    async fn read_revocations(self: &Arc<Self>, progress: &mut Progress) -> Result<(), Refusal> {
        loop {
            let read = Command::History {
                topic: self.revocations.topic.clone(),
                start: Start::After(progress.after.clone()),
                limit: mesh::MAX_PAGE,
                max_bytes: mesh::MAX_PAGE_BYTES,
                partial: false,
            };
            let page = match self.call(read).await? {
                Reply::Page(page) => page.map_err(refused)?,
                other => unreachable!("the core answered History with {other:?}"),
            };
            let mut hashes = Vec::new();
            for message in &page.messages {
                for hash in message.payload.as_chunks().0 {
                    progress.found.insert(*hash, message.key.sent_at);
                    hashes.push(hex::encode(hash));
                }
            }
            let (service, is_last) = (self.clone(), !page.more);
            let adopt = move || service.users.adopt_revocations(hashes, is_last);
            tokio::task::spawn_blocking(adopt).await.map_err(|_| super::too_late())?;
            progress.retention = page.retention().unwrap_or(progress.retention);
            progress.after = page.newer;
            if is_last {
                return Ok(());
            }
        }
    }

    /// `listed` are the hashes after the first `skipped`. Returns whether any was due.
    async fn publish_due(
        &self,
        progress: &mut Progress,
        skipped: usize,
        listed: &[String],
    ) -> Result<bool, Refusal> {
        // With as long again until the next sweep, each is renewed within a quarter of the retention.
        let (now, period) = (clock::wall_clock(), progress.retention / 8);
        let fresh = now - period..=now + period;
        let is_due = |(place, hash): &(usize, Hash)| {
            *place >= progress.acknowledged
                || !progress.found.get(hash).is_some_and(|it| fresh.contains(it))
        };
        let parse = |(place, hex)| Some((place, blake3::Hash::from_hex(hex).ok()?.into()));
        let due: Vec<_> = (skipped..).zip(listed).filter_map(parse).filter(is_due).collect();
        for batch in due.chunks(MAX_PAYLOAD / size_of::<Hash>()) {
            self.publish_revocations(&Vec::from_iter(batch.iter().flat_map(|it| it.1))).await?;
            for (place, hash) in batch {
                progress.found.insert(*hash, now);
                progress.acknowledged = progress.acknowledged.max(place + 1);
            }
        }
        progress.acknowledged = skipped + listed.len();
        Ok(!due.is_empty())
    }

    async fn publish_revocations(&self, payload: &[u8]) -> Result<(), Refusal> {
        let sent_at = clock::wall_clock();
        let draft = Draft { origin: self.id, sent_at, salt: 0, sender: "", payload };
        let record = self.topics.seal_alone(self.revocations.topic.clone(), draft)?;
        match self.call(Command::Publish(record)).await? {
            Reply::Published(result) => result.map(drop).map_err(refused),
            other => unreachable!("the core answered Publish with {other:?}"),
        }
    }
}

type Hash = [u8; blake3::OUT_LEN];
