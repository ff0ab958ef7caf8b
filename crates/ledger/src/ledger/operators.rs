//! Where accounts and allowances meet: whose node a peer is, and what its operator has used.

use std::time::Duration;

use base::{Instant, Lineage, NodeId, OperatorId, Refusal};

use super::Ledger;
use crate::account::Account;
use crate::allowance::Asker;
use crate::config::is_name;
use crate::report::Refused;
use crate::{
    AccountId, Action, Allowance, Allowances, Evidence, Introduction, Leftover, Limited, Note,
    OperatorReport, Operators, OwnStanding, Payer, Service, Unpaid, Usage,
};

const TELL_EVERY: Duration = Duration::from_secs(2);

impl Ledger {
    pub fn allowances(&self) -> &Allowances {
        &self.allowances
    }

    pub fn allowances_mut(&mut self) -> &mut Allowances {
        &mut self.allowances
    }

    pub fn introduction(&self) -> Introduction {
        let operator = self.config.operator.clone();
        Introduction { operator, monthly_traffic: self.config.monthly_traffic.0 }
    }

    /// Gives a member's family, and what it says of itself.
    pub fn identify(&mut self, id: AccountId, family: OperatorId, said: &Introduction) {
        let account = &mut self.accounts[id];
        account.name = said.operator.as_deref().filter(|it| is_name(it)).map(Box::from);
        (account.family, account.monthly_traffic) = (Some(family), said.monthly_traffic);
    }

    /// What `own` can expect of a network whose stores are like the middle family's. A relay serves
    /// no history, so its word does not count.
    pub fn estimate(&self, own: Lineage, is_store: impl Fn(&NodeId) -> bool) -> Option<Allowance> {
        let stores = self.accounts.iter().filter(|it| it.trusted() && is_store(&it.peer));
        let word =
            |it: &Account| Some(((it.family?, it.monthly_traffic), (it.family?, it.heard.1)));
        let (said, left): (Vec<_>, Vec<_>) = stores.filter_map(word).unzip();
        // One family's word stands alone only if it runs all the stores.
        let is_borne_out =
            self.allowances.families() == 1 || said.iter().any(|it| it.0 != said[0].0);
        let usual = base::middle_of_families(said);
        let least = if is_borne_out { 0 } else { self.config.monthly_traffic.0 };
        let left = if is_borne_out { Leftover::usable(&left) } else { Leftover::ALL };
        let traffic = usual.unwrap_or(self.config.monthly_traffic.0).max(least);
        self.allowances.estimate(own, traffic, left)
    }

    /// Tells each neighbour that is a guest what its host's other guests have left it, if that is news.
    pub(super) fn tell_guests(&mut self, now: Instant) {
        if now < self.next_telling || !self.allowances.limits_guests() {
            return;
        }
        self.next_telling = now + TELL_EVERY;
        let news = self.accounts.iter().filter(|it| it.connected).filter_map(|it| {
            let left = self.allowances.leftover(now, it.lineage());
            left.is_news(it.told.1).then(|| Some((self.accounts.find(&it.peer)?, left)))?
        });
        for (account, left) in news.collect::<Vec<_>>() {
            let number = self.accounts[account].told.0 + 1;
            self.accounts[account].told = (number, left);
            self.actions.push_back(Action::Send { account, note: Note::Leftover { number, left } });
        }
    }

    /// Takes the share of each store that fails our own audits from its `owner`, if it is listed.
    /// Call about twice a second.
    pub fn discredit(&mut self, owner: impl Fn(&NodeId) -> Option<Lineage>) {
        let account = |peer: &NodeId| Some(&self.accounts[self.accounts.find(peer)?]);
        self.convicts.retain(|peer| account(peer).is_some_and(|it| it.state.check.failed_audit()));
        self.allowances.set_discredited(self.convicts.iter().filter_map(owner).collect());
    }

    /// Whether to do what the neighbour asks without paying, for itself or `for_others`.
    pub fn grants_unpaid(
        &mut self,
        now: Instant,
        id: AccountId,
        way: Unpaid,
        for_others: bool,
    ) -> bool {
        self.accounts[id].asked_for_others = for_others;
        self.allowances.affords_unpaid(now, self.asker(id), way)
    }

    /// So many bytes have been sent for that. Negative ones have been paid for after all.
    pub fn on_unpaid(&mut self, now: Instant, id: AccountId, way: Unpaid, bytes: i64) {
        self.allowances.on_unpaid(now, self.asker(id), way, bytes);
    }

    /// Whether to send others `bytes` that the neighbour does not pay for. If so, they are counted.
    pub fn passes_on(
        &mut self,
        now: Instant,
        id: AccountId,
        for_others: bool,
        bytes: usize,
    ) -> bool {
        let granted = self.grants_unpaid(now, id, Unpaid::Onward, for_others);
        if granted {
            self.on_unpaid(now, id, Unpaid::Onward, bytes as i64);
        }
        granted
    }

    fn asker(&self, id: AccountId) -> Asker {
        match &self.accounts[id] {
            it if it.is_stranger() => Asker::Stranger { key: it.peer, machine: it.machine },
            it if it.asked_for_others => Asker::Member(Payer::Through(it.lineage())),
            it => Asker::Member(Payer::Operator(it.lineage())),
        }
    }

    pub fn lineage(&self, id: AccountId) -> Lineage {
        self.accounts[id].lineage()
    }

    /// Whether `payer` may have work that came over `id`. A refusal counts against that neighbour
    /// only if its own operator is the payer.
    pub fn allows(
        &mut self,
        now: Instant,
        id: AccountId,
        payer: Payer,
        usage: Usage,
    ) -> Result<(), Refusal> {
        self.allowances.check(now, payer, usage).inspect_err(|&refusal| {
            if payer == Payer::Operator(self.lineage(id)) && refusal.is_for_allowance() {
                let (of, tightest) = self.allowances.tightest(now, payer, usage);
                self.count_refusal(now, id, refusal, Refused::Allowance(of, tightest));
            }
        })
    }

    /// Says whether the link is a shortcut, which only brings the peer live messages. No work is asked
    /// of it there, and once its small allowance for that is used it must listen through a relay.
    pub fn set_listens_only(&mut self, id: AccountId, listens_only: bool) {
        self.accounts[id].listens_only = listens_only;
    }

    /// Charges `bytes` of live messages to the neighbour's operator, if it may have them. With no
    /// bytes, it only asks. A stream that the neighbour has `relayed` to others is metered apart, so
    /// that they cannot use up its own allowance.
    pub fn deliver(
        &mut self,
        now: Instant,
        id: AccountId,
        bytes: u64,
        relayed: bool,
    ) -> Result<(), Refusal> {
        let lineage = self.lineage(id);
        if self.accounts[id].listens_only {
            // Every store can be dialed, so the limit is the one that shrinks with their number.
            let (payer, usage) =
                (Payer::Through(lineage), |answers| Usage { answers, ..<_>::default() });
            self.allowances.check(now, payer, usage(bytes.max(1))).or(Err(Refusal::RelayBusy))?;
            self.allowances.charge(now, payer, usage(bytes));
            return Ok(());
        }
        let payer = if relayed { Payer::Through(lineage) } else { Payer::Operator(lineage) };
        self.allows(now, id, payer, Usage { links: bytes.max(1), ..Usage::default() })?;
        self.allowances.charge(now, payer, Usage { links: bytes, ..Usage::default() });
        Ok(())
    }

    /// A keeper has proven work that the neighbour passed on for `payer`. If that is another member,
    /// the neighbour has shown what a probe would: that it relays.
    pub fn on_passed_on(&mut self, now: Instant, id: AccountId, payer: Payer) {
        let account = &self.accounts[id];
        if matches!(payer, Payer::Operator(it) if it.family != account.lineage().family)
            && !account.is_stranger()
        {
            self.observe(now, id, Evidence::Served);
        }
    }

    /// A neighbour has refused this node's own work.
    pub fn on_refused_by(&mut self, now: Instant, id: AccountId, refusal: Refusal) {
        if let limited @ (Limited::Throttled | Limited::CutOff) = refusal.into() {
            self.accounts[id].refused_us = Some((limited, now));
        }
    }

    /// This node's users are about to have a `service`, or this refusal.
    pub fn on_own_outcome(
        &mut self,
        now: Instant,
        service: Service,
        refusal: Option<&mut Refusal>,
    ) {
        self.treatment.observe(now, service, refusal);
    }

    pub fn own_standing(&self, now: Instant) -> OwnStanding {
        self.treatment.standing(now)
    }

    /// Every operator that has used this node or has a neighbour of it.
    pub fn operators(&self, now: Instant, own: Option<Lineage>) -> Operators {
        let members = || self.accounts.iter().filter(|account| !account.is_stranger());
        let mut reports = self.allowances.reports(now, members().map(|it| it.lineage()).chain(own));
        for account in members() {
            let report = &mut reports[&account.lineage().operator];
            let (took, gave) = account.state.book.took_and_gave();
            report.took = report.took.saturating_add(took);
            report.gave = report.gave.saturating_add(gave);
            report.name = report.name.take().or_else(|| account.name.as_deref().map(Into::into));
            report.standing = report.standing.max(account.standing().into());
        }
        if let Some(own) = own {
            let report = &mut reports[&own.operator];
            (report.own, report.name) = (true, self.config.operator.clone());
            let unlimited = self.allowances.own_disk(now);
            report.disk.used = report.disk.used.saturating_add(unlimited);
            report.disk.limit = report.disk.limit.saturating_add(unlimited);
        }
        let strangers = reports.get_mut(&Payer::STRANGERS.operator);
        strangers.into_iter().for_each(|report| report.name = Some("strangers".into()));
        let mut reports: Vec<_> = reports.into_values().collect();
        let weight = |it: &OperatorReport| (it.disk.used.saturating_add(it.traffic.used), it.took);
        reports.sort_by_key(|it| (std::cmp::Reverse(weight(it)), it.id));
        Operators { budgets: self.allowances.budgets(now), operators: reports }
    }
}
