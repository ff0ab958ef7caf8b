//! Passes users' commands and their replies through the table of open calls, and the chapters.

use base::{Rate, Refusal};

use super::Core;
use super::saved::Shelf;
use crate::api::{Call, Command, Reply};
use crate::calls::Owed;
use crate::chapters::{Action, Chapters, Context};
use crate::keeper::Keeper;
use crate::machine::Output;

impl Core {
    pub(super) fn chapters(&mut self) -> (&mut Chapters, Context<'_>) {
        let carrying = self.keeper.as_deref().map_or(Rate::new(0.0, 0.0), Keeper::carrying_rate);
        let cx =
            Context { now: self.now, id: self.id, directory: self.gossip.directory(), carrying };
        (&mut self.chapters, cx)
    }

    pub(super) fn on_user_command(&mut self, call: Call, command: Command) {
        self.calls.on_command(call, &command);
        let (sender, record, was_tried) = match command {
            Command::Publish(record) => (call.user(), record, false),
            Command::PublishAs(sender, record) => (sender, record, false),
            Command::Retry(record) => (call.user(), record, true),
            other => return self.order_on_command(call, other),
        };
        self.lines.add(self.now, (call, sender), record, was_tried);
    }

    pub(super) fn chapters_on_command(&mut self, call: Call, command: Command) {
        let (chapters, cx) = self.chapters();
        if let Some(command) = chapters.handle_command(&cx, call, command) {
            self.on_command(call, command);
        }
    }

    pub(super) fn reply(&mut self, call: Call, reply: Reply) {
        let (chapters, cx) = self.chapters();
        if let Some(reply) = chapters.handle_reply(&cx, call, reply) {
            self.order_on_reply(call, reply);
        }
    }

    pub(super) fn chapters_step(&mut self) -> bool {
        let Some(action) = self.chapters.poll(self.now.instant) else { return false };
        match action {
            Action::Reply(call, reply) => self.order_on_reply(call, reply),
            Action::Command(call, command) => self.on_command(call, command),
            Action::Outset(call, outset) => self.streams.set_outset(call, outset),
            Action::Republish { call, record, deadline } => {
                let (client, mut cx, _) = self.client();
                client.republish(&mut cx, call, record, deadline);
            }
            Action::Consult { call, work, all } => {
                let is_pointer = !work.is_read() && work.topic().is_contents();
                self.counters.chapters_named += u64::from(is_pointer);
                let (client, mut cx, _) = self.client();
                client.consult(&mut cx, call, work, all);
            }
            Action::SaveStray(key, value) => self.save(Shelf::Strays, &key, value),
        }
        true
    }

    /// Refuses the calls that no part has answered in time.
    pub(super) fn calls_tick(&mut self) {
        for (call, owed) in self.calls.tick() {
            self.out.push(Output::Lapsed(call));
            self.order_on_reply(call, owed.refusal(Refusal::Unreachable));
            if owed != Owed::Published {
                self.on_user_command(call, Command::Unsubscribe);
            }
        }
    }

    pub(super) fn reply_to_user(&mut self, call: Call, mut reply: Reply) {
        if let Reply::Published(result) = &reply {
            for sharer in self.lines.on_answered(self.now.instant, call, result.is_ok()) {
                self.reply_to_user(sharer, Reply::Published(result.clone()));
            }
        }
        if self.calls.on_reply(call, &reply) {
            self.ledger_on_reply(&mut reply);
            self.out.push(Output::Reply { call, reply });
        }
    }
}
