//! Going through the log for what memory cannot say: arrivals that may not have been rung, and all the
//! watchers of a span.

use std::collections::VecDeque;

use base::{Key, Span, Stamp, TopicId};
use store::{Entry, Query};

#[derive(Clone, Copy, PartialEq)]
pub enum Search {
    /// The messages that have arrived from then on.
    Arrivals(Stamp),
    Watchers(Span),
}

#[derive(Default)]
pub struct Review {
    /// The one that is under way, and where it has got to.
    pass: Option<(Search, Option<Entry>)>,
    waiting: VecDeque<Search>,
    /// It waits for the disk, or after a failure for the next tick.
    pub is_waiting: bool,
}

impl Review {
    pub fn add(&mut self, search: Search) {
        for other in &mut self.waiting {
            match (other, search) {
                (Search::Arrivals(since), Search::Arrivals(also)) => {
                    return *since = also.min(*since);
                }
                (other, _) if *other == search => return,
                _ => {}
            }
        }
        self.waiting.push_back(search);
    }

    pub fn has_query(&self) -> bool {
        !self.is_waiting && self.is_under_way()
    }

    pub fn is_under_way(&self) -> bool {
        self.pass.is_some() || !self.waiting.is_empty()
    }

    pub fn take_query(&mut self, limit: usize) -> Option<Query> {
        let (search, after) = self.pass.or_else(|| Some((self.waiting.pop_front()?, None)))?;
        (self.pass, self.is_waiting) = (Some((search, after)), true);
        Some(match search {
            Search::Arrivals(since) => Query::Arrived { span: Span::ALL, since, after, limit },
            // Most of a longer list would be one topic's messages.
            Search::Watchers(span) => {
                Query::List { span, sent: Stamp(0)..Stamp::MAX, after, limit: limit.min(64) }
            }
        })
    }

    pub fn search(&self) -> Option<Search> {
        Some(self.pass?.0)
    }

    /// The query has listed up to `last`, or else all. If it `skips`, the rest of that position is not wanted.
    pub fn go_on(&mut self, last: Option<Entry>, skips: bool) {
        let end = |it: Entry| {
            let topic =
                TopicId((u128::from_be_bytes(it.topic.0) | u128::from(u64::MAX)).to_be_bytes());
            if skips { Entry { topic, key: Key::MAX } } else { it }
        };
        self.pass = self.search().zip(last).map(|(search, last)| (search, Some(end(last))));
        self.is_waiting = false;
    }
}
