//! A gateway in front of a core that keeps its messages in memory and does as a test says.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::{self, JoinHandle};

use base::{Identity, Key, NodeId, Record, Refusal, Stamp, Topic, TopicId, codec};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use gateway::{Config, Host, Port};
use mesh::{Call, Command, Cursor, Event, Page, Published, Reply, Start, Status};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;
use users::Token;

pub const TOKEN: &str = "secret";
pub static IDENTITY: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed([7; 32]));
/// The topics of the users' log, and then that of earlier releases.
pub static USERS: LazyLock<Vec<TopicId>> = LazyLock::new(|| {
    let names = users::Key::new(&IDENTITY, [0; 32], Stamp(0)).topics().into_iter();
    let names = names.chain([users::revocations_topic(&IDENTITY)]);
    names.map(|name| membership::Namespace::default().topic(&name).unwrap().id()).collect()
});

#[derive(Default)]
pub struct Core {
    /// The answer to everything. A publish is stored all the same, as it may be in a network.
    pub refusal: Option<Refusal>,
    /// The same, for publishes alone.
    pub publish_refusal: Option<Refusal>,
    /// Publishes to this topic, and reads of it, are never answered.
    pub black_hole: Option<TopicId>,
    /// Publishes are acknowledged and delivered, but not kept.
    pub forgetful: bool,
    /// Publishes reach one keeper, which streams hear and reads do not ask. A retry arrives anew.
    pub keeps_one_copy: bool,
    /// A read from a cursor starts one message early, as it may when other keepers answer it.
    pub repetitive: bool,
    /// The next publish is delivered, and then every stream gets this.
    pub notice: Option<mesh::Notice>,
    /// At the next publish, every stream gets a cursor of later, with no message. Until then, each that resumes.
    pub renews_cursors: bool,
    /// Too few keepers answer for a whole page.
    pub is_thin: bool,
    /// If set, forward pages end in the midst of a lap. It counts the reads that go on with one.
    pub laps_continued: Option<usize>,
    /// Live messages wait, until the first publish after this is cleared.
    pub streams_lag: bool,
    pub allowance: Option<ledger::Allowance>,
    pub straits: std::sync::Arc<base::Straits>,
    /// Publishes that are refused have been sent, and with `true` some keeper holds them.
    pub tried: Option<bool>,
    /// Its budget, if that has a limit.
    pub traffic: Option<u64>,
    /// The users' log is like any topic. Otherwise it is not counted, and has none of these faults.
    pub exposes_users: bool,
    pub publishes: usize,
    /// Those of them that were called retries.
    pub retries: usize,
    pub pages: usize,
    /// In pages of history.
    pub messages_read: usize,
    /// Backlogs that are asked for after so many `pages` get no answer.
    pub last_answered_page: Option<usize>,
    /// These are stored just before the next backward read, by their times.
    pub meanwhile: Vec<(&'static base::Identity, &'static str, u64)>,
    /// The topics and texts of messages that reach no stream until one catches up.
    pub undelivered: Vec<(&'static str, &'static str)>,
    subscribers: HashMap<TopicId, (Topic, Vec<Call>)>,
    subscribed: HashMap<Call, TopicId>,
    backlogs: HashMap<Call, (Topic, Cursor, bool)>,
    logs: HashMap<TopicId, Log>,
    /// What each stream has given since a message with one copy. Like a real one, it marks a repeat.
    given: base::Map<Call, Vec<base::MessageId>>,
    replies: Vec<(Call, Reply)>,
    events: Vec<(Call, Reply)>,
}

#[derive(Default)]
struct Log {
    records: Vec<Record>,
    /// The cursor before each record, and one after the last.
    cursors: Vec<Cursor>,
    repetitive: bool,
    ids: base::Set<base::MessageId>,
    /// The places of the records that no read finds.
    unread: Vec<usize>,
}

impl Core {
    pub fn subscriptions(&self) -> usize {
        self.subscribed.len() + self.backlogs.len()
    }

    /// How many of the topics of the users' log have a message.
    pub fn users_topics(&mut self) -> usize {
        USERS[..3].iter().filter(|topic| !self.log(**topic).records.is_empty()).count()
    }

    pub fn forget_users(&mut self) {
        self.logs.retain(|topic, _| !USERS.contains(topic));
    }

    fn log(&mut self, topic: TopicId) -> &mut Log {
        let empty = || Log { cursors: vec![cursor(topic, Key::MIN, 0)], ..Log::default() };
        let log = self.logs.entry(topic).or_insert_with(empty);
        log.repetitive = self.repetitive;
        log
    }

    fn page(&mut self, topic: &Topic, start: Start, limit: usize) -> Page {
        let (Some(count), Start::After(cursor)) = (&mut self.laps_continued, &start) else {
            return self.log(topic.id()).page(topic, start, limit);
        };
        let afresh = cursor.clone().afresh();
        *count += usize::from(afresh != *cursor);
        let log = self.log(topic.id());
        let mut page = log.page(topic, Start::After(afresh), limit);
        for cursor in page.cursors.iter_mut().chain([&mut page.newer]) {
            let place = log.cursors.iter().rposition(|it| it == cursor).unwrap();
            let through = log.records[..place].last().map_or(Key::MIN, Record::key);
            *cursor = cursor_in_lap(topic.id(), through, place);
        }
        page
    }

    fn handle(&mut self, call: Call, command: Command) {
        let verdict = self.refusal.map_or(Ok(()), Err);
        self.retries += usize::from(matches!(command, Command::Retry(_)));
        let is_spared = |topic| !self.exposes_users && USERS.contains(&topic);
        let reply = match command {
            Command::Publish(record) if is_spared(record.topic()) => {
                self.log(record.topic()).push(record);
                Reply::Published(Ok(Published { copies: [].into(), arrived: <_>::default() }))
            }
            Command::History { topic, start, limit, .. } if is_spared(topic.id()) => {
                Reply::Page(Ok(self.log(topic.id()).page(&topic, start, limit).into()))
            }
            Command::Publish(record) | Command::PublishAs(_, record) | Command::Retry(record) => {
                let verdict = self.publish_refusal.map_or(verdict, Err);
                self.publishes += 1;
                if self.black_hole == Some(record.topic()) {
                    return;
                }
                self.store(record);
                if std::mem::take(&mut self.renews_cursors) {
                    let later = |topic| Reply::Subscribed(Ok(later(topic).into()));
                    self.replies
                        .extend(self.subscribed.iter().map(|(&call, &it)| (call, later(it))));
                }
                if let Some(notice) = self.notice.take() {
                    let told = self.subscribed.keys().map(|&call| (call, Reply::Notice(notice)));
                    self.replies.extend(told);
                }
                let tried = self.tried.filter(|_| verdict.is_err());
                self.replies.extend(tried.map(|may_be_kept| (call, Reply::Tried { may_be_kept })));
                let copies = [1, 2, 3].map(|n| NodeId([n; 32])).into_iter().collect();
                Reply::Published(verdict.map(|()| Published { copies, arrived: <_>::default() }))
            }
            Command::History { topic, start, limit, partial, .. } => {
                self.pages += 1;
                if self.black_hole == Some(topic.id()) {
                    return;
                }
                if matches!(start, Start::Before(_)) {
                    for (origin, topic, at) in std::mem::take(&mut self.meanwhile) {
                        self.plant(origin, topic, at, &at.to_string());
                    }
                }
                let complete = !self.is_thin;
                let page = Page { complete, ..self.page(&topic, start, limit) };
                self.messages_read += page.messages.len();
                let verdict = if complete || partial { verdict } else { Err(Refusal::Unreachable) };
                Reply::Page(verdict.map(|()| page.into()))
            }
            Command::Subscribe { topic, after } => match verdict {
                Ok(()) => return self.subscribe(call, topic, after),
                Err(refusal) => Reply::Subscribed(Err(refusal)),
            },
            Command::Listen { topic } => {
                return self.handle(call, Command::Subscribe { topic, after: None });
            }
            Command::Resume { topic, after } => {
                self.backlogs.insert(call, (topic, after, true));
                return;
            }
            Command::More { limit, .. } => {
                self.pages += 1;
                let backlog = verdict.and(self.backlogs.remove(&call).ok_or(Refusal::Invalid));
                let (topic, after, is_first) = match backlog {
                    Ok(backlog) => backlog,
                    Err(refusal) => return self.replies.push((call, Reply::Page(Err(refusal)))),
                };
                let hangs = self.last_answered_page.is_some_and(|last| self.pages > last);
                if hangs || self.black_hole == Some(topic.id()) {
                    return;
                }
                let first = if self.renews_cursors { later(topic.id()) } else { after.clone() };
                let subscribed = (call, Reply::Subscribed(Ok(first.into())));
                self.replies.extend(is_first.then_some(subscribed));
                let page = self.log(topic.id()).page(&topic, Start::After(after), limit);
                match page.more {
                    true => _ = self.backlogs.insert(call, (topic, page.newer.clone(), false)),
                    false => self.enrol(call, topic),
                }
                Reply::Page(Ok(Page { complete: !self.is_thin, ..page }.into()))
            }
            Command::CatchUp | Command::ConfirmStart if self.subscribed.contains_key(&call) => {
                for (topic, text) in std::mem::take(&mut self.undelivered) {
                    self.plant(&IDENTITY, topic, 0, text);
                }
                Reply::CaughtUp(verdict)
            }
            Command::CatchUp | Command::ConfirmStart => return,
            Command::Unsubscribe => {
                self.backlogs.remove(&call);
                if let Some(topic) = self.subscribed.remove(&call) {
                    self.subscribers.get_mut(&topic).unwrap().1.retain(|other| *other != call);
                }
                return;
            }
            Command::Status => Reply::Status(Box::new(Status {
                is_unheard: false,
                silence: Default::default(),
                twin: None,
                address: <_>::default(),
                versions: <_>::default(),
                id: IDENTITY.id(),
                not_ready: self.refusal.map(|refusal| refusal.to_string()),
                warning: None,
                member: true,
                cell: 0,
                cells: 1,
                links: 3,
                neighbours: 0,
                inbound_links: 0,
                clock_ahead_seconds: None,
                stores: 3,
                subscriptions: self.subscriptions(),
                store: None,
                standing: <_>::default(),
                allowance: self.allowance,
                straits: self.straits.clone(),
                budgets: ledger::Budgets {
                    traffic: ledger::Spent { budget: self.traffic.unwrap_or(u64::MAX), used: 0 },
                    ..<_>::default()
                },
                counters: mesh::Counters::default(),
            })),
            Command::Peers => Reply::Peers(Vec::new()),
            Command::Work => Reply::Work(Vec::new()),
            Command::Operators => Reply::Operators(Box::default()),
            Command::Leave | Command::GiveUp(_) | Command::Import(_) => {
                unreachable!("this is no store")
            }
            Command::TestAddress | Command::Ping => return,
            Command::Revoke(_) | Command::Membership => unreachable!("this is in no network"),
            Command::Sweep | Command::Confirm(_) => unreachable!("it is the core's own"),
        };
        self.replies.push((call, reply));
    }

    pub fn record_lengths(&mut self, topic: &str) -> Vec<usize> {
        let log = self.log(Topic::new(topic).unwrap().id());
        log.records.iter().map(|record| record.bytes().len()).collect()
    }

    /// Stores a message of the node `origin`, `sent_at` microseconds into 2030.
    pub fn plant(&mut self, origin: &Identity, topic: &str, sent_at: u64, text: &str) {
        let (sent_at, payload) = (Stamp(1_893_456_000_000_000 + sent_at), text.as_bytes());
        let draft = base::Draft { origin: origin.id(), sent_at, salt: 0, sender: "x", payload };
        let topic = membership::Namespace::default().topic(topic).unwrap();
        self.store(topic.seal(draft, origin).unwrap());
    }

    pub fn store(&mut self, record: Record) {
        let (id, forgetful) = (record.topic(), self.forgetful);
        let is_lone = self.keeps_one_copy;
        let log = self.log(id);
        if !forgetful {
            if is_lone {
                log.unread.push(log.records.len());
            } else if !log.ids.insert(record.id()) {
                return;
            }
            log.push(record.clone());
        }
        let Some((topic, calls)) = self.subscribers.get(&id) else { return };
        let cursor = self.logs[&id].cursors.last().unwrap().clone();
        let event = Box::new(Event { message: topic.open(&record).unwrap(), cursor });
        for &call in calls {
            if is_lone {
                self.given.entry(call).or_default();
            }
            let since = self.given.get_mut(&call).and_then(|given| {
                given.push(record.id());
                given.iter().rev().skip(1).position(|id| *id == record.id())
            });
            self.events.push(match since {
                Some(since) => (call, Reply::Again { event: event.clone(), since: since as u32 }),
                None => (call, Reply::Event(event.clone())),
            });
        }
        if !self.streams_lag {
            self.replies.append(&mut self.events);
        }
    }

    fn subscribe(&mut self, call: Call, topic: Topic, after: Option<Cursor>) {
        let log = self.log(topic.id());
        let from = after.unwrap_or_else(|| log.cursors.last().unwrap().clone());
        let missed = log.page(&topic, Start::After(from.clone()), usize::MAX);
        self.replies.push((call, Reply::Subscribed(Ok(from.into()))));
        for (message, cursor) in missed.messages.into_iter().zip(missed.cursors) {
            self.replies.push((call, Reply::Event(Box::new(Event { message, cursor }))));
        }
        self.enrol(call, topic);
    }

    fn enrol(&mut self, call: Call, topic: Topic) {
        self.subscribed.insert(call, topic.id());
        self.subscribers.entry(topic.id()).or_insert((topic, Vec::new())).1.push(call);
    }
}

impl Log {
    fn push(&mut self, record: Record) {
        let greatest = record.key().max(self.cursors.last().unwrap().last_key());
        self.cursors.push(cursor(record.topic(), greatest, self.records.len() + 1));
        self.records.push(record);
    }

    fn page(&self, topic: &Topic, start: Start, limit: usize) -> Page {
        let is_at = |key, cursor: &Cursor| Cursor::at(topic.id(), key) == *cursor;
        // A key that no message has is taken for one of history's ends.
        let place = |cursor: Cursor| {
            let given = self.cursors.iter().rposition(|known| *known == cursor);
            let named = || Some(self.records.iter().position(|it| is_at(it.key(), &cursor))? + 1);
            let end = if is_at(Key::MAX, &cursor) { self.records.len() } else { 0 };
            given.or_else(named).unwrap_or(end)
        };
        let (count, forward) = (self.records.len(), matches!(start, Start::After(_)));
        let ending = |end: usize| (end.saturating_sub(limit), end);
        let starting = |first: usize| (first, count.min(first.saturating_add(limit)));
        let (first, end) = match start {
            Start::Latest => ending(count),
            Start::Before(cursor) => ending(place(cursor)),
            Start::After(cursor) => starting(place(cursor).saturating_sub(self.repetitive.into())),
        };
        let found = (first..end).filter(|at| !self.unread.contains(at));
        Page {
            signs: <_>::default(),
            messages: found.clone().map(|at| topic.open(&self.records[at]).unwrap()).collect(),
            cursors: found.filter(|_| forward).map(|at| self.cursors[at + 1].clone()).collect(),
            older: (first > 0).then(|| self.cursors[first].clone()),
            newer: self.cursors[end].clone(),
            more: if forward { end < count } else { first > 0 },
            complete: true,
            expired: false,
        }
    }
}

fn marks(place: usize) -> Vec<([u8; 4], Stamp)> {
    vec![([0; 4], Stamp((1 << 50) + place as u64)); base::COPIES]
}

fn cursor(topic: TopicId, through: Key, place: usize) -> Cursor {
    decoded(topic, codec::encode(&(1_u8, through, marks(place))))
}

fn cursor_in_lap(topic: TopicId, through: Key, place: usize) -> Cursor {
    let (marks, runs) = ((marks(place), None::<u64>), Vec::<u8>::new());
    decoded(topic, codec::encode(&(2_u8, through, &marks, Some((Key::MIN, &marks)), runs)))
}

/// Only the real core can make a cursor, so this writes the text of one.
fn decoded(topic: TopicId, mut bytes: Vec<u8>) -> Cursor {
    let check = blake3::Hasher::new().update(&topic.0).update(&bytes).finalize();
    bytes.extend(&check.as_bytes()[..6]);
    Cursor::decode(&BASE64_URL_SAFE_NO_PAD.encode(bytes), topic).unwrap()
}

fn later(topic: TopicId) -> Cursor {
    cursor(topic, Key::MIN, 1 << 20)
}

pub struct Node {
    pub config: Config,
    pub irc: irc::Config,
    pub home: TempDir,
    core: Arc<Mutex<Core>>,
    reloader: Option<gateway::Reloader>,
    /// Wakes the core's thread, or with `false` ends it.
    running: Option<(mpsc::Sender<bool>, JoinHandle<()>)>,
}

impl Node {
    pub fn start() -> Self {
        Self::with(|_, _| {})
    }

    pub fn with(configure: impl FnOnce(&mut Config, &std::path::Path)) -> Self {
        let (listen, token) = ("127.0.0.1:0".parse().unwrap(), Some(Token(TOKEN.into())));
        let mut config = Config { listen, token, ..Config::default() };
        let home = tempfile::tempdir().unwrap();
        users::vouch_for_new_key(home.path(), &IDENTITY).unwrap();
        configure(&mut config, home.path());
        let irc = irc::Config { listen, ..irc::Config::default() };
        let (core, reloader, running) = Default::default();
        let mut node = Self { config, irc, home, core, reloader, running };
        node.launch();
        node
    }

    /// The core stands still while this is held.
    pub fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock()
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.config.listen)
    }

    pub fn endpoint(&self, token: &str) -> client::Endpoint {
        client::Endpoint::new(&self.url(), token).unwrap()
    }

    /// The gateway forgets all that is not on its disk. The network's messages remain.
    pub fn restart(&mut self) {
        self.launch();
        let is_unread = || {
            let (mut stream, mut answer) =
                (TcpStream::connect(self.config.listen).unwrap(), String::new());
            stream
                .write_all(b"GET /v1/users HTTP/1.0\r\nauthorization: Bearer none\r\n\r\n")
                .unwrap();
            _ = stream.read_to_string(&mut answer);
            answer.contains("which of its tokens are revoked")
        };
        // Each try waits a while for the first whole read.
        assert!((0..30).any(|_| !is_unread()), "tokens are never admitted");
    }

    /// The same, without waiting until it admits tokens.
    pub fn launch(&mut self) {
        self.try_launch().unwrap();
    }

    pub fn try_launch(&mut self) -> anyhow::Result<()> {
        self.stop();
        let (signal, signals) = mpsc::channel();
        let wake = signal.clone();
        let host = Host {
            identity: IDENTITY.clone(),
            namespace: Default::default(),
            home: self.home.path().into(),
            data: self.home.path().join("data"),
            is_throwaway: false,
            has_run_before: false,
            wake: Box::new(move || _ = wake.send(true)),
            traffic: Box::new(|| [("wire_bytes_sent".into(), 0)].into()),
        };
        let (port, core) = (gateway::start(&self.config, host)?, self.core.clone());
        self.config.listen = port.address();
        self.irc.listen.set_port(0);
        let listener =
            port.bind_irc(self.irc.listen, self.irc.tls.as_ref(), self.home.path()).unwrap();
        self.irc.listen = irc::serve(&self.irc, listener, port.chat()).unwrap();
        self.reloader = Some(port.reloader());
        let run = move || serve(&port, &core, &signals);
        self.running =
            Some((signal, thread::Builder::new().name("core".into()).spawn(run).unwrap()));
        Ok(())
    }

    /// Applies `config`, as a hang-up signal does.
    pub fn reload(&self) -> anyhow::Result<()> {
        self.reloader.as_ref().unwrap().reload(&self.config, None, self.home.path())
    }

    pub fn stop(&mut self) {
        self.reloader = None;
        if let Some((signal, thread)) = self.running.take() {
            signal.send(false).unwrap();
            thread.join().unwrap();
            let mut core = self.core();
            core.subscribed.clear();
            core.subscribers.clear();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
    }
}

fn serve(port: &Port, core: &Mutex<Core>, signals: &mpsc::Receiver<bool>) {
    let mut commands = Vec::new();
    while signals.recv() == Ok(true) {
        let mut core = core.lock();
        port.take_commands(&mut commands);
        commands.drain(..).for_each(|(call, command)| core.handle(call, command));
        port.deliver(&mut core.replies);
    }
}
