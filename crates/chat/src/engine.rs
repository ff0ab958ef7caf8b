//! The thread that owns the driver and its databases.
//!
//! Each round takes some of what has come, carries out what the driver then asks, commits, and only then
//! answers. If the disk fails, all that is in memory is dropped and loaded again.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base::Stamp;
use chat_store::record_copy::RecordCopy;
use chat_store::timeline::{Aliases, Damaged, Room, Timeline};
use client::{Code, Refusal};
use mesh::Command;
use rooms::{AccountId, Message, Output, RoomId, Scope, Ticket};
use serde_json::Value;
use sessions::{Service, clock};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout_at};
use users::User;

use super::dispatch::Pending;
use super::edits::Edits;
use super::notifications::Notifier;
use super::registry::{Owner, Registry};
use super::reviewing::Held;
use super::searches::Searches;
use super::shares::Shares;
use super::turns::Turns;
use super::unread::Tallies;
use super::uplink::{Driver, Uplink, network};
use super::work::{Party, Work};
use super::{Chat, Errand, Reply, damage};

/// How often revocations, blocks and the driver's timers are looked at.
const TICK: Duration = Duration::from_millis(500);
/// The pause after a failure of the disk.
const REST: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(600);
pub(super) const OUT_OF_SERVICE: &str = "this node cannot serve rooms now; tell its operator";

pub struct Engine {
    pub chat: Arc<Chat>,
    pub service: Arc<Service>,
    pub driver: Driver,
    pub registry: Registry,
    /// They end before the timeline closes its file.
    pub searches: Searches,
    record_copy: RecordCopy,
    pub timeline: Timeline,
    pub uplink: Uplink,
    pub turns: Turns<Party, Work>,
    /// Each with its user, once that has been looked up.
    owners: HashMap<AccountId, (Owner, Option<Arc<User>>)>,
    /// By the keys of their users.
    pub accounts: HashMap<String, AccountId>,
    /// The keys of the users whose accounts cannot be loaded, and who must not get new ones.
    pub unserved: BTreeSet<String>,
    /// The timeline's numbers at which these last changed, if they have since the start.
    pub room_changes: HashMap<RoomId, u64>,
    pub account_changes: HashMap<AccountId, u64>,
    /// The accounts that have just come to rooms with which the node may still be catching up.
    pub backlogs: BTreeSet<(RoomId, AccountId)>,
    /// Those for whom what is dated before their join is still history, each with the read that its join awaits.
    pub entries: HashMap<(RoomId, AccountId), u64>,
    pub aliases: HashMap<AccountId, Aliases>,
    /// The [merges](users::Progress::merges) of the users' log that it has followed, once that is trusted.
    pub merges: Option<u64>,
    /// The time of this start, or the latest before it if the clock has gone back.
    started: Stamp,
    /// The numbers up to which accounts' `updates` may repeat what a lost file had told.
    pub repeats: HashMap<AccountId, u64>,
    pub tallies: HashMap<AccountId, Tallies>,
    pub shares: Shares,
    pub notifier: Notifier,
    pub edits: Edits,
    /// The calls that the driver has yet to answer, and how many it has been given.
    pub pending: HashMap<u64, Pending>,
    pub requests: u64,
    /// The rooms whose backlogs are being placed.
    pub placing: BTreeSet<RoomId>,
    /// Each with the busy rooms that it still waits for.
    pub held: Vec<(BTreeSet<RoomId>, Held)>,
    /// What waits for the commit: answers, and who has news.
    pub answers: Vec<(Reply, Result<Value, Refusal>)>,
    pub accounts_with_news: BTreeSet<AccountId>,
}

/// The thread ends when the sender is dropped.
pub(super) fn start(chat: Arc<Chat>) -> (UnboundedSender<Errand>, JoinHandle<()>) {
    let (sender, mut errands) = unbounded_channel();
    let work = async move {
        let mut next_report = Instant::now();
        while let Err(error) =
            async { Engine::open(chat.clone()).await?.run(&mut errands).await }.await
        {
            if let Some(Damaged(room)) = error.downcast_ref()
                && chat.faults.lock().rooms.insert(*room)
            {
                continue;
            }
            let error = match damage::renew(&chat, &error) {
                Ok(true) => continue,
                Ok(false) => error,
                Err(cause) => error.context(format!("{cause:#}")),
            };
            chat.faults.lock().failure = Some(format!("{error:#}"));
            if Instant::now() >= next_report {
                next_report = Instant::now() + REPORT_INTERVAL;
                tracing::error!("rooms are out of service: {error:#}");
            }
            let refusal = Refusal::new(Code::Unavailable, OUT_OF_SERVICE);
            let retry_at = Instant::now() + REST;
            while let Ok(errand) = timeout_at(retry_at, errands.recv()).await {
                let Some(Errand { reply, .. }) = errand else { return };
                reply.send(Err(refusal.clone()));
            }
        }
    };
    let thread = std::thread::Builder::new().name("rooms".into()).spawn(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime.expect("a runtime without IO needs nothing of the system").block_on(work)
    });
    (sender, thread.expect("the system has room for a thread"))
}

impl Engine {
    async fn open(chat: Arc<Chat>) -> Result<Self> {
        let service = chat.service.clone();
        let mesh::Reply::Membership(membership) = service.ask(Command::Membership).await? else {
            bail!("the core has not told its membership");
        };
        let now = clock::now();
        let registry = Registry::open(&chat.registry, service.users.progress().has_accounts)?;
        let remedy = || format!("if {} never will open, move it away", chat.timeline.display());
        let mut timeline = Timeline::open(&chat.timeline, now.wall).with_context(remedy)?;
        chat.faults.lock().rooms.iter().for_each(|room| timeline.set_aside(*room));
        let (is_copied, is_sound) = (Driver::is_irreplaceable, Driver::is_sound);
        let record_copy = RecordCopy::new(&chat.record_copy, &chat.timeline, is_copied, is_sound);
        let mut engine = Self {
            driver: damage::open_driver(
                network(&service, *membership),
                now,
                &registry,
                &mut timeline,
            )?,
            uplink: Uplink::new(service.clone()),
            service,
            chat,
            registry,
            timeline,
            turns: Turns::new(),
            searches: Searches::new(),
            record_copy,
            owners: HashMap::new(),
            accounts: HashMap::new(),
            unserved: BTreeSet::new(),
            room_changes: HashMap::new(),
            account_changes: HashMap::new(),
            backlogs: BTreeSet::new(),
            entries: HashMap::new(),
            aliases: HashMap::new(),
            merges: None,
            started: now.wall,
            repeats: HashMap::new(),
            tallies: HashMap::new(),
            shares: Shares::default(),
            notifier: Notifier::default(),
            edits: Edits::default(),
            pending: HashMap::new(),
            requests: 0,
            placing: BTreeSet::new(),
            held: Vec::new(),
            answers: Vec::new(),
            accounts_with_news: BTreeSet::new(),
        };
        engine.follow_admin()?;
        let users = engine.service.users.by_key();
        for (account, owner) in engine.registry.owners()? {
            let Some(account) = account else {
                let meant =
                    users.values().filter(|it| it.key == owner.key || it.name == owner.name);
                engine.unserved.extend(meant.map(|it| it.key.clone()));
                continue;
            };
            if engine.driver.account(account).is_some() {
                engine.seat(account, owner, None);
            }
        }
        engine.unserved.retain(|key| !engine.accounts.contains_key(key));
        let accounts = engine.owners.keys().filter_map(|id| engine.driver.account(*id));
        for (room, joined) in accounts.flat_map(|it| &it.rooms) {
            let latest = joined.at.0.max(engine.timeline.room(*room).end);
            engine.started = engine.started.max(Stamp(latest.saturating_add(1)));
            engine.timeline.check_listed(*room)?;
            if engine.timeline.is_new {
                engine.timeline.inherit(*room)?;
            }
        }
        for account in Vec::from_iter(engine.owners.keys().copied()) {
            engine.arrive_in_all(account)?;
        }
        engine.load_aliases()?;
        engine.load_notifications()?;
        Ok(engine)
    }

    async fn run(mut self, errands: &mut UnboundedReceiver<Errand>) -> Result<()> {
        let (mut next_tick, mut batch) = (Instant::now(), Vec::new());
        let mailbox = self.uplink.line.mailbox.clone();
        loop {
            self.chat.faults.lock().busy_since = Some(std::time::Instant::now());
            self.follow_log()?;
            if Instant::now() >= next_tick {
                next_tick = Instant::now() + TICK;
                self.tick()?;
            }
            self.drain()?;
            mailbox.try_take().transpose()?.into_iter().for_each(|mail| self.take_mail(mail));
            batch.extend((0..errands.len()).map_while(|_| errands.try_recv().ok()));
            batch.drain(..).for_each(|errand| self.take_errand(errand));
            self.work_a_round()?;
            self.commit()?;
            self.start_searches()?;
            self.notify()?;
            self.chat.faults.lock().busy_since = None;
            tokio::select! {
                mail = mailbox.take() => self.take_mail(mail?),
                count = errands.recv_many(&mut batch, 1) => if count == 0 {
                    return Ok(());
                },
                ended = self.searches.next_end() => self.end_search(ended)?,
                () = tokio::time::sleep_until(next_tick) => {}
                () = self.notifier.schedule.wait() => {}
                () = tokio::task::yield_now(), if self.has_work() => {}
            }
        }
    }

    /// Makes an account that the driver has just been given that of `user`.
    pub fn adopt(&mut self, account: AccountId, user: &Arc<User>) -> Result<()> {
        let owner = Owner { key: user.key.clone(), name: user.name.clone() };
        self.registry.add_owner(account, &owner)?;
        self.seat(account, owner, Some(user.clone()));
        Ok(())
    }

    /// Stops serving an account, and keeps its key for the operator to hand back.
    pub fn retire(&mut self, id: AccountId) -> Result<()> {
        let Some((owner, _)) = self.owners.remove(&id) else { return Ok(()) };
        let export = self.driver.account(id).map(|account| account.export(self.driver.network()));
        self.registry.retire(&owner.name, &export.unwrap_or_default())?;
        self.accounts.remove(&owner.key);
        self.chat.users.lock().remove(&id);
        self.driver.drop_account(id);
        Ok(())
    }

    fn seat(&mut self, account: AccountId, owner: Owner, user: Option<Arc<User>>) {
        self.accounts.insert(owner.key.clone(), account);
        self.chat.users.lock().extend(user.clone().map(|user| (account, user)));
        self.owners.insert(account, (owner, user));
        self.accounts_with_news.insert(account);
    }

    fn tick(&mut self) -> Result<()> {
        self.chat.faults.lock().report(&self.registry, &self.timeline);
        self.driver.recall(self.record_copy.tend());
        self.chat.faults.lock().lacks_copy = self.record_copy.failure.is_some();
        self.timeline.check_index()?;
        self.uplink.ask_for_membership();
        let sessions::Blocked { accounts, messages, origins: nodes, .. } =
            (**self.service.blocked.load()).clone();
        self.driver.set_blocked(rooms::Blocked { accounts, messages, nodes });
        self.notifier.ages.note(clock::now().instant, self.timeline.number());
        self.timeline.must_sync |= !self.timeline.is_synced();
        self.retire_orphans()?;
        self.renew_edits()?;
        self.end_orphaned_subscriptions()
    }

    pub fn retire_orphans(&mut self) -> Result<()> {
        // A device's token can end before its user does, so the user's own takes its place.
        let is_own = |user: &Arc<User>| user.device.is_none() && user.check().is_ok();
        if !self.owners.values().all(|(_, user)| user.as_ref().is_some_and(is_own)) {
            let mut users = self.service.users.by_key();
            self.owners.values_mut().for_each(|(owner, user)| *user = users.remove(&owner.key));
            let known = self.owners.iter().filter_map(|(id, (_, user))| Some((*id, user.clone()?)));
            *self.chat.users.lock() = known.collect();
            // Until the log is trusted, it may yet bring them.
            let is_trusted = self.merges.is_some();
            let orphans = self.owners.iter().filter(|(_, (_, user))| user.is_none() && is_trusted);
            orphans
                .map(|(id, _)| *id)
                .collect::<Vec<_>>()
                .into_iter()
                .try_for_each(|id| self.retire(id))?;
        }
        Ok(())
    }

    pub fn on_reply(&mut self, number: u64, reply: mesh::Reply) {
        let readers = self.uplink.ticket(number).map(|it| self.readers(it)).unwrap_or_default();
        self.uplink.on_reply(&mut self.driver, number, &readers, reply);
    }

    fn user(&self, account: AccountId) -> Option<Arc<User>> {
        self.owners.get(&account)?.1.clone()
    }

    fn readers(&self, ticket: Ticket) -> Vec<Arc<User>> {
        self.driver.readers(ticket).into_iter().filter_map(|account| self.user(account)).collect()
    }

    /// Whether clients are to hear of a message that is hidden, or of the history. They may have had the
    /// one from a timeline that has lost it since, and the other may be from after they joined.
    fn is_told(&self, room: RoomId, message: &Message, is_shown: bool) -> bool {
        let joined = |id| Some(self.driver.account(id)?.rooms.get(&room)?.at);
        self.driver.joined(room).filter_map(joined).any(|at| match is_shown {
            true => at <= message.published + mesh::MAX_AHEAD,
            false if !self.timeline.room(room).has_history => at < self.started,
            false => at < self.started && message.sent_at <= self.started + mesh::MAX_AHEAD,
        })
    }

    pub fn drain(&mut self) -> Result<()> {
        loop {
            let mut outputs = self.driver.poll(clock::now());
            outputs.extend(self.uplink.changed.drain(..).map(Output::RoomChanged));
            if outputs.is_empty() {
                break;
            }
            outputs.into_iter().try_for_each(|output| self.carry_out(output))?;
        }
        // The topics of a room that has moved are read side by side, and must not be shown so.
        let ready = self.timeline.unplaced.iter().copied();
        let ready = ready.filter(|it| !self.is_busy(*it) && !self.driver.is_catching_up(*it));
        Vec::from_iter(ready).into_iter().try_for_each(|it| self.place(it))?;
        for (room, account) in Vec::from_iter(self.entries.keys().copied()) {
            self.end_entry(account, room);
        }
        self.backlogs.retain(|&(room, account)| {
            self.timeline.extend_backlog(room, account);
            self.driver.is_catching_up(room) || self.placing.contains(&room)
        });
        Ok(())
    }

    /// What comes now is unread for all, whatever the clocks say. A large backlog leaves the room busy.
    pub fn place(&mut self, room: RoomId) -> Result<()> {
        let Room { end, has_history, .. } = self.timeline.room(room);
        if !has_history || !self.timeline.unplaced.contains(&room) {
            return Ok(());
        }
        let earliest = self.timeline.place(room)?;
        self.placing.extend(self.timeline.unplaced.get(&room));
        self.correct_marks(room, earliest, end)
    }

    /// Whether the timeline shows all that the room had at the start.
    pub fn has_read(&self, room: RoomId) -> bool {
        self.driver.has_read(room) && !self.placing.contains(&room)
    }

    fn carry_out(&mut self, output: Output<Refusal>) -> Result<()> {
        match output {
            Output::Publish { ticket, payer, topic, payload, keyed } => {
                let keyed = ticket.room().zip(keyed);
                let first_try =
                    keyed.map_or(Ok(None), |(room, id)| self.timeline.first_try(room, id))?;
                let is_stored =
                    keyed.map_or(Ok(None), |(room, id)| self.timeline.post(room, id))?.is_some();
                let gone =
                    || Refusal::new(Code::Unauthorized, "the account's user has been revoked");
                let payer = self.user(payer).ok_or_else(gone);
                let publish = |payer| {
                    self.uplink.publish(ticket, payer, topic, &payload, first_try, is_stored)
                };
                match (payer.and_then(publish), keyed, first_try) {
                    (Ok(at), Some((room, id)), None) => self.timeline.note_try(room, id, at)?,
                    (Ok(_), ..) => {}
                    (Err(refusal), ..) => self.driver.on_published(ticket, Err(refusal)),
                }
            }
            Output::Read { ticket, topic, after, extent, until } => {
                let (readers, span) = (self.readers(ticket), (after.as_deref(), until.as_deref()));
                if let Err(refusal) = self.uplink.read(ticket, &readers, topic, span, extent) {
                    self.driver.on_unpaid(ticket, refusal);
                }
            }
            Output::Follow { ticket, topic, after } => {
                if self.uplink.follow(ticket, &self.readers(ticket), topic, &after).is_err() {
                    self.driver.on_stream_end(ticket);
                }
            }
            Output::Unfollow(ticket) => self.uplink.unfollow(ticket),
            Output::Save(row) if row.is_of_account => self.registry.save(row)?,
            Output::Save(row) => {
                self.record_copy.on_save(&row.key);
                self.timeline.database.save(row)?
            }
            Output::Retract { room, author, messages, until } => {
                self.timeline.retract(room, author, &messages, until)?
            }
            Output::Keep(room, message) => {
                self.recall_deletion(
                    room,
                    message.post.id,
                    message.post.author,
                    message.published,
                )?;
                let is_shown = self.driver.shows(room, message.origin, &message.post.byline());
                let is_told = self.is_told(room, &message, is_shown);
                let edited = message.post.body.content.amendment().filter(|it| it.emoji.is_none());
                let id = edited.map_or(message.post.id, |it| it.message);
                self.erase_if_retracted(room, id, message.post.author)?;
                self.timeline.keep(room, *message, is_shown, is_told)?;
            }
            Output::HasRead(room, entered) => {
                self.edits.watch(room);
                self.on_read(room, entered)?
            }
            Output::Review(room, scope) => {
                if let Scope::Message(id) = scope
                    && let Some((author, published)) = self.timeline.last_copy(room, id)?
                {
                    self.recall_deletion(room, id, author, published)?;
                    self.driver.on_kept(room, id, author, published);
                    self.erase_if_retracted(room, id, author)?;
                }
                self.timeline
                    .review(room, scope, |origin, it| self.driver.shows(room, origin, it))?;
            }
            Output::List(ticket, room, scope) => self.list(ticket, room, scope, 0)?,
            Output::Expire { room, before, except } => {
                self.timeline.expire(room, before, &except)?
            }
            Output::Forget(room) => self.timeline.forget(room)?,
            Output::RoomChanged(room) => {
                self.room_changes.insert(room, self.timeline.next_number());
                self.timeline.news.insert(room);
                let accounts = Vec::from_iter(self.driver.joined(room));
                accounts.into_iter().try_for_each(|account| self.make_up(account, room))?;
            }
            Output::AccountChanged(account) => {
                self.tallies.remove(&account);
                self.note_change(account);
                self.follow_names(account)?;
                // Before a join is answered, or a message that follows it could lie below its floor.
                self.set_floors(account)?;
                self.hand_over_requests(account)?;
                self.arrive_in_all(account)?;
                self.arrive_at_looks(account)?;
            }
            Output::Answer(call, _) if self.edits.end_renewal(call) => {}
            Output::Answer(call, result) => self.conclude(call, result)?,
        }
        Ok(())
    }

    /// Tells the driver if the post's author has deleted it, by a record that a flood has put out of its memory.
    fn recall_deletion(
        &mut self,
        room: RoomId,
        id: rooms::RecordId,
        author: AccountId,
        published: Stamp,
    ) -> Result<()> {
        if self.timeline.is_retracted(room, id, author)? {
            self.driver.on_retracted(room, id, author, published);
        }
        Ok(())
    }

    pub fn user_name(&self, account: AccountId) -> &str {
        self.owners.get(&account).map_or("", |(owner, _)| &owner.name)
    }

    /// Tells its devices that `me` is different.
    pub fn note_change(&mut self, account: AccountId) {
        self.account_changes.insert(account, self.timeline.next_number());
        self.accounts_with_news.insert(account);
    }

    fn commit(&mut self) -> Result<()> {
        // Accounts go first: a room that the timeline lacks is read again.
        self.registry.0.commit()?;
        self.timeline.commit()?;
        self.record_copy.on_commit();
        self.uplink.release();
        self.chat.faults.lock().failure = None;
        self.answers.drain(..).for_each(|(reply, answer)| reply.send(answer));
        while let Some(room) = self.timeline.news.pop_first() {
            self.accounts_with_news.extend(self.driver.joined(room));
        }
        while let Some(account) = self.accounts_with_news.pop_first() {
            if let Some((owner, _)) = self.owners.get(&account) {
                self.chat.bell(&owner.key).send_replace(true);
            }
            self.wake_subscriptions(account)?;
        }
        let chat = &self.chat;
        if !*chat.is_loaded.borrow() {
            self.unserved.iter().for_each(|key| _ = chat.bell(key).send_replace(true));
            chat.is_loaded.send_replace(true);
        }
        Ok(())
    }
}
