//! One user of a running node, with all that they hold.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use client::{Code, Refusal};
use parking_lot::Mutex;

use super::limits::{Pool, Pools, RateLimit, Share};
use super::mailbox::Mailbox;
use super::usage::Usage;
use super::users::Profile;
use crate::Config;

pub struct User {
    pub name: String,
    pub is_admin: bool,
    /// From 1 up. It means nothing after a restart.
    pub number: u32,
    pub connections: Arc<Share>,
    pub(super) rate: Option<RateLimit>,
    pub(super) usage: Arc<Usage>,
    pub(super) subscriptions: Arc<Share>,
    pub(super) in_flight: Arc<Share>,
    /// `None` for the admin.
    pub(super) buffers: Option<Arc<Share>>,
    /// The bytes of the longest page lately.
    pub(super) recent_page: AtomicUsize,
    /// The mailboxes of open sessions. `None` once revoked.
    mailboxes: Mutex<Option<Vec<Weak<Mailbox>>>>,
}

impl User {
    pub(super) fn new(
        profile: &Profile,
        usage: Arc<Usage>,
        config: &Config,
        pools: &Pools,
    ) -> Arc<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        let is_admin = profile.name == config.admin_name;
        let share = |pool: &Arc<Pool>, most| pool.share(if is_admin { usize::MAX } else { most });
        let rate = profile.rate.map_or(0, |rate| rate.get() as usize);
        Arc::new(Self {
            name: profile.name.clone(),
            is_admin,
            number: MADE.fetch_add(1, Relaxed) + 1,
            connections: share(&pools.connections, config.user_connections.get().max(rate)),
            rate: profile.rate.zip(profile.burst).map(|(rate, burst)| RateLimit::new(rate, burst)),
            usage,
            subscriptions: share(&pools.subscriptions, config.user_subscriptions.get().max(rate)),
            in_flight: share(&pools.in_flight, pools.in_flight.quarter()),
            buffers: (!is_admin).then(|| pools.buffers.share(pools.buffers.quarter())),
            recent_page: AtomicUsize::new(0),
            mailboxes: Mutex::new(Some(Vec::new())),
        })
    }

    /// Arranges for `mailbox` to be closed when this user is revoked.
    pub(super) fn enrol(&self, mailbox: &Arc<Mailbox>) -> Result<(), Refusal> {
        let mut mailboxes = self.mailboxes.lock();
        let mailboxes = mailboxes.as_mut().ok_or_else(revoked)?;
        if mailboxes.len() == mailboxes.capacity() {
            mailboxes.retain(|mailbox| mailbox.strong_count() > 0);
            mailboxes.reserve(mailboxes.len());
        }
        mailboxes.push(Arc::downgrade(mailbox));
        Ok(())
    }

    pub(super) fn revoke(&self) {
        let mailboxes = self.mailboxes.lock().take().unwrap_or_default();
        mailboxes.iter().filter_map(Weak::upgrade).for_each(|mailbox| mailbox.close(revoked()));
    }
}

fn revoked() -> Refusal {
    Refusal::new(Code::Unauthorized, "the token has been revoked; ask the operator")
}
