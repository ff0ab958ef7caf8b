//! A publish fails on two keepers of a chapter, which are voted out before that closes.

use base::codec;
use mesh::{Reply, Start};
use sim::{Blocks, Node, Settings};

use crate::chapters::liars::keepers;
use crate::chapters::readers::{point, read_on};
use crate::chapters::{Busy, small_chapters};
use crate::{SECOND, topic};

/// Whether a stream, a cursor and history have it once the two are back.
fn readers_have_it(seed: u64, origin_dies: bool) -> [bool; 3] {
    let mut settings = Settings { stores: 20, ..small_chapters(seed) };
    settings.replica.vote_out_after = 20 * SECOND;
    let mut busy = Busy::new(settings);
    let (world, home) = (&mut busy.world, topic(0).id());
    let [reader, writer, ..] = world.relays()[..] else { unreachable!() };
    let (homes, stream) = (keepers(world), world.subscribe(reader, &topic(0), None).unwrap());
    let now = world.wall(homes[0], world.now());
    let terms = |salt| (now, now + 60 * SECOND, now + 65 * SECOND, salt);
    let first_two = |salt| {
        let chapter = home.chapter(&codec::encode(&terms(salt)));
        let group = &world.setup(Node(0)).directory.group(chapter.prefix()).keepers;
        [0, 1].map(|rank| world.node(group[rank]).unwrap())
    };
    let salt = (0..).find(|&it| first_two(it).iter().all(|it| !homes.contains(it))).unwrap();
    let [first, second] = first_two(salt);
    point(world, homes[0], terms(salt));
    busy.publish(5, 4, 10);
    busy.run_for(SECOND);

    let cut = busy.world.partition(&[first, second, writer], Blocks::Both);
    let (call, failed) = busy.world.send(writer, &topic(0), b"typed while cut off");
    assert!(matches!(busy.world.wait(call), Reply::Published(Err(_))));
    if origin_dies {
        busy.world.kill(writer);
    }
    busy.run_for(80 * SECOND);
    busy.world.publish(reader, &topic(0), b"after the chapter").unwrap();
    let mut cursor = busy.world.page(reader, &topic(0), Start::Latest, 1).unwrap().newer;
    assert_eq!(busy.world.status(reader).stores, 18);
    busy.world.heal(cut);
    busy.run_for(90 * SECOND);
    let paged = read_on(&mut busy.world, reader, &mut cursor).0;
    [busy.streamed(stream), paged, busy.history(reader)].map(|it| it.contains(&failed))
}

#[test]
fn a_publish_that_failed_on_voted_out_keepers_of_a_chapter_reaches_streams_and_cursors() {
    assert_eq!([0, 1, 2, 3].map(|seed| readers_have_it(seed, false)), [[true; 3]; 4]);
}

#[test]
fn a_publish_that_failed_on_voted_out_keepers_of_a_chapter_reaches_them_without_its_origin() {
    assert_eq!([0, 1, 2, 3].map(|seed| readers_have_it(seed, true)), [[true; 3]; 4]);
}
