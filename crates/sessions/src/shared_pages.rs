//! Lets users who ask for the same latest page share one read.
//!
//! Nobody joins a read that is under way, which might lack a message that was acknowledged just before
//! they asked. They gather for the next. See journal/every-way-in.md.

use std::time::Duration;

use base::TopicId;
use foldhash::HashMap;
use mesh::{Call, Command, Start};

/// The longest that they wait for a read to end.
pub const PATIENCE: Duration = Duration::from_millis(10);
/// With fewer equal reads under way, the next does not wait.
const CROWD: usize = 4;

/// A topic, the page's two limits, and whether it may be partial.
type Question = (TopicId, usize, usize, bool);

#[derive(Default)]
pub struct SharedPages {
    /// Each with the other calls that get its answer.
    reads: HashMap<Call, (Question, Vec<Call>)>,
    under_way: HashMap<Question, usize>,
    gathered: HashMap<Question, ((Call, Command), Vec<Call>)>,
}

impl SharedPages {
    /// Returns the command, if the core is to have it now.
    pub fn ask(&mut self, (call, command): (Call, Command)) -> Option<(Call, Command)> {
        let Command::History { ref topic, start: Start::Latest, limit, max_bytes, partial } =
            command
        else {
            return Some((call, command));
        };
        let question = (topic.id(), limit, max_bytes, partial);
        let gathered = self.gathered.entry(question).and_modify(|(_, others)| others.push(call));
        gathered.or_insert(((call, command), Vec::new()));
        let is_crowded = self.under_way.get(&question).is_some_and(|count| *count >= CROWD);
        if is_crowded { None } else { self.start(question) }
    }

    /// The core has answered `call`. Returns who else gets that answer, and the read to make next.
    pub fn finish(&mut self, call: Call) -> (Vec<Call>, Option<(Call, Command)>) {
        let Some((question, others)) = self.reads.remove(&call) else { return (Vec::new(), None) };
        if let Some(count @ 2..) = self.under_way.remove(&question) {
            self.under_way.insert(question, count - 1);
        }
        (others, self.start(question))
    }

    pub fn has_gathered(&self) -> bool {
        !self.gathered.is_empty()
    }

    pub fn start_all(&mut self) -> Vec<(Call, Command)> {
        let questions: Vec<_> = self.gathered.keys().copied().collect();
        questions.into_iter().filter_map(|question| self.start(question)).collect()
    }

    fn start(&mut self, question: Question) -> Option<(Call, Command)> {
        let (read, others) = self.gathered.remove(&question)?;
        *self.under_way.entry(question).or_default() += 1;
        self.reads.insert(read.0, (question, others));
        Some(read)
    }
}
