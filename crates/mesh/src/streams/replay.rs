//! A keeper's start of a stream that takes a lost one's place: it first sends what was missed.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Key, Set, TopicId};
use store::{Answer, Direction, Entry, Query, Scan, StoreError};

use crate::core::Core;
use crate::machine::LinkId;
use crate::window::Window;
use crate::wire::frame::{MAX_ANSWER, MAX_HAVE, Print, Since};

/// A larger gap is left to the subscribers, who read it at their own pace.
const MAX_MESSAGES: usize = 4096;
const MAX_BYTES: usize = 8 * MAX_ANSWER;
/// The weight of all replays under way: the prints that they hold, or the bytes that they fetch.
const MAX_WEIGHT: usize = 32 << 20;
/// A lost keeper moves thousands of streams at once, which must leave the disk room for reads.
const MAX_AT_DISK: usize = 64;
/// Within this time no message can have been repaired, and so hidden from feeds.
const SHORT_OUTAGE: Duration = Duration::from_secs(4);
/// Allows for the time that it took to notice the outage, and to ask us.
const MARGIN: Duration = Duration::from_secs(3);
/// What one message is expected to take.
const USUAL_BYTES: usize = 2048;

#[derive(Default)]
pub struct Replays {
    waiting: VecDeque<(Replay, Query)>,
    at_disk: Window<Replay>,
    weight: usize,
}

pub struct Replay {
    link: LinkId,
    topic: TopicId,
    stream: u64,
    have: Vec<Print>,
    weight: usize,
}

impl Core {
    /// Sends a new sink what arrived after `since`, and then starts it.
    pub(crate) fn replay(&mut self, link: LinkId, topic: TopicId, stream: u64, since: Since) {
        let Some(keeper) = &self.keeper else { return };
        let Since { marks, have, outage } = since;
        // What we skipped in catching up, the subscriber's other keepers may hold only as repaired
        // copies, which they do not feed.
        let ready_for = keeper.ready_for(self.now.instant);
        let sure = outage <= SHORT_OUTAGE || ready_for.saturating_sub(MARGIN) > outage;
        let (had, until) = (marks.had(self.id, Key::MAX), keeper.durable());
        if !sure || had.backdated_by >= until {
            return self.start_sink(link, topic, stream, sure);
        }
        let limit = have.len().min(MAX_HAVE) + MAX_MESSAGES;
        let (from, direction, max_bytes) = (Key::MIN, Direction::Newer, usize::MAX);
        let had = Some(had);
        let query = Query::Keys(Scan { topic, from, direction, until, had, limit, max_bytes });
        let weight = size_of::<(Replay, Query)>() + size_of_val(&have[..]);
        self.go_on(Replay { link, topic, stream, have, weight }, query);
    }

    pub(crate) fn on_replay_answered(&mut self, ticket: u64, answer: Result<Answer, StoreError>) {
        let Some(Replay { link, topic, stream, have, weight }) =
            self.replays.at_disk.remove(ticket)
        else {
            return;
        };
        self.replays.weight -= weight;
        let whole = match answer {
            Ok(Answer::Arrivals { arrivals, more: false }) => {
                let have: Set<_> = have.into_iter().collect();
                let missed = arrivals.into_iter().filter(|it| !have.contains(&Print::of(it.0)));
                let entries: Vec<_> = missed.map(|(key, _)| Entry { topic, key }).collect();
                if (1..=MAX_MESSAGES).contains(&entries.len()) {
                    let weight = (MAX_ANSWER / 2 + entries.len() * USUAL_BYTES).min(MAX_BYTES);
                    let replay = Replay { link, topic, stream, have: Vec::new(), weight };
                    return self.go_on(replay, Query::Fetch { entries, max_bytes: weight });
                }
                entries.is_empty()
            }
            Ok(Answer::Records { records, more: false }) => {
                self.feed_sink(link, topic, stream, records);
                true
            }
            _ => false,
        };
        self.start_sink(link, topic, stream, whole);
        self.run_replays();
    }

    fn go_on(&mut self, replay: Replay, query: Query) {
        if self.replays.weight + replay.weight > MAX_WEIGHT {
            return self.start_sink(replay.link, replay.topic, replay.stream, false);
        }
        self.replays.weight += replay.weight;
        match query {
            // Records weigh much more than prints, so those that need them go first.
            Query::Fetch { .. } => self.replays.waiting.push_front((replay, query)),
            _ => self.replays.waiting.push_back((replay, query)),
        }
        self.run_replays();
    }

    fn run_replays(&mut self) {
        while self.replays.at_disk.len() < MAX_AT_DISK
            && let Some((replay, query)) = self.replays.waiting.pop_front()
        {
            let ticket = self.replays.at_disk.push(replay);
            self.query(ticket, query);
        }
        if self.replays.at_disk.is_empty() {
            self.replays.waiting.shrink_to_fit();
        }
    }
}
