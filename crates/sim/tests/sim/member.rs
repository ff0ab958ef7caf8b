//! An IRC client in the first topic's channel, with the trail that its node keeps for it.

use base::{Key, MessageId, Set, Stamp, codec};
use mesh::{Call, Command, Cursor, Reply, Start};
use sim::{Node, World};
use trail::Trail;

use crate::{SECOND, ids, topic};

const USER: &str = "ada";

pub struct Member {
    pub node: Node,
    pub stream: Call,
    trail: Trail,
    /// That as it was saved at the join.
    first_trail: Vec<u8>,
    /// What the channel has shown, in its order.
    pub shown: Vec<Key>,
}

impl Member {
    pub fn join(world: &mut World, node: Node) -> Self {
        let stream = world.command(node, Command::Listen { topic: topic(0) });
        let Reply::Subscribed(Ok(cursor)) = world.wait(stream) else { panic!("it cannot join") };
        let mut trail = Trail::default();
        // A test may publish within this same millisecond.
        trail.join(world.wall(node, world.now()) - SECOND / 1000, USER, &cursor);
        Self { node, stream, first_trail: codec::encode(&trail), trail, shown: Vec::new() }
    }

    /// Takes what the channel has shown since this was last called.
    pub fn listen(&mut self, world: &mut World) {
        self.take(world.events(self.stream));
    }

    pub fn take(&mut self, events: Vec<mesh::Event>) {
        for event in events {
            self.trail.on_message(event.message.key, &event.cursor.encode());
            self.shown.push(event.message.key);
        }
    }

    /// Its node restarts, with the trail as it was saved.
    pub fn restart(&mut self, world: &mut World) {
        world.kill(self.node);
        world.start(self.node);
        self.trail = codec::decode(&codec::encode(&self.trail)).unwrap();
        self.trail.reopen(world.wall(self.node, world.now()));
    }

    /// Where its node reads from. A key with the greatest id names its whole millisecond.
    pub fn after(&mut self, world: &mut World, named: Key) -> Option<Cursor> {
        self.listen(world);
        let start = Key::first_at(Stamp(named.sent_at.0 / 1000 * 1000));
        let first = if named.id == Key::MAX.id { start } else { named };
        Some(Cursor::decode(self.trail.find(USER, first..=named)?, topic(0).id()).unwrap())
    }

    /// All that it would be given, had its channel shown nothing, and `named` come as an echo.
    pub fn answer_to_echo(&self, world: &mut World, named: Key) -> Set<MessageId> {
        let mut trail: Trail = codec::decode(&self.first_trail).unwrap();
        trail.on_shown(named, trail.position());
        let text = trail.find(USER, named..=named).unwrap();
        let (mut cursor, mut read) = (Cursor::decode(text, topic(0).id()).ok(), Set::default());
        while let Some(after) = cursor {
            let page = world.page(self.node, &topic(0), Start::After(after), 500).unwrap();
            read.extend(ids(&page.messages));
            cursor = page.more.then_some(page.newer);
        }
        read
    }

    /// What the channel showed before anything as late as `named`.
    pub fn had_before(&self, named: Key) -> Set<MessageId> {
        let is_earlier = |it: &&Key| it.sent_at.0 / 1000 < named.sent_at.0 / 1000;
        self.shown.iter().take_while(is_earlier).map(|it| it.id).collect()
    }
}
