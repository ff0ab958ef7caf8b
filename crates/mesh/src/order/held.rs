//! The messages that one stream holds, and which of them may go.
//!
//! Each sender's stand in a *line*, in history's order. The first goes once it is *clear*: nothing of its
//! sender is still to come before it. That is so if it is proven, or if its predecessor is clear.

use std::collections::{BTreeMap, BTreeSet};

use base::{Instant, Key, Map, Message, Predecessor, Stamp, Standing};

use super::name::{Name, Sender};
use super::proof::{CLOCK_STEP, GRACE, Look};
use crate::wire::cursor::{Cursor, Passed};

/// A message settles none of its sender's that lie further back.
const LONGEST_BURST: usize = 1024;

/// An amendment is looked for among so many of a line's last.
const AMENDABLE: usize = 256;

/// So many passed messages are named anew, once their cursor has lost track of them.
const FEW: usize = 128;

/// Messages are numbered as they come from below.
pub type Number = u64;

pub struct Entry {
    pub message: Message,
    /// The stream's place just before it came.
    pub before: Cursor,
    /// Its own cursor [accounted](Cursor::accounts_for_step) for it.
    pub is_accounted: bool,
    /// The number under which it last came.
    pub latest: Number,
    pub came: Instant,
    /// A read that begins then or later finds all that its sender has had acknowledged before it.
    pub settled: Instant,
    /// When its stream was opened, if it has come after all that is earlier and was acknowledged by then.
    pub opened: Option<Instant>,
    /// The same by the arrival clock, if the stream began within a lap.
    pub lap: Option<Stamp>,
    /// No read is begun for it earlier, since its predecessor is most likely on its way.
    pub due: Instant,
    pub looks: &'static [Look],
    /// By a read, or since its predecessor has gone.
    pub is_proven: bool,
}

pub struct Held {
    entries: BTreeMap<Number, Entry>,
    numbers: Map<Name, Number>,
    /// Each after the predecessor that it names.
    successors: BTreeSet<(Name, Number)>,
    lines: Map<Sender, BTreeMap<Key, Number>>,
    /// The first ones of the lines that are clear.
    ready: BTreeSet<Number>,
    /// No read is due earlier.
    pub due: Instant,
    /// The greatest number that has gone, and those before it that have not.
    top: Number,
    passed: Passed,
    pub weight: usize,
}

impl Held {
    pub fn new(top: Number) -> Self {
        let (entries, numbers, successors, lines, ready, passed, weight) = Default::default();
        Self { entries, numbers, successors, lines, ready, due: Instant::MAX, top, passed, weight }
    }

    /// The one that came first.
    pub fn first(&self) -> Option<(Number, &Entry)> {
        self.entries.first_key_value().map(|(number, entry)| (*number, entry))
    }

    pub fn has(&self, name: Name) -> bool {
        self.numbers.contains_key(&name)
    }

    /// Returns whether it holds this message, which has come again as `number`.
    pub fn renumber(&mut self, message: &Message, number: Number) -> bool {
        let held = self.numbers.get(&Name::of(message)).and_then(|it| self.entries.get_mut(it));
        held.map(|it| it.latest = number).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// The cursor of one who has had all that has gone, from a stream that is at `place`.
    pub fn cursor(&self, place: &Cursor) -> Cursor {
        let Some((first, entry)) = self.first() else { return place.clone() };
        let place = self.entries.range(self.top + 1..).next().map_or(place, |it| &it.1.before);
        entry.before.with_ahead(place, self.passed.clone(), self.top.saturating_sub(first) + 1)
    }

    /// The key of the last [old](Look::OLD) one that follows `entry` in its line with no long pause, or else its own.
    pub fn last_old(&self, Entry { message, .. }: &Entry) -> Key {
        let (mut last, mut time) = (message.key, message.key.sent_at);
        for (key, number) in self.lines[&Sender::of(message)].range(message.key..) {
            if key.sent_at - std::mem::replace(&mut time, key.sent_at) > CLOCK_STEP {
                break;
            } else if self.entries[number].looks == Look::OLD {
                last = *key;
            }
        }
        last
    }

    /// The keys of `message` and of its predecessors, as far as they are held.
    pub fn lineage(&self, message: &Message) -> impl Iterator<Item = Key> {
        let chain = self.numbers.get(&Name::of(message)).into_iter().flat_map(|it| self.chain(*it));
        chain.map(|it| self.entries[&it].message.key)
    }

    /// Those that hold lines up, in the order that they came.
    pub fn unclear(&self) -> impl Iterator<Item = &Entry> {
        let fronts = self.lines.keys().filter_map(|it| self.front(*it));
        let earliest: BTreeSet<_> = fronts.filter_map(|it| self.obstacle(it)).collect();
        earliest.into_iter().map(|it| &self.entries[&it])
    }

    fn front(&self, sender: Sender) -> Option<Number> {
        self.lines.get(&sender)?.values().next().copied()
    }

    /// The earliest that is held of its predecessors, unless it is clear.
    fn obstacle(&self, number: Number) -> Option<Number> {
        self.chain(number).try_fold(number, |_, it| (!self.entries[&it].is_proven).then_some(it))
    }

    /// A message and its predecessors, as far as they are held. A liar can make them name each other.
    fn chain(&self, number: Number) -> impl Iterator<Item = Number> {
        let before =
            |it: &Number| self.numbers.get(&Name::before(&self.entries[it].message)?).copied();
        std::iter::successors(Some(number), before).take(self.entries.len().min(LONGEST_BURST))
    }

    /// Notes whether a line may go on, or else when to read for it.
    fn judge(&mut self, sender: Sender) {
        let Some(front) = self.front(sender) else { return };
        match self.obstacle(front) {
            Some(first) => self.due = self.due.min(self.entries[&first].due),
            None => _ = self.ready.insert(front),
        }
    }

    /// Lets `change` tell each what has been found out.
    pub fn update(&mut self, change: impl FnMut(&mut Entry)) {
        self.entries.values_mut().for_each(change);
        self.review();
    }

    /// Makes [`Self::due`] exact.
    pub fn review(&mut self) {
        self.due = Instant::MAX;
        for at in 0..self.lines.len() {
            self.judge(*self.lines.get_index(at).expect("there are so many").0);
        }
    }

    /// Takes the line that weighs most for proven.
    pub fn give_up_heaviest(&mut self) {
        let weigh = |line: &BTreeMap<_, _>| line.values().map(|it| weight(&self.entries[it])).sum();
        let heaviest = self.lines.iter().max_by_key::<usize, _>(|it| weigh(it.1)).map(|it| *it.0);
        self.update(|it| it.is_proven |= Some(Sender::of(&it.message)) == heaviest);
    }

    /// Takes a message that is not held.
    pub fn add(&mut self, number: Number, entry: Entry) {
        let (message, sender) = (&entry.message, Sender::of(&entry.message));
        self.front(sender).inspect(|it| _ = self.ready.remove(it));
        self.lines.entry(sender).or_default().insert(message.key, number);
        self.numbers.insert(Name::of(message), number);
        self.successors.extend(Name::before(message).map(|it| (it, number)));
        if number <= self.top {
            self.passed.add(message);
        }
        self.weight += weight(&entry);
        self.entries.insert(number, entry);
        self.settle_before(number);
        self.judge(sender);
    }

    /// Takes an [amendment](Predecessor::amendment). Only a true one makes up the name of a message
    /// that it knows.
    pub fn amend(&mut self, sender: Sender, amendment: u64, is_given: impl Fn(Name) -> bool) {
        let is_cleared = |&(key, _): &(&Key, &Number)| {
            let followed = amendment ^ Predecessor::name(key.id).get();
            let held = self.numbers.get(&sender.name(followed));
            followed == 0
                || is_given(sender.name(followed))
                || held.is_some_and(|it| self.entries[it].message.key < *key)
        };
        if let Some((_, number)) = self.lines[&sender].iter().rev().take(AMENDABLE).find(is_cleared)
        {
            self.entries.entry(*number).and_modify(|it| it.is_proven = true);
            self.judge(sender);
        }
    }

    /// A message tells that its sender's earlier ones have been answered, up to the first that was under way.
    /// And what a later one has told holds for it too.
    fn settle_before(&mut self, number: Number) {
        let Entry { ref message, came, settled, .. } = self.entries[&number];
        let (until, answered) = match message.predecessor.map(|it| it.standing) {
            Some(Standing::UNTOLD) => (Stamp(0), came),
            Some(Standing::Open(span)) => (message.key.sent_at - span, came),
            _ => (Stamp::MAX, settled),
        };
        let told =
            self.successors(Name::of(message)).take(8).map(|it| self.entries[&it].settled).min();
        let told = told.map(|at| (0, Stamp::MAX, at));
        for (skipped, until, settled) in told.into_iter().chain([(1, until, answered)]) {
            let entry = |number: &Number| &self.entries[number];
            let earlier = self.chain(number).skip(skipped);
            let earlier = earlier.take_while(|it| entry(it).settled > settled);
            let earlier = earlier.skip_while(|it| entry(it).message.key.sent_at >= until);
            for number in earlier.collect::<Vec<_>>() {
                let entry = self.entries.get_mut(&number).expect("it was just found");
                entry.settled = settled;
                entry.due = if settled <= came { entry.due.min(came + GRACE) } else { entry.due };
            }
        }
    }

    fn successors(&self, name: Name) -> impl Iterator<Item = Number> {
        self.successors.range((name, 0)..=(name, Number::MAX)).map(|it| it.1)
    }

    /// The next that may go. Of the lines that may go on, it is of that whose first came first.
    pub fn pop(&mut self) -> Option<Entry> {
        let front = self.ready.pop_first()?;
        let time = |it: &Number| self.entries[it].message.key.sent_at;
        let number = self.chain(front).take_while(|it| time(it) == time(&front)).last();
        let number = number.expect("a chain has its own message");
        let entry = self.entries.remove(&number).expect("it was ready");
        let (message, sender) = (&entry.message, Sender::of(&entry.message));
        if number <= self.top {
            self.passed.remove(message);
            let rest = || self.entries.range(..=self.top).map(|it| &it.1.message);
            if !self.passed.is_named() && rest().nth(FEW).is_none() {
                self.passed = Passed::of(rest());
            }
        } else {
            let passed = self.entries.range(self.top + 1..number);
            passed.for_each(|it| self.passed.add(&it.1.message));
            self.top = number;
        }
        self.weight -= weight(&entry);
        let name = Name::of(message);
        self.numbers.swap_remove(&name);
        Name::before(message).inspect(|it| _ = self.successors.remove(&(*it, number)));
        for successor in self.successors(name).collect::<Vec<_>>() {
            self.entries.entry(successor).and_modify(|it| it.is_proven = true);
        }
        let line = &mut self.lines[&sender];
        line.remove(&message.key);
        if line.is_empty() {
            self.lines.swap_remove(&sender);
        }
        self.judge(sender);
        Some(entry)
    }
}

fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + 128 + entry.message.payload.len()
}
