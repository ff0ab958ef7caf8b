//! One seed's trial: people talk in a public and a private room while their nodes fail, and others come and go.
//! The faults then end, and all that anybody was told is [judged](judge).

mod faults;
mod people;
pub mod record;
mod rules;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use base::Instant;
use fastrand::Rng;
use futures_util::future::{join, join_all, join4};
use serde_json::json;
use sim::{Node, Settings, Wires};

pub use faults::Fault;
pub use rules::{Rule, judge};

use crate::{Person, Town, text};
use record::Record;

const STORM: Duration = Duration::from_secs(30);
/// After the last call and the last fault.
const CALM: Duration = Duration::from_secs(20);
/// Some nodes' clocks are so many milliseconds ahead or behind.
const SKEW: i64 = 3000;
/// Those of the rooms.
const KINDS: [&str; 2] = ["public", "private"];
/// The first person, who has made the rooms.
const OWNER: usize = 0;
/// The one who [sends twice](Options::sends_twice).
const TWO_TABS: usize = 1;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The faults to draw from. By default the seed picks a few kinds.
    pub faults: Option<Vec<Fault>>,
    /// The second person has their account on two nodes, sends each message through both, and changes their name.
    pub sends_twice: bool,
    /// Writes every call and fault to standard error.
    pub trace: bool,
}

struct Trial {
    town: Town,
    people: Vec<Person>,
    /// The account of [`TWO_TABS`] on its other node.
    second_tab: Option<Person>,
    accounts: Vec<String>,
    rooms: Vec<String>,
    /// The longest pause of one who talks, in milliseconds.
    pace: u64,
    trace: bool,
    storm_end: Cell<Instant>,
    is_calm: Cell<bool>,
    /// How many have begun, and how many have ended.
    removals: Cell<(u32, u32)>,
    /// How often each node has lost some of `rooms.db`.
    losses: RefCell<BTreeMap<Node, u32>>,
    record: RefCell<Record>,
}

/// It gives the same record every time.
pub fn run(seed: u64, options: &Options) -> Record {
    let mut rng = Rng::with_seed(seed);
    let rtt = Duration::from_millis([4, 40, 40, 150][rng.usize(..4)]);
    let wires = Wires { rtt, jitter: rtt / 4, loss: [0.0, 0.02][rng.usize(..2)] };
    let (stores, relays) = (rng.usize(5..=6), rng.usize(2..=4));
    let settings = Settings { seed, stores, relays, wires, ..Settings::default() };
    Town::run(settings, async |town| {
        let (steady, drifters) = (rng.usize(2..=4), rng.usize(1..=3));
        let trial = Trial::found(town, steady + drifters, options, &mut rng).await;
        let drawn = Vec::from_iter((0..rng.usize(1..=4)).flat_map(|_| rng.choice(Fault::ALL)));
        trial.tell(format!("{stores} stores, {relays} relays, {wires:?}, {steady} who stay"));
        trial.play(steady, options.faults.as_ref().unwrap_or(&drawn), rng).await;
        trial.record.take()
    })
}

impl Trial {
    async fn found(town: Town, count: usize, options: &Options, rng: &mut Rng) -> Self {
        let trace = options.trace;
        let (relays, mut story) = (town.world().relays(), Vec::new());
        for &node in &relays {
            let (slowness, ahead) =
                ([20, 20, 400][rng.usize(..3)], [0, 0, -SKEW, SKEW][rng.usize(..4)]);
            town.world().set_clock(node, ahead);
            town.machine(node).slowness = slowness;
            town.machine(node).trace = trace;
            town.restart(node);
            story.push(format!("{node}: a slowness of {slowness}, and {ahead} ms ahead"));
        }
        let (mut people, mut accounts, mut rooms) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..count {
            let node = relays[if index < 2 { index } else { rng.usize(..relays.len()) }];
            people.push(Person::new(&town, node, &format!("person{index}")));
            accounts.push(people[index].id().await);
            story.push(format!("person {index} is on {node}"));
        }
        for kind in KINDS {
            let create = json!({ "name": "Garden", "kind": kind });
            rooms.push(text(&people[OWNER].call("create", create).await["room"]));
        }
        let second_tab = options.sends_twice.then(|| {
            let others = Vec::from_iter(relays.iter().filter(|it| **it != people[TWO_TABS].node));
            let node = *others[rng.usize(..others.len())];
            story.push(format!("person {TWO_TABS} is on {node} too"));
            Person::new(&town, node, "second_tab")
        });
        let (pace, record) =
            ([300, 1500][rng.usize(..2)], Record { story, ..Record::default() }.into());
        let (storm_end, is_calm, removals, losses) = Default::default();
        Self {
            town,
            people,
            second_tab,
            accounts,
            rooms,
            pace,
            trace,
            storm_end,
            is_calm,
            removals,
            losses,
            record,
        }
    }

    async fn play(&self, steady: usize, faults: &[Fault], mut rng: Rng) {
        let (everybody, mut cursors) = (0..self.people.len(), Vec::new());
        for who in everybody.clone() {
            cursors.push(self.people[who].me().await["cursor"].take());
            for room in (0..self.rooms.len()).filter(|_| who < steady) {
                self.join(who, room).await;
            }
        }
        if let Some(tab) = &self.second_tab {
            tab.import_copy(self.people[TWO_TABS].call("export", json!({})).await).await;
        }
        self.storm_end.set(self.town.now() + STORM);
        let relays = self.town.world().relays();
        let harassed = join_all(relays.into_iter().map(|it| self.harass(it, faults, rng.fork())));
        let talkers = join_all((0..steady).map(|who| self.talk(who, rng.fork())));
        let drifters = (steady..self.people.len()).map(|who| self.drift(who, who % 2, rng.fork()));
        let (drifters, stores) = (join_all(drifters), self.harass_stores(rng.fork()));
        let followers = cursors.into_iter().enumerate();
        let followers =
            join_all(followers.map(|(who, cursor)| self.follow(who, cursor, rng.fork())));
        let storm = async {
            join4(harassed, stores, talkers, drifters).await;
            self.town.sleep(CALM).await;
            self.is_calm.set(true);
        };
        join(storm, followers).await;
        join_all(everybody.map(|who| self.sum_up(who))).await;
    }

    fn is_stormy(&self) -> bool {
        self.town.now() < self.storm_end.get()
    }

    /// For up to so many milliseconds.
    async fn rest(&self, rng: &mut Rng, longest: u64) {
        self.town.sleep(Duration::from_millis(rng.u64(..longest))).await
    }

    fn tell(&self, what: String) {
        let line = format!("{:?}: {what}", self.town.now());
        if self.trace {
            eprintln!("{line}");
        }
        self.record.borrow_mut().story.push(line);
    }
}
