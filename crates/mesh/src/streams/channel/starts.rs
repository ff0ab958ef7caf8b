//! Going live, at first or after an outage, and telling those below whether they missed anything.

use std::time::Duration;

use base::{Instant, Key, Refusal, Set};

use super::Channel;
use crate::core::Core;
use crate::machine::LinkId;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Frame, Item, MAX_RELAYS, Print, Since, Start};

/// A channel that mends may join one that hangs below it. Depths then rise until they pass this.
const MAX_DEPTH: u8 = 2 * MAX_RELAYS;
/// Messages that were stamped this long before a stream began may still be on their way.
const IN_FLIGHT: Duration = Duration::from_secs(2);
const IDLE: Duration = Duration::from_secs(5);

impl Channel {
    pub(super) fn start(&self, whole: bool) -> Item {
        let (topic, through, marks) =
            (self.topic(), self.cursor.through, self.cursor.marks.clone());
        Item::Started(Start { topic, through, marks, depth: self.depth, whole })
    }

    /// Whether a sink that had got to `since` has had all that this channel has already passed on.
    pub(super) fn covers(&self, since: Option<&Since>) -> bool {
        let Some(Since { marks, have, .. }) = since else { return true };
        let from = marks.least_since(&self.cursor.marks);
        let have: Set<_> = have.iter().collect();
        self.recent.horizon <= from
            && self.recent.arrived_after(from).all(|key| have.contains(&Print::of(key)))
    }
}

impl Core {
    pub(super) fn take_start(&mut self, channel: &mut Channel, link: LinkId, start: Start) {
        let Start { through, marks, depth, whole, .. } = start;
        let Some(source) = channel.sources.iter_mut().find(|it| it.link == link) else { return };
        let relayed = source.keeper.is_none();
        if relayed && depth >= MAX_DEPTH {
            return self.lose_source(channel, link, Refusal::Unreachable);
        }
        source.mark = Some(marks.newest());
        channel.gap |= !whole;
        if !channel.begun {
            channel.advance(self.now.wall, through);
        }
        if relayed {
            return self.go_live(channel, marks, depth + 1);
        }
        let marks = channel.sources.iter().map(|source| source.keeper.zip(source.mark));
        if let Some(marks) = marks.collect::<Option<_>>().filter(|_| !channel.lacking) {
            if !channel.is_live() {
                self.poll_idle_keepers(channel, &marks);
            }
            self.go_live(channel, marks, 0);
        }
    }

    /// A keeper that has stored nothing for long starts with an old mark.
    fn poll_idle_keepers(&mut self, channel: &Channel, marks: &Marks) {
        let (topic, reached) = (channel.topic(), marks.newest());
        for source in &channel.sources {
            if source.mark.is_some_and(|mark| reached - mark > IDLE) {
                self.send(source.link, Frame::Poll { topic, stream: source.stream, reached });
            }
        }
    }

    fn go_live(&mut self, channel: &mut Channel, marks: Marks, depth: u8) {
        let gap = std::mem::take(&mut channel.gap);
        let moved = !marks.same_keepers(&channel.cursor.marks);
        let first = !std::mem::replace(&mut channel.begun, true);
        let news = gap || moved || depth != channel.depth;
        if first {
            // A fast clock elsewhere must not make all that follows look like a replay.
            let began = channel.cursor.through.sent_at.min(self.now.wall);
            channel.recent.floor = Key::first_at(began - IN_FLIGHT);
        }
        if first || gap || moved {
            channel.recent.horizon = channel.recent.horizon.max(marks.newest());
        }
        (channel.cursor.marks, channel.depth) = (marks, depth);
        (channel.outage, channel.tries, channel.wake) = (None, 0, Instant::MAX);
        channel.avoid.clear();
        if first || news {
            let start = channel.start(!gap);
            channel.sinks.iter_mut().for_each(|sink| self.send_item(sink, start.clone()));
        }
        for (mut sink, since) in std::mem::take(&mut channel.waiting) {
            self.send_item(&mut sink, channel.start(channel.covers(since.as_deref())));
            channel.sinks.reserve_exact(1);
            channel.sinks.push(sink);
        }
        for &call in &channel.followers {
            self.resume_follower(call, &channel.cursor, gap, moved && !first);
        }
    }
}
