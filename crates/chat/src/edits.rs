//! Publishes again the edits and reactions that stores would drop before their messages.
//!
//! After half of the retention an author's node signs one anew. If that has not
//! happened after two thirds, any member's node [carries](Request::Carry) the one that it has.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use base::{Instant, NodeId, Stamp};
use chat_store::timeline::{Outlived, Timeline};
use rooms::{AccountId, Action, Message, RecordId, Request, RoomId};

use crate::model::Model;

/// A room that has such edits is looked at so often in a retention, and at least this often.
const CHECKS: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Of one room at once.
const MAX_RENEWALS: usize = 64;
/// One look carries about so many bytes, since anybody can make more.
const MAX_CARRIED: usize = 64 << 10;

#[derive(Default)]
pub struct Edits {
    /// The rooms that may have some, and when each is looked at next.
    watched: BTreeMap<RoomId, Instant>,
    /// By the numbers of their requests.
    renewals: HashMap<u64, RoomId>,
    /// Of the rooms that have revoked nodes: those, and when this run first found them all to be so.
    revoked: BTreeMap<RoomId, (BTreeSet<NodeId>, Stamp)>,
}

impl Edits {
    pub fn watch(&mut self, room: RoomId) {
        self.watched.entry(room).or_default();
    }

    /// Returns whether that request was one.
    pub fn end_renewal(&mut self, number: u64) -> bool {
        self.renewals.remove(&number).is_some()
    }

    pub fn renew(&mut self, model: &mut Model) -> Result<()> {
        std::mem::take(&mut model.messages.timeline.outliving)
            .into_iter()
            .for_each(|it| self.watch(it));
        let now = model.clock().instant();
        // Until it has caught up, the node may lack a later one.
        let is_due = |room: &RoomId, due: &mut Instant| {
            *due <= now && (model.driver.is_following(*room) || !model.driver.has_room(*room))
        };
        let due = Vec::from_iter(self.watched.extract_if(.., is_due));
        due.into_iter().try_for_each(|(room, _)| self.renew_in(model, room))
    }

    fn renew_in(&mut self, model: &mut Model, room: RoomId) -> Result<()> {
        let members = Vec::from_iter(
            model.driver.joined(room).filter(|it| model.driver.room(*it, room).is_ok()),
        );
        let Some(&payer) = members.get((model.clock().wall().0 as usize) % members.len().max(1))
        else {
            return Ok(());
        };
        let records = model.driver.room(payer, room).expect("it is a member");
        let (retention, wall) = (records.retention(model.driver.network()), model.clock().wall());
        let (due, overdue) = (wall - retention / 2, wall - retention * 2 / 3);
        let doubted = self.doubt(room, records.revoked_nodes().collect(), wall);
        let outlived = model.messages.timeline.outlived(room, due, doubted)?;
        if !outlived.is_empty() {
            self.watched
                .insert(room, model.clock().instant() + LONGEST_PAUSE.min(retention / CHECKS));
        }
        if self.renewals.values().any(|it| *it == room) {
            return Ok(());
        }
        let (mut left, mut carried, mut bytes) = (MAX_RENEWALS, Vec::<Message>::new(), 0);
        for Outlived { row, published, message_published } in outlived {
            let published = if published < doubted { Stamp(0) } else { published };
            // The clock has caught up with the message, so one more edit outlasts that. Whoever repeats a
            // message must not set the pace at which others pay.
            let can_end = (published..wall).contains(&message_published);
            if (published >= due && !can_end) || (left == 0 && bytes >= MAX_CARRIED) {
                continue;
            }
            let kept = model.messages.timeline.row(room, row)?;
            let (author, is_edit) =
                (kept.message.post.author, kept.message.post.body.content.text().is_some());
            if published < overdue && bytes < MAX_CARRIED {
                bytes += kept.message.post.bytes.len();
                carried.push(kept.message.clone());
            }
            if left > 0
                && (published < due || is_edit)
                && members.contains(&author)
                && let Some(content) = kept.message.post.body.content.renewal()
            {
                left -= 1;
                self.start_renewal(
                    model,
                    room,
                    author,
                    Request::Renew(room, kept.message.post.byline(), content),
                );
            }
        }
        if !carried.is_empty() {
            self.start_renewal(model, room, payer, Request::Carry(room, carried));
        }
        Ok(())
    }

    /// Newcomers drop what a revoked node has carried, and nothing says who carried a copy. So none from before the
    /// time that this returns is relied on.
    fn doubt(&mut self, room: RoomId, revoked: BTreeSet<NodeId>, now: Stamp) -> Stamp {
        let known = self.revoked.remove(&room).filter(|it| revoked.is_subset(&it.0));
        if revoked.is_empty() {
            return Stamp(0);
        }
        let since = known.map_or(now, |it| it.1.min(now));
        self.revoked.insert(room, (revoked, since));
        since
    }

    fn start_renewal(
        &mut self,
        model: &mut Model,
        room: RoomId,
        account: AccountId,
        request: Request,
    ) {
        self.renewals.insert(model.request(account, request), room);
    }
}

/// A message that has an edit as it is sent is a repeat. The edit follows it, or stores would drop that first.
pub fn outlived_edit(timeline: &Timeline, room: RoomId, id: RecordId) -> Result<Option<Action>> {
    let Some(kept) = timeline.message(room, id)? else { return Ok(None) };
    let edit = timeline.standing(room, id, kept.message.post.author, None)?;
    Ok(edit
        .and_then(|it| it.message.post.body.content.renewal())
        .map(|content| Action::send(content, None)))
}
