//! Notes and saved state that are not what they should be.

use base::codec;
use replica::{Action, Note, Replica, Setup};

use crate::world::{World, secs};

fn mangle(rng: &mut fastrand::Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..bytes.len());
        bytes[at] = if rng.bool() { rng.u8(..) } else { bytes[at] ^ 1 << rng.u8(..8) };
    }
    bytes
}

#[test]
fn mangled_notes_from_one_store_stop_nothing() {
    let mut world = World::new(1, 5);
    world.load(200.0, secs(3.0));
    world.wipe(0);
    world.hosts[0].notes.clear();
    world.start(0);
    world.until_ready(secs(8.0));
    let (notes, peer) = (world.hosts[0].notes.clone(), world.hosts[1].id);
    // The same ids come up again in the next life, so some replies find a question waiting.
    world.wipe(0);
    world.start(0);
    for _ in 0..20_000 {
        // Some of the notes are well-formed lies, and no quorum is safe that counts a liar.
        world.call(0, |replica, now| replica.distrust(now, peer, true));
        let bytes = notes[world.rng.usize(..notes.len())].clone();
        if let Ok(note) = codec::decode::<Note>(&mangle(&mut world.rng, bytes)) {
            world.call(0, |replica, now| replica.on_note(now, peer, note));
        }
        world.run(secs(0.0002));
    }
    world.kill(1);
    world.until_ready(secs(30.0));
}

#[test]
fn no_saved_state_makes_a_store_ready() {
    let mut world = World::new(2, 6);
    let (directory, me, now) = (world.directory(), world.hosts[0].identity.clone(), world.now());
    let saved = world.hosts[0].data.saved.clone().unwrap();
    for _ in 0..2000 {
        let saved = Some(mangle(&mut world.rng, saved.clone()));
        let (config, condition) = Default::default();
        let setup = Setup {
            config,
            identity: me.clone(),
            condition,
            saved,
            intact: replica::Intact::ByMarker,
            seed: 1,
        };
        let mut replica = Replica::new(setup, &directory, now);
        assert!(
            std::iter::from_fn(|| replica.poll()).any(|action| matches!(action, Action::Save(_)))
        );
        assert_eq!(replica.report().ready_spans, 0);
    }
}
