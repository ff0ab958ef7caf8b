//! What a private room owes to the inboxes of those who do not read its log.
//!
//! An invitation whose grant has ended, or is void, must be withdrawn, and one whose grant holds again must
//! be renewed. All of that follows from the records, so any moderator's node can do it. A *marker* in a
//! moderator's [list](Act::List) says that a letter has been stored.

use std::collections::BTreeMap;
use std::iter;

use base::Stamp;

use super::Room;
use crate::record::{Act, Change, Ids, Removal, Role, Sanction, Signed};
use crate::roster::{MAX_DEPTH, Roster};
use crate::{AccountId, Kind, MAX_MEMBERS, RecordId, crypto};

/// An invitation names so many removals that are undone.
const MAX_OVERRULED: usize = 64;
/// So many letters follow from one removal. A former moderator can sign any number of void grants.
const MAX_LETTERS: usize = 2 * MAX_MEMBERS;

type Record = Signed<Change>;

pub(crate) struct Letter {
    pub to: AccountId,
    pub grant: RecordId,
    /// The removals that make it needed. The first is not one that an earlier letter has overruled.
    pub causes: Vec<RecordId>,
    /// For a renewal, the void removals that had taken the grant.
    pub overrules: Option<Ids>,
    pub marker: RecordId,
    /// They have joined with the grant, and so know from the log what became of it.
    pub reads_log: bool,
}

/// The records, as one roster judges them.
struct Verdicts<'a> {
    room: &'a Room,
    roster: &'a Roster,
    /// Moderators' removals that others have voided, by their targets.
    undone: BTreeMap<AccountId, Vec<(&'a Record, &'a Removal)>>,
    /// The removals that have voided those.
    undoings: BTreeMap<AccountId, Ids>,
}

impl Room {
    /// Those that no marker stands for, under `roster`. A person's withdrawals come before their renewal.
    pub(crate) fn letters_owed(&self, roster: &Roster) -> Vec<Letter> {
        let letters = self.letters(roster);
        let marked: Ids = self.marker_lists(roster).flat_map(|(_, ids)| ids).copied().collect();
        let (sent, mut owed): (Vec<_>, Vec<_>) =
            letters.into_iter().partition(|it| marked.contains(&it.marker));
        let mut counts = BTreeMap::<_, usize>::new();
        let mut count = |letter: &Letter| {
            *counts.entry(letter.causes[0]).and_modify(|it| *it += 1).or_insert(1)
        };
        sent.iter().for_each(|it| _ = count(it));
        owed.retain(|it| count(it) <= MAX_LETTERS);
        owed.sort_by_key(|it| (it.to, it.overrules.is_some()));
        owed
    }

    /// The lists of markers that are still needed, and have had no copy stored since `due`.
    pub(crate) fn fading_markers(&self, due: Stamp) -> Vec<&Record> {
        let lists = self.marker_lists(&self.roster);
        let fading = Vec::from_iter(lists.filter(|(it, _)| !self.is_stored_since(it.id, due)));
        if fading.is_empty() {
            return Vec::new();
        }
        let needed: Ids = self.letters(&self.roster).into_iter().map(|it| it.marker).collect();
        fading.into_iter().filter(|(_, ids)| !ids.is_disjoint(&needed)).map(|it| it.0).collect()
    }

    /// The grants to `who` that have ended or are void.
    pub(crate) fn dead_grants(&self, roster: &Roster, who: AccountId) -> Vec<RecordId> {
        let verdicts = Verdicts::new(self, roster);
        let is_theirs = |it: &&Record| matches!(it.body.act, Act::Grant { to, .. } if to == who);
        let is_dead = |it: &&Record| match roster.person(who).fate(Some(it.id)) {
            Some((_, ends)) => !ends.is_empty(),
            None => verdicts.voiders(it).is_some(),
        };
        self.records().filter(is_theirs).filter(is_dead).map(|it| it.id).collect()
    }

    fn marker_lists<'a>(&'a self, roster: &Roster) -> impl Iterator<Item = (&'a Record, &'a Ids)> {
        let lists = self.records().filter_map(|it| match &it.body.act {
            Act::List(ids) => Some((it, ids)),
            _ => None,
        });
        lists.filter(|(it, _)| {
            !roster.rests_on(it.id) && roster.person(it.author).role() >= Some(Role::Moderator)
        })
    }

    fn letters(&self, roster: &Roster) -> Vec<Letter> {
        if self.address.kind != Kind::Private {
            return Vec::new();
        }
        let mut verdicts = Verdicts::new(self, roster);
        for record in self.records().filter(|it| !roster.valid.contains(&it.id)) {
            if let Act::Remove(removal) = &record.body.act
                && removal.who != record.author
                && removal.sanction != Sanction::Purge
                && let Some(voiders) = verdicts.moderators_voiders(record)
            {
                verdicts.undoings.entry(removal.who).or_default().extend(voiders);
                let undone = verdicts.undone.entry(removal.who).or_default();
                undone.extend((undone.len() < MAX_OVERRULED).then_some((record, removal)));
            }
        }
        let withdrawals = self.records().filter_map(|it| verdicts.withdrawal(it));
        withdrawals.chain(roster.holders().filter_map(|(who, _)| verdicts.renewal(who))).collect()
    }
}

impl<'a> Verdicts<'a> {
    fn new(room: &'a Room, roster: &'a Roster) -> Self {
        Self { room, roster, undone: BTreeMap::new(), undoings: BTreeMap::new() }
    }

    /// Of a void change, the removals that void it or a grant above it, and the role that those took.
    fn voiders(&self, change: &'a Record) -> Option<(Role, &'a [RecordId])> {
        let chain = iter::once(change).chain(self.room.chain(change.body.under));
        let judged = |it: &Record| self.roster.person(it.author).fate(it.body.under);
        chain.take(usize::from(MAX_DEPTH) + 3).find_map(judged).filter(|it| !it.1.is_empty())
    }

    fn moderators_voiders(&self, change: &'a Record) -> Option<&'a [RecordId]> {
        self.voiders(change).filter(|(role, _)| *role >= Role::Moderator).map(|(_, ends)| ends)
    }

    fn undone(&self, who: AccountId) -> impl Iterator<Item = (&'a Record, &'a Removal)> {
        self.undone.get(&who).into_iter().flatten().copied()
    }

    fn withdrawal(&self, grant: &'a Record) -> Option<Letter> {
        let Act::Grant { to, role, .. } = grant.body.act else { return None };
        let (person, reads_log) = (self.roster.person(to), self.has_joined_with(grant));
        let ends = match person.fate(Some(grant.id)) {
            _ if role == Role::Link => return None,
            None => self.moderators_voiders(grant)?,
            Some(_) if reads_log || person.role().is_some() => return None,
            Some(_) if self.room.link_of(Some(grant.id)).is_some() => return None,
            Some((_, ends)) if ends.iter().all(|it| person.is_resignation(it)) => return None,
            Some((_, ends)) => ends,
        };
        // A removal can come to count again, after a renewal has overruled it.
        let authors = ends.iter().filter_map(|id| self.room.record(*id)).map(|it| it.author);
        let again = authors.filter_map(|it| self.undoings.get(&it)).flatten();
        let causes = again.chain(ends).copied().collect();
        Some(Letter::new(to, grant.id, causes, None, reads_log))
    }

    fn renewal(&self, to: AccountId) -> Option<Letter> {
        let person = self.roster.person(to);
        let grant = self.room.record(person.grant()?.id?)?;
        let has_waived = self.roster.waived.get(&to).is_some_and(|it| it.contains(&grant.id));
        if self.undone.is_empty() || person.is_link() || has_waived || self.has_joined_with(grant) {
            return None;
        }
        let mut overruled = Vec::new();
        for held in person.held() {
            let takers = self.takers(to, held.id);
            takers.first()?;
            overruled.extend(takers);
        }
        let voiders = overruled.iter().filter_map(|it| self.moderators_voiders(it)).flatten();
        let causes = Vec::from_iter(voiders.copied().collect::<Ids>());
        let overrules = overruled.iter().map(|it| it.id).take(MAX_OVERRULED).collect();
        Some(Letter::new(to, grant.id, causes, Some(overrules), false))
    }

    /// The undone removals that would end this grant of `holder`, or void it.
    fn takers(&self, holder: AccountId, grant: Option<RecordId>) -> Vec<&'a Record> {
        let follows = |grant: Option<RecordId>, removal: &Record| {
            let act = grant.and_then(|id| self.room.record(id)).map(|it| &it.body.act);
            matches!(act, Some(Act::Grant { after, .. }) if after.contains(&removal.id))
        };
        let spares = |removal: &Removal, change: &Record| {
            let mut lists = removal.changes.iter().filter_map(|id| self.room.record(*id));
            lists.any(|it| matches!(&it.body.act, Act::List(ids) if ids.contains(&change.id)))
        };
        let ending = self.undone(holder).filter(|(record, removal)| {
            matches!(removal.sanction, Sanction::Remove | Sanction::Ban) && !follows(grant, record)
        });
        let voiding = self.room.chain(grant).flat_map(|change| {
            self.undone(change.author).filter(move |(record, removal)| {
                !follows(change.body.under, record) && !spares(removal, change)
            })
        });
        ending.chain(voiding).map(|(record, _)| record).collect()
    }

    /// Whether its holder is present, and has come back from all the removals that it follows.
    fn has_joined_with(&self, grant: &Record) -> bool {
        let Act::Grant { to, after, .. } = &grant.body.act else { return false };
        self.room.presences(*to).next().is_some_and(|(_, it, _)| {
            it.is_in && (&self.roster.person(*to).expulsions() & after).is_subset(&it.after)
        })
    }
}

impl Letter {
    fn new(
        to: AccountId,
        grant: RecordId,
        causes: Vec<RecordId>,
        overrules: Option<Ids>,
        reads_log: bool,
    ) -> Self {
        let about = (grant, &causes, overrules.is_some());
        let marker = RecordId(crypto::hash("ledgerpost 3 letter stored", &about));
        Self { to, grant, causes, overrules, marker, reads_log }
    }
}
