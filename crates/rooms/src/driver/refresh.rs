//! Reads that an account waits for, and that belong to no one room.

use std::mem;

use base::Instant;

use super::Driver;
use super::api::{Done, Output, Source};
use super::feed::Need;
use super::jobs::PATIENCE;
use crate::{AccountId, Error};

/// Of one account.
const MAX_REFRESHES: usize = 8;

pub(super) struct Refresh {
    call: u64,
    account: AccountId,
    number: u64,
    deadline: Instant,
    unread: Vec<Source>,
}

impl<E: Clone> Driver<E> {
    pub(super) fn refresh(
        &mut self,
        call: u64,
        account: AccountId,
        unread: Vec<Source>,
    ) -> Result<(), Error<E>> {
        if self.refreshes.iter().filter(|it| it.account == account).count() >= MAX_REFRESHES {
            return Err(Error::Busy);
        }
        let (number, deadline) = (self.cx.number(), self.cx.now.instant + PATIENCE);
        self.refreshes.push(Refresh { call, account, number, deadline, unread });
        Ok(())
    }

    pub(super) fn drive_refreshes(&mut self) {
        for mut refresh in mem::take(&mut self.refreshes) {
            let result = match self.read_for(&mut refresh) {
                Err(error) => Err(Error::Network(error)),
                Ok(()) if refresh.unread.is_empty() => Ok(Done::Ok),
                Ok(()) if self.cx.now.instant >= refresh.deadline => Err(Error::Stale),
                Ok(()) => {
                    self.refreshes.push(refresh);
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
        Ok(())
    }
}
