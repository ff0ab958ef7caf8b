//! A retry through a sibling is no second message.
//!
//! A post's id includes its node and its count of failovers, so the tries of one message are *twins*: different
//! posts, each of which any sibling can compute. They rank by that count, and then by node.
//!
//! A node that has a twin answers with that, and otherwise posts its own. It deletes the lower ones only once the
//! higher is stored. So the highest that was ever stored stays, and a try that comes late is deleted already.
//!
//! A deletion of a lower one holds for the higher. If it comes second, it finds that by the [`pointer`] in the
//! first. If the two cross, the siblings that have seen both twins delete the higher.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use base::{Instant, MessageId, NodeId};

use super::api::SendKey;
use super::draft::Draft;
use super::jobs::{PATIENCE, Task};
use super::plan::Listed;
use super::space::Space;
use super::{Accounts, Cx, Driver};
use crate::record::{Act, Content, Ids, Post, Signed};
use crate::{
    Account, AccountId, Error, Label, MAX_FAILOVERS, Message, RecordId, Room, RoomId, crypto,
};

/// Members renew a deletion only if it is hardly longer than what it is known to delete.
const IDS_IN_A_DELETION: usize = 8;
/// A deletion looks at so many ids for the twins that have replaced its message.
const MAX_SUCCESSORS: usize = 64;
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
    /// Each with when it was found, and when it is next looked at.
    pairs: Vec<(Instant, Instant, Box<Pair>)>,
}

impl Watch {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty() && self.suspects.is_empty() && self.pairs.is_empty()
    }
}

/// In the deletion of lower twins, it names the one that replaces them. Readers take it for a message that they
/// lack. It is its own inverse.
fn pointer(id: RecordId) -> RecordId {
    RecordId(MessageId(id.0.0.map(|byte| !byte)))
}

/// In its author's deletion of a message, it says that no twin is to stay.
fn for_good(id: RecordId) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 deleted for good", &id))
}

impl Room {
    /// The ids of the twins that have replaced this message, among others that no message has.
    pub(super) fn successors(&self, id: RecordId) -> Ids {
        let Some(author) = self.retractor(id) else { return Ids::new() };
        let (mut found, mut next) = (Ids::new(), vec![id]);
        while let Some(id) = next.pop().filter(|_| found.len() < MAX_SUCCESSORS) {
            for record in self.records().filter(|it| it.author == author) {
                if let Act::Delete(ids) = &record.body.act
                    && ids.len() <= IDS_IN_A_DELETION + 1
                    && ids.contains(&id)
                {
                    let others = ids.iter().filter(|it| **it != id).map(|it| pointer(*it));
                    next.extend(others.filter(|it| found.insert(*it)));
                }
            }
        }
        found.into_iter().take(MAX_SUCCESSORS).collect()
    }

    /// Whether somebody has deleted the lower twin for its own sake, and the higher still stands.
    fn outlives_its_twin(&self, Pair { post, lower, .. }: &Pair) -> bool {
        let by_moderator = || {
            let lower = [(*lower, post.author)].into();
            let mut verdicts = self.verdicts_on(&lower);
            verdicts.any(|it| it.author != post.author && matches!(it.body.act, Act::Delete(_)))
        };
        !self.is_deleted(&post.byline())
            && (self.is_retracted(for_good(*lower), post.author)
                || self.roster.deleted.contains(lower) && by_moderator())
    }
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
        label: &Label,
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
                    label: label.clone(),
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

    /// Deletes these once the draft's message, which is `higher`, is stored.
    pub(super) fn supersede(&mut self, twins: &[RecordId], higher: RecordId) {
        if !twins.is_empty() {
            self.first.append(&mut self.last);
        }
        for part in twins.chunks(IDS_IN_A_DELETION) {
            self.note(Act::Delete(part.iter().copied().chain([pointer(higher)]).collect()));
        }
    }

    /// Leaves one of the two, or neither if the lower was deleted for its own sake.
    pub(super) fn part(&mut self, pair: &Pair) -> Result<(), Error<E>> {
        if self.room.outlives_its_twin(pair) {
            self.retract(pair.post.id);
            return Ok(());
        }
        if self.room.shows(pair.node, &pair.post.byline()) {
            self.publish(&pair.post, pair.node, false);
        } else if !self.room.is_deleted(&pair.post.byline()) {
            return Err(Error::NoMessage);
        }
        self.supersede(&[pair.lower], pair.post.id);
        Ok(())
    }

    /// Deletes a message of the account's own, with any twin that is on its way.
    pub(super) fn retract(&mut self, id: RecordId) {
        let mark = (!self.cx.siblings.is_empty()).then(|| for_good(id));
        self.note(Act::Delete([id].into_iter().chain(mark).collect()));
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
        self.room_sweep.watch(room);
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
                pairs.push((now, now + GRACE, Box::new(Pair { node, post, lower: lower.id })));
            }
        }
        let mut due = Vec::new();
        pairs.retain_mut(|(found, next, pair)| {
            if now < *next || !self.has_read {
                return true;
            }
            let author = pair.post.author;
            let is_due = self.accounts.contains(&author)
                && (!room.is_retracted(pair.lower, author) || room.outlives_its_twin(pair));
            due.extend(is_due.then(|| pair.clone()));
            *next = now + if is_due { 2 * PATIENCE } else { GRACE };
            is_due || now - *found < WATCH
        });
        for pair in due {
            _ = self.enqueue(cx, None, pair.post.author, Task::Supersede(pair));
        }
    }
}
