//! Word that a store has died, for subscribers whose links to it are silent.
//!
//! A store's fellows find it dead at its topic's next message, but do not know its subscribers. So
//! each subscriber has its entry to that cell *watch* the store. A store that finds another dead
//! tells its cell, and each entry tells its watchers. Nobody takes that on trust: they try the link.

use std::time::Duration;

use base::{Instant, Map, NodeId, Set, TopicId};

use super::host::Cx;
use crate::machine::LinkId;
use crate::wire::frame::Frame;
use crate::wire::grid::Cell;

/// Word of one store is acted on once in this time.
const MEMORY: Duration = Duration::from_secs(10);
/// A store that is cut off finds all others dead, and must not tell its whole cell of each.
const TELLING_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Lookout {
    /// For stores of our cell, the neighbours that watch them.
    watchers: Map<NodeId, Set<LinkId>>,
    /// For the links to far stores that feed us, and each cell that they do it for: the entry that
    /// watches, and a topic of that cell.
    sentries: Map<(LinkId, Cell), (Option<LinkId>, TopicId)>,
    heard: Map<NodeId, Instant>,
    next_telling: Instant,
}

impl Lookout {
    /// `topic` now comes over `link`.
    pub fn on_source(&mut self, cx: &mut Cx, link: LinkId, topic: TopicId) {
        let is_far_keeper = |peer: &NodeId| {
            cx.host.group(topic).keepers.contains(peer) && cx.host.distance(topic) > 0
        };
        let far = cx.host.shortcut_peer(link).or(cx.host.peer(link).filter(is_far_keeper));
        let Some(store) = far else { return };
        let key = (link, cx.host.cell_of(topic));
        if self.sentries.get(&key).is_none_or(|it| it.0.is_none()) {
            let entry = cx.host.next_hop(topic, 1, &[link]);
            entry.into_iter().for_each(|entry| cx.out.send(entry, Frame::Watch(store)));
            self.sentries.insert(key, (entry, topic));
        }
    }

    pub fn on_watch(&mut self, cx: &Cx, link: LinkId, store: NodeId) {
        if cx.host.link_to(&store).is_some() {
            self.watchers.entry(store).or_default().insert(link);
        }
    }

    /// We have found `store` dead ourselves.
    pub fn on_dead(&mut self, cx: &mut Cx, store: NodeId) {
        if !cx.host.is_near(&store) {
            return;
        }
        let link = cx.host.link_to(&store);
        if self.pass_on(cx, store) && cx.host.is_near(&cx.host.id()) && cx.now >= self.next_telling
        {
            self.next_telling = cx.now + TELLING_PAUSE;
            for mate in cx.host.cell_mates().into_iter().filter(|&mate| Some(mate) != link) {
                cx.out.send(mate, Frame::Silent(store));
            }
        }
    }

    pub fn on_silent(&mut self, cx: &mut Cx, store: NodeId) {
        let link = cx.host.feed_from(&store);
        // A store may soon want it for a witness.
        if (link.is_some() || self.watchers.contains_key(&store))
            && self.pass_on(cx, store)
            && let Some(link) = link
            && (cx.out.has_sources(link) || cx.host.is_near(&cx.host.id()))
        {
            cx.out.send(link, Frame::Silent(store));
        }
    }

    /// Tells the watchers of `store`. Returns whether this was news.
    fn pass_on(&mut self, cx: &mut Cx, store: NodeId) -> bool {
        if self.heard.contains_key(&store) {
            return false;
        }
        self.heard.insert(store, cx.now);
        for &watcher in self.watchers.get(&store).into_iter().flatten() {
            cx.out.send(watcher, Frame::Silent(store));
        }
        true
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.sentries.retain(|key, _| key.0 != link);
        self.sentries.values_mut().for_each(|it| _ = it.0.take_if(|entry| *entry == link));
        self.watchers.retain(|_, watchers| {
            watchers.swap_remove(&link);
            !watchers.is_empty()
        });
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        self.heard.retain(|_, at| cx.now - *at < MEMORY);
        let unwatched = self.sentries.iter().filter(|it| it.1.0.is_none());
        for (key, topic) in unwatched.map(|it| (*it.0, it.1.1)).collect::<Vec<_>>() {
            self.sentries.swap_remove(&key);
            self.on_source(cx, key.0, topic);
        }
    }
}
