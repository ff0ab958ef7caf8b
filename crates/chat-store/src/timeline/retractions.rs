//! Authors' deletions that the driver had no memory for. A message may come long after its deletion.

use anyhow::Result;
use base::Stamp;
use rooms::record::Ids;
use rooms::{AccountId, RecordId, RoomId};

use super::{Timeline, integer};

impl Timeline {
    /// It holds `until` the room has [expired](Self::expire) to that time.
    pub fn retract(
        &mut self,
        room: RoomId,
        author: AccountId,
        posts: &Ids,
        until: Stamp,
    ) -> Result<()> {
        let sql = "INSERT INTO retractions VALUES (?, ?, ?, ?4) ON CONFLICT DO UPDATE SET until = max(until, ?4)";
        let key = self.room_mut(room)?.key;
        self.has_retractions = true;
        posts.iter().try_for_each(|id| {
            self.database.write(sql, (key, id.0.0, author.0.0, integer(until.0))).map(drop)
        })
    }

    pub fn is_retracted(&self, room: RoomId, id: RecordId, author: AccountId) -> Result<bool> {
        let sql = "SELECT 1 FROM retractions WHERE room = ? AND id = ? AND author = ?";
        Ok(self.has_retractions
            && self
                .rows(room)
                .one(sql, (self.room(room).key, id.0.0, author.0.0), |_| Ok(()))?
                .is_some())
    }
}
