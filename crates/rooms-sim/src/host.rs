//! What one run of an engine is told of the world.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Draft, Identity, Instant, NodeId, Now, Record, Stamp, TopicId};
use client::{Refusal, invalid};
use clock::Clock;
use fastrand::Rng;
use mesh::Command;
use parking_lot::Mutex;
use rooms::RoomId;
use sessions::clock::Stamper;
use sessions::{Blocked, Shown};
use users::{Siblings, Users};

/// The time of a process. Work takes none, so each look at the clock takes some, and turns end as they would.
pub struct Cpu {
    pub now: Now,
    /// The most that a look takes, in microseconds.
    pub slowness: u64,
    pub rng: Rng,
}

impl Cpu {
    fn look(&mut self) -> Now {
        let taken = Duration::from_micros(self.rng.u64(0..=self.slowness));
        self.now = Now { instant: self.now.instant + taken, wall: self.now.wall + taken };
        self.now
    }
}

pub struct Host {
    identity: Arc<Identity>,
    users: Rc<Users>,
    pub siblings: RefCell<Arc<Siblings>>,
    cpu: Arc<Mutex<Cpu>>,
    clock: Clock,
    stamper: Stamper,
    shown: Shown,
    /// With their numbers, until the machine hands them to its core.
    pub commands: RefCell<Vec<(u64, Command)>>,
}

impl Host {
    pub fn new(identity: Arc<Identity>, users: Rc<Users>, shown: Shown, cpu: Cpu) -> Self {
        let (cpu, (stamper, commands, siblings)) = (Arc::new(Mutex::new(cpu)), Default::default());
        let read = cpu.clone();
        let clock = Clock::new(move || read.lock().look());
        Self { identity, users, siblings, cpu, clock, stamper, shown, commands }
    }

    /// The process has waited until then.
    pub fn wake(&self, now: Now) {
        self.cpu.lock().now = now;
    }

    /// A node saves these within milliseconds.
    pub fn save_times(&self) {
        self.shown.save(self.cpu.lock().now.wall);
    }

    pub fn set_slowness(&self, slowness: u64) {
        self.cpu.lock().slowness = slowness;
    }

    pub fn busy_until(&self) -> Instant {
        self.cpu.lock().now.instant
    }
}

impl chat::Host for Host {
    fn id(&self) -> NodeId {
        self.identity.id()
    }

    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn random(&self) -> [u8; 32] {
        let rng = &mut self.cpu.lock().rng;
        std::array::from_fn(|_| rng.u8(..))
    }

    fn users(&self) -> &Users {
        &self.users
    }

    fn siblings(&self) -> Arc<Siblings> {
        self.siblings.borrow().clone()
    }

    fn blocked(&self) -> Arc<Blocked> {
        Arc::default()
    }

    fn submit(&self, number: u64, command: Command) {
        self.commands.borrow_mut().push((number, command));
    }

    fn stamp(&self, now: Stamp) -> Stamp {
        self.stamper.next(now)
    }

    fn after_shown(&self, room: RoomId, stamp: Stamp) -> Stamp {
        self.shown.stamp(stamp, TopicId(room.0.0))
    }

    fn note_shown(&self, room: RoomId, sent_at: Stamp) {
        self.shown.note(self.clock.wall(), TopicId(room.0.0), sent_at);
    }

    fn seal(&self, letter: chat::Letter) -> Result<Record, Refusal> {
        let chat::Letter { topic, sender, sent_at, payload } = letter;
        let draft = Draft { origin: self.id(), sent_at, salt: 0, sender, payload };
        topic.seal(draft, &self.identity).map_err(invalid)
    }

    fn spawn(&self, _: &str, work: Box<dyn FnOnce() + Send>) -> io::Result<chat::Task> {
        work();
        Ok(None)
    }
}
