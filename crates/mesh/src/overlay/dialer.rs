//! The budget for dialing, so that recovery costs less than the failure did.
//!
//! First tries share a small window, which answers move along, and keep to the CPU's pace. Further tries need a token as well.
//! A link that comes back earns two, so after a heal the rest follow within a few round trips.
//! Some neighbours are always down, so one that was lost or has not answered a dial gets only knocks
//! until it answers one, which it does when it has time for a link. If both have kept the lost link's
//! keys, that answer is the link. So knocks keep to the pace too.

use std::net::SocketAddr;
use std::time::Duration;

use base::{Bucket, Instant, Map, NodeId, Rate, Set};

use crate::machine::{LEISURE, Output};
use crate::wire::meeting::Contact;

/// Covers a dial and its hello, so that neither is made twice.
pub const DIALING: Duration = Duration::from_secs(4);
/// With the three seconds that a dial may take, this keeps a healed link down for under five.
const REDIAL: Duration = Duration::from_secs(1);
/// With those three seconds, checkpoints still agree within ten of a heal.
pub const LONGEST_DOUBT: Duration = Duration::from_secs(4);
/// A lost node has about as many neighbours as we do, and pays for all their knocks when it is back.
/// So each knock waits a second longer than the last, up to one for so many neighbours, and eight at most.
const NEIGHBOURS_A_SECOND: usize = 8;
const MOST_KNOCK_PAUSES: usize = 8;
const WINDOW: usize = 16;
/// A dial leaves the window after four usual handshakes, within these bounds.
const LEAST_FRESH: Duration = Duration::from_millis(250);
const MOST_FRESH: Duration = Duration::from_secs(3);
/// Further tries a second: so many, and one for each hundred links.
const RETRIES: f64 = 2.0;
const RETRY_BURST: f64 = 16.0;
/// So many dials are no load, and holding them back would only put off the moves of streams.
const FEW: usize = 8;
/// Turns that went unused count for this long, so that one round of dialing can take several.
const TURNS_KEPT: Duration = Duration::from_millis(40);
/// An address that has not been dialed for this long gets a first try again.
const FORGET: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Dial {
    pub peer: Option<NodeId>,
    pub address: SocketAddr,
    /// Our checkpoints may differ, or a group waits for it. It needs no token, and waits for no other kind.
    pub pressing: bool,
    /// Only a meeting can show that our checkpoints agree. It waits only so long for a token.
    pub in_doubt: bool,
    /// The least time since the last try ended.
    pub pause: Duration,
    /// It is wanted until it answers, so a knock will do. Of a chosen one: only knock.
    pub knock: bool,
    /// It is a spare entry. Others go first, and a busy node knocks at it only at leisure.
    pub can_wait: bool,
}

impl Dial {
    pub fn at(address: SocketAddr) -> Self {
        let (pressing, in_doubt, knock, can_wait) = Default::default();
        Self { peer: None, address, pressing, in_doubt, pause: REDIAL, knock, can_wait }
    }

    pub fn to(contact: Contact) -> Self {
        Self { peer: Some(contact.id), ..Self::at(contact.address) }
    }
}

impl Contact {
    pub(super) fn knock(self) -> Output {
        Output::Knock { address: self.address, peer: self.id, can_wait: false, is_pressing: false }
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    /// When it began or, once it has ended, when it did.
    at: Instant,
    ended: bool,
    pressing: bool,
    /// It was made outside the window.
    overdue: bool,
    /// The tries in a row, this one included.
    tries: u8,
    /// When a request last had it knocked at out of turn.
    hastened: Instant,
    /// Whether anybody is there, once it has ended.
    reply: Reply,
}

#[derive(Clone, Copy, PartialEq)]
enum Reply {
    None,
    Knock,
    Handshake,
}

pub struct Dialer {
    attempts: Map<SocketAddr, Attempt>,
    /// When each key was last dialed at an address where several are sought.
    turns: Map<(SocketAddr, Option<NodeId>), Instant>,
    retries: Bucket,
    rate: Rate,
    /// How long a handshake has lately taken. It grows when either end is short of CPU.
    handshake: Duration,
    pub quickest_handshake: Option<Duration>,
    /// The least time between dials, and when the last had its turn.
    gap: Duration,
    last_turn: Option<Instant>,
    /// A dial waits only for its turn.
    is_held: bool,
    /// Its neighbours are so many that knocks grow rare.
    has_many: bool,
}

impl Default for Dialer {
    fn default() -> Self {
        let (attempts, turns, retries) = Default::default();
        Self {
            attempts,
            turns,
            retries,
            rate: Rate::new(RETRIES, RETRY_BURST),
            handshake: LEAST_FRESH,
            quickest_handshake: None,
            gap: Duration::ZERO,
            last_turn: None,
            is_held: false,
            has_many: false,
        }
    }
}

impl Dialer {
    /// Those of `dials` to make now, for a node with so many `links`.
    pub fn choose(&mut self, now: Instant, links: usize, dials: Vec<Dial>) -> Vec<Dial> {
        let (mut dials, shared) = self.one_for_each_address(dials);
        self.rate.per_second = RETRIES + links as f64 / 100.0;
        let fresh = (4 * self.handshake).clamp(LEAST_FRESH, MOST_FRESH);
        let busy = self.attempts.values().filter(|it| !it.ended && now - it.at < fresh);
        let busy = busy.filter(|it| !it.overdue);
        let (mut all, mut pressing) = (busy.clone().count(), busy.filter(|it| it.pressing).count());
        // The longest wait goes first among those that have failed often.
        dials.sort_by_cached_key(|dial| {
            let last = self.attempts.get(&dial.address);
            let is_invited = last.is_some_and(|it| it.reply == Reply::Knock);
            (!dial.pressing, !is_invited, last.map(|it| (dial.can_wait, it.tries.min(4), it.at)))
        });
        let gap = if dials.len() > FEW { self.gap } else { Duration::ZERO };
        let most_pauses =
            ((links + dials.len()) / NEIGHBOURS_A_SECOND).min(MOST_KNOCK_PAUSES) as u8;
        (self.is_held, self.has_many) = (false, most_pauses > 2);
        dials.retain_mut(|dial| {
            let last = self.attempts.get(&dial.address).copied();
            // The knock has paid for it.
            let is_invited = last.is_some_and(|it| it.reply == Reply::Knock);
            // A knock seeks one key, and is too easily lost where checkpoints must agree in time.
            dial.knock &= !(dial.pressing || dial.in_doubt || shared.contains(&dial.address))
                && last.is_some_and(|it| it.reply == Reply::None);
            let pauses = last.filter(|_| dial.knock).map_or(0, |it| it.tries.min(most_pauses));
            let pause = dial.pause.max(REDIAL * pauses.into());
            let rested = |it: Attempt| now - it.at >= if it.ended { pause } else { DIALING };
            // Where handshakes are slow, more of them would only delay all.
            let overdue = dial.in_doubt
                && fresh < MOST_FRESH
                && last.is_some_and(|it| it.ended && now - it.at >= LONGEST_DOUBT);
            let is_due = if dial.pressing { pressing } else { all } < WINDOW
                && last.is_none_or(|it| is_invited || rested(it));
            let turn = self.last_turn.map_or(now, |it| it + gap).max(now - TURNS_KEPT);
            // A later round gets to it.
            let is_put_off = dial.can_wait
                && dial.knock
                && self.last_turn.is_some_and(|it| now - it < gap * LEISURE);
            let is_due = is_due && !is_put_off;
            let is_held = is_due && turn > now && !dial.pressing;
            let is_free = last.is_none() || is_invited || dial.pressing;
            let chosen = overdue
                || is_due && !is_held && (is_free || self.retries.take(now, self.rate, 1.0));
            self.is_held |= is_held;
            if chosen {
                self.last_turn = Some(turn.min(now));
                if shared.contains(&dial.address) {
                    self.turns.insert((dial.address, dial.peer), now);
                }
                if !overdue && !dial.knock {
                    (all, pressing) = (all + 1, pressing + usize::from(dial.pressing));
                }
                let tries = last.map_or(1, |it| it.tries.saturating_add(1));
                let (ended, pressing, reply) = (dial.knock, dial.pressing, Reply::None);
                let attempt =
                    Attempt { at: now, ended, pressing, overdue, tries, hastened: now, reply };
                self.attempts.insert(dial.address, attempt);
            }
            chosen
        });
        dials
    }

    /// An address takes one dial at a time. The keys that are sought there take turns, at the pace of
    /// the most pressing, or a dead one would hide its successor. Also returns those addresses.
    fn one_for_each_address(&self, dials: Vec<Dial>) -> (Vec<Dial>, Set<SocketAddr>) {
        let (mut chosen, mut shared) = (Map::<SocketAddr, Dial>::default(), Set::default());
        for dial in dials {
            let held = chosen.entry(dial.address).or_insert(dial);
            if held.peer != dial.peer {
                shared.insert(dial.address);
                let turn = |peer: &Option<NodeId>| self.turns.get(&(dial.address, *peer)).copied();
                held.peer = std::cmp::min_by_key(held.peer, dial.peer, turn);
            }
            (held.pressing, held.pause) =
                (held.pressing || dial.pressing, held.pause.min(dial.pause));
            (held.in_doubt, held.knock) =
                (held.in_doubt || dial.in_doubt, held.knock && dial.knock);
            held.can_wait &= dial.can_wait;
        }
        (chosen.into_values().collect(), shared)
    }

    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    /// When to choose again, for the dials that were held back.
    pub fn next_turn(&self) -> Instant {
        self.last_turn.filter(|_| self.is_held).map_or(Instant::MAX, |it| it + self.gap)
    }

    /// A neighbour's link has ended. It is likely down, so it gets a knock first.
    pub fn on_lost(&mut self, now: Instant, address: SocketAddr) {
        let (at, reply) = (now - REDIAL, Reply::None);
        let lost = Attempt {
            at,
            ended: true,
            pressing: false,
            overdue: false,
            tries: 0,
            hastened: now,
            reply,
        };
        let attempt = self.attempts.entry(address).or_insert(lost);
        (attempt.tries, attempt.reply) = (0, reply);
    }

    /// This node was cut off, so the tries that failed say nothing of their peers.
    pub fn start_over(&mut self) {
        self.attempts.values_mut().for_each(|it| it.tries = 0);
    }

    /// Whether to knock at `address` out of turn, since a request lacks the keeper there. That costs
    /// no more than its refusal, and spares the next request a wait of many seconds.
    pub fn hasten(&mut self, now: Instant, address: SocketAddr) -> bool {
        let is_due = |it: &&mut Attempt| {
            it.ended && it.reply == Reply::None && it.tries > 0 && now - it.hastened > REDIAL
        };
        let due = self.attempts.get_mut(&address).filter(|_| self.has_many).filter(is_due);
        due.map(|it| it.hastened = now).is_some()
    }

    /// Whether the latest try at `address` follows one that brought nothing.
    pub fn is_retrying(&self, address: SocketAddr) -> bool {
        self.attempts.get(&address).is_some_and(|it| it.tries > 1)
    }

    pub fn is_calling(&self, address: SocketAddr) -> bool {
        self.attempts.get(&address).is_some_and(|it| !it.ended)
    }

    pub fn on_connected(&mut self, now: Instant, address: SocketAddr) {
        if let Some(attempt) = self.attempts.get(&address).filter(|it| !it.ended) {
            let took = now - attempt.at;
            self.handshake = (self.handshake * 7 + took) / 8;
            self.quickest_handshake = Some(self.quickest_handshake.unwrap_or(took).min(took));
        }
        self.end(now, address, Reply::Handshake);
    }

    pub fn on_failed(&mut self, now: Instant, address: SocketAddr) {
        self.end(now, address, Reply::None);
    }

    fn end(&mut self, now: Instant, address: SocketAddr, reply: Reply) {
        if let Some(attempt) = self.attempts.get_mut(&address) {
            (attempt.at, attempt.ended, attempt.reply) = (now, true, reply);
        }
    }

    /// Returns whether the address may now be dialed.
    pub fn on_knock_answered(&mut self, address: SocketAddr) -> bool {
        let silent =
            self.attempts.get_mut(&address).filter(|it| it.ended && it.reply == Reply::None);
        silent.map(|it| it.reply = Reply::Knock).is_some()
    }

    /// A peer has let a link stay.
    pub fn on_met(&mut self, now: Instant) {
        self.retries.spend(now, self.rate, -2.0);
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.attempts.retain(|_, it| now - it.at < FORGET);
        self.attempts.shrink_to_fit();
        self.turns.retain(|_, at| now - *at < FORGET);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dials(ports: std::ops::Range<u16>) -> Vec<Dial> {
        ports.map(|port| Dial::at(([127, 0, 0, 1], port).into())).collect()
    }

    /// Offers `wanted` ten times a second, where every dial fails at once.
    fn fail_for(dialer: &mut Dialer, tenths: std::ops::Range<u64>, wanted: &[Dial]) -> Vec<Dial> {
        let mut made = Vec::new();
        for now in tenths.map(|tenth| Instant(tenth * 100_000)) {
            let chosen = dialer.choose(now, 0, wanted.to_vec());
            chosen.iter().for_each(|dial| dialer.on_failed(now, dial.address));
            made.extend(chosen);
        }
        made
    }

    #[test]
    fn dead_peers_cost_two_dials_a_second_and_never_hold_up_a_pressing_one() {
        let (mut dialer, mut wanted) = (Dialer::default(), dials(0..200));
        wanted[199].pressing = true;
        assert!(fail_for(&mut dialer, 0..1, &wanted)[0].pressing);
        fail_for(&mut dialer, 1..100, &wanted);
        let made = fail_for(&mut dialer, 100..200, &wanted);
        let pressing = made.iter().filter(|dial| dial.pressing).count();
        assert_eq!(pressing, 10);
        assert!((19..=21).contains(&(made.len() - pressing)), "{}", made.len());
    }

    #[test]
    fn after_a_heal_each_answer_brings_two_more_dials() {
        let (mut dialer, mut wanted) = (Dialer::default(), dials(0..200));
        fail_for(&mut dialer, 0..100, &wanted);
        for now in (100..130).map(|tenth| Instant(tenth * 100_000)) {
            for dial in dialer.choose(now, 0, wanted.clone()) {
                dialer.on_connected(now, dial.address);
                dialer.on_met(now);
                wanted.retain(|it| it.address != dial.address);
            }
        }
        assert!(wanted.is_empty(), "{} are left", wanted.len());
    }

    #[test]
    fn a_dead_neighbour_is_dialed_once_and_then_only_when_it_answers_a_knock() {
        let (mut dialer, mut wanted) = (Dialer::default(), dials(0..10));
        wanted.iter_mut().for_each(|it| it.knock = true);
        let made = fail_for(&mut dialer, 0..300, &wanted);
        assert_eq!(made.iter().filter(|it| !it.knock).count(), 10);
        assert!(made.len() > 60, "{}", made.len());
        assert!(dialer.on_knock_answered(wanted[3].address));
        let made = fail_for(&mut dialer, 300..301, &wanted);
        let dialed = made.iter().filter(|it| !it.knock).map(|it| it.address);
        assert_eq!(Vec::from_iter(dialed), [wanted[3].address]);
    }

    #[test]
    fn dials_keep_their_gap_unless_they_are_pressing() {
        let (mut dialer, mut wanted, mut now) =
            (Dialer::default(), dials(0..9), Instant(1_000_000));
        dialer.set_gap(Duration::from_millis(100));
        for _ in 0..5 {
            assert_eq!(dialer.choose(now, 0, wanted.clone()).len(), 1);
            now = dialer.next_turn();
        }
        assert_eq!(now, Instant(1_500_000));
        wanted.iter_mut().for_each(|it| it.pressing = true);
        assert_eq!((dialer.choose(now, 0, wanted).len(), dialer.next_turn()), (4, Instant::MAX));
    }

    #[test]
    fn a_busy_node_knocks_at_spare_entries_last_and_at_leisure() {
        let (mut dialer, mut wanted, mut made) = (Dialer::default(), dials(0..20), Vec::new());
        dialer.set_gap(Duration::from_millis(100));
        for (at, dial) in wanted.iter_mut().enumerate() {
            (dial.knock, dial.can_wait) = (true, at < 17);
            dialer.on_lost(Instant(1_000_000), dial.address);
        }
        for tenth in 10..30 {
            for dial in dialer.choose(Instant(tenth * 100_000), 0, wanted.clone()) {
                wanted.retain(|it| it.address != dial.address);
                made.push((tenth, dial.can_wait));
            }
        }
        assert_eq!(made, [(10, false), (11, false), (12, false), (20, true), (28, true)]);
    }

    #[test]
    fn knocks_grow_rarer_only_among_many_neighbours() {
        let knocks = [5, 200].map(|links| {
            let (mut dialer, lost) = (Dialer::default(), Dial { knock: true, ..dials(0..1)[0] });
            dialer.on_lost(Instant(1_000_000), lost.address);
            (1..=60)
                .flat_map(|at| dialer.choose(Instant(at * 1_000_000), links, vec![lost]))
                .count()
        });
        assert_eq!(knocks, [60, 11]);
    }

    #[test]
    fn requests_have_a_lost_keeper_knocked_at_about_once_a_second_until_it_answers() {
        let (mut dialer, lost) = (Dialer::default(), Dial { knock: true, ..dials(0..1)[0] });
        dialer.on_lost(Instant(1_000_000), lost.address);
        assert_eq!(dialer.choose(Instant(1_000_000), 200, vec![lost]).len(), 1);
        let hastened = (10..70).filter(|at| dialer.hasten(Instant(at * 100_000), lost.address));
        assert_eq!(Vec::from_iter(hastened), [21, 32, 43, 54, 65]);
        assert!(dialer.on_knock_answered(lost.address));
        assert!(!dialer.hasten(Instant(9_000_000), lost.address));
    }

    #[test]
    fn unanswered_dials_fill_the_window_for_a_while() {
        let mut dialer = Dialer::default();
        let made =
            [0, 900_000, 1_000_000].map(|at| dialer.choose(Instant(at), 0, dials(0..99)).len());
        assert_eq!(made, [WINDOW, 0, WINDOW]);
        let pressing = dials(100..199).into_iter().map(|it| Dial { pressing: true, ..it });
        assert_eq!(dialer.choose(Instant(1_000_000), 0, pressing.collect()).len(), WINDOW);
    }
}
