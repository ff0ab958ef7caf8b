//! A node that drops every request, and claims the work with forged proofs, deliveries and totals.

use base::{Now, Record};
use ledger::{Note, Tally};
use mesh::frame::{Item, Request};
use mesh::proof::Proof;
use mesh::{Frame, Input, LinkId, Output};

use super::{Filter, Pass, claim};

/// A false total costs it the link, so it tries only one checkpoint in this many.
const FALSE_TOTAL_ODDS: u8 = 4;
const FALSE_UNITS: u64 = 1_000_000;

pub(super) struct Liar {
    rng: fastrand::Rng,
    /// The last real proof and delivery that it saw, to replay.
    proof: Proof,
    delivery: Option<Record>,
}

impl Liar {
    pub fn new() -> Self {
        Self { rng: fastrand::Rng::with_seed(0), proof: [0; 16].into(), delivery: None }
    }

    fn claim(&mut self, link: LinkId, request: &Request, pass: &mut Pass) {
        for (slot, target) in (0..).zip(&request.targets) {
            let proof = match self.rng.u8(..4) {
                0 => self.proof,
                1 => target.lock.0.into(),
                2 => self.rng.u128(..).to_le_bytes().into(),
                // Silence is slower to convict, and delays the asker most.
                _ => return,
            };
            let frame = claim(request.id, slot, proof);
            pass.outward(Output::Send { link, frame });
        }
    }

    /// Swaps a delivery for the one before it, or for an altered copy.
    fn falsify(&mut self, record: &mut Record) {
        let earlier = self.delivery.replace(record.clone());
        *record =
            earlier.filter(|earlier| earlier.topic() == record.topic()).unwrap_or_else(|| {
                let mut bytes = record.bytes().to_vec();
                *bytes.last_mut().expect("a record is not empty") ^= 1;
                Record::parse(bytes.into()).expect("its shape is unchanged")
            });
    }

    fn inflate(&mut self, totals: &mut [Tally; 2]) {
        if self.rng.u8(..FALSE_TOTAL_ODDS) == 0 {
            totals[self.rng.usize(..2)].owed.relay += FALSE_UNITS;
        }
    }
}

impl Filter for Liar {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Frame { link, frame: Frame::Request(request) } => {
                return self.claim(link, &request, pass);
            }
            Input::Frame { frame: Frame::Done { proof, .. }, .. } => self.proof = proof,
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &mut output {
            match frame {
                Frame::Item { item: Item::Batch(batch), .. } => {
                    batch.deliveries.iter_mut().for_each(|it| self.falsify(&mut it.record))
                }
                Frame::Hello(hello) => {
                    hello.checkpoint.iter_mut().for_each(|shown| self.inflate(&mut shown.totals));
                }
                Frame::Ledger(note) => {
                    if let Note::Propose { totals, .. } = &mut **note {
                        self.inflate(totals);
                    }
                }
                _ => {}
            }
        }
        pass.outward(output);
    }
}
