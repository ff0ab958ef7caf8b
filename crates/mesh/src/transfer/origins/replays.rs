//! A keeper serves each relayed request once, so that no relay can spend its origin's allowance.
//!
//! Recent locks are remembered one by one. An origin numbers its requests within each of its lives, so
//! all that is kept of older ones is the highest number. No clock has to be right.
//!
//! The highest numbers are saved now and then, and before any meter is. So a crash forgets a request
//! only together with its charge.

use std::time::Duration;

use base::{Instant, NodeId, Set, codec};
use hashlink::{LinkedHashMap, LruCache};

use crate::wire::frame::Attempt;
use crate::wire::proof::Lock;

/// A request may be overtaken by this much. By then its origin has given up on it.
const RECENT: Duration = Duration::from_secs(15);
const MAX_RECENT: usize = 1 << 16;
const MAX_ORIGINS: usize = 1 << 16;
/// Any origin's last few lives are remembered, and the most of one while there is room. So one that
/// invents lives pushes out only its own.
const FEW_LIVES: usize = 4;
const MOST_LIVES: usize = 1024;
const ALL_LIVES: usize = 1 << 20;

/// A request's place among all those of its origin.
#[derive(Clone, Copy)]
pub struct Serial {
    origin: u64,
    life: u32,
    number: u32,
}

impl Serial {
    pub fn new(origin: &NodeId, attempt: Attempt) -> Self {
        let nonce = u64::from_le_bytes(attempt.nonce);
        Self { origin: origin.prefix(), life: (nonce >> 32) as u32, number: nonce as u32 }
    }
}

/// The numbers of one life's requests whose locks were opened here.
struct Life {
    id: u32,
    highest: u32,
    /// The highest that has left `recent`.
    floor: Option<u32>,
}

pub struct Replays {
    /// Oldest first. Only a lock that has been opened shows that its serial is the origin's.
    recent: LinkedHashMap<[u8; 16], (Instant, Option<Serial>)>,
    /// By origin, the last used last; and how many they are in all.
    lives: LruCache<u64, Vec<Life>>,
    count: usize,
    /// The origins that have made requests since their lives were saved, and when that was.
    unsaved: Set<u64>,
    saved: Instant,
}

impl Default for Replays {
    fn default() -> Self {
        let (recent, count, unsaved, saved) = Default::default();
        Self { recent, lives: LruCache::new_unbounded(), count, unsaved, saved }
    }
}

impl Replays {
    pub fn resume(&mut self, saved: Vec<(Vec<u8>, Vec<u8>)>) {
        for (key, value) in saved {
            if let (Ok(origin), Ok(lives)) = (codec::decode(&key), codec::decode::<Vec<_>>(&value))
            {
                let life = |(id, highest)| Life { id, highest, floor: Some(highest) };
                self.count += lives.len();
                self.lives.insert(origin, lives.into_iter().map(life).collect());
            }
        }
    }

    /// Saves come seldom and together, so that they share a sync.
    pub fn is_save_due(&self, now: Instant) -> bool {
        now - self.saved >= RECENT
    }

    /// The values to write or remove.
    pub fn saves(&mut self, now: Instant) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        self.saved = now;
        let encode = |lives: &Vec<Life>| {
            codec::encode(&Vec::from_iter(lives.iter().map(|it| (it.id, it.highest))))
        };
        let unsaved = std::mem::take(&mut self.unsaved).into_iter();
        unsaved.map(|it| (codec::encode(&it), self.lives.peek(&it).map(encode))).collect()
    }

    /// Whether the request is new. From now on it is not.
    pub fn admit(&mut self, now: Instant, serial: Serial, lock: Lock) -> bool {
        if self.life(serial).is_some_and(|life| Some(serial.number) <= life.floor)
            || self.recent.contains_key(&lock.0)
        {
            return false;
        }
        self.recent.insert(lock.0, (now, None));
        self.tick(now);
        true
    }

    pub fn on_opened(&mut self, serial: Serial, lock: Lock) {
        self.raise_highest(serial);
        match self.recent.get_mut(&lock.0) {
            Some((_, opened)) => *opened = Some(serial),
            None => self.raise_floor(serial),
        }
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some((_, &(since, opened))) = self.recent.front()
            && (now - since > RECENT || self.recent.len() > MAX_RECENT)
        {
            self.recent.pop_front();
            opened.into_iter().for_each(|serial| self.raise_floor(serial));
        }
    }

    fn life(&mut self, serial: Serial) -> Option<&mut Life> {
        self.lives.peek_mut(&serial.origin)?.iter_mut().rfind(|it| it.id == serial.life)
    }

    fn raise_floor(&mut self, serial: Serial) {
        if let Some(life) = self.life(serial) {
            life.floor = life.floor.max(Some(serial.number));
        }
    }

    fn raise_highest(&mut self, Serial { origin, life: id, number }: Serial) {
        let mut lives = self.lives.remove(&origin).unwrap_or_default();
        self.count -= lives.len();
        let known = lives.iter().rposition(|it| it.id == id).map(|at| lives.remove(at));
        let most = if self.count < ALL_LIVES { MOST_LIVES } else { FEW_LIVES };
        if known.is_none() && lives.len() >= most {
            lives.remove(0);
        }
        let life = known.unwrap_or(Life { id, highest: number, floor: None });
        lives.push(Life { highest: life.highest.max(number), ..life });
        self.count += lives.len();
        self.lives.insert(origin, lives);
        self.unsaved.insert(origin);
        if self.lives.len() > MAX_ORIGINS
            && let Some((origin, lives)) = self.lives.remove_lru()
        {
            self.count -= lives.len();
            self.unsaved.insert(origin);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(life: u32, number: u32) -> (Serial, Lock) {
        let lock = Lock((u128::from(life) << 32 | u128::from(number)).to_le_bytes());
        (Serial { origin: 1, life, number }, lock)
    }

    fn serve(replays: &mut Replays, now: Instant, (serial, lock): (Serial, Lock)) -> bool {
        replays.admit(now, serial, lock) && {
            replays.on_opened(serial, lock);
            true
        }
    }

    #[test]
    fn each_request_is_served_once_in_any_order_and_across_its_origins_restarts() {
        let (mut replays, mut rng) = (Replays::default(), fastrand::Rng::with_seed(1));
        let (mut now, mut served) = (Instant(0), Vec::new());
        for life in [7, 3, 9, 1, 8, 2, 6] {
            for batch in 0..200 {
                let mut fresh: Vec<_> = (0..8).map(|it| request(life, 8 * batch + it)).collect();
                rng.shuffle(&mut fresh);
                for new in fresh {
                    now = now + Duration::from_millis(rng.u64(..2_000));
                    assert!(serve(&mut replays, now, new));
                    served.push(new);
                    assert!(!serve(&mut replays, now, served[rng.usize(..served.len())]));
                }
            }
        }
    }

    #[test]
    fn forged_requests_neither_bar_the_origin_nor_make_room_for_a_replay() {
        let (mut replays, now) = (Replays::default(), Instant(0));
        assert!(serve(&mut replays, now, request(1, 5)));
        for number in 0..2 * MAX_RECENT as u32 {
            let (serial, lock) = request(1, u32::MAX - number);
            replays.admit(now, serial, lock);
        }
        assert_eq!(replays.recent.len(), MAX_RECENT);
        assert_eq!([5, 6].map(|it| serve(&mut replays, now, request(1, it))), [false, true]);
    }
}
