//! When messages expire. No clock reading, and no one operator's setting, can make that early.
//!
//! Each store *counts* the time while it runs, and a message expires once the store's own count and
//! those of most of its fellows have passed its end. A wall clock moves a count in two ways only:
//!
//! - where most fellows' counts agree with it, which is how a store makes up for being down;
//! - once most wall clocks have stayed ahead for a whole retention, as after an outage of the whole
//!   network. By then every older message has had its time, and newer ones are dated by those clocks.

use std::cell::Cell;
use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Now, Stamp, TopicId, codec};
use serde::{Deserialize, Serialize};
use store::{Expired, Expiry};

use super::readings::{Calm, MAX_TOLD, Readings};
use crate::api::{MAX_AHEAD, RETENTION};
use crate::wire::chapter::{Pace, SMALL_STEP, head_start, longest_span};
use crate::wire::cursor::Reach;
use crate::wire::keeping::Reckoning;

/// A longer gap between ticks is not counted, since the monotonic clock too may have jumped.
const MAX_STEP: Duration = Duration::from_secs(5);
/// A slower answer is out of date, and is asked for again.
const PATIENCE: Duration = Duration::from_secs(2);
/// Fellows are asked, and the count is saved, sixteen times in a retention, within these bounds.
const MIN_PERIOD: Duration = Duration::from_secs(1);
const MAX_PERIOD: Duration = Duration::from_secs(300);
/// Wall clocks that are no further ahead of the count agree with it.
const TOLERANCE: Duration = Duration::from_secs(1);
/// Counts differ as the clocks did that began them, so a message is kept somewhat longer.
const MARGIN: u32 = Expiry::MARGIN;

pub struct Retention {
    setting: Duration,
    count: Option<Stamp>,
    /// Until then the count has only our own wall clock behind it, and is neither told nor saved.
    is_grounded: bool,
    /// See [`Reckoning::logged`].
    logged: Option<Stamp>,
    lead: Option<Lead>,
    /// How far the count may rise before it passes a date that we have given since we were last down.
    headroom: Cell<Duration>,
    fellows: Map<NodeId, Fellow>,
    /// The longest setting of a former fellow, up to the usual retention, and by `ran` when it went.
    /// The log may hold messages of their span for as long, and others may yet copy from it.
    former: Option<(Duration, Duration)>,
    /// The time counted since the start, and when it was last added to.
    ran: (Duration, Instant),
    /// What most of the group may have counted up to, and what its middle wall clock showed, at the last
    /// tick at which most had been heard.
    group: Option<(Stamp, Stamp)>,
    /// Most may have counted further than that, but only one fellow says so.
    is_disputed: bool,
    /// When most of the group's wall clocks last went into that.
    majority_at: Option<Instant>,
    /// The furthest ahead that the middle wall clock has been within a retention, and when.
    peak: (Stamp, Instant),
    /// The latest count that two fellows have told of, and when that was worked out.
    vouched: Option<(Stamp, Instant)>,
    expiry: Expiry,
    /// A retention above the usual one, and how long we had run when most last asked for it.
    long: Option<(Duration, Duration)>,
    /// Messages stored before this may have been deleted, in this run or an earlier one, or by a fellow.
    gone: Stamp,
    /// It has no `gone` of its own for the time before this. `None` until its fellows have told theirs.
    born: Option<Stamp>,
    /// It began this life on a new disk, or on one that lacks some of its past.
    is_reborn: bool,
    /// See [`Reckoning::dawn`]. Zero for a network that began before stores kept it.
    dawn: Cell<Stamp>,
    readings: Readings,
    /// The count and the clock at the last tick at which both were sound.
    last_reading: Option<(Stamp, Stamp)>,
    /// A fellow has told its own since they were last compared.
    has_news: bool,
    calm: Calm,
    next_save: Instant,
}

/// How far the wall clocks have been ahead of the count at the least, and for how long.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lead {
    least: Duration,
    lasted: Duration,
}

#[derive(Default)]
struct Fellow {
    /// Kept across restarts, so that a dead fellow still has its say.
    setting: Option<Duration>,
    heard: Option<Heard>,
    next_ask: Instant,
}

struct Heard {
    count: Option<Stamp>,
    logged: Option<Stamp>,
    wall: Stamp,
    gone: Stamp,
    is_new: bool,
    readings: Box<[(Duration, Stamp)]>,
    at: Instant,
    ran: Duration,
}

/// The values of `gone`, `dawn`, `readings` and `born` follow it, except from releases that did not
/// keep them. Whatever comes after those is ignored.
#[derive(Default, Serialize, Deserialize)]
struct Saved {
    count: Option<Stamp>,
    lead: Option<Lead>,
    settings: Vec<(NodeId, Duration)>,
}

impl Retention {
    /// `saved` is the last value of [`Self::take_save`]. Without one, the count starts when the
    /// log's newest message was stored.
    pub fn new(now: Now, setting: Duration, last_stored: Stamp, saved: Option<&[u8]>) -> Self {
        let saved = saved.and_then(|bytes| codec::decode_prefix::<Saved>(bytes).ok());
        let dawn = if saved.is_none() && last_stored == Stamp(0) { Stamp::MAX } else { Stamp(0) };
        let is_reborn = saved.is_none();
        let (saved, rest) = saved.unwrap_or_default();
        let count = saved.count.or((last_stored > Stamp(0)).then(|| last_stored.min(now.wall)));
        let retention = agreed(saved.settings.iter().map(|it| it.1).chain([setting]));
        let guess =
            count.map_or(Stamp(0), |count| count.min(now.wall) + period(retention) - retention);
        let (gone, rest) = codec::decode_prefix(rest).unwrap_or((guess, &[]));
        let (dawn, rest) = codec::decode_prefix(rest).unwrap_or((dawn, &[]));
        let (readings, rest) = codec::decode_prefix(rest).unwrap_or_default();
        let (born, _) =
            codec::decode_prefix(rest).unwrap_or(((!is_reborn).then_some(Stamp(0)), &[]));
        let fellow = |setting| Fellow { setting: Some(setting), ..Fellow::default() };
        Self {
            setting,
            count,
            is_grounded: saved.count.is_some(),
            logged: count.filter(|_| saved.count.is_none()),
            lead: saved.lead,
            headroom: Cell::new(Duration::MAX),
            fellows: saved.settings.into_iter().map(|(id, it)| (id, fellow(it))).collect(),
            ran: (Duration::ZERO, now.instant),
            group: None,
            is_disputed: false,
            majority_at: None,
            former: None,
            peak: (Stamp(0), now.instant),
            vouched: None,
            expiry: Expiry { now: Stamp(0), retention: setting.max(RETENTION) },
            long: None,
            gone,
            born,
            is_reborn,
            dawn: Cell::new(dawn),
            readings,
            last_reading: None,
            has_news: false,
            calm: Calm::new(now.instant),
            next_save: now.instant,
        }
    }

    /// Takes back the guess that its own setting has let messages go. That holds only at an upgrade
    /// from before fellows had a say.
    pub fn claim_no_expiry(&mut self) {
        self.gone = Stamp(0);
    }

    /// Its disk has turned out to lack some of its past, as one from a backup does.
    pub fn on_loss(&mut self) {
        if !std::mem::replace(&mut self.is_reborn, true) {
            (self.born, self.next_save) = Default::default();
        }
    }

    pub fn expiry(&self) -> Expiry {
        self.expiry
    }

    /// What no honest fellow has let expire: it may count time better, and need not know our other
    /// fellows' settings.
    pub fn owed(&self, now: Now) -> Expiry {
        Expiry { now: self.latest(now), retention: self.setting.min(RETENTION) }
    }

    /// The retention, once every fellow's setting is known.
    pub fn agreed(&self) -> Option<Duration> {
        let known = self.group.is_some() && self.fellows.values().all(|it| it.setting.is_some());
        known.then_some(self.expiry.retention)
    }

    pub fn setting(&self) -> Duration {
        self.setting
    }

    /// The latest that the time can be, going by the counts and by most wall clocks.
    pub fn latest(&self, now: Now) -> Stamp {
        let (counted, wall) = self.group.unwrap_or((Stamp(0), now.wall));
        let since = self.group.map_or(Duration::ZERO, |_| now.instant - self.ran.1);
        let vouched = self.vouched.map_or(Stamp(0), |(count, at)| count + (now.instant - at));
        vouched.max(self.count.unwrap_or_default().max(counted).max(wall) + since)
    }

    /// Whether it has nothing to date a message by: it has yet to hear its fellows, and its wall clock
    /// is plainly behind the arrival `clock`, or behind a count that has stood still while it was down.
    /// Or that `clock` bears out a fellow whose count is too far ahead to date by.
    pub fn is_lost(&self, now: Now, clock: Stamp) -> bool {
        let mut signs = self.count.into_iter().chain(self.vouched.is_none().then_some(clock));
        self.group.is_none() && signs.any(|time| now.wall + MAX_AHEAD < time)
            || self.is_disputed && self.latest(now) + MAX_AHEAD < clock
    }

    /// When a message that is published now counts as stored. That is never before `sent_at`, so
    /// that a cursor can tell whether anything beyond it may have expired.
    pub fn stamp(&self, now: Now, clock: Stamp, sent_at: Stamp) -> Stamp {
        // Our own clock counts as far as most have borne it out, since they may be behind just now.
        let mut date = self.latest(now).max(sent_at).max(now.wall.min(self.peak(now.instant)));
        // Until they are heard, only the arrival `clock` can show that ours is.
        if self.group.is_none() && self.vouched.is_none() {
            date = date.max(clock.min(now.wall + MAX_AHEAD));
        }
        // After an outage of all, the counts that they tell are about to catch up with their clocks.
        if self.majority_at.is_none_or(|at| now.instant - at > MAX_STEP) {
            date = self.seconded(now).map_or(date, |it| it.clamp(date, date + RETENTION));
        }
        let room = self.count.map(|count| date - (count + self.step(now.instant)));
        self.headroom.update(|headroom| room.map_or(headroom, |room| room.min(headroom)));
        self.dawn.update(|dawn| dawn.min(date));
        date
    }

    /// The same for a copy. Its source must not make us keep it for much longer than a new message.
    /// But all that we know of the time may be far behind, and the arrival `clock` never goes back.
    pub fn stamp_copy(&self, now: Now, clock: Stamp, sent_at: Stamp, stored_at: Stamp) -> Stamp {
        let known = self.seconded(now).map(|seconded| seconded.max(self.latest(now)));
        // One fellow can put that clock centuries ahead.
        let latest =
            known.map_or(clock.max(self.latest(now)), |it| clock.clamp(it, it + RETENTION));
        stored_at.max(sent_at).min(latest + MAX_AHEAD)
    }

    /// Whether a copy can be dated now. All our own clocks may be behind, so it takes two fellows to
    /// show that its source's `date` is too late.
    pub fn can_date(&self, now: Now, clock: Stamp, date: Stamp) -> bool {
        let clock = clock.min(self.latest(now) + RETENTION);
        self.stamp_copy(now, clock, date, date) == date || self.seconded(now).is_some()
    }

    /// The latest time that two fellows have reached, by their counts or their wall clocks.
    fn seconded(&self, now: Now) -> Option<Stamp> {
        let heard = self.fellows.values().filter_map(|fellow| fellow.heard.as_ref());
        second(heard.map(|it| it.wall.max(it.count.unwrap_or_default()) + (now.instant - it.at)))
    }

    /// The earliest date for a copy that arrived at its source `age` ago, by the arrival clock. The
    /// source's count and the sender's clock may both have been far behind, and a new store's count begins
    /// at the lowest that it hears.
    pub fn earliest(&self, age: Duration) -> Stamp {
        let vouched = self.vouched.map(|(count, at)| count + (self.ran.1 - at));
        self.count.max(vouched).unwrap_or_default() - age.saturating_add(MAX_AHEAD)
    }

    /// How far back no keeper has deleted anything. That is less than the retention, if that was shorter
    /// then. A new store must first hear two fellows.
    pub fn kept(&self, now: Now) -> Option<Duration> {
        let heard = self.fellows.values().filter_map(|fellow| fellow.heard.as_ref());
        let gone = second(heard.map(|it| it.gone)).unwrap_or_default().max(self.gone);
        Some((self.count.or_else(|| self.seconded(now))? - gone).min(self.expiry.retention))
    }

    /// How much later than a message a record of `topic` counts as stored. A pointer must outlast its chapter.
    pub fn head_start(&self, topic: TopicId) -> Duration {
        if topic.is_contents() { head_start(self.expiry.retention) } else { Duration::ZERO }
    }

    /// What may have expired, when the arrival clock shows `clock`.
    pub fn reach(&self, clock: Stamp) -> Reach {
        let gone = self.gone;
        // Not by wall clocks, whose jumps say nothing of how old the expired are.
        let age = self.count.map_or(Duration::MAX, |count| count - gone);
        // A message from a slow clock may lie before a horizon that has yet to pass any.
        let sent = if gone > self.dawn.get() { gone } else { Stamp(0) };
        let age = age.min(self.expiry.retention);
        let then = self.count.map_or(Stamp::MAX, |count| self.readings.at(count - age));
        // With no count of its own, only its fellows can assure it that nothing has expired.
        let sent = sent.max(Stamp((self.group.is_none() && !self.is_grounded).into()));
        Reach { sent, arrived: then.min(clock - age), age }
    }

    /// All that may have expired before this start, going by what was saved.
    pub fn expired_before(&self) -> Expired {
        match self.born {
            None => Expired::ALL,
            Some(_) if self.gone <= self.dawn.get() => Expired::default(),
            Some(_) => Expired::up_to(self.readings.at(self.gone), self.gone),
        }
    }

    /// All that can have come by now, once most fellows have told their time.
    pub fn present(&self, now: Now, clock: Stamp) -> Option<Expired> {
        self.group.map(|_| Expired::up_to(clock, self.latest(now).max(clock)))
    }

    pub fn pace(&self, now: Instant, clock: Stamp) -> Pace {
        let long = longest_span(self.expiry.retention);
        let unstepped = self.count.map_or(Stamp(0), |count| self.readings.unstepped(count, long));
        Pace { unstepped, calm: self.calm.lasted(now, clock).unwrap_or_default() }
    }

    /// The last life ended with the arrival clock at `clock`. An earlier release saved no readings,
    /// and the clock steps when a whole group starts.
    pub fn resume(&mut self, clock: Stamp) {
        if let Some(count) = self.grounded().filter(|_| self.readings == Readings::default()) {
            self.readings.add(count, clock, self.expiry.retention);
        }
    }

    /// Call after each tick. The arrival `clock` counts only if it `is_shared` with the fellows.
    pub fn note_clock(&mut self, now: Instant, clock: Stamp, is_shared: bool) {
        let retention = self.expiry.retention;
        self.calm.note(now, clock);
        let Some(count) = self.count.filter(|_| self.group.is_some()) else { return };
        if is_shared
            && let Some(last) = self.last_reading.replace((count, clock))
            && clock - last.1 > (count - last.0) + SMALL_STEP
        {
            self.readings.end_run(last);
        }
        if is_shared && self.readings.is_due(count, retention) {
            self.readings.add(count, clock, retention);
            self.next_save = now;
        }
        if self.is_grounded && std::mem::take(&mut self.has_news) {
            self.learn_readings(count, false);
        }
    }

    pub fn reckoning(&self, now: Now) -> Reckoning {
        let count = self.grounded().map(|count| count + self.step(now.instant));
        let (dawn, gone) = (self.dawn.get(), self.gone);
        let readings = count.map(|count| self.readings.to_ages(count)).unwrap_or_default();
        Reckoning {
            setting: self.setting,
            count,
            logged: self.logged.filter(|_| !self.is_grounded),
            wall: now.wall,
            dawn,
            gone,
            is_new: self.born.is_none(),
            readings,
        }
    }

    /// Takes the answer to a question that was `asked` at that time.
    pub fn on_reckoning(&mut self, now: Instant, peer: NodeId, asked: Instant, it: Reckoning) {
        let (ran, period) = (self.ran.0 + self.step(now), self.period());
        let Some(fellow) = self.fellows.get_mut(&peer).filter(|_| now - asked < PATIENCE) else {
            return;
        };
        if fellow.setting.replace(it.setting) != Some(it.setting) || it.dawn < self.dawn.get() {
            self.next_save = now;
        }
        self.dawn.update(|dawn| dawn.min(it.dawn));
        let readings = it.readings.into_iter().take(MAX_TOLD).collect::<Box<_>>();
        fellow.heard = Some(Heard {
            count: it.count,
            logged: it.logged,
            wall: it.wall,
            gone: it.gone,
            is_new: it.is_new,
            readings,
            at: now,
            ran,
        });
        fellow.next_ask = now + if it.count.is_some() { period } else { MIN_PERIOD };
        let heard = self.fellows.values().filter_map(|fellow| fellow.heard.as_ref());
        // They have gone on counting through any pause of ours.
        let counts = heard.filter_map(|it| Some(it.count? + (now - it.at)));
        (self.vouched, self.has_news) = (second(counts).map(|count| (count, now)), true);
    }

    /// It may have restarted with another setting.
    pub fn link_up(&mut self, peer: NodeId) {
        if let Some(fellow) = self.fellows.get_mut(&peer) {
            fellow.next_ask = Instant(0);
        }
    }

    /// Call about twice a second, with the stores that share a span with this one. Returns those to
    /// ask for their reckoning.
    pub fn tick(&mut self, now: Now, fellows: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let step = self.step(now.instant);
        if step == MAX_STEP {
            self.headroom.set(Duration::MAX);
        }
        self.ran = (self.ran.0 + step, now.instant);
        self.count = self.count.map(|count| count + step);
        self.group = self.group.map(|(counted, wall)| (counted + step, wall + step));
        let fellows: Vec<_> = fellows.collect();
        // Until the directory is known, too few fellows say nothing about the rest.
        if fellows.len() + 1 < COPIES {
            return Vec::new();
        }
        self.former.take_if(|(setting, went)| self.ran.0 - *went > *setting);
        let gone = self.fellows.extract_if(.., |id, _| !fellows.contains(id));
        let gone = gone.filter_map(|(_, it)| Some((it.setting?.min(RETENTION), self.ran.0)));
        self.former = gone.chain(self.former).max();
        fellows.into_iter().for_each(|id| _ = self.fellows.entry(id).or_default());
        self.reckon(now, step);
        // The period may have shrunk since a fellow last answered.
        let (latest, mut due) = (now.instant + self.period().max(PATIENCE), Vec::new());
        for (id, fellow) in &mut self.fellows {
            fellow.next_ask = fellow.next_ask.min(latest);
            if fellow.next_ask <= now.instant {
                fellow.next_ask = now.instant + PATIENCE;
                due.push(*id);
            }
        }
        due
    }

    /// What to pass at the next start, when that is due. Losing it only keeps messages for longer.
    pub fn take_save(&mut self, now: Instant) -> Option<Vec<u8>> {
        (self.next_save <= now && self.group.is_some()).then(|| {
            self.next_save = now + self.period();
            let settings = self.fellows.iter().filter_map(|(id, it)| Some((*id, it.setting?)));
            let saved =
                Saved { count: self.grounded(), lead: self.lead, settings: settings.collect() };
            // More will go before the next save.
            let gone = self.gone.max(self.expiry.horizon() + self.period());
            // The clock steps if the whole group starts again.
            let mut readings = self.readings.clone();
            self.last_reading.into_iter().for_each(|last| readings.end_run(last));
            codec::encode(&(saved, gone, self.dawn.get(), readings, self.born))
        })
    }

    fn grounded(&self) -> Option<Stamp> {
        self.count.filter(|_| self.is_grounded)
    }

    fn peak(&self, now: Instant) -> Stamp {
        self.peak.0 + (now - self.peak.1)
    }

    fn step(&self, now: Instant) -> Duration {
        (now - self.ran.1).min(MAX_STEP)
    }

    fn period(&self) -> Duration {
        period(self.expiry.retention)
    }

    fn reckon(&mut self, now: Now, step: Duration) {
        let heard = || self.fellows.values().filter_map(|fellow| fellow.heard.as_ref());
        if 2 * (heard().count() + 1) <= self.fellows.len() + 1 {
            return;
        }
        // A count goes on being true once its store is gone, but a wall clock may have been put right.
        let lately = heard().filter(|it| now.instant - it.at < 2 * (self.period() + PATIENCE));
        let walls = lately.map(|it| it.wall + (now.instant - it.at)).chain([now.wall]);
        let walls: Vec<_> = walls.collect();
        let (wall, has_majority) = (*middle(&walls), 2 * walls.len() > self.fellows.len() + 1);
        let counts = || heard().filter_map(|it| Some(it.count? + (self.ran.0 - it.ran)));
        let (before, headroom) = (self.count.unwrap_or(now.wall), self.headroom.get());
        let mut count = before;
        // Stores that have lost their counts must not outvote, by their wall clocks, one that has not.
        if !self.is_grounded {
            let logs = heard().filter_map(|it| it.logged).filter(|_| self.logged.is_none());
            count = counts().chain(logs).fold(count, Stamp::min);
            self.is_grounded = counts().next().is_some() || heard().count() == self.fellows.len();
            if self.is_grounded {
                self.next_save = now.instant;
            }
        }
        // Those that have told no count may have counted anything.
        let unheard = self.fellows.len() - counts().count();
        let all = || counts().chain([count]);
        let [least, most] = [Stamp(0), all().fold(count, Stamp::max)]
            .map(|guess| middle(all().chain(vec![guess; unheard])));
        count = count + (least.min(now.wall) - count).min(headroom.saturating_add(before - count));
        count = count.min(most.max(now.wall));
        self.headroom.set(headroom.saturating_add(before - count) - (count - before));
        // What went by a count that was too high had its time all the same.
        self.gone = self.gone.min(count - (before - self.gone).min(self.expiry.retention));
        // A restart must not bring back a count that was too high.
        if let Some(old) = self.count.filter(|old| *old - count > TOLERANCE) {
            self.readings = Readings::from_ages(&self.readings.to_ages(old), count);
            (self.last_reading, self.next_save) = (None, now.instant);
        }

        let retention = self.agree();
        if wall >= self.peak(now.instant) || now.instant - self.peak.1 > retention {
            self.peak = (wall, now.instant);
        }
        let led = self.lead;
        self.lead = Some(wall - count).filter(|lead| *lead > TOLERANCE).map(|least| {
            // A long outage must not wait for a short one to be made up first.
            self.lead.filter(|lead| least < 2 * lead.least).map_or(
                Lead { least, lasted: Duration::ZERO },
                |lead| Lead {
                    least: lead.least.min(least),
                    lasted: lead.lasted + step * u32::from(has_majority),
                },
            )
        });
        if let Some(lead) = self.lead.take_if(|lead| lead.lasted >= retention) {
            (count, self.next_save) = (count + lead.least, now.instant);
        }
        // What came while the wall clocks led was dated by them, and is no older for catching up with them.
        if let Some(Lead { least, lasted }) = led {
            let made_up = (count - before).min(least.saturating_sub(wall - count));
            self.readings.postpone(before - lasted, made_up);
        }
        // One fellow's word must not have new messages kept for ever. But that is all there is to
        // date them by, if our own clock is plainly behind.
        let believed = match now.wall + MAX_AHEAD < count {
            true => walls.into_iter().fold(most, Stamp::max),
            false => most.min(count.max(wall) + retention).max(least),
        };
        (self.count, self.group) = (Some(count), Some((believed, wall)));
        self.is_disputed = believed < most;
        self.majority_at = has_majority.then_some(now.instant).or(self.majority_at);
        self.expiry = Expiry { now: count.min(least) - retention / MARGIN, retention };
        self.gone = self.gone.max(self.expiry.horizon()).max(self.gone_elsewhere(count.min(least)));
        self.learn_past(now.instant, count);
        // Not by the count, which one wrong clock may have begun.
        self.dawn.update(|dawn| dawn.min(self.latest(now)));
    }

    fn agree(&mut self) -> Duration {
        // One that has never been heard may side with any of the others.
        let settings = || self.fellows.values().map(|it| it.setting).chain([Some(self.setting)]);
        let longest = settings().flatten().fold(RETENTION, Duration::max);
        let retention = agreed(settings().map(|it| it.unwrap_or(longest)));
        // Stores are fellows in passing while they hand over or vote, and may tip the balance.
        self.long.take_if(|(long, at)| self.ran.0 - *at > *long / MARGIN);
        let held = self.long.map_or(Duration::ZERO, |it| it.0);
        if retention > RETENTION && retention >= held && settings().all(|it| it.is_some()) {
            self.long = Some((retention, self.ran.0));
        }
        retention.max(held).max(self.former.map_or(Duration::ZERO, |it| it.0))
    }

    /// The retention by the settings that it has heard.
    fn known_retention(&self) -> Duration {
        agreed(self.fellows.values().filter_map(|it| it.setting).chain([self.setting]))
    }

    /// How far some fellow has let messages go, which we then could not copy. It may know a setting
    /// that we lack, so it is believed as far as those that we have bear it out at the time `now`.
    fn gone_elsewhere(&self, now: Stamp) -> Stamp {
        let retention = self.known_retention();
        let heard = self.fellows.values().filter_map(|it| it.heard.as_ref());
        let claimed = heard.map(|it| it.gone + (self.ran.0 - it.ran)).max();
        claimed
            .unwrap_or_default()
            .min(Expiry { now: now - retention / MARGIN, retention }.horizon())
    }

    /// Takes how far two fellows have let messages go, perhaps under a shorter retention than any has now.
    /// Their counts may be ahead of our `count`. It stands only for the time before our disk, or the
    /// shortest retention would spread from fellow to fellow.
    fn learn_past(&mut self, now: Instant, count: Stamp) {
        let heard = || self.fellows.values().filter_map(|it| it.heard.as_ref());
        let told = |it: &Heard| Some(it.gone - (it.count? - (count - (self.ran.0 - it.ran))));
        let seniors = || heard().filter(|it| !it.is_new).filter_map(told);
        let (mut gone, are_all_heard) =
            (second(heard().filter_map(told)), heard().count() == self.fellows.len());
        if self.born.is_none() && (are_all_heard || seniors().count() > 1) {
            // Its disk then holds all that is left, so it could as well hide the messages themselves.
            let trusts_one = seniors().count() == 1 && self.logged.is_none();
            // One must do if all the others are new, since silence is worse than a vain notice.
            gone = gone.max(second(seniors()).or(seniors().next()));
            let vouched = self.vouched.map_or(Stamp(0), |it| it.0);
            (self.born, self.next_save) = (Some(count.max(vouched) - self.ran.0), now);
            self.learn_readings(count, trusts_one);
        }
        let began = self.born.unwrap_or(Stamp::MAX).min(count - self.ran.0);
        self.gone = self.gone.max(gone.unwrap_or_default().min(began));
    }

    /// That takes two fellows' word, unless it `trusts_one`: the only one that is not new.
    fn learn_readings(&mut self, count: Stamp, trusts_one: bool) {
        let heard = self.fellows.values().filter_map(|fellow| fellow.heard.as_ref());
        let trusted = heard.clone().filter(|it| trusts_one && !it.is_new);
        // Messages may be dated by the lower of the two counts, and expire as ours passes that.
        let told = heard.chain(trusted).filter_map(|it| {
            let then = it.count?.min(count - (self.ran.0 - it.ran));
            Some(Readings::from_ages(&it.readings, then))
        });
        self.readings.learn(&told.collect::<Vec<_>>(), count, self.expiry.retention);
    }
}

fn period(retention: Duration) -> Duration {
    (retention / 16).clamp(MIN_PERIOD, MAX_PERIOD)
}

/// The retention of a group with these settings. It takes all to shorten the usual one, and most to
/// lengthen it.
fn agreed(settings: impl Iterator<Item = Duration> + Clone) -> Duration {
    let longest = settings.clone().max().unwrap_or(RETENTION);
    middle(settings).max(longest.min(RETENTION))
}

/// The latest that two of `times` have reached.
fn second(times: impl Iterator<Item = Stamp>) -> Option<Stamp> {
    let (_, second) = times.fold((None, None), |(first, second), time| {
        (first.max(Some(time)), second.max(first.min(Some(time))))
    });
    second
}

/// The highest value that more than half of `values` reach. There must be some.
fn middle<T: Ord>(values: impl IntoIterator<Item = T>) -> T {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_unstable();
    values.swap_remove((values.len() - 1) / 2)
}

#[cfg(test)]
mod tests;
