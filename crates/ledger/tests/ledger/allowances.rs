//! What each kind of operator can take of one node's budgets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Lineage, Now, OperatorId, Refusal, Size, Stakes, Stamp};
use ledger::{Allowance, Allowances, Config, Payer, Standing, Usage};

const BUDGET: u64 = 600_000_000;
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const CHUNK: u64 = 20_000;
const DISK: Usage = Usage { disk: CHUNK, answers: 0, links: 0 };
const ANSWERS: Usage = Usage { disk: 0, answers: CHUNK, links: 0 };
const LINKS: Usage = Usage { disk: 0, answers: 0, links: CHUNK };

fn id(number: u32) -> OperatorId {
    let mut bytes = [1; 32];
    bytes[..4].copy_from_slice(&number.to_be_bytes());
    OperatorId(bytes)
}

fn guest(number: u32, host: u32) -> Lineage {
    Lineage { operator: id(number), family: id(host) }
}

/// Operators from 0 up run one store each.
fn operator(number: u32) -> Payer {
    Payer::Operator(guest(number, number))
}

/// A store with [`BUDGET`] of both disk and monthly traffic.
struct Store {
    allowances: Allowances,
    stores: u32,
    now: Instant,
    /// Of its wall clock.
    days_ahead: i64,
    saved: BTreeMap<Vec<u8>, Vec<u8>>,
    /// What is on its disk, and since when.
    held: Vec<(Instant, u64)>,
}

impl Store {
    fn among(stores: u32) -> Self {
        let (allowances, now) = (Allowances::new(&Config::default(), Instant(0)), Instant(0));
        let mut store = Self {
            allowances,
            stores,
            now,
            days_ahead: 0,
            saved: BTreeMap::new(),
            held: Vec::new(),
        };
        store.restart();
        store
    }

    fn restart(&mut self) {
        self.restart_beside(Some(self.clock().wall));
    }

    /// Among neighbours whose clocks show `theirs`.
    fn restart_beside(&mut self, theirs: Option<Stamp>) {
        while let Some((key, value)) = self.allowances.poll_save() {
            match value {
                Some(value) => self.saved.insert(key, value),
                None => self.saved.remove(&key),
            };
        }
        let config = Config { monthly_traffic: Size(BUDGET), ..Config::default() };
        self.allowances = Allowances::new(&config, self.now);
        self.allowances.resume(self.clock(), self.saved.clone().into_iter().collect());
        self.allowances.on_clock(self.clock(), || theirs);
        self.list(self.stores);
        self.wait(Duration::ZERO);
    }

    fn clock(&self) -> Now {
        let wall = 1_800_000_000_000_000 + self.days_ahead * DAY.as_micros() as i64;
        Now { instant: self.now, wall: Stamp(wall as u64 + self.now.0) }
    }

    fn list(&mut self, stores: u32) {
        let stakes = Stakes::new((0..stores).map(|it| (guest(it, it), BUDGET, 1)));
        self.allowances.set_stakes(Arc::new(stakes));
    }

    fn wait(&mut self, span: Duration) {
        self.now = self.now + span;
        self.held.retain(|it| self.now - it.0 < 30 * DAY);
        self.allowances.set_disk(BUDGET, self.held.iter().map(|it| it.1).sum());
        self.allowances.tick(self.now);
    }

    fn ask(&mut self, payer: Payer, usage: Usage) -> Result<(), Refusal> {
        self.allowances.check(self.now, payer, usage)?;
        self.allowances.charge(self.now, payer, usage);
        Ok(())
    }

    /// Asks until it is refused for good. Returns the bytes that it got, and that refusal.
    fn flood(&mut self, payer: Payer, usage: Usage) -> (u64, Refusal) {
        let mut taken = 0;
        let refusal = loop {
            match self.ask(payer, usage) {
                Ok(()) => taken += CHUNK,
                Err(Refusal::NearAllowance) => self.now = self.now + Duration::from_millis(100),
                Err(refusal) => break refusal,
            }
        };
        self.held.push((self.now, taken * usage.disk / CHUNK));
        (taken, refusal)
    }

    /// Each of `payers` takes all it can every hour. Returns what each got, as a share of a budget.
    fn siege(&mut self, payers: &[Payer], usages: &[Usage], days: u32) -> Vec<f64> {
        let mut taken = vec![0.0; payers.len()];
        for _ in 0..24 * days {
            for (taken, &payer) in taken.iter_mut().zip(payers) {
                let bytes: u64 = usages.iter().map(|&usage| self.flood(payer, usage).0).sum();
                *taken += bytes as f64 / BUDGET as f64;
            }
            self.wait(HOUR - Duration::from_secs(60));
        }
        taken
    }
}

#[test]
fn a_taker_is_throttled_then_cut_off_under_five_percent_whatever_the_restarts() {
    for usages in [&[DISK][..], &[ANSWERS, LINKS]] {
        let (mut store, taker) = (Store::among(3), operator(100));
        let first = (0..).find_map(|_| store.ask(taker, usages[0]).err());
        assert_eq!(first, Some(Refusal::NearAllowance));
        assert_eq!(store.flood(taker, usages[0]).1, Refusal::OverAllowance);

        let (mut store, mut taken) = (Store::among(3), 0.0);
        for _ in 0..30 {
            taken += store.siege(&[taker], usages, 1)[0];
            store.restart();
        }
        assert!((0.015..0.05).contains(&taken), "{taken}");
        assert!(usages.iter().all(|&usage| store.ask(operator(101), usage).is_ok()));
    }
}

#[test]
fn any_number_of_takers_get_a_quarter_and_leave_givers_their_share() {
    for usages in [&[DISK][..], &[ANSWERS, LINKS]] {
        let mut store = Store::among(3);
        let takers: Vec<_> = (100..160).map(operator).collect();
        let together: f64 = store.siege(&takers, usages, 25).iter().sum();
        assert!((0.1..=0.25).contains(&together), "{together}");
        let window = if usages == [DISK] { BUDGET } else { BUDGET / 5 };
        assert!(store.flood(operator(0), usages[0]).0 > window / 3);
    }
}

#[test]
fn a_guest_that_takes_all_it_can_leaves_its_hosts_other_guests_some() {
    for (usage, host) in [(DISK, 100), (ANSWERS, 100), (LINKS, 100), (DISK, 0)] {
        let mut store = Store::among(8);
        let [first, second] =
            [101, 102].map(|it| store.flood(Payer::Operator(guest(it, host)), usage).0);
        assert!(second > first / 10, "{second} after {first}");
    }
}

#[test]
fn invitations_and_passing_on_gain_a_taker_less_than_double() {
    for usage in [DISK, ANSWERS, LINKS] {
        let alone = Store::among(8).siege(&[operator(100)], &[usage], 12)[0];
        let family = (100..140).map(|it| guest(it, 100));
        let gang: Vec<_> =
            family.flat_map(|it| [Payer::Operator(it), Payer::Through(it)]).collect();
        let together: f64 = Store::among(8).siege(&gang, &[usage], 12).iter().sum();
        assert!(together < 2.0 * alone, "{together} against {alone}");
    }
}

#[test]
fn a_guest_or_a_stranger_cannot_use_up_the_allowance_of_its_host() {
    let mut store = Store::among(8);
    for payer in [Payer::Operator(guest(101, 100)), Payer::Through(guest(100, 100))] {
        store.flood(payer, DISK);
    }
    assert!(store.flood(operator(100), DISK).0 > BUDGET / 50);
}

#[test]
fn a_takers_gifts_add_up_to_no_more_in_a_larger_network() {
    let in_all = |stores| u64::from(stores) * Store::among(stores).flood(operator(9_999), DISK).0;
    for stores in [64, 600, 6_000] {
        assert!((BUDGET * 3 / 4..BUDGET * 9 / 8).contains(&in_all(stores)), "{stores}");
    }
}

#[test]
fn one_of_three_givers_may_use_most_of_the_disk_but_not_at_once_nor_all_of_it() {
    let mut store = Store::among(3);
    let at_once = store.siege(&[operator(0)], &[DISK], 2)[0];
    let later = store.siege(&[operator(0)], &[DISK], 10)[0];
    assert!((0.5..0.55).contains(&at_once) && (0.8..0.9).contains(&(at_once + later)));
    assert_eq!(store.flood(operator(0), DISK).1, Refusal::Full);
    assert!(store.flood(operator(1), DISK).0 > BUDGET / 10);
}

#[test]
fn a_giver_takes_in_proportion_to_its_stores() {
    let (taken, refusal) = Store::among(600).flood(operator(0), DISK);
    assert!((10..20).contains(&(600 * taken / BUDGET)) && refusal == Refusal::OverAllowance);
}

#[test]
fn traffic_is_neither_overrun_nor_spent_in_the_first_days() {
    let (mut store, all) = (Store::among(3), [0, 1, 2, 100].map(operator));
    let mut spent = |days| store.siege(&all, &[ANSWERS, LINKS], days).iter().sum::<f64>();
    let (first, rest) = (spent(5), spent(25));
    assert!(first <= 0.2 && (0.8..=1.0).contains(&(first + rest)), "{first}, {rest}");
}

#[test]
fn the_traffic_of_a_nodes_own_users_counts_towards_its_budget() {
    let mut store = Store::among(3);
    store.ask(operator(0), LINKS).unwrap();
    store.allowances.spend(store.now, BUDGET / 5 - CHUNK - 1);
    assert!(!store.allowances.is_spent(store.now));
    store.allowances.on_copied(store.now, 1);
    store.restart();
    assert_eq!(store.ask(operator(0), ANSWERS), Err(Refusal::OverBudget));
    store.wait(7 * DAY);
    assert_eq!(store.ask(operator(0), ANSWERS), Ok(()));
}

#[test]
fn traffic_that_nobody_paid_for_is_counted_and_closes_no_budget() {
    let mut store = Store::among(3);
    store.allowances.on_copied(store.now, BUDGET);
    store.allowances.on_sent(store.now, BUDGET);
    store.restart();
    let budgets = store.allowances.budgets(store.now);
    assert_eq!((budgets.traffic.used, budgets.upkeep_bytes), (0, BUDGET));
    assert_eq!(store.ask(operator(0), ANSWERS), Ok(()));
}

#[test]
fn use_lapses_on_time_after_a_start_with_a_wrong_clock() {
    for (wrong_by, is_mended_while_running) in
        [400, -400].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut store = Store::among(3);
        store.days_ahead = wrong_by;
        store.restart();
        store.allowances.spend(store.now, BUDGET);
        store.days_ahead = 0;
        let right = store.clock();
        match is_mended_while_running {
            true => store.allowances.on_clock(right, || Some(right.wall)),
            // A clock that is set forward while the node is down looks like time that has passed.
            false if wrong_by < 0 => continue,
            false => store.restart(),
        }
        for day in 1..10 {
            store.now = store.now + DAY;
            store.restart();
            assert!(day == 6 || store.allowances.is_spent(store.now) == (day < 6), "day {day}");
        }
    }
}

#[test]
fn use_lapses_over_a_stop_only_as_far_as_the_neighbours_clocks_say() {
    for (days_down, is_spent) in [(0, true), (7, false)] {
        let mut store = Store::among(3);
        store.allowances.spend(store.now, BUDGET);
        store.now = store.now + DAY * days_down;
        let theirs = store.clock().wall;
        store.days_ahead = 40;
        store.restart_beside(None);
        assert!(store.allowances.is_spent(store.now));
        store.restart_beside(Some(theirs));
        assert_eq!(store.allowances.is_spent(store.now), is_spent);
    }
}

#[test]
fn a_stop_forgets_no_use() {
    let mut store = Store::among(3);
    store.allowances.spend(store.now, 1);
    store.allowances.save_all(store.now);
    store.restart();
    assert_eq!(store.allowances.budgets(store.now).traffic.used, 1);
}

#[test]
fn a_light_member_lives_on_the_gift_for_ever_beside_takers() {
    let (mut store, takers) = (Store::among(3), [101, 102, 103].map(operator));
    for _ in 0..365 {
        store.siege(&takers, &[DISK, ANSWERS], 1);
        for usage in [DISK, ANSWERS] {
            assert!((0..5).all(|_| store.ask(operator(100), usage).is_ok()));
        }
        store.held.push((store.now, 5 * CHUNK));
    }
}

#[test]
fn a_taker_recovers_by_listing_a_store_or_by_waiting() {
    let mut store = Store::among(3);
    for taker in [3, 100].map(operator) {
        store.flood(taker, DISK);
    }
    store.list(4);
    assert_eq!(store.ask(operator(3), DISK), Ok(()));
    store.wait(29 * DAY);
    assert_eq!(store.ask(operator(100), DISK), Err(Refusal::OverAllowance));
    store.wait(4 * DAY);
    assert_eq!(store.ask(operator(100), DISK), Ok(()));
}

#[test]
fn a_light_member_is_not_blamed_for_a_disk_that_others_have_filled() {
    let mut store = Store::among(3);
    store.ask(operator(100), DISK).unwrap();
    store.allowances.set_disk(BUDGET, BUDGET - CHUNK);
    assert_eq!(store.ask(operator(100), DISK), Err(Refusal::Full));
    // Nor for one that was made smaller than its log.
    store.allowances.set_disk(CHUNK, BUDGET);
    assert_eq!(store.ask(operator(100), DISK), Err(Refusal::Full));
}

#[test]
fn the_estimate_is_near_what_the_stores_would_give() {
    for (stores, number) in [3, 5, 64, 150].into_iter().flat_map(|it| [(it, 0), (it, 9_999)]) {
        let estimate = Store::among(stores).allowances.estimate(
            guest(number, number),
            BUDGET,
            ledger::Leftover::ALL,
        );
        let Allowance { store_bytes, read_bytes, .. } = estimate.unwrap();
        let month = |usage| {
            let part = Store::among(stores).siege(&[operator(number)], &[usage], 30)[0];
            part * BUDGET as f64 * f64::from(stores)
        };
        for ratio in [3.0 * store_bytes as f64 / month(DISK), read_bytes as f64 / month(ANSWERS)] {
            // A giver's is for a network that is half used.
            let least = if number == 0 { 0.45 } else { 0.9 };
            assert!((least..1.15).contains(&ratio), "{ratio} for {number} among {stores}");
        }
    }
}

#[test]
fn what_is_charged_and_then_sent_bit_by_bit_counts_once() {
    let mut store = Store::among(3);
    store.ask(operator(0), ANSWERS).unwrap();
    (0..20).for_each(|_| store.allowances.on_sent(store.now, CHUNK / 10));
    let budgets = store.allowances.budgets(store.now);
    assert_eq!((budgets.traffic.used, budgets.upkeep_bytes), (CHUNK, CHUNK));
}

#[test]
fn ten_takers_that_founders_invite_leave_a_newcomer_a_gift() {
    let mut store = Store::among(3);
    (100..110).for_each(|taker| _ = store.flood(operator(taker), DISK));
    assert!(store.flood(operator(300), DISK).0 > BUDGET / 1000);
}

mod beyond_the_assumptions {
    use super::*;

    /// Each taker comes as a newcomer, and is owed the same gift. The pool is finite, and what is stored
    /// cannot be taken back.
    ///
    /// What holds: `any_number_of_takers_get_a_quarter_and_leave_givers_their_share` and
    /// `ten_takers_that_founders_invite_leave_a_newcomer_a_gift`.
    #[test]
    #[should_panic(expected = "they have used up the pool")]
    fn any_number_of_takers_that_founders_invite_leave_a_newcomer_a_gift() {
        let mut store = Store::among(3);
        (100..300).for_each(|taker| _ = store.flood(operator(taker), DISK));
        let (taken, _) = store.flood(operator(300), DISK);
        assert!(taken > BUDGET / 1000, "they have used up the pool: {taken}");
    }
}

#[test]
fn a_relay_that_only_passes_on_others_work_keeps_its_class_but_is_not_called_a_contributor() {
    let mut net = crate::net::Net::pair(1);
    let (relay, now) = (net.account(0, 1), net.now);
    net.nodes[0].ledger.on_passed_on(now, relay, operator(7));
    assert_eq!(net.nodes[0].ledger.standing(relay), Standing::Contributor);
    let report = net.report(0, 1);
    assert_eq!((report.gave, report.standing), (0, Standing::Newcomer));
    assert!(report.reason.contains("passes on"), "{}", report.reason);
}
