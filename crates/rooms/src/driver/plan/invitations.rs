//! What goes to other accounts' inboxes.

use base::MAX_PAYLOAD;

use super::MAX_VOID;
use crate::driver::api::Source;
use crate::driver::draft::{Draft, Publish};
use crate::record::{Act, Body, Change, Ids, Invitation, Role, Signed, Withdrawal};
use crate::roster::Roster;
use crate::{AccountId, Error, Kind, RecordId, crypto};

/// An `undo` writes to so many inboxes beside its target's. Each takes a publish, which its room waits for.
const MAX_INBOXES: usize = 32;
/// An invitation names so many removals that are undone.
const MAX_OVERRULED: usize = 64;

impl<E> Draft<'_, E> {
    pub fn invite(&mut self, who: AccountId) -> Result<(), Error<E>> {
        // A member gets a grant too, since the one that they hold may yet be voided.
        let is_new = self.room.role(who).is_none();
        let mut grant = self.person(who).grant().and_then(|it| it.id);
        match self.room.address.kind {
            _ if self.person(who).is_banned() => return Err(Error::Banned),
            Kind::Direct => return Err(Error::Role),
            Kind::Private if is_new || self.rank(Role::Moderator).is_ok() => {
                self.rank(Role::Moderator)?;
                if is_new {
                    self.check_room()?;
                }
                grant = Some(self.appoint(who, Role::Member));
                self.check_effect(who, Role::Member)?;
            }
            _ => self.prepare(),
        }
        let salt = Invitation::salt(grant, &mut self.cx.rng);
        let invitation = self.invitation(who, salt, None)?;
        self.last.push(invitation);
        Ok(())
    }

    /// Asks the other person into a direct room that they are not in. Unless it `insists`, it does so once
    /// after they have left, and again before that request expires.
    pub fn request_talk(&mut self, other: AccountId, insists: bool) -> Result<(), Error<E>> {
        let room = self.room;
        if room.member(other).is_some_and(|it| it.name.is_some()) {
            return Ok(());
        }
        let farewell = room.presences(other).next().map(|it| it.0.id);
        let absence = RecordId(crypto::hash("ledgerpost 3 absence", &(other, farewell)));
        if !insists && room.is_stored_since(absence, self.due) {
            return Ok(());
        }
        // A restart forgets that one was sent, and its repeat must stay declined.
        let era = u128::from(self.cx.now.wall.0)
            .checked_div(room.retention(&self.cx.network).as_micros());
        let usual =
            crypto::hash("ledgerpost 3 request salt", &(absence, era)).prefix().to_be_bytes();
        let salt = if insists { self.cx.rng.bytes() } else { usual };
        let mut request = self.invitation(other, salt, None)?;
        request.completes.own.insert(absence);
        self.last.push(request);
        Ok(())
    }

    fn invitation(
        &mut self,
        to: AccountId,
        salt: [u8; 8],
        overrules: Option<Ids>,
    ) -> Result<Publish, Error<E>> {
        let (network, from) = (&self.cx.network, self.account);
        let invitation = Invitation {
            salt,
            overrules,
            address: self.room.address,
            room_name: self.room.about().map_or(&from.name, |it| &it.name).clone(),
            from_name: from.name.clone(),
            credential: network
                .credential
                .clone()
                .filter(|_| network.is_invited())
                .ok_or(Error::Uninvited)?,
        };
        self.letter(to, invitation).ok_or(Error::Target)
    }

    /// Withdraws the invitations that the removal of `target` ends, and renews those that it gives back.
    /// One who has yet to join, or to come back, does not read the log.
    pub fn update_inboxes(&mut self, target: AccountId) {
        if self.room.address.kind != Kind::Private {
            return;
        }
        let (room, after) = (self.room, self.roster_after());
        let reads_log = |who| {
            let person =
                if after.has_member(who) { after.person(who) } else { room.roster.person(who) };
            let latest = room.presences(who).next();
            latest.is_some_and(|(_, it, _)| it.is_in && person.expulsions().is_subset(&it.after))
        };
        let me = self.account.id();
        let is_try = |it: &&Signed<Change>| {
            it.author == me && matches!(&it.body.act, Act::Remove(it) if it.who == target)
        };
        let removal = self.records.iter().rfind(is_try).map(|it| it.id);
        if !reads_log(target) {
            self.withdraw(target, removal);
        }
        // An earlier try may have reached the log, and only some of the inboxes.
        let without_tries = (room.records().any(|it| is_try(&it)))
            .then(|| Roster::of(&room.address, room.records().filter(|it| !is_try(it))));
        let before = without_tries.as_ref().unwrap_or(&room.roster);
        let holders = before.holders().chain(after.holders()).map(|(who, _)| who);
        let moved = holders.filter(|it| before.has_member(*it) != after.has_member(*it));
        for who in moved.filter(|it| *it != target && !reads_log(*it)).take(MAX_INBOXES) {
            match after.person(who).grant() {
                Some(grant) => {
                    let undone =
                        before.valid.difference(&after.valid).filter_map(|id| room.record(*id));
                    let undone = undone.filter(|it| {
                        matches!(&it.body.act, Act::Remove(it) if it.who == who || after.person(it.who).was_above(Role::Member))
                    });
                    let undone = undone.map(|it| it.id).take(MAX_OVERRULED).collect();
                    let salt = Invitation::salt(grant.id, &mut self.cx.rng);
                    let invitation = self.invitation(who, salt, Some(undone));
                    self.last.extend(invitation);
                }
                None => self.withdraw(who, removal),
            }
        }
    }

    fn withdraw(&mut self, who: AccountId, removal: Option<RecordId>) {
        let own = self.person(self.account.id()).grant().and_then(|it| it.id);
        let withdrawal = Withdrawal {
            address: self.room.address,
            grants: self.grants_to(who).take(MAX_VOID).collect(),
            chain: self.room.chain(own).map(|it| it.bytes.clone()).collect(),
            removal,
        };
        let letter = self.letter(who, withdrawal);
        self.last.extend(letter.filter(|it| it.payload.len() <= MAX_PAYLOAD));
    }

    /// `None` if `to` is the account itself, or is no key.
    fn letter<T>(&mut self, to: AccountId, body: T) -> Option<Publish>
    where
        T: Body<Context = (AccountId, base::NodeId)>,
    {
        let network = &self.cx.network;
        let signed = Signed::sign(&self.account.key, &(to, network.node), body);
        let payload = crypto::seal_to(to, T::PURPOSE, &signed.bytes, &mut self.cx.rng)?;
        (to != signed.author).then(|| Publish::new(Source::Inbox(to), to.inbox(network), payload))
    }
}
