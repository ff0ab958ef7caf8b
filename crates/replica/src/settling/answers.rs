//! Answering a fellow's list. Only what is no longer open here is looked up in the log.

use std::collections::BTreeMap;

use base::{Map, NodeId, Stamp, TopicId};
use store::{Answer, Came, Entry, Query};

use super::marks::Marks;
use super::ready_at;
use crate::arrivals::{CLOSE, Named, Shown, Word};
use crate::context::Context;
use crate::note::Body;
use crate::share::Share;

/// Lookups that the log has for one list at once. Publishes and reads queue behind them.
const MAX_RUNNING: usize = 8;

#[derive(Debug)]
pub(super) struct Answering {
    id: u64,
    named: Vec<Named>,
    words: Vec<Word>,
    /// The places in the list that have yet to be looked up.
    waiting: BTreeMap<TopicId, Vec<usize>>,
    /// The same, by the tickets of their queries.
    running: Map<u64, Vec<usize>>,
}

impl Answering {
    /// It looks up each of which nothing is `known`.
    pub fn new(id: u64, named: Vec<Named>, mut known: impl FnMut(&Named) -> Option<Word>) -> Self {
        let (mut words, mut waiting) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (at, it) in named.iter().enumerate() {
            words.push(known(it).unwrap_or_else(|| {
                waiting.entry(it.entry.topic).or_default().push(at);
                Word::Unknown
            }));
        }
        Self { id, named, words, waiting, running: Map::default() }
    }

    /// Adds the `words` on its runs.
    pub fn with(mut self, words: impl Iterator<Item = Word>) -> Self {
        self.words.extend(words);
        self
    }

    pub fn awaits(&self, ticket: u64) -> bool {
        self.running.contains_key(&ticket)
    }

    pub fn on_answer(&mut self, marks: &Marks, ticket: u64, answer: Option<Answer>) {
        let places = self.running.swap_remove(&ticket).unwrap_or_default();
        let Some(Answer::Arrivals { arrivals, .. }) = answer else { return };
        let found: BTreeMap<_, _> = arrivals.into_iter().collect();
        for at in places {
            let entry = &self.named[at].entry;
            let holds = |arrived: &Stamp| Word::Holds(shown(marks, entry, *arrived));
            self.words[at] = found.get(&entry.key).map_or(Word::Lacks, holds);
        }
    }

    /// Returns whether the answer has gone.
    pub fn advance(&mut self, cx: &mut Context, shares: &mut [Share], peer: NodeId) -> bool {
        while self.running.len() < MAX_RUNNING
            && let Some((topic, places)) = self.waiting.pop_first()
        {
            let keys = places.iter().map(|at| self.named[*at].entry.key).collect();
            self.running.insert(cx.port.query(Query::Locate { topic, keys }), places);
        }
        if !self.running.is_empty() {
            return false;
        }
        let notable = self.named.iter().zip(&mut self.words);
        for (named, word) in notable.filter(|it| it.0.is_stray || *it.1 == Word::Lacks) {
            match ready_at(shares, &named.entry) {
                Some((memory, repair)) if named.is_stray && memory.keepers.contains(&peer) => {
                    repair.on_stray(cx, peer, named, *word)
                }
                // A store that is catching up may be about to have it.
                None if *word == Word::Lacks => *word = Word::Unknown,
                _ => {}
            }
        }
        cx.port.send(peer, Body::Words { id: self.id, words: std::mem::take(&mut self.words) });
        true
    }
}

fn shown(marks: &Marks, entry: &Entry, arrived: Stamp) -> Shown {
    let is_settled = marks.is_settled(entry, arrived);
    let is_backdated = Came::of(arrived) == Came::Backdated;
    Shown { arrived: if is_backdated { arrived - CLOSE } else { arrived }, is_settled }
}
