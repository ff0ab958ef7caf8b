//! A public room's channels, its rules, and what its members have reported.
//!
//! All of it follows from the [roster](crate::roster), and nothing there follows from it. A post that breaks a rule
//! stays valid, and is only *folded*. So nodes need not agree on the time, and earlier releases, which know none of
//! this, still agree on members and messages.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use base::Stamp;
use serde::{Deserialize, Serialize};

use crate::label::is_channel_name;
use crate::record::{Act, Change, Ids, Role, Signed};
use crate::roster::{Rank, Roster};
use crate::{AccountId, ChannelId, RecordId, crypto};

pub const MAX_CHANNELS: usize = 100;
pub const MAX_SLOW_MODE: Duration = Duration::from_secs(3600);
pub const MAX_TIMEOUT: Duration = Duration::from_secs(28 * 24 * 3600);
/// The most people whom one call approves or bans.
pub const MAX_PEOPLE: usize = 500;
/// The most open reports of one member.
pub const MAX_REPORTS: usize = 20;
/// Only so many of one member's latest count, open or not. A modified node can make any number.
const MAX_OWN_REPORTS: usize = 1000;

/// What an [`Act::Community`] does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deed {
    Set(Setting),
    /// These are [passes](pass).
    Approve(Ids),
    /// Any member's, about a message. A moderator dismisses it by deleting it.
    Report(RecordId),
    #[serde(other)]
    Unknown,
}

/// Of those with one subject, the highest version holds. So changes that cross lose nothing of each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub version: u64,
    /// When its subject came to have this value, by its author's clock. It folds no earlier post.
    pub since: Stamp,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// A channel exists while it has one.
    Name(ChannelId, String),
    /// Only moderators write there.
    Announcements(ChannelId, bool),
    Closed(ChannelId, bool),
    Entry(Entry),
    /// The seconds between two messages of one member.
    SlowMode(u32),
    /// Zero for no limit.
    MaxMentions(u8),
    /// They write nothing until then.
    Timeout(AccountId, Stamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Name(ChannelId),
    Announcements(ChannelId),
    Closed(ChannelId),
    Entry,
    SlowMode,
    MaxMentions,
    Timeout(AccountId),
}

/// What its link does for somebody who is not approved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    #[default]
    Open,
    /// They join and read, but do not write.
    Approval,
    /// They do not join. One who does so anyway, or at the same moment, awaits approval.
    Closed,
}

/// The rule that a post has broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fold {
    Unapproved,
    Timeout,
    SlowMode,
    Mentions,
    Announcements,
    Closed,
    NoChannel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Channel<'a> {
    pub id: ChannelId,
    pub name: &'a str,
    /// Since when it is so.
    pub announcements: Option<Stamp>,
    pub closed: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub id: RecordId,
    pub by: AccountId,
    pub message: RecordId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Community {
    settings: BTreeMap<Subject, Setting>,
    /// All that channels have or have had, though by a setting that is void now.
    names: BTreeSet<(String, ChannelId)>,
    /// All that each was given, in the order of their starts. None overlap.
    timeouts: BTreeMap<AccountId, Vec<Range<Stamp>>>,
    /// Those that each moderator has given.
    passes: BTreeMap<AccountId, Ids>,
    /// The latest first.
    pub(crate) reports: Vec<Report>,
}

/// What approves `who` once they are back from these `expulsions`. So a removal ends an approval.
pub(crate) fn pass(who: AccountId, expulsions: &Ids) -> RecordId {
    RecordId(crypto::hash("ledgerpost 3 pass", &(who, expulsions)))
}

impl Value {
    fn subject(&self) -> Subject {
        match *self {
            Self::Name(id, _) => Subject::Name(id),
            Self::Announcements(id, _) => Subject::Announcements(id),
            Self::Closed(id, _) => Subject::Closed(id),
            Self::Entry(_) => Subject::Entry,
            Self::SlowMode(_) => Subject::SlowMode,
            Self::MaxMentions(_) => Subject::MaxMentions,
            Self::Timeout(who, _) => Subject::Timeout(who),
        }
    }
}

impl Community {
    /// What a room has before its first setting.
    pub(crate) const NONE: Self = Self {
        settings: BTreeMap::new(),
        names: BTreeSet::new(),
        timeouts: BTreeMap::new(),
        passes: BTreeMap::new(),
        reports: Vec::new(),
    };

    /// `None` if no setting counts. Each record comes with the time of its latest copy.
    pub(crate) fn of<'a>(
        roster: &Roster,
        records: impl Iterator<Item = (&'a Signed<Change>, Stamp)>,
    ) -> Option<Self> {
        let (mut community, mut reports) = (Self::NONE, Vec::new());
        let mut settings = Vec::<((u64, Option<Rank>, RecordId), &Setting)>::new();
        for (Signed { id, author, body, .. }, copied) in records {
            let Act::Community(Some(deed)) = &body.act else { continue };
            if let Deed::Set(Setting { value: Value::Name(channel, name), .. }) = deed
                && roster.person(*author).was_above(Role::Link)
            {
                community.names.insert((name.clone(), *channel));
            }
            match deed {
                Deed::Report(message) if !roster.person(*author).is_banned() => {
                    reports.push((copied, Report { id: *id, by: *author, message: *message }));
                }
                _ if !roster.valid.contains(id) => {}
                Deed::Set(Setting { value: Value::Name(_, name), .. })
                    if !is_channel_name(name) => {}
                Deed::Set(setting) => {
                    let rank = roster.person(*author).ranks().find(|it| it.0 == body.under);
                    settings.push(((setting.version, rank.map(|it| it.1), *id), setting));
                }
                Deed::Approve(passes) => {
                    community.passes.entry(*author).or_default().extend(passes);
                }
                Deed::Report(_) | Deed::Unknown => {}
            }
        }
        settings.sort_by_key(|it| it.0);
        for (_, Setting { since, value, .. }) in &settings {
            let Value::Timeout(who, until) = value else { continue };
            // It overrules lower versions only from its own start.
            let spans = community.timeouts.entry(*who).or_default();
            spans.truncate(spans.partition_point(|it| it.start < *since));
            spans.last_mut().into_iter().for_each(|it| it.end = it.end.min(*since));
            spans.push(*since..(*until).min(Stamp(crate::MAX_POSITION)));
        }
        community
            .settings
            .extend(settings.into_iter().map(|(_, it)| (it.value.subject(), it.clone())));
        let is_over =
            |it: &Report| [it.id, it.message].iter().any(|id| roster.deleted.contains(id));
        reports.retain(|it| !is_over(&it.1));
        reports.sort_by_key(|it| Reverse(it.0));
        let mut counts = BTreeMap::<_, usize>::new();
        let is_few = |it: &Report| {
            *counts.entry(it.by).and_modify(|count| *count += 1).or_insert(1) <= MAX_OWN_REPORTS
        };
        community.reports = reports.into_iter().map(|it| it.1).filter(is_few).collect();
        (!community.settings.is_empty()).then_some(community)
    }

    /// The general one, and then the others by their ids. Additions that cross can pass the limit, but not by much.
    pub fn channels(&self) -> impl Iterator<Item = Channel<'_>> {
        let named = self.settings.range(Subject::Name(ChannelId(1))..).map_while(|it| match it.0 {
            Subject::Name(id) => Some(*id),
            _ => None,
        });
        let ids = [ChannelId::GENERAL].into_iter().chain(named).take(2 * MAX_CHANNELS);
        ids.filter_map(|id| self.channel(id))
    }

    pub fn channel(&self, id: ChannelId) -> Option<Channel<'_>> {
        let name = match self.get(Subject::Name(id)) {
            Some((Value::Name(_, name), _)) => name,
            _ => id.is_general().then_some("general")?,
        };
        let since = |subject| match self.get(subject)? {
            (Value::Announcements(_, true) | Value::Closed(_, true), since) => Some(since),
            _ => None,
        };
        let (announcements, closed) =
            (since(Subject::Announcements(id)), since(Subject::Closed(id)));
        Some(Channel { id, name, announcements, closed })
    }

    /// Some of the channels that have had this name, and no longer do.
    pub fn formerly(&self, name: &str) -> impl Iterator<Item = ChannelId> {
        let all =
            self.names.range((name.into(), ChannelId(0))..=(name.into(), ChannelId(u32::MAX)));
        let all =
            (name == "general").then_some(ChannelId::GENERAL).into_iter().chain(all.map(|it| it.1));
        all.filter(move |id| self.channel(*id).is_none_or(|it| it.name != name)).take(MAX_CHANNELS)
    }

    pub fn entry(&self) -> Entry {
        match self.get(Subject::Entry) {
            Some((Value::Entry(entry), _)) => *entry,
            _ => Entry::Open,
        }
    }

    /// With the time at which it began.
    pub fn slow_mode(&self) -> Option<(Duration, Stamp)> {
        let (Value::SlowMode(seconds @ 1..), since) = self.get(Subject::SlowMode)? else {
            return None;
        };
        Some((Duration::from_secs((*seconds).into()).min(MAX_SLOW_MODE), since))
    }

    pub fn max_mentions(&self) -> Option<(u8, Stamp)> {
        let (Value::MaxMentions(most @ 1..), since) = self.get(Subject::MaxMentions)? else {
            return None;
        };
        Some((*most, since))
    }

    /// The last may be under way.
    pub(crate) fn timeouts(&self, who: AccountId) -> &[Range<Stamp>] {
        self.timeouts.get(&who).map_or(&[], Vec::as_slice)
    }

    /// Differs whenever the settings or the approvals do.
    pub(crate) fn digest(&self) -> base::MessageId {
        let counts = Vec::from_iter(self.passes.values().map(Ids::len));
        crypto::hash(
            "ledgerpost 3 rules",
            &(Vec::from_iter(self.settings.values()), &self.timeouts, counts),
        )
    }

    pub(crate) fn has_pass(&self, pass: RecordId) -> bool {
        self.passes.values().any(|it| it.contains(&pass))
    }

    pub(crate) fn has_pass_by(&self, moderator: AccountId, pass: RecordId) -> bool {
        self.passes.get(&moderator).is_some_and(|it| it.contains(&pass))
    }

    /// One that outranks what holds now. The time puts it above void ones, which an `undo` could bring back.
    pub(crate) fn next_setting(&self, value: Value, now: Stamp) -> Setting {
        let old = self.settings.get(&value.subject());
        let goes_on = |old: &&Setting| match old.value {
            Value::Timeout(_, until) => now < until,
            _ => old.value == value,
        };
        let version = old.map_or(0, |it| it.version.saturating_add(1)).max(now.0);
        Setting { version, since: old.filter(goes_on).map_or(now, |it| it.since), value }
    }

    fn get(&self, subject: Subject) -> Option<(&Value, Stamp)> {
        self.settings.get(&subject).map(|it| (&it.value, it.since))
    }
}
