//! Word that a store has died, for subscribers whose links to it are silent.
//!
//! A store's fellows find it dead at its topic's next message, but do not know its subscribers. So
//! each subscriber names its feeder to the entry that gives it [tips](super::tips). A store that finds another dead
//! tells its cell, and each entry tells those who named it. Nobody takes that on trust: they try the link.

use std::time::Duration;

use base::{Instant, Map, NodeId, Set};

use super::host::Cx;
use crate::machine::LinkId;
use crate::wire::frame::Frame;

/// Word of one store is acted on once in this time.
const MEMORY: Duration = Duration::from_secs(10);
/// A store that is cut off finds all others dead, and must not tell its whole cell of each.
const TELLING_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Lookout {
    /// For stores of our cell, the neighbours that watch them.
    watchers: Map<NodeId, Set<LinkId>>,
    heard: Map<NodeId, Instant>,
    next_telling: Instant,
}

impl Lookout {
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
        self.heard.retain(|_, at| cx.now - *at < MEMORY);
        // Where all are late, most such word is false, and the tries would swamp a store that is only slow.
        if self.heard.contains_key(&store) || cx.budgets.is_behind {
            return false;
        }
        self.heard.insert(store, cx.now);
        for &watcher in self.watchers.get(&store).into_iter().flatten() {
            cx.out.send(watcher, Frame::Silent(store));
        }
        true
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.watchers.retain(|_, watchers| {
            watchers.swap_remove(&link);
            !watchers.is_empty()
        });
    }
}
