//! Nodes that run a driver each, on topics that keep only the network's promises.
//!
//! A whole read has all that was acknowledged before it began, in any order. A stream misses nothing, but
//! may be late. A publish that fails may be stored, even much later, or be shown by some streams and lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Instant, Key, MessageId, Now, Stamp, Topic, TopicId};
use bytes::Bytes;
use membership::mint::{self, Mint};
use membership::{Directory, Record};
use rooms::record::{About, Content, Role};
use rooms::*;

pub const SECOND: Duration = Duration::from_secs(1);
pub const RETENTION: Duration = Duration::from_secs(3600);
const STEP: Duration = Duration::from_millis(50);
const DAWN: Stamp = Stamp(1_800_000_000_000_000);

pub type Failure = Error<&'static str>;
pub type Answer = Result<Done, Failure>;

/// An account on a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Who {
    pub node: usize,
    pub id: AccountId,
}

pub struct Node {
    pub driver: Driver<&'static str>,
    pub disk: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The keys of the rows that are kept with the accounts.
    pub lasting: BTreeSet<Vec<u8>>,
    /// With whether each is shown, which changes only when the driver asks for a review.
    pub kept: BTreeMap<(RoomId, RecordId), (Message, bool)>,
    /// The ids of the tries of each, which may have gone since.
    sends: BTreeMap<(RoomId, RecordId), BTreeSet<RecordId>>,
    retracted: BTreeSet<(RoomId, AccountId, RecordId)>,
    pub streams: BTreeMap<Ticket, (TopicId, usize)>,
    siblings: BTreeSet<base::NodeId>,
    life: u32,
    pub clock: Stamp,
    pub is_cut_off: bool,
    /// How late its streams are.
    pub lag: Duration,
    /// How long its next publish waits before it leaves.
    pub stall: Duration,
    /// Each of them takes so much longer.
    pub distance: Duration,
    /// Each of its reads waits so long for its turn.
    pub queue: Duration,
    pub reads: usize,
    /// How many publishes of each topic its pages have had.
    pub read: BTreeMap<TopicId, usize>,
    /// Those of more than one message.
    pub lists: usize,
    pub mishap: Option<Mishap>,
}

/// A publish reaches one store, which shows it to some streams and is then lost.
pub struct Mishap {
    /// So many of the node's publishes come before it.
    pub after: usize,
    /// The nodes whose streams show it.
    pub witnesses: Vec<usize>,
}

pub struct Stored {
    pub message: base::Message,
    pub at: Instant,
}

impl Stored {
    /// Stores count the time that passes, but date nothing before its own time.
    fn is_held(&self, now: Instant) -> bool {
        self.at.max(Instant(0) + (self.message.key.sent_at - DAWN)) + RETENTION > now
    }
}

enum Event {
    Store(TopicId, base::Message),
    Glimpse(TopicId, base::Message),
    Acknowledge(Ticket, Result<Stamp, &'static str>),
    Read(Ticket, TopicId, usize, Extent, Option<usize>),
    Page(Ticket, Result<Page, &'static str>),
}

pub struct World {
    pub rng: fastrand::Rng,
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub topics: BTreeMap<TopicId, Vec<Stored>>,
    /// Calls then take seconds, and some fail.
    pub is_stormy: bool,
    /// What pages say.
    pub told_retention: Duration,
    /// The accounts that cannot pay for reads.
    pub broke: BTreeSet<AccountId>,
    /// The topics that have too few keepers for a page.
    pub unreadable: BTreeSet<TopicId>,
    pub answers: BTreeMap<u64, (Answer, Instant)>,
    mint: Mint,
    events: BTreeMap<(Instant, u64), (usize, u32, Event)>,
    count: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (now, nodes, topics, is_stormy, answers, events, count) = Default::default();
        let (rng, mint) = (fastrand::Rng::with_seed(seed), Mint::new("rooms", 1, 1));
        Self {
            rng,
            now,
            nodes,
            topics,
            is_stormy,
            told_retention: RETENTION,
            broke: BTreeSet::new(),
            unreadable: BTreeSet::new(),
            answers,
            mint,
            events,
            count,
        }
    }

    /// A world with one person on each of `N` nodes.
    pub fn of<const N: usize>(names: [&str; N]) -> (Self, [Who; N]) {
        let mut world = Self::new(1);
        let people = names.map(|name| {
            let node = world.add_node(true);
            world.add_account(node, name)
        });
        (world, people)
    }

    pub fn add_node(&mut self, is_invited: bool) -> usize {
        let node = mint::identity(1, "node", self.nodes.len()).id();
        let network = Network {
            node,
            charter: self.mint.charter().clone(),
            credential: is_invited.then(|| self.mint.credential(&node)),
            directory: self
                .nodes
                .first()
                .map_or(Directory::with([]), |it| it.driver.network().directory.clone()),
            retention: 720 * RETENTION,
        };
        let driver = Driver::open(network, Now::default(), self.seed(), [], [].into()).0;
        let (disk, lasting, kept, streams, life, is_cut_off, lag, reads) = Default::default();
        self.nodes.push(Node {
            driver,
            disk,
            lasting,
            kept,
            sends: BTreeMap::new(),
            retracted: BTreeSet::new(),
            siblings: BTreeSet::new(),
            streams,
            life,
            clock: DAWN,
            is_cut_off,
            lag,
            stall: Duration::ZERO,
            distance: Duration::ZERO,
            queue: Duration::ZERO,
            reads,
            read: BTreeMap::new(),
            lists: 0,
            mishap: None,
        });
        self.nodes.len() - 1
    }

    pub fn add_account(&mut self, node: usize, name: &str) -> Who {
        Who { node, id: self.nodes[node].driver.create_account(name.into()).unwrap() }
    }

    /// The same account on a new node.
    pub fn import(&mut self, who: Who) -> Who {
        let (text, node) = (self.account(who).export(self.network()), self.add_node(true));
        let account = Account::import(&text, self.network()).unwrap();
        Who { node, id: self.nodes[node].driver.add_account(account).unwrap() }
    }

    /// The same account on `N` nodes that know each other as siblings. The first is its own.
    pub fn siblings<const N: usize>(&mut self, who: Who) -> [Who; N] {
        let all = std::array::from_fn(|at| if at == 0 { who } else { self.import(who) });
        let ids = BTreeSet::from(all.map(|it| self.nodes[it.node].driver.network().node));
        for Who { node, .. } in all {
            let Node { driver, siblings, .. } = &mut self.nodes[node];
            *siblings = &ids - &[driver.network().node].into();
            driver.set_siblings(siblings);
        }
        all
    }

    pub fn restart(&mut self, index: usize) {
        self.poll(index);
        let (seed, now) = (self.seed(), self.clock(index));
        let node = &mut self.nodes[index];
        let (driver, bad_keys) =
            Driver::open(node.driver.network().clone(), now, seed, node.disk.clone(), [].into());
        assert!(bad_keys.is_empty());
        node.driver = driver;
        node.driver.set_siblings(&node.siblings);
        node.streams.clear();
        node.life += 1;
    }

    /// Ends the node's streams, as if they had come too fast.
    pub fn overrun(&mut self, index: usize) {
        let Node { driver, streams, .. } = &mut self.nodes[index];
        std::mem::take(streams).into_keys().for_each(|ticket| driver.on_overrun(ticket));
    }

    /// Restarts the node with only its accounts.
    pub fn lose_rooms(&mut self, index: usize) {
        self.poll(index);
        let Node { disk, lasting, kept, retracted, .. } = &mut self.nodes[index];
        retracted.clear();
        disk.retain(|key, _| lasting.contains(key));
        kept.clear();
        self.restart(index);
    }

    pub fn revoke(&mut self, node: usize) {
        let credential = self.nodes[node].driver.network().credential.clone().unwrap();
        let revocation = self.mint.founder(0).revoke(credential.chain()).unwrap();
        let directory = self.network().directory.and(&Directory::with([Record::from(revocation)]));
        for Node { driver, .. } in &mut self.nodes {
            driver
                .set_network(Network { directory: directory.clone(), ..driver.network().clone() });
        }
    }

    pub fn network(&self) -> &Network {
        self.nodes[0].driver.network()
    }

    pub fn account(&self, who: Who) -> &Account {
        self.nodes[who.node].driver.account(who.id).unwrap()
    }

    pub fn start(&mut self, who: Who, request: Request) -> u64 {
        self.count += 1;
        let now = self.clock(who.node);
        self.nodes[who.node].driver.request(now, self.count, who.id, request);
        self.count
    }

    pub fn finish(&mut self, call: u64) -> Answer {
        let deadline = self.now + 600 * SECOND;
        while !self.answers.contains_key(&call) {
            assert!(self.now < deadline, "a request was never answered");
            self.step(STEP);
        }
        self.answers[&call].0.clone()
    }

    pub fn ask(&mut self, who: Who, request: Request) -> Answer {
        let call = self.start(who, request);
        self.finish(call)
    }

    pub fn try_to(&mut self, who: Who, room: RoomId, action: Action) -> Answer {
        self.ask(who, Request::In(room, action))
    }

    #[track_caller]
    pub fn act(&mut self, who: Who, room: RoomId, action: Action) -> Done {
        self.try_to(who, room, action).unwrap()
    }

    /// Each is planned before any is stored.
    pub fn at_once<const N: usize>(&mut self, room: RoomId, all: [(Who, Action); N]) {
        for call in all.map(|(who, action)| self.start(who, Request::In(room, action))) {
            self.finish(call).unwrap();
        }
    }

    #[track_caller]
    pub fn enter(&mut self, who: Who, request: Request) -> RoomId {
        let Done::Joined(room) = self.ask(who, request).unwrap() else { panic!("no room") };
        room
    }

    /// A room that the first has made, and the others have joined by invitation.
    pub fn room(&mut self, kind: Kind, people: &[Who]) -> RoomId {
        let about = About { name: "the garden".into(), ..About::default() };
        let room = self.enter(people[0], Request::Create(kind, about));
        people[1..].iter().for_each(|guest| self.admit(people[0], room, *guest));
        room
    }

    pub fn admit(&mut self, host: Who, room: RoomId, guest: Who) {
        self.act(host, room, Action::Invite(guest.id));
        self.accept(guest).unwrap();
    }

    pub fn accept(&mut self, who: Who) -> Answer {
        self.run(SECOND);
        self.ask(who, Request::Accept(self.invitations(who)[0]))
    }

    pub fn invitations(&self, who: Who) -> Vec<RecordId> {
        self.nodes[who.node].driver.invitations(who.id).map(|(it, _)| it.id).collect()
    }

    pub fn link(&mut self, who: Who, room: RoomId) -> Link {
        let Done::Link(link) = self.act(who, room, Action::MakeLink) else { panic!("no link") };
        link.to_string().parse().unwrap()
    }

    #[track_caller]
    pub fn say(&mut self, who: Who, room: RoomId, text: &str) -> RecordId {
        let Done::Sent(id) = self.act(who, room, send(text)) else { panic!("not sent") };
        id
    }

    /// What the node shows, oldest first.
    pub fn shown(&self, node: usize, room: RoomId) -> Vec<&Message> {
        let shown = self.nodes[node].kept.iter().filter(|(key, it)| key.0 == room && it.1);
        let mut shown: Vec<_> = shown.map(|(_, (message, _))| message).collect();
        shown.sort_by_key(|it| (it.sent_at, it.post.id));
        shown
    }

    pub fn texts(&self, who: Who, room: RoomId) -> Vec<&str> {
        self.shown(who.node, room).into_iter().map(text_of).collect()
    }

    /// All `people` see just these messages, 5 s from now.
    #[track_caller]
    pub fn all_see(&mut self, people: &[Who], room: RoomId, texts: &[&str]) {
        self.run(5 * SECOND);
        for who in people {
            assert_eq!(self.texts(*who, room), texts, "{}", self.account(*who).name);
        }
    }

    pub fn members(&self, who: Who, room: RoomId) -> Vec<Member> {
        self.nodes[who.node].driver.room(who.id, room).unwrap().members().collect()
    }

    /// Of those who have joined, sorted.
    pub fn names(&self, who: Who, room: RoomId) -> Vec<String> {
        let mut names: Vec<_> =
            self.members(who, room).into_iter().filter_map(|it| it.name).collect();
        names.sort();
        names
    }

    pub fn standing(&self, who: Who, room: RoomId) -> Option<Standing> {
        self.nodes[who.node].driver.standing(who.id, room)
    }

    pub fn role(&self, who: Who, room: RoomId) -> Option<Role> {
        let Standing::In(role) = self.standing(who, room)? else { return None };
        Some(role)
    }

    /// The publishes stored so far, and their bytes.
    pub fn traffic(&self) -> (usize, usize) {
        let all = self.topics.values().flatten();
        (all.clone().count(), all.map(|it| it.message.payload.len()).sum())
    }

    /// Stores a payload past the node's driver, dated `age` ago.
    pub fn inject(&mut self, node: usize, topic: &Topic, payload: Bytes, age: Duration) {
        let mut message = self.message(node, payload);
        message.key.sent_at = message.key.sent_at - age;
        self.topics.entry(topic.id()).or_default().push(Stored { message, at: self.now });
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let is_idle = self.events.is_empty() && end - self.now > 10 * SECOND;
            self.step(if is_idle { 2 * SECOND } else { STEP });
        }
    }

    fn step(&mut self, span: Duration) {
        self.now = self.now + span;
        while let Some(event) = self.events.first_entry().filter(|it| it.key().0 <= self.now) {
            let (node, life, event) = event.remove();
            self.happen(node, life, event);
        }
        for index in 0..self.nodes.len() {
            let Node { driver, streams, is_cut_off, lag, .. } = &mut self.nodes[index];
            for (ticket, (topic, next)) in streams.iter_mut().filter(|_| !*is_cut_off) {
                let rest = self.topics.get(topic).into_iter().flat_map(|all| &all[*next..]);
                for stored in rest.take_while(|it| it.at + *lag < self.now).collect::<Vec<_>>() {
                    *next += 1;
                    let message = stored.is_held(self.now).then(|| stored.message.clone());
                    if message.is_none() {
                        driver.on_expired(*ticket);
                    }
                    driver.on_event(*ticket, message, next.to_string());
                }
            }
            self.poll(index);
        }
    }

    fn happen(&mut self, index: usize, life: u32, event: Event) {
        let node = &mut self.nodes[index];
        match event {
            Event::Store(topic, message) => {
                self.topics.entry(topic).or_default().push(Stored { message, at: self.now });
            }
            _ if life != node.life => {}
            Event::Glimpse(topic, message) => {
                for (ticket, (_, next)) in node.streams.iter().filter(|it| it.1.0 == topic) {
                    node.driver.on_event(*ticket, Some(message.clone()), next.to_string());
                }
            }
            Event::Acknowledge(ticket, result) => node.driver.on_published(ticket, result),
            Event::Page(ticket, page) => node.driver.on_page(ticket, page),
            Event::Read(ticket, topic, from, extent, until) => {
                let all = self.topics.entry(topic).or_default();
                let from = if extent == Extent::Last { all.len().saturating_sub(1) } else { from };
                let gone = all[from..].iter().take_while(|it| !it.is_held(self.now)).count();
                let end = all.len().min(from + gone + self.rng.usize(20..200));
                let held = |end| {
                    all[from..end].iter().filter(|it| it.is_held(self.now)).map(|it| &it.message)
                };
                let mut messages: Vec<_> = match extent == Extent::First {
                    true => held(all.len()).min_by_key(|it| it.key).into_iter().cloned().collect(),
                    false => held(end).cloned().collect(),
                };
                *node.read.entry(topic).or_default() += messages.len();
                self.rng.shuffle(&mut messages);
                let page = Page {
                    messages,
                    newer: end.to_string(),
                    more: end < all.len(),
                    has_reached: until.is_some_and(|it| end >= it),
                    expired: held(end).count() < end - from,
                    retention: Some(self.told_retention),
                };
                let (page, delay) = (self.luck(index).map(|()| page), self.delay());
                let page = if self.unreadable.contains(&topic) { Err("no keepers") } else { page };
                self.plan(index, delay, Event::Page(ticket, page));
            }
        }
    }

    fn poll(&mut self, index: usize) {
        let now = self.clock(index);
        loop {
            let outputs = self.nodes[index].driver.poll(now);
            if outputs.is_empty() {
                return;
            }
            outputs.into_iter().for_each(|output| self.carry_out(index, output));
        }
    }

    fn carry_out(&mut self, index: usize, output: Output<&'static str>) {
        let Node { driver, disk, lasting, kept, sends, retracted, streams, reads, lists, .. } =
            &mut self.nodes[index];
        match output {
            Output::Publish { ticket, topic, payload, .. } => {
                assert!(payload.len() <= base::MAX_PAYLOAD);
                let (message, luck) = (self.message(index, payload), self.luck(index));
                let mishap = &mut self.nodes[index].mishap;
                if let Some(Mishap { witnesses, .. }) = mishap.take_if(|it| it.after == 0) {
                    for witness in witnesses {
                        self.plan(witness, STEP, Event::Glimpse(topic.id(), message.clone()));
                    }
                    let failure = Event::Acknowledge(ticket, Err("unavailable"));
                    return self.plan(index, 2 * STEP, failure);
                }
                mishap.iter_mut().for_each(|it| it.after -= 1);
                let there = std::mem::take(&mut self.nodes[index].stall)
                    + self.nodes[index].distance
                    + self.delay();
                let (result, back) = (luck.map(|()| message.key.sent_at), self.delay());
                if luck.is_ok() || (!self.nodes[index].is_cut_off && self.rng.bool()) {
                    let late = SECOND * if luck.is_ok() { 0 } else { self.rng.u32(..20) };
                    self.plan(index, there + late, Event::Store(topic.id(), message));
                }
                self.plan(index, there + back, Event::Acknowledge(ticket, result));
            }
            Output::Read { ticket, topic, after, extent, until } => {
                let readers = driver.readers(ticket);
                if !readers.is_empty() && readers.iter().all(|it| self.broke.contains(it)) {
                    return driver.on_unpaid(ticket, "over quota");
                }
                *reads += 1;
                let from = after.map_or(0, |it| it.parse().unwrap());
                let delay = self.nodes[index].queue + self.delay();
                let until = until.map(|it| it.parse().unwrap());
                self.plan(index, delay, Event::Read(ticket, topic.id(), from, extent, until));
            }
            Output::Follow { ticket, topic, after } => {
                streams.insert(ticket, (topic.id(), after.parse().unwrap()));
            }
            Output::Unfollow(ticket) => _ = streams.remove(&ticket).expect("it was followed"),
            Output::Save(Saved { key, value: Some(value), is_of_account }) => {
                lasting.extend(is_of_account.then(|| key.clone()));
                disk.insert(key, value);
            }
            Output::Save(Saved { key, value: None, .. }) => _ = disk.remove(&key),
            Output::Retract { room, author, messages, .. } => {
                retracted.extend(messages.into_iter().map(|id| (room, author, id)));
            }
            Output::Keep(room, message) => {
                let (it, sent_at) = (message.as_try(), message.sent_at);
                for id in it
                    .ids()
                    .into_iter()
                    .filter(|id| retracted.contains(&(room, it.post.author, *id)))
                {
                    driver.on_retracted(room, id, it.post.author, message.published);
                }
                sends.entry((room, it.send)).or_default().insert(it.post.id);
                let (first, _) = kept.entry((room, it.post.id)).or_insert((*message, false));
                first.sent_at = first.sent_at.min(sent_at);
                self.nodes[index].review(room, it.send);
            }
            Output::Review(room, scope) => {
                for it in self.nodes[index].list(room, scope) {
                    let Node { driver, kept, retracted, .. } = &mut self.nodes[index];
                    let (author, published) =
                        (it.post.author, kept[&(room, it.post.id)].0.published);
                    for id in it.ids().into_iter().filter(|_| matches!(scope, Scope::Message(_))) {
                        if retracted.contains(&(room, author, id)) {
                            driver.on_retracted(room, id, author, published);
                        }
                        driver.on_kept(room, id, author, published);
                    }
                    self.nodes[index].review(room, it.send);
                }
            }
            Output::List(ticket, room, scope) => {
                *lists += usize::from(!matches!(scope, Scope::Message(_)));
                let listed = self.nodes[index].list(room, scope);
                self.nodes[index].driver.on_listed(ticket, listed.into_iter(), true);
            }
            Output::Expire { room, before, except } => kept.retain(|key, it| {
                key.0 != room || it.0.sent_at >= before || except.contains(&key.1)
            }),
            Output::Forget(room) => kept.retain(|key, _| key.0 != room),
            Output::HasRead(..) | Output::RoomChanged(_) | Output::AccountChanged(_) => {}
            Output::Answer(call, answer) => {
                assert!(self.answers.insert(call, (answer, self.now)).is_none(), "answered twice");
            }
        }
    }

    fn message(&mut self, node: usize, payload: Bytes) -> base::Message {
        let key =
            Key { sent_at: self.clock(node).wall, id: MessageId(self.rng.u128(..).to_le_bytes()) };
        let origin = self.nodes[node].driver.network().node;
        base::Message {
            key,
            origin,
            sender: String::new(),
            payload,
            verified: true,
            predecessor: None,
        }
    }

    fn plan(&mut self, node: usize, delay: Duration, event: Event) {
        self.count += 1;
        self.events.insert((self.now + delay, self.count), (node, self.nodes[node].life, event));
    }

    fn luck(&mut self, node: usize) -> Result<(), &'static str> {
        let fails = self.nodes[node].is_cut_off || (self.is_stormy && self.rng.u8(..12) == 0);
        if fails { Err("unavailable") } else { Ok(()) }
    }

    fn delay(&mut self) -> Duration {
        STEP * if self.is_stormy { [1, 1, 2, 4, 12, 60][self.rng.usize(..6)] } else { 2 }
    }

    fn clock(&self, node: usize) -> Now {
        Now { instant: self.now, wall: self.nodes[node].clock + (self.now - Instant(0)) }
    }

    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }
}

/// The `usual` ones, unless `ROOMS_SEEDS` names others.
pub fn seeds(usual: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("ROOMS_SEEDS").unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").expect("ROOMS_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

impl Node {
    fn list(&self, room: RoomId, scope: Scope) -> Vec<Try> {
        if let Scope::Message(id) = scope {
            let send = self.kept.get(&(room, id)).map_or(id, |it| it.0.post.send());
            let ids = self.sends.get(&(room, send)).into_iter().flatten();
            return ids.filter_map(|id| Some(self.kept.get(&(room, *id))?.0.as_try())).collect();
        }
        let covers = |it: &Message| {
            [Scope::All, Scope::Author(it.post.author), Scope::Node(it.origin)].contains(&scope)
        };
        let all = self.kept.iter().filter(|(key, it)| key.0 == room && covers(&it.0));
        all.map(|(_, it)| it.0.as_try()).collect()
    }

    fn review(&mut self, room: RoomId, send: RecordId) {
        let tries = self.list(room, Scope::Message(send));
        let shown = self.driver.shows(room, &tries);
        for id in tries.iter().map(|it| it.post.id) {
            self.kept.entry((room, id)).and_modify(|it| it.1 = Some(id) == shown);
        }
    }
}

pub fn text_of(message: &Message) -> &str {
    let Content::Text(text) = &message.post.body.content else { panic!("it has no text") };
    text
}

pub fn send(text: &str) -> Action {
    Action::send(Content::Text(text.into()), None)
}

pub fn keyed(text: &str) -> Action {
    Action::send(Content::Text(text.into()), Some(text.into()))
}

pub fn remove(who: Who) -> Action {
    Action::Remove { who: who.id, ban: false, purge: false, undo: false }
}

pub fn ban(who: Who) -> Action {
    Action::Remove { who: who.id, ban: true, purge: false, undo: false }
}

pub fn undo(who: Who) -> Action {
    Action::Remove { who: who.id, ban: false, purge: false, undo: true }
}

pub fn appoint(who: Who, role: Role) -> Action {
    Action::SetRole(who.id, role)
}

pub fn ban_strangers(numbers: std::ops::Range<u16>) -> Action {
    let id = |it: u16| AccountId(base::NodeId(it.to_le_bytes().repeat(16).try_into().unwrap()));
    Action::Ban(numbers.map(id).collect())
}
