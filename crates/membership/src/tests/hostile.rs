//! One node against neighbours that break the protocol.

use std::sync::Arc;
use std::time::Duration;

use base::{Instant, NodeId, Span, codec};

use super::network::Network;
use super::{World, address};
use crate::heirs::Will;
use crate::record::Farewell;
use crate::{Action, Directory, Gossip, Heirs, MAX_HEIRS, Note, Record, mint};

const LIAR: NodeId = NodeId([7; 32]);

fn gossip(world: &World, directory: Directory) -> Gossip {
    let (charter, key) = (Arc::new(world.charter().clone()), Arc::new(world.keys[0].clone()));
    Gossip::new(charter, key, directory, Vec::new())
}

fn sent(gossip: &mut Gossip) -> Vec<Note> {
    let note = |action| if let Action::Send { note, .. } = action { Some(note) } else { None };
    std::iter::from_fn(|| gossip.poll()).filter_map(note).collect()
}

/// Leads `gossip` into its first pull from [`LIAR`], up to the point where it awaits records.
fn lure(gossip: &mut Gossip) {
    gossip.link_up(Instant(0), LIAR, 1);
    gossip.on_note(Instant(0), LIAR, Note::Offer { pull: 1, ids: vec![[1; _]], rest: None });
    assert!(matches!(sent(gossip).last(), Some(Note::Want { pull: 1, .. })));
}

#[test]
fn a_forged_record_ends_the_pull_and_its_sender_must_wait() {
    let (world, foreign) = (World::new(3, 1), World::new(3, 2));
    let mut gossip = gossip(&world, Directory::default());
    lure(&mut gossip);
    let records = vec![foreign.listing(0, 0, 1, true), world.listing(1, 0, 1, true)];
    gossip.on_note(Instant(0), LIAR, Note::Records { pull: 1, records });
    for second in 0..20 {
        let now = Instant(0) + Duration::from_secs(second);
        gossip.on_note(now, LIAR, Note::Version { sequence: second, version: 9 + second });
        let records = vec![world.listing(2, 0, 1, true)];
        gossip.on_note(now, LIAR, Note::Records { pull: 1, records });
    }
    assert!(sent(&mut gossip).is_empty() && gossip.directory().is_empty() && !gossip.is_synced());
}

#[test]
fn one_altered_record_is_not_hidden_by_the_good_ones_in_its_batch() {
    let world = World::new(20, 1);
    for altered in [None, Some(0), Some(11), Some(19)] {
        let mut gossip = gossip(&world, Directory::default());
        lure(&mut gossip);
        let record = |n| {
            let mut bytes = codec::encode(&world.listing(n, 0, 1, true));
            let in_signature = bytes.len() - 20;
            bytes[in_signature] ^= u8::from(altered == Some(n));
            codec::decode(&bytes).unwrap()
        };
        let records = (0..20).map(record).collect();
        gossip.on_note(Instant(0), LIAR, Note::Records { pull: 1, records });
        let saved =
            std::iter::from_fn(|| gossip.poll()).filter(|it| matches!(it, Action::Save { .. }));
        assert_eq!(saved.count(), altered.unwrap_or(20));
    }
}

#[test]
fn a_pack_is_checked_like_any_other_records_and_must_have_been_asked_for() {
    let world = World::new(3, 1);
    let store = |n: usize| (&world.keys[n], world.credentials[n].clone(), address(n));
    let directory = mint::provision_running(world.charter(), (0..3).map(store));
    let mut server = gossip(&world, directory.clone());
    server.link_up(Instant(0), LIAR, directory.version());
    server.on_note(Instant(0), LIAR, Note::WantPack { pull: 1, first: u32::MAX });
    server.on_note(Instant(0), LIAR, Note::WantPack { pull: 1, first: 0 });
    let pack = codec::encode(&sent(&mut server)[1]);
    let taken = |count: Option<u32>, bytes: &[u8]| {
        let mut gossip = gossip(&world, Directory::default());
        gossip.link_up(Instant(0), LIAR, 1);
        let notes = count.map(|count| Note::Stores { pull: 1, count });
        let end = Note::Offer { pull: 1, ids: Vec::new(), rest: None };
        for note in notes.into_iter().chain(codec::decode(bytes)).chain([end]) {
            gossip.on_note(Instant(0), LIAR, note);
        }
        gossip.directory().clone()
    };
    assert_eq!(taken(Some(3), &pack).version(), directory.version());
    assert!([None, Some(0), Some(u32::MAX)].iter().all(|it| taken(*it, &pack).is_empty()));
    for at in 0..pack.len() {
        let mut bytes = pack.clone();
        bytes[at] ^= 1;
        let is_signed = |it: Record| directory.table().find(&it.id()).is_some();
        assert!(taken(Some(3), &bytes).records().all(is_signed), "byte {at}");
    }
}

#[test]
fn a_greedy_peer_is_told_to_wait() {
    let world = World::new(5, 1);
    let mut gossip = gossip(&world, world.directory(5));
    gossip.link_up(Instant(0), LIAR, gossip.directory().version());
    for pull in 0..1000 {
        gossip.on_note(
            Instant(0),
            LIAR,
            Note::Compare { pull, first: 0, digests: vec![0; 256], takes_packs: true },
        );
    }
    let notes = sent(&mut gossip);
    let offers = notes.iter().filter(|note| matches!(note, Note::Offer { .. })).count();
    assert_eq!((notes.len(), offers), (1000, 40));
}

#[test]
fn silent_peers_that_keep_reconnecting_do_not_starve_a_pull() {
    let world = World::new(12, 1);
    let directory = world.founded();
    let mut network = Network::new(world, 12, &directory, 1);
    network.link(0, 1);
    network.nodes[1].stores = true;
    // Node 0 alone thinks that these links are up, so nothing that it sends on them is answered.
    for round in 0..8 {
        let silent = network.world.id(2 + round);
        network.act(0, |gossip, now| gossip.link_up(now, silent, 99));
        network.run(Duration::from_millis(400));
    }
    assert_eq!(network.directory(0).len(), 1);
}

#[test]
fn the_largest_note_fits_a_frame() {
    let mut world = World::new(33, 1);
    let mut file = world.mint.founder(0).clone();
    for depth in 0..crate::MAX_DEPTH {
        let allowance = crate::Allowance { operators: 100 - depth as u32, nodes: 1 };
        file = file.invite(world.keys[depth].clone(), allowance, vec![]).unwrap();
    }
    world.credentials[0] = file.admit(&world.id(0)).unwrap();
    let largest = world.ballot(0, u32::MAX, &(1..33).collect::<Vec<_>>());
    assert!(codec::encoded_len(&Note::Records { pull: 0, records: vec![largest; 64] }) < 160_000);

    let heirs = |n: u8| Heirs {
        span: Span { first: u64::MAX, last: u64::MAX },
        keepers: (0..5).map(|rank| NodeId([n.wrapping_add(rank) % 64; 32])).collect(),
        generation: u64::MAX,
    };
    let all: Vec<_> = (0..=255).map(heirs).collect();
    let (id, credential, will) = (world.id(0), world.credentials[0].clone(), Will::new(&all));
    let named = all.into_iter().rev().take(MAX_HEIRS);
    assert!(will.is_well_formed() && will.heirs().eq(named.chain([Heirs::forgotten(u64::MAX)])));
    let farewell = Farewell { id, credential, incarnation: u32::MAX, will };
    let largest = Record::farewell(&world.charter().network(), &world.keys[0], farewell);
    assert!(codec::encoded_len(&Note::Records { pull: 0, records: vec![largest; 64] }) < 370_000);
}

#[test]
fn mangled_notes_add_nothing_that_was_not_signed() {
    let world = World::new(6, 1);
    let directory = world.directory(3);
    let records = vec![world.listing(4, 0, 1, true), world.ballot(1, 0, &[2])];
    let signed: Vec<_> = directory.records().chain(records.clone()).map(|r| r.id()).collect();
    let notes = [
        Note::Version { sequence: u64::MAX, version: 2 },
        Note::Compare { pull: 1, first: 250, digests: vec![5; 20], takes_packs: false },
        Note::Offer { pull: 1, ids: signed.clone(), rest: Some(3) },
        Note::Want { pull: 1, ids: signed.clone() },
        Note::Records { pull: 1, records },
        Note::Busy { pull: 1 },
    ]
    .map(|note| codec::encode(&note));
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..3000 {
        let mut gossip = gossip(&world, directory.clone());
        lure(&mut gossip);
        for step in 0..6 {
            let mut bytes = notes[rng.usize(..notes.len())].clone();
            for _ in 0..rng.usize(..3) {
                let at = rng.usize(..bytes.len());
                match rng.u8(..3) {
                    0 => bytes.insert(at, 0xff),
                    1 => bytes.truncate(at + 1),
                    _ => bytes[at] = rng.u8(..),
                }
            }
            if let Ok(note) = codec::decode(&bytes) {
                gossip.on_note(Instant(step * 100_000), LIAR, note);
            }
        }
        gossip.tick(Instant::MAX);
        assert!(gossip.directory().records().all(|record: Record| signed.contains(&record.id())));
    }
}

#[test]
fn directories_that_were_made_to_have_one_version_are_still_compared() {
    let world = World::new(5, 1);
    let mut gossip = gossip(&world, world.directory(5));
    gossip.link_up(Instant(0), LIAR, gossip.directory().version());
    let mut asked = Vec::new();
    for now in (0..30).map(|second| Instant(second * 1_000_000)) {
        gossip.reconcile(now, LIAR);
        for note in sent(&mut gossip) {
            if let Note::Compare { pull, digests, .. } = note {
                gossip.on_note(now, LIAR, Note::Offer { pull, ids: Vec::new(), rest: None });
                asked.push(digests);
            }
        }
    }
    assert_eq!(asked.len(), 2);
    assert!(asked[0].iter().zip(&asked[1]).all(|(first, second)| *first == 0 || first != second));
}
