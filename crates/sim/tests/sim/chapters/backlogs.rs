//! A reader that catches up on a topic with chapters gets an answer to each call, and comes to an end.

use mesh::{Call, Command, Input, Reply, Start};
use sim::{Node, Settings, World};

use super::{Busy, small_chapters};
use crate::{SECOND, topic};

fn tell(world: &mut World, node: Node, call: Call, command: Command) {
    world.inject(node, world.now(), Input::Command { call, command });
}

/// The gateway keeps a user's turn, and the page's memory, until that answer comes.
#[test]
fn a_page_of_a_backlog_is_answered_though_its_stream_has_ended() {
    for largest_chapter in [u64::MAX, 40_000] {
        let mut busy = Busy::new(Settings { largest_chapter, ..small_chapters(20) });
        let reader = busy.world.relays()[0];
        let after = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
        busy.publish(20, 20, 300);
        busy.run_for(SECOND);
        let call = busy.world.command(reader, Command::Resume { topic: topic(0), after });
        tell(&mut busy.world, reader, call, Command::More { limit: 200, max_bytes: usize::MAX });
        busy.world.run_for(SECOND / 100);
        tell(&mut busy.world, reader, call, Command::Unsubscribe);
        busy.world.run_for(20 * SECOND);
        let pages =
            busy.world.replies().into_iter().filter(|it| matches!(it.reply, Reply::Page(_)));
        assert_eq!(pages.count(), 1, "with chapters of {largest_chapter} bytes");
    }
}
