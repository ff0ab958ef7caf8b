//! A reader that has no cursor, and names the last message that it saw.

use mesh::Cursor;

use super::{five, publish, read_on};
use crate::{SECOND, topic};

/// A home is away for a moment, or for long enough that its copies are dated back, and twice over.
#[test]
fn copies_that_a_home_has_made_since_the_named_message_are_not_late() {
    for (seed, away_s) in (0..6).zip([1, 14, 40].repeat(2)) {
        let (mut world, [home, ..], [reader, writer]) = five(seed, None);
        world.kill(home);
        publish(&mut world, writer, 60);
        let last = world.history(reader, &topic(0)).unwrap().pop().unwrap().key;
        world.run_for(away_s * SECOND);
        world.start(home);
        world.run_for(30 * SECOND);
        let since = || Cursor::since(topic(0).id(), last);
        let (read, ended) = read_on(&mut world, reader, &mut since(), 10);
        assert!(ended && read.is_empty(), "{} are late after {away_s} s", read.len());

        world.set_clock(writer, -300_000);
        let late = publish(&mut world, writer, 3).into_iter().collect();
        assert_eq!(read_on(&mut world, reader, &mut since(), 10), (late, true), "{away_s} s");
    }
}
