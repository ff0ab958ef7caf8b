//! Stores that have missed a handover, whose heirs the old keepers can no longer name.

use base::{Span, codec};
use membership::{Directory, Group, Heirs};
use replica::Access;

use crate::world::{World, secs};

/// A span whose messages are on its `heirs` alone, which are off. The `newcomers` keep it now.
struct Orphaned {
    world: World,
    group: Group,
    heirs: Vec<usize>,
    newcomers: Vec<usize>,
}

impl Orphaned {
    /// Three stores hand over to so many others. Once `meanwhile` is done, stores that knew only
    /// the three take over a span for which those name no heirs.
    fn new((seed, rate): (u64, f64), count: usize, meanwhile: fn(&mut World)) -> Self {
        let mut world = World::new(seed, 3);
        let first = world.directory();
        // The world dials only stores that it has a host for.
        let nobody = world.list(&first, 1).0[0];
        world.hosts[nobody].id = Heirs::FORGOTTEN;
        let (successors, second) = world.list(&first, count);
        successors.iter().for_each(|&host| world.start_new(host, [&first, &second]));
        world.until_ready(secs(15.0));
        world.load(rate, secs(1.0));
        meanwhile(&mut world);
        successors.iter().for_each(|&host| world.stop(host));

        let (unaware, listed) = world.list(&first, count);
        let third = Directory::with(second.records().chain(listed.records()));
        let hosts = |it: &Group| it.keepers.iter().map(|id| world.index(id)).collect::<Vec<_>>();
        let new =
            |it: &Group| Vec::from_iter(hosts(it).into_iter().filter(|it| unaware.contains(it)));
        let is_known = |span: Span| {
            let mut named = (0..3).flat_map(|host| world.replica(host).heirs());
            named.any(|it| !it.are_forgotten() && it.span.overlaps(&span))
                || hosts(second.group(span.first)).iter().any(|host| *host < 3)
        };
        let is_used = |span: Span| {
            rate == 0.0 || world.acknowledged.iter().any(|it| span.contains(it.topic.prefix()))
        };
        let orphans = third.groups().iter().filter(|it| !is_known(it.span) && is_used(it.span));
        let group = orphans.max_by_key(|it| new(it).len()).unwrap().clone();
        let (heirs, newcomers) = (hosts(second.group(group.span.first)), new(&group));
        assert!(newcomers.len() >= 3, "seed {seed} does not suit the test");
        newcomers.iter().for_each(|&host| world.start_new(host, [&first, &third]));
        // The world fails as soon as a read could miss a message.
        world.run(secs(12.0));
        Self { world, group, heirs, newcomers }
    }

    fn serving(&self) -> usize {
        let Group { span, view, .. } = self.group;
        let replicas = self.newcomers.iter().map(|&host| self.world.replica(host));
        replicas.filter(|it| it.admits(Access::Read, span.first, view).is_ok()).count()
    }

    fn assert_that_the_heirs_end_the_wait(mut self) {
        self.heirs.iter().for_each(|&host| self.world.start(host));
        self.world.run(secs(8.0));
        assert_eq!(self.serving(), self.newcomers.len());
    }
}

#[test]
fn newcomers_wait_for_heirs_that_were_too_many_to_remember() {
    Orphaned::new((0, 600.0), 110, |_| ()).assert_that_the_heirs_end_the_wait();
}

#[test]
fn an_operator_can_give_forgotten_heirs_up() {
    let mut span = Orphaned::new((1, 0.0), 110, |_| ());
    assert_eq!(span.serving(), 0);
    assert!(span.world.report(span.newcomers[0]).missing.contains(&Heirs::FORGOTTEN));
    span.world.call(span.newcomers[0], |it, now| assert!(it.give_up(now, Heirs::FORGOTTEN)));
    span.world.run(secs(3.0));
    assert_eq!(span.serving(), span.newcomers.len());
}

/// The first three start again on what the first release would have saved.
fn upgrade(world: &mut World) {
    for host in 0..3 {
        world.kill(host);
        let (id, data) = (world.hosts[host].id, &mut world.hosts[host].data);
        let (settled, sound, none) = (2u8, 3u8, Vec::<u8>::new());
        let memory = |it: &Group| {
            ((it.span, it.view, 0u64), it.keepers.to_vec(), &none, settled, sound, &none)
        };
        let memories: Vec<_> = data.directory.groups_of(&id).map(memory).collect();
        data.saved = Some(codec::encode(&(1u8, memories, &none, true, (0u64, 0u64), None::<u8>)));
        world.start(host);
    }
    world.until_ready(secs(6.0));
}

#[test]
fn newcomers_wait_for_heirs_that_an_earlier_release_did_not_note() {
    for seed in 0..3 {
        Orphaned::new((seed, 600.0), 30, upgrade).assert_that_the_heirs_end_the_wait();
    }
}

/// The first three start again with no note of having forgotten any heirs, as release 0.2.0 left them
/// and 0.3.0 saved them again.
fn forget_without_a_note(world: &mut World) {
    for host in 0..3 {
        let all = world.replica(host).heirs().to_vec();
        let named: Vec<_> = all.iter().filter(|it| !it.are_forgotten()).collect();
        assert!(named.len() < all.len());
        world.kill(host);
        let (saved, old) = (world.hosts[host].data.saved.as_mut().unwrap(), codec::encode(&all));
        let at = saved.windows(old.len()).position(|it| it == old).unwrap();
        saved.splice(at..at + old.len(), codec::encode(&named));
        saved[0] = 4;
        world.start(host);
        assert!(world.replica(host).heirs().contains(all.last().unwrap()), "it was not read");
    }
    world.until_ready(secs(6.0));
}

#[test]
fn newcomers_wait_for_heirs_that_an_earlier_release_forgot_without_a_note() {
    Orphaned::new((0, 600.0), 110, forget_without_a_note).assert_that_the_heirs_end_the_wait();
}
