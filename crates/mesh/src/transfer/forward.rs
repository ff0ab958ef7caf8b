//! Sending work towards its keepers: which way each keeper's part takes, and what comes back.
//! An origin and a relay do this in the same way.

use base::Refusal;

use super::{Action, Leg, Legs, Net, Order, Transfer, Ways, slots_of};
use crate::link::LOCAL;
use crate::machine::LinkId;
use crate::wire::frame::{Path, ShortId};

impl Transfer {
    /// Starts each leg: on our own disk, over a link to its keeper, or with the rest through a
    /// relay or two. Returns the relay that has most, and its slots.
    /// Every leg later gets an outcome.
    pub fn dispatch(
        &mut self,
        net: &mut Net,
        order: Order,
        legs: &[Leg],
        ways: Ways,
    ) -> Option<(LinkId, u8)> {
        let mut far = Legs::new();
        for &leg in legs {
            if leg.keeper == ShortId::from(&self.id) {
                let Order { owner, attempt, work } = order;
                self.actions.push_back(Action::Serve { owner, attempt, work: work.clone(), leg });
                continue;
            }
            match net.links.ready_to(leg.keeper).filter(|(id, _)| !ways.avoid.contains(id)) {
                // An origin asks a stalled keeper only for want of others. A relay tells it so.
                Some((id, _)) if self.is_stalled(id) && order.owner.link() != LOCAL => {
                    self.fail(order.owner, LOCAL, 1 << leg.slot, Refusal::Unreachable)
                }
                Some((id, _)) => self.ask(net, id, order, &[leg], Path::DIRECT.in_lane(ways.lane)),
                None => far.push(leg),
            }
        }
        let position = order.work.topic().prefix();
        self.pass_on(net, order, &far, position, ways)
    }

    /// Sends `legs` towards `position` through one relay.
    fn pass_on(
        &mut self,
        net: &mut Net,
        order: Order,
        legs: &[Leg],
        position: u64,
        ways: Ways,
    ) -> Option<(LinkId, u8)> {
        if legs.is_empty() {
            return None;
        }
        let Some((id, relays)) = self.relay_for(net, position, ways) else {
            self.fail(order.owner, LOCAL, slots_of(legs), Refusal::Unreachable);
            return None;
        };
        self.ask(net, id, order, legs, Path::new(relays, ways.relays).in_lane(ways.lane));
        Some((id, slots_of(legs)))
    }

    fn relay_for(&mut self, net: &Net, position: u64, ways: Ways) -> Option<(LinkId, u8)> {
        if net.links.cell().distance(position) > 0 {
            return self.next_hop(net, position, ways.relays, ways.avoid);
        }
        // In the topic's cell, a keeper without a link is down.
        if ways.relays == 0 || !ways.detour {
            return None;
        }
        let fellow = self.fellow_hop(
            net.now,
            net.links,
            net.ledger,
            &net.directory.group(position).keepers,
            ways.avoid,
        );
        fellow.or_else(|| self.next_hop(net, position, ways.relays, ways.avoid))
    }
}
