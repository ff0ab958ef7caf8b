//! Pages of large messages, each of which spans chapters.

use std::time::Duration;

use mesh::Start;
use sim::{Node, Settings};

use super::Busy;
use crate::{SECOND, ids, lossy, topic};

/// Each relay reads the whole topic backwards and forwards. Returns the time of the slowest page.
fn slowest_page(dead: Option<Node>) -> Duration {
    let settings = Settings { largest_chapter: 1_000_000, cells: Some(2), ..lossy(33, 9, 4) };
    let mut busy = Busy::new(settings);
    let beginning = busy.world.page(Node(0), &topic(0), Start::Latest, 1).unwrap().newer;
    busy.publish(40, 12, 20_000);
    busy.run_for(20 * SECOND);
    dead.into_iter().for_each(|store| busy.world.kill(store));
    let mut slowest = Duration::ZERO;
    for reader in busy.world.relays() {
        for first in [Start::Latest, Start::After(beginning.clone())] {
            let (is_onward, mut read) = (matches!(first, Start::After(_)), Vec::new());
            let mut next = Some(first);
            while let Some(start) = next {
                let asked = busy.world.now();
                let page = busy.world.page(reader, &topic(0), start, 50).unwrap();
                slowest = slowest.max(busy.world.now() - asked);
                let at = if is_onward { read.len() } else { 0 };
                read.splice(at..at, ids(&page.messages));
                next = match is_onward {
                    true => page.more.then_some(Start::After(page.newer)),
                    false => page.older.map(Start::Before),
                };
            }
            assert_eq!(read, busy.expected());
        }
    }
    slowest
}

#[test]
fn no_page_over_chapters_runs_out_of_time_even_beside_a_dead_keeper() {
    for dead in [None, Some(Node(0)), Some(Node(4))] {
        let slowest = slowest_page(dead);
        assert!(slowest < mesh::DEADLINE, "{slowest:?} beside {dead:?}");
    }
}

#[test]
fn a_page_over_chapters_takes_a_second_at_most() {
    let slowest = slowest_page(None);
    assert!(slowest <= SECOND, "{slowest:?} is slow");
}
