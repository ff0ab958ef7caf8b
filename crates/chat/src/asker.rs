//! Who makes a call, and what their token allows.

use std::sync::Arc;

use client::Refusal;
use rooms::{AccountId, RoomId};
use users::{Kind, User};

pub struct Asker {
    pub user: Arc<User>,
    pub account: AccountId,
}

impl Asker {
    /// What comes from this node's disk counts in the user's quota, and not in the node's allowance.
    pub fn charge(&self, bytes: usize) {
        self.user.usage.add_shared(bytes, usize::MAX);
    }

    /// Whether its token is for all rooms.
    pub fn sees_all(&self) -> bool {
        self.user.device.as_ref().is_none_or(|it| it.rooms.is_none())
    }

    pub fn sees(&self, room: RoomId) -> bool {
        let allowed = self.user.device.as_ref().and_then(|it| it.rooms.as_ref());
        allowed.is_none_or(|all| all.contains(&room))
    }

    pub fn is_limited(&self) -> bool {
        self.user.device.as_ref().is_some_and(|it| it.is_limited())
    }

    pub fn may_read(&self) -> Result<(), Refusal> {
        self.user.check().and_then(|()| self.user.usage.check(Kind::Read))
    }
}
