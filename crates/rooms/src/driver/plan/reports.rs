//! A member's report, and its dismissal.

use super::Listed;
use crate::community::{Deed, MAX_REPORTS};
use crate::driver::draft::Draft;
use crate::record::{Act, Ids};
use crate::{AccountId, Error, RecordId, Room};

impl Room {
    /// The messages of their [reports](Self::reports).
    pub(crate) fn reported_by(&self, who: AccountId) -> impl Iterator<Item = RecordId> {
        self.reports().filter(move |it| it.by == who).map(|it| it.message)
    }
}

impl<E> Draft<'_, E> {
    /// It has its turn at the log, so the account's earlier reports are all there to be counted.
    pub(super) fn report(&mut self, message: RecordId) -> Result<(), Error<E>> {
        self.room.community().ok_or(Error::NoCommunity)?;
        self.check_voice()?;
        let this = self.kept.iter().find(|it| it.post.id == message).map(|it| it.send);
        let open = self.kept.iter().filter(|it| self.room.shows(it) && Some(it.send) != this);
        if Ids::from_iter(open.map(|it| it.send)).len() >= MAX_REPORTS {
            return Err(Error::TooManyReports);
        }
        let id = self.note(Act::Community(Some(Deed::Report(message))));
        // A new copy would outlive the dismissal.
        match self.records.pop_if(|_| self.room.roster.deleted.contains(&id)) {
            Some(_) => Err(Error::Dismissed),
            None => Ok(()),
        }
    }

    pub(super) fn dismiss_reports(&mut self, message: RecordId, tries: &Listed) {
        let is_of_it = |id| id == message || tries.contains_key(&id);
        let reports = self.room.reports().filter(|it| is_of_it(it.message));
        let ids = Vec::from_iter(reports.map(|it| it.id));
        for part in ids.chunks(crate::packet::A_LIST) {
            self.change(Act::Delete(part.iter().copied().collect()));
        }
    }
}
