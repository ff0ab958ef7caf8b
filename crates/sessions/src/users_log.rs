//! Reads and publishes the users' log, which is in three topics of the network.
//!
//! A fourth has the bare hashes of revoked tokens, for a backup from before 0.5.0, which cannot open the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Draft, Key, Message, Stamp, Topic};
use client::{Code, Refusal};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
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
/// Among siblings it is read this often, so that two reads can fail before the node's trust ends.
const SIBLINGS_REST: Duration = Duration::from_secs(15);
/// A read turns to the last topic if another fails, or takes this long.
const HEDGE: Duration = Duration::from_secs(2);

pub struct UsersLog {
    old_topic: Topic,
    /// It is locked during a read, and while the node joins siblings.
    pub reading: tokio::sync::Mutex<Reading>,
    has_read: tokio::sync::Notify,
}

/// How far each topic has been read. A read that fails keeps what it has.
pub struct Reading {
    /// With the id of the key that has opened them.
    log: Option<(users::Id, [Cursor; TOPICS])>,
    old: Cursor,
}

impl UsersLog {
    pub fn new(host: &Host) -> anyhow::Result<Self> {
        let old_topic = host.namespace.topic(&users::revocations_topic(&host.identity))?;
        let reading = Reading { log: None, old: start(&old_topic) }.into();
        Ok(Self { reading, old_topic, has_read: Default::default() })
    }
}

pub fn start(topic: &Topic) -> Cursor {
    Cursor::at(topic.id(), Key::MIN)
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

    /// Succeeds once the network has the new token or link with this hash. Otherwise it ends, which frees its name.
    pub async fn share_token(self: &Arc<Self>, token: users::Id) -> Result<(), Refusal> {
        let shared = self.users.share().await;
        if shared.is_err() {
            self.with_users(move |users| users.withdraw(token)).await?;
        }
        shared
    }

    /// The same for a new user. Of two that siblings add at once, at least one finds the other, and gives way.
    pub async fn share_user(self: &Arc<Self>, token: users::Id) -> Result<(), Refusal> {
        self.share_token(token).await?;
        if !self.users.progress().has_siblings {
            return Ok(());
        }
        _ = self.users.await_news().await;
        if !self.with_users(move |users| users.has_namesake(token)).await? {
            return Ok(());
        }
        self.with_users(move |users| users.withdraw(token)).await?;
        _ = self.users.share().await;
        Err(Refusal::new(
            Code::Unavailable,
            "a sibling was asked for that name at the same time; retry",
        ))
    }

    /// Makes the user of this `name` and `token` with a link's `code`. Returns false if another try has.
    /// It must not be cancelled, or its claim would use the link up.
    pub async fn sign_up(
        self: &Arc<Self>,
        code: String,
        name: String,
        token: Token,
    ) -> Result<bool, Refusal> {
        let deadline = tokio::time::Instant::now() + DEADLINE;
        loop {
            let (code, name, token) = (code.clone(), name.clone(), token.clone());
            let claim = self.with_users(move |users| users.claim(&code, &token)).await??;
            let Some(claim) = claim else { return Ok(false) };
            let made = self.redeem(claim, name, deadline).await;
            if made.is_err() {
                self.with_users(move |users| users.release(claim)).await?;
                _ = tokio::time::timeout_at(deadline, self.users.share()).await;
            }
            if !made.as_ref().is_err_and(|it| it.code == Code::Forbidden) {
                return made;
            }
            // Claims through siblings may have crossed, and all have been given back.
            tokio::time::sleep(SHORT_PAUSE.mul_f64(fastrand::f64())).await;
            self.read_claims(deadline).await?;
        }
    }

    async fn redeem(
        self: &Arc<Self>,
        claim: Claim,
        name: String,
        deadline: tokio::time::Instant,
    ) -> Result<bool, Refusal> {
        self.read_claims(deadline).await?;
        self.with_users(move |users| users.sign_up(claim, name)).await?
    }

    /// A whole read that begins once this node's own are stored.
    async fn read_claims(self: &Arc<Self>, deadline: tokio::time::Instant) -> Result<(), Refusal> {
        let count =
            async { self.users.await_network(DEADLINE).await && self.read_users().await.is_ok() };
        if tokio::time::timeout_at(deadline, count).await.unwrap_or(false) {
            return Ok(());
        }
        let problem =
            "this node cannot learn from the network whether that link has a use left; retry";
        Err(Refusal::new(Code::Unavailable, problem))
    }

    /// Lets users in on the operator's word.
    pub async fn confirm_users(self: &Arc<Self>, is_alone: bool) -> Result<(), Refusal> {
        // So that it covers what the network has to say.
        _ = self.users.await_trust().await;
        let now = self.neighbours_time().await?;
        self.with_users(move |users| users.confirm(now, is_alone)).await?
    }

    pub(super) async fn keep_users_log(self: Arc<Self>) {
        tokio::join!(
            self.keep_reading(),
            self.keep_publishing(),
            self.keep_old_topic(),
            self.keep_reminding()
        );
    }

    async fn keep_reading(self: &Arc<Self>) {
        let (mut progress, started) = (self.users.watch(), Instant::now());
        loop {
            let retention = self.insist(|| self.read_users()).await;
            self.users_log.has_read.notify_one();
            let had_siblings = self.users.progress().has_siblings;
            let rest = if had_siblings { SIBLINGS_REST } else { LONGEST_REST };
            let rest = rest.min(retention / 8).max(LEAST_PAUSE);
            // Nobody can make it read without a pause.
            let news = async {
                tokio::time::sleep(LEAST_PAUSE).await;
                self.users.await_wish_for_news().await;
            };
            // Stores that restart with a shorter retention take a while to agree on it.
            let early = async {
                _ = progress.wait_for(|it| it.is_in_use || it.doubt.is_some()).await;
                tokio::time::sleep(started.elapsed().max(SHORT_PAUSE)).await;
            };
            tokio::select! {
                () = tokio::time::sleep(rest) => {}
                () = early => {}
                () = news => {}
                () = self.await_progress(|it| it.has_siblings != had_siblings) => {}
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

    /// The log is read at least twice as often as they are due.
    async fn keep_reminding(self: &Arc<Self>) {
        let mut last = None::<(Instant, Vec<_>)>;
        loop {
            self.users_log.has_read.notified().await;
            let Ok((all, period)) = self.with_users(Users::reminders).await else { continue };
            if last.as_ref().is_none_or(|(at, sent)| at.elapsed() > period || *sent != all) {
                let publish =
                    || try_join_all(all.iter().map(|(key, it)| self.publish_in_two(key, it)));
                self.insist(publish).await;
                last = Some((Instant::now(), all));
            }
        }
    }

    async fn keep_old_topic(self: &Arc<Self>) {
        loop {
            self.await_progress(|it| it.has_old_topic_due).await;
            self.insist(|| self.publish_in_old_topic()).await;
        }
    }

    pub(super) async fn await_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        _ = self.users.watch().wait_for(is_reached).await;
    }

    /// Tries until it succeeds: sooner when somebody waits for a read, or the log changes.
    pub(super) async fn insist<T, F: Future<Output = Result<T, Refusal>>>(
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

    pub(super) fn log_topics(&self, key: &users::Key) -> [Topic; TOPICS] {
        key.topics().map(|name| self.topics.named(&name).expect("the name is short"))
    }

    /// A whole read that begins now. Returns the retention.
    pub(super) async fn read_users(self: &Arc<Self>) -> Result<Duration, Refusal> {
        let UsersLog { old_topic, reading, .. } = &self.users_log;
        let Reading { log, old } = &mut *reading.lock().await;
        loop {
            let now = self.neighbours_time().await?;
            let (key, (read, lacks_old_topic)) =
                self.with_users(move |users| (users.key(), users.begin_read(now))).await?;
            let into = |take: fn(&Users, &[Message])| {
                move |all: Vec<Message>| self.with_users(move |users| take(users, &all))
            };
            if lacks_old_topic {
                self.read_topic(old_topic, old, into(Users::take_old_messages)).await?;
            }
            let topics = self.log_topics(&key);
            log.take_if(|it| it.0 != key.id());
            let (_, cursors) = log.get_or_insert_with(|| (key.id(), topics.each_ref().map(start)));
            let retention = self.read_two(&topics, cursors, into(Users::take_messages)).await?;
            let now = self.neighbours_time().await?;
            if self.with_users(move |users| users.end_read(read, now, retention)).await? {
                return Ok(retention);
            }
            let stored = self.await_progress(|it| !it.owes_handover);
            tokio::time::timeout(DEADLINE, stored).await.map_err(|_| too_late())?;
        }
    }

    /// Reads two of the log's topics on to their ends. Returns the retention.
    pub(super) async fn read_two<F: Future<Output = Result<(), Refusal>>>(
        &self,
        topics: &[Topic; TOPICS],
        cursors: &mut [Cursor; TOPICS],
        take: impl Fn(Vec<Message>) -> F + Copy,
    ) -> Result<Duration, Refusal> {
        let mut reads = Vec::new();
        for (topic, at) in topics.iter().zip(cursors) {
            reads.push(self.read_topic(topic, at, take));
        }
        Ok(two_of(reads, HEDGE).await?.into_iter().flatten().min().unwrap_or(mesh::RETENTION))
    }

    /// Reads on to the topic's end. Returns its retention.
    pub(super) async fn read_topic<F: Future<Output = Result<(), Refusal>>>(
        &self,
        topic: &Topic,
        cursor: &mut Cursor,
        take: impl Fn(Vec<Message>) -> F,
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
                take(messages).await?;
            }
            *cursor = page.newer;
            if !page.more {
                return Ok(retention);
            }
        }
    }

    async fn publish_letter(self: &Arc<Self>) -> Result<(), Refusal> {
        let letter = self.with_users(Users::letter).await?;
        let Some((key, letter)) = letter else { return Ok(()) };
        self.publish_in_two(&key, &letter.payload).await?;
        self.with_users(move |users| users.on_stored(&letter)).await
    }

    pub(super) async fn publish_in_two(
        &self,
        key: &users::Key,
        payload: &[u8],
    ) -> Result<(), Refusal> {
        let topics = self.log_topics(key);
        let publishes = topics.iter().map(|topic| self.publish_own(topic, payload));
        two_of(Vec::from_iter(publishes), Duration::ZERO).await.map(drop)
    }

    async fn publish_in_old_topic(self: &Arc<Self>) -> Result<(), Refusal> {
        let (hashes, payload) = self.with_users(Users::old_topic_due).await?;
        self.publish_own(&self.users_log.old_topic, &payload).await?;
        self.with_users(move |users| users.on_stored_in_old_topic(&hashes)).await
    }

    pub(super) async fn publish_own(&self, topic: &Topic, payload: &[u8]) -> Result<(), Refusal> {
        let draft =
            Draft { origin: self.id, sent_at: clock::wall_clock(), salt: 0, sender: "", payload };
        let record = self.topics.seal_alone(topic.clone(), draft)?;
        match self.call(Command::Publish(record)).await? {
            Reply::Published(result) => result.map(drop).map_err(refused),
            other => unreachable!("the core answered Publish with {other:?}"),
        }
    }

    /// A machine that is rolled back may have its clock rolled back too.
    pub(super) async fn neighbours_time(&self) -> Result<Stamp, Refusal> {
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
