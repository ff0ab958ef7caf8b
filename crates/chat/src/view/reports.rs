//! The messages that a community's members have reported.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use chat_store::timeline::Kept;
use client::wire::MAX_FRAME;
use rooms::{AccountId, Position, RecordId, Room, RoomId};

use super::View;
use super::message::size;
use crate::answer::{Reported, Reports};
use crate::failure::Failure;

/// An answer stops before this many bytes of JSON, so that it fits a WebSocket's message.
const MAX_JSON: usize = MAX_FRAME / 4 * 3;
/// So many of a message's reporters are listed.
const MAX_REPORTERS: usize = 1000;

impl View<'_> {
    pub fn reports(self, room: RoomId, before: Option<Position>) -> Result<Reports, Failure> {
        self.asker.may_read()?;
        let room = self.current(room)?;
        room.check_moderator()?;
        let (mut reports, mut older, mut json) = (Vec::<Reported>::new(), None, 0);
        let all = self.reported(room.room())?.into_iter();
        for (kept, by) in all.filter(|it| before.is_none() || it.0.position < before) {
            let by = by.into_iter().take(MAX_REPORTERS).collect();
            let report = Reported { message: self.message(&kept)?, by };
            json += serde_json::to_vec(&report).expect("it is plain data").len();
            if let Some(last) = reports.last().filter(|_| json > MAX_JSON) {
                older = Some(last.message.position);
                break;
            }
            reports.push(report);
        }
        self.asker.charge(reports.iter().map(size).sum());
        Ok(Reports { reports, older })
    }

    /// The messages that are shown though they have been reported, each with who has, the latest first.
    pub(super) fn reported(self, room: &Room) -> Result<Vec<(Kept, BTreeSet<AccountId>)>> {
        let mut named = BTreeMap::<RecordId, Vec<_>>::new();
        room.reports().for_each(|it| named.entry(it.message).or_default().push(it.by));
        // Reports may name different tries of one message.
        let mut open = BTreeMap::new();
        for (id, by) in named {
            let kept = self.timeline.message(room.id, id)?;
            if let Some(kept) = kept.filter(|it| self.messages.stays_shown(self.driver, it)) {
                open.entry(kept.position).or_insert((kept, BTreeSet::new())).1.extend(by);
            }
        }
        Ok(open.into_values().rev().collect())
    }
}
