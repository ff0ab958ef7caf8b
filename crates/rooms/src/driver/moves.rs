//! Who makes a large private room's next key, and when.
//!
//! A key costs its maker and every other node a key exchange for each member. So once people have left, all wait
//! until no more do, and then one node makes it. If that fails, whoever has a message does.
//!
//! People may go on leaving faster than a key is stored. So a key that a sender has made still serves the sends that
//! had come by then, as a *stopgap*. Those cross the later departures, as they would on their way to the stores.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Instant, MessageId};

use super::feed::Start;
use super::jobs::Task;
use super::space::Space;
use super::{Accounts, Cx, FRESH};
use crate::Kind;
use crate::crypto::{self, Secret};

/// In a smaller room, each sender makes the key at once.
const LARGE: usize = 64;
/// The chosen node waits so long after the last departure, and the others at least so much longer.
const QUIET: Duration = Duration::from_millis(400);
const GRACE: Duration = Duration::from_millis(1500);
/// No message waits longer than this for others to make it.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// The room lacks a key for this epoch.
pub(super) struct Move {
    epoch: MessageId,
    /// `None` once this node has looked whether it is chosen.
    chosen_at: Option<Instant>,
    anybody_at: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct Stopgap {
    pub key: Secret,
    /// When it was planned, among the numbers of jobs.
    pub number: u64,
    /// The read of the log that it was planned on. Nobody has it whose removal was acknowledged before that.
    pub read: Start,
}

impl<E: Clone> Space<E> {
    /// The key for the send with this `number`, if it need not wait for a room that lacks one.
    pub fn stopgap_for(&self, cx: &Cx<E>, number: u64) -> Option<Secret> {
        let holds = |it: &Stopgap| number < it.number && it.read.is_within(cx.now, FRESH);
        let is_needed = || !self.room.keyring.is_ready() && self.room.knows_node(&cx.network);
        self.stopgap.filter(|it| holds(it) && is_needed()).map(|it| it.key)
    }

    pub fn plan_move(&mut self, cx: &mut Cx<E>, accounts: &Accounts) {
        let (room, now) = (&self.room, cx.now.instant);
        // No message may go to an older topic than the last one did.
        self.stopgap.take_if(|_| room.keyring.is_ready());
        if room.address.kind != Kind::Private || room.keyring.current.is_some() {
            self.next_move = None;
            return;
        }
        if self.next_move.as_ref().is_none_or(|it| it.epoch != room.roster.epoch) {
            let is_large = room.roster.holders().nth(LARGE).is_some();
            let anybody_at = if is_large { now + QUIET + GRACE.mul_f64(cx.jitter()) } else { now };
            let chosen_at = is_large.then_some(now + QUIET);
            self.next_move = Some(Move { epoch: room.roster.epoch, chosen_at, anybody_at });
        }
        let is_due = self.next_move.as_mut().and_then(|it| it.chosen_at.take_if(|at| *at <= now));
        if is_due.is_none() {
            return;
        }
        let presences = room.roster.holders().filter_map(|(id, _)| room.presences(id).next());
        let nodes = BTreeSet::from_iter(presences.filter(|it| it.1.is_in).map(|it| it.1.node));
        let lot = |node: &_| crypto::hash("ledgerpost 5 key maker", &(room.roster.epoch, node));
        let chosen = nodes.into_iter().filter(|it| room.hears(it)).min_by_key(lot);
        let mut own = self.accounts.iter().filter_map(|id| accounts.get(id));
        if chosen == Some(cx.network.node)
            && let Some(payer) = own.find(|it| it.is_in(room) && !it.is_catching_up)
        {
            _ = self.enqueue(cx, None, payer.id(), Task::Move);
        }
    }

    /// Whether the room lacks a key that this node's senders are not to make yet.
    pub fn awaits_move(&self, cx: &Cx<E>) -> bool {
        self.next_move.as_ref().is_some_and(|it| cx.now.instant < it.anybody_at)
    }
}
