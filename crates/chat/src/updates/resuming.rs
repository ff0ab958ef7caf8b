//! Where a client goes on that comes from a sibling, and has a time in place of a cursor.
//!
//! It gets all that this node has numbered since that time. A node that was away has numbered old messages late.
//! Only their dates tell those from new ones, so only then do dates count.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use base::Stamp;
use chat_store::timeline::Timeline;
use rooms::{AccountId, Number};

use crate::asker::Asker;

/// After an absence, a client is spared the posts that are dated so much before its time.
const SLOWEST_CLOCK: Duration = Duration::from_secs(900);
/// So many of an account's clients can be resuming page by page.
const MAX_RESUMING: usize = 32;

#[derive(Default)]
pub struct Resuming {
    /// When the node was last in touch with the network, and when it last came back from a long absence.
    present: Option<Stamp>,
    returned: Stamp,
    /// The cursors that such clients have been given, each with its token's hash and the date before which it is spared.
    pages: HashMap<AccountId, VecDeque<(Number, users::Id, Stamp)>>,
}

impl Resuming {
    /// At a start.
    pub fn new(timeline: &Timeline) -> Self {
        Self { present: timeline.last_active(), ..Self::default() }
    }

    /// The node is in touch with the network.
    pub fn note_presence(&mut self, now: Stamp) {
        if self.present.replace(now).is_none_or(|last| now - last > SLOWEST_CLOCK) {
            self.returned = now;
        }
    }

    /// The cursor of a client that has all from before that `time`, and the date before which it is spared posts.
    pub fn begin(&self, timeline: &Timeline, time: Stamp) -> Result<(Number, Option<Stamp>)> {
        let spared = time - SLOWEST_CLOCK;
        Ok(match timeline.number_at(time)? {
            Some(number) => (number, (self.returned > spared).then_some(spared)),
            // History from before the file is numbered by its dates.
            None => (Number(spared.0.min(timeline.born.0)), Some(spared)),
        })
    }

    /// Its next page follows this `cursor`.
    pub fn note_page(&mut self, asker: &Asker, cursor: Number, spared: Stamp) {
        let pages = self.pages.entry(asker.account).or_default();
        pages.truncate(MAX_RESUMING);
        pages.push_front((cursor, asker.user.token_hash, spared));
    }

    /// The date before which it is spared posts, if it asks for such a page.
    pub fn take_page(&mut self, asker: &Asker, after: Number) -> Option<Stamp> {
        let pages = self.pages.get_mut(&asker.account)?;
        let at = pages.iter().position(|it| (it.0, it.1) == (after, asker.user.token_hash))?;
        pages.remove(at).map(|it| it.2)
    }
}
