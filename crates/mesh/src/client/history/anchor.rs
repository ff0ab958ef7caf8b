//! Marks for a reader that knows only the last message it saw: that message's own arrivals.

use base::{COPIES, Key, NodeId, Set, Stamp};
use store::Direction;

use crate::wire::arrival::{ARRIVAL_SPREAD, Came, original};
use crate::wire::chapter::Anchor;
use crate::wire::cursor::{self, Cursor, HELD_UP, LEAST_LAG, Marks, Place};
use crate::wire::frame::{Finding, MAX_ANSWER, Question, Read};

/// Of the messages that share a named millisecond, it first looks at this many.
const FEW_TIED: usize = 64;

/// Asks for the last message up to `through`, with its first arrival: a retry may have given it another
/// since the reader saw it. A time may name any of several.
pub fn question(through: Key, budget: usize) -> Question {
    let (from, direction) = (cursor::next(through), Direction::Older);
    let late = Some(Place { through, marks: Marks::default() });
    let tied = if budget < MAX_ANSWER { FEW_TIED } else { Read::most_keys(MAX_ANSWER) };
    let limit = if through.id == Key::MAX.id { tied as u16 } else { 1 };
    Question::Scan { from, direction, limit, bare: true, late, as_of: None, with_note: false }
}

/// Whether the named millisecond may have more messages than a keeper has listed.
pub fn is_crowded(through: Key, findings: &[(NodeId, Finding)]) -> bool {
    let is_cut = |it: &Finding| it.more && it.late.iter().all(|it| is_named(through, it.0));
    through.id == Key::MAX.id && findings.iter().any(|it| is_cut(&it.1))
}

fn is_named(through: Key, key: Key) -> bool {
    let is_tied = key.sent_at.0 / 1000 == through.sent_at.0 / 1000;
    key == through || is_tied && through.id == Key::MAX.id
}

/// A spare, and a home that lacks the message or had it from a fellow, is read from a
/// [lag](Cursor::lag) before its first arrival, and that mark is a copy's. So are all, in place of a silent home that may lack it.
/// In a part that has been told when it was, there are no `findings`.
pub fn marks(cursor: &Cursor, group: &[NodeId], findings: &[(NodeId, Finding)]) -> (Marks, Anchor) {
    let arrival = |finding: &Finding| {
        finding.late.iter().filter(|it| is_named(cursor.through, it.0)).map(|it| it.1).min()
    };
    let arrivals = findings.iter().filter_map(|it| arrival(&it.1));
    let (found, is_exact) = first(cursor.through, arrivals).unzip();
    let of = |keeper: &NodeId| findings.iter().find(|it| it.0 == *keeper).map(|it| arrival(&it.1));
    let is_home_silent = group.iter().take(COPIES).any(|it| of(it).is_none());
    let mut at_spares = group.iter().skip(COPIES).filter_map(|it| of(it)?);
    let has_silent_missed = is_home_silent && at_spares.any(|it| Came::of(it) == Came::Published);
    // Its only keeper may have shown it to the reader while it was cut off.
    let sent = (cursor.through.id != Key::MAX.id).then(|| cursor.through.sent_at - cursor.lag());
    let earliest = found.or(cursor.anchor()).or(sent).map_or(Stamp::MAX, |it| Stamp(it.0 | 7));
    let as_published = Stamp(earliest.0 & !7);
    let mark = |(rank, keeper): (usize, &NodeId)| {
        let mark = match of(keeper) {
            _ if earliest == Stamp::MAX => earliest,
            _ if found.is_none() => as_published,
            _ if rank >= COPIES || has_silent_missed => earliest - cursor.lag(),
            Some(None) => earliest - cursor.lag(),
            Some(Some(at)) if Came::of(at) != Came::Published => earliest - cursor.lag(),
            Some(Some(at)) if at - earliest <= LEAST_LAG => at,
            // Only a retry has reached it, or it has not answered, and so may have fed the reader.
            Some(Some(_)) | None => as_published,
        };
        (*keeper, mark)
    };
    let may_exist = cursor.through.id != Key::MAX.id || is_home_silent;
    let has_older = findings.iter().any(|it| !it.1.late.is_empty());
    // Keepers that were cut off may have shown it without any number of others, whose copies do not tell.
    let took = |(rank, keeper): &(usize, &NodeId)| match of(keeper) {
        Some(arrival) => arrival.is_some_and(|it| Came::of(it) == Came::Published),
        None => *rank < COPIES,
    };
    let was_acknowledged = group.iter().enumerate().filter(took).count() >= COPIES.min(group.len());
    let is_unsure = !cursor.is_in_step
        && is_exact.map_or(may_exist && has_older, |is_exact| !(is_exact && was_acknowledged));
    (group.iter().enumerate().map(mark).collect(), Anchor { arrived: found, is_unsure })
}

/// When a message with these arrivals first came, and whether that is more than a guess. Copies may be dated
/// by when they were made, in any order, and as late as a partition has healed.
fn first(named: Key, arrivals: impl Iterator<Item = Stamp> + Clone) -> Option<(Stamp, bool)> {
    let earliest = arrivals.clone().map(original).min()?;
    let mut published = arrivals.filter(|it| Came::of(*it) == Came::Published);
    let is_exact = published.any(|it| it - earliest <= LEAST_LAG);
    let guess = (earliest - ARRIVAL_SPREAD - store::REARRIVAL).min(named.sent_at - HELD_UP);
    Some((if is_exact { earliest } else { guess }, is_exact))
}

/// What a round has listed for such `marks`, but for the messages that are surely late.
#[derive(Default)]
pub struct Sifted {
    /// They came before the named message.
    pub early: Set<Key>,
    /// Only copies of them came after it. That is mere repair if two keepers had them before, and
    /// otherwise all that is left of a late publish.
    pub copied: Set<Key>,
}

/// One that went to a spare just before the named message is late if a home, which may have fed the
/// reader's stream, took the named message without it, or if it is too early to tell, or that home is silent.
/// So is one that a home took shortly before it missed the named message, which then came round by a spare.
pub fn sift(cursor: &Cursor, group: &[NodeId], findings: &[(NodeId, Finding)]) -> Sifted {
    let is_published = |arrival: Stamp| Came::of(arrival) == Came::Published;
    let homes = || group.iter().take(COPIES).filter_map(|it| Some((*it, cursor.marks.get(*it)?)));
    let arrival = |mark: Stamp| if is_published(mark) { mark } else { mark + cursor.lag() };
    let named = homes().map(|it| arrival(it.1)).min().unwrap_or_default();
    // One that has missed the named message too may have passed on both, from two spares.
    let may_have_fed = |mark| is_published(mark) || !cursor.is_in_step;
    let is_unread = |(home, mark)| may_have_fed(mark) && findings.iter().all(|it| it.0 != home);
    let is_young = findings.iter().any(|it| it.1.position - named < ARRIVAL_SPREAD);
    let is_unsure = is_young || homes().any(is_unread);
    let keys_where = |holds: &dyn Fn(NodeId, Key, Stamp) -> bool| -> Set<Key> {
        let listed = findings.iter().flat_map(|(id, it)| it.late.iter().map(move |it| (*id, it)));
        listed.filter(|(id, it)| holds(*id, it.0, it.1)).map(|(_, it)| it.0).collect()
    };
    let late = keys_where(&|keeper, _, arrived| {
        is_published(arrived) && (is_unsure || arrived > named || homes().any(|it| it.0 == keeper))
    });
    let missed = keys_where(&|keeper, _, arrived| {
        !is_published(arrived) && cursor.marks.get(keeper).is_some_and(may_have_fed)
    });
    // The spare that took it may not have been read.
    let near = keys_where(&|_, key, arrived| {
        is_published(arrived) || cursor.through.sent_at - key.sent_at < cursor.lag()
    });
    // A home that took the named message may have been cut off, for any time.
    let unshown = keys_where(&|keeper, _, _| {
        !cursor.is_in_step && homes().any(|it| it.0 == keeper && is_published(it.1))
    });
    let is_late = |key| {
        late.contains(&key)
            || unshown.contains(&key)
            || missed.contains(&key) && near.contains(&key)
    };
    let copied = keys_where(&|_, key, arrived| !is_late(key) && original(arrived) > named);
    Sifted { early: keys_where(&|_, key, _| !is_late(key) && !copied.contains(&key)), copied }
}
