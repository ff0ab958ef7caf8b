//! Keepers that this node cannot link to, though its neighbours can. Its work reaches them by a
//! relay, so they are not down. This goes only into health.

use std::time::Duration;

use base::{COPIES, Instant, Map, NodeId, Set};
use membership::Directory;

use crate::link::Links;
use crate::machine::LinkId;
use crate::wire::meeting::Note;

const ASK_EVERY: Duration = Duration::from_secs(5);
const WORD_LASTS: Duration = Duration::from_secs(12);
/// A store answers a ping by then, or its link ends.
const PATIENCE: Duration = Duration::from_secs(3);
/// So many questions wait while they grow fewer, since the node is then still making its links.
const MANY: usize = 12;
const MAX_QUESTIONS: usize = 256;

#[derive(Default)]
pub struct Hearsay {
    next_question: Option<Instant>,
    /// Whom we last asked, and of which store.
    asked: Set<(LinkId, NodeId)>,
    /// How many questions there last were.
    open: Option<usize>,
    /// When each was last said to answer.
    heard: Map<NodeId, Instant>,
    /// Neighbours' questions, and when they came.
    questions: Map<(LinkId, NodeId), Instant>,
}

impl Hearsay {
    pub fn has(&self, store: &NodeId) -> bool {
        self.heard.contains_key(store)
    }

    /// Returns the link to ping, since a silent one outlives its peer.
    pub fn on_question(
        &mut self,
        now: Instant,
        links: &Links,
        asker: LinkId,
        store: NodeId,
    ) -> Option<LinkId> {
        let (link, _) = links.ready_to(&store).filter(|_| self.questions.len() < MAX_QUESTIONS)?;
        let is_pinged = self.questions.keys().any(|it| it.1 == store);
        self.questions.entry((asker, store)).or_insert(now);
        (!is_pinged).then_some(link)
    }

    pub fn on_answer(&mut self, now: Instant, link: LinkId, store: NodeId) {
        if self.asked.contains(&(link, store)) {
            self.heard.insert(store, now);
        }
    }

    /// Returns what to send. Only a store that `serves` is spoken for.
    pub fn tick(
        &mut self,
        now: Instant,
        (links, directory): (&Links, &Directory),
        serves: impl Fn(LinkId) -> bool,
    ) -> Vec<(LinkId, Note)> {
        let mut notes = Vec::new();
        self.questions.retain(|&(asker, store), &mut since| {
            let answered = links.to(&store).filter(|(id, it)| it.last_heard > since && serves(*id));
            notes.extend(answered.and(links.get(asker)).map(|_| (asker, Note::Heard(store))));
            answered.is_none() && now - since < PATIENCE
        });
        self.heard.retain(|id, at| now - *at < WORD_LASTS && links.to(id).is_none());
        if *self.next_question.get_or_insert(now + ASK_EVERY) <= now {
            self.next_question = Some(now + ASK_EVERY);
            self.asked = questions(links, directory);
            let before = self.open.replace(self.asked.len()).unwrap_or(usize::MAX);
            if (MANY..before).contains(&self.asked.len()) {
                self.asked.clear();
            }
            notes.extend(self.asked.iter().map(|&(link, store)| (link, Note::Hear(store))));
        }
        notes
    }
}

/// Of each missing keeper whose group has too few others, to those others.
fn questions(links: &Links, directory: &Directory) -> Set<(LinkId, NodeId)> {
    let mut questions = Set::default();
    for store in links.keepers().iter().filter(|id| links.to(*id).is_none()) {
        for group in directory.groups_of(store) {
            let missing = |id: &&NodeId| links.keepers().contains(*id) && links.to(*id).is_none();
            if group.keepers.len() - group.keepers.iter().filter(missing).count() < COPIES {
                let linked = group.keepers.iter().filter_map(|id| links.ready_to(id));
                questions.extend(linked.map(|(link, _)| (link, *store)));
            }
        }
    }
    questions
}
