//! Requests are served while enough keepers are sound, whatever the other nodes say meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Now, Refusal};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::Request;
use mesh::{Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Node, Settings, World};

use super::{keepers, partial_page, publish, start_all};
use crate::{SECOND, ids, topic};

/// All is calm until then.
const TROUBLE: Instant = Instant(30_000_000);

/// Refuses `such` requests for some time after [`TROUBLE`].
#[derive(Clone)]
struct Refuser {
    such: fn(&Request) -> bool,
    reason: Refusal,
    lasts: Duration,
}

impl Refuser {
    fn install(self, world: &mut World, node: Node) {
        let build = move |it, now: Now| {
            let since = now.instant + (TROUBLE - Instant(0));
            let during = since..since + self.lasts;
            filter(Box::new(Core::new(it, now)), Refusing(self.clone(), during))
        };
        world.set_build(node, Arc::new(build));
    }
}

struct Refusing(Refuser, Range<Instant>);

impl Filter for Refusing {
    fn on_input(&mut self, now: Now, input: Input, pass: &mut Pass) {
        match input {
            Input::Frame { link, frame: Frame::Request(request) }
                if self.1.contains(&now.instant) && (self.0.such)(&request) =>
            {
                let (slots, reason) = ((1 << request.targets.len()) - 1, self.0.reason);
                let frame = Frame::Refused { id: request.id, slots, reason };
                pass.outward(Output::Send { link, frame });
            }
            input => pass.inward(input),
        }
    }
}

/// Five stores, of which the second home is killed as the first begins to refuse reads.
fn beside_a_dead_keeper(reason: Refusal, lasts: Duration) -> (World, Node, usize) {
    let mut world = World::new(Settings::default());
    let ([refuser, dead, ..], reader) = (keepers(&world), world.relays()[0]);
    Refuser { such: |it| it.work.is_read(), reason, lasts }.install(&mut world, refuser);
    start_all(&mut world);
    let sent = publish(&mut world, reader, 5);
    world.run_until(TROUBLE);
    world.kill(dead);
    (world, reader, sent.len())
}

fn latest() -> Command {
    let (limit, max_bytes) = (50, usize::MAX);
    Command::History { topic: topic(0), start: Start::Latest, limit, max_bytes, partial: false }
}

#[test]
fn a_page_waits_for_a_fourth_keeper_that_is_catching_up() {
    let (mut world, reader, sent) = beside_a_dead_keeper(Refusal::CatchingUp, 5 * SECOND);
    let page = world.page(reader, &topic(0), Start::Latest, 50);
    assert_eq!(page.map(|it| it.messages.len()), Ok(sent));
}

/// They are more than the budget for retries has tokens.
#[test]
fn pages_are_served_soon_after_their_keepers_have_regrouped() {
    for lasts in (2..7).map(|seconds| seconds * SECOND) {
        let (mut world, reader, _) = beside_a_dead_keeper(Refusal::CatchingUp, lasts);
        for call in [(); 10].map(|()| world.command(reader, latest())) {
            assert!(matches!(world.wait(call), Reply::Page(Ok(_))));
        }
        let late = world.now() - (TROUBLE + lasts);
        assert!(late < 7 * SECOND / 4, "they came {late:?} after {lasts:?}");
    }
}

#[test]
fn an_overloaded_keeper_beside_a_dead_one_costs_no_more_than_two_dead_ones() {
    let (mut world, reader, sent) = beside_a_dead_keeper(Refusal::Overloaded, 60 * SECOND);
    for _ in 0..3 {
        for call in [(); 10].map(|()| world.command(reader, latest())) {
            let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
            assert!(matches!(page, Ok(_) | Err(Refusal::Unconfirmed)), "{page:?}");
        }
        let page = partial_page(&mut world, reader, Start::Latest, 50);
        assert_eq!(page.map(|it| it.messages.len()), Ok(sent));
    }
}

/// One keeper is dead, and another calls itself too busy to relay.
#[test]
fn a_page_that_three_keepers_have_answered_blames_no_relay() {
    let (mut world, reader, _) = beside_a_dead_keeper(Refusal::RelayBusy, 60 * SECOND);
    world.run_for(3 * SECOND);
    let page = world.page(reader, &topic(0), Start::Latest, 50);
    assert!(matches!(page, Ok(_) | Err(Refusal::Unconfirmed)), "{page:?}");
}

/// All relays refuse for a moment, and more publishes meet that than the budget for retries has tokens.
fn publish_past_relays_that_say(reason: Refusal) {
    let mut world = World::new(Settings { stores: 24, cells: Some(4), ..Settings::default() });
    let busy = Refuser { such: |it| it.targets.len() > 1, reason, lasts: SECOND / 5 };
    world.stores().into_iter().for_each(|store| busy.clone().install(&mut world, store));
    start_all(&mut world);
    world.run_until(TROUBLE);
    let writer = world.relays()[0];
    let send = |number| {
        let record = world.seal(writer, world.now(), &topic(number), b"m");
        world.command(writer, Command::Publish(record))
    };
    for call in (0..50).map(send).collect::<Vec<_>>() {
        let reply = world.wait(call);
        assert!(matches!(reply, Reply::Published(Ok(_))), "a publish has failed: {reply:?}");
    }
}

#[test]
fn relays_that_are_busy_for_a_moment_fail_no_publish() {
    [Refusal::RelayBusy, Refusal::Unsettled].into_iter().for_each(publish_past_relays_that_say);
}

#[test]
fn relays_that_call_all_keepers_overloaded_for_a_moment_fail_no_publish() {
    publish_past_relays_that_say(Refusal::Overloaded);
}

/// The only keeper that a partial page reaches says that it has got nowhere, and the cursor keeps that mark.
fn read_on_from_a_liars_page(retention: Duration, age: Duration, writer: usize) {
    let mut world = World::new(Settings { stores: 3, retention, ..Settings::default() });
    world.set_build(Node(0), sim::Lie::Behind.build());
    start_all(&mut world);
    world.run_for(age);
    let (reader, writer) = (world.relays()[0], world.relays()[writer]);
    publish(&mut world, writer, 5);
    let cut = world.partition(&[Node(1), Node(2)], sim::Blocks::Both);
    let cursor = partial_page(&mut world, reader, Start::Latest, 2).unwrap().newer;
    world.heal(cut);
    world.run_for(10 * SECOND);
    let page = partial_page(&mut world, reader, Start::After(cursor), 9).unwrap();
    assert!(!page.expired, "pages that say expired");
}

#[test]
fn one_liar_among_three_makes_no_new_cursor_expire() {
    read_on_from_a_liars_page(Settings::default().retention, Duration::ZERO, 0);
}

/// An honest keeper could have given that mark a retention ago, when the reader's clock was wrong.
#[test]
fn one_liar_among_three_makes_no_new_cursor_expire_in_an_old_network() {
    read_on_from_a_liars_page(300 * SECOND, 600 * SECOND, 1);
}

/// They could say whether the reader has had a late message, which would only spare a repeat.
fn read_a_late_message_beside_dead_keepers(has_missed_them: bool) {
    let mut world = World::running(Settings::default());
    let ([dead @ .., _, _, _], [reader, slow, _]) =
        (keepers(&world), world.relays().try_into().unwrap());
    world.set_clock(slow, -60_000);
    publish(&mut world, reader, 1);
    let cursor = world.page(reader, &topic(0), Start::Latest, 50).unwrap().newer;
    dead.into_iter().for_each(|home| world.kill(home));
    let late = publish(&mut world, slow, 1);
    if has_missed_them {
        partial_page(&mut world, reader, Start::Latest, 1).unwrap();
    }
    world.run_for(5 * SECOND);
    let asked = world.now();
    let page = partial_page(&mut world, reader, Start::After(cursor), 50).unwrap();
    assert_eq!(ids(&page.messages), late);
    assert!(world.now() - asked < SECOND, "it has waited {:?}", world.now() - asked);
}

#[test]
fn a_page_does_not_wait_to_ask_dead_keepers_about_a_late_message() {
    read_a_late_message_beside_dead_keepers(true);
}

#[test]
fn a_nodes_first_page_after_keepers_die_does_not_wait_to_ask_them_about_a_late_message() {
    read_a_late_message_beside_dead_keepers(false);
}

/// A lap that changes its keepers covers nothing, and is read again.
#[test]
fn partial_pages_get_through_many_late_messages_though_packets_are_lost() {
    for seed in 0..4 {
        let mut settings = Settings { seed, ..Settings::default() };
        settings.wires.loss = 0.05;
        let mut world = World::running(settings);
        let [reader, slow, _] = world.relays().try_into().unwrap();
        world.set_clock(slow, -200_000);
        publish(&mut world, reader, 1);
        let mut cursor = world.page(reader, &topic(0), Start::Latest, 50).unwrap().newer;
        let (late, mut read) = (publish(&mut world, slow, 300), Vec::new());
        let has_ended = (0..400).any(|_| {
            let page = partial_page(&mut world, reader, Start::After(cursor.clone()), 1).unwrap();
            read.extend(ids(&page.messages));
            cursor = page.newer;
            !page.more
        });
        assert!(has_ended && read == late, "{seed}: {} of {}", read.len(), late.len());
    }
}
