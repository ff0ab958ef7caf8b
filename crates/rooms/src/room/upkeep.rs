//! Outliving the retention: what a node publishes again, and what it forgets.

use std::cmp::Reverse;
use std::iter;
use std::time::Duration;

use base::Stamp;

use super::{Part, Room};
use crate::packet::Item;
use crate::record::{Act, Change, Ids, Signed};
use crate::{Message, Network, RecordId};

/// A move carries so many of the latest removals, in case the publish of one had failed.
const CARRIED_REMOVALS: usize = 4;
/// A node whose clock is slow takes every message for postdated.
const MAX_POSTDATED: usize = 1 << 14;

impl Room {
    /// The records that must last, and have had no copy since `due`. Any member may publish them again.
    pub(crate) fn fading(&self, due: Stamp) -> impl Iterator<Item = &Signed<Change>> {
        let current = self.keyring.current.map(|it| it.id());
        let lasts = move |record: &&Signed<Change>| match &record.body.act {
            Act::Key(key) => Some(key.id) == current && self.roster.has_member(record.author),
            _ => self.roster.lasting.contains(&record.id),
        };
        self.records.values().filter(move |it| it.1.sent_at < due).map(|it| &it.0).filter(lasts)
    }

    pub(crate) fn note_postdated(&mut self, message: &Message) {
        if self.postdated.len() < MAX_POSTDATED {
            self.postdated.insert(message.post.id, (message.post.author, message.published));
        }
    }

    /// The deletions that stores would drop before one of their messages, unless published again `now`.
    pub(crate) fn outlived_deletions(&self, now: Stamp) -> impl Iterator<Item = &Signed<Change>> {
        let outlived = self.records.values().filter(move |(record, carrier)| {
            let Act::Delete(messages) = &record.body.act else { return false };
            let times = messages.iter().filter_map(|id| {
                let (author, published) = self.postdated.get(id)?;
                (*author == record.author || self.roster.valid.contains(&record.id))
                    .then_some(published)
            });
            times.max().is_some_and(|it| (carrier.sent_at..now).contains(it))
        });
        outlived.map(|(record, _)| record)
    }

    /// What is [fading](Self::fading) of credentials, which must outlast their nodes' messages, and this node's if it is missing.
    pub(crate) fn fading_credentials(&self, network: &Network, due: Stamp) -> Vec<Item> {
        let is_here = |node| {
            self.records().any(|it| matches!(&it.body.act, Act::Presence(it) if it.node == node))
        };
        let all = self.credentials.iter();
        let fading = all.clone().filter(|((node, _), (_, copied))| *copied < due && is_here(*node));
        let own = network.credential.iter().filter(|own| all.clone().all(|(_, it)| it.0 != **own));
        let wanted = fading.map(|(key, it)| (key.0, &it.0)).chain(own.map(|it| (network.node, it)));
        wanted.map(|(node, it)| Item::Credential(node, Box::new(it.clone()))).collect()
    }

    /// The grant `id`, and those that it was made under.
    pub(crate) fn chain(&self, id: Option<RecordId>) -> impl Iterator<Item = &Signed<Change>> {
        iter::successors(id.and_then(|id| self.record(id)), |it| self.record(it.body.under?))
    }

    pub(crate) fn latest_removals(&self) -> impl Iterator<Item = &Signed<Change>> {
        let valid = self.roster.valid.iter().filter_map(|id| self.records.get(id));
        let mut all: Vec<_> = valid.filter(|it| matches!(it.0.body.act, Act::Remove(_))).collect();
        all.sort_by_key(|(_, carrier)| Reverse(carrier.sent_at));
        all.into_iter().take(CARRIED_REMOVALS).map(|(record, _)| record)
    }

    /// What has had no copy since then concerns no message that is still kept.
    pub(super) fn horizon(&self, network: &Network) -> Stamp {
        self.expired - self.retention(network)
    }

    pub(crate) fn retention(&self, network: &Network) -> Duration {
        self.retention.unwrap_or(network.retention)
    }

    /// Forgets what has had its time. The network holds nothing of the room from before `expired`.
    pub(crate) fn expire(&mut self, network: &Network, expired: Stamp) {
        self.expired = expired;
        self.postdated.retain(|_, (_, published)| *published >= expired);
        let horizon = self.horizon(network);
        let lasting: Ids = self.fading(expired).map(|it| it.id).collect();
        let lapsed = self.records.values().filter(|(record, carrier)| {
            let end = if matches!(record.body.act, Act::Presence(_)) { expired } else { horizon };
            carrier.sent_at < end && !lasting.contains(&record.id)
        });
        for id in lapsed.map(|(record, _)| record.id).collect::<Vec<_>>() {
            self.drop_record(id);
        }
        for ((node, id), _) in self.credentials.extract_if(.., |_, it| it.1 < horizon) {
            self.news.unsaved.insert(Part::Credential(node, id));
            self.news.nodes = true;
        }
        let current = self.keyring.current;
        for (id, _) in self.secrets.extract_if(.., |_, it| it.1 < horizon && Some(it.0) != current)
        {
            self.news.unsaved.insert(Part::Secret(id));
            self.news.keys = true;
        }
    }
}
