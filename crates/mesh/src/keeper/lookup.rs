//! A keeper's answer to a read, from one query of its log.

use base::{Key, Refusal, Stamp, TopicId, codec};
use replica::Access;
use store::{Answer, Direction, Entry, Query, Scan, StoreError, Stored};

use crate::api::MAX_PAGE;
use crate::core::Core;
use crate::keeper::Duty;
use crate::keeper::arrival;
use crate::keeper::inspection::digest;
use crate::machine::Output;
use crate::streams::replay::Replay;
use crate::transfer::Owner;
use crate::wire::frame::{
    Finding, Found, Frame, KeeperNote, MAX_ANSWER, MAX_CACHED, Print, Question, Read, Reading,
    ShortId,
};

/// Queries that may wait for the disk.
const MAX_WAITING: usize = 4096;

/// A query that the disk is working on.
pub enum Lookup {
    Read(Box<Answering>),
    Replay(Box<Replay>),
    /// The replica's, with its own ticket.
    Replica(u64),
    Draw,
    Challenge {
        peer: base::NodeId,
        nonce: u64,
    },
}

pub struct Answering {
    duty: Duty,
    topic: TopicId,
    /// The origin asked us itself.
    first_hand: bool,
    fetch: bool,
    /// The records that the reader has.
    have: Vec<Print>,
    finding: Finding,
    /// Messages up to this key are late.
    passed: Option<Key>,
}

impl Core {
    pub(crate) fn look_up(&mut self, duty: Duty, read: &Read) -> Result<(), Refusal> {
        let keeper = self.keeper.as_ref().ok_or(Refusal::StaleView)?;
        if keeper.lookups.width() >= MAX_WAITING {
            return Err(Refusal::Overloaded);
        }
        if read.have.len() > MAX_CACHED {
            return Err(Refusal::Invalid);
        }
        let (late, as_of) = match &read.question {
            Question::Scan { late, as_of, .. } => (late.as_ref(), as_of.as_ref()),
            _ => (None, None),
        };
        let (now, clock) = (self.now.instant, keeper.arrivals.read(self.now.instant));
        let reached = match (as_of, late) {
            _ if keeper.replica.may_stamp(now, read.topic.prefix(), clock) => clock,
            (Some(marks), _) => marks.until(self.id),
            (None, late) => late.map_or(Stamp(0), |late| late.marks.newest()),
        };
        let (mark, ready_for) = (keeper.mark(now, reached), now - keeper.changed);
        let until = as_of.map_or(mark, |marks| marks.until(self.id).min(mark));
        let query = self.query_for(read, until)?;
        let first_hand = match duty.owner {
            Owner::Job { link, .. } => {
                self.links.open.get(&link).is_some_and(|it| it.peer == read.origin)
            }
            Owner::Errand { .. } => true,
        };
        let onward = matches!(
            read.question,
            Question::Scan { direction: Direction::Newer, .. } | Question::Fetch(_)
        );
        let found = Found::Page { records: Vec::new(), keys: Vec::new() };
        let finding = Finding {
            position: until,
            ready_for: u8::try_from(ready_for.as_millis() / 100).unwrap_or(u8::MAX),
            incomplete: duty.access == Access::Incomplete,
            renewed: until < mark.min(clock - ready_for),
            reach: onward.then(|| keeper.retention.reach(self.now, clock)),
            late: Vec::new(),
            found,
            more: false,
        };
        let fetch = matches!(read.question, Question::Fetch(_));
        let passed = match read.question {
            Question::Locate(_) => Some(Key::MAX),
            _ => late.map(|late| late.through),
        };
        let have = read.have.clone();
        let answering =
            Answering { duty, topic: read.topic, first_hand, fetch, have, finding, passed };
        self.query(Lookup::Read(Box::new(answering)), query);
        Ok(())
    }

    fn query_for(&self, read: &Read, until: Stamp) -> Result<Query, Refusal> {
        let (topic, max_bytes) = (read.topic, (read.max_bytes as usize).min(MAX_ANSWER));
        match &read.question {
            Question::Fetch(keys) if keys.len() <= MAX_PAGE => {
                let entries = keys.iter().map(|&key| Entry { topic, key }).collect();
                Ok(Query::Fetch { entries, max_bytes })
            }
            Question::Locate(keys) if keys.len() <= Read::most_keys(max_bytes) => {
                Ok(Query::Locate { topic, keys: keys.clone() })
            }
            &Question::Scan { from, direction, limit, bare, ref late, .. }
                if usize::from(limit)
                    <= if bare { Read::most_keys(max_bytes) } else { MAX_PAGE } =>
            {
                let had = late.as_ref().map(|it| it.marks.had(self.id, it.through));
                let (limit, max_bytes) = (limit.into(), if bare { usize::MAX } else { max_bytes });
                let scan = Scan { topic, from, direction, until, had, limit, max_bytes };
                let sends = !bare && read.only.is_none_or(|only| only == ShortId::from(&self.id));
                Ok(if sends { Query::Page(scan) } else { Query::Keys(scan) })
            }
            _ => Err(Refusal::Invalid),
        }
    }

    pub(crate) fn query(&mut self, lookup: Lookup, query: Query) {
        if let Some(keeper) = &mut self.keeper {
            self.out.push(Output::Query { ticket: keeper.lookups.push(lookup), query });
        }
    }

    pub(crate) fn on_answered(&mut self, ticket: u64, result: Result<Answer, StoreError>) {
        let Some(keeper) = &mut self.keeper else { return };
        if result == Err(StoreError::Damaged) {
            keeper.replica.damaged(self.now);
        }
        match (keeper.lookups.remove(ticket), result) {
            (Some(Lookup::Replica(ticket)), mut result) => {
                if let Ok(Answer::Records { records, .. }) = &mut result {
                    records.iter_mut().for_each(|it| it.arrived = arrival::original(it.arrived));
                }
                keeper.replica.answered(self.now, ticket, result)
            }
            (Some(Lookup::Replay(replay)), result) => self.on_replay_answered(*replay, result),
            (Some(Lookup::Draw), result) => first(result)
                .into_iter()
                .for_each(|it| keeper.inspections.on_drawn(it, &keeper.replica)),
            (Some(Lookup::Challenge { peer, nonce }), result) => {
                keeper.challengers.swap_remove(&peer);
                if let Some(Stored { record, .. }) = first(result) {
                    let note = KeeperNote::Shown(digest(self.id, nonce, &record));
                    let Some((link, _)) = self.links.to(&peer) else { return };
                    self.send(link, Frame::Keeper(Box::new(note)));
                }
            }
            (Some(Lookup::Read(read)), Err(error)) => {
                self.finish(read.duty, read.topic, Err(error))
            }
            (Some(Lookup::Read(mut read)), Ok(answer)) => {
                read.add(answer);
                let signer = (!read.first_hand).then_some(&*self.identity);
                let reading = Reading::new(
                    codec::encode(&read.finding),
                    read.duty.leg.lock,
                    &read.duty.key,
                    signer,
                );
                self.finish(read.duty, read.topic, Ok(Some(Box::new(reading))));
            }
            (None, _) => {}
        }
    }
}

fn first(result: Result<Answer, StoreError>) -> Option<Stored> {
    let Ok(Answer::Records { records, .. }) = result else { return None };
    records.into_iter().next()
}

impl Answering {
    fn add(&mut self, answer: Answer) {
        let (mut records, mut keys, mut late) = (Vec::new(), Vec::new(), Vec::new());
        let mut list = |key, arrived, sent: bool| match Some(key) <= self.passed {
            true => late.push((key, arrived)),
            false => keys.extend((!sent).then_some(key)),
        };
        self.finding.more = match answer {
            Answer::Records { records, more } if self.fetch => {
                let fetched = records.into_iter().map(|it| (it.record, it.arrived)).collect();
                (self.finding.found, self.finding.more) = (Found::Fetched(fetched), more);
                return;
            }
            Answer::Records { records: found, more } => {
                for Stored { record, arrived, .. } in found {
                    let sent = !self.have.contains(&Print::of(record.key()));
                    list(record.key(), arrived, sent);
                    records.extend(sent.then_some(record));
                }
                more
            }
            Answer::Arrivals { arrivals, more } => {
                arrivals.into_iter().for_each(|(key, arrived)| list(key, arrived, false));
                more
            }
            Answer::Buckets(_) | Answer::Entries { .. } => {
                unreachable!("only the replica asks for these")
            }
        };
        (self.finding.found, self.finding.late) = (Found::Page { records, keys }, late);
    }
}
