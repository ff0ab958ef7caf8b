//! Subscribers of a popular topic pass it on to each other, which spares each a relay.
//!
//! A subscriber that finds itself in a large tree offers the topic to its neighbours. Everybody
//! ranks the nodes alike for a topic, and takes only from a higher rank, so no circle forms.

use base::NodeId;

use super::Channel;
use super::choice::rank;
use super::search::Agenda;
use crate::machine::LinkId;
use crate::streams::host::Cx;
use crate::wire::frame::{Frame, Upstream};

/// A subscriber that hangs deeper than this takes no more below it.
const MAX_DEPTH: u8 = 6;

#[derive(Default)]
pub struct Offers {
    /// The neighbour to take the topic from.
    pub best: Option<LinkId>,
    /// Its tree has outgrown the keepers.
    pub is_popular: bool,
    has_offered: bool,
    /// Offers that it has taken. Each move may cost a read, and a neighbour may be lying.
    taken: u8,
}

const MAX_TAKEN: u8 = 4;

impl Channel {
    fn may_offer(&self) -> bool {
        std::env::var("TRIAL_OFFERS").map_or(true, |it| it == "1")
            && self.branch.is_followed()
            && self.search.is_over()
            && self.branch.depth <= MAX_DEPTH
    }

    pub(super) fn offer(&mut self, cx: &mut Cx) {
        if self.offers.is_popular && self.may_offer() && !self.offers.has_offered {
            self.offers.has_offered = true;
            let own = rank(self.topic, &cx.host.id());
            for (link, peer) in cx.host.members() {
                // One of higher rank cannot take it, but will answer with an offer of its own.
                if rank(self.topic, &peer) != own && self.source(link).is_none() {
                    cx.out.send_later(cx.now, link, Frame::Offer(self.topic));
                }
            }
        }
    }

    pub(super) fn on_offer(&mut self, cx: &mut Cx, agenda: &mut Agenda, link: LinkId) {
        let rank = |node: NodeId| rank(self.topic, &node);
        let Some(theirs) = cx.host.peer(link).map(rank) else { return };
        if theirs > rank(cx.host.id()) {
            if self.may_offer() && self.branch.links().all(|sink| sink != link) {
                cx.out.send_later(cx.now, link, Frame::Offer(self.topic));
            }
            return;
        }
        let best = self.offers.best.and_then(|best| cx.host.peer(best)).map(rank);
        let is_relayed = matches!(self.sources[..], [ref it] if matches!(it.role, Upstream::Relay(_) | Upstream::Peer));
        if is_relayed
            && self.search.is_over()
            && self.branch.is_followed()
            && best.is_none_or(|best| theirs < best)
            && self.offers.taken < MAX_TAKEN
            && !cx.host.is_doubtful(link)
            && cx.host.distance(self.topic) > 0
            && !self.has_link(link)
        {
            (self.offers.best, self.offers.taken) = (Some(link), self.offers.taken + 1);
            self.move_on(cx, agenda);
        }
    }

    fn has_link(&self, link: LinkId) -> bool {
        self.branch.links().chain(self.sources.iter().map(|it| it.link)).any(|it| it == link)
    }
}
