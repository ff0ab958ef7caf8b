//! When one operator's use of one topic should move that topic to other keepers.
//!
//! An allowance is spread over all stores, and a node cannot know what an operator leaves unused
//! elsewhere. So the allowance stays where it is, and a busy topic goes to meet it.

use base::{GROUP, Instant, OperatorId, TopicId};
use hashlink::LruCache;

use super::rule::Kind;
use super::{Allowances, Payer};

// Parts of an operator's limit at this store.
/// Its topics are counted once it has used this part.
const WATCHED: u64 = 16;
/// A topic moves once it has taken this part more. So nobody can push one about for nothing.
const OUTGROWN: u64 = 4;
/// Other keepers should get no more than this part each, since they may be chosen again.
const CHAPTER: u64 = 8;
const MAX_TOPICS: usize = 4096;

/// The bytes that heavy operators have stored in each topic.
pub(super) struct Focus(LruCache<(OperatorId, TopicId), u64>);

impl Default for Focus {
    fn default() -> Self {
        Self(LruCache::new(MAX_TOPICS))
    }
}

impl Allowances {
    /// Notes the topics and sizes of records that `payer` has been charged for. Returns a topic that is
    /// using up its allowance, with the size of the chapters that it should go on in.
    pub fn on_stored(
        &mut self,
        now: Instant,
        payer: Payer,
        records: impl IntoIterator<Item = (TopicId, u64)>,
    ) -> Option<(TopicId, u64)> {
        let Payer::Operator(who) = payer else { return None };
        if !self.enforced || self.stakes.stores() < 2 * GROUP {
            return None;
        }
        let limit = self.limit(now, payer, Kind::Disk, &self.room(now, Kind::Disk));
        if self.used(now, payer.holder(), Kind::Disk) < limit / WATCHED {
            return None;
        }
        let mut outgrown = None;
        for (topic, bytes) in records {
            let taken = self.focus.0.get(&(who.operator, topic)).unwrap_or(&0) + bytes;
            self.focus.0.insert((who.operator, topic), taken);
            if taken >= limit / OUTGROWN {
                outgrown = Some((topic, limit / CHAPTER));
            }
        }
        outgrown
    }
}
