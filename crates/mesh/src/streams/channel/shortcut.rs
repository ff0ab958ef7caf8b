//! Leaving the relay out. An idle link is free, and each hop costs a delivery two packets.
//!
//! A subscriber starts through a relay, which says what store feeds it. The subscriber then links
//! to that store, and takes its place there. So the shape of a crowd's tree stays as it was.

use std::time::Duration;

use base::{Instant, NodeId};

use super::Channel;
use super::crowd::role_of;
use super::search::Agenda;
use crate::streams::host::{Action, Cx};
use crate::streams::tips::Supply;
use crate::wire::frame::Upstream;

/// A channel that is back at a relay so soon stays there until then. The store may be refusing it,
/// so each pause is twice the last.
const PAUSE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A node with so many dials more only for active topics, or quiet ones would oust each other for ever.
const QUIET_SHORTCUTS: usize = 48;

#[derive(Default)]
pub struct Shortcut {
    /// The store that feeds its relay, or that its source has sent it to.
    pub feeder: Option<NodeId>,
    is_sent: bool,
    not_before: Instant,
    pause: Duration,
}

impl Shortcut {
    pub fn learn(&mut self, feeder: Option<NodeId>) {
        if !self.is_sent {
            self.feeder = feeder;
        }
    }

    pub fn redirect(&mut self, store: Option<NodeId>) {
        (self.feeder, self.is_sent) = (store, store.is_some());
    }
}

impl Channel {
    /// The store that this channel takes from.
    pub(super) fn feeder(&self, cx: &Cx) -> Option<NodeId> {
        let is_store = |role| matches!(role, Upstream::Root { .. } | Upstream::Spreader);
        cx.host.peer(self.sources.first().filter(|source| is_store(source.role))?.link)
    }

    /// Where it gets its messages, unless it is a root. A relay's word on that counts, since a root
    /// that keeps quiet would be a second liar.
    pub(super) fn supply(&self, cx: &Cx) -> Option<Supply> {
        let source = self.sources.first().filter(|_| self.root.is_none())?.link;
        Some(Supply { source, feeder: self.feeder(cx).or(self.shortcut.feeder) })
    }

    /// Moves to the feeder if there is a link to it, and otherwise asks for one.
    pub(super) fn cut_short(&mut self, cx: &mut Cx, agenda: &mut Agenda) {
        let Shortcut { is_sent, not_before, pause, .. } = self.shortcut;
        let is_due = is_sent || self.branch.is_followed && cx.now >= not_before;
        let may_move = self.search.is_over() && self.root.is_none() && is_due;
        let Some(store) = self.shortcut.feeder.filter(|&it| may_move && it != cx.host.id()) else {
            return;
        };
        let Some(link) = cx.host.feed_from(&store) else {
            if is_sent || self.branch.is_active(cx.now) || cx.out.shortcuts < QUIET_SHORTCUTS {
                cx.out.push(Action::Shortcut(store));
            }
            return;
        };
        if !cx.host.is_doubtful(link) && self.branch.links().all(|sink| sink != link) {
            self.shortcut.redirect(None);
            if !is_sent {
                let is_rare = cx.now - not_before > pause;
                let pause = if is_rare { PAUSE } else { (2 * pause).clamp(PAUSE, LONGEST_PAUSE) };
                (self.shortcut.not_before, self.shortcut.pause) = (cx.now + pause, pause);
            }
            let role = role_of(cx.host, self.topic, &store);
            self.move_to(cx, agenda, link, role);
        }
    }
}
