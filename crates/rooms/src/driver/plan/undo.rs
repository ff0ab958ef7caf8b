//! What an `undo` takes beyond the removal that voids its target's changes.

use std::collections::BTreeMap;

use super::{Listed, MAX_VOID};
use crate::driver::draft::Draft;
use crate::record::{About, Act, Ids, Role, Sanction};
use crate::roster::{Person, Rank, Roster};
use crate::{AccountId, Error, Room};

impl<E> Draft<'_, E> {
    /// A removal voids only what was done under a lower rank. So it is refused for one who has moderated,
    /// and never under such a rank.
    pub fn check_undo(&self, who: AccountId) -> Result<(), Error<E>> {
        let own = self.person(self.account.id()).grant().map(|it| it.rank);
        let mut changes = self.changes_of(who).filter_map(|id| self.room.record(id));
        let can_void =
            self.person(who).ranks().any(|(_, it)| it.role >= Role::Moderator && Some(it) < own)
                || !self.person(who).was_above(Role::Link)
                || changes.all(|it| matches!(&it.body.act, Act::Remove(it) if it.who == who));
        can_void.then_some(()).ok_or(Error::Role)
    }

    /// The leave of one who is out already. A resignation would be void, and would then end the next grant
    /// from a node that does not name void ones.
    pub fn waive_grants(&mut self) {
        let me = self.account.id();
        // An invitation stays open.
        let is_held = |id| self.person(me).held().any(|it| it.id == Some(id));
        let earlier = self.room.roster.waived.get(&me).into_iter().flatten().copied();
        let grants: Ids = self.grants_to(me).filter(|id| !is_held(*id)).chain(earlier).collect();
        if !grants.is_empty() {
            self.note(Act::Waiver(grants.into_iter().take(MAX_VOID).collect()));
        }
    }

    /// Removes those to whom the last record would give back only grants that they have waived. All that
    /// they did stands. That goes before it.
    pub fn keep_leavers_out(&mut self, messages: &Listed) {
        let (room, after) = (self.room, self.roster_after());
        let own = self.person(self.account.id()).grant().map(|it| it.rank);
        let last = self.records.pop();
        for (who, waived) in room.leavers() {
            if after.person(who).holds_only(waived, own) {
                self.dismiss(who, Sanction::Remove, &after, messages);
            }
        }
        self.records.extend(last);
    }

    /// The same for those whom any removal has brought back without having seen them leave.
    pub fn dismiss_strays(&mut self, messages: &Listed) {
        let room = self.room;
        room.strays(self.account.id())
            .for_each(|who| self.dismiss(who, Sanction::Remove, &room.roster, messages));
    }

    /// Lets all of theirs stand that counts in this `roster`.
    pub(super) fn dismiss(
        &mut self,
        who: AccountId,
        sanction: Sanction,
        roster: &Roster,
        messages: &Listed,
    ) {
        let valid = roster.valid.iter().filter_map(|id| self.room.record(*id));
        let changes = valid.filter(|it| it.author == who).map(|it| it.id);
        let changes = Vec::from_iter(changes.chain(self.keys_of(who)));
        self.sanction(who, sanction, changes.into_iter(), messages);
    }

    /// Each description repeats the fields that it leaves alone, even those of one that the last record
    /// voids. This takes those back, and goes before that record. It never opens the room.
    pub fn restore_settings(&mut self) -> Result<(), Error<E>> {
        let (room, after) = (self.room, self.roster_after());
        let descriptions = BTreeMap::from_iter(room.records().filter_map(|it| {
            let Act::Describe { version, about } = &it.body.act else { return None };
            let (_, rank) = self.person(it.author).ranks().find(|(id, _)| *id == it.body.under)?;
            (rank.role == Role::Owner).then_some(((*version, rank, it.id), about))
        }));
        let is_voided = |id| room.roster.valid.contains(id) && !after.valid.contains(id);
        if !descriptions.keys().any(|(.., id)| is_voided(id)) {
            return Ok(());
        }
        let (mut wanted, mut last) = (None, &About::default());
        for ((.., id), &about) in &descriptions {
            if after.valid.contains(id) {
                let wanted = wanted.get_or_insert_with(|| about.clone());
                take_change(&mut wanted.name, &last.name, &about.name);
                take_change(&mut wanted.description, &last.description, &about.description);
                take_change(&mut wanted.open, &last.open, &about.open);
                wanted.open &= about.open;
            }
            last = about;
        }
        if let Some(wanted) = wanted.filter(|it| Some(it) != after.about.as_ref().map(|it| &it.2)) {
            let removal = self.records.pop();
            self.describe(wanted)?;
            self.records.extend(removal);
        }
        Ok(())
    }
}

impl Room {
    /// Those who have left after their removal and have not been back since, with the grants that they have waived.
    pub(crate) fn leavers(&self) -> impl Iterator<Item = (AccountId, &Ids)> {
        let all = self.roster.waived.iter().map(|(who, grants)| (*who, grants));
        let came_back = |who| self.presences(who).next().is_some_and(|(_, it, _)| it.is_in);
        all.filter(move |(who, _)| self.member(*who).is_none() && !came_back(*who))
    }

    /// Those whose last word is that they have left, who hold waived grants even so, and whom `by` can remove.
    pub(crate) fn strays(&self, by: AccountId) -> impl Iterator<Item = AccountId> {
        let rank = self.roster.person(by).grant().map(|it| it.rank);
        let rank = rank.filter(|it| it.role >= Role::Moderator);
        let has_left = |who| self.presences(who).next().is_some_and(|(_, it, _)| !it.is_in);
        let all = rank.into_iter().flat_map(|_| &self.roster.waived);
        all.filter(move |(who, waived)| {
            self.roster.person(**who).holds_only(waived, rank) && has_left(**who)
        })
        .map(|(who, _)| *who)
    }
}

impl Person {
    /// Whether they hold some of these grants and no other, all `below` that rank.
    fn holds_only(&self, grants: &Ids, below: Option<Rank>) -> bool {
        self.grant().is_some_and(|it| Some(it.rank) < below)
            && self.held().all(|it| it.id.is_some_and(|id| grants.contains(&id)))
    }
}

fn take_change<T: PartialEq + Clone>(field: &mut T, old: &T, new: &T) {
    if old != new {
        field.clone_from(new);
    }
}
