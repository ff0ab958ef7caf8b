//! A follower without a feed: it reads when a bell rings.

use std::time::Duration;

use base::{Instant, Refusal, Stamp, TopicId};

use super::follower::{FED_PATIENCE, Follower, Outcome, Stage};
use super::suspicion::{Lack, Suspicion};
use super::sweep::{Cause, Turn};
use super::tally::{SETTLED, Tally};
use super::watch::WITNESS_PATIENCE;
use super::{Followers, Queue, Wish};
use crate::api::{CURRENT, Call, Page};
use crate::client::Answer;
use crate::streams::channel::ACTIVE;
use crate::streams::host::Cx;
use crate::streams::quiet::Wake;
use crate::streams::replay;
use crate::wire::bell::MAX_NAMED;
use crate::wire::cursor::Name;
use crate::wire::frame::Print;

/// A sweep remembers so many arrivals that are rung while it reads. With more it reads again.
const MAX_OWED: usize = 16;
/// A feed has so long to bring a message that a bell has named.
const PATIENCE: Duration = Duration::from_millis(300);
/// The same for one that has yet to start.
const START: Duration = Duration::from_millis(600);
/// One that has lately brought others is first tried for so long, since its next source can fill a crowd's gap.
const TRIAL: Duration = Duration::from_secs(1);

/// One whose feed has failed it has waited already, and says so if a read takes this long.
pub const BROKEN: Duration = Duration::from_secs(2);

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

    /// Whether the topic's followers are reading, and have only just had a message.
    pub fn is_reading(&self, now: Instant, topic: TopicId) -> bool {
        let is_behind = |it: &Follower| {
            matches!(it.stage, Stage::Sweeping(_)) && it.fed.is_some_and(|at| now - at < TRIAL)
        };
        self.audiences.get(&topic).is_some_and(|all| all.iter().all(|it| is_behind(&self.all[it])))
    }

    /// Their feed has gone. Those that have no reason to think that they lack anything wait for a bell.
    pub fn listen(&mut self, cx: &mut Cx, topic: TopicId) {
        let is_content = |call: &Call| self.all[call].is_content();
        let (content, others): (Vec<_>, _) = self.audience(topic).into_iter().partition(is_content);
        content.into_iter().for_each(|call| self.all[&call].is_quiet = true);
        self.read(cx, others, true);
    }

    /// Whether a bell may be for a message that one of the topic's followers has not had.
    pub fn lack(&self, topic: TopicId, (keeper, arrivals): (Name, &[(Stamp, Print)])) -> bool {
        let lacks = |tally: &Tally| {
            arrivals.is_empty()
                || arrivals.iter().any(|it| !tally.has_read((keeper, it.0, Some(it.1))))
        };
        let mut audience = self.audiences.get(&topic).into_iter().flatten();
        audience.any(|call| self.all[call].tally.as_ref().is_some_and(lacks))
    }

    /// If the topic `awaits_feed`, that gets a moment to bring the message.
    pub fn on_bell(
        &mut self,
        cx: &mut Cx,
        topic: TopicId,
        bell: (Name, &[(Stamp, Print)]),
        awaits_feed: bool,
    ) {
        for call in self.audience(topic) {
            self.update(cx, call, |cx, follower, queue| {
                match !follower.is_quiet || awaits_feed && follower.is_live() {
                    true => follower.on_bell_beside_feed(cx, bell),
                    false => follower.on_bell(cx, queue, bell),
                }
                Ok(())
            });
            // Its source may be dead, which takes longer to find out than the feed may take.
            let is_missing = |it: &Suspicion| it.due() - cx.now < FED_PATIENCE;
            let follower =
                self.all.get(&call).filter(|it| it.suspicion.as_deref().is_some_and(is_missing));
            self.wishes.extend(follower.map(|it| Wish::Probe(it.topic.id())));
        }
    }

    /// Their feed has just broken, and its next source may bring what they lack.
    pub fn await_source(&mut self, now: Instant, topic: TopicId) {
        for call in self.audience(topic) {
            self.all[&call].suspicion.iter_mut().for_each(|it| it.put_off(now));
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
        let was_flowing = !self.is_quiet && self.fed.is_some_and(|at| cx.now - at < ACTIVE);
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
        if let (Stage::Sweeping(sweep), true) = (&mut self.stage, was_flowing) {
            sweep.overdue = sweep.overdue.min(cx.now + BROKEN);
        }
        if !self.is_answered {
            queue.awaited.push_back(self.call);
        }
    }

    fn is_content(&self) -> bool {
        self.is_live() && self.suspicion.as_ref().is_none_or(|it| it.due() == Instant::MAX)
    }

    /// Starts just after the latest `page`.
    fn begin(&mut self, cx: &mut Cx, queue: &mut Queue, page: Page) -> Outcome {
        let salt = cx.host.rng().u32(..);
        self.tally = Some(Tally::begin_at(page.newer.clone(), salt, self.may_repeat));
        self.answer(cx, page.newer);
        match std::mem::replace(&mut self.stage, Stage::Live) {
            Stage::Opening { is_rung: true, .. } => self.sweep(cx.now, queue, Cause::Move, true),
            _ => self.current_until = cx.now + CURRENT,
        }
        self.tell(cx, self.hindrance());
        Ok(())
    }

    fn on_bell_beside_feed(&mut self, cx: &Cx, (keeper, arrivals): (Name, &[(Stamp, Print)])) {
        let Some(tally) = &self.tally else { return };
        let patience = if self.is_quiet { START } else { PATIENCE };
        let due = cx.now + patience + 4 * cx.budgets.backlog.max(cx.host.slowness(self.source));
        let is_flowing = !self.is_quiet && self.fed.is_some_and(|at| cx.now - at < replay::LIFE);
        let rung = Some(if is_flowing { due + TRIAL } else { due });
        let unread = arrivals.iter().filter(|it| !tally.has_read((keeper, it.0, Some(it.1))));
        let mut lacks: Vec<_> = unread.map(|it| Lack::new(Some(it.1), it.0, due)).collect();
        lacks.extend(arrivals.is_empty().then(|| Lack::new(None, Stamp::MAX, due)));
        // The witnesses have to report on what a full bell leaves out.
        if arrivals.len() == MAX_NAMED {
            let due = due.max(self.fed.unwrap_or(cx.now) + WITNESS_PATIENCE);
            lacks.push(Lack::new(None, arrivals[0].0 - SETTLED, due));
        }
        lacks.into_iter().for_each(|lack| _ = self.suspect(Lack { rung, ..lack }));
    }

    fn on_bell(
        &mut self,
        cx: &Cx,
        queue: &mut Queue,
        (keeper, arrivals): (Name, &[(Stamp, Print)]),
    ) {
        match (&mut self.stage, &self.tally) {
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
