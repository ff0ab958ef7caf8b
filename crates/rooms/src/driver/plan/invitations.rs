//! What goes to other accounts' inboxes.

use base::MAX_PAYLOAD;

use super::MAX_VOID;
use crate::driver::api::Source;
use crate::driver::draft::{Draft, Publish};
use crate::packet::{self, A_LIST};
use crate::record::{Act, Body, Change, Ids, Invitation, Role, Signed, Withdrawal};
use crate::room::Letter;
use crate::roster::Roster;
use crate::{AccountId, Error, Kind, RecordId, Room, crypto};

/// One job writes to so many inboxes, one after the other. Another job goes on from there.
const MAX_INBOXES: usize = 32;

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
            _ => {
                self.check_voice()?;
                self.approve_guest(who);
                self.prepare()
            }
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
        let series = crypto::hash("ledgerpost 3 request salt", &(absence, era)).prefix();
        let salt = Invitation::request_salt(series, insists.then(|| self.cx.rng.bytes()));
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

    /// Writes the letters that the removal of these `targets` makes [owed](crate::Room::letters_owed), by this try or an earlier one.
    pub fn update_inboxes(&mut self, targets: &[AccountId]) {
        if self.room.address.kind != Kind::Private {
            return;
        }
        let (me, after) = (self.account.id(), self.roster_after());
        let is_try = |it: &&Signed<Change>| {
            it.author == me && matches!(&it.body.act, Act::Remove(it) if targets.contains(&it.who))
        };
        let tries: Ids =
            self.room.records().chain(&self.records).filter(is_try).map(|it| it.id).collect();
        let mut owed = self.room.letters_owed(&after);
        owed.retain(|it| !it.reads_log && it.causes.iter().any(|id| tries.contains(id)));
        owed.sort_by_key(|it| !targets.contains(&it.to));
        self.write_letters(&after, &owed);
    }

    /// Sends the first few of those, and then their markers.
    pub fn write_letters(&mut self, roster: &Roster, owed: &[Letter]) {
        let (mut markers, is_alike) = (Ids::new(), |it: &Letter| (it.to, it.overrules.is_some()));
        let mut inboxes = owed.chunk_by(|one, other| is_alike(one) == is_alike(other));
        for letters in inboxes.by_ref().take(MAX_INBOXES) {
            // A grant that more removals have ended is older, and a renewal may have overruled some of those.
            let letter = letters.iter().min_by_key(|it| it.causes.len()).expect("none is empty");
            let publish = match &letter.overrules {
                None => self.withdrawal(roster, letter),
                Some(undone) => {
                    let salt = Invitation::salt(Some(letter.grant), &mut self.cx.rng);
                    match self.invitation(letter.to, salt, Some(undone.clone())) {
                        Err(Error::Uninvited) => continue,
                        renewal => renewal.ok(),
                    }
                }
            };
            self.last.extend(publish);
            markers.extend(letters.iter().map(|it| it.marker).take(A_LIST / MAX_INBOXES));
        }
        if !markers.is_empty() {
            let Room { id, address, .. } = self.room;
            let change = Change { under: None, act: Act::List(markers) };
            let list = Signed::sign(&self.account.key, id, change);
            let payload = packet::pack(&[list.item()]).remove(0);
            let mut publish =
                Publish::new(Source::Log(*id), address.log(&self.cx.network), payload);
            publish.completes.shared.insert(list.id);
            self.last.push(Publish { leaves_letters: inboxes.next().is_some(), ..publish });
        }
    }

    fn withdrawal(&mut self, roster: &Roster, letter: &Letter) -> Option<Publish> {
        let own = self.person(self.account.id()).grant().and_then(|it| it.id);
        let dead = self.room.dead_grants(roster, letter.to).into_iter().take(MAX_VOID);
        let withdrawal = Withdrawal {
            address: self.room.address,
            grants: dead.chain([letter.grant]).collect(),
            chain: self.room.chain(own).map(|it| it.bytes.clone()).collect(),
            removal: Some(letter.causes[0]),
        };
        self.letter(letter.to, withdrawal).filter(|it| it.payload.len() <= MAX_PAYLOAD)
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
