//! Accounts and rooms, for every protocol. `docs/rooms.md` describes them for users.
//!
//! A protocol turns what its client says into a [`Call`], and gives that to a [`Caller`]. One thread
//! owns the driver and its databases. It starts with the node's first account.
//!
//! | module | job |
//! |---|---|
//! | `call`, `answer`, `words` | what users ask, and what they are told |
//! | `engine` | the thread: feeds the driver, and carries out what that asks |
//! | `work`, `turns` | what waits for that thread, and whose turn it is |
//! | `reviewing` | what waits while a large room is reviewed |
//! | `searches`, `reply` | the threads that search; the memory of answers |
//! | `dispatch`, `names` | what each call does there, and what it names |
//! | `posting`, `queries`, `pages`, `updates`, `unread`, `view` | the calls that send and read |
//! | `attempts`, `edits` | late tries of calls; edits that their messages would outlive |
//! | `accounts` | which account each user has |
//! | `notifications` | Web Push and webhooks |
//! | `locals` | which accounts this node's users have |
//! | `files`, `window` | the pieces of files, and how many are under way |
//! | `shares` | how much of the thread's time an account's reads may take |
//! | `uplink`, `reads` | the driver's publishes, reads and streams, and who pays for them |
//! | `registry` | the accounts on disk; `chat-store` has the messages |
//! | `aliases` | the names by which an account has been mentioned |
//! | [`lines`], [`wrapping`] | a message as short lines, each with an id |
//! | `damage` | rows that cannot be decoded, and what the operator is told |

mod accounts;
mod aliases;
pub mod answer;
mod attempts;
mod call;
mod damage;
mod dispatch;
mod edits;
mod engine;
mod files;
pub mod lines;
mod locals;
mod names;
mod notifications;
mod pages;
mod posting;
mod queries;
mod reads;
mod registry;
mod reply;
mod reviewing;
mod searches;
mod shares;
mod turns;
mod unread;
mod updates;
mod uplink;
mod uploads;
mod view;
mod window;
mod words;
mod work;
pub mod wrapping;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use base::Identity;
use chat_store::timeline;
use client::{Code, Refusal, invalid};
use parking_lot::Mutex;
use push::{Notifications, Target};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sessions::{DEADLINE, REQUEST_COST, Service, Session, clock, too_late};
use tokio::sync::{Semaphore, mpsc, watch};
use users::{Lease, Token, User, Users};

pub use attempts::Attempt;
pub use call::Call;
pub use chat_store::back_up as back_up_database;
pub use names::{find, handle};
pub use registry::check as check_accounts;
pub use updates::Login;
pub use words::lines;

use answer::Updates;
use reply::Reply;
use window::Window;

/// The longest that `updates` waits for news.
const LONG_POLL: Duration = Duration::from_secs(8);
/// A sign-up needs no token, so only this many are worked on at once.
const MAX_SIGN_UPS: usize = 4;

pub struct Chat {
    pub service: Arc<Service>,
    registry: PathBuf,
    timeline: PathBuf,
    record_copy: PathBuf,
    notifications: Notifications,
    engine: Mutex<Option<(mpsc::UnboundedSender<Errand>, JoinHandle<()>)>>,
    /// By the keys of users. Each rings when its user may have news, and says if they have an account.
    bells: Mutex<HashMap<String, watch::Sender<bool>>>,
    /// Whether the bells know of all accounts.
    is_loaded: watch::Sender<bool>,
    /// Whose each of this node's accounts is. A user may have been revoked since the engine looked.
    users: Mutex<HashMap<rooms::AccountId, Arc<User>>>,
    sign_ups: Semaphore,
    sign_up_key: [u8; 32],
    files: uploads::Uploads,
    uploads: Window,
    downloads: Window,
    faults: Mutex<damage::Faults>,
}

/// A call on its way to the engine. Only a sign-up has no user.
struct Errand {
    user: Option<Arc<User>>,
    call: Call,
    reply: Reply,
}

impl Chat {
    pub fn new(
        service: Arc<Service>,
        notifications: Notifications,
        identity: &Identity,
        home: &Path,
        data: &Path,
    ) -> Arc<Self> {
        let has_accounts =
            home.join(registry::FILE).exists() || service.users.progress().has_accounts;
        Arc::new(Self {
            service,
            registry: home.join(registry::FILE),
            timeline: data.join(timeline::FILE),
            record_copy: home.join(chat_store::record_copy::FILE),
            notifications,
            engine: Mutex::default(),
            bells: Mutex::default(),
            is_loaded: watch::Sender::new(!has_accounts),
            users: Mutex::default(),
            sign_ups: Semaphore::new(MAX_SIGN_UPS),
            sign_up_key: blake3::derive_key("ledgerpost sign-up tokens", &identity.seed()[..]),
            files: uploads::Uploads::default(),
            uploads: Window::default(),
            downloads: Window::default(),
            faults: Mutex::default(),
        })
    }

    pub fn fault(&self) -> Option<String> {
        self.faults.lock().warning()
    }

    /// Waits for the engine to close its databases, as the node stops.
    pub fn close(&self) {
        let Some((errands, thread)) = self.engine.lock().take() else { return };
        drop(errands);
        _ = thread.join();
    }

    fn bell(&self, user_key: &str) -> watch::Sender<bool> {
        self.bells.lock().entry(user_key.to_owned()).or_default().clone()
    }

    /// Rooms must be read and renewed though none of their users is here.
    pub fn resume(self: &Arc<Self>) {
        if self.registry.exists() {
            self.errands();
        }
    }

    /// The same for those that only the users' log has.
    pub async fn await_accounts(self: Arc<Self>) {
        _ = self.service.users.watch().wait_for(|it| it.has_accounts).await;
        self.errands();
    }

    /// Makes a user with an account, for one who has the code of a sign-up link.
    /// All tries of one call lead to the same token, so a retry finds the user whom an earlier one has made.
    pub async fn sign_up(
        self: &Arc<Self>,
        code: String,
        name: String,
        attempt: Option<Attempt>,
    ) -> Result<Value, Refusal> {
        detached(self.clone().enrol(code, name, attempt)).await
    }

    async fn enrol(
        self: Arc<Self>,
        code: String,
        name: String,
        attempt: Option<Attempt>,
    ) -> Result<Value, Refusal> {
        let busy = |_| {
            self.service.shed(Code::Overloaded, "too many people are signing up; retry shortly")
        };
        let _turn = self.sign_ups.try_acquire().map_err(busy)?;
        if !rooms::record::is_name(&name) {
            return Err(invalid(rooms::Error::<Refusal>::Name));
        }
        self.service.users.await_trust().await?;
        // It may have links of an earlier release to put in the log.
        if self.engine.lock().is_some() {
            self.run_errand(None, Call::SignUp { code: code.clone(), name: name.clone() }, None)
                .await?;
        }
        let token = attempt.map_or_else(Token::generate, |Attempt { call, .. }| {
            let call = base::codec::encode(&(&code, &name, call));
            Token(hex::encode(&blake3::keyed_hash(&self.sign_up_key, &call).as_bytes()[..24]))
        });
        let user = names::user_name(&name, &users::hash(users::hash(&token.0).0));
        let is_new = self.service.sign_up(code, user, token.clone()).await?;
        let user = self.service.authenticate(&token.0)?;
        // The use is spent, so they get their token even if their account keeps the user's name.
        if is_new
            && let Err(refusal) =
                self.run_errand(Some(user.clone()), Call::Rename { name }, None).await
        {
            tracing::warn!(user.name, "cannot name a new account: {}", refusal.message);
        }
        Ok(json!({ "user": user.name, "token": token }))
    }

    fn errands(self: &Arc<Self>) -> mpsc::UnboundedSender<Errand> {
        self.engine.lock().get_or_insert_with(|| engine::start(self.clone())).0.clone()
    }

    async fn run_errand(
        self: &Arc<Self>,
        user: Option<Arc<User>>,
        call: Call,
        memory: Option<Arc<Lease>>,
    ) -> Result<Value, Refusal> {
        let (reply, answer) = Reply::new(user.clone(), &call, memory);
        _ = self.errands().send(Errand { user, call, reply });
        tokio::time::timeout(DEADLINE, answer)
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or_else(too_late)?
            .0
    }

    /// Runs `work` where waiting for the disk holds up no connection.
    async fn with_users<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Users) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.service.with_users(work).await?
    }
}

/// Makes calls with one token.
#[derive(Clone)]
pub struct Caller {
    chat: Arc<Chat>,
    user: Arc<User>,
    /// That of its call, which the engine may still have after the client has left.
    memory: Option<Arc<Lease>>,
}

impl Caller {
    /// With the token of `session`.
    pub fn new(chat: &Arc<Chat>, session: &Session) -> Self {
        Self { chat: chat.clone(), user: session.user.clone(), memory: None }
    }

    /// Answers a client's call, which counts in its user's rate.
    pub async fn call(self, call: Call) -> Result<Value, Refusal> {
        self.attempt(call, None).await
    }

    /// The same, for a client that may number its tries.
    pub async fn attempt(mut self, call: Call, attempt: Option<Attempt>) -> Result<Value, Refusal> {
        self.check_rate().map_err(Refusal::unsent)?;
        let memory = self.lease(REQUEST_COST + call.size()).map_err(Refusal::unsent)?;
        self.memory = Some(memory.into());
        let Self { chat, user, .. } = &self;
        user.check()?;
        user.device.iter().try_for_each(|device| call.check(device))?;
        if let Some(attempt) = attempt {
            self.check_attempt(&call, attempt).await?;
        }
        let owner = user.clone();
        match call {
            Call::Updates { after: Some(after), wait: true } => {
                let call = |after| Call::Updates { after: Some(after), wait: false };
                let news = tokio::time::timeout(LONG_POLL, self.await_updates(after, call)).await;
                // A later cursor spares the next call what this one has looked through.
                let none = || self.ask(call(after));
                if let Ok(news) = news { Ok(json!(news?)) } else { none().await }
            }
            Call::SignUp { code, name } => chat.sign_up(code, name, attempt).await,
            Call::Upload { room, size, data, name } => {
                name.iter().try_for_each(|it| files::check_name(it))?;
                detached(self.upload(room, size, data)).await
            }
            Call::SendFile(_) => {
                chat.files.on_sent(user);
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
                Ok(json!({ "token": token }))
            }
            Call::RevokeDevice { name } => {
                chat.with_users(move |users| users.revoke_device(&owner, &name)).await?;
                chat.service.users.await_stored().await.map(|()| json!({}))
            }
            Call::CloseSignUps {} | Call::RemoveSubscription { .. } => {
                let answer = self.ask(call).await?;
                chat.service.users.await_stored().await.map(|()| answer)
            }
            call => self.ask(call).await,
        }
    }

    fn check_rate(&self) -> Result<(), Refusal> {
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
        let answer =
            self.chat.run_errand(Some(self.user.clone()), call, self.memory.clone()).await?;
        serde_json::from_value(answer).map_err(invalid)
    }

    /// Waits until the user has an account. Any call would make one.
    pub async fn await_account(&self) {
        _ = self.chat.bell(&self.user.key).subscribe().wait_for(|has_one| *has_one).await;
    }

    /// Waits until there is news after the cursor `after`, asking with `call`.
    pub async fn await_updates(
        &self,
        mut after: u64,
        call: impl Fn(u64) -> Call,
    ) -> Result<Updates, Refusal> {
        let mut bell = self.chat.bell(&self.user.key).subscribe();
        loop {
            bell.mark_unchanged();
            let updates: Updates = self.ask(call(after)).await?;
            if !updates.is_empty() {
                return Ok(updates);
            }
            after = updates.cursor;
            if !updates.more {
                _ = bell.changed().await;
            }
        }
    }
}

/// A client that leaves frees nothing until the network has done its `work`.
async fn detached(
    work: impl Future<Output = Result<Value, Refusal>> + Send + 'static,
) -> Result<Value, Refusal> {
    tokio::spawn(work).await.map_err(|_| too_late())?
}
