//! Watches the honest nodes from outside: what they spend, and what their ledgers say.
//!
//! Answering costs a node CPU, so it is asked only at the ends of the run and around faults.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use base::{Map, NodeId, Set};
use futures_util::future::join_all;
use ledger::CheckpointReport;

use crate::cluster::Member;
use checker::Usage;
use checker::report::{Costs, Throttles};
use checker::{AGREE_WITHIN, Ledgers, Newest, Tally, Unobserved, Violation, rules};

const POLL: Duration = Duration::from_millis(500);

pub struct Observer {
    /// The honest nodes, by number.
    members: Map<NodeId, Member>,
    books: RefCell<Books>,
}

struct Books {
    ledgers: Ledgers,
    /// The last reading of each counter, by process id and name.
    readings: BTreeMap<(u32, String), f64>,
    /// What each counter has gained since [`Observer::zero`], over all processes.
    gains: BTreeMap<String, f64>,
    /// The part of `cpu_s` that each node spent.
    cpu_s: BTreeMap<usize, f64>,
    peak_rss_mb: f64,
    /// By holder, then peer.
    links: BTreeMap<(usize, usize), Link>,
    unobserved: Unobserved,
}

#[derive(Default)]
struct Link {
    /// Of throttles, and of deferrals.
    last_reading: [u64; 2],
    throttles: Throttles,
}

impl Observer {
    pub fn new(members: &[Member], ledgers: Ledgers) -> Self {
        let honest = members.iter().filter(|member| member.is_honest());
        let members = honest.map(|member| (member.id, member.clone())).collect();
        let (readings, gains, cpu_s, peak_rss_mb, links, unobserved) = Default::default();
        Self {
            members,
            books: Books { ledgers, readings, gains, cpu_s, peak_rss_mb, links, unobserved }.into(),
        }
    }

    /// Reads the counters of nodes, given with their process ids. A restarted process counts from
    /// zero, so reading each before it is killed loses nothing. One that is down keeps its reading.
    pub async fn meter(&self, nodes: &[(usize, u32)]) {
        for &(node, pid) in nodes {
            let Some(usage) = Usage::of(pid) else { continue };
            let books = &mut *self.books.borrow_mut();
            *books.cpu_s.entry(node).or_default() += books.read(pid, "cpu_s".into(), usage.cpu_s);
            books.peak_rss_mb = books.peak_rss_mb.max(usage.peak_rss_mb);
        }
        let ask = async |&(node, pid): &(usize, u32)| {
            let status = self.members[node].endpoint().status().await;
            let books = &mut *self.books.borrow_mut();
            let Ok(client::Status { counters, .. }) = status else {
                return books.unobserved.add("readings of a node's counters", 1);
            };
            let count = |name: &str| counters.get(name).copied().unwrap_or(0);
            let found = count("requests_over_quota");
            let sent =
                count("refusals_sent_as_over_quota") + count("refusals_sent_as_over_allowance");
            if let Err(violation) = rules::explicit_refusals(found, sent) {
                let describe = || format!("n{node} found {found} over quota, and refused {sent}");
                books.ledgers.violations.add(violation, describe);
            }
            for (name, value) in counters {
                books.read(pid, name, value as f64);
            }
        };
        join_all(nodes.iter().map(ask)).await;
    }

    /// Forgets what was spent up to the last [`Observer::meter`].
    pub fn zero(&self) {
        let books = &mut *self.books.borrow_mut();
        books.gains.clear();
        books.cpu_s.clear();
    }

    pub fn busiest_cpu_s(&self) -> f64 {
        self.books.borrow().cpu_s.values().copied().fold(0.0, f64::max)
    }

    /// Reads the ledgers of `nodes`, and describes those that did not answer.
    pub async fn audit(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<String> {
        self.audit_links(nodes, |_| true).await
    }

    /// The same, but of the honest peers it heeds only those that are `chosen`.
    pub async fn audit_links(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        chosen: impl Fn(usize) -> bool,
    ) -> Vec<String> {
        let is_heeded =
            |it: &client::Peer| self.members.get_index_of(&NodeId(it.id.0)).is_none_or(&chosen);
        let ask = async |node: usize| {
            let peers = self.members[node].endpoint().peers().await;
            let peers = peers.map(|all| all.into_iter().filter(is_heeded));
            let noted = peers.map(|peers| peers.for_each(|peer| self.note(node, peer)));
            noted.err().map(|error| format!("n{node} does not list its peers: {error}"))
        };
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub fn wiped(&self, node: usize) {
        let books = &mut *self.books.borrow_mut();
        books.ledgers.wiped(self.members[node].id);
        books
            .links
            .range_mut((node, 0)..(node + 1, 0))
            .for_each(|(_, link)| link.last_reading = [0; 2]);
    }

    /// The newest checkpoints seen on the links that `matters` picks by their ends, and by whether
    /// they are connected.
    pub fn newest(&self, matters: impl Fn(usize, usize, bool) -> bool) -> Newest {
        let ledgers = &self.books.borrow().ledgers;
        ledgers.newest(|a, b, connected| matters(self.number(a), self.number(b), connected))
    }

    /// [`Ledgers::heights`], by node number.
    pub fn heights(&self, node: usize) -> Vec<(usize, u64)> {
        let ledgers = &self.books.borrow().ledgers;
        ledgers.heights(self.members[node].id).map(|(peer, it)| (self.number(peer), it)).collect()
    }

    /// Requires both ends of each link to show `newest` in time, and returns how long they took.
    pub async fn await_agreement(&self, newest: &Newest, occasion: &str) -> Duration {
        let start = Instant::now();
        loop {
            let (behind, waited) = (self.books.borrow().ledgers.behind(newest), start.elapsed());
            if behind.is_empty() || waited >= AGREE_WITHIN {
                for (holder, peer) in behind {
                    let (holder, peer) = (self.number(holder), self.number(peer));
                    let describe = || format!("n{holder} is behind n{peer} 10 s after {occasion}");
                    self.books
                        .borrow_mut()
                        .ledgers
                        .violations
                        .add(Violation::Disagreement, describe);
                }
                return waited;
            }
            tokio::time::sleep(POLL.min(AGREE_WITHIN - waited)).await;
            let holders: Set<_> = behind.iter().map(|&(holder, _)| self.number(holder)).collect();
            self.audit(holders).await;
        }
    }

    /// The gain of every counter in `/v1/status`, summed over the nodes.
    pub fn counters(&self) -> BTreeMap<String, f64> {
        self.books.borrow().gains.clone()
    }

    pub fn costs(&self) -> Costs {
        let books = self.books.borrow();
        let gain = |name: &str| books.gains.get(name).copied().unwrap_or(0.0);
        Costs {
            honest_throttles: books.links.values().map(|link| link.throttles.count).sum(),
            honest_deferrals: books.links.values().map(|link| link.throttles.deferrals).sum(),
            honest_links: books.ledgers.connected_links(),
            wire_bytes: gain("wire_bytes_sent") as u64,
            checkpoint_bytes: gain("checkpoint_bytes_sent") as u64,
            delivery_sends: gain("deliveries_sent") as u64,
            hops: gain("publish_hops") as u64,
            hop_publishes: gain("publishes_acknowledged") as u64,
            cpu_s: gain("cpu_s"),
            max_rss_mb: books.peak_rss_mb,
        }
    }

    pub fn throttled_links(&self) -> Vec<String> {
        let links = &self.books.borrow().links;
        Throttles::worst(links.iter().map(|(&ends, link)| (ends, link.throttles.clone())))
    }

    pub fn add_findings(&self, tally: &mut Tally) {
        let books = self.books.borrow();
        tally.violations.merge(books.ledgers.violations.clone());
        tally.unobserved.merge(books.unobserved.clone());
    }

    fn number(&self, id: NodeId) -> usize {
        self.members.get_index_of(&id).expect("only honest nodes are observed")
    }

    fn note(&self, node: usize, peer: client::Peer) {
        let id = NodeId(peer.id.0);
        let Books { ledgers, links, .. } = &mut *self.books.borrow_mut();
        let exposure = peer.other.get("live").and_then(|it| it["exposure"].as_i64()).unwrap_or(0);
        if let Err(violation) = rules::hard_limit(exposure, peer.hard_limit) {
            let limit = peer.hard_limit;
            let describe = || format!("n{node} let {id:?} reach {exposure}, past {limit}");
            ledgers.violations.add(violation, describe);
        }
        let Some(other) = self.members.get_index_of(&id) else { return };
        let link = links.entry((node, other)).or_default();
        // A reading falls if a crash lost counts that were seen before it.
        let deferred = peer.other.get("deferred_total").and_then(|it| it.as_u64()).unwrap_or(0);
        let reading = [peer.throttled_total + peer.refused_total, deferred];
        let [throttles, deferrals] =
            [0, 1].map(|at| reading[at].saturating_sub(link.last_reading[at]));
        link.throttles.count += throttles;
        link.throttles.deferrals += deferrals;
        if throttles > 0 || deferrals > 0 && link.throttles.count == 0 {
            link.throttles.cause =
                peer.other.get("last_refusal").and_then(|it| it.as_str()).map(str::to_owned);
        }
        link.last_reading = reading;
        let shown = serde_json::to_value(peer.checkpoint);
        match shown.and_then(serde_json::from_value::<Option<CheckpointReport>>) {
            Ok(shown) => ledgers.observe(self.members[node].id, id, peer.connected, shown.as_ref()),
            Err(error) => {
                ledgers.violations.add(Violation::BadCheckpoint, || format!("n{node}: {error}"))
            }
        }
    }
}

impl Books {
    /// Returns the gain since the last reading.
    fn read(&mut self, pid: u32, name: String, value: f64) -> f64 {
        let last = self.readings.insert((pid, name.clone()), value).unwrap_or(0.0);
        *self.gains.entry(name).or_default() += value - last;
        value - last
    }
}
