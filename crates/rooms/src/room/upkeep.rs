//! Outliving the retention: what a node publishes again, and what it forgets.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::time::Duration;

use base::{NodeId, Stamp};

use super::{Part, Room};
use crate::packet::{Item, credential_id};
use crate::record::{Act, Change, Ids, Key, Signed};
use crate::{AccountId, Network, RecordId};

impl Room {
    /// The records that must last, and have had no copy stored since `due`. Any member may publish them again.
    pub(crate) fn fading(&self, due: Stamp) -> impl Iterator<Item = &Signed<Change>> {
        let current = self.keyring.current.map(|it| it.id());
        let lasts = move |record: &&Signed<Change>| match &record.body.act {
            Act::Key(key) => Some(key.id) == current && self.roster.has_member(record.author),
            // What a fast clock has sealed under an old key outlives the list that has that key.
            Act::OldKeys { under, keys } => {
                let copied = self.records[&record.id].1.sent_at;
                Some(*under) == current
                    && self.roster.has_member(record.author)
                    && keys.iter().any(|(_, used)| *used > copied)
            }
            _ => self.roster.lasting.contains(&record.id),
        };
        self.records().filter(move |it| !self.is_stored_since(it.id, due)).filter(lasts)
    }

    /// Whether a key that was used is stored neither under another key nor for each reader.
    pub(crate) fn withholds_keys(&self) -> bool {
        let mut parts = BTreeMap::from_iter(self.keyring.used.iter().map(|id| (*id, Vec::new())));
        for record in self.records().filter(|it| self.stored.contains_key(&it.id)) {
            match &record.body.act {
                Act::Key(key) => _ = parts.entry(key.id).and_modify(|it| it.push(key)),
                Act::OldKeys { keys, .. } if self.roster.is_in_good_standing(record.author) => {
                    keys.iter().for_each(|(secret, _)| _ = parts.remove(&secret.id()));
                }
                _ => {}
            }
        }
        parts.iter().any(|(id, parts)| {
            let mut tags = self.roster.holders().map(|(reader, _)| Key::tag(*id, reader));
            tags.any(|tag| parts.iter().all(|it| !it.copies.contains_key(&tag)))
        })
    }

    /// The deletions of these posts, and the lists that let them stay. A new copy must not outlive those.
    pub(crate) fn verdicts_on(
        &self,
        posts: &BTreeMap<RecordId, AccountId>,
    ) -> impl Iterator<Item = &Signed<Change>> {
        self.records().filter(|record| match &record.body.act {
            Act::Delete(ids) => {
                ids.iter().filter_map(|id| posts.get(id)).any(|it| self.can_delete(record, *it))
            }
            Act::List(ids) => {
                self.roster.rests_on(record.id) && posts.keys().any(|it| ids.contains(it))
            }
            _ => false,
        })
    }

    pub(crate) fn credentials_of(&self, nodes: &BTreeSet<NodeId>) -> Vec<Item> {
        let theirs = self.credentials.iter().filter(|((node, _), _)| nodes.contains(node));
        theirs.map(|((node, _), (it, _))| Item::Credential(*node, Box::new(it.clone()))).collect()
    }

    /// What is [fading](Self::fading) of credentials, which must outlast their nodes' messages, and this node's unless it is stored.
    pub(crate) fn fading_credentials(
        &self,
        network: &Network,
        siblings: &BTreeSet<NodeId>,
        due: Stamp,
    ) -> Vec<Item> {
        // Siblings send without presences of their own.
        let is_here = |node| {
            siblings.contains(&node)
                || (node == network.node && !siblings.is_empty())
                || self
                    .records()
                    .any(|it| matches!(&it.body.act, Act::Presence(it) if it.node == node))
        };
        let all = self.credentials.iter();
        let fading = all.filter(|((node, _), (_, copied))| *copied < due && is_here(*node));
        let own = network.credential.iter().filter(|_| self.lacks_credential(network));
        let wanted = fading.map(|(key, it)| (key.0, &it.0)).chain(own.map(|it| (network.node, it)));
        wanted.map(|(node, it)| Item::Credential(node, Box::new(it.clone()))).collect()
    }

    /// Whether this node has a credential that the log is not known to hold.
    pub(crate) fn lacks_credential(&self, network: &Network) -> bool {
        network.credential.as_ref().is_some_and(|it| !self.stored.contains_key(&credential_id(it)))
    }

    /// The grant `id`, and those that it was made under.
    pub(crate) fn chain(&self, id: Option<RecordId>) -> impl Iterator<Item = &Signed<Change>> {
        iter::successors(id.and_then(|id| self.record(id)), |it| self.record(it.body.under?))
    }

    /// What has had no copy since then concerns no message that is still kept.
    pub(super) fn horizon(&self, network: &Network) -> Stamp {
        self.expired - self.retention(network)
    }

    pub fn retention(&self, network: &Network) -> Duration {
        self.retention.unwrap_or(network.retention)
    }

    /// Forgets what has had its time. The network holds nothing of the room from before `expired`.
    pub(crate) fn expire(&mut self, network: &Network, expired: Stamp) {
        self.expired = expired;
        self.expire_tombstones();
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
            self.stored.remove(&id);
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
