//! Passes subscriptions and pages through the part that keeps their senders' order. Its replies wait in no queue.

use super::Core;
use crate::api::{Call, Command, Reply};
use crate::order::Action;

impl Core {
    pub(super) fn order_on_command(&mut self, call: Call, command: Command) {
        let command = self.order.handle_command(self.now.instant, call, command);
        command.into_iter().for_each(|it| self.chapters_on_command(call, it));
        self.order_flush();
    }

    pub(super) fn order_on_reply(&mut self, call: Call, reply: Reply) {
        match self.order.handle_reply(self.now.instant, call, reply) {
            Some(reply) => self.reply_to_user(call, reply),
            None => self.order_flush(),
        }
    }

    pub(super) fn order_wake(&mut self) {
        if self.order.next_wake() <= self.now.instant {
            self.order.wake(self.now.instant);
            self.order_flush();
            while self.step() {}
        }
    }

    pub(super) fn order_tick(&mut self) {
        self.order.tick(self.now, self.is_strained());
    }

    fn order_flush(&mut self) {
        while let Some(action) = self.order.poll() {
            match action {
                Action::Reply(call, reply) => self.reply_to_user(call, reply),
                Action::Command(call, command) => self.chapters_on_command(call, command),
            }
        }
    }
}
