//! An `undo` in a community voids what its target did, and not what others did in the roles that it gave them.
//!
//! To void a grant is to void all that was done under it, and an owner has often made every moderator. So the removal
//! lets those grants stand, and a demotion ends each, which names what its holder did. That stays the holder's own
//! doing, so an `undo` of an accomplice still voids it.

use std::collections::BTreeSet;

use super::Listed;
use crate::community::Community;
use crate::driver::api::Done;
use crate::driver::draft::Draft;
use crate::record::{Act, Change, Ids, Role, Sanction, Signed};
use crate::roster::Roster;
use crate::{AccountId, Room};

/// An answer names so many of each kind.
const MAX_NAMED: usize = crate::community::MAX_PEOPLE;

impl Room {
    /// Those whom `who` has made moderators or owners, and those whom they have made so.
    pub(crate) fn appointees(&self, who: AccountId) -> BTreeSet<AccountId> {
        let is_meant = |it: &&Signed<Change>| {
            self.roster.person(it.author).has_had_grant()
                && self.chain(Some(it.id)).any(|it| it.author == who)
        };
        self.records()
            .filter(|it| appointment(it).is_some())
            .filter(is_meant)
            .filter_map(appointment)
            .map(|it| it.0)
            .collect()
    }
}

impl<E> Draft<'_, E> {
    /// Removes `who` by its last record. Returns those who lose a role by that, or whose changes it spares.
    pub fn undo_own_changes(
        &mut self,
        who: AccountId,
        sanction: Sanction,
        messages: &Listed,
    ) -> BTreeSet<AccountId> {
        let (room, start) = (self.room, self.records.len());
        self.sanction(who, sanction, [].into_iter(), messages);
        let all_void = self.roster_after();
        self.records.truncate(start);

        let used =
            Ids::from_iter(room.roster.valid.iter().filter_map(|id| room.record(*id)?.body.under));
        let is_needed = |grant: &Signed<Change>| {
            appointment(grant).is_some_and(|(to, role)| {
                to != who
                    && self.outrank(to).is_ok()
                    && (used.contains(&grant.id) || all_void.person(to).role() < Some(role))
            })
        };
        let own = self.changes_of(who).filter(|id| room.record(*id).is_some_and(is_needed));
        self.sanction(who, sanction, Vec::from_iter(own).into_iter(), messages);
        let after = self.roster_after();

        let removal = self.records.pop();
        let mut relieved = BTreeSet::new();
        for (&holder, person) in &after.people {
            // One that has ended needs a demotion too, since what has ended it may yet be undone.
            let others = all_void.person(holder);
            let spared =
                person.ranks().filter(|it| others.fate(it.0).is_none()).map(|it| it.1.role);
            let Some(lowest) = spared.filter(|it| *it >= Role::Moderator).min() else { continue };
            if holder != who && self.outrank(holder).is_ok() {
                // A demotion cannot spare an equal role that somebody else has given.
                let stays = lowest == Role::Owner && others.role() >= Some(Role::Moderator);
                let left = if stays { Role::Moderator } else { Role::Member };
                // What is void now stays so.
                self.dismiss(holder, Sanction::Demote(left), &room.roster, messages);
                let is_affected = self.person(holder).role() > Some(left)
                    || self.changes_of(holder).any(|id| !all_void.valid.contains(&id));
                relieved.extend(is_affected.then_some(holder));
            }
        }
        self.records.extend(removal);
        relieved
    }

    /// What these records change that their author may not expect. Nothing else lists the bans that have ended.
    pub fn tell_of_undo(&self, relieved: &BTreeSet<AccountId>) -> Done {
        let (room, roster) = (self.room, self.roster_after());
        let unbanned =
            room.people().filter(|it| room.is_banned(*it) && !roster.person(*it).is_banned());
        let after = self.community_under(&roster);
        let before = self.community();
        let lost = before.channels().filter(|it| after.channel(it.id).is_none()).map(|it| it.name);
        let is_stricter = after.entry() != crate::community::Entry::Open;
        let notes = [
            note(
                "These have lost the roles that they had from that account. What they did stands, until you remove them with undo too",
                relieved.iter(),
            ),
            note("These are no longer banned", unbanned),
            note(
                "These channels are gone, and their messages are folded until you add them again",
                lost,
            ),
            (before.entry() != after.entry()).then(|| match is_stricter {
                true => "The entry has gone back to an earlier rule, so see who is waiting.".into(),
                false => "The entry is open again.".into(),
            }),
        ];
        Done::warning(notes)
    }

    fn community_under(&self, roster: &Roster) -> Community {
        let records = self.room.records().map(|it| (it, self.cx.now.wall));
        Community::of(roster, records).unwrap_or(Community::NONE)
    }
}

fn appointment(record: &Signed<Change>) -> Option<(AccountId, Role)> {
    match record.body.act {
        Act::Grant { to, role, .. } if role >= Role::Moderator => Some((to, role)),
        _ => None,
    }
}

fn note(what: &str, all: impl Iterator<Item = impl ToString>) -> Option<String> {
    let mut all = all.map(|it| it.to_string());
    let named = Vec::from_iter(all.by_ref().take(MAX_NAMED)).join(", ");
    let rest = match all.count() {
        0 => String::new(),
        more => format!(", and {more} more"),
    };
    (!named.is_empty()).then(|| format!("{what}: {named}{rest}."))
}
