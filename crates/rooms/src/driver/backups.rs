//! Reads each account's backup once after a start, and keeps it up to date.
//!
//! Joining and leaving write to it themselves, before they are answered.

use std::time::Duration;

use base::{Instant, Stamp};

use super::api::{Output, Source, Ticket};
use super::feed::Feed;
use super::space::upkeep_interval;
use super::{Cx, Driver};
use crate::backup::{Entry, Fact};
use crate::{Account, AccountId};

pub(super) struct Backup<E> {
    pub feed: Feed<E>,
    /// How long its keepers hold a message, once they have said.
    pub retention: Option<Duration>,
    publishing: Option<(Ticket, Vec<Entry>)>,
    next_upkeep: Instant,
}

impl<E: Clone> Backup<E> {
    pub fn new(cx: &Cx<E>, account: &Account) -> Self {
        let feed = Feed::new(Source::Backup(account.id()), account.backup(&cx.network));
        Self { feed, retention: None, publishing: None, next_upkeep: Instant(0) }
    }

    pub fn drive(&mut self, cx: &mut Cx<E>, account: &Account) {
        if account.is_catching_up {
            return self.feed.drive(cx, false);
        }
        if self.publishing.is_some() || cx.now.instant < self.next_upkeep {
            return;
        }
        let retention = self.retention.unwrap_or(cx.network.retention);
        self.next_upkeep = cx.now.instant + upkeep_interval(cx, retention);
        if account.fading(cx.now.wall - retention / 2).is_empty() {
            return;
        }
        // Those that will soon be due go along, so that a few publishes renew them all.
        let entries = account.fading(cx.now.wall - retention / 4);
        let (ticket, payer) = (cx.ticket(Source::Backup(account.id())), account.id());
        let (topic, payload) =
            (self.feed.topic.clone(), account.seal_entries(&entries, &mut cx.rng));
        cx.push(Output::Publish { ticket, payer, topic, payload, keyed: None });
        self.publishing = Some((ticket, entries));
    }
}

impl<E: Clone> Driver<E> {
    /// Changes an account at once, and its backup soon.
    pub(super) fn change(&mut self, id: AccountId, fact: Fact) {
        let entry = self.accounts[&id].entry(fact, self.cx.now.wall);
        self.apply(id, [(entry, Stamp(0))]);
    }

    /// Takes in entries, each with the time of its copy in the backup.
    pub(super) fn apply(
        &mut self,
        id: AccountId,
        entries: impl IntoIterator<Item = (Entry, Stamp)>,
    ) {
        let (mut has_any, mut has_news) = (false, false);
        for (entry, copied) in entries {
            let Some(account) = self.accounts.get_mut(&id) else { return };
            let fact = entry.fact.clone();
            has_any = true;
            if !account.apply(entry, copied) {
                continue;
            }
            has_news = true;
            match fact {
                Fact::Name(_) => self.announce(id),
                Fact::Room(_, Some(joined)) => self.space(joined.address).0.seat(id),
                Fact::Room(room, None) => {
                    self.spaces
                        .get_mut(&room)
                        .into_iter()
                        .for_each(|it| _ = it.accounts.remove(&id));
                }
                Fact::Ignores(..) | Fact::Level(..) => {}
            }
        }
        if has_any {
            self.save_account(id);
            self.backups.entry(id).and_modify(|it| it.next_upkeep = Instant(0));
        }
        self.cx.outputs.extend(has_news.then_some(Output::AccountChanged(id)));
    }

    pub(super) fn on_backup_read<'a>(
        &mut self,
        id: AccountId,
        messages: impl Iterator<Item = &'a base::Message>,
    ) {
        let Some(account) = self.accounts.get_mut(&id) else { return };
        let mut entries = Vec::new();
        for message in messages {
            let opened = account.open_entries(&message.payload).into_iter();
            entries.extend(opened.map(|entry| (entry, message.key.sent_at)));
        }
        if self.backups[&id].feed.has_been_read() && std::mem::take(&mut account.is_catching_up) {
            self.cx.push(Output::AccountChanged(id));
            self.announce(id);
            // Its jobs have waited for this.
            let waits = |space: &super::Space<E>| space.jobs.iter().any(|job| job.account == id);
            self.touched.extend(self.spaces.iter().filter(|it| waits(it.1)).map(|it| *it.0));
        }
        self.apply(id, entries);
    }

    pub(super) fn on_backed_up(
        &mut self,
        id: AccountId,
        ticket: Ticket,
        sent_at: Result<Stamp, E>,
    ) {
        let backup = self.backups.get_mut(&id);
        let published = backup.and_then(|it| it.publishing.take_if(|it| it.0 == ticket));
        if let (Some((_, entries)), Ok(sent_at)) = (published, sent_at) {
            self.apply(id, entries.into_iter().map(|entry| (entry, sent_at)));
        }
    }
}
