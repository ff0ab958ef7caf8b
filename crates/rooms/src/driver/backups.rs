//! Follows each account's backup, and keeps it up to date.
//!
//! Joining and leaving write to it themselves, before they are answered. Any other change holds on this node at once,
//! and is sent until it is stored. Its call [waits](super::Request::BackUp) for that.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Instant, Now, Stamp};

use super::api::{Done, Output, Source, Ticket};
use super::feed::{Feed, LONGEST_UNREAD};
use super::jobs::{MAX_JOBS, PATIENCE};
use super::space::upkeep_interval;
use super::{Cx, Driver};
use crate::backup::{Entry, Fact};
use crate::{Account, AccountId, Cutoff, Error, Silence, Stay};

/// The pause after a publish that has failed. It doubles, up to that between two upkeeps.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// The least time between two reads that nobody's call waits for.
const READ_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Backup<E> {
    pub feed: Feed<E>,
    /// How long its keepers hold a message, once they have said.
    retention: Option<Duration>,
    publishing: Option<Publishing>,
    pause: Duration,
    waiting: Vec<Waiter>,
    /// Its last upkeep has found entries to publish.
    is_fading: bool,
    next_upkeep: Instant,
}

struct Publishing {
    ticket: Ticket,
    entries: Vec<Entry>,
    /// It has all that was unsaved as it left.
    is_whole: bool,
}

/// A call that waits for the entries which the account had when it came.
struct Waiter {
    call: u64,
    number: u64,
    deadline: Instant,
}

impl<E: Clone> Backup<E> {
    pub fn new(cx: &Cx<E>, account: &Account) -> Self {
        let feed = Feed::new(Source::Backup(account.id()), account.backup(&cx.network));
        Self {
            feed,
            retention: None,
            publishing: None,
            pause: FIRST_PAUSE,
            waiting: Vec::new(),
            is_fading: false,
            next_upkeep: Instant(0),
        }
    }

    pub fn set_retention(&mut self, retention: Duration) {
        if self.retention.replace(retention).is_none_or(|old| retention < old) {
            self.next_upkeep = Instant(0);
        }
    }

    /// Whether all that the time may bring can wait for minutes.
    pub fn is_at_rest(&self, cx: &Cx<E>) -> bool {
        let retention = self.retention.unwrap_or(cx.network.retention).min(cx.network.retention);
        self.feed.is_at_rest()
            && !self.is_fading
            && self.waiting.is_empty()
            && retention >= LONGEST_UNREAD
    }

    pub fn drive(&mut self, cx: &mut Cx<E>, account: &mut Account) {
        let retention = self.retention.unwrap_or(cx.network.retention);
        self.feed.drive(cx, true);
        self.feed.watch_retention(cx, retention);
        account.is_out_of_touch =
            self.feed.has_been_read() && !self.feed.was_read_within(cx, retention - retention / 3);
        if !self.waiting.is_empty() && account.unsaved().next().is_none() {
            self.answer(cx, |_| true, Ok(Done::Ok));
        }
        let now = cx.now.instant;
        self.answer(cx, |it| it.deadline <= now, Err(Error::Unsaved(self.feed.hold_up.clone())));
        if account.is_catching_up || self.publishing.is_some() || cx.now.instant < self.next_upkeep
        {
            return;
        }
        self.next_upkeep = cx.now.instant + upkeep_interval(cx, retention);
        account.forget_spent(cx.now.wall - 2 * retention.max(cx.network.retention));
        self.is_fading = !account.fading(cx.now.wall - retention / 2).is_empty();
        if !self.is_fading {
            return;
        }
        // Those that will soon be due go along, so that a few publishes renew them all.
        let entries = account.fading(cx.now.wall - retention / 4);
        let (ticket, payer) = (cx.ticket(Source::Backup(account.id())), account.id());
        let (topic, payload) =
            (self.feed.topic.clone(), account.seal_entries(&entries, &mut cx.rng));
        cx.push(Output::Publish { ticket, payer, topic, payload, keyed: None });
        let subjects = BTreeSet::from_iter(entries.iter().map(|it| it.fact.subject()));
        let is_whole = account.unsaved().all(|it| subjects.contains(&it));
        self.publishing = Some(Publishing { ticket, entries, is_whole });
    }

    /// The node no longer has the account.
    pub fn close(mut self, cx: &mut Cx<E>) {
        self.feed.reset(cx);
        self.answer(cx, |_| true, Err(Error::NoAccount));
    }

    fn answer(
        &mut self,
        cx: &mut Cx<E>,
        is_meant: impl Fn(&Waiter) -> bool,
        answer: Result<Done, Error<E>>,
    ) {
        let meant = self.waiting.extract_if(.., |it| is_meant(it));
        cx.outputs.extend(meant.map(|it| Output::Answer(it.call, answer.clone())));
    }
}

impl<E: Clone> Driver<E> {
    /// Tells the nodes from which the account has come to give it up.
    pub fn end_stays(&mut self, id: AccountId, stays: Vec<Stay>) {
        stays.into_iter().for_each(|stay| self.change(id, Fact::Ended(stay)));
    }

    /// Notes where that has ended.
    pub fn set_cutoff(&mut self, id: AccountId, silence: Silence, cutoff: Cutoff) {
        self.change(id, Fact::Cutoff(silence, cutoff));
    }

    /// Whether it has all that any node had stored for the account this long ago. If not, it starts a read.
    pub fn freshen_backup(&mut self, now: Now, id: AccountId, age: Duration) -> bool {
        self.cx.now = now;
        self.backups.get_mut(&id).is_none_or(|Backup { feed, .. }| {
            let is_fresh = feed.was_read_within(&self.cx, age);
            if !is_fresh {
                feed.freshen(&mut self.cx, READ_PAUSE);
            }
            is_fresh
        })
    }

    pub(super) fn back_up(&mut self, call: u64, id: AccountId) -> Result<(), Error<E>> {
        let backup = self.backups.get_mut(&id).ok_or(Error::NoAccount)?;
        if backup.waiting.len() >= MAX_JOBS {
            return Err(Error::Unsaved(None));
        }
        let (number, deadline) = (self.cx.number(), self.cx.now.instant + PATIENCE);
        backup.waiting.push(Waiter { call, number, deadline });
        self.press(id);
        Ok(())
    }

    /// Has the next poll publish, if a call waits for that.
    fn press(&mut self, id: AccountId) {
        if let Some(backup) = self.backups.get_mut(&id).filter(|it| !it.waiting.is_empty()) {
            backup.next_upkeep = Instant(0);
            self.pressing.push(id);
        }
    }

    /// Changes an account at once, and its backup soon.
    pub(super) fn change(&mut self, id: AccountId, fact: Fact) {
        let entry = self.accounts[&id].entry(fact, self.cx.now.wall);
        self.apply(id, [(entry, Stamp(0))]);
    }

    /// Takes in entries, each with the time of this node's copy in the backup, or zero.
    pub(super) fn apply(
        &mut self,
        id: AccountId,
        entries: impl IntoIterator<Item = (Entry, Stamp)>,
    ) {
        let (mut has_copies, mut has_news) = (false, false);
        for (entry, copied) in entries {
            let Some(account) = self.accounts.get_mut(&id) else { return };
            let fact = entry.fact.clone();
            has_copies |= copied > Stamp(0);
            if !account.apply(entry, copied) {
                continue;
            }
            has_news = true;
            match fact {
                Fact::Name(..) => self.announce(id),
                Fact::Room(_, Some(joined)) => {
                    self.claim_mark(id, &joined);
                    self.seat_in(joined.address, id)
                }
                Fact::Room(room, None) => {
                    self.end_dead_invitations(id, room);
                    self.room_sweep.watch(room);
                    self.spaces
                        .get_mut(&room)
                        .into_iter()
                        .for_each(|it| _ = it.accounts.remove(&id));
                }
                Fact::Answered(invitation) => self.close_invitation(id, invitation),
                Fact::Ignores(..) | Fact::Level(..) | Fact::Ended(_) | Fact::Cutoff(..) => {}
            }
        }
        if has_copies || has_news {
            self.save_account(id);
            self.backups.entry(id).and_modify(|it| it.next_upkeep = Instant(0));
            self.account_sweep.watch(id);
        }
        // A join or a leave ends a mark, which must not come back from the other file.
        if let Some(account) = self.accounts.get(&id).filter(|_| has_news) {
            self.cx.save(super::Slot::Marks(id), account.save_marks());
        }
        self.cx.outputs.extend(has_news.then_some(Output::AccountChanged(id)));
    }

    pub(super) fn on_backup_read<'a>(
        &mut self,
        id: AccountId,
        messages: impl Iterator<Item = &'a base::Message>,
    ) {
        let Some(account) = self.accounts.get_mut(&id) else { return };
        let entries = Vec::from_iter(messages.flat_map(|it| account.open_entries(&it.payload)));
        if self.backups[&id].feed.has_been_read() && std::mem::take(&mut account.is_catching_up) {
            self.cx.push(Output::AccountChanged(id));
            self.announce(id);
            // Its jobs have waited for this.
            self.touched.extend(Vec::from_iter(self.rooms_with_jobs(id)));
            self.press(id);
        }
        // What it has only read may lie on one store, so it makes a copy of its own.
        self.apply(id, entries.into_iter().map(|it| (it, Stamp(0))));
        let caught_up = self.accounts.get_mut(&id).filter(|it| !it.is_catching_up);
        if caught_up.is_some() {
            self.unclaimed.marks.remove(&id);
        }
        if caught_up.is_some_and(|it| std::mem::take(&mut it.is_inherited)) {
            self.save_account(id);
        }
    }

    pub(super) fn on_backed_up(
        &mut self,
        id: AccountId,
        ticket: Ticket,
        sent_at: Result<Stamp, E>,
    ) {
        let Some(backup) = self.backups.get_mut(&id) else { return };
        let Some(Publishing { entries, is_whole, .. }) =
            backup.publishing.take_if(|it| it.ticket == ticket)
        else {
            return;
        };
        let is_earlier = |it: &Waiter| it.number < ticket.number;
        match sent_at {
            Ok(sent_at) => {
                backup.pause = FIRST_PAUSE;
                backup.answer(&mut self.cx, |it| is_whole && is_earlier(it), Ok(Done::Ok));
                self.apply(id, entries.into_iter().map(|entry| (entry, sent_at)));
            }
            Err(error) => {
                backup.next_upkeep = backup.next_upkeep.min(self.cx.now.instant + backup.pause);
                backup.pause = LONGEST_UNREAD.min(2 * backup.pause);
                backup.answer(&mut self.cx, is_earlier, Err(Error::Unsaved(Some(error))));
            }
        }
        self.press(id);
    }
}
