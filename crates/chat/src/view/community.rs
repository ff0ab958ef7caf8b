//! A community as one account is shown it, and what its calls name.

use std::collections::BTreeMap;

use anyhow::Result;
use chat_store::timeline::{Kept, Part};
use client::invalid;
use rooms::community::{self, Fold, MAX_PEOPLE, MAX_REPORTS};
use rooms::record::is_name;
use rooms::{AccountId, ChannelId, Error, Label, Position, RecordId, Room, RoomId};

use super::View;
use super::current::channel_by_id;
use super::message::{MAX_BYTES, size};
use crate::answer::{self, Channel, ChannelUnread, Community, Reported, Reports};
use crate::failure::Failure;

/// Where a call wants its message to stand.
pub struct Placing<'a> {
    pub channel: Option<&'a str>,
    pub thread: Option<&'a str>,
    pub reply_to: Option<&'a str>,
    pub via: Option<&'a str>,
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
        let Placing { channel, thread, reply_to, via } = placing;
        if via.is_some_and(|it| !is_name(it)) {
            return Err(Error::Name.into());
        }
        let mut label = Label { via: via.map(Into::into), ..Label::default() };
        let channel = channel.map(|it| self.find_channel(room, it)).transpose()?;
        if let Some(name) = thread.or(reply_to) {
            self.driver.room(self.asker.account, room)?;
            let earlier = self.find_placed(room, name)?;
            let (post, named) = (&earlier.message.post, self.find_message(room, name)?);
            label.channel = self.channel_of(&earlier);
            label.thread = thread.map(|_| post.body.label.thread.unwrap_or(named));
        }
        match channel {
            Some(id) if label.thread.is_none() => label.channel = id,
            Some(id) if id != label.channel => {
                return Err(invalid("that thread is in another channel").into());
            }
            _ => {}
        }
        Ok(label)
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

    pub fn reports(self, room: RoomId) -> Result<Reports, Failure> {
        self.asker.may_read()?;
        let room = self.current(room)?;
        room.check_moderator()?;
        let (mut reports, mut bytes) = (Vec::new(), 0);
        for (kept, by) in self.reported(room.room())? {
            if bytes >= MAX_BYTES {
                break;
            }
            reports.push(Reported { message: self.message(&kept)?, by });
            bytes += size(&reports.last());
        }
        self.asker.charge(bytes);
        Ok(Reports { reports })
    }

    /// The message that the account wants to report.
    pub fn reportable(self, room: RoomId, name: &str) -> Result<RecordId, Failure> {
        let id = self.find_visible(room, name)?.message.post.id;
        let all = self.reported(self.current(room)?.room())?;
        let others = all
            .iter()
            .filter(|(it, by)| it.message.post.id != id && by.contains(&self.asker.account));
        if others.count() < MAX_REPORTS { Ok(id) } else { Err(Error::TooManyReports.into()) }
    }

    /// The messages that are shown though they have been reported, each with who has, the latest first.
    fn reported(self, room: &Room) -> Result<Vec<(Kept, Vec<AccountId>)>> {
        let mut by = BTreeMap::<_, Vec<_>>::new();
        for report in room.reports() {
            let all = by.entry(self.timeline.lead(room.id, report.message)?).or_default();
            all.extend((!all.contains(&report.by)).then_some(report.by));
        }
        let mut all = Vec::new();
        for (id, by) in by {
            let kept = self.timeline.message(room.id, id)?;
            all.extend(
                kept.filter(|it| self.messages.stays_shown(self.driver, it)).map(|it| (it, by)),
            );
        }
        all.sort_by_key(|it| std::cmp::Reverse(it.0.position));
        Ok(all)
    }
}
