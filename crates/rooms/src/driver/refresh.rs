//! Reads that an account waits for, and that belong to no one room.

use std::mem;
use std::time::Duration;

use base::Instant;

use super::api::{Done, Output, Source};
use super::feed::Need;
use super::jobs::PATIENCE;
use super::space::Space;
use super::{Cx, Driver};
use crate::{AccountId, Error, RoomId};

/// Of one account.
const MAX_REFRESHES: usize = 8;
/// Many rooms can take longer to read than a call may, so a retry within this time goes on from its last try.
const RETRY_WITHIN: Duration = Duration::from_secs(30);

pub(super) struct Refresh {
    call: u64,
    account: AccountId,
    number: u64,
    deadline: Instant,
    unread: Vec<Source>,
    /// Those whose messages have yet to be read.
    rooms: Vec<RoomId>,
}

/// A refresh that ran out of time with rooms left to read. What has been read since it came counts for its retry.
pub(super) struct Unfinished {
    number: u64,
    until: Instant,
}

impl<E: Clone> Driver<E> {
    pub(super) fn refresh(
        &mut self,
        call: u64,
        account: AccountId,
        unread: Vec<Source>,
        rooms: Vec<RoomId>,
    ) -> Result<(), Error<E>> {
        if self.refreshes.get(&account).is_some_and(|it| it.len() >= MAX_REFRESHES) {
            return Err(Error::Busy);
        }
        let now = self.cx.now.instant;
        self.unfinished.retain(|_, it| it.until > now);
        let last_try = if rooms.is_empty() { None } else { self.unfinished.remove(&account) };
        let (number, deadline) =
            (last_try.map_or(self.cx.number(), |it| it.number), now + PATIENCE);
        let refresh = Refresh { call, account, number, deadline, unread, rooms };
        self.refreshes.entry(account).or_default().push(refresh);
        self.refreshing.insert(account);
        Ok(())
    }

    pub(super) fn drive_refreshes(&mut self) {
        let due = mem::take(&mut self.refreshing).into_iter();
        for mut refresh in Vec::from_iter(due.filter_map(|it| self.refreshes.remove(&it)).flatten())
        {
            let result = match self.read_for(&mut refresh) {
                Err(error) => Err(Error::Network(error)),
                Ok(()) if refresh.unread.is_empty() && refresh.rooms.is_empty() => Ok(Done::Ok),
                Ok(()) if self.cx.now.instant >= refresh.deadline => {
                    if !refresh.rooms.is_empty() {
                        let (number, until) = (refresh.number, self.cx.now.instant + RETRY_WITHIN);
                        self.unfinished.insert(refresh.account, Unfinished { number, until });
                    }
                    Err(Error::Stale)
                }
                Ok(()) => {
                    let has_logs = refresh.unread.iter().any(|it| matches!(it, Source::Log(_)));
                    let is_of_rooms = has_logs || !refresh.rooms.is_empty();
                    self.refreshing.extend(is_of_rooms.then_some(refresh.account));
                    self.refreshes.entry(refresh.account).or_default().push(refresh);
                    continue;
                }
            };
            self.cx.push(Output::Answer(refresh.call, result));
        }
    }

    fn read_for(&mut self, refresh: &mut Refresh) -> Result<(), E> {
        for source in mem::take(&mut refresh.unread) {
            if let Some((feed, cx)) = self.feed(source)
                && !feed.require(cx, Some(refresh.account), refresh.number, Need::New)?
            {
                refresh.unread.push(source);
            }
        }
        for room in mem::take(&mut refresh.rooms) {
            let is_out = matches!(self.room(refresh.account, room), Err(Error::NotMember));
            let Some(space) = self.spaces.get_mut(&room) else { continue };
            if !space.require_all(&mut self.cx, refresh.account, refresh.number, is_out)? {
                refresh.rooms.push(room);
            }
        }
        Ok(())
    }
}

impl<E: Clone> Space<E> {
    /// Whether the log has been read since the request with this `number`, and the messages too unless its caller `is_out`.
    fn require_all(
        &mut self,
        cx: &mut Cx<E>,
        caller: AccountId,
        number: u64,
        is_out: bool,
    ) -> Result<bool, E> {
        let mut is_read = self.log.require(cx, Some(caller), number, Need::New)?;
        if is_out || !self.log.has_been_read() {
            return Ok(is_read);
        }
        for topic in self.topics.values_mut().filter(|it| it.open_until.is_some()) {
            is_read &= topic.feed.require(cx, Some(caller), number, Need::New)?;
        }
        Ok(is_read && self.has_read && !self.is_catching_up())
    }
}
