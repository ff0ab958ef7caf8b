//! Routes links to this node's own key to [`Twin`], and keeps a node that stands by off the network.

use super::Core;
use crate::machine::{Input, Output};
use crate::overlay::twin::Action;
use crate::wire::frame::Frame;

impl Core {
    /// Returns the input, unless it was only for the twin.
    pub(super) fn twin_takes(&mut self, input: Input) -> Option<Input> {
        let now = self.now.instant;
        match input {
            Input::LinkUp { link, peer, address, .. } if peer == self.id => {
                self.twin.handle_link_up(now, link, address);
                return None;
            }
            Input::LinkUp { link, address, dialed, .. } if self.twin.stands_by() => {
                self.out.push(Output::Close { link });
                return dialed.then_some(Input::DialFailed { address });
            }
            Input::Frame { link, frame: Frame::Twin(claim) } if self.twin.owns(link) => {
                self.twin.handle_claim(now, link, claim);
                return None;
            }
            Input::LinkDown { link } => self.twin.handle_link_down(link),
            Input::DialFailed { address } => self.twin.handle_dial_failed(address),
            _ => {}
        }
        Some(input)
    }

    pub(super) fn twin_step(&mut self) -> bool {
        let Some(action) = self.twin.poll() else { return false };
        match action {
            Action::Dial(address) => self.out.push(Output::Dial { address, peer: Some(self.id) }),
            Action::Send(link, it) => self.out.push(Output::Send { link, frame: Frame::Twin(it) }),
            Action::Close(link) => self.out.push(Output::Close { link }),
            Action::Yield => {
                self.overlay(|overlay, cx| overlay.close_all(cx, "another process has our key"));
                self.keeper.iter_mut().for_each(|keeper| keeper.replica_mut().displaced(self.now));
            }
        }
        true
    }

    /// Fails the dials that other parts have asked for, if we stand by.
    pub(super) fn withhold_dials(&mut self) {
        if !self.twin.stands_by() {
            return;
        }
        let id = Some(self.id);
        let others = |it: &mut Output| matches!(it, Output::Dial { peer, .. } if *peer != id);
        for dial in self.out.extract_if(.., others).collect::<Vec<_>>() {
            if let Output::Dial { address, .. } = dial {
                self.route(Input::DialFailed { address });
            }
        }
    }

    pub(super) fn twin_on_directory(&mut self) {
        let elsewhere = self.listed_address().filter(|it| self.address != Some(*it));
        self.twin.handle_listing(self.now.instant, elsewhere);
    }

    /// Even our own address is called, since it may lead to the other.
    pub(super) fn look_for_twin(&mut self) {
        self.listed_address().into_iter().for_each(|it| self.twin.suspect(self.now.instant, it));
    }

    fn listed_address(&self) -> Option<std::net::SocketAddr> {
        let listed = self.gossip.directory().store(&self.id);
        listed.filter(|it| it.live && self.keeper.is_some()).map(|it| it.address)
    }
}
