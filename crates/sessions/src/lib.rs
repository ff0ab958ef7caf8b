//! What every protocol needs: who a user is, what they may do, and the way to the core.
//!
//! A protocol calls [`Service::authenticate`], opens a [`Session`], and moves requests in and
//! [`Outcome`]s out.
//!
//! | module | job |
//! |---|---|
//! | `session` | one connection's requests, and what becomes of them |
//! | `switch`, `mailbox` | the way to the core, and what waits for each caller |
//! | `publishing`, `topics`, [`clock`] | a publish, its seal and its time |
//! | `key_log`, `key_table`, `tries` | what makes a retry the same message |
//! | `reads`, `shared_pages` | pages, and their turns |
//! | `subscriptions`, `hub`, `remembered` | live messages, shared among users, and resuming |
//! | `trails` | where IRC's channels have been |
//! | `charges`, `brake`, `screening` | what a request costs, when it must wait, and what is left out |
//! | `users_log` | the users' log, kept in the network |
//! | `siblings` | the other nodes that serve those users |
//! | `activity`, `bill` | the history of the node's work, and of its bytes |
//! | `config`, `host`, [`json`] | settings, the node around, and the shapes of answers |

mod activity;
mod behind_disk;
mod bill;
mod brake;
mod charges;
pub mod clock;
mod config;
mod host;
mod hub;
pub mod json;
mod key_log;
mod key_table;
mod lost_keys;
mod mailbox;
mod producers;
mod publishing;
mod reads;
mod remembered;
mod runs;
mod screening;
mod session;
mod shared_pages;
mod siblings;
mod subscriptions;
mod switch;
mod topics;
mod trails;
mod tries;
mod users_log;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use base::NodeId;
use client::{Code, Refusal, invalid};
use mesh::{Call, Command, Reply};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;
use users::{KEYS_FOLDER, Place, Pools, User, Users};

pub use bill::FILE as BILL_FILE;
pub use config::{Blocked, Config};
pub use host::{Host, Traffic};
pub use hub::Shown;
pub use mailbox::{Delivery, Item, MAX_LINES, MESSAGE_OVERHEAD, Mail, size};
pub use publishing::Time;
pub use reads::Read;
pub use session::{Outcome, REQUEST_COST, Session};
pub use siblings::unfit;
pub use switch::{Line, Switch};

use activity::{Activity, SAMPLE_INTERVAL};
use bill::{Bill, Bytes};
use clock::{Stamper, Steps};
use hub::Hub;
use key_log::Keys;
use topics::Topics;
use trails::Trails;
use tries::Tries;
use users_log::UsersLog;

/// How long the health check waits for a neighbour.
const PING_TIME: Duration = Duration::from_secs(4);
/// The core answers sooner. This holds when the core or the disk is stuck.
pub const DEADLINE: Duration = mesh::DEADLINE.saturating_add(Duration::from_secs(1));
/// A crash forgets about this much of what users have used.
const USAGE_INTERVAL: Duration = Duration::from_secs(60);
/// Within this a deleted `users.db` is written again, and what a command has added to it holds.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Between two saves of the topics' times, so that many receipts share one.
const SAVE_PAUSE: Duration = Duration::from_millis(10);
/// Health checks need no token, so they must not be able to flood the core.
const MAX_REPORTS: usize = 8;
const TOPIC_TIMES_FILE: &str = "topic-times";

pub struct Service {
    pub id: NodeId,
    pub users: Users,
    pub switch: Arc<Switch>,
    pub activity: Mutex<Activity>,
    pub bill: Bill,
    pub blocked: Arc<ArcSwap<Blocked>>,
    pub trails: Arc<Trails>,
    pub hub: Hub,
    /// Tells of a fault of the ports, for the status's warning.
    pub port_fault: std::sync::OnceLock<Box<dyn Fn() -> Option<String> + Send + Sync>>,
    keys: Keys,
    users_log: UsersLog,
    /// The last [check](Self::check_fitness), and when it ended.
    fitness: tokio::sync::Mutex<Option<(std::time::Instant, Result<(), Refusal>)>>,
    tries: Mutex<Tries>,
    pub stamper: Stamper,
    steps: Steps,
    pub topics: Topics,
    pub pools: Pools,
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
        let topics = Topics::open(&host)?;
        let pools = Pools::new(&config.users, connections);
        let Host { home, data, identity, is_throwaway, .. } = &host;
        let place = Place { home, data, identity, is_throwaway: *is_throwaway };
        let users = Users::open(&config.users, place, pools.clone())?;
        let users_log = UsersLog::new(&host)?;
        let trails = Trails::open(host.data.join(trails::FOLDER))?;
        let shown = Shown::open(clock::wall_clock(), host.data.join(TOPIC_TIMES_FILE))?;
        let bill = (!is_throwaway).then(|| data.join(bill::FILE));
        let bill = Bill::open(bill, clock::now().instant, Bytes::counted(&(host.traffic)()));
        bill.restore(&home.join(bill::FILE));
        let max_backlog = users::bytes(config.users.max_backlog);
        let blocked = Arc::new(ArcSwap::from_pointee(config.blocked.clone()));
        let switch =
            Arc::new(Switch::new(host.wake, max_backlog, pools.unread.clone(), blocked.clone()));
        Ok(Self {
            port_fault: Default::default(),
            id: host.identity.id(),
            users_log,
            fitness: Default::default(),
            topics,
            users,
            blocked,
            hub: Hub::new(switch.clone(), trails.clone(), shown),
            trails,
            keys: Keys::open(
                host.data.join(KEYS_FOLDER),
                (host.identity.id(), host.has_run_before),
                config,
                switch.clone(),
            )?,
            switch,
            activity: Mutex::default(),
            bill,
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
        // Apart, or each live message would have all the rest polled.
        let (mut apart, service) = (tokio::task::JoinSet::new(), self.clone());
        apart.spawn(async move { service.hub.run().await });
        tokio::join!(
            self.users.expire_devices(),
            self.trails.run(),
            self.switch.expire_reads(),
            self.switch.start_shared_pages(),
            self.record_activity(),
            self.follow_allowance(),
            self.clone().keep_users_log(),
            self.clone().follow_siblings(),
            self.clone().save_topic_times(),
            self.clone().save_bill(),
            self.clone().keep_users_file(),
            self.clone().roll_usage()
        );
    }

    /// Saves what the next start needs. No request may follow.
    pub fn close(&self) {
        self.users.close();
        self.trails.save();
        self.sample_bill();
        self.bill.save();
        self.hub.shown.save(clock::wall_clock());
    }

    pub fn reload(&self, config: &Config, home: &Path) -> anyhow::Result<()> {
        self.users.reload(&config.users, home)?;
        self.blocked.store(Arc::new(config.blocked.clone()));
        Ok(())
    }

    /// It changes most while the node is first learning of the stores.
    async fn follow_allowance(&self) {
        let mut pause = Duration::from_millis(100);
        loop {
            tokio::time::sleep(pause).await;
            pause = USAGE_INTERVAL.min(2 * pause);
            _ = self.status(|| None).await;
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

    fn sample_bill(&self) {
        self.bill.sample(|| (clock::now(), Bytes::counted(&(self.traffic)())));
    }

    async fn save_bill(self: Arc<Self>) {
        loop {
            tokio::time::sleep(bill::SAVE_INTERVAL).await;
            self.sample_bill();
            let service = self.clone();
            _ = tokio::task::spawn_blocking(move || service.bill.save()).await;
        }
    }

    async fn keep_users_file(self: Arc<Self>) {
        loop {
            tokio::time::sleep(FILE_CHECK_INTERVAL).await;
            _ = self.with_users(Users::keep_files).await;
        }
    }

    async fn roll_usage(self: Arc<Self>) {
        loop {
            tokio::time::sleep(USAGE_INTERVAL).await;
            _ = self.with_users(|users| users.roll_usage(false)).await;
        }
    }

    async fn record_activity(&self) {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            // What a missed sample would have counted, the next one counts.
            let Ok(Reply::Work(totals)) = self.ask(Command::Work).await else { continue };
            let totals = totals.into_iter().collect();
            self.activity.lock().sample(clock::wall_clock().0 / 1_000_000, totals);
        }
    }

    pub fn authenticate(&self, token: &str) -> Result<Arc<User>, Refusal> {
        self.users.find(token)
    }

    /// `fault` tells of any in a layer above, for the status's warning.
    async fn status(
        &self,
        fault: impl Fn() -> Option<String>,
    ) -> Result<Box<mesh::Status>, Refusal> {
        match self.ask(Command::Status).await? {
            Reply::Status(mut status) => {
                let users = self.users.progress();
                let own = users.suspension().map(str::to_owned).or_else(|| self.keys.fault());
                status.warning = own.or(status.warning).or_else(fault).or_else(|| users.warning());
                status.not_ready = status.not_ready.or(users.not_ready().map(str::to_owned));
                self.users.hasten_read();
                status.warning = status.warning.or_else(|| self.port_fault.get()?());
                let amounts = status.allowance.map(|it| [it.store_bytes, it.read_bytes]);
                let stores = status.allowance.map_or(0, |it| it.stores);
                self.users.commons.set_allowance(amounts.unwrap_or([u64::MAX; 2]), stores);
                self.users.commons.set_straits(status.straits.clone());
                self.users.commons.set_traffic(status.budgets.traffic);
                neighbours_time(&status).into_iter().for_each(|it| self.users.confirm_time(it));
                Ok(status)
            }
            other => unreachable!("the core answered Status with {other:?}"),
        }
    }

    /// The core's status, with the shell's and the gateway's figures added.
    pub async fn report(
        &self,
        fault: impl Fn() -> Option<String>,
    ) -> Result<serde_json::Value, Refusal> {
        let mut report = serde_json::json!(self.status(fault).await?);
        for more in [serde_json::json!((self.traffic)()), serde_json::json!(self.totals)] {
            for (name, value) in more.as_object().into_iter().flatten() {
                report["counters"][name] = value.clone();
            }
        }
        self.sample_bill();
        report["bill"] = serde_json::json!(self.bill.month(clock::wall_clock()));
        report["api"] = serde_json::json!(Usage {
            connections: self.pools.connections.used(),
            sessions: self.switch.sessions(),
            subscriptions: self.pools.subscriptions.used(),
            in_flight_bytes: self.pools.in_flight.used() + self.pools.backlogs.used(),
            buffer_bytes: self.pools.buffers.used(),
            unread_bytes: self.pools.unread.used(),
            idempotency_keys: self.keys.count(),
        });
        report["users_restored"] = self.users.progress().suspension().is_some().into();
        report["siblings"] = serde_json::json!(self.users.siblings().addresses());
        report["revocations_owed"] = self.users.progress().owes_revocation.into();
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
        let status = self.status(|| None).await?;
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
    pub async fn tested_status(
        &self,
        fault: impl Fn() -> Option<String>,
    ) -> Result<Box<mesh::Status>, Refusal> {
        let began = std::time::Instant::now();
        loop {
            let mut status = self.status(&fault).await?;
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
            Reply::Revoked(Err(
                error @ (membership::Error::Unsaved | membership::Error::Unshared),
            )) => Err(Refusal::new(Code::Unavailable, error.to_string())),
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

    pub async fn ask(&self, command: Command) -> Result<Reply, Refusal> {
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
    pub fn shed(&self, code: Code, message: &'static str) -> Refusal {
        self.totals.api_requests_shed.fetch_add(1, Relaxed);
        Refusal::new(code, message)
    }
}

fn neighbours_time(status: &mesh::Status) -> Option<base::Stamp> {
    let ahead = status.clock_ahead_seconds?;
    Some(base::Stamp(clock::wall_clock().0.saturating_add_signed((-ahead * 1e6) as i64)))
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
pub fn refused(refusal: base::Refusal) -> Refusal {
    let code = match refusal {
        base::Refusal::Throttled | base::Refusal::NearAllowance => Code::Throttled,
        base::Refusal::OverQuota | base::Refusal::OverAllowance => Code::OverQuota,
        _ if refusal.is_for_load() => Code::Overloaded,
        _ => Code::Unavailable,
    };
    Refusal::new(code, refusal.to_string()).with_retry_after(refusal.retry_after())
}
