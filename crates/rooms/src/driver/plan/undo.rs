//! What an `undo` takes beyond the removal that voids its target's changes.

use std::collections::BTreeMap;

use crate::driver::draft::Draft;
use crate::record::{About, Act};
use crate::{AccountId, Error};

impl<E> Draft<'_, E> {
    /// A removal voids only what was done under a lower rank, which may have ended since.
    pub fn check_undo(&self, who: AccountId) -> Result<(), Error<E>> {
        let own = self.person(self.account.id()).grant().map(|it| it.rank);
        let mut changes = self.changes_of(who).filter_map(|id| self.room.record(id));
        let can_void = changes.all(|it| match &it.body.act {
            Act::Remove(resignation) if resignation.who == who => true,
            _ => self.person(who).rank_under(it.body.under) < own,
        });
        can_void.then_some(()).ok_or(Error::Role)
    }

    /// Each description repeats the fields that it leaves alone, even those of one that the last record
    /// voids. This takes those back, and goes before that record.
    pub fn restore_settings(&mut self) -> Result<(), Error<E>> {
        let (room, after) = (self.room, self.roster_after());
        let valid = room.roster.valid.iter().filter_map(|id| room.record(*id));
        let descriptions = valid.filter_map(|it| {
            let Act::Describe { version, about } = &it.body.act else { return None };
            Some(((*version, self.person(it.author).rank_under(it.body.under), it.id), about))
        });
        let (mut wanted, mut last) = (About::default(), &About::default());
        for ((.., id), about) in BTreeMap::from_iter(descriptions) {
            if after.valid.contains(&id) {
                take_change(&mut wanted.name, &last.name, &about.name);
                take_change(&mut wanted.description, &last.description, &about.description);
                take_change(&mut wanted.open, &last.open, &about.open);
            }
            last = about;
        }
        let stays = |id| room.roster.valid.contains(&id);
        if after.about.is_some_and(|(_, id, about)| stays(id) && about != wanted) {
            let removal = self.records.pop();
            self.describe(wanted)?;
            self.records.extend(removal);
        }
        Ok(())
    }
}

fn take_change<T: PartialEq + Clone>(field: &mut T, old: &T, new: &T) {
    if old != new {
        field.clone_from(new);
    }
}
