//! Routes the publishes that wait their turn.

use super::Core;
use crate::api::{Command, DEADLINE, Reply};
use crate::turns::Flight;

impl Core {
    pub(super) fn turns_wake(&mut self) {
        while let Some(Flight { publishes, deadline }) = self.turns.take_flight() {
            let mut placed = Vec::new();
            for (call, record) in publishes {
                let (chapters, cx) = self.chapters();
                if let Some(Command::Publish(record)) =
                    chapters.handle_command(&cx, call, Command::Publish(record))
                    && self.may_publish(call)
                {
                    placed.push((call, record));
                }
            }
            let (client, mut cx, _) = self.client();
            // A lone publish has no order to keep, so it can share a bundle, if it has all of a bundle's time.
            let can_share = placed.len() == 1 && deadline >= cx.net.now + DEADLINE;
            match placed.pop_if(|_| can_share) {
                Some((call, record)) => client.publish(&mut cx, call, record),
                None => client.publish_together(&mut cx, placed, deadline),
            }
        }
    }

    pub(super) fn turns_tick(&mut self) {
        for call in self.turns.take_overdue(self.now.instant) {
            self.reply(call, Reply::Published(Err(base::Refusal::Unreachable)));
        }
    }
}
