//! How two ledgers agree on a checkpoint.
//!
//! ```text
//! lower id                     higher id
//!          ---- Ask ------->              only if the lower id wants news of the higher's totals
//!          <--- Tally ------              only if the higher id has any, or was asked
//! save     ---- Propose --->
//!          <--- Accept -----   save
//! save
//! ```
//!
//! Only a side's own word raises the totals that count against it, and it saves them before it signs.
//! One proposal is open at a time, and a link that drops abandons it.

use std::mem;
use std::sync::Arc;

use base::{Identity, NetworkId, NodeId, Signature};

use crate::{Checkpoint, Note, Tally, Violation, signed_bytes};

/// This node, as a party to checkpoints.
pub(crate) struct Signer {
    pub identity: Arc<Identity>,
    pub id: NodeId,
    pub network: NetworkId,
}

impl Signer {
    fn sign(&self, peer: NodeId, totals: &[Tally; 2]) -> Signature {
        self.identity.sign(&signed_bytes(self.network, self.id, peer, totals))
    }

    fn check(&self, peer: NodeId, totals: &[Tally; 2], theirs: Signature) -> Result<(), Violation> {
        let valid = peer.verify(&signed_bytes(self.network, self.id, peer, totals), &theirs);
        valid.then_some(()).ok_or(Violation::BadSignature)
    }
}

/// Totals with the lower id's signature.
struct Proposal {
    totals: [Tally; 2],
    signature: Signature,
}

impl Proposal {
    fn complete(&self, countersignature: Signature) -> Checkpoint {
        Checkpoint { totals: self.totals, signatures: [self.signature, countersignature] }
    }
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    // The lower id's phases.
    Asked,
    SavingProposal(Box<Proposal>),
    Proposed(Box<Proposal>),
    /// The higher id's.
    Received(Box<Proposal>),
    SavingCheckpoint,
}

/// How much a checkpoint is wanted for.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Want {
    #[default]
    Nothing,
    OurTotals,
    BothTotals,
}

/// What the account must do next for the exchange.
pub(crate) enum Step {
    Wait,
    /// A signature is due, but may not be made yet.
    Later,
    Send(Note),
    /// We have signed a proposal. Save, then call [`Exchange::on_synced`].
    Proposed,
    /// We have completed a checkpoint. Apply it, save, then call [`Exchange::on_synced`].
    Countersigned(Checkpoint),
}

pub(crate) struct Exchange {
    peer: NodeId,
    lower: bool,
    /// The newest checkpoint on disk. No other is ever shown, so no crash takes one back.
    durable: Option<Box<Checkpoint>>,
    unsynced: Option<Box<Checkpoint>>,
    /// The peer's totals in the checkpoint that it showed, which ours may not cover.
    shown: Tally,
    phase: Phase,
    /// The higher id's tally, from its sending or arrival until a proposal has it.
    offer: Option<Box<Tally>>,
    wanted: Want,
    /// The last link ended while the peer may have had a newer checkpoint than we show.
    cut_short: bool,
}

impl Exchange {
    pub fn new(own: NodeId, peer: NodeId, durable: Option<Checkpoint>) -> Self {
        let (lower, shown, phase) = (own < peer, Tally::default(), Phase::Idle);
        let durable = durable.map(Box::new);
        let (unsynced, offer, wanted, cut_short) = Default::default();
        Self { peer, lower, durable, unsynced, shown, phase, offer, wanted, cut_short }
    }

    pub fn durable(&self) -> Option<Checkpoint> {
        self.durable.as_deref().copied()
    }

    pub fn is_lower(&self) -> bool {
        self.lower
    }

    pub fn has_checkpoint(&self) -> bool {
        self.durable.is_some() || self.unsynced.is_some()
    }

    pub fn newest(&self) -> Option<Checkpoint> {
        self.unsynced.as_deref().copied().or(self.durable())
    }

    pub fn may_be_behind(&self) -> bool {
        self.cut_short || self.unsynced.is_some() || matches!(self.phase, Phase::Proposed(_))
    }

    /// Our tally and the peer's, in that order.
    pub fn sides(&self, checkpoint: &Checkpoint) -> (Tally, Tally) {
        let [lower, higher] = checkpoint.totals;
        if self.lower { (lower, higher) } else { (higher, lower) }
    }

    fn theirs(&self, checkpoint: Option<Checkpoint>) -> Tally {
        checkpoint.map(|it| self.sides(&it).1).unwrap_or_default()
    }

    /// Asks for a checkpoint that starts after this call.
    pub fn want(&mut self, want: Want) {
        self.wanted = self.wanted.max(want);
    }

    /// Compares the valid checkpoint that the peer showed with ours. True if we adopt it.
    pub fn on_open(&mut self, shown: Option<Checkpoint>) -> bool {
        (self.shown, self.cut_short) = (self.theirs(shown), false);
        let totals = |checkpoint: Option<Checkpoint>| checkpoint.map(|it| it.totals);
        if totals(shown) == totals(self.newest()) {
            return false;
        }
        let held = totals(self.newest()).unwrap_or_default();
        let newer = shown.filter(|it| it.totals[0].covers(held[0]) && it.totals[1].covers(held[1]));
        match newer {
            Some(checkpoint) => self.unsynced = Some(Box::new(checkpoint)),
            // Ours is newer, or neither covers the other. A fresh checkpoint settles both cases.
            None => self.want(Want::BothTotals),
        }
        newer.is_some()
    }

    /// Drops a checkpoint that is not yet on disk, too. Our next greeting may leave before it is,
    /// and the peer can be held only to what it was shown.
    pub fn on_close(&mut self) {
        self.cut_short = self.may_be_behind();
        let unfinished = self.unsynced.take().is_some() | self.offer.take().is_some();
        if !matches!(mem::take(&mut self.phase), Phase::Idle) || unfinished {
            self.want(Want::BothTotals);
        }
    }

    /// Takes in a note. Returns the checkpoint that it completes, if any. `ours` is our live tally.
    pub fn on_note(
        &mut self,
        signer: &Signer,
        note: Note,
        ours: Tally,
    ) -> Result<Option<Checkpoint>, Violation> {
        match (note, &self.phase) {
            (Note::Ask, Phase::Idle) if !self.lower && self.offer.is_none() => {
                self.want(Want::OurTotals)
            }
            // It crossed the tally that we volunteered.
            (Note::Ask, _) if !self.lower => {}
            (Note::Tally(tally), _) if self.lower => {
                if !tally.in_range() {
                    return Err(Violation::BadTotals);
                }
                self.offer = Some(Box::new(tally.join(self.known())));
            }
            (Note::Propose { totals, signature }, Phase::Idle) if !self.lower => {
                let [theirs, own] = totals;
                let signed = self.newest().map(|it| self.sides(&it).0).unwrap_or_default();
                let grows = theirs.covers(self.known()) && own.covers(signed);
                if !(grows && theirs.in_range() && ours.covers(own)) {
                    return Err(Violation::BadTotals);
                }
                signer.check(self.peer, &totals, signature)?;
                self.offer.take_if(|offer| own.covers(**offer));
                self.phase = Phase::Received(Box::new(Proposal { totals, signature }));
            }
            (Note::Accept { signature }, Phase::Proposed(proposal)) => {
                signer.check(self.peer, &proposal.totals, signature)?;
                let checkpoint = proposal.complete(signature);
                (self.unsynced, self.phase) = (Some(Box::new(checkpoint)), Phase::Idle);
                return Ok(Some(checkpoint));
            }
            _ => return Err(Violation::OutOfTurn),
        }
        Ok(None)
    }

    /// Moves on as far as it can without the peer or the disk.
    pub fn step(&mut self, signer: &Signer, ours: Tally, may_sign: bool) -> Step {
        let (offered, wanted) = (self.offer.is_some(), self.wanted);
        let proposes = self.lower && (offered || wanted == Want::OurTotals);
        match &self.phase {
            Phase::Received(_) if !may_sign => Step::Later,
            Phase::Received(proposal) => {
                let checkpoint = proposal.complete(signer.sign(self.peer, &proposal.totals));
                (self.unsynced, self.phase) = (Some(Box::new(checkpoint)), Phase::SavingCheckpoint);
                Step::Countersigned(checkpoint)
            }
            Phase::Asked if !offered => Step::Wait,
            Phase::Idle | Phase::Asked if proposes && !may_sign => Step::Later,
            Phase::Idle | Phase::Asked if proposes => {
                let totals = [ours, self.known()];
                let signature = signer.sign(self.peer, &totals);
                self.phase = Phase::SavingProposal(Box::new(Proposal { totals, signature }));
                self.offer = None;
                if wanted == Want::OurTotals {
                    self.wanted = Want::Nothing;
                }
                Step::Proposed
            }
            Phase::Idle if wanted != Want::Nothing && !offered => {
                self.wanted = Want::Nothing;
                if self.lower {
                    self.phase = Phase::Asked;
                    return Step::Send(Note::Ask);
                }
                self.offer = Some(Box::new(ours));
                Step::Send(Note::Tally(ours))
            }
            _ => Step::Wait,
        }
    }

    /// The account's last save is on disk. Returns the signature that waited for it.
    pub fn on_synced(&mut self) -> Option<Note> {
        self.durable = self.unsynced.take().or(self.durable.take());
        let (phase, note) = match mem::take(&mut self.phase) {
            Phase::SavingProposal(proposal) => {
                let Proposal { totals, signature } = *proposal;
                (Phase::Proposed(proposal), Some(Note::Propose { totals, signature }))
            }
            Phase::SavingCheckpoint => {
                (Phase::Idle, self.durable().map(|it| Note::Accept { signature: it.signatures[1] }))
            }
            phase => (phase, None),
        };
        self.phase = phase;
        note
    }

    /// The most that the peer has said of its own totals.
    pub fn known(&self) -> Tally {
        let offered = self.offer.as_deref().filter(|_| self.lower).copied().unwrap_or_default();
        self.shown.join(self.theirs(self.newest())).join(offered)
    }
}
