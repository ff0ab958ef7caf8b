//! A network of stores and their publishers. Notes take 15-25 ms, a few take much longer, and so
//! they pass one another. Every run is watched for a read that could miss an acknowledged message.

mod check;
mod faults;
mod host;
mod publish;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Instant, NodeId, Now, Stamp, Topic, codec};
use membership::Directory;
use membership::mint::Mint;
use replica::{Action, Config, Note, Replica, Report, Terms};
use store::{Append, Entry, Query};

use host::{Host, Job};
use publish::Publish;

const EPOCH: Stamp = Stamp(1_800_000_000_000_000);
const TICK: Duration = Duration::from_millis(500);
const CHECK: Duration = Duration::from_millis(100);
/// How long a link lasts once a note on it goes unanswered. One that is not used lasts for ever.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// `vote_out_after` in a [`World::impatient`].
pub const VOTE_OUT: Duration = Duration::from_secs(40);

pub fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

enum Event {
    Check,
    Traffic,
    Proof {
        publish: usize,
        keeper: usize,
        terms: Terms,
    },
    /// Dropped if the host has restarted since.
    At {
        host: usize,
        life: u64,
        input: Input,
    },
}

enum Input {
    Tick,
    Note { from: usize, link: u64, bytes: Vec<u8> },
    LinkDown { peer: usize, link: u64 },
    Learn(Directory),
    Write(usize),
    Query(u64, Query),
    Synced,
}

pub struct World {
    pub rng: fastrand::Rng,
    pub hosts: Vec<Host>,
    pub config: Config,
    pub log: store::Config,
    pub retention: Duration,
    /// Publishes a second.
    pub rate: f64,
    /// The share of publishes that go to a spare in place of a home.
    pub hedged: f64,
    pub payload: usize,
    /// How far behind the publishers' clocks are.
    pub lag: Duration,
    pub acknowledged: Vec<Entry>,
    /// Each copy that was made, and whether it counted as new to readers.
    pub copies: Vec<(Entry, bool)>,
    pub sent_bytes: usize,
    pub votes: BTreeSet<(usize, usize)>,
    pub seed: u64,
    pub instant: Instant,
    /// The views at the last check, and how many acknowledged messages it covered.
    checked: (check::Views, usize),
    reread: bool,
    mint: Mint,
    topics: Vec<Topic>,
    publishes: Vec<Publish>,
    events: BTreeMap<(Instant, u64), Event>,
    serial: u64,
    /// Links that carry nothing, though their ends may not know it yet.
    cut: BTreeSet<u64>,
}

impl World {
    /// A running network that votes out a silent store after [`VOTE_OUT`].
    pub fn impatient(seed: u64, stores: usize) -> Self {
        let mut world = Self::stopped(seed, stores);
        world.config.vote_out_after = VOTE_OUT;
        world.started()
    }

    /// `stores` stores that know one another, not yet started.
    pub fn stopped(seed: u64, stores: usize) -> Self {
        let mut world = Self {
            rng: fastrand::Rng::with_seed(seed),
            hosts: Vec::new(),
            config: Config::default(),
            log: store::Config::default(),
            retention: Duration::from_secs(30 * 24 * 3600),
            rate: 0.0,
            hedged: 0.05,
            payload: 20,
            lag: Duration::ZERO,
            acknowledged: Vec::new(),
            copies: Vec::new(),
            sent_bytes: 0,
            votes: BTreeSet::new(),
            seed,
            instant: Instant(0),
            checked: Default::default(),
            reread: false,
            mint: Mint::new("test", seed, 1),
            topics: (0..200).map(|n| Topic::new(&format!("t{n}")).unwrap()).collect(),
            publishes: Vec::new(),
            events: BTreeMap::new(),
            serial: 0,
            cut: BTreeSet::new(),
        };
        let mut directory = Directory::default();
        for _ in 0..stores {
            let host = world.add_host();
            directory = world.relist(host, directory, true);
        }
        world.hosts.iter_mut().for_each(|host| host.data.directory = directory.clone());
        world.schedule(CHECK, Event::Check);
        world.schedule(CHECK, Event::Traffic);
        world
    }

    pub fn new(seed: u64, stores: usize) -> Self {
        Self::stopped(seed, stores).started()
    }

    /// Starts every store, and waits until all are ready.
    pub fn started(mut self) -> Self {
        (0..self.hosts.len()).for_each(|host| self.start(host));
        self.until_ready(secs(6.0));
        self
    }

    pub fn now(&self) -> Now {
        Now { instant: self.instant, wall: Stamp(EPOCH.0 + self.instant.0) }
    }

    pub fn index(&self, id: &NodeId) -> usize {
        self.hosts.iter().position(|host| host.id == *id).unwrap()
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|host| self.hosts[*host].life.is_some()).collect()
    }

    /// What all the hosts know between them.
    pub fn directory(&self) -> Directory {
        Directory::with(self.hosts.iter().flat_map(|host| host.data.directory.records()))
    }

    /// The keepers of some span, homes first, and a position in it.
    pub fn some_group(&self) -> (Vec<usize>, u64) {
        let position = self.topics[0].id().prefix();
        let keepers = self.directory().group(position).keepers.clone();
        (keepers.iter().map(|id| self.index(id)).collect(), position)
    }

    pub fn replica(&self, host: usize) -> &Replica {
        &self.hosts[host].life.as_ref().unwrap().replica
    }

    pub fn report(&self, host: usize) -> Report {
        self.replica(host).report()
    }

    pub fn is_ready(&self, host: usize) -> bool {
        self.report(host).not_ready.is_none()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.instant + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((instant, _), event) = next.remove_entry();
            self.instant = instant;
            match event {
                Event::Check => {
                    self.check();
                    self.schedule(CHECK, Event::Check);
                }
                Event::Traffic => self.traffic(),
                Event::Proof { publish, keeper, terms } => self.on_proof(publish, keeper, terms),
                Event::At { host, life, input } => {
                    if self.hosts[host].life.as_ref().is_some_and(|now| now.number == life) {
                        self.handle(host, input);
                    }
                }
            }
        }
        self.instant = end;
    }

    /// Returns how long `done` took to hold.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, done: impl Fn(&mut Self) -> bool) -> Duration {
        let start = self.instant;
        while !done(self) {
            if self.instant - start >= limit {
                let reports =
                    self.running().into_iter().map(|host| (self.hosts[host].id, self.report(host)));
                panic!(
                    "seed {}: not within {limit:?}: {:?}",
                    self.seed,
                    reports.collect::<Vec<_>>()
                );
            }
            self.run(secs(0.05));
        }
        self.instant - start
    }

    /// Waits until all running stores share one directory, and are ready in it.
    #[track_caller]
    pub fn until_ready(&mut self, limit: Duration) -> Duration {
        let version = self.directory().version();
        self.until(limit, |world| {
            let knows = |host: usize| world.hosts[host].data.directory.version() == version;
            world.running().into_iter().all(|host| knows(host) && world.is_ready(host))
        })
    }

    /// Calls a running host's replica, and carries out what it asks for.
    pub fn call(&mut self, host: usize, call: impl FnOnce(&mut Replica, Now)) {
        let now = self.now();
        call(&mut self.life(host).replica, now);
        while let Some(action) = self.life(host).replica.poll() {
            self.act(host, action);
        }
    }

    fn life(&mut self, host: usize) -> &mut host::Life {
        self.hosts[host].life.as_mut().unwrap()
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.serial += 1;
        self.events.insert((self.instant + delay, self.serial), event);
    }

    fn post(&mut self, delay: Duration, host: usize, input: Input) {
        if let Some(life) = self.hosts[host].life.as_ref().map(|life| life.number) {
            self.schedule(delay, Event::At { host, life, input });
        }
    }

    /// The time to send `bytes` one way, with 2% of packets lost and sent again.
    fn latency(&mut self, bytes: usize) -> Duration {
        let lost = self.rng.f64() > 0.98f64.powi(1 + bytes as i32 / 1200);
        let resent = if lost { self.rng.u64(50..150) } else { 0 };
        Duration::from_millis(self.rng.u64(15..=25) + resent)
    }

    fn handle(&mut self, host: usize, input: Input) {
        match input {
            Input::Tick => self.tick(host),
            Input::Note { from, link, bytes } => {
                if self.life(host).links.get(&from) == Some(&link) {
                    let (peer, note) =
                        (self.hosts[from].id, codec::decode::<Note>(&bytes).unwrap());
                    self.hosts[host].notes.push_back(bytes);
                    self.hosts[host].notes.truncate(200);
                    self.call(host, |replica, now| replica.on_note(now, peer, note));
                }
            }
            Input::LinkDown { peer, link } => {
                if self.life(host).links.get(&peer) == Some(&link) {
                    self.life(host).links.remove(&peer);
                    let peer = self.hosts[peer].id;
                    self.call(host, |replica, now| replica.link_down(now, peer));
                }
            }
            Input::Learn(news) => self.learn(host, &news),
            Input::Write(publish) => self.on_write(host, publish),
            Input::Query(ticket, query) => {
                let result = self.life(host).log.query(&query);
                self.call(host, |replica, now| replica.answered(now, ticket, result));
            }
            Input::Synced => self.sync(host),
        }
    }

    fn act(&mut self, host: usize, action: Action) {
        match action {
            Action::Send { peer, note } => {
                let (peer, bytes) = (self.index(&peer), codec::encode(&note));
                assert!(bytes.len() < 300_000);
                self.sent_bytes += bytes.len();
                if let Some(link) = self.link(host, peer) {
                    let delay = self.latency(bytes.len());
                    self.post(delay, peer, Input::Note { from: host, link, bytes });
                } else if let Some(&link) = self.life(host).links.get(&peer) {
                    self.post(LINK_TIMEOUT, host, Input::LinkDown { peer, link });
                }
            }
            Action::Query { ticket, query } => {
                let delay = Duration::from_micros(self.rng.u64(100..5000));
                self.post(delay, host, Input::Query(ticket, query));
            }
            Action::Copy { record, age, stored_at, occasion, .. } => {
                let is_news =
                    matches!(occasion, replica::Occasion::News | replica::Occasion::Unsettled);
                self.copies.push((Entry { topic: record.topic(), key: record.key() }, is_news));
                let arrived = base::Stamp((self.now().wall - age).0 | 7);
                self.enqueue(
                    host,
                    Job::Append(Append { record, arrived, stored_at, copy: true }, None),
                );
            }
            Action::Save(bytes) => self.enqueue(host, Job::Save(bytes)),
            Action::VoteOut(peer) => _ = self.votes.insert((host, self.index(&peer))),
            Action::Pardon(peer) => _ = self.votes.remove(&(host, self.index(&peer))),
            Action::Reconcile(peer) => self.reconcile(host, self.index(&peer)),
            Action::NoteClock(clock) => self.hosts[host].data.clock = Some((clock, self.instant)),
            Action::NoteUnsaved(_) => unreachable!("no disk here fails to save"),
            Action::Overtaken | Action::Underpaid { .. } | Action::Expired(..) => {}
            Action::Changed => self.dial(host),
        }
    }

    /// The link between two hosts, if it carries anything.
    fn link(&self, a: usize, b: usize) -> Option<u64> {
        let end = |host: usize, peer| self.hosts[host].life.as_ref()?.links.get(&peer).copied();
        end(a, b).filter(|link| Some(*link) == end(b, a) && !self.cut.contains(link))
    }

    fn dial(&mut self, host: usize) {
        let wanted: Vec<_> = self.replica(host).wanted().map(|id| self.index(&id)).collect();
        for peer in wanted {
            let reachable =
                self.hosts[peer].life.is_some() && self.hosts[peer].side == self.hosts[host].side;
            if reachable && !self.life(host).links.contains_key(&peer) {
                self.serial += 1;
                let link = self.serial;
                for (a, b) in [(host, peer), (peer, host)] {
                    self.life(a).links.insert(b, link);
                }
                let (now, ids) = (self.now(), [self.hosts[host].id, self.hosts[peer].id]);
                self.life(peer).replica.link_up(now, ids[0]);
                self.call(host, |replica, now| replica.link_up(now, ids[1]));
                self.call(peer, |_, _| ());
            }
        }
    }

    fn reconcile(&mut self, a: usize, b: usize) {
        if self.hosts[a].side == self.hosts[b].side && self.hosts[b].life.is_some() {
            for (from, to) in [(a, b), (b, a)] {
                let delay = self.latency(0) + self.latency(0);
                self.post(delay, to, Input::Learn(self.hosts[from].data.directory.clone()));
            }
        }
    }

    fn learn(&mut self, host: usize, news: &Directory) {
        let known = &self.hosts[host].data.directory;
        if known.version() != news.version() {
            let merged = Directory::with(known.records().chain(news.records()));
            self.hosts[host].data.directory = merged.clone();
            self.call(host, |replica, now| replica.set_directory(now, &merged));
        }
    }
}
