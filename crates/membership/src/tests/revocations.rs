//! Invitations that share their serials, since the inviter's file was restored in between.

use std::time::Duration;

use base::{NodeId, codec};

use super::World;
use super::network::Network;
use crate::record::Body;
use crate::signing::Purpose;
use crate::{Allowance, Directory, Error, Invitation, Record, Revocation, mint};

/// Each is made from the same state of the founder's file.
fn invitees<const N: usize>(world: &World) -> [Invitation; N] {
    std::array::from_fn(|n| {
        let (key, allowance) = (mint::identity(1, "twin", n), Allowance { operators: 2, nodes: 4 });
        world.mint.founder(0).clone().invite(key, allowance, Vec::new()).unwrap()
    })
}

fn revocation(world: &World, invitee: &Invitation) -> Record {
    world.mint.founder(0).revoke(invitee.chain()).unwrap().into()
}

fn covered<const N: usize>(directory: &Directory, invitees: &[Invitation; N]) -> [bool; N] {
    invitees.each_ref().map(|it| directory.is_revoked(&it.clone().admit(&NodeId([0; 32])).unwrap()))
}

#[test]
fn revoking_one_invitee_spares_another_on_the_same_serial() {
    let world = World::new(1, 1);
    let [mut erin, mut mallory] = invitees(&world);
    let below = |inviter: &mut Invitation, n| {
        let allowance = Allowance { operators: 1, nodes: 1 };
        inviter.invite(mint::identity(1, "below", n), allowance, Vec::new()).unwrap()
    };
    let directory = Directory::verified(world.charter(), [revocation(&world, &mallory)]).unwrap();
    let all = [below(&mut erin, 0), erin, below(&mut mallory, 1), mallory];
    assert_eq!(covered(&directory, &all), [false, false, true, true]);
}

#[test]
fn revocations_on_one_serial_add_up_in_any_order_and_stay_one_record() {
    let world = World::new(1, 1);
    let all = invitees::<7>(&world);
    for count in 1..7 {
        let records = || all[..count].iter().map(|it| revocation(&world, it));
        let (forwards, backwards) = (Directory::with(records()), Directory::with(records().rev()));
        assert_eq!((forwards.version(), forwards.records().count()), (backwards.version(), 1));
        let sent = codec::decode::<Directory>(&codec::encode(&forwards)).unwrap();
        let received = Directory::verified(world.charter(), sent.records()).unwrap();
        assert_eq!(covered(&received, &all), std::array::from_fn(|n| n < count || count >= 4));
    }
}

#[test]
fn an_earlier_releases_revocation_keeps_its_reach_and_no_new_one_can_pass_for_it() {
    let world = World::new(1, 1);
    let all = invitees::<2>(&world);
    let as_earlier = |purpose| {
        let (network, key) = (world.charter().network(), mint::identity(1, "founder", 0));
        let signed = Revocation::sign(&network, &key, all[0].chain().clone(), purpose).unwrap();
        Directory::verified(world.charter(), [Record::new(Body::SerialsRevoked(signed))])
    };
    assert_eq!(covered(&as_earlier(Purpose::RevokeSerials).unwrap(), &all), [true; 2]);
    assert_eq!(as_earlier(Purpose::Revoke).err(), Some(Error::BadSignature));
}

/// Mallory has been revoked, and signs on. Erin has the same serials, and has invited somebody.
#[test]
fn a_revoked_operator_cannot_revoke_the_invitees_of_another_on_its_serials() {
    for (purpose, count) in [(Purpose::Revoke, 3), (Purpose::RevokeSerials, 1)] {
        let mut world = World::new(0, 1);
        let [erin, mallory] = invitees(&world);
        world.mint.operator();
        world.keys = (0..4).map(|n| mint::identity(1, "node", n)).collect();
        world.credentials = world.keys.iter().map(|it| world.mint.credential(&it.id())).collect();
        let below = |inviter: &Invitation, n| {
            let (key, all) = (mint::identity(1, "below", n), inviter.remaining());
            inviter.clone().invite(key, all, Vec::new()).unwrap()
        };
        let (id, key) = (world.charter().network(), mint::identity(1, "twin", 1));
        let theirs = [below(&erin, 0), below(&erin, 1)];
        let directory = world.directory(3).and(&Directory::with([revocation(&world, &mallory)]));
        let mut network = Network::new(world, 4, &directory, 1);
        (0..3).for_each(|store| network.link(3, store));
        let mut spread = |record: Record| {
            network.act(3, |gossip, now| gossip.originate(now, record));
            network.run(Duration::from_secs(5));
            covered(network.directory(0), &theirs)
        };
        for n in 2..2 + count {
            let signed = Revocation::sign(&id, &key, below(&mallory, n).chain().clone(), purpose);
            let record = match purpose {
                Purpose::Revoke => signed.unwrap().into(),
                _ => Record::new(Body::SerialsRevoked(signed.unwrap())),
            };
            assert_eq!(spread(record), [false; 2], "it has revoked another's invitees");
        }
        // At the relay, Erin's own revocation joins Mallory's in one record.
        let own = erin.revoke(theirs[0].chain()).unwrap();
        assert_eq!(spread(own.into()), [true, false], "it has revoked another's invitees");
    }
}
