//! Keeps one user from starving the others.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use parking_lot::Mutex;

use crate::Config;

/// A resource of the whole node.
pub struct Pool {
    capacity: usize,
    used: AtomicUsize,
}

impl Pool {
    fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, used: AtomicUsize::new(0) })
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn share(self: &Arc<Self>) -> Arc<Share> {
        Arc::new(Share { pool: self.clone(), used: AtomicUsize::new(0) })
    }
}

#[derive(Clone)]
pub struct Pools {
    pub sessions: Arc<Pool>,
    pub subscriptions: Arc<Pool>,
    pub in_flight: Arc<Pool>,
}

impl Pools {
    pub fn new(config: &Config) -> Self {
        Self {
            sessions: Pool::new(config.max_connections),
            subscriptions: Pool::new(config.max_subscriptions),
            in_flight: Pool::new(bytes(config.max_in_flight)),
        }
    }
}

/// One user's part of a pool. A user may take more only while holding less than is left free,
/// so one greedy user gets half, two get a third each, and a newcomer always finds room.
pub struct Share {
    pool: Arc<Pool>,
    used: AtomicUsize,
}

impl Share {
    pub fn lease(self: &Arc<Self>) -> Lease {
        Lease { share: self.clone(), held: 0 }
    }
}

/// One session's part of a share, returned when dropped.
pub struct Lease {
    share: Arc<Share>,
    held: usize,
}

impl Lease {
    /// Threads that race may each pass the limit by one `amount`.
    #[must_use]
    pub fn take(&mut self, amount: usize) -> bool {
        let Share { pool, used } = &*self.share;
        if used.load(Relaxed) >= pool.capacity.saturating_sub(pool.used()) {
            return false;
        }
        used.fetch_add(amount, Relaxed);
        pool.used.fetch_add(amount, Relaxed);
        self.held += amount;
        true
    }

    pub fn give_back(&mut self, amount: usize) {
        self.held -= amount;
        self.share.used.fetch_sub(amount, Relaxed);
        self.share.pool.used.fetch_sub(amount, Relaxed);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.give_back(self.held);
    }
}

/// A token bucket, kept as the time at which it will be full again.
pub struct RateLimit {
    interval: Duration,
    depth: Duration,
    full_at: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(rate: NonZero<u32>, burst: NonZero<u32>, now: Instant) -> Self {
        let interval = Duration::from_secs(1) / rate.get();
        Self { interval, depth: interval * burst.get(), full_at: Mutex::new(now) }
    }

    pub fn allow(&self, now: Instant) -> bool {
        let mut full_at = self.full_at.lock();
        let later = now.max(*full_at) + self.interval;
        let allowed = later - now <= self.depth;
        if allowed {
            *full_at = later;
        }
        allowed
    }
}

pub fn bytes(size: ByteSize) -> usize {
    size.as_u64().try_into().unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_user_leaves_room_for_the_next() {
        let pool = Pool::new(1024);
        let mut leases = [(); 3].map(|()| pool.share().lease());
        let taken = leases.each_mut().map(|lease| (0..).take_while(|_| lease.take(1)).count());
        assert_eq!(taken, [512, 256, 128]);
        drop(leases);
        assert_eq!(pool.used(), 0);
    }

    #[test]
    fn a_rate_allows_its_burst_and_then_its_rate() {
        let start = Instant::now();
        let limit = RateLimit::new(NonZero::new(10).unwrap(), NonZero::new(5).unwrap(), start);
        let allowed_at =
            |ms| (0..).take_while(|_| limit.allow(start + Duration::from_millis(ms))).count();
        assert_eq!([0, 99, 300, 60_000].map(allowed_at), [5, 0, 3, 5]);
    }
}
