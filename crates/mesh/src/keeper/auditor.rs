//! Carries out this node's audits of the homes that acknowledged its publishes, and gives verdicts.

use std::collections::VecDeque;
use std::time::Duration;

use base::{COPIES, Instant, MAX_RECORD, NodeId};
use ledger::Evidence;
use membership::Directory;

use super::Keeper;
use super::audit::Audits;
use crate::api::Counters;
use crate::link::Links;
use crate::wire::bundle::Bundle;
use crate::wire::frame::{Finding, Question, Read};

const PATIENCE: Duration = Duration::from_secs(4);

pub enum Action {
    /// Answered by [`Auditor::handle_finding`].
    Inquire {
        ticket: u64,
        keeper: NodeId,
        read: Box<Read>,
        until: Instant,
    },
    Verdict {
        home: NodeId,
        evidence: Option<Evidence>,
        convicted: bool,
    },
}

/// What the auditor borrows for one call.
pub struct Context<'a> {
    pub id: NodeId,
    pub now: Instant,
    pub links: &'a Links,
    pub directory: &'a Directory,
    /// A store also inspects its fellows.
    pub keeper: Option<&'a Keeper>,
    pub counters: &'a mut Counters,
}

pub struct Auditor {
    audits: Audits,
    rng: fastrand::Rng,
    actions: VecDeque<Action>,
}

impl Auditor {
    pub fn new(rng: fastrand::Rng) -> Self {
        Self { audits: Audits::default(), rng, actions: VecDeque::new() }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// A publish was acknowledged. Only `homes` must keep what they acknowledge.
    pub fn handle_stored(&mut self, cx: &Context, bundle: &Bundle, homes: &[NodeId]) {
        if !self.audits.wants_sample() {
            return;
        }
        let record = &bundle[self.rng.usize(..bundle.len())];
        let homes = || homes.iter().copied();
        for home in homes().filter(|home| cx.links.ready_to(home).is_some()) {
            let Some(control) = homes().find(|&other| other != home) else { continue };
            let message = (record.topic(), record.key());
            self.audits.sample(cx.now, &mut self.rng, [home, control], message);
        }
    }

    pub fn handle_directory(&mut self, directory: &Directory) {
        self.audits.forget(|id| directory.live_store(id).is_none());
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for (ticket, audit) in self.audits.tick(cx.now) {
            let keepers = &cx.directory.group(audit.topic.prefix()).keepers;
            let still_home = keepers.iter().take(COPIES).any(|id| *id == audit.home);
            if !still_home || !keepers.contains(&audit.asked()) {
                self.audits.cancel(ticket);
                self.judge(cx, audit.home, None);
            } else if cx.links.to(&audit.home).is_none() {
                self.handle_finding(cx, ticket, None);
            } else {
                let read = Box::new(Read {
                    origin: cx.id,
                    topic: audit.topic,
                    question: Question::Fetch(vec![audit.key]),
                    max_bytes: MAX_RECORD as u32,
                    only: None,
                    have: Vec::new(),
                    rest: <_>::default(),
                });
                let (keeper, until) = (audit.asked(), cx.now + PATIENCE);
                self.actions.push_back(Action::Inquire { ticket, keeper, read, until });
            }
        }
    }

    pub fn handle_finding(&mut self, cx: &mut Context, ticket: u64, finding: Option<&Finding>) {
        let Some(audit) = self.audits.take(ticket) else { return };
        let passed = self.audits.on_fetched(cx.now, audit, finding);
        cx.counters.audits += u64::from(passed.is_some());
        cx.counters.audits_failed += u64::from(passed == Some(false));
        let evidence = match (passed, self.convicts(cx, &audit.home)) {
            (Some(true), false) => Some(Evidence::AuditPassed),
            (Some(false), true) => Some(Evidence::AuditFailed),
            _ => None,
        };
        self.judge(cx, audit.home, evidence);
    }

    /// The keeper has inspected a fellow.
    pub fn handle_inspected(&mut self, cx: &mut Context, home: NodeId, blame: bool) {
        cx.counters.audits += u64::from(blame);
        cx.counters.audits_failed += u64::from(blame);
        self.judge(cx, home, blame.then_some(Evidence::AuditFailed));
    }

    fn convicts(&self, cx: &Context, home: &NodeId) -> bool {
        self.audits.convicts(home) || cx.keeper.is_some_and(|it| it.convicts(home))
    }

    fn judge(&mut self, cx: &Context, home: NodeId, evidence: Option<Evidence>) {
        let convicted = self.convicts(cx, &home);
        self.actions.push_back(Action::Verdict { home, evidence, convicted });
    }
}
