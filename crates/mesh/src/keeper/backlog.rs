//! Writes that wait for a busy disk, in the order of service.
//!
//! The disk works first come, first served, so it is handed only what keeps it busy. The rest waits
//! here, in a line for each peer, and the lines take turns as links do.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Map, Ranked};

use crate::machine::LinkId;

/// The disk may always have this many bytes.
const MIN_DEPTH: usize = 16 << 10;
/// How much longer than on an idle disk a write may take, besides a quarter of that time.
const QUEUEING: f32 = 0.004;
/// The same for a disk that has shown it can take this many bytes. It needs long groups to reach its
/// rate, and work enough to outlast a turn of a busy core.
const FAST_QUEUEING: f32 = 0.012;
const FAST_DEPTH: usize = 256 << 10;
/// From so many seconds, a queue of a few syncs would get publishes refused.
const SLOW_SYNC: f32 = 0.025;
/// A line takes nothing more once its first has waited this long, or it holds this many depths.
const LONG_LINE: Duration = Duration::from_millis(200);
const LINE_DEPTHS: usize = 8;
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Syncs that must also pass a publish by before it is overdue, so that a stall refuses nobody.
const PASSED_BY: u64 = 8;
/// A request that has waited so long has been given up, and would soon pass for a retry.
pub const GIVEN_UP: Duration = Duration::from_secs(4);

/// Learns how many bytes keep the disk busy without making a queue.
pub struct Depth {
    limit: usize,
    /// The mean seconds of a write with little ahead of it.
    idle: f32,
    /// The mean seconds of a sync of one write, and the bytes that slow syncs may have whatever the limit.
    lone_sync: f32,
    grouped: usize,
}

impl Default for Depth {
    fn default() -> Self {
        Self { limit: MIN_DEPTH, idle: 0.0, lone_sync: 0.0, grouped: 0 }
    }
}

impl Depth {
    pub fn has_room(&self, unsynced: usize) -> bool {
        unsynced < self.bytes()
    }

    fn bytes(&self) -> usize {
        self.limit.max(self.grouped)
    }

    /// One sync has covered so many `writes` and `bytes`. A slow one may take as long whatever it covers,
    /// and then holding writes back only adds syncs. So the disk gets a larger group, until that costs time.
    pub fn on_group(&mut self, writes: usize, bytes: usize, took: Duration) {
        let took = took.as_secs_f32();
        if writes == 1 {
            self.lone_sync += (took - self.lone_sync) / 4.0;
        }
        self.grouped = match (SLOW_SYNC..1.5 * self.lone_sync).contains(&took) {
            // That is the group under way, and one of twice its size.
            true => self.grouped.max(3 * bytes),
            false => self.grouped / 2,
        };
    }

    /// A write of `own` bytes, which had `ahead` bytes before it, is on disk.
    pub fn on_synced(&mut self, ahead: usize, own: usize, took: Duration) {
        let took = took.as_secs_f32().max(f32::EPSILON);
        if ahead + own <= MIN_DEPTH.max(own) {
            self.idle += (took - self.idle) / 8.0;
        }
        let queueing = if self.limit < FAST_DEPTH { QUEUEING } else { FAST_QUEUEING };
        let allowed = 1.25 * self.idle + queueing;
        let fits = (((ahead + own) as f32 * allowed / took) as usize).saturating_sub(own);
        // It rises faster than it falls, so that an erratic disk is not left short of work.
        let (least, most) = if took > allowed {
            (self.limit / 4 * 3, self.limit)
        } else {
            // A small write may have gone to a cache, and says little of a large one.
            (self.limit, (2 * (ahead + own)).clamp(self.limit, self.limit * 2))
        };
        self.limit = fits.clamp(least, most).max(MIN_DEPTH);
    }
}

/// Whose turn a write waits for.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Line {
    pub class: u8,
    pub party: Party,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Party {
    /// Never refused: the replica bounds its own copies.
    Repair,
    /// They share one line, however many peers bring them.
    HotTopics,
    Peer(LinkId),
    /// What a peer has sent as hot, though it is not so here.
    Burst(LinkId),
}

struct Waiting<T> {
    item: T,
    bytes: usize,
    /// The bytes that joined its line before it.
    place: u64,
    since: Instant,
    syncs: u64,
}

pub struct Backlog<T> {
    /// Each has one place in `turns`. One that has expired keeps it, empty, until it comes.
    lines: Map<Line, VecDeque<Waiting<T>>>,
    turns: Ranked<Line>,
    bytes: usize,
    syncs: u64,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        Self { lines: Map::default(), turns: Ranked::new(4 * MIN_DEPTH as u64), bytes: 0, syncs: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.lines.values().flatten().map(|waiting| &waiting.item)
    }

    pub fn on_synced(&mut self) {
        self.syncs += 1;
    }

    /// Whether a publish should be refused rather than join `line`.
    pub fn is_long(&self, now: Instant, line: Line, depth: &Depth) -> bool {
        let Some(queue) = self.lines.get(&line).filter(|it| !it.is_empty()) else { return false };
        let (first, last) = (&queue[0], &queue[queue.len() - 1]);
        let large = last.place - first.place > (LINE_DEPTHS * depth.bytes()) as u64;
        first.is_overdue(now, self.syncs, if large { Duration::ZERO } else { LONG_LINE })
    }

    pub fn push(&mut self, now: Instant, line: Line, bytes: usize, item: T) {
        let queue = self.lines.entry(line).or_insert_with(|| {
            self.turns.push(line, line.class);
            VecDeque::new()
        });
        let place = queue.back().map_or(0, |last| last.place + last.bytes as u64);
        queue.push_back(Waiting { item, bytes, place, since: now, syncs: self.syncs });
        self.bytes += bytes;
    }

    pub fn pop(&mut self) -> Option<T> {
        loop {
            let line = self.turns.pop()?;
            let first = self.lines[&line].pop_front();
            if self.lines[&line].is_empty() {
                self.lines.swap_remove(&line);
            } else {
                self.turns.push(line, line.class);
            }
            if let Some(Waiting { item, bytes, .. }) = first {
                self.turns.charge(line, line.class, bytes as u64);
                self.bytes -= bytes;
                return Some(item);
            }
        }
    }

    /// Takes out what has waited too long, for the caller to refuse.
    pub fn expire(&mut self, now: Instant) -> Vec<T> {
        let mut expired = Vec::new();
        for (line, queue) in &mut self.lines {
            while line.party != Party::Repair
                && let Some(old) = queue.pop_front_if(|it| {
                    it.is_overdue(now, self.syncs, MAX_WAIT) || now - it.since > GIVEN_UP
                })
            {
                self.bytes -= old.bytes;
                expired.push(old.item);
            }
        }
        self.turns.prune();
        expired
    }
}

impl<T> Waiting<T> {
    fn is_overdue(&self, now: Instant, syncs: u64, wait: Duration) -> bool {
        now - self.since > wait && syncs - self.syncs >= PASSED_BY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(0);

    fn line(class: u8, link: u64) -> Line {
        Line { class, party: Party::Peer(LinkId(link)) }
    }

    #[test]
    fn a_stalled_disk_refuses_only_the_publishes_that_have_been_given_up() {
        let mut backlog = Backlog::new();
        for party in [Party::Repair, Party::HotTopics] {
            backlog.push(Instant(0), Line { class: 0, party }, 100, party == Party::Repair);
        }
        assert!(backlog.expire(Instant(0) + GIVEN_UP).is_empty());
        assert_eq!(backlog.expire(Instant(1) + GIVEN_UP), [false]);
    }

    #[test]
    fn classes_go_in_order_and_peers_take_turns_of_equal_bytes() {
        let mut backlog = Backlog::new();
        let arrivals =
            [(2, 1, 100, "nn"), (1, 2, 200, "AAA"), (1, 3, 100, "bbbb"), (0, 4, 900, "cc")];
        for (class, link, bytes, names) in arrivals {
            names.chars().for_each(|name| backlog.push(START, line(class, link), bytes, name));
        }
        // A worse class has its one turn in 64 first.
        assert_eq!(std::iter::from_fn(|| backlog.pop()).collect::<String>(), "cAncbbAbbAn");
        assert_eq!(backlog.bytes(), 0);
    }

    #[test]
    fn a_light_peer_waits_at_most_one_turn_of_a_heavy_one() {
        let mut backlog = Backlog::new();
        (0..100).for_each(|_| backlog.push(START, line(1, 1), 100, "heavy"));
        for _ in 0..20 {
            backlog.push(START, line(1, 2), 100, "light");
            assert!([backlog.pop(), backlog.pop()].contains(&Some("light")));
        }
    }

    #[test]
    fn only_a_line_that_the_disk_passes_by_is_refused() {
        let (mut backlog, depth, later) = (Backlog::new(), Depth::default(), START + 2 * MAX_WAIT);
        backlog.push(START, line(2, 1), 1, "old");
        backlog.push(START, Line { class: 1, party: Party::Repair }, 1, "copy");
        backlog.push(later, line(2, 1), 1, "new");
        assert!(!backlog.is_long(later, line(2, 1), &depth) && backlog.expire(later).is_empty());
        (0..PASSED_BY).for_each(|_| backlog.on_synced());
        assert!(
            backlog.is_long(later, line(2, 1), &depth)
                && !backlog.is_long(later, line(2, 2), &depth)
        );
        assert_eq!(backlog.expire(later), ["old"]);
        assert_eq!([(); 3].map(|()| backlog.pop()), [Some("copy"), Some("new"), None]);
    }

    #[test]
    fn a_fast_disk_gets_several_large_writes_at_once_and_a_slow_one_does_not() {
        const LARGE: usize = 64 << 10;
        for (took_us, several) in [(400, true), (17_000, false)] {
            let mut depth = Depth::default();
            (0..50).for_each(|_| depth.on_synced(0, LARGE, Duration::from_micros(took_us)));
            assert_eq!(depth.has_room(LARGE), several);
        }
    }

    #[test]
    fn a_slow_sync_covers_many_large_writes_unless_each_adds_to_its_time() {
        const LARGE: usize = 60_000;
        for (sync_ms, write_ms, suits) in [(200, 0, 40..=100), (0, 200, 1..=2)] {
            let (mut depth, mut syncing, mut most) = (Depth::default(), 1, 0);
            for _ in 0..40 {
                let next = (syncing..100).take_while(|it| depth.has_room(it * LARGE)).count();
                let took = Duration::from_millis(sync_ms + write_ms * syncing as u64);
                depth.on_group(syncing, syncing * LARGE, took);
                depth.on_synced((syncing - 1) * LARGE, LARGE, took);
                (syncing, most) = (next.max(1), most.max(syncing));
            }
            assert!(suits.contains(&most), "{most} writes in one sync");
        }
    }

    #[test]
    fn quick_small_writes_do_not_open_the_disk_to_a_flood() {
        let mut depth = Depth::default();
        (0..50).for_each(|_| depth.on_synced(0, 8 << 10, Duration::from_micros(50)));
        assert!(!depth.has_room(MIN_DEPTH));
    }

    #[test]
    fn depth_follows_the_disk() {
        // Seconds a sync, bytes a second, and the depths that suit them.
        for (sync, rate, suits) in
            [(0.001, 4e6, 16e3..48e3), (0.03, 1e8, 5e5..2e6), (0.001, 1e9, 10e6..14e6)]
        {
            let mut depth = Depth::default();
            for turn in 0..200 {
                let ahead = if turn < 50 { 0 } else { depth.limit - 300 };
                depth.on_synced(ahead, 300, Duration::from_secs_f64(sync + ahead as f64 / rate));
            }
            assert!(suits.contains(&(depth.limit as f64)), "{}", depth.limit);
        }
    }
}
