//! When one stream can serve a reader who brings another cursor.

use base::{Key, Stamp};

use super::cursor::{Cursor, Marks};

impl Cursor {
    /// No message beyond this has been read.
    pub fn last_key(&self) -> Key {
        self.bookmark.as_ref().map_or(self.through, |it| it.through)
    }

    /// That of each part, and of each lap.
    pub(crate) fn last_keys(&self) -> impl Iterator<Item = Key> {
        self.parts().flat_map(|it| [it.through, it.front().0]).chain([self.last_key()])
    }

    /// The same place, less what may differ between the readers of one stream.
    /// That can only make it seem expired.
    pub fn common(mut self) -> Self {
        if self.at_end && self.bookmark.is_none() {
            self.unread_since = Stamp(0);
        }
        self.into_decoded()
    }

    /// Whether its reader has had all that lies behind `other`, and nothing beyond its key. A stream
    /// that goes on from `other` then gives them all that they lack.
    ///
    /// A user can make a cursor up. So `other` must be the core's own work, or [plain](Self::is_plain).
    pub fn covers(&self, other: &Self) -> bool {
        let chapters_agree = || match (&self.bookmark, &other.bookmark) {
            (None, None) => true,
            (Some(ours), Some(theirs)) => {
                ours.doubted.is_none()
                    && ours.settled >= theirs.settled
                    && ours.past >= theirs.past
                    && ours.named.len() == theirs.named.len()
            }
            _ => false,
        };
        self.last_key() == other.last_key()
            && self.ahead.is_none()
            && other.ahead.is_none()
            && chapters_agree()
            && other.parts().all(|part| self.parts().any(|it| it.covers_part(part)))
    }

    /// Whether its reader has had all that was acknowledged before `end`, the cursor of a latest page,
    /// was taken. Unlike reaching the end, that comes about even if the topic fills faster than it is read.
    pub fn has_reached(&self, end: &Self) -> bool {
        self.last_key() >= end.last_key()
            && self.bookmark.as_ref().is_none_or(|it| it.doubted.is_none())
            && self
                .parts()
                .all(|it| it.rewind.is_none() && it.marks.covered() >= end.marks.covered())
    }

    /// Whether it claims nothing but what [`Self::covers`] compares, as that of a latest page does.
    pub fn is_plain(&self) -> bool {
        let bare = Self::new(self.topic, self.through, self.marks.iter().collect());
        *self == Self { at_end: self.at_end, ..bare }
    }

    /// Whether this cursor of a message, which follows the cursor `before` in one stream, stands for all
    /// that the stream has given. If not, the stream holds back as a repeat what another reader may lack.
    pub fn accounts_for_step(&self, before: &Self) -> bool {
        let has_stood = |part: &Self| {
            before.parts().any(|it| {
                (it.topic, &it.marks, &it.lap) == (part.topic, &part.marks, &part.lap)
                    && (part.at_end || it.through == part.through)
            })
        };
        let has_moved = self.ahead != before.ahead || !self.parts().all(has_stood);
        has_moved && !self.parts().any(|it| it.lone.has_lapsed)
    }

    /// Whether it is that of a message which has come live, and not in a backlog.
    pub(crate) fn is_at_end(&self) -> bool {
        self.bookmark.as_ref().map_or(self.at_end, |it| it.at_end) && self.lap_covers().is_none()
    }

    /// Whether some message behind it was on only one of the keepers that were read.
    pub(crate) fn has_lone(&self) -> bool {
        self.parts().any(|it| !it.lone.is_empty())
    }

    /// Whether the read that gave it may have passed messages over.
    pub(crate) fn has_broken_lap(&self) -> bool {
        self.parts().any(|it| it.lap.as_ref().is_some_and(|lap| lap.marks.are_broken()))
    }

    /// How far all its laps cover, if any is under way.
    pub(crate) fn lap_covers(&self) -> Option<Stamp> {
        self.parts().filter_map(|it| Some(it.lap.as_ref()?.marks.covered())).min()
    }

    /// The cursors of the home, and of each chapter that it names.
    fn parts(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.bookmark.iter().flat_map(|it| &it.named))
    }

    fn covers_part(&self, other: &Self) -> bool {
        let is_simple = |it: &Self| it.lap.is_none() && it.rewind.is_none();
        // A message that only one keeper has is had only by those who have read that keeper.
        let has_lone = || other.marks.iter().all(|it| self.marks.get(it.0).is_some());
        self.topic == other.topic
            && self.through >= other.through
            && is_simple(self)
            && is_simple(other)
            && self.at_end >= other.at_end
            && self.among_few <= other.among_few
            && reach(&self.marks, &other.marks)
            && (other.lone.is_empty() || has_lone())
    }
}

/// Whether a read from `ours` starts no earlier than one from `theirs`, at any keeper.
fn reach(ours: &Marks, theirs: &Marks) -> bool {
    ours.covered() >= theirs.covered() && theirs.iter().all(|(name, at)| ours.since(name) >= at)
}

#[cfg(test)]
mod tests {
    use base::{NodeId, TopicId};

    use super::*;
    use crate::wire::chapter::Bookmark;
    use crate::wire::cursor::Rewind;
    use crate::wire::frame::Print;

    fn second(n: u64) -> Stamp {
        Stamp(n * 1_000_000)
    }

    /// At the end of history, with the first keepers read up to these seconds.
    fn read_to(seconds: &[u64]) -> Cursor {
        let marks = (1..).zip(seconds).map(|(n, &at)| (NodeId([n; 32]), second(at))).collect();
        Cursor { at_end: true, ..Cursor::new(TopicId([1; 16]), Key::first_at(second(90)), marks) }
    }

    #[test]
    fn a_cursor_covers_a_stream_only_if_no_keeper_can_hold_a_late_message_between_them() {
        let stream = read_to(&[100; 5]);
        assert!(stream.covers(&stream) && read_to(&[101; 5]).covers(&stream));
        assert!(!read_to(&[101, 101, 101, 101, 99]).covers(&stream));
        assert!(!read_to(&[112; 4]).covers(&stream), "the fifth keeper's may not have spread");
        assert!(read_to(&[113; 4]).covers(&stream));
        for through in [89, 91].map(|it| Key::first_at(second(it))) {
            assert!(!Cursor { through, ..read_to(&[113; 5]) }.covers(&stream));
        }
    }

    #[test]
    fn a_cursor_that_must_go_back_covers_no_stream() {
        let (stream, later) = (read_to(&[100; 5]), || read_to(&[200; 5]));
        let rewind = Some(Box::new(Rewind { key: Key::MIN, is_to_start: false }));
        assert!(!Cursor { rewind, ..later() }.covers(&stream));
        assert!(!Cursor { among_few: Some(second(200)), ..later() }.covers(&stream));
        assert!(!later().doubted(&read_to(&[50; 5]), Stamp::MAX).covers(&stream));
    }

    #[test]
    fn a_streams_message_that_one_keeper_has_is_covered_only_by_reading_every_keeper() {
        let mut stream = read_to(&[100; 5]);
        assert!(stream.is_plain());
        stream.lone.add(Print::of(Key::MAX));
        assert!(!stream.is_plain());
        assert!(!read_to(&[200; 4]).covers(&stream) && read_to(&[100; 5]).covers(&stream));
    }

    #[test]
    fn a_cursor_over_chapters_must_cover_a_stream_in_every_part() {
        let with = |chapters: &[u64]| {
            let part = |(n, &at)| Cursor { topic: TopicId([n; 16]), ..read_to(&[at; 5]) };
            let (home, named) = (read_to(&[100; 5]), (2..).zip(chapters).map(part).collect());
            let (through, settled, past) = (home.through, second(50), second(50));
            let mark = Bookmark { through, settled, named, past, at_end: true, doubted: None };
            Cursor { bookmark: Some(mark.into()), ..home }
        };
        let stream = with(&[100, 100]);
        assert!(with(&[100, 101]).covers(&stream));
        for lacking in [with(&[100, 99]), with(&[100]), read_to(&[200; 5])] {
            assert!(!lacking.covers(&stream));
        }
    }

    #[test]
    fn a_message_that_moves_no_mark_or_follows_a_forgotten_lone_one_is_not_accounted_for() {
        let (before, mut after) = (read_to(&[100; 5]), read_to(&[101, 100, 100, 100, 100]));
        assert!(after.accounts_for_step(&before));
        assert!(!Cursor { through: Key::MAX, ..before.clone() }.accounts_for_step(&before));
        after.lone.has_lapsed = true;
        assert!(!after.accounts_for_step(&before));
    }
}
