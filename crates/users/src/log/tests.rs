//! Seeded races among replicas of one log, over topics that lose, delay and forget.

mod siblings;
mod trust;

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Identity, MAX_PAYLOAD, NodeId, Stamp};
use fastrand::Rng;

use super::seal::Content;
use super::*;

const RETENTION: Duration = Duration::from_secs(8000);
/// No publish takes longer, and no read.
const DEADLINE: Duration = Duration::from_secs(10);
const START: Stamp = Stamp(1 << 50);
const USES: u32 = 2;

fn key(secret: u8) -> Key {
    Key::new(&Identity::from_seed([7; 32]), [secret; 32], START)
}

fn identity(number: usize) -> Identity {
    Identity::from_seed([number as u8; 32])
}

fn own() -> Option<NodeId> {
    Some(identity(0).id())
}

fn replica(secret: u8) -> Replica {
    Replica::new(identity(0), vec![key(secret)], Standing::at(START))
}

fn id(number: u64) -> Id {
    hash(number.to_le_bytes())
}

fn person(number: u64, name: &str) -> Record {
    let (id, name, rate, burst, since) = (id(number), name.into(), None, None, None);
    Record::User(Person { id, name, rate, burst, is_filed_by_name: false, since })
}

fn account(user: u64, rank: u32, since: Stamp, key: u64) -> Record {
    let id_of_key = id(key).to_string().parse().unwrap();
    Record::Account {
        user: id(user),
        account: Account { rank, since, id: id_of_key, key: id(key) },
    }
}

/// Few ids, so that records meet.
fn any_record(rng: &mut Rng) -> Record {
    let [a, b, c] = [(); 3].map(|()| rng.u64(..6));
    let name = ["Ada", "ada", "bob"][c as usize % 3];
    let device = Device { name: name.into(), read_only: false, rooms: None, expires: None };
    match rng.u8(..8) {
        0 => Record::End(id(a)),
        1 => person(a, name),
        2 => Record::Device { token: id(a), user: id(b), device, series: None },
        3 => Record::Admin {
            node: NodeId([0; 32]),
            token: AdminToken { since: Stamp(a), hash: id(b) },
        },
        4 => Record::Link {
            code: id(a),
            link: Link { uses: b as u32, expires: START, series: id(c) },
        },
        5 => Record::Claim { id: id(a), code: id(a % 2), token: id(a % 3) },
        6 => account(a, b as u32 % 2, Stamp(b), c),
        _ => Record::Setting {
            subject: Subject::Quota,
            id: id(a),
            version: Stamp(b),
            value: vec![c as u8],
        },
    }
}

#[test]
fn neither_order_nor_repeats_change_anything() {
    for seed in 0..2000 {
        let mut rng = Rng::with_seed(seed);
        let records = Vec::from_iter((0..rng.usize(..40)).map(|_| any_record(&mut rng).encode()));
        let mut again = [records.clone(), records.clone()].concat();
        rng.shuffle(&mut again);
        let [one, other] = [records, again].map(|records| {
            let mut log = Log::default();
            records.iter().for_each(|it| _ = log.insert(it));
            log.view
        });
        assert_eq!(one, other, "seed {seed}");
    }
}

/// What a backup has.
#[derive(Clone)]
struct Disk(Vec<(Vec<u8>, bool)>, Standing);

struct Node {
    replica: Replica,
    cursors: [usize; TOPICS],
    /// Each with its start, and the topics that it has yet to try.
    publish: Option<(Letter, Stamp, Vec<usize>, usize)>,
    read: Option<(Read, Stamp, Vec<usize>)>,
    /// A claim, its token, and when it was first seen to be stored.
    sign_up: Option<(Id, Id, Option<Stamp>)>,
    /// Its last whole read began then.
    read_at: Stamp,
    is_up: bool,
}

impl Node {
    fn start(Disk(rows, standing): &Disk) -> Self {
        let mut replica = Replica::new(identity(0), vec![key(1)], *standing);
        rows.iter().for_each(|(bytes, is_owed)| _ = replica.insert(bytes, *is_owed));
        let (cursors, publish, read, sign_up, read_at) = Default::default();
        Self { replica, cursors, publish, read, sign_up, read_at, is_up: true }
    }

    fn disk(&self) -> Disk {
        let Replica { log, standing, .. } = &self.replica;
        let row = |place| (log.bytes(place).to_vec(), self.replica.owed().contains(&place));
        Disk((0..log.len()).map(row).collect(), *standing)
    }
}

#[derive(Default)]
struct World {
    now: Stamp,
    topics: [Vec<(Stamp, Vec<u8>)>; TOPICS],
    /// The `End`s of users and the accounts that have been acknowledged, and when.
    stored: Vec<(Stamp, Vec<u8>)>,
    signed_up: BTreeSet<Id>,
    /// Whole reads that found a copy whole by a renewal alone, and those that could not tell.
    by_renewal: usize,
    refused: usize,
}

impl World {
    fn publish(&mut self, node: &mut Node, rng: &mut Rng) {
        if node.publish.is_none() && node.replica.has_letter() {
            let mut topics = vec![0, 1, 2];
            rng.shuffle(&mut topics);
            node.publish = Some((node.replica.letter(), self.now, topics, 0));
        }
        let Some((letter, began, mut topics, mut acks)) = node.publish.take() else { return };
        let Some(topic) = topics.pop().filter(|_| self.now - began < DEADLINE) else { return };
        assert!(letter.payload.len() <= MAX_PAYLOAD);
        // One that is stored may still not be acknowledged.
        if rng.u8(..8) > 0 {
            self.topics[topic].push((began, letter.payload.clone()));
            acks += usize::from(rng.u8(..8) > 0);
        }
        if acks < 2 {
            node.publish = Some((letter, began, topics, acks));
            return;
        }
        node.replica.on_stored(&letter);
        let must_last = |it: &Vec<u8>| {
            matches!(Record::decode(it), Some(Record::End(_) | Record::Account { .. }))
        };
        let records = key(1).open(&letter.payload).unwrap().records.into_iter().filter(must_last);
        for record in records {
            if self.stored.iter().all(|it| it.1 != record) {
                self.stored.push((self.now, record));
            }
        }
    }

    fn read(&mut self, node: &mut Node, rng: &mut Rng, seed: u64) {
        let (read, began, mut topics) = node.read.take().unwrap_or_else(|| {
            let first = rng.usize(..3);
            (
                node.replica.begin_read(self.now),
                self.now,
                vec![first, (first + rng.usize(1..3)) % 3],
            )
        });
        if self.now - began >= DEADLINE {
            return;
        }
        if let Some(topic) = topics.pop() {
            for (sent_at, payload) in &self.topics[topic][node.cursors[topic]..] {
                if self.now - *sent_at < RETENTION {
                    node.replica.on_message(payload, *sent_at, own());
                }
            }
            node.cursors[topic] = self.topics[topic].len();
            node.read = Some((read, began, topics));
            return;
        }
        let is_old = self.now - node.replica.standing.whole_at.wall > RETENTION;
        if !node.replica.end_read(read, self.now, RETENTION) || !node.replica.is_whole() {
            self.refused += usize::from(node.replica.doubt() == Some(Doubt::Expired));
            return;
        }
        self.by_renewal += usize::from(is_old);
        node.read_at = began;
        for (_, record) in self.stored.iter().filter(|(at, _)| *at < began) {
            let has_it = node.replica.log.records.contains(&record[..]);
            assert!(has_it, "seed {seed}: a whole copy lacks {:?}", Record::decode(record));
        }
    }

    /// The steps that `Users` takes: claim, see it stored, read, count.
    fn sign_up(&mut self, node: &mut Node, rng: &mut Rng, seed: u64) {
        let (code, replica) = (id(0), &mut node.replica);
        let is_stored = replica.owed().is_empty();
        node.sign_up = match node.sign_up {
            None => {
                let (claim, token) = (id(rng.u64(..)), id(rng.u64(1..6)));
                replica.log.has_use_for(code, token).then(|| {
                    replica.add(&Record::Claim { id: claim, code, token });
                    (claim, token, None)
                })
            }
            Some((claim, token, None)) => Some((claim, token, is_stored.then_some(self.now))),
            Some((_, _, Some(at))) if node.read_at <= at && rng.u8(..8) > 0 => node.sign_up,
            Some((claim, token, Some(at))) => {
                if node.read_at > at && replica.log.has_use_for(code, token) {
                    self.signed_up.insert(token);
                } else {
                    replica.add(&Record::End(claim));
                }
                None
            }
        };
        assert!(self.signed_up.len() <= USES as usize, "seed {seed}: too many have signed up");
    }
}

/// Nodes crash at any step, and come back with their own disk, any backup, or only the key.
fn race(seed: u64, count: usize) -> World {
    let (mut rng, mut world) = (Rng::with_seed(seed), World { now: START, ..World::default() });
    let mut disks = vec![Disk(Vec::new(), replica(1).standing)];
    let mut nodes = Vec::from_iter((0..count).map(|_| Node::start(&disks[0])));
    let link = Link { uses: USES, expires: Stamp::MAX, series: id(9) };
    nodes[0].replica.add(&Record::Link { code: id(0), link });
    for _ in 0..3000 {
        world.now = world.now + Duration::from_millis(rng.u64(1..200));
        if rng.u16(..120) == 0 {
            world.now =
                world.now + RETENTION.mul_f32(rng.f32() * [0.3, 0.3, 0.3, 1.1][rng.usize(..4)]);
            // A node that has found its copy whole takes itself for the only writer.
            let is_behind = |it: &Node| count > 1 && world.now - it.read_at > RETENTION / 2;
            nodes.iter_mut().filter(|it| is_behind(it)).for_each(|it| it.is_up = false);
        }
        let node = &mut nodes[rng.usize(..count)];
        match rng.u8(..100) {
            0..5 if !node.is_up => {
                let own = node.disk();
                *node =
                    Node::start(if rng.bool() { &own } else { &disks[rng.usize(..disks.len())] });
            }
            _ if !node.is_up => {}
            0 => node.is_up = false,
            1 => disks.push(node.disk()),
            2..40 => world.publish(node, &mut rng),
            40..80 => world.read(node, &mut rng, seed),
            _ if !node.replica.is_whole() => {}
            80..96 => world.sign_up(node, &mut rng, seed),
            96 => node.replica.add(&Record::End(id(rng.u64(100..)))),
            97 => {
                let rank = node.replica.log.account(id(1)).map_or(0, |it| it.rank + 1);
                node.replica.add(&account(1, rank, world.now, rng.u64(..)));
            }
            // So that a renewal takes several messages.
            98 if node.replica.log.users_after("").count() < 4 => {
                node.replica.add(&person(rng.u64(100..), &"x".repeat(33_000)));
            }
            _ => {}
        }
    }
    world
}

#[test]
fn a_whole_copy_has_every_stored_end_and_key_and_sign_ups_never_exceed_their_uses() {
    let seeds = std::env::var("SEEDS").map_or(300, |it| it.parse().unwrap());
    let worlds = Vec::from_iter((0..seeds).map(|seed| {
        let it = race(seed, 1 + seed as usize % 3);
        [it.stored.len(), it.signed_up.len(), it.by_renewal, it.refused]
    }));
    let totals = [0, 1, 2, 3].map(|at| worlds.iter().map(|it| it[at]).sum::<usize>());
    println!("stored, signed up, whole by a renewal, refused: {totals:?}");
    assert!(totals.iter().all(|it| *it > seeds as usize / 2), "the races miss a case: {totals:?}");
}

/// Reads these messages whole, and returns what doubt is left.
fn read(replica: &mut Replica, messages: &[Vec<u8>], now: Stamp) -> Option<Doubt> {
    loop {
        let read = replica.begin_read(now);
        messages.iter().for_each(|it| replica.on_message(it, now, own()));
        if replica.end_read(read, now, RETENTION) {
            return replica.doubt();
        }
    }
}

#[test]
fn a_renewal_that_ends_during_a_read_vouches_only_for_the_next() {
    let (mut reader, now) = (replica(1), START + 2 * RETENTION);
    let read = reader.begin_read(now);
    reader.on_message(
        &key(1).seal(&Content { records: Vec::new(), renewal: Some(now), handover: None }),
        now,
        own(),
    );
    assert!(!reader.end_read(read, now, RETENTION));
    assert_eq!(reader.doubt(), Some(Doubt::Unread));
    assert_eq!(self::read(&mut reader, &[], now), None);
}

#[test]
fn a_log_under_another_secret_changes_nothing_and_is_confirmed_once() {
    let (mut other, mut own) = (replica(2), replica(1));
    other.add(&person(1, "eve"));
    let messages = [other.letter().payload];
    assert_eq!(read(&mut own, &messages, START), Some(Doubt::Unopened));
    assert!(own.log.len() == 0 && !own.has_letter());
    own.confirm(START);
    let messages = [messages[0].clone(), own.letter().payload];
    assert_eq!(read(&mut replica(1), &messages, START), None);
    assert_eq!(read(&mut replica(1), &messages, START + DEADLINE), Some(Doubt::Unopened));

    let mut with_new_node_key = replica(1);
    with_new_node_key.on_message(&messages[0], START, None);
    assert_eq!(read(&mut with_new_node_key, &[], START), None);
}

#[test]
fn a_new_log_is_whole_however_late_its_first_read() {
    let (mut new, late) = (replica(1), START + 2 * RETENTION);
    new.waive_read();
    assert_eq!(read(&mut new, &[], late), None);
    assert_eq!(read(&mut replica(1), &[], late), Some(Doubt::Expired));
}

#[test]
fn a_node_with_only_its_first_admin_token_publishes_nothing() {
    let mut replica = replica(1);
    let token = AdminToken { since: Stamp(0), hash: id(1) };
    replica.add(&Record::Admin { node: NodeId([0; 32]), token });
    for halves in 0..6 {
        assert_eq!(read(&mut replica, &[], START + RETENTION / 2 * halves), None);
        assert!(!replica.has_letter());
    }
}

#[test]
fn what_the_network_has_lost_is_published_again_with_kinds_of_later_releases() {
    let (mut replica, records) = (replica(1), [person(1, "ada").encode(), vec![99, 1, 2]]);
    records.iter().for_each(|it| _ = replica.insert(it, false));
    assert_eq!(read(&mut replica, &[], START), None);
    assert_eq!(key(1).open(&replica.letter().payload).unwrap().records, records);
}

#[test]
fn of_two_imports_that_cross_one_is_served_and_both_keys_stay() {
    let mut log = Log::default();
    for record in
        [account(1, 2, Stamp(9), 3), account(1, 2, Stamp(8), 4), account(1, 0, Stamp(1), 2)]
    {
        log.insert(&record.encode());
    }
    assert_eq!((log.account(id(1)).unwrap().key, log.accounts(id(1)).count()), (id(4), 3));
}

#[test]
fn the_format_is_pinned() {
    let mut rng = Rng::with_seed(1);
    let records = (0..100).map(|_| any_record(&mut rng).encode()).collect();
    let message = key(1).seal(&Content { records, renewal: Some(START), handover: None });
    let all = [message, key(1).topics().concat().into_bytes()].concat();
    assert_eq!(format!("{:.16}", hash(all).to_string()), "ce63e34a59a15a3e");
}
