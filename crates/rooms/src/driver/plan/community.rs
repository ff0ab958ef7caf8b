//! What a [community](crate::community)'s calls publish, and which posts its rules refuse.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Identity, Stamp};

use super::{Listed, Outcome};
use crate::community::{
    Channel, Community, Deed, Entry, MAX_CHANNELS, MAX_SLOW_MODE, MAX_TIMEOUT, Value, pass,
};
use crate::driver::api::{Done, Founding, Order, Rules};
use crate::driver::draft::Draft;
use crate::label::is_channel_name;
use crate::record::{Act, Content, Ids, Post, Role, Signed};
use crate::{AccountId, ChannelId, Error, Label, RecordId, Room, text};

/// A member is absent whose presence has had no copy for this part of the retention.
const ABSENT: f64 = 0.6;
/// All who are absent are approved in one record once one of them is past this part, so such records are few.
const FADING: f64 = 0.75;
/// An approval outlasts an `undo` of so many of those who had removed its holder. Each doubles its passes.
const MAX_UNDONE: usize = 5;
/// A moderator is told when a rule approves people who have joined within this time.
const NEW: Duration = Duration::from_secs(3600);

impl Room {
    /// Whether their role and all rules but slow mode let them send that.
    pub fn check_post<E>(
        &self,
        who: AccountId,
        content: &Content,
        label: &Label,
        now: Stamp,
    ) -> Result<(), Error<E>> {
        self.check_sender(who)?;
        let Some(community) = self.community() else {
            return label.channel.is_general().then_some(()).ok_or(Error::NoChannel);
        };
        let is_message = content.amendment().is_none();
        let Channel { announcements, closed, .. } =
            community.channel(label.channel).ok_or(Error::NoChannel)?;
        if is_message && closed.is_some() {
            return Err(Error::ChannelClosed);
        }
        if self.is_moderator(who) {
            return Ok(());
        }
        self.check_voice(who, now)?;
        if is_message && announcements.is_some() {
            return Err(Error::Announcements);
        }
        if let Some((most, _)) = community.max_mentions()
            && content.text().is_some_and(|it| text::count_mentions(it) > usize::from(most))
        {
            return Err(Error::Mentions(most));
        }
        Ok(())
    }

    pub(super) fn check_sender<E>(&self, who: AccountId) -> Result<(), Error<E>> {
        (self.roster.person(who).role() >= self.role_to_send()).then_some(()).ok_or(Error::Role)
    }

    /// Whether they may write anything.
    fn check_voice<E>(&self, who: AccountId, now: Stamp) -> Result<(), Error<E>> {
        match self.timeout(who, now) {
            _ if self.awaits_approval(who) => Err(Error::Unapproved),
            Some(end) => Err(Error::TimedOut(whole_seconds(end - now))),
            None => Ok(()),
        }
    }
}

impl<'a, E> Draft<'a, E> {
    /// The founder's key signs how the room begins, so that an `undo` of its first owner leaves that.
    pub(super) fn found(&mut self, founding: &Founding) -> Result<Outcome, Error<E>> {
        let Founding { founder, about, channels } = founding;
        super::check_about(about)?;
        channels.iter().try_for_each(|it| check_name(it))?;
        if channels.len() >= MAX_CHANNELS {
            return Err(Error::TooManyChannels);
        }
        let (founder, now) = (Identity::from_seed(founder.0), self.cx.now.wall);
        self.change_as(&founder, Act::Describe { version: 0, about: about.clone() });
        self.change_as(&founder, self.grant(self.account.id(), Role::Owner));
        let named = channels.iter().map(|it| Value::Name(self.channel_for(it), it.clone()));
        for value in Vec::from_iter(named.chain([Value::Entry(Entry::Open)])) {
            let setting = Community::NONE.next_setting(value, now);
            self.change_as(&founder, Act::Community(Some(Deed::Set(setting))));
        }
        self.enter(about)
    }

    pub(super) fn obey(&mut self, order: &Order, listed: &Listed) -> Result<Done, Error<E>> {
        if !self.room.address.kind.is_public() {
            return Err(Error::NoCommunity);
        }
        if !matches!(order, Order::Report(_)) {
            self.rank(Role::Moderator)?;
        }
        match *order {
            Order::AddChannel { ref name, announcements } => {
                // A retry finds the channel as it asks for it. Another's must not be changed.
                let mut channels = self.community().channels();
                if announcements
                    && channels.any(|it| it.name == *name && it.announcements.is_none())
                {
                    return Err(Error::ChannelExists);
                }
                drop(channels);
                let id = self.add_channel(name)?;
                announcements.then(|| self.set(Value::Announcements(id, true)));
                return Ok(Done::Channel(id));
            }
            Order::SetChannel { id, ref name, announcements, closed } => {
                self.community().channel(id).ok_or(Error::NoChannel)?;
                if let Some(name) = name {
                    check_name(name)?;
                    if self.community().channels().any(|it| it.name == name && it.id != id) {
                        return Err(Error::ChannelExists);
                    }
                    self.set(Value::Name(id, name.clone()));
                }
                announcements.into_iter().for_each(|it| self.set(Value::Announcements(id, it)));
                closed.into_iter().for_each(|it| self.set(Value::Closed(id, it)));
            }
            Order::SetRules(ref rules) => return self.set_rules(rules),
            Order::Approve(ref all) => self.approve(all),
            Order::TimeOut(_, span) if span > MAX_TIMEOUT => return Err(Error::Rule),
            Order::TimeOut(who, _) if self.room.is_moderator(who) => return Err(Error::Role),
            Order::TimeOut(who, span) => self.set(Value::Timeout(who, self.cx.now.wall + span)),
            Order::Report(message) => self.report(message)?,
            Order::Dismiss(message) => self.dismiss_reports(message, listed),
        }
        Ok(Done::Ok)
    }

    pub(super) fn check_entry(&self) -> Result<(), Error<E>> {
        let is_out = self.community().entry() == Entry::Closed
            && !self.account.is_in(self.room)
            && self.room.awaits_approval(self.account.id());
        if is_out { Err(Error::Closed) } else { Ok(()) }
    }

    pub(super) fn check_voice(&self) -> Result<(), Error<E>> {
        self.room.check_voice(self.account.id(), self.cx.now.wall)
    }

    /// Refuses what readers would [fold](crate::Room::fold).
    pub(super) fn check_rules(&mut self, post: &Signed<Post>) -> Result<(), Error<E>> {
        let (now, Post { content, label, .. }) = (self.cx.now.wall, &post.body);
        self.room.check_post(post.author, content, label, now)?;
        let pause = self.cx.pauses.begin(self.room, post, now);
        pause.map_err(|wait| Error::SlowMode(whole_seconds(wait)))
    }

    /// For one whom a moderator invites or gives a role. The entry may be open now, and closed before they come.
    pub(super) fn approve_guest(&mut self, who: AccountId) {
        let is_other = who != self.account.id();
        if is_other && self.room.address.kind.is_public() && self.rank(Role::Moderator).is_ok() {
            self.approve(&[who]);
        }
    }

    fn approve(&mut self, all: &[AccountId]) {
        let next = all.iter().flat_map(|who| self.passes(*who, self.person(*who).expulsions()));
        self.give(all.iter().flat_map(|who| self.stays(*who)).chain(next).collect());
    }

    /// A pass for each time that they have been in the room, as their presences show. One who is out after a removal
    /// gets none for a return.
    fn stays(&self, who: AccountId) -> impl Iterator<Item = RecordId> + use<'a, E> {
        let person = self.person(who);
        let (all, is_member) = (person.expulsions(), self.room.member(who).is_some());
        let present = is_member.then(|| all.clone());
        let presences = self.room.presences(who).filter(|_| !all.is_empty());
        let earlier =
            presences.map(|it| &all & &it.1.after).filter(|it| person.bans().is_disjoint(it));
        let stays = BTreeSet::from_iter(earlier.chain(present).chain([Ids::new()]));
        Vec::from_iter(stays.into_iter().flat_map(|it| self.passes(who, it))).into_iter()
    }

    /// The pass for after these `expulsions`, and one for each set that an `undo` of their authors could leave.
    fn passes(&self, who: AccountId, expulsions: Ids) -> Vec<RecordId> {
        let author = |id: &RecordId| self.room.record(*id).map(|it| it.author);
        let authors = BTreeSet::from_iter(expulsions.iter().map(author));
        let mut all = vec![expulsions];
        for undone in authors.into_iter().take(MAX_UNDONE) {
            let without =
                |set: &Ids| set.iter().filter(|it| author(it) != undone).copied().collect();
            all.extend(Vec::from_iter(all.iter().map(without)));
        }
        all.iter().map(|it| pass(who, it)).collect()
    }

    /// Only a member's own node renews their presence, and once that has expired nothing says that they were there
    /// when `approval` begins. So while the entry is open, a moderator's node approves those who are about to fade.
    pub fn approve_absentees(&mut self) {
        let (room, now) = (self.room, self.cx.now.wall);
        let Some(community) = room.community().filter(|it| it.entry() == Entry::Open) else {
            return;
        };
        if self.rank(Role::Moderator).is_err() || self.check_heard(room.is_open()).is_err() {
            return;
        }
        let ago = |part| now - room.retention(&self.cx.network).mul_f64(part);
        let (absent, fading) = (ago(ABSENT), ago(FADING));
        let (mut passes, mut is_due) = (Ids::new(), false);
        for who in room.people() {
            let renewed = room.presences(who).map(|it| it.2.sent_at).max().unwrap_or(now);
            if renewed < absent && room.member(who).is_some() {
                let lacking = Ids::from_iter(self.stays(who).filter(|it| !community.has_pass(*it)));
                is_due |= renewed < fading && !lacking.is_empty();
                passes.extend(lacking);
            }
        }
        is_due.then(|| self.give(passes));
    }

    fn set_rules(&mut self, rules: &Rules) -> Result<Done, Error<E>> {
        let Rules { entry, recent, slow_mode, max_mentions } = *rules;
        if slow_mode > Some(MAX_SLOW_MODE)
            || max_mentions.map(usize::from) > Some(text::MAX_MENTIONS)
        {
            return Err(Error::Rule);
        }
        if let Some(entry) = entry {
            self.check_recent(recent)?;
            if entry != Entry::Open {
                self.approve_residents(recent);
            }
            self.set(Value::Entry(entry));
        }
        slow_mode.into_iter().for_each(|it| self.set(Value::SlowMode(whole_seconds(it) as u32)));
        max_mentions.into_iter().for_each(|it| self.set(Value::MaxMentions(it)));
        Ok(Done::warning([entry.and_then(|it| self.tell_of_entry(it, recent))]))
    }

    /// Whom a change to this `entry` lets write, where that may defeat its purpose.
    fn tell_of_entry(&self, entry: Entry, recent: Duration) -> Option<String> {
        let room = self.room;
        let count = |is_meant: &dyn Fn(AccountId) -> bool| {
            let plain = room.people().filter(|it| is_meant(*it) && !room.is_moderator(*it));
            Some(plain.filter(|it| room.member(*it).is_some()).count()).filter(|it| *it > 0)
        };
        match (self.community().entry(), entry) {
            (Entry::Open, Entry::Open) => None,
            (_, Entry::Open) => count(&|it| room.awaits_approval(it)).map(|count| {
                format!("{count} who awaited approval can now write, and all that they have sent is shown. Ban those who should not.")
            }),
            (Entry::Open, _) if recent.is_zero() => count(&|it| !self.is_resident(it, NEW)).map(|count| {
                format!("That has also approved {count} who joined in the last hour. To stop any of them, ban them or time them out.")
            }),
            _ => None,
        }
    }

    /// `recent` ends no approval. So it is refused if it would spare somebody, unless it stops a wave that is under way.
    fn check_recent(&self, recent: Duration) -> Result<(), Error<E>> {
        if recent.is_zero() {
            return Ok(());
        }
        let (room, community) = (self.room, self.community());
        let is_meant = |who: &AccountId| {
            !self.is_resident(*who, recent)
                && room.member(*who).is_some()
                && !room.is_moderator(*who)
        };
        let (spared, silenced): (Vec<_>, Vec<_>) = room
            .people()
            .filter(is_meant)
            .partition(|who| community.has_pass(pass(*who, &self.person(*who).expulsions())));
        let stops_wave = community.entry() == Entry::Open && !silenced.is_empty();
        if spared.is_empty() || stops_wave { Ok(()) } else { Err(Error::Approved(spared.len())) }
    }

    fn is_resident(&self, who: AccountId, recent: Duration) -> bool {
        let cutoff = if recent.is_zero() { Stamp::MAX } else { self.cx.now.wall - recent };
        self.room.presences(who).any(|it| it.1.version <= cutoff.0)
    }

    /// No record says when somebody first came, so the moderator's node names those who may write now, but for the
    /// `recent` ones. One who has gone is named for the sake of their messages. Other moderators' approvals of those
    /// who have come are repeated, since the rule would outlast an `undo` of those.
    fn approve_residents(&mut self, recent: Duration) {
        let (room, community) = (self.room, self.community());
        let is_open = community.entry() == Entry::Open;
        let mut passes = Ids::new();
        for who in room.people() {
            if room.roster.has_member(who) || is_open && self.is_resident(who, recent) {
                passes.extend(self.stays(who));
            } else if !is_open && room.presences(who).next().is_some() {
                passes.extend(self.stays(who).filter(|it| community.has_pass(*it)));
            }
        }
        self.give(passes);
    }

    /// Another moderator's may yet be undone, so only the account's own are left out.
    fn give(&mut self, mut passes: Ids) {
        passes.retain(|it| !self.community().has_pass_by(self.account.id(), *it));
        for part in Vec::from_iter(passes).chunks(crate::packet::A_LIST) {
            self.change(Act::Community(Some(Deed::Approve(part.iter().copied().collect()))));
        }
    }

    /// One of that name may exist, and is then made again, since it may yet be undone.
    fn add_channel(&mut self, name: &str) -> Result<ChannelId, Error<E>> {
        check_name(name)?;
        let (community, id) = (self.community(), self.channel_for(name));
        if community.channel(id).is_none() && community.channels().count() >= MAX_CHANNELS {
            return Err(Error::TooManyChannels);
        }
        self.set(Value::Name(id, name.into()));
        Ok(id)
    }

    /// The id that has this name, or would get it.
    fn channel_for(&self, name: &str) -> ChannelId {
        let community = self.community();
        let named = community.channels().filter(|it| it.name == name).map(|it| it.id);
        let free = ChannelId::candidates(name).filter(|it| community.channel(*it).is_none());
        named.chain(free).next().expect("there are few channels")
    }

    fn set(&mut self, value: Value) {
        let setting = self.community().next_setting(value, self.cx.now.wall);
        self.change(Act::Community(Some(Deed::Set(setting))));
    }

    pub(super) fn community(&self) -> &'a Community {
        static NONE: Community = Community::NONE;
        self.room.community().unwrap_or(&NONE)
    }
}

fn check_name<E>(name: &str) -> Result<(), Error<E>> {
    is_channel_name(name).then_some(()).ok_or(Error::ChannelName)
}

fn whole_seconds(span: Duration) -> u64 {
    span.as_secs() + u64::from(span.subsec_nanos() > 0)
}
