//! Keeps the hashes of revoked tokens in the network too, where no restore of this machine reaches.
//!
//! They are messages of a topic whose name comes from the node's secret key. Each round reads all of
//! it, takes what the disk lacks, and publishes what the topic lacks or will soon let expire.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Draft, Identity, Key, MAX_PAYLOAD, Stamp, Topic};
use client::Refusal;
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

pub struct Revocations {
    topic: Topic,
    /// [`Users::revocations`](super::Users::revocations) as of the last round that succeeded.
    published: watch::Sender<usize>,
}

/// The name of the topic that holds a node's revocations.
pub fn revocations_topic(identity: &Identity) -> String {
    hex::encode(blake3::derive_key("ledgerpost revoked tokens", &identity.seed()[..]))
}

impl Revocations {
    pub fn new(topic: Topic) -> Self {
        Self { topic, published: watch::Sender::new(0) }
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
        if self.users.is_first_start {
            _ = revocations.wait_for(|count| *count > 0).await;
        }
        loop {
            let began = Instant::now();
            let rest = loop {
                revocations.mark_unchanged();
                match self.exchange_revocations().await {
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

    /// One round. Returns how long the next may wait.
    async fn exchange_revocations(self: &Arc<Self>) -> Result<Duration, Refusal> {
        let (found, retention) = self.read_revocations().await?;
        let (service, hashes) = (self.clone(), found.keys().map(hex::encode).collect());
        let adopt = tokio::task::spawn_blocking(move || service.users.adopt_revocations(hashes));
        let known = adopt.await.map_err(|_| super::too_late())?;

        // With as long again until the next round, each is renewed within a quarter of the retention.
        let (now, period) = (clock::wall_clock(), retention / 8);
        let fresh = now - period..=now + period;
        let is_due = |hash: &_| !found.get(hash).is_some_and(|sent_at| fresh.contains(sent_at));
        let hashes = known.iter().filter_map(|it| blake3::Hash::from_hex(it).ok()).map(Hash::from);
        let due: Vec<Hash> = hashes.filter(is_due).collect();
        for hashes in due.chunks(MAX_PAYLOAD / size_of::<Hash>()) {
            self.publish_revocations(hashes.as_flattened()).await?;
        }
        self.revocations.published.send_replace(known.len());
        Ok(period.clamp(LEAST_PAUSE, LONGEST_REST))
    }

    /// When each was last published, and how long the keepers hold messages.
    async fn read_revocations(&self) -> Result<(HashMap<Hash, Stamp>, Duration), Refusal> {
        let (topic, mut found) = (&self.revocations.topic, HashMap::new());
        let mut after = Cursor::at(topic.id(), Key::MIN);
        loop {
            let read = Command::History {
                topic: topic.clone(),
                start: Start::After(after),
                limit: mesh::MAX_PAGE,
                max_bytes: mesh::MAX_PAGE_BYTES,
                partial: false,
            };
            let page = match self.call(read).await? {
                Reply::Page(page) => page.map_err(refused)?,
                other => unreachable!("the core answered History with {other:?}"),
            };
            for message in &page.messages {
                found.extend(
                    message.payload.as_chunks().0.iter().map(|it| (*it, message.key.sent_at)),
                );
            }
            if !page.more {
                return Ok((found, page.retention().unwrap_or(mesh::RETENTION)));
            }
            after = page.newer;
        }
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
