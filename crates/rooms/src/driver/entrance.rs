//! Tells a room's history from what has come since a join, which no clock can.
//!
//! A join that brings the node to a room first takes a cursor at the end of each topic. Once the room has been
//! read, it is read again from there.

use std::collections::{BTreeMap, BTreeSet};

use base::{Stamp, codec};
use serde::{Deserialize, Serialize};

use super::api::{Entered, Extent, Output, Page, Source, Ticket};
use super::space::{Space, is_in_use};
use super::{Cx, Slot};
use crate::{AccountId, KeyId, Kind, RecordId};

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Entrance<E> {
    accounts: BTreeSet<AccountId>,
    /// `None` for a topic that the room had left. One that is missing is newer than the join.
    ends: BTreeMap<Option<KeyId>, Option<String>>,
    #[serde(skip)]
    reads: BTreeMap<Option<KeyId>, Ticket>,
    /// Why a read has failed, by who made it.
    #[serde(skip)]
    failures: BTreeMap<AccountId, E>,
    /// What the second read has brought, once that has begun.
    #[serde(skip)]
    pub news: Option<BTreeSet<(RecordId, Stamp)>>,
}

impl<E> Entrance<E> {
    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reads.values().any(|it| *it == ticket)
    }

    pub fn on_end(&mut self, ticket: Ticket, page: Result<Page, E>) {
        let Source::Messages(_, key) = ticket.source else { unreachable!("it awaits no other") };
        self.reads.remove(&key);
        match page {
            Ok(page) => _ = self.ends.insert(key, Some(page.newer)),
            Err(error) => self.failures.extend(ticket.caller.map(|it| (it, error))),
        }
    }
}

impl<E: Clone> Space<E> {
    /// Whether the join of `account` has the cursors that it needs. If not, it asks for them.
    pub fn find_ends(&mut self, cx: &mut Cx<E>, account: AccountId) -> Result<bool, E> {
        if self.has_read || !self.accounts.is_empty() || self.room.address.kind == Kind::Direct {
            return Ok(true);
        }
        let entrance = self.entrance.get_or_insert_with(|| {
            let (accounts, ends, reads, failures, news) = Default::default();
            Entrance { accounts, ends, reads, failures, news }
        });
        entrance.failures.remove(&account).map_or(Ok(()), Err)?;
        for (key, it) in &self.topics {
            if entrance.ends.contains_key(key) || entrance.reads.contains_key(key) {
                continue;
            }
            if is_in_use(&self.room, *key) {
                let ticket = Ticket { caller: Some(account), ..cx.ticket(it.feed.source) };
                let topic = it.feed.topic.clone();
                entrance.reads.insert(*key, ticket);
                cx.push(Output::Read {
                    ticket,
                    topic,
                    after: None,
                    extent: Extent::Last,
                    until: None,
                });
            } else {
                entrance.ends.insert(*key, None);
            }
        }
        if entrance.reads.is_empty()
            && !entrance.ends.is_empty()
            && entrance.accounts.insert(account)
        {
            cx.save(Slot::Entrance(self.room.id), Some(codec::encode(entrance)));
        }
        Ok(entrance.reads.is_empty())
    }

    /// Begins the second read, once the first has ended.
    pub fn read_news(&mut self, cx: &mut Cx<E>) {
        let Some(entrance) = &mut self.entrance else { return };
        let is_meant = |id: &AccountId| {
            self.accounts.contains(id) || self.jobs.iter().any(|job| job.account == *id)
        };
        let is_being_made = self.accounts.is_empty() && !self.jobs.is_empty();
        if !is_being_made && !entrance.accounts.iter().any(is_meant) {
            self.end_entrance(cx);
        } else if !is_being_made
            && entrance.news.is_none()
            && self.topics.values().all(|it| it.feed.has_been_read())
        {
            entrance.news = Some(BTreeSet::new());
            for (key, topic) in &mut self.topics {
                match entrance.ends.get(key) {
                    Some(None) => {}
                    end => topic.feed.rewind(cx, end.cloned().flatten()),
                }
            }
        }
    }

    pub fn end_entrance(&mut self, cx: &mut Cx<E>) -> Option<Entered> {
        let Entrance { accounts, news, .. } = self.entrance.take()?;
        cx.save(Slot::Entrance(self.room.id), None);
        Some(Entered { accounts, news: news? })
    }
}
