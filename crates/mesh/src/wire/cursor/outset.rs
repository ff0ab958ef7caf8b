//! Where a stream from now began. Its cursors carry that, so that no later read gives what came before.

use std::sync::Arc;
use std::time::Duration;

use base::{Key, MessageId, Stamp};
use store::{Came, is_echo};

use super::{Cursor, Marks, Name};

/// The bytes that it takes in a cursor's text.
pub const LEN: usize = 5;
/// Those hold a bit for each mark, and then two times that count back from the cursor's own: so many bits of
/// such steps. They reach two minutes and an hour.
const MARKS: (u32, Duration) = (17, Duration::from_millis(1));
const KEY: (u32, Duration) = (18, Duration::from_millis(16));

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outset {
    /// No earlier message is newer.
    pub through: Key,
    pub marks: Marks,
}

impl Outset {
    /// Whether this is the arrival of a publish that came after the stream began, if it has an `outset`.
    pub fn is_publish_since(outset: Option<&Self>, keeper: Name, arrived: Stamp) -> bool {
        !is_echo(arrived) && Self::may_be_publish_since(outset, keeper, arrived)
    }

    /// The same, or an echo, which may hide one.
    pub fn may_be_publish_since(outset: Option<&Self>, keeper: Name, arrived: Stamp) -> bool {
        let began = outset.map(|it| it.marks.get(keeper).unwrap_or(it.marks.oldest()));
        Came::of(arrived) == Came::Published && Some(arrived) > began
    }

    /// As much as the text of its `cursor` has room for: which of its keepers it began with, and the oldest mark,
    /// rounded down. So a reader may then take more for new, and never less.
    pub(super) fn pack(&self, cursor: &Cursor) -> Option<[u8; LEN]> {
        let count = |span: Duration, (bits, step): (u32, Duration), rounds_up| {
            let (span, step) = (span.as_micros(), step.as_micros());
            let count = if rounds_up { span.div_ceil(step) } else { span / step };
            (count < 1 << bits).then_some(count as u64)
        };
        let marks = count(cursor.marks.oldest() - self.marks.oldest(), MARKS, true)?;
        let key = count(cursor.through.sent_at - self.through.sent_at, KEY, false)?;
        let first = (0..).zip(cursor.marks.iter()).filter(|it| self.marks.get(it.1.0).is_some());
        let first: u64 = first.map(|it| 1 << it.0).sum();
        let all = (first << MARKS.0 | marks) << KEY.0 | key;
        all.to_le_bytes().first_chunk().copied().filter(|_| first != 0)
    }

    pub(super) fn unpack(bytes: [u8; LEN], cursor: &Cursor) -> Arc<Self> {
        let mut all = bytes.iter().rev().fold(0, |all, byte| all << 8 | u64::from(*byte));
        let mut take = |(bits, step): (u32, Duration)| {
            let count = all % (1 << bits);
            all >>= bits;
            step * count as u32
        };
        let (sent_at, began) =
            (cursor.through.sent_at - take(KEY), cursor.marks.oldest() - take(MARKS));
        let first = (0..).zip(cursor.marks.iter()).filter(|it| all >> it.0 & 1 == 1);
        let through = Key { sent_at, id: MessageId([u8::MAX; 16]) }.min(cursor.through);
        Arc::new(Self { through, marks: first.map(|it| (it.1.0, began)).collect() })
    }
}

impl Cursor {
    /// The same place at the end of history, for a reader who is owed nothing from before it.
    pub fn into_outset(mut self) -> Self {
        self.for_each_part(&|part| {
            let (through, marks) = (part.through, part.marks.clone());
            part.outset = (marks.len() > 1).then(|| Outset { through, marks }.into());
        });
        self
    }

    /// Keeps of each outset what its text would.
    pub(super) fn round_outsets(&mut self) {
        self.for_each_part(&|part| {
            part.outset = part.packed_outset().map(|bytes| Outset::unpack(bytes, part));
        });
    }

    /// A lap's runs take its room.
    pub(super) fn packed_outset(&self) -> Option<[u8; LEN]> {
        self.outset.as_ref().filter(|_| self.lap.is_none())?.pack(self)
    }

    fn for_each_part(&mut self, change: &impl Fn(&mut Self)) {
        let named = self.bookmark.iter_mut().flat_map(|it| &mut it.named);
        let ahead = self.ahead.iter_mut().map(|it| &mut it.place);
        named.chain(ahead).for_each(|it| it.for_each_part(change));
        change(self);
    }
}

#[cfg(test)]
mod tests {
    use base::{NodeId, TopicId};

    use super::*;

    #[test]
    fn text_keeps_an_outset_that_is_no_later_and_has_no_further_keepers() {
        let (topic, rng) = (TopicId([1; 16]), &mut fastrand::Rng::with_seed(1));
        for _ in 0..1000 {
            let mut draw = |from: u64, within: u64| {
                let mut keepers = [1, 2, 3, 4, 5, 6].map(|it| NodeId([it; 32]));
                rng.shuffle(&mut keepers);
                let (count, mut time) = (rng.usize(4..=5), || Stamp(from + rng.u64(..within)));
                let marks = keepers[..count].iter().map(|it| (it, time())).collect();
                Cursor::new(topic, Key::first_at(time()), marks)
            };
            let first = draw(1 << 40, 1_000_000).into_outset().outset.unwrap();
            let later = draw((1 << 40) + 1_000_000, 100_000_000);
            let cursor = Cursor { outset: Some(first.clone()), ..later };
            let read = Cursor::decode(&cursor.encode(), topic).unwrap();
            assert_eq!((&read, &read), (&cursor.into_decoded(), &read.clone().into_decoded()));
            let Outset { through, marks } = &*read.outset.unwrap();
            assert!(marks.iter().all(|(name, at)| Some(at) <= first.marks.get(name)));
            assert!(first.marks.oldest() - marks.oldest() < MARKS.1);
            assert!(*through >= first.through && through.sent_at - first.through.sent_at < KEY.1);
        }
    }
}
