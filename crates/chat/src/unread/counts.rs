//! How many messages lie after each mark.

use std::collections::HashMap;

use anyhow::Result;
use base::Hasher;
use chat_store::timeline::{Part, Query};
use rooms::{AccountId, Number, Position, RoomId};

use super::mentions::{Named, Verdicts};
use crate::answer::{ChannelUnread, MAX_UNREAD, RoomUnread, Unread};
use crate::view::View;

#[derive(Default)]
pub struct Counts {
    accounts: HashMap<AccountId, Own, Hasher>,
    named: HashMap<AccountId, HashMap<RoomId, Named>>,
    verdicts: HashMap<RoomId, Verdicts>,
}

#[derive(Default)]
struct Own {
    rooms: HashMap<RoomId, Tally, Hasher>,
    /// The number at which the account last moved a mark.
    marked: Number,
}

/// The last count, which the next goes on from while the room only grows.
#[derive(Clone, Copy, Default)]
struct Tally {
    counts: Unread,
    /// The room's, as it was counted.
    revision: u64,
    end: Position,
    /// The timeline's number at which the mark last moved.
    marked: Number,
}

impl Counts {
    pub fn count(&mut self, view: View, id: RoomId) -> Result<Unread> {
        self.by_channel(view, id).map(|it| it.counts)
    }

    /// A community's counts are the sums of its channels'.
    pub fn by_channel(&mut self, view: View, id: RoomId) -> Result<RoomUnread> {
        let Some((room, community)) = view.community(id) else {
            return Ok(RoomUnread {
                room: id,
                counts: self.count_whole(view, id)?,
                channels: Vec::new(),
            });
        };
        let (verdicts, except) = (self.verdicts.entry(id).or_default(), uncounted(view));
        let named = self.named.entry(view.asker.account).or_default().entry(id).or_default();
        verdicts.update(view, room)?;
        named.update(view, room, verdicts, &except)?;
        let mut channels = Vec::new();
        for channel in community.channels().map(|it| it.id) {
            let (part, read) = (Part::Channel(channel), view.mark(id, channel));
            let unread = view.timeline.count(id, part, read, &except, MAX_UNREAD)?;
            let mentions = named.count(verdicts, channel, read, &except);
            channels.push(ChannelUnread { id: channel, counts: Unread { read, unread, mentions } });
        }
        let sum =
            |of: fn(Unread) -> u32| MAX_UNREAD.min(channels.iter().map(|it| of(it.counts)).sum());
        let (unread, mentions) = (sum(|it| it.unread), sum(|it| it.mentions));
        let counts = Unread { read: view.account().mark(id), unread, mentions };
        Ok(RoomUnread { room: id, counts, channels })
    }

    fn count_whole(&mut self, view: View, id: RoomId) -> Result<Unread> {
        let (me, account, room) = (view.asker.account, view.account(), view.timeline.room(id));
        let none = Unread { read: account.mark(id), ..Unread::default() };
        if view.driver.room(me, id).is_err() {
            return Ok(none);
        }
        let last = self.tally(me, id);
        let (mut counts, counted) =
            match (last.counts.read, last.revision) == (none.read, room.revision) {
                true => (last.counts, last.end.max(none.read)),
                false => (none, none.read),
            };
        if counted < room.end {
            let (except, most) = (uncounted(view), MAX_UNREAD - counts.unread);
            counts.unread += view.timeline.count(id, Part::Whole, counted, &except, most)?;
            if counts.mentions < MAX_UNREAD && view.timeline.may_mention(id, counted) {
                let query = Query::mentioning(view.aliases().as_ref().clone());
                view.timeline.search(id, &query, counted + 1..Position::MAX, |_, author| {
                    counts.mentions += u32::from(!except.contains(&author));
                    counts.mentions < MAX_UNREAD
                })?;
            }
        }
        *last = Tally { counts, revision: room.revision, end: room.end, ..*last };
        Ok(counts)
    }

    /// The rooms whose marks have moved since the timeline had that number, in no order.
    pub fn marked_after(&self, account: AccountId, number: Number) -> impl Iterator<Item = RoomId> {
        let own = self.accounts.get(&account).filter(|it| it.marked > number);
        let all = own.into_iter().flat_map(|it| &it.rooms);
        all.filter(move |it| it.1.marked > number).map(|it| *it.0)
    }

    pub(super) fn note_mark(&mut self, account: AccountId, room: RoomId, number: Number) {
        self.tally(account, room).marked = number;
        self.accounts.entry(account).or_default().marked = number;
    }

    /// The node has dropped it.
    pub fn forget_room(&mut self, room: RoomId) {
        self.verdicts.remove(&room);
    }

    /// The account has changed, and may ignore other people or have other names.
    pub fn forget(&mut self, account: AccountId) {
        self.accounts.remove(&account);
        self.named.remove(&account);
    }

    fn tally(&mut self, account: AccountId, room: RoomId) -> &mut Tally {
        self.accounts.entry(account).or_default().rooms.entry(room).or_default()
    }
}

/// Those whose messages are never unread for the asker, each once.
fn uncounted(view: View) -> Vec<AccountId> {
    let me = view.asker.account;
    view.account().ignored.iter().copied().filter(|it| *it != me).chain([me]).collect()
}
