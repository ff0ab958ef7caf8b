//! A reader's place in a whole topic: one cursor for the home, and a [`Bookmark`] for the chapters.

use base::{Key, Stamp, TopicId};
use store::Expired;

use super::book::{Book, Chapter};
use crate::wire::chapter::{Bookmark, MAX_NAMED};
use crate::wire::cursor::{self, Cursor, LOOK_BACK, Marks, Reach};

/// The place of one who has had nothing.
pub fn unread(id: TopicId) -> Cursor {
    Cursor::new(id, Key::MIN, Marks::default())
}

/// The key up to which a cursor will never give anything, late or not.
fn floor(cursor: &Cursor) -> Key {
    if cursor.marks.covered() == Stamp::MAX { cursor.through } else { Key::MIN }
}

/// The key beyond which a reader at `cursor` may lack some of `chapter`. `None` if it lacks nothing.
pub fn edge(chapter: &Chapter, cursor: &Cursor) -> Option<Key> {
    Some(chapter.terms.before().max(floor(cursor))).filter(|edge| *edge < chapter.terms.last())
}

#[derive(Clone)]
pub struct ReadPosition {
    home: Cursor,
    mark: Bookmark,
    /// No message that it lacks, in any part, arrived before this.
    unread_since: Stamp,
    /// Every chapter has expired, so the home's cursor will do until another is named.
    is_home: bool,
}

impl ReadPosition {
    /// A cursor from before the first chapter has begun none, unless it is only a place in history's order.
    pub fn of(mut home: Cursor) -> Self {
        let is_bare = home.marks.is_empty() || home.marks.covered() == Stamp::MAX;
        let settled = if is_bare { Stamp::MAX } else { Stamp(0) };
        let (through, at_end) = (home.through, home.at_end);
        let (past, doubted) = (Stamp(0), home.rewind.as_ref().map(|it| it.key));
        let plain = || Bookmark { through, settled, past, named: Vec::new(), at_end, doubted };
        let unread_since =
            if home.bookmark.is_some() { home.unread_since } else { home.caught_up() };
        let mark = home.bookmark.take().map_or_else(plain, |it| *it);
        Self { home, mark, unread_since, is_home: false }
    }

    /// The place at `through`, given one for each chapter. Its reader needs none that closes by
    /// `past`, and that `book` may lack.
    pub fn new(
        book: &Book,
        home: Cursor,
        (through, past): (Key, Stamp),
        of: impl Fn(&Chapter) -> Cursor,
    ) -> Self {
        // Each chapter must be named if it lies on the wrong side of `settled`.
        let classify = |chapter: &Chapter| {
            let cursor = of(chapter);
            let is_settled = edge(chapter, &cursor).is_none_or(|edge| edge >= through);
            let is_unbegun = chapter.terms.before() >= through || cursor == unread(chapter.id);
            (chapter.terms.closes, cursor, is_settled, is_unbegun)
        };
        let all: Vec<_> = book.chapters().map(classify).collect();
        let sure = book.read_at().max(past);
        let lacking =
            book.chapters().zip(&all).find(|(chapter, it)| edge(chapter, &it.1).is_some());
        let just_before = |closes: Stamp| Stamp(closes.0.saturating_sub(1));
        let past = lacking.map_or(sure, |(_, it)| just_before(it.0).min(sure));
        let known = &all[..all.partition_point(|it| it.0 <= sure)];
        let (mut names, mut fewest, mut settled) = (0, 0, sure);
        for alike in known.chunk_by(|a, b| a.0 == b.0).rev() {
            names += alike.iter().map(|it| i64::from(it.2) - i64::from(it.3)).sum::<i64>();
            if names < fewest {
                (fewest, settled) = (names, just_before(alike[0].0));
            }
        }
        let named = all.into_iter().filter(|it| !if it.0 <= settled { it.2 } else { it.3 });
        let named = named.map(|it| it.1).collect();
        let mark = Bookmark { through, settled, past, named, at_end: false, doubted: None };
        Self { home, mark, unread_since: Stamp(0), is_home: book.chapters().len() == 0 }
    }

    /// The same place in fewer words, and with no claim on chapters that `book` has yet to list.
    pub fn restated(&self, book: &Book) -> Self {
        Self::new(book, self.home.clone(), (self.mark.through, self.mark.past), |it| {
            self.in_chapter(it)
        })
        .ending(self.mark.at_end)
        .doubting(self.mark.doubted)
        .caught_up(self.unread_since)
    }

    /// Notes that it lacks nothing that arrived before `time`.
    pub fn caught_up(mut self, time: Stamp) -> Self {
        self.catch_up(time);
        self
    }

    pub fn catch_up(&mut self, time: Stamp) {
        self.unread_since = self.unread_since.max(time);
    }

    /// Where to read a part from, with what is known of the whole.
    pub fn start(&self, book: &Book, part: Cursor) -> Cursor {
        // Anybody can write records before a chapter's range, and no cursor notes having passed them.
        let chapter = book.get(part.topic);
        let part = match chapter.map(|it| it.terms.before()).filter(|it| part.through < *it) {
            Some(before) => Cursor::at(part.topic, before),
            None => part,
        };
        // Its messages may be stamped long before they came.
        let opens = chapter.map_or(Stamp(0), |it| it.opens().min(book.passed()));
        Cursor { unread_since: part.unread_since.max(self.unread_since).max(opens), ..part }
    }

    pub fn ending(mut self, at_end: bool) -> Self {
        self.mark.at_end = at_end;
        self
    }

    /// Notes that it may lack messages beyond `key`, however far it goes on.
    pub fn doubting(mut self, key: Option<Key>) -> Self {
        self.doubt(key);
        self
    }

    pub fn doubt(&mut self, key: Option<Key>) {
        self.mark.doubted = key;
    }

    /// For a reader that wants only what comes from now on. So it does not go back for what the
    /// partial page that brought it here may have lacked.
    pub fn without_rewind(mut self) -> Self {
        self.mark.named.iter_mut().chain([&mut self.home]).for_each(|it| it.rewind = None);
        self
    }

    /// The key up to which it has been given every part.
    pub fn sure_through(&self) -> Key {
        let Bookmark { through, at_end, doubted, .. } = self.mark;
        // One who has read an empty topic is owed what follows, unlike one who has read nothing.
        let through = if at_end { through.max(cursor::next(Key::MIN)) } else { through };
        doubted.map_or(through, |it| it.min(through))
    }

    pub fn unread_since(&self) -> Stamp {
        self.unread_since
    }

    pub fn is_at_end(&self) -> bool {
        self.mark.at_end
    }

    pub fn through(&self) -> Key {
        self.mark.through
    }

    pub fn home(&self) -> &Cursor {
        &self.home
    }

    /// Its places at the home and in the chapters that it names.
    pub fn parts(&self) -> impl Iterator<Item = &Cursor> {
        std::iter::once(&self.home).chain(&self.mark.named)
    }

    pub fn in_chapter(&self, chapter: &Chapter) -> Cursor {
        match self.mark.named.iter().find(|it| it.topic == chapter.id) {
            Some(named) => named.clone(),
            None if chapter.terms.closes > self.mark.settled => unread(chapter.id),
            None => Cursor::at(chapter.id, self.mark.through),
        }
    }

    /// Whether it has had the whole of a chapter, and no longer names it.
    pub fn is_past(&self, chapter: &Chapter) -> bool {
        chapter.terms.closes <= self.mark.settled
            && chapter.terms.until <= self.mark.through.sent_at
            && self.mark.named.iter().all(|it| it.topic != chapter.id)
    }

    /// Sets the place at the home or in one chapter.
    pub fn set(&mut self, cursor: Cursor) {
        let mut all = std::iter::once(&mut self.home).chain(&mut self.mark.named);
        match all.find(|it| it.topic == cursor.topic) {
            Some(old) => *old = cursor,
            None => self.mark.named.push(cursor),
        }
    }

    /// Notes a message that is given. Each chapter with anything unread before it must be named, or not begun.
    pub fn pass(&mut self, key: Key) {
        self.mark.through = self.mark.through.max(key);
    }

    /// Whether unread messages may have gone with their whole chapter.
    pub fn is_beyond(&self, reach: Reach) -> bool {
        let Self { mark: Bookmark { through, at_end, .. }, unread_since, .. } = *self;
        let marks = if at_end { Marks::at(unread_since) } else { Marks::default() };
        let whole = Cursor { at_end, unread_since, ..Cursor::new(self.home.topic, through, marks) };
        whole.is_beyond(reach) || Cursor { through: self.sure_through(), ..whole }.is_beyond(reach)
    }

    /// Whether it lacks nothing of the chapters that `expired` covers.
    pub fn has_passed(&self, expired: Expired) -> bool {
        let Bookmark { settled, at_end, doubted, ref named, .. } = self.mark;
        let read = named.iter().map(|it| it.marks.covered()).fold(settled, Stamp::min);
        let key = if at_end && doubted.is_none() { Key::MAX } else { self.sure_through() };
        Expired::through(read - LOOK_BACK, key).covers(expired)
    }

    pub fn cursor(&self) -> Cursor {
        let home = Cursor { unread_since: self.unread_since, ..self.home.clone() };
        if self.is_home && self.mark.named.is_empty() {
            return home;
        }
        let mut mark = self.mark.clone();
        mark.named.iter_mut().for_each(|it| it.unread_since = Stamp(0));
        if mark.named.len() > MAX_NAMED {
            // A reader that is told of no chapter only gets repeats.
            (mark.settled, mark.past, mark.named) = Default::default();
        }
        Cursor { bookmark: Some(Box::new(mark)), ..home }
    }
}
