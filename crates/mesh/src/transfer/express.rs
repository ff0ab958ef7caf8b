//! A keeper's proof of a publish also goes straight to the origin, in one packet of no link.
//!
//! That spares the publish a trip, and a second wait for its relay's CPU. The proof shows by itself
//! that it is true. It still comes through the relay too, and only that is paid for.

use super::job::Job;
use super::{Action, Net, Proven, Transfer};
use crate::link::{LOCAL, Link};
use crate::machine::LinkId;
use crate::overlay::{Tunnel, may_name};
use crate::wire::frame::{Express, ExpressProof, Queued, Request, ReturnAddress, Work};

/// Where the proofs of a neighbour's request are to go as well, if anywhere.
pub fn return_address(from: &Link, request: &Request) -> Option<Box<ReturnAddress>> {
    let is_origin = request.work.origin() == from.peer;
    let is_shown = |ip| ip == from.reached_at.ip();
    let to = match &request.express {
        _ if !from.member || request.work.is_read() => return None,
        // An origin can have them sent only to where its own packets come from.
        Express::Wanted if is_origin => {
            ReturnAddress { address: from.address.filter(|it| is_shown(it.ip()))?, id: request.id }
        }
        // An honest origin says this only when it relays its own publish.
        Express::To(to) if !is_origin || is_shown(to.address.ip()) => **to,
        Express::No | Express::Wanted | Express::To(_) => return None,
    };
    let is_fit = may_name(from.reached_at, to.address) && Tunnel::at(to.address).is_none();
    is_fit.then(|| Box::new(to))
}

impl Transfer {
    /// What a job's request says on a link that leads across so many `relays`.
    pub(super) fn express_for(&self, job: &Job, link: LinkId, relays: u8) -> Express {
        if let Some(to) = job.bill().and_then(|bill| bill.return_address.clone()) {
            return Express::To(to);
        }
        let is_lone_publish = matches!(&job.order.work, Work::Store(bundle)
            if bundle.len() == 1 && !bundle[0].topic().is_watchers());
        // Only the relay's answer tells the gate of a queue there.
        let has_queue = self.peers.get(&link).is_some_and(|it| it.credit.is_pressed(false));
        let is_own = job.link() == LOCAL && job.order.ways.through.is_none();
        match self.member && is_own && is_lone_publish && relays > 0 && !has_queue {
            true => Express::Wanted,
            false => Express::No,
        }
    }

    /// This node's store has proven a leg of a neighbour's job.
    pub(super) fn send_express(&mut self, number: u64, proven: &Proven) {
        let Some(bill) = self.jobs.get(&number).and_then(Job::bill) else { return };
        let Some(&ReturnAddress { address, id }) = bill.return_address.as_deref() else { return };
        let queued = Queued::new(proven.queued.max(self.queue_of(bill)), bill.lane);
        let proof = ExpressProof { id, queued, proof: proven.proof };
        self.actions.push_back(Action::Express { address, proof });
    }

    /// Anybody can send these, but only a keeper that has done the work knows what opens its lock.
    pub fn handle_express(
        &mut self,
        net: &mut Net,
        ExpressProof { id, queued, proof }: ExpressProof,
    ) {
        let Some(ask) = self.asks.get(&id).filter(|it| it.own && !it.kind.is_read) else { return };
        let lock = proof.lock();
        let Some(&leg) = ask.legs.iter().find(|leg| leg.lock == lock) else { return };
        let (queued, hops) = (self.queue_behind(ask, queued), ask.tariff.relays() + 1);
        let proven = Proven { leg, proof, reading: None, asked: ask.sent, queued, hops };
        self.on_proven(net, ask.job, proven);
    }
}
