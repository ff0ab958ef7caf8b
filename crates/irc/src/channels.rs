//! The channels that a client is in. Each is one subscription.

use std::collections::BTreeMap;
use std::time::Duration;

use ::client::Refusal;
use ::client::wire::{Notice, Request, Tag};
use base::{Key, Stamp};
use futures_util::FutureExt;
use sessions::{Delivery, Session};
use tokio::time::Instant;

use super::caps::Cap;
use super::client::Client;
use super::names::{CHANNEL_RULE, Channel, parse_timestamp, time};
use super::output::{Batch, Label, Output};
use super::post::Post;
use super::{numeric, rooms};

/// A user at the default rate can join this many at once.
pub const MAX_CHANNELS: usize = 100;
/// A message that was refused may never come back, so the oldest are forgotten past this.
const MAX_OWN: usize = 16_384;
const REJOIN_PAUSE: Duration = Duration::from_secs(5);
pub const MARK_USAGE: &str = "Expected a channel or a nick, and perhaps timestamp=TIME";
const HELD_UP: &str = "Messages are held up";
const LIVE: &str = "Live again";

#[derive(Default)]
pub struct Channels {
    /// In the order of their tags.
    seats: Vec<Seat>,
    /// What this connection sent and its subscriptions have not yet brought back. A keeper passes a
    /// message on before it has three copies, so showing that would be a false acknowledgement.
    /// With whether the client has been told that it was refused.
    own: BTreeMap<Key, bool>,
    /// Those whose `JOIN` was refused for now, each with its try that is under way. Clients ask only once.
    wanted: Vec<(Channel, Option<Tag>)>,
    pub rejoin_due: Option<Instant>,
}

struct Seat {
    tag: Tag,
    channel: Channel,
    /// Where the answer to `JOIN` goes, until the subscription is live.
    joining: Option<Batch>,
    flow: Flow,
    /// The read mark, as the client has been told.
    mark: Option<Stamp>,
}

/// The answer to a `MARKREAD`.
pub struct Marked {
    label: Label,
    channel: Channel,
    read: Result<Option<Stamp>, Refusal>,
}

/// What the client was last told of a channel.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Flow {
    Live,
    Interrupted,
    /// Held up until it brings this message of the client's own.
    Overtaken(Key),
}

impl Client {
    pub(super) fn join(&mut self, names: &str, label: Label, out: &mut Output) {
        let batch = out.open_response(label);
        out.within(batch, |out| match names {
            "0" => {
                let live = self.channels.joined().map(|channel| channel.name().to_owned());
                live.collect::<Vec<_>>().iter().for_each(|name| self.part(name, &[], out));
                self.stop_wanting(|_| true);
            }
            _ => names.split(',').for_each(|name| self.join_one(name, batch, out)),
        });
        self.channels.close_if_done(batch, out);
    }

    fn join_one(&mut self, name: &str, batch: Batch, out: &mut Output) {
        self.stop_wanting(|it| it.name().eq_ignore_ascii_case(name));
        match Channel::parse(name) {
            // A client that joins all its channels again is put in its rooms anyway.
            None if self.rooms.has(name) => {}
            None if name.starts_with(rooms::PREFIX) => rooms::refuse_in_list(name, out),
            None => out.reply(numeric::NO_SUCH_CHANNEL, &[name, CHANNEL_RULE]),
            Some(channel) if self.channels.position(&channel).is_some() => {}
            Some(_) if self.channels.seats.len() + self.channels.wanted.len() == MAX_CHANNELS => {
                out.reply(numeric::TOO_MANY_CHANNELS, &[name, "Leave another channel first"]);
            }
            Some(channel) => {
                let tag = self.subscribe(&channel);
                self.channels.seat(tag, channel, batch);
            }
        }
    }

    fn subscribe(&mut self, channel: &Channel) -> Tag {
        let tag = self.new_tag();
        self.session.request(tag, Request::Subscribe { topic: channel.topic(), after: None });
        tag
    }

    pub(super) fn rejoin(&mut self) {
        self.channels.rejoin_due = None;
        for (channel, tag) in std::mem::take(&mut self.channels.wanted) {
            let tag = tag.unwrap_or_else(|| self.subscribe(&channel));
            self.channels.wanted.push((channel, Some(tag)));
        }
    }

    fn stop_wanting(&mut self, is_meant: impl Fn(&Channel) -> bool) {
        let tags = self.channels.wanted.extract_if(.., |it| is_meant(&it.0)).filter_map(|it| it.1);
        tags.for_each(|tag| self.session.request(tag, Request::Unsubscribe));
    }

    pub(super) fn mark_read(&mut self, params: &[&str], label: Label, out: &mut Output) {
        let Some(name) = params.first() else {
            return out
                .respond(label, |out| out.fail("MARKREAD", "NEED_MORE_PARAMS", &[MARK_USAGE]));
        };
        match (Channel::parse(name), params.get(1).map(|it| parse_timestamp(it))) {
            (None, _) | (_, Some(None)) => out
                .respond(label, |out| out.fail("MARKREAD", "INVALID_PARAMS", &[name, MARK_USAGE])),
            (Some(channel), time) => {
                let topic = channel.id(&self.session);
                let read = self.session.mark_on_trail(topic, time.flatten());
                let saved = self.session.save_marks(topic);
                let answer =
                    move |saved: Result<_, _>| Marked { label, channel, read: saved.and(read) };
                self.marking = Some(saved.map(answer).boxed());
            }
        }
    }

    pub(super) fn on_marked(&mut self, Marked { label, channel, read }: Marked, out: &mut Output) {
        self.marking = None;
        if let Ok(read) = read {
            self.channels
                .position(&channel)
                .into_iter()
                .for_each(|at| self.channels.seats[at].mark = read);
            self.marks.send_replace(());
        }
        out.respond(label, |out| match read {
            Ok(read) => out.read_mark(channel.name(), read),
            Err(refusal) => out.refuse("MARKREAD", channel.name(), &refusal),
        });
    }

    pub(super) fn part(&mut self, names: &str, reason: &[&str], out: &mut Output) {
        for name in names.split(',') {
            if name.starts_with(rooms::PREFIX) {
                rooms::refuse_in_list(name, out);
                continue;
            }
            self.stop_wanting(|it| it.name().eq_ignore_ascii_case(name));
            let Some(index) = Channel::parse(name).and_then(|it| self.channels.position(&it))
            else {
                out.reply(numeric::NOT_ON_CHANNEL, &[name, "You are not on that channel"]);
                continue;
            };
            let Seat { tag, channel, .. } = self.channels.seats.remove(index);
            self.session.request(tag, Request::Unsubscribe);
            out.relay("PART", &[&[channel.name()], &reason[..reason.len().min(1)]].concat());
        }
    }
}

impl Channels {
    pub fn joined(&self) -> impl Iterator<Item = &Channel> {
        self.seats.iter().filter(|seat| seat.joining.is_none()).map(|seat| &seat.channel)
    }

    /// The joined channel that a client means by `name`.
    pub fn find(&self, name: &str) -> Option<&Channel> {
        self.joined().find(|channel| channel.name().eq_ignore_ascii_case(name))
    }

    pub fn is_joining(&self) -> bool {
        self.seats.iter().any(|seat| seat.joining.is_some())
    }

    pub fn has(&self, tag: Tag) -> bool {
        self.index(tag).is_some() || self.wanted.iter().any(|it| it.1 == Some(tag))
    }

    /// Tells of the read marks that the user's other connections have moved.
    pub fn follow_marks(&mut self, session: &Session, out: &mut Output) {
        for seat in self.seats.iter_mut().filter(|it| it.joining.is_none()) {
            if out.caps.has(Cap::ReadMarker)
                && let Ok(read) = session.mark_on_trail(seat.channel.id(session), None)
                && read > seat.mark
            {
                seat.mark = read;
                out.read_mark(seat.channel.name(), read);
            }
        }
    }

    /// Keeps a message that this connection is publishing out of its live messages.
    pub fn expect_own(&mut self, channel: &Channel, message: Key) {
        if self.position(channel).is_some() {
            self.own.insert(message, false);
        }
        if self.own.len() > MAX_OWN {
            self.own.pop_first();
        }
    }

    /// Notes that the client's own `message` was refused.
    pub fn on_unstored(&mut self, channel: &Channel, message: Key, out: &mut Output) {
        if let Some(is_refused) = self.own.get_mut(&message) {
            *is_refused = true;
        } else if self.position(channel).is_some() {
            tell_of_refused(channel, message, out);
        }
    }

    /// Whether a channel that the client takes for live has yet to bring back its own `message`.
    pub fn awaits(&self, channel: &Channel, message: Key) -> bool {
        self.own.contains_key(&message)
            && self.position(channel).is_some_and(|index| self.seats[index].flow == Flow::Live)
    }

    /// Says that the echo of `message` comes ahead of its channel.
    pub fn overtake(&mut self, channel: &Channel, message: Key, out: &mut Output) {
        let Some(index) = self.position(channel) else { return };
        self.seats[index].flow = Flow::Overtaken(message);
        let text = format!("{HELD_UP}: the channel has not yet brought your own back");
        out.send("NOTICE", &[channel.name(), &text]);
    }

    pub fn on_live(&mut self, tag: Tag, session: &Session, out: &mut Output) {
        if let Some(channel) = self.end_try(tag) {
            self.seat(tag, channel, out.open_response(Label::default()));
        }
        let Some(index) = self.index(tag) else { return };
        let Seat { channel, joining, mark, .. } = &mut self.seats[index];
        let Some(batch) = joining.take() else { return };
        out.within(batch, |out| {
            out.relay("JOIN", &[channel.name()]);
            if out.caps.has(Cap::ReadMarker) {
                *mark = session.mark_on_trail(channel.id(session), None).unwrap_or(None);
                out.read_mark(channel.name(), *mark);
            }
            self::names(channel.name(), true, out);
        });
        self.close_if_done(batch, out);
    }

    pub fn on_delivery(&mut self, tag: Tag, delivery: &Delivery, out: &mut Output) {
        let key = delivery.message.key;
        let own = self.own.remove(&key);
        let Some(index) = self.index(tag) else { return };
        let seat = &mut self.seats[index];
        if own.is_none() {
            let render = || Post::new(delivery.topic.name(), &delivery.message, &out.node);
            out.post(delivery.lines(render));
        } else if own == Some(true) {
            tell_of_refused(&seat.channel, key, out);
        } else if seat.flow == Flow::Overtaken(key) {
            seat.flow = Flow::Live;
            out.send("NOTICE", &[seat.channel.name(), LIVE]);
        }
    }

    pub fn on_notice(&mut self, tag: Tag, notice: &Notice, out: &mut Output) {
        let Some(index) = self.index(tag) else { return };
        let seat = &mut self.seats[index];
        let (flow, text) = match notice {
            Notice::Interrupted(reason) => (Flow::Interrupted, &*format!("{HELD_UP}: {reason}")),
            Notice::Live => (Flow::Live, LIVE),
            Notice::Expired => (seat.flow, "Some messages expired before they could be shown"),
        };
        seat.flow = flow;
        out.send("NOTICE", &[seat.channel.name(), text]);
    }

    pub fn on_refused(&mut self, tag: Tag, refusal: &Refusal, out: &mut Output) {
        if let Some(channel) = self.end_try(tag) {
            return self.want(channel, refusal);
        }
        let Some(index) = self.index(tag) else { return };
        let Seat { channel, joining, .. } = self.seats.remove(index);
        if let Some(batch) = joining {
            out.within(batch, |out| out.refuse("JOIN", channel.name(), refusal));
            self.close_if_done(batch, out);
            self.want(channel, refusal);
        } else {
            out.send("KICK", &[channel.name(), &out.nick.clone(), &refusal.to_string()]);
        }
    }

    fn seat(&mut self, tag: Tag, channel: Channel, batch: Batch) {
        let seat = Seat { tag, channel, joining: Some(batch), flow: Flow::Live, mark: None };
        self.seats.insert(self.seats.partition_point(|it| it.tag < tag), seat);
    }

    /// Has it tried again, if that may help.
    fn want(&mut self, channel: Channel, refusal: &Refusal) {
        if refusal.code.is_temporary() {
            self.wanted.push((channel, None));
            self.rejoin_due.get_or_insert(Instant::now() + REJOIN_PAUSE);
        }
    }

    fn end_try(&mut self, tag: Tag) -> Option<Channel> {
        Some(self.wanted.remove(self.wanted.iter().position(|it| it.1 == Some(tag))?).0)
    }

    fn close_if_done(&self, batch: Batch, out: &mut Output) {
        if self.seats.iter().all(|seat| seat.joining != Some(batch)) {
            out.close(batch);
        }
    }

    fn index(&self, tag: Tag) -> Option<usize> {
        self.seats.binary_search_by_key(&tag, |seat| seat.tag).ok()
    }

    fn position(&self, channel: &Channel) -> Option<usize> {
        self.seats.iter().position(|seat| seat.channel == *channel)
    }
}

fn tell_of_refused(channel: &Channel, message: Key, out: &mut Output) {
    out.send("NOTICE", &[channel.name(), &seen_though_refused(message.sent_at)]);
}

pub fn seen_though_refused(sent_at: base::Stamp) -> String {
    format!("Your message of {} was refused, but others may see it all the same", time(sent_at))
}

/// No node knows who reads a topic, so a client sees only itself.
pub fn names(channel: &str, joined: bool, out: &mut Output) {
    if joined {
        let name = if out.caps.has(Cap::UserhostInNames) { out.source() } else { out.nick.clone() };
        out.reply(numeric::NAMES_REPLY, &["=", channel, &name]);
    }
    out.reply(numeric::END_OF_NAMES, &[channel, "End of NAMES list"]);
}
