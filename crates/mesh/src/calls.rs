//! The answers that this node owes its users.
//!
//! Every part answers its own calls in time. Should one fail to, the call is refused here, since its
//! user holds a turn and memory until then.

use base::{Map, Refusal};

use crate::api::{Call, Command, DEADLINE, Reply};

/// A call's time and a second more, at two ticks a second. Ticks stand still while the process
/// does, so after a pause the parts have their turn first.
const PATIENCE: u64 = 2 * (DEADLINE.as_secs() + 1) + 1;

/// The kinds of answer that may have to be waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Owed {
    Published,
    Page,
    Subscribed,
}

impl Owed {
    pub fn refusal(self, reason: Refusal) -> Reply {
        match self {
            Self::Published => Reply::Published(Err(reason)),
            Self::Page => Reply::Page(Err(reason)),
            Self::Subscribed => Reply::Subscribed(Err(reason)),
        }
    }
}

#[derive(Default)]
pub struct OpenCalls {
    ticks: u64,
    /// The tick before the last such command of a call, and how many are unanswered.
    open: Map<(Call, Owed), (u64, usize)>,
}

impl OpenCalls {
    pub fn on_command(&mut self, call: Call, command: &Command) {
        match command {
            _ if command.published().is_some() => self.add(call, Owed::Published),
            Command::History { .. } | Command::More { .. } => self.add(call, Owed::Page),
            // It takes the place of an earlier one.
            Command::Subscribe { .. } | Command::Listen { .. } => {
                self.open.insert((call, Owed::Subscribed), (self.ticks, 1));
            }
            Command::Resume { .. } | Command::Unsubscribe => {
                self.open.swap_remove(&(call, Owed::Subscribed));
            }
            _ => {}
        }
    }

    fn add(&mut self, call: Call, owed: Owed) {
        let entry = self.open.entry((call, owed)).or_default();
        *entry = (self.ticks, entry.1 + 1);
    }

    /// Returns false for the answer to a call that has been refused here.
    pub fn on_reply(&mut self, call: Call, reply: &Reply) -> bool {
        let owed = match reply {
            Reply::Published(_) => Owed::Published,
            Reply::Page(_) => Owed::Page,
            Reply::Subscribed(_) => Owed::Subscribed,
            _ => return true,
        };
        match self.open.swap_remove(&(call, owed)) {
            Some((tick, count @ 2..)) => _ = self.open.insert((call, owed), (tick, count - 1)),
            Some(_) => {}
            // A subscription also ends with this.
            None => return owed == Owed::Subscribed,
        }
        true
    }

    /// Call twice a second. Returns the answers that are overdue, which must now be given.
    pub fn tick(&mut self) -> Vec<(Call, Owed)> {
        self.ticks += 1;
        self.open.shrink_to(2 * self.open.len() + 8);
        let overdue = self.open.iter().filter(|(_, (tick, _))| self.ticks - tick >= PATIENCE);
        overdue.flat_map(|(&owed, &(_, count))| std::iter::repeat_n(owed, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use base::Topic;

    use super::*;

    const CALL: Call = Call { session: 1, number: 2 };
    const MORE: Command = Command::More { limit: 1, max_bytes: 1 };

    #[test]
    fn a_call_that_no_part_answers_is_due_within_ten_seconds_and_answered_once() {
        let (mut calls, refusal) = (OpenCalls::default(), Owed::Page.refusal(Refusal::Unreachable));
        calls.on_command(CALL, &MORE);
        calls.on_command(CALL, &MORE);
        assert!(calls.on_reply(CALL, &refusal));
        assert!((0..18).all(|_| calls.tick().is_empty()));
        assert_eq!(calls.tick(), [(CALL, Owed::Page)]);
        assert_eq!([(); 2].map(|()| calls.on_reply(CALL, &refusal)), [true, false]);
        assert!(calls.tick().is_empty());
    }

    #[test]
    fn a_user_that_unsubscribes_is_still_owed_its_page_and_nothing_else() {
        let mut calls = OpenCalls::default();
        calls.on_command(CALL, &Command::Listen { topic: Topic::new("general").unwrap() });
        calls.on_command(CALL, &MORE);
        calls.on_command(CALL, &Command::Unsubscribe);
        assert_eq!((0..19).flat_map(|_| calls.tick()).collect::<Vec<_>>(), [(CALL, Owed::Page)]);
    }
}
