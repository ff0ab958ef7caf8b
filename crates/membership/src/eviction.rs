//! Counts the votes against silent stores.
//!
//! A vote counts if the voter sits near its target. That covers every fellow keeper, with a
//! margin, and holds for a voter that has since departed. A strict test of fellowship would bring
//! a dead store back whenever a join or a leave pushed one of its voters out of its groups.

use std::collections::BTreeMap;

use base::{COPIES, NodeId};

use crate::Store;
use crate::record::Ballot;
use crate::ring::LOOK_AHEAD;

/// Voters are sought to either side, up to the first live stores of this many operators.
const REACH: usize = LOOK_AHEAD + 4;
/// An eviction can bring more voters within reach. This bounds the recounts.
const MAX_ROUNDS: usize = 8;

/// Marks as departed the `stores`, in ring order, that enough of their neighbours voted out.
pub fn apply<'a>(stores: &mut [Store], ballots: impl Iterator<Item = &'a Ballot>) {
    let mut votes = BTreeMap::<(NodeId, u32), Vec<NodeId>>::new();
    for ballot in ballots {
        for target in &ballot.against {
            votes.entry(*target).or_default().push(ballot.voter);
        }
    }
    votes.retain(|_, voters| voters.len() >= COPIES);
    for _ in 0..MAX_ROUNDS {
        let is_out = |&at: &usize| {
            let Store { id, incarnation, live, .. } = stores[at];
            live && votes.get(&(id, incarnation)).is_some_and(|voters| carried(stores, at, voters))
        };
        let out: Vec<_> = (0..stores.len()).filter(is_out).collect();
        if out.is_empty() {
            return;
        }
        out.into_iter().for_each(|at| stores[at].live = false);
    }
}

/// It takes three voters, of three operators if the target has that many others around it.
fn carried(stores: &[Store], target: usize, voters: &[NodeId]) -> bool {
    let clockwise = stores[target + 1..].iter().chain(&stores[..target]);
    let mut near: Vec<_> = within_reach(clockwise.clone()).collect();
    let unseen = stores.len() - 1 - near.len();
    near.extend(within_reach(clockwise.rev().take(unseen)));

    let others = near.iter().filter(|store| store.live && !store.shares_operator(&stores[target]));
    let needed = count_operators(others.copied());
    near.retain(|store| voters.contains(&store.id));
    near.len() >= COPIES && count_operators(near.into_iter()) >= needed
}

fn within_reach<'a>(stores: impl Iterator<Item = &'a Store>) -> impl Iterator<Item = &'a Store> {
    let mut operators = Operators::default();
    stores.take_while(move |store| !store.live || operators.add(store) <= REACH)
}

/// Counts no further than [`COPIES`].
fn count_operators<'a>(stores: impl Iterator<Item = &'a Store>) -> usize {
    let mut operators = Operators::default();
    stores.map(|store| operators.add(store)).take_while(|&n| n <= COPIES).last().unwrap_or(0)
}

/// One store of each operator seen.
#[derive(Default)]
struct Operators<'a>(Vec<&'a Store>);

impl<'a> Operators<'a> {
    /// Returns the number of operators so far.
    fn add(&mut self, store: &'a Store) -> usize {
        if !self.0.iter().any(|seen| seen.shares_operator(store)) {
            self.0.push(store);
        }
        self.0.len()
    }
}
