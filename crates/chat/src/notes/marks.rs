//! The read marks that a node has yet to tell its siblings, and those of theirs that it has yet to follow.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use base::NodeId;
use chat_store::Database;
use chat_store::timeline::Kept;
use rooms::{AccountId, ChannelId, Mark, Number, RoomId};
use users::Siblings;

use crate::channel_marks::ChannelMarks;
use crate::host::Driver;
use crate::tables::Table;

/// Whose mark it is, and of which room or channel.
pub type Place = (AccountId, RoomId, Option<ChannelId>);

/// A row lasts until the network has stored that mark.
const UNTOLD: Table<Place, ()> = Table::new("untold_marks");
/// The siblings that have been told all other marks.
const INFORMED: Table<(), BTreeSet<NodeId>> = Table::new("informed_siblings");
/// For so many ticks in touch with the network, ten minutes, a mark waits for its room or for a message that it names.
const PATIENCE: u32 = 1200;

pub struct Untold {
    queue: BTreeSet<Place>,
    /// Those that the network has stored since the last tick.
    stored: Vec<Place>,
    /// The siblings for which all marks have been queued, and whether the table says the same.
    informed: BTreeSet<NodeId>,
    is_saved: bool,
}

impl Untold {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self {
            queue: UNTOLD.load(database)?.into_keys().collect(),
            stored: Vec::new(),
            informed: INFORMED.load(database)?.remove(&()).unwrap_or_default(),
            is_saved: true,
        })
    }

    pub fn add(&mut self, database: &Database, place: Place) -> Result<()> {
        if self.queue.insert(place) { UNTOLD.put(database, &place, &()) } else { Ok(()) }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// It must come to an [end](Self::end).
    pub fn pop(&mut self) -> Option<Place> {
        self.queue.pop_first()
    }

    pub fn end(&mut self, place: Place, is_stored: bool) {
        if is_stored { self.stored.push(place) } else { _ = self.queue.insert(place) }
    }

    /// While no publish is under way: saves what has been stored, and queues all marks if a sibling is new.
    pub fn tend(
        &mut self,
        database: &Database,
        siblings: &Siblings,
        all: impl Iterator<Item = Place>,
    ) -> Result<()> {
        for place in self.stored.drain(..).filter(|it| !self.queue.contains(it)) {
            UNTOLD.remove(database, &place)?;
        }
        let present = BTreeSet::from_iter(siblings.present.iter().map(|it| it.node));
        if !present.is_subset(&self.informed) {
            self.queue.extend(all);
        }
        self.is_saved &= present == self.informed;
        self.informed = present;
        if !self.is_saved && self.queue.is_empty() {
            self.is_saved = true;
            INFORMED.put(database, &(), &self.informed)?;
        }
        Ok(())
    }
}

/// The places of all marks that these accounts have.
pub fn places(
    driver: &Driver,
    channels: &ChannelMarks,
    accounts: impl Iterator<Item = AccountId>,
) -> impl Iterator<Item = Place> {
    let marked = accounts.filter_map(|it| driver.account(it));
    let rooms = marked.flat_map(|it| it.marks.keys().map(|room| (it.id(), *room, None)));
    rooms.chain(channels.all().map(|(account, room, channel)| (account, room, Some(channel))))
}

/// A sibling's mark.
pub struct Heard {
    pub mark: Mark,
    /// It names a message with this tag, which its room lacked when that had this number.
    pub lacks: Option<([u8; 4], Number)>,
    waited: u32,
}

/// The latest of each sibling, until this node has its room and all the messages that it names.
#[derive(Default)]
pub struct Unfollowed(pub BTreeMap<(Place, NodeId), Heard>);

impl Unfollowed {
    pub fn add(&mut self, place: Place, from: NodeId, mark: Mark) {
        self.0.insert((place, from), Heard { mark, lacks: None, waited: 0 });
    }

    /// Gives up on those of rooms that were left, and on messages that have expired.
    pub fn tick(&mut self, driver: &Driver) {
        self.0.retain(|((account, room, _), _), it| {
            let account = driver.account(*account);
            let is_out =
                account.is_none_or(|it| !it.is_catching_up && !it.rooms.contains_key(room));
            it.waited += u32::from(is_out || it.lacks.is_some());
            it.waited < PATIENCE
        });
    }

    /// Whether one of them says that the account has read this message of that `channel`.
    pub fn has_read(&self, account: AccountId, kept: &Kept, channel: ChannelId) -> bool {
        let is_past = |Heard { mark, .. }: &Heard| {
            kept.message.sent_at < mark.since
                || mark.last.contains(&Mark::tag(kept.message.post.id))
        };
        [None, Some(channel)].into_iter().any(|channel| {
            let [first, last] =
                [0, 255].map(|it| ((account, kept.room, channel), NodeId([it; 32])));
            self.0.range(first..=last).any(|it| is_past(it.1))
        })
    }
}
