//! Messages from a stopped store's disk, which this store's operator brings into the network.
//!
//! Each is looked for where readers would find it: in its chapter if a pointer names that, and at its
//! topic's home. What too few keepers hold is carried home, at this store's cost. So no pointer from
//! that disk is trusted, and importing twice adds nothing. A message keeps its date.

use base::{COPIES, Map, MessageId, NodeId, Record, Refusal, Stamp, TopicId};

use super::book::{Book, arrival};
use super::calls::{Calls, Purpose};
use super::{Chapters, Context};
use crate::api::{Call, Imported, MAX_IMPORT, Reply};
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Finding, Question};

/// A call carries no more once it has carried this many bytes, since each has only a second.
const PORTION: usize = 32 << 10;

#[derive(Default)]
pub struct Imports {
    stages: Map<Call, Stage>,
    /// The latest that each message had on that disk.
    dates: Map<Call, Map<MessageId, Stamp>>,
}

enum Stage {
    /// The contents of this topic are being read, for the chapter of these records.
    Contents(TopicId, Vec<Record>),
    Sought(Vec<Record>),
    Carried {
        unanswered: usize,
        so_far: Imported,
    },
}

impl Chapters {
    pub fn import(&mut self, cx: &Context, call: Call, mut dated: Vec<(Record, Stamp)>) {
        let records = Vec::from_iter(dated.iter().map(|it| it.0.clone()));
        let is_valid = (1..=MAX_IMPORT).contains(&records.len())
            && records.iter().all(|it| it.topic() == records[0].topic())
            && cx.directory.live_store(&cx.id).is_some();
        if !is_valid {
            return self.calls.reply(call, Reply::Imported(Err(Refusal::Invalid)));
        }
        dated.sort_by_key(|it| it.1);
        self.imports.dates.insert(call, dated.iter().map(|it| (it.0.id(), it.1)).collect());
        match records[0].out_of_chapter().map(|it| it.topic()) {
            Some(topic) => {
                self.imports.stages.insert(call, Stage::Contents(topic, records));
                self.book(cx.now.instant, topic);
                self.update(cx.now.instant, Call::NOBODY, topic);
            }
            None => self.imports.seek(cx.id, &mut self.calls, call, at_home(&records)),
        }
    }
}

impl Imports {
    /// A topic's contents have been read, to their end if the book `is_fresh`.
    pub fn on_updated(&mut self, me: NodeId, calls: &mut Calls, book: &Book, is_fresh: bool) {
        let waiting = self.stages.iter().filter_map(|(&call, stage)| match stage {
            Stage::Contents(topic, records) if *topic == book.topic => {
                Some((call, records.clone()))
            }
            _ => None,
        });
        for (call, records) in waiting.collect::<Vec<_>>() {
            match book.closes(records[0].topic()) {
                Some(_) => self.seek(me, calls, call, records),
                None if is_fresh => self.seek(me, calls, call, at_home(&records)),
                None => self.finish(calls, call, Err(Refusal::Unreachable)),
            }
        }
    }

    pub fn on_findings(
        &mut self,
        (me, calls): (NodeId, &mut Calls),
        call: Call,
        findings: &[(NodeId, Finding)],
        is_whole: bool,
    ) {
        match &mut self.stages[&call] {
            Stage::Contents(..) => unreachable!("no keeper has been asked yet"),
            Stage::Sought(_) if findings.len() < COPIES => {
                self.finish(calls, call, Err(Refusal::Unreachable))
            }
            Stage::Sought(records) => {
                let holders = |key| findings.iter().filter_map(|it| arrival(&it.1, key)).count();
                let mut lacking = std::mem::take(records);
                lacking.retain(|it| holders(it.key()) < COPIES);
                match lacking.iter().all(|it| it.topic().is_chapter()) {
                    true => self.seek(me, calls, call, at_home(&lacking)),
                    false => self.carry(me, calls, call, lacking),
                }
            }
            Stage::Carried { unanswered, so_far } => {
                *unanswered -= 1;
                so_far.added += usize::from(is_whole);
                so_far.lacking -= usize::from(is_whole);
                if let (0, imported) = (*unanswered, *so_far) {
                    self.finish(calls, call, Ok(imported));
                }
            }
        }
    }

    fn seek(&mut self, me: NodeId, calls: &mut Calls, call: Call, records: Vec<Record>) {
        let Some(place) = records.first().map(Record::topic) else {
            return self.finish(calls, call, Ok(Imported::default()));
        };
        let question = Question::Locate(records.iter().map(Record::key).collect());
        calls.consult(Purpose::Import(call), (me, place, question), true);
        self.stages.insert(call, Stage::Sought(records));
    }

    fn carry(&mut self, me: NodeId, calls: &mut Calls, call: Call, records: Vec<Record>) {
        let (so_far, mut unanswered, mut bytes) =
            (Imported { added: 0, lacking: records.len() }, 0, 0);
        for record in records {
            if bytes < PORTION {
                (unanswered, bytes) = (unanswered + 1, bytes + record.bytes().len().max(1024));
                let date = self.dates[&call][&record.id()];
                calls.carry(Purpose::Import(call), Bundle::imported(record, me, date));
            }
        }
        self.stages.insert(call, Stage::Carried { unanswered, so_far });
    }

    fn finish(&mut self, calls: &mut Calls, call: Call, result: Result<Imported, Refusal>) {
        self.stages.swap_remove(&call);
        self.dates.swap_remove(&call);
        calls.reply(call, Reply::Imported(result));
    }
}

/// The messages among `records`, as their topic's home would keep them.
fn at_home(records: &[Record]) -> Vec<Record> {
    let bare = records.iter().map(|it| it.out_of_chapter().unwrap_or_else(|| it.clone()));
    bare.filter(|it| !it.topic().is_chapter() && !it.topic().is_contents()).collect()
}
