//! Handshakes and packets with seeded changes. Each may end its link, and none the node.

#[path = "../../sim/tests/fuzz/twists.rs"]
mod twists;

use std::sync::Arc;

use base::{Identity, NetworkId};
use fastrand::Rng;

use self::twists::{extreme, pick};
use super::channel::{Channel, Contents};
use super::noise::Noise;
use super::packet::Call;
use super::*;

const ROOM: usize = 1000;

/// Sometimes as it is, and sometimes with a key of low order.
fn changed(rng: &mut Rng, message: &[u8]) -> Vec<u8> {
    match rng.u8(..6) {
        0 => [&[rng.u8(..2)][..], &[0; 31], &message[32..]].concat(),
        1 => message.repeat(pick(rng, &[0, 2, 400])),
        2 => twists::bytes(rng, message),
        _ => message.into(),
    }
}

#[test]
fn no_message_of_a_handshake_makes_either_side_panic() {
    let (now, network) = (Instant(1), NetworkId([0; 32]));
    let [ours, theirs] = [1, 2].map(|key| Arc::new(Identity::from_seed([key; 32])));
    let (noise, address) = (Noise::new(theirs.clone(), network), ([127, 0, 0, 1], 1).into());
    let mut greeted = Vec::new();
    for mut rng in twists::seeds(500).map(Rng::with_seed) {
        let (rng, mut greeter) = (&mut rng, Greeter::new(ours.clone(), network));
        greeter.dial(now, address, None, false, false, false);
        let Some(Action::Send(_, datagram)) = greeter.poll() else { panic!("it has not called") };
        Packet::parse(&[twists::bytes(rng, &datagram[..64]), datagram.clone()].concat());
        let Some(Packet::Call(number, call)) = Packet::parse(&datagram) else { panic!("no call") };
        let [out, back] = [true, false].map(|dialed| Route { address, number, dialed });
        let introduce = |rng: &mut Rng| {
            let trip = Duration::new(extreme(rng, 0), 999_999_999);
            Some(noise.introduce(out, trip, extreme(rng, 1200) as usize))
        };

        let mut host = noise.begin(false);
        assert!(host.read_call(call.noise));
        let answer = host.write(introduce(rng)).unwrap();
        for _ in 0..3 {
            let body =
                Body::Answer { attempt: pick(rng, &[0, 0, 255]), noise: &changed(rng, &answer) };
            greeted.extend(greeter.on_packet(now, out, &body, 0).map(|it| it.peer.id));
        }

        let mut dialer = noise.begin(true);
        let call = Call { noise: &changed(rng, &dialer.write(None).unwrap()), ..call };
        let reply = greeter.on_call(now, back, &call, 1200, 0).unwrap_or_default();
        Packet::parse(&twists::bytes(rng, &reply));
        if let Some(Packet::Short(Head { body: Body::Answer { noise, .. }, .. }, _)) =
            Packet::parse(&reply)
            && dialer.read(noise).is_some()
        {
            let finish = dialer.write(introduce(rng)).unwrap();
            for _ in 0..3 {
                let body = Body::Finish(now.into(), &changed(rng, &finish));
                greeted.extend(greeter.on_packet(now, back, &body, 0).map(|it| it.peer.id));
            }
        }
    }
    assert!(!greeted.is_empty() && greeted.iter().all(|it| *it == theirs.id()));
}

/// Runs two channels until one gives the other up, and counts the packets.
fn exchange(rng: &mut Rng, packets: &mut usize) -> Result<(), Broken> {
    let (mut now, mut path) = (Instant(1), Vec::<(usize, Instant, Contents)>::new());
    let mut ends = [0; 2].map(|_| {
        let trip = pick(rng, &[Duration::ZERO, Duration::from_millis(40), Duration::MAX]);
        let mut channel = Channel::new(now, trip, ROOM, rng.bool().then_some(KEEP_ALIVE));
        channel.voice = Some(Voice::new(LinkId(1), OperatorId([1; 32])));
        (channel, Lateness::default())
    });
    let rarity = pick(rng, &[3, 20, 100]);
    for _ in 0..300 {
        now = now + Duration::from_micros(1 << rng.u8(..19));
        let at = rng.usize(..2);
        let (channel, node) = &mut ends[at];
        for (_, stamp, contents) in path.extract_if(.., |it| it.0 == at && rng.u8(..8) > 0) {
            *packets += 1;
            channel.on_packet(now, stamp, contents, node)?;
        }
        channel.on_timer(now, node)?;
        while rng.u8(..8) > 0 && Flow::ALL.iter().any(|it| channel.read(now, *it).is_some()) {}
        let handling = Handling {
            wait: pick(rng, &[mesh::Wait::No, mesh::Wait::ForCompany]),
            answer: pick(rng, &[Answer::None, Answer::AtOnce, Answer::Relayed]),
            ..pick(rng, &[Urgency::First, Urgency::Normal, Urgency::Bulk]).into()
        };
        let length = pick(rng, &[1, 300, ROOM, 20_000]);
        channel.push(now, handling, 64 << 10, |it| it.resize(it.len() + length, 0));
        channel.cut(now, usize::MAX, rng.u8(..4) == 0);
        while let Some(packet) = channel.poll(now, node, true) {
            let (mut stamp, mut contents) = (packet.stamp, packet.contents);
            assert!(codec::encoded_len(&contents) <= ROOM);
            match (rng.u32(..5 * rarity), &mut contents.segment) {
                (0, _) => continue,
                (1, _) => stamp = packet::WireStamp::from(twists::value(rng, stamp)).into(),
                (2, _) => contents.ack = twists::value(rng, contents.ack),
                (3, Some(it)) => {
                    (it.number, it.timing) = twists::value(rng, (it.number, it.timing))
                }
                (4, Some(it)) => {
                    it.chunks.iter_mut().for_each(|it| it.part = twists::value(rng, it.part))
                }
                _ => {}
            }
            path.push((1 - at, stamp, contents));
        }
    }
    Ok(())
}

#[test]
fn no_packet_makes_a_channel_panic() {
    let (mut packets, seeds) = (0, twists::seeds(300));
    let ends = seeds.clone().map(|seed| exchange(&mut Rng::with_seed(seed), &mut packets));
    let broken = ends.filter(Result::is_err).count();
    println!("{packets} packets, and {broken} links given up");
    assert!(broken > 0 && packets > 100 * seeds.count());
}
