use base::{Identity, codec};

use super::World;
use crate::credential::{Grant, Serials};
use crate::mint::{self, Mint};
use crate::{
    Allowance, Charter, Credential, Directory, Error, Invitation, MAX_DEPTH, Member, Record,
};

fn key(index: usize) -> Identity {
    mint::identity(2, "any", index)
}

fn allow(operators: u32, nodes: u32) -> Allowance {
    Allowance { operators, nodes }
}

fn founder() -> Invitation {
    let charter = Charter {
        name: "test".into(),
        founders: vec![key(0).operator_id()],
        topics: crate::Topics::Shared,
    };
    Invitation::founder(charter, key(0)).unwrap()
}

#[test]
fn an_invitation_file_is_all_that_an_invitee_needs() {
    let mut founder = founder();
    let sent = founder.invite(key(1), allow(2, 3), vec!["localhost:7400".into()]).unwrap();
    let text = toml::to_string(&sent).unwrap();
    let mut received: Invitation = toml::from_str(&text).unwrap();
    assert_eq!(received.verify(), Ok(()));
    let credential = received.admit(&key(9).id()).unwrap();
    let credential: Credential = toml::from_str(&toml::to_string(&credential).unwrap()).unwrap();
    let member = Member { operator: key(1).operator_id(), founder: key(0).operator_id() };
    assert_eq!(credential.verify(&founder.charter, &key(9).id()), Ok(member));

    let secret = base::OperatorId(key(1).seed()).to_string();
    assert!(!format!("{sent:?}").contains(&secret));
    let swapped: Invitation = toml::from_str(&text.replace(&secret, &"1".repeat(64))).unwrap();
    assert_eq!(swapped.verify(), Err(Error::WrongKey));
}

#[test]
fn a_credential_is_bound_to_its_node_and_network() {
    let mut founder = founder();
    let (node, charter) = (key(9).id(), founder.charter.clone());
    let credential = founder.admit(&node).unwrap();
    assert_eq!(credential.verify(&charter, &key(8).id()), Err(Error::BadSignature));
    let renamed = Charter { name: "other".into(), ..charter };
    assert_eq!(credential.verify(&renamed, &node), Err(Error::BadSignature));
    let foreign = Mint::new("test", 5, 1);
    assert_eq!(credential.verify(foreign.charter(), &node), Err(Error::UnknownFounder));
}

#[test]
fn an_allowance_is_shared_by_own_nodes_and_invitees() {
    let mut operator = founder().invite(key(1), allow(3, 4), vec![]).unwrap();
    assert_eq!(operator.invite(key(2), allow(3, 1), vec![]).err(), Some(Error::OverBudget));
    assert_eq!(operator.invite(key(2), allow(1, 0), vec![]).err(), Some(Error::EmptyAllowance));
    let mut invitee = operator.invite(key(2), allow(2, 2), vec![]).unwrap();
    let mut seats = std::collections::BTreeSet::new();
    for file in [&mut operator, &mut invitee] {
        seats.extend([8, 9].map(|n| file.admit(&key(n).id()).unwrap().seat()));
        assert_eq!(file.admit(&key(7).id()), Err(Error::OverBudget));
    }
    assert_eq!((seats.len(), operator.remaining()), (4, allow(0, 0)));
}

#[test]
fn a_chain_that_overdraws_or_is_forged_fails() {
    let operator = founder().invite(key(1), allow(3, 4), vec![]).unwrap();
    let (network, node) = (operator.charter.network(), key(9).id());
    let own = operator.chain().grant();
    let check = |signer: usize, operators, nodes, serial| {
        let grant = Grant { operator: key(2).operator_id(), operators, nodes };
        let chain = operator.chain().extended(&network, &key(signer), grant);
        let credential = Credential::sign(&network, &key(2), chain, serial, &node);
        credential.verify(&operator.charter, &node).err()
    };
    let below = Serials { start: own.operators.start + 1, ..own.operators };
    let wider = Serials { start: own.nodes.start - 1, ..own.nodes };
    let reversed = Serials { start: below.end, end: below.start };
    assert_eq!(check(1, below, own.nodes, own.nodes.start), None);
    assert_eq!(check(2, below, own.nodes, own.nodes.start), Some(Error::BadSignature));
    assert_eq!(check(1, below, own.nodes, own.nodes.end), Some(Error::OverBudget));
    assert_eq!(check(1, below, wider, own.nodes.start), Some(Error::OverBudget));
    assert_eq!(check(1, own.operators, own.nodes, own.nodes.start), Some(Error::OverBudget));
    assert_eq!(check(1, reversed, own.nodes, own.nodes.start), Some(Error::OverBudget));
}

#[test]
fn a_chain_of_invitations_that_is_too_deep_is_refused() {
    let mut last = founder();
    for depth in 1..=MAX_DEPTH {
        last = last.invite(key(depth), allow(100 - depth as u32, 5), vec![]).unwrap();
    }
    let (network, node) = (last.charter.network(), key(99).id());
    assert!(last.admit(&node).unwrap().verify(&last.charter, &node).is_ok());
    assert_eq!(last.invite(key(50), allow(1, 1), vec![]).err(), Some(Error::TooDeep));

    let own = last.chain().grant();
    let operators = Serials { start: own.operators.start + 1, ..own.operators };
    let grant = Grant { operator: key(50).operator_id(), operators, ..own };
    let chain = last.chain().extended(&network, &key(MAX_DEPTH), grant);
    let credential = Credential::sign(&network, &key(50), chain, own.nodes.start, &node);
    assert_eq!(credential.verify(&last.charter, &node), Err(Error::TooDeep));
}

#[test]
fn a_revocation_covers_the_subtree_and_comes_only_from_above() {
    let mut founder = founder();
    let mut parent = founder.invite(key(1), allow(2, 4), vec![]).unwrap();
    let mut sibling = founder.invite(key(2), allow(1, 1), vec![]).unwrap();
    let mut child = parent.invite(key(3), allow(1, 1), vec![]).unwrap();
    for outsider in [&sibling, &child, &parent] {
        assert_eq!(outsider.revoke(parent.chain()).err(), Some(Error::NotInviter));
    }
    let record = Record::from(founder.revoke(parent.chain()).unwrap());
    let directory = Directory::verified(&founder.charter, [record]).unwrap();
    let revoked = [&mut founder, &mut parent, &mut child, &mut sibling]
        .map(|file| directory.is_revoked(&file.admit(&key(9).id()).unwrap()));
    assert_eq!(revoked, [false, true, true, false]);
}

#[test]
fn no_altered_record_passes() {
    let mut world = World::new(2, 1);
    let invitee = world.mint.operator();
    let revocation = world.mint.founder(0).revoke(invitee.chain()).unwrap();
    for record in [world.listing(0, 3, 1, true), world.ballot(0, 0, &[1]), revocation.into()] {
        let bytes = codec::encode(&record);
        assert!(Directory::verified(world.charter(), [record]).is_ok());
        for at in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[at] ^= 1 << (at % 8);
            if let Ok(record) = codec::decode::<Record>(&altered) {
                assert!(Directory::verified(world.charter(), [record]).is_err(), "byte {at}");
            }
        }
    }
}
