//! Routes the publishes that leave their lines.

use base::Refusal;

use super::Core;
use crate::api::Reply;
use crate::lines::Departure;

impl Core {
    pub(super) fn lines_wake(&mut self) {
        let now = self.now.instant;
        while let Some(flight) = self.lines.take_flight(now, |it| self.chapters.has_book(it)) {
            for (at, departure) in flight.into_iter().enumerate() {
                let Departure { call, record, deadline, is_hopeless } = departure;
                let verdict = self.clocks.check(self.now, &self.links, self.gossip.directory());
                match verdict.and(if is_hopeless { Err(Refusal::Unreachable) } else { Ok(()) }) {
                    Err(reason) => self.reply(call, Reply::Published(Err(reason))),
                    Ok(()) => {
                        let (chapters, cx) = self.chapters();
                        let record = chapters.place(&cx, call, record, deadline);
                        let (client, mut cx, _) = self.client();
                        client.publish(&mut cx, (call, record), deadline, at > 0);
                    }
                }
            }
        }
    }
}
