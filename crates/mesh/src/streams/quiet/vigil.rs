//! Whether bells can reach this node. They come through the stores of its cell, whose links may be dead unnoticed.
//!
//! So it tries those links in turn, at a rate that does not depend on its topics, and more of them once one has failed.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Refusal, Set, TopicId};

use crate::machine::LinkId;
use crate::streams::host::{Cx, Host};
use crate::wire::frame::Frame;

/// A link that has been silent for so long is tried.
const SILENCE: Duration = Duration::from_secs(10);
/// But only one in this time for each store of the cell, within these bounds. Many are only a sample of the network.
const PAUSE_EACH: Duration = Duration::from_millis(190);
const PAUSES: (Duration, Duration) = (Duration::from_millis(1500), Duration::from_secs(6));
/// So many more are tried for each that fails. That dies out unless over an eighth of them do.
const FOLLOW_UPS: usize = 8;
/// By then a link that was tried has ended, or is sound.
const VERDICT: Duration = Duration::from_secs(5);
/// It looks at all topics at most once in this time.
const REVIEW_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Vigil {
    next_try: Instant,
    /// When each link was last tried. One that is sound says nothing.
    tried: Map<LinkId, Instant>,
    /// As of the last review.
    earshot: Earshot,
    /// When a review last found a cause that holds up every topic.
    hindered: Instant,
    next_review: Instant,
    must_review: bool,
}

/// What this node knows of who can reach it.
#[derive(Clone, Default, PartialEq)]
pub struct Earshot {
    /// Holds up every topic.
    cause: Option<Refusal>,
    /// The stores of its cell that it has no link to, if they are enough to acknowledge a message.
    lost: Set<NodeId>,
    /// They are so many that those of other cells must be counted as lost too.
    is_split: bool,
}

impl Earshot {
    fn of(host: &dyn Host) -> Self {
        let stores = host.cell_stores();
        let mut lost: Set<_> =
            stores.iter().copied().filter(|it| host.link_to(it).is_none()).collect();
        let is_split = lost.len() > 1 && 3 * lost.len() >= stores.len();
        if lost.len() < COPIES && !is_split {
            lost.clear();
        }
        let cause = host.debt().or(host.is_isolated().then_some(Refusal::Isolated));
        Self { cause: cause.or(host.is_cut_off().then_some(Refusal::Unreachable)), lost, is_split }
    }

    /// Why a message of `topic` could be acknowledged with no bell here, if it could.
    pub fn hindrance(&self, host: &dyn Host, topic: TopicId) -> Option<Refusal> {
        let is_lost = |keeper: &&NodeId| {
            self.lost.contains(*keeper) || self.is_split && !host.is_near(keeper)
        };
        let lost = host.group(topic).keepers.iter().filter(is_lost).count();
        self.cause.or((lost >= COPIES).then_some(Refusal::Unreachable))
    }
}

impl Vigil {
    /// Has the next [`Self::tick`] answer though nothing has changed.
    pub fn review(&mut self) {
        self.must_review = true;
    }

    pub fn on_link_down(&mut self, cx: &mut Cx, link: LinkId) {
        if self.tried.swap_remove(&link).is_some_and(|at| cx.now - at < VERDICT) {
            self.try_links(cx, FOLLOW_UPS, VERDICT);
        }
    }

    /// Returns what is known, if the topics must be looked at again.
    pub fn tick(&mut self, cx: &mut Cx) -> Option<Earshot> {
        if cx.now >= self.next_try {
            let pause = PAUSE_EACH * cx.host.cell_stores().len() as u32;
            self.next_try = cx.now + pause.clamp(PAUSES.0, PAUSES.1);
            self.try_links(cx, 1, SILENCE);
        }
        let mut earshot = (cx.now >= self.next_review).then(|| Earshot::of(cx.host))?;
        if earshot.cause.is_some() {
            self.hindered = cx.now;
        } else if cx.now - self.hindered < VERDICT && !earshot.lost.is_empty() {
            // Its links come back one by one.
            earshot.cause = self.earshot.cause;
        }
        self.next_review = cx.now + REVIEW_PAUSE;
        let is_news = std::mem::take(&mut self.must_review) || earshot != self.earshot;
        self.earshot = earshot;
        is_news.then(|| self.earshot.clone())
    }

    /// Tries the links that have shown no life for the longest, if that is over `silence`.
    fn try_links(&mut self, cx: &mut Cx, count: usize, silence: Duration) {
        let tried = |link| self.tried.get(&link).copied().unwrap_or_default();
        let links = cx.host.cell_stores().iter().filter_map(|store| cx.host.link_to(store));
        let links = links.map(|link| (cx.host.last_heard(link).max(tried(link)), link));
        let mut silent: Vec<_> = links.filter(|it| cx.now - it.0 >= silence).collect();
        silent.sort_unstable();
        for (_, link) in silent.into_iter().take(count) {
            self.tried.insert(link, cx.now);
            cx.out.send(link, Frame::Receipts(Vec::new()));
        }
    }
}
