//! One user of a running node, with all that they hold.

use std::num::NonZero;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use client::{Code, Refusal};
use parking_lot::Mutex;

use super::limits::{Pool, Pools, RateLimit, Share};
use super::usage::{Kind, Usage};
use crate::Config;
use crate::log::{ADMIN, Device, Id, Person};
use crate::trust::Trust;

/// The log is in memory and keeps all for good, so a quota that is meant for messages is no limit for it.
/// These bytes a second are about 1 MB a day.
const GROWTH_RATE: NonZero<u32> = NonZero::new(12).unwrap();
const GROWTH_BURST: NonZero<u32> = NonZero::new(4 << 20).unwrap();

/// What ends with a user's token.
pub trait Revocable: Send + Sync + 'static {
    fn revoke(&self, reason: Refusal);
}

pub struct User {
    /// That of their record in the log, whatever their token.
    pub id: Id,
    pub name: String,
    pub is_admin: bool,
    /// `None` for the user's own token.
    pub device: Option<Device>,
    /// See [`Person::key`].
    pub key: String,
    pub token_hash: Id,
    /// From 1 up. It means nothing after a restart.
    pub number: u32,
    pub connections: Arc<Share>,
    pub rate: Option<Arc<RateLimit>>,
    /// For the bytes that they add to the users' log.
    pub(super) growth: Arc<RateLimit>,
    pub usage: Arc<Usage>,
    pub subscriptions: Arc<Share>,
    pub in_flight: Arc<Share>,
    pub backlogs: Arc<Share>,
    /// `None` for the admin.
    pub buffers: Option<Arc<Share>>,
    /// For what resumed streams remember. `None` for the admin.
    pub streams: Option<Arc<Share>>,
    /// For what IRC connections know of rooms. It is in no pool, since it lasts as long as they do.
    pub seats: Arc<Share>,
    /// The bytes of the longest page lately.
    pub recent_page: AtomicUsize,
    is_revoked: AtomicBool,
    /// `None` for the admin, whom no other node can revoke.
    trust: Option<Arc<Trust>>,
    /// Those of open sessions.
    mailboxes: Mutex<Vec<Weak<dyn Revocable>>>,
}

impl User {
    pub(super) fn new(
        person: &Person,
        token_hash: Id,
        usage: Arc<Usage>,
        config: &Config,
        (pools, trust): (&Pools, &Arc<Trust>),
    ) -> Arc<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        let is_admin = person.id == ADMIN;
        let share = |pool: &Arc<Pool>, most| pool.share(if is_admin { usize::MAX } else { most });
        let buffers = || (!is_admin).then(|| pools.buffers.share(pools.buffers.quarter()));
        let rate = person.rate.map_or(0, |rate| rate.get() as usize);
        Arc::new(Self {
            id: person.id,
            name: person.name.clone(),
            is_admin,
            device: None,
            key: person.key(),
            token_hash,
            number: MADE.fetch_add(1, Relaxed) + 1,
            connections: share(&pools.connections, config.user_connections.get().max(rate)),
            rate: person
                .rate
                .zip(person.burst)
                .map(|(rate, burst)| RateLimit::new(rate, burst).into()),
            growth: RateLimit::new(GROWTH_RATE, GROWTH_BURST).into(),
            usage,
            subscriptions: share(&pools.subscriptions, config.user_subscriptions.get().max(rate)),
            in_flight: share(&pools.in_flight, pools.in_flight.quarter()),
            backlogs: share(&pools.backlogs, pools.in_flight.quarter()),
            buffers: buffers(),
            streams: buffers(),
            seats: share(&Pool::new(usize::MAX), pools.buffers.quarter()),
            recent_page: AtomicUsize::new(0),
            is_revoked: AtomicBool::new(false),
            trust: (!is_admin).then(|| trust.clone()),
            mailboxes: Mutex::default(),
        })
    }

    /// The same user, with the same shares, under another token.
    pub(super) fn on(&self, device: Option<Device>, token_hash: Id) -> Arc<Self> {
        Arc::new(Self {
            id: self.id,
            name: self.name.clone(),
            is_admin: false,
            device,
            key: self.key.clone(),
            token_hash,
            number: self.number,
            connections: self.connections.clone(),
            rate: self.rate.clone(),
            growth: self.growth.clone(),
            usage: self.usage.clone(),
            subscriptions: self.subscriptions.clone(),
            in_flight: self.in_flight.clone(),
            backlogs: self.backlogs.clone(),
            buffers: self.buffers.clone(),
            streams: self.streams.clone(),
            seats: self.seats.clone(),
            trust: self.trust.clone(),
            recent_page: AtomicUsize::new(0),
            is_revoked: AtomicBool::new(false),
            mailboxes: Mutex::default(),
        })
    }

    /// A token is shown once, and the connection may go on for long. So each request asks this.
    pub fn admit(&self) -> Result<(), Refusal> {
        self.check()?;
        self.trust.iter().try_for_each(|it| it.check())
    }

    /// Whether the token is known to have ended.
    pub fn check(&self) -> Result<(), Refusal> {
        let has_expired = self.device.as_ref().is_some_and(Device::has_expired);
        if has_expired || self.is_revoked.load(Relaxed) { Err(revoked()) } else { Ok(()) }
    }

    /// The memory of `pool` that this user's connections hold.
    pub fn memory(&self, pool: &Pool) -> usize {
        let shares = [&self.in_flight, &self.backlogs].into_iter().chain(&self.buffers);
        shares.map(|share| share.used_of(pool)).sum()
    }

    /// Whether this token reaches topics, in the way of `kind`.
    pub fn check_topics(&self, kind: Kind) -> Result<(), Refusal> {
        self.device.iter().try_for_each(|device| device.check_topics(kind))
    }

    /// Arranges for `mailbox` to be closed when this user is revoked.
    pub fn enrol(&self, mailbox: &Arc<impl Revocable>) -> Result<(), Refusal> {
        let mut mailboxes = self.mailboxes.lock();
        self.admit()?;
        if mailboxes.len() == mailboxes.capacity() {
            mailboxes.retain(|mailbox| mailbox.strong_count() > 0);
            let open = mailboxes.len();
            mailboxes.reserve(open);
        }
        mailboxes.push(Arc::downgrade(mailbox) as _);
        Ok(())
    }

    pub(super) fn revoke(&self) {
        self.is_revoked.store(true, Relaxed);
        self.end_sessions(&revoked());
    }

    pub(super) fn end_sessions(&self, reason: &Refusal) {
        let mailboxes = std::mem::take(&mut *self.mailboxes.lock());
        mailboxes.iter().filter_map(Weak::upgrade).for_each(|it| it.revoke(reason.clone()));
    }
}

fn revoked() -> Refusal {
    Refusal::new(Code::Unauthorized, "the token has been revoked, or has expired; ask the operator")
}
