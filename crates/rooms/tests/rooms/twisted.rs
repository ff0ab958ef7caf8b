//! Records, messages and backups with seeded changes, signed and sealed by those who may.

#[path = "../../../sim/tests/fuzz/twists.rs"]
pub mod twists;

use std::time::Duration;

use base::{Stamp, codec};
use fastrand::Rng;
use rooms::crypto::{self, Secret};
use rooms::packet::{self, Item};
use rooms::record::{Act, Content, Ids, Post, Removal, Role, Sanction, Signed};
use rooms::{Action, Kind, Message, Request};

use self::twists::pick;
use crate::modified::Modified;
use crate::world::*;

const ROLES: [Role; 4] = [Role::Member, Role::Link, Role::Moderator, Role::Owner];

fn forge(rng: &mut Rng, world: &mut World, it: &mut Modified, people: &[Who]) {
    it.study(world);
    let (room, key, who) = (it.address.id(), it.keys[0].clone(), pick(rng, people).id);
    let ids = Vec::from_iter(it.records.iter().map(|it| it.id));
    let some =
        |rng: &mut Rng| -> Ids { ids.iter().copied().filter(|_| rng.u8(..4) == 0).collect() };
    let (time, noise) = (Stamp(twists::extreme(rng, 0)), &mut crypto::Rng::new([rng.u8(..); 32]));
    let age = pick(rng, &[Duration::ZERO, Duration::MAX]);
    let act = match rng.u8(..8) {
        0 => Act::Grant { to: who, role: pick(rng, &ROLES), after: some(rng) },
        1 => {
            let demotion = Sanction::Demote(pick(rng, &ROLES));
            let sanction = pick(rng, &[Sanction::Purge, Sanction::Remove, Sanction::Ban, demotion]);
            let changes = vec![it.publish(world, Act::List(some(rng)))];
            Act::Remove(Removal { changes, ..it.removal(who, sanction) })
        }
        2 => return it.publish_items(world, &[Item::Receipt(time, some(rng))]),
        3 => {
            let content = Content::Text("forged".into());
            let post = Post {
                salt: [0; 8],
                name: "m".into(),
                after: some(rng),
                content,
                label: Default::default(),
            };
            let node = world.nodes[it.who.node].driver.network().node;
            let post = Signed::sign(&key, &(room, node), twists::value(rng, post));
            let topic = pick(rng, &it.topics(world));
            return world.inject(
                it.who.node,
                &topic,
                Message::payload(Some(time), &post.bytes),
                age,
            );
        }
        4 => {
            let secret = Secret(blake3::derive_key("ledgerpost 3 account backup", &key.seed()));
            let joined = rng.bool().then(|| (it.address, "r", time, some(rng)));
            let entry = codec::encode(&(twists::extreme(rng, 0), 1u8, room, joined));
            let entries = codec::encode(&vec![twists::bytes(rng, &entry), entry]);
            let topic = world.network().topic(&("backup", secret));
            return world.inject(it.who.node, &topic, secret.seal(entries, noise), age);
        }
        _ if let Some(record) = rng.choice(&it.records) => {
            twists::value(rng, record.body.act.clone())
        }
        _ => return,
    };
    let under = if rng.bool() { it.grant() } else { rng.choice(&ids).copied() };
    let items = [Signed::sign(&key, &room, rooms::record::Change { under, act }).item()];
    it.publish_items(world, &items);
    if let Some(secret) = it.secrets.last() {
        it.publish_items(world, &packet::seal(&items, secret, noise));
    }
}

#[test]
fn nothing_that_members_can_sign_keeps_a_node_from_serving_another_room() {
    for seed in twists::seeds(12) {
        println!("seed {seed}");
        let (mut world, people) = World::of(["ada", "bob", "cy"]);
        let rng = &mut Rng::with_seed(seed);
        let room = world.room(pick(rng, &[Kind::Private, Kind::Private, Kind::Public]), &people);
        let link = world.link(people[0], room);
        let mut forgers = [0, 1].map(|it| Modified::of(&world, people[it], room));
        for _ in 0..30 {
            let forger = &mut forgers[rng.usize(..2)];
            forge(rng, &mut world, forger, &people);
            let [who, other] = [0; 2].map(|_| pick(rng, &people));
            let request = match rng.u8(..10) {
                0 => Request::Join(twists::value(rng, link)),
                1 => Request::Join(link),
                2 => Request::In(room, remove(other)),
                3 => Request::In(room, appoint(other, pick(rng, &ROLES))),
                4 => Request::In(room, Action::Invite(other.id)),
                _ => Request::In(room, send("hello")),
            };
            _ = world.ask(who, request);
            match rng.u8(..40) {
                0 => world.run(RETENTION),
                1..6 => world.restart(other.node),
                _ => {}
            }
        }
        let other = world.room(Kind::Private, &people[..1]);
        let link = world.link(people[0], other);
        people[1..].iter().for_each(|who| _ = world.enter(*who, Request::Join(link)));
        world.say(people[2], other, "still here");
        world.all_see(&people, other, &["still here"]);
    }
}
