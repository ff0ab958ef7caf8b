//! One machine: its disk, and the shell around its replica.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use base::{Identity, Instant, NodeId, Stamp};
use membership::{Credential, Directory, Gossip, mint};
use replica::{Arrival, Intact, Replica, Setup};
use store::{Append, Entry, MemoryDisk, Store};

use super::{Input, TICK, World};

pub struct Host {
    pub id: NodeId,
    pub data: Data,
    /// Hosts reach only those on their own side.
    pub side: u8,
    /// The first notes that it received.
    pub notes: VecDeque<Vec<u8>>,
    pub(super) life: Option<Life>,
    pub identity: Arc<Identity>,
    credential: Credential,
}

/// A data folder.
#[derive(Default)]
pub struct Data {
    pub disk: MemoryDisk,
    pub directory: Directory,
    pub saved: Option<Vec<u8>>,
    /// How the last process ended, and the clock that it noted.
    pub intact: Intact,
    pub clock: Option<(Stamp, Instant)>,
}

impl Data {
    pub fn snapshot(&self) -> Self {
        Self {
            disk: self.disk.snapshot(),
            directory: self.directory.clone(),
            saved: self.saved.clone(),
            intact: if self.intact == Intact::ByMarker { self.intact } else { Intact::Unknown },
            clock: None,
        }
    }
}

pub(super) struct Life {
    pub number: u64,
    pub replica: Replica,
    pub log: Store,
    pub links: BTreeMap<usize, u64>,
    /// What the log holds. `None` once that may have changed.
    pub held: Option<BTreeSet<Entry>>,
    pub clock: Stamp,
    jobs: Vec<Job>,
}

pub(super) enum Job {
    /// With the publish that it is for, unless it is a copy.
    Append(Append, Option<usize>),
    Save(Vec<u8>),
}

impl World {
    pub(super) fn add_host(&mut self) -> usize {
        let identity = Arc::new(mint::identity(self.seed, "store", self.hosts.len()));
        let id = identity.id();
        let credential = self.mint.credential(&id);
        let (data, notes) = (Data::default(), VecDeque::new());
        self.hosts.push(Host { id, data, side: 0, notes, life: None, identity, credential });
        self.hosts.len() - 1
    }

    /// Lists so many stores of 20 GB and of 1 TB, which take their places. None is started.
    pub fn add_unequal(&mut self, small: usize, large: usize) {
        let (charter, mut directory) = (Arc::new(self.mint.charter().clone()), self.directory());
        for gigabytes in [vec![20; small], vec![1000; large]].concat() {
            let host = self.add_host();
            let Host { id, identity, credential, .. } = &mut self.hosts[host];
            *credential = self.mint.operator().admit(id).unwrap();
            let mut gossip = Gossip::new(charter.clone(), identity.clone(), directory, Vec::new());
            gossip.join(self.instant, credential.clone(), ([127, 0, 0, 1], 1).into());
            for now in (1..12).map(|minutes| self.instant + Duration::from_secs(60 * minutes)) {
                gossip.tick(now);
                gossip.offer(now, gigabytes * 1_000_000_000);
                gossip
                    .plan_growth(now, false, || true)
                    .into_iter()
                    .for_each(|it| gossip.make(now, it));
            }
            directory = gossip.directory().clone();
        }
        self.hosts.iter_mut().for_each(|host| host.data.directory = directory.clone());
    }

    /// `directory`, once `host` has joined it or left it.
    pub(super) fn relist(&self, host: usize, directory: Directory, live: bool) -> Directory {
        let Host { identity, credential, .. } = &self.hosts[host];
        let charter = Arc::new(self.mint.charter().clone());
        let mut gossip = Gossip::new(charter, identity.clone(), directory, Vec::new());
        gossip.join(self.instant, credential.clone(), ([127, 0, 0, 1], 1).into());
        if !live {
            gossip.leave(self.instant);
        }
        gossip.tick(self.instant + Duration::from_secs(60));
        gossip.directory().clone()
    }

    pub fn start(&mut self, host: usize) {
        let now = self.now();
        let Host { identity, data, .. } = &mut self.hosts[host];
        let log = Store::open(data.disk.clone(), self.log, now.wall).unwrap();
        let clock = data.clock.take().map(|(clock, at)| clock + (now.instant - at));
        let intact = match std::mem::take(&mut data.intact) {
            Intact::ByMemory { .. } => Intact::ByMemory { clock },
            other => other,
        };
        let setup = Setup {
            config: self.config.clone(),
            identity: identity.clone(),
            condition: log.condition(),
            saved: data.saved.clone(),
            intact,
            seed: self.serial,
        };
        let replica = Replica::new(setup, &data.directory, now);
        self.serial += 1;
        self.hosts[host].life = Some(Life {
            number: self.serial,
            replica,
            log,
            links: BTreeMap::new(),
            held: None,
            clock: now.wall,
            jobs: Vec::new(),
        });
        self.call(host, |_, _| ());
        let delay = TICK.mul_f64(self.rng.f64());
        self.post(delay, host, Input::Tick);
    }

    pub(super) fn tick(&mut self, host: usize) {
        let (clock, retention) = (self.now().wall, self.retention);
        let life = self.life(host);
        life.log.set_expiry(store::Expiry { now: clock, retention });
        let before = life.log.condition();
        let condition = life.log.upkeep();
        life.held
            .take_if(|_| condition.damage != before.damage || condition.messages < before.messages);
        self.call(host, |replica, now| {
            replica.set_condition(now, condition);
            replica.tick(now, Arrival { clock, durable: condition.last_arrival });
        });
        self.dial(host);
        let peer = self.rng.usize(..self.hosts.len());
        self.reconcile(host, peer);
        self.post(TICK, host, Input::Tick);
    }

    pub(super) fn enqueue(&mut self, host: usize, job: Job) {
        if self.life(host).jobs.is_empty() {
            let delay = Duration::from_micros(self.rng.u64(1000..20_000));
            self.post(delay, host, Input::Synced);
        }
        self.life(host).jobs.push(job);
    }

    /// Commits the waiting jobs as one group.
    pub(super) fn sync(&mut self, host: usize) {
        let (mut appends, mut publishes, mut saves) = (Vec::new(), Vec::new(), 0);
        for job in std::mem::take(&mut self.life(host).jobs) {
            match job {
                Job::Append(append, publish) => {
                    appends.push(append);
                    publishes.extend(publish);
                }
                Job::Save(bytes) => (self.hosts[host].data.saved, saves) = (Some(bytes), saves + 1),
            }
        }
        self.call(host, |replica, _| replica.saved(saves));
        if appends.is_empty() {
            return;
        }
        let life = self.life(host);
        let result = life.log.append(&appends);
        if result.is_ok() {
            if let Some(held) = &mut life.held {
                let records = appends.iter().map(|append| &append.record);
                held.extend(
                    records.map(|record| Entry { topic: record.topic(), key: record.key() }),
                );
            }
            for Append { record, arrived, .. } in &appends {
                let entry = Entry { topic: record.topic(), key: record.key() };
                self.call(host, |replica, now| replica.stored(now, entry, *arrived));
            }
            publishes.iter().for_each(|publish| self.on_written(host, *publish));
        }
        let copies = appends.len() - publishes.len();
        if copies > 0 {
            self.call(host, |replica, now| replica.copied(now, copies, result));
        }
    }
}
