//! One page of a topic that has chapters: the pages of its *parts*, merged.
//!
//! The parts are the home and the chapters. The page ends where the first of theirs was cut short,
//! and every chapter whose range begins before that is read. Most parts add little or nothing, so
//! they are only *sampled*, and read in full if their sample is what cuts the page.

use std::cmp::Ordering;
use std::time::Duration;

use base::{Instant, Key, Map, Message, Refusal, Set, Stamp, Topic, TopicId};

use super::book::{Book, Chapter};
use super::read_position::{ReadPosition, edge, unread};
use crate::api::{Command, DEADLINE, MAX_PAGE, MAX_PAGE_BYTES, MAX_WIDE_PAGE, Page, Start};
use crate::wire::chapter::{MAX_NAMED, Signs};
use crate::wire::cursor::{self, Cursor, Marks};

/// With so many parts, or after so long, a short page is better than a further round.
const ENOUGH_PARTS: usize = 16;
const ENOUGH_TIME: Duration = Duration::from_secs(3);
/// With so many, even an empty one is.
const MANY_PARTS: usize = 64;
/// With so little time left, it waits for no part that a short page can do without.
const LAST_MOMENT: Duration = Duration::from_secs(2);
/// Nothing else notices that a page's time is up.
const TICK: Duration = Duration::from_millis(500);
/// The messages and bytes of a sample.
const SAMPLE: (usize, usize) = (4, 16 << 10);
/// Chapters that are begun at once.
const BATCH: usize = 16;
/// What a record takes beside its payload, roughly.
const RECORD_OVERHEAD: usize = 160;

#[derive(Clone)]
pub struct Request {
    pub topic: Topic,
    pub start: Start,
    pub limit: usize,
    pub max_bytes: usize,
    pub partial: bool,
    pub deadline: Instant,
    /// This node's wall clock. A stream has none, since it is owed nothing from before it began.
    pub wall: Option<Stamp>,
}

pub struct Spanning {
    pub request: Request,
    /// Where a page that is read forwards starts. Backwards, only its key counts.
    from: ReadPosition,
    parts: Map<TopicId, Page>,
    /// Those that are being read, and whether only for a sample.
    pending: Map<TopicId, bool>,
    samples: Set<TopicId>,
    /// Those that only wait for their records: their keys, and whether more lie beyond those.
    listed: Map<TopicId, (Vec<Key>, bool)>,
    /// Chapters that have closed, and have nothing beyond where the page starts. No cursor names them.
    spent: Set<TopicId>,
    /// How many chapters have turned out to have closed with no message for it.
    voids: usize,
    /// Once they have been read since the page was asked for.
    contents: Option<Contents>,
    /// The key beyond which it lacks some part, unless it is complete.
    gap: Option<Key>,
    expired: bool,
    /// What it came to before it read again the parts that were [early](Self::conclude).
    fallback: Option<Box<Page>>,
    /// The cause, should it run out of time.
    pub delay: Refusal,
}

#[expect(clippy::large_enum_variant, reason = "it is never kept")]
pub enum Step {
    /// Each is answered by [`Spanning::on_part`].
    Read(Vec<(TopicId, Command)>),
    Finish(Result<Page, Refusal>),
}

#[derive(Clone, Copy)]
pub struct Contents {
    pub is_whole: bool,
    pub is_early: bool,
}

/// A message of a part: its key, the part's number, and its place there.
type Entry = (Key, usize, usize);

impl Spanning {
    pub fn new(request: Request, delay: Refusal) -> Self {
        let from = ReadPosition::of(match &request.start {
            Start::Latest => Cursor::at(request.topic.id(), Key::MAX),
            Start::Before(cursor) | Start::After(cursor) => cursor.clone(),
        });
        let (parts, pending, samples, spent, voids, contents, expired) = Default::default();
        Self {
            request,
            delay,
            from,
            parts,
            pending,
            samples,
            listed: Map::default(),
            spent,
            voids,
            contents,
            gap: None,
            fallback: None,
            expired,
        }
    }

    /// Takes what it has come to, and returns the answer. Each part leaves time for those after it, and
    /// so may have settled *early*, for less than a page without chapters would. Then there is no answer
    /// yet, and it reads those once more in the time that is left.
    pub fn conclude(
        &mut self,
        now: Instant,
        book: &Book,
        result: Result<Page, Refusal>,
    ) -> Option<Result<Page, Refusal>> {
        let is_early = self.is_early();
        match (result, self.fallback.take()) {
            // One tick is for the reads, and one for noticing that they have failed.
            (Ok(page), None) if is_early && self.request.deadline - now > 2 * TICK => {
                self.fallback = Some(Box::new(page))
            }
            (Err(_), Some(page)) => return Some(Ok(*page)),
            (result, _) => return Some(result),
        }
        self.request.deadline = self.request.deadline - TICK;
        self.parts.retain(|_, page| !page.signs.is_early);
        self.samples.retain(|id| self.parts.contains_key(id));
        self.gap =
            self.parts.iter().filter(|it| !it.1.complete).map(|it| begins(book, *it.0)).min();
        if let Some(contents) = self.contents.take().filter(|it| !it.is_early) {
            self.on_contents(contents);
        }
        None
    }

    /// Whether less than a majority has answered for some part.
    fn is_early(&self) -> bool {
        self.contents.is_some_and(|it| it.is_early)
            || self.parts.values().any(|it| it.signs.is_early)
    }

    pub fn has_contents(&self) -> bool {
        self.contents.is_some()
    }

    pub fn on_contents(&mut self, contents: Contents) {
        self.contents = Some(contents);
        self.gap = if contents.is_whole { self.gap } else { Some(Key::MIN) };
    }

    fn is_complete(&self) -> bool {
        self.gap.is_none()
    }

    pub fn on_part(&mut self, book: &mut Book, id: TopicId, page: Result<Page, Refusal>) {
        let start = || if self.is_onward() { self.start_in(book, id) } else { unread(id) };
        let signs = Signs { is_early: true, ..Signs::default() };
        let lacking = || Page { more: false, complete: false, signs, ..Page::empty(start()) };
        let page = page.unwrap_or_else(|_| lacking());
        // Only the whole can say whether a chapter that it has not begun was owed to it.
        let is_unbegun = id.is_chapter() && self.start_in(book, id) == unread(id);
        let is_owed = !is_unbegun || page.signs.reach.is_some_and(|it| self.from.is_beyond(it));
        self.expired |= page.expired && is_owed;
        if !page.complete {
            let begins = begins(book, id);
            self.gap = Some(self.gap.map_or(begins, |gap| gap.min(begins)));
        }
        book.on_reach(page.signs.reach.filter(|_| page.complete && id.is_chapter()));
        // Other marks may be the reader's own, which say nothing to anybody else.
        if !(self.is_onward() && page.more) {
            book.on_clock(id, clock_of(&page));
        }
        self.listed.swap_remove(&id);
        match self.pending.swap_remove(&id) {
            Some(true) => _ = self.samples.insert(id),
            _ => _ = self.samples.swap_remove(&id),
        }
        // A keeper can name thousands of such chapters, which must not stay in every page's way.
        let is_empty = |it: &&Chapter| !self.parts.contains_key(&id) && is_drained(it, &page);
        let is_settled =
            !self.is_onward() || self.start_in(book, id) == Cursor::at(id, self.from.through());
        match book.get(id).filter(is_empty).map(|it| self.reads_all_of(it)) {
            Some(true) => book.strike(id),
            Some(false) if is_settled => _ = self.spent.insert(id),
            _ => return drop(self.parts.insert(id, page)),
        }
        self.samples.swap_remove(&id);
        self.voids += 1;
    }

    pub fn step(&mut self, now: Instant, book: &Book) -> Step {
        let (home, left) = (self.request.topic.id(), self.request.deadline - now);
        let is_first = !self.parts.contains_key(&home) && self.pending.is_empty();
        // With a page to fall back on, it can wait to the end.
        let is_last_moment = left < if self.fallback.is_some() { TICK } else { LAST_MOMENT };
        let could_end = self.has_contents() && self.parts.contains_key(&home);
        if !(is_first || could_end && (self.pending.is_empty() || is_last_moment)) {
            return Step::Read(self.read_ahead(book).into_iter().collect());
        }
        let (mut entries, mut cut, is_full) = self.merge();
        let mut wanted: Vec<_> =
            book.chapters().filter_map(|it| self.wants(book, it, cut)).collect();
        wanted.sort_by(|a, b| self.order(&a.0, &b.0));

        // What keeps the page from going further, if more of that would help, and where.
        let is_near = |edge: &Key| cut.is_none_or(|cut| self.order(edge, &cut).is_lt());
        let unread = wanted.first().map(|(edge, it)| (it.id, *edge)).filter(|it| is_near(&it.1));
        let cuts = |id: &&TopicId| !is_full && cut.is_some() && self.reach(&self.parts[*id]) == cut;
        let sample = self.samples.iter().find(cuts).copied().zip(cut);
        let next = unread.or(sample).filter(|_| cut.is_none() || sample.is_some());

        // A slow clock may add a sample's worth in the time of each page, which must not be all it gives.
        let is_slow = left < DEADLINE - ENOUGH_TIME;
        let is_long = self.parts.len() >= ENOUGH_PARTS || is_slow && self.fallback.is_none();
        let is_weary = is_last_moment || is_long && (sample.is_none() || unread.is_some());
        match wanted.first().map(|it| it.0).or(cut.filter(|_| next.is_some())) {
            _ if is_first => {}
            None => return Step::Finish(Ok(self.finish(book, &entries, cut))),
            Some(edge) if is_weary && self.is_progress(book, &entries, edge) => {
                cut = cut.into_iter().chain([edge]).min_by(|a, b| self.order(a, b));
                entries.retain(|it| self.order(&it.0, &edge).is_le());
                return Step::Finish(Ok(self.finish(book, &entries, cut)));
            }
            Some(_) if !self.pending.is_empty() => return Step::Read(Vec::new()),
            Some(_) if self.parts.len() + BATCH > MAX_NAMED => {
                return Step::Finish(Err(Refusal::Overloaded));
            }
            Some(_) => {}
        }

        // A reader that keeps up needs all the open chapters. One that is behind would waste the later ones,
        // but has no time to read them in turn if it is slow and has found nothing.
        let (likeliest, keeps_up) =
            (self.likeliest(book), self.is_onward() && self.from.is_at_end());
        let onward = wanted.first().map(|it| it.1.id).filter(|_| is_first && self.is_onward());
        let nearest = wanted.first().map(|(edge, it)| (*edge, !book.is_closed(it)));
        let batch = wanted.into_iter().enumerate().filter(|(place, (edge, it))| {
            nearest.is_some_and(|(near, is_open)| {
                *edge == near
                    || *place < self.voids
                    || is_slow && entries.is_empty()
                    || is_open && keeps_up && it.terms.closes > book.read_at()
                    || self.must_read(book, it)
            })
        });
        let first = if is_first { Some(home) } else { next.map(|it| it.0) };
        let batch = batch.take(BATCH).map(|(_, (_, chapter))| chapter.id);
        let ids: Set<_> = first.into_iter().chain(batch).collect();
        let mut reads = Vec::new();
        for id in ids {
            let size = match next.filter(|it| it.0 == id && !is_first) {
                Some((_, edge)) => Some(self.room(&entries, edge)),
                None => (id == likeliest || Some(id) == onward || keeps_up)
                    .then(|| self.room(&[], Key::MIN)),
            };
            self.pending.insert(id, size.is_none());
            reads.push((id, self.read(book, id, size.unwrap_or(SAMPLE))));
        }
        Step::Read(reads)
    }

    pub fn on_listed(&mut self, id: TopicId, keys: Vec<Key>, more: bool) {
        self.listed.insert(id, (keys, more));
    }

    /// The next chapter, if the keys of the parts that are under way show that the page will need it.
    pub fn read_ahead(&mut self, book: &Book) -> Option<(TopicId, Command)> {
        let is_known = self.pending.keys().all(|id| self.listed.contains_key(id));
        if self.listed.is_empty()
            || !is_known
            || self.parts.len() + self.pending.len() >= ENOUGH_PARTS
        {
            return None;
        }
        let unread = book.chapters().filter(|it| !self.pending.contains_key(&it.id));
        let wanted = unread.filter_map(|it| self.wants(book, it, None));
        let (edge, chapter) = wanted.min_by(|a, b| self.order(&a.0, &b.0))?;
        let is_before = |key: &Key| self.order(key, &edge).is_le();
        let done =
            || self.parts.iter().filter(|it| !self.pending.contains_key(it.0)).map(|it| it.1);
        let ends = self.listed.values().filter(|it| it.1).filter_map(|it| it.0.last().copied());
        let is_cut = ends.chain(done().filter_map(|it| self.reach(it))).any(|it| is_before(&it));
        let keys = self.listed.values().flat_map(|it| it.0.iter().copied());
        let keys = keys.chain(done().flat_map(|it| &it.messages).map(|it| it.key));
        let lacking = self
            .request
            .limit
            .checked_sub(keys.filter(is_before).count())
            .filter(|it| *it > 0 && !is_cut)?;
        self.pending.insert(chapter.id, false);
        Some((
            chapter.id,
            self.read(book, chapter.id, (lacking + SAMPLE.0, self.room(&[], edge).1)),
        ))
    }

    /// The part that writers chose at the time where the page starts.
    fn likeliest(&self, book: &Book) -> TopicId {
        let start = self.from.through().sent_at.min(self.request.wall.unwrap_or(Stamp::MAX));
        let chosen = book.chapters().filter(|it| it.terms.covers(start));
        chosen.max_by_key(|it| (it.terms.from, it.id)).map_or(book.topic, |it| it.id)
    }

    /// The messages and bytes that would fill the page from `edge` on, and a sample more.
    fn room(&self, entries: &[Entry], edge: Key) -> (usize, usize) {
        let Request { limit, max_bytes, .. } = self.request;
        let sure = entries.iter().filter(|it| self.order(&it.0, &edge).is_le());
        let (count, bytes) =
            sure.fold((0, 0), |(count, bytes), it| (count + 1, bytes + self.size(it)));
        let limit =
            if limit >= MAX_WIDE_PAGE { limit } else { limit.saturating_sub(count) + SAMPLE.0 };
        (limit, max_bytes.min(MAX_PAGE_BYTES).saturating_sub(bytes) + SAMPLE.1)
    }

    fn read(&self, book: &Book, id: TopicId, (limit, max_bytes): (usize, usize)) -> Command {
        let start = match self.request.start {
            Start::Latest => Start::Latest,
            Start::Before(_) => Start::Before(Cursor::at(id, self.from.through())),
            Start::After(_) => Start::After(self.from.start(book, self.start_in(book, id))),
        };
        let (limit, max_bytes) =
            (limit.min(self.request.limit), max_bytes.min(self.request.max_bytes));
        let (topic, partial) = (self.request.topic.part(id), self.request.partial);
        Command::History { topic, start, limit, max_bytes, partial }
    }

    fn start_in(&self, book: &Book, id: TopicId) -> Cursor {
        match book.get(id) {
            Some(chapter) => self.from.in_chapter(chapter),
            None if id == book.topic => self.from.home().clone(),
            None => unread(id),
        }
    }

    /// Whether a read of `chapter` leaves none of its range out.
    fn reads_all_of(&self, chapter: &Chapter) -> bool {
        let at = self.from.in_chapter(chapter);
        match self.is_onward() {
            true => at == unread(chapter.id) || at.through < chapter.terms.before(),
            false => self.from.through() >= chapter.terms.last(),
        }
    }

    fn is_onward(&self) -> bool {
        matches!(self.request.start, Start::After(_))
    }

    /// Nearest first.
    fn order(&self, a: &Key, b: &Key) -> Ordering {
        if self.is_onward() { a.cmp(b) } else { b.cmp(a) }
    }

    fn size(&self, &(_, part, at): &Entry) -> usize {
        RECORD_OVERHEAD + self.parts[part].messages[at].payload.len()
    }

    /// The furthest key that a part's page covers, if there is more beyond it.
    fn reach(&self, page: &Page) -> Option<Key> {
        let last = page.messages.last().map_or(Key::MIN, |it| it.key);
        match self.is_onward() {
            true => page.more.then(|| page.newer.front().0.max(last)),
            false => page.older.as_ref().map(|older| cursor::next(older.through)),
        }
    }

    /// What the parts that have been read would make of the page, where that is cut, and whether it is full.
    fn merge(&self) -> (Vec<Entry>, Option<Key>, bool) {
        let mut cut =
            self.parts.values().filter_map(|it| self.reach(it)).min_by(|a, b| self.order(a, b));
        let mut entries = Vec::new();
        for (part, page) in self.parts.values().enumerate() {
            entries.extend(page.messages.iter().enumerate().map(|(at, it)| (it.key, part, at)));
        }
        entries.retain(|it| cut.is_none_or(|cut| self.order(&it.0, &cut).is_le()));
        entries.sort_by(|a, b| self.order(&a.0, &b.0));
        let Request { limit, max_bytes, .. } = self.request;
        let limit = if limit >= MAX_WIDE_PAGE { MAX_WIDE_PAGE } else { limit.clamp(1, MAX_PAGE) };
        let (mut kept, mut bytes, mut is_full) = (0, 0, false);
        for (count, alike) in (1..).zip(entries.chunk_by(|a, b| a.0 == b.0)) {
            if is_full {
                cut = Some(entries[kept - 1].0);
                break;
            }
            (kept, bytes) = (kept + alike.len(), bytes + self.size(&alike[0]));
            is_full = count == limit || bytes >= max_bytes.min(MAX_PAGE_BYTES);
        }
        entries.truncate(kept);
        (entries, cut, is_full)
    }

    /// The chapter, if it has yet to be read, after the furthest key that the page can cover without it.
    fn wants<'a>(
        &self,
        book: &Book,
        chapter: &'a Chapter,
        cut: Option<Key>,
    ) -> Option<(Key, &'a Chapter)> {
        let start = self.from.through();
        let edge = match self.is_onward() {
            _ if self.parts.contains_key(&chapter.id) || self.spent.contains(&chapter.id) => {
                return None;
            }
            true => edge(chapter, &self.from.in_chapter(chapter))?,
            false if chapter.terms.before() >= start => return None,
            false => cursor::next(chapter.terms.last().min(start)),
        };
        let is_near = cut.is_none_or(|cut| self.order(&edge, &cut).is_lt());
        (is_near || self.must_read(book, chapter)).then_some((edge, chapter))
    }

    /// A page that is read backwards gives a cursor for what comes later, which needs the marks of
    /// each chapter that can still take a late message.
    fn must_read(&self, book: &Book, chapter: &Chapter) -> bool {
        !self.is_onward() && !book.is_closed(chapter)
    }

    /// Whether a page that ends at `edge` would bring its reader on.
    fn is_progress(&self, book: &Book, entries: &[Entry], edge: Key) -> bool {
        let ends = |(id, page)| book.get(id).is_some_and(|it| is_drained(it, page));
        let moves = self.order(&self.from.through(), &edge).is_lt()
            || self.is_onward() && self.parts.iter().map(|it| (*it.0, it.1)).any(ends);
        entries.first().is_some_and(|first| self.order(&first.0, &edge).is_le())
            || moves && self.parts.len() >= MANY_PARTS
    }

    /// A message that lies outside its chapter's range was never acknowledged there.
    fn message(&self, book: &Book, &(key, part, at): &Entry) -> Option<&Message> {
        let chapter = self.parts.get_index(part).and_then(|(id, _)| book.get(*id));
        chapter
            .is_none_or(|it| it.terms.covers(key.sent_at))
            .then(|| &self.parts[part].messages[at])
    }

    fn finish(&self, book: &Book, entries: &[Entry], cut: Option<Key>) -> Page {
        let mut page = Page::empty(self.from.cursor());
        (page.more, page.complete) = (cut.is_some(), self.is_complete());
        page.signs.is_early = self.is_early();
        let at_end = self.is_complete() && matches!(self.request.start, Start::Latest);
        if self.is_onward() {
            self.finish_onward(book, entries, cut, &mut page);
            let first = page.messages.first().map(|it| cursor::previous(it.key));
            let before = first.unwrap_or(self.from.through());
            let older = || self.boundary(book, (before, self.past(book, Some(before))), false);
            page.older = (before > Key::MIN).then(|| older().cursor());
        } else {
            let newest = entries.first().map(|it| self.parts[it.1].signs).unwrap_or_default();
            (page.signs.age, page.signs.clock) = (newest.age, newest.clock);
            let alike = entries.chunk_by(|a, b| a.0 == b.0).rev();
            let found = alike.filter_map(|it| it.iter().find_map(|it| self.message(book, it)));
            page.messages = found.cloned().collect();
            let newest = page.messages.last().map(|it| it.key).or(cut);
            let Page { newer: home, signs, complete, .. } = &self.parts[&book.topic];
            let home = match newest {
                Some(_) => home.clone(),
                None => home.clone().past_nothing(self.from.through(), signs.clock, *complete),
            };
            let newest = newest.unwrap_or(home.through);
            let cut = cut.map(|cut| page.messages.first().map_or(cut, |it| it.key));
            let past = self.past(book, cut);
            let since = self.earliest(book, entries);
            let older = |cut| self.boundary(book, (cursor::previous(cut), past), false);
            page.older = cut.map(|cut| older(cut).caught_up(since).cursor());
            let mut newer = self.boundary(book, (newest, past), true).caught_up(since);
            newer.set(home);
            page.newer = self.ending(book, newer.doubting(self.gap.and(Some(newest))), at_end);
        }
        page
    }

    fn finish_onward(&self, book: &Book, entries: &[Entry], cut: Option<Key>, page: &mut Page) {
        let mut place = self.from.restated(book).ending(false);
        for chapter in self.parts.keys().filter_map(|id| book.get(*id)) {
            place.set(self.from.in_chapter(chapter));
        }
        let mut taken = vec![0; self.parts.len()];
        for alike in entries.chunk_by(|a, b| a.0 == b.0) {
            for &(key, part, at) in alike {
                place.set(self.parts[part].cursors[at].clone());
                place.pass(key);
                taken[part] += 1;
            }
            if let Some(message) = alike.iter().find_map(|it| self.message(book, it)) {
                page.messages.push(message.clone());
                place.doubt(self.doubted(message.key, place.through()));
                page.cursors.push(place.cursor());
            }
        }
        place.pass(cut.unwrap_or(Key::MIN));
        place.doubt(self.doubted(cut.unwrap_or(Key::MAX), place.through()));
        for ((id, part), taken) in self.parts.iter().zip(taken) {
            let next = part.messages.get(taken).map(|it| cursor::previous(it.key));
            let had = next.or(self.reach(part)).unwrap_or(Key::MAX);
            match book.get(*id) {
                Some(chapter) if is_final(chapter, part) && had >= place.through() => {
                    place.set(Cursor::at(*id, had))
                }
                // Its marks would only lengthen the cursor.
                Some(chapter) if chapter.terms.before() >= place.through() => {}
                _ if next.is_none() => place.set(part.newer.clone()),
                _ => {}
            }
        }
        page.newer = self.ending(book, place.restated(book), self.is_complete() && !page.more);
        let is_old = book.reach().is_some_and(|it| self.from.is_beyond(it));
        let is_clear = self.is_complete() && self.from.has_passed(book.expired());
        page.expired = self.expired || is_old && !is_clear;
    }

    /// Beyond which key a reader at `through` may lack messages, once it has this page up to `key`.
    fn doubted(&self, key: Key, through: Key) -> Option<Key> {
        let sure = self.from.sure_through().max(self.gap.map_or(key, |gap| gap.min(key)));
        // A stream goes on from an incomplete page, and may pass the gap only then.
        (sure < through || !self.is_complete()).then_some(sure)
    }

    /// Reading backwards: no message of the page, nor any beyond it, arrived before this.
    fn earliest(&self, book: &Book, entries: &[Entry]) -> Stamp {
        let beyond = match self.request.start {
            _ if !self.is_complete() => Stamp(0),
            Start::Before(_) => self.from.unread_since().min(book.read_at()),
            _ => book.read_at(),
        };
        let of = |(part, page): (usize, &Page)| {
            // What a part has shown only before the page may be far older.
            let is_unused = entries.iter().all(|it| it.1 != part);
            let read = if is_unused { clock_of(page) } else { Stamp(0) };
            page.signs.earliest.unwrap_or_default().max(read)
        };
        self.parts.values().enumerate().map(of).fold(beyond, Stamp::min)
    }

    /// The page's `newer` cursor.
    fn ending(&self, book: &Book, place: ReadPosition, at_end: bool) -> Cursor {
        let read = self.parts.values().map(clock_of).fold(book.read_at(), Stamp::min);
        place.ending(at_end).caught_up(if at_end { read } else { Stamp(0) }).cursor()
    }

    /// A chapter that closes by this time, and that an unsure reading of the contents has missed,
    /// holds nothing from `oldest` on. So a cursor need not lead back to it.
    fn past(&self, book: &Book, oldest: Option<Key>) -> Stamp {
        match (self.request.wall, oldest) {
            _ if self.is_complete() => Stamp(0),
            (None, _) if !self.is_onward() => book.passed(),
            (Some(wall), Some(oldest)) => {
                let by_our_clock = book.passed() - (wall - oldest.sent_at);
                by_our_clock.min(book.clock_at(oldest.sent_at))
            }
            _ => Stamp(0),
        }
    }

    /// The place of one who has had all that lay up to `through` when the parts were read. If the
    /// page `is_newest` there, so are their own cursors.
    fn boundary(
        &self,
        book: &Book,
        (through, past): (Key, Stamp),
        is_newest: bool,
    ) -> ReadPosition {
        let at = |page: &Page| match is_newest {
            true => page.newer.clone(),
            false => Cursor::new(page.newer.topic, through, page.newer.front().1.clone()),
        };
        ReadPosition::new(book, at(&self.parts[&book.topic]), (through, past), |chapter| match self
            .parts
            .get(&chapter.id)
        {
            Some(page) if !is_final(chapter, page) => at(page),
            None if !book.is_closed(chapter) => unread(chapter.id),
            _ => Cursor::at(chapter.id, through),
        })
    }
}

/// The key just before all that a part can hold.
fn begins(book: &Book, part: TopicId) -> Key {
    book.get(part).map_or(Key::MIN, |it| it.terms.before())
}

/// What the arrival clocks of a whole quorum had reached when a page was read.
fn clock_of(page: &Page) -> Stamp {
    let marks: &Marks = page.newer.front().1;
    let is_sound = page.complete && !marks.are_broken() && marks.covered() < Stamp::MAX;
    if is_sound { marks.covered() } else { Stamp(0) }
}

/// Whether the chapter has nothing beyond where `page` starts, and never will.
fn is_drained(chapter: &Chapter, page: &Page) -> bool {
    page.messages.is_empty() && !page.more && is_final(chapter, page)
}

/// Whether `page` was read too late for any message to be acknowledged in the chapter after it.
pub fn is_final(chapter: &Chapter, page: &Page) -> bool {
    clock_of(page) >= chapter.terms.closes
}
