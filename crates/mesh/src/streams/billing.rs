//! Paying for live messages.
//!
//! A relay cannot tell a real sealed message from a forged one. So a delivery is owed for only
//! once a subscriber has opened it, and receipts pass that news back up the tree.

use std::time::Duration;

use base::{Instant, Map, Record, Refusal, Set};
use ledger::Price;

use super::host::Host;
use super::outbox::Outbox;
use super::sink::Sink;
use crate::machine::LinkId;
use crate::slots::Slots;
use crate::wire::frame::Delivery;

/// A delivery without a receipt by then counts as a failed attempt. A receipt may wait at each level.
const PATIENCE: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Billing {
    accounts: Map<LinkId, Account>,
    /// Deliveries that we have received and not paid for.
    bills: Slots<Bill>,
    /// The links on which we have ended a stream. Nothing shows that the neighbour has heard of it.
    ended: Set<LinkId>,
}

/// Exists while a neighbour takes a stream, or owes a receipt.
#[derive(Default)]
struct Account {
    streams: usize,
    /// How many of them it has pleaded for.
    pleas: usize,
    unconfirmed: Slots<Unconfirmed>,
    /// The sum of their units.
    reserved: u64,
}

/// A delivery that we made, with its price reserved.
struct Unconfirmed {
    units: u64,
    since: Instant,
    /// What we pay for it in turn.
    bill: Option<BillId>,
}

struct Bill {
    link: LinkId,
    number: u64,
    units: u64,
    since: Instant,
}

#[derive(Clone, Copy)]
pub struct BillId(u64);

/// A message on its way through this node.
#[derive(Clone)]
pub struct Parcel {
    pub record: Record,
    /// It has not come by before, so those that get it pay.
    pub new: bool,
    pub bill: Option<BillId>,
}

fn units(record: &Record) -> u64 {
    Price::send(record.bytes().len()).total()
}

impl Billing {
    pub fn open_stream(
        &mut self,
        host: &mut dyn Host,
        &Sink { link, relayed, pleads, .. }: &Sink,
    ) -> Result<(), Refusal> {
        host.meter(link, 0, relayed)?;
        host.admit_stream(link, self.streams(link))?;
        let account = self.accounts.entry(link).or_default();
        account.streams += 1;
        account.pleas += usize::from(pleads);
        Ok(())
    }

    pub fn close_stream(&mut self, sink: &Sink) {
        if let Some(account) = self.accounts.get_mut(&sink.link) {
            account.streams -= 1;
            account.pleas -= usize::from(sink.pleads);
        }
    }

    /// The same, where the neighbour has not asked for it.
    pub fn end_stream(&mut self, sink: &Sink) {
        self.close_stream(sink);
        self.ended.insert(sink.link);
    }

    /// Whether the neighbour may believe that it takes a stream from us.
    pub fn may_wait(&self, link: LinkId) -> bool {
        self.streams(link) > 0 || self.ended.contains(&link)
    }

    pub fn streams(&self, link: LinkId) -> usize {
        self.accounts.get(&link).map_or(0, |account| account.streams)
    }

    pub fn pleas(&self, link: LinkId) -> usize {
        self.accounts.get(&link).map_or(0, |account| account.pleas)
    }

    /// Reserves the price of the new `parcels`, and numbers each for its receipt.
    pub fn charge(
        &mut self,
        host: &mut dyn Host,
        &Sink { link, relayed, .. }: &Sink,
        parcels: &[Parcel],
    ) -> Result<Vec<Delivery>, Refusal> {
        let account = self.accounts.get_mut(&link).filter(|it| !it.unconfirmed.is_full());
        let (account, since) = (account.ok_or(Refusal::Overloaded)?, host.now().instant);
        let total = parcels.iter().filter(|it| it.new).map(|it| units(&it.record)).sum();
        if total > 0 {
            host.meter(link, parcels.iter().map(|it| it.record.bytes().len()).sum(), relayed)?;
            host.reserve(link, total)?;
        }
        account.reserved += total;
        let mut number = |parcel: &Parcel| {
            let (units, bill) = (units(&parcel.record), parcel.bill);
            account.unconfirmed.push(Unconfirmed { units, since, bill })
        };
        let deliver = |it: &Parcel| Delivery {
            record: it.record.clone(),
            number: it.new.then(|| number(it)),
        };
        Ok(parcels.iter().map(deliver).collect())
    }

    pub fn on_receipts(
        &mut self,
        host: &mut dyn Host,
        out: &mut Outbox,
        link: LinkId,
        numbers: Vec<u64>,
    ) {
        for number in numbers {
            let Some(account) = self.accounts.get_mut(&link) else { return };
            if let Some(Unconfirmed { units, bill, .. }) = account.unconfirmed.remove(number) {
                account.reserved -= units;
                host.earn(link, units);
                bill.into_iter().for_each(|bill| self.pay(host, out, bill));
            }
        }
    }

    /// Keeps the bill for a delivery, until a subscriber has opened it.
    pub fn receive(
        &mut self,
        since: Instant,
        link: LinkId,
        number: u64,
        record: &Record,
    ) -> BillId {
        if self.bills.is_full() {
            self.bills.pop_if(|_| true);
        }
        BillId(self.bills.push(Bill { link, number, units: units(record), since }))
    }

    /// Pays `bill`, unless it has been.
    pub fn pay(&mut self, host: &mut dyn Host, out: &mut Outbox, bill: BillId) {
        if let Some(Bill { link, number, units, since }) = self.bills.remove(bill.0)
            && host.peer(link).is_some()
        {
            host.owe(link, units);
            out.send_receipt(host.now().instant, link, (number, since), units);
        }
    }

    /// Returns the units that were reserved on it.
    pub fn remove(&mut self, link: LinkId) -> u64 {
        self.ended.swap_remove(&link);
        self.accounts.swap_remove(&link).map_or(0, |account| account.reserved)
    }

    pub fn tick(&mut self, host: &mut dyn Host) {
        let now = host.now().instant;
        while self.bills.pop_if(|bill| now - bill.since > PATIENCE).is_some() {}
        self.bills.shrink();
        self.accounts.retain(|&link, account| {
            let patience = PATIENCE + host.slowness(link);
            while let Some(lapsed) = account.unconfirmed.pop_if(|it| now - it.since > patience) {
                account.reserved -= lapsed.units;
                host.write_off(link, lapsed.units);
            }
            account.unconfirmed.shrink();
            debug_assert_eq!(
                account.reserved,
                account.unconfirmed.iter().map(|it| it.units).sum::<u64>()
            );
            account.streams > 0 || !account.unconfirmed.is_empty()
        });
    }
}
