//! Audits by an origin: fetching a message from a home that acknowledged it, with a read like any
//! other. Each message is fetched once, at a random age, so a home cannot tell which to keep.

use std::time::Duration;

use base::{Instant, Key, Map, NodeId, TopicId};

use super::inspection::MAX_GRACE as GRACE;
use crate::api::RETENTION;
use crate::slots::Slots;
use crate::wire::frame::{Finding, Found};

/// For each home, one message waits for a random time within each of these.
const WITHIN: [Duration; 5] = [
    Duration::from_secs(60),
    Duration::from_secs(15 * 60),
    Duration::from_secs(4 * 3600),
    Duration::from_secs(3 * 24 * 3600),
    RETENTION,
];
/// In place of the first, for a home that has failed and is not yet convicted.
const RECHECK_WITHIN: Duration = Duration::from_secs(4);
/// Time for a control's copy to expire too, if the home's has just expired.
const CONTROL_PAUSE: Duration = Duration::from_secs(2);
/// Failures in a row that convict. An honest home may fail one while it repairs a lost disk. One
/// message convicts too, if it stays missing for a whole [`GRACE`].
const STRIKES: u8 = 3;
const MAX_WATCHED: usize = 1024;

/// The homes under audit, which are neighbours that acknowledged our publishes.
#[derive(Default)]
pub struct Audits {
    watched: Map<NodeId, Watch>,
    /// Those under way, by their tickets.
    asked: Slots<Audit>,
    /// One publish is considered in each tick.
    sampling: bool,
    /// No audit is due before this.
    next: Instant,
}

#[derive(Default)]
struct Watch {
    strikes: u8,
    /// When it was first and last seen to lack the message that it has failed on.
    lacking: Option<(Instant, Instant)>,
    /// One for each of [`WITHIN`], and last the message that it has failed on.
    planned: [Option<(Instant, Audit)>; WITHIN.len() + 1],
}

const FAILED: usize = WITHIN.len();

#[derive(Clone, Copy, Debug)]
pub struct Audit {
    pub home: NodeId,
    /// Another home that acknowledged the message.
    control: NodeId,
    pub topic: TopicId,
    pub key: Key,
    sampled: Instant,
    /// The home lacked the message, so it is the control's turn.
    confirming: bool,
    /// Its place among those that are planned.
    place: usize,
}

impl Audit {
    /// The keeper to fetch the message from.
    pub fn asked(&self) -> NodeId {
        if self.confirming { self.control } else { self.home }
    }
}

impl Audits {
    /// Whether to offer an acknowledged publish to [`Self::sample`].
    pub fn wants_sample(&mut self) -> bool {
        std::mem::take(&mut self.sampling)
    }

    pub fn sample(
        &mut self,
        now: Instant,
        rng: &mut fastrand::Rng,
        [home, control]: [NodeId; 2],
        (topic, key): (TopicId, Key),
    ) {
        if self.watched.len() >= MAX_WATCHED && !self.watched.contains_key(&home) {
            return;
        }
        let watch = self.watched.entry(home).or_default();
        let Some(place) = watch.planned[..FAILED].iter().rposition(Option::is_none) else { return };
        let place = if watch.planned[0].is_none() { 0 } else { place };
        let within = if place == 0 { watch.soon() } else { WITHIN[place] };
        let at = now + within.mul_f64(rng.f64());
        watch.planned[place] =
            Some((at, Audit { home, control, topic, key, sampled: now, confirming: false, place }));
        self.next = self.next.min(at);
    }

    /// Returns the audits to carry out. Each ticket is for [`Self::take`] or [`Self::cancel`].
    pub fn tick(&mut self, now: Instant) -> Vec<(u64, Audit)> {
        self.sampling = true;
        if now < self.next {
            return Vec::new();
        }
        self.watched.retain(|_, it| {
            it.strikes > 0 || it.lacking.is_some() || it.planned.iter().any(Option::is_some)
        });
        let plans = self.watched.values_mut().flat_map(|watch| &mut watch.planned);
        let due = plans.filter_map(|plan| Some(plan.take_if(|(at, _)| *at <= now)?.1));
        let due = due.map(|audit| (self.asked.push(audit), audit)).collect();
        let plans = self.watched.values().flat_map(|watch| watch.planned.iter().flatten());
        self.next = plans.map(|plan| plan.0).min().unwrap_or(Instant::MAX);
        due
    }

    pub fn take(&mut self, ticket: u64) -> Option<Audit> {
        self.asked.remove(ticket)
    }

    /// Returns whether the home has passed, if that is now known.
    pub fn on_fetched(
        &mut self,
        now: Instant,
        audit: Audit,
        finding: Option<&Finding>,
    ) -> Option<bool> {
        let held = finding.filter(|it| !it.incomplete).map(|finding| {
            matches!(&finding.found, Found::Fetched(it) if it.iter().any(|it| it.0.key() == audit.key))
        });
        // A control that is behind with its expiry, or keeps messages longer for another fellow's
        // sake, must not count against a home that is on time.
        let end = finding.and_then(|it| it.reach.map(|reach| reach.sent).max(it.owed));
        let doomed = end.is_some_and(|end| audit.key.sent_at - end < (now - audit.sampled) / 8);
        let watch = self.watched.entry(audit.home).or_default();
        let again = audit.place == FAILED;
        let mut plan = |watch: &mut Watch, pause, audit: Audit| {
            watch.planned[audit.place] = Some((now + pause, audit));
            self.next = self.next.min(now + pause);
        };
        match (held, audit.confirming) {
            (Some(false), false) => plan(watch, CONTROL_PAUSE, Audit { confirming: true, ..audit }),
            (Some(true), true) if !doomed => {
                watch.strikes = watch.strikes.saturating_add(u8::from(!again));
                if again || watch.lacking.is_none() {
                    let since = watch.lacking.map_or(now, |it| it.0);
                    watch.lacking = Some((since, now));
                    let pause = if watch.is_convicted() { WITHIN[0] } else { GRACE / 4 };
                    plan(watch, pause, Audit { confirming: false, place: FAILED, ..audit });
                }
                return Some(false);
            }
            // Silence does not get it off.
            (None, false) if again => plan(watch, GRACE / 4, audit),
            _ if again => watch.lacking = None,
            (Some(true), false) => {
                watch.strikes = 0;
                return Some(true);
            }
            _ => {}
        }
        None
    }

    /// Takes back an audit that is not carried out, since the keeper is no longer a home.
    pub fn cancel(&mut self, ticket: u64) {
        let Some(audit) = self.take(ticket) else { return };
        if let Some(watch) = self.watched.get_mut(&audit.home).filter(|_| audit.place == FAILED) {
            watch.lacking = None;
        }
    }

    pub fn convicts(&self, home: &NodeId) -> bool {
        self.watched.get(home).is_some_and(Watch::is_convicted)
    }

    /// Drops what is known of the stores for which `is_gone` holds.
    pub fn forget(&mut self, is_gone: impl Fn(&NodeId) -> bool) {
        self.watched.retain(|id, _| !is_gone(id));
    }
}

impl Watch {
    fn is_convicted(&self) -> bool {
        self.strikes >= STRIKES || self.lacking.is_some_and(|(first, last)| last - first >= GRACE)
    }

    fn soon(&self) -> Duration {
        if (1..STRIKES).contains(&self.strikes) { RECHECK_WITHIN } else { WITHIN[0] }
    }
}

#[cfg(test)]
mod tests {
    use base::{Record, Stamp};

    use super::*;

    const HOME: NodeId = NodeId([1; 32]);
    const CONTROL: NodeId = NodeId([2; 32]);
    const HOUR: Duration = Duration::from_secs(3600);

    /// Publishes every ten seconds for 40 days, to a home and a control that keep messages for these
    /// times. Returns when the home was first convicted, and the number of fetches.
    fn run(home: Duration, control: Duration) -> (Option<Duration>, usize) {
        let (mut audits, mut rng, mut fetches) =
            (Audits::default(), fastrand::Rng::with_seed(1), 0);
        let record = |at| Record::decoy(TopicId([1; 16]), HOME, at, 0, &[0; 20]);
        for time in (0..40 * 24 * 360).map(|step| Duration::from_secs(10 * step)) {
            let now = Instant(0) + time;
            for (ticket, _) in audits.tick(now) {
                let audit = audits.take(ticket).unwrap();
                let keeps = if audit.asked() == HOME { home } else { control };
                let held = (Stamp(0) + time - audit.key.sent_at < keeps)
                    .then(|| (record(audit.key.sent_at), Stamp(0)));
                let finding = Finding::of(Found::Fetched(held.into_iter().collect()));
                audits.on_fetched(now, audit, Some(&finding));
                fetches += 1;
            }
            if audits.convicts(&HOME) {
                return (Some(time), fetches);
            }
            if audits.wants_sample() {
                let record = record(Stamp(0) + time);
                audits.sample(now, &mut rng, [HOME, CONTROL], (record.topic(), record.key()));
            }
        }
        (None, fetches)
    }

    #[test]
    fn a_home_that_discards_at_any_age_is_convicted() {
        for (keeps, by) in [
            (Duration::ZERO, HOUR / 30),
            (HOUR / 12, HOUR),
            (HOUR, 12 * HOUR),
            (24 * HOUR, 200 * HOUR),
            (120 * HOUR, 960 * HOUR),
        ] {
            assert!(run(keeps, RETENTION).0.is_some_and(|it| it < by), "{keeps:?}");
        }
    }

    #[test]
    fn a_home_that_keeps_as_long_as_its_control_is_not_and_old_messages_add_few_fetches() {
        assert_eq!(run(HOUR, HOUR).0, None);
        let (convicted, fetches) = run(RETENTION, RETENTION);
        assert!(convicted.is_none() && fetches < 2 * 40 * 24 * 60, "{fetches}");
    }
}
