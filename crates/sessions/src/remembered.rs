//! What is remembered so that a resumed subscription repeats nothing. It counts against the user.

use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Key, MessageId};
use foldhash::HashSet;
use users::{Lease, Share};

/// To give nothing twice, a stream keeps the keys of its messages. It keeps the older ones for longer
/// than this, and in less room, which comes to about the same.
const GIVEN: Kind = Kind { many: 1 << 18, life: Duration::from_secs(120), bytes: 48 };
/// It keeps more of each live one, until the keepers have reported it. The size of a generation lets
/// one stream at any rate fit in a user's usual share.
const RECENT: Kind = Kind { many: 1 << 14, life: Duration::from_secs(15), bytes: 200 };
/// Memory is taken for so many messages at a time. The first are part of any subscription's cost.
const STEP: usize = 16;

/// Two generations are kept, and each ends at `many` messages or after its `life`.
struct Kind {
    many: usize,
    life: Duration,
    /// For each message.
    bytes: usize,
}

/// What a subscription has given, which the stream that it changes to knows nothing of.
pub struct Had {
    ids: HashSet<MessageId>,
    greatest: Key,
    /// `None` for the admin.
    memory: Option<(Arc<Share>, Lease)>,
    is_full: bool,
}

impl Had {
    const MOST: usize = 1 << 16;
    const BYTES: usize = 2 * size_of::<MessageId>();

    pub fn new(share: Option<Arc<Share>>) -> Self {
        let memory = share.map(|share| (share.clone(), share.lease()));
        Self { ids: HashSet::default(), greatest: Key::MIN, memory, is_full: false }
    }

    pub fn has(&self, key: Key) -> bool {
        key <= self.greatest && self.ids.contains(&key.id)
    }

    pub fn add(&mut self, key: Key) {
        self.greatest = self.greatest.max(key);
        self.ids.insert(key.id);
        self.is_full |= self.ids.len() >= Self::MOST;
        if let Some((share, lease)) = &mut self.memory
            && self.ids.len().is_multiple_of(STEP)
        {
            lease.settle(self.ids.len() * Self::BYTES);
            self.is_full |= !share.is_ample() || !share.has_ample_pool();
        }
    }

    /// It is kept for as long as the subscription, so it must leave room for others. One that has
    /// had more keeps a stream of its own.
    pub fn is_full(&self) -> bool {
        self.is_full
    }
}

/// What the core remembers for a stream that is one user's alone.
pub struct Remembered {
    given: Generations,
    recent: Generations,
}

impl Remembered {
    pub fn new(now: Instant, share: &Arc<Share>) -> Self {
        let empty = || Generations { began: now, newer: 0, memory: share.lease() };
        Self { given: empty(), recent: empty() }
    }

    /// Counts one more message. False if the user has no room for it.
    pub fn add(&mut self, now: Instant, is_live: bool) -> bool {
        self.given.add(now, &GIVEN) && (!is_live || self.recent.add(now, &RECENT))
    }

    /// The stream has been quiet for so long that the core keeps only what all streams share room for.
    pub fn clear(&mut self) {
        for generations in [&mut self.given, &mut self.recent] {
            generations.newer = 0;
            generations.memory.settle(0);
        }
    }
}

struct Generations {
    began: Instant,
    newer: usize,
    memory: Lease,
}

impl Generations {
    fn add(&mut self, now: Instant, kind: &Kind) -> bool {
        if self.newer >= kind.many || now - self.began >= kind.life {
            self.memory.settle(self.newer / STEP * STEP * kind.bytes);
            (self.began, self.newer) = (now, 0);
        }
        self.newer += 1;
        !self.newer.is_multiple_of(STEP) || self.memory.take(STEP * kind.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use users::Pools;

    #[test]
    fn streams_that_have_long_been_idle_leave_room_for_another() {
        let pool = Pools::new(&users::Config::default(), 1).buffers;
        let (start, share) = (Instant::now(), pool.share(pool.quarter()));
        let read = |now| {
            let mut stream = Remembered::new(now, &share);
            (0..4000).all(|_| stream.add(now, false)).then_some(stream)
        };
        let mut idle: Vec<_> = std::iter::from_fn(|| read(start)).collect();
        idle.iter_mut().for_each(Remembered::clear);
        assert!(read(start + 30 * GIVEN.life).is_some(), "idle streams hold the user's share");
    }

    #[test]
    fn one_stream_fits_at_any_rate_and_a_quiet_one_for_any_time() {
        let pool = Pools::new(&users::Config::default(), 1).buffers;
        for (pause, most) in [(Duration::ZERO, pool.quarter()), (Duration::from_secs(1), 20_000)] {
            let start = Instant::now();
            let mut stream = Remembered::new(start, &pool.share(pool.quarter()));
            assert!(
                (0..2_000_000).all(|n| stream.add(start + n * pause, true) && pool.used() < most)
            );
        }
    }
}
