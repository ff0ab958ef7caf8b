//! Rooms in IRC. Each of the user's rooms is a channel that starts with `&`, which the client is put in
//! unasked, and a direct room is a talk with a nick. Commands become the calls that every protocol makes,
//! and those decide who may do what.
//!
//! | module | job |
//! |---|---|
//! | `task` | one command under way, and its refusals |
//! | `talk`, `members`, `history` | the calls that each command makes |
//! | `news` | tells the client what has happened |
//! | `refused` | the client's messages that may be stored though they were refused |
//! | `seat`, `people` | a room and an account in IRC's terms |
//! | `words` | splits what is said to the service |

mod history;
mod members;
mod news;
mod people;
mod refused;
mod seat;
mod talk;
mod task;
mod words;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ::client::Refusal;
use base::{Key, NodeId};
use chat::answer::Invitation;
use chat::{Caller, find};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rooms::{ChannelId, Position, RecordId, RoomId};
use users::Lease;

use super::input::Command;
use super::numeric;
use super::output::{Label, Output};
use news::{News, Reader};
use refused::Refused;
use seat::{Place, Seat};
use task::Task;

pub const SERVICE: &str = "RoomServ";
pub const PREFIX: char = '&';
/// In the name of a community's channel, it follows that of the room.
const PART: char = '/';
/// The pause after updates were refused.
const REST: Duration = Duration::from_secs(2);
const MAX_TOLD: usize = 1024;
const ONE_AT_A_TIME: &str = "Name one room and one nick at a time";

pub struct Rooms {
    reader: Reader,
    /// At the login, as far as the node knew.
    had_account: bool,
    seats: BTreeMap<Place, Seat>,
    /// Those of the last channels that were closed. A message from before that may still come.
    parted: VecDeque<Seat>,
    /// That of the seats.
    memory: Option<Lease>,
    /// Those that the client has been told of.
    invitations: Vec<Invitation>,
    /// How many messages of each community it knows to be reported.
    reports: BTreeMap<RoomId, usize>,
    posts: Told,
    deletions: Told,
    refused: Refused,
    /// The direct rooms that the user has left, with the position of each one's last message.
    closed: BTreeMap<RoomId, Position>,
    /// Why updates are refused, as the client has been told.
    hold_up: Option<Refusal>,
    /// Whether it has been told that the network is held up.
    is_cut_off: bool,
    /// The last echo that has gone ahead of the updates, until they bring its message.
    ahead: Option<RecordId>,
    news: BoxFuture<'static, Event>,
    /// Updates wait for it, so that the client's own message is known by the time they bring it.
    command: Option<BoxFuture<'static, Event>>,
}

pub enum Event {
    News(Result<Box<News>, Refusal>),
    /// A hold-up has ended, and the user turns out to have no account.
    NoAccount,
    Answer(Label, Box<Task>),
}

/// What the client has been told of ahead of the updates that bring it.
#[derive(Default)]
struct Told(VecDeque<RecordId>);

impl Rooms {
    pub fn new(caller: Caller, here: NodeId) -> Self {
        let reader = Reader::new(caller, here);
        let news = reader.clone().listen(Duration::ZERO);
        let (seats, invitations, posts, deletions, refused, closed) = Default::default();
        let (hold_up, is_cut_off, ahead, command, memory) = Default::default();
        Self {
            had_account: reader.is_starting(),
            reader,
            seats,
            parted: VecDeque::new(),
            memory,
            invitations,
            reports: BTreeMap::new(),
            posts,
            deletions,
            refused,
            closed,
            hold_up,
            is_cut_off,
            ahead,
            news,
            command,
        }
    }

    /// The room or the nick that `command` is about, if it is one for [`obey`](Self::obey).
    pub fn target<'a>(command: &Command<'a>) -> Option<&'a str> {
        let (index, may_be_nick) = match (&*command.verb, &command.params[..]) {
            _ if command.flaw.is_some() => return None,
            ("CHATHISTORY", [first, ..]) if first.eq_ignore_ascii_case("TARGETS") => return None,
            ("CHATHISTORY", _) => (1, true),
            ("INVITE", _) => (1, false),
            ("PRIVMSG" | "NOTICE" | "REDACT" | "MARKREAD", _) => (0, true),
            ("WHOIS", [rest @ .., _]) => (rest.len(), true),
            ("JOIN" | "PART" | "NAMES" | "WHO" | "TOPIC" | "KICK" | "MODE", _) => (0, false),
            _ => return None,
        };
        let target = *command.params.get(index).filter(|it| !it.contains(','))?;
        (target.starts_with(PREFIX) || may_be_nick && !target.starts_with('#')).then_some(target)
    }

    pub fn has(&self, channel: &str) -> bool {
        self.by_id(channel).is_some()
            || self
                .seats
                .values()
                .any(|it| it.is_channel() && it.name.eq_ignore_ascii_case(channel))
    }

    /// The room whose id a `channel` ends in. A client may know it by an older name.
    fn by_id(&self, channel: &str) -> Option<&Seat> {
        let name = channel.strip_prefix(PREFIX)?;
        let id = find("room", name, self.seats.keys().map(|it| it.0)).ok()?;
        if !name.contains(PART) {
            return self.seats.get(&(id, ChannelId::GENERAL)).filter(|it| it.is_channel());
        }
        let part = seat::part_of(name)?.to_ascii_lowercase();
        self.seats.values().find(|it| {
            it.room.id == id && it.part.is_some() && seat::part_of(&it.name) == Some(&part)
        })
    }

    /// The direct room with the account whose id a `nick` ends in. That may have another name by now.
    fn by_peer(&self, nick: &str) -> Option<&Seat> {
        let peers = self.seats.values().filter_map(|it| it.room.peer);
        let peer = find("account", nick.rsplit_once('|')?.1, peers).ok()?;
        self.seats.values().find(|it| it.room.peer == Some(peer))
    }

    pub fn is_busy(&self) -> bool {
        self.command.is_some()
    }

    /// Whether the client is about to be put in its rooms, as it has just logged in.
    pub fn is_starting(&self) -> bool {
        self.hold_up.is_none() && self.reader.is_starting()
    }

    /// Why the client could not be put in its rooms so far. Until it is, nothing may be said of them.
    pub fn unknown(&self) -> Option<&Refusal> {
        self.hold_up.as_ref().filter(|_| self.reader.is_starting())
    }

    /// Whether the answer to a `command` that has no [`target`](Self::target) depends on the rooms.
    pub fn concern(command: &Command) -> bool {
        match (&*command.verb, &command.params[..]) {
            ("CHATHISTORY", [first, ..]) => first.eq_ignore_ascii_case("TARGETS"),
            ("JOIN", params) => params.concat().contains(PREFIX),
            ("LIST", _) | ("INVITE", []) => true,
            _ => false,
        }
    }

    pub fn obey(&mut self, command: &Command, target: &str, label: Label, out: &Output) {
        // The name may have passed to another user since the last news.
        let named = self.seats.values_mut().filter(|it| it.name.eq_ignore_ascii_case(target));
        named.for_each(|seat| seat.follow_peer(&self.reader.caller, &out.node));
        let answer = Task::new(self, command, target, out.node).run();
        self.command = Some(answer.map(|task| Event::Answer(label, task)).boxed());
    }

    /// Has `answer` write the response to `command`, once [`list`](Self::list) is up to date or cannot be.
    pub fn count_members(
        &mut self,
        command: &Command,
        label: Label,
        out: &Output,
        answer: impl FnOnce(&Self, Option<Refusal>, &mut Output) + Send + Sync + 'static,
    ) {
        let mut task = Task::new(self, command, "", out.node);
        self.command = Some(Box::pin(async move {
            let refusal = task.count_members().await.err();
            task.then(|rooms, out| answer(rooms, refusal, out));
            Event::Answer(label, task.into())
        }));
    }

    /// Safe to cancel. The event must be given to [`on_event`](Self::on_event) before the next call.
    pub async fn next(&mut self) -> Event {
        self.command.as_mut().unwrap_or(&mut self.news).await
    }

    pub fn on_event(&mut self, event: Event, out: &mut Output) {
        match event {
            Event::Answer(label, task) => {
                self.command = None;
                task.answer(label, self, out);
            }
            Event::News(news) => {
                match (news, self.hold_up.is_some()) {
                    (Ok(news), _) => self.on_news(*news, out),
                    (Err(refusal), is_told) => {
                        tell((!is_told).then(|| format!("Your rooms are held up: {refusal}")), out);
                        self.hold_up = Some(refusal);
                    }
                }
                self.listen();
            }
            Event::NoAccount => {
                self.hold_up = None;
                tell([news::LIVE_AGAIN], out);
                self.listen();
            }
        }
    }

    /// The name, the number of members and the topic of each that is a channel.
    pub fn list(&self) -> impl Iterator<Item = (&str, usize, &str)> {
        let channels = self.seats.values().filter(|it| it.is_channel());
        channels.map(|it| (&*it.name, it.count, &*it.room.description))
    }

    /// The channels that the user is invited to.
    pub fn invitations(&self) -> impl Iterator<Item = String> {
        let all = self.invitations.iter().filter(|it| it.kind != rooms::Kind::Direct);
        all.map(|it| seat::channel(&it.room_name, it.room))
    }

    /// Each that has messages, with the time of its latest.
    pub fn latest(&self) -> impl Iterator<Item = (Key, String)> {
        let seats = self.seats.values().filter(|it| it.latest > Position::ZERO);
        seats.map(|it| (Key { sent_at: it.latest.time(), id: it.room.id.0 }, it.name.clone()))
    }

    /// Drops any news that is on its way, and asks anew.
    fn listen(&mut self) {
        self.news = self.reader.clone().listen(REST * u32::from(self.hold_up.is_some()));
    }
}

impl Told {
    fn add(&mut self, id: RecordId) {
        if self.0.len() == MAX_TOLD {
            self.0.pop_front();
        }
        self.0.push_back(id);
    }

    /// Returns whether it was there.
    fn remove(&mut self, id: RecordId) -> bool {
        self.0.iter().position(|it| *it == id).and_then(|at| self.0.remove(at)).is_some()
    }
}

pub fn refuse_in_list(room: &str, out: &mut Output) {
    out.reply(numeric::TOO_MANY_TARGETS, &[room, ONE_AT_A_TIME]);
}

/// Notices from the service. A long line, such as an export, takes several.
fn tell(lines: impl IntoIterator<Item = impl AsRef<str>>, out: &mut Output) {
    const ROOM: usize = 400;
    for line in lines {
        let mut rest = line.as_ref();
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(ROOM));
            out.notice_from(SERVICE, piece);
        }
    }
}
