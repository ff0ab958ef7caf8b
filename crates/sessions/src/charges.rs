//! What each try of a publish counts for in its user's quota and parts.
//!
//! A message counts once if it is acknowledged, or if some keeper may hold it, since the operator then
//! pays for it. Any other try that leaves the node counts only in the node's own traffic.

use base::Key;
use users::{Kind, RingPosition};

use super::clock;
use super::mailbox::MESSAGE_OVERHEAD;
use super::session::{Session, Wait};

#[derive(Clone, Copy)]
pub(super) struct Charge {
    place: RingPosition,
    bytes: usize,
    /// An earlier try counts in its place.
    is_repeat: bool,
    may_be_kept: bool,
    pub has_left: bool,
}

impl Charge {
    pub fn at(place: RingPosition) -> Self {
        Self { place, bytes: 0, is_repeat: false, may_be_kept: false, has_left: false }
    }
}

impl Session {
    /// Counts the try that call `number` is, unless it only repeats one of this `message`.
    /// Returns whether an earlier one may have left.
    pub(super) fn charge(&mut self, number: u64, message: Option<Key>, payload: usize) -> bool {
        let (counts, was_tried) = message
            .map_or((true, false), |it| self.service.tries.lock().add(clock::now().instant, it.id));
        let is_repeat = !counts;
        let Some(Wait::Publish { charge, .. }) = self.wait_of(number) else { return was_tried };
        (charge.bytes, charge.is_repeat) = (MESSAGE_OVERHEAD + payload, is_repeat);
        let Charge { place, bytes, .. } = *charge;
        if !is_repeat {
            self.user.usage.add(Kind::Publish, bytes);
            self.user.usage.add_at(clock::wall_clock(), Kind::Publish, place, bytes as i64);
        }
        was_tried
    }

    /// See [`mesh::Reply::Tried`].
    pub(super) fn on_tried(&mut self, number: u64, may_be_kept: bool) {
        let Some(Wait::Publish { charge, .. }) = self.wait_of(number) else { return };
        charge.may_be_kept |= may_be_kept;
        charge.has_left = true;
        let bytes = charge.bytes;
        self.user.usage.add_request(bytes);
    }

    pub(super) fn on_acknowledged(&self, charge: Charge) {
        if charge.is_repeat {
            self.user.usage.add_request(charge.bytes);
        }
    }

    /// Gives back what a try that has failed need not count for. One that `may_go_on` has not been answered.
    pub(super) fn refund(&mut self, number: u64, may_go_on: bool) {
        let Some(&mut Wait::Publish { charge, message, .. }) = self.wait_of(number) else { return };
        let Charge { place, bytes, may_be_kept, has_left, .. } = charge;
        if self.service.tries.lock().take_back(message.id, may_be_kept || may_go_on, has_left) {
            self.user.usage.refund(bytes);
            self.user.usage.add_at(clock::wall_clock(), Kind::Publish, place, -(bytes as i64));
        }
    }
}
