//! A world whose nodes have engines, and the time in which a script runs there.
//!
//! A script is a future. It is polled once in each step, so any futures that it joins take turns in a fixed order.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use base::{Instant, Stamp};
use fastrand::Rng;
use serde_json::json;
use sim::{Node, Settings, World};
use tempfile::TempDir;
use users::{Sibling, Siblings};

use crate::machine::{Failure, File, Machine, Snapshot, Work};
use crate::person::{Person, text};

const STEP: Duration = Duration::from_millis(2);
/// Only so that a broken script ends.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Syncs take no time there.
const MEMORY: &str = "/dev/shm";

#[derive(Clone)]
pub struct Town(Rc<RefCell<State>>);

struct State {
    world: World,
    /// A node gets one with its first user.
    machines: BTreeMap<Node, Machine>,
    rng: Rng,
    folder: TempDir,
}

impl Town {
    /// Runs `script` on a network whose nodes are all ready. The same settings and script give the same run.
    pub fn run<T>(settings: Settings, script: impl AsyncFnOnce(Self) -> T) -> T {
        let folder = tempfile::tempdir_in(Path::new(MEMORY)).or_else(|_| tempfile::tempdir());
        let (rng, folder) = (Rng::with_seed(settings.seed), folder.expect("it can make a folder"));
        let state =
            State { world: World::running(settings), machines: BTreeMap::new(), rng, folder };
        let town = Self(Rc::new(state.into()));
        let mut script = pin!(script(town.clone()));
        loop {
            match script.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => return result,
                Poll::Pending => town.step(),
            }
        }
    }

    fn step(&self) {
        let State { world, machines, .. } = &mut *self.0.borrow_mut();
        machines.values_mut().for_each(|machine| machine.step(world));
        world.run_for(STEP);
        for heard in world.replies() {
            if let Some(machine) = machines.get_mut(&heard.node) {
                machine.hear(heard);
            }
        }
    }

    /// For cuts, pauses and clocks. A node with users stops and starts by the town's own methods.
    pub fn world(&self) -> RefMut<'_, World> {
        RefMut::map(self.0.borrow_mut(), |it| &mut it.world)
    }

    pub(crate) fn machine(&self, node: Node) -> RefMut<'_, Machine> {
        RefMut::map(self.0.borrow_mut(), |State { world, machines, rng, folder }| {
            machines.entry(node).or_insert_with(|| {
                let folder = folder.path().join(node.to_string());
                let mut machine = Machine::new(world, node, folder, rng.fork());
                if world.is_running(node) {
                    machine.start(world);
                }
                machine
            })
        })
    }

    pub fn now(&self) -> Instant {
        self.0.borrow().world.now()
    }

    /// Looks once in each step.
    pub async fn until<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            look().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    pub async fn sleep(&self, span: Duration) {
        let end = self.now() + span;
        self.until(|| (self.now() >= end).then_some(())).await
    }

    /// # Panics
    /// Unless `look` comes to give what is `expected`.
    pub async fn eventually<T: PartialEq<U> + Debug, U: Debug>(
        &self,
        expected: U,
        look: impl AsyncFn() -> T,
    ) {
        let deadline = self.now() + PATIENCE;
        while look().await != expected && self.now() < deadline {
            self.sleep(RETRY_PAUSE).await;
        }
        assert_eq!(look().await, expected);
    }

    /// Ada owns a room of this `kind` and Bob is in it, each on a relay.
    pub async fn pair(&self, kind: &str) -> (Person, Person, String) {
        let relays = self.world().relays();
        let (ada, bob) = (Person::new(self, relays[0], "ada"), Person::new(self, relays[1], "bob"));
        let room =
            text(&ada.call("create", json!({ "name": "Garden", "kind": kind })).await["room"]);
        bob.call("join", ada.call("link", json!({ "room": room })).await).await;
        (ada, bob, room)
    }

    /// Has a node with no users serve the person's too, and restarts both. They have one copy of the users' log, and
    /// learn what the other has added to it only as they start.
    pub async fn add_sibling(&self, person: &Person, node: Node) -> Person {
        person.me().await;
        let (users, nodes) = (self.machine(person.node).users.clone(), [person.node, node]);
        let (ids, since) =
            (nodes.map(|it| self.world().setup(it).identity.id()), self.wall(person.node));
        self.machine(node).users = users;
        for (at, node) in nodes.into_iter().enumerate() {
            let present = ids.map(|node| Sibling { since, node, url: String::new() }).into();
            self.machine(node).siblings = Siblings { present, others: [ids[1 - at]].into() }.into();
            self.stop(node);
            self.start(node);
        }
        let there = person.through(node);
        self.eventually(false, async || there.me().await["catching_up"] == true).await;
        there
    }

    fn wall(&self, node: Node) -> Stamp {
        self.0.borrow().world.wall(node, self.now())
    }

    pub fn start(&self, node: Node) {
        self.world().start(node);
        let State { world, machines, .. } = &mut *self.0.borrow_mut();
        machines.get_mut(&node).into_iter().for_each(|machine| machine.start(world));
    }

    pub fn stop(&self, node: Node) {
        self.end(node, World::stop, true);
    }

    pub fn kill(&self, node: Node) {
        self.end(node, World::kill, false);
    }

    /// Its `rooms.db` loses something only if that was [foreseen](Self::foresee).
    pub fn power_cut(&self, node: Node) {
        self.end(node, World::power_cut, false);
    }

    /// Kills it, unless it is down, and starts it.
    pub fn restart(&self, node: Node) {
        self.kill(node);
        self.start(node);
    }

    fn end(&self, node: Node, how: fn(&mut World, Node), is_clean: bool) {
        let State { world, machines, .. } = &mut *self.0.borrow_mut();
        match machines.get_mut(&node) {
            Some(machine) if machine.is_down() => return,
            Some(machine) => machine.stop(is_clean),
            None => {}
        }
        how(world, node);
    }

    pub fn foresee(&self, node: Node, failure: Failure) {
        self.machine(node).failure = Some(failure);
    }

    /// Holds back all that the node's present streams bring, as a store's failure can, until this is undone.
    pub fn stall_streams(&self, node: Node, is_on: bool) {
        self.machine(node).stall_streams(is_on);
    }

    /// Stalls those of the node's streams that would bring it these `changes`, and no others.
    pub async fn withhold(&self, node: Node, changes: impl Future) {
        self.stall_streams(node, true);
        changes.await;
        self.sleep(Duration::from_secs(1)).await;
        self.machine(node).free_idle_streams();
    }

    /// What the node's engine has done since this was last asked.
    pub fn take_work(&self, node: Node) -> Work {
        std::mem::take(&mut self.machine(node).work)
    }

    /// From now on each look at the node's clock takes up to so long, so its rounds have few turns.
    pub fn slow_down(&self, node: Node, look: Duration) {
        self.machine(node).set_slowness(look.as_micros() as u64);
    }

    pub fn is_down(&self, node: Node) -> bool {
        self.machine(node).is_down()
    }

    pub fn snapshot(&self, node: Node, file: File) -> Snapshot {
        self.machine(node).snapshot(file)
    }

    /// Of a node that is down.
    pub fn restore(&self, node: Node, file: File, snapshot: &Snapshot) {
        self.machine(node).restore(file, snapshot);
    }

    /// Kills it, and removes its `rooms.db`.
    pub fn wipe(&self, node: Node) {
        self.kill(node);
        self.restore(node, File::Rooms, &Snapshot::default());
    }
}
