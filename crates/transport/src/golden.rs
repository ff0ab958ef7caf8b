//! The bytes of released packets.

#[path = "../../sim/tests/golden/pins.rs"]
mod pins;

use base::{Instant, codec};
use serde_json::json;

use self::pins::Decoded;
use super::channel::Contents;
use super::cipher::Cipher;
use super::noise::Introduction;
use super::packet::{self, Packet};

fn check(file: &str, decode: impl Fn(&[u8]) -> Option<Decoded> + Copy) {
    let start_of_call = [&[0xc0][..], &packet::VERSION.to_be_bytes(), &[4, 1, 2, 3, 4, 0]].concat();
    let words = [start_of_call, packet::other_version([&[1, 2, 3, 4], &[]])];
    pins::check(file, &words, decode, decode);
}

#[test]
fn released_packets_keep_their_meaning() {
    check("packets.txt", |bytes| match Packet::parse(bytes)? {
        Packet::Short(head, _) => Some(Decoded::new(head)),
        Packet::Call(number, call) => Some(Decoded {
            tree: json!({ "number": number, "call": call }),
            bytes: packet::call(number, &call, packet::SAFE_SIZE),
        }),
        Packet::ForeignAnswer(number, _) => Some(Decoded {
            tree: json!({ "other_version": number }),
            bytes: packet::other_version([&number, &[]]),
        }),
        Packet::ForeignCall { .. } => None,
    });
}

#[test]
fn released_contents_of_packets_keep_their_meaning() {
    check("contents.txt", |it| Some(Decoded::new(codec::decode_prefix::<Contents>(it).ok()?.0)));
}

#[test]
fn released_introductions_keep_their_meaning() {
    check("introductions.txt", |bytes| {
        Some(Decoded::new(codec::decode_prefix::<Introduction>(bytes).ok()?.0))
    });
    // A release refuses one with further bytes, so it cannot grow.
    assert!(codec::decode::<Introduction>(&[0; 51]).is_ok());
}

#[test]
fn released_packets_are_sealed_alike() {
    check("seals.txt", |bytes| {
        let input @ (secret, stamp, head, mut body) =
            codec::decode_prefix::<([u8; 32], [u8; 8], [u8; 12], [u8; 20])>(bytes).ok()?.0;
        let tag = Cipher::new(secret).seal(Instant(u64::from_le_bytes(stamp)), &head, &mut body);
        Some(Decoded { tree: json!({ "body": body, "tag": tag }), bytes: codec::encode(&input) })
    });
}
