//! A busy topic goes on in *chapters*: ordinary topics at other places of the ring, each leased for a time.
//!
//! An acknowledged message is at its topic's home, or in a chapter that every reader will find, whose
//! range includes it, and which it reached before that closed. Commands and replies pass through
//! here, and those of a topic without chapters are left as they are.
//!
//! | piece | job |
//! |---|---|
//! | [`planner`] | a keeper of the home names the next chapter, in the topic's *contents* |
//! | [`contents`], [`book`] | what this node has read of the contents, and where it may write |
//! | [`writes`] | sends a publish to the open chapter, or home |
//! | [`strays`] | brings home what a failed publish has left in a chapter |
//! | [`imports`] | and what an operator has on a stopped store's disk |
//! | [`page`], [`stream`], [`place`] | reading the home and the chapters as one topic |

mod book;
mod calls;
mod contents;
mod imports;
mod page;
mod planner;
mod read_position;
mod strays;
mod stream;
mod writes;

use std::time::Duration;

use base::{GROUP, Instant, Key, Map, NodeId, Now, Rate, Record, Refusal, Topic, TopicId};
use membership::Directory;

use self::book::Book;
pub use self::calls::Action;
use self::calls::{Calls, Purpose};
use self::contents::Reading;
use self::page::{Contents, Request, Spanning, Step};
use self::planner::{Desk, Planner};
use self::stream::{Outcome, Stream};
use self::writes::Writes;
use crate::api::{Call, Command, DEADLINE, Page, Reply, Start};
use crate::client::{Outset, Unplaced};
use crate::keeper::Alarm;
use crate::streams::{Archivist, Handover};
use crate::wire::chapter::{Leases, Terms};
use crate::wire::cursor::Cursor;
use crate::wire::frame::{Finding, Question};

/// Books that nobody is reading are dropped after this time, or past this many books and chapters.
const BOOK_LIFE: Duration = Duration::from_secs(24 * 3600);
const MAX_KEPT: usize = 1 << 16;
/// The most pointers that are confirmed at once.
const MAX_CONFIRMED: usize = 32;

/// What it needs of the rest of the node.
pub struct Context<'a> {
    pub now: Now,
    pub id: NodeId,
    pub directory: &'a Directory,
    /// The bytes of other origins' strays that it may take home.
    pub carrying: Rate,
}

pub struct Chapters {
    rng: fastrand::Rng,
    books: Map<TopicId, Book>,
    writes: Writes,
    imports: imports::Imports,
    /// Pages that are being read from the home alone, which may turn out not to be enough. Each has
    /// its [`Spanning::delay`].
    plain: Map<Call, (Request, Refusal)>,
    pages: Map<u64, (Reader, Spanning)>,
    page_numbers: u64,
    streams: Map<Call, Stream>,
    planners: Map<TopicId, Planner>,
    calls: Calls,
    archivist: Archivist,
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    User(Call),
    Stream(Call),
}

impl Leases for Chapters {
    fn terms(&self, record: &Record) -> Option<Terms> {
        Some(self.books.get(&record.out_of_chapter()?.topic())?.get(record.topic())?.terms)
    }
}

impl Chapters {
    pub fn new(rng: fastrand::Rng) -> Self {
        let (books, writes, plain, pages, page_numbers, streams, planners, calls) =
            Default::default();
        Self {
            rng,
            books,
            writes,
            imports: <_>::default(),
            plain,
            pages,
            page_numbers,
            streams,
            planners,
            calls,
            archivist: Archivist::default(),
        }
    }

    /// Whether this node knows that `topic` may have chapters.
    pub fn has_book(&self, topic: TopicId) -> bool {
        self.books.contains_key(&topic)
    }

    /// Returns what the parts below are to do with a user's command, if anything.
    pub fn handle_command(
        &mut self,
        cx: &Context,
        call: Call,
        command: Command,
    ) -> Option<Command> {
        let now = cx.now;
        match command {
            Command::History { topic, start, limit, max_bytes, partial } => {
                let deadline = now.instant + DEADLINE;
                let request = Request {
                    topic,
                    start,
                    limit,
                    max_bytes,
                    partial,
                    deadline,
                    wall: Some(now.wall),
                };
                let cursor = match &request.start {
                    Start::Latest => None,
                    Start::Before(cursor) | Start::After(cursor) => Some(cursor),
                };
                if self.has_chapters(&request.topic, cursor) {
                    self.read(now.instant, Reader::User(call), request);
                    return None;
                }
                let (topic, start) = (request.topic.clone(), request.start.clone());
                self.plain.insert(call, (request, Refusal::Unreachable));
                Some(Command::History { topic, start, limit, max_bytes, partial })
            }
            Command::More { limit, max_bytes } if self.streams.contains_key(&call) => {
                match self.streams[&call].more(now.instant, (limit, max_bytes)) {
                    Some(request) => self.read(now.instant, Reader::Stream(call), request),
                    None => self.calls.reply(call, Reply::Page(Err(Refusal::Invalid))),
                }
                None
            }
            Command::CatchUp | Command::Sweep | Command::ConfirmStart | Command::Confirm(_)
                if let Some(stream) = self.streams.get_mut(&call) =>
            {
                stream.catch_up(now.instant, &mut self.calls, &command);
                self.advance_stream(now.instant, call);
                None
            }
            Command::Subscribe { .. } | Command::Resume { .. } | Command::Listen { .. } => {
                self.end_stream(call);
                match Handover::of(now.instant, call, &command) {
                    Some(it) if self.has_chapters(&it.topic, it.cursor.as_ref()) => {
                        self.handle_handover(now.instant, it);
                        Some(Command::Unsubscribe)
                    }
                    _ => Some(command),
                }
            }
            Command::Unsubscribe => {
                self.end_stream(call);
                Some(command)
            }
            other => Some(other),
        }
    }

    /// Returns what the user is to hear of a reply from the parts below, if anything.
    pub fn handle_reply(&mut self, cx: &Context, call: Call, reply: Reply) -> Option<Reply> {
        let now = cx.now.instant;
        if (Call::INNER..Call::ORDER).contains(&call.number) {
            let is_over =
                matches!(reply, Reply::Page(_) | Reply::Published(_) | Reply::Subscribed(Err(_)));
            let purpose = self.calls.purpose(call, is_over)?;
            // A user's partial page warns of what may have expired, as it does without chapters.
            let may_warn = matches!(purpose, Purpose::Part { page, .. }
                if matches!(self.pages.get(&page), Some((Reader::User(it), _)) if it.number < Call::INNER));
            let reply = match reply {
                Reply::Page(Ok(page))
                    if page.signs.is_expiry_unsure
                        && (!may_warn || page.signs.is_expiry_disputed) =>
                {
                    Reply::Page(Err(Refusal::Unconfirmed))
                }
                other => other,
            };
            match (purpose, reply) {
                (Purpose::Part { page, part }, Reply::Page(result)) => {
                    self.on_part(now, page, part, result.map(|it| *it))
                }
                (Purpose::Contents { page, reading }, Reply::Page(result)) => {
                    self.on_contents(now, page, reading, result)
                }
                (Purpose::Update(topic, reading), Reply::Page(result)) => {
                    self.on_update(cx, call, (topic, reading), result)
                }
                (Purpose::Recount(topic, reading), Reply::Page(result)) => {
                    self.on_recount(now, topic, reading, result)
                }
                (Purpose::Leg { stream, part }, reply) => {
                    let it = self.streams.get_mut(&stream)?;
                    let book = &mut self.books[&it.topic.id()];
                    let outcome = it.on_leg(now, &mut self.calls, book, part, reply);
                    outcome.unwrap_or_else(|_| self.end_stream(stream));
                }
                (_, reply) => unreachable!("{reply:?} answers no call of this kind"),
            }
            return None;
        }
        match reply {
            Reply::Published(result) => {
                let Self { writes, books, calls, .. } = self;
                writes.on_published(now, (books, calls), call, result).map(Reply::Published)
            }
            Reply::Page(result) => match self.plain.swap_remove(&call) {
                Some((request, delay)) if result.as_ref().is_ok_and(|it| it.signs.has_chapters) => {
                    self.span(now, Reader::User(call), Spanning::new(request, delay));
                    None
                }
                _ => Some(Reply::Page(result)),
            },
            other => Some(other),
        }
    }

    /// A subscription has found that its topic has chapters.
    pub fn handle_handover(&mut self, now: Instant, handover: Handover) {
        let call = handover.call;
        self.book(now, handover.topic.id()).readers += 1;
        self.streams.insert(call, Stream::new(now, &mut self.calls, handover));
        self.advance_stream(now, call);
    }

    /// A keeper's answer to this user's publish suggests that the topic has chapters.
    pub fn handle_hint(&mut self, now: Now, call: Call, topic: TopicId) {
        let book = self.book(now.instant, topic);
        if now.instant >= book.updated + book.pace(now) {
            self.update(now.instant, call, topic);
        }
    }

    /// A read is waiting for its fourth keeper, which may cost the page that it is for its time.
    pub fn handle_unsure(&mut self, call: Call) {
        if let Some(Purpose::Part { page, .. } | Purpose::Contents { page, .. }) =
            self.calls.purpose(call, false)
            && let Some((_, page)) = self.pages.get_mut(&page)
        {
            page.delay = Refusal::Unconfirmed;
        } else if let Some((_, delay)) = self.plain.get_mut(&call) {
            *delay = Refusal::Unconfirmed;
        }
    }

    /// The part that `call` reads will have these keys, and perhaps `more`.
    pub fn handle_listed(&mut self, call: Call, keys: Vec<Key>, more: bool) {
        if let Some(Purpose::Part { page: number, part }) = self.calls.purpose(call, false)
            && let Some((Reader::User(call) | Reader::Stream(call), page)) =
                self.pages.get_mut(&number)
        {
            let book = &self.books[&page.request.topic.id()];
            page.on_listed(part, keys, more);
            if let Some((part, read)) = page.read_ahead(book) {
                self.calls.ask(*call, Purpose::Part { page: number, part }, read);
            }
        }
    }

    /// When the page must be answered of which `call` reads a part, if it does.
    pub fn deadline_of(&mut self, call: Call) -> Option<Instant> {
        let (Purpose::Part { page, .. } | Purpose::Contents { page, .. }) =
            self.calls.purpose(call, false)?
        else {
            return None;
        };
        Some(self.pages.get(&page)?.1.request.deadline)
    }

    /// Where the stream began for which `call` reads a part, if that is from now.
    pub fn outset(&self, call: Call) -> Option<&Outset> {
        match *self.calls.peek(call)? {
            Purpose::Leg { stream, part } => self.streams.get(&stream)?.outset(part),
            Purpose::Part { page, part }
                if let Reader::Stream(stream) = self.pages.get(&page)?.0 =>
            {
                self.streams.get(&stream)?.outset(part)
            }
            _ => None,
        }
    }

    /// A topic's home has turned a publish away, but its chapters may have something else to say.
    pub fn handle_unplaced(&mut self, now: Instant, unplaced: Unplaced) {
        let topic = self.book(now, unplaced.record.topic()).topic;
        self.update(now, unplaced.call, topic);
        self.writes.wait(unplaced);
    }

    /// This keeper is taking too much of a topic.
    pub fn handle_alarm(&mut self, cx: &Context, alarm: Alarm) {
        let now = cx.now.instant;
        if let Some(planner) = self.planners.get_mut(&alarm.topic) {
            planner.on_alarm(now, alarm);
        } else if cx.directory.len() > GROUP {
            self.book(now, alarm.topic).readers += 1;
            self.planners.insert(alarm.topic, Planner::new(now, alarm));
        }
    }

    /// Answers [`Action::Consult`].
    pub fn handle_findings(
        &mut self,
        cx: &Context,
        call: Call,
        findings: &[(NodeId, Finding)],
        is_whole: bool,
    ) {
        match self.calls.purpose(call, true) {
            Some(Purpose::Confirm { topic, all }) => {
                self.books[&topic].confirm(cx.now.instant, findings);
                self.confirm(cx, topic, (!all).then_some(true));
            }
            Some(Purpose::Weigh { topic, chapter }) => {
                let findings = if is_whole { findings } else { &[] };
                self.plan(cx, topic, |planner, desk| planner.on_weighed(desk, chapter, findings))
            }
            Some(Purpose::Post(topic)) => {
                self.plan(cx, topic, |it, _| it.on_posted(cx.now.instant))
            }
            Some(Purpose::Seek) => {
                self.writes.strays.on_sought(cx, &mut self.calls, findings, is_whole)
            }
            Some(Purpose::BringHome(stray)) if is_whole => self.writes.strays.forget(stray),
            Some(Purpose::BringHome(stray)) => self.writes.strays.postpone(cx.now.instant, stray),
            Some(Purpose::Import(call)) => {
                self.imports.on_findings((cx.id, &mut self.calls), call, findings, is_whole)
            }
            _ => unreachable!("only these consult the keepers"),
        }
    }

    /// Call twice a second.
    pub fn tick(&mut self, cx: &Context) {
        let now = cx.now.instant;
        for number in self.pages.keys().copied().collect::<Vec<_>>() {
            match self.pages.get(&number).map(|it| (it.1.request.deadline < now, it.1.delay)) {
                Some((true, cause)) => self.finish(now, number, Err(cause)),
                Some((false, _)) => self.advance_page(now, number),
                None => {}
            }
        }
        for call in self.streams.keys().copied().collect::<Vec<_>>() {
            self.advance_stream(now, call);
        }
        self.planners.retain(|&topic, planner| {
            if planner.tick(now) {
                self.calls.update(Call::NOBODY, topic);
            }
            self.books[&topic].readers -= usize::from(planner.is_over());
            !planner.is_over()
        });
        let size = |book: &Book| 8 + book.chapters().len();
        let mut kept: usize = self.books.values().map(size).sum();
        if kept > MAX_KEPT {
            self.books.sort_by(|_, a, _, b| a.used.cmp(&b.used));
        }
        self.books.retain(|_, book| {
            let is_worth =
                now - book.used < BOOK_LIFE && book.chapters().len() > 0 && kept <= MAX_KEPT;
            let stays = is_worth && !book.is_spoilt(now) || book.readers > 0;
            kept -= if stays { 0 } else { size(book) };
            stays
        });
        self.plain.shrink_to(2 * self.plain.len() + 8);
        self.writes.tick(now, &mut self.calls);
        self.seek_strays(now, cx.id);
        for at in self.archivist.tick(self.streams.len()) {
            self.archivist.visit(now, self.streams[at].given_mut());
        }
    }

    pub fn poll(&mut self, now: Instant) -> Option<Action> {
        while let Some((call, topic)) = self.calls.next_update() {
            self.update(now, call, topic);
        }
        self.calls.next_action()
    }

    fn book(&mut self, now: Instant, topic: TopicId) -> &mut Book {
        let book = self.books.entry(topic).or_insert_with(|| Book::new(now, topic));
        book.used = now;
        book
    }

    fn has_chapters(&self, topic: &Topic, cursor: Option<&Cursor>) -> bool {
        cursor.is_some_and(|it| it.bookmark.is_some())
            || self.books.get(&topic.id()).is_some_and(|book| book.chapters().len() > 0)
    }

    pub fn place(&mut self, cx: &Context, call: Call, record: Record, deadline: Instant) -> Record {
        let Some(book) = self.books.get(&record.topic()) else { return record };
        let now = cx.now.instant;
        let placed = self.writes.place(now, (book, cx.directory), (call, &record), deadline);
        self.handle_hint(cx.now, call, record.topic());
        placed.unwrap_or(record)
    }

    /// Reads a topic's new pointers and confirms them, unless that is under way.
    fn update(&mut self, now: Instant, on_behalf: Call, topic: TopicId) {
        if let Some(book) = self.books.get_mut(&topic).filter(|it| it.updated != Instant::MAX) {
            (book.updated, book.readers) = (Instant::MAX, book.readers + 1);
            let (reading, command) = Reading::onward(now, book, false);
            self.calls.ask(on_behalf, Purpose::Update(topic, reading), command);
        }
    }

    fn on_update(
        &mut self,
        cx: &Context,
        call: Call,
        (topic, reading): (TopicId, Reading),
        page: Result<Box<Page>, Refusal>,
    ) {
        let now = cx.now.instant;
        match page.ok().filter(|page| self.take_contents(now, topic, reading.with(page), page)) {
            Some(page) if !page.more => self.confirm(cx, topic, Some(false)),
            Some(page) if let Some(command) = reading.next(now, &page) => {
                self.calls.ask(call, Purpose::Update(topic, reading.with(&page)), command);
            }
            _ => self.on_updated(cx, topic, false),
        }
    }

    /// Returns false if they list too many chapters.
    fn take_contents(
        &mut self,
        now: Instant,
        topic: TopicId,
        reading: Reading,
        page: &Page,
    ) -> bool {
        let book = &mut self.books[&topic];
        let has_room = book.take_page(now, reading, page);
        if book.begin_recount(now) {
            book.readers += 1;
            let (reading, command) = Reading::recount(now, book);
            self.calls.ask(Call::NOBODY, Purpose::Recount(topic, reading), command);
        }
        has_room
    }

    fn on_recount(
        &mut self,
        now: Instant,
        topic: TopicId,
        reading: Reading,
        page: Result<Box<Page>, Refusal>,
    ) {
        let (book, page) = (&mut self.books[&topic], page.ok().filter(|it| it.complete));
        page.iter().for_each(|page| book.take_recounted(page));
        match page {
            Some(page)
                if page.more
                    && let Some(command) = reading.next(now, &page) =>
            {
                self.calls.ask(Call::NOBODY, Purpose::Recount(topic, reading), command);
            }
            last => {
                book.end_recount(last.is_some_and(|page| !page.more));
                book.readers -= 1;
            }
        }
    }

    /// Asks a quorum where the unconfirmed pointers are, or else `all` the keepers, or else gives up.
    fn confirm(&mut self, cx: &Context, topic: TopicId, all: Option<bool>) {
        let keys: Vec<_> =
            self.books[&topic].unconfirmed(cx.now.instant).take(MAX_CONFIRMED).collect();
        let Some(all) = all.filter(|_| !keys.is_empty()) else {
            return self.on_updated(cx, topic, true);
        };
        self.calls.consult(
            Purpose::Confirm { topic, all },
            (cx.id, topic.contents(), Question::Locate(keys)),
            all,
        );
    }

    fn on_updated(&mut self, cx: &Context, topic: TopicId, is_fresh: bool) {
        let book = &mut self.books[&topic];
        (book.updated, book.readers) = (cx.now.instant, book.readers - 1);
        self.writes.on_updated(cx.now.instant, (book, cx.directory), &mut self.calls, is_fresh);
        self.writes.strays.on_updated(cx.now.instant, book, is_fresh);
        self.imports.on_updated(cx.id, &mut self.calls, book, is_fresh);
        self.plan(cx, topic, |planner, desk| planner.on_updated(desk, is_fresh));
    }

    fn plan(&mut self, cx: &Context, topic: TopicId, act: impl FnOnce(&mut Planner, &mut Desk)) {
        if let Some(planner) = self.planners.get_mut(&topic) {
            let (&Context { now, id, directory, .. }, book) = (cx, &mut self.books[&topic]);
            act(
                planner,
                &mut Desk { now, id, directory, rng: &mut self.rng, calls: &mut self.calls, book },
            );
        }
    }

    fn read(&mut self, now: Instant, reader: Reader, request: Request) {
        self.span(now, reader, Spanning::new(request, Refusal::Unreachable));
    }

    /// Begins a page. The parts that the book has already are read beside its contents.
    fn span(&mut self, now: Instant, reader: Reader, page: Spanning) {
        let (Reader::User(call) | Reader::Stream(call)) = reader;
        let book = self.book(now, page.request.topic.id());
        book.readers += 1;
        let (reading, command) = Reading::onward(now, book, page.request.partial);
        self.page_numbers += 1;
        if !page.has_contents() {
            self.calls.ask(call, Purpose::Contents { page: self.page_numbers, reading }, command);
        }
        self.pages.insert(self.page_numbers, (reader, page));
        self.advance_page(now, self.page_numbers);
    }

    fn on_contents(
        &mut self,
        now: Instant,
        number: u64,
        reading: Reading,
        result: Result<Box<Page>, Refusal>,
    ) {
        let Some((Reader::User(call) | Reader::Stream(call), page)) = self.pages.get(&number)
        else {
            return;
        };
        let (call, topic) = (*call, page.request.topic.id());
        let (reading, contents) = match result {
            Ok(contents) => (reading.with(&contents), contents),
            Err(reason) => return self.finish(now, number, Err(reason)),
        };
        if !self.take_contents(now, topic, reading, &contents) {
            self.finish(now, number, Err(Refusal::Overloaded));
        } else if !contents.more {
            let (is_whole, is_early) = (reading.is_whole, contents.signs.is_early);
            self.pages[&number].1.on_contents(Contents { is_whole, is_early });
            self.advance_page(now, number);
        } else if let Some(command) = reading.next(now, &contents) {
            self.calls.ask(call, Purpose::Contents { page: number, reading }, command);
        } else {
            self.finish(now, number, Err(Refusal::Unreachable));
        }
    }

    fn on_part(&mut self, now: Instant, number: u64, part: TopicId, result: Result<Page, Refusal>) {
        let Some((_, page)) = self.pages.get_mut(&number) else { return };
        match result {
            Err(reason) if !(page.request.partial && part.is_chapter()) => {
                return self.finish(now, number, Err(reason));
            }
            result => page.on_part(&mut self.books[&page.request.topic.id()], part, result),
        }
        self.advance_page(now, number);
    }

    fn advance_page(&mut self, now: Instant, number: u64) {
        let (Reader::User(call) | Reader::Stream(call), page) = &mut self.pages[&number];
        match page.step(now, &self.books[&page.request.topic.id()]) {
            Step::Finish(result) => self.finish(now, number, result),
            Step::Read(reads) => {
                for (part, read) in reads {
                    self.calls.ask(*call, Purpose::Part { page: number, part }, read);
                }
            }
        }
    }

    fn finish(&mut self, now: Instant, number: u64, result: Result<Page, Refusal>) {
        let Some((reader, mut page)) = self.pages.swap_remove(&number) else { return };
        let book = &mut self.books[&page.request.topic.id()];
        book.readers -= 1;
        let Some(result) = page.conclude(now, book, result) else {
            return self.span(now, reader, page);
        };
        match reader {
            Reader::User(call) => self.calls.reply(call, Reply::Page(result.map(Box::new))),
            Reader::Stream(call) => {
                let outcome: Outcome = self.streams[&call].on_page(now, &mut self.calls, result);
                if outcome.is_ok() { self.advance_stream(now, call) } else { self.end_stream(call) }
            }
        }
    }

    fn advance_stream(&mut self, now: Instant, call: Call) {
        let Some(stream) = self.streams.get_mut(&call) else { return };
        match stream.advance(now, &mut self.calls, &mut self.books[&stream.topic.id()]) {
            Ok(Some(request)) => self.read(now, Reader::Stream(call), request),
            Ok(None) => {}
            Err(_) => self.end_stream(call),
        }
    }

    fn end_stream(&mut self, call: Call) {
        let Some(stream) = self.streams.swap_remove(&call) else { return };
        let unwanted = self.pages.extract_if(.., |_, it| it.0 == Reader::Stream(call)).count();
        self.books[&stream.topic.id()].readers -= 1 + unwanted;
        stream.end(&mut self.calls);
    }
}
