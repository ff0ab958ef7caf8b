//! Promise 5, on a node that works through one queue at a fixed rate.

use std::collections::VecDeque;
use std::ops::Range;

use base::Refusal;
use ledger::{Admission, Config, Evidence, Ledger, Price};

use crate::net::{Net, PUBLISH, ms};

/// Requests a millisecond that the node can serve.
const CAPACITY: f64 = 2.0;
const CREDITOR: usize = 0;
const LIGHT: usize = 1;
const HEAVY: usize = 2;
const NEWCOMER: usize = 3;
const LOCAL: usize = 4;

#[derive(Debug, Default)]
struct Outcome {
    offered: [u32; 5],
    admitted: [u32; 5],
    waits_ms: Vec<u64>,
}

impl Outcome {
    fn share(&self, flow: usize) -> f64 {
        f64::from(self.admitted[flow]) / f64::from(self.offered[flow])
    }
}

/// Where requests queue, and what the node knows of it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Queue {
    /// After admission, with its length known, as on an uplink.
    Measured,
    /// After admission, with only the age of its head known, as on a disk.
    Lagging,
    /// Before admission, as for the CPU. A refusal costs a fiftieth of a request.
    Ahead,
}

const QUEUES: [Queue; 3] = [Queue::Measured, Queue::Lagging, Queue::Ahead];

/// Offers each flow's multiple of capacity for 20 s, and reports on all after `warm_up_ms`. The
/// node does nothing during `stall`.
fn run(kind: Queue, loads: [f64; 5], warm_up_ms: u64, stall: Range<u64>) -> Outcome {
    let mut net = Net::star(1, 4, Config { opening_limit: 1 << 30, ..Config::default() });
    let accounts = [1, 2, 3, 4].map(|peer| net.account(0, peer));
    let (rng, ledger, start) = (&mut net.rng, &mut net.nodes[0].ledger, net.now);
    ledger.owe(start, accounts[CREDITOR], Price::send(1 << 40));
    ledger.observe(start, accounts[LIGHT], Evidence::Served);
    ledger.observe(start, accounts[HEAVY], Evidence::Served);
    let (mut queue, mut outcome, mut time) = (VecDeque::new(), Outcome::default(), 0.0_f64);
    for milli in 0..20_000 {
        let now = start + ms(milli);
        if milli == warm_up_ms {
            outcome = Outcome::default();
        }
        let mut admit = |ledger: &mut Ledger, flow: usize| {
            let answer = match accounts.get(flow) {
                Some(&account) => ledger.admit(now, account, PUBLISH),
                None => ledger.admit_local(now),
            };
            assert!(matches!(answer, Ok(()) | Err(Refusal::Overloaded)));
            outcome.offered[flow] += 1;
            outcome.admitted[flow] += u32::from(answer.is_ok());
            answer.is_ok()
        };
        for (flow, load) in loads.into_iter().enumerate() {
            for _ in 0..(load * CAPACITY + rng.f64()) as u32 {
                if kind == Queue::Ahead || admit(ledger, flow) {
                    queue.push_back((flow, milli));
                }
            }
        }
        time = if stall.contains(&milli) { 0.0 } else { time.min(0.0) + CAPACITY };
        while let Some((flow, since)) = queue.pop_front_if(|_| time > 0.0) {
            if kind == Queue::Ahead && !admit(ledger, flow) {
                time -= 0.02;
                continue;
            }
            time -= 1.0;
            outcome.waits_ms.push(milli - since);
            match accounts.get(flow) {
                Some(&account) => ledger.release(now, account, PUBLISH.total(), 0),
                None => ledger.finish_local(),
            }
        }
        let age = queue.front().map_or(0, |&(_, since)| milli - since);
        let length = (queue.len() as f64 / CAPACITY) as u64;
        ledger.set_load(now, ms(if kind == Queue::Measured { length } else { age }));
    }
    outcome.waits_ms.sort_unstable();
    outcome
}

#[test]
fn creditors_come_first_then_contributors_fairly_and_the_node_stays_busy() {
    for kind in QUEUES {
        for excess in [0.725, 4.725] {
            let outcome = run(kind, [0.4, 0.1, excess, excess, 0.05], 5_000, 0..0);
            let refusals = outcome.offered.iter().sum::<u32>() as usize - outcome.waits_ms.len();
            let refusing = if kind == Queue::Ahead { 0.02 * refusals as f64 } else { 0.0 };
            let busy = outcome.waits_ms.len() as f64 / (15_000.0 * CAPACITY - refusing);
            let p99 = outcome.waits_ms[outcome.waits_ms.len() * 99 / 100];
            let shares = [CREDITOR, LIGHT, LOCAL, NEWCOMER].map(|flow| outcome.share(flow));
            println!("{kind:?}, excess {excess}: {shares:.3?}, busy {busy:.3}, p99 {p99} ms");
            assert!(shares[0] == 1.0 && shares[1] > 0.99 && shares[2] > 0.99 && shares[3] < 0.01);
            assert!(busy > 0.95 && p99 < 100);
        }
    }
}

#[test]
fn creditors_are_not_refused_while_a_flood_is_brought_under_control() {
    for kind in QUEUES {
        for (flow, excess) in [(NEWCOMER, 9.6), (HEAVY, 9.6), (HEAVY, 1.6), (LOCAL, 9.6)] {
            let mut loads = [0.4, 0.0, 0.0, 0.0, 0.0];
            loads[flow] = excess;
            let outcome = run(kind, loads, 0, 0..0);
            let (share, waits) = (outcome.share(CREDITOR), &outcome.waits_ms);
            let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
            println!("{kind:?}, {loads:?}: creditor {share:.4}, waits {median} to {worst} ms");
            assert!(share >= 0.999 && median < 100);
        }
    }
}

#[test]
fn creditors_alone_cannot_grow_the_queue_for_ever() {
    for kind in QUEUES {
        let outcome = run(kind, [3.0, 0.0, 0.0, 0.0, 0.0], 10_000, 0..0);
        let (share, worst) = (outcome.share(CREDITOR), *outcome.waits_ms.last().unwrap());
        println!("{kind:?}: creditor {share:.3}, worst wait {worst} ms");
        assert!(worst < 1_000 && share > 0.3);
    }
}

#[test]
fn a_short_stall_refuses_no_contributor() {
    for kind in QUEUES {
        let outcome = run(kind, [0.2, 0.1, 0.2, 0.0, 0.1], 0, 1_000..1_180);
        assert_eq!(outcome.admitted, outcome.offered);
    }
}

#[test]
fn a_filling_disk_refuses_the_heaviest_unpaid_taker_first() {
    let mut net = Net::new(2, 4, Config::default());
    net.nodes[3].admission = Admission::Stranger;
    (1..4).for_each(|peer| net.connect(0, peer));
    net.load(&[(1, 0), (1, 0), (1, 0), (2, 0)], 100, ms(5_000));
    net.load(&[(0, 3)], 10, ms(1_000));
    let mut refused = |fraction| {
        net.nodes[0].ledger.set_disk_use(fraction);
        assert_eq!(net.request(1, 0, Price::send(1)), Ok(()), "reads go on");
        [1, 2, 3].map(|peer| net.request(peer, 0, PUBLISH) == Err(Refusal::Full))
    };
    assert_eq!(refused(0.8), [false, false, false]);
    assert_eq!(refused(0.92), [true, false, false]);
    assert_eq!(refused(0.99), [true, true, false]);
    assert_eq!(refused(0.5), [false, false, false]);
}
