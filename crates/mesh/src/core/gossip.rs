//! Routes what the directory's gossip wants done.

use super::Core;
use super::saved::Shelf;
use crate::api::{Call, Reply};
use crate::machine::Output;
use crate::overlay::Overlay;
use crate::wire::frame::Frame;

impl Core {
    pub fn directory(&self) -> &membership::Directory {
        self.gossip.directory()
    }

    pub(super) fn gossip_step(&mut self) -> bool {
        self.gossip.poll().map(|action| self.for_gossip(action)).is_some()
    }

    pub(super) fn revoke(&mut self, call: Call, revocation: membership::Revocation) {
        self.overlay(|overlay, cx| overlay.revoke(cx, call, revocation));
    }

    /// It is confirmed only once it is on disk and another store has it, so that it outlasts this node.
    pub(super) fn on_revoked(&mut self, call: Call, result: Result<(), membership::Error>) {
        if result.is_err() {
            return self.reply(call, Reply::Revoked(result));
        }
        while self.gossip_step() {}
        self.confirm_once_saved(call);
    }

    fn for_gossip(&mut self, action: membership::Action) {
        match action {
            membership::Action::Send { peer, note } => {
                self.send_to(&peer, Frame::Gossip(Box::new(note)))
            }
            membership::Action::Save { key, value } => self.save(Shelf::Directory, &key, value),
            membership::Action::Changed => {
                self.out.push(Output::Directory(self.directory().clone()));
                self.keeper_on_directory();
                self.overlay(Overlay::on_directory);
                self.dial_soon();
            }
        }
    }
}
