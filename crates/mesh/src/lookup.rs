//! A keeper's answer to a read, put together from one or two queries of its log.

use base::{Key, Record, Refusal, Stamp, TopicId, codec};
use replica::{Access, Life};
use store::{Answer, Entry, Query, Scan, StoreError};

use crate::api::MAX_PAGE;
use crate::arrival;
use crate::cache::MAX_CACHED;
use crate::core::Core;
use crate::forward::Owner;
use crate::frame::{Finding, Found, MAX_ANSWER, Print, Question, Read, Reading, ShortId};
use crate::keeper::Duty;
use crate::machine::Output;
use crate::proof::SharedKey;
use crate::replay::Replay;

/// Late messages listed by a keeper that sends no records.
const FEW_LATE: usize = 28;
/// Queries that may wait for the disk.
const MAX_WAITING: usize = 4096;

/// A query that the disk is working on.
pub enum Lookup {
    Read(Box<Answering>),
    Replay(Box<Replay>),
    /// The replica's, with its own ticket.
    Replica(u64),
}

pub struct Answering {
    duty: Duty,
    topic: TopicId,
    key: SharedKey,
    /// The origin asked us itself.
    first_hand: bool,
    fetch: bool,
    /// The records that the reader has.
    have: Vec<Print>,
    finding: Finding,
    /// The query to make after this one.
    then: Option<Query>,
}

impl Core {
    pub(crate) fn look_up(
        &mut self,
        duty: Duty,
        key: SharedKey,
        read: &Read,
    ) -> Result<(), Refusal> {
        let keeper = self.keeper.as_ref().ok_or(Refusal::StaleView)?;
        if keeper.lookups.width() >= MAX_WAITING {
            return Err(Refusal::Overloaded);
        }
        if read.have.len() > MAX_CACHED {
            return Err(Refusal::Invalid);
        }
        let reached = match &read.question {
            Question::Scan { late: Some(marks), .. } => marks.newest(),
            _ => Stamp(0),
        };
        let (until, life) = (keeper.mark(self.now.instant, reached), keeper.replica.life());
        let (query, then) = self.queries_for(read, until, life)?;
        let first_hand = match duty.owner {
            Owner::Job { link, .. } => {
                self.links.open.get(&link).is_some_and(|it| it.peer == read.origin)
            }
            Owner::Errand { .. } => true,
        };
        let ready_for = self.now.instant - keeper.changed;
        let found = Found::Page { records: Vec::new(), keys: Vec::new() };
        let finding = Finding {
            position: until,
            ready_for: u8::try_from(ready_for.as_millis() / 100).unwrap_or(u8::MAX),
            incomplete: duty.access == Access::Incomplete,
            life,
            late: Vec::new(),
            more_late: false,
            found,
            more: false,
        };
        let fetch = matches!(read.question, Question::Fetch(_));
        let have = read.have.clone();
        let answering =
            Answering { duty, topic: read.topic, key, first_hand, fetch, have, finding, then };
        self.query(Lookup::Read(Box::new(answering)), query);
        Ok(())
    }

    fn queries_for(
        &self,
        read: &Read,
        until: Stamp,
        life: Life,
    ) -> Result<(Query, Option<Query>), Refusal> {
        let (topic, max_bytes) = (read.topic, (read.max_bytes as usize).min(MAX_ANSWER));
        match &read.question {
            Question::Fetch(keys) if keys.len() <= MAX_PAGE => {
                let entries = keys.iter().map(|&key| Entry { topic, key }).collect();
                Ok((Query::Fetch { entries, max_bytes }, None))
            }
            Question::Locate(keys) if keys.len() <= Read::most_keys(max_bytes) => {
                Ok((Query::Locate { topic, keys: keys.clone() }, None))
            }
            &Question::Scan { from, direction, limit, ref late, ref as_of }
                if usize::from(limit) <= MAX_PAGE =>
            {
                let until =
                    as_of.as_ref().and_then(|it| it.get(self.id)).unwrap_or(until).min(until);
                let scan = Scan { topic, from, direction, until, limit: limit.into(), max_bytes };
                let sends_records = read.only.is_none_or(|only| only == ShortId::from(&self.id));
                let late = late.as_ref().map(|marks| Query::Late {
                    topic,
                    through: from,
                    since: marks.since_in(self.id, Some(life)),
                    until,
                    limit: if sends_records { Read::most_keys(max_bytes) } else { FEW_LATE },
                });
                Ok((if sends_records { Query::Page(scan) } else { Query::Keys(scan) }, late))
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
            (Some(Lookup::Read(read)), Err(error)) => {
                self.finish(read.duty, read.topic, Err(error))
            }
            (Some(Lookup::Read(mut read)), Ok(answer)) => {
                read.add(answer);
                if let Some(query) = read.then.take() {
                    return self.query(Lookup::Read(read), query);
                }
                let signer = (!read.first_hand).then_some(&*self.identity);
                let reading = Reading::new(
                    codec::encode(&read.finding),
                    read.duty.leg.lock,
                    &read.key,
                    signer,
                );
                self.finish(read.duty, read.topic, Ok(Some(Box::new(reading))));
            }
            (None, _) => {}
        }
    }
}

impl Answering {
    fn add(&mut self, answer: Answer) {
        let finding = &mut self.finding;
        (finding.found, finding.more) = match answer {
            Answer::Records { records, more } if self.fetch => (
                Found::Fetched(records.into_iter().map(|it| (it.record, it.arrived)).collect()),
                more,
            ),
            Answer::Records { records, more } => {
                let records = records.into_iter().map(|it| it.record);
                let (known, records): (Vec<_>, _) =
                    records.partition(|record| self.have.contains(&Print::of(record.key())));
                (Found::Page { records, keys: known.iter().map(Record::key).collect() }, more)
            }
            Answer::Keys { keys, more } => (Found::Page { records: Vec::new(), keys }, more),
            Answer::Arrivals { arrivals, more } => return self.add_late(arrivals, more),
            Answer::Buckets(_) | Answer::Entries { .. } => {
                unreachable!("only the replica asks for these")
            }
        };
    }

    fn add_late(&mut self, arrivals: Vec<(Key, Stamp)>, more: bool) {
        (self.finding.late, self.finding.more_late) = (arrivals, more);
    }
}
