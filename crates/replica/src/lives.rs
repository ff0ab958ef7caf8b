//! Which life each store nearby is in, this one included.
//!
//! A store numbers its starts, and its fellows save the highest number that they have met. A start
//! that finds its number taken is therefore on an old disk, or is not the key's only process. A crash
//! that the machine outlives is only a pause, and the life goes on.

use std::sync::Arc;

use base::{GROUP, Identity, Map, NodeId, Signature, codec, short_hash};
use serde::{Deserialize, Serialize};

const MAX_WAITED: usize = 6;

/// A stretch of one store's service. A start begins a new life, and a fence ends a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term {
    pub life: u32,
    pub round: u32,
}

/// For each keeper of a group, by rank, the first round in which its writes count there.
pub(crate) type Floors = [u32; GROUP];

/// One start of a store. It is signed, so that fellows can pass it on and cannot make one up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Life {
    /// Zero for a store that was never met.
    pub number: u32,
    /// Differs for every process that begins a life.
    pub process: u64,
    /// The lives just before it, latest first, that ended while they waited to resume a span. Any
    /// other with one of their numbers used another disk.
    waited: [Option<Tag>; MAX_WAITED],
    signature: Option<Signature>,
}

/// Enough of a process to tell it from another.
type Tag = [u8; 4];

impl Life {
    /// The next life on the same disk, to be signed. With `waiting`, it takes up this one's wait.
    /// Also returns whether it does.
    pub fn next(&self, process: u64, waiting: bool) -> (Self, bool) {
        let (mut waited, number) = ([None; MAX_WAITED], self.number.saturating_add(1));
        let waits = waiting && self.waited[MAX_WAITED - 1].is_none();
        if waits {
            waited = self.waited;
            waited.rotate_right(1);
            waited[0] = Some(self.tag());
        }
        (Self { number, process, waited, signature: None }, waits)
    }

    pub fn is_next_after(&self, term: Term) -> bool {
        self.number.checked_sub(1) == Some(term.life)
    }

    fn tag(&self) -> Tag {
        (self.process as u32).to_le_bytes()
    }

    /// Whether `old` lies behind this life, and not beside one that it follows on from.
    fn follows(&self, old: &Self) -> bool {
        let back = self.number.checked_sub(old.number).and_then(|gap| gap.checked_sub(1));
        let rival =
            |back| self.waited.get(back).copied().flatten().is_some_and(|it| it != old.tag());
        back.is_some_and(|back| !rival(back as usize))
    }

    fn sign(self, identity: &Identity) -> Self {
        Self { signature: Some(identity.sign(&self.signed())), ..self }
    }

    fn signed(&self) -> Vec<u8> {
        [b"ledgerpost 1 life", &codec::encode(&(self.number, self.process, self.waited))[..]]
            .concat()
    }

    /// Whether it has been lived, but not by `store`.
    pub fn is_foreign_to(&self, store: &NodeId) -> bool {
        self.signature.is_some() && !self.is_of(store)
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
    /// The store's own word that it has reached `round`, so that nobody else can use its rounds up.
    pub seal: Option<Signature>,
}

/// A [`Known`] as it is saved. Its seal is kept apart, since earlier releases had none.
pub(crate) type Unsealed = (Life, u32, u32);

impl Known {
    fn sealed(identity: &Identity, life: Life, round: u32) -> Self {
        let known = Self { life, round, ..Self::default() };
        Self { seal: (round > 0).then(|| identity.sign(&known.signed())), ..known }
    }

    fn signed(&self) -> Vec<u8> {
        let about = codec::encode(&(self.life.number, self.life.process, self.round));
        [b"ledgerpost 2 round", &about[..]].concat()
    }

    /// Whether `store` has been in this round. Each life begins in the first.
    fn is_of(&self, store: &NodeId) -> bool {
        self.seal.map_or(self.round == 0, |seal| store.verify(&self.signed(), &seal))
    }

    /// With as much as can be true of what is `told` of the same life of `store`.
    fn and(self, store: &NodeId, told: Self) -> Self {
        let is_later = (told.round, told.seal.is_some()) > (self.round, self.seal.is_some());
        let latest = if is_later && told.is_of(store) { told } else { self };
        Self { floor: self.floor.max(told.floor.min(latest.round.saturating_add(1))), ..latest }
    }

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
    /// A round of ours that enough fellows have saved in every group, so they need not say it again.
    pub sure_round: u32,
    others: Map<NodeId, Known>,
}

impl Lives {
    pub fn new(
        identity: Arc<Identity>,
        life: Life,
        sure_round: u32,
        others: Vec<(NodeId, Unsealed)>,
        seals: Vec<(NodeId, Signature)>,
    ) -> Self {
        let own = Known::sealed(&identity, life.sign(&identity), sure_round);
        let seals: Map<_, _> = seals.into_iter().collect();
        let others = others.into_iter().map(|(id, (life, round, floor))| {
            (id, Known { life, round, floor, seal: seals.get(&id).copied() })
        });
        Self { identity, own, sure_round, others: others.collect() }
    }

    pub fn own(&self) -> Known {
        self.own
    }

    /// A number that nobody else can foresee, and that differs for each `occasion`.
    pub fn secret(&self, occasion: u64) -> u64 {
        let about = codec::encode(&(self.own.life.process, occasion));
        let signature = self.identity.sign(&[b"ledgerpost 2 secret", &about[..]].concat());
        u128::from_le_bytes(short_hash(&codec::encode(&signature))) as u64
    }

    pub fn of(&self, id: &NodeId) -> Known {
        self.others.get(id).copied().unwrap_or_default()
    }

    pub fn others(&self) -> Vec<(NodeId, Unsealed)> {
        self.others.iter().map(|(id, it)| (*id, (it.life, it.round, it.floor))).collect()
    }

    pub fn seals(&self) -> Vec<(NodeId, Signature)> {
        self.others.iter().filter_map(|(id, known)| Some((*id, known.seal?))).collect()
    }

    pub fn retain(&mut self, keep: impl Fn(&NodeId) -> bool) {
        self.others.retain(|id, _| keep(id));
    }

    /// Returns whether that was news. Of two lives with one number, the first that we met stays.
    pub fn learn(&mut self, id: NodeId, told: Known) -> bool {
        let old = self.of(&id);
        let new = if told.life == old.life {
            old.and(&id, told)
        } else if told.life.follows(&old.life) && told.life.is_of(&id) {
            Known { life: told.life, ..Known::default() }.and(&id, told)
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
            let round = told.floor.clamp(told.round, told.round.saturating_add(1));
            if round > self.own.round && told.is_of(&self.identity.id()) {
                self.own = Known::sealed(&self.identity, own, round);
            }
            return false;
        }
        let overtaken = !own.follows(&told.life) && told.life.is_of(&self.identity.id());
        if overtaken {
            let last = if told.life.number > own.number { told.life } else { own };
            let life = last.next(own.process, false).0.sign(&self.identity);
            (self.own, self.sure_round) = (Known { life, ..Known::default() }, 0);
        }
        overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The store with key `seed`, after starts by these processes, each but the first in vain.
    fn after(seed: u8, processes: &[u64]) -> Lives {
        let start = |last: Life, (at, process)| last.next(process, at > 0).0;
        let life = (0..).zip(processes.iter().copied()).fold(Life::default(), start);
        Lives::new(Arc::new(Identity::from_seed([seed; 32])), life, 0, Vec::new(), Vec::new())
    }

    #[test]
    fn nobody_can_make_up_a_life_for_another_store() {
        let (mut own, mut fellow) = (after(1, &[1]), after(2, &[7, 8, 9]));
        let (id, forged) = (own.identity.id(), fellow.own());
        assert!(!own.answer(forged) && !fellow.learn(id, forged));
    }

    #[test]
    fn nobody_can_make_up_a_round_for_another_store() {
        let (mut own, mut fellow) = (after(1, &[1]), after(2, &[7]));
        let id = own.identity.id();
        for turn in 0..3 {
            let real = own.own();
            let forged = Known { round: u32::MAX, floor: u32::MAX, ..real };
            own.answer(forged);
            assert_eq!(own.own(), real);
            fellow.learn(id, real);
            fellow.learn(id, forged);
            assert_eq!(fellow.of(&id).fenced(), Some(real.term()));
            own.answer(Known { floor: u32::MAX, ..fellow.of(&id) });
            assert_eq!(own.own().round, turn + 1);
        }
    }

    #[test]
    fn a_life_on_another_disk_is_found_however_often_this_one_starts_again() {
        for processes in [&[1][..], &[1, 2], &[1, 2, 3], &[1, 2, 3, 4]] {
            let (mut own, mut fellow) = (after(1, processes), after(2, &[7]));
            let (id, twin) = (own.identity.id(), after(1, &[1, 9]).own());
            assert!(!own.answer(after(1, &[1]).own()));
            assert!(fellow.learn(id, twin) && !fellow.learn(id, own.own()));
            assert!(own.answer(twin) && fellow.learn(id, own.own()));
        }
    }
}
