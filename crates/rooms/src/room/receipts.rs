//! Which records are known to be stored.
//!
//! A stream or a page can show a publish that failed, and that lies on one store. So a record is *stored*
//! only once this node has had a publish of it acknowledged, or has read another node's receipt for one.
//! A receipt follows an acknowledgement, and so proves it though the receipt itself may be lost.

use std::collections::BTreeMap;

use base::{NodeId, Stamp};

use super::{Part, Room};
use crate::RecordId;
use crate::record::{Act, Change, Ids, Role, Signed};

/// Receipts may come before their records. Forgetting one costs only a publish.
const MAX_EARLY: usize = 1 << 14;
/// An author's void links, or void removals and their lists, are passed on if they are no more. A modified node can make any number.
const MAX_VOID: usize = 32;

impl Room {
    /// A publish of these records, or of credentials of `node`, was acknowledged with this time.
    pub(crate) fn note_stored(&mut self, node: NodeId, ids: &Ids, sent_at: Stamp) {
        for &id in ids {
            self.stored.entry(id).and_modify(|it| *it = sent_at.max(*it)).or_insert(sent_at);
            if self.records.contains_key(&id) {
                self.news.unsaved.insert(Part::Record(id));
            } else if self.credentials.contains_key(&(node, id)) {
                self.news.unsaved.insert(Part::Credential(node, id));
            }
            self.unconfirmed.remove(&id);
            self.unconfirmed_moves.remove(&id);
        }
        if self.stored.len() > self.records.len() + self.credentials.len() + MAX_EARLY {
            let credentials: Ids = self.credentials.keys().map(|(_, id)| *id).collect();
            self.stored.retain(|id, _| self.records.contains_key(id) || credentials.contains(id));
        }
    }

    /// Whether a copy from `due` or later is stored.
    pub(crate) fn is_stored_since(&self, id: RecordId, due: Stamp) -> bool {
        // Anybody can write a receipt, which must not put off a renewal by itself.
        self.stored.get(&id) >= Some(&due)
            && self.records.get(&id).is_none_or(|(_, carrier)| carrier.sent_at >= due)
    }

    /// Those of these records that have only been read.
    pub(crate) fn only_read(&self, ids: &Ids) -> impl Iterator<Item = &Signed<Change>> {
        ids.iter().filter(|id| !self.stored.contains_key(id)).filter_map(|id| self.record(*id))
    }

    /// Whether other nodes may lack a change that has moved the room.
    pub(crate) fn may_have_moved_alone(&self) -> bool {
        !self.unconfirmed_moves.is_empty()
    }

    pub(super) fn find_unconfirmed_moves(&self) -> Ids {
        self.only_read(&self.unconfirmed).filter(|it| may_move(it)).map(|it| it.id).collect()
    }

    /// This change has come to count, and so have its lists.
    pub(super) fn note_unconfirmed(&mut self, id: RecordId) {
        let mut ids = Ids::from([id]);
        if let Act::Remove(removal) = &self.records[&id].0.body.act {
            ids.extend(removal.changes.iter().chain(&removal.messages));
        }
        for (id, moves) in Vec::from_iter(self.only_read(&ids).map(|it| (it.id, may_move(it)))) {
            self.unconfirmed.insert(id);
            self.unconfirmed_moves.extend(moves.then_some(id));
        }
    }

    pub(super) fn find_unconfirmed(&self) -> Ids {
        let (roster, current) = (&self.roster, self.keyring.current.map(|it| it.id()));
        let void = &self.void_removals() | &self.void_links();
        let counts = |record: &&Signed<Change>| match &record.body.act {
            Act::Key(key) => Some(key.id) == current && roster.has_member(record.author),
            Act::OldKeys { under, .. } => {
                Some(*under) == current && roster.has_member(record.author)
            }
            // Each closer builds only on its own.
            Act::Closing { .. } => false,
            _ => roster.rests_on(record.id) || void.contains(&record.id),
        };
        let read = self.records().filter(|it| !self.stored.contains_key(&it.id));
        read.filter(counts).map(|it| it.id).collect()
    }

    /// With their lists. Later changes rest on these too, since one that they do not name can come to count.
    fn void_removals(&self) -> Ids {
        self.void(|act| match act {
            Act::Remove(removal) => Some([&removal.changes[..], &removal.messages].concat()),
            _ => None,
        })
    }

    /// An `undo` closes those that it would open, if its node has them.
    fn void_links(&self) -> Ids {
        self.void(|act| matches!(act, Act::Grant { role: Role::Link, .. }).then(Vec::new))
    }

    /// The void changes that have `parts`, with those.
    fn void(&self, parts: impl Fn(&Act) -> Option<Vec<RecordId>>) -> Ids {
        let mut by_author = BTreeMap::<_, Vec<RecordId>>::new();
        for Signed { id, author, body, .. } in self.records() {
            if !self.roster.valid.contains(id)
                && let Some(parts) = parts(&body.act)
                && self.roster.person(*author).has_had_grant()
            {
                by_author.entry(author).or_default().extend(parts.into_iter().chain([*id]));
            }
        }
        by_author.into_values().filter(|it| it.len() <= MAX_VOID).flatten().collect()
    }
}

fn may_move(record: &Signed<Change>) -> bool {
    record.is_plain() && !matches!(record.body.act, Act::Key(_) | Act::Unban(_))
}
