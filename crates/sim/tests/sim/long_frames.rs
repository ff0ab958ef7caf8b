//! Frames that would grow past the longest on their way.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use base::{Now, codec};
use checker::adversary::{Filter, Pass, filter};
use mesh::frame::{Print, Work};
use mesh::{Core, Frame, MAX_FRAME, Output, Start};
use sim::{Build, Role, Settings, World};

use crate::{SECOND, topic};

fn filtered<F: Filter>(make: impl Fn() -> F + Send + Sync + 'static) -> Build {
    Arc::new(move |setup, now| filter(Box::new(Core::new(setup, now)), make()))
}

/// Fills each of its reads up to the longest frame.
struct Wordy;

impl Filter for Wordy {
    fn on_output(&mut self, _: Now, mut output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &mut output
            && let room = (MAX_FRAME - 2 - codec::encoded_len(frame)) / 8
            && let Frame::Request(request) = frame
            && let Work::Read(read) = &mut request.work
        {
            read.have.extend(vec![Print::of(base::Key::MIN); room]);
        }
        pass.outward(output);
    }
}

/// Counts the frames for which the receiver's shell would end the link.
struct TooLong(Arc<AtomicUsize>);

impl Filter for TooLong {
    fn on_output(&mut self, _: Now, output: Output, pass: &mut Pass) {
        if let Output::Send { frame, .. } = &output {
            self.0.fetch_add(usize::from(codec::encoded_len(frame) > MAX_FRAME), Relaxed);
        }
        pass.outward(output);
    }
}

/// How many such frames honest nodes send, beside a member that reads.
fn too_long(seed: u64, is_wordy: bool) -> usize {
    let settings = Settings { seed, stores: 40, cells: Some(4), ..Settings::default() };
    let (mut world, count) = (World::new(settings), Arc::new(AtomicUsize::new(0)));
    for node in world.nodes() {
        let count = count.clone();
        world.set_build(node, filtered(move || TooLong(count.clone())));
    }
    let member = world.add(Role::Relay);
    if is_wordy {
        world.set_build(member, filtered(|| Wordy));
    }
    world.nodes().for_each(|node| world.start(node));
    world.run_for(10 * SECOND);
    (0..20).for_each(|number| _ = world.page(member, &topic(number), Start::Latest, 1));
    count.load(Relaxed)
}

#[test]
fn a_relay_passes_on_no_frame_that_would_end_its_link() {
    assert_eq!([0, 1, 2].map(|seed| too_long(seed, true)), [0; 3]);
}

#[test]
fn ordinary_reads_make_no_frame_that_would_end_a_link() {
    assert_eq!([0, 1, 2].map(|seed| too_long(seed, false)), [0; 3]);
}
