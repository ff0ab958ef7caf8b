//! A room as its client knows it, and the lines that tell of it.

use std::collections::BTreeMap;

use ::client::Refusal;
use chat::answer::{Members, Message, Person, Room};
use chat::lines::Origin;
use chat::{Call, Caller, handle};
use rooms::record::Role;
use rooms::{AccountId, ChannelId, Kind, Position, RoomId};

use super::people::Source;
use super::refused::Refused;
use super::{PART, PREFIX, tell};
use crate::caps::Cap;
use crate::channels::seen_though_refused;
use crate::history::MAX_MESSAGES;
use crate::output::Output;
use crate::{Post, numeric};

/// Each change of members costs each client a whole list, so larger rooms are listed only on request.
const MAX_FOLLOWED: usize = 250;
/// Past so many, a list takes only moderators and owners.
const MAX_LISTED: usize = 10_000;
/// The memory of a member, roughly.
pub const MEMBER_BYTES: usize = 192;
/// The bytes of names that fit in any line.
const NAMES_A_LINE: usize = 380;

/// A community has a seat for each open channel. Any other room has only the general one.
pub type Place = (RoomId, ChannelId);

pub struct Seat {
    /// With the counts of its channel.
    pub room: Room,
    pub channel: ChannelId,
    /// What the community calls that, unless it is the general one, or two are called so.
    pub part: Option<String>,
    /// Its channel, which keeps its name when the room is renamed. For a direct room, the other's nick.
    pub name: String,
    /// `None` if they are not followed, or not yet known.
    pub people: Option<People>,
    /// Of its members, when they were last listed.
    pub count: usize,
    pub is_large: bool,
    /// The position of its last message, and that at which the last answer of history ended.
    pub latest: Position,
    pub edge: Position,
    /// The position of its last live line. No later line may stand before that.
    pub shown: Position,
    /// If its first live line was an edit or a reaction, the position of the message whose time that took.
    pub borrowed: Option<Position>,
    /// Since its last live line and its last query, the client has been told that the history has more.
    pub is_advised: bool,
    /// Likewise, that messages are folded.
    pub knows_of_folds: bool,
}

pub type People = BTreeMap<AccountId, Member>;

/// Some of a room's people.
#[derive(Clone, Default)]
pub struct Listing {
    pub people: People,
    /// Those that were wanted, and are past [`MAX_LISTED`].
    pub left_out: usize,
    /// All its members, wanted or not.
    pub count: usize,
}

/// One who has joined, or is banned.
#[derive(Clone)]
pub struct Member {
    pub source: Source,
    /// `None` if banned.
    pub role: Option<Role>,
}

impl Member {
    pub fn is_operator(&self) -> bool {
        self.role >= Some(Role::Moderator)
    }

    pub fn prefix(&self) -> &str {
        if self.is_operator() { "@" } else { "" }
    }
}

/// Goes through all the pages of a room's members.
pub async fn list(
    caller: &Caller,
    room: RoomId,
    here: &base::NodeId,
    is_wanted: impl Fn(AccountId, &Member) -> bool,
) -> Result<Listing, Refusal> {
    let (mut listing, mut after) = (Listing::default(), None);
    loop {
        let call = Call::Members {
            room: room.to_string(),
            after,
            text: None,
            waiting: false,
            moderators: false,
            limit: None,
        };
        let part: Members = caller.ask(call).await?;
        for (account, member) in people(caller, &part.members, here) {
            listing.count += usize::from(member.role.is_some());
            match is_wanted(account, &member) {
                true if listing.people.len() < MAX_LISTED || member.is_operator() => {
                    _ = listing.people.insert(account, member)
                }
                true => listing.left_out += 1,
                false => {}
            }
        }
        after = part.next.map(|it| it.to_string());
        if after.is_none() {
            return Ok(listing);
        }
    }
}

impl Listing {
    pub fn tell_of_rest(&self, channel: &str, out: &mut Output) {
        if self.left_out > 0 {
            out.send(
                "NOTICE",
                &[channel, &format!("Too many to list. Left out: {}", self.left_out)],
            );
        }
    }
}

fn people(caller: &Caller, list: &[Person], here: &base::NodeId) -> People {
    let member = |it: &Person| {
        let source = Source::new(caller, it.account, it.name.as_deref().unwrap_or_default(), here);
        (it.account, Member { source, role: it.role })
    };
    list.iter().filter(|it| it.name.is_some() || it.role.is_none()).map(member).collect()
}

/// The memory of a seat without its members, roughly.
pub fn size(room: &Room) -> usize {
    2 * size_of::<Seat>() + 2 * room.name.len() + room.description.len()
}

pub fn channel(name: &str, id: RoomId) -> String {
    format!("{PREFIX}{}", handle(name, &id)).to_ascii_lowercase()
}

/// What stands between the room's name and its digits, such as `seeds`, if that names a community's channel.
pub fn part_of(name: &str) -> Option<&str> {
    Some(name.split_once(PART)?.1.rsplit_once('-')?.0)
}

/// A seat for each of the room's open channels, the general one first.
pub fn seats(mut room: Room) -> Vec<Seat> {
    let Some(community) = room.community.take() else {
        let name = channel(&room.name, room.id);
        return vec![Seat::new(room, ChannelId::GENERAL, name)];
    };
    let open = community.channels.iter().filter(|it| !it.closed || it.id.is_general());
    let seat = |it: &chat::answer::Channel| {
        let kind = if it.announcements { Kind::Announcements } else { room.kind };
        let name = match it.id.is_general() {
            true => channel(&room.name, room.id),
            false => part_name(&room, &it.name),
        };
        let namesakes = community.channels.iter().filter(|other| other.name == it.name);
        let part = (!it.id.is_general() && namesakes.count() == 1).then(|| it.name.clone());
        Seat { part, ..Seat::new(Room { counts: it.counts, kind, ..room.clone() }, it.id, name) }
    };
    open.map(seat).collect()
}

/// Such as `&garden/seeds-1f2e3d4c`. It is no longer than a room's can be, which a deletion's count of lines rests on.
fn part_name(room: &Room, part: &str) -> String {
    const BOTH: usize = 33;
    const MAX_PART: usize = 24;
    let whole = channel(&room.name, room.id);
    let (stem, digits) = whole[1..].rsplit_once('-').expect("a handle ends in digits");
    // Two long names may begin alike.
    let part = &match ChannelId::candidates(part).next().filter(|_| part.len() > MAX_PART) {
        Some(hash) => format!("{}~{hash}", &part[..part.floor_char_boundary(MAX_PART - 9)]),
        None => part.into(),
    };
    let stem = &stem[..stem.floor_char_boundary(BOTH - part.len())];
    format!("{PREFIX}{stem}{PART}{part}-{digits}")
}

pub fn modes(room: &Room) -> &'static str {
    match room.kind {
        Kind::Private | Kind::Direct => "+int",
        Kind::Public => "+nt",
        Kind::Announcements => "+mnt",
    }
}

impl Seat {
    fn new(room: Room, channel: ChannelId, name: String) -> Self {
        let (people, count, is_large, latest, edge, shown, is_advised) = Default::default();
        let (borrowed, knows_of_folds) = Default::default();
        Self {
            room,
            channel,
            part: None,
            name,
            people,
            count,
            is_large,
            latest,
            edge,
            shown,
            borrowed,
            is_advised,
            knows_of_folds,
        }
    }

    pub fn place(&self) -> Place {
        (self.room.id, self.channel)
    }

    /// For one whose usual name another has.
    pub fn unique_name(&self) -> String {
        match self.place() {
            (room, ChannelId::GENERAL) => format!("{PREFIX}room-{room}"),
            (room, channel) => format!("{PREFIX}{channel}{PART}-{room}"),
        }
    }

    pub fn size(&self) -> usize {
        size(&self.room) + MEMBER_BYTES * self.people.as_ref().map_or(0, People::len)
    }

    pub fn is_channel(&self) -> bool {
        self.room.peer.is_none()
    }

    /// Names a direct room after the nick that the other has now.
    pub fn follow_peer(&mut self, caller: &Caller, here: &base::NodeId) {
        if let Some(peer) = self.room.peer {
            self.name = Source::new(caller, peer, &self.room.name, here).nick().into();
        }
    }

    /// Whom a line by `author` is to.
    pub fn target<'a>(&'a self, author: AccountId, out: &'a Output) -> &'a str {
        if self.room.peer == Some(author) { &out.nick } else { &self.name }
    }

    /// Its time is its position, so times never go back, and each names a place in the room.
    pub fn post(&self, caller: &Caller, message: &Message, out: &Output) -> Post {
        let source = Source::new(caller, message.account, &message.name, &out.node);
        let said = message.said();
        let head = [&*source.0, Post::verb(said.is_notice), self.target(message.account, out)];
        Post::in_room(head, &said, message.position.time(), Origin::Message(message.id), out)
    }

    pub fn join(&mut self, mut listing: Option<Listing>, out: &mut Output) {
        // A large community's members are listed once, and not in each channel.
        let is_repeat =
            |it: &mut Listing| !self.channel.is_general() && it.people.len() > MAX_FOLLOWED;
        listing.take_if(is_repeat).into_iter().for_each(|it| self.keep(it));
        out.relay("JOIN", &[&self.name]);
        if !self.room.description.is_empty() {
            out.reply(numeric::TOPIC, &[&self.name, &self.room.description]);
        }
        if out.caps.has(Cap::ReadMarker) {
            self.tell_mark(out);
        }
        self.names(listing, out);
    }

    /// Joins under a new name, with the people whom the client knew under the last.
    pub fn rejoin(&mut self, name: String, out: &mut Output) {
        self.name = name;
        let listing =
            self.people.take().map(|people| Listing { people, left_out: 0, count: self.count });
        self.join(listing, out);
    }

    /// The command for its latest messages.
    pub fn history_command(&self) -> String {
        format!("/quote CHATHISTORY LATEST {} * {MAX_MESSAGES}", self.name)
    }

    /// Tells of messages that are too old to be live lines.
    pub fn advise(&mut self, out: &mut Output) {
        let (name, command) = (&self.name, self.history_command());
        let text = format!("Earlier messages have come in {name}. To read them: {command}");
        if !std::mem::replace(&mut self.is_advised, true) {
            self.notice(&text, out);
        }
    }

    /// Shows a message as a live line, unless the client has been told that it was refused. A run of folded ones
    /// takes one notice.
    pub fn show(
        &mut self,
        caller: &Caller,
        message: &Message,
        refused: &mut Refused,
        out: &mut Output,
    ) {
        let is_folded = message.folded.is_some();
        let knows_of_folds = std::mem::replace(&mut self.knows_of_folds, is_folded);
        match refused.remove(message) {
            false if is_folded && knows_of_folds => {}
            false if is_folded => {
                let command = self.history_command();
                self.notice(
                    &format!("Messages that break the rules are folded. To read them: {command}"),
                    out,
                )
            }
            true => self.notice(&seen_though_refused(message.position.time()), out),
            false => out.post(&self.post(caller, message, out)),
        }
    }

    fn notice(&self, text: &str, out: &mut Output) {
        if self.is_channel() { out.send("NOTICE", &[&self.name, text]) } else { tell([text], out) }
    }

    pub fn tell_mark(&self, out: &mut Output) {
        out.read_mark(&self.name, Some(self.room.counts.read.time()).filter(|it| it.0 > 0));
    }

    pub fn follow_mark(&mut self, read: Position, out: &mut Output) {
        if read > self.room.counts.read {
            self.room.counts.read = read;
            if out.caps.has(Cap::ReadMarker) {
                self.tell_mark(out);
            }
        }
    }

    /// A client takes this list in place of the one that it has.
    pub fn names(&mut self, listing: Option<Listing>, out: &mut Output) {
        let mut lines = Vec::<String>::new();
        for member in
            listing.iter().flat_map(|it| it.people.values()).filter(|it| it.role.is_some())
        {
            let source = &member.source;
            let name = if out.caps.has(Cap::UserhostInNames) { &source.0 } else { source.nick() };
            match lines.last_mut().filter(|it| it.len() + name.len() < NAMES_A_LINE) {
                Some(line) => line.extend([" ", member.prefix(), name]),
                None => lines.push([member.prefix(), name].concat()),
            }
        }
        lines.iter().for_each(|line| out.reply(numeric::NAMES_REPLY, &["=", &self.name, line]));
        out.reply(numeric::END_OF_NAMES, &[&self.name, "End of NAMES list"]);
        if let Some(listing) = listing {
            listing.tell_of_rest(&self.name, out);
            self.keep(listing);
        }
    }

    /// Tells what has changed. A list does not say who did it, so the server is said to have.
    pub fn follow_people(&mut self, listing: Listing, out: &mut Output) {
        let (Some(old), channel) = (&self.people, &*self.name) else {
            return self.names(Some(listing), out);
        };
        let new = &listing.people;
        for id in old.keys().filter(|it| !new.contains_key(it)).chain(new.keys()) {
            let both = [old.get(id), new.get(id)];
            match both.map(|it| it.filter(|it| it.role.is_none())) {
                [None, Some(it)] => out.send("MODE", &[channel, "+b", &it.source.mask()]),
                [Some(it), None] => out.send("MODE", &[channel, "-b", &it.source.mask()]),
                _ => {}
            }
            let [was, is] = both.map(|it| it.filter(|it| it.role.is_some()));
            match (was.map(|it| &it.source), is.map(|it| &it.source)) {
                // The client's own coming and going follow its list of rooms.
                (Some(it), _) | (_, Some(it)) if it.nick() == out.nick => {}
                (None, Some(is)) => out.say(&is.0, "JOIN", &[channel]),
                (Some(was), None) if new.contains_key(id) => {
                    out.send("KICK", &[channel, was.nick(), "Banned"]);
                }
                (Some(was), None) => out.say(&was.0, "PART", &[channel, "Left, or was removed"]),
                // One `NICK` would count in every channel, and each room hears of a name by itself.
                (Some(was), Some(is)) if was != is => {
                    out.say(&was.0, "PART", &[channel, &format!("Is now {}", is.nick())]);
                    out.say(&is.0, "JOIN", &[channel]);
                }
                _ => {}
            }
            if let Some(is) = is
                && is.is_operator()
                    != was.is_some_and(|it| it.is_operator() && it.source == is.source)
            {
                let mode = if is.is_operator() { "+o" } else { "-o" };
                out.send("MODE", &[channel, mode, is.source.nick()]);
            }
        }
        self.keep(listing);
    }

    /// Notes what the client has been told of its own command.
    pub fn set_member(&mut self, account: AccountId, member: Option<Member>) {
        if let Some(people) = &mut self.people {
            people.remove(&account);
            people.extend(member.map(|it| (account, it)));
            self.count = people.values().filter(|it| it.role.is_some()).count();
        }
    }

    fn keep(&mut self, Listing { people, count, .. }: Listing) {
        self.count = count;
        self.is_large = people.len() > MAX_FOLLOWED;
        self.people = (!self.is_large).then_some(people);
    }
}
