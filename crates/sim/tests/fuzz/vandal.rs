//! A node that says wrong things: its own frames changed, and others' at the wrong time and place.

use std::sync::Arc;

use base::{Identity, Map, NodeId, Now, codec};
use checker::adversary::{Filter, Pass};
use fastrand::Rng;
use mesh::frame::{Finding, Request, ShortId};
use mesh::proof::{SharedKey, Subject};
use mesh::{Frame, Input, LinkId, MAX_FRAME, Output};

use crate::mangle::mangle;

/// Frames remembered of each kind, so that the rare kinds are replayed as often as the common.
const KEPT: usize = 16;

pub struct Vandal {
    identity: Arc<Identity>,
    rng: Rng,
    /// The share of its frames that it changes. A low one lets exchanges get far first.
    zeal: f32,
    links: Map<LinkId, NodeId>,
    seen: Map<std::mem::Discriminant<Frame>, Vec<Frame>>,
}

impl Vandal {
    pub fn new(identity: Arc<Identity>, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let zeal = [0.03, 0.1, 0.3][rng.usize(..3)];
        Self { identity, rng, zeal, links: Map::default(), seen: Map::default() }
    }

    fn remember(&mut self, frame: &Frame) {
        let kind = self.seen.entry(std::mem::discriminant(frame)).or_default();
        if kind.len() == KEPT {
            kind.swap_remove(self.rng.usize(..KEPT));
        }
        kind.push(frame.clone());
    }

    fn recall(&mut self) -> Frame {
        let kind = &self.seen[self.rng.usize(..self.seen.len())];
        kind[self.rng.usize(..kind.len())].clone()
    }

    fn change(&mut self, link: LinkId, mut frame: Frame) -> Option<Frame> {
        // An answer that goes straight to its origin has no seal to break.
        if let Frame::Done { reading: Some(reading), .. } = &mut frame
            && let Ok(finding) = codec::decode::<Finding>(&reading.body)
            && self.rng.bool()
        {
            reading.body = codec::encode(&mangle(&mut self.rng, &finding, &finding)?).into();
            return Some(frame);
        }
        let other = self.recall();
        // One that does not decode is only skipped.
        let mut changed = (0..8).map_while(|_| mangle(&mut self.rng, &frame, &other));
        let mut frame = changed.find(|it| !matches!(it, Frame::Unknown(_)))?;
        if let Frame::Request(request) = &mut frame {
            self.relock(link, request);
        }
        Some(frame)
    }

    /// Makes the locks fit the changed work, so that the keeper goes on to do it.
    fn relock(&self, link: LinkId, request: &mut Request) {
        for target in &mut request.targets {
            let named = |short| self.links.values().find(|id| ShortId::from(*id) == short);
            if let Some(keeper) = target.keeper.map_or(self.links.get(&link), named)
                && let Some(key) = self.identity.shared_key(keeper).map(SharedKey)
            {
                target.lock =
                    key.proof(Subject::of(&request.work), keeper.into(), request.attempt).lock();
            }
        }
    }

    fn send_changed(&mut self, link: LinkId, frame: Frame, pass: &mut Pass) {
        // The shell closes a link that carries a longer one.
        if let Some(frame) =
            self.change(link, frame).filter(|it| codec::encoded_len(it) <= MAX_FRAME)
        {
            pass.outward(Output::Send { link, frame });
        }
    }
}

impl Filter for Vandal {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        match &input {
            Input::LinkUp { link, peer, .. } => _ = self.links.insert(*link, *peer),
            Input::LinkDown { link } => _ = self.links.swap_remove(link),
            Input::Frame { frame, .. } => self.remember(frame),
            _ => {}
        }
        pass.inward(input);
    }

    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        let Output::Send { link, frame } = output else {
            if let Output::Close { link } = &output {
                self.links.swap_remove(link);
            }
            return pass.outward(output);
        };
        self.remember(&frame);
        if self.rng.f32() >= self.zeal {
            return pass.outward(Output::Send { link, frame });
        }
        let anywhere = self.rng.choice(self.links.keys()).map_or(link, |&link| link);
        let old = self.recall();
        match self.rng.u8(..8) {
            0 => pass.outward(Output::Send { link: anywhere, frame: old }),
            1 => self.send_changed(anywhere, old, pass),
            2 => pass.outward(Output::Send { link, frame: frame.clone() }),
            3 => self.send_changed(link, frame.clone(), pass),
            _ => return self.send_changed(link, frame, pass),
        }
        pass.outward(Output::Send { link, frame });
    }
}
