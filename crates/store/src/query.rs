//! The answer to each kind of [`Query`].

use base::{Key, Set, Span, Stamp, TopicId};

use crate::reader::{Held, Reader};
use crate::row::{Period, Selection};
use crate::segment::Fault;
use crate::summary::Summaries;
use crate::{Answer, Direction, Entry, Query, Scan};

pub fn answer(
    reader: &mut Reader<'_>,
    summaries: &Summaries,
    query: &Query,
) -> Result<Answer, Fault> {
    Ok(match *query {
        Query::Page(ref scan) => {
            let (page, more) = page(reader, scan)?;
            Answer::Records { records: reader.records(&page)?, more }
        }
        Query::Keys(ref scan) => {
            let (page, more) = page(reader, scan)?;
            Answer::Keys { keys: page.iter().map(|held| held.row.key()).collect(), more }
        }
        Query::Late { topic, through, since, until, limit } => {
            let window = match since.0.checked_add(1) {
                Some(first) => Period { first: Stamp(first), last: until },
                None => Period::default(),
            };
            late(reader, topic, through, window, limit)?
        }
        Query::Locate { topic, ref keys } => {
            let found = find_all(reader, keys.iter().map(|&key| Entry { topic, key }))?;
            let arrivals = found.iter().map(|held| (held.row.key(), held.arrivals.last)).collect();
            Answer::Arrivals { arrivals, more: false }
        }
        Query::Fetch { ref entries, max_bytes } => {
            let mut found = find_all(reader, entries.iter().copied())?;
            let more = cut(&mut found, usize::MAX, max_bytes);
            Answer::Records { records: reader.records(&found)?, more }
        }
        Query::Summary { span, ref sent, shift } => {
            Answer::Buckets(summaries.buckets(reader, span, Period::of(sent), shift)?)
        }
        Query::List { span, ref sent, after, limit } => {
            list(reader, span, Period::of(sent), after, limit)?
        }
    })
}

fn page(reader: &mut Reader<'_>, scan: &Scan) -> Result<(Vec<Held>, bool), Fault> {
    let Scan { topic, from, direction, until, limit, max_bytes } = *scan;
    let whole = Selection::keys(topic, Key::MIN, Key::MAX, reader.live);
    let mut found = Vec::new();
    if let Some(selection) = whole.beyond(Entry { topic, key: from }, direction) {
        let in_time = |held: &Held| held.arrivals.first <= until;
        reader.gather(selection, direction, limit.saturating_add(1), in_time, &mut found)?;
    }
    let more = cut(&mut found, limit, max_bytes);
    Ok((found, more))
}

fn list(
    reader: &mut Reader<'_>,
    span: Span,
    sent: Period,
    after: Option<Entry>,
    limit: usize,
) -> Result<Answer, Fault> {
    let rest = |part: Selection| after.map_or(Some(part), |it| part.beyond(it, Direction::Newer));
    let mut found = Vec::new();
    for part in Selection::span(span, sent, reader.live).filter_map(rest) {
        reader.gather(part, Direction::Newer, limit.saturating_add(1), |_| true, &mut found)?;
    }
    let more = cut(&mut found, limit, usize::MAX);
    Ok(Answer::Entries { entries: found.iter().map(|held| held.row.entry()).collect(), more })
}

/// A message that arrived more than once in `window` is named at the first of those arrivals.
fn late(
    reader: &mut Reader<'_>,
    topic: TopicId,
    through: Key,
    mut window: Period,
    limit: usize,
) -> Result<Answer, Fault> {
    let mut arrivals: Vec<(Key, Stamp)> = Vec::new();
    for segment in reader.segments {
        if !segment.facts.arrived.overlaps(window) {
            continue;
        }
        let earliest = Key::first_at(window.first - segment.facts.lag);
        let selection = Selection::keys(topic, earliest, through, reader.live);
        let mut rows = Vec::new();
        segment.sweep(&mut reader.blocks, &selection, |row| {
            if window.contains(row.arrived()) {
                rows.push(*row);
            }
        })?;
        if rows.is_empty() {
            continue;
        }
        for row in rows {
            if row.has_record() || reader.find(row.entry())?.is_some() {
                arrivals.push((row.key(), row.arrived()));
            }
        }
        arrivals.sort_unstable();
        arrivals.dedup_by_key(|(key, _)| *key);
        arrivals.sort_unstable_by_key(|&(key, arrived)| (arrived, key));
        // One past the cut is kept, to tell that there is more.
        if let Some(&(_, next)) = arrivals.get(whole_arrivals(&arrivals, limit)) {
            window.last = next;
            arrivals.retain(|&(_, arrived)| arrived <= next);
        }
    }
    let kept = whole_arrivals(&arrivals, limit);
    let more = kept < arrivals.len();
    arrivals.truncate(kept);
    Ok(Answer::Arrivals { arrivals, more })
}

/// `limit`, or as many more as it takes not to split equal arrivals.
fn whole_arrivals(arrivals: &[(Key, Stamp)], limit: usize) -> usize {
    let last = arrivals[..limit.min(arrivals.len())].last();
    last.map_or(0, |(_, last)| arrivals.partition_point(|(_, arrived)| arrived <= last))
}

fn find_all(
    reader: &mut Reader<'_>,
    entries: impl Iterator<Item = Entry>,
) -> Result<Vec<Held>, Fault> {
    let mut asked = Set::default();
    let distinct = entries.filter(|entry| asked.insert((entry.topic, entry.key)));
    distinct.filter_map(|entry| reader.find(entry).transpose()).collect()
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
