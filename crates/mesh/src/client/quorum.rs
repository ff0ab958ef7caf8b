//! What each of a topic's keepers has said to one errand, and whether that is enough.

use arrayvec::ArrayVec;
use base::{COPIES, GROUP, Instant, NodeId, Refusal, Stamp, codec};
use membership::View;
use replica::{PROOF_LIFE, Terms};

use crate::link::{LOCAL, Links};
use crate::machine::LinkId;
use crate::transfer::{Failed, Proven, Word};
use crate::wire::arrival::DATE_SPREAD;
use crate::wire::cursor::Marks;
use crate::wire::frame::{Finding, Question, Work};
use crate::wire::proof::SharedKey;

/// How many of a group of `keepers` hold every acknowledged message between them.
pub fn read_quorum(keepers: usize) -> usize {
    replica::majority(keepers)
}

/// Whether `findings` show every acknowledged message even if one of them is a lie. That takes two
/// of any three keepers, and so all of the `group` but one.
///
/// A group of five with an excused keeper is one of four. Each answer must say so: that keeper writes
/// again once three fellows have saved its return, and only one of those need be honest and here.
pub fn is_sure(group: &[NodeId], findings: &[(NodeId, Finding)]) -> bool {
    let whole = || findings.iter().filter(|it| !it.1.incomplete);
    let unheard = (0..).zip(group).filter(|(_, id)| whole().all(|it| it.0 != **id));
    let unheard: u8 = unheard.map(|(rank, _)| 1 << rank).sum();
    let is_excused =
        group.len() == GROUP && whole().fold(unheard, |all, it| all & it.1.excused) != 0;
    unheard.count_ones() <= 1 + u32::from(is_excused) || is_everyone(group, findings)
}

/// Whether there is nothing more to be had: a majority has answered, and each says that the rest are given up.
fn is_everyone(group: &[NodeId], findings: &[(NodeId, Finding)]) -> bool {
    let gone = given_up(group.len(), findings);
    let is_there =
        |(rank, id): (u8, &NodeId)| gone >> rank & 1 == 1 || findings.iter().any(|it| it.0 == *id);
    findings.len() >= read_quorum(group.len()) && (0..).zip(group).all(is_there)
}

/// Those of so many `keepers` that every finding calls given up, by rank.
fn given_up(keepers: usize, findings: &[(NodeId, Finding)]) -> u8 {
    findings.iter().fold((1 << keepers) - 1, |all, it| all & it.1.given_up)
}

/// Which keepers to ask.
pub enum Whom {
    /// Any quorum, homes first.
    Any,
    /// Any quorum, starting with the keepers that have a mark.
    Prefer(Box<Marks>),
    /// Any quorum of the others.
    Without(NodeId),
    /// All of these, and no others.
    Exactly(Vec<NodeId>),
}

/// Proofs count only under one view, so it starts afresh when the group changes.
#[derive(Default)]
pub struct Quorum {
    view: Option<View>,
    /// The group, in rank order. A keeper's rank is its slot.
    keepers: ArrayVec<Keeper, GROUP>,
    /// The fewest proofs that will do.
    need: usize,
    /// It is a read that needs more than those, unless it [is sure](is_sure).
    insists: bool,
    findings: Vec<(NodeId, Finding)>,
    /// Proofs that were asked for before this time no longer count.
    floor: Instant,
    has_lapsed: bool,
    /// It is hopeless only once every keeper has had its say.
    thorough: bool,
    has_chapters: bool,
}

struct Keeper {
    id: NodeId,
    /// When the attempt that it proved was made.
    proven: Option<Instant>,
    /// When a write last reached it, by its arrival clock.
    date: Stamp,
    terms: Terms,
    /// Asking it again would not help.
    out: bool,
    /// It has a request of ours on its own link, which another would only queue behind.
    waiting: bool,
    /// How often it has failed this errand.
    strikes: u8,
    /// The best-founded account of that, and the link that it came over.
    cause: Option<(Word, Refusal, LinkId)>,
}

impl Quorum {
    pub fn new(view: View, group: &[NodeId], work: &Work, whom: &Whom) -> Self {
        let keeper = |&id| Keeper {
            id,
            proven: None,
            date: Stamp(0),
            terms: Terms::default(),
            out: match whom {
                Whom::Exactly(ids) => !ids.contains(&id),
                Whom::Without(outcast) => *outcast == id,
                Whom::Any | Whom::Prefer(_) => false,
            },
            waiting: false,
            strikes: 0,
            cause: None,
        };
        let need = match (whom, work) {
            (Whom::Exactly(ids), _) => ids.len(),
            (_, Work::Store(_)) => COPIES,
            (_, Work::Read(_)) => read_quorum(group.len()),
        };
        let keepers = group.iter().map(keeper).collect();
        Self { view: Some(view), keepers, need, ..Self::default() }
    }

    /// For a message whose time no keeper should take, but which an earlier try may have stored.
    pub fn ask_all(&mut self) {
        self.thorough = true;
    }

    /// For a read that is of no use unless it is sure.
    pub fn insist(&mut self) {
        self.insists = true;
    }

    /// Whether every keeper is said to lack that message, and to refuse its time.
    pub fn is_refused_by_all(&self) -> bool {
        let refuses = |it: &Keeper| it.out && it.cause.is_some_and(|it| it.1 == Refusal::BadClock);
        self.thorough && self.keepers.iter().all(refuses)
    }

    pub fn view(&self) -> Option<View> {
        self.view
    }

    pub fn id(&self, slot: u8) -> NodeId {
        self.keepers[usize::from(slot)].id
    }

    /// Whether asking the keeper in `slot` again would not help.
    pub fn is_out(&self, slot: u8) -> bool {
        self.keepers[usize::from(slot)].out
    }

    pub fn has_failed(&self, slot: u8) -> bool {
        self.keepers[usize::from(slot)].strikes > 0
    }

    pub fn have_the_rest_failed(&self) -> bool {
        self.keepers.iter().all(|it| it.proven.is_some() || it.strikes > 0)
    }

    pub fn lacking(&self) -> usize {
        self.need().saturating_sub(self.copies(GROUP).count())
    }

    fn need(&self) -> usize {
        match self.insists && !self.is_sure() {
            true => self.need.max(self.keepers.len() - 1).max(self.findings.len() + 1),
            false => self.need,
        }
    }

    pub fn is_sure(&self) -> bool {
        let group: ArrayVec<_, GROUP> = self.keepers.iter().map(|it| it.id).collect();
        is_sure(&group, &self.findings)
    }

    /// Whether so many are too few for a read to be sure, unless some keeper is excused.
    pub fn is_thin(&self, count: usize) -> bool {
        count + 1 < self.keepers.len()
    }

    /// Whether a read has what it would need if no keeper lied.
    pub fn has_majority(&self) -> bool {
        self.findings.len() >= self.need
    }

    /// Whether it lacks those, but could have them from keepers that are not known to be out of reach.
    pub fn awaits_majority(&self) -> bool {
        let is_lost =
            |cause: (_, _, _)| matches!(cause.1, Refusal::Unreachable | Refusal::Isolated);
        let may_answer = |it: &&Keeper| !it.out && (it.waiting || !it.cause.is_some_and(is_lost));
        !self.has_majority() && self.keepers.iter().filter(may_answer).count() >= self.need
    }

    /// Whether all that it lacks may yet come, from keepers that have its request on their own links.
    pub fn may_be_completed(&self) -> bool {
        (1..=self.waiting()).contains(&self.lacking())
    }

    pub fn waiting(&self) -> usize {
        self.keepers.iter().filter(|it| it.waiting).count()
    }

    /// Those of the first `ranks` keepers whose proofs count.
    pub fn copies(&self, ranks: usize) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().take(ranks).filter(|it| it.proven.is_some()).map(|it| it.id)
    }

    /// The latest date on a proof that counts.
    pub fn last_date(&self) -> Stamp {
        let proven = self.keepers.iter().filter(|it| it.proven.is_some());
        proven.map(|it| it.date).max().unwrap_or_default()
    }

    /// Whether some proof has said that the topic has chapters.
    pub fn has_chapters(&self) -> bool {
        self.has_chapters
    }

    pub fn into_findings(self) -> Vec<(NodeId, Finding)> {
        self.findings
    }

    /// The slots that may be asked, those that have failed least first, and else by `order`.
    pub fn candidates<K: Ord>(&self, order: impl Fn(u8, &NodeId) -> K) -> ArrayVec<u8, GROUP> {
        let free = (0..)
            .zip(&self.keepers)
            .filter(|(_, it)| it.proven.is_none() && !it.out && !it.waiting);
        let mut ranked: ArrayVec<_, GROUP> =
            free.map(|(slot, it)| (it.strikes, order(slot, &it.id), slot)).collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|it| it.2).collect()
    }

    /// Counts a proof, if it passes the checks that only the origin can make.
    pub fn take_proof(
        &mut self,
        now: Instant,
        work: &Work,
        key: &SharedKey,
        proven: Proven,
    ) -> Result<(), Refusal> {
        let (slot, asked) = (usize::from(proven.leg.slot), proven.asked);
        let (date, terms) = key.date_of(proven.proof).ok_or(Refusal::Invalid)?;
        self.has_chapters |= proven.proof.has_chapters();
        if let (Some(reading), Work::Read(read)) = (proven.reading, work) {
            let finding = codec::extensible::decode::<Finding>(&reading.body).ok();
            let finding = finding.filter(|_| reading.is_genuine(proven.leg.lock, key));
            let scan = matches!(read.question, Question::Scan { .. });
            self.take_finding(
                now,
                asked,
                self.keepers[slot].id,
                finding.ok_or(Refusal::Invalid)?,
                scan,
            )?;
        } else {
            self.age_proofs(now, asked);
        }
        let keeper = &mut self.keepers[slot];
        (keeper.date, keeper.terms) = (keeper.date.max(date), terms);
        (keeper.proven, keeper.waiting, keeper.cause) =
            (keeper.proven.max(Some(asked)), false, None);
        for keeper in &mut self.keepers {
            if keeper.proven.take_if(|asked| *asked < self.floor).is_some() && work.is_read() {
                keeper.cause = Some((Word::Hearsay, Refusal::CatchingUp, LOCAL));
            }
        }
        self.drop_unproven();
        if self.lacking() == 0 {
            self.compare_terms();
        }
        if self.lacking() == 0 && !work.is_read() {
            self.compare_dates();
        }
        self.drop_unproven();
        Ok(())
    }

    /// Once one proof of a write is too old, so are those that might not outlast its renewal. On a
    /// long link each renewal would otherwise find the next one gone.
    fn age_proofs(&mut self, now: Instant, asked: Instant) {
        self.floor = now - PROOF_LIFE;
        if self.keepers.iter().any(|it| it.proven.is_some_and(|at| at < self.floor)) {
            self.floor = self.floor.max(asked.min(now - PROOF_LIFE / 2));
            self.has_lapsed = true;
        }
    }

    /// Whether a proof has grown too old since this was last asked.
    pub fn take_lapse(&mut self) -> bool {
        std::mem::take(&mut self.has_lapsed)
    }

    fn drop_unproven(&mut self) {
        let keepers = &self.keepers;
        self.findings
            .retain(|(id, _)| keepers.iter().any(|it| it.id == *id && it.proven.is_some()));
    }

    fn take_finding(
        &mut self,
        now: Instant,
        asked: Instant,
        id: NodeId,
        finding: Finding,
        scan: bool,
    ) -> Result<(), Refusal> {
        // A keeper that catches up skips what three others hold by then. An answer that one of
        // them gave earlier may lack it, and with this keeper's would make a quorum with a hole.
        let ready = now - finding.time_ready();
        if ready > asked {
            // It could say so every time, so it is its own answer that does not count.
            return Err(Refusal::CatchingUp);
        }
        self.floor = self.floor.max(ready);
        self.findings.retain(|(keeper, _)| *keeper != id);
        self.findings.push((id, finding));
        // Incomplete findings count for nothing, but the whole group together lacks no message.
        let (incomplete, all) =
            (self.findings.iter().filter(|it| it.1.incomplete).count(), self.keepers.len());
        if scan && incomplete > 0 {
            let left = all.saturating_sub(given_up(all, &self.findings).count_ones() as usize);
            self.need = self.need.max((read_quorum(all) + incomplete).min(left));
        }
        Ok(())
    }

    /// Drops the answers of keepers that their fellows know to be stale.
    fn compare_terms(&mut self) {
        let terms: ArrayVec<_, GROUP> =
            self.keepers.iter().map(|it| it.proven.and(Some(it.terms))).collect();
        in_slots(&mut self.keepers, Terms::disputed(&terms)).for_each(Keeper::set_aside);
    }

    /// If the keepers' clocks disagree on a write, a cursor's mark on one would be no safe start for
    /// reading another. So all are asked again, and the odd one last.
    fn compare_dates(&mut self) {
        let mut proven: ArrayVec<_, GROUP> =
            self.keepers.iter_mut().filter(|it| it.proven.is_some()).collect();
        proven.sort_unstable_by_key(|keeper| keeper.date);
        let [first, middle, .., last] = &mut proven[..] else { return };
        if last.date - first.date > DATE_SPREAD {
            let odd = if middle.date - first.date > last.date - middle.date { first } else { last };
            odd.set_aside();
            proven.into_iter().for_each(Keeper::set_aside);
        }
    }

    pub fn take_failure(&mut self, Failed { slots, reason, word, via }: Failed) {
        for keeper in in_slots(&mut self.keepers, slots).filter(|it| !it.out) {
            // One relay's word does not rule a keeper out.
            let seconded = keeper
                .cause
                .is_some_and(|it| it.1 == reason && (it.2 != via || keeper.strikes > 1));
            keeper.out |= reason.is_lasting() && (word == Word::FirstHand || seconded);
            let strike = u8::from(!is_unasked((word, reason, via)));
            (keeper.waiting, keeper.strikes) = (false, keeper.strikes.saturating_add(strike));
            let milder = |old| old != reason && old == graver(reason);
            if keeper.cause.is_none_or(|(was, old, _)| (was <= word || keeper.out) && !milder(old))
            {
                keeper.cause = Some((word, reason, via));
            }
        }
    }

    /// These keepers have not answered in time, and were asked `direct`ly or through a relay.
    pub fn take_late(&mut self, slots: u8, direct: bool) {
        for keeper in in_slots(&mut self.keepers, slots) {
            (keeper.waiting, keeper.strikes) = (direct, keeper.strikes.saturating_add(1));
        }
    }

    /// The keepers in these `slots` may be asked again, though they have not answered.
    pub fn stop_waiting(&mut self, slots: u8) {
        in_slots(&mut self.keepers, slots).for_each(|keeper| keeper.waiting = false);
    }

    /// Whether too many of the keepers are ones that we ought to have a link to, and have none.
    pub fn lacks_links(&self, links: &Links) -> bool {
        let gone = |it: &&Keeper| {
            it.proven.is_none() && links.keepers().contains(&it.id) && links.to(&it.id).is_none()
        };
        self.keepers.iter().filter(gone).count() + self.need() > self.keepers.len()
    }

    /// Whether there are keepers enough beside those whose refusals are `such`.
    pub fn could_do_without(&self, such: fn(Refusal) -> bool) -> bool {
        let refused = |cause: (_, _, _)| such(cause.1) && !is_unasked(cause);
        let other = |it: &&Keeper| !it.out && !it.cause.is_some_and(refused);
        self.keepers.iter().filter(other).count() >= self.need()
    }

    /// Whether all that it knows of its keepers is what relays say against them.
    pub fn is_all_hearsay(&self) -> bool {
        let is_heard = |it: &Keeper| it.cause.is_some_and(|it| it.0 == Word::FirstHand);
        !self.keepers.iter().any(|it| it.proven.is_some() || is_heard(it))
    }

    pub fn is_hopeless(&self) -> bool {
        self.keepers.iter().filter(|it| !it.out || it.proven.is_some()).count() < self.need()
            && !self.is_undecided()
    }

    /// Whether it must [ask all](Self::ask_all), and some keeper has yet to say if it has the message.
    pub fn is_undecided(&self) -> bool {
        self.thorough && self.keepers.iter().any(|it| !it.out && it.proven.is_none())
    }

    /// What has cost it the quorum: of the obstacles that would be easiest to remove for one, the
    /// hardest. So a debt is not the cause while too few keepers are up.
    pub fn cause(&self) -> Option<Refusal> {
        self.cause_if_silence_is(Refusal::Unreachable)
    }

    /// The debt for which most of the group refuses it. That leaves no quorum, whatever the rest say.
    pub fn debt(&self) -> Option<Refusal> {
        let causes = self.keepers.iter().filter_map(|it| Some(it.cause?.1));
        let debts = causes.filter(|cause| cause.is_for_debt());
        let is_fatal = debts.clone().count() >= read_quorum(self.keepers.len());
        debts.max_by_key(|debt| debt.is_over_quota()).filter(|_| is_fatal)
    }

    /// The same as [`Self::cause`], with what to make of a keeper that keeps us waiting.
    pub fn cause_if_silence_is(&self, silence: Refusal) -> Option<Refusal> {
        if let debt @ Some(_) = self.debt() {
            return debt;
        }
        let unproven =
            self.keepers.iter().filter(|it| it.proven.is_none() && (!it.out || it.cause.is_some()));
        let mut causes: ArrayVec<_, GROUP> = unproven
            .map(|it| if it.waiting { Some(silence) } else { it.cause.map(|it| it.1) })
            .collect();
        causes.sort_by_key(|cause| cause.map(hardness));
        // A keeper that was named is no longer of the group.
        let cause = causes
            .get(self.lacking().checked_sub(1)?)
            .map_or(Some(Refusal::StaleView), |it| *it)?;
        // One keeper that only slows us down must not hide that the rest have cut us off.
        Some(if causes.contains(&Some(graver(cause))) { graver(cause) } else { cause })
    }
}

impl Keeper {
    fn set_aside(&mut self) {
        (self.proven, self.strikes) = (None, self.strikes.saturating_add(1));
        self.cause = Some((Word::Hearsay, Refusal::CatchingUp, LOCAL));
    }
}

/// Whether a keeper was only left out for want of the rest, and so has refused nothing.
fn is_unasked(cause: (Word, Refusal, LinkId)) -> bool {
    cause == (Word::Doubtful, Refusal::RelayBusy, LOCAL)
}

fn in_slots(keepers: &mut [Keeper], slots: u8) -> impl Iterator<Item = &mut Keeper> {
    keepers.iter_mut().enumerate().filter(move |(rank, _)| slots >> rank & 1 == 1).map(|it| it.1)
}

/// The refusal at the hard limit, for one at the soft.
fn graver(reason: Refusal) -> Refusal {
    match reason {
        Refusal::Throttled => Refusal::OverQuota,
        Refusal::NearAllowance => Refusal::OverAllowance,
        other => other,
    }
}

fn hardness(reason: Refusal) -> u8 {
    match reason {
        Refusal::RelayBusy => 0,
        _ if reason.is_for_load() => 1,
        _ if reason.is_for_debt() => 2,
        _ if reason.is_lasting() => 5,
        Refusal::Unreachable | Refusal::Isolated => 4,
        _ => 3,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use Refusal::*;
    use base::{Record, TopicId};

    use super::*;
    use crate::transfer::Leg;
    use crate::wire::frame::Found;
    use crate::wire::proof::Proof;

    const KEY: SharedKey = SharedKey([1; 32]);
    const NOW: Instant = Instant(60_000_000);

    fn work() -> Work {
        Work::Store(Record::decoy(TopicId([0; 16]), NodeId([9; 32]), Stamp(1), 0, &[0; 99]).into())
    }

    fn five() -> Quorum {
        Quorum::new(View(1), &[0, 1, 2, 3, 4].map(|it| NodeId([it; 32])), &work(), &Whom::Any)
    }

    fn prove(quorum: &mut Quorum, slot: u8, key: SharedKey, second: u64) -> Result<(), Refusal> {
        let proof = key.dated(Proof::from([slot; 16]), Stamp(second * 1_000_000), Terms::default());
        let leg = Leg { slot, keeper: (&quorum.id(slot)).into(), lock: proof.lock() };
        let proven =
            Proven { leg, proof, reading: None, asked: NOW, queued: Duration::ZERO, hops: 1 };
        quorum.take_proof(NOW, &work(), &KEY, proven)
    }

    fn refuse(quorum: &mut Quorum, slots: u8, reason: Refusal, word: Word, via: u64) {
        quorum.take_failure(Failed { slots, reason, word, via: LinkId(via) });
    }

    #[test]
    fn a_read_is_sure_with_all_keepers_but_one_or_with_three_that_all_excuse_a_fourth() {
        let group = [0, 1, 2, 3, 4].map(|it| NodeId([it; 32]));
        let sure = |size: usize, answers: &[(u8, bool)]| {
            let finding = |&(excused, incomplete)| Finding {
                excused,
                incomplete,
                ..Finding::of(Found::Fetched(Vec::new()))
            };
            let findings: Vec<_> = group.into_iter().zip(answers.iter().map(finding)).collect();
            is_sure(&group[..size], &findings)
        };
        let (plain, excusing, full) = ((0, false), (0b10000, false), (0b10000, true));
        assert!(sure(5, &[plain; 4]) && sure(4, &[plain; 3]) && sure(3, &[plain; 2]));
        assert!(!sure(5, &[plain; 3]) && !sure(4, &[(0b1000, false); 2]));
        assert!(sure(5, &[excusing; 3]) && !sure(5, &[(0b11000, false); 2]));
        assert!(!sure(5, &[excusing, excusing, plain]) && !sure(5, &[(0b1, false); 3]));
        assert!(!sure(5, &[excusing, excusing, (0b1000, false)]));
        assert!(!sure(5, &[plain, plain, plain, full]) && sure(5, &[full; 5]));
    }

    #[test]
    fn a_read_is_sure_with_all_keepers_that_are_not_given_up() {
        let group = [0, 1, 2, 3, 4].map(|it| NodeId([it; 32]));
        let sure = |words: &[u8]| {
            let empty = || Finding::of(Found::Fetched(Vec::new()));
            let finding = |&given_up| Finding { given_up, incomplete: true, ..empty() };
            is_sure(&group, &group.into_iter().zip(words.iter().map(finding)).collect::<Vec<_>>())
        };
        assert!(sure(&[0b11000; 3]) && sure(&[0b10000; 4]));
        assert!(
            !sure(&[0b10000; 3]) && !sure(&[0b11000, 0b11000, 0b10000]) && !sure(&[0b11100; 2])
        );
    }

    #[test]
    fn three_genuine_proofs_count_once_their_clocks_agree() {
        let mut quorum = five();
        assert_eq!(prove(&mut quorum, 0, SharedKey([2; 32]), 100), Err(Invalid));
        [(0, 100), (0, 100), (1, 900)]
            .into_iter()
            .for_each(|it| prove(&mut quorum, it.0, KEY, it.1).unwrap());
        assert_eq!(quorum.lacking(), 1);
        prove(&mut quorum, 2, KEY, 100).unwrap();
        assert_eq!((quorum.lacking(), quorum.candidates(|_, _| ()).last()), (3, Some(&1)));
        [0, 2, 3].into_iter().for_each(|slot| prove(&mut quorum, slot, KEY, 100).unwrap());
        assert_eq!(quorum.lacking(), 0);
    }

    #[test]
    fn the_cause_is_what_would_still_stand_in_the_way_of_the_easiest_quorum() {
        for (said, cause) in [
            ([OverQuota, OverQuota, Unreachable, Unreachable, Unreachable], Unreachable),
            ([OverQuota, OverQuota, OverQuota, Unreachable, Unreachable], OverQuota),
            ([Overloaded, Overloaded, CatchingUp, Unreachable, Full], CatchingUp),
            ([Overloaded, Overloaded, Overloaded, DiskFailing, Full], Overloaded),
        ] {
            let mut quorum = five();
            (0..)
                .zip(said)
                .for_each(|(slot, it)| refuse(&mut quorum, 1 << slot, it, Word::FirstHand, 1));
            // A relay's later excuse changes nothing that we know better.
            refuse(&mut quorum, 0b11111, RelayBusy, Word::Doubtful, 2);
            assert_eq!(quorum.cause(), Some(cause));
        }
    }

    #[test]
    fn keepers_that_were_left_unasked_beside_two_busy_ones_are_tried_next() {
        let mut quorum = five();
        refuse(&mut quorum, 0b00011, Overloaded, Word::FirstHand, LOCAL.0);
        refuse(&mut quorum, 0b11100, RelayBusy, Word::Doubtful, LOCAL.0);
        assert!(quorum.could_do_without(Refusal::is_for_load));
        assert_eq!(quorum.candidates(|_, _| ())[..3], [2, 3, 4]);
    }

    #[test]
    fn one_relays_word_rules_no_keeper_out() {
        let mut quorum = five();
        for (relay, hopeless) in [(1, false), (2, true)] {
            refuse(&mut quorum, 0b111, Full, Word::Hearsay, relay);
            assert_eq!(quorum.is_hopeless(), hopeless);
        }
    }
}
