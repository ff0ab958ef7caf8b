//! The side that protocols see. It checks a call, and waits for the engine's thread or for the network.

mod caller;
mod files;
mod hooks;
mod locals;
mod slack;
mod thread;
mod transfers;
mod window;

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use base::Identity;
use client::{Code, Refusal, invalid};
use parking_lot::Mutex;
use push::Notifications;
use serde_json::{Value, json};
use sessions::{DEADLINE, Service, too_late};
use tokio::sync::{Semaphore, mpsc};
use users::{Lease, Token, User, Users};

pub use caller::Caller;

use crate::attempt::Attempt;
use crate::call::Call;
use crate::engine::{Errand, Setup};
use crate::names;
use crate::reply::Json;
use window::Window;

/// A sign-up needs no token, so only this many are worked on at once.
const MAX_SIGN_UPS: usize = 4;

/// The token must be given, whatever becomes of the join that follows a sign-up.
const JOIN_WITHIN: std::time::Duration = std::time::Duration::from_secs(5);
/// The operator must get the list of users, though the engine be stuck.
const NAMES_WITHIN: std::time::Duration = std::time::Duration::from_secs(3);

pub struct Chat {
    pub service: Arc<Service>,
    setup: Setup,
    engine: Mutex<Option<(mpsc::UnboundedSender<Errand>, JoinHandle<()>)>>,
    sign_ups: Semaphore,
    sign_up_key: [u8; 32],
    files_up: transfers::Transfers,
    files_down: transfers::Transfers,
    uploads: Window,
    downloads: Window,
}

impl Chat {
    pub fn new(
        service: Arc<Service>,
        notifications: Notifications,
        identity: &Identity,
        home: &Path,
        data: &Path,
    ) -> Arc<Self> {
        Arc::new(Self {
            setup: Setup::new(home, data, &service.users, notifications),
            service,
            engine: Mutex::default(),
            sign_ups: Semaphore::new(MAX_SIGN_UPS),
            sign_up_key: blake3::derive_key("ledgerpost sign-up tokens", &identity.seed()[..]),
            files_up: transfers::Transfers::new(users::Kind::Publish),
            files_down: transfers::Transfers::new(users::Kind::Read),
            uploads: Window::default(),
            downloads: Window::default(),
        })
    }

    pub fn fault(&self) -> Option<String> {
        self.setup.faults.lock().warning()
    }

    /// Such a fault, if it stops all rooms.
    pub fn outage(&self) -> Option<String> {
        self.setup.faults.lock().outage()
    }

    /// Waits for the engine to close its databases, as the node stops.
    pub fn close(&self) {
        let Some((errands, thread)) = self.engine.lock().take() else { return };
        drop(errands);
        _ = thread.join();
    }

    /// Rooms must be read and renewed though none of their users is here.
    pub fn resume(self: &Arc<Self>) {
        if self.setup.files.registry.exists() {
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
        join: Option<String>,
        attempt: Option<Attempt>,
    ) -> Result<Value, Refusal> {
        join.as_deref().map(names::room_link).transpose()?;
        let mut answer = detached(self.clone().enrol(code, name, attempt)).await?;
        if let Some(link) = join {
            let user = self.service.authenticate(answer["token"].as_str().unwrap_or_default());
            let join = async { self.run_errand(Some(user?), Call::Join { link }, None).await };
            let joined = tokio::time::timeout(JOIN_WITHIN, join).await.unwrap_or(Err(too_late()));
            answer["room"] = match joined.and_then(|it| it.parse::<Value>()) {
                Ok(mut joined) => joined["room"].take(),
                Err(refusal) => {
                    let failure = match refusal.code.is_temporary() {
                        true => "you may not be in the room yet, so `join` it with your token",
                        false => "you are not in the room",
                    };
                    let earlier = answer["warning"].as_str().map(|it| format!("{it}; and "));
                    let earlier = earlier.unwrap_or_default();
                    answer["warning"] = format!("{earlier}{failure}: {}", refusal.message).into();
                    Value::Null
                }
            };
        }
        Ok(answer)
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
        self.service.users.await_trust().await?;
        let look_up = |code: String| self.with_users(move |users| Ok(users.is_reset(&code)));
        // A sibling may have made the link just now.
        if look_up(code.clone()).await?.is_none() {
            self.service.users.await_news_for_a_stranger().await?;
        }
        let known = look_up(code.clone()).await?;
        // Only a reset comes without a name.
        if known.is_none() && name.is_empty() {
            return Err(users::spent_link());
        }
        let is_reset = known == Some(true);
        if !is_reset && !rooms::record::is_name(&name) {
            return Err(invalid(rooms::Error::<Refusal>::Name));
        }
        // It may have links of an earlier release to put in the log.
        if self.engine.lock().is_some() {
            self.run_errand(
                None,
                Call::SignUp { code: code.clone(), name: name.clone(), join: None },
                None,
            )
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
        let naming = if is_new { Call::Rename { name } } else { Call::BackUp {} };
        let mut saved = Ok(());
        if !is_reset && let Err(refusal) = self.run_errand(Some(user.clone()), naming, None).await {
            tracing::warn!(user.name, "cannot name a new account: {}", refusal.message);
            saved = if refusal.message.starts_with(rooms::UNSAVED) { Err(refusal) } else { Ok(()) };
        }
        let mut answer = json!({ "user": user.name, "token": token });
        match saved.and(self.service.users.share().await) {
            Ok(()) => {}
            Err(refusal) if attempt.is_some() => return Err(refusal),
            // Only a client that numbers its tries can get the token later.
            Err(_) => {
                answer["warning"] =
                    "the network has yet to store this user, so only this node knows her".into()
            }
        }
        Ok(answer)
    }

    /// Gives these accounts the names that people see in rooms, unless the engine fails.
    pub async fn name_accounts(self: &Arc<Self>, accounts: Vec<&mut client::RoomAccount>) {
        if accounts.is_empty() {
            return;
        }
        let call = Call::NamesOf(accounts.iter().map(|it| it.id.clone()).collect());
        let answer = tokio::time::timeout(NAMES_WITHIN, self.run_errand(None, call, None)).await;
        let names: Option<Vec<_>> = answer.ok().and_then(|it| it.ok()?.parse().ok());
        accounts.into_iter().zip(names.unwrap_or_default()).for_each(|(it, name)| it.name = name);
    }

    fn errands(self: &Arc<Self>) -> mpsc::UnboundedSender<Errand> {
        self.engine
            .lock()
            .get_or_insert_with(|| thread::start(self.service.clone(), self.setup.clone()))
            .0
            .clone()
    }

    async fn run_errand(
        self: &Arc<Self>,
        user: Option<Arc<User>>,
        call: Call,
        memory: Option<Arc<Lease>>,
    ) -> Result<Json, Refusal> {
        let deadline = tokio::time::Instant::now() + DEADLINE;
        let mut next = Some(call);
        while let Some(call) = next {
            // An engine that meets a damaged room drops all its calls, and the next one can answer the others' reads.
            let again = call.only_reads().then(|| call.clone());
            let (errand, answer) = Errand::new(user.clone(), call, memory.clone());
            _ = self.errands().send(errand);
            match tokio::time::timeout_at(deadline, answer).await {
                Ok(Ok((answer, _))) => return answer,
                Ok(Err(_)) => {
                    next = again.filter(|_| {
                        self.engine.lock().is_some() && tokio::time::Instant::now() < deadline
                    })
                }
                Err(_) => break,
            }
        }
        Err(too_late())
    }

    /// Runs `work` where waiting for the disk holds up no connection.
    async fn with_users<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Users) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.service.with_users(work).await?
    }
}

/// A client that leaves frees nothing until the network has done its `work`.
async fn detached(
    work: impl Future<Output = Result<Value, Refusal>> + Send + 'static,
) -> Result<Value, Refusal> {
    tokio::spawn(work).await.map_err(|_| too_late())?
}
