//! Who holds which role, and which changes count. It is a function of the set of records alone.
//!
//! Each change names the grant that it is made under. A removal ends its target's grants, but for those
//! that name it, and of all that was done under them only what it names stands. So a removal beats what
//! it has not seen, whenever that claims to have been done.
//!
//! A grant *beats* a removal that it does not name, and that comes from no higher rank. Those that later
//! end the grant name that removal among its holder's changes, and it stays beaten.
//!
//! Only a higher rank can remove: the founder, the owners whom she made, those whom they made and so on,
//! and then the moderators. Grants are judged from the top down, so no verdict depends on itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use base::MessageId;

use crate::record::{About, Act, Byline, Change, Ids, Removal, Role, Sanction, Signed};
use crate::{AccountId, Address, Kind, RecordId, crypto};

/// The most owners between the founder and another. A change travels with the grants above it.
pub(crate) const MAX_DEPTH: u8 = 32;
/// A message names so many beaten removals. A modified moderator can make any number.
const MAX_BEATEN: usize = 8;

type Record = Signed<Change>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub role: Role,
    /// For an owner, how many grants lie between the founder and them.
    depth: Reverse<u8>,
}

impl Rank {
    const fn of(role: Role) -> Self {
        Self { role, depth: Reverse(0) }
    }

    /// The rank of a grant of `role` by this one, if it may make that. It is always lower.
    pub fn grants(self, role: Role) -> Option<Self> {
        match (self.role, role) {
            (Role::Owner, Role::Owner) => {
                (self.depth.0 < MAX_DEPTH).then(|| Self { role, depth: Reverse(self.depth.0 + 1) })
            }
            _ => (role < self.role).then_some(Self::of(role)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Grant {
    /// `None` for the founder's.
    pub id: Option<RecordId>,
    pub rank: Rank,
    /// The removals that it was made after.
    after: Ids,
    /// Those that have ended it.
    ends: Vec<RecordId>,
}

impl Grant {
    /// Returns false if it was made after that removal.
    fn end(&mut self, removal: RecordId) -> bool {
        let ends = !self.after.contains(&removal);
        if ends {
            self.ends.insert(self.ends.partition_point(|it| *it < removal), removal);
        }
        ends
    }
}

/// A removal that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Verdict {
    sanction: Sanction,
    /// `None` if it is the person's own.
    by: Option<Rank>,
    changes: Ids,
    messages: Ids,
}

impl Verdict {
    /// `None` until all its lists of changes have come.
    fn of<'a>(
        removal: &Removal,
        by: Option<Rank>,
        lists: impl Fn(&RecordId) -> Option<&'a Ids>,
    ) -> Option<Self> {
        let named = |ids: &[RecordId]| ids.iter().filter_map(&lists).flatten().copied().collect();
        let is_whole = removal.changes.iter().all(|id| lists(id).is_some());
        let (changes, messages) = (named(&removal.changes), named(&removal.messages));
        is_whole.then_some(Self { sanction: removal.sanction, by, changes, messages })
    }

    fn takes(&self, role: Role) -> bool {
        match self.sanction {
            Sanction::Purge => false,
            Sanction::Demote(to) => role > to,
            Sanction::Remove | Sanction::Ban => true,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Person {
    /// The highest first.
    grants: Vec<Grant>,
    removals: BTreeMap<RecordId, Verdict>,
    /// The removals that a grant has beaten. Once that has ended they are among the others too, since
    /// all releases must agree on the grants and the epoch. They take no message, and expel nobody.
    beaten: Ids,
    /// Those that have not been lifted.
    bans: Ids,
    /// For a link, the [notices](Act::Closing) that it will be closed.
    notices: Ids,
}

static STRANGER: Person = Person {
    grants: Vec::new(),
    removals: BTreeMap::new(),
    beaten: Ids::new(),
    bans: Ids::new(),
    notices: Ids::new(),
};

impl Person {
    /// The highest that they hold now. A ban that does not outrank a grant leaves it alone.
    pub fn grant(&self) -> Option<&Grant> {
        self.held().next().filter(|it| self.bans.is_empty() || it.rank.role >= Role::Moderator)
    }

    pub fn role(&self) -> Option<Role> {
        self.grant().map(|it| it.rank.role)
    }

    pub fn is_banned(&self) -> bool {
        !self.bans.is_empty() && self.grant().is_none()
    }

    pub fn bans(&self) -> &Ids {
        &self.bans
    }

    /// Whether a link's removal has been announced, and has not come.
    pub fn is_closing(&self) -> bool {
        self.open_notices().next().is_some()
    }

    pub fn open_notices(&self) -> impl Iterator<Item = &RecordId> {
        self.notices.iter().filter(|id| self.removals.values().all(|it| !it.changes.contains(id)))
    }

    /// The grants that they hold now.
    pub fn held(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(|it| it.ends.is_empty())
    }

    /// The role of a grant that is not void, and the removals that have ended it.
    pub fn fate(&self, grant: Option<RecordId>) -> Option<(Role, &[RecordId])> {
        self.grants.iter().find(|it| it.id == grant).map(|it| (it.rank.role, &it.ends[..]))
    }

    pub fn is_resignation(&self, removal: &RecordId) -> bool {
        self.removals.get(removal).is_some_and(|it| it.by.is_none())
    }

    /// Those of all their grants, held or ended.
    pub fn ranks(&self) -> impl Iterator<Item = (Option<RecordId>, Rank)> {
        self.grants.iter().map(|it| (it.id, it.rank))
    }

    /// Whether they have made `change` as a moderator or above, and no removal has voided it.
    pub fn moderates_by(&self, change: &Record) -> bool {
        self.right_to(change).is_some_and(|it| it.role >= Role::Moderator)
    }

    /// The rank with which they have made `change`, unless a removal has voided it.
    fn right_to(&self, change: &Record) -> Option<Rank> {
        let grant = self.grants.iter().find(|it| it.id == change.body.under)?;
        self.spares(&grant.ends, change.id).then_some(grant.rank)
    }

    /// Whether each of these removals lets the change stand.
    fn spares(&self, ends: &[RecordId], change: RecordId) -> bool {
        ends.iter().all(|end| self.removals[end].changes.contains(&change))
    }

    pub fn beaten(&self) -> &Ids {
        &self.beaten
    }

    pub fn has_had_grant(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Whether they have had a role above this one.
    pub fn was_above(&self, role: Role) -> bool {
        self.grants.iter().any(|it| it.rank.role > role)
    }

    /// Whether they have a grant from after these removals that nobody else has ended.
    pub fn was_admitted_after(&self, removals: &Ids) -> bool {
        let is_own = |end| self.removals[end].by.is_none();
        self.grants.iter().any(|it| {
            it.rank.role != Role::Link
                && it.ends.iter().all(is_own)
                && it.after.is_superset(removals)
        })
    }

    /// Whether somebody who removed them had seen this record, and let it stand.
    pub fn was_spared(&self, id: RecordId) -> bool {
        self.sanctions().any(|(_, it)| it.changes.contains(&id))
    }

    /// What others' removals of them name as their changes.
    pub fn named(&self) -> impl Iterator<Item = &RecordId> {
        self.sanctions().flat_map(|(_, it)| &it.changes)
    }

    /// Open or closed.
    pub fn is_link(&self) -> bool {
        self.grants.first().is_some_and(|it| it.rank.role == Role::Link)
    }

    /// What a new grant must name.
    pub fn all_removals(&self) -> Ids {
        self.removals.keys().copied().collect()
    }

    /// What they must name to be back in the room.
    pub fn expulsions(&self) -> Ids {
        self.sanctions().filter(|(_, it)| it.takes(Role::Member)).map(|(id, _)| *id).collect()
    }

    /// What a new message must name. One that is beaten would count if the grant were undone.
    pub fn purges(&self) -> Ids {
        let counting = self.sanctions().map(|(id, _)| id);
        counting.chain(self.beaten.iter().take(MAX_BEATEN)).copied().collect()
    }

    /// The removals by others that say which of their messages stay, whatever their role.
    fn sanctions(&self) -> impl Iterator<Item = (&RecordId, &Verdict)> {
        let counts = |it: &Verdict| it.by.is_some() && !matches!(it.sanction, Sanction::Demote(_));
        self.removals.iter().filter(move |(id, it)| counts(it) && !self.beaten.contains(id))
    }

    /// Whether they had the right to send `post`, in a room where that takes the role `needed`.
    pub fn could_send(&self, post: &Byline, needed: Option<Role>) -> bool {
        let stays = |it: &Verdict| it.messages.contains(&post.id);
        let mut later = self.sanctions().filter(|(id, _)| !post.after.contains(id)).peekable();
        let is_allowed = match later.peek() {
            Some(_) => later.all(|(_, it)| stays(it)),
            None => !self.is_banned(),
        };
        let covers = |grant: &Grant| {
            Some(grant.rank.role) >= needed
                && grant.rank.role != Role::Link
                && grant.ends.iter().all(|id| stays(&self.removals[id]))
        };
        is_allowed && (needed.is_none() || self.grants.iter().any(covers))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Roster {
    pub people: BTreeMap<AccountId, Person>,
    /// With its version and its record.
    pub about: Option<(u64, RecordId, About)>,
    /// The messages that moderators have deleted.
    pub deleted: Ids,
    /// The changes that count, of those that need a right.
    pub valid: Ids,
    /// The records that must outlive the retention.
    pub lasting: Ids,
    /// The lists of the messages that removals let stay.
    sparing: Ids,
    /// Those whom anybody else has tried to remove, whether or not that counts.
    pub accused: BTreeSet<AccountId>,
    /// Those who have signed anything that a verdict could rest on, whether or not that counts.
    pub actors: BTreeSet<AccountId>,
    /// The grants that each person has [waived](Act::Waiver).
    pub waived: BTreeMap<AccountId, Ids>,
    /// The hash of the removals that count. While it stays the same, nobody ceases to be a member.
    pub epoch: MessageId,
    departures: Ids,
    /// The lists that removals name, whether or not those count, and that have yet to come.
    missing: Ids,
    /// The bans that unbans name, whether or not they have come.
    lifted: Ids,
    /// The authors of grants and waivers, whether or not those count.
    granting: BTreeSet<AccountId>,
}

impl Roster {
    pub fn of<'a>(address: &Address, records: impl Iterator<Item = &'a Record>) -> Self {
        let mut judge = Judge::default();
        for record in records {
            judge.actors.extend(is_heeded(&record.body.act).then_some(record.author));
            if let Act::Grant { .. } | Act::Waiver(_) = record.body.act {
                judge.granting.insert(record.author);
            }
            if let Act::Remove(removal) = &record.body.act {
                judge.missing.extend(removal.changes.iter().chain(&removal.messages));
            }
            match &record.body.act {
                Act::List(ids) => _ = judge.lists.insert(record.id, ids),
                Act::Remove(removal) if removal.who == record.author => {
                    judge.resignations.entry(record.author).or_default().push((record.id, removal));
                }
                Act::Waiver(grants) => {
                    let waiver = (grants.len(), record.id, grants);
                    let longest = judge.waivers.entry(record.author).or_insert(waiver);
                    *longest = waiver.max(*longest);
                }
                Act::Presence(_) | Act::Key(_) | Act::OldKeys { .. } => {}
                act => {
                    match act {
                        Act::Remove(removal) => _ = judge.accused.insert(removal.who),
                        Act::Grant { to, .. } => judge.granters.push((*to, record.author)),
                        _ => {}
                    }
                    judge.under.entry((record.author, record.body.under)).or_default().push(record)
                }
            }
        }
        static NONE: Ids = Ids::new();
        let role = if address.kind == Kind::Direct { Role::Member } else { Role::Owner };
        let first = address.other(address.founder).into_iter().chain([address.founder]);
        judge.grants.extend(first.map(|holder| (Rank::of(role), None, holder, &NONE)));
        judge.run()
    }

    /// Judges one more grant by itself, and returns whether it counts. Other verdicts may rest on one to somebody
    /// who has acted or been accused, so that gives `None` and changes nothing.
    pub fn add_grant(&mut self, record: &Record) -> Option<bool> {
        let Act::Grant { to, role, after } = &record.body.act else { return None };
        if *to == record.author || self.actors.contains(to) || self.accused.contains(to) {
            return None;
        }
        self.actors.insert(record.author);
        self.granting.insert(record.author);
        let Some(rank) =
            self.person(record.author).right_to(record).and_then(|it| it.grants(*role))
        else {
            return Some(false);
        };
        let (id, grants) = (Some(record.id), &mut self.people.entry(*to).or_default().grants);
        let place = grants.partition_point(|it| (it.rank, it.id) > (rank, id));
        grants.insert(place, Grant { id, rank, after: after.clone(), ends: Vec::new() });
        self.valid.insert(record.id);
        self.lasting.insert(record.id);
        Some(true)
    }

    /// The same for a list. It counts only as part of a removal, so this gives `None` if one has named it.
    pub fn add_list(&mut self, record: &Record) -> Option<bool> {
        (!self.missing.contains(&record.id)).then_some(())?;
        self.actors.insert(record.author);
        Some(false)
    }

    /// The same for a moderator's change on which no other verdict rests, such as a community's setting or an unban.
    /// If that counts, its bans must be [lifted](Self::lift).
    pub fn add_order(&mut self, record: &Record) -> bool {
        let counts = self.person(record.author).moderates_by(record);
        self.note_verdict(record, counts)
    }

    /// The same for a description. Among equal versions ranks decide, so that gives `None`.
    pub fn add_description(
        &mut self,
        record: &Record,
        version: u64,
        about: &About,
    ) -> Option<bool> {
        let held = self.about.as_ref().map(|it| it.0);
        (held != Some(version)).then_some(())?;
        let rank = self.person(record.author).right_to(record);
        let counts = rank.is_some_and(|it| it.role == Role::Owner);
        if counts && held < Some(version) {
            self.about = Some((version, record.id, about.clone()));
        }
        Some(self.note_verdict(record, counts))
    }

    fn note_verdict(&mut self, record: &Record, counts: bool) -> bool {
        self.actors.insert(record.author);
        self.valid.extend(counts.then_some(record.id));
        self.lasting.extend(counts.then_some(record.id));
        counts
    }

    /// The same for another's removal. Nothing rests on that of one who has never been above a member, and has never
    /// resigned. The [epoch](Self::renew_epoch) is left for later.
    pub fn add_removal<'a>(
        &mut self,
        record: &Record,
        removal: &Removal,
        lists: impl Fn(&RecordId) -> Option<&'a Ids>,
    ) -> Option<bool> {
        let (id, who, author) = (record.id, removal.who, self.person(record.author));
        let rank = author.right_to(record).filter(|it| it.role >= Role::Moderator);
        let verdict = rank.and_then(|_| Verdict::of(removal, rank, &lists));
        let target = self.person(who);
        // A void one may have to be passed on, which depends on its author's others.
        if verdict.is_none() && author.has_had_grant()
            || target.was_above(Role::Member)
            || target.removals.values().any(|it| it.by.is_none())
            || self.granting.contains(&who)
        {
            return None;
        }
        self.accused.insert(who);
        self.note_missing(removal, lists);
        let Some(verdict) = verdict else { return Some(self.note_verdict(record, false)) };
        let person = self.people.entry(who).or_default();
        if verdict.takes(Role::Member) {
            person.grants.iter_mut().for_each(|it| _ = it.end(id));
        }
        person.removals.insert(id, verdict);
        let is_ban = removal.sanction == Sanction::Ban && !self.lifted.contains(&id);
        person.bans.extend(is_ban.then_some(id));
        self.departures.extend((removal.sanction != Sanction::Purge).then_some(id));
        self.lasting.extend(&removal.changes);
        self.sparing.extend(&removal.messages);
        Some(self.note_verdict(record, true))
    }

    fn note_missing<'a>(&mut self, it: &Removal, lists: impl Fn(&RecordId) -> Option<&'a Ids>) {
        self.missing.extend(it.changes.iter().chain(&it.messages).filter(|it| lists(it).is_none()));
    }

    /// Must follow removals and resignations that were judged alone.
    pub fn renew_epoch(&mut self) {
        self.epoch = epoch(&self.departures);
    }

    /// Returns whether that ban had held. Its target is not known until it has come.
    pub fn lift(&mut self, who: Option<AccountId>, ban: RecordId) -> bool {
        self.lifted.insert(ban);
        who.and_then(|it| self.people.get_mut(&it)).is_some_and(|it| it.bans.remove(&ban))
    }

    /// The same for a resignation. Nothing rests on that of one who has only been a member, and was never accused.
    pub fn add_resignation<'a>(
        &mut self,
        record: &Record,
        lists: impl Fn(&RecordId) -> Option<&'a Ids>,
    ) -> Option<bool> {
        let (id, who, Act::Remove(removal)) = (record.id, record.author, &record.body.act) else {
            return None;
        };
        if removal.who != who
            || self.accused.contains(&who)
            || self.person(who).was_above(Role::Member)
        {
            return None;
        }
        self.actors.insert(who);
        self.note_missing(removal, &lists);
        let verdict = Verdict::of(removal, None, lists).filter(|it| it.takes(Role::Member));
        let person = self
            .people
            .get_mut(&who)
            .filter(|it| it.grants.iter().any(|it| !it.after.contains(&id)));
        let Some((person, verdict)) = person.zip(verdict) else { return Some(false) };
        for grant in &mut person.grants {
            self.departures.extend(grant.end(id).then_some(grant.id.unwrap_or(id)));
        }
        person.removals.insert(id, verdict);
        self.valid.insert(id);
        self.lasting.extend(removal.changes.iter().chain([&id]));
        self.sparing.extend(&removal.messages);
        Some(true)
    }

    pub fn person(&self, id: AccountId) -> &Person {
        self.people.get(&id).unwrap_or(&STRANGER)
    }

    /// How many have called for a new key, if the room is private.
    pub fn departures(&self) -> usize {
        self.departures.len()
    }

    /// Whether this record is a change that counts, or a part of one.
    pub fn rests_on(&self, id: RecordId) -> bool {
        [&self.valid, &self.lasting, &self.sparing].iter().any(|it| it.contains(&id))
    }

    /// All who hold a grant, links too. In a private room these get its key.
    pub fn holders(&self) -> impl Iterator<Item = (AccountId, Role)> {
        self.people.iter().filter_map(|(id, person)| Some((*id, person.role()?)))
    }

    /// Whether they are a member, or were one and left of their own will. Only grants decide, since the
    /// lifting of a ban may be sealed under a key that takes their word to get.
    pub fn is_in_good_standing(&self, id: AccountId) -> bool {
        self.person(id).was_admitted_after(&Ids::new())
    }

    pub fn has_member(&self, id: AccountId) -> bool {
        self.person(id).role().is_some_and(|role| role != Role::Link)
    }
}

fn epoch(departures: &Ids) -> MessageId {
    crypto::hash("ledgerpost 3 room epoch", departures)
}

/// Whether the roster depends on such a record.
fn is_heeded(act: &Act) -> bool {
    !matches!(act, Act::Presence(_) | Act::Key(_) | Act::OldKeys { .. })
}

#[derive(Default)]
struct Judge<'a> {
    lists: BTreeMap<RecordId, &'a Ids>,
    resignations: BTreeMap<AccountId, Vec<(RecordId, &'a Removal)>>,
    /// Each repeats its author's earlier ones, so the longest holds.
    waivers: BTreeMap<AccountId, (usize, RecordId, &'a Ids)>,
    /// The holder and the author of each grant, void or not.
    granters: Vec<(AccountId, AccountId)>,
    under: BTreeMap<(AccountId, Option<RecordId>), Vec<&'a Record>>,
    /// The valid grants that have yet to be judged, each with its holder and the removals that it names.
    grants: BinaryHeap<(Rank, Option<RecordId>, AccountId, &'a Ids)>,
    people: BTreeMap<AccountId, Person>,
    descriptions: BTreeMap<(u64, Rank, RecordId), &'a About>,
    lifted: Ids,
    deleted: Ids,
    valid: Ids,
    lasting: Ids,
    sparing: Ids,
    accused: BTreeSet<AccountId>,
    actors: BTreeSet<AccountId>,
    departures: Ids,
    missing: Ids,
    granting: BTreeSet<AccountId>,
}

impl<'a> Judge<'a> {
    fn run(mut self) -> Roster {
        let mut standing = Vec::new();
        while let Some((rank, id, holder, after)) = self.grants.pop() {
            let ends = self.ends(holder, id, rank, after);
            let person = self.people.entry(holder).or_default();
            let stands = |it: &&Record| person.spares(&ends, it.id);
            standing.extend(self.under.remove(&(holder, id)).into_iter().flatten().filter(stands));
            person.grants.push(Grant { id, rank, after: after.clone(), ends });
            // Equals are all judged before any of them acts, since none can remove another.
            if self.grants.peek().is_none_or(|next| next.0 < rank) {
                standing.drain(..).for_each(|change| self.apply(change, rank));
            }
        }
        for person in self.people.values_mut() {
            person.bans.retain(|ban| !self.lifted.contains(ban));
        }
        let mut waived = BTreeMap::new();
        for (who, _) in self.granters.iter().filter(|(_, by)| self.people.contains_key(by)) {
            if let Some((_, id, grants)) = self.waivers.remove(who) {
                waived.insert(*who, grants.clone());
                self.lasting.extend(self.people.contains_key(who).then_some(id));
            }
        }
        let about =
            self.descriptions.pop_last().map(|((version, _, id), it)| (version, id, it.clone()));
        self.missing.retain(|it| !self.lists.contains_key(it));
        Roster {
            epoch: epoch(&self.departures),
            people: self.people,
            about,
            deleted: self.deleted,
            valid: self.valid,
            lasting: self.lasting,
            sparing: self.sparing,
            accused: self.accused,
            actors: self.actors,
            waived,
            departures: self.departures,
            missing: self.missing,
            lifted: self.lifted,
            granting: self.granting,
        }
    }

    /// The removals that end a grant: those from above, and its holder's own that all of those name.
    fn ends(
        &mut self,
        holder: AccountId,
        grant: Option<RecordId>,
        rank: Rank,
        after: &Ids,
    ) -> Vec<RecordId> {
        let ends = |id: &RecordId, it: &Verdict| it.takes(rank.role) && !after.contains(id);
        // Whoever has a link could otherwise void all whom it has admitted.
        let own = self.resignations.get(&holder).filter(|_| rank.role != Role::Link);
        let own = own.into_iter().flatten();
        let mut own: Vec<_> =
            own.filter_map(|(id, it)| Some((*id, *it, self.verdict(it, None)?))).collect();
        let person = self.people.entry(holder).or_default();
        let above = person.removals.iter().filter(|(id, it)| it.by > Some(rank) && ends(id, it));
        own.retain(|(id, _, it)| {
            ends(id, it) && above.clone().all(|(_, it)| it.changes.contains(id))
        });
        let mut all: Vec<_> = above.map(|(id, _)| *id).collect();
        for (id, removal, verdict) in own {
            person.removals.insert(id, verdict);
            self.valid.insert(id);
            self.lasting.extend(removal.changes.iter().chain([&id]));
            self.sparing.extend(&removal.messages);
            // A member's second resignation changes nothing, and must not make the room move again.
            self.departures.insert(grant.filter(|_| rank.role == Role::Member).unwrap_or(id));
            all.push(id);
        }
        all.sort();
        all
    }

    fn verdict(&self, removal: &Removal, by: Option<Rank>) -> Option<Verdict> {
        Verdict::of(removal, by, |id| self.lists.get(id).copied())
    }

    /// Carries out a change that no removal has voided, if its `rank` allows it.
    fn apply(&mut self, change: &'a Record, rank: Rank) {
        let id = change.id;
        match &change.body.act {
            Act::Grant { to, role, after } => {
                let Some(granted) = rank.grants(*role) else { return };
                self.grants.push((granted, Some(id), *to, after));
            }
            _ if rank.role < Role::Moderator => return,
            Act::Describe { .. } if rank.role < Role::Owner => return,
            Act::Describe { version, about } => {
                self.descriptions.insert((*version, rank, id), about);
            }
            Act::Remove(removal) => {
                let Some(verdict) = self.verdict(removal, Some(rank)) else { return };
                let person = self.people.entry(removal.who).or_default();
                // One who cannot take a person's role cannot take their messages either.
                let beats = |it: &Grant| {
                    it.rank >= rank
                        && !it.after.contains(&id)
                        && it.ends.iter().all(|end| person.removals[end].changes.contains(&id))
                };
                person.beaten.extend(person.grants.iter().any(beats).then_some(id));
                if person.grant().is_some_and(beats) {
                    return;
                }
                person.removals.insert(id, verdict);
                person.bans.extend((removal.sanction == Sanction::Ban).then_some(id));
                self.departures.extend((removal.sanction != Sanction::Purge).then_some(id));
                self.lasting.extend(&removal.changes);
                self.sparing.extend(&removal.messages);
            }
            Act::Unban(bans) => self.lifted.extend(bans),
            Act::Delete(messages) => self.deleted.extend(messages),
            Act::Closing { link, .. } => {
                _ = self.people.entry(*link).or_default().notices.insert(id)
            }
            // A later release may give it a meaning, so it is named and renewed like any other.
            _ => {}
        }
        self.valid.insert(id);
        // A deletion is younger than its messages, and so outlives them. A notice is of use for seconds.
        if !matches!(change.body.act, Act::Delete(_) | Act::Closing { .. }) {
            self.lasting.insert(id);
        }
    }
}
