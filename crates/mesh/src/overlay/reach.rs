//! Whether this node is cut off, judged by the share of its links that are silent.
//!
//! A link that is not used during a cut costs nothing at the heal. So a node that is cut off stops
//! trying one relay after another. Its own traffic may favour the dead, so it judges by a random sample.

use std::time::Duration;

use base::{Instant, Map};

use super::{Context, Overlay};
use crate::link::Link;
use crate::machine::LinkId;
use crate::wire::meeting::Note;

/// So many silent links have a sample taken, unless as many have been heard since.
const SUSPICIOUS: usize = 4;
const SAMPLE: usize = 6;
/// Of the sample. The nodes of one machine or site still hear each other.
const MOST_HEARD: usize = 1;
/// A shorter silence may have been one lost packet, on our own side of the cut.
const NO_LOST_PACKET: Duration = Duration::from_secs(1);
/// A silence, and a sample, count for this long.
const LATELY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Reach {
    /// The links that have lately fallen silent, the earliest first.
    silent: Map<LinkId, Instant>,
    sample: Vec<LinkId>,
    sampled: Instant,
}

impl Overlay {
    /// An acknowledgement is late on the link, or it is about to leave the table for that.
    pub fn on_silent(&mut self, cx: &mut Context, id: LinkId) {
        if !cx.links.get(id).is_some_and(Link::is_ready) {
            return;
        }
        let (now, Reach { silent, sample, .. }) = (cx.now.instant, &mut self.reach);
        silent.entry(id).or_insert(now);
        let since = silent[0];
        if cx.links.is_cut_off() || silent.len() < SUSPICIOUS {
            return;
        }
        if sample.iter().filter(|it| silent.contains_key(*it)).count() + MOST_HEARD >= SAMPLE {
            tracing::info!("most links are silent, so this node is cut off");
            sample.clear();
            return cx.links.set_cut_off(Some(since));
        }
        let is_heard = |id: &LinkId| cx.links.get(*id).is_some_and(|it| it.last_heard > since);
        let is_open = sample.iter().filter(|it| is_heard(it)).count() <= MOST_HEARD;
        if !sample.is_empty() && is_open {
            return;
        }
        let others = cx.links.iter().filter(|(id, it)| it.is_ready() && !silent.contains_key(id));
        let others = Vec::from_iter(others.map(|(id, _)| id));
        // With few links there is little to spare.
        if others.len() >= 2 * SAMPLE
            && others.iter().filter(|it| is_heard(it)).count() < silent.len()
        {
            let sample = self.rng.choose_multiple(others, SAMPLE);
            sample.iter().filter(|it| !is_heard(it)).for_each(|&id| self.send(id, Note::Ping));
            (self.reach.sample, self.reach.sampled) = (sample, now);
        }
    }

    /// An acknowledgement that was late has come.
    pub fn on_heard_again(&mut self, cx: &mut Context, id: LinkId) {
        let since = self.reach.silent.shift_remove(&id);
        if since.is_some_and(|it| cx.now.instant - it >= NO_LOST_PACKET)
            && cx.links.get(id).is_some_and(|it| cx.links.is_spared(it))
        {
            self.end_cut(cx);
        }
    }

    /// A partner whose link was lost has said hello.
    pub(super) fn on_partner_back(&mut self, cx: &mut Context) {
        self.entries.on_return(cx.now.instant);
        self.end_cut(cx);
    }

    pub(super) fn on_pong(&mut self, cx: &mut Context, id: LinkId) {
        if cx.links.is_cut_off() && self.reach.sample.last() == Some(&id) {
            self.try_spared(cx);
        }
    }

    pub(super) fn reach_tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        if now - self.reach.sampled < LATELY {
            return;
        }
        self.reach.silent.retain(|_, since| now - *since < LATELY);
        self.reach.silent.shrink_to_fit();
        self.reach.sample = Vec::new();
        // The lost may be dead, and then no knock would end the cut.
        if cx.links.is_cut_off() {
            self.try_spared(cx);
        }
    }

    /// Pings one more link, unless so many in a row have answered that the cut is over.
    fn try_spared(&mut self, cx: &mut Context) {
        let spared = cx.links.iter().filter(|(_, it)| it.is_ready() && cx.links.is_spared(it));
        let next = self.rng.choice(Vec::from_iter(spared.map(|(id, _)| id)));
        let Some(next) = next.filter(|_| self.reach.sample.len() <= MOST_HEARD) else {
            return self.end_cut(cx);
        };
        self.send(next, Note::Ping);
        self.reach.sample.push(next);
        self.reach.sampled = cx.now.instant;
    }

    /// The peers that were lost are likely back, and are tried before any is replaced.
    fn end_cut(&mut self, cx: &mut Context) {
        if cx.links.is_cut_off() {
            tracing::info!("this node is no longer cut off");
            cx.links.set_cut_off(None);
            self.reach = Reach::default();
            self.dialer.start_over();
            self.entries.on_heal(cx.now.instant);
            self.dial_soon(cx.now.instant);
        }
    }
}
