//! A community as one account is shown it, and what its calls name.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use chat_store::timeline::{Direction, Kept, Part};
use client::{Code, Refusal, invalid};
use rooms::community::{self, Fold, MAX_PEOPLE};
use rooms::record::{Content, is_name};
use rooms::{AccountId, ChannelId, Error, Label, Position, RecordId, Request, Room, RoomId};

use super::View;
use super::current::channel_by_id;
use super::finding::missing;
use crate::answer::{self, Channel, ChannelUnread, Community};
use crate::failure::Failure;
use crate::names::handle;

/// The busiest writers are sought in so many of the latest messages, and so many of them are named.
const MAX_WALKED: usize = 5000;
const MAX_NAMED: usize = 20;

/// Where a call wants its message to stand.
pub struct Placing<'a> {
    pub channel: Option<&'a str>,
    pub thread: Option<&'a str>,
    pub reply_to: Option<&'a str>,
    pub via: Option<&'a str>,
    /// It may be a retry.
    pub has_key: bool,
}

impl<'a> View<'a> {
    /// The room, if it is a community that the account is in.
    pub fn community(self, room: RoomId) -> Option<(&'a Room, &'a community::Community)> {
        // Most rooms are none, which this finds without asking who is in them.
        self.driver.is_community(room).then_some(())?;
        let room = self.driver.room(self.asker.account, room).ok()?;
        Some((room, room.community()?))
    }

    /// How far the account has read a channel.
    pub fn mark(self, room: RoomId, channel: ChannelId) -> Position {
        self.messages.channel_marks.get(self.account(), room, channel)
    }

    /// Any other room has only the general one.
    pub fn channel_of(self, kept: &Kept) -> ChannelId {
        let channel = kept.message.post.body.label.channel;
        if self.driver.is_community(kept.room) { channel } else { ChannelId::GENERAL }
    }

    /// By its id, or else its name.
    pub fn find_channel(self, room: RoomId, name: &str) -> Result<ChannelId, Failure> {
        let known = self.driver.room(self.asker.account, room).ok();
        match known.and_then(|it| channel_by_id(it, name)) {
            Some(id) => Ok(id),
            None => self.current(room)?.find_channel(name),
        }
    }

    /// The messages that a page is of.
    pub fn find_part(
        self,
        room: RoomId,
        channel: Option<&str>,
        thread: Option<&str>,
    ) -> Result<Part, Failure> {
        Ok(match (channel, thread) {
            (Some(_), Some(_)) => {
                return Err(invalid("give a channel or a thread, not both").into());
            }
            (Some(name), _) => match self.as_it_stands(room)?.find_channel(name)? {
                _ if !self.driver.is_community(room) => Part::Whole,
                id => Part::Channel(id),
            },
            (_, Some(name)) => {
                let id = self.find_message(room, name)?;
                let root =
                    self.timeline.post(room, id)?.and_then(|it| it.message.post.body.label.thread);
                Part::Thread(self.timeline.lead(room, root.unwrap_or(id))?)
            }
            (None, None) => Part::Whole,
        })
    }

    pub fn find_accounts(self, names: &[String]) -> Result<Vec<AccountId>, Failure> {
        if !(1..=MAX_PEOPLE).contains(&names.len()) {
            return Err(Error::People.into());
        }
        let all = names.iter().map(|it| self.find_account(it));
        Ok(all.collect::<Result<std::collections::BTreeSet<_>, _>>()?.into_iter().collect())
    }

    pub fn label(self, room: RoomId, placing: Placing) -> Result<Label, Failure> {
        let Placing { channel: name, thread, reply_to, via, has_key } = placing;
        if via.is_some_and(|it| !is_name(it)) {
            return Err(Error::Name.into());
        }
        let mut label = Label { via: via.map(Into::into), ..Label::default() };
        let former = self.former_channels(room, name.filter(|_| has_key));
        let channel = match name.map(|it| (it, self.find_channel(room, it))) {
            // The driver refuses a channel that the room lacks, unless it finds an earlier try.
            Some((name, Err(Failure::Missing(..)))) if !former.is_empty() => {
                let (_, community) = self.community(room).expect("it has former channels");
                let is_free = |id: &_| community.channel(*id).is_none() && !former.contains(id);
                ChannelId::candidates(name.trim_start_matches('#')).find(is_free)
            }
            found => found.map(|it| it.1).transpose()?,
        };
        if thread.or(reply_to).is_some() {
            self.driver.room(self.asker.account, room)?;
        }
        if let Some(name) = thread {
            let named = self.find_message(room, name)?;
            let member =
                self.in_thread(room, named)?.ok_or_else(|| missing(room, Error::NoMessage))?;
            label.channel = self.channel_of(&member);
            // The id stays as it is given, though another try may lead, or a retry could be another send.
            let is_within = self.timeline.lead(room, named)? == member.message.post.id;
            label.thread =
                member.message.post.body.label.thread.filter(|_| is_within).or(Some(named));
        } else if let Some(name) = reply_to {
            label.channel = self.channel_of(&self.find_kept(room, name)?);
        }
        match channel {
            Some(id) if label.thread.is_none() => label.channel = id,
            Some(id) if id != label.channel && !former.contains(&label.channel) => {
                return Err(invalid("that thread is in another channel").into());
            }
            _ => {}
        }
        Ok(label)
    }

    /// Those that have had this name, and no longer do.
    pub fn former_channels(self, room: RoomId, name: Option<&str>) -> Vec<ChannelId> {
        let Some((name, (room, community))) = name.and_then(|it| Some((it, self.community(room)?)))
        else {
            return Vec::new();
        };
        let all = community.formerly(name.trim_start_matches('#'));
        all.filter(|_| channel_by_id(room, name).is_none()).collect()
    }

    /// That message, though it may have been deleted. Once it has expired, the first that is left of its thread.
    pub(super) fn in_thread(self, room: RoomId, id: RecordId) -> Result<Option<Kept>> {
        let own = self.timeline.leading(room, id)?;
        if let Some(kept) = own.filter(|it| it.message.post.body.content.amendment().is_none()) {
            return Ok(Some(kept));
        }
        let (mut first, part) = (None, Part::Thread(self.timeline.lead(room, id)?));
        self.timeline.walk_in(
            room,
            part,
            Position::ZERO..Position::MAX,
            Direction::Newer,
            |at, _| {
                first = Some(at);
                false
            },
        )?;
        first.map(|it| self.timeline.at(room, it)).transpose()
    }

    /// Whether the room's records, as they stand, let the asker send that.
    pub fn check_post(self, room: RoomId, content: &Content, label: &Label) -> Result<(), Failure> {
        let me = self.asker.account;
        Ok(self.driver.room(me, room)?.check_post::<Refusal>(
            me,
            content,
            label,
            self.clock().wall(),
        )?)
    }

    /// The asker's last message, if the room is in slow mode.
    pub fn last_in_slow_mode(self, room: RoomId) -> Result<Option<Kept>> {
        let Some((pause, _)) = self.community(room).and_then(|it| it.1.slow_mode()) else {
            return Ok(None);
        };
        self.timeline.last_of(room, self.asker.account, self.clock().wall() + pause)
    }

    /// The rule that the message breaks while it has this `text`.
    pub(super) fn fold(self, kept: &Kept, text: &str) -> Result<Option<Fold>> {
        let Some((room, community)) = self.community(kept.room) else { return Ok(None) };
        let before = community.slow_mode().map_or(Ok(None), |_| self.timeline.sent_before(kept))?;
        Ok(room.fold(&kept.message, text, before.map(|it| kept.message.sent_at - it)))
    }

    pub fn describe_community(
        self,
        id: RoomId,
        counts: &[ChannelUnread],
    ) -> Result<Option<Community>> {
        let Some((room, community)) = self.community(id) else { return Ok(None) };
        let me = self.asker.account;
        let describe = |it: community::Channel| Channel {
            id: it.id,
            name: it.name.into(),
            announcements: it.announcements.is_some(),
            closed: it.closed.is_some(),
            notify: self.account().level_in(id, it.id),
            counts: counts
                .iter()
                .find(|own| own.id == it.id)
                .map(|it| it.counts)
                .unwrap_or_default(),
        };
        let mut channels: Vec<_> = community.channels().map(describe).collect();
        channels[1..].sort_by(|one, other| one.name.cmp(&other.name));
        Ok(Some(Community {
            founder: room.address.founder,
            rules_version: room.rules_version(),
            entry: community.entry(),
            slow_mode: community.slow_mode().map_or(0, |it| it.0.as_secs()),
            max_mentions: community.max_mentions().map_or(0, |it| it.0),
            waiting: room.awaits_approval(me),
            timed_out_until: room.timeout(me, self.clock().wall()).map(answer::time),
            reports: if room.is_moderator(me) { self.reported(room)?.len() } else { 0 },
            channels,
        }))
    }

    /// An account that the asker wants to invite, or to ask for direct messages.
    pub fn find_addressee(self, name: &str) -> Result<AccountId, Failure> {
        let (me, who) = (self.asker.account, self.find_account(name)?);
        if !self.driver.keeps_apart(me, me, who, self.clock().wall()) {
            return Ok(who);
        }
        let problem = "you may not write in the community that you share with that account, nor to its members";
        Err(Failure::Missing(Request::RefreshLogs.into(), Refusal::new(Code::Forbidden, problem)))
    }

    /// A sentence on the members who have written most within this time, and still may.
    pub fn unsilenced(self, id: RoomId, within: Duration) -> Result<Option<String>> {
        let Some((room, _)) = self.community(id) else { return Ok(None) };
        let (now, mut counts, mut left) =
            (self.clock().wall(), BTreeMap::<_, usize>::new(), MAX_WALKED);
        self.timeline.walk(
            id,
            Position::at(now - within)..Position::MAX,
            Direction::Older,
            |_, author| {
                *counts.entry(author).or_default() += 1;
                left -= 1;
                left > 0
            },
        )?;
        let mut all = Vec::from_iter(counts.into_iter().filter_map(|(who, count)| {
            let name = room
                .member(who)
                .filter(|_| !room.is_moderator(who) && !room.silences(who, now))?
                .name?;
            Some((Reverse(count), handle(&name, &who)))
        }));
        all.sort();
        let named =
            all.iter().take(MAX_NAMED).map(|(Reverse(count), who)| format!("{who} ({count})"));
        let (count, named) = (all.len(), Vec::from_iter(named).join(", "));
        Ok((count > 0).then(|| {
            format!("{count} who have written in that time are not silenced, since they joined earlier or are approved. Ban or time out any who flood. Most messages: {named}.")
        }))
    }
}
