//! `CHATHISTORY`. Every form is one or more scans of a range of keys, which run together.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included};
use std::ops::RangeBounds;
use std::time::Duration;

use ::client::wire::{Request, Start, Tag};
use ::client::{Code, Refusal};
use base::{Key, Message, NodeId, TopicId};
use mesh::{Cursor, Page};
use tokio::time::Instant;

use super::Post;
use super::channels::MAX_CHANNELS;
use super::client::Client;
use super::names::{self, CHANNEL_RULE, Channel};
use super::output::{Label, Output};
use crate::Blocked;
use crate::service::{Lease, Session};

pub const MAX_MESSAGES: usize = 200;
/// Clients take a short answer for the end of history, so a short page is followed by more.
const MAX_PAGES: u32 = 16;
/// Pages with blocked messages count apart, up to two million messages.
const MAX_BLOCKED_PAGES: u32 = 4000;
const INCOMPLETE: &str = "Too few stores answered, so messages may be missing from this history";
/// The most late messages in one answer.
const MAX_LATE: usize = 500;
const TOO_LATE: &str = "More messages came late than fit in one answer; ask from an earlier time";
const UNDATED: &str =
    "Too few stores saw that message come, so late ones may be missing; ask from an earlier time";
/// A lap puts off what comes late meanwhile. One who names a message is given that for a little longer.
const LAP_LIFE: Duration = Duration::from_secs(10);
/// A message is held as found, as written, and while it is tagged.
const COPIES: usize = 3;
const VERB: &str = "CHATHISTORY";
const USAGE: &str = "Expected a subcommand, a channel, msgid=ID or timestamp=TIME, and a limit";

pub struct Query {
    label: Label,
    subcommand: String,
    subject: Subject,
    scans: Vec<Scan>,
}

enum Subject {
    Messages(Channel),
    /// The joined channels whose latest message lies in this window.
    Targets(Window),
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
    seen: Option<Seen>,
}

#[derive(Clone, Copy, PartialEq)]
enum Seen {
    /// For all that is known, in a channel, where it may have overtaken others.
    Live,
    /// That has brought too many, so it gets only those of the last second.
    Lately,
}

/// Where an answer that was read forwards ended.
pub struct Edge {
    channel: Channel,
    key: Key,
    /// The place just after it. Only that knows what the answer lacked, whose keepers were not read at one moment.
    cursor: Option<Cursor>,
    /// No lap of that cursor began before this.
    began: Instant,
}

struct Scan {
    tag: Tag,
    channel: Channel,
    topic: TopicId,
    window: Window,
    found: BTreeMap<Key, Post>,
    late: BTreeMap<Key, Post>,
    /// For those, and the lines that they become.
    memory: Vec<Lease>,
    /// Where the last page was asked from.
    cursor: Cursor,
    /// Reading forwards: the place after all that it has taken.
    reached: Option<Cursor>,
    began: Instant,
    /// It is for late messages alone, and has yet to begin.
    is_waiting: bool,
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
                let late = Self { seen: Some(Seen::Live), ..since.towards(Point::END, 0) };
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
        let seen = (subcommand == "AFTER").then_some(Seen::Live);
        Some(vec![Self { by_time, seen, ..start.towards(end, limit) }])
    }

    /// Whether it asks for what follows the `edge` of an earlier answer.
    fn goes_on_from(&self, edge: &Edge) -> bool {
        let is_tied = self.is_after_a_time() && millisecond(&edge.key) == millisecond(&self.after);
        self.seen.is_some() && (is_tied || edge.key == self.after)
    }

    fn is_after_a_time(&self) -> bool {
        self.after.id == Key::MAX.id
    }

    fn cursor(&self, topic: TopicId) -> Cursor {
        match self.seen {
            Some(Seen::Live) => Cursor::since(topic, self.start()),
            Some(Seen::Lately) => Cursor::since_read(topic, self.start()),
            None => Cursor::at(topic, self.start()),
        }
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
            (Subject::Targets(windows[0]), self.channels.joined().map(latest).collect())
        } else if let Some(channel) = Channel::parse(params[1]) {
            let plan = windows.into_iter().map(|window| (channel.clone(), window)).collect();
            (Subject::Messages(channel), plan)
        } else {
            let details = [&subcommand, params[1], CHANNEL_RULE];
            return out.respond(label, |out| out.fail(VERB, "INVALID_TARGET", &details));
        };
        let start = |(channel, window): (Channel, Window)| {
            let tag = self.new_tag();
            let edge =
                self.edges.iter().find(|it| it.channel == channel && window.goes_on_from(it));
            Scan::start(tag, channel, window, edge, &mut self.session)
        };
        let plan = plan.into_iter().filter(|(_, window)| window.limit > 0 || window.seen.is_some());
        let scans = plan.map(start).collect();
        self.queries.push_back(Query { label, subcommand, subject, scans });
        self.answer_queries(out);
    }

    pub(super) fn on_page(&mut self, tag: Tag, page: Result<Page, Refusal>, out: &mut Output) {
        let mut scans = self.queries.iter_mut().flat_map(|query| &mut query.scans);
        let Some(scan) = scans.find(|scan| scan.tag == tag) else { return };
        if page.as_ref().is_err_and(|it| it.code == Code::Unavailable) && !scan.is_partial {
            scan.settle_for_less();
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
            if let Some(edge) = query.edge() {
                self.edges.retain(|it| it.channel != edge.channel);
                self.edges.truncate(MAX_CHANNELS - 1);
                self.edges.insert(0, edge);
            }
            query.answer(out);
        }
    }
}

impl Scan {
    /// A time names any message of its millisecond, so all but the first may be new to the client.
    /// But one that goes on from the `edge` of its last answer has had them.
    fn start(
        tag: Tag,
        channel: Channel,
        window: Window,
        edge: Option<&Edge>,
        session: &mut Session,
    ) -> Self {
        let window = edge.map_or(window, |it| Window { after: it.key, ..window });
        let topic = session.topic(channel.topic()).expect("a channel's name is a valid topic");
        let cursor = edge.and_then(|it| it.cursor.clone());
        // A lap may leave late messages for a later page, and a scan for those alone reads no further.
        let keeps_laps = cursor.is_some() && window.limit > 0;
        let began = edge.map(|it| it.began).filter(|it| keeps_laps && it.elapsed() < LAP_LIFE);
        let cursor = if began.is_some() { cursor } else { cursor.map(Cursor::afresh) };
        let scan = Self {
            tag,
            channel,
            topic: topic.id(),
            window,
            found: BTreeMap::new(),
            late: BTreeMap::new(),
            memory: Vec::new(),
            cursor: cursor.unwrap_or(window.cursor(topic.id())),
            reached: None,
            began: began.unwrap_or_else(Instant::now),
            is_waiting: window.limit == 0,
            pages: 0,
            blocked_pages: 0,
            is_partial: false,
            is_complete: true,
            lacks_late: None,
            result: None,
        };
        if !scan.is_waiting {
            scan.read(session);
        }
        scan
    }

    fn settle_for_less(&mut self) {
        self.is_partial = true;
        // Only enough keepers together can say which messages are late.
        if self.window.seen.is_some() && self.cursor == self.window.cursor(self.topic) {
            (self.cursor, self.is_complete) = (Cursor::at(self.topic, self.window.start()), false);
        }
    }

    fn read(&self, session: &mut Session) {
        let cursor = self.cursor.encode();
        let room = match self.window.limit.saturating_sub(self.found.len()) {
            // Late messages take up room too.
            _ if !self.late.is_empty() => MAX_MESSAGES,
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
        self.lacks_late = self.lacks_late.or(page.may_lack_late().then_some(UNDATED));
        let is_shown = |message: &Message| !blocked.origins.contains(&message.origin);
        match page.messages.iter().all(is_shown) {
            true => self.pages += 1,
            false => self.blocked_pages += 1,
        }
        let is_late = |key: Key| window.seen.is_some() && key <= window.after;
        for message in page.messages.iter().filter(|it| is_late(it.key) && is_shown(it)) {
            self.late.insert(message.key, Post::new(self.channel.topic(), message, here));
        }
        let last = page.messages.last().map(|message| message.key);
        let is_long = window.seen == Some(Seen::Live) && self.pages >= MAX_PAGES / 2;
        if (self.late.len() > MAX_LATE || is_long && page.more) && last.is_some_and(is_late) {
            return Some(self.want_fewer_late());
        }
        for (at, message) in
            page.messages.iter().enumerate().filter(|it| window.contains(&it.1.key))
        {
            if self.found.len() >= window.limit && self.is_past_the_edge(message.key) {
                return None;
            }
            if is_shown(message) {
                self.found.insert(message.key, Post::new(self.channel.topic(), message, here));
                self.reached = page.cursors.get(at).cloned();
            }
        }
        self.reached = Some(page.newer.clone());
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

    /// Most of those that a channel may have had yet to show are repeats, and must not crowd out the rest.
    fn want_fewer_late(&mut self) -> Cursor {
        self.lacks_late = Some(TOO_LATE);
        if self.window.seen.take() == Some(Seen::Live) {
            (self.window.seen, self.pages) = (Some(Seen::Lately), 0);
            self.late.clear();
        }
        self.window.cursor(self.topic)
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
        let [late, newest] = &mut self.scans[..] else { return };
        if let Some(result) = &newest.result
            && std::mem::take(&mut late.is_waiting)
        {
            match result.is_ok() && newest.is_complete {
                true => late.read(session),
                false => late.result = Some(Ok(())),
            }
        }
    }

    fn edge(&self) -> Option<Edge> {
        let is_whole = |scan: &Scan| scan.result == Some(Ok(())) && scan.is_complete;
        let scan =
            self.scans.last().filter(|it| it.window.forwards && self.scans.iter().all(is_whole))?;
        // Only an answer with the late ones has made up for what its channel had yet to show.
        // A time that names no message has brought none, which the next answer then owes.
        let has_late = self.subcommand == "AFTER" && !scan.window.is_after_a_time();
        let cursor = scan.reached.clone().filter(|_| has_late);
        Some(Edge { channel: scan.channel.clone(), key: *scan.edge()?, cursor, began: scan.began })
    }

    fn answer(self, out: &mut Output) {
        let Self { label, subcommand, subject, scans } = self;
        for Scan { channel, result, .. } in &scans {
            if let Some(Err(refusal)) = result {
                let details = [&subcommand, channel.name(), &refusal.to_string()];
                return out.respond(label, |out| out.fail(VERB, "MESSAGE_ERROR", &details));
            }
        }
        let mut incomplete: Vec<_> =
            scans.iter().filter(|scan| !scan.is_complete).map(|scan| scan.channel.name()).collect();
        incomplete.dedup();
        for channel in incomplete {
            match out.caps.knows_fail() {
                true => out.send("WARN", &[VERB, "INCOMPLETE", channel, INCOMPLETE]),
                false => out.send("NOTICE", &[channel, INCOMPLETE]),
            }
        }
        let batch = match &subject {
            Subject::Messages(channel) => out.open(label, &["chathistory", channel.name()]),
            Subject::Targets(_) => out.open(label, &["draft/chathistory-targets"]),
        };
        out.within(batch, |out| match subject {
            Subject::Messages(_) => scans.iter().for_each(|scan| scan.write(out)),
            Subject::Targets(window) => list_targets(&scans, window, out),
        });
        out.close(batch);
        for (channel, why) in scans.iter().filter_map(|it| Some((&it.channel, it.lacks_late?))) {
            out.send("WARN", &[VERB, "LATE_MESSAGES", channel.name(), why]);
        }
        out.held.extend(scans.into_iter().flat_map(|scan| scan.memory));
    }
}

fn list_targets(scans: &[Scan], window: Window, out: &mut Output) {
    let latest = scans.iter().flat_map(|scan| scan.found.keys().map(|key| (key, &scan.channel)));
    let targets: BTreeMap<_, _> = latest.filter(|(key, _)| window.contains(key)).collect();
    let mut times = targets.keys().copied().map(millisecond);
    let within = match window.forwards {
        true => 0..=times.nth(window.limit - 1).unwrap_or(u64::MAX),
        false => times.nth_back(window.limit - 1).unwrap_or(0)..=u64::MAX,
    };
    for (key, channel) in targets.into_iter().filter(|(key, _)| within.contains(&millisecond(key)))
    {
        out.send(VERB, &["TARGETS", channel.name(), &names::time(key.sent_at)]);
    }
}

fn millisecond(key: &Key) -> u64 {
    key.sent_at.0 / 1000
}
