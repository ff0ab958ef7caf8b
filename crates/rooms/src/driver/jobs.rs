//! A room's requests, from the reads that they wait for to their last publish.
//!
//! One job at a time writes to the log, so each is planned on all that the last one did. Only joins share
//! a turn, or plain members' leaves or presences, and then cross as they would through different nodes. Messages leave side by
//! side, in the order in which they were asked for. Accounts take turns, however many jobs each has.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use base::{Identity, Instant, Stamp};

use super::api::{Action, Done, Founding, Order, Output, Source, Ticket};
use super::draft::{Draft, FirstRound, Publish, Stored, Unverified};
use super::feed::Need;
use super::moves::{LONGEST_WAIT, Stopgap};
use super::plan::{Listed, Next, Outcome};
use super::space::{LINGER, Space};
use super::{Accounts, Cx, FRESH, Slot};
use crate::crypto::Secret;
use crate::packet::{self, A_LIST, Item};
use crate::record::{About, Byline, Ids, Role, Signed};
use crate::room::Carrier;
use crate::{
    Account, AccountId, Error, KeyId, Kind, MAX_MEMBERS, MAX_TEXT, Message, Room, Scope, Try,
};

/// A job that has waited so long to begin a round is refused.
pub(super) const PATIENCE: Duration = Duration::from_secs(8);
/// A send starts the next read so long before the last one lapses, so a busy room never waits.
pub(super) const READ_AHEAD: Duration = Duration::from_secs(1);
/// What a join had read when it ran out of time is kept so long for its retry.
const RETRY_WITHIN: Duration = Duration::from_secs(300);
/// Of one account in one room.
pub(super) const MAX_JOBS: usize = 256;

pub(super) enum Task {
    Create(About),
    Found(Founding),
    /// With the key of a link.
    Join(Option<Secret>),
    Direct(AccountId),
    Act(Action),
    Look,
    ReadLog(Need),
    /// Publishes what is due of the account's and of the room's.
    Upkeep,
    /// The same, but only of the account's.
    Presence,
    /// Makes the room's [next key](super::moves).
    Move,
    Carry(Vec<Message>),
    /// Removes the [strays](Room::strays).
    Dismiss,
    /// Writes the letters that are [owed](Room::letters_owed).
    Letters,
    /// Sees to it that these records are stored, and then gives this answer.
    Confirm(Ids, Done),
    /// Answers a published message, once the log shows whether it stands.
    Verify(Unverified),
}

pub(super) struct Job<E> {
    call: Option<u64>,
    pub account: AccountId,
    task: Task,
    /// As of its last wait for the turn.
    crowd: Option<Crowd>,
    /// The post that its message stands in for. A new one would name the purge that has taken that.
    pub renews: Option<Byline>,
    number: u64,
    /// Its `number`, or a new one for its second round. A read of the log is new if it began after that.
    since: u64,
    first_round: Option<FirstRound>,
    deadline: Instant,
    /// Those of its last listing.
    scopes: BTreeSet<Scope>,
    /// The tries that this has found of its message, or of those that its account has reported.
    kept: Vec<Try>,
    /// The key that it publishes for its message.
    key: Option<Stopgap>,
    stage: Stage<E>,
}

enum Stage<E> {
    Waiting,
    /// With the number of lists that have yet to end.
    Listing(Ticket, usize, Listed),
    Listed(Listed),
    /// The publishes that remain, the next one last.
    Publishing(Option<Ticket>, Vec<Publish>, Next),
    Over(Result<Outcome, Error<E>>),
}

pub(super) struct Finished<E> {
    pub call: Option<u64>,
    pub account: AccountId,
    pub result: Result<Outcome, Error<E>>,
}

/// Who may write to the log, during one pass over the jobs.
#[derive(Default)]
struct Turn {
    /// The numbers of the jobs that have it, each with its account and its crowd, if it has one.
    holders: BTreeMap<u64, (AccountId, Option<Crowd>)>,
    /// An earlier job waits for it, which cannot share it. A crowd that kept coming would never let go.
    is_wanted: bool,
}

/// Jobs that can share a turn.
#[derive(Clone, Copy, PartialEq)]
enum Crowd {
    Joins,
    Leaves,
    Presences,
}

impl Turn {
    fn update<E>(&mut self, job: &Job<E>) {
        match job.has_turn() {
            true => self.holders.insert(job.number, (job.account, job.crowd)),
            false => self.holders.remove(&job.number),
        };
    }

    fn is_held_by(&self, crowd: Option<Crowd>) -> bool {
        crowd.is_some() && self.holders.values().all(|it| it.1 == crowd)
    }
}

/// A resignation voids the messages that it does not name, so each waits for its account's earlier jobs
/// of the other side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Sending,
    Resigning,
}

impl Side {
    fn opposite(self) -> Self {
        if self == Self::Sending { Self::Resigning } else { Self::Sending }
    }
}

impl<E> Job<E> {
    fn side(&self) -> Option<Side> {
        match self.task {
            Task::Act(Action::Send { .. }) | Task::Verify(_) | Task::Confirm(_, Done::Sent(_)) => {
                Some(Side::Sending)
            }
            Task::Act(Action::Leave) => Some(Side::Resigning),
            Task::Act(Action::SetRole(who, _)) if who == self.account => Some(Side::Resigning),
            _ => None,
        }
    }

    /// Whether it is a call that changes the room, and has yet to get its turn. An account's keep their order, though
    /// an earlier one may have more to read.
    fn is_waiting_change(&self) -> bool {
        use Action::{CatchUp, Refresh, Send, Typing};
        matches!(&self.task, Task::Act(it) if !matches!(it, Send { .. } | Typing | CatchUp | Refresh))
            && matches!(self.stage, Stage::Waiting)
            && !self.has_turn()
    }

    pub fn link_key(&self) -> Option<Identity> {
        let Task::Join(key) = &self.task else { return None };
        key.map(|seed| Identity::from_seed(seed.0))
    }

    pub fn is_upkeep(&self) -> bool {
        self.call.is_none()
    }

    pub fn is_presence(&self) -> bool {
        matches!(self.task, Task::Presence)
    }

    fn is_join(&self) -> bool {
        matches!(self.task, Task::Join(_))
    }

    /// Whether it is a join whose grant is published.
    pub fn is_half_joined(&self) -> bool {
        self.is_join() && self.first_round.is_some()
    }

    fn is_waiting_send(&self) -> bool {
        matches!(
            (&self.task, &self.stage),
            (Task::Act(Action::Send { .. }), Stage::Waiting | Stage::Listing(..))
        )
    }

    fn is_publishing_send(&self) -> bool {
        matches!((&self.task, &self.stage), (Task::Act(Action::Send { .. }), Stage::Publishing(..)))
    }

    /// Whether it publishes what the room lacks for its message.
    fn is_preparing_send(&self) -> bool {
        matches!(
            (&self.task, &self.stage),
            (Task::Act(Action::Send { .. }), Stage::Publishing(.., Next::PlanAgain))
        )
    }

    /// The key of the message that it has under way, if it has one.
    fn key_in_flight(&self) -> Option<Option<KeyId>> {
        let (Some(Side::Sending), Stage::Publishing(_, rest, _)) = (self.side(), &self.stage)
        else {
            return None;
        };
        rest.iter().find_map(|it| match it.source {
            Source::Messages(_, key) => Some(key),
            _ => None,
        })
    }

    /// Whether it has its turn at the log. One that is over has it until its account is changed.
    fn has_turn(&self) -> bool {
        match (&self.task, &self.stage) {
            (_, Stage::Publishing(.., Next::PlanAgain)) => true,
            (
                Task::Act(Action::Send { .. } | Action::Typing | Action::CatchUp | Action::Refresh)
                | Task::Look
                | Task::ReadLog(_)
                | Task::Letters
                | Task::Verify(_),
                _,
            ) => false,
            (_, Stage::Waiting) => self.first_round.is_some() && !self.is_half_joined(),
            _ => true,
        }
    }

    fn begin_round(&mut self, cx: &mut Cx<E>) -> Stage<E> {
        (self.since, self.deadline) = (cx.number(), cx.now.instant + PATIENCE);
        Stage::Waiting
    }

    /// The kept messages that it must know of.
    fn scopes(&self, room: &Room, account: &Account) -> impl Iterator<Item = Scope> {
        let is_undo = matches!(self.task, Task::Act(Action::Remove { undo: true, .. }));
        let may_act = room.roster.person(self.account).role() >= Some(Role::Moderator);
        let leavers = (is_undo && may_act).then(|| room.leavers()).into_iter().flatten();
        let strays = matches!(self.task, Task::Dismiss).then(|| room.strays(self.account));
        let others = leavers.map(|(who, _)| who).chain(strays.into_iter().flatten());
        let appointees = match self.task {
            Task::Act(Action::Remove { who, undo: true, .. })
                if may_act && room.community().is_some() =>
            {
                room.appointees(who)
            }
            _ => BTreeSet::new(),
        };
        let others = others.chain(appointees);
        let sends = match &self.task {
            Task::Act(Action::Community(Order::Report(message))) => {
                room.reported_by(self.account).chain([*message]).collect()
            }
            Task::Act(Action::Send { content, label, key: Some(key) }) => {
                key.sends(account, content, label)
            }
            _ => Vec::new(),
        };
        let others = others.map(Scope::Author).chain(sends.into_iter().map(Scope::Message));
        self.scope(may_act).into_iter().chain(others)
    }

    /// Those of its target.
    fn scope(&self, may_act: bool) -> Option<Scope> {
        match self.task {
            Task::Act(Action::Delete(id) | Action::Community(Order::Dismiss(id))) => {
                Some(Scope::Message(id))
            }
            Task::Act(Action::SetRole(who, _) | Action::Remove { who, purge: false, .. }) => {
                may_act.then_some(Scope::Author(who))
            }
            Task::Act(Action::Purge(who)) => (who == self.account).then_some(Scope::Author(who)),
            Task::Act(Action::Leave) => Some(Scope::Author(self.account)),
            _ => None,
        }
    }
}

impl<E: Clone> Space<E> {
    pub fn enqueue(
        &mut self,
        cx: &mut Cx<E>,
        call: Option<u64>,
        account: AccountId,
        task: Task,
    ) -> Result<&mut Job<E>, Error<E>> {
        match &task {
            Task::Act(Action::Send { content, .. })
                if content.text().is_some_and(|it| it.len() > MAX_TEXT) =>
            {
                return Err(Error::TooLong);
            }
            Task::Join(_) => self.room.recheck_keys(),
            _ => {}
        }
        if self.jobs.iter().filter(|job| job.account == account).count() >= MAX_JOBS {
            return Err(Error::Busy);
        }
        if matches!(task, Task::Create(_) | Task::Found(_) | Task::Join(_) | Task::Direct(_))
            && !self.has_read
            && !self.accounts.contains(&account)
        {
            self.newcomers.insert(account);
        }
        let (number, deadline) = (cx.number(), cx.now.instant + PATIENCE);
        let (since, first_round, scopes, stage) = (number, None, BTreeSet::new(), Stage::Waiting);
        self.jobs.push(Job {
            call,
            account,
            task,
            number,
            since,
            first_round,
            deadline,
            scopes,
            stage,
            renews: None,
            crowd: None,
            kept: Vec::new(),
            key: None,
        });
        Ok(self.jobs.last_mut().expect("it is there"))
    }

    pub fn on_listed(
        &mut self,
        cx: &Cx<E>,
        ticket: Ticket,
        posts: impl Iterator<Item = Try>,
        is_last: bool,
    ) {
        let awaits =
            |job: &&mut Job<E>| matches!(job.stage, Stage::Listing(it, ..) if it == ticket);
        let Some(job) = self.jobs.iter_mut().find(awaits) else { return };
        let Stage::Listing(_, left, listed) = &mut job.stage else {
            unreachable!("it awaits this")
        };
        for it in posts {
            let author = it.post.author;
            match job.task {
                Task::Act(Action::Send { .. } | Action::Community(Order::Report(_))) => {
                    job.kept.push(it)
                }
                // Without siblings no other try can be on its way, and the list is half as long.
                Task::Act(Action::Purge(_)) if cx.siblings.is_empty() => {
                    _ = listed.insert(it.post.id, author)
                }
                // A deletion that failed may count here, yet lie on too few stores. Its retry is published.
                Task::Act(Action::Delete(_) | Action::Purge(_)) => {
                    listed.extend(it.ids().map(|id| (id, author)))
                }
                _ if self.room.defies_ban(&it.post) => {}
                _ => _ = listed.insert(it.post.id, author),
            }
        }
        *left -= usize::from(is_last);
        if *left == 0 {
            job.stage = Stage::Listed(mem::take(listed));
        }
    }

    /// What this node has published counts here once it is acknowledged, like anything that is read.
    pub fn on_published(&mut self, cx: &mut Cx<E>, ticket: Ticket, sent_at: Result<Stamp, E>) {
        let awaits = |job: &&mut Job<E>| matches!(job.stage, Stage::Publishing(Some(it), ..) if it == ticket);
        let Some(job) = self.jobs.iter_mut().find(awaits) else { return };
        // The room may have moved meanwhile, and others may have read its old topic for the last time.
        let is_late =
            job.side() == Some(Side::Sending) && cx.now.instant > job.deadline + LINGER / 2;
        match (sent_at, &mut job.stage, job.account) {
            (Ok(_), stage, _) if is_late => *stage = Stage::Over(Err(Error::Unconfirmed)),
            (Ok(sent_at), Stage::Publishing(awaited, rest, _), payer) => {
                let Publish { source, payload, completes, leaves_letters, .. } =
                    rest.pop().expect("one was under way");
                *awaited = None;
                self.receive(cx, source, Carrier { origin: cx.network.node, sent_at }, &payload);
                self.on_stored(cx, payer, completes, sent_at);
                if leaves_letters {
                    _ = self.enqueue(cx, None, payer, Task::Letters);
                }
            }
            (Ok(_), ..) => unreachable!("it is publishing"),
            (Err(error), stage, _) => *stage = Stage::Over(Err(Error::Network(error))),
        }
    }

    /// Nothing waits for the receipt. If it is lost, another node publishes the records again.
    fn on_stored(&mut self, cx: &mut Cx<E>, payer: AccountId, stored: Stored, sent_at: Stamp) {
        self.room.note_stored(cx.network.node, &(&stored.own | &stored.shared), sent_at);
        let ids = Vec::from_iter(stored.shared);
        let receipt = |ids: &[_]| Item::Receipt(sent_at, ids.iter().copied().collect());
        for payload in packet::pack(&Vec::from_iter(ids.chunks(A_LIST).map(receipt))) {
            let (ticket, topic) = (cx.ticket(self.log.source), self.log.topic.clone());
            cx.push(Output::Publish { ticket, payer, topic, payload, keyed: None });
        }
    }

    pub fn run_jobs(&mut self, cx: &mut Cx<E>, accounts: &Accounts) -> Vec<Finished<E>> {
        let mut jobs = mem::take(&mut self.jobs);
        let mut turn = Turn::default();
        jobs.iter().for_each(|job| turn.update(job));
        let mut finished = Vec::new();
        cx.pauses.end_sends(self.room.id, |account| {
            jobs.iter().any(|it| it.account == account && it.is_publishing_send())
        });
        let in_flight = BTreeSet::from_iter(jobs.iter().filter_map(Job::key_in_flight));
        let (mut is_send_held, current) = (false, self.room.keyring.current.map(|it| it.id()));
        let (mut earlier, mut changing) = (BTreeSet::new(), BTreeSet::new());
        for job in &mut jobs {
            if job.is_waiting_change() && changing.contains(&job.account) {
                earlier.extend(job.side().map(|side| (job.account, side)));
                continue;
            }
            if let Some(side) = job.side() {
                earlier.insert((job.account, side));
                if earlier.contains(&(job.account, side.opposite())) {
                    changing.extend(job.is_waiting_change().then_some(job.account));
                    continue;
                }
            }
            // No message may pass one that is under way to another topic.
            let key = self.stopgap_for(cx, job.number).map(|it| it.id()).or(current);
            is_send_held |= job.is_waiting_send() && in_flight.iter().any(|it| *it != key);
            if !(is_send_held && job.is_waiting_send()) {
                let account = accounts.get(&job.account).ok_or(Error::NoAccount);
                if let Err(error) = account.and_then(|it| self.advance(cx, job, it, &mut turn)) {
                    job.stage = Stage::Over(Err(error));
                }
            }
            is_send_held |= job.is_waiting_send() || job.is_preparing_send();
            changing.extend(job.is_waiting_change().then_some(job.account));
            turn.update(job);
        }
        let has_had_turn = |job: &&Job<E>| matches!(job.stage, Stage::Over(_)) && job.has_turn();
        let served: BTreeSet<_> = jobs.iter().filter(has_had_turn).map(|it| it.account).collect();
        jobs.sort_by_key(|job| served.contains(&job.account));
        for job in jobs {
            match job {
                Job { call, account, task, stage: Stage::Over(mut result), .. } => {
                    if matches!(task, Task::Confirm(..) | Task::Verify(_))
                        && !matches!(result, Err(Error::Void))
                    {
                        result = result.or(Err(Error::Unconfirmed));
                    }
                    if self.accounts.is_empty()
                        && !self.has_read
                        && self.log.cursor.is_some()
                        && matches!(result, Err(Error::Stale | Error::Network(_)))
                    {
                        self.kept_until = cx.now.instant + RETRY_WITHIN;
                    }
                    finished.push(Finished { call, account, result });
                }
                job => self.jobs.push(job),
            }
        }
        finished
    }

    /// Takes `job` as far as it can go now.
    fn advance(
        &mut self,
        cx: &mut Cx<E>,
        job: &mut Job<E>,
        account: &Account,
        turn: &mut Turn,
    ) -> Result<(), Error<E>> {
        let log = Source::Log(self.room.id);
        loop {
            // The log has grown meanwhile, and a removal would void the messages that were not listed.
            if matches!(job.stage, Stage::Listed(_))
                && job.side() != Some(Side::Sending)
                && job.scopes(&self.room, account).any(|it| !job.scopes.contains(&it))
            {
                job.stage = Stage::Waiting;
            }
            job.stage = match &mut job.stage {
                Stage::Waiting => {
                    let is_in_doubt = job.is_half_joined() && self.room.is_in_doubt(job.account);
                    if cx.now.instant >= job.deadline {
                        return Err(if is_in_doubt { Error::Closing } else { Error::Stale });
                    }
                    if !self.is_read_for(cx, job, account)? || is_in_doubt {
                        return Ok(());
                    }
                    let has_waited = cx.now.instant + PATIENCE >= job.deadline + LONGEST_WAIT;
                    if job.is_waiting_send()
                        && self.awaits_move(cx)
                        && !has_waited
                        && self.stopgap_for(cx, job.number).is_none()
                    {
                        return Ok(());
                    }
                    job.crowd = self.crowd(job);
                    if self.writes_log(cx, job) && !self.may_take(turn, job) {
                        turn.is_wanted |= !turn.is_held_by(job.crowd);
                        return Ok(());
                    }
                    let (ticket, room) = (cx.ticket(log), self.room.id);
                    job.scopes = job.scopes(&self.room, account).collect();
                    cx.outputs.extend(job.scopes.iter().map(|it| Output::List(ticket, room, *it)));
                    if job.scopes.is_empty() {
                        Stage::Listed(Listed::new())
                    } else {
                        Stage::Listing(ticket, job.scopes.len(), Listed::new())
                    }
                }
                Stage::Listed(listed) => {
                    if let Task::Verify(Unverified { post, is_keyed: true }) = &job.task {
                        self.room.note_stored(cx.network.node, &[post.id].into(), cx.now.wall);
                    }
                    let is_gone = |it: &Byline| {
                        !self.room.could_send(it) || self.room.has_deleted(it.id, it.author)
                    };
                    if matches!(job.task, Task::Act(_)) && job.renews.as_ref().is_some_and(is_gone)
                    {
                        return Err(Error::NoMessage);
                    }
                    let is_send = matches!(job.task, Task::Act(Action::Send { .. }));
                    let stopgap = self.stopgap_for(cx, job.number).filter(|_| is_send);
                    let due = self.due(cx);
                    let mut draft = Draft::new(cx, &self.room, account, due);
                    draft.stopgap = stopgap;
                    (draft.first_round, draft.kept) =
                        (job.first_round.take(), mem::take(&mut job.kept));
                    let next = draft.plan(&job.task, listed)?;
                    job.first_round = draft.first_round.take();
                    let (tried, publishes) = (draft.tried.take(), draft.finish()?);
                    let key = publishes.iter().find_map(|it| it.completes.key).filter(|_| is_send);
                    let made = |(key, read)| Stopgap { key, number: cx.number(), read };
                    job.key = key.zip(self.log.last_read()).map(made);
                    if let Some(post) = tried {
                        let room = self.room.id;
                        cx.save(Slot::Tried(room, post.id), Some(base::codec::encode(&post)));
                        if let Some(forgotten) = self.room.note_try(post) {
                            cx.save(Slot::Tried(room, forgotten), None);
                        }
                    }
                    Stage::Publishing(None, publishes.into_iter().rev().collect(), next)
                }
                Stage::Publishing(awaited @ None, rest, next) => match rest.last().cloned() {
                    Some(Publish { topic, payload, keyed, .. }) => {
                        let ticket = *awaited.insert(cx.ticket(log));
                        cx.push(Output::Publish {
                            ticket,
                            payer: job.account,
                            topic,
                            payload,
                            keyed,
                        });
                        return Ok(());
                    }
                    None => match mem::replace(next, Next::PlanAgain) {
                        Next::PlanAgain if job.first_round.is_none() => {
                            self.stopgap = job.key.take().or(self.stopgap);
                            Stage::Waiting
                        }
                        Next::PlanAgain => job.begin_round(cx),
                        Next::Confirm(basis, done) => {
                            job.task = Task::Confirm(basis, done);
                            job.begin_round(cx)
                        }
                        Next::Verify(post) => {
                            job.task = Task::Verify(post);
                            job.begin_round(cx)
                        }
                        Next::Refuse => Stage::Over(Err(Error::Void)),
                        Next::Conclude(outcome) => Stage::Over(Ok(outcome)),
                    },
                },
                Stage::Listing(..) | Stage::Publishing(..) | Stage::Over(_) => return Ok(()),
            };
        }
    }

    fn crowd(&self, job: &Job<E>) -> Option<Crowd> {
        let is_plain = || self.room.role(job.account) <= Some(Role::Member);
        match job.task {
            Task::Join(_) => Some(Crowd::Joins),
            Task::Act(Action::Leave) => is_plain().then_some(Crowd::Leaves),
            Task::Presence => is_plain().then_some(Crowd::Presences),
            _ => None,
        }
    }

    fn may_take(&self, turn: &Turn, job: &Job<E>) -> bool {
        let Some(crowd) = job.crowd else { return turn.holders.keys().all(|it| *it == job.number) };
        // Two must not each make the next key, or each take the last place.
        let (room, is_ready) = (&self.room, self.room.keyring.is_ready());
        let can_cross = || match crowd {
            _ if room.address.kind != Kind::Private => true,
            Crowd::Joins => {
                is_ready && room.roster.holders().count() + turn.holders.len() < MAX_MEMBERS
            }
            Crowd::Presences => is_ready,
            Crowd::Leaves => is_ready || room.only_read(&room.unconfirmed).all(Signed::is_farewell),
        };
        !turn.is_wanted
            && turn.is_held_by(job.crowd)
            && turn.holders.values().all(|it| it.0 != job.account)
            && (turn.holders.is_empty() || can_cross())
    }

    fn writes_log(&self, cx: &Cx<E>, job: &Job<E>) -> bool {
        match job.task {
            Task::Act(Action::Send { .. }) => {
                !self.room.is_ready_for_messages(&cx.network)
                    && self.stopgap_for(cx, job.number).is_none()
            }
            Task::Act(Action::Typing | Action::CatchUp | Action::Refresh)
            | Task::Look
            | Task::ReadLog(_)
            | Task::Verify(_) => false,
            Task::Letters => !self.room.unconfirmed.is_empty(),
            Task::Confirm(ref basis, _) => self.room.only_read(basis).next().is_some(),
            _ => true,
        }
    }

    /// Whether the node has read all that `job` must have seen. If not, it starts to.
    fn is_read_for(
        &mut self,
        cx: &mut Cx<E>,
        job: &Job<E>,
        account: &Account,
    ) -> Result<bool, Error<E>> {
        let is_moderated = self.room.address.kind != Kind::Direct;
        // One who is past their quota may leave, and so stop paying.
        let caller =
            job.call.filter(|_| !matches!(job.task, Task::Act(Action::Leave))).map(|_| job.account);
        let if_listing = |need| job.scopes(&self.room, account).next().map(|_| need);
        // The node may have lost its last writes. A message would then pass its author's earlier ones, and a
        // retry would miss its first try.
        let is_sure = self.has_read || self.newcomers.contains(&job.account);
        let own_messages = match &job.task {
            Task::Act(Action::Send { key: Some(key), .. }) => {
                // An earlier try may be on its way through a sibling's streams. A new one would outlive a purge.
                let is_accused = self.room.roster.accused.contains(&job.account);
                match key.failovers > 0 || is_accused && !cx.siblings.is_empty() {
                    true => Some(Need::New),
                    false => (!is_sure || self.room.has_changed_for(account)).then_some(Need::Any),
                }
            }
            _ => (!is_sure).then_some(Need::Any),
        };
        let (log, messages) = match job.task {
            Task::Create(_) | Task::Found(_) | Task::Confirm(..) => return Ok(true),
            Task::ReadLog(need) => (need, None),
            // Its entry must outrank all that the backup has.
            Task::Join(_) | Task::Direct(_) | Task::Act(Action::Leave)
                if account.is_catching_up =>
            {
                return Ok(false);
            }
            // Its backup may have a join since its removal.
            Task::Act(_) if account.is_catching_up && !account.is_in(&self.room) => {
                return Ok(false);
            }
            Task::Act(Action::Send { .. }) if self.room.address.kind == Kind::Private => {
                // Its author may just have left through a sibling, which would void it.
                (if cx.siblings.is_empty() { Need::Within(FRESH) } else { Need::New }, own_messages)
            }
            Task::Act(Action::Typing) if is_moderated => (Need::Within(FRESH / 2), None),
            Task::Act(Action::Typing) => {
                _ = self.log.require(cx, caller, job.number, Need::Within(FRESH / 2));
                (Need::Any, None)
            }
            // The other may have left, and must then be asked again. That is no reason to refuse the message.
            Task::Act(Action::Send { .. })
                if !is_moderated
                    && cx.now.instant + PATIENCE < job.deadline + LONGEST_WAIT
                    && matches!(
                        self.log.require(cx, caller, job.number, Need::Within(FRESH)),
                        Ok(false)
                    )
                    // While reads fail, each message would wait for one in vain.
                    && self.log.last_failure().is_none() =>
            {
                return Ok(false);
            }
            Task::Act(Action::Send { .. }) => (Need::Any, own_messages),
            Task::Act(Action::CatchUp) => (Need::Within(FRESH), Some(Need::Within(FRESH))),
            Task::Act(Action::Refresh) | Task::Look => (Need::New, Some(Need::New)),
            Task::Upkeep | Task::Presence | Task::Carry(_) | Task::Verify(_) => {
                (Need::Within(FRESH), None)
            }
            // A removal voids what it does not name, so it must have seen all that was acknowledged.
            _ => (Need::New, if_listing(Need::New)),
        };
        let mut is_read = self.log.require(cx, caller, job.since, log).map_err(Error::Network)?;
        if is_read && matches!(job.task, Task::Act(Action::Send { .. })) {
            _ = self.log.require(cx, caller, job.number, Need::Within(FRESH - READ_AHEAD));
        }
        if is_read && job.is_join() {
            is_read = self.find_ends(cx, job.account).map_err(Error::Network)?;
        }
        let is_look = matches!(job.task, Task::Look);
        if let Some(need) =
            messages.filter(|_| self.log.has_been_read() && (is_look || account.is_in(&self.room)))
        {
            // These would miss messages, or void them.
            if let Some(flooder) = self.room.keyring.flooder.filter(|_| is_read)
                && let Task::Dismiss
                | Task::Act(
                    Action::CatchUp | Action::Refresh | Action::Remove { .. } | Action::SetRole(..),
                ) = job.task
            {
                return Err(Error::Flooded(flooder));
            }
            // An import can add to a topic that the room has left. All those together cost as much as one more.
            let left = self.topics.values().filter(|it| it.open_until.is_none()).count();
            let now_and_then = match need {
                Need::Within(age) => Need::Within(PATIENCE + age * left as u32),
                _ => Need::Any,
            };
            let is_send = matches!(job.task, Task::Act(Action::Send { .. }));
            for topic in self.topics.values_mut().filter(|it| !(is_send && it.feed.is_finished())) {
                let need = if topic.open_until.is_some() { need } else { now_and_then };
                is_read &=
                    topic.feed.require(cx, caller, job.number, need).map_err(Error::Network)?;
            }
            if let Task::Act(Action::CatchUp | Action::Refresh) | Task::Look = job.task {
                is_read &= !self.is_catching_up();
            }
        }
        Ok(is_read && (self.has_read || !is_look))
    }
}
