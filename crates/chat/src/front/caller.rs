//! What a call does before it reaches the engine, and after.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Code, Refusal};
use push::Target;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sessions::{REQUEST_COST, Session, clock, too_late};
use tokio::sync::Semaphore;
use users::{Lease, User};

use super::{Chat, detached};
use crate::answer::{self, Updates};
use crate::attachment::check_name;
use crate::attempt::Attempt;
use crate::call::{self, Call};
use crate::engine::Errand;
use crate::notifications::turned_off;
use crate::reply::Json;

/// The longest that `updates` waits for news.
const LONG_POLL: Duration = Duration::from_secs(8);
/// Names are looked up for so many calls at once, and for so long.
static LOOKUPS: Semaphore = Semaphore::const_new(8);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Makes calls with one token.
#[derive(Clone)]
pub struct Caller {
    pub(super) chat: Arc<Chat>,
    pub(super) user: Arc<User>,
    /// That of its call, which the engine may still have after the client has left.
    pub(super) memory: Option<Arc<Lease>>,
}

impl Caller {
    /// With the token of `session`.
    pub fn new(chat: &Arc<Chat>, session: &Session) -> Self {
        Self { chat: chat.clone(), user: session.user.clone(), memory: None }
    }

    /// Answers a client's call, which counts in its user's rate.
    pub async fn call(self, call: Call) -> Result<Json, Refusal> {
        self.attempt(call, None).await
    }

    /// The same, for a client that may number its tries.
    pub async fn attempt(mut self, call: Call, attempt: Option<Attempt>) -> Result<Json, Refusal> {
        self.check_rate().map_err(Refusal::unsent)?;
        let memory = self.lease(REQUEST_COST + call.size()).map_err(Refusal::unsent)?;
        self.memory = Some(memory.into());
        let Self { chat, user, .. } = &self;
        user.admit().map_err(Refusal::unsent)?;
        user.device.iter().try_for_each(|device| call.check(device))?;
        // Later on, a part of it may have left.
        if call.publishes() {
            user.usage.check(users::Kind::Publish).map_err(Refusal::unsent)?;
        }
        if let Some(attempt) = attempt {
            self.check_attempt(&call, attempt).await?;
        }
        let owner = user.clone();
        let answer = match call {
            Call::Updates { after: after @ Some(_), resume: None, wait: true } => {
                let news = tokio::time::timeout(LONG_POLL, self.wait_for(call, false)).await;
                // A later cursor spares the next call what this one has looked through.
                let none = Call::Updates { after, resume: None, wait: false };
                return if let Ok(news) = news { news } else { self.run(none).await };
            }
            Call::SignUp { code, name, join } => chat.sign_up(code, name, join, attempt).await,
            Call::AddHook { ref name, .. } => self.add_hook(name.clone(), call).await,
            Call::Upload { room, size, data, name, offset } => {
                name.iter().try_for_each(|it| check_name(it))?;
                detached(self.upload(room, name, size, offset, data)).await
            }
            Call::SendFile(_) => {
                chat.files_up.on_sent(user);
                self.ask(call).await
            }
            Call::Download { .. } | Call::Preview { .. } => detached(self.download(call)).await,
            Call::AddWebhook { url } => self.subscribe(Target::webhook(&url)?).await,
            Call::AddPush(call::Push { endpoint, p256dh, auth, site }) => {
                self.subscribe(Target::push(&endpoint, &p256dh, &auth, site.as_deref())?).await
            }
            Call::Devices {} => {
                let devices = chat.with_users(move |users| users.devices(&owner)).await?;
                Ok(
                    json!({ "devices": devices.iter().map(answer::Device::from).collect::<Vec<_>>() }),
                )
            }
            Call::AddDevice { .. } => {
                let device = self.ask(call).await?;
                let token = chat.with_users(move |users| users.add_device(&owner, device)).await?;
                chat.service.share_token(users::hash(&token.0)).await?;
                Ok(json!({ "token": token }))
            }
            Call::RevokeDevice { name } => {
                let news = chat.service.users.await_news().await;
                news.and(chat.with_users(move |users| users.revoke_device(&owner, &name)).await)?;
                chat.service.users.await_stored().await.map(|()| json!({}))
            }
            Call::CloseSignUps {} | Call::RemoveSubscription { .. } => {
                let news = chat.service.users.await_news().await;
                let answer = news.and(self.ask(call).await);
                // A retry finds nothing left to remove, though the network may still lack that.
                if answer.as_ref().err().is_none_or(|it| it.code == Code::NotFound) {
                    chat.service.users.await_stored().await?;
                }
                answer
            }
            Call::SignUpLink { .. } => {
                // A sibling may just have closed the series that the link would get.
                _ = chat.service.users.await_news().await;
                let answer: Value = self.ask(call).await?;
                let code = users::hash(answer["code"].as_str().expect("a link has one"));
                chat.service.share_token(code).await.map(|()| answer)
            }
            Call::Import { .. } => {
                let answer = self.ask(call).await?;
                chat.service.users.share().await.map(|()| answer)
            }
            call if call.only_reads() => return self.run(call).await,
            call => {
                let answer = self.run(call).await?;
                return chat.service.users.share_account(user).await.map(|()| answer);
            }
        };
        answer.map(Json::from)
    }

    pub(super) fn check_rate(&self) -> Result<(), Refusal> {
        let Self { chat, user, .. } = self;
        if user.rate.as_ref().is_some_and(|rate| !rate.allow(clock::monotonic(Instant::now()), 1)) {
            return Err(chat
                .service
                .shed(Code::Throttled, "this user is past their rate; slow down"));
        }
        Ok(())
    }

    /// Memory for a call, or for its answer.
    pub fn lease(&self, bytes: usize) -> Result<Lease, Refusal> {
        let busy =
            || self.chat.service.shed(Code::Overloaded, "this user has too many unanswered calls");
        self.user.in_flight.take(bytes).ok_or_else(busy)
    }

    /// Counts an answer that has been given, until it is written.
    pub fn hold(&self, bytes: usize) -> Lease {
        let mut memory = self.user.in_flight.lease();
        memory.settle(bytes);
        memory
    }

    /// A call that a protocol makes for its own needs.
    pub async fn ask<T: DeserializeOwned>(&self, call: Call) -> Result<T, Refusal> {
        self.run(call).await?.parse()
    }

    async fn run(&self, call: Call) -> Result<Json, Refusal> {
        self.chat.run_errand(Some(self.user.clone()), call, self.memory.clone()).await
    }

    /// Waits until the user has an account. Any call would make one.
    pub async fn await_account(&self) {
        _ = self
            .chat
            .setup
            .locals
            .bell(&self.user.key)
            .subscribe()
            .wait_for(|has_one| *has_one)
            .await;
    }

    /// Makes a `call` that waits for updates, however long that takes.
    pub async fn await_updates(&self, call: Call) -> Result<Updates, Refusal> {
        self.wait_for(call, false).await?.parse()
    }

    /// The updates that follow the `last`, once there are any. They do not count in the user's rate.
    pub fn next_updates(self, last: &Json) -> impl Future<Output = Result<Json, Refusal>> + use<> {
        let (cursor, more) = last.cursor.expect("it is an answer to updates");
        let call = Call::Updates { after: Some(cursor), resume: None, wait: true };
        async move { self.wait_for(call, !more).await }
    }

    async fn wait_for(&self, call: Call, mut follows: bool) -> Result<Json, Refusal> {
        loop {
            let (mut errand, answer) =
                Errand::new(Some(self.user.clone()), call.clone(), self.memory.clone());
            errand.follows = std::mem::take(&mut follows);
            self.chat.errands().send(errand).map_err(|_| too_late())?;
            // An engine that fails drops it, and the next one answers.
            if let Ok((updates, _)) = answer.await {
                return updates;
            }
            // The node stops.
            if self.chat.engine.lock().is_none() {
                return Err(too_late());
            }
        }
    }

    /// Refuses a try that a later one has overtaken.
    async fn check_attempt(&self, call: &Call, attempt: Attempt) -> Result<(), Refusal> {
        if call.only_reads() || matches!(call, Call::Upload { .. } | Call::Devices {}) {
            return Ok(());
        }
        match self.ask::<Value>(Call::NoteAttempt(attempt)).await {
            // A token can be revoked while rooms are out of service.
            Err(it) if it.code != Code::Invalid && matches!(call, Call::RevokeDevice { .. }) => {
                Ok(())
            }
            result => result
                .map(drop)
                .map_err(|it| if it.code == Code::Invalid { it } else { it.unsent() }),
        }
    }

    /// Each try judges the address. This only tells the user at once, so nobody's slow names keep others out.
    async fn subscribe(&self, target: Target) -> Result<Value, Refusal> {
        let (url, config) = (target.url.clone(), self.chat.setup.notifications.clone());
        if !config.enabled {
            return Err(turned_off());
        }
        target.check_contact(&config)?;
        let lookup = async {
            let turn = LOOKUPS.acquire().await;
            tokio::task::spawn_blocking(move || {
                (push::resolve(&url, &config.allowed_networks), turn)
            })
            .await
        };
        if let Ok(Ok((addresses, _))) = tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await {
            addresses?;
        }
        // It stays if this fails: a repeat gets the same one with its secret, and another try may have.
        let answer = self.ask(Call::Subscribe(target)).await?;
        self.chat.service.users.share().await.map(|()| answer)
    }
}
