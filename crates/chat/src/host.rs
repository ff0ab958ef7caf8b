//! All that the engine has of the world, beside its two databases: the time, the network and the node's users.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;

use base::{NodeId, Record, Stamp, Topic};
use client::Refusal;
use clock::Clock;
use mesh::Command;
use rooms::RoomId;
use sessions::Blocked;
use users::{Siblings, Users};

pub type Driver = rooms::Driver<Refusal>;
/// `None` if the work has been done on the spot.
pub type Task = Option<JoinHandle<()>>;

/// A running node, or a simulated one. Each engine gets a new one, so no reply to an earlier engine reaches it.
pub trait Host {
    fn id(&self) -> NodeId;
    fn clock(&self) -> &Clock;
    fn random(&self) -> [u8; 32];
    fn users(&self) -> &Users;
    fn siblings(&self) -> Arc<Siblings> {
        self.users().siblings()
    }
    fn blocked(&self) -> Arc<Blocked>;

    /// The replies go to [`Engine::take_reply`](crate::Engine::take_reply), with this `number`.
    fn submit(&self, number: u64, command: Command);
    /// A time for a publish, later than any that it has given.
    fn stamp(&self, now: Stamp) -> Stamp;
    /// Raises such a time above what clients have been [shown](Self::note_shown) of the room.
    fn after_shown(&self, room: RoomId, stamp: Stamp) -> Stamp;
    fn note_shown(&self, room: RoomId, sent_at: Stamp);
    /// Signs and encrypts a payload in the node's name.
    fn seal(&self, letter: Letter) -> Result<Record, Refusal>;
    /// The same for payloads that are not too long, and whose times are new. They may share signatures.
    fn seal_all(&self, letters: Vec<Letter>) -> Vec<Record> {
        letters.into_iter().map(|it| self.seal(it).expect("it fits")).collect()
    }

    /// Does long `work` beside the engine.
    fn spawn(&self, name: &str, work: Box<dyn FnOnce() + Send>) -> io::Result<Task>;
}

/// What is to be sealed.
pub struct Letter<'a> {
    pub topic: &'a Topic,
    /// Streams keep the order of each, so one waits for no other.
    pub sender: &'a str,
    pub sent_at: Stamp,
    pub payload: &'a [u8],
}
