//! Reading history from a quorum of keepers, in as many rounds as one page takes.

mod cache;
mod expiry;
mod late;
mod merge;
mod opening;
mod outset;
mod paging;
mod portion;
mod rounds;
mod slices;
mod wide;

use std::collections::VecDeque;
use std::time::Duration;

use base::{
    COPIES, Instant, Key, MAX_RECORD, Message, NodeId, Now, Party, Refusal, Stamp, Topic, TopicId,
};
use membership::Directory;
use store::Direction;

use self::cache::Cache;
use self::opening::Openings;
pub use self::outset::Outset;
pub use self::paging::Paging;
use self::paging::{MAX_ROUNDS, Step, Waiting};
use self::portion::Portion;
use self::rounds::lone_renewal;
use self::slices::{MAX_SLICES, Sliced};
use self::wide::Wide;
pub use self::wide::{Answer, Cut};
use super::quorum::{Whom, is_sure};
use super::read_quorum;
use crate::api::{Call, DEADLINE, Start};
use crate::machine::Sealed;
use crate::slots::Slots;
use crate::transfer::blames_keeper;
use crate::wire::cursor::{Cursor, Frontier, Marks, Panel};
use crate::wire::frame::{Finding, Found, MAX_ANSWER, MAX_CACHED, Print, Question, Read, ShortId};

/// How long a read that may be partial waits for a quorum.
const PARTIAL_PATIENCE: Duration = Duration::from_secs(2);
/// The least that a page [waits](History::brief_patience) for a keeper that it could do without.
const BRIEF_PATIENCE: Duration = Duration::from_secs(1);
/// How long a stream waits for the least [portion](portion).
const SLOW_LINE_PATIENCE: Duration = Duration::from_millis(4500);
/// How far each round moves the usual time of one towards its own, which makes that a median.
const ROUND_STEP: Duration = Duration::from_millis(25);
/// A lap is [young](is_lap_young) for so many seconds.
const YOUNG_LAP_S: u8 = 10;

/// Who waits for a page.
#[derive(Clone, Copy)]
pub enum Reader {
    User {
        call: Call,
        partial: bool,
        /// It is for a subscription, which reads as a user does.
        ticket: Option<u64>,
        /// The deadline of the page over chapters that it is a part of.
        due: Option<Instant>,
    },
    /// A subscription that is closing a gap. Most are empty, so only a `large` one reads much.
    Sweep { call: Call, sweep: u64, large: bool },
    /// One part of a wide page, which `is_sure` unless too few keepers answered its first.
    Stretch { wide: u64, place: usize, stream: Option<Call>, is_sure: bool },
}

impl Reader {
    /// The subscription that the page is for.
    pub fn stream(self) -> Option<Call> {
        match self {
            Self::User { call, ticket, .. } => ticket.map(|_| call),
            Self::Sweep { call, .. } => Some(call),
            Self::Stretch { stream, .. } => stream,
        }
    }
}

/// What a stream knows of a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Memory {
    None,
    Had,
    /// It has been published again since the stream had it, so those who came later are owed it.
    Retried,
}

/// Asks the stream that a call reads for.
#[derive(Clone, Copy)]
pub struct Recall<'a> {
    /// About a message that was last published at that time.
    pub memory: &'a dyn Fn(Call, Key, Stamp) -> Memory,
    pub outset: &'a dyn Fn(Call) -> Option<Outset>,
}

/// What it needs to know of the rest of the node.
pub struct Outlook<'a> {
    pub id: NodeId,
    pub now: Now,
    pub directory: &'a Directory,
    pub strained: bool,
    pub doubts: &'a dyn Fn(&NodeId) -> bool,
}

pub enum Action {
    /// Answered by [`History::handle_findings`].
    Ask {
        paging: Box<Paging>,
        read: Box<Read>,
        whom: Whom,
        deadline: Instant,
    },
    /// Answered by [`History::handle_slice`].
    AskSlice {
        slice: (u64, usize),
        call: Option<Call>,
        read: Box<Read>,
        keeper: NodeId,
        deadline: Instant,
    },
    /// A part of a page over chapters will have these keys, and perhaps more. Their records take a while.
    Listed(Call, Vec<Key>, bool),
    /// Answered by [`History::handle_opened`].
    Open(Sealed),
    Doubt(NodeId),
    Answer(Reader, Box<Answer>),
}

/// The pages that are being read.
pub struct History {
    rng: fastrand::Rng,
    cache: Cache,
    openings: Openings,
    wides: Slots<Wide>,
    sliced: Slots<Sliced>,
    actions: VecDeque<Action>,
    usual_round: Duration,
    portion: Portion,
}

impl History {
    pub fn new(rng: fastrand::Rng) -> Self {
        let (cache, openings, wides, sliced, actions) = Default::default();
        let (usual_round, portion) = (BRIEF_PATIENCE / 4, Portion::FULL);
        Self { rng, usual_round, portion, cache, openings, wides, sliced, actions }
    }

    /// Starts reading a page of up to so many messages and bytes. A stream's is read from the
    /// keepers in `feeding`.
    pub fn read(
        &mut self,
        at: &Outlook,
        reader: Reader,
        topic: Topic,
        (start, limit, max_bytes): (Start, usize, usize),
        feeding: Marks,
    ) {
        let latest = matches!(start, Start::Latest);
        let begun = (at.now.instant, self.rng.u32(..));
        let mut paging = Paging::new(begun, reader, topic, (start, limit, max_bytes), feeding);
        if latest {
            paging.cached = self.cache.read(at.now.instant, paging.topic.id());
        }
        self.take_step(at, paging, Step::Scan);
    }

    /// Takes a live message, which a later page then need not be sent.
    pub fn offer(&mut self, now: Instant, topic: TopicId, message: &Message) {
        self.cache.follow(now, topic, message);
    }

    pub fn tick(&mut self, now: Instant) {
        self.cache.tick(now);
        self.wides.shrink();
        self.sliced.shrink();
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Reads one round of a lap, from the keepers that `at` has marks for.
    fn read_stretch(
        &mut self,
        at: &Outlook,
        reader: Reader,
        topic: Topic,
        (from, place): (Cursor, Frontier),
        cut: Cut,
    ) {
        let mut paging = Paging::new(
            (at.now.instant, self.rng.u32(..)),
            reader,
            topic,
            (Start::After(from), cut.limit, usize::MAX),
            place.marks.clone(),
        );
        (paging.at, paging.current, paging.complete) = (place, true, cut.is_sure);
        (paging.budget, paging.listing) = (cut.budget, cut.listing);
        paging.abreast = cut.abreast;
        paging.deadline = paging.deadline.min(cut.deadline);
        self.take_step(at, paging, Step::Scan);
    }

    /// On a long line it leaves time to send a lost packet again, since giving up costs more rounds.
    fn brief_patience(&self) -> Duration {
        (self.usual_round * 5 / 2).clamp(BRIEF_PATIENCE, PARTIAL_PATIENCE)
    }

    fn take_step(&mut self, at: &Outlook, mut paging: Box<Paging>, step: Step) {
        paging.rounds += 1;
        let group = &at.directory.group(paging.topic.id().prefix()).keepers;
        let quorum_of = |marks: &Marks| {
            let named: Vec<_> =
                group.iter().copied().filter(|id| marks.get(id).is_some()).collect();
            (named.len() >= read_quorum(group.len())).then_some(Whom::Exactly(named))
        };
        let (question, whom) = match step {
            Step::Finish { more: true }
                if let Some(mut cut) = paging.cut().filter(|_| paging.wide) =>
            {
                let (reader, topic, current) =
                    (paging.reader, paging.topic.clone(), paging.current);
                cut.deadline = paging.deadline;
                return self.widen(at, reader, topic, paging.into_page(true), cut, current);
            }
            // Its reader would only ask the same again. A brief one goes on in another way.
            Step::Finish { more: true } if paging.is_fruitless() && !paging.is_brief() => {
                return self.answer(paging.reader, Err(Refusal::Invalid));
            }
            Step::Finish { more } => {
                let (topic, keep) = (paging.topic.id(), if paging.latest { MAX_CACHED } else { 0 });
                paging.messages.iter().take(keep).for_each(|it| self.cache.offer(topic, it));
                let (reader, cut) = (paging.reader, paging.cut());
                return self.answer(reader, Ok((paging.into_page(more), cut)));
            }
            _ if paging.rounds > MAX_ROUNDS => return self.give_up(*paging, Refusal::Overloaded),
            Step::Slices(slices) => {
                let listed = paging.call().filter(|_| paging.topic.is_part()).zip(paging.listed());
                self.actions
                    .extend(listed.map(|(call, (keys, more))| Action::Listed(call, keys, more)));
                return self.ask_slices(at, paging, slices);
            }
            Step::Fetch(keys, keepers) => (Question::Fetch(keys), Whom::Exactly(keepers)),
            Step::Locate(keys, keepers) => (Question::Locate(keys), Whom::Exactly(keepers)),
            Step::Scan if let Some(outcast) = paging.outcast => {
                (paging.scan(), Whom::Without(outcast))
            }
            // A message that is not yet acknowledged may be on one feeding keeper alone, and later
            // gain only copies that feed nothing. So a sweep reads exactly those keepers.
            Step::Scan if !matches!(paging.reader, Reader::User { .. }) => {
                match quorum_of(&paging.feeding) {
                    Some(_) if !paging.spoilers.is_empty() => {
                        (paging.scan(), Whom::Prefer(Box::new(paging.feeding.clone())))
                    }
                    Some(feeding) => (paging.scan(), feeding),
                    None => return self.give_up(*paging, Refusal::StaleView),
                }
            }
            Step::Scan if paging.direction == Direction::Older => (paging.scan(), Whom::Any),
            Step::Scan => {
                let marks = if paging.is_in_lap() {
                    paging.at.marks.clone()
                } else {
                    to_keep(at, group, &paging.from.marks)
                };
                let suffice = paging.is_in_lap() || marks.checked(&Panel::of(group)).is_some();
                let waits = paging.keeps_keepers() && !paging.is_hurried(at.now.instant);
                let kept = quorum_of(&marks).filter(|_| suffice && waits);
                (paging.scan(), kept.unwrap_or_else(|| Whom::Prefer(Box::new(marks))))
            }
        };
        let deadline = match (&whom, paging.reader) {
            _ if paging.is_locating() => at.now.instant + self.brief_patience(),
            // Under strain the keepers are only slow, and giving up would waste what they did.
            (Whom::Exactly(_) | Whom::Without(_), _) if at.strained && !paging.keeps_keepers() => {
                Instant::MAX
            }
            (Whom::Exactly(_), Reader::User { .. } | Reader::Sweep { large: false, .. })
                if paging.is_new() =>
            {
                at.now.instant + self.brief_patience()
            }
            (Whom::Exactly(_), Reader::Stretch { .. } | Reader::Sweep { large: true, .. })
                if self.portion.is_least() =>
            {
                at.now.instant + SLOW_LINE_PATIENCE
            }
            (Whom::Exactly(_) | Whom::Without(_), _) | (_, Reader::User { partial: true, .. }) => {
                at.now.instant + PARTIAL_PATIENCE
            }
            _ => Instant::MAX,
        };
        // The errand names the keeper that sends the records once it has chosen whom to ask.
        let thrifty = paging.thrifty && matches!(question, Question::Scan { bare: false, .. });
        let only = thrifty.then(|| ShortId::from(&at.id));
        let have = paging.cached.iter().filter(|_| thrifty).map(|it| Print::of(it.key)).collect();
        let has_records =
            matches!(question, Question::Scan { bare: false, .. } | Question::Fetch(_));
        let most = if has_records { self.portion.bytes() } else { usize::MAX };
        let max_bytes = paging.budget.min(most);
        paging.asked_bytes = usize::from(has_records) * max_bytes * paging.abreast;
        let mut read = Read {
            origin: at.id,
            topic: paging.topic.id(),
            question,
            max_bytes: max_bytes as u32,
            only,
            have,
            rest: <_>::default(),
        };
        if thrifty && paging.lists_on {
            read.list_up_to(paging.max_bytes.saturating_sub(paging.bytes).max(MAX_RECORD));
        }
        let deadline = deadline.min(paging.deadline);
        paging.asked = at.now.instant;
        self.actions.push_back(Action::Ask { paging, read: Box::new(read), whom, deadline });
    }

    pub fn set_spare_cores(&mut self, count: usize) {
        self.openings.spare_cores = count;
    }

    pub fn handle_findings(
        &mut self,
        at: &Outlook,
        paging: Box<Paging>,
        findings: Vec<(NodeId, Finding)>,
        result: Result<(), Refusal>,
        given: Recall,
    ) {
        if result.is_err() || paging.call().and_then(given.outset).is_some() {
            return self.take_findings(at, paging, findings, result, given);
        }
        match self.openings.hand_over(at.now.instant, (paging, findings)) {
            Ok(sealed) => self.actions.push_back(Action::Open(sealed)),
            Err((paging, findings)) => self.take_findings(at, paging, findings, result, given),
        }
    }

    pub fn handle_opened(&mut self, at: &Outlook, ticket: u64, messages: Vec<Message>) {
        let Some((mut paging, findings)) = self.openings.waiting.remove(ticket) else { return };
        if paging.waiting.is_none() {
            paging.opened.clear();
        }
        paging.opened.extend(messages.into_iter().map(|it| (it.key, it)));
        let nothing = Recall { memory: &|_, _, _| Memory::None, outset: &|_| None };
        self.take_findings(at, paging, findings, Ok(()), nothing);
    }

    fn take_findings(
        &mut self,
        at: &Outlook,
        mut paging: Box<Paging>,
        mut findings: Vec<(NodeId, Finding)>,
        result: Result<(), Refusal>,
        given: Recall,
    ) {
        let (usual, took) = (self.usual_round, at.now.instant - paging.asked);
        self.portion.on_round(paging.asked_bytes, took, &findings);
        let is_swift = self.portion.is_quick(took) && !at.strained;
        paging.slices =
            (self.portion.bytes() / MAX_ANSWER).min(if is_swift { MAX_SLICES } else { 1 });
        if result.is_ok() {
            self.usual_round = took.clamp(usual.saturating_sub(ROUND_STEP), usual + ROUND_STEP);
        }
        if let Err(step) = paging.restore_known(&mut findings) {
            return self.take_step(at, paging, step);
        }
        if result.is_ok() && paging.meets_chapters(&findings) {
            paging.signs.note(&findings);
            return self.answer(paging.reader, Ok((paging.into_page(true), None)));
        }
        let bounds = paging.bounds();
        let merged = bounds.merge(findings.iter().filter(|_| paging.waiting.is_none()));
        match bounds.spoiler(&findings, &merged, |it| paging.is_credible(it)) {
            None => {}
            // Its next message may not have fitted.
            Some(_) if paging.budget < MAX_RECORD && paging.is_brief() => {}
            Some(_) if paging.budget < MAX_RECORD => {
                paging.budget = paging.max_bytes.clamp(MAX_RECORD, MAX_ANSWER);
                return self.take_step(at, paging, Step::Scan);
            }
            Some(keeper) => {
                self.actions.push_back(Action::Doubt(keeper));
                let barren = !merged.entries.iter().any(|it| paging.is_credible(it));
                // A stream must read the keepers that feed it, unless one has shown itself false.
                let free = barren || matches!(paging.reader, Reader::User { .. });
                let times = paging.spoilers.iter().filter(|it| **it == keeper).count();
                if free && times <= usize::from(barren) {
                    paging.cast_out(keeper);
                    return self.take_step(at, paging, Step::Scan);
                } else if barren && merged.entries.iter().all(|it| it.1.is_err()) {
                    // The others are too few, which a partial page may be.
                    if matches!(paging.reader, Reader::User { partial: true, .. }) {
                        let others = findings.into_iter().filter(|it| it.0 != keeper).collect();
                        let result = Err(Refusal::Invalid);
                        return self.take_findings(at, paging, others, result, given);
                    }
                    let reason =
                        if paging.insists() { Refusal::Unconfirmed } else { Refusal::Invalid };
                    return self.give_up(*paging, reason);
                }
            }
        }
        if result.is_ok()
            && let Some(keeper) = paging.laggard(&findings).or_else(|| paging.mourner(&findings))
        {
            self.actions.push_back(Action::Doubt(keeper));
            paging.cast_out(keeper);
            return self.take_step(at, paging, Step::Scan);
        }
        let group = &at.directory.group(paging.topic.id().prefix()).keepers;
        let is_scan = paging.waiting.is_none() && result.is_ok() && paging.call().is_some();
        if let Some(keeper) = paging.renewed(&findings).filter(|_| is_scan) {
            paging.cast_out(keeper);
            return self.take_step(at, paging, Step::Scan);
        }
        // It was left out and proved needed, but would have the lap begin again without end.
        if let Some(keeper) =
            lone_renewal(&findings).filter(|&it| is_scan && paging.spoilers == [it])
        {
            if !paging.insists() {
                paging.cast_out(keeper);
                return self.take_step(at, paging, Step::Scan);
            } else if is_lap_young(&findings) {
                return self.give_up(*paging, Refusal::Unconfirmed);
            }
        }
        let stream = paging.reader.stream();
        let outset = stream.or(paging.call()).and_then(given.outset);
        let given = |key, at| stream.map_or(Memory::None, |it| (given.memory)(it, key, at));
        let sound = |id: &NodeId| findings.iter().any(|it| it.0 == *id) || !(at.doubts)(id);
        let is_hurried = paging.is_hurried(at.now.instant);
        let may_ask = |id: &NodeId| !is_hurried || findings.iter().any(|it| it.0 == *id);
        let keepers = || group.iter().copied().filter(may_ask).partition(sound);
        let has_page =
            findings.iter().any(|(_, finding)| matches!(finding.found, Found::Page { .. }));
        let waited = at.now.instant - (paging.deadline - DEADLINE);
        let others_may_do = |reason: Refusal| {
            blames_keeper(reason)
                || reason.is_for_load() && reason.party() != Party::Origin
                || waited >= BRIEF_PATIENCE
        };
        let has_majority = findings.len() >= read_quorum(group.len());
        let (is_sure, is_partial) = (
            is_sure(group, &findings),
            matches!(paging.reader, Reader::User { partial: true, .. }),
        );
        // The last round may have had too little time to show that.
        let is_late = at.now.instant >= paging.deadline;
        let is_unsure = has_majority && !is_sure || paging.was_unsure && is_late;
        paging.was_unsure |= is_unsure;
        paging.horizon = findings.iter().flat_map(|it| it.1.horizon).fold(paging.horizon, Ord::min);
        let cause = |reason: Refusal| {
            // One busy keeper or relay is as good as silent, unless this node meets queues everywhere.
            let is_anothers = matches!(reason.party(), Party::Keeper | Party::Relay)
                || reason == Refusal::Unsettled;
            let is_load = reason.is_for_load() && (at.strained || !is_anothers);
            let is_ours = is_load || reason.is_for_debt() || reason.is_own();
            // A keeper that has no room to catch up is not down, and needs another remedy.
            let is_plain = is_ours || reason == Refusal::Full;
            if is_unsure && !is_plain { Refusal::Unconfirmed } else { reason }
        };
        let take = |paging: &mut Paging| match paging.judge_expiry(group.len(), &findings) {
            true => paging.take_scanned(keepers(), &findings, merged, (given, outset.as_ref())),
            false => Step::Scan,
        };
        let step = match (paging.waiting.take().map(|it| *it), result) {
            (Some(Waiting::Located(round, late)), _) => paging.take_located(round, late, &findings),
            (Some(Waiting::Dated(round, late, doubtful)), _) => {
                paging.take_dated((round, late, doubtful), &findings, given)
            }
            (Some(Waiting::Missing(round)), _) => paging.take_missing(round, &findings),
            // The group has grown since the keepers were chosen.
            (None, Ok(())) if !has_majority => Step::Scan,
            // The keepers of its lap are too few.
            (None, Ok(())) if !is_sure && paging.insists() => {
                if paging.is_brief() {
                    return self.give_up(*paging, Refusal::Unconfirmed);
                }
                paging.failed = true;
                Step::Scan
            }
            // One that is left out may be all that it lacks.
            (None, Ok(()))
                if !is_sure && paging.outcast.take_if(|_| paging.spoilers.len() == 1).is_some() =>
            {
                Step::Scan
            }
            (None, Ok(())) => {
                paging.complete &= is_sure;
                paging.from.heed_disowning(&findings);
                if paging.complete {
                    paging.from.vet(group.len(), &findings);
                }
                take(&mut paging)
            }
            (None, Err(_)) if paging.outcast.take().is_some() => Step::Scan,
            (None, Err(reason))
                if paging.keeps_keepers()
                    && others_may_do(reason)
                    && at.now.instant < paging.deadline =>
            {
                paging.failed = true;
                Step::Scan
            }
            // Keepers that regroup are ready within seconds, and a majority's page is worth that.
            (None, Err(reason))
                if is_partial
                    && is_regrouping(reason, &findings, waited)
                    && waited < paging.patience(&findings) =>
            {
                Step::Scan
            }
            // One request may have been lost, and a minority can lack everything.
            (None, Err(reason))
                if is_partial
                    && is_passing(reason)
                    && !has_majority
                    && paging.is_new()
                    && waited >= PARTIAL_PATIENCE =>
            {
                Step::Scan
            }
            (None, Err(_)) if is_partial && has_page => {
                paging.complete = false;
                paging.signs.is_early |= !has_majority;
                take(&mut paging)
            }
            // It has had no answer in the time that it gives a quorum, as while the keepers change.
            (_, Err(reason))
                if is_partial && is_passing(reason) && at.now.instant < paging.deadline =>
            {
                Step::Scan
            }
            (None, Err(reason)) => return self.give_up(*paging, cause(reason)),
        };
        self.take_step(at, paging, step);
    }

    /// What earlier rounds found is still a correct page, though a short one.
    fn give_up(&mut self, paging: Paging, reason: Refusal) {
        let is_progress = paging.skipped && !reason.is_over_quota();
        let (reader, fruitless) =
            (paging.reader, paging.is_fruitless() || paging.messages.is_empty() && !is_progress);
        self.answer(
            reader,
            if fruitless { Err(reason) } else { Ok((paging.into_page(true), None)) },
        );
    }

    fn answer(&mut self, reader: Reader, page: Answer) {
        match reader {
            Reader::Stretch { wide, place, .. } => self.on_stretch(wide, place, page),
            _ => self.actions.push_back(Action::Answer(reader, Box::new(page))),
        }
    }
}

/// Whether a round has failed while its keepers were getting ready. One that only got so while the page
/// `waited` shows that too: it has outdated the others' answers, which there was no time to ask for again.
fn is_regrouping(reason: Refusal, findings: &[(NodeId, Finding)], waited: Duration) -> bool {
    matches!(reason, Refusal::CatchingUp | Refusal::StaleView)
        || is_passing(reason) && findings.iter().any(|it| it.1.time_ready() <= waited)
}

/// Whether most keepers say that the lap has only just begun. One that claims to have caught up since
/// is then not believed. Later it is, or an honest one's restart would stop the reader for good.
fn is_lap_young(findings: &[(NodeId, Finding)]) -> bool {
    2 * findings.iter().filter(|it| it.1.lap_age < YOUNG_LAP_S).count() > findings.len()
}

/// Whether keepers that fail for this reason may answer within seconds.
fn is_passing(reason: Refusal) -> bool {
    matches!(reason, Refusal::CatchingUp | Refusal::StaleView | Refusal::Unreachable)
}

/// Those of a cursor's keepers that a new lap should read again: as few as can check each other, and
/// no spare in place of a sound home. Spares hold next to nothing, so a lap with only two homes has
/// one keeper's word for all that it has read once either fails.
fn to_keep(at: &Outlook, group: &[NodeId], marks: &Marks) -> Marks {
    let is_missed = |id: &NodeId| marks.get(id).is_none() && !(at.doubts)(id);
    // That home may be what broke the last lap.
    let takes_home = !marks.are_broken() && group.iter().take(COPIES).any(is_missed);
    let most = group.len() - usize::from(takes_home && group.len() > COPIES);
    let sound = group[..most].iter().filter(|id| !(at.doubts)(id));
    let marked = sound.filter_map(|id| Some((id, marks.get(id)?)));
    marked.take(group.len().saturating_sub(1).max(1)).collect()
}
