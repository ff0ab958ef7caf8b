//! Live streams, when messages come late and when their trees break.

use base::{MessageId, Refusal, Set};
use mesh::{Call, Command, Cursor, Reply};
use sim::{Node, World};

use crate::{SECOND, lossy, topic};

/// A user who resumes a stream that ends, and checks that no one stream repeats a message.
struct Listener {
    node: Node,
    call: Call,
    cursor: Option<Cursor>,
    given: Set<MessageId>,
    heard: Set<MessageId>,
    endings: usize,
}

impl Listener {
    fn new(world: &mut World, node: Node) -> Self {
        let call = world.subscribe(node, &topic(0), None).unwrap();
        let (given, heard) = Default::default();
        Self { node, call, cursor: None, given, heard, endings: 0 }
    }

    /// Drops all other replies.
    fn listen(&mut self, world: &mut World) {
        let call = self.call;
        for heard in world.replies().into_iter().filter(|heard| heard.call == call) {
            match heard.reply {
                Reply::Event(event) => {
                    assert!(self.given.insert(event.message.key.id), "one stream repeats");
                    self.heard.insert(event.message.key.id);
                    self.cursor = Some(event.cursor);
                }
                Reply::Subscribed(Ok(_)) => {}
                Reply::Subscribed(Err(Refusal::TooLate)) => {
                    let subscribe =
                        Command::Subscribe { topic: topic(0), after: self.cursor.clone() };
                    self.call = world.command(self.node, subscribe);
                    self.given.clear();
                    self.endings += 1;
                }
                other => panic!("{other:?}"),
            }
        }
    }
}

/// Publishes a message a second through each of `nodes`.
fn chat(world: &mut World, nodes: &[Node], seconds: u32) -> Vec<MessageId> {
    let mut sent = Vec::new();
    for _ in 0..seconds {
        sent.extend(nodes.iter().map(|&node| world.send(node, &topic(0), b"chat").1));
        world.run_for(SECOND);
    }
    sent
}

/// A request that a saturated relay holds, or a user's retry, brings a message to its keepers anew.
#[test]
fn however_late_a_message_comes_one_stream_neither_repeats_nor_misses_it() {
    for (delay, again) in [(30, true), (150, true), (400, true), (150, false), (400, false)] {
        let mut world = World::running(lossy(1, 5, 2));
        let (writer, reader) = (world.relays()[0], world.relays()[1]);
        let mut listener = Listener::new(&mut world, reader);
        let record = world.seal(writer, world.now(), &topic(0), b"late");
        if again {
            world.command(writer, Command::Publish(record.clone()));
        }
        let mut sent = chat(&mut world, &[writer], delay);
        sent.push(record.id());
        world.command(writer, Command::Publish(record));
        for _ in 0..3 {
            sent.extend(chat(&mut world, &[writer], 2));
            listener.listen(&mut world);
        }
        assert!(sent.iter().all(|id| listener.heard.contains(id)), "{delay} s late");
        assert_eq!(listener.endings, usize::from(delay > 240), "{delay} s late");
    }
}

#[test]
fn a_slow_clock_does_not_end_a_stream() {
    let mut world = World::running(lossy(2, 5, 3));
    let relays = world.relays();
    world.set_clock(relays[1], -3_600_000);
    let mut listener = Listener::new(&mut world, relays[2]);
    let sent = chat(&mut world, &relays[..2], 400);
    world.run_for(2 * SECOND);
    listener.listen(&mut world);
    assert!(sent.iter().all(|id| listener.heard.contains(id)));
    assert_eq!(listener.endings, 0);
}
