//! What it takes to make a link, to join by one, and to close them.
//!
//! A call closes all open links together. The first of its removals names two kinds of *mark*: one for
//! that set, and one for each link that was closed before. They tell which were closed last, with no clock.

use std::collections::BTreeMap;
use std::mem;

use base::Identity;

use super::Listed;
use crate::crypto::{self, Secret};
use crate::driver::draft::{Draft, FirstRound};
use crate::record::{Act, Ids, Role, Sanction};
use crate::{AccountId, Error, Kind, Link, RecordId};

impl<E> Draft<'_, E> {
    pub fn use_link(&mut self, link: Option<Secret>) -> Result<(), Error<E>> {
        let (me, key) = (self.account.id(), link.map(|seed| Identity::from_seed(seed.0)));
        let key = key.filter(|key| {
            let link = self.person(AccountId::of(key));
            link.role() == Some(Role::Link) && !link.is_closing()
        });
        match self.person(me).grant() {
            // The publish of an earlier try may have failed.
            Some(grant) if key.is_none() || !self.room.is_in_doubt(me) => self.repeat(grant.id),
            _ => {
                let key = key.ok_or(Error::Closed)?;
                self.check_room()?;
                self.change_as(&key, self.grant(me, Role::Member));
            }
        }
        Ok(())
    }

    pub fn link(&mut self) -> Result<Link, Error<E>> {
        let key = match self.room.address.kind {
            Kind::Public | Kind::Announcements => None,
            Kind::Private | Kind::Direct => {
                self.rank(Role::Moderator)?;
                self.check_room()?;
                let seed = self.cx.rng.bytes();
                self.change(self.grant(AccountId::of(&Identity::from_seed(seed)), Role::Link));
                Some(Secret(seed))
            }
        };
        Ok(Link { address: self.room.address, key })
    }

    /// Returns false if it has only given notice, as the first of two rounds.
    pub fn close_links(&mut self, undo: bool) -> Result<bool, Error<E>> {
        match &self.first_round {
            Some(FirstRound { notices, .. }) => {
                self.close(notices.iter().map(|(link, it)| (*link, Some(*it))).collect(), undo);
            }
            None if self.room.links().next().is_some() => {
                let mut notices = BTreeMap::new();
                for link in self.room.links() {
                    let salt = self.cx.rng.bytes();
                    notices.insert(link, self.change(Act::Closing { link, salt }));
                }
                let valid = self.room.roster.valid.clone();
                self.first_round = Some(FirstRound { notices, valid });
                return Ok(false);
            }
            None if undo => self.undo_closed_links()?,
            None => {}
        }
        if !undo {
            self.admit_stranded();
        }
        Ok(true)
    }

    /// Closes the links that the last record would open, by voiding their removals. That goes before it.
    pub fn keep_links_closed(&mut self) {
        if self.room.address.kind != Kind::Private {
            return;
        }
        let (room, after) = (self.room, self.roster_after());
        let opened = after.holders().filter(|(id, role)| {
            *role == Role::Link && room.roster.person(*id).role() != Some(Role::Link)
        });
        let last = self.records.pop();
        for (link, _) in opened {
            let mut changes: Ids = self.changes_of(link).collect();
            // Those whom the void removal had put out come back. One who tried a closed link never joined.
            if changes.is_empty() {
                let has_joined =
                    |act: &Act| matches!(act, Act::Grant { to, .. } if room.name_of(*to).is_some());
                let own = room.records().filter(|it| it.author == link && has_joined(&it.body.act));
                changes.extend(own.map(|it| it.id));
            }
            self.sanction(link, Sanction::Remove, changes.into_iter(), &Listed::new());
        }
        self.records.extend(last);
    }

    /// Each with its notice, unless it is closed already.
    fn close(&mut self, links: BTreeMap<AccountId, Option<RecordId>>, undo: bool) {
        let earlier = self.closed_last().into_iter().filter(|it| !links.contains_key(it));
        let mut marks: Ids = earlier.map(followed_mark).collect();
        marks.insert(set_mark(&Vec::from_iter(links.keys().copied())));
        for (link, notice) in links {
            let changes = self.changes_of(link).filter(|_| !undo).chain(notice);
            let changes = changes.chain(mem::take(&mut marks));
            self.sanction(link, Sanction::Remove, changes, &Listed::new());
        }
    }

    /// Earlier links are left alone, or a retry would put out all who ever came by one.
    fn undo_closed_links(&mut self) -> Result<(), Error<E>> {
        let links = self.closed_last();
        if links.len() == 1 || self.marks().contains(&set_mark(&links)) {
            self.close(links.iter().map(|link| (*link, None)).collect(), true);
        } else if self.closed_links().any(|it| self.changes_of(it).next().is_some()) {
            return Err(Error::LinksUnordered);
        }
        Ok(())
    }

    /// The marks that an `undo` must name again, since it may void the removals that have them.
    pub fn marks_in_force(&self) -> Ids {
        let all = self.room.roster.people.keys().copied().map(followed_mark);
        &all.chain([set_mark(&self.closed_last())]).collect::<Ids>() & &self.marks()
    }

    /// With all else that moderators' removals name.
    fn marks(&self) -> Ids {
        self.room.roster.people.values().flat_map(|it| it.named()).copied().collect()
    }

    fn closed_last(&self) -> Vec<AccountId> {
        let marks = self.marks();
        self.closed_links().filter(|it| !marks.contains(&followed_mark(*it))).collect()
    }

    fn closed_links(&self) -> impl Iterator<Item = AccountId> {
        let people = self.room.roster.people.iter();
        people.filter(|(_, it)| it.is_link() && it.role().is_none()).map(|(link, _)| *link)
    }

    /// An earlier try of this account to close a link may yet be stored, even if another has closed it since.
    /// So those who raced that try need a grant of their own.
    fn admit_stranded(&mut self) {
        let (room, me) = (self.room, self.account.id());
        let present: Ids =
            self.first_round.iter().flat_map(|it| it.notices.values()).copied().collect();
        let was_tried = |link| {
            let earlier =
                room.roster.person(link).open_notices().filter(|id| !present.contains(id));
            earlier.filter_map(|id| room.record(*id)).any(|it| it.author == me)
        };
        for (who, _) in room.roster.holders() {
            let grant = self.person(who).grant().and_then(|it| it.id);
            let has_yet_to_join = room.member(who).is_some_and(|it| it.name.is_none());
            if has_yet_to_join
                && room.is_in_doubt(who)
                && room.link_of(grant).is_some_and(was_tried)
            {
                self.change(self.grant(who, Role::Member));
            }
        }
    }
}

fn followed_mark(link: AccountId) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 link closed earlier", &link))
}

fn set_mark(links: &[AccountId]) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 links closed together", &links))
}
