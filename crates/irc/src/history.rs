//! `CHATHISTORY`. Every form is one or more scans of a range of keys, which run together.
//!
//! `AFTER` and `LATEST` also owe what came late. They read that from a cursor: where the connection's last
//! answer ended, or else the one that the channel's [trail](Trail) has for the named message.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included};
use std::ops::RangeBounds;
use std::time::Duration;

use ::client::wire::{Request, Start, Tag};
use ::client::{Code, Refusal};
use base::{Key, Message, NodeId, TopicId};
use mesh::{Cursor, Page};
use sessions::{Blocked, Session};
use trail::millisecond;
use users::Lease;

use super::Post;
use super::channels::MAX_CHANNELS;
use super::client::Client;
use super::names::{self, CHANNEL_RULE, Channel};
use super::output::{Label, Output};

pub const MAX_MESSAGES: usize = 200;
/// Clients take a short answer for the end of history, so a short page is followed by more.
const MAX_PAGES: u32 = 16;
/// Pages with blocked messages count apart, up to two million messages.
const MAX_BLOCKED_PAGES: u32 = 4000;
pub const INCOMPLETE: &str =
    "Too few stores answered, so messages may be missing from this history";
/// The most late messages in one answer.
const MAX_LATE: usize = 500;
const TOO_LATE: &str = "More messages came late than fit in one answer; ask from an earlier time";
const NO_TRAIL: &str = "You may not have been in this channel here when that message came, so late ones \
    may be missing; ask from an earlier time";
/// A message is held as found, as written, and while it is tagged.
const COPIES: usize = 3;
const VERB: &str = "CHATHISTORY";
pub const USAGE: &str = "Expected a subcommand, a channel, msgid=ID or timestamp=TIME, and a limit";

pub struct Query {
    label: Label,
    subcommand: String,
    subject: Subject,
    scans: Vec<Scan>,
    /// Where the channel's trail was when it began.
    position: u64,
}

enum Subject {
    Messages(Channel),
    /// The joined channels whose latest message lies in this window, and those of these rooms.
    Targets(Window, Vec<(Key, String)>),
}

/// Up to `limit` messages between two bounds.
#[derive(Clone, Copy)]
struct Window {
    after: Key,
    before: Bound<Key>,
    /// Whether the messages are the oldest of the range, not the newest.
    forwards: bool,
    limit: usize,
    /// The client may go on from a time, which names a whole millisecond. So the answer must not
    /// end inside one, even if that takes it past the limit.
    by_time: bool,
    /// The client has seen the message at `after`, and also wants the *late* ones: those that were
    /// stamped before it, and that it may not have had by then.
    seen: Option<Point>,
}

/// Where an answer ended that a client may go on from.
pub struct Edge {
    channel: Channel,
    key: Key,
    /// The place just after it. Only that knows what the answer lacked, whose keepers were not read at one moment.
    cursor: Cursor,
    /// The answer has also made up for what its channel had yet to show.
    has_late: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Messages,
    /// Late ones alone, once the newest have been read.
    Late {
        has_begun: bool,
    },
    /// Too little is known of the client, which must be warned if the window has any message but the named one.
    Warning {
        has_named: bool,
    },
}

struct Scan {
    tag: Tag,
    channel: Channel,
    topic: TopicId,
    window: Window,
    found: BTreeMap<Key, Post>,
    late: BTreeMap<Key, Post>,
    /// They would be repeats, and not late.
    had: Vec<Key>,
    /// For those, and the lines that they become.
    memory: Vec<Lease>,
    /// Where the last page was asked from.
    cursor: Cursor,
    /// The place after the newest message that it has taken.
    reached: Option<Cursor>,
    purpose: Purpose,
    pages: u32,
    blocked_pages: u32,
    /// A whole page has been refused, so it takes what there is.
    is_partial: bool,
    is_complete: bool,
    /// Why it may have left late messages out.
    lacks_late: Option<&'static str>,
    result: Option<Result<(), Refusal>>,
}

/// The keys that a reference covers: one for a message, a millisecond's worth for a time.
#[derive(Clone, Copy)]
struct Point {
    first: Key,
    last: Key,
}

impl Point {
    const START: Self = Self { first: Key::MIN, last: Key::MIN };
    const END: Self = Self { first: Key::MAX, last: Key::MAX };

    fn parse(text: &str) -> Option<Self> {
        match text.split_once('=')? {
            ("msgid", id) => names::parse_msgid(id).map(|key| Self { first: key, last: key }),
            ("timestamp", time) => names::parse_time(time).map(|at| Self {
                first: Key::first_at(at),
                last: Key { sent_at: at + Duration::from_micros(999), ..Key::MAX },
            }),
            _ => None,
        }
    }

    /// The first `limit` messages on the way from this point to `end`, without either.
    fn towards(self, end: Self, limit: usize) -> Window {
        let forwards = self.first <= end.first;
        let (older, newer) = if forwards { (self, end) } else { (end, self) };
        let (after, before) = (older.last, Excluded(newer.first));
        Window { after, before, forwards, limit, by_time: false, seen: None }
    }
}

impl Window {
    /// `params` are those after the target.
    fn parse(subcommand: &str, params: &[&str]) -> Option<Vec<Self>> {
        let (limit, points) = params.split_last()?;
        let limit = limit.parse::<usize>().ok().filter(|&limit| limit > 0)?.min(MAX_MESSAGES);
        let by_time = !points.first()?.starts_with("msgid=");
        let (start, end) = match (subcommand, points) {
            ("LATEST", ["*"]) => (Point::END, Point::START),
            ("LATEST", [since]) => {
                let since = Point::parse(since)?;
                let late = Self { seen: Some(since), ..since.towards(Point::END, 0) };
                return Some(vec![late, Self { by_time, ..Point::END.towards(since, limit) }]);
            }
            ("BEFORE", [point]) => (Point::parse(point)?, Point::START),
            ("AFTER", [point]) => (Point::parse(point)?, Point::END),
            ("BETWEEN" | "TARGETS", [start, end]) => (Point::parse(start)?, Point::parse(end)?),
            ("AROUND", [point]) => {
                let point = Point::parse(point)?;
                let older = point.towards(Point::START, limit.div_ceil(2));
                let older = Self { before: Included(point.last), by_time, ..older };
                return Some(vec![older, Self { by_time, ..point.towards(Point::END, limit / 2) }]);
            }
            _ => return None,
        };
        let seen = (subcommand == "AFTER").then_some(start);
        Some(vec![Self { by_time, seen, ..start.towards(end, limit) }])
    }

    fn contains(&self, key: &Key) -> bool {
        (Excluded(self.after), self.before).contains(key)
    }

    fn start(&self) -> Key {
        match self.before {
            Included(key) | Excluded(key) if !self.forwards => key,
            _ => self.after,
        }
    }
}

impl Client {
    pub(super) fn query(&mut self, params: &[&str], label: Label, out: &mut Output) {
        let subcommand = params.first().unwrap_or(&"*").to_ascii_uppercase();
        let skipped = if subcommand == "TARGETS" { 1 } else { 2 };
        let Some(windows) = params.get(skipped..).and_then(|it| Window::parse(&subcommand, it))
        else {
            return out
                .respond(label, |out| out.fail(VERB, "INVALID_PARAMS", &[&subcommand, USAGE]));
        };
        let (subject, plan): (_, Vec<_>) = if subcommand == "TARGETS" {
            let latest = |channel: &Channel| (channel.clone(), Point::END.towards(Point::START, 1));
            if let Some(refusal) = self.rooms.unknown() {
                warn_of_gap("*", &format!("Your rooms are left out: {refusal}"), out);
            }
            let subject = Subject::Targets(windows[0], self.rooms.latest().collect());
            (subject, self.channels.joined().map(latest).collect())
        } else if let Some(channel) = Channel::parse(params[1]) {
            let plan = windows.into_iter().map(|window| (channel.clone(), window)).collect();
            (Subject::Messages(channel), plan)
        } else {
            let details = [&subcommand, params[1], CHANNEL_RULE];
            return out.respond(label, |out| out.fail(VERB, "INVALID_TARGET", &details));
        };
        let position = match &subject {
            Subject::Messages(channel) => self.session.trail_position(channel.id(&self.session)),
            Subject::Targets(..) => 0,
        };
        let scans = plan.into_iter().flat_map(|(it, window)| self.scan(it, window)).collect();
        self.queries.push_back(Query { label, subcommand, subject, scans, position });
        self.answer_queries(out);
    }

    /// Starts the scans that `window` takes.
    fn scan(&mut self, channel: Channel, mut window: Window) -> Vec<Scan> {
        let (topic, mut plan) = (channel.id(&self.session), Vec::new());
        let place = window.seen.and_then(|named| self.place(&channel, named));
        if let Some(named) = window.seen {
            let gap = self.session.note_named(topic, named.first);
            let gap = gap.filter(|_| self.edge(&channel, named).is_none());
            if let Some(last) = if place.is_none() { Some(named.last) } else { gap } {
                let older =
                    Window { before: Included(last), ..Point::END.towards(Point::START, 2) };
                plan.push((Purpose::Warning { has_named: place.is_none() }, older, None));
            }
        }
        window.after = place.as_ref().map_or(window.after, |it| it.0);
        match (window.limit, place.map(|it| it.1)) {
            (0, None) => {}
            // A lap may leave late messages for a later page, and a scan for those alone reads no further.
            (0, Some(it)) => {
                plan.push((Purpose::Late { has_begun: false }, window, Some(it.afresh())))
            }
            (_, cursor) => plan.push((Purpose::Messages, window, cursor)),
        }
        let start = |(purpose, window, cursor): (_, Window, Option<_>)| {
            let cursor = cursor.unwrap_or_else(|| Cursor::at(topic, window.start()));
            let mut scan =
                Scan::new(self.new_tag(), (channel.clone(), topic), purpose, window, cursor);
            if let Some(Point { first, last }) = window.seen {
                scan.had = self.session.shown_on_trail(topic, first..=last, MAX_LATE);
            }
            if !matches!(purpose, Purpose::Late { .. }) {
                scan.read(&mut self.session);
            }
            scan
        };
        plan.into_iter().map(start).collect()
    }

    /// The last key of a client that has seen the `named` message, and a cursor before all that it may lack.
    ///
    /// A time names any message of its millisecond, so all but the first may be new to the client.
    /// But one that goes on from the edge of its last answer has had those.
    fn place(&self, channel: &Channel, named: Point) -> Option<(Key, Cursor)> {
        let (keys, edge) = (named.first..=named.last, self.edge(channel, named));
        let on_trail = match edge {
            Some(Edge { has_late: true, .. }) => None,
            _ => self.session.find_on_trail(channel.id(&self.session), keys),
        };
        let cursor = on_trail.or_else(|| Some(edge?.cursor.clone()))?;
        Some((edge.map_or(named.last, |it| it.key), cursor))
    }

    /// Where this connection's last answer ended, if that was with the `named` message.
    fn edge(&self, channel: &Channel, named: Point) -> Option<&Edge> {
        let keys = named.first..=named.last;
        self.edges.iter().find(|it| it.channel == *channel && keys.contains(&it.key))
    }

    pub(super) fn on_page(&mut self, tag: Tag, page: Result<Page, Refusal>, out: &mut Output) {
        let mut scans = self.queries.iter_mut().flat_map(|query| &mut query.scans);
        let Some(scan) = scans.find(|scan| scan.tag == tag) else { return };
        if page.as_ref().is_err_and(|it| it.code == Code::Unavailable) && !scan.is_partial {
            scan.is_partial = true;
            return scan.read(&mut self.session);
        }
        let (before, blocked) = (scan.size(), self.session.blocked());
        let next = page.map(|page| scan.take(page, &blocked, &out.node)).and_then(|next| {
            let memory = self.session.lease(COPIES * scan.size().saturating_sub(before));
            scan.memory
                .extend(memory.inspect_err(|_| (scan.found, scan.late) = Default::default())?);
            Ok(next)
        });
        match next {
            Ok(None) => scan.result = Some(Ok(())),
            Ok(Some(_)) if scan.pages >= MAX_PAGES || scan.blocked_pages >= MAX_BLOCKED_PAGES => {
                let message = "this took too many reads; ask for less";
                scan.result = Some(Err(Refusal::new(Code::Unavailable, message)));
            }
            Ok(Some(cursor)) => {
                scan.cursor = cursor;
                scan.read(&mut self.session);
            }
            Err(refusal) => scan.result = Some(Err(refusal)),
        }
        self.answer_queries(out);
    }

    fn answer_queries(&mut self, out: &mut Output) {
        self.queries.iter_mut().for_each(|query| query.look_for_late(&mut self.session));
        let is_done = |query: &mut Query| query.scans.iter().all(|scan| scan.result.is_some());
        while let Some(query) = self.queries.pop_front_if(is_done) {
            let edge = query.edge();
            query.note_shown(&self.session, edge.as_ref());
            if let Some(edge) = edge {
                self.edges.retain(|it| it.channel != edge.channel);
                self.edges.truncate(MAX_CHANNELS - 1);
                self.edges.insert(0, edge);
            }
            query.answer(out);
        }
    }
}

impl Channel {
    pub(super) fn id(&self, session: &Session) -> TopicId {
        session.topic(self.topic()).expect("a channel's name is a valid topic").id()
    }
}

impl Scan {
    fn new(
        tag: Tag,
        (channel, topic): (Channel, TopicId),
        purpose: Purpose,
        window: Window,
        cursor: Cursor,
    ) -> Self {
        Self {
            tag,
            channel,
            topic,
            window,
            found: BTreeMap::new(),
            late: BTreeMap::new(),
            had: Vec::new(),
            memory: Vec::new(),
            cursor,
            reached: None,
            purpose,
            pages: 0,
            blocked_pages: 0,
            is_partial: false,
            is_complete: true,
            lacks_late: None,
            result: None,
        }
    }

    fn read(&self, session: &mut Session) {
        let cursor = self.cursor.encode();
        let room = match self.window.limit.saturating_sub(self.found.len()) {
            // Late messages take up room too.
            _ if !self.late.is_empty() || self.is_behind() => MAX_MESSAGES,
            0 if self.found.is_empty() => 1,
            0 => MAX_MESSAGES,
            // One more shows where a millisecond ends.
            room => room + usize::from(self.window.by_time),
        } as u32;
        // A page before a cursor includes the message at it, which may be outside the window.
        let (start, limit) = match self.window.forwards {
            true => (Start::After(&cursor), room),
            false => (Start::Before(&cursor), room + 1),
        };
        let (topic, partial) = (self.channel.topic(), self.is_partial);
        match self.blocked_pages {
            0 => session.request(self.tag, Request::History { topic, start, limit, partial }),
            _ => session.read_past_blocked(self.tag, topic, start, partial),
        }
    }

    /// Returns where to read on, unless the scan is complete.
    fn take(&mut self, mut page: Page, blocked: &Blocked, here: &NodeId) -> Option<Cursor> {
        let window = self.window;
        if !window.forwards {
            page.messages.reverse();
        }
        self.is_complete &= page.complete;
        if let Purpose::Warning { has_named } = self.purpose {
            let is_older = |it: &Message| millisecond(&it.key) < millisecond(&window.start());
            let has_others = page.more || page.messages.len() > usize::from(has_named);
            self.lacks_late =
                (has_others || page.messages.iter().any(is_older)).then_some(NO_TRAIL);
            return None;
        }
        let is_shown = |message: &Message| !blocked.origins.contains(&message.origin);
        match page.messages.iter().all(is_shown) {
            true => self.pages += 1,
            false => self.blocked_pages += 1,
        }
        let is_late = |key: Key| window.seen.is_some() && key <= window.after;
        let is_owed = |key: Key| {
            is_late(key)
                && window.seen.is_some_and(|it| it.first != key)
                && !self.had.contains(&key)
        };
        for message in page.messages.iter().filter(|it| is_owed(it.key) && is_shown(it)) {
            self.late.insert(message.key, Post::new(self.channel.topic(), message, here));
        }
        let last = page.messages.last().map(|message| message.key);
        let is_long = self.pages >= MAX_PAGES / 2;
        if (self.late.len() > MAX_LATE || is_long && page.more) && last.is_some_and(is_late) {
            return Some(self.give_up_late());
        }
        if !window.forwards {
            self.reached.get_or_insert_with(|| page.newer.clone());
        }
        for (at, message) in
            page.messages.iter().enumerate().filter(|it| window.contains(&it.1.key))
        {
            if self.found.len() >= window.limit && self.is_past_the_edge(message.key) {
                return None;
            }
            if is_shown(message) {
                self.found.insert(message.key, Post::new(self.channel.topic(), message, here));
                self.reached = page.cursors.get(at).cloned().or(self.reached.take());
            }
        }
        if window.forwards {
            self.reached = Some(page.newer.clone());
        }
        let past_the_end = last.is_some_and(|last| match window.forwards {
            true => !(Bound::Unbounded, window.before).contains(&last),
            false => last <= window.after,
        });
        let next = match last {
            _ if !window.forwards => page.older,
            // Such a page's own cursor skips nothing, and so need not move on.
            Some(last) if !page.complete => Some(Cursor::at(self.topic, last.max(window.after))),
            _ => Some(page.newer),
        };
        let has_room = window.by_time || self.found.len() < window.limit.max(1);
        next.filter(|_| page.more && !past_the_end && has_room)
    }

    /// Whether it has yet to read past the named message.
    fn is_behind(&self) -> bool {
        self.window.seen.is_some_and(|named| self.cursor.last_key() < named.first)
    }

    /// So many are mostly repeats, and must not crowd out the rest.
    fn give_up_late(&mut self) -> Cursor {
        (self.lacks_late, self.window.seen, self.pages) = (Some(TOO_LATE), None, 0);
        self.late.clear();
        Cursor::at(self.topic, self.window.after)
    }

    /// Whether the answer may end before `key`. A page read forwards can go back, for a late message.
    fn is_past_the_edge(&self, key: Key) -> bool {
        let is_tied = |edge| self.window.by_time && millisecond(edge) == millisecond(&key);
        self.edge().is_none_or(|edge| (key > *edge) == self.window.forwards && !is_tied(edge))
    }

    fn size(&self) -> usize {
        self.found.values().chain(self.late.values()).map(Post::size).sum()
    }

    /// The last message found, in the direction of the scan.
    fn edge(&self) -> Option<&Key> {
        let mut keys = self.found.keys();
        if self.window.forwards { keys.next_back() } else { keys.next() }
    }

    /// The standard allows messages past the limit as the context of the one before them.
    fn write(&self, out: &mut Output) {
        let Window { limit, forwards, .. } = self.window;
        self.late.values().for_each(|post| out.context(post));
        let first_extra = if forwards { limit } else { 1 };
        let extra = first_extra..first_extra + self.found.len().saturating_sub(limit);
        for (index, post) in self.found.values().enumerate() {
            if extra.contains(&index) { out.context(post) } else { out.post(post) }
        }
    }
}

impl Query {
    /// The client will name the newest message, and is then taken to have had all that came before it. So
    /// late ones are looked for only once that has been read.
    fn look_for_late(&mut self, session: &mut Session) {
        let [.., late, newest] = &mut self.scans[..] else { return };
        if let Some(result) = &newest.result
            && let Purpose::Late { has_begun: has_begun @ false } = &mut late.purpose
        {
            *has_begun = true;
            match result.is_ok() && newest.is_complete {
                true => late.read(session),
                false => late.result = Some(Ok(())),
            }
        }
    }

    fn edge(&self) -> Option<Edge> {
        let is_whole = |scan: &Scan| scan.result == Some(Ok(())) && scan.is_complete;
        let goes_on = |it: &&Scan| it.window.forwards || self.subcommand == "LATEST";
        let scan = self.scans.last().filter(goes_on).filter(|_| self.scans.iter().all(is_whole))?;
        let has_late = self.subcommand == "AFTER" || self.scans[0].purpose != Purpose::Messages;
        let (key, cursor) = (*scan.found.keys().next_back()?, scan.reached.clone()?);
        Some(Edge { channel: scan.channel.clone(), key, cursor, has_late })
    }

    /// Its messages may overtake the channel's, which the trail must know.
    fn note_shown(&self, session: &Session, edge: Option<&Edge>) {
        let keys = self.scans.iter().flat_map(|it| it.found.keys().chain(it.late.keys()));
        if let (Subject::Messages(_), Some(&key)) = (&self.subject, keys.max()) {
            session.note_shown(self.scans[0].topic, key, self.position, edge.map(|it| &it.cursor));
        }
        if let ("LATEST", [scan], Some(_)) = (&*self.subcommand, &self.scans[..], edge)
            && scan.found.len() < scan.window.limit
        {
            session.note_whole_history(scan.topic);
        }
    }

    fn answer(self, out: &mut Output) {
        let Self { label, subcommand, subject, scans, .. } = self;
        for Scan { channel, result, .. } in &scans {
            if let Some(Err(refusal)) = result {
                let details = [&subcommand, channel.name(), &refusal.to_string()];
                return out.respond(label, |out| out.fail(VERB, "MESSAGE_ERROR", &details));
            }
        }
        let mut incomplete: Vec<_> =
            scans.iter().filter(|scan| !scan.is_complete).map(|scan| scan.channel.name()).collect();
        incomplete.dedup();
        incomplete.into_iter().for_each(|channel| warn_of_gap(channel, INCOMPLETE, out));
        let batch = match &subject {
            Subject::Messages(channel) => out.open(label, &["chathistory", channel.name()]),
            Subject::Targets(..) => out.open(label, &["draft/chathistory-targets"]),
        };
        out.within(batch, |out| match subject {
            Subject::Messages(_) => scans.iter().for_each(|scan| scan.write(out)),
            Subject::Targets(window, rooms) => list_targets(&scans, &rooms, window, out),
        });
        out.close(batch);
        for (channel, why) in scans.iter().filter_map(|it| Some((&it.channel, it.lacks_late?))) {
            out.send("WARN", &[VERB, "LATE_MESSAGES", channel.name(), why]);
        }
        out.held.extend(scans.into_iter().flat_map(|scan| scan.memory));
    }
}

pub fn warn_of_gap(target: &str, text: &str, out: &mut Output) {
    match out.caps.knows_fail() {
        true => out.send("WARN", &[VERB, "INCOMPLETE", target, text]),
        false => out.send("NOTICE", &[target, text]),
    }
}

fn list_targets(scans: &[Scan], rooms: &[(Key, String)], window: Window, out: &mut Output) {
    let latest =
        scans.iter().flat_map(|scan| scan.found.keys().map(|key| (key, scan.channel.name())));
    let latest = latest.chain(rooms.iter().map(|(key, name)| (key, &**name)));
    let targets: BTreeMap<_, _> = latest.filter(|(key, _)| window.contains(key)).collect();
    let mut times = targets.keys().copied().map(millisecond);
    let within = match window.forwards {
        true => 0..=times.nth(window.limit - 1).unwrap_or(u64::MAX),
        false => times.nth_back(window.limit - 1).unwrap_or(0)..=u64::MAX,
    };
    for (key, channel) in targets.into_iter().filter(|(key, _)| within.contains(&millisecond(key)))
    {
        out.send(VERB, &["TARGETS", channel, &names::time(key.sent_at)]);
    }
}
