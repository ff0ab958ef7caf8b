//! What has happened in a user's rooms, and the lines that tell a client of it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use ::client::Refusal;
use base::NodeId;
use chat::answer::{Deleted, Invitation, Me, Message, Page, Room, Updates};
use chat::lines::{Aside, Unfinished};
use chat::{Call, Caller, Login};
use futures_util::future::BoxFuture;
use rooms::{Kind, Number, Position, RecordId, RoomId};
use sessions::clock;
use users::Lease;

use super::history::page;
use super::people::Source;
use super::seat::{self, Listing, Place, Seat};
use super::{Event, MAX_TOLD, PREFIX, Rooms, SERVICE, tell};
use crate::Post;
use crate::caps::Cap;
use crate::history::MAX_MESSAGES;
use crate::output::Output;

const REBUILT: &str =
    "The node has read your rooms again. Their history has anything that you missed";
pub const LIVE_AGAIN: &str = "Your rooms are live again";
const MAX_PARTED: usize = 32;
const HELD_UP: &str = "Messages in your rooms are held up";

/// Asks for what a client has not been told.
#[derive(Clone)]
pub struct Reader {
    pub caller: Caller,
    here: NodeId,
    cursor: Option<Number>,
    unfinished: Option<Unfinished>,
    login: Arc<Login>,
    /// Where the client is, with whether the members are followed.
    known: Arc<BTreeMap<Place, bool>>,
}

pub struct News {
    updates: Updates,
    me: Option<Me>,
    /// Of the rooms that are new or have changed, as far as the node could tell.
    members: BTreeMap<RoomId, Listing>,
    /// The last messages of those that are new.
    ends: BTreeMap<Place, Page>,
    /// That of `me`, and of each list and page.
    memory: Vec<Lease>,
}

impl Reader {
    pub fn new(caller: Caller, here: NodeId) -> Self {
        let login = Arc::new(Login { at: clock::wall_clock(), rooms: [].into() });
        Self { caller, here, cursor: None, unfinished: None, login, known: Arc::default() }
    }

    pub fn is_starting(&self) -> bool {
        self.cursor.is_none() && self.caller.may_have_account()
    }

    /// Moves on past `news`, and returns whether there is more.
    pub fn pass(&mut self, news: &News) -> bool {
        self.cursor = Some(news.updates.cursor);
        self.unfinished = news.updates.unfinished;
        news.updates.more
    }

    pub fn listen(self, rest: Duration) -> BoxFuture<'static, Event> {
        Box::pin(async move {
            let was_held_up = !rest.is_zero();
            if was_held_up {
                tokio::time::sleep(rest).await;
            }
            if let Err(refusal) = Box::pin(self.caller.await_load()).await {
                return Event::News(Err(refusal));
            }
            if was_held_up && !self.caller.may_have_account() {
                return Event::NoAccount;
            }
            self.caller.await_account().await;
            Event::News(Box::pin(self.read(true)).await)
        })
    }

    pub async fn read(&self, waits: bool) -> Result<Box<News>, Refusal> {
        let Self { caller, here, cursor, unfinished, login, known } = self;
        let (unfinished, wait) = (*unfinished, waits);
        let call = |after| Call::LiveUpdates { after, login: login.clone(), unfinished, wait };
        let mut updates = match *cursor {
            None => Updates { me: true, ..Updates::default() },
            Some(after) if waits => caller.await_updates(call(after)).await?,
            Some(after) => caller.ask(call(after)).await?,
        };
        let (mut members, mut ends) = <(BTreeMap<_, _>, BTreeMap<_, _>)>::default();
        if !updates.me && !updates.rebuilt {
            return Ok(News { updates, me: None, members, ends, memory: Vec::new() }.into());
        }
        let me: Me = caller.ask(Call::Me {}).await?;
        let mut memory = vec![caller.remember(me.rooms.iter().map(seat::size).sum())?];
        // The repeats could be a month's.
        if cursor.is_none() || updates.rebuilt && updates.more {
            let (rebuilt, rooms) = (
                updates.rebuilt,
                known.keys().filter(|it| it.1.is_general()).map(|it| it.0).collect(),
            );
            updates = Updates { cursor: me.cursor, rebuilt, rooms, ..Updates::default() };
        }
        for room @ Room { id, peer, .. } in me.rooms.iter().filter(|it| it.role.is_some()) {
            let is_followed = known.get(&(*id, Default::default()));
            let places = Vec::from_iter(seat::seats(room.clone()).iter().map(Seat::place));
            if peer.is_none()
                && is_followed.is_none_or(|it| *it && updates.rooms.contains(id))
                && let Ok(list) = seat::list(caller, *id, here, |_, _| true).await
            {
                memory.push(caller.remember(seat::MEMBER_BYTES * list.people.len())?);
                members.insert(*id, list);
            }
            for place in places.into_iter().filter(|it| !known.contains_key(it)) {
                // Updates need not bring what was written to the user before they accepted.
                let limit = if peer.is_some() && cursor.is_some() { MAX_MESSAGES } else { 1 };
                if let Ok(end) = caller.ask::<Page>(page(place, limit, &[])).await {
                    memory.push(caller.remember(base::codec::encoded_len(&end))?);
                    ends.insert(place, end);
                }
            }
        }
        Ok(News { updates, me: Some(me), members, ends, memory }.into())
    }
}

impl News {
    pub fn brings(&self, message: RecordId) -> bool {
        self.updates.messages.iter().any(|it| it.id == message)
    }

    /// Takes out the messages that stand after `sent`, and all that may be about them.
    pub fn split_after(&mut self, sent: &Message) -> Updates {
        let Updates { messages, asides, deleted, unfinished, cursor, rebuilt, .. } =
            &mut self.updates;
        let is_later = |it: &mut Message| it.room == sent.room && it.position > sent.position;
        Updates {
            messages: messages.extract_if(.., is_later).collect(),
            asides: mem::take(asides),
            deleted: mem::take(deleted),
            unfinished: *unfinished,
            cursor: *cursor,
            rebuilt: *rebuilt,
            ..Updates::default()
        }
    }
}

impl Rooms {
    pub(super) fn on_news(&mut self, mut news: News, out: &mut Output) {
        let was_live = self.is_live();
        if let Some(me) = news.me.take() {
            self.refused.account = Some(me.account);
            self.tell_of_hold_up(&me, out);
            let open = me.rooms.iter().filter(|it| it.role.is_some());
            let seats = Vec::from_iter(open.cloned().flat_map(seat::seats));
            self.leave_all_but(&me.rooms, &seats.iter().map(Seat::place).collect(), out);
            self.follow_renames(&seats, out);
            seats.into_iter().for_each(|seat| self.follow(seat, &news, out));
            self.tell_of_reports(&me.rooms, out);
            self.tell_of_invitations(me.invitations, out);
            self.memory = news.memory.pop();
            self.memory
                .iter_mut()
                .for_each(|it| it.settle(self.seats.values().map(Seat::size).sum()));
            self.reader.known =
                Arc::new(self.seats.iter().map(|it| (*it.0, !it.1.is_large)).collect());
        }
        if self.reader.cursor.is_none() {
            let rooms = self.seats.keys().map(|it| it.0).collect();
            self.reader.login = Arc::new(Login { at: self.reader.login.at, rooms });
        }
        self.reader.pass(&news);
        self.hold_up = None;
        self.ahead.take_if(|it| !news.updates.more || news.brings(*it));
        tell((self.is_live() && !was_live).then_some(LIVE_AGAIN), out);
        tell(news.updates.rebuilt.then_some(REBUILT), out);
        self.tell_of_messages(&news.updates, out);
        for it in news.updates.unread {
            let whole = it.channels.is_empty().then_some((Default::default(), it.counts));
            for (channel, counts) in it.channels.iter().map(|it| (it.id, it.counts)).chain(whole) {
                self.seats
                    .entry((it.room, channel))
                    .and_modify(|seat| seat.follow_mark(counts.read, out));
            }
        }
    }

    /// As far as the client knows.
    fn is_live(&self) -> bool {
        self.hold_up.is_none() && !self.is_cut_off && self.ahead.is_none()
    }

    /// Says that the echo of `message` comes ahead of earlier ones.
    pub(super) fn overtake(&mut self, message: RecordId, out: &mut Output) {
        let text = format!("{HELD_UP}: many that came before your own have yet to be shown");
        tell(self.is_live().then_some(text), out);
        self.ahead = Some(message);
    }

    pub(super) fn tell_of_messages(&mut self, updates: &Updates, out: &mut Output) {
        self.tell_of_posts(updates, out);
        self.tell_of_deletions(updates, out);
    }

    fn tell_of_posts(&mut self, updates: &Updates, out: &mut Output) {
        let caller = &self.reader.caller;
        for room in &updates.left_out {
            self.seats.entry(*room).and_modify(|seat| seat.advise(out));
        }
        for message in &updates.messages {
            let Some(seat) = self.seats.get_mut(&(message.room, message.channel)) else {
                if message.folded.is_none() && !updates.rebuilt && !self.posts.remove(message.id) {
                    self.tell_of_last_words(message, out);
                }
                continue;
            };
            let is_repeat = updates.rebuilt && message.position <= seat.latest;
            seat.latest = seat.latest.max(message.position);
            let is_old = message.position <= seat.shown;
            seat.is_advised &= is_old;
            seat.shown = seat.shown.max(message.position);
            if self.posts.remove(message.id) || is_repeat {
                continue;
            }
            if is_old {
                seat.advise(out);
            } else {
                seat.show(caller, message, &mut self.refused, out);
            }
        }
        // Each has the time of the room's last message, so that history from there skips nothing.
        for Aside { room, channel, of, account, name, said } in &updates.asides {
            let Some(seat) = self.seats.get_mut(&(*room, *channel)) else { continue };
            if seat.shown == Position::ZERO {
                seat.borrowed.get_or_insert(seat.latest);
            }
            let source = Source::new(caller, *account, name, &out.node);
            let head = [&*source.0, Post::verb(said.is_notice), seat.target(*account, out)];
            out.post(&Post::in_room(head, said, seat.latest.time(), *of, out));
        }
    }

    /// A message has crossed the closing of its channel. A client may drop a line to one that it has left.
    fn tell_of_last_words(&self, message: &Message, out: &mut Output) {
        if let Some(seat) = self.parted_seat(message).filter(|it| message.position > it.shown) {
            let from = Source::new(&self.reader.caller, message.account, &message.name, &out.node);
            let start = format!("In {}, before it closed: <{}>", seat.name, from.nick());
            // Each piece fits in a line with its author, so that none passes for the service's own words.
            let text = Vec::from_iter(message.said().text.replace(['\r', '\n'], " ").chars());
            tell(text.chunks(60).map(|it| format!("{start} {}", String::from_iter(it))), out);
        }
    }

    /// That of the message's channel, if it has been closed lately.
    pub(super) fn parted_seat(&self, message: &Message) -> Option<&Seat> {
        self.parted.iter().find(|it| it.place() == (message.room, message.channel))
    }

    fn tell_of_deletions(&mut self, updates: &Updates, out: &mut Output) {
        let mut counts = BTreeMap::<_, usize>::new();
        for Deleted { room, id, channel, later_lines } in &updates.deleted {
            let is_finished = updates.unfinished.is_none_or(|it| it.message != *id);
            let first = (is_finished && !self.deletions.remove(*id)).then(|| id.to_string());
            // The client keeps the window of a channel that has been closed.
            let (place, parted) = ((*room, *channel), self.parted.iter());
            let open = self.seats.get(&place);
            let Some(seat) = open.into_iter().chain(parted).find(|it| it.place() == place) else {
                continue;
            };
            let can_redact = out.caps.has(Cap::Redaction);
            if !can_redact && is_finished {
                *counts.entry((&seat.name, open.is_some())).or_default() += 1;
            }
            // A client finds a talk by who the line is from.
            let peer = |it| Source::new(&self.reader.caller, it, &seat.room.name, &out.node).0;
            let (source, target) = match seat.room.peer {
                Some(it) => (peer(it), out.nick.clone()),
                None => (out.server.clone(), seat.name.clone()),
            };
            let lines = first.into_iter().chain(later_lines.iter().map(ToString::to_string));
            for line in lines.take_while(|_| can_redact) {
                out.say(&source, "REDACT", &[&target, &line]);
            }
        }
        for ((name, is_open), count) in counts {
            match name.starts_with(PREFIX) {
                true if !is_open => tell([format!("Messages deleted in {name}: {count}")], out),
                true => out.send("NOTICE", &[name, &format!("Messages deleted here: {count}")]),
                false => tell([format!("Messages deleted in your talk with {name}: {count}")], out),
            }
        }
    }

    fn tell_of_hold_up(&mut self, me: &Me, out: &mut Output) {
        let hold_up = me.rooms.iter().find_map(|room| room.held_up.as_ref());
        if !mem::replace(&mut self.is_cut_off, hold_up.is_some()) {
            tell(hold_up.map(|reason| format!("{HELD_UP}: {reason}")), out);
        }
    }

    fn leave_all_but(&mut self, rooms: &[Room], open: &BTreeSet<Place>, out: &mut Output) {
        for ((id, _), seat) in self.seats.extract_if(.., |place, _| !open.contains(place)) {
            match rooms.iter().find(|room| room.id == id && !room.left) {
                Some(room) if room.role.is_some() => {
                    out.relay("PART", &[&seat.name, "The channel is closed"]);
                    self.parted.truncate(MAX_PARTED - 1);
                    self.parted.push_front(Seat { people: None, ..seat });
                }
                _ if !seat.is_channel() => _ = self.closed.insert(id, seat.latest),
                None => out.relay("PART", &[&seat.name]),
                Some(room) => {
                    let reason = if room.banned { "Banned" } else { "Removed" };
                    out.send("KICK", &[&seat.name, &out.nick.clone(), reason]);
                }
            }
        }
        while self.closed.len() > MAX_TOLD {
            self.closed.pop_first();
        }
    }

    /// Moves the client to the new names of a community's channels. The old ones may pass to others.
    fn follow_renames(&mut self, seats: &[Seat], out: &mut Output) {
        let mut moved = Vec::new();
        for new in seats {
            if self
                .seats
                .get(&new.place())
                .is_some_and(|it| it.part != new.part && it.name != new.name)
            {
                let old = self.seats.remove(&new.place()).expect("it is there");
                out.relay("PART", &[&old.name, &format!("The channel is now {}", new.name)]);
                moved.push((old, new));
            }
        }
        for (mut seat, new) in moved {
            let is_taken = self.seats.values().any(|it| it.name == new.name);
            seat.rejoin(if is_taken { new.unique_name() } else { new.name.clone() }, out);
            self.seats.insert(seat.place(), seat);
        }
    }

    /// Puts the client in a room, or tells it what has changed there.
    fn follow(&mut self, mut seat: Seat, news: &News, out: &mut Output) {
        let (caller, place) = (&self.reader.caller, seat.place());
        let people = news.members.get(&place.0).cloned();
        if let Some(known) = self.seats.get_mut(&place) {
            known.part = seat.part;
            let (room, seat) = (seat.room, known);
            people.into_iter().for_each(|it| seat.follow_people(it, out));
            if room.description != seat.room.description {
                out.send("TOPIC", &[&seat.name, &room.description]);
            }
            seat.follow_mark(room.counts.read, out);
            seat.room = room;
            seat.follow_peer(caller, &out.node);
            return;
        }
        if self.seats.values().any(|it| it.name == seat.name) {
            seat.name = seat.unique_name();
        }
        let end = news.ends.get(&place).map_or(&[][..], |it| &it.messages);
        seat.follow_peer(caller, &out.node);
        seat.latest = end.last().map_or(Position::ZERO, |it| it.position);
        if seat.is_channel() {
            seat.join(people, out);
            let has_missed = match self.reader.cursor.is_some() || !self.had_account {
                // The cursor may have passed these while the user was out of the room.
                true => (Position(1)..=seat.room.counts.read).contains(&seat.latest),
                // The first cursor is from after the hold-up.
                false => {
                    self.hold_up.is_some()
                        && (seat.latest >= Position::at(self.reader.login.at)
                            || seat.room.counts.unread > 0)
                }
            };
            // A message can come before its channel.
            let is_added = self.reader.known.contains_key(&(place.0, Default::default()));
            if has_missed || is_added && end.last().is_some_and(|it| !news.brings(it.id)) {
                seat.advise(out);
            } else if self.reader.cursor.is_none() && seat.room.counts.mentions > 0 {
                let (name, count, advice) =
                    (&seat.name, seat.room.counts.mentions, seat.history_command());
                tell(
                    [format!("Unread mentions of you in {name}: {count}. To read them: {advice}")],
                    out,
                );
            }
        } else {
            let (counts, has_begun) = (seat.room.counts, self.reader.cursor.is_some());
            // A room that is opened again has lost its read mark, and has an earlier talk.
            let is_request = self.invitations.iter().any(|it| it.room == seat.room.id);
            let start = if is_request || !has_begun {
                Position::ZERO
            } else {
                Position::at(self.reader.login.at)
            };
            let start = start.max(self.closed.remove(&seat.room.id).unwrap_or_default());
            // The node may have yet to read that talk, and the updates then bring it.
            seat.shown = start;
            let mut from_peer = 0;
            for message in end.iter().filter(|it| has_begun && it.position > counts.read) {
                if !self.posts.remove(message.id) && message.position > start {
                    seat.show(caller, message, &mut self.refused, out);
                    from_peer += u32::from(Some(message.account) == seat.room.peer);
                }
                self.posts.add(message.id);
                seat.shown = start.max(message.position);
            }
            if counts.unread > from_peer {
                let (nick, count) = (&seat.name, counts.unread);
                let advice = seat.history_command();
                tell(
                    [format!("Unread messages from {nick}: {count}. To read them: {advice}")],
                    out,
                );
            }
        }
        self.seats.insert(place, seat);
    }

    fn tell_of_reports(&mut self, rooms: &[Room], out: &mut Output) {
        let counts = rooms.iter().filter_map(|it| Some((it.id, it.community.as_ref()?.reports)));
        let told = mem::replace(&mut self.reports, counts.collect());
        for (room, count) in &self.reports {
            if let Some(Seat { name, .. }) = self.seats.get(&(*room, Default::default()))
                && count > told.get(room).unwrap_or(&0)
            {
                let advice = format!("To list them: /msg {SERVICE} reports {name}");
                tell([format!("Reported messages in {name}: {count}. {advice}")], out);
            }
        }
    }

    fn tell_of_invitations(&mut self, all: Vec<Invitation>, out: &mut Output) {
        let told = mem::replace(&mut self.invitations, all);
        for it in self.invitations.iter().filter(|it| told.iter().all(|old| old.id != it.id)) {
            let from = Source::new(&self.reader.caller, it.from, &it.from_name, &out.node);
            if it.kind == Kind::Direct {
                let advice = format!("write to them, or /msg {SERVICE} accept {}", it.id);
                tell(
                    [format!("{} asks for direct messages. To get them, {advice}", from.nick())],
                    out,
                );
            } else {
                out.say(
                    &from.0,
                    "INVITE",
                    &[&out.nick.clone(), &seat::channel(&it.room_name, it.room)],
                );
            }
        }
    }
}
