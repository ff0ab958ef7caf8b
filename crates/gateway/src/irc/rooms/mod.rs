//! Rooms in IRC. Each of the user's rooms is a channel that starts with `&`, which the client is put in
//! unasked, and a direct room is a talk with a nick. Commands become the calls that every protocol makes,
//! and those decide who may do what.
//!
//! | module | job |
//! |---|---|
//! | `task` | one command under way, and its refusals |
//! | `talk`, `members`, `history` | the calls that each command makes |
//! | `news` | tells the client what has happened |
//! | `seat`, `people` | a room and an account in IRC's terms |
//! | `words` | splits what is said to the service |

mod history;
mod members;
mod news;
mod people;
mod seat;
mod talk;
mod task;
mod words;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ::client::Refusal;
use base::{Key, Stamp};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rooms::{RecordId, RoomId};

use super::input::Command;
use super::numeric;
use super::output::{Label, Output};
use crate::service::chat::answer::Invitation;
use crate::service::chat::{Caller, find};
use news::{News, Reader};
use seat::Seat;
use task::Task;

pub const SERVICE: &str = "RoomServ";
pub const PREFIX: char = '&';
/// The pause after updates were refused.
const REST: Duration = Duration::from_secs(2);
const MAX_TOLD: usize = 1024;
const ONE_AT_A_TIME: &str = "Name one room and one nick at a time";

pub struct Rooms {
    reader: Reader,
    seats: BTreeMap<RoomId, Seat>,
    /// Those that the client has been told of.
    invitations: Vec<Invitation>,
    posts: Told,
    deletions: Told,
    /// Whether the client has been told that updates are refused, and that the network is held up.
    is_held_up: bool,
    is_cut_off: bool,
    news: BoxFuture<'static, Event>,
    /// Updates wait for it, so that the client's own message is known by the time they bring it.
    command: Option<BoxFuture<'static, Event>>,
}

pub enum Event {
    News(Result<Box<News>, Refusal>),
    Answer(Label, Box<Task>),
}

/// What the client has been told of ahead of the updates that bring it.
#[derive(Default)]
struct Told(VecDeque<RecordId>);

impl Rooms {
    pub fn new(caller: Caller) -> Self {
        let reader = Reader::new(caller);
        let news = reader.clone().listen(Duration::ZERO);
        let (seats, invitations, posts, deletions, is_held_up, is_cut_off, command) =
            Default::default();
        Self { reader, seats, invitations, posts, deletions, is_held_up, is_cut_off, news, command }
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
    }

    /// The room whose id a `channel` ends in. A client may know it by an older name.
    fn by_id(&self, channel: &str) -> Option<&Seat> {
        let id = find("room", channel.strip_prefix(PREFIX)?, self.seats.keys()).ok()?;
        self.seats.get(id).filter(|it| it.is_channel())
    }

    pub fn is_busy(&self) -> bool {
        self.command.is_some()
    }

    /// Whether the client is about to be put in its rooms, as it has just logged in.
    pub fn is_starting(&self) -> bool {
        !self.is_held_up && self.reader.is_starting()
    }

    pub fn obey(&mut self, command: &Command, target: &str, label: Label, out: &Output) {
        // The name may have passed to another user since the last news.
        let named = self.seats.values_mut().filter(|it| it.name.eq_ignore_ascii_case(target));
        named.for_each(|seat| seat.follow_peer(&self.reader.caller, &out.node));
        let answer = Task::new(self, command, target, out.node).run();
        self.command = Some(answer.map(|task| Event::Answer(label, task)).boxed());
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
                let was_held_up = std::mem::replace(&mut self.is_held_up, news.is_err());
                match news {
                    Ok(news) => self.on_news(*news, out),
                    Err(_) if was_held_up => {}
                    Err(refusal) => tell([format!("Your rooms are held up: {refusal}")], out),
                }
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
        let seats = self.seats.values().filter(|it| it.latest > 0);
        seats.map(|it| (Key { sent_at: Stamp(it.latest), id: it.room.id.0 }, it.name.clone()))
    }

    /// Drops any news that is on its way, and asks anew.
    fn listen(&mut self) {
        self.news = self.reader.clone().listen(REST * u32::from(self.is_held_up));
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
