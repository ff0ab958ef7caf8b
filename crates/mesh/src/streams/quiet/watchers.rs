//! The watchers that this node has placed. They are saved, so that a restart need not place them again.
//!
//! A watcher may have been stopped since, but a forward read arms it again. So a disk of any age can be believed.

use std::time::Duration;

use base::{Instant, Map, Now, Stamp, TopicId};

use crate::streams::host::{Action, Cx};

/// That of a topic which nobody follows is forgotten after once or twice this time.
const UNUSED: Duration = Duration::from_secs(30 * 60);

#[derive(Default)]
pub struct Watchers {
    all: Map<TopicId, Watcher>,
    /// When it last looked for unused ones.
    swept: Instant,
}

struct Watcher {
    renewal: Instant,
    is_unused: bool,
}

impl Watchers {
    /// Takes what an earlier run saved. One that is due, or that a clock has made too long, counts as none.
    pub fn load(now: Now, longest: Duration, saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let watcher = |(key, value): (Vec<u8>, Vec<u8>)| {
            let left = Stamp(u64::from_le_bytes(*value.first_chunk()?)) - now.wall;
            let renewal = if left <= longest { now.instant + left } else { now.instant };
            Some((TopicId(key.try_into().ok()?), Watcher { renewal, is_unused: false }))
        };
        Self { all: saved.into_iter().filter_map(watcher).collect(), swept: now.instant }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// When the topic's watcher must be renewed, if that is yet to come.
    pub fn renewal(&self, now: Instant, topic: TopicId) -> Option<Instant> {
        self.all.get(&topic).map(|it| it.renewal).filter(|at| *at > now)
    }

    /// A watcher has been placed that is good for this `term`. Returns its end.
    pub fn add(&mut self, cx: &mut Cx, topic: TopicId, term: Duration) -> Instant {
        self.all.insert(topic, Watcher { renewal: cx.now + term, is_unused: false });
        let saved = (cx.host.now().wall + term).0.to_le_bytes();
        cx.out.push(Action::SaveWatcher(topic, Some(saved.into())));
        cx.now + term
    }

    /// None of them can be relied on in this run. A later one finds that out in the same way.
    pub fn lapse(&mut self, now: Instant) {
        self.all.values_mut().for_each(|watcher| watcher.renewal = now);
    }

    pub fn tick(&mut self, cx: &mut Cx, is_followed: impl Fn(&TopicId) -> bool) {
        if cx.now - self.swept < UNUSED {
            return;
        }
        self.swept = cx.now;
        self.all.retain(|topic, watcher| {
            let was_unused = std::mem::replace(&mut watcher.is_unused, !is_followed(topic));
            if was_unused && watcher.is_unused {
                cx.out.push(Action::SaveWatcher(*topic, None));
            }
            !(was_unused && watcher.is_unused)
        });
        self.all.shrink_to(2 * self.all.len());
    }
}
