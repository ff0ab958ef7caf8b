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
    /// How many of them say that they have a feed.
    fed: usize,
    /// When it last looked for unused ones.
    swept: Instant,
}

struct Watcher {
    renewal: Instant,
    /// It says so. Such a one is not saved, since the feed ends with the node.
    has_feed: bool,
    /// A keeper may have been told to stop.
    is_stopped: bool,
    is_unused: bool,
}

impl Watchers {
    /// Takes what an earlier run saved. One that is due, or that a clock has made too long, counts as none.
    pub fn load(now: Now, longest: Duration, saved: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        let watcher = |(key, value): (Vec<u8>, Vec<u8>)| {
            let left = Stamp(u64::from_le_bytes(*value.first_chunk()?)) - now.wall;
            let renewal = if left <= longest { now.instant + left } else { now.instant };
            Some((
                TopicId(key.try_into().ok()?),
                Watcher { renewal, has_feed: false, is_stopped: true, is_unused: false },
            ))
        };
        Self { all: saved.into_iter().filter_map(watcher).collect(), fed: 0, swept: now.instant }
    }

    /// Those that were placed for quiet topics.
    pub fn quiet(&self) -> usize {
        self.all.len() - self.fed
    }

    /// When the topic's watcher must be renewed, if that is yet to come and it will do without a feed.
    pub fn renewal(&self, now: Instant, topic: TopicId) -> Option<Instant> {
        self.all.get(&topic).filter(|it| !it.has_feed).map(|it| it.renewal).filter(|at| *at > now)
    }

    /// The same for one that stands beside a feed, with no read to arm it.
    pub fn backing(&self, now: Instant, topic: TopicId) -> Option<Instant> {
        self.all.get(&topic).filter(|it| !it.is_stopped).map(|it| it.renewal).filter(|at| *at > now)
    }

    /// When it is, or was, to be renewed.
    pub fn end(&self, topic: TopicId) -> Option<Instant> {
        self.all.get(&topic).map(|it| it.renewal)
    }

    pub fn set_stopped(&mut self, topic: TopicId, is_stopped: bool) {
        self.all.get_mut(&topic).into_iter().for_each(|it| it.is_stopped = is_stopped);
    }

    /// A watcher has been placed that is good for this `term`. Returns its end.
    pub fn add(
        &mut self,
        cx: &mut Cx,
        (topic, has_feed): (TopicId, bool),
        term: Duration,
    ) -> Instant {
        let renewal = cx.now + term;
        let old = self
            .all
            .insert(topic, Watcher { renewal, has_feed, is_stopped: false, is_unused: false });
        let had_feed = old.map(|it| it.has_feed);
        self.fed = self.fed + usize::from(has_feed) - usize::from(had_feed == Some(true));
        if !has_feed || had_feed == Some(false) {
            let saved = (!has_feed).then(|| (cx.host.now().wall + term).0.to_le_bytes().into());
            cx.out.push(Action::SaveWatcher(topic, saved));
        }
        renewal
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
            match was_unused && watcher.is_unused {
                true if watcher.has_feed => self.fed -= 1,
                true => cx.out.push(Action::SaveWatcher(*topic, None)),
                false => {}
            }
            !(was_unused && watcher.is_unused)
        });
        self.all.shrink_to(2 * self.all.len());
    }
}
