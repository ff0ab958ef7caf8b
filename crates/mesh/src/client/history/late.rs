//! Late messages: those that reach a keeper after a cursor has passed their place in history.
//!
//! A message reaches its keepers at different moments, so one that is late at one keeper may have
//! been read at another. The keepers that did not list it are asked when they had it. It is left
//! out only if two of them say so, or one beside the cursor itself.
//!
//! That is a word about one *try*. A reader may have begun after a try that failed, so that its cursor has
//! passed a message which it never got. A later try is therefore always given.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use base::{Key, Map, NodeId, Set, Stamp};
use store::{REARRIVAL, is_echo, is_new_try, retry_of};

use crate::wire::arrival::{ARRIVAL_SPREAD, Came, original, published_since};
use crate::wire::cursor::{Cursor, LOOK_BACK, Marks};
use crate::wire::digest::Digest;
use crate::wire::frame::{Finding, Print};

/// What arrives this long after a keeper's mark is seldom a repeat, and not worth a round.
const FAR: Duration = ARRIVAL_SPREAD.saturating_add(REARRIVAL);
/// An arrival that a look-back skipped is at least this far from any that a reader is still owed.
const MARGIN: Duration = LOOK_BACK.checked_sub(ARRIVAL_SPREAD).expect("a look-back must reach");

/// The messages that one round listed as late, and who may yet tell whether they were read.
pub struct Late {
    /// Each with its keepers, and its arrivals there.
    listed: BTreeMap<Key, Vec<(NodeId, Stamp)>>,
    /// Those that one keeper says were read, and that keeper.
    vouched: Map<Key, NodeId>,
    /// Those that the cursor's digest stands for.
    claimed: Set<Key>,
    sound: Vec<NodeId>,
    /// They may keep the page waiting, so they are asked last, and only of likely repeats.
    doubted: Vec<NodeId>,
    /// Those of them that have been asked.
    awaited: Vec<NodeId>,
}

impl Late {
    /// Those of `findings` that are `wanted`. The keepers are the sound and the doubted ones.
    pub fn new(
        findings: &[(NodeId, Finding)],
        (sound, doubted): (Vec<NodeId>, Vec<NodeId>),
        wanted: impl Fn(Key) -> bool,
    ) -> Self {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        for (keeper, finding) in findings {
            for &(key, arrived) in finding.late.iter().filter(|it| wanted(it.0)) {
                listed.entry(key).or_default().push((*keeper, original(arrived)));
            }
        }
        let (vouched, claimed, awaited) = Default::default();
        Self { listed, vouched, claimed, sound, doubted, awaited }
    }

    pub fn leave_out(&mut self, keys: &Set<Key>) {
        self.listed.retain(|key, _| !keys.contains(key));
    }

    /// The messages that a reader at `cursor` may have had, and the keepers to ask next.
    pub fn question(&mut self, cursor: &Cursor) -> Option<(Vec<Key>, Vec<NodeId>)> {
        let sound = take(&mut self.sound);
        self.doubts(cursor, sound, FAR).or_else(|| {
            let doubted = take(&mut self.doubted);
            let (keys, keepers) = self.doubts(cursor, doubted, Duration::ZERO)?;
            self.awaited.clone_from(&keepers);
            Some((keys, keepers))
        })
    }

    fn doubts(
        &self,
        Cursor { marks, lone, through, .. }: &Cursor,
        mut keepers: Vec<NodeId>,
        reach: Duration,
    ) -> Option<(Vec<Key>, Vec<NodeId>)> {
        let can_tell = |keeper: &NodeId, (key, listed): (&Key, &Vec<(NodeId, Stamp)>)| {
            let is_likely = self.vouched.contains_key(key)
                || self.claimed.contains(key)
                || key == through && !lone.is_empty();
            let reach = if is_likely { reach.max(FAR) } else { reach };
            // One keeper's word is of use only beside the cursor's.
            let listing = listed.iter().filter(|it| marks.get(it.0).is_some()).count();
            (listing + 1 < marks.len() || !lone.is_empty() || self.claimed.contains(key))
                && listed.iter().all(|it| it.0 != *keeper)
                && marks.get(keeper).is_some_and(|mark| is_within(reach, mark, listed))
        };
        keepers.retain(|keeper| self.listed.iter().any(|it| can_tell(keeper, it)));
        let keys = self.listed.iter().filter(|it| keepers.iter().any(|id| can_tell(id, *it)));
        (!keepers.is_empty()).then_some((keys.map(|it| *it.0).collect(), keepers))
    }

    /// Returns the messages that the answers show to have been read. A doubted keeper that gave
    /// none loses its mark, so that the next page does not wait for it again.
    pub fn take_answers(
        &mut self,
        cursor: &mut Cursor,
        findings: &[(NodeId, Finding)],
    ) -> Set<Key> {
        let mut had = Set::default();
        for (keeper, finding) in findings {
            for &(key, arrived) in &finding.late {
                if self.was_read(cursor, keeper, (key, arrived))
                    && self.vouched.entry(key).or_insert(*keeper) != keeper
                {
                    had.insert(key);
                }
            }
        }
        self.listed.retain(|key, _| !had.contains(key));
        self.vouched.retain(|key, _| !had.contains(key));
        let silent = self.awaited.drain(..).filter(|id| findings.iter().all(|it| it.0 != *id));
        silent.for_each(|keeper| cursor.marks.forget(keeper));
        had
    }

    /// Finds the messages that the digest stands for, if they are all that are left, or all that
    /// one keeper vouches for, or all but one of those. It may also stand for the cursor's own.
    pub fn recall(&mut self, cursor: &Cursor) -> Vec<Key> {
        let (digest, own) = (cursor.lone, cursor.through);
        let matching = |mut keys: Vec<Key>| {
            let rest = digest.without(keys.iter().copied().map(Print::of));
            let rests = [rest, rest.without([Print::of(own)])];
            if !rests.iter().any(Digest::is_empty) {
                let is_odd = |key: &Key| rests.iter().any(|it| it.lacks_only(Print::of(*key)));
                keys.remove(keys.iter().position(is_odd)?);
            }
            Some(keys).filter(|_| !digest.is_empty())
        };
        let all = self.listed.keys().copied().collect::<Vec<_>>();
        let vouched = all.iter().copied().filter(|key| self.vouched.contains_key(key)).collect();
        let recalled = [vouched, all].into_iter().filter_map(matching).max_by_key(Vec::len);
        let recalled = recalled.unwrap_or_default();
        self.claimed.extend(recalled.iter().chain(cursor.has_lone_key.then_some(&own)));
        recalled
    }

    /// Takes out the [recalled](Self::recall) messages that cannot be on a later try, and likewise the cursor's
    /// own key. Its reader may have begun just after that, so it seconds a keeper's word only for a try that is
    /// no retry, and had come before the cursor's marks.
    pub fn take_claimed(&mut self, Cursor { marks, through, .. }: &Cursor) -> Set<Key> {
        let is_read = |key: &Key, listed: &mut Vec<(NodeId, Stamp)>| {
            let is_claimed = self.claimed.contains(key);
            let is_old_first_try =
                |&(_, at): &(NodeId, Stamp)| retry_of(at) == 0 && at <= marks.covered();
            // The cursor has passed some try, and none came before the first.
            let is_first_try =
                |at| retry_of(at) == 0 && !is_echo(at) && at - marks.newest() <= REARRIVAL;
            let may_be_retry = |&(by, at): &(NodeId, Stamp)| {
                is_unread_publish(marks, by, at) && !(is_claimed && is_first_try(at))
            };
            let is_seconded = is_claimed || key == through && listed.iter().all(is_old_first_try);
            let is_read = is_seconded && self.vouched.contains_key(key)
                || (is_claimed || key == through) && !listed.iter().any(may_be_retry);
            is_read.then(|| self.vouched.swap_remove(key)).is_some()
        };
        self.listed.extract_if(.., is_read).map(|it| it.0).collect()
    }

    /// Whether some message is about to come again, though one keeper says that it was read.
    pub fn is_in_dispute(&self) -> bool {
        !self.vouched.is_empty()
    }

    /// Whether a reader at `cursor` has had `key`, given that `keeper` has held it since `arrived`.
    ///
    /// No reader needed to see what a mark skipped, but it may be from a publish that failed, and has
    /// now been tried again.
    fn was_read(&self, cursor: &Cursor, keeper: &NodeId, (key, arrived): (Key, Stamp)) -> bool {
        let marks = &cursor.marks;
        let Some(listed) = self.listed.get(&key) else { return false };
        let behind = marks.get(keeper).is_some_and(|mark| arrived <= mark);
        let is_later_try = |&(by, at): &(NodeId, Stamp)| {
            is_unread_publish(marks, by, at) && is_new_try(arrived, at)
        };
        Came::of(arrived) != Came::Backdated
            && !listed.iter().any(is_later_try)
            && (marks.have_read(keeper, arrived) || behind && is_within(MARGIN, arrived, listed))
    }
}

/// The copies that are late only for being dated back behind their keepers' marks. Every lap lists
/// them until the marks cover more, so they are left to one that reads enough keepers for that.
pub fn stale(findings: &[(NodeId, Finding)], marks: &Marks) -> Set<Key> {
    let listed =
        findings.iter().flat_map(|(keeper, it)| it.late.iter().map(move |it| (keeper, it)));
    let (stale, fresh): (Vec<_>, Vec<_>) = listed.partition(|(keeper, (_, arrived))| {
        Came::of(*arrived) == Came::Backdated && Some(*arrived) <= marks.get(*keeper)
    });
    let fresh: Set<Key> = fresh.into_iter().map(|it| it.1.0).collect();
    stale.into_iter().map(|it| it.1.0).filter(|key| !fresh.contains(key)).collect()
}

/// Whether `findings` list a publish of `key` that a reader at `marks` has not passed.
pub fn is_published_anew(findings: &[(NodeId, Finding)], marks: &Marks, key: Key) -> bool {
    findings.iter().any(|(keeper, it)| {
        it.late.iter().any(|it| it.0 == key && is_unread_publish(marks, *keeper, it.1))
    })
}

fn is_unread_publish(marks: &Marks, keeper: NodeId, arrived: Stamp) -> bool {
    Came::of(arrived) == Came::Published && Some(arrived) > marks.get(keeper)
}

/// When each late message was last published, by each keeper's word. The latest may be a failed try that came late.
pub fn published(findings: &[(NodeId, Finding)]) -> Map<Key, Vec<Stamp>> {
    let mut all = Map::<Key, Vec<_>>::default();
    for &(key, arrived) in findings.iter().flat_map(|it| &it.1.late) {
        all.entry(key).or_default().push(published_since(arrived));
    }
    all
}

/// Whether no listed arrival came more than `span` after `time`.
fn is_within(span: Duration, time: Stamp, listed: &[(NodeId, Stamp)]) -> bool {
    listed.iter().all(|listed| listed.1 - time <= span)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arrival_that_a_mark_may_have_skipped_does_not_show_that_a_later_one_was_read() {
        let (keeper, key, arrived) = (NodeId([1; 32]), Key::first_at(Stamp(1)), Stamp(1 << 40));
        let after = |seconds| arrived + Duration::from_secs(seconds);
        let copied = |seconds| after(seconds) + Duration::from_micros(6);
        for (mark, listed, read) in [
            (5, after(5), true),
            (5, copied(16), true),
            // A publish that comes so much later is a retry.
            (5, after(16), false),
            (16, after(16), false),
            (16, copied(16), false),
            (13, copied(6), false),
            (13, after(6), false),
            (16, after(1), true),
        ] {
            let mut late = Late::new(&[], Default::default(), |_| true);
            late.listed.insert(key, vec![(NodeId([2; 32]), listed)]);
            let marks = [(keeper, after(mark))].into_iter().collect();
            let cursor = Cursor::new(base::TopicId([1; 16]), key, marks);
            assert_eq!(late.was_read(&cursor, &keeper, (key, arrived)), read);
        }
    }
}
