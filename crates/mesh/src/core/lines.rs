//! Routes the publishes that leave their lines.

use base::Refusal;

use super::Core;
use crate::api::Reply;
use crate::lines::Departure;

impl Core {
    pub(super) fn lines_wake(&mut self) {
        let now = self.now.instant;
        if self.lines.next_wake(now) > now {
            return;
        }
        while let Some(flight) = self.lines.take_flight(now, |it| self.chapters.has_book(it)) {
            for Departure { call, record, deadline, is_hopeless } in flight {
                let verdict = self.clocks.check(self.now, &self.links, self.gossip.directory());
                match verdict.and(if is_hopeless { Err(Refusal::Unreachable) } else { Ok(()) }) {
                    Err(reason) => self.reply(call, Reply::Published(Err(reason))),
                    Ok(()) => {
                        let (chapters, cx) = self.chapters();
                        let record = chapters.place(&cx, call, record, deadline);
                        let (client, mut cx, _) = self.client();
                        client.publish(&mut cx, call, record, deadline);
                    }
                }
            }
        }
        // What placing them has asked for goes first, as it would after a command.
        while self.step() {}
    }
}
