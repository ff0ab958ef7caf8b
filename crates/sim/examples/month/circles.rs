//! The rival rule on the same flows: a small gift on each link, and debts paid round a circle.

use base::{COPIES, Map};
use fastrand::Rng;

use crate::network::Network;
use crate::server::Server;
use crate::traffic::{Flows, Traffic};

const HOUR: f64 = 3600.0;
const LIMIT: f64 = 1_000_000.0;

/// A link has two ends, `e` and `e ^ 1`, and `from[e]` owes `from[e ^ 1]` the amount `debt[e]`.
struct Debts<'a> {
    network: &'a Network,
    from: Vec<usize>,
    ends: Vec<Vec<usize>>,
    end: Map<(usize, usize), usize>,
    flow: Vec<f64>,
    debt: Vec<f64>,
    used: f64,
}

pub fn compare(network: &Network, traffic: &Traffic, days: u32) {
    let mut debts = Debts::new(network);
    // The mean over the month, which spares this rule the swings of moving topics.
    let store = |_| Server::new(&<_>::default(), store::Config::default().max_bytes);
    let mut servers: Vec<_> = (0..network.stores()).map(store).collect();
    let (mut topics, mut rng) = (traffic.topics(network), Rng::with_seed(1));
    for _ in 0..120 {
        let flows = traffic.step(network, &mut servers, (&mut topics, &mut rng), 1.0);
        debts.add_flows(traffic, &flows, 1.0 / 120.0);
    }
    println!("gift  rules              refused: givers, others; throttled operators; taker/mean");
    for gift in [1.0, 2.0, 4.0, 8.0] {
        debts.run(gift, days as usize * 24, false);
        debts.run(gift, days as usize * 24, true);
    }
}

impl<'a> Debts<'a> {
    fn new(network: &'a Network) -> Self {
        let (from, end, flow, debt) = Default::default();
        let ends = vec![Vec::new(); network.owner.len()];
        let mut debts = Self { network, from, ends, end, flow, debt, used: 0.0 };
        for (a, ways) in network.ways.iter().enumerate() {
            ways.iter().flatten().for_each(|&b| _ = debts.link(a, b));
        }
        debts
    }

    fn link(&mut self, a: usize, b: usize) -> usize {
        if !self.end.contains_key(&(a, b)) {
            for (x, y) in [(a, b), (b, a)] {
                self.end.insert((x, y), self.from.len());
                self.ends[x].push(self.from.len());
                self.from.push(x);
                self.flow.push(0.0);
            }
        }
        self.end[&(a, b)]
    }

    fn charge(&mut self, debtor: usize, creditor: usize, units: f64) {
        if debtor != creditor {
            let end = self.link(debtor, creditor);
            self.flow[end] += units;
        }
    }

    fn add_flows(&mut self, traffic: &Traffic, flows: &Flows, weight: f64) {
        let network = self.network;
        let (message, page) = (1.15, traffic.pages_a_publish * traffic.page / 1024.0);
        let at_keeper = 4.0 * message + page / COPIES as f64;
        let mut carried = traffic.users.clone();
        for (node, users) in traffic.users.iter().enumerate() {
            for (cell, rate) in flows.cells.iter().enumerate() {
                let (entries, units) =
                    (network.entries(node, cell), 3.0 * at_keeper + message + page);
                self.used += weight * users * rate * units;
                for &entry in entries {
                    carried[entry] += users / entries.len() as f64;
                    self.charge(node, entry, weight * users * rate * units / entries.len() as f64);
                }
            }
        }
        for (node, carried) in carried.into_iter().enumerate() {
            for store in self.stores_near(node).collect::<Vec<_>>() {
                self.charge(node, store, weight * carried * flows.homes[store] * at_keeper);
            }
        }
        for (node, (deliveries, feeds)) in flows.deliveries.iter().zip(&flows.feeds).enumerate() {
            self.used += weight * message * deliveries.values().sum::<f64>();
            for (&to, rate) in deliveries.iter().chain(feeds) {
                self.charge(to, node, weight * rate * message);
            }
        }
    }

    fn stores_near(&self, node: usize) -> impl Iterator<Item = usize> + use<'a> {
        let network = self.network;
        network.ways[node][network.cell[node]].iter().copied().filter(|&it| it < network.stores())
    }

    /// One operator's nodes keep no account with each other.
    fn owe(&mut self, e: usize, amount: f64) {
        if self.network.owner[self.from[e]] != self.network.owner[self.from[e ^ 1]] {
            self.debt[e] += amount;
            self.debt[e ^ 1] -= amount;
        }
    }

    fn room(&self, e: usize) -> f64 {
        LIMIT / 2.0 - self.debt[e]
    }

    fn roomiest(&self, ends: impl Iterator<Item = usize>, rng: &mut Rng) -> Option<usize> {
        let scored = ends.map(|e| (self.room(e) + rng.f64() * LIMIT / 2.0, e));
        scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|best| best.1)
    }

    /// Tries once to pay down the debt at end `due`, from the debtor or a store of its operator.
    fn pay(&mut self, due: usize, rng: &mut Rng) -> Option<()> {
        let (network, node, creditor) = (self.network, self.from[due], self.from[due ^ 1]);
        let operator = &network.operators[network.owner[node]];
        let stores = &operator.nodes[..operator.stores];
        let mut at = rng.choice(stores).copied().filter(|_| rng.f64() < 0.7).unwrap_or(node);
        let mut path =
            vec![self.roomiest(self.ends[at].iter().copied().filter(|&e| e != due), rng)?];
        while path.len() < 5 {
            at = self.from[path[path.len() - 1] ^ 1];
            if at == creditor || at == node {
                break;
            }
            let onward = network.ways[at][network.cell[creditor]].iter();
            path.push(match self.end.get(&(at, creditor)) {
                Some(&e) => e,
                None => self.roomiest(onward.map(|&next| self.end[&(at, next)]), rng)?,
            });
        }
        let most = (self.debt[due] - LIMIT / 4.0).min(LIMIT / 2.0);
        let amount = path.iter().map(|&e| self.room(e)).fold(most, f64::min);
        (at == creditor && amount >= LIMIT / 64.0).then_some(())?;
        path.into_iter().chain([due ^ 1]).for_each(|e| self.owe(e, amount));
        Some(())
    }

    fn run(&mut self, gift: f64, hours: usize, paying: bool) {
        let (network, every, mut rng) = (self.network, 0..self.from.len(), Rng::with_seed(1));
        let takers: Vec<_> = network.takers().iter().map(|it| it.nodes[0]).collect();
        self.debt = vec![0.0; self.from.len()];
        let (mut refused, mut taken) = (vec![0.0; network.operators.len()], 0.0);
        for hour in 0..hours {
            if hour == hours / 2 {
                (refused, taken) = (vec![0.0; refused.len()], 0.0);
            }
            every.clone().for_each(|e| self.owe(e, self.flow[e] * HOUR));
            for node in 0..self.ends.len() {
                // A node that is owed more than it can spend forgives the excess.
                let ends = self.ends[node].clone();
                let credit = -ends.iter().map(|&e| self.debt[e]).sum::<f64>() / ends.len() as f64;
                let most = gift * HOUR + if paying { (credit - LIMIT / 8.0).max(0.0) } else { 0.0 };
                for e in ends {
                    self.owe(e, (self.debt[e ^ 1] - LIMIT / 4.0).clamp(0.0, most));
                }
            }
            let mut due: Vec<usize> = every.clone().filter(|_| paying).collect();
            for _ in 0..8 {
                due.retain(|&e| self.debt[e] > LIMIT * 0.55 && !takers.contains(&self.from[e]));
                due.iter().for_each(|&e| _ = self.pay(e, &mut rng));
            }
            for e in every.clone() {
                let over = (self.debt[e] - LIMIT).max(0.0);
                refused[network.owner[self.from[e]]] += over;
                self.owe(e, -over);
            }
            for e in takers.iter().flat_map(|&it| self.ends[it].clone()).collect::<Vec<_>>() {
                let (hop, amount) = (self.from[e ^ 1], (LIMIT * 0.9 - self.debt[e]).max(0.0));
                taken += amount;
                self.owe(e, amount);
                let behind: Vec<_> = self.stores_near(hop).map(|it| self.end[&(hop, it)]).collect();
                behind.iter().for_each(|&e| self.owe(e, amount * 0.6 / behind.len() as f64));
            }
        }
        let seconds = (hours - hours / 2) as f64 * HOUR;
        let of = |stores: bool| {
            let all = refused.iter().zip(&network.operators).take(network.honest);
            all.filter(move |it| (it.1.stores > 0) == stores).map(|it| *it.0)
        };
        let share = |stores| 100.0 * of(stores).sum::<f64>() / seconds / self.used;
        let count = |stores| of(stores).filter(|&it| it > 0.0).count();
        println!(
            "{gift:4}  {:18} {:.2}%, {:.2}%; {}, {}; {:.1}",
            if paying { "gift and payments" } else { "gift alone" },
            share(true),
            share(false),
            count(true),
            count(false),
            taken / seconds / takers.len() as f64 / (self.used / self.ends.len() as f64),
        );
    }
}
