//! A community lists its members to all who join it, so one who may not write there could still write to each of
//! them, by a request or an invitation. The sender's node refuses those, and the reader's does not list them.

use base::Stamp;

use super::Driver;
use crate::{AccountId, Room};

impl<E: Clone> Driver<E> {
    /// Whether a community of `to` [silences](Room::silences) `from`, and they share no other room. It goes by the
    /// rooms of this node's account `own`, which is one of the two.
    pub fn keeps_apart(&self, own: AccountId, from: AccountId, to: AccountId, now: Stamp) -> bool {
        let ids = self.account(own).into_iter().flat_map(|it| it.rooms.keys());
        let rooms = ids.filter_map(|id| Some(&self.spaces.get(id)?.room));
        let has = |room: &Room, who| room.member(who).is_some_and(|it| it.name.is_some());
        rooms.clone().any(|it| it.silences(from, now) && has(it, to))
            && !rooms.into_iter().any(|it| has(it, from) && has(it, to) && !it.silences(from, now))
    }
}
