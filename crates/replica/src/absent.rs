//! The keepers that a group can do without when all the others restart.
//!
//! An absent keeper may hold the last copy of a message, so a group that has restarted waits for
//! it. It need not once the keeper is *excused*, in one of two ways:
//!
//! - Its three or four fellows found it silent and *fenced* it, so that its proofs no longer count. Three of
//!   them then compared everything, which left each message on three disks besides its own.
//! - An operator gave it up. One fellow's word for that does for only one keeper of a group.

use base::{NodeId, Span};
use serde::{Deserialize, Serialize};

use crate::lives::{Lives, Term};

/// Entries in each list of absent stores that is kept or sent. A store has up to 32 places, with about eight
/// fellows at each.
pub(crate) const MAX_ABSENT: usize = 320;
/// Excuses within one span that are taken on the word of fellows. Our own have no limit but our spans.
const MAX_HEARD: usize = 64;

/// A store, and the term in which it fell silent.
pub(crate) type Absence = (NodeId, Term);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Absent {
    /// Spans in which three other keepers hold whatever a fenced store does, or did until its present life.
    cleared: Vec<(Span, Absence)>,
    given_up: Vec<Absence>,
    /// Those of them that our own operator gave up. It is saved apart from the rest.
    #[serde(skip)]
    pub here: Vec<NodeId>,
    /// Where we have fenced each store in its present life. After a restart that is everywhere.
    #[serde(skip)]
    fenced: Vec<(Span, NodeId)>,
}

impl Absent {
    pub fn cleared(&self) -> &[(Span, Absence)] {
        &self.cleared
    }

    pub fn given_up(&self) -> &[Absence] {
        &self.given_up
    }

    /// Whether `id` is fenced still, and was cleared in all that the two spans have in common.
    pub fn is_cleared(&self, lives: &Lives, id: &NodeId, spans: [Span; 2]) -> bool {
        let Some(term) = lives.of(id).fenced() else { return false };
        let covers = |outer: &Span| spans.iter().any(|inner| outer.covers(inner));
        self.cleared.iter().any(|(span, it)| *it == (*id, term) && covers(span))
    }

    pub fn note_fence(&mut self, span: Span, id: NodeId) {
        if !self.fenced.iter().any(|it| it.1 == id && it.0.covers(&span)) {
            self.fenced.push((span, id));
        }
    }

    pub fn fenced_in(&self, span: Span) -> Vec<NodeId> {
        self.fenced.iter().filter(|it| it.0.overlaps(&span)).map(|it| it.1).collect()
    }

    pub fn is_given_up(&self, id: &NodeId) -> bool {
        self.given_up.iter().any(|(store, _)| store == id)
    }

    /// Returns whether that was news.
    pub fn clear(&mut self, lives: &Lives, span: Span, (id, term): Absence) -> bool {
        let news = lives.of(&id).fenced() == Some(term) && !self.is_cleared(lives, &id, [span; 2]);
        self.cleared.extend(news.then_some((span, (id, term))));
        news
    }

    /// Takes what a fellow has `told` when it was asked about `span`.
    pub fn hear(&mut self, lives: &Lives, span: Span, told: &[(Span, Absence)]) {
        let known = self.cleared.iter().filter(|it| it.0.overlaps(&span)).count();
        let most = self.cleared.len() + MAX_HEARD.saturating_sub(known);
        for &(part, absence) in told.iter().filter(|it| it.0.overlaps(&span)).take(MAX_HEARD) {
            if self.cleared.len() < most {
                self.clear(lives, part, absence);
            }
        }
    }

    /// Returns whether that was news. It is not if we have met the store since.
    pub fn give_up(&mut self, lives: &Lives, (id, term): Absence) -> bool {
        let news = !self.is_given_up(&id) && term.life >= lives.of(&id).life.number;
        news && push(&mut self.given_up, (id, term))
    }

    /// The same, on our own operator's word.
    pub fn give_up_here(&mut self, lives: &Lives, id: NodeId) -> bool {
        self.give_up(lives, (id, lives.of(&id).term()));
        self.is_given_up(&id) && !self.here.contains(&id) && push(&mut self.here, id)
    }

    /// If our operator gave `id` up before we knew any life of it, the first that we hear of is no return.
    pub fn on_life(&mut self, lives: &Lives, id: NodeId) {
        let unknown = self.given_up.iter_mut().find(|(it, term)| *it == id && term.life == 0);
        if let Some((_, term)) = unknown.filter(|_| self.here.contains(&id)) {
            *term = lives.of(&id).term();
        }
    }

    /// Forgets the stores that are back, or that `matter` no more. Returns whether any was given up.
    pub fn prune(&mut self, lives: &Lives, matter: impl Fn(&NodeId) -> bool) -> bool {
        self.cleared.retain(|(_, (id, term))| {
            let known = lives.of(id);
            (known.fenced() == Some(*term) && matter(id)) || known.life.is_next_after(*term)
        });
        self.fenced.retain(|(_, id)| lives.of(id).floor > 0);
        let before = self.given_up.len();
        self.given_up.retain(|(id, term)| term.life >= lives.of(id).life.number && matter(id));
        self.here.retain(|id| self.given_up.iter().any(|it| it.0 == *id));
        self.given_up.len() < before
    }
}

fn push<T>(list: &mut Vec<T>, entry: T) -> bool {
    let fits = list.len() < MAX_ABSENT;
    list.extend(fits.then_some(entry));
    fits
}
