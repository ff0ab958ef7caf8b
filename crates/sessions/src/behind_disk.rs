//! Counts the publishes that wait for the disk, so that no later one of the same user and topic passes them on
//! another connection.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use base::TopicId;
use foldhash::HashMap;
use parking_lot::RwLock;

/// A hash of a user's key, which her devices share.
pub type Sender = u64;

#[derive(Default)]
pub struct BehindDisk(RwLock<HashMap<(Sender, TopicId), usize>>);

/// One publish counts until this is dropped.
pub struct Place {
    all: Arc<BehindDisk>,
    line: (Sender, TopicId),
    _session: Arc<()>,
}

impl BehindDisk {
    /// The position of the first of `topics` in which one of `sender`'s waits.
    pub fn first_held(
        &self,
        sender: Sender,
        mut topics: impl Iterator<Item = TopicId>,
    ) -> Option<usize> {
        let lines = Some(self.0.read()).filter(|it| !it.is_empty())?;
        topics.position(|topic| lines.contains_key(&(sender, topic)))
    }

    /// It keeps `session` as long, which tells that session to hold all its later ones too.
    pub fn enter(self: &Arc<Self>, line: (Sender, TopicId), session: Arc<()>) -> Place {
        *self.0.write().entry(line).or_default() += 1;
        Place { all: self.clone(), line, _session: session }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.all.0.write().entry(self.line) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
