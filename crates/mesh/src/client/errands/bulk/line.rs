//! The order of the publishes that wait for the window.
//!
//! Users take turns by bytes, as in self-clocked fair queueing. But none passes an earlier publish of
//! its own session and topic.

use std::collections::BTreeMap;

use base::{Map, TopicId};
use ledger::Lane;
use membership::View;

use crate::api::Call;
use crate::wire::bundle::Bundle;

#[derive(Clone, Copy)]
pub struct Load {
    pub group: View,
    /// Zero for a small publish.
    pub bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    is_hot: bool,
    /// On the line's clock.
    finish: u64,
    errand: u64,
}

/// Whose publishes keep their order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Flow {
    /// A user's large ones, in the hot lane or the other.
    User(u64, bool),
    Session(u64, TopicId),
}

#[derive(Default)]
pub struct Line {
    order: BTreeMap<Place, Load>,
    errands: Map<u64, (Place, Vec<Flow>)>,
    tails: Map<Flow, Tail>,
    /// The `finish` of the last to leave from the front.
    clock: u64,
}

/// The last of a flow to join, and how many of the flow wait.
struct Tail {
    place: Place,
    group: View,
    waiting: usize,
}

impl Line {
    /// Returns false for a small publish with none to wait for.
    pub fn join(
        &mut self,
        errand: u64,
        load: Load,
        lane: Lane,
        calls: &[Call],
        bundle: &Bundle,
    ) -> bool {
        let publishes = calls.iter().zip(bundle.iter());
        let mut flows: Vec<_> =
            publishes.map(|(call, record)| Flow::Session(call.session, record.topic())).collect();
        flows.dedup();
        let before = flows.iter().filter_map(|it| self.tails.get(it)).max_by_key(|it| it.place);
        let mut place = before.map(|it| Place { errand, ..it.place });
        // They must be passed over together, even if the keepers have changed between them.
        let group = before.map_or(load.group, |it| it.group);
        if load.bytes > 0 {
            let is_hot = lane == Lane::Hot;
            let user = Flow::User(calls[0].user(), is_hot);
            let start = self.tails.get(&user).map_or(self.clock, |it| it.place.finish);
            place = place.max(Some(Place { is_hot, finish: start + load.bytes as u64, errand }));
            flows.push(user);
        }
        let Some(place) = place else { return false };
        for &flow in &flows {
            let waiting = self.tails.get(&flow).map_or(0, |it| it.waiting) + 1;
            self.tails.insert(flow, Tail { place, group, waiting });
        }
        self.order.insert(place, Load { group, ..load });
        self.errands.insert(errand, (place, flows));
        true
    }

    /// Returns whether it was in line.
    pub fn remove(&mut self, errand: u64) -> bool {
        let Some((place, flows)) = self.errands.swap_remove(&errand) else { return false };
        if self.order.keys().next() == Some(&place) {
            self.clock = self.clock.max(place.finish);
        }
        self.order.remove(&place);
        for flow in flows {
            self.tails[&flow].waiting -= 1;
            if self.tails[&flow].waiting == 0 {
                self.tails.swap_remove(&flow);
            }
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Load)> {
        self.order.iter().map(|(place, load)| (place.errand, *load))
    }
}
