//! A retry through a sibling is no second message.
//!
//! A post's id includes its node and its count of failovers, so the tries of one message are *twins*: different
//! posts, each of which any sibling can compute. They rank by that count, and then by node.
//!
//! A node that has a twin answers with that, and otherwise posts its own. It deletes the lower ones only once the
//! higher is stored. So the highest that was ever stored stays, and a try that comes late is deleted already.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use base::{Instant, NodeId};

use super::api::SendKey;
use super::draft::Draft;
use super::jobs::{PATIENCE, Task};
use super::plan::Listed;
use super::space::Space;
use super::{Accounts, Cx, Driver};
use crate::record::{Act, Content, Ids, Post, Signed};
use crate::{Account, AccountId, MAX_FAILOVERS, Message, RecordId, Room, RoomId, crypto};

/// Members renew a deletion only if it is hardly longer than what it is known to delete.
const IDS_IN_A_DELETION: usize = 8;
/// A room remembers its accounts' messages for so long, and so many.
pub const WATCH: Duration = Duration::from_secs(600);
const MAX_WATCHED: usize = 1 << 14;
/// The higher twin's own node has usually deleted the lower by then.
const GRACE: Duration = Duration::from_secs(1);

pub(super) struct Twin {
    failovers: u8,
    pub node: NodeId,
    pub post: Signed<Post>,
}

/// The higher of two twins that have both come, and the id of the other.
#[derive(Clone)]
pub(super) struct Pair {
    pub node: NodeId,
    pub post: Signed<Post>,
    pub lower: RecordId,
}

/// An author, a salt and a node.
type Likeness = (AccountId, u64, NodeId);

/// Looks for twins among the messages that come. Their salts differ by their failovers.
#[derive(Default)]
pub(super) struct Watch {
    recent: BTreeMap<Likeness, RecordId>,
    order: VecDeque<(Instant, Likeness)>,
    /// Each with the salt, the node and the id of an earlier one.
    suspects: Vec<(Message, u64, NodeId, RecordId)>,
    /// Each with its next try.
    pairs: Vec<(Instant, Box<Pair>)>,
}

impl SendKey {
    pub(super) fn salt(&self, account: &Account, failovers: u8) -> [u8; 8] {
        let hash = crypto::hash("ledgerpost 3 message salt", &(account.key.seed(), &self.bytes));
        hash.prefix().saturating_add(failovers.into()).to_be_bytes()
    }

    /// The lowest first. If one is deleted, that may be for a later failover than this try knows of.
    pub(super) fn twins<E>(
        &self,
        cx: &Cx<E>,
        room: &Room,
        account: &Account,
        content: &Content,
    ) -> Vec<Twin> {
        let nodes = &cx.siblings | &[cx.network.node].into();
        // A sibling may not have had its latest name.
        let (name, after) = room.heading(account);
        let earlier = room.presences(account.id()).take(2).map(|it| it.1.name.clone());
        let names = BTreeSet::from_iter(earlier.chain([name]));
        let mut twins = Vec::<Twin>::new();
        for failovers in 0..=MAX_FAILOVERS {
            let is_deleted = |it: &Twin| {
                it.failovers + 1 == failovers && room.is_retracted(it.post.id, it.post.author)
            };
            if failovers > self.failovers && !twins.iter().any(is_deleted) {
                break;
            }
            let salt = self.salt(account, failovers);
            for (node, name) in
                nodes.iter().flat_map(|node| names.iter().map(move |it| (*node, it)))
            {
                let post = Post {
                    salt,
                    name: name.clone(),
                    after: after.clone(),
                    content: content.clone(),
                };
                twins.push(Twin {
                    failovers,
                    node,
                    post: Signed::sign(&account.key, &(room.id, node), post),
                });
            }
        }
        twins
    }
}

impl<E> Draft<'_, E> {
    /// Picks the twin to answer with, of those that are `kept` or else this node's `own`. Also returns those to delete.
    pub(super) fn choose_twin(
        &mut self,
        own: Signed<Post>,
        failovers: u8,
        kept: &Listed,
    ) -> (Twin, Vec<RecordId>) {
        let mut lower = std::mem::take(&mut self.twins);
        let is_kept = |it: &Twin| kept.contains_key(&it.post.id);
        let chosen = match lower.iter().rposition(is_kept) {
            Some(place) => lower.drain(place..).next().expect("it is there"),
            None => Twin { failovers, node: self.cx.network.node, post: own },
        };
        // Without a failover there has hardly been another try.
        lower.retain(|it| {
            let is_lower = (it.failovers, it.node) < (chosen.failovers, chosen.node);
            is_lower && (chosen.failovers > 0 || is_kept(it))
        });
        let ids = lower.into_iter().map(|it| it.post.id);
        (chosen, ids.filter(|it| !self.room.is_retracted(*it, self.account.id())).collect())
    }

    /// Deletes these once the draft's message is stored.
    pub(super) fn supersede(&mut self, twins: &[RecordId]) {
        if !twins.is_empty() {
            self.first.append(&mut self.last);
        }
        for part in twins.chunks(IDS_IN_A_DELETION) {
            self.note(Act::Delete(Ids::from_iter(part.iter().copied())));
        }
    }
}

impl Watch {
    /// A message of one of the node's accounts has come.
    fn note(&mut self, now: Instant, message: &Message) {
        let (author, salt) = (message.post.author, u64::from_be_bytes(message.post.body.salt));
        let (key, id) = ((author, salt, message.origin), message.post.id);
        if self.recent.insert(key, id).is_some() {
            return;
        }
        self.order.push_back((now, key));
        if self.order.len() > MAX_WATCHED {
            self.order.pop_front().into_iter().for_each(|it| _ = self.recent.remove(&it.1));
        }
        let span = u64::from(MAX_FAILOVERS);
        let [least, most] = [(salt.saturating_sub(span), 0), (salt.saturating_add(span), 255)]
            .map(|(salt, byte)| (author, salt, NodeId([byte; 32])));
        for (&(_, salt, node), &other) in self.recent.range(least..=most).filter(|it| *it.0 != key)
        {
            self.suspects.push((message.clone(), salt, node, other));
        }
    }
}

impl<E: Clone> Driver<E> {
    /// After a start, a node that has siblings gives it the kept messages of the last [`WATCH`], whose twins may yet come.
    pub fn watch(&mut self, room: RoomId, message: &Message) {
        self.spaces.get_mut(&room).into_iter().for_each(|it| it.watch(&self.cx, message));
    }
}

impl<E: Clone> Space<E> {
    pub(super) fn watch(&mut self, cx: &Cx<E>, message: &Message) {
        if !cx.siblings.is_empty() && self.accounts.contains(&message.post.author) {
            self.watch.note(cx.now.instant, message);
        }
    }

    /// Twins still meet if two clients send one message at once, or a try dies between its post and its deletion.
    /// Each sibling that sees both stores the higher, and deletes the lower.
    pub(super) fn part_twins(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        let (Watch { recent, order, suspects, pairs }, room) = (&mut self.watch, &self.room);
        let now = cx.now.instant;
        while let Some((_, key)) = order.pop_front_if(|it| now - it.0 > WATCH) {
            recent.remove(&key);
        }
        for (Message { post, origin, .. }, salt, node, id) in suspects.drain(..) {
            let Some(account) = accounts.get(&post.author) else { continue };
            let body = Post { salt: salt.to_be_bytes(), ..post.body.clone() };
            let mut both =
                [(origin, post), (node, Signed::sign(&account.key, &(room.id, node), body))];
            if both[1].1.id == id {
                both.sort_by_key(|(node, post)| (post.body.salt, *node));
                let [(_, lower), (node, post)] = both;
                pairs.push((now + GRACE, Box::new(Pair { node, post, lower: lower.id })));
            }
        }
        pairs.retain(|(_, it)| {
            self.accounts.contains(&it.post.author) && !room.is_retracted(it.lower, it.post.author)
        });
        let mut due = Vec::new();
        for (at, pair) in pairs.iter_mut().filter(|it| it.0 <= now && self.has_read) {
            *at = now + 2 * PATIENCE;
            due.push(pair.clone());
        }
        for pair in due {
            _ = self.enqueue(cx, None, pair.post.author, Task::Supersede(pair));
        }
    }
}
