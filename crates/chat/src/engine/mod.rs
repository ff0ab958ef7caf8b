//! Joins the parts, and decides whose turn it is.
//!
//! Each round takes some of what has come, carries out what the driver then asks, commits, and only then
//! answers. After an error the engine is dropped, and another is opened from the disk.
//!
//! | module | job |
//! |---|---|
//! | `work`, `turns` | what waits, and whose turn it is |
//! | `dispatch`, `steps` | a call's way through the engine, and the part that it goes to |
//! | `queues` | the calls that wait behind an earlier one of their account's |
//! | `waiting` | the calls that wait for news |
//! | `outputs` | the part that each of the driver's outputs goes to |

mod community;
mod dispatch;
mod outputs;
mod queues;
mod steps;
mod turns;
mod waiting;
mod work;

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Instant;
use client::Refusal;
use parking_lot::Mutex;
use push::Notifications;
use rooms::{AccountId, RoomId, Subject};
use tokio::sync::oneshot;
use users::{Lease, User, Users};

use crate::accounts::Locals;
use crate::asker::Asker;
use crate::call::Call;
use crate::damage::Faults;
use crate::edits::Edits;
use crate::failure::Failure;
use crate::host::Host;
use crate::model::{Files, Model};
use crate::notifications::Notifier;
use crate::reply::{Answer, Json, Reply};
use crate::search::Searches;
use crate::shares::Shares;
use crate::unread::Unread;
use crate::updates::News;
use crate::view::View;
use dispatch::{Held, Pending};
use queues::Queues;
use turns::Turns;
use waiting::Waiting;
use work::{Party, Work};

/// How often revocations, blocks and the driver's timers are looked at.
const TICK: Duration = Duration::from_millis(500);
/// Each call that is under way, beyond a few, adds so much to the [pace](Engine::pace).
const PACE_A_CALL: Duration = Duration::from_millis(1);
const FEW_CALLS: u32 = 4;
const SLOWEST_PACE: Duration = Duration::from_millis(10);
/// The syncs of read marks take one part in so many of the time, unless the disk is very slow.
const MARK_SHARES: u32 = 5;
const LONGEST_MARK_PAUSE: Duration = Duration::from_millis(500);

/// What outlasts an engine.
#[derive(Clone)]
pub struct Setup {
    pub(crate) files: Files,
    pub(crate) notifications: Notifications,
    pub(crate) locals: Arc<Locals>,
    pub(crate) faults: Arc<Mutex<Faults>>,
}

impl Setup {
    pub fn new(home: &Path, data: &Path, users: &Users, notifications: Notifications) -> Self {
        let files = Files::new(home, data);
        let locals = Locals::new(files.registry.exists() || users.progress().has_accounts).into();
        Self { files, notifications, locals, faults: Arc::default() }
    }
}

/// A call on its way to the engine. Only a sign-up has no user.
pub struct Errand {
    user: Option<Arc<User>>,
    call: Call,
    reply: Reply,
    /// It waits for updates, from the end of a whole answer to its client.
    pub(crate) follows: bool,
}

impl Errand {
    /// The call's `memory` is held until it is answered. It is dropped unanswered if the engine fails.
    pub fn new(
        user: Option<Arc<User>>,
        call: Call,
        memory: Option<Arc<Lease>>,
    ) -> (Self, oneshot::Receiver<Answer>) {
        let (reply, answer) = Reply::new(user.clone(), &call, memory);
        (Self { user, call, reply, follows: false }, answer)
    }

    pub(crate) fn refuse(self, refusal: Refusal) {
        self.reply.send(Err(refusal));
    }
}

pub struct Engine {
    /// They end before the timeline closes its file.
    searches: Searches,
    model: Model,
    unread: Unread,
    news: News,
    notifier: Notifier,
    edits: Edits,
    faults: Arc<Mutex<Faults>>,

    turns: Turns<Party, Work>,
    shares: Shares,
    next_tick: Instant,
    /// The calls that the driver has yet to answer.
    pending: HashMap<u64, Pending>,
    queues: Queues,
    /// Each with the busy rooms that it still waits for.
    held: Vec<(BTreeSet<RoomId>, Held)>,
    /// They wait for the commit.
    answers: Vec<(Reply, Result<Json, Refusal>)>,
    /// These wait for company, and then until both files have synced their accounts' marks.
    answers_to_marks: Vec<(AccountId, Reply, Json)>,
    next_marks: Instant,
    waiting: Waiting,
    /// They have news, and their subscriptions are woken after the commit.
    to_notify: BTreeSet<AccountId>,
}

impl Engine {
    pub fn open(host: Rc<dyn Host>, membership: mesh::Membership, setup: &Setup) -> Result<Self> {
        let Setup { files, notifications, locals, faults } = setup.clone();
        let damaged = faults.lock().rooms.clone();
        let mut model = Model::open(host, membership, &files, locals, damaged)?;
        let mut unread = Unread::default();
        for account in Vec::from_iter(model.accounts.ids()) {
            unread.arrive_in_all(&mut model, account)?;
        }
        model.accounts.load_aliases(&model.driver, &model.messages.timeline)?;
        Ok(Self {
            searches: Searches::new(),
            notifier: Notifier::open(&mut model, notifications)?,
            news: News::new(&model),
            model,
            unread,
            edits: Edits::default(),
            faults,
            turns: Turns::new(),
            shares: Shares::default(),
            next_tick: Instant::default(),
            pending: HashMap::new(),
            queues: Queues::default(),
            held: Vec::new(),
            answers: Vec::new(),
            answers_to_marks: Vec::new(),
            next_marks: Instant::default(),
            waiting: Waiting::default(),
            to_notify: BTreeSet::new(),
        })
    }

    /// Must run after anything has been taken, and at the [next time](Self::next_round).
    pub fn round(&mut self) -> Result<()> {
        self.model.messages.timeline.database.begin_reads()?;
        for (reply, found) in self.searches.take_answers(&self.model)? {
            self.answer(reply, found.map(Json::from))?;
        }
        self.follow_log()?;
        let now = self.model.clock().instant();
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.tick()?;
            let overdue = self.model.messages.find_overdue(now);
            overdue.into_iter().try_for_each(|room| self.release(room))?;
        }
        self.drain()?;
        self.work_a_round()?;
        self.unread.follow_siblings(&mut self.model)?;
        let start = self.model.clock().instant();
        let has_marks = start >= self.next_marks && self.save_marks()?;
        self.commit()?;
        if has_marks {
            let pause = self.model.clock().since(start) * MARK_SHARES;
            self.next_marks = start + LONGEST_MARK_PAUSE.min(pause);
        }
        self.model.accounts.scrub()?;
        self.searches.start(&self.model, |room, time| {
            self.turns.has_work_from_before(&Party::Mail(Subject::Room(room)), time)
        })?;
        self.notifier.notify(&mut self.model)
    }

    /// It may have passed.
    pub fn next_round(&self) -> Instant {
        if self.has_work() || self.searches.has_ended() {
            return Instant::default();
        }
        let sync = (!self.answers_to_marks.is_empty()).then_some(self.next_marks);
        let times = [self.notifier.next_time(), self.waiting.next_time(), sync];
        times.into_iter().flatten().fold(self.next_tick, Instant::min)
    }

    /// The least time from the start of one round to that of the next. A commit costs as much as several messages,
    /// so those of a crowd wait for company.
    pub fn pace(&self) -> Duration {
        SLOWEST_PACE.min(PACE_A_CALL * (self.pending.len() as u32).saturating_sub(FEW_CALLS))
    }

    /// Returns when a search or a notification that runs beside the engine needs a round.
    pub async fn await_threads(&mut self) {
        tokio::select! {
            () = self.searches.wait() => {}
            () = self.notifier.wait() => {}
        }
    }

    /// How often it has synced `rooms.db`. A power cut can take all that it has written there since the last time.
    pub fn syncs(&self) -> u64 {
        self.model.messages.timeline.database.syncs()
    }

    /// The [work](chat_store::Database::steps) that it has had done in `rooms.db`.
    pub fn steps(&self) -> u64 {
        self.model.messages.timeline.database.steps()
    }

    fn view<'a>(&'a self, asker: &'a Asker) -> View<'a> {
        View::new(&self.model, asker)
    }

    /// Takes in what the users' log has gained from elsewhere, once it is trusted.
    fn follow_log(&mut self) -> Result<()> {
        let (model, notifier) = (&mut self.model, &mut self.notifier);
        model.notes.follow_siblings(&mut model.driver);
        model.messages.timeline.has_siblings = model.notes.has_siblings();
        let is_first = !model.accounts.is_log_trusted();
        if !model.accounts.has_log_news() {
            return Ok(());
        }
        if is_first {
            do_without(model.accounts.inherit_accounts(&mut model.driver))?;
            do_without(model.accounts.inherit_links())?;
            do_without(Notifier::inherit_subscriptions(model))?;
        }
        model.accounts.follow_log(&mut model.driver)?;
        let all = Vec::from_iter(model.accounts.ids());
        model.accounts.give_up_moved(&mut model.driver, all.into_iter())?;
        notifier.follow_subscriptions(model)
    }

    fn tick(&mut self) -> Result<()> {
        let Model { host, driver, accounts, messages, notes, uplink, .. } = &mut self.model;
        self.faults.lock().report(&accounts.registry, &messages.timeline);
        messages.tick(&**host, driver)?;
        self.faults.lock().lacks_copy = messages.lacks_copy();
        uplink.ask_for_membership();
        accounts.retire_orphans(driver)?;
        accounts.give_up_moved(driver, std::iter::empty())?;
        if accounts.is_log_trusted() {
            notes.tick(
                driver,
                (&mut messages.timeline, &messages.channel_marks),
                accounts.ids(),
            )?;
        }
        let sessions::Blocked { accounts, messages, origins: nodes, .. } =
            (*host.blocked()).clone();
        driver.set_blocked(rooms::Blocked { accounts, messages, nodes });
        self.waiting.tick(host.clock().instant());
        self.news.tick(&mut self.model)?;
        self.edits.renew(&mut self.model)?;
        self.notifier.tick(&self.model)
    }

    /// Has the next commit store the marks whose calls wait, and answer those. Returns whether there are any.
    fn save_marks(&mut self) -> Result<bool> {
        if self.answers_to_marks.is_empty() {
            return Ok(false);
        }
        for (account, reply, answer) in std::mem::take(&mut self.answers_to_marks) {
            self.model.driver.save_marks(account);
            self.answers.push((reply, Ok(answer)));
        }
        let timeline = &mut self.model.messages.timeline;
        timeline.must_sync |= timeline.owes_sync;
        self.drain().map(|()| true)
    }

    fn commit(&mut self) -> Result<()> {
        let model = &mut self.model;
        model.commit()?;
        model.uplink.release();
        self.faults.lock().failure = None;
        self.answers.drain(..).for_each(|(reply, answer)| reply.send(answer));
        self.model.accounts.ring_bells();
        self.spread_news();
        let accounts = std::mem::take(&mut self.to_notify);
        accounts
            .into_iter()
            .try_for_each(|it| self.notifier.wake_subscriptions(&mut self.model, it))
    }

    fn spread_news(&mut self) {
        let now = self.model.clock().instant();
        let Model { driver, accounts, messages, .. } = &mut self.model;
        let (rooms, last) =
            (std::mem::take(&mut messages.timeline.news), messages.timeline.number());
        for account in
            rooms.into_iter().flat_map(|it| driver.joined(it)).chain(accounts.take_news())
        {
            self.waiting.wake(account, last, now);
            self.to_notify.extend(self.notifier.serves(account).then_some(account));
        }
    }
}

/// Rooms do without what could not be put in the users' log, and the next start tries again.
fn do_without(inherited: Result<(), Failure>) -> Result<()> {
    match inherited {
        Err(Failure::Disk(error)) => return Err(error),
        Err(_) => tracing::warn!("the users' log lacks part of {}", users::ACCOUNTS_FILE),
        Ok(()) => {}
    }
    Ok(())
}
