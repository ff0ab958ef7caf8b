//! A follower without a feed: it reads when a bell rings.

use std::time::Duration;

use base::{Refusal, Stamp};

use super::follower::{Follower, Outcome, Stage};
use super::sweep::{Cause, Turn};
use super::tally::Tally;
use super::{Followers, Queue, Wish};
use crate::api::{Call, Page};
use crate::client::Answer;
use crate::streams::host::Cx;
use crate::streams::quiet::Wake;
use crate::wire::bell::MAX_NAMED;
use crate::wire::cursor::Name;
use crate::wire::frame::Print;

/// A sweep remembers so many arrivals that are rung while it reads. With more it reads again.
const MAX_OWED: usize = 16;

/// What bells have told of since a read began.
#[derive(Default)]
pub struct Owed {
    /// One without a print stands for all that its keeper has had by then.
    arrivals: Vec<(Name, Stamp, Option<Print>)>,
    /// There may have been others.
    is_unknown: bool,
}

impl Owed {
    /// Adds what a bell names, unless `tally` has read past it.
    fn add(&mut self, tally: &Tally, keeper: Name, arrivals: &[(Stamp, Print)]) {
        self.is_unknown |= arrivals.is_empty();
        self.arrivals.extend((arrivals.len() == MAX_NAMED).then(|| (keeper, arrivals[0].0, None)));
        self.arrivals.extend(arrivals.iter().map(|&(at, print)| (keeper, at, Some(print))));
        self.arrivals.retain(|&arrival| !tally.has_read(arrival));
        if self.arrivals.len() > MAX_OWED {
            *self = Self { arrivals: Vec::new(), is_unknown: true };
        }
    }

    pub fn is_met_by(&self, tally: &Tally) -> bool {
        !self.is_unknown && self.arrivals.iter().all(|&arrival| tally.has_read(arrival))
    }
}

impl Followers {
    /// These depend on bells from now on. Only a read shows what came before, and `must_scan`
    /// has even one without a cursor read forwards.
    pub fn read(&mut self, cx: &mut Cx, calls: Vec<Call>, must_scan: bool) {
        let (usual, retention) = (self.usual_interval(true), self.retention);
        for call in calls {
            self.update(cx, call, |cx, follower, queue| {
                follower.watch.on_quiet(cx.now + usual.mul_f32(0.5 + cx.host.rng().f32() / 2.0));
                retention.into_iter().for_each(|it| follower.watch.outrun(cx.now, it));
                follower.read(cx, queue, must_scan);
                Ok(())
            });
        }
    }

    pub fn on_bell(&mut self, cx: &mut Cx, calls: Vec<Call>, bell: (Name, &[(Stamp, Print)])) {
        for call in calls {
            self.update(cx, call, |cx, follower, queue| {
                follower.on_bell(cx, queue, bell);
                Ok(())
            });
        }
    }

    pub fn deafen(&mut self, cx: &mut Cx, calls: Vec<Call>, deafness: Option<Refusal>) {
        for call in calls {
            self.update(cx, call, |cx, follower, _| {
                follower.deafness = deafness;
                // Any other says so once it has read.
                if deafness.is_some() || matches!(follower.stage, Stage::Live) {
                    follower.tell(cx, follower.hindrance());
                }
                Ok(())
            });
        }
    }

    /// Takes the page that one without a feed has asked for. Those sent within `linger` are recent.
    pub(super) fn on_quiet_page(
        &mut self,
        cx: &mut Cx,
        call: Call,
        page: Answer,
        linger: Duration,
    ) {
        let follower = &self.all[&call];
        let (topic, wall) = (follower.topic.id(), cx.host.now().wall);
        let was_rung = matches!(&follower.stage, Stage::Sweeping(it) if it.cause == Cause::Bell);
        let is_new = |key| follower.tally.as_ref().is_none_or(|it| !it.given.has(key));
        let recent = |page: &Page| {
            let new = page.messages.iter().filter(|it| is_new(it.key));
            new.filter(|it| was_rung || wall - it.key.sent_at < linger).count()
        };
        match (&follower.stage, page) {
            (_, Err(reason)) if !follower.is_answered && reason != Refusal::Unconfirmed => {
                self.end(cx, call, reason)
            }
            (Stage::Opening { .. }, Ok((page, _))) if page.complete && recent(&page) == 0 => {
                self.update(cx, call, |cx, follower, queue| follower.begin(cx, queue, page))
            }
            // Its keepers' reports tell more exactly what has just gone by, and can do with fewer keepers.
            (Stage::Opening { .. }, _) => {
                self.all[&call].stage = Stage::Waiting { gap: false };
                self.wishes.push_back(Wish::Feed(topic));
            }
            (stage, page) => {
                let was_large = matches!(stage, Stage::Sweeping(it) if it.large);
                let is_routine = matches!(stage, Stage::Sweeping(it) if it.cause == Cause::Check)
                    && !follower.watch.is_unsure
                    && !follower.is_awaited();
                let wake = |page: &Page| Wake {
                    messages: recent(page),
                    was_rung,
                    is_surprised: is_routine && page.messages.iter().any(|it| is_new(it.key)),
                    is_behind: was_large && page.more,
                };
                self.wishes.extend(page.iter().map(|(page, _)| Wish::Wake(topic, wake(page))));
                self.update(cx, call, |cx, follower, queue| follower.on_swept(cx, queue, page));
            }
        }
    }
}

impl Follower {
    fn read(&mut self, cx: &mut Cx, queue: &mut Queue, must_scan: bool) {
        (self.is_quiet, self.suspicion) = (true, None);
        let was_cut_off = self.outage.take().is_some();
        match (&mut self.stage, &self.tally) {
            (Stage::Opening { is_rung, ticket }, _) => {
                return *is_rung |= must_scan || ticket.is_some();
            }
            (_, None) => self.stage = Stage::Opening { ticket: None, is_rung: must_scan },
            (stage, Some(_)) => {
                let is_absent = was_cut_off || matches!(stage, Stage::Waiting { gap: true });
                if matches!(stage, Stage::Waiting { .. }) {
                    *stage = Stage::Live;
                }
                self.sweep(
                    cx.now,
                    queue,
                    if is_absent { Cause::Absence } else { Cause::Move },
                    true,
                );
            }
        }
        if !self.is_answered {
            queue.awaited.push_back(self.call);
        }
    }

    /// Starts just after the latest `page`.
    fn begin(&mut self, cx: &mut Cx, queue: &mut Queue, page: Page) -> Outcome {
        let salt = cx.host.rng().u32(..);
        self.tally = Some(Tally::begin_at(page.newer.clone(), salt, self.may_repeat));
        self.answer(cx, page.newer);
        self.began_by_reading = true;
        if let Stage::Opening { is_rung: true, .. } =
            std::mem::replace(&mut self.stage, Stage::Live)
        {
            self.sweep(cx.now, queue, Cause::Move, true);
        }
        self.tell(cx, self.hindrance());
        Ok(())
    }

    fn on_bell(
        &mut self,
        cx: &Cx,
        queue: &mut Queue,
        (keeper, arrivals): (Name, &[(Stamp, Print)]),
    ) {
        match (&mut self.stage, &self.tally) {
            _ if !self.is_quiet => {}
            (Stage::Opening { is_rung, ticket }, _) => *is_rung |= ticket.is_some(),
            (Stage::Live, Some(tally)) => {
                let mut owed = Owed::default();
                owed.add(tally, keeper, arrivals);
                if !owed.is_met_by(tally) {
                    self.sweep(cx.now, queue, Cause::Bell, true);
                }
            }
            (Stage::Sweeping(sweep), Some(tally)) => {
                sweep.owed.add(tally, keeper, arrivals);
                if !sweep.owed.is_met_by(tally) {
                    // A check could be given up, or wait behind the others.
                    if sweep.cause == Cause::Check {
                        (sweep.cause, sweep.before) = (Cause::Bell, None);
                    }
                    if sweep.turn == (Turn::Queued { urgent: false }) {
                        sweep.turn = queue.join(self.call, true);
                    }
                }
            }
            _ => {}
        }
    }
}
