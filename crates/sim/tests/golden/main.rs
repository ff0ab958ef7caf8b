//! The bytes of released frames. The transport's packets are checked beside their private types,
//! in `transport/src/golden.rs`.

mod pins;

use base::{NodeId, Record, Refusal, Stamp, TopicId, codec};
use membership::mint::{self, Mint};
use mesh::Frame;
use mesh::frame::{Finding, Work};

use crate::pins::{Decoded, check};

/// Pieces that noise would never hit on.
fn words() -> [Vec<u8>; 7] {
    let record = Record::decoy(TopicId([1; 16]), NodeId([2; 32]), Stamp(3), 4, &[5; 17]);
    let credential = Mint::new("golden", 1, 1).credential(&mint::identity(1, "node", 0).id());
    // Its variant and length, an origin, a topic, and the length of a question.
    let start_of_read = (1_u8, 600_usize, record.origin(), record.topic(), 400_usize);
    // Its variants, so many empty fields, and the length of its news.
    let start_of_beat =
        |fields| [vec![21, 0], vec![0; fields], codec::encode(&1000_usize)].concat();
    let is_beat =
        |it: &Vec<u8>| matches!(framed(&[it, &[0; 1000][..]].concat()), Frame::Replica(_));
    // Its variants, two numbers, the length and variant of a reply, and a list of one.
    let start_of_copies = ([21_u8, 3, 0, 0], 1000_usize, [3_u8, 1], &record);
    [
        codec::encode(&start_of_copies),
        (0..64).map(start_of_beat).find(is_beat).unwrap(),
        codec::encode(&record),
        codec::encode(&credential),
        codec::encode(&start_of_read),
        codec::encode(&1000_usize),
        codec::encode(&Work::Store(record.into())),
    ]
}

/// The frame of these bytes, which lack its length.
fn framed(bytes: &[u8]) -> Frame {
    codec::decode(&codec::encode(&codec::extensible::Unknown(bytes.to_vec().into()))).unwrap()
}

#[test]
fn released_frames_keep_their_meaning() {
    let known = |frame| (!matches!(frame, Frame::Unknown(_))).then(|| Decoded::new(frame));
    let decode = |bytes: &[u8]| known(codec::decode(bytes).ok()?);
    check("frames.txt", &words(), |bytes| known(framed(bytes)), decode);
}

#[test]
fn released_answers_to_reads_keep_their_meaning() {
    let decode = |bytes: &[u8]| codec::extensible::decode::<Finding>(bytes).ok().map(Decoded::new);
    check("findings.txt", &words(), decode, decode);
}

#[test]
fn a_refusal_for_an_unknown_cause_is_still_a_refusal() {
    let mut bytes = codec::encode(&Frame::Refused { id: 7, slots: 1, reason: Refusal::Full });
    *bytes.last_mut().unwrap() = 127;
    assert!(matches!(
        framed(&bytes[1..]),
        Frame::Refused { id: 7, reason: Refusal::RelayBusy, .. }
    ));
}
