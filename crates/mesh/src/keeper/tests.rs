//! Three keepers with real logs, whose notes arrive at once and whose appends wait for the test.

use std::time::Duration;

use base::{COPIES, Draft, Key, Topic, codec};
use ledger::{Lane, Standing};
use membership::mint::{self, Mint};
use store::{Direction, MemoryDisk, Store};

use super::*;
use crate::api::RETENTION;
use crate::machine::LinkId;
use crate::transfer::{Leg, Owner, Service};
use crate::wire::bundle::{Bundle, Filling};
use crate::wire::frame::{Attempt, Finding, Found, Print, Question, Read, Work};
use crate::wire::proof::{SharedKey, Subject};

const KEY: SharedKey = SharedKey([7; 32]);
const ORIGIN: NodeId = NodeId([9; 32]);

struct Origin;

impl Host for Origin {
    fn shared_key(&mut self, _: &NodeId) -> Option<SharedKey> {
        Some(KEY)
    }

    fn peer(&self, _: LinkId) -> Option<NodeId> {
        None
    }

    fn standing(&self, _: LinkId) -> Option<Standing> {
        None
    }

    fn lane(&self, _: TopicId) -> Lane {
        Lane::Ordinary
    }

    fn is_store(&self, _: &NodeId) -> bool {
        false
    }

    fn is_keeper(&self, _: &NodeId, _: TopicId) -> bool {
        false
    }
}

/// The first keeper is the one under test.
struct Rig {
    keepers: Vec<(Keeper, Store)>,
    view: View,
    now: Now,
    topic: Topic,
    unsynced: Vec<Append>,
    served: Vec<Result<Option<Finding>, Refusal>>,
    /// Each message's arrival, and the keeper's mark when it was announced.
    stored: Vec<(Stamp, Stamp)>,
}

impl Rig {
    fn new() -> Self {
        let mut mint = Mint::new("test", 1, COPIES);
        let keys: Vec<_> = (0..COPIES).map(|n| Arc::new(mint::identity(1, "store", n))).collect();
        let address = |n| ([10, 0, 0, n], 1).into();
        let listed =
            (1..).zip(&keys).map(|(n, key)| (&**key, mint.credential(&key.id()), address(n)));
        let listed: Vec<_> = listed.collect();
        let directory = mint::provision(mint.charter(), listed);
        let now = Now { instant: Instant(0), wall: Stamp(1 << 50) };
        let keepers = (0..).zip(&keys).map(|(seed, key)| {
            let log = Store::open(MemoryDisk::new(), <_>::default(), now.wall).unwrap();
            let setup = StoreSetup {
                condition: log.condition(),
                holdings: log.holdings(),
                largest_chapter: u64::MAX,
                retention: RETENTION,
                replica: <_>::default(),
                intact: <_>::default(),
            };
            let mut keeper =
                Keeper::new(now, setup, key.clone(), &directory, Saved::default(), seed);
            keys.iter()
                .filter(|it| it.id() != key.id())
                .for_each(|it| keeper.handle_link_up(now, it.id()));
            (keeper, log)
        });
        let topic = Topic::new("t").unwrap();
        let view = directory.group(topic.id().prefix()).view;
        let (unsynced, served, stored) = Default::default();
        let mut rig =
            Self { keepers: keepers.collect(), view, now, topic, unsynced, served, stored };
        rig.run(Duration::from_secs(10));
        assert_eq!(rig.keeper().status().replica.not_ready, None);
        rig
    }

    fn keeper(&mut self) -> &mut Keeper {
        &mut self.keepers[0].0
    }

    fn run(&mut self, span: Duration) {
        let (end, tick) = (self.now.instant + span, Duration::from_millis(500));
        while self.now.instant < end {
            self.now = Now { instant: self.now.instant + tick, wall: self.now.wall + tick };
            self.keepers.iter_mut().for_each(|(keeper, _)| keeper.tick(self.now));
            self.drain();
        }
    }

    fn drain(&mut self) {
        let now = self.now;
        while let Some((at, action)) =
            self.keepers.iter_mut().enumerate().find_map(|(at, it)| Some((at, it.0.poll(now)?)))
        {
            let (keeper, log) = &mut self.keepers[at];
            let from = keeper.id;
            match action {
                Action::Append(append) if at == 0 => self.unsynced.push(append),
                Action::Query { ticket, query } => {
                    keeper.handle_answer(now, ticket, log.query(&query))
                }
                Action::Send(peer, note) => self.find(peer).handle_note(now, from, note),
                Action::Served(outcome) => {
                    let finding =
                        |it: Box<crate::wire::frame::Reading>| codec::decode(&it.body).unwrap();
                    self.served.push(outcome.result.map(|it| it.reading.map(finding)));
                }
                Action::Stored { record, arrived } => {
                    let topic = record.topic();
                    self.stored.push((arrived, keeper.mark(now.instant, topic, Stamp(0))))
                }
                Action::Replica(action) => match *action {
                    replica::Action::Send { peer, note } => {
                        self.find(peer).handle_replica_note(now, from, note)
                    }
                    replica::Action::Save(_) => keeper.replica_mut().saved(1),
                    _ => {}
                },
                _ => {}
            }
        }
    }

    fn find(&mut self, id: NodeId) -> &mut Keeper {
        self.keepers.iter_mut().map(|it| &mut it.0).find(|it| it.id == id).expect("a fellow")
    }

    /// Asks with a lock that is made with `key`.
    fn ask(&mut self, work: Work, key: SharedKey) {
        let (attempt, keeper) =
            (Attempt { view: self.view, nonce: [0; 8] }, (&self.keeper().id).into());
        let leg =
            Leg { slot: 0, keeper, lock: key.proof(Subject::of(&work), keeper, attempt).lock() };
        let (service, now) = (Service { owner: Owner::OWN, attempt, work, leg }, self.now);
        self.keeper().serve(now, &mut Origin, &service, Duration::ZERO);
        self.drain();
    }

    fn bundle(&self, count: u32, sent_at: Stamp) -> Work {
        let seal = |salt| {
            self.topic.seal_unsigned(Draft {
                origin: ORIGIN,
                sent_at,
                salt,
                sender: "ada",
                payload: b"m",
            })
        };
        let mut bundle = Filling::new(seal(0).unwrap());
        (1..count).for_each(|salt| bundle.add(seal(salt).unwrap(), usize::MAX).unwrap());
        Work::Store(bundle.finish())
    }

    fn publish(&mut self, count: u32) {
        self.ask(self.bundle(count, self.now.wall), KEY);
    }

    /// Ends the oldest `count` appends, with `error` or on the disk.
    fn sync(&mut self, count: usize, error: Option<StoreError>) {
        let (batch, (keeper, log)) =
            (self.unsynced.drain(..count).collect::<Vec<_>>(), &mut self.keepers[0]);
        let result = error.map_or_else(|| log.take(&batch), Err);
        keeper.handle_appended(self.now.instant, count, result);
        self.drain();
    }

    fn store_forty(&mut self) {
        (0..4).for_each(|n| self.ask(self.bundle(10, Stamp(self.now.wall.0 + 1 + n)), KEY));
        self.sync(40, None);
    }

    fn read(&mut self) -> Finding {
        self.read_with(None, &[])
    }

    fn read_with(&mut self, only: Option<NodeId>, have: &[Key]) -> Finding {
        let question = Question::Scan {
            from: Key::MAX,
            direction: Direction::Older,
            limit: 50,
            bare: false,
            late: None,
            as_of: None,
            with_note: false,
        };
        let read = Read {
            origin: ORIGIN,
            topic: self.topic.id(),
            question,
            max_bytes: 1 << 16,
            only: only.as_ref().map(Into::into),
            have: have.iter().copied().map(Print::of).collect(),
            rest: <_>::default(),
        };
        self.ask(Work::Read(Box::new(read)), KEY);
        self.served.pop().unwrap().unwrap().unwrap()
    }

    fn outcomes(&mut self) -> Vec<Result<(), Refusal>> {
        self.served.drain(..).map(|it| it.map(drop)).collect()
    }
}

#[test]
fn a_bundle_is_proven_only_once_all_of_it_is_on_disk() {
    let mut rig = Rig::new();
    rig.publish(3);
    rig.sync(2, None);
    assert_eq!(rig.outcomes(), []);
    rig.sync(1, None);
    assert_eq!(rig.outcomes(), [Ok(())]);

    rig.run(Duration::from_secs(1));
    rig.publish(2);
    rig.sync(1, Some(StoreError::Full));
    rig.sync(1, None);
    assert_eq!(rig.outcomes(), [Err(Refusal::Full)]);
}

#[test]
fn a_loss_while_the_disk_works_withholds_the_proof() {
    let mut rig = Rig::new();
    rig.publish(1);
    let now = rig.now;
    rig.keeper().replica_mut().damaged(now);
    rig.sync(1, None);
    assert_eq!(rig.outcomes(), [Err(Refusal::CatchingUp)]);
}

#[test]
fn a_wrong_lock_or_clock_is_refused_before_the_disk_is_used() {
    let mut rig = Rig::new();
    rig.ask(rig.bundle(1, rig.now.wall), SharedKey([8; 32]));
    rig.ask(rig.bundle(1, rig.now.wall + Duration::from_secs(3600)), KEY);
    assert_eq!(rig.outcomes(), [Err(Refusal::Invalid), Err(Refusal::BadClock)]);
    assert!(rig.unsynced.is_empty());
}

#[test]
fn only_a_store_carries_anothers_message_and_nobody_a_pointer() {
    let mut rig = Rig::new();
    let (home, wall) = (rig.topic.id(), rig.now.wall);
    let record = |topic| base::Record::decoy(topic, ORIGIN, wall, 0, &[0; 99]);
    for (topic, carrier) in [(home, NodeId([8; 32])), (home.contents(), ORIGIN)] {
        rig.ask(Work::Store(Bundle::carried(record(topic), carrier)), KEY);
        assert_eq!(rig.outcomes(), [Err(Refusal::Invalid)]);
    }
    for _ in 0..2 {
        rig.ask(Work::Store(Bundle::carried(record(home), ORIGIN)), KEY);
        rig.sync(1, None);
        assert_eq!(rig.outcomes(), [Ok(())]);
        rig.run(Duration::from_secs(10));
    }
    assert_eq!(rig.keepers[0].1.condition().last_arrival, rig.stored[0].0, "it has arrived anew");
}

#[test]
fn no_mark_passes_a_message_that_is_not_yet_on_disk_or_announced() {
    let mut rig = Rig::new();
    rig.publish(3);
    let arrivals: Vec<_> = rig.unsynced.iter().map(|it| it.arrived).collect();
    rig.run(Duration::from_secs(1));
    assert!(rig.read().position < arrivals[0]);
    rig.sync(3, None);
    assert!(rig.stored.iter().map(|it| it.0).eq(arrivals.iter().copied()));
    assert!(rig.stored.windows(2).all(|pair| pair[0].1 < pair[1].0));
    let Finding { position, found: Found::Page { records, .. }, .. } = rig.read() else { panic!() };
    assert!(position >= arrivals[2] && records.len() == 3);
}

/// The keys of a page's records, and those that it lists, in order.
fn parts(finding: &Finding) -> [Vec<Key>; 2] {
    let Found::Page { records, keys } = &finding.found else { panic!("no page") };
    let mut parts = [records.iter().map(base::Record::key).collect(), keys.clone()];
    parts.iter_mut().for_each(|keys| keys.sort_unstable());
    parts
}

#[test]
fn a_keeper_that_lists_keys_adds_the_records_that_have_only_just_come_while_they_fit() {
    let mut rig = Rig::new();
    rig.publish(2);
    rig.sync(2, None);
    let [old, _] = parts(&rig.read());
    rig.run(Duration::from_secs(1));
    rig.publish(1);
    rig.sync(1, None);
    let [all, _] = parts(&rig.read());
    assert_eq!(parts(&rig.read_with(Some(ORIGIN), &[])), [&all[2..], &old]);
    assert_eq!(parts(&rig.read_with(Some(ORIGIN), &all[2..])), [&[][..], &all]);

    rig.store_forty();
    let finding = rig.read_with(Some(ORIGIN), &[]);
    assert!(codec::encoded_len(&finding) <= crate::wire::proof::SHORT_BODY);
    let [sent, listed] = parts(&finding);
    assert!(!sent.is_empty() && sent.len() + listed.len() == parts(&rig.read())[0].len());
}

#[test]
fn a_keeper_sends_a_bit_for_each_message_that_the_reader_has() {
    let mut rig = Rig::new();
    rig.store_forty();
    rig.run(Duration::from_secs(1));
    let ([all, _], me) = (parts(&rig.read()), rig.keeper().id);
    for count in [10, 38] {
        let (have, rest) = all.split_at(count);
        for (sender, expected) in [(me, [rest, &[]]), (ORIGIN, [&[], rest])] {
            let finding = rig.read_with(Some(sender), have);
            assert_eq!(parts(&finding), expected);
            assert_eq!(finding.known.unwrap().keys(have.iter().copied()).unwrap(), have);
        }
    }
}
