//! Dishonest nodes, for test networks. Each is the honest core behind a filter that drops, forges
//! or answers some of its frames, so the same adversary runs in a real process and in simulation.

mod discarder;
mod forgetter;
mod liar;
mod miser;
mod non_signer;
mod sybil;

use std::collections::VecDeque;

use base::{Instant, Now};
use mesh::proof::Proof;
use mesh::{Core, Frame, Input, Machine, Output};

use crate::workload::AdversaryKind;

/// The frame that claims `slot` of request `id`, as if from its keeper.
pub fn claim(id: u64, slot: u8, proof: Proof) -> Frame {
    let (queued, grant) = (<_>::default(), mesh::frame::Grant::OPEN);
    Frame::Done { id, slot, relays: 0, queued, grant, proof, reading: None, has_express: false }
}

/// Makes `core` behave as `kind`.
///
/// A taker is the honest core, whose operator runs no store. A sybil is a freeloader without an invitation. Its identity is part of its transport, so
/// whoever runs it throws the node away and starts the next.
pub fn wrap(kind: AdversaryKind, mut core: Core) -> Box<dyn Machine> {
    core.disregard_line();
    let core = Box::new(core);
    match kind {
        AdversaryKind::Freeloader => filter(core, miser::Miser::freeloader()),
        AdversaryKind::Sybil => {
            filter(filter(core, miser::Miser::freeloader()), sybil::Sybil::default())
        }
        AdversaryKind::MinimalServer => filter(core, miser::Miser::minimal_server()),
        AdversaryKind::Taker => core,
        AdversaryKind::Liar => filter(core, liar::Liar::new()),
        AdversaryKind::NonSigner => filter(core, non_signer::NonSigner::default()),
    }
}

/// Makes a store acknowledge every message and keep none.
pub fn discarder(core: Core) -> Box<dyn Machine> {
    filter(Box::new(core), discarder::Discarder)
}

/// Makes a store keep each message for only this long.
pub fn forgetter(core: Core, keeps: std::time::Duration) -> Box<dyn Machine> {
    filter(Box::new(core), forgetter::Forgetter(keeps))
}

/// Stands between a machine and its shell. By default it passes everything on.
pub trait Filter: Send + 'static {
    fn on_input(&mut self, _now: Now, input: Input, pass: &mut Pass) {
        pass.inward(input);
    }

    fn on_output(&mut self, _now: Now, output: Output, pass: &mut Pass) {
        pass.outward(output);
    }
}

/// Where a [`Filter`] sends what it lets through or makes up.
pub struct Pass<'a> {
    inputs: VecDeque<Input>,
    outputs: &'a mut Vec<Output>,
}

impl Pass<'_> {
    pub fn inward(&mut self, input: Input) {
        self.inputs.push_back(input);
    }

    pub fn outward(&mut self, output: Output) {
        self.outputs.push(output);
    }
}

/// Puts `filter` in front of `machine`.
pub fn filter(machine: Box<dyn Machine>, filter: impl Filter) -> Box<dyn Machine> {
    Box::new(Filtered { machine, filter })
}

struct Filtered<F> {
    machine: Box<dyn Machine>,
    filter: F,
}

impl<F: Filter> Machine for Filtered<F> {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let (mut pass, mut produced) = (Pass { inputs: VecDeque::new(), outputs: out }, Vec::new());
        self.filter.on_input(now, input, &mut pass);
        while let Some(input) = pass.inputs.pop_front() {
            self.machine.handle(now, input, &mut produced);
            produced.drain(..).for_each(|output| self.filter.on_output(now, output, &mut pass));
        }
    }

    fn next_wake(&self) -> Instant {
        self.machine.next_wake()
    }
}
