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
//! One proposal is open at a time. If its link drops, the higher id may hold the only copy of a
//! checkpoint, and lose its disk. So the lower id saves each proposal with its offer, and makes it again
//! on the next link. The offer's MAC shows the higher id that those totals are its own word.
//!
//! Two ends that both forget a checkpoint go on to sign others, which need not cover it. If it then comes back, it is
//! a *fork*. Each end shows its forks on the next link, and the two sign the highest of each total.

use std::mem;
use std::sync::Arc;

use base::{Identity, NetworkId, NodeId, Signature};
use serde::{Deserialize, Serialize};

use crate::checkpoint::covers;
use crate::{Checkpoint, Note, Offer, Tally, Violation, signed_bytes};

/// This node, as a party to checkpoints.
pub(crate) struct Signer {
    pub identity: Arc<Identity>,
    pub id: NodeId,
    pub network: NetworkId,
    offer_key: [u8; 32],
}

impl Signer {
    pub fn new(identity: Arc<Identity>, network: NetworkId) -> Self {
        let offer_key = blake3::derive_key("ledgerpost 2 offer key", &identity.seed());
        Self { id: identity.id(), identity, network, offer_key }
    }

    fn offer(&self, peer: NodeId, totals: [Tally; 2]) -> Offer {
        let bytes = signed_bytes(self.network, self.id, peer, &totals);
        let hash = blake3::keyed_hash(&self.offer_key, &bytes);
        Offer { totals, mac: *hash.as_bytes().first_chunk().expect("a hash is longer") }
    }

    fn has_made(&self, peer: NodeId, offer: &Offer) -> bool {
        // As numbers, the two are compared in constant time.
        u128::from_le_bytes(self.offer(peer, offer.totals).mac) == u128::from_le_bytes(offer.mac)
    }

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

/// What the lower id has proposed, until a checkpoint on its disk covers that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unanswered {
    totals: [Tally; 2],
    offer: Option<Offer>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    // The lower id's phases.
    Asked,
    /// With its offer, and whether it has been made before.
    SavingProposal(Box<(Proposal, Option<Offer>, bool)>),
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
    /// Those that `durable` does not cover, each with whether it is on disk.
    forks: Vec<(Checkpoint, bool)>,
    /// The peer's totals in the checkpoint that it showed and in the forks of either side, which ours may not cover.
    shown: Tally,
    phase: Phase,
    /// From its sending or arrival until a proposal has it.
    offer: Option<Box<Offer>>,
    unanswered: Option<Box<Unanswered>>,
    wanted: Want,
    /// The last link ended while the peer may have had a newer checkpoint than we show.
    cut_short: bool,
}

impl Exchange {
    pub fn new(own: NodeId, peer: NodeId, durable: Option<Checkpoint>) -> Self {
        let (lower, shown, phase) = (own < peer, Tally::default(), Phase::Idle);
        let durable = durable.map(Box::new);
        let (unsynced, forks, offer, unanswered, wanted, cut_short) = Default::default();
        Self {
            peer,
            lower,
            durable,
            unsynced,
            forks,
            shown,
            phase,
            offer,
            unanswered,
            wanted,
            cut_short,
        }
    }

    /// What must be saved beside the [newest](Self::newest) checkpoint.
    pub fn unanswered(&self) -> Option<Unanswered> {
        if let Phase::SavingProposal(saving) = &self.phase {
            return Some(Unanswered { totals: saving.0.totals, offer: saving.1 });
        }
        let is_open =
            |it: &Unanswered| self.newest().is_none_or(|new| !covers(&new.totals, &it.totals));
        self.unanswered.as_deref().copied().filter(is_open)
    }

    pub fn restore(&mut self, unanswered: Unanswered) {
        (self.unanswered, self.cut_short) = (Some(Box::new(unanswered)), true);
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

    /// The forks that are on disk, and if `unsynced`, the others too.
    pub fn forks(&self, unsynced: bool) -> impl Iterator<Item = Checkpoint> {
        self.forks.iter().filter(move |it| it.1 || unsynced).map(|it| it.0)
    }

    pub fn add_fork(&mut self, fork: Checkpoint, is_on_disk: bool) {
        self.forks.push((fork, is_on_disk));
    }

    /// Whether one checkpoint on disk covers `other`, or if `unsynced`, one that is on its way there.
    pub fn has(&self, other: &Checkpoint, unsynced: bool) -> bool {
        let own = if unsynced { self.newest() } else { self.durable() };
        own.into_iter().chain(self.forks(unsynced)).any(|it| it.covers(other))
    }

    /// Whether a checkpoint or a fork is on its way to disk.
    pub fn has_unsynced(&self) -> bool {
        self.unsynced.is_some() || self.forks.iter().any(|it| !it.1)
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
    /// The next one must cover the `forks` too.
    pub fn on_open(&mut self, shown: Option<Checkpoint>, forks: &[Checkpoint]) -> bool {
        (self.shown, self.cut_short) = (self.theirs(shown), false);
        for fork in forks {
            self.shown = self.shown.join(self.sides(fork).1);
            self.want(Want::BothTotals);
        }
        let totals = |checkpoint: Option<Checkpoint>| checkpoint.map(|it| it.totals);
        if totals(shown) == totals(self.newest()) {
            return false;
        }
        let held = totals(self.newest()).unwrap_or_default();
        let newer = shown.filter(|it| covers(&it.totals, &held));
        match newer {
            Some(checkpoint) => self.unsynced = Some(Box::new(checkpoint)),
            // Ours is newer, or neither covers the other. A fresh checkpoint settles both cases.
            None => self.want(Want::BothTotals),
        }
        newer.is_some()
    }

    /// Takes a valid checkpoint that we lack, while there is no link. True if it is the newest, and false if a fork.
    pub fn adopt(&mut self, checkpoint: Checkpoint) -> bool {
        let is_newest = self.newest().is_none_or(|it| checkpoint.covers(&it));
        match is_newest {
            true => self.unsynced = Some(Box::new(checkpoint)),
            false => self.add_fork(checkpoint, false),
        }
        is_newest
    }

    /// Drops a checkpoint that is not yet on disk, too. Our next greeting may leave before it is,
    /// and the peer can be held only to what it was shown.
    pub fn on_close(&mut self) {
        self.cut_short = self.may_be_behind();
        self.forks.retain(|it| it.1);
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
            (Note::Tally(offer), _) if self.lower => {
                if !offer.totals[1].in_range() {
                    return Err(Violation::BadTotals);
                }
                if self.offer.as_ref().is_none_or(|it| offer.totals[1].covers(it.totals[1])) {
                    self.offer = Some(Box::new(offer));
                }
            }
            (Note::Propose { totals, signature, offer }, Phase::Idle) if !self.lower => {
                let [theirs, own] = totals;
                // We may have forgotten our offer, but not for less of the peer's than it named.
                let binds =
                    |it: &Offer| theirs.covers(it.totals[0]) && signer.has_made(self.peer, it);
                let ours = offer.filter(binds).map_or(ours, |it| ours.join(it.totals[1]));
                let signed = self.newest().map(|it| self.sides(&it).0).unwrap_or_default();
                let grows = theirs.covers(self.known()) && own.covers(signed);
                if !(grows && theirs.in_range() && ours.covers(own)) {
                    return Err(Violation::BadTotals);
                }
                signer.check(self.peer, &totals, signature)?;
                self.offer.take_if(|offer| own.covers(offer.totals[1]));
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
        let again = self.unanswered();
        let proposes = self.lower && (offered || wanted == Want::OurTotals || again.is_some());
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
                // A proposal has one offer, so a new one waits for the next.
                let offer = again.map_or_else(|| self.offer.take().map(|it| *it), |it| it.offer);
                let totals = [ours, self.known().join(offered_by(offer.as_ref()))];
                let proposal = Proposal { totals, signature: signer.sign(self.peer, &totals) };
                let offer = offer.filter(|it| ours.covers(it.totals[0]));
                self.phase = Phase::SavingProposal(Box::new((proposal, offer, again.is_some())));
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
                let offer = signer.offer(self.peer, [self.known(), ours]);
                self.offer = Some(Box::new(offer));
                Step::Send(Note::Tally(offer))
            }
            _ => Step::Wait,
        }
    }

    /// The account's last save is on disk. Returns the signature that waited for it.
    pub fn on_synced(&mut self) -> Option<Note> {
        self.unanswered = self.unanswered().map(Box::new);
        self.durable = self.unsynced.take().or(self.durable.take());
        self.forks.retain_mut(|(fork, is_on_disk)| {
            *is_on_disk = true;
            !self.durable.as_ref().is_some_and(|it| it.covers(fork))
        });
        let (phase, note) = match mem::take(&mut self.phase) {
            Phase::SavingProposal(saving) => {
                let (proposal @ Proposal { totals, signature }, offer, again) = *saving;
                let note = Note::Propose { totals, signature, offer: offer.filter(|_| again) };
                (Phase::Proposed(Box::new(proposal)), Some(note))
            }
            Phase::SavingCheckpoint => {
                (Phase::Idle, self.durable().map(|it| Note::Accept { signature: it.signatures[1] }))
            }
            phase => (phase, None),
        };
        self.phase = phase;
        note
    }

    /// The most of its own totals that the peer has signed for, as far as either side can show.
    pub fn known(&self) -> Tally {
        self.shown.join(self.theirs(self.newest()))
    }
}

/// The higher id's totals.
fn offered_by(offer: Option<&Offer>) -> Tally {
    offer.map(|it| it.totals[1]).unwrap_or_default()
}
