//! Keeps one user from starving the others.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use base::{Bucket, Instant, Rate};
use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Config;

/// The last eighth of a pool is its reserve.
const RESERVE: usize = 8;
/// That is for users who hold less than this part of what is left of it.
const MODEST: usize = 8;

/// A resource of the whole node.
pub struct Pool {
    capacity: usize,
    used: AtomicUsize,
    /// Rings when a user takes from it while it is short.
    bell: Notify,
}

impl Pool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, used: AtomicUsize::new(0), bell: Notify::new() })
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn free(&self) -> usize {
        self.capacity.saturating_sub(self.used())
    }

    /// Returns once less than a quarter is free.
    pub async fn run_short(&self) {
        while self.free() >= self.quarter() {
            self.bell.notified().await;
        }
    }

    /// Counts what is held already, whatever the capacity.
    pub fn add(&self, amount: usize) {
        self.used.fetch_add(amount, Relaxed);
    }

    pub fn remove(&self, amount: usize) {
        self.used.fetch_sub(amount, Relaxed);
    }

    pub fn is_overdrawn(&self) -> bool {
        self.used() > self.capacity
    }

    pub fn quarter(&self) -> usize {
        self.capacity.div_ceil(4)
    }

    pub fn share(self: &Arc<Self>, ceiling: usize) -> Arc<Share> {
        Arc::new(Share { pool: self.clone(), ceiling, used: AtomicUsize::new(0) })
    }
}

#[derive(Clone)]
pub struct Pools {
    pub connections: Arc<Pool>,
    pub subscriptions: Arc<Pool>,
    /// Bytes of requests that wait for the core, and of pages until they are written.
    pub in_flight: Arc<Pool>,
    /// Bytes of the pages of resumed streams, apart so that a crowd of those holds up no request.
    pub backlogs: Arc<Pool>,
    /// Bytes by which large messages have swollen connections' buffers, and those that resumed
    /// streams remember.
    pub buffers: Arc<Pool>,
    /// Bytes of what clients have yet to read, but for pages. A shared message counts once.
    pub unread: Arc<Pool>,
}

impl Pools {
    pub fn new(config: &Config, connections: usize) -> Self {
        Self {
            connections: Pool::new(connections),
            subscriptions: Pool::new(config.max_subscriptions.get()),
            in_flight: Pool::new(bytes(config.max_in_flight)),
            backlogs: Pool::new(bytes(config.max_in_flight).div_ceil(2)),
            buffers: Pool::new(bytes(config.max_buffers)),
            unread: Pool::new(bytes(config.max_backlog).saturating_mul(2)),
        }
    }
}

/// One user's part of a pool. A user may take more only while holding less than is left free,
/// so one greedy user gets half at most, and two a third each. A dozen who come one after the other
/// would leave nothing, so the pool has a reserve, and slow clients lose theirs.
pub struct Share {
    pool: Arc<Pool>,
    ceiling: usize,
    used: AtomicUsize,
}

impl Share {
    /// An empty one.
    pub fn lease(self: &Arc<Self>) -> Lease {
        Lease { share: self.clone(), held: 0 }
    }

    pub fn take(self: &Arc<Self>, amount: usize) -> Option<Lease> {
        let mut lease = self.lease();
        lease.take(amount).then_some(lease)
    }

    /// What the user holds through this share, if it is one of `pool`.
    pub fn used_of(&self, pool: &Pool) -> usize {
        if std::ptr::eq(&*self.pool, pool) { self.used.load(Relaxed) } else { 0 }
    }

    /// Whether the user holds less than a quarter of what they could.
    pub fn is_ample(&self) -> bool {
        self.used.load(Relaxed) < self.limit(0) / 4
    }

    /// Whether half of the pool is free.
    pub fn has_ample_pool(&self) -> bool {
        self.pool.used() < self.pool.capacity / 2
    }

    /// What the user must hold less than, to get `amount` more.
    fn limit(&self, amount: usize) -> usize {
        let reserve = self.pool.capacity / RESERVE;
        // A pool that has been set smaller than one page still serves it.
        let left = self.pool.free().saturating_sub(amount.saturating_sub(1).min(reserve));
        self.ceiling.min(if left >= reserve { left } else { left.div_ceil(MODEST) })
    }
}

/// A part of a share, returned when dropped.
pub struct Lease {
    share: Arc<Share>,
    held: usize,
}

impl Lease {
    /// Threads that race may each pass the limit by one `amount`.
    #[must_use]
    pub fn take(&mut self, amount: usize) -> bool {
        let allowed = self.share.used.load(Relaxed) < self.share.limit(amount);
        if allowed {
            self.add(amount);
        }
        allowed
    }

    fn add(&mut self, amount: usize) {
        self.held += amount;
        self.share.used.fetch_add(amount, Relaxed);
        let pool = &self.share.pool;
        pool.add(amount);
        if pool.free() < pool.quarter() {
            pool.bell.notify_one();
        }
    }

    pub fn give_back(&mut self, amount: usize) {
        self.held -= amount;
        self.share.used.fetch_sub(amount, Relaxed);
        self.share.pool.remove(amount);
    }

    /// Puts the true amount in the place of an estimate.
    pub fn settle(&mut self, amount: usize) {
        self.give_back(self.held);
        self.add(amount);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.give_back(self.held);
    }
}

pub struct RateLimit {
    rate: Rate,
    bucket: Mutex<Bucket>,
}

impl RateLimit {
    pub fn new(rate: NonZero<u32>, burst: NonZero<u32>) -> Self {
        Self { rate: Rate::new(rate.get().into(), burst.get().into()), bucket: Mutex::default() }
    }

    /// Whoever may make one request may make `count` at once, and waits longer for the next.
    pub fn allow(&self, now: Instant, count: usize) -> bool {
        let mut bucket = self.bucket.lock();
        let allowed = bucket.left(now, self.rate) >= 1.0;
        if allowed {
            bucket.spend(now, self.rate, count as f64);
        }
        allowed
    }

    pub fn give_back(&self, now: Instant) {
        self.bucket.lock().spend(now, self.rate, -1.0);
    }
}

pub fn bytes(size: ByteSize) -> usize {
    size.as_u64().try_into().unwrap_or(usize::MAX)
}

/// Open files that are kept for notifications whose answers are late, if the process has plenty.
pub fn files_for_silent_receivers(max_files: usize) -> usize {
    (max_files.saturating_sub(1024) / 4).min(1152)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_user_leaves_room_for_the_next() {
        let pool = Pool::new(1024);
        let mut leases = [1024, 1024, 100].map(|ceiling| pool.share(ceiling).lease());
        let taken = leases.each_mut().map(|lease| (0..).take_while(|_| lease.take(1)).count());
        assert_eq!(taken, [512, 256, 100]);
        drop(leases);
        assert_eq!(pool.used(), 0);
    }

    #[test]
    fn twenty_greedy_users_leave_room_for_a_modest_one() {
        let pool = Pool::new(256 << 20);
        let mut leases = [(); 20].map(|()| pool.share(pool.quarter()).lease());
        leases.iter_mut().for_each(|lease| while lease.take(256 << 10) {});
        assert!(pool.share(pool.quarter()).take(256 << 10).is_some_and(|_| !pool.is_overdrawn()));
    }

    #[test]
    fn a_rate_allows_its_burst_and_then_its_rate() {
        let limit = RateLimit::new(NonZero::new(10).unwrap(), NonZero::new(5).unwrap());
        let allowed_at = |ms: u64| (0..).take_while(|_| limit.allow(Instant(ms * 1000), 1)).count();
        assert_eq!([0, 99, 301, 60_000].map(allowed_at), [5, 0, 3, 5]);
    }
}
