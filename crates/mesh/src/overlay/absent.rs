//! Partners that we have no link to.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Instant, Map, NodeId};
use membership::Seat;

use super::dialer::{Dial, LONGEST_DOUBT};
use super::room::MAX_ON_SERIAL;
use crate::wire::meeting::Contact;

/// The oldest is forgotten first, but a pressing one last.
pub const MAX_ABSENT: usize = 4096;
/// How long a partner that is missed is dialed often, and how long at all unless it is in doubt.
const HOPEFUL: Duration = Duration::from_secs(30 * 60);
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);
const SLOW_REDIAL: Duration = Duration::from_secs(30);
/// Even if one knock is lost, checkpoints agree within ten seconds of a heal.
const KNOCK_EVERY: Duration = Duration::from_secs(3);
/// How long an answer has its partner dialed whatever the budget: for a dial under way, and two more.
const ANSWER_LASTS: Duration = Duration::from_secs(15);

struct Missed {
    address: SocketAddr,
    since: Instant,
    /// Its checkpoint may differ from ours.
    pressing: bool,
    /// Not met since our start, which may have been from an old copy of the disk.
    unmet: bool,
    /// A custodian has named it, and our disk had not.
    recalled: bool,
    /// It may be waiting for a stream on the link that has ended.
    waits: bool,
    /// Until then it is dialed whatever the budget, if it is in doubt.
    eager_until: Instant,
    next_knock: Instant,
    turn: Turn,
}

/// How far a partner has come in the line for a first dial, which hundreds of dead ones can make long.
#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Waiting,
    /// It has answered a knock, and so goes first.
    Next,
    Taken,
}

impl Missed {
    /// Whether only a meeting can show that our checkpoints agree.
    fn is_in_doubt(&self, has_signed: impl FnOnce() -> bool) -> bool {
        self.pressing || self.recalled || self.unmet && has_signed()
    }
}

/// A partner is in at most one of the two tables.
#[derive(Default)]
pub struct Absent {
    /// Dialed until they answer.
    missed: Map<NodeId, Missed>,
    /// No longer neighbours, but they hold a checkpoint with us. Dialed after our next start.
    parted: Map<NodeId, SocketAddr>,
    /// Of those whose links have ended in this run, the latest last.
    serials: Map<NodeId, Seat>,
}

impl Absent {
    pub fn miss(&mut self, now: Instant, Contact { id, address }: Contact, pressing: bool) {
        self.parted.shift_remove(&id);
        let pressing = pressing || self.missed.get(&id).is_some_and(|it| it.pressing);
        let (unmet, recalled, waits) =
            self.missed.get(&id).map(|it| (it.unmet, it.recalled, it.waits)).unwrap_or_default();
        let (since, eager_until) = (now, now + REMEMBERED);
        let next_knock = now + KNOCK_EVERY + spread(&id);
        let turn = Turn::Waiting;
        let missed = Missed {
            address,
            since,
            pressing,
            unmet,
            recalled,
            waits,
            eager_until,
            next_knock,
            turn,
        };
        self.missed.insert(id, missed);
        if self.missed.len() > MAX_ABSENT {
            let spared = self.missed.values().position(|it| !it.pressing);
            self.missed.shift_remove_index(spared.unwrap_or(0));
        }
    }

    /// Takes one that must be told soon that its link has ended.
    pub fn call(&mut self, now: Instant, contact: Contact) {
        self.miss(now, contact, false);
        self.missed.entry(contact.id).and_modify(|it| it.waits = true);
    }

    /// Takes a partner from before our start.
    pub fn resume(&mut self, now: Instant, contact: Contact, pressing: bool) {
        self.miss(now, contact, pressing);
        self.missed.entry(contact.id).and_modify(|it| it.unmet = true);
    }

    /// A twin may have signed with any of them.
    pub fn doubt_all(&mut self, now: Instant) {
        self.missed.values_mut().for_each(|it| it.unmet = true);
        for (id, address) in std::mem::take(&mut self.parted) {
            self.resume(now, Contact { id, address }, false);
        }
    }

    pub fn part(&mut self, Contact { id, address }: Contact) {
        if !self.missed.contains_key(&id) {
            self.parted.insert(id, address);
            self.parted.drain(..self.parted.len().saturating_sub(MAX_ABSENT / 4));
        }
    }

    /// Keeps only the latest few keys of one serial. Its holder can make any number, and would push
    /// out every other partner, and have us dial wherever it likes.
    pub fn count_against(&mut self, seat: Seat, peer: NodeId) {
        let Self { missed, parted, serials } = self;
        serials.shift_remove(&peer);
        serials.insert(peer, seat);
        serials.retain(|id, _| missed.contains_key(id) || parted.contains_key(id));
        let oldest = serials.iter().rev().filter(|it| *it.1 == seat).nth(MAX_ON_SERIAL);
        if let Some((&oldest, _)) = oldest {
            self.on_met(&oldest);
        }
    }

    /// Takes another node's word that `contact` was our partner. Returns whether that is news.
    /// If it is, our disk has forgotten it, and any checkpoint too. It takes a second custodian's
    /// word to make it pressing, or one could have us dial whomever it likes without limit.
    pub fn recall(&mut self, now: Instant, contact: Contact) -> bool {
        let news = !self.contains(&contact.id) && self.missed.len() < MAX_ABSENT;
        if news {
            self.miss(now, contact, false);
        }
        if let Some(missed) =
            self.missed.get_mut(&contact.id).filter(|it| it.address == contact.address)
        {
            missed.pressing |= missed.recalled;
            missed.recalled |= news;
        }
        news
    }

    pub fn on_dialed(&mut self, peer: &NodeId) {
        if let Some(missed) = self.missed.get_mut(peer).filter(|it| it.turn != Turn::Taken) {
            missed.turn = Turn::Taken;
            missed.next_knock = missed.since + REMEMBERED + spread(peer);
        }
    }

    /// Both ends have seen each other's checkpoint.
    pub fn on_met(&mut self, peer: &NodeId) {
        self.missed.shift_remove(peer);
        self.parted.shift_remove(peer);
        self.serials.shift_remove(peer);
        if self.missed.is_empty() {
            self.serials.shrink_to_fit();
            self.missed.shrink_to_fit();
        }
    }

    pub fn contains(&self, peer: &NodeId) -> bool {
        self.missed.contains_key(peer) || self.parted.contains_key(peer)
    }

    pub fn address_of(&self, peer: &NodeId) -> Option<SocketAddr> {
        self.missed.get(peer).map(|it| it.address).or(self.parted.get(peer).copied())
    }

    pub fn pressing(&self) -> impl Iterator<Item = NodeId> {
        self.missed.iter().filter(|(_, it)| it.pressing).map(|(&id, _)| id)
    }

    pub fn all(&self) -> impl Iterator<Item = Contact> {
        let missed = self.missed.iter().map(|(&id, it)| Contact { id, address: it.address });
        self.parted.iter().map(|(&id, &address)| Contact { id, address }).chain(missed)
    }

    pub fn dials(
        &mut self,
        now: Instant,
        has_signed: impl Fn(&NodeId) -> bool,
    ) -> impl Iterator<Item = Dial> {
        self.missed
            .retain(|id, it| now - it.since < REMEMBERED || it.is_in_doubt(|| has_signed(id)));
        let those =
            |are_next| self.missed.iter().filter(move |it| (it.1.turn == Turn::Next) == are_next);
        those(true).chain(those(false)).map(
            move |(&id, missed @ &Missed { address, since, pressing, .. })| {
                let dial = Dial::to(Contact { id, address });
                let in_doubt = missed.is_in_doubt(|| has_signed(&id));
                let slow = if in_doubt { LONGEST_DOUBT } else { SLOW_REDIAL };
                let pause = if now - since < HOPEFUL { dial.pause } else { slow };
                let can_wait = !(in_doubt || missed.waits);
                // One custodian's word must not have us dial whomever it likes without limit.
                let in_doubt = in_doubt && has_signed(&id) && now < missed.eager_until;
                Dial { pressing, in_doubt, pause, knock: true, can_wait, ..dial }
            },
        )
    }

    /// Partners that are gone for good add up over the years. So after a day, one in doubt is dialed
    /// outside the budget only if it answers a knock, which costs far less. So is the line for first dials jumped.
    pub fn knocks(
        &mut self,
        now: Instant,
        has_signed: impl Fn(&NodeId) -> bool,
    ) -> impl Iterator<Item = Contact> {
        let due = self.missed.iter_mut().filter(move |(id, it)| {
            let is_of_use = it.turn == Turn::Waiting || it.turn == Turn::Taken && !it.pressing;
            now >= it.next_knock && is_of_use && has_signed(id) && it.is_in_doubt(|| true)
        });
        due.map(move |(&id, missed)| {
            missed.next_knock = now + KNOCK_EVERY;
            Contact { id, address: missed.address }
        })
    }

    /// Returns whether that has any partner dialed sooner.
    pub fn on_knock_answered(&mut self, now: Instant, address: SocketAddr) -> bool {
        let there = self.missed.values_mut().filter(|it| it.address == address);
        let mut is_news = false;
        for missed in there {
            is_news |= missed.eager_until <= now;
            if missed.turn == Turn::Waiting {
                missed.turn = Turn::Next;
            }
            missed.eager_until = missed.eager_until.max(now + ANSWER_LASTS);
        }
        is_news
    }
}

/// Those from before a start would all be knocked at once.
fn spread(peer: &NodeId) -> Duration {
    KNOCK_EVERY * u32::from(peer.0[0]) / 256
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::overlay::dialer::Dialer;

    /// The longest that one of 60 partners from before the start goes without a dial, in 100 s from
    /// `first` on, if they all answer knocks or none does. Also the dials in all.
    fn longest_gap_from(first: u64, answer: bool) -> (u64, usize) {
        let (mut absent, mut dialer, mut last) =
            (Absent::default(), Dialer::default(), Map::default());
        for number in 0..60 {
            let address = ([127, 0, 0, number], 1).into();
            absent.resume(Instant(0), Contact { id: NodeId([number; 32]), address }, false);
        }
        let (mut longest, mut dials) = (0, 0);
        for second in first..first + 100 {
            let now = Instant(second * 1_000_000);
            for knocked in Vec::from_iter(absent.knocks(now, |_| true).filter(|_| answer)) {
                absent.on_knock_answered(now, knocked.address);
            }
            for dial in dialer.choose(now, 0, absent.dials(now, |_| true).collect()) {
                dialer.on_failed(now + Duration::from_secs(3), dial.address);
                absent.on_dialed(&dial.peer.unwrap());
                dials += 1;
                longest = longest.max(second - last.insert(dial.address, second).unwrap_or(second));
            }
        }
        (longest, dials)
    }

    #[test]
    fn many_unmet_partners_are_called_every_few_seconds_however_long_ago_the_start() {
        assert!(longest_gap_from(0, false).0 < 8);
        assert!(longest_gap_from(REMEMBERED.as_secs(), true).0 < 8, "after a day");
    }

    #[test]
    fn after_a_day_those_that_answer_no_knock_are_dialed_within_the_budget() {
        assert!(longest_gap_from(REMEMBERED.as_secs(), false).1 <= 60 + 16 + 2 * 100);
    }

    #[test]
    fn a_partner_whose_checkpoint_may_differ_is_called_every_few_seconds_however_long_it_is_away() {
        let (mut absent, mut dialer) = (Absent::default(), Dialer::default());
        let contact = Contact { id: NodeId([1; 32]), address: ([127, 0, 0, 1], 1).into() };
        absent.miss(Instant(0), contact, true);
        let mut last = 0;
        for second in 0..100_000 {
            let now = Instant(second * 1_000_000);
            for dial in dialer.choose(now, 0, absent.dials(now, |_| true).collect()) {
                dialer.on_failed(now + Duration::from_secs(3), dial.address);
                last = second;
            }
            assert!(second - last < 8, "at {second} s");
        }
    }
}
