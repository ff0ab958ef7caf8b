//! The messages that one stream holds, and which of them may go.
//!
//! Each sender's stand in a *line*, in history's order. The first goes once it is *clear*: nothing of its
//! sender is still to come before it. That is so if it is proven, or if its predecessor is clear.

use std::collections::{BTreeMap, BTreeSet};

use base::{Instant, Key, Map, Message, MessageId, NodeId, Stamp};

use super::proof::Look;
use crate::wire::cursor::Cursor;

/// Messages are numbered as they come from below.
pub type Number = u64;

pub struct Entry {
    pub message: Message,
    /// The stream's place just before it came.
    pub before: Cursor,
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

#[derive(Default)]
pub struct Held {
    entries: BTreeMap<Number, Entry>,
    numbers: Map<MessageId, Number>,
    /// By the predecessor that they name.
    successors: Map<MessageId, Vec<Number>>,
    lines: Map<(NodeId, String), BTreeMap<Key, Number>>,
    /// The first ones of some lines, which are clear. It is empty once [`Self::pop`] has found nothing.
    ready: BTreeSet<Number>,
    pub weight: usize,
}

impl Held {
    /// The one that came first.
    pub fn first(&self) -> Option<(Number, &Entry)> {
        self.entries.first_key_value().map(|(number, entry)| (*number, entry))
    }

    pub fn has(&self, id: MessageId) -> bool {
        self.numbers.contains_key(&id)
    }

    pub fn count_after(&self, number: Number) -> usize {
        self.entries.range(number + 1..).count()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    /// The key of the last in `entry`'s line that was not settled when it came, or else its own.
    pub fn last_open(&self, Entry { message, .. }: &Entry) -> Key {
        let mut line = self.lines[&(message.origin, message.sender.clone())].iter().rev();
        let last = line.find(|it| self.entries[it.1].settled > self.entries[it.1].came);
        last.map_or(message.key, |it| *it.0)
    }

    fn fronts(&self) -> impl Iterator<Item = Number> {
        self.lines.values().filter_map(|line| line.values().next().copied())
    }

    /// Those that hold lines up, in the order that they came.
    pub fn unclear(&self) -> impl Iterator<Item = &Entry> {
        let unclear = self.fronts().filter(|it| !self.is_clear(*it));
        let earliest: BTreeSet<_> = unclear.filter_map(|it| self.chain(it).last()).collect();
        earliest.into_iter().map(|it| &self.entries[&it])
    }

    fn is_clear(&self, number: Number) -> bool {
        self.chain(number).any(|it| self.entries[&it].is_proven)
    }

    /// A message and its predecessors, as far as they are held. A liar can make them name each other.
    fn chain(&self, number: Number) -> impl Iterator<Item = Number> {
        let before = |it: &Number| self.numbers.get(&awaited(&self.entries[it].message)?).copied();
        std::iter::successors(Some(number), before).take(self.entries.len())
    }

    /// Lets `change` tell each what has been found out.
    pub fn update(&mut self, change: impl FnMut(&mut Entry)) {
        self.entries.values_mut().for_each(change);
    }

    /// Takes a message that is not held.
    pub fn add(&mut self, number: Number, entry: Entry) {
        let Entry { message: Message { key, origin, ref sender, .. }, came, settled, .. } = entry;
        self.lines.entry((origin, sender.clone())).or_default().insert(key, number);
        // If all before it had been answered when it left, so have those before them.
        let mut before = awaited(&entry.message).filter(|_| settled <= came);
        while let Some(number) = before.and_then(|id| self.numbers.get(&id))
            && let Some(earlier) = self.entries.get_mut(number).filter(|it| it.settled > came)
        {
            (earlier.settled, earlier.due) = (came, earlier.due.min(came));
            before = awaited(&earlier.message);
        }
        if let Some(id) = awaited(&entry.message) {
            self.successors.entry(id).or_default().push(number);
        }
        self.weight += weight(&entry);
        self.numbers.insert(key.id, number);
        self.entries.insert(number, entry);
    }

    /// The next message that may go. Of those that may, it is the first that came.
    pub fn pop(&mut self) -> Option<Message> {
        if self.ready.is_empty() {
            self.ready = self.fronts().filter(|it| self.is_clear(*it)).collect();
        }
        let entry = self.entries.remove(&self.ready.pop_first()?).expect("it was ready");
        self.weight -= weight(&entry);
        let Message { key, origin, ref sender, .. } = entry.message;
        self.numbers.swap_remove(&key.id);
        for number in self.successors.swap_remove(&key.id).into_iter().flatten() {
            self.entries.entry(number).and_modify(|it| it.is_proven = true);
        }
        if let Some(id) = awaited(&entry.message)
            && self
                .successors
                .get(&id)
                .is_some_and(|all| all.iter().all(|it| !self.entries.contains_key(it)))
        {
            self.successors.swap_remove(&id);
        }
        let sender = (origin, sender.clone());
        let line = &mut self.lines[&sender];
        line.remove(&key);
        match line.values().next().copied() {
            Some(next) if self.is_clear(next) => {
                self.ready.insert(next);
            }
            Some(_) => {}
            None => _ = self.lines.swap_remove(&sender),
        }
        Some(entry.message)
    }
}

pub fn awaited(message: &Message) -> Option<MessageId> {
    message.predecessor?.id
}

fn weight(entry: &Entry) -> usize {
    2 * size_of::<Entry>() + entry.message.payload.len()
}
