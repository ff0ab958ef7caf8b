//! What every protocol needs: who a user is, what they may do, and the way to the core.
//!
//! A protocol calls [`Service::authenticate`], opens a [`Session`], and moves requests in and
//! [`Outcome`]s out.

mod activity;
mod admin_marks;
mod brake;
mod charges;
pub mod chat;
pub mod clock;
mod continuity;
mod focus;
mod hub;
mod key_log;
mod key_table;
mod limits;
mod mailbox;
mod mark;
mod metrics_token;
mod publishing;
mod reads;
mod remembered;
mod revocations;
mod revoked_tokens;
mod screening;
mod session;
mod shared_pages;
mod subscriptions;
mod switch;
mod topics;
mod trail;
mod trails;
mod tries;
mod usage;
mod user;
mod user_file;
mod users;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use base::NodeId;
use client::{Code, Refusal};
use mesh::{Call, Command, Reply};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

pub use continuity::{token_with_pass, vouch_for_new_key};
pub use limits::Lease;
pub use mailbox::Delivery;
pub use metrics_token::metrics_token;
pub use publishing::Time;
pub use revocations::revocations_topic;
pub use session::{Outcome, Session};
pub use switch::Switch;
pub use trail::{Trail, millisecond};
pub use usage::Quota;
pub use user::User;
pub use users::{Profile, Purpose, Users};

use crate::{Blocked, Config, Host, Traffic};
use activity::{Activity, SAMPLE_INTERVAL, Work};
use clock::{Stamper, Steps};
use hub::{Hub, Shown};
use key_log::Keys;
use limits::Pools;
use revocations::Revocations;
use topics::Topics;
use trails::Trails;
use tries::Tries;

/// How long the health check waits for a neighbour.
const PING_TIME: Duration = Duration::from_secs(4);
/// The core answers sooner. This holds when the core or the disk is stuck.
const DEADLINE: Duration = mesh::DEADLINE.saturating_add(Duration::from_secs(1));
/// A crash forgets about this much of what users have used.
const USAGE_INTERVAL: Duration = Duration::from_secs(60);
/// A deleted `users.json` is written again within this.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Between two saves of the topics' times, so that many receipts share one.
const SAVE_PAUSE: Duration = Duration::from_millis(10);
/// Health checks need no token, so they must not be able to flood the core.
const MAX_REPORTS: usize = 8;
const KEYS_FOLDER: &str = "idempotency";
const TOPIC_TIMES_FILE: &str = "topic-times";

pub struct Service {
    pub id: NodeId,
    pub users: Users,
    pub chat: chat::Chat,
    pub switch: Arc<Switch>,
    pub activity: Mutex<Activity>,
    blocked: Arc<ArcSwap<Blocked>>,
    pub trails: Arc<Trails>,
    hub: Hub,
    keys: Keys,
    revocations: Revocations,
    tries: Mutex<Tries>,
    stamper: Stamper,
    steps: Steps,
    topics: Topics,
    pools: Pools,
    reports: Semaphore,
    traffic: Traffic,
    totals: Totals,
}

/// Counted since the node started.
#[derive(Default, Serialize)]
struct Totals {
    /// Requests that never reached the core, because of a rate or a limit.
    api_requests_shed: AtomicU64,
    /// Clients that fell too far behind.
    api_clients_dropped: AtomicU64,
}

/// What users hold now.
#[derive(Serialize)]
struct Usage {
    connections: usize,
    sessions: usize,
    subscriptions: usize,
    in_flight_bytes: usize,
    buffer_bytes: usize,
    unread_bytes: usize,
    idempotency_keys: usize,
}

impl Service {
    /// Users share `connections` among them.
    pub fn open(config: &Config, host: Host, connections: usize) -> anyhow::Result<Self> {
        let (topics, chat) = (Topics::open(&host)?, chat::Chat::new(config, &host));
        let pools = Pools::new(config, connections);
        let trails = Trails::open(host.data.join(trails::FOLDER))?;
        let shown = Shown::open(clock::wall_clock(), host.data.join(TOPIC_TIMES_FILE))?;
        let max_backlog = limits::bytes(config.max_backlog);
        let blocked = Arc::new(ArcSwap::from_pointee(config.blocked.clone()));
        let switch =
            Arc::new(Switch::new(host.wake, max_backlog, pools.unread.clone(), blocked.clone()));
        Ok(Self {
            id: host.identity.id(),
            revocations: Revocations::new(
                host.namespace.topic(&revocations_topic(&host.identity))?,
                &host.data,
            ),
            topics,
            users: Users::open(config, &host.home, &host.data, &host.identity, pools.clone())?,
            blocked,
            chat,
            hub: Hub::new(switch.clone(), trails.clone(), shown),
            trails,
            keys: Keys::open(host.data.join(KEYS_FOLDER), config, switch.clone())?,
            switch,
            activity: Mutex::default(),
            tries: Mutex::default(),
            stamper: Stamper::default(),
            steps: Steps::default(),
            pools,
            reports: Semaphore::new(MAX_REPORTS),
            traffic: host.traffic,
            totals: Totals::default(),
        })
    }

    /// Must run for subscribers to hear anything.
    pub async fn run(self: Arc<Self>) {
        self.resume_chat();
        tokio::join!(
            self.users.expire_devices(),
            self.hub.run(),
            self.trails.run(),
            self.switch.expire_reads(),
            self.switch.start_shared_pages(),
            self.record_activity(),
            self.follow_allowance(),
            self.clone().keep_revocations(),
            self.clone().save_topic_times(),
            self.clone().keep_users_file(),
            self.clone().roll_usage()
        );
    }

    /// Saves what the next start needs. No request may follow.
    pub fn close(&self) {
        self.chat.close();
        self.users.close();
        self.trails.save();
        self.hub.shown.save(clock::wall_clock());
    }

    pub fn reload(&self, config: &Config, home: &Path) -> anyhow::Result<()> {
        self.users.reload(config, home)?;
        self.blocked.store(Arc::new(config.blocked.clone()));
        Ok(())
    }

    /// It changes most while the node is first learning of the stores.
    async fn follow_allowance(&self) {
        let mut pause = Duration::from_millis(100);
        loop {
            tokio::time::sleep(pause).await;
            pause = USAGE_INTERVAL.min(2 * pause);
            _ = self.status().await;
        }
    }

    async fn save_topic_times(self: Arc<Self>) {
        loop {
            self.hub.shown.needs_saving().await;
            let service = self.clone();
            _ = tokio::task::spawn_blocking(move || service.hub.shown.save(clock::wall_clock()))
                .await;
            tokio::time::sleep(SAVE_PAUSE).await;
        }
    }

    async fn keep_users_file(self: Arc<Self>) {
        loop {
            tokio::time::sleep(FILE_CHECK_INTERVAL).await;
            let service = self.clone();
            _ = tokio::task::spawn_blocking(move || service.users.keep_file()).await;
        }
    }

    async fn roll_usage(self: Arc<Self>) {
        loop {
            tokio::time::sleep(USAGE_INTERVAL).await;
            let service = self.clone();
            let save = move || {
                service.users.roll_usage(false);
                service.users.refresh_revocations();
            };
            _ = tokio::task::spawn_blocking(save).await;
        }
    }

    async fn record_activity(&self) {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            // What a missed sample would have counted, the next one counts.
            let Ok(peers) = self.peers().await else { continue };
            let totals = peers.iter().map(|peer| (peer.id, Work::of(self.id, peer))).collect();
            self.activity.lock().sample(clock::wall_clock().0 / 1_000_000, totals);
        }
    }

    pub fn authenticate(&self, token: &str) -> Result<Arc<User>, Refusal> {
        self.users.find(token, Purpose::Any)
    }

    pub async fn status(&self) -> Result<Box<mesh::Status>, Refusal> {
        match self.ask(Command::Status).await? {
            Reply::Status(mut status) => {
                let own = self.users.suspension().map(str::to_owned).or_else(|| self.keys.fault());
                let owed = || self.owes_revocations().then(|| client::REVOCATIONS_OWED.into());
                status.warning = own.or(status.warning).or_else(|| self.chat.fault()).or_else(owed);
                status.not_ready = status.not_ready.or(self.users.doubt().map(str::to_owned));
                let amounts = status.allowance.map(|it| [it.store_bytes, it.read_bytes]);
                let stores = status.allowance.map_or(0, |it| it.stores);
                self.users.commons.set_allowance(amounts.unwrap_or([u64::MAX; 2]), stores);
                self.users.commons.set_straits(status.straits.clone());
                self.users.commons.set_traffic(status.budgets.traffic);
                if let Some(ahead) = status.clock_ahead_seconds {
                    let theirs = clock::wall_clock().0.saturating_add_signed((-ahead * 1e6) as i64);
                    self.users.confirm_time(base::Stamp(theirs));
                }
                Ok(status)
            }
            other => unreachable!("the core answered Status with {other:?}"),
        }
    }

    /// The core's status, with the shell's and the gateway's figures added.
    pub async fn report(&self) -> Result<serde_json::Value, Refusal> {
        let mut report = serde_json::json!(self.status().await?);
        for more in [serde_json::json!((self.traffic)()), serde_json::json!(self.totals)] {
            for (name, value) in more.as_object().into_iter().flatten() {
                report["counters"][name] = value.clone();
            }
        }
        report["api"] = serde_json::json!(Usage {
            connections: self.pools.connections.used(),
            sessions: self.switch.sessions(),
            subscriptions: self.pools.subscriptions.used(),
            in_flight_bytes: self.pools.in_flight.used() + self.pools.backlogs.used(),
            buffer_bytes: self.pools.buffers.used(),
            unread_bytes: self.pools.unread.used(),
            idempotency_keys: self.keys.count(),
        });
        report["users_restored"] = self.users.are_restored().into();
        report["revocations_owed"] = self.owes_revocations().into();
        Ok(report)
    }

    pub async fn peers(&self) -> Result<Vec<ledger::PeerReport>, Refusal> {
        match self.ask(Command::Peers).await? {
            Reply::Peers(peers) => Ok(peers),
            other => unreachable!("the core answered Peers with {other:?}"),
        }
    }

    pub async fn operators(&self) -> Result<ledger::Operators, Refusal> {
        match self.ask(Command::Operators).await? {
            Reply::Operators(operators) => Ok(*operators),
            other => unreachable!("the core answered Operators with {other:?}"),
        }
    }

    pub async fn leave(&self) -> Result<(), Refusal> {
        let status = self.status().await?;
        let Some(store) = status.store else {
            return Err(invalid("this node stores nothing, so it can simply be stopped"));
        };
        if !store.leaving && status.stores <= base::COPIES {
            return Err(invalid("too few stores would remain for three copies; add one first"));
        }
        self.switch.submit([(Call { session: 0, number: 0 }, Command::Leave)]);
        Ok(())
    }

    /// The status once a neighbour has lately been heard, or none answers.
    pub async fn tested_status(&self) -> Result<Box<mesh::Status>, Refusal> {
        let began = std::time::Instant::now();
        loop {
            let mut status = self.status().await?;
            if status.is_unheard && began.elapsed() > PING_TIME {
                status
                    .not_ready
                    .get_or_insert("no neighbour answers; check that UDP gets through".into());
            }
            if !status.is_unheard || status.not_ready.is_some() {
                return Ok(status);
            }
            self.switch.submit([(Call { session: 0, number: 0 }, Command::Ping)]);
            tokio::time::sleep(PING_TIME / 100).await;
        }
    }

    pub fn test_address(&self) {
        self.switch.submit([(Call { session: 0, number: 0 }, Command::TestAddress)]);
    }

    pub async fn give_up(&self, store: NodeId) -> Result<(), Refusal> {
        match self.ask(Command::GiveUp(store)).await? {
            Reply::GivenUp(true) => Ok(()),
            Reply::GivenUp(false) => Err(invalid(
                "that is no fellow keeper that this node has lost; ask a store that waits for it",
            )),
            other => unreachable!("the core answered GiveUp with {other:?}"),
        }
    }

    pub async fn revoke(&self, revocation: membership::Revocation) -> Result<(), Refusal> {
        match self.ask(Command::Revoke(Box::new(revocation))).await? {
            Reply::Revoked(Err(error @ membership::Error::Unsaved)) => {
                Err(Refusal::new(Code::Unavailable, error.to_string()))
            }
            Reply::Revoked(result) => result.map_err(invalid),
            other => unreachable!("the core answered Revoke with {other:?}"),
        }
    }

    pub async fn import(
        &self,
        records: Vec<(base::Record, base::Stamp)>,
    ) -> Result<mesh::Imported, Refusal> {
        match self.call(Command::Import(records)).await? {
            Reply::Imported(Err(base::Refusal::Invalid)) => Err(invalid(format!(
                "an import needs a listed store, and 1 to {} records of one topic",
                mesh::MAX_IMPORT
            ))),
            Reply::Imported(result) => result.map_err(refused),
            other => unreachable!("the core answered Import with {other:?}"),
        }
    }

    async fn ask(&self, command: Command) -> Result<Reply, Refusal> {
        let answer = async {
            let _turn = self.reports.acquire().await;
            self.call(command).await
        };
        tokio::time::timeout(DEADLINE, answer).await.map_err(|_| too_late())?
    }

    /// A command of the node's own, which counts against no user.
    async fn call(&self, command: Command) -> Result<Reply, Refusal> {
        let answer = async {
            let line = self.switch.connect(usize::MAX);
            self.switch.submit([(line.call(0), command)]);
            loop {
                let mut replies = line.mailbox.take().await.ok()?.replies().map(|it| it.1);
                if let Some(reply) = replies.find(|it| !matches!(it, Reply::Tried { .. })) {
                    return Some(reply);
                }
            }
        };
        tokio::time::timeout(DEADLINE, answer).await.ok().flatten().ok_or_else(too_late)
    }

    /// Counts a request that is turned away at the door.
    fn shed(&self, code: Code, message: &'static str) -> Refusal {
        self.totals.api_requests_shed.fetch_add(1, Relaxed);
        Refusal::new(code, message)
    }
}

/// A parser's error may quote all of its input, so only the two ends of a long `cause` are kept.
pub fn invalid(cause: impl ToString) -> Refusal {
    const END: usize = 250;
    let mut cause = cause.to_string();
    if cause.len() > 2 * END {
        let (head, tail) =
            (cause.floor_char_boundary(END), cause.ceil_char_boundary(cause.len() - END));
        cause = [&cause[..head], "...", &cause[tail..]].concat();
    }
    Refusal::new(Code::Invalid, cause)
}

pub fn too_late() -> Refusal {
    Refusal::new(Code::Unavailable, "no answer came in time; retry, a publish with the same key")
}

pub fn no_buffers() -> Refusal {
    Refusal::new(
        Code::Overloaded,
        "this user's connections hold too many large messages; close some",
    )
}

pub fn too_large() -> Refusal {
    Refusal::new(Code::TooLarge, format!("{}; split it", base::RecordError::Payload))
}

/// Puts the network's reason in the API's terms.
fn refused(refusal: base::Refusal) -> Refusal {
    let code = match refusal {
        base::Refusal::Throttled | base::Refusal::NearAllowance => Code::Throttled,
        base::Refusal::OverQuota | base::Refusal::OverAllowance => Code::OverQuota,
        _ if refusal.is_for_load() => Code::Overloaded,
        _ => Code::Unavailable,
    };
    Refusal::new(code, refusal.to_string()).with_retry_after(refusal.retry_after())
}
