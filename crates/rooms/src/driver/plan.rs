//! What each request publishes, and when it is refused. Readers believe none of these checks, and make
//! their own in the roster.

mod appointees;
mod community;
mod invitations;
mod links;
mod reports;
mod undo;

use std::collections::BTreeMap;

use base::{NodeId, Stamp};
use bytes::Bytes;

use super::api::{Action, Done, SendKey, Source};
use super::draft::{Draft, FirstRound, Publish, Unverified};
use super::jobs::Task;
use crate::backup::{Entry, Fact};
use crate::crypto::{self, Secret};
use crate::packet::A_LIST;
use crate::record::{
    About, Act, Change, Content, Ids, Post, Removal, Role, Sanction, Signed, is_name,
};
use crate::room::Earlier;
use crate::roster::{Person, Rank};
use crate::{
    AccountId, Address, Error, Joined, Kind, Label, MAX_DESCRIPTION, MAX_MEMBERS, Member, Message,
    RecordId, Try,
};

/// So many void removals are overruled by one record. Those who once moderated can make any number.
const MAX_VOID: usize = 1000;
/// For this part of the retention, no node or store drops a message.
const SURELY_HELD: f64 = 0.9;

/// The messages of a job's scope that it acts on, with their authors.
pub(super) type Listed = BTreeMap<RecordId, AccountId>;

/// What a job comes to, once all its publishes are acknowledged.
pub(super) enum Outcome {
    Done(Done),
    Joined(Entry),
    Left(Entry),
}

/// What follows a draft's publishes.
pub(super) enum Next {
    /// They only prepare for the task.
    PlanAgain,
    /// The answer waits until these records, which it was planned on, are stored too.
    Confirm(Ids, Done),
    /// It waits for a read of the log, which may show that this message is void.
    Verify(Unverified),
    /// They delete a void message, which a later grant or `undo` would show.
    Refuse,
    Conclude(Outcome),
}

impl<'a, E> Draft<'a, E> {
    /// No write is answered while a record that it was planned on has only been read.
    pub fn plan(&mut self, task: &Task, listed: &Listed) -> Result<Next, Error<E>> {
        if let Task::Verify(Unverified { post, .. }) = task
            && !self.room.could_send(&post.byline())
        {
            self.note(Act::Delete([post.id].into()));
            return Ok(Next::Refuse);
        }
        let (basis, outcome) = (&self.room.unconfirmed, self.carry_out(task, listed)?);
        if let Some(post) = self.unverified.take() {
            return Ok(Next::Verify(post));
        }
        match (task, &outcome) {
            // A message does not wait for a turn at the log, or a run of changes would starve it.
            (Task::Act(_) | Task::Verify(_), Some(Outcome::Done(done @ Done::Sent(_))))
                if !basis.is_empty() =>
            {
                return Ok(Next::Confirm(basis.clone(), done.clone()));
            }
            (
                Task::Act(Action::Typing | Action::CatchUp | Action::Refresh)
                | Task::Look
                | Task::ReadLog(_),
                _,
            ) => {}
            (Task::Confirm(basis, _), _) => self.confirm(basis),
            _ => self.confirm(basis),
        }
        Ok(outcome.map_or(Next::PlanAgain, Next::Conclude))
    }

    /// `None` if the draft only prepares for the task.
    fn carry_out(&mut self, task: &Task, listed: &Listed) -> Result<Option<Outcome>, Error<E>> {
        let is_in = self.account.is_in(self.room);
        Ok(Some(match task {
            Task::Create(about) => {
                self.describe(about.clone())?;
                self.enter(about)?
            }
            Task::Found(founding) => self.found(founding)?,
            Task::Join(key) => return self.join(*key),
            Task::Direct(other) => {
                self.request_talk(*other, true)?;
                self.enter(&About::default())?
            }
            Task::Look | Task::ReadLog(_) => Outcome::Done(Done::Ok),
            Task::Confirm(_, done) => Outcome::Done(done.clone()),
            Task::Verify(it) => Outcome::Done(Done::Sent(it.post.id)),
            Task::Act(Action::Leave) if !is_in => {
                self.waive_grants();
                self.presence(false, &Ids::new(), true);
                Outcome::Left(self.back_up(None))
            }
            _ if !is_in => return Err(Error::NotMember),
            // A failed leave's entry in the backup may yet be stored, so a newer one goes before the presence.
            Task::Upkeep | Task::Presence if self.has_half_left() => {
                let joined = self.enter(&self.room.about().cloned().unwrap_or_default())?;
                self.first.append(&mut self.last);
                joined
            }
            Task::Upkeep | Task::Presence => {
                self.upkeep(matches!(task, Task::Upkeep));
                Outcome::Done(Done::Ok)
            }
            Task::Move => {
                self.prepare();
                Outcome::Done(Done::Ok)
            }
            Task::Dismiss => {
                self.check_heard(self.room.is_open())?;
                self.dismiss_strays(listed);
                Outcome::Done(Done::Ok)
            }
            Task::Carry(amendments) => return self.carry(amendments),
            Task::Letters => {
                self.check_heard(self.room.is_open())?;
                self.rank(Role::Moderator)?;
                self.write_letters(&self.room.roster, &self.room.letters_owed(&self.room.roster));
                Outcome::Done(Done::Ok)
            }
            Task::Act(action) => return self.act(action, listed),
        }))
    }

    fn act(&mut self, action: &Action, listed: &Listed) -> Result<Option<Outcome>, Error<E>> {
        let me = self.account.id();
        // Readers cannot tell a change from before its node's revocation from a later one.
        let is_own_affair = match *action {
            Action::CatchUp | Action::Refresh | Action::Leave => true,
            Action::Purge(who) => who == me,
            Action::Delete(id) => listed.get(&id) == Some(&me),
            Action::Describe { open, .. } => {
                open == Some(true) && self.cx.network.credential.is_none()
            }
            _ => false,
        };
        self.check_heard(is_own_affair || self.room.is_open())?;
        match *action {
            Action::Send { ref content, ref label, ref key } => {
                return self.send(content, label, key.as_ref());
            }
            Action::MakeLink => return Ok(Some(Outcome::Done(Done::Link(self.link()?.into())))),
            Action::Leave => return self.leave(listed).map(Some),
            Action::Community(ref order) => {
                return Ok(Some(Outcome::Done(self.obey(order, listed)?)));
            }
            Action::Typing => self.room.check_sender(me).and(self.check_voice())?,
            Action::CatchUp | Action::Refresh => {}
            Action::Describe { ref name, ref description, open } => {
                let old = self.room.about().cloned().unwrap_or_default();
                self.describe(About {
                    name: name.clone().unwrap_or(old.name),
                    description: description.clone().unwrap_or(old.description),
                    open: open.unwrap_or(old.open),
                })?;
            }
            Action::Invite(who) => self.invite(who)?,
            Action::CloseLinks { undo } => {
                self.rank(Role::Moderator)?;
                if self.room.address.kind != Kind::Private {
                    return Err(Error::PublicLink);
                }
                if !self.close_links(undo)? {
                    return Ok(None);
                }
            }
            Action::SetRole(who, role) => self.set_role(who, role, listed)?,
            Action::Remove { who, ban, purge, undo } => {
                self.outrank(who)?;
                if undo {
                    self.check_undo(who)?;
                }
                // They may know a link, and a link gets the room's keys.
                if !self.close_links(false)? {
                    return Ok(None);
                }
                let sanction = if ban { Sanction::Ban } else { Sanction::Remove };
                // An `undo` lists others' messages, and its target may be among those.
                let others = || listed.iter().filter(|it| *it.1 != who).map(|(id, by)| (*id, *by));
                let listed = if purge { &others().collect() } else { listed };
                let mut relieved = None;
                match undo && self.room.community().is_some() {
                    true => relieved = Some(self.undo_own_changes(who, sanction, listed)),
                    false => self.remove(who, sanction, listed, undo),
                }
                self.keep_links_closed();
                if undo {
                    self.keep_leavers_out(listed);
                    self.restore_settings()?;
                }
                self.update_inboxes(&[who]);
                if let Some(relieved) = relieved {
                    return Ok(Some(Outcome::Done(self.tell_of_undo(&relieved))));
                }
            }
            Action::Ban(ref all) => {
                all.iter().try_for_each(|who| self.outrank(*who))?;
                if !self.close_links(false)? {
                    return Ok(None);
                }
                all.iter().for_each(|who| self.remove(*who, Sanction::Ban, listed, false));
                self.keep_links_closed();
                self.update_inboxes(all);
            }
            Action::Purge(who) if who == me => _ = self.lists(listed.keys().copied(), Act::Delete),
            Action::Purge(who) => {
                self.outrank(who)?;
                self.remove(who, Sanction::Purge, &Listed::new(), true);
            }
            Action::Unban(who) => {
                self.rank(Role::Moderator)?;
                self.lift_bans(who);
            }
            Action::Delete(id) => {
                let author = listed.get(&id).ok_or(Error::NoMessage)?;
                let deletion = Act::Delete(listed.keys().copied().collect());
                if *author == me {
                    self.note(deletion);
                } else {
                    self.rank(Role::Moderator)?;
                    self.change(deletion);
                }
            }
        }
        Ok(Some(Outcome::Done(Done::Ok)))
    }

    fn send(
        &mut self,
        content: &Content,
        label: &Label,
        key: Option<&SendKey>,
    ) -> Result<Option<Outcome>, Error<E>> {
        let (room, account, here) = (self.room, self.account, self.cx.network.node);
        let earlier = key
            .and_then(|key| room.earlier_try((account, here), (key, content, label), &self.kept));
        // A refusal would be final, though all are shown the message.
        let is_kept = earlier.as_ref().is_some_and(|it| it.is_kept);
        if !is_kept {
            room.check_sender(account.id())?;
        }
        if self.stopgap.is_none() && !room.is_ready_for_messages(&self.cx.network) {
            self.prepare();
            return Ok(None);
        }
        let (origin, post) = match earlier {
            Some(Earlier { origin, post, .. }) => (origin, post),
            None => {
                let salt = key.map_or_else(|| self.cx.rng.bytes(), |key| key.salt(account));
                let (name, after) = (account.name.clone(), self.person(account.id()).purges());
                let post =
                    Post { salt, name, after, content: content.clone(), label: label.clone() };
                (here, Signed::sign(&account.key, &(room.id, here), post))
            }
        };
        self.cx.note_signed(post.id);
        // Another copy would outlive the message's edits.
        let held_since = self.cx.now.wall - room.retention(&self.cx.network).mul_f64(SURELY_HELD);
        if !room.is_stored_since(post.id, held_since) {
            if !is_kept {
                self.check_rules(&post)?;
            }
            self.publish(&post, origin, key.is_some());
        }
        if let Some(other) = room.address.other(self.account.id())
            && content.amendment().is_none()
        {
            self.request_talk(other, false)?;
        }
        Ok(Some(Outcome::Done(Done::Sent(post.id))))
    }

    /// A post of a sibling's has only been read, and may lie on one store.
    fn publish(&mut self, post: &Signed<Post>, origin: NodeId, is_keyed: bool) {
        let (room, here, keyed) = (self.room, self.cx.network.node, is_keyed.then_some(post.id));
        let it = Try::of(origin, post);
        if room.is_deleted(&it) || post.body.after != self.person(post.author).purges() {
            self.records
                .extend(room.verdicts_on(&it.ids().map(|id| (id, post.author)).into()).cloned());
        }
        let mut publish = self.to_messages(match origin == here {
            true => Message::payload(None, &post.bytes),
            false => Message::repeating(&self.account.key, (room.id, here), origin, post),
        });
        if room.address.kind.is_public() && room.could_send(&it.post) {
            self.unverified = Some(Unverified { post: post.clone().into(), is_keyed });
        } else {
            publish.completes.own.extend(keyed);
        }
        let keyed = keyed.filter(|_| origin == here);
        self.tried = keyed.map(|_| it.post);
        self.last.push(Publish { keyed, ..publish });
    }

    /// What it takes to show them goes along, or that would expire first.
    fn carry(&mut self, amendments: &[Message]) -> Result<Option<Outcome>, Error<E>> {
        let room = self.room;
        self.check_heard(room.is_open())?;
        if !room.is_ready_for_messages(&self.cx.network) {
            self.prepare();
            return Ok(None);
        }
        let shown = amendments.iter().filter(|it| room.shows(&it.as_try()));
        let posts = shown.clone().map(|it| (it.post.id, it.post.author)).collect();
        self.records.extend(room.verdicts_on(&posts).cloned());
        let nodes = shown.clone().map(|it| it.origin).flat_map(|it| [it, self.cx.network.node]);
        self.credentials = room.credentials_of(&nodes.collect());
        for payload in Message::carrying(shown) {
            self.last.push(self.to_messages(payload));
        }
        Ok(Some(Outcome::Done(Done::Ok)))
    }

    fn to_messages(&self, payload: Bytes) -> Publish {
        let (room, secret) =
            (self.room, self.stopgap.as_ref().or(self.room.keyring.current.as_ref()));
        let topic = room.address.messages(&self.cx.network, secret);
        Publish::new(Source::Messages(room.id, secret.map(Secret::id)), topic, payload)
    }

    fn join(&mut self, link: Option<Secret>) -> Result<Option<Outcome>, Error<E>> {
        let (room, me) = (self.room, self.account.id());
        if room.address.kind == Kind::Direct {
            let direct = |other| Address::direct(&self.account.key, other);
            let is_own = room.address.other(me).and_then(direct) == Some(room.address);
            return if is_own {
                self.enter(&About::default()).map(Some)
            } else {
                Err(Error::Closed)
            };
        }
        if self.person(me).is_banned() {
            return Err(Error::Banned);
        }
        let missing = if room.records().next().is_none() { Error::NoRoom } else { Error::Closed };
        let about = room.about().ok_or(missing)?;
        self.check_entry()?;
        let grant = self.person(me).grant().and_then(|it| it.id);
        let needs_link = room.role(me).is_none() || room.link_of(grant).is_some();
        if needs_link && !self.account.is_in(room) && self.first_round.is_none() {
            self.use_link(link)?;
            self.check_heard(about.open)?;
            self.first_round = Some(FirstRound { notices: BTreeMap::new(), valid: Ids::new() });
            return Ok(None);
        }
        room.role(me).ok_or(Error::Closed)?;
        self.enter(about).map(Some)
    }

    fn enter(&mut self, about: &About) -> Result<Outcome, Error<E>> {
        self.check_heard(about.open)?;
        let after = self.person(self.account.id()).expulsions();
        self.prepare();
        self.presence(true, &after, true);
        // What comes with a request for direct messages is written to the one who accepts it.
        let start =
            if self.room.address.kind == Kind::Direct { Stamp(0) } else { self.cx.now.wall };
        let since = self.account.rooms.get(&self.room.id).filter(|_| self.account.is_in(self.room));
        Ok(Outcome::Joined(self.back_up(Some(Joined {
            address: self.room.address,
            name: about.name.clone(),
            at: since.map_or(start, |joined| joined.at),
            after,
        }))))
    }

    /// Writes to the account's backup that it is in the room, or is not.
    fn back_up(&mut self, joined: Option<Joined>) -> Entry {
        let (account, fact) = (self.account, Fact::Room(self.room.id, joined.map(Box::new)));
        let entry = account.entry(fact, self.cx.now.wall);
        self.last.push(Publish::new(
            Source::Backup(account.id()),
            account.backup(&self.cx.network),
            account.seal_entries(std::slice::from_ref(&entry), &mut self.cx.rng),
        ));
        entry
    }

    fn has_half_left(&self) -> bool {
        let latest = self.room.presences(self.account.id()).next();
        !self.account.is_out_of_touch
            && latest.is_some_and(|(_, it, _)| !it.is_in && it.node == self.cx.network.node)
    }

    fn leave(&mut self, listed: &Listed) -> Result<Outcome, Error<E>> {
        let me = self.account.id();
        // A community's founder is a key that has not joined, and that nobody can remove.
        let is_key = |it: &Member| it.account == self.room.address.founder && it.name.is_none();
        if self.room.members().any(|it| it.account != me && !is_key(&it)) {
            self.check_other_owner()?;
        }
        if self.room.address.kind != Kind::Direct && self.person(me).role().is_some() {
            self.remove(me, Sanction::Remove, listed, false);
        } else if self.room.address.kind.is_public() {
            // They may have come back as a plain member after a removal, which an `undo` could void.
            self.waive_grants();
        }
        self.presence(false, &self.account.rooms[&self.room.id].after, true);
        Ok(Outcome::Left(self.back_up(None)))
    }

    fn describe(&mut self, about: About) -> Result<(), Error<E>> {
        self.rank(Role::Owner)?;
        check_about(&about)?;
        // The time puts it above void ones, which an `undo` could bring back.
        let version = self
            .room
            .roster
            .about
            .as_ref()
            .map_or(0, |it| it.0.saturating_add(1).max(self.cx.now.wall.0));
        self.change(Act::Describe { version, about });
        Ok(())
    }

    fn set_role(&mut self, who: AccountId, role: Role, listed: &Listed) -> Result<(), Error<E>> {
        let held = self.room.member(who).ok_or(Error::NoMember)?.role;
        let rank = self.rank(Role::Moderator).ok().filter(|_| role != Role::Link);
        let may_grant = rank.is_some_and(|it| it.grants(role).is_some());
        let is_demotion = role <= held && self.person(who).was_above(role);
        // What gave them this role may yet be voided, so one who can does it again.
        let is_given = is_demotion || self.person(who).role().is_some();
        if role == held && !(is_given && may_grant && self.outrank(who).is_ok()) {
            return Ok(());
        }
        may_grant.then_some(()).ok_or(Error::Role)?;
        let grant = self.appoint(who, role);
        self.check_effect(who, role)?;
        // The grant ends with a leave, which must end no approval.
        self.approve_guest(who);
        if is_demotion {
            let is_own = who == self.account.id();
            if is_own {
                self.check_other_owner()?
            } else {
                self.outrank(who)?
            }
            let changes = self.changes_of(who).chain(is_own.then_some(grant));
            self.sanction(who, Sanction::Demote(role), changes, listed);
        }
        Ok(())
    }

    /// With `undo`, none of their changes stands. Nor does any that a notice may have prompted.
    fn remove(&mut self, who: AccountId, sanction: Sanction, stay: &Listed, undo: bool) {
        let is_earlier = |id: &_| self.first_round.as_ref().is_none_or(|it| it.valid.contains(id));
        let mut changes: Vec<_> =
            self.changes_of(who).filter(|id| !undo && is_earlier(id)).collect();
        changes.extend(self.keys_of(who));
        if undo && sanction != Sanction::Purge {
            changes.extend(self.marks_in_force());
        }
        self.sanction(who, sanction, changes.into_iter(), stay);
    }

    fn sanction(
        &mut self,
        who: AccountId,
        sanction: Sanction,
        changes: impl Iterator<Item = RecordId>,
        messages: &Listed,
    ) {
        // What their rank has beaten must not count once they have lost that.
        let beaten = self.person(who).beaten();
        let lifting = (!beaten.is_empty() && self.rank(Role::Moderator).is_ok())
            .then(|| self.change(Act::Unban(beaten.iter().take(MAX_VOID).copied().collect())));
        let changes = self.lists(changes.chain(beaten.iter().copied()).chain(lifting), Act::List);
        let theirs = messages.iter().filter(|(_, author)| **author == who).map(|(id, _)| *id);
        let messages = self.lists(theirs, Act::List);
        let salt = self.removal_salt(who);
        self.change(Act::Remove(Removal { who, sanction, changes, messages, salt }));
    }

    /// While nothing about `who` has changed, a retry is the same record. So a failed try that is stored
    /// late undoes nothing that has followed the retry.
    fn removal_salt(&self, who: AccountId) -> [u8; 16] {
        let is_known = self.room.roster.accused.contains(&who) || self.person(who).has_had_grant();
        let about = self.room.records().take_while(|_| is_known).filter(|it| match &it.body.act {
            Act::Grant { to, .. } | Act::Remove(Removal { who: to, .. }) => *to == who,
            _ => false,
        });
        let known: Ids = about.map(|it| it.id).collect();
        crypto::hash(
            "ledgerpost 3 removal salt",
            &(self.account.key.seed(), self.room.id, who, known),
        )
        .0
    }

    fn changes_of(&self, who: AccountId) -> impl Iterator<Item = RecordId> + use<'a, E> {
        let room = self.room;
        let has_acted = room.roster.actors.contains(&who) && self.person(who).has_had_grant();
        let valid = room
            .roster
            .valid
            .iter()
            .take_while(move |_| has_acted)
            .filter_map(|id| room.record(*id));
        valid.filter(move |it| it.author == who).map(|it| it.id)
    }

    /// Held, ended or void.
    fn grants_to(&self, who: AccountId) -> impl Iterator<Item = RecordId> + use<'a, E> {
        let room = self.room;
        let is_theirs = move |it: &&Signed<Change>| {
            matches!(it.body.act, Act::Grant { to, .. } if to == who)
                && room.roster.person(it.author).has_had_grant()
        };
        room.records().filter(is_theirs).map(|it| it.id)
    }

    /// One record of theirs for each key that counts. Others' messages lie under those.
    fn keys_of(&self, who: AccountId) -> impl Iterator<Item = RecordId> {
        let has_keys = !self.room.keyring.used.is_empty();
        let theirs = self.room.records().take_while(|_| has_keys).filter(|it| it.author == who);
        let keys = theirs.filter_map(|it| match &it.body.act {
            Act::Key(key) if self.room.keyring.used.contains(&key.id) => Some((key.id, it.id)),
            _ => None,
        });
        keys.collect::<BTreeMap<_, _>>().into_values()
    }

    /// Signs as many records as hold `ids`.
    fn lists(&mut self, ids: impl Iterator<Item = RecordId>, act: fn(Ids) -> Act) -> Vec<RecordId> {
        let ids: Vec<_> = ids.collect();
        ids.chunks(A_LIST).map(|part| self.note(act(part.iter().copied().collect()))).collect()
    }

    fn appoint(&mut self, who: AccountId, role: Role) -> RecordId {
        self.lift_bans(who);
        self.change(self.grant(who, role))
    }

    /// It names the void removals too. A resignation that is void for their old grants would end a new one.
    fn grant(&self, to: AccountId, role: Role) -> Act {
        let mut after = self.person(to).all_removals();
        let void = self.threats(to, role).map(|it| it.0).filter(|id| !after.contains(id));
        after.extend(void.take(MAX_VOID).collect::<Vec<_>>());
        Act::Grant { to, role, after }
    }

    /// Those that are void or lifted too, which an `undo` could bring back.
    fn lift_bans(&mut self, who: AccountId) {
        let all = self.threats(who, Role::Member).filter(|(_, it)| *it == Sanction::Ban);
        let mut bans: Ids = all.map(|(id, _)| id).take(MAX_VOID).collect();
        bans.extend(self.person(who).bans());
        if !bans.is_empty() {
            self.change(Act::Unban(bans));
        }
    }

    /// The removals of `who`, void or not, whose authors have had the right to take `role` from them.
    fn threats(&self, who: AccountId, role: Role) -> impl Iterator<Item = (RecordId, Sanction)> {
        let (room, beaten) = (self.room, self.person(who).beaten());
        room.records().filter_map(move |Signed { id, author, body, .. }| {
            let Act::Remove(removal) = &body.act else { return None };
            let by = match room.chain(body.under).next().map(|it| &it.body.act) {
                Some(Act::Grant { to, role, .. }) if to == author => *role,
                _ if *author == room.address.founder => Role::Owner,
                _ => Role::Member,
            };
            // To name one that the grant would beat is to let it count.
            let is_above = by > role.max(Role::Link) || (by == Role::Owner && !beaten.contains(id));
            let had_right = is_above && room.roster.person(*author).was_above(Role::Link);
            (removal.who == who && (*author == who || had_right)).then_some((*id, removal.sanction))
        })
    }

    fn check_effect(&self, who: AccountId, role: Role) -> Result<(), Error<E>> {
        let holds = self.roster_after().person(who).role() >= Some(role);
        holds.then_some(()).ok_or(Error::Overruled)
    }

    fn person(&self, id: AccountId) -> &'a Person {
        self.room.roster.person(id)
    }

    /// The account's rank, if its role is at least `role`.
    fn rank(&self, role: Role) -> Result<Rank, Error<E>> {
        let rank = self.person(self.account.id()).grant().map(|it| it.rank);
        rank.filter(|it| it.role >= role).ok_or(Error::Role)
    }

    fn outrank(&self, who: AccountId) -> Result<(), Error<E>> {
        let is_above =
            Some(self.rank(Role::Moderator)?) > self.person(who).grant().map(|it| it.rank);
        is_above.then_some(()).ok_or(Error::Role)
    }

    fn check_other_owner(&self) -> Result<(), Error<E>> {
        let owners = self.room.roster.holders().filter(|it| it.1 == Role::Owner).map(|it| it.0);
        // One who was only invited may have declined, which nobody is told.
        let me = self.account.id();
        let has_joined = |id| self.room.member(id).is_some_and(|it| it.name.is_some());
        if owners.filter(|id| *id == me || has_joined(*id)).eq([me]) {
            Err(Error::LastOwner)
        } else {
            Ok(())
        }
    }

    fn check_room(&self) -> Result<(), Error<E>> {
        let members = self.room.roster.holders().filter(|it| it.1 != Role::Link);
        if members.count() < MAX_MEMBERS { Ok(()) } else { Err(Error::Full) }
    }

    fn check_heard(&self, is_open: bool) -> Result<(), Error<E>> {
        if is_open || self.cx.network.is_invited() { Ok(()) } else { Err(Error::Uninvited) }
    }
}

fn check_about<E>(about: &About) -> Result<(), Error<E>> {
    if !is_name(&about.name) {
        return Err(Error::Name);
    }
    if about.description.chars().count() > MAX_DESCRIPTION {
        return Err(Error::Description);
    }
    Ok(())
}
