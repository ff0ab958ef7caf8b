//! The answer to each kind of [`Query`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use base::{Key, Set, Span, Stamp};

use crate::reader::{Held, Reader};
use crate::row::{Period, Row, Selection};
use crate::segment::{Fault, Segment};
use crate::{Answer, Came, Direction, Entry, Had, Position, Query, Scan, Store, cover, frame};

pub fn answer(store: &Store, reader: &mut Reader<'_>, query: &Query) -> Result<Answer, Fault> {
    Ok(match *query {
        Query::Page(ref scan) => {
            let (page, more) = page(reader, scan)?;
            Answer::Records { records: reader.records(&page)?, more }
        }
        Query::Keys(ref scan) => {
            let (page, more) = page(reader, scan)?;
            Answer::Arrivals { arrivals: arrivals(&page), more }
        }
        Query::Locate { topic, ref keys } => {
            let found = find_all(reader, keys.iter().map(|&key| Entry { topic, key }))?;
            Answer::Arrivals { arrivals: arrivals(&found), more: false }
        }
        Query::Unechoed { topic, ref keys } => {
            let found = find_all(reader, keys.iter().map(|&key| Entry { topic, key }))?;
            let arrivals = found.iter().filter_map(|it| Some((it.row.key(), it.unechoed?)));
            Answer::Arrivals { arrivals: arrivals.collect(), more: false }
        }
        Query::Held(ref entries) => {
            let found = find_all(reader, entries.iter().copied())?;
            Answer::Entries { entries: listed(&found), more: false }
        }
        Query::Fetch { ref entries, max_bytes } => {
            let mut found = find_all(reader, entries.iter().copied())?;
            let more = cut(&mut found, usize::MAX, max_bytes);
            Answer::Records { records: reader.records(&found)?, more }
        }
        Query::Summary { span, ref sent, shift, salt } => {
            Answer::Buckets(store.summaries.buckets(reader, span, Period::of(sent), shift, salt)?)
        }
        Query::List { span, ref sent, after, limit } => {
            list(reader, span, std::slice::from_ref(sent), after, limit)?
        }
        Query::ListEach { span, ref sent, after, limit } => list(reader, span, sent, after, limit)?,
        Query::Published { span, ref sent, since, after, limit } => {
            let parts = parts(reader, span, Period::of(sent), after);
            arrived(reader, parts, (since, &[Came::Published]), limit)?
        }
        Query::Arrived { span, since, after, limit } => {
            let parts = parts(reader, span, Period { first: Stamp(0), last: Stamp::MAX }, after);
            arrived(reader, parts, (since, &[Came::Published, Came::Copied]), limit)?
        }
        Query::Appended { span, since, limit } => {
            let last = reader.segments.last().map(|it| (it.facts.number, it.facts.len));
            let (segment, offset) = last.unwrap_or_default();
            let end = Position { revision: store.state.read().revision, segment, offset };
            let since = since.filter(|it| end.follows(it)).map(|it| (it.segment, it.offset));
            let sent = store.summaries.sent_since(reader, span, since.unwrap_or_default())?;
            Answer::Appended { sent: cover(sent.iter().map(Period::range), limit), end }
        }
        Query::Draw { ref stored, lot } => {
            let drawn = draw(reader, Period::of(stored), lot)?;
            Answer::Records { records: reader.records(drawn.as_slice())?, more: false }
        }
        Query::Unreadable(span) => store.unreadable_in(span),
        Query::Expired(span) => Answer::Expired(store.expired(reader.segments, span)?),
    })
}

fn draw(reader: &mut Reader<'_>, stored: Period, lot: u64) -> Result<Option<Held>, Fault> {
    let candidates =
        reader.segments.iter().map(|it| &it.facts).filter(|it| it.stored.overlaps(stored));
    let bytes: u64 = candidates.clone().map(|facts| u64::from(facts.len)).sum();
    let mut left = lot.checked_rem(bytes).unwrap_or_default();
    for facts in candidates {
        let Some(at) = u32::try_from(left).ok().filter(|at| *at < facts.len) else {
            left -= u64::from(facts.len);
            continue;
        };
        let (before, mut last) = (at.saturating_sub(frame::MAX_FRAME as u32)..at + 1, None);
        frame::scan(reader.blocks.disk, facts.number, before, facts.len, |it| last = Some(it.row))
            .map_err(|error| Fault::reading(facts.number, error))?;
        let row = last.filter(|row| stored.contains(row.stored_at()));
        return row.map_or(Ok(None), |row| reader.find(row.entry()));
    }
    Ok(None)
}

fn arrivals(found: &[Held]) -> Vec<(Key, Stamp)> {
    found.iter().map(|held| (held.row.key(), held.arrivals.last)).collect()
}

fn listed(found: &[Held]) -> Vec<(Entry, Stamp)> {
    found.iter().map(|held| (held.row.entry(), held.arrivals.last)).collect()
}

fn page(reader: &mut Reader<'_>, scan: &Scan) -> Result<(Vec<Held>, bool), Fault> {
    let Scan { topic, mut from, direction, until, had, limit, max_bytes } = *scan;
    let (count, mut found) = (limit.saturating_add(1), Vec::new());
    if let Some(had) = had.filter(|_| direction == Direction::Newer) {
        let passed = Selection::keys(topic, Key::MIN, had.through, reader.live);
        if let Some(passed) = passed.beyond(Entry { topic, key: from }, direction) {
            found = late(reader, passed, had, until, count)?;
        }
        from = from.max(had.through);
    }
    let whole = Selection::keys(topic, Key::MIN, Key::MAX, reader.live);
    if let Some(selection) = whole.beyond(Entry { topic, key: from }, direction) {
        let in_time = |held: &Held| held.arrivals.first <= until;
        reader.gather((selection, &[Period::ALL]), direction, count, in_time, &mut found)?;
    }
    let more = cut(&mut found, limit, max_bytes);
    Ok((found, more))
}

/// What lies `after` an entry in `span`, in order.
fn parts(reader: &Reader<'_>, span: Span, sent: Period, after: Option<Entry>) -> Vec<Selection> {
    let rest = |part: Selection| after.map_or(Some(part), |it| part.beyond(it, Direction::Newer));
    Selection::span(span, sent, reader.live).filter_map(rest).collect()
}

fn arrived(
    reader: &mut Reader<'_>,
    parts: Vec<Selection>,
    (since, ways): (Stamp, &[Came]),
    limit: usize,
) -> Result<Answer, Fault> {
    let (count, mut found) = (limit.saturating_add(1), BTreeMap::<Entry, Stamp>::new());
    for segment in reader.segments.iter().filter(|it| it.facts.arrived.last >= since) {
        for part in &parts {
            segment.walk(&mut reader.blocks, part, Direction::Newer, |row| {
                if found.len() == count && found.keys().next_back() < Some(&row.entry()) {
                    return ControlFlow::Break(());
                }
                if row.arrived() >= since && ways.contains(&Came::of(row.arrived())) {
                    let last = found.entry(row.entry()).or_default();
                    *last = row.arrived().max(*last);
                }
                if found.len() > count {
                    found.pop_last();
                }
                ControlFlow::Continue(())
            })?;
        }
    }
    let more = found.len() > limit;
    Ok(Answer::Entries { entries: found.into_iter().take(limit).collect(), more })
}

fn list(
    reader: &mut Reader<'_>,
    span: Span,
    sent: &[Range<Stamp>],
    after: Option<Entry>,
    limit: usize,
) -> Result<Answer, Fault> {
    let (times, mut whole) = (Vec::from_iter(sent.iter().map(Period::of)), Period::default());
    times.iter().for_each(|it| whole.join(*it));
    let (count, mut found) = (limit.saturating_add(1), Vec::new());
    for part in parts(reader, span, whole, after) {
        reader.gather((part, &times), Direction::Newer, count, |_| true, &mut found)?;
    }
    let more = cut(&mut found, limit, usize::MAX);
    Ok(Answer::Entries { entries: listed(&found), more })
}

/// The first `count` selected messages that are late, each with its last such arrival.
fn late(
    reader: &mut Reader<'_>,
    mut selection: Selection,
    had: Had,
    until: Stamp,
    count: usize,
) -> Result<Vec<Held>, Fault> {
    let window =
        Period { first: Stamp(had.by.min(had.backdated_by).0.saturating_add(1)), last: until };
    let mut found: Vec<Held> = Vec::new();
    for segment in reader.segments.iter().filter(|it| it.facts.arrived.overlaps(window)) {
        let earliest = Key::first_at(window.first - segment.facts.lag);
        let first = selection.first.key.max(earliest);
        let within = Selection::keys(selection.first.topic, first, selection.last.key, reader.live);
        found.extend(late_in(reader, segment, within, count, |row| {
            row.arrived() <= until && !had.covers(row.arrived())
        })?);
        found.sort_by_key(|held| (held.row.key(), Reverse(held.arrivals.last)));
        found.dedup_by_key(|held| held.row.key());
        found.truncate(count);
        if let Some(last) = found.get(count - 1) {
            selection.stop_at(last.row.entry(), Direction::Newer);
        }
    }
    Ok(found)
}

/// Every late arrival in `segment` of the first `count` selected messages that have one.
fn late_in(
    reader: &mut Reader<'_>,
    segment: &Segment,
    selection: Selection,
    count: usize,
    is_late: impl Fn(&Row) -> bool,
) -> Result<Vec<Held>, Fault> {
    let (mut found, mut held, mut rest) = (Vec::new(), Set::default(), Some(selection));
    // A retry can give a message several rows. One without a record counts only once that has been
    // found, since it may have been lost.
    while let Some(selection) = rest.take().filter(|_| held.len() < count) {
        let (mut rows, mut wanted) = (Vec::<Row>::new(), count - held.len());
        segment.walk(&mut reader.blocks, &selection, Direction::Newer, |row| {
            let last = rows.last().map(Row::entry);
            let is_next = last != Some(row.entry());
            if is_next && wanted == 0 {
                rest = last.and_then(|last| selection.beyond(last, Direction::Newer));
                return ControlFlow::Break(());
            }
            if is_late(row) {
                wanted -= usize::from(is_next);
                rows.push(*row);
            }
            ControlFlow::Continue(())
        })?;
        for rows in rows.chunk_by(|a, b| a.key() == b.key()) {
            let mut whole = None;
            if !rows.iter().all(Row::has_record) {
                whole = reader.find(rows[0].entry())?;
            }
            for &row in rows {
                let arrivals = Period { first: row.arrived(), last: row.arrived() };
                let it = match row.has_record() {
                    true => {
                        Some(Held { segment: segment.facts.number, row, arrivals, unechoed: None })
                    }
                    false => whole.map(|held| Held { arrivals, ..held }),
                };
                held.extend(it.map(|_| row.key()));
                found.extend(it);
            }
        }
    }
    Ok(found)
}

fn find_all(
    reader: &mut Reader<'_>,
    entries: impl Iterator<Item = Entry>,
) -> Result<Vec<Held>, Fault> {
    let mut asked = Set::default();
    let distinct: Vec<_> = entries.filter(|entry| asked.insert((entry.topic, entry.key))).collect();
    Ok(reader.find_each(&distinct)?.into_iter().flatten().collect())
}

/// Applies both limits, and says whether they left anything out.
fn cut(found: &mut Vec<Held>, limit: usize, max_bytes: usize) -> bool {
    let mut bytes = 0;
    let fits = |held: &&Held| {
        bytes += held.record_len();
        bytes <= max_bytes
    };
    let kept = found.iter().take(limit).take_while(fits).count();
    let more = kept < found.len();
    found.truncate(kept);
    more
}
