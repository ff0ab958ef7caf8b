//! A read is not refused while its time lasts and its keepers could still serve it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Now, Refusal, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Finding, Found};
use mesh::{Call, Command, Core, Frame, Input, Output, Reply, Start};
use sim::{Node, Settings, World};

use super::{keepers, publish, start_all};
use crate::{SECOND, ids, topic};

/// How a keeper treats readers for now.
#[derive(Default)]
struct Manner {
    /// What waits in its queue, while that stands still.
    held: Option<Vec<Input>>,
    /// So many more of its answers end before their first message.
    short_answers: usize,
    has_caught_up: bool,
    refuses_streams: bool,
    /// The reads that it has been sent.
    reads: usize,
}

#[derive(Clone, Default)]
struct Script(Arc<Mutex<Manner>>);

impl Script {
    fn with<T>(&self, call: impl FnOnce(&mut Manner) -> T) -> T {
        call(&mut self.0.lock().unwrap())
    }

    fn hold(&self) {
        self.with(|it| it.held = Some(Vec::new()));
    }

    fn release(&self, world: &mut World, node: Node) {
        let held = self.with(|it| it.held.take()).unwrap();
        held.into_iter().for_each(|input| world.inject(node, world.now(), input));
    }
}

impl Filter for Script {
    fn on_input(&mut self, _: Now, input: Input, pass: &mut Pass) {
        let Input::Frame { link, ref frame } = input else { return pass.inward(input) };
        let mut manner = self.0.lock().unwrap();
        match *frame {
            Frame::Subscribe { topic, stream, .. } if manner.refuses_streams => {
                let frame = Frame::Ended { topic, stream, reason: Refusal::CatchingUp };
                return pass.outward(Output::Send { link, frame });
            }
            Frame::Subscribe { .. } => {}
            Frame::Request(ref request) if request.work.is_read() => manner.reads += 1,
            _ => return pass.inward(input),
        }
        match &mut manner.held {
            Some(held) => held.push(input),
            None => pass.inward(input),
        }
    }

    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        let mut manner = self.0.lock().unwrap();
        if let Output::Send { frame: Frame::Done { reading: Some(reading), .. }, .. } = &mut output
        {
            let mut finding: Finding = codec::extensible::decode(&reading.body).unwrap();
            finding.renewed |= manner.has_caught_up;
            if let Found::Page { keys, records, .. } = &mut finding.found
                && manner.short_answers > 0
            {
                manner.short_answers -= 1;
                finding.late.clear();
                (*keys, *records, finding.more) = (Vec::new(), Vec::new(), true);
            }
            reading.body = codec::encode(&finding).into();
        }
        pass.outward(output);
    }
}

/// Five stores with five messages, and the first topic's keepers, homes first.
fn scripted() -> (World, [(Node, Script); 5]) {
    let mut world = World::new(Settings::default());
    let keepers = keepers(&world).map(|keeper| (keeper, Script::default()));
    for (keeper, script) in keepers.clone() {
        let build = move |it, now| filter(Box::new(Core::new(it, now)), script.clone());
        world.set_build(keeper, Arc::new(build));
    }
    start_all(&mut world);
    let writer = world.relays()[0];
    publish(&mut world, writer, 5);
    world.run_for(30 * SECOND);
    (world, keepers)
}

fn ask(world: &mut World) -> Call {
    let (topic, start, max_bytes) = (topic(0), Start::Latest, usize::MAX);
    let command = Command::History { topic, start, limit: 50, max_bytes, partial: false };
    world.command(world.relays()[0], command)
}

fn messages(world: &mut World, call: Call) -> Result<usize, Refusal> {
    let Reply::Page(page) = world.wait(call) else { panic!("it has asked for a page") };
    page.map(|it| it.messages.len())
}

fn read_late(world: &mut World, slow: &(Node, Script), by: Duration) -> Result<usize, Refusal> {
    slow.1.hold();
    let call = ask(world);
    world.run_for(by);
    slow.1.release(world, slow.0);
    messages(world, call)
}

#[test]
fn a_page_beside_a_dead_keeper_takes_a_fourth_answer_that_comes_after_four_seconds() {
    let (mut world, [slow, dead, ..]) = scripted();
    world.kill(dead.0);
    assert_eq!(read_late(&mut world, &slow, Duration::from_millis(4800)), Ok(5));
}

#[test]
fn a_page_in_a_known_outage_takes_a_fourth_answer_that_is_late() {
    let (mut world, [slow, dead, ..]) = scripted();
    world.kill(dead.0);
    assert_eq!(read_late(&mut world, &slow, 6 * SECOND), Err(Refusal::Unconfirmed));
    assert_eq!(read_late(&mut world, &slow, 3 * SECOND / 2), Ok(5));
}

#[test]
fn a_page_that_has_run_out_of_tries_sends_nothing_while_it_awaits_an_answer() {
    let (mut world, keepers) = scripted();
    let reads = || keepers.iter().map(|it| it.1.with(|it| it.reads)).sum::<usize>();
    keepers[0].1.hold();
    world.kill(keepers[1].0);
    let (asked, call) = (world.now(), ask(&mut world));
    world.run_for(Duration::from_millis(4600));
    let sent = reads();
    assert_eq!(messages(&mut world, call), Err(Refusal::Unconfirmed));
    assert!(world.now() - asked < 6 * SECOND, "it took {:?}", world.now() - asked);
    world.run_for(SECOND);
    assert_eq!(reads(), sent);
}

/// The page leaves one of them out for its short answers, and then finds that it needs that one.
#[test]
fn a_page_believes_two_keepers_that_have_caught_up_since_its_lap_began() {
    let (mut world, [short, other, .., dead]) = scripted();
    let [reader, slow, _] = world.relays().try_into().unwrap();
    world.set_clock(slow, -200_000);
    let cursor = world.page(reader, &topic(0), Start::Latest, 50).unwrap().newer;
    let late = publish(&mut world, slow, 3);
    let cursor = world.page(reader, &topic(0), Start::After(cursor), 1).unwrap().newer;
    [&short, &other].iter().for_each(|it| it.1.with(|it| it.has_caught_up = true));
    world.kill(dead.0);
    short.1.with(|it| it.short_answers = 2);
    let page = world.page(reader, &topic(0), Start::After(cursor), 50);
    assert_eq!(page.map(|it| ids(&it.messages)), Ok(late[1..].to_vec()));
}

#[test]
fn a_stream_that_regrouping_keepers_refused_does_not_spend_all_its_time_on_a_slow_one() {
    let (mut world, [refusers @ .., slow]) = scripted();
    let refuse = |does| refusers.iter().for_each(|it| it.1.with(|it| it.refuses_streams = does));
    refuse(true);
    slow.1.hold();
    let call =
        world.command(world.relays()[0], Command::Subscribe { topic: topic(0), after: None });
    let is_asked = (0..30).any(|_| {
        world.run_for(SECOND / 10);
        slow.1.with(|it| it.held.as_ref().is_some_and(|held| !held.is_empty()))
    });
    assert!(is_asked, "the stream never came to the slow keeper");
    refuse(false);
    let reply = world.wait(call);
    assert!(matches!(reply, Reply::Subscribed(Ok(_))), "the stream is refused: {reply:?}");
}
