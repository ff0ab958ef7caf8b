//! Leaving a source that has fallen silent, though its link is alive.
//!
//! In a brisk topic, a long pause makes a channel [inquire](Channel::inquire). If no
//! report follows, it moves to another home. Deeper channels wait longer, so the one just below the
//! trouble moves first, and takes its sinks along. See `journal/the-root-keeps-time.md`.

use std::time::Duration;

use base::{COPIES, Instant, NodeId};

use super::Channel;
use super::search::Agenda;
use crate::streams::host::Cx;

/// No shorter pause is long.
const LONG: Duration = Duration::from_secs(1);
/// A pause of so many usual gaps is long. Under one in a hundred is so by chance.
const UNUSUAL: u32 = 5;
/// The usual gap of a brisk topic is less.
const BRISK: Duration = Duration::from_secs(2);
/// The usual gap begins at this, so a dozen quick messages make a topic brisk. A longer one ends that.
const SPARSE: Duration = Duration::from_secs(8);
/// An answer may take so long, and so much more for each link up to the root.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(500));

pub struct Pulse {
    gap: Duration,
    /// When it next inquires. If it `has_inquired`, it also leaves then.
    due: Instant,
    has_inquired: bool,
    /// The one of its timers that counts.
    timer: Instant,
    /// The store that it has last left, and is not sent back to.
    pub left: Option<NodeId>,
}

impl Pulse {
    fn expect(&mut self, due: Instant) {
        (self.due, self.has_inquired) = (due, false);
    }

    fn long_pause(&self) -> Duration {
        (UNUSUAL * self.gap).max(LONG)
    }
}

impl Channel {
    /// Its source has sent a batch. Call it before its messages are passed on.
    pub(super) fn feel(&mut self, cx: &Cx, agenda: &mut Agenda, has_messages: bool) {
        let gap = self.branch.last_message.map_or(Duration::MAX, |at| cx.now - at);
        if has_messages && gap < BRISK && self.pulse.is_none() {
            let (due, timer) = (Instant::MAX, Instant::MAX);
            let pulse = Pulse { gap: SPARSE, due, has_inquired: false, timer, left: None };
            self.pulse = Some(pulse.into());
        }
        let Some(pulse) = &mut self.pulse else { return };
        if has_messages {
            pulse.gap = (7 * pulse.gap + gap.min(SPARSE)) / 8;
        }
        match has_messages {
            true if gap > SPARSE => self.pulse = None,
            true if pulse.gap < BRISK => pulse.expect(cx.now + pulse.long_pause()),
            _ => pulse.expect(Instant::MAX),
        }
        self.time_pulse(agenda);
    }

    /// It has started again.
    pub(super) fn feel_start(&mut self, now: Instant) {
        let Some(pulse) = &mut self.pulse else { return };
        pulse.expect(pulse.due.max(now + pulse.long_pause()));
    }

    fn time_pulse(&mut self, agenda: &mut Agenda) {
        if let Some(pulse) = self.pulse.as_mut().filter(|it| it.due < it.timer) {
            pulse.timer = pulse.due;
            agenda.timers.set(pulse.due, self.topic);
        }
    }

    pub(super) fn on_pulse_timer(&mut self, cx: &mut Cx, agenda: &mut Agenda, at: Instant) {
        let Some(pulse) = self.pulse.as_mut().filter(|it| it.timer == at) else { return };
        pulse.timer = Instant::MAX;
        if pulse.due > cx.now {
            return self.time_pulse(agenda);
        }
        let source = self.sources.first().filter(|_| self.search.is_over()).map(|it| it.link);
        if self.root.is_some() || !self.branch.is_active(cx.now) {
            return pulse.expect(Instant::MAX);
        }
        pulse.due = cx.now + PATIENCE.0 + PATIENCE.1 * self.branch.depth.into();
        // Where most links are late, another source would be too, and asking adds work.
        if let Some(link) = source.filter(|_| !cx.is_strained() && !cx.are_links_loaded()) {
            if std::mem::replace(&mut pulse.has_inquired, true) && cx.may_move(link) {
                self.leave_for_a_home(cx, agenda);
            }
            self.inquire(cx, agenda);
        }
        self.time_pulse(agenda);
    }

    /// It keeps its source until it has a link to that home.
    fn leave_for_a_home(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let feeder = self.feeder(cx).or(self.shortcut.feeder);
        let left = std::mem::replace(&mut self.pulse.as_mut().expect("it is due").left, feeder);
        let is_doubtful =
            |home: &NodeId| cx.host.feed_from(home).is_some_and(|it| cx.host.is_doubtful(it));
        let homes = cx.host.group(self.topic).keepers.iter().take(COPIES).copied();
        let homes = homes.filter(|it| ![feeder, left].contains(&Some(*it)) && !is_doubtful(it));
        let homes: Vec<_> = homes.collect();
        self.shortcut.redirect(cx.host.rng().choice(homes));
        self.search.moves = 0;
        self.cut_short(cx, agenda);
    }
}
