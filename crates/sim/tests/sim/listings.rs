//! Stores that change their places: restless ones, large ones, and one that cannot be reached.

use std::sync::Arc;

use base::{Instant, Now};
use mesh::{Core, Frame, Input, Machine, Output, Setup};
use sim::{Node, Role, Settings, World};

use crate::{SECOND, ids, lossy, offer, outcomes, topic};

/// A store that gives its fellows a new listing twice a second, and ignores any complaint.
struct Restless {
    core: Core,
    setup: Setup,
    gossip: membership::Gossip,
    links: Vec<(mesh::LinkId, base::NodeId)>,
    turn: u16,
}

impl Machine for Restless {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Output>) {
        let Self { core, setup, gossip, links, turn } = self;
        if now.instant < Instant(0) + 10 * SECOND {
            links.extend(match input {
                Input::LinkUp { link, peer, .. } => Some((link, peer)),
                _ => None,
            });
            return core.handle(now, input, out);
        }
        match input {
            Input::Frame { link, frame: Frame::Gossip(note) } => {
                let pulls = matches!(
                    *note,
                    membership::Note::Compare { .. } | membership::Note::Want { .. }
                );
                let peer = links.iter().find(|it| it.0 == link).filter(|_| pulls);
                peer.into_iter().for_each(|it| gossip.on_note(now.instant, it.1, (*note).clone()));
            }
            Input::Wake if now.instant >= Instant(0) + (20 + u32::from(*turn)) * SECOND / 2 => {
                for (_, peer) in links.iter().filter(|_| *turn == 0) {
                    gossip.link_up(now.instant, *peer, gossip.directory().version());
                }
                *turn += 1;
                let address = ([192, 0, 2, 1], *turn).into();
                gossip.join(now.instant, setup.credential.clone().unwrap(), address);
            }
            _ => {}
        }
        while let Some(action) = gossip.poll() {
            let membership::Action::Send { peer, mut note } = action else { continue };
            if let membership::Note::Version { sequence, .. } = &mut note {
                *sequence += 100;
            }
            for &(link, _) in links.iter().filter(|it| it.1 == peer) {
                out.push(Output::Send { link, frame: Frame::Gossip(Box::new(note.clone())) });
            }
        }
    }

    fn next_wake(&self) -> Instant {
        let next = Instant(0) + (20 + u32::from(self.turn)) * SECOND / 2;
        if self.turn == 0 { self.core.next_wake().min(next) } else { next }
    }
}

#[test]
fn a_store_that_keeps_relisting_stalls_its_groups_only_for_seconds() {
    let mut world = World::new(lossy(1, 6, 1));
    world.set_build(
        Node(5),
        Arc::new(|setup: Setup, now| {
            let Setup { charter, identity, directory, .. } = setup.clone();
            let gossip = membership::Gossip::new(charter, identity, directory, Vec::new());
            let core = Core::new(setup.clone(), now);
            Box::new(Restless { core, setup, gossip, links: Vec::new(), turn: 0 })
        }),
    );
    world.nodes().for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    let relay = world.relays()[0];
    for number in 0..200 {
        let began = world.now();
        world.publish(relay, &topic(number), b"hello").unwrap();
        assert!(
            world.now() - began < SECOND / 2,
            "publish {number} took {:?}",
            world.now() - began
        );
        world.run_for(SECOND / 2);
    }
    assert_eq!(world.status(relay).stores, 5);
}

#[test]
fn a_store_that_is_given_a_larger_disk_takes_more_and_hides_nothing() {
    let mut world = World::running(Settings { cells: Some(4), encode: false, ..lossy(2, 30, 4) });
    let (relay, large) = (world.relays()[0], Node(7));
    let mut sent: Vec<_> = (0..600).map(|n| world.send(relay, &topic(n), b"before").1).collect();
    world.run_for(5 * SECOND);
    world.stop(large);
    world.log_mut(large).max_bytes *= 4;
    world.start(large);
    offer(&mut world, &[Node(0)], 20, 30 * SECOND);
    assert!(outcomes(&mut world, Node(0)).iter().all(Result::is_ok));

    let held = |world: &World| {
        let held = world.disk(large).messages();
        sent.iter().filter(|id| held.contains(id)).count()
    };
    // An even share of 600 messages in three copies is 60, and four shares of 33 are 218.
    assert!((170..300).contains(&held(&world)), "{}", held(&world));
    world.kill(Node(1));
    world.kill(Node(2));
    for (number, id) in sent.drain(..).enumerate() {
        assert!(ids(&world.history(relay, &topic(number)).unwrap()).contains(&id));
    }
}

#[test]
fn a_store_with_only_ipv6_stays_unlisted_among_ipv4_ones_and_says_why() {
    let mut world = World::running(lossy(3, 5, 0));
    let store = world.add(Role::Store);
    world.setup_mut(store).address = Some("[2001:db8::1]:7701".parse().unwrap());
    world.start(store);
    world.run_for(10 * SECOND);
    assert_eq!(world.status(Node(0)).stores, 5);
    assert!(world.status(store).not_ready.is_some_and(|it| it.contains("IPv6")));
}
