//! The check, before a revocation is made, that three stores would be left.
//!
//! A revocation cannot be taken back, and an idle link outlives its peer. So the node first asks every
//! store that it is linked to, and dials others if few of those would be left.
//! Each remembers the question for a while, and names the earlier ones in
//! its answer. Of two revocations at once, at least one therefore counts on none of the other's stores.

use std::time::Duration;

use base::{Bucket, COPIES, Instant, Map, NodeId, Rate, Set};
use membership::{Error, Revocation};

use super::dialer::Dial;
use super::{Action, Context, Overlay};
use crate::api::Call;
use crate::machine::LinkId;
use crate::wire::meeting::{Contact, Note};

/// A store answers by then, or its link ends.
const PATIENCE: Duration = Duration::from_secs(3);
/// By then the revocation has spread, or its node has died.
const REMEMBERED: Duration = Duration::from_secs(30);
/// So many of the stores that would be left are asked, if there are that many.
const ENOUGH: usize = 16;
const MAX_PENDING: usize = 32;
/// Each costs a pass over the directory. Beyond this a store only answers the ping.
const QUESTIONS: Rate = Rate::new(1.0, MAX_PENDING as f64);

#[derive(Default)]
pub struct RollCalls {
    /// This node runs as a store whose disk has not failed, and is not leaving.
    stays: bool,
    open: Vec<RollCall>,
    count: u32,
    /// What this node has been asked about or has asked, by the asker and its number. The oldest first.
    pending: Map<(NodeId, u32), (Instant, Revocation)>,
    questions: Bucket,
}

struct RollCall {
    call: Call,
    number: u32,
    began: Instant,
    revocation: Revocation,
    asked: Vec<LinkId>,
    /// The stores to ask, once they are linked.
    sought: Vec<NodeId>,
    /// Whether each store that has answered stays.
    answers: Map<NodeId, bool>,
    /// The stores that other revocations are about to take.
    contested: Set<NodeId>,
}

impl RollCalls {
    /// Returns those that came before it.
    fn remember(&mut self, now: Instant, key: (NodeId, u32), it: Revocation) -> Vec<Revocation> {
        self.pending.retain(|_, (since, _)| now - *since < REMEMBERED);
        self.pending.drain(..self.pending.len().saturating_sub(MAX_PENDING));
        let earlier = self.pending.values().map(|(_, it)| it.clone()).collect();
        self.pending.insert(key, (now, it));
        earlier
    }
}

impl Overlay {
    /// Ends in an [`Action::Revoked`].
    pub fn revoke(&mut self, cx: &mut Context, call: Call, revocation: Revocation) {
        let now = cx.now.instant;
        if cx.gossip.may_revoke(&revocation).is_err() || cx.gossip.taken_by(&revocation).is_empty()
        {
            let result = cx.gossip.revoke(now, revocation);
            return self.actions.push_back(Action::Revoked(call, result));
        }
        let calls = &mut self.roll_calls;
        calls.count = calls.count.wrapping_add(1);
        let (number, answers) = (calls.count, Map::default());
        let earlier = calls.remember(now, (self.id, number), revocation.clone());
        let contested = earlier.iter().flat_map(|it| cx.gossip.taken_by(it)).collect();
        let (asked, sought) = (Vec::new(), self.seek_stores(cx, &cx.gossip.taken_by(&revocation)));
        let it =
            RollCall { call, number, began: now, revocation, asked, sought, answers, contested };
        self.roll_calls.open.push(it);
        self.conclude_roll_calls(cx);
    }

    /// Call at each tick, with whether this node [stays](RollCalls::stays).
    pub fn roll_call_tick(&mut self, cx: &mut Context, stays: bool) {
        self.roll_calls.stays = stays;
        self.conclude_roll_calls(cx);
    }

    pub(super) fn on_roll_call(&mut self, cx: &Context, id: LinkId, number: u32, it: Revocation) {
        let (now, stays, calls) = (cx.now.instant, self.stays(cx), &mut self.roll_calls);
        if calls.questions.take(now, QUESTIONS, 1.0) {
            let earlier = match cx.gossip.taken_by(&it).is_empty() {
                true => Vec::new(),
                false => calls.remember(now, (cx.links[id].peer, number), it),
            };
            self.send(id, Note::Present { number, stays, earlier });
        }
    }

    pub(super) fn on_present(
        &mut self,
        cx: &mut Context,
        (id, number): (LinkId, u32),
        stays: bool,
        earlier: &[Revocation],
    ) {
        let mut open = self.roll_calls.open.iter_mut();
        if let Some(it) = open.find(|it| it.number == number && it.asked.contains(&id))
            && it.answers.insert(cx.links[id].peer, stays).is_none()
        {
            let earlier = earlier.iter().take(MAX_PENDING);
            it.contested.extend(earlier.flat_map(|it| cx.gossip.taken_by(it)));
            self.conclude_roll_calls(cx);
        }
    }

    pub(super) fn on_called_off(&mut self, peer: NodeId, number: u32) {
        self.roll_calls.pending.shift_remove(&(peer, number));
    }

    /// The stores to ask, of which it dials those of other cells. The overlay dials our own cell's.
    fn seek_stores(&mut self, cx: &Context, taken: &Set<NodeId>) -> Vec<NodeId> {
        let (linked, mut far): (Vec<_>, Vec<_>) =
            cx.gossip.directory().stores().partition(|it| cx.links.to(&it.id).is_some());
        let left = linked.iter().filter(|it| !taken.contains(&it.id)).count();
        far.retain(|it| {
            it.id != self.id && !taken.contains(&it.id) && !cx.links.keepers().contains(&it.id)
        });
        far.truncate(ENOUGH.saturating_sub(left));
        let contacts = far.iter().map(|it| Contact { id: it.id, address: it.address });
        self.dial(cx, contacts.map(|it| Dial { pressing: true, ..Dial::to(it) }).collect());
        linked.iter().chain(&far).map(|it| it.id).collect()
    }

    fn stays(&self, cx: &Context) -> bool {
        self.roll_calls.stays && cx.gossip.directory().live_store(&self.id).is_some()
    }

    fn conclude_roll_calls(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        for mut it in std::mem::take(&mut self.roll_calls.open) {
            it.sought.retain(|store| {
                let Some((link, _)) = cx.links.to(store) else { return true };
                self.send(link, Note::RollCall(it.number, Box::new(it.revocation.clone())));
                // A store that has had too many questions answers only this.
                self.send(link, Note::Ping);
                it.asked.push(link);
                false
            });
            let mut linked = it.asked.iter().filter_map(|id| cx.links.get(*id));
            let is_awaited = linked.any(|link| !it.answers.contains_key(&link.peer));
            if now - it.began < PATIENCE && (is_awaited || !it.sought.is_empty()) {
                self.roll_calls.open.push(it);
                continue;
            }
            let result = self.verdict(cx, &it).and_then(|()| cx.gossip.revoke(now, it.revocation));
            if result.is_err() {
                self.on_called_off(self.id, it.number);
                for id in it.asked.into_iter().filter(|id| cx.links.get(*id).is_some()) {
                    self.send(id, Note::CalledOff(it.number));
                }
            }
            self.actions.push_back(Action::Revoked(it.call, result));
        }
    }

    fn verdict(&self, cx: &Context, it: &RollCall) -> Result<(), Error> {
        let is_heard = |id: &NodeId| cx.links.to(id).is_some_and(|to| to.1.last_heard > it.began);
        let stores = cx.gossip.directory().stores().map(|store| store.id);
        let is_connected = stores.clone().any(|id| is_heard(&id));
        let stays = |id: &NodeId| match it.answers.get(id) {
            Some(&stays) => stays,
            None if *id == self.id => self.stays(cx),
            None => is_heard(id) || is_connected && self.hearsay.has(id),
        };
        let taken = cx.gossip.taken_by(&it.revocation);
        let left: Set<_> = stores.filter(|id| !taken.contains(id) && stays(id)).collect();
        match (left.len(), left.difference(&it.contested).count()) {
            (..COPIES, _) => Err(Error::OutOfReach),
            (_, ..COPIES) => Err(Error::Contested),
            _ => Ok(()),
        }
    }
}
