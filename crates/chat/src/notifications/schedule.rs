//! When each subscription is served. The engine only chooses what to send. Another thread, which starts
//! with the first request, encrypts it and waits for the answer.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{Instant, MessageId};
use client::notifications::{Notification, SubscriptionId};
use push::{Delivery, Outcome};
use rooms::{AccountId, RoomId};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use users::{RateLimit, files_for_silent_receivers};

use super::choice::{Found, Progress};
use super::siblings::Turn;
use super::tables::PROGRESS;
use super::{Active, Notifier};
use crate::asker::Asker;
use crate::model::Model;
use crate::view::{View, size};

/// A push waits so long, so that a message which is read on one device does not ring on another.
const GRACE: Duration = Duration::from_secs(2);
/// The pauses between a notification's tries, in seconds.
const PAUSES: [u64; 7] = [1, 4, 15, 60, 240, 900, 3600];
/// The requests under way: to quick receivers, and to those whose last try was slow or failed.
const MAX_REQUESTS: [usize; 2] = [96, 32];
/// One account's, of each of those two sorts. The last third of the slots is for accounts that have none.
const MAX_ACCOUNT_REQUESTS: usize = 8;
/// A request that has had no answer for so long gives its slot to the next, and waits in a siding.
const TURN: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_secs(2);
/// An account's requests a second, and at once.
const RATE: NonZero<u32> = NonZero::new(20).unwrap();
const BURST: NonZero<u32> = NonZero::new(200).unwrap();
/// A subscription that is held up by its account's limits looks again after this.
const RECHECK: Duration = Duration::from_millis(100);
/// One that a sibling may be about to serve does after this.
const STAND_BY: Duration = Duration::from_millis(500);
/// The engine works on notifications for this long at a time, and then for thrice as long on chat alone.
const SLICE: Duration = Duration::from_millis(1);
/// A message waits at most this long for its room to be read, which may delete it.
pub(super) const CATCH_UP: Duration = Duration::from_secs(30);
/// A cursor that has only passed what does not notify is saved this often.
const UNSAVED: Duration = Duration::from_secs(60);

pub(super) enum State {
    Idle,
    Due,
    Sending(AbortHandle),
}

pub struct Schedule {
    due: BTreeSet<(Instant, SubscriptionId)>,
    rests_until: Instant,
    runtime: Option<Runtime>,
    requests: JoinSet<Report>,
    reports: Vec<Report>,
    /// For the quick, and for the slow.
    slots: [Slots; 2],
    /// Rings when a request has moved to a siding.
    bell: Arc<Notify>,
}

struct Slots {
    free: Arc<Semaphore>,
    sidings: Arc<Semaphore>,
    waiting: VecDeque<SubscriptionId>,
}

impl Slots {
    fn new(count: usize) -> Self {
        let files = rlimit::Resource::NOFILE.get_soft().unwrap_or_default();
        let files = files_for_silent_receivers(files.try_into().unwrap_or(usize::MAX));
        let sidings = Semaphore::new(files * count / MAX_REQUESTS.iter().sum::<usize>()).into();
        Self { free: Semaphore::new(count).into(), sidings, waiting: VecDeque::new() }
    }

    fn has_turn(&self) -> bool {
        !self.waiting.is_empty() && self.free.available_permits() > 0
    }
}

/// Keeps a request's `slot` for its turn, and then a siding in its place, until it is dropped.
async fn keep<T>(slot: OwnedSemaphorePermit, sidings: &Semaphore, bell: &Notify) -> T {
    sleep(TURN).await;
    let _siding = sidings.acquire().await;
    drop(slot);
    bell.notify_one();
    std::future::pending().await
}

struct Report {
    id: SubscriptionId,
    outcome: Outcome,
    took: Duration,
    /// With the notification behind it.
    progress: Progress,
}

pub fn rate() -> RateLimit {
    RateLimit::new(RATE, BURST)
}

/// The pause after so many `failures` in a row, unless the notification is given up.
fn pause(failures: u32, asked: Duration) -> Option<Duration> {
    let longest = Duration::from_secs(PAUSES[PAUSES.len() - 1]);
    PAUSES.get(failures as usize - 1).map(|it| asked.clamp(Duration::from_secs(*it), longest))
}

impl Default for Schedule {
    fn default() -> Self {
        let (due, rests_until, runtime, requests, reports, bell) = Default::default();
        let slots = MAX_REQUESTS.map(Slots::new);
        Self { due, rests_until, runtime, requests, reports, slots, bell }
    }
}

impl Drop for Schedule {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Schedule {
    fn next_time(&self) -> Option<Instant> {
        let turn = self.slots.iter().any(Slots::has_turn).then_some(self.rests_until);
        turn.or(self.due.first().map(|it| it.0.max(self.rests_until)))
    }

    /// Those that have waited for a slot go first.
    fn pop(&mut self) -> Option<SubscriptionId> {
        match self.slots.iter_mut().find(|it| it.has_turn()) {
            Some(slots) => slots.waiting.pop_front(),
            None => self.due.pop_first().map(|it| it.1),
        }
    }

    fn spawn(
        &mut self,
        request: impl Future<Output = Report> + Send + 'static,
    ) -> Result<AbortHandle> {
        let runtime = match self.runtime.take() {
            Some(runtime) => runtime,
            None => Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("notifications")
                .enable_all()
                .build()?,
        };
        Ok(self.requests.spawn_on(request, self.runtime.insert(runtime).handle()))
    }
}

impl Notifier {
    /// Returns once a request has ended, or has given up its slot.
    pub async fn wait(&mut self) {
        let Schedule { requests, reports, bell, .. } = &mut self.schedule;
        tokio::select! {
            Some(report) = requests.join_next() => reports.extend(report),
            () = bell.notified() => {}
        }
    }

    /// When the next subscription is [due](Self::notify).
    pub fn next_time(&self) -> Option<Instant> {
        self.schedule.next_time()
    }

    /// The account may have news.
    pub fn wake_subscriptions(&mut self, model: &mut Model, account: AccountId) -> Result<()> {
        let Some(subscriber) = self.subscribers.get(&account) else { return Ok(()) };
        let is_idle = |id: &_| matches!(self.active[id].state, State::Idle);
        let idle: Vec<_> = subscriber.subscriptions.iter().copied().filter(is_idle).collect();
        idle.into_iter().for_each(|id| self.go_on(model, id));
        self.set_floors(model, account)
    }

    /// Takes in the answers, and serves the subscriptions that are due.
    pub fn notify(&mut self, model: &mut Model) -> Result<()> {
        while let Some(report) = self.schedule.requests.try_join_next() {
            self.schedule.reports.extend(report);
        }
        let schedule = &mut self.schedule;
        if schedule.next_time().is_none() && schedule.reports.is_empty() {
            return Ok(());
        }
        let start = model.clock().instant();
        std::mem::take(&mut schedule.reports)
            .into_iter()
            .try_for_each(|it| self.on_report(model, it))?;
        while self.schedule.next_time().is_some_and(|at| at <= start)
            && model.clock().since(start) < SLICE
            && let Some(id) = self.schedule.pop()
        {
            self.serve(model, id)?;
        }
        model.commit()?;
        let rests_until = &mut self.schedule.rests_until;
        *rests_until = start.max(*rests_until) + 4 * model.clock().since(start);
        Ok(())
    }

    fn active(&mut self, id: SubscriptionId) -> &mut Active {
        self.active.get_mut(&id).expect("it has been looked up")
    }

    fn serve_in(&mut self, model: &Model, id: SubscriptionId, wait: Duration) {
        self.active(id).state = State::Due;
        self.schedule.due.insert((model.clock().instant() + wait, id));
    }

    /// Ends what it is being served, and then takes on all that has come since.
    pub(super) fn go_on(&mut self, model: &Model, id: SubscriptionId) {
        let (last, it) = (model.messages.timeline.number(), self.active(id));
        let now = model.clock().instant();
        (it.waits_since, it.asks_since, it.due_at) = (None, None, now);
        if it.progress.cursor < it.through {
            self.serve_in(model, id, Duration::ZERO);
        } else if std::mem::replace(&mut it.through, last) < last {
            let wait = if it.subscription.target.is_push() { GRACE } else { Duration::ZERO };
            let wait = wait + it.deference(model);
            (it.taken_at, it.due_at) = (now, now + wait);
            self.serve_in(model, id, wait);
        } else {
            it.state = State::Idle;
        }
    }

    fn serve(&mut self, model: &mut Model, id: SubscriptionId) -> Result<()> {
        let Some(it) = self.active.get(&id) else { return Ok(()) };
        if it.is_orphan(&model.driver) {
            return self.end_subscriptions(model, vec![id]);
        }
        let asker = Asker { user: it.user.clone(), account: it.subscription.account };
        if !self.config.enabled
            || model.host.blocked().accounts.contains(&asker.account)
            || asker.may_read().is_err()
        {
            return self.pass(model, id, Progress::present(model, asker.account));
        }
        if self.has_most_requests(it) || !model.host.users().are_trusted() {
            self.serve_in(model, id, RECHECK);
            return Ok(());
        }
        let slots = &mut self.schedule.slots[usize::from(it.was_slow)];
        let Ok(slot) = slots.free.clone().try_acquire_owned() else {
            slots.waiting.push_back(id);
            return Ok(());
        };
        let (sidings, bell) = (slots.sidings.clone(), self.schedule.bell.clone());
        let (mut progress, cutoff) = (it.progress.clone(), it.subscription.cutoff.as_ref());
        progress.heed(model, asker.account)?;
        let notification = match self.next_notification(
            View::new(model, &asker),
            cutoff,
            &mut progress,
            it.through,
        )? {
            Some(Found::Notification(notification)) => *notification,
            Some(Found::Doubt(room)) => {
                self.await_log(model, id, room);
                return Ok(());
            }
            None => return self.pass(model, id, progress),
        };
        let turn = self.active(id).turn(model, id, &notification.data)?;
        if turn == Turn::Over {
            return self.pass(model, id, progress);
        }
        if turn == Turn::Anothers {
            self.active(id).due_at = model.clock().instant() + STAND_BY;
            self.serve_in(model, id, STAND_BY);
            return Ok(());
        }
        if self.awaits_room(model, id, &notification)
            || turn == Turn::Unknown
            || !self.subscribers[&asker.account].rate.allow(model.clock().instant(), 1)
        {
            self.serve_in(model, id, RECHECK);
            return Ok(());
        }
        self.active(id).on_request(model);
        progress.tried = Some(notification.data.id);
        asker.charge(size(&notification));
        let name = blake3::hash(&[id.0, notification.data.room.0, notification.data.id.0].concat());
        let delivery = Delivery {
            target: self.active(id).subscription.target.clone(),
            id: format!("msg_{:.32}", name.to_hex()),
            notification,
            config: self.config.clone(),
            vapid: self.vapid.clone(),
        };
        let clock = model.clock().clone();
        let request = async move {
            let start = clock.instant();
            let outcome = tokio::select! {
                outcome = delivery.send() => outcome,
                never = keep(slot, &sidings, &bell) => never,
            };
            Report { id, outcome, took: clock.since(start), progress }
        };
        self.active(id).state = State::Sending(self.schedule.spawn(request)?);
        Ok(())
    }

    fn has_most_requests(&self, it: &Active) -> bool {
        let own = self.subscribers[&it.subscription.account].subscriptions.iter();
        let rivals = own.map(|id| &self.active[id]).filter(|other| {
            matches!(other.state, State::Sending(_)) && other.was_slow == it.was_slow
        });
        let sort = usize::from(it.was_slow);
        let free = self.schedule.slots[sort].free.available_permits();
        rivals.count() >= if free > MAX_REQUESTS[sort] / 3 { MAX_ACCOUNT_REQUESTS } else { 1 }
    }

    fn awaits_room(
        &mut self,
        model: &mut Model,
        id: SubscriptionId,
        notification: &Notification,
    ) -> bool {
        let room = RoomId(MessageId(notification.data.room.0));
        let now = model.clock().now();
        if notification.r#type != "message" || model.driver.freshen(now, room) {
            self.active(id).waits_since = None;
            return false;
        }
        now.instant - *self.active(id).waits_since.get_or_insert(now.instant) < CATCH_UP
    }

    /// Serves it again once the room's log may have been read.
    fn await_log(&mut self, model: &mut Model, id: SubscriptionId, room: RoomId) {
        let (now, it) = (model.clock().instant(), self.active(id));
        let (account, through) = (it.subscription.account, it.through);
        if now - *it.waits_since.get_or_insert(now) < CATCH_UP {
            self.doubts.check(model, account, room);
        } else {
            self.doubts.waive(room, through);
        }
        self.serve_in(model, id, RECHECK);
    }

    /// Nothing up to `progress` notifies. A restart would find the same, unless the account has changed.
    fn pass(&mut self, model: &Model, id: SubscriptionId, progress: Progress) -> Result<()> {
        let Active { saved, saved_at, subscription, .. } = &self.active[&id];
        let is_stale = model.clock().since(*saved_at) > UNSAVED
            || model.messages.account_change(subscription.account) > Some(*saved);
        self.active(id).progress = progress;
        self.go_on(model, id);
        if is_stale { self.save_progress(model, id) } else { Ok(()) }
    }

    fn save_progress(&mut self, model: &Model, id: SubscriptionId) -> Result<()> {
        let it = self.active(id);
        (it.saved, it.saved_at) = (it.progress.cursor, model.clock().instant());
        PROGRESS.put(&model.messages.timeline.database, &id, &self.active[&id].progress)
    }

    fn on_report(
        &mut self,
        model: &mut Model,
        Report { id, outcome, took, progress }: Report,
    ) -> Result<()> {
        let Some(it) = self.active.get_mut(&id) else { return Ok(()) };
        if it.progress.tried != progress.tried {
            (it.progress.tried, it.progress.failures) = (progress.tried, 0);
        }
        let retry;
        (it.problem, retry) = match outcome {
            Outcome::Gone => return self.end_subscriptions(model, vec![id]),
            Outcome::Delivered => (None, None),
            Outcome::Rejected(problem) => (Some(problem), None),
            Outcome::Failed(problem, asked) => {
                (Some(problem), pause(it.progress.failures + 1, asked))
            }
        };
        it.was_slow = it.problem.is_some() || took > SLOW;
        if let Some(done) = progress.tried.filter(|_| retry.is_none()) {
            model.notes.tell_sent(id, done);
        }
        match retry {
            Some(_) => it.progress.failures += 1,
            None => (it.progress, it.progress.failures) = (progress, 0),
        }
        it.due_at = model.clock().instant() + retry.unwrap_or_default();
        it.taken_at = retry.map_or(it.taken_at, |_| it.due_at);
        self.serve_in(model, id, retry.unwrap_or_default());
        self.save_progress(model, id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notification_is_given_up_after_eight_tries_and_no_pause_is_over_an_hour() {
        let pauses = |asked| (1..).map_while(move |it| pause(it, asked)).map(|it| it.as_secs());
        assert!(pauses(Duration::from_secs(30)).eq([30, 30, 30, 60, 240, 900, 3600]));
        assert!(pauses(Duration::MAX).eq([3600; 7]));
    }
}
