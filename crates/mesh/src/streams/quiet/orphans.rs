//! Word of groups that are out of reach with all their keepers, so that none is left to ring.
//!
//! Nobody else knows their watchers. But the stores beside such a group find most of its keepers gone, and
//! try the rest. Whoever has lost them all tells its neighbours. Those of its cell try for themselves, and
//! so all entries there tell the whole network. Nobody takes it on trust: a listener reads.

use std::time::Duration;

use base::{COPIES, GROUP, Instant, Map, NodeId};

use crate::machine::LinkId;
use crate::streams::host::Cx;
use crate::wire::frame::Frame;

/// It looks at its cell's groups once in this time,
const PAUSE: Duration = Duration::from_secs(2);
/// tries a keeper's link at most once in this time, and tells once it has had none for as long.
const SILENCE: Duration = Duration::from_secs(10);
/// Word of one group causes reads once in this time.
const MEMORY: Duration = Duration::from_secs(120);
/// The most groups in one frame.
const MOST: usize = 16;

/// A group goes by the start of its span.
#[derive(Default)]
pub struct Orphans {
    next_look: Instant,
    /// When to tell of each. Never, once it has.
    found: Map<u64, Instant>,
    heard: Map<u64, Instant>,
    tried: Map<NodeId, Instant>,
}

impl Orphans {
    pub fn tick(&mut self, cx: &mut Cx) {
        if cx.now < self.next_look {
            return;
        }
        self.next_look = cx.now + PAUSE;
        self.heard.retain(|_, at| cx.now - *at < MEMORY);
        self.tried.retain(|_, at| cx.now - *at < SILENCE);
        let (me, stores) = (cx.host.id(), cx.host.cell_stores());
        let lost: Vec<_> = stores.iter().filter(|it| cx.host.link_to(it).is_none()).collect();
        // Of a wider fault every node learns from its own cell.
        if !(COPIES..=GROUP.max(stores.len() / 3)).contains(&lost.len()) || cx.host.is_cut_off() {
            return self.found.clear();
        }
        let (mut found, mut left) = (Map::default(), Vec::new());
        for group in cx.host.cell_groups().into_iter().filter(|it| !it.keepers.contains(&me)) {
            let missing = group.keepers.iter().filter(|it| lost.contains(it)).count();
            if missing == group.keepers.len() {
                let due = self.found.get(&group.span.first).copied();
                found.insert(group.span.first, due.unwrap_or(cx.now + SILENCE));
            } else if missing >= COPIES {
                left.extend(&group.keepers);
            }
        }
        self.found = found;
        self.try_links(cx, left);
        let due: Vec<_> =
            self.found.iter().filter(|it| *it.1 <= cx.now).map(|it| *it.0).take(MOST).collect();
        due.iter().for_each(|start| self.found[start] = Instant::MAX);
        if !due.is_empty() {
            cx.host
                .listeners()
                .into_iter()
                .for_each(|it| cx.out.send(it, Frame::Orphaned(due.clone())));
        }
    }

    /// Returns the groups whose quiet topics must be read.
    pub fn on_word(&mut self, cx: &mut Cx, link: LinkId, positions: &[u64]) -> Vec<u64> {
        let mut doubted = Vec::new();
        for &position in positions.iter().take(MOST) {
            let Some(group) = cx.host.group_at(position).cloned() else { break };
            if group.keepers.iter().all(|it| cx.host.is_near(it)) {
                self.try_links(cx, group.keepers.to_vec());
            } else if cx.host.is_entry(link, position)
                && !self.heard.contains_key(&group.span.first)
            {
                self.heard.insert(group.span.first, cx.now);
                doubted.push(group.span.first);
            }
        }
        doubted
    }

    fn try_links(&mut self, cx: &mut Cx, keepers: Vec<NodeId>) {
        for keeper in keepers {
            if let Some(link) = cx.host.link_to(&keeper)
                && cx.now - cx.host.last_heard(link) >= SILENCE / 2
                && !self.tried.contains_key(&keeper)
            {
                self.tried.insert(keeper, cx.now);
                cx.out.send(link, Frame::Receipts(Vec::new()));
            }
        }
    }
}
