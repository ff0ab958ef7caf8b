//! Cursors, pointers and records, whose checksums and seals anybody can make, in simulated networks.

use std::time::Duration;

use base::{Draft, Key, MessageId, Record, Set, Stamp, Topic, TopicId, codec};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use fastrand::Rng;
use mesh::{Command, Cursor, Reply, Start};
use rayon::prelude::*;
use sim::{Node, Settings, World};

use crate::twists::{self, number, pick};

const SECOND: Duration = Duration::from_secs(1);
const CHECKSUM: usize = 6;

fn checked(topic: TopicId, body: &[u8]) -> String {
    BASE64.encode([body, &blake3::hash(&[&topic.0, body].concat()).as_bytes()[..CHECKSUM]].concat())
}

/// The bodies of a cursor's parts. If there are several, the first is a bookmark's head.
fn parts(cursor: &Cursor) -> Vec<Vec<u8>> {
    let body = |part| BASE64.decode(part).map(|it| it[..it.len() - CHECKSUM].into()).unwrap();
    cursor.encode().split('~').next().unwrap().split('.').map(body).collect()
}

/// Made of changed parts of `known` ones.
fn forged_cursor(rng: &mut Rng, topic: TopicId, known: &[Cursor], ids: &[TopicId]) -> Cursor {
    let place = |rng: &mut Rng, id| {
        let body = parts(rng.choice(known).unwrap()).pop().unwrap();
        let body = (0..rng.u8(..8)).fold(body, |old, _| {
            let new = twists::bytes(rng, &old);
            if Cursor::decode(&checked(id, &new), id).is_ok() { new } else { old }
        });
        checked(id, &body)
    };
    let model = rng.choice(known).unwrap();
    let mut text = place(rng, topic);
    if rng.bool() {
        let head = codec::decode_prefix::<(Key, Stamp, bool, Vec<TopicId>)>(&parts(model)[0])
            .map(|it| it.0.3);
        let mut named = head.unwrap_or_default();
        named.extend((0..rng.u8(..3)).map(|_| pick(rng, ids)));
        named.truncate(8);
        let key = model.last_key();
        let [settled, past] = [0; 2].map(|_| number(rng, key.sent_at.0));
        let mut head = codec::encode(&(twists::value(rng, key), settled, rng.bool(), &named, past));
        head.extend(rng.bool().then(|| twists::value(rng, key)).iter().flat_map(codec::encode));
        let places = named.into_iter().map(|id| place(rng, id));
        let all = [checked(topic.contents(), &head), text].into_iter().chain(places);
        text = Vec::from_iter(all).join(".");
    }
    // It has passed some messages: in a run that ends with one that a known cursor has reached.
    if rng.u8(..4) == 0 {
        let (last, count) = (model.last_key().id, rng.u32(..3) << rng.u32(..31));
        let names = codec::encode(&(
            [(last.prefix().to_be_bytes(), count)].as_slice(),
            last.0,
            rng.u64(..=4096),
        ));
        text = [text, place(rng, topic), checked(topic, &names)].join("~");
    }
    Cursor::decode(&text, topic).unwrap()
}

/// A pointer with any terms, or a message with any time, place and predecessor.
fn forged_record(
    rng: &mut Rng,
    (world, node): (&World, Node),
    topic: &Topic,
    ids: &mut Vec<TopicId>,
) -> Record {
    let now = world.wall(node, world.now());
    let mut time = |seconds| match now + SECOND * seconds {
        usual if rng.u8(..3) > 0 => usual,
        usual => Stamp(number(&mut rng.fork(), usual.0)),
    };
    let [sent_at, earlier, from, until, closes, closed] = [0, 0, 0, 6, 10, 0].map(&mut time);
    let (origin, salt) = (world.id(node), rng.u32(..));
    let draft = |payload| Draft { origin, sent_at, salt, sender: "", payload };
    let place = if rng.bool() { topic.id() } else { pick(rng, ids) };
    let terms = codec::encode(&(from, until, closes, salt));
    let pointer = [terms.clone(), codec::encode(&closed)].concat();
    if rng.u8(..8) == 0 {
        ids.push(place.chapter(&terms));
        return Topic::contents(place).seal_unsigned(draft(&pointer)).unwrap();
    }
    let inner = if place.is_chapter() && rng.bool() { topic.clone() } else { topic.part(place) };
    let record = inner.seal(draft(&pointer), &world.setup(node).identity).unwrap();
    let record = if place.is_chapter() { record.in_chapter(place) } else { record };
    let earlier = Key { sent_at: earlier, id: MessageId([rng.u8(..); 16]) };
    let earlier = pick(rng, &[earlier, record.key(), Key::MIN, Key::MAX]);
    let named = record.after(earlier);
    // Earlier releases also began that envelope with this byte.
    let older =
        named.as_ref().and_then(|it| Record::parse([&[5], &it.bytes()[1..]].concat().into()).ok());
    pick(rng, &[None, named, older]).unwrap_or(record)
}

fn survives(seed: u64) {
    let rng = &mut Rng::with_seed(seed);
    let mut world = World::running(Settings {
        seed,
        stores: pick(rng, &[3, 7, 11]),
        relays: 2,
        largest_chapter: pick(rng, &[2000, u64::MAX]),
        retention: pick(rng, &[mesh::RETENTION, 20 * SECOND]),
        ..Settings::default()
    });
    let (topic, nodes) = (Topic::new("t").unwrap(), Vec::from_iter(world.nodes().skip(1)));
    let mut known = vec![Cursor::at(topic.id(), Key::MIN)];
    let mut ids = vec![topic.id(), topic.id().contents(), TopicId([7; 16])];
    let (mut streams, mut unannounced, forges_records) = (Vec::new(), Set::default(), rng.bool());
    for step in 0..800 {
        let (node, topic) = (pick(rng, &nodes), topic.clone());
        let after = forged_cursor(rng, topic.id(), &known, &ids);
        let (limit, max_bytes) = (pick(rng, &[1, 5, 500, mesh::MAX_WIDE_PAGE]), usize::MAX);
        match rng.u8(..16) {
            _ if step % 200 == 100 => world.kill(Node(0)),
            _ if step % 200 == 199 => world.start(Node(0)),
            0..3 => _ = world.send(node, &topic, b"plain"),
            3..6 if forges_records => {
                let record = forged_record(rng, (&world, node), &topic, &mut ids);
                world.command(
                    node,
                    Command::Import(vec![(record.clone(), record.sent_at()); rng.usize(..3)]),
                );
                world.command(node, Command::Publish(record));
            }
            6 | 7 => {
                let call = world.command(node, Command::Resume { topic, after });
                streams.push((node, call));
                unannounced.insert(call);
                let command = Command::More { limit, max_bytes };
                world.inject(node, world.now(), mesh::Input::Command { call, command });
            }
            8 if streams.len() > 4 => {
                let (node, call) = streams.swap_remove(rng.usize(..streams.len()));
                let command = Command::Unsubscribe;
                world.inject(node, world.now(), mesh::Input::Command { call, command });
            }
            _ => {
                let start = if rng.bool() { Start::After(after) } else { Start::Before(after) };
                let (start, partial) =
                    (if step % 5 == 0 { Start::Latest } else { start }, rng.bool());
                world.command(node, Command::History { topic, start, limit, max_bytes, partial });
            }
        }
        world.run_for(SECOND / 20);
        for sim::Heard { call, reply, .. } in world.replies() {
            // An event stream of HTTP counts on this.
            let may_open = matches!(reply, Reply::Subscribed(_) | Reply::Page(Err(_)));
            assert!(!unannounced.swap_remove(&call) || may_open, "a stream began with {reply:?}");
            match reply {
                Reply::Page(Ok(page)) => {
                    for &(node, call) in streams.iter().filter(|it| it.1 == call && page.more) {
                        let command = Command::More { limit, max_bytes };
                        world.inject(node, world.now(), mesh::Input::Command { call, command });
                    }
                    known.extend(rng.choice(page.cursors).into_iter().chain([page.newer]));
                }
                Reply::Event(event) if rng.u8(..8) == 0 => known.push(event.cursor),
                _ => {}
            }
        }
    }
}

#[test]
fn no_cursor_and_no_record_makes_a_core_panic() {
    let panics = |seed: &u64| std::panic::catch_unwind(|| survives(*seed)).is_err();
    let failed: Vec<u64> = twists::seeds(4).into_par_iter().filter(panics).collect();
    assert!(failed.is_empty(), "seeds {failed:?}");
}
