//! The other nodes that serve this node's users: joining and removing them, and hearing from them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Message, NodeId};
use client::{Code, Refusal};
use mesh::{Call, Command, Reply};
use parking_lot::Mutex;
use users::{FAREWELL, Key, Siblings, TOPICS, User, Users};

use super::users_log::start;
use super::{DEADLINE, Line, Service, too_late};

/// A node that has heard no neighbour for so long pings some, and waits half as long for them.
const SILENCE: Duration = Duration::from_secs(2);
/// Before a stream that has ended is opened again.
const PAUSE: Duration = Duration::from_secs(5);
/// Siblings whose admin tokens are replaced together change the secret so far apart, lest two changes cross.
const TURN: Duration = Duration::from_secs(6);

/// One for each of the log's topics. They end when this is dropped.
struct Streams<'a>(Line, &'a Service);

impl Drop for Streams<'_> {
    fn drop(&mut self) {
        let calls = (0..TOPICS as u64).map(|number| self.0.call(number));
        self.1.switch.submit(calls.map(|call| (call, Command::Unsubscribe)));
    }
}

/// The answer to a client's probe of a node that has this trouble.
pub fn unfit(reason: &str) -> Refusal {
    Refusal::new(Code::Unavailable, format!("try a sibling: {reason}"))
}

impl Service {
    /// Lets other nodes become siblings of this one, which users reach at `url`. Returns the id of the secret.
    pub async fn offer_secret(self: &Arc<Self>, url: Option<String>) -> Result<users::Id, Refusal> {
        let url = url.as_deref().map(Siblings::check_url).transpose()?;
        let settled = self.await_progress(|it| !it.owes_new_secret);
        tokio::time::timeout(DEADLINE, settled).await.map_err(|_| too_late())?;
        self.enlist(url).await?;
        // The secret opens only what the network has under it.
        let whole = self.await_progress(|it| !it.has_letter);
        tokio::time::timeout(DEADLINE, whole).await.map_err(|_| too_late())?;
        self.with_users(Users::save_key).await?
    }

    async fn enlist(self: &Arc<Self>, url: Option<String>) -> Result<(), Refusal> {
        self.read_users().await?;
        self.with_users(move |users| users.enlist(url)).await??;
        self.await_network().await
    }

    async fn await_network(&self) -> Result<(), Refusal> {
        self.users.await_network(DEADLINE).await.then_some(()).ok_or_else(too_late)
    }

    /// Makes this node a sibling of those that have `key`. It must not be cancelled, and can be repeated.
    pub async fn join_siblings(self: &Arc<Self>, key: Key, url: String) -> Result<(), Refusal> {
        let url = Siblings::check_url(&url)?;
        let reading = self.users_log.reading.lock().await;
        let (topics, now) = (self.log_topics(&key), self.neighbours_time().await?);
        let (old, trial) = self.with_users(move |users| (users.key(), users.trial(key))).await?;
        let trial = Mutex::new(trial?);
        let take = |all: Vec<Message>| {
            for it in all {
                trial.lock().on_message(
                    &it.payload,
                    it.key.sent_at,
                    it.verified.then_some(it.origin),
                );
            }
            std::future::ready(Ok(()))
        };
        let read = trial.lock().begin_read(now);
        let retention = self.read_two(&topics, &mut topics.each_ref().map(start), take).await?;
        let mut trial = trial.into_inner();
        let has_moved = trial.keys[0].log != old.log;
        let join = move |users: &Users| {
            trial.end_read(read, now, retention);
            users.join(&trial)
        };
        self.with_users(join).await??;
        drop(reading);
        // A backup from before then finds that it lacks a key, and does not call its users' tokens unknown.
        if has_moved {
            _ = self.publish_in_two(&old, FAREWELL).await;
        }
        self.enlist(Some(url)).await?;
        // Of two that are added at once, at least one now finds the other.
        self.read_users().await?;
        let room = self.with_users(Users::yield_if_crowded).await?;
        if room.is_err() {
            // Both may have given way, and their retries must not cross again.
            self.await_network().await?;
            tokio::time::sleep(SILENCE.mul_f64(fastrand::f64())).await;
        }
        room
    }

    /// Changes the secret, so that `node` can neither read nor write the log. It must not be cancelled.
    pub async fn remove_sibling(self: &Arc<Self>, node: NodeId) -> Result<(), Refusal> {
        self.read_users().await?;
        self.with_users(move |users| users.remove_sibling(node)).await??;
        self.read_users().await?;
        self.with_users(Users::save_key).await??;
        // Until the log has been renewed, the new secret alone rebuilds no node.
        let renewed = self.await_progress(|it| !it.has_letter);
        tokio::time::timeout(DEADLINE, renewed).await.map_err(|_| too_late())?;
        if self.users.progress().suspension().is_some() {
            let problem = "another removal has crossed this one, so this node admits nobody; run `ledgerpost user \
                confirm` on one node whose health asks for that, and add the others again with its secret";
            return Err(Refusal::new(Code::Forbidden, problem));
        }
        if self.users.siblings().present.iter().any(|it| it.node == node) {
            let problem = "another removal was under way; repeat this one";
            return Err(Refusal::new(Code::Unavailable, problem));
        }
        Ok(())
    }

    /// The other nodes at which the token of `user` works.
    pub fn siblings_of(&self, user: &User) -> Vec<client::Sibling> {
        if user.is_admin { Vec::new() } else { self.other_siblings() }
    }

    pub fn other_siblings(&self) -> Vec<client::Sibling> {
        let mut all = self.users.siblings().addresses();
        all.retain(|it| it.node.0 != self.id.0);
        all
    }

    /// Fails if a sibling might serve users better: this node is not ready, cannot write, or hears no neighbour.
    ///
    /// Each client that waits asks this often, so they share the answers.
    pub async fn check_fitness(&self) -> Result<(), Refusal> {
        let mut last = self.fitness.lock().await;
        if last.as_ref().is_none_or(|(at, _)| at.elapsed() > SILENCE / 8) {
            let result = self.test_fitness().await;
            *last = Some((Instant::now(), result));
        }
        last.as_ref().map_or(Ok(()), |(_, result)| result.clone())
    }

    async fn test_fitness(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        while self.users.progress().has_siblings {
            let Reply::Status(status) = self.ask(Command::Status).await? else {
                unreachable!("the core answers Status with its status")
            };
            if let Some(reason) = status.not_ready.or_else(|| self.keys.fault()) {
                return Err(unfit(&reason));
            }
            if status.silence > SILENCE / 2 {
                self.switch.submit([(Call { session: 0, number: 0 }, Command::Ping)]);
            }
            if status.silence < SILENCE {
                break;
            }
            if began.elapsed() > SILENCE / 2 {
                return Err(unfit("no neighbour answers this node"));
            }
            tokio::time::sleep(SILENCE / 40).await;
        }
        Ok(())
    }

    pub(super) async fn follow_siblings(self: Arc<Self>) {
        let lapses = async {
            loop {
                self.users.await_lapse().await;
                _ = self.with_users(Users::lapse).await;
            }
        };
        let news = async {
            loop {
                self.await_progress(|it| it.has_siblings).await;
                tokio::select! {
                    () = self.listen() => tokio::time::sleep(PAUSE).await,
                    () = self.await_progress(|it| !it.has_siblings) => {}
                }
            }
        };
        tokio::join!(lapses, news, self.change_exposed_secrets());
    }

    async fn change_exposed_secrets(self: &Arc<Self>) {
        let change = async || {
            self.read_users().await?;
            self.with_users(Users::change_exposed_secret).await??;
            self.read_users().await
        };
        loop {
            self.await_progress(|it| it.owes_new_secret).await;
            tokio::time::sleep(TURN * self.users.siblings().rank(self.id) as u32).await;
            self.insist(change).await;
            tracing::warn!("{}", client::SECRET_CHANGED);
        }
    }

    /// Has the log read whenever a sibling writes to it, until a stream ends. That only saves time: nothing
    /// rests on these streams.
    async fn listen(self: &Arc<Self>) {
        let Ok(key) = self.with_users(Users::key).await else { return };
        let Streams(line, _) = &Streams(self.switch.connect(usize::MAX), self);
        let topics = (0..).zip(self.log_topics(&key));
        self.switch
            .submit(topics.map(|(number, topic)| (line.call(number), Command::Listen { topic })));
        while let Ok(mail) = line.mailbox.take().await {
            for (_, reply) in mail.replies() {
                match reply {
                    Reply::Subscribed(Err(_)) => return,
                    Reply::Event(event) if event.message.origin == self.id => {}
                    _ => self.users.wish_for_news(),
                }
            }
        }
    }
}
