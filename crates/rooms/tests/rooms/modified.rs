//! A member who runs modified code. It has all that any store ever held, and signs what it likes.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Identity, Topic};
use rooms::crypto::{Rng, Secret};
use rooms::packet::{self, Item};
use rooms::record::*;
use rooms::*;

use crate::world::*;

pub struct Modified {
    pub who: Who,
    /// Its own, and those of the links that it knows.
    pub keys: Vec<Identity>,
    pub address: Address,
    /// All that it has opened, the latest last.
    pub records: Vec<Signed<Change>>,
    pub secrets: Vec<Secret>,
    rng: Rng,
}

impl Modified {
    pub fn new(world: &World, who: Who, address: Address) -> Self {
        let (keys, rng) = (vec![world.account(who).key.clone()], Rng::new([7; 32]));
        let mut modified =
            Self { who, keys, address, records: Vec::new(), secrets: Vec::new(), rng };
        modified.study(world);
        modified
    }

    pub fn of(world: &World, who: Who, room: RoomId) -> Self {
        Self::new(world, who, world.account(who).rooms[&room].address)
    }

    pub fn learn_link(&mut self, link: &Link) {
        self.keys.extend(link.key.map(|seed| Identity::from_seed(seed.0)));
    }

    /// Opens all of the log that its keys lead to.
    pub fn study(&mut self, world: &World) {
        let log = &world.topics[&self.address.log(world.network()).id()];
        let mut items: Vec<_> =
            log.iter().flat_map(|it| packet::unpack(&it.message.payload)).collect();
        let mut known: BTreeMap<_, _> = self.secrets.iter().map(|it| (it.id(), *it)).collect();
        self.records.clear();
        for _ in 0..8 {
            for item in std::mem::take(&mut items) {
                match &item {
                    Item::Sealed(key, sealed) if let Some(secret) = known.get(key) => {
                        items.extend(packet::unpack(&secret.open(sealed).unwrap_or_default()));
                    }
                    Item::Change(bytes) => {
                        let record =
                            Signed::<Change>::trust(bytes.clone(), &self.address.id()).unwrap();
                        let found = match &record.body.act {
                            Act::Key(key) if !known.contains_key(&key.id) => {
                                self.keys.iter().filter_map(|it| key.open(it)).collect()
                            }
                            Act::OldKeys { keys, .. } => keys.iter().map(|it| it.0).collect(),
                            _ => Vec::new(),
                        };
                        self.secrets.extend(
                            found.into_iter().filter(|it| known.insert(it.id(), *it).is_none()),
                        );
                        self.records.push(record);
                    }
                    _ => items.push(item),
                }
            }
        }
    }

    pub fn topics(&self, world: &World) -> Vec<Topic> {
        let keys = [None].into_iter().chain(self.secrets.iter().map(Some));
        keys.map(|key| self.address.messages(world.network(), key)).collect()
    }

    pub fn can_read(&mut self, world: &World) -> Ids {
        self.study(world);
        let topics = self.topics(world);
        let stored = topics.iter().filter_map(|it| world.topics.get(&it.id())).flatten();
        let open = |Stored { message, .. }: &Stored| {
            Message::open(&message.payload, self.address.id(), message.origin, message.key.sent_at)
        };
        stored.filter_map(open).map(|it| it.post.id).collect()
    }

    /// The highest that it was ever given.
    pub fn grant(&self) -> Option<RecordId> {
        let grants = self.records.iter().filter_map(|it| match it.body.act {
            Act::Grant { to, role, .. }
                if to == AccountId::of(&self.keys[0]) && to != it.author =>
            {
                Some((role, it.id))
            }
            _ => None,
        });
        grants.max().map(|(_, id)| id)
    }

    pub fn removals(&self) -> Ids {
        let is_own =
            |it: &&Signed<Change>| matches!(&it.body.act, Act::Remove(it) if it.who == self.who.id);
        self.records.iter().filter(is_own).map(|it| it.id).collect()
    }

    /// Signs it under its grant, and publishes it with a time ten minutes past.
    pub fn publish(&mut self, world: &mut World, act: Act) -> RecordId {
        let record =
            Signed::sign(&self.keys[0], &self.address.id(), Change { under: self.grant(), act });
        self.publish_items(world, &[record.item()]);
        record.id
    }

    pub fn publish_items(&self, world: &mut World, items: &[Item]) {
        for payload in packet::pack(items) {
            world.inject(self.who.node, &self.address.log(world.network()), payload, 600 * SECOND);
        }
    }

    /// A removal that lets nothing of theirs stand.
    pub fn removal(&mut self, who: AccountId, sanction: Sanction) -> Removal {
        Removal { who, sanction, changes: Vec::new(), messages: Vec::new(), salt: self.rng.bytes() }
    }

    pub fn ban(&mut self, world: &mut World, who: AccountId) {
        let removal = self.removal(who, Sanction::Ban);
        self.publish(world, Act::Remove(removal));
    }

    /// Sends a message, dated `age` ago, to every topic of the room that it knows.
    pub fn post(&mut self, world: &mut World, text: &str, after: Ids, age: Duration) -> RecordId {
        let post = Post {
            salt: self.rng.bytes(),
            name: "m".into(),
            after,
            content: Content::Text(text.into()),
            label: Label::default(),
        };
        let node = world.nodes[self.who.node].driver.network().node;
        let post = Signed::sign(&self.keys[0], &(self.address.id(), node), post);
        for topic in self.topics(world) {
            world.inject(self.who.node, &topic, Message::payload(None, &post.bytes), age);
        }
        post.id
    }

    /// Makes a key for the last epoch that it has seen, which sorts first and so is chosen. Of the
    /// `readers`, those marked false get a copy that does not open.
    pub fn split_key(&mut self, world: &mut World, readers: &[(AccountId, bool)]) {
        let (_, key) = self.make_key(world, readers);
        self.publish(world, Act::Key(key));
    }

    /// Gives `friend` such a key, and seals a true copy for `victim` under that same key.
    pub fn hide_copy(&mut self, world: &mut World, friend: AccountId, victim: AccountId) {
        let (secret, key) = self.make_key(world, &[(self.who.id, true), (friend, true)]);
        let act = Act::Key(Key::new(&secret, key.epoch, [victim].into_iter()));
        let hidden = Signed::sign(&self.keys[0], &self.address.id(), Change { under: None, act });
        self.publish(world, Act::Key(key));
        let sealed = packet::seal(&[hidden.item()], &secret, &mut self.rng);
        self.publish_items(world, &sealed);
    }

    fn make_key(&mut self, world: &World, readers: &[(AccountId, bool)]) -> (Secret, Key) {
        self.study(world);
        let epoch = self.records.iter().rev().find_map(|it| match &it.body.act {
            Act::Key(key) => Some(key.epoch),
            _ => None,
        });
        let secret = (0..500).map(|_| Secret(self.rng.bytes())).min_by_key(Secret::id).unwrap();
        let mut key = Key::new(&secret, epoch.unwrap(), readers.iter().map(|it| it.0));
        for (reader, _) in readers.iter().filter(|it| !it.1) {
            key.copies.insert(Key::tag(key.id, *reader), vec![0; 80].into());
        }
        self.secrets.push(secret);
        (secret, key)
    }

    /// All that a removed member might try, by `choice`.
    pub fn fight_back(&mut self, world: &mut World, choice: usize, messages: Ids) {
        self.study(world);
        let (me, after) = (self.who.id, self.removals());
        match choice % 9 {
            0 => self.ban(world, self.address.founder),
            1 => {
                let puppet = Identity::from_seed(self.rng.bytes());
                self.publish(
                    world,
                    Act::Grant { to: AccountId::of(&puppet), role: Role::Member, after },
                );
                self.keys.push(puppet);
            }
            2 => _ = self.publish(world, Act::Grant { to: me, role: Role::Member, after }),
            3 => _ = self.publish(world, Act::Unban(after)),
            4 => _ = self.publish(world, Act::Delete(messages)),
            5 => _ = self.post(world, "forbidden", Ids::new(), 600 * SECOND),
            6 => {
                // A resignation that names a new message as one that stays.
                let post = self.post(world, "forbidden", after, Duration::ZERO);
                let messages = vec![self.publish(world, Act::List([post].into()))];
                let removal = Removal { messages, ..self.removal(me, Sanction::Remove) };
                self.publish(world, Act::Remove(removal));
            }
            7 if self.address.kind == Kind::Private => {
                let all: Vec<_> = self
                    .records
                    .iter()
                    .map(|it| (it.author, true))
                    .collect::<BTreeMap<_, _>>()
                    .into_iter()
                    .collect();
                self.split_key(world, &all);
            }
            _ => {
                let old =
                    self.records.iter().filter(|it| !matches!(it.body.act, Act::OldKeys { .. }));
                self.publish_items(world, &old.take(50).map(Signed::item).collect::<Vec<_>>());
            }
        }
    }
}
