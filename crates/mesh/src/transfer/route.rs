//! Choosing a relay or a keeper by how each has answered.

use std::time::Duration;

use base::{Instant, NodeId, Refusal};
use ledger::Ledger;

use super::credit::Kind;
use super::job::Job;
use super::peer::Peer;
use super::{Leg, Net, Transfer, Ways, Word};
use crate::link::{Link, Links};
use crate::machine::LinkId;
use crate::wire::frame::{ShortId, Work};

/// A new neighbour takes little from us until we have signed and served, which takes about this long.
const INTRODUCTION: Duration = Duration::from_millis(500);
/// How long a keeper that failed is asked last.
const DOUBT: Duration = Duration::from_secs(2);
const MAX_DOUBTED: usize = 256;
/// A neighbour is *swamped* if it is this much slower than twice the usual one. Proofs would then
/// hardly come within their life, so new work takes any other way.
const SWAMPED: Duration = Duration::from_millis(400);

// What makes a neighbour a worse next hop, counted in hops.
const ALWAYS_FAILS: f32 = 2.5;
const STALLED: f32 = 5.0;
const A_SECOND_SLOWER: f32 = 20.0;
/// But little in all, since a longer way, or a relay that is no keeper, would be more work.
const SLOW: f32 = 0.45;
/// More than a longer way.
const IS_SWAMPED: f32 = 1.5;
const NO_CREDIT: f32 = 2.5;
const JUST_MET: f32 = 1.0;
/// More than the noise, so that users' requests keep to entries that have been tried out.
const NEVER_SERVED: f32 = 0.35;
/// This does not fade, as a rate of failures does.
const ONLY_FAILED: f32 = 0.5;
const UNPROVEN_STRANGER: f32 = 10.0;
const UNTRUSTED: f32 = 20.0;
/// From this an entry is no better than a longer way.
const UNSOUND: f32 = 1.0;
/// Spreads traffic over neighbours that are about as good.
const NOISE: f32 = 0.3;

impl Transfer {
    /// The best neighbour through which `position` is within `relays` relays, with the number of
    /// relays on that path. Links in `avoid` are not taken.
    pub fn next_hop(
        &mut self,
        net: &Net,
        position: u64,
        relays: u8,
        avoid: &[LinkId],
    ) -> Option<(LinkId, u8)> {
        let mut rng = self.rng.fork();
        net.links.next_hop(position, relays, |id, link| {
            let usable = !self.is_full(id) && !avoid.contains(&id);
            usable.then(|| self.penalty(net.now, net.ledger, id, link) + NOISE * rng.f32())
        })
    }

    /// Whether a sound entry leads to `position`, beside the links in `avoid`.
    pub fn has_entry(&self, net: &Net, position: u64, avoid: &[LinkId]) -> bool {
        let sound = |id, link: &Link| {
            let penalty = self.penalty(net.now, net.ledger, id, link);
            (penalty < UNSOUND && !self.is_full(id) && !avoid.contains(&id)).then_some(penalty)
        };
        net.links.next_hop(position, 1, sound).is_some()
    }

    /// Makes a neighbour a worse next hop.
    pub fn note_failure(&mut self, links: &Links, link: LinkId) {
        if links.get(link).is_some() {
            self.peer(link).failed();
        }
    }

    /// Has a keeper asked last for a while.
    pub fn doubt(&mut self, now: Instant, keeper: ShortId, said: Option<Refusal>) {
        if self.doubted.len() < MAX_DOUBTED {
            self.doubted.insert(keeper, (now + DOUBT, said));
        }
    }

    /// Whether `keeper` has failed lately, seems frozen, has all it can take, or has lost our trust.
    pub fn doubts(&self, links: &Links, ledger: &Ledger, keeper: ShortId) -> bool {
        self.doubted.contains_key(&keeper)
            || links.to(keeper).is_some_and(|(id, link)| {
                self.is_full(id) || self.is_stalled(id) || !ledger.trusted(link.account)
            })
    }

    pub fn is_swamped(&self, now: Instant, link: LinkId) -> bool {
        self.slowness(now, link) > SWAMPED + 2 * self.pace.lateness()
    }

    /// Whether a request and its answer wait so long on their way that none could come in time.
    pub fn is_backed_up(&self, now: Instant, link: LinkId) -> bool {
        self.slowness(now, link) + self.longest_delay(link) > SWAMPED
    }

    pub fn is_stalled(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| peer.stalled.is_some())
    }

    /// The relay for keepers that we are not all linked to, and the relays on that path.
    pub(super) fn relay_for(
        &mut self,
        net: &Net,
        number: u64,
        keepers: &[Leg],
        ways: &Ways,
    ) -> Option<(LinkId, u8)> {
        let work = &self.jobs[&number].order.work;
        let position = work.topic().prefix();
        if ways.relays == 0 {
            return None;
        }
        if self.is_beside_keepers(net, number) && !ways.detour {
            return self.detour(net, number, ways);
        }
        // A keeper that relays saves a copy and a proof, if it is as good as the rest.
        let sender = if let Work::Read(read) = work { read.only } else { None };
        let keepers = sender.into_iter().chain(keepers.iter().map(|leg| leg.keeper));
        let linked = keepers.filter_map(|keeper| net.links.ready_to(keeper));
        let mut usable = linked.filter(|(id, _)| !ways.avoid.contains(id) && !self.is_full(*id));
        let fellow = usable.find(|(id, link)| self.penalty(net.now, net.ledger, *id, link) < 0.5);
        fellow
            .map(|(id, _)| (id, 1))
            .or_else(|| self.next_hop(net, position, ways.relays, &ways.avoid))
    }

    /// Another way for a neighbour's job, if we reach none of its group, which others may. Refusing
    /// all such work would be taking without giving. The last resort is back through its asker.
    fn detour(&mut self, net: &Net, number: u64, ways: &Ways) -> Option<(LinkId, u8)> {
        let job = &self.jobs[&number];
        let (position, is_read) = (job.order.work.topic().prefix(), job.order.work.is_read());
        if !self.reaches_no_keeper(net, job) {
            return None;
        }
        // No hop could pay for a read that has gone through its own origin.
        let may_return = !is_read;
        self.next_hop(net, position, ways.relays, &ways.avoid)
            .or_else(|| may_return.then(|| self.next_hop(net, position, ways.relays, &[]))?)
    }

    /// Whether it is a neighbour's job, and our link to each of its group is gone or has stalled.
    pub(super) fn reaches_no_keeper(&self, net: &Net, job: &Job) -> bool {
        let is_in_reach = |id: &NodeId| {
            *id == self.id || net.links.ready_to(id).is_some_and(|it| !self.is_stalled(it.0))
        };
        let keepers = &net.directory.group(job.order.work.topic().prefix()).keepers;
        job.bill().is_some() && !keepers.iter().any(is_in_reach)
    }

    /// Whether we ought to have links to a job's keepers, so that one without is down.
    fn is_beside_keepers(&self, net: &Net, number: u64) -> bool {
        let position = self.jobs[&number].order.work.topic().prefix();
        net.links.is_beside(position) || net.directory.group(position).keepers.contains(&self.id)
    }

    /// Why there is no way to a keeper.
    pub(super) fn why_no_way(&self, net: &Net, number: u64, keeper: ShortId) -> (Refusal, Word) {
        if net.links.is_isolated() {
            return (Refusal::Isolated, Word::FirstHand);
        }
        let down = self.is_beside_keepers(net, number) && net.links.ready_to(keeper).is_none();
        (Refusal::Unreachable, if down { Word::FirstHand } else { Word::Doubtful })
    }

    /// Why a link takes no more of a kind of work, if so.
    pub(super) fn blocks(&self, link: LinkId, kind: Kind) -> Option<Refusal> {
        let peer = self.peers.get(&link)?;
        peer.credit.lacks(kind).or(peer.is_full().then_some(Refusal::Overloaded))
    }

    fn is_full(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(Peer::is_full)
    }

    pub fn has_served(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(Peer::has_served)
    }

    /// How much worse a relay the neighbour is than its place suggests, in hops.
    pub fn penalty(&self, now: Instant, ledger: &Ledger, id: LinkId, link: &Link) -> f32 {
        let flag = |set: bool, hops: f32| if set { hops } else { 0.0 };
        let spent = 1.0 - ledger.headroom(link.account);
        let (failures, stalled) = (self.peers.get(&id))
            .map_or((0.0, false), |peer| (peer.failure_rate(), peer.stalled.is_some()));
        let never_served = !ledger.has_served(link.account);
        ALWAYS_FAILS * failures
            + flag(stalled, STALLED)
            + (self.slowness(now, id).as_secs_f32() * A_SECOND_SLOWER).min(SLOW)
            + flag(self.is_swamped(now, id), IS_SWAMPED)
            + flag(never_served, NEVER_SERVED)
            + flag(never_served && failures > 0.0, ONLY_FAILED)
            + NO_CREDIT * spent * spent
            + flag(now - link.since < INTRODUCTION, JUST_MET)
            + flag(!link.member && !ledger.proven(link.account), UNPROVEN_STRANGER)
            + flag(!ledger.trusted(link.account), UNTRUSTED)
    }
}
