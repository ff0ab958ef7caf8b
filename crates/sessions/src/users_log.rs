//! Reads and publishes the users' log, which is in three topics of the network.
//!
//! A fourth has the bare hashes of revoked tokens, where releases before 0.5.0 look for them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Draft, Key, Message, Stamp, Topic};
use client::{Code, Refusal};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesh::{Command, Cursor, Reply, Start};
use users::{Claim, Progress, TOPICS, Token, Users};

use super::{DEADLINE, Host, Service, clock, refused, too_late};

/// The pause after a failure is a tenth of the time since the first try, within these.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
const MOST_PAUSE: Duration = Duration::from_secs(30);
/// No pause is longer while somebody waits, and no rest is shorter at first.
const SHORT_PAUSE: Duration = Duration::from_secs(1);
/// Operators may shorten the retention, and a machine may sleep, so the log is read this often.
const LONGEST_REST: Duration = Duration::from_secs(6 * 3600);
/// A read turns to the last topic if another fails, or takes this long.
const HEDGE: Duration = Duration::from_secs(2);

pub struct UsersLog {
    topics: [Topic; TOPICS],
    old_topic: Topic,
    /// How far each has been read, the old one last. A read that fails keeps what it has.
    cursors: tokio::sync::Mutex<([Cursor; TOPICS], Cursor)>,
}

impl UsersLog {
    pub fn new(host: &Host, users: &Users) -> anyhow::Result<Self> {
        let [a, b, c] = users.topics().map(|name| host.namespace.topic(&name));
        let topics = [a?, b?, c?];
        let old_topic = host.namespace.topic(&users::revocations_topic(&host.identity))?;
        let start = |topic: &Topic| Cursor::at(topic.id(), Key::MIN);
        let cursors = (topics.each_ref().map(start), start(&old_topic)).into();
        Ok(Self { topics, old_topic, cursors })
    }
}

impl Service {
    /// Runs `work` where waiting for the disk holds up no connection.
    pub async fn with_users<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Users) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let service = self.clone();
        tokio::task::spawn_blocking(move || work(&service.users)).await.map_err(|_| too_late())
    }

    /// Makes the user of this `name` and `token` with a link's `code`. Returns false if another try has.
    /// It must not be cancelled, or its claim would use the link up.
    pub async fn sign_up(
        self: &Arc<Self>,
        code: String,
        name: String,
        token: Token,
    ) -> Result<bool, Refusal> {
        let claim = self.with_users(move |users| users.claim(&code, &token)).await??;
        let Some(claim) = claim else { return Ok(false) };
        let made = self.redeem(claim, name).await;
        if made.is_err() {
            self.with_users(move |users| users.release(claim)).await?;
        }
        made
    }

    async fn redeem(self: &Arc<Self>, claim: Claim, name: String) -> Result<bool, Refusal> {
        let count =
            async { self.users.await_network(DEADLINE).await && self.read_users().await.is_ok() };
        if !tokio::time::timeout(DEADLINE, count).await.unwrap_or(false) {
            let problem =
                "this node cannot learn from the network whether that link has a use left; retry";
            return Err(Refusal::new(Code::Unavailable, problem));
        }
        self.with_users(move |users| users.sign_up(claim, name)).await?
    }

    /// Lets users in on the operator's word.
    pub async fn confirm_users(self: &Arc<Self>) -> Result<(), Refusal> {
        // So that it covers what the network has to say.
        _ = self.users.await_trust().await;
        let now = self.neighbours_time().await?;
        self.with_users(move |users| users.confirm(now)).await
    }

    pub(super) async fn keep_users_log(self: Arc<Self>) {
        tokio::join!(self.keep_reading(), self.keep_publishing(), self.keep_old_topic());
    }

    async fn keep_reading(self: &Arc<Self>) {
        let (mut progress, started) = (self.users.watch(), Instant::now());
        loop {
            let retention = self.insist(|| self.read_users()).await;
            let rest = LONGEST_REST.min(retention / 8).max(LEAST_PAUSE);
            // Stores that restart with a shorter retention take a while to agree on it.
            let early = async {
                _ = progress.wait_for(|it| it.is_in_use || it.doubt.is_some()).await;
                tokio::time::sleep(started.elapsed().max(SHORT_PAUSE)).await;
            };
            tokio::select! {
                () = tokio::time::sleep(rest) => {}
                () = early => {}
                () = self.users.await_wish_to_read() => {}
            }
        }
    }

    async fn keep_publishing(self: &Arc<Self>) {
        loop {
            self.await_progress(|it| it.has_letter).await;
            self.insist(|| self.publish_letter()).await;
        }
    }

    async fn keep_old_topic(self: &Arc<Self>) {
        loop {
            self.await_progress(|it| it.has_old_topic_due).await;
            self.insist(|| self.publish_in_old_topic()).await;
        }
    }

    async fn await_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        _ = self.users.watch().wait_for(is_reached).await;
    }

    /// Tries until it succeeds: sooner when somebody waits for a read, or the log changes.
    async fn insist<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let (began, mut progress) = (Instant::now(), self.users.watch());
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => tracing::debug!(?error, "cannot exchange the users' log"),
            }
            let pause = (began.elapsed() / 10).clamp(LEAST_PAUSE, MOST_PAUSE);
            tokio::time::sleep(pause.min(SHORT_PAUSE)).await;
            tokio::select! {
                () = tokio::time::sleep(pause.saturating_sub(SHORT_PAUSE)) => {}
                () = self.users.await_wish_to_read() => {}
                _ = progress.changed() => {}
            }
        }
    }

    /// A whole read that begins now. Returns the retention.
    async fn read_users(self: &Arc<Self>) -> Result<Duration, Refusal> {
        let UsersLog { topics, old_topic, cursors } = &self.users_log;
        let (cursors, old_cursor) = &mut *cursors.lock().await;
        loop {
            let now = self.neighbours_time().await?;
            let (read, lacks_old_topic) =
                self.with_users(move |users| users.begin_read(now)).await?;
            if lacks_old_topic {
                self.read_topic(old_topic, old_cursor, Users::take_old_messages).await?;
            }
            let reads = topics.iter().zip(cursors.iter_mut());
            let reads = Vec::from_iter(
                reads.map(|(topic, at)| self.read_topic(topic, at, Users::take_messages)),
            );
            let retention =
                two_of(reads, HEDGE).await?.into_iter().flatten().min().unwrap_or(mesh::RETENTION);
            let now = self.neighbours_time().await?;
            if self.with_users(move |users| users.end_read(read, now, retention)).await? {
                return Ok(retention);
            }
        }
    }

    /// Reads on to the topic's end. Returns its retention.
    async fn read_topic(
        self: &Arc<Self>,
        topic: &Topic,
        cursor: &mut Cursor,
        take: fn(&Users, &[Message]),
    ) -> Result<Option<Duration>, Refusal> {
        loop {
            let read = Command::History {
                topic: topic.clone(),
                start: Start::After(cursor.clone()),
                limit: mesh::MAX_PAGE,
                max_bytes: mesh::MAX_PAGE_BYTES,
                partial: false,
            };
            let mut page = match self.call(read).await? {
                Reply::Page(page) => page.map_err(refused)?,
                other => unreachable!("the core answered History with {other:?}"),
            };
            let (messages, retention) = (std::mem::take(&mut page.messages), page.retention());
            if !messages.is_empty() {
                self.with_users(move |users| take(users, &messages)).await?;
            }
            *cursor = page.newer;
            if !page.more {
                return Ok(retention);
            }
        }
    }

    async fn publish_letter(self: &Arc<Self>) -> Result<(), Refusal> {
        let letter = self.with_users(Users::letter).await?;
        let publishes =
            self.users_log.topics.iter().map(|topic| self.publish_own(topic, &letter.payload));
        two_of(Vec::from_iter(publishes), Duration::ZERO).await?;
        self.with_users(move |users| users.on_stored(&letter)).await
    }

    async fn publish_in_old_topic(self: &Arc<Self>) -> Result<(), Refusal> {
        let hashes = self.with_users(Users::old_topic_due).await?;
        let payload = Vec::from_iter(hashes.iter().flat_map(|it| it.0));
        self.publish_own(&self.users_log.old_topic, &payload).await?;
        self.with_users(move |users| users.on_stored_in_old_topic(&hashes)).await
    }

    async fn publish_own(&self, topic: &Topic, payload: &[u8]) -> Result<(), Refusal> {
        let draft =
            Draft { origin: self.id, sent_at: clock::wall_clock(), salt: 0, sender: "", payload };
        let record = self.topics.seal_alone(topic.clone(), draft)?;
        match self.call(Command::Publish(record)).await? {
            Reply::Published(result) => result.map(drop).map_err(refused),
            other => unreachable!("the core answered Publish with {other:?}"),
        }
    }

    /// A machine that is rolled back may have its clock rolled back too.
    async fn neighbours_time(&self) -> Result<Stamp, Refusal> {
        match self.ask(Command::Status).await? {
            Reply::Status(status) => {
                Ok(super::neighbours_time(&status).unwrap_or_else(clock::wall_clock))
            }
            other => unreachable!("the core answered Status with {other:?}"),
        }
    }
}

/// The results of the first two that succeed. The last begins after `delay`, or when another fails.
async fn two_of<T, F: Future<Output = Result<T, Refusal>>>(
    mut tries: Vec<F>,
    delay: Duration,
) -> Result<Vec<T>, Refusal> {
    let mut spare = tries.pop_if(|_| !delay.is_zero());
    let (mut running, due) =
        (FuturesUnordered::from_iter(tries), tokio::time::Instant::now() + delay);
    let (mut results, mut has_failed) = (Vec::new(), false);
    while results.len() < 2 {
        tokio::select! {
            result = running.next() => match result.expect("of three, two succeed or two fail") {
                Ok(value) => {
                    results.push(value);
                    continue;
                }
                Err(refusal) if has_failed => return Err(refusal),
                Err(_) => has_failed = true,
            },
            () = tokio::time::sleep_until(due), if spare.is_some() => {}
        }
        running.extend(spare.take());
    }
    Ok(results)
}
