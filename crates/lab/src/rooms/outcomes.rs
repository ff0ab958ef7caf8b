//! What has become of each act, and the check of all that each user is told.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use checker::{Violation, Violations};
use client::Id;

use super::script::{Act, Deed, Room, user_name};
use super::socket::{Counts, Message, Reacted, Updates};

/// A node counts no further.
const MAX_UNREAD: usize = 999;

pub struct Outcomes {
    pub acts: Vec<Act>,
    pub rooms: Vec<Room>,
    pub outcomes: Vec<Outcome>,
    /// The acts that are reactions, by their messages and their users' names.
    reactions: HashMap<(Id<16>, String), usize>,
    /// The users from this one up are on the other node.
    first_other: u32,
    pub start: Instant,
    /// From each act's time: to the answer of a send and of a mark, and to a delivery on the measured node.
    pub sends: Vec<Duration>,
    pub marks: Vec<Duration>,
    pub deliveries: Vec<Duration>,
    pub frames: u64,
    pub refusals: u64,
    pub violations: Violations,
}

#[derive(Clone, Default)]
pub struct Outcome {
    pub state: State,
    /// The act of the message that it answers, reacts to or marks, with its id and position.
    pub about: Option<(usize, Id<16>, u64)>,
    id: Option<Id<16>>,
    /// On the measured node and on the other.
    positions: [Option<u64>; 2],
    hearers: Vec<u32>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    #[default]
    Open,
    /// There was nothing to react to or to mark.
    Skipped,
    Refused,
    Done,
}

/// What one user has had of one room.
pub struct Inbox {
    room: u32,
    /// As the run began.
    first: Counts,
    /// The positions of others' messages since then, and whether each mentions the user.
    unread: VecDeque<(u64, bool)>,
    mentions: usize,
    read: u64,
    /// As in [`Outcome::about`].
    pub last: Option<(usize, Id<16>, u64)>,
}

pub type Inboxes = HashMap<Id<16>, Inbox>;

impl Inbox {
    pub fn new(room: u32, first: Counts) -> Self {
        Self { room, first, unread: VecDeque::new(), mentions: 0, read: first.read, last: None }
    }

    /// Those that are right if the user has read up to there.
    fn counts(&mut self, read: u64) -> Counts {
        self.read = self.read.max(read);
        while let Some((_, mentions)) = self.unread.pop_front_if(|it| it.0 <= read) {
            self.mentions -= usize::from(mentions);
        }
        let old = |count| if self.read == self.first.read { count } else { 0 };
        Counts {
            room: self.first.room,
            read: self.read,
            unread: MAX_UNREAD.min(old(self.first.unread) + self.unread.len()),
            mentions: MAX_UNREAD.min(old(self.first.mentions) + self.mentions),
        }
    }
}

impl Outcomes {
    pub fn new(rooms: Vec<Room>, acts: Vec<Act>, first_other: u32) -> Self {
        let (outcomes, start) = (vec![Outcome::default(); acts.len()], Instant::now());
        let (reactions, sends, marks, deliveries, frames, refusals, violations) =
            Default::default();
        Self {
            acts,
            rooms,
            outcomes,
            reactions,
            first_other,
            start,
            sends,
            marks,
            deliveries,
            frames,
            refusals,
            violations,
        }
    }

    pub fn age(&self, act: usize) -> Duration {
        self.start.elapsed().saturating_sub(self.acts[act].at)
    }

    /// False if its user has reacted to that message already.
    pub fn begin_reaction(&mut self, act: usize, message: Id<16>) -> bool {
        *self.reactions.entry((message, user_name(self.acts[act].user))).or_insert(act) == act
    }

    pub fn on_updates(&mut self, user: u32, inboxes: &mut Inboxes, updates: &Updates) {
        self.frames += u64::from(user < self.first_other);
        self.check(!updates.rebuilt, Violation::Garbled, || "`rebuilt` with no fault".into());
        for message in &updates.messages {
            let act = self.identify(user, message);
            let Some((act, inbox)) = act.zip(inboxes.get_mut(&message.room)) else {
                self.violations.add(Violation::Forged, || message.text.to_string());
                continue;
            };
            self.check(self.acts[act].room == inbox.room, Violation::Forged, || {
                format!("the room of {act}")
            });
            let before = inbox.last.replace((act, message.id, message.position));
            let is_next = before.is_none_or(|it| it.2 < message.position);
            self.check(is_next, Violation::BadPage, || format!("message {act} is out of order"));
            if self.acts[act].user != user {
                inbox.unread.push_back((message.position, message.mentions_me));
                inbox.mentions += usize::from(message.mentions_me);
            }
            self.hear(user, act);
        }
        for Reacted { room, message, name, on } in &updates.reactions {
            match self.reactions.get(&(message.id, name.clone())) {
                Some(&act) if *on && inboxes.contains_key(room) => self.hear(user, act),
                _ => self.violations.add(Violation::Forged, || format!("a reaction of {name}")),
            }
        }
        for counts in updates.unread.iter().filter(|_| !updates.more) {
            let right = inboxes.get_mut(&counts.room).map(|it| it.counts(counts.read));
            self.check(right == Some(*counts), Violation::Garbled, || {
                format!("{counts:?} for {right:?}")
            });
        }
    }

    /// Checks a message as `user` is shown it, and returns its act if it has one.
    pub fn identify(&mut self, user: u32, message: &Message) -> Option<usize> {
        let number: usize = message.text.split(' ').next()?.parse().ok()?;
        let Act { user: author, deed: Deed::Say { text, mentions, .. }, .. } =
            self.acts.get(number)?
        else {
            return None;
        };
        let outcome = &mut self.outcomes[number];
        let answered = outcome.about.map(|it| self.acts[it.0].user);
        let is_true = *text == message.text
            && message.name.strip_prefix('u')?.parse() == Ok(*author)
            && message.reply_to.as_ref().map(|it| it.id) == outcome.about.map(|it| it.1)
            && message.mentions_me
                == (user != *author && [*mentions, answered].contains(&Some(user)));
        let position = &mut outcome.positions[usize::from(user >= self.first_other)];
        let is_one = *outcome.id.get_or_insert(message.id) == message.id
            && *position.get_or_insert(message.position) == message.position;
        self.check(is_true, Violation::Forged, || format!("message {number}, for user {user}"));
        self.check(is_one, Violation::TwoIds, || format!("message {number}"));
        Some(number)
    }

    fn hear(&mut self, user: u32, act: usize) {
        let is_first = !self.outcomes[act].hearers.contains(&user);
        self.check(is_first, Violation::DeliveredTwice, || format!("act {act}"));
        self.outcomes[act].hearers.extend(is_first.then_some(user));
        if user < self.first_other {
            self.deliveries.push(self.age(act));
        }
    }

    pub fn check(&mut self, holds: bool, kind: Violation, what: impl FnOnce() -> String) {
        if !holds {
            self.violations.add(kind, what);
        }
    }

    /// The acts that lack an answer, or have yet to reach somebody.
    pub fn unfinished(&self) -> impl Iterator<Item = (usize, Violation)> {
        self.acts.iter().zip(&self.outcomes).enumerate().filter_map(|(number, (act, outcome))| {
            let is_heard = matches!(act.deed, Deed::MarkRead)
                || outcome.hearers.len() == self.rooms[act.room as usize].members.len();
            match outcome.state {
                State::Open => Some((number, Violation::Silence)),
                State::Done if !is_heard => Some((number, Violation::NotDelivered)),
                _ => None,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wrong_answer_is_a_violation() {
        let (room, id) = (Id([1; 16]), Id([2; 16]));
        let message = |text: &'static str, mentions_me| Message {
            id,
            room,
            name: "u0",
            text: text.into(),
            position: 5,
            mentions_me,
            reply_to: None,
        };
        for (messages, unread, expected) in [
            (vec![message("0 hi", false)], 1, vec![]),
            (vec![], 0, vec![Violation::NotDelivered]),
            (vec![message("0 ho", false)], 1, vec![Violation::Forged]),
            (vec![message("0 hi", true)], 1, vec![Violation::Forged, Violation::Garbled]),
            (vec![message("0 hi", false)], 2, vec![Violation::Garbled]),
            (
                vec![message("0 hi", false), message("0 hi", false)],
                2,
                vec![Violation::DeliveredTwice, Violation::BadPage],
            ),
        ] {
            let deed = Deed::Say { text: "0 hi".into(), mentions: None, is_reply: false };
            let act = Act { at: Duration::ZERO, room: 0, user: 0, deed };
            let mut all =
                Outcomes::new(vec![Room { members: vec![1], is_private: true }], vec![act], 2);
            all.outcomes[0].state = State::Done;
            let none = Counts { room, read: 1, unread: 0, mentions: 0 };
            let (unread, reactions) = (vec![Counts { unread, ..none }], Vec::new());
            let updates =
                Updates { messages, reactions, unread, rebuilt: false, cursor: 1, more: false };
            all.on_updates(1, &mut [(room, Inbox::new(0, none))].into(), &updates);
            let lacking = all.unfinished().map(|it| it.1);
            assert_eq!(Vec::from_iter(all.violations.kinds().into_iter().chain(lacking)), expected);
        }
    }
}
