//! One node's engine, and its files. The node's users outlast every fault, as their log does.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use base::Now;
use chat::{Answer, Engine, Errand, Setup};
use client::Refusal;
use fastrand::Rng;
use mesh::{Call, Command, Input, Reply};
use serde_json::Value;
use sessions::Shown;
use sim::{Heard, Node, World};
use tokio::sync::oneshot;
use users::{Place, Pools, Siblings, Users};

use crate::host::{Cpu, Host};

/// The sessions of the engines' calls.
pub const SESSION: u64 = 1 << 20;
/// The number of the call for the membership with which an engine opens.
const OPENING: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum File {
    Accounts,
    Rooms,
    RoomRecords,
}

/// A file with its logs, as a kill would leave it. By default it is missing.
#[derive(Clone, Default)]
pub struct Snapshot(Vec<(PathBuf, Vec<u8>)>);

/// How a node is about to fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// If `rooms.db` is synced from now on, the next crash loses what it has been written since the last time.
    PowerCut,
    /// It is killed between the next commit of `accounts.db` and that of `rooms.db`.
    BetweenCommits,
    /// Its disk may fail. An engine that does is then opened again.
    Disk,
}

/// The [work](Engine::steps) of a node's engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub total: u64,
    pub largest_round: u64,
}

/// A call whose answer has yet to leave.
struct Asked {
    from_engine: oneshot::Receiver<Answer>,
    to_client: oneshot::Sender<Result<Value, Refusal>>,
}

struct Process {
    /// Until the core has told its membership, there is none.
    engine: Option<Engine>,
    host: Rc<Host>,
    session: u64,
    replies: Vec<(u64, Reply)>,
    errands: Vec<Errand>,
    asked: Vec<Asked>,
    /// The numbers of the subscriptions that it has made.
    streams: Vec<u64>,
    /// What those that are [stalled](Machine::stall_streams) have brought.
    stalled: BTreeMap<u64, Vec<Reply>>,
}

pub struct Machine {
    node: Node,
    folder: PathBuf,
    pub users: Rc<Users>,
    /// As of its next start.
    pub siblings: Arc<Siblings>,
    /// See [`Cpu`].
    pub slowness: u64,
    /// Writes what the engine and the core tell each other to standard error.
    pub trace: bool,
    rng: Rng,
    process: Option<Process>,
    runs: u64,
    pub work: Work,
    pub failure: Option<Failure>,
    /// What a power cut would leave of `rooms.db`.
    synced: Option<Snapshot>,
}

impl Machine {
    pub fn new(world: &World, node: Node, folder: PathBuf, rng: Rng) -> Self {
        let config = users::Config { token: Some(users::Token::generate()), ..Default::default() };
        let identity = &world.setup(node).identity;
        let place = Place { home: &folder, data: &folder, identity, is_throwaway: true };
        let users = Users::open(&config, place, Pools::new(&config, 1)).expect("the folder is new");
        let (users, (process, runs, failure, synced)) = (users.into(), Default::default());
        Self {
            node,
            folder,
            users,
            siblings: Arc::default(),
            slowness: 20,
            trace: false,
            rng,
            process,
            runs,
            work: Work::default(),
            failure,
            synced,
        }
    }

    /// On a node that runs.
    pub fn start(&mut self, world: &mut World) {
        self.runs += 1;
        let (now, session) = (self.now(world), SESSION + self.runs);
        let shown = Shown::open(now.wall, self.folder.join("topic-times")).expect("it can be read");
        let cpu = Cpu { now, slowness: self.slowness, rng: self.rng.fork() };
        let identity = world.setup(self.node).identity.clone();
        let host = Rc::new(Host::new(identity, self.users.clone(), shown, cpu));
        host.siblings.replace(self.siblings.clone());
        host.commands.borrow_mut().push((OPENING, Command::Membership));
        let (engine, replies, errands, asked, streams, stalled) = Default::default();
        self.process =
            Some(Process { engine, host, session, replies, errands, asked, streams, stalled });
    }

    /// The node has stopped. Unless that `is_clean`, the engine has no time to write anything.
    pub fn stop(&mut self, is_clean: bool) {
        let rooms = self.synced.take().unwrap_or_else(|| self.snapshot(File::Rooms));
        let [accounts, records] = [File::Accounts, File::RoomRecords].map(|it| self.snapshot(it));
        self.process.take().inspect(|it| it.host.save_times());
        self.failure = None;
        if !is_clean {
            self.restore(File::Rooms, &rooms);
            self.restore(File::Accounts, &accounts);
            self.restore(File::RoomRecords, &records);
        }
    }

    pub fn set_slowness(&mut self, slowness: u64) {
        self.slowness = slowness;
        self.process.iter().for_each(|it| it.host.set_slowness(slowness));
    }

    pub fn is_down(&self) -> bool {
        self.process.is_none()
    }

    /// The answer never comes if the node is down, or goes down.
    pub fn ask(
        &mut self,
        (errand, from_engine): (Errand, oneshot::Receiver<Answer>),
    ) -> oneshot::Receiver<Result<Value, Refusal>> {
        let (to_client, answer) = oneshot::channel();
        if let Some(process) = &mut self.process {
            process.errands.push(errand);
            process.asked.push(Asked { from_engine, to_client });
        }
        answer
    }

    pub fn hear(&mut self, Heard { at, node, call, reply }: Heard) {
        if self.trace && call.number != OPENING {
            eprintln!("{at:?}: {node} hears {}: {:.300}", call.number, format!("{reply:?}"));
        }
        let Some(process) = self.process.as_mut().filter(|it| it.session == call.session) else {
            return;
        };
        match process.stalled.get_mut(&call.number) {
            Some(waiting) => waiting.push(reply),
            None => process.replies.push((call.number, reply)),
        }
    }

    pub fn stall_streams(&mut self, is_on: bool) {
        let Process { streams, stalled, replies, .. } = self.process.as_mut().expect("it runs");
        let new = streams.iter().filter(|_| is_on).map(|number| (*number, Vec::new())).collect();
        for (number, waiting) in std::mem::replace(stalled, new) {
            replies.extend(waiting.into_iter().map(|it| (number, it)));
        }
    }

    pub fn free_idle_streams(&mut self) {
        let Process { stalled, replies, .. } = self.process.as_mut().expect("it runs");
        let is_idle = |_: &_, all: &mut Vec<_>| !all.iter().any(|it| matches!(it, Reply::Event(_)));
        for (number, waiting) in stalled.extract_if(.., is_idle) {
            replies.extend(waiting.into_iter().map(|it| (number, it)));
        }
    }

    /// Sends what the last round has left once that is over, and begins the next if there is work.
    ///
    /// # Panics
    /// If the engine fails, and that was not foreseen.
    pub fn step(&mut self, world: &mut World) {
        let (node, now) = (self.node, self.now(world));
        let Some(process) = &mut self.process else { return };
        if !world.is_running(node) || process.host.busy_until() > now.instant {
            return;
        }
        process.send(world, node, self.trace);
        let is_due = process.engine.as_ref().is_some_and(|it| it.next_round() <= now.instant);
        if !is_due && process.replies.is_empty() && process.errands.is_empty() {
            return;
        }
        process.host.wake(now);
        let before = (self.failure == Some(Failure::BetweenCommits))
            .then(|| [File::Accounts, File::Rooms].map(|it| self.snapshot(it)));
        let process = self.process.as_mut().expect("it has just been seen");
        let has_synced = match process.round(&self.folder, &self.users, &mut self.work) {
            Ok(has_synced) => has_synced,
            Err(_) if self.failure == Some(Failure::Disk) => return self.start(world),
            Err(error) => panic!("the engine fails: {error:#}"),
        };
        if has_synced && self.failure == Some(Failure::PowerCut) {
            self.synced = Some(self.snapshot(File::Rooms));
        }
        if let Some([accounts, rooms]) = before
            && accounts.0 != self.snapshot(File::Accounts).0
        {
            self.synced = Some(rooms);
            world.kill(node);
            self.stop(false);
        }
    }

    pub fn snapshot(&self, file: File) -> Snapshot {
        Snapshot(self.paths(file).filter_map(|it| Some((it.clone(), fs::read(it).ok()?))).collect())
    }

    pub fn restore(&self, file: File, snapshot: &Snapshot) {
        assert!(self.is_down(), "{} must stop first", self.node);
        self.paths(file).for_each(|it| _ = fs::remove_file(it));
        for (path, bytes) in &snapshot.0 {
            fs::write(path, bytes).expect("the folder has room");
        }
    }

    fn paths(&self, file: File) -> impl Iterator<Item = PathBuf> {
        let name = match file {
            File::Accounts => "accounts.db",
            File::Rooms => "rooms.db",
            File::RoomRecords => "room-records",
        };
        ["", "-wal", "-shm"].into_iter().map(move |it| self.folder.join([name, it].concat()))
    }

    fn now(&self, world: &World) -> Now {
        Now { instant: world.now(), wall: world.wall(self.node, world.now()) }
    }
}

impl Process {
    fn send(&mut self, world: &mut World, node: Node, trace: bool) {
        for (number, command) in self.host.commands.take() {
            if trace && number != OPENING {
                eprintln!(
                    "{:?}: {node} asks {number}: {:.300}",
                    world.now(),
                    format!("{command:?}")
                );
            }
            self.streams.extend(matches!(command, Command::Subscribe { .. }).then_some(number));
            let call = Call { session: self.session, number };
            world.inject(node, world.now(), Input::Command { call, command });
        }
        let is_over = |it: &mut Asked| !it.from_engine.is_empty() || it.to_client.is_closed();
        for Asked { mut from_engine, to_client } in self.asked.extract_if(.., is_over) {
            from_engine
                .try_recv()
                .into_iter()
                .zip([to_client])
                .for_each(|(it, to)| _ = to.send(it.0.and_then(|it| it.parse())));
        }
    }

    /// Returns whether it has synced `rooms.db`.
    fn round(&mut self, folder: &Path, users: &Users, work: &mut Work) -> anyhow::Result<bool> {
        if self.engine.is_none()
            && let Some((OPENING, Reply::Membership(membership))) = self.replies.pop()
        {
            let setup = Setup::new(folder, folder, users, Default::default());
            self.engine = Some(Engine::open(self.host.clone(), *membership, &setup)?);
        }
        let Some(engine) = &mut self.engine else { return Ok(false) };
        let (syncs, steps) = (engine.syncs(), engine.steps());
        self.replies.drain(..).for_each(|(number, reply)| engine.take_reply(number, reply));
        self.errands.drain(..).for_each(|errand| engine.take_errand(errand));
        engine.round()?;
        work.total += engine.steps() - steps;
        work.largest_round = work.largest_round.max(engine.steps() - steps);
        Ok(engine.syncs() > syncs)
    }
}
