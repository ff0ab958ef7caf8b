//! Routes the life of each link to the overlay, and its news to the other parts.

use super::Core;
use super::saved::Shelf;
use crate::health::Mismatch;
use crate::machine::{LinkId, Output};
use crate::overlay::{Action, Context, Overlay};

impl Core {
    /// Calls the overlay with what it borrows.
    pub(super) fn overlay(&mut self, call: impl FnOnce(&mut Overlay, &mut Context)) {
        let Self { now, links, ledger, gossip, overlay, .. } = self;
        call(overlay, &mut Context { now: *now, links, ledger, gossip });
    }

    pub(super) fn overlay_step(&mut self) -> bool {
        let Some(action) = self.overlay.poll() else { return false };
        match action {
            Action::Output(output) => self.out.push(output),
            Action::Opened(peer, credential) => {
                if let Some(credential) = credential {
                    let (family, link) = (credential.lineage().family, self.links.to(&peer));
                    self.out.extend(link.map(|(link, _)| Output::Member { link, family }));
                    self.transfer.handle_member_up(peer, *credential);
                }
                if let Some((id, link)) = self.links.to(&peer) {
                    self.clocks.handle_link_up(self.now, id, link);
                }
                self.keeper_link_up(peer);
                self.bells.handle_link_up(self.now.instant, &peer);
            }
            Action::Closed(id, link) => {
                self.transfer_link_down(id, &link);
                self.streams_link_down(id, &link);
                self.clocks.handle_link_down(id);
                self.standstill.handle_link_down(id);
                self.overlay(|overlay, cx| overlay.on_closed(cx, &link));
                self.keeper_link_down(link.peer);
            }
            Action::Moved(address) => self.twin.set_address(address),
            Action::Replay(id, frame) => self.on_frame(id, frame),
            Action::Probe(id) => self.probe(id),
            Action::Unanswered(address) => self.on_unanswered(address),
            Action::Outdated(address) => {
                self.mismatches.note(self.now.instant, address, Mismatch::Outdated)
            }
            Action::Shortcut(id) => self.streams_on_shortcut(id),
            Action::Revoked(call, result) => self.on_revoked(call, result),
            Action::SavePartners(value) => self.save(Shelf::Partners, &[], Some(value)),
            Action::SaveSigners(value) => self.save(Shelf::Signers, &[], Some(value)),
            Action::SaveCopy { key, value } => self.save(Shelf::Copies, &key, value),
            Action::SaveDeposit { owner, value } => self.save(Shelf::Deposits, &owner.0, value),
        }
        true
    }

    pub(super) fn overlay_tick(&mut self) {
        self.dial_soon();
        if !self.is_strained() {
            self.overlay(Overlay::vet);
        }
        self.overlay(Overlay::tick);
        if self.keeper.as_ref().is_some_and(|it| it.replica().lacks_past())
            && !self.twin.stands_by()
        {
            self.overlay(Overlay::announce_setback);
        }
        let stays = self.keeper.as_ref().is_some_and(|it| {
            !it.is_leaving() && it.disk_fault().is_none_or(|fault| fault == store::DiskFault::Full)
        });
        self.overlay(|overlay, cx| overlay.roll_call_tick(cx, stays));
        let serves = |link| self.standstill.of(link).is_empty();
        self.overlay.hearsay_tick(self.now.instant, (&self.links, self.gossip.directory()), serves);
    }

    /// The stores that the keeper needs links to may have changed.
    pub(super) fn dial_soon(&mut self) {
        self.overlay.set_wanted(self.now.instant, self.keeper_wants().collect());
    }

    pub(super) fn want_shortcut(&mut self, store: base::NodeId) {
        self.overlay.want_shortcut(self.now.instant, &self.links, store);
    }

    /// Whether this node's directory is the network's, as far as it can tell.
    pub(super) fn is_informed(&self) -> bool {
        self.gossip.is_synced()
    }

    pub(super) fn close(&mut self, id: LinkId, why: &str) {
        self.overlay(|overlay, cx| overlay.close(cx, id, why));
    }
}
