//! May a keeper become ready on what it compared before the group changed?
//!
//!     rustc -O --edition 2021 copy-first.rs && ./copy-first [RULE]
//!
//! It visits every state of a small network: five stores, groups of three, two copies, one message, and
//! two changes in any order, each of which replaces a keeper. Stores learn of them at any time. One disk
//! goes back to an old state, and any number of processes restart.
//!
//! One store, the subject, rehearses for any group with all others or all but one, and is in turn each newcomer, a
//! keeper that stays and one that leaves. The others' rehearsals, repair and the first part of a publish are covered by
//! letting any store append the message at any time.
//! Fences and generations are taken as given: a catch-up hears most of each group that has served.
//!
//! Each rule of the design is left out in turn, which must lose or hide the message. Then it runs whole.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasherDefault, Hasher};

const STORES: usize = 5;
const COPIES: u32 = 2;
/// By the changes that have been made, a bit for each. Store 0 leaves in one, and store 1 in the other.
const GROUPS: [u8; 4] = [0b00111, 0b01110, 0b01101, 0b11100];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    /// Changes are found by date, which misses a copy with an old one.
    Positions,
    PositionsBeforeComparing,
    VouchersAreKeepers,
    VouchersAnswerAgain,
    AbsentVouchersOfOneLife,
    PositionsOfOneLife,
    WholeComparisonOfNewSources,
    ForgettingAfterOwnLoss,
}

/// Each `u8` is a set of stores, but for `target`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Memo {
    target: u8,
    sources: u8,
    is_compared: bool,
    has_positions: bool,
    /// Those that have appended the message since their positions, or would not honour them.
    changed: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    views: [u8; STORES],
    holds: u8,
    ready: u8,
    /// The store with the old disk, until it is ready again.
    in_doubt: u8,
    /// The same, for good.
    lost: u8,
    /// The views that some keeper has been ready in.
    served: u8,
    is_acknowledged: bool,
    memo: Option<Memo>,
}

fn subsets(of: u8) -> impl Iterator<Item = u8> {
    (0..1 << STORES).filter(move |it| it & !of == 0)
}

impl State {
    fn in_view(&self, view: u8) -> u8 {
        (0..STORES).map(|at| u8::from(self.views[at] == view) << at).sum()
    }

    fn append(mut self, store: u8, is_seen: bool) -> Self {
        if let Some(memo) = self.memo.as_mut().filter(|it| it.has_positions && is_seen) {
            memo.changed |= store & !self.holds & memo.sources;
        }
        Self { holds: self.holds | store, ..self }
    }

    /// The store's positions count no more, and it forgets those of others.
    fn restart(mut self, store: u8, subject: u8, without: Without) -> Self {
        if store == subject && without != Without::ForgettingAfterOwnLoss {
            self.memo = None;
        }
        if let Some(memo) = self.memo.as_mut().filter(|_| without != Without::PositionsOfOneLife) {
            memo.changed |= store & memo.sources;
        }
        self
    }

    fn merge(self, store: u8, sources: u8, group: u8) -> Self {
        let holders = self.holds & sources;
        if holders != 0 && (holders & group).count_ones() < COPIES { self.append(store, true) } else { self }
    }

    /// Whether the subject may leave the message out of its comparison.
    fn skips(&self, sources: u8, group: u8, without: Without) -> bool {
        let Some(memo) = self.memo.filter(|it| it.is_compared && it.has_positions) else { return false };
        let vouchers = memo.sources & GROUPS[usize::from(memo.target)];
        // One that has been a keeper all along may have died just now.
        let served = (0..4).filter(|it| self.served >> it & 1 == 1);
        let absent = vouchers & !sources;
        // If it has caught up in a new life, some source knows.
        let is_reborn = absent & memo.changed & self.lost & !self.in_doubt != 0;
        let is_spared = absent.count_ones() == 1
            && (!is_reborn || without == Without::AbsentVouchersOfOneLife)
            && GROUPS[usize::from(memo.target)] == group
            && served.fold(absent, |all, it| all & GROUPS[it]) != 0;
        memo.changed & sources == 0
            && (sources & !memo.sources == 0 || without == Without::WholeComparisonOfNewSources)
            && (vouchers & !group == 0 || without == Without::VouchersAreKeepers)
            && (absent == 0 || is_spared || without == Without::VouchersAnswerAgain)
    }

    fn next(self, subject: u8, without: Without, mut step: impl FnMut(&'static str, usize, Self)) {
        for at in 0..STORES {
            let (store, view) = (1 << at, self.views[at]);
            let group = GROUPS[usize::from(view)];
            for change in [1, 2].into_iter().filter(|it| view & it == 0) {
                let mut next = Self { ready: self.ready & !store, ..self };
                next.views[at] |= change;
                step("learns of a change", at, next);
            }
            let takers = self.ready & self.in_view(view);
            if takers & store != 0 && !self.is_acknowledged {
                for other in subsets(takers & !store).filter(|it| it.count_ones() + 1 == COPIES) {
                    let next = self.append(store | other, true);
                    step("acknowledges with a fellow", at, Self { is_acknowledged: true, ..next });
                }
            }
            step("appends", at, self.append(store, without != Without::Positions));
            step("restarts", at, self.restart(store, subject, without));
            if (0..4).all(|it| it & !view != 0 || GROUPS[usize::from(it)] & store == 0) {
                let next = self.restart(store, subject, without);
                step("drops what it rehearsed", at, Self { holds: self.holds & !store, ..next });
            }
            if self.lost == 0 {
                let mut next = self.restart(store, subject, without);
                (next.holds, next.ready) = (next.holds & !store, next.ready & !store);
                step("has an old disk", at, Self { in_doubt: store, lost: store, ..next });
            }
            if self.ready & store == 0 && group & store != 0 {
                for sources in subsets(self.in_view(view) & !store) {
                    let whole = (sources | store) & !self.in_doubt;
                    let mut groups = (0..4).filter(|it| (self.served | 1 << view) >> it & 1 == 1);
                    if groups.all(|it| (GROUPS[it] & whole).count_ones() >= COPIES) {
                        let skips = store == subject && self.skips(sources, group, without);
                        let mut next = if skips { self } else { self.merge(store, sources, group) };
                        (next.ready, next.served) = (next.ready | store, next.served | 1 << view);
                        next.in_doubt &= !store;
                        next.memo.take_if(|_| store == subject);
                        step(if skips { "is ready at once" } else { "catches up" }, at, next);
                    }
                }
            }
        }
        self.rehearse(subject, without, step);
    }

    fn rehearse(self, subject: u8, without: Without, mut step: impl FnMut(&'static str, usize, Self)) {
        let at = subject.trailing_zeros() as usize;
        let has_positions = without != Without::PositionsBeforeComparing;
        match self.memo {
            None => {
                let is_ahead = |it: &u8| it & self.views[at] == self.views[at] && *it != self.views[at];
                for target in (0..4).filter(is_ahead).filter(|it| GROUPS[usize::from(*it)] & subject != 0) {
                    for sources in subsets(0b11111 & !subject).filter(|it| it.count_ones() >= 3) {
                        let memo = Some(Memo { target, sources, has_positions, ..Memo::default() });
                        step("begins to rehearse", at, Self { memo, ..self });
                    }
                }
            }
            Some(memo) if !memo.is_compared => {
                let next = self.merge(subject, memo.sources, GROUPS[usize::from(memo.target)]);
                step("compares", at, Self { memo: Some(Memo { is_compared: true, ..memo }), ..next });
            }
            Some(memo) => {
                step("notes positions", at, Self { memo: Some(Memo { has_positions: true, ..memo }), ..self })
            }
        }
    }

    /// What is wrong with it, if anything.
    fn fault(&self) -> Option<&'static str> {
        (0..4).filter(|_| self.is_acknowledged).find_map(|view| {
            let (group, ready) = (GROUPS[usize::from(view)], self.ready & self.in_view(view));
            if (ready & !self.holds).count_ones() >= COPIES {
                Some("a read misses the message")
            } else if ready.count_ones() >= COPIES
                && (group & self.holds).count_ones() + u32::from(self.in_doubt != 0) < COPIES
            {
                Some("the group takes over with too few copies")
            } else {
                None
            }
        })
    }
}

/// The standard one takes most of the time.
#[derive(Default)]
struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|it| self.0 = (self.0.rotate_left(7) ^ u64::from(*it)).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    }

    fn finish(&self) -> u64 {
        self.0.rotate_left(26)
    }
}

/// The number of states, or the shortest way to a fault.
fn explore(subject: u8, without: Without) -> Result<usize, String> {
    let start = State { ready: GROUPS[0], served: 1, ..State::default() };
    let mut seen = HashMap::<_, _, BuildHasherDefault<Mixer>>::from_iter([(start, None)]);
    let mut queue = VecDeque::from([start]);
    while let Some(state) = queue.pop_front() {
        if let Some(fault) = state.fault() {
            let (mut steps, mut state) = (Vec::new(), state);
            while let Some((before, what, who)) = seen[&state] {
                steps.insert(0, format!("{who} {what}"));
                state = before;
            }
            return Err(format!("{fault}: {}", steps.join(", ")));
        }
        state.next(subject, without, |what, who, mut next| {
            // With two vouchers that have changed it can never skip, so it may as well have forgotten.
            let is_spent = |it: &mut Memo| (it.changed & GROUPS[usize::from(it.target)]).count_ones() > 1;
            next.memo.take_if(|it| without != Without::VouchersAnswerAgain && is_spent(it));
            if next == state {
                return;
            }
            seen.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some((state, what, who as u8))
            });
        });
    }
    Ok(seen.len())
}

fn main() {
    use Without::*;
    let rules = [
        Positions,
        PositionsBeforeComparing,
        VouchersAreKeepers,
        VouchersAnswerAgain,
        AbsentVouchersOfOneLife,
        PositionsOfOneLife,
        WholeComparisonOfNewSources,
        ForgettingAfterOwnLoss,
        Nothing,
    ];
    let only = std::env::args().nth(1);
    for without in rules.into_iter().filter(|it| only.as_ref().is_none_or(|name| *name == format!("{it:?}"))) {
        let runs = [4, 3, 2, 1].map(|at| std::thread::spawn(move || explore(1 << at, without)));
        match runs.map(|run| run.join().unwrap()).into_iter().sum::<Result<usize, _>>() {
            Ok(states) => println!("without {without:?}: no fault in {states} states"),
            Err(fault) => println!("without {without:?}: {fault}"),
        }
    }
}
