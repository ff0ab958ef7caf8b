//! What the driver does for an account by itself, and what it tells one.

use std::collections::{BTreeMap, BTreeSet};

use base::{Identity, Stamp};

use super::api::{Output, Source, Standing};
use super::backups::Backup;
use super::feed::Feed;
use super::jobs::Finished;
use super::plan::Outcome;
use super::space::Space;
use super::{Done, Driver, Slot};
use crate::ChannelId;
use crate::backup::Fact;
use crate::record::{Invitation, Role, Signed, is_name};
use crate::{
    Account, AccountId, Address, Error, Invited, Joined, Kind, Level, MAX_ROOMS, Mark, Position,
    RecordId, Room, RoomId,
};

impl Account {
    /// `None` if the room is not on its list.
    pub(super) fn standing(&self, room: &Room) -> Option<Standing> {
        let (joined, person) = (self.rooms.get(&room.id)?, room.roster.person(self.id()));
        let is_back = person.expulsions().is_subset(&joined.after)
            || (self.inherited.contains(&room.id) && person.role() >= Some(Role::Moderator));
        let out = if person.is_banned() { Standing::Banned } else { Standing::Removed };
        Some(room.role(self.id()).filter(|_| is_back).map_or(out, Standing::In))
    }

    pub(super) fn is_in(&self, room: &Room) -> bool {
        matches!(self.standing(room), Some(Standing::In(_)))
    }
}

impl<E: Clone> Driver<E> {
    pub fn account(&self, id: AccountId) -> Option<&Account> {
        self.accounts.get(&id)
    }

    pub fn create_account(&mut self, name: String) -> Result<AccountId, Error<E>> {
        let key = Identity::from_seed(self.cx.rng.bytes());
        self.add_account(Account::new(key, name))
    }

    /// Takes in one that was [exported](Account::export).
    pub fn add_account(&mut self, account: Account) -> Result<AccountId, Error<E>> {
        let id = account.id();
        if !is_name(&account.name) {
            return Err(Error::Name);
        }
        if self.accounts.contains_key(&id) {
            return Err(Error::AccountExists);
        }
        if self.cx.spared.contains(&Slot::Account(id)) {
            return Err(Error::Damaged);
        }
        self.seat(account);
        self.announce(id);
        self.announce_change(id);
        self.pressing.push(id);
        Ok(id)
    }

    /// Takes in what is newer in an export of an account that the node has.
    pub fn merge_account(&mut self, other: Account) -> Result<(), Error<E>> {
        let id = other.id();
        let account = self.accounts.get_mut(&id).ok_or(Error::NoAccount)?;
        if !account.has_room_for(&other) {
            return Err(Error::TooMany);
        }
        for (id, it) in &mut account.inbox {
            it.is_answered |= other.inbox.get(id).is_some_and(|it| it.is_answered);
        }
        let additions = account.lacking(&other);
        let gained = other.inherited.iter().filter(|it| !account.rooms.contains_key(it));
        let gained = Vec::from_iter(gained.copied());
        self.apply(id, other.entries().chain(additions).map(|it| (it, Stamp(0))));
        self.accounts.entry(id).and_modify(|account| {
            account.inherited.extend(gained.iter().filter(|it| account.rooms.contains_key(it)))
        });
        for (room, mark) in other.marks {
            if self.accounts[&id].mark(room) < mark.position {
                self.mark_read(id, room, mark);
            }
        }
        self.announce_change(id);
        Ok(())
    }

    /// Refuses a room past the limit. Those that it is still joining count too.
    pub(super) fn check_room_count(&self, account: &Account, room: RoomId) -> Result<(), Error<E>> {
        let is_other = |id: &RoomId| *id != room && !account.rooms.contains_key(id);
        let count =
            || account.rooms.len() + self.rooms_with_jobs(account.id()).filter(is_other).count();
        let fits = account.rooms.contains_key(&room) || count() < MAX_ROOMS;
        fits.then_some(()).ok_or(Error::TooMany)
    }

    /// Forgets its key. It leaves no room, since it may live on at another node.
    pub fn drop_account(&mut self, id: AccountId) {
        let Some(account) = self.accounts.swap_remove(&id) else { return };
        for joined in account.rooms.values() {
            self.space(joined.address).map(|(space, _)| space.accounts.remove(&id));
        }
        self.inboxes.remove(&id).into_iter().for_each(|mut inbox| inbox.reset(&mut self.cx));
        self.backups.remove(&id).into_iter().for_each(|it| it.close(&mut self.cx));
        self.cx.save(Slot::Marks(id), None);
        self.announce_change(id);
    }

    /// Its present name goes on counting below the position `until`.
    pub fn rename(&mut self, id: AccountId, name: String, until: Position) -> Result<(), Error<E>> {
        let account = self.account(id).ok_or(Error::NoAccount)?;
        let name = Some(name).filter(|it| is_name(it)).ok_or(Error::Name)?;
        let mut former = account.former_names.clone();
        if name != account.name && (account.is_catching_up || !account.rooms.is_empty()) {
            former.add(&account.name, Position::ZERO..until);
        }
        self.change(id, Fact::Name(name, former));
        Ok(())
    }

    /// Once an [inherited](Account::inherited) room is read, one whom only their role has brought back names
    /// their removals, as a join would.
    pub(super) fn settle_inherited(&mut self, id: AccountId) {
        let account = self.accounts.get(&id).filter(|it| !it.is_catching_up);
        let rooms = account.into_iter().flat_map(|it| it.inherited.iter().copied());
        for room in Vec::from_iter(rooms.filter(|it| self.has_read(*it))) {
            let (account, room) =
                (self.accounts.get_mut(&id).expect("it is due"), &self.spaces[&room].room);
            let was_in = account.is_in(room);
            account.inherited.remove(&room.id);
            self.marked.insert(id);
            if account.is_in(room) {
                continue;
            }
            if was_in {
                let after = room.roster.person(id).expulsions();
                let joined = Joined { after, ..account.rooms[&room.id].clone() };
                self.change(id, Fact::Room(room.id, Some(joined.into())));
                self.announce(id);
            } else {
                // A role that comes later must find this saved.
                self.save_account(id);
            }
        }
    }

    /// Nobody else learns of it.
    pub fn ignore(&mut self, id: AccountId, whom: AccountId, is_on: bool) -> Result<(), Error<E>> {
        let ignored = &self.account(id).ok_or(Error::NoAccount)?.ignored;
        match is_on {
            true if whom == id => return Err(Error::Target),
            true if ignored.len() >= MAX_ROOMS && !ignored.contains(&whom) => {
                return Err(Error::TooMany);
            }
            _ => self.tidy_inbox(id, |it| it.change(id, Fact::Ignores(whom, is_on))),
        }
        Ok(())
    }

    /// It also forgets the levels of rooms that the account has left.
    pub fn set_level(&mut self, id: AccountId, room: RoomId, level: Level) -> Result<(), Error<E>> {
        self.file_level(id, room, room, level)
    }

    pub fn set_level_in(
        &mut self,
        id: AccountId,
        room: RoomId,
        channel: ChannelId,
        level: Level,
    ) -> Result<(), Error<E>> {
        self.file_level(id, room, crate::account::level_key(room, channel), level)
    }

    fn file_level(
        &mut self,
        id: AccountId,
        room: RoomId,
        key: RoomId,
        level: Level,
    ) -> Result<(), Error<E>> {
        let account = self.account(id).ok_or(Error::NoAccount)?;
        account.rooms.get(&room).ok_or(Error::NotMember)?;
        let (kept, left): (Vec<_>, _) =
            account.levels.keys().copied().partition(|it| account.needs_level(*it));
        if key != room && kept.len() >= MAX_ROOMS && !kept.contains(&key) {
            return Err(Error::TooManyLevels);
        }
        left.into_iter().for_each(|it| self.change(id, Fact::Level(it, None)));
        self.change(id, Fact::Level(key, Some(level)));
        Ok(())
    }

    /// Takes levels that were kept outside the account. Any that it has, or finds in its backup, outrank them.
    pub fn presume_levels(&mut self, id: AccountId, levels: BTreeMap<RoomId, Level>) {
        let Some(account) = self.account(id) else { return };
        let levels = levels.into_iter().filter(|(room, _)| !account.levels.contains_key(room));
        let facts = levels.map(|(room, level)| Fact::Level(room, Some(level)));
        let entries = Vec::from_iter(facts.filter_map(|it| account.first_entry(it)));
        self.apply(id, entries.into_iter().map(|it| (it, Stamp(0))));
    }

    /// For a mark that takes the place of another timeline's, or of none.
    pub fn save_marks_soon(&mut self) {
        self.next_save = self.next_save.min(self.cx.now.instant);
    }

    /// Saves the account now, if its row lacks a mark.
    pub fn save_marks(&mut self, id: AccountId) {
        if self.marked.remove(&id) | self.saving.remove(&id) {
            self.save_account(id);
        }
    }

    /// Returns whether the mark was taken.
    pub fn mark_read(&mut self, id: AccountId, room: RoomId, mark: Mark) -> bool {
        let Some(account) = self.accounts.get_mut(&id) else { return false };
        if !account.set_mark(room, mark) {
            return false;
        }
        self.cx.save(Slot::Marks(id), account.save_marks());
        self.marked.insert(id);
        if self.cx.spared.contains(&Slot::Marks(id)) {
            self.save_account(id);
        }
        true
    }

    /// Those to rooms that the account is not in. Of one sender's to one room, it gives the first.
    pub fn invitations(
        &self,
        id: AccountId,
    ) -> impl Iterator<Item = (Signed<Invitation>, &Invited)> {
        let all = self.account(id).into_iter().flat_map(|it| it.invitations(&self.cx.network));
        let (mut all, mut listed) = (all.collect::<Vec<_>>(), BTreeSet::new());
        all.sort_by_key(|(_, it)| it.sent_at);
        all.into_iter().filter(move |(invitation, it)| {
            let room = invitation.body.address.id();
            self.room(id, room).is_err()
                && !self.is_surely_closed(id, &invitation.body)
                && !self.blocked.accounts.contains(&it.from)
                && !self.blocked.nodes.contains(&it.origin)
                && !self.keeps_apart(id, it.from, id, self.cx.now.wall)
                && listed.insert((room, it.from))
        })
    }

    /// One who is out of a private room may lack the key under which release 0.3.0 has lifted their ban.
    fn is_surely_closed(&self, id: AccountId, invitation: &Invitation) -> bool {
        let room = invitation.address.id();
        if invitation.address.kind != Kind::Private {
            return self.standing(id, room) == Some(Standing::Banned);
        }
        self.spaces.get(&room).is_some_and(|Space { room, .. }| {
            room.role(id).is_none()
                && room
                    .dead_grants(&room.roster, id)
                    .into_iter()
                    .any(|it| invitation.comes_with(it))
        })
    }

    /// The account has left, so the node may forget the records that show these to admit nobody.
    pub(super) fn end_dead_invitations(&mut self, id: AccountId, room: RoomId) {
        let open = self.accounts[&id].open_invitations().map(|(it, _)| it);
        let dead =
            open.filter(|it| it.body.address.id() == room && self.is_surely_closed(id, &it.body));
        let dead = BTreeSet::from_iter(dead.map(|it| it.id));
        self.answer(id, |it| dead.contains(&it.id));
    }

    /// The account is about to leave. A request that has come while it was in a direct room asks for nothing new.
    pub(super) fn end_crossed_requests(&mut self, id: AccountId, room: RoomId) {
        let is_present = |it: &Room| it.presences(id).next().is_some_and(|(_, it, _)| it.is_in);
        if self.room(id, room).is_ok_and(|it| it.address.kind == Kind::Direct && is_present(it)) {
            self.answer(id, |it| it.body.address.id() == room);
        }
    }

    /// Those that are listed, and those whose answer may be repeated.
    pub fn answerable(&self, id: AccountId) -> impl Iterator<Item = RecordId> {
        let inbox = self.account(id).into_iter().flat_map(|it| &it.inbox);
        let past = inbox.filter(move |it| it.1.is_answered || self.accepted(id, *it.0).is_some());
        past.map(|it| *it.0).chain(self.invitations(id).map(|it| it.0.id))
    }

    /// The room of an invitation that is listed, or has had its effect.
    pub(super) fn acceptable(&self, id: AccountId, invitation: RecordId) -> Option<Address> {
        let listed = || self.invitations(id).find(|(it, _)| it.id == invitation);
        self.accepted(id, invitation).or_else(|| Some(listed()?.0.body.address))
    }

    fn accepted(&self, id: AccountId, invitation: RecordId) -> Option<Address> {
        let address = self.account(id)?.invited_to(invitation)?;
        matches!(self.standing(id, address.id())?, Standing::In(_) | Standing::Unknown)
            .then_some(address)
    }

    /// Its sender is not told.
    pub fn decline(&mut self, id: AccountId, invitation: RecordId) -> Result<(), Error<E>> {
        let is_accepted = self.accepted(id, invitation).is_some();
        let account = self.accounts.get(&id).ok_or(Error::NoAccount)?;
        account.inbox.get(&invitation).filter(|_| !is_accepted).ok_or(Error::NoInvitation)?;
        let open = account.open_invitations().map(|it| it.0).find(|it| it.id == invitation);
        if let Some(Signed { author, body, .. }) = open {
            self.answer(id, |it| it.author == author && it.body.address == body.address);
        }
        self.announce_change(id);
        Ok(())
    }

    /// Ends these open invitations on every node that has the account.
    fn answer(&mut self, id: AccountId, is_meant: impl Fn(&Signed<Invitation>) -> bool) {
        let open = self.accounts[&id].open_invitations().map(|it| it.0);
        for invitation in Vec::from_iter(open.filter(is_meant).map(|it| it.id)) {
            self.change(id, Fact::Answered(invitation));
        }
    }

    /// The account's backup has its answer.
    pub(super) fn close_invitation(&mut self, id: AccountId, invitation: RecordId) {
        self.tidy_inbox(id, |it| {
            let invited = it.accounts.get_mut(&id).and_then(|it| it.inbox.get_mut(&invitation));
            invited.into_iter().for_each(|it| it.is_answered = true);
        });
    }

    /// Once `change` has made room in an inbox that was full, that is read again for what did not fit.
    fn tidy_inbox(&mut self, id: AccountId, change: impl FnOnce(&mut Self)) {
        let before = self.accounts[&id].crowding();
        change(self);
        if self.accounts[&id].crowding() < before {
            self.inboxes.entry(id).and_modify(|inbox| inbox.reset(&mut self.cx));
            self.account_sweep.watch(id);
        }
    }

    /// `None` if the room is not on the account's list.
    pub fn standing(&self, id: AccountId, room: RoomId) -> Option<Standing> {
        if self.damaged.contains(&room) {
            return self.account(id)?.rooms.get(&room).map(|_| Standing::Unknown);
        }
        let (account, Space { room, log, .. }) = (self.account(id)?, self.spaces.get(&room)?);
        let standing = account.standing(room)?;
        let is_expelled =
            || !room.roster.person(id).expulsions().is_subset(&account.rooms[&room.id].after);
        let has_left = || room.presences(id).next().is_some_and(|(_, it, _)| !it.is_in);
        // An old copy of the account may lack a join since its removal.
        let may_be_back = || account.is_catching_up && room.role(id).is_some();
        Some(match standing {
            Standing::Removed if may_be_back() => Standing::Unknown,
            Standing::Removed if is_expelled() => standing,
            Standing::Removed if !log.has_been_read() => Standing::Unknown,
            Standing::Removed if has_left() => Standing::Left,
            _ => standing,
        })
    }

    /// The room, for one who is in it. Ask this before showing any message: another account of this
    /// node may still get what one who was removed must not.
    pub fn room(&self, id: AccountId, room: RoomId) -> Result<&Room, Error<E>> {
        self.account(id).ok_or(Error::NoAccount)?;
        match self.standing(id, room) {
            Some(Standing::In(_)) => Ok(&self.spaces[&room].room),
            Some(Standing::Unknown) if self.damaged.contains(&room) => Err(Error::Damaged),
            Some(Standing::Unknown) => Err(Error::Unread),
            _ => Err(Error::NotMember),
        }
    }

    pub(super) fn seat(&mut self, account: Account) {
        let id = account.id();
        account.rooms.values().for_each(|joined| self.seat_in(joined.address, id));
        self.inboxes.insert(id, Feed::new(Source::Inbox(id), id.inbox(&self.cx.network)));
        self.backups.insert(id, Backup::new(&self.cx, &account));
        self.accounts.insert(id, account);
        self.account_sweep.watch(id);
    }

    pub(super) fn seat_in(&mut self, room: Address, id: AccountId) {
        self.space(room).into_iter().for_each(|(space, _)| space.seat(id));
    }

    pub(super) fn finish(&mut self, room: RoomId, Finished { call, account, result }: Finished<E>) {
        self.touched.insert(room);
        let result = result.and_then(|outcome| self.conclude(room, account, outcome));
        self.cx.outputs.extend(call.map(|call| Output::Answer(call, result)));
    }

    fn conclude(
        &mut self,
        room: RoomId,
        id: AccountId,
        outcome: Outcome,
    ) -> Result<Done, Error<E>> {
        self.account(id).ok_or(Error::NoAccount)?;
        let (entry, done) = match outcome {
            Outcome::Done(done) => return Ok(done),
            Outcome::Joined(entry) => (entry, Done::Joined(room)),
            Outcome::Left(entry) => (entry, Done::Ok),
        };
        self.apply(id, [(entry, self.cx.now.wall)]);
        if done == Done::Joined(room) {
            self.answer(id, |it| it.body.address.id() == room);
        }
        Ok(done)
    }

    /// Has the account's rooms hear of its name and its node.
    pub(super) fn announce(&mut self, id: AccountId) {
        for room in self.accounts[&id].rooms.keys() {
            self.spaces.get_mut(room).into_iter().for_each(|it| it.announce(id));
            self.touched.insert(*room);
        }
    }

    /// Saves the account, and has its user hear of that.
    pub(super) fn announce_change(&mut self, id: AccountId) {
        self.save_account(id);
        self.cx.push(Output::AccountChanged(id));
    }

    /// Its marks then outlast the rooms' own file.
    pub fn save_account(&mut self, id: AccountId) {
        self.cx.save(Slot::Account(id), self.accounts.get(&id).map(Account::save));
    }
}
