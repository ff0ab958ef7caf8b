//! Answers as lines for people, on the command line and in IRC. Others' text in them is not escaped.

use std::cell::Cell;
use std::fmt;

use client::notifications::{Subscription, Subscriptions};
use rooms::record::Role;
use rooms::text::excerpt;
use rooms::{AccountId, ChannelId, Kind, RecordId, RoomId};
use serde::Serialize;
use serde_json::{Value, from_value, json};

use crate::answer::{
    Community, Device, Found, Invitation, MAX_UNREAD, Me, Members, Message, Page, Quote, Reacted,
    Reported, Reports, Unread, Updates,
};
use crate::call::Call;
use crate::lines::{Aside, Origin, STORED_NOTICE, Said};
use crate::names::handle;

/// What only `me` says of communities: their channels' names, and which owner is a founder's key.
#[derive(Default)]
pub struct Labels {
    communities: Vec<(RoomId, Community)>,
    is_lacking: Cell<bool>,
}

impl Labels {
    /// What `write` makes with these. `me` is awaited only if one is lacking, and without it ids stand in.
    pub async fn apply(
        &mut self,
        me: impl Future<Output = Option<Me>>,
        write: impl Fn(&Self) -> Vec<String>,
    ) -> Vec<String> {
        self.is_lacking.set(false);
        let lines = write(self);
        if !self.is_lacking.get() {
            return lines;
        }
        let Some(Me { rooms, .. }) = me.await else { return lines };
        self.communities =
            rooms.into_iter().filter_map(|it| Some((it.id, it.community?))).collect();
        write(self)
    }

    fn channel(&self, room: RoomId, id: ChannelId) -> String {
        let community = self.communities.iter().find(|it| it.0 == room);
        let channel = community.and_then(|it| it.1.channels.iter().find(|it| it.id == id));
        self.is_lacking.update(|was| was || channel.is_none());
        channel.map_or_else(|| id.to_string(), |it| it.name.clone())
    }

    fn is_founder(&self, owner: AccountId) -> bool {
        let is_known = self.communities.iter().any(|it| it.1.founder == owner);
        self.is_lacking.update(|was| was || !is_known);
        is_known
    }
}

/// The `answer` to `call`.
pub async fn lines(
    call: &Call,
    answer: Value,
    me: impl Future<Output = Option<Me>>,
) -> Vec<String> {
    let write = |labels: &Labels| {
        try_lines(call, answer.clone(), labels).unwrap_or_else(|_| vec![answer.to_string()])
    };
    Labels::default().apply(me, write).await
}

fn try_lines(call: &Call, mut answer: Value, labels: &Labels) -> serde_json::Result<Vec<String>> {
    let field = match call {
        Call::Me {} => return Ok(me(from_value(answer)?)),
        Call::Members { .. } => return Ok(members(from_value(answer)?, labels)),
        Call::Messages(_) => return Ok(page(from_value(answer)?, labels)),
        Call::Search(_) => return Ok(found(from_value(answer)?, labels)),
        Call::Updates { .. } => {
            let updates: Updates = from_value(answer)?;
            let later = format!("Later ones: --after {}", updates.cursor);
            return Ok(updates.lines(labels).chain([later]).collect());
        }
        Call::Devices {} => {
            return Ok(from_value::<Vec<Device>>(answer["devices"].take())?
                .iter()
                .map(device)
                .collect());
        }
        Call::Subscriptions {} => {
            let Subscriptions { subscriptions } = from_value(answer)?;
            return Ok(subscriptions.into_iter().map(subscription).collect());
        }
        Call::Reports { .. } => return Ok(reports(from_value(answer)?, labels)),
        Call::CreateCommunity { .. } => {
            let advice = "Its founder's key is shown only now. Keep it off your devices:";
            let [room, key] = ["room", "founder_key"].map(|it| from_value(answer[it].take()));
            return Ok(vec![room?, advice.into(), key?]);
        }
        Call::AddChannel { .. } => "channel",
        Call::AddHook { .. } => "path",
        Call::SignUpLink { join: Some(_), .. } => "link",
        Call::Recover { .. } => return from_value(answer["accounts"].take()),
        Call::Create { .. } | Call::Join { .. } | Call::Accept { .. } | Call::Direct { .. } => {
            "room"
        }
        Call::Send { .. } | Call::SendFile(_) | Call::AddPush(_) => "id",
        Call::AddWebhook { .. } => "secret",
        Call::PushKey {} => "key",
        Call::Link { .. } => "link",
        Call::Export { .. } => "account",
        Call::Import { .. } if answer["warning"].is_string() => "warning",
        Call::Remove { .. } | Call::SetRules { .. }
            if let Some(warning) = answer["warning"].as_str() =>
        {
            return Ok(vec!["Done.".into(), warning.into()]);
        }
        Call::AddDevice { .. } | Call::SignUp { .. } => "token",
        Call::SignUpLink { .. } => "code",
        _ => return Ok(vec!["Done.".into()]),
    };
    Ok(vec![from_value(answer[field].take())?])
}

fn me(me: Me) -> Vec<String> {
    let rooms = me.rooms.iter().flat_map(|room| {
        let out = if room.banned { "banned" } else { "removed" };
        let role = room.role.as_ref().map_or(out.into(), word);
        let level = room.notify.filter(|it| *it != rooms::Level::default_for(room.kind));
        let level = level.map(|it| format!("  (notify: {})", word(&it))).unwrap_or_default();
        let line = format!(
            "room {}  {}  {role}  {}{}{level}",
            room.id,
            word(&room.kind),
            room.name,
            counts(room.counts)
        );
        [line].into_iter().chain(room.community.iter().flat_map(community))
    });
    let invitations = me.invitations.iter().map(|it| format!("invitation {}  {it}", it.id));
    let ignored = me.ignored.iter().map(|account| format!("ignoring {account}"));
    let account = format!("account {}  {}", me.account, me.name);
    let doubt = me.catching_up.then(|| "The node is still reading this list.".into());
    let moved = me.moved.iter().map(|it| {
        format!("Your account {it} has moved: its export was imported on another node. If not by you, it is stolen.")
    });
    [account]
        .into_iter()
        .chain(doubt)
        .chain(moved)
        .chain(rooms)
        .chain(invitations)
        .chain(ignored)
        .collect()
}

fn community(it: &Community) -> Vec<String> {
    let notes = [
        (it.entry != Default::default()).then(|| format!("entry: {}", word(&it.entry))),
        (it.slow_mode > 0).then(|| format!("slow mode: {} s", it.slow_mode)),
        (it.max_mentions > 0).then(|| format!("mentions in a message: {}", it.max_mentions)),
        (it.reports > 0).then(|| format!("reports: {}", it.reports)),
        it.waiting.then(|| "you await approval".into()),
        it.timed_out_until.as_ref().map(|at| format!("you are timed out until {at:.19}Z")),
    ];
    let channels = it.channels.iter().map(|it| {
        let kind = [(it.announcements, "  announcements"), (it.closed, "  closed")];
        format!("channel {}  #{}{}{}", it.id, it.name, those(&kind), counts(it.counts))
    });
    notes.into_iter().flatten().chain(channels).map(|line| format!("  {line}")).collect()
}

fn those(notes: &[(bool, &str)]) -> String {
    notes.iter().filter(|it| it.0).map(|it| it.1).collect()
}

fn reports(Reports { reports, older }: Reports, labels: &Labels) -> Vec<String> {
    let none = reports.is_empty().then(|| "Nothing is reported.".into());
    let line =
        |Reported { message, by }| format!("{}  (reports: {})", message.line(labels), by.len());
    let older = older.map(|it| format!("Earlier ones: --before {it}"));
    reports.into_iter().map(line).chain(none).chain(older).collect()
}

fn counts(Unread { unread, mentions, .. }: Unread) -> String {
    let more = if unread == MAX_UNREAD { "+" } else { "" };
    match (unread, mentions) {
        (0, _) => String::new(),
        (_, 0) => format!("  ({unread}{more} unread)"),
        _ => format!("  ({unread}{more} unread, {mentions} for you)"),
    }
}

fn page(Page { messages, older, newer }: Page, labels: &Labels) -> Vec<String> {
    let older = older.map(|it| format!("Earlier ones: --before {it}"));
    let newer = newer.map(|it| format!("Later ones: --after {it}"));
    older.into_iter().chain(messages.iter().map(|it| it.line(labels))).chain(newer).collect()
}

fn found(Found { messages, older, complete }: Found, labels: &Labels) -> Vec<String> {
    let none = messages.is_empty().then(|| "Nothing was found.".into());
    let older = older.map(|it| format!("Earlier ones: --before {it}"));
    let doubt = (!complete).then(|| "The node is behind in some of these rooms.".into());
    messages
        .iter()
        .map(|it| it.line_with_room(labels))
        .chain(none)
        .chain(older)
        .chain(doubt)
        .collect()
}

fn members(Members { members, links, next }: Members, labels: &Labels) -> Vec<String> {
    let people = members.iter().map(|it| {
        let role = it.role.as_ref().map_or("banned".into(), word);
        let name = match &it.name {
            Some(name) => name,
            None if it.role == Some(Role::Owner) && labels.is_founder(it.account) => {
                "(the founder's key)"
            }
            None if it.waiting => "(a newcomer)",
            None => "(has not joined)",
        };
        let notes =
            [(it.waiting, "  (awaits approval)"), (it.timed_out_until.is_some(), "  (timed out)")];
        format!("{}  {role:9}  {name}{}", it.account, those(&notes))
    });
    let links = (links > 0).then(|| format!("Open links: {links}"));
    people.chain(links).chain(next.map(|it| format!("More: --after {it}"))).collect()
}

fn subscription(Subscription { id, kind, url, device, problem }: Subscription) -> String {
    let notes = [device.map(|it| format!("by {it}")), problem.map(|it| format!("failing: {it}"))];
    [id.to_string(), kind, url]
        .into_iter()
        .chain(notes.into_iter().flatten())
        .collect::<Vec<_>>()
        .join("  ")
}

fn device(device: &Device) -> String {
    let rooms = device.rooms.iter().flatten().map(|room| format!("room {room}"));
    let parts =
        [device.name.clone()].into_iter().chain(device.read_only.then(|| "read-only".into()));
    let until = device.expires_at.iter().map(|at| format!("until {at}"));
    parts.chain(rooms).chain(until).collect::<Vec<_>>().join("  ")
}

pub(super) fn word(value: &impl Serialize) -> String {
    json!(value).as_str().unwrap_or_default().into()
}

impl Updates {
    pub fn lines(&self, labels: &Labels) -> impl Iterator<Item = String> {
        let messages = self.messages.iter().chain(&self.edited).map(|it| it.line_with_room(labels));
        let reactions = self.reactions.iter().map(|it| {
            let (sender, verb) =
                (handle(&it.name, &it.account), if it.on { "reacted" } else { "took back" });
            format!("{:?}  {sender} {verb} {} to {}", it.room, it.emoji, it.message.id)
        });
        let deleted = self.deleted.iter().map(|it| format!("{:?}  deleted {}", it.room, it.id));
        let rebuilt =
            self.rebuilt.then(|| "The node has read its rooms again, so these may repeat.".into());
        rebuilt.into_iter().chain(messages).chain(reactions).chain(deleted)
    }
}

impl Message {
    /// Its text, with what must be said of it where there is only text.
    pub fn plain(&self) -> String {
        self.plain_with(self.quote(), self.text.as_deref())
    }

    /// The same without the mark of a notice.
    pub fn said(&self) -> Said {
        let notice = self.text.as_deref().and_then(|it| it.strip_prefix(STORED_NOTICE));
        let text = notice.or(self.text.as_deref());
        Said {
            text: self.plain_with(self.quote(), text),
            parts: self.quote().map(|it| (it, self.plain_with(None, text))),
            is_notice: notice.is_some(),
            mentions_me: self.mentions_me,
        }
    }

    fn quote(&self) -> Option<String> {
        self.reply_to.as_ref().map(|it| format!("(re {it})"))
    }

    fn plain_with(&self, quote: Option<String>, text: Option<&str>) -> String {
        // A deletion counts lines with space for only one of the first two.
        let is_folded = self.folded.is_some();
        let notes = [
            (is_folded, "(folded) "),
            (self.late && !is_folded, "(delayed) "),
            (self.edited, "(edited) "),
        ];
        let mut notes = those(&notes);
        notes.extend(self.thread.as_ref().map(|it| format!("(thread {:.8}) ", it.id.to_string())));
        notes.extend(self.via.as_ref().map(|it| format!("(via {it}) ")));
        let quote = quote.map(|it| it + " ").unwrap_or_default();
        let text = text.unwrap_or("(a kind of message that this node cannot show)");
        let file = self.file.as_ref().map(|it| {
            let (size, gap) = (
                bytesize::ByteSize(it.size).display().si(),
                if text.is_empty() { "" } else { " " },
            );
            format!("(file: {}, {size}, at /#message={}.{}){gap}", it.name, self.room, self.id)
        });
        [&notes, &quote, &file.unwrap_or_default(), text].concat()
    }

    fn line(&self, labels: &Labels) -> String {
        let sender = handle(&self.name, &self.account);
        let channel = match self.channel.is_general() {
            true => String::new(),
            false => format!("#{}  ", labels.channel(self.room, self.channel)),
        };
        let line =
            format!("{:.19}Z  {}  {channel}{sender}  {}", self.sent_at, self.id, self.plain());
        self.reactions.iter().fold(line, |line, it| format!("{line}  [{} {}]", it.emoji, it.count))
    }

    fn line_with_room(&self, labels: &Labels) -> String {
        format!("{:?}  {}", self.room, self.line(labels))
    }
}

impl Aside {
    pub(super) fn edit(edit: RecordId, message: Message) -> Self {
        let (said, Message { room, channel, id, account, name, .. }) = (message.said(), message);
        Self { room, channel, of: Origin::Edit { edit, message: id }, account, name, said }
    }

    pub(super) fn reaction(id: RecordId, channel: ChannelId, reacted: Reacted) -> Option<Self> {
        let Reacted { room, message, account, name, emoji, on, .. } = reacted;
        let said = Said { text: format!("/me reacted {emoji} to {message}"), ..Said::default() };
        on.then_some(Self { room, channel, of: Origin::Reaction(id), account, name, said })
    }
}

impl fmt::Display for Quote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const QUOTED: usize = 40;
        match (&self.name, &self.text) {
            (Some(name), Some(text)) => write!(f, "{name}: “{}”", excerpt(text, QUOTED)),
            _ => f.write_str("a message that is not shown"),
        }
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from = handle(&self.from_name, &self.from);
        match self.kind {
            Kind::Direct => write!(f, "{from} asks for direct messages"),
            _ => write!(f, "{from} invites you to {:?}", self.room_name),
        }
    }
}
