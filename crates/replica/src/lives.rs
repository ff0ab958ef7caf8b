//! Which life each store nearby is in, this one included.
//!
//! A store numbers its starts, and its fellows save the highest number that they have met. A start
//! that finds its number taken is therefore on an old disk, or is not the key's only process.

use std::sync::Arc;

use base::{Identity, Map, NodeId, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::terms::Term;

/// One start of a store. It is signed, so that fellows can pass it on and cannot make one up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Life {
    /// Zero for a store that was never met.
    pub number: u32,
    /// Differs in every process.
    pub process: u64,
    signature: Option<Signature>,
}

impl Life {
    fn new(identity: &Identity, number: u32, process: u64) -> Self {
        let life = Self { number, process, signature: None };
        Self { signature: Some(identity.sign(&life.signed())), ..life }
    }

    fn signed(&self) -> Vec<u8> {
        [b"ledgerpost 1 life", &codec::encode(&(self.number, self.process))[..]].concat()
    }

    fn is_of(&self, store: &NodeId) -> bool {
        self.signature.is_some_and(|signature| store.verify(&self.signed(), &signature))
    }
}

/// What one store knows of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Known {
    pub life: Life,
    /// The latest round of that life.
    pub round: u32,
    /// Its writes count only from this round on.
    pub floor: u32,
}

impl Known {
    pub fn term(&self) -> Term {
        Term { life: self.life.number, round: self.round }
    }

    /// The term, if its writes no longer count.
    pub fn fenced(&self) -> Option<Term> {
        (self.floor > self.round).then(|| self.term())
    }
}

#[derive(Debug)]
pub(crate) struct Lives {
    identity: Arc<Identity>,
    own: Known,
    others: Map<NodeId, Known>,
}

impl Lives {
    /// Begins the life after number `last`.
    pub fn new(
        identity: Arc<Identity>,
        last: u32,
        process: u64,
        others: Vec<(NodeId, Known)>,
    ) -> Self {
        let life = Life::new(&identity, last.saturating_add(1), process);
        let own = Known { life, ..Known::default() };
        Self { identity, own, others: others.into_iter().collect() }
    }

    pub fn own(&self) -> Known {
        self.own
    }

    pub fn of(&self, id: &NodeId) -> Known {
        self.others.get(id).copied().unwrap_or_default()
    }

    pub fn others(&self) -> Vec<(NodeId, Known)> {
        self.others.iter().map(|(id, known)| (*id, *known)).collect()
    }

    pub fn retain(&mut self, keep: impl Fn(&NodeId) -> bool) {
        self.others.retain(|id, _| keep(id));
    }

    /// Returns whether that was news. Of two lives with one number, the first that we met stays.
    pub fn learn(&mut self, id: NodeId, told: Known) -> bool {
        let old = self.of(&id);
        let new = if told.life == old.life {
            Known { round: old.round.max(told.round), floor: old.floor.max(told.floor), ..old }
        } else if told.life.number > old.life.number && told.life.is_of(&id) {
            told
        } else {
            old
        };
        if new != old {
            self.others.insert(id, new);
        }
        new != old
    }

    /// Ends the round that `id` is in. Returns whether it was still open.
    pub fn fence(&mut self, id: NodeId) -> bool {
        let known = self.of(&id);
        self.learn(id, Known { floor: known.round.saturating_add(1), ..known })
    }

    /// Takes what a fellow knows of us, and goes on to a term beyond it. Returns whether it shows
    /// a life that our disk knows nothing of.
    pub fn answer(&mut self, told: Known) -> bool {
        let own = self.own.life;
        if told.life == own {
            self.own.round = self.own.round.max(told.round).max(told.floor);
            return false;
        }
        let overtaken = told.life.number >= own.number && told.life.is_of(&self.identity.id());
        if overtaken {
            let life = Life::new(&self.identity, told.life.number.saturating_add(1), own.process);
            self.own = Known { life, ..Known::default() };
        }
        overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_can_make_up_a_life_for_another_store() {
        let [store, liar] = [1, 2].map(|seed| Arc::new(Identity::from_seed([seed; 32])));
        let (id, twin) = (store.id(), Lives::new(store.clone(), 7, 1, Vec::new()).own());
        let mut own = Lives::new(store, 0, 2, Vec::new());
        let mut fellow = Lives::new(liar, 7, 3, Vec::new());
        let forged = fellow.own();
        assert!(!own.answer(forged) && !fellow.learn(id, forged));
        assert!(fellow.learn(id, twin) && !fellow.learn(id, own.own()));
        assert!(own.answer(twin) && fellow.learn(id, own.own()));
    }
}
