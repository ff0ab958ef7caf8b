//! Lists of arrivals, and the answers to them.
//!
//! Two busy homes have the same messages, so a long list names whole *runs* of them by a digest. A run
//! that the other does not share is split, and at last its copies are named one by one.

use std::time::Duration;

use base::{COPIES, NodeId, Stamp};
use membership::View;
use store::Entry;

use super::Settling;
use super::answers::Answering;
use super::inquiry::Panel;
use crate::arrivals::{Named, Run, Shown, Stretch, Word};
use crate::context::Context;
use crate::note::{Body, MAX_ENTRIES};

/// The copies in a run, by how many runs with one of them have differed.
const RUN_LENGTHS: [usize; 2] = [1024, 8];
/// A run is sent within this time, so that its arrivals are close too.
const RUN_TIME: Duration = Duration::from_secs(2);
/// One whose arrivals at both keepers lie further apart leaves too little room for a third keeper's.
const MAX_SPREAD: Duration = Duration::from_secs(7);
/// So many names fit into a packet.
const FEW: usize = 24;

/// A list that has yet to be answered: the copies of each name, and then of each run.
#[derive(Debug, Default)]
pub(super) struct Sent {
    id: u64,
    named: Vec<Entry>,
    runs: Vec<Vec<Entry>>,
}

impl Settling {
    /// A fellow has one list at a time, so a slow one gets fewer and longer ones.
    pub(super) fn send_list<'a>(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        panels: impl Iterator<Item = (View, &'a Panel)>,
    ) {
        if self.lists.contains_key(&peer) {
            return;
        }
        let seats = panels.filter_map(|(view, it)| {
            Some((view, (it, it.fellows.iter().position(|id| *id == peer)?)))
        });
        let (seats, open) = (seats.collect::<Vec<_>>(), &self.marks.open);
        let rides = open.values().map(|it| {
            of(&seats, it.view)
                .is_some_and(|(to, at)| it.rides_to(cx.now.instant, to) >> at & 1 == 1)
        });
        let mut rides: Vec<_> = rides.collect();
        let last = open.keys().zip(&rides).filter(|it| *it.1).map(|it| it.0.key.sent_at).max();
        let mut unshown = self.unshown(&self.shared_homes(cx, &peer), last.unwrap_or_default());
        let length = |at: &usize| {
            let splits = open[*at].splits[of(&seats, open[*at].view)?.1];
            RUN_LENGTHS.get(usize::from(splits)).copied()
        };
        let fits_a_run = |at: &usize| !open[*at].is_stray && length(at).is_some();
        unshown.retain(|at| !rides[*at] || fits_a_run(at));
        let is_long = unshown.iter().filter(|at| rides[**at]).count() > FEW;
        let (mut runs, mut rest) = (Vec::new(), &unshown[..]);
        while is_long
            && runs.len() < MAX_ENTRIES
            && let Some(first) = rest.iter().position(|at| rides[*at])
        {
            rest = &rest[first..];
            let end = self.sent_at(rest[0]) + RUN_TIME;
            let most = rest.iter().take(length(&rest[0]).unwrap_or(1));
            let most = most.take_while(|at| self.sent_at(**at) <= end).count();
            let count = rest[..most].iter().rposition(|at| rides[*at]).unwrap_or(0) + 1;
            let last = self.sent_at(rest[count - 1]);
            runs.extend(rest.split_off(..rest.partition_point(|at| self.sent_at(*at) <= last)));
        }
        unshown.iter().filter(|_| is_long).for_each(|at| rides[*at] = false);

        let singles: Vec<_> = (0..rides.len()).filter(|at| rides[*at]).take(MAX_ENTRIES).collect();
        let named = singles.iter().map(|&at| Named {
            entry: open.keys()[at],
            arrived: open[at].arrived,
            is_stray: open[at].is_stray,
        });
        let (id, digests) = (cx.port.next_id(), runs.iter().map(|run| self.run(run)).collect());
        cx.port.send(peer, Body::Arrivals { id, named: named.collect(), runs: digests });
        for &at in runs.iter().copied().flatten().chain(&singles) {
            let it = &mut self.marks.open[at];
            of(&seats, it.view).into_iter().for_each(|seat| it.on_asked(seat.1));
        }
        let runs = runs.into_iter().map(|run| self.entries(run)).collect();
        self.lists.insert(peer, Sent { id, named: self.entries(&singles), runs });
    }

    pub fn on_arrivals(
        &mut self,
        cx: &Context,
        (peer, id): (NodeId, u64),
        named: Vec<Named>,
        runs: Vec<Run>,
    ) {
        let is_sound = named.len().max(runs.len()) <= MAX_ENTRIES
            && runs.is_sorted_by(|a, b| a.sent.last() < b.sent.first);
        if !is_sound || !cx.knows(&peer) {
            return;
        }
        let answering = Answering::new(id, named, |&Named { entry, arrived, .. }| {
            if let Some((at, own)) = self.shared_with(cx, &peer, &entry) {
                own.on_word(at, Word::Holds(Shown { arrived, is_settled: false }));
                return Some(Word::Holds(Shown { arrived: own.arrived, is_settled: false }));
            }
            let is_keeper = cx.directory.group(entry.topic.prefix()).keepers.contains(&peer);
            (!is_keeper).then_some(Word::Unknown)
        });
        let homes = self.shared_homes(cx, &peer);
        let unshown =
            runs.last().map(|it| self.unshown(&homes, it.sent.last())).unwrap_or_default();
        let words = runs.iter().map(|theirs| self.on_run(&homes, &unshown, theirs));
        let answering = answering.with(words);
        self.answers.insert(peer, answering);
    }

    fn on_run(&mut self, homes: &[(View, usize)], unshown: &[usize], theirs: &Run) -> Word {
        let first = unshown.partition_point(|at| self.sent_at(*at) < theirs.sent.first);
        let end = unshown.partition_point(|at| self.sent_at(*at) <= theirs.sent.last());
        let ours = self.run(&unshown[first..end]);
        let both = [ours.arrived, theirs.arrived].into_iter().flat_map(|it| [it.first, it.last()]);
        let both = Stretch::of(both);
        if ours.digest != theirs.digest || both.last() - both.first > MAX_SPREAD {
            return Word::Unknown;
        }
        for &at in &unshown[first..end] {
            let it = &mut self.marks.open[at];
            of(homes, it.view)
                .into_iter()
                .for_each(|at| it.on_word(at, Word::Within(theirs.arrived)));
        }
        Word::Within(ours.arrived)
    }

    pub fn on_words(&mut self, cx: &Context, peer: NodeId, id: u64, words: Vec<Word>) {
        if self.lists.get(&peer).is_none_or(|it| it.id != id) {
            return;
        }
        let Sent { named, runs, .. } = self.lists.swap_remove(&peer).unwrap_or_default();
        let lines = named.iter().map(std::slice::from_ref).chain(runs.iter().map(Vec::as_slice));
        for (line, entries) in lines.enumerate() {
            let word = words.get(line).copied().unwrap_or_default();
            let differs = line >= named.len() && !matches!(word, Word::Within(_));
            for entry in entries {
                // A copy that has arrived again since was not what we asked about.
                match self.shared_with(cx, &peer, entry).filter(|(at, it)| it.has_asked(*at)) {
                    Some((at, own)) if differs => own.on_split(at),
                    Some((at, own)) => own.on_word(at, word),
                    None => {}
                }
            }
        }
    }

    pub fn link_down(&mut self, cx: &Context, peer: &NodeId) {
        self.answers.swap_remove(peer);
        for entry in self.lists.swap_remove(peer).unwrap_or_default().entries() {
            self.shared_with(cx, peer, entry).into_iter().for_each(|(at, it)| it.on_lost(at));
        }
    }

    /// The groups whose homes include us and `peer`, each with its place among our fellows.
    fn shared_homes(&self, cx: &Context, peer: &NodeId) -> Vec<(View, usize)> {
        let shared = self.groups.iter().filter_map(|(view, keepers)| {
            let homes = keepers.get(..COPIES).filter(|homes| homes.contains(&cx.me))?;
            Some((*view, homes.iter().filter(|id| **id != cx.me).position(|id| id == peer)?))
        });
        shared.collect()
    }

    /// The places of the open copies that were sent `until` then, and that a fellow in these `homes` has not
    /// shown, in the order of sending. A list tells both sides, so the fellow has the same for us.
    fn unshown(&self, homes: &[(View, usize)], until: Stamp) -> Vec<usize> {
        let open = &self.marks.open;
        let unshown = open.iter().enumerate().filter(|(_, (entry, it))| {
            entry.key.sent_at <= until
                && of(homes, it.view).is_some_and(|at| it.words()[at].arrived().is_none())
        });
        let mut unshown: Vec<_> = unshown.map(|(at, (it, _))| (it.key.sent_at, at)).collect();
        unshown.sort_unstable_by_key(|it| it.0);
        for ties in unshown.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by_key(|it| open.keys()[it.1]);
        }
        unshown.into_iter().map(|it| it.1).collect()
    }

    fn run(&self, places: &[usize]) -> Run {
        // An id covers its message's time. Thousands of them hash quickest with BLAKE3.
        let names = places.iter().map(|at| self.marks.open.keys()[*at]);
        let names: Vec<_> = names.map(|it| [it.topic.0, it.key.id.0]).collect();
        let hash = blake3::hash(names.as_flattened().as_flattened());
        Run {
            sent: Stretch::of(places.iter().map(|at| self.sent_at(*at))),
            arrived: Stretch::of(places.iter().map(|at| self.marks.open[*at].arrived)),
            digest: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"),
        }
    }

    fn entries(&self, places: &[usize]) -> Vec<Entry> {
        places.iter().map(|at| self.marks.open.keys()[*at]).collect()
    }

    fn sent_at(&self, place: usize) -> Stamp {
        self.marks.open.keys()[place].key.sent_at
    }
}

impl Sent {
    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.named.iter().chain(self.runs.iter().flatten())
    }
}

/// A store is in so few groups that this is quicker than a map.
fn of<T: Copy>(groups: &[(View, T)], view: View) -> Option<T> {
    groups.iter().find(|it| it.0 == view).map(|it| it.1)
}
