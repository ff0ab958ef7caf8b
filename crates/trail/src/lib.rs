//! A channel's *trail*: where its stream has been, and who was joined.
//!
//! An IRC client has no cursor, and names the last message that it saw. No keeper can know what it
//! had by then, but its node does. A trail that is old or thinned costs repeats, and never a message.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base::{Key, Stamp};
use serde::{Deserialize, Serialize};

/// Of one device's stays in which anything was shown, so many are kept.
const MAX_STAYS: usize = 16;
/// While there is room, one who names a message from *n* before they left gets *n* / this again at most.
const FINENESS: u64 = 16;

#[derive(Serialize, Deserialize)]
pub struct Trail {
    /// Oldest first.
    entries: Vec<Entry>,
    /// How many it has had.
    count: u64,
    /// The greatest key that anybody may have been shown: live, as an echo, or from history.
    greatest: Key,
    members: BTreeMap<String, Member>,
    /// The connections that are joined.
    #[serde(skip)]
    seats: usize,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    number: u64,
    /// The channel had shown all that lies behind this, and nothing beyond `greatest`.
    cursor: String,
    greatest: Key,
    news: News,
}

/// What the message just before an entry was the first to show.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
enum News {
    Nothing,
    Key,
    Millisecond,
}

#[derive(Default, Serialize, Deserialize)]
struct Member {
    stays: Vec<Stay>,
    /// The greatest key that they have had in an answer, and the cursor after it.
    answer: Option<(Key, String)>,
    last_seen: Stamp,
    /// How far they say that they have read.
    read: Option<Stamp>,
    #[serde(skip)]
    seats: usize,
}

/// A time for which a device was joined.
#[derive(Serialize, Deserialize)]
struct Stay {
    /// They may have seen a message up to this key before, or through another node.
    after: Key,
    /// They may lack messages from before it: they have not asked for those.
    has_gap: bool,
    /// Their last echo, which no other node can have shown them before.
    echo: Option<Key>,
    /// The last entry's number, and the greatest key, once they have left.
    end: Option<(u64, Key)>,
}

impl Default for Trail {
    fn default() -> Self {
        let (entries, count, members, seats) = Default::default();
        Self { entries, count, greatest: Key::MIN, members, seats }
    }
}

impl Trail {
    /// A connection of `device` gets all that follows `cursor`.
    pub fn join(&mut self, now: Stamp, device: &str, cursor: &mesh::Cursor) {
        self.greatest = self.greatest.max(cursor.last_key());
        if self.seats == 0 {
            self.push(cursor.encode(), News::Nothing);
        }
        let member = self.members.entry(device.to_owned()).or_default();
        if member.seats == 0 {
            let after = self.greatest.max(Key::first_at(now));
            let has_gap = self.greatest > Key::MIN;
            member.stays.push(Stay { after, has_gap, echo: None, end: None });
        }
        (member.last_seen, member.seats, self.seats) = (now, member.seats + 1, self.seats + 1);
    }

    pub fn leave(&mut self, now: Stamp, device: &str) {
        let Some(member) = self.members.get_mut(device).filter(|it| it.seats > 0) else { return };
        (member.seats, self.seats) = (member.seats - 1, self.seats - 1);
        if member.seats == 0 {
            member.end_stay(now, (self.count, self.greatest));
            member.stays.pop_if(|it| it.after >= self.greatest);
        }
    }

    /// For one that was saved. What was shown since then is not known, so no stay counts as empty.
    pub fn reopen(&mut self, now: Stamp) {
        self.members.values_mut().for_each(|it| it.end_stay(now, (self.count, self.greatest)));
    }

    /// The channel's stream has given the message with this key.
    pub fn on_message(&mut self, key: Key, cursor: &str) {
        let news = match key > self.greatest {
            false => News::Nothing,
            true if millisecond(&key) == millisecond(&self.greatest) => News::Key,
            true => News::Millisecond,
        };
        self.greatest = self.greatest.max(key);
        self.push(cursor.to_owned(), news);
    }

    /// `device` goes on from the `named` message. Returns the key up to which they may lack more than
    /// [`Self::find`] says.
    ///
    /// A fast clock may have stamped it, so another node may have shown it before the stay that its time
    /// falls in. That is ruled out once they have gone on, in that stay, from a message before it, or from their echo.
    pub fn on_named(&mut self, device: &str, named: Key) -> Option<Key> {
        let stays = &mut self.members.get_mut(device)?.stays;
        if let Some(stay) = stays.last_mut().filter(|it| it.end.is_none() && named <= it.after) {
            stay.has_gap = false;
        }
        let stay = stays.iter_mut().rfind(|it| it.after < named)?;
        stay.has_gap &= stay.echo != Some(named);
        let may_precede = named.sent_at <= stay.after.sent_at + mesh::MAX_AHEAD;
        (stay.has_gap && may_precede).then_some(stay.after)
    }

    /// `device` has sent the message with this key.
    pub fn on_echo(&mut self, device: &str, key: Key) {
        if let Some(stay) = self.members.get_mut(device).and_then(|it| it.stays.last_mut()) {
            stay.echo = Some(key);
        }
    }

    /// `device` has had the channel's whole history in one answer.
    pub fn on_whole_history(&mut self, device: &str) {
        let stays = self.members.get_mut(device).into_iter().flat_map(|it| &mut it.stays);
        stays.for_each(|it| it.has_gap = false);
    }

    /// Moves on the read mark that a user's devices share, and returns it. One who has never joined has none.
    pub fn mark(&mut self, device: &str, read: Option<Stamp>) -> Option<Stamp> {
        let user = user_of(device);
        let all = self.members.range_mut(user.to_owned()..).take_while(|it| user_of(it.0) == user);
        let marks: Vec<_> = all.map(|(_, member)| &mut member.read).collect();
        let read = marks.iter().map(|it| **it).max()?.max(read);
        marks.into_iter().for_each(|it| *it = read);
        read
    }

    pub fn has_marks(&self) -> bool {
        self.members.values().any(|it| it.read.is_some())
    }

    /// Where it is, for [`Self::on_shown`].
    pub fn position(&self) -> u64 {
        self.count
    }

    /// A message is shown apart from the stream, perhaps ahead of all that came `since` a position.
    pub fn on_shown(&mut self, key: Key, since: u64) {
        self.greatest = self.greatest.max(key);
        let later = self.entries.iter_mut().rev().take_while(|it| it.number > since);
        for entry in later.filter(|it| millisecond(&it.greatest) <= millisecond(&key)) {
            (entry.greatest, entry.news) = (entry.greatest.max(key), News::Nothing);
        }
    }

    /// `device` has had an answer that ends with `key`, and lacks nothing that lies behind `cursor`.
    pub fn on_answer(&mut self, device: &str, key: Key, cursor: &mesh::Cursor) {
        if let Some(Member { answer, .. }) = self.members.get_mut(device)
            && answer.as_ref().is_none_or(|it| it.0 < key)
        {
            *answer = Some((key, cursor.encode()));
        }
    }

    /// A cursor for `device`, who has seen one of the `named` messages: one key, or a millisecond's.
    /// `None` if the trail cannot tell what they had by then.
    pub fn find(&self, device: &str, named: RangeInclusive<Key>) -> Option<&str> {
        let (member, first) = (self.members.get(device)?, *named.start());
        let stay = member.stays.iter().rfind(|it| it.after < first);
        let was_joined = stay.is_some_and(|it| it.end.is_none_or(|end| first <= end.1));
        if let Some((_, cursor)) = member.answer.as_ref().filter(|it| named.contains(&it.0))
            && !was_joined
        {
            return Some(cursor);
        }
        self.had(stay?, named).last().map(|it| &*it.cursor)
    }

    /// Some of what the channel had shown `device` by then, newest first. A read may repeat those.
    pub fn shown(&self, device: &str, named: RangeInclusive<Key>) -> impl Iterator<Item = Key> {
        let mut stays = self.members.get(device).into_iter().flat_map(|it| &it.stays);
        let stay = stays.rfind(|it| it.after < *named.start());
        let (had, after) = stay.map_or((&[][..], Key::MAX), |it| (self.had(it, named), it.after));
        let keys = had.iter().rev().filter(|it| it.news >= News::Key).map(|it| it.greatest);
        keys.take_while(move |key| *key > after)
    }

    /// The entries that one had passed in a `stay`, by the time they saw one of the `named` messages.
    fn had(&self, stay: &Stay, named: RangeInclusive<Key>) -> &[Entry] {
        let (first, last) = (*named.start(), stay.end.map_or(self.count, |end| end.0));
        let news = if first == *named.end() { News::Key } else { News::Millisecond };
        let is_had = |it: &Entry| {
            it.number <= last
                && (it.greatest < first || it.news >= news && named.contains(&it.greatest))
        };
        &self.entries[..self.entries.iter().rposition(is_had).map_or(0, |at| at + 1)]
    }

    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    /// Keeps at most `room` entries, and at least two. Clients name what they saw just before they left,
    /// so entries lie closest there.
    pub fn thin(&mut self, room: usize) {
        let stays = self.members.values().flat_map(|it| &it.stays);
        let mut ends: Vec<_> = stays.filter_map(|it| Some(it.end?.0)).collect();
        ends.push(self.count);
        ends.sort_unstable();
        for coarseness in (0..u64::BITS).map(|power| 1 << power) {
            let mut kept = Vec::<Entry>::new();
            while let Some(entry) = self.entries.pop() {
                let age = ends[ends.partition_point(|end| *end < entry.number)] - entry.number;
                let gap = kept.last().zip(self.entries.last()).map(|(a, b)| a.number - b.number);
                if gap.is_none_or(|gap| gap > (age + 1).saturating_mul(coarseness) / FINENESS) {
                    kept.push(entry);
                }
            }
            kept.reverse();
            self.entries = kept;
            if self.entries.len() <= room {
                return;
            }
        }
    }

    /// Those who are not joined, and when they last were.
    pub fn absent(&self) -> impl Iterator<Item = (&str, Stamp)> {
        self.members.iter().filter(|it| it.1.seats == 0).map(|it| (&**it.0, it.1.last_seen))
    }

    pub fn forget(&mut self, device: &str) {
        self.members.remove(device);
    }

    pub fn members(&self) -> usize {
        self.members.len()
    }

    fn push(&mut self, cursor: String, news: News) {
        self.count += 1;
        self.entries.push(Entry { number: self.count, cursor, greatest: self.greatest, news });
    }
}

impl Member {
    fn end_stay(&mut self, now: Stamp, end: (u64, Key)) {
        if let Some(stay) = self.stays.last_mut().filter(|it| it.end.is_none()) {
            (stay.end, self.last_seen) = (Some(end), now);
        }
        self.stays.drain(..self.stays.len().saturating_sub(MAX_STAYS + 1));
    }
}

/// A device's name is its user's key, a space, and its own part.
pub fn user_of(device: &str) -> &str {
    device.split_once(' ').map_or(device, |it| it.0)
}

pub fn millisecond(key: &Key) -> u64 {
    key.sent_at.0 / 1000
}

#[cfg(test)]
mod tests {
    use base::{TopicId, codec};
    use mesh::Cursor;

    use super::*;

    fn key(ms: u64) -> Key {
        Key::first_at(Stamp(1000 * ms))
    }

    fn join(trail: &mut Trail, user: &str, ms: u64) {
        trail.join(key(ms).sent_at, user, &Cursor::at(TopicId([1; 16]), Key::MIN));
    }

    /// Each message's cursor is its own number.
    fn show(trail: &mut Trail, times: impl IntoIterator<Item = u64>) {
        times.into_iter().for_each(|ms| trail.on_message(key(ms), &ms.to_string()));
    }

    /// The last message that `user` is taken to have had. 0 for none since they joined.
    fn had(trail: &Trail, user: &str, named: u64) -> Option<u64> {
        trail.find(user, key(named)..=key(named)).map(|it| it.parse().unwrap_or(0))
    }

    #[test]
    fn only_what_was_shown_while_a_user_was_joined_counts_as_had() {
        let mut trail = Trail::default();
        join(&mut trail, "bob", 1);
        show(&mut trail, [10, 20]);
        join(&mut trail, "ada", 25);
        show(&mut trail, [30, 5, 40]);
        trail.leave(Stamp(0), "ada");
        show(&mut trail, [6, 50]);
        let found = [20, 24, 30, 40, 50].map(|named| had(&trail, "ada", named));
        assert_eq!(found, [None, None, Some(30), Some(40), Some(40)]);
        assert_eq!([had(&trail, "bob", 50), had(&trail, "eve", 50)], [Some(50), None]);
    }

    #[test]
    fn a_message_shown_ahead_of_the_stream_leads_back_to_before_all_that_it_overtook() {
        let mut trail = Trail::default();
        join(&mut trail, "ada", 1);
        show(&mut trail, [10]);
        let asked = trail.position();
        show(&mut trail, [20]);
        trail.on_shown(key(40), asked);
        show(&mut trail, [30, 40, 50]);
        assert_eq!([40, 50].map(|named| had(&trail, "ada", named)), [Some(10), Some(50)]);
    }

    /// Bob has been there since the channel was empty, and Ada comes at 20.
    fn with_a_newcomer() -> Trail {
        let mut trail = Trail::default();
        join(&mut trail, "bob", 1);
        show(&mut trail, [10]);
        join(&mut trail, "ada", 20);
        trail
    }

    #[test]
    fn only_a_message_that_a_fast_clock_could_have_stamped_before_the_join_is_in_doubt() {
        let (mut trail, times) = (with_a_newcomer(), [5000, 900_020, 900_021]);
        show(&mut trail, times);
        let doubts =
            ["ada", "bob"].map(|user| times.map(|it| trail.on_named(user, key(it)).is_some()));
        assert_eq!(doubts, [[true, true, false], [false; 3]]);
    }

    /// Sent at 19 and stamped 21, it was seen elsewhere. No node can tell it from one sent at 21.
    #[test]
    fn a_fast_message_that_comes_only_after_its_time_is_in_doubt() {
        let mut trail = with_a_newcomer();
        show(&mut trail, [21]);
        assert_eq!(trail.on_named("ada", key(21)), Some(key(20)), "taken as sent after the join");
    }

    #[test]
    fn nothing_is_in_doubt_for_one_who_has_caught_up_since_joining() {
        let mut trail = with_a_newcomer();
        show(&mut trail, [21]);
        trail.on_named("ada", key(10));
        assert_eq!(trail.on_named("ada", key(21)), None);
    }

    #[test]
    fn nothing_is_in_doubt_for_one_who_has_gone_on_from_their_own_echo() {
        let mut trail = with_a_newcomer();
        trail.on_echo("ada", key(21));
        assert_eq!([21, 30].map(|it| trail.on_named("ada", key(it))), [None; 2]);
    }

    #[test]
    fn what_was_shown_after_the_last_save_leads_back_to_that() {
        let mut trail = Trail::default();
        join(&mut trail, "ada", 1);
        show(&mut trail, [10]);
        let mut trail: Trail = codec::decode(&codec::encode(&trail)).unwrap();
        trail.reopen(Stamp(0));
        join(&mut trail, "ada", 100);
        show(&mut trail, [15, 110]);
        assert_eq!([20, 110].map(|named| had(&trail, "ada", named)), [Some(10), Some(110)]);
    }

    #[test]
    fn a_thinned_trail_skips_nothing_and_repeats_little_near_a_departure() {
        let mut trail = Trail::default();
        ["ada", "bob"].into_iter().for_each(|user| join(&mut trail, user, 0));
        for ms in 1..=100_000 {
            show(&mut trail, [ms]);
            if ms == 5000 {
                trail.leave(Stamp(0), "ada");
            }
            if trail.entries() > 1024 {
                trail.thin(512);
            }
        }
        for named in 1..=5000 {
            let repeats = named - had(&trail, "ada", named).unwrap();
            assert!(repeats <= (5000 - named) / 8, "{repeats} for {named}");
        }
        trail.thin(2);
        assert_eq!((trail.entries(), had(&trail, "ada", 5000)), (2, Some(0)));
    }
}
