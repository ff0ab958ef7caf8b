//! How late the node's packets are, over all its links.
//!
//! Most links are too quiet to measure anything, but all share one line and one CPU. When either
//! is short, every round trip grows. Only what [most voices](super::voices) say counts.

use std::ops::Range;
use std::time::Duration;

use base::{Bucket, Fading, Instant, Rate};
use mesh::LinkId;

use super::overflow::Overflow;
use super::voices::{FRESH, Sample, Voice, Voices};

/// The most that the longest wait for the CPU counts for, and how long it is remembered.
const LONGEST_LAG: Duration = Duration::from_millis(250);
const LAG_LASTS: Duration = Duration::from_millis(500);
/// Round trips that are this much too long on average show a crowded line or CPU, unless none has
/// been measured lately.
const CROWDED: Duration = Duration::from_millis(25);
/// No one peer's lateness counts for more.
const LATEST: Duration = Duration::from_secs(1);
/// A queue stands, and halves the share of second copies, once so many packets in a row have met it
/// for so long. Another halving waits until the last can have shown.
const QUEUE: Duration = Duration::from_millis(6);
const STANDING_PACKETS: u8 = 6;
const STANDING: Duration = Duration::from_millis(30);
/// What a timely packet adds to that share, and what a lost one takes off: so it falls from 8% loss.
const COPIES_GAINED: f32 = 0.001;
const COPIES_LOST: f32 = 0.012;
const COPIES_GAINED_A_SECOND: f32 = 0.02;
/// The share rises past one, so that a stray loss costs no copy.
const MOST_COPIES: f32 = 1.1;
/// The packets that a node still spends on hiding losses where either end waits for its CPU. That is all that
/// ordinary traffic needs, and little beside a flood of publishes.
const SPARE_PACKETS: Rate = Rate::new(32.0, 32.0);
/// A machine is mostly idle below this load.
const IDLE: f32 = 0.25;
/// Between these loads, the share of publishes that get spare packets falls from all to none. A full
/// machine's nodes keep a few, which hide a light node's losses and are nothing beside a flood.
const FILLING: Range<f32> = 0.7..0.9;
const FEW_PACKETS: Rate = Rate::new(4.0, 16.0);
/// The wait for proofs grows by a quarter and this much with each that misses it, and shrinks by a
/// sixteenth and a third of this with each other. So it settles where about one in four misses it.
const PROOF_STEP: Duration = Duration::from_millis(6);

/// A running mean and mean deviation.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    mean: Duration,
    deviation: Duration,
}

impl Estimate {
    /// Remembers about `memory` samples.
    pub fn add(&mut self, sample: Duration, memory: u32) {
        self.deviation = (self.deviation * (memory - 1) + sample.abs_diff(self.mean)) / memory;
        self.mean = (self.mean * (memory - 1) + sample) / memory;
    }

    /// What few samples exceed.
    pub fn bound(&self) -> Duration {
        self.mean + 4 * self.deviation
    }
}

/// What few of the latest delays exceed. One pause counts for little, and three in a row for much.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    estimate: Estimate,
    peak: Fading,
}

impl Delays {
    pub fn add(&mut self, now: Instant, delay: Duration, memory: u32) {
        let peak = self.peak.at(now);
        if self.estimate.bound() > 2 * peak {
            self.estimate = Estimate { mean: peak / 2, deviation: peak / 8 };
        }
        self.estimate.add(delay.min(4 * self.estimate.bound() + CROWDED), memory);
        if self.estimate.bound() >= peak {
            self.peak = Fading::new(now, self.estimate.bound());
        }
    }

    pub fn bound(&self, now: Instant) -> Duration {
        self.peak.at(now).min(4 * self.estimate.bound())
    }
}

pub struct Lateness {
    voices: Voices,
    /// Of how much longer than its link's shortest the middle round trip takes.
    excess: Estimate,
    /// The same of single trips, which vary more. None counts for much above the middle one.
    spread: Estimate,
    /// Of those shortest round trips.
    usual_trip: Estimate,
    /// Of the middle link's jitter in one direction, which is about what it adds to a usual round trip.
    jitter: Estimate,
    /// The longest that packets have lately waited in the socket, and when.
    lag: (Duration, Instant),
    /// The mean of those waits.
    wait: Duration,
    waits: Delays,
    /// The latest, and what two in a row have reached. A node that is far behind turns too seldom for
    /// the mean to keep up.
    lasting: (Duration, Fading),
    overflow: Overflow,
    /// That of the packets which are being read.
    pub last_wait: Duration,
    /// How many are overdue.
    pub silent_links: usize,
    /// Whether it runs on more than one core.
    pub has_cores: bool,
    /// How busy its machine is, from zero to one, and the part of the next spare packet that this has earned.
    pub machine_load: f32,
    load_earned: f32,
    /// The share of the packets that deserve a second copy which get one, and the part of the next
    /// copy that has been earned.
    copy_share: f32,
    copy_earned: f32,
    spare_packets: Bucket,
    wait_for_proofs: Fading,
    /// The late packets in a row, and since when they count.
    queued: (u8, Instant),
    sampled: Instant,
}

impl Default for Lateness {
    fn default() -> Self {
        let (excess, usual_trip, lag, waits, queued, sampled) = Default::default();
        Self {
            voices: Voices::default(),
            excess,
            spread: Estimate::default(),
            usual_trip,
            jitter: Estimate::default(),
            lag,
            wait: Duration::ZERO,
            waits,
            lasting: Default::default(),
            overflow: Overflow::default(),
            last_wait: Duration::ZERO,
            silent_links: 0,
            has_cores: false,
            machine_load: 0.0,
            load_earned: 0.0,
            copy_share: MOST_COPIES,
            copy_earned: 0.0,
            spare_packets: Bucket::default(),
            wait_for_proofs: Fading::default(),
            queued,
            sampled,
        }
    }
}

impl Lateness {
    /// Takes a round trip, of which so much may have been waits `for_cpu`, on a link with this `jitter`.
    pub fn on_trip(
        &mut self,
        now: Instant,
        voice: Voice,
        trip: Duration,
        shortest: Duration,
        (for_cpu, jitter): (Duration, Duration),
    ) {
        let excess = (trip - shortest).min(LATEST);
        let sample = Sample { shortest, excess, jitter };
        let middle = self.voices.hear(now, voice, sample);
        let elapsed = now - std::mem::replace(&mut self.sampled, now);
        if elapsed >= FRESH {
            // Or a quiet node would be as late as it last was, for its next sixteen round trips.
            (self.excess, self.spread) = Default::default();
        }
        self.excess.add(middle.excess, 16);
        self.spread.add(excess.min(2 * middle.excess + QUEUE), 16);
        self.jitter.add(middle.jitter, 4);
        self.usual_trip.add(middle.shortest, 16);
        let (late, since) = self.queued;
        let is_timely = |it: Sample| it.excess < it.shortest / 8 + QUEUE + for_cpu;
        if is_timely(sample) {
            let gained = COPIES_GAINED + COPIES_GAINED_A_SECOND * elapsed.as_secs_f32();
            self.copy_share = (self.copy_share + gained).min(MOST_COPIES);
            self.queued = (0, since.max(now));
        } else if late >= STANDING_PACKETS && now - since >= STANDING && !is_timely(middle) {
            self.copy_share /= 2.0;
            self.queued = (0, now + middle.shortest);
        } else {
            self.queued.0 = late.saturating_add(1);
        }
    }

    pub fn on_loss(&mut self, voice: Voice) {
        if self.voices.counts_loss(voice) {
            self.copy_share = (self.copy_share - COPIES_LOST).max(0.0);
        }
    }

    /// A peer has acknowledged a segment that took so many `resends`.
    pub fn on_arrival(&mut self, now: Instant, voice: Voice, resends: u8) {
        let counts = resends > 0 && self.voices.counts_resend(voice);
        self.overflow.on_acknowledged(now, if counts { resends } else { 0 });
    }

    /// A peer has acknowledged a request to store. If that packet `is_bare`, the proof was too late
    /// for it, and will need an acknowledgement too.
    pub fn on_publish_acknowledged(&mut self, now: Instant, voice: Voice, is_bare: bool) {
        let wait = self.wait_for_proofs.at(now);
        let wait = match is_bare {
            true if self.is_at_ease(now) || !self.voices.counts_late_proof(voice) => return,
            true => (wait + wait / 4 + PROOF_STEP).min(LATEST),
            false => wait.saturating_sub(wait / 16 + PROOF_STEP / 3),
        };
        self.wait_for_proofs = Fading::new(now, wait);
    }

    /// What to allow a proof for queues that no round trip shows: at a disk, or beyond a relay.
    pub fn wait_for_proofs(&self, now: Instant) -> Duration {
        if self.is_at_ease(now) { Duration::ZERO } else { self.wait_for_proofs.at(now) }
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.voices.forget(link);
    }

    /// Takes how long packets waited to be read.
    pub fn on_wait(&mut self, now: Instant, wait: Duration) {
        self.last_wait = wait;
        if !wait.is_zero() {
            self.wait = (15 * self.wait + wait.min(CROWDED)) / 16;
            self.waits.add(now, wait, 16);
            let (shorter, known) = (wait.min(self.lasting.0), self.lasting.1.at(now));
            let is_news = !(known / 4..=known).contains(&shorter);
            self.lasting = (wait, if is_news { Fading::new(now, shorter) } else { self.lasting.1 });
        }
        if wait >= self.lag(now) {
            self.lag = (wait.min(LONGEST_LAG), now);
        }
    }

    /// How long a packet may now wait to be read, or for room on a full line. Each acknowledgement tells the peer.
    pub fn backlog(&self, now: Instant) -> Duration {
        self.waits.bound(now).max(2 * self.lasting.1.at(now)).max(self.overflow.backlog(now))
    }

    pub fn lag(&self, now: Instant) -> Duration {
        if now - self.lag.1 < LAG_LASTS { self.lag.0 } else { Duration::ZERO }
    }

    /// How much longer round trips are than jitter explains.
    pub fn crowding(&self, now: Instant) -> Duration {
        let fresh = now - self.sampled < FRESH;
        if fresh {
            self.excess.mean.saturating_sub(QUEUE + self.jitter.mean)
        } else {
            Duration::ZERO
        }
    }

    /// Whether the line is so full that a packet more would only make them longer.
    fn is_crowded(&self, now: Instant) -> bool {
        QUEUE + self.crowding(now) > CROWDED + self.backlog(now)
    }

    /// Whether packets cost so little that two more are worth finding a dead relay sooner.
    pub fn is_at_ease(&self, now: Instant) -> bool {
        self.copy_share >= 1.0 && self.wait < QUEUE / 4 && self.crowding(now).is_zero()
    }

    /// What to allow a round trip beyond its link's shortest.
    pub fn margin(&self) -> Duration {
        self.excess.bound().max(self.spread.bound())
    }

    /// What to allow a peer beyond its usual time to answer. Were its acknowledgement to leave
    /// before the answer, both would need packets of their own just when those are dearest.
    pub fn slowness(&self) -> Duration {
        3 * self.excess.mean
    }

    pub fn usual_trip(&self) -> Duration {
        self.usual_trip.mean
    }

    /// Whether a packet may be spent on hiding a loss.
    pub fn grant_packet(&mut self, now: Instant, is_peer_busy: bool) -> bool {
        let share = (FILLING.end - self.machine_load) / (FILLING.end - FILLING.start);
        let has_room = earn(&mut self.load_earned, share);
        let is_free = !is_peer_busy && self.wait < QUEUE && QUEUE + self.crowding(now) <= CROWDED;
        let ration = if has_room { SPARE_PACKETS } else { FEW_PACKETS };
        is_free && has_room || !self.is_crowded(now) && self.spare_packets.take(now, ration, 1.0)
    }

    /// Whether reads are sent twice too. At 2% loss that takes a fifth off a page's p99, for a quarter
    /// more packets. See journal/a-page-in-one-round.md.
    pub fn copies_reads(&self) -> bool {
        self.has_cores && self.machine_load < IDLE
    }

    /// Whether several peers are silent at once, which the line's losses do not explain.
    pub fn is_outage(&self) -> bool {
        self.silent_links > 1 && self.copy_share >= MOST_COPIES - 8.0 * COPIES_LOST
    }

    pub fn is_full(&self) -> bool {
        self.machine_load >= FILLING.end
    }

    /// Whether the line has room for one more second copy.
    pub fn grant_copy(&mut self) -> bool {
        earn(&mut self.copy_earned, self.copy_share)
    }
}

/// Is true for this `share` of the calls, evenly spread.
fn earn(earned: &mut f32, share: f32) -> bool {
    *earned += share.clamp(0.0, 1.0);
    let is_whole = *earned >= 1.0;
    *earned -= f32::from(is_whole);
    is_whole
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn voice(link: u64, family: u8) -> Voice {
        Voice::new(LinkId(link), base::OperatorId([family; 32]))
    }

    /// A node with five families, of which the first `late` have twenty busy links each, all late.
    /// The others have one link, which is heard in each round or only in the first.
    fn beside_late_families(late: u8, others_are_quiet: bool) -> (Lateness, Instant) {
        let (mut node, mut now) = (Lateness::default(), Instant(1));
        for round in 0..100 {
            now = now + 100 * MS;
            for family in (late..5).filter(|_| round == 0 || !others_are_quiet) {
                node.on_trip(now, voice(family.into(), family), 41 * MS, 40 * MS, <_>::default());
            }
            for (family, link) in (0..late).flat_map(|it| (10..30).map(move |link| (it, link))) {
                let voice = voice(100 * u64::from(family) + link, family);
                node.on_trip(now, voice, 940 * MS, 40 * MS, <_>::default());
                if late == 1 {
                    node.on_loss(voice);
                }
            }
        }
        (node, now)
    }

    #[test]
    fn a_node_is_late_only_if_most_families_are_however_many_links_and_packets_they_have() {
        for (late, others_are_quiet) in [(1, false), (1, true), (2, false)] {
            let (node, now) = beside_late_families(late, others_are_quiet);
            assert!(node.is_at_ease(now), "{late} late");
            assert!(node.margin() < 20 * MS);
        }
        let (node, now) = beside_late_families(3, false);
        assert!(node.crowding(now) > 800 * MS);
    }

    #[test]
    fn a_timely_round_trip_after_a_quiet_spell_revives_no_old_lateness() {
        let (mut node, now) = beside_late_families(3, false);
        node.on_trip(now + FRESH, voice(4, 4), 41 * MS, 40 * MS, <_>::default());
        assert_eq!(node.crowding(now + FRESH), Duration::ZERO);
    }

    /// Of the last hundred copies, when the packets that `late` picks meet a queue.
    fn copies(late: impl Fn(u64) -> bool) -> usize {
        let (mut node, trip) = (Lateness::default(), Duration::from_millis(40));
        let mut step = |&count: &u64| {
            node.on_trip(
                Instant(5000 * count),
                voice(1, 1),
                trip * (1 + u32::from(late(count))),
                trip,
                <_>::default(),
            );
            node.grant_copy()
        };
        (0..2000).filter(&mut step).filter(|&count| count >= 1900).count()
    }

    #[test]
    fn copies_give_way_to_a_standing_queue_and_return_after_it() {
        assert_eq!(copies(|count| count % 3 != 0), 100);
        assert!(copies(|count| count > 1750) <= 1);
        assert_eq!(copies(|count| count < 500), 100);
    }

    #[test]
    fn waiting_for_the_cpu_ends_ease_and_then_rations_copies_though_one_pause_does_not() {
        let (mut node, now, ms) = (Lateness::default(), Instant(1), Duration::from_millis);
        node.on_wait(now, ms(500));
        let granted =
            |node: &mut Lateness| (0..100).filter(|_| node.grant_packet(now, false)).count();
        assert_eq!(granted(&mut node), 100);
        for (wait, at_ease, copies) in [(1, true, 100), (3, false, 100), (9, false, 32)] {
            (0..50).for_each(|_| node.on_wait(now, ms(wait)));
            assert_eq!((node.is_at_ease(now), granted(&mut node)), (at_ease, copies));
        }
    }

    #[test]
    fn spare_packets_give_way_as_the_machine_fills_though_the_node_never_waits() {
        let granted = [0.5, 0.8, 0.95].map(|machine_load| {
            let mut node = Lateness { machine_load, ..Lateness::default() };
            (0..1000).filter(|&ms| node.grant_packet(Instant(0) + ms * MS, false)).count()
        });
        assert!(matches!(granted, [1000, 510..530, 19..21]), "{granted:?}");
    }

    #[test]
    fn the_backlog_keeps_up_with_a_wait_that_grows_in_each_turn() {
        let mut node = Lateness::default();
        for turn in 1..6 {
            let (now, wait) = (Instant(0) + turn * 1000 * MS, turn * 500 * MS);
            node.on_wait(now, wait);
            assert_eq!(node.backlog(now) >= wait, turn > 1, "in turn {turn}");
        }
    }

    #[test]
    fn a_lasting_wait_for_the_cpu_is_a_backlog_for_a_while_and_one_pause_is_none() {
        let (mut node, now) = (Lateness::default(), Instant(1));
        node.on_wait(now, 5000 * MS);
        assert!(node.backlog(now) < 10 * MS);
        (0..8).for_each(|_| node.on_wait(now, 250 * MS));
        assert!(node.backlog(now) > 250 * MS && node.backlog(now + 5000 * MS) > 100 * MS);
        assert!(node.backlog(now + 60_000 * MS) < 10 * MS);
    }
}
